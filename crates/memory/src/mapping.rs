//! An engine's side of shared memory.
//!
//! The mappings are read-only, so nothing that is handed to an engine can write, whatever
//! it does with the pointer. Every offset is checked against the files, so no answer from a node can lead
//! outside them. That a range is not reused meanwhile is the node's promise, for pins and for drafts.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;

use rustix::fs::fstat;
use tensorkeel_core::engine::{Piece, Span};
use tensorkeel_core::{Error, Leaves, Result, Version};

use crate::manifest::{Entry, Manifest};
use crate::prefault::populate;
use crate::region::{Access, Region};

/// The unit in which `fstat` counts what a file has been given.
const STAT_BLOCK_BYTES: u64 = 512;

/// A node's arena and index, read-only. It stays valid when the node dies.
#[derive(Debug)]
pub struct Mapping {
    pub(crate) arena: Arc<Region>,
    index: Region,
}

/// A block in shared memory. It means nothing once its pin is released.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockView<'a> {
    /// The engine's key.
    pub key: &'a [u8],
    /// Fixes the bytes.
    pub version: Version,
    /// The bytes.
    pub data: &'a [u8],
    /// What the index has in the place of its leaves, if anything.
    pub leaves: Option<&'a Leaves>,
}

/// Where a whole extent is in this process.
#[derive(Debug)]
pub struct Joined(Layout);

#[derive(Debug)]
enum Layout {
    InPlace(Piece),
    Stitched(Region),
}

impl Mapping {
    /// Maps the files of [`crate::Arena::descriptors`], which may be closed afterwards.
    pub fn new(arena: impl AsFd, index: impl AsFd) -> io::Result<Self> {
        Ok(Self { arena: map_arena(arena)?.into(), index: Region::map(index, Access::Read)? })
    }

    /// As [`Self::new`], but at once: each page is mapped when it is first touched.
    pub fn on_demand(arena: impl AsFd, index: impl AsFd) -> io::Result<Self> {
        Ok(Self { arena: Region::map(arena, Access::Read)?.into(), index: Region::map(index, Access::Read)? })
    }

    /// The block at `position` in `span`, which the caller must keep pinned while it uses the result.
    pub fn block(&self, span: Span, position: u32) -> Result<BlockView<'_>> {
        let block = self.span(span).and_then(|blocks| blocks.get(position));
        block.ok_or_else(|| Error::Invalid(format!("{span:?} has no block {position}")))
    }

    /// All the blocks of `span`, for which the manifest is read only once. It must stay pinned likewise.
    #[inline]
    pub fn span(&self, span: Span) -> Option<SpanView<'_>> {
        // SAFETY: the node keeps a pinned chunk resident.
        let manifest = unsafe { Manifest::read(&self.index, span.manifest) }?;
        let entries = manifest.entries().get(span.first as usize..)?.get(..span.blocks as usize)?;
        let leaves = manifest.leaves().get(span.first as usize..).unwrap_or_default();
        Some(SpanView { arena: &self.arena, manifest, entries, leaves })
    }

    /// Makes the pieces of an [`crate::Extent`] consecutive in this process, without a copy.
    pub fn join(&self, pieces: &[Piece]) -> Result<Joined> {
        let joined = match *pieces {
            [piece] => self.arena.check(piece).map(|_| Joined(Layout::InPlace(piece))),
            _ => self.arena.stitch(pieces).map(|region| Joined(Layout::Stitched(region))),
        };
        joined.map_err(unmappable)
    }

    /// The bytes of an extent that this mapping has joined, which the caller must keep pinned while it uses them.
    pub fn extent<'a>(&'a self, Joined(layout): &'a Joined) -> &'a [u8] {
        let (region, offset, len) = match layout {
            Layout::InPlace(piece) => (&*self.arena, piece.offset, piece.len as usize),
            Layout::Stitched(region) => (region, 0, region.len()),
        };
        // SAFETY: the node pins only extents whose chunks are all sealed, and nobody writes those.
        unsafe { region.bytes(offset, len) }.expect("it was checked when it was joined")
    }

    /// Where the arena is mapped in this process.
    pub fn addresses(&self) -> Range<usize> {
        self.arena.addresses()
    }
}

/// Consecutive blocks of one chunk.
#[derive(Clone, Copy)]
pub struct SpanView<'a> {
    arena: &'a Region,
    manifest: Manifest<'a>,
    entries: &'a [Entry],
    leaves: &'a [Leaves],
}

impl<'a> SpanView<'a> {
    /// Where its blocks lie in the arena.
    pub fn pieces(self) -> impl Iterator<Item = Piece> + use<'a> {
        self.entries
            .iter()
            .map(Entry::place)
            .map(|place| Piece { offset: place.offset, len: place.len.into() })
    }

    /// The keys of its blocks, as far as they lie in the manifest.
    #[inline]
    pub fn keys(self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.entries.iter().map_while(move |entry| self.manifest.key(entry))
    }

    /// The block at `position`, unless there is none or it would lie outside the files.
    #[inline]
    pub fn get(&self, position: u32) -> Option<BlockView<'a>> {
        let entry = self.entries.get(position as usize)?;
        let place = entry.place();
        // SAFETY: nobody writes the blocks of a resident chunk.
        let data = unsafe { self.arena.bytes(place.offset, place.len as usize) }?;
        let leaves = self.leaves.get(position as usize);
        Some(BlockView { key: self.manifest.key(entry)?, version: entry.version(), data, leaves })
    }
}

pub(crate) fn unmappable(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::OutOfMemory => {
            Error::Full(format!("cannot map weights; raise vm.max_map_count: {error}"))
        }
        _ => Error::Invalid(format!("cannot map weights: {error}")),
    }
}

/// Maps every page at once, so that the first touch of a block costs no more than any other.
fn map_arena(file: impl AsFd) -> io::Result<Region> {
    let (arena, size) = (Region::map(&file, Access::Read)?, fstat(&file)?);
    // A node that has just restarted may still be faulting it in. To run ahead of that would take as long, and
    // give small pages.
    if size.st_blocks as u64 * STAT_BLOCK_BYTES >= size.st_size as u64 {
        populate(&arena, 0, arena.len())?;
    }
    Ok(arena)
}
