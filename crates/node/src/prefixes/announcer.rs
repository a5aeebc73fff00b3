//! Tells the owners of keys that were put where those are.
//!
//! New hints go through `forwarding`. When an owner may have lost hints, every node tells it again what it has in memory.
//!
//! Each chunk that a node has in memory is announced for a chain that lists the node as a holder. That is the chain of
//! its put, while the node has a copy of that. Otherwise it is one that has inherited the chunk.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use tensorkeel_core::{KeyId, Namespace, NodeId, SessionId, ShardConfig, ShardId, Slot, Token};
use tensorkeel_memory::Chunk;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::forwarding::Forwarding;
use super::key_index::{KeyIndex, MAX_BATCH};
use super::key_ranges::KeyRanges;
use super::message::{Place, Question};
use super::peers::Peers;
use crate::directory::Directory;
use crate::sessions::Sessions;
use crate::store::Memory;

/// Shards tend to change together, and links to break in series.
const REPEAT_DELAY: Duration = Duration::from_millis(400);
/// A node that says hints again rests this long after each batch of keys that it has looked at.
const SCAN_PAUSE: Duration = Duration::from_millis(20);
/// And this many times as long in all before it begins once more.
const REST_PER_SCAN: u32 = 4;
/// Inherited chunks arrive, and lose their chains, many at a time.
const INHERITED_DELAY: Duration = Duration::from_millis(100);
/// How long a put waits for its hints. An owner that is silent for longer loses its shards.
const AT_ONCE_TIMEOUT: Duration = Duration::from_millis(500);

/// This node's part as a holder of chains.
pub(super) struct Announcer {
    directory: Rc<Directory>,
    index: Rc<KeyIndex>,
    sessions: Rc<Sessions>,
    peers: Rc<Peers>,
    forwarding: Rc<Forwarding>,
    /// The owner, end and token of each shard, as last heard.
    shards: RefCell<HashMap<ShardId, (NodeId, Slot, Token)>>,
    /// The keys whose hints have to be said again.
    outdated: RefCell<KeyRanges>,
    /// The nodes that may have died with hints unsent. All keys of the chains that they had are said again.
    dead: RefCell<BTreeSet<NodeId>>,
    is_repeating: Cell<bool>,
    /// The chains for which inherited chunks have been announced lately.
    heirs: RefCell<BTreeSet<SessionId>>,
    has_heirs: Notify,
}

impl Announcer {
    pub(super) fn new(
        directory: Rc<Directory>,
        index: Rc<KeyIndex>,
        sessions: Rc<Sessions>,
        peers: Rc<Peers>,
        forwarding: Rc<Forwarding>,
    ) -> Rc<Self> {
        let (shards, outdated, dead, is_repeating, heirs, has_heirs) = Default::default();
        Rc::new(Self {
            directory,
            index,
            sessions,
            peers,
            forwarding,
            shards,
            outdated,
            dead,
            is_repeating,
            heirs,
            has_heirs,
        })
    }

    /// Makes the keys of `chunks` known within a second. They stand in `chain` from `first_index` on.
    pub(super) fn announce(&self, chain: &SessionId, first_index: usize, chunks: &[Chunk]) {
        let chunks = || (first_index..).zip(chunks).map(|(index, chunk)| hints_of(chain, index, chunk));
        self.forwarding.enqueue(&chain.namespace, chunks().flatten());
        // Only the first chunk of a put has a link, and a host may have that one through another chain.
        let mut urgent = BTreeMap::new();
        self.index.address(chunks().skip(1).filter_map(|mut hints| hints.next()), &mut urgent);
        for (owner, hints) in urgent {
            self.peers.tell(owner, Question::Index(chain.namespace.clone(), hints));
        }
    }

