//! Writes each chunk that this node appends, soon after its commit. [`WriteBudget`] and [`WriteQueue`] decide.

use std::cell::{Cell, OnceCell, RefCell, RefMut};
use std::collections::hash_map::Entry;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use tensorkeel_core::{ChunkId, ChunkRef, NodeId, SessionId, Stamp, Stripe};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::disk::{
    Claim, Fragment, FragmentId, Layout, Place, Queued, RecordKey, Reference, STRAGGLER_TIME, Stored,
    WriteBudget, WriteQueue, places_for_write,
};
use tensorkeel_protocol::residency::Class;
use tensorkeel_transport::Urgency;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};
use tracing::warn;

use super::encoding::Encoded;
use super::exchange::Payload;
use super::groups::Groups;
use super::placer::Placer;
use super::wire::{Put, Reason};
use crate::clock::Clock;
use crate::store::blocking::spawn_blocking;
use crate::store::{Cached, Memory};

/// How often a batch is cut anew, for the holders that are left, if too few of its fragments were taken.
const MAX_ATTEMPTS: usize = 3;
/// The control thread checks and cuts a batch of this size itself.
const MAX_INLINE_BYTES: u64 = 64 << 10;
/// No append waits longer for the drives.
const MAX_THROTTLE: Duration = Duration::from_secs(1);

/// This node's write-behind.
pub(super) struct Writer {
    clock: Clock,
    layout: Layout,
    memory: Rc<Memory>,
    groups: Rc<Groups>,
    placer: Rc<Placer>,
    has_own_budget: bool,
    budget: RefCell<WriteBudget>,
    queue: RefCell<WriteQueue<Unwritten>>,
    queued: Rc<Counts>,
    is_flushing: Cell<bool>,
    /// The next batch may be due sooner than it was.
    changed: Notify,
    has_progressed: Notify,
    unwritten_bytes: Cell<u64>,
    exposed: OnceCell<Exposed>,
}

/// Hears of so many bytes of a session that no other host's drives have taken.
type Exposed = Box<dyn Fn(&SessionId, u64)>;

/// How often each chunk is in the queue or being written.
type Counts = RefCell<HashMap<ChunkId, u32>>;

/// The bytes of a chunk in the queue.
struct Unwritten {
    cached: Cached,
    chunk: ChunkId,
    queued: Rc<Counts>,
    order: Option<Rc<Order>>,
}

/// A write with a claim of its own, for which somebody may wait.
struct Order {
    /// In place of that of an append.
    claim: Claim,
    /// Every holder of the group has taken its fragment.
    is_whole: Cell<bool>,
}

/// What has come of one attempt to write a batch.
#[derive(PartialEq, Eq)]
enum Outcome {
    /// Too few fragments were taken to restore the chunks.
    Unreadable,
    /// They would not outlast the loss of a host, and could if they were cut anew for the holders that are left.
    Exposed,
    Written,
    /// And on every holder of their group.
    Whole,
}

/// One fragment of each chunk of a batch.
#[derive(Clone)]
struct BatchPart {
    batch: Arc<Vec<(Encoded, ChunkRef, Reference)>>,
    /// For each. If its pin is that of another session which shares the chunk, the holder's next census corrects it.
    claims: Arc<[Claim]>,
    stripe: Stripe,
    fragment: Fragment,
    reason: Reason,
}

impl Writer {
    pub(super) fn start(
        clock: Clock,
        layout: Layout,
        budget_bytes_per_s: Option<u64>,
        memory: Rc<Memory>,
        groups: Rc<Groups>,
        placer: Rc<Placer>,
    ) -> Rc<Self> {
        let budget = RefCell::new(WriteBudget::new(clock.now(), budget_bytes_per_s.unwrap_or(u64::MAX)));
        let queue = RefCell::new(WriteQueue::new(memory.arena().usage().capacity_bytes));
        let (queued, is_flushing, changed, has_progressed, unwritten_bytes) = Default::default();
        let this = Rc::new(Self {
            clock,
            layout,
            memory,
            groups,
            placer,
            has_own_budget: budget_bytes_per_s.is_some(),
            budget,
            queue,
            queued,
            is_flushing,
            changed,
            has_progressed,
            unwritten_bytes,
            exposed: OnceCell::new(),
        });
        spawn_local(this.clone().run());
        this
    }

    pub(super) fn on_exposed(&self, hear: Exposed) {
        assert!(self.exposed.set(hear).is_ok(), "there is one listener");
    }

