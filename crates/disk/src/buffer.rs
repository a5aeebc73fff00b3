//! Buffers that are aligned for direct I/O. A few are kept, since a fresh one costs a page fault for every page.

use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::layout::PAGE;

const MAX_KEPT_BYTES: usize = 32 << 20;
const MAX_KEPT_BUFFERS: usize = 64;

/// The contents of a record.
pub struct Contents {
    pub(crate) buffer: Buffer,
    pub(crate) range: Range<usize>,
}

impl Deref for Contents {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[self.range.clone()]
    }
}

impl AsRef<[u8]> for Contents {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

/// Idle buffers, oldest first.
#[derive(Clone, Default)]
pub(crate) struct Pool(Arc<Mutex<Vec<Vec<u8>>>>);

impl Pool {
    /// A buffer of `len` bytes, which may hold anything.
    pub(crate) fn take(&self, len: u64) -> Buffer {
        let (len, page) = (len as usize, PAGE as usize);
        let needed = len + page;
        let kept = {
            let mut idle = self.0.lock();
            let fitting = idle.iter().rposition(|bytes| (needed..4 * needed).contains(&bytes.len()));
            fitting.map(|at| idle.remove(at))
        };
        let bytes = kept.unwrap_or_else(|| vec![0; needed.next_multiple_of(needed.next_power_of_two() / 8)]);
        let start = bytes.as_ptr().addr().wrapping_neg() % page;
        Buffer { bytes, range: start..start + len, pool: self.clone() }
    }
}

/// Starts at a page boundary, and returns to its pool when it is dropped.
pub(crate) struct Buffer {
    bytes: Vec<u8>,
    range: Range<usize>,
    pool: Pool,
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.range.clone()]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.range.clone()]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.bytes.len() > MAX_KEPT_BYTES / 2 {
            return;
        }
        let mut idle = self.pool.0.lock();
        idle.push(std::mem::take(&mut self.bytes));
        while idle.len() > MAX_KEPT_BUFFERS || idle.iter().map(Vec::len).sum::<usize>() > MAX_KEPT_BYTES {
            idle.remove(0);
        }
    }
}
