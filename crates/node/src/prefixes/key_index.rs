//! Finds the chain of any key that was put, so that a key can be asked for alone or from the middle of a put.
//!
//! The index is made of hints of 16 bytes, which are neither logged nor replicated. They name chains and not nodes,
//! so a conversation that moves changes none. A wrong one costs a read of the directory, and a lost one a miss.
//!
//! It has a few partitions, each kept by the owner of its first slot, so that a writer sends a few batches a second
//! however large the cluster is. When a partition changes hands, its last keeper passes it on if it can, and every
//! home says again what it has in memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use tensorkeel_core::{KeyId, Namespace, NodeId, SessionId, ShardConfig, Slot, Token};
use tensorkeel_memory::Chunk;
use tokio::task::{spawn_local, yield_now};
use tokio::time::sleep;

use super::message::{Answer, Place, Question};
use super::peers::Peers;
use crate::directory::Directory;
use crate::key_map::{KeyMap, TABLES};
use crate::sessions::Sessions;

const PARTITION_BITS: u32 = 4;
const PARTITIONS: usize = 1 << PARTITION_BITS;
/// A hint waits this long for others to share its message.
const BATCH_TIME: Duration = Duration::from_millis(400);
const MAX_BATCH: usize = 4096;
/// Long series of batches rest this long after each, and so leave the links and the control thread to turns.
const BATCH_PAUSE: Duration = Duration::from_millis(2);
const TIMEOUT: Duration = Duration::from_millis(250);

type Partition = (Namespace, usize);

/// The partitions that this node keeps, and the hints that it has yet to send.
pub(super) struct KeyIndex {
    directory: Rc<Directory>,
    sessions: Rc<Sessions>,
    peers: Rc<Peers>,
    tables: RefCell<BTreeMap<Partition, KeyMap<Place>>>,
    unsent: RefCell<BTreeMap<Partition, Vec<(KeyId, Place)>>>,
    is_flush_due: Cell<bool>,
    /// Who keeps each partition, and under which token, as last heard.
    keepers: RefCell<[Option<(NodeId, Token)>; PARTITIONS]>,
    /// A bit for each partition that has to be told everything again.
    outdated: Cell<u32>,
}

impl KeyIndex {
    pub(super) fn new(directory: Rc<Directory>, sessions: Rc<Sessions>, peers: Rc<Peers>) -> Rc<Self> {
        let (tables, unsent, is_flush_due, keepers, outdated) = Default::default();
        Rc::new(Self { directory, sessions, peers, tables, unsent, is_flush_due, keepers, outdated })
    }

    /// Whether one question can ask about both keys.
    pub(super) fn are_neighbours(one: KeyId, other: KeyId) -> bool {
        partition_of(one) == partition_of(other)
    }

    /// Where these [neighbours](Self::are_neighbours) may be.
    pub(super) async fn find(&self, namespace: &Namespace, keys: Vec<KeyId>) -> Vec<Option<Place>> {
        let Some(keeper) = keys.first().and_then(|key| self.keeper(partition_of(*key))) else {
            return Vec::new();
        };
        match self.peers.ask(keeper, Question::Find(namespace.clone(), keys), TIMEOUT).await {
            Ok(Answer::Places(places)) => places,
            _ => Vec::new(),
        }
    }

    /// Makes the keys of `chunks` known within a second. They stand in `chain` from `first_index` on.
    pub(super) fn announce(self: &Rc<Self>, chain: &SessionId, first_index: usize, chunks: &[Chunk]) {
        for (index, chunk) in (first_index..).zip(chunks) {
            self.enqueue(chain, index, chunk, u32::MAX);
        }
        // Only the first chunk of a put has a link, and a host may have that one through another chain.
        let later =
            chunks.iter().skip(1).map(|chunk| partition_of(chunk.whole().first_key.within(&chain.namespace)));
        later.for_each(|partition| self.send(&(chain.namespace.clone(), partition)));
        if !self.is_flush_due.replace(true) {
            spawn_local(self.clone().flush());
        }
    }

    pub(super) fn insert(&self, namespace: &Namespace, hints: Vec<(KeyId, Place)>) {
        let Some(partition) = hints.first().map(|(key, _)| partition_of(*key)) else { return };
        let mut tables = self.tables.borrow_mut();
        let table = tables.entry((namespace.clone(), partition)).or_default();
        hints.into_iter().for_each(|(key, place)| table.replace(key, place));
    }

    pub(super) fn get(&self, namespace: &Namespace, key: KeyId) -> Option<Place> {
        self.tables.borrow().get(&(namespace.clone(), partition_of(key)))?.get(key).next()
    }

    /// How many hints this node keeps.
    pub(super) fn len(&self) -> usize {
        self.tables.borrow().values().map(KeyMap::len).sum()
    }

