//! Brings chunks from the drives of any hosts into memory. [`ReadPlan`] decides.
//!
//! Each pull has a blocking thread, and so has each large chunk while it is put together, verified and copied into the arena.
//! That is how drives, links and hashing overlap. Memory is reserved between the two, since the fragments say how much.

use std::cell::{Cell, RefCell};
use std::io::{self, Read};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::inspect::Origin;
use tensorkeel_core::{ChunkId, ChunkRef, NodeId};
use tensorkeel_protocol::disk::{Fragment, FragmentId, Goal, PullId, ReadAction, ReadLimits, ReadPlan, TICK};
use tensorkeel_transport::{Links, Urgency};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::sleep;
use tracing::{debug, warn};

use super::encoding::{Bytes, Decoder};
use super::exchange::{Arrived, Exchange};
use super::locator::{Locator, Scope};
use crate::store::FetchError;
use crate::store::blocking::spawn_blocking;
use crate::store::incoming::{Buffer, Outcome, describes};
use crate::store::promises::Promises;

/// Putting so small a chunk together takes about as long as waking another thread, and being woken by it.
const MAX_INLINE_BYTES: usize = 32 << 10;

/// This node's reads.
pub(super) struct Reader {
    promises: Rc<Promises>,
    locator: Rc<Locator>,
    exchange: Exchange,
    plan: RefCell<ReadPlan<Bytes>>,
    /// Each with how far it has come.
    pulls: RefCell<HashMap<PullId, (AbortHandle, Arc<Arrived>)>>,
    /// The chunks in the plan that have failed once already.
    retried: RefCell<HashSet<ChunkId>>,
    ticking: Cell<bool>,
    restored_bytes: Cell<u64>,
    /// Whose pull has ended last, and so has completed the chunks that are restored next.
    last_holder: Cell<Option<NodeId>>,
}

impl Reader {
    /// Starts to read whatever `promises` leaves to the drives.
    pub(super) fn start(
        links: &Links,
        promises: Rc<Promises>,
        locator: Rc<Locator>,
        exchange: Exchange,
    ) -> Rc<Self> {
        let plan = RefCell::new(ReadPlan::new(links.id(), ReadLimits::new(links.bytes_per_s())));
        let (pulls, retried, ticking, restored_bytes, last_holder) = Default::default();
        let this = Rc::new(Self {
            promises,
            locator,
            exchange,
            plan,
            pulls,
            retried,
            ticking,
            restored_bytes,
            last_holder,
        });
        let reader = this.clone();
        spawn_local(async move {
            loop {
                let chunks = reader.promises.next_for_disk().await;
                spawn_local(reader.clone().read(chunks, Goal::Readable));
            }
        });
        this
    }

    /// The payload that has come back intact since the node started.
    pub(super) fn restored_bytes(&self) -> u64 {
        self.restored_bytes.get()
    }

    /// The size of the chunks that have yet to be given memory.
    pub(super) fn incoming_bytes(&self) -> u64 {
        self.plan.borrow().wanted().map(|(_, bytes)| bytes).sum()
    }

    /// The second time, the goal is to find every fragment.
    async fn read(self: Rc<Self>, chunks: Vec<ChunkRef>, goal: Goal) {
        let found = self.locator.find(&chunks, goal, Scope::Reading).await;
        let (mut urgent, mut background) = (Vec::new(), Vec::new());
        for (chunk, locations) in chunks.into_iter().zip(found.locations) {
            match self.promises.urgency(chunk.id) {
                None => continue,
                Some(_) if !locations.is_readable() => {
                    self.promises.disks_lack(chunk.id);
                    continue;
                }
                Some(Urgency::Turn) => urgent.push((chunk, locations)),
                Some(Urgency::Background) => background.push((chunk, locations)),
            }
            if goal == Goal::Whole {
                self.retried.borrow_mut().insert(chunk.id);
            }
        }
        self.plan.borrow_mut().want(urgent, true);
        self.plan.borrow_mut().want(background, false);
        self.act();
    }

    /// Does all that the plan calls for.
    fn act(self: &Rc<Self>) {
        let mut again = Vec::new();
        while let Some(action) = { self.plan.borrow_mut().poll_action() } {
            match action {
                ReadAction::Pull { id, holder, is_urgent, fragments } => {
                    let urgency = if is_urgent { Urgency::Turn } else { Urgency::Background };
                    self.pull(id, holder, fragments, urgency);
                }
                ReadAction::Cancel(id) => {
                    self.pulls.borrow_mut().remove(&id).iter().for_each(|(task, _)| task.abort())
                }
                ReadAction::Restore(chunk, fragments) => {
                    drop(spawn_local(self.clone().restore(chunk, fragments)))
                }
                ReadAction::Miss(chunk) if self.retried.borrow_mut().remove(&chunk) => {
                    self.promises.disks_lack(chunk)
                }
                // The search may have stopped short of a substitute holder, or a drain may have passed a fragment on since.
                ReadAction::Miss(chunk) => again.extend(self.promises.chunk(chunk)),
            }
        }
        if !again.is_empty() {
            spawn_local(self.clone().read(again, Goal::Whole));
        }
        if !self.plan.borrow().is_idle() && !self.ticking.replace(true) {
            spawn_local(self.clone().tick_while_busy());
        }
    }

