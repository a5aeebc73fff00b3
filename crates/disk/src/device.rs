//! All I/O on one file: paced, counted, timed, and subject to injected faults. Offsets and lengths are whole pages.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, fstatvfs, seek};
use rustix::io::Errno;
use tensorkeel_shaper::{Shaper, TurnHold, Urgency};

use crate::Fault;
use crate::buffer::{Buffer, Pool};
use crate::folder::CacheFile;
use crate::health::{Condition, Health};
use crate::layout::{Entry, Layout, PAGE};
use crate::opening::Progress;

/// The most to move in one operation, so that its time says something about the drive.
const MAX_OPERATION_BYTES: usize = 4 << 20;
/// How often background work that waits for turns looks whether it has been given precedence itself.
const PRECEDENCE_POLL: Duration = Duration::from_millis(10);
/// Work with precedence still yields to a turn's read that has taken this long, since its reader will soon give it up.
const LATE_READ_TIME: Duration = Duration::from_millis(500);
/// No more operations are under way at once. A drive that hangs keeps their threads, and no others.
const MAX_OPERATIONS: usize = 16;
/// The most that is added to a file at once, for the same reason as above.
const MAX_GROWTH_BYTES: u64 = 1 << 30;
/// A file system with less than this free may give away the blocks of a hole before they are allocated again.
const MIN_FREE_BYTES_TO_PUNCH: u64 = 256 << 20;
const HANG_POLL: Duration = Duration::from_millis(100);

pub(crate) struct Device {
    file: CacheFile,
    shaper: Arc<Shaper>,
    /// While others hold this too, nothing yields to turns.
    pub(crate) precedence: Arc<()>,
    turns: Mutex<TurnReads>,
    turns_ended: Condvar,
    pub(crate) pool: Pool,
    health: Mutex<Health>,
    has_ended: Condvar,
    fault: Mutex<Option<Fault>>,
    pub(crate) written_bytes: AtomicU64,
    pub(crate) read_bytes: AtomicU64,
    pub(crate) errors: AtomicU64,
    pub(crate) progress: Arc<Progress>,
}

/// The reads for turns, numbered as they begin.
#[derive(Default)]
struct TurnReads {
    begun: u64,
    under_way: BTreeMap<u64, Instant>,
}

/// See [`Device::begin_turn`].
pub(crate) struct TurnRead<'a> {
    device: &'a Device,
    number: u64,
    _hold: TurnHold<'a>,
}

impl Drop for TurnRead<'_> {
    fn drop(&mut self) {
        self.device.turns.lock().under_way.remove(&self.number);
        self.device.turns_ended.notify_all();
    }
}

impl Device {
    pub(crate) fn new(file: CacheFile, shaper: Arc<Shaper>, pool: Pool, progress: Arc<Progress>) -> Self {
        let [written_bytes, read_bytes, errors] = Default::default();
        Self {
            file,
            shaper,
            precedence: Arc::default(),
            turns: Mutex::default(),
            turns_ended: Condvar::new(),
            pool,
            health: Mutex::default(),
            has_ended: Condvar::new(),
            fault: Mutex::default(),
            written_bytes,
            read_bytes,
            errors,
            progress,
        }
    }

    pub(crate) fn layout(&self) -> Layout {
        self.file.layout
    }

