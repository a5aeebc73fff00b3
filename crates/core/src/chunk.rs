//! Chunks: consecutive blocks, and the unit of the directory, of memory and of transfer.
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
pub const MAX_CHUNK_BLOCKS: usize = 1024;
/// The most bytes in all the keys of a chunk.
pub const MAX_CHUNK_KEY_BYTES: usize = 32 << 10;

/// The identity of a chunk's contents.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId(pub Digest);

impl ChunkId {
    /// The id of the chunk whose blocks have these versions.
    pub fn of(versions: impl IntoIterator<Item = Version>) -> Self {
        let mut text = SmallVec::<[u8; 1024]>::new();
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
    /// So is this.
    pub cut: Cut,
    /// It is a hybrid model's state, which is written late. That too is left out of comparisons.
    pub is_state: bool,
}

/// What a truncate or a fork that ended inside a chunk has made of it.
///
/// The lowest bit says that only a part is used. In a copy of a part, the others are from the first original's id.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut(pub u32);

impl Cut {
    /// Whether the chunk has more blocks than are used.
    pub fn is_part(self) -> bool {
        self.0 & 1 == 1
    }

    fn original(self) -> Option<NonZeroU32> {
        NonZeroU32::new(self.0 >> 1)
    }
}

/// The name of a [`crate::DriveGroup`]. It is the place on the ring of members of the node that founded that.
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
            cut: Cut::default(),
            is_state: false,
        }
    }

    /// Refers to a chunk of which only the id and size matter, as in a model or a test.
    pub fn bare(id: ChunkId, blocks: u32, bytes: u32) -> Self {
        Self {
            id,
            blocks,
            bytes,
            first_key: KeyHash::of(&id.0.0),
            stripe: None,
            cut: Cut::default(),
            is_state: false,
        }
    }

    /// The same, with no more than its first `blocks`.
    #[must_use]
    pub fn front(self, blocks: u32) -> Self {
        Self {
            blocks: self.blocks.min(blocks),
            cut: Cut(self.cut.0 | u32::from(blocks < self.blocks)),
            ..self
        }
    }

    /// The same, as a copy of the blocks that `part` uses. All such copies choose the same drives, and so share fragments.
    #[must_use]
    pub fn replacing(self, part: Self) -> Self {
        Self { stripe: part.stripe, cut: Cut(part.original().get() << 1), ..self }
    }

    /// Whether both are fronts of one chunk, or copies of such. That rests on 31 bits, so bytes are kept only for equal ids.
    pub fn shares_original_with(self, other: Self) -> bool {
        let has_copy = self.cut.original().or(other.cut.original()).is_some();
        self.id == other.id
            || has_copy && (self.first_key, self.original()) == (other.first_key, other.original())
    }

    /// 31 bits that stay the same when it is cut short, or replaced by a copy of its front.
    pub fn original(self) -> NonZeroU32 {
        let own = || NonZeroU32::new(u128::from_le_bytes(self.id.0.0) as u32 >> 1);
        self.cut.original().or_else(own).unwrap_or(NonZeroU32::MIN)
    }
}

/// The id fixes the other fields, apart from those that say otherwise. An append may be repeated from a host with others.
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

/// Whether one chunk may list `blocks`, whatever their sizes.
pub fn fits_a_manifest(blocks: &[BlockInfo]) -> bool {
    (1..=MAX_CHUNK_BLOCKS).contains(&blocks.len())
        && blocks.iter().map(|block| block.key.as_bytes().len()).sum::<usize>() <= MAX_CHUNK_KEY_BYTES
}

/// The most bytes that a node puts into a new chunk of more than one block. A truncate strands less than this.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ChunkSize(usize);

impl ChunkSize {
    /// The largest.
    pub const MAX: Self = Self(32 << 20);

    /// `None` for zero, and beyond [`Self::MAX`].
    pub fn new(bytes: u64) -> Option<Self> {
        (1..=Self::MAX.0 as u64).contains(&bytes).then_some(Self(bytes as usize))
    }

