//! The free space of one file, and where the next piece goes. There is no I/O here.
//!
//! A huge record takes the smallest hole of the file that holds it, or else the largest. Taking holes as they come would
//! cut them ever smaller, with each turnover of a full drive: `journal/aging-drives.md`.
//!
//! For the others one segment is filled at a time, the emptiest first, since a change of segments costs two summaries.
//! A large record starts on a free page, so that it can be
//! discarded without touching a neighbour. Small ones follow each other. The gaps in pages that are partly used are
//! filled only when no page is free and they make up a tenth of the file, since each costs the write of a whole page.
//! A record is cut into as many pieces as it takes, so nothing ever has to be moved. A small one is cut only as a last
//! resort: its pieces would leave smaller gaps, which cut more records, and each piece takes room in the index.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use crate::layout::{Extent, GRAIN, HEADER_BYTES, Layout, PAGE};

/// A record of this size shares no page, while there are free ones.
const LARGE_BYTES: u64 = 2 * PAGE;
/// A record of this size is worth a change of segments.
const HUGE_BYTES: u64 = 256 << 10;
/// A smaller gap is not worth a header.
const MIN_HOLE_BYTES: u64 = 128;

pub(crate) struct Space {
    layout: Layout,
    segments: Vec<Segment>,
    /// So many of them take pieces. The file is to end there.
    kept: usize,
    /// Each segment under its `free`.
    by_free_space: BTreeSet<(FreeSpace, Reverse<u32>)>,
    /// The size and the offset of the whole pages in each of their holes.
    by_size: BTreeSet<(u64, u64)>,
    free_pages: u64,
    usable_bytes: u64,
    /// Where the last small record ended.
    tail: u64,
}

struct Segment {
    /// Sorted and apart, as offsets from the segment's start.
    holes: Vec<Range<u32>>,
    /// What the holes add up to.
    free: FreeSpace,
    entry_bytes: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct FreeSpace {
    pages: u32,
    /// How many bytes of bodies would fit.
    usable_bytes: u32,
}

impl Space {
    /// All but `taken` is free. They are sorted by offset.
    pub(crate) fn new(layout: Layout, kept: usize, taken: &[Extent]) -> Self {
        let (segments, by_free_space, by_size) = Default::default();
        let mut space =
            Self { layout, segments, kept, by_free_space, by_size, free_pages: 0, usable_bytes: 0, tail: 0 };
        let mut taken = taken.iter().peekable();
        for segment in 0..layout.segments() {
            space.segments.push(Segment { holes: Vec::new(), free: FreeSpace::default(), entry_bytes: 0 });
            let mut rest = layout.data_area(segment);
            while let Some(extent) = taken.next_if(|extent| extent.offset < rest.end) {
                space.add_hole(segment, rest.start..extent.offset);
                space.segments[segment].entry_bytes += extent.entry_bytes();
                rest.start = extent.space().end;
            }
            space.add_hole(segment, rest);
            space.rank(segment);
        }
        space
    }

    /// Whether a body of this size is sure to fit, with the headers of all its pieces.
    pub(crate) fn fits(&self, body_bytes: u64) -> bool {
        let in_pages = body_bytes < self.free_pages * (PAGE - HEADER_BYTES);
        let in_gaps = body_bytes + body_bytes / 16 + 4 * MIN_HOLE_BYTES <= self.usable_bytes;
        in_pages || in_gaps && self.usable_bytes >= self.layout.whole(self.kept - 1).end / 10
    }

    /// Finds a place for as much as possible of the `left` bytes of a body that [fits](Self::fits), while a segment is
    /// `filling` or none. Returns the offset, and how many of those bytes go there.
    pub(crate) fn place(&mut self, filling: Option<usize>, body_bytes: u64, left: u64) -> (u64, u64) {
        let best = || self.by_size.range((HEADER_BYTES + left, 0)..).next().or(self.by_size.last());
        if let Some(&(bytes, offset)) = (body_bytes >= HUGE_BYTES).then(best).flatten() {
            return (offset, left.min(bytes - HEADER_BYTES));
        }
        let place = filling.and_then(|segment| self.place_in(segment, body_bytes, left));
        place.or_else(|| self.place_in(self.emptiest(), body_bytes, left)).expect("the record fits")
    }

