//! An owner's hints: the place of each key that was put, in 16 bytes.
//!
//! There is a hint for each block, so their size counts. They lie in short sorted lists that grow by an eighth at a
//! time, since a hash table would be a third empty on average. Only 52 bits of a key are kept, its slot among them.

use foldhash::HashMap;
use tensorkeel_core::KeyId;

use super::message::Place;

const BUCKET_BITS: u32 = 12;
const INDEX_MASK: u64 = (1 << 24) - 1;

/// The hints of one namespace, in buckets by the low bits of their keys.
#[derive(Default)]
pub(super) struct HintTable {
    buckets: HashMap<Bucket, Vec<Hint>>,
    len: usize,
}

/// A small part of a table. Whoever goes through all hints lets other tasks run between these.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Bucket(u16);

#[derive(Clone, Copy)]
struct Hint {
    /// The high bits of the key, and below them the chunk's index.
    key_and_index: u64,
    chain: KeyId,
}

impl HintTable {
    pub(super) fn get(&self, key: KeyId) -> Option<Place> {
        let hints = self.buckets.get(&Bucket::of(key))?;
        Some(hints[search(hints, key).ok()?].place())
    }

    /// Replaces the hint that `key` has, if any.
    pub(super) fn insert(&mut self, key: KeyId, Place { chain, index }: Place) {
        let hint = Hint { key_and_index: key.0 & !INDEX_MASK | u64::from(index).min(INDEX_MASK), chain };
        let hints = self.buckets.entry(Bucket::of(key)).or_default();
        match search(hints, key) {
            Ok(at) => hints[at] = hint,
            Err(at) => {
                if hints.len() == hints.capacity() {
                    hints.reserve_exact(headroom(hints.len()));
                }
                hints.insert(at, hint);
                self.len += 1;
            }
        }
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
        hints.retain(|hint| keep(KeyId(hint.key_bits() | u64::from(bucket.0)), hint.place()));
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

    fn place(&self) -> Place {
        Place { chain: self.chain, index: (self.key_and_index & INDEX_MASK) as u32 }
    }
}

fn search(hints: &[Hint], key: KeyId) -> Result<usize, usize> {
    hints.binary_search_by_key(&(key.0 & !INDEX_MASK), Hint::key_bits)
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
    fn a_key_has_its_latest_place_and_takes_under_twenty_bytes() {
        let mut table = table(150_000);
        table.insert(key(7), place(99));

        assert_eq!(table.len(), 150_000);
        assert_eq!(
            [7, 8, 150_000].map(|number| table.get(key(number))),
            [Some(place(99)), Some(place(8)), None]
        );
        let bytes: usize = table.buckets.values().map(|hints| hints.capacity() * size_of::<Hint>()).sum();
        assert!(bytes < 20 * table.len(), "{bytes}");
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
        assert!((0..20_000).all(|number| taker.get(key(number)) == Some(place(number))));
    }
}
