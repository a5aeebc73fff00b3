//! Gives a dead node's arena back to the system, apart from what any process may still view.
//!
//! The file lasts as long as its last mapping, which one idle engine can keep for days. So the processes agree on what
//! is in use by shared locks on it, of the kind that belongs to an open file description and ends with that.
//!
//! - The node locks all of it on the description that it maps and hands out. That lock stands while the node lives,
//!   while the descriptor is on its way to an engine, and while anybody has a mapping made from it.
//! - An engine opens a description of its own, locks all of it too, and only then closes the node's.
//! - Once its connection has ended, it unlocks what it does not view, and punches out what nobody has locked.
//!
//! A lock is taken only under the node's, so a range that has none can never get one again. A process that is paused,
//! or knows nothing of this, keeps everything.

use std::ffi::{c_int, c_short};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use rustix::fs::{FallocateFlags, fallocate, fstat};
use tensorkeel_core::engine::Piece;

use crate::region::HUGE_PAGE_BYTES;

/// The kernel keeps a file's locks in a list, so a large arena is kept in coarser parts.
const MAX_PARTS: u64 = 16_384;

/// One connection's say in which parts of an arena stay. It begins with all of them, and dropping it gives all up.
#[derive(Debug)]
pub struct Tenancy {
    file: File,
    bytes: u64,
}

impl Tenancy {
    /// Takes the first file of [`crate::Arena::descriptors`]. Map [`Self::as_fd`] in its place, and close that one.
    pub fn new(arena: impl AsFd) -> io::Result<Self> {
        let path = format!("/proc/thread-self/fd/{}", arena.as_fd().as_raw_fd());
        let file = File::options().read(true).write(true).open(path)?;
        let (theirs, ours) = (fstat(&arena)?, fstat(&file)?);
        let all = 0..ours.st_size as u64;
        let is_same = (theirs.st_dev, theirs.st_ino) == (ours.st_dev, ours.st_ino);
        if !is_same || foreign_lock(file.as_fd(), &all)? != Some(all.clone()) {
            return Err(io::Error::other("the node has not locked its arena"));
        }
        lock_all(file.as_fd(), all.end)?;
        Ok(Self { file, bytes: all.end })
    }

    /// Gives up, for good, all that is not near one of `viewed`. Others may then turn it into zeros.
    pub fn keep_only(&self, viewed: impl IntoIterator<Item = Piece>) -> io::Result<()> {
        let part_bytes = self.bytes.div_ceil(MAX_PARTS).next_multiple_of(HUGE_PAGE_BYTES as u64);
        let mut is_kept = vec![false; self.bytes.div_ceil(part_bytes) as usize];
        for Piece { offset, len } in viewed {
            let parts = offset / part_bytes..offset.saturating_add(len).div_ceil(part_bytes);
            let count = is_kept.len();
            is_kept[count.min(parts.start as usize)..count.min(parts.end as usize)].fill(true);
        }
        let mut start = 0;
        for run in is_kept.chunk_by(PartialEq::eq) {
            let end = start + run.len() as u64 * part_bytes;
            if !run[0] {
                control(self.as_fd(), libc::F_OFD_SETLK, libc::F_UNLCK, &(start..end))?;
            }
            start = end;
        }
        Ok(())
    }

    /// Frees what everybody has given up, which takes a moment for each GiB. While the node lives, that is nothing.
    pub fn reclaim(&self) -> io::Result<()> {
        // To a description of its own, this one's locks count like any other's.
        let probe = File::open(format!("/proc/thread-self/fd/{}", self.file.as_raw_fd()))?;
        let mut unknown = Vec::from([Range { start: 0, end: self.bytes }]);
        while let Some(range) = unknown.pop() {
            match foreign_lock(probe.as_fd(), &range)? {
                Some(locked) => unknown.extend(
                    [range.start..locked.start, locked.end..range.end]
                        .into_iter()
                        .filter(|it| !it.is_empty()),
                ),
                None => {
                    let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                    fallocate(&self.file, punch, range.start, range.end - range.start)?;
                }
            }
        }
        Ok(())
    }
}

impl AsFd for Tenancy {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Drop for Tenancy {
    /// A forked child shares the description, and would keep its locks.
    fn drop(&mut self) {
        drop(self.keep_only([]).and_then(|()| self.reclaim()));
    }
}

pub(crate) fn lock_all(file: BorrowedFd, bytes: u64) -> io::Result<()> {
    control(file, libc::F_OFD_SETLK, libc::F_RDLCK, &(0..bytes)).map(drop)
}

/// One of the locks that other descriptions have in `range`.
pub(crate) fn foreign_lock(file: BorrowedFd, range: &Range<u64>) -> io::Result<Option<Range<u64>>> {
    let lock = control(file, libc::F_OFD_GETLK, libc::F_WRLCK, range)?;
    let end = if lock.l_len == 0 { u64::MAX } else { (lock.l_start + lock.l_len) as u64 };
    Ok((c_int::from(lock.l_type) != libc::F_UNLCK).then_some(lock.l_start as u64..end))
}

pub(crate) fn control(
    file: BorrowedFd,
    command: c_int,
    kind: c_int,
    range: &Range<u64>,
) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: kind as c_short,
        l_whence: libc::SEEK_SET as c_short,
        l_start: range.start as libc::off_t,
        l_len: (range.end - range.start) as libc::off_t,
        l_pid: 0,
    };
    // SAFETY: these commands take a `flock`, and touch nothing else.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok(lock),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::{Arena, Mapping};

    const PART: u64 = HUGE_PAGE_BYTES as u64;

    fn parts_left(tenancy: &Tenancy) -> u64 {
        tenancy.reclaim().unwrap();
        fstat(tenancy).unwrap().st_blocks as u64 * 512 / PART
    }

    /// A child that another test is starting has this process's files for a moment.
    fn comes_down_to(tenancy: &Tenancy, parts: u64) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while parts_left(tenancy) > parts {
            assert!(Instant::now() < deadline);
            std::thread::yield_now();
        }
        assert_eq!(parts_left(tenancy), parts);
    }

    #[test]
    fn a_part_goes_only_once_the_node_and_every_engine_have_given_it_up() {
        let arena = Arena::new(8 * PART).unwrap();
        let [file, index] = arena.descriptors().map(|it| it.try_clone_to_owned().unwrap());
        let [first, second] = [(); 2].map(|()| Tenancy::new(&file).unwrap());
        first.keep_only([Piece { offset: PART - 1, len: 2 }]).unwrap();
        second.keep_only([Piece { offset: PART, len: PART }, Piece { offset: 7 * PART, len: 1 }]).unwrap();
        drop(file);
        assert_eq!(parts_left(&first), 8, "the node lives");

        let [file, _] = arena.descriptors().map(|it| it.try_clone_to_owned().unwrap());
        drop(arena);
        assert_eq!(parts_left(&first), 8, "a descriptor is on its way");
        let (unaware, paused) = (Mapping::on_demand(&file, index).unwrap(), Tenancy::new(&file).unwrap());
        drop(file);
        assert_eq!(parts_left(&first), 8);
        drop(paused);
        assert_eq!(parts_left(&first), 8, "a mapping was made from the node's descriptor");

        drop(unaware);
        comes_down_to(&first, 3);
        drop(second);
        comes_down_to(&first, 2);
    }
}
