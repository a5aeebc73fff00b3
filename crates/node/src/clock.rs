//! The bridge between the runtime's instants and the state machines' time.

use tensorkeel_protocol::Time;
use tokio::time::Instant;

/// Reads the time since the node started.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub(crate) fn start() -> Self {
        Self(Instant::now())
    }

    pub(crate) fn now(self) -> Time {
        Time(self.0.elapsed())
    }

    pub(crate) fn time(self, instant: Instant) -> Time {
        Time(instant.saturating_duration_since(self.0))
    }

    pub(crate) fn instant(self, time: Time) -> Instant {
        self.0 + time.0
    }
}
