//! A shard whose owner, or whose every backup, has stopped gracefully and kept its disk does not begin again empty.
//!
//! That has no excuse. If only one backup's disk has the owner's checkpoint, the excuse is that it was waited for in
//! vain, and was out of reach meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::{NodeId, NodeKey, Swap};
use tensorkeel_protocol::directory::{Checkpoint, ReplicaId};

use crate::{Promise, Violation};

/// As `docs/semantics.md` says. It is not the protocol's constant, so that lowering that is noticed.
const WAIT_LEASES: u32 = 20;

#[derive(Debug, Default)]
pub(crate) struct Survival {
    /// The processes that saved their checkpoints, on a disk that has not been lost since.
    saved: BTreeSet<NodeId>,
    /// The owners' checkpoints that each node has had on its disk ever since it was in their groups.
    cuts: BTreeMap<NodeKey, BTreeSet<ReplicaId>>,
    newest: BTreeMap<NodeKey, NodeId>,
    /// Until when each node was last down, paused or behind a barrier.
    away_until: BTreeMap<NodeKey, Duration>,
    /// When the store first proved each process dead.
    proved_dead: BTreeMap<NodeId, Duration>,
}

impl Survival {
    pub(crate) fn started(&mut self, now: Duration, id: NodeId) {
        self.away_until.insert(id.key, now);
        if let Some(former) = self.newest.insert(id.key, id) {
            self.proved_dead.insert(former, now);
        }
    }

    pub(crate) fn forgotten(&mut self, now: Duration, node: NodeKey) {
        self.proved_dead.extend(self.newest.remove(&node).map(|last| (last, now)));
        self.lost_disk(node);
    }

    pub(crate) fn is_away(&mut self, node: usize, until: Duration) {
        let latest = self.away_until.entry(NodeKey(node as u64)).or_default();
        *latest = until.max(*latest);
    }

    pub(crate) fn saved(&mut self, id: NodeId, file: &[Checkpoint]) {
        let before = self.cuts.remove(&id.key).unwrap_or_default();
        let cuts = file.iter().filter(|it| it.member == it.config.owner);
        // One that returns with an old disk, or after a forget, may come after the shard has rightly been given up.
        let cuts = cuts
            .filter(|it| it.config.members().any(|node| node == id) || before.contains(&(&it.config).into()));
        self.cuts.insert(id.key, cuts.map(|it| ReplicaId::from(&it.config)).collect());
        self.saved.insert(id);
    }

    pub(crate) fn lost_disk(&mut self, node: NodeKey) {
        self.cuts.remove(&node);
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
        let has_cut = |node: &NodeId| self.cuts.get(&node.key).is_some_and(|cuts| cuts.contains(&old.into()));
        let was_waited_for = |node: NodeId| {
            now - lost_since >= lease * WAIT_LEASES && self.away_until[&node.key] >= lost_since
        };
        Promise::Survives.require(!was_saved && old.members().filter(has_cut).all(was_waited_for), || {
            format!("{old:?} was saved, and has begun again empty")
        })
    }
}
