//! Appends and truncates: one commit, whatever they cover.

use std::rc::Rc;

use tensorkeel_core::engine::{Append, Handle};
use tensorkeel_core::{ChunkRef, Error, Result, SessionId, Stamp};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Held, Role, SessionCopy};
use tensorkeel_protocol::disk::is_milestone;
use tensorkeel_protocol::sessions::{AppendStep, Appending};
use tensorkeel_protocol::state::{Anchor, Command, KEYS_PER_SAMPLE, Mark, Verdict};
use tokio::time::{Instant, sleep};

use super::Sessions;
use super::holdings::is_in_memory;
use super::marks::marks_of;
use crate::engines::{Engine, FateReport};
use crate::session_lock::SessionLock;
use crate::store::Cached;

/// The chunks of a state that is to [outlast its replacement](is_milestone), and the blocks that it follows.
pub(crate) type Milestone = (Vec<Chunk>, Anchor);

impl Sessions {
    pub(crate) async fn append(
        self: &Rc<Self>,
        engine: &Engine,
        append: Append,
        deadline: Instant,
    ) -> Result<(Handle, Option<Milestone>)> {
        let Append { session, handle, at, truncate, branches, new, state, wants_report, call } = append;
        let report = wants_report.then(|| engine.report_fate(call));
        let blocks = new.blocks.len() as u32;
        // First, so that no later append passes this one while it waits for room.
        let lock = self.lock(&session, deadline).await?;
        if branches
            && truncate
            && self.is_current(&session, &handle)
            && at < self.current(&session, handle).len
        {
            let lasting = &new.blocks[..blocks.saturating_sub(state) as usize];
            Box::pin(self.make_way(&session, handle, at, lasting, deadline)).await?;
        }
        let chunks = engine.take_payload(&session.namespace, new, Some(&session), state, deadline).await?;
        let len = self.current(&session, handle).len;
        let beyond = || Error::Invalid(format!("position {at} is beyond the {len} blocks of {session}"));
        // A handle that is not current may be short of an unconfirmed append. The directory says why it is refused.
        let is_current = self.is_current(&session, &handle);
        if at > len && is_current {
            return Err(beyond());
        }
        let mut agreement = Ok(false);
        if is_current && !truncate && at < len {
            let new = Vec::from_iter(chunks.iter().flat_map(Chunk::infos));
            agreement =
                Box::pin(self.agrees(&session, self.with_all_holders(&session), at, &new, deadline)).await;
        }
        // An append that overlaps the end and goes beyond it truncates too. Either may land after this call has ended.
        if is_current
            && at < len
            && (truncate || agreement == Ok(true) && at + blocks > len)
            && let Some(last) = self.holdings.with_copy(&session, |copy| copy.prefix(at).last()).flatten()
        {
            self.replace_if_part(&session, last, None);
        }
        let milestone = self.holdings.with_copy(&session, |copy| milestone(copy, at, &chunks, state));
        // Sessions that part from one prompt may have too few blocks of their own for any to be sampled.
        let is_first = self.holdings.with_copy(&session, |copy| at <= copy.inherited()) == Some(true);
        let end = at.saturating_add(blocks.saturating_sub(state));
        let last = end.saturating_sub(KEYS_PER_SAMPLE)..end;
        let marks =
            marks_of(&session.namespace, at, &chunks, |position| is_first && last.contains(&position));
        let appending = Appending::new(Handle { len, ..handle }, at, blocks, truncate);
        let outcome = self
            .drive_append(
                lock,
                appending,
                (&chunks, marks),
                state,
                || agreement == Ok(true),
                report,
                deadline,
            )
            .await?;
        let len = outcome.map_err(|verdict| match (verdict, agreement) {
            (Verdict::Conflict, _) if at > len => beyond(),
            (Verdict::Conflict, Err(unknown)) => unknown,
            _ => refusal(verdict, &session, at),
        })?;
        // A freed session's handle may have repeated blocks that the next of its name has too.
        if self.holdings.with_copy(&session, |copy| copy.handle().incarnation > handle.incarnation)
            != Some(true)
        {
            self.holdings.touch(&session, |_, _| true);
        }
        Ok((self.current(&session, Handle { len, ..handle }), milestone.flatten()))
    }

