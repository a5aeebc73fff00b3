//! A chunk that is kept in a smaller form, which no engine can read. This crate does not know the code.

use std::collections::btree_map;
use std::ops::Range;
use std::ptr;
use std::sync::{Arc, Weak};

use tensorkeel_core::{BlockInfo, ChunkId, ChunkRef, Namespace};

use crate::extents::PAGE_BYTES;
use crate::{Arena, Chunk, Draft, WeakChunk, footprint};

/// A chunk's packed bytes in the arena. They never change. It counts for its namespace as the chunk itself would.
pub struct PackedChunk {
    arena: Arena,
    whole: ChunkRef,
    namespace: Namespace,
    blocks: Arc<[BlockInfo]>,
    room: Draft,
    len: usize,
}

impl PackedChunk {
    /// The reservations for `len` packed bytes of a chunk whose blocks have `block_len`: whole blocks, and the rest in powers of two.
    ///
    /// The holes that it leaves then fit blocks, and the rests of several chunks fill one such hole without a gap.
    pub fn shapes(len: usize, block_len: u32) -> Vec<Vec<u32>> {
        let slot = block_len.next_multiple_of(PAGE_BYTES as u32);
        let rest = (len as u32 % slot).next_multiple_of(PAGE_BYTES as u32);
        let powers = (0..u32::BITS).rev().map(|bit| rest & 1 << bit).filter(|power| *power > 0);
        [vec![slot; len / slot as usize]].into_iter().chain(powers.map(|power| vec![power])).collect()
    }

    /// Refers to all of the chunk.
    pub fn whole(&self) -> ChunkRef {
        self.whole
    }

    /// Everything about the blocks except their bytes.
    pub fn blocks(&self) -> &Arc<[BlockInfo]> {
        &self.blocks
    }

    /// The packed bytes, in order.
    pub fn parts(&self) -> impl Iterator<Item = &[u8]> {
        let mut left = self.len;
        self.room.stretches().map(move |stretch| {
            let part = &stretch[..left.min(stretch.len())];
            left -= part.len();
            part
        })
    }

    /// What it occupies of the arena.
    pub fn footprint(&self) -> u64 {
        (self.len as u64).next_multiple_of(PAGE_BYTES)
    }

    /// Where that is.
    pub fn places(&self) -> impl Iterator<Item = Range<u64>> {
        self.room.offsets().zip(self.room.lens()).map(|(offset, len)| offset..offset + footprint(len))
    }
}

impl Arena {
    /// Copies the `packed` form of these `blocks` into `room`, which has its [shapes](PackedChunk::shapes).
    pub fn keep_packed(
        &self,
        namespace: Namespace,
        blocks: Arc<[BlockInfo]>,
        mut packed: &[u8],
        mut room: Draft,
    ) -> Arc<PackedChunk> {
        let (whole, len) = (ChunkRef::whole(&blocks), packed.len());
        for place in room.blocks_mut() {
            let part = packed.split_off(..packed.len().min(place.len())).expect("it is within them");
            place[..part.len()].copy_from_slice(part);
        }
        assert!(packed.is_empty(), "the packed bytes do not fit their room");
        let chunk = Arc::new(PackedChunk { arena: self.clone(), whole, namespace, blocks, room, len });
        let mut state = self.0.state.lock();
        state.packed.insert(whole.id, Arc::downgrade(&chunk));
        state.packed_bytes += chunk.footprint();
        state.census.add(&chunk.namespace, chunk.namespace.digest(), whole);
        chunk
    }

    /// The packed form of the chunk with this id, while anybody holds that.
    pub fn packed(&self, id: ChunkId) -> Option<Arc<PackedChunk>> {
        self.0.state.lock().packed.get(&id).and_then(Weak::upgrade)
    }

    /// Both forms at one moment, so that a chunk which is changing from one to the other is found.
    pub fn get_either(&self, id: ChunkId) -> (Option<Chunk>, Option<Arc<PackedChunk>>) {
        let state = self.0.state.lock();
        (state.chunks.get(&id).and_then(WeakChunk::upgrade), state.packed.get(&id).and_then(Weak::upgrade))
    }
}

impl Drop for PackedChunk {
    fn drop(&mut self) {
        let mut state = self.arena.0.state.lock();
        // The chunk may have been packed again while a transfer held this.
        if let btree_map::Entry::Occupied(listed) = state.packed.entry(self.whole.id)
            && ptr::eq(listed.get().as_ptr(), self)
        {
            listed.remove();
        }
        state.packed_bytes -= self.footprint();
        state.census.remove(self.namespace.digest(), self.whole);
    }
}
