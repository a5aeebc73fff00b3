//! Says the hints of keys that are on disk again, after a takeover has lost them.
//!
//! No node has those keys in memory, and their chain may have no home. So the owner of each chain's shard reads them from
//! the manifests on the drives. That takes a page for each chunk, and is done slowly and only after a real loss.
//!
//! That duty follows a shard to its next owner. A chunk that cannot be read is tried again, since its holders may come back.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{ChunkId, ChunkRef, KeyId, NodeId, SessionId, ShardConfig, ShardId};
use tensorkeel_protocol::chains::first_own;
use tensorkeel_protocol::state::Session;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use super::forwarding::Forwarding;
use super::key_index::KeyIndex;
use super::key_ranges::KeyRanges;
use super::message::{Place, Question};
use super::peers::{Peers, Unanswered};
use crate::directory::{Directory, walk};
use crate::store::Store;

/// A node's shards are taken over together, but by several others.
const DELAY: Duration = Duration::from_millis(400);
const NOTICE_TIMEOUT: Duration = Duration::from_secs(5);
const CHUNKS_AT_ONCE: usize = 128;
/// After each batch it rests this long, or this many times as long as the batch took.
const MIN_REST: Duration = Duration::from_millis(50);
const REST_PER_READ: u32 = 4;
/// A batch may have waited for hosts that start late, and that is no work.
const MAX_REST: Duration = Duration::from_secs(2);
/// What cannot be read is tried again after each of these. They begin anew whenever the members change.
const RETRY_PAUSES_S: [u64; 7] = [2, 8, 30, 30, 30, 30, 30];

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
    /// Chains that were passed to it while it knew only a part of a split, and so not whose they are.
    unplaced: RefCell<Vec<RangeInclusive<KeyId>>>,
    due: RefCell<Round>,
    is_reading: Cell<bool>,
    /// The chunks that could not be read, by chain.
    unread: RefCell<BTreeMap<KeyId, BTreeSet<ChunkId>>>,
    should_retry: Notify,
}

