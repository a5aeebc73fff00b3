//! Unpacking from a reader, a frame at a time.

use std::io::{self, BufRead, Read};

use crate::frame::{self, HEADER_BYTES};
use crate::{Malformed, unpack};

/// Reads the raw bytes of the frames that `R` gives. It takes no frame before one of its bytes is asked for, so
/// anything may follow the last. Malformed frames are `InvalidData`.
pub struct Unpacker<R> {
    packed: R,
    frame: Vec<u8>,
    /// A frame that did not fit the caller's buffer.
    unread: io::Cursor<Vec<u8>>,
}

impl<R: BufRead> Unpacker<R> {
    /// `packed` must be at the start of a frame. A frame that it shows whole is unpacked where it lies.
    pub fn new(packed: R) -> Self {
        Self { packed, frame: Vec::new(), unread: io::Cursor::default() }
    }
}

impl<R: BufRead> Read for Unpacker<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut header = [0; HEADER_BYTES];
        let count = self.unread.read(buffer)?;
        if count > 0 || buffer.is_empty() {
            return Ok(count);
        }
        let shown = self.packed.fill_buf()?;
        if shown.is_empty() {
            return Ok(0);
        }
        if let Some((raw_bytes, packed_bytes)) =
            shown.first_chunk().copied().map(frame::lengths).transpose()?
            && let Some((frame, raw)) = shown.get(..packed_bytes).zip(buffer.get_mut(..raw_bytes))
        {
            unpack(frame, raw)?;
            self.packed.consume(packed_bytes);
            return Ok(raw_bytes);
        }
        self.packed.read_exact(&mut header)?;
        let (raw_bytes, packed_bytes) = frame::lengths(header)?;
        self.frame.resize(packed_bytes, 0);
        self.frame[..HEADER_BYTES].copy_from_slice(&header);
        self.packed.read_exact(&mut self.frame[HEADER_BYTES..])?;
        if let Some(raw) = buffer.get_mut(..raw_bytes) {
            unpack(&self.frame, raw)?;
            return Ok(raw_bytes);
        }
        self.unread.get_mut().resize(raw_bytes, 0);
        self.unread.set_position(0);
        unpack(&self.frame, self.unread.get_mut())?;
        self.unread.read(buffer)
    }
}

impl From<Malformed> for io::Error {
    fn from(error: Malformed) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}
