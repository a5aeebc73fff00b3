//! Bulk streams: blocking TCP connections for payloads, which never delay a control link. Between nodes that have
//! RDMA, the large writes on such a connection go by that instead: see `framed`.
//!
//! A stream carries one exchange after another. The caller keeps it in a pool between them. The callee
//! gives it a thread while it is busy, and otherwise leaves it with the control thread's reactor.

mod framed;
mod mapped;
mod packed;
mod sealed;
mod server;
mod stream;

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tensorkeel_core::{NodeId, NodeKey};
use tokio::runtime::Builder;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tracing::{debug, warn};

use self::framed::Framed;
pub use self::packed::{PACKED_PIECE_BYTES, pack_pieces, unpack_pieces};
use self::sealed::Sealed;
use self::server::{Handler, MAX_SERVING_THREADS, MAX_THREADS_PER_PEER, Served};
pub use self::stream::{Canceller, Stream};
use self::stream::{DEFAULT_TIMEOUT, Layers};
use crate::endpoint::{Endpoint, Whereabouts};
use crate::rails::{Ends, Rail, Tenancy};
use crate::relay::{self, Path, STALL};
use crate::socket::{self, CONNECT_TIMEOUT};
use crate::tls::{Handshakes, Tls};
use crate::{Urgency, Workers};

const MAX_POOLED_STREAMS: usize = 512;
/// No firewall forgets a connection for so short a silence.
const ROUTINE_TRUST: Duration = Duration::from_secs(4);
/// Well under the time after which the callee closes an idle stream, so that the two never race.
const MAX_POOLED_TIME: Duration = Duration::from_secs(server::IDLE_TIMEOUT.as_secs() / 2);

/// This node's streams to and from all the others.
#[derive(Clone)]
pub struct Streams(Arc<Shared>);

struct Shared {
    endpoint: Arc<Endpoint>,
    /// Oldest first.
    pool: Mutex<VecDeque<(Instant, Stream)>>,
    handlers: RwLock<HashMap<Service, Handler>>,
    workers: Workers,
    threads: Arc<Semaphore>,
    /// What each caller may still take of those threads.
    shares: Mutex<HashMap<NodeKey, Weak<Semaphore>>>,
}

/// What a stream is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    /// Chunks of cache blocks.
    Chunks,
    /// Weights on their way into memory.
    Weights,
    /// Weights on their way to a disk.
    Saves,
    /// Fragments of chunks, to and from the drives.
    Fragments,
}

impl Service {
    /// A save has other disks to go to.
    fn may_relay(self) -> bool {
        self != Self::Saves
    }

    /// Whether a broken exchange is simply begun again. A save is better off sitting out a fault of the network.
    fn is_cheap_to_repeat(self) -> bool {
        self != Self::Saves
    }

    /// Copies of weights are deleted on the strength of a receipt, so nobody on the path may be able to forge one.
    fn never_leaves_tls(self) -> bool {
        self == Self::Saves
    }
}

impl Streams {
    pub(crate) fn new(endpoint: Arc<Endpoint>) -> Self {
        let threads = Arc::new(Semaphore::new(MAX_SERVING_THREADS));
        Self(Arc::new(Shared {
            endpoint,
            pool: Mutex::default(),
            handlers: RwLock::default(),
            workers: Workers::new("serve"),
            threads,
            shares: Mutex::default(),
        }))
    }

    /// A stream to `to`, from the pool if it has one. It blocks, so never call it on the control thread.
    ///
    /// `ConnectionRefused`, here or from the stream's first read, means that the process is gone.
    pub fn connect(&self, to: NodeId, service: Service) -> io::Result<Stream> {
        self.connect_within(to, service, CONNECT_TIMEOUT)
    }

    /// The same, for a caller that has others to turn to.
    pub fn connect_within(&self, to: NodeId, service: Service, timeout: Duration) -> io::Result<Stream> {
        self.connect_trusting(to, service, timeout, Duration::ZERO)
    }

    /// The same as [`Self::connect`], for exchanges that come every second or so and that no turn waits for.
    ///
    /// To probe the stream before each would cost more than a small exchange does.
    pub fn connect_for_routine(&self, to: NodeId, service: Service) -> io::Result<Stream> {
        self.connect_trusting(to, service, CONNECT_TIMEOUT, ROUTINE_TRUST)
    }

