//! Slabs: segments of equal slots, which go back to a common pool once they are empty.
//!
//! A size that recurs has a class of its own, and other sizes are rounded up to geometric classes. A segment is cut to
//! a whole number of slots, so equal blocks fill the arena. Large blocks and weights come straight from the pool.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::extents::{Extents, Placement};
use crate::manifest::Place;
use crate::space::{GRANULE_BYTES, footprint, placement};

/// A full segment is this part of the arena.
const SEGMENTS: u64 = 1024;
const CLASSES_PER_DOUBLING: u64 = 16;
/// While there are fewer classes than this, every size gets its own.
const FEW_CLASSES: usize = 4;
/// Otherwise a size must have begun [`RECURRING`] of this many reservations.
const REMEMBERED: usize = 32;
const RECURRING: usize = 2;

#[derive(Debug)]
pub(crate) struct Slabs {
    pub(crate) pool: Extents,
    segment_bytes: u64,
    /// By their start.
    segments: BTreeMap<u64, Segment>,
    /// By the size of their slots.
    classes: BTreeMap<u64, Class>,
    recent: VecDeque<u64>,
}

#[derive(Debug)]
struct Segment {
    slot_bytes: u64,
    bytes: u64,
    /// Relative to the segment's start.
    free: Extents,
}

#[derive(Debug, Default)]
struct Class {
    bytes: u64,
    free_bytes: u64,
    /// Segments with free slots, as (how full in 1/1024, start).
    partial: BTreeSet<(u64, u64)>,
}

impl Segment {
    fn fill(&self) -> u64 {
        (self.bytes - self.free.free_bytes()) * 1024 / self.bytes
    }
}

impl Slabs {
    pub(crate) fn new(bytes: u64) -> Self {
        let (segments, classes, recent) = Default::default();
        Self { pool: Extents::new(bytes), segment_bytes: bytes / SEGMENTS, segments, classes, recent }
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        self.pool.free_bytes() + self.classes.values().map(|class| class.free_bytes).sum::<u64>()
    }

    /// What is free, but of no use to a block of `len` bytes.
    pub(crate) fn bytes_unfit_for(&self, len: u32) -> u64 {
        let own = self.slot_bytes(len);
        let others = self.classes.iter().filter(|&(&slot_bytes, _)| Some(slot_bytes) != own);
        self.pool.bytes_in_holes_under(len.into()) + others.map(|(_, class)| class.free_bytes).sum::<u64>()
    }

    /// Places all the blocks or none. Neighbours of one size stay adjacent where a segment allows it.
    pub(crate) fn place(&mut self, lens: &[u32]) -> Option<Vec<Place>> {
        self.recent.truncate(REMEMBERED - 1);
        self.recent.push_front(footprint(*lens.first()?));
        // The largest go first, or a small one's new segment might take their place.
        let mut order = Vec::from_iter(0..lens.len());
        order.sort_by_key(|&block| Reverse(lens[block]));
        let mut places = Vec::with_capacity(lens.len());
        for equal in order.chunk_by(|&a, &b| lens[a] == lens[b]) {
            let (len, end) = (lens[equal[0]], places.len() + equal.len());
            while places.len() < end {
                let Some((offset, step, count)) = self.take(len, (end - places.len()) as u64) else {
                    places.into_iter().for_each(|place| self.vacate(place));
                    return None;
                };
                places.extend((0..count).map(|slot| Place { offset: offset + slot * step, len }));
            }
        }
        let mut ordered = places.clone();
        order.into_iter().zip(places).for_each(|(block, place)| ordered[block] = place);
        Some(ordered)
    }

    /// Takes a slot in a fuller segment, if the block's own is among those that its class could do without.
    pub(crate) fn take_tighter(&mut self, Place { offset, len }: Place) -> Option<u64> {
        let Some((start, segment)) = self.segment_at(offset) else {
            return self.pool.take_tighter(offset, footprint(len), placement(len));
        };
        let (class, slot_bytes) = (&self.classes[&segment.slot_bytes], segment.slot_bytes);
        let mut spare_bytes = class.free_bytes;
        let mut dispensable = class.partial.iter().map_while(|&(_, start)| {
            spare_bytes = spare_bytes.checked_sub(self.segments[&start].bytes)?;
            Some(start)
        });
        let &(_, fullest) = class.partial.last().filter(|_| dispensable.any(|other| other == start))?;
        Some(fullest + self.edit(fullest, |free| free.take(slot_bytes, Placement::Low))?)
    }

