//! Which replicas of sessions are worth a node's idle memory.
//!
//! One other node keeps all of a session as its *standby*, which turns the crash of its home into a fetch.
//!
//! Homes make [`Offer`]s, and each node decides alone what it takes. A bad decision costs only time.
//! `journal/spare-copies.md` has the alternatives.

mod intake;
mod outreach;

pub use intake::{Budget, Holding, Intake, Plan};
pub use outreach::Outreach;
use serde::{Deserialize, Serialize};
use tensorkeel_core::SessionId;

/// Less than this is not worth the messages that it takes to copy it.
const MIN_STEP_BYTES: u64 = 1 << 20;

/// A home's word that a session has grown.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The session.
    pub session: SessionId,
    /// Its size.
    pub bytes: u64,
    /// The receiver is asked to be its standby. Otherwise it is relieved of that, if it was.
    pub standby: bool,
}
