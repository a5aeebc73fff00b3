//! One node's copy of one configuration of a shard.
//!
//! A replica is born staged, whether or not its configuration is ever issued, and nobody addresses it until
//! that has happened. Sealing it is final.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{NodeId, ShardConfig};

use super::Topology;
use super::lease::{Health, Leases};
use super::log::Log;
use super::message::{Message, Outbox, ReplicaId};
use super::tail::Tail;
use super::transfers::Transfers;
use crate::state::{Entry, Notice, ShardState};
use crate::{Safeguard, Time};

/// The most entries that a backup keeps while it waits for its owner's state.
const MAX_AHEAD: usize = 1 << 18;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Replica {
    pub(super) config: ShardConfig,
    pub(super) state: ShardState,
    pub(super) role: Role,
    /// A backup that was staged without the cut, and has not caught up. Its state says nothing about the shard.
    pub(super) is_bare: bool,
    /// What it has applied last. An owner's log has that until it is sealed.
    tail: Tail,
    /// The notices of the entries that an owner had not committed when it sealed.
    pub(super) unsent: Vec<(NodeId, Notice)>,
    /// The processes that its cut may list, and whose nodes were not known to be members when it was staged.
    pub(super) strangers: BTreeSet<NodeId>,
    /// The successor that has last said that it is at work, and when.
    pub(super) successor: Option<(NodeId, Time)>,
    /// The entries after the first so many, which have come while a large state was on its way. Without them a
    /// busy shard would be ahead of that state again by the time it had arrived.
    ahead: Option<(u64, Vec<Arc<Entry>>)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) enum Role {
    Owner(Box<Log>),
    Backup,
    Sealed { since: Time },
}

impl Replica {
    pub(super) fn stage(
        me: NodeId,
        config: ShardConfig,
        state: ShardState,
        hedge: Duration,
        topology: &Topology,
        large_size: usize,
    ) -> Self {
        let role = if config.owner == me {
            Role::Owner(Box::new(Log::new(&config, &state, hedge, large_size)))
        } else {
            Role::Backup
        };
        let strangers = state.processes().filter(|node| topology.member(node.key).is_none()).collect();
        Self {
            config,
            state,
            role,
            is_bare: false,
            tail: Tail::default(),
            unsent: Vec::new(),
            strangers,
            successor: None,
            ahead: None,
        }
    }

    /// Logs `entry` if this is an owner with a lease and with room. Returns whether it did.
    pub(super) fn request(&mut self, now: Time, leases: &Leases, entry: Entry, out: &mut Outbox) -> bool {
        match &mut self.role {
            Role::Owner(log) if leases.is_held(now, &self.config.backups) && !log.is_full() => {
                log.append(now, &self.config, &mut self.state, entry, out);
                true
            }
            _ => false,
        }
    }

    /// Hedges if that is due. Returns when it next will be.
    pub(super) fn hedge(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let Role::Owner(log) = &mut self.role else { return None };
        let due = log.hedge_at(&self.state)?;
        if due <= now {
            log.hedge(&self.config, out);
        }
        (due > now).then_some(due)
    }

    pub(super) fn replicate(&mut self, after: u64, entries: &[Arc<Entry>], out: &mut Outbox) {
        let answer = match (&self.role, self.state.index().checked_sub(after)) {
            (Role::Backup, Some(known)) => {
                for entry in entries.iter().skip(known as usize) {
                    self.state.apply(entry, &mut |_, _| {});
                    self.tail.record(entry, &self.state, out.transfers.large_size());
                }
                Message::Replicated(self.id(), self.state.index())
            }
            (Role::Backup, None) => {
                if out.transfers.is_receiving(self.config.owner.key) {
                    self.keep_ahead(after, entries);
                }
                Message::Behind(self.id())
            }
            _ => Message::Fenced(self.id()),
        };
        out.send(self.config.owner, answer);
    }

    pub(super) fn catch_up(&mut self, state: ShardState) {
        if self.role == Role::Backup && state.index() > self.state.index() {
            (self.state, self.is_bare) = (state, false);
            if let Some((after, entries)) = self.ahead.take()
                && let Some(known) = self.state.index().checked_sub(after)
            {
                entries
                    .iter()
                    .skip(known as usize)
                    .for_each(|entry| _ = self.state.apply(entry, &mut |_, _| {}));
            }
        }
    }

    /// `successor` is moving this replica's state.
    pub(super) fn wait_for(&mut self, now: Time, successor: NodeId) {
        if let Role::Sealed { since } = &mut self.role {
            (*since, self.successor) = (now, Some((successor, now)));
        }
    }

    pub(super) fn replicated(&mut self, now: Time, backup: NodeId, has: u64, out: &mut Outbox) {
        if let Role::Owner(log) = &mut self.role {
            log.replicated(now, &self.config, &mut self.state, backup, has, out);
        }
    }

    pub(super) fn behind(&mut self, now: Time, pace: Duration, backup: NodeId, out: &mut Outbox) {
        if let Role::Owner(log) = &mut self.role {
            log.catch_up(now, pace, &self.config, &self.state, backup, out);
        }
    }

    pub(super) fn fenced(&mut self) {
        if let Role::Owner(log) = &mut self.role {
            log.fenced = true;
        }
    }

    /// Seals and reads in one step, so that nothing can be accepted in between.
    pub(super) fn seal(&mut self, now: Time, large_size: usize) -> ShardState {
        match &mut self.role {
            Role::Sealed { .. } => {}
            _ if !Safeguard::SealBeforeSwap.is_on() => {}
            Role::Backup if !Safeguard::SealWhatIsRead.is_on() => {}
            Role::Backup => self.role = Role::Sealed { since: now },
            Role::Owner(log) => {
                (self.tail, self.unsent) = log.seal(&mut self.state, large_size);
                self.role = Role::Sealed { since: now };
            }
        }
        self.state.clone()
    }

    /// What another replica of its configuration, with `has` entries, lacks of it, if that is at hand.
    pub(super) fn since(&self, has: u64) -> Option<Tail> {
        self.tail.since(has, &self.state)
    }

    /// Its state and its tail as they would be with `more`, if that leaves no gap.
    pub(super) fn with(&self, more: &Tail, transfers: &Transfers) -> Option<(ShardState, Tail)> {
        let (mut state, mut tail) = (self.state.clone(), self.tail.clone());
        more.extend(&mut state, &mut tail, transfers).filter(|()| !self.is_bare).map(|()| (state, tail))
    }

    pub(super) fn tick(&mut self, now: Time, leases: &Leases, out: &mut Outbox) {
        if let Role::Owner(log) = &mut self.role {
            let answers = |backup| matches!(leases.health(now, backup), Health::Alive(_));
            log.start_clock(now);
            log.tick(&self.config, &self.state, answers, out);
        }
    }

    fn keep_ahead(&mut self, after: u64, entries: &[Arc<Entry>]) {
        let end = |(start, kept): &(u64, Vec<_>)| start.saturating_add(kept.len() as u64);
        self.ahead.take_if(|ahead| end(ahead) < after || ahead.1.len() >= MAX_AHEAD);
        let ahead = self.ahead.get_or_insert((after, Vec::new()));
        let known = end(ahead) - after;
        ahead.1.extend(entries.iter().skip(known as usize).cloned());
    }

    fn id(&self) -> ReplicaId {
        (&self.config).into()
    }
}
