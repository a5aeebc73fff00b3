//! What a shard replicates, and how each log entry changes it.
//!
//! Applying an entry is deterministic and cannot fail: a command that is not allowed has a verdict that
//! says so. Only committed entries are ever applied, so everything in here is visible.

mod attachment;
mod command;
mod erasures;
mod frees;
mod keys;
mod known;
mod pieces;
mod receipts;
mod recovered;
mod session;
mod sessions;
mod shared_map;
mod stored;
mod usage;

use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{NodeId, SessionId, ShardConfig, Slot, Stamp};

pub use attachment::{Anchor, AttachedTo, Terms};
pub use command::{
    Change, Command, Entry, NewChain, Notice, Replacement, Reply, RequestId, Retaining, SessionOp, Verdict,
};
use erasures::Erasures;
use frees::Frees;
pub use keys::{Fingerprint, Hint, KEYS_PER_SAMPLE, Keys, Kind, Mark, Place, is_sampled};
pub use known::KnownChunks;
pub use pieces::Piece;
pub(crate) use pieces::Pieces;
use receipts::Receipts;
pub use recovered::RECOVERED_FOR;
pub use session::{Holder, Move, Origin, Session, prefix};
use sessions::Sessions;
pub(crate) use usage::lifetime;
pub use usage::{Seen, ShardTime, Usage, Uses};

/// The most sessions and chunks that a shard lists together. It bounds a handover, and a reply's list.
pub const MAX_ENTRIES: usize = 1 << 22;

/// The contents of one shard after some number of entries. A clone shares them, until either is changed.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardState {
    stamp: Stamp,
    /// That of the last [`Command::Fence`], or of the generation's beginning.
    fence: Stamp,
    /// That of the last entry.
    time: ShardTime,
    sessions: Sessions,
    keys: Keys,
    receipts: Receipts,
    frees: Frees,
    erasures: Erasures,
}

impl ShardState {
    /// The state with which a generation begins.
    pub fn empty(generation: u32) -> Self {
        Self {
            stamp: Stamp { generation, index: 0 },
            fence: Stamp { generation, index: 0 },
            time: ShardTime::default(),
            sessions: Sessions::default(),
            keys: Keys::default(),
            receipts: Receipts::default(),
            frees: Frees::default(),
            erasures: Erasures::default(),
        }
    }

    /// How many entries have been applied.
    pub fn index(&self) -> u64 {
        self.stamp.index
    }

    /// How many names are listed.
    pub fn entries(&self) -> usize {
        self.sessions.len()
    }

    /// Every session.
    pub fn sessions(&self) -> impl Iterator<Item = (&SessionId, &Arc<Session>)> {
        self.sessions.iter()
    }

    /// Those of [`Self::sessions`] that follow `after`.
    pub fn sessions_after(
        &self,
        after: Option<SessionId>,
    ) -> impl Iterator<Item = (&SessionId, &Arc<Session>)> {
        self.sessions.iter_from(after.map_or(Bound::Unbounded, Bound::Excluded))
    }

    /// The latest life of each node that it may list as a home or a holder. It takes no pass over the sessions.
    pub(crate) fn processes(&self) -> impl Iterator<Item = NodeId> {
        self.receipts.processes()
    }

    /// Frees a little of a state that is no longer needed. Returns whether there was anything left.
    pub(crate) fn discard_some(&mut self) -> bool {
        self.sessions.drop_leaf() || self.keys.drop_leaf()
    }

    /// One session.
    pub fn session(&self, id: &SessionId) -> Option<&Arc<Session>> {
        self.sessions.get(id)
    }

    /// The keys by which its records are found.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// The position of its last entry.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// The time of its last entry.
    pub fn time(&self) -> ShardTime {
        self.time
    }

