//! Writes the chunks that a session here lists and has in memory, and that have not been seen on the drives.
//!
//! Only the node that appends a chunk queues it. It may die first, or drop the chunk because that session was freed.
//! So whoever forks the chunk, stores it again or takes its session over looks for it on the drives, and writes it if
//! nobody else does. Until then memory takes it for unwritten. Each look is also the session's claim to the chunk.
//!
//! Hundreds of forks of one context all claim it from the same holders. So a fork looks at once only for the chunks that
//! may not be on the drives. Its other looks wait for their turn, which comes within five seconds.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{ChunkRef, SessionId, Stamp};
use tensorkeel_protocol::disk::{Claim, Goal, RecordKey, Reference};
use tensorkeel_protocol::residency::Class;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use super::locator::{Locator, Scope};
use super::wire::MAX_ITEMS;
use super::writer::Writer;
use crate::store::{Cached, Memory};

/// What another node's writer is given. That is longer than it lingers, and shorter than eviction waits.
const PATIENCE: Duration = Duration::from_millis(1500);
/// Meanwhile the drives are asked this often.
const INTERVAL: Duration = PATIENCE.checked_div(3).expect("that is not zero");

/// The looks that can wait are this far apart for each chunk,
const PAUSE_A_CHUNK: Duration = Duration::from_micros(100);
/// unless the last would then wait for longer than this.
const SPREAD: Duration = Duration::from_secs(5);

/// The chunks that this node has yet to see on the drives.
pub(super) struct Backfill {
    memory: Rc<Memory>,
    locator: Rc<Locator>,
    writer: Rc<Writer>,
    unconfirmed: RefCell<BTreeMap<SessionId, Vec<Unconfirmed>>>,
    has_more: Notify,
    /// The oldest first.
    deferred: RefCell<VecDeque<Deferred>>,
    has_deferred: Notify,
}

/// What one session has inherited, and nobody here doubts to be on the drives.
struct Deferred {
    session: SessionId,
    chunks: VecDeque<(ChunkRef, Reference)>,
    since: Instant,
}

struct Unconfirmed {
    chunk: ChunkRef,
    reference: Reference,
    _bytes: Cached,
    since: Instant,
    looked: Option<Instant>,
    /// It has been in this node's queue, so no other node is about to write it.
    was_queued: bool,
    /// Otherwise its session has only been moved here, and keeps its place in the drives' order of eviction.
    is_use: bool,
}

impl Backfill {
    pub(super) fn start(memory: Rc<Memory>, locator: Rc<Locator>, writer: Rc<Writer>) -> Rc<Self> {
        let (unconfirmed, has_more, deferred, has_deferred) = Default::default();
        let this = Rc::new(Self { memory, locator, writer, unconfirmed, has_more, deferred, has_deferred });
        spawn_local(this.clone().spread());
        spawn_local(this.clone().run());
        this
    }

    /// How many there are.
    pub(super) fn chunks(&self) -> usize {
        self.unconfirmed.borrow().values().map(Vec::len).sum::<usize>() + self.deferred_chunks()
    }

    /// As [`Self::push`], for a use of `chunks` that were appended earlier.
    pub(super) fn inherit(&self, session: &SessionId, mut chunks: Vec<(ChunkRef, Reference)>) {
        let doubtful = chunks.extract_if(.., |(chunk, _)| self.memory.is_unconfirmed(chunk.id));
        self.push(session, doubtful.collect(), true);
        if !chunks.is_empty() {
            let deferred =
                Deferred { session: session.clone(), chunks: chunks.into(), since: Instant::now() };
            self.deferred.borrow_mut().push_back(deferred);
            self.has_deferred.notify_one();
        }
    }

    /// `chunks` have stripes, and their references are all of `session`.
    pub(super) fn push(&self, session: &SessionId, chunks: Vec<(ChunkRef, Reference)>, is_use: bool) {
        if chunks.is_empty() {
            return;
        }
        let (owner, since) = (Arc::new(session.clone()), Instant::now());
        let chunks = chunks.into_iter().map(|(chunk, reference)| Unconfirmed {
            chunk,
            reference,
            _bytes: self.memory.refer(&owner, chunk, Class::Unwritten),
            since,
            looked: None,
            was_queued: self.writer.is_queued(chunk.id),
            is_use,
        });
        self.unconfirmed.borrow_mut().entry(session.clone()).or_default().extend(chunks);
        self.has_more.notify_one();
    }

    /// As of a commit, `session` has only the first `blocks` of the blocks that it had before.
    pub(super) fn cut(&self, session: &SessionId, as_of: Stamp, blocks: u32) {
        if let Some(left) = self.unconfirmed.borrow_mut().get_mut(session) {
            left.retain(|it| !it.reference.is_cut_by(as_of, blocks));
        }
        for deferred in self.deferred.borrow_mut().iter_mut().filter(|it| it.session == *session) {
            deferred.chunks.retain(|(_, reference)| !reference.is_cut_by(as_of, blocks));
        }
    }

    fn deferred_chunks(&self) -> usize {
        self.deferred.borrow().iter().map(|it| it.chunks.len()).sum()
    }

