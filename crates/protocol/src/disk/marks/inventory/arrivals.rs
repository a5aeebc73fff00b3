//! The answers that have arrived, and that the mirror has yet to take in.
//!
//! That costs a few lookups for each chunk, and a restarted holder hears of millions. So it is done in slices, which to the
//! rules is as if the answers were late. Readers need not wait for it: a found fragment's label names a record, and that
//! record's mark confirms it as soon as it is here.

use std::collections::BTreeMap;

use super::{Age, CHUNKS_AT_ONCE, Fingerprint, Inventory, RecordKey};
use crate::Time;
use crate::disk::marks::{Changes, Mark};

/// A record costs about as much as this many chunks.
const RECORD_COST: usize = 2;

#[derive(Debug, Clone, Default)]
pub(super) struct Arrivals {
    /// Each with its last use.
    marks: BTreeMap<RecordKey, (Mark, Age)>,
    gone: Vec<RecordKey>,
}

impl Arrivals {
    pub(super) fn lists(&self, record: RecordKey, chunk: Fingerprint) -> bool {
        self.marks.get(&record).is_some_and(|(mark, _)| mark.chunks.contains(&chunk))
    }
}

impl Inventory {
    pub(in crate::disk::marks) fn receive(&mut self, now: Time, Changes { marks, gone, .. }: Changes) {
        for mark in marks {
            let used = self.age(now).before(mark.idle);
            self.arrivals.marks.insert(mark.record, (mark, used));
        }
        self.arrivals.gone.extend(gone);
    }

    /// Takes in a few records, each as a whole. Returns whether more may be left.
    pub(in crate::disk::marks) fn take_in(&mut self, now: Time) -> bool {
        let mut cost = 0;
        while cost < CHUNKS_AT_ONCE {
            let (key, dropped) = if let Some((key, (mark, used))) = self.arrivals.marks.pop_first() {
                cost += mark.chunks.len();
                (key, self.mark(mark, used))
            } else if let Some(key) = self.arrivals.gone.pop() {
                self.parts.mark(key, Vec::new());
                (key, self.mirror.unmark(key))
            } else {
                return false;
            };
            cost += RECORD_COST + dropped.len();
            self.doubt(now, key, dropped);
        }
        true
    }

    /// Returns the chunks that the record lists no more, with their last uses.
    fn mark(&mut self, mut mark: Mark, reported: Age) -> Vec<(Fingerprint, Age)> {
        self.parts.mark(mark.record, std::mem::take(&mut mark.parts));
        // What is listed already can be in doubt only by a claim.
        for chunk in &mark.chunks[self.mirror.unchanged(&mark)..] {
            if self.doubts.get(chunk).is_some_and(|it| it.is_found || !it.is_claimed()) {
                self.note_if_missed(*chunk);
                self.doubts.remove(chunk);
            }
        }
        let used = reported.max(self.recalled.remove(&mark.record).unwrap_or_default());
        self.mirror.mark(mark, used)
    }
}
