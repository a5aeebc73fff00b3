//! The bytes behind this node's copies of sessions: those that are here, and those on their way.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::{ChunkRef, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Copies, Role, SessionCopy};
use tensorkeel_protocol::state::Holder;

use super::LocalCopy;
use super::turnstile::Turnstile;
use crate::clock::Clock;
use crate::fetch::{Arrival, FetchError, Fetcher, Purpose, Want};

/// The most holders that are asked for one chunk. A popular prompt has hundreds.
pub(super) const MAX_SOURCES: usize = 8;
/// An engine that has kept a view for this long is not about to let go of it.
const LINGER: Duration = Duration::from_secs(5);

type Watcher = Box<dyn Fn(&SessionId, Option<LocalCopy>)>;

/// Every local copy of a session.
pub(crate) struct Holdings {
    pub(super) copies: RefCell<Copies<Bytes>>,
    pub(super) turnstile: Turnstile,
    pub(super) clock: Clock,
    /// The spares that are kept on purpose, and not just left over.
    pub(super) earmarks: RefCell<HashMap<SessionId, Earmark>>,
    pub(super) watcher: OnceCell<Watcher>,
    users: RefCell<HashMap<SessionId, Users>>,
    pub(super) fetcher: Rc<Fetcher>,
}

/// A copy's reference to one chunk.
#[derive(Clone)]
pub(crate) enum Bytes {
    Here(Chunk),
    Coming(Arrival),
}

/// The part of a spare that is kept on purpose.
#[derive(Clone, Copy, Default)]
pub(super) struct Earmark {
    pub(super) chunks: usize,
    /// The higher, the sooner it goes.
    pub(super) rank: usize,
}

/// Those who use one session.
#[derive(Default)]
struct Users {
    count: usize,
    /// The most that one of them has pinned, which outlasts the copy.
    pinned_bytes: u64,
    pinned_at: Time,
}

/// Keeps a session from being evicted while it is being fetched or read, which would free nothing.
pub(crate) struct InUse {
    holdings: Rc<Holdings>,
    session: SessionId,
}

/// The first blocks of a copy as it stood at one moment.
pub(crate) struct Gathered {
    /// How many blocks were left out before the parts.
    pub(super) start: u32,
    pub(super) parts: Vec<(ChunkRef, Bytes)>,
    /// The holders that the copy knew of then, if anything had to be fetched.
    pub(super) sources: Vec<Holder>,
    pub(super) in_use: InUse,
    /// The copy's own are passive, since it keeps them after its caller has given up.
    _arrivals: Vec<Arrival>,
}

impl Holdings {
    pub(super) fn new(copies: Copies<Bytes>, clock: Clock, fetcher: Rc<Fetcher>) -> Self {
        Self {
            copies: RefCell::new(copies),
            turnstile: Turnstile::default(),
            clock,
            earmarks: RefCell::default(),
            watcher: OnceCell::new(),
            users: RefCell::default(),
            fetcher,
        }
    }

    /// Looks at the copy of a session, if there is one.
    pub(crate) fn with_copy<T>(
        &self,
        session: &SessionId,
        look: impl FnOnce(&SessionCopy<Bytes>) -> T,
    ) -> Option<T> {
        self.copies.borrow().get(session).map(look)
    }

    /// Call this after any change to which blocks a copy has, or to its role.
    pub(super) fn changed(&self, session: &SessionId) {
        if let Some(watcher) = self.watcher.get() {
            watcher(session, self.copies.borrow().get(session).map(LocalCopy));
        }
    }

    /// Takes the first `blocks` blocks of the local copy, and starts to fetch those that are not here.
    pub(crate) fn gather(self: &Rc<Self>, session: &SessionId, blocks: u32, purpose: Purpose) -> Gathered {
        self.gather_from(session, 0, blocks, purpose)
    }

    /// As [`Self::gather`], leaving out the chunks before `first_chunk`.
    pub(super) fn gather_from(
        self: &Rc<Self>,
        session: &SessionId,
        first_chunk: usize,
        blocks: u32,
        purpose: Purpose,
    ) -> Gathered {
        let in_use = InUse::new(self, session);
        // The fetcher may evict, so no borrow of the copies is held while it runs.
        let (indices, wants) =
            self.with_copy(session, |copy| wants(copy, first_chunk, blocks)).unwrap_or_default();
        let (sources, arrivals): (_, Vec<_>) = if wants.is_empty() {
            Default::default()
        } else {
            let sources = self.with_copy(session, |copy| copy.holders().to_vec()).unwrap_or_default();
            (sources, self.fetcher.fetch(&session.namespace, wants, purpose))
        };
        let parts = self.copies.borrow_mut().edit(session, |copy| {
            copy.touch(self.clock.now());
            for (index, arrival) in indices.into_iter().zip(&arrivals) {
                copy.set_bytes(index, Some(arrival.passive().into()));
            }
            let bytes = copy.chunks().iter().skip(first_chunk).map_while(|held| held.bytes.clone());
            let start = copy.prefix(blocks).take(first_chunk).map(|chunk| chunk.blocks).sum();
            (start, copy.prefix(blocks).skip(first_chunk).zip(bytes).collect())
        });
        let (start, parts) = parts.unwrap_or_default();
        Gathered { start, parts, sources, in_use, _arrivals: arrivals }
    }

