//! What a file looks like.
//!
//! A file is a row of *segments*. A record's *body* is its label and then its contents. The body is stored in one or
//! more *pieces*, each inside one segment and behind a header that describes and checks it. Free space is zeros.
//!
//! The first 32nd of a segment is for its *summary*: the headers and labels of its pieces. A summary only saves a
//! scan of the segment. It is erased before the segment changes, so one that checks out is true. A segment has none
//! while it is being filled, or if its records are so small that the summary would not fit.

use std::ops::{Range, RangeInclusive};

use tensorkeel_core::{ChunkId, Digest};
use twox_hash::XxHash3_64;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::RecordId;

/// The unit of all I/O.
pub(crate) const PAGE: u64 = 4096;
/// Pieces start at multiples of this.
pub(crate) const GRAIN: u64 = 8;
pub(crate) const HEADER_BYTES: u64 = size_of::<Header>() as u64;
/// A segment's size is a power of two in this range. It stays when the file's changes.
pub(crate) const SEGMENT_BYTES: RangeInclusive<u64> = 4 << 20..=16 << 20;
/// A summary starts with its checksum and its length.
const SUMMARY_PREFIX_BYTES: usize = 12;
/// Spares a scan the checksum at most places.
const MARK: u8 = 0xd7;

/// The geometry of one file, and the seed of its checksums.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub(crate) file_bytes: u64,
    pub(crate) segment_bytes: u64,
    pub(crate) seed: u64,
}

impl Layout {
    /// `file_bytes` is a multiple of the page.
    pub(crate) fn new(file_bytes: u64, seed: u64) -> Self {
        // A start reads every summary, and an erasure rewrites one.
        let segment_bytes =
            (file_bytes >> 14).next_power_of_two().clamp(*SEGMENT_BYTES.start(), *SEGMENT_BYTES.end());
        Self { file_bytes, segment_bytes, seed }
    }

    pub(crate) fn segments(&self) -> usize {
        self.file_bytes.div_ceil(self.segment_bytes) as usize
    }

    /// How many of them end within the first `bytes`.
    pub(crate) fn segments_within(&self, bytes: u64) -> usize {
        if bytes >= self.file_bytes { self.segments() } else { self.segment_of(bytes) }
    }

    pub(crate) fn segment_of(&self, offset: u64) -> usize {
        (offset / self.segment_bytes) as usize
    }

    pub(crate) fn summary_area(&self, segment: usize) -> Range<u64> {
        let whole = self.whole(segment);
        whole.start..whole.start + ((whole.end - whole.start) / 32).next_multiple_of(PAGE)
    }

    pub(crate) fn data_area(&self, segment: usize) -> Range<u64> {
        self.summary_area(segment).end..self.whole(segment).end
    }

    pub(crate) fn whole(&self, segment: usize) -> Range<u64> {
        let start = segment as u64 * self.segment_bytes;
        start..(start + self.segment_bytes).min(self.file_bytes)
    }

    pub(crate) fn summary_fits(&self, segment: usize, entry_bytes: u64) -> bool {
        let area = self.summary_area(segment);
        SUMMARY_PREFIX_BYTES as u64 + entry_bytes <= area.end - area.start
    }

    /// Writes the header of the piece that is in `bytes` and will be at `offset`.
    pub(crate) fn seal(&self, mut header: Header, offset: u64, bytes: &mut [u8]) -> Entry {
        let (front, body) = bytes.split_at_mut(HEADER_BYTES as usize);
        header.body_sum = self.sum(offset, body).into();
        header.header_sum = self.header_sum(offset, &header).into();
        front.copy_from_slice(header.as_bytes());
        Entry::new(offset, header, body)
    }

