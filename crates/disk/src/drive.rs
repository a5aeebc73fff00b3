//! One drive: its index, its writer, and the thread that erases. Reads wait for no lock that is held during I/O.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::device::Device;
use crate::health::Condition;
use crate::index::{Extents, Index};
use crate::layout::{Extent, HEADER_BYTES, PAGE, pages_around};
use crate::recovery::{Recovered, recover};
use crate::writer::Writer;
use crate::{Contents, ERASE_DELAY, Found, Record, RecordId, Urgency, WriteError};

/// Held while two drives' indexes are locked, which has no order.
static MOVING: Mutex<()> = Mutex::new(());

/// Locks are taken in the order of the fields.
pub(crate) struct Drive {
    pub(crate) writer: Mutex<Writer>,
    eraser: Mutex<Eraser>,
    pub(crate) index: Mutex<Index>,
    closing: Condvar,
    pub(crate) device: Arc<Device>,
    pub(crate) capacity_bytes: u64,
    shrinking: Mutex<Option<Shrinking>>,
    /// Held during a probe. Nobody waits for it.
    last_probed: Mutex<Option<RecordId>>,
}

/// The file is longer than it may be. Its end takes no writes, and is cut off once the records there have been moved.
struct Shrinking {
    file_bytes: u64,
    displaced: VecDeque<Found>,
}

/// Where a record is that is being moved.
pub(crate) type Origin<'a> = (&'a Arc<Drive>, &'a Extents);

/// The thread runs only while there is something to erase.
#[derive(Default)]
struct Eraser {
    thread: Option<JoinHandle<()>>,
    running: bool,
    closed: bool,
}

impl Drive {
    pub(crate) fn open(mut device: Device, file_bytes: u64) -> (Arc<Self>, Vec<Found>) {
        if file_bytes > device.layout().file_bytes
            && let Err(error) = device.grow(file_bytes)
        {
            tracing::warn!(path = %device.path().display(), %error, "cannot enlarge a cache file");
        }
        let (layout, device) = (device.layout(), Arc::new(device));
        let kept = layout.segments_within(file_bytes);
        let Recovered { index, space, next_serial, found } = recover(&device, kept);
        let shrinking = (kept < layout.segments()).then(|| {
            let file_bytes = layout.whole(kept).start;
            let is_displaced = |id| index.get(id).iter().flatten().any(|extent| extent.offset >= file_bytes);
            Shrinking {
                file_bytes,
                displaced: found.iter().filter(|it| is_displaced(it.id)).cloned().collect(),
            }
        });
        let areas = (0..kept).map(|segment| layout.data_area(segment));
        let drive = Arc::new(Self {
            writer: Mutex::new(Writer::new(device.clone(), space, next_serial)),
            eraser: Mutex::default(),
            index: Mutex::new(index),
            closing: Condvar::new(),
            device,
            capacity_bytes: areas.map(|area| area.end - area.start).sum(),
            shrinking: Mutex::new(shrinking),
            last_probed: Mutex::default(),
        });
        drive.start_eraser();
        (drive, found)
    }

    /// Writes the records that fit, after erasing as much as they need, and leaves the others in `rest`.
    ///
    /// With an `origin` there is one record. It takes the place of the one there, unless that has been removed meanwhile.
    pub(crate) fn write(
        self: &Arc<Self>,
        writer: &mut Writer,
        rest: &mut Vec<&Record>,
        origin: Option<Origin>,
    ) -> io::Result<()> {
        loop {
            let mut placed = Vec::new();
            let result = writer.write(rest, &mut placed);
            let moving = origin.map(|_| MOVING.lock());
            let mut index = self.index.lock();
            if let Err(error) = result {
                placed.iter().for_each(|(_, extents)| index.erase_later(extents));
                drop((index, moving));
                self.start_eraser();
                return Err(error);
            }
            for (id, extents) in &placed {
                let mut other =
                    origin.filter(|(it, _)| !Arc::ptr_eq(it, self)).map(|(it, _)| it.index.lock());
                if origin
                    .is_some_and(|(_, old)| other.as_ref().unwrap_or(&index).get(*id).as_ref() != Some(old))
                {
                    index.erase_later(extents);
                } else {
                    index.insert(*id, extents);
                    other.iter_mut().for_each(|other| other.remove(*id));
                }
            }
            let mut written = placed.iter().map(|(id, _)| id).peekable();
            rest.retain(|record| written.next_if_eq(&&record.id).is_none());
            drop((index, moving));
            origin.iter().flat_map(|(it, _)| [*it, self]).for_each(Self::start_eraser);
            while !rest.iter().any(|record| writer.fits(record)) {
                let erased = if rest.is_empty() { None } else { self.erase_next(writer, 0) };
                let Some((_, result)) = erased else { return Ok(()) };
                result?;
            }
        }
    }

