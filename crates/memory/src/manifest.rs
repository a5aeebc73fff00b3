//! The layout of a chunk's manifest in the index: a header, an entry for each block, the keys, and perhaps leaves.
//!
//! Engines read this layout, so changing it changes [`tensorkeel_core::PROTOCOL_VERSION`].

use tensorkeel_core::{BlockInfo, Digest, Leaves, MAX_KEY_BYTES, Version};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::region::Region;

/// Sizes are rounded up to this, which keeps entries aligned and slivers out of the index.
const GRANULE_BYTES: usize = 32;
/// Tells a manifest from whatever a wrong offset leads to.
const MAGIC: [u8; 8] = *b"TKmanif1";

/// A manifest in shared memory.
#[derive(Clone, Copy)]
pub(crate) struct Manifest<'a> {
    header: &'a Header,
    entries: &'a [Entry],
    keys: &'a [u8],
}

/// Where one block lies in the arena.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Place {
    pub(crate) offset: u64,
    pub(crate) len: u32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    /// With it, blocks can be rehashed by somebody who knows no session.
    namespace: [u8; 16],
    blocks: u16,
    /// For how many blocks the manifest ends with leaves: all or none.
    leaves: u16,
    /// The size of the whole manifest.
    size: u32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Entry {
    version: [u8; 16],
    offset: u64,
    len: u32,
    key_start: u16,
    key_len: u16,
}

impl<'a> Manifest<'a> {
    /// The size of the manifest of `blocks`, with so many `leaves`.
    pub(crate) fn size_for(blocks: &[BlockInfo], leaves: usize) -> u64 {
        size(blocks.len(), blocks.iter().map(|block| block.key.as_bytes().len()).sum(), leaves)
    }

    /// The most that this many blocks can need, whatever their keys and however they are cut into chunks.
    pub(crate) fn most_bytes(blocks: usize) -> u64 {
        blocks as u64 * size(1, MAX_KEY_BYTES, 1)
    }

    /// Writes a manifest over `out`, which has [`Self::size_for`] bytes.
    pub(crate) fn write(
        out: &mut [u8],
        namespace: Digest,
        blocks: &[BlockInfo],
        places: &[Place],
        leaves: &[Leaves],
    ) {
        let (size, count) = (out.len() as u32, blocks.len() as u16);
        leaves.write_to_suffix(out).expect("room for the leaves");
        let (header, rest) = Header::mut_from_prefix(out).expect("room for the header");
        *header =
            Header { magic: MAGIC, namespace: namespace.0, blocks: count, leaves: leaves.len() as u16, size };
        let (entries, keys) =
            <[Entry]>::mut_from_prefix_with_elems(rest, blocks.len()).expect("room for the entries");
        let mut key_start = 0;
        for ((entry, block), &Place { offset, len }) in entries.iter_mut().zip(blocks).zip(places) {
            let key = block.key.as_bytes();
            keys[usize::from(key_start)..][..key.len()].copy_from_slice(key);
            *entry = Entry { version: block.version.0.0, offset, len, key_start, key_len: key.len() as u16 };
            key_start += entry.key_len;
        }
    }

    /// Makes the manifest in `bytes` say that `block` lies at `offset`.
    pub(crate) fn relocate(bytes: &mut [u8], block: usize, offset: u64) {
        let entry = &mut bytes[size_of::<Header>() + block * size_of::<Entry>()..];
        Entry::mut_from_prefix(entry).expect("the manifest has this entry").0.offset = offset;
    }

    /// The manifest at `offset`, or `None` if there is none or it would reach beyond the index.
    ///
    /// # Safety
    /// Its chunk must stay resident for as long as the result is used.
    #[inline]
    pub(crate) unsafe fn read(index: &'a Region, offset: u64) -> Option<Self> {
        // SAFETY: a manifest is written only before its chunk exists, or by the chunk's sole holder.
        let bytes = |len| unsafe { index.bytes(offset, len) };
        let header = Header::ref_from_bytes(bytes(size_of::<Header>())?).ok()?;
        let rest = bytes(header.size as usize)?.get(size_of::<Header>()..)?;
        let (entries, keys) = <[Entry]>::ref_from_prefix_with_elems(rest, header.blocks as usize).ok()?;
        (header.magic == MAGIC).then_some(Self { header, entries, keys })
    }

    pub(crate) fn size(self) -> u64 {
        self.header.size.into()
    }

    pub(crate) fn namespace(self) -> Digest {
        Digest(self.header.namespace)
    }

    pub(crate) fn entries(self) -> &'a [Entry] {
        self.entries
    }

    /// One for each entry, or none. Ask them whether they are of its block.
    pub(crate) fn leaves(self) -> &'a [Leaves] {
        <[Leaves]>::ref_from_suffix_with_elems(self.keys, self.header.leaves.into()).map_or(&[], |(_, it)| it)
    }

    #[inline]
    pub(crate) fn key(self, entry: &Entry) -> Option<&'a [u8]> {
        self.keys.get(entry.key_start.into()..)?.get(..entry.key_len.into())
    }
}

impl Entry {
    pub(crate) fn version(&self) -> Version {
        Version(Digest(self.version))
    }

    pub(crate) fn place(&self) -> Place {
        Place { offset: self.offset, len: self.len }
    }
}

fn size(blocks: usize, key_bytes: usize, leaves: usize) -> u64 {
    let bytes = size_of::<Header>() + blocks * size_of::<Entry>() + key_bytes + leaves * size_of::<Leaves>();
    bytes.next_multiple_of(GRANULE_BYTES) as u64
}
