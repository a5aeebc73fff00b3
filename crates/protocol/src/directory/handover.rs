//! One attempt to give a shard a new configuration, run by the node that will own it.
//!
//! Seal the owner, or else every backup; take the longest state as the cut; stage it on the new members; swap
//! the record. Every quorum of the old group then has a sealed member before the new token is issued, so a
//! write with the old token is either in the cut or never visible. That rests on no clock.
//!
//! A large state does not travel between members of the old group: they exchange only their last entries. It is staged
//! on the owner and one backup, and the other may begin bare. A cut takes the owner or both backups, so it has them all.

use std::collections::BTreeSet;
use std::time::Duration;

use smallvec::SmallVec;
use tensorkeel_core::{ConfigId, NodeId, ShardConfig, ShardId, Slot, Swap, Token};

use super::Topology;
use super::message::{Message, Outbox, ReplicaId};
use super::needs::Situation;
use super::recovery::Recovery;
use super::tail::Tail;
use super::transfers::Subject;
use crate::state::ShardState;
use crate::{Safeguard, Time};

/// Why a shard needs a new configuration.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Plan {
    /// It has never had one. It ends at this slot, and begins in this generation.
    Found(Slot, u32),
    /// Its members have stopped or died, and may have left checkpoints.
    Recover,
    /// What becomes of a recovery that finds no cut, if the owner and a backup are proved dead. A new generation
    /// begins with [what the other backup has](ShardState::recovered).
    Restart,
    /// Its owner has lost its lease.
    TakeOver,
    /// It should have another owner or other backups, or an earlier attempt left it sealed.
    Replace,
    /// It should become two.
    Split,
}

