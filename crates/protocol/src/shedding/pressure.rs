//! Tells lasting overload from whatever else makes calls pile up.
//!
//! After a burst or a pause, and with callers that each wait for their answer, the pile soon stops growing, and so will
//! be served. Only calls that keep coming faster than they end make it grow again and again.

use std::time::Duration;

use crate::Time;

/// The pile has begun to grow once it has so many more calls than before the trouble. From then on, any new height is growth:
/// the turns of a session wait for each other, so in overload the pile only creeps up to the number of sessions.
const FIRST_GROWTH: usize = 8;
/// It counts as growing for this long after each.
const GROWING_FOR: Duration = Duration::from_secs(1);
/// Overload is lasting once it has had so many calls, and has grown so often, each time at least a period after the last.
const LASTING_CALLS: usize = 64;
const LASTING_GROWTHS: u32 = 9;
const PERIOD: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct Pressure {
    most_calls: usize,
    /// When there was last no room. Starved nodes answer in spurts, so the trouble is over only a period later.
    troubled: Time,
    /// When it began.
    began: Time,
    grown: Option<Time>,
    growths: u32,
    counted: Option<Time>,
    /// Whether a call has ended since then. If none has, the node or its peers have been standing still.
    has_progressed: bool,
}

impl Pressure {
    /// So many calls are under way, which may be the beginning of trouble.
    pub(super) fn new(now: Time, calls: usize) -> Self {
        Self { most_calls: calls, troubled: now, began: now, ..Self::default() }
    }

    /// `calls` are those that wait and those that are under way.
    pub(super) fn observe(&mut self, now: Time, calls: usize, has_room: bool) {
        if !has_room {
            self.troubled = now;
        } else if now.since(self.troubled) >= PERIOD {
            *self = Self { troubled: self.troubled, ..Self::new(now, calls) };
        }
        if calls < self.most_calls + if self.grown.is_some() { 1 } else { FIRST_GROWTH } {
            return;
        }
        (self.most_calls, self.grown) = (calls, Some(now));
        if self.has_progressed && self.counted.is_none_or(|at| now.since(at) >= PERIOD) {
            (self.growths, self.counted, self.has_progressed) = (self.growths + 1, Some(now), false);
        }
    }

    pub(super) fn call_ended(&mut self) {
        self.has_progressed = true;
    }

    pub(super) fn is_growing(&self, now: Time) -> bool {
        self.grown.is_some_and(|grown| now.since(grown) < GROWING_FOR)
    }

    /// Whether there has been no room for so long that a burst would have been told from lasting overload.
    pub(super) fn is_standing(&self, now: Time) -> bool {
        now.since(self.began) >= PERIOD * (LASTING_GROWTHS - 1)
    }

    pub(super) fn is_lasting(&self, now: Time) -> bool {
        self.most_calls >= LASTING_CALLS && self.growths >= LASTING_GROWTHS && self.is_growing(now)
    }
}