    /// Makes the file `file_bytes` long if it is shorter, and keeps its pieces. It stays as it is if there is no room.
    pub(crate) fn grow(&mut self, file_bytes: u64) -> io::Result<()> {
        let (old, file) = (self.layout(), &self.file.file);
        let allocate = |start: u64| {
            let len = MAX_GROWTH_BYTES.min(file_bytes - start);
            self.operate(|| Ok(fallocate(file, FallocateFlags::KEEP_SIZE, start, len)))?
                .map_err(io::Error::from)
        };
        let (new, last) = (Layout { file_bytes, ..old }, old.segments() - 1);
        let (from, to) = (old.data_area(last), new.data_area(last).start);
        let prepare = || {
            (old.file_bytes..file_bytes).step_by(MAX_GROWTH_BYTES as usize).try_for_each(allocate)?;
            if to == from.start {
                return Ok(None);
            }
            // A longer segment has a longer summary, for which its pieces must make way. A crash loses only those.
            let bytes = self.read_range(from.clone())?;
            let mut moved = self.pool.take(from.end - from.start);
            moved.fill(0);
            for Entry { offset, header, .. } in old.scan(last, &bytes) {
                let at = (offset - from.start) as usize;
                let piece = &mut moved[at..][..header.extent(offset).bytes as usize];
                piece.copy_from_slice(&bytes[at..][..piece.len()]);
                new.seal(header, to + at as u64, piece);
            }
            self.discard(old.whole(last)).map(|()| Some(moved))
        };
        // What it did allocate would leave the file system full for everybody else.
        let moved = prepare().inspect_err(|_| drop(self.set_len(old.file_bytes)))?;
        self.set_len(file_bytes)?;
        self.file.layout = new;
        moved.map_or(Ok(()), |moved| self.write(to, &moved))
    }

    pub(crate) fn set_len(&self, file_bytes: u64) -> io::Result<()> {
        self.operate(|| self.file.file.set_len(file_bytes))
    }

    pub(crate) fn unlock(&self) {
        self.file.unlock();
    }

    pub(crate) fn path(&self) -> &Path {
        &self.file.path
    }

    pub(crate) fn condition(&self) -> Condition {
        self.health.lock().condition(Instant::now())
    }

    pub(crate) fn is_hung(&self) -> bool {
        self.health.lock().is_hung(Instant::now())
    }

    pub(crate) fn is_out(&self) -> bool {
        self.health.lock().is_out(Instant::now())
    }

    pub(crate) fn is_unwritable(&self) -> bool {
        self.health.lock().is_unwritable(Instant::now())
    }

    pub(crate) fn has_failed_a_write(&self) -> bool {
        self.health.lock().has_failed_a_write()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.health.lock().is_idle(Instant::now())
    }

    pub(crate) fn needs_probe(&self) -> bool {
        self.health.lock().needs_probe(Instant::now())
    }

    /// Reads a page to see whether the drive works. That is no traffic: it is not counted, and waits for no turn.
    pub(crate) fn probe(&self, offset: u64) -> io::Result<Buffer> {
        let mut page = self.pool.take(PAGE);
        let read = self.operate(|| self.file.file.read_exact_at(&mut page, offset));
        self.health.lock().probed(read.is_ok());
        read.map(|()| page)
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.health.lock().is_in_doubt(Instant::now())
    }

    pub(crate) fn inject(&self, fault: Option<Fault>) {
        *self.fault.lock() = fault;
        *self.health.lock() = Health::default();
    }

