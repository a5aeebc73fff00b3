//! The owner's side of the marks.

use std::collections::BTreeMap;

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
    /// A checksum of what each record says of each stripe. A mark's tag is the sum over the holder's stripes.
    by_stripe: BTreeMap<(Stripe, RecordKey), u64>,
}

#[derive(Debug, Clone, Default)]
struct Listing {
    used: ShardTime,
    is_pinned: bool,
    chunks: Vec<(Stripe, Fingerprint)>,
    parts: Vec<(Stripe, Fingerprint)>,
}

impl Listings {
    /// For a state of `shard`. It `is_confirmed` if it has all that was committed when a census's holder last allowed.
    pub fn new(shard: &ShardConfig, is_confirmed: bool) -> Self {
        let span = Span::of_slots(shard.shard.0, shard.last);
        Self { span, is_confirmed, records: BTreeMap::new(), by_stripe: BTreeMap::new() }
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
        let is_pinned = record.retention == Retention::Pinned;
        let parts = record.chunks.iter().filter(|chunk| chunk.cut.is_part() && id.as_chain().is_none());
        let mut parts = Vec::from_iter(parts.filter_map(|chunk| Some((chunk.stripe?, chunk.id.into()))));
        let mut sum = [key.0, record.used.0, is_pinned.into()].into_iter().fold(0, mix);
        sum = parts.iter().map(|(_, chunk): &(_, Fingerprint)| chunk.0).fold(sum, mix);
        for run in chunks.chunk_by(|a: &(_, Fingerprint), b| a.0 == b.0) {
            sum = run.iter().map(|(_, chunk)| chunk.0).fold(sum, mix);
            let tag = self.by_stripe.entry((run[0].0, key)).or_default();
            *tag = tag.wrapping_add(sum);
        }
        // Records that share a key count as one.
        let listing = self.records.entry(key).or_default();
        chunks.append(&mut listing.chunks);
        parts.append(&mut listing.parts);
        let is_pinned = listing.is_pinned || is_pinned;
        *listing = Listing { used: listing.used.max(record.used), is_pinned, chunks, parts };
    }

    /// There is no reply if the ask is not within this shard. `stripes` are those of its question, and `now` is the shard's time.
    pub fn reply(&self, now: ShardTime, stripes: &[Stripe], Ask { span, known }: &Ask) -> Option<Reply> {
        if !(self.span.first <= span.first && span.first <= span.last && span.last <= self.span.last) {
            return None;
        }
        let of_stripe = |&stripe| self.by_stripe.range((stripe, span.first)..=(stripe, span.last));
        let mut tags = BTreeMap::<_, u64>::new();
        for ((_, key), part) in stripes.iter().flat_map(|it| of_stripe(it).take(MAX_RECORDS + 1)) {
            let tag = tags.entry(*key).or_default();
            *tag = tag.wrapping_add(*part);
        }
        let changes = match known {
            Known::Sum(sum) => {
                let own = || tags.values().copied().fold(0, u64::wrapping_add);
                let none = Changes { last: span.last, marks: Vec::new(), gone: Vec::new() };
                (tags.len() <= MAX_RECORDS && own() == *sum).then_some(none)
            }
            Known::Each(known) => Some(self.changes(now, stripes, *span, &tags, known)),
        };
        Some(Reply { is_confirmed: self.is_confirmed, changes })
    }

    fn changes(
        &self,
        now: ShardTime,
        stripes: &[Stripe],
        span: Span,
        tags: &BTreeMap<RecordKey, u64>,
        known: &[(RecordKey, u64)],
    ) -> Changes {
        let (mut last, mut marks, mut chunks) = (span.last, Vec::new(), 0);
        for (count, (&record, &tag)) in (1..).zip(tags) {
            if known.binary_search(&(record, tag)).is_err() {
                let listing = &self.records[&record];
                let (idle, is_pinned) = (now.since(listing.used), listing.is_pinned);
                let (all, parts) = (within(&listing.chunks, stripes), within(&listing.parts, stripes));
                let mark = Mark { record, tag, idle, is_pinned, chunks: all, parts };
                chunks += mark.chunks.len();
                marks.push(mark);
            }
            if count == MAX_RECORDS || chunks >= MAX_CHUNKS {
                last = record;
                break;
            }
        }
        let gone = known.iter().map(|(key, _)| *key).filter(|key| *key <= last && !tags.contains_key(key));
        Changes { last, marks, gone: gone.collect() }
    }
}

fn within(chunks: &[(Stripe, Fingerprint)], stripes: &[Stripe]) -> Vec<Fingerprint> {
    chunks.iter().filter(|(stripe, _)| stripes.binary_search(stripe).is_ok()).map(|(_, it)| *it).collect()
}

/// Most of the words are hashes already.
fn mix(state: u64, word: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    (state ^ word).wrapping_mul(ODD).rotate_left(29)
}
