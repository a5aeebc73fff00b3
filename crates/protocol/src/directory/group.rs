//! Which backups an owner should have: the next two on the ring that answer and stand on other hosts.
//!
//! All of an owner's shards therefore share one group, and a node exchanges heartbeats with about four
//! peers however large the cluster is.
//!
//! Nodes in other racks come first. A shard can be sealed through its owner or through both backups, so it then
//! outlasts the loss of any one rack, even if there are only two. The two backups' racks differ too, where they can.
//!
//! In a large cluster the ring is that of the owners, so that other members come and go without changing any group.
//! Those stand in only where too few owners answer, or too few are in other racks.

use std::cell::LazyCell;
use std::time::Duration;

use smallvec::SmallVec;
use tensorkeel_core::{Member, NodeId};

use super::Topology;
use super::lease::{Health, Leases};
use crate::{Safeguard, Time};

const BACKUPS: usize = 2;
/// A node that is cut off from everybody should not end up probing everybody.
const MAX_PROBED: usize = 16;
/// While none of those answers, it tries the rest of the ring as many at a time, each for so many terms.
const SEARCH_TERMS: u32 = 2;
/// Other racks that are small are sought only among so many successors, which bounds how many owners each host backs up.
const RACK_HORIZON: usize = 16;

/// The backups that this node would choose now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Group {
    pub(super) backups: SmallVec<[NodeId; BACKUPS]>,
    /// Those backups, and the candidates before them, which would be preferred if they answered.
    pub(super) probed: Vec<NodeId>,
    /// No candidate is still to answer for the first time.
    pub(super) decided: bool,
    /// For how long all the backups have answered.
    pub(super) steady_for: Duration,
    /// For how long all the candidates that were passed over have been silent.
    pub(super) others_silent_for: Duration,
    /// This node has no backup, and may not do without: its crash alone would then lose what others could have kept.
    pub(super) is_cut_off: bool,
}

impl Group {
    /// That of a node which has no part in the directory, and so asks nobody.
    pub(super) fn unsought() -> Self {
        Self {
            backups: SmallVec::new(),
            probed: Vec::new(),
            decided: false,
            steady_for: Duration::MAX,
            others_silent_for: Duration::MAX,
            is_cut_off: false,
        }
    }

    pub(super) fn choose(now: Time, me: NodeId, topology: &Topology, leases: &Leases) -> Self {
        let Some(myself) = topology.member(me.key) else {
            return Self { is_cut_off: true, ..Self::unsought() };
        };
        let mut group = Self { decided: true, ..Self::unsought() };
        let mut chosen: SmallVec<[&Member; BACKUPS + 1]> = SmallVec::from_slice(&[myself]);
        let mut rest = candidates(myself, myself, topology);
        while chosen.len() <= BACKUPS
            && group.probed.len() < MAX_PROBED
            && let Some(candidate) = rest.next()
        {
            if chosen.iter().any(|it| it.host == candidate.host)
                || group.probed.contains(&candidate.id)
                || candidate.degraded && chosen.len() > 1
            {
                continue;
            }
            group.probed.push(candidate.id);
            match leases.health(now, candidate.id) {
                Health::Alive(span) => {
                    group.backups.push(candidate.id);
                    group.steady_for = group.steady_for.min(span);
                }
                Health::Unknown => group.decided = false,
                Health::Silent(span) => {
                    group.others_silent_for = group.others_silent_for.min(span);
                    continue;
                }
                Health::Gone => continue,
            }
            chosen.push(candidate);
            rest = candidates(myself, candidate, topology);
        }
        if group.backups.is_empty() && group.probed.len() == MAX_PROBED {
            group.search_further(now, myself, topology, leases);
        }
        group.is_cut_off = group.backups.is_empty() && !may_be_alone(myself, topology);
        group
    }

