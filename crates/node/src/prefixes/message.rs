//! What nodes ask and tell each other about blocks that are found by key.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, KeyId, Name, Namespace, NodeId, SessionId, Slot, Stamp};
use tensorkeel_protocol::state::{Hint, Kind, Place};

use super::hint_table::Bucket;

/// What one node can ask or tell another.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Question {
    /// To a member of these keys' shards: what do you list?
    LookUp(Namespace, Vec<KeyId>),
    /// To a forwarder: pass each on to its node.
    Forward(Vec<(NodeId, Parcel)>),
    /// To the owner of their keys.
    Deliver(Vec<Parcel>),
    /// To a publisher: this node may have missed a parcel, or its total differs.
    Missed(NodeId),
    /// To a publisher: in the parcel with this number, the checksums of these pairs differed. State all of their hints again.
    Restate(u64, Vec<Pair>),
    /// To the owner of these keys: these hints are about to be published.
    Announced(Vec<Hint>),
    /// To the owner of these keys, from its successor: give me their hints from here on, and all changes that come later.
    CopyHints(RangeInclusive<KeyId>, Bucket),
    /// Those changes.
    Copied(Vec<Update>),
    /// To the home of these chunks: a new chain here keeps them too.
    Inherited(Vec<ChunkId>),
    /// To the owner of a crowded key: which other sessions have it?
    Crowd(KeyId),
    /// To the owner of this key: a put that begins at it goes to this chain.
    Put(Namespace, KeyId, KeyId),
    /// To a backup of a silent shard: when was this session created?
    Incarnation(SessionId),
}

/// The answer to a [`Question`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    /// `None` for a key whose shard the node does not keep.
    Listings(Vec<Option<Listing>>),
    /// Some hints, and where the next begin.
    Page(Vec<Hint>, Option<Bucket>),
    Noted,
    /// The latest first.
    Crowd(Vec<Place>),
    /// The chains that had the key of a put before its word, the earliest first, and the one that may be getting it just now.
    Rivals(Vec<Place>, Option<KeyId>),
    Incarnation(Option<Stamp>),
}

/// What a shard knows of a key.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Listing {
    /// The chain that is named after it.
    pub(super) chain: Option<KeyId>,
    /// The session for whose record it stands.
    pub(super) session: Option<Name>,
    /// Some of its hints. Of each kind the latest come first.
    pub(super) places: Vec<Place>,
    /// It comes from an owner that still takes writes. Any other member may not know of the latest put.
    pub(super) is_current: bool,
    /// That owner has not answered.
    #[serde(skip)]
    pub(super) is_silent: bool,
}

impl Listing {
    pub(super) fn of(&self, kind: Kind) -> impl DoubleEndedIterator<Item = &Place> {
        self.places.iter().filter(move |place| place.kind == kind)
    }
}

/// What one publisher has for one owner of keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Parcel {
    pub(super) from: NodeId,
    /// Rises with each, so that one which comes late or twice is dropped.
    pub(super) number: u64,
    /// That of its last parcel for the same node, or zero.
    pub(super) previous: u64,
    /// One frame of [`Update`]s. A forwarder handles a large part of all hints, so it must not have to decode them.
    pub(super) updates: Bytes,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Update {
    Add(Hint),
    Remove(Hint),
    /// One of all the hints of a pair. Their checksum follows.
    Restate(Hint),
    Check(Box<Checksum>),
    Total(Box<Total>),
}

/// The sum of the checksums of all pairs that a publisher and an owner of keys have.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Total {
    /// The first slot and the epoch of each of the publisher's shards.
    pub(super) records: Vec<(Slot, u64)>,
    pub(super) sum: u64,
}

/// The hints that lead from the keys of one shard to the records of another. Each is given by its first and last slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pair {
    pub(super) records: (Slot, Slot),
    pub(super) keys: (Slot, Slot),
}

/// What the digests of a pair's hints add up to, after the updates that were sent before it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Checksum {
    pub(super) pair: Pair,
    /// That of the records' shard, so that a deposed owner is not believed.
    pub(super) epoch: u64,
    pub(super) sum: u64,
    pub(super) ends_restatement: bool,
}
