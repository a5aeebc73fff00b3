//! Control links: small messages between any two nodes, on the control thread.
//!
//! Messages from one node to another arrive in order and at most once. Any may be lost, but then the
//! link is reported [`Down`] before a later one is delivered. A link is dialled by whoever sends first
//! and is then used both ways. If both dial at once, each sends on its own connection until either
//! breaks, so no message ever has to change connections.
//!
//! An idle link has no buffer and no timer. Finding out that a peer has gone quiet is up to the caller.
//! So the end that gives a link up dials again until the other knows, which would otherwise never learn what it has missed.
//! A link that the network will not carry goes through a third member: see `routes` and `helpers`.
//! With TLS, a busy node makes its links ahead of need: see `mesh`.

mod backoff;
mod connection;
mod helpers;
mod mesh;
mod peer;
mod rejections;
mod routes;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::Partition;
use tensorkeel_core::frame::{self, FrameError};
use tensorkeel_core::{Member, NodeId, NodeKey, Protocol};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::{spawn_local, yield_now};
use tracing::{debug, error, warn};

use self::connection::Connection;
use self::peer::Peer;
use self::rejections::Rejection;
use self::routes::Routes;
use crate::counts::SentMessages;
use crate::endpoint::Endpoint;
use crate::handshake::{self, Serial};
use crate::relay::Path;
use crate::tls::{Handshakes, Tls};

/// The longest message. It is also how much may wait for one peer before its link is reset.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;
/// A link that has had the control thread for this long lets all others go first. One message is never cut short.
const TIME_SLICE: Duration = Duration::from_millis(2);
const READ_BUFFER_BYTES: usize = 64 << 10;

/// This node's links to all the others.
pub struct Links {
    this: Weak<Self>,
    endpoint: Arc<Endpoint>,
    peers: RefCell<HashMap<NodeId, Rc<Peer>>>,
    subscribers: RefCell<Vec<(Channel, Subscriber)>>,
    down_listeners: RefCell<Vec<DownListener>>,
    is_written_off: OnceCell<Box<dyn Fn(NodeId) -> bool>>,
    last_serial: Cell<Serial>,
    reads: Cell<u32>,
    sent_messages: SentMessages,
    routes: Routes,
    rejections: RefCell<HashMap<NodeId, Rejection>>,
    /// Shared by all connections. Each keeps only what it has of an unfinished frame.
    read_buffer: RefCell<Box<[MaybeUninit<u8>]>>,
    /// Callbacks never run inside a caller's call, so these two wait for a task of their own.
    downs: RefCell<VecDeque<(NodeId, Down)>>,
    to_self: RefCell<Vec<u8>>,
    deferred: Notify,
    address_learned: Notify,
    peer_added: Notify,
    /// Shared by all the handshakes on the control thread.
    pub(crate) handshakes: Handshakes,
}

type Subscriber = Rc<dyn Fn(NodeId, Protocol, &[u8]) -> Result<(), FrameError>>;
type DownListener = Rc<dyn Fn(NodeId, Down)>;

/// The subsystem that a message is for. Each has its own type of message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// Shards' logs, leases and handovers, and requests to their owners.
    Directory,
    /// Who has which chunks.
    Fetch,
    /// Who takes which weights from whom.
    Weights,
    /// Saves and repairs of weights.
    Saves,
    /// Blocks that are found by their keys.
    Prefixes,
    /// Load reports and proposals.
    Policy,
    /// Sessions that change their home.
    Moves,
    /// Who has which fragments on disk.
    Fragments,
    /// What the directory still lists of those.
    Marks,
    /// Fragments to keep that are too small to be worth a stream.
    SmallWrites,
    /// Offers of spare copies.
    Spares,
    /// Requests to take over a shard or a session.
    Orders,
    /// Which conversations overloaded nodes serve.
    Cutoffs,
    /// Questions on behalf of an operator who is looking.
    Inspect,
    /// Declaring replicas of weights on other nodes.
    Rollouts,
    /// Which versions of a model a node uses.
    WeightsInUse,
    /// The parts that several writers have of one version.
    Writers,
    /// Which nodes wait for a version that is not saved yet.
    Audience,
    /// What a publisher tells those nodes.
    Previews,
    /// Operators' questions about the whole cluster.
    Operator,
    /// The links' own questions to their helpers.
    Probe,
    /// How much room a node has for others' sessions.
    Survey,
    /// Whether a node stays while others stop.
    Shutdown,
    /// The keys and versions in chunks that are not fetched.
    Manifests,
    /// Which chains still exist.
    Chains,
    /// What a node lists for a session whose shard is down.
    Lists,
    /// What is left of idle records.
    Idle,
    /// Which of some chunks a node has.
    Possession,
    /// Whether a member without shards still runs.
    Pings,
    /// Chains that a drop or a free has removed.
    Farewells,
    /// What a replica has applied of a session whose shard does not answer.
    Records,
    /// Requests to note etcd's latest write on disk.
    Witnesses,
    /// Whether a member should stay one.
    Expiry,
    /// Complaints about a slow host, and the probes that examine it.
    Health,
    /// What tenants hold, and their erasure.
    Tenants,
    /// What nodes want of tenants' quotas.
    Shares,
    /// Moves of aliases, and their confirmation without etcd.
    Jury,
    /// Owners that have fallen silent, and have not been replaced.
    Outages,
}