    /// Whether `bytes` of new chunks are meant for the drives. See [`WriteQueue::admit`].
    pub(super) fn accepts(&self, bytes: u64, follows_disk: Option<bool>) -> bool {
        let is_accepted = self.queue.borrow_mut().admit(self.clock.now(), bytes, follows_disk);
        if !is_accepted {
            self.memory.pause_migration();
            self.unwritten_bytes.update(|total| total + bytes);
        }
        is_accepted
    }

    /// Whether `bytes` are to be written to `stripe` that are no session's end, in which case they are charged.
    pub(super) fn admit(&self, bytes: u64, stripe: Option<Stripe>) -> bool {
        if !self.accepts(bytes, Some(true)) {
            return false;
        }
        let is_afforded = self.affords(bytes, stripe, None);
        self.unwritten_bytes.update(|total| total + if is_afforded { 0 } else { bytes });
        is_afforded
    }

    /// Whether a write that nobody needs would reach every holder of `stripe`, and be in the way of no other.
    pub(super) fn has_slack_for(&self, stripe: Stripe) -> bool {
        let is_busy = |it: &WriteQueue<_>| it.is_urgent() || it.is_full(self.clock.now());
        !self.is_flushing()
            && !is_busy(&self.queue.borrow())
            && self.end_bytes(Some(stripe)) == 0
            && self.places(stripe).is_some_and(|(_, places)| self.are_all_holders(&places, stripe))
    }

    fn are_all_holders(&self, places: &[Place], stripe: Stripe) -> bool {
        places.iter().map(|(node, _)| &node.key).eq(&self.groups.of(stripe).holders)
    }

    /// See [`WriteBudget::end_bytes`].
    pub(super) fn end_bytes(&self, stripe: Option<Stripe>) -> u64 {
        self.budget_for(stripe).end_bytes(self.clock.now())
    }

    /// Whether this node has one, or the drives to which it may write.
    pub(super) fn has_budget(&self) -> bool {
        self.has_own_budget || self.groups.health.borrow().knows_a_budget()
    }

    /// Writes the first of `chunks`, as far as the budget goes. Each comes with how many bytes follow it in its session.
    ///
    /// Memory knows the others as unconfirmed. The session has `bytes` in all, and the last `new_bytes` have just come.
    pub(super) fn push_within_budget(
        &self,
        chunks: Vec<(ChunkRef, Reference, u64)>,
        bytes: u64,
        new_bytes: u64,
    ) {
        self.budget.borrow_mut().note_session(bytes);
        let (mut afforded, mut goes_on) = (Vec::new(), true);
        for (chunk, reference, later_bytes) in chunks.into_iter().filter(|(it, ..)| !self.is_queued(it.id)) {
            goes_on = goes_on
                && self.queue.borrow_mut().admit(self.clock.now(), chunk.bytes.into(), Some(true))
                && self.affords(chunk.bytes.into(), chunk.stripe, Some(later_bytes));
            self.memory.set_on_disk(chunk.id, goes_on);
            if goes_on {
                afforded.push((chunk, reference));
            } else if later_bytes < new_bytes {
                self.unwritten_bytes.update(|total| total + u64::from(chunk.bytes));
            }
        }
        if !goes_on {
            self.memory.pause_migration();
        }
        self.push(afforded);
    }

    fn affords(&self, bytes: u64, stripe: Option<Stripe>, later_bytes: Option<u64>) -> bool {
        self.budget_for(stripe).admit(self.clock.now(), self.layout.cost(bytes), later_bytes)
    }

