//! Keeps the bytes that sessions, prefixes and weights name, and brings them into memory.
//!
//! Its users say which chunks they refer to and which they need now. They never evict, wait for memory or choose a
//! source, and the store never calls them: a chunk that was evicted is simply absent when it is next asked for.
//!
//! [`Memory`] is the tier that engines read. `peer` fetches into it from other nodes' memory, and `disk` from
//! any host's drives. `promises` says which of the two is tried when. `unpacking` goes before both.

mod arrival;
mod blocking;
mod disk;
mod incoming;
mod memory;
mod partial;
pub mod peer;
mod promises;
mod transfer_handle;
mod unpacking;

use std::collections::BTreeMap;
use std::io;
use std::iter::repeat_n;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_catalog::{Catalog, Joined};
use tensorkeel_core::engine::{FetchLimit, MAX_DISK_KEYS_CHUNKS};
use tensorkeel_core::{BlockInfo, ChunkId, ChunkRef, Key, Namespace, NodeId};
use tensorkeel_transport::{Packing, Transport, Urgency};
use tokio::time::{Instant, timeout_at};

pub use self::arrival::{Arrival, FetchError};
pub(crate) use self::disk::Disks;
#[cfg(feature = "fuzzing")]
pub(crate) use self::disk::label::Label;
pub use self::memory::{Allowance, Cached, Memory, Need};
pub(crate) use self::memory::{Ticket, Watches, compute_versions, reading};
pub(crate) use self::peer::Possession;
pub use self::peer::Want;
use self::peer::{Fetcher, Manifests, Possessions};
use self::promises::Promises;
use self::unpacking::Unpacking;
use crate::Config;
use crate::clock::Clock;
use crate::directory::Directory;

/// All of a node's tiers.
pub(crate) struct Store {
    memory: Rc<Memory>,
    fetcher: Rc<Fetcher>,
    manifests: Manifests,
    possessions: Possessions,
    disks: Rc<Disks>,
    promises: Rc<Promises>,
    unpacking: Rc<Unpacking>,
}

/// What a fetch is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// An engine waits. For as long as the arrivals are held, even an idle session may be evicted for it.
    Turn,
    /// A turn's too, but what cannot arrive within the limit is shed, and nothing is waited for beyond the instant.
    LimitedTurn(FetchLimit, Instant),
    /// It is as urgent, because appends wait for it or a turn is about to, but evicts no session.
    Handover,
    /// Nobody waits, and only spares are evicted.
    Background,
}

impl Store {
    /// Starts to serve `memory` and this node's drives to peers.
    pub(crate) fn start(
        config: &Config,
        cluster: (&Joined, &Catalog),
        clock: Clock,
        transport: &Transport,
        directory: Rc<Directory>,
        memory: Rc<Memory>,
    ) -> io::Result<Rc<Self>> {
        let fetcher = Fetcher::new(transport, memory.clone(), config.fetch_lanes());
        let promises = fetcher.promises().clone();
        fetcher.share_health(&directory);
        let manifests = Manifests::start(transport.links.clone(), memory.clone(), fetcher.clone());
        let possessions = Possessions::start(transport.links.clone(), memory.clone(), fetcher.clone());
        let disks =
            Disks::start(config, cluster, clock, transport, directory, memory.clone(), promises.clone())?;
        fetcher.use_own_fragments(disks.own_fragments());
        let unpacking = Unpacking::new(memory.clone(), fetcher.clone(), config.processors.max(1));
        if config.packing != Packing::Never {
            memory.start_packing(config.processors.div_ceil(4));
        }
        Ok(Rc::new(Self { memory, fetcher, manifests, possessions, disks, promises, unpacking }))
    }

    pub(crate) fn disks(&self) -> &Disks {
        &self.disks
    }

    /// Replaces the namespaces' quotas in every tier, and the tenants' shares of memory and of the drives.
    pub(crate) fn set_quotas(
        &self,
        quotas: &BTreeMap<Namespace, u64>,
        [mut memory, disk]: [BTreeMap<Namespace, u64>; 2],
    ) {
        memory.extend(quotas.clone());
        self.memory.set_quotas(&memory);
        self.disks.set_quotas(quotas, disk);
    }

    pub(crate) fn memory(&self) -> &Rc<Memory> {
        &self.memory
    }

    pub(crate) fn peers(&self) -> &Fetcher {
        &self.fetcher
    }

    /// Brings chunks into memory, with one arrival for each want. Earlier wants tend to arrive first.
    ///
    /// A chunk keeps coming for as long as its arrival or a [`Cached`] reference to it lives.
    /// `context` has the blocks of each chunk that the caller needs, and whether it is here or among the wants.
    pub(crate) fn fetch(
        &self,
        namespace: &Namespace,
        mut wants: Vec<Want>,
        context: impl Iterator<Item = (u32, bool)>,
        purpose: Purpose,
    ) -> Vec<Arrival> {
        if wants.is_empty() {
            return Vec::new();
        }
        let unpacked = self.unpacking.take(namespace, &mut wants, purpose);
        let mut is_packed = unpacked.iter().map(Option::is_some);
        let context = context.map(|(blocks, is_here)| (blocks, is_here || is_packed.next() == Some(true)));
        let mut fetched = self.fetch_absent(namespace, wants, context, purpose).into_iter();
        unpacked.into_iter().filter_map(|arrival| arrival.or_else(|| fetched.next())).collect()
    }

