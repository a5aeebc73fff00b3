//! The node's end of a publisher's connection, which the placement groups of one publish share. Everything here blocks.

use std::cell::{Cell, RefCell};
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use serde::de::DeserializeOwned;
use tensorkeel_core::weights::publish::{MAX_FRAME_BYTES, Offer, Step};
use tensorkeel_core::weights::{Blob, CHUNK_BYTES, Upload};
use tensorkeel_core::{Protocol, Result, frame};

use super::disk::each_chunk;
use super::order::{Asker, SUPPLY_PAUSE};

/// A publisher that is silent for this long, and for its own timeout in the middle of a blob, is given up, and its upload left open.
const PUBLISHER_STALL: Duration = Duration::from_secs(120);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

/// A connected publisher. Clones share it.
#[derive(Clone)]
pub(super) struct Feed(Arc<Shared>, HasPaused);

type HasPaused = Arc<AtomicBool>;

struct Shared {
    line: Mutex<Line>,
    /// Over all copies.
    done_bytes: AtomicU64,
    copies: AtomicU64,
    broken: AtomicBool,
    has_made_way: AtomicBool,
    /// The node supplies it, since one of several writers does not know it.
    manifest: OnceLock<(Blob, Bytes)>,
}

struct Line {
    socket: UnixStream,
    protocol: Protocol,
    reported: Instant,
    patience: Duration,
    /// What the publisher has been asked for, and has yet to send.
    owed_bytes: u64,
}

impl Feed {
    /// Reads the publisher's offer.
    pub(super) fn accept(socket: UnixStream) -> io::Result<(Self, Offer)> {
        socket.set_nonblocking(false)?;
        socket.set_write_timeout(Some(PUBLISHER_STALL))?;
        let mut line = Line::new(socket);
        let body = line.read_frame()?;
        line.protocol = frame::first(&body).map_err(io::Error::other)?;
        let offer: Offer = line.protocol.decode(&body).map_err(io::Error::other)?;
        line.patience = line.patience.max(offer.timeout);
        let shared = Shared {
            line: Mutex::new(line),
            done_bytes: 0.into(),
            copies: 1.into(),
            broken: false.into(),
            has_made_way: false.into(),
            manifest: OnceLock::new(),
        };
        Ok((Self(Arc::new(shared), Arc::default()), offer))
    }

    /// The same, with a [`Self::has_paused`] of its own.
    pub(super) fn for_one_order(&self) -> Self {
        Self(self.0.clone(), Arc::default())
    }

    /// Whether the publisher has kept the order waiting for bytes. It does not block.
    pub(super) fn has_paused(&self) -> bool {
        self.1.load(Ordering::Relaxed)
    }

    pub(super) fn note_made_way(&self) {
        self.0.has_made_way.store(true, Ordering::Relaxed);
    }

    /// Whether an order of this publish has made way for another.
    pub(super) fn has_made_way(&self) -> bool {
        self.0.has_made_way.load(Ordering::Relaxed)
    }

    /// Waits until the publisher has sent the rest of a blob that nobody wants any more.
    pub(super) fn catch_up(&self) -> io::Result<()> {
        self.checked(self.0.line.lock().catch_up(&mut || Ok(())))
    }

    /// Keeps the version's encoded manifest for the holders, unless it has it, and returns its blob.
    pub(super) fn keep_manifest(&self, encode: impl FnOnce() -> Bytes) -> Blob {
        let named = |bytes: Bytes| (Blob::of(&bytes), bytes);
        self.0.manifest.get_or_init(|| named(encode())).0
    }

    /// The publisher is told the mean progress of so many copies.
    pub(super) fn expect_copies(&self, copies: usize) {
        self.0.copies.store(copies as u64, Ordering::Relaxed);
    }

    /// How far all copies have come. It does not block.
    pub(super) fn done_bytes(&self) -> u64 {
        self.0.done_bytes.load(Ordering::Relaxed)
    }

    /// Whether the publisher has gone. It does not block.
    pub(super) fn is_broken(&self) -> bool {
        self.0.broken.load(Ordering::Relaxed)
    }

    /// Whether the publisher has hung up by now. It does not block, before any order has been given this feed.
    pub(super) fn has_left(&self) -> bool {
        self.0.line.lock().is_hung_up()
    }

    /// Waits for the publisher's word that the version may become visible.
    pub(super) fn confirm(&self) -> io::Result<()> {
        self.catch_up()?;
        let mut line = self.0.line.lock();
        self.checked(line.send(&Step::Confirm).and_then(|()| line.receive()))
    }

    /// Has the last word. Orders that are still under way end at their next step.
    pub(super) fn finish(&self, outcome: Result<Upload>) -> io::Result<()> {
        self.0.broken.store(true, Ordering::Relaxed);
        let mut line = self.0.line.lock();
        line.send(&Step::Done(outcome))?;
        line.catch_up(&mut || Ok(()))
    }

    fn checked(&self, outcome: io::Result<()>) -> io::Result<()> {
        self.0.broken.fetch_or(outcome.is_err(), Ordering::Relaxed);
        if self.is_broken() { outcome.and(Err(io::ErrorKind::BrokenPipe.into())) } else { outcome }
    }
}

impl Asker for Feed {
    fn advanced(&mut self, bytes: u64) -> io::Result<()> {
        let done = self.0.done_bytes.fetch_add(bytes, Ordering::Relaxed).saturating_add(bytes);
        // While the line is busy the publisher is sending, and can see its progress for itself.
        let due = self.0.line.try_lock().filter(|line| line.reported.elapsed() >= PROGRESS_INTERVAL);
        // One that is frozen reads nothing, and others may be waiting for this order.
        self.checked(due.filter(|line| line.has_room()).map_or(Ok(()), |mut line| {
            line.reported = Instant::now();
            line.send(&Step::Progress(done / self.0.copies.load(Ordering::Relaxed)))
        }))
    }

