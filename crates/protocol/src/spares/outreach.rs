//! A home's offers: to whom, and when.

use std::collections::BTreeMap;

use tensorkeel_core::{NodeId, SessionId, Stamp};

use super::{MIN_STEP_BYTES, Offer};

/// In a larger cluster a given node is too unlikely to get a session's next turn for a head to pay.
const MAX_PEERS_FOR_HEADS: usize = 15;
/// How many nodes are asked in a row to be a standby. Each time that the session grows, the search goes on.
const MAX_TRIES: u32 = 8;

/// The offers that one node has made for the sessions that are at home there.
#[derive(Debug, Clone)]
pub struct Outreach {
    quick_bytes: u64,
    wards: BTreeMap<SessionId, Ward>,
}

#[derive(Debug, Clone, Default)]
struct Ward {
    epoch: Stamp,
    bytes: u64,
    unoffered_bytes: u64,
    /// Former holders first, because they have most of it already.
    holders: Vec<NodeId>,
    /// How many nodes have declined, in all and since it last grew.
    declined: usize,
    tries: u32,
}

impl Outreach {
    /// No sessions yet. See [`super::quick_bytes`].
    pub fn new(quick_bytes: u64) -> Self {
        Self { quick_bytes, wards: BTreeMap::new() }
    }

    /// Counts an append. Returns whether [`Outreach::offer`] is due.
    pub fn grew(&mut self, session: &SessionId, bytes: u64) -> bool {
        let ward = self.wards.entry(session.clone()).or_default();
        ward.unoffered_bytes += bytes;
        ward.unoffered_bytes >= MIN_STEP_BYTES
    }

    /// The offers for a session of `bytes` in `epoch`. `holders` had copies when that began, best first.
    /// `peers` are the nodes on other hosts.
    pub fn offer(
        &mut self,
        session: &SessionId,
        epoch: Stamp,
        bytes: u64,
        holders: &[NodeId],
        peers: &[NodeId],
    ) -> Vec<(NodeId, Offer)> {
        let has_heads = self.has_heads(bytes, || peers.len());
        let ward = self.wards.entry(session.clone()).or_default();
        let is_new_home = ward.epoch != epoch;
        if is_new_home {
            *ward = Ward {
                epoch,
                holders: holders.iter().copied().filter(|node| peers.contains(node)).collect(),
                ..Ward::default()
            };
        }
        (ward.bytes, ward.unoffered_bytes, ward.tries) = (bytes, 0, 0);
        let standby = ward.standby(session, peers);
        // One of the holders was the former home's standby, and must hear that it no longer is.
        let is_told = |node: &&NodeId| {
            has_heads || standby == Some(**node) || (is_new_home && ward.holders.contains(node))
        };
        peers.iter().filter(is_told).map(|&node| (node, ward.offer(session, standby == Some(node)))).collect()
    }

    /// Whether a session of `bytes` is offered to all `peers`, so that each can get ready for its turn.
    pub fn has_heads(&self, bytes: u64, peers: impl FnOnce() -> usize) -> bool {
        bytes > self.quick_bytes && peers() <= MAX_PEERS_FOR_HEADS
    }

    /// `node` has no room to be the standby. It is relieved, and the next candidate is asked if that is worth it.
    pub fn declined(&mut self, session: &SessionId, node: NodeId, peers: &[NodeId]) -> Vec<(NodeId, Offer)> {
        let Some(ward) = self.wards.get_mut(session) else {
            return vec![(node, Ward::default().offer(session, false))];
        };
        let mut offers = vec![(node, ward.offer(session, false))];
        if ward.standby(session, peers) == Some(node) {
            ward.declined += 1;
            ward.tries += 1;
            let next = ward.standby(session, peers).filter(|_| ward.tries < MAX_TRIES);
            offers.extend(next.map(|next| (next, ward.offer(session, true))));
        }
        offers
    }

    /// The sessions whose standby is `node`.
    pub fn relying_on(&self, node: NodeId, peers: &[NodeId]) -> Vec<SessionId> {
        let relies = |(session, ward): &(&SessionId, &Ward)| {
            ward.bytes > 0 && ward.standby(session, peers) == Some(node)
        };
        self.wards.iter().filter(relies).map(|(session, _)| session.clone()).collect()
    }

    /// How many sessions it keeps track of.
    pub fn sessions(&self) -> usize {
        self.wards.len()
    }

    /// Forgets the sessions that are no longer at home here.
    pub fn retain(&mut self, is_home: impl Fn(&SessionId) -> bool) {
        self.wards.retain(|session, _| is_home(session));
    }
}

impl Ward {
    fn standby(&self, session: &SessionId, peers: &[NodeId]) -> Option<NodeId> {
        let by_name = || peers.get((session.slot().0 as usize + self.declined).checked_rem(peers.len())?);
        self.holders.get(self.declined).filter(|holder| peers.contains(holder)).or_else(by_name).copied()
    }

    fn offer(&self, session: &SessionId, standby: bool) -> Offer {
        Offer { session: session.clone(), bytes: self.bytes, standby }
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, Name, Namespace, NodeKey};

    use super::*;

    const QUICK: u64 = 100 << 20;
    const EPOCH: Stamp = Stamp { generation: 1, index: 1 };

    fn nodes(count: u64) -> Vec<NodeId> {
        (0..count).map(|key| NodeId { key: NodeKey(key), incarnation: Incarnation(1) }).collect()
    }

    fn session() -> SessionId {
        SessionId { name: Name::new("agent").unwrap(), namespace: Namespace::new("model").unwrap() }
    }

    #[test]
    fn the_former_home_becomes_the_standby_and_the_former_standby_is_relieved() {
        let (mut outreach, peers) = (Outreach::new(QUICK), nodes(7));
        let mut told = || {
            let offers = outreach.offer(&session(), EPOCH, QUICK, &[peers[2], peers[5]], &peers);
            offers.into_iter().map(|(node, offer)| (node.key.0, offer.standby)).collect::<Vec<_>>()
        };
        assert_eq!(told(), [(2, true), (5, false)]);
        assert_eq!(told(), [(2, true)]);
        assert_eq!(outreach.declined(&session(), peers[2], &peers)[1].0, peers[5]);
    }

    #[test]
    fn a_large_session_is_offered_to_everybody_only_in_a_small_cluster() {
        let offers =
            |peers| Outreach::new(QUICK).offer(&session(), EPOCH, 2 * QUICK, &[], &nodes(peers)).len();
        assert_eq!([offers(0), offers(7), offers(399)], [0, 7, 1]);
    }

    #[test]
    fn small_appends_are_offered_together() {
        let mut outreach = Outreach::new(QUICK);
        assert_eq!([0; 3].map(|_| outreach.grew(&session(), MIN_STEP_BYTES / 2)), [false, true, true]);
    }
}
