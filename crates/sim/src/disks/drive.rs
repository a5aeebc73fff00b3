//! What a node has on its drive, which outlives its processes, and what can happen to that.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tensorkeel_core::SessionId;
use tensorkeel_protocol::disk::FragmentId;

use super::Put;
use crate::{Disk, Sim};

#[derive(Debug, Clone, Default)]
pub(crate) struct Drive {
    /// Each with its label, and for the checkers with every session that has claimed it.
    pub(super) records: BTreeMap<FragmentId, (Put, BTreeSet<SessionId>)>,
    /// Nobody has noticed yet.
    pub(super) rotten: BTreeSet<FragmentId>,
}

impl Sim {
    /// Keeps each drive as it is now, for a later loss of power or an old disk to go back to.
    pub(crate) fn photograph_drives(&mut self) {
        for node in self.nodes.iter_mut().filter(|_| self.disks.is_some()) {
            node.earlier_drives.push(node.drive.clone());
        }
    }

    /// Nothing is synced, so any of the latest writes and erasures may be undone.
    pub(crate) fn cut_drives_power(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        let Some(earlier) = node.earlier_drives.iter().rev().take(8).choose(&mut self.rng) else { return };
        node.drive.records.retain(|id, _| earlier.records.contains_key(id) || self.rng.random());
        node.drive.records.extend(earlier.records.clone().into_iter().filter(|_| self.rng.random()));
    }

    /// A real node would not even read another's files.
    pub(crate) fn change_drive(&mut self, node: usize, disk: Disk) {
        let other = match disk {
            _ if self.disks.is_none() => return,
            Disk::Empty => None,
            Disk::Old => self.nodes[node].earlier_drives.choose(&mut self.rng),
            Disk::Foreign => self.nodes.choose(&mut self.rng).map(|other| &other.drive),
        };
        self.nodes[node].drive = other.cloned().unwrap_or_default();
    }

    /// Flips a bit in one of a node's fragments.
    pub(crate) fn rot(&mut self, node: usize) {
        let drive = &mut self.nodes[node].drive;
        drive.rotten.extend(drive.records.keys().choose(&mut self.rng));
    }

    /// How many fragments a node has on its drive.
    pub fn fragments(&self, node: usize) -> usize {
        self.nodes[node].drive.records.len()
    }
}
