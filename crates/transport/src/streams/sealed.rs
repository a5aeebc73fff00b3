//! TLS on a blocking socket: a stream's greeting and, if they are encrypted, its payloads.

use std::cell::RefCell;
use std::io::{self, IoSlice, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use crate::tls::{Admission, Tls};

/// How much passes through the cipher at a time. Every copy of it stays in the processor's cache.
const BATCH_BYTES: usize = 256 << 10;
/// More than one record.
const MIN_READ_BYTES: usize = 17 << 10;
/// Room for the headers and tags of a batch's records. Those of very many small parts take a slower way.
const SEALS_BYTES: usize = 4 << 10;

thread_local! {
    /// Records on their way to or from a socket. An idle stream has no thread, and so no such buffer.
    static BATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A stream's TLS session.
pub(super) struct Sealed {
    tls: Box<Tls>,
    /// Opened bytes that did not fit the reader's buffer, of which it has since `taken` some.
    clear: Vec<u8>,
    taken: usize,
}

impl Sealed {
    pub(super) fn new(tls: Box<Tls>) -> Self {
        Self { tls, clear: Vec::new(), taken: 0 }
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
        let mut count = (&self.clear[self.taken..]).read(buffer)?;
        self.taken += count;
        while count == 0 && !buffer.is_empty() {
            self.clear.clear();
            self.taken = 0;
            let len = buffer.len().clamp(MIN_READ_BYTES, BATCH_BYTES);
            let mut deliver = |mut bytes: &[u8]| {
                count += bytes.read(&mut buffer[count..]).expect("a slice can be read");
                self.clear.extend_from_slice(bytes);
            };
            let read = |batch: &mut Vec<u8>| {
                self.tls.read_and_open((batch, len), |gap| socket.read(gap), &mut deliver)
            };
            if BATCH.with_borrow_mut(read)? == 0 {
                break;
            }
        }
        Ok(count)
    }

    /// As [`Write::write_vectored`].
    pub(super) fn write(&mut self, mut socket: impl Write, parts: &[IoSlice]) -> io::Result<usize> {
        let count = parts.iter().map(|part| part.len()).sum::<usize>().min(BATCH_BYTES);
        BATCH.with_borrow_mut(|batch| {
            let len = batch.len().max(count + SEALS_BYTES);
            batch.resize(len, 0);
            let (mut room, mut left) = (&mut batch[..], count);
            for part in parts {
                let part = &part[..part.len().min(left)];
                self.tls.seal_into(part, &mut room)?;
                left -= part.len();
                if left == 0 {
                    break;
                }
            }
            let used = len - room.len();
            socket.write_all(&batch[..used])?;
            socket.write_all(&self.tls.take_unsent()).map(|()| count)
        })
    }

    fn read_within_record(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        match self.tls.read_within_record(&mut self.clear, |buffer| socket.read(buffer)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            outcome => outcome,
        }
    }
}
