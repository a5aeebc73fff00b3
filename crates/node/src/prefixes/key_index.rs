//! Finds the chain of any key that was put, so that a key can be asked for alone or from the middle of a put.
//!
//! The index is made of hints, which are neither logged nor replicated. They name chains and not nodes, so a
//! conversation that moves changes none. A wrong one costs a read of the directory, and a lost one a miss.
//!
//! The owner of a key's shard keeps its hint, so one lookup tells all about the key. This is the owner's side, and
//! `announcer` brings the hints here. A node that is asked to take a shard copies its hints first, and the owner sends
//! it those that come later. After a takeover, the last owner passes them on if it can.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use smallvec::SmallVec;
use tensorkeel_core::{Error, KeyId, Namespace, NodeId, Result, ShardConfig};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep};

use super::hint_table::{Bucket, HintTable};
use super::message::{Answer, Cursor, Hints, Place, Question};
use super::peers::Peers;
use crate::directory::Directory;

/// The most hints in one message, and about the most that are looked at before other tasks run.
pub(super) const MAX_BATCH: usize = 4096;
/// A long series of batches rests this long after each, and so leaves the links and the processors to turns.
const BATCH_PAUSE: Duration = Duration::from_millis(10);
/// How long a batch is sent again whenever its link breaks. An owner that is silent for longer loses its shards.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after its last page a copy is kept up to date. By then the shard has changed hands and every writer knows.
const COPY_LIFETIME: Duration = Duration::from_secs(10);

/// Some chains, by namespace.
pub(super) type Chains = BTreeMap<Namespace, HashSet<KeyId>>;

/// The hints that this node keeps.
pub(super) struct KeyIndex {
    directory: Rc<Directory>,
    peers: Rc<Peers>,
    tables: RefCell<BTreeMap<Namespace, HintTable>>,
    /// What successors are copying from here, and what this node is copying.
    outgoing: Copies,
    incoming: Copies,
    /// The chains that have got hints since [`Self::chains`] began, until [`Self::forget`] has ended.
    renewed: RefCell<Option<HashSet<KeyId>>>,
}

/// Ranges of keys whose hints two nodes keep for a while, each with the other node and the end of that time.
#[derive(Default)]
struct Copies(RefCell<Vec<(RangeInclusive<KeyId>, NodeId, Instant)>>);

impl KeyIndex {
    pub(super) fn new(directory: Rc<Directory>, peers: Rc<Peers>) -> Rc<Self> {
        let (tables, outgoing, incoming, renewed) = Default::default();
        Rc::new(Self { directory, peers, tables, outgoing, incoming, renewed })
    }

    /// Keeps `hints` even for keys that it does not know to be its own, since their sender may know better.
    pub(super) fn insert(&self, namespace: Namespace, hints: Hints) {
        for (keys, successor) in self.outgoing.current() {
            let copied = Hints::from_iter(hints.iter().copied().filter(|(key, _)| keys.contains(key)));
            if !copied.is_empty() {
                self.deliver(successor, &namespace, copied);
            }
        }
        if let Some(renewed) = &mut *self.renewed.borrow_mut() {
            renewed.extend(hints.iter().map(|(_, place)| place.chain));
        }
        let mut tables = self.tables.borrow_mut();
        let table = tables.entry(namespace).or_default();
        hints.into_iter().for_each(|(key, place)| table.insert(key, place));
    }

    pub(super) fn get(&self, namespace: &Namespace, key: KeyId) -> SmallVec<[Place; 1]> {
        self.tables.borrow().get(namespace).into_iter().flat_map(|table| table.get(key)).collect()
    }

    /// Takes the hints of `shard` from its owner, which goes on sending new ones for a while.
    pub(super) async fn copy(&self, shard: &ShardConfig) -> Result<()> {
        if shard.owner == self.peers.me() {
            return Ok(());
        }
        let (keys, mut cursor) = (KeyId::all_in(shard), None);
        // Otherwise the hints of a shard that comes back would go round in a circle.
        self.outgoing.end(&keys);
        loop {
            self.incoming.renew(&keys, shard.owner);
            let question = Question::CopyHints(keys.clone(), cursor);
            let Ok(Answer::Page(page, next)) = self.peers.ask(shard.owner, question, PAGE_TIMEOUT).await
            else {
                self.incoming.end(&keys);
                return Err(Error::Unavailable(format!(
                    "the owner of shard {} does not answer",
                    shard.shard
                )));
            };
            page.into_iter().for_each(|(namespace, hints)| self.insert(namespace, hints));
            cursor = next;
            if cursor.is_none() {
                return Ok(());
            }
        }
    }

    /// The owner's side of [`Self::copy`].
    pub(super) fn page(
        &self,
        successor: NodeId,
        keys: &RangeInclusive<KeyId>,
        cursor: Option<Cursor>,
    ) -> Answer {
        self.outgoing.renew(keys, successor);
        let tables = self.tables.borrow();
        let mut rest =
            tables.iter().filter(|(name, _)| cursor.as_ref().is_none_or(|(first, _)| *name >= first));
        let Some((namespace, table)) = rest.next() else { return Answer::Page(None, None) };
        let first = cursor.as_ref().filter(|(name, _)| name == namespace).map(|(_, bucket)| *bucket);
        let (hints, next) = table.page(keys, first.unwrap_or_default(), MAX_BATCH);
        let next = next.map(|bucket| (namespace.clone(), bucket));
        let next = next.or_else(|| Some((rest.next()?.0.clone(), Bucket::default())));
        Answer::Page(Some((namespace.clone(), hints)), next)
    }

