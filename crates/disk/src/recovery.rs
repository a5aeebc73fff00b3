//! Finds what an earlier life left in a file: from the summaries, and by scanning the segments that have none.

use std::cmp::Reverse;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::Found;
use crate::device::Device;
use crate::index::{Extents, Index};
use crate::layout::{Entry, Extent, GRAIN};
use crate::space::Space;

const MAX_THREADS: usize = 16;
const SEGMENTS_PER_THREAD: usize = 128;

pub(crate) struct Recovered {
    pub(crate) index: Index,
    pub(crate) space: Space,
    pub(crate) next_serial: u32,
    pub(crate) found: Vec<Found>,
}

#[derive(Default)]
struct Survey {
    entries: Vec<Entry>,
    /// Bytes that are neither zeros nor an intact piece.
    debris: Vec<Extent>,
}

/// The records are found in the order of their ids. Whatever is not part of a whole record is left to be erased.
pub(crate) fn recover(device: &Device, kept_segments: usize) -> Recovered {
    let Survey { mut entries, mut debris } = survey_all(device);
    device.progress.is_read.store(true, Relaxed);
    let mut taken: Vec<_> = entries.iter().map(Entry::extent).chain(debris.iter().copied()).collect();
    taken.sort_unstable();
    let space = Space::new(device.layout(), kept_segments, &taken);
    let next_serial =
        entries.iter().map(|entry| entry.header.serial.get().wrapping_add(1)).max().unwrap_or(0);

    let write_of = |entry: &Entry| (entry.header.id(), Reverse(entry.header.serial.get()));
    entries.sort_unstable_by_key(|entry| (write_of(entry), entry.header.start.get()));
    let mut found = Vec::<Found>::new();
    let latest = entries.chunk_by_mut(|one, next| write_of(one) == write_of(next)).filter_map(|pieces| {
        let (id, extents) = (pieces[0].header.id(), Extents::from_iter(pieces.iter().map(Entry::extent)));
        if !is_whole(pieces) || found.last().is_some_and(|later| later.id == id) {
            debris.extend(extents);
            return None;
        }
        let mut label = std::mem::take(&mut pieces[0].label);
        label.extend(pieces[1..].iter().flat_map(|piece| &piece.label));
        found.push(Found { id, label, content_bytes: extents.iter().map(|it| it.content_bytes()).sum() });
        Some((id, extents))
    });
    let mut index = Index::new(device.layout(), latest);
    index.erase_later(&debris);
    Recovered { index, space, next_serial, found }
}

fn survey_all(device: &Device) -> Survey {
    let layout = device.layout();
    let (segments, next) = (layout.segments(), AtomicUsize::new(0));
    let work = || {
        let mut survey = Survey::default();
        while let segment = next.fetch_add(1, Relaxed)
            && segment < segments
        {
            let first_written = layout.segment_of(device.blank_until(layout.whole(segment).start));
            if first_written > segment {
                next.fetch_max(first_written.min(segments), Relaxed);
            } else if survey.add(device, segment).is_err() {
                let area = layout.data_area(segment);
                survey.debris.push(debris(area.start, (area.end - area.start) as usize));
            }
        }
        survey
    };
    std::thread::scope(|scope| {
        // The rest do the work of a thread that cannot start.
        let start = |_| std::thread::Builder::new().spawn_scoped(scope, work);
        let helpers: Vec<_> =
            (1..(segments / SEGMENTS_PER_THREAD).min(MAX_THREADS)).flat_map(start).collect();
        let mut all = work();
        for survey in helpers.into_iter().map(|helper| helper.join().expect("a survey does not panic")) {
            all.entries.extend(survey.entries);
            all.debris.extend(survey.debris);
        }
        all
    })
}

impl Survey {
    /// Adds nothing if it fails.
    fn add(&mut self, device: &Device, segment: usize) -> io::Result<()> {
        let layout = device.layout();
        if let Some(entries) = device.read_summary(segment)? {
            self.entries.extend(entries);
            return Ok(());
        }
        let area = layout.data_area(segment);
        // All its pieces have been erased, and only the zeros in place of its summary have ever been written since.
        if device.blank_until(area.start) >= area.end {
            _ = device.discard(layout.summary_area(segment));
            return Ok(());
        }
        let bytes = device.read_range(area.clone())?;
        let entries = layout.scan(segment, &bytes);
        let (debris_before, mut start) = (self.debris.len(), area.start);
        for piece in
            entries.iter().map(|entry| entry.extent().space()).chain(std::iter::once(area.end..area.end))
        {
            let gap = &bytes[(start - area.start) as usize..(piece.start - area.start) as usize];
            let (words, _) = gap.as_chunks::<{ GRAIN as usize }>();
            if let Some(last) = words.iter().rposition(|word| *word != [0; _]) {
                self.debris.push(debris(start, (last + 1) * GRAIN as usize));
            }
            start = piece.end;
        }
        // A summary would hide debris from the next start. Its erasure will write one.
        if self.debris.len() == debris_before {
            // Without one the next start is slower, and no more.
            let _ = device
                .discard(layout.summary_area(segment))
                .and_then(|()| device.write_summary(segment, &entries));
        }
        self.entries.extend(entries);
        Ok(())
    }
}

fn debris(offset: u64, bytes: usize) -> Extent {
    Extent { offset, bytes: bytes as u32, label_bytes: 0 }
}

fn is_whole(pieces: &[Entry]) -> bool {
    let end = pieces.iter().try_fold(0, |end, Entry { header, .. }| {
        (header.start == end).then(|| end + header.piece_bytes.get())
    });
    end == Some(pieces[0].header.body_bytes.get())
}
