//! The listening port, and the start of everything else.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroU64;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tensorkeel_core::{ClusterId, Member, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::endpoint::Endpoint;
use crate::handshake::{self, Answer, Hello, Purpose, Refusal};
use crate::handshake_queue::{HandshakeQueue, Seat};
use crate::rails::{Rail, Rails};
use crate::relay::Helper;
use crate::tls::Tls;
use crate::{Links, Packing, Rdma, Security, Streams, descriptors, socket};

/// Every peer may call at once. The kernel lowers this to its own limit.
const BACKLOG: i32 = 8192;
const HELLO_TIMEOUT: Duration = Duration::from_secs(30);
/// How much a refused caller may still send before it is cut off.
const MAX_IGNORED_BYTES: u64 = 1 << 20;
/// Accepting fails when descriptors run out, which a retry at once would not cure.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A bound port. A node binds before it joins, because its address is part of its record.
pub struct Listener {
    socket: std::net::TcpListener,
    /// Those of the rails after the first.
    rails: Vec<std::net::TcpListener>,
    security: Option<Security>,
    packing: (Packing, usize),
    rdma: Option<Arc<Rdma>>,
    streams_only: bool,
}

/// A node's running transport. It stops with the `LocalSet` that it was started in.
#[derive(Clone)]
pub struct Transport {
    /// For small messages, on the control thread.
    pub links: Rc<Links>,
    /// For payloads, on any other.
    pub streams: Streams,
}

/// The port at which a caller has come in.
#[derive(Clone)]
struct Door {
    rail: Arc<Rail>,
    streams_only: bool,
}

impl Listener {
    /// Binds `address`, whose port may be 0, and makes room for many open files in this process.
    pub fn bind(address: impl ToSocketAddrs) -> io::Result<Self> {
        let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = socket::open(address)?;
        descriptors::make_room(&socket);
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket: socket.into(),
            rails: Vec::new(),
            security: None,
            packing: (Packing::default(), 1),
            rdma: None,
            streams_only: false,
        })
    }

    /// Also listens for streams at `address`, which is that of another network card. It may be called
    /// for fewer than [`MAX_RAILS`](crate::MAX_RAILS).
    pub fn add_rail(&mut self, address: SocketAddr) -> io::Result<()> {
        Self::bind(address).map(|rail| self.rails.push(rail.socket))
    }

    /// With `security`, the transport talks only to those who prove that they are members.
    pub fn secured(self, security: Option<Security>) -> Self {
        Self { security, ..self }
    }

    /// Sets when payloads are sent packed, by a node whose transfers may keep so many `processors` busy.
    pub fn packing(self, packing: Packing, processors: usize) -> Self {
        Self { packing: (packing, processors), ..self }
    }

    /// With `rdma`, payloads go by it to and from the peers that have it too.
    pub fn rdma(self, rdma: Option<Arc<Rdma>>) -> Self {
        Self { rdma, ..self }
    }

    /// Refuses links and relays, so that no caller can make this process connect anywhere.
    pub fn streams_only(self) -> Self {
        Self { streams_only: true, ..self }
    }

    /// Hangs up on every caller, who can then tell this process from one that is paused. It returns only to fail.
    pub async fn turn_callers_away(&self) -> io::Result<()> {
        let listener = TcpListener::from_std(self.socket.try_clone()?)?;
        loop {
            listener.accept().await?;
        }
    }

    /// The address that was bound.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Starts to answer as `member`. Call it inside a `LocalSet`, and subscribe before the next `await`.
    ///
    /// `link_bytes_per_s` caps the traffic of each rail, each way.
    pub fn start(
        self,
        member: &Member,
        cluster: ClusterId,
        link_bytes_per_s: Option<u64>,
    ) -> io::Result<Transport> {
        let addresses =
            self.rails.iter().map(std::net::TcpListener::local_addr).collect::<io::Result<_>>()?;
        let endpoint = Arc::new(Endpoint::new(
            member,
            cluster,
            self.security,
            Rails::new(addresses, link_bytes_per_s.and_then(NonZeroU64::new)),
            self.packing,
            self.rdma,
        ));
        let transport =
            Transport { links: Links::start(endpoint.clone()), streams: Streams::new(endpoint.clone()) };
        transport.links.set_member(member);
        if let Some(security) = &endpoint.security {
            spawn_local(end_withdrawn(security.reviews(), transport.clone()));
        }
        for (socket, rail) in [self.socket].into_iter().chain(self.rails).zip(endpoint.rails.all()) {
            let door = Door { rail: rail.clone(), streams_only: self.streams_only || rail.place > 0 };
            spawn_local(accept(TcpListener::from_std(socket)?, endpoint.clone(), transport.clone(), door));
        }
        Ok(transport)
    }
}

