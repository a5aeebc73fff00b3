//! Faults that strike at an exact step of the protocol, where random timing would seldom hit.

use std::time::Duration;

use rand::Rng;
use tensorkeel_core::{NodeId, SessionId};
use tensorkeel_protocol::directory::Message;
use tensorkeel_protocol::state::{Command, SessionOp};

use crate::event::{Event, Mend};
use crate::host::{Effect, Packet, Report};
use crate::store::index_of;
use crate::{Clock, Crash, Interleaving, Sim};

const OUTAGE: Duration = Duration::from_secs(20);

/// A fault that waits for the next time that any node reaches a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trap {
    /// When.
    pub step: Step,
    /// Whom.
    pub victim: Victim,
    /// What.
    pub blow: Blow,
}

/// What a node is just about to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// As an owner, send an entry to its first backup.
    ReplicateFirst,
    /// Send it to the second.
    ReplicateSecond,
    /// Reply, having committed.
    Reply,
    /// As a successor, declare its intent.
    Intent,
    /// Ask for a seal, having declared it.
    Seal,
    /// Stage the cut, having sealed.
    Stage,
    /// Swap the record, having staged.
    Swap,
    /// Tell the old group, having swapped.
    Announce,
    /// As a target, begin a move.
    BeginMove,
    /// Freeze the session, having copied it.
    Freeze,
    /// Commit, having copied the rest.
    CommitMove,
    /// Release the source.
    Settle,
    /// Append a put to a chain.
    Extend,
}

/// Whom a trap strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Victim {
    /// The node that takes the step.
    Actor,
    /// In a move, the owner of the session's shard.
    Owner,
    /// In a move, the node that the target copies from.
    Source,
}

/// What a trap does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blow {
    /// Kills the victim, which restarts within 20 s.
    Kill,
    /// Pauses it for 20 s.
    Pause(Clock),
    /// Takes the metadata store away for 20 s.
    StopStore,
    /// Loses the message.
    Lose,
}

impl Step {
    /// The steps of a write.
    pub const OF_WRITE: [Self; 3] = [Self::ReplicateFirst, Self::ReplicateSecond, Self::Reply];
    /// The steps of a handover.
    pub const OF_HANDOVER: [Self; 5] = [Self::Intent, Self::Seal, Self::Stage, Self::Swap, Self::Announce];
    /// The steps of a move.
    pub const OF_MOVE: [Self; 4] = [Self::BeginMove, Self::Freeze, Self::CommitMove, Self::Settle];
}

impl Blow {
    /// The ways to stop one node.
    pub const TO_A_NODE: [Self; 3] = [Self::Kill, Self::Pause(Clock::Running), Self::Pause(Clock::Frozen)];
}

impl Trap {
    /// Every trap that makes sense.
    pub fn all() -> Vec<Self> {
        let on_actor = |step, blow| Self { step, victim: Victim::Actor, blow };
        let steps = Step::OF_WRITE.into_iter().chain(Step::OF_HANDOVER);
        let mut all: Vec<_> =
            steps.flat_map(|step| Blow::TO_A_NODE.map(|blow| on_actor(step, blow))).collect();
        all.extend(Step::OF_HANDOVER.map(|step| on_actor(step, Blow::StopStore)));
        all.extend(Step::OF_WRITE.map(|step| on_actor(step, Blow::Lose)));
        all.extend(Blow::TO_A_NODE.map(|blow| on_actor(Step::Extend, blow)));
        for victim in [Victim::Actor, Victim::Owner, Victim::Source] {
            all.extend(Step::OF_MOVE.map(|step| Self { step, victim, blow: Blow::Kill }));
        }
        all
    }
}

impl Sim {
    /// Sets a trap, which springs once.
    pub fn set_trap(&mut self, trap: Trap) {
        self.traps.push((trap, None));
    }

    /// Sets a trap that only `actor` springs.
    pub fn set_trap_for(&mut self, actor: usize, trap: Trap) {
        self.traps.push((trap, Some(actor)));
    }

