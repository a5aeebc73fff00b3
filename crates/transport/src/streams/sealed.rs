//! TLS on a blocking socket: a stream's greeting and, if they are encrypted, its payloads.

use std::cell::RefCell;
use std::io::{self, IoSlice, Read, Write};
use std::mem::take;
use std::net::TcpStream;

use crate::tls::{HEADER_BYTES, MAX_RECORD_BYTES, Records, Tls, only_frame};

/// How much passes through the cipher at a time. It stays in the processor's cache until the kernel copies it.
const BATCH_BYTES: usize = 256 << 10;
/// With room for the seals of small parts.
const SEALED_BATCH_BYTES: usize = BATCH_BYTES + (4 << 10);

thread_local! {
    /// Records on their way to or from a socket. An idle stream has no thread, and so no such buffer.
    static BATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; SEALED_BATCH_BYTES]);
}

/// A stream's TLS session, after its handshake.
pub(super) struct Sealed {
    records: Box<Records>,
    covers_payloads: bool,
    /// The start of a record.
    incomplete: Vec<u8>,
    /// Opened bytes that did not fit the reader's buffer, of which it has since `taken` some.
    clear: Vec<u8>,
    taken: usize,
}

/// Makes sure of the callee, then sends it the caller's proof and `hello`.
pub(super) fn introduce(tls: &mut Tls, mut socket: &TcpStream, hello: &[u8]) -> io::Result<()> {
    while tls.is_handshaking() {
        socket.write_all(&tls.take_unsent())?;
        match tls.read_within_record(&mut Vec::new(), |buffer| socket.read(buffer)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            outcome => outcome?,
        }
    }
    tls.check_membership()?;
    tls.seal(hello)?;
    socket.write_all(&tls.take_unsent())
}

impl Sealed {
    pub(super) fn new(tls: Tls) -> io::Result<Self> {
        let (covers_payloads, records) = (tls.covers_payloads(), Box::new(tls.into_records()?));
        Ok(Self { records, covers_payloads, incomplete: Vec::new(), clear: Vec::new(), taken: 0 })
    }

    pub(super) fn covers_payloads(&self) -> bool {
        self.covers_payloads
    }

    /// Whether something has arrived that the socket no longer shows.
    pub(super) fn has_unread(&self) -> bool {
        self.taken < self.clear.len() || !self.incomplete.is_empty()
    }

    /// Reads the body of the callee's first frame, and nothing beyond it.
    pub(super) fn first_frame(&mut self, mut socket: &TcpStream) -> io::Result<Vec<u8>> {
        let (mut record, mut clear) = (vec![0; HEADER_BYTES], Vec::new());
        socket.read_exact(&mut record)?;
        record.resize(Records::record_bytes(&record)?.expect("it is a header"), 0);
        socket.read_exact(&mut record[HEADER_BYTES..])?;
        self.records.open(&mut record, &mut [], &mut clear)?;
        only_frame(&clear)
    }

    /// As [`Read::read`].
    pub(super) fn read(&mut self, socket: &TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
        let mut count = (&self.clear[self.taken..]).read(buffer)?;
        self.taken += count;
        while count == 0 && !buffer.is_empty() {
            match BATCH.with_borrow_mut(|batch| self.read_batch(socket, batch, buffer))? {
                Some(opened) => count = opened,
                None => break,
            }
        }
        Ok(count)
    }

    /// Reads about as many records as fill `buffer`, and returns how much of it they have. `None` at the stream's end.
    fn read_batch(
        &mut self,
        mut socket: &TcpStream,
        batch: &mut [u8],
        buffer: &mut [u8],
    ) -> io::Result<Option<usize>> {
        let kept = self.incomplete.len();
        let end = Records::sealed_bytes(buffer.len().min(BATCH_BYTES)).max(MAX_RECORD_BYTES);
        let arrived @ 1.. = socket.read(&mut batch[kept..end])? else { return Ok(None) };
        batch[..kept].copy_from_slice(&take(&mut self.incomplete));
        self.clear.clear();
        self.taken = 0;
        let (mut left, mut count) = (&mut batch[..kept + arrived], 0);
        while let Some(record) = Records::record_bytes(left)?.and_then(|len| left.split_off_mut(..len)) {
            count += self.records.open(record, &mut buffer[count..], &mut self.clear)?;
        }
        self.incomplete = left.to_vec();
        Ok(Some(count))
    }

    /// As [`Write::write_vectored`].
    pub(super) fn write(&mut self, mut socket: impl Write, parts: &[IoSlice]) -> io::Result<usize> {
        BATCH.with_borrow_mut(|batch| {
            let (mut room, mut count) = (&mut batch[..], 0);
            for part in parts {
                let mut left = &part[..];
                while !left.is_empty() && self.records.seal(&mut left, &mut room)? {}
                count += part.len() - left.len();
                if !left.is_empty() {
                    break;
                }
            }
            let used = SEALED_BATCH_BYTES - room.len();
            socket.write_all(&batch[..used]).map(|()| count)
        })
    }
}
