//! Carries out the steps that [`tensorkeel_protocol::sessions`] decides, with packets for fetches.
//!
//! As on a real node, one request about a session is open at a time, an append or a free keeps its turn until it
//! ends, and other calls go on while one fetches.

use std::collections::BTreeSet;

use tensorkeel_core::{ChunkId, NodeId, SessionId, Slot};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Copies, Role, SessionCopy};
use tensorkeel_protocol::directory::Directory;
use tensorkeel_protocol::sessions::{Appending, MoveStep, Moving, free_again};
use tensorkeel_protocol::state::{
    Change, Command, Notice, Reply, RequestId, Seen, SessionOp, Verdict, prefix,
};

use super::chains::Seek;
use super::engine::{Engine, local_chunks};
use super::job::{Job, Machine, Stage};
use super::upkeep::Upkeep;
use super::{Call, Effect, Outcome, Output, Packet, Report, Ticket};
use crate::Interleaving;

#[derive(Debug, Clone, Hash)]
pub(crate) struct Sessions {
    pub(super) me: NodeId,
    pub(crate) copies: Copies<ChunkId>,
    engine: Engine,
    /// In order of arrival.
    pub(super) jobs: Vec<Job>,
    pub(super) upkeep: Upkeep,
    /// Numbers the questions to holders of chains.
    pub(super) seeks: u64,
}

