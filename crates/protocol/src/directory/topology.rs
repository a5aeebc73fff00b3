//! What a node knows of members and issued configurations. It may be out of date, but it never goes back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use tensorkeel_core::{Incarnation, Member, NodeId, NodeKey, ShardConfig, ShardId, Slot};

use super::ReplicaId;

/// The members, in the order of the ring, and the newest known configuration of each shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Topology {
    members: BTreeMap<NodeKey, Member>,
    /// How many of them are transient.
    transient: usize,
    /// The last life of each node that has expired, or that an operator has declared dead. That goes for the earlier ones too.
    forgotten: BTreeMap<NodeKey, Incarnation>,
    /// The members that are marked so.
    degraded: BTreeSet<NodeKey>,
    shards: BTreeMap<ShardId, ShardConfig>,
    /// The last life of each node that was seen to lose a shard.
    former_owners: BTreeMap<NodeKey, Incarnation>,
    /// `None` sets no limit.
    max_owners: Option<usize>,
    /// How many shards each process owns.
    owners: BTreeMap<NodeId, usize>,
    /// Every slot has had a shard.
    is_founded: bool,
    /// Every slot has one now. Loops ask that all the time.
    is_complete: bool,
    /// Until it is founded, who makes the shards in a large cluster.
    founders: BTreeSet<NodeKey>,
    /// The version of the operators' rules that last told of an erasure.
    pub(super) last_erasure: u64,
}

impl Topology {
    /// Of a cluster in which so many members own shards at most.
    pub fn with_max_owners(max_owners: u32) -> Self {
        Self { max_owners: Some(max_owners as usize), ..Self::default() }
    }

    /// Whether there are more members than may own shards. Owning none then says nothing about a member.
    pub fn is_large(&self) -> bool {
        self.members.len() > self.max_owners()
    }

    /// How many members should own shards, were all of them running.
    pub fn seats(&self) -> usize {
        (self.members.len() - self.transient).min(self.max_owners())
    }

    pub(super) fn max_owners(&self) -> usize {
        self.max_owners.unwrap_or(usize::MAX)
    }

    /// The processes that own shards, in the order of the ring.
    pub fn owners(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.owners.keys().copied()
    }

    /// Whether this process owns a shard.
    pub fn is_owner(&self, node: NodeId) -> bool {
        self.owners.contains_key(&node)
    }

    /// Whether some life of this node owns a shard, or it is to found some. In a cluster that is not large, all count.
    pub(super) fn has_seat(&self, key: NodeKey) -> bool {
        let first = self.owners.range(NodeId { key, incarnation: Incarnation(0) }..).next();
        !self.is_large() || first.is_some_and(|(owner, _)| owner.key == key) || self.founders.contains(&key)
    }

    /// The members that make the first shards, in the order of the ring.
    pub(super) fn founders(&self) -> impl Iterator<Item = NodeKey> {
        let lasting = self.members().filter(|it| !it.transient).map(|it| it.id.key);
        lasting.filter(|key| !self.is_large() || self.founders.contains(key))
    }

    /// Whether every slot has had a shard.
    pub(super) fn is_founded(&self) -> bool {
        self.is_founded
    }

    /// Call it when the members have changed, if there are enough of them to begin.
    pub(super) fn review_founders(&mut self) {
        if !self.is_founded && self.is_large() {
            self.founders = self.choose_founders();
        }
    }

    /// The owner that watches `node` in a large cluster, if that has no shard.
    pub fn watcher_of(&self, node: NodeKey) -> Option<NodeId> {
        self.shard_near(Slot(node.0 as u32)).map(|config| config.owner)
    }

    /// Every member, running or not.
    pub fn members(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.members.values()
    }

    /// The members that are marked as degraded.
    pub fn degraded(&self) -> impl Iterator<Item = NodeId> {
        self.degraded.iter().map(|key| self.members[key].id)
    }

    /// The newest life of a node.
    pub fn member(&self, key: NodeKey) -> Option<&Member> {
        self.members.get(&key)
    }

    /// The other members, once around the ring from `key`.
    pub fn successors(&self, key: NodeKey) -> impl Iterator<Item = &Member> {
        self.members
            .range((Excluded(key), Unbounded))
            .chain(self.members.range(..key))
            .map(|(_, member)| member)
    }

