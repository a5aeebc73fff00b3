//! The blocks that this node keeps by key.
//!
//! The directory lags behind the shelf. Each difference is noted as a holding whose record is out of date,
//! and the ledger works those off.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tensorkeel_core::{Namespace, RunRef, Version};
use tensorkeel_memory::Run;
use tensorkeel_protocol::state::{KeyChange, KeyClaim, KeyId, Ticket};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::message::Offer;
use super::ranking::{Ranking, Segment};
use crate::room::{Claim, Evictor, Tier};

/// The most blocks that are offered to a peer at once.
const MAX_OFFER_BLOCKS: usize = 1024;

/// One block for each key at most.
pub(super) struct Shelf {
    inner: RefCell<Inner>,
    /// Some holding's record has come to be out of date.
    pub(super) changed: Notify,
    /// Some block has won or lost its key.
    pub(super) decided: Notify,
    /// A block has been added.
    pub(super) grown: Notify,
    /// Some blocks have become spares.
    pub(super) relieved: Notify,
}

struct Inner {
    items: BTreeMap<KeyId, Item>,
    ranking: Ranking,
    outdated: BTreeSet<(KeyId, Ticket)>,
    last_ticket: Ticket,
}

struct Item {
    namespace: Namespace,
    run: Run,
    ticket: Ticket,
    state: State,
    used: Instant,
}

/// What the directory has said about a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    /// It was put here, and is invisible until it has won its key.
    Contending,
    /// Its version has won.
    Won,
}

