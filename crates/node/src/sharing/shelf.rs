//! The blocks that this node keeps by key, in their order of eviction.
//!
//! [`Claims`] knows where the directory lags behind, and the ledger works that off.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::time::Duration;

use tensorkeel_core::{ChunkRef, Namespace, Version};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::claims::{Claimable, Claims, Title};
use tensorkeel_protocol::state::{KeyChange, KeyId, Standing};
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
    claims: Claims<Item>,
    /// It has exactly the keys that `claims` has.
    ranking: Ranking,
}

struct Item {
    namespace: Namespace,
    chunk: Chunk,
    used: Instant,
}

impl Shelf {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        let inner = Inner { claims: Claims::default(), ranking: Ranking::new(capacity_bytes) };
        let [changed, decided, grown, relieved] = Default::default();
        Self { inner: RefCell::new(inner), changed, decided, grown, relieved }
    }

    /// The block that has won `key`, if it is here.
    pub(super) fn get(&self, key: KeyId) -> Option<Chunk> {
        let chunk = self.inner.borrow().won(key)?.chunk.clone();
        if chunk.is_damaged() {
            self.drop_key(key);
            return None;
        }
        Some(chunk)
    }

    /// Whether a put from this node is waiting to hear about `key`.
    pub(super) fn is_contending(&self, key: KeyId) -> bool {
        matches!(self.inner.borrow().claims.get(key), Some((_, Title::Contending)))
    }

    /// Whether this version is here. The asker may have heard that it has won before this node has.
    pub(super) fn has(&self, key: KeyId, version: Version) -> bool {
        let inner = self.inner.borrow();
        inner.claims.get(key).is_some_and(|(item, _)| item.version() == version && !item.chunk.is_damaged())
    }

    /// Takes a block that was put here, and gives its claim to the key.
    pub(super) fn contend(&self, key: KeyId, namespace: &Namespace, chunk: &Chunk) -> KeyChange {
        self.insert(key, namespace, chunk, Title::Contending, Duration::ZERO)
    }

    /// Takes a block that was fetched and has been idle this long, unless it is here or a put is deciding its key.
    pub(super) fn keep_copy(
        &self,
        key: KeyId,
        namespace: &Namespace,
        chunk: &Chunk,
        idle: Duration,
    ) -> Option<KeyChange> {
        let is_new = !self.has(key, chunk.version(0)) && !self.is_contending(key);
        is_new.then(|| self.insert(key, namespace, chunk, Title::Won, idle))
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
        let mut blocks: Vec<_> =
            worth(&mut bytes, same).map(|(key, item)| (key, item.chunk.whole())).collect();
        blocks.reverse();
        Some(Offer { namespace: first.namespace.clone(), blocks, idle: first.used.elapsed() })
    }

    /// Frees `bytes` by dropping spares and blocks that have been idle for longer than `idle`, or else drops nothing.
    pub(super) fn drop_stale(&self, mut bytes: u64, idle: Duration) -> bool {
        let inner = self.inner.borrow();
        let stale =
            inner.evictable(Segment::New, Segment::New).take_while(|(_, item)| item.used.elapsed() > idle);
        let candidates = inner.evictable(Segment::Spare, Segment::Spare).chain(stale);
        let victims = Vec::from_iter(worth(&mut bytes, candidates).map(|(key, _)| key));
        drop(inner);
        if bytes == 0 {
            victims.into_iter().for_each(|key| self.drop_key(key));
        }
        bytes == 0
    }

    /// The blocks that are not spares, the last to go first.
    pub(super) fn only_copies(&self) -> Vec<(KeyId, Namespace, ChunkRef)> {
        let inner = self.inner.borrow();
        let won =
            inner.won_between(Segment::New, Segment::Popular).filter(|(_, item)| !item.chunk.is_damaged());
        let mut blocks: Vec<_> =
            won.map(|(key, item)| (key, item.namespace.clone(), item.chunk.whole())).collect();
        blocks.reverse();
        blocks
    }

    /// Drops the blocks of `namespace`, except those whose put is under way.
    pub(super) fn drop_namespace(&self, namespace: &Namespace) {
        let is_in = |(key, item): (KeyId, &Item)| (item.namespace == *namespace).then_some(key);
        let keys: Vec<_> = self.inner.borrow().claims.won().filter_map(is_in).collect();
        keys.into_iter().for_each(|key| self.drop_key(key));
    }

    /// The directory has given these `standings` for the first of `changes`, and will say nothing of the others.
    pub(super) fn settle(&self, changes: &[KeyChange], standings: &[Standing]) {
        self.edit(|Inner { claims, ranking }| {
            for (place, change) in changes.iter().enumerate() {
                let is_gone = match standings.get(place) {
                    Some(standing) => claims.replied(change, standing),
                    None => claims.unanswered(change),
                };
                if is_gone {
                    ranking.remove(change.key);
                }
                if is_gone || matches!(standings.get(place), Some(Standing::Held { .. })) {
                    self.decided.notify_waiters();
                }
            }
        });
    }

    /// The directory may have lost or replaced these keys.
    pub(super) fn doubt(&self, keys: RangeInclusive<KeyId>) {
        self.edit(|inner| inner.claims.doubt(keys));
    }

    /// What would bring up to `limit` outdated records up to date.
    pub(super) fn take_changes(&self, limit: usize) -> Vec<KeyChange> {
        self.edit(|inner| inner.claims.take_changes(limit))
    }

    fn insert(
        &self,
        key: KeyId,
        namespace: &Namespace,
        chunk: &Chunk,
        title: Title,
        idle: Duration,
    ) -> KeyChange {
        let now = Instant::now();
        let item = Item {
            namespace: namespace.clone(),
            chunk: chunk.clone(),
            used: now.checked_sub(idle).unwrap_or(now),
        };
        self.grown.notify_one();
        self.edit(|Inner { claims, ranking }| {
            ranking.remove(key);
            ranking.insert(key, chunk.bytes());
            claims.insert(key, item, title)
        })
    }

    /// A chain's head counts as the most recent, so that the chain goes from its tail.
    fn note_use(&self, chain: &[KeyId], rank: impl Fn(&mut Ranking, KeyId)) {
        let (Inner { claims, ranking }, now) = (&mut *self.inner.borrow_mut(), Instant::now());
        for key in chain.iter().rev() {
            if let Some(item) = claims.get_mut(*key) {
                item.used = now;
                rank(ranking, *key);
            }
        }
    }

    fn drop_key(&self, key: KeyId) {
        self.edit(|Inner { claims, ranking }| {
            claims.remove(key);
            ranking.remove(key);
        });
    }

    /// Makes a change, and wakes the ledger if that leaves it anything to do.
    fn edit<T>(&self, change: impl FnOnce(&mut Inner) -> T) -> T {
        let mut inner = self.inner.borrow_mut();
        let result = change(&mut inner);
        if inner.claims.is_outdated() {
            self.changed.notify_one();
        }
        result
    }
}

