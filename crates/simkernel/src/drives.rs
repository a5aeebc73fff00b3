//! Drives: how long a call on a file takes, how it fails, and what a loss of power undoes.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::files::File;
use crate::kernel::{Kernel, MICROSECOND, MILLISECOND, SECOND, Time};
use crate::syscalls::{Call, Outcome, Stop};
use crate::user::zeroed;

/// How long a write that nobody has synced stays in the drive's cache, or else in the page cache.
const DIRECT_WRITE_AT_RISK: Time = SECOND;
const BUFFERED_WRITE_AT_RISK: Time = 30 * SECOND;
const HANG_POLL: Time = 100 * MILLISECOND;
const CAPACITY_PAGES: u64 = 1 << 28;

/// What is wrong with a drive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DriveFault {
    /// Each call takes up to this much longer.
    Slow(Duration),
    /// No call returns until the fault ends.
    Hung,
    /// Every call fails with `EIO`.
    Failed,
    /// No file can be made or grow.
    Full,
    /// Every change fails with `EROFS`.
    ReadOnly,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
    Grow,
}

pub(crate) struct Mount {
    pub(crate) directory: String,
    pub(crate) host: usize,
    pub(crate) fault: Option<DriveFault>,
}

/// How to undo a write.
struct Undo {
    at: Time,
    start: u64,
    old_bytes: Vec<u8>,
    old_len: u64,
}

struct Unsynced {
    /// Opened anew, so that it holds none of the writer's locks.
    file: fs::File,
    drive: usize,
    at_risk: Time,
    writes: VecDeque<Undo>,
}

#[derive(Default)]
pub(crate) struct Drives {
    pub(crate) mounts: Vec<Mount>,
    /// By real inode, in an order that differs from run to run.
    pub(crate) modified: BTreeMap<u64, Time>,
    unsynced: BTreeMap<u64, Unsynced>,
}

impl Drives {
    pub(crate) fn holding(&self, path: &[u8]) -> Option<usize> {
        let is_inside = |mount: &Mount| {
            path.strip_prefix(mount.directory.as_bytes())
                .is_some_and(|rest| matches!(rest.first(), None | Some(b'/')))
        };
        self.mounts.iter().rposition(is_inside)
    }

    pub(crate) fn usage(&self, drive: Option<usize>) -> libc::statfs {
        let is_full = drive.is_some_and(|drive| self.mounts[drive].fault == Some(DriveFault::Full));
        let (mut usage, free) = (zeroed::<libc::statfs>(), if is_full { 0 } else { CAPACITY_PAGES / 2 });
        (usage.f_bsize, usage.f_frsize, usage.f_blocks) = (4096, 4096, CAPACITY_PAGES);
        (usage.f_bfree, usage.f_bavail, usage.f_files, usage.f_ffree) = (free, free, CAPACITY_PAGES, free);
        usage
    }

    pub(crate) fn before_write(&mut self, file: File, range: Range<u64>, now: Time) -> Outcome<()> {
        let Some(drive) = file.drive else { return Ok(()) };
        self.modified.insert(file.inode, now);
        let unsynced = self.unsynced.entry(file.inode).or_insert_with(|| Unsynced {
            file: (fs::File::options().read(true).write(true).open(format!("/proc/self/fd/{}", file.real)))
                .expect("a file that is open can be opened again"),
            drive,
            at_risk: if file.is_direct { DIRECT_WRITE_AT_RISK } else { BUFFERED_WRITE_AT_RISK },
            writes: VecDeque::new(),
        });
        unsynced.settle(now);
        let old_len = crate::files::status(file.real)?.st_size as u64;
        let mut old_bytes = vec![0; range.end.min(old_len).saturating_sub(range.start) as usize];
        unsynced.file.read_exact_at(&mut old_bytes, range.start).map_err(|_| Stop::Errno(libc::EIO))?;
        unsynced.writes.push_back(Undo { at: now, start: range.start, old_bytes, old_len });
        Ok(())
    }

    pub(crate) fn sync(&mut self, inode: u64) {
        self.unsynced.remove(&inode);
    }

    /// Each file of the host loses some of its latest writes. Names, and changes of them, are never lost.
    pub(crate) fn lose_power(&mut self, host: usize, now: Time, rng: &mut SmallRng) {
        let of_host = self.unsynced.extract_if(.., |_, it| self.mounts[it.drive].host == host);
        let mut files: Vec<_> = of_host.map(|(_, unsynced)| unsynced).collect();
        files.sort_by_key(|unsynced| unsynced.writes.back().map(|undo| undo.at));
        for mut unsynced in files {
            unsynced.settle(now);
            let kept = rng.random_range(0..=unsynced.writes.len());
            for undo in unsynced.writes.drain(kept..).rev() {
                let undone = unsynced.file.write_all_at(&undo.old_bytes, undo.start);
                undone
                    .and_then(|()| unsynced.file.set_len(undo.old_len))
                    .expect("the run's directory has room");
            }
        }
    }
}

impl Unsynced {
    fn settle(&mut self, now: Time) {
        while self.writes.pop_front_if(|undo| undo.at + self.at_risk < now).is_some() {}
    }
}

impl Kernel {
    /// Makes a call wait for its drive, and fails it if the drive does.
    pub(crate) fn use_drive(&mut self, call: &mut Call, drive: Option<usize>, access: Access) -> Outcome<()> {
        // A process of another host looks at the medium from outside.
        let host = self.process().host;
        let mount = drive.map(|drive| &self.drives.mounts[drive]).filter(|mount| mount.host == host);
        let Some(&Mount { fault, .. }) = mount else { return Ok(()) };
        if call.is_first_attempt {
            let extra = if let Some(DriveFault::Slow(delay)) = fault { delay.as_nanos() as Time } else { 0 };
            call.deadline =
                Some(self.now + self.rng.random_range(20 * MICROSECOND..200 * MICROSECOND + extra));
        }
        if fault == Some(DriveFault::Hung) {
            call.deadline = Some(self.now + HANG_POLL);
        }
        call.wait_for(self.now, None)?;
        match fault {
            Some(DriveFault::Failed) => Err(Stop::Errno(libc::EIO)),
            Some(DriveFault::Full) if access == Access::Grow => Err(Stop::Errno(libc::ENOSPC)),
            Some(DriveFault::ReadOnly) if access != Access::Read => Err(Stop::Errno(libc::EROFS)),
            _ => Ok(()),
        }
    }
}
