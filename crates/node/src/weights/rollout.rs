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

use super::{Weights, declared};

/// How long one busy node holds up the news of the others. It goes on with its order regardless.
pub(super) const ANSWER_TIME: Duration = Duration::from_secs(2);

/// What one node is asked to do with a selection, which names a version and never an alias.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Order {
    Declare,
    Withdraw,
}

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
            (selection.version, stale, at) = (located.upload.version, located.stale, located.read_at)
        }
        // A version that has been deleted may still be declared.
        Err(Error::Miss(_)) if order == Order::Withdraw => {}
        Err(error) => return Err(error),
    }
    let find = |name: &Name| {
        let node = weights.process(NodeKey::of(name));
        // It may have been forgotten a moment ago, or be about to join.
        node.ok_or_else(|| Error::Unavailable(format!("there is no node called {name}")))
    };
    let ids: Vec<NodeId> = nodes.iter().map(find).collect::<Result<_>>()?;
    let deadline = deadline.min(Instant::now() + ANSWER_TIME);
    let ask = async |node| {
        let answer = weights.orders.call(node, (order, selection.clone(), at), deadline).await;
        answer.unwrap_or_else(|| Err(Error::Unconfirmed("it did not answer".into())))
    };
    let outcomes = join_all(ids.into_iter().map(ask)).await;
    Ok(Rollout { version: selection.version, stale, replicas: nodes.into_iter().zip(outcomes).collect() })
}

/// Carries out an order on this node. Its version was saved `at` some moment during the operator's call.
pub(super) async fn obey(
    weights: Rc<Weights>,
    order: Order,
    selection: Selection,
    at: Moment,
) -> Result<LoadProgress> {
    match order {
        Order::Declare => declared::declare(&weights, selection, at).await,
        Order::Withdraw => declared::withdraw(&weights, &selection).await.map(|()| LoadProgress::default()),
    }
}
