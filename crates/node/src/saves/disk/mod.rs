//! The node's disk: a directory for each placement group, and in it a file for each blob, named by its contents.
//!
//! Placement groups that share a blob share its file through a hard link. So the file system counts references, and
//! deleting one upload can never take bytes from another. Nothing that is read here is trusted: every chunk is
//! verified before it leaves, and damage is reported for repair. Methods that block say so.

mod calls;
mod file;
mod lock;
mod presence;
mod shard;
mod space;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, io};

use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tensorkeel_core::weights::{Blob, ChunkHashes, Hash, MAX_BLOB_BYTES, PlacementGroupId, UploadId};
use tensorkeel_protocol::saving::Presence;
use tokio::sync::Notify;

use calls::Calls;
use file::RawBlob;
pub(super) use file::{BlobWriter, each_chunk};
pub(super) use lock::PlacementGroupLock;
pub(crate) use shard::ShardFile;
use space::Claims;
pub(super) use space::{Claim, Shortage};

/// The directory's name ends in the version of its format.
const DIRECTORY_PREFIX: &str = "weights-";
const FORMAT: u32 = 1;
/// The bounds on how long one call may take before the disk is taken to hang. A busy disk's `fsync` takes seconds.
const HANG: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);
/// Whoever waits for a call that has lasted this long is making no progress.
const STALL: Duration = Duration::from_secs(1);
/// No file is opened while so many calls hang. Each holds a thread, and those that serve peers serve sessions too.
const MAX_HUNG_CALLS: usize = 32;
/// The most that the page cache keeps in one piece.
const PROBE_BYTES: u64 = 2 << 20;
/// Other users get weights through the node, or not at all.
const MODE: u32 = 0o700;

/// The saved weights on this node.
pub(crate) struct Disk {
    root: PathBuf,
    /// The directories above `root` have been fsynced since it was made.
    is_root_durable: AtomicBool,
    /// It could not be listed, so it may have any file.
    is_root_unreadable: AtomicBool,
    is_stopping: AtomicBool,
    index: Mutex<Index>,
    changed: Notify,
    calls: Arc<Calls>,
    claims: Arc<Claims>,
    hung_after: OnceLock<Duration>,
}

#[derive(Default)]
struct Index {
    placement_groups: BTreeMap<PlacementGroupId, Entry>,
    blobs: HashMap<Blob, SmallVec<[PlacementGroupId; 1]>>,
    damaged: BTreeSet<PlacementGroupId>,
}

#[derive(Default)]
struct Entry {
    /// Somebody has its [`PlacementGroupLock`].
    taken: bool,
    /// Whoever has the lock means to delete the files.
    is_going: bool,
    /// The last order has found them whole, and no read has met damage since.
    is_verified: bool,
    blobs: BTreeSet<Blob>,
    /// Those whose files have been found damaged under another placement group's name, and not intact since.
    shares_damage: BTreeSet<Blob>,
    /// Those that have failed a read and not been found intact since, with what others are told of each.
    damage: BTreeMap<Blob, Presence>,
    /// Its directory could not be listed, so it may have any file.
    is_unreadable: bool,
    /// When a publisher last asked for it just before a commit.
    committing_since: Option<Instant>,
    last_used: Option<Instant>,
    /// Its files were given up and could not be deleted, and none has been taken on since.
    is_left_over: bool,
    /// Since when whoever has the lock has waited for bytes to be supplied.
    awaiting_since: Option<Instant>,
    /// Somebody else has tried to take the lock since then.
    is_wanted: bool,
}

/// A blob on this disk, open for reading. It stays readable even if its version is deleted.
pub(crate) struct BlobFile {
    disk: Arc<Disk>,
    placement_group: PlacementGroupId,
    raw: RawBlob,
}