    /// A pooled stream that has been silent for no longer than `trust` is not probed.
    fn connect_trusting(
        &self,
        to: NodeId,
        service: Service,
        timeout: Duration,
        trust: Duration,
    ) -> io::Result<Stream> {
        let works = |socket: &TcpStream| socket::is_answered(socket, trust, STALL.min(timeout));
        let via = self.0.endpoint.via(to).filter(|_| service.may_relay());
        let endpoint = &self.0.endpoint;
        let is_spread = via.is_none() && service.is_cheap_to_repeat();
        let (mut tenancy, ends) = if is_spread {
            endpoint.rails.choose(Instant::now(), to)
        } else {
            (Tenancy::on(endpoint.rails.first()), None)
        };
        let on_its_rail = ends.and_then(|ends| {
            self.reuse(to, None, service, &tenancy.0, works)
                .or_else(|| self.dial_on(&tenancy.0, ends, to, service))
        });
        let mut stream = match on_its_rail {
            Some(stream) => stream,
            None => {
                tenancy = Tenancy::on(endpoint.rails.first());
                let detour = is_spread.then(|| self.detour(to, service, timeout)).flatten();
                detour
                    .or_else(|| self.reuse(to, via, service, &tenancy.0, works))
                    .map_or_else(|| self.dial(to, via, service, timeout), Ok)?
            }
        };
        stream.tenancy = Some(tenancy);
        Ok(stream)
    }

    fn reuse(
        &self,
        to: NodeId,
        via: Option<NodeId>,
        service: Service,
        rail: &Rail,
        works: impl Fn(&TcpStream) -> bool,
    ) -> Option<Stream> {
        let suits = |stream: &Stream| stream.rail.place == rail.place && stream.leads_to(to, via, service);
        let stream = std::iter::from_fn(|| self.take_pooled(suits)).find(Stream::is_quiet)?;
        if works(&stream.wire.socket) {
            return Some(stream);
        }
        // A firewall has forgotten it, and then probably the older ones too.
        self.0.pool.lock().retain(|(_, stream)| !suits(stream));
        None
    }

    /// Adds streams to `to`, one after another, until the pool has `count` that have been greeted. It blocks.
    pub fn stock(&self, to: NodeId, service: Service, count: usize) -> io::Result<()> {
        let pooled = self.0.pool.lock().iter().filter(|(_, it)| it.leads_to(to, None, service)).count();
        let mut tenancies = Vec::new();
        for _ in pooled..count {
            let (tenancy, ends) = self.0.endpoint.rails.choose(Instant::now(), to);
            let on_its_rail = ends.and_then(|ends| self.dial_on(&tenancy.0, ends, to, service));
            tenancies.push(tenancy);
            if let Some(stream) = on_its_rail {
                self.release(stream);
                continue;
            }
            let mut stream = self.dial(to, None, service, CONNECT_TIMEOUT)?;
            // Streams that nobody needs yet must not take up a helper's places.
            if !stream.leads_to(to, None, service) {
                return Err(io::ErrorKind::HostUnreachable.into());
            }
            stream.take_answer(Urgency::Background)?;
            self.release(stream);
        }
        Ok(())
    }

    /// A greeted stream on a rail that is not the first. No failure there says anything about the peer.
    fn dial_on(&self, rail: &Arc<Rail>, (near, far): Ends, to: NodeId, service: Service) -> Option<Stream> {
        let call = || {
            let socket = socket::open_to(far)?;
            socket.bind(&SocketAddr::new(near, 0).into())?;
            socket.connect_timeout(&far.into(), STALL)?;
            let mut stream =
                Stream::call(self.0.endpoint.clone(), rail.clone(), to, None, service, socket.into())?;
            stream.set_timeout(STALL)?;
            stream.take_answer(Urgency::Turn)?;
            stream.set_timeout(DEFAULT_TIMEOUT).map(|()| stream)
        };
        let give_up = |error: &io::Error| {
            warn!(?to, %far, %error, "a rail does not lead to a peer, so the others carry its share");
            self.0.endpoint.rails.rest(Instant::now(), to, far);
        };
        call().inspect_err(give_up).ok()
    }

