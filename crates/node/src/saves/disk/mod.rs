//! The node's disk: a directory for each parcel, and in it a file for each blob, named by its contents.
//!
//! Parcels that share a blob share its file through a hard link. So the file system counts references, and
//! deleting one upload can never take bytes from another. Nothing that is read here is trusted: every chunk is
//! verified before it leaves, and damage is reported for repair. Methods that block say so.

mod file;
mod lock;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};
use std::{fs, io};

use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tensorkeel_core::weights::{Blob, ChunkHashes, Hash, MAX_BLOB_BYTES, ParcelId, UploadId};
use tokio::sync::Notify;

use file::RawBlob;
pub(super) use file::each_chunk;
pub(super) use lock::ParcelLock;

/// The directory's name ends in the version of its format.
const DIRECTORY_PREFIX: &str = "weights-";
const FORMAT: u32 = 1;

/// The saved weights on this node.
pub(crate) struct Disk {
    root: PathBuf,
    /// The directories above `root` have been fsynced since it was made.
    is_root_durable: AtomicBool,
    index: Mutex<Index>,
    changed: Notify,
}

#[derive(Default)]
struct Index {
    parcels: BTreeMap<ParcelId, Entry>,
    blobs: HashMap<Blob, SmallVec<[ParcelId; 1]>>,
    damaged: BTreeSet<ParcelId>,
}

#[derive(Default)]
struct Entry {
    /// Somebody has its [`ParcelLock`].
    taken: bool,
    blobs: BTreeSet<Blob>,
    last_used: Option<Instant>,
}

/// A blob on this disk, open for reading. It stays readable even if its version is deleted.
pub(crate) struct BlobFile {
    disk: Arc<Disk>,
    parcel: ParcelId,
    raw: RawBlob,
}

impl Disk {
    /// Lists what `data_dir` holds, and removes files whose writing was interrupted. Blocks.
    pub(crate) fn load(data_dir: &Path) -> io::Result<Arc<Self>> {
        let root = std::path::absolute(data_dir)?.join(format!("{DIRECTORY_PREFIX}{FORMAT}"));
        for name in names_in(data_dir)? {
            let format = name.strip_prefix(DIRECTORY_PREFIX).and_then(|format| format.parse::<u32>().ok());
            if let Some(format) = format.filter(|&format| format != FORMAT) {
                let dir = data_dir.display();
                return Err(io::Error::other(format!(
                    "the weights in {dir} have format {format}, but this version of tensorkeel reads {FORMAT}"
                )));
            }
        }

        let disk =
            Self { root, is_root_durable: false.into(), index: Mutex::default(), changed: Notify::new() };
        for parcel in names_in(&disk.root)?.iter().filter_map(|name| parse_parcel(name)) {
            disk.index.lock().parcels.entry(parcel).or_default();
            for name in names_in(&disk.dir(parcel))? {
                match parse_blob(&name) {
                    Some(blob) => disk.index.lock().add(parcel, blob),
                    None if name.ends_with(lock::UNFINISHED) => fs::remove_file(disk.dir(parcel).join(name))?,
                    None => {}
                }
            }
        }
        Ok(Arc::new(disk))
    }

    /// Whether `blob` is listed here. Only reading it tells whether it is intact.
    pub(crate) fn has(&self, blob: &Blob) -> bool {
        self.index.lock().blobs.contains_key(blob)
    }

    /// Opens `blob` and verifies the hashes of its chunks. Blocks.
    pub(crate) fn open(self: &Arc<Self>, blob: Blob) -> io::Result<BlobFile> {
        let mut failure =
            io::Error::new(io::ErrorKind::NotFound, format!("{:?} is not on this disk", blob.hash));
        for parcel in self.parcels_with(&blob) {
            match RawBlob::open(&self.path(parcel, &blob), blob) {
                Ok(raw) => return Ok(BlobFile { disk: self.clone(), parcel, raw }),
                Err(error) => failure = self.report_damage(parcel, error),
            }
        }
        Err(failure)
    }

    /// Every parcel that has a directory here, or is about to.
    pub(super) fn parcels(&self) -> Vec<ParcelId> {
        self.index.lock().parcels.keys().copied().collect()
    }

