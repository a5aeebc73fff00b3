//! Says the hints of keys that are on disk again, after a takeover has lost them.
//!
//! No node has those keys in memory, and their chain may have no home. So the owner of each chain's shard reads them from
//! the manifests on the drives. That takes a page for each chunk, and is done slowly and only after a real loss.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{ChunkRef, KeyId, NodeId, SessionId, ShardConfig, ShardId};
use tensorkeel_protocol::chains::first_own;
use tensorkeel_protocol::state::Session;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::forwarding::Forwarding;
use super::key_index::KeyIndex;
use super::key_ranges::KeyRanges;
use super::message::{Place, Question};
use super::peers::Peers;
use crate::directory::Directory;
use crate::store::Store;

/// A node's shards are taken over together, but by several others.
const DELAY: Duration = Duration::from_millis(400);
/// A node that is silent for longer loses its shards, and their next owners read all of their chains.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(5);
const CHUNKS_AT_ONCE: usize = 128;
/// After each batch it rests this long, or this many times as long as the batch took.
const MIN_REST: Duration = Duration::from_millis(50);
const REST_PER_READ: u32 = 4;
/// What cannot be read is tried once more after this long, since hosts that have restarted may come back one by one.
const RETRY_PAUSE: Duration = Duration::from_secs(3);

/// This node's part as the owner of shards.
pub(super) struct DiskKeys {
    directory: Rc<Directory>,
    store: Rc<Store>,
    index: Rc<KeyIndex>,
    peers: Rc<Peers>,
    forwarding: Rc<Forwarding>,
    /// The owner of each shard, as last heard.
    owners: RefCell<BTreeMap<ShardId, NodeId>>,
    /// The keys that it has taken over without their hints, until it has told the others.
    untold: RefCell<Vec<RangeInclusive<KeyId>>>,
    due: RefCell<Round>,
    is_reading: Cell<bool>,
}

/// What one pass over the chains says again.
#[derive(Default)]
struct Round {
    /// These keys of every chain.
    lost: KeyRanges,
    /// Every key of these chains, whose last owner may have died in the middle of a round.
    taken_over: KeyRanges,
}

/// A chunk, with its chain and its index there.
type Listed = (SessionId, usize, ChunkRef);

impl DiskKeys {
    pub(super) fn new(
        directory: Rc<Directory>,
        store: Rc<Store>,
        index: Rc<KeyIndex>,
        peers: Rc<Peers>,
        forwarding: Rc<Forwarding>,
    ) -> Rc<Self> {
        let (owners, untold, due, is_reading) = Default::default();
        Rc::new(Self { directory, store, index, peers, forwarding, owners, untold, due, is_reading })
    }

    /// `shard` may have a new owner.
    pub(super) fn recheck(self: &Rc<Self>, shard: &ShardConfig) {
        let (me, mut owners) = (self.peers.me(), self.owners.borrow_mut());
        // The upper half of a split has a new id.
        let former = owners.range(..=shard.shard).next_back().map(|(_, owner)| *owner);
        owners.insert(shard.shard, shard.owner);
        if shard.owner == me && former != Some(me) && shard.token.epoch > 1 && !self.index.has_copied(shard) {
            self.due.borrow_mut().taken_over.add(KeyId::all_in(shard));
            self.untold.borrow_mut().push(KeyId::all_in(shard));
            if self.untold.borrow().len() == 1 {
                spawn_local(self.clone().tell_all());
            }
        }
    }

    /// The new owner of `keys` has none of their hints.
    pub(super) fn lost(self: &Rc<Self>, keys: Vec<RangeInclusive<KeyId>>) {
        keys.into_iter().for_each(|keys| self.due.borrow_mut().lost.add(keys));
        if !self.is_reading.replace(true) {
            spawn_local(self.clone().read_rounds());
        }
    }

    async fn tell_all(self: Rc<Self>) {
        sleep(DELAY).await;
        let keys = self.untold.take();
        let members = Vec::from_iter(self.directory.machine().topology().members().map(|member| member.id));
        let tell = |node| self.peers.ask(node, Question::HintsLost(keys.clone()), NOTICE_TIMEOUT);
        join_all(members.into_iter().map(tell)).await;
    }

    async fn read_rounds(self: Rc<Self>) {
        while !self.due.borrow().lost.is_empty() {
            sleep(DELAY).await;
            let (round, chains) = (self.due.take(), self.chains());
            let unread = self.read(&round, chains.iter().flat_map(on_disk)).await;
            if !unread.is_empty() {
                sleep(RETRY_PAUSE).await;
                self.read(&round, unread.into_iter()).await;
            }
        }
        self.is_reading.set(false);
    }

    /// The chains of the shards that this node owns.
    fn chains(&self) -> Vec<(SessionId, Arc<Session>)> {
        let machine = self.directory.machine();
        let owned = machine.topology().shards().filter(|shard| shard.owner == self.peers.me());
        let sessions = owned.filter_map(|shard| machine.state_of(shard)).flat_map(|state| state.sessions());
        let chains = sessions.filter(|(id, _)| id.as_chain().is_some());
        chains.map(|(id, chain)| (id.clone(), chain.clone())).collect()
    }

    /// Announces what `round` wants of `chunks`, and returns those that could not be read.
    async fn read(&self, round: &Round, mut chunks: impl Iterator<Item = Listed>) -> Vec<Listed> {
        let mut unread = Vec::new();
        while let batch = Vec::from_iter(chunks.by_ref().take(CHUNKS_AT_ONCE))
            && !batch.is_empty()
        {
            let (began, wanted) = (Instant::now(), Vec::from_iter(batch.iter().map(|(.., chunk)| *chunk)));
            for ((chain, index, chunk), blocks) in
                batch.into_iter().zip(self.store.disks().describe(&wanted).await)
            {
                let Some(blocks) = blocks else {
                    unread.push((chain, index, chunk));
                    continue;
                };
                let place = Place::of(&chain, index);
                let keys = blocks.iter().map(|block| KeyId::of(&chain.namespace, block.key.as_bytes()));
                let keys =
                    keys.filter(|key| round.lost.contains(*key) || round.taken_over.contains(place.chain));
                self.forwarding.enqueue(&chain.namespace, keys.map(|key| (key, place)));
            }
            sleep(MIN_REST.max(REST_PER_READ * began.elapsed())).await;
        }
        unread
    }
}

/// The chunks that were put in a chain and written to disk.
fn on_disk((id, chain): &(SessionId, Arc<Session>)) -> impl Iterator<Item = Listed> {
    let first = id.as_chain().map_or(0, |head| first_own(&id.namespace, head, chain.chunks.iter()));
    let own = chain.chunks.iter().enumerate().skip(first);
    own.filter(|(_, chunk)| chunk.stripe.is_some()).map(|(index, chunk)| (id.clone(), index, *chunk))
}
