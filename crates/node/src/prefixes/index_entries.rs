//! Makes the named sessions on this node findable by their keys, at a cost for each session and not for each block.
//!
//! Two of a session's keys are *index entries*: its first, and the first that it did not inherit. For each index entry
//! this node leaves a hint with the owner of that key, once however many sessions share it. A searcher who
//! follows the hint asks this node, which compares all of the keys with its own manifests.
//!
//! A lookup names only a few nodes. When the owner says that an index entry is crowded, the session's next keys become
//! index entries too, until one is rare enough to lead here. Every node of the entry does so, also those that it names. So
//! a search that goes beyond a common prefix finds its sessions at the first key after that, and need not ask the others.
//!
//! A context may be forked onto every host. So through what it has inherited, a session steps from chunk to chunk.
//! It steps through the keys of the last crowded one too, unless the lookup of that one's last key names other nodes, who do.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use tensorkeel_core::{KeyId, NodeId, SessionId, ShardConfig};

use super::manifests::Manifests;
use super::message::Question;
use super::peers::Peers;
use crate::directory::Directory;
use crate::sessions::LocalCopy;

/// How many more keys become index entries when the last is crowded.
const STEP: usize = 8;
/// How long an append waits for its hints to arrive. They are no part of its commit.
const SETTLE_TIMEOUT: Duration = Duration::from_millis(50);
/// How many steps it waits for.
const MAX_AWAITED_STEPS: usize = 32;
/// The tables shrink once they have room for this many times their sessions, unless they are small.
const MAX_SPARSENESS: usize = 8;
const MIN_ROOM: usize = 8;

/// The index entries of the copies on this node.
pub(super) struct IndexEntries {
    directory: Rc<Directory>,
    peers: Rc<Peers>,
    manifests: Rc<Manifests>,
    inner: RefCell<Inner>,
}

#[derive(Default)]
struct Inner {
    sessions: HashMap<SessionId, Indexed>,
    /// The copies that begin with each key, spares included.
    heads: HashMap<KeyId, HashSet<SessionId>>,
    announced: BTreeMap<KeyId, IndexEntry>,
    /// Keys that have become index entries, or ceased to, since the owners were last told.
    news: Vec<(KeyId, bool)>,
}

#[derive(Default)]
struct Indexed {
    head: Option<KeyId>,
    /// Its index entries before `base`, the head first.
    inherited: Vec<KeyId>,
    /// Those need no further ones.
    has_all_inherited: bool,
    /// The position of the first of `own`.
    base: u32,
    own: Vec<KeyId>,
    /// Owners that have been sent a hint which may not have arrived.
    told: Vec<NodeId>,
}

#[derive(Default)]
struct IndexEntry {
    uses: u32,
    is_crowded: bool,
    /// A lookup names only others.
    is_left_out: bool,
}

impl IndexEntries {
    pub(super) fn new(directory: Rc<Directory>, peers: Rc<Peers>, manifests: Rc<Manifests>) -> Self {
        Self { directory, peers, manifests, inner: RefCell::default() }
    }

    /// Brings the index entries of a session in line with its copy. For most turns there is nothing to do.
    pub(super) fn update(&self, id: &SessionId, copy: Option<LocalCopy>) {
        if id.as_chain().is_some() {
            return;
        }
        let inner = &mut *self.inner.borrow_mut();
        let (id, mut indexed) =
            inner.sessions.remove_entry(id).unwrap_or_else(|| (id.clone(), Indexed::default()));
        inner.follow(&id, &mut indexed, copy, &self.manifests);
        let told = self.announce(inner.news.drain(..));
        // A fork is found by way of its parent, which takes longer than its own hint needs to arrive.
        if indexed.base == 0 && !told.is_empty() {
            indexed.told = told;
        }
        if indexed.head.is_some() || !indexed.own.is_empty() {
            inner.sessions.insert(id, indexed);
        } else if inner.sessions.capacity() > MAX_SPARSENESS * inner.sessions.len().max(MIN_ROOM) {
            // Sessions that come and go can make a table double, although there are never more of them.
            let room = 2 * inner.sessions.len().max(MIN_ROOM);
            inner.sessions.shrink_to(room);
            inner.heads.shrink_to(room);
        }
    }

