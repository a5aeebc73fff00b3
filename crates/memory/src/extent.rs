//! One range of any size that can be read in parts while other parts are still being written.
//!
//! Each chunk is empty, drafted by one writer, or sealed. So many threads can fill an extent while others
//! relay its sealed chunks, and nobody sees a byte that has not been vouched for. Only rot undoes a seal.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};

use crate::store::Shared;

const EMPTY: u8 = 0;
const DRAFTED: u8 = 1;
const SEALED: u8 = 2;

/// Consecutive bytes of the arena. Dropping it frees them.
pub struct Extent {
    shared: Arc<Shared>,
    offset: u64,
    footprint: u64,
    len: u64,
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
    pub(crate) fn new(
        shared: Arc<Shared>,
        offset: u64,
        footprint: u64,
        len: u64,
        chunk_bytes: usize,
    ) -> Self {
        let chunks = len.div_ceil(chunk_bytes as u64).max(1) as usize;
        let states = (0..chunks).map(|_| AtomicU8::new(EMPTY)).collect();
        Self { shared, offset, footprint, len, chunk_bytes, states, unsealed: AtomicUsize::new(chunks) }
    }

    /// Where it starts, for [`crate::Mapping::extent`], once every chunk is sealed.
    pub fn offset(&self) -> Option<u64> {
        (self.unsealed.load(Ordering::Acquire) == 0).then_some(self.offset)
    }

    /// All its bytes, once every chunk is sealed.
    pub fn bytes(&self) -> Option<&[u8]> {
        // SAFETY: sealed chunks are not written, unless they have changed already.
        unsafe { self.shared.arena.bytes(self.offset()?, self.len as usize) }
    }

    /// The chunk `index`, if there is one and it is sealed. An empty extent has one chunk.
    pub fn chunk(&self, index: usize) -> Option<&[u8]> {
        (self.states.get(index)?.load(Ordering::Acquire) == SEALED).then_some(())?;
        let (offset, len) = self.range(index);
        // SAFETY: as in `bytes`.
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
        (self.offset + start, self.chunk_bytes.min((self.len - start) as usize))
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.shared.state.lock().space.arena.give_back(self.offset, self.footprint);
    }
}

impl fmt::Debug for Extent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Extent({} bytes at {})", self.len, self.offset)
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
    use crate::{Mapping, Store};

    #[test]
    fn only_sealed_chunks_can_be_read_and_only_empty_ones_written() {
        let store = Store::new(1 << 20).unwrap();
        let extent = store.reserve_extent(6, 4).unwrap();
        extent.draft(1).unwrap().bytes_mut().copy_from_slice(b"no");
        assert_eq!(extent.chunk(1), None);

        let (mut first, mut last) = (extent.draft(0).unwrap(), extent.draft(1).unwrap());
        assert!(extent.draft(0).is_none() && extent.draft(2).is_none());
        first.bytes_mut().copy_from_slice(b"tens");
        last.bytes_mut().copy_from_slice(b"or");
        assert!(!last.seal());
        assert_eq!((extent.chunk(1), extent.bytes(), extent.offset()), (Some(&b"or"[..]), None, None));
        assert!(first.seal() && extent.draft(0).is_none());

        let [arena, index] = store.descriptors();
        assert_eq!(
            Mapping::new(arena, index).unwrap().extent(extent.offset().unwrap(), 6).unwrap(),
            b"tensor"
        );
    }

    #[test]
    fn an_extent_occupies_the_arena_until_it_is_dropped() {
        let store = Store::new(1 << 20).unwrap();
        let extent = store.reserve_extent(1 << 20, 4096).unwrap();
        assert!(store.reserve_extent(0, 4096).is_err() && store.reserve_extent(u64::MAX, 4096).is_err());
        drop(extent);
        assert_eq!(store.usage().used_bytes, 0);
    }
}
