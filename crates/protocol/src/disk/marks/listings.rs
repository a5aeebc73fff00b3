//! The owner's side of the marks.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{SessionId, ShardConfig, Stripe};

use super::{Ask, Changes, Fingerprint, Known, MAX_KNOWN, Mark, RecordKey, Reply, Span};
use crate::state::{Session, ShardTime};

/// A reply covers no more records.
const MAX_RECORDS: usize = 2 * MAX_KNOWN;
/// A reply ends with the record that brings it to this many chunks.
const MAX_CHUNKS: usize = 1 << 12;

/// What one state of a shard lists of each stripe. One pass over the state serves all holders that ask at about that time.
#[derive(Debug, Clone)]
pub struct Listings {
    span: Span,
    is_confirmed: bool,
    records: BTreeMap<RecordKey, Listing>,
    by_stripe: BTreeSet<(Stripe, RecordKey)>,
}

#[derive(Debug, Clone, Default)]
struct Listing {
    used: ShardTime,
    is_pinned: bool,
    chunks: Vec<(Stripe, Fingerprint)>,
}

impl Listings {
    /// For a state of `shard`. It `is_confirmed` if it has all that was committed when a census's holder last allowed.
    pub fn new(shard: &ShardConfig, is_confirmed: bool) -> Self {
        let span = Span::of_slots(shard.shard.0, shard.last);
        Self { span, is_confirmed, records: BTreeMap::new(), by_stripe: BTreeSet::new() }
    }

    /// Whether it serves a census.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Adds one of the state's records.
    pub fn add(&mut self, id: &SessionId, record: &Session) {
        let striped = record.chunks.iter().filter_map(|chunk| Some((chunk.stripe?, chunk.id.into())));
        let (key, mut chunks) = (RecordKey::of(id), Vec::with_capacity(record.chunks.len()));
        chunks.extend(striped);
        if chunks.is_empty() {
            return;
        }
        self.by_stripe.extend(chunks.chunk_by(|a: &(_, _), b| a.0 == b.0).map(|run| (run[0].0, key)));
        // Records that share a key count as one.
        let listing = self.records.entry(key).or_default();
        chunks.append(&mut listing.chunks);
        let is_pinned = listing.is_pinned || record.retention == Retention::Pinned;
        *listing = Listing { used: listing.used.max(record.used), is_pinned, chunks };
    }

    /// There is no reply if the ask is not within this shard. `stripes` are those of its question, and `now` is the shard's time.
    pub fn reply(&self, now: ShardTime, stripes: &[Stripe], Ask { span, known }: &Ask) -> Option<Reply> {
        if !(self.span.first <= span.first && span.first <= span.last && span.last <= self.span.last) {
            return None;
        }
        let of_stripe = |&stripe| self.by_stripe.range((stripe, span.first)..=(stripe, span.last));
        let keys = stripes.iter().flat_map(|it| of_stripe(it).take(MAX_RECORDS + 1)).map(|(_, key)| *key);
        let keys = BTreeSet::from_iter(keys);
        let changes = match known {
            Known::Sum(sum) => {
                let own = || keys.iter().map(|key| self.tag(*key, stripes)).fold(0, u64::wrapping_add);
                let none = Changes { last: span.last, marks: Vec::new(), gone: Vec::new() };
                (keys.len() <= MAX_RECORDS && own() == *sum).then_some(none)
            }
            Known::Each(known) => Some(self.changes(now, stripes, *span, &keys, known)),
        };
        Some(Reply { is_confirmed: self.is_confirmed, changes })
    }

    fn changes(
        &self,
        now: ShardTime,
        stripes: &[Stripe],
        span: Span,
        keys: &BTreeSet<RecordKey>,
        known: &[(RecordKey, u64)],
    ) -> Changes {
        let (mut last, mut marks, mut chunks) = (span.last, Vec::new(), 0);
        for (count, &record) in (1..).zip(keys) {
            let (listing, tag) = (&self.records[&record], self.tag(record, stripes));
            if known.binary_search(&(record, tag)).is_err() {
                let (idle, is_pinned) = (now.since(listing.used), listing.is_pinned);
                let mark = Mark { record, tag, idle, is_pinned, chunks: listing.of(stripes).collect() };
                chunks += mark.chunks.len();
                marks.push(mark);
            }
            if count == MAX_RECORDS || chunks >= MAX_CHUNKS {
                last = record;
                break;
            }
        }
        let gone = known.iter().map(|(key, _)| *key).filter(|key| *key <= last && !keys.contains(key));
        Changes { last, marks, gone: gone.collect() }
    }

    fn tag(&self, key: RecordKey, stripes: &[Stripe]) -> u64 {
        let listing = &self.records[&key];
        let words = [key.0, listing.used.0, listing.is_pinned.into()].into_iter();
        words.chain(listing.of(stripes).map(|chunk| chunk.0)).fold(0, mix)
    }
}

impl Listing {
    fn of(&self, stripes: &[Stripe]) -> impl Iterator<Item = Fingerprint> {
        self.chunks.iter().filter(|(stripe, _)| stripes.binary_search(stripe).is_ok()).map(|(_, it)| *it)
    }
}

/// Most of the words are hashes already.
fn mix(state: u64, word: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    (state ^ word).wrapping_mul(ODD).rotate_left(29)
}
