//! The receiving end of a feed: fills shards from one peer, or from this node's own disk.
//!
//! Chunks are read straight into the arena, and sealed only once they match the manifest's hash. A feed
//! has a thread for each of its *lanes*, which take the chunks in turn, and no thread when it is over.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tensorkeel_core::NodeId;
use tensorkeel_core::weights::{Blob, ChunkHashes, Delta};
use tensorkeel_memory::ChunkDraft;
use tensorkeel_protocol::fanout::{Fault, Stripe, Topic};
use tensorkeel_protocol::saving::Safeguard;
use tensorkeel_transport::{Canceller, Service, Stream, Streams};
use tokio::sync::oneshot;

use super::cache::Resident;
use super::relay::{PACKED, Part, Tag, URGENCY, Wish};
use crate::saves::{Disk, ShardFile};

/// A little under what one thread receives and hashes.
const LANE_BYTES_PER_S: u64 = 1_000_000_000;
pub(super) const MAX_LANES: usize = 8;
/// A lane with less to do is not worth its two threads.
const MIN_LANE_BYTES: u64 = 16 << 20;
const STACK_BYTES: usize = 256 << 10;
/// How long TCP takes to repeat a lost SYN.
const SYN_RETRY: Duration = Duration::from_secs(1);
/// This node's own disk may take so much longer than a peer, which would have to read from a disk too.
const DISK_ALLOWANCE: Duration = Duration::from_secs(2);
/// How often to look at a chunk that another feed is writing.
pub(super) const CONTENDED_RETRY: Duration = Duration::from_millis(1);

/// What is to be fetched, and from where.
pub(super) struct Transfer {
    pub(super) topic: Topic,
    pub(super) source: Source,
    /// Each with the number that its first chunk has in the topic, and the form in which the source may have saved it.
    pub(super) shards: Vec<(u64, Arc<Resident>, Delta)>,
    pub(super) stripe: Stripe,
    pub(super) received: Arc<Received>,
}

pub(super) enum Source {
    Disk { disk: Arc<Disk>, timeout: Duration },
    Peer { streams: Streams, node: NodeId, timeout: Duration, express: bool },
}

/// What a feed has brought since it was last taken.
#[derive(Debug, Default)]
pub(super) struct Received {
    /// As they were on the wire, since the tracker compares them with the rate of links.
    pub(super) bytes: AtomicU64,
    pub(super) starved: AtomicBool,
    /// The shard at which it has ended, because the sender has no sound copy of that.
    pub(super) lacked: OnceLock<Blob>,
}

/// Every `lanes`th chunk of a feed.
struct Lane {
    feed: Arc<Transfer>,
    number: usize,
    lanes: usize,
    streams: Arc<OpenStreams>,
}

/// The streams of a feed's lanes, or `None` once the feed is over.
type OpenStreams = Mutex<Option<Vec<Canceller>>>;

struct StopOnDrop(Arc<OpenStreams>);

impl Transfer {
    /// Runs until all its chunks are here. Dropping the future stops it.
    pub(super) async fn run(
        self,
        (link_bytes_per_s, rails): (Option<u64>, usize),
        processors: usize,
    ) -> Result<(), Fault> {
        let lanes = self.lanes((link_bytes_per_s, rails), processors);
        let (feed, stop) = (Arc::new(self), StopOnDrop(Arc::new(Mutex::new(Some(Vec::new())))));
        let lanes =
            (0..lanes).map(|number| Lane { feed: feed.clone(), number, lanes, streams: stop.0.clone() });
        try_join_all(lanes.map(Lane::run_on_thread)).await.map(drop).map_err(|error| {
            let from = if let Source::Peer { node, .. } = feed.source { Some(node) } else { None };
            tracing::info!(?from, %error, "a feed of weights failed");
            match error.kind() {
                ErrorKind::ConnectionRefused | ErrorKind::NotFound => Fault::Gone,
                _ => Fault::Broken,
            }
        })
    }

