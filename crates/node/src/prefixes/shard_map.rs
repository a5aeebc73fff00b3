//! The shards as a node knew them at one moment, numbered in order, so that a checksum can be kept for each.

use tensorkeel_core::{NodeId, Slot};

use crate::directory::Directory;

/// Each shard reaches to the next, so the unknown half of a split counts as part of the one before it.
#[derive(Default)]
pub(super) struct ShardMap {
    firsts: Vec<Slot>,
    owners: Vec<NodeId>,
}

impl ShardMap {
    pub(super) fn of(directory: &Directory) -> Self {
        let (firsts, owners) =
            directory.machine().topology().shards().map(|it| (it.shard.0, it.owner)).unzip();
        Self { firsts, owners }
    }

    pub(super) fn len(&self) -> usize {
        self.firsts.len()
    }

    /// Whether each slot has the same number in both.
    pub(super) fn is_cut_like(&self, other: &Self) -> bool {
        self.firsts == other.firsts
    }

    pub(super) fn number_at(&self, slot: Slot) -> usize {
        self.firsts.partition_point(|first| *first <= slot).saturating_sub(1)
    }

    /// The number of the shard with exactly this first and last slot.
    pub(super) fn number_of(&self, span: (Slot, Slot)) -> Option<usize> {
        self.firsts.binary_search(&span.0).ok().filter(|number| self.span(*number) == span)
    }

    pub(super) fn span(&self, number: usize) -> (Slot, Slot) {
        (self.firsts[number], Slot(self.firsts.get(number + 1).map_or(u32::MAX, |next| next.0 - 1)))
    }

    /// `None` while the directory has no shards.
    pub(super) fn owner(&self, number: usize) -> Option<NodeId> {
        self.owners.get(number).copied()
    }

    pub(super) fn owners(&self) -> &[NodeId] {
        &self.owners
    }

    pub(super) fn owned_by(&self, node: NodeId) -> impl Iterator<Item = usize> {
        (0..self.len()).filter(move |number| self.owners[*number] == node)
    }

    pub(super) fn is_owner(&self, node: NodeId) -> bool {
        self.owners.contains(&node)
    }
}