impl Shelf {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        let ranking = Ranking::new(capacity_bytes);
        let inner =
            Inner { items: BTreeMap::new(), ranking, outdated: BTreeSet::new(), last_ticket: Ticket(0) };
        let [changed, decided, grown, relieved] = Default::default();
        Self { inner: RefCell::new(inner), changed, decided, grown, relieved }
    }

    /// The block that has won `key`, if it is here.
    pub(super) fn get(&self, key: KeyId) -> Option<Run> {
        let run =
            self.inner.borrow().items.get(&key).filter(|item| item.state != State::Contending)?.run.clone();
        if run.is_damaged() {
            self.drop_key(key);
            return None;
        }
        Some(run)
    }

    /// Whether a put from this node is waiting to hear about `key`.
    pub(super) fn is_contending(&self, key: KeyId) -> bool {
        self.inner.borrow().items.get(&key).is_some_and(|item| item.state == State::Contending)
    }

    /// Whether this version is here. The asker may have heard that it has won before this node has.
    pub(super) fn has(&self, key: KeyId, version: Version) -> bool {
        let inner = self.inner.borrow();
        inner.items.get(&key).is_some_and(|item| item.run.version(0) == version && !item.run.is_damaged())
    }

    /// Takes a block that was put here, and gives its claim to the key.
    pub(super) fn contend(&self, key: KeyId, namespace: &Namespace, run: &Run) -> KeyChange {
        self.insert(key, namespace, run, State::Contending, Duration::ZERO)
    }

    /// Takes a block that was fetched and has been idle this long, unless it is here or a put is deciding its key.
    pub(super) fn keep_copy(
        &self,
        key: KeyId,
        namespace: &Namespace,
        run: &Run,
        idle: Duration,
    ) -> Option<KeyChange> {
        let is_new = !self.has(key, run.version(0)) && !self.is_contending(key);
        is_new.then(|| self.insert(key, namespace, run, State::Won, idle))
    }

    /// An engine has read this chain.
    pub(super) fn note_read(&self, chain: &[KeyId]) {
        self.note_use(chain, Ranking::read);
    }

    /// An engine has put this chain, or one elsewhere relies on this copy.
    pub(super) fn note_written(&self, chain: &[KeyId]) {
        self.note_use(chain, Ranking::written);
    }

    /// Another node keeps this chain.
    pub(super) fn note_duplicated(&self, chain: &[KeyId]) {
        let mut inner = self.inner.borrow_mut();
        chain.iter().rev().for_each(|key| inner.ranking.duplicated(*key));
        self.relieved.notify_waiters();
    }

    /// About `bytes` of the blocks of one namespace that are next to go and that nobody else keeps.
    pub(super) fn next_to_go(&self, mut bytes: u64) -> Option<Offer> {
        let inner = self.inner.borrow();
        let mut candidates = inner.evictable(Segment::New, Segment::New).take(MAX_OFFER_BLOCKS).peekable();
        let (_, first) = *candidates.peek()?;
        let same = candidates.filter(|(_, item)| item.namespace == first.namespace);
        let fitting = same.take_while(|(_, item)| {
            let has_room = bytes > 0;
            bytes = bytes.saturating_sub(item.run.bytes().into());
            has_room
        });
        let mut blocks: Vec<_> = fitting.map(|(key, item)| (key, item.run.whole())).collect();
        blocks.reverse();
        Some(Offer { namespace: first.namespace.clone(), blocks, idle: first.used.elapsed() })
    }

    /// Frees `bytes` by dropping spares and blocks that have been idle for longer than `idle`, or else drops nothing.
    pub(super) fn drop_stale(&self, mut bytes: u64, idle: Duration) -> bool {
        let inner = self.inner.borrow();
        let stale =
            inner.evictable(Segment::New, Segment::New).take_while(|(_, item)| item.used.elapsed() > idle);
        let victims =
            inner.evictable(Segment::Spare, Segment::Spare).chain(stale).map_while(|(key, item)| {
                let is_needed = bytes > 0;
                bytes = bytes.saturating_sub(item.run.bytes().into());
                is_needed.then_some(key)
            });
        let victims: Vec<_> = victims.collect();
        drop(inner);
        if bytes == 0 {
            victims.into_iter().for_each(|key| self.drop_key(key));
        }
        bytes == 0
    }

    /// The blocks that are not spares, the last to go first.
    pub(super) fn only_copies(&self) -> Vec<(KeyId, Namespace, RunRef)> {
        let inner = self.inner.borrow();
        let items =
            inner.ranking.between(Segment::New, Segment::Popular).map(|key| (key, &inner.items[&key]));
        let won = items.filter(|(_, item)| item.state == State::Won && !item.run.is_damaged());
        let mut blocks: Vec<_> =
            won.map(|(key, item)| (key, item.namespace.clone(), item.run.whole())).collect();
        blocks.reverse();
        blocks
    }

    /// Drops the blocks of `namespace`, except those whose put is under way.
    pub(super) fn drop_namespace(&self, namespace: &Namespace) {
        let is_in = |(key, item): (&KeyId, &Item)| {
            (item.namespace == *namespace && item.state == State::Won).then_some(*key)
        };
        let keys: Vec<_> = self.inner.borrow().items.iter().filter_map(is_in).collect();
        keys.into_iter().for_each(|key| self.drop_key(key));
    }

    /// The directory lists this holding. Returns whether the block is still here.
    pub(super) fn confirm(&self, key: KeyId, ticket: Ticket) -> bool {
        let mut inner = self.inner.borrow_mut();
        let item = inner.items.get_mut(&key).filter(|item| item.ticket == ticket);
        self.decided.notify_waiters();
        item.map(|item| item.state = State::Won).is_some()
    }

    /// Drops the block of this holding, which the directory does not list.
    pub(super) fn reject(&self, key: KeyId, ticket: Ticket) {
        let mut inner = self.inner.borrow_mut();
        if inner.items.get(&key).is_some_and(|item| item.ticket == ticket) {
            inner.remove(key);
            self.decided.notify_waiters();
        }
    }

    /// The directory may or may not list this holding. A put that cannot be confirmed is taken back.
    pub(super) fn unsettle(&self, key: KeyId, ticket: Ticket) {
        if self.is_contending(key) {
            self.reject(key, ticket);
        }
        self.inner.borrow_mut().outdated.insert((key, ticket));
        self.changed.notify_one();
    }

    /// The directory may have lost or replaced these keys.
    pub(super) fn doubt(&self, keys: RangeInclusive<KeyId>) {
        let Inner { items, outdated, .. } = &mut *self.inner.borrow_mut();
        for (key, item) in items.range(keys).filter(|(_, item)| item.state != State::Contending) {
            outdated.insert((*key, item.ticket));
            self.changed.notify_one();
        }
    }

    /// What would bring up to `limit` outdated records up to date.
    pub(super) fn take_changes(&self, limit: usize) -> Vec<KeyChange> {
        let mut inner = self.inner.borrow_mut();
        let next = || inner.outdated.pop_first().map(|(key, ticket)| inner.change(key, ticket));
        std::iter::from_fn(next).take(limit).collect()
    }

    fn insert(
        &self,
        key: KeyId,
        namespace: &Namespace,
        run: &Run,
        state: State,
        idle: Duration,
    ) -> KeyChange {
        self.drop_key(key);
        let (mut inner, now) = (self.inner.borrow_mut(), Instant::now());
        inner.last_ticket.0 += 1;
        let (ticket, used) = (inner.last_ticket, now.checked_sub(idle).unwrap_or(now));
        inner.ranking.insert(key, run.bytes());
        inner.items.insert(key, Item { namespace: namespace.clone(), run: run.clone(), ticket, state, used });
        self.grown.notify_one();
        inner.change(key, ticket)
    }

    /// A chain's head counts as the most recent, so that the chain goes from its tail.
    fn note_use(&self, chain: &[KeyId], rank: impl Fn(&mut Ranking, KeyId)) {
        let (Inner { items, ranking, .. }, now) = (&mut *self.inner.borrow_mut(), Instant::now());
        for key in chain.iter().rev() {
            if let Some(item) = items.get_mut(key) {
                item.used = now;
                rank(ranking, *key);
            }
        }
    }

    fn drop_key(&self, key: KeyId) {
        let ticket = self.inner.borrow_mut().remove(key);
        if let Some(ticket) = ticket {
            self.unsettle(key, ticket);
        }
    }
}

