//! Sessions that outstay or leave before the others: pinned ones, those with an idle lifetime, and those of a node
//! that is being drained.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{ChunkRef, Error, NodeId, Result, SessionId, Stamp};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Held, Role, SessionCopy};
use tensorkeel_protocol::sessions::Handoff;
use tensorkeel_protocol::state::{SessionOp, Verdict};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Sessions;
use super::holdings::{MAX_SOURCES, Used, resident};
use crate::store::Cached;

/// How much later than its lifetime says a session may be freed.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// How much later than its last chunk anywhere a chain may be freed.
const MAX_CHAIN_PAUSE: Duration = Duration::from_secs(4);
const SETTLEMENT_TIMEOUT: Duration = Duration::from_millis(100);

impl Sessions {
    /// Only the home does this, so that it is sure to know.
    pub(crate) async fn retain(
        &self,
        session: &SessionId,
        incarnation: Stamp,
        retention: Retention,
        deadline: Instant,
    ) -> Result<()> {
        let lock = self.lock(session, deadline).await?;
        let handle = self.holdings.with_copy(session, SessionCopy::handle);
        let epoch = handle.filter(|it| it.incarnation == incarnation).map(|it| it.epoch).unwrap_or_default();
        let reply = self.commit(lock, SessionOp::Retain(epoch, retention), Vec::new(), deadline).await?.0;
        if reply.verdict != Verdict::Applied {
            return Err(Error::Moved(format!("{session} is no longer at home here")));
        }
        if let Some(record) = reply.session.filter(|record| record.retention == Retention::Pinned) {
            self.holdings.store.disks().pinned(session, reply.as_of, &record.chunks, deadline).await;
        }
        Ok(())
    }

    /// Frees `session` unless it has been opened since `epoch`.
    pub(crate) async fn expire(&self, session: &SessionId, epoch: Stamp, deadline: Instant) -> Result<()> {
        let lock = self.lock(session, deadline).await?;
        let owed = self.owed_links.of(session);
        let (reply, _) = self.commit(lock, SessionOp::Expire(epoch), Vec::new(), deadline).await?;
        if reply.attached.is_empty() {
            return Ok(());
        }
        self.free_attached(session, reply.attached, owed, deadline).await
    }

    /// Whether this node has used `session`, or has started, within the last `lifetime`.
    pub(crate) fn has_used(&self, session: &SessionId, lifetime: Duration) -> bool {
        let unused = self.holdings.with_copy(session, |copy| copy.unused_for(self.now()));
        let viewed = self.holdings.viewed_orphans.borrow().get(session).map(|(at, _)| at.elapsed());
        self.now().since(Time::default()) < lifetime
            || unused.is_some_and(|it| it < lifetime)
            || viewed.is_some_and(|it| it < lifetime)
            || self.holdings.is_used_by_engines(session)
    }

    /// Counts `session`, whose home was an earlier life of this node, as used here.
    pub(crate) fn prolong_orphan(&self, session: SessionId, lifetime: Duration) {
        self.holdings.viewed_orphans.borrow_mut().insert(session, (Instant::now(), lifetime));
    }

    /// The sessions with lifetimes that are in use here although they have moved away, or have been since the last call.
    pub(crate) fn used_after_a_move(&self) -> BTreeSet<Used> {
        let in_use = self.holdings.in_use().into_iter().filter(|(id, _)| self.holdings.has_left(id));
        in_use.chain(self.holdings.viewed_after_a_move.take()).collect()
    }

    /// Begins the lifetime of `session` again, if it is at home here.
    pub(crate) fn prolong(&self, session: &SessionId) -> Result<()> {
        if self.role(session) != Some(Role::Home) {
            return Err(Error::Moved(format!("{session} is not at home here")));
        }
        self.holdings.touch(session, |_, _| false);
        Ok(())
    }

    /// For how long `session`, which has just moved away, has been idle. It is zero if that cannot be told.
    ///
    /// It waits to hear of the move, since only the uses from then on are reported to the new home.
    pub(super) async fn idle_on_leaving(&self, session: &SessionId, deadline: Instant) -> Duration {
        while self.role(session) == Some(Role::Home) {
            if timeout_at(deadline, self.holdings.change.notified()).await.is_err() {
                return Duration::ZERO;
            }
        }
        let idle = self.holdings.with_copy(session, |copy| copy.idle_for(self.now()));
        idle.filter(|_| !self.holdings.is_in_use(session)).unwrap_or_default()
    }

    /// Ends lifetimes, completes chains, and forgets the copies of which eviction has left nothing.
    pub(super) async fn clear_away(self: Rc<Self>) {
        loop {
            sleep(EXPIRY_INTERVAL).await;
            let (now, holdings) = (self.now(), &self.holdings);
            holdings.viewed_orphans.borrow_mut().retain(|_, (at, lifetime)| at.elapsed() < *lifetime);
            let (mut due, mut emptied) = (Vec::new(), Vec::new());
            for (id, copy) in holdings.copies.borrow().iter() {
                match copy.role() {
                    Role::Home if copy.has_outlived(now) || self.may_have_ended(now, id, copy) => {
                        due.push(id.clone())
                    }
                    Role::Home if may_settle(now, id, copy) => due.push(id.clone()),
                    Role::Home => {}
                    _ if copy.prolongs_lifetime(now) => {}
                    _ if now.since(copy.used()) < EXPIRY_INTERVAL || holdings.holds_any(id, copy) => {}
                    _ => emptied.push(id.clone()),
                }
            }
            self.doubt(due.iter().filter(|id| !holdings.is_in_use(id)));
            emptied.iter().filter(|id| !holdings.is_in_use(id)).for_each(|id| holdings.remove(id));
        }
    }

    /// Whether any bytes of `session` are here.
    pub(crate) fn holds(&self, session: &SessionId) -> bool {
        self.holdings.with_copy(session, |copy| self.holdings.holds_any(session, copy)).unwrap_or(false)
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
            self.holdings.remove_handed_over(session);
        }
    }

    /// Whether it is time to ask if a chain that is no longer here is anywhere else. It is asked less and less often.
    fn may_have_ended(&self, now: Time, id: &SessionId, copy: &SessionCopy<Cached>) -> bool {
        let is_due = now.since(copy.confirmed()) >= copy.confirmed().since(copy.used()).min(MAX_CHAIN_PAUSE);
        let is_on_disk = || copy.chunks().last().is_some_and(|held| held.chunk.stripe.is_some());
        id.as_chain().is_some() && is_due && !is_on_disk() && !self.holdings.holds_any(id, copy)
    }
}

/// Whether it is here as it is listed. One that was listed under false versions may have a namesake of another size.
fn can_give(held: &Held<Cached>) -> bool {
    resident(held).is_some_and(|chunk| chunk.bytes() == held.chunk.bytes)
}

fn in_memory(copy: &SessionCopy<Cached>) -> impl Iterator<Item = ChunkRef> {
    copy.chunks().iter().filter(|held| can_give(held)).map(|held| held.chunk)
}

/// Whether it is time to ask a chain's former homes again for what they did not give. They are asked less and less often.
fn may_settle(now: Time, id: &SessionId, copy: &SessionCopy<Cached>) -> bool {
    let is_due = now.since(copy.confirmed()) >= copy.confirmed().since(copy.used()).max(EXPIRY_INTERVAL);
    id.as_chain().is_some() && copy.owes_settlement() && is_due
}
