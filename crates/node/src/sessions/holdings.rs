//! This node's copies of sessions, and their references to chunks in the store.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{ChunkId, ChunkRef, SessionId, Stamp};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::{Copies, Held, Role, SessionCopy};
use tensorkeel_protocol::idle::{MIN_SLACK, slack};
use tensorkeel_protocol::residency::{Class, Demand};
use tensorkeel_protocol::state::{Holder, Reply, SessionOp, Usage, Verdict};
use tokio::sync::Notify;

use super::admission::SharedTicket;
use super::hits::AttachedChunks;
use super::marks::NamedCopies;
use super::records::Repeats;
use super::rewrites::Looks;
use super::unwritten::has_stripes;
use super::usage::Unreported;
use crate::clock::Clock;
use crate::session_lock::SessionLocks;
use crate::store::{Arrival, Cached, Purpose, Store, Want};

/// The most holders that are asked for one chunk. A popular prompt has hundreds.
pub(super) const MAX_SOURCES: usize = 8;

/// Every local copy of a session.
pub(crate) struct Holdings {
    pub(super) copies: RefCell<Copies<Cached>>,
    pub(super) locks: SessionLocks,
    pub(super) clock: Clock,
    pub(super) store: Rc<Store>,
    pub(super) named: RefCell<NamedCopies>,
    /// Some copy has changed.
    pub(super) change: Notify,
    /// The spares that are kept on purpose, and not just left over.
    replicas: RefCell<HashSet<SessionId>>,
    users: RefCell<HashMap<SessionId, Users>>,
    pub(super) attached: RefCell<AttachedChunks>,
    pub(super) repeats: Repeats,
    /// The sessions with stripes that have become at home here and are being fetched.
    pub(super) gained: RefCell<HashSet<SessionId>>,
    /// The sessions of which a write to the drives has failed, and is being repeated.
    pub(super) unwritten: RefCell<std::collections::BTreeSet<SessionId>>,
    pub(super) looks: Looks,
    pub(super) unreported: Unreported,
}

/// How many use a session, and the tickets of its turns.
#[derive(Default)]
struct Users {
    count: usize,
    /// How many of them are views of each incarnation. A view may outlast its session, whose name may be used again.
    views: SmallVec<[(Stamp, usize); 1]>,
    /// This incarnation was at home here, and a drain or a migration has removed the copy that said so.
    left: Option<Stamp>,
    tickets: Vec<Rc<SharedTicket>>,
    pass: Option<Rc<SharedTicket>>,
}

/// A chunk that was asked for.
pub(crate) enum Bytes {
    Here(Chunk),
    Coming(Arrival),
}

/// Where absent chunks are taken from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Tiers {
    All,
    /// What is only on disk stays there.
    Memory,
}

/// Keeps a session from ending its lifetime while it is being fetched or read.
pub(crate) struct InUse {
    holdings: Rc<Holdings>,
    pub(super) session: SessionId,
    /// The one whose blocks it has taken.
    pub(super) incarnation: Option<Stamp>,
    /// An engine holds it, so the session has been idle only since its end.
    is_view: bool,
}

/// Some chunks of a copy as it stood at one moment. Those that are here are pinned.
pub(crate) struct Gathered {
    /// How many blocks were left out before the parts.
    pub(super) start: u32,
    pub(super) parts: Vec<(ChunkRef, Bytes)>,
    /// The holders that the copy knew of then, if anything had to be fetched.
    pub(super) sources: Vec<Holder>,
    pub(super) in_use: InUse,
}

impl Holdings {
    pub(super) fn new(copies: Copies<Cached>, clock: Clock, store: Rc<Store>) -> Self {
        let (locks, named, change, replicas, users, attached) = Default::default();
        Self {
            copies: RefCell::new(copies),
            locks,
            clock,
            store,
            named,
            change,
            replicas,
            users,
            attached,
            repeats: Repeats::default(),
            gained: RefCell::default(),
            unwritten: RefCell::default(),
            looks: Looks::default(),
            unreported: Unreported::default(),
        }
    }

