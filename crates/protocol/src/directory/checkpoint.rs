//! The final states of sealed replicas, which outlast the process so that a whole cluster can stop and start again.
//!
//! A checkpoint is a member's answer to a seal, delivered late. It counts only for the configuration that it names,
//! and the swap that replaces that comes before the shard's next write. So no checkpoint can bring back an older
//! state, wherever and however long it has been kept. See `journal/saving-the-directory.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tensorkeel_core::{NodeId, ShardConfig};

use super::Topology;
use super::message::{Message, Outbox, ReplicaId};
use crate::state::ShardState;
use crate::{Safeguard, Time};

/// What one member of a shard's group had when it was sealed.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The configuration. It may have been only staged.
    pub config: ShardConfig,
    /// The member.
    pub member: NodeId,
    /// Its final state.
    pub state: ShardState,
}

impl Checkpoint {
    /// Whether it is a cut by itself. A backup's is one only together with the other backup's.
    pub fn is_the_owners(&self) -> bool {
        self.member == self.config.owner
    }
}

/// The checkpoints that this node has made, been sent, or found on its disk.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Checkpoints {
    /// Each with the time since which it has been here.
    kept: BTreeMap<ReplicaId, (Time, Checkpoint)>,
    /// The backups that have been sent one of this node's own, and have not confirmed it.
    unconfirmed: BTreeSet<(NodeId, ReplicaId)>,
}

impl Checkpoints {
    pub(super) fn get(&self, id: ReplicaId) -> Option<&Checkpoint> {
        self.kept.get(&id).map(|(_, checkpoint)| checkpoint)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Checkpoint> {
        self.kept.values().map(|(_, checkpoint)| checkpoint)
    }

    /// Those whose configuration is the shard's present one, and since when each has been here.
    pub(super) fn issued<'a>(
        &'a self,
        topology: &'a Topology,
    ) -> impl Iterator<Item = &'a (Time, Checkpoint)> {
        self.kept.values().filter(|(_, it)| topology.shard(it.config.shard) == Some(&it.config))
    }

    /// Keeps `checkpoint`, unless the owner's is here already.
    pub(super) fn keep(&mut self, now: Time, checkpoint: Checkpoint) {
        let id = ReplicaId::from(&checkpoint.config);
        if !self.get(id).is_some_and(Checkpoint::is_the_owners) {
            self.kept.insert(id, (now, checkpoint));
        }
    }

    /// Keeps one that this node has just made. An owner's goes to its backups too, so that any one disk is enough.
    pub(super) fn share(&mut self, now: Time, checkpoint: Checkpoint, out: &mut Outbox) {
        let id = ReplicaId::from(&checkpoint.config);
        for &backup in checkpoint.config.backups.iter().filter(|_| checkpoint.is_the_owners()) {
            self.unconfirmed.insert((backup, id));
            out.send(backup, Message::Keep(Box::new(checkpoint.clone())));
        }
        self.keep(now, checkpoint);
    }

    /// Has the wait before a recovery begin again, because another node is at it.
    pub(super) fn postpone(&mut self, now: Time, id: ReplicaId) {
        self.kept.entry(id).and_modify(|(since, _)| *since = now);
    }

    pub(super) fn confirmed(&mut self, backup: NodeId, id: ReplicaId) {
        self.unconfirmed.remove(&(backup, id));
    }

    /// Whether each group that this node is in has its owner's checkpoint, as far as this node takes part in that.
    pub(super) fn are_shared(&self, topology: &Topology) -> bool {
        self.unconfirmed.is_empty() && self.issued(topology).all(|(_, it)| it.is_the_owners())
    }

    pub(super) fn drop_obsolete(&mut self, topology: &Topology) {
        if !Safeguard::CheckpointNamesToken.is_on() {
            return self.mistake_for_current(topology);
        }
        self.kept.retain(|_, (_, checkpoint)| !topology.is_obsolete(&checkpoint.config));
    }

    /// Takes any checkpoint of a shard whose owner is dead for that owner's.
    fn mistake_for_current(&mut self, topology: &Topology) {
        for (since, mut checkpoint) in std::mem::take(&mut self.kept).into_values() {
            let issued = topology.shard(checkpoint.config.shard);
            if let Some(issued) = issued.filter(|issued| topology.is_proved_dead(issued.owner))
                && checkpoint.is_the_owners()
                && checkpoint.config.token.generation == issued.token.generation
            {
                (checkpoint.config, checkpoint.member) = (issued.clone(), issued.owner);
            }
            self.keep(since, checkpoint);
        }
    }
}
