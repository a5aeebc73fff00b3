//! Sessions that outstay or leave before the others: pinned ones, those with an idle lifetime, and those of a node
//! that is being drained.

use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{Error, Result, SessionId, Stamp};
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::sessions::Bequest;
use tensorkeel_protocol::state::{SessionOp, Verdict};
use tokio::time::{Instant, sleep};

use super::Sessions;
use super::eviction::ends_in_shared_chunk;
use super::holdings::Bytes;

/// How much later than its lifetime says a session may be freed.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
const SETTLEMENT_PATIENCE: Duration = Duration::from_millis(100);
const SETTLEMENT_POLL: Duration = Duration::from_millis(2);

impl Sessions {
    /// Only the home does this, so that it is sure to know.
    pub(crate) async fn retain(
        &self,
        session: &SessionId,
        retention: Retention,
        deadline: Instant,
    ) -> Result<()> {
        let pass = self.enter(session, deadline).await?;
        let epoch = self.holdings.with_copy(session, |copy| copy.handle().epoch).unwrap_or_default();
        match self.commit(pass, SessionOp::Retain(epoch, retention), Vec::new(), deadline).await?.0.verdict {
            Verdict::Applied => Ok(()),
            _ => Err(Error::Moved(format!("{session} is no longer at home here"))),
        }
    }

    /// Frees `session` unless it has been opened since `epoch`.
    pub(crate) async fn expire(&self, session: &SessionId, epoch: Stamp, deadline: Instant) -> Result<()> {
        let pass = self.enter(session, deadline).await?;
        self.commit(pass, SessionOp::Expire(epoch), Vec::new(), deadline).await.map(drop)
    }

    pub(super) async fn end_lifetimes(self: Rc<Self>) {
        loop {
            sleep(EXPIRY_INTERVAL).await;
            let (now, copies) = (self.now(), self.holdings.copies.borrow());
            let outlived = copies.iter().filter(|(_, copy)| copy.has_outlived(now)).map(|(id, _)| id);
            self.doubt(outlived.filter(|id| !self.holdings.is_in_use(id)));
        }
    }

    /// Whether any bytes of `session` are here.
    pub(crate) fn holds(&self, session: &SessionId) -> bool {
        self.holdings.with_copy(session, |copy| copy.chunks_held() > 0).unwrap_or(false)
    }

    /// The sessions of which this node may have the only copy.
    pub(crate) fn irreplaceable(&self) -> Vec<SessionId> {
        let copies = self.holdings.copies.borrow();
        copies.iter().filter(|(_, copy)| copy.role() != Role::Spare).map(|(id, _)| id.clone()).collect()
    }

    /// The terms on which this node can hand `session` over.
    pub(crate) fn bequest(&self, session: &SessionId) -> Bequest {
        let bequest = self.holdings.with_copy(session, |copy| {
            let may_be_had = |bytes: &Bytes| bytes.peek().is_none() || bytes.run().is_some();
            let here = copy.chunks().iter().take_while(|held| held.bytes.as_ref().is_some_and(may_be_had));
            Bequest::of(self.me, copy, here.map(|held| held.chunk.blocks).sum())
        });
        bequest.unwrap_or(Bequest { from: self.me, enough: u32::MAX })
    }

    /// The first `count` sessions at home here that eviction would take, and whose memory that would free. None
    /// is of the busiest quarter, which a turn would soon take back.
    pub(crate) fn idlest_homes(&self, count: usize) -> Vec<SessionId> {
        let copies = self.holdings.copies.borrow();
        let is_worth_it = |id: &&SessionId| {
            !self.holdings.is_in_use(id) && copies.get(id).is_some_and(|copy| !ends_in_shared_chunk(copy))
        };
        let homes = || copies.least_recently_used(Role::Home);
        homes().take((homes().count() * 3 / 4).max(1)).filter(is_worth_it).take(count).cloned().collect()
    }

    /// Waits a moment for word that the new home of `session` has all of it.
    pub(crate) async fn await_release(&self, session: &SessionId) {
        let deadline = Instant::now() + SETTLEMENT_PATIENCE;
        while self.role(session).is_some_and(|role| role != Role::Spare) && Instant::now() < deadline {
            sleep(SETTLEMENT_POLL).await;
        }
    }

    /// The new home of `session` has all that this node has. It says so itself only if that is the whole, and the
    /// copy then stays as a spare.
    pub(crate) async fn relinquish(&self, session: &SessionId) {
        self.await_release(session).await;
        if self.role(session) == Some(Role::Needed) {
            self.holdings.copies.borrow_mut().remove(session);
            self.holdings.changed(session);
        }
    }
}
