//! A stream's queue pair, and the buffer through which it copies bytes that are few or not registered.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut, Write};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use tensorkeel_verbs::{Buffer, Device, End, MAX_MESSAGES, QueuePair, Wait};

use super::{MIN_BATCH_BYTES, Payload, total};
use crate::rdma::Path;

const MAX_BATCH_BYTES: usize = 4 << 20;
/// Their lengths fit a frame.
const MAX_STRETCHES: usize = 2048;
/// Smaller parts are copied, since a batch of them would hold less than the buffer does.
const MIN_DIRECT_BYTES: usize = STAGING_BYTES / MAX_MESSAGES;
const STAGING_BYTES: usize = 256 << 10;
/// How long one batch may take before the rest goes over TCP.
const STALL: Duration = Duration::from_secs(1);
/// A stream that is closed after a batch has taken this long counts against its path. Otherwise a dead path would
/// never be found out by callers that have other sources, and so do not wait.
const SUSPICIOUS: Duration = Duration::from_millis(250);

/// It is used up by a batch that fails.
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
    pub(super) fn new(pair: QueuePair, other: &End, traffic_class: u8) -> io::Result<Self> {
        let path = Path::new(&pair.port().address, &other.address);
        let route = format!("between {} and {}", pair.port(), other.address);
        let staging = Buffer::new(&pair.port().device, STAGING_BYTES)?;
        Ok(Self { pair: pair.connect(other, traffic_class)?, path, route, staging, staged: 0..0 })
    }

    pub(super) fn has_staged(&self) -> bool {
        !self.staged.is_empty()
    }

    /// The start of `parts`, up to `limit` bytes, as far as it is all sent in place or all copied.
    pub(super) fn payload(&self, parts: &VecDeque<&[u8]>, limit: usize) -> Payload {
        let (device, mut left) = (&self.pair.port().device, limit.min(u32::MAX as usize));
        let mut stretches = VecDeque::new();
        for mut part in parts.iter().copied().take_while(|part| is_direct(device, part)) {
            while let len @ 1.. = device.registered_bytes(part).min(left)
                && stretches.len() < MAX_STRETCHES
            {
                stretches.push_back(len as u32);
                (part, left) = (&part[len..], left - len);
            }
            if !part.is_empty() {
                break;
            }
        }
        let is_staged = stretches.is_empty();
        if is_staged {
            let copied = parts.iter().take_while(|part| !is_direct(device, part));
            stretches.push_back(copied.map(|part| part.len()).sum::<usize>().min(left) as u32);
        }
        Payload { stretches, is_staged }
    }

    /// Sends the start of `parts` as messages of these `lens`.
    pub(super) fn send(
        mut self,
        parts: &VecDeque<&[u8]>,
        (lens, is_staged): (&[u32], bool),
        socket: BorrowedFd,
    ) -> Result<Self, Broken> {
        let (mut parts, mut part) = (parts.iter().copied(), &[][..]);
        if is_staged {
            let copy = &mut self.staging[..total(lens).min(STAGING_BYTES)];
            let mut gap = &mut *copy;
            while !gap.is_empty()
                && let Some(part) = parts.next()
            {
                gap.write_all(&part[..part.len().min(gap.len())]).expect("it fits");
            }
            (parts, part) = (Default::default(), copy);
        }
        let message = |len: &u32| {
            if part.is_empty() {
                part = parts.next()?;
            }
            part.split_off(..*len as usize)
        };
        let (messages, start) = (Option::<Vec<_>>::from_iter(lens.iter().map(message)), Instant::now());
        let messages = messages.ok_or_else(|| io::Error::other("the peer asked for a message across a gap"));
        let outcome = messages.and_then(|messages| self.pair.send(&messages, wait(socket)));
        Ok(Self {
            pair: outcome.map_err(|error| Broken::new(self.path, &self.route, start, &error))?,
            ..self
        })
    }

    /// Receives up to `limit` of the first bytes of `payload`, which it cuts off, and returns how many. They go to the start of
    /// `places`, or else are kept for [`Self::unstage`].
    ///
    /// `ask` is told what has been posted, and says whether it could tell the peer.
    pub(super) fn receive(
        mut self,
        places: &mut [IoSliceMut],
        (payload, limit): (&mut Payload, usize),
        socket: BorrowedFd,
        ask: impl FnOnce(Vec<u32>) -> bool,
    ) -> Result<(Self, usize), Broken> {
        let (device, start) = (&self.pair.port().device, Instant::now());
        let is_direct = places.iter().map(|it| it.len()).sum::<usize>() >= MIN_BATCH_BYTES
            && is_direct(device, &places[0]);
        let places = if is_direct {
            places.iter_mut().map(|it| &mut **it).collect()
        } else {
            vec![&mut self.staging[..]]
        };
        let limit = limit.min(if payload.is_staged { STAGING_BYTES } else { MAX_BATCH_BYTES });
        let mut batch = cut(device, places, &mut payload.stretches, limit);
        let lens = Vec::from_iter(batch.iter().map(|place| place.len() as u32));
        let len = total(&lens);
        let posted = || if ask(lens) { Ok(()) } else { Err(io::ErrorKind::ConnectionAborted.into()) };
        let outcome = self.pair.receive(&mut batch, wait(socket), posted);
        let pair = outcome.map_err(|error| Broken::new(self.path, &self.route, start, &error))?;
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
    bytes.len() >= MIN_DIRECT_BYTES && device.registered_bytes(bytes) > 0
}

/// The places of one batch, of up to `left` bytes. It takes them off the writer's `stretches`.
fn cut<'a>(
    device: &Device,
    places: Vec<&'a mut [u8]>,
    stretches: &mut VecDeque<u32>,
    mut left: usize,
) -> Vec<&'a mut [u8]> {
    let mut batch = Vec::new();
    for mut place in places {
        while !place.is_empty() {
            let Some(stretch) = stretches.front_mut().filter(|_| batch.len() < MAX_MESSAGES) else {
                return batch;
            };
            let len @ 1.. = device.registered_bytes(place).min(*stretch as usize).min(left) else {
                return batch;
            };
            batch.extend(place.split_off_mut(..len));
            (*stretch, left) = (*stretch - len as u32, left - len);
            stretches.pop_front_if(|stretch| *stretch == 0);
        }
    }
    batch
}

fn wait(socket: BorrowedFd) -> Wait {
    Wait { timeout: STALL, socket: Some(socket) }
}