    /// The slot in which `command` may end a session or take blocks from one, if it is applied next.
    pub(crate) fn removal_by(&self, command: &Command) -> Option<Slot> {
        let (Command::Session(id, op) | Command::Keyed(id, op, _)) = command else { return None };
        let removes = match op {
            // Without a record it still ends the name's recovered list, and what was put for it.
            SessionOp::Free(None) => self.sessions.get(id).is_none(),
            SessionOp::Append { at, truncate: true, .. } => {
                self.sessions.get(id).is_some_and(|record| *at < record.len)
            }
            SessionOp::Expire(seen) => seen.may_have_blocks(),
            _ => op.frees(),
        };
        let ends_recovered_list =
            || op.begins_list() && !id.is_reserved() && self.sessions.get(&id.recovered()).is_some();
        (removes || ends_recovered_list()).then(|| id.slot())
    }

    /// Applies the next entry. What holders should hear of it goes to `notify`.
    pub fn apply(&mut self, entry: &Entry, notify: &mut dyn FnMut(NodeId, Notice)) -> Reply {
        if entry.command.writing_tenant().is_some_and(|tenant| entry.followed < self.erasures.last_of(tenant))
        {
            return self.apply(&Entry { command: entry.command.cancellation(), ..*entry }, notify);
        }
        self.stamp.index += 1;
        self.time = self.time.max(entry.at);
        self.frees.expire(self.time);
        let verdict = if entry.command.is_read() {
            self.receipts.note_reader(entry);
            self.execute(entry, notify)
        } else if let Some(earlier) = self.receipts.find(entry) {
            earlier
        } else {
            let verdict = self.execute(entry, notify);
            self.receipts.record(entry, verdict);
            verdict
        };
        let session = match &entry.command {
            Command::Session(id, SessionOp::OpenKnowing(known)) => {
                self.sessions.get(id).map(|it| known.omit_from(it))
            }
            Command::Session(id, op) | Command::Keyed(id, op, _) if op.lists(verdict) => {
                self.sessions.get(id).cloned()
            }
            Command::Cancel(Some(id)) => self.sessions.get(id).cloned(),
            _ => None,
        };
        Reply { verdict, as_of: self.stamp, session }
    }

    fn execute(&mut self, entry: &Entry, notify: &mut dyn FnMut(NodeId, Notice)) -> Verdict {
        let verdict = self.change_records(entry, notify);
        if verdict == Verdict::Applied {
            self.change_keys(&entry.command);
        }
        verdict
    }

    /// Brings the keys in line with the record that `command` has changed.
    fn change_keys(&mut self, command: &Command) {
        let (id, op, marks) = match command {
            Command::Session(id, op) => (id, op, &[][..]),
            Command::Keyed(id, op, marks) => (id, op, &marks[..]),
            _ => return,
        };
        match (self.sessions.get(id), op) {
            (None, _) => self.keys.truncate(id, 0),
            (Some(record), SessionOp::Append { at, chunks, .. }) => {
                self.keys.write(id, record, *at, chunks, marks)
            }
            // A repeat only opens the record.
            (Some(record), _) if record.incarnation == self.stamp => {
                self.keys.write(id, record, 0, op.chunks(), marks);
                if let SessionOp::CreateChain(new) = op
                    && let Some(marks) = self.marks_taken_over(new)
                {
                    self.keys.add(id.record_key(), &marks);
                }
            }
            _ => {}
        }
    }

    /// The marks that a branch's chunks have in its session, at their new positions. Only those lead into a merged chunk.
    fn marks_taken_over(&self, new: &NewChain) -> Option<Vec<Mark>> {
        let session = &new.attached_to.as_ref().filter(|_| new.listed_in.is_some())?.session;
        let listed = &self.sessions.get(session)?.chunks;
        let index = listed.windows(new.chunks.len().max(1)).rposition(|it| it == new.chunks)?;
        let [start, len] =
            [&listed[..index], &new.chunks].map(|all| all.iter().map(|it| it.blocks).sum::<u32>());
        let moved = |mark: &Mark| {
            Some(Mark { position: mark.position.checked_sub(start).filter(|it| *it < len)?, ..*mark })
        };
        Some(self.keys.marks_of(session).iter().filter_map(moved).collect())
    }

