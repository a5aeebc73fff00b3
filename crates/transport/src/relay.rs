//! Connections by way of a third member, for two nodes that cannot reach each other.
//!
//! The *helper* connects to the callee and from then on only copies bytes. The two ends greet each other
//! through it as they would directly, so it changes nothing about order or loss, and TLS runs from end to end.
//! A helper never uses a relay itself, and never passes on a refusal: that would be hearsay of a death.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use socket2::SockRef;
use tensorkeel_core::{NodeId, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::endpoint::{Endpoint, Whereabouts};
use crate::handshake::{self, Answer, Hello, Purpose, invalid_data};
use crate::rails::Rail;
use crate::tls::{Handshakes, Queue};
use crate::{Urgency, socket};

/// No progress for this long is a stall. TCP repairs a single loss sooner, and a fetch gives up later.
pub(crate) const STALL: Duration = Duration::from_millis(240);
/// How long news of a death waits for helpers that say nothing. It is well within a lease.
const SECOND_OPINION: Duration = Duration::from_millis(STALL.as_millis() as u64 / 2);
/// How long a helper has to reach the callee. It allows for one lost SYN.
const TIMEOUT: Duration = Duration::from_millis(1500);
/// The ends cannot see a leg fail beyond the helper, so it hangs up on them soon. It allows for one lost probe.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_millis(2500);
/// How many connections a node carries or tries to make for others. Each has two threads.
const MAX_CARRIED: usize = 128;
const PIECE_BYTES: usize = 64 << 10;
const STACK_BYTES: usize = 128 << 10;

/// A connection on which nothing has been said yet.
pub(crate) struct Path {
    pub(crate) socket: TcpStream,
    pub(crate) via: Option<NodeId>,
}

/// Connects to `to` at `address`, or through a helper if that has not worked by the end of its `head_start`.
///
/// A dead peer refuses, but so may a firewall. A refusal therefore stands only if no helper gets further.
/// Until the connection `is_awaited` no helper is asked, and no failure passes for a refusal.
pub(crate) async fn connect(
    endpoint: &Endpoint,
    handshakes: &Handshakes,
    to: NodeId,
    address: &str,
    head_start: Duration,
    is_awaited: impl Fn() -> bool,
) -> io::Result<Path> {
    let around = || Box::pin(around(endpoint, handshakes, to));
    let detour = async {
        sleep(head_start).await;
        loop {
            if is_awaited()
                && let Ok(path) = around().await
            {
                break path;
            }
            sleep(STALL).await;
        }
    };
    let error = tokio::select! {
        biased;
        direct = socket::connect(address) => match direct {
            Ok(socket) => return Ok(Path { socket, via: None }),
            Err(error) => error,
        },
        path = detour => return Ok(path),
    };
    match error.kind() {
        _ if !is_awaited() => Err(io::Error::other(error.to_string())),
        io::ErrorKind::HostUnreachable | io::ErrorKind::NetworkUnreachable => around().await,
        io::ErrorKind::ConnectionRefused => {
            let patience = if endpoint.via(to).is_some() { 2 * STALL } else { SECOND_OPINION };
            timeout(patience, around()).await.ok().and_then(Result::ok).ok_or(error)
        }
        _ => Err(error),
    }
}

/// Connects to `to` through a helper that vouches for it.
pub(crate) async fn around(endpoint: &Endpoint, handshakes: &Handshakes, to: NodeId) -> io::Result<Path> {
    let helper = endpoint.find_helper(to).await.ok_or(io::ErrorKind::HostUnreachable)?;
    through(endpoint, handshakes, helper, to).await
}

/// The same through this one.
pub(crate) async fn through(
    endpoint: &Endpoint,
    handshakes: &Handshakes,
    helper: NodeId,
    to: NodeId,
) -> io::Result<Path> {
    let ask = async {
        let mut socket = reach(endpoint, helper).await?;
        let hello = Hello::encode(endpoint, helper, Purpose::Relay(to));
        let answer = match &endpoint.security {
            Some(security) => {
                let mut tls = security.call(&socket, handshakes).await?;
                tls.seal(&hello)?;
                tls.admit(&socket, &Queue::default(), handshakes).await?
            }
            None => {
                socket.write_all(&hello).await?;
                let mut header = [0; frame::HEADER_BYTES];
                socket.read_exact(&mut header).await?;
                handshake::read_first_frame(&mut socket, header).await?
            }
        };
        frame::decode::<Answer>(&answer).map_err(invalid_data)??;
        check_uncut(endpoint, helper).map(|()| Path { socket, via: Some(helper) })
    };
    // Whatever the helper's failure is, it says nothing about `to`.
    timeout(TIMEOUT, ask).await?.map_err(|error: io::Error| io::Error::other(error.to_string()))
}

/// A node's part as a helper.
pub(crate) struct Helper {
    endpoint: Arc<Endpoint>,
    places: Arc<Semaphore>,
}

impl Helper {
    pub(crate) fn new(endpoint: Arc<Endpoint>) -> Self {
        Self { endpoint, places: Arc::new(Semaphore::new(MAX_CARRIED)) }
    }

    /// Joins `caller` to the node `to`, and tells it so with `consent`. A failure just hangs up.
    pub(crate) async fn carry(
        &self,
        from: NodeId,
        to: NodeId,
        mut caller: TcpStream,
        consent: &[u8],
    ) -> io::Result<()> {
        let _place = self.places.clone().try_acquire_owned().map_err(io::Error::other)?;
        check_uncut(&self.endpoint, from)?;
        let callee = timeout(TIMEOUT, reach(&self.endpoint, to)).await??;
        caller.write_all(consent).await?;
        let legs = [blocking(caller)?, blocking(callee)?];
        let splice = Arc::new(Splice { endpoint: self.endpoint.clone(), ends: [from, to], legs, _place });
        for source in 0..2 {
            let (builder, half) = (thread::Builder::new().name("relay".into()), splice.clone());
            builder.stack_size(STACK_BYTES).spawn(move || half.run(source)).inspect_err(|_| splice.end())?;
        }
        Ok(())
    }
}

/// Two connections, joined. They end together.
struct Splice {
    endpoint: Arc<Endpoint>,
    ends: [NodeId; 2],
    legs: [std::net::TcpStream; 2],
    _place: OwnedSemaphorePermit,
}

impl Splice {
    fn run(&self, source: usize) {
        // The ends learn of any failure from the end of their connection.
        let _ = self.copy(&self.legs[source], &self.legs[1 - source]);
        self.end();
    }

    fn copy(&self, mut source: &std::net::TcpStream, mut sink: &std::net::TcpStream) -> io::Result<()> {
        let Endpoint { rails, sent_bytes, .. } = &*self.endpoint;
        let Rail { inbound, outbound, .. } = &**rails.first();
        let mut piece = vec![0; PIECE_BYTES.min(outbound.piece_bytes())];
        while let count @ 1.. = source.read(&mut piece)? {
            self.ends.iter().try_for_each(|&end| check_uncut(&self.endpoint, end))?;
            inbound.pass(count, Urgency::Turn, false);
            outbound.pass(count, Urgency::Turn, false);
            sink.write_all(&piece[..count])?;
            sent_bytes.fetch_add(count as u64, Ordering::Relaxed);
        }
        Ok(())
    }

    fn end(&self) {
        // It fails only if the connection has already ended.
        self.legs.iter().for_each(|leg| drop(leg.shutdown(Shutdown::Both)));
    }
}

async fn reach(endpoint: &Endpoint, node: NodeId) -> io::Result<TcpStream> {
    check_uncut(endpoint, node)?;
    match endpoint.locate(node) {
        Whereabouts::At(address) => socket::connect(&address).await,
        Whereabouts::Unknown | Whereabouts::Superseded => Err(io::ErrorKind::AddrNotAvailable.into()),
    }
}

fn check_uncut(endpoint: &Endpoint, node: NodeId) -> io::Result<()> {
    if endpoint.is_cut_from(node) { Err(io::ErrorKind::HostUnreachable.into()) } else { Ok(()) }
}

fn blocking(leg: TcpStream) -> io::Result<std::net::TcpStream> {
    let leg = leg.into_std()?;
    leg.set_nonblocking(false)?;
    let options = SockRef::from(&leg);
    options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    // Or a silent leg that a firewall has forgotten would keep its place, and the other end waiting.
    socket::set_probing(&leg, true)?;
    Ok(leg)
}
