//! The shards that are in this node's memory, whole or still arriving, by their contents.
//!
//! Versions and engines that want the same bytes share one copy. This keeps none of them: `holds` and the store do.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use smallvec::SmallVec;
use tensorkeel_core::engine::Piece;
use tensorkeel_core::weights::{Blob, ChunkHashes};
use tensorkeel_memory::{ChunkDraft, Extent};
use tensorkeel_protocol::fanout::Topic;
use tokio::sync::Notify;

use super::spread::STALL;
use crate::saves::Arrivals;

/// Any thread may look shards up.
#[derive(Debug, Default)]
pub(super) struct WeightCache {
    shards: Mutex<HashMap<Blob, Weak<Resident>>>,
    /// How many opens engines have begun.
    opens: Arc<AtomicU64>,
}

/// One shard's place in memory. Every sealed chunk of it has been verified.
#[derive(Debug)]
pub(super) struct Resident {
    pub(super) blob: Blob,
    pub(super) extent: Extent,
    /// Set before the first chunk is sealed.
    pub(super) hashes: OnceLock<ChunkHashes>,
    loaded_bytes: AtomicU64,
    opens: Arc<AtomicU64>,
    /// For each chunk, how many opens had begun when it last matched its hash.
    checked_after: Box<[AtomicU64]>,
    /// Held while it is checked for an engine. The others then find nothing left to do.
    pub(super) checking: tokio::sync::Mutex<()>,
    /// The topic of each hold.
    holds: Mutex<SmallVec<[Topic; 1]>>,
    chunk_sealed: (Mutex<()>, Condvar),
    completed: Notify,
}

impl WeightCache {
    /// The number of an open that begins now.
    pub(super) fn begin_open(&self) -> u64 {
        self.opens.fetch_add(1, Relaxed) + 1
    }

    pub(super) fn get(&self, blob: &Blob) -> Option<Arc<Resident>> {
        self.shards.lock().get(blob)?.upgrade()
    }

    /// The shards that are here, whole or in part.
    pub(super) fn blobs(&self) -> Vec<Blob> {
        self.shards
            .lock()
            .iter()
            .filter(|(_, shard)| shard.strong_count() > 0)
            .map(|(blob, _)| *blob)
            .collect()
    }

    /// How much is here of all the shards that are held for any topic of `shard`.
    pub(super) fn loaded_bytes_beside(&self, shard: &Resident) -> u64 {
        let topics = shard.holds.lock().clone();
        let all = Vec::from_iter(self.shards.lock().values().filter_map(Weak::upgrade));
        let beside = all.iter().filter(|it| topics.iter().any(|&topic| it.is_held_for(topic)));
        beside.map(|it| it.loaded_bytes()).sum()
    }

    /// Gives each shard its extent, unless it has found one meanwhile. They stay for as long as the result does.
    pub(super) fn insert(&self, shards: impl Iterator<Item = (Blob, Extent)>) -> Vec<Arc<Resident>> {
        let mut residents = self.shards.lock();
        residents.retain(|_, shard| shard.strong_count() > 0);
        let place = |(blob, extent)| {
            let known = residents.entry(blob).or_default();
            let shard =
                known.upgrade().unwrap_or_else(|| Arc::new(Resident::new(blob, extent, self.opens.clone())));
            *known = Arc::downgrade(&shard);
            shard
        };
        shards.map(place).collect()
    }
}

impl Arrivals for WeightCache {
    fn read(&self, blob: Blob, sink: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        let shard = self.get(&blob).ok_or(io::ErrorKind::NotFound)?;
        (0..blob.chunks()).try_for_each(|index| {
            shard.wait_for_chunk(index, STALL);
            sink(shard.extent.chunk(index).ok_or(io::ErrorKind::TimedOut)?)
        })
    }

    fn is_whole(&self, blob: &Blob) -> bool {
        self.get(blob).is_some_and(|shard| shard.is_complete())
    }
}