    /// Frees a record that no request has named.
    fn remove(&mut self, id: &SessionId, notify: &mut dyn FnMut(NodeId, Notice)) {
        self.sessions.remove(self.stamp, id, notify);
        self.keys.truncate(id, 0);
    }

    fn change_records(&mut self, entry: &Entry, notify: &mut dyn FnMut(NodeId, Notice)) -> Verdict {
        match &entry.command {
            Command::Session(id, SessionOp::Keeps(terms)) => self.keeps(id, *terms),
            Command::Session(id, SessionOp::OpenKnowing(_))
                if self.sessions.get(id).is_none() && self.frees.has(id.hash_key()) =>
            {
                Verdict::Missing
            }
            Command::Session(id, op) | Command::Keyed(id, op, _) => {
                if let SessionOp::CreateChain(new) = op
                    && let Some(refusal) = self.refusal_of(id, new)
                {
                    return refusal;
                }
                let len = self.sessions.get(id).map_or(0, |record| record.len);
                let verdict =
                    self.sessions.apply((self.stamp, self.time), entry.from, id, op, self.room(), notify);
                // A session that has no record yet may have chains too, and its open may be on the way.
                let is_freed = op.frees() && matches!(verdict, Verdict::Applied | Verdict::Missing);
                if is_freed && !id.is_reserved() {
                    self.frees.insert((self.stamp, self.time), id);
                }
                if (is_freed || verdict == Verdict::Applied && op.begins_list()) && !id.is_reserved() {
                    self.remove(&id.recovered(), notify);
                }
                match *op {
                    _ if id.is_reserved() => {}
                    _ if is_freed => self.remove_attached(id, 0, notify),
                    // A first append may adopt only a part of a recovered list.
                    SessionOp::Append { at, .. } if verdict == Verdict::Applied && (at < len || at == 0) => {
                        self.remove_attached(id, at, notify)
                    }
                    _ => {}
                }
                verdict
            }
            Command::Cancel(_) => Verdict::Cancelled,
            Command::Flush => Verdict::Applied,
            Command::Erase(tenant, version) => {
                self.erasures.insert(tenant.as_str(), *version);
                Verdict::Applied
            }
            Command::Used(uses) => {
                uses.iter().for_each(|(id, usage)| self.sessions.note_usage(self.time, id, *usage));
                Verdict::Applied
            }
            Command::Forget(nodes) => {
                nodes.iter().for_each(|node| self.receipts.forget(*node));
                Verdict::Applied
            }
            Command::Fence => {
                self.fence = self.stamp;
                Verdict::Applied
            }
        }
    }

    /// How many more entries it may list.
    pub(crate) fn room(&self) -> usize {
        MAX_ENTRIES.saturating_sub(self.entries().saturating_add(self.sessions.chunks()))
    }

    /// Why the chain `id` must not be created, if so.
    fn refusal_of(&self, id: &SessionId, new: &NewChain) -> Option<Verdict> {
        if new.since.is_some_and(|since| since < self.fence) {
            return Some(Verdict::Frozen);
        }
        let to = new.attached_to.as_ref().filter(|to| !to.is_stray(id))?;
        if new.listed_in.is_some_and(|epoch| self.session(&to.session).is_none_or(|it| it.epoch != epoch)) {
            return Some(Verdict::Superseded);
        }
        Some(self.keeps(&to.session, to.terms)).filter(|verdict| *verdict != Verdict::Applied)
    }

    /// The part that belongs to `config`. Both halves of a split keep all receipts, so that a retry is
    /// recognised wherever it ends up.
    pub fn part_for(&self, config: &ShardConfig) -> Self {
        let mut sessions = self.sessions.clone();
        sessions.retain(|id| config.covers(id.slot()));
        Self {
            keys: self.keys.part_for(config),
            stamp: self.stamp,
            fence: self.fence,
            time: self.time,
            sessions,
            receipts: self.receipts.clone(),
            frees: self.frees.clone(),
            erasures: self.erasures.clone(),
        }
    }
}

#[cfg(test)]
mod tests;
