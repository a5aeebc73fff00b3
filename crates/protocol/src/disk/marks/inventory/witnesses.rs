//! What a holder's fragments are kept for, in the order in which repairs go through them.

use std::collections::BTreeSet;
use std::ops::Bound::{self, Excluded, Unbounded};

use tensorkeel_core::ChunkId;

use super::{Age, CHUNKS_AT_ONCE, Doubt, Fingerprint, Inventory, RecordKey, Stored};

/// What some fragments are kept for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Witness(Grounds);

#[derive(Debug, Clone, PartialEq, Eq)]
enum Grounds {
    Record(RecordKey),
    Chunks(Vec<Fingerprint>),
    Chunk(Fingerprint, RecordKey),
}

/// All of one holder's: pinned records first, then the latest, and then the chunks that no mark lists.
#[derive(Debug, Default)]
pub struct Witnesses {
    records: BTreeSet<(bool, Age, RecordKey)>,
    unlisted: Vec<Witness>,
    last_record: Option<RecordKey>,
    last_doubt: Option<Fingerprint>,
}

impl Witnesses {
    /// Takes in a few more. Returns whether to call it again.
    pub fn gather(&mut self, inventory: &Inventory) -> bool {
        let mut counts = [0, 0];
        for (&key, record) in inventory.mirror.records.range(after(self.last_record)).take(CHUNKS_AT_ONCE) {
            self.records.insert((record.is_pinned, record.used, key));
            (self.last_record, counts[0]) = (Some(key), counts[0] + 1);
        }
        let mut unlisted = Vec::new();
        for (&chunk, _) in inventory.doubts.range(after(self.last_doubt)).take(CHUNKS_AT_ONCE) {
            unlisted.extend((!inventory.mirror.lists(chunk)).then_some(chunk));
            (self.last_doubt, counts[1]) = (Some(chunk), counts[1] + 1);
        }
        self.unlisted.extend((!unlisted.is_empty()).then_some(Witness(Grounds::Chunks(unlisted))));
        counts.contains(&CHUNKS_AT_ONCE)
    }

    /// Those that have been gathered.
    pub fn in_order(self) -> impl Iterator<Item = Witness> {
        self.records.into_iter().rev().map(|(.., key)| Witness(Grounds::Record(key))).chain(self.unlisted)
    }
}

impl Witness {
    /// One chunk, which `record` has listed.
    pub fn of(chunk: ChunkId, record: RecordKey) -> Self {
        Self(Grounds::Chunk(chunk.into(), record))
    }
}

impl Inventory {
    /// The next few chunks after those of `last`, whatever they are kept for.
    ///
    /// Chunks pass from record to record, so a walk through the [`Witnesses`] can miss some. This one cannot.
    pub fn witness_after(&self, last: Option<&Witness>) -> Option<Witness> {
        let last = match last {
            Some(Witness(Grounds::Chunks(chunks))) => chunks.last().copied(),
            _ => None,
        };
        let ids =
            self.fragments.range((last.map_or(Unbounded, |it| Excluded(it.first_fragment())), Unbounded));
        let chunks = ids.map(|(id, _)| Fingerprint::from(id.chunk)).filter(|&chunk| Some(chunk) != last);
        let chunks = Vec::from_iter(chunks.take(CHUNKS_AT_ONCE));
        (!chunks.is_empty()).then_some(Witness(Grounds::Chunks(chunks)))
    }

    /// The fragments that are kept for `witness`, once for each stripe and with a record that lists it. None is about to be erased.
    pub fn kept_for(&self, Witness(grounds): &Witness) -> Vec<(Stored, RecordKey)> {
        let chunks: Vec<_> = match grounds {
            Grounds::Record(key) => {
                let record = self.mirror.records.get(key);
                record.iter().flat_map(|record| &record.chunks).map(|chunk| (*chunk, *key)).collect()
            }
            Grounds::Chunks(chunks) => {
                let alive = |chunk: &Fingerprint| match self.doubts.get(chunk) {
                    Some(doubt) => (!doubt.is_missed()).then_some((*chunk, doubt.witness)),
                    // A mark has named it meanwhile. Any record serves, since a census asks all shards.
                    None => Some((*chunk, RecordKey::default())),
                };
                chunks.iter().filter_map(alive).collect()
            }
            Grounds::Chunk(chunk, _) if self.doubts.get(chunk).is_some_and(Doubt::is_missed) => Vec::new(),
            Grounds::Chunk(chunk, key) => vec![(*chunk, *key)],
        };
        let fragments =
            |(chunk, key)| self.of_fingerprint(chunk).map(move |(id, it)| (self.stored(*id, it), key));
        let for_each_stripe = |(stored, key): (Stored, _)| {
            self.stripes_of(stored.id).map(move |stripe| (Stored { stripe, ..stored.clone() }, key))
        };
        let chunks = chunks.into_iter().filter(|(chunk, _)| !self.parts.is_overdue(*chunk));
        chunks.flat_map(fragments).flat_map(for_each_stripe).collect()
    }
}

fn after<T>(last: Option<T>) -> (Bound<T>, Bound<T>) {
    (last.map_or(Unbounded, Excluded), Unbounded)
}
