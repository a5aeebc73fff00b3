//! The calls on files. They go to the real kernel, inside the run's directory, once their drive has let them.

use std::ffi::CString;

use libc::*;

use crate::descriptors::Kind;
use crate::drives::Access;
use crate::kernel::{EPOCH, Kernel, SECOND};
use crate::syscalls::{Call, Outcome, Stop, real};
use crate::user::{Address, zeroed};

const HERE: u64 = AT_FDCWD as u64;

#[derive(Clone, Copy)]
pub(crate) struct File {
    /// The real descriptor.
    pub(crate) real: u64,
    pub(crate) inode: u64,
    pub(crate) drive: Option<usize>,
    pub(crate) is_direct: bool,
}

/// A path as the real kernel needs it. The real working directory is the simulated root.
struct Place {
    directory: u64,
    path: CString,
    drive: Option<usize>,
}

impl Place {
    fn path(&self) -> u64 {
        self.path.as_ptr() as u64
    }
}

pub(crate) fn status(real_descriptor: u64) -> Outcome<stat> {
    let mut status = zeroed::<stat>();
    real(SYS_fstat, [real_descriptor, &raw mut status as u64]).map(|_| status)
}

#[expect(non_upper_case_globals, reason = "they are the C library's names")]
impl Kernel {
    pub(crate) fn file(&mut self, descriptor: u64) -> Outcome<File> {
        match self.object(descriptor)?.kind {
            Kind::File(file) => Ok(file),
            _ => Err(Stop::Errno(EINVAL)),
        }
    }

    pub(crate) fn is_file(&mut self, descriptor: u64) -> bool {
        self.file(descriptor).is_ok()
    }

    fn place(&mut self, directory: u64, path: &[u8]) -> Outcome<Place> {
        let text = |bytes: &[u8]| CString::new(bytes).expect("it was a C string");
        let own_descriptor =
            path.strip_prefix(b"/proc/thread-self/fd/").and_then(|it| str::from_utf8(it).ok());
        if let Some(descriptor) = own_descriptor.and_then(|number| number.parse().ok()) {
            let File { real, drive, .. } = self.file(descriptor)?;
            return Ok(Place {
                directory: HERE,
                path: text(format!("/proc/self/fd/{real}").as_bytes()),
                drive,
            });
        } else if path.split(|&byte| byte == b'/').any(|part| part == b"..") {
            return Err(Stop::Errno(EACCES));
        } else if directory as i32 != AT_FDCWD && !path.starts_with(b"/") {
            let File { real, drive, .. } = self.file(directory)?;
            return Ok(Place { directory: real, path: text(path), drive });
        }
        Ok(Place { directory: HERE, path: text(&[b"./", path].concat()), drive: self.drives.holding(path) })
    }

    fn place_at(&mut self, directory: u64, path: u64) -> Outcome<Place> {
        self.place(directory, if path == 0 { b"" } else { Address(path).text().to_bytes() })
    }

    pub(crate) fn make_socket_file(&mut self, path: &[u8]) -> Outcome<()> {
        let place = self.place(HERE, path)?;
        real(SYS_mknodat, [HERE, place.path(), (S_IFSOCK | 0o600).into()]).map(drop).map_err(
            |stop| match stop {
                Stop::Errno(EEXIST) => Stop::Errno(EADDRINUSE),
                other => other,
            },
        )
    }

    pub(crate) fn find_socket_file(&mut self, path: &[u8]) -> Outcome<()> {
        let place = self.place(HERE, path)?;
        real(SYS_faccessat, [HERE, place.path()]).map(drop)
    }

