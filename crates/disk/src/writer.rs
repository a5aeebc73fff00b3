//! Every change to one file: writing records, erasing them, and keeping the summaries true. One thread at a time.
//!
//! A page that other records share is read, changed and written again. Their bytes stay as they were, so neither a
//! concurrent read nor a torn write can harm them.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::device::Device;
use crate::index::Extents;
use crate::layout::{Entry, Extent, HEADER_BYTES, Header, PAGE, pages_around, summary_bytes};
use crate::space::{Space, overlap};
use crate::{Record, RecordId};

pub(crate) struct Writer {
    device: Arc<Device>,
    space: Space,
    filling: Option<Unlisted>,
    next_serial: u32,
    /// The last page that was written, with its offset, while the file still has just that. The next small record goes there.
    last_page: Option<(u64, Box<[u8]>)>,
}

/// A segment whose summary has been erased so that it may change.
struct Unlisted {
    segment: usize,
    /// Its pieces, unless there are too many for a summary.
    entries: Option<Vec<Entry>>,
}

/// A piece that has a place and is not yet written.
struct Planned<'a> {
    record: &'a Record<'a>,
    header: Header,
    extent: Extent,
}

impl Writer {
    pub(crate) fn new(device: Arc<Device>, space: Space, next_serial: u32) -> Self {
        Self { device, space, filling: None, next_serial, last_page: None }
    }

    pub(crate) fn fits(&self, record: &Record) -> bool {
        self.space.fits(body_bytes(record))
    }

    /// See [`Space::is_vacated`].
    pub(crate) fn is_vacated(&self) -> bool {
        self.space.is_vacated()
    }

    /// Writes the records that fit. `placed` gets the space that each has taken, even if there is an error.
    pub(crate) fn write(
        &mut self,
        records: &[&Record],
        placed: &mut Vec<(RecordId, Extents)>,
    ) -> io::Result<()> {
        let mut planned = Vec::new();
        for record in records {
            if self.fits(record) {
                let (_, extents) = placed.push_mut((record.id, Extents::new()));
                self.plan(record, extents, &mut planned)?;
            }
        }
        self.flush(&mut planned)
    }

    /// Erases and frees pieces of one segment, which are sorted.
    pub(crate) fn erase(&mut self, segment: usize, extents: &[Extent]) -> io::Result<()> {
        self.last_page = None;
        let is_filling = self.filling.as_ref().is_some_and(|filling| filling.segment == segment);
        let leaving_bytes = extents.iter().map(|extent| extent.entry_bytes()).sum();
        let mut unlisted = if is_filling { None } else { Some(self.unlist(segment, leaving_bytes)?) };
        if let Some(Unlisted { entries: Some(entries), .. }) = unlisted.as_mut().or(self.filling.as_mut()) {
            entries.retain(|entry| extents.binary_search(&entry.extent()).is_err());
        }
        for run in extents.chunk_by(|&one, &next| adjacent(one, next)) {
            self.zero(run)?;
        }
        self.space.free(segment, extents);
        // The pieces are gone whether or not this works. Without a summary, the next start scans the segment.
        let _ = self.list(unlisted);
        Ok(())
    }

    /// Writes the summary of the segment that is being filled.
    pub(crate) fn finish_segment(&mut self) -> io::Result<()> {
        let filling = self.filling.take();
        self.list(filling)
    }

