//! The node's side of shared memory: reserves drafts, and finds resident chunks by id.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::{fmt, io};

use parking_lot::Mutex;
use tensorkeel_core::{ChunkId, Namespace};

use crate::census::Census;
use crate::chunk::WeakChunk;
use crate::extents::Extents;
use crate::prefault::{MAX_THREADS, prefault};
use crate::region::{Access, Region};
use crate::space::{GRANULE_BYTES, Space, footprint};
use crate::tenancy::lock_all;
use crate::{Chunk, Draft, Extent, Full, PackedChunk};

/// A node's memory. Clones share it. It keeps nothing alive: a chunk lives while somebody holds it.
#[derive(Clone)]
pub struct Arena(pub(crate) Arc<Shared>);

/// How much of an arena is taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    /// The size of the arena.
    pub capacity_bytes: u64,
    /// What drafts and chunks occupy of it, each block rounded up to 64 bytes.
    pub used_bytes: u64,
    /// What manifests occupy of the index.
    pub index_bytes: u64,
    /// The blocks of all chunks.
    pub blocks: u64,
    /// Those chunks, apart from any in quarantine.
    pub chunks: u64,
}

/// What an arena's drafts and chunks refer to. Each holds it, to free itself there, and it knows chunks only weakly.
pub(crate) struct Shared {
    pub(crate) arena: Region,
    pub(crate) index: Region,
    /// No draft or chunk may be dropped under this lock, because dropping one takes it.
    pub(crate) state: Mutex<State>,
    pub(crate) checks: AtomicU64,
    files: [OwnedFd; 2],
    on_release: OnceLock<Box<dyn Fn() + Send + Sync>>,
    is_watched: AtomicBool,
}

pub(crate) struct State {
    pub(crate) space: Space,
    /// A tree never stalls to grow, and lets a scan resume where it stopped.
    pub(crate) chunks: BTreeMap<ChunkId, WeakChunk>,
    pub(crate) packed: BTreeMap<ChunkId, Weak<PackedChunk>>,
    pub(crate) packed_bytes: u64,
    pub(crate) census: Census,
}

impl Arena {
    /// Allocates an arena and faults all of it in, which takes a moment for each GiB.
    pub fn new(capacity_bytes: u64) -> io::Result<Self> {
        let arena = Self::unbacked(capacity_bytes)?;
        prefault(&arena.0.arena, MAX_THREADS).map(|()| arena)
    }

