//! Drives [`Residency`] with the real arena and a real clock. Every reservation in a node comes here.
//!
//! One that has to wait is woken when the arena frees or unpins memory, and never polls.

mod abandoned;
mod cached;
mod content;
mod deliveries;
mod packing;
mod quotas;
mod reads;
mod sealing;
mod shares;
mod ticket;
mod watch;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::LocalBoxFuture;
use tensorkeel_core::{ChunkId, ChunkSize, Error, Namespace, NodeId, Result, SessionId, Stripe};
use tensorkeel_memory::{Arena, Draft, Extent, Full, footprint};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::residency::{Action, Allocator, Claim, EntryId, Figures, Residency};
use tokio::sync::{Notify, oneshot};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, timeout_at};

pub use self::cached::Cached;
use self::content::{Content, KeyIndex, Tag};
pub(super) use self::deliveries::Deliveries;
pub use self::quotas::Allowance;
use self::quotas::Quota;
pub(crate) use self::reads::Read;
pub(crate) use self::sealing::{compute_versions, reading};
use self::shares::Tenancy;
pub(crate) use self::ticket::Ticket;
pub(crate) use self::watch::Watches;
use crate::clock::Clock;
use crate::waits::{self, Cause};

/// So much is worth handing to another thread at a time.
pub(super) const BATCH_BYTES: usize = 4 << 20;

thread_local! {
    /// What residency frees by itself is no news to it.
    static IS_DECIDING: Cell<bool> = const { Cell::new(false) };
}

/// A node's memory.
pub struct Memory {
    arena: Arena,
    chunk_size: ChunkSize,
    clock: Clock,
    residency: RefCell<Residency<ArenaAllocator, Content, Tag>>,
    entries: RefCell<HashMap<ChunkId, EntryId>>,
    /// The stripes of chunks beside those in their tags. Equal chunks that were appended apart may be in different groups.
    further_stripes: RefCell<HashMap<ChunkId, BTreeSet<Stripe>>>,
    /// See [`Self::first_chain`].
    first_chains: RefCell<HashMap<ChunkId, Arc<SessionId>>>,
    keys: Rc<KeyIndex>,
    quotas: RefCell<BTreeMap<Namespace, Quota>>,
    /// The tenants that have quotas, by their roots.
    tenancies: RefCell<BTreeMap<Namespace, Tenancy>>,
    /// The namespaces that an engine has just left.
    left: RefCell<BTreeSet<Namespace>>,
    is_serving_waiters: Cell<bool>,
    released: Arc<Notify>,
    acted: Notify,
    /// Memory has been reserved, so there may be something to pack.
    may_pack: Notify,
    admission_changed: Notify,
    views_may_follow: Notify,
    verifying: tokio::sync::Mutex<()>,
    damaged_chunks: Cell<u64>,
    /// Some entry may have a read of which the drives have yet to hear.
    has_reads: Cell<bool>,
    /// What weights that are in use take.
    pub(crate) held_weight_bytes: Cell<u64>,
    audit: OnceCell<Audit>,
    lister: OnceCell<Lister>,
    deliveries: Deliveries,
    is_leaving: OnceCell<Judge>,
}

type Audit = Box<dyn Fn(Option<Namespace>, u64) -> LocalBoxFuture<'static, ()>>;
type Judge = Box<dyn Fn(&SessionId) -> bool>;
type Lister = Box<dyn Fn(&SessionId, &mut dyn FnMut(&Cached))>;

/// Who needs memory, and so what may be evicted for it.
#[derive(Debug, Clone, Default)]
pub struct Need<'a> {
    /// An engine waits, so even an only copy may be evicted.
    pub is_urgent: bool,
    /// It is urgent only while others than the owner of this hold it too.
    pub while_held: Option<Weak<()>>,
    /// It brings what another node or the drives have, and nothing new.
    pub is_copy: bool,
    /// The session that it extends, which is not evicted for it.
    pub session: Option<&'a SessionId>,
    /// When the caller stops waiting.
    pub deadline: Option<Instant>,
    /// When the caller began to wait for memory, if that was behind another.
    pub since: Option<Instant>,
}

