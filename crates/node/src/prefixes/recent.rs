//! What the latest resolves found before their first miss.
//!
//! An engine resolves a prefix and then stores what follows. So a put that begins at such a miss is known to follow
//! that prefix, even if its caller does not say so.

use std::collections::VecDeque;

use foldhash::HashMap;
use tensorkeel_core::{ChunkId, KeyId};

/// More than a host has requests between their resolve and their put.
const MAX_RESOLVES: usize = 512;

/// The prefixes, by the key that was missed after each.
#[derive(Default)]
pub(super) struct RecentResolves {
    prefixes: HashMap<KeyId, Found>,
    order: VecDeque<KeyId>,
}

/// A prefix that is not empty.
pub(super) struct Found {
    pub(super) chunks: Vec<ChunkId>,
    /// Where in the last chunk it ends.
    pub(super) last_block: u32,
}

impl RecentResolves {
    pub(super) fn insert(&mut self, missed: KeyId, found: Found) {
        if self.order.len() == MAX_RESOLVES {
            self.order.pop_front().inspect(|oldest| _ = self.prefixes.remove(oldest));
        }
        self.order.push_back(missed);
        self.prefixes.insert(missed, found);
    }

    pub(super) fn take(&mut self, missed: KeyId) -> Option<Found> {
        self.prefixes.remove(&missed)
    }
}
