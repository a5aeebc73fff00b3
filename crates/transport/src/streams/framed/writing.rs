//! The writer's part: it asks for a connection when it first has a payload, and sends what the reader asks for.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;

use tensorkeel_core::frame;
use tensorkeel_verbs::QueuePair;

use super::connection::{Broken, Connection};
use super::{Frame, Framed, MIN_BATCH_BYTES, Payload, declined, total, unexpected};
use crate::handshake::invalid_data;
use crate::rdma::{Path, Rdma, Setback};
use crate::{Stream, Urgency};

/// How much a peer may write, such as reports of its progress, before it has read a payload.
const MAX_EARLY_BYTES: usize = 1 << 20;

/// What is left to write.
struct Parts<'a> {
    parts: VecDeque<&'a [u8]>,
    len: usize,
}

impl Framed {
    /// As [`Stream::write_all_vectored`]. Unlike a socket's, a large write returns only once the peer has read it.
    pub(in crate::streams) fn write(
        &mut self,
        stream: &mut Stream,
        parts: VecDeque<&[u8]>,
        urgency: Urgency,
    ) -> io::Result<()> {
        let mut rest = Parts { len: parts.iter().map(|part| part.len()).sum(), parts };
        if !std::mem::replace(&mut self.has_written, true) && self.rdma.is_none() {
            stream.send(&Frame::Unable, urgency)?;
        }
        while rest.len >= MIN_BATCH_BYTES
            && !self.is_amid_frame()
            && let Some(rdma) = self.rdma.clone()
            && self.connect(stream, &rdma, urgency)?
            && let Some(connection) = &self.connection
        {
            // The link's rate is waited for here, since the reader would take a wait within a payload for a stall.
            let payload = connection.payload(&rest.parts, stream.rail.outbound.large_piece_bytes());
            let len = total(&payload.stretches);
            stream.pass(&stream.rail.outbound, len, urgency);
            let taken = self.send_payload(stream, &rdma, &mut rest, payload, urgency)?;
            stream.endpoint.sent_bytes.fetch_add(taken as u64, Relaxed);
            rdma.sent_bytes.fetch_add(taken as u64, Relaxed);
            if taken < len {
                rdma.fallbacks.fetch_add(1, Relaxed);
                break;
            }
        }
        if rest.len == 0 {
            return Ok(());
        }
        let mut header = Vec::new();
        frame::encode(&Frame::Bytes(rest.len), &mut header);
        stream.write_to_socket([&header[..]].into_iter().chain(rest.parts.iter().copied()), urgency)
    }

    /// Makes sure of a connection whose path is not known to have failed, and returns whether there is one.
    fn connect(&mut self, stream: &mut Stream, rdma: &Rdma, urgency: Urgency) -> io::Result<bool> {
        let peer = stream.peer;
        if self.connection.as_ref().is_some_and(|it| !rdma.is_avoided(peer, it.path)) {
            return Ok(true);
        } else if !rdma.may_offer(peer) {
            return Ok(false);
        }
        (self.connection, self.accepted) = (None, None);
        let ports = rdma.ports();
        stream.send(&Frame::Offer(ports.iter().map(|port| port.address).collect()), urgency)?;
        let (port, theirs) = match self.next_answer(stream, urgency)? {
            Frame::Accept(port, theirs) => (ports.get(port).ok_or_else(unexpected)?, theirs),
            Frame::Decline(reason) => {
                rdma.fall_back(peer, Setback::NoPath, declined(&reason));
                return Ok(false);
            }
            _ => return Err(unexpected()),
        };
        let answer = match QueuePair::new(port)
            .and_then(|pair| Ok((pair.end(), Connection::new(pair, &theirs, rdma.traffic_class)?)))
        {
            Ok((ours, connection)) => {
                self.connection = Some(connection);
                Frame::Connect(ours)
            }
            Err(error) => {
                rdma.fall_back(peer, Setback::Failed(Path::new(&port.address, &theirs.address)), &error);
                Frame::Decline(error.to_string())
            }
        };
        stream.send(&answer, urgency)?;
        Ok(self.connection.is_some())
    }

    /// Has the reader take a `payload` from the start of `rest`. Returns how many bytes it took, and removes them.
    fn send_payload(
        &mut self,
        stream: &mut Stream,
        rdma: &Rdma,
        rest: &mut Parts,
        payload: Payload,
        urgency: Urgency,
    ) -> io::Result<usize> {
        let (peer, wire) = (stream.peer, stream.wire.clone());
        let blame = |Broken { path, reason }| {
            reason.into_iter().for_each(|reason| rdma.fall_back(peer, Setback::Failed(path), reason));
        };
        let (len, is_staged) = (total(&payload.stretches), payload.is_staged);
        stream.send(&Frame::Payload(payload), urgency)?;
        // Only the reader's next frame proves that it has the last batch, and did not give up just then.
        let (mut taken, mut unconfirmed) = (0, 0);
        loop {
            match self.next_answer(stream, urgency)? {
                // With no connection left, this end waits for the reader to give up too.
                Frame::Ask(_) if self.connection.is_none() => {}
                Frame::Ask(lens) if (1..=len - taken - unconfirmed).contains(&total(&lens)) => {
                    rest.advance(unconfirmed);
                    taken += std::mem::take(&mut unconfirmed);
                    let connection = self.connection.take().expect("see above");
                    match connection.send(&rest.parts, (&lens, is_staged), wire.socket.as_fd()) {
                        Ok(connection) => (self.connection, unconfirmed) = (Some(connection), total(&lens)),
                        Err(broken) => blame(broken),
                    }
                }
                Frame::Taken(count) if (taken..=len).contains(&count) => {
                    rest.advance(count - taken);
                    self.connection
                        .take_if(|_| count < len)
                        .map(Connection::given_up)
                        .into_iter()
                        .for_each(blame);
                    self.connection.iter().for_each(|connection| rdma.worked(peer, connection.path));
                    return Ok(count);
                }
                _ => return Err(unexpected()),
            }
        }
    }

    /// The next frame that concerns this end's writing. The peer's own bytes are set aside.
    fn next_answer(&mut self, stream: &mut Stream, urgency: Urgency) -> io::Result<Frame> {
        loop {
            match self.next_frame(stream, urgency)? {
                Frame::Unable => {}
                Frame::Bytes(len) if len <= MAX_EARLY_BYTES - self.early.len() => {
                    let mut bytes = vec![0; len];
                    stream.read_exact(&mut bytes, urgency)?;
                    self.early.extend(bytes);
                }
                Frame::Bytes(_) | Frame::Offer(_) | Frame::Payload(_) => {
                    return Err(invalid_data("both ends of a stream wrote a payload at once"));
                }
                frame => return Ok(frame),
            }
        }
    }
}

impl Parts<'_> {
    fn advance(&mut self, mut count: usize) {
        self.len -= count;
        while let Some(part) = self.parts.pop_front_if(|part| part.len() <= count) {
            count -= part.len();
        }
        self.parts.front_mut().into_iter().for_each(|part| *part = &part[count..]);
    }
}
