//! What operators are shown of a running cluster. These types are also the JSON of the HTTP API, so a change
//! here belongs in its OpenAPI description too. Nothing in the cluster acts on them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::weights::{ModelName, VersionName};
use crate::{Name, SessionId};

/// The whole cluster, as one node has gathered it from all the others.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// Who gathered it.
    pub node: Name,
    /// When, in milliseconds since 1970.
    pub unix_ms: u64,
    /// Every member.
    pub members: Vec<MemberView>,
    /// Every shard of the directory, in order.
    pub shards: Vec<ShardView>,
    /// The sessions with the most turns.
    pub hot_sessions: Vec<HotSession>,
    /// The latest few of each kind, the newest first.
    pub events: Vec<Event>,
    /// Saved versions; `None` if the metadata store does not answer.
    pub versions: Option<Vec<SavedVersion>>,
}

/// One member.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MemberView {
    /// Its name.
    pub name: Name,
    /// Its failure domain.
    pub host: Name,
    /// Its counters begin again when this changes.
    pub incarnation: u64,
    /// It is being emptied.
    pub draining: bool,
    /// `None` if it did not answer.
    pub vitals: Option<Vitals>,
}

/// The figures of one node that matter at a glance. See [`crate::engine::NodeStatus`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// Its shards have their groups, and it knows an owner for every slot.
    pub ready: bool,
    /// The size of the arena.
    pub capacity_bytes: u64,
    /// How much of it is taken.
    pub used_bytes: u64,
    /// The space on its drives for the cache. Zero if it has none.
    pub disk_capacity_bytes: u64,
    /// How much of that is taken.
    pub disk_used_bytes: u64,
    /// Its drives that take no writes, or were slow recently.
    pub troubled_drives: u32,
    /// Its saved shards of weights that are short of a copy.
    pub unsettled_shards: u64,
    /// Sessions whose home is there.
    pub home_sessions: u64,
    /// Other sessions with a copy there.
    pub spare_sessions: u64,
    /// Shards taken over.
    pub takeovers: u64,
    /// All bytes sent to peers.
    pub sent_bytes: u64,
    /// Blocks that engines asked for and got, by session or by keys.
    pub found_blocks: u64,
    /// The same, by model.
    pub hits: Vec<Hits>,
    /// Those that could not be had.
    pub missed_blocks: u64,
    /// How long the node took over each turn: a session's open, resolves and append, or else a search by keys.
    pub turn_waits: Histogram,
    /// The weights that are in use or declared there.
    pub replicas: Vec<ReplicaView>,
}

/// What a node's engines have got of one tenant's cache for one model.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hits {
    /// The name that an engine has given, or else the weights in an adapter's namespace, or all of any other.
    pub model: String,
    /// Its name, if there is one. An overview adds up a node's smaller tenants as `(others)`.
    pub tenant: String,
    /// Blocks, for each [`Origin`].
    pub blocks: [u64; 3],
    /// The tokens in those that engines have loaded and then released, where the namespace says how many a block has.
    pub tokens: u64,
}

impl Hits {
    /// Counts `more` too.
    pub fn add(&mut self, more: &Self) {
        self.blocks.iter_mut().zip(more.blocks).for_each(|(count, more)| *count += more);
        self.tokens += more.tokens;
    }
}

/// Where a turn's block came from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// The node's own memory.
    Local,
    /// Another node's memory.
    Peer,
    /// The cluster's drives.
    Disk,
}

/// A version in one node's memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaView {
    /// Which model.
    pub model: ModelName,
    /// Which version.
    pub version: VersionName,
    /// What has arrived and been verified.
    pub loaded_bytes: u64,
    /// What is wanted.
    pub total_bytes: u64,
    /// A character for each shard, or for each of [`Self::MAX_CELLS`] equal groups of shards: `#` is whole, a digit
    /// is so many tenths, and `.` is not wanted.
    pub cells: String,
}

/// A version in the catalog.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedVersion {
    /// Which model.
    pub model: ModelName,
    /// Which version.
    pub version: VersionName,
    /// Its other names.
    pub aliases: Vec<VersionName>,
    /// Its size.
    pub bytes: u64,
    /// How many shards it has.
    pub shards: u32,
    /// The nodes that have some of it on disk.
    pub holders: Vec<String>,
    /// On how many hosts its worst-kept part is, counting the holders that have vouched for it and that answer.
    pub copies: u32,
    /// On how many hosts it should be.
    pub wanted_copies: u32,
    /// It has a shard that no member has any more.
    pub lost: bool,
    /// The nodes whose engines have it open, or serve a copy of their own.
    pub used_on: Vec<Name>,
}

