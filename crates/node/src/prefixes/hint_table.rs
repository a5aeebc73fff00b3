//! An owner's hints, in 16 bytes each.
//!
//! There is a hint for each block, so their size counts. They lie in short sorted lists that grow by an eighth at a
//! time, since a hash table would be a third empty on average.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tensorkeel_core::{KeyId, Slot};
use tensorkeel_protocol::state::{Fingerprint, Hint, Place};
use tokio::task::yield_now;

use super::key_index::MAX_BATCH;

/// A fingerprint leaves out so many low bits of its key's id. The next ones choose its bucket.
const UNUSED_BITS: u32 = 16;
const BUCKET_BITS: u32 = 12;
/// The hint of a block beyond a record's first 268 million has a wrong position, which costs a miss.
const POSITION_MASK: u64 = (1 << (UNUSED_BITS + BUCKET_BITS)) - 1;
/// A lookup gives so many of a key's latest places, and its first, which is usually that of its put.
const LATEST_PLACES: usize = 2;

/// A set of hints.
#[derive(Default)]
pub(super) struct HintTable {
    buckets: RefCell<HashMap<Bucket, Vec<Packed>>>,
    len: Cell<usize>,
}

/// A small part of a table. Whoever goes through all hints lets other tasks run between these.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Bucket(u16);

#[derive(Clone, Copy, PartialEq, Eq)]
struct Packed {
    /// The high bits of the key, and below them the position.
    key_and_position: u64,
    chain: KeyId,
}

impl HintTable {
    /// Some places of `key`, the latest first.
    pub(super) fn get(&self, key: Fingerprint) -> SmallVec<[Place; 1]> {
        let buckets = self.buckets.borrow();
        let hints = buckets.get(&Bucket::of(key)).map_or(&[][..], Vec::as_slice);
        let [first, others @ ..] = &hints[of_key(hints, key)] else { return SmallVec::new() };
        others.iter().rev().take(LATEST_PLACES).chain([first]).map(Packed::place).collect()
    }

    /// Returns whether it is new.
    pub(super) fn insert(&self, hint: Hint) -> bool {
        let mut buckets = self.buckets.borrow_mut();
        let hints = buckets.entry(Bucket::of(hint.key)).or_default();
        let known = of_key(hints, hint.key);
        if hints[known.clone()].contains(&Packed::of(hint)) {
            return false;
        }
        if hints.len() == hints.capacity() {
            hints.reserve_exact(headroom(hints.len()));
        }
        hints.insert(known.end, Packed::of(hint));
        self.len.update(|len| len + 1);
        true
    }

    /// Returns whether it was there.
    pub(super) fn remove(&self, hint: Hint) -> bool {
        let before = self.len();
        self.retain_in(Bucket::of(hint.key), |hints| of_key(hints, hint.key), |known| known != hint);
        self.len() < before
    }

    /// About `most` of the hints for the keys in `span`, from the bucket `first` on, and the bucket that comes next.
    pub(super) fn page(&self, span: (Slot, Slot), first: Bucket, most: usize) -> (Vec<Hint>, Option<Bucket>) {
        let (buckets, mut page) = (self.buckets.borrow(), Vec::new());
        for bucket in (first.0..1 << BUCKET_BITS).map(Bucket) {
            if page.len() >= most {
                return (page, Some(bucket));
            }
            let hints = buckets.get(&bucket).map_or(&[][..], Vec::as_slice);
            page.extend(hints[in_span(hints, span)].iter().map(|packed| packed.hint(bucket)));
        }
        (page, None)
    }

    pub(super) fn len(&self) -> usize {
        self.len.get()
    }

    /// Shows `keep` each hint for the keys in `span`, and drops those that it declines.
    pub(super) async fn retain(&self, span: (Slot, Slot), mut keep: impl FnMut(Hint) -> bool) {
        let (buckets, mut seen) = (Vec::from_iter(self.buckets.borrow().keys().copied()), 0);
        for bucket in buckets {
            seen += self.retain_in(bucket, |hints| in_span(hints, span), &mut keep);
            if seen >= MAX_BATCH {
                seen = 0;
                yield_now().await;
            }
        }
    }

    /// Returns how many it has looked at.
    fn retain_in(
        &self,
        bucket: Bucket,
        among: impl FnOnce(&[Packed]) -> Range<usize>,
        mut keep: impl FnMut(Hint) -> bool,
    ) -> usize {
        let mut buckets = self.buckets.borrow_mut();
        let Some(hints) = buckets.get_mut(&bucket) else { return 0 };
        let range = among(hints);
        let dropped = hints.extract_if(range.clone(), |packed| !keep(packed.hint(bucket))).count();
        self.len.update(|len| len - dropped);
        match hints.len() {
            0 => drop(buckets.remove(&bucket)),
            len if hints.capacity() > len + 2 * headroom(len) => hints.shrink_to(len + headroom(len)),
            _ => {}
        }
        range.len()
    }
}