struct ArenaAllocator(Arena);

struct Request {
    shape: Shape,
    while_held: Option<Weak<()>>,
    /// Why the last attempt failed.
    obstacle: Cell<Full>,
    reply: oneshot::Sender<Result<Grant, Full>>,
}

enum Shape {
    Blocks(Vec<u32>),
    /// Their lengths, and that of the parts in which they are filled.
    Extents(Vec<u64>, usize),
}

enum Grant {
    Draft(Draft),
    Extents(Vec<Extent>),
}

impl Memory {
    /// How long a reservation waits by default for the release of views whose sessions are gone.
    pub const RELEASE_WAIT: Duration = Duration::from_secs(1);

    /// Manages `arena`.
    pub fn new(arena: Arena, release_wait: Duration) -> Rc<Self> {
        Self::with_chunk_size(ChunkSize::for_memory(arena.usage().capacity_bytes), arena, release_wait)
    }

    pub(crate) fn with_chunk_size(chunk_size: ChunkSize, arena: Arena, release_wait: Duration) -> Rc<Self> {
        let released = Arc::new(Notify::new());
        let wake = released.clone();
        arena.on_release(move || {
            if !IS_DECIDING.get() {
                wake.notify_one();
            }
        });
        let residency = RefCell::new(Residency::new(ArenaAllocator(arena.clone()), release_wait));
        let (entries, keys, quotas, is_serving_waiters, acted, admission_changed) = Default::default();
        let clock = Clock::start();
        Rc::new(Self {
            arena,
            chunk_size,
            clock,
            residency,
            entries,
            further_stripes: RefCell::default(),
            first_chains: RefCell::default(),
            keys,
            quotas,
            tenancies: RefCell::default(),
            left: RefCell::default(),
            is_serving_waiters,
            released,
            acted,
            may_pack: Notify::new(),
            verifying: tokio::sync::Mutex::default(),
            damaged_chunks: Cell::new(0),
            has_reads: Cell::new(false),
            held_weight_bytes: Cell::new(0),
            admission_changed,
            views_may_follow: Notify::new(),
            audit: OnceCell::new(),
            lister: OnceCell::new(),
            deliveries: Deliveries::default(),
            is_leaving: OnceCell::new(),
        })
    }

    /// How new blocks are grouped.
    pub(crate) fn chunk_size(&self) -> ChunkSize {
        self.chunk_size
    }

    /// A reservation that may evict no only copy first awaits `audit` of its size, which may call [`Self::set_on_disk`].
    /// A quota does so with its namespace and what it is about to evict.
    pub(crate) fn audit_with(
        &self,
        audit: impl Fn(Option<Namespace>, u64) -> LocalBoxFuture<'static, ()> + 'static,
    ) {
        self.audit.get_or_init(|| Box::new(audit));
    }

    /// `lister` shows what a session refers to, none of which is evicted for that session's next blocks.
    pub(crate) fn list_with(&self, lister: impl Fn(&SessionId, &mut dyn FnMut(&Cached)) + 'static) {
        self.lister.get_or_init(|| Box::new(lister));
    }

    /// The memory itself.
    pub fn arena(&self) -> &Arena {
        &self.arena
    }

    /// Sets aside memory for blocks of these lengths, or answers `Full`.
    pub async fn reserve(self: &Rc<Self>, lens: &[u32], need: Need<'_>) -> Result<Draft> {
        let bytes = lens.iter().copied().map(footprint).sum();
        match self.request(Shape::Blocks(lens.to_vec()), bytes, need).await? {
            Grant::Draft(draft) => Ok(draft),
            Grant::Extents(_) => unreachable!("blocks were asked for"),
        }
    }

