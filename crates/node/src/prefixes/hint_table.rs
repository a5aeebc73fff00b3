//! An owner's hints: the place of each key that was put, in 16 bytes. A key that several chains list may have a few.
//!
//! There is a hint for each block, so their size counts. They lie in short sorted lists that grow by an eighth at a
//! time, since a hash table would be a third empty on average. Only 52 bits of a key are kept, its slot among them.

use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tensorkeel_core::KeyId;

use super::message::{Hints, Place};

const BUCKET_BITS: u32 = 12;
/// A key keeps its first place, which is usually that of its put, and its latest others.
const MAX_PLACES: usize = 3;
const INDEX_MASK: u64 = (1 << 24) - 1;

/// The hints of one namespace, in buckets by the low bits of their keys.
#[derive(Default)]
pub(super) struct HintTable {
    buckets: HashMap<Bucket, Vec<Hint>>,
    len: usize,
}

/// A small part of a table. Whoever goes through all hints lets other tasks run between these.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Bucket(u16);

#[derive(Clone, Copy)]
struct Hint {
    /// The high bits of the key, and below them the chunk's index.
    key_and_index: u64,
    chain: KeyId,
}

impl HintTable {
    /// The places of `key`, the latest first.
    pub(super) fn get(&self, key: KeyId) -> impl Iterator<Item = Place> {
        let hints = self.buckets.get(&Bucket::of(key)).map_or(&[][..], Vec::as_slice);
        hints[within(hints, key..=key)].iter().rev().map(Hint::place)
    }

    /// Replaces the hint that `key` has for the same chain, if any.
    pub(super) fn insert(&mut self, key: KeyId, Place { chain, index }: Place) {
        let hint = Hint { key_and_index: key.0 & !INDEX_MASK | u64::from(index).min(INDEX_MASK), chain };
        let hints = self.buckets.entry(Bucket::of(key)).or_default();
        let known = within(hints, key..=key);
        if let Some(same) = hints[known.clone()].iter_mut().find(|known| known.chain == chain) {
            *same = hint;
        } else if known.len() == MAX_PLACES {
            hints[known.start + 1..known.end].rotate_left(1);
            hints[known.end - 1] = hint;
        } else {
            if hints.len() == hints.capacity() {
                hints.reserve_exact(headroom(hints.len()));
            }
            hints.insert(known.end, hint);
            self.len += 1;
        }
    }

    /// About `most` of the hints of some shards' `keys`, from the bucket `first` on, and the bucket that comes next.
    pub(super) fn page(
        &self,
        keys: &RangeInclusive<KeyId>,
        first: Bucket,
        most: usize,
    ) -> (Hints, Option<Bucket>) {
        let mut page = Hints::new();
        for bucket in (first.0..1 << BUCKET_BITS).map(Bucket) {
            if page.len() >= most {
                return (page, Some(bucket));
            }
            let hints = self.buckets.get(&bucket).map_or(&[][..], Vec::as_slice);
            page.extend(
                hints[within(hints, keys.clone())].iter().map(|hint| (hint.key(bucket), hint.place())),
            );
        }
        (page, None)
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn buckets(&self) -> impl Iterator<Item = Bucket> {
        self.buckets.keys().copied()
    }

    /// Shows `keep` each hint of `bucket`, and drops those that it declines. A key has only the bits that are kept.
    pub(super) fn retain_in(&mut self, bucket: Bucket, mut keep: impl FnMut(KeyId, Place) -> bool) {
        let Some(hints) = self.buckets.get_mut(&bucket) else { return };
        let before = hints.len();
        hints.retain(|hint| keep(hint.key(bucket), hint.place()));
        self.len -= before - hints.len();
        match hints.len() {
            0 => drop(self.buckets.remove(&bucket)),
            len => hints.shrink_to(len + 2 * headroom(len)),
        }
    }
}

impl Bucket {
    fn of(key: KeyId) -> Self {
        Self((key.0 % (1 << BUCKET_BITS)) as u16)
    }
}

impl Hint {
    fn key_bits(&self) -> u64 {
        self.key_and_index & !INDEX_MASK
    }

    fn key(&self, bucket: Bucket) -> KeyId {
        KeyId(self.key_bits() | u64::from(bucket.0))
    }

    fn place(&self) -> Place {
        Place { chain: self.chain, index: (self.key_and_index & INDEX_MASK) as u32 }
    }
}

fn within(hints: &[Hint], keys: RangeInclusive<KeyId>) -> Range<usize> {
    let start = hints.partition_point(|hint| hint.key_bits() < keys.start().0 & !INDEX_MASK);
    start..start + hints[start..].iter().take_while(|hint| hint.key_bits() <= keys.end().0).count()
}

fn headroom(len: usize) -> usize {
    (len / 8).max(4)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u32) -> KeyId {
        KeyId(u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    fn place(number: u32) -> Place {
        Place { chain: key(number / 10), index: number }
    }

    fn table(len: u32) -> HintTable {
        let mut table = HintTable::default();
        (0..len).for_each(|number| table.insert(key(number), place(number)));
        table
    }

    #[test]
    fn a_key_has_its_latest_place_in_a_chain_and_takes_under_twenty_bytes() {
        let mut table = table(150_000);
        table.insert(key(7), place(9));

        assert_eq!(table.len(), 150_000);
        assert_eq!(
            [7, 8, 150_000].map(|number| Vec::from_iter(table.get(key(number)))),
            [vec![place(9)], vec![place(8)], vec![]]
        );
        let bytes: usize = table.buckets.values().map(|hints| hints.capacity() * size_of::<Hint>()).sum();
        assert!(bytes < 20 * table.len(), "{bytes}");
    }

    #[test]
    fn a_key_of_many_chains_keeps_its_first_place_and_its_latest() {
        let mut table = table(20_000);
        [100, 200, 300, 400].into_iter().for_each(|number| table.insert(key(7), place(number)));

        assert_eq!(Vec::from_iter(table.get(key(7))), [400, 300, 7].map(place));
        assert_eq!(table.len(), 20_002);
    }

    #[test]
    fn pages_have_each_hint_of_their_keys_once() {
        let (table, keys) = (table(20_000), KeyId(1 << 62)..=KeyId((1 << 63) - 1));
        let (mut next, mut numbers) = (Some(Bucket::default()), Vec::new());
        while let Some(first) = next {
            let page;
            (page, next) = table.page(&keys, first, 1000);
            assert!(page.len() < 1010);
            numbers.extend(page.into_iter().map(|(_, place)| place.index));
        }

        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter((0..20_000).filter(|number| keys.contains(&key(*number)))));
    }

    #[test]
    fn hints_that_are_passed_on_keep_their_slots_and_are_found_again() {
        let (mut giver, mut taker) = (table(20_000), HintTable::default());
        for bucket in Vec::from_iter(giver.buckets()) {
            giver.retain_in(bucket, |kept, place| {
                assert_eq!(kept.slot(), key(place.index).slot());
                taker.insert(kept, place);
                false
            });
        }

        assert!(giver.len() == 0 && giver.buckets.is_empty());
        assert!((0..20_000).all(|number| taker.get(key(number)).eq([place(number)])));
    }
}
