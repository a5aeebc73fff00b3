//! Chunks: a few consecutive blocks, and the unit of the directory, of memory and of transfer.
//!
//! A chunk's id is the digest of its blocks' versions. The directory commits only that id. Whoever
//! fetches the chunk checks the holder's list of blocks against the id, and each block against its
//! version, so no digest that a sender supplies is ever trusted.

use std::hash::{Hash, Hasher};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{BlockInfo, Digest, KeyHash, Version};

/// The most blocks in a chunk.
pub const MAX_CHUNK_BLOCKS: usize = 64;
/// The most bytes in a chunk of more than one block. A truncate strands less than this.
pub const MAX_CHUNK_BYTES: usize = 4 << 20;

/// The identity of a chunk's contents.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId(pub Digest);

impl ChunkId {
    /// The id of the chunk whose blocks have these versions.
    pub fn of(versions: impl IntoIterator<Item = Version>) -> Self {
        let mut text = SmallVec::<[u8; 16 * MAX_CHUNK_BLOCKS]>::new();
        versions.into_iter().for_each(|version| text.extend_from_slice(&version.0.0));
        Self(Digest::of(&text))
    }
}

/// A session's use of the first blocks of a chunk.
#[derive(Debug, Clone, Copy, Eq, Serialize, Deserialize)]
pub struct ChunkRef {
    /// The chunk.
    pub id: ChunkId,
    /// How many of its blocks are used: all, unless a truncate or a fork ended inside it.
    pub blocks: u32,
    /// The size of the whole chunk.
    pub bytes: u32,
    /// Shows whether a list of keys needs the chunk, without its manifest.
    pub first_key: KeyHash,
    /// The drives that it was meant for when it was appended. That is a hint, and is left out of comparisons.
    pub stripe: Option<Stripe>,
    /// If a put began with it: a generation of its first key's shard, no later than the one in which it won that key.
    /// It is left out of comparisons too.
    pub claimed_in: Option<NonZeroU32>,
}

/// A few hosts' drives, named by the place on the ring of members at which they begin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stripe(pub NonZeroU32);

impl ChunkRef {
    /// Refers to all of the chunk that consists of `blocks`. Panics if there are none.
    pub fn whole(blocks: &[BlockInfo]) -> Self {
        Self {
            id: ChunkId::of(blocks.iter().map(|block| block.version)),
            blocks: blocks.len() as u32,
            bytes: blocks.iter().map(|block| block.len).sum(),
            first_key: KeyHash::of(blocks[0].key.as_bytes()),
            stripe: None,
            claimed_in: None,
        }
    }

    /// Refers to a chunk of which only the id and size matter, as in a model or a test.
    pub fn bare(id: ChunkId, blocks: u32, bytes: u32) -> Self {
        Self { id, blocks, bytes, first_key: KeyHash::of(&id.0.0), stripe: None, claimed_in: None }
    }
}

/// The id fixes the other fields, apart from the stripe and the claim. An append may be repeated from a host with others.
impl PartialEq for ChunkRef {
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.blocks) == (other.id, other.blocks)
    }
}

impl Hash for ChunkRef {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.id, self.blocks).hash(state);
    }
}

/// Cuts `blocks` into chunks. The same blocks always give the same chunks.
pub fn split_into_chunks(mut blocks: &[BlockInfo]) -> impl Iterator<Item = &[BlockInfo]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fitting = blocks.iter().take(MAX_CHUNK_BLOCKS).take_while(|block| {
            bytes += block.len as usize;
            bytes <= MAX_CHUNK_BYTES
        });
        let count = fitting.count().max(1);
        blocks.split_off(..count)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    fn chunk_lengths(block_lens: &[usize]) -> Vec<usize> {
        let version = Version(Digest::of(b""));
        let block = |&len: &usize| BlockInfo { key: Key::new(b"k").unwrap(), len: len as u32, version };
        split_into_chunks(&block_lens.iter().map(block).collect::<Vec<_>>()).map(<[_]>::len).collect()
    }

    #[test]
    fn chunks_are_bounded_in_blocks_and_in_bytes() {
        assert_eq!(chunk_lengths(&[]), [0; 0]);
        assert_eq!(chunk_lengths(&[64; 130]), [64, 64, 2]);
        assert_eq!(chunk_lengths(&[2 << 20, 2 << 20, 1, 64 << 20, 1]), [2, 1, 1, 1]);
    }
}