impl Bucket {
    fn of(key: Fingerprint) -> Self {
        Self(((key.id().0 & POSITION_MASK) >> UNUSED_BITS) as u16)
    }
}

impl Packed {
    fn of(Hint { key, place }: Hint) -> Self {
        let position = u64::from(place.position) & POSITION_MASK;
        Self { key_and_position: key.id().0 & !POSITION_MASK | position, chain: place.chain }
    }

    fn key_bits(&self) -> u64 {
        self.key_and_position & !POSITION_MASK
    }

    fn place(&self) -> Place {
        Place { chain: self.chain, position: (self.key_and_position & POSITION_MASK) as u32 }
    }

    fn hint(&self, bucket: Bucket) -> Hint {
        let key = KeyId(self.key_bits() | u64::from(bucket.0) << UNUSED_BITS);
        Hint { key: Fingerprint::of(key), place: self.place() }
    }
}

fn of_key(hints: &[Packed], key: Fingerprint) -> Range<usize> {
    between(hints, key.id(), key.id())
}

fn in_span(hints: &[Packed], (first, last): (Slot, Slot)) -> Range<usize> {
    between(hints, KeyId::in_slot(first, 0), KeyId::in_slot(last, u32::MAX))
}

fn between(hints: &[Packed], first: KeyId, last: KeyId) -> Range<usize> {
    let start = hints.partition_point(|hint| hint.key_bits() < first.0 & !POSITION_MASK);
    start..start + hints[start..].iter().take_while(|hint| hint.key_bits() <= last.0).count()
}

fn headroom(len: usize) -> usize {
    (len / 8).max(4)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPAN: (Slot, Slot) = (Slot(1 << 30), Slot((1 << 31) - 1));

    fn hint(number: u32) -> Hint {
        let id = |number: u32| KeyId(u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        Hint { key: Fingerprint::of(id(number)), place: Place { chain: id(number / 10), position: number } }
    }

    fn table(len: u32) -> HintTable {
        let table = HintTable::default();
        assert!((0..len).all(|number| table.insert(hint(number))));
        table
    }

    fn is_in_span(hint: &Hint) -> bool {
        (SPAN.0..=SPAN.1).contains(&hint.key.slot())
    }

    #[test]
    fn a_hint_is_kept_once_until_it_is_removed_and_takes_under_twenty_bytes() {
        let table = table(150_000);
        assert!(!table.insert(hint(7)) && table.remove(hint(8)) && !table.remove(hint(8)));

        assert_eq!(table.len(), 149_999);
        assert_eq!([7, 8].map(|number| table.get(hint(number).key).to_vec()), [vec![hint(7).place], vec![]]);
        let room: usize = table.buckets.borrow().values().map(Vec::capacity).sum();
        assert!(room * size_of::<Packed>() < 20 * table.len(), "{room}");
    }

    #[test]
    fn a_key_of_many_chains_gives_its_first_place_and_its_latest() {
        let (table, key) = (table(20_000), hint(7).key);
        assert!([100, 200, 300, 400].into_iter().all(|number| table.insert(Hint { key, ..hint(number) })));
        assert_eq!(table.get(key)[..], [400, 300, 7].map(|number| hint(number).place));

        assert!([7, 400].into_iter().all(|number| table.remove(Hint { key, ..hint(number) })));
        assert_eq!(table.get(key)[..], [300, 200, 100].map(|number| hint(number).place));
    }

    #[test]
    fn pages_have_each_hint_of_their_keys_once() {
        let (table, mut next, mut hints) = (table(20_000), Some(Bucket::default()), Vec::new());
        while let Some(first) = next {
            let page;
            (page, next) = table.page(SPAN, first, 1000);
            assert!(page.len() < 1010);
            hints.extend(page);
        }

        hints.sort_unstable_by_key(|hint| hint.place.position);
        assert_eq!(hints, Vec::from_iter((0..20_000).map(hint).filter(is_in_span)));
    }

    #[tokio::test]
    async fn dropping_the_hints_of_a_shard_leaves_all_others() {
        let table = table(20_000);

        table.retain(SPAN, |_| false).await;

        assert!((0..20_000).map(hint).all(|hint| table.get(hint.key).is_empty() == is_in_span(&hint)));
    }
}
