//! The names that have been freed lately, so that the next session of one adopts no chain that was put for the last.
//!
//! A chain that is put while its session's shard is down says only a name. Without this, "put, free, open" would leave
//! the same records as "put, first open".
//!
//! Names cannot be kept for ever, so the shard also keeps the position of the last free that it has forgotten. A put that
//! is not known to have followed that position counts as freed.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{KeyId, SessionId, Stamp};

use super::ShardTime;
use super::shared_map::SharedMap;

/// A name is remembered for at least this long, unless so many others are freed first. That bounds a handover.
pub(super) const REMEMBERED_FOR: Duration = Duration::from_secs(600);
pub(super) const REMEMBERED_NAMES: usize = 8192;

/// Their hashes, in two batches that are each forgotten whole.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Frees {
    pub(super) recent: SharedMap<KeyId, ()>,
    pub(super) earlier: SharedMap<KeyId, ()>,
    /// When the recent batch was begun.
    pub(super) since: ShardTime,
    /// The position of the last free of all, of the last before the recent batch, and of the last that is forgotten.
    pub(super) recent_until: Stamp,
    pub(super) earlier_until: Stamp,
    pub(super) forgotten_until: Stamp,
}

impl Frees {
    /// Any name may have been freed before `position`.
    pub(super) fn unknown_until(position: Stamp) -> Self {
        Self { recent_until: position, earlier_until: position, forgotten_until: position, ..Self::default() }
    }

    /// Whether the name with this hash may have been freed after the position `after`.
    pub(super) fn may_have_freed(&self, name: KeyId, after: Stamp) -> bool {
        after < self.forgotten_until || self.has(name) && after < self.recent_until
    }

    /// Whether it remembers a free of the name with this hash.
    pub(super) fn has(&self, name: KeyId) -> bool {
        self.recent.get(&name).or(self.earlier.get(&name)).is_some()
    }

    pub(super) fn insert(&mut self, (at, now): (Stamp, ShardTime), id: &SessionId) {
        if self.is_empty() || self.recent.len() >= REMEMBERED_NAMES {
            self.begin_batch(now);
        }
        self.recent.insert(id.hash_key(), ());
        self.recent_until = at;
    }

    /// Forgets what is old. It comes before each use.
    ///
    /// A long outage ages the names by one batch only, since the chains that were put during it are asked about next.
    pub(super) fn expire(&mut self, now: ShardTime) {
        if now.since(self.since) >= REMEMBERED_FOR && !self.is_empty() {
            self.begin_batch(now);
        }
    }

    fn begin_batch(&mut self, since: ShardTime) {
        (self.earlier, self.since) = (std::mem::take(&mut self.recent), since);
        self.forgotten_until = std::mem::replace(&mut self.earlier_until, self.recent_until);
    }

    fn is_empty(&self) -> bool {
        self.recent.len() + self.earlier.len() == 0
    }
}
