//! A stream whose large writes can go by RDMA. Its socket then carries [`Frame`]s, and its users see the same bytes.
//!
//! The writer announces a payload, and where its bytes do not lie in a row. The reader posts a batch of receives into the
//! places that it was given, and asks for those messages, of which none spans a gap at either end. The writer posts sends
//! from the bytes that it was given. So each end posts only on its own memory, and only within the call that borrows it.
//!
//! The reader ends each payload by saying how much it has. If that is not all, the rest follows on the socket. That is
//! the one way to fall back, whatever failed and at whichever end.

mod connection;
mod reading;
mod writing;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_verbs::{Address, End, QueuePair};

use self::connection::Connection;
use super::Stream;
use crate::Urgency;
use crate::handshake::invalid_data;
use crate::rdma::{Path, Rdma, Setback};

/// Less is not worth a round trip.
const MIN_BATCH_BYTES: usize = 32 << 10;
/// It fits an offer of several hundred ports, and the stretches of a payload.
const MAX_FRAME_BYTES: usize = 16 << 10;
const NO_RDMA: &str = "RDMA is off here, or there is no device";

/// One end of such a stream. Its methods are given the stream without it, which is then the bare socket.
pub(super) struct Framed {
    /// A callee without RDMA still reads and writes frames, since its caller did not wait to be told.
    rdma: Option<Arc<Rdma>>,
    has_written: bool,
    /// Made for the peer's offer, and not connected yet.
    accepted: Option<(QueuePair, Path)>,
    connection: Option<Connection>,
    inbound: Inbound,
    /// What the peer wrote while this end was writing a payload.
    early: VecDeque<u8>,
}

/// What the peer has announced, and this end has yet to read.
enum Inbound {
    Nothing,
    OnSocket { left: usize },
    ByRdma { taken: usize, rest: Payload },
}

/// Bytes that a writer has for the asking.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Payload {
    /// The lengths of the parts that lie in a row.
    stretches: VecDeque<u32>,
    /// The writer copies them, so a batch must fit its buffer.
    is_staged: bool,
}

#[derive(Debug, Serialize, Deserialize)]
enum Frame {
    /// This many of the stream's bytes follow on the socket.
    Bytes(usize),
    /// The first frame of a callee that has no RDMA.
    Unable,
    /// A writer needs a new connection, from one of these ports.
    Offer(Vec<Address>),
    /// The reader has chosen the port at this position.
    Accept(usize, End),
    /// In place of `Accept` or `Connect`, with the reason.
    Decline(String),
    /// The writer's end is ready.
    Connect(End),
    /// The stream's next bytes are to be asked for.
    Payload(Payload),
    /// The reader has posted receives of these sizes.
    Ask(Vec<u32>),
    /// The reader has this much of the payload, and nothing is posted any more.
    Taken(usize),
}

impl Framed {
    pub(super) fn new(rdma: Option<Arc<Rdma>>) -> Box<Self> {
        let (inbound, early) = (Inbound::Nothing, VecDeque::new());
        Box::new(Self { rdma, has_written: false, accepted: None, connection: None, inbound, early })
    }

    /// Whether something has arrived that the socket does not show.
    pub(super) fn has_unread(&self) -> bool {
        self.is_amid_frame() || !self.early.is_empty()
    }

    fn is_amid_frame(&self) -> bool {
        !matches!(self.inbound, Inbound::Nothing)
            || self.connection.as_ref().is_some_and(Connection::has_staged)
    }

    /// Whether the next payload is likely to go by RDMA.
    pub(super) fn expects_rdma(&self, stream: &Stream) -> bool {
        self.rdma.as_ref().is_some_and(|rdma| rdma.may_offer(stream.peer))
    }

    fn next_frame(&self, stream: &mut Stream, urgency: Urgency) -> io::Result<Frame> {
        let frame = stream.receive_within(MAX_FRAME_BYTES, urgency)?;
        if let (Frame::Unable, Some(rdma)) = (&frame, &self.rdma) {
            rdma.fall_back(stream.peer, Setback::Never, declined(NO_RDMA));
        }
        Ok(frame)
    }
}

fn total<'a>(lens: impl IntoIterator<Item = &'a u32>) -> usize {
    lens.into_iter().map(|len| *len as usize).sum()
}

fn declined(reason: &str) -> io::Error {
    io::Error::other(format!("the peer says: {}", reason.escape_debug()))
}

fn unexpected() -> io::Error {
    invalid_data("a frame came out of turn")
}
