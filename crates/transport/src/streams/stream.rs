//! One blocking connection, subject to the link's rate and to the injected partition.

use std::cell::{Cell, OnceCell, RefCell};
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use socket2::SockRef;
use tensorkeel_core::{NodeId, frame};
use tensorkeel_shaper::{Began, CRUMB_BYTES, Shaper};

use super::Service;
use super::framed::Framed;
use super::sealed::{self, Sealed};
use crate::endpoint::Endpoint;
use crate::handshake::{self, Hello, Purpose, StreamAnswer, invalid_data};
use crate::rails::{Rail, Tenancy};
use crate::rdma::Setback;
use crate::tls::{Admission, Tls, withdrawn};
use crate::{MAX_MESSAGE_BYTES, Urgency, socket};

pub(super) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a stream that an injected partition has stalled looks again.
const STALL_CHECK: Duration = Duration::from_millis(5);
/// A read or write that waits looks at least this often at whether the network still carries its connection.
const PATH_CHECK: Duration = Duration::from_millis(500);
/// A stream is given up once so many of those looks in a row have found it repeating one packet.
const LOSING_CHECKS: u32 = 4;
/// A message's buffer grows by this much at a time, so that a false length allocates little.
const MESSAGE_STEP_BYTES: usize = 64 << 10;

/// A slow link's pieces are smaller, and must not wait for the next.
const MIN_CORKED_BYTES: usize = 256 << 10;

/// A connection for payloads, over TCP or RDMA. One end writes a payload at a time. After an error it is of no further use.
pub struct Stream {
    pub(super) endpoint: Arc<Endpoint>,
    pub(super) rail: Arc<Rail>,
    /// A caller's, while it is out of the pool.
    pub(super) tenancy: Option<Tenancy>,
    pub(super) peer: NodeId,
    /// The helper, if this is a relay.
    via: Option<NodeId>,
    service: Service,
    pub(super) wire: Arc<Wire>,
    timeout: Duration,
    express: bool,
    is_corked: Cell<bool>,
    /// That of the long fetch which it serves.
    began: Option<Began>,
    /// The rate of its interface, if that reports one.
    interface_bytes_per_s: OnceCell<Option<u64>>,
    stage: Stage,
    /// A caller's, until it has been tried.
    handshake: Option<Box<Tls>>,
    /// Outlasts the greeting only if payloads are encrypted.
    sealed: Option<RefCell<Sealed>>,
    /// The peer's, if it has shown a certificate.
    pub(super) admission: Option<Arc<Admission>>,
    /// Only if payloads may go by RDMA. It is taken out while it runs, so that its own calls reach the socket.
    pub(super) framed: Option<Box<Framed>>,
    /// The owners of file pages to which the kernel may still refer.
    pub(super) lent: Vec<Arc<dyn Send + Sync>>,
}

/// What a callee's stream keeps, beside its socket, while it has no thread.
pub(super) struct Layers {
    pub(super) sealed: Option<Sealed>,
    pub(super) framed: Option<Box<Framed>>,
}

/// How far a caller's greeting has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    OwesHandshake,
    AwaitsAnswer,
    Greeted,
}

/// Ends a stream's reads and writes from any thread. It has no effect once the stream is back in the pool.
#[derive(Clone)]
pub struct Canceller(Weak<Wire>);

pub(super) struct Wire {
    pub(super) socket: TcpStream,
    cancelled: AtomicBool,
}

