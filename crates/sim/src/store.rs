//! A model of the metadata store: linearizable records, compared by value, and a log of changes for watches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tensorkeel_core::{
    ClusterId, Incarnation, Member, Name, NodeId, NodeKey, ShardConfig, ShardId, Slot, Swap,
};

use crate::host::{Effect, Input, Update};

#[derive(Debug, Clone, Default, Hash)]
pub(crate) struct Store {
    /// Hosts are dealt to so many racks in turn. With none, they name no rack.
    racks: usize,
    members: BTreeMap<NodeKey, Member>,
    ever_joined: BTreeSet<NodeKey>,
    shards: BTreeMap<ShardId, ShardConfig>,
    changes: Vec<Arc<Update>>,
}

impl Store {
    pub(crate) fn with_racks(racks: usize) -> Self {
        Self { racks, ..Self::default() }
    }

    /// Registers a new life of the node at `index`, whose key is that index so that traces are easy to read.
    pub(crate) fn join(&mut self, index: usize, host: usize) -> NodeId {
        let revision = self.changes.len() as u64;
        self.join_as(index, host, Incarnation::next(self.incarnation(index), ClusterId::first(0), revision))
    }

    /// What the record of the node at `index` holds, unless it was forgotten.
    pub(crate) fn incarnation(&self, index: usize) -> Option<Incarnation> {
        self.members.get(&NodeKey(index as u64)).map(|member| member.id.incarnation)
    }

    pub(crate) fn join_as(&mut self, index: usize, host: usize, incarnation: Incarnation) -> NodeId {
        let key = NodeKey(index as u64);
        self.ever_joined.insert(key);
        let id = NodeId { key, incarnation };
        let name = |text: String| Name::new(&text).expect("it is short");
        let rack = host.checked_rem(self.racks).map(|rack| name(format!("rack-{rack}")));
        let (name, host) = (name(format!("node-{index}")), name(format!("host-{host}")));
        let member = Member { id, host, rack, ..Member::new(name, incarnation, String::new()) };
        self.members.insert(key, member.clone());
        self.changes.push(Arc::new(Update { members: vec![member], ..Update::default() }));
        id
    }

    pub(crate) fn set_draining(&mut self, key: NodeKey, draining: bool) {
        if let Some(member) = self.members.get_mut(&key).filter(|member| member.draining != draining) {
            member.draining = draining;
            self.changes.push(Arc::new(Update { members: vec![member.clone()], ..Update::default() }));
        }
    }

    pub(crate) fn set_stopping(&mut self, id: NodeId) {
        if let Some(member) =
            self.members.get_mut(&id.key).filter(|member| member.id == id && !member.draining)
        {
            member.stopping = true;
            self.changes.push(Arc::new(Update { members: vec![member.clone()], ..Update::default() }));
        }
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    pub(crate) fn forget(&mut self, key: NodeKey) {
        if self.members.remove(&key).is_some() {
            self.changes.push(Arc::new(Update { forgotten: vec![key], ..Update::default() }));
        }
    }

    /// Carries out a host's call, tells `issued` of each swap that succeeds, and returns the answer.
    pub(crate) fn serve(&mut self, call: &Effect, issued: impl FnMut(&Swap)) -> Input {
        match call {
            Effect::Intent(shards) => Input::IntentFinished(Some(self.read(shards.iter().copied()))),
            Effect::Swap(swaps) => {
                swaps.iter().filter(|swap| self.swap(swap)).for_each(issued);
                Input::SwapFinished(
                    self.read(swaps.iter().flat_map(|swap| &swap.new).map(|config| config.shard)),
                )
            }
            Effect::Send(..) => unreachable!("packets do not go to the store"),
        }
    }

    /// Returns whether that issued its configurations.
    pub(crate) fn swap(&mut self, swap: &Swap) -> bool {
        let matches = self.shards.get(&swap.new[0].shard) == swap.old.as_ref();
        if matches {
            self.shards.extend(swap.new.iter().map(|config| (config.shard, config.clone())));
            self.changes.push(Arc::new(Update { shards: swap.new.clone(), ..Update::default() }));
        }
        matches
    }

    /// Those of the records that exist, in order.
    fn read(&self, shards: impl IntoIterator<Item = ShardId>) -> Vec<ShardConfig> {
        let mut records: Vec<_> =
            shards.into_iter().filter_map(|shard| self.shards.get(&shard).cloned()).collect();
        records.sort_by_key(|config| config.shard);
        records
    }

    pub(crate) fn shards(&self) -> impl ExactSizeIterator<Item = &ShardConfig> {
        self.shards.values()
    }

    pub(crate) fn shard_at(&self, slot: Slot) -> Option<&ShardConfig> {
        self.shards
            .range(..=ShardId(slot))
            .next_back()
            .map(|(_, config)| config)
            .filter(|config| config.covers(slot))
    }

    pub(crate) fn changes(&self) -> &[Arc<Update>] {
        &self.changes
    }

    /// Everything, for a watch that begins or has been compacted.
    pub(crate) fn snapshot(&self) -> Update {
        Update {
            members: self.members.values().cloned().collect(),
            forgotten: self
                .ever_joined
                .iter()
                .filter(|key| !self.members.contains_key(key))
                .copied()
                .collect(),
            shards: self.shards.values().cloned().collect(),
        }
    }
}

/// The inverse of the choice of keys in [`Store::join`].
pub(crate) fn index_of(node: NodeId) -> usize {
    node.key.0 as usize
}
