//! Serves engines' requests about sessions, by joining the directory, the local copies and the store.
//!
//! Only `resolve` is answered from the local copy and its holders alone, if they suffice. Everything else is confirmed by the session's
//! owner and a backup, and the reply is applied to the local copy before anything that arrived after it.

mod admission;
mod append;
mod branches;
mod census;
mod chains;
mod comparing;
mod cuts;
mod farewells;
mod fork;
mod hits;
mod holdings;
mod inspection;
mod marks;
mod merges;
mod moves;
mod opening;
mod overlap;
mod prefix;
mod records;
mod recovered;
mod retention;
mod rewrites;
mod sharers;
mod sources;
mod spares;
mod strays;
mod streaming;
mod unwritten;
mod upkeep;
mod usage;

use std::cell::RefCell;
use std::convert::identity;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use admission::Fetching;
pub(crate) use append::Milestone;
pub(crate) use chains::Lineage;
use farewells::Farewells;
use foldhash::HashMap;
pub(crate) use hits::Confirmations;
pub(crate) use holdings::InUse;
use holdings::{Holdings, resident};
pub(crate) use moves::Moves;
pub(crate) use prefix::Part;
use prefix::Prefix;
use records::Records;
pub(crate) use retention::Hint;
use retention::Hints;
pub(crate) use spares::Spares;
use tensorkeel_core::engine::{Certainty, Handle, View};
use tensorkeel_core::{ChunkRef, Error, Name, NodeId, Result, SessionId, Stamp, Version};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Copies, Role, SessionCopy};
use tensorkeel_protocol::sessions::free_again;
use tensorkeel_protocol::state::{Command, Reply, Session, SessionOp, Verdict};
use tensorkeel_transport::Links;
use tokio::task::spawn_local;
use tokio::time::Instant;
use upkeep::Doubts;

use crate::clock::Clock;
use crate::directory::Directory;
use crate::engines::{Engine, FateReport, Places};
use crate::session_lock::SessionLock;
use crate::store::{Purpose, Store};
use crate::waits::{self, Cause};

/// How long a `read` that has a local copy waits for the directory, before it serves that copy as stale.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(1);

/// This node's sessions.
pub(crate) struct Sessions {
    me: NodeId,
    directory: Rc<Directory>,
    holdings: Rc<Holdings>,
    doubts: Doubts,
    hints: Hints,
    opens: opening::Opens,
    parts: cuts::Parts,
    farewells: Rc<Farewells>,
    records: Records,
    /// For sessions that are at home here, the last move that held an append off, and since when.
    freezes: RefCell<HashMap<SessionId, (Stamp, Time)>>,
}

/// The copies on this node.
#[derive(Default)]
pub(crate) struct Counts {
    /// Named sessions that are at home here.
    pub(crate) homes: u64,
    /// Chains that are.
    pub(crate) chains: u64,
    /// Named sessions that are at home elsewhere.
    pub(crate) spares: u64,
}

impl Sessions {
    pub(crate) fn start(
        me: NodeId,
        clock: Clock,
        directory: Rc<Directory>,
        store: Rc<Store>,
        links: Rc<Links>,
        merge_after: Duration,
    ) -> Rc<Self> {
        let holdings = Rc::new(Holdings::new(Copies::new(me), clock, store));
        let listed = holdings.clone();
        holdings.store.memory().list_with(move |session, show| {
            listed
                .with_copy(session, |copy| copy.chunks().iter().flat_map(|held| &held.bytes).for_each(show));
        });
        let judged = holdings.clone();
        // A chain moves only with the put that follows its fetch.
        holdings.store.memory().judge_departures_with(move |session| {
            session.as_chain().is_some() || judged.with_copy(session, SessionCopy::role) == Some(Role::Needed)
        });
        let (doubts, hints, parts, freezes) = Default::default();
        let records = Records::start(links.clone(), directory.clone());
        let farewells = Farewells::new(links, directory.clone());
        let this = Rc::new(Self {
            me,
            directory,
            holdings,
            doubts,
            hints,
            opens: Default::default(),
            parts,
            farewells,
            records,
            freezes,
        });
        this.hear_farewells();
        let sessions = this.clone();
        this.directory.listen(move |news| sessions.hear(news));
        spawn_local(this.clone().recheck());
        spawn_local(this.clone().review_copies());
        spawn_local(this.clone().look_at_drives());
        spawn_local(this.clone().free_strays());
        spawn_local(this.clone().find_parts());
        spawn_local(this.clone().merge_idle(merge_after));
        this
    }