    /// Whether `node` can never act again. Silence is no proof: only a successor or an operator's word is.
    ///
    /// One that has expired counts too. It may run, but no shard names it, it can take none, and its peers refuse it.
    pub fn is_proved_dead(&self, node: NodeId) -> bool {
        self.member(node.key).is_some_and(|member| member.id.incarnation > node.incarnation)
            || self.forgotten.get(&node.key).is_some_and(|last| *last >= node.incarnation)
    }

    /// Whether others seem to have found `node` silent: it has lost all of its shards. That is a hint and no proof.
    ///
    /// One that has yet to be given any, or that drains, owns none either, and may have the only copy of a session.
    /// In a large cluster one that returns gets no shards back, so there its record must say that it is silent.
    pub fn is_deposed(&self, node: NodeId) -> bool {
        let member = self.member(node.key).filter(|member| member.id == node);
        let has_lost_shards = self.former_owners.get(&node.key) == Some(&node.incarnation);
        !self.is_owner(node)
            && match member {
                Some(member) if self.is_large() => member.silent,
                member => has_lost_shards && member.is_none_or(Member::may_keep_shards),
            }
    }

    /// Every shard, in order. While only one half of a split is known, they leave a gap or overlap: see [`Self::spans`].
    pub fn shards(&self) -> impl ExactSizeIterator<Item = &ShardConfig> {
        self.shards.values()
    }

    /// Every slot exactly once, in order, as a first and a last. A new span begins with each known shard.
    pub fn spans(&self) -> impl Iterator<Item = (Slot, Slot)> {
        let cuts = || self.shards.keys().map(|shard| shard.0).filter(|first| first.0 > 0);
        let lasts = cuts().map(|next| Slot(next.0 - 1)).chain([Slot(u32::MAX)]);
        [Slot(0)].into_iter().chain(cuts()).zip(lasts)
    }

    /// The spans, each with its owner. `None` while some slot is in no known shard.
    pub fn owned_spans(&self) -> Option<Vec<(Slot, Slot, NodeId)>> {
        self.spans().map(|(first, last)| Some((first, last, self.shard_at(last)?.owner))).collect()
    }

    /// How many shards `node` may be a backup of. The unknown rest of a split counts as one.
    pub fn backup_seats(&self, node: NodeId) -> usize {
        let has_gap = !self.shards.is_empty() && !self.is_complete();
        self.shards().filter(|config| config.backups.contains(&node)).count() + usize::from(has_gap)
    }

    /// One shard.
    pub fn shard(&self, shard: ShardId) -> Option<&ShardConfig> {
        self.shards.get(&shard)
    }

    /// The shard that covers `slot`.
    pub fn shard_at(&self, slot: Slot) -> Option<&ShardConfig> {
        self.shard_near(slot).filter(|config| config.covers(slot))
    }

    /// The same, or else the shard before `slot`: the lower half of a split whose upper half is not known yet.
    pub(super) fn shard_near(&self, slot: Slot) -> Option<&ShardConfig> {
        self.shards.range(..=ShardId(slot)).next_back().map(|(_, config)| config)
    }

