//! The task behind one connection of a link: it dials, reads frames and writes the queue.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use socket2::SockRef;
use tensorkeel_core::frame;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::spawn_local;
use tokio::time::{Sleep, sleep, sleep_until, timeout};
use tracing::{debug, warn};

use super::peer::Peer;
use super::{Down, Links, MAX_MESSAGE_BYTES, TIME_SLICE};
use crate::endpoint::Whereabouts;
use crate::handshake::{self, Answer, Hello, Purpose, Serial, invalid_data};
use crate::relay::Path;
use crate::socket::CONNECT_TIMEOUT;
use crate::tls::{Tls, withdrawn};

/// Left alone, TCP backs off for minutes, and a link would stay dead long after a partition had healed.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(10);
/// The most that is encrypted ahead of the socket.
const MAX_SEALED_BYTES: usize = 64 << 10;

/// One TCP connection with a peer.
pub(super) struct Connection {
    links: Rc<Links>,
    peer: Rc<Peer>,
    generation: u32,
    tls: Option<Box<Tls>>,
    sends: bool,
    relayed: bool,
    awaits_answer: bool,
    /// What has been read and not delivered. It begins with a whole frame only if the time slice has ended first.
    unread: Vec<u8>,
    read_pause: Pause,
    write_pause: Pause,
}

impl Connection {
    /// Starts a connection that will send what is queued for `peer`, on `path` if one has been found already.
    pub(super) fn dial(links: Rc<Links>, peer: Rc<Peer>, serial: Serial, path: Option<Path>) {
        peer.start_sending(Vec::new());
        let connection = Self { awaits_answer: true, ..Self::new(links, peer, true) };
        // Dialling has a task of its own, so that an established link does not carry its state around.
        spawn_local(async move {
            let dialled = {
                let mut dialling = pin!(connection.introduce(serial, path));
                poll_fn(|cx| match connection.watch(cx) {
                    Ok(()) => dialling.as_mut().poll(cx),
                    Err(error) => Poll::Ready(Err(error)),
                })
                .await
            };
            match dialled {
                Ok((Path { socket, via }, tls)) => {
                    Self { tls, relayed: via.is_some(), ..connection }.run(socket)
                }
                Err(error) => connection.fail(&error),
            }
        });
    }

    /// Starts on a connection that `peer` dialled. It `sends` unless this node has dialled one too.
    pub(super) fn answer(
        links: Rc<Links>,
        peer: Rc<Peer>,
        Path { socket, via }: Path,
        tls: Option<Box<Tls>>,
        answer: Vec<u8>,
        sends: bool,
    ) {
        let mut connection = Self { tls, relayed: via.is_some(), ..Self::new(links, peer, sends) };
        let answered = match &mut connection.tls {
            _ if sends => {
                connection.links.set_via(&connection.peer, via);
                connection.peer.start_sending(answer);
                Ok(())
            }
            Some(tls) => tls.seal(&answer),
            // A new socket always has room for these few bytes.
            None => SockRef::from(&socket).send(&answer).map(drop),
        };
        match answered {
            Ok(()) => connection.run(socket),
            Err(error) => connection.fail(&error),
        }
    }

    fn new(links: Rc<Links>, peer: Rc<Peer>, sends: bool) -> Self {
        Self {
            generation: peer.generation(),
            links,
            peer,
            tls: None,
            sends,
            relayed: false,
            awaits_answer: false,
            unread: Vec::new(),
            read_pause: Pause(None),
            write_pause: Pause(None),
        }
    }

    async fn introduce(&self, serial: Serial, path: Option<Path>) -> io::Result<(Path, Option<Box<Tls>>)> {
        let path = match path {
            Some(path) => path,
            None => self.connect().await?,
        };
        self.links.set_via(&self.peer, path.via);
        let purpose = path.via.map_or(Purpose::Link(serial), |helper| Purpose::LinkVia(serial, helper));
        let hello = Hello::encode(&self.links.endpoint, self.peer.id, purpose);
        let Some(security) = &self.links.endpoint.security else {
            self.peer.start_sending(hello);
            return Ok((path, None));
        };
        // Nothing is unacknowledged while the callee's turn lasts, so TCP would never notice its machine die.
        let mut tls =
            timeout(UNACKNOWLEDGED_TIMEOUT, security.call(&path.socket, &self.links.handshakes)).await??;
        // It needs a record of its own, which is all that the callee's listener reads.
        tls.seal(&hello)?;
        Ok((path, Some(tls)))
    }

