//! When a shard needs a handover, judged afresh from what the node knows. A wrong judgement costs only time.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{Member, NodeId, ShardConfig, ShardId, Slot};

use super::checkpoint::Checkpoints;
use super::group::Group;
use super::handover::Plan;
use super::lease::{Health, Leases};
use super::log::Log;
use super::recovery::has_lost_its_group;
use super::replica::{Replica, Role};
use super::replicas::Replicas;
use super::{Settings, Topology};
use crate::Time;

/// Terms after which a sealed member stops waiting for the successor that sealed it.
const ABANDONED_TERMS: u32 = 2;
/// Terms for which a returning peer must answer before a whole group is changed to include it.
const STEADY_TERMS: u32 = 4;
/// Terms before an owner goes on alone while the only other host is silent.
const SOLITUDE_TERMS: u32 = 10;
/// Terms after which the founding of a shard passes to the next member.
const FOUNDING_TERMS: u32 = 50;
/// Terms for which an owner with a checkpoint waits for its backups to start, so that it need not begin alone.
const REUNION_TERMS: u32 = 4;
/// Terms that its backups leave it to start in, besides two for each seat, so that shards stay where they were.
const OWNERS_START_TERMS: u32 = 8;
/// Terms that a takeover is put off for each whole share of shards that this node has beyond its own, up to so many shares.
const RELUCTANT_TERMS: u32 = 2;
const MAX_EXTRA_SHARES: usize = 2;
const SHARDS_PER_OWNER: u64 = 4;

/// Everything that the judgement rests on.
pub(super) struct Situation<'a> {
    pub(super) now: Time,
    pub(super) settings: &'a Settings,
    pub(super) topology: &'a Topology,
    pub(super) leases: &'a Leases,
    pub(super) replicas: &'a Replicas,
    pub(super) checkpoints: &'a Checkpoints,
    pub(super) group: Group,
}

/// The needs that follow from the topology alone. Finding them takes a pass over all shards, so they are kept.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Vacancies {
    /// Shards that can never be sealed, and from when this node should recover or restart each.
    lost: BTreeMap<ShardId, Time>,
    /// Since when enough members have joined, while slots have no shard.
    founding_since: Option<Time>,
}

impl Vacancies {
    pub(super) fn review(&mut self, now: Time, settings: &Settings, topology: &Topology) {
        let me = settings.me.key;
        let rank =
            LazyCell::new(|| topology.members().take_while(|member| member.id.key < me).count() as u32);
        let is_forgotten = |node: NodeId| topology.member(node.key).is_none();
        let due = |config: &ShardConfig| {
            if config.members().any(|node| node.key == me) {
                return Some((config.shard, now));
            }
            // No member that is left can be counted on. The others step in along the ring, a term apart.
            let backups = || config.backups.iter().copied();
            let turn = *rank + u32::from(!backups().all(is_forgotten));
            let due = self.lost.get(&config.shard).copied().unwrap_or(now + settings.lease * turn);
            (is_forgotten(config.owner) && (config.backups.is_empty() || backups().any(is_forgotten)))
                .then_some((config.shard, due))
        };
        // Every host does this for every change, and there are fewer owners than shards.
        let has_dead_owner = topology.owners().any(|owner| topology.is_proved_dead(owner));
        let suspects = topology.shards().take_while(|_| has_dead_owner);
        self.lost = suspects.filter(|it| has_lost_its_group(it, topology)).filter_map(due).collect();
        let founding = topology.members().len() >= settings.initial_hosts as usize && !topology.is_founded();
        self.founding_since = founding.then(|| self.founding_since.unwrap_or(now));
    }

    /// Whether this node may have to see to a shard that has lost its group.
    pub(super) fn has_lost_shards(&self) -> bool {
        !self.lost.is_empty()
    }
}