    /// The blobs of which `parcel` has a file.
    pub(super) fn blobs_of(&self, parcel: ParcelId) -> Vec<Blob> {
        self.index.lock().parcels.get(&parcel).into_iter().flat_map(|entry| &entry.blobs).copied().collect()
    }

    /// How many different blobs there are.
    pub(crate) fn blobs(&self) -> usize {
        self.index.lock().blobs.len()
    }

    /// Whether nobody has had the lock of `parcel` for `period`.
    pub(super) fn has_rested(&self, parcel: ParcelId, period: Duration) -> bool {
        self.index
            .lock()
            .parcels
            .get(&parcel)
            .is_some_and(|entry| !entry.taken && entry.last_used.is_none_or(|used| used.elapsed() >= period))
    }

    /// The parcels in which a read has met damage since this was last asked.
    pub(super) fn take_damaged(&self) -> BTreeSet<ParcelId> {
        std::mem::take(&mut self.index.lock().damaged)
    }

    /// Waits until a parcel has appeared or been found damaged. For one waiter only.
    pub(super) async fn changed(&self) {
        self.changed.notified().await;
    }

    /// Makes the next read of `parcel` come from the device instead of the page cache. Blocks.
    pub(super) fn forget_cached(&self, parcel: ParcelId, blobs: &[Blob]) {
        for file in blobs.iter().filter_map(|blob| fs::File::open(self.path(parcel, blob)).ok()) {
            // It is only advice.
            let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }

    fn parcels_with(&self, blob: &Blob) -> SmallVec<[ParcelId; 1]> {
        self.index.lock().blobs.get(blob).cloned().unwrap_or_default()
    }

    fn report_damage(&self, parcel: ParcelId, error: io::Error) -> io::Error {
        if self.index.lock().damaged.insert(parcel) {
            tracing::warn!(dir = %self.dir(parcel).display(), %error, "saved weights are damaged");
        }
        self.changed.notify_one();
        error
    }

    fn dir(&self, parcel: ParcelId) -> PathBuf {
        self.root.join(format!("{}-{}", parcel.upload, parcel.index))
    }

    fn path(&self, parcel: ParcelId, blob: &Blob) -> PathBuf {
        self.dir(parcel).join(format!("{}-{}", blob.hash, blob.len))
    }
}

impl Index {
    fn add(&mut self, parcel: ParcelId, blob: Blob) {
        if self.parcels.entry(parcel).or_default().blobs.insert(blob) {
            self.blobs.entry(blob).or_default().push(parcel);
        }
    }

    fn remove(&mut self, parcel: ParcelId, blob: Blob) {
        if self.parcels.entry(parcel).or_default().blobs.remove(&blob) {
            let parcels = self.blobs.get_mut(&blob).expect("both maps list it");
            parcels.retain(|other| *other != parcel);
            if parcels.is_empty() {
                self.blobs.remove(&blob);
            }
        }
    }
}

impl BlobFile {
    /// The verified hashes of its chunks.
    pub(crate) fn hashes(&self) -> &ChunkHashes {
        self.raw.hashes()
    }

    /// Fills `buffer`, which has the chunk's length, with the chunk `index`. After an error it holds anything. Blocks.
    pub(crate) fn read_chunk(&self, index: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.raw.read_chunk(index, buffer).map_err(|error| self.disk.report_damage(self.parcel, error))
    }

    /// Passes every chunk to `sink`, in order and verified. Blocks.
    pub(crate) fn read_all(&self, sink: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        each_chunk(self.hashes().blob(), |index, buffer| self.read_chunk(index, buffer), sink)
    }
}

fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(dir) {
        Ok(entries) => entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect(),
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(vec![])
        }
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot list {}: {error}", dir.display()))),
    }
}

fn parse_parcel(name: &str) -> Option<ParcelId> {
    let (upload, index) = name.split_once('-')?;
    Some(ParcelId { upload: UploadId(u64::from_str_radix(upload, 16).ok()?), index: index.parse().ok()? })
}

fn parse_blob(name: &str) -> Option<Blob> {
    let (hash, len) = name.split_once('-')?;
    Some(Blob { hash: Hash::from_hex(hash)?, len: len.parse().ok().filter(|&len| len <= MAX_BLOB_BYTES)? })
}

#[cfg(test)]
mod tests;
