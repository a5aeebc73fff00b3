//! Sealed blocks, shared by counting references.

use std::collections::btree_map;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering, fence};
use std::sync::{Arc, Weak};
use std::{fmt, ptr};

use tensorkeel_core::engine::Span;
use tensorkeel_core::inspect::Origin;
use tensorkeel_core::{BlockInfo, ChunkId, ChunkRef, Key, Leaves, Namespace, Version};

use crate::arena::{Shared, State};
use crate::manifest::{Entry, Manifest};

/// A resident chunk. Its bytes stay unchanged until the last clone is dropped, and in place unless the only clone is
/// [repacked](Self::repack).
///
/// Methods that take a block's number panic if the chunk has no such block.
#[derive(Clone)]
pub struct Chunk(Arc<Resident>);

/// Follows a chunk without keeping it.
pub struct WeakChunk(Weak<Resident>);

/// All that a chunk costs outside shared memory.
pub(crate) struct Resident {
    shared: Arc<Shared>,
    whole: ChunkRef,
    manifest: u64,
    /// What its blocks occupy beyond their lengths.
    padding_bytes: u16,
    damaged: AtomicBool,
    origin: AtomicU8,
    /// Which of the arena's [checks](crate::Arena::checks) was of this chunk, or zero.
    check: AtomicU64,
}

impl Chunk {
    /// Takes over a manifest, and the blocks that it lists.
    pub(crate) fn new(shared: Arc<Shared>, whole: ChunkRef, manifest: u64, padding_bytes: u16) -> Self {
        Self(Arc::new(Resident {
            shared,
            whole,
            manifest,
            padding_bytes,
            damaged: AtomicBool::new(false),
            origin: AtomicU8::new(Origin::Local as u8),
            check: AtomicU64::new(0),
        }))
    }

    /// It has just been fetched for a turn.
    pub fn set_origin(&self, origin: Origin) {
        self.0.origin.store(origin as u8, Ordering::Relaxed);
    }

    /// The number of its [`Origin`]. For later callers it is local.
    #[inline]
    pub fn take_origin(&self) -> usize {
        match self.0.origin.load(Ordering::Relaxed) {
            0 => 0,
            _ => self.0.origin.swap(0, Ordering::Relaxed).into(),
        }
    }

    /// Every block has just been found to match its version, as it arrived.
    pub fn note_checked(&self) {
        self.0.check.store(self.0.shared.checks.fetch_add(1, Ordering::Relaxed) + 1, Ordering::Relaxed);
    }

    /// Whether that was after the arena had counted so many [`checks`](crate::Arena::checks), and still holds.
    pub fn is_checked_since(&self, checks: u64) -> bool {
        self.0.check.load(Ordering::Relaxed) > checks && !self.is_damaged()
    }

    /// A handle that does not keep the chunk.
    pub fn downgrade(&self) -> WeakChunk {
        WeakChunk(Arc::downgrade(&self.0))
    }

    /// The identity of the contents.
    pub fn id(&self) -> ChunkId {
        self.0.whole.id
    }

    /// Refers to all of the chunk.
    pub fn whole(&self) -> ChunkRef {
        self.0.whole
    }

    /// The number of blocks.
    #[expect(clippy::len_without_is_empty, reason = "a chunk is never empty")]
    pub fn len(&self) -> usize {
        self.0.whole.blocks as usize
    }

    /// The sum of the blocks' lengths.
    pub fn bytes(&self) -> u32 {
        self.0.whole.bytes
    }

    /// What it occupies of the arena.
    pub fn footprint(&self) -> u64 {
        u64::from(self.0.whole.bytes) + u64::from(self.0.padding_bytes)
    }

    /// A block's key.
    pub fn key(&self, block: usize) -> &[u8] {
        self.0.manifest().key(self.entry(block)).expect("a key is in its manifest")
    }

    /// The keys of the blocks from `first` on. It is quicker than asking for each.
    #[inline]
    pub fn keys_from(&self, first: usize) -> impl Iterator<Item = &[u8]> {
        let manifest = self.0.manifest();
        manifest
            .entries()
            .iter()
            .skip(first)
            .map(move |entry| manifest.key(entry).expect("a key is in its manifest"))
    }

    /// A block's version.
    pub fn version(&self, block: usize) -> Version {
        self.entry(block).version()
    }

    /// A block's bytes.
    pub fn data(&self, block: usize) -> &[u8] {
        let place = self.entry(block).place();
        // SAFETY: the draft that could write here was used up, and the place is not freed while `self` is borrowed.
        unsafe { self.0.shared.arena.bytes(place.offset, place.len as usize) }.expect("it is in the arena")
    }

    /// The bytes of each block.
    pub fn blocks(&self) -> impl Iterator<Item = &[u8]> + Clone {
        (0..self.len()).map(|block| self.data(block))
    }

    /// Where a block lies in the arena's file.
    pub fn offset(&self, block: usize) -> u64 {
        self.entry(block).place().offset
    }

    /// What each block occupies of the arena.
    pub fn places(&self) -> impl Iterator<Item = Range<u64>> {
        let places = self.0.manifest().entries().iter().map(Entry::place);
        places.map(|place| place.offset..place.offset + crate::footprint(place.len))
    }

