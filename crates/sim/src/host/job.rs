//! One call on its way through a host. It stands for the task that serves the call on a real node.

use std::collections::BTreeSet;
use std::time::Duration;

use tensorkeel_core::{ChunkId, ChunkRef, NodeId, SessionId, Stamp};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::{Directory, Doubt};
use tensorkeel_protocol::sessions::{AppendStep, Appending, MoveFailure, MoveStep, Moving};
use tensorkeel_protocol::state::{Reply, RequestId, SessionOp, Verdict};

use super::chains::{Put, Seek, Seeking};
use super::engine::Write;
use super::{Call, Outcome, Output, Report, Ticket};
use crate::Interleaving;

/// How long an engine waits for a call.
const TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Hash)]
pub(super) struct Job {
    pub(super) session: SessionId,
    pub(super) call: Call,
    pub(super) stage: Stage,
    pub(super) machine: Machine,
    /// No other request about the session may be sent meanwhile.
    pub(super) has_pass: bool,
    /// What the directory last listed for it.
    pub(super) listed: Vec<ChunkRef>,
    /// Bytes that it keeps whatever becomes of the copy.
    pub(super) pins: BTreeSet<ChunkId>,
    pub(super) deadline: Time,
    /// `None` once the caller has been answered.
    ticket: Option<Ticket>,
}

/// The production code that decides a job's steps.
#[derive(Debug, Clone, Hash)]
pub(super) enum Machine {
    None,
    Append(Appending, Write),
    Move(Moving),
    Put(Box<Put>),
    /// It fetches a chain that has come to be at home here in this epoch.
    Arrival(Stamp),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) enum Stage {
    New,
    Submit(SessionOp),
    Asking(RequestId, SessionOp),
    /// Submits this at the next tick.
    Pausing(SessionOp),
    /// Asks for what is listed and not here.
    Fetch,
    /// These have been asked and have not answered.
    Fetching(BTreeSet<NodeId>),
    Probe(NodeId),
    /// A rival that has not answered by the next tick counts as dead.
    Probing(NodeId),
    /// A put appends, once it has the pass.
    Extend,
    /// Asks a chain's holders for its chunks from this index on, once.
    Seek(Seek, usize),
    Seeking(Seeking),
    Over,
}

impl Job {
    pub(super) fn new(now: Time, ticket: Ticket, session: SessionId, call: Call) -> Self {
        Self {
            session,
            call,
            stage: Stage::New,
            machine: Machine::None,
            has_pass: false,
            listed: Vec::new(),
            pins: BTreeSet::new(),
            deadline: now + TIMEOUT,
            ticket: Some(ticket),
        }
    }

    /// One for which nobody waits.
    pub(super) fn arrival(now: Time, chain: SessionId, epoch: Stamp) -> Self {
        let (machine, stage) = (Machine::Arrival(epoch), Stage::Seek(Seek::Bytes, 0));
        Self { ticket: None, machine, stage, ..Self::new(now, Ticket(0), chain, Call::Gather) }
    }

    pub(super) fn is_move(&self) -> bool {
        matches!(self.machine, Machine::Move(_))
    }

    pub(super) fn is_answered(&self) -> bool {
        self.ticket.is_none()
    }

    pub(super) fn lacking(&self) -> impl Iterator<Item = ChunkId> {
        self.listed.iter().map(|chunk| chunk.id).filter(|chunk| !self.pins.contains(chunk))
    }

    /// Answers the caller, if it still waits, and takes back a move that has not committed.
    pub(super) fn end(&mut self, outcome: Outcome, out: &mut Output) {
        self.answer(outcome, out);
        self.stage = match std::mem::replace(&mut self.machine, Machine::None) {
            Machine::Move(moving) => moving.abort().map_or(Stage::Over, Stage::Submit),
            _ => Stage::Over,
        };
    }

    pub(super) fn succeed(&mut self, out: &mut Output) {
        self.end(Outcome::Done(self.listed.clone()), out);
    }

