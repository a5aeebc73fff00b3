//! The right to change one placement group's directory. At most one exists for each placement group at a time.
//!
//! A file is verified, fsynced and only then renamed, so a crash at any point leaves it whole or nameless. Files
//! are fsynced in batches, because one commit of the file system's journal then covers them all.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use tensorkeel_core::weights::{Blob, PlacementGroupId};
use tensorkeel_protocol::saving::{Presence, Safeguard};

use super::file::{BlobWriter, RawBlob, each_chunk};
use super::{Claim, Disk};

/// Ends the name of a file that is not yet verified and durable.
pub(super) const UNFINISHED: &str = ".part";
const MAX_BATCH_FILES: usize = 64;
const MAX_BATCH_BYTES: u64 = 64 << 20;

/// One placement group's directory, locked.
pub(in crate::saves) struct PlacementGroupLock {
    disk: Arc<Disk>,
    placement_group: PlacementGroupId,
    batch: Vec<BlobWriter>,
    claim: Option<Arc<Claim>>,
    /// Others' files that have been found damaged. They are reported at the end, when there may be one to link to.
    damaged: Vec<(PlacementGroupId, Blob)>,
    /// The blobs of which the disk had no file when this order looked.
    absent: BTreeSet<Blob>,
    /// Those whose file here this order has read, and found to have wrong bytes.
    wrong: BTreeSet<Blob>,
    removed: bool,
}

impl Disk {
    /// Whether somebody has the lock of `placement_group`. Asking does not make it wanted.
    pub(in crate::saves) fn is_taken(&self, placement_group: PlacementGroupId) -> bool {
        self.index.lock().placement_groups.get(&placement_group).is_some_and(|it| it.taken)
    }

    /// The lock of `placement_group`, unless somebody else has it. It touches no file.
    pub(in crate::saves) fn try_lock(
        self: &Arc<Self>,
        placement_group: PlacementGroupId,
    ) -> Option<PlacementGroupLock> {
        let mut index = self.index.lock();
        if !index.placement_groups.contains_key(&placement_group) {
            self.changed.notify_one();
        }
        let state = index.placement_groups.entry(placement_group).or_default();
        let taken = std::mem::replace(&mut state.taken, true);
        state.is_wanted = taken;
        (!taken).then(|| PlacementGroupLock {
            disk: self.clone(),
            placement_group,
            batch: Vec::new(),
            claim: None,
            damaged: Vec::new(),
            absent: BTreeSet::new(),
            wrong: BTreeSet::new(),
            removed: false,
        })
    }
}

/// Every method blocks.
impl PlacementGroupLock {
    /// Has what is written from now on come out of `claim`, which ends with the lock.
    pub(in crate::saves) fn spend(&mut self, claim: Claim) {
        self.claim = Some(Arc::new(claim));
    }

    /// Takes in whether the order waits, from now on, for its asker's next bytes.
    pub(in crate::saves) fn note_awaiting_supply(&self, awaits: bool) {
        let mut index = self.disk.index.lock();
        let state = index.placement_groups.entry(self.placement_group).or_default();
        (state.awaiting_since, state.is_wanted) = (awaits.then(Instant::now), false);
    }

    /// Whether somebody has tried to take this lock since the asker's last bytes.
    pub(in crate::saves) fn is_wanted(&self) -> bool {
        self.disk.index.lock().placement_groups.get(&self.placement_group).is_some_and(|it| it.is_wanted)
    }

    /// Takes in whether an order has just found every file whole.
    pub(in crate::saves) fn note_verified(&self, is_whole: bool) {
        self.disk.index.lock().placement_groups.entry(self.placement_group).or_default().is_verified =
            is_whole;
    }

    /// Takes in that every other holder has answered, and their files and this one together do not make `blob`.
    pub(in crate::saves) fn note_beyond_repair(&self, blob: Blob) {
        if self.wrong.contains(&blob) {
            let mut index = self.disk.index.lock();
            index
                .placement_groups
                .entry(self.placement_group)
                .or_default()
                .damage
                .insert(blob, Presence::Absent);
        }
    }

    /// While this lock lasts, other nodes are told not to rely on the files.
    pub(in crate::saves) fn note_going(&self) {
        self.disk.index.lock().placement_groups.entry(self.placement_group).or_default().is_going = true;
    }