impl Situation<'_> {
    /// The handovers that this node should run.
    pub(super) fn needs(&self, vacancies: &Vacancies) -> BTreeMap<ShardId, Plan> {
        let need = |replica: &Replica| Some((replica.config.shard, self.need_of(replica)?));
        let mut needs: BTreeMap<_, _> = self.replicas.issued(self.topology).filter_map(need).collect();
        if self.group.decided {
            let lost = vacancies.lost.iter().filter(|(_, due)| **due <= self.now);
            needs.extend(lost.map(|(shard, _)| (*shard, Plan::Recover)));
            for (since, checkpoint) in self.checkpoints.issued(self.topology) {
                if self.now.since(*since) >= self.wait_before_recovering(&checkpoint.config) {
                    needs.insert(checkpoint.config.shard, Plan::Recover);
                } else if needs.get(&checkpoint.config.shard) == Some(&Plan::Recover) {
                    needs.remove(&checkpoint.config.shard);
                }
            }
            needs.extend(vacancies.founding_since.into_iter().flat_map(|since| self.shards_to_found(since)));
        }
        needs
    }

    pub(super) fn answers(&self, peer: NodeId) -> bool {
        matches!(self.leases.health(self.now, peer), Health::Alive(_))
    }

    /// Whether `peer` answers, or has not had the time to.
    pub(super) fn may_answer(&self, peer: NodeId) -> bool {
        matches!(self.leases.health(self.now, peer), Health::Alive(_) | Health::Unknown)
    }

    /// Whether this node hears no other host although it needs one, or has no shard and hears none of the owners that it asks.
    pub(super) fn is_isolated(&self) -> bool {
        let owners = || self.topology.owners();
        let asked = || owners().filter(|owner| self.group.probed.contains(owner));
        self.group.is_cut_off
            || !owners().any(|owner| owner == self.settings.me)
                && asked().next().is_some()
                && !asked().any(|owner| self.answers(owner))
    }

    /// Whether no host that this node asks answers, and some shard has a member on another host.
    pub(super) fn shares_shards_with_the_silent(&self) -> bool {
        let host = |node: NodeId| self.topology.member(node.key).map(|member| &member.host);
        self.group.backups.is_empty()
            && !self.group.probed.is_empty()
            && self.topology.shards().flat_map(|it| it.members()).any(|it| host(it) != host(self.settings.me))
    }

    /// Whether an owner on another host has no backup, and could have this node. One that is silent cannot.
    pub(super) fn is_awaited_as_backup(&self) -> bool {
        let Some(me) = self.topology.member(self.settings.me.key).filter(|me| me.may_keep_shards()) else {
            return false;
        };
        let alone = self.topology.shards().filter(|config| config.backups.is_empty());
        alone.map(|config| config.owner).any(|owner| {
            self.topology.member(owner.key).is_some_and(|it| it.host != me.host) && self.may_answer(owner)
        })
    }

    /// Whether this node hears none of the other racks, and those are several. Its own is then the likelier to be cut off.
    pub(super) fn hears_only_its_rack(&self) -> bool {
        let rack = |node: &NodeId| self.topology.member(node.key).and_then(|member| member.rack.as_ref());
        let Some(own) = rack(&self.settings.me) else { return false };
        let is_elsewhere = |node| rack(node) != Some(own);
        let staying = || self.topology.members().filter(|member| member.may_keep_shards());
        let mut others = staying().filter_map(|member| member.rack.as_ref()).filter(|rack| *rack != own);
        self.group.probed.iter().any(is_elsewhere)
            && !self.group.backups.iter().any(is_elsewhere)
            && others.next().is_some_and(|first| others.any(|rack| rack != first))
    }

    /// Whether this node is about to end, perhaps with all the others. It would only gather their shards.
    pub(super) fn is_stopping(&self) -> bool {
        let is_undecided = |me: &Member| me.id == self.settings.me && me.stopping && !me.draining;
        self.replicas.stopped || self.topology.member(self.settings.me.key).is_some_and(is_undecided)
    }

    fn wait_before_recovering(&self, config: &ShardConfig) -> Duration {
        let seat = config.members().take_while(|node| node.key != self.settings.me.key).count() as u32;
        match seat {
            0 if config.backups.iter().all(|backup| self.topology.is_proved_dead(*backup)) => Duration::ZERO,
            0 => self.terms(REUNION_TERMS),
            _ => self.terms(OWNERS_START_TERMS + 2 * seat),
        }
    }

    fn need_of(&self, replica: &Replica) -> Option<Plan> {
        let config = &replica.config;
        // Members act in the order of their seats, a term apart, so that they seldom race.
        let seat = config.members().position(|node| node == self.settings.me)? as u32;
        match &replica.role {
            Role::Owner(log) => (self.may_regroup() && (log.fenced || self.has_better_group(config, log)))
                .then_some(Plan::Replace),
            Role::Backup if self.relieves(config) => Some(Plan::TakeOver),
            Role::Backup => {
                let lapsed = self.leases.lapsed_for(self.now, config.owner)?;
                let is_due = |wait| lapsed >= self.terms(seat - 1 + wait);
                let is_gone = self.leases.owner_is_gone(config.owner);
                (is_due(0) && (is_gone || is_due(self.reluctance()))).then_some(Plan::TakeOver)
            }
            Role::Sealed { since } => (self.now.since(*since)
                >= self.leases.term() * (ABANDONED_TERMS + seat))
                .then_some(Plan::Replace),
        }
    }

    /// Whether the owner is degraded, and this node is the first of its backups that could do better.
    fn relieves(&self, config: &ShardConfig) -> bool {
        let is_fit =
            |node: &&NodeId| self.topology.member(node.key).is_some_and(|it| !it.degraded && !it.draining);
        self.topology.is_degraded(config.owner)
            && config.backups.iter().find(is_fit) == Some(&self.settings.me)
            && self.group.decided
            && self.group.backups.iter().any(|backup| is_fit(&backup))
    }

    /// How many more terms this node leaves a silent owner to the other backup, because it has too many shards already.
    ///
    /// That limits the rate at which a node gathers shards, and keeps them from rolling along the ring.
    fn reluctance(&self) -> u32 {
        let is_owned = |it: &&Replica| it.config.owner == self.settings.me;
        let owned = self.replicas.issued(self.topology).filter(is_owned).count();
        let share = self.topology.shards().len().div_ceil(self.topology.seats().max(1));
        RELUCTANT_TERMS * (owned / share.max(1)).saturating_sub(1).min(MAX_EXTRA_SHARES) as u32
    }

    fn may_regroup(&self) -> bool {
        !self.group.backups.is_empty()
            || self.group.decided
                && !self.group.is_cut_off
                && self.group.others_silent_for >= self.terms(SOLITUDE_TERMS)
    }

    fn has_better_group(&self, config: &ShardConfig, log: &Log) -> bool {
        if config.backups == self.group.backups || !self.group.decided {
            return false;
        }
        // One that drains cannot exit before it has been replaced, and meanwhile it refuses its engines' turns.
        let stays =
            |backup: NodeId| self.topology.member(backup.key).is_some_and(|member| member.may_keep_shards());
        let working =
            config.backups.iter().filter(|backup| self.answers(**backup) && stays(**backup)).count();
        // Once it has caught up, the next handover can build on it.
        let is_catching_up =
            log.bare_backups().any(|it| self.answers(it) && self.group.backups.contains(&it));
        working < self.group.backups.len()
            || self.group.steady_for >= self.terms(STEADY_TERMS) && !is_catching_up
    }

    /// The first shards are equal ranges, dealt around the ring.
    fn shards_to_found(&self, since: Time) -> impl Iterator<Item = (ShardId, Plan)> {
        let founders = self.topology.founders().count() as u64;
        let rank = self.topology.founders().position(|key| key == self.settings.me.key);
        let round =
            (self.now.since(since).as_millis() / self.terms(FOUNDING_TERMS).as_millis().max(1)) as u64;
        let count = SHARDS_PER_OWNER * u64::from(self.settings.first_owners);
        let start = move |i: u64| (i << u32::BITS) / count;
        rank.into_iter()
            .flat_map(move |rank| ((rank as u64 + round) % founders..count).step_by(founders as usize))
            .map(move |i| {
                (
                    ShardId(Slot(start(i) as u32)),
                    Plan::Found(Slot((start(i + 1) - 1) as u32), self.settings.generation),
                )
            })
            .filter(|(shard, _)| self.topology.shard(*shard).is_none())
    }

    fn terms(&self, count: u32) -> Duration {
        self.settings.lease * count
    }
}