/// What one pass over the chains says again.
#[derive(Default)]
struct Round {
    /// These keys of every chain.
    lost: KeyRanges,
    /// Every key of these chains, whose last owner may have died in the middle of a round.
    taken_over: KeyRanges,
    /// And of the chains of these homes, which may have died with hints unsent.
    homes: BTreeSet<NodeId>,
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
        let (owners, untold, unplaced, due, is_reading, unread, should_retry) = Default::default();
        let this = Rc::new(Self {
            directory,
            store,
            index,
            peers,
            forwarding,
            owners,
            untold,
            unplaced,
            due,
            is_reading,
            unread,
            should_retry,
        });
        spawn_local(this.clone().retry_unread());
        this
    }

    /// `shard` may have a new owner.
    pub(super) fn recheck(self: &Rc<Self>, shard: &ShardConfig) {
        let (me, mut owners) = (self.peers.me(), self.owners.borrow_mut());
        // The upper half of a split has a new id.
        let former = owners.range(..=shard.shard).next_back().map(|(_, owner)| *owner);
        owners.insert(shard.shard, shard.owner);
        if let Some(gone) = former.filter(|it| *it != shard.owner && self.directory.seems_dead(*it)) {
            self.doubt(gone);
        }
        if shard.owner != me && former == Some(me) {
            let keys = KeyId::all_in(shard);
            let unread = self.unread.borrow_mut().extract_if(keys.clone(), |_, _| true).count();
            if unread > 0 || self.is_reading.get() {
                self.pass_on(shard.owner, keys);
            }
        }
        if shard.owner == me && former != Some(me) && shard.token.epoch > 1 && !self.index.has_copied(shard) {
            self.due.borrow_mut().taken_over.add(KeyId::all_in(shard));
            self.untold.borrow_mut().push(KeyId::all_in(shard));
            if self.untold.borrow().len() == 1 {
                spawn_local(self.clone().tell_all());
            }
        }
        self.unplaced.take().into_iter().for_each(|chains| self.take_over(chains));
    }

    /// `home` may have died with hints unsent.
    pub(super) fn doubt(self: &Rc<Self>, home: NodeId) {
        self.due.borrow_mut().homes.insert(home);
        self.begin_reading();
    }

    /// The new owner of `keys` has none of their hints.
    pub(super) fn lost(self: &Rc<Self>, keys: Vec<RangeInclusive<KeyId>>) {
        keys.into_iter().for_each(|keys| self.due.borrow_mut().lost.add(keys));
        self.begin_reading();
    }

    /// The last owner of these chains had not said all of their hints again.
    pub(super) fn take_over(self: &Rc<Self>, chains: RangeInclusive<KeyId>) {
        let Some(spans) = self.directory.machine().topology().owned_spans() else {
            return self.unplaced.borrow_mut().push(chains);
        };
        for (first, last, owner) in spans {
            let (first, last) = (KeyId::in_slot(first, 0), KeyId::in_slot(last, u32::MAX));
            let part = first.max(*chains.start())..=last.min(*chains.end());
            match part.is_empty() {
                true => {}
                false if owner == self.peers.me() => self.due.borrow_mut().taken_over.add(part),
                false => self.pass_on(owner, part),
            }
        }
        self.begin_reading();
    }

    /// Holders may have come back.
    pub(super) fn members_changed(&self) {
        self.should_retry.notify_one();
    }

    fn pass_on(self: &Rc<Self>, owner: NodeId, chains: RangeInclusive<KeyId>) {
        let this = self.clone();
        spawn_local(async move { this.tell(owner, Question::ChainsUnread(chains)).await });
    }

    fn begin_reading(self: &Rc<Self>) {
        if !self.is_reading.replace(true) {
            spawn_local(self.clone().read_rounds());
        }
    }

    async fn tell_all(self: Rc<Self>) {
        sleep(DELAY).await;
        let keys = self.untold.take();
        let members = Vec::from_iter(self.directory.machine().topology().members().map(|member| member.id));
        join_all(members.into_iter().map(|node| self.tell(node, Question::HintsLost(keys.clone())))).await;
    }

    /// Repeats `notice` until `node` has heard it, or has lost its shards. Their next owners read all of their chains.
    async fn tell(&self, node: NodeId, notice: Question) {
        while matches!(self.peers.ask(node, notice.clone(), NOTICE_TIMEOUT).await, Err(Unanswered::Silent))
            && !self.directory.seems_dead(node)
        {
            sleep(NOTICE_TIMEOUT).await;
        }
    }

    async fn read_rounds(self: Rc<Self>) {
        while !self.due.borrow().is_empty() {
            sleep(DELAY).await;
            let (round, mut chains) = (self.due.take(), self.chains().await);
            let orphans = chains.iter().filter(|(_, chain)| round.homes.contains(&chain.home));
            let orphans = BTreeSet::from_iter(orphans.filter_map(|(id, _)| id.as_chain()));
            let is_due = |chain| round.taken_over.contains(chain) || orphans.contains(&chain);
            chains.retain(|(id, _)| !round.lost.is_empty() || id.as_chain().is_some_and(is_due));
            let wanted = |key, chain| round.lost.contains(key) || is_due(chain);
            self.read(wanted, chains.iter().flat_map(on_disk)).await;
            self.should_retry.notify_one();
        }
        self.is_reading.set(false);
    }

    async fn retry_unread(self: Rc<Self>) {
        loop {
            self.should_retry.notified().await;
            let mut may_return = false;
            for attempt in 0.. {
                let Some(pause) = retry_pause(attempt, may_return) else { break };
                if attempt == 0 {
                    sleep(pause).await;
                } else if timeout(pause, self.should_retry.notified()).await.is_ok() {
                    self.should_retry.notify_one();
                    break;
                }
                if self.unread.borrow().is_empty() {
                    break;
                }
                let chunks = self.still_unread().await;
                let listed = Vec::from_iter(chunks.iter().map(|(.., chunk)| *chunk));
                self.read(|_, _| true, chunks.into_iter()).await;
                may_return = attempt + 1 >= RETRY_PAUSES_S.len() && self.may_return(&listed).await;
            }
        }
    }

    /// Whether any of `chunks` may lie on a drive that hangs, or with a holder that is away.
    async fn may_return(&self, chunks: &[ChunkRef]) -> bool {
        for batch in chunks.chunks(CHUNKS_AT_ONCE) {
            if self.store.disks().may_have_any(batch).await {
                return true;
            }
        }
        false
    }

    /// The chunks that could not be read. It forgets those that its shards no longer list.
    async fn still_unread(&self) -> Vec<Listed> {
        let (before, mut chunks) = (self.unread.take(), Vec::new());
        for chain in self.chains().await {
            if let Some(unread) = chain.0.as_chain().and_then(|head| before.get(&head)) {
                chunks.extend(on_disk(&chain).filter(|(.., chunk)| unread.contains(&chunk.id)));
            }
        }
        for (chain, index, chunk) in &chunks {
            self.unread.borrow_mut().entry(Place::of(chain, *index).chain).or_default().insert(chunk.id);
        }
        chunks
    }

    /// The chains of the shards that this node owns.
    async fn chains(&self) -> Vec<(SessionId, Arc<Session>)> {
        let (states, mut chains) = (self.directory.owned_states(), Vec::new());
        let sessions = states.iter().flat_map(|(_, state)| state.sessions());
        walk(sessions, |(id, chain)| chains.extend(id.as_chain().map(|_| (id.clone(), chain.clone())))).await;
        chains
    }

    /// Announces the keys of `chunks` that are `wanted`, by key and chain, and notes the chunks that could not be read.
    async fn read(&self, wanted: impl Fn(KeyId, KeyId) -> bool, mut chunks: impl Iterator<Item = Listed>) {
        while let batch = Vec::from_iter(chunks.by_ref().take(CHUNKS_AT_ONCE))
            && !batch.is_empty()
        {
            let (began, listed) = (Instant::now(), Vec::from_iter(batch.iter().map(|(.., chunk)| *chunk)));
            for ((chain, index, chunk), blocks) in
                batch.into_iter().zip(self.store.disks().describe(&listed).await)
            {
                let (place, mut unread) = (Place::of(&chain, index), self.unread.borrow_mut());
                let Some(blocks) = blocks else {
                    unread.entry(place.chain).or_default().insert(chunk.id);
                    continue;
                };
                let was_unread = unread.get_mut(&place.chain).is_some_and(|all| all.remove(&chunk.id));
                if was_unread && unread[&place.chain].is_empty() {
                    unread.remove(&place.chain);
                }
                let keys = blocks.iter().map(|block| KeyId::of(&chain.namespace, block.key.as_bytes()));
                let keys = keys.filter(|key| was_unread || wanted(*key, place.chain));
                self.forwarding.enqueue(&chain.namespace, keys.map(|key| (key, place)));
            }
            sleep((REST_PER_READ * began.elapsed()).clamp(MIN_REST, MAX_REST)).await;
        }
    }
}

