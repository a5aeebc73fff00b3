//! Makes the named sessions on this node findable by their keys, at a cost for each session and not for each block.
//!
//! Two of a session's keys are *anchors*: its first, and the first that it did not inherit. For each anchor
//! this node leaves a hint with the owner of that key, once however many sessions share it. A searcher who
//! follows the hint asks this node, which compares all of the keys with its own manifests.
//!
//! A lookup names only a few nodes. When the owner says that an anchor is crowded, the session's next keys become
//! anchors too, until one is rare enough to lead here. So only a prefix that many wrote separately costs more.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use tensorkeel_core::{KeyId, NodeId, SessionId, ShardConfig};

use super::message::Question;
use super::peers::Peers;
use crate::directory::Directory;
use crate::sessions::LocalCopy;

/// How many more keys become anchors when the last is crowded.
const STEP: usize = 8;
/// How long an append waits for its hints to arrive. They are no part of its commit.
const PATIENCE: Duration = Duration::from_millis(50);
/// How many steps it waits for.
const MAX_AWAITED_STEPS: usize = 32;

/// The anchors of the copies on this node.
pub(super) struct Anchors {
    directory: Rc<Directory>,
    peers: Rc<Peers>,
    inner: RefCell<Inner>,
}

#[derive(Default)]
struct Inner {
    sessions: HashMap<SessionId, Anchored>,
    /// The copies that begin with each key, spares included.
    heads: HashMap<KeyId, HashSet<SessionId>>,
    announced: BTreeMap<KeyId, Anchor>,
    /// Keys that have become anchors, or ceased to, since the owners were last told.
    news: Vec<(KeyId, bool)>,
}

#[derive(Default)]
struct Anchored {
    head: Option<KeyId>,
    /// The head, if it is announced.
    announced_head: Option<KeyId>,
    /// The position of the first of `own`.
    base: u32,
    own: Vec<KeyId>,
    /// Owners that have been sent a hint which may not have arrived.
    told: Vec<NodeId>,
}

#[derive(Default)]
struct Anchor {
    uses: u32,
    is_crowded: bool,
}

impl Anchors {
    pub(super) fn new(directory: Rc<Directory>, peers: Rc<Peers>) -> Self {
        Self { directory, peers, inner: RefCell::default() }
    }

    /// Brings the anchors of a session in line with its copy. For most turns there is nothing to do.
    pub(super) fn update(&self, id: &SessionId, copy: Option<LocalCopy>) {
        if id.as_chain().is_some() {
            return;
        }
        let inner = &mut *self.inner.borrow_mut();
        let (id, mut anchored) =
            inner.sessions.remove_entry(id).unwrap_or_else(|| (id.clone(), Anchored::default()));
        inner.follow(&id, &mut anchored, copy);
        let told = self.announce(inner.news.drain(..));
        // A fork is found by way of its parent, which takes longer than its own hint needs to arrive.
        if anchored.base == 0 && !told.is_empty() {
            anchored.told = told;
        }
        if anchored.head.is_some() || !anchored.own.is_empty() {
            inner.sessions.insert(id, anchored);
        }
    }

    /// Returns once the hints for a new session have arrived, so that it is found as soon as it is acknowledged.
    pub(super) async fn settle(&self, id: &SessionId) {
        for _ in 0..MAX_AWAITED_STEPS {
            let told = self
                .inner
                .borrow_mut()
                .sessions
                .get_mut(id)
                .map(|anchored| std::mem::take(&mut anchored.told));
            let Some(told) = told.filter(|told| !told.is_empty()) else { return };
            // A link keeps its order, so any word of crowding has been acted on when the answer comes.
            join_all(told.into_iter().map(|owner| self.peers.ask(owner, Question::Ping, PATIENCE))).await;
        }
    }

