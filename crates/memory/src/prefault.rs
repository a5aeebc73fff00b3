//! Backs a new arena with memory, on huge pages where the kernel has any.
//!
//! Fresh pages arrive at a fraction of the speed of a copy, so no turn should be the first to touch one.
//! Huge pages also make mapping the arena nearly free for every engine.

use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{io, thread};

use crate::region::{Advice, HUGE_PAGE_BYTES, Region};

/// An arena gets a thread for each this many bytes, so that small nodes start none.
const BYTES_PER_THREAD: usize = 256 << 20;
/// More threads would only contend for the file's locks.
pub(crate) const MAX_THREADS: usize = 8;
/// A collapse fails for a moment while somebody else refers to one of its pages.
const COLLAPSE_ATTEMPTS: usize = 4;

/// Allocates and maps all of `arena`, on up to `max_threads`. Fails only if the system has too little memory.
pub(crate) fn prefault(arena: &Region, max_threads: usize) -> io::Result<()> {
    let next = AtomicUsize::new(0);
    let work = || loop {
        match next.fetch_add(HUGE_PAGE_BYTES, Ordering::Relaxed) {
            offset if offset < arena.len() => back(arena, offset)?,
            _ => return io::Result::Ok(()),
        }
    };
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let threads = (arena.len() / BYTES_PER_THREAD).min(cores).min(max_threads);
    thread::scope(|scope| {
        // The rest do the work of a thread that cannot start.
        let others: Vec<_> =
            (1..threads).flat_map(|_| thread::Builder::new().spawn_scoped(scope, work)).collect();
        work()?;
        others.into_iter().try_for_each(|thread| thread.join().expect("prefaulting does not panic"))
    })
}

/// Backs the huge page at `offset`, or what the arena has of it.
fn back(arena: &Region, offset: usize) -> io::Result<()> {
    let len = HUGE_PAGE_BYTES.min(arena.len() - offset);
    if len == HUGE_PAGE_BYTES {
        // The kernel collapses only a range that has a page already, and fills in the rest.
        populate(arena, offset, 1)?;
        for _ in 0..COLLAPSE_ATTEMPTS {
            match arena.advise(offset, len, Advice::Collapse) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => thread::yield_now(),
                _ => break,
            }
        }
    }
    populate(arena, offset, len)
}

/// Maps a range now instead of at its first use. A kernel that cannot do so leaves it until then.
pub(crate) fn populate(region: &Region, offset: usize, len: usize) -> io::Result<()> {
    match region.advise(offset, len, Advice::Populate) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        outcome => outcome,
    }
}