    fn budget_for(&self, stripe: Option<Stripe>) -> RefMut<'_, WriteBudget> {
        let (debt, mut budget) =
            (stripe.filter(|_| self.has_budget()).map(|it| self.groups.debt(it)), self.budget.borrow_mut());
        budget.set_holders_debt(debt.unwrap_or_default());
        budget
    }

    /// See [`WriteQueue::has_batch_for`].
    pub(super) fn has_batch_for(&self, bytes: u64, stripe: Stripe) -> bool {
        self.queue.borrow().has_batch_for(self.clock.now(), bytes, stripe)
    }

    /// `chunks` have stripes, and their references are all of one session.
    pub(super) fn push(&self, chunks: Vec<(ChunkRef, Reference)>) {
        self.push_for(chunks, None);
    }

    /// The same, with `claim` in place of that of an append.
    pub(super) fn push_as(&self, chunks: Vec<(ChunkRef, Reference)>, claim: Claim) {
        self.push_for(chunks, Some(Rc::new(Order { claim, is_whole: false.into() })));
    }

    /// Writes `chunk` for `claim`, and [hurries](Self::hurry) it. Returns whether every holder of its group has taken both.
    pub(super) async fn write_now(&self, chunk: ChunkRef, reference: Reference, claim: Claim) -> bool {
        let order = Rc::new(Order { claim, is_whole: false.into() });
        self.push_for(vec![(chunk, reference)], Some(order.clone()));
        self.hurry(chunk.id).await;
        order.is_whole.get()
    }

    fn push_for(&self, chunks: Vec<(ChunkRef, Reference)>, order: Option<Rc<Order>>) {
        let Some(session) = chunks.first().map(|(_, reference)| Arc::new(reference.session.clone())) else {
            return;
        };
        let mut queue = self.queue.borrow_mut();
        let due = queue.poll_timeout();
        for (chunk, reference) in chunks {
            *self.queued.borrow_mut().entry(chunk.id).or_default() += 1;
            let cached = self.memory.refer(&session, chunk, Class::Unwritten);
            let bytes =
                Unwritten { cached, chunk: chunk.id, queued: self.queued.clone(), order: order.clone() };
            queue.push(self.clock.now(), chunk, reference, bytes);
        }
        if queue.poll_timeout() != due {
            self.changed.notify_one();
        }
    }

    /// See [`WriteQueue::cut`].
    pub(super) fn cut(&self, session: &SessionId, as_of: Stamp, blocks: u32) {
        let before = self.queued_bytes();
        self.queue.borrow_mut().cut(session, as_of, blocks);
        if self.queued_bytes() < before {
            self.has_progressed.notify_waiters();
        }
    }

    /// Whether `chunk` waits or is being written, for any session.
    pub(super) fn is_queued(&self, chunk: ChunkId) -> bool {
        self.queued.borrow().contains_key(&chunk)
    }

    /// Returns once a chunk has left the queue, or a flush has begun.
    pub(super) async fn progressed(&self) {
        self.has_progressed.notified().await;
    }

    /// Waits for something that comes true as chunks leave the queue, or with a flush.
    pub(super) async fn until(&self, holds: impl Fn() -> bool) {
        while !holds() {
            self.progressed().await;
        }
    }

    /// Holds up an append of `bytes` that has just been pushed. See [`WriteQueue::throttle`].
    pub(super) async fn throttle(&self, bytes: u64, until: Instant) {
        let (enough, until) = (self.queue.borrow().throttle(bytes), until.min(Instant::now() + MAX_THROTTLE));
        let should_wait =
            |queue: &WriteQueue<_>| queue.progress() < enough && !queue.is_behind(self.clock.now());
        while should_wait(&self.queue.borrow())
            && timeout_at(until, self.has_progressed.notified()).await.is_ok()
        {}
    }

    /// Has `chunk` leave the queue without lingering, and waits until it has.
    pub(super) async fn hurry(&self, chunk: ChunkId) {
        if self.is_queued(chunk) {
            self.queue.borrow_mut().hurry();
            self.changed.notify_one();
            self.until(|| !self.is_queued(chunk)).await;
        }
    }

    /// Waits until the chunks that are in the queue now have left it.
    pub(super) async fn settled(&self) {
        let chunks = Vec::from_iter(self.queued.borrow().keys().copied());
        for chunk in chunks {
            self.until(|| !self.is_queued(chunk)).await;
        }
    }

    /// From now on no chunk waits for its batch to fill.
    pub(super) fn flush(&self) {
        self.is_flushing.set(true);
        self.changed.notify_one();
        self.has_progressed.notify_waiters();
    }

    pub(super) fn is_flushing(&self) -> bool {
        self.is_flushing.get()
    }

    pub(super) fn queued_chunks(&self) -> usize {
        self.queued.borrow().len()
    }

    pub(super) fn queued_bytes(&self) -> u64 {
        self.queue.borrow().queued_bytes()
    }

    /// The chunks that were refused or given up since the node started.
    pub(super) fn unwritten_bytes(&self) -> u64 {
        self.unwritten_bytes.get()
    }

    async fn run(self: Rc<Self>) {
        loop {
            self.queue
                .borrow_mut()
                .set_memory_short(!self.is_flushing() && self.memory.keeps_turns_waiting());
            while let Some(batch) = { self.queue.borrow_mut().take(self.clock.now(), self.is_flushing.get()) }
            {
                spawn_local(self.clone().write(batch));
            }
            let taken_bytes = self.queue.borrow().taken_bytes();
            self.memory.set_writing_bytes(taken_bytes);
            let due = self.queue.borrow().poll_timeout();
            match due {
                Some(due) => drop(timeout_at(self.clock.instant(due), self.changed.notified()).await),
                None => self.changed.notified().await,
            }
        }
    }

    async fn write(self: Rc<Self>, batch: Vec<Queued<Unwritten>>) {
        let size = |chunk: &ChunkRef| u64::from(chunk.bytes);
        let (stripe, bytes) = (batch[0].chunk.stripe, batch.iter().map(|it| size(&it.chunk)).sum::<u64>());
        let mut unwritten = bytes;
        // The references are kept to the end, so that a reservation knows what it is waiting for.
        let resident =
            |it: &Queued<Unwritten>| Some((it.bytes.cached.get()?, it.chunk, it.reference.clone()));
        let (batch, references): (Vec<_>, _) = (batch.iter().filter_map(resident).collect(), batch);
        let batch = self.without_rotten(batch).await;
        let mut takers = Vec::new();
        let orders = Vec::from_iter(references.iter().filter_map(|it| Some((it, it.bytes.order.as_ref()?))));
        let order_of = |(_, chunk, reference): &(Chunk, ChunkRef, Reference)| {
            orders.iter().find(|(it, _)| it.chunk == *chunk && it.reference == *reference).map(|it| it.1)
        };
        let claim = |it: &(Chunk, ChunkRef, Reference)| Claim {
            is_pinned: self.memory.is_of_pinned_session(it.1.id),
            ..order_of(it).map_or_else(|| Claim::of(RecordKey::of(&it.2.session)), |order| order.claim)
        };
        if let Some(stripe) = stripe.filter(|_| !batch.is_empty()) {
            for _ in 0..MAX_ATTEMPTS {
                let outcome =
                    self.attempt(stripe, &batch, batch.iter().map(claim).collect(), &mut takers).await;
                if outcome != Outcome::Unreadable {
                    unwritten = bytes - batch.iter().map(|(_, chunk, _)| size(chunk)).sum::<u64>();
                }
                batch.iter().filter_map(order_of).for_each(|it| it.is_whole.set(outcome == Outcome::Whole));
                if matches!(outcome, Outcome::Written | Outcome::Whole) {
                    break;
                }
            }
        }
        if unwritten == bytes {
            references.iter().for_each(|it| self.memory.set_on_disk(it.chunk.id, false));
        }
        let is_exposed = unwritten == bytes
            || self.layout.has_parity() && takers.iter().all(|(node, _)| *node == self.groups.me);
        if let Some(hear) = self.exposed.get().filter(|_| is_exposed) {
            references.iter().for_each(|it| hear(&it.reference.session, size(&it.chunk)));
        }
        if unwritten > 0 && self.unwritten_bytes.get() == 0 {
            warn!("some chunks were not written to disk, because the drives are behind or failing");
        }
        self.unwritten_bytes.update(|total| total + unwritten);
        self.queue.borrow_mut().done(bytes);
        self.has_progressed.notify_waiters();
        self.changed.notify_one();
    }

    /// The drives skip a chunk that they have, so a rotten one would keep a sound one out.
    async fn without_rotten(
        &self,
        mut batch: Vec<(Chunk, ChunkRef, Reference)>,
    ) -> Vec<(Chunk, ChunkRef, Reference)> {
        let chunks = Vec::from_iter(batch.iter().map(|(chunk, ..)| chunk.clone()));
        let fails = |chunk: &Chunk| !chunk.is_damaged() && !chunk.verify();
        let rotten =
            pass_over(&batch, move || Vec::from_iter(chunks.into_iter().filter(fails).map(|it| it.id())));
        rotten.await.into_iter().flatten().for_each(|chunk| self.memory.note_damaged(chunk));
        batch.retain(|(chunk, ..)| !chunk.is_damaged());
        batch
    }

    /// It leaves out what has been `taken` already, and adds to that.
    async fn attempt(
        &self,
        stripe: Stripe,
        batch: &[(Chunk, ChunkRef, Reference)],
        claims: Arc<[Claim]>,
        taken: &mut Vec<Place>,
    ) -> Outcome {
        let Some((layout, places)) = self.places(stripe) else { return Outcome::Unreadable };
        let codes = self.groups.codes;
        let encode = move |(bytes, chunk, reference)| (Encoded::new(bytes, layout, codes), chunk, reference);
        let chunks = batch.to_vec();
        let Ok(batch) =
            pass_over(batch, move || Arc::new(Vec::from_iter(chunks.into_iter().map(encode)))).await
        else {
            return Outcome::Unreadable;
        };
        let is_urgent = self.queue.borrow().is_urgent() || self.memory.awaits_writes();
        let urgency = if is_urgent { Urgency::Turn } else { Urgency::Background };
        let writes = places.iter().filter(|it| !taken.contains(it)).map(async |&(holder, fragment)| {
            let (batch, claims) = (batch.clone(), claims.clone());
            let part = BatchPart { batch, claims, stripe, fragment, reason: Reason::New };
            tokio::select! {
                biased;
                receipt = self.placer.give(Arc::new(part), holder, urgency) => receipt.ok().map(|()| (holder, fragment)),
                () = self.passed_over_for_opening(holder, stripe) => None,
            }
        });
        let (began, receipts) = (Instant::now(), join_all(writes).await);
        if began.elapsed() >= STRAGGLER_TIME {
            // A session may keep to a group that this node does not ping yet.
            places.iter().for_each(|(node, _)| _ = self.groups.standing_of(node.key));
        }
        taken.extend(receipts.into_iter().flatten());
        let count = places.iter().filter(|it| taken.contains(it)).count();
        if count < layout.data() {
            return Outcome::Unreadable;
        }
        // Repair comes too late if the next host stops as soon as the absent one is back. A flush has no time for this.
        if count == layout.data()
            && !self.is_flushing()
            && self.places(stripe).is_some_and(|it| has_parity(&it))
        {
            return Outcome::Exposed;
        }
        if self.has_own_budget {
            let bytes: u64 = batch.iter().map(|(_, chunk, _)| u64::from(chunk.bytes)).sum();
            let saved_bytes = batch.iter().map(|(encoded, ..)| encoded.saved_bytes()).sum();
            self.budget
                .borrow_mut()
                .correct(self.layout.cost(bytes), layout.cost(bytes.saturating_sub(saved_bytes)));
        }
        let is_whole = count == places.len() && self.are_all_holders(&places, stripe);
        if is_whole { Outcome::Whole } else { Outcome::Written }
    }

    /// How a batch of `stripe` would be cut now, and for whom.
    fn places(&self, stripe: Stripe) -> Option<(Layout, Vec<Place>)> {
        let (group, topology) = (self.groups.of(stripe), self.groups.topology());
        let (straggler, health) = (self.groups.straggler(&group), self.groups.health.borrow());
        let among = |is_asked: &dyn Fn(NodeId) -> bool| places_for_write(&topology, &group, is_asked);
        let is_quick = |it| self.placer.is_usable(it) && Some(it) != straggler;
        among(&|it| is_quick(it) && !health.is_opening(it))
            .filter(has_parity)
            .or_else(|| among(&is_quick))
            .or_else(|| among(&|it| !self.placer.is_excluded(it)))
            // At a stop there is no later try, and holders that have failed a write may well take this one.
            .or_else(|| among(&|it| self.is_flushing() && !health.is_unable(it)))
    }

    /// Returns once `holder` has turned out to be opening its drives, and the others of `stripe` suffice.
    async fn passed_over_for_opening(&self, holder: NodeId, stripe: Stripe) {
        let is_left_out = |(_, places): (Layout, Vec<Place>)| places.iter().all(|(node, _)| *node != holder);
        loop {
            sleep(STRAGGLER_TIME).await;
            // That has it pinged.
            self.groups.standing_of(holder.key);
            if self.groups.health.borrow().is_opening(holder) && self.places(stripe).is_some_and(is_left_out)
            {
                return;
            }
        }
    }
}

