//! What nodes ask and tell each other about blocks that are found by key.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tensorkeel_core::engine::Query;
use tensorkeel_core::{ChunkRef, Name, Namespace, NodeId, Version};
use tensorkeel_protocol::state::{KeyId, Record};

/// What one node can ask or tell another.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Question {
    /// To a member of these keys' shards: what do you list?
    LookUp(Vec<KeyId>),
    /// To a holder: do you still have these?
    Holds(Vec<(KeyId, Version)>),
    /// To a holder: I have this chain too.
    Copied(Vec<KeyId>),
    /// In return: I have room to keep it, so your copy is a spare.
    Kept(Vec<KeyId>),
    /// Will you keep these?
    Offer(Offer),
    /// To a holder: you were silent, so these keys may have other versions now.
    Ousted(Vec<KeyId>),
    /// To the owner of these keys in this epoch: each has become an anchor here, or has ceased to be one.
    Anchors { epoch: u64, keys: Vec<(KeyId, bool)> },
    /// From an owner: a lookup of these anchors may not lead to you.
    Crowded(Vec<KeyId>),
    /// Which of your sessions begin with these keys?
    Match(Query),
    /// Its answer shows that all that was sent before it has arrived.
    Ping,
}

/// The answer to a [`Question`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    /// `None` for a key whose shard the node does not keep.
    Listings(Vec<Option<Listing>>),
    Holds(Vec<bool>),
    Matches(Vec<Match>),
    /// An offer is taken. The next could be too, without dropping anything, if the node `has_room`.
    Accepted {
        has_room: bool,
    },
    Noted,
}

/// What a shard knows of a key.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Listing {
    pub(super) put: Option<Record>,
    /// Some nodes with a session that is anchored at it.
    pub(super) nodes: SmallVec<[NodeId; 1]>,
    /// There are more.
    pub(super) is_crowded: bool,
}

/// A session that begins with the first `blocks` blocks of a query.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Match {
    pub(super) session: Name,
    pub(super) blocks: u32,
}

/// Blocks that their holder will evict next.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Offer {
    pub(super) namespace: Namespace,
    /// The last to go comes first, as in a chain.
    pub(super) blocks: Vec<(KeyId, ChunkRef)>,
    /// For how long the least recently used has been idle.
    pub(super) idle: Duration,
}
