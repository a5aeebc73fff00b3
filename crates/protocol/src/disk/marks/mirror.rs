//! A holder's copy of the marks, and what they say of each chunk.
//!
//! It has every chunk that is listed with one of the holder's stripes, whether or not a fragment of it is here. So it
//! does not matter whether a fragment or its mark comes first.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::{Age, Fingerprint, Mark, RecordKey};
use crate::Safeguard;

/// The maps are trees, because a hash table of millions would stall its caller when it grows.
#[derive(Debug, Clone, Default)]
pub(super) struct Mirror {
    pub(super) records: BTreeMap<RecordKey, Record>,
    /// The chunks that one record lists once. They have its use and its pin, so a record that grows leaves them alone.
    single: BTreeMap<Fingerprint, RecordKey>,
    /// The others, each with the XOR of its records' keys. That names the last to remain.
    shared: BTreeMap<Fingerprint, (Listed, u64)>,
}

#[derive(Debug, Clone, Default)]
pub(super) struct Record {
    pub(super) tag: u64,
    pub(super) used: Age,
    pub(super) is_pinned: bool,
    pub(super) chunks: Box<[Fingerprint]>,
}

/// A chunk that records list.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Listed {
    pub(super) records: u32,
    /// How many of them are pinned.
    pub(super) pins: u32,
    /// The latest use of any of them, as of its last mark. It is forgotten with the record that made it.
    pub(super) used: Age,
}

impl Mirror {
    pub(super) fn lists(&self, chunk: Fingerprint) -> bool {
        self.single.contains_key(&chunk) || self.shared.contains_key(&chunk)
    }

    pub(super) fn listed(&self, chunk: Fingerprint) -> Option<Listed> {
        match self.single.get(&chunk) {
            Some(key) => self.records.get(key).map(Record::as_only_lister),
            None => self.shared.get(&chunk).map(|(listed, _)| *listed),
        }
    }

    /// How many of the first chunks of `mark` the record's last mark has listed in the same way.
    pub(super) fn unchanged(&self, mark: &Mark) -> usize {
        let before = self.records.get(&mark.record).filter(|it| it.is_pinned == mark.is_pinned);
        before.map_or(0, |it| it.chunks.iter().zip(&mark.chunks).take_while(|(a, b)| a == b).count())
    }

    /// Takes the place of the record's last mark. Returns the chunks that it lists no more, with their last uses.
    pub(super) fn mark(&mut self, mark: Mark, used: Age) -> Vec<(Fingerprint, Age)> {
        let same = self.unchanged(&mark);
        let Mark { record: key, tag, is_pinned, chunks, .. } = mark;
        let record = self.records.entry(key).or_default();
        let used = used.max(record.used);
        let before = std::mem::replace(record, Record { tag, used, is_pinned, chunks: chunks.into() });
        let dropped = self.release(key, &before, same);
        let (old, new) = self.records[&key].chunks.split_at(same);
        for chunk in old {
            self.shared.entry(*chunk).and_modify(|(listed, _)| listed.used = listed.used.max(used));
        }
        for &chunk in new {
            let (listed, keys) = match self.shared.entry(chunk) {
                Entry::Occupied(shared) => shared.into_mut(),
                Entry::Vacant(shared) => {
                    let Some(other) = self.single.insert(chunk, key) else { continue };
                    self.single.remove(&chunk);
                    shared.insert((self.records[&other].as_only_lister(), other.0))
                }
            };
            let (records, pins) = (listed.records + 1, listed.pins + u32::from(is_pinned));
            (*listed, *keys) = (Listed { records, pins, used: listed.used.max(used) }, *keys ^ key.0);
        }
        dropped
    }

    /// The same for a record that is gone.
    pub(super) fn unmark(&mut self, key: RecordKey) -> Vec<(Fingerprint, Age)> {
        self.records.remove(&key).map(|record| self.release(key, &record, 0)).unwrap_or_default()
    }

    fn release(&mut self, key: RecordKey, record: &Record, from: usize) -> Vec<(Fingerprint, Age)> {
        let release = |&chunk: &Fingerprint| {
            let Entry::Occupied(mut entry) = self.shared.entry(chunk) else {
                return self.single.remove(&chunk).map(|_| (chunk, record.used));
            };
            let (listed, keys) = entry.get_mut();
            listed.records -= 1;
            listed.pins = listed.pins.saturating_sub(record.is_pinned.into());
            *keys ^= key.0;
            let used = listed.used.max(record.used);
            if !Safeguard::CountListers.is_on() {
                entry.remove();
            } else if listed.records == 1 {
                self.single.insert(chunk, RecordKey(entry.remove().1));
            } else if listed.used <= record.used {
                listed.used = Age::default();
            }
            Some((chunk, used))
        };
        record.chunks[from..].iter().filter_map(release).collect()
    }
}

impl Record {
    fn as_only_lister(&self) -> Listed {
        Listed { records: 1, pins: self.is_pinned.into(), used: self.used }
    }
}