    async fn spread(self: Rc<Self>) {
        loop {
            match self.release_deferred() {
                0 => self.has_deferred.notified().await,
                count => sleep(self.pause_a_chunk() * count as u32).await,
            }
        }
    }

    /// Has as many looked for as one question takes. Returns how many those are.
    fn release_deferred(&self) -> usize {
        let (mut deferred, mut count) = (self.deferred.borrow_mut(), 0);
        while count < MAX_ITEMS
            && let Some(first) = deferred.front_mut()
        {
            let some = Vec::from_iter(first.chunks.drain(..first.chunks.len().min(MAX_ITEMS - count)));
            count += some.len();
            self.push(&first.session, some, true);
            deferred.pop_front_if(|it| it.chunks.is_empty());
        }
        count
    }

    /// The longest with which each is in time.
    fn pause_a_chunk(&self) -> Duration {
        let (spread, mut before) =
            (if self.writer.is_flushing() { Duration::ZERO } else { SPREAD }, MAX_ITEMS);
        let in_time = |it: &Deferred| {
            before += it.chunks.len();
            spread.saturating_sub(it.since.elapsed()) / before as u32
        };
        self.deferred.borrow().iter().map(in_time).fold(PAUSE_A_CHUNK, Duration::min)
    }

    async fn run(self: Rc<Self>) {
        loop {
            self.unconfirmed.borrow_mut().retain(|_, left| !left.is_empty());
            let due = self.due();
            if !due.is_empty() {
                join_all(due.into_iter().map(|(session, chunks)| self.look_for(session, chunks))).await;
            } else if self.unconfirmed.borrow().is_empty() {
                self.has_more.notified().await;
            } else {
                tokio::select! {
                    biased;
                    () = self.has_more.notified() => {}
                    _ = timeout(INTERVAL / 4, self.writer.progressed()) => {}
                }
            }
        }
    }

    fn due(&self) -> Vec<(SessionId, Due)> {
        let due = |it: &Unconfirmed| {
            let is_queued = self.writer.is_queued(it.chunk.id);
            let is_ripe =
                |looked: Instant| it.was_queued || self.writer.is_flushing() || looked.elapsed() >= INTERVAL;
            it.looked.is_none_or(|it| !is_queued && is_ripe(it)).then(|| (it.key(), (it.chunk, is_queued)))
        };
        let unconfirmed = self.unconfirmed.borrow();
        let all = unconfirmed
            .iter()
            .map(|(session, left)| (session, BTreeMap::from_iter(left.iter().filter_map(due))));
        all.filter(|(_, due)| !due.is_empty()).map(|(session, due)| (session.clone(), due)).collect()
    }

    async fn look_for(&self, session: SessionId, due: Due) {
        let chunks = Vec::from_iter(due.values().map(|(chunk, _)| *chunk));
        let is_use = self.unconfirmed.borrow().get(&session).into_iter().flatten().any(|it| it.is_use);
        let claim = Claim { idle: (!is_use).then_some(Claim::NO_USE), ..Claim::of(RecordKey::of(&session)) };
        let found = self.locator.find(&chunks, Goal::Whole, Scope::Claiming(claim)).await.locations;
        let found = BTreeMap::from_iter(due.into_iter().zip(found).map(|((key, it), at)| (key, (it.1, at))));
        let mut unconfirmed = self.unconfirmed.borrow_mut();
        let left = unconfirmed.get_mut(&session).expect("it is removed only between the looks");
        left.retain(|it| found.get(&it.key()).is_none_or(|(_, locations)| !locations.is_readable()));
        let lacking = Vec::from_iter(left.extract_if(.., |it| {
            let Some((was_queued, _)) = found.get(&it.key()) else { return false };
            let is_queued = *was_queued || self.writer.is_queued(it.chunk.id);
            (it.looked, it.was_queued) = (Some(Instant::now()), it.was_queued || is_queued);
            !is_queued && (it.was_queued || self.writer.is_flushing() || it.since.elapsed() >= PATIENCE)
        }));
        drop(unconfirmed);
        // These may be the last references to the bytes, and so must last until the writer has its own.
        self.write(&lacking, claim);
    }

    fn write(&self, lacking: &[Unconfirmed], claim: Claim) {
        let bytes = lacking.iter().map(|it| u64::from(it.chunk.bytes)).sum();
        if bytes > 0 && self.writer.admit(bytes, lacking[0].chunk.stripe) {
            self.writer.push_as(lacking.iter().map(|it| (it.chunk, it.reference.clone())).collect(), claim);
        } else {
            lacking.iter().for_each(|it| self.memory.set_on_disk(it.chunk.id, false));
        }
    }
}

/// A session's chunks are written in its order. One that is added again during a search waits for the next.
type ChunkKey = (u32, Stamp);
/// Each with whether it is in the queue, since a write that ends during the search may come too late for that.
type Due = BTreeMap<ChunkKey, (ChunkRef, bool)>;

impl Unconfirmed {
    fn key(&self) -> ChunkKey {
        (self.reference.position, self.reference.stamp)
    }
}