    /// Makes sure that the directory exists.
    pub(in crate::saves) fn prepare(&self) -> io::Result<()> {
        if !self.disk.calls.make(|| self.disk.root.exists()) {
            self.disk.is_root_durable.store(false, Ordering::SeqCst);
        }
        let dir = self.disk.dir(self.placement_group);
        self.disk.calls.make(|| fs::DirBuilder::new().recursive(true).mode(super::MODE).create(dir))
    }

    /// Whether `blob` is intact in this directory, or now is because another placement group had it. `read` is told of each chunk.
    pub(in crate::saves) fn adopt(
        &mut self,
        blob: Blob,
        mut read: impl FnMut(usize) -> io::Result<()>,
    ) -> io::Result<bool> {
        self.absent.extend((!self.disk.has(&blob)).then_some(blob));
        let calls = &self.disk.calls;
        let mut read = |bytes| {
            self.claim.iter().for_each(|claim| claim.note_progress());
            read(bytes).map_err(|_| io::ErrorKind::BrokenPipe.into())
        };
        let mut verify = |path: &PathBuf| {
            let raw = RawBlob::open(calls, path, blob)?;
            each_chunk(blob, |index, chunk| raw.read_chunk(index, chunk), |chunk| read(chunk.len()))
        };
        let path = self.disk.path(self.placement_group, &blob);
        let own =
            if Safeguard::VerifyBeforeReceipt.is_on() { verify(&path) } else { path.metadata().map(drop) };
        let mut found = own.is_ok();
        // An asker that has left says nothing about the file.
        if let Some(kind) = own.err().map(|error| error.kind()).filter(|&it| it != io::ErrorKind::BrokenPipe)
        {
            self.disk.index.lock().doubt(self.placement_group, blob);
            self.wrong.extend((kind == io::ErrorKind::InvalidData).then_some(blob));
        }
        if !found {
            self.damaged
                .extend(self.disk.other_names(self.placement_group, blob).into_iter().map(|it| (it, blob)));
        }
        for other in
            self.disk.placement_groups_with(&blob).into_iter().filter(|&other| other != self.placement_group)
        {
            if found {
                break;
            }
            // The link comes first, so that what is verified is this file whatever befalls the other name.
            let link = self.vacant_name(&blob);
            let is_linked = calls.make(|| fs::hard_link(self.disk.path(other, &blob), &link)).is_ok();
            found = is_linked && verify(&link).is_ok();
            if found {
                calls.make(|| fs::rename(&link, &path))?;
            } else if is_linked {
                self.damaged.push((other, blob));
            }
            let _ = calls.make(|| fs::remove_file(link));
        }
        if found {
            self.disk.index.lock().add(self.placement_group, blob);
            self.claim.iter().for_each(|claim| claim.note_whole(blob));
        }
        Ok(found)
    }

    /// Starts a new file for `blob`.
    pub(in crate::saves) fn writer(&self, blob: Blob) -> BlobWriter {
        BlobWriter::create(self.disk.calls.clone(), self.claim.clone(), self.vacant_name(&blob), blob)
    }

    /// Keeps what `writer` was given if it is the blob, and returns whether it is.
    pub(in crate::saves) fn put(&mut self, mut writer: BlobWriter) -> io::Result<bool> {
        if !writer.complete()? {
            return Ok(false);
        }
        self.batch.push(writer);
        let bytes: u64 = self.batch.iter().map(|writer| writer.blob.len).sum();
        if self.batch.len() >= MAX_BATCH_FILES || bytes >= MAX_BATCH_BYTES {
            self.flush()?;
        }
        Ok(true)
    }

    /// Returns once all that was adopted or put would survive a power cut.
    pub(in crate::saves) fn sync(&mut self) -> io::Result<()> {
        self.flush()?;
        // The first time, any directory on the way here may be new, the data directory included.
        let levels = if self.disk.is_root_durable.load(Ordering::SeqCst) { 2 } else { usize::MAX };
        for dir in self.disk.dir(self.placement_group).ancestors().take(levels) {
            match self.disk.calls.make(|| File::open(dir)?.sync_all()) {
                Err(error) if dir.starts_with(self.disk.root.parent().unwrap_or(dir)) => return Err(error),
                // Further up lie directories that may not be ours to read, or on read-only file systems.
                _ => {}
            }
        }
        self.disk.is_root_durable.fetch_or(levels > 2, Ordering::SeqCst);
        Ok(())
    }

