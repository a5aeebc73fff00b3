//! A shard whose owner, or whose every backup, has stopped gracefully and kept its disk does not begin again empty.
//!
//! The one excuse is that a member was waited for in vain. What the files hold is not looked at.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::{NodeId, NodeKey, Swap};

use crate::{Promise, Violation};

/// As `docs/semantics.md` says. It is not the protocol's constant, so that lowering that is noticed.
const WAIT_LEASES: u32 = 20;

#[derive(Debug, Default)]
pub(crate) struct Survival {
    /// The processes that saved their checkpoints, on a disk that has not been lost since.
    saved: BTreeSet<NodeId>,
    newest: BTreeMap<NodeKey, NodeId>,
    /// When the store first proved each process dead.
    proved_dead: BTreeMap<NodeId, Duration>,
}

impl Survival {
    pub(crate) fn started(&mut self, now: Duration, id: NodeId) {
        if let Some(former) = self.newest.insert(id.key, id) {
            self.proved_dead.insert(former, now);
        }
    }

    pub(crate) fn forgotten(&mut self, now: Duration, node: NodeKey) {
        self.proved_dead.extend(self.newest.remove(&node).map(|last| (last, now)));
        self.lost_disk(node);
    }

    pub(crate) fn saved(&mut self, id: NodeId) {
        self.saved.insert(id);
    }

    pub(crate) fn lost_disk(&mut self, node: NodeKey) {
        self.saved.retain(|id| id.key != node);
    }

    pub(crate) fn has_saved(&self, id: NodeId) -> bool {
        self.saved.contains(&id)
    }

    pub(crate) fn issued(&self, now: Duration, lease: Duration, swap: &Swap) -> Result<(), Violation> {
        let Some(old) = swap.old.as_ref().filter(|old| old.token.generation < swap.new[0].token.generation)
        else {
            return Ok(());
        };
        let was_saved = self.has_saved(old.owner)
            || !old.backups.is_empty() && old.backups.iter().all(|backup| self.has_saved(*backup));
        let dead_since = |node: &NodeId| self.proved_dead.get(node).copied().unwrap_or(now);
        let lost_since =
            dead_since(&old.owner).max(old.backups.iter().map(dead_since).min().unwrap_or_default());
        Promise::Survives.require(!was_saved || now - lost_since >= lease * WAIT_LEASES, || {
            format!("{old:?} was saved, and has begun again empty")
        })
    }
}