    /// What suits a node with so much memory, which it evicts and reserves by the chunk.
    pub fn for_memory(bytes: u64) -> Self {
        Self::near(bytes / 64, 4 << 20)
    }

    /// No more than this link carries in 8 ms. Reads and fetches overlap their steps by the chunk.
    #[must_use]
    pub fn on_link(self, bytes_per_s: Option<u64>) -> Self {
        bytes_per_s.map_or(self, |rate| Self(self.0.min(Self::near(rate / 125, 256 << 10).0)))
    }

    /// A power of two, so that hosts which differ a little cut equal blocks into equal chunks.
    fn near(bytes: u64, least: u64) -> Self {
        Self(1 << bytes.clamp(least, Self::MAX.0 as u64).ilog2())
    }

    /// As a number.
    pub fn bytes(self) -> usize {
        self.0
    }

    /// Cuts `blocks` into chunks. The same blocks always give the same chunks.
    pub fn split(self, mut blocks: &[BlockInfo]) -> impl Iterator<Item = &[BlockInfo]> {
        std::iter::from_fn(move || {
            let (mut bytes, mut key_bytes) = (0, 0);
            let fitting = blocks.iter().take(MAX_CHUNK_BLOCKS).take_while(|block| {
                bytes += block.len as usize;
                key_bytes += block.key.as_bytes().len();
                bytes <= self.0 && key_bytes <= MAX_CHUNK_KEY_BYTES
            });
            let count = fitting.count().max(1);
            blocks.split_off(..count)
        })
    }

    /// The same, where the last `state` blocks begin a chunk. The next turn can then replace them without cutting one.
    pub fn split_before_state(self, blocks: &[BlockInfo], state: u32) -> impl Iterator<Item = &[BlockInfo]> {
        let (blocks, state) = blocks.split_at(blocks.len().saturating_sub(state as usize));
        self.split(blocks).chain(self.split(state))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    fn chunk_lengths(size: ChunkSize, key_bytes: usize, block_lens: &[usize]) -> Vec<usize> {
        let (key, version) = (Key::new(&vec![7; key_bytes]).unwrap(), Version(Digest::of(b"")));
        let blocks = Vec::from_iter(block_lens.iter().map(|&len| BlockInfo {
            key: key.clone(),
            len: len as u32,
            version,
        }));
        size.split(&blocks).inspect(|chunk| assert!(fits_a_manifest(chunk))).map(<[_]>::len).collect()
    }

    #[test]
    fn chunks_are_bounded_in_blocks_in_bytes_and_in_keys() {
        assert_eq!(chunk_lengths(ChunkSize::MAX, 32, &[]), [0; 0]);
        assert_eq!(chunk_lengths(ChunkSize::MAX, 32, &[64; 2050]), [1024, 1024, 2]);
        assert_eq!(chunk_lengths(ChunkSize::MAX, 256, &[64; 300]), [128, 128, 44]);
        assert_eq!(chunk_lengths(ChunkSize::MAX, 1, &[16 << 20, 16 << 20, 1, 64 << 20, 1]), [2, 1, 1, 1]);
    }

    #[test]
    fn small_nodes_make_smaller_chunks() {
        let first = |memory| chunk_lengths(ChunkSize::for_memory(memory), 32, &[2 << 20; 40])[0];
        assert_eq!([1 << 20, 256 << 20, 1 << 30, 2 << 30, 800 << 30].map(first), [2, 2, 8, 16, 16]);
        assert_eq!(ChunkSize::for_memory(600 << 20), ChunkSize::for_memory(900 << 20));
    }

    #[test]
    fn slow_links_make_smaller_chunks() {
        let bytes = |rate| ChunkSize::MAX.on_link(rate).bytes();
        let rates = [Some(1000), Some(1_250_000_000), Some(12_500_000_000), None];
        assert_eq!(rates.map(bytes), [256 << 10, 8 << 20, 32 << 20, 32 << 20]);
    }
}