    async fn connect(&self) -> io::Result<Path> {
        let delay = self.peer.dial_delay();
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let address = timeout(CONNECT_TIMEOUT, self.address()).await??;
        let Peer { route, pulse, .. } = &*self.peer;
        if route.refusals.is_pausing(pulse.get()) {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        self.links.find_path(&self.peer, &address).await.inspect_err(|error| {
            self.links.set_via(&self.peer, None);
            if error.kind() == io::ErrorKind::ConnectionRefused {
                route.refusals.note_failure(pulse.get());
            }
        })
    }

    async fn address(&self) -> io::Result<Arc<str>> {
        loop {
            match self.links.endpoint.locate(self.peer.id) {
                Whereabouts::At(address) => return Ok(address),
                Whereabouts::Superseded => return Err(io::ErrorKind::ConnectionRefused.into()),
                Whereabouts::Unknown => self.links.address_learned.notified().await,
            }
        }
    }

    fn run(mut self, socket: TcpStream) {
        if let Err(error) = SockRef::from(&socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT)) {
            return self.fail(&error);
        }
        let socket = Rc::new(RefCell::new(socket));
        if self.sends {
            self.peer.set_socket(&socket);
        }
        spawn_local(poll_fn(move |cx| match self.advance(&mut socket.borrow_mut(), cx) {
            Ok(()) => Poll::Pending,
            Err(error) => {
                self.fail(&error);
                Poll::Ready(())
            }
        }));
    }

    /// Does what can be done within a time slice each way. Reading comes first, so that replies leave in the same wake-up.
    fn advance(&mut self, socket: &mut TcpStream, cx: &mut Context) -> io::Result<()> {
        self.check_current()?;
        if self.tls.as_ref().is_some_and(|tls| tls.is_withdrawn()) {
            return Err(withdrawn());
        }
        let slice_end = Instant::now() + TIME_SLICE;
        while self.poll_read(socket, cx, slice_end)?.is_ready() {
            self.read_pause.yield_after(slice_end);
        }
        self.watch(cx)?;
        while self.has_unsent() && self.poll_write(socket, cx)?.is_ready() {
            self.write_pause.yield_after(slice_end + TIME_SLICE);
        }
        Ok(())
    }

    fn has_unsent(&self) -> bool {
        (self.sends && self.peer.queued_bytes() > 0)
            || self.tls.as_ref().is_some_and(|tls| !tls.unsent().is_empty())
    }

    fn poll_read(
        &mut self,
        socket: &mut TcpStream,
        cx: &mut Context,
        slice_end: Instant,
    ) -> Poll<io::Result<()>> {
        ready!(self.read_pause.poll(cx));
        let links = self.links.clone();
        let mut shared = links.read_buffer.borrow_mut();
        let limit = shared.len().min(links.endpoint.rails.first().inbound.piece_bytes());
        let mut buffer = ReadBuf::uninit(&mut shared[..limit]);
        let is_behind = matches!(frame::peek(&self.unread, usize::MAX), Ok(Some(_)));
        if !is_behind {
            ready!(Pin::new(socket).poll_read(cx, &mut buffer))?;
        }
        let arrived = buffer.filled_mut();
        if arrived.is_empty() && !is_behind {
            return Poll::Ready(Err(match self.unread.len() {
                0 => io::ErrorKind::UnexpectedEof.into(),
                len => invalid_data(format!("the connection ended {len} bytes into a frame")),
            }));
        }
        if !self.is_deaf() {
            links.reads.update(|reads| reads.wrapping_add(1));
            self.peer.pulse.set(links.reads.get());
        }
        self.read_pause.set(links.endpoint.rails.first().inbound.charge(arrived.len()));
        let mut gathered = std::mem::take(&mut self.unread);
        self.unread = if gathered.is_empty() && self.tls.is_none() {
            self.take_frames(arrived, slice_end)?.to_vec()
        } else {
            match &mut self.tls {
                Some(tls) => tls.open(arrived, &mut gathered)?,
                None => gathered.extend_from_slice(arrived),
            }
            match self.take_frames(&gathered, slice_end)? {
                rest if rest.len() == gathered.len() => gathered,
                rest => rest.to_vec(),
            }
        };
        if !self.unread.is_empty() {
            self.peer.partial_pulse.set(self.peer.pulse.get());
        }
        Poll::Ready(Ok(()))
    }