impl Evictor for Shelf {
    fn evictable_bytes(&self, tier: Tier, _: Claim, enough: u64) -> u64 {
        let inner = self.inner.borrow();
        let mut bytes = 0;
        inner.evictable_in(tier).any(|(_, item)| {
            bytes += u64::from(item.run.bytes());
            bytes >= enough
        });
        bytes
    }

    fn evict(&self, tier: Tier, _: Claim) -> bool {
        let victim = self.inner.borrow().evictable_in(tier).next().map(|(key, _)| key);
        victim.map(|key| self.drop_key(key)).is_some()
    }

    fn shed(&self, tier: Tier, _: Claim, namespace: &Namespace, mut bytes: u64) -> bool {
        let inner = self.inner.borrow();
        let victims = inner.evictable_in(tier).filter(|(_, item)| item.namespace == *namespace);
        let victims = Vec::from_iter(victims.map_while(|(key, item)| {
            let is_needed = bytes > 0;
            bytes = bytes.saturating_sub(item.run.bytes().into());
            is_needed.then_some(key)
        }));
        drop(inner);
        victims.iter().for_each(|key| self.drop_key(*key));
        !victims.is_empty()
    }
}

impl Inner {
    fn evictable_in(&self, tier: Tier) -> impl Iterator<Item = (KeyId, &Item)> {
        let segments = match tier {
            Tier::Spare => Some((Segment::Spare, Segment::Spare)),
            Tier::Put => Some((Segment::New, Segment::Popular)),
            _ => None,
        };
        segments.into_iter().flat_map(|(lowest, highest)| self.evictable(lowest, highest))
    }

    /// Dropping a block that is pinned would free nothing.
    fn evictable(&self, lowest: Segment, highest: Segment) -> impl Iterator<Item = (KeyId, &Item)> {
        let items = self.ranking.between(lowest, highest).map(|key| (key, &self.items[&key]));
        items.filter(|(_, item)| item.state != State::Contending && !item.run.is_shared())
    }

    fn change(&self, key: KeyId, ticket: Ticket) -> KeyChange {
        let held = self.items.get(&key).filter(|item| item.ticket == ticket);
        let claim = held.map(|item| KeyClaim {
            version: item.run.version(0),
            len: item.run.bytes(),
            ousts: Vec::new(),
        });
        KeyChange { key, ticket, claim }
    }

    fn remove(&mut self, key: KeyId) -> Option<Ticket> {
        let item = self.items.remove(&key)?;
        self.ranking.remove(key);
        Some(item.ticket)
    }
}
