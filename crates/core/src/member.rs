//! Who is in the cluster.

use std::fmt;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{ClusterId, Name, Protocols};

/// A node's record in the metadata store. It says nothing about whether the node is running.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The newest process to have run under this name.
    pub id: NodeId,
    /// Unique in the cluster, and the same across restarts.
    pub name: Name,
    /// The failure domain. Nodes with one host label count as one copy.
    pub host: Name,
    /// Where peers connect, as `host:port`.
    pub address: String,
    /// The node is being emptied, and is given nothing new.
    pub draining: bool,
    /// It is `draining` only for a taint of its machine, and no operator has asked for that.
    #[serde(skip)]
    pub tainted: bool,
    /// Its process is about to end, and drains only for that, if at all. It keeps its disk, and its next life does not drain.
    pub stopping: bool,
    /// Its process has announced its end, but is not `stopping`, since an operator has said whether it drains.
    #[serde(skip)]
    pub ending: bool,
    /// The hosts that may fail together with its own.
    pub rack: Option<Name>,
    /// What its release speaks, unless that cannot negotiate. Only the metadata store's record has it.
    #[serde(skip)]
    pub protocols: Option<Protocols>,
    /// The owner that watches it does not hear it. That is a hint and no proof, and it too is only in that record.
    #[serde(skip)]
    pub silent: bool,
    /// Two other nodes have found that it answers far more slowly than the rest, or gets no large packets.
    #[serde(skip)]
    pub degraded: bool,
    /// Its host may be taken away without notice, so it keeps no shard, fragment or saved weights.
    pub transient: bool,
    /// On how many hosts it wants weights saved. The largest figure of any member counts.
    pub saved_copies: u8,
}

impl Member {
    /// Weights are never saved on fewer hosts.
    pub const MIN_SAVED_COPIES: u8 = 2;

    /// A node that is a host of its own, in no known rack, and is not leaving.
    pub fn new(name: Name, incarnation: Incarnation, address: String) -> Self {
        Self {
            id: NodeId { key: NodeKey::of(&name), incarnation },
            host: name.clone(),
            name,
            address,
            draining: false,
            tainted: false,
            stopping: false,
            ending: false,
            rack: None,
            protocols: None,
            silent: false,
            degraded: false,
            transient: false,
            saved_copies: Self::MIN_SAVED_COPIES,
        }
    }

    /// On how many hosts `members` save weights. Were each to go by its own setting, one would delete what another copies.
    pub fn saved_copies_of<'a>(members: impl Iterator<Item = &'a Self>) -> u8 {
        members.map(|it| it.saved_copies).fold(Self::MIN_SAVED_COPIES, u8::max)
    }

    /// Whether its record says that its process ends in good order.
    pub fn has_announced_stop(&self) -> bool {
        self.stopping || self.ending
    }

    /// Whether it may be made the owner or a backup of a shard.
    pub fn may_keep_shards(&self) -> bool {
        !self.draining && !self.transient
    }

    /// Whether its disks may keep fragments and saved weights. One that only stops will be back with them.
    pub fn may_keep_files(&self) -> bool {
        (!self.draining || self.stopping) && !self.transient
    }

    /// Whether both are known to stand in one rack.
    pub fn shares_rack_with(&self, other: &Self) -> bool {
        self.rack.is_some() && self.rack == other.rack
    }
}

/// One process. A restarted node has forgotten everything, so it is somebody else.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// Which node.
    pub key: NodeKey,
    /// Which of its lives.
    pub incarnation: Incarnation,
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}#{}", self.key.0, self.incarnation.0)
    }
}

/// A node's name in compact form, and its place on the ring from which groups are drawn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeKey(pub u64);

impl NodeKey {
    /// The key of the node called `name`.
    pub fn of(name: &Name) -> Self {
        Self(XxHash3_64::oneshot(name.as_str().as_bytes()))
    }
}

/// Rises each time that a node starts. A higher one proves that the lower ones are dead.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl Incarnation {
    /// Earlier releases took incarnations from the clock, in microseconds. This is above those until the year 2112.
    const FIRST: u64 = 1 << 52;
    /// With this many for each era, an incarnation stays below 2^53, and so exact for every reader of JSON.
    const ERA_REVISIONS: u64 = 1 << 38;

    /// For a node whose record held `previous` when the metadata store of `cluster` was at `revision`.
    ///
    /// Every join is a write, so a later one sees a higher revision, even if the node was forgotten in between.
    /// A restore may lower the revision, but raises the era.
    pub fn next(previous: Option<Self>, cluster: ClusterId, revision: u64) -> Self {
        let least = Self::FIRST + u64::from(cluster.era()) * Self::ERA_REVISIONS + revision;
        Self(previous.map_or(least, |previous| least.max(previous.0 + 1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incarnations_are_above_the_clocks_of_earlier_releases_and_exact_as_floats() {
        let in_2100_us = 4_102_444_800_000_000;
        let (first, last) = (ClusterId::first(7), ClusterId::first(7).in_generation(u32::MAX));

        assert!(Incarnation::next(None, first, 1) > Incarnation(in_2100_us));
        assert!(Incarnation::next(None, last, Incarnation::ERA_REVISIONS - 1).0 < 1 << f64::MANTISSA_DIGITS);
        assert_eq!(last.in_next_era(0), None);
    }
}