    /// Returns `None` if the record is not here, and removes it if it is not intact.
    pub(crate) fn read(
        self: &Arc<Self>,
        id: RecordId,
        urgency: Urgency,
        note: &dyn Fn(usize),
    ) -> io::Result<Option<Contents>> {
        let Some(extents) = self.index.lock().pin(id) else { return Ok(None) };
        let turn = (urgency == Urgency::Turn).then(|| self.device.begin_turn());
        let result = self.read_pieces(id, &extents, urgency, note);
        drop(turn);
        let mut index = self.index.lock();
        index.unpin(&extents);
        if matches!(result, Ok(None)) && index.get(id) == Some(extents) {
            index.remove(id);
            drop(index);
            self.device.errors.fetch_add(1, Relaxed);
            self.start_eraser();
        }
        result
    }

    pub(crate) fn read_start(self: &Arc<Self>, id: RecordId, len: u32) -> io::Result<Option<Contents>> {
        let Some(extents) = self.index.lock().pin(id) else { return Ok(None) };
        let (first, _turn) = (extents[0], self.device.begin_turn());
        let result = if extents.len() > 1 && first.content_bytes() < len {
            self.read_pieces(id, &extents, Urgency::Turn, &drop)
        } else {
            let start = first.offset + HEADER_BYTES + u64::from(first.label_bytes);
            let len = first.content_bytes().min(len) as usize;
            let pages = pages_around(first.offset..start + len as u64);
            let (mut buffer, at) =
                (self.device.pool.take(pages.end - pages.start), (start - pages.start) as usize);
            let read = self.device.read(pages.start, &mut buffer, Urgency::Turn);
            read.map(|()| {
                Some(Contents {
                    label: buffer[at - usize::from(first.label_bytes)..at].into(),
                    buffer,
                    range: at..at + len,
                })
            })
        };
        self.index.lock().unpin(&extents);
        let shorten = |Contents { buffer, range, label }| Contents {
            label,
            buffer,
            range: range.start..range.end.min(range.start + len as usize),
        };
        result.map(|contents| contents.map(shorten))
    }

    /// It has had an error, or has records whose loss nothing else would show.
    pub(crate) fn needs_probe(&self) -> bool {
        self.device.needs_probe() || self.device.is_idle() && self.index.lock().records() > 0
    }

    /// Reads a page of a record, each time of another, so that one bad place does not condemn the drive.
    /// Without records it reads the first page. After a failed write it also writes the page back as it is.
    pub(crate) fn probe(&self) {
        let Some(mut last) = self.last_probed.try_lock() else { return };
        // Nothing else changes the page while this is held.
        let writer = self.device.has_failed_a_write().then(|| self.writer.try_lock()).flatten();
        let next = self.index.lock().after(*last);
        *last = next.map(|(id, _)| id);
        let offset = next.map_or(0, |(_, offset)| offset);
        let page = pages_around(offset..offset + 1);
        if let (Ok(bytes), Some(_writer)) = (self.device.probe(page.start), writer) {
            drop(self.device.write(page.start, &bytes));
        }
    }

    pub(crate) fn remove(self: &Arc<Self>, ids: &[RecordId]) {
        let mut index = self.index.lock();
        ids.iter().for_each(|&id| index.remove(id));
        drop(index);
        self.start_eraser();
    }

    /// Removes a record if another drive still has it.
    pub(crate) fn remove_duplicate(self: &Arc<Self>, id: RecordId, other: &Self) {
        let (moving, other) = (MOVING.lock(), other.index.lock());
        if other.get(id).is_some() {
            self.index.lock().remove(id);
        }
        drop((other, moving));
        self.start_eraser();
    }

    pub(crate) fn is_shrinking(&self) -> bool {
        self.shrinking.lock().is_some()
    }

    /// Has `place` write the next record that lies beyond the file's new end, or cuts that off if there is none.
    pub(crate) fn shrink(
        self: &Arc<Self>,
        place: impl FnOnce(&Record, Origin) -> Result<(), WriteError>,
    ) -> Result<(), WriteError> {
        let next = self.shrinking.lock().as_mut().map(|it| (it.file_bytes, it.displaced.pop_front()));
        let Some((file_bytes, next)) = next else { return Ok(()) };
        let Some(found @ Found { id, .. }) = next else {
            self.erase_removed()?;
            if !self.writer.lock().is_vacated() {
                return Err(
                    io::Error::new(io::ErrorKind::ResourceBusy, "a moved record is being read").into()
                );
            }
            self.device.set_len(file_bytes)?;
            *self.shrinking.lock() = None;
            return Ok(());
        };
        let extents = self.index.lock().get(id).filter(|all| all.iter().any(|it| it.offset >= file_bytes));
        let Some(extents) = extents else { return Ok(()) };
        let moved =
            self.read(id, Urgency::Background, &drop).map_err(WriteError::from).and_then(|contents| {
                contents.map_or(Ok(()), |it| {
                    place(&Record { id, label: &found.label, parts: &[&it] }, (self, &extents))
                })
            });
        if let (Err(_), Some(shrinking)) = (&moved, &mut *self.shrinking.lock()) {
            shrinking.displaced.push_back(found);
        }
        moved
    }

