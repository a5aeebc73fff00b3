//! Who should own shards, once a cluster has more members than the directory has seats.
//!
//! There is no election and no record of its own: a member has a seat because the shards' records name it as an owner.
//! So the choice is stable, and nodes that disagree about it cost at most a handover. See `journal/choice-of-owners.md`.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::{Member, Name, NodeKey};

use super::Topology;

/// A seat changes racks once one has more than this many times the seats that another would then have.
const RACK_SKEW: usize = 2;

/// The members of one rack, each list with the next to change sides at its end.
#[derive(Default)]
struct Rack {
    seated: Vec<NodeKey>,
    waiting: Vec<NodeKey>,
}

impl Topology {
    /// The members that should own shards: those that do and may `keep` them, with the free seats given to others that are `fit`.
    ///
    /// Seats are given in the racks that have the fewest. They are taken where there are the most, from those with the least range.
    pub fn wanted_owners(
        &self,
        keeps: impl Fn(&Member) -> bool,
        is_fit: impl Fn(&Member) -> bool,
    ) -> BTreeSet<NodeKey> {
        let staying = || self.members().filter(|member| member.may_keep_shards() && !member.degraded);
        if !self.is_large() {
            return staying().map(|member| member.id.key).collect();
        }
        let mut ranges = BTreeMap::<NodeKey, u64>::new();
        for config in self.shards() {
            *ranges.entry(config.owner.key).or_default() += u64::from(config.last.0 - config.shard.0.0) + 1;
        }
        let mut racks = BTreeMap::<Option<&Name>, Rack>::new();
        for member in staying() {
            let rack = racks.entry(member.rack.as_ref()).or_default();
            if ranges.contains_key(&member.id.key) {
                rack.seated.extend(keeps(member).then_some(member.id.key));
            } else if !member.stopping && !member.silent && is_fit(member) {
                rack.waiting.push(member.id.key);
            }
        }
        let mut racks = Vec::from_iter(racks.into_values());
        racks.iter_mut().for_each(|rack| rack.seated.sort_by_key(|key| std::cmp::Reverse(ranges[key])));
        deal(racks, self.max_owners())
    }

    /// The members that found the first shards, were there none yet.
    pub(super) fn choose_founders(&self) -> BTreeSet<NodeKey> {
        let mut racks = BTreeMap::<Option<&Name>, Rack>::new();
        for member in self.members().filter(|member| member.may_keep_shards()) {
            racks.entry(member.rack.as_ref()).or_default().waiting.push(member.id.key);
        }
        deal(racks.into_values().collect(), self.max_owners())
    }
}

fn deal(mut racks: Vec<Rack>, seats: usize) -> BTreeSet<NodeKey> {
    let mut taken: usize = racks.iter().map(|rack| rack.seated.len()).sum();
    loop {
        let count = |rack: &usize| racks[*rack].seated.len();
        let emptiest = (0..racks.len()).filter(|rack| !racks[*rack].waiting.is_empty()).min_by_key(count);
        let fullest = (0..racks.len()).max_by_key(count);
        match (emptiest, fullest) {
            (_, Some(from)) if taken > seats => {
                racks[from].seated.pop();
                taken -= 1;
            }
            (Some(to), Some(from)) if taken < seats || count(&from) > RACK_SKEW * (count(&to) + 1) => {
                let Rack { seated, waiting } = &mut racks[to];
                seated.extend(waiting.pop());
                taken += 1;
            }
            _ => return racks.into_iter().flat_map(|rack| rack.seated).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many seats each rack gets, of those that have so many seated and waiting members.
    fn dealt(racks: &[(u64, u64)], seats: usize) -> Vec<usize> {
        let keys = |rack: usize, from, count| {
            (from..from + count).map(|it| NodeKey((rack as u64) << 32 | it)).collect()
        };
        let rack = |(at, &(seated, waiting))| Rack {
            seated: keys(at, 0, seated),
            waiting: keys(at, seated, waiting),
        };
        let chosen = deal(racks.iter().enumerate().map(rack).collect(), seats);
        (0..racks.len() as u64).map(|rack| chosen.iter().filter(|key| key.0 >> 32 == rack).count()).collect()
    }

    #[test]
    fn free_seats_go_to_the_emptiest_racks_and_surplus_ones_leave_the_fullest() {
        assert_eq!(dealt(&[(0, 9), (0, 9), (0, 1)], 7), [3, 3, 1]);
        assert_eq!(dealt(&[(3, 5), (1, 5), (2, 5)], 7), [3, 2, 2]);
        assert_eq!(dealt(&[(9, 0), (2, 0), (5, 0)], 8), [3, 2, 3]);
        assert_eq!(dealt(&[(1, 1), (0, 0)], 8), [2, 0]);
    }

    #[test]
    fn a_seat_changes_racks_only_for_a_large_skew_and_then_stays() {
        assert_eq!(dealt(&[(2, 9), (2, 9), (0, 9)], 4), [2, 2, 0]);
        assert_eq!(dealt(&[(128, 9), (0, 500)], 128), [86, 42]);
        assert_eq!(dealt(&[(86, 51), (42, 458)], 128), [86, 42]);
    }
}
