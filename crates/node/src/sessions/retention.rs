//! Sessions that outstay or leave before the others: pinned ones, those with an idle lifetime, and those of a node
//! that is being drained.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{ChunkRef, Error, NodeId, Result, SessionId, Stamp};
use tensorkeel_protocol::copies::{Held, Role, SessionCopy};
use tensorkeel_protocol::sessions::Handoff;
use tensorkeel_protocol::state::{Retaining, Seen, SessionOp, Verdict};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::Sessions;
use super::holdings::MAX_SOURCES;
use crate::store::Cached;

const SETTLEMENT_TIMEOUT: Duration = Duration::from_millis(100);

/// Why the owner of a session's shard should look at its record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Hint {
    /// Nothing is left of it here.
    Emptied,
    /// The same, and memory has evicted it.
    Evicted,
    /// It has been given a lifetime.
    Lifetime,
}

/// Those that have yet to be sent.
#[derive(Default)]
pub(super) struct Hints {
    waiting: RefCell<Vec<(SessionId, Hint)>>,
    has_any: Notify,
}

impl Hints {
    pub(super) fn push(&self, session: SessionId, hint: Hint) {
        self.waiting.borrow_mut().push((session, hint));
        self.has_any.notify_one();
    }
}

impl Sessions {
    /// While the home of `epoch` lives, only it does this, so that it is sure to know.
    pub(crate) async fn retain(
        &self,
        session: &SessionId,
        epoch: Stamp,
        retaining: Retaining,
        deadline: Instant,
    ) -> Result<()> {
        let lock = self.lock(session, deadline).await?;
        let reply =
            self.commit(lock, SessionOp::Retain(epoch, retaining.into()), Vec::new(), deadline).await?.0;
        if reply.verdict != Verdict::Applied {
            return Err(Error::Moved(format!("the home or the retention of {session} keeps changing")));
        }
        if let Retention::WhileUsed(_) = retaining.retention {
            self.hints.push(session.clone(), Hint::Lifetime);
        }
        if let Some(record) = reply.session.filter(|record| record.retention == Retention::Pinned) {
            self.holdings.keep_on_drives(session);
            self.holdings.store.disks().pinned(session, &record.chunks, deadline).await;
        }
        Ok(())
    }

    /// Frees `session` if it is as this node, the owner of its shard, has `seen` it. Returns whether it has.
    pub(crate) async fn expire(&self, session: &SessionId, seen: Seen, deadline: Instant) -> bool {
        let Ok(lock) = self.lock(session, deadline).await else { return false };
        let outcome = self.commit(lock, SessionOp::Expire(seen), Vec::new(), deadline).await;
        outcome.is_ok_and(|(reply, _)| reply.verdict == Verdict::Applied)
    }

    /// The hints that have gathered. If there are none, it waits for some, for this long `at_most`.
    pub(crate) async fn take_hints(&self, at_most: Duration) -> Vec<(SessionId, Hint)> {
        drop(timeout(at_most, self.hints.has_any.notified()).await);
        self.hints.waiting.take()
    }

    /// The spares that have a chunk. Their homes may have died or evicted it, and the drives may lack it.
    pub(crate) fn spares_in_memory(&self) -> Vec<SessionId> {
        let copies = self.holdings.copies.borrow();
        let spares = copies.iter().filter(|(_, copy)| copy.role() == Role::Spare);
        spares.filter(|(_, copy)| in_memory(copy).next().is_some()).map(|(id, _)| id.clone()).collect()
    }

    /// Whether one of a few holders that stay, or else `home`, has all that the spare of `session` has only in memory.
    pub(crate) async fn is_duplicate(&self, session: &SessionId, home: Option<NodeId>) -> bool {
        let stays = |node: &NodeId| {
            let directory = self.directory.machine();
            directory.topology().member(node.key).is_some_and(|it| it.id == *node && !it.draining)
        };
        let question = self.holdings.with_copy(session, |copy| {
            let holders = copy.sources(1).filter(stays).take(MAX_SOURCES);
            (Vec::from_iter(in_memory(copy)), home.map_or_else(|| holders.collect(), |home| vec![home]))
        });
        let Some((chunks, nodes)) = question else { return true };
        let chunks = self.holdings.store.disks().lacking(&chunks).await;
        if chunks.is_empty() {
            return true;
        }
        let answers = nodes.into_iter().map(|node| self.holdings.store.has_all(node, &chunks));
        FuturesUnordered::from_iter(answers).any(std::future::ready).await
    }

    /// The sessions for which this node answers, as their home or a former one.
    pub(crate) fn irreplaceable(&self) -> Vec<SessionId> {
        let copies = self.holdings.copies.borrow();
        copies.iter().filter(|(_, copy)| copy.role() != Role::Spare).map(|(id, _)| id.clone()).collect()
    }

    /// The terms on which this node can hand `session` over.
    pub(crate) fn handoff(&self, session: &SessionId) -> Handoff {
        let has = |held: &Held<_>| can_give(held) || self.holdings.store.is_fetching(held.chunk.id);
        let handoff = self.holdings.with_copy(session, |copy| Handoff::of(self.me, copy, has));
        handoff.unwrap_or(Handoff {
            from: self.me,
            enough: u32::MAX,
            holes: BTreeSet::new(),
            epoch: Stamp::default(),
            was_home: true,
        })
    }

    /// The new home of `session`, or a stand-in, has all that this node has. The home says so itself only if that
    /// is the whole, and the copy then stays as a spare.
    pub(crate) async fn relinquish(&self, session: &SessionId, handoff: Handoff) {
        let released = async {
            while self.role(session).is_some_and(|role| role != Role::Spare) {
                self.holdings.change.notified().await;
            }
        };
        drop(timeout(SETTLEMENT_TIMEOUT, released).await);
        if self.holdings.with_copy(session, |copy| handoff.covers(copy, can_give)) == Some(true) {
            if self.holdings.with_copy(session, SessionCopy::owes_hint) == Some(true) {
                self.hints.push(session.clone(), Hint::Emptied);
            }
            self.holdings.discard(session);
        }
    }
}

/// Whether it is here as it is listed. One that was listed under false versions may have a namesake of another size.
fn can_give(held: &Held<Cached>) -> bool {
    held.bytes.as_ref().and_then(Cached::kept_bytes) == Some(held.chunk.bytes)
}

fn in_memory(copy: &SessionCopy<Cached>) -> impl Iterator<Item = ChunkRef> {
    copy.chunks().iter().filter(|held| can_give(held)).map(|held| held.chunk)
}