    /// The publisher is told nothing, since any word renews its timeout.
    fn waiting(&mut self) -> io::Result<()> {
        let has_left = self.0.line.try_lock().is_some_and(|line| line.is_hung_up());
        self.checked(if has_left { Err(io::ErrorKind::BrokenPipe.into()) } else { Ok(()) })
    }

    fn supply(&mut self, blob: Blob, sink: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        self.checked(Ok(()))?;
        if let Some((_, manifest)) = self.0.manifest.get().filter(|(it, _)| *it == blob) {
            return manifest.chunks(CHUNK_BYTES).try_for_each(sink);
        }
        let (sink, has_sink_failed) = (RefCell::new(sink), Cell::new(false));
        let pass_on = |bytes: &[u8]| sink.borrow_mut()(bytes).inspect_err(|_| has_sink_failed.set(true));
        let mut pause = || {
            self.1.store(true, Ordering::Relaxed);
            pass_on(&[])
        };
        let mut line = loop {
            match self.0.line.try_lock_for(SUPPLY_PAUSE) {
                Some(line) => break line,
                None => pause()?,
            }
        };
        self.checked(Ok(()))?;
        let supplied = line.catch_up(&mut pause).and_then(|()| {
            line.send(&Step::Send(blob))?;
            line.owed_bytes = blob.len;
            let count = |chunk: &[u8]| {
                self.0.done_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
                pass_on(chunk)
            };
            each_chunk(blob, |_, chunk| line.read_owed(chunk, &mut pause), count)
        });
        if has_sink_failed.get() { supplied } else { self.checked(supplied) }
    }
}

impl Line {
    fn new(socket: UnixStream) -> Self {
        Self {
            socket,
            protocol: Protocol::NEWEST,
            reported: Instant::now(),
            patience: PUBLISHER_STALL,
            owed_bytes: 0,
        }
    }

    /// Discards what is owed, so that the connection stays in step.
    fn catch_up(&mut self, pause: &mut dyn FnMut() -> io::Result<()>) -> io::Result<()> {
        while self.owed_bytes > 0 {
            self.read_owed(&mut vec![0; self.owed_bytes.min(CHUNK_BYTES as u64) as usize], pause)?;
        }
        Ok(())
    }

    /// Fills `bytes`, and calls `pause` after each [`SUPPLY_PAUSE`] that this takes.
    fn read_owed(
        &mut self,
        mut bytes: &mut [u8],
        pause: &mut dyn FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        use io::ErrorKind::{Interrupted, TimedOut, UnexpectedEof, WouldBlock};
        self.socket.set_read_timeout(Some(SUPPLY_PAUSE))?;
        let (mut heard, mut paused) = (Instant::now(), Instant::now());
        while !bytes.is_empty() {
            if paused.elapsed() >= SUPPLY_PAUSE {
                paused = Instant::now();
                pause()?;
            }
            match self.socket.read(bytes) {
                Ok(0) => return Err(UnexpectedEof.into()),
                Ok(len) => {
                    self.owed_bytes -= len as u64;
                    (bytes, heard) = (&mut bytes[len..], Instant::now());
                }
                Err(error)
                    if matches!(error.kind(), WouldBlock | TimedOut) && heard.elapsed() < self.patience => {}
                Err(error) if error.kind() == Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn is_hung_up(&self) -> bool {
        let mut hang_up = [PollFd::new(&self.socket, PollFlags::RDHUP)];
        retry_on_intr(|| poll(&mut hang_up, Some(&Timespec::default()))) != Ok(0)
    }

    /// Whether a short frame can be sent, or fail, at once.
    fn has_room(&self) -> bool {
        let mut room = [PollFd::new(&self.socket, PollFlags::OUT)];
        retry_on_intr(|| poll(&mut room, Some(&Timespec::default()))) != Ok(0)
    }

    fn send(&mut self, step: &Step) -> io::Result<()> {
        let mut wire = Vec::new();
        self.protocol.encode(step, &mut wire);
        self.socket.write_all(&wire)
    }

    fn receive<M: DeserializeOwned>(&mut self) -> io::Result<M> {
        let body = self.read_frame()?;
        self.protocol.decode(&body).map_err(io::Error::other)
    }

    fn read_frame(&mut self) -> io::Result<Vec<u8>> {
        self.socket.set_read_timeout(Some(PUBLISHER_STALL))?;
        let mut header = [0; frame::HEADER_BYTES];
        self.socket.read_exact(&mut header)?;
        let mut body = vec![0; frame::body_len(header, MAX_FRAME_BYTES).map_err(io::Error::other)?];
        self.socket.read_exact(&mut body).map(|()| body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_does_not_wait_for_a_publisher_that_reads_nothing() {
        let (socket, _frozen) = UnixStream::pair().unwrap();
        socket.set_write_timeout(Some(PROGRESS_INTERVAL)).unwrap();
        let line = Line::new(socket);
        let shared = Shared {
            copies: 1.into(),
            line: Mutex::new(line),
            done_bytes: 0.into(),
            broken: false.into(),
            has_made_way: false.into(),
            manifest: OnceLock::new(),
        };
        let mut feed = Feed(Arc::new(shared), Arc::default());

        for _ in 0..100_000 {
            feed.0.line.lock().reported = Instant::now() - PROGRESS_INTERVAL;
            feed.advanced(1).unwrap();
        }
    }
}
