//! The TLS handshake and the first frame, which are read record by record so that nothing beyond them is.
//!
//! A handshake costs as much as a hundred messages, and anybody can start one. On the control thread they
//! therefore take turns, with all other work in between, so that no number of them delays a lease.

use std::io;
use std::time::{Duration, Instant};

use tensorkeel_core::frame;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::task::yield_now;

use super::{HEADER_BYTES as RECORD_HEADER_BYTES, Security, Tls};
use crate::handshake::{self, invalid_data};

/// A turn that starts this soon after the last one first lets everything else run.
const BREATHER: Duration = Duration::from_millis(1);
/// Enough for a whole flight. It bounds the turn of a caller that sends tiny records.
const READS_PER_TURN: usize = 16;
const READ_BYTES: usize = 4096;
/// Room for a long chain of certificates, and all that a stranger can make a node hold.
const MAX_GREETING_BYTES: usize = 32 << 10;

/// Gives the control thread's time to one handshake after another. It remembers when that was last done.
#[derive(Default)]
pub(crate) struct Handshakes(Mutex<Option<Instant>>);

/// Callers from one address wait here first, so that together they have one place in line for a turn.
pub(crate) type Queue = Mutex<()>;

/// How far into a record the greeting has been read. rustls cannot say, and overwrites what it is given.
#[derive(Default)]
pub(super) struct Cursor {
    header: [u8; RECORD_HEADER_BYTES],
    in_record: usize,
    in_greeting: usize,
}

impl Handshakes {
    async fn take<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut last = self.0.lock().await;
        if last.is_some_and(|last| last.elapsed() < BREATHER) {
            yield_now().await;
        }
        let outcome = work();
        *last = Some(Instant::now());
        outcome
    }
}

impl Security {
    /// Makes sure of the callee. The caller's own proof is left unsent, to share a packet with what follows.
    pub(crate) async fn call(&self, socket: &TcpStream, handshakes: &Handshakes) -> io::Result<Box<Tls>> {
        let mut tls = handshakes.take(|| self.caller()).await?;
        let mut clear = Vec::new();
        while tls.is_handshaking() {
            tls.flush(socket).await?;
            socket.readable().await?;
            handshakes.take(|| tls.absorb(socket, &mut clear, |tls, _| !tls.is_handshaking())).await?;
        }
        Ok(tls)
    }
}

impl Tls {
    /// Makes sure of the caller, and returns the body of its first frame.
    pub(crate) async fn admit(
        &mut self,
        socket: &TcpStream,
        queue: &Queue,
        handshakes: &Handshakes,
    ) -> io::Result<Vec<u8>> {
        let mut clear = Vec::new();
        while clear.is_empty() {
            self.flush(socket).await?;
            socket.readable().await?;
            let _place = queue.lock().await;
            handshakes.take(|| self.absorb(socket, &mut clear, |_, clear| !clear.is_empty())).await?;
        }
        self.check_membership()?;
        only_frame(&clear)
    }

    /// Reads once, and not beyond the end of a record.
    pub(crate) fn read_within_record(
        &mut self,
        clear: &mut Vec<u8>,
        read: impl FnOnce(&mut [u8]) -> io::Result<usize>,
    ) -> io::Result<()> {
        let mut buffer = [0; READ_BYTES];
        match read(&mut buffer[..self.cursor.missing_bytes().min(READ_BYTES)])? {
            0 => {
                Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer hung up during the TLS handshake"))
            }
            count => {
                self.cursor.advance(&buffer[..count])?;
                self.open(&mut buffer[..count], clear)
            }
        }
    }

    fn absorb(
        &mut self,
        socket: &TcpStream,
        clear: &mut Vec<u8>,
        is_done: impl Fn(&Self, &[u8]) -> bool,
    ) -> io::Result<()> {
        for _ in 0..READS_PER_TURN {
            match self.read_within_record(clear, |buffer| socket.try_read(buffer)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Ok(()) if !is_done(self, clear) => {}
                outcome => return outcome,
            }
        }
        Ok(())
    }

    async fn flush(&mut self, socket: &TcpStream) -> io::Result<()> {
        while !self.unsent().is_empty() {
            socket.writable().await?;
            match self.drain(|bytes| socket.try_write(bytes)) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

/// The body of the frame that is all of the first record.
pub(crate) fn only_frame(record: &[u8]) -> io::Result<Vec<u8>> {
    let body = frame::peek(record, handshake::MAX_BYTES).map_err(invalid_data)?;
    let body = body.filter(|body| frame::HEADER_BYTES + body.len() == record.len());
    body.map(<[u8]>::to_vec).ok_or_else(|| invalid_data("the first record is not one frame"))
}

impl Cursor {
    /// Notes `bytes`, which are no more than were missing.
    pub(super) fn advance(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.in_record < RECORD_HEADER_BYTES {
            self.header[self.in_record..][..bytes.len()].copy_from_slice(bytes);
        }
        self.in_record += bytes.len();
        if self.missing_bytes() == 0 {
            self.in_record = 0;
        }
        self.in_greeting += bytes.len();
        if self.in_greeting > MAX_GREETING_BYTES {
            return Err(invalid_data("the TLS handshake is too long"));
        }
        Ok(())
    }

    /// What is left of the header, or else of the record.
    fn missing_bytes(&self) -> usize {
        let [.., high, low] = self.header;
        let body = if self.in_record < RECORD_HEADER_BYTES { 0 } else { u16::from_be_bytes([high, low]) };
        RECORD_HEADER_BYTES + usize::from(body) - self.in_record
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::rc::Rc;

    use tokio::task::{LocalSet, spawn_local};

    use super::*;

    #[tokio::test]
    async fn other_work_never_waits_for_a_crowd_of_handshakes() {
        let story = async {
            let (handshakes, done) = (Rc::new(Handshakes::default()), Rc::new(Cell::new(0)));
            for _ in 0..1000 {
                let (handshakes, done) = (handshakes.clone(), done.clone());
                spawn_local(async move { handshakes.take(|| done.update(|done| done + 1)).await });
            }
            while done.get() < 1000 {
                let before = done.get();
                spawn_local(yield_now()).await.unwrap();
                assert!(done.get() - before < 100);
            }
        };
        LocalSet::new().run_until(story).await;
    }
}