    /// Gives `effect` back if it is to be carried out now.
    pub(crate) fn spring_traps_at(&mut self, actor: NodeId, effect: Effect) -> Option<Effect> {
        let Some(trap) = self.step_of(actor, &effect).and_then(|step| self.take_trap(actor, step)) else {
            return Some(effect);
        };
        self.strike(trap, index_of(actor));
        match (trap.blow, effect) {
            (Blow::StopStore, effect) => return Some(effect),
            (Blow::Pause(_), effect) => self.postpone(actor, effect),
            (_, Effect::Send(to, packet)) => self.lookout.lost(to, &packet, &self.store),
            _ => {}
        }
        None
    }

    pub(crate) fn spring_traps_on(&mut self, actor: NodeId, report: &Report) {
        let Report::Asked(_, session, op) = report else { return };
        let step = match op {
            SessionOp::BeginMove => Step::BeginMove,
            SessionOp::Freeze(_) => Step::Freeze,
            SessionOp::CommitMove(_) => Step::CommitMove,
            SessionOp::Settle(_) => Step::Settle,
            _ => return,
        };
        if let Some(trap) = self.take_trap(actor, step) {
            match self.victim_of(trap.victim, actor, session) {
                Some(victim) => self.strike(trap, victim),
                None => self.set_trap(trap),
            }
        }
    }

    fn step_of(&self, actor: NodeId, effect: &Effect) -> Option<Step> {
        if self.traps.is_empty() {
            return None;
        }
        let (to, message) = match effect {
            Effect::Intent(_) => return Some(Step::Intent),
            Effect::Swap(_) => return Some(Step::Swap),
            Effect::Send(to, Packet::Directory(message)) => (to, message),
            Effect::Send(..) => return None,
        };
        match message {
            Message::Replicate { replica, entries, .. }
                if entries.iter().any(|entry| !entry.command.is_read()) =>
            {
                let is_first = self.store.shard_at(replica.shard.0)?.backups.first() == Some(to);
                Some(if is_first { Step::ReplicateFirst } else { Step::ReplicateSecond })
            }
            Message::Reply { reply, .. } if reply.session.is_none() => Some(Step::Reply),
            Message::Request { command: Command::Session(id, SessionOp::Append { .. }), .. } => {
                id.as_chain().map(|_| Step::Extend)
            }
            Message::Seal { .. } => Some(Step::Seal),
            Message::Stage(..) => Some(Step::Stage),
            Message::Issued(config) if config.owner == actor => Some(Step::Announce),
            _ => None,
        }
    }

    fn take_trap(&mut self, actor: NodeId, step: Step) -> Option<Trap> {
        let waits = |(trap, node): &(Trap, Option<usize>)| {
            trap.step == step && node.is_none_or(|node| node == index_of(actor))
        };
        self.traps.iter().position(waits).map(|found| self.traps.remove(found).0)
    }

    fn victim_of(&self, victim: Victim, actor: NodeId, session: &SessionId) -> Option<usize> {
        let id = match victim {
            Victim::Actor => actor,
            Victim::Owner => self.store.shard_at(session.slot())?.owner,
            Victim::Source => {
                self.hosts().find(|host| host.id != actor && host.sessions.is_source_of(session))?.id
            }
        };
        Some(index_of(id))
    }

    fn strike(&mut self, trap: Trap, victim: usize) {
        self.note(format_args!("{trap:?} springs"));
        self.lookout.coverage.count(Interleaving::Sprung(trap));
        match trap.blow {
            Blow::Kill => {
                self.crash(victim, Crash::Kill);
                let downtime = OUTAGE.mul_f64(self.rng.random::<f64>().powi(2));
                self.schedule(downtime, Event::Mend(Mend::Restart(victim)));
            }
            Blow::Pause(clock) => self.pause(victim, OUTAGE, clock),
            Blow::StopStore => self.stop_store(OUTAGE),
            Blow::Lose => {}
        }
    }
}