    /// Lets go of the fetches that have ended. Returns whether all of the copy is here.
    pub(super) fn tidy(&self, session: &SessionId) -> bool {
        let whole = self.copies.borrow_mut().edit(session, |copy| {
            for index in 0..copy.chunks().len() {
                if let Some(Bytes::Coming(arrival)) = &copy.chunks()[index].bytes
                    && let Some(outcome) = arrival.peek()
                {
                    copy.set_bytes(index, outcome.ok().map(Bytes::Here));
                }
            }
            copy.chunks().iter().all(|held| matches!(held.bytes, Some(Bytes::Here(_))))
        });
        self.changed(session);
        whole.unwrap_or(false)
    }

    /// Replaces the spares that are kept on purpose, dearest first, each with how many of its first bytes.
    pub(super) fn earmark(&self, spares: Vec<(SessionId, u64)>) {
        let chunks = |(rank, (session, bytes)): (usize, (SessionId, u64))| {
            let chunks = self.with_copy(&session, |copy| {
                covering(copy.chunks().iter().map(|held| held.chunk), bytes).count()
            });
            Some((session, Earmark { chunks: chunks?, rank }))
        };
        self.earmarks.replace(spares.into_iter().enumerate().filter_map(chunks).collect());
    }

    /// The chunks that are awaited for the sessions in use.
    pub(super) fn incoming_bytes(&self) -> u64 {
        let (users, copies) = (self.users.borrow(), self.copies.borrow());
        let chunks = users.keys().filter_map(|session| copies.get(session)).flat_map(SessionCopy::chunks);
        let awaited =
            chunks.filter(|held| matches!(&held.bytes, Some(Bytes::Coming(it)) if it.peek().is_none()));
        awaited.map(|held| u64::from(held.chunk.bytes)).sum()
    }

    /// What engines have pinned of sessions that are no longer at home here, and that no other node needs from here.
    pub(super) fn leaving_bytes(&self) -> u64 {
        let (users, copies, now) = (self.users.borrow(), self.copies.borrow(), self.clock.now());
        let leaving = users.iter().filter(|(id, users)| {
            now.since(users.pinned_at) < LINGER
                && copies.get(id).is_none_or(|copy| copy.role() == Role::Spare)
        });
        leaving.map(|(_, users)| users.pinned_bytes).sum()
    }

    pub(super) fn is_in_use(&self, session: &SessionId) -> bool {
        self.users.borrow().contains_key(session) || self.turnstile.is_busy(session)
    }
}

impl Bytes {
    /// The chunk or the reason why it will not come; `None` while it may.
    pub(super) fn peek(&self) -> Option<Result<Chunk, FetchError>> {
        match self {
            Self::Here(chunk) => Some(Ok(chunk.clone())),
            Self::Coming(arrival) => arrival.peek(),
        }
    }

    /// The chunk, if it is here and sound.
    pub(super) fn run(&self) -> Option<Chunk> {
        self.peek()?.ok().filter(|chunk| !chunk.is_damaged())
    }
}

impl From<Arrival> for Bytes {
    fn from(arrival: Arrival) -> Self {
        match arrival.peek() {
            Some(Ok(chunk)) => Self::Here(chunk),
            _ => Self::Coming(arrival),
        }
    }
}

impl InUse {
    pub(super) fn new(holdings: &Rc<Holdings>, session: &SessionId) -> Self {
        holdings.users.borrow_mut().entry(session.clone()).or_default().count += 1;
        Self { holdings: holdings.clone(), session: session.clone() }
    }

    /// This user is an engine, which keeps `bytes` of the session until it lets go.
    pub(super) fn pins(&self, bytes: u64) {
        if let Some(users) = self.holdings.users.borrow_mut().get_mut(&self.session) {
            users.pinned_bytes = users.pinned_bytes.max(bytes);
            users.pinned_at = self.holdings.clock.now();
        }
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        let mut users = self.holdings.users.borrow_mut();
        match users.get_mut(&self.session) {
            Some(Users { count: count @ 2.., .. }) => *count -= 1,
            _ => drop(users.remove(&self.session)),
        }
    }
}

/// The chunks among the first `blocks` blocks that are not here, each with its index. Those on their way are
/// included: the fetcher shares them, and raises their urgency.
fn wants(copy: &SessionCopy<Bytes>, first_chunk: usize, blocks: u32) -> (Vec<usize>, Vec<Want>) {
    let mut end = 0;
    let chunks = copy.prefix(blocks).zip(copy.chunks()).enumerate();
    chunks
        .filter_map(|(index, (chunk, held))| {
            end += chunk.blocks;
            let is_here = matches!(&held.bytes, Some(Bytes::Here(chunk)) if !chunk.is_damaged());
            // A holder has the whole chunk if it has any block of it.
            let sources = || copy.sources(end - chunk.blocks + 1).take(MAX_SOURCES).collect();
            (!is_here && index >= first_chunk).then(|| (index, Want { chunk, sources: sources() }))
        })
        .unzip()
}

/// The chunks that hold the first `bytes` bytes of `chunks`.
pub(super) fn covering(chunks: impl Iterator<Item = ChunkRef>, bytes: u64) -> impl Iterator<Item = ChunkRef> {
    let mut end = 0;
    chunks.take_while(move |chunk| {
        end += u64::from(chunk.bytes);
        end - u64::from(chunk.bytes) < bytes
    })
}
