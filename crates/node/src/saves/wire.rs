//! What nodes say to each other about saved weights: both sides of each exchange. Everything here blocks.
//!
//! Bytes travel bare, and their receiver checks them against the hash that it was told to expect.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tensorkeel_core::NodeId;
use tensorkeel_core::weights::{Blob, CHUNK_BYTES, MAX_BLOB_BYTES, PlacementGroupId};
use tensorkeel_protocol::saving::{Holding, Question};
use tensorkeel_transport::{Service, Stream, Streams, Urgency};

use super::disk::each_chunk;
use super::order::{Asker, Keep, Refusal};
use super::replica_writer::ReplicaWriter;

/// Frames are tiny and show that a node is alive, so they do not queue behind payloads.
const FRAMES: Urgency = Urgency::Turn;
const PAYLOAD: Urgency = Urgency::Background;
/// How long a node may take over its first word.
pub(super) const GREETING: Duration = Duration::from_secs(3);
/// How long a source may stall in the middle of a blob.
const SOURCE_STALL: Duration = Duration::from_secs(10);
/// How long a replica writer or its asker may be silent. It covers a stalled source and a slow `fsync`.
const REPLICA_WRITER_STALL: Duration = Duration::from_secs(20);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// How many different readings of one range a source gives.
const MAX_READINGS: usize = 4;

#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// Answered by whether the node stays, and its disk still works.
    Ping,
    /// Answered by whether the blob is there, and then by its bytes. Damage closes the stream.
    Fetch(Blob),
    /// Answered by [`Report`]s.
    Keep(Keep),
    /// A chunk or the list of hashes, as the blob's files have it. Each reading follows a `true`, and the last is
    /// followed by `false`.
    ReadUnverified(Blob, Range<u64>),
    /// Answered by a [`Holding`] for each.
    Holds(Vec<Question>),
    /// Look after these, whose files you have under others. Answered by `true`.
    TakeOn(Vec<PlacementGroupId>),
}

#[derive(Serialize, Deserialize)]
enum Report {
    Advanced(u64),
    /// Answered by the blob's chunks. Each follows a `true`, and a `false` says that the asker still waits for it.
    Want(Blob),
    Done(Result<(), Refusal>),
    /// A sign of life that is no progress.
    Waiting,
}

/// Whether the process `peer` answers and is not stopping, and its disk does not hang.
pub(super) fn ping(streams: &Streams, peer: NodeId) -> bool {
    exchange(streams, peer, &Order::Ping, |stream| stream.receive(FRAMES)).unwrap_or(false)
}

/// The answers of `peer` to `questions`.
pub(super) fn holdings(
    streams: &Streams,
    peer: NodeId,
    questions: Vec<Question>,
) -> io::Result<Vec<Holding>> {
    let count = questions.len();
    exchange(streams, peer, &Order::Holds(questions), |stream| {
        (0..count).map(|_| stream.receive(FRAMES)).collect()
    })
}

/// Has `peer` look after `placement_groups`.
pub(super) fn take_on(
    streams: &Streams,
    peer: NodeId,
    placement_groups: Vec<PlacementGroupId>,
) -> io::Result<bool> {
    exchange(streams, peer, &Order::TakeOn(placement_groups), |stream| stream.receive(FRAMES))
}

/// Passes what `source` has of `blob` to `sink`, unverified. Returns whether it has it.
pub(super) fn fetch(
    streams: &Streams,
    source: NodeId,
    blob: Blob,
    sink: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<bool> {
    exchange(streams, source, &Order::Fetch(blob), |stream| {
        let present = stream.receive(FRAMES)?;
        if present {
            stream.set_timeout(SOURCE_STALL)?;
            receive_blob(stream, blob, sink)?;
        }
        Ok(present)
    })
}

/// What the files of `blob` at `source` have in `range`, damaged or not.
pub(super) fn read_unverified(
    streams: &Streams,
    source: NodeId,
    blob: Blob,
    range: Range<u64>,
) -> io::Result<Vec<Vec<u8>>> {
    exchange(streams, source, &Order::ReadUnverified(blob, range.clone()), |stream| {
        let mut readings = Vec::new();
        while stream.receive(FRAMES)? {
            if readings.len() == MAX_READINGS {
                return Err(io::ErrorKind::InvalidData.into());
            }
            stream.set_timeout(SOURCE_STALL)?;
            let mut bytes = vec![0; (range.end - range.start) as usize];
            stream.read_exact(&mut bytes, PAYLOAD)?;
            readings.push(bytes);
        }
        Ok(readings)
    })
}

/// Whether `error` means that asking the same process again is pointless.
pub(super) fn is_absent(error: &io::Error) -> bool {
    // A source that meets damage hangs up, and may well have the next blob.
    !matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset)
}