    /// Sets aside all of these extents or none. They are filled in parts of `part_bytes`.
    pub(crate) async fn reserve_extents(
        self: &Rc<Self>,
        lens: Vec<u64>,
        part_bytes: usize,
        need: Need<'_>,
    ) -> Result<Vec<Extent>> {
        let bytes = lens.iter().sum();
        match self.request(Shape::Extents(lens, part_bytes), bytes, need).await? {
            Grant::Extents(extents) => Ok(extents),
            Grant::Draft(_) => unreachable!("extents were asked for"),
        }
    }

    /// Whether `bytes` are free for `namespace`, or could be freed without evicting an only copy.
    pub(crate) fn could_spare(&self, namespace: &Namespace, bytes: u64) -> bool {
        self.could_allow(namespace, bytes) && self.has_room_for(bytes)
    }

    /// The same for bytes that count towards no quota.
    pub(crate) fn has_room_for(&self, bytes: u64) -> bool {
        self.residency.borrow_mut().could_grant(&Claim { bytes, ..Claim::default() })
    }

    /// What is free, and what spares and replicas take.
    pub(crate) fn available_bytes(&self) -> u64 {
        self.residency.borrow().available_bytes()
    }

    /// What replicas take.
    pub(crate) fn replica_bytes(&self) -> u64 {
        self.residency.borrow().table.replica_bytes()
    }

    pub(crate) fn figures(&self) -> Figures {
        self.residency.borrow().figures()
    }

    /// Says whether anybody carries out [`Self::next_action`].
    pub(crate) fn allow_migration(&self, is_allowed: bool) {
        self.residency.borrow_mut().allow_migration(is_allowed);
    }

    /// See [`Residency::pause_migration`].
    pub(crate) fn pause_migration(&self) {
        self.residency.borrow_mut().pause_migration(self.clock.now());
    }

    /// Waits for the next step of a migration. Each must end in [`Self::surveyed`] or [`Self::migrated`].
    pub(crate) async fn next_action(&self) -> Action {
        loop {
            if let Some(action) = self.residency.borrow_mut().poll_action() {
                return action;
            }
            self.acted.notified().await;
        }
    }

    pub(crate) fn surveyed(self: &Rc<Self>, peers: Vec<(NodeId, u64)>) {
        self.drive(|residency, now| residency.surveyed(now, peers));
    }

    /// See [`Residency::arrived`].
    pub(crate) fn arrived(&self, session: SessionId) {
        self.residency.borrow_mut().arrived(self.clock.now(), session);
    }

    pub(crate) fn migrated(self: &Rc<Self>, session: Arc<SessionId>) {
        self.drive(|residency, now| residency.migrated(now, session));
    }

    async fn request(self: &Rc<Self>, shape: Shape, bytes: u64, need: Need<'_>) -> Result<Grant> {
        if let Some(audit) = self.audit.get().filter(|_| !need.is_urgent) {
            audit(None, bytes).await;
        }
        let (reply, mut outcome) = oneshot::channel();
        let claim = self.claim(bytes, &need);
        let request = Request { shape, while_held: need.while_held, obstacle: Cell::new(Full::Index), reply };
        let since = need.since.map(|since| self.clock.time(since));
        self.drive(|residency, now| residency.reserve_since(now, since.unwrap_or(now), request, claim));
        if self.bytes_to_pack() > 0 {
            self.may_pack.notify_one();
        }
        let _wait = waits::begin(Cause::MemoryQueue, None);
        let outcome = match (outcome.try_recv(), need.deadline) {
            (Ok(outcome), _) => Some(outcome),
            (Err(_), Some(deadline)) => timeout_at(deadline, outcome).await.ok().and_then(Result::ok),
            (Err(_), None) => outcome.await.ok(),
        };
        Ok(outcome.ok_or_else(|| Error::Unavailable("no memory came free in time".into()))??)
    }

