//! An owner's hints, in 16 bytes each.
//!
//! There is a hint for each chunk and more, so their size counts. They lie in short sorted lists that grow by an eighth at a
//! time, since a hash table would be a third empty on average.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{KeyId, Slot};
use tensorkeel_protocol::state::{Fingerprint, Hint, Kind, Place};
use tokio::task::yield_now;

use super::key_index::MAX_BATCH;

/// A fingerprint leaves out so many low bits of its key's id. The next ones choose its bucket.
const UNUSED_BITS: u32 = 16;
const BUCKET_BITS: u32 = 12;
/// So these are free for the kind and the position.
const LOW_MASK: u64 = (1 << (UNUSED_BITS + BUCKET_BITS)) - 1;
/// The hint of a block beyond a record's first 67 million has a wrong position, which costs a miss.
const POSITION_BITS: u32 = UNUSED_BITS + BUCKET_BITS - 2;
const POSITION_MASK: u64 = (1 << POSITION_BITS) - 1;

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
    /// The high bits of the key, then the kind, then the position. A bucket is sorted by the first two.
    bits: u64,
    record: KeyId,
}

impl HintTable {
    /// So many of the `latest` places of a kind that `key` has, and then its first.
    pub(super) fn get(&self, key: Fingerprint, kind: Kind, latest: usize) -> Vec<Place> {
        let buckets = self.buckets.borrow();
        let hints = buckets.get(&Bucket::of(key)).map_or(&[][..], Vec::as_slice);
        let [first, others @ ..] = &hints[of_key(hints, key, kind)] else { return Default::default() };
        others.iter().rev().take(latest).chain([first]).map(Packed::place).collect()
    }

    /// Returns whether it is new.
    pub(super) fn insert(&self, hint: Hint) -> bool {
        let mut buckets = self.buckets.borrow_mut();
        let hints = buckets.entry(Bucket::of(hint.key)).or_default();
        let known = of_key(hints, hint.key, hint.place.kind);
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
        self.retain_in(
            Bucket::of(hint.key),
            |hints| of_key(hints, hint.key, hint.place.kind),
            |known| known != hint,
        );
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
        Self(((key.id().0 & LOW_MASK) >> UNUSED_BITS) as u16)
    }
}

impl Packed {
    fn of(Hint { key, place }: Hint) -> Self {
        Self {
            bits: order(key.id(), place.kind) | u64::from(place.position) & POSITION_MASK,
            record: place.record,
        }
    }

    fn place(&self) -> Place {
        let kind = Kind::ALL[((self.bits & LOW_MASK) >> POSITION_BITS) as usize];
        Place { record: self.record, kind, position: (self.bits & POSITION_MASK) as u32 }
    }

    fn hint(&self, bucket: Bucket) -> Hint {
        let key = KeyId(self.bits & !LOW_MASK | u64::from(bucket.0) << UNUSED_BITS);
        Hint { key: Fingerprint::of(key), place: self.place() }
    }
}

fn order(key: KeyId, kind: Kind) -> u64 {
    key.0 & !LOW_MASK | (kind as u64) << POSITION_BITS
}

fn of_key(hints: &[Packed], key: Fingerprint, kind: Kind) -> Range<usize> {
    between(hints, order(key.id(), kind), order(key.id(), kind) | POSITION_MASK)
}

fn in_span(hints: &[Packed], (first, last): (Slot, Slot)) -> Range<usize> {
    between(hints, KeyId::in_slot(first, 0).0, KeyId::in_slot(last, u32::MAX).0)
}

fn between(hints: &[Packed], first: u64, last: u64) -> Range<usize> {
    let start = hints.partition_point(|hint| hint.bits < first);
    start..start + hints[start..].partition_point(|hint| hint.bits <= last)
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
        Hint {
            key: Fingerprint::of(id(number)),
            place: Place { record: id(number / 10), kind: Kind::Chain, position: number },
        }
    }

    fn table(len: u32) -> HintTable {
        let table = HintTable::default();
        assert!((0..len).all(|number| table.insert(hint(number))));
        table
    }

    fn places(table: &HintTable, key: Fingerprint) -> Vec<Place> {
        table.get(key, Kind::Chain, 2)
    }

    fn is_in_span(hint: &Hint) -> bool {
        (SPAN.0..=SPAN.1).contains(&hint.key.slot())
    }

    #[test]
    fn a_hint_is_kept_once_until_it_is_removed_and_takes_under_twenty_bytes() {
        let table = table(150_000);
        assert!(!table.insert(hint(7)) && table.remove(hint(8)) && !table.remove(hint(8)));

        assert_eq!(table.len(), 149_999);
        assert_eq!([7, 8].map(|number| places(&table, hint(number).key)), [vec![hint(7).place], vec![]]);
        let room: usize = table.buckets.borrow().values().map(Vec::capacity).sum();
        assert!(room * size_of::<Packed>() < 20 * table.len(), "{room}");
    }

    #[test]
    fn a_key_of_many_chains_gives_its_first_place_and_its_latest() {
        let (table, key) = (table(20_000), hint(7).key);
        assert!([100, 200, 300, 400].into_iter().all(|number| table.insert(Hint { key, ..hint(number) })));
        let session = Place { kind: Kind::Session, ..hint(500).place };
        assert!(table.insert(Hint { key, place: session }));
        assert_eq!(table.get(key, Kind::Session, 2), [session]);
        assert_eq!(places(&table, key), [400, 300, 7].map(|number| hint(number).place));

        assert!([7, 400].into_iter().all(|number| table.remove(Hint { key, ..hint(number) })));
        assert_eq!(places(&table, key), [300, 200, 100].map(|number| hint(number).place));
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

        assert!((0..20_000).map(hint).all(|hint| places(&table, hint.key).is_empty() == is_in_span(&hint)));
    }
}
