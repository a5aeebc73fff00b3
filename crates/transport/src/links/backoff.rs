//! Paces the attempts to reach a peer that stays unheard. In a large cluster, a thousand nodes may be making them.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// Attempts go on without a pause for this long, so the end of a short fault is seen at once.
const GRACE: Duration = Duration::from_secs(8);
/// A pause is this fraction of the further time for which they have failed.
const PAUSE_DIVISOR: u32 = 3;
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

/// The failed attempts of one kind. Whatever arrives from the peer changes its `pulse`, and they are then forgotten.
#[derive(Default)]
pub(super) struct Backoff(Cell<Option<Failures>>);

#[derive(Clone, Copy)]
struct Failures {
    pulse: u32,
    first: Instant,
    last: Instant,
}

impl Backoff {
    pub(super) fn note_failure(&self, pulse: u32) {
        let now = Instant::now();
        let first = self.failures(pulse).map_or(now, |it| it.first);
        self.0.set(Some(Failures { pulse, first, last: now }));
    }

    /// Whether the last failure stands for an attempt now.
    pub(super) fn is_pausing(&self, pulse: u32) -> bool {
        self.failures(pulse).is_some_and(|it| it.last.elapsed() < it.pause())
    }

    /// Whether the next attempt would go on with failed ones.
    pub(super) fn is_failing(&self, pulse: u32) -> bool {
        self.failures(pulse).is_some()
    }

    fn failures(&self, pulse: u32) -> Option<Failures> {
        self.0.get().filter(|it| it.pulse == pulse && it.last.elapsed() < GRACE + 2 * it.pause())
    }
}

impl Failures {
    fn pause(self) -> Duration {
        LONGEST_PAUSE.min((self.last - self.first).saturating_sub(GRACE) / PAUSE_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn attempts_thin_out_until_the_peer_is_heard() {
        let (backoff, mut attempts) = (Backoff::default(), [0; 3]);
        for tick in 0..1800 {
            if !backoff.is_pausing(1) {
                attempts[tick / 600] += 1;
                backoff.note_failure(1);
            }
            advance(Duration::from_millis(100)).await;
        }

        assert!((80..120).contains(&attempts[0]) && (3..=4).contains(&attempts[2]), "{attempts:?}");
        backoff.note_failure(1);
        assert!(backoff.is_pausing(1) && !backoff.is_pausing(2));
    }
}
