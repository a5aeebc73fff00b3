//! The shards that are in this node's memory, whole or still arriving, by their contents.
//!
//! Versions and engines that want the same bytes share one copy. A shard is kept while somebody has
//! a [`Hold`] on it. After that it stays, and serves peers, until its memory is needed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use parking_lot::{Condvar, Mutex};
use smallvec::SmallVec;
use tensorkeel_core::engine::Piece;
use tensorkeel_core::weights::{Blob, CHUNK_BYTES, ChunkHashes};
use tensorkeel_core::{Error, Result};
use tensorkeel_memory::{ChunkDraft, Extent};
use tensorkeel_protocol::fanout::Topic;
use tokio::sync::Notify;

use crate::room::{Claim, Room};

/// Any thread may look shards up. Only the control thread holds and evicts them.
#[derive(Debug, Default)]
pub(super) struct Shelf(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    residents: HashMap<Blob, Arc<Resident>>,
    /// The idle ones, by when their last hold ended.
    idle: BTreeMap<u64, Blob>,
    last_release: u64,
    held_bytes: u64,
}

/// One shard's place in memory. Every sealed chunk of it has been verified.
#[derive(Debug)]
pub(super) struct Resident {
    pub(super) blob: Blob,
    pub(super) extent: Extent,
    /// Set before the first chunk is sealed.
    pub(super) hashes: OnceLock<ChunkHashes>,
    loaded_bytes: AtomicU64,
    /// The topic of each hold.
    holds: Mutex<SmallVec<[Topic; 1]>>,
    /// Its key in [`State::idle`], while it is there.
    released: AtomicU64,
    chunk_sealed: (Mutex<()>, Condvar),
    completed: Notify,
}

/// Keeps some shards from being evicted.
#[derive(Debug)]
pub(super) struct Hold {
    shelf: Arc<Shelf>,
    topic: Topic,
    pub(super) residents: Vec<Arc<Resident>>,
}

impl Shelf {
    pub(super) fn get(&self, blob: &Blob) -> Option<Arc<Resident>> {
        self.0.lock().residents.get(blob).cloned()
    }

    /// The shards that are here, whole or in part.
    pub(super) fn blobs(&self) -> Vec<Blob> {
        self.0.lock().residents.keys().copied().collect()
    }

    /// How much more memory `blobs` would take. Identical ones share theirs.
    pub(super) fn absent_bytes(&self, blobs: &[Blob]) -> u64 {
        let absent: HashSet<&Blob> = blobs.iter().filter(|blob| self.get(blob).is_none()).collect();
        absent.iter().map(|blob| blob.len).sum()
    }

    /// Holds all of `blobs` or none, and finds room for those that are new. The hold keeps their order.
    pub(super) fn hold(
        self: &Arc<Self>,
        room: &Room,
        claim: Claim,
        topic: Topic,
        blobs: &[Blob],
    ) -> Result<Hold> {
        // Those that are here are held first, so that they are not evicted to make room for the others.
        let _here = self.hold_residents(topic, blobs.iter().filter_map(|blob| self.get(blob)).collect());
        let wanted_bytes = self.absent_bytes(blobs);
        let (capacity_bytes, held_bytes) = (room.capacity_bytes(), self.0.lock().held_bytes);
        if wanted_bytes > capacity_bytes - held_bytes {
            return Err(Error::Full(format!(
                "the shards need {wanted_bytes} more bytes, but this node has {capacity_bytes}, of which \
                 weights that are in use take {held_bytes}"
            )));
        }

        // Or the first shards would cost others their blocks before the last was refused.
        if let lacking @ 1.. = room.lacking(wanted_bytes, claim) {
            return Err(Error::Full(format!("the shards need {lacking} more bytes than can be freed")));
        }

        let mut placed = HashMap::default();
        for &blob in blobs {
            if self.get(&blob).is_none() && !placed.contains_key(&blob) {
                let extent =
                    room.make(blob.len, claim, |store| store.reserve_extent(blob.len, CHUNK_BYTES))?;
                placed.insert(blob, Arc::new(Resident::new(blob, extent)));
            }
        }
        self.0.lock().residents.extend(placed);
        let residents = blobs.iter().map(|blob| self.get(blob).expect("held or just placed"));
        Ok(self.hold_residents(topic, residents.collect()))
    }

    /// How much the idle shards take. It stops counting at `enough`.
    pub(super) fn idle_bytes(&self, enough: u64) -> u64 {
        let (state, mut bytes) = (self.0.lock(), 0);
        for blob in state.idle.values() {
            bytes += blob.len;
            if bytes >= enough {
                break;
            }
        }
        bytes
    }

    /// Drops the shard that has been idle for longest. Returns whether there was one.
    pub(super) fn evict(&self) -> bool {
        let mut state = self.0.lock();
        state.idle.pop_first().and_then(|(_, blob)| state.residents.remove(&blob)).is_some()
    }

    fn hold_residents(self: &Arc<Self>, topic: Topic, residents: Vec<Arc<Resident>>) -> Hold {
        let mut state = self.0.lock();
        for resident in &residents {
            let mut holds = resident.holds.lock();
            holds.push(topic);
            if holds.len() == 1 {
                state.idle.remove(&resident.released.load(Relaxed));
                state.held_bytes += resident.blob.len;
            }
        }
        Hold { shelf: self.clone(), topic, residents }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut state = self.shelf.0.lock();
        // The last shards go first, since a reload can use the first ones while it waits for the rest.
        for resident in self.residents.iter().rev() {
            let mut holds = resident.holds.lock();
            let own = holds.iter().position(|topic| *topic == self.topic).expect("this hold added it");
            holds.swap_remove(own);
            if holds.is_empty() {
                state.last_release += 1;
                state.held_bytes -= resident.blob.len;
                let released = state.last_release;
                resident.released.store(released, Relaxed);
                state.idle.insert(released, resident.blob);
            }
        }
    }
}

impl Resident {
    fn new(blob: Blob, extent: Extent) -> Self {
        Self {
            blob,
            extent,
            hashes: OnceLock::new(),
            loaded_bytes: AtomicU64::new(0),
            holds: Mutex::default(),
            released: AtomicU64::new(0),
            chunk_sealed: Default::default(),
            completed: Notify::new(),
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.extent.pieces().is_some()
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
    pub(super) fn seal(&self, mut chunk: ChunkDraft<'_>) {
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
        let sealed = self.extent.chunk(index).zip(self.hashes.get());
        sealed.is_some_and(|(chunk, hashes)| !hashes.verify(index, chunk))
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
