//! A set of keys, as shards make them up.

use std::ops::RangeInclusive;

use tensorkeel_core::KeyId;

/// Ranges that do not overlap, in order.
#[derive(Default)]
pub(super) struct KeyRanges(Vec<RangeInclusive<KeyId>>);

impl KeyRanges {
    pub(super) fn add(&mut self, keys: RangeInclusive<KeyId>) {
        let first = self.0.partition_point(|known| known.end() < keys.start());
        let end = self.0.partition_point(|known| known.start() <= keys.end());
        let join = |one: RangeInclusive<KeyId>, other: RangeInclusive<KeyId>| {
            *one.start().min(other.start())..=*one.end().max(other.end())
        };
        let joined = self.0.drain(first..end).fold(keys, join);
        self.0.insert(first, joined);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn contains(&self, key: KeyId) -> bool {
        self.0.get(self.0.partition_point(|keys| *keys.end() < key)).is_some_and(|keys| keys.contains(&key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_overlap_are_joined_and_lose_no_key() {
        let mut ranges = KeyRanges::default();
        for (first, last) in [(20, 22), (2, 3), (10, 12), (14, 15), (11, 14), (21, 21), (0, 2)] {
            ranges.add(KeyId(first)..=KeyId(last));
        }

        let keys = Vec::from_iter((0..30).filter(|key| ranges.contains(KeyId(*key))));
        assert_eq!((ranges.0.len(), keys), (3, Vec::from_iter((0..=3).chain(10..=15).chain(20..=22))));
    }
}