impl Plan {
    /// Whether the old group's members have the shard's state, so that any of them could see to it.
    pub(super) fn can_be_left_to_others(self) -> bool {
        matches!(self, Self::TakeOver | Self::Replace | Self::Split)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Handover {
    me: NodeId,
    shard: ShardId,
    pub(super) old: Option<ShardConfig>,
    pub(super) plan: Plan,
    phase: Phase,
    /// The last entries of the longest state, if that is large.
    tail: Tail,
    /// Another member of the old group that has shown a large state to this handover.
    pub(super) veteran: Option<NodeId>,
    /// When the phase began, or last sent its state.
    since: Time,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
enum Phase {
    Sealing {
        sealed: BTreeSet<NodeId>,
        longest: Option<ShardState>,
        recovery: Recovery,
    },
    Cut(ShardState),
    Staging {
        cut: ShardState,
        new: Vec<ShardConfig>,
        awaited: BTreeSet<(NodeId, ReplicaId)>,
    },
    /// There is no way back from here: a swap that timed out may still land.
    Swapping(Vec<ShardConfig>),
}

impl Handover {
    pub(super) fn new(now: Time, me: NodeId, shard: ShardId, old: Option<ShardConfig>, plan: Plan) -> Self {
        let phase = match (plan, &old) {
            (_, Some(_)) => {
                Phase::Sealing { sealed: BTreeSet::new(), longest: None, recovery: Recovery::default() }
            }
            (Plan::Found(_, generation), None) => Phase::Cut(ShardState::empty(generation)),
            (_, None) => unreachable!("only a founding has no old configuration"),
        };
        Self { me, shard, old, plan, phase, tail: Tail::default(), veteran: None, since: now }
    }

    /// For how long it has tried in vain to seal the old group, if that may go on for ever.
    pub(super) fn sealing_for(&self, now: Time) -> Option<Duration> {
        matches!(&self.phase, Phase::Sealing { recovery, .. } if !recovery.has_deadline())
            .then(|| now.since(self.since))
    }

    pub(super) fn is_sealing(&self, replica: ReplicaId) -> bool {
        matches!(self.phase, Phase::Sealing { .. })
            && self.old.as_ref().is_some_and(|old| replica == old.into())
    }

    pub(super) fn awaits(&self, node: NodeId, replica: ReplicaId) -> bool {
        matches!(&self.phase, Phase::Staging { awaited, .. } if awaited.contains(&(node, replica)))
    }

    /// Holds off its own timeouts and those of the old group, for as long as a large state is on its way.
    pub(super) fn allow_for_transfers(&mut self, now: Time, topology: &Topology, out: &mut Outbox) {
        let Some(old) = &self.old else { return };
        let is_staging = |config: &ShardConfig| {
            config.backups.iter().any(|node| out.transfers.is_sending(*node, &Subject::Stage(config.clone())))
        };
        match &mut self.phase {
            Phase::Sealing { recovery, .. } if old.members().any(|it| out.transfers.is_receiving(it.key)) => {
                self.since = now;
                recovery.postpone();
            }
            Phase::Staging { new, .. } if new.iter().any(is_staging) => {}
            _ => return,
        }
        let members = old.members().filter_map(|node| topology.member(node.key));
        for member in members.filter(|member| member.id != self.me) {
            out.send(member.id, Message::Working(old.into()));
        }
    }

    /// Asks for the seals that are still missing. This node `has` so many entries of a large state.
    pub(super) fn ask_for_seals(
        &self,
        owner_gone: bool,
        has: Option<u64>,
        topology: &Topology,
        out: &mut Outbox,
    ) {
        let (Phase::Sealing { sealed, recovery, .. }, Some(old)) = (&self.phase, &self.old) else { return };
        if self.plan == Plan::Recover {
            return recovery.ask(old, topology, out);
        }
        let seal = Message::Seal { replica: old.into(), owner_gone, has };
        if self.plan != Plan::TakeOver {
            out.send(old.owner, seal.clone());
        }
        if !old.backups.contains(&self.me) {
            return;
        }
        // This node seals itself last. If it alone cannot hear the owner, it then does no damage.
        let mut others = old.backups.iter().filter(|backup| **backup != self.me && !sealed.contains(backup));
        out.send(*others.next().unwrap_or(&self.me), seal);
    }

    /// `from` has answered a seal, with the final state of a member if it has one.
    pub(super) fn sealed(
        &mut self,
        from: NodeId,
        replica: ReplicaId,
        seal: Option<(NodeId, ShardState)>,
        has: Option<u64>,
        topology: &Topology,
        out: &mut Outbox,
    ) {
        let (Phase::Sealing { sealed, longest, recovery }, Some(old)) = (&mut self.phase, &self.old) else {
            return;
        };
        if replica != old.into() {
            return;
        }
        if self.plan == Plan::Recover {
            recovery.answered(from.key, seal.is_some());
        }
        let Some((member, state)) = seal.filter(|(member, _)| sealed.insert(*member)) else { return };
        if from == member && from != self.me && state.size() > out.transfers.large_size() {
            self.veteran = Some(from);
        }
        let is_longer = |other: &ShardState| other.index() > state.index() && Safeguard::LongestCut.is_on();
        let state = longest.take().filter(is_longer).unwrap_or(state);
        let has_backups = old.backups.iter().all(|backup| sealed.contains(backup));
        if member == old.owner || has_backups || !Safeguard::SealEveryBackup.is_on() {
            self.phase = Phase::Cut(state);
        } else {
            *longest = Some(state);
            if self.plan != Plan::Recover {
                self.ask_for_seals(false, has, topology, out);
            }
        }
    }

    /// Comes before [`Self::sealed`], with the last entries of that state.
    pub(super) fn keep_tail(&mut self, replica: ReplicaId, tail: Tail) {
        if self.is_sealing(replica) && tail.end() >= self.tail.end() {
            self.tail = tail;
        }
    }

    /// Turns a recovery into a restart once it is in vain.
    pub(super) fn give_up_if_lost(&mut self, now: Time, timeout: Duration, topology: &Topology) {
        if let (Plan::Recover, Phase::Sealing { recovery, longest, sealed }, Some(old)) =
            (self.plan, &mut self.phase, &self.old)
            && recovery.is_in_vain(now, timeout, old, topology)
        {
            let generation = old.token.generation + 1;
            // A saved state may be of any age, so only a running backup's counts.
            longest.take_if(|_| sealed.iter().any(|member| topology.is_proved_dead(*member)));
            let cut = ShardState::after_loss(longest.as_ref(), generation, topology.last_erasure);
            // No replica of the old generation is any part of that cut.
            (self.plan, self.phase, self.veteran) = (Plan::Restart, Phase::Cut(cut), None);
        }
    }

    /// Whether there is a cut, and no attempt to stage it that can still succeed.
    pub(super) fn needs_members(&self, answers: impl Fn(NodeId) -> bool) -> bool {
        match &self.phase {
            Phase::Cut(_) => true,
            Phase::Staging { awaited, .. } => {
                awaited.iter().any(|(node, _)| *node != self.me && !answers(*node))
            }
            Phase::Sealing { .. } | Phase::Swapping(_) => false,
        }
    }

    /// The group's backups. If none of them has the large state, a veteran keeps its seat until the first has caught up.
    ///
    /// It displaces no backup in another rack if it is in this node's, since the loss of that rack would then lose the shard.
    pub(super) fn choose_backups(&self, situation: &Situation) -> SmallVec<[NodeId; 2]> {
        let mut backups = SmallVec::from_slice(&situation.group.backups);
        let member = |node: NodeId| situation.topology.member(node.key).filter(|it| it.id == node);
        let rack = |node| member(node).map(|it| &it.rack);
        let shares_rack = |node| rack(node) == rack(self.me);
        if let (Some(old), Some(veteran), [first, second]) =
            (&self.old, self.veteran.and_then(member), &mut backups[..])
            && self.plan != Plan::Split
            && old.members().all(|it| it != *first && it != *second)
            && [self.me, *first].into_iter().all(|it| member(it).is_some_and(|it| it.host != veteran.host))
            && (!shares_rack(veteran.id) || shares_rack(*second))
            && veteran.may_keep_shards()
            && situation.may_answer(veteran.id)
        {
            *second = veteran.id;
        }
        backups
    }

    /// Stages the cut on this node and `backups`, under an id that nothing else has been staged under.
    pub(super) fn stage(&mut self, now: Time, id: ConfigId, backups: &[NodeId], out: &mut Outbox) {
        let (Phase::Cut(cut) | Phase::Staging { cut, .. }) = &self.phase else { return };
        let new = self.new_configs(id, backups);
        let awaited =
            new.iter().flat_map(|config| config.members().map(move |node| (node, config.into()))).collect();
        self.phase = Phase::Staging { cut: cut.clone(), new, awaited };
        self.send_cut(now, Duration::ZERO, out);
    }

    /// Sends the cut to those that have not confirmed it, unless it was sent less than `pace` ago.
    pub(super) fn send_cut(&mut self, now: Time, pace: Duration, out: &mut Outbox) {
        let Phase::Staging { cut, new, awaited } = &self.phase else { return };
        if now.since(self.since) < pace {
            return;
        }
        self.since = now;
        for config in new {
            let (subject, mut part) = (Subject::Stage(config.clone()), (new.len() == 1).then(|| cut.clone()));
            for node in config.members().filter(|node| awaited.contains(&(*node, config.into()))) {
                if out.transfers.is_sending(node, &subject) {
                    continue;
                }
                let is_large = new.len() == 1 && cut.size() > out.transfers.large_size();
                if let Some(old) =
                    self.old.as_ref().filter(|_| is_large && self.plan != Plan::Restart && node != self.me)
                {
                    out.send(node, Message::StageFrom(config.clone(), old.into(), Box::new(Tail::at(cut))));
                } else {
                    let part = part.get_or_insert_with(|| cut.part_for(config));
                    out.send(node, Message::Stage(config.clone(), Box::new(part.clone())));
                }
            }
        }
    }

    /// `node` cannot stage `replica` from what it has, which is so many entries of the old configuration.
    pub(super) fn lacks(&self, node: NodeId, replica: ReplicaId, has: Option<u64>, out: &mut Outbox) {
        let (Phase::Staging { cut, new, .. }, Some(old)) = (&self.phase, &self.old) else { return };
        let ([config], true) = (&new[..], self.awaits(node, replica)) else { return };
        // This follows from the two configurations alone, so no order of messages leaves both backups bare.
        let veteran = config.backups.iter().find(|backup| old.members().any(|it| it == **backup));
        let needs_cut = veteran.or(config.backups.first()) == Some(&node);
        let message = match has.filter(|has| *has < cut.index()).and_then(|has| self.tail.since(has, cut)) {
            Some(more) => Message::StageFrom(config.clone(), old.into(), Box::new(more)),
            None if needs_cut => Message::Stage(config.clone(), Box::new(cut.clone())),
            None => Message::StageBare(config.clone()),
        };
        out.send(node, message);
    }

    /// Returns whether that was the last confirmation.
    pub(super) fn staged(&mut self, from: NodeId, replica: ReplicaId) -> bool {
        let Phase::Staging { new, awaited, .. } = &mut self.phase else { return false };
        let is_last = awaited.remove(&(from, replica)) && awaited.is_empty();
        if is_last {
            self.phase = Phase::Swapping(std::mem::take(new));
        }
        is_last
    }

    /// The swap that would issue it, once everything is staged.
    pub(super) fn swap(&self) -> Option<Swap> {
        let Phase::Swapping(new) = &self.phase else { return None };
        Some(Swap { old: self.old.clone(), new: new.clone() })
    }

    fn new_configs(&self, config: ConfigId, backups: &[NodeId]) -> Vec<ShardConfig> {
        let (last, generation, epoch) = match (&self.old, self.plan) {
            (Some(old), plan) => {
                (old.last, old.token.generation + u32::from(plan == Plan::Restart), old.token.epoch + 1)
            }
            (None, Plan::Found(last, generation)) => (last, generation, 1),
            (None, plan) => unreachable!("{plan:?} needs an old configuration"),
        };
        let token = Token { generation, epoch, config };
        let part = |shard, last| ShardConfig {
            shard,
            last,
            token,
            owner: self.me,
            backups: SmallVec::from_slice(backups),
        };
        if self.plan == Plan::Split && self.shard.0 < last {
            let middle = self.shard.0.0.midpoint(last.0);
            vec![part(self.shard, Slot(middle)), part(ShardId(Slot(middle + 1)), last)]
        } else {
            vec![part(self.shard, last)]
        }
    }
}
