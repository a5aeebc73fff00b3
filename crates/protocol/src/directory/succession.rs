//! The handovers that one node is running, and their few, batched calls to the metadata store.
//!
//! A seal cannot be undone, and only a swap ends the stall that it causes. So no handover starts until an
//! intent has just shown that the store accepts writes.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{ConfigId, Digest, NodeId, ShardConfig, ShardId};

use super::handover::{Handover, Plan};
use super::message::{Action, Message, Outbox, ReplicaId};
use super::needs::{Situation, Vacancies};
use super::recovery::RECOVERY_TERMS;
use super::replica::Role;
use super::tail::Tail;
use crate::state::ShardState;
use crate::{Safeguard, Time};

/// The most handovers at once, so that a store that has just returned is not swamped.
const MAX_HANDOVERS: usize = 32;
/// Terms after which an intent proves nothing any more. A store that is merely slow must still allow handovers.
const INTENT_TERMS: u32 = 16;
/// Terms after which an attempt that got no seal is judged afresh.
const TIMEOUT_TERMS: u32 = 4;
/// Terms for which a rack that hears no other leaves its shards to the others, while the store works.
const YIELD_TERMS: u32 = 10;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Succession {
    me: NodeId,
    handovers: BTreeMap<ShardId, Handover>,
    /// Handovers that a policy has asked for. They get one intent, and are dropped if that fails.
    wishes: BTreeMap<ShardId, Plan>,
    vacancies: Vacancies,
    topology_changed: bool,
    intent: Option<(Time, Vec<ShardId>)>,
    last_intent_failed: bool,
    /// For how long this node has left shards to other racks, and when it last saw that the store worked.
    yielded: Option<(Duration, Time)>,
    swap_in_flight: bool,
    /// The last of the handovers has become ready, or a tick has passed, since the last swap was sent.
    swap_is_due: bool,
    last_id: ConfigId,
    pub(super) takeovers: u64,
}

impl Succession {
    pub(super) fn new(me: NodeId) -> Self {
        Self {
            me,
            handovers: BTreeMap::new(),
            wishes: BTreeMap::new(),
            vacancies: Vacancies::default(),
            topology_changed: true,
            intent: None,
            last_intent_failed: false,
            yielded: None,
            swap_in_flight: false,
            swap_is_due: false,
            last_id: first_config_id(me),
            takeovers: 0,
        }
    }

    pub(super) fn is_idle(&self, situation: &Situation) -> bool {
        self.handovers.is_empty() && situation.needs(&self.vacancies).is_empty()
    }

    /// Whether this node has gone on alone, and only the store keeps it from taking a backup. It has sealed nothing.
    pub(super) fn is_left_alone(&self, situation: &Situation) -> bool {
        let is_alone = |config: &ShardConfig| config.owner == self.me && config.backups.is_empty();
        self.last_intent_failed
            && self.handovers.is_empty()
            && situation.topology.shards().filter(|it| it.owner == self.me).all(is_alone)
            && situation.needs(&self.vacancies).into_keys().all(|shard| {
                situation.topology.shard(shard).is_some_and(is_alone)
                    && situation.replicas.issued(situation.topology).any(|it| {
                        it.config.shard == shard && matches!(&it.role, Role::Owner(log) if !log.fenced)
                    })
            })
    }

    /// Whether this node is taking a shard, or may have to.
    pub(super) fn is_engaged(&self) -> bool {
        self.sought().next().is_some() || self.intent.is_some() || self.vacancies.has_lost_shards()
    }

    /// Whether the topology has changed since the last tick that looked at it.
    pub(super) fn has_news(&self) -> bool {
        self.topology_changed
    }

    /// The shards that this node has been asked to take, or is taking.
    pub(super) fn sought(&self) -> impl Iterator<Item = ShardId> {
        self.wishes.keys().chain(self.handovers.keys()).copied()
    }

    pub(super) fn is_sealing(&self, replica: ReplicaId) -> bool {
        self.handovers.get(&replica.shard).is_some_and(|handover| handover.is_sealing(replica))
    }

    /// Whether `node` has yet to confirm that it has staged `replica`.
    pub(super) fn awaits(&self, node: NodeId, replica: ReplicaId) -> bool {
        self.handovers.values().any(|handover| handover.awaits(node, replica))
    }

    /// Those that a handover may keep as backups, although they are not of this node's group.
    pub(super) fn veterans(&self) -> impl Iterator<Item = NodeId> {
        self.handovers.values().filter_map(|handover| handover.veteran)
    }

