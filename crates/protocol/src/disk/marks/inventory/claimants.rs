//! The records whose claims a later claim of the same chunk has replaced before any census had checked them.
//!
//! A busy prompt has a thousand forks a second. So a chunk keeps only one span of its claimants for each shard.

use std::collections::BTreeMap;

use super::{Census, Fingerprint, RecordKey, Span};
use crate::Time;

#[derive(Debug, Clone, Default)]
pub(super) struct Claimants {
    /// Where each shard began at the last round. If that is out of date, a chunk waits for more shards and never for fewer.
    pub(super) shards: Vec<RecordKey>,
    /// Each span with its latest claim, by its shard.
    of_chunk: BTreeMap<Fingerprint, BTreeMap<RecordKey, (Span, Time)>>,
}

impl Claimants {
    /// Some record in `span` may have listed `chunk` `at` that time.
    pub(super) fn add(&mut self, chunk: Fingerprint, span: Span, at: Time) {
        let before = &self.shards[..self.shards.partition_point(|first| *first <= span.first)];
        let shard = before.last().copied().unwrap_or(span.first);
        let (all, latest) = self.of_chunk.entry(chunk).or_default().entry(shard).or_insert((span, at));
        *all = Span { first: all.first.min(span.first), last: all.last.max(span.last) };
        *latest = at.max(*latest);
    }

    /// Forgets the claimants of `chunk` that `census` has checked. Returns whether the shard of any other was silent.
    pub(super) fn check(&mut self, chunk: Fingerprint, census: Census) -> bool {
        let Some(spans) = self.of_chunk.get_mut(&chunk) else { return false };
        spans.retain(|_, (span, at)| *at >= census.as_of || census.is_silent(*span));
        let is_silent = spans.values().any(|(span, _)| census.is_silent(*span));
        if spans.is_empty() {
            self.forget(chunk);
        }
        is_silent
    }

    pub(super) fn forget(&mut self, chunk: Fingerprint) {
        self.of_chunk.remove(&chunk);
    }
}
