//! Which ranks are served while overload lasts.
//!
//! A conversation that comes back within the cutoff first misses what was shed of it. So the cutoff moves slowly, and the
//! queue takes up what comes and goes from one moment to the next. Only once there is plenty of room does it hurry.

use std::time::Duration;

use tensorkeel_core::engine::Rank;

use super::knob;

#[derive(Debug)]
pub(super) struct Cutoff {
    /// Of all ranks.
    share: f64,
    /// For how many ticks in a row there has been room for more.
    calm_ticks: u32,
}

impl Cutoff {
    /// For a node that has been serving the lowest ranks first, and has reached this mean.
    pub(super) fn new(mean_served: f64) -> Self {
        Self { share: (knob("K_ONSET", 2.0) * mean_served / f64::from(u16::MAX)).min(1.0), calm_ticks: 0 }
    }

    pub(super) fn last_served(&self) -> Rank {
        Rank((self.share * f64::from(u16::MAX)) as u16)
    }

    /// `None` once all ranks are served again.
    pub(super) fn tick(mut self, longest_wait: Duration, has_room: bool) -> Option<Self> {
        let prompt = Duration::from_millis(knob("K_PROMPT", 100.0) as u64);
        self.calm_ticks = if has_room { self.calm_ticks + 1 } else { 0 };
        if longest_wait >= prompt {
            self.share *= 1.0 - knob("K_DOWN", 0.007) * longest_wait.div_duration_f64(prompt);
        } else if has_room {
            let spurt = self.calm_ticks.saturating_sub(knob("K_CALM", 8.0) as u32);
            self.share += knob("K_UP", 0.003) + f64::from(spurt) * knob("K_SPURT", 0.008);
        } else {
            self.share += knob("K_CREEP", 0.001);
        }
        (self.share < 1.0).then_some(self)
    }
}
