//! Links and streams between nodes that share a process, over real sockets.
//!
//! With `TENSORKEEL_TEST_RDMA` set, as it is in `make test-rdma`, every node has RDMA.

mod links;
mod rdma;
mod relays;
mod renewals;
mod security;
mod streams;
mod versions;

use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{ClusterId, Incarnation, Member, Name, NodeId};
use tensorkeel_transport::{Channel, Down, Links, Listener, Payloads, Rdma, Security, Streams};
use tensorkeel_trust::{Authority, Credentials, Role};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::LocalSet;
use tokio::time::timeout;

const CLUSTER: ClusterId = ClusterId(7);
const TIMEOUT: Duration = Duration::from_secs(60);

struct Node {
    member: Member,
    links: Rc<Links>,
    streams: Streams,
    rdma: Option<Arc<Rdma>>,
    events: UnboundedReceiver<Event>,
}

#[derive(Debug, PartialEq)]
enum Event {
    Message(NodeId, String),
    Down(NodeId, Down),
}

/// Starts nodes that have the same security.
struct Network(Option<Security>);

const OPEN: Network = Network(None);

impl Network {
    /// Members by the word of the authority in `dir`.
    fn secured(dir: &Path, payloads: Payloads) -> Self {
        Self(Some(Security::new(&issue(dir, Role::Node), payloads).unwrap()))
    }

    /// Two nodes that know each other's addresses.
    fn pair(&self) -> (Node, Node) {
        let (a, b) = (self.start("a"), self.start("b"));
        a.links.set_member(&b.member);
        b.links.set_member(&a.member);
        (a, b)
    }

    fn start(&self, name: &str) -> Node {
        self.start_in(CLUSTER, name, None)
    }

    fn start_in(&self, cluster: ClusterId, name: &str, link_bytes_per_s: Option<u64>) -> Node {
        self.start_as(cluster, name, link_bytes_per_s, None)
    }

    /// With `advertised`, the node tells those that it calls of another address than its own.
    fn start_as(
        &self,
        cluster: ClusterId,
        name: &str,
        link_bytes_per_s: Option<u64>,
        advertised: Option<String>,
    ) -> Node {
        // The variable runs these tests over verbs. Unset because that needs a device; `make test-rdma` sets
        // it in guests. Their devices are emulated, so no gain was measured: journal/rdma.md.
        let rdma = std::env::var_os("TENSORKEEL_TEST_RDMA").map(|_| Rdma::open(&[]).unwrap());
        self.start_with(cluster, name, link_bytes_per_s, advertised, rdma)
    }

    fn start_with(
        &self,
        cluster: ClusterId,
        name: &str,
        link_bytes_per_s: Option<u64>,
        advertised: Option<String>,
        rdma: Option<Arc<Rdma>>,
    ) -> Node {
        let listener = Listener::bind("127.0.0.1:0").unwrap().secured(self.0.clone()).rdma(rdma.clone());
        let member = member(name, listener.local_addr().unwrap());
        let told = Member { address: advertised.unwrap_or(member.address.clone()), ..member.clone() };
        Node { member, rdma, ..Node::start(listener, told, cluster, link_bytes_per_s) }
    }
}

impl Node {
    fn start(listener: Listener, member: Member, cluster: ClusterId, link_bytes_per_s: Option<u64>) -> Self {
        let transport = listener.start(&member, cluster, link_bytes_per_s).unwrap();
        let (messages, events) = unbounded_channel();
        let downs = messages.clone();
        let links = transport.links;
        links.subscribe(Channel::Policy, move |from, text| drop(messages.send(Event::Message(from, text))));
        links.on_down(move |peer, down| drop(downs.send(Event::Down(peer, down))));
        Node { member, links, streams: transport.streams, rdma: None, events }
    }

    fn id(&self) -> NodeId {
        self.member.id
    }

    fn say(&self, to: NodeId, text: &str) {
        self.links.send(to, Channel::Policy, &text);
    }

    async fn next(&mut self) -> Event {
        self.events.recv().await.unwrap()
    }

    async fn hears(&mut self, from: NodeId, text: &str) {
        assert_eq!(self.next().await, Event::Message(from, text.into()));
    }
}

fn member(name: &str, address: impl ToString) -> Member {
    let name = Name::new(name).unwrap();
    Member::new(name, Incarnation(1), address.to_string())
}

fn issue(authority: &Path, role: Role) -> Credentials {
    let dir = authority.join("issued");
    Authority::open(authority).unwrap().issue(role, Duration::from_secs(3600), &dir).unwrap();
    Credentials::load(&dir).unwrap()
}

/// Tells `story` without certificates, with them, and with payloads encrypted too.
fn on_every_network(story: impl AsyncFn(Network)) {
    let dir = tempfile::tempdir().unwrap();
    on_control_thread(story(OPEN));
    for payloads in [Payloads::Clear, Payloads::Encrypted] {
        on_control_thread(story(Network::secured(dir.path(), payloads)));
    }
}

fn on_control_thread<T>(story: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, async { timeout(TIMEOUT, story).await.expect("the story hung") })
}
