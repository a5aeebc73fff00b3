//! Erases the chunks of which records list only parts, if those are not replaced in time.
//!
//! A part is normally copied to a chunk of its own within seconds. That needs the chunk's bytes and room for them. Without
//! either, its other blocks would stay for ever, although they were cut off. A miss is better than that.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Census, Inventory};
use crate::Time;
use crate::disk::marks::pace::MAX_PERIOD;
use crate::disk::marks::{Fingerprint, RecordKey, Span};

/// With a round before it and one after, the blocks leave within three minutes of the cut.
const PATIENCE: Duration = MAX_PERIOD.saturating_mul(2);

/// What the marks say of parts.
#[derive(Debug, Clone, Default)]
pub(super) struct Parts {
    of_records: BTreeMap<RecordKey, Vec<Fingerprint>>,
    /// The chunks that no record lists whole, and since when.
    bare: BTreeMap<Fingerprint, Time>,
    swept: Time,
}

impl Parts {
    /// Takes the place of what was known of `record`.
    pub(super) fn mark(&mut self, record: RecordKey, parts: Vec<Fingerprint>) {
        match parts.is_empty() {
            true => self.of_records.remove(&record),
            false => self.of_records.insert(record, parts),
        };
    }

    /// Whether other holders may be erasing `chunk`, since they have seen its part sooner. A repair would undo that.
    pub(super) fn is_overdue(&self, chunk: Fingerprint) -> bool {
        self.bare.get(&chunk).is_some_and(|since| self.swept.since(*since) >= PATIENCE / 3)
    }
}

impl Inventory {
    /// Call it after each round.
    pub(in crate::disk::marks) fn sweep_parts(&mut self, now: Time, round: Census) {
        let mut listers = BTreeMap::<_, Vec<_>>::new();
        for (record, parts) in &self.parts.of_records {
            parts.iter().for_each(|chunk| listers.entry(*chunk).or_default().push(*record));
        }
        let before = std::mem::take(&mut self.parts.bare);
        self.parts.swept = now;
        for (chunk, records) in listers {
            // While a shard is silent, no part can be replaced in it.
            if self.mirror.listed(chunk).is_none_or(|it| it.records as usize > records.len())
                || records.iter().any(|it| round.is_silent(Span::of(*it)))
            {
                continue;
            }
            let since = before.get(&chunk).copied().unwrap_or(now);
            self.parts.bare.insert(chunk, since);
            // A claim may be that of a record which lists it whole, and has no mark yet.
            let is_claimed = self.doubts.get(&chunk).is_some_and(|it| !records.contains(&it.witness));
            if now.since(since) >= PATIENCE && !is_claimed {
                self.release(chunk);
            }
        }
    }
}
