//! Decides where blocks lie in the arena and manifests in the index. It touches neither.

use tensorkeel_core::Error;
use tensorkeel_core::engine::Piece;

use crate::extents::{Extents, PAGE_BYTES, Placement};
use crate::manifest::{Manifest, Place};

/// Every block starts on a cache line, and occupies whole ones.
pub(crate) const GRANULE_BYTES: u64 = 64;
/// An engine maps the pieces of an extent side by side, so they are whole pages on any machine.
const LARGEST_PAGE_BYTES: u64 = 64 << 10;
/// Each piece takes one of a process's mappings, of which Linux allows about this many. So none is taken from a
/// hole that is smaller than this part of the arena.
const MAX_PIECES: u64 = 1 << 16;

/// The free space of an arena.
#[derive(Debug)]
pub(crate) struct Space {
    pub(crate) arena: Extents,
    pub(crate) index: Extents,
}

/// There is no room. Dropping chunks or drafts makes some.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Full {
    /// For the payload. If enough bytes are free, they are in pieces that are too small.
    #[error("no room for {wanted_bytes} bytes in the arena, where {free_bytes} are free")]
    Arena {
        /// What the blocks would occupy.
        wanted_bytes: u64,
        /// What nothing occupies.
        free_bytes: u64,
    },
    /// For keys and versions.
    #[error("the index has no room for more blocks")]
    Index,
}

impl From<Full> for Error {
    fn from(full: Full) -> Self {
        Self::Full(full.to_string())
    }
}

impl Space {
    /// Places all the blocks or none: one after the other if a hole allows it, otherwise each on its own.
    pub(crate) fn place(&mut self, lens: &[u32]) -> Result<Vec<Place>, Full> {
        let wanted_bytes = lens.iter().map(|&len| footprint(len)).sum();
        let full = Full::Arena { wanted_bytes, free_bytes: self.arena.free_bytes() };
        if wanted_bytes > self.arena.free_bytes() {
            return Err(full);
        }
        // Keys are not known yet. Refusing now, and not at the seal, lets the caller evict and try again.
        if Manifest::most_bytes(lens.len()) > self.index.free_bytes() {
            return Err(Full::Index);
        }
        let Some(&first) = lens.first() else { return Ok(Vec::new()) };
        let mut places = Vec::with_capacity(lens.len());
        if let Some(mut offset) = self.arena.take(wanted_bytes, placement(first)) {
            for &len in lens {
                places.push(Place { offset, len });
                offset += footprint(len);
            }
            return Ok(places);
        }
        for &len in lens {
            let Some(offset) = self.arena.take(footprint(len), placement(len)) else {
                self.vacate(places);
                return Err(full);
            };
            places.push(Place { offset, len });
        }
        Ok(places)
    }

    /// Takes another place for a block, if moving it there would join holes. The old one is still to be vacated.
    pub(crate) fn place_tighter(&mut self, Place { offset, len }: Place) -> Option<Place> {
        let offset = self.arena.take_tighter(offset, footprint(len), placement(len))?;
        Some(Place { offset, len })
    }

    /// Places `len` bytes in one piece if a hole allows it, and otherwise in whole chunks over several.
    ///
    /// In a full cache, a hole for a whole shard appears only once nearly everything has been evicted.
    pub(crate) fn place_extent(
        &mut self,
        len: u64,
        chunk_bytes: u64,
        capacity_bytes: u64,
    ) -> Result<Vec<Piece>, Full> {
        let wanted_bytes = extent_footprint(len);
        let full = Full::Arena { wanted_bytes, free_bytes: self.arena.free_bytes() };
        // Only the low bits matter for the placement.
        if let Some(offset) = self.arena.take(wanted_bytes, placement(len as u32)) {
            return Ok(vec![Piece { offset, len }]);
        }
        let (least, unit) = (capacity_bytes / MAX_PIECES, chunk_bytes.next_multiple_of(LARGEST_PAGE_BYTES));
        assert!(unit.is_multiple_of(chunk_bytes), "no chunk may lie in two pieces");
        let pieces = self.arena.take_pieces(wanted_bytes, least, LARGEST_PAGE_BYTES, unit).ok_or(full)?;
        let mut pieces = Vec::from_iter(pieces.into_iter().map(|(offset, len)| Piece { offset, len }));
        pieces.last_mut().expect("something was wanted").len -= wanted_bytes - len;
        Ok(pieces)
    }

    pub(crate) fn vacate_extent(&mut self, pieces: &[Piece]) {
        pieces.iter().for_each(|piece| self.arena.give_back(piece.offset, extent_footprint(piece.len)));
    }