    /// A stream through a helper, if a direct one has just stalled. The link may not notice, since its packets are small.
    fn detour(&self, to: NodeId, service: Service, timeout: Duration) -> Option<Stream> {
        let endpoint = &self.0.endpoint;
        if !endpoint.rails.has_first_stalled(Instant::now(), to) {
            return None;
        }
        let handshakes = Handshakes::default();
        self.call(to, service, timeout.min(STALL), relay::around(endpoint, &handshakes, to)).ok()
    }

    fn dial(
        &self,
        to: NodeId,
        via: Option<NodeId>,
        service: Service,
        timeout: Duration,
    ) -> io::Result<Stream> {
        let (endpoint, handshakes) = (&self.0.endpoint, &Handshakes::default());
        let address = match endpoint.locate(to) {
            Whereabouts::At(address) => address,
            Whereabouts::Unknown => return Err(io::Error::other(format!("{to:?} has no known address"))),
            Whereabouts::Superseded => return Err(io::ErrorKind::ConnectionRefused.into()),
        };
        let path = async {
            match via {
                Some(helper) => tokio::select! {
                    Ok(path) = relay::through(endpoint, handshakes, helper, to) => Ok(path),
                    Ok(path) = sleep(STALL).then(|()| relay::around(endpoint, handshakes, to)) => Ok(path),
                    else => Err(io::ErrorKind::TimedOut.into()),
                },
                None if service.may_relay() => {
                    relay::connect(endpoint, handshakes, to, &address, STALL, || true).await
                }
                None => socket::connect(&address).await.map(|socket| Path { socket, via: None }),
            }
        };
        // No refusal would come back through a partition.
        let hide = |error| if endpoint.is_cut_from(to) { io::ErrorKind::TimedOut.into() } else { error };
        self.call(to, service, timeout, path).map_err(hide)
    }

    /// Begins a stream on `path`, which this thread waits for.
    fn call(
        &self,
        to: NodeId,
        service: Service,
        timeout: Duration,
        path: impl Future<Output = io::Result<Path>>,
    ) -> io::Result<Stream> {
        let (endpoint, runtime) = (&self.0.endpoint, Builder::new_current_thread().enable_all().build()?);
        let (socket, via) = runtime.block_on(async {
            let Path { socket, via } = tokio::time::timeout(timeout, path).await??;
            socket.into_std().map(|socket| (socket, via))
        })?;
        socket.set_nonblocking(false)?;
        Stream::call(endpoint.clone(), endpoint.rails.first().clone(), to, via, service, socket)
    }

    /// Puts a stream in the pool. Call it only between exchanges; to close a stream, drop it.
    pub fn release(&self, stream: Stream) {
        let Some(stream) = stream.renew() else { return };
        if stream.is_relay_of_its_own() {
            return;
        }
        let mut pool = self.0.pool.lock();
        if pool.len() == MAX_POOLED_STREAMS {
            pool.pop_front();
        }
        pool.push_back((Instant::now(), stream));
    }

    /// Has `handler` called, on a thread of the stream's own, whenever a caller begins an exchange.
    ///
    /// It serves that one exchange and returns. An error closes the stream.
    pub fn serve(
        &self,
        service: Service,
        handler: impl Fn(NodeId, &mut Stream) -> io::Result<()> + Send + Sync + 'static,
    ) {
        let replaced = self.0.handlers.write().insert(service, Arc::new(handler));
        assert!(replaced.is_none(), "{service:?} has a handler");
    }

    /// Takes over a connection that `peer` made.
    pub(crate) fn accept(
        &self,
        peer: NodeId,
        via: Option<NodeId>,
        service: Service,
        is_framed: bool,
        (socket, rail): (tokio::net::TcpStream, Arc<Rail>),
        tls: Option<Box<Tls>>,
    ) -> io::Result<()> {
        let Some(handler) = self.0.handlers.read().get(&service).cloned() else {
            warn!(?peer, ?service, "closed a stream that has no handler");
            return Ok(());
        };
        let (endpoint, workers, threads) =
            (self.0.endpoint.clone(), self.0.workers.clone(), self.0.threads.clone());
        let admission = tls.as_ref().and_then(|tls| tls.admission());
        let sealed = tls.filter(|tls| tls.covers_payloads()).map(|tls| Sealed::new(*tls)).transpose()?;
        let share = self.share_of(peer);
        let framed = (is_framed && sealed.is_none()).then(|| Framed::new(endpoint.rdma.clone()));
        tokio::task::spawn_local(async move {
            if let Err(error) =
                (Served { endpoint, rail, peer, via, service, handler, workers, threads, share, admission })
                    .run(socket, Layers { sealed, framed })
                    .await
            {
                match error.kind() {
                    io::ErrorKind::InvalidData => warn!(?peer, ?service, %error, "closed a stream"),
                    _ => debug!(?peer, ?service, %error, "a stream ended"),
                }
            }
        });
        Ok(())
    }

