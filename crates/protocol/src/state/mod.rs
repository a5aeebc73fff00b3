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
mod links;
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
use tensorkeel_core::{KeyId, Namespace, NodeId, SessionId, ShardConfig, Slot, Stamp};

pub use attachment::{Anchor, AttachedTo, Ending, PutFor, ended_until};
pub use command::{
    Branching, Change, Command, Entry, Notice, Replacement, Reply, RequestId, Retaining, SessionOp, Verdict,
};
use erasures::Erasures;
use frees::Frees;
pub use keys::{ChunkKeys, Fingerprint, Hint, Keys, Place};
pub use known::KnownChunks;
pub use links::{Link, LinkOp, Links};
pub use pieces::Piece;
pub(crate) use pieces::Pieces;
use receipts::Receipts;
pub use recovered::RECOVERED_FOR;
pub use session::{Holder, Move, Origin, Session, prefix};
use sessions::Sessions;
pub(crate) use usage::lifetime;
pub use usage::{Seen, ShardTime, Usage, Uses};

use crate::Safeguard;

/// The most sessions, chunks and links that a shard lists together. It bounds a handover, and a reply's list.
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
    links: Links,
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
            links: Links::default(),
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
        self.sessions.len() + self.links.len()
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
        self.sessions.drop_leaf() || self.keys.drop_leaf() || self.links.drop_leaf()
    }

    /// One session.
    pub fn session(&self, id: &SessionId) -> Option<&Arc<Session>> {
        self.sessions.get(id)
    }

    /// The keys of its chains.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// The links of its keys.
    pub fn links(&self) -> &Links {
        &self.links
    }

    /// The chain that has the put which began at `key`, or is about to have it.
    pub fn chain_of(&self, namespace: &Namespace, key: KeyId) -> Option<KeyId> {
        let named = || self.sessions.get(&SessionId::chain(namespace, key)).map(|_| key);
        self.links.get(namespace, key).map(|link| link.chain).or_else(named)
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
            Command::Cancel(Some(id)) | Command::Branch(id, ..) => self.sessions.get(id).cloned(),
            _ => None,
        };
        let link = match &entry.command {
            Command::Session(id, op) | Command::Keyed(id, op, _) if op.creates() => self.link_at(id),
            Command::Branch(id, ..) => self.link_at(id),
            Command::Link(namespace, LinkOp::Claim(key, _)) => self.links.get(namespace, *key),
            _ => None,
        };
        // A session that was lost or never opened may have chains too, and a free is repeated until they have gone.
        let attached = match (&entry.command, verdict) {
            // A repeat may find the name in use again. The reply shows that session, so its chains can be told apart.
            (Command::Session(id, SessionOp::Free(_)), Verdict::Applied | Verdict::Missing)
                if id.as_chain().is_none() =>
            {
                self.links.in_slot(id.slot())
            }
            (Command::Session(id, SessionOp::Expire(_)), Verdict::Applied)
                if id.as_chain().is_none() && self.sessions.get(id).is_none() =>
            {
                self.links.in_slot(id.slot())
            }
            (Command::Session(id, SessionOp::Free(None)), _) if id.as_chain().is_none() => {
                self.links.in_slot(id.slot())
            }
            _ => Vec::new(),
        };
        Reply { verdict, as_of: self.stamp, session, link, attached }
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
        let (id, op, keys) = match command {
            Command::Session(id, op) => (id, Some(op), None),
            Command::Keyed(id, op, keys) => (id, Some(op), Some(keys)),
            Command::Branch(id, .., keys) | Command::Describe(id, keys) => (id, None, Some(keys)),
            _ => return,
        };
        let Some(chain) = id.as_chain() else { return };
        let Some(record) = self.sessions.get(id) else { return self.keys.truncate(chain, 0) };
        if let Some(SessionOp::Append { at, .. }) = op {
            self.keys.truncate(chain, *at);
        }
        keys.into_iter().for_each(|keys| self.keys.describe(chain, record, keys));
    }

    fn change_records(&mut self, entry: &Entry, notify: &mut dyn FnMut(NodeId, Notice)) -> Verdict {
        match &entry.command {
            Command::Session(id, SessionOp::Create(_) | SessionOp::CreateAttached(..))
            | Command::Keyed(id, SessionOp::Create(_) | SessionOp::CreateAttached(..), _)
            | Command::Branch(id, ..)
                if self.link_at(id).is_some() && Safeguard::LinkExcludesChain.is_on() =>
            {
                Verdict::Conflict
            }
            Command::Session(id, SessionOp::Keeps { bound_at, put_after, .. })
                if attachment::binding(*bound_at, self.stamp).is_none()
                    && self.frees.may_have_freed(id, *put_after) =>
            {
                Verdict::Conflict
            }
            Command::Session(id, SessionOp::OpenKnowing(_))
                if self.sessions.get(id).is_none() && self.frees.has(id) =>
            {
                Verdict::Missing
            }
            Command::Session(id, op) | Command::Keyed(id, op, _) => {
                let verdict =
                    self.sessions.apply((self.stamp, self.time), entry.from, id, op, self.room(), notify);
                // A session that has no record yet may have chains too, and its open may be on the way.
                let is_freed = op.frees() && matches!(verdict, Verdict::Applied | Verdict::Missing);
                if is_freed && !id.is_reserved() {
                    self.frees.insert((self.stamp, self.time), id);
                }
                if (is_freed || verdict == Verdict::Applied && op.begins_list()) && !id.is_reserved() {
                    self.sessions.remove(self.stamp, &id.recovered(), notify);
                }
                verdict
            }
            Command::Link(namespace, LinkOp::Claim(key, link)) => match self.chain_of(namespace, *key) {
                Some(_) if !self.links.get(namespace, *key).is_some_and(|old| link.supersedes(old)) => {
                    Verdict::Conflict
                }
                None if self.room() == 0 => Verdict::Full,
                _ => {
                    self.links.insert(namespace, *key, *link);
                    Verdict::Applied
                }
            },
            Command::Link(namespace, LinkOp::Remove(links)) => {
                links.iter().for_each(|(key, link)| self.links.remove(namespace, *key, *link));
                Verdict::Applied
            }
            Command::Cancel(_) => Verdict::Cancelled,
            Command::Describe(..) | Command::Flush => Verdict::Applied,
            Command::Erase(tenant, version) => {
                self.erasures.insert(tenant.as_str(), *version);
                Verdict::Applied
            }
            Command::Branch(.., branching, _) if branching.since < self.fence => Verdict::Superseded,
            Command::Branch(id, chunks, branching, _) => {
                let (op, is_new) = (SessionOp::Create(chunks.clone()), self.sessions.get(id).is_none());
                let verdict =
                    self.sessions.apply((self.stamp, self.time), entry.from, id, &op, self.room(), notify);
                if is_new {
                    self.sessions.set_origin(id, branching.origin);
                }
                verdict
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

    /// The link of the key after which a chain is named.
    fn link_at(&self, chain: &SessionId) -> Option<Link> {
        self.links.get(&chain.namespace, chain.as_chain()?)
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
            links: self.links.part_for(config),
            receipts: self.receipts.clone(),
            frees: self.frees.clone(),
            erasures: self.erasures.clone(),
        }
    }
}

#[cfg(test)]
mod tests;