/// A connection in use notices a withdrawn admission by itself. This is for the idle ones.
async fn end_withdrawn(mut reviews: watch::Receiver<()>, transport: Transport) {
    while reviews.changed().await.is_ok() {
        transport.links.wake_connections();
        transport.streams.end_withdrawn();
    }
}

async fn accept(listener: TcpListener, endpoint: Arc<Endpoint>, transport: Transport, door: Door) {
    let (handshake_queue, helper) =
        (Rc::new(HandshakeQueue::default()), Rc::new(Helper::new(endpoint.clone())));
    loop {
        let (socket, caller) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        let (endpoint, transport, helper) = (endpoint.clone(), transport.clone(), helper.clone());
        let door = door.clone();
        let welcome = move |seat: Seat| async move {
            let greeting = greet(socket, &seat, &endpoint, &transport, &helper, door);
            let greeted = timeout(HELLO_TIMEOUT, greeting).await;
            match greeted.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::InvalidData => seat.complain(&error),
                Err(error) => debug!(%caller, %error, "lost a caller"),
            }
        };
        handshake_queue.admit(caller, welcome).await;
    }
}

async fn greet(
    mut socket: TcpStream,
    seat: &Seat,
    endpoint: &Endpoint,
    transport: &Transport,
    helper: &Helper,
    Door { rail, streams_only }: Door,
) -> io::Result<()> {
    let mut opening = [0; frame::HEADER_BYTES];
    socket.read_exact(&mut opening).await?;
    if let Some(refusal) = Refusal::of_opening(&opening[..2], endpoint) {
        seat.complain(&refusal);
        return dismiss(socket, &handshake::encode_answer(&Answer::Err(refusal))).await;
    }
    let mut tls = endpoint.security.as_ref().map(|security| security.callee(&opening)).transpose()?;
    let hello = match &mut tls {
        None => handshake::read_first_frame(&mut socket, opening).await?,
        Some(tls) => match tls.admit(&socket, seat.queue(), &transport.links.handshakes).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                seat.complain(&error);
                return dismiss(socket, tls.unsent()).await;
            }
            hello => hello?,
        },
    };
    let is_revoked = tls.as_ref().is_some_and(|tls| tls.is_withdrawn());
    let admitted = if is_revoked { Err(Refusal::revoked()) } else { Hello::admit(&hello, endpoint) };
    let is_stream = |hello: &Hello| matches!(hello.purpose, Purpose::Stream(_) | Purpose::FramedStream(_));
    let admitted = admitted.and_then(|(hello, protocol)| {
        (!streams_only || is_stream(&hello)).then_some((hello, protocol)).ok_or_else(Refusal::not_a_stream)
    });
    let (hello, protocol) = match admitted {
        Ok(admitted) => admitted,
        Err(refusal) => {
            seat.complain(&refusal);
            return dismiss(socket, &on_the_wire(&Answer::Err(refusal), &mut tls)?).await;
        }
    };
    transport.links.learn(hello.from, &hello.from_address, protocol);
    let via = match hello.purpose {
        Purpose::LinkVia(_, helper) | Purpose::StreamVia(_, helper) => Some(helper),
        Purpose::Link(_) | Purpose::Stream(_) | Purpose::FramedStream(_) | Purpose::Relay(_) => None,
    };
    match hello.purpose {
        Purpose::Relay(to) => {
            helper.carry(hello.from, to, socket, &on_the_wire(&Answer::Ok(None), &mut tls)?).await?
        }
        Purpose::Link(serial) | Purpose::LinkVia(serial, _) => {
            transport.links.accept(hello.from, via, serial, socket, tls)
        }
        Purpose::Stream(service) | Purpose::StreamVia(service, _) | Purpose::FramedStream(service) => {
            let is_framed = matches!(hello.purpose, Purpose::FramedStream(_));
            socket.write_all(&on_the_wire(&Ok(&endpoint.rails.addresses), &mut tls)?).await?;
            transport.streams.accept(hello.from, via, service, is_framed, (socket, rail), tls)?;
        }
    }
    Ok(())
}

fn on_the_wire(answer: &Result<impl Serialize, Refusal>, tls: &mut Option<Box<Tls>>) -> io::Result<Vec<u8>> {
    let answer = handshake::encode_answer(answer);
    let Some(tls) = tls else { return Ok(answer) };
    tls.seal(&answer).map(|()| tls.take_unsent())
}

/// Tells a caller why it is refused. Closing with bytes unread would reset the connection, and lose that.
async fn dismiss(mut socket: TcpStream, reason: &[u8]) -> io::Result<()> {
    socket.write_all(reason).await?;
    socket.shutdown().await?;
    tokio::io::copy(&mut socket.take(MAX_IGNORED_BYTES), &mut tokio::io::sink()).await.map(drop)
}