impl Resident {
    fn new(blob: Blob, extent: Extent, opens: Arc<AtomicU64>) -> Self {
        Self {
            blob,
            extent,
            hashes: OnceLock::new(),
            loaded_bytes: AtomicU64::new(0),
            opens,
            checked_after: (0..blob.chunks()).map(|_| AtomicU64::new(0)).collect(),
            checking: Default::default(),
            holds: Mutex::default(),
            chunk_sealed: Default::default(),
            completed: Notify::new(),
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.extent.pieces().is_some()
    }

    /// Returns whether this is its only hold.
    pub(super) fn add_hold(&self, topic: Topic) -> bool {
        let mut holds = self.holds.lock();
        holds.push(topic);
        holds.len() == 1
    }

    /// Returns whether that was its last hold.
    pub(super) fn remove_hold(&self, topic: Topic) -> bool {
        let mut holds = self.holds.lock();
        let own = holds.iter().position(|held| *held == topic).expect("it was added");
        holds.swap_remove(own);
        holds.is_empty()
    }

    /// Whether somebody wants it, and so is loading what it lacks.
    pub(super) fn is_held(&self) -> bool {
        !self.holds.lock().is_empty()
    }

    /// Whether this node is loading what it lacks as a replica of `topic`.
    pub(super) fn is_held_for(&self, topic: Topic) -> bool {
        self.holds.lock().contains(&topic)
    }

    /// A copy of the chunks that are here.
    pub(super) fn to_vec(&self) -> Vec<u8> {
        Vec::from_iter((0..self.blob.chunks()).filter_map(|index| self.extent.chunk(index))).concat()
    }

    pub(super) fn loaded_bytes(&self) -> u64 {
        self.loaded_bytes.load(Relaxed)
    }

    /// Shows a chunk that has been verified to relays and to engines.
    pub(super) fn seal(&self, index: usize, mut chunk: ChunkDraft<'_>) {
        self.checked_after[index].store(self.opens.load(Relaxed), Relaxed);
        let len = chunk.bytes_mut().len() as u64;
        let last = chunk.seal();
        self.loaded_bytes.fetch_add(len, Relaxed);
        // A relay that saw the chunk missing holds the lock until it is waiting.
        drop(self.chunk_sealed.0.lock());
        self.chunk_sealed.1.notify_all();
        if last {
            self.completed.notify_waiters();
        }
    }

    /// Whether the chunk `index` is here, and no longer matches its hash.
    pub(super) fn is_rotten(&self, index: usize) -> bool {
        let Some((chunk, hashes)) = self.extent.chunk(index).zip(self.hashes.get()) else { return false };
        let (opens, is_sound) = (self.opens.load(Relaxed), hashes.verify(index, chunk));
        self.checked_after[index].store(if is_sound { opens } else { 0 }, Relaxed);
        !is_sound
    }

    /// The chunks that have not matched their hashes since the open with this number began.
    pub(super) fn unchecked_since(&self, open: u64) -> Vec<usize> {
        (0..self.blob.chunks()).filter(|&index| self.checked_after[index].load(Relaxed) < open).collect()
    }

    /// Takes the chunk `index` for missing if it is rotten. Those who have pinned the shard see it mended in place.
    pub(super) fn give_up(&self, index: usize) {
        if self.is_rotten(index) {
            self.loaded_bytes.fetch_sub(self.blob.chunk_len(index) as u64, Relaxed);
            // SAFETY: it matched its hash when it was sealed, and no longer does.
            unsafe { self.extent.unseal(index) };
        }
    }

    /// Blocks until the chunk `index` is here, or for at most `timeout`.
    pub(super) fn wait_for_chunk(&self, index: usize, timeout: Duration) {
        let (lock, sealed) = &self.chunk_sealed;
        sealed.wait_while_until(
            &mut lock.lock(),
            |()| self.extent.chunk(index).is_none(),
            Instant::now() + timeout,
        );
    }

    /// Waits until it is whole, and gives its places in the arena.
    pub(super) async fn completion(&self) -> Vec<Piece> {
        loop {
            let completed = self.completed.notified();
            match self.extent.pieces() {
                Some(pieces) => return pieces.to_vec(),
                None => completed.await,
            }
        }
    }
}