    /// Looks at the copy of a session, if there is one.
    pub(crate) fn with_copy<T>(
        &self,
        session: &SessionId,
        look: impl FnOnce(&SessionCopy<Cached>) -> T,
    ) -> Option<T> {
        self.copies.borrow().get(session).map(look)
    }

    /// Applies the reply to `op`, which has brought `chunks`.
    pub(super) fn replied(&self, session: &SessionId, op: &SessionOp, reply: &Reply, chunks: &[Chunk]) {
        let (memory, listed) = (self.store.memory(), op.chunks());
        let owner = (!listed.is_empty()).then(|| Arc::new(session.clone()));
        let refer = |owner| listed.iter().map(move |chunk| memory.refer(owner, *chunk, Class::Primary));
        let references = Vec::from_iter(owner.iter().flat_map(refer));
        let may_gain = reply.session.is_some()
            && !op.creates()
            && self.with_copy(session, SessionCopy::role) != Some(Role::Home);
        self.copies.borrow_mut().replied(self.clock.now(), session, op, reply, references);
        if may_gain
            && self.with_copy(session, |copy| copy.role() == Role::Home && has_stripes(copy)) == Some(true)
        {
            self.gained.borrow_mut().insert(session.clone());
        }
        chunks.iter().for_each(|chunk| memory.admit(chunk));
        match (reply.verdict, op) {
            (Verdict::Applied, _) => self.tell_disks(session, op, reply.as_of, chunks.len()),
            (Verdict::AlreadyThere, SessionOp::Append { at, chunks, .. }) => {
                self.repeats.note(session.slot(), reply.as_of);
                self.stored_again(session, reply.as_of, *at, chunks)
            }
            _ => {}
        }
        self.changed(session);
    }

    fn tell_disks(&self, session: &SessionId, op: &SessionOp, stamp: Stamp, brought: usize) {
        let disks = self.store.disks();
        match op {
            SessionOp::Append { at, chunks: listed, .. } => {
                let (adopted, own) = listed.split_at(listed.len() - brought);
                let own_at = at + adopted.iter().map(|chunk| chunk.blocks).sum::<u32>();
                disks.appended(session, stamp, own_at, own);
                self.spend_budget(session, stamp, own_at, own);
                if !adopted.is_empty() {
                    disks.inherited(session, stamp, *at, adopted);
                }
                self.extended(session);
            }
            SessionOp::Create(_) | SessionOp::CreateChain(_) => {
                let listed = op.chunks();
                // A chain is created with its first put. All that a fork brings is inherited.
                let own = if session.as_chain().is_some() { brought } else { 0 };
                let (inherited, own) = listed.split_at(listed.len() - own);
                disks.inherited(session, stamp, 0, inherited);
                let at = inherited.iter().map(|chunk| chunk.blocks).sum();
                disks.appended(session, stamp, at, own);
                self.spend_budget(session, stamp, at, own);
            }
            _ if op.frees() => disks.cut(session, stamp, 0),
            _ => {}
        }
    }

    /// The first append of `chunks` may never have been written. The directory has kept the stripes that it gave them.
    fn stored_again(&self, session: &SessionId, stamp: Stamp, at: u32, chunks: &[ChunkRef]) {
        let listed = self.with_copy(session, |copy| {
            let rest = copy.chunks().iter().skip(copy.prefix(at).count());
            Vec::from_iter(rest.map(|held| held.chunk).take(chunks.len()))
        });
        if let Some(listed) = listed.filter(|listed| listed == chunks) {
            match self.store.disks().end_bytes(listed.iter().rev().find_map(|it| it.stripe)) {
                0 => self.store.disks().inherited(session, stamp, at, &listed),
                _ => self.spend_budget(session, stamp, at, &listed),
            }
        }
    }

