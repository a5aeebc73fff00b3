//! An ordered map whose clones share its leaves. Neither a clone nor the first change after one passes over its entries.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::Bound;
use std::sync::Arc;

use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const MAX_LEAF: usize = 1024;

/// It compares, hashes and travels as its entries do, however they are spread over leaves.
#[derive(Debug, Clone)]
pub(super) struct SharedMap<K, V> {
    /// In the order of their keys. None is empty.
    leaves: Vec<Arc<BTreeMap<K, V>>>,
    len: usize,
}

impl<K: Ord + Clone, V: Clone> SharedMap<K, V> {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn get(&self, key: &K) -> Option<&V> {
        self.leaves.get(self.leaf_of(key))?.get(key)
    }

    pub(super) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let at = self.leaf_of(key);
        Arc::make_mut(self.leaves.get_mut(at)?).get_mut(key)
    }

    pub(super) fn insert(&mut self, key: K, value: V) {
        let at = self.leaf_of(&key);
        if self.leaves.is_empty() {
            self.leaves.push(Arc::default());
        }
        let leaf = Arc::make_mut(&mut self.leaves[at]);
        self.len += usize::from(leaf.insert(key, value).is_none());
        if leaf.len() > MAX_LEAF {
            let middle = leaf.keys().nth(MAX_LEAF / 2).expect("it is longer than that").clone();
            let upper = leaf.split_off(&middle);
            self.leaves.insert(at + 1, Arc::new(upper));
        }
    }

    pub(super) fn remove(&mut self, key: &K) {
        let at = self.leaf_of(key);
        let Some(leaf) = self.leaves.get_mut(at).map(Arc::make_mut) else { return };
        self.len -= usize::from(leaf.remove(key).is_some());
        if leaf.is_empty() {
            self.leaves.remove(at);
        }
    }

    /// Drops the last leaf. Returns whether there was one.
    pub(super) fn drop_leaf(&mut self) -> bool {
        self.leaves.pop().map(|leaf| self.len -= leaf.len()).is_some()
    }

    pub(super) fn iter_from(&self, from: Bound<K>) -> impl Iterator<Item = (&K, &V)> {
        let first = match &from {
            Bound::Included(key) | Bound::Excluded(key) => self.leaf_of(key),
            Bound::Unbounded => 0,
        };
        self.leaves[first..].iter().flat_map(move |leaf| leaf.range((from.clone(), Bound::Unbounded)))
    }

    /// Its entries, less some that `other` has too.
    pub(super) fn unshared_with(&self, other: &Self) -> impl Iterator<Item = (&K, &V)> {
        let is_shared = |leaf: &Arc<BTreeMap<K, V>>| {
            let theirs = leaf.keys().next().and_then(|first| other.leaves.get(other.leaf_of(first)));
            theirs.is_some_and(|theirs| Arc::ptr_eq(leaf, theirs))
        };
        self.leaves.iter().filter(move |leaf| !is_shared(leaf)).flat_map(|leaf| leaf.iter())
    }

    fn leaf_of(&self, key: &K) -> usize {
        let later = self.leaves.get(1..).unwrap_or_default();
        later.partition_point(|leaf| leaf.first_key_value().is_some_and(|(first, _)| first <= key))
    }
}

impl<K, V> SharedMap<K, V> {
    pub(super) fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.leaves.iter().flat_map(|leaf| leaf.iter())
    }
}

impl<K, V> Default for SharedMap<K, V> {
    fn default() -> Self {
        Self { leaves: Vec::new(), len: 0 }
    }
}

impl<K: Ord + Clone, V: Clone> FromIterator<(K, V)> for SharedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(key, value)| map.insert(key, value));
        map
    }
}

impl<K: PartialEq, V: PartialEq> PartialEq for SharedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.iter().eq(other.iter())
    }
}

impl<K: Eq, V: Eq> Eq for SharedMap<K, V> {}

impl<K: Hash, V: Hash> Hash for SharedMap<K, V> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len.hash(state);
        self.iter().for_each(|entry| entry.hash(state));
    }
}

impl<K: Serialize, V: Serialize> Serialize for SharedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K: Deserialize<'de> + Ord + Clone, V: Deserialize<'de> + Clone> Deserialize<'de>
    for SharedMap<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(BTreeMap::deserialize(deserializer)?.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_what_a_plain_map_does_and_a_change_copies_one_leaf() {
        let (mut map, mut plain) = (SharedMap::default(), BTreeMap::new());
        for step in 0..40_000_u64 {
            let key = step * 7919 % 10_007;
            if step % 5 == 0 || (step > 25_000 && key < 4000) {
                map.remove(&key);
                plain.remove(&key);
            } else {
                map.insert(key, step);
                plain.insert(key, step);
            }
            assert_eq!((map.get(&(step % 10_007)), map.len()), (plain.get(&(step % 10_007)), plain.len()));
        }
        for key in (0..11_000).step_by(97) {
            assert!(map.iter_from(Bound::Excluded(key)).eq(plain.range(key + 1..)));
        }
        assert_eq!(map, plain.into_iter().collect());

        let before = map.clone();
        map.insert(9000, 0);

        let copied = before.leaves.iter().filter(|leaf| Arc::strong_count(leaf) == 1).count();
        assert!(copied == 1 && before.leaves.len() > 3 && before != map);
    }
}