    /// Acts on the whole frames that start `bytes`, at least on one, and returns the rest.
    fn take_frames<'a>(&mut self, mut bytes: &'a [u8], slice_end: Instant) -> io::Result<&'a [u8]> {
        loop {
            let limit = if self.awaits_answer { handshake::MAX_BYTES } else { MAX_MESSAGE_BYTES };
            let Some(body) = frame::peek(bytes, limit).map_err(invalid_data)? else { return Ok(bytes) };
            bytes = &bytes[frame::HEADER_BYTES + body.len()..];
            self.links.announce_downs();
            // Any callback may have ended this connection.
            self.check_current()?;
            if self.awaits_answer {
                self.take_answer(frame::decode(body).map_err(invalid_data)?)?;
            } else if self.is_deaf() {
                self.peer.lost_inbound.set(true);
            } else {
                self.links.deliver(self.peer.id, self.peer.protocol.get(), body).map_err(invalid_data)?;
                self.peer.note_message();
            }
            if bytes.is_empty() || Instant::now() >= slice_end {
                return Ok(bytes);
            }
        }
    }

    fn take_answer(&mut self, answer: Answer) -> io::Result<()> {
        let serial = answer?;
        self.awaits_answer = false;
        self.links.clear_rejection(self.peer.id);
        let Some(serial) = serial else { return Ok(()) };
        // The peer sends on one connection at a time, so it has hung up on this one or on the other.
        if self.peer.can_receive() || self.peer.has_moved_past(serial) {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        self.peer.start_receiving(serial);
        Ok(())
    }

    fn poll_write(&mut self, socket: &TcpStream, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.write_pause.poll(cx));
        ready!(socket.poll_write_ready(cx))?;
        let endpoint = &self.links.endpoint;
        let limit = endpoint.rails.first().outbound.piece_bytes();
        let write = |bytes: &[u8]| socket.try_write(&bytes[..bytes.len().min(limit)]);
        let written = match &mut self.tls {
            None => self.peer.drain(write),
            Some(tls) => {
                let room = MAX_SEALED_BYTES.saturating_sub(tls.unsent().len());
                if self.sends && room > MAX_SEALED_BYTES / 2 {
                    self.peer.drain(|bytes| {
                        let len = bytes.len().min(room);
                        tls.seal(&bytes[..len]).map(|()| len)
                    })?;
                }
                tls.drain(write)
            }
        };
        match written {
            Ok(count) => {
                endpoint.sent_link_bytes.fetch_add(count as u64, Ordering::Relaxed);
                self.write_pause.set(endpoint.rails.first().outbound.charge(count));
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Poll::Ready(Err(error)),
        }
        Poll::Ready(Ok(()))
    }

    fn is_deaf(&self) -> bool {
        !self.relayed && self.links.endpoint.is_deaf_to(self.peer.id)
    }

    fn watch(&self, cx: &Context) -> io::Result<()> {
        self.check_current().map(|()| self.peer.watch(self.sends, cx.waker()))
    }

    fn check_current(&self) -> io::Result<()> {
        if self.generation == self.peer.generation() {
            Ok(())
        } else {
            Err(io::ErrorKind::ConnectionAborted.into())
        }
    }

    fn fail(&self, error: &io::Error) {
        if self.check_current().is_err() {
            return;
        }
        match error.kind() {
            io::ErrorKind::InvalidData => warn!(peer = ?self.peer.id, %error, "closed a link"),
            _ => debug!(peer = ?self.peer.id, %error, "a link went down"),
        }
        if self.awaits_answer {
            self.links.note_failed_handshake(self.peer.id, error);
        }
        let has_peer_closed = error.kind() == io::ErrorKind::UnexpectedEof && !self.relayed;
        if self.peer.can_receive() && !has_peer_closed && error.kind() != io::ErrorKind::InvalidData {
            self.links.note_half_open(&self.peer);
        }
        let refused = error.kind() == io::ErrorKind::ConnectionRefused;
        self.links.close(&self.peer, if refused { Down::Refused } else { Down::Reset });
    }
}

/// A wait that the link's rate or its time slice imposes. The timer is boxed because there is hardly ever one.
struct Pause(Option<Pin<Box<Sleep>>>);

impl Pause {
    fn set(&mut self, until: Option<Instant>) {
        self.0 = until.map(|until| Box::pin(sleep_until(until.into())));
    }

    /// A timer fires only once the runtime has looked at all sockets and timers, which a mere wake-up would not wait for.
    fn yield_after(&mut self, slice_end: Instant) {
        if self.0.is_none() && Instant::now() >= slice_end {
            self.set(Some(Instant::now() + Duration::from_nanos(1)));
        }
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<()> {
        if let Some(timer) = &mut self.0 {
            ready!(timer.as_mut().poll(cx));
            self.0 = None;
        }
        Poll::Ready(())
    }
}
