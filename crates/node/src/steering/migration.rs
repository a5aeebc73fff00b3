//! Carries out the migrations that the store asks for: idle sessions move to nodes with capacity, instead of being
//! evicted. A session that has left stays as a spare, which is what is evicted first.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tensorkeel_core::{NodeId, SessionId};
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::residency::Action;
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::orders::{Order, Orders};
use super::survey::Survey;
use crate::store::Memory;

/// The name under which operators switch it.
pub(crate) const MEMORY: &str = "memory";
pub(crate) const MEMORY_PURPOSE: &str =
    "moves idle sessions off a nearly full host, instead of evicting them";
const MOVE_TIMEOUT: Duration = Duration::from_secs(10);
const FOLLOWERS_AT_ONCE: usize = 32;

/// Runs for ever.
pub(super) async fn migrate(memory: Rc<Memory>, survey: Rc<Survey>, orders: Rc<Orders>) {
    loop {
        match memory.next_action().await {
            Action::Survey => memory.surveyed(survey.ask(&survey.targets()).await),
            Action::Migrate { session, to } => {
                drop(spawn_local(send(memory.clone(), orders.clone(), session, to)))
            }
        }
    }
}

async fn send(memory: Rc<Memory>, orders: Rc<Orders>, session: Arc<SessionId>, to: NodeId) {
    let deadline = Instant::now() + MOVE_TIMEOUT;
    if send_one(&orders, &session, to, deadline).await && session.as_chain().is_none() {
        let followers = stream::iter(orders.sessions.followers_of(&session));
        let moves = followers.map(async |follower| send_one(&orders, &follower, to, deadline).await);
        moves.buffer_unordered(FOLLOWERS_AT_ONCE).count().await;
    }
    memory.migrated(session);
}

/// Returns whether `session` is no longer at home here.
async fn send_one(orders: &Orders, session: &SessionId, to: NodeId, deadline: Instant) -> bool {
    let sessions = &orders.sessions;
    if sessions.role(session) == Some(Role::Home) {
        let handoff = sessions.handoff(session);
        let order = Order::TakeOver(session.clone(), handoff.clone());
        if orders.give(to, order, deadline).await == Some(Ok(())) {
            sessions.relinquish(session, handoff).await;
        }
    }
    sessions.role(session) != Some(Role::Home)
}
