//! A home's choice of standbys.
//!
//! The former home comes first, since it has the whole session and has just gained the memory for it.

use std::collections::BTreeMap;

use tensorkeel_core::{Member, NodeId, SessionId, Stamp};

use super::Offer;
use crate::directory::Topology;

/// Less than this is not worth the messages that it takes to copy it.
const MIN_OFFER_BYTES: u64 = 1 << 20;
/// How many nodes are asked in a row to be a standby. Each time that the session grows, the search goes on.
const MAX_TRIES: u32 = 3;

/// The standbys of the sessions that are at home on one node.
#[derive(Debug, Clone, Default)]
pub struct Placement {
    sessions: BTreeMap<SessionId, Placed>,
}

#[derive(Debug, Clone, Default)]
struct Placed {
    grew_in: Stamp,
    offered_in: Stamp,
    bytes: u64,
    unoffered_bytes: u64,
    standby: Option<NodeId>,
    /// How many nodes have declined, in all and since it last grew.
    declines: usize,
    tries: u32,
}

/// The nodes that may be standbys for `me`. They are on other hosts, and in other racks if there are any.
pub fn candidates(topology: &Topology, me: NodeId) -> Vec<NodeId> {
    let Some(me) = topology.member(me.key) else { return Vec::new() };
    let is_fit =
        |it: &&Member| it.host != me.host && !it.draining && !it.degraded && !topology.is_deposed(it.id);
    let (far, near): (Vec<_>, Vec<_>) =
        topology.members().filter(is_fit).partition(|it| me.rack.is_none() || it.rack != me.rack);
    (if far.is_empty() { near } else { far }).iter().map(|member| member.id).collect()
}

impl Placement {
    /// Counts an append of `bytes` in `epoch`. Returns whether [`Placement::offer`] is due.
    ///
    /// In a new epoch the session may have moved, so all of its `own_bytes` count, however small the append.
    pub fn grew(
        &mut self,
        session: &SessionId,
        epoch: Stamp,
        bytes: u64,
        own_bytes: impl FnOnce() -> u64,
    ) -> bool {
        let placed = self.sessions.entry(session.clone()).or_default();
        let is_new = std::mem::replace(&mut placed.grew_in, epoch) != epoch;
        placed.unoffered_bytes = if is_new { own_bytes() } else { placed.unoffered_bytes + bytes };
        placed.unoffered_bytes >= MIN_OFFER_BYTES
    }

    /// The offers for a session of `bytes` in `epoch`. `holders` had copies when that began, best first.
    pub fn offer(
        &mut self,
        session: &SessionId,
        epoch: Stamp,
        bytes: u64,
        holders: &[NodeId],
        candidates: &[NodeId],
    ) -> Vec<(NodeId, Offer)> {
        let placed = self.sessions.entry(session.clone()).or_default();
        let mut former = Vec::from_iter(placed.standby);
        if placed.offered_in != epoch {
            // One of the holders was the former home's standby.
            former.extend(holders.iter().filter(|&&holder| Some(holder) != placed.standby));
            let standby = holders.iter().copied().find(|holder| candidates.contains(holder));
            (placed.offered_in, placed.standby) = (epoch, standby.or(placed.standby));
        }
        (placed.bytes, placed.unoffered_bytes, placed.tries) = (bytes, 0, 0);
        let asked = placed.ask(session, candidates);
        former.retain(|&node| Some(node) != placed.standby);
        let relief = Offer { session: session.clone(), bytes, standby: false };
        asked.into_iter().chain(former.into_iter().map(|node| (node, relief.clone()))).collect()
    }

    /// `node` cannot be the standby. The next candidate is asked, if that is worth it.
    pub fn declined(
        &mut self,
        session: &SessionId,
        node: NodeId,
        candidates: &[NodeId],
    ) -> Option<(NodeId, Offer)> {
        let placed = self.sessions.get_mut(session).filter(|placed| placed.standby == Some(node))?;
        (placed.standby, placed.declines, placed.tries) = (None, placed.declines + 1, placed.tries + 1);
        let others = Vec::from_iter(candidates.iter().copied().filter(|&other| other != node));
        (placed.tries < MAX_TRIES).then(|| placed.ask(session, &others))?
    }

    /// The sessions whose standby is `node`.
    pub fn relying_on(&self, node: NodeId) -> Vec<SessionId> {
        let relying = self.sessions.iter().filter(|(_, placed)| placed.standby == Some(node));
        relying.map(|(session, _)| session.clone()).collect()
    }