    /// Call this after any change to which blocks a copy has, or to its role.
    pub(super) fn changed(&self, session: &SessionId) {
        let copies = self.copies.borrow();
        let copy = copies.get(session);
        copy.into_iter().for_each(|copy| self.classify(session, copy));
        if copy.is_none() {
            self.gained.borrow_mut().remove(session);
            self.looks.forget(session);
        }
        self.attached.borrow_mut().update(session, copy);
        let state =
            || copy.into_iter().flat_map(|it| it.chunks().iter().rev()).take_while(|it| it.chunk.is_state);
        self.store.disks().copy_changed(session, |id| state().any(|held| held.chunk.id == id));
        self.change.notify_waiters();
        self.named.borrow_mut().update(session, copy);
    }

    pub(super) fn remove(&self, session: &SessionId) {
        self.copies.borrow_mut().remove(session);
        self.changed(session);
    }

    /// Removes the copy of a session that lives on elsewhere. Its last use and its views still count.
    pub(super) fn discard(&self, session: &SessionId) {
        let now = self.clock.now();
        self.with_copy(session, |copy| {
            if let Some(users) = self.users.borrow_mut().get_mut(session) {
                users.left = copy.has_been_home().then(|| copy.handle().incarnation).or(users.left);
            }
            let has_lifetime = matches!(copy.retention(), Retention::WhileUsed(_));
            let is_news = copy.unreported() >= MIN_SLACK || has_lifetime && !copy.unreported().is_zero();
            if let Some(usage) = copy.usage(now).filter(|_| is_news) {
                let delay = if has_lifetime { Duration::ZERO } else { slack(copy.retention()) };
                self.unreported.keep(now, session, usage, delay);
            }
        });
        self.remove(session);
    }

    /// An engine has a view of this incarnation of `session`, or has had one until now.
    pub(super) fn note_view(&self, session: &SessionId, incarnation: Stamp) {
        let now = self.clock.now();
        let touch = |copy: &mut SessionCopy<Cached>| {
            (incarnation >= copy.handle().incarnation).then(|| copy.touch(now))
        };
        if self.copies.borrow_mut().edit(session, touch).is_none() {
            let is_at_home = self.users.borrow().get(session).is_some_and(|it| it.left == Some(incarnation));
            let usage = Usage { incarnation, ago: Duration::ZERO, is_at_home };
            is_at_home.then(|| self.unreported.keep(now, session, usage, MIN_SLACK));
        }
    }

    /// The sessions of which engines have views, each with its incarnation.
    pub(super) fn views(&self) -> Vec<(SessionId, Stamp)> {
        let users = self.users.borrow();
        users.iter().flat_map(|(id, it)| it.views.iter().map(|(viewed, _)| (id.clone(), *viewed))).collect()
    }

    pub(super) fn is_viewed(&self, session: &SessionId, incarnation: Stamp) -> bool {
        self.users.borrow().get(session).is_some_and(|it| it.views.iter().any(|(it, _)| *it == incarnation))
    }

    /// Returns once the copy no longer lists `chunk` at `index`.
    pub(super) async fn unlisted(&self, session: &SessionId, (index, chunk): (usize, ChunkId)) {
        let listed = || self.with_copy(session, |copy| Some(copy.chunks().get(index)?.chunk.id)).flatten();
        while listed() == Some(chunk) {
            self.change.notified().await;
        }
    }

    /// Takes the first `blocks` blocks of the local copy, and starts to fetch those that are not here.
    pub(crate) fn gather(self: &Rc<Self>, session: &SessionId, blocks: u32, purpose: Purpose) -> Gathered {
        self.gather_from(session, 0, blocks, purpose)
    }

    /// The same for a move, a prefetch or a spare, which is no use of the session.
    pub(super) fn bring(
        self: &Rc<Self>,
        session: &SessionId,
        blocks: u32,
        purpose: Purpose,
        tiers: Tiers,
    ) -> Gathered {
        let gathered = self.fetch(session, blocks, |_, _| true, purpose, tiers);
        self.refresh(session, gathered.parts.len());
        gathered
    }

