//! Shards of the cache directory, their groups and their fencing tokens.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use crate::{Namespace, NodeId};

/// Who keeps a shard. Each change of it is a new configuration with a higher token.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ShardConfig {
    /// The shard, named by its first slot.
    pub shard: ShardId,
    /// Its last slot.
    pub last: Slot,
    /// Carried by every write.
    pub token: Token,
    /// Orders the writes.
    pub owner: NodeId,
    /// Two on other hosts, or as many as there are.
    pub backups: SmallVec<[NodeId; 2]>,
}

impl ShardConfig {
    /// Whether `slot` belongs to this shard.
    pub fn covers(&self, slot: Slot) -> bool {
        (self.shard.0..=self.last).contains(&slot)
    }

    /// The owner, then the backups.
    pub fn members(&self) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::once(self.owner).chain(self.backups.iter().copied())
    }
}

impl Serialize for ShardConfig {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// Refuses a shard that ends before it begins, since its slots are used as a range of ordered maps.
impl<'de> Deserialize<'de> for ShardConfig {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let config = Self::deserialize(deserializer)?;
        if config.shard.0 > config.last {
            return Err(de::Error::custom("a shard ends before it begins"));
        }
        Ok(config)
    }
}

/// A compare-and-swap of one shard's record. Its success is the moment at which a token is issued.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Swap {
    /// What the record of the first new shard must still hold; `None` if it must not exist.
    pub old: Option<ShardConfig>,
    /// Written together: one configuration, or two for a split.
    pub new: Vec<ShardConfig>,
}

/// A point in the space of names, which shards divide into ranges.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u32);

impl Slot {
    /// The slot of a session's name.
    pub fn of(namespace: &Namespace, name: &[u8]) -> Self {
        let seed = XxHash3_64::oneshot(namespace.0.as_str().as_bytes());
        Self((XxHash3_64::oneshot_with_seed(seed, name) >> 32) as u32)
    }
}

/// A shard, named by its first slot. In a split the lower half keeps the name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub Slot);

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0.0)
    }
}

/// A fencing token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token {
    /// Rises when a shard's contents were lost with its group.
    pub generation: u32,
    /// Rises with every configuration, across generations and splits.
    pub epoch: u64,
    /// Tells apart rival attempts at one epoch, of which at most one is issued.
    pub config: ConfigId,
}

/// Names one attempt at a handover. Never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConfigId(pub u64);

/// A position in a shard's history. It orders all that ever happens to one name, and is never reused.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// The shard's generation.
    pub generation: u32,
    /// The number of log entries so far in that generation.
    pub index: u64,
}

/// Drawn when a cluster is founded, so that its nodes never mistake another cluster for their own.
///
/// Its lower half is the generation in which its shards begin. Generations are divided into *eras*, and each
/// restore from a backup begins a later one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl ClusterId {
    /// A restore begins in the first half of an era. The rest is for shards that lose their groups.
    const ERA_GENERATIONS: u32 = 1 << 18;

    /// The id of a new cluster.
    pub fn first(random: u32) -> Self {
        Self(u64::from(random) << u32::BITS).in_generation(1)
    }

    /// The same cluster in another generation.
    pub fn in_generation(self, generation: u32) -> Self {
        Self(self.0 >> u32::BITS << u32::BITS | u64::from(generation))
    }

    /// The generation in which its shards begin.
    pub fn generation(self) -> u32 {
        self.0 as u32
    }

    /// Rises with each restore.
    pub fn era(self) -> u32 {
        self.generation() / Self::ERA_GENERATIONS
    }

    /// The same cluster in the next era, if there is one. `random` tells apart two restores that know nothing of each other.
    pub fn in_next_era(self, random: u32) -> Option<Self> {
        let first = (self.era() + 1).checked_mul(Self::ERA_GENERATIONS)?;
        Some(self.in_generation(first + random % (Self::ERA_GENERATIONS / 2)))
    }

    /// Whether this is a later era of `earlier`.
    pub fn succeeds(self, earlier: Self) -> bool {
        self.era() > earlier.era() && self.in_generation(earlier.generation()) == earlier
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, NodeKey};

    #[test]
    fn a_shard_that_ends_before_it_begins_is_not_decoded() {
        let token = Token { generation: 1, epoch: 1, config: ConfigId(1) };
        let owner = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
        for last in [4, 5, 6] {
            let config = ShardConfig {
                shard: ShardId(Slot(5)),
                last: Slot(last),
                token,
                owner,
                backups: SmallVec::new(),
            };
            let decoded = postcard::from_bytes(&postcard::to_stdvec(&config).unwrap());
            assert_eq!(decoded.ok(), (last >= 5).then_some(config));
        }
    }
}
