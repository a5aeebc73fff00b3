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
    chunks: BTreeMap<Fingerprint, Listed>,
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
    pub(super) fn listed(&self, chunk: Fingerprint) -> Option<Listed> {
        self.chunks.get(&chunk).copied()
    }

    /// Takes the place of the record's last mark. Returns the chunks that it lists no more, with their last uses.
    pub(super) fn mark(&mut self, mark: Mark, used: Age) -> Vec<(Fingerprint, Age)> {
        let Mark { record: key, tag, is_pinned, chunks, .. } = mark;
        let before = self.records.remove(&key).unwrap_or_default();
        let record = Record { tag, used: used.max(before.used), is_pinned, chunks: chunks.into() };
        let same = before.chunks.iter().zip(&record.chunks).take_while(|(a, b)| a == b).count();
        let same = if before.is_pinned == is_pinned { same } else { 0 };
        for (index, chunk) in record.chunks.iter().enumerate() {
            let listed = self.chunks.entry(*chunk).or_default();
            listed.used = listed.used.max(record.used);
            listed.records += u32::from(index >= same);
            listed.pins += u32::from(index >= same && is_pinned);
        }
        self.records.insert(key, record);
        self.release(&before, same)
    }

    /// The same for a record that is gone.
    pub(super) fn unmark(&mut self, key: RecordKey) -> Vec<(Fingerprint, Age)> {
        self.records.remove(&key).map(|record| self.release(&record, 0)).unwrap_or_default()
    }

    fn release(&mut self, record: &Record, from: usize) -> Vec<(Fingerprint, Age)> {
        let release = |chunk: &Fingerprint| {
            let Entry::Occupied(mut entry) = self.chunks.entry(*chunk) else { return None };
            let listed = entry.get_mut();
            listed.records -= 1;
            listed.pins = listed.pins.saturating_sub(record.is_pinned.into());
            let used = listed.used.max(record.used);
            if listed.records == 0 || !Safeguard::CountListers.is_on() {
                entry.remove();
            } else if listed.used <= record.used {
                listed.used = Age::default();
            }
            Some((*chunk, used))
        };
        record.chunks[from..].iter().filter_map(release).collect()
    }
}
