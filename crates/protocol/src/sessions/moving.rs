//! One move, as its target carries it out.
//!
//! The target copies while appends go on, freezes the session for the last few blocks, and commits. The process
//! that holds the bytes is the one that commits and acknowledges, so no acknowledgement can outlive them: a
//! target that restarts has forgotten the move. The source keeps its copy until the new home has settled.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, ChunkRef, NodeId, Stamp};

use crate::copies::{Held, Role, SessionCopy};
use crate::state::{Move, Reply, Session, SessionOp, Verdict};
use crate::{Safeguard, Time};

/// The session is frozen once a round of copying has been this quick, since the last one will be no slower.
const QUICK_ROUND: Duration = Duration::from_millis(10);
/// Or after this many rounds, if appends keep outrunning the copy.
const MAX_ROUNDS: u8 = 8;

/// A move to this node. It begins with [`SessionOp::BeginMove`].
///
/// The driver may give it up at any step. However it ends, [`Self::abort`] comes last.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Moving {
    me: NodeId,
    handoff: Option<Handoff>,
    deadline: Time,
    phase: Phase,
}

/// The terms on which a node that is leaving hands a session over.
///
/// It lets go of a chunk only once the target has had that chunk, so the target may lack only what the sender lacks too.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handoff {
    /// A session that has another home stays there, and is only copied.
    pub from: NodeId,
    /// So many of its blocks will do, if the rest cannot be had.
    pub enough: u32,
    /// The chunks among those that the sender does not have.
    pub holes: BTreeSet<ChunkId>,
    /// That of the copy which is handed over.
    pub epoch: Stamp,
    /// Whether the sender took itself for the home. If not, it knew of the new one and has asked that first.
    pub was_home: bool,
}

/// What the target does next.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum MoveStep {
    /// Commit this, and call [`Moving::replied`].
    Ask(SessionOp),
    /// Ask this node whether its own move is still under way, and call [`Moving::probed`].
    Probe(NodeId),
    /// Fetch the session's blocks, keep them until the move ends, and call [`Moving::copied`].
    Copy {
        /// Its list, which the local copy has taken on.
        session: Arc<Session>,
        /// Appends are waiting.
        is_urgent: bool,
    },
    /// This node has become the home, in place of that one.
    Moved(NodeId),
    /// The session was not to move. This node has a copy, and keeps it for as long as the home may lack blocks.
    Stayed,
    /// It has not moved.
    Failed(MoveFailure),
}

