//! Which ranks are served while overload lasts.
//!
//! A conversation that comes back within the cutoff first misses what was shed of it. So the cutoff moves slowly, and the
//! queue takes up what comes and goes from one moment to the next. Only once there is plenty of room does it hurry.

use std::time::Duration;

use tensorkeel_core::engine::Rank;

use super::strain::QUEUED;

/// Once the first call in the queue has waited for [`QUEUED`], a tick takes this part of the share away,
const FALL: f64 = 0.01;
/// and this much more for each second of that wait.
const FALL_PER_S: f64 = 0.07;
/// What a tick adds to the share while calls wait less,
const CREEP: f64 = 0.001;
/// and while none waits and processors are not short.
const RISE: f64 = 0.003;
/// After so many of the latter in a row, each adds this much more than the last.
const CALM_TICKS: u32 = 8;
const SPURT: f64 = 0.008;
/// A tick goes this part of the way to another node's share,
const PULL: f64 = 0.2;
/// but changes its own by at most this part. That node may be overloaded for other reasons.
const MAX_PULL: f64 = 0.04;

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
        Self { share: (2.0 * mean_served / f64::from(u16::MAX)).min(1.0), calm_ticks: 0 }
    }

    pub(super) fn at(last_served: Rank) -> Self {
        Self { share: f64::from(last_served.0) / f64::from(u16::MAX), calm_ticks: 0 }
    }

    /// Takes a step towards what `another` node serves.
    pub(super) fn approach(&mut self, another: Rank) {
        let most = self.share * MAX_PULL;
        self.share += ((Self::at(another).share - self.share) * PULL).clamp(-most, most);
    }

    pub(super) fn last_served(&self) -> Rank {
        Rank((self.share * f64::from(u16::MAX)) as u16)
    }

    /// `None` once all ranks are served again.
    pub(super) fn tick(mut self, longest_wait: Duration, has_room: bool) -> Option<Self> {
        self.calm_ticks = if has_room { self.calm_ticks + 1 } else { 0 };
        if longest_wait >= QUEUED {
            self.share *= 1.0 - FALL - FALL_PER_S * longest_wait.as_secs_f64();
        } else if has_room {
            let spurt = self.calm_ticks.saturating_sub(CALM_TICKS);
            self.share += RISE + f64::from(spurt) * SPURT;
        } else {
            self.share += CREEP;
        }
        (self.share < 1.0).then_some(self)
    }
}