    pub(super) fn wish(&mut self, shard: ShardId, plan: Plan) {
        self.wishes.insert(shard, plan);
    }

    pub(super) fn members_changed(&mut self) {
        self.topology_changed = true;
    }

    /// Ends the handover of a shard that has a new configuration, whoever won.
    pub(super) fn issued(&mut self, config: &ShardConfig, out: &mut Outbox) {
        self.topology_changed = true;
        let Some(handover) = self.handovers.remove(&config.shard) else { return };
        if config.owner == self.me {
            self.takeovers += u64::from(matches!(handover.plan, Plan::TakeOver | Plan::Restart));
            for node in handover.old.iter().flat_map(ShardConfig::members).chain(config.members()) {
                out.send(node, Message::Issued(config.clone()));
            }
        }
    }

    /// Repeats whatever may have been lost, and declares an intent for whatever is needed.
    pub(super) fn tick(&mut self, situation: &Situation, out: &mut Outbox) {
        let (now, term) = (situation.now, situation.leases.term());
        self.handovers.values_mut().for_each(|it| it.allow_for_transfers(now, situation.topology, out));
        self.handovers
            .retain(|_, handover| handover.sealing_for(now).is_none_or(|span| span < term * TIMEOUT_TERMS));
        for handover in self.handovers.values_mut() {
            ask_for_seals(handover, situation, out);
            handover.send_cut(now, term, out);
        }
        self.yielded.take_if(|_| !situation.hears_only_its_rack());
        self.stage_cuts(situation, out);
        self.swap_is_due = true;
        self.send_swaps(out);
        if self.intent.is_none() {
            let shards: Vec<_> =
                self.startable(situation).into_keys().take(MAX_HANDOVERS - self.handovers.len()).collect();
            if !shards.is_empty() {
                self.intent = Some((now, shards.clone()));
                out.act(Action::DeclareIntent(shards));
            }
        }
    }

    pub(super) fn intent_finished(&mut self, situation: &Situation, succeeded: bool, out: &mut Outbox) {
        let Some((sent, shards)) = self.intent.take() else { return };
        self.last_intent_failed = !succeeded;
        let is_fresh = (succeeded || !Safeguard::IntentBeforeSeal.is_on())
            && situation.now.since(sent) < situation.settings.lease * INTENT_TERMS;
        // The need may have passed while the store was answering.
        let mut plans = self.startable(situation);
        if is_fresh && self.yields_to_other_racks(situation) {
            plans.retain(|_, plan| !plan.can_be_left_to_others());
        }
        for shard in shards {
            self.wishes.remove(&shard);
            if let Some(&plan) = plans.get(&shard).filter(|_| is_fresh) {
                let old = situation.topology.shard(shard).cloned();
                let handover = Handover::new(situation.now, self.me, shard, old, plan);
                ask_for_seals(&handover, situation, out);
                self.handovers.insert(shard, handover);
            }
        }
        self.stage_cuts(situation, out);
    }

    pub(super) fn sealed(
        &mut self,
        situation: &Situation,
        from: NodeId,
        replica: ReplicaId,
        seal: Option<(NodeId, ShardState)>,
        out: &mut Outbox,
    ) {
        if let Some(handover) = self.handovers.get_mut(&replica.shard) {
            let has = large_replica(handover, situation, out);
            handover.sealed(from, replica, seal, has, situation.topology, out);
            self.stage_cuts(situation, out);
        }
    }

    pub(super) fn keep_tail(&mut self, replica: ReplicaId, tail: Tail) {
        self.handovers.entry(replica.shard).and_modify(|handover| handover.keep_tail(replica, tail));
    }

    pub(super) fn lacks(&self, from: NodeId, replica: ReplicaId, has: Option<u64>, out: &mut Outbox) {
        self.handovers.get(&replica.shard).into_iter().for_each(|it| it.lacks(from, replica, has, out));
    }

    /// A staged handover waits for the others, until the next tick at most. If it went ahead alone, they would stay
    /// sealed for two calls to the store.
    pub(super) fn staged(&mut self, from: NodeId, replica: ReplicaId, out: &mut Outbox) {
        self.swap_is_due |= self.handovers.values_mut().any(|handover| handover.staged(from, replica))
            && self.handovers.values().all(|handover| handover.swap().is_some());
        self.send_swaps(out);
    }

    pub(super) fn swap_finished(&mut self, out: &mut Outbox) {
        self.swap_in_flight = false;
        self.send_swaps(out);
    }