/// Why messages to or from a peer may have been lost. The next send dials again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Down {
    /// The process is gone: its address refused, or somebody else answered, or its node has restarted.
    Refused,
    /// The link broke, overflowed or could not be made. The peer may well be alive.
    Reset,
}

impl Links {
    pub(crate) fn start(endpoint: Arc<Endpoint>) -> Rc<Self> {
        let links = Rc::new_cyclic(|this| Self {
            this: this.clone(),
            endpoint,
            sent_messages: SentMessages::default(),
            peers: RefCell::default(),
            subscribers: RefCell::default(),
            down_listeners: RefCell::default(),
            is_written_off: OnceCell::new(),
            last_serial: Cell::default(),
            reads: Cell::default(),
            routes: Routes::default(),
            rejections: RefCell::default(),
            read_buffer: RefCell::new(Box::new_uninit_slice(READ_BUFFER_BYTES)),
            downs: RefCell::default(),
            to_self: RefCell::default(),
            deferred: Notify::new(),
            address_learned: Notify::new(),
            peer_added: Notify::new(),
            handshakes: Handshakes::default(),
        });
        spawn_local(links.clone().run_deferred());
        spawn_local(links.clone().sweep());
        links.start_helping();
        links
    }

    /// This node.
    pub fn id(&self) -> NodeId {
        self.endpoint.id
    }

    /// Queues `message`. All that is queued for a peer before the thread turns to its link leaves in one write.
    pub fn send(&self, to: NodeId, channel: Channel, message: &impl Serialize) {
        if to == self.id() {
            self.protocol_with(to).encode(&(channel, message), &mut self.to_self.borrow_mut());
            return self.deferred.notify_one();
        }
        self.sent_messages.count(channel, message);
        let peer = self.peer(to);
        self.watch_route(&peer);
        self.enqueue(&peer, channel, message);
    }

    /// The same for the answer to another node that keeps asking. That one looks after the way, which spares this one a timer.
    pub fn echo(&self, to: NodeId, channel: Channel, message: &impl Serialize) {
        self.sent_messages.count(channel, message);
        self.enqueue(&self.peer(to), channel, message);
    }

    /// Resets the links that have carried nothing since the last call, unless their peers are `kept`.
    pub fn close_idle(&self, is_kept: impl Fn(NodeId) -> bool) {
        for peer in self.peers.borrow().values() {
            if !peer.is_used.take() && (peer.can_send() || peer.can_receive()) && !is_kept(peer.id) {
                self.close(peer, Down::Reset);
            }
        }
    }

    fn enqueue(&self, peer: &Rc<Peer>, channel: Channel, message: &impl Serialize) {
        let to = peer.id;
        peer.is_used.set(true);
        if peer.route.via().is_none() && self.endpoint.is_mute_to(to) {
            return peer.lost_outbound.set(true);
        }
        if peer.queued_bytes() > MAX_MESSAGE_BYTES {
            warn!(peer = ?to, "reset a link whose peer does not keep up");
            self.note_half_open(peer);
            return self.close(peer, Down::Reset);
        }
        let len = peer.enqueue(|queue| peer.protocol.get().encode(&(channel, message), queue));
        if len - frame::HEADER_BYTES > MAX_MESSAGE_BYTES {
            error!(peer = ?to, ?channel, len, "reset a link instead of sending an oversized message");
            self.close(peer, Down::Reset);
        } else if !peer.can_send() {
            Connection::dial(self.rc(), peer.clone(), self.next_serial(), None);
        }
    }

