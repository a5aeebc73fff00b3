//! Tells residency which chunks have been sent to other nodes' turns. It wakes nobody: only a reservation needs to know.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tensorkeel_core::{ChunkId, SessionId};
use tensorkeel_protocol::residency::{DELIVERY_LIFETIME, Residency};
use tokio::time::Instant;

use super::content::{Content, Tag};
use super::{ArenaAllocator, Memory};

/// Where the threads that serve peers note their deliveries.
#[derive(Clone, Default)]
pub(in crate::store) struct Deliveries(Arc<Mutex<VecDeque<(Instant, ChunkId)>>>);

impl Deliveries {
    /// A long fetch has received `chunks`. Call it while they are still pinned, since their release wakes reservations.
    pub(in crate::store) fn note(&self, chunks: impl Iterator<Item = ChunkId>) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        while all.pop_front_if(|(at, _)| now - *at >= DELIVERY_LIFETIME).is_some() {}
        all.extend(chunks.map(|chunk| (now, chunk)));
    }
}

impl Memory {
    pub(in crate::store) fn deliveries(&self) -> Deliveries {
        self.deliveries.clone()
    }

    /// A long fetch of this node has received `chunk`, so its source counts on this copy.
    pub(in crate::store) fn note_received(&self, chunk: ChunkId) {
        if let Some(&entry) = self.entries.borrow().get(&chunk) {
            self.residency.borrow_mut().table.note_received(entry);
        }
    }

    /// `is_leaving` says whether a session's next turns will be elsewhere, if another node fetches it.
    pub(crate) fn judge_departures_with(&self, is_leaving: impl Fn(&SessionId) -> bool + 'static) {
        self.is_leaving.get_or_init(|| Box::new(is_leaving));
    }

    pub(super) fn report_deliveries(&self, residency: &mut Residency<ArenaAllocator, Content, Tag>) {
        let deliveries = std::mem::take(&mut *self.deliveries.0.lock());
        for (at, chunk) in deliveries {
            if let Some(&entry) = self.entries.borrow().get(&chunk)
                && let Some(session) = residency.table.get(entry).session()
                && self.is_leaving.get().is_some_and(|is_leaving| is_leaving(session))
            {
                residency.delivered(self.clock.time(at), entry);
            }
        }
    }
}