impl Stream {
    pub(super) fn new(
        endpoint: Arc<Endpoint>,
        rail: Arc<Rail>,
        peer: NodeId,
        via: Option<NodeId>,
        service: Service,
        socket: TcpStream,
        Layers { sealed, framed }: Layers,
    ) -> io::Result<Self> {
        let (stage, sealed) = (Stage::Greeted, sealed.map(RefCell::new));
        let wire = Arc::new(Wire { socket, cancelled: AtomicBool::new(false) });
        let mut stream = Self {
            endpoint,
            rail,
            tenancy: None,
            peer,
            via,
            service,
            wire,
            timeout: Duration::ZERO,
            express: false,
            is_corked: Cell::new(false),
            began: None,
            interface_bytes_per_s: OnceCell::new(),
            stage,
            handshake: None,
            sealed,
            admission: None,
            framed,
            lent: Vec::new(),
        };
        stream.set_timeout(DEFAULT_TIMEOUT)?;
        Ok(stream)
    }

    /// Greets the callee. Whatever needs its reply is left for the first write or read, which can be
    /// cancelled, so that a paused callee blocks nobody here.
    pub(super) fn call(
        endpoint: Arc<Endpoint>,
        rail: Arc<Rail>,
        peer: NodeId,
        via: Option<NodeId>,
        service: Service,
        mut socket: TcpStream,
    ) -> io::Result<Self> {
        // Two nodes that need a helper have no better way between their cards.
        let rdma = endpoint.rdma.clone().filter(|rdma| via.is_none() && !rdma.is_tcp_only(peer));
        let mut framed = rdma.map(|rdma| Framed::new(Some(rdma)));
        let (stage, handshake) = match &endpoint.security {
            Some(security) if service.never_leaves_tls() => {
                framed = None;
                (Stage::OwesHandshake, Some(security.encrypting_caller()?))
            }
            Some(security) => (Stage::OwesHandshake, Some(security.caller()?)),
            None => {
                socket.write_all(&Hello::encode(&endpoint, peer, purpose(service, via, framed.is_some())))?;
                (Stage::AwaitsAnswer, None)
            }
        };
        Ok(Self {
            stage,
            handshake,
            ..Self::new(endpoint, rail, peer, via, service, socket, Layers { sealed: None, framed })?
        })
    }

    /// Makes sure of the callee before anything is sent to it.
    fn introduce(&mut self) -> io::Result<()> {
        if self.stage == Stage::OwesHandshake {
            let purpose = purpose(self.service, self.via, self.framed.is_some());
            let hello = Hello::encode(&self.endpoint, self.peer, purpose);
            self.stall_while(|| self.endpoint.is_mute_to(self.neighbour()))?;
            let mut tls = self.handshake.take().ok_or(io::ErrorKind::NotConnected)?;
            self.hear(|socket| sealed::introduce(&mut tls, socket, &hello))?;
            self.admission = tls.admission();
            self.sealed = Some(Sealed::new(*tls)?.into());
            self.stage = Stage::AwaitsAnswer;
            let are_all_encrypted = self.cipher().is_some() && !self.service.never_leaves_tls();
            if let Some(rdma) = self.endpoint.rdma.as_ref().filter(|_| are_all_encrypted) {
                rdma.fall_back(self.peer, Setback::Never, "payloads are encrypted");
                self.framed = None;
            }
        }
        Ok(())
    }

    /// Ends the greeting.
    pub(super) fn take_answer(&mut self, urgency: Urgency) -> io::Result<()> {
        self.introduce()?;
        self.stage = Stage::Greeted;
        let framed = self.framed.take();
        let answer: StreamAnswer = match &self.sealed {
            None => self.receive_within(handshake::MAX_BYTES, urgency)?,
            Some(sealed) => frame::decode(&self.hear(|socket| sealed.borrow_mut().first_frame(socket))?)
                .map_err(invalid_data)?,
        };
        self.framed = framed;
        self.sealed.take_if(|sealed| !sealed.get_mut().covers_payloads());
        Ok(answer.map(|rails| self.endpoint.rails.learn(self.peer, rails))?)
    }