    /// Erases what has been removed, and lets writes pass between segments.
    pub(crate) fn erase_removed(&self) -> io::Result<()> {
        let (mut writer, mut first, mut result) = (self.writer.lock(), 0, Ok(()));
        while let Some((segment, erased)) = self.erase_next(&mut writer, first) {
            (first, result) = (segment + 1, result.and(erased));
            MutexGuard::bump(&mut writer);
        }
        result
    }

    /// Ends the thread, erases what has been removed, and spares the next start a scan.
    pub(crate) fn close(&self) -> io::Result<()> {
        let mut eraser = self.eraser.lock();
        eraser.closed = true;
        self.closing.notify_all();
        let thread = eraser.thread.take();
        drop(eraser);
        thread.into_iter().for_each(|thread| drop(thread.join()));
        self.erase_removed()?;
        self.writer.lock().finish_segment()
    }

    /// Reads each piece to just after those before it, and closes the gap.
    fn read_pieces(
        &self,
        id: RecordId,
        extents: &[Extent],
        urgency: Urgency,
        note: &dyn Fn(usize),
    ) -> io::Result<Option<Contents>> {
        let mut buffer =
            self.device.pool.take(extents.iter().map(|extent| extent.space_bytes()).sum::<u64>() + 4 * PAGE);
        let (mut range, mut label) = (0..0_usize, Vec::new());
        for &extent in extents {
            let pages = pages_around(extent.space());
            let at = range.end.next_multiple_of(PAGE as usize);
            self.device.read_noting(
                pages.start,
                &mut buffer[at..][..(pages.end - pages.start) as usize],
                urgency,
                note,
            )?;
            let at = at + (extent.offset - pages.start) as usize;
            if !self.is_piece_of(id, extent, &buffer[at..][..extent.bytes as usize]) {
                return Ok(None);
            }
            let contents =
                at + HEADER_BYTES as usize + usize::from(extent.label_bytes)..at + extent.bytes as usize;
            label.extend(&buffer[at + HEADER_BYTES as usize..contents.start]);
            if range.end == 0 {
                range = contents;
            } else {
                buffer.copy_within(contents.clone(), range.end);
                range.end += contents.len();
            }
        }
        Ok(Some(Contents { buffer, range, label }))
    }

    /// Whether the `bytes` that were read from `extent` are intact, and belong to this record.
    pub(crate) fn is_piece_of(&self, id: RecordId, extent: Extent, bytes: &[u8]) -> bool {
        let piece = self.device.layout().piece(extent.offset, bytes);
        piece.is_some_and(|(header, _)| header.id() == id && header.extent(extent.offset) == extent)
    }

    /// Erases the removed pieces of the first segment from `first` on that has any. Returns that segment.
    fn erase_next(&self, writer: &mut Writer, first: usize) -> Option<(usize, io::Result<()>)> {
        let (segment, extents) = self.index.lock().take_erasable(first)?;
        let result = writer.erase(segment, &extents);
        self.index.lock().settle(segment, extents, result.is_ok());
        Some((segment, result))
    }

    fn start_eraser(self: &Arc<Self>) {
        let mut eraser = self.eraser.lock();
        if !eraser.running && !eraser.closed && self.index.lock().erasing_bytes > 0 {
            let drive = self.clone();
            let spawned =
                std::thread::Builder::new().name("disk-eraser".into()).spawn(move || drive.keep_erasing());
            eraser.thread = spawned.inspect_err(|error| tracing::warn!(%error, "cannot start erasing")).ok();
            eraser.running = eraser.thread.is_some();
        }
    }

    fn keep_erasing(&self) {
        let mut eraser = self.eraser.lock();
        let mut due = Instant::now() + ERASE_DELAY;
        while !eraser.closed && self.index.lock().erasing_bytes > 0 {
            if !self.closing.wait_until(&mut eraser, due).timed_out() {
                continue;
            }
            due = Instant::now() + ERASE_DELAY;
            if self.device.condition() != Condition::Failed
                && let Err(error) = MutexGuard::unlocked(&mut eraser, || self.erase_removed())
            {
                tracing::warn!(%error, "cannot erase removed records from a drive");
            }
        }
        eraser.running = false;
    }
}
