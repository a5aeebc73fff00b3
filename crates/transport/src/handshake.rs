//! The first frame each way on every connection, inside TLS if the cluster has certificates.
//!
//! The caller does not wait for the answer before it sends more: a callee that refuses reads nothing
//! further, so the check costs no round trip. The preamble and [`Refusal`] keep their form in every
//! protocol version, so that nodes of different versions can tell each other what is wrong.
//!
//! The caller picks the version, from the range in the callee's record. The preamble names it.

use std::io;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ClusterId, NodeId, Protocol, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::endpoint::{Endpoint, Whereabouts};
use crate::tls::Handshakes;
use crate::{Security, Service};

/// The longest frame of a handshake.
pub(crate) const MAX_BYTES: usize = 1024;
const MAGIC: [u8; 4] = *b"keel";
/// How TLS begins. The length of a [`Hello`] never looks like this.
const TLS_OPENING: &[u8] = &[22, 3];
/// How the reason begins for which a superseded caller is refused.
const LATER_LIFE: &str = "a later life of";
/// The same for one of another protocol version.
const SPEAKS: &str = "the callee speaks";

/// The caller's first frame, after the magic and the protocol version.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    cluster: ClusterId,
    pub(crate) from: NodeId,
    /// Lets the callee call back before the metadata store has told it of the caller.
    pub(crate) from_address: String,
    to: NodeId,
    pub(crate) purpose: Purpose,
}

/// What a connection is for.
#[derive(Serialize, Deserialize)]
pub(crate) enum Purpose {
    Link(Serial),
    Stream(Service),
    /// Asks the callee to be a helper, and to join this connection to that node.
    Relay(NodeId),
    /// A link or a stream that comes through that helper.
    LinkVia(Serial, NodeId),
    StreamVia(Service, NodeId),
    /// A stream on which payloads may go by RDMA, unless they turn out to be encrypted.
    FramedStream(Service),
}

/// Orders the connections on which one node has sent its messages.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Serial(pub(crate) u64);

/// The callee's first frame. It has a serial if the callee will send its own messages on this link.
pub(crate) type Answer = Result<Option<Serial>, Refusal>;

/// That on a stream. It has the addresses of the callee's rails, but for the first.
pub(crate) type StreamAnswer = Result<Vec<SocketAddr>, Refusal>;

/// Why a callee will not talk.
#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
#[error("refused: {reason}")]
pub(crate) struct Refusal {
    /// Somebody else has the address, so the process that was called is gone.
    gone: bool,
    reason: String,
}

impl Hello {
    /// The frame with which `endpoint` calls `to`.
    pub(crate) fn encode(endpoint: &Endpoint, to: NodeId, purpose: Purpose) -> Vec<u8> {
        let from_address = endpoint.address.clone();
        let hello = Self { cluster: endpoint.cluster, from: endpoint.id, from_address, to, purpose };
        let mut wire = Vec::new();
        let protocol = endpoint.protocol_with(to);
        protocol.encode(&(MAGIC, protocol.0.to_le_bytes(), hello), &mut wire);
        wire
    }

    /// Decodes a caller's first frame, and checks that it is meant for `endpoint`.
    pub(crate) fn admit(body: &[u8], endpoint: &Endpoint) -> Result<(Self, Protocol), Refusal> {
        let refusal = |gone, reason| Refusal { gone, reason };
        let Some((version, rest)) = body.strip_prefix(&MAGIC).and_then(<[u8]>::split_first_chunk) else {
            return Err(refusal(false, "this port speaks only to tensorkeel nodes".into()));
        };
        let protocol = Protocol(u16::from_le_bytes(*version));
        if !endpoint.protocols.contains(protocol) {
            let reason = format!("{SPEAKS} {}, not {}", endpoint.protocols, protocol.0);
            return Err(refusal(false, reason));
        }
        let hello: Self = protocol.decode(rest).map_err(|error| refusal(false, error.to_string()))?;
        if hello.cluster != endpoint.cluster {
            Err(refusal(true, format!("the callee is in {:?}, not {:?}", endpoint.cluster, hello.cluster)))
        } else if hello.to != endpoint.id {
            Err(refusal(true, format!("the callee is {:?}, not {:?}", endpoint.id, hello.to)))
        } else if matches!(endpoint.locate(hello.from), Whereabouts::Superseded) {
            Err(refusal(
                false,
                format!("{LATER_LIFE} {:?} has started, or it has expired or was forgotten", hello.from),
            ))
        } else {
            Ok((hello, protocol))
        }
    }
}

