//! Whether a drive should take writes, judged by its recent operations.

use std::time::{Duration, Instant};

/// An operation moves at most a few MiB, so no working drive takes this long.
const SLOW: Duration = Duration::from_millis(500);
const SLOW_FOR: Duration = Duration::from_secs(30);
/// A drive counts as failed for as long as one has taken longer than this.
const HUNG: Duration = Duration::from_secs(5);
/// So does one that has failed this many probes in a row.
const FAILED_PROBES: u32 = 5;
/// One that has had no error is probed once it has done nothing for this long.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const FIRST_BACKOFF: Duration = Duration::from_secs(1);
const LONGEST_BACKOFF: Duration = Duration::from_secs(64);

/// The better compares as less.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    Good,
    Slow,
    Failed,
}

#[derive(Default)]
pub(crate) struct Health {
    slow_until: Option<Instant>,
    failed_until: Option<Instant>,
    backoff: Duration,
    has_failed_last: bool,
    failed_probes: u32,
    succeeded_at: Option<Instant>,
    /// How many writes or discards have failed since the last write that did not.
    failed_writes: u32,
    /// When each operation that is under way began.
    pub(crate) under_way: Vec<Instant>,
}

impl Health {
    pub(crate) fn condition(&self, now: Instant) -> Condition {
        if Some(now) < self.failed_until || self.is_unwritable(now) {
            Condition::Failed
        } else if Some(now) < self.slow_until {
            Condition::Slow
        } else {
            Condition::Good
        }
    }

    pub(crate) fn is_hung(&self, now: Instant) -> bool {
        self.under_way.iter().any(|began| now - *began >= HUNG)
    }

    /// It hangs, or nothing can be read from it.
    pub(crate) fn is_out(&self, now: Instant) -> bool {
        self.is_hung(now) || self.failed_probes >= FAILED_PROBES
    }

    /// It is out, or has turned read-only.
    pub(crate) fn is_unwritable(&self, now: Instant) -> bool {
        self.is_out(now) || self.failed_writes >= FAILED_PROBES
    }

    pub(crate) fn has_failed_a_write(&self) -> bool {
        self.failed_writes > 0
    }

    pub(crate) fn wrote(&mut self, is_written: bool) {
        if is_written && self.failed_writes >= FAILED_PROBES {
            self.failed_until = None;
        }
        self.failed_writes = if is_written { 0 } else { self.failed_writes.saturating_add(1) };
    }

    pub(crate) fn needs_probe(&self, now: Instant) -> bool {
        (self.has_failed_last || self.failed_probes > 0 || self.has_failed_a_write()) && !self.is_hung(now)
    }

    pub(crate) fn is_idle(&self, now: Instant) -> bool {
        self.under_way.is_empty() && self.succeeded_at.is_none_or(|at| now >= at + PROBE_INTERVAL)
    }

    pub(crate) fn probed(&mut self, is_readable: bool) {
        if is_readable && self.failed_probes >= FAILED_PROBES {
            // The probes themselves have made the wait as long as it is.
            self.failed_until = None;
        }
        self.failed_probes = if is_readable { 0 } else { self.failed_probes.saturating_add(1) };
    }

    /// It is out, or its last operation has failed.
    pub(crate) fn is_in_doubt(&self, now: Instant) -> bool {
        self.is_out(now) || self.has_failed_last
    }

    pub(crate) fn ended(&mut self, began: Instant) {
        if let Some(at) = self.under_way.iter().position(|it| *it == began) {
            self.under_way.swap_remove(at);
        }
    }

    pub(crate) fn succeeded(&mut self, began: Instant, now: Instant) {
        (self.has_failed_last, self.succeeded_at) = (false, Some(now));
        if now - began >= SLOW {
            self.slow_until = Some(now + SLOW_FOR);
        }
    }

    /// The drive is left alone for twice as long each time that it fails soon after its return.
    pub(crate) fn failed(&mut self, now: Instant) {
        self.has_failed_last = true;
        if Some(now) >= self.failed_until {
            let again = self.failed_until.is_some_and(|until| now < until + LONGEST_BACKOFF);
            self.backoff = if again { (2 * self.backoff).min(LONGEST_BACKOFF) } else { FIRST_BACKOFF };
            self.failed_until = Some(now + self.backoff);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drive_that_keeps_failing_is_tried_ever_more_rarely() {
        let (mut health, mut now) = (Health::default(), Instant::now());
        for seconds in [1, 2, 4, 8, 16, 32, 64, 64] {
            health.failed(now);
            health.failed(now);
            now += Duration::from_secs(seconds);
            assert_eq!(health.condition(now - Duration::from_millis(1)), Condition::Failed);
            assert_eq!(health.condition(now), Condition::Good);
        }
        now += LONGEST_BACKOFF;
        health.failed(now);
        assert_eq!(health.condition(now + FIRST_BACKOFF), Condition::Good);
    }
}
