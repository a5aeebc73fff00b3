//! A map from keys to small values that keeps only four bytes of each key.
//!
//! So a lookup may give the values of other keys too, and the caller checks what it finds. The map is made of many
//! tables, so that growing one never holds the control thread for long.

use hashbrown::HashTable;
use tensorkeel_core::KeyId;

/// How many tables there are.
const TABLES: usize = 64;
/// A larger table is left to double once. The time to rebuild it goes by the square of the values that share a key.
const MAX_REBUILT_ENTRIES: usize = 1 << 13;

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
        let table = &mut self.0[table];
        let insert = |table: &mut HashTable<(u32, V)>, entry: (u32, V)| {
            table.insert_unique(spread(entry.0), entry, |(tag, _)| spread(*tag));
        };
        // Marks of removals may be what fills it. Left alone it would double, although it has no more keys than before.
        if table.len() == table.capacity() && table.len() <= MAX_REBUILT_ENTRIES {
            let worn = std::mem::replace(table, HashTable::with_capacity(table.len() + table.len() / 4 + 1));
            worn.into_iter().for_each(|entry| insert(table, entry));
        }
        insert(table, (tag, value));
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

#[cfg(test)]
mod tests {
    use tensorkeel_core::Namespace;

    use super::*;

    #[test]
    fn a_table_does_not_grow_while_as_many_keys_go_as_come() {
        const KEYS: u32 = 1300;
        let namespace = Namespace::new("model").unwrap();
        // All in the first table.
        let key = |number: u32| KeyId(KeyId::of(&namespace, &number.to_le_bytes()).0 >> u32::BITS);
        let mut map = KeyMap::default();
        (0..KEYS).for_each(|number| map.add(key(number), number));
        let settled = map.0[0].capacity();

        for number in 0..100_000 {
            map.remove(key(number), number);
            map.add(key(number + KEYS), number + KEYS);
        }

        assert!(map.0[0].capacity() <= settled, "{} after {settled}", map.0[0].capacity());
        assert!((100_000..100_000 + KEYS).all(|number| map.get(key(number)).any(|found| found == number)));
    }
}
