//! Bytes of any length that can be read in parts while other parts are still being written.
//!
//! Each chunk is empty, drafted by one writer, or sealed. So many threads can fill an extent while others
//! relay its sealed chunks, and nobody sees a byte that has not been vouched for. Only rot undoes a seal.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};

use tensorkeel_core::engine::Piece;

use crate::arena::Shared;

const EMPTY: u8 = 0;
const DRAFTED: u8 = 1;
const SEALED: u8 = 2;

/// Some pieces of the arena, each of whole chunks. Dropping it frees them.
pub struct Extent {
    shared: Arc<Shared>,
    pieces: Vec<Piece>,
    /// For each piece, how many bytes come before it.
    starts: Vec<u64>,
    chunk_bytes: usize,
    states: Box<[AtomicU8]>,
    unsealed: AtomicUsize,
}

/// The right to write one chunk. Dropping it leaves the chunk empty, for somebody else to fill.
#[derive(Debug)]
pub struct ChunkDraft<'a> {
    extent: &'a Extent,
    index: usize,
}

impl Extent {
    pub(crate) fn new(shared: Arc<Shared>, pieces: Vec<Piece>, chunk_bytes: usize) -> Self {
        let mut len = 0;
        let starts = pieces.iter().map(|piece| {
            len += piece.len;
            len - piece.len
        });
        let starts = starts.collect();
        let chunks = len.div_ceil(chunk_bytes as u64).max(1) as usize;
        let states = (0..chunks).map(|_| AtomicU8::new(EMPTY)).collect();
        Self { shared, pieces, starts, chunk_bytes, states, unsealed: AtomicUsize::new(chunks) }
    }

    /// Where it lies, for [`crate::Mapping::join`], once every chunk is sealed.
    pub fn pieces(&self) -> Option<&[Piece]> {
        (self.unsealed.load(Ordering::Acquire) == 0).then_some(&self.pieces)
    }

    /// The chunk `index`, if there is one and it is sealed. An empty extent has one chunk.
    pub fn chunk(&self, index: usize) -> Option<&[u8]> {
        (self.states.get(index)?.load(Ordering::Acquire) == SEALED).then_some(())?;
        let (offset, len) = self.range(index);
        // SAFETY: a sealed chunk is not written, unless it has changed already.
        unsafe { self.shared.arena.bytes(offset, len) }
    }

    /// Takes the chunk `index` for writing, if there is one and it is empty.
    pub fn draft(&self, index: usize) -> Option<ChunkDraft<'_>> {
        self.states
            .get(index)?
            .compare_exchange(EMPTY, DRAFTED, Ordering::Acquire, Ordering::Relaxed)
            .ok()?;
        Some(ChunkDraft { extent: self, index })
    }

    /// Makes the sealed chunk `index` empty again, so that it can be mended in place. Panics unless it is sealed.
    ///
    /// # Safety
    /// Its bytes must have changed since it was sealed. Whoever is still reading them may see them change back.
    pub unsafe fn unseal(&self, index: usize) {
        self.unsealed.fetch_add(1, Ordering::AcqRel);
        assert_eq!(self.states[index].swap(EMPTY, Ordering::AcqRel), SEALED, "only a sealed chunk can rot");
    }

    fn range(&self, index: usize) -> (u64, usize) {
        let start = (index * self.chunk_bytes) as u64;
        let place = self.starts.partition_point(|&before| before <= start) - 1;
        let (piece, within) = (self.pieces[place], start - self.starts[place]);
        (piece.offset + within, self.chunk_bytes.min((piece.len - within) as usize))
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.shared.state.lock().space.vacate_extent(&self.pieces);
        self.shared.released();
    }
}

impl fmt::Debug for Extent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Extent({:?})", self.pieces)
    }
}

