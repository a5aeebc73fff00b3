//! The references that a holder has heard of before it had any fragment of their chunks.
//!
//! A fork may be made while its parent is being written. A fragment that lands after the fork's host has stopped
//! asking would otherwise be kept for the parent alone.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{ChunkId, KeyId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::Reference;

/// Each is kept for at least this long, which is more than a write under way is waited for,
const KEPT_FOR: Duration = Duration::from_secs(30);
/// unless this many have come since.
const MAX_NEWER: usize = 1 << 15;

/// In two generations, of which the older is dropped whole.
#[derive(Default)]
pub(super) struct Expected {
    newer: Generation,
    older: Generation,
    since: Time,
}

/// By chunk, and by the hash of the session.
type Generation = BTreeMap<(ChunkId, Option<KeyId>), Reference>;

impl Expected {
    pub(super) fn add(&mut self, now: Time, chunk: ChunkId, reference: &Reference) {
        self.expire(now);
        self.newer.insert((chunk, Some(reference.session.hash_key())), reference.clone());
    }

    /// Their sessions may have been freed since.
    pub(super) fn of(&self, chunk: ChunkId) -> Vec<Reference> {
        let both = [&self.older, &self.newer].into_iter();
        let found = both.flat_map(|all| all.range((chunk, None)..).take_while(|((it, _), _)| *it == chunk));
        found.map(|(_, reference)| reference.clone()).collect()
    }

    /// Call it regularly.
    pub(super) fn expire(&mut self, now: Time) {
        if self.newer.len() >= MAX_NEWER || now.since(self.since) >= KEPT_FOR {
            (self.older, self.since) = (std::mem::take(&mut self.newer), now);
        }
    }
}
