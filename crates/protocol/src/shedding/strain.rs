//! Whether work is queueing for processors.
//!
//! A call's own duration says nothing of that, since it may wait for a drive, a link or a dead host. The round trips to
//! shards' owners do. They are small, they pass through the control threads of up to three nodes, and one that meets a
//! fault does not end. A bad network slows them too, so the node's own timers must also be late.

use std::time::Duration;

use crate::Time;

/// A round trip that takes longer is slow. A turn that changes its host makes half a dozen.
const SLOW: Duration = Duration::from_millis(40);
/// A timer that fires this late shows a busy or a starved thread,
const LATE: Duration = Duration::from_millis(3);
/// and counts for this long.
const LATE_FOR: Duration = Duration::from_millis(500);

/// Counts of all of a node's round trips to the owners of shards.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RoundTrips {
    prompt: u64,
    slow: u64,
}

impl RoundTrips {
    /// One has ended.
    pub fn note(&mut self, took: Duration) {
        *(if took > SLOW { &mut self.slow } else { &mut self.prompt }) += 1;
    }
}

#[derive(Debug, Default)]
pub(super) struct Strain {
    seen: RoundTrips,
    late: Option<Time>,
    was_slow: bool,
}

impl Strain {
    pub(super) fn new(seen: RoundTrips) -> Self {
        Self { seen, late: None, was_slow: false }
    }

    /// Whether most round trips since the last tick were slow, for want of processors. This tick was due at `due`.
    ///
    /// Starved nodes answer in spurts. So if none has ended, and the engine `is_waiting` for some, the last ones still count.
    pub(super) fn tick(&mut self, now: Time, due: Time, trips: RoundTrips, is_waiting: bool) -> bool {
        if now.since(due) >= LATE {
            self.late = Some(now);
        }
        let seen = std::mem::replace(&mut self.seen, trips);
        if trips != seen || !is_waiting {
            self.was_slow = trips.slow - seen.slow > trips.prompt - seen.prompt;
        }
        self.was_slow && self.late.is_some_and(|at| now.since(at) < LATE_FOR)
    }
}
