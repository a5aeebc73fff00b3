//! What residency holds for an entry, and the index that finds the blocks of chains by their keys.

use std::any::Any;
use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use tensorkeel_core::{BlockInfo, ChunkId, KeyId, Namespace, Stripe};
use tensorkeel_memory::{Chunk, PackedChunk, WeakChunk};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::residency::{EntryId, Payload};

use crate::key_map::KeyMap;

/// The entry of each resident block that was put.
pub(super) type KeyIndex = RefCell<KeyMap<EntryId>>;

/// What an entry is for. Weights have no id.
pub(super) struct Tag {
    pub(super) chunk: Option<ChunkId>,
    /// The drives that it was meant for.
    pub(super) stripe: Option<Stripe>,
    /// Its size, as it was listed with that stripe.
    pub(super) bytes: u32,
    /// When an engine last read it, if those drives have yet to hear of that.
    pub(super) read: Option<Time>,
    /// A report has left that read out already.
    pub(super) is_read_due: bool,
    /// The drives were found to lack it, or its source had not seen it on them. A session that is gained has it looked for.
    pub(super) is_unconfirmed: bool,
    /// A chain lists it, so its keys are in the index while it is resident.
    pub(super) keyed_in: Option<Namespace>,
    /// How many of its references are of chains that list it.
    pub(super) keyed: u32,
}

/// The memory of an entry.
pub(super) enum Content {
    Chunk(Chunk),
    Indexed(Box<Indexed>),
    Packed(Arc<PackedChunk>),
    /// A shard of weights, and its size.
    Weights(Box<(Arc<dyn Any>, u64)>),
}

/// A chunk whose keys are in the index for as long as this lives.
pub(super) struct Indexed {
    chunk: Chunk,
    namespace: Namespace,
    entry: EntryId,
    index: Rc<KeyIndex>,
}

impl Tag {
    pub(super) fn of(chunk: Option<ChunkId>) -> Self {
        Self {
            chunk,
            stripe: None,
            bytes: 0,
            read: None,
            is_read_due: false,
            is_unconfirmed: false,
            keyed_in: None,
            keyed: 0,
        }
    }
}

impl Content {
    pub(super) fn of(chunk: Chunk, entry: EntryId, tag: &Tag, index: &Rc<KeyIndex>) -> Self {
        let Some(namespace) = tag.keyed_in.clone() else { return Self::Chunk(chunk) };
        let indexed = Indexed { chunk, namespace, entry, index: index.clone() };
        let mut index = index.borrow_mut();
        indexed.keys().for_each(|key| index.add(key, entry));
        Self::Indexed(Box::new(indexed))
    }

    /// The chunk, unless it has rotted.
    pub(super) fn sound_chunk(&self) -> Option<&Chunk> {
        self.chunk().filter(|chunk| !chunk.is_damaged())
    }

    pub(super) fn chunk(&self) -> Option<&Chunk> {
        match self {
            Self::Chunk(chunk) => Some(chunk),
            Self::Indexed(indexed) => Some(&indexed.chunk),
            Self::Packed(_) | Self::Weights(_) => None,
        }
    }

    pub(super) fn packed(&self) -> Option<&Arc<PackedChunk>> {
        if let Self::Packed(packed) = self { Some(packed) } else { None }
    }

    /// The size of the chunk, packed or not, unless it has rotted.
    pub(super) fn chunk_bytes(&self) -> Option<u32> {
        self.sound_chunk().map(Chunk::bytes).or_else(|| Some(self.packed()?.whole().bytes))
    }

    /// Its blocks, likewise.
    pub(super) fn blocks(&self) -> Option<Vec<BlockInfo>> {
        self.sound_chunk().map(Chunk::infos).or_else(|| Some(self.packed()?.blocks().to_vec()))
    }
}

impl Payload for Content {
    type Weak = Option<WeakChunk>;

    fn bytes(&self) -> u64 {
        match self {
            Self::Weights(shard) => shard.1,
            Self::Packed(packed) => packed.footprint(),
            _ => self.chunk().map_or(0, Chunk::footprint),
        }
    }

    fn quota_bytes(&self) -> u64 {
        self.chunk().map(Chunk::bytes).or_else(|| Some(self.packed()?.whole().bytes)).unwrap_or(0).into()
    }

    fn is_packable(&self) -> bool {
        matches!(self, Self::Chunk(_))
    }

    fn is_pinned(&self) -> bool {
        match self {
            Self::Weights(shard) => Arc::strong_count(&shard.0) > 1,
            Self::Packed(packed) => Arc::strong_count(packed) > 1,
            _ => self.chunk().is_some_and(Chunk::is_shared),
        }
    }

    fn places(&self) -> Option<Vec<Range<u64>>> {
        self.chunk().map(|chunk| chunk.places().collect()).or_else(|| Some(self.packed()?.places().collect()))
    }

    fn compact(&mut self) -> u64 {
        match self {
            Self::Chunk(chunk) => chunk.repack(),
            Self::Indexed(indexed) => indexed.chunk.repack(),
            Self::Packed(_) | Self::Weights(_) => 0,
        }
    }

    fn downgrade(&self) -> Self::Weak {
        self.chunk().map(Chunk::downgrade)
    }

    fn is_held(weak: &Self::Weak) -> bool {
        weak.as_ref().is_some_and(WeakChunk::is_held)
    }
}

impl Indexed {
    fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.chunk.keys_from(0).map(|key| KeyId::of(&self.namespace, key))
    }
}

impl Drop for Indexed {
    fn drop(&mut self) {
        let mut index = self.index.borrow_mut();
        self.keys().for_each(|key| index.remove(key, self.entry));
    }
}