    /// Call it when an intent has succeeded. The other racks can act only while the store works, so only that time counts.
    fn yields_to_other_racks(&mut self, situation: &Situation) -> bool {
        let (now, term) = (situation.now, situation.settings.lease);
        let span = self.yielded.map_or(Duration::ZERO, |(span, last)| span + now.since(last).min(term));
        self.yielded = situation.hears_only_its_rack().then_some((span, now));
        self.yielded.is_some() && span < term * YIELD_TERMS
    }

    fn startable(&mut self, situation: &Situation) -> BTreeMap<ShardId, Plan> {
        if situation.is_stopping() {
            return BTreeMap::new();
        }
        if std::mem::take(&mut self.topology_changed) {
            self.vacancies.review(situation.now, situation.settings, situation.topology);
        }
        self.wishes.retain(|shard, _| {
            situation.topology.shard(*shard).is_some() && !self.handovers.contains_key(shard)
        });
        let mut plans = self.wishes.clone();
        plans.extend(situation.needs(&self.vacancies));
        plans.retain(|shard, _| !self.handovers.contains_key(shard));
        plans
    }

    fn stage_cuts(&mut self, situation: &Situation, out: &mut Outbox) {
        let timeout = situation.settings.lease * RECOVERY_TERMS;
        let has_yielded =
            self.yielded.is_some_and(|(span, _)| span >= situation.settings.lease * YIELD_TERMS);
        if !self.handovers.is_empty()
            && !has_yielded
            && situation.group.decided
            && situation.hears_only_its_rack()
        {
            // Those that were under way would now be staged within this rack. The sealed members will begin again.
            let answers = |node| situation.may_answer(node);
            self.handovers.retain(|_, it| !(it.plan.can_be_left_to_others() && it.needs_members(answers)));
        }
        for handover in self.handovers.values_mut() {
            handover.give_up_if_lost(situation.leases.awake(situation.now), timeout, situation.topology);
            let answers = |node| {
                situation.answers(node) || handover.veteran == Some(node) && situation.may_answer(node)
            };
            if handover.needs_members(answers) && !situation.group.is_cut_off {
                self.last_id = ConfigId(self.last_id.0.wrapping_add(1));
                handover.stage(situation.now, self.last_id, &handover.choose_backups(situation), out);
            }
        }
    }

    fn send_swaps(&mut self, out: &mut Outbox) {
        if self.swap_in_flight || !std::mem::take(&mut self.swap_is_due) {
            return;
        }
        let swaps: Vec<_> = self.handovers.values().filter_map(Handover::swap).collect();
        if !swaps.is_empty() {
            self.swap_in_flight = true;
            out.act(Action::Swap(swaps));
        }
    }
}

/// Each process counts from its own point in a space of 2^64, however alike the processes' ids are.
fn first_config_id(me: NodeId) -> ConfigId {
    let digest = Digest::of([me.key.0.to_le_bytes(), me.incarnation.0.to_le_bytes()].as_flattened());
    ConfigId(u128::from_le_bytes(digest.0) as u64)
}

fn ask_for_seals(handover: &Handover, situation: &Situation, out: &mut Outbox) {
    // A degraded owner goes on beating, so its lease would never end.
    let has_no_lease = |owner| situation.leases.owner_is_gone(owner) || situation.topology.is_degraded(owner);
    let owner_gone = handover.old.as_ref().is_some_and(|old| has_no_lease(old.owner));
    handover.ask_for_seals(owner_gone, large_replica(handover, situation, out), situation.topology, out);
}

/// How many entries this node has of the old configuration, if its state is large.
fn large_replica(handover: &Handover, situation: &Situation, out: &Outbox) -> Option<u64> {
    let state = &situation.replicas.get(handover.old.as_ref()?.into())?.state;
    (state.size() > out.transfers.large_size()).then(|| state.index())
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, NodeKey, Slot};

    use super::*;

    #[test]
    fn shards_that_are_staged_together_share_one_swap() {
        let me = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
        let (mut succession, mut out, now) = (Succession::new(me), Outbox::new(me), Time::default());
        for slot in [0, 1, 2].map(Slot) {
            let mut handover = Handover::new(now, me, ShardId(slot), None, Plan::Found(slot, 1));
            handover.stage(now, ConfigId(slot.0.into()), &[], &mut out);
            succession.handovers.insert(ShardId(slot), handover);
        }

        while let Some(Message::Stage(config, _)) = out.to_self.pop_front() {
            succession.staged(me, (&config).into(), &mut out);
        }

        let sizes = out.actions.iter().filter_map(|action| match action {
            Action::Swap(swaps) => Some(swaps.len()),
            _ => None,
        });
        assert_eq!(Vec::from_iter(sizes), [3]);
    }
}