impl Sessions {
    pub(super) fn new(me: NodeId, inquiries: usize) -> Self {
        Self {
            me,
            copies: Copies::new(me),
            engine: Engine::default(),
            jobs: Vec::new(),
            upkeep: Upkeep::new(inquiries),
            seeks: 0,
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.jobs.is_empty() && self.upkeep.is_idle()
    }

    pub(crate) fn has_handle(&self, id: &SessionId) -> bool {
        self.engine.handle(id).is_some()
    }

    pub(crate) fn is_source_of(&self, id: &SessionId) -> bool {
        self.copies.get(id).is_some_and(|copy| copy.role() != Role::Spare)
    }

    /// The chunks whose bytes are in this process.
    pub(crate) fn held(&self) -> impl Iterator<Item = ChunkId> {
        let listed = self.copies.iter().flat_map(|(_, copy)| copy.chunks()).filter_map(|held| held.bytes);
        listed.chain(self.pinned())
    }

    /// The chunks that no eviction of spares would take.
    pub(crate) fn kept(&self) -> impl Iterator<Item = ChunkId> {
        let copies = self.copies.iter().filter(|(_, copy)| copy.role() != Role::Spare);
        copies.flat_map(|(_, copy)| copy.chunks()).filter_map(|held| held.bytes).chain(self.pinned())
    }

    pub(super) fn holds(&self, chunk: ChunkId) -> bool {
        self.held().any(|held| held == chunk)
    }

    pub(super) fn unpin(&mut self) {
        self.jobs.iter_mut().for_each(|job| job.pins.clear());
    }

    /// Whether a move of `id` to this host is under way.
    pub(super) fn is_arriving(&self, id: &SessionId) -> bool {
        self.jobs.iter().any(|job| job.session == *id && job.is_move())
    }

    pub(super) fn call(&mut self, now: Time, ticket: Ticket, id: SessionId, call: Call, out: &mut Output) {
        if call == Call::Resolve {
            let outcome = self.engine.resolve(&id, self.copies.get(&id), out);
            out.reports.push(Report::Finished(ticket, outcome));
        } else if let Call::Put(chunks, after) = &call {
            out.reports.push(Report::Putting(ticket, chunks.clone(), after.is_some()));
            let mut job = Job::new(now, ticket, id, call.clone());
            self.begin_put(&mut job, chunks, *after, out);
            self.jobs.push(job);
        } else {
            self.jobs.push(Job::new(now, ticket, id, call));
        }
    }

    /// Asks about the copies in these slots.
    pub(super) fn recheck(&mut self, wanted: impl Fn(Slot) -> bool) {
        self.copies.in_slots(wanted).for_each(|id| self.upkeep.doubt(id));
    }

    pub(super) fn evict_spares(&mut self, out: &mut Output) {
        let holds_any = |copy: &SessionCopy<_>| copy.chunks().iter().any(|held| held.bytes.is_some());
        let spares = self.copies.iter().filter(|(_, copy)| copy.role() == Role::Spare && holds_any(copy));
        for id in Vec::from_iter(spares.map(|(id, _)| id.clone())) {
            if self.jobs.iter().all(|job| job.session != id) {
                self.copies.remove(&id);
            }
            self.copies.edit(&id, |copy| (0..copy.chunks().len()).for_each(|i| copy.set_bytes(i, None)));
            if self.is_arriving(&id) {
                out.reports.push(Report::Reached(Interleaving::EvictionDuringMove));
            }
        }
    }

    pub(super) fn notified(&mut self, notice: &Notice, out: &mut Output) {
        let is_late = self
            .copies
            .get(&notice.session)
            .is_some_and(|copy| copy.role() == Role::Home && copy.handle().epoch > notice.as_of);
        if is_late && matches!(notice.change, Change::Away { needed: false, .. }) {
            out.reports.push(Report::Reached(Interleaving::LateReleaseAfterReturn));
        }
        self.copies.notified(notice);
    }

    pub(super) fn fetched(&mut self, source: NodeId, id: &SessionId, chunks: &[ChunkId], out: &mut Output) {
        for job in self.jobs.iter_mut().filter(|job| job.session == *id) {
            let Stage::Fetching(silent) = &mut job.stage else { continue };
            silent.remove(&source);
            job.pins.extend(chunks);
            if self.copies.get(id).is_none() && !chunks.is_empty() {
                out.reports.push(Report::Reached(Interleaving::FreeOvertakesFetch));
            }
        }
    }

    pub(super) fn probed(&mut self, rival: NodeId, id: &SessionId, is_under_way: bool, out: &mut Output) {
        let asker = self.jobs.iter_mut().find(|job| job.session == *id && job.stage == Stage::Probing(rival));
        asker.into_iter().for_each(|job| job.probed(is_under_way, out));
    }

    pub(super) fn tick(&mut self, now: Time, directory: &mut Directory, out: &mut Output) {
        self.upkeep.tick();
        self.jobs.iter_mut().for_each(|job| job.tick(now, directory, out));
    }

    /// Takes every job as far as it can go.
    pub(super) fn advance(&mut self, now: Time, directory: &mut Directory, out: &mut Output) {
        self.fetch_before_settling(now);
        while let Some(place) = self.jobs.iter().position(|job| self.is_ready(job)) {
            let mut job = self.jobs.remove(place);
            match job.stage.clone() {
                Stage::New => self.start(&mut job, out),
                Stage::Submit(op) => {
                    let id = job.session.clone();
                    let request = directory.submit(now, id.slot(), Command::Session(id.clone(), op.clone()));
                    out.reports.push(Report::Asked(request, id, op.clone()));
                    // A chain may inherit chunks that are not here.
                    if job.session.as_chain().is_none() || matches!(op, SessionOp::Append { .. }) {
                        job.pins.extend(op.chunks().iter().map(|chunk| chunk.id));
                    }
                    (job.stage, job.has_pass) = (Stage::Asking(request, op), true);
                }
                Stage::Fetch | Stage::Fetching(_) => self.fetch(now, &mut job, out),
                Stage::Probe(rival) => {
                    out.effects.push(Effect::Send(rival, Packet::IsArriving(job.session.clone())));
                    job.stage = Stage::Probing(rival);
                }
                Stage::Extend | Stage::Seek(..) | Stage::Seeking(_) => self.advance_chain(now, &mut job, out),
                Stage::Over if job.session.as_chain().is_some() => {
                    self.upkeep.settle_chain(&job.session, &self.copies);
                    continue;
                }
                Stage::Over => {
                    self.attach_pins(&job);
                    self.upkeep.settle_if_whole(&job.session, &self.copies);
                    continue;
                }
                Stage::Asking(..) | Stage::Pausing(_) | Stage::Probing(_) => {
                    unreachable!("it waits")
                }
            }
            self.jobs.insert(place, job);
        }
        self.upkeep.ask(now, &self.copies, &self.jobs, directory, out);
    }

    pub(super) fn answered(&mut self, now: Time, request: RequestId, reply: Reply, out: &mut Output) {
        out.reports.push(Report::Answered(request, reply.clone()));
        let asks = |job: &Job| matches!(job.stage, Stage::Asking(open, _) if open == request);
        let Some(place) = self.jobs.iter().position(asks) else {
            return self.upkeep.answered(now, request, &reply, &mut self.copies, &self.jobs, out);
        };
        let mut job = self.jobs.remove(place);
        let Stage::Asking(_, op) = job.stage.clone() else { unreachable!("it asked") };
        let brought = op.chunks().iter().map(|chunk| chunk.id);
        let bytes =
            brought.filter(|chunk| job.pins.contains(chunk) || self.holds(*chunk)).collect::<BTreeSet<_>>();
        self.copies.replied(
            now,
            &job.session,
            &op,
            &reply,
            op.chunks().iter().map(|chunk| chunk.id).collect(),
        );
        match job.session.as_chain() {
            Some(_) => self.drop_absent(&job.session, op.chunks(), &bytes),
            None => self.tell_engine(&job, &op, &reply, out),
        }
        let is_answered = job.is_answered() || reply.verdict == Verdict::Cancelled;
        match &mut job.machine {
            _ if is_answered => job.end(Outcome::Unconfirmed, out),
            Machine::Append(_, write) => {
                let write = write.clone();
                let agrees = self.copies.get(&job.session).is_some_and(|copy| write.agrees_with(copy));
                if let Some(len) = job.append_replied(now, &op, &reply, agrees, out) {
                    self.engine.acknowledged(&job.session, &write, len, out);
                }
            }
            Machine::Move(moving) => {
                let step = moving.replied(now, &reply);
                if matches!(step, MoveStep::Moved(_)) && job.session.as_chain().is_none() {
                    self.report_move(&mut job, &reply, out);
                }
                job.has_pass = false;
                job.follow_move(step, out);
            }
            Machine::Put(_) => self.put_replied(now, &mut job, &op, &reply, out),
            Machine::None | Machine::Arrival(_) => self.follow_reply(&mut job, &op, &reply, out),
        }
        self.jobs.insert(place, job);
    }

    pub(super) fn pinned(&self) -> impl Iterator<Item = ChunkId> {
        self.jobs.iter().flat_map(|job| job.pins.iter().copied())
    }

    fn is_ready(&self, job: &Job) -> bool {
        let is_ahead = |other: &Job| other.session == job.session && other.has_pass;
        let has_lock = || job.has_pass || !self.jobs.iter().any(is_ahead);
        match &job.stage {
            Stage::New | Stage::Submit(_) | Stage::Extend => has_lock(),
            // Only a move makes do with less. The others ask again until their deadline.
            Stage::Fetching(silent) => job.lacking().next().is_none() || (silent.is_empty() && job.is_move()),
            Stage::Seeking(seeking) => seeking.has_ended(),
            Stage::Fetch | Stage::Probe(_) | Stage::Seek(..) | Stage::Over => true,
            Stage::Asking(..) | Stage::Pausing(_) | Stage::Probing(_) => false,
        }
    }

    fn start(&mut self, job: &mut Job, out: &mut Output) {
        match self.first_op(job) {
            Some(SessionOp::BeginMove) if self.is_arriving(&job.session) => {
                job.end(Outcome::Refused(Verdict::Conflict), out)
            }
            Some(op) => job.stage = Stage::Submit(op),
            None => job.end(Outcome::Missed, out),
        }
    }

    fn first_op(&mut self, job: &mut Job) -> Option<SessionOp> {
        let (id, handle) = (&job.session, self.engine.handle(&job.session));
        Some(match &job.call {
            Call::Open => SessionOp::Open,
            Call::Append { .. } | Call::Repeat(_) | Call::Contradict(_) => {
                let write = self.engine.write(id, &job.call)?;
                let blocks = write.chunks.iter().map(|chunk| chunk.blocks).sum();
                let appending = Appending::new(handle?, write.at, blocks, write.truncate);
                let op = appending.op(write.chunks.clone());
                job.machine = Machine::Append(appending, write);
                op
            }
            Call::Read | Call::Gather => SessionOp::Read { hold: true },
            Call::Fork(parent, blocks) => {
                SessionOp::Create(prefix(local_chunks(self.copies.get(parent)?), *blocks).collect())
            }
            Call::Free => SessionOp::Free(handle.map(|handle| handle.incarnation)),
            &Call::Retain(retention) => {
                let replaces = tensorkeel_core::Stamp { index: u64::MAX, ..handle?.epoch };
                let retaining =
                    tensorkeel_protocol::state::Retaining { retention, replaces, is_home_dead: false };
                SessionOp::Retain(handle?.epoch, retaining.into())
            }
            Call::Move | Call::Inherit(_) => {
                job.machine = Machine::Move(Moving::new(self.me, job.call.handoff(), job.deadline));
                SessionOp::BeginMove
            }
            Call::Unfreeze | Call::Expire | Call::Clear(_) => SessionOp::Read { hold: false },
            Call::Resolve | Call::Put(..) => unreachable!("it has begun already"),
        })
    }

    /// The engine learns even of what it has stopped waiting for, so that the checkers know what is right.
    fn tell_engine(&mut self, job: &Job, op: &SessionOp, reply: &Reply, out: &mut Output) {
        match (op, &job.machine, reply.handle_for(self.me).zip(reply.session.as_ref())) {
            _ if reply.verdict != Verdict::Applied => {}
            (SessionOp::Append { .. }, Machine::Append(_, write), _) => {
                self.engine.written(&job.session, write, out)
            }
            (
                SessionOp::Open | SessionOp::Create(_) | SessionOp::CommitMove(_),
                _,
                Some((handle, session)),
            ) => self.engine.opened(&job.session, handle, &session.chunks),
            _ => {}
        }
    }

    /// Goes on with a call that is neither an append nor a move.
    fn follow_reply(&self, job: &mut Job, op: &SessionOp, reply: &Reply, out: &mut Output) {
        let session = reply.session.as_deref();
        job.listed = session.map_or(std::mem::take(&mut job.listed), |session| session.chunks.clone());
        // An owner sees the epoch in its own state. The checkers learn of it only from a reply.
        let seen = match &job.call {
            Call::Clear(seen) => Some(seen.clone()),
            Call::Expire => session.map(Seen::unused),
            _ => None,
        };
        if let (Some(seen), SessionOp::Read { .. }) = (seen, op) {
            return job.stage = Stage::Submit(SessionOp::Expire(seen));
        }
        match (op, reply.verdict) {
            (SessionOp::Read { .. }, Verdict::Applied) if job.call == Call::Gather => {
                (job.stage, job.has_pass) = (Stage::Seek(Seek::Bytes, 0), false)
            }
            // It was applied, but the answer to a retry shows that somebody has overtaken it since.
            (SessionOp::Open | SessionOp::Create(_), Verdict::Applied)
                if reply.handle_for(self.me).is_none() =>
            {
                job.end(Outcome::Refused(Verdict::Superseded), out)
            }
            (SessionOp::Open | SessionOp::Create(_) | SessionOp::Read { hold: true }, Verdict::Applied) => {
                (job.stage, job.has_pass) = (Stage::Fetch, false)
            }
            (SessionOp::Read { .. }, Verdict::Applied) => match session.and_then(|session| session.moving) {
                Some(moving) => job.stage = Stage::Submit(SessionOp::AbortMove(moving.id)),
                None => job.succeed(out),
            },
            (SessionOp::Free(_), _) => match free_again(reply) {
                Some(again) => job.stage = Stage::Submit(again),
                None => job.succeed(out),
            },
            (SessionOp::Expire(_), Verdict::Applied) if job.call != Call::Expire => {
                out.reports.push(Report::Reached(Interleaving::OwnerFreesIdleRecord));
                job.succeed(out)
            }
            (_, Verdict::Applied) => job.succeed(out),
            (_, verdict) => job.end(Outcome::Refused(verdict), out),
        }
    }

    /// The reply to a retry may list what a later home has made of the session. Then the frozen list counts.
    fn report_move(&self, job: &mut Job, reply: &Reply, out: &mut Output) {
        if let Some(session) = reply.session.as_ref().filter(|session| session.home == self.me) {
            job.listed.clone_from(&session.chunks);
        }
        let (enough, holes) =
            job.call.handoff().map_or((u32::MAX, BTreeSet::new()), |it| (it.enough, it.holes));
        let due = prefix(job.listed.iter().copied(), enough).map(|chunk| chunk.id);
        let due = due.filter(|chunk| !holes.contains(chunk));
        let lacking = due.filter(|chunk| !job.pins.contains(chunk) && !self.holds(*chunk)).collect();
        out.reports.push(Report::Moved { session: job.session.clone(), lacking });
    }

    fn fetch(&mut self, now: Time, job: &mut Job, out: &mut Output) {
        job.pins.extend(job.lacking().filter(|chunk| self.holds(*chunk)).collect::<Vec<_>>());
        self.attach_pins(job);
        let lacking: Vec<_> = job.lacking().collect();
        if job.stage == Stage::Fetch && !lacking.is_empty() {
            let copy = self.copies.get(&job.session);
            let sources: BTreeSet<_> = copy.into_iter().flat_map(|copy| copy.sources(1)).collect();
            let fetch =
                |source: &NodeId| Effect::Send(*source, Packet::Fetch(job.session.clone(), lacking.clone()));
            out.effects.extend(sources.iter().map(fetch));
            job.stage = Stage::Fetching(sources);
        } else if let Machine::Move(moving) = &mut job.machine {
            let step =
                moving.copied(now, moving.accounted_for(&job.listed, |chunk| job.pins.contains(&chunk)));
            job.follow_move(step, out);
        } else {
            job.succeed(out);
        }
    }

    fn attach_pins(&mut self, job: &Job) {
        self.copies.edit(&job.session, |copy| {
            for i in 0..copy.chunks().len() {
                if let Some(chunk) = job.pins.get(&copy.chunks()[i].chunk.id) {
                    copy.set_bytes(i, Some(*chunk));
                }
            }
        });
    }
}
