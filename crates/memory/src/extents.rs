//! Best-fit allocation of ranges, with coalescing.
//!
//! Only free ranges are recorded, so an allocation costs no bookkeeping and any part of one may be given
//! back on its own. Both operations take logarithmic time in the number of holes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The unit of [`Placement::Paged`].
pub(crate) const PAGE_BYTES: u64 = 4096;

/// The free parts of a range that starts at zero.
#[derive(Debug, Default)]
pub(crate) struct Extents {
    /// Length by start. No two holes touch.
    by_start: BTreeMap<u64, u64>,
    /// The same holes as (length, start).
    by_len: BTreeSet<(u64, u64)>,
    free_bytes: u64,
}

/// Where in its hole an allocation goes.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Placement {
    /// At the start.
    Low,
    /// At the end, which leaves the start as well aligned as it was.
    High,
    /// At the first page boundary, unless the hole would then hold fewer pages; otherwise at the start.
    Paged,
}

impl Placement {
    /// How much stays free at the start of `hole`, which is `slack` larger than the allocation.
    fn skipped(self, hole: u64, slack: u64) -> u64 {
        match self {
            Self::Low => 0,
            Self::High => slack,
            Self::Paged => match hole.next_multiple_of(PAGE_BYTES) - hole {
                padding if padding <= slack % PAGE_BYTES => padding,
                _ => 0,
            },
        }
    }
}

impl Extents {
    pub(crate) fn new(bytes: u64) -> Self {
        let mut extents = Self { free_bytes: bytes, ..Self::default() };
        extents.insert(0, bytes);
        extents
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        self.free_bytes
    }

    /// How much of what is free lies in holes that are shorter than `len`. It takes time for each of those.
    pub(crate) fn bytes_in_holes_under(&self, len: u64) -> u64 {
        self.by_len.range(..(len, 0)).map(|&(hole_len, _)| hole_len).sum()
    }

    /// Whether `count` allocations of `len` would fit if `ranges` were given back too. It reads only as many as it needs.
    pub(crate) fn would_hold(
        &self,
        len: u64,
        count: u64,
        mut ranges: impl Iterator<Item = Range<u64>>,
    ) -> bool {
        let mut places: u64 =
            self.by_len.range((len, 0)..).take(count as usize).map(|(hole, _)| hole / len).sum();
        // The holes that they would make, as ends by their starts.
        let mut joined = BTreeMap::<u64, u64>::new();
        while places < count {
            let Some(Range { start, end }) = ranges.next() else { return false };
            let made = joined.range(..start).next_back().filter(|(_, to)| **to == start);
            let free = || self.by_start.range(..start).next_back().filter(|&(hole, len)| hole + len == start);
            let from = made.or_else(free).map_or(start, |(from, _)| *from);
            let to = joined.remove(&end).unwrap_or_else(|| end + self.by_start.get(&end).unwrap_or(&0));
            joined.insert(from, to);
            places += (to - from) / len - (start - from) / len - (to - end) / len;
        }
        true
    }

    /// Allocates from the smallest hole that is large enough, and the lowest of those.
    pub(crate) fn take(&mut self, len: u64, placement: Placement) -> Option<u64> {
        let &(hole_len, hole) = self.by_len.range((len, 0)..).next()?;
        Some(self.carve(hole, placement.skipped(hole, hole_len - len), len))
    }

    /// Allocates a new place for the `len` bytes at `start`, if a hole for them is smaller than the one that they would
    /// leave. Each such move makes small holes smaller and large ones larger, so there is an end to them.
    pub(crate) fn take_tighter(&mut self, start: u64, len: u64, placement: Placement) -> Option<u64> {
        let before = self.by_start.range(..start).next_back().filter(|&(hole, len)| hole + len == start);
        let from = before.map_or(start, |(&hole, _)| hole);
        let to = start + len + self.by_start.get(&(start + len)).unwrap_or(&0);
        let mut tighter = self.by_len.range((len, 0)..(to - from, 0));
        let &(hole_len, hole) = tighter.find(|(_, hole)| !(from..to).contains(hole))?;
        Some(self.carve(hole, placement.skipped(hole, hole_len - len), len))
    }

    /// Allocates `len` bytes from the largest holes, none of them under `least`, as (start, length).
    ///
    /// Every piece starts on a multiple of `align`, and all but the last are multiples of `unit` long.
    pub(crate) fn take_pieces(
        &mut self,
        mut len: u64,
        least: u64,
        align: u64,
        unit: u64,
    ) -> Option<Vec<(u64, u64)>> {
        let mut plan = Vec::new();
        for &(hole_len, hole) in self.by_len.range((least.max(align + unit), 0)..).rev() {
            let skipped = hole.next_multiple_of(align) - hole;
            let room = hole_len - skipped;
            if len <= room {
                plan.push((hole, skipped, len));
                let carve = |(hole, skipped, len)| (self.carve(hole, skipped, len), len);
                return Some(plan.into_iter().map(carve).collect());
            }
            plan.push((hole, skipped, room - room % unit));
            len -= room - room % unit;
        }
        None
    }