    fn emptiest(&self) -> usize {
        self.by_free_space.last().expect("a file has a segment").1.0 as usize
    }

    /// There is none if another segment has a better one.
    fn place_in(&mut self, segment: usize, body_bytes: u64, left: u64) -> Option<(u64, u64)> {
        let needed = HEADER_BYTES + left;
        let small = body_bytes < LARGE_BYTES;
        let holds = |hole: &Range<u64>| hole.end - hole.start >= needed;
        let after_tail = self.holes_from(segment, self.tail).next();
        let hole =
            after_tail.filter(|hole| small && hole.start == self.tail && holds(hole)).or_else(|| {
                if self.segments[self.emptiest()].free.pages > 0 {
                    let free =
                        || self.holes_from(segment, 0).map(pages_inside).filter(|pages| !pages.is_empty());
                    return free().filter(holds).min_by_key(|it| it.end - it.start).or_else(|| free().next());
                }
                if small && left == body_bytes {
                    let whole = self.holes_from(segment, 0).find(holds);
                    // A change of segments may cost two summaries, so it must gain much.
                    let usable_bytes = |segment: usize| self.segments[segment].free.usable_bytes;
                    if whole.is_some() || 2 * usable_bytes(segment) < usable_bytes(self.emptiest()) {
                        return whole;
                    }
                }
                let useful =
                    || self.holes_from(segment, 0).filter(|hole| hole.end - hole.start >= MIN_HOLE_BYTES);
                useful().take(16).find(holds).or_else(|| useful().next())
            })?;
        let bytes = needed.min(hole.end - hole.start);
        if small {
            self.tail = hole.start + bytes.next_multiple_of(GRAIN);
        }
        Some((hole.start, bytes - HEADER_BYTES))
    }

    /// Marks what `place` found as taken.
    pub(crate) fn take(&mut self, extent: Extent) {
        let segment = self.layout.segment_of(extent.offset);
        let taken = self.relative(segment, extent.space());
        let Segment { holes, entry_bytes, free } = &mut self.segments[segment];
        let at = holes.partition_point(|hole| hole.end <= taken.start);
        let hole = holes[at].clone();
        assert!(hole.start <= taken.start && taken.end <= hole.end, "{extent:?} is not free");
        let rests = [hole.start..taken.start, taken.end..hole.end];
        let free = rests.iter().fold(free.without(&hole), |free, rest| free.with(rest));
        *entry_bytes += extent.entry_bytes();
        self.replace_holes(segment, at..at + 1, &rests);
        self.set_free_space(segment, free);
    }

    /// Frees extents of one segment.
    pub(crate) fn free(&mut self, segment: usize, extents: &[Extent]) {
        for extent in extents {
            self.add_hole(segment, extent.space());
            self.segments[segment].entry_bytes -= extent.entry_bytes();
        }
        self.rank(segment);
    }

    /// How much of `range`, which is inside one segment, is free.
    pub(crate) fn free_bytes_in(&self, range: Range<u64>) -> u64 {
        let holes = self.holes_from(self.layout.segment_of(range.start), range.start);
        holes.take_while(|hole| hole.start < range.end).map(|hole| overlap(&hole, &range)).sum()
    }

    /// Whether the segments that are not kept hold nothing.
    pub(crate) fn is_vacated(&self) -> bool {
        self.segments[self.kept..].iter().all(|segment| segment.entry_bytes == 0)
    }

    /// How long a summary of the segment would be, without its prefix.
    pub(crate) fn entry_bytes(&self, segment: usize) -> u64 {
        self.segments[segment].entry_bytes
    }