    /// Keeps the first `chunks` of the copy as a use would, but lengthens no lifetime.
    pub(super) fn refresh(&self, session: &SessionId, chunks: usize) {
        self.copies.borrow_mut().edit(session, |copy| {
            copy.refresh(self.clock.now());
            let chunks = copy.chunks().iter().take(chunks);
            self.store.memory().touch(session, chunks.filter_map(|held| held.bytes.as_ref()));
        });
    }

    /// As [`Self::gather`], leaving out the chunks before `first_chunk`.
    pub(super) fn gather_from(
        self: &Rc<Self>,
        session: &SessionId,
        first_chunk: usize,
        blocks: u32,
        purpose: Purpose,
    ) -> Gathered {
        let (mut gathered, count) =
            (self.fetch(session, blocks, |index, _| index >= first_chunk, purpose, Tiers::All), first_chunk);
        let count = count + gathered.parts.len();
        self.touch(session, |index, _| index < count);
        self.with_copy(session, |copy| {
            let striped = copy.chunks().iter().take(count).filter(|held| held.chunk.stripe.is_some());
            self.store.memory().note_read(striped.flat_map(|held| &held.bytes));
        });
        let left_out = |copy: &SessionCopy<Cached>| {
            copy.prefix(blocks).take(first_chunk).map(|chunk| chunk.blocks).sum()
        };
        gathered.start = if first_chunk > 0 { self.with_copy(session, left_out).unwrap_or(0) } else { 0 };
        gathered
    }

    /// Takes the chunks among the first `blocks` blocks that are `wanted`, by index. That does not count as a use.
    pub(super) fn fetch(
        self: &Rc<Self>,
        session: &SessionId,
        blocks: u32,
        mut wanted: impl FnMut(usize, &ChunkRef) -> bool,
        purpose: Purpose,
        tiers: Tiers,
    ) -> Gathered {
        let (mut parts, mut wants, mut sources) = (Vec::new(), Vec::new(), Vec::new());
        self.copies.borrow_mut().edit(session, |copy| {
            let (mut unreferenced, mut end) = (Vec::new(), 0);
            for (index, (chunk, held)) in copy.prefix(blocks).zip(copy.chunks()).enumerate() {
                end += chunk.blocks;
                if wanted(index, &chunk) {
                    let here = held.bytes.as_ref().and_then(Cached::get);
                    wants.extend(here.is_none().then(|| want(copy, chunk, end - chunk.blocks, tiers)));
                    if held.bytes.is_none() {
                        unreferenced.push((index, chunk));
                    }
                    parts.push((chunk, here));
                }
            }
            if !wants.is_empty() {
                sources = copy.holders().to_vec();
                let (owner, class) = (Arc::new(session.clone()), self.class(session, copy));
                for (index, chunk) in unreferenced {
                    copy.set_bytes(index, Some(self.store.memory().refer(&owner, chunk, class)));
                }
            }
        });
        let blocks = parts.iter().map(|(chunk, here)| (chunk.blocks, here.is_some()));
        let mut arrivals = self.store.fetch(&session.namespace, wants, blocks, purpose).into_iter();
        let mut coming = || Bytes::Coming(arrivals.next().expect("each absent chunk was wanted"));
        let parts =
            parts.into_iter().map(|(chunk, here)| (chunk, here.map_or_else(&mut coming, Bytes::Here)));
        Gathered { start: 0, parts: parts.collect(), sources, in_use: InUse::new(self, session) }
    }

    /// An engine has used the copy, and in it the chunks that are `used`, by index.
    pub(super) fn touch(&self, session: &SessionId, used: impl Fn(usize, &ChunkRef) -> bool) {
        self.keep_on_drives(session);
        self.copies.borrow_mut().edit(session, |copy| {
            copy.touch(self.clock.now());
            let chunks = copy.chunks().iter().enumerate().filter(|(index, held)| used(*index, &held.chunk));
            self.store.memory().touch(session, chunks.filter_map(|(_, held)| held.bytes.as_ref()));
        });
    }

