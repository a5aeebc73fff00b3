//! How often a holder asks the directory about its sessions.
//!
//! What was freed or cut off stays on the drives until then. A round takes longer the more sessions there are, so by
//! time alone the drives could fill up with it, and idle sessions would be evicted. Writes therefore end a round too.
//! On drives that are nearly full, few writes are enough for that.

use std::time::Duration;

/// A round takes this long for each session, within the bounds that follow.
const TIME_PER_SESSION: Duration = Duration::from_millis(15);
const MIN_ROUND: Duration = Duration::from_secs(1);
/// What is freed is noticed within two of these.
const MAX_ROUND: Duration = Duration::from_secs(50);
/// It goes at the highest pace once this fraction of the drives has been written since it began.
const WRITTEN_DIVISOR: u64 = 8;
/// On drives with less than one part in this many free, it makes no pause at all
const NEARLY_FULL_DIVISOR: u64 = 4;
/// once this fraction has been written. One eviction frees as much.
const WRITTEN_WHEN_FULL_DIVISOR: u64 = 64;

/// The pace of one round, which goes in even steps.
#[derive(Debug, Clone, Copy)]
pub struct SweepPace {
    pause: Duration,
    least_pause: Duration,
    hurries_at_bytes: u64,
    rushes_at_bytes: u64,
    nearly_full_bytes: u64,
}

impl SweepPace {
    /// For a round that begins when `written_bytes` have been written in all, to drives of `capacity_bytes`.
    pub fn new(sessions: u32, steps: u32, written_bytes: u64, capacity_bytes: u64) -> Self {
        let (round, steps) = ((TIME_PER_SESSION * sessions).clamp(MIN_ROUND, MAX_ROUND), steps.max(1));
        let hurries_at_bytes = written_bytes + (capacity_bytes / WRITTEN_DIVISOR).max(1);
        Self {
            pause: round / steps,
            least_pause: MIN_ROUND / steps,
            hurries_at_bytes,
            rushes_at_bytes: written_bytes + (capacity_bytes / WRITTEN_WHEN_FULL_DIVISOR).max(1),
            nearly_full_bytes: capacity_bytes - capacity_bytes / NEARLY_FULL_DIVISOR,
        }
    }

    /// For a step that has taken `elapsed` so far: how long to wait before asking again, unless the next is due.
    ///
    /// Ask again after a write too.
    pub fn wait(&self, elapsed: Duration, written_bytes: u64, used_bytes: u64) -> Option<Duration> {
        if used_bytes > self.nearly_full_bytes && written_bytes >= self.rushes_at_bytes {
            return None;
        }
        let pause = if written_bytes < self.hurries_at_bytes { self.pause } else { self.least_pause };
        Some(pause.saturating_sub(elapsed).min(MIN_ROUND)).filter(|left| !left.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: u64 = 64 << 20;

    /// How long a round over 2,000 sessions takes, and how much is written meanwhile.
    fn round(bytes_per_s: u64) -> (Duration, u64) {
        let written = |time: Duration| time.as_millis() as u64 * bytes_per_s / 1000;
        let (pace, mut now) = (SweepPace::new(2000, 8, 0, CAPACITY), Duration::ZERO);
        for _ in 0..8 {
            let began = now;
            while let Some(wait) = pace.wait(now - began, written(now), 0) {
                now += wait;
            }
        }
        (now, written(now))
    }

    #[test]
    fn a_round_ends_long_before_writes_could_fill_the_drives_with_what_was_freed() {
        assert!(round(CAPACITY / 30).1 < CAPACITY / 4);
    }

    #[test]
    fn on_nearly_full_drives_a_round_waits_for_no_more_writes_than_one_eviction_makes_room_for() {
        let (pace, used) = (SweepPace::new(2000, 8, 0, CAPACITY), CAPACITY / 10 * 9);

        assert!(pace.wait(Duration::ZERO, CAPACITY / 100, used).is_some());
        assert!(pace.wait(Duration::ZERO, CAPACITY / 64, used).is_none());
    }

    #[test]
    fn a_round_is_slow_while_little_is_written_and_never_takes_less_than_a_second() {
        assert_eq!(round(CAPACITY / 1000).0, Duration::from_secs(30));
        assert!(round(100 * CAPACITY).0 >= MIN_ROUND);
    }
}
