//! When a shard's owner frees an idle record. Nobody else does.
//!
//! There are two reasons: its lifetime has ended, or nothing is left that only it would keep. [`Collector`] says which
//! record to look at and when, and a [`Look`] says whom to ask and what follows from their answers. The free names what
//! was [seen](crate::state::Seen), so a look that is late, or made by a deposed owner, frees nothing that has changed.
//!
//! Holders and drives send hints, which make a look sooner. Without any, a record is looked at each time that its age
//! doubles. See `journal/freeing-idle-records.md`.

mod collector;
mod departures;
mod look;

use std::time::Duration;

pub use collector::{Collector, Pass};
pub use look::{Answer, Look, Question, Remains, Step};
use tensorkeel_core::engine::Retention;

use crate::state::lifetime;

/// A named session of which nothing is left stays for this long after its last use, so that an engine which comes back
/// is told that its blocks were missed.
pub const MISSED_FOR: Duration = Duration::from_secs(60);
/// The least [`slack`].
pub const MIN_SLACK: Duration = Duration::from_secs(1);
const MAX_SLACK: Duration = Duration::from_secs(30);
const SLACKS_PER_LIFETIME: u32 = 4;

/// A use is worth a report if it is this much later than the last that the shard knows of. The report then waits this
/// long again, for an append that would make it needless. So a record's age is too great by twice this at most.
pub fn slack(retention: Retention) -> Duration {
    lifetime(retention).map_or(MAX_SLACK, |it| (it / SLACKS_PER_LIFETIME).clamp(MIN_SLACK, MAX_SLACK))
}

/// For how long a lifetime waits for a holder that is silent. It covers the uses that had yet to be reported when the
/// holder fell silent, and a short pause.
pub fn patience(retention: Retention) -> Duration {
    2 * slack(retention) + 3 * MIN_SLACK
}

#[cfg(test)]
mod tests;
