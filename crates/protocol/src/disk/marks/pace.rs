//! How often a holder asks the directory for marks.
//!
//! What was freed stays on the drives until then. The pause grows with the work that a round takes, and while nothing
//! is freed. By time alone the drives could then fill up with freed blocks, and idle sessions would be evicted.
//! Writes therefore end a pause too. On drives that are nearly full, few writes are enough for that.

use std::time::Duration;

/// From the start of one round to that of the next, unless writes hurry it.
const MIN_PERIOD: Duration = Duration::from_secs(1);
/// A free is seen by the second round after it at the latest, since the first may get an older state.
/// The census that follows erases its fragments, which is within two minutes.
pub(super) const MAX_PERIOD: Duration = Duration::from_secs(40);
/// Within those bounds, the period is this long for each mark,
const TIME_PER_MARK: Duration = Duration::from_millis(15);
/// and for each owner,
const TIME_PER_OWNER: Duration = Duration::from_millis(100);
/// and this much more for each beyond [`FEW_OWNERS`], since a question then costs more than the few marks that it brings,
const TIME_PER_FURTHER_OWNER: Duration = Duration::from_millis(360);
/// or else this fraction of the time for which nothing has been freed.
const STRETCH_DIVISOR: u32 = 4;
/// A round accepts states that are older than its start by this fraction of the pause before it.
const AGE_DIVISOR: u32 = 4;
/// The period is the shortest once this fraction of the drives has been written.
const WRITTEN_DIVISOR: u64 = 8;
/// On drives with less than one part in this many free, there is no pause at all
const NEARLY_FULL_DIVISOR: u64 = 4;
/// once this fraction has been written. One eviction frees as much.
const WRITTEN_WHEN_FULL_DIVISOR: u64 = 64;
/// Every holder asks every owner. So the further time for those beyond this many is waited for, whatever has been written.
const FEW_OWNERS: usize = 16;

/// When the round after one is due.
#[derive(Debug, Clone, Copy)]
pub struct RoundPace {
    period: Duration,
    /// Writes end no pause before this.
    least_period: Duration,
    written_bytes: u64,
    capacity_bytes: u64,
}

impl RoundPace {
    /// For a round that began when `written_bytes` had been written in all, to drives of `capacity_bytes`.
    ///
    /// It has left the holder with so many `marks`, of a directory with so many `owners`. Nothing has been freed for `calm`.
    pub fn new(marks: usize, owners: usize, calm: Duration, written_bytes: u64, capacity_bytes: u64) -> Self {
        let further = owners.saturating_sub(FEW_OWNERS) as u32;
        let work =
            TIME_PER_MARK * marks as u32 + TIME_PER_OWNER * owners as u32 + TIME_PER_FURTHER_OWNER * further;
        let period = work.max(calm / STRETCH_DIVISOR).clamp(MIN_PERIOD, MAX_PERIOD);
        let least_period = period.min(TIME_PER_FURTHER_OWNER * further);
        Self { period, least_period, written_bytes, capacity_bytes }
    }

    /// The same for one that has found something freed and was no census. That must follow at once.
    pub fn hurried(self) -> Self {
        Self { period: MIN_PERIOD, ..self }
    }

    /// The same for a round that began at `phase`, on a clock that differs from holder to holder by chance.
    ///
    /// The longest periods end at whole multiples on that clock. Holders that have started together would otherwise keep asking together.
    pub fn spread(self, phase: Duration) -> Self {
        let past = Duration::from_millis((phase.as_millis() % MAX_PERIOD.as_millis()) as u64);
        Self {
            period: if self.period == MAX_PERIOD { MIN_PERIOD.max(MAX_PERIOD - past) } else { self.period },
            ..self
        }
    }

    /// How long to wait before asking again, if the last round began `elapsed` ago and the next is not due.
    ///
    /// Ask again after a write too, if the drives are [nearly full](Self::is_nearly_full).
    pub fn wait(&self, elapsed: Duration, written_bytes: u64, used_bytes: u64) -> Option<Duration> {
        let has_written = |divisor: u64| {
            elapsed >= self.least_period
                && written_bytes.saturating_sub(self.written_bytes) >= (self.capacity_bytes / divisor).max(1)
        };
        if Self::is_nearly_full(used_bytes, self.capacity_bytes) && has_written(WRITTEN_WHEN_FULL_DIVISOR) {
            return None;
        }
        let period = if has_written(WRITTEN_DIVISOR) { MIN_PERIOD } else { self.period };
        Some(period.saturating_sub(elapsed).min(MIN_PERIOD)).filter(|left| !left.is_zero())
    }

    /// Whether a few writes make a round due.
    pub fn is_nearly_full(used_bytes: u64, capacity_bytes: u64) -> bool {
        used_bytes > capacity_bytes - capacity_bytes / NEARLY_FULL_DIVISOR
    }

    /// How old the states of a round may be that follows a `pause`. Holders that ask within that time share an owner's pass.
    pub fn max_age(pause: Duration) -> Duration {
        pause.min(MAX_PERIOD) / AGE_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: u64 = 64 << 20;

    fn pace(marks: usize, calm_s: u64) -> RoundPace {
        RoundPace::new(marks, 4, Duration::from_secs(calm_s), 0, CAPACITY)
    }

    /// How long after one round the next begins, and how much is written meanwhile.
    fn period(pace: RoundPace, bytes_per_s: u64) -> (Duration, u64) {
        let (written, mut now) =
            (|time: Duration| time.as_millis() as u64 * bytes_per_s / 1000, Duration::ZERO);
        while let Some(wait) = pace.wait(now, written(now), 0) {
            now += wait;
        }
        (now, written(now))
    }

    #[test]
    fn a_round_comes_long_before_writes_could_fill_the_drives_with_what_was_freed() {
        assert!(period(pace(2000, 0), CAPACITY / 30).1 < CAPACITY / 4);
        assert_eq!(period(pace(2000, 0), 100 * CAPACITY).0, MIN_PERIOD);
    }

    #[test]
    fn on_nearly_full_drives_a_round_waits_for_no_more_writes_than_one_eviction_makes_room_for() {
        let (pace, used) = (pace(2000, 0), CAPACITY / 10 * 9);

        assert!(pace.wait(Duration::ZERO, CAPACITY / 100, used).is_some());
        assert!(pace.wait(Duration::ZERO, CAPACITY / 64, used).is_none());
    }

    #[test]
    fn holders_of_a_large_cluster_ask_every_forty_seconds_and_each_at_its_own_time() {
        let pace = RoundPace::new(400, 128, Duration::ZERO, 0, CAPACITY);
        let next = |began| began + period(pace.spread(Duration::from_secs(began)), 0).0.as_secs();

        assert_eq!([3, 25, 40, 81].map(next), [40, 40, 80, 120]);
    }

    #[test]
    fn full_drives_do_not_keep_many_owners_busy() {
        let pace = RoundPace::new(2000, 128, Duration::ZERO, 0, CAPACITY);

        let is_due = |seconds| pace.wait(Duration::from_secs(seconds), CAPACITY, CAPACITY).is_none();

        assert_eq!([1, 39, 40].map(is_due), [false, false, true]);
    }

    #[test]
    fn rounds_are_stretched_by_their_work_and_while_nothing_is_freed() {
        let periods = [pace(0, 0), pace(2000, 0), pace(0, 60), pace(0, 3600), pace(0, 3600).hurried()];

        assert_eq!(periods.map(|it| period(it, CAPACITY / 1000).0.as_secs()), [1, 30, 15, 40, 1]);
    }
}
