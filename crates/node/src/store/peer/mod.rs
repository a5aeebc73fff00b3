//! Brings chunks from other nodes into this one's memory, and serves its own to them.
//!
//! A fetch first asks its sources, over the control links, to describe the chunks. That shows who is
//! alive and who has what, and a small fetch gets its bytes in the same reply. Larger ones then move
//! on streams, straight into the arena, from every source that has them.
//!
//! A description is checked against the chunk's id and the bytes against the description, so a source can
//! cost time but never give a wrong byte. A chunk is fetched once however many want it. Every want ends:
//! with the chunk, or as missing once each source has failed it or has been silent for half a second.
//!
//! When several nodes want the same chunks at once, their source refers each to the one before it, which forwards every
//! block as soon as it has verified it. The source remains the fallback, so a forwarder too can cost only time.
//!
//! `plan` decides, `transfer` moves bytes, `serve` is the other end, `referrals` and `forwarding`
//! make broadcast chains, and this module joins them.

mod forwarding;
mod manifests;
mod plan;
mod possession;
mod preconnect;
mod referrals;
mod serve;
#[cfg(test)]
mod tests;
mod transfer;
mod wire;

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::FutureExt;
use smallvec::SmallVec;
use tensorkeel_core::inspect::Origin;
use tensorkeel_core::{BlockInfo, ChunkId, ChunkRef, Namespace, NodeId};
use tensorkeel_memory::Chunk;
use tensorkeel_transport::{Began, Channel, Links, Service, Streams, Transport, Urgency};
use tokio::task::spawn_local;
use tokio::time::sleep;
use tracing::warn;

use self::forwarding::{Forwarding, Offers};
pub(super) use self::manifests::Manifests;
use self::plan::{Action, Failure, Limits, Order, Plan, TICK, TransferId};
pub(crate) use self::possession::Possession;
pub(super) use self::possession::Possessions;
use self::preconnect::Preconnector;
use self::referrals::Referrals;
use self::wire::{Description, Message, Question};
use super::blocking::spawn_blocking;
use super::disk::{OwnFragment, OwnFragments};
use super::incoming::{IncomingChunk, Outcome};
use super::promises::Promises;
use super::transfer_handle::TransferHandle;
use super::{Arrival, FetchError, Memory, Purpose};
use crate::directory::{Directory, News};

/// A fetch of this size keeps every lane busy for a while.
const WIDE_BYTES: u64 = 128 << 20;

/// A node's fetches.
pub struct Fetcher {
    this: Weak<Self>,
    links: Rc<Links>,
    streams: Streams,
    memory: Rc<Memory>,
    preconnector: Preconnector,
    plan: RefCell<Plan>,
    referrals: RefCell<Referrals>,
    forwarding: Forwarding,
    promises: Rc<Promises>,
    transfers: RefCell<HashMap<TransferId, Arc<TransferHandle>>>,
    /// Judges the sources' health.
    directory: OnceCell<Rc<Directory>>,
    own: OnceCell<OwnFragments>,
    ticking: Cell<bool>,
    fetched_bytes: Cell<u64>,
}

/// A chunk to bring here.
#[derive(Debug, Clone)]
pub struct Want {
    /// The chunk. All of it is fetched, however few of its blocks are used.
    pub chunk: ChunkRef,
    /// Nodes that may have it, best first.
    pub sources: SmallVec<[NodeId; 4]>,
}

impl Fetcher {
    /// Starts to serve `memory`'s chunks to peers. A fetch has so many `lanes` at most. Call it on the control thread.
    pub fn new(transport: &Transport, memory: Rc<Memory>, lanes: usize) -> Rc<Self> {
        let Transport { links, streams } = transport.clone();
        let (arena, offers) = (memory.arena().clone(), Offers::default());
        let forwarding = Forwarding::new(links.clone(), arena.clone(), offers.clone());
        let deliveries = memory.deliveries();
        streams.serve(Service::Chunks, move |receiver, stream| {
            serve::send_chunks(&arena, &offers, &deliveries, receiver, stream)
        });
        let limits = Limits::new(lanes, links.bytes_per_s()).on_rails(links.rails());
        let fetcher = Rc::new_cyclic(|this| Self {
            this: this.clone(),
            preconnector: Preconnector::default(),
            referrals: RefCell::default(),
            forwarding,
            promises: Promises::new(
                memory.clone(),
                links.bytes_per_s().map(|rate| rate.saturating_mul(links.rails() as u64)),
            ),
            links,
            streams,
            memory,
            plan: RefCell::new(Plan::new(limits)),
            transfers: RefCell::default(),
            directory: OnceCell::new(),
            own: OnceCell::new(),
            ticking: Cell::new(false),
            fetched_bytes: Cell::new(0),
        });
        let this = fetcher.clone();
        fetcher.links.subscribe(Channel::Fetch, move |from, message| this.receive(from, message));
        let this = fetcher.clone();
        fetcher.links.on_down(move |peer, down| {
            this.plan.borrow_mut().link_down(Instant::now(), peer, down);
            this.act();
        });
        fetcher
    }