impl Round {
    fn is_empty(&self) -> bool {
        self.lost.is_empty() && self.taken_over.is_empty() && self.homes.is_empty()
    }
}

/// The chunks that were put in a chain and written to disk.
fn on_disk((id, chain): &(SessionId, Arc<Session>)) -> impl Iterator<Item = Listed> {
    let first = id.as_chain().map_or(0, |head| first_own(&id.namespace, head, chain.chunks.iter()));
    let own = chain.chunks.iter().enumerate().skip(first);
    own.filter(|(_, chunk)| chunk.stripe.is_some()).map(|(index, chunk)| (id.clone(), index, *chunk))
}

/// The last pause is repeated while the chunks `may_return`, since a drive that answers again changes no member.
fn retry_pause(attempt: usize, may_return: bool) -> Option<Duration> {
    let last = RETRY_PAUSES_S.last().filter(|_| may_return);
    RETRY_PAUSES_S.get(attempt).or(last).copied().map(Duration::from_secs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unread_chunks_are_tried_for_as_long_as_they_may_return() {
        let total =
            |may_return| (0..1000).map_while(|it| retry_pause(it, may_return)).sum::<Duration>().as_secs();
        assert_eq!([total(false), total(true)], [160, 2 + 8 + 998 * 30]);
    }
}
