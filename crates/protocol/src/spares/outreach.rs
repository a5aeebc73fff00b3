//! A home's offers: to whom, and when.

use std::collections::BTreeMap;

use tensorkeel_core::{NodeId, SessionId, Stamp};

use super::{MIN_STEP_BYTES, Offer};

/// How many nodes are asked in a row to be a standby. Each time that the session grows, the search goes on.
const MAX_TRIES: u32 = 8;

/// The offers that one node has made for the sessions that are at home there.
#[derive(Debug, Clone, Default)]
pub struct Outreach {
    sessions: BTreeMap<SessionId, Offered>,
}

#[derive(Debug, Clone, Default)]
struct Offered {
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
    /// Counts an append. Returns whether [`Outreach::offer`] is due.
    pub fn grew(&mut self, session: &SessionId, bytes: u64) -> bool {
        let offered = self.sessions.entry(session.clone()).or_default();
        offered.unoffered_bytes += bytes;
        offered.unoffered_bytes >= MIN_STEP_BYTES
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
        let offered = self.sessions.entry(session.clone()).or_default();
        let is_new_home = offered.epoch != epoch;
        if is_new_home {
            *offered = Offered {
                epoch,
                holders: holders.iter().copied().filter(|node| peers.contains(node)).collect(),
                ..Offered::default()
            };
        }
        (offered.bytes, offered.unoffered_bytes, offered.tries) = (bytes, 0, 0);
        let standby = offered.standby(session, peers);
        // One of the holders was the former home's standby, and must hear that it no longer is.
        let is_told =
            |node: &&NodeId| standby == Some(**node) || (is_new_home && offered.holders.contains(node));
        peers
            .iter()
            .filter(is_told)
            .map(|&node| (node, offered.offer(session, standby == Some(node))))
            .collect()
    }

    /// `node` has no memory to be the standby. It is relieved, and the next candidate is asked if that is worth it.
    pub fn declined(&mut self, session: &SessionId, node: NodeId, peers: &[NodeId]) -> Vec<(NodeId, Offer)> {
        let Some(offered) = self.sessions.get_mut(session) else {
            return vec![(node, Offered::default().offer(session, false))];
        };
        let mut offers = vec![(node, offered.offer(session, false))];
        if offered.standby(session, peers) == Some(node) {
            offered.declined += 1;
            offered.tries += 1;
            let next = offered.standby(session, peers).filter(|_| offered.tries < MAX_TRIES);
            offers.extend(next.map(|next| (next, offered.offer(session, true))));
        }
        offers
    }

    /// The sessions whose standby is `node`.
    pub fn relying_on(&self, node: NodeId, peers: &[NodeId]) -> Vec<SessionId> {
        let relies = |(session, offered): &(&SessionId, &Offered)| {
            offered.bytes > 0 && offered.standby(session, peers) == Some(node)
        };
        self.sessions.iter().filter(relies).map(|(session, _)| session.clone()).collect()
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

impl Offered {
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

    const BYTES: u64 = 100 << 20;
    const EPOCH: Stamp = Stamp { generation: 1, index: 1 };

    fn nodes(count: u64) -> Vec<NodeId> {
        (0..count).map(|key| NodeId { key: NodeKey(key), incarnation: Incarnation(1) }).collect()
    }

    fn session() -> SessionId {
        SessionId { name: Name::new("agent").unwrap(), namespace: Namespace::new("model").unwrap() }
    }

    #[test]
    fn the_former_home_becomes_the_standby_and_the_former_standby_is_relieved() {
        let (mut outreach, peers) = (Outreach::default(), nodes(7));
        let mut told = || {
            let offers = outreach.offer(&session(), EPOCH, BYTES, &[peers[2], peers[5]], &peers);
            offers.into_iter().map(|(node, offer)| (node.key.0, offer.standby)).collect::<Vec<_>>()
        };
        assert_eq!(told(), [(2, true), (5, false)]);
        assert_eq!(told(), [(2, true)]);
        assert_eq!(outreach.declined(&session(), peers[2], &peers)[1].0, peers[5]);
    }

    #[test]
    fn small_appends_are_offered_together() {
        let mut outreach = Outreach::default();
        assert_eq!([0; 3].map(|_| outreach.grew(&session(), MIN_STEP_BYTES / 2)), [false, true, true]);
    }
}
