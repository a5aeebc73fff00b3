//! Which other holders this node has given up on, for now.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::NodeId;
use tokio::time::Instant;

/// The processes that are silent, or whose disks have failed.
pub(super) struct Partners {
    /// How long one may be silent, and for how long one is shunned.
    grace: Duration,
    /// Those that have missed every ping since then.
    silent_since: BTreeMap<NodeId, Instant>,
    shunned_until: BTreeMap<NodeId, Instant>,
}

impl Partners {
    pub(super) fn new(grace: Duration) -> Self {
        Self { grace, silent_since: BTreeMap::new(), shunned_until: BTreeMap::new() }
    }

    /// These have not answered a round of pings. One that has counts again at once, unless it is shunned.
    pub(super) fn note_silent(&mut self, silent: BTreeSet<NodeId>) {
        let now = Instant::now();
        self.silent_since.retain(|id, _| silent.contains(id));
        self.shunned_until.retain(|_, until| now < *until);
        for id in silent {
            self.silent_since.entry(id).or_insert(now);
        }
    }

    /// Passes over `holder` for a while. Returns whether that is new.
    pub(super) fn shun(&mut self, holder: NodeId) -> bool {
        self.shunned_until.insert(holder, Instant::now() + self.grace).is_none()
    }

    /// Those that are neither counted nor chosen.
    pub(super) fn given_up(&self) -> BTreeSet<NodeId> {
        let lost = self.silent_since.iter().filter(|(_, since)| since.elapsed() >= self.grace);
        lost.chain(&self.shunned_until).map(|(&id, _)| id).collect()
    }
}
