//! Following what a node holds.
//!
//! A node keeps its chunks in numbered *entries*, which it reuses. It reports what an entry has now, and not each
//! step that led there. So a follower can be late by any amount, and the node keeps nothing for it.

use serde::{Deserialize, Serialize};

use crate::{ChunkId, Key, Namespace, NodeId};

/// The most chunks whose keys are read from the drives for one request.
pub const MAX_DISK_KEYS_CHUNKS: usize = 256;

/// Asks for the entries that have changed. Answered by [`super::Response::Changes`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchRequest {
    /// Entries of other namespaces count as empty.
    pub namespace: Namespace,
    /// The end of the previous answer.
    pub after: Option<WatchCursor>,
}

/// A position in the changes of one life of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchCursor {
    /// That life.
    pub node: NodeId,
    /// The first change that has not been reported.
    pub position: u64,
}

/// Some entries as they are now.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The cursor was of no use, so all entries are reported anew. Those that are not are empty.
    pub is_reset: bool,
    /// Each entry's number, and its chunk if it has one.
    pub entries: Vec<(u32, Option<HeldChunk>)>,
    /// Where to go on.
    pub cursor: WatchCursor,
    /// No further change waits there.
    pub is_current: bool,
}

/// A chunk that a node holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldChunk {
    /// Which.
    pub id: ChunkId,
    /// How.
    pub tier: Tier,
    /// Its keys, if it is in memory. Otherwise [`super::Request::DiskKeys`] gives them.
    pub keys: Vec<Key>,
}

/// How a node holds a block, the best first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Tier {
    /// It is in memory, and part of a session or a chain that is at home here.
    Home,
    /// It is in memory, but another node answers for it, so it is among the first to be evicted.
    Spare,
    /// It is at home here and has been evicted, but was written to the cluster's drives.
    Disk,
}