impl Evictor for Shelf {
    fn evictable_bytes(&self, tier: Tier, _: Claim, enough: u64) -> u64 {
        let inner = self.inner.borrow();
        let mut bytes = 0;
        inner.evictable_in(tier).any(|(_, item)| {
            bytes += u64::from(item.chunk.bytes());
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
        let victims = Vec::from_iter(worth(&mut bytes, victims).map(|(key, _)| key));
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
        self.won_between(lowest, highest).filter(|(_, item)| !item.chunk.is_shared())
    }

    fn won_between(&self, lowest: Segment, highest: Segment) -> impl Iterator<Item = (KeyId, &Item)> {
        self.ranking.between(lowest, highest).filter_map(|key| Some((key, self.won(key)?)))
    }

    fn won(&self, key: KeyId) -> Option<&Item> {
        self.claims.get(key).filter(|(_, title)| *title == Title::Won).map(|(item, _)| item)
    }
}

impl Claimable for Item {
    fn version(&self) -> Version {
        self.chunk.version(0)
    }

    fn bytes(&self) -> u32 {
        self.chunk.bytes()
    }
}

/// The first of `items` that make up `bytes`, which is left at what they fall short by.
fn worth<'a>(
    bytes: &mut u64,
    items: impl Iterator<Item = (KeyId, &'a Item)>,
) -> impl Iterator<Item = (KeyId, &'a Item)> {
    items
        .take_while(|(_, item)| std::mem::replace(bytes, bytes.saturating_sub(item.chunk.bytes().into())) > 0)
}