    /// The segment's holes that end after `offset`.
    fn holes_from(&self, segment: usize, offset: u64) -> impl Iterator<Item = Range<u64>> {
        let (base, holes) = (self.layout.whole(segment).start, &self.segments[segment].holes);
        let first = holes.partition_point(|hole| base + u64::from(hole.end) <= offset);
        holes[first..].iter().map(move |hole| base + u64::from(hole.start)..base + u64::from(hole.end))
    }

    fn add_hole(&mut self, segment: usize, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        let mut new = self.relative(segment, range);
        let holes = &self.segments[segment].holes;
        let touching = holes.partition_point(|hole| hole.end < new.start)
            ..holes.partition_point(|hole| hole.start <= new.end);
        for hole in &holes[touching.clone()] {
            assert!(hole.end == new.start || hole.start == new.end, "{new:?} is free already");
            new = hole.start.min(new.start)..hole.end.max(new.end);
        }
        self.replace_holes(segment, touching, &[new]);
    }

    fn replace_holes(&mut self, segment: usize, old: Range<usize>, new: &[Range<u32>]) {
        let (base, is_kept) = (self.layout.whole(segment).start, segment < self.kept);
        let sized = |hole: &Range<u32>| {
            let pages = pages_inside(base + u64::from(hole.start)..base + u64::from(hole.end));
            (is_kept && !pages.is_empty()).then(|| (pages.end - pages.start, pages.start))
        };
        let old = self.segments[segment].holes.splice(old, new.iter().filter(|it| !it.is_empty()).cloned());
        old.filter_map(|hole| sized(&hole)).for_each(|it| _ = self.by_size.remove(&it));
        self.by_size.extend(new.iter().filter_map(sized));
    }

    fn rank(&mut self, segment: usize) {
        if segment >= self.kept {
            return;
        }
        self.set_free_space(
            segment,
            self.segments[segment].holes.iter().fold(FreeSpace::default(), FreeSpace::with),
        );
    }

    fn set_free_space(&mut self, segment: usize, free: FreeSpace) {
        let old = std::mem::replace(&mut self.segments[segment].free, free);
        self.by_free_space.remove(&(old, Reverse(segment as u32)));
        self.by_free_space.insert((free, Reverse(segment as u32)));
        self.free_pages = self.free_pages + u64::from(free.pages) - u64::from(old.pages);
        self.usable_bytes = self.usable_bytes + u64::from(free.usable_bytes) - u64::from(old.usable_bytes);
    }

    fn relative(&self, segment: usize, range: Range<u64>) -> Range<u32> {
        let base = self.layout.whole(segment).start;
        (range.start - base) as u32..(range.end - base) as u32
    }
}

impl FreeSpace {
    fn of(hole: &Range<u32>) -> Self {
        let (pages, bytes) = (pages_inside(hole.start.into()..hole.end.into()), hole.len() as u64);
        Self {
            pages: (pages.end.saturating_sub(pages.start) / PAGE) as u32,
            usable_bytes: if bytes < MIN_HOLE_BYTES { 0 } else { (bytes - HEADER_BYTES) as u32 },
        }
    }

    fn with(self, hole: &Range<u32>) -> Self {
        let hole = Self::of(hole);
        Self { pages: self.pages + hole.pages, usable_bytes: self.usable_bytes + hole.usable_bytes }
    }