    /// The intact piece that `bytes`, which were at `offset`, begin with.
    pub(crate) fn piece<'a>(&self, offset: u64, bytes: &'a [u8]) -> Option<(&'a Header, &'a [u8])> {
        let (header, rest) = Header::ref_from_prefix(bytes).ok()?;
        if header.mark != MARK || header.header_sum != self.header_sum(offset, header) {
            return None;
        }
        let body = rest.get(..header.piece_bytes.get() as usize)?;
        (header.body_sum == self.sum(offset, body)).then_some((header, body))
    }

    /// The intact pieces in a segment's data area.
    pub(crate) fn scan(&self, segment: usize, bytes: &[u8]) -> Vec<Entry> {
        let start = self.data_area(segment).start;
        let (mut entries, mut at) = (Vec::new(), 0);
        while at < bytes.len() {
            let offset = start + at as u64;
            let entry =
                self.piece(offset, &bytes[at..]).map(|(&header, body)| Entry::new(offset, header, body));
            at = (entry.as_ref().map_or(offset + GRAIN, |entry| entry.extent().space().end) - start) as usize;
            entries.extend(entry);
        }
        entries
    }

    pub(crate) fn encode_summary(&self, segment: usize, entries: &[Entry]) -> Vec<u8> {
        let start = self.whole(segment).start;
        let mut bytes = vec![0; SUMMARY_PREFIX_BYTES];
        for entry in entries {
            bytes.extend(((entry.offset - start) as u32).to_le_bytes());
            bytes.extend(entry.header.as_bytes());
            bytes.extend(&entry.label);
        }
        let len = bytes.len() as u32;
        bytes[8..12].copy_from_slice(&len.to_le_bytes());
        let sum = self.sum(start, &bytes[8..]);
        bytes[..8].copy_from_slice(&sum.to_le_bytes());
        bytes
    }

    /// How long the summary that begins with `page` claims to be, if that is possible.
    pub(crate) fn summary_len(&self, segment: usize, page: &[u8]) -> Option<u64> {
        let len = u64::from(U32::read_from_prefix(page.get(8..)?).ok()?.0.get());
        self.summary_fits(segment, len.checked_sub(SUMMARY_PREFIX_BYTES as u64)?).then_some(len)
    }

    pub(crate) fn decode_summary(&self, segment: usize, bytes: &[u8]) -> Option<Vec<Entry>> {
        let start = self.whole(segment).start;
        let (sum, summed) = U64::read_from_prefix(bytes).ok()?;
        if sum != self.sum(start, summed) {
            return None;
        }
        let (mut entries, mut rest) = (Vec::new(), bytes.get(SUMMARY_PREFIX_BYTES..)?);
        while !rest.is_empty() {
            let (offset, after) = U32::read_from_prefix(rest).ok()?;
            let (header, after) = Header::read_from_prefix(after).ok()?;
            let (label, after) = after.split_at_checked(header.label_part().into())?;
            entries.push(Entry { offset: start + u64::from(offset.get()), header, label: label.to_vec() });
            rest = after;
        }
        Some(entries)
    }

    fn header_sum(&self, offset: u64, header: &Header) -> u32 {
        self.sum(offset, &header.as_bytes()[size_of::<U32>()..]) as u32
    }

    /// Bytes check out only in the file and at the place that they were written for.
    fn sum(&self, offset: u64, bytes: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_seed(self.seed ^ offset, bytes)
    }
}

/// What precedes each piece.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    header_sum: U32,
    mark: u8,
    fragment: u8,
    label_bytes: U16,
    chunk: [u8; 16],
    body_sum: U64,
    /// Tells apart the pieces of two writes of one id.
    pub(crate) serial: U32,
    pub(crate) body_bytes: U32,
    /// Where in the body the piece begins.
    pub(crate) start: U32,
    pub(crate) piece_bytes: U32,
}

impl Header {
    /// The header for the part `range` of a body, without its checksums.
    pub(crate) fn new(
        id: RecordId,
        serial: u32,
        label_bytes: u16,
        body_bytes: u32,
        range: Range<u32>,
    ) -> Self {
        Self {
            header_sum: U32::ZERO,
            mark: MARK,
            fragment: id.fragment,
            label_bytes: label_bytes.into(),
            chunk: id.chunk.0.0,
            body_sum: U64::ZERO,
            serial: serial.into(),
            body_bytes: body_bytes.into(),
            start: range.start.into(),
            piece_bytes: (range.end - range.start).into(),
        }
    }

    pub(crate) fn id(&self) -> RecordId {
        RecordId { chunk: ChunkId(Digest(self.chunk)), fragment: self.fragment }
    }

    pub(crate) fn extent(&self, offset: u64) -> Extent {
        Extent { offset, bytes: HEADER_BYTES as u32 + self.piece_bytes.get(), label_bytes: self.label_part() }
    }

    fn label_part(&self) -> u16 {
        u32::from(self.label_bytes.get()).saturating_sub(self.start.get()).min(self.piece_bytes.get()) as u16
    }
}

/// What a summary says of a piece.
pub(crate) struct Entry {
    pub(crate) offset: u64,
    pub(crate) header: Header,
    /// As much of the label as is in this piece.
    pub(crate) label: Vec<u8>,
}

impl Entry {
    fn new(offset: u64, header: Header, body: &[u8]) -> Self {
        Self { offset, header, label: body[..header.label_part().into()].to_vec() }
    }

    pub(crate) fn extent(&self) -> Extent {
        self.header.extent(self.offset)
    }
}

/// Where a piece is. It is packed, because the heap holds one for each record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed)]
pub(crate) struct Extent {
    pub(crate) offset: u64,
    /// The header is included.
    pub(crate) bytes: u32,
    pub(crate) label_bytes: u16,
}

impl Extent {
    pub(crate) fn space(self) -> Range<u64> {
        self.offset..self.offset + self.space_bytes()
    }

    pub(crate) fn space_bytes(self) -> u64 {
        u64::from(self.bytes).next_multiple_of(GRAIN)
    }

    pub(crate) fn content_bytes(self) -> u32 {
        self.bytes - HEADER_BYTES as u32 - u32::from(self.label_bytes)
    }

    /// What it adds to a summary.
    pub(crate) fn entry_bytes(self) -> u64 {
        size_of::<U32>() as u64 + HEADER_BYTES + u64::from(self.label_bytes)
    }
}

/// The length of a summary that lists `entries`.
pub(crate) fn summary_bytes(entries: &[Entry]) -> u64 {
    SUMMARY_PREFIX_BYTES as u64 + entries.iter().map(|entry| entry.extent().entry_bytes()).sum::<u64>()
}

/// The whole pages that `range` touches.
pub(crate) fn pages_around(range: Range<u64>) -> Range<u64> {
    range.start / PAGE * PAGE..range.end.next_multiple_of(PAGE)
}
