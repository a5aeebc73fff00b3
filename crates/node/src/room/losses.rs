//! Tells a node that is briefly short of memory from one whose sessions never fit, as when nobody frees any.

use std::time::Duration;

use tokio::time::Instant;

/// A node overflows once it has lost this fraction of its memory, which is about what could be scraped together.
const OVERFLOW_DIVISOR: u64 = 16;
/// Losses are forgotten after this long without one.
const CALM: Duration = Duration::from_secs(10);

/// What has lately been evicted of sessions' only copies.
#[derive(Clone, Copy, Default)]
pub(super) struct Losses {
    bytes: u64,
    last: Option<Instant>,
}

impl Losses {
    pub(super) fn after(self, bytes: u64) -> Self {
        Self { bytes: self.recent_bytes() + bytes, last: Some(Instant::now()) }
    }

    pub(super) fn overflow(self, capacity_bytes: u64) -> bool {
        self.recent_bytes() > capacity_bytes / OVERFLOW_DIVISOR
    }

    fn recent_bytes(self) -> u64 {
        self.last.filter(|last| last.elapsed() < CALM).map_or(0, |_| self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn losses_add_up_until_there_has_been_a_calm() {
        let mut losses = Losses::default().after(60);
        assert!(!losses.overflow(1600));
        advance(CALM / 2).await;
        losses = losses.after(60);
        assert!(losses.overflow(1600));
        advance(CALM).await;
        assert!(!losses.overflow(1600) && !losses.after(60).overflow(1600));
    }
}