    fn without(self, hole: &Range<u32>) -> Self {
        let hole = Self::of(hole);
        Self { pages: self.pages - hole.pages, usable_bytes: self.usable_bytes - hole.usable_bytes }
    }
}

pub(crate) fn overlap(one: &Range<u64>, other: &Range<u64>) -> u64 {
    one.end.min(other.end).saturating_sub(one.start.max(other.start))
}

fn pages_inside(range: Range<u64>) -> Range<u64> {
    range.start.next_multiple_of(PAGE)..range.end / PAGE * PAGE
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Places a record as the writer does.
    fn write(space: &mut Space, filling: &mut usize, body_bytes: u64) -> Vec<Extent> {
        assert!(space.fits(body_bytes));
        let (mut extents, mut left) = (Vec::new(), body_bytes);
        while left > 0 {
            let (offset, bytes) = space.place(Some(*filling), body_bytes, left);
            *filling = space.layout.segment_of(offset);
            let extent = Extent { offset, bytes: (HEADER_BYTES + bytes) as u32, label_bytes: 0 };
            space.take(extent);
            extents.push(extent);
            left -= bytes;
        }
        extents
    }

    /// Conversations grow side by side, and are evicted whole after a random time. Returns the pieces of a record, and for a GB.
    ///
    /// A full fragment has `full_bytes`, and a `small_share` of all are far smaller.
    fn pieces_after_30_turnovers(full_bytes: f64, small_share: f64) -> (f64, f64) {
        let layout = Layout { file_bytes: 8 << 30, segment_bytes: 16 << 20, seed: 0 };
        let (mut space, mut filling) = (Space::new(layout, layout.segments(), &[]), 0);
        let (capacity, mut random) = (layout.file_bytes / 32 * 31, SmallRng::seed_from_u64(1));
        let (mut open, mut idle) = (vec![Vec::<Extent>::new(); 8], BTreeMap::<u64, Vec<Extent>>::new());
        let (mut used, mut written, mut last) = (0, 0, Vec::new());
        while written < 30 * capacity {
            let bytes = match (random.random_bool(small_share), random.random_bool(0.7)) {
                (true, _) => 256e3 * random.random::<f64>() * random.random::<f64>(),
                // Packing makes even full fragments differ a little.
                (false, true) => full_bytes * random.random_range(0.98..1.0),
                (false, false) => full_bytes * random.random::<f64>(),
            } as u64
                + 1000;
            while used + bytes + capacity / 32 > capacity {
                for extent in idle.pop_first().unwrap().1 {
                    space.free(layout.segment_of(extent.offset), &[extent]);
                    used -= extent.space_bytes();
                }
            }
            let (extents, owner) =
                (write(&mut space, &mut filling, bytes), random.random_range(0..open.len()));
            last.extend((written >= 29 * capacity).then_some(extents.len()));
            used += extents.iter().map(|it| it.space_bytes()).sum::<u64>();
            written += bytes;
            open[owner].extend(extents);
            if random.random_ratio(1, 30) {
                idle.insert(written + random.random_range(0..capacity / 5), std::mem::take(&mut open[owner]));
            }
        }
        let pieces = last.iter().sum::<usize>() as f64;
        (pieces / last.len() as f64, pieces * 1e9 / capacity as f64)
    }

    #[test]
    fn a_full_drive_does_not_cut_records_ever_smaller() {
        let (of_record, of_gb) = pieces_after_30_turnovers(3.8e6, 0.0);
        assert!(of_record < 1.5 && of_gb < 500.0, "{of_record} pieces, {of_gb} a GB");

        let (of_record, _) = pieces_after_30_turnovers(3.8e6, 0.5);
        assert!(of_record < 2.0, "{of_record} pieces beside small records");
    }

    #[test]
    fn small_records_that_come_and_go_stay_in_one_piece() {
        const RECORDS: usize = 18_000;
        let layout = Layout::new(16 << 20, 0);
        let (mut space, mut filling) = (Space::new(layout, layout.segments(), &[]), 0);
        let (mut random, mut records) = (SmallRng::seed_from_u64(1), Vec::<Vec<Extent>>::new());

        for _ in 0..4 * RECORDS {
            if records.len() == RECORDS {
                for extent in records.swap_remove(random.random_range(0..RECORDS)) {
                    space.free(layout.segment_of(extent.offset), &[extent]);
                }
            }
            records.push(write(&mut space, &mut filling, random.random_range(100..1300)));
        }

        let cut = records.iter().filter(|extents| extents.len() > 1).count();
        assert!(cut < RECORDS / 100, "{cut}");
    }
}