    fn lanes(&self, (link_bytes_per_s, rails): (Option<u64>, usize), processors: usize) -> usize {
        let for_link = link_bytes_per_s
            .map_or(u64::MAX, |rate| rate.div_ceil(LANE_BYTES_PER_S).next_multiple_of(rails as u64));
        let for_bytes = self.shards.iter().map(|(_, shard, _)| shard.blob.len).sum::<u64>() / MIN_LANE_BYTES;
        let for_cores = thread::available_parallelism().map_or(1, |cores| cores.get() / 2);
        let for_all_stripes =
            (for_link.min(for_bytes) as usize).min(for_cores).min(processors).min(MAX_LANES);
        ((for_all_stripes as f64 * self.stripe.share()).round() as usize).max(1)
    }
}

impl Lane {
    async fn run_on_thread(self) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        thread::Builder::new().name("feed".into()).stack_size(STACK_BYTES).spawn(move || {
            let outcome = match &self.feed.source {
                Source::Disk { disk, timeout } => self.read_disk(disk, *timeout + DISK_ALLOWANCE),
                Source::Peer { streams, node, timeout, express } => {
                    self.read_peer(streams, *node, *timeout, *express)
                }
            };
            // The shards are let go first, so that their memory is free as soon as they are evicted.
            drop(self);
            done.send(outcome)
        })?;
        outcome.await.map_err(io::Error::other)?
    }

    /// The chunks of this lane that are missing now.
    fn parts(&self) -> (Vec<&Resident>, Vec<Part>) {
        let mut turns = (0..self.lanes).cycle();
        let parts = self.feed.shards.iter().filter_map(|(first, shard, form)| {
            let ours =
                (0..shard.blob.chunks()).filter(|&index| self.feed.stripe.contains(first + index as u64));
            let ours = ours.filter(|_| turns.next() == Some(self.number));
            let chunks: Vec<usize> = ours.filter(|&index| shard.extent.chunk(index).is_none()).collect();
            (!chunks.is_empty()).then(|| (&**shard, Part { form: form.clone(), chunks }))
        });
        parts.unzip()
    }

    /// A read from a disk that hangs cannot be ended. So another thread makes it, which holds no place in the arena.
    fn read_disk(&self, disk: &Arc<Disk>, timeout: Duration) -> io::Result<()> {
        let (shards, parts) = self.parts();
        let indexes = Vec::from_iter(parts.iter().map(|part| part.chunks.clone()));
        let ((pass_on, chunks), (hand_back, buffers)) = (mpsc::sync_channel(1), mpsc::channel());
        let disk = disk.clone();
        thread::Builder::new().name("feed".into()).stack_size(STACK_BYTES).spawn(move || {
            read_parts(&disk, parts, &pass_on, &buffers).or_else(|error| pass_on.send(Err(error)))
        })?;
        for (shard, indexes) in shards.into_iter().zip(indexes) {
            for index in indexes {
                let read = chunks.recv_timeout(timeout).map_err(|_| ErrorKind::TimedOut)?;
                let (file, bytes) = read.inspect_err(|_| self.note_lack(shard))?;
                shard.hashes.get_or_init(|| file.hashes().clone());
                if let Some(mut chunk) = self.draft(shard, index)? {
                    chunk.bytes_mut().copy_from_slice(&bytes);
                    shard.seal(index, chunk);
                }
                let _ = hand_back.send(bytes);
            }
        }
        Ok(())
    }

    fn read_peer(&self, streams: &Streams, node: NodeId, timeout: Duration, express: bool) -> io::Result<()> {
        let (shards, parts) = self.parts();
        if parts.is_empty() {
            return Ok(());
        }
        let mut stream = streams.connect_within(node, Service::Weights, timeout + SYN_RETRY)?;
        self.streams.lock().as_mut().ok_or(ErrorKind::ConnectionAborted)?.push(stream.canceller());
        stream.set_timeout(timeout)?;
        stream.set_express(express);
        let wish = Wish { topic: self.feed.topic, express, parts };
        stream.send(&wish, URGENCY)?;
        for (shard, part) in shards.into_iter().zip(wish.parts) {
            for (position, index) in part.chunks.into_iter().enumerate() {
                let is_packed = self.await_chunk(&mut stream, shard)?;
                if position == 0 {
                    read_hashes(&mut stream, shard)?;
                }
                self.read_chunk(&mut stream, shard, index, is_packed)?;
            }
        }
        Ok(())
    }

    /// Returns whether it comes packed.
    fn await_chunk(&self, stream: &mut Stream, shard: &Resident) -> io::Result<bool> {
        loop {
            let mut byte = [0];
            stream.read_exact(&mut byte, URGENCY)?;
            let tag = Tag::of(byte[0] & !PACKED).ok_or_else(|| wrong("a tag"))?;
            if matches!(tag, Tag::Awaited | Tag::Waiting) {
                self.feed.received.starved.store(true, Relaxed);
            }
            match tag {
                Tag::Ready | Tag::Awaited => return Ok(byte[0] & PACKED != 0),
                Tag::Waiting => {}
                Tag::Lacking => {
                    self.note_lack(shard);
                    return Err(io::Error::new(ErrorKind::NotFound, "the sender lacks a shard"));
                }
            }
        }
    }

    fn note_lack(&self, shard: &Resident) {
        self.feed.received.lacked.get_or_init(|| shard.blob);
    }

    fn read_chunk(
        &self,
        stream: &mut Stream,
        shard: &Resident,
        index: usize,
        is_packed: bool,
    ) -> io::Result<()> {
        let len = shard.blob.chunk_len(index);
        let mut wire_bytes = if is_packed { 0 } else { len };
        let mut read = |into: &mut [u8]| match is_packed {
            true => stream.read_packed(into, URGENCY, |count| wire_bytes += count),
            false => stream.read_exact(into, URGENCY),
        };
        match self.draft(shard, index)? {
            Some(mut chunk) => {
                read(chunk.bytes_mut())?;
                let hashes = shard.hashes.get().expect("they precede the first chunk");
                if Safeguard::VerifyRelayed.is_on() && !hashes.verify(index, chunk.bytes_mut()) {
                    return Err(wrong("a chunk"));
                }
                shard.seal(index, chunk);
            }
            None => read(&mut vec![0; len])?,
        }
        self.feed.received.bytes.fetch_add(wire_bytes as u64, Relaxed);
        Ok(())
    }

    /// The right to write a chunk, or `None` if another feed has brought it meanwhile.
    fn draft<'a>(&self, shard: &'a Resident, index: usize) -> io::Result<Option<ChunkDraft<'a>>> {
        while shard.extent.chunk(index).is_none() {
            self.streams.lock().as_ref().ok_or(ErrorKind::ConnectionAborted)?;
            match shard.extent.draft(index) {
                Some(chunk) => return Ok(Some(chunk)),
                // Its writer may be a feed that is being stopped. Skipping it would leave a hole.
                None => shard.wait_for_chunk(index, CONTENDED_RETRY),
            }
        }
        Ok(None)
    }
}

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.lock().take().iter().flatten().for_each(Canceller::cancel);
    }
}