impl Disk {
    /// Fails if `data_dir` has weights in a format that this version does not read. Blocks.
    pub(crate) fn check_format(data_dir: &Path) -> io::Result<()> {
        for name in names_in(data_dir)? {
            let format = name.strip_prefix(DIRECTORY_PREFIX).and_then(|format| format.parse::<u32>().ok());
            if let Some(format) = format.filter(|&format| format != FORMAT) {
                let dir = data_dir.display();
                return Err(io::Error::other(format!(
                    "the weights in {dir} have format {format}, but this version of tensorkeel reads {FORMAT}"
                )));
            }
        }
        Ok(())
    }

    /// Lists what `data_dir` holds, as far as that can be read, and removes files whose writing was interrupted. Blocks.
    pub(crate) fn load(data_dir: &Path) -> io::Result<Arc<Self>> {
        let root = std::path::absolute(data_dir)?.join(format!("{DIRECTORY_PREFIX}{FORMAT}"));
        Self::check_format(data_dir)?;

        if root.is_dir()
            && let Err(error) = fs::set_permissions(&root, fs::Permissions::from_mode(MODE))
        {
            tracing::warn!(dir = %root.display(), %error, "cannot close the saved weights to other users");
        }

        let (is_root_durable, is_stopping, index, changed, calls, claims, hung_after) = Default::default();
        let is_root_unreadable = AtomicBool::new(true);
        let disk = Self {
            root,
            is_root_durable,
            is_root_unreadable,
            is_stopping,
            index,
            changed,
            calls,
            claims,
            hung_after,
        };
        let warn = |error: io::Error| tracing::warn!(%error, "saved weights are damaged");
        disk.list_root().unwrap_or_else(warn);
        disk.unreadable().into_iter().for_each(|id| disk.list(id).unwrap_or_else(warn));
        Ok(Arc::new(disk))
    }

    /// Tries again to list what could not be listed, and has the repairer look after what it finds. Blocks.
    pub(super) fn list_again(self: &Arc<Self>) {
        if self.is_root_unreadable() {
            _ = self.list_root();
        }
        for id in self.unreadable() {
            // The lock is not taken in vain, since a placement group must rest before it is given up.
            if names_in(&self.dir(id)).is_ok()
                && let Some(_lock) = self.try_lock(id)
                && self.list(id).is_ok()
            {
                self.take_on(id);
            }
        }
    }

    /// Whether the disk may have placement groups of which nothing is known.
    pub(super) fn is_root_unreadable(&self) -> bool {
        self.is_root_unreadable.load(Ordering::SeqCst)
    }

    /// The placement groups whose directories have yet to be listed.
    pub(super) fn unreadable(&self) -> BTreeSet<PlacementGroupId> {
        let index = self.index.lock();
        index.placement_groups.iter().filter(|(_, it)| it.is_unreadable).map(|(&id, _)| id).collect()
    }

    fn list_root(&self) -> io::Result<()> {
        for id in names_in(&self.root)?.iter().filter_map(|name| parse_placement_group(name)) {
            self.index.lock().placement_groups.entry(id).or_default().is_unreadable = true;
        }
        self.is_root_unreadable.store(false, Ordering::SeqCst);
        Ok(())
    }

    /// Nobody else may be writing to `placement_group`.
    fn list(&self, placement_group: PlacementGroupId) -> io::Result<()> {
        let dir = self.dir(placement_group);
        for name in names_in(&dir)? {
            match parse_blob(&name) {
                Some(blob) => self.index.lock().add(placement_group, blob),
                // One that stays is never read.
                None if name.ends_with(lock::UNFINISHED) => _ = fs::remove_file(dir.join(name)),
                None => {}
            }
        }
        self.index.lock().placement_groups.entry(placement_group).or_default().is_unreadable = false;
        Ok(())
    }

    /// Whether `blob` is listed here. Only reading it tells whether it is intact.
    pub(crate) fn has(&self, blob: &Blob) -> bool {
        self.index.lock().blobs.contains_key(blob)
    }

