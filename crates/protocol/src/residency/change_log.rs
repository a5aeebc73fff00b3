//! Which entries have changed their tier, for those who follow what the node holds.
//!
//! It keeps only the latest change of each entry, so it is no larger than the table, and a slow follower misses
//! nothing. It begins with one change for every entry that there is, which it need not store.

use std::collections::BTreeMap;

/// Changes by position. Entries are known by their numbers.
pub(super) struct ChangeLog {
    /// The positions at which it began, one for each entry in order.
    initial: std::ops::Range<u64>,
    end: u64,
    changes: BTreeMap<u64, u32>,
    latest: BTreeMap<u32, u64>,
}

impl ChangeLog {
    pub(super) fn new(start: u64, entries: usize) -> Self {
        let end = start + entries as u64;
        Self { initial: start..end, end, changes: BTreeMap::new(), latest: BTreeMap::new() }
    }

    pub(super) fn start(&self) -> u64 {
        self.initial.start
    }

    pub(super) fn end(&self) -> u64 {
        self.end
    }

    #[cold]
    pub(super) fn note(&mut self, entry: u32) {
        if let Some(earlier) = self.latest.insert(entry, self.end) {
            self.changes.remove(&earlier);
        }
        self.changes.insert(self.end, entry);
        self.end += 1;
    }

    /// The changes from `position` on, which is not before its start.
    pub(super) fn since(&self, position: u64) -> impl Iterator<Item = (u64, u32)> {
        let initial = (position..self.initial.end).map(|at| (at, (at - self.initial.start) as u32));
        initial.chain(self.changes.range(position..).map(|(at, entry)| (*at, *entry)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_lists_every_entry_at_first_and_then_only_the_latest_change_of_each() {
        let mut log = ChangeLog::new(10, 2);
        (0..1000).for_each(|round| log.note(round % 2 * 5));

        assert_eq!(Vec::from_iter(log.since(log.start())), [(10, 0), (11, 1), (1010, 0), (1011, 5)]);
        assert_eq!(Vec::from_iter(log.since(1011)), [(1011, 5)]);
        assert_eq!(log.since(log.end()).count(), 0);
    }
}
