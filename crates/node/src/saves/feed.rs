//! The node's end of a publisher's connection, which the placement groups of one publish share. Everything here blocks.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use serde::de::DeserializeOwned;
use tensorkeel_core::weights::publish::{MAX_FRAME_BYTES, Offer, Step};
use tensorkeel_core::weights::{Blob, CHUNK_BYTES, Upload};
use tensorkeel_core::{Protocol, Result, frame};

use super::disk::each_chunk;
use super::order::Asker;

/// A publisher that is silent for this long is given up, and its upload left open.
const PUBLISHER_STALL: Duration = Duration::from_secs(120);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

/// A connected publisher. Clones share it.
#[derive(Clone)]
pub(super) struct Feed(Arc<Shared>);

struct Shared {
    line: Mutex<Line>,
    /// Over all copies.
    done_bytes: AtomicU64,
    copies: AtomicU64,
    broken: AtomicBool,
    /// The node supplies it, since one of several writers does not know it.
    manifest: OnceLock<(Blob, Vec<u8>)>,
}

struct Line {
    socket: UnixStream,
    protocol: Protocol,
    reported: Instant,
}

impl Feed {
    /// Reads the publisher's offer.
    pub(super) fn accept(socket: UnixStream) -> io::Result<(Self, Offer)> {
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(PUBLISHER_STALL))?;
        socket.set_write_timeout(Some(PUBLISHER_STALL))?;
        let mut line = Line { socket, protocol: Protocol::NEWEST, reported: Instant::now() };
        let body = line.read_frame()?;
        line.protocol = frame::first(&body).map_err(io::Error::other)?;
        let offer = line.protocol.decode(&body).map_err(io::Error::other)?;
        let shared = Shared {
            line: Mutex::new(line),
            done_bytes: 0.into(),
            copies: 1.into(),
            broken: false.into(),
            manifest: OnceLock::new(),
        };
        Ok((Self(Arc::new(shared)), offer))
    }

    /// Keeps the version's encoded manifest for the holders, and returns its blob.
    pub(super) fn keep_manifest(&self, bytes: Vec<u8>) -> Blob {
        self.0.manifest.get_or_init(|| (Blob::of(&bytes), bytes)).0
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
        let mut line = self.0.line.lock();
        self.checked(line.send(&Step::Confirm).and_then(|()| line.receive()))
    }

    /// Has the last word. Orders that are still under way end at their next step.
    pub(super) fn finish(&self, outcome: Result<Upload>) -> io::Result<()> {
        self.0.broken.store(true, Ordering::Relaxed);
        self.0.line.lock().send(&Step::Done(outcome))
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
        let mut line = self.0.line.lock();
        self.checked(Ok(()))?;
        if let Some((_, manifest)) = self.0.manifest.get().filter(|(it, _)| *it == blob) {
            return manifest.chunks(CHUNK_BYTES).try_for_each(sink);
        }
        self.checked(line.send(&Step::Send(blob)))?;
        // Even if the sink fails, all of the blob is read, so that the connection stays in step.
        let mut sunk = Ok(());
        let pass_on = |chunk: &[u8]| {
            self.0.done_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
            if sunk.is_ok() {
                sunk = sink(chunk);
            }
            Ok(())
        };
        self.checked(each_chunk(blob, |_, chunk| line.socket.read_exact(chunk), pass_on))?;
        sunk
    }
}

impl Line {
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
        let line = Line { socket, protocol: Protocol::NEWEST, reported: Instant::now() };
        let shared = Shared {
            copies: 1.into(),
            line: Mutex::new(line),
            done_bytes: 0.into(),
            broken: false.into(),
            manifest: OnceLock::new(),
        };
        let mut feed = Feed(Arc::new(shared));

        for _ in 0..100_000 {
            feed.0.line.lock().reported = Instant::now() - PROGRESS_INTERVAL;
            feed.advanced(1).unwrap();
        }
    }
}
