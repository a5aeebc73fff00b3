//! Counts what nodes send, by reading the simulated wire.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use parking_lot::Mutex;
use tensorkeel_core::{ClusterId, NodeId, frame};
use tensorkeel_protocol::directory::Message;
use tensorkeel_simkernel::Tap;
use tensorkeel_transport::Channel;

/// Messages and their bytes. Outside the control links, a message is one write.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Count {
    /// How many.
    pub messages: u64,
    /// Their size, with framing.
    pub bytes: u64,
}

/// What a cluster has done, in all or during some time.
#[derive(Debug, Clone, Default)]
pub struct Work {
    /// By channel, as in `Sweeps`, and by message for the directory, as in `Directory::Beat`.
    /// The other kinds are `handshake`, `stream`, `relayed` and `etcd`.
    pub sent: BTreeMap<String, Count>,
    /// Requests that owners have served through their logs.
    pub commits: u64,
    /// Bytes written to the cache's drives.
    pub disk_written_bytes: u64,
    /// How often a node's thread was given a processor.
    pub wakeups: u64,
    /// TCP connections that were attempted.
    pub dials: u64,
}

impl Work {
    /// All kinds together.
    pub fn total(&self) -> Count {
        let sum = |part: fn(&Count) -> u64| self.sent.values().map(part).sum();
        Count { messages: sum(|it| it.messages), bytes: sum(|it| it.bytes) }
    }
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, Count { messages, bytes }) in self.sent.iter().chain([(&"all".into(), &self.total())]) {
            writeln!(f, "{kind:24} {messages:10} messages {bytes:12} bytes")?;
        }
        write!(
            f,
            "{} commits, {} bytes to drives, {} wake-ups, {} dials",
            self.commits, self.disk_written_bytes, self.wakeups, self.dials
        )
    }
}

/// One direction of a connection.
enum Flow {
    Other(&'static str),
    Link { unfinished: Vec<u8>, is_greeted: bool },
}

pub(crate) struct Wiretap {
    etcd: Ipv4Addr,
    pub(crate) sent: Arc<Mutex<BTreeMap<String, Count>>>,
    flows: BTreeMap<usize, Flow>,
    /// By the first two bytes of a message.
    kinds: BTreeMap<Vec<u8>, String>,
}

impl Wiretap {
    pub(crate) fn new(etcd: Ipv4Addr) -> Self {
        Self { etcd, sent: Arc::default(), flows: BTreeMap::new(), kinds: BTreeMap::new() }
    }

    /// What a connection is for, unless it is a link. The numbers are those of the handshake's `Purpose`.
    fn classify(&self, to: SocketAddrV4, bytes: &[u8]) -> Option<&'static str> {
        type Hello<'a> = ([u8; 6], ClusterId, NodeId, &'a str, NodeId, u8);
        let hello = bytes.get(frame::HEADER_BYTES..).and_then(|body| frame::first::<Hello>(body).ok());
        match hello.map(|(.., purpose)| purpose) {
            _ if *to.ip() == self.etcd => Some("etcd"),
            Some(0) => None,
            Some(2..=4) => Some("relayed"),
            _ => Some("stream"),
        }
    }
}

impl Tap for Wiretap {
    fn sent(&mut self, socket: usize, peer: usize, to: SocketAddrV4, bytes: &[u8]) {
        if !self.flows.contains_key(&socket) {
            let kind = self.classify(to, bytes);
            let flow = || kind.map_or(Flow::Link { unfinished: Vec::new(), is_greeted: false }, Flow::Other);
            self.flows.extend([(socket, flow()), (peer, flow())]);
        }
        let mut sent = self.sent.lock();
        let mut count = |kind: &str, bytes: usize| {
            let count = if let Some(count) = sent.get_mut(kind) {
                count
            } else {
                sent.entry(kind.into()).or_default()
            };
            (count.messages, count.bytes) = (count.messages + 1, count.bytes + bytes as u64);
        };
        match self.flows.get_mut(&socket).expect("it was just entered") {
            Flow::Other(kind) => count(kind, bytes.len()),
            Flow::Link { unfinished, is_greeted } => {
                unfinished.extend(bytes);
                let mut rest = &unfinished[..];
                while let Ok(Some(body)) = frame::peek(rest, usize::MAX) {
                    let (start, len) = (&body[..body.len().min(2)], frame::HEADER_BYTES + body.len());
                    if !std::mem::replace(is_greeted, true) {
                        count("handshake", len);
                    } else if let Some(kind) = self.kinds.get(start) {
                        count(kind, len);
                    } else {
                        count(self.kinds.entry(start.into()).or_insert(kind_of(body)), len);
                    }
                    rest = &rest[len..];
                }
                *unfinished = rest.into();
            }
        }
    }
}

fn kind_of(body: &[u8]) -> String {
    match (frame::first::<Channel>(body), frame::decode::<(Channel, Message)>(body)) {
        (_, Ok((Channel::Directory, message))) => {
            format!(
                "Directory::{}",
                String::from_iter(format!("{message:?}").chars().take_while(char::is_ascii_alphabetic))
            )
        }
        (Ok(channel), _) => format!("{channel:?}"),
        _ => "unknown".into(),
    }
}