    /// One arrival for each want. Earlier wants tend to arrive first.
    ///
    /// A chunk is given up once all of its arrivals have been dropped, and nothing in memory refers to it.
    pub fn fetch(&self, namespace: &Namespace, mut wants: Vec<Want>, purpose: Purpose) -> Vec<Arrival> {
        let (mut arrivals, fetch) = (Vec::with_capacity(wants.len()), self.promises.next_fetch());
        wants.retain_mut(|want| {
            let resident = self.memory.arena().get(want.chunk.id);
            let absent = resident.is_none();
            want.sources.retain(|source| *source != self.links.id());
            arrivals.push(match resident {
                Some(chunk) => {
                    self.memory.admit(&chunk);
                    Arrival::ready(Ok(chunk))
                }
                None => self.promises.expect(namespace, want.chunk, fetch, purpose),
            });
            absent
        });
        let bytes = wants.iter().map(|want| u64::from(want.chunk.bytes)).sum();
        if purpose.urgency() == Urgency::Turn && self.plan.borrow().limits().is_long(bytes) {
            self.promises.note_long_fetch(wants.iter().map(|want| want.chunk.id), Began::ago(Duration::ZERO));
        }
        if !wants.is_empty() {
            self.plan.borrow_mut().want(Instant::now(), namespace, wants, purpose.urgency());
            self.act();
        }
        arrivals
    }

    /// Gets ready for a fetch of `bytes` from `source`, if that is large. It is cheap to repeat.
    pub fn expect_from(&self, source: NodeId, bytes: u64) {
        if bytes >= WIDE_BYTES {
            self.preconnector.connect(&self.streams, source, self.plan.borrow().limits().lanes);
        }
    }

    /// From now on it reports how long its transfers take, and goes by what the cluster knows of their sources.
    pub(super) fn share_health(&self, directory: &Rc<Directory>) {
        let (this, known) = (self.rc(), self.directory.get_or_init(|| directory.clone()).clone());
        directory.listen(move |news| {
            if matches!(news, News::Members) {
                this.plan.borrow_mut().set_degraded(known.degraded_members());
            }
        });
    }

    /// Lets long fetches leave out what is on this node's drives.
    pub(super) fn use_own_fragments(&self, own: OwnFragments) {
        self.own.get_or_init(|| own);
    }

    /// What it has been asked for. The disk tier takes over what the peers lack.
    pub(super) fn promises(&self) -> &Rc<Promises> {
        &self.promises
    }

    /// The size of the chunks that have yet to be given memory.
    pub(super) fn incoming_bytes(&self) -> u64 {
        self.plan.borrow().unstarted_bytes()
    }

    /// Whether `source` has just been found silent or gone.
    fn is_shunned(&self, source: NodeId) -> bool {
        self.plan.borrow().is_shunned(Instant::now(), source)
    }