/// Passes on the verified chunks of `parts`, each with its file, for as long as they are wanted.
fn read_parts(
    disk: &Arc<Disk>,
    parts: Vec<Part>,
    chunks: &mpsc::SyncSender<io::Result<(Arc<ShardFile>, Vec<u8>)>>,
    buffers: &mpsc::Receiver<Vec<u8>>,
) -> io::Result<()> {
    for part in parts {
        let file = Arc::new(disk.open_shard(&part.form)?);
        for index in part.chunks {
            let mut bytes = buffers.try_recv().unwrap_or_default();
            bytes.resize(part.form.root.chunk_len(index), 0);
            file.read_chunk(index, &mut bytes)?;
            chunks.send(Ok((file.clone(), bytes))).map_err(|_| ErrorKind::ConnectionAborted)?;
        }
    }
    Ok(())
}

fn read_hashes(stream: &mut Stream, shard: &Resident) -> io::Result<()> {
    let mut bytes = vec![0; shard.blob.chunk_hashes_len()];
    stream.read_exact(&mut bytes, URGENCY)?;
    if shard.hashes.get().is_none() {
        let hashes = ChunkHashes::verified(shard.blob, &bytes).ok_or_else(|| wrong("a list of hashes"))?;
        shard.hashes.get_or_init(|| hashes);
    }
    Ok(())
}

fn wrong(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the sender sent {what} that is wrong"))
}
