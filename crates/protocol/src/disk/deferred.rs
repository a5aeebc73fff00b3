//! When a hybrid model's state is written.
//!
//! Each turn replaces the state at its session's end, so a state is written only when memory would otherwise evict it.
//! A crash before then loses it. Now and then one is therefore kept as a [*milestone*](is_milestone).

use std::collections::BTreeMap;
use std::ops::Range;

use tensorkeel_core::SessionId;

use super::Queued;

/// Unwritten states take at most one part in this many of a node's memory.
const SHARE_DIVISOR: u64 = 8;
/// The blocks between two milestones take this many times the size of a state.
const MILESTONE_FACTOR: u64 = 16;

/// The states that wait in memory, the oldest first. Bytes appear only as a handle `B`.
#[derive(Debug, Clone)]
pub struct Deferred<B> {
    memory_bytes: u64,
    bytes: u64,
    last_number: u64,
    /// Each with how much memory had evicted when it came.
    by_number: BTreeMap<u64, (u64, Queued<B>)>,
    numbers: BTreeMap<SessionId, Vec<u64>>,
}

/// Whether a state of `state_bytes` is to outlast its replacement. Its session has gained the bytes `added` since the last.
pub fn is_milestone(state_bytes: u64, added: Range<u64>) -> bool {
    let stretch = |bytes: u64| bytes.checked_div(state_bytes * MILESTONE_FACTOR);
    stretch(added.end) > stretch(added.start)
}

impl<B> Deferred<B> {
    /// For a node with this much memory.
    pub fn new(memory_bytes: u64) -> Self {
        Self { memory_bytes, bytes: 0, last_number: 0, by_number: BTreeMap::new(), numbers: BTreeMap::new() }
    }

    /// Whether none waits.
    pub fn is_empty(&self) -> bool {
        self.by_number.is_empty()
    }

    /// Adds a chunk of state. Memory has `evicted_bytes` in all so far.
    pub fn push(&mut self, evicted_bytes: u64, state: Queued<B>) {
        self.last_number += 1;
        self.bytes += u64::from(state.chunk.bytes);
        self.numbers.entry(state.reference.session.clone()).or_default().push(self.last_number);
        self.by_number.insert(self.last_number, (evicted_bytes, state));
    }

    /// Takes those of `session` that are `wanted`.
    pub fn take_if(&mut self, session: &SessionId, wanted: impl Fn(&Queued<B>) -> bool) -> Vec<Queued<B>> {
        let Some(numbers) = self.numbers.get_mut(session) else { return Vec::new() };
        let taken = Vec::from_iter(numbers.extract_if(.., |number| wanted(&self.by_number[number].1)));
        if numbers.is_empty() {
            self.numbers.remove(session);
        }
        let taken = taken.iter().filter_map(|number| self.by_number.remove(number)).map(|(_, state)| state);
        taken.inspect(|state| self.bytes -= u64::from(state.chunk.bytes)).collect()
    }

    /// Takes those beyond their share of memory, and those that have seen all of it evicted: their sessions have gone.
    pub fn take_due(&mut self, evicted_bytes: u64) -> Vec<Queued<B>> {
        let mut due = Vec::new();
        while let Some((_, (before, oldest))) = self.by_number.first_key_value()
            && (self.bytes > self.memory_bytes / SHARE_DIVISOR || evicted_bytes - before >= self.memory_bytes)
        {
            due.extend(self.take_if(&oldest.reference.session.clone(), |_| true));
        }
        due
    }
}