    /// Deletes the files that are not what their names say. One that cannot be read just now is kept.
    pub(in crate::saves) fn remove_damaged(&mut self) -> io::Result<()> {
        for blob in self.disk.blobs_of(self.placement_group) {
            let path = self.disk.path(self.placement_group, &blob);
            let read = RawBlob::open(&self.disk.calls, &path, blob)
                .and_then(|raw| each_chunk(blob, |index, chunk| raw.read_chunk(index, chunk), |_| Ok(())));
            match read.map_err(|error| error.kind()) {
                Err(io::ErrorKind::InvalidData) => self.disk.calls.make(|| fs::remove_file(path))?,
                Err(io::ErrorKind::NotFound) => {}
                _ => continue,
            }
            self.disk.index.lock().remove(self.placement_group, blob);
        }
        Ok(())
    }

    /// Deletes the placement group's files.
    pub(in crate::saves) fn remove(mut self) -> io::Result<()> {
        for blob in self.disk.blobs_of(self.placement_group) {
            self.disk.index.lock().remove(self.placement_group, blob);
        }
        match self.disk.calls.make(|| fs::remove_dir_all(self.disk.dir(self.placement_group))) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                let mut index = self.disk.index.lock();
                index.placement_groups.entry(self.placement_group).or_default().is_left_over = true;
                return Err(error);
            }
            _ => self.removed = true,
        }
        Ok(())
    }

    /// Has the disk forget the placement group if it has no file, and returns whether it will.
    pub(in crate::saves) fn forget_if_empty(&mut self) -> bool {
        let remove = || self.disk.calls.make(|| fs::remove_dir(self.disk.dir(self.placement_group)));
        self.removed = self.disk.blobs_of(self.placement_group).is_empty()
            && remove().err().is_none_or(|error| error.kind() == io::ErrorKind::NotFound);
        self.removed
    }

    /// The same if its directory is no longer there.
    pub(in crate::saves) fn forget_if_gone(self) -> bool {
        let is_there = self.disk.calls.make(|| self.disk.dir(self.placement_group).try_exists());
        is_there.is_ok_and(|is_there| !is_there) && self.remove().is_ok()
    }

    fn flush(&mut self) -> io::Result<()> {
        for writer in std::mem::take(&mut self.batch) {
            let blob = writer.blob;
            writer.persist(&self.disk.path(self.placement_group, &blob))?;
            let mut index = self.disk.index.lock();
            index.add(self.placement_group, blob);
            let first = index.blobs[&blob][0];
            drop(index);
            if self.absent.remove(&blob) && first != self.placement_group {
                self.share(first, blob);
            }
        }
        Ok(())
    }

    /// Exchanges this order's file of `blob` for a link to that of `other`, which has overtaken it.
    ///
    /// That file was verified and synced during this order too. The name has the blob's bytes at every moment.
    fn share(&self, other: PlacementGroupId, blob: Blob) {
        let (link, path) = (self.vacant_name(&blob), self.disk.path(self.placement_group, &blob));
        // If the other has gone meanwhile, this one stays.
        let _ = self.disk.calls.make(|| {
            fs::hard_link(self.disk.path(other, &blob), &link)?;
            fs::rename(&link, path).or_else(|_| fs::remove_file(&link))
        });
    }

    /// A leftover of this name may be a link to another placement group's file, so it is unlinked and never truncated.
    fn vacant_name(&self, blob: &Blob) -> PathBuf {
        let mut name = self.disk.path(self.placement_group, blob).into_os_string();
        name.push(UNFINISHED);
        let _ = self.disk.calls.make(|| fs::remove_file(&name));
        name.into()
    }
}

impl Drop for PlacementGroupLock {
    fn drop(&mut self) {
        // Unfinished files go before anybody else can have the lock.
        self.batch.clear();
        self.damaged.iter().for_each(|&(other, blob)| self.disk.report_shared_damage(other, blob));
        let mut index = self.disk.index.lock();
        if self.removed {
            index.placement_groups.remove(&self.placement_group);
        } else if let Some(entry) = index.placement_groups.get_mut(&self.placement_group) {
            (entry.taken, entry.is_going, entry.last_used) = (false, false, Some(Instant::now()));
        }
    }
}
