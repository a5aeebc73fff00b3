//! A host's drives as one store of records. A record is on one drive, and no drive waits for another.

use std::io;
use std::num::NonZeroU64;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::{Mutex, MutexGuard};
use tensorkeel_shaper::Shaper;

use crate::buffer::Pool;
use crate::device::Device;
use crate::drive::{Drive, Origin};
use crate::encryption::{Key, Opener};
use crate::folder::CacheFile;
use crate::health::Condition;
use crate::layout::PAGE;
use crate::opening::{Opened, Opening};
use crate::writer::Writer;
use crate::{
    Contents, Fault, Found, MAX_LABEL_BYTES, MAX_RECORD_BYTES, Options, Record, RecordId, Urgency, Usage,
    WriteError,
};

const MIN_FILE_BYTES: u64 = 64 << 10;
/// Among so many of the records that are read, neighbours are sought.
const RECORDS_AT_ONCE: usize = 64;

/// How long a write waits for one busy drive before it looks at the others again.
const BUSY_WAIT: Duration = Duration::from_millis(5);

/// One host's cache files. Dropping it erases what was removed and completes the indexes, which blocks.
pub struct Drives {
    /// In the order of the folders. Those that could not be opened are `None`, and those that are late are not set.
    drives: Vec<OnceLock<Option<Arc<Drive>>>>,
    opening: Mutex<Opening>,
    key: Option<Key>,
    pool: Pool,
    /// How many writes of labels alone are waiting for a drive.
    waiting_labels: AtomicUsize,
    /// The records that were found on several drives, each with the folder of a drive that was opened after another.
    duplicates: Mutex<Vec<(RecordId, usize)>>,
}

