//! A map from keys to small values that keeps only four bytes of each key.
//!
//! So a lookup may give the values of other keys too, and the caller checks what it finds. The map is made of many
//! tables, so that growing one never holds the control thread for long.

use hashbrown::HashTable;
use tensorkeel_core::KeyId;

/// How many tables there are.
const TABLES: usize = 64;

/// Any number of values for each key.
pub(crate) struct KeyMap<V>(Box<[HashTable<(u32, V)>; TABLES]>);

impl<V> Default for KeyMap<V> {
    fn default() -> Self {
        Self(Box::new(std::array::from_fn(|_| HashTable::new())))
    }
}

impl<V: Copy + PartialEq> KeyMap<V> {
    pub(crate) fn get(&self, key: KeyId) -> impl Iterator<Item = V> {
        let (table, tag) = split(key);
        self.0[table].iter_hash(spread(tag)).filter(move |(own, _)| *own == tag).map(|(_, value)| *value)
    }

    /// Adds a value to those that `key` has.
    pub(crate) fn add(&mut self, key: KeyId, value: V) {
        let (table, tag) = split(key);
        self.0[table].insert_unique(spread(tag), (tag, value), |(tag, _)| spread(*tag));
    }

    pub(crate) fn remove(&mut self, key: KeyId, value: V) {
        let (table, tag) = split(key);
        if let Ok(entry) = self.0[table].find_entry(spread(tag), |entry| *entry == (tag, value)) {
            entry.remove();
        }
    }
}

fn split(key: KeyId) -> (usize, u32) {
    ((key.0 >> u32::BITS) as usize % TABLES, key.0 as u32)
}

/// A table takes bits from both ends of a hash.
fn spread(tag: u32) -> u64 {
    u64::from(tag) << u32::BITS | u64::from(tag)
}
