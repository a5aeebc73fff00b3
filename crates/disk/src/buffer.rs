//! Buffers that are aligned for direct I/O. A few are kept, since a fresh one costs a page fault for every page.
//!
//! Only those in use lately stay, or the heap would stand at the largest burst so far.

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
    /// As it is stored.
    pub(crate) label: Vec<u8>,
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
pub struct Pool(Arc<Mutex<Vec<Idle>>>);

struct Idle {
    bytes: Vec<u8>,
    /// It has come back since the last trim.
    is_recent: bool,
}

impl Pool {
    /// A buffer of `len` bytes, which may hold anything.
    pub fn take(&self, len: u64) -> Buffer {
        let (len, page) = (len as usize, PAGE as usize);
        let needed = len + page;
        let kept = {
            let mut idle = self.0.lock();
            let fitting = idle.iter().rposition(|it| (needed..4 * needed).contains(&it.bytes.len()));
            fitting.map(|at| idle.remove(at).bytes)
        };
        let bytes = kept.unwrap_or_else(|| vec![0; needed.next_multiple_of(needed.next_power_of_two() / 8)]);
        let start = bytes.as_ptr().addr().wrapping_neg() % page;
        Buffer { bytes, range: start..start + len, pool: self.clone() }
    }

    /// Frees all that are idle.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Frees the buffers that nobody has used since the last call.
    pub fn trim(&self) {
        self.0.lock().retain_mut(|it| std::mem::take(&mut it.is_recent));
    }
}

/// Starts at a page boundary, and returns to its pool when it is dropped.
pub struct Buffer {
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

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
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
        idle.push(Idle { bytes: std::mem::take(&mut self.bytes), is_recent: true });
        while idle.len() > MAX_KEPT_BUFFERS
            || idle.iter().map(|it| it.bytes.len()).sum::<usize>() > MAX_KEPT_BYTES
        {
            idle.remove(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_buffers_of_a_burst_are_freed_and_the_one_in_steady_use_is_kept() {
        let pool = Pool::default();
        drop(Vec::from_iter((0..40).map(|_| pool.take(PAGE))));

        for _ in 0..2 {
            drop(pool.take(PAGE));
            pool.trim();
        }

        assert_eq!(pool.0.lock().len(), 1);
    }
}
