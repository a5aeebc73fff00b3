//! Tells about how long ago a use was. A use only takes the next number, so that it reads no clock.

use std::time::Duration;

use crate::Time;

const RESOLUTION: Duration = Duration::from_millis(50);
const MAX_MARKS: usize = 256;

/// The latest use at some moments, which are the sparser the older they are.
#[derive(Default)]
pub(super) struct Ages(Vec<(u64, Time)>);

impl Ages {
    pub(super) fn mark(&mut self, now: Time, last_use: u64) {
        if self.0.last().is_some_and(|(_, at)| now.since(*at) < RESOLUTION) {
            return;
        }
        if self.0.len() == MAX_MARKS {
            // Marks are kept a sixteenth of their age apart.
            self.0.dedup_by(|(_, later), (_, kept)| later.since(*kept) < now.since(*later) / 16);
            self.0.drain(..self.0.len().saturating_sub(MAX_MARKS - 1));
        }
        self.0.push((last_use, now));
    }

    /// The least time that has passed since the use with this number.
    pub(super) fn since(&self, now: Time, used: u64) -> Duration {
        let first_after = self.0.partition_point(|(last_use, _)| *last_use < used);
        self.0.get(first_after).map_or(Duration::ZERO, |(_, at)| now.since(*at))
    }
}