    /// Returns once the owners have all the hints of `chunks`, or that takes too long. It costs a message for each owner.
    pub(super) async fn announce_at_once(
        &self,
        chain: &SessionId,
        first_index: usize,
        chunks: &[Chunk],
        deadline: Instant,
    ) {
        let mut by_owner = BTreeMap::new();
        let hints = (first_index..).zip(chunks).flat_map(|(index, chunk)| hints_of(chain, index, chunk));
        self.index.address(hints, &mut by_owner);
        let limit = AT_ONCE_TIMEOUT.min(deadline.saturating_duration_since(Instant::now()) / 2);
        let batches =
            by_owner.iter().flat_map(|(owner, all)| all.chunks(MAX_BATCH).map(move |it| (*owner, it)));
        let deliver = |(owner, hints): (_, &[_])| {
            self.peers.ask(owner, Question::Index(chain.namespace.clone(), hints.to_vec()), limit)
        };
        join_all(batches.map(deliver)).await;
    }

    /// Announces inherited chunks for as long as the node runs.
    pub(super) async fn announce_inherited(self: Rc<Self>, memory: Rc<Memory>) {
        loop {
            memory.has_unannounced().await;
            sleep(INHERITED_DELAY).await;
            while let chunks = self.sessions.take_unannounced(MAX_BATCH)
                && !chunks.is_empty()
            {
                for (chain, index, chunk) in chunks {
                    self.forwarding.enqueue(&chain.namespace, hints_of(&chain, index, &chunk));
                    self.heirs.borrow_mut().insert(chain);
                }
                self.has_heirs.notify_one();
                sleep(SCAN_PAUSE).await;
            }
        }
    }

    /// Waits until inherited chunks have been announced, and says for which chains.
    pub(super) async fn new_heirs(&self) -> BTreeSet<SessionId> {
        self.has_heirs.notified().await;
        self.heirs.take()
    }

    /// `shard` has a new configuration, or the link to its owner has lost messages.
    pub(super) fn recheck(self: &Rc<Self>, shard: &ShardConfig) {
        let known = self.shards.borrow_mut().insert(shard.shard, (shard.owner, shard.last, shard.token));
        if known
            .is_some_and(|known| known.0 == shard.owner && known.1 >= shard.last && known.2 != shard.token)
        {
            return;
        }
        let former = known.map(|(owner, ..)| owner);
        self.dead
            .borrow_mut()
            .extend(former.filter(|it| *it != shard.owner && self.directory.seems_dead(*it)));
        self.forwarding.send_again(shard);
        self.outdated.borrow_mut().add(KeyId::all_in(shard));
        self.begin_repeating();
    }

    /// `node` may have died with hints unsent.
    pub(super) fn doubt(self: &Rc<Self>, node: NodeId) {
        self.dead.borrow_mut().insert(node);
        self.begin_repeating();
    }

    fn begin_repeating(self: &Rc<Self>) {
        if !self.is_repeating.replace(true) {
            spawn_local(self.clone().repeat());
        }
    }

    /// One round at a time, and slowly: every node does this at the same moment, and the cause may be overload.
    async fn repeat(self: Rc<Self>) {
        while !self.outdated.borrow().is_empty() || !self.dead.borrow().is_empty() {
            sleep(REPEAT_DELAY).await;
            let (outdated, dead) = (self.outdated.take(), self.dead.take());
            self.index.hand_over().await;
            let (mut again, mut blocks, mut rest) = (BTreeMap::<Namespace, _>::new(), 0, Duration::ZERO);
            for chain in self.sessions.chains() {
                let by_owner = again.entry(chain.namespace.clone()).or_default();
                let is_orphan = self.sessions.lists_any_holder(&chain, &dead);
                for (index, chunk) in self.sessions.announced_chunks(&chain) {
                    let hints = hints_of(&chain, index, &chunk)
                        .filter(|(key, _)| is_orphan || outdated.contains(*key));
                    self.index.address(hints, by_owner);
                    blocks += chunk.len();
                }
                if blocks >= MAX_BATCH {
                    (blocks, rest) = (0, rest + REST_PER_SCAN * SCAN_PAUSE);
                    sleep(SCAN_PAUSE).await;
                }
            }
            for (namespace, by_owner) in again {
                self.index.deliver_slowly(&namespace, by_owner).await;
            }
            sleep(rest).await;
        }
        self.is_repeating.set(false);
    }
}

fn hints_of(chain: &SessionId, index: usize, chunk: &Chunk) -> impl Iterator<Item = (KeyId, Place)> {
    let place = Place::of(chain, index);
    chunk.keys_from(0).map(move |key| (KeyId::of(&chain.namespace, key), place))
}