impl ChunkDraft<'_> {
    /// The chunk. It holds whatever was there before.
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        let (offset, len) = self.extent.range(self.index);
        // SAFETY: the node's mapping is writable, and a drafted chunk has no reader and no other writer.
        unsafe { self.extent.shared.arena.bytes_mut(offset, len) }.expect("the extent is in the arena")
    }

    /// Makes the chunk readable and immutable. Returns whether it was the extent's last.
    pub fn seal(self) -> bool {
        let Self { extent, index } = self;
        std::mem::forget(self);
        extent.states[index].store(SEALED, Ordering::Release);
        extent.unsealed.fetch_sub(1, Ordering::AcqRel) == 1
    }
}

impl Drop for ChunkDraft<'_> {
    fn drop(&mut self) {
        self.extent.states[self.index].store(EMPTY, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use crate::{Arena, Extent, Mapping};

    fn as_an_engine_sees_it(arena: &Arena, extent: &Extent) -> Vec<u8> {
        let [arena, index] = arena.descriptors();
        let mapping = Mapping::new(arena, index).unwrap();
        mapping.extent(&mapping.join(extent.pieces().unwrap()).unwrap()).to_vec()
    }

    #[test]
    fn only_sealed_chunks_can_be_read_and_only_empty_ones_written() {
        let arena = Arena::new(1 << 20).unwrap();
        let extent = arena.reserve_extent(6, 4).unwrap();
        extent.draft(1).unwrap().bytes_mut().copy_from_slice(b"no");
        assert_eq!(extent.chunk(1), None);

        let (mut first, mut last) = (extent.draft(0).unwrap(), extent.draft(1).unwrap());
        assert!(extent.draft(0).is_none() && extent.draft(2).is_none());
        first.bytes_mut().copy_from_slice(b"tens");
        last.bytes_mut().copy_from_slice(b"or");
        assert!(!last.seal());
        assert_eq!((extent.chunk(1), extent.pieces()), (Some(&b"or"[..]), None));
        assert!(first.seal() && extent.draft(0).is_none());

        assert_eq!(as_an_engine_sees_it(&arena, &extent), b"tensor");
    }

    #[test]
    fn an_extent_that_fits_no_hole_lies_in_several_and_is_read_as_one() {
        const CHUNK: usize = 128 << 10;
        let arena = Arena::new(16 << 20).unwrap();
        let mut blocks = Vec::from_iter(std::iter::from_fn(|| arena.reserve(&[500_001]).ok()));
        let mut is_kept = [true, false].into_iter().cycle();
        blocks.retain(|_| is_kept.next().unwrap());
        blocks.iter_mut().for_each(|block| block.block_mut(0).fill(7));
        let (used_bytes, bytes) =
            (arena.usage().used_bytes, Vec::from_iter((0..3_000_003).map(|at| (at % 251) as u8)));
        assert!(arena.reserve_extent(arena.usage().capacity_bytes - used_bytes, CHUNK).is_err());

        let extent = arena.reserve_extent(bytes.len() as u64, CHUNK).unwrap();
        for (index, chunk) in bytes.chunks(CHUNK).enumerate() {
            let mut draft = extent.draft(index).unwrap();
            draft.bytes_mut().copy_from_slice(chunk);
            draft.seal();
        }

        assert!(extent.pieces().unwrap().len() > 5 && as_an_engine_sees_it(&arena, &extent) == bytes);
        assert!(blocks.iter_mut().all(|block| block.block_mut(0).iter().all(|&byte| byte == 7)));
        drop(extent);
        assert_eq!(arena.usage().used_bytes, used_bytes);
    }

    #[test]
    fn an_extent_occupies_the_arena_until_it_is_dropped() {
        let arena = Arena::new(1 << 20).unwrap();
        let extent = arena.reserve_extent(1 << 20, 4096).unwrap();
        assert!(arena.reserve_extent(0, 4096).is_err() && arena.reserve_extent(u64::MAX, 4096).is_err());
        drop(extent);
        assert_eq!(arena.usage().used_bytes, 0);
    }
}
