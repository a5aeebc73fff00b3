//! Keeps the chunks that chains have inherited from being served beside another version of their keys.
//!
//! A put asks the holders of a chunk's own chain before it replaces that, and knows of no heir. So a node that has a chunk
//! only through an heir asks who owns its key: as soon as that is so, and again from time to time. If that chain lists the
//! chunk, the node becomes one of its holders. If it has another, the node gives its own up. A search asks before it fetches one.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use tensorkeel_core::{ChunkId, ChunkRef, Error, KeyHash, KeyId, Namespace, NodeId, SessionId};
use tensorkeel_protocol::chains::first_own;
use tensorkeel_protocol::state::{Command, Session, SessionOp, prefix};
use tokio::time::{Instant, sleep};

use super::Prefixes;
use super::message::{Answer, Question};
use super::search::MAX_LOOKUP_KEYS;

const ROUND_PAUSE: Duration = Duration::from_secs(3);
/// A round rests this long for each chunk that it has asked about or been told of.
const PAUSE_PER_CHUNK: Duration = Duration::from_micros(20);
const AT_ONCE: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(1);

/// The first keys and the ids of the chunks that some chains have not inherited.
type Owned = (HashSet<KeyHash>, HashSet<ChunkId>);

impl Prefixes {
    /// Checks each chain that has just become the only one here to list a chunk.
    pub(super) async fn check_new_heirs(self: Rc<Self>) {
        loop {
            self.check_heirs(self.describer.new_heirs().await).await;
        }
    }

    pub(super) async fn check_all_heirs(self: Rc<Self>) {
        loop {
            self.directory.rest(ROUND_PAUSE).await;
            self.check_heirs(self.sessions.chains()).await;
        }
    }

    /// Only a logged read proves that a chunk was replaced. Those are spent on the few heirs that questions in bulk put in doubt.
    async fn check_heirs(&self, chains: impl IntoIterator<Item = SessionId>) {
        let mut by_namespace = BTreeMap::<_, (Vec<_>, BTreeMap<_, _>)>::new();
        for chain in chains {
            let inherited = self.sessions.inheritance(&chain);
            if !inherited.is_empty() {
                let (heirs, chunks) = by_namespace.entry(chain.namespace.clone()).or_default();
                chunks.extend(inherited.into_iter().map(|chunk| (chunk.id, chunk)));
                heirs.push(chain);
            }
            tokio::task::consume_budget().await;
        }
        for (namespace, (heirs, chunks)) in by_namespace {
            let (owned, unheld) = self.survey(&namespace, &Vec::from_iter(chunks.values().copied())).await;
            let is_here = |id| chunks.get(id).is_some_and(|it| self.store.may_have(it.id, it.bytes));
            let heads =
                BTreeSet::from_iter(unheld.iter().filter(|(_, id)| is_here(id)).map(|(head, _)| *head));
            stream::iter(heads).for_each_concurrent(AT_ONCE, |head| self.hold(&namespace, head)).await;
            let doubted = displaced(&Vec::from_iter(chunks.into_values()), &owned);
            if doubted.is_empty() {
                continue;
            }
            let check = async |heir: SessionId| {
                tokio::task::consume_budget().await;
                let inherited = self.sessions.inheritance(&heir);
                inherited.iter().find(|chunk| doubted.contains(&chunk.id))?;
                self.replaced(&namespace, &inherited, None).await
            };
            let replaced: Vec<_> = stream::iter(heirs).map(check).buffer_unordered(AT_ONCE).collect().await;
            self.sessions.disinherit(&replaced.into_iter().flatten().flatten().collect());
        }
    }

    /// Becomes a holder of the chain `head`. That needs no copy, since a chunk is asked for by its id.
    async fn hold(&self, namespace: &Namespace, head: KeyId) {
        let chain = SessionId::chain(namespace, head);
        let (slot, hold) = (chain.slot(), Command::Session(chain, SessionOp::Read { hold: true }));
        if !self.directory.is_down(slot) {
            drop(self.directory.commit(slot, hold, Instant::now() + TIMEOUT, drop).await);
        }
    }

