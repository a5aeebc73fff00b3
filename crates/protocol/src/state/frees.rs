//! The names that have been freed lately, so that the next session of one adopts no chain that was put for the last.
//!
//! A chain that is put while its session's shard is down says only a name. Without this, "put, free, open" would leave
//! the same records as "put, first open".

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{KeyId, SessionId};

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
}

impl Frees {
    pub(super) fn contains(&self, id: &SessionId) -> bool {
        let name = id.hash_key();
        self.recent.get(&name).or(self.earlier.get(&name)).is_some()
    }

    pub(super) fn insert(&mut self, now: ShardTime, id: &SessionId) {
        if self.is_empty() || self.recent.len() >= REMEMBERED_NAMES {
            self.begin_batch(now);
        }
        self.recent.insert(id.hash_key(), ());
    }

    /// Forgets what is old. It comes before each use.
    pub(super) fn expire(&mut self, now: ShardTime) {
        while now.since(self.since) >= REMEMBERED_FOR && !self.is_empty() {
            self.begin_batch(self.since + REMEMBERED_FOR);
        }
    }

    fn begin_batch(&mut self, since: ShardTime) {
        (self.earlier, self.since) = (std::mem::take(&mut self.recent), since);
    }

    fn is_empty(&self) -> bool {
        self.recent.len() + self.earlier.len() == 0
    }
}
