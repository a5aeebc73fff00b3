//! A stream's queue pair, and the buffer through which it copies bytes that are few or not registered.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use tensorkeel_verbs::{Buffer, Device, End, QueuePair, Wait};

use super::MIN_MESSAGE_BYTES;
use crate::rdma::Path;

const MAX_MESSAGE_BYTES: usize = 2 << 20;
const STAGING_BYTES: usize = 256 << 10;
/// How long one message may take before the rest goes over TCP.
const STALL: Duration = Duration::from_secs(1);
/// A stream that is closed after a message has taken this long counts against its path. Otherwise a dead path would
/// never be found out by callers that have other sources, and so do not wait.
const SUSPICIOUS: Duration = Duration::from_millis(250);

/// It is used up by a message that fails.
pub(super) struct Connection {
    pair: QueuePair,
    pub(super) path: Path,
    /// Both ends, for a person.
    route: String,
    staging: Buffer,
    /// What has been received there, and not read yet.
    staged: Range<usize>,
}

/// The end of a connection.
pub(super) struct Broken {
    pub(super) path: Path,
    /// `None` if it is the stream that has ended, through no fault of the path.
    pub(super) reason: Option<String>,
}

impl Connection {
    pub(super) fn new(pair: QueuePair, other: &End) -> io::Result<Self> {
        let path = Path::new(&pair.port().address, &other.address);
        let route = format!("between {} and {}", pair.port(), other.address);
        let staging = Buffer::new(&pair.port().device, STAGING_BYTES)?;
        Ok(Self { pair: pair.connect(other)?, path, route, staging, staged: 0..0 })
    }

    pub(super) fn has_staged(&self) -> bool {
        !self.staged.is_empty()
    }

    /// Sends the start of `parts`, up to `limit` bytes, as one message. Returns how much that was.
    pub(super) fn send<'a>(
        mut self,
        parts: impl Iterator<Item = &'a [u8]>,
        limit: usize,
        socket: BorrowedFd,
    ) -> Result<(Self, usize), Broken> {
        let (mut direct, mut copied, room) = (None, 0, limit.min(STAGING_BYTES));
        for part in parts {
            if is_direct(&self.pair.port().device, part) {
                direct = (copied == 0).then(|| &part[..part.len().min(limit)]);
                break;
            }
            let count = part.len().min(room - copied);
            self.staging[copied..][..count].copy_from_slice(&part[..count]);
            copied += count;
            if copied == room {
                break;
            }
        }
        let (message, start) = (direct.unwrap_or(&self.staging[..copied]), Instant::now());
        let (len, outcome) = (message.len(), self.pair.send(message, wait(socket)));
        let pair = outcome.map_err(|error| Broken::new(self.path, &self.route, start, &error))?;
        Ok((Self { pair, ..self }, len))
    }

    /// Receives one message of up to `limit` bytes, into `buffer` or else for [`Self::unstage`], and returns its length.
    ///
    /// `ask` is told how much room has been posted, and says whether it could tell the peer.
    pub(super) fn receive(
        mut self,
        buffer: &mut [u8],
        limit: usize,
        socket: BorrowedFd,
        ask: impl FnOnce(usize) -> bool,
    ) -> Result<(Self, usize), Broken> {
        let is_direct = is_direct(&self.pair.port().device, buffer);
        let place = if is_direct { buffer } else { &mut self.staging };
        let (room, start) = (place.len().min(limit).min(MAX_MESSAGE_BYTES), Instant::now());
        let posted = || if ask(room) { Ok(()) } else { Err(io::ErrorKind::ConnectionAborted.into()) };
        let outcome = self.pair.receive(&mut place[..room], wait(socket), posted).and_then(|(pair, len)| {
            if len == 0 { Err(io::Error::other("a message was empty")) } else { Ok((pair, len)) }
        });
        let (pair, len) = outcome.map_err(|error| Broken::new(self.path, &self.route, start, &error))?;
        Ok((Self { pair, staged: 0..if is_direct { 0 } else { len }, ..self }, len))
    }

    /// Moves staged bytes to `buffer`, and returns how many.
    pub(super) fn unstage(&mut self, buffer: &mut [u8]) -> usize {
        let count = self.staged.len().min(buffer.len());
        buffer[..count].copy_from_slice(&self.staging[self.staged.start..][..count]);
        self.staged.start += count;
        count
    }

    /// For a payload that the reader has cut short.
    pub(super) fn given_up(self) -> Broken {
        Broken { path: self.path, reason: Some(format!("{}: the peer gave up", self.route)) }
    }
}

impl Broken {
    fn new(path: Path, route: &str, start: Instant, error: &io::Error) -> Self {
        let reason = match error.kind() {
            io::ErrorKind::ConnectionAborted if start.elapsed() < SUSPICIOUS => None,
            io::ErrorKind::ConnectionAborted => {
                Some(format!("{route}: a stream ended with a message overdue"))
            }
            _ => Some(format!("{route}: {error}")),
        };
        Self { path, reason }
    }
}

fn is_direct(device: &Device, bytes: &[u8]) -> bool {
    bytes.len() >= MIN_MESSAGE_BYTES && device.is_registered(bytes)
}

fn wait(socket: BorrowedFd) -> Wait {
    Wait { timeout: STALL, socket: Some(socket) }
}