    /// Has `handler` called with each message on `channel`. A message that is not an `M` resets its link.
    pub fn subscribe<M: DeserializeOwned>(&self, channel: Channel, handler: impl Fn(NodeId, M) + 'static) {
        let mut subscribers = self.subscribers.borrow_mut();
        assert!(subscribers.iter().all(|(taken, _)| *taken != channel), "{channel:?} has a subscriber");
        let decode = move |from, protocol: Protocol, body: &[u8]| {
            protocol.decode(body).map(|message| handler(from, message))
        };
        subscribers.push((channel, Rc::new(decode)));
    }

    /// Has `listener` called whenever a link goes down, and after each failed attempt to make one.
    pub fn on_down(&self, listener: impl Fn(NodeId, Down) + 'static) {
        self.down_listeners.borrow_mut().push(Rc::new(listener));
    }

    /// Says where a peer listens, for streams too. Messages to a peer wait a few seconds for this.
    pub fn set_member(&self, member: &Member) {
        let ours = self.endpoint.protocols;
        // With no version in common, the peer's refusal says so.
        let agreed = member.protocols.and_then(|theirs| ours.agree(theirs));
        self.learn(member.id, &member.address, agreed.unwrap_or(ours.newest));
    }

    /// Ends all traffic with the present life of a node that has left the cluster. A later life is welcome.
    pub fn remove_member(&self, node: NodeKey) {
        self.part_with(self.endpoint.remove(node));
    }

    /// The version in which this node talks with `peer`. Send it no kind of message that is newer.
    pub fn protocol_with(&self, peer: NodeId) -> Protocol {
        self.endpoint.protocol_with(peer)
    }

    /// Replaces the injected partition, for streams too. Links that lost something are reset as it lifts.
    pub fn set_partition(&self, partition: Partition) {
        *self.endpoint.partition.write() = partition;
        let peers: Vec<_> = self.peers.borrow().values().cloned().collect();
        for peer in peers {
            if peer.route.via().is_some_and(|helper| self.endpoint.is_cut_from(helper)) {
                self.reset(&peer);
                self.set_via(&peer, None);
            }
            let outbound = !self.endpoint.is_mute_to(peer.id) && peer.lost_outbound.take();
            let inbound = !self.endpoint.is_deaf_to(peer.id) && peer.lost_inbound.take();
            if outbound || inbound {
                peer.hang_up();
                self.report(peer.id, Down::Reset);
            }
        }
    }

    /// How many messages this node has sent to others.
    pub fn sent_messages(&self) -> &SentMessages {
        &self.sent_messages
    }

    /// All the bytes that this node has sent, on links and on streams.
    pub fn sent_bytes(&self) -> u64 {
        self.streamed_bytes() + self.endpoint.sent_link_bytes.load(Ordering::Relaxed)
    }

    /// Those on streams, which carry the payloads.
    pub fn streamed_bytes(&self) -> u64 {
        self.endpoint.sent_bytes.load(Ordering::Relaxed)
    }

    /// All the payload that has gone before background traffic, both ways. It is zero without a cap.
    pub fn turn_bytes(&self) -> u64 {
        self.endpoint.rails.all().iter().map(|it| it.outbound.turn_bytes() + it.inbound.turn_bytes()).sum()
    }

    /// The cap on this node's traffic over all its rails, each way.
    pub fn bytes_per_s(&self) -> Option<u64> {
        Some(self.endpoint.rails.first().outbound.bytes_per_s()?.saturating_mul(self.rails() as u64))
    }

    /// How many network cards this node uses.
    pub fn rails(&self) -> usize {
        self.endpoint.rails.all().len()
    }

    /// A number that changes whenever anything arrives on the link with `peer`, even part of a message.
    pub fn pulse(&self, peer: NodeId) -> u32 {
        self.peers.borrow().get(&peer).map_or(0, |peer| peer.pulse.get())
    }

    /// A number that goes on changing while a long message arrives from `peer`. All its later ones wait behind that.
    pub fn partial_pulse(&self, peer: NodeId) -> u32 {
        self.peers.borrow().get(&peer).map_or(0, |peer| peer.partial_pulse.get())
    }

    fn part_with(&self, ended: Option<NodeId>) {
        if let Some(peer) = ended.and_then(|old| self.peers.borrow_mut().remove(&old)) {
            peer.hang_up();
            self.clear_rejection(peer.id);
            self.report(peer.id, Down::Refused);
        }
    }

