//! What the latest calls say about the puts that will follow them.
//!
//! An engine resolves a prefix and then stores what follows. So a put that begins at such a miss is known to follow
//! that prefix, even if its caller does not say so.

use std::collections::VecDeque;

use foldhash::HashMap;
use tensorkeel_core::engine::Rank;
use tensorkeel_core::{ChunkId, KeyId};

/// More than a host has requests between their resolve and their put.
const MAX_KEYS: usize = 512;

/// The prefixes that resolves have found, by the key that was missed after each.
pub(super) type RecentResolves = Recent<Found>;

/// The ranks of conversations, by the key that a resolve has missed or that a put has ended with.
pub(super) type RecentRanks = Recent<Rank>;

pub(super) struct Recent<T> {
    notes: HashMap<KeyId, T>,
    order: VecDeque<KeyId>,
}

/// A prefix that is not empty.
pub(super) struct Found {
    pub(super) chunks: Vec<ChunkId>,
    /// Where in the last chunk it ends.
    pub(super) last_block: u32,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { notes: HashMap::default(), order: VecDeque::new() }
    }
}

impl<T> Recent<T> {
    pub(super) fn insert(&mut self, key: KeyId, note: T) {
        if self.order.len() == MAX_KEYS {
            self.order.pop_front().inspect(|oldest| _ = self.notes.remove(oldest));
        }
        self.order.push_back(key);
        self.notes.insert(key, note);
    }

    pub(super) fn has(&self, key: KeyId) -> bool {
        self.notes.contains_key(&key)
    }

    pub(super) fn take(&mut self, key: KeyId) -> Option<T> {
        self.notes.remove(&key)
    }
}