    /// Frees a range. Panics if any of it is free already.
    pub(crate) fn give_back(&mut self, mut start: u64, len: u64) {
        let mut end = start + len;
        if let Some((&before, &before_len)) = self.by_start.range(..end).next_back() {
            assert!(before + before_len <= start, "{start}..{end} is freed twice");
            if before + before_len == start {
                self.remove(before, before_len);
                start = before;
            }
        }
        if let Some(&after_len) = self.by_start.get(&end) {
            self.remove(end, after_len);
            end += after_len;
        }
        self.insert(start, end - start);
        self.free_bytes += len;
    }

    /// Takes `len` bytes from `hole`, after its first `skipped`. Returns where they start.
    fn carve(&mut self, hole: u64, skipped: u64, len: u64) -> u64 {
        let hole_len = self.by_start[&hole];
        self.remove(hole, hole_len);
        self.insert(hole, skipped);
        self.insert(hole + skipped + len, hole_len - skipped - len);
        self.free_bytes -= len;
        hole + skipped
    }

    fn insert(&mut self, start: u64, len: u64) {
        if len > 0 {
            self.by_start.insert(start, len);
            self.by_len.insert((len, start));
        }
    }

    fn remove(&mut self, start: u64, len: u64) {
        self.by_start.remove(&start);
        self.by_len.remove(&(len, start));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;

    const UNIT: u64 = 64;
    const UNITS: usize = 1024;

    /// The maximal free stretches of a map with one flag for each unit.
    fn holes(used: &[bool]) -> BTreeMap<u64, u64> {
        let mut start = 0;
        let stretches = used.chunk_by(|a, b| a == b).filter_map(|stretch| {
            let len = stretch.len() as u64 * UNIT;
            start += len;
            (!stretch[0]).then_some((start - len, len))
        });
        stretches.collect()
    }

    proptest! {
        #[test]
        fn behaves_like_a_bitmap(steps in prop::collection::vec(
            (1..200u64, select(&[Placement::Low, Placement::High, Placement::Paged][..]), any::<Option<Index>>()),
            1..200,
        )) {
            let mut extents = Extents::new(UNITS as u64 * UNIT);
            let (mut used, mut live) = ([false; UNITS], Vec::new());
            let units = |start: u64, len: u64| (start / UNIT) as usize..((start + len) / UNIT) as usize;
            for (count, placement, victim) in steps {
                if let Some(victim) = victim.filter(|_| !live.is_empty()) {
                    let (start, len) = live.swap_remove(victim.index(live.len()));
                    extents.give_back(start, len);
                    used[units(start, len)].fill(false);
                } else {
                    let len = count * UNIT;
                    let best = holes(&used).into_iter().filter(|hole| hole.1 >= len).min_by_key(|hole| hole.1);
                    let taken = extents.take(len, placement);
                    prop_assert_eq!(taken.is_some(), best.is_some());
                    if let Some((start, (hole, hole_len))) = taken.zip(best) {
                        prop_assert!(hole <= start && start + len <= hole + hole_len);
                        used[units(start, len)].fill(true);
                        live.push((start, len));
                    }
                }
                prop_assert_eq!(&extents.by_start, &holes(&used));
                prop_assert_eq!(extents.by_len.len(), extents.by_start.len());
                prop_assert_eq!(extents.free_bytes(), extents.by_start.values().sum::<u64>());
            }
        }
    }

    proptest! {
        #[test]
        fn it_foresees_what_would_fit(
            pieces in prop::collection::vec((1..8u64, 0..3u8, any::<u8>()), 1..60),
            (len, count) in (1..20u64, 1..5u64),
        ) {
            let mut extents = Extents::new(pieces.iter().map(|(len, ..)| len).sum());
            let take = |&(len, fate, order)| (order, fate, extents.take(len, Placement::Low).unwrap(), len);
            let mut taken = Vec::from_iter(pieces.iter().map(take));
            taken.sort_unstable();
            let with = |fate| taken.iter().filter(move |it| it.1 == fate).map(|&(.., start, len)| start..start + len);
            with(0).for_each(|range| extents.give_back(range.start, range.end - range.start));

            let foreseen = extents.would_hold(len, count, with(1));

            with(1).for_each(|range| extents.give_back(range.start, range.end - range.start));
            prop_assert_eq!(foreseen, (0..count).all(|_| extents.take(len, Placement::Low).is_some()));
        }
    }

    #[test]
    #[should_panic(expected = "freed twice")]
    fn a_double_free_is_caught() {
        let mut extents = Extents::new(1024);
        let start = extents.take(128, Placement::Low).unwrap();
        extents.give_back(start + 64, 64);
        extents.give_back(start, 128);
    }
}