    /// `shard` has a new configuration, or the link to its owner has lost messages.
    pub(super) fn recheck(self: &Rc<Self>, shard: &ShardConfig) {
        let was_idle = self.outdated.get() == 0;
        for partition in (0..PARTITIONS).filter(|partition| shard.covers(first_slot(*partition))) {
            let known = self.keepers.borrow_mut()[partition].replace((shard.owner, shard.token));
            if known.is_some_and(|(keeper, token)| keeper != shard.owner || token == shard.token) {
                self.outdated.update(|outdated| outdated | 1 << partition);
            }
        }
        if was_idle && self.outdated.get() != 0 {
            spawn_local(self.clone().announce_again());
        }
    }

    /// The chains that the hints here name.
    pub(super) async fn chains(&self) -> HashSet<(Namespace, KeyId)> {
        let mut all = HashSet::default();
        for partition in self.partitions() {
            let mut chains = HashSet::default();
            for table in 0..TABLES {
                let tables = || self.tables.borrow();
                tables()
                    .get(&partition)
                    .inspect(|map| chains.extend(map.table(table).map(|(_, place)| place.chain)));
                yield_now().await;
            }
            all.extend(chains.into_iter().map(|chain| (partition.0.clone(), chain)));
        }
        all
    }

    /// Drops the hints that name these chains.
    pub(super) async fn forget(&self, ended: &BTreeMap<Namespace, HashSet<KeyId>>) {
        for partition in self.partitions() {
            let Some(ended) = ended.get(&partition.0) else { continue };
            for table in 0..TABLES {
                if let Some(map) = self.tables.borrow_mut().get_mut(&partition) {
                    map.retain_in(table, |Place { chain, .. }| !ended.contains(&chain));
                }
                yield_now().await;
            }
        }
        self.tables.borrow_mut().retain(|_, map| map.len() > 0);
    }

    /// Passes on the partitions that another node keeps now.
    pub(super) async fn hand_over(&self) {
        for partition in self.partitions() {
            let Some(keeper) = self.keeper(partition.1).filter(|keeper| *keeper != self.peers.me()) else {
                continue;
            };
            let Some(map) = self.tables.borrow_mut().remove(&partition) else { continue };
            let high_bits = u64::from(first_slot(partition.1).0) << u32::BITS;
            let mut hints = (0..TABLES)
                .flat_map(|table| map.table(table))
                .map(|(key, place)| (KeyId(key.0 | high_bits), place));
            while let batch = Vec::from_iter(hints.by_ref().take(MAX_BATCH))
                && !batch.is_empty()
            {
                self.peers.tell(keeper, Question::Index(partition.0.clone(), batch));
                sleep(BATCH_PAUSE).await;
            }
        }
    }

    async fn announce_again(self: Rc<Self>) {
        // Shards tend to change together, and links to break in series.
        sleep(BATCH_TIME).await;
        let (partitions, mut blocks) = (self.outdated.take(), 0);
        for chain in self.sessions.home_chains() {
            for (index, chunk) in self.sessions.resident_chunks(&chain) {
                self.enqueue(&chain, index, &chunk, partitions);
                blocks += chunk.len();
            }
            if blocks >= MAX_BATCH {
                blocks = 0;
                sleep(BATCH_PAUSE).await;
            }
        }
        self.send_all();
        self.hand_over().await;
    }

    /// Queues the hints for those keys of `chunk` whose partitions have their bits set in `partitions`.
    fn enqueue(&self, chain: &SessionId, index: usize, chunk: &Chunk, partitions: u32) {
        let place = Place { chain: chain.as_chain().expect("only chains are indexed"), index: index as u32 };
        let mut partition = (chain.namespace.clone(), 0);
        for key in (0..chunk.len()).map(|block| KeyId::of(&chain.namespace, chunk.key(block))) {
            partition.1 = partition_of(key);
            if partitions & 1 << partition.1 != 0 {
                let mut unsent = self.unsent.borrow_mut();
                let batch = match unsent.get_mut(&partition) {
                    Some(batch) => batch,
                    None => unsent.entry(partition.clone()).or_default(),
                };
                batch.push((key, place));
                if batch.len() == MAX_BATCH {
                    drop(unsent);
                    self.send(&partition);
                }
            }
        }
    }

    async fn flush(self: Rc<Self>) {
        sleep(BATCH_TIME).await;
        self.is_flush_due.set(false);
        self.send_all();
    }

    fn send_all(&self) {
        let partitions = Vec::from_iter(self.unsent.borrow().keys().cloned());
        partitions.iter().for_each(|partition| self.send(partition));
    }

    fn send(&self, partition: &Partition) {
        let batch = self.unsent.borrow_mut().remove(partition);
        if let Some((keeper, batch)) = self.keeper(partition.1).zip(batch) {
            self.peers.tell(keeper, Question::Index(partition.0.clone(), batch));
        }
    }

    fn partitions(&self) -> Vec<Partition> {
        self.tables.borrow().keys().cloned().collect()
    }

    fn keeper(&self, partition: usize) -> Option<NodeId> {
        self.directory.machine().topology().shard_at(first_slot(partition)).map(|shard| shard.owner)
    }
}

fn partition_of(key: KeyId) -> usize {
    (key.0 >> (u64::BITS - PARTITION_BITS)) as usize
}

fn first_slot(partition: usize) -> Slot {
    Slot((partition as u32) << (u32::BITS - PARTITION_BITS))
}
