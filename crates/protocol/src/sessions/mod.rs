//! What a node asks the directory about a session next, where one request is not enough.
//!
//! [`crate::state`] is the owner's side of these requests, and [`crate::copies`] is what their replies do to the
//! node's copy. A driver applies each reply there first, and then shows it here.

mod append;
mod inquiry;
mod moving;

pub use append::{AppendStep, Appending};
pub use inquiry::{Finding, Inquiry, SWEEP};
pub use moving::{Handoff, MoveFailure, MoveStep, Moving};

use crate::state::{Reply, SessionOp, Verdict};

/// What to send after this reply to a free, unless the session is gone.
///
/// A free names its incarnation, so one that named none, or an earlier one, has only listed the session.
pub fn free_again(reply: &Reply) -> Option<SessionOp> {
    let current = reply.session.as_ref().filter(|_| reply.verdict == Verdict::Superseded)?;
    Some(SessionOp::Free(Some(current.incarnation)))
}
