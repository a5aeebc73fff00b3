//! Which versions of weights the engines of a node use, as the kernel keeps it.
//!
//! Each version has a byte in an empty file beside the node's socket, and an engine that uses the version holds a shared
//! lock on that byte. The lock lasts while the engine is stopped and while the node restarts, and ends with the engine.
//!
//! Each connection gets its own description of the file from the node, so an engine needs no access to the path.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tensorkeel_core::weights::{Blob, ModelName, VersionName};

use crate::tenancy::{control, foreign_lock};

const ALL_BYTES: Range<u64> = 0..1 << 62;
const MAX_LISTED: usize = 64;

/// The bytes of some versions. They mean the same on every node.
#[derive(Debug, Default)]
pub struct LockedVersions(pub Vec<u64>);

/// The node's side: the file, which all lives of the node share.
#[derive(Debug)]
pub struct VersionLockFile(File);

/// An engine's side: one description of that file.
#[derive(Debug)]
pub struct VersionLocks {
    file: OwnedFd,
    /// By their bytes. The kernel does not count how often a description has locked one.
    held: Mutex<BTreeMap<u64, Weak<VersionLock>>>,
}

/// Keeps prunes from one version until it is dropped.
#[derive(Debug)]
pub struct VersionLock {
    locks: Arc<VersionLocks>,
    byte: Range<u64>,
}

impl VersionLockFile {
    /// Opens or makes the file of the node that listens at `socket`.
    pub fn beside(socket: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        options.open(socket.with_added_extension("locks")).map(Self)
    }

    /// A new description for [`VersionLocks::new`]. It is read-only, so no lock on it can exclude another.
    pub fn for_engine(&self) -> io::Result<File> {
        File::open(format!("/proc/thread-self/fd/{}", self.0.as_raw_fd()))
    }

    /// Whether any engine has locked the version.
    pub fn is_locked(&self, model: &ModelName, version: &VersionName) -> io::Result<bool> {
        Ok(foreign_lock(self.0.as_fd(), &byte_of(model, version))?.is_some())
    }

    /// The versions that engines have locked, or the first few dozen that it finds.
    pub fn locked(&self) -> io::Result<LockedVersions> {
        let (mut bytes, mut unsearched) = (Vec::new(), Vec::from([ALL_BYTES]));
        while let Some(range) = unsearched.pop().filter(|_| bytes.len() < MAX_LISTED) {
            if let Some(lock) = foreign_lock(self.0.as_fd(), &range)? {
                bytes.push(lock.start);
                let around = [range.start..lock.start, lock.end..range.end];
                unsearched.extend(around.into_iter().filter(|it| !it.is_empty()));
            }
        }
        Ok(LockedVersions(bytes))
    }
}

impl LockedVersions {
    /// Whether this version is among them.
    pub fn contains(&self, model: &ModelName, version: &VersionName) -> bool {
        !self.0.is_empty() && self.0.contains(&byte_of(model, version).start)
    }
}

impl VersionLocks {
    /// Takes what [`VersionLockFile::for_engine`] gave.
    pub fn new(file: OwnedFd) -> Arc<Self> {
        Arc::new(Self { file, held: Mutex::default() })
    }

    /// Locks a version, without waiting.
    pub fn lock(self: &Arc<Self>, model: &ModelName, version: &VersionName) -> io::Result<Arc<VersionLock>> {
        let (byte, mut held) = (byte_of(model, version), self.held.lock());
        if let Some(lock) = held.get(&byte.start).and_then(Weak::upgrade) {
            return Ok(lock);
        }
        control(self.file.as_fd(), libc::F_OFD_SETLK, libc::F_RDLCK, &byte)?;
        let lock = Arc::new(VersionLock { locks: self.clone(), byte });
        held.insert(lock.byte.start, Arc::downgrade(&lock));
        Ok(lock)
    }
}

impl Drop for VersionLock {
    fn drop(&mut self) {
        let mut held = self.locks.held.lock();
        // Another thread may have locked the byte anew since the last reference to this one went.
        if held.get(&self.byte.start).is_some_and(|it| it.strong_count() == 0) {
            held.remove(&self.byte.start);
            drop(control(self.locks.file.as_fd(), libc::F_OFD_SETLK, libc::F_UNLCK, &self.byte));
        }
    }
}

/// Engines that outlive an upgrade of their node rely on this staying as it is. Two versions with one byte are both spared.
fn byte_of(model: &ModelName, version: &VersionName) -> Range<u64> {
    let hash = Blob::of(format!("{model}@{version}").as_bytes()).hash;
    let start = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")) >> 2;
    start..start + 1
}
