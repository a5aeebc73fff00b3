//! Which copies of a placement group count, and who should hold it when too few do.
//!
//! Copies count by host. Racks only decide where they go, so a cluster that is down to one rack still saves and repairs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::weights::PlacementGroup;
use tensorkeel_core::{Digest, Member, Name, NodeId, NodeKey};

use super::Safeguard;

/// A rack is taken to be down once so many of its nodes are shunned. To try them all could outlast the shunning.
const SHUNNED_PER_RACK: usize = 2;

/// The nodes that may hold copies, as one node sees them at one moment.
#[derive(Debug, Clone)]
pub struct Hosts {
    usable: BTreeMap<NodeKey, Member>,
    /// Those that are draining or shunned.
    passed_over: BTreeMap<NodeKey, Member>,
    racks_down: BTreeSet<Name>,
    /// Those that are known to be up, whatever their racks are.
    heard: BTreeSet<NodeId>,
    copies: usize,
}

impl Hosts {
    /// All `members` but those that are draining or transient, and the processes in `shunned`, which are silent or full.
    pub fn new(members: impl IntoIterator<Item = Member>, shunned: &BTreeSet<NodeId>) -> Self {
        let (staying, draining): (Vec<_>, Vec<_>) = members.into_iter().partition(Member::may_keep_files);
        let copies = Member::saved_copies_of(staying.iter().chain(&draining));
        let (unusable, usable): (Vec<_>, Vec<_>) =
            staying.into_iter().partition(|member| shunned.contains(&member.id));
        let failed = || unusable.iter().filter(|member| !member.stopping);
        let is_down = |member: &&Member| {
            failed().filter(|other| other.shares_rack_with(member)).count() >= SHUNNED_PER_RACK
        };
        Self {
            racks_down: failed().filter(is_down).filter_map(|member| member.rack.clone()).collect(),
            usable: usable.into_iter().map(|member| (member.id.key, member)).collect(),
            passed_over: unusable.into_iter().chain(draining).map(|member| (member.id.key, member)).collect(),
            heard: BTreeSet::new(),
            copies: copies.into(),
        }
    }

    /// How many hosts should keep each shard.
    pub fn copies(&self) -> usize {
        self.copies
    }

    /// The same, given that the processes in `heard` have just answered.
    pub fn having_heard(self, heard: BTreeSet<NodeId>) -> Self {
        Self { heard, ..self }
    }

    /// The same without the processes in `full`, which says nothing about their racks.
    pub fn without(mut self, full: &BTreeSet<NodeId>) -> Self {
        self.usable.retain(|_, member| !full.contains(&member.id));
        self
    }

    /// The holders whose copies count: usable, on different hosts, and still the very processes that vouched.
    pub fn counted(&self, placement_group: &PlacementGroup) -> Vec<&Member> {
        let vouched = |id: &NodeId| {
            self.usable
                .get(&id.key)
                .filter(|member| member.id == *id || !Safeguard::VouchAfterRestart.is_on())
        };
        on_different_hosts(placement_group.holders.iter().filter_map(vouched), self.copies)
    }

    /// Holders on different hosts: first `preferred` in order, then others in an order that `seed` fixes.
    /// The second is in another rack than the first if it can be. `None` if there are too few hosts.
    pub fn choose(&self, preferred: impl IntoIterator<Item = NodeKey>, seed: u64) -> Option<Vec<Member>> {
        self.choose_despite(preferred, seed, &[], false).filter(|chosen| chosen.len() == self.copies)
    }

