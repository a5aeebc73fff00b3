//! What a node's links and streams share, across threads.

use std::cmp::Ordering;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::RwLock;
use tensorkeel_core::engine::Partition;
use tensorkeel_core::{ClusterId, Incarnation, Member, NodeId, NodeKey, Protocol, Protocols};
use tokio::sync::{mpsc, oneshot};

use crate::packing::PackingRule;
use crate::rails::Rails;
use crate::{Packing, Rdma, Security};

/// This node's end of the network.
pub(crate) struct Endpoint {
    pub(crate) id: NodeId,
    pub(crate) address: String,
    pub(crate) cluster: ClusterId,
    pub(crate) protocols: Protocols,
    pub(crate) security: Option<Security>,
    pub(crate) rails: Rails,
    pub(crate) packing: PackingRule,
    pub(crate) rdma: Option<Arc<Rdma>>,
    /// On streams and relays.
    pub(crate) sent_bytes: AtomicU64,
    pub(crate) sent_link_bytes: AtomicU64,
    pub(crate) partition: RwLock<Partition>,
    addresses: RwLock<HashMap<NodeKey, Contact>>,
    /// The helper of each link that has one.
    relays: RwLock<HashMap<NodeId, NodeId>>,
    /// The links answer these, on the control thread.
    pub(crate) helper_requests: OnceLock<mpsc::UnboundedSender<HelperRequest>>,
}

type HelperRequest = (NodeId, oneshot::Sender<Option<NodeId>>);

/// A node's latest life, its address unless it has left the cluster, and the version to speak there.
type Contact = (Incarnation, Option<Arc<str>>, Protocol);

/// Where a process can be found.
pub(crate) enum Whereabouts {
    At(Arc<str>),
    /// An older life's address will not do: a refusal there would pass for this one's death.
    Unknown,
    /// A later life of its node has started, or it has left the cluster.
    Superseded,
}

impl Endpoint {
    pub(crate) fn new(
        member: &Member,
        cluster: ClusterId,
        security: Option<Security>,
        rails: Rails,
        (packing, processors): (Packing, usize),
        rdma: Option<Arc<Rdma>>,
    ) -> Self {
        Self {
            id: member.id,
            address: member.address.clone(),
            cluster,
            protocols: member.protocols.unwrap_or(Protocols::OURS),
            security,
            packing: PackingRule::new(
                packing,
                processors,
                rails.first().outbound.bytes_per_s(),
                rails.all().len(),
            ),
            rails,
            rdma,
            sent_bytes: AtomicU64::new(0),
            sent_link_bytes: AtomicU64::new(0),
            partition: RwLock::default(),
            addresses: RwLock::default(),
            relays: RwLock::default(),
            helper_requests: OnceLock::new(),
        }
    }

    /// Records an address and the version to speak there, unless a later life is known. Returns the life that this one supersedes.
    pub(crate) fn learn(&self, id: NodeId, address: &str, protocol: Protocol) -> Option<NodeId> {
        let mut addresses = self.addresses.write();
        let has_ended = |(known, address, _): &Contact| (*known, address.is_none()) > (id.incarnation, false);
        if addresses.get(&id.key).is_some_and(has_ended) {
            return None;
        }
        let (incarnation, ..) = addresses.insert(id.key, (id.incarnation, Some(address.into()), protocol))?;
        (incarnation < id.incarnation).then_some(NodeId { key: id.key, incarnation })
    }

    /// Forgets where the latest life of a node is, for good. Returns that life.
    pub(crate) fn remove(&self, key: NodeKey) -> Option<NodeId> {
        let mut addresses = self.addresses.write();
        let (incarnation, address, _) = addresses.get_mut(&key)?;
        address.take().map(|_| NodeId { key, incarnation: *incarnation })
    }

    pub(crate) fn locate(&self, id: NodeId) -> Whereabouts {
        let addresses = self.addresses.read();
        let Some((known, address, _)) = addresses.get(&id.key) else { return Whereabouts::Unknown };
        match known.cmp(&id.incarnation) {
            Ordering::Less => Whereabouts::Unknown,
            Ordering::Equal => address.clone().map_or(Whereabouts::Superseded, Whereabouts::At),
            Ordering::Greater => Whereabouts::Superseded,
        }
    }

    /// The version in which to talk with `peer`. Both ends come to the same one once they know its address.
    pub(crate) fn protocol_with(&self, peer: NodeId) -> Protocol {
        self.addresses.read().get(&peer.key).map_or(self.protocols.newest, |&(.., protocol)| protocol)
    }

    /// Whether `id` is the latest life of its node that is known here.
    pub(crate) fn is_current(&self, id: NodeId) -> bool {
        matches!(self.locate(id), Whereabouts::At(_))
    }

    /// The latest life of every other node that has an address.
    pub(crate) fn others(&self) -> Vec<NodeId> {
        let addresses = self.addresses.read();
        let present = addresses.iter().filter(|(_, (_, address, _))| address.is_some());
        let known = present.map(|(&key, &(incarnation, ..))| NodeId { key, incarnation });
        known.filter(|&id| id != self.id).collect()
    }

    /// The nearest others that are `fit`, after `node` and before it on the ring. It talks to those all the time.
    pub(crate) fn neighbours(&self, node: NodeId, fit: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let known = self.others();
        let others = || known.iter().copied().filter(|&id| id.key != node.key && fit(id));
        let distance = |id: &NodeId| id.key.0.wrapping_sub(node.key.0);
        others().min_by_key(distance).into_iter().chain(others().max_by_key(distance)).collect()
    }

    /// How many places this node comes after `node` on the ring.
    pub(crate) fn steps_from(&self, node: NodeId) -> usize {
        let distance = |id: NodeId| id.key.0.wrapping_sub(node.key.0);
        self.others().into_iter().filter(|&id| distance(id) < distance(self.id)).count()
    }

    /// A member that has lately reached `peer` without delay.
    pub(crate) async fn find_helper(&self, peer: NodeId) -> Option<NodeId> {
        let (reply, helper) = oneshot::channel();
        self.helper_requests.get()?.send((peer, reply)).ok()?;
        helper.await.ok()?
    }

    pub(crate) fn via(&self, peer: NodeId) -> Option<NodeId> {
        self.relays.read().get(&peer).copied()
    }

    pub(crate) fn set_via(&self, peer: NodeId, via: Option<NodeId>) {
        match via {
            Some(helper) => self.relays.write().insert(peer, helper),
            None => self.relays.write().remove(&peer),
        };
    }

    /// TCP needs both ways, so a loss in either is a cut.
    pub(crate) fn is_cut_from(&self, peer: NodeId) -> bool {
        self.is_mute_to(peer) || self.is_deaf_to(peer)
    }

    pub(crate) fn is_mute_to(&self, peer: NodeId) -> bool {
        self.partition.read().mute_to.contains(&peer.key)
    }

    pub(crate) fn is_deaf_to(&self, peer: NodeId) -> bool {
        self.partition.read().deaf_to.contains(&peer.key)
    }
}