    /// What the chains of the keys of `chunks` have, and for which of that they would not ask this node.
    ///
    /// It is the word of the owners that answer.
    async fn survey(&self, namespace: &Namespace, chunks: &[ChunkRef]) -> (Owned, Vec<(KeyId, ChunkId)>) {
        let (mut owned, mut unheld, mut asked) = (Owned::default(), Vec::new(), HashSet::default());
        for batch in chunks.chunks(MAX_LOOKUP_KEYS) {
            let listings = self.look_up(namespace, &first_keys(namespace, batch)).await;
            let mut by_owner = BTreeMap::<_, Vec<_>>::new();
            for head in listings.iter().filter_map(|listing| listing.chain).filter(|it| asked.insert(*it)) {
                let slot = SessionId::chain(namespace, head).slot();
                if let Some(shard) = self.directory.machine().topology().shard_at(slot) {
                    by_owner.entry(shard.owner).or_default().push(head);
                }
            }
            let ask = |(owner, heads)| {
                self.peers.ask(owner, Question::OwnChunks(namespace.clone(), heads), TIMEOUT)
            };
            let mut count = batch.len();
            for answer in join_all(by_owner.into_iter().map(ask)).await {
                if let Ok(Answer::OwnChunks(own, not_held)) = answer {
                    unheld.extend(not_held);
                    count += own.len();
                    owned.extend(own);
                }
            }
            if chunks.len() > MAX_LOOKUP_KEYS {
                sleep(PAUSE_PER_CHUNK * count as u32).await;
            }
        }
        (owned, unheld)
    }

    /// The answer to [`Question::OwnChunks`].
    pub(super) fn own_chunks_here(&self, asker: NodeId, namespace: &Namespace, heads: &[KeyId]) -> Answer {
        let (machine, mut own, mut unheld) = (self.directory.machine(), Vec::new(), Vec::new());
        for &head in heads {
            let chain = SessionId::chain(namespace, head);
            let Some(record) = machine.state_at(chain.slot()).and_then(|it| it.session(&chain)) else {
                continue;
            };
            own.extend(own_chunks(namespace, head, record));
            if record.home != asker {
                let blocks = record.holders.iter().find(|it| it.node == asker).map_or(0, |it| it.blocks);
                let held = prefix(record.chunks.iter().copied(), blocks).count();
                let first = held.max(first_own(namespace, head, record.chunks.iter()));
                unheld.extend(record.chunks[first..].iter().map(|it| (head, it.id)));
            }
        }
        Answer::OwnChunks(own, unheld)
    }

    /// Those of `chunks` that the owners of their keys no longer list, and have others for. `None` if some do not answer.
    ///
    /// Only the first chunk of a put has a link, so the chains of all of them are looked into. A chunk that its own chain
    /// still lists belongs to a put that began at another key, and may be served beside its rival.
    ///
    /// It waits for slow owners and their successors only if it has a `deadline`.
    pub(super) async fn replaced(
        &self,
        namespace: &Namespace,
        chunks: &[ChunkRef],
        deadline: Option<Instant>,
    ) -> Option<HashSet<ChunkId>> {
        let mut owners = HashSet::default();
        for batch in chunks.chunks(MAX_LOOKUP_KEYS) {
            let keys = first_keys(namespace, batch);
            for (key, mut listing) in keys.iter().zip(self.look_up(namespace, &keys).await) {
                if !listing.is_current {
                    listing = Box::pin(self.insist(namespace, *key, deadline?)).await.ok()?;
                }
                owners.extend(listing.chain);
            }
        }
        let mut owned = Owned::default();
        for head in owners {
            let chain = SessionId::chain(namespace, head);
            if self.directory.is_down(chain.slot()) {
                return None;
            }
            let until = deadline.unwrap_or(Instant::now() + TIMEOUT);
            let record = match self.sessions.peek_record(&chain, until).await {
                Err(Error::Miss(_)) => continue,
                record => record.ok()?,
            };
            owned.extend(own_chunks(namespace, head, &record));
        }
        Some(displaced(chunks, &owned))
    }
}

fn first_keys(namespace: &Namespace, chunks: &[ChunkRef]) -> Vec<KeyId> {
    chunks.iter().map(|chunk| chunk.first_key.within(namespace)).collect()
}

fn own_chunks(
    namespace: &Namespace,
    head: KeyId,
    record: &Session,
) -> impl Iterator<Item = (KeyHash, ChunkId)> {
    record.chunks[first_own(namespace, head, record.chunks.iter())..].iter().map(|it| (it.first_key, it.id))
}

fn displaced(chunks: &[ChunkRef], (keys, ids): &Owned) -> HashSet<ChunkId> {
    chunks.iter().filter(|it| keys.contains(&it.first_key) && !ids.contains(&it.id)).map(|it| it.id).collect()
}