    /// From now on, other nodes are told not to rely on this disk.
    pub(super) fn begin_to_stop(&self) {
        self.is_stopping.store(true, Ordering::SeqCst);
    }

    /// Whether other nodes may rely on this disk.
    pub(super) fn stays(&self) -> bool {
        !self.is_stopping.load(Ordering::SeqCst) && !self.is_hung()
    }

    /// Opens `blob` and verifies the hashes of its chunks. Blocks.
    pub(crate) fn open(self: &Arc<Self>, blob: Blob) -> io::Result<BlobFile> {
        self.check_threads()?;
        let mut failure =
            io::Error::new(io::ErrorKind::NotFound, format!("{:?} is not on this disk", blob.hash));
        for placement_group in self.placement_groups_with(&blob) {
            match RawBlob::open(&self.calls, &self.path(placement_group, &blob), blob) {
                Ok(raw) => return Ok(BlobFile { disk: self.clone(), placement_group, raw }),
                Err(error) => failure = self.report_damage(placement_group, blob, error),
            }
        }
        Err(failure)
    }

    /// What each file of `blob` has in `range`, however damaged it is elsewhere. None of it is verified. Blocks.
    pub(super) fn read_unverified(&self, blob: Blob, range: Range<u64>) -> Vec<Vec<u8>> {
        let mut readings = Vec::new();
        for placement_group in self.placement_groups_with(&blob) {
            let (path, mut bytes) =
                (self.path(placement_group, &blob), vec![0; (range.end - range.start) as usize]);
            let read = || fs::File::open(path)?.read_exact_at(&mut bytes, range.start);
            if self.check_threads().and_then(|()| self.calls.make(read)).is_ok() && !readings.contains(&bytes)
            {
                readings.push(bytes);
            }
        }
        readings
    }

    /// Has the disk taken to hang once a call has lasted for `period`, as far as that is sensible.
    pub(super) fn set_hung_after(&self, period: Duration) {
        self.hung_after.get_or_init(|| period.clamp(HANG.start, HANG.end));
    }

    /// Whether a call has lasted so long that no copy here can be relied on.
    pub(crate) fn is_hung(&self) -> bool {
        self.calls.older_than(self.hung_after.get().copied().unwrap_or(HANG.end)) > 0
    }

    /// Whether a call has lasted for long, though it may well end yet.
    pub(super) fn is_stalled(&self) -> bool {
        self.calls.older_than(STALL) > 0
    }

    /// Whether whoever has the lock of `placement_group` has long waited for bytes to be supplied.
    pub(super) fn is_starved(&self, placement_group: PlacementGroupId) -> bool {
        let since = self.index.lock().placement_groups.get(&placement_group).and_then(|it| it.awaiting_since);
        since.is_some_and(|since| since.elapsed() >= STALL)
    }

    /// Reads a byte from the device, so that a disk which nobody else reads is seen to hang, fail or vanish. Blocks.
    pub(super) fn probe(&self) {
        let first = self.index.lock().blobs.iter().next().map(|(&blob, places)| (places[0], blob));
        let Some((placement_group, blob)) = first else { return };
        let read = |path| {
            let file = fs::File::open(path)?;
            rustix::fs::fadvise(&file, 0, PROBE_BYTES.try_into().ok(), rustix::fs::Advice::DontNeed)?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
            file.read_at(&mut [0], 0)
        };
        if let Err(error) = self.calls.make(|| read(self.path(placement_group, &blob)))
            && self.index.lock().doubt(placement_group, blob)
        {
            self.report_damage(placement_group, blob, error);
            for id in self.placement_groups() {
                self.blobs_of(id).into_iter().for_each(|blob| _ = self.look_at(id, blob));
            }
        }
    }

    /// Has the repairer look after `placement_group`, whose files are here under others.
    pub(super) fn take_on(&self, placement_group: PlacementGroupId) {
        self.expect(placement_group);
        self.index.lock().note_damage(placement_group);
        self.changed.notify_one();
    }