    /// Takes one backup from beyond the nearest candidates, since any host that runs is better than none.
    fn search_further(&mut self, now: Time, me: &Member, topology: &Topology, leases: &Leases) {
        let is_untried =
            |it: &&Member| it.may_keep_shards() && it.host != me.host && !self.probed.contains(&it.id);
        let rest: Vec<_> =
            topology.successors(me.id.key).filter(is_untried).map(|member| member.id).collect();
        for &candidate in &rest {
            if let Health::Alive(span) = leases.health(now, candidate) {
                self.backups.push(candidate);
                self.steady_for = span;
                return self.probed.push(candidate);
            }
        }
        let round = now.0.as_millis() / (leases.term() * SEARCH_TERMS).as_millis().max(1);
        let batch = round as usize % rest.len().div_ceil(MAX_PROBED).max(1);
        self.probed.extend(rest.chunks(MAX_PROBED).nth(batch).unwrap_or_default());
    }
}

/// Whether the cluster is too small to spare a backup, or every other host is leaving it.
///
/// Neither silence nor a refused connection counts: the fault may be on this node's side.
fn may_be_alone(me: &Member, topology: &Topology) -> bool {
    let others = || topology.members().filter(|member| member.host != me.host && !member.transient);
    let second_host = others().next().map(|member| &member.host);
    others().all(|member| Some(&member.host) == second_host)
        || others().all(|member| member.draining)
        || !Safeguard::NeverAlone.is_on()
}

/// The nearest in racks other than those of `me` and the `first` backup, then in any other, and then the whole ring. Probes are left for the latter, in case those racks are dead.
///
/// A degraded host would hold up every handover, so it is better only than no backup at all.
fn candidates<'a>(
    me: &'a Member,
    first: &'a Member,
    topology: &'a Topology,
) -> impl Iterator<Item = &'a Member> {
    let all = || topology.successors(me.id.key).filter(|member| member.may_keep_shards());
    let staying = move || all().filter(|member| !member.degraded);
    let ring = move || staying().filter(|member| topology.has_seat(member.id.key));
    let others = move || staying().filter(|member| !topology.has_seat(member.id.key) && !member.silent);
    let outside = move |racks: [&'a Member; 2], count: usize| {
        let is_elsewhere = move |member: &&Member| racks.iter().all(|it| it.rack != member.rack);
        let can_back_up_all = LazyCell::new(move || {
            staying().filter(is_elsewhere).count() * RACK_HORIZON >= topology.seats() * BACKUPS
        });
        ring()
            .chain(others())
            .enumerate()
            .map_while(move |(distance, member)| {
                (distance < RACK_HORIZON || *can_back_up_all).then_some(member)
            })
            .filter(is_elsewhere)
            .take(if me.rack.is_some() { count } else { 0 })
    };
    outside([me, first], if first.rack == me.rack { 0 } else { MAX_PROBED / 4 })
        .chain(outside([me, me], MAX_PROBED / 2))
        .chain(ring())
        .chain(others())
        .chain(all().filter(|member| member.degraded))
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{ConfigId, Incarnation, Name, ShardConfig, ShardId, Slot, Token};

    use super::*;

    #[test]
    fn every_owner_prefers_the_other_of_two_equal_racks_however_the_seats_are_dealt() {
        for seats in [[64, 64], [86, 42], [120, 8], [127, 1], [128, 0]] {
            let mut topology = Topology::with_max_owners(128);
            for number in 0..256 {
                let name = Name::new(&format!("host-{number}")).unwrap();
                let rack = Some(Name::new(&format!("rack-{}", number % 2)).unwrap());
                let member = Member { rack, ..Member::new(name, Incarnation(1), String::new()) };
                if number / 2 < seats[number as usize % 2] {
                    topology.learn_config(&ShardConfig {
                        shard: ShardId(Slot(number)),
                        last: Slot(number),
                        token: Token { generation: 1, epoch: 1, config: ConfigId(1) },
                        owner: member.id,
                        backups: Default::default(),
                    });
                }
                topology.learn_member(member);
            }

            for me in topology.members().filter(|it| topology.is_owner(it.id)) {
                assert!(
                    candidates(me, me, &topology).take(BACKUPS).all(|it| it.rack != me.rack),
                    "{seats:?}"
                );
            }
        }
    }
}