    /// Takes `appending` to its end: the session's length, or the reason why nothing was written.
    #[expect(clippy::too_many_arguments, reason = "sessions and chains each need some")]
    pub(super) async fn drive_append(
        self: &Rc<Self>,
        mut lock: SessionLock,
        mut appending: Appending,
        (chunks, marks): (&[Chunk], Vec<Mark>),
        state: u32,
        agrees: impl Fn() -> bool,
        report: Option<Rc<FateReport>>,
        deadline: Instant,
    ) -> Result<Result<u32, Verdict>> {
        let session = lock.session().clone();
        let (at, blocks) = (appending.at(), chunks.iter().map(|chunk| chunk.len() as u32).sum());
        let (follows_disk, last) =
            self.holdings.with_copy(&session, |copy| follows_disk(copy, at, blocks)).unwrap_or_default();
        let mut listing = self.adopted(&session, at, chunks);
        let (follows_disk, last) = listing.last().map_or((follows_disk, last), |it| (Some(true), Some(*it)));
        let (adopted, chunks) = (listing.len(), &chunks[listing.len()..]);
        listing.extend(self.listing_of(chunks, state, follows_disk, last));
        // A settlement that is due leaves with this append. One that this append makes due follows it.
        self.settle_if_whole(&session);
        let len = loop {
            let reply;
            let op = appending.op(listing.clone());
            let command = Command::Keyed(session.clone(), op.clone(), marks.clone());
            (reply, lock) =
                self.commit_as(lock, command, op, chunks.to_vec(), report.clone(), deadline).await?;
            if let Some(moving) = reply.session.as_ref().and_then(|record| record.moving) {
                appending.was_frozen_at(self.first_met(&session, moving.id));
            }
            match appending.replied(self.now(), &reply, &agrees) {
                AppendStep::Done(len) => break len,
                AppendStep::Again => {}
                AppendStep::Wait(pause) if Instant::now() + pause < deadline => sleep(pause).await,
                AppendStep::Thaw(abort) if Instant::now() < deadline => {
                    (_, lock) = self.commit(lock, abort, Vec::new(), deadline).await?
                }
                AppendStep::Wait(_) | AppendStep::Thaw(_) => {
                    return Err(Error::Unavailable(format!("{session} is being moved")));
                }
                AppendStep::Refused(verdict) => return Ok(Err(verdict)),
            }
        };
        // Before the lock, so that the engine hears of its changes in their order.
        drop(report);
        drop(lock);
        self.settle_if_whole(&session);
        if session.as_chain().is_none() {
            self.holdings.store.disks().throttle(&listing[adopted..], deadline).await;
        }
        Ok(Ok(len))
    }

    /// When an append first met the freeze of this move. Each call may end long before that is overdue.
    fn first_met(&self, session: &SessionId, moving: Stamp) -> Time {
        let mut freezes = self.freezes.borrow_mut();
        if let Some(&(_, since)) = freezes.get(session).filter(|(known, _)| *known == moving) {
            return since;
        }
        freezes.retain(|session, _| self.role(session) == Some(Role::Home));
        freezes.insert(session.clone(), (moving, self.now()));
        self.now()
    }

    /// `handle` with the length that the session has here, which includes appends that were unconfirmed.
    fn current(&self, session: &SessionId, handle: Handle) -> Handle {
        let local = self.holdings.with_copy(session, |copy| copy.is_current(&handle).then(|| copy.handle()));
        local.flatten().unwrap_or(handle)
    }
}

/// Whether `blocks` at position `at` would continue what is on disk, unless they begin the session.
/// Also the chunk before them, unless the session was forked with that.
///
/// Those that were on disk and are stored again after a miss count as if they did not. Writing them takes the drives
/// longer than reading them would have, so they would prolong the very overload in which they were shed.
fn follows_disk(copy: &SessionCopy<Cached>, at: u32, blocks: u32) -> (Option<bool>, Option<ChunkRef>) {
    let (before, previous) = copy.prefix(at).fold((0, None), |(count, _), chunk| (count + 1, Some(chunk)));
    // Otherwise all forks of one prompt would write to its group.
    let own = previous.filter(|_| at > copy.inherited());
    let was_missed = |held: &Held<Cached>| held.chunk.stripe.is_some() && !is_in_memory(held);
    match copy.chunks().get(before).is_some_and(was_missed) && at + blocks >= copy.handle().len {
        true => (Some(false), own),
        false => (previous.map(|chunk| chunk.stripe.is_some()), own),
    }
}

/// Those of `chunks` that lie within their last `state` blocks.
pub(super) fn state_chunks(chunks: &[Chunk], state: u32) -> &[Chunk] {
    let within = chunks
        .iter()
        .rev()
        .scan(state as usize, |left, it| left.checked_sub(it.len()).map(|rest| *left = rest));
    &chunks[chunks.len() - within.count()..]
}

pub(super) fn bytes_of(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.bytes())).sum()
}

/// The state among `chunks`, if it is a milestone once they stand at position `at` of `copy`.
fn milestone(copy: &SessionCopy<Cached>, at: u32, chunks: &[Chunk], state: u32) -> Option<Milestone> {
    let own @ [_, ..] = state_chunks(chunks, state) else { return None };
    let before = || copy.prefix(at).chain(chunks[..chunks.len() - own.len()].iter().map(Chunk::whole));
    let bytes = |chunk: ChunkRef| u64::from(chunk.bytes);
    let added = |last_at| copy.prefix(last_at).map(bytes).sum()..before().map(bytes).sum();
    let is_due = copy.replaced_state_at(at).is_none_or(|last_at| is_milestone(bytes_of(own), added(last_at)));
    is_due.then(|| (own.into(), Anchor::after(before())))
}

fn refusal(verdict: Verdict, session: &SessionId, at: u32) -> Error {
    match verdict {
        Verdict::Conflict => Error::Conflict(format!("{session} has other blocks at position {at}")),
        Verdict::Missing => Error::Moved(format!("{session} was freed or lost: open it again")),
        _ => Error::Moved(format!("{session} was opened or moved since: open it again")),
    }
}