    /// Closes the pooled streams to peers whose certificates have ceased to count.
    pub(crate) fn end_withdrawn(&self) {
        self.0.pool.lock().retain(|(_, stream)| !stream.is_withdrawn());
    }

    fn share_of(&self, peer: NodeId) -> Arc<Semaphore> {
        let mut shares = self.0.shares.lock();
        let known = shares.entry(peer.key).or_default();
        let share = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(MAX_THREADS_PER_PEER)));
        *known = Arc::downgrade(&share);
        share
    }

    fn take_pooled(&self, suits: impl Fn(&Stream) -> bool) -> Option<Stream> {
        let mut pool = self.0.pool.lock();
        while pool.pop_front_if(|(since, _)| since.elapsed() > MAX_POOLED_TIME).is_some() {}
        // The newest is the likeliest to have a thread waiting at the other end.
        let index = pool.iter().rposition(|(_, stream)| suits(stream))?;
        pool.remove(index).map(|(_, stream)| stream)
    }
}

#[cfg(test)]
mod tests {
    use socket2::{SockFilter, SockRef};
    use tensorkeel_core::{ClusterId, Incarnation, Member, Name};
    use tokio::task::{LocalSet, spawn_blocking};

    use super::*;
    use crate::Listener;

    /// Runs `story` on a thread, with a caller's streams and a callee that echoes a number after as many seconds.
    async fn with_callee<T: Send + 'static>(story: impl FnOnce(Streams, NodeId) -> T + Send + 'static) -> T {
        with_callee_on_rails(1, story).await
    }

    async fn with_callee_on_rails<T: Send + 'static>(
        rails: u8,
        story: impl FnOnce(Streams, NodeId) -> T + Send + 'static,
    ) -> T {
        let start = |name| {
            let mut listener = Listener::bind("127.0.0.1:0").unwrap();
            (2..=rails).for_each(|rail| listener.add_rail(([127, 0, 0, rail], 0).into()).unwrap());
            let address = listener.local_addr().unwrap().to_string();
            let member = Member::new(Name::new(name).unwrap(), Incarnation(1), address);
            (listener.start(&member, ClusterId(7), None).unwrap(), member)
        };
        let scene = async {
            let ((a, caller), (b, callee)) = (start("a"), start("b"));
            a.links.set_member(&callee);
            b.links.set_member(&caller);
            b.streams.serve(Service::Chunks, |_, stream| {
                let seconds: u8 = stream.receive(Urgency::Turn)?;
                std::thread::sleep(Duration::from_secs(seconds.into()));
                stream.send(&seconds, Urgency::Turn)
            });
            let streams = a.streams.clone();
            spawn_blocking(move || story(streams, callee.id)).await.unwrap()
        };
        LocalSet::new().run_until(scene).await
    }

    fn forget(stream: &Stream) -> io::Result<()> {
        let drop_all = [SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0)];
        SockRef::from(&stream.wire.socket).attach_filter(&drop_all)
    }

    fn echo(stream: &mut Stream, seconds: u8) -> io::Result<u8> {
        stream.send(&seconds, Urgency::Turn)?;
        stream.receive(Urgency::Turn)
    }

    #[tokio::test]
    async fn streams_that_are_in_use_together_take_a_rail_each() {
        let began = Instant::now();
        let story = move |streams: Streams, callee| {
            streams.stock(callee, Service::Chunks, 1)?;
            // A starved machine may answer too late, and that rail then rests.
            loop {
                let connect = |_| streams.connect(callee, Service::Chunks);
                let mut ends = Vec::new();
                for mut stream in (0..3).map(connect).collect::<io::Result<Vec<_>>>()? {
                    echo(&mut stream, 0)?;
                    let socket = &stream.wire.socket;
                    ends.push(format!("{} {}", socket.local_addr()?.ip(), socket.peer_addr()?.ip()));
                    streams.release(stream);
                }
                if ends == ["127.0.0.2 127.0.0.2", "127.0.0.3 127.0.0.3", "127.0.0.1 127.0.0.1"] {
                    return io::Result::Ok(());
                }
                assert!(began.elapsed() < Duration::from_secs(100), "{ends:?}");
                std::thread::sleep(STALL);
            }
        };
        with_callee_on_rails(3, story).await.unwrap();
    }

    #[tokio::test]
    async fn a_rail_whose_address_is_anothers_or_nobodys_is_left_out() {
        let story = |streams: Streams, callee| {
            let (rails, mute) = (&streams.0.endpoint.rails, std::net::TcpListener::bind("127.0.0.1:0")?);
            let closed = socket::open(mute.local_addr()?)?;
            closed.bind(&SocketAddr::from(([127, 0, 0, 9], 0)).into())?;
            let wrong = [rails.addresses[0], mute.local_addr()?, closed.local_addr()?.as_socket().unwrap()];
            rails.learn(callee, wrong.into());

            let connect = |_| streams.connect(callee, Service::Chunks);
            let mut all = (0..4).map(connect).collect::<io::Result<Vec<_>>>()?;
            all.iter_mut().map(|it| Ok((it.rail.place, echo(it, 0)?))).collect::<io::Result<Vec<_>>>()
        };
        assert_eq!(with_callee_on_rails(4, story).await.unwrap(), [(0, 0); 4]);
    }

    #[tokio::test]
    async fn pooled_streams_that_a_firewall_has_forgotten_are_not_used() {
        let story = |streams: Streams, callee| {
            streams.stock(callee, Service::Chunks, 3)?;
            streams.0.pool.lock().iter().try_for_each(|(_, stream)| forget(stream))?;
            std::thread::sleep(Duration::from_millis(1100));

            echo(&mut streams.connect(callee, Service::Chunks)?, 0)
        };
        assert_eq!(with_callee(story).await.unwrap(), 0);
    }

    #[tokio::test]
    async fn a_stream_that_is_forgotten_in_use_breaks_before_its_timeout() {
        let story = |has_asked: bool| {
            with_callee(move |streams, callee| {
                let mut stream = streams.connect(callee, Service::Chunks)?;
                echo(&mut stream, 0)?;
                if !has_asked {
                    forget(&stream)?;
                    return echo(&mut stream, 0);
                }
                // The question is acknowledged, so only a probe can tell.
                stream.send(&4_u8, Urgency::Turn)?;
                std::thread::sleep(Duration::from_millis(100));
                forget(&stream)?;
                stream.receive::<u8>(Urgency::Turn).and_then(|_| echo(&mut stream, 0))
            })
        };
        let (before, after) = tokio::join!(story(false), story(true));
        assert_eq!([before, after].map(|it| it.unwrap_err().kind()), [io::ErrorKind::ConnectionReset; 2]);
    }

    #[tokio::test]
    async fn a_write_to_a_callee_that_only_does_not_read_waits_out_its_timeout() {
        let story = |streams: Streams, callee| {
            let mut stream = streams.connect(callee, Service::Chunks)?;
            echo(&mut stream, 0)?;
            stream.send(&u8::MAX, Urgency::Turn)?;
            stream.set_timeout(Duration::from_secs(4))?;
            io::Result::Ok(stream.write_all(&vec![0; 256 << 20], Urgency::Turn))
        };
        assert_eq!(with_callee(story).await.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn a_write_to_a_forgotten_stream_breaks_before_its_timeout() {
        let story = |streams: Streams, callee| {
            let mut stream = streams.connect(callee, Service::Chunks)?;
            echo(&mut stream, 0)?;
            stream.set_timeout(Duration::from_secs(3))?;
            forget(&stream)?;
            io::Result::Ok(stream.write_all(&vec![0; 256 << 20], Urgency::Turn))
        };
        let error = with_callee(story).await.unwrap().unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset, "the write waited out its timeout");
    }

    #[tokio::test]
    async fn a_callee_that_is_only_slow_is_waited_for() {
        let story = |streams: Streams, callee| echo(&mut streams.connect(callee, Service::Chunks)?, 4);
        assert_eq!(with_callee(story).await.unwrap(), 4);
    }
}