    /// Under a cap, and while the result lives, each new piece of this drive's background work waits. That of other drives gets the time
    /// that the turn leaves unused, so no drive waits for a slow one.
    pub(crate) fn begin_turn(&self) -> TurnRead<'_> {
        let mut turns = self.turns.lock();
        let number = turns.begun;
        turns.begun += 1;
        turns.under_way.insert(number, Instant::now());
        drop(turns);
        TurnRead { device: self, number, _hold: self.shaper.hold_for_turn() }
    }

    pub(crate) fn read(&self, offset: u64, into: &mut [u8], urgency: Urgency) -> io::Result<()> {
        self.read_noting(offset, into, urgency, &drop)
    }

    /// It gives `note` the size of each part that has been read.
    pub(crate) fn read_noting(
        &self,
        mut offset: u64,
        into: &mut [u8],
        urgency: Urgency,
        note: &dyn Fn(usize),
    ) -> io::Result<()> {
        for part in into.chunks_mut(self.operation_bytes()) {
            self.pass(offset, part.len(), urgency);
            self.operate(|| self.file.file.read_exact_at(part, offset))?;
            self.read_bytes.fetch_add(part.len() as u64, Relaxed);
            note(part.len());
            offset += part.len() as u64;
        }
        Ok(())
    }

    pub(crate) fn read_range(&self, range: Range<u64>) -> io::Result<Buffer> {
        let mut buffer = self.pool.take(range.end - range.start);
        self.read(range.start, &mut buffer, Urgency::Background)?;
        Ok(buffer)
    }

    /// What the segment's summary lists, if it has an intact one.
    pub(crate) fn read_summary(&self, segment: usize) -> io::Result<Option<Vec<Entry>>> {
        let (layout, start) = (self.layout(), self.layout().summary_area(segment).start);
        let first = self.read_range(start..start + PAGE)?;
        let Some(len) = layout.summary_len(segment, &first) else { return Ok(None) };
        let mut whole = self.pool.take(len.next_multiple_of(PAGE));
        let (front, rest) = whole.split_at_mut(PAGE as usize);
        front.copy_from_slice(&first);
        self.read(start + PAGE, rest, Urgency::Background)?;
        Ok(layout.decode_summary(segment, &whole[..len as usize]))
    }

    /// The segment's summary area must be empty.
    pub(crate) fn write_summary(&self, segment: usize, entries: &[Entry]) -> io::Result<()> {
        let layout = self.layout();
        let entry_bytes = entries.iter().map(|entry| entry.extent().entry_bytes()).sum();
        if entries.is_empty() || !layout.summary_fits(segment, entry_bytes) {
            return Ok(());
        }
        let summary = layout.encode_summary(segment, entries);
        let mut buffer = self.pool.take((summary.len() as u64).next_multiple_of(PAGE));
        let (front, padding) = buffer.split_at_mut(summary.len());
        front.copy_from_slice(&summary);
        padding.fill(0);
        self.write(layout.summary_area(segment).start, &buffer)
    }

    pub(crate) fn write(&self, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        while let Some(part @ [_, ..]) = bytes.split_off(..bytes.len().min(self.write_bytes())) {
            self.pass(offset, part.len(), Urgency::Background);
            let written = self.operate(|| {
                let powered = (self.steps(part.len() as u64 / PAGE) * PAGE) as usize;
                match *self.fault.lock() {
                    Some(Fault::Full) => Err(Errno::NOSPC),
                    _ => Ok(()),
                }?;
                self.file.file.write_all_at(&part[..powered], offset)?;
                if powered < part.len() { Err(Errno::IO.into()) } else { Ok(()) }
            });
            self.health.lock().wrote(written.is_ok());
            written?;
            self.written_bytes.fetch_add(part.len() as u64, Relaxed);
            offset += part.len() as u64;
        }
        Ok(())
    }

    /// Makes the range zeros: by giving its blocks back to the file system, or else by overwriting them.
    /// Marking them as unwritten would keep the space too, but would leave their bytes on the drive.
    pub(crate) fn discard(&self, range: Range<u64>) -> io::Result<()> {
        let (file, len) = (&self.file.file, range.end - range.start);
        let punched = self.operate(|| {
            self.steps(1);
            // One page that is lost to another program would make the whole drive fail.
            let system = fstatvfs(file)?;
            let is_crowded = system.f_bavail.saturating_mul(system.f_frsize) < MIN_FREE_BYTES_TO_PUNCH;
            if is_crowded || *self.fault.lock() == Some(Fault::Crowded) {
                return Ok(false);
            }
            match fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, range.start, len) {
                Err(Errno::OPNOTSUPP) => Ok(false),
                result => result.map(|()| true).map_err(io::Error::from),
            }
        });
        if punched.inspect_err(|_| self.health.lock().wrote(false))? {
            // If somebody else has taken all the free space meanwhile, the write that needs it will fail.
            let _ = fallocate(file, FallocateFlags::KEEP_SIZE, range.start, len);
            return Ok(());
        }
        self.write_zeros(range)
    }

    pub(crate) fn write_zeros(&self, range: Range<u64>) -> io::Result<()> {
        let mut zeros = self.pool.take(range.end - range.start);
        zeros.fill(0);
        self.write(range.start, &zeros)
    }

    /// The end of the range from `offset` on in which the file system knows that nothing is written. It takes time
    /// in proportion to that range.
    pub(crate) fn blank_until(&self, offset: u64) -> u64 {
        match seek(&self.file.file, SeekFrom::Data(offset)) {
            Ok(data) => data,
            Err(Errno::NXIO) => u64::MAX,
            Err(_) => offset,
        }
    }

    fn pass(&self, offset: u64, bytes: usize, asked: Urgency) {
        // A huge record changes three short summaries. In the queue, each would wait as long as the record does.
        if bytes as u64 <= PAGE && offset.is_multiple_of(self.layout().segment_bytes) {
            let paid = self.shaper.charge(bytes);
            return paid
                .into_iter()
                .for_each(|at| std::thread::sleep(at.saturating_duration_since(Instant::now())));
        }
        if self.shaper.bytes_per_s().is_some() {
            let mut turns = self.turns.lock();
            // Not for those that begin meanwhile: reads that overlap may never cease, however far they are below the cap.
            let earlier = ..turns.begun;
            while asked == Urgency::Background
                && let Some((_, began)) = turns.under_way.range(earlier).next()
                && (self.urgency(asked) == Urgency::Background || began.elapsed() >= LATE_READ_TIME)
                && !self.is_hung()
            {
                self.turns_ended.wait_for(&mut turns, PRECEDENCE_POLL);
            }
        }
        self.shaper.pass(bytes, self.urgency(asked), false);
    }

    /// Who goes first under the rate cap.
    fn urgency(&self, asked: Urgency) -> Urgency {
        if Arc::strong_count(&self.precedence) > 1 { Urgency::Turn } else { asked }
    }

    /// Under a cap, each turn's read books one piece at a time, and a drive has only one writer. With precedence, that books
    /// as much as all of them together: `journal/writes-beside-reads.md`.
    fn write_bytes(&self) -> usize {
        let pieces = match self.urgency(Urgency::Background) {
            Urgency::Turn => self.turns.lock().under_way.len().max(1),
            Urgency::Background => 1,
        };
        MAX_OPERATION_BYTES.min(pieces * self.operation_bytes())
    }

    fn operation_bytes(&self) -> usize {
        self.shaper.piece_bytes().min(MAX_OPERATION_BYTES) / PAGE as usize * PAGE as usize
    }

    /// Waits for its turn, unless the drive hangs. Returns when it has begun.
    fn begin(&self) -> io::Result<Instant> {
        let mut health = self.health.lock();
        // After a pause of this process the drive only seems to hang, so that is looked at twice.
        while health.under_way.len() >= MAX_OPERATIONS || health.is_hung(Instant::now()) {
            let was_hung = health.is_hung(Instant::now());
            let is_quiet = self.has_ended.wait_for(&mut health, HANG_POLL).timed_out();
            if was_hung && is_quiet && health.is_hung(Instant::now()) {
                self.errors.fetch_add(1, Relaxed);
                return Err(io::Error::new(
                    io::ErrorKind::TimedOut,
                    format!("{} hangs", self.file.path.display()),
                ));
            }
        }
        Ok(*health.under_way.push_mut(Instant::now()))
    }

    fn operate<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let began = self.begin()?;
        let fault = *self.fault.lock();
        if let Some(Fault::Slow(delay)) = fault {
            std::thread::sleep(delay);
        }
        let result = match fault {
            Some(Fault::Errors | Fault::PowerLoss(0)) => Err(Errno::IO.into()),
            _ => operation(),
        };
        let (mut health, now) = (self.health.lock(), Instant::now());
        health.ended(began);
        self.progress.operations.fetch_add(1, Relaxed);
        self.has_ended.notify_one();
        let before = health.condition(now);
        if result.is_ok() {
            health.succeeded(began, now);
        } else {
            self.errors.fetch_add(1, Relaxed);
            health.failed(now);
        }
        let condition = health.condition(now);
        drop(health);
        if condition > before {
            let (path, error) =
                (self.file.path.display(), result.as_ref().err().map(tracing::field::display));
            tracing::warn!(%path, ?condition, error, "a drive of the cache is in trouble");
        }
        result
    }

    /// How many of `wanted` steps happen before an injected power loss.
    fn steps(&self, wanted: u64) -> u64 {
        let Some(Fault::PowerLoss(left)) = &mut *self.fault.lock() else { return wanted };
        let taken = wanted.min(*left);
        *left -= taken;
        taken
    }
}