    /// Counts the copies here. One that is not at home counts only while something is left of it.
    pub(crate) fn counts(&self) -> Counts {
        let mut counts = Counts::default();
        for (id, copy) in self.holdings.copies.borrow().iter() {
            match (copy.role(), id.as_chain()) {
                (Role::Home, None) => counts.homes += 1,
                (Role::Home, Some(_)) => counts.chains += 1,
                (_, Some(_)) => {}
                (_, None) => counts.spares += u64::from(self.holdings.holds_any(copy)),
            }
        }
        counts
    }

    /// What the copy here is to `session`, if there is one.
    pub(crate) fn role(&self, session: &SessionId) -> Option<Role> {
        self.holdings.with_copy(session, |copy| copy.role())
    }

    /// Whether `handle` may still append, as far as this node knows.
    pub(crate) fn is_current(&self, session: &SessionId, handle: &Handle) -> bool {
        self.holdings.with_copy(session, |copy| copy.is_current(handle)) == Some(true)
    }

    /// The size of the blocks that the copy here lists.
    pub(crate) fn bytes(&self, session: &SessionId) -> u64 {
        self.holdings.with_copy(session, SessionCopy::listed_bytes).unwrap_or(0)
    }

    /// The handle that the reply to an open or a fork gives.
    fn opened(
        self: &Rc<Self>,
        id: &SessionId,
        reply: &Reply,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<Handle> {
        let handle = reply.handle_for(self.me);
        let handle = handle
            .ok_or_else(|| Error::Unconfirmed(format!("{id} was opened, and at once taken away or freed")))?;
        self.fetch_and_settle(id, handle.len, purpose, deadline);
        Ok(handle)
    }

    /// Answers once as many `blocks` are here as the range begins with, and with no more than it ends with.
    pub(crate) async fn resolve(
        self: &Rc<Self>,
        engine: &Engine,
        session: &SessionId,
        handle: (Handle, Certainty),
        blocks: RangeInclusive<u32>,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<View> {
        let (prefix, wanted) = self
            .prefix_for(&engine.waits, (session, handle), blocks, purpose, deadline, |_, _, _| ())
            .await?;
        self.pin(engine, session, prefix, wanted)
    }

    fn pin(&self, engine: &Engine, session: &SessionId, prefix: Prefix, wanted: u32) -> Result<View> {
        let blocks = prefix.blocks;
        prefix
            .into_view(engine, wanted)
            .inspect(|view| self.note_miss(session, blocks, view.missed, view.shed))
    }

    /// The handle's blocks as far as they can be had, and how many were wanted. `arrived` sees those of each attempt.
    ///
    /// It is [`Error::Moved`] if neither the engine nor the copy knows how many those are.
    async fn prefix_for(
        self: &Rc<Self>,
        waits: &Places,
        (session, (handle, certainty)): (&SessionId, (Handle, Certainty)),
        blocks: RangeInclusive<u32>,
        mut purpose: Purpose,
        deadline: Instant,
        mut arrived: impl FnMut(u32, ChunkRef, &Chunk),
    ) -> Result<(Prefix, u32)> {
        let (at_least, limit) = blocks.into_inner();
        let is_exact = certainty == Certainty::Exact;
        // One that is still current may be cut while this waits.
        let is_final = is_exact && !self.is_current(session, &handle);
        let len_in = |copy: &SessionCopy<_>| match is_final && !copy.is_current(&handle) {
            true => copy.len_of(&handle).max(handle.len),
            false => copy.len_of(&handle),
        };
        if handle.len.min(limit) > 0
            && self.role(session).is_none()
            && !Box::pin(self.list_again(session, deadline)).await
            && is_exact
            && self.role(session).is_none()
            && let Some(prefix) =
                Box::pin(self.prefix_by_record((session, handle), limit, purpose, deadline, &mut arrived))
                    .await?
        {
            return Ok((prefix, handle.len.min(limit)));
        }
        let call = self.holdings.enter(session, limit);
        let _place =
            self.holdings.take_place(waits, &call, (session, at_least), &mut purpose, deadline).await?;
        let purpose = self.holdings.admit(&call, purpose, deadline).await?;
        self.list_if_handed_over(&call, deadline).await;
        // The copy may change during any wait, so each attempt works out afresh which of its blocks are the handle's.
        let attempt = async || {
            if matches!(certainty, Certainty::AtLeast(least) if least < limit)
                && self.holdings.with_copy(session, |copy| copy.knows_len_of(&handle)) != Some(true)
            {
                let doubt = "cannot know how many blocks it has, since an unconfirmed change may have landed";
                return Err(Error::Moved(format!("this handle of {session} {doubt}: open it again")));
            }
            let local = self.holdings.with_copy(session, |copy| (copy.blocks_of(&handle), len_in(copy)));
            let (listed, wanted) = local.unwrap_or((0, handle.len));
            let is_later = |copy: &SessionCopy<_>| copy.handle().incarnation > handle.incarnation;
            let gathered = if listed == 0 && self.holdings.with_copy(session, is_later) == Some(true) {
                // It is no use of the next session of its name.
                let mut nothing =
                    self.holdings.fetch(session, 0, |_, _| false, purpose, holdings::Tiers::All);
                nothing.in_use.incarnation = Some(handle.incarnation);
                nothing
            } else {
                self.holdings.gather(session, listed.min(limit), purpose)
            };
            let prefix = gathered.wait_showing(session, at_least, deadline, &mut arrived).await?;
            Ok::<_, Error>((prefix, wanted.min(limit)))
        };
        self.following_sources(session, deadline, attempt).await
    }

    pub(crate) async fn read(
        self: &Rc<Self>,
        engine: &Engine,
        session: &SessionId,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<View> {
        let (mut listing, mut has_fetched) = (None, false);
        let attempt = async || {
            let (mut len, mut stale) = self.list_or_recall(session, &mut listing, deadline).await?;
            let (call, mut purpose) = (self.holdings.enter(session, len), purpose);
            if call.is_waiting() {
                purpose = self.holdings.admit(&call, purpose, deadline).await?;
                // The copy may have changed meanwhile.
                (len, stale) = self.list_or_recall(session, &mut listing, deadline).await?;
            }
            let gathered = self.holdings.gather(session, len, purpose);
            has_fetched |=
                gathered.parts.iter().any(|(_, bytes)| matches!(bytes, holdings::Bytes::Coming(_)));
            Ok((gathered.wait(session, len, deadline).await?, (len, stale)))
        };
        let (prefix, (len, stale)) = self.following_sources(session, deadline, attempt).await?;
        if has_fetched {
            self.holdings.changed(session);
        }
        Ok(View { stale, ..self.pin(engine, session, prefix, len)? })
    }

    /// How many blocks the session has, and whether that is only the local copy's word.
    async fn list_or_recall(
        &self,
        session: &SessionId,
        listing: &mut Option<Arc<Session>>,
        deadline: Instant,
    ) -> Result<(u32, bool)> {
        let local_len = || self.holdings.with_copy(session, |copy| copy.handle().len);
        let now = Instant::now();
        let timeout = CONFIRM_TIMEOUT.min(deadline.saturating_duration_since(now) / 2);
        let until = if local_len().is_some() { now + timeout } else { deadline };
        match (self.listed_len(session, listing, until).await, local_len()) {
            (Ok(len), _) => Ok((len, false)),
            (Err(Error::Unavailable(_)), Some(len)) => Ok((len, true)),
            (Err(error), _) => Err(error),
        }
    }

    /// One step of an engine's free. Gives the session that seems to stand there instead of `incarnation`, if any.
    pub(crate) async fn free_incarnation(
        &self,
        session: &SessionId,
        incarnation: Option<Stamp>,
        deadline: Instant,
    ) -> Result<Option<Handle>> {
        if let (None, Some(local)) = (incarnation, self.holdings.with_copy(session, SessionCopy::handle)) {
            return Ok(Some(local));
        }
        let lock = self.lock(session, deadline).await?;
        let (reply, _) = self.commit(lock, SessionOp::Free(incarnation), Vec::new(), deadline).await?;
        let standing = free_again(&reply).and_then(|_| reply.handle_for(reply.session.as_ref()?.home));
        if reply.verdict == Verdict::Applied && !session.is_reserved() {
            self.directory.history().note(crate::history::Note::Freed(session.clone()));
        }
        Ok(standing)
    }

    /// The directory's record. It leaves the local copy alone, and so takes no lock, with which that would count as in use.
    pub(crate) async fn peek_record(&self, session: &SessionId, deadline: Instant) -> Result<Arc<Session>> {
        let read = Command::Session(session.clone(), SessionOp::Read { hold: false });
        record(session, self.directory.commit(session.slot(), read, deadline, identity).await?)
    }

    pub(crate) async fn home(&self, session: &SessionId, deadline: Instant) -> Result<Name> {
        let home = self.peek_record(session, deadline).await?.home;
        let name = self.directory.machine().topology().member(home.key).map(|member| member.name.clone());
        name.ok_or_else(|| Error::Miss(format!("the home of {session} has left the cluster")))
    }

    /// The directory's record of `session`. No copy is made.
    pub(crate) async fn look_up(&self, session: &SessionId, deadline: Instant) -> Result<Arc<Session>> {
        self.read_record(session, false, deadline).await
    }

    /// The same, and the local copy takes on its list. One is made if there is none.
    pub(crate) async fn list(&self, session: &SessionId, deadline: Instant) -> Result<Arc<Session>> {
        self.read_record(session, true, deadline).await
    }

    async fn read_record(&self, session: &SessionId, hold: bool, deadline: Instant) -> Result<Arc<Session>> {
        record(session, self.read_reply(session, hold, deadline).await?)
    }

    pub(crate) async fn read_reply(
        &self,
        session: &SessionId,
        hold: bool,
        deadline: Instant,
    ) -> Result<Reply> {
        let lock = self.lock(session, deadline).await?;
        let (reply, _lock) = self.commit(lock, SessionOp::Read { hold }, Vec::new(), deadline).await?;
        if hold {
            self.holdings.copies.borrow_mut().edit(session, |copy| copy.touch(self.now()));
        }
        Ok(reply)
    }

    /// As [`Self::list`], for a prefetch or a spare. That is no use of the session.
    async fn list_to_copy(&self, session: &SessionId, deadline: Instant) -> Result<Arc<Session>> {
        let lock = self.lock(session, deadline).await?;
        record(session, self.commit(lock, SessionOp::Read { hold: true }, Vec::new(), deadline).await?.0)
    }

    /// The versions of the local copy's first blocks, as far as their bytes are here.
    fn local_versions(&self, session: &SessionId) -> Vec<Version> {
        let versions = self.holdings.with_copy(session, |copy| {
            prefix::versions(copy.chunks().iter().map_while(|held| Some((held.chunk, resident(held)?))))
                .collect()
        });
        versions.unwrap_or_default()
    }

    /// How new chunks are listed in the directory. That decides whether they go to disk, where they keep to the group of `last`.
    ///
    /// Those within the last `state` blocks are charged to the drives only if they come to be written.
    fn listing_of(
        &self,
        chunks: &[Chunk],
        state: u32,
        follows_disk: Option<bool>,
        last: Option<ChunkRef>,
    ) -> Vec<ChunkRef> {
        let lasting = chunks.len() - append::state_chunks(chunks, state).len();
        let bytes = append::bytes_of(&chunks[..lasting]).max((!chunks.is_empty()).into());
        let stripe =
            self.holdings.store.disks().choose_stripe(bytes, follows_disk, last.and_then(|it| it.stripe));
        // Memory has one account of whether a chunk is on disk. A milestone in another group would make that wrong.
        let stripe =
            |chunk: &Chunk| stripe.map(|own| self.holdings.store.memory().due_in(chunk.id()).unwrap_or(own));
        chunks
            .iter()
            .enumerate()
            .map(|(at, chunk)| ChunkRef { stripe: stripe(chunk), is_state: at >= lasting, ..chunk.whole() })
            .collect()
    }

    pub(crate) fn now(&self) -> Time {
        self.holdings.clock.now()
    }

    async fn lock(&self, session: &SessionId, deadline: Instant) -> Result<SessionLock> {
        if let Some(lock) = self.holdings.locks.try_lock(session) {
            return Ok(lock);
        }
        let _wait = waits::begin(Cause::SessionQueue, None);
        // The one ahead may be an unconfirmed write, which keeps its lock for as long as its shard is down.
        let (slot, queued) = (session.slot(), self.holdings.locks.queue(session));
        self.directory.wait_on(slot, deadline, queued).await.and_then(Result::ok).ok_or_else(|| {
            let trouble = self.directory.trouble_at(slot);
            Error::Unavailable(format!("an earlier request about {session} is still open: {trouble}"))
        })
    }

    /// Commits `op` and applies the reply to the local copy. `chunks` are the bytes that it brings. They and the
    /// lock are kept until the outcome is known, however long after `deadline` that is.
    async fn commit(
        &self,
        lock: SessionLock,
        op: SessionOp,
        chunks: Vec<Chunk>,
        deadline: Instant,
    ) -> Result<(Reply, SessionLock)> {
        let command = Command::Session(lock.session().clone(), op.clone());
        self.commit_as(lock, command, op, chunks, None, deadline).await
    }

    /// The same for a `command` that has the effect of `op`. `report` learns the outcome too.
    async fn commit_as(
        &self,
        lock: SessionLock,
        command: Command,
        op: SessionOp,
        chunks: Vec<Chunk>,
        report: Option<Rc<FateReport>>,
        deadline: Instant,
    ) -> Result<(Reply, SessionLock)> {
        let (slot, holdings) = (lock.session().slot(), self.holdings.clone());
        if let SessionOp::Append { at, truncate: true, .. } = op
            && holdings.with_copy(lock.session(), |copy| at < copy.handle().len) == Some(true)
        {
            Box::pin(self.directory.await_backup(slot, deadline)).await?;
        }
        let apply = move |reply: Reply| {
            holdings.replied(lock.session(), &op, &reply, &chunks);
            match (report, reply.verdict) {
                (Some(report), Verdict::Applied | Verdict::AlreadyThere) => report.landed(),
                (Some(report), Verdict::Cancelled) => report.unknown(),
                _ => {}
            }
            (reply, lock)
        };
        self.directory.commit(slot, command, deadline, apply).await
    }
}

/// So that the caller hears of its success in time, however long a shard or a member is silent.
fn halfway_to(deadline: Instant) -> Instant {
    let now = Instant::now();
    now + deadline.saturating_duration_since(now) / 2
}

fn record(session: &SessionId, reply: Reply) -> Result<Arc<Session>> {
    reply.session.ok_or_else(|| Error::Miss(format!("there is no {session}")))
}
