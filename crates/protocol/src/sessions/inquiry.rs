//! A node's own questions about its copies, which keep them from leaking when a notice is lost.
//!
//! They go beside the engines' requests, so that no engine waits behind a question to a shard that is down. In
//! return, a reply is ignored if such a request has overlapped it and may be the newer.

use std::time::Duration;

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{SessionId, Stamp};

use crate::copies::{Copies, Role, SessionCopy};
use crate::state::{Reply, SessionOp, Verdict};
use crate::{Safeguard, Time};

/// A copy that the directory has not vouched for in this long is asked about, and an emptied home is freed.
pub const SWEEP: Duration = Duration::from_secs(60);

/// One question about a copy. Each kind shows whether the copy is current.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Inquiry {
    op: SessionOp,
    /// The last reply that the copy had taken when this was asked.
    last_reply: Stamp,
}

/// How much of a copy's bytes there is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    /// All are here.
    Whole,
    /// Some are here, or can be had.
    Partial,
    /// None are left.
    Lost,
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
    /// What to tell or ask the directory about `copy`. It `is_in_use` while an engine reads it or has a request
    /// about it open.
    pub fn about<B>(
        now: Time,
        id: &SessionId,
        copy: &SessionCopy<B>,
        presence: Presence,
        is_in_use: bool,
    ) -> Self {
        // An engine that comes back soon must be told that its blocks were missed. Nobody comes back for a chain.
        let has_waited = id.as_chain().is_some() || now.since(copy.used()) >= SWEEP;
        let is_abandoned = presence == Presence::Lost && has_waited && copy.retention() != Retention::Pinned;
        let op = match copy.role() {
            Role::Home if presence == Presence::Whole && copy.owes_settlement() => {
                SessionOp::Settle(copy.handle().epoch)
            }
            Role::Home if is_abandoned || (copy.has_outlived(now) && !is_in_use) => {
                SessionOp::Expire(copy.handle().epoch)
            }
            _ => SessionOp::Read { hold: false },
        };
        Self { op, last_reply: copy.last_reply() }
    }

    /// The request to send.
    pub fn op(&self) -> &SessionOp {
        &self.op
    }

    /// Whether it changes the session, so that no engine's request may be open from now until its reply.
    pub fn is_exclusive(&self) -> bool {
        matches!(self.op, SessionOp::Expire(_))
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
        if is_disturbed && !is_settled && !self.is_exclusive() && Safeguard::InquiriesYield.is_on() {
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
