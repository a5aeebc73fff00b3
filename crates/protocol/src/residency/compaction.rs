//! Moves unpinned entries, a step at a time, so that small holes join into one that a reservation fits.

use super::table::{Payload, Table};
use crate::Time;

/// One step copies this much, or visits this many entries.
const STEP_BYTES: u64 = 4 << 20;
const STEP_ENTRIES: usize = 1024;
/// With less than this fraction of the memory free, sweeps are long and gain next to nothing.
const WORTH_DIVISOR: u64 = 64;

/// A sweep over the entries, which goes on where it stopped.
pub(super) struct Compaction {
    worth_bytes: u64,
    position: usize,
    has_copied: bool,
    /// When a whole sweep had moved nothing, unless something has been freed since.
    exhausted: Option<Time>,
}

impl Compaction {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        Self { worth_bytes: capacity_bytes / WORTH_DIVISOR, position: 0, has_copied: false, exhausted: None }
    }

    /// Whether it may make room for `bytes` that were asked for at `since`.
    ///
    /// An earlier sweep says nothing about that, since what was pinned then may be free to move now.
    pub(super) fn may_help(&self, since: Time, bytes: u64, free_bytes: u64) -> bool {
        free_bytes >= bytes.max(self.worth_bytes) && self.exhausted.is_none_or(|ended| ended < since)
    }

    pub(super) fn memory_was_freed(&mut self) {
        self.exhausted = None;
    }

    pub(super) fn step<P: Payload, T>(&mut self, now: Time, table: &mut Table<P, T>) {
        let mut copied_bytes = 0;
        for _ in 0..STEP_ENTRIES {
            let Some(bytes) = table.compact(self.position) else {
                self.exhausted = (!self.has_copied).then_some(now);
                (self.position, self.has_copied) = (0, false);
                return;
            };
            (self.position, self.has_copied) = (self.position + 1, self.has_copied || bytes > 0);
            copied_bytes += bytes;
            if copied_bytes >= STEP_BYTES {
                return;
            }
        }
    }
}
