//! Opens sessions.
//!
//! A request that has been sent cannot be taken back, and may land after its engine has gone on and the name has been freed.
//! So a shard refuses the first request for a name that it has freed lately. The second is sent only for an engine that still waits.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use foldhash::HashMap;
use tensorkeel_core::engine::Handle;
use tensorkeel_core::{ChunkRef, Error, Result, SessionId, Slot};
use tensorkeel_protocol::state::{Command, KnownChunks, Reply, SessionOp, Verdict};
use tokio::time::Instant;

use super::Sessions;
use crate::session_lock::SessionLock;
use crate::store::Purpose;

/// The slots that have opens under way.
#[derive(Default)]
pub(super) struct Opens(RefCell<HashMap<Slot, Waiting>>);

#[derive(Default)]
struct Waiting {
    opens: usize,
    /// How often a turn has been told to go on without the slot's shard.
    fallbacks: u64,
}

/// One of those opens, with the fallbacks before it.
struct Open<'a>(&'a Opens, Slot, u64);

impl Sessions {
    pub(crate) async fn open(
        self: &Rc<Self>,
        session: &SessionId,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<Handle> {
        let open = self.opens.begin(session.slot());
        let lock = self.lock(session, deadline).await?;
        // A notice may cut or remove the copy before the reply comes.
        let known =
            self.holdings.with_copy(session, |copy| copy.chunks().iter().map(|it| it.chunk).collect());
        let known: Vec<_> = known.unwrap_or_default();
        let first = SessionOp::OpenKnowing(KnownChunks::of(&known));
        let mut replied = self.commit_open(lock, first, known, deadline).await?;
        if replied.0.verdict == Verdict::Missing {
            if open.may_be_given_up() {
                return Err(Error::Unavailable(format!("{session} was not opened in time")).with_shard_down());
            }
            replied = Box::pin(self.commit_open(replied.1, SessionOp::Open, Vec::new(), deadline)).await?;
        }
        self.opened(session, &replied.0, purpose, deadline)
    }

    /// A turn is told whether the shard of `slot` is down, and gives its open up if so. Returns that answer.
    pub(crate) fn tell_turn(&self, slot: Slot, is_down: bool) -> bool {
        self.opens.0.borrow_mut().entry(slot).and_modify(|it| it.fallbacks += u64::from(is_down));
        is_down
    }

    async fn commit_open(
        &self,
        lock: SessionLock,
        op: SessionOp,
        known: Vec<ChunkRef>,
        deadline: Instant,
    ) -> Result<(Reply, SessionLock)> {
        let (slot, holdings) = (lock.session().slot(), self.holdings.clone());
        let command = Command::Session(lock.session().clone(), op.clone());
        let apply = move |mut reply: Reply| {
            reply.restore(known);
            holdings.replied(lock.session(), &op, &reply, &[]);
            (reply, lock)
        };
        self.directory.commit(slot, command, deadline, apply).await
    }
}

impl Opens {
    fn begin(&self, slot: Slot) -> Open<'_> {
        let mut all = self.0.borrow_mut();
        let waiting = all.entry(slot).or_default();
        waiting.opens += 1;
        Open(self, slot, waiting.fallbacks)
    }
}

impl Open<'_> {
    fn may_be_given_up(&self) -> bool {
        self.0.0.borrow()[&self.1].fallbacks > self.2
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut waiting) = self.0.0.borrow_mut().entry(self.1) {
            waiting.get_mut().opens -= 1;
            if waiting.get().opens == 0 {
                waiting.remove();
            }
        }
    }
}