    /// The payload that has arrived intact since the node started.
    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_bytes.get()
    }

    fn receive(&self, from: NodeId, message: Message) {
        match message {
            Message::Describe { chunks, question } => return self.answer(from, chunks, question),
            Message::Ping => return self.links.send(from, Channel::Fetch, &Message::Pong),
            Message::Described(mut chunks) => {
                // It was asked as a source before it became a forwarder, and is asked again as one.
                chunks.retain(|it| {
                    !it.blocks.is_empty() || !self.plan.borrow().is_forwarded_by(from, it.chunk)
                });
                chunks.into_iter().for_each(|chunk| self.take_description(from, chunk))
            }
            Message::Forwarding(chunks) => {
                chunks.into_iter().for_each(|chunk| self.take_description(from, chunk))
            }
            Message::Pong => {}
            Message::Unconfirmed(chunks) => {
                chunks.into_iter().for_each(|it| self.memory.note_unconfirmed(it))
            }
            Message::Corrupt(chunk) => {
                // If it has rotted here, this node must stop saying that it has it, or others would wait for it for ever.
                self.memory.discard_packed(chunk);
                let chunk = self.memory.arena().get(chunk);
                chunk.into_iter().for_each(|chunk| drop(spawn_blocking(move || chunk.verify())));
            }
        }
        self.plan.borrow_mut().heard(from);
        self.act();
    }

    fn answer(&self, asker: NodeId, chunks: Vec<ChunkId>, question: Question) {
        if question == Question::Forward {
            return self.forwarding.ask(asker, chunks, |chunk| self.plan.borrow().wants(chunk));
        }
        let unconfirmed = Vec::from_iter(chunks.iter().copied().filter(|it| self.memory.is_unconfirmed(*it)));
        if !unconfirmed.is_empty() {
            self.links.send(asker, Channel::Fetch, &Message::Unconfirmed(unconfirmed));
        }
        for mut part in serve::describe(self.memory.arena(), &chunks, question == Question::Inline) {
            if question == Question::Join {
                let limits = self.plan.borrow().limits();
                self.referrals.borrow_mut().refer(Instant::now(), asker, &mut part, limits);
            }
            self.links.send(asker, Channel::Fetch, &Message::Described(part));
        }
    }

    fn take_description(&self, from: NodeId, Description { chunk, blocks, bytes, referral }: Description) {
        if let Some(referral) = referral.filter(|it| it.to != self.links.id()) {
            self.plan.borrow_mut().referred(Instant::now(), from, chunk, referral);
            self.promises.note_long_fetch([chunk], referral.began);
            if blocks.is_empty() {
                return;
            }
        }
        if bytes.is_empty() {
            return self.plan.borrow_mut().described(from, chunk, blocks);
        }
        let Some((namespace, urgency)) = self.plan.borrow_mut().check(from, chunk, &blocks) else { return };
        let this = self.rc();
        self.drive(async move {
            let incoming = this.reserve(chunk, namespace, blocks.into(), urgency).await;
            this.conclude(from, chunk, incoming.map_or(Outcome::Full, |incoming| incoming.fill_from(&bytes)));
        });
    }

    async fn reserve(
        &self,
        chunk: ChunkId,
        namespace: Namespace,
        blocks: Arc<[BlockInfo]>,
        urgency: Urgency,
    ) -> Option<IncomingChunk> {
        let need = self.promises.need(chunk, urgency);
        IncomingChunk::reserve(&self.memory, chunk, namespace, blocks, need).await
    }

    /// Runs `step` at once. Only if it has to wait for memory does it become a task.
    fn drive(&self, step: impl Future<Output = ()> + 'static) {
        let mut step = Box::pin(step);
        if step.as_mut().now_or_never().is_none() {
            let this = self.rc();
            spawn_local(step.map(move |()| this.act()));
        }
    }

    fn conclude(&self, source: NodeId, chunk: ChunkId, outcome: Outcome) {
        match outcome {
            Outcome::Arrived(arrived) => {
                self.promises.note_origin(&arrived, Origin::Peer, Some(source));
                if self.promises.began([chunk].into_iter()).is_some() {
                    self.memory.note_received(chunk);
                }
                self.fetched_bytes.update(|bytes| bytes + u64::from(arrived.bytes()));
                self.settle(chunk, Ok(arrived));
            }
            Outcome::Full => self.settle(chunk, Err(FetchError::Full)),
            Outcome::Lacking => self.plan.borrow_mut().rule_out(source, chunk),
            Outcome::Corrupt => {
                warn!(?source, ?chunk, "a chunk arrived with the wrong bytes");
                self.links.send(source, Channel::Fetch, &Message::Corrupt(chunk));
                self.plan.borrow_mut().rule_out(source, chunk);
            }
        }
    }

    fn settle(&self, chunk: ChunkId, result: Result<Chunk, FetchError>) {
        self.plan.borrow_mut().forget(chunk);
        self.promises.settle(chunk, result);
        self.forwarding.ended(chunk);
    }

    /// Does all that the plan calls for.
    fn act(&self) {
        let next = || self.plan.borrow_mut().poll_action();
        while let Some(action) = next() {
            match action {
                Action::Ask { source, chunks, question } => {
                    self.links.send(source, Channel::Fetch, &Message::Describe { chunks, question });
                }
                Action::Ping(source) => self.links.send(source, Channel::Fetch, &Message::Ping),
                Action::Start(order) => self.drive(self.rc().start(order)),
                Action::Cancel(id) => self.transfers.borrow().get(&id).into_iter().for_each(|it| it.cancel()),
                Action::Late(chunk) => self.promises.peers_are_late(chunk),
                Action::Miss(chunk) => {
                    self.promises.peers_lack(chunk);
                    self.forwarding.ended(chunk);
                }
            }
        }
        if !self.plan.borrow().is_idle() && !self.ticking.replace(true) {
            spawn_local(self.rc().tick_while_busy());
        }
    }

    /// Reserves only now, so that the first bytes wait for no more eviction than they need. It keeps its lane if it waits.
    async fn start(self: Rc<Self>, Order { id, source, urgency, may_use_drives, chunks }: Order) {
        let (handle, mut batch) = (Arc::new(TransferHandle::default()), Vec::with_capacity(chunks.len()));
        self.transfers.borrow_mut().insert(id, handle.clone());
        for (chunk, namespace, blocks) in chunks {
            match self.reserve(chunk, namespace, blocks, urgency).await {
                // The chunk is another transfer's by now.
                _ if handle.is_cancelled() => break,
                Some(incoming) => batch.push(incoming),
                None => self.settle(chunk, Err(FetchError::Full)),
            }
        }
        // Before the drives are read, so that the pulls of the nodes behind this one are ready.
        if !handle.is_cancelled() {
            self.forwarding.begun(&batch);
        }
        let own = if may_use_drives { self.read_own(&batch).await.unwrap_or_default() } else { Vec::new() };
        if batch.is_empty() || handle.is_cancelled() {
            self.transfers.borrow_mut().remove(&id);
            return self.plan.borrow_mut().ended(Instant::now(), id, None);
        }
        let (streams, this) = (self.streams.clone(), self.clone());
        let began = self.promises.began(batch.iter().map(|incoming| incoming.id));
        let (started, bytes) = (Instant::now(), batch.iter().map(IncomingChunk::bytes).sum());
        let guard = handle.cancel_on_drop();
        let moving =
            spawn_blocking(move || transfer::run(&streams, source, batch, own, (urgency, began), &handle));
        spawn_local(async move {
            let (outcomes, failure) = moving.await.unwrap_or((Vec::new(), Some(Failure::Broken)));
            drop(guard);
            // Background transfers wait for all others.
            if let Some(directory) =
                this.directory.get().filter(|_| urgency == Urgency::Turn && failure.is_none())
            {
                directory.note_exchange(source, started.elapsed(), bytes);
            }
            this.transfers.borrow_mut().remove(&id);
            if !outcomes.is_empty() {
                this.plan.borrow_mut().heard(source);
            }
            outcomes.into_iter().for_each(|(chunk, outcome)| this.conclude(source, chunk, outcome));
            this.plan.borrow_mut().ended(Instant::now(), id, failure);
            this.act();
        });
    }

    /// Drives that take longer than a round of all lanes would hold up the end of a fetch.
    async fn read_own(&self, batch: &[IncomingChunk]) -> Option<Vec<Option<OwnFragment>>> {
        let (limits, bytes) =
            (self.plan.borrow().limits(), batch.iter().map(IncomingChunk::bytes).sum::<usize>());
        let within = limits.wire_time((limits.lanes * bytes) as u64).max(TICK);
        self.own.get()?.read(batch.iter().map(|incoming| incoming.id).collect(), within).await
    }

    async fn tick_while_busy(self: Rc<Self>) {
        while !self.plan.borrow().is_idle() {
            sleep(TICK).await;
            self.tick();
            self.act();
        }
        self.ticking.set(false);
    }

    fn tick(&self) {
        let mut plan = self.plan.borrow_mut();
        for chunk in plan.wanted().into_iter().filter(|&chunk| !self.promises.is_wanted(chunk)) {
            plan.forget(chunk);
            self.forwarding.ended(chunk);
        }
        for (&id, _) in self.transfers.borrow().iter().filter(|(_, handle)| handle.has_moved()) {
            plan.progressed(id);
            self.promises.note_progress();
        }
        plan.tick(Instant::now(), |source| self.links.pulse(source));
        if let Some(directory) = self.directory.get() {
            plan.give_up_deposed(Instant::now(), |node| directory.seems_dead(node));
        }
    }

    fn rc(&self) -> Rc<Self> {
        self.this.upgrade().expect("a fetcher lives in an Rc")
    }
}
