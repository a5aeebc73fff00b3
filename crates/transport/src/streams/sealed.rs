//! TLS on a blocking socket: a stream's greeting and, if they are encrypted, its payloads.

use std::io::{self, IoSlice, Read, Write};
use std::net::TcpStream;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use rustix::io::pread;

use crate::tls::{Admission, Tls};

/// How much passes through the cipher at a time. Every copy of it stays in the processor's cache.
const BATCH_BYTES: usize = 64 << 10;

/// A stream's TLS session.
pub(super) struct Sealed {
    tls: Box<Tls>,
    /// Opened bytes, of which the reader has `taken` some.
    clear: Vec<u8>,
    taken: usize,
    batch: Vec<u8>,
}

impl Sealed {
    pub(super) fn new(tls: Box<Tls>) -> Self {
        Self { tls, clear: Vec::new(), taken: 0, batch: Vec::new() }
    }

    pub(super) fn covers_payloads(&self) -> bool {
        self.tls.covers_payloads()
    }

    pub(super) fn admission(&self) -> Option<Arc<Admission>> {
        self.tls.admission()
    }

    /// Whether something has arrived that the socket no longer shows.
    pub(super) fn has_unread(&self) -> bool {
        self.taken < self.clear.len() || self.tls.is_amid_record()
    }

    /// Makes sure of the callee, then sends it the caller's proof and `hello`.
    pub(super) fn introduce(&mut self, mut socket: &TcpStream, hello: &[u8]) -> io::Result<()> {
        while self.tls.is_handshaking() {
            socket.write_all(&self.tls.take_unsent())?;
            self.read_within_record(socket)?;
        }
        self.tls.seal(hello)?;
        socket.write_all(&self.tls.take_unsent())
    }

    /// Reads the body of the callee's first frame, and nothing beyond it.
    pub(super) fn first_frame(&mut self, socket: &TcpStream) -> io::Result<Vec<u8>> {
        while self.clear.is_empty() {
            self.read_within_record(socket)?;
        }
        self.tls.first_frame(&std::mem::take(&mut self.clear))
    }

    /// As [`Read::read`].
    pub(super) fn read(&mut self, mut socket: &TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
        while self.taken == self.clear.len() {
            self.batch.resize(BATCH_BYTES, 0);
            let count = socket.read(&mut self.batch)?;
            if count == 0 {
                return Ok(0);
            }
            self.clear.clear();
            self.taken = 0;
            self.tls.open(&mut self.batch[..count], &mut self.clear)?;
        }
        (&self.clear[self.taken..]).read(buffer).inspect(|count| self.taken += count)
    }

    /// As [`Write::write_vectored`].
    pub(super) fn write(&mut self, mut socket: &TcpStream, parts: &[IoSlice]) -> io::Result<usize> {
        let mut count = 0;
        for part in parts {
            let part = &part[..part.len().min(BATCH_BYTES - count)];
            self.tls.seal(part)?;
            count += part.len();
            if count == BATCH_BYTES {
                break;
            }
        }
        socket.write_all(&self.tls.take_unsent()).map(|()| count)
    }

    /// As `sendfile`.
    pub(super) fn write_file(
        &mut self,
        mut socket: &TcpStream,
        file: BorrowedFd,
        offset: &mut u64,
        len: usize,
    ) -> io::Result<usize> {
        self.batch.resize(BATCH_BYTES, 0);
        let count = pread(file, &mut self.batch[..len.min(BATCH_BYTES)], *offset)?;
        self.tls.seal(&self.batch[..count])?;
        *offset += count as u64;
        socket.write_all(&self.tls.take_unsent()).map(|()| count)
    }

    fn read_within_record(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        match self.tls.read_within_record(&mut self.clear, |buffer| socket.read(buffer)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            outcome => outcome,
        }
    }
}
