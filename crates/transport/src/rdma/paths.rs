//! Chooses the two ports that a stream's payloads go between, and remembers those that failed. It does no I/O.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::Ipv6Addr;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tensorkeel_core::NodeId;
use tensorkeel_verbs::Address;

/// A failed path is avoided for this long, and for twice as long after each further failure.
const MIN_BACKOFF: Duration = Duration::from_secs(5);
const MAX_BACKOFF: Duration = Duration::from_secs(320);
/// How soon a peer that had no path is asked again, which costs one round trip.
const OFFER_AGAIN: Duration = Duration::from_secs(2);
/// More than two hosts have. It bounds the work that a peer's list of ports can cause.
const MAX_RATES: usize = 8;

/// A port here and one of a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Path {
    ours: Ipv6Addr,
    theirs: Ipv6Addr,
}

impl Path {
    pub(crate) fn new(ours: &Address, theirs: &Address) -> Self {
        Self { ours: ours.gid, theirs: theirs.gid }
    }
}

/// What has gone wrong with the latest life of each peer.
#[derive(Default)]
pub(super) struct Paths {
    peers: HashMap<NodeId, Peer>,
    /// Takes streams through the paths in turn.
    chosen: usize,
}

#[derive(Default)]
struct Peer {
    is_tcp_only: bool,
    no_offer_until: Option<Instant>,
    /// Until when each is avoided, and how long that was.
    failed: HashMap<Path, (Instant, Duration)>,
    /// Why payloads last went over TCP, unless some have gone by RDMA since.
    reason: Option<String>,
}

/// Why a payload does not go by RDMA.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Setback {
    /// None ever will, in this life of the peer.
    Never,
    /// No connection can be made now.
    NoPath,
    /// This path did not carry it.
    Failed(Path),
}

impl Paths {
    /// Positions in `ours` and `theirs`, or why there are none.
    pub(super) fn choose(
        &mut self,
        now: Instant,
        peer: NodeId,
        ours: &[Address],
        theirs: &[Address],
    ) -> Result<(usize, usize), &'static str> {
        let mut wirings = wirings(ours, theirs);
        if wirings.iter().all(Vec::is_empty) {
            return Err("the two hosts have no active ports on one kind of network");
        }
        for pairs in &mut wirings {
            pairs.retain(|&(a, b)| !self.is_avoided(now, peer, Path::new(&ours[a], &theirs[b])));
        }
        // Streams take the pairs in turn, so each carries only as much as the slowest.
        let rate = |pairs: &Pairs| {
            let slowest = pairs.iter().map(|&(a, b)| ours[a].gbit.min(theirs[b].gbit)).min();
            slowest.map(|gbit| usize::from(gbit) * pairs.len())
        };
        let pairs = wirings.into_iter().min_by_key(|pairs| Reverse(rate(pairs))).unwrap_or_default();
        self.chosen += 1;
        let turn =
            self.chosen.checked_rem(pairs.len()).ok_or("every path between the two hosts has failed")?;
        Ok(pairs[turn])
    }

    pub(super) fn is_tcp_only(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.is_tcp_only)
    }

    pub(super) fn may_offer(&self, now: Instant, peer: NodeId) -> bool {
        let is_held_back =
            |peer: &Peer| peer.is_tcp_only || peer.no_offer_until.is_some_and(|until| now < until);
        !self.peers.get(&peer).is_some_and(is_held_back)
    }

    pub(super) fn is_avoided(&self, now: Instant, peer: NodeId, path: Path) -> bool {
        self.peers.get(&peer).and_then(|peer| peer.failed.get(&path)).is_some_and(|&(until, _)| now < until)
    }

    /// Returns whether it is news: the first reason since RDMA last worked, or a path's first failure.
    pub(super) fn record(&mut self, now: Instant, id: NodeId, setback: Setback, reason: &str) -> bool {
        self.peers.retain(|known, _| known.key != id.key || known.incarnation >= id.incarnation);
        let peer = self.peers.entry(id).or_default();
        let mut is_news = peer.reason.is_none();
        match setback {
            Setback::Never => peer.is_tcp_only = true,
            Setback::NoPath => peer.no_offer_until = Some(now + OFFER_AGAIN),
            Setback::Failed(path) => {
                is_news = !peer.failed.contains_key(&path);
                let (until, backoff) = peer.failed.entry(path).or_insert((now, MIN_BACKOFF / 2));
                // The streams that shared a path all fail together, which counts once.
                if *until <= now {
                    *backoff = MAX_BACKOFF.min(*backoff * 2);
                    *until = now + *backoff;
                }
            }
        }
        if is_news || peer.reason.is_none() {
            peer.reason = Some(reason.into());
        }
        is_news
    }

    pub(super) fn worked(&mut self, peer: NodeId, path: Path) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.failed.remove(&path);
            (peer.no_offer_until, peer.reason) = (None, None);
        }
    }

    /// The peers with which payloads last went over TCP, and why.
    pub(super) fn reasons(&self) -> Vec<(NodeId, String)> {
        self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.reason.clone()?))).collect()
    }
}