    pub(crate) fn learn(&self, id: NodeId, address: &str, protocol: Protocol) {
        self.part_with(self.endpoint.learn(id, address, protocol));
        let peer = self.peers.borrow().get(&id).cloned();
        // What was queued before its version was known may be unreadable there.
        if let Some(peer) = peer.filter(|peer| peer.protocol.replace(protocol) != protocol && peer.can_send())
        {
            self.close(&peer, Down::Reset);
        }
        self.address_learned.notify_waiters();
    }

    pub(crate) fn wake_connections(&self) {
        self.peers.borrow().values().for_each(|peer| peer.wake());
    }

    /// Takes over a connection that `from` dialled, perhaps `via` a helper.
    pub(crate) fn accept(
        &self,
        from: NodeId,
        via: Option<NodeId>,
        serial: Serial,
        socket: TcpStream,
        tls: Option<Box<Tls>>,
    ) {
        let peer = self.peer(from);
        self.clear_rejection(from);
        if peer.has_moved_past(serial) || via.is_some_and(|helper| self.endpoint.is_cut_from(helper)) {
            return;
        }
        if via.is_some() && (peer.can_receive() || peer.lost_inbound.get() || peer.lost_outbound.get()) {
            self.reset(&peer);
        }
        // The peer has given up the connection that it sent on before, though its end has yet to arrive.
        if peer.can_receive() {
            self.close(&peer, Down::Reset);
        }
        peer.start_receiving(serial);
        let answer = (!peer.can_send()).then(|| self.next_serial());
        Connection::answer(
            self.rc(),
            peer,
            Path { socket, via },
            tls,
            handshake::encode_answer(&Ok(answer)),
            answer.is_some(),
        );
    }

    /// Ends the link with `peer`. A node that is deaf to the peer would not learn of it yet.
    fn close(&self, peer: &Peer, down: Down) {
        peer.hang_up();
        if peer.route.via().is_none() && self.endpoint.is_deaf_to(peer.id) {
            peer.lost_inbound.set(true);
        } else {
            self.report(peer.id, down);
        }
    }

    fn report(&self, peer: NodeId, down: Down) {
        self.downs.borrow_mut().push_back((peer, down));
        self.deferred.notify_one();
    }

    fn announce_downs(&self) {
        let next = || self.downs.borrow_mut().pop_front();
        while let Some((peer, down)) = next() {
            let listeners = self.down_listeners.borrow().clone();
            listeners.iter().for_each(|listener| listener(peer, down));
        }
    }

    /// Hands a frame's body to its subscriber.
    fn deliver(&self, from: NodeId, protocol: Protocol, body: &[u8]) -> Result<(), FrameError> {
        let (channel, message) = body.split_at(body.len().min(1));
        let channel: Channel = frame::decode(channel)?;
        let subscriber = self.subscribers.borrow().iter().find(|(taken, _)| *taken == channel).cloned();
        match subscriber {
            Some((_, subscriber)) => subscriber(from, protocol, message)?,
            None => debug!(?from, ?channel, "dropped a message that has no subscriber"),
        }
        Ok(())
    }

    async fn run_deferred(self: Rc<Self>) {
        loop {
            self.deferred.notified().await;
            self.announce_downs();
            let frames = self.to_self.take();
            let (mut rest, mut slice_end) = (&frames[..], Instant::now() + TIME_SLICE);
            while let Ok(Some(body)) = frame::peek(rest, usize::MAX) {
                self.deliver(self.id(), self.protocol_with(self.id()), body)
                    .expect("a node understands its own messages");
                rest = &rest[frame::HEADER_BYTES + body.len()..];
                if Instant::now() >= slice_end {
                    yield_now().await;
                    slice_end = Instant::now() + TIME_SLICE;
                }
            }
        }
    }

    fn peer(&self, id: NodeId) -> Rc<Peer> {
        let add = || {
            self.peer_added.notify_one();
            Rc::new(Peer::new(id, self.protocol_with(id)))
        };
        self.peers.borrow_mut().entry(id).or_insert_with(add).clone()
    }

    fn next_serial(&self) -> Serial {
        self.last_serial.update(|last| Serial(last.0 + 1));
        self.last_serial.get()
    }

    fn rc(&self) -> Rc<Self> {
        self.this.upgrade().expect("links live in an Rc")
    }
}