impl Drives {
    /// Opens or creates the files, and returns the records that an earlier life left in them, sorted. That may include those
    /// that were removed and not yet erased. Fails only if no drive can be used.
    /// A record that is on several drives is returned with each of its labels. See [`Self::drop_duplicate`].
    ///
    /// It goes on without a drive that hangs. That counts as failed until [`Self::open_late`] has taken it.
    pub fn open(options: Options) -> io::Result<(Self, Vec<Found>)> {
        let file_bytes =
            options.capacity_bytes.checked_div(options.dirs.len() as u64).unwrap_or(0) / PAGE * PAGE;
        if file_bytes < MIN_FILE_BYTES {
            let problem = format!("a disk cache needs a folder, and {MIN_FILE_BYTES} bytes for each");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        let (shaper, pool) =
            (Arc::new(Shaper::new(options.bytes_per_s.and_then(NonZeroU64::new))), Pool::default());
        let (folders, key, own_pool) = (options.dirs.len(), options.key.clone(), pool.clone());
        let mut opening = Opening::start(folders, move |folder, progress| {
            let dir = &options.dirs[folder];
            let file = CacheFile::open(dir, options.owner, file_bytes, options.key.as_ref())
                .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", dir.display())))?;
            let (drive, mut found) =
                Drive::open(Device::new(file, shaper.clone(), pool.clone(), progress), file_bytes);
            for Found { id, label, .. } in &mut found {
                if let Some(opener) = Opener::of(options.key.as_ref(), *id, label)? {
                    *label = opener.label()?;
                }
            }
            if let Some((key, folder)) = options.key.as_ref().zip(drive.device.path().parent()) {
                key.mark(folder)?;
            }
            Ok((drive, found))
        });
        let mut opened = Vec::from_iter(std::iter::from_fn(|| opening.next_working()));
        opened.sort_by_key(|(folder, _)| *folder);

        let this = Self {
            drives: vec![OnceLock::new(); folders],
            opening: Mutex::new(opening),
            key,
            pool: own_pool,
            waiting_labels: AtomicUsize::new(0),
            duplicates: Mutex::default(),
        };
        let (mut all_found, mut failure) = (Vec::new(), None);
        for opened in opened {
            match this.adopt(opened) {
                Ok(mut found) => all_found.append(&mut found),
                Err(error) => failure = Some(error),
            }
        }
        // It merges what is sorted already.
        all_found.sort_by_key(|it| it.id);
        let duplicates = all_found.windows(2).filter(|pair| pair[0].id == pair[1].id);
        this.duplicates.lock().extend(duplicates.map(|pair| (pair[0].id, folders - 1)));
        match failure {
            Some(error) if this.all().next().is_none() && this.late_drives() == 0 => Err(error),
            _ => Ok((this, all_found)),
        }
    }

    /// How many drives hung while they were being opened, and have yet to be taken by [`Self::open_late`]. This is cheap.
    pub fn late_drives(&self) -> u32 {
        self.drives.iter().filter(|drive| drive.get().is_none()).count() as u32
    }

    /// Waits for the next of those, takes it into use, and returns its records. `None` if there is no such drive.
    pub fn open_late(&self) -> Option<Vec<Found>> {
        let mut opening = self.opening.lock();
        Some(self.adopt_late(opening.next()?))
    }

    fn adopt_late(&self, opened: Opened) -> Vec<Found> {
        let found = opened.1.iter().flat_map(|(_, found)| found);
        let known =
            Vec::from_iter(found.filter(|it| self.len_of(it.id).is_some()).map(|it| (it.id, opened.0)));
        let found = self.adopt(opened).unwrap_or_default();
        self.duplicates.lock().extend(known);
        found
    }

    fn adopt(&self, (folder, result): Opened) -> io::Result<Vec<Found>> {
        let (drive, found) = result.inspect_err(|error| {
            tracing::warn!(%error, "cannot use a drive for the cache");
            self.drives[folder].get_or_init(|| None);
        })?;
        self.drives[folder].get_or_init(|| Some(drive));
        Ok(found)
    }

    /// Whether [`Self::drop_duplicate`] has anything to do. This is cheap.
    pub fn has_duplicates(&self) -> bool {
        !self.duplicates.lock().is_empty()
    }

    /// Leaves one of the records that were found on several drives only on the first from which it can be read.
    /// Those come of a drive that had failed, so any copy may be damaged. A drive that was late comes last.
    pub fn drop_duplicate(&self) {
        let Some((id, later)) = self.duplicates.lock().pop() else { return };
        let folders = (0..self.drives.len()).filter(|folder| *folder != later).chain([later]);
        let mut drives = folders.filter_map(|folder| self.drives[folder].get()?.as_ref());
        if self.all().filter(|drive| drive.index.lock().get(id).is_some()).count() > 1
            && let Some(kept) =
                drives.find(|it| matches!(it.read(id, Urgency::Background, &drop), Ok(Some(_))))
        {
            self.all().filter(|it| !Arc::ptr_eq(it, kept)).for_each(|it| it.remove_duplicate(id, kept));
        }
    }

    /// Writes the records that are not there yet. Small ones share pages, so give many at once.
    /// One that [is stuck](Self::is_stuck) is replaced by a copy on another drive.
    ///
    /// Under the rate cap it yields to turns, unless it has [`Self::precedence`]. Records without contents go before the writes that wait.
    pub fn write(&self, records: &[Record]) -> Result<(), WriteError> {
        let Some(key) = &self.key else { return self.store(records) };
        let encrypted = Vec::from_iter(records.iter().map(|record| key.encrypt(record, &self.pool)));
        let contents = Vec::from_iter(encrypted.iter().map(|(_, contents)| &contents[..]));
        let stored = |(at, plain): (usize, &Record)| Record {
            id: plain.id,
            label: &encrypted[at].0,
            parts: &contents[at..][..plain.parts.len().min(1)],
        };
        self.store(&Vec::from_iter(records.iter().enumerate().map(stored)))
    }

    fn store(&self, records: &[Record]) -> Result<(), WriteError> {
        let too_long = |record: &Record| {
            record.label.len() > MAX_LABEL_BYTES
                || record.parts.iter().map(|part| part.len()).sum::<usize>() > MAX_RECORD_BYTES
        };
        if records.iter().any(too_long) {
            return Err(
                io::Error::new(io::ErrorKind::InvalidInput, "a record or its label is too long").into()
            );
        }
        let mut seen = HashSet::default();
        let records = Vec::from_iter(records.iter().filter(|record| seen.insert(record.id)));
        for drive in self.all().filter(|drive| drive.device.is_out()) {
            for record in &records {
                let Some(extents) = drive.index.lock().get(record.id) else { continue };
                self.place(vec![record], Some((drive, &extents)))?;
            }
        }
        self.place(records, None)
    }

    /// Whether a file is longer than its share, and so needs [`Self::shrink`]. The usage counts only the share as capacity. This is cheap.
    pub fn is_shrinking(&self) -> bool {
        self.all().any(|drive| drive.is_shrinking())
    }

    /// Takes one step with each such file that works: it moves a record out of its end, or cuts that off. One thread at a time.
    pub fn shrink(&self) -> Result<(), WriteError> {
        let working = self.all().filter(|it| it.is_shrinking() && it.device.condition() != Condition::Failed);
        let steps =
            working.map(|drive| drive.shrink(|record, origin| self.place(vec![record], Some(origin))));
        steps.reduce(Result::and).unwrap_or_else(|| Err(io::Error::other("no such drive works").into()))
    }

    fn place(&self, mut rest: Vec<&Record>, origin: Option<Origin>) -> Result<(), WriteError> {
        let is_wanted = |record: &&Record| origin.is_some() || self.len_of(record.id).is_none();
        let mut untried: Vec<_> = self.all().collect();
        let (mut full, mut failure) = (false, None);
        loop {
            rest.retain(is_wanted);
            if rest.is_empty() {
                return Ok(());
            }
            let has_only_labels = rest.iter().all(|record| record.parts.is_empty());
            self.waiting_labels.fetch_add(has_only_labels.into(), Relaxed);
            let chosen = choose(&mut untried, || !has_only_labels && self.waiting_labels.load(Relaxed) > 0);
            self.waiting_labels.fetch_sub(has_only_labels.into(), Relaxed);
            let Some((drive, mut writer)) = chosen else { break };
            // Another call may have written some of them while this one waited.
            rest.retain(is_wanted);
            let result = drive.write(&mut writer, &mut rest, origin);
            full |= result.is_ok();
            failure = result.err().or(failure);
        }
        Err(if full {
            WriteError::Full
        } else {
            failure.unwrap_or_else(|| io::Error::other("every drive has failed recently")).into()
        })
    }

    /// While the result lives, all work shares the rate with turns that are not late, because an engine waits for a write. This is cheap.
    pub fn precedence(&self) -> impl Sized + use<> {
        Vec::from_iter(self.all().map(|drive| drive.device.precedence.clone()))
    }

    /// Returns a record's contents, or `None` if it is absent, torn or rotten. From then on it is absent.
    pub fn read(&self, id: RecordId, urgency: Urgency) -> io::Result<Option<Contents>> {
        self.read_noting(id, urgency, &drop)
    }

    fn read_noting(
        &self,
        id: RecordId,
        urgency: Urgency,
        note: &dyn Fn(usize),
    ) -> io::Result<Option<Contents>> {
        let stored = self.searched().find_map(|drive| drive.read(id, urgency, note).transpose()).transpose();
        stored?.map_or(Ok(None), |it| self.decrypted(id, it))
    }

    /// [`Self::read`] for each of `ids`, in fewer operations. Large records are read only as they are taken.
    pub fn read_all(
        &self,
        ids: &[RecordId],
        urgency: Urgency,
    ) -> impl Iterator<Item = io::Result<Option<Contents>>> {
        self.read_all_noting(ids, urgency, &drop)
    }

    /// The same. While it reads a large record, it gives `note` the size of each part.
    pub fn read_all_noting(
        &self,
        ids: &[RecordId],
        urgency: Urgency,
        note: &dyn Fn(usize),
    ) -> impl Iterator<Item = io::Result<Option<Contents>>> {
        ids.chunks(RECORDS_AT_ONCE).flat_map(move |ids| {
            let mut ready = Vec::<(RecordId, Contents)>::new();
            ids.iter().enumerate().map(move |(at, &id)| {
                if ready.iter().all(|(it, _)| *it != id) {
                    ready.extend(self.all().flat_map(|drive| drive.read_neighbours(&ids[at..], urgency)));
                }
                match ready.iter().position(|(it, _)| *it == id) {
                    Some(at) => self.decrypted(id, ready.swap_remove(at).1),
                    None => self.read_noting(id, urgency, note),
                }
            })
        })
    }

    fn decrypted(&self, id: RecordId, mut it: Contents) -> io::Result<Option<Contents>> {
        let opener = Opener::of(self.key.as_ref(), id, &it.label)?;
        if opener.is_some_and(|opener| !opener.decrypt(&mut it.buffer[it.range.clone()])) {
            self.remove(&[id]);
            return Ok(None);
        }
        Ok(Some(it))
    }

    /// No more than the first `len` bytes of a record's contents, for a turn. They are not checked, and may be anything.
    pub fn read_start(&self, id: RecordId, len: u32) -> io::Result<Option<Contents>> {
        let stored = self.searched().find_map(|drive| drive.read_start(id, len).transpose()).transpose();
        let Some(mut it) = stored? else { return Ok(None) };
        if let Some(opener) = Opener::of(self.key.as_ref(), id, &it.label)? {
            opener.decrypt_unchecked(&mut it.buffer[it.range.clone()]);
        }
        Ok(Some(it))
    }

    /// The length of a record's contents. This is cheap.
    pub fn len_of(&self, id: RecordId) -> Option<u32> {
        let extents = self.searched().find_map(|drive| drive.index.lock().get(id))?;
        Some(extents.iter().map(|extent| extent.content_bytes()).sum())
    }

    /// How many drives have had an operation under way for seconds, or have failed several probes. They count as failed meanwhile. This is cheap.
    pub fn hung_drives(&self) -> u32 {
        self.all().filter(|drive| drive.device.is_out()).count() as u32 + self.late_drives()
    }

    /// Whether [`Self::probe`] has anything to do. This is cheap.
    pub fn needs_probe(&self) -> bool {
        self.all().any(|drive| drive.needs_probe())
    }

    /// Tries again what has failed on each drive: to read, or to write. It also reads from those that are idle.
    ///
    /// Call it every second, also while an earlier call waits for a drive that hangs.
    pub fn probe(&self) {
        self.all().filter(|drive| drive.needs_probe()).for_each(|drive| drive.probe());
    }

    /// Whether no drive takes writes for now. This is cheap.
    pub fn have_all_failed(&self) -> bool {
        self.all().all(|drive| drive.device.condition() == Condition::Failed)
    }

    /// Whether every drive [is hung](Self::hung_drives), has turned read-only or could not be opened. This is cheap.
    pub fn are_all_unwritable(&self) -> bool {
        self.all().all(|drive| drive.device.is_unwritable())
    }

    /// The free space on the drives that take writes. This is cheap.
    pub fn usable_bytes(&self) -> u64 {
        let working = self.all().filter(|drive| drive.device.condition() != Condition::Failed);
        working.map(|drive| drive.capacity_bytes.saturating_sub(drive.index.lock().used_bytes)).sum()
    }

    /// Whether a record is on a drive that [is hung](Self::hung_drives). This is cheap.
    pub fn is_stuck(&self, id: RecordId) -> bool {
        self.all().any(|drive| drive.device.is_out() && drive.index.lock().get(id).is_some())
    }

    /// Whether a record is on a drive that hangs, or whose last operation has failed. This is cheap.
    pub fn is_in_doubt(&self, id: RecordId) -> bool {
        self.all().any(|drive| drive.device.is_in_doubt() && drive.index.lock().get(id).is_some())
    }

    /// Makes records absent at once. Their erasure starts within [`ERASE_DELAY`](crate::ERASE_DELAY) of the end of
    /// their last read. This is cheap.
    pub fn remove(&self, ids: &[RecordId]) {
        self.searched().for_each(|drive| drive.remove(ids));
    }

    /// Erases removed records now, except those that are being read.
    pub fn erase_removed(&self) -> io::Result<()> {
        let results: Vec<_> = self.all().map(|drive| drive.erase_removed()).collect();
        results.into_iter().collect()
    }

    /// Whether a drive may keep what should be gone: it has not been opened, or has something to erase and is in doubt. This is cheap.
    pub fn cannot_erase(&self) -> bool {
        self.all().count() < self.drives.len()
            || self.all().any(|drive| drive.device.is_in_doubt() && drive.index.lock().erasing_bytes > 0)
    }

    /// Frees the buffers that have not been used since the last call. This is cheap.
    pub fn trim(&self) {
        // They all have the same.
        self.all().take(1).for_each(|drive| drive.device.pool.trim());
    }

    /// This is cheap.
    pub fn usage(&self) -> Usage {
        let mut usage =
            Usage { failed_drives: (self.drives.len() - self.all().count()) as u32, ..Usage::default() };
        for drive in self.all() {
            let (device, index) = (&drive.device, drive.index.lock());
            usage.capacity_bytes += drive.capacity_bytes;
            usage.used_bytes += index.used_bytes;
            usage.added_bytes += index.added_bytes;
            usage.erasing_bytes += index.erasing_bytes;
            usage.records += index.records() as u64;
            usage.written_bytes += device.written_bytes.load(Relaxed);
            usage.read_bytes += device.read_bytes.load(Relaxed);
            usage.errors += device.errors.load(Relaxed);
            usage.failed_drives += u32::from(device.condition() == Condition::Failed);
            usage.slow_drives += u32::from(device.condition() == Condition::Slow);
        }
        usage
    }

    /// Gives a fault to the drive of one folder, or to all. `None` mends it, and its troubles are forgotten. This is cheap.
    pub fn inject(&self, folder: Option<usize>, fault: Option<Fault>) {
        let chosen =
            self.drives.iter().enumerate().filter(|(at, _)| folder.is_none_or(|folder| folder == *at));
        chosen.flat_map(|(_, drive)| drive.get()).flatten().for_each(|drive| drive.device.inject(fault));
    }

    /// Each drive twice. A record may move, once, from one that has yet to be looked at to one that has been.
    fn searched(&self) -> impl Iterator<Item = &Arc<Drive>> {
        self.all().chain(self.all())
    }

    fn all(&self) -> impl Iterator<Item = &Arc<Drive>> {
        self.drives.iter().flat_map(OnceLock::get).flatten()
    }
}

impl Drop for Drives {
    fn drop(&mut self) {
        for error in self.all().filter_map(|drive| drive.close().err()) {
            tracing::warn!(%error, "cannot close a drive of the cache cleanly");
        }
        self.all().for_each(|drive| drive.device.unlock());
    }
}

/// Takes from `untried` the emptiest idle drive among those in the best condition, and waits if they are all busy.
fn choose<'a>(
    untried: &mut Vec<&'a Arc<Drive>>,
    gives_way: impl Fn() -> bool,
) -> Option<(&'a Arc<Drive>, MutexGuard<'a, Writer>)> {
    loop {
        let rank = |(at, drive): (usize, &&Arc<Drive>)| {
            (drive.device.condition(), drive.index.lock().used_bytes, at)
        };
        let mut ranked: Vec<_> = untried.iter().enumerate().map(rank).collect();
        ranked.sort_unstable();
        let &(best, _, emptiest) = ranked.first().filter(|(best, ..)| *best != Condition::Failed)?;
        if gives_way() {
            std::thread::sleep(BUSY_WAIT);
            continue;
        }
        let mut equals = ranked.iter().take_while(|(condition, ..)| *condition == best);
        let idle = equals.find_map(|&(.., at)| Some((at, untried[at].writer.try_lock()?)));
        if let Some((at, writer)) =
            idle.or_else(|| Some((emptiest, untried[emptiest].writer.try_lock_for(BUSY_WAIT)?)))
        {
            return Some((untried.swap_remove(at), writer));
        }
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{ChunkId, Digest};

    use super::*;

    #[test]
    fn encrypted_records_open_only_with_their_key() {
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let open = |digit: Option<&str>| {
            let file = dir.path().join("secret");
            let key = digit
                .map(|it| {
                    std::fs::write(&file, it.repeat(64))?;
                    std::fs::set_permissions(&file, std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
                    Key::read(&file)
                })
                .transpose()?;
            Drives::open(Options {
                dirs: vec![dir.path().into()],
                capacity_bytes: 16 << 20,
                bytes_per_s: None,
                owner: [0; _],
                key,
            })
        };
        // It takes two segments.
        let (id, part) =
            (RecordId { chunk: ChunkId(Digest::of(b"chunk")), fragment: 1 }, b"plain".repeat(500_000));
        open(Some("a")).unwrap().0.write(&[Record { id, label: b"label", parts: &[&part, &part] }]).unwrap();

        assert!(crate::encryption::check_key(&dir.path().join("tensorkeel-cache"), None).is_err());
        assert!(open(Some("z")).err().unwrap().to_string().contains("64 hexadecimal digits"));
        for wrong in [None, Some("b")] {
            assert!(open(wrong).err().unwrap().to_string().contains("key is missing or wrong"));
        }

        let (drives, found) = open(Some("a")).unwrap();
        assert_eq!(found, [Found { id, label: b"label".into(), content_bytes: drives.len_of(id).unwrap() }]);
        assert!(*drives.read(id, Urgency::Turn).unwrap().unwrap() == part.repeat(2));
        assert_eq!(&*drives.read_start(id, 7).unwrap().unwrap(), b"plainpl");
    }

    #[test]
    fn of_two_intact_copies_the_one_on_a_late_drive_goes() {
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let open = |folders: &[&str]| {
            let dirs = Vec::from_iter(folders.iter().map(|it| dir.path().join(it)));
            let capacity_bytes = (dirs.len() as u64) << 22;
            Drives::open(Options { dirs, capacity_bytes, bytes_per_s: None, owner: [0; _], key: None })
                .unwrap()
                .0
        };
        let id = RecordId { chunk: ChunkId(Digest::of(b"chunk")), fragment: 1 };
        for folder in ["a", "b"] {
            open(&[folder]).write(&[Record { id, label: b"label", parts: &[b"bytes"] }]).unwrap();
        }
        let mut drives = open(&["a", "b"]);
        let late = drives.drives[0].take().flatten().unwrap();
        drives.duplicates.lock().clear();

        drives.adopt_late((0, Ok((late, vec![Found { id, label: Vec::new(), content_bytes: 5 }]))));
        drives.drop_duplicate();

        assert_eq!(Vec::from_iter(drives.all().map(|it| it.index.lock().get(id).is_some())), [false, true]);
    }
}
