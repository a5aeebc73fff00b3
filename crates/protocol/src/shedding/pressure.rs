//! Tells lasting overload from whatever else makes calls pile up.
//!
//! After a burst or a pause, and with callers that each wait for their answer, the pile soon stops growing, and so will
//! be served. Only calls that keep coming faster than they end make it grow again and again.

use std::time::Duration;

use crate::Time;

/// The pile has grown if it has so many more calls than ever since the trouble began.
const GROWTH: usize = 8;
/// It counts as growing for this long afterwards.
const GROWING_FOR: Duration = Duration::from_secs(1);
/// Overload is lasting after so many growths, each at least a period after the last.
const LASTING_GROWTHS: u32 = 9;
const PERIOD: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct Pressure {
    most_calls: usize,
    grown: Option<Time>,
    growths: u32,
    counted: Option<Time>,
    /// Whether a call has ended since then. If none has, the node or its peers have been standing still.
    has_progressed: bool,
}

impl Pressure {
    /// No trouble, with so many calls under way.
    pub(super) fn calm(calls: usize) -> Self {
        Self { most_calls: calls, ..Self::default() }
    }

    /// `calls` are those that wait and those that are under way.
    pub(super) fn observe(&mut self, now: Time, calls: usize) {
        if calls < self.most_calls + GROWTH {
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

    pub(super) fn is_lasting(&self, now: Time) -> bool {
        self.growths >= LASTING_GROWTHS && self.is_growing(now)
    }
}