    /// Whether this node has just copied the hints of `shard`.
    pub(super) fn has_copied(&self, shard: &ShardConfig) -> bool {
        self.incoming.current().iter().any(|(keys, _)| *keys == KeyId::all_in(shard))
    }

    /// How many hints this node keeps.
    pub(super) fn len(&self) -> usize {
        self.tables.borrow().values().map(HintTable::len).sum()
    }

    /// The chains that the hints here name.
    pub(super) async fn chains(&self) -> Chains {
        self.renewed.replace(Some(HashSet::default()));
        let mut all = Chains::new();
        for namespace in self.namespaces() {
            let chains = all.entry(namespace.clone()).or_default();
            let note = |_, place: Place| {
                chains.insert(place.chain);
                true
            };
            self.retain(&namespace, note).await;
        }
        all
    }

    /// Drops the hints that name these chains, except those that may have been created again since.
    pub(super) async fn forget(&self, ended: &Chains) {
        let is_renewed = |chain| self.renewed.borrow().as_ref().is_some_and(|all| all.contains(&chain));
        for (namespace, ended) in ended {
            self.retain(namespace, |_, place| !ended.contains(&place.chain) || is_renewed(place.chain)).await;
        }
        self.renewed.take();
    }

    /// Passes on the hints of shards that other nodes own.
    pub(super) async fn hand_over(&self) {
        let me = self.peers.me();
        let own = Vec::from_iter(
            self.directory.machine().topology().shards().filter(|shard| shard.owner == me).map(KeyId::all_in),
        );
        for namespace in self.namespaces() {
            let mut foreign = BTreeMap::<_, Hints>::new();
            let stays = |key: KeyId, place| {
                let owner = || self.owner_of(key).filter(|owner| *owner != me && !self.incoming.covers(key));
                let other = if own.iter().any(|keys| keys.contains(&key)) { None } else { owner() };
                other.map(|owner| foreign.entry(owner).or_default().push((key, place))).is_none()
            };
            self.retain(&namespace, stays).await;
            self.deliver_slowly(&namespace, foreign).await;
        }
    }

    /// Sorts `hints` by the nodes that are to keep them.
    pub(super) fn address(
        &self,
        hints: impl Iterator<Item = (KeyId, Place)>,
        to: &mut BTreeMap<NodeId, Hints>,
    ) {
        for (key, place) in hints {
            self.owner_of(key).into_iter().for_each(|owner| to.entry(owner).or_default().push((key, place)));
        }
    }

    /// Sends `hints` to `owner`, and again if the link breaks before they have arrived.
    pub(super) fn deliver(&self, owner: NodeId, namespace: &Namespace, hints: Hints) {
        let (peers, question) = (self.peers.clone(), Question::Index(namespace.clone(), hints));
        spawn_local(async move { peers.ask(owner, question, DELIVERY_TIMEOUT).await });
    }

    pub(super) async fn deliver_slowly(&self, namespace: &Namespace, by_owner: BTreeMap<NodeId, Hints>) {
        for (owner, hints) in by_owner {
            for batch in hints.chunks(MAX_BATCH) {
                self.deliver(owner, namespace, batch.to_vec());
                sleep(BATCH_PAUSE).await;
            }
        }
    }

    pub(super) fn owner_of(&self, key: KeyId) -> Option<NodeId> {
        self.directory.machine().topology().shard_at(key.slot()).map(|shard| shard.owner)
    }

    async fn retain(&self, namespace: &Namespace, mut keep: impl FnMut(KeyId, Place) -> bool) {
        let buckets =
            Vec::from_iter(self.tables.borrow().get(namespace).into_iter().flat_map(HintTable::buckets));
        let mut seen = 0;
        for bucket in buckets {
            if let Some(table) = self.tables.borrow_mut().get_mut(namespace) {
                table.retain_in(bucket, |key, place| {
                    seen += 1;
                    keep(key, place)
                });
            }
            if seen >= MAX_BATCH {
                seen = 0;
                yield_now().await;
            }
        }
        self.tables.borrow_mut().retain(|_, table| table.len() > 0);
    }

    fn namespaces(&self) -> Vec<Namespace> {
        self.tables.borrow().keys().cloned().collect()
    }
}

impl Copies {
    fn renew(&self, keys: &RangeInclusive<KeyId>, other: NodeId) {
        let mut all = self.0.borrow_mut();
        all.retain(|(known, node, _)| (known, *node) != (keys, other));
        all.push((keys.clone(), other, Instant::now() + COPY_LIFETIME));
    }

    fn end(&self, keys: &RangeInclusive<KeyId>) {
        self.0.borrow_mut().retain(|(known, ..)| known.end() < keys.start() || keys.end() < known.start());
    }

    fn current(&self) -> Vec<(RangeInclusive<KeyId>, NodeId)> {
        let mut all = self.0.borrow_mut();
        all.retain(|(.., until)| Instant::now() < *until);
        all.iter().map(|(keys, node, _)| (keys.clone(), *node)).collect()
    }

    fn covers(&self, key: KeyId) -> bool {
        self.0.borrow().iter().any(|(keys, _, until)| keys.contains(&key) && Instant::now() < *until)
    }
}