    /// It may give too few. Those that have `failed` come last, in that order. If it `is_urgent`, that weighs more than racks do.
    fn choose_despite(
        &self,
        preferred: impl IntoIterator<Item = NodeKey>,
        seed: u64,
        failed: &[NodeKey],
        is_urgent: bool,
    ) -> Option<Vec<Member>> {
        let ranks = BTreeMap::from_iter(failed.iter().zip(0..));
        let rank = |member: &Member| ranks.get(&member.id.key).copied();
        let mut others: Vec<_> = self.usable.values().collect();
        others.sort_by_cached_key(|it| {
            (rank(it), self.has_departed(it), self.is_rack_down(it), Reverse(mix(seed, it.id.key.0)))
        });
        let preferred = preferred.into_iter().filter_map(|key| self.usable.get(&key));
        let preferred = Vec::from_iter(preferred.filter(|member| rank(member).is_none()));
        let first = *preferred.first().or(others.first())?;
        // One that has the bytes already keeps them, however its neighbours fare.
        let apart = preferred.iter().filter(|member| !member.shares_rack_with(first));
        let likely = others.iter().filter(|member| !is_urgent || rank(member).is_none());
        let apart = apart.chain(likely.filter(|member| self.is_apart(member, first)));
        let second = apart.filter(|member| member.host != first.host || !Safeguard::DifferentHosts.is_on());
        let second = second.filter(|member| member.id != first.id).take(1);
        let ranked = [&first].into_iter().chain(second).chain(&preferred).chain(&others).copied();
        Some(on_different_hosts(ranked, self.copies).into_iter().cloned().collect())
    }

    /// Whether `me`, which has files of `placement_group`, has something to settle: too few copies count, or its own does
    /// not, and so must be vouched for again or given up.
    pub fn is_unsettled(&self, placement_group: &PlacementGroup, me: NodeId) -> bool {
        let counted = self.counted(placement_group);
        counted.len() < self.copies || counted.iter().all(|member| member.id != me)
    }

    /// Whether the copies that count stand in one rack, although another could take one.
    pub fn could_spread(&self, placement_group: &PlacementGroup) -> bool {
        let [one, ..] = self.counted(placement_group)[..] else { return false };
        self.shared_rack(placement_group).is_some()
            && self.usable.values().any(|member| self.is_apart(member, one) && member.host != one.host)
    }

    /// The rack in which all the copies that count stand, if there are several.
    pub fn shared_rack(&self, placement_group: &PlacementGroup) -> Option<&Name> {
        let counted = self.counted(placement_group);
        let [one, _, ..] = counted[..] else { return None };
        one.rack.as_ref().filter(|_| counted.iter().all(|other| one.shares_rack_with(other)))
    }

    /// The holders that `me`, which has files of `placement_group`, should bring about.
    ///
    /// Placement groups with the same holders get the same newcomer, whatever their versions, since those may share files.
    /// The nodes that have `failed`, the latest last, are tried only after every other, unless their copies count.
    pub fn repair(
        &self,
        placement_group: &PlacementGroup,
        me: NodeKey,
        failed: &[NodeKey],
    ) -> Option<Vec<Member>> {
        let counted = self.counted(placement_group);
        let failed =
            Vec::from_iter(failed.iter().copied().filter(|&key| counted.iter().all(|it| it.id.key != key)));
        let seed = seed_of(&placement_group.holders);
        let preferred = self.preferred(placement_group, me);
        let chosen =
            self.choose_despite(preferred.iter().copied(), seed, &failed, counted.len() < self.copies)?;
        match chosen.len() {
            all if all == self.copies => Some(chosen),
            some if some <= counted.len() => None,
            1 => self.last_resort(&preferred, me, &failed),
            // With too few hosts each still gets a copy, and nobody gives one up.
            _ if chosen.iter().any(|it| it.id.key == me) => Some(chosen),
            _ => self.passed_over.get(&me).map(|me| [chosen, vec![me.clone()]].concat()),
        }
    }

    /// A node of the only usable host, and `me`, which is passed over and keeps its copy until there is a second.
    ///
    /// A node names only itself so, and has files then. So none is listed after it has said that it is drained.
    fn last_resort(&self, preferred: &[NodeKey], me: NodeKey, failed: &[NodeKey]) -> Option<Vec<Member>> {
        let me = self.passed_over.get(&me)?;
        let nodes = preferred.iter().filter_map(|key| self.usable.get(key)).chain(self.usable.values());
        let other = nodes
            .filter(|member| member.host != me.host)
            .min_by_key(|member| failed.iter().position(|&key| key == member.id.key))?;
        Some(vec![other.clone(), me.clone()])
    }

    /// Whether `node` is draining or shunned, and so is chosen only by itself and as a last resort.
    pub fn passes_over(&self, node: NodeKey) -> bool {
        self.passed_over.contains_key(&node)
    }

