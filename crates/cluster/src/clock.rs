//! Wrong wall clocks for processes, by way of a preloaded library. That needs no privileges.
//!
//! The monotonic clock stays right, as it does on a machine whose date is set. Engines share it with their node.
//! libfaketime would do the same, but leaves files in `/dev/shm` for every process that is killed.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use rustix::fs::{StatVfsMountFlags, statvfs};

use crate::Result;
use crate::error::cannot;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/clock.so"));

/// The wall clock of one machine.
pub struct WallClock {
    library: PathBuf,
    offset: PathBuf,
}

impl WallClock {
    /// A clock that is right until it is set. It keeps its files in `dir`, which it makes.
    pub fn new(dir: &Path) -> Result<Self> {
        let clock = Self { library: dir.join("clock.so"), offset: dir.join("offset") };
        let install = || {
            fs::create_dir(dir)?;
            // The loader would only warn, and the clock would stay right.
            if statvfs(dir)?.f_flag.contains(StatVfsMountFlags::NOEXEC) {
                return Err(io::Error::other("it is mounted noexec; set TMPDIR to another directory"));
            }
            fs::write(&clock.library, LIBRARY)
        };
        install().map_err(cannot(format!("keep a clock in {}", dir.display())))?;
        Ok(clock)
    }

    /// Puts it `offset_s` seconds ahead of the true time, or behind if that is negative.
    pub fn set(&self, offset_s: i64) -> Result<()> {
        let draft = self.offset.with_extension("new");
        std::os::unix::fs::symlink(offset_s.to_string(), &draft)
            .and_then(|()| fs::rename(&draft, &self.offset))
            .map_err(cannot("set a clock"))
    }

    /// Makes `command` run by this clock.
    pub fn govern(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("TENSORKEEL_CLOCK_OFFSET", &self.offset);
    }
}
