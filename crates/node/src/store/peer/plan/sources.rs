//! Tells a source that has stopped from one that is slow.
//!
//! A slow source still answers pings, which pass all payload. Silence is counted in this node's own
//! ticks and not by the clock, so a node that was itself paused or starved blames nobody for that time.
//! A tick that comes late suggests an overloaded machine, which the source may share, and counts for less.

use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use tensorkeel_core::NodeId;

/// The least time between ticks.
pub(in crate::store::peer) const TICK: Duration = Duration::from_millis(10);
pub(super) const PING_TICKS: u32 = 2;
/// Pings are repeated in case one was lost with its link.
const PING_AGAIN_TICKS: u32 = 10;
/// After this long without an answer, other sources take over what they can.
pub(super) const SUSPECT_TICKS: u32 = 5;
/// After this many punctual ticks without a byte of any kind, the source is given up.
pub(super) const SILENT_TICKS: u32 = 45;
/// Or after this many, if the cluster has replaced it already and so others have found it silent for longer.
pub(super) const DEPOSED_TICKS: u32 = 10;
/// A source that talks but does not answer is far behind on its link, or else cannot hear this node.
pub(super) const UNANSWERED_TICKS: u32 = 250;
/// How long later fetches pass over a source that was given up, unless it answers its pings after all.
pub(super) const SHUN_TIME: Duration = Duration::from_secs(3);

/// The sources that are being waited for, or were in vain.
#[derive(Default)]
pub(super) struct Sources {
    watched: HashMap<NodeId, Watch>,
    shunned_until: HashMap<NodeId, Instant>,
    last_tick: Option<Instant>,
    /// Those that the cluster has marked so. They are the last resort.
    pub(super) degraded: Vec<NodeId>,
}

/// What a source's quiet now calls for.
pub(super) enum Verdict {
    Ping,
    Suspect,
    Silent,
}

#[derive(Default)]
struct Watch {
    unanswered_ticks: u32,
    silent_ticks: u32,
    pulse: u32,
}

impl Sources {
    pub(super) fn heard(&mut self, source: NodeId) {
        self.watched.remove(&source);
        self.pardon(source);
    }

    pub(super) fn pardon(&mut self, source: NodeId) {
        self.shunned_until.remove(&source);
    }

    pub(super) fn shun(&mut self, now: Instant, source: NodeId) {
        self.watched.remove(&source);
        self.shunned_until.retain(|_, until| *until > now);
        self.shunned_until.insert(source, now + SHUN_TIME);
    }

    pub(super) fn is_shunned(&self, now: Instant, source: NodeId) -> bool {
        self.shunned_until.get(&source).is_some_and(|until| *until > now)
    }

    pub(super) fn is_suspect(&self, source: NodeId) -> bool {
        self.watched.get(&source).is_some_and(Watch::is_suspect)
    }

    /// Whether nothing should be left to `source` alone.
    pub(super) fn is_unreliable(&self, source: NodeId) -> bool {
        self.is_suspect(source) || self.degraded.contains(&source)
    }

    /// The sources that have been silent for [`DEPOSED_TICKS`].
    pub(super) fn briefly_silent(&self) -> impl Iterator<Item = NodeId> {
        self.watched.iter().filter(|(_, watch)| watch.silent_ticks >= DEPOSED_TICKS).map(|(&id, _)| id)
    }

    pub(super) fn any_suspect(&self) -> bool {
        self.watched.values().any(Watch::is_suspect)
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        awaited: &HashSet<NodeId>,
        pulse: impl Fn(NodeId) -> u32,
    ) -> Vec<(NodeId, Verdict)> {
        let punctual = self.last_tick.replace(now).is_none_or(|last| now < last + 2 * TICK);
        // A suspect stays under watch, so that the next fetch does not have to find it out again.
        self.watched.retain(|source, watch| watch.is_suspect() || awaited.contains(source));
        for &source in awaited {
            self.watched.entry(source).or_insert_with(|| Watch { pulse: pulse(source), ..Watch::default() });
        }
        self.watched
            .iter_mut()
            .filter_map(|(&id, watch)| Some((id, watch.tick(pulse(id), punctual)?)))
            .collect()
    }
}

impl Watch {
    fn is_suspect(&self) -> bool {
        self.unanswered_ticks >= SUSPECT_TICKS
    }

    fn tick(&mut self, pulse: u32, punctual: bool) -> Option<Verdict> {
        self.unanswered_ticks += 1;
        self.silent_ticks = if pulse == self.pulse { self.silent_ticks + u32::from(punctual) } else { 0 };
        self.pulse = pulse;
        if self.silent_ticks >= SILENT_TICKS || self.unanswered_ticks >= UNANSWERED_TICKS {
            Some(Verdict::Silent)
        } else if self.unanswered_ticks == SUSPECT_TICKS {
            Some(Verdict::Suspect)
        } else {
            (self.unanswered_ticks % PING_AGAIN_TICKS == PING_TICKS).then_some(Verdict::Ping)
        }
    }
}
