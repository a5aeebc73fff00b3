//! A chunk on its way into the arena, from whichever tier. Nothing is sealed before it has been verified.

use std::io::{self, IoSliceMut};
use std::rc::Rc;
use std::sync::{Arc, Weak};

use tensorkeel_core::{
    BlockInfo, ChunkId, ChunkRef, LeafHasher, Leaves, Namespace, Version, fits_a_manifest,
};
use tensorkeel_memory::{Chunk, Draft, copy_and_hash};

use super::partial::Partial;
use super::{Allowance, Memory, Need};

/// Bytes are received into a buffer that stays in this core's cache, and go from there past the cache into the
/// arena. That is one copy more than receiving in place, and a third less traffic to memory.
#[repr(align(64))]
pub(super) struct Buffer([u8; 256 << 10]);

/// A chunk's description, which matches its id, and the room for its bytes.
pub(super) struct IncomingChunk {
    pub(super) id: ChunkId,
    namespace: Namespace,
    partial: Arc<Partial>,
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
    fits_a_manifest(blocks)
        && blocks.len() >= chunk.blocks as usize
        && blocks.iter().all(|block| BlockInfo::check_len(block.len as usize).is_ok())
        && blocks.iter().map(|block| u64::from(block.len)).sum::<u64>() == u64::from(chunk.bytes)
        && ChunkId::of(blocks.iter().map(|block| block.version)) == chunk.id
}

impl IncomingChunk {
    pub(super) async fn reserve(
        memory: &Rc<Memory>,
        id: ChunkId,
        namespace: Namespace,
        blocks: Arc<[BlockInfo]>,
        need: Need<'_>,
    ) -> Option<Self> {
        let lens: Vec<_> = blocks.iter().map(|block| block.len).collect();
        let need = Need { is_copy: true, ..need };
        let _allowance =
            memory.allow(&namespace, lens.iter().copied().map(u64::from).sum(), &need).await.ok()?;
        let draft = memory.reserve(&lens, need).await.ok()?;
        Some(Self { id, namespace, partial: Partial::new(blocks, draft), _allowance })
    }

    /// Takes the bytes from a reply.
    pub(super) fn fill_from(self, mut bytes: &[u8]) -> Outcome {
        if bytes.len() != self.bytes() {
            return Outcome::Corrupt;
        }
        let namespace = self.namespace.digest();
        let intact = self.partial.blocks.iter().enumerate().all(|(index, block)| {
            let (data, rest) = bytes.split_at(block.len as usize);
            bytes = rest;
            self.partial.write(index, |place| place.copy_from_slice(data));
            self.is_intact(index, Leaves::of(namespace, block.key.as_bytes(), data))
        });
        self.seal_if(intact)
    }

    /// Takes the bytes from `read`, which fills the part of `buffer` that it is given.
    pub(super) fn fill(
        self,
        Buffer(buffer): &mut Buffer,
        read: impl FnMut(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Outcome> {
        self.fill_through(buffer, read)
    }

    /// The same, in the steps in which a forwarder sends.
    pub(super) fn fill_in_steps(
        self,
        Buffer(buffer): &mut Buffer,
        read: impl FnMut(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Outcome> {
        let step_bytes = self.partial.step_bytes();
        self.fill_through(&mut buffer[..step_bytes], read)
    }

    fn fill_through(
        self,
        buffer: &mut [u8],
        mut read: impl FnMut(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Outcome> {
        let (mut unread, mut buffered, mut intact) = (self.bytes(), 0..0, true);
        for (index, BlockInfo { key, len, .. }) in self.partial.blocks.iter().enumerate() {
            let (mut hasher, mut gap) = (LeafHasher::new(*len as usize), 0..*len as usize);
            while !gap.is_empty() {
                if buffered.is_empty() {
                    buffered = 0..unread.min(buffer.len());
                    read(&mut buffer[buffered.clone()])?;
                    unread -= buffered.len();
                }
                let data = &buffer[buffered.start..][..gap.len().min(buffered.len())];
                self.partial.write(index, |place| {
                    copy_and_hash(&mut place[gap.start..][..data.len()], data, &mut hasher)
                });
                (gap.start, buffered.start) = (gap.start + data.len(), buffered.start + data.len());
            }
            intact &= self.is_intact(index, hasher.finish(self.namespace.digest(), key.as_bytes()));
            if intact {
                self.partial.publish(*len as usize);
            }
        }
        Ok(self.seal_if(intact))
    }

    /// Takes the bytes from `read`, which fills blocks where they are to stay: as many at a time as make `step_bytes`.
    pub(super) fn fill_in_place(
        self,
        step_bytes: usize,
        mut read: impl FnMut(&mut [IoSliceMut]) -> io::Result<()>,
    ) -> io::Result<Outcome> {
        let (namespace, mut intact, mut index) = (self.namespace.digest(), true, 0);
        for step in self.partial.blocks.chunks(step_bytes.div_ceil(self.bytes() / self.partial.blocks.len()))
        {
            let read_and_hash = |draft: &mut Draft| {
                read(&mut Vec::from_iter(draft.blocks_mut().take(step.len()).map(IoSliceMut::new)))?;
                let found = step.iter().zip(draft.blocks_mut());
                io::Result::Ok(Vec::from_iter(
                    found.map(|(it, data)| Leaves::of(namespace, it.key.as_bytes(), data)),
                ))
            };
            for found in self.partial.write_slowly(index, read_and_hash)? {
                intact &= self.is_intact(index, found);
                index += 1;
            }
            if intact {
                self.partial.publish(step.iter().map(|block| block.len as usize).sum());
            }
        }
        Ok(self.seal_if(intact))
    }

    /// Whether the block at `index` should have the version that it was found to have. It keeps the leaves.
    fn is_intact(&self, index: usize, (version, leaves): (Version, Option<Leaves>)) -> bool {
        self.partial.with_draft(|draft| draft.set_leaves(index, leaves));
        version == self.partial.blocks[index].version
    }

    fn seal_if(self, intact: bool) -> Outcome {
        if !intact {
            return Outcome::Corrupt;
        }
        self.partial.seal(&self.namespace).map_or(Outcome::Full, Outcome::Arrived)
    }

    pub(super) fn bytes(&self) -> usize {
        self.partial.bytes()
    }

    /// A way to read its blocks while it is being filled.
    pub(super) fn watch(&self) -> Weak<Partial> {
        Arc::downgrade(&self.partial)
    }
}

impl Drop for IncomingChunk {
    fn drop(&mut self) {
        self.partial.abandon();
    }
}

impl Buffer {
    pub(super) fn new() -> Self {
        Self([0; _])
    }
}