    /// How many sessions it keeps track of.
    pub fn sessions(&self) -> usize {
        self.sessions.len()
    }

    /// Forgets the sessions that are no longer at home here.
    pub fn retain(&mut self, is_home: impl Fn(&SessionId) -> bool) {
        self.sessions.retain(|session, _| is_home(session));
    }
}

impl Placed {
    /// A standby stays for as long as it is a candidate, whoever joins or leaves.
    fn ask(&mut self, session: &SessionId, candidates: &[NodeId]) -> Option<(NodeId, Offer)> {
        let place = (session.slot().0 as usize + self.declines).checked_rem(candidates.len());
        self.standby = self.standby.filter(|it| candidates.contains(it)).or(place.map(|it| candidates[it]));
        Some((self.standby?, Offer { session: session.clone(), bytes: self.bytes, standby: true }))
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::Name;

    use super::super::fixtures::{MIB, id, node};
    use super::*;

    const EPOCH: Stamp = Stamp { generation: 1, index: 1 };

    fn told(placement: &mut Placement, holders: &[u64], candidates: &[u64]) -> Vec<(u64, bool)> {
        let [holders, candidates] =
            [holders, candidates].map(|it| Vec::from_iter(it.iter().copied().map(node)));
        let offers = placement.offer(&id("agent"), EPOCH, MIB, &holders, &candidates);
        offers.into_iter().map(|(node, offer)| (node.key.0, offer.standby)).collect()
    }

    #[test]
    fn the_former_home_becomes_the_standby_and_the_former_standby_is_relieved() {
        let mut placement = Placement::default();
        assert_eq!(told(&mut placement, &[2, 5], &[1, 2, 5]), [(2, true), (5, false)]);
        assert_eq!(told(&mut placement, &[2, 5], &[1, 2, 5]), [(2, true)]);
    }

    #[test]
    fn a_former_home_that_is_no_candidate_leaves_the_standby_where_it_was() {
        assert_eq!(told(&mut Placement::default(), &[2, 5], &[1, 5]), [(5, true), (2, false)]);
    }

    #[test]
    fn a_standby_stays_while_others_join_and_is_replaced_once_it_is_no_candidate() {
        let mut placement = Placement::default();
        for last in 1..9 {
            assert_eq!(told(&mut placement, &[], &Vec::from_iter(1..=last)), [(1, true)]);
        }
        assert_eq!(told(&mut placement, &[], &[2]), [(2, true), (1, false)]);
    }

    #[test]
    fn a_full_cluster_is_asked_only_a_few_times_for_each_append() {
        let (mut placement, candidates) = (Placement::default(), [1, 2, 3, 4, 5].map(node));
        let first = node(told(&mut placement, &[], &[1, 2, 3, 4, 5])[0].0);
        let next = |&last: &NodeId| Some(placement.declined(&id("agent"), last, &candidates)?.0);
        assert_eq!(std::iter::successors(Some(first), next).take(9).count(), MAX_TRIES as usize);
        assert_eq!(told(&mut placement, &[], &[1, 2, 3, 4, 5]).len(), 1);
    }

    #[test]
    fn candidates_are_in_other_racks_if_there_are_any_and_never_on_the_same_host() {
        let among = |places: &[(&str, Option<&str>)]| {
            let mut topology = Topology::default();
            for (key, &(host, rack)) in (0..).zip(places) {
                let (host, rack) = (Name::new(host).unwrap(), rack.map(|rack| Name::new(rack).unwrap()));
                let id = node(key);
                topology.learn_member(Member {
                    id,
                    rack,
                    ..Member::new(host, id.incarnation, String::new())
                });
            }
            Vec::from_iter(candidates(&topology, node(0)).iter().map(|it| it.key.0))
        };
        assert_eq!(among(&[("a", None), ("a", None), ("b", None), ("c", Some("x"))]), [2, 3]);
        assert_eq!(among(&[("a", Some("x")), ("b", Some("x")), ("c", Some("y"))]), [2]);
        assert_eq!(among(&[("a", Some("x")), ("a", Some("x")), ("b", Some("x"))]), [2]);
    }

    #[test]
    fn small_appends_are_offered_together_unless_a_larger_session_has_just_come() {
        let mut placement = Placement::default();
        let mut grew = |name, own_bytes| placement.grew(&id(name), EPOCH, MIB / 2, || own_bytes);
        assert_eq!([0; 3].map(|_| grew("new", MIB / 2)), [false, true, true]);
        assert!(grew("moved", 9 * MIB));
    }
}
