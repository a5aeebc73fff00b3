//! A chunk on its way into the arena, from whichever tier. Nothing is sealed before it has been verified.

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use tensorkeel_core::{BlockInfo, ChunkId, ChunkRef, MAX_CHUNK_BLOCKS, Namespace, Version, VersionHasher};
use tensorkeel_memory::{Chunk, Draft, copy_and_hash};

use super::{Allowance, Memory, Need};

/// Bytes are received into a buffer that stays in this core's cache, and go from there past the cache into the
/// arena. That is one copy more than receiving in place, and a third less traffic to memory.
#[repr(align(64))]
pub(super) struct Buffer([u8; 256 << 10]);

/// A chunk's description, which matches its id, and the room for its bytes.
pub(super) struct Cargo {
    pub(super) id: ChunkId,
    namespace: Namespace,
    blocks: Arc<[BlockInfo]>,
    draft: Draft,
    _allowance: Allowance,
}

/// What became of one chunk.
pub(super) enum Outcome {
    Arrived(Chunk),
    Lacking,
    Corrupt,
    Full,
}

/// Whether `blocks` have the versions that the id of `chunk` fixes, and a shape that is safe to reserve.
pub(super) fn describes(blocks: &[BlockInfo], chunk: ChunkRef) -> bool {
    (chunk.blocks.max(1) as usize..=MAX_CHUNK_BLOCKS).contains(&blocks.len())
        && blocks.iter().all(|block| BlockInfo::check_len(block.len as usize).is_ok())
        && blocks.iter().map(|block| u64::from(block.len)).sum::<u64>() == u64::from(chunk.bytes)
        && ChunkId::of(blocks.iter().map(|block| block.version)) == chunk.id
}

impl Cargo {
    pub(super) async fn reserve(
        memory: &Rc<Memory>,
        id: ChunkId,
        namespace: Namespace,
        blocks: Arc<[BlockInfo]>,
        need: Need<'_>,
    ) -> Option<Self> {
        let lens: Vec<_> = blocks.iter().map(|block| block.len).collect();
        let _allowance = memory.allow(&namespace, lens.iter().copied().map(u64::from).sum(), &need).ok()?;
        let draft = memory.reserve(&lens, need).await.ok()?;
        Some(Self { id, namespace, blocks, draft, _allowance })
    }

    /// Takes the bytes from a reply.
    pub(super) fn fill_from(mut self, mut bytes: &[u8]) -> Outcome {
        if bytes.len() != self.bytes() {
            return Outcome::Corrupt;
        }
        let namespace = self.namespace.digest();
        let intact = self.draft.blocks_mut().zip(&*self.blocks).all(|(place, block)| {
            let (data, rest) = bytes.split_at(place.len());
            bytes = rest;
            place.copy_from_slice(data);
            Version::under(namespace, block.key.as_bytes(), place) == block.version
        });
        self.seal_if(intact)
    }

    /// Takes the bytes from `read`, which fills the part of `buffer` that it is given.
    pub(super) fn fill(
        mut self,
        Buffer(buffer): &mut Buffer,
        mut read: impl FnMut(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Outcome> {
        let (mut unread, mut buffered, mut intact) = (self.bytes(), 0..0, true);
        for (mut gap, BlockInfo { key, version, .. }) in self.draft.blocks_mut().zip(&*self.blocks) {
            let mut hasher = VersionHasher::default();
            while !gap.is_empty() {
                if buffered.is_empty() {
                    buffered = 0..unread.min(buffer.len());
                    read(&mut buffer[buffered.clone()])?;
                    unread -= buffered.len();
                }
                let len = gap.len().min(buffered.len());
                let (place, rest) = gap.split_at_mut(len);
                copy_and_hash(place, &buffer[buffered.start..][..len], &mut hasher);
                (gap, buffered.start) = (rest, buffered.start + len);
            }
            intact &= hasher.finish(&self.namespace, key.as_bytes()) == *version;
        }
        Ok(self.seal_if(intact))
    }

    fn seal_if(self, intact: bool) -> Outcome {
        if !intact {
            return Outcome::Corrupt;
        }
        self.draft.seal(&self.namespace, &self.blocks).map_or(Outcome::Full, Outcome::Arrived)
    }

    pub(super) fn bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.len as usize).sum()
    }
}

impl Buffer {
    pub(super) fn new() -> Self {
        Self([0; _])
    }
}