    /// Returns once the hints for a new session have arrived, so that it is found as soon as it is acknowledged.
    pub(super) async fn settle(&self, id: &SessionId) {
        for _ in 0..MAX_AWAITED_STEPS {
            let told =
                self.inner.borrow_mut().sessions.get_mut(id).map(|indexed| std::mem::take(&mut indexed.told));
            let Some(told) = told.filter(|told| !told.is_empty()) else { return };
            // A link keeps its order, so any word of crowding has been acted on when the answer comes.
            join_all(told.into_iter().map(|owner| self.peers.ask(owner, Question::Ping, SETTLE_TIMEOUT)))
                .await;
        }
    }

    /// Notes that these index entries are crowded, and which leave this node out. Gives the sessions that need other ones.
    pub(super) fn crowded(&self, keys: &[(KeyId, bool)]) -> Vec<SessionId> {
        let Inner { sessions, announced, .. } = &mut *self.inner.borrow_mut();
        let news = |&(key, is_left_out): &(KeyId, bool)| {
            let entry =
                announced.get_mut(&key).filter(|it| !it.is_crowded || it.is_left_out != is_left_out)?;
            (entry.is_crowded, entry.is_left_out) = (true, is_left_out);
            Some(key)
        };
        let keys: HashSet<_> = keys.iter().filter_map(news).collect();
        if keys.is_empty() {
            return Vec::new();
        }
        let stuck = sessions.iter_mut().filter_map(|(id, indexed)| {
            indexed.has_all_inherited &= !indexed.inherited.iter().any(|key| keys.contains(key));
            let is_stuck =
                !indexed.has_all_inherited || indexed.own.last().is_some_and(|key| keys.contains(key));
            is_stuck.then(|| id.clone())
        });
        stuck.collect()
    }

    /// The shard's owner may have none of this node's hints.
    pub(super) fn announce_again(&self, shard: &ShardConfig) {
        self.announce(self.inner.borrow().announced.range(KeyId::all_in(shard)).map(|(key, _)| (*key, true)));
    }

    /// How many copies begin with `key`.
    pub(super) fn count_from(&self, key: KeyId) -> usize {
        self.inner.borrow().heads.get(&key).map_or(0, HashSet::len)
    }

    /// The copies that begin with `key`.
    pub(super) fn sessions_from(&self, key: KeyId) -> Vec<SessionId> {
        self.inner.borrow().heads.get(&key).into_iter().flatten().cloned().collect()
    }

    /// Sends one message for each shard. Gives the owners that were sent a new index entry.
    fn announce(&self, news: impl Iterator<Item = (KeyId, bool)>) -> Vec<NodeId> {
        let mut by_shard: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (key, is_entry) in news {
            if let Some(shard) = self.directory.machine().topology().shard_at(key.slot()) {
                by_shard.entry((shard.owner, shard.token.epoch)).or_default().push((key, is_entry));
            }
        }
        let mut told = Vec::new();
        for ((owner, epoch), keys) in by_shard {
            told.extend(keys.iter().any(|(_, is_entry)| *is_entry).then_some(owner));
            self.peers.tell(owner, Question::IndexEntries { epoch, keys });
        }
        told
    }
}

impl Inner {
    fn follow(
        &mut self,
        id: &SessionId,
        indexed: &mut Indexed,
        copy: Option<LocalCopy>,
        manifests: &Manifests,
    ) {
        let keys_from = |copy: Option<LocalCopy<'_>>, position: usize, most: usize| -> Vec<KeyId> {
            let parts = copy.into_iter().flat_map(|copy| copy.parts_from(position as u32));
            let keys = parts.flat_map(|(chunk, blocks)| {
                blocks.map(move |block| KeyId::of(&id.namespace, chunk.key(block as usize)))
            });
            let mut keys = Vec::from_iter(keys.take(most));
            if keys.is_empty()
                && let Some((chunk, block)) = copy.and_then(|copy| copy.on_disk_at(position as u32))
            {
                let all = manifests.keys(chunk.id);
                let known = all.as_deref().unwrap_or(std::slice::from_ref(&chunk.first_key));
                let rest = known.iter().take(chunk.blocks as usize).skip(block as usize);
                keys.extend(rest.take(most).map(|key| key.within(&id.namespace)));
            }
            keys
        };
        let want_manifest = |position| {
            let hidden = copy.and_then(|copy| copy.on_disk_at(position));
            hidden.into_iter().for_each(|(chunk, _)| manifests.want_for_index(id, chunk));
        };
        let head = keys_from(copy, 0, 1).pop();
        self.set_head(id, indexed, head);