    /// Whether every slot is covered.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    fn covers_all_slots(&self) -> bool {
        let next = |next, config: &ShardConfig| {
            (u64::from(config.shard.0.0) <= next).then_some(u64::from(config.last.0) + 1)
        };
        self.shards().try_fold(0, next) == Some(1 << u32::BITS)
    }

    /// The known configuration that `config` directly follows, if it has the same owner and slots.
    ///
    /// Only a successor issues its configuration, so that owner has then sealed itself and gone on from its own state.
    pub(super) fn regrouped_by(&self, config: &ShardConfig) -> Option<ReplicaId> {
        let lasting = |it: &ShardConfig| (it.owner, it.last, it.token.generation);
        let former =
            self.shard(config.shard).filter(|it| it.token.epoch.checked_add(1) == Some(config.token.epoch));
        former.filter(|it| lasting(it) == lasting(config)).map(ReplicaId::from)
    }

    /// Whether `config` has been replaced, or was an attempt that lost.
    pub(super) fn is_obsolete(&self, config: &ShardConfig) -> bool {
        self.has_replaced(config.into())
    }

    /// The same, by its name.
    pub(super) fn has_replaced(&self, ReplicaId { shard, token }: ReplicaId) -> bool {
        self.shard_at(shard.0)
            .is_some_and(|issued| issued.token.epoch >= token.epoch && issued.token != token)
    }

    pub(crate) fn learn_member(&mut self, member: Member) {
        if !self.is_proved_dead(member.id) {
            self.degraded.remove(&member.id.key);
            self.degraded.extend(member.degraded.then_some(member.id.key));
            self.transient += usize::from(member.transient);
            let earlier = self.members.insert(member.id.key, member);
            self.transient -= usize::from(earlier.is_some_and(|it| it.transient));
        }
    }

    pub(crate) fn forget_member(&mut self, key: NodeKey) {
        if let Some(member) = self.members.remove(&key) {
            self.degraded.remove(&key);
            self.transient -= usize::from(member.transient);
            self.forget(member.id);
        }
    }

    /// A node joins before any record names it. So one that a record in the store's own order names, and
    /// that is no member, was forgotten before this node began to watch.
    ///
    /// The same goes for `in_its_cut`, since the state that a configuration begins with is older than its record.
    pub(super) fn infer_forgotten(&mut self, stored: &ShardConfig, in_its_cut: impl Iterator<Item = NodeId>) {
        for node in stored.members().chain(in_its_cut) {
            if !self.members.contains_key(&node.key) {
                self.forget(node);
            }
        }
    }

    fn forget(&mut self, node: NodeId) {
        let last = self.forgotten.entry(node.key).or_insert(node.incarnation);
        *last = node.incarnation.max(*last);
    }

    /// Returns whether `config` is news.
    pub(crate) fn learn_config(&mut self, config: &ShardConfig) -> bool {
        let is_news = self.shard(config.shard).is_none_or(|known| known.token.epoch < config.token.epoch);
        if !is_news {
            return false;
        }
        *self.owners.entry(config.owner).or_default() += 1;
        if let Some(ShardConfig { owner, .. }) = self.shards.insert(config.shard, config.clone()) {
            self.owners.entry(owner).and_modify(|shards| *shards -= 1);
            if self.owners[&owner] == 0 {
                self.owners.remove(&owner);
            }
            if self.is_degraded(owner) {
                // It has not been found silent, and must not seem so once its mark is lifted.
                self.former_owners.remove(&owner.key);
            } else if owner != config.owner {
                let last = self.former_owners.entry(owner.key).or_insert(owner.incarnation);
                *last = owner.incarnation.max(*last);
            }
        }
        self.is_complete = self.covers_all_slots();
        if !self.is_founded && self.is_complete {
            (self.is_founded, self.founders) = (true, BTreeSet::new());
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{ConfigId, Name, Token};

    use super::*;

    fn life(incarnation: u64) -> NodeId {
        NodeId { key: NodeKey(7), incarnation: Incarnation(incarnation) }
    }

    fn member(id: NodeId) -> Member {
        let name = Name::new("node").unwrap();
        Member { id, ..Member::new(name, id.incarnation, String::new()) }
    }

    fn config(first: u32, last: u32, epoch: u64, id: u64) -> ShardConfig {
        let token = Token { generation: 1, epoch, config: ConfigId(id) };
        ShardConfig {
            shard: ShardId(Slot(first)),
            last: Slot(last),
            token,
            owner: life(1),
            backups: Default::default(),
        }
    }

    #[test]
    fn a_forgotten_node_is_dead_in_all_its_lives_so_far_and_may_join_again() {
        let mut topology = Topology::default();
        topology.learn_member(member(life(2)));
        topology.forget_member(life(2).key);

        assert_eq!([1, 2, 3].map(|n| topology.is_proved_dead(life(n))), [true, true, false]);

        topology.learn_member(member(life(2)));
        assert_eq!(topology.members().len(), 0);
        topology.learn_member(member(life(3)));
        assert_eq!(topology.members().len(), 1);
    }

    #[test]
    fn only_a_node_that_has_lost_its_last_shard_without_draining_is_deposed() {
        let target = NodeId { key: NodeKey(8), incarnation: Incarnation(1) };
        let mut topology = Topology::default();
        [life(1), target].into_iter().for_each(|id| topology.learn_member(member(id)));
        [config(0, 9, 1, 1), config(10, u32::MAX, 1, 2)].iter().for_each(|it| _ = topology.learn_config(it));
        assert!(!topology.is_deposed(life(1)) && !topology.is_deposed(target));

        topology.learn_config(&ShardConfig { owner: target, ..config(0, 9, 2, 3) });
        assert!(!topology.is_deposed(life(1)));
        topology.learn_config(&ShardConfig { owner: target, ..config(10, u32::MAX, 2, 4) });
        assert!(topology.is_deposed(life(1)));

        topology.learn_member(Member { draining: true, ..member(life(1)) });
        assert!(!topology.is_deposed(life(1)));
        topology.learn_member(member(life(2)));
        assert!(!topology.is_deposed(life(2)));
    }

    #[test]
    fn the_spans_have_every_slot_once_whichever_part_of_a_split_is_known() {
        const MAX: u32 = u32::MAX;
        let spans = |news: &[ShardConfig]| {
            let mut topology = Topology::default();
            let before = [config(0, 19, 1, 1), config(20, MAX, 1, 2)];
            before.iter().chain(news).for_each(|it| _ = topology.learn_config(it));
            Vec::from_iter(topology.spans().map(|(first, last)| (first.0, last.0)))
        };

        assert_eq!(spans(&[config(0, 9, 2, 3)]), [(0, 19), (20, MAX)]);
        assert_eq!(spans(&[config(20, 29, 2, 3)]), [(0, 19), (20, MAX)]);
        assert_eq!(spans(&[config(10, 19, 2, 3)]), [(0, 9), (10, 19), (20, MAX)]);
        assert_eq!(spans(&[config(0, 9, 2, 3), config(10, 19, 2, 3)]), [(0, 9), (10, 19), (20, MAX)]);
        assert!(Topology::default().spans().eq([(Slot(0), Slot(MAX))]));
    }

    #[test]
    fn the_owners_of_all_slots_are_known_only_once_a_split_leaves_no_gap() {
        let (lower, upper) =
            (config(0, 9, 2, 2), ShardConfig { owner: life(2), ..config(10, u32::MAX, 2, 2) });
        let owners = |news: &[&ShardConfig]| {
            let mut topology = Topology::default();
            topology.learn_config(&config(0, u32::MAX, 1, 1));
            news.iter().for_each(|it| _ = topology.learn_config(it));
            topology.owned_spans()
        };
        let both = Some(vec![(Slot(0), Slot(9), life(1)), (Slot(10), Slot(u32::MAX), life(2))]);

        assert_eq!(owners(&[&lower]), None);
        assert_eq!(owners(&[&upper]), both);
        assert_eq!(owners(&[&lower, &upper]), both);
    }

    #[test]
    fn a_backup_that_has_left_the_lower_half_of_a_split_may_still_have_a_seat_in_the_upper() {
        let (backup, mut topology) = (life(2), Topology::default());
        let with_backup = |config| ShardConfig { backups: [backup].into_iter().collect(), ..config };
        assert_eq!(topology.backup_seats(backup), 0);

        for (config, seats) in [
            (with_backup(config(0, u32::MAX, 1, 1)), 1),
            (config(0, 9, 3, 3), 1),
            (with_backup(config(10, u32::MAX, 2, 2)), 1),
            (config(10, u32::MAX, 3, 4), 0),
        ] {
            topology.learn_config(&config);
            assert_eq!(topology.backup_seats(backup), seats, "{config:?}");
        }
    }

    #[test]
    fn the_upper_half_of_a_split_is_obsolete_only_if_the_split_has_lost() {
        let (lower, upper) = (config(0, 9, 2, 1), config(10, u32::MAX, 2, 1));
        let knowing = |config: &ShardConfig| {
            let mut topology = Topology::default();
            topology.learn_config(config);
            topology
        };

        assert!(!knowing(&config(0, u32::MAX, 1, 0)).is_obsolete(&upper));
        assert!(!knowing(&lower).is_obsolete(&upper));
        assert!(knowing(&config(0, u32::MAX, 2, 2)).is_obsolete(&upper));
        assert_eq!((knowing(&lower).shard_at(Slot(10)), knowing(&lower).is_complete()), (None, false));
    }
}