    /// Lists `placement_group` as one that is about to have a directory. It touches no file.
    pub(super) fn expect(&self, placement_group: PlacementGroupId) {
        self.index.lock().placement_groups.entry(placement_group).or_default();
    }

    /// Every placement group that has a directory here, or is about to.
    pub(super) fn placement_groups(&self) -> Vec<PlacementGroupId> {
        self.index.lock().placement_groups.keys().copied().collect()
    }

    /// The blobs of which `placement_group` has a file.
    pub(super) fn blobs_of(&self, placement_group: PlacementGroupId) -> Vec<Blob> {
        self.index
            .lock()
            .placement_groups
            .get(&placement_group)
            .into_iter()
            .flat_map(|entry| &entry.blobs)
            .copied()
            .collect()
    }

    /// How many different blobs there are.
    pub(crate) fn blobs(&self) -> usize {
        self.index.lock().blobs.len()
    }

    /// Whether nobody has had the lock of `placement_group` for `period`.
    pub(super) fn has_rested(&self, placement_group: PlacementGroupId, period: Duration) -> bool {
        self.index
            .lock()
            .placement_groups
            .get(&placement_group)
            .is_some_and(|entry| !entry.taken && entry.last_used.is_none_or(|used| used.elapsed() >= period))
    }

    /// Whether `placement_group` is here only because it could not be deleted.
    pub(super) fn is_left_over(&self, placement_group: PlacementGroupId) -> bool {
        self.index.lock().placement_groups.get(&placement_group).is_some_and(|entry| entry.is_left_over)
    }

    /// The placement groups in which a read has met damage since this was last asked.
    pub(super) fn take_damaged(&self) -> BTreeSet<PlacementGroupId> {
        std::mem::take(&mut self.index.lock().damaged)
    }

    /// Waits until a placement group has appeared or been found damaged. For one waiter only.
    pub(super) async fn changed(&self) {
        self.changed.notified().await;
    }

    /// Makes the next read of `placement_group` come from the device instead of the page cache. Blocks.
    pub(super) fn forget_cached(&self, placement_group: PlacementGroupId, blobs: &[Blob]) {
        let open = |blob| self.calls.make(|| fs::File::open(self.path(placement_group, blob))).ok();
        for file in blobs.iter().filter_map(open) {
            // It is only advice.
            let _ = self.calls.make(|| rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed));
        }
    }

    fn check_threads(&self) -> io::Result<()> {
        if self.calls.older_than(HANG.start) >= MAX_HUNG_CALLS {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the disk hangs"));
        }
        Ok(())
    }

    fn placement_groups_with(&self, blob: &Blob) -> SmallVec<[PlacementGroupId; 1]> {
        self.index.lock().blobs.get(blob).cloned().unwrap_or_default()
    }

    /// Blocks.
    fn report_damage(&self, placement_group: PlacementGroupId, blob: Blob, error: io::Error) -> io::Error {
        self.other_names(placement_group, blob)
            .into_iter()
            .for_each(|it| self.report_shared_damage(it, blob));
        self.index.lock().doubt(placement_group, blob);
        if self.index.lock().note_damage(placement_group) {
            tracing::warn!(dir = %self.dir(placement_group).display(), %error, "saved weights are damaged");
        }
        self.changed.notify_one();
        error
    }

    /// The other placement groups whose file of `blob` is the same as that of `placement_group`. Blocks.
    fn other_names(&self, placement_group: PlacementGroupId, blob: Blob) -> Vec<PlacementGroupId> {
        let inode = |it| Some(self.calls.make(|| fs::metadata(self.path(it, &blob))).ok()?.ino());
        let mut others = self.placement_groups_with(&blob);
        others.retain(|other| *other != placement_group);
        let Some(own) = others.first().and_then(|_| inode(placement_group)) else { return Vec::new() };
        others.into_iter().filter(|&other| inode(other) == Some(own)).collect()
    }

    /// Mending gives a new file to one name. So the others must be checked too, but only once.
    fn report_shared_damage(&self, placement_group: PlacementGroupId, blob: Blob) {
        let mut index = self.index.lock();
        let entry = index.placement_groups.get_mut(&placement_group).filter(|it| it.blobs.contains(&blob));
        if entry.is_some_and(|it| it.shares_damage.insert(blob)) {
            index.doubt(placement_group, blob);
            index.note_damage(placement_group);
            self.changed.notify_one();
        }
    }

    /// Whether there is a file of `blob`, and none is about to be replaced for damage that it shares.
    fn has_sound(&self, blob: &Blob) -> bool {
        let index = self.index.lock();
        let is_damaged =
            |id| index.placement_groups.get(id).is_some_and(|it| it.shares_damage.contains(blob));
        index.blobs.get(blob).is_some_and(|all| !all.iter().any(is_damaged))
    }

    fn dir(&self, placement_group: PlacementGroupId) -> PathBuf {
        self.root.join(format!("{}-{}", placement_group.upload, placement_group.index))
    }

    fn path(&self, placement_group: PlacementGroupId, blob: &Blob) -> PathBuf {
        self.dir(placement_group).join(format!("{}-{}", blob.hash, blob.len))
    }
}

