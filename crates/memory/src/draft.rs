//! Memory that is reserved and writable, and that nobody can find yet.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use tensorkeel_core::{BlockInfo, ChunkRef, Leaves, Namespace, fits_a_manifest};
use zerocopy::FromZeros;

use crate::arena::Shared;
use crate::chunk::WeakChunk;
use crate::extents::Placement;
use crate::manifest::{Manifest, Place};
use crate::{Chunk, Full, footprint};

/// Room for some blocks. It holds whatever was there before. Dropping it frees it.
pub struct Draft {
    shared: Arc<Shared>,
    places: VecDeque<Place>,
    /// For each block, its leaves if they are known.
    leaves: VecDeque<Option<Box<Leaves>>>,
}

impl Draft {
    pub(crate) fn new(shared: Arc<Shared>, places: Vec<Place>) -> Self {
        Self { shared, leaves: vec![None; places.len()].into(), places: places.into() }
    }

    /// The number of blocks.
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// Whether there are no blocks.
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Where each block lies in the arena.
    pub fn offsets(&self) -> impl ExactSizeIterator<Item = u64> {
        self.places.iter().map(|place| place.offset)
    }

    /// The length of each block.
    pub fn lens(&self) -> impl ExactSizeIterator<Item = u32> {
        self.places.iter().map(|place| place.len)
    }

    /// All of its bytes, with neighbouring blocks joined.
    pub(crate) fn stretches(&self) -> impl Iterator<Item = &[u8]> {
        let (front, back) = self.places.as_slices();
        let touch = |one: &Place, next: &Place| one.offset + u64::from(one.len) == next.offset;
        front.chunk_by(touch).chain(back.chunk_by(touch)).map(|places| {
            let len = places.iter().map(|place| place.len as usize).sum();
            // SAFETY: the places have no gap and are this draft's alone, and the draft is borrowed.
            unsafe { self.shared.arena.bytes(places[0].offset, len) }.expect("they are in the arena")
        })
    }

    /// The bytes of one block. Panics if there is no such block.
    pub fn block_mut(&mut self, block: usize) -> &mut [u8] {
        self.blocks_mut_from(block).next().expect("the draft has this block")
    }

    /// The bytes of every block, as for a vectored read.
    pub fn blocks_mut(&mut self) -> impl ExactSizeIterator<Item = &mut [u8]> {
        self.blocks_mut_from(0)
    }

    fn blocks_mut_from(&mut self, first: usize) -> impl ExactSizeIterator<Item = &mut [u8]> {
        let arena = &self.shared.arena;
        self.places.range(first..).map(|place| {
            // SAFETY: the places are disjoint and this draft's alone, and the draft is borrowed mutably.
            unsafe { arena.bytes_mut(place.offset, place.len as usize) }.expect("a place is in the arena")
        })
    }

    /// Keeps the leaves of a block for its manifest. They count only if the block is sealed with their version.
    pub fn set_leaves(&mut self, block: usize, leaves: Option<Leaves>) {
        self.leaves[block] = leaves.map(Box::new);
    }

    /// Fills it with these `blocks` of `chunk`, and their leaves. Panics unless it has their lengths.
    pub fn copy_from(&mut self, chunk: &Chunk, blocks: Range<usize>) {
        for (copy, original) in blocks.enumerate() {
            self.block_mut(copy).copy_from_slice(chunk.data(original));
            self.set_leaves(copy, chunk.leaves().get(original).cloned());
        }
    }

    /// Moves the first `blocks` blocks into a draft of their own. Panics if there are fewer.
    pub fn take_front(&mut self, blocks: usize) -> Self {
        let (places, leaves) = (self.places.drain(..blocks).collect(), self.leaves.drain(..blocks).collect());
        Self { shared: self.shared.clone(), places, leaves }
    }

    /// Adds the blocks of `other`, which must be from the same arena, after this draft's own.
    pub fn append(&mut self, mut other: Self) {
        assert!(Arc::ptr_eq(&self.shared, &other.shared), "drafts of two arenas");
        self.places.append(&mut other.places);
        self.leaves.append(&mut other.leaves);
    }

    /// Makes the blocks a chunk, immutable from here on. The caller vouches that they have these versions.
    ///
    /// If that chunk is resident already, this gives the resident one and frees the draft. Panics unless
    /// `blocks` could be one chunk and has the draft's lengths.
    pub fn seal(self, namespace: &Namespace, blocks: &[BlockInfo]) -> Result<Chunk, Full> {
        self.seal_if_new(namespace, blocks).map(|(chunk, _)| chunk)
    }

    /// As [`Self::seal`], but the draft comes back too if the chunk was resident already.
    pub fn seal_if_new(
        mut self,
        namespace: &Namespace,
        blocks: &[BlockInfo],
    ) -> Result<(Chunk, Option<Self>), Full> {
        assert!(fits_a_manifest(blocks), "a chunk of {} blocks", blocks.len());
        assert!(self.lens().eq(blocks.iter().map(|block| block.len)), "the blocks do not fit the draft");
        let (whole, leaves, digest) = (ChunkRef::whole(blocks), self.all_leaves(), namespace.digest());
        let size = Manifest::size_for(blocks, leaves.len());

        let mut state = self.shared.state.lock();
        if let Some(resident) = state.chunks.get(&whole.id).and_then(WeakChunk::upgrade) {
            drop(state);
            return Ok((resident, Some(self)));
        }
        // The lowest addresses are reused first, which keeps the rest of the index sparse.
        let offset = state.space.index.take(size, Placement::Low).ok_or(Full::Index)?;
        // SAFETY: the range was allocated just now, and nothing refers to it yet.
        let out = unsafe { self.shared.index.bytes_mut(offset, size as usize) }.expect("it is in the index");
        Manifest::write(out, digest, blocks, self.places.make_contiguous(), &leaves);
        self.places.clear();

        let padding_bytes =
            blocks.iter().map(|block| (footprint(block.len) - u64::from(block.len)) as u16).sum();
        let chunk = Chunk::new(self.shared.clone(), whole, offset, padding_bytes);
        state.chunks.insert(whole.id, chunk.downgrade());
        state.census.add(namespace, digest, whole);
        Ok((chunk, None))
    }

    /// Those of every block, with zeros for any that has none. If most have none, they are not worth the room.
    fn all_leaves(&self) -> Vec<Leaves> {
        if self.leaves.iter().flatten().count() * 2 < self.len() {
            return Vec::new();
        }
        self.leaves.iter().map(|it| it.as_deref().cloned().unwrap_or_else(Leaves::new_zeroed)).collect()
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.places.is_empty() {
            self.shared.state.lock().space.vacate(self.places.drain(..));
            self.shared.released();
        }
    }
}

impl fmt::Debug for Draft {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Draft").field("blocks", &self.len()).finish()
    }
}