    /// Frees blocks, a stretch of neighbours at a time.
    pub(crate) fn vacate(&mut self, places: impl IntoIterator<Item = Place>) {
        let mut places = places.into_iter().peekable();
        while let Some(first) = places.next() {
            let mut len = footprint(first.len);
            while let Some(next) = places.next_if(|next| next.offset == first.offset + len) {
                len += footprint(next.len);
            }
            self.arena.give_back(first.offset, len);
        }
    }
}

/// What a block of `len` bytes occupies of an arena.
pub fn footprint(len: u32) -> u64 {
    u64::from(len.max(1)).next_multiple_of(GRANULE_BYTES)
}

fn extent_footprint(len: u64) -> u64 {
    len.max(1).checked_next_multiple_of(GRANULE_BYTES).unwrap_or(u64::MAX)
}

/// Whole pages and odd sizes grow from opposite ends, so the odd ones do not spoil the others' alignment.
fn placement(len: u32) -> Placement {
    if u64::from(len).is_multiple_of(PAGE_BYTES) { Placement::Paged } else { Placement::High }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn space(arena_bytes: u64) -> Space {
        Space { arena: Extents::new(arena_bytes), index: Extents::new(1 << 30) }
    }

    proptest! {
        #[test]
        fn equal_blocks_fill_the_arena_to_its_last_byte_after_any_history(
            power in 6..=26u32,
            steps in prop::collection::vec((1..20usize, any::<[Index; 4]>()), 1..100),
        ) {
            const SLOTS: usize = 100;
            let len = 1u32 << power;
            let (mut space, mut live) = (space(SLOTS as u64 * u64::from(len)), Vec::new());
            for (count, victims) in steps {
                let placed = space.place(&vec![len; count]);
                prop_assert_eq!(placed.is_ok(), live.len() + count <= SLOTS);
                live.extend(placed.unwrap_or_default());
                prop_assert!(live.iter().all(|place| place.offset.is_multiple_of(len.into())));
                for victim in victims.iter().take(live.len()) {
                    space.vacate([live.swap_remove(victim.index(live.len()))]);
                }
            }
            prop_assert!(space.place(&vec![len; SLOTS - live.len()]).is_ok());
            prop_assert_eq!(space.arena.free_bytes(), 0);
        }

        #[test]
        fn mixed_blocks_never_overlap_overflow_or_leak(steps in prop::collection::vec(
            (prop::collection::vec(prop_oneof![1..300u32, Just(4096), 1..64u32 << 20], 0..8), any::<Index>()),
            1..100,
        )) {
            const ARENA: u64 = 256 << 20;
            let (mut space, mut live) = (space(ARENA), Vec::new());
            for (lens, victim) in steps {
                live.extend(space.place(&lens).unwrap_or_default());
                live.sort_by_key(|place| place.offset);
                let end = |place: &Place| place.offset + u64::from(place.len);
                prop_assert!(live.windows(2).all(|pair| end(&pair[0]) <= pair[1].offset));
                prop_assert!(live.iter().all(|place| end(place) <= ARENA));
                let used: u64 = live.iter().map(|place| footprint(place.len)).sum();
                prop_assert_eq!(space.arena.free_bytes(), ARENA - used);
                if !live.is_empty() {
                    space.vacate([live.remove(victim.index(live.len()))]);
                }
                for place in &mut live {
                    if let Some(tighter) = space.place_tighter(*place) {
                        space.vacate([std::mem::replace(place, tighter)]);
                    }
                }
            }
            space.vacate(live);
            prop_assert_eq!(space.arena.take(ARENA, Placement::Low), Some(0));
        }
    }

    #[test]
    fn a_reservation_is_contiguous_when_it_can_be_and_scattered_when_it_must() {
        let offsets = |places: Vec<Place>| places.iter().map(|place| place.offset / 4096).collect::<Vec<_>>();
        let mut space = space(8 * 4096);
        let all = space.place(&[4096; 8]).unwrap();
        space.vacate([0, 2, 4, 5].map(|i| all[i]));

        assert_eq!(offsets(space.place(&[4096; 2]).unwrap()), [4, 5]);
        assert!(space.place(&[8192]).is_err());
        assert_eq!(offsets(space.place(&[4096; 2]).unwrap()), [0, 2]);
    }

    #[test]
    fn odd_blocks_leave_whole_pages_aligned() {
        let mut space = space(1 << 20);
        for _ in 0..20 {
            space.place(&[100]).unwrap();
            assert_eq!(space.place(&[8192]).unwrap()[0].offset % 4096, 0);
        }
    }

    #[test]
    fn an_exhausted_index_refuses_reservations() {
        let mut space = Space { arena: Extents::new(1 << 20), index: Extents::new(1024) };
        assert_eq!(space.place(&[64; 10]), Err(Full::Index));
        assert_eq!(space.arena.free_bytes(), 1 << 20);
    }
}