    /// Blocks have been appended to the copy.
    fn extended(&self, session: &SessionId) {
        self.with_copy(session, |copy| {
            let striped = copy.chunks().iter().filter(|held| held.chunk.stripe.is_some());
            self.store.memory().note_extended(striped.flat_map(|held| &held.bytes));
        });
    }

    /// Says whether the spare of `session` is kept on purpose.
    pub(super) fn set_replica(&self, session: &SessionId, is_replica: bool) {
        let has_changed = match is_replica {
            true => self.replicas.borrow_mut().insert(session.clone()),
            false => self.replicas.borrow_mut().remove(session),
        };
        if has_changed {
            self.with_copy(session, |copy| self.classify(session, copy));
        }
    }

    pub(super) fn is_in_use(&self, session: &SessionId) -> bool {
        self.users.borrow().get(session).is_some_and(|users| users.count > self.earlier_views(session, users))
            || self.locks.is_busy(session)
    }

    /// How many of `users` are views of earlier sessions than the one whose copy is here.
    fn earlier_views(&self, session: &SessionId, users: &Users) -> usize {
        let current = self.incarnation(session);
        users.views.iter().filter(|(viewed, _)| Some(*viewed) < current).map(|(_, count)| count).sum()
    }

    fn incarnation(&self, session: &SessionId) -> Option<Stamp> {
        self.with_copy(session, |copy| copy.handle().incarnation)
    }

    /// Whether a chunk is here or on its way.
    pub(super) fn may_have(&self, held: &Held<Cached>) -> bool {
        is_in_memory(held) || self.store.is_fetching(held.chunk.id)
    }

    /// Whether anything is here or on its way for `copy`, apart from what it inherited and others refer to as well.
    pub(super) fn holds_any(&self, copy: &SessionCopy<Cached>) -> bool {
        let first_own = first_own_chunk(copy);
        self.keeps_any(copy, if first_own < copy.chunks().len() { first_own } else { 0 })
    }

    /// The same, if the chunks from index `first_own` on count as its own.
    pub(super) fn keeps_any(&self, copy: &SessionCopy<Cached>, first_own: usize) -> bool {
        let (inherited, own) = copy.chunks().split_at(first_own);
        own.iter().chain(inherited.iter().filter(|held| answers_for(held))).any(|held| self.may_have(held))
    }

    /// Tells the store why the chunks of `copy` are wanted.
    fn classify(&self, session: &SessionId, copy: &SessionCopy<Cached>) {
        let class = self.class(session, copy);
        copy.chunks().iter().flat_map(|held| &held.bytes).for_each(|bytes| bytes.set_class(class));
    }

    fn class(&self, session: &SessionId, copy: &SessionCopy<Cached>) -> Class {
        match (copy.role(), copy.retention()) {
            (Role::Spare, _) if self.replicas.borrow().contains(session) => Class::Replica,
            (Role::Spare, _) => Class::Spare,
            (_, Retention::Pinned) => Class::Pinned,
            _ => Class::Primary,
        }
    }
}

impl InUse {
    pub(super) fn new(holdings: &Rc<Holdings>, session: &SessionId) -> Self {
        let mut users = holdings.users.borrow_mut();
        let users = users.entry(session.clone()).or_default();
        users.count += 1;
        let (holdings, incarnation) = (holdings.clone(), holdings.incarnation(session).or(users.left));
        Self { holdings, session: session.clone(), incarnation, is_view: false }
    }

