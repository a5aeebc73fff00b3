//! Finds the chain of any key that was put, so that a key can be asked for alone or from the middle of a put.
//!
//! The index is made of hints, which are neither logged nor replicated. They name chains and not nodes, so a
//! conversation that moves changes none. A wrong one costs a read of the directory, and a lost one a miss.
//!
//! The owner of a key's shard keeps its hint, so one lookup tells all about the key. This is the owner's side, and
//! `announcer` brings the hints here. When a shard changes hands, its last owner passes them on if it can.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use tensorkeel_core::{KeyId, Namespace, NodeId};
use tokio::task::{spawn_local, yield_now};
use tokio::time::sleep;

use super::hint_table::HintTable;
use super::message::{Hints, Place, Question};
use super::peers::Peers;
use crate::directory::Directory;

/// The most hints in one message, and about the most that are looked at before other tasks run.
pub(super) const MAX_BATCH: usize = 4096;
/// A long series of batches rests this long after each, and so leaves the links and the processors to turns.
const BATCH_PAUSE: Duration = Duration::from_millis(10);
/// How long a batch is sent again whenever its link breaks. An owner that is silent for longer loses its shards.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Some chains, by namespace.
pub(super) type Chains = BTreeMap<Namespace, HashSet<KeyId>>;

/// The hints that this node keeps.
pub(super) struct KeyIndex {
    directory: Rc<Directory>,
    peers: Rc<Peers>,
    tables: RefCell<BTreeMap<Namespace, HintTable>>,
}

impl KeyIndex {
    pub(super) fn new(directory: Rc<Directory>, peers: Rc<Peers>) -> Rc<Self> {
        Rc::new(Self { directory, peers, tables: RefCell::default() })
    }

    /// Keeps `hints` even for keys that it does not know to be its own, since their sender may know better.
    pub(super) fn insert(&self, namespace: Namespace, hints: Hints) {
        let mut tables = self.tables.borrow_mut();
        let table = tables.entry(namespace).or_default();
        hints.into_iter().for_each(|(key, place)| table.insert(key, place));
    }

    pub(super) fn get(&self, namespace: &Namespace, key: KeyId) -> Option<Place> {
        self.tables.borrow().get(namespace)?.get(key)
    }

    /// How many hints this node keeps.
    pub(super) fn len(&self) -> usize {
        self.tables.borrow().values().map(HintTable::len).sum()
    }

    /// The chains that the hints here name.
    pub(super) async fn chains(&self) -> Chains {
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

    /// Drops the hints that name these chains.
    pub(super) async fn forget(&self, ended: &Chains) {
        for (namespace, ended) in ended {
            self.retain(namespace, |_, place| !ended.contains(&place.chain)).await;
        }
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
                let owner = || self.owner_of(key).filter(|owner| *owner != me);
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
