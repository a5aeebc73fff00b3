//! How often a session takes a turn, beside the others.
//!
//! Time is counted in the offers that a node has had, so no clock and no scale of time is needed.

/// An estimate rests on at most about this many of the latest turns.
const MEMORY: f64 = 24.0;

/// One session's turns, since some offer.
#[derive(Debug, Clone, Copy)]
pub(super) struct Pace {
    turns: f64,
    since: u64,
    last: u64,
}

impl Pace {
    /// A session that was first heard of at `now`.
    pub(super) fn new(now: u64) -> Self {
        Self { turns: 0.0, since: now, last: now }
    }

    pub(super) fn turned(&mut self, now: u64) {
        (self.turns, self.last) = (self.turns + 1.0, now);
        if self.turns >= MEMORY {
            (self.turns, self.since) = (self.turns / 2.0, self.since.midpoint(now));
        }
    }

    /// Its pace over the mean of `sessions`. One that is new counts as average.
    pub(super) fn relative(&self, now: u64, sessions: usize) -> f64 {
        (self.turns + 1.0) / ((now - self.since) as f64 / sessions as f64 + 1.0)
    }

    /// The time since its last turn.
    pub(super) fn idle(&self, now: u64) -> u64 {
        now - self.last
    }
}
