//! How long a node waits for a silent peer: the configured lease, and more while live peers are late.
//!
//! On starved processors a fixed lease deposes live owners. Their successors then have more to do, and are deposed in
//! turn. So the term follows the silences that have ended, as a retransmission timer follows round trips.

use std::time::Duration;

use crate::Time;

/// The term grows to at most so many leases. A longer silence is a fault, which no term should have waited out.
pub const MAX_LEASE_STRETCH: u32 = 10;
/// The term should be so many times the silences that live peers show.
const MARGIN: u32 = 3;
/// Leases without such a silence after which the term is halved.
const CALM_LEASES: u32 = 32;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Patience {
    lease: Duration,
    term: Duration,
    /// The most that the term may grow to until then. One stall is seen through several peers, and must count once.
    ceiling: (Duration, Time),
    /// When half of the term was last too little.
    needed_at: Time,
}

impl Patience {
    pub(super) fn new(lease: Duration) -> Self {
        Self { lease, term: lease, ceiling: (lease, Time::default()), needed_at: Time::default() }
    }

    pub(super) fn term(&self) -> Duration {
        self.term
    }

    pub(super) fn longest(&self) -> Duration {
        self.lease * MAX_LEASE_STRETCH
    }

    /// A peer, or this process itself, has turned out to be alive after `silence`.
    pub(super) fn note(&mut self, now: Time, silence: Duration) {
        let wanted = silence * MARGIN;
        if silence > self.longest() || wanted <= self.lease.max(self.term / 2) {
            return;
        }
        if now >= self.ceiling.1 {
            self.ceiling = (self.longest().min(self.term * 2), now + self.lease);
        }
        (self.term, self.needed_at) = (self.term.max(wanted.min(self.ceiling.0)), now);
    }

    pub(super) fn relax(&mut self, now: Time) {
        if self.term > self.lease && now.since(self.needed_at) >= self.lease * CALM_LEASES {
            (self.term, self.needed_at) = (self.lease.max(self.term / 2), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Duration = Duration::from_millis(300);

    fn at(leases: u32) -> Time {
        Time(LEASE * leases)
    }

    #[test]
    fn ordinary_beats_and_long_outages_change_nothing() {
        let mut patience = Patience::new(LEASE);
        patience.note(at(1), LEASE / 3);
        patience.note(at(100), LEASE * 60);
        assert_eq!(patience, Patience::new(LEASE));
    }

    #[test]
    fn one_stall_at_most_doubles_the_term_however_many_peers_show_it() {
        let mut patience = Patience::new(LEASE);
        (0..4).for_each(|_| patience.note(at(9), LEASE * 8));
        assert_eq!(patience.term(), LEASE * 2);
    }

    #[test]
    fn lasting_stalls_stretch_the_term_to_its_limit_and_calm_brings_it_back() {
        let mut patience = Patience::new(LEASE);
        for now in (0..100).map(at) {
            patience.note(now, LEASE * 4);
            patience.relax(now);
        }
        assert_eq!(patience.term(), LEASE * MAX_LEASE_STRETCH);

        (100..100 + 4 * CALM_LEASES).for_each(|leases| patience.relax(at(leases)));
        assert_eq!(patience.term(), LEASE);
    }
}