    /// Runs a step of the TLS greeting that waits for the callee.
    fn hear<T>(&self, step: impl FnOnce(&TcpStream) -> io::Result<T>) -> io::Result<T> {
        self.wire.socket.set_read_timeout(Some(self.timeout))?;
        let outcome = step(&self.wire.socket);
        self.wire.socket.set_read_timeout(Some(self.timeout / waits_in(self.timeout)))?;
        self.check_cancelled()?;
        self.stall_while(|| self.endpoint.is_deaf_to(self.neighbour()))?;
        outcome.map_err(as_timeout)
    }

    /// The session through which payloads pass, if they are encrypted.
    pub(super) fn cipher(&self) -> Option<&RefCell<Sealed>> {
        self.sealed.as_ref().filter(|sealed| sealed.borrow().covers_payloads())
    }

    /// Sets how long a read or a write may make no progress before it is `TimedOut`. It starts at 30 s.
    ///
    /// Time spent waiting for this node's own link rate does not count.
    pub fn set_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        if timeout != self.timeout {
            self.wire.socket.set_read_timeout(Some(timeout / waits_in(timeout)))?;
            self.wire.socket.set_write_timeout(Some(timeout / waits_in(timeout)))?;
            self.timeout = timeout;
        }
        Ok(())
    }

    /// Lets this stream's background traffic go before that of others. Turns still go first.
    pub fn set_express(&mut self, express: bool) {
        self.express = express;
    }

    /// Says that what follows belongs to a turn's long fetch that began then, or to none. Older ones go first.
    pub fn set_began(&mut self, began: Option<Began>) {
        self.began = began;
    }

    pub(super) fn pass(&self, shaper: &Shaper, bytes: usize, urgency: Urgency) {
        match (urgency, self.began) {
            (Urgency::Turn, Some(began)) => shaper.pass_in_line(bytes, began),
            _ => shaper.pass(bytes, urgency, self.express),
        }
    }

    /// Whether a payload of these parts should go through [`Self::write_packed`], given the link and a sample of them.
    pub fn should_pack<'a>(&self, parts: impl IntoIterator<Item = &'a [u8], IntoIter: Clone>) -> bool {
        let codes = || self.endpoint.packing.codes_on(&self.wire.socket, &self.interface_bytes_per_s);
        !self.is_direct() && codes().is_some_and(|codes| codes.pays(parts))
    }

    /// Whether payloads move without a processor's help, so that they are best read straight into their place.
    pub fn is_direct(&self) -> bool {
        self.framed.as_ref().is_some_and(|framed| framed.expects_rdma(self))
    }

    /// A way to interrupt this stream.
    pub fn canceller(&self) -> Canceller {
        Canceller(Arc::downgrade(&self.wire))
    }

    /// Reads at least one byte. The end of the stream is `UnexpectedEof`.
    pub fn read(&mut self, buffer: &mut [u8], urgency: Urgency) -> io::Result<usize> {
        self.read_vectored(&mut [IoSliceMut::new(buffer)], urgency)
    }

    /// The same, into at least one of `places`. Only RDMA goes beyond the first, which saves it round trips.
    pub fn read_vectored(&mut self, places: &mut [IoSliceMut], urgency: Urgency) -> io::Result<usize> {
        if self.stage != Stage::Greeted {
            self.take_answer(urgency)?;
        }
        if let Some(mut framed) = self.framed.take() {
            let outcome = framed.read(self, places, urgency);
            self.framed = Some(framed);
            return outcome;
        }
        let buffer = &mut *places[0];
        let len = buffer.len().min(self.rail.inbound.piece_bytes());
        let outcome = self.await_progress(|mut socket| match self.cipher() {
            Some(cipher) => cipher.borrow_mut().read(socket, &mut buffer[..len]),
            None => socket.read(&mut buffer[..len]),
        });
        if outcome.is_ok() {
            self.lent.clear();
        }
        self.stall_while(|| self.endpoint.is_deaf_to(self.neighbour()))?;
        let count = outcome?;
        self.pass(&self.rail.inbound, count, urgency);
        Ok(count)
    }

    /// Fills `buffer`.
    pub fn read_exact(&mut self, mut buffer: &mut [u8], urgency: Urgency) -> io::Result<()> {
        while !buffer.is_empty() {
            let count = self.read(buffer, urgency)?;
            buffer = &mut buffer[count..];
        }
        Ok(())
    }

    /// Writes all of `bytes`.
    pub fn write_all(&mut self, bytes: &[u8], urgency: Urgency) -> io::Result<()> {
        self.write_all_vectored([bytes], urgency)
    }

    /// Writes all of `parts`, gathering small ones into one system call.
    pub fn write_all_vectored<'a>(
        &mut self,
        parts: impl IntoIterator<Item = &'a [u8]>,
        urgency: Urgency,
    ) -> io::Result<()> {
        self.introduce()?;
        let Some(mut framed) = self.framed.take() else { return self.write_to_socket(parts, urgency) };
        let outcome =
            framed.write(self, parts.into_iter().filter(|part| !part.is_empty()).collect(), urgency);
        self.framed = Some(framed);
        outcome
    }

    pub(super) fn write_to_socket<'a>(
        &mut self,
        parts: impl IntoIterator<Item = &'a [u8]>,
        urgency: Urgency,
    ) -> io::Result<()> {
        let piece_bytes = self.rail.outbound.piece_bytes();
        let (mut piece, mut len) = (SmallVec::<[_; 4]>::new(), 0);
        for mut part in parts {
            while !part.is_empty() {
                let room = piece_bytes - len;
                let (now, later) = part.split_at(if part.len().saturating_sub(room) <= CRUMB_BYTES {
                    part.len()
                } else {
                    room
                });
                piece.push(IoSlice::new(now));
                (part, len) = (later, len + now.len());
                if len >= piece_bytes {
                    self.write_piece(&mut std::mem::take(&mut piece), std::mem::take(&mut len), urgency)?;
                }
            }
        }
        if len > 0 {
            self.write_piece(&mut piece, len, urgency)?;
        }
        self.uncork()
    }

    pub(super) fn uncork(&self) -> io::Result<()> {
        if self.is_corked.take() { SockRef::from(&self.wire.socket).set_tcp_cork(false) } else { Ok(()) }
    }

    fn write_piece(&self, mut piece: &mut [IoSlice], len: usize, urgency: Urgency) -> io::Result<()> {
        self.pay_out(len, urgency, |_| {
            let written = match self.cipher() {
                Some(cipher) => cipher.borrow_mut().write(ProbingWriter(self), piece),
                None => ProbingWriter(self).write_vectored(piece),
            };
            written.inspect(|&count| IoSlice::advance_slices(&mut piece, count))
        })
    }

    /// Waits for the link to have room for `len` bytes, then calls `write` until none is left.
    ///
    /// A large piece leaves only in full packets, which saves a quarter of them. So a payload ends with [`Self::uncork`].
    pub(super) fn pay_out(
        &self,
        mut len: usize,
        urgency: Urgency,
        mut write: impl FnMut(usize) -> io::Result<usize>,
    ) -> io::Result<()> {
        self.pass(&self.rail.outbound, len, urgency);
        if len >= MIN_CORKED_BYTES && !self.is_corked.replace(true) {
            SockRef::from(&self.wire.socket).set_tcp_cork(true)?;
        }
        while len > 0 {
            self.stall_while(|| self.endpoint.is_mute_to(self.neighbour()))?;
            let count = write(len)?;
            self.endpoint.sent_bytes.fetch_add(count as u64, Ordering::Relaxed);
            len -= count;
        }
        Ok(())
    }

    /// Writes `message` as one frame.
    pub fn send(&mut self, message: &impl Serialize, urgency: Urgency) -> io::Result<()> {
        let mut wire = Vec::new();
        self.endpoint.protocol_with(self.peer).encode(message, &mut wire);
        self.write_all(&wire, urgency)
    }

    /// Reads one frame, and nothing beyond it.
    pub fn receive<M: DeserializeOwned>(&mut self, urgency: Urgency) -> io::Result<M> {
        self.receive_within(MAX_MESSAGE_BYTES, urgency)
    }

    pub(super) fn receive_within<M: DeserializeOwned>(
        &mut self,
        limit: usize,
        urgency: Urgency,
    ) -> io::Result<M> {
        let mut header = [0; frame::HEADER_BYTES];
        self.read_exact(&mut header, urgency)?;
        let len = frame::body_len(header, limit).map_err(invalid_data)?;
        let mut body = Vec::new();
        while body.len() < len {
            let filled = body.len();
            body.resize(len.min(filled + MESSAGE_STEP_BYTES), 0);
            self.read_exact(&mut body[filled..], urgency)?;
        }
        self.endpoint.protocol_with(self.peer).decode(&body).map_err(invalid_data)
    }

    pub(super) fn leads_to(&self, peer: NodeId, via: Option<NodeId>, service: Service) -> bool {
        (self.peer, self.via, self.service) == (peer, via, service)
    }

    /// The pool would never give such a stream out again.
    pub(super) fn is_relay_of_its_own(&self) -> bool {
        self.via.is_some() && self.via != self.endpoint.via(self.peer)
    }

    /// The node at the other end of the socket.
    fn neighbour(&self) -> NodeId {
        self.via.unwrap_or(self.peer)
    }

    /// Whether an idle stream is still good: the callee has neither closed it nor sent anything more.
    pub(super) fn is_quiet(&self) -> bool {
        !self.is_withdrawn() && matches!(self.becomes_readable(Duration::ZERO), Ok(false))
    }

    pub(super) fn is_withdrawn(&self) -> bool {
        self.admission.as_ref().is_some_and(|it| it.is_withdrawn())
    }

    pub(super) fn becomes_readable(&self, within: Duration) -> io::Result<bool> {
        if self.sealed.as_ref().is_some_and(|sealed| sealed.borrow().has_unread())
            || self.framed.as_ref().is_some_and(|framed| framed.has_unread())
        {
            return Ok(true);
        }
        let within = Timespec::try_from(within).map_err(io::Error::other)?;
        Ok(retry_on_intr(|| poll(&mut [PollFd::new(&self.wire.socket, PollFlags::IN)], Some(&within)))? > 0)
    }

    pub(super) fn into_parts(self) -> io::Result<(TcpStream, Layers)> {
        assert!(self.lent.is_empty(), "an exchange that sends a file ends with the peer's receipt");
        Ok((
            self.wire.socket.try_clone()?,
            Layers { sealed: self.sealed.map(RefCell::into_inner), framed: self.framed },
        ))
    }

    /// The stream as its next user should find it, out of the reach of its cancellers.
    pub(super) fn renew(mut self) -> Option<Self> {
        // A stream without frames sends files for less.
        if self.framed.is_some() && self.endpoint.rdma.as_ref()?.is_tcp_only(self.peer) {
            return None;
        }
        self.set_timeout(DEFAULT_TIMEOUT).ok()?;
        let wire = Arc::into_inner(self.wire).filter(|wire| !wire.cancelled.load(Ordering::Relaxed))?;
        Some(Self { wire: Arc::new(wire), express: false, began: None, tenancy: None, ..self })
    }

    /// Repeats `call` until the timeout is up. A firewall may forget one connection while all the others work, so
    /// nobody but the stream itself can notice that. Where only large packets are lost, only the writer can, and resets it.
    pub(super) fn await_progress(
        &self,
        mut call: impl FnMut(&TcpStream) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let (socket, mut is_probing) = (&self.wire.socket, false);
        let (mut repeats, mut losing_checks) = (0, 0);
        for _ in 0..waits_in(self.timeout) {
            match self.transfer(&mut call) {
                Err(error) if error.kind() == io::ErrorKind::TimedOut && error.raw_os_error().is_none() => {}
                Ok(count) if is_probing => return socket::set_probing(socket, false).map(|()| count),
                Err(error) if is_probing && error.kind() == io::ErrorKind::ConnectionReset => {
                    return Err(self.give_up_its_way());
                }
                outcome => return outcome,
            }
            let before = std::mem::replace(&mut repeats, socket::repeats(socket));
            losing_checks = if repeats >= before.max(1) { losing_checks + 1 } else { 0 };
            let is_losing = losing_checks >= LOSING_CHECKS && repeats > 2;
            if is_probing && (is_losing || socket::is_forgotten(socket)) {
                return Err(self.give_up_its_way());
            }
            if !is_probing && self.service.is_cheap_to_repeat() {
                is_probing = socket::set_probing(socket, true).is_ok();
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// A new stream would connect and be greeted, and then stall too.
    fn give_up_its_way(&self) -> io::Error {
        if self.via.is_none() {
            self.endpoint.rails.note_stall(Instant::now(), self.peer, &self.rail);
        }
        // An orderly end would wait behind the lost packet. If this fails, the connection has ended already.
        let _ = socket::abandon(&self.wire.socket);
        io::Error::new(io::ErrorKind::ConnectionReset, "the stream's packets go unanswered")
    }

    /// Makes one system call that moves at least a byte.
    fn transfer(&self, mut call: impl FnMut(&TcpStream) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            let outcome = call(&self.wire.socket);
            self.check_cancelled()?;
            return match outcome {
                Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
                // A socket that has a timeout reports this when its process is paused and resumed.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                outcome => outcome.map_err(as_timeout),
            };
        }
    }

    fn stall_while(&self, cut_off: impl Fn() -> bool) -> io::Result<()> {
        let mut since = None;
        while cut_off() {
            self.check_cancelled()?;
            if since.get_or_insert_with(Instant::now).elapsed() >= self.timeout {
                return Err(io::ErrorKind::TimedOut.into());
            }
            sleep(STALL_CHECK);
        }
        Ok(())
    }

    pub(super) fn check_cancelled(&self) -> io::Result<()> {
        if self.wire.cancelled.load(Ordering::Relaxed) {
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the stream was cancelled"));
        }
        if self.is_withdrawn() { Err(withdrawn()) } else { Ok(()) }
    }
}

/// A stream's socket, on which each write [awaits progress](Stream::await_progress).
///
/// It lies below the cipher, because bytes that have been sealed cannot be offered to that again.
struct ProbingWriter<'a>(&'a Stream);

impl Write for ProbingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.await_progress(|mut socket| socket.write(bytes))
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        self.0.await_progress(|mut socket| socket.write_vectored(parts))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Canceller {
    /// Makes the stream's current and later calls fail with `ConnectionAborted`. It does not block.
    pub fn cancel(&self) {
        if let Some(wire) = self.0.upgrade() {
            wire.cancelled.store(true, Ordering::Relaxed);
            // It fails only if the connection has already ended.
            let _ = wire.socket.shutdown(Shutdown::Both);
        }
    }
}

fn purpose(service: Service, via: Option<NodeId>, is_framed: bool) -> Purpose {
    match via {
        Some(helper) => Purpose::StreamVia(service, helper),
        None if is_framed => Purpose::FramedStream(service),
        None => Purpose::Stream(service),
    }
}

/// Into how many equal waits a `timeout` is cut.
fn waits_in(timeout: Duration) -> u32 {
    u32::try_from(timeout.as_nanos().div_ceil(PATH_CHECK.as_nanos())).unwrap_or(u32::MAX).max(1)
}

/// A blocking socket reports its timeout as `WouldBlock`.
fn as_timeout(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::WouldBlock { io::ErrorKind::TimedOut.into() } else { error }
}