    pub(crate) fn file_call(&mut self, call: &mut Call) -> Outcome {
        let [a, b, c, d, e, _] = call.args;
        let number = call.number;
        match number {
            SYS_open => self.open_file(call, HERE, a, b, c),
            SYS_openat => self.open_file(call, a, b, c, d),
            SYS_memfd_create => self.adopt(real(number, call.args)? as u64, None, false),
            SYS_getcwd => {
                Address(a).write(*b"/\0");
                Ok(2)
            }
            SYS_mkdir | SYS_rmdir | SYS_unlink | SYS_chmod | SYS_chown | SYS_access | SYS_readlink => {
                let place = self.place_at(HERE, a)?;
                real(number, [place.path(), b, c])
            }
            SYS_mkdirat | SYS_unlinkat | SYS_fchmodat | SYS_faccessat | SYS_readlinkat | SYS_newfstatat => {
                let place = self.place_at(a, b)?;
                real(number, [place.directory, place.path(), c, d])
            }
            SYS_statx => {
                let place = self.place_at(a, b)?;
                real(number, [place.directory, place.path(), c, d, e])?;
                let mut status: statx = Address(e).read();
                let modified = EPOCH + self.drives.modified.get(&status.stx_ino).copied().unwrap_or(0);
                for time in [
                    &mut status.stx_mtime,
                    &mut status.stx_ctime,
                    &mut status.stx_atime,
                    &mut status.stx_btime,
                ] {
                    (time.tv_sec, time.tv_nsec) = ((modified / SECOND) as i64, (modified % SECOND) as u32);
                }
                Address(e).write(status);
                Ok(0)
            }
            SYS_utimensat if b == 0 => {
                let (inode, time) =
                    (self.file(a)?.inode, (c != 0).then(|| Address(c + 16).nanos()).flatten());
                self.drives.modified.insert(inode, time.map_or(self.now, |time| time.saturating_sub(EPOCH)));
                Ok(0)
            }
            SYS_rename | SYS_link => {
                let (from, to) = (self.place_at(HERE, a)?, self.place_at(HERE, b)?);
                real(number, [from.path(), to.path()])
            }
            SYS_renameat | SYS_renameat2 | SYS_linkat => {
                let (from, to) = (self.place_at(a, b)?, self.place_at(c, d)?);
                real(number, [from.directory, from.path(), to.directory, to.path(), e])
            }
            SYS_statfs | SYS_fstatfs => {
                let drive =
                    if number == SYS_statfs { self.place_at(HERE, a)?.drive } else { self.file(a)?.drive };
                Address(b).write(self.drives.usage(drive));
                Ok(0)
            }
            // A lock that had to wait would stop the whole run.
            SYS_flock => real(number, [self.file(a)?.real, b | LOCK_NB as u64]),
            SYS_fstat | SYS_lseek | SYS_getdents64 | SYS_fchmod | SYS_fchown | SYS_fcntl => {
                real(number, [self.file(a)?.real, b, c])
            }
            SYS_fadvise64 | SYS_sync_file_range => Ok(0),
            SYS_read | SYS_readv | SYS_pread64 | SYS_preadv => {
                let file = self.file(a)?;
                self.use_drive(call, file.drive, Access::Read)?;
                real(number, [file.real, b, c, d, e])
            }
            SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev => self.write_file(call),
            SYS_fsync | SYS_fdatasync => {
                let file = self.file(a)?;
                self.use_drive(call, file.drive, Access::Write)?;
                self.drives.sync(file.inode);
                Ok(0)
            }
            SYS_ftruncate => {
                let file = self.file(a)?;
                self.use_drive(call, file.drive, Access::Write)?;
                self.drives.sync(file.inode);
                real(number, [file.real, b])
            }
            SYS_fallocate => self.allocate(call),
            _ => self.unsupported(call),
        }
    }

    fn open_file(&mut self, call: &mut Call, directory: u64, path: u64, flags: u64, mode: u64) -> Outcome {
        let (place, has) = (self.place_at(directory, path)?, |flag: i32| flags as i32 & flag != 0);
        let is_new = has(O_CREAT) && real(SYS_faccessat, [place.directory, place.path()]).is_err();
        self.use_drive(call, place.drive, if is_new { Access::Grow } else { Access::Read })?;
        let opened =
            real(SYS_openat, [place.directory, place.path(), flags & !O_DIRECT as u64, mode])? as u64;
        if is_new || has(O_TRUNC) {
            let inode = status(opened)?.st_ino;
            self.drives.sync(inode);
            self.drives.modified.insert(inode, self.now);
        }
        self.adopt(opened, place.drive, has(O_DIRECT))
    }

    fn adopt(&mut self, real: u64, drive: Option<usize>, is_direct: bool) -> Outcome {
        Ok(self.open(Kind::File(File { real, inode: status(real)?.st_ino, drive, is_direct }), false))
    }

    fn write_file(&mut self, call: &mut Call) -> Outcome {
        let [descriptor, bytes, count, offset, ..] = call.args;
        let file = self.file(descriptor)?;
        if file.drive.is_some() {
            let file_bytes = status(file.real)?.st_size as u64;
            let len = match call.number {
                SYS_write | SYS_pwrite64 => count,
                _ => Address(bytes).buffers(count).iter().map(|buffer| buffer.len() as u64).sum(),
            };
            let start = match call.number {
                _ if real(SYS_fcntl, [file.real, F_GETFL as u64])? as i32 & O_APPEND != 0 => file_bytes,
                SYS_write | SYS_writev => real(SYS_lseek, [file.real, 0, SEEK_CUR as u64])? as u64,
                _ => offset,
            };
            self.use_drive(
                call,
                file.drive,
                if start + len > file_bytes { Access::Grow } else { Access::Write },
            )?;
            self.drives.before_write(file, start..start + len, self.now)?;
        }
        real(call.number, [file.real, bytes, count, offset])
    }

    /// Nothing is really allocated, so a large and empty file costs nothing.
    fn allocate(&mut self, call: &mut Call) -> Outcome {
        let [descriptor, mode, start, len, ..] = call.args;
        let file = self.file(descriptor)?;
        if mode as i32 & FALLOC_FL_PUNCH_HOLE != 0 {
            self.use_drive(call, file.drive, Access::Write)?;
            self.drives.before_write(file, start..start + len, self.now)?;
            return real(SYS_fallocate, [file.real, mode, start, len]);
        }
        let grows = start + len > status(file.real)?.st_size as u64;
        self.use_drive(call, file.drive, if grows { Access::Grow } else { Access::Write })?;
        if grows && mode == 0 { real(SYS_ftruncate, [file.real, start + len]) } else { Ok(0) }
    }
}
