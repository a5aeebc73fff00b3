//! Requests about blocks by their keys alone.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{FetchLimit, NewBlocks, Part, PinId, Search};
use crate::{Digest, Key, KeyList, Namespace, SessionId, Version};

/// What an engine that knows no sessions can ask.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyRequest {
    /// Stores each block unless its key has one. Answers the version that each key then has.
    Put(Put),
    /// Answers a view of the longest prefix that can be had.
    Resolve(Query, Option<FetchLimit>),
    /// Answers the length of the longest prefix that is stored, and moves no payload.
    PrefixLen(Query),
    /// As `Resolve`, but answers as soon as any block is local. While more are arriving, `Next` gives them.
    Stream(Query, Option<FetchLimit>),
    /// Answers the blocks that follow the view of a stream. That view must still be pinned, and is followed only once.
    Next(PinId),
}

/// Consecutive blocks to store.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Put {
    /// Their namespace.
    pub namespace: Namespace,
    /// The key that the first of them follows. It is a hint: it may be wrong, unknown or evicted.
    pub after: Option<Key>,
    /// The blocks.
    pub new: NewBlocks,
    /// The session whose free removes what this stores, unless another put has wanted that too.
    pub attachment: Option<Attachment>,
    /// Each block is to be found by its key alone, although these continue a prefix.
    pub each_key: bool,
}

/// The session for which blocks are put.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// It may be in another namespace than the blocks.
    pub session: SessionId,
    /// It has been opened, so the blocks go at once if it is no longer there.
    pub was_opened: bool,
}

/// Consecutive blocks that are looked for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// Their namespace.
    pub namespace: Namespace,
    /// Their keys.
    pub keys: Arc<Vec<Key>>,
    /// One for each key, if no other will do.
    pub versions: Option<Vec<Version>>,
    /// How many of the first keys the caller has already. A count does not look for those, and any version of them will do.
    pub known: u32,
}

/// A search whose first keys are left out, because the node is likely to have them from an earlier one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongSearch {
    /// The rank that asks.
    pub part: Part,
    /// See [`Search::by`].
    pub is_alone: bool,
    /// Its query has no keys.
    pub search: Search,
    /// The [digests](KeyList::run_digests) of the runs that are left out.
    pub runs: Vec<Digest>,
    /// The keys after those, as the engine knows them.
    pub rest: KeyList,
}

impl Query {
    /// Whether a block with this key and version may stand at `position`.
    pub fn accepts(&self, position: usize, key: &[u8], version: Version) -> bool {
        self.keys.get(position).is_some_and(|wanted| wanted.as_bytes() == key)
            && self.versions.as_ref().is_none_or(|versions| versions.get(position) == Some(&version))
    }
}