    /// Repeats what may have been lost, and gives up if the call has taken too long.
    pub(super) fn tick(&mut self, now: Time, directory: &mut Directory, out: &mut Output) {
        let is_late = now >= self.deadline && !self.is_answered();
        match self.stage.clone() {
            Stage::Asking(request, _) if is_late => {
                if directory.give_up(request) == Doubt::Unconfirmed {
                    return self.answer(Outcome::Unconfirmed, out);
                }
                out.reports.push(Report::Withdrawn(request));
                self.end(Outcome::Unavailable, out);
            }
            Stage::Seeking(seeking) => self.stage = Stage::Seeking(seeking.tick(now, out)),
            Stage::Pausing(_) if is_late => self.end(Outcome::Refused(Verdict::Frozen), out),
            Stage::Fetching(_) | Stage::Probing(_) if is_late => self.end(Outcome::Missed, out),
            Stage::Pausing(op) => self.stage = Stage::Submit(op),
            Stage::Fetching(_) => self.stage = Stage::Fetch,
            Stage::Probing(_) => self.probed(false, out),
            _ => {}
        }
    }

    pub(super) fn probed(&mut self, is_under_way: bool, out: &mut Output) {
        let Machine::Move(moving) = &self.machine else { unreachable!("only moves probe") };
        self.follow_move(moving.probed(is_under_way), out);
    }

    /// Takes the reply to a request of an append, and returns the length that the engine is told, if any.
    pub(super) fn append_replied(
        &mut self,
        now: Time,
        op: &SessionOp,
        reply: &Reply,
        agrees: bool,
        out: &mut Output,
    ) -> Option<u32> {
        let Machine::Append(appending, write) = &mut self.machine else { unreachable!("it is an append") };
        let step = match op {
            SessionOp::Append { .. } => appending.replied(now, reply, || agrees),
            _ => AppendStep::Again,
        };
        let again = appending.op(write.chunks.clone());
        match step {
            AppendStep::Done(len) => {
                self.end(Outcome::Done(Vec::new()), out);
                return Some(len);
            }
            AppendStep::Refused(verdict) => self.end(Outcome::Refused(verdict), out),
            AppendStep::Again => {
                if matches!(op, SessionOp::Append { .. }) {
                    out.reports.push(Report::Reached(Interleaving::AppendOverlapsEnd));
                }
                self.stage = Stage::Submit(again);
            }
            AppendStep::Wait(_) if matches!(self.call, Call::Repeat(_)) => self.stage = Stage::Pausing(again),
            AppendStep::Wait(_) => self.end(Outcome::Refused(Verdict::Frozen), out),
            AppendStep::Thaw(abort) => {
                out.reports.push(Report::Reached(Interleaving::AppendThawsMove));
                self.stage = Stage::Submit(abort);
            }
        }
        None
    }

    pub(super) fn follow_move(&mut self, step: MoveStep, out: &mut Output) {
        let mut reach = |interleaving| out.reports.push(Report::Reached(interleaving));
        match &step {
            MoveStep::Probe(_) => reach(Interleaving::TwoMovesAtOnce),
            MoveStep::Ask(SessionOp::AbortMove(_)) => reach(Interleaving::MoveClearsAnother),
            MoveStep::Ask(SessionOp::Read { .. }) => reach(Interleaving::SecondRoundOfMove),
            MoveStep::Failed(MoveFailure::Missing) => reach(Interleaving::FreeDuringMove),
            MoveStep::Stayed if matches!(self.call, Call::Inherit(_)) => {
                reach(Interleaving::HandoffComesLate)
            }
            _ => {}
        }
        match step {
            MoveStep::Ask(op) => self.stage = Stage::Submit(op),
            MoveStep::Probe(rival) => self.stage = Stage::Probe(rival),
            MoveStep::Copy { session, .. } => {
                let is_chain = self.session.as_chain().is_some();
                self.stage = if is_chain { Stage::Seek(Seek::Bytes, 0) } else { Stage::Fetch };
                self.listed.clone_from(&session.chunks);
            }
            MoveStep::Moved(_) | MoveStep::Stayed => self.succeed(out),
            MoveStep::Failed(MoveFailure::Missing) => self.end(Outcome::Refused(Verdict::Missing), out),
            MoveStep::Failed(MoveFailure::Rival) => self.end(Outcome::Refused(Verdict::Conflict), out),
            MoveStep::Failed(MoveFailure::Overtaken) => self.end(Outcome::Refused(Verdict::Superseded), out),
            MoveStep::Failed(MoveFailure::Lacking { .. }) => self.end(Outcome::Missed, out),
        }
    }

    fn answer(&mut self, outcome: Outcome, out: &mut Output) {
        out.reports.extend(self.ticket.take().map(|ticket| Report::Finished(ticket, outcome)));
    }
}