/// Positions of ports here and at a peer.
type Pairs = Vec<(usize, usize)>;

/// The sets of pairs to choose from, the surest first: ports that share a subnet, and then by a route those that
/// share none. Either comes once for each rate, without the ports that are slower.
fn wirings(ours: &[Address], theirs: &[Address]) -> Vec<Pairs> {
    let rates = BTreeSet::from_iter(ours.iter().chain(theirs).map(|port| port.gbit));
    let mut wirings = Vec::new();
    for is_routed in [false, true] {
        for &gbit in rates.iter().rev().take(MAX_RATES) {
            let eligible = |side: &[Address], other: &[Address]| {
                let fits = |port: &Address| {
                    port.gbit >= gbit && is_routed != other.iter().any(|it| port.is_beside(it))
                };
                Vec::from_iter(side.iter().copied().enumerate().filter(|(_, port)| fits(port)))
            };
            let reach =
                |a: &Address, b: &Address| if is_routed { a.network == b.network } else { a.is_beside(b) };
            wirings.push(pairs(&eligible(ours, theirs), &eligible(theirs, ours), reach));
        }
    }
    wirings
}

/// Within each group of ports that `reach` each other, pairs the first with the first and so on, until all are used.
///
/// On a fabric with one rail for each card, that is the wiring. Trying every pair would cost a timeout for each.
fn pairs(
    ours: &[(usize, Address)],
    theirs: &[(usize, Address)],
    reach: impl Fn(&Address, &Address) -> bool,
) -> Pairs {
    let mut pairs = Vec::new();
    for (index, port) in ours {
        let group = |side: &[(usize, Address)]| {
            Vec::from_iter(side.iter().filter(|(_, other)| reach(port, other)).map(|&(at, _)| at))
        };
        let (here, there) = (group(ours), group(theirs));
        if here.first() == Some(index) && !there.is_empty() {
            let count = here.len().max(there.len());
            pairs.extend(here.into_iter().cycle().zip(there.into_iter().cycle()).take(count));
        }
    }
    pairs
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tensorkeel_core::{Incarnation, NodeKey};
    use tensorkeel_verbs::Network;

    use super::*;

    const PEER: NodeId = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };

    fn roce(subnet: u8, host: u8) -> Address {
        let gid = Ipv4Addr::new(192, 0, subnet, host).to_ipv6_mapped();
        Address { network: Network::Roce4, gid, prefix_bits: 120, lid: 0, mtu: 5, gbit: 400, is_global: true }
    }

    fn infiniband(lid: u16) -> Address {
        let gid = Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, lid);
        Address {
            network: Network::InfiniBand,
            gid,
            prefix_bits: 64,
            lid,
            mtu: 5,
            gbit: 400,
            is_global: false,
        }
    }

    fn used(paths: &mut Paths, now: Instant, ours: &[Address], theirs: &[Address]) -> Vec<(usize, usize)> {
        BTreeSet::from_iter((0..20).flat_map(|_| paths.choose(now, PEER, ours, theirs))).into_iter().collect()
    }

    #[test]
    fn every_card_is_used_with_its_counterpart() {
        let used = |ours: &[_], theirs: &[_]| used(&mut Paths::default(), Instant::now(), ours, theirs);
        let rails = [roce(1, 1), roce(2, 1)];

        assert_eq!(used(&rails, &[roce(2, 2), roce(1, 2)]), [(0, 1), (1, 0)]);
        assert_eq!(
            used(&rails, &[roce(2, 2), roce(9, 2)]),
            [(1, 0)],
            "one subnet comes before an equal route"
        );
        assert_eq!(used(&rails, &[roce(8, 2), roce(9, 2)]), [(0, 0), (1, 1)]);
        assert_eq!(used(&[infiniband(1), infiniband(2)], &[roce(1, 2), infiniband(3)]), [(0, 1), (1, 1)]);
        assert_eq!(used(&rails, &[infiniband(3)]), []);
        assert_eq!(used(&[], &rails), []);
    }

    #[test]
    fn slow_cards_are_left_out_unless_they_add_to_the_rate() {
        let used = |ours: &[_], theirs: &[_]| used(&mut Paths::default(), Instant::now(), ours, theirs);
        let at = |gbit, lid| Address { gbit, ..infiniband(lid) };

        let (ours, theirs) = ([at(100, 1), at(400, 2), at(400, 3)], [at(400, 4), at(400, 5), at(100, 6)]);
        assert_eq!(used(&ours, &theirs), [(1, 0), (2, 1)]);
        let mixed = [at(400, 1), at(200, 2), at(200, 3)];
        assert_eq!(used(&mixed, &mixed), [(0, 0), (1, 1), (2, 2)]);
        assert_eq!(used(&[at(400, 1)], &[at(100, 2)]), [(0, 0)]);
    }

    #[test]
    fn routed_rails_and_a_shared_front_end_stand_in_for_each_other() {
        let (mut paths, now) = (Paths::default(), Instant::now());
        let (ours, theirs) = ([roce(0, 1), roce(1, 1), roce(2, 1)], [roce(0, 2), roce(8, 2), roce(9, 2)]);
        let mut after_failure_of = |port: usize| {
            paths.record(now, PEER, Setback::Failed(Path::new(&ours[port], &theirs[port])), "down");
            used(&mut paths, now, &ours, &theirs)
        };

        assert_eq!(used(&mut Paths::default(), now, &ours, &theirs), [(1, 1), (2, 2)]);
        assert_eq!(after_failure_of(1), [(0, 0)]);
        assert_eq!(after_failure_of(0), [(2, 2)]);
        assert_eq!(after_failure_of(2), []);
    }

    #[test]
    fn a_failed_path_is_avoided_for_longer_each_time_and_is_news_once() {
        let (mut paths, start) = (Paths::default(), Instant::now());
        let (ours, theirs) = ([roce(1, 1), roce(2, 1)], [roce(1, 2), roce(2, 2)]);
        let path = Path::new(&ours[0], &theirs[0]);
        let at = |seconds| start + Duration::from_secs(seconds);

        let news = [0, 1, 1].map(|seconds| paths.record(at(seconds), PEER, Setback::Failed(path), "down"));
        assert_eq!(news, [true, false, false]);
        assert_eq!(used(&mut paths, at(4), &ours, &theirs), [(1, 1)]);
        assert_eq!(used(&mut paths, at(5), &ours, &theirs), [(0, 0), (1, 1)]);

        assert!(!paths.record(at(5), PEER, Setback::Failed(path), "down"));
        assert_eq!([14, 15].map(|seconds| paths.is_avoided(at(seconds), PEER, path)), [true, false]);

        paths.worked(PEER, path);
        assert!(paths.reasons().is_empty() && !paths.is_avoided(at(6), PEER, path));
    }

    #[test]
    fn a_peer_without_rdma_is_tried_again_only_in_its_next_life() {
        let (mut paths, now, next) =
            (Paths::default(), Instant::now(), NodeId { incarnation: Incarnation(2), ..PEER });
        assert_eq!([(); 2].map(|()| paths.record(now, PEER, Setback::Never, "none")), [true, false]);
        assert!(paths.is_tcp_only(PEER) && !paths.may_offer(now + MAX_BACKOFF, PEER));
        assert!(paths.may_offer(now, next));

        paths.record(now, next, Setback::NoPath, "no port");
        assert_eq!([now, now + OFFER_AGAIN].map(|time| paths.may_offer(time, next)), [false, true]);
        assert_eq!(paths.reasons(), [(next, "no port".into())]);
    }
}