    fn fetch_absent(
        &self,
        namespace: &Namespace,
        mut wants: Vec<Want>,
        context: impl Iterator<Item = (u32, bool)>,
        purpose: Purpose,
    ) -> Vec<Arrival> {
        let (Purpose::LimitedTurn(limit, latest), count @ 1..) = (purpose, wants.len()) else {
            return self.fetcher.fetch(namespace, wants, purpose);
        };
        let now = Instant::now();
        let limit = FetchLimit { max: latest.saturating_duration_since(now), ..limit };
        let (admitted, worth) =
            self.promises.admit(wants.iter().map(|want| want.chunk).zip(at_stake(context)), limit);
        wants.truncate(admitted);
        let arrivals =
            self.fetcher.fetch(namespace, wants, purpose).into_iter().map(|it| it.due_by(now + worth));
        arrivals.chain(repeat_n(Arrival::ready(Err(FetchError::Shed)), count - admitted)).collect()
    }

    /// How long it will take to bring all that turns are waiting for, and then `more_bytes`.
    pub(crate) fn time_to_fetch(&self, more_bytes: u64) -> Duration {
        self.promises.time_to_fetch(more_bytes)
    }

    /// Whether bytes of any chunk have arrived `within` this time.
    pub(crate) fn has_progressed(&self, within: Duration) -> bool {
        self.promises.has_progressed(within)
    }

    /// Whether a chunk is on its way.
    pub(crate) fn is_fetching(&self, chunk: ChunkId) -> bool {
        self.promises.is_pending(chunk)
    }

    /// Whether a chunk of this size is in memory or on its way.
    pub(crate) fn may_have(&self, chunk: ChunkId, bytes: u32) -> bool {
        self.memory.keeps(chunk, bytes) || self.is_fetching(chunk)
    }

    /// The blocks of each chunk that could be fetched now. It moves no payload.
    pub(crate) async fn describe(&self, wants: &[Want]) -> Vec<Option<Arc<[BlockInfo]>>> {
        let mut found = self.manifests.ask(wants).await;
        let absent = wants.iter().zip(&found).filter(|(_, blocks)| blocks.is_none());
        let on_disk = self.disks.describe(&Vec::from_iter(absent.map(|(want, _)| want.chunk))).await;
        found.iter_mut().filter(|blocks| blocks.is_none()).zip(on_disk).for_each(|(blocks, it)| *blocks = it);
        found
    }

    /// The keys of those of `chunks` that this node refers to in `namespace`, as far as the drives give them by `deadline`.
    pub(crate) async fn disk_keys(
        &self,
        namespace: &Namespace,
        chunks: &[ChunkId],
        deadline: Instant,
    ) -> Vec<(ChunkId, Vec<Key>)> {
        let known = chunks.iter().take(MAX_DISK_KEYS_CHUNKS);
        let chunks = Vec::from_iter(known.filter_map(|chunk| self.memory.striped(namespace, *chunk)));
        let found = timeout_at(deadline, self.disks.describe_near(&chunks)).await.unwrap_or_default();
        let keys = |blocks: &[BlockInfo]| blocks.iter().map(|block| block.key.clone()).collect();
        chunks.iter().zip(found).filter_map(|(chunk, blocks)| Some((chunk.id, keys(&blocks?)))).collect()
    }

    /// What `node` has of `chunks` in its memory.
    pub(crate) async fn possession(&self, node: NodeId, chunks: &[ChunkRef]) -> Possession {
        self.possessions.ask(node, chunks).await
    }

    /// Whether `node` says that it has all of `chunks` in its memory.
    pub(crate) async fn has_all(&self, node: NodeId, chunks: &[ChunkRef]) -> bool {
        self.possessions.has_all(node, chunks).await
    }

    /// How much more this node could take without evicting more than spares and replicas.
    pub(crate) fn available_bytes(&self) -> u64 {
        self.memory
            .available_bytes()
            .saturating_sub(self.fetcher.incoming_bytes() + self.disks.incoming_bytes())
    }
}

/// For each chunk that is absent, its blocks and those that are here but of no use without it.
fn at_stake(context: impl Iterator<Item = (u32, bool)>) -> Vec<u32> {
    let mut stakes = Vec::new();
    for (blocks, is_here) in context {
        stakes.extend((!is_here).then_some(0));
        stakes.last_mut().into_iter().for_each(|stake| *stake += blocks);
    }
    stakes
}

impl Purpose {
    /// That of an engine's call. With a limit, it ends in a miss before its `deadline` could make it fail.
    pub(crate) fn of_call(limit: Option<FetchLimit>, deadline: Instant) -> Self {
        limit.map_or(Self::Turn, |limit| {
            let now = Instant::now();
            Self::LimitedTurn(limit, now + limit.max.min(deadline.saturating_duration_since(now)))
        })
    }

    fn is_turn(self) -> bool {
        matches!(self, Self::Turn | Self::LimitedTurn(..))
    }

    fn urgency(self) -> Urgency {
        if self == Self::Background { Urgency::Background } else { Urgency::Turn }
    }
}
