//! A drive's private folder, and the one file in it.
//!
//! The file's name is its only superblock: a fingerprint of the owner and the format, the size of a segment, and a random
//! seed for its checksums. So no bit in the file matters to more than one record, and the file's length may change.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::channel;
use std::time::Duration;

use rustix::fs::{FallocateFlags, OFlags, fallocate};
use tensorkeel_stored::check_folder;
use twox_hash::XxHash3_64;

use crate::encryption::{Key, check_key};
use crate::layout::{Layout, PAGE, SEGMENT_BYTES};

pub(crate) const FOLDER: &str = "tensorkeel-cache";
pub(crate) const SUFFIX: &str = ".cache";
/// Part of every file's name. A file of another layout would be deleted, so a new one needs a later stored format.
const FORMAT: u64 = 1;
/// How long [`check_formats`] waits for drives that hang.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// A cache file that is open for direct I/O.
pub(crate) struct CacheFile {
    pub(crate) file: File,
    pub(crate) path: PathBuf,
    pub(crate) layout: Layout,
    /// Keeps other processes out of the folder.
    lock: File,
}

impl CacheFile {
    /// Closing it would not do: a program that another thread is just starting has a copy of the descriptor.
    pub(crate) fn unlock(&self) {
        _ = self.lock.unlock();
    }

    /// Opens or creates the owner's file under `dir`, and deletes every other cache file there.
    ///
    /// One of another size is left as it is, unless `file_bytes` would not hold one of its segments.
    pub(crate) fn open(dir: &Path, owner: [u8; 16], file_bytes: u64, key: Option<&Key>) -> io::Result<Self> {
        let folder = dir.join(FOLDER);
        check_folder(&folder)?;
        check_key(&folder, key)?;
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let lock = File::open(&folder)?;
        lock.try_lock().map_err(|error| io::Error::other(format!("the folder is in use: {error}")))?;
        lock.set_permissions(Permissions::from_mode(0o700))?;

        let mut ours = None;
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if !name.ends_with(SUFFIX) {
                continue;
            }
            let layout = layout_of(&name, owner, entry.metadata()?.len());
            match layout.filter(|it| ours.is_none() && it.segments_within(file_bytes) > 0) {
                Some(layout) => ours = Some((entry.path(), layout)),
                None => {
                    tracing::info!(path = %entry.path().display(), "deleting a cache file that is of no use here");
                    fs::remove_file(entry.path())?;
                }
            }
        }

        let fresh = ours.is_none();
        let layout = ours.as_ref().map_or_else(|| Layout::new(file_bytes, rand::random()), |(_, it)| *it);
        let Layout { segment_bytes, seed, .. } = layout;
        let path = folder.join(format!("{}{segment_bytes:x}-{seed:016x}{SUFFIX}", prefix(&owner)));
        if let Some((found, _)) = ours.filter(|(found, _)| *found != path) {
            fs::rename(found, &path)?;
        }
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
        Ok(Self { file, layout, path, lock })
    }
}

/// Fails if a build of a later format, or another key, has used any of `dirs`. It changes nothing.
///
/// A drive that fails or hangs passes, since a node can do without it. It is checked again when it is opened.
pub fn check_formats(dirs: &[PathBuf], key: Option<&Key>) -> io::Result<()> {
    let (sender, refusals) = channel();
    for folder in dirs.iter().map(|dir| dir.join(FOLDER)) {
        let (sender, key) = (sender.clone(), key.cloned());
        std::thread::Builder::new().spawn(move || {
            match check_folder(&folder).and_then(|()| check_key(&folder, key.as_ref())) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    _ = sender.send(io::Error::new(error.kind(), format!("{}: {error}", folder.display())));
                }
                _ => {}
            }
        })?;
    }
    drop(sender);
    refusals.recv_timeout(CHECK_TIMEOUT).map_or(Ok(()), Err)
}

/// The layout of a file of this name and length, if it is the owner's.
fn layout_of(name: &str, owner: [u8; 16], file_bytes: u64) -> Option<Layout> {
    if file_bytes == 0 || !file_bytes.is_multiple_of(PAGE) {
        return None;
    }
    if name.starts_with(&prefix_of_sized(owner, file_bytes)) {
        return Some(Layout::new(file_bytes, XxHash3_64::oneshot(name.as_bytes())));
    }
    let (segment_bytes, seed) = name.strip_prefix(&prefix(&owner))?.strip_suffix(SUFFIX)?.split_once('-')?;
    let (segment_bytes, seed) =
        (u64::from_str_radix(segment_bytes, 16).ok()?, u64::from_str_radix(seed, 16).ok()?);
    let is_possible = SEGMENT_BYTES.contains(&segment_bytes) && segment_bytes.is_power_of_two();
    is_possible.then_some(Layout { file_bytes, segment_bytes, seed })
}

/// That is how earlier releases named their files.
pub(crate) fn prefix_of_sized(owner: [u8; 16], file_bytes: u64) -> String {
    prefix(&[&owner[..], &file_bytes.to_le_bytes()].concat())
}

pub(crate) fn prefix(identity: &[u8]) -> String {
    format!("{:016x}-", XxHash3_64::oneshot_with_seed(FORMAT, identity))
}
