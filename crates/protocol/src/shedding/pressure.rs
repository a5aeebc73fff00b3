//! Tells lasting overload from whatever else makes calls pile up.
//!
//! After a burst or a pause, and with callers that each wait for their answer, the pile soon stops growing, and so will
//! be served. Only calls that keep coming faster than they end make it grow again and again.
//!
//! A pile of *turns* is different. It stops at one call for each session, however many turns are queued behind those in the
//! engine, and much of it lies in the socket. So the engine counts them, and a *backlog* that stands counts as growth.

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
    most_turns: usize,
    /// How many calls have ended in the last whole period, and in the one that began then.
    ended: (usize, usize, Time),
}

impl Pressure {
    /// So many calls are under way, which may be the beginning of trouble.
    pub(super) fn new(now: Time, calls: usize) -> Self {
        Self { most_calls: calls, troubled: now, began: now, ended: (0, 0, now), ..Self::default() }
    }

    /// Whether the engine's waiting `turns` take over half a period to pass, and are not dwindling as after a burst.
    pub(super) fn is_backlog(&mut self, now: Time, turns: usize) -> bool {
        if now.since(self.ended.2) >= PERIOD {
            self.ended = (self.ended.1, 0, now);
        }
        self.most_turns = self.most_turns.max(turns);
        turns > (self.ended.0 / 2).max(self.most_turns / 2)
    }

    /// `calls` are those that wait and those that are under way.
    pub(super) fn observe(&mut self, now: Time, calls: usize, has_room: bool, has_backlog: bool) {
        if !has_room {
            self.troubled = now;
        } else if now.since(self.troubled) >= PERIOD {
            *self = Self { troubled: self.troubled, ended: self.ended, ..Self::new(now, calls) };
        }
        if !has_backlog && calls < self.most_calls + if self.grown.is_some() { 1 } else { FIRST_GROWTH } {
            return;
        }
        (self.most_calls, self.grown) = (self.most_calls.max(calls), Some(now));
        if self.has_progressed && self.counted.is_none_or(|at| now.since(at) >= PERIOD) {
            (self.growths, self.counted, self.has_progressed) = (self.growths + 1, Some(now), false);
        }
    }

    pub(super) fn call_ended(&mut self) {
        self.has_progressed = true;
        self.ended.1 += 1;
    }

    pub(super) fn is_growing(&self, now: Time) -> bool {
        self.grown.is_some_and(|grown| now.since(grown) < GROWING_FOR)
    }

    /// Whether there has been no room for so long that a burst would have been told from lasting overload.
    pub(super) fn is_standing(&self, now: Time) -> bool {
        now.since(self.began) >= PERIOD * (LASTING_GROWTHS - 1)
    }

    pub(super) fn is_lasting(&self, now: Time) -> bool {
        self.most_calls.max(self.most_turns) >= LASTING_CALLS
            && self.growths >= LASTING_GROWTHS
            && self.is_growing(now)
    }
}