        let copy = copy.filter(|copy| !copy.is_spare());
        let base = copy.map_or(0, LocalCopy::inherited);
        if !indexed.has_all_inherited
            || base != indexed.base
            || indexed.inherited.first() != head.as_ref().filter(|_| base > 0)
        {
            let before = std::mem::take(&mut indexed.inherited);
            let key_at = |position| keys_from(copy, position as usize, 1).pop();
            let unknown = head
                .and(copy)
                .and_then(|copy| self.index_inherited(id, copy, key_at, &mut indexed.inherited));
            unknown.into_iter().for_each(want_manifest);
            indexed.has_all_inherited = unknown.is_none();
            before.into_iter().for_each(|key| self.release(key));
        }
        // A key stands for all that precedes it, so only the last needs checking. On disk, only a chunk's first shows.
        let stands = |own: &[KeyId]| {
            let position = base + own.len() as u32 - 1;
            let hidden =
                copy.and_then(|copy| copy.on_disk_at(position)).map_or(0, |(_, block)| block as usize);
            let shown = (own.len() - 1).saturating_sub(hidden);
            keys_from(copy, base as usize + shown, 1) == [own[shown]]
        };
        while let Some(&last) = indexed.own.last()
            && (base != indexed.base || !stands(&indexed.own))
        {
            self.release(last);
            indexed.own.pop();
        }
        indexed.base = base;
        while indexed.own.last().is_none_or(|last| self.announced[last].is_crowded) {
            let more = keys_from(
                copy,
                base as usize + indexed.own.len(),
                if indexed.own.is_empty() { 1 } else { STEP },
            );
            if more.is_empty() {
                want_manifest(base + indexed.own.len() as u32);
                break;
            }
            more.iter().for_each(|key| _ = self.acquire(*key));
            indexed.own.extend(more);
        }
    }

    /// Adds to `entries` the first keys of inherited chunks until one is rare, and likewise the keys of the last crowded
    /// chunk. Returns the position of a key that it needed and does not know.
    fn index_inherited(
        &mut self,
        id: &SessionId,
        copy: LocalCopy,
        key_at: impl Fn(u32) -> Option<KeyId>,
        entries: &mut Vec<KeyId>,
    ) -> Option<u32> {
        let mut is_rare = |key| !self.acquire(*entries.push_mut(key));
        let mut crowded = 0..0;
        for (chunk, _) in copy.chunks() {
            if crowded.end == copy.inherited() || is_rare(chunk.first_key.within(&id.namespace)) {
                break;
            }
            crowded = crowded.end..copy.inherited().min(crowded.end + chunk.blocks);
        }
        if let Some(last) = crowded.clone().skip(1).next_back().and_then(&key_at) {
            self.acquire(*entries.push_mut(last));
            if self.announced[&last].is_left_out {
                return None;
            }
        }
        let mut is_rare = |key| !self.acquire(*entries.push_mut(key));
        let stop = crowded.skip(1).find(|position| key_at(*position).is_none_or(&mut is_rare));
        stop.filter(|position| key_at(*position).is_none())
    }

    fn set_head(&mut self, id: &SessionId, indexed: &mut Indexed, head: Option<KeyId>) {
        let old = std::mem::replace(&mut indexed.head, head);
        if old == head {
            return;
        }
        if let Some(old) = old
            && self.heads.get_mut(&old).is_some_and(|sessions| sessions.remove(id) && sessions.is_empty())
        {
            self.heads.remove(&old);
        }
        head.into_iter().for_each(|head| _ = self.heads.entry(head).or_default().insert(id.clone()));
    }

    /// Returns whether it is crowded.
    fn acquire(&mut self, key: KeyId) -> bool {
        let entry = self.announced.entry(key).or_default();
        entry.uses += 1;
        self.news.extend((entry.uses == 1).then_some((key, true)));
        entry.is_crowded
    }

    fn release(&mut self, key: KeyId) {
        let Entry::Occupied(mut entry) = self.announced.entry(key) else { unreachable!("it was acquired") };
        entry.get_mut().uses -= 1;
        if entry.get().uses == 0 {
            entry.remove();
            self.news.push((key, false));
        }
    }
}
