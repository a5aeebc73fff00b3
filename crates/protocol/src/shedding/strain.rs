//! Whether work is queueing for processors.
//!
//! A call's own duration says nothing of that, since it may wait for a drive, a link or a dead host. The round trips to
//! shards' owners do. They are small, they pass through the control threads of up to three nodes, and one that meets a
//! fault does not end. A bad network slows them too, so the node's own timers must also be late.

use std::time::Duration;

use crate::Time;

/// A round trip that takes longer is slow. A turn that changes its host makes half a dozen.
const SLOW: Duration = Duration::from_millis(40);
/// One that takes longer has queued. That costs a busy session nothing until its turns come as fast as they end.
pub(super) const QUEUED: Duration = SLOW.checked_div(4).unwrap();
/// A timer that fires this late shows a busy or a starved thread,
const LATE: Duration = Duration::from_millis(3);
/// and counts for this long.
const LATE_FOR: Duration = Duration::from_millis(500);

/// Counts of all of a node's round trips to the owners of shards.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RoundTrips {
    all: u64,
    queued: u64,
    slow: u64,
}

impl RoundTrips {
    /// One has ended.
    pub fn note(&mut self, took: Duration) {
        self.all += 1;
        self.queued += u64::from(took > QUEUED);
        self.slow += u64::from(took > SLOW);
    }
}

/// What a want of processors makes of most round trips.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Delay {
    #[default]
    None,
    Queued,
    Slow,
}

#[derive(Debug, Default)]
pub(super) struct Strain {
    seen: RoundTrips,
    late: Option<Time>,
    delay: Delay,
}

impl Strain {
    pub(super) fn new(seen: RoundTrips) -> Self {
        Self { seen, late: None, delay: Delay::None }
    }

    /// Judges the round trips since the last tick. This tick was due at `due`.
    ///
    /// Starved nodes answer in spurts. So if none has ended, and the engine `is_waiting` for some, the last ones still count.
    pub(super) fn tick(&mut self, now: Time, due: Time, trips: RoundTrips, is_waiting: bool) -> Delay {
        if now.since(due) >= LATE {
            self.late = Some(now);
        }
        let seen = std::mem::replace(&mut self.seen, trips);
        if trips != seen || !is_waiting {
            let half = (trips.all - seen.all) / 2;
            self.delay = if trips.slow - seen.slow > half {
                Delay::Slow
            } else if trips.queued - seen.queued > half {
                Delay::Queued
            } else {
                Delay::None
            };
        }
        if self.late.is_some_and(|at| now.since(at) < LATE_FOR) { self.delay } else { Delay::None }
    }
}