    /// Who has the bytes of `placement_group`, likeliest first: holders that count, restarted ones, and then `me`.
    pub fn preferred(&self, placement_group: &PlacementGroup, me: NodeKey) -> Vec<NodeKey> {
        let counted = self.counted(placement_group).into_iter().map(|member| &member.id);
        counted.chain(&placement_group.holders).map(|id| id.key).chain([me]).collect()
    }

    /// The nodes of other racks that were passed over for their neighbours' failures, if all of `chosen` share one.
    pub fn overlooked(&self, chosen: &[Member]) -> Vec<&Member> {
        let first = chosen.first().filter(|first| chosen.iter().all(|it| it.shares_rack_with(first)));
        let is_apart = |it: &&Member| first.is_some_and(|first| !it.shares_rack_with(first));
        self.usable.values().filter(is_apart).filter(|it| !self.has_departed(it)).collect()
    }

    fn is_apart(&self, member: &Member, from: &Member) -> bool {
        !member.shares_rack_with(from) && !self.is_rack_down(member) && !self.has_departed(member)
    }

    fn has_departed(&self, member: &Member) -> bool {
        member.stopping || member.silent && !self.heard.contains(&member.id)
    }

    fn is_rack_down(&self, member: &Member) -> bool {
        member.rack.as_ref().is_some_and(|rack| self.racks_down.contains(rack))
            && !self.heard.contains(&member.id)
    }
}

/// The nodes on which `me` can leave a copy as it stops, best first. They are on other hosts, and not stopping.
///
/// The `holders` come first, even if they are being drained, since a drain waits for their copies. All nodes put the
/// others in the same order, so two holders that stop together make one copy between them, of all their versions.
pub fn receivers(mut members: Vec<Member>, me: NodeKey, holders: &[NodeId]) -> Vec<Member> {
    let host = members.iter().find(|member| member.id.key == me).map(|me| me.host.clone());
    let is_holder = |member: &Member| holders.iter().any(|holder| holder.key == member.id.key);
    members.retain(|it| {
        Some(&it.host) != host.as_ref() && !it.stopping && (it.may_keep_files() || is_holder(it))
    });
    let seed = seed_of(holders);
    members.sort_by_cached_key(|member| {
        Reverse((is_holder(member), !member.silent, mix(seed, member.id.key.0)))
    });
    members
}

fn seed_of(holders: &[NodeId]) -> u64 {
    holders.iter().fold(0, |seed, id| seed ^ id.key.0)
}

pub(super) fn mix(a: u64, b: u64) -> u64 {
    let digest = Digest::of([a.to_le_bytes(), b.to_le_bytes()].as_flattened());
    u128::from_le_bytes(digest.0) as u64
}

