//! What nodes ask and tell each other about blocks that are found by key.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tensorkeel_core::engine::Query;
use tensorkeel_core::{ChunkId, KeyId, Name, Namespace, NodeId, SessionId};

use super::hint_table::Bucket;

/// What one node can ask or tell another.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Question {
    /// To a member of these keys' shards: what do you list?
    LookUp(Namespace, Vec<KeyId>),
    /// To the owner of these keys: they are here.
    Index(Namespace, Hints),
    /// To a forwarder: tell their owners so.
    Forward(Namespace, Hints),
    /// To the owner of these keys, from its successor: give me their hints from here on, and all that come later.
    CopyHints(RangeInclusive<KeyId>, Option<Cursor>),
    /// From the new owner of these keys: their hints are lost.
    HintsLost(Vec<RangeInclusive<KeyId>>),
    /// To the owner of these keys in this epoch: each has become an index entry here, or has ceased to be one.
    IndexEntries { epoch: u64, keys: Vec<(KeyId, bool)> },
    /// From an owner: a lookup of these index entries may not lead to you.
    Crowded(Vec<KeyId>),
    /// To the home of these chunks: a new chain here keeps them too.
    Inherited(Vec<ChunkId>),
    /// Which of your sessions begin with these keys?
    Match(Query),
    /// Its answer shows that all that was sent before it has arrived.
    Ping,
    /// To the new owner of these chains, from the last: say the hints of their keys on disk again.
    ChainsUnread(RangeInclusive<KeyId>),
    /// To the owner of a crowded index entry: which are all of its nodes?
    Crowd(KeyId),
    /// As `Match`, but first ask the drives which of their blocks they still have, from this position on.
    MatchReadable(Query, u32),
}

/// The answer to a [`Question`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    /// `None` for a key whose shard the node does not keep.
    Listings(Vec<Option<Listing>>),
    Matches(Vec<Match>),
    /// Some hints, if there were any left, and where the next begin.
    Page(Option<(Namespace, Hints)>, Option<Cursor>),
    Noted,
    /// The earliest first.
    Crowd(Vec<NodeId>),
}

/// What a shard knows of a key.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Listing {
    /// The chain with the put that began at it.
    pub(super) chain: Option<KeyId>,
    /// Its hints in the key index, the latest first.
    pub(super) places: SmallVec<[Place; 1]>,
    /// Some nodes with a session that is indexed at it.
    pub(super) nodes: SmallVec<[NodeId; 1]>,
    /// There are more.
    pub(super) is_crowded: bool,
    /// It comes from an owner that still takes writes. Any other member may not know of the latest put.
    pub(super) is_current: bool,
}

/// A position among all of an owner's hints.
pub(super) type Cursor = (Namespace, Bucket);

/// Keys that were put, and where each is.
pub(super) type Hints = Vec<(KeyId, Place)>;

/// A chunk of a chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Place {
    pub(super) chain: KeyId,
    pub(super) index: u32,
}

impl Place {
    pub(super) fn of(chain: &SessionId, index: usize) -> Self {
        Self { chain: chain.as_chain().expect("only chains are indexed"), index: index as u32 }
    }
}

/// A session that begins with the first `blocks` blocks of a query.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Match {
    pub(super) session: Name,
    pub(super) blocks: u32,
    /// Some of them are on disk, where not every key was compared. So there may be fewer.
    pub(super) is_on_disk: bool,
    /// Even of the chunk with the last of them, only the first key was.
    pub(super) is_guess: bool,
}
