//! A drive's private folder, and the one file in it.
//!
//! The file's name is its only superblock: a fingerprint of the owner, the size and the format, and then a random
//! salt for its checksums. So no bit in the file matters to more than one record.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, OFlags, fallocate};
use twox_hash::XxHash3_64;

use crate::layout::Layout;

const FOLDER: &str = "tensorkeel-cache";
const SUFFIX: &str = ".cache";
/// Raised whenever the layout changes.
const FORMAT: u64 = 1;

/// A cache file that is open for direct I/O.
pub(crate) struct CacheFile {
    pub(crate) file: File,
    pub(crate) path: PathBuf,
    pub(crate) layout: Layout,
    /// Keeps other processes out of the folder.
    _lock: File,
}

impl CacheFile {
    /// Opens or creates the owner's file under `dir`, and deletes every other cache file there.
    pub(crate) fn open(dir: &Path, owner: [u8; 16], file_bytes: u64) -> io::Result<Self> {
        let folder = dir.join(FOLDER);
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let lock = File::open(&folder)?;
        lock.try_lock().map_err(|error| io::Error::other(format!("the folder is in use: {error}")))?;
        lock.set_permissions(Permissions::from_mode(0o700))?;

        let identity = [&owner[..], &file_bytes.to_le_bytes()].concat();
        let prefix = format!("{:016x}-", XxHash3_64::oneshot_with_seed(FORMAT, &identity));
        let mut ours = None;
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if !name.ends_with(SUFFIX) {
                continue;
            }
            if ours.is_none() && name.starts_with(&prefix) && entry.metadata()?.len() == file_bytes {
                ours = Some(name);
            } else {
                tracing::info!(path = %entry.path().display(), "deleting a cache file of another owner or size");
                fs::remove_file(entry.path())?;
            }
        }

        let fresh = ours.is_none();
        let name = ours.unwrap_or_else(|| format!("{prefix}{:016x}{SUFFIX}", rand::random::<u64>()));
        let path = folder.join(&name);
        let flags = (OFlags::DIRECT | OFlags::NOFOLLOW).bits() as i32;
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create_new(fresh)
            .mode(0o600)
            .custom_flags(flags)
            .open(&path)?;
        file.set_permissions(Permissions::from_mode(0o600))?;
        if fresh && let Err(error) = fallocate(&file, FallocateFlags::empty(), 0, file_bytes) {
            // What it did allocate would leave the file system full for everybody else.
            fs::remove_file(&path)?;
            return Err(error.into());
        }
        Ok(Self {
            file,
            layout: Layout::new(file_bytes, XxHash3_64::oneshot(name.as_bytes())),
            path,
            _lock: lock,
        })
    }
}