fn has_parity((layout, places): &(Layout, Vec<Place>)) -> bool {
    places.len() > layout.data()
}

/// Runs `job`, which reads all of `batch`. For a small one, the way to another thread and back would take longer.
async fn pass_over<T: Send + 'static>(
    batch: &[(Chunk, ChunkRef, Reference)],
    job: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    match batch.iter().map(|(chunk, ..)| u64::from(chunk.bytes())).sum::<u64>() {
        ..=MAX_INLINE_BYTES => Ok(job()),
        _ => spawn_blocking(job).await,
    }
}

impl Drop for Unwritten {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.queued.borrow_mut().entry(self.chunk) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

impl Payload for BatchPart {
    fn fragments(&self) -> (Vec<Put>, Vec<Vec<&[u8]>>) {
        let Self { batch, claims, stripe, fragment, .. } = self;
        let fragments = batch.iter().zip(&**claims).map(|((encoded, chunk, reference), &claim)| {
            let (id, parts) = (FragmentId { chunk: chunk.id, fragment: *fragment }, encoded.parts(*fragment));
            let bytes = parts.iter().map(|part| part.len() as u32).sum();
            let (namespace, position) = (reference.session.namespace.clone(), reference.position);
            (Put { stored: Stored { id, stripe: *stripe, bytes, namespace, position }, claim }, parts)
        });
        fragments.unzip()
    }

    fn reason(&self) -> Reason {
        self.reason
    }
}