    pub(crate) fn vacate(&mut self, Place { offset, len }: Place) {
        match self.segment_at(offset).map(|(start, segment)| (start, segment.slot_bytes)) {
            Some((start, slot_bytes)) => self.edit(start, |free| free.give_back(offset - start, slot_bytes)),
            None => self.pool.give_back(offset, footprint(len)),
        }
    }

    /// Takes up to `count` adjacent slots, as (first offset, step, count).
    fn take(&mut self, len: u32, count: u64) -> Option<(u64, u64, u64)> {
        let Some(step) = self.slot_bytes(len) else {
            let step = footprint(len);
            let mut take = |count| Some((self.pool.take(count * step, placement(len))?, step, count));
            return take(count).or_else(|| take(1));
        };
        let fullest = self.classes.get(&step).and_then(|class| class.partial.last());
        let start = fullest.map(|&(_, start)| start).or_else(|| self.add_segment(step))?;
        self.edit(start, |free| {
            let count = count.min(free.largest_hole() / step);
            Some((start + free.take(count * step, Placement::Low)?, step, count))
        })
    }

    /// The class of a block, unless it is too large for one.
    fn slot_bytes(&self, len: u32) -> Option<u64> {
        let exact = footprint(len);
        let is_exact = self.classes.contains_key(&exact)
            || self.classes.len() < FEW_CLASSES
            || self.recent.iter().filter(|&&other| other == exact).count() >= RECURRING;
        let step = ((1 << exact.ilog2()) / CLASSES_PER_DOUBLING).max(GRANULE_BYTES);
        let slot_bytes = if is_exact { exact } else { exact.next_multiple_of(step) };
        (2 * slot_bytes <= self.segment_bytes).then_some(slot_bytes)
    }

    fn add_segment(&mut self, slot_bytes: u64) -> Option<u64> {
        let bytes = self.segment_bytes.min(self.pool.largest_hole()) / slot_bytes * slot_bytes;
        let start = self.pool.take((bytes > 0).then_some(bytes)?, placement(slot_bytes as u32))?;
        let class = self.classes.entry(slot_bytes).or_default();
        (class.bytes, class.free_bytes) = (class.bytes + bytes, class.free_bytes + bytes);
        self.segments.insert(start, Segment { slot_bytes, bytes, free: Extents::new(bytes) });
        Some(start)
    }

    fn segment_at(&self, offset: u64) -> Option<(u64, &Segment)> {
        let (&start, segment) = self.segments.range(..=offset).next_back()?;
        (offset < start + segment.bytes).then_some((start, segment))
    }

    /// Changes a segment's free slots, keeps its class's books, and gives it back to the pool if it is then empty.
    fn edit<T>(&mut self, start: u64, change: impl FnOnce(&mut Extents) -> T) -> T {
        let segment = self.segments.get_mut(&start).expect("a segment starts here");
        let (slot_bytes, bytes) = (segment.slot_bytes, segment.bytes);
        let class = self.classes.get_mut(&slot_bytes).expect("a segment has a class");
        class.partial.remove(&(segment.fill(), start));
        class.free_bytes -= segment.free.free_bytes();
        let outcome = change(&mut segment.free);
        match segment.free.free_bytes() {
            0 => {}
            free_bytes if free_bytes < bytes => {
                class.free_bytes += free_bytes;
                class.partial.insert((segment.fill(), start));
            }
            _ => {
                class.bytes -= bytes;
                if class.bytes == 0 {
                    self.classes.remove(&slot_bytes);
                }
                self.segments.remove(&start);
                self.pool.give_back(start, bytes);
            }
        }
        outcome
    }
}