    /// The same, to last as long as an engine's view.
    pub(super) fn for_view(mut self) -> Self {
        if let Some(incarnation) = self.incarnation {
            let mut users = self.holdings.users.borrow_mut();
            let Users { views, .. } = users.get_mut(&self.session).expect("a use has its entry");
            match views.iter_mut().find(|(viewed, _)| *viewed == incarnation) {
                Some((_, count)) => *count += 1,
                None => views.push((incarnation, 1)),
            }
        }
        self.is_view = true;
        self
    }

    /// The session's latest ticket. If those that it has do not cover `demand`, that is a new one for the rest.
    ///
    /// They last until its last use ends.
    pub(super) fn ticket(&self, demand: Demand) -> Rc<SharedTicket> {
        let mut users = self.holdings.users.borrow_mut();
        let Users { tickets, .. } = users.get_mut(&self.session).expect("a use has its entry");
        tickets.retain(|it| it.ticket.bytes().is_some());
        let bytes = demand.bytes.saturating_sub(tickets.iter().filter_map(|it| it.ticket.bytes()).sum());
        match tickets.last() {
            Some(last) if bytes == 0 || last.ticket.is_waiting() => last.clone(),
            _ => {
                let rest = Demand { bytes, absent_bytes: demand.absent_bytes.min(bytes) };
                let ticket = self.holdings.store.memory().ticket(demand.bytes, rest);
                tickets.push_mut(SharedTicket::new(ticket)).clone()
            }
        }
    }

    /// Stands in for a ticket. It never waits, and keeps nobody out.
    pub(super) fn pass(&self, demand: Demand) -> Rc<SharedTicket> {
        let pass = SharedTicket::new(self.holdings.store.memory().note_view(demand.bytes));
        let mut users = self.holdings.users.borrow_mut();
        users.get_mut(&self.session).expect("a use has its entry").pass.insert(pass).clone()
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        if let Some(viewed) = self.incarnation.filter(|_| self.is_view) {
            self.holdings.note_view(&self.session, viewed);
        }
        let mut users = self.holdings.users.borrow_mut();
        match users.get_mut(&self.session) {
            Some(Users { count: count @ 2.., views, .. }) => {
                *count -= 1;
                views.retain(|(viewed, count)| {
                    *count -= usize::from(self.is_view && self.incarnation == Some(*viewed));
                    *count > 0
                });
            }
            _ => drop(users.remove(&self.session)),
        }
    }
}

/// The chunk, pinned, if it is here and sound.
pub(super) fn resident(held: &Held<Cached>) -> Option<Chunk> {
    held.bytes.as_ref()?.get()
}

/// Whether the chunk is resident or packed.
pub(super) fn is_in_memory(held: &Held<Cached>) -> bool {
    held.bytes.as_ref().and_then(Cached::kept_bytes).is_some()
}

/// Whether the copy that has `held` refers to its chunk and nothing else here does.
fn answers_for(held: &Held<Cached>) -> bool {
    held.bytes.as_ref().is_some_and(|bytes| !bytes.is_shared())
}

/// Where to look for the chunk of `copy` that begins at `position`.
pub(super) fn want(copy: &SessionCopy<Cached>, chunk: ChunkRef, position: u32, tiers: Tiers) -> Want {
    let chunk = ChunkRef { stripe: chunk.stripe.filter(|_| tiers == Tiers::All), ..chunk };
    // A holder has the whole chunk if it has any block of it.
    Want { chunk, sources: copy.sources(position + 1).take(MAX_SOURCES).collect() }
}

/// The index of the first chunk that `copy` did not inherit.
pub(super) fn first_own_chunk(copy: &SessionCopy<Cached>) -> usize {
    copy.prefix(copy.inherited()).count()
}

/// The chunks that hold the first `bytes` bytes of `chunks`.
pub(super) fn covering(chunks: impl Iterator<Item = ChunkRef>, bytes: u64) -> impl Iterator<Item = ChunkRef> {
    let mut end = 0;
    chunks.take_while(move |chunk| {
        end += u64::from(chunk.bytes);
        end - u64::from(chunk.bytes) < bytes
    })
}
