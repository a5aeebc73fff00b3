//! The chunks that are on their way into memory, and which tiers may still bring each.
//!
//! Peers' memory is tried first. The drives are tried once every peer lacks the chunk, or as soon as all that are left
//! are late, so no turn waits for a silent peer to be given up. A chunk is missing only when both tiers have failed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::engine::FetchLimit;
use tensorkeel_core::inspect::Origin;
use tensorkeel_core::{BlockInfo, ChunkId, ChunkRef, Namespace, NodeId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::shedding::{Absent, Backlog, FetchId};
use tensorkeel_transport::{Began, Urgency};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::arrival::{Arrival, FetchError, Promise};
use super::incoming::IncomingChunk;
use super::{Memory, Need, Purpose};
use crate::waits::Cause;

/// One promise for each chunk, however many want it.
pub(super) struct Promises {
    memory: Rc<Memory>,
    pending: RefCell<HashMap<ChunkId, Pending>>,
    /// Those of them that are urgent.
    backlog: RefCell<Backlog>,
    /// The chunks that the disk tier has yet to hear of.
    for_disk: RefCell<Vec<ChunkRef>>,
    has_some_for_disk: Notify,
    /// When bytes of any last came.
    last_arrival: Cell<Option<Instant>>,
}

struct Pending {
    promise: Promise,
    chunk: ChunkRef,
    namespace: Namespace,
    urgency: Urgency,
    /// The first urgent fetch that asked for it, and the size that it gave.
    fetch: Option<(FetchId, u64)>,
    /// When the first long one began.
    began: Option<Began>,
    peers_may_have: bool,
    disks: DiskRead,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum DiskRead {
    /// The chunk has no stripe, or too few fragments.
    RuledOut,
    Untried,
    Trying,
}

impl Promises {
    pub(super) fn new(memory: Rc<Memory>, link_bytes_per_s: Option<u64>) -> Rc<Self> {
        let (pending, for_disk, has_some_for_disk, last_arrival) = Default::default();
        let backlog = RefCell::new(Backlog::new(link_bytes_per_s));
        Rc::new(Self { memory, pending, backlog, for_disk, has_some_for_disk, last_arrival })
    }

    /// See [`Backlog::admit`]. Each chunk comes with the blocks that it saves.
    pub(super) fn admit(
        &self,
        chunks: impl Iterator<Item = (ChunkRef, u32)>,
        limit: FetchLimit,
    ) -> (usize, Duration) {
        let pending = self.pending.borrow();
        let absent = chunks.map(|(chunk, blocks)| Absent {
            bytes: chunk.bytes.into(),
            blocks,
            fetch: pending.get(&chunk.id).and_then(|it| Some(it.fetch?.0)),
        });
        self.backlog.borrow().admit(&Vec::from_iter(absent), limit)
    }

    /// See [`Backlog::time_to_fetch`].
    pub(super) fn time_to_fetch(&self, more_bytes: u64) -> Duration {
        self.backlog.borrow().time_to_fetch(more_bytes)
    }

    /// A name for the chunks that one caller is about to [expect](Self::expect).
    pub(super) fn next_fetch(&self) -> FetchId {
        self.backlog.borrow_mut().next_id()
    }

    /// The peers are about to be asked for `chunk`. It is sought on disk too if it has a stripe.
    pub(super) fn expect(
        &self,
        namespace: &Namespace,
        chunk: ChunkRef,
        fetch: FetchId,
        purpose: Purpose,
    ) -> Arrival {
        let (mut all, urgency) = (self.pending.borrow_mut(), purpose.urgency());
        let pending = all.entry(chunk.id).or_insert_with(|| Pending {
            promise: Promise::default(),
            chunk,
            namespace: namespace.clone(),
            urgency,
            fetch: None,
            began: None,
            peers_may_have: true,
            disks: DiskRead::RuledOut,
        });
        if chunk.stripe.is_some() && pending.disks == DiskRead::RuledOut {
            (pending.chunk, pending.disks) = (chunk, DiskRead::Untried);
        }
        if urgency < pending.urgency && pending.disks == DiskRead::Trying {
            self.tell_disks(pending.chunk);
        }
        (pending.urgency, pending.peers_may_have) = (urgency.min(pending.urgency), true);
        if urgency == Urgency::Turn && pending.fetch.is_none() {
            pending.fetch = Some((fetch, chunk.bytes.into()));
            self.backlog.borrow_mut().add(fetch, chunk.bytes.into());
        }
        pending.promise.arrival(purpose.is_turn())
    }

    /// `chunks` belong to a long fetch of a turn, which `began` then.
    pub(super) fn note_long_fetch(&self, chunks: impl IntoIterator<Item = ChunkId>, began: Began) {
        let mut all = self.pending.borrow_mut();
        for chunk in chunks {
            all.entry(chunk)
                .and_modify(|pending| pending.began = Some(pending.began.unwrap_or(began).min(began)));
        }
    }

    /// When the oldest long fetch of `chunks` began. `None` unless each is in one.
    pub(super) fn began(&self, chunks: impl Iterator<Item = ChunkId>) -> Option<Began> {
        chunks.filter_map(|chunk| Some(self.pending.borrow().get(&chunk)?.began)).min()?
    }

    /// Bytes have come. Transfers share the link, so it may be long before any of their chunks is whole.
    pub(super) fn note_progress(&self) {
        self.last_arrival.set(Some(Instant::now()));
    }

    pub(super) fn has_progressed(&self, within: Duration) -> bool {
        self.last_arrival.get().is_some_and(|at| at.elapsed() < within)
    }

    /// Whether a chunk is on its way.
    pub(super) fn is_pending(&self, chunk: ChunkId) -> bool {
        self.pending.borrow().contains_key(&chunk)
    }

    /// The same, but a chunk that nobody waits for or refers to is given up first.
    pub(super) fn is_wanted(&self, chunk: ChunkId) -> bool {
        let is_abandoned = self.pending.borrow().get(&chunk).is_some_and(|it| it.promise.is_abandoned());
        if is_abandoned && !self.memory.is_wanted(chunk) {
            self.remove(chunk);
        }
        self.is_pending(chunk)
    }

    pub(super) fn chunk(&self, chunk: ChunkId) -> Option<ChunkRef> {
        self.pending.borrow().get(&chunk).map(|pending| pending.chunk)
    }

    /// What comes in the background is local by the time that a turn wants it.
    pub(super) fn note_origin(&self, chunk: &Chunk, origin: Origin, node: Option<NodeId>) {
        let cause = if origin == Origin::Disk { Cause::Drive } else { Cause::Source };
        self.pending.borrow().get(&chunk.id()).inspect(|it| it.promise.note_supplier((cause, node)));
        if self.urgency(chunk.id()) == Some(Urgency::Turn) {
            chunk.set_origin(origin);
        }
    }

    pub(super) fn urgency(&self, chunk: ChunkId) -> Option<Urgency> {
        self.pending.borrow().get(&chunk).map(|pending| pending.urgency)
    }

    /// An only copy is evicted for `chunk` only while a turn holds one of its arrivals.
    pub(super) fn need(&self, chunk: ChunkId, urgency: Urgency) -> Need<'static> {
        let while_held = self.pending.borrow().get(&chunk).and_then(|pending| pending.promise.insistence());
        Need { is_urgent: urgency == Urgency::Turn && while_held.is_some(), while_held, ..Need::default() }
    }

    /// Memory for a chunk that is on its way.
    pub(super) async fn reserve(&self, chunk: ChunkId, blocks: Arc<[BlockInfo]>) -> Option<IncomingChunk> {
        let (namespace, urgency) =
            self.pending.borrow().get(&chunk).map(|it| (it.namespace.clone(), it.urgency))?;
        IncomingChunk::reserve(&self.memory, chunk, namespace, blocks, self.need(chunk, urgency)).await
    }

    pub(super) fn settle(&self, chunk: ChunkId, result: Result<Chunk, FetchError>) {
        if let Ok(arrived) = &result
            && self
                .pending
                .borrow()
                .get(&chunk)
                .is_some_and(|it| it.disks == DiskRead::Trying && !it.peers_may_have)
        {
            self.memory.note_read_back(arrived.bytes());
        }
        if result.is_ok() {
            self.note_progress();
        }
        if let Some(promise) = self.remove(chunk) {
            // An engine may have written the same chunk here in the meantime.
            let result = result.or_else(|error| self.memory.arena().get(chunk).ok_or(error));
            result.iter().for_each(|chunk| self.memory.admit(chunk));
            promise.keep(result);
        }
    }

    /// Every peer that may still have `chunk` is slow to answer.
    pub(super) fn peers_are_late(&self, chunk: ChunkId) {
        if let Some(pending) =
            self.pending.borrow_mut().get_mut(&chunk).filter(|it| it.disks == DiskRead::Untried)
        {
            pending.disks = DiskRead::Trying;
            self.tell_disks(pending.chunk);
        }
    }

    pub(super) fn peers_lack(&self, chunk: ChunkId) {
        self.peers_are_late(chunk);
        self.rule_out(chunk, |pending| pending.peers_may_have = false);
    }

    pub(super) fn disks_lack(&self, chunk: ChunkId) {
        self.rule_out(chunk, |pending| pending.disks = DiskRead::RuledOut);
    }

    /// Waits for chunks that should be read from disk, or whose reading has become more urgent.
    pub(super) async fn next_for_disk(&self) -> Vec<ChunkRef> {
        while self.for_disk.borrow().is_empty() {
            self.has_some_for_disk.notified().await;
        }
        self.for_disk.take()
    }

    fn remove(&self, chunk: ChunkId) -> Option<Promise> {
        let Pending { promise, fetch, .. } = self.pending.borrow_mut().remove(&chunk)?;
        if let Some((fetch, bytes)) = fetch {
            self.backlog.borrow_mut().remove(fetch, bytes);
        }
        Some(promise)
    }

    fn tell_disks(&self, chunk: ChunkRef) {
        self.for_disk.borrow_mut().push(chunk);
        self.has_some_for_disk.notify_one();
    }

    fn rule_out(&self, chunk: ChunkId, tier: impl FnOnce(&mut Pending)) {
        let is_missing = self.pending.borrow_mut().get_mut(&chunk).is_some_and(|pending| {
            tier(pending);
            !pending.peers_may_have && pending.disks == DiskRead::RuledOut
        });
        if is_missing {
            self.settle(chunk, Err(FetchError::Missing));
        }
    }
}
