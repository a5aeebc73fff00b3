//! Which records one drive holds, which are being read, and which wait to be erased. There is no I/O here.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Bound;

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::RecordId;
use crate::layout::{Extent, Layout};

/// A record's pieces, in the order of its body.
pub(crate) type Extents = SmallVec<[Extent; 2]>;

/// The maps of records are trees, because a hash table of millions would stall the caller when it grows.
pub(crate) struct Index {
    layout: Layout,
    first_pieces: BTreeMap<RecordId, Extent>,
    further_pieces: BTreeMap<RecordId, Box<[Extent]>>,
    /// How many reads there are of the piece at each offset.
    readers: HashMap<u64, u32>,
    /// By segment.
    removed: BTreeMap<usize, Vec<Extent>>,
    pub(crate) used_bytes: u64,
    pub(crate) added_bytes: u64,
    pub(crate) erasing_bytes: u64,
}

impl Index {
    /// With `records`, which are sorted by their ids. They do not count as added.
    pub(crate) fn new(layout: Layout, records: impl Iterator<Item = (RecordId, Extents)>) -> Self {
        let (mut further_pieces, mut used_bytes) = (BTreeMap::new(), 0);
        let first_pieces = BTreeMap::from_iter(records.map(|(id, extents)| {
            further_pieces.extend((extents.len() > 1).then(|| (id, extents[1..].into())));
            used_bytes += space_bytes(&extents);
            (id, extents[0])
        }));
        let (readers, removed) = Default::default();
        Self {
            layout,
            first_pieces,
            further_pieces,
            readers,
            removed,
            used_bytes,
            added_bytes: 0,
            erasing_bytes: 0,
        }
    }

    pub(crate) fn records(&self) -> usize {
        self.first_pieces.len()
    }

    pub(crate) fn get(&self, id: RecordId) -> Option<Extents> {
        let first = self.first_pieces.get(&id)?;
        Some([first].into_iter().chain(self.further_pieces.get(&id).into_iter().flatten()).copied().collect())
    }

    /// The record after `id`, or else the first, with where it begins.
    pub(crate) fn after(&self, id: Option<RecordId>) -> Option<(RecordId, u64)> {
        let later = self.first_pieces.range((id.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.chain(&self.first_pieces).next().map(|(id, extent)| (*id, extent.offset))
    }

    /// Takes the place of any record of that id.
    pub(crate) fn insert(&mut self, id: RecordId, extents: &[Extent]) {
        self.remove(id);
        self.first_pieces.insert(id, extents[0]);
        if extents.len() > 1 {
            self.further_pieces.insert(id, extents[1..].into());
        }
        self.used_bytes += space_bytes(extents);
        self.added_bytes += space_bytes(extents);
    }

    pub(crate) fn remove(&mut self, id: RecordId) {
        let Some(extents) = self.get(id) else { return };
        self.first_pieces.remove(&id);
        self.further_pieces.remove(&id);
        self.used_bytes -= space_bytes(&extents);
        self.erase_later(&extents);
    }

    pub(crate) fn erase_later(&mut self, extents: &[Extent]) {
        for &extent in extents {
            self.removed.entry(self.layout.segment_of(extent.offset)).or_default().push(extent);
        }
        self.erasing_bytes += space_bytes(extents);
    }

    /// Takes the removed pieces that nobody reads from the first segment, from `first` on, that has any. They are
    /// sorted, and must be given back to `settle`.
    pub(crate) fn take_erasable(&mut self, first: usize) -> Option<(usize, Vec<Extent>)> {
        let unread = |extent: &mut Extent| !self.readers.contains_key(&{ extent.offset });
        self.removed.range_mut(first..).find_map(|(&segment, removed)| {
            let mut erasable: Vec<_> = removed.extract_if(.., unread).collect();
            erasable.sort_unstable();
            (!erasable.is_empty()).then_some((segment, erasable))
        })
    }

    pub(crate) fn settle(&mut self, segment: usize, extents: Vec<Extent>, erased: bool) {
        let removed = self.removed.entry(segment).or_default();
        if erased {
            self.erasing_bytes -= space_bytes(&extents);
        } else {
            removed.extend(extents);
        }
        if removed.is_empty() {
            self.removed.remove(&segment);
        }
    }

    /// Keeps the record's pieces from being erased until `unpin`.
    pub(crate) fn pin(&mut self, id: RecordId) -> Option<Extents> {
        let extents = self.get(id)?;
        extents.iter().for_each(|extent| *self.readers.entry(extent.offset).or_default() += 1);
        Some(extents)
    }

    pub(crate) fn unpin(&mut self, extents: &[Extent]) {
        for extent in extents {
            let Entry::Occupied(mut readers) = self.readers.entry(extent.offset) else {
                unreachable!("it is pinned")
            };
            *readers.get_mut() -= 1;
            if *readers.get() == 0 {
                readers.remove();
            }
        }
    }
}

fn space_bytes(extents: &[Extent]) -> u64 {
    extents.iter().map(|extent| extent.space_bytes()).sum()
}