    fn plan<'a>(
        &mut self,
        record: &'a Record,
        extents: &mut Extents,
        planned: &mut Vec<Planned<'a>>,
    ) -> io::Result<()> {
        let (serial, body_bytes) = (self.next_serial, body_bytes(record));
        self.next_serial = serial.wrapping_add(1);
        let mut done = 0;
        while done < body_bytes || extents.is_empty() {
            let filling = self.filling.as_ref().map(|filling| filling.segment);
            let (offset, bytes) = self.space.place(filling, body_bytes, body_bytes - done);
            let segment = self.device.layout().segment_of(offset);
            if Some(segment) != filling {
                self.flush(planned)?;
                self.finish_segment()?;
                self.filling = Some(self.unlist(segment, 0)?);
            }
            let range = done as u32..(done + bytes) as u32;
            let header = Header::new(record.id, serial, record.label.len() as u16, body_bytes as u32, range);
            let extent = header.extent(offset);
            self.space.take(extent);
            extents.push(extent);
            planned.push(Planned { record, header, extent });
            done += bytes;
        }
        Ok(())
    }

    /// Writes pieces of the segment that is being filled, with one write for each run of pages.
    fn flush(&mut self, planned: &mut Vec<Planned>) -> io::Result<()> {
        let layout = self.device.layout();
        planned.sort_unstable_by_key(|piece| piece.extent);
        for run in planned.chunk_by(|one, next| adjacent(one.extent, next.extent)) {
            let extents: Vec<_> = run.iter().map(|piece| piece.extent).collect();
            let pages = pages_of(&extents);
            let mut buffer = self.device.pool.take(pages.end - pages.start);
            let last_page = self.last_page.take();
            for (page, bytes) in pages.clone().step_by(PAGE as usize).zip(buffer.chunks_mut(PAGE as usize)) {
                if self.is_shared(page, &extents) {
                    match &last_page {
                        Some((offset, kept)) if *offset == page => bytes.copy_from_slice(kept),
                        _ => bytes.copy_from_slice(&self.device.read_range(page..page + PAGE)?),
                    }
                } else if !extents.iter().any(|extent| covers(*extent, page)) {
                    bytes.fill(0);
                }
            }
            let filling = self.filling.as_mut().expect("pieces are planned in the segment being filled");
            for &Planned { record, header, extent } in run {
                let bytes = &mut buffer[(extent.offset - pages.start) as usize..][..extent.bytes as usize];
                gather(record, header.start.get() as usize, &mut bytes[HEADER_BYTES as usize..]);
                let entry = layout.seal(header, extent.offset, bytes);
                if let Some(entries) = &mut filling.entries {
                    entries.push(entry);
                }
            }
            // After a failed write nobody knows what the segment holds, so the summary is left to a scan.
            let entries = filling.entries.take();
            self.device.write(pages.start, &buffer)?;
            self.last_page = Some((pages.end - PAGE, buffer[buffer.len() - PAGE as usize..].into()));
            filling.entries = entries
                .filter(|_| layout.summary_fits(filling.segment, self.space.entry_bytes(filling.segment)));
        }
        planned.clear();
        Ok(())
    }

    /// Discards the pages of a run that hold nothing else, and rewrites the others.
    fn zero(&self, run: &[Extent]) -> io::Result<()> {
        let pages: Vec<_> =
            pages_of(run).step_by(PAGE as usize).map(|page| (page, self.is_shared(page, run))).collect();
        for alike in pages.chunk_by(|one, next| one.1 == next.1) {
            let (start, shared) = alike[0];
            let range = start..start + alike.len() as u64 * PAGE;
            if !shared {
                self.device.discard(range)?;
                continue;
            }
            let mut buffer = self.device.read_range(range.clone())?;
            for space in touching(run, range.clone()) {
                let from = (space.start.max(start) - start) as usize;
                buffer[from..][..overlap(&space, &range) as usize].fill(0);
            }
            self.device.write(start, &buffer)?;
        }
        Ok(())
    }

    /// Whether the page holds something besides `extents`.
    fn is_shared(&self, page: u64, extents: &[Extent]) -> bool {
        let page = page..page + PAGE;
        let own_bytes: u64 = touching(extents, page.clone()).map(|space| overlap(&space, &page)).sum();
        own_bytes < PAGE && own_bytes + self.space.free_bytes_in(page) < PAGE
    }

    /// Learns what the segment holds, if a summary of it would fit without `leaving_bytes`, and erases its summary.
    fn unlist(&self, segment: usize, leaving_bytes: u64) -> io::Result<Unlisted> {
        let (device, layout) = (&self.device, self.device.layout());
        let (area, had_bytes) = (layout.summary_area(segment), self.space.entry_bytes(segment));
        let is_written = had_bytes > 0 && device.blank_until(area.start) < area.end;
        let summary = if is_written { device.read_summary(segment)? } else { None };
        let summary_bytes = summary.as_deref().map(summary_bytes);
        let entries = if had_bytes == leaving_bytes {
            Some(Vec::new())
        } else if layout.summary_fits(segment, had_bytes - leaving_bytes) {
            let scan =
                || device.read_range(layout.data_area(segment)).map(|bytes| layout.scan(segment, &bytes));
            let mut entries = summary.map_or_else(scan, Ok)?;
            entries.retain(|entry| self.space.free_bytes_in(entry.extent().space()) == 0);
            Some(entries)
        } else {
            None
        };
        match summary_bytes {
            // To punch a hole holds up every read of the file.
            Some(bytes) => device.write_zeros(pages_around(area.start..area.start + bytes))?,
            // Nobody knows how much of a damaged one is left.
            None if is_written => device.discard(area)?,
            None => {}
        }
        Ok(Unlisted { segment, entries })
    }

    fn list(&self, unlisted: Option<Unlisted>) -> io::Result<()> {
        let Some(Unlisted { segment, entries: Some(entries) }) = unlisted else { return Ok(()) };
        // A scan passes over rotten pieces. A summary would hide them from the next start, which must erase them.
        let listed_bytes: u64 = entries.iter().map(|entry| entry.extent().entry_bytes()).sum();
        if listed_bytes != self.space.entry_bytes(segment) {
            return Ok(());
        }
        self.device.write_summary(segment, &entries)
    }
}

fn body_bytes(record: &Record) -> u64 {
    (record.label.len() + record.parts.iter().map(|part| part.len()).sum::<usize>()) as u64
}

/// Fills `into` from the record's body, without its first `skip` bytes.
fn gather(record: &Record, mut skip: usize, mut into: &mut [u8]) {
    for part in [&record.label].into_iter().chain(record.parts) {
        let rest = &part[skip.min(part.len())..];
        skip -= part.len() - rest.len();
        let (front, back) = into.split_at_mut(rest.len().min(into.len()));
        front.copy_from_slice(&rest[..front.len()]);
        into = back;
    }
}

/// Whether no whole page is between the two.
fn adjacent(one: Extent, next: Extent) -> bool {
    pages_around(next.space()).start <= pages_around(one.space()).end
}

fn covers(extent: Extent, page: u64) -> bool {
    extent.offset <= page && page + PAGE <= extent.offset + u64::from(extent.bytes)
}

fn pages_of(run: &[Extent]) -> Range<u64> {
    pages_around(run[0].offset..run[run.len() - 1].space().end)
}

/// The spaces of those of the sorted `extents` that reach into `range`.
fn touching(extents: &[Extent], range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let first = extents.partition_point(|extent| extent.space().end <= range.start);
    extents[first..].iter().map(|extent| extent.space()).take_while(move |space| space.start < range.end)
}
