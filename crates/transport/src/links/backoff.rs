//! Paces the attempts to reach a peer that stays unheard. In a large cluster, a thousand nodes may be making them.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// A pause is this fraction of the time for which attempts have failed. So it lengthens a fault by no more than that.
const PAUSE_DIVISOR: u32 = 3;
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// A failure after this long is the first again.
const MEMORY: Duration = LONGEST_PAUSE.saturating_mul(2);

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
        let pause = |it: Failures| LONGEST_PAUSE.min((it.last - it.first) / PAUSE_DIVISOR);
        self.failures(pulse).is_some_and(|it| it.last.elapsed() < pause(it))
    }

    fn failures(&self, pulse: u32) -> Option<Failures> {
        self.0.get().filter(|it| it.pulse == pulse && it.last.elapsed() < MEMORY)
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

        assert!(attempts[0] < 30 && (3..=4).contains(&attempts[2]), "{attempts:?}");
        backoff.note_failure(1);
        assert!(backoff.is_pausing(1) && !backoff.is_pausing(2));
    }
}