/// Why a move has failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MoveFailure {
    /// There is no such session, or no longer.
    Missing,
    /// Another move is under way.
    Rival,
    /// The session was opened meanwhile, or somebody aborted the move.
    Overtaken,
    /// Too few blocks could be had.
    Lacking {
        /// How many could.
        blocks: u32,
        /// How many the session has.
        of: u32,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Beginning,
    /// This earlier move stands in the way.
    Clearing(Stamp),
    Begun {
        id: Stamp,
        from: NodeId,
        task: Task,
    },
    Committed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Task {
    /// The only copy of a session that stays where it is, which has this length.
    Copy(u32),
    /// Has that copy count as the sender's did.
    StandIn,
    /// One of the rounds during which appends go on.
    Round {
        number: u8,
        began: Time,
    },
    /// Lists the session for the round of this number.
    List(u8),
    Freeze,
    /// The copy of the frozen list, which has this length.
    LastCopy(u32),
    Commit,
}

impl Moving {
    /// A move to `me`, which stops trying to begin at `deadline`.
    pub fn new(me: NodeId, handoff: Option<Handoff>, deadline: Time) -> Self {
        Self { me, handoff, deadline, phase: Phase::Beginning }
    }

    /// The directory has answered the last request.
    pub fn replied(&mut self, now: Time, reply: &Reply) -> MoveStep {
        if let Phase::Clearing(_) = self.phase {
            self.phase = Phase::Beginning;
            return MoveStep::Ask(SessionOp::BeginMove);
        }
        let Some(session) = reply.session.clone() else { return MoveStep::Failed(MoveFailure::Missing) };
        let Phase::Begun { from, task, .. } = &mut self.phase else {
            return self.begin(now, reply.verdict, session);
        };
        match *task {
            _ if reply.verdict != Verdict::Applied => MoveStep::Failed(MoveFailure::Overtaken),
            Task::List(MAX_ROUNDS) => self.freeze(),
            Task::List(number) => {
                *task = Task::Round { number, began: now };
                MoveStep::Copy { session, is_urgent: false }
            }
            Task::Freeze => {
                *task = Task::LastCopy(session.len);
                MoveStep::Copy { session, is_urgent: true }
            }
            Task::Commit => {
                let from = *from;
                self.phase = Phase::Committed;
                MoveStep::Moved(from)
            }
            Task::StandIn => MoveStep::Stayed,
            Task::Copy(_) | Task::Round { .. } | Task::LastCopy(_) => unreachable!("nothing was asked"),
        }
    }

    /// The rival has said whether it is still at work. Silence means that it is not.
    pub fn probed(&self, is_under_way: bool) -> MoveStep {
        match self.phase {
            _ if is_under_way => MoveStep::Failed(MoveFailure::Rival),
            // An abort is always safe: it only makes that move fail.
            Phase::Clearing(rival) => MoveStep::Ask(SessionOp::AbortMove(rival)),
            _ => unreachable!("nobody was probed"),
        }
    }

    /// How many of the first blocks of `chunks` are here, or are not owed because the sender of the handoff lacks them.
    pub fn accounted_for(&self, chunks: &[ChunkRef], is_here: impl Fn(ChunkId) -> bool) -> u32 {
        let is_hole = |chunk| self.handoff.as_ref().is_some_and(|handoff| handoff.holes.contains(&chunk));
        chunks.iter().take_while(|it| is_here(it.id) || is_hole(it.id)).map(|chunk| chunk.blocks).sum()
    }

    /// The terms of the handoff, if it is one.
    pub fn handoff(&self) -> Option<&Handoff> {
        self.handoff.as_ref()
    }

    /// The first `blocks` blocks are [accounted for](Self::accounted_for), and the next, if any, cannot be had.
    pub fn copied(&mut self, now: Time, blocks: u32) -> MoveStep {
        let enough = self.handoff().map_or(u32::MAX, |handoff| handoff.enough);
        let Phase::Begun { id, from, task } = &mut self.phase else { unreachable!("nothing was copied") };
        match *task {
            Task::Copy(of) | Task::LastCopy(of)
                if blocks < of.min(enough) && Safeguard::CopyBeforeCommit.is_on() =>
            {
                MoveStep::Failed(MoveFailure::Lacking { blocks, of })
            }
            Task::Copy(_) if *from == self.me => MoveStep::Stayed,
            // The sender is about to drop what the home may lack, and a spare could be evicted at any moment.
            Task::Copy(_) => {
                *task = Task::StandIn;
                MoveStep::Ask(SessionOp::StandIn)
            }
            Task::LastCopy(_) => {
                *task = Task::Commit;
                MoveStep::Ask(SessionOp::CommitMove(*id))
            }
            // A truncate may have taken blocks away meanwhile. Only the frozen list has to be had whole.
            Task::Round { began, .. } if now.since(began) <= QUICK_ROUND => self.freeze(),
            Task::Round { number, .. } => {
                *task = Task::List(number + 1);
                MoveStep::Ask(SessionOp::Read { hold: true })
            }
            Task::StandIn | Task::List(_) | Task::Freeze | Task::Commit => unreachable!("nothing was copied"),
        }
    }

    /// What ends a move that has begun and not committed. If it is lost, the next append, open or move does so.
    pub fn abort(&self) -> Option<SessionOp> {
        let Phase::Begun { id, .. } = self.phase else { return None };
        Some(SessionOp::AbortMove(id))
    }

    /// The reply to a retry shows the session as it is by then, so any move may be under way, or none.
    fn begin(&mut self, now: Time, verdict: Verdict, session: Arc<Session>) -> MoveStep {
        match session.moving {
            Some(Move { id, target, .. }) if target == self.me && verdict == Verdict::Applied => {
                let from = session.home;
                let stays = from == self.me || self.handoff().is_some_and(|handoff| handoff.from != from);
                let task =
                    if stays { Task::Copy(session.len) } else { Task::Round { number: 0, began: now } };
                self.phase = Phase::Begun { id, from, task };
                // The new home is fetching from the sender, and should be asked first.
                let is_outdated = |handoff: &Handoff| handoff.was_home && from != self.me;
                if stays && self.handoff().is_some_and(is_outdated) {
                    return MoveStep::Failed(MoveFailure::Overtaken);
                }
                MoveStep::Copy { session, is_urgent: false }
            }
            Some(Move { id, target, .. }) => {
                self.phase = Phase::Clearing(id);
                if target == self.me { self.probed(false) } else { MoveStep::Probe(target) }
            }
            None if now >= self.deadline => MoveStep::Failed(MoveFailure::Rival),
            None => MoveStep::Ask(SessionOp::BeginMove),
        }
    }

    fn freeze(&mut self) -> MoveStep {
        let Phase::Begun { id, task, .. } = &mut self.phase else { unreachable!("it has begun") };
        *task = Task::Freeze;
        MoveStep::Ask(SessionOp::Freeze(*id))
    }
}

impl Handoff {
    /// The terms for a copy on `from`. A home gives all that it `has`, however that grows.
    pub fn of<B>(from: NodeId, copy: &SessionCopy<B>, has: impl Fn(&Held<B>) -> bool) -> Self {
        let was_home = copy.role() == Role::Home;
        let enough = if was_home { u32::MAX } else { copy.handle().len };
        let mut holes = BTreeSet::from_iter(copy.chunks().iter().map(|held| held.chunk.id));
        copy.chunks().iter().filter(|held| has(held)).for_each(|held| _ = holes.remove(&held.chunk.id));
        Self { from, enough, holes, epoch: copy.handle().epoch, was_home }
    }

    /// Whether the sender may drop `copy` once the target has agreed. One that was opened again since may have grown, and
    /// a hole may have been filled.
    pub fn covers<B>(&self, copy: &SessionCopy<B>, has: impl Fn(&Held<B>) -> bool) -> bool {
        copy.role() == Role::Needed
            && copy.handle().epoch == self.epoch
            && !copy.chunks().iter().any(|held| self.holes.contains(&held.chunk.id) && has(held))
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, NodeKey};

    use super::*;
    use crate::state::Verdict::Applied;

    #[test]
    fn a_handoff_fails_if_a_third_node_has_opened_the_session_since_it_was_offered() {
        let [sender, me, third] =
            [1, 2, 3].map(|key| NodeId { key: NodeKey(key), incarnation: Incarnation(1) });
        let id = Stamp::default();
        let first_step = |home, enough, was_home| {
            let moving = Some(Move { id, target: me, frozen: false });
            let session = Session { moving, ..Session::new(id, home, Vec::new()) };
            let handoff = Handoff { from: sender, enough, holes: BTreeSet::new(), epoch: id, was_home };
            let mut moving = Moving::new(me, Some(handoff), Time::default());
            (moving.begin(Time::default(), Applied, session.into()), moving.abort())
        };

        let failed = (MoveStep::Failed(MoveFailure::Overtaken), Some(SessionOp::AbortMove(id)));
        assert_eq!(first_step(third, u32::MAX, true), failed);
        assert_eq!(first_step(third, 4, true), failed, "a home that has evicted its tail");
        for (home, enough, was_home) in [(sender, u32::MAX, true), (me, u32::MAX, true), (third, 4, false)] {
            assert!(matches!(first_step(home, enough, was_home).0, MoveStep::Copy { .. }));
        }
    }
}
