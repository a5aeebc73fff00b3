//! A host's network cards. Each is a *rail*, with an address and a rate of its own.
//!
//! The first carries the control links, and is the one in the node's record. A callee names its others in its answer to
//! each stream. Rails pair up by their places in the two nodes' lists, since those of one place usually share a switch.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_core::{NodeId, NodeKey};
use tensorkeel_shaper::Shaper;

/// The most rails that a node has, counting the first. The others' addresses fit in a handshake.
pub const MAX_RAILS: usize = 16;
/// How long a peer's rail is left alone after a call on it has failed.
const REST: Duration = Duration::from_secs(30);

/// This node's rails, and what it knows of its peers'.
pub(crate) struct Rails {
    own: Vec<Arc<Rail>>,
    /// Those of all but the first.
    pub(crate) addresses: Vec<SocketAddr>,
    peers: Mutex<HashMap<NodeKey, (NodeId, Vec<FarEnd>)>>,
    /// When a stream with each peer last stalled on the first rail.
    stalled: Mutex<HashMap<NodeKey, (NodeId, Instant)>>,
}

pub(crate) struct Rail {
    pub(crate) place: usize,
    pub(crate) outbound: Shaper,
    pub(crate) inbound: Shaper,
    tenants: AtomicUsize,
}

/// Counts as a stream in use on a rail, for as long as it lives.
pub(crate) struct Tenancy(pub(crate) Arc<Rail>);

/// From which address to call which, on a rail that is not the first.
pub(crate) type Ends = (IpAddr, SocketAddr);

struct FarEnd {
    address: SocketAddr,
    failed_at: Option<Instant>,
}

impl Rails {
    pub(crate) fn new(addresses: Vec<SocketAddr>, bytes_per_s: Option<NonZeroU64>) -> Self {
        let rail = |place| {
            let (outbound, inbound) = (Shaper::new(bytes_per_s), Shaper::new(bytes_per_s));
            Arc::new(Rail { place, outbound, inbound, tenants: AtomicUsize::new(0) })
        };
        Self {
            own: (0..=addresses.len()).map(rail).collect(),
            addresses,
            peers: Mutex::default(),
            stalled: Mutex::default(),
        }
    }

    pub(crate) fn all(&self) -> &[Arc<Rail>] {
        &self.own
    }

    pub(crate) fn first(&self) -> &Arc<Rail> {
        &self.own[0]
    }

    /// `peer` has these rails besides its first.
    pub(crate) fn learn(&self, peer: NodeId, addresses: Vec<SocketAddr>) {
        let mut peers = self.peers.lock();
        if !self.addresses.is_empty() && peers.get(&peer.key).is_none_or(|(known, _)| *known < peer) {
            let ends = addresses.into_iter().map(|address| FarEnd { address, failed_at: None });
            peers.insert(peer.key, (peer, ends.take(self.addresses.len()).collect()));
        }
    }

    /// The least used of the rails that lead to `peer`. Of equals, the first comes last, since it has the control links.
    pub(crate) fn choose(&self, now: Instant, peer: NodeId) -> (Tenancy, Option<Ends>) {
        let peers = self.peers.lock();
        let far = peers.get(&peer.key).filter(|(known, _)| *known == peer).into_iter().flat_map(|(_, it)| it);
        let pairs = self.own[1..].iter().zip(&self.addresses).zip(far);
        let usable = pairs.filter(|(_, far)| far.failed_at.is_none_or(|at| at + REST <= now));
        let ways = usable.map(|((rail, near), far)| (rail, Some((near.ip(), far.address))));
        let least_used =
            ways.chain([(self.first(), None)]).min_by_key(|(rail, _)| rail.tenants.load(Ordering::Relaxed));
        let (rail, ends) = least_used.expect("the first rail leads to every peer");
        (Tenancy::on(rail), ends)
    }

    /// A call to `peer` at this address has failed.
    pub(crate) fn rest(&self, now: Instant, peer: NodeId, address: SocketAddr) {
        let mut peers = self.peers.lock();
        let ends = peers.get_mut(&peer.key).into_iter().flat_map(|(_, ends)| ends);
        ends.filter(|end| end.address == address).for_each(|end| end.failed_at = Some(now));
    }

    /// A direct stream with `peer` on `rail` has stopped getting through.
    pub(crate) fn note_stall(&self, now: Instant, peer: NodeId, rail: &Rail) {
        let Some(index) = rail.place.checked_sub(1) else {
            self.stalled.lock().insert(peer.key, (peer, now));
            return;
        };
        if let Some(end) = self.peers.lock().get_mut(&peer.key).and_then(|(_, ends)| ends.get_mut(index)) {
            end.failed_at = Some(now);
        }
    }

    /// Whether that has lately happened on the first rail.
    pub(crate) fn has_first_stalled(&self, now: Instant, peer: NodeId) -> bool {
        self.stalled.lock().get(&peer.key).is_some_and(|&(known, at)| known == peer && now < at + REST)
    }
}

impl Tenancy {
    pub(crate) fn on(rail: &Arc<Rail>) -> Self {
        rail.tenants.fetch_add(1, Ordering::Relaxed);
        Self(rail.clone())
    }
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        self.0.tenants.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::Incarnation;

    use super::*;

    #[test]
    fn streams_spread_over_the_rails_that_both_nodes_have_and_that_work() {
        let (at, now) = (|port| SocketAddr::from(([127, 0, 0, 1], port)), Instant::now());
        let life = |number| NodeId { key: NodeKey(1), incarnation: Incarnation(number) };
        let rails = Rails::new(vec![at(1), at(2), at(3)], None);
        let places = |now, peer| [(); 4].map(|()| rails.choose(now, peer).0).each_ref().map(|it| it.0.place);
        assert_eq!(places(now, life(1)), [0; 4]);

        rails.learn(life(1), vec![at(11), at(12)]);
        assert_eq!(places(now, life(1)), [1, 2, 0, 1]);

        rails.rest(now, life(1), at(11));
        rails.learn(life(1), vec![at(11), at(12)]);
        assert_eq!([places(now, life(1)), places(now + REST, life(1))], [[2, 0, 2, 0], [1, 2, 0, 1]]);
        assert_eq!(places(now, life(2)), [0; 4]);
    }
}
