//! When a node compares its fragments of a stripe with those of the group.
//!
//! Nobody reports a loss. A pass is due whenever the group looks different from when the last one began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::{NodeId, Stripe};

use super::{PING_INTERVAL, Tally};
use crate::Time;

/// A pass that has left something to do is repeated after this, and then ever later.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// Tallies also differ while writes are under way, so that alone calls for a pass no more often.
const DRIFT_PAUSE: Duration = PING_INTERVAL.saturating_mul(10);
/// A pass goes through all of the node's fragments, so each adds this much to that pause.
const DRIFT_PAUSE_A_FRAGMENT: Duration = Duration::from_micros(500);
/// There is a pass this often in any case.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// The last pass over each stripe.
#[derive(Debug, Clone, Default)]
pub struct Passes(BTreeMap<Stripe, Last>);

/// All that a node knows of a group without asking about chunks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outline {
    /// That of its record.
    pub epoch: u64,
    /// Those of its nodes that answer, each with its [`super::Report::losses`] and whether it is being drained.
    pub nodes: Vec<(NodeId, u32, bool)>,
    /// What each of them has.
    pub tallies: Vec<Tally>,
    /// Whether this node is a holder, and not only a previous one.
    pub is_holder: bool,
}

#[derive(Debug, Clone)]
struct Last {
    outline: Outline,
    ended: Time,
    /// Until the next, if it has left something to do.
    pause: Option<Duration>,
}

impl Passes {
    /// The stripes that are due, among all of which this node has fragments.
    pub fn due(&mut self, now: Time, outlines: &BTreeMap<Stripe, Outline>) -> BTreeSet<Stripe> {
        self.0.retain(|stripe, _| outlines.contains_key(stripe));
        let counts = outlines.values().filter_map(|it| it.tallies.iter().map(|it| it.fragments).max());
        let drift_pause = DRIFT_PAUSE + DRIFT_PAUSE_A_FRAGMENT * counts.fold(0, u32::saturating_add);
        let is_due = |stripe, outline: &Outline| {
            let Some(last) = self.0.get(stripe).filter(|it| it.outline.has_nodes_of(outline)) else {
                return true;
            };
            let is_even = outline.is_holder && outline.tallies.windows(2).all(|it| it[0] == it[1]);
            let has_drifted = !is_even && outline.tallies != last.outline.tallies;
            let for_drift = has_drifted.then_some(drift_pause);
            [last.pause, for_drift, Some(LONGEST_PAUSE)]
                .into_iter()
                .flatten()
                .any(|it| now.since(last.ended) >= it)
        };
        outlines
            .iter()
            .filter(|(stripe, outline)| is_due(*stripe, outline))
            .map(|(stripe, _)| *stripe)
            .collect()
    }

    /// A pass over `stripe` has ended that began with `outline`.
    pub fn ended(&mut self, now: Time, stripe: Stripe, outline: Outline, is_finished: bool) {
        let before =
            self.0.get(&stripe).filter(|it| it.outline.has_nodes_of(&outline)).and_then(|it| it.pause);
        let pause = (!is_finished).then(|| before.map_or(FIRST_PAUSE, |it| LONGEST_PAUSE.min(it * 3 / 2)));
        self.0.insert(stripe, Last { outline, ended: now, pause });
    }

    /// Makes `stripe` due.
    pub fn forget(&mut self, stripe: Stripe) {
        self.0.remove(&stripe);
    }
}

impl Outline {
    /// Whether only the tallies differ.
    pub fn has_nodes_of(&self, other: &Self) -> bool {
        (self.epoch, &self.nodes) == (other.epoch, &other.nodes)
    }
}
