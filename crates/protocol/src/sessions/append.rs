//! One append or truncate. It is a single request, unless it overlaps the session's end or meets a move.

use std::time::Duration;

use tensorkeel_core::engine::Handle;
use tensorkeel_core::{ChunkRef, Stamp};

use crate::state::{Reply, SessionOp, Verdict};
use crate::{Safeguard, Time};

/// How long a move may hold off an append. After that its target is taken to have failed.
const MAX_FREEZE: Duration = Duration::from_millis(250);
const FREEZE_POLL: Duration = Duration::from_millis(1);

/// An append under way. No other request of this node about the session may come between its steps.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Appending {
    epoch: Stamp,
    /// The session's length before.
    len: u32,
    at: u32,
    end: u32,
    truncate: bool,
    frozen_since: Option<Time>,
}

/// What follows a reply to [`Appending::op`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum AppendStep {
    /// The blocks are committed, and the session has at least this length.
    Done(u32),
    /// Nothing was written, for this reason.
    Refused(Verdict),
    /// Send it again.
    Again,
    /// Send it again after this long, if the caller can wait.
    Wait(Duration),
    /// Commit this, whatever comes of it, and then send it again.
    Thaw(SessionOp),
}

impl Appending {
    /// Puts `blocks` blocks at `at`. `handle` has the length that the session has on this node.
    pub fn new(handle: Handle, at: u32, blocks: u32, truncate: bool) -> Self {
        let end = at.saturating_add(blocks);
        Self { epoch: handle.epoch, len: handle.len, at, end, truncate, frozen_since: None }
    }

    /// The position of the first new block.
    pub fn at(&self) -> u32 {
        self.at
    }

    /// The request to send, given the chunks of the new blocks.
    pub fn op(&self, chunks: Vec<ChunkRef>) -> SessionOp {
        SessionOp::Append { epoch: self.epoch, at: self.at, truncate: self.truncate, chunks }
    }

    /// Notes that the move which is holding it off has done so to earlier appends from this time on.
    pub fn was_frozen_at(&mut self, time: Time) {
        self.frozen_since = Some(self.frozen_since.map_or(time, |since| since.min(time)));
    }

    /// `agrees` says whether the local copy has the new blocks at their positions, as far as either goes.
    pub fn replied(&mut self, now: Time, reply: &Reply, agrees: impl FnOnce() -> bool) -> AppendStep {
        match reply.verdict {
            Verdict::Applied | Verdict::AlreadyThere if self.truncate => AppendStep::Done(self.end),
            Verdict::Applied | Verdict::AlreadyThere => AppendStep::Done(self.end.max(self.len)),
            // The directory compares whole chunks. It says this only to the home, whose copy is exact.
            Verdict::Conflict if !self.truncate && (agrees() || !Safeguard::OverlapMustAgree.is_on()) => {
                self.truncate = self.end > self.len;
                if self.truncate { AppendStep::Again } else { AppendStep::Done(self.len) }
            }
            Verdict::Frozen => {
                let is_overdue = now.since(*self.frozen_since.get_or_insert(now)) > MAX_FREEZE;
                match reply.session.as_ref().and_then(|session| session.moving).filter(|_| is_overdue) {
                    Some(moving) => AppendStep::Thaw(SessionOp::AbortMove(moving.id)),
                    None => AppendStep::Wait(FREEZE_POLL),
                }
            }
            refusal => AppendStep::Refused(refusal),
        }
    }
}