/// One shard of the directory.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ShardView {
    /// Its first slot, in hexadecimal.
    pub shard: String,
    /// Its share of all slots.
    pub share: f64,
    /// Its owner.
    pub owner: String,
    /// Its backups.
    pub backups: Vec<String>,
    /// Its fencing token, as `generation.epoch`.
    pub token: String,
}

/// A busy session.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct HotSession {
    /// Which.
    pub session: SessionId,
    /// Its home.
    pub home: Name,
    /// Its appends.
    pub turns_per_s: f64,
    /// Its size.
    pub bytes: u64,
}

/// Something that a node remembers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// When, in milliseconds since 1970 on that node's clock.
    pub unix_ms: u64,
    /// Of what sort.
    pub kind: EventKind,
    /// The session that it concerns.
    pub session: Option<SessionId>,
    /// What happened and why, for a person.
    pub text: String,
}

/// The sorts of [`Event`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// A session got another home.
    Move,
    /// Blocks of a session could not be had.
    Miss,
    /// Shards got another owner, as planned.
    Handover,
    /// Shards got another owner, because theirs had failed.
    Takeover,
    /// A policy proposed something.
    Decision,
    /// A session or a chain ended, because it had expired or nothing of it was left.
    End,
    /// A caller freed a session.
    Free,
}

/// What an engine says that its namespace stands for. It only helps to explain misses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The model's name, as people know it.
    pub model: Name,
    /// All that the namespace is derived from.
    pub settings: std::collections::BTreeMap<String, String>,
}

/// Where a session lives, and what has lately happened to it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SessionStory {
    /// Which.
    pub session: SessionId,
    /// The shard that its name falls into.
    pub shard: Option<ShardView>,
    /// The directory's record of it.
    pub record: Option<SessionRecord>,
    /// Why there is no record: the session does not exist, or its shard does not answer.
    pub trouble: Option<String>,
    /// What its home, its holders and the coordinator remember, the newest first.
    pub events: Vec<Event>,
}

/// A session as the directory confirms it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionRecord {
    /// Its length.
    pub blocks: u32,
    /// Its size.
    pub bytes: u64,
    /// When it was last opened or moved, as `generation.index`. Older handles cannot append.
    pub epoch: String,
    /// The target of a move that is under way.
    pub moving_to: Option<String>,
    /// Its home, and then the other nodes that took a copy.
    pub copies: Vec<CopyView>,
    /// What the drives have of it; `None` if none of it was meant for them.
    pub on_disk: Option<DiskView>,
}

/// A session on the cluster's drives, as far as their hosts answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskView {
    /// How many of its first blocks can be read back.
    pub blocks: u32,
    /// How many of those still could after the loss of any one host.
    pub redundant_blocks: u32,
    /// The nodes that hold its fragments.
    pub nodes: Vec<String>,
}

/// A copy of a session.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyView {
    /// Where.
    pub node: String,
    /// How many of its first blocks are in memory there; `None` if the node does not answer.
    pub blocks: Option<u32>,
}

/// Counts durations in buckets that double, which costs a few instructions.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Each counts what was shorter than its [`Self::bound`] and fits no earlier one. The last has no bound.
    pub buckets: [u64; 21],
    /// The sum of all durations, in microseconds.
    pub sum_us: u64,
}

impl ReplicaView {
    /// The longest [`Self::cells`].
    pub const MAX_CELLS: usize = 64;
}

impl Histogram {
    const FIRST_BOUND_US: u64 = 32;

    /// Counts `duration`.
    pub fn record(&mut self, duration: Duration) {
        let us = duration.as_micros() as u64;
        let bucket = (u64::BITS - (us / Self::FIRST_BOUND_US).leading_zeros()) as usize;
        self.buckets[bucket.min(self.buckets.len() - 1)] += 1;
        self.sum_us += us;
    }

    /// The upper end of a bucket.
    pub fn bound(bucket: usize) -> Duration {
        Duration::from_micros(Self::FIRST_BOUND_US << bucket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_falls_into_the_first_bucket_whose_bound_is_above_it() {
        for (us, bucket) in [(0, 0), (31, 0), (32, 1), (63, 1), (64, 2), (16_000_000, 19), (1 << 40, 20)] {
            let (mut histogram, duration) = (Histogram::default(), Duration::from_micros(us));
            histogram.record(duration);

            assert_eq!(histogram.buckets.iter().position(|&count| count == 1), Some(bucket), "{us} us");
            assert!(bucket == 20 || duration < Histogram::bound(bucket));
        }
    }
}
