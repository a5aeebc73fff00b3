//! The chunks whose fragments a holder has lately erased, because none of the sessions that it knew listed them.
//!
//! A fork may have inherited one all the same, if its parent was freed before its host told the holders. That is
//! told apart from a fragment that was evicted, for which no repair is due.

use std::collections::BTreeSet;
use std::time::Duration;

use tensorkeel_core::ChunkId;
use tensorkeel_protocol::Time;

/// Each is kept for at least this long, by when the other holders have erased theirs too,
const KEPT_FOR: Duration = Duration::from_secs(120);
/// unless this many have come since.
const MAX_NEWER: usize = 1 << 15;

/// In two generations, of which the older is dropped whole.
#[derive(Default)]
pub(super) struct Swept {
    newer: BTreeSet<ChunkId>,
    older: BTreeSet<ChunkId>,
    since: Time,
}

impl Swept {
    pub(super) fn add(&mut self, now: Time, chunk: ChunkId) {
        self.expire(now);
        self.newer.insert(chunk);
    }

    /// Asking changes nothing, since the asker may not hear the answer, or be unable to act on it yet.
    pub(super) fn contains(&self, chunk: ChunkId) -> bool {
        self.newer.contains(&chunk) || self.older.contains(&chunk)
    }

    /// A fragment of `chunk` has gone for another reason.
    pub(super) fn remove(&mut self, chunk: ChunkId) {
        self.newer.remove(&chunk);
        self.older.remove(&chunk);
    }

    /// Call it regularly.
    pub(super) fn expire(&mut self, now: Time) {
        if self.newer.len() >= MAX_NEWER || now.since(self.since) >= KEPT_FOR {
            (self.older, self.since) = (std::mem::take(&mut self.newer), now);
        }
    }
}
