//! A node's own questions about its copies, which keep them from leaking when a notice is lost.
//!
//! They go beside the engines' requests, so that no engine waits behind a question to a shard that is down. In
//! return, a reply is ignored if such a request has overlapped it and may be the newer.

use std::time::Duration;

use tensorkeel_core::{SessionId, Stamp};

use crate::copies::{Copies, SessionCopy};
use crate::state::{Reply, SessionOp, Verdict};
use crate::{Safeguard, Time};

/// A copy that is in use is asked about if the directory has not vouched for it in this long.
pub const SWEEP: Duration = Duration::from_secs(60);

/// One question about a copy. Each kind shows whether the copy is current.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Inquiry {
    op: SessionOp,
    /// The last reply that the copy had taken when this was asked.
    last_reply: Stamp,
}

/// What an [`Inquiry`] has shown.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Finding {
    /// The copy is current, or gone.
    Resolved,
    /// Nothing. Begin afresh a little later.
    Overlapped,
    /// The copy is out of date, and this will say how.
    FollowUp(Inquiry),
}

impl Inquiry {
    /// What to tell or ask the directory about `copy`. It `is_whole` if its former homes have nothing that it lacks.
    pub fn about<B>(copy: &SessionCopy<B>, is_whole: bool) -> Self {
        let op = match is_whole && copy.owes_settlement() {
            true => SessionOp::Settle(copy.handle().epoch),
            false => SessionOp::Read { hold: false },
        };
        Self { op, last_reply: copy.last_reply() }
    }

    /// The request to send.
    pub fn op(&self) -> &SessionOp {
        &self.op
    }

    /// Applies `reply` to `copies`, unless it may be out of date. `is_busy` says that a request about `id` is open.
    pub fn replied<B>(
        self,
        now: Time,
        id: &SessionId,
        reply: &Reply,
        copies: &mut Copies<B>,
        is_busy: bool,
    ) -> Finding {
        let is_disturbed = is_busy || copies.get(id).map(SessionCopy::last_reply) != Some(self.last_reply);
        // A settlement names its epoch, so it can undo nothing.
        let is_settled = matches!(self.op, SessionOp::Settle(_)) && reply.verdict == Verdict::Applied;
        if is_disturbed && !is_settled && Safeguard::InquiriesYield.is_on() {
            return Finding::Overlapped;
        }
        copies.replied(now, id, &self.op, reply, Vec::new());
        match copies.get(id).filter(|_| reply.verdict == Verdict::Superseded) {
            Some(copy) => {
                Finding::FollowUp(Self { op: SessionOp::Read { hold: false }, last_reply: copy.last_reply() })
            }
            None => Finding::Resolved,
        }
    }
}