fn on_different_hosts<'a>(members: impl Iterator<Item = &'a Member>, copies: usize) -> Vec<&'a Member> {
    let mut hosts = BTreeSet::new();
    let host_of =
        |member: &'a Member| if Safeguard::DifferentHosts.is_on() { &member.host } else { &member.name };
    members.filter(|member| hosts.insert(host_of(member))).take(copies).collect()
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::Incarnation;
    use tensorkeel_core::weights::{PlacementGroupId, UploadId};

    use super::*;

    /// One member for each letter, which is its host.
    fn members(hosts: &str) -> Vec<Member> {
        let member = |(key, host): (u64, char)| Member {
            id: NodeId { key: NodeKey(key), incarnation: Incarnation(1) },
            host: Name::new(&host.to_string()).unwrap(),
            ..Member::new(Name::new(&format!("node-{key}")).unwrap(), Incarnation(1), String::new())
        };
        (0..).zip(hosts.chars()).map(member).collect()
    }

    fn placement_group_on(members: &[Member]) -> PlacementGroup {
        let holders = members.iter().map(|member| member.id).collect();
        PlacementGroup {
            deltas: Vec::new(),
            id: PlacementGroupId { upload: UploadId(7), index: 0 },
            stamp: 1,
            blobs: Vec::new(),
            holders,
        }
    }

    fn repair(
        members: &[Member],
        silent: &[usize],
        placement_group: &PlacementGroup,
        me: usize,
    ) -> Option<Vec<u64>> {
        let hosts = Hosts::new(members.to_vec(), &silent.iter().map(|&index| members[index].id).collect());
        assert!(hosts.is_unsettled(placement_group, members[me].id));
        Some(
            hosts
                .repair(placement_group, members[me].id.key, &[])?
                .iter()
                .map(|member| member.id.key.0)
                .collect(),
        )
    }

    /// One host for each letter, which is its rack.
    fn in_racks(racks: &str) -> Vec<Member> {
        let place =
            |(member, rack): (Member, char)| Member { rack: Name::new(&rack.to_string()).ok(), ..member };
        members("abcdefghijkl").into_iter().zip(racks.chars()).map(place).collect()
    }

    #[test]
    fn the_second_copy_goes_to_another_rack_and_with_only_one_to_another_host() {
        let chosen = |racks, seed| {
            let holders = Hosts::new(in_racks(racks), &BTreeSet::new()).choose([0, 1].map(NodeKey), seed);
            Vec::from_iter(holders.unwrap().iter().map(|member| member.id.key.0))
        };
        assert!((0..20).all(|seed| chosen("xxxxxy", seed) == [0, 5] && chosen("xxxxxx", seed) == [0, 1]));
    }

    #[test]
    fn a_rack_that_is_down_is_passed_over_and_gets_its_copy_when_it_is_back() {
        let all = in_racks("xyyyyyyyyx");
        assert!(matches!(repair(&all, &[1], &placement_group_on(&all[..2]), 0).unwrap()[..], [0, 2..9]));
        assert_eq!(repair(&all, &[1, 2], &placement_group_on(&all[..2]), 0), Some(vec![0, 9]));

        let crowded = placement_group_on(&[all[0].clone(), all[9].clone()]);
        assert!(!Hosts::new(all.clone(), &[all[1].id, all[2].id].into()).could_spread(&crowded));
        let hosts = Hosts::new(all.clone(), &BTreeSet::new());
        assert!(hosts.could_spread(&crowded) && !hosts.is_unsettled(&crowded, all[0].id));
        let [ours, theirs] = [0, 9].map(|me| hosts.repair(&crowded, NodeKey(me), &[]).unwrap());
        assert!(ours == theirs && !hosts.could_spread(&placement_group_on(&ours)));
    }

    #[test]
    fn a_host_that_answers_gets_its_copy_although_its_neighbours_are_down() {
        let all = in_racks("xxyyyy");
        let crowded = placement_group_on(&all[..2]);

        let hosts = Hosts::new(all.clone(), &[all[2].id, all[3].id].into()).having_heard([all[5].id].into());

        assert!(hosts.could_spread(&crowded));
        assert_eq!(hosts.repair(&crowded, NodeKey(0), &[]).unwrap()[1], all[5]);
    }

    #[test]
    fn nodes_that_have_failed_are_tried_after_all_others_and_then_in_turn() {
        let mut all = in_racks("xyyx");
        let placement_group = placement_group_on(&all[..2]);
        all[1].id.incarnation = Incarnation(2);
        let hosts = Hosts::new(all, &BTreeSet::new());
        let newcomer = |failed: &[u64]| {
            let failed = Vec::from_iter(failed.iter().copied().map(NodeKey));
            hosts.repair(&placement_group, NodeKey(0), &failed).unwrap()[1].id.key.0
        };

        assert_eq!([&[0][..], &[1], &[1, 2], &[1, 2, 3], &[2, 3, 1]].map(newcomer), [1, 2, 3, 1, 2]);
    }

    #[test]
    fn a_last_copy_goes_to_another_host_that_stays_and_to_the_same_from_both_holders() {
        let mut all = members("abacdefg");
        let holders = [all[0].id, all[1].id];
        let of = |all: &[Member], me| {
            let receivers = receivers(all.to_vec(), NodeKey(me), &holders);
            Vec::from_iter(receivers.iter().map(|member| member.id.key.0))
        };
        (all[1].draining, all[3].draining, all[4].stopping) = (true, true, true);

        let first = of(&all, 0);
        assert_eq!((first[0], BTreeSet::from_iter(first[1..].to_vec())), (1, [5, 6, 7].into()));

        (all[0].stopping, all[1].stopping, all[2].stopping) = (true, true, true);
        assert!(of(&all, 0) == first[1..] && of(&all, 1) == first[1..]);
    }

    #[test]
    fn the_largest_setting_counts_and_too_few_hosts_still_get_a_copy_each() {
        let mut all = members("abcde");
        let (two, four) = (placement_group_on(&all[..2]), placement_group_on(&all[..4]));
        assert_eq!(repair(&all, &[], &four, 3), Some(vec![0, 1]));

        all[4].saved_copies = 4;

        assert_eq!(repair(&all, &[], &two, 0).unwrap().len(), 4);
        assert_eq!(repair(&all, &[1], &four, 0), Some(vec![0, 2, 3, 4]));
        assert_eq!(repair(&all, &[1, 2, 3], &four, 0), Some(vec![0, 4]));
        assert_eq!(repair(&all, &[2, 3, 4], &four, 0), None);
        all[0].transient = true;
        assert_eq!(repair(&all, &[2, 3], &two, 0), Some(vec![1, 4, 0]));
    }

    #[test]
    fn hosts_that_have_departed_come_last() {
        let mut all = members("abcdefghijkl");
        for (index, member) in all.iter_mut().enumerate().skip(2) {
            (member.stopping, member.silent) = (index % 2 == 0, index % 2 == 1);
        }
        let hosts = Hosts::new(all.clone(), &BTreeSet::new());

        assert!((0..20).all(|seed| hosts.choose([NodeKey(0)], seed).unwrap() == all[..2]));
    }

    #[test]
    fn two_nodes_on_one_host_are_one_copy() {
        let all = members("aaab");
        let placement_group = placement_group_on(&all[..2]);
        assert_eq!(repair(&all, &[], &placement_group, 0), Some(vec![0, 3]));
        assert_eq!(repair(&all[..3], &[], &placement_group, 0), None);
    }

    #[test]
    fn a_restarted_holder_does_not_count_but_is_asked_first() {
        let mut all = members("abcdef");
        let placement_group = placement_group_on(&all[..2]);
        assert!(!Hosts::new(all.clone(), &BTreeSet::new()).is_unsettled(&placement_group, all[1].id));

        all[0].id.incarnation = Incarnation(2);

        assert_eq!(repair(&all, &[], &placement_group, 0), Some(vec![1, 0]));
        assert_eq!(repair(&all, &[], &placement_group, 1), Some(vec![1, 0]));
    }

    #[test]
    fn both_holders_pick_the_same_target_for_one_that_drains() {
        let mut all = members("abcdef");
        let placement_group = placement_group_on(&all[..2]);
        all[0].draining = true;

        let chosen = repair(&all, &[], &placement_group, 0).unwrap();

        assert!(chosen[0] == 1 && chosen[1] > 1);
        assert_eq!(repair(&all, &[], &placement_group, 1), Some(chosen));
    }

    #[test]
    fn a_holder_that_is_passed_over_gives_the_only_usable_host_a_copy_once() {
        let mut all = members("abca");
        let (before, after) =
            (placement_group_on(&all[..2]), placement_group_on(&[all[2].clone(), all[0].clone()]));
        assert_eq!(repair(&all, &[0, 1, 3], &before, 0), Some(vec![2, 0]));

        all[0].draining = true;

        assert_eq!(repair(&all, &[1, 3], &before, 0), Some(vec![2, 0]));
        assert_eq!([0, 2].map(|me| repair(&all, &[1, 3], &after, me)), [None, None]);
        assert_eq!(repair(&all, &[1, 2], &before, 0), None, "its own host is no second one");
        assert_eq!(repair(&all, &[3], &after, 0), Some(vec![2, 1]));
    }

    #[test]
    fn an_unlisted_copy_is_used_if_one_is_lacking_and_otherwise_given_up() {
        let all = members("abcdef");
        let placement_group = placement_group_on(&all[..2]);
        assert_eq!(repair(&all, &[0], &placement_group, 5), Some(vec![1, 5]));
        assert_eq!(repair(&all, &[], &placement_group, 5), Some(vec![0, 1]));
    }
}
