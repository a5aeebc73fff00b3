//! The turns that a cluster gets, and how much room it takes to keep their sessions for some time.

use serde::Serialize;

use crate::{Footprint, Spread};

/// What a cache holds.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Numbers {
    /// Two bytes each, which pack well.
    Bf16,
    /// Two bytes each, which are not packed.
    Fp16,
    /// One byte each.
    Fp8,
}

impl Numbers {
    pub(crate) fn bytes(self) -> f64 {
        if self == Self::Fp8 { 1. } else { 2. }
    }
}

/// A cluster's traffic in its busiest hour. A turn's context and the pause before it are taken to be independent.
#[derive(Debug, Clone)]
pub struct Traffic {
    /// The model's.
    pub footprint: Footprint,
    /// The engines'.
    pub numbers: Numbers,
    /// How many hosts share it.
    pub hosts: u32,
    /// The sessions that have begun, and will have another turn.
    pub sessions: f64,
    /// A turn's tokens from earlier turns.
    pub context: Spread,
    /// The mean of the tokens that a turn adds.
    pub turn_tokens: f64,
    /// From the start of a turn to that of its session's next.
    pub pause: Spread,
    /// The share of turns that land on another host than the one before.
    pub moves: f64,
    /// The share of the other turns whose context is still in the GPU.
    pub gpu_hits: f64,
    /// Whether sessions are freed when they end. Otherwise they take room until they are the oldest.
    pub freed: bool,
    /// How many tokens an engine computes in a second, after a miss.
    pub prefill_rate: f64,
}

impl Traffic {
    /// On one host.
    pub fn turns_per_s(&self) -> f64 {
        self.sessions / self.pause.mean() / f64::from(self.hosts)
    }

    /// Of a session with so many tokens.
    pub fn bytes(&self, tokens: f64) -> f64 {
        tokens * self.footprint.token_bytes + self.footprint.state_bytes
    }

    /// What lasts of a host's appends, so without states.
    pub(crate) fn appended_per_s(&self) -> f64 {
        self.turns_per_s() * self.turn_tokens * self.footprint.token_bytes
    }

    /// What a host holds if it keeps everything for `seconds` after its last use.
    ///
    /// That is the sessions which are that far into a pause or less, and those which have ended since. In the long
    /// run as many bytes end as are appended.
    pub(crate) fn room_for(&self, seconds: f64) -> f64 {
        let paused = self.turns_per_s() * self.pause.mean_of(|pause| pause.min(seconds));
        paused * self.bytes(self.context.mean())
            + if self.freed { 0. } else { self.appended_per_s() * seconds }
    }

    /// The inverse of `room_for`: how long it is until the least recently used is evicted. It is at most a month.
    pub(crate) fn kept_in(&self, room: f64) -> f64 {
        let halve = |(low, high): (f64, f64), _| {
            let middle = low.midpoint(high);
            if self.room_for(middle) <= room { (middle, high) } else { (low, middle) }
        };
        (0..40).fold((0., 30. * 86_400.), halve).1
    }
}