/// Has `holder` carry out `order`, and stands in for `asker` meanwhile.
pub(super) fn keep(
    streams: &Streams,
    holder: NodeId,
    order: &Keep,
    asker: &mut dyn Asker,
) -> io::Result<Result<(), Refusal>> {
    exchange(streams, holder, &Order::Keep(order.clone()), |stream| {
        loop {
            let report = stream.receive(FRAMES)?;
            stream.set_timeout(REPLICA_WRITER_STALL)?;
            match report {
                Report::Advanced(bytes) => asker.advanced(bytes)?,
                Report::Waiting => asker.waiting()?,
                Report::Want(blob) if order.blobs.contains(&blob) => {
                    asker.supply(blob, &mut |bytes| match bytes {
                        [] if blob.len == 0 => Ok(()),
                        [] => stream.send(&false, FRAMES),
                        _ => stream.send(&true, PAYLOAD).and_then(|()| stream.write_all(bytes, PAYLOAD)),
                    })?;
                }
                Report::Want(_) => return Err(io::ErrorKind::InvalidData.into()),
                Report::Done(outcome) => return Ok(outcome),
            }
        }
    })
}

/// Serves one exchange.
pub(super) fn serve(stream: &mut Stream, here: &ReplicaWriter) -> io::Result<()> {
    let disk = &here.disk;
    stream.set_timeout(REPLICA_WRITER_STALL)?;
    match stream.receive(FRAMES)? {
        Order::Ping => stream.send(&disk.stays(), FRAMES),
        Order::Holds(questions) => questions.iter().try_for_each(|it| stream.send(&here.holding(it), FRAMES)),
        Order::TakeOn(placement_groups) => {
            placement_groups.into_iter().for_each(|id| disk.take_on(id));
            stream.send(&true, FRAMES)
        }
        Order::ReadUnverified(blob, range) => {
            let len = range.end.checked_sub(range.start).filter(|_| blob.len <= MAX_BLOB_BYTES);
            if len.is_none_or(|len| len > blob.chunk_hashes_len().max(CHUNK_BYTES) as u64) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            for reading in disk.read_unverified(blob, range).iter().take(MAX_READINGS) {
                stream.send(&true, FRAMES)?;
                stream.write_all(reading, PAYLOAD)?;
            }
            stream.send(&false, FRAMES)
        }
        Order::Fetch(blob) => {
            let file = disk.open(blob);
            stream.send(&file.is_ok(), FRAMES)?;
            file.map_or(Ok(()), |file| file.read_all(|chunk| stream.write_all(chunk, PAYLOAD)))
        }
        Order::Keep(order) if order.blobs.iter().any(|blob| blob.len > MAX_BLOB_BYTES) => {
            Err(io::ErrorKind::InvalidData.into())
        }
        Order::Keep(order) => {
            let mut asker = Remote { stream, unreported_bytes: 0, reported: Instant::now() };
            asker.report()?;
            match here.keep(&order, &mut asker) {
                // The stream may have broken in the middle of a blob, so nothing more can be said on it.
                Err(Refusal::Silent(reason)) => Err(io::Error::other(reason)),
                outcome => asker.report().and_then(|()| stream.send(&Report::Done(outcome), FRAMES)),
            }
        }
    }
}

/// An asker at the other end of a stream.
struct Remote<'a> {
    stream: &'a mut Stream,
    unreported_bytes: u64,
    reported: Instant,
}

impl Remote<'_> {
    fn report(&mut self) -> io::Result<()> {
        self.reported = Instant::now();
        self.stream.send(&Report::Advanced(std::mem::take(&mut self.unreported_bytes)), FRAMES)
    }
}

impl Asker for Remote<'_> {
    fn advanced(&mut self, bytes: u64) -> io::Result<()> {
        self.unreported_bytes += bytes;
        if self.reported.elapsed() >= REPORT_INTERVAL { self.report() } else { Ok(()) }
    }

    fn waiting(&mut self) -> io::Result<()> {
        if self.reported.elapsed() < REPORT_INTERVAL {
            return Ok(());
        }
        self.reported = Instant::now();
        self.stream.send(&Report::Waiting, FRAMES)
    }

    fn supply(&mut self, blob: Blob, sink: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        self.stream.send(&Report::Want(blob), FRAMES)?;
        let sink = RefCell::new(sink);
        let read = |_, chunk: &mut [u8]| {
            while !chunk.is_empty() && !self.stream.receive::<bool>(PAYLOAD)? {
                sink.borrow_mut()(&[])?;
            }
            self.stream.read_exact(chunk, PAYLOAD)
        };
        each_chunk(blob, read, |chunk| sink.borrow_mut()(chunk))
    }
}

fn exchange<T>(
    streams: &Streams,
    peer: NodeId,
    order: &Order,
    talk: impl FnOnce(&mut Stream) -> io::Result<T>,
) -> io::Result<T> {
    let mut stream = streams.connect(peer, Service::Saves)?;
    stream.set_timeout(GREETING)?;
    stream.send(order, FRAMES)?;
    let outcome = talk(&mut stream)?;
    streams.release(stream);
    Ok(outcome)
}

fn receive_blob(
    stream: &mut Stream,
    blob: Blob,
    sink: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    each_chunk(blob, |_, chunk| stream.read_exact(chunk, PAYLOAD), sink)
}