    /// Everything about the blocks except their bytes.
    pub fn infos(&self) -> Vec<BlockInfo> {
        let info = |block| BlockInfo {
            key: Key::new(self.key(block)).expect("it was a key when it was sealed"),
            len: self.entry(block).place().len,
            version: self.version(block),
        };
        (0..self.len()).map(info).collect()
    }

    /// Whether it has this namespace, and exactly these keys and lengths.
    pub fn is_laid_out_as(&self, namespace: &Namespace, blocks: &[BlockInfo]) -> bool {
        let own = self.keys_from(0).zip(self.blocks().map(<[u8]>::len));
        self.0.manifest().namespace() == namespace.digest()
            && own.eq(blocks.iter().map(|block| (block.key.as_bytes(), block.len as usize)))
    }

    /// How an engine finds `blocks` blocks from `first` on. Panics if the chunk has fewer.
    pub fn span(&self, first: u32, blocks: u32) -> Span {
        assert!(first as usize + blocks as usize <= self.len(), "{self:?} lacks {blocks} blocks at {first}");
        Span { manifest: self.0.manifest, first, blocks, is_checked: false }
    }

    /// Whether another clone exists.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Moves those blocks that fit a tighter hole, so that small holes become large ones, and returns their bytes.
    ///
    /// It does nothing while another clone exists. So whoever was given a block's offset or a span must keep one.
    pub fn repack(&mut self) -> u64 {
        let mut moved_bytes = 0;
        let Resident { shared, manifest, .. } = &*self.0;
        for block in 0..self.len() {
            // A new clone comes from this one, or from the arena under this lock.
            let mut state = shared.state.lock();
            if self.is_shared() {
                break;
            }
            // Pairs with the drop of the last other clone, whose reads are then over.
            fence(Ordering::Acquire);
            let (old, size) = (self.entry(block).place(), self.0.manifest().size() as usize);
            let Some(new) = state.space.place_tighter(old) else { continue };
            // SAFETY: the new place was taken just now.
            let to = unsafe { shared.arena.bytes_mut(new.offset, new.len as usize) };
            to.expect("it is in the arena").copy_from_slice(self.data(block));
            // SAFETY: only a holder reads a manifest, and the only one is borrowed mutably.
            let listed = unsafe { shared.index.bytes_mut(*manifest, size) };
            Manifest::relocate(listed.expect("it is in the index"), block, new.offset);
            state.space.vacate([old]);
            self.0.check.store(0, Ordering::Relaxed);
            moved_bytes += u64::from(old.len);
        }
        moved_bytes
    }

    /// Rehashes the chunk, and quarantines it unless it is intact. This reads every byte.
    pub fn verify(&self) -> bool {
        let manifest = self.0.manifest();
        let intact = |entry: &Entry| {
            let place = entry.place();
            // SAFETY: as in `data`.
            let data = unsafe { self.0.shared.arena.bytes(place.offset, place.len as usize) };
            let found = manifest.key(entry).zip(data);
            found
                .is_some_and(|(key, data)| Version::under(manifest.namespace(), key, data) == entry.version())
        };
        let entries = manifest.entries();
        if ChunkId::of(entries.iter().map(Entry::version)) != self.id() || !entries.iter().all(intact) {
            self.0.damaged.store(true, Ordering::Relaxed);
            self.0.unlist(&mut self.0.shared.state.lock());
        }
        !self.is_damaged()
    }

    /// Whether the chunk is in quarantine: the arena no longer finds it, and a sound copy can be sealed beside
    /// it. Holders should treat it as missing and drop it.
    pub fn is_damaged(&self) -> bool {
        self.0.damaged.load(Ordering::Relaxed)
    }

    pub(crate) fn leaves(&self) -> &[Leaves] {
        self.0.manifest().leaves()
    }

    fn entry(&self, block: usize) -> &Entry {
        &self.0.manifest().entries()[block]
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        // The one that is left may be a cache's, which can now be evicted.
        if Arc::strong_count(&self.0) == 2 {
            self.0.shared.released();
        }
    }
}

impl WeakChunk {
    /// The chunk, if anybody still holds it.
    pub fn upgrade(&self) -> Option<Chunk> {
        self.0.upgrade().map(Chunk)
    }

    /// Whether anybody still holds the chunk.
    pub fn is_held(&self) -> bool {
        self.0.strong_count() > 0
    }
}

impl fmt::Debug for Chunk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.whole.fmt(f)
    }
}

impl Resident {
    fn manifest(&self) -> Manifest<'_> {
        // SAFETY: the result borrows `self`, which is what keeps the chunk resident.
        unsafe { Manifest::read(&self.shared.index, self.manifest) }.expect("a chunk has a manifest")
    }

    fn unlist(&self, state: &mut State) {
        // Another copy may have been sealed since this one was quarantined or lost its last holder.
        if let btree_map::Entry::Occupied(listed) = state.chunks.entry(self.whole.id)
            && ptr::eq(listed.get().0.as_ptr(), self)
        {
            listed.remove();
        }
    }
}

impl Drop for Resident {
    fn drop(&mut self) {
        let manifest = self.manifest();
        let mut state = self.shared.state.lock();
        self.unlist(&mut state);
        state.census.remove(manifest.namespace(), self.whole);
        state.space.vacate(manifest.entries().iter().map(Entry::place));
        state.space.index.give_back(self.manifest, manifest.size());
        self.shared.released();
    }
}