    /// As [`Self::new`], but at once. Until [`Self::prefault`] has ended, whoever touches a page first waits for it.
    pub fn unbacked(capacity_bytes: u64) -> io::Result<Self> {
        let capacity_bytes = capacity_bytes - capacity_bytes % GRANULE_BYTES;
        if capacity_bytes == 0 {
            let text = format!("an arena needs at least {GRANULE_BYTES} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, text));
        }
        let index_bytes = index_bytes(capacity_bytes);
        let (arena_file, arena) = Region::create("tensorkeel-arena", capacity_bytes, Access::Write)?;
        // Without it no engine gets a tenancy, and so none punches anything.
        drop(lock_all(arena_file.as_fd(), capacity_bytes));
        let (index_file, index) = Region::create("tensorkeel-index", index_bytes, Access::Read)?;
        let space = Space { arena: Extents::new(capacity_bytes), index: Extents::new(index_bytes) };
        let state = Mutex::new(State {
            space,
            chunks: BTreeMap::new(),
            packed: BTreeMap::new(),
            packed_bytes: 0,
            census: Census::default(),
        });
        let (files, on_release, is_watched) = ([arena_file, index_file], OnceLock::new(), false.into());
        Ok(Self(Arc::new(Shared { arena, index, state, checks: 0.into(), files, on_release, is_watched })))
    }

    /// Faults all of the arena in. It changes no byte, so the arena may be in use meanwhile.
    ///
    /// It uses only this thread. Each step holds the lock on the process's mappings, and several threads would keep
    /// that for so long that any other thread which starts one or grows its heap would stall.
    pub fn prefault(&self) -> io::Result<()> {
        prefault(&self.0.arena, 1)
    }

    /// Sets aside memory for blocks of these lengths, for all of them or for none.
    pub fn reserve(&self, lens: &[u32]) -> Result<Draft, Full> {
        let places = self.0.state.lock().space.place(lens)?;
        Ok(Draft::new(self.0.clone(), places))
    }

    /// Whether there would be holes for the largest of these blocks, were the [places](Chunk::places) `vacated` free.
    ///
    /// `vacated` must not use the arena, nor drop a chunk.
    pub fn would_hold(&self, lens: &[u32], vacated: impl Iterator<Item = Range<u64>>) -> bool {
        let Some(largest) = lens.iter().copied().map(footprint).max() else { return true };
        let count = lens.iter().filter(|len| footprint(**len) == largest).count();
        self.0.state.lock().space.arena.would_hold(largest, count as u64, vacated)
    }

    /// Sets aside `len` bytes, to be filled in chunks of `chunk_bytes`, which is a power of two.
    pub fn reserve_extent(&self, len: u64, chunk_bytes: usize) -> Result<Extent, Full> {
        let pieces =
            self.0.state.lock().space.place_extent(len, chunk_bytes as u64, self.0.arena.len() as u64)?;
        Ok(Extent::new(self.0.clone(), pieces, chunk_bytes))
    }

    /// The chunk with this id, if it is resident and not known to be damaged.
    pub fn get(&self, id: ChunkId) -> Option<Chunk> {
        self.0.state.lock().chunks.get(&id).and_then(WeakChunk::upgrade)
    }

    /// The chunk with the lowest id above `after`, for visiting all chunks while they come and go.
    pub fn next_chunk(&self, after: Option<ChunkId>) -> Option<Chunk> {
        let later = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.0.state.lock().chunks.range(later).find_map(|(_, chunk)| chunk.upgrade())
    }

    /// Has `wake` called, on any thread, when memory is freed or a chunk is left with one holder.
    ///
    /// That happens only while the arena is [watched](Self::watch). `wake` must not use the arena.
    pub fn on_release(&self, wake: impl Fn() + Send + Sync + 'static) {
        assert!(self.0.on_release.set(Box::new(wake)).is_ok(), "an arena has one manager");
    }

    /// Says whether anybody is waiting for memory.
    pub fn watch(&self, is_watched: bool) {
        self.0.is_watched.store(is_watched, Ordering::SeqCst);
    }

    /// How many chunks have been [checked as they arrived](Chunk::note_checked). It orders that with calls, without a clock.
    pub fn checks(&self) -> u64 {
        self.0.checks.load(Ordering::Relaxed)
    }

    /// How much is taken.
    pub fn usage(&self) -> Usage {
        let state = self.0.state.lock();
        let capacity_bytes = self.0.arena.len() as u64;
        Usage {
            capacity_bytes,
            used_bytes: capacity_bytes - state.space.arena.free_bytes(),
            index_bytes: self.0.index.len() as u64 - state.space.index.free_bytes(),
            blocks: state.census.blocks(),
            chunks: state.chunks.len() as u64,
        }
    }

    /// What packed chunks occupy.
    pub fn packed_bytes(&self) -> u64 {
        self.0.state.lock().packed_bytes
    }

    /// How much is free, but in holes that are too small for a block of `len` bytes.
    pub fn fragmented_bytes(&self, len: u32) -> u64 {
        self.0.state.lock().space.arena.bytes_in_holes_under(len.into())
    }

    /// The payload of the chunks that `namespace` [covers](Namespace::covers).
    pub fn bytes_in(&self, namespace: &Namespace) -> u64 {
        let digest = namespace.digest();
        self.0.state.lock().census.bytes_in(digest)
    }

    /// Every namespace that has chunks, with their payload.
    pub fn namespaces(&self) -> Vec<(Namespace, u64)> {
        self.0.state.lock().census.namespaces()
    }

    /// Where the arena is mapped in this process, for as long as it has a clone.
    pub fn addresses(&self) -> Range<usize> {
        self.0.arena.addresses()
    }

    /// The arena and the index, for an engine's [`crate::Mapping`].
    pub fn descriptors(&self) -> [BorrowedFd<'_>; 2] {
        self.0.files.each_ref().map(AsFd::as_fd)
    }
}

impl Shared {
    pub(crate) fn released(&self) {
        if self.is_watched.load(Ordering::SeqCst) {
            self.on_release.get().into_iter().for_each(|wake| wake());
        }
    }
}

impl fmt::Debug for Arena {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.usage().fmt(f)
    }
}

/// The bound on the index. It is sparse, so only the part that was ever in use takes memory.
///
/// Twice the arena describes an arena full of the smallest blocks. Beyond 1 GiB it is held to what an
/// arena full of 4 KiB blocks needs.
fn index_bytes(capacity_bytes: u64) -> u64 {
    (2 * capacity_bytes).clamp(32 << 20, (capacity_bytes / 32).max(1 << 30))
}