impl Refusal {
    /// Whether `error` is a callee's word that the caller's node has started again.
    pub(crate) fn is_for_a_later_life(error: &io::Error) -> bool {
        let refusal = error.get_ref().and_then(|inner| inner.downcast_ref::<Self>());
        refusal.is_some_and(|refusal| refusal.reason.starts_with(LATER_LIFE))
    }

    /// For a caller whose certificate no longer counts.
    pub(crate) fn revoked() -> Self {
        Self { gone: false, reason: "the caller's certificate has been revoked".into() }
    }

    /// For a caller that wants more of a listener than streams.
    pub(crate) fn not_a_stream() -> Self {
        Self { gone: false, reason: "the callee serves only streams".into() }
    }

    /// For a caller whose first bytes show that it disagrees with `endpoint` about using certificates.
    pub(crate) fn of_opening(opening: &[u8], endpoint: &Endpoint) -> Option<Self> {
        let reason = match (opening, &endpoint.security) {
            (TLS_OPENING, None) => "the caller has certificates and the callee has none: give both --certs",
            ([_, 0], Some(_)) => "the callee has certificates and the caller has none: give both --certs",
            _ => return None,
        };
        Some(Self { gone: false, reason: reason.into() })
    }
}

impl From<Refusal> for io::Error {
    fn from(refusal: Refusal) -> Self {
        let kind = if refusal.gone { io::ErrorKind::ConnectionRefused } else { io::ErrorKind::InvalidData };
        Self::new(kind, refusal)
    }
}

/// Whether a node that has joined answers at `address`, and may be of a release with which this one cannot work.
///
/// With `security`, any node that has a certificate of this cluster counts. It fails if the host is out of reach.
pub async fn finds_other_release(address: &str, security: Option<&Security>) -> io::Result<bool> {
    match TcpStream::connect(address).await {
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Ok(false),
        socket => Ok(is_other_release(socket?, security).await.unwrap_or(false)),
    }
}

async fn is_other_release(mut socket: TcpStream, security: Option<&Security>) -> io::Result<bool> {
    if let Some(security) = security {
        return security.call(&socket, &Handshakes::default()).await.map(|_| true);
    }
    let (mut preamble, mut header) = (Vec::new(), [0; frame::HEADER_BYTES]);
    frame::encode(&(MAGIC, Protocol::NEWEST.0.to_le_bytes()), &mut preamble);
    socket.write_all(&preamble).await?;
    socket.read_exact(&mut header).await?;
    let answer = Protocol::NEWEST.decode::<Answer>(&read_first_frame(&mut socket, header).await?);
    Ok(answer.map_err(invalid_data)?.is_err_and(|refusal| refusal.reason.starts_with(SPEAKS)))
}

/// The frame that holds `answer`.
pub(crate) fn encode_answer(answer: &Result<impl Serialize, Refusal>) -> Vec<u8> {
    let mut wire = Vec::new();
    frame::encode(answer, &mut wire);
    wire
}

/// Reads the body that follows the `header` of a caller's first frame, and nothing beyond it.
pub(crate) async fn read_first_frame(
    socket: &mut TcpStream,
    header: [u8; frame::HEADER_BYTES],
) -> io::Result<Vec<u8>> {
    let mut body = vec![0; frame::body_len(header, MAX_BYTES).map_err(invalid_data)?];
    socket.read_exact(&mut body).await?;
    Ok(body)
}

/// The error for a peer that sent something malformed.
pub(crate) fn invalid_data(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