    fn claim(&self, bytes: u64, need: &Need) -> Claim {
        // Half of the caller's time is left, so that the refusal still reaches it.
        let halfway = |deadline: Instant| deadline - deadline.saturating_duration_since(Instant::now()) / 2;
        let refuse_by = need.deadline.map(|deadline| self.clock.time(halfway(deadline)));
        let mut shared = Vec::new();
        if let Some((session, list)) = need.session.zip(self.lister.get()) {
            list(session, &mut |cached| shared.extend(cached.unless_only_of(session)));
        }
        shared.sort_unstable();
        Claim {
            bytes,
            is_urgent: need.is_urgent,
            is_copy: need.is_copy,
            session: need.session.cloned(),
            shared,
            refuse_by,
        }
    }

    /// Gives residency an input, and carries out what follows.
    fn drive(self: &Rc<Self>, input: impl FnOnce(&mut Residency<ArenaAllocator, Content, Tag>, Time)) {
        let mut residency = self.residency.borrow_mut();
        let due = residency.poll_timeout();
        self.report_deliveries(&mut residency);
        IS_DECIDING.set(true);
        input(&mut residency, self.clock.now());
        IS_DECIDING.set(false);
        while let Some((request, grant)) = residency.poll_outcome() {
            drop(request.reply.send(grant.ok_or(request.obstacle.get())));
        }
        if due.is_some() && !residency.holds_views_back() {
            self.views_may_follow.notify_waiters();
        }
        if residency.has_actions() {
            self.acted.notify_one();
        }
        match residency.poll_timeout() {
            Some(_) if !self.is_serving_waiters.replace(true) => {
                drop(spawn_local(self.clone().serve_waiters()))
            }
            next @ Some(_) if next < due => self.released.notify_one(),
            _ => {}
        }
    }

    async fn serve_waiters(self: Rc<Self>) {
        self.arena.watch(true);
        loop {
            self.drive(Residency::poll);
            let Some(due) = self.residency.borrow().poll_timeout() else { break };
            drop(timeout_at(self.clock.instant(due), self.released.notified()).await);
            // Each step of compaction is due at once, and the rest of the node must run in between.
            yield_now().await;
        }
        self.arena.watch(false);
        self.is_serving_waiters.set(false);
    }
}

impl<'a> Need<'a> {
    /// That of an engine's call.
    pub fn of_call(session: Option<&'a SessionId>, deadline: Instant) -> Self {
        Self { is_urgent: true, session, deadline: Some(deadline), ..Self::default() }
    }
}

impl Allocator for ArenaAllocator {
    type Request = Request;
    type Grant = Grant;

    fn capacity_bytes(&self) -> u64 {
        self.0.usage().capacity_bytes
    }

    fn free_bytes(&self) -> u64 {
        let usage = self.0.usage();
        usage.capacity_bytes - usage.used_bytes
    }

    fn allocate(&self, request: &Request) -> Option<Grant> {
        let grant = match &request.shape {
            Shape::Blocks(lens) => self.0.reserve(lens).map(Grant::Draft),
            Shape::Extents(lens, part_bytes) => {
                let extents = lens.iter().map(|&len| self.0.reserve_extent(len, *part_bytes));
                extents.collect::<Result<_, _>>().map(Grant::Extents)
            }
        };
        grant.map_err(|full| request.obstacle.set(full)).ok()
    }

    fn would_hold(&self, request: &Request, vacated: impl Iterator<Item = Range<u64>>) -> bool {
        match &request.shape {
            Shape::Blocks(lens) => self.0.would_hold(lens, vacated),
            // They are placed in pieces.
            Shape::Extents(..) => true,
        }
    }

