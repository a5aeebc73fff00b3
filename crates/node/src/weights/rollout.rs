//! Passes an operator's declarations on to the nodes that they name, and gathers their progress.
//!
//! The node that does so keeps nothing: the operator repeats the request until all is loaded.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::{LoadProgress, Rollout, Selection};
use tensorkeel_core::weights::Moment;
use tensorkeel_core::{Error, Name, NodeId, NodeKey, Result};
use tokio::time::Instant;

use super::Weights;
use super::declared::{self, Ticket};

/// How long one busy node holds up the news of the others. It goes on with its order regardless.
pub(super) const ANSWER_TIME: Duration = Duration::from_secs(2);

/// What one node is asked to do with a selection, which names a version and never an alias.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Order {
    Declare,
    /// Without a ticket it does nothing. Every answer has one.
    Withdraw(Option<Ticket>),
}

/// A node's answer to an order.
pub(super) type Standing = (LoadProgress, Ticket);

/// Gives `order` to all of `nodes`.
pub(super) async fn give(
    weights: &Weights,
    order: Order,
    mut selection: Selection,
    nodes: Vec<Name>,
    deadline: Instant,
) -> Result<Rollout> {
    let (mut stale, mut at) = (false, Moment::default());
    match weights.saves.locate(&selection.model, &selection.version, deadline).await {
        Ok(located) => {
            located.upload.check_digest(selection.digest)?;
            // Each node looks the name up again, and so does each of its later lives.
            selection.digest = Some(located.upload.manifest.hash);
            (selection.version, stale, at) = (located.upload.version, located.stale, located.read_at)
        }
        // A version that has been deleted may still be declared.
        Err(Error::Miss(_)) if order != Order::Declare => {}
        Err(error) => return Err(error),
    }
    let find = |name: &Name| {
        let node = weights.process(NodeKey::of(name));
        // It may have been forgotten a moment ago, or be about to join.
        node.ok_or_else(|| Error::Unavailable(format!("there is no node called {name}")))
    };
    let ids: Vec<NodeId> = nodes.iter().map(find).collect::<Result<_>>()?;
    let deadline = deadline.min(Instant::now() + ANSWER_TIME);
    let call = async |node, order| {
        // The caller may have given up, and gone on to the opposite.
        if Instant::now() >= deadline {
            return Err(Error::Unavailable("the call expired before its order was sent".into()));
        }
        let answer = weights.orders.call(node, (order, selection.clone(), at), deadline).await;
        answer.unwrap_or_else(|| Err(Error::Unconfirmed("it did not answer".into())))
    };
    let ask = async |node| match call(node, order).await? {
        (progress, _) if order == Order::Declare => Ok(progress),
        (_, ticket) => Ok(call(node, Order::Withdraw(Some(ticket))).await?.0),
    };
    let outcomes = join_all(ids.into_iter().map(ask)).await;
    let Selection { version, digest, .. } = selection;
    Ok(Rollout { version, digest, stale, replicas: nodes.into_iter().zip(outcomes).collect() })
}

/// Carries out an order on this node. Its version was saved `at` some moment during the operator's call.
pub(super) async fn obey(
    weights: Rc<Weights>,
    order: Order,
    selection: Selection,
    at: Moment,
) -> Result<Standing> {
    let mut progress = LoadProgress::default();
    match order {
        Order::Declare => progress = declared::declare(&weights, selection, at).await?,
        Order::Withdraw(Some(ticket)) => declared::withdraw(&weights, &selection, ticket).await?,
        Order::Withdraw(None) => {}
    }
    Ok((progress, weights.declared.ticket()))
}