    /// Notes that these anchors are crowded. Gives the sessions that need further ones.
    pub(super) fn crowded(&self, keys: &[KeyId]) -> Vec<SessionId> {
        let Inner { sessions, announced, .. } = &mut *self.inner.borrow_mut();
        let mut is_news = |key| {
            announced.get_mut(key).is_some_and(|anchor| !std::mem::replace(&mut anchor.is_crowded, true))
        };
        let keys: HashSet<_> = keys.iter().filter(|key| is_news(*key)).collect();
        if keys.is_empty() {
            return Vec::new();
        }
        let stuck =
            sessions.iter().filter(|(_, anchored)| anchored.own.last().is_some_and(|key| keys.contains(key)));
        stuck.map(|(id, _)| id.clone()).collect()
    }

    /// The shard's owner may have none of this node's hints.
    pub(super) fn announce_again(&self, shard: &ShardConfig) {
        self.announce(self.inner.borrow().announced.range(KeyId::all_in(shard)).map(|(key, _)| (*key, true)));
    }

    /// The copies that begin with `key`.
    pub(super) fn sessions_from(&self, key: KeyId) -> Vec<SessionId> {
        self.inner.borrow().heads.get(&key).into_iter().flatten().cloned().collect()
    }

    /// Sends one message for each shard. Gives the owners that were sent a new anchor.
    fn announce(&self, news: impl Iterator<Item = (KeyId, bool)>) -> Vec<NodeId> {
        let mut by_shard: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (key, is_anchor) in news {
            if let Some(shard) = self.directory.machine().topology().shard_at(key.slot()) {
                by_shard.entry((shard.owner, shard.token.epoch)).or_default().push((key, is_anchor));
            }
        }
        let mut told = Vec::new();
        for ((owner, epoch), keys) in by_shard {
            told.extend(keys.iter().any(|(_, is_anchor)| *is_anchor).then_some(owner));
            self.peers.tell(owner, Question::Anchors { epoch, keys });
        }
        told
    }
}

impl Inner {
    fn follow(&mut self, id: &SessionId, anchored: &mut Anchored, copy: Option<LocalCopy>) {
        let keys_from = |copy: Option<LocalCopy<'_>>, position: usize, most: usize| -> Vec<KeyId> {
            let parts = copy.into_iter().flat_map(|copy| copy.parts_from(position as u32));
            let keys = parts.flat_map(|(chunk, blocks)| {
                blocks.map(move |block| KeyId::of(&id.namespace, chunk.key(block as usize)))
            });
            keys.take(most).collect()
        };
        let head = keys_from(copy, 0, 1).pop();
        self.set_head(id, anchored, head);

        let copy = copy.filter(|copy| !copy.is_spare());
        let base = copy.map_or(0, LocalCopy::inherited);
        let announced_head = head.filter(|_| base > 0);
        if announced_head != anchored.announced_head {
            announced_head.into_iter().for_each(|key| self.acquire(key));
            anchored.announced_head.into_iter().for_each(|key| self.release(key));
            anchored.announced_head = announced_head;
        }
        // A key stands for all that precedes it, so only the last needs checking.
        while let Some(&last) = anchored.own.last()
            && (base != anchored.base || keys_from(copy, base as usize + anchored.own.len() - 1, 1) != [last])
        {
            self.release(last);
            anchored.own.pop();
        }
        anchored.base = base;
        while anchored.own.last().is_none_or(|last| self.announced[last].is_crowded) {
            let more = keys_from(
                copy,
                base as usize + anchored.own.len(),
                if anchored.own.is_empty() { 1 } else { STEP },
            );
            if more.is_empty() {
                break;
            }
            more.iter().for_each(|key| self.acquire(*key));
            anchored.own.extend(more);
        }
    }

    fn set_head(&mut self, id: &SessionId, anchored: &mut Anchored, head: Option<KeyId>) {
        let old = std::mem::replace(&mut anchored.head, head);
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

    fn acquire(&mut self, key: KeyId) {
        let anchor = self.announced.entry(key).or_default();
        anchor.uses += 1;
        self.news.extend((anchor.uses == 1).then_some((key, true)));
    }

    fn release(&mut self, key: KeyId) {
        let Entry::Occupied(mut anchor) = self.announced.entry(key) else { unreachable!("it was acquired") };
        anchor.get_mut().uses -= 1;
        if anchor.get().uses == 0 {
            anchor.remove();
            self.news.push((key, false));
        }
    }
}
