//! Which spare copies are worth a node's idle memory.
//!
//! A spare can do two things. The slowest turns are the largest sessions changing host, so in a small cluster
//! every node keeps the *head* of the largest sessions, and such a turn fetches only the rest. And one other
//! node keeps all of a session as its *standby*, which turns the crash of its home into a fetch.
//!
//! Homes make [`Offer`]s, and each node decides alone what it takes. A bad decision costs only time.
//! `journal/spare-copies.md` has the alternatives.

mod intake;
mod outreach;
mod pace;

use std::time::Duration;

pub use intake::{Budget, Holding, Intake, Plan};
pub use outreach::Outreach;
use serde::{Deserialize, Serialize};
use tensorkeel_core::SessionId;

/// Less than this is not worth the messages that it takes to copy it.
const MIN_STEP_BYTES: u64 = 1 << 20;
/// A fetch that takes less than this is not worth avoiding.
const QUICK_FETCH: Duration = Duration::from_millis(20);
/// What a fetch reaches when no link rate is configured: 100 Gbit/s.
const DEFAULT_BYTES_PER_S: u64 = 12_500_000_000;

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

/// The size up to which a session is fetched so quickly that nobody needs to keep its head.
pub fn quick_bytes(link_bytes_per_s: Option<u64>) -> u64 {
    (link_bytes_per_s.unwrap_or(DEFAULT_BYTES_PER_S) as f64 * QUICK_FETCH.as_secs_f64()) as u64
}