    fn pull(self: &Rc<Self>, id: PullId, holder: NodeId, fragments: Vec<FragmentId>, urgency: Urgency) {
        let began = self.promises.began(fragments.iter().map(|it| it.chunk));
        let (this, arrived) = (self.clone(), Arc::<Arrived>::default());
        let read = self.exchange.read_in_line(holder, fragments, urgency, began, arrived.clone());
        let task = spawn_local(async move {
            let pulled = read.await;
            this.pulls.borrow_mut().remove(&id);
            this.last_holder.set(Some(holder));
            match pulled {
                Ok(bytes) => this.plan.borrow_mut().pulled(id, bytes),
                Err(error) => {
                    debug!(?holder, %error, "a pull of fragments failed");
                    this.plan.borrow_mut().broke(id, error.kind() == io::ErrorKind::ConnectionRefused);
                }
            }
            this.act();
        });
        self.pulls.borrow_mut().insert(id, (task.abort_handle(), arrived));
    }

    async fn restore(self: Rc<Self>, id: ChunkId, fragments: Vec<(Fragment, Bytes)>) {
        let holder = self.last_holder.get();
        match self.decode(id, fragments).await {
            Some(Outcome::Corrupt | Outcome::Lacking) => {
                warn!(chunk = ?id, "fragments did not make up their chunk");
                self.plan.borrow_mut().corrupt(id);
                return self.act();
            }
            Some(Outcome::Arrived(chunk)) => {
                self.promises.note_origin(&chunk, Origin::Disk, holder);
                self.restored_bytes.update(|bytes| bytes + u64::from(chunk.bytes()));
                self.promises.settle(id, Ok(chunk));
            }
            Some(Outcome::Full) => self.promises.settle(id, Err(FetchError::Full)),
            None => {}
        }
        self.forget(id);
        self.act();
    }

    /// `None` if nobody wants the chunk any more.
    async fn decode(&self, id: ChunkId, fragments: Vec<(Fragment, Bytes)>) -> Option<Outcome> {
        let chunk = self.promises.chunk(id)?;
        let Some((blocks, mut decoder)) =
            Decoder::new(fragments).filter(|(blocks, _)| describes(blocks, chunk))
        else {
            return Some(Outcome::Corrupt);
        };
        let Some(incoming) = self.promises.reserve(id, blocks.into()).await else {
            return Some(Outcome::Full);
        };
        if incoming.bytes() <= MAX_INLINE_BYTES {
            let mut bytes = vec![0; incoming.bytes()];
            return Some(
                decoder.read_exact(&mut bytes).map_or(Outcome::Corrupt, |()| incoming.fill_from(&bytes)),
            );
        }
        let fill = spawn_blocking(move || incoming.fill(&mut Buffer::new(), |gap| decoder.read_exact(gap)));
        Some(fill.await.ok().and_then(Result::ok).unwrap_or(Outcome::Corrupt))
    }

    fn forget(&self, chunk: ChunkId) {
        self.plan.borrow_mut().forget(chunk);
        self.retried.borrow_mut().remove(&chunk);
    }

    async fn tick_while_busy(self: Rc<Self>) {
        let mut earlier_bytes = 0;
        while !self.plan.borrow().is_idle() {
            sleep(TICK).await;
            let chunks: Vec<_> = self.plan.borrow().wanted().map(|(chunk, _)| chunk).collect();
            chunks
                .into_iter()
                .filter(|&chunk| !self.promises.is_wanted(chunk))
                .for_each(|it| self.forget(it));
            for (id, (_, arrived)) in &*self.pulls.borrow() {
                self.plan.borrow_mut().progressed(*id, arrived.fragments.load(Relaxed));
                self.plan.borrow_mut().holder_has_read(*id, arrived.bytes.load(Relaxed) as u64);
            }
            let bytes: usize =
                self.pulls.borrow().values().map(|(_, arrived)| arrived.bytes.load(Relaxed)).sum();
            if std::mem::replace(&mut earlier_bytes, bytes) < bytes {
                self.promises.note_progress();
            }
            self.plan.borrow_mut().tick();
            self.act();
        }
        self.exchange.buffers.clear();
        self.ticking.set(false);
    }
}
