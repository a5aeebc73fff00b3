//! The last entries of a large state. With them, a member of its group that is a moment behind needs no copy of it.
//!
//! All replicas of one configuration have applied a prefix of one log, so a number of entries names a state.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::transfers::Transfers;
use crate::state::{Entry, ShardState};

/// Several of the batches in which an owner sends entries to its second backup.
const MAX_ENTRIES: usize = 512;

/// Consecutive entries of one log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tail {
    /// How many come before them.
    after: u64,
    entries: VecDeque<Arc<Entry>>,
    /// Their size together, in chunks.
    size: usize,
}

impl Tail {
    /// No entries, at the end of `state`.
    pub(super) fn at(state: &ShardState) -> Self {
        Self { after: state.index(), ..Self::default() }
    }

    /// Notes the entry that `state` has just applied, if that is larger than [`Transfers::large_size`].
    pub(super) fn record(&mut self, entry: &Arc<Entry>, state: &ShardState, large_size: usize) {
        if state.size() <= large_size {
            return *self = Self::default();
        }
        if self.end().saturating_add(1) != state.index() {
            *self = Self { after: state.index() - 1, ..Self::default() };
        }
        self.entries.push_back(entry.clone());
        self.size = self.size.saturating_add(entry.size());
        while (self.entries.len() > MAX_ENTRIES || self.size > large_size)
            && let Some(oldest) = self.entries.pop_front()
        {
            (self.after, self.size) = (self.after + 1, self.size.saturating_sub(oldest.size()));
        }
    }

    /// What a replica with `has` entries lacks of `state`, if this has it all.
    pub(super) fn since(&self, has: u64, state: &ShardState) -> Option<Self> {
        if has >= state.index() {
            return Some(Self::at(state));
        }
        let known = has.checked_sub(self.after).filter(|_| self.end() == state.index())?;
        let entries: VecDeque<_> = self.entries.iter().skip(known as usize).cloned().collect();
        Some(Self { after: has, size: entries.iter().map(|entry| entry.size()).sum(), entries })
    }

    /// Applies those that `state` lacks, and notes them in its own `tail`. `None` if it lacks earlier ones too.
    pub(super) fn extend(
        &self,
        state: &mut ShardState,
        tail: &mut Self,
        transfers: &Transfers,
    ) -> Option<()> {
        for entry in self.entries.iter().skip(state.index().checked_sub(self.after)? as usize) {
            state.apply(entry, &mut |_, _| {});
            tail.record(entry, state, transfers.large_size());
        }
        Some(())
    }

    pub(super) fn end(&self) -> u64 {
        self.after.saturating_add(self.entries.len() as u64)
    }
}