impl Index {
    /// Takes in that a file has failed a read. Returns whether it is listed, and was thought intact.
    fn doubt(&mut self, placement_group: PlacementGroupId, blob: Blob) -> bool {
        let entry = self.placement_groups.get_mut(&placement_group);
        let entry = entry.filter(|it| it.blobs.contains(&blob) && !it.damage.contains_key(&blob));
        entry.map(|entry| entry.damage.insert(blob, Presence::Unknown)).is_some()
    }

    /// Returns whether the repairer has yet to hear of it.
    fn note_damage(&mut self, placement_group: PlacementGroupId) -> bool {
        self.placement_groups.entry(placement_group).and_modify(|entry| entry.is_verified = false);
        self.damaged.insert(placement_group)
    }

    fn add(&mut self, placement_group: PlacementGroupId, blob: Blob) {
        let entry = self.placement_groups.entry(placement_group).or_default();
        entry.is_left_over = false;
        entry.shares_damage.remove(&blob);
        entry.damage.remove(&blob);
        if entry.blobs.insert(blob) {
            self.blobs.entry(blob).or_default().push(placement_group);
        }
    }

    fn remove(&mut self, placement_group: PlacementGroupId, blob: Blob) {
        if self.placement_groups.entry(placement_group).or_default().blobs.remove(&blob) {
            let placement_groups = self.blobs.get_mut(&blob).expect("both maps list it");
            placement_groups.retain(|other| *other != placement_group);
            if placement_groups.is_empty() {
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
        let Err(error) = self.raw.read_chunk(index, buffer) else { return Ok(()) };
        let blob = self.hashes().blob();
        let error = self.disk.report_damage(self.placement_group, blob, error);
        // Another placement group may have a file of its own, and this one may never be mended.
        let readings = self.disk.read_unverified(blob, blob.chunk_range(index));
        let intact = readings.iter().find(|bytes| self.hashes().verify(index, bytes)).ok_or(error)?;
        buffer.copy_from_slice(intact);
        Ok(())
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

fn parse_placement_group(name: &str) -> Option<PlacementGroupId> {
    let (upload, index) = name.split_once('-')?;
    Some(PlacementGroupId {
        upload: UploadId(u64::from_str_radix(upload, 16).ok()?),
        index: index.parse().ok()?,
    })
}

fn parse_blob(name: &str) -> Option<Blob> {
    let (hash, len) = name.split_once('-')?;
    Some(Blob { hash: Hash::from_hex(hash)?, len: len.parse().ok().filter(|&len| len <= MAX_BLOB_BYTES)? })
}

#[cfg(test)]
mod tests;