    fn is_awaited(&self, request: &Request) -> bool {
        !request.reply.is_closed() && request.while_held.as_ref().is_none_or(|held| held.strong_count() > 1)
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{BlockInfo, Key, Name, Version};
    use tensorkeel_protocol::residency::Class;
    use tokio::task::LocalSet;

    use super::*;

    #[tokio::test]
    async fn idle_weights_make_room_for_all_that_they_take() {
        let memory = Memory::new(Arena::unbacked(4096).unwrap(), Memory::RELEASE_WAIT);
        let _taken = memory.arena.reserve(&[4096 - 64]).unwrap();
        let _idle = memory.keep_weights(Arc::new(memory.arena.reserve(&[48]).unwrap()), 48);

        assert!(memory.reserve(&[16], Need::default()).await.is_ok());
    }

    #[tokio::test]
    async fn the_whole_arena_can_be_reserved_although_what_is_evicted_for_it_has_padding() {
        let memory = Memory::new(Arena::unbacked(4096).unwrap(), Memory::RELEASE_WAIT);
        let namespace = Namespace::new("model").unwrap();
        let session = Arc::new(SessionId { name: Name::new("idle").unwrap(), namespace });
        let block = BlockInfo { key: Key::new(b"key").unwrap(), len: 100, version: Version(1.into()) };
        let chunk = memory.arena.reserve(&[100]).unwrap().seal(&session.namespace, &[block]).unwrap();
        let _spare = memory.refer(&session, chunk.whole(), Class::Spare);
        memory.admit(&chunk);
        drop(chunk);

        assert!(memory.reserve(&[4096], Need::default()).await.is_ok());
    }

    #[tokio::test]
    async fn a_rotten_chunk_leaves_room_for_its_sessions_next_blocks() {
        let memory = Memory::new(Arena::unbacked(4096).unwrap(), Memory::RELEASE_WAIT);
        let namespace = Namespace::new("model").unwrap();
        let session = Arc::new(SessionId { name: Name::new("chat").unwrap(), namespace });
        let block = BlockInfo { key: Key::new(b"key").unwrap(), len: 3000, version: Version(1.into()) };
        let chunk = memory.arena.reserve(&[3000]).unwrap().seal(&session.namespace, &[block]).unwrap();
        let _listed = memory.refer(&session, chunk.whole(), Class::Primary);
        memory.admit(&chunk);

        assert!(!memory.verify(chunk).await.unwrap());

        let need = Need::of_call(Some(&session), Instant::now() + Duration::from_secs(60));
        assert!(LocalSet::new().run_until(memory.reserve(&[3000], need)).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn other_tasks_run_between_the_steps_of_compaction() {
        const LEN: u32 = 4 << 20;
        let memory = Memory::new(Arena::unbacked(16 * u64::from(LEN)).unwrap(), Memory::RELEASE_WAIT);
        let namespace = Namespace::new("model").unwrap();
        let session = Arc::new(SessionId { name: Name::new("idle").unwrap(), namespace });
        let drafts = Vec::from_iter((0..16).map(|_| memory.arena.reserve(&[LEN]).unwrap()));
        let keep = |(number, draft): (u128, Draft)| {
            let block =
                BlockInfo { key: Key::new(b"key").unwrap(), len: LEN, version: Version(number.into()) };
            let chunk = draft.seal(&session.namespace, &[block]).unwrap();
            let cached = memory.refer(&session, chunk.whole(), Class::Primary);
            memory.admit(&chunk);
            cached
        };
        let idle = Vec::from_iter((0..).zip(drafts).step_by(2).map(keep));
        let (arena, seen) = (memory.arena.clone(), Rc::new(RefCell::new(Vec::new())));

        let tasks = LocalSet::new();
        let fragmentation = seen.clone();
        tasks.spawn_local(async move {
            loop {
                fragmentation.borrow_mut().push(arena.fragmented_bytes(2 * LEN));
                yield_now().await;
            }
        });
        let need = Need { is_urgent: true, ..Need::default() };
        tasks.run_until(memory.reserve(&[7 * LEN], need)).await.unwrap();

        seen.borrow_mut().dedup();
        assert!(idle.iter().all(Cached::is_resident) && seen.borrow().len() > 2, "{seen:?}");
    }
}
