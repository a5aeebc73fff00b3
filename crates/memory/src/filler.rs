//! How an engine writes the blocks that it has reserved, without ever having a writable mapping of anything else.
//!
//! Blocks share pages, and a mapping cannot end inside one. So most are written with `pwritev`, which needs no mapping.
//! The kernel lets one such call at a time into a file, which would hold a large append to one core's speed. Huge pages
//! that lie wholly inside a reservation are therefore made writable, for as long as its copy takes.
//! `journal/writing-in-place.md` has the alternatives and their costs.

use std::fs::File;
use std::hint::black_box;
use std::io::{self, IoSlice, Seek, SeekFrom};
use std::mem;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::io::{pwritev, retry_on_intr};
use rustix::process::{Resource, getrlimit};
use tensorkeel_core::{Error, Namespace, Result, Version, VersionHasher, engine};

use crate::extents::PAGE_BYTES;
use crate::region::{Access, Advice, HUGE_PAGE_BYTES, Region};
use crate::space::GRANULE_BYTES;
use crate::streaming::{copy_unhashed, snapshot_and_hash};
use crate::{Mapping, footprint};

/// One system call writes at most this much, which is then hashed while it is still in cache. Others wait meanwhile.
pub const WRITE_BYTES: usize = 256 << 10;

/// An engine's way to write to a node's arena.
#[derive(Debug, Clone)]
pub struct Filler {
    file: Arc<File>,
    /// The read-only mapping, from which written bytes are hashed.
    stored: Arc<Region>,
    /// The last window's mapping, which is read-only again. To unmap it would free page tables, and the kernel
    /// interrupts even idle processors for that.
    idle: Arc<Mutex<Option<Region>>>,
}

/// One reservation, while it is being written. Drop it before the node is told to seal or discard that.
#[derive(Debug)]
pub struct Filling {
    filler: Filler,
    /// It writes one rank's parts, which have no versions.
    is_of_parts: bool,
    /// The whole huge pages of the reservation, in order, and a mapping in which only they are writable.
    window: Option<(Vec<Range<u64>>, Region)>,
}

/// A block, and the place that the node has reserved for it.
#[derive(Debug, Clone, Copy)]
pub struct Placed<'a> {
    /// Where it goes in the arena.
    pub offset: u64,
    /// The engine's key.
    pub key: &'a [u8],
    /// The source, which its owner may change meanwhile.
    pub bytes: &'a [u8],
}

/// A stretch of one block that is either all inside the window or all outside it.
struct Part<'a> {
    offset: u64,
    bytes: &'a [u8],
    is_mapped: bool,
    /// The block's key, if this is its last part.
    ends: Option<&'a [u8]>,
}

impl AsFd for Filler {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Filler {
    /// Takes the first file of [`crate::Arena::descriptors`], which may be closed afterwards, and its `mapping`.
    pub fn new(arena: impl AsFd, mapping: &Mapping) -> io::Result<Self> {
        let mut file = File::from(arena.as_fd().try_clone_to_owned()?);
        // The file cannot grow, so a `write` that was meant for an earlier owner of this descriptor's number fails.
        file.seek(SeekFrom::End(0))?;
        Ok(Self { file: Arc::new(file), stored: mapping.arena.clone(), idle: Arc::default() })
    }

    /// Begins to write `blocks`, which are all of one reservation.
    pub fn begin<'a>(&self, blocks: impl IntoIterator<Item = Placed<'a>>) -> Result<Filling> {
        self.begin_part(
            engine::Part::WHOLE,
            blocks.into_iter().map(|block| (block.offset, block.bytes.len())),
        )
    }

    /// Begins to write one rank's `part` of the blocks with these offsets and lengths, which are all of one reservation.
    pub fn begin_part(
        &self,
        part: engine::Part,
        blocks: impl IntoIterator<Item = (u64, usize)>,
    ) -> Result<Filling> {
        let is_of_parts = part != engine::Part::WHOLE;
        let mut runs = Vec::<Range<u64>>::new();
        for (offset, len) in blocks {
            let end = u32::try_from(len).ok().and_then(|len| offset.checked_add(footprint(len)));
            let end = end
                .filter(|&end| end <= self.stored.len() as u64)
                .ok_or_else(|| Error::Invalid(format!("{len} bytes at {offset} exceed the arena")))?;
            match runs.last_mut() {
                Some(run) if run.end == offset => run.end = end,
                _ => runs.push(offset..end),
            }
        }
        // The kernel would answer with a signal that ends the process.
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < self.stored.len() as u64) {
            return Err(Error::Denied("this process's `ulimit -f` is less than the node's memory".into()));
        }
        let huge = HUGE_PAGE_BYTES as u64;
        let whole = runs.iter().map(|run| run.start.next_multiple_of(huge)..run.end / huge * huge);
        let mut open = Vec::from_iter(whole.filter(|pages| !pages.is_empty()));
        open.sort_unstable_by_key(|pages| pages.start);
        // A process that has run out of addresses or mappings can still write.
        let region = (!open.is_empty()).then(|| self.window(&open).ok()).flatten();
        Ok(Filling { filler: self.clone(), is_of_parts, window: region.map(|region| (open, region)) })
    }

    /// A mapping of the arena that no other copy uses, in which only `open` is writable.
    fn window(&self, open: &[Range<u64>]) -> io::Result<Region> {
        let map = || {
            let region = Region::map(&*self.file, Access::Read)?;
            // Before any of it is writable, since another thread may fork at any moment.
            region.advise(0, region.len(), Advice::LeaveOutOfChildren).map(|()| region)
        };
        let idle = self.idle.lock().take();
        let mut region = idle.map_or_else(map, Ok)?;
        open.iter().try_for_each(|pages| region.protect(pages.clone(), Access::Write))?;
        Ok(region)
    }

    /// Writes `parts`, which are neighbours in the arena.
    fn write(&self, parts: &[Part]) -> io::Result<()> {
        static PADDING: [u8; GRANULE_BYTES as usize] = [0; _];
        let (mut slices, mut end) = (Vec::with_capacity(2 * parts.len()), parts[0].offset);
        for part in parts {
            // A source that must be read from a disk first would keep every engine of the node waiting for the file.
            for byte in part.bytes.iter().step_by(PAGE_BYTES as usize).chain(part.bytes.last()) {
                black_box(*byte);
            }
            let padded = [&PADDING[..(part.offset - end) as usize], part.bytes];
            slices.extend(padded.into_iter().filter(|bytes| !bytes.is_empty()).map(IoSlice::new));
            end = part.end();
        }
        let (mut left, mut offset) = (&mut slices[..], parts[0].offset);
        while offset < end {
            match retry_on_intr(|| pwritev(&*self.file, left, offset))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => {
                    IoSlice::advance_slices(&mut left, count);
                    offset += count as u64;
                }
            }
        }
        Ok(())
    }
}

impl Filling {
    /// Copies some of the reservation's blocks to their places, and gives their versions. Threads may share the work.
    ///
    /// The copy is what is hashed, so a version fits its block even if the source changes meanwhile.
    /// A rank's parts are not hashed, and their versions mean nothing: the node hashes the whole blocks.
    pub fn fill<'a>(
        &self,
        namespace: &Namespace,
        blocks: impl IntoIterator<Item = Placed<'a>>,
    ) -> Result<Vec<Version>> {
        let mut parts = Vec::new();
        blocks.into_iter().for_each(|block| self.split(block, &mut parts));
        let (mut versions, mut hasher, mut left) = (Vec::new(), VersionHasher::default(), &parts[..]);
        // What follows a rank's part is the next rank's, so that is not padded.
        let granule_bytes = if self.is_of_parts { 1 } else { GRANULE_BYTES };
        while !left.is_empty() {
            let group;
            (group, left) = left.split_at(neighbours(left, granule_bytes));
            let window = self.window.as_ref().filter(|_| group[0].is_mapped).map(|(_, region)| region);
            if window.is_none() {
                let failed =
                    |error| Error::Unavailable(format!("cannot write to the node's memory: {error}"));
                self.filler.write(group).map_err(failed)?;
            }
            for &Part { offset, bytes, ends, .. } in group {
                if let Some(window) = window {
                    // SAFETY: the window is writable here, and the node gives a reserved block to one writer alone.
                    let place = unsafe { window.bytes_mut(offset, bytes.len()) };
                    let place = place.expect("it is inside the window");
                    match self.is_of_parts {
                        true => copy_unhashed(place, bytes),
                        false => snapshot_and_hash(place, bytes, &mut hasher),
                    }
                } else if !self.is_of_parts {
                    // SAFETY: that one writer has finished with these bytes.
                    let place = unsafe { self.filler.stored.bytes(offset, bytes.len()) };
                    hasher.update(place.expect("the file cannot grow, and it has been written"));
                }
                versions.extend(ends.map(|key| mem::take(&mut hasher).finish(namespace, key)));
            }
        }
        Ok(versions)
    }

    /// Cuts `block` at the edges of the window, and outside that into what one call writes.
    fn split<'a>(&self, Placed { mut offset, key, mut bytes }: Placed<'a>, parts: &mut Vec<Part<'a>>) {
        let open = self.window.as_ref().map_or(&[][..], |(open, _)| open);
        loop {
            let (is_mapped, most) = match open.get(open.partition_point(|pages| pages.end <= offset)) {
                Some(pages) if pages.start <= offset => (true, (pages.end - offset) as usize),
                Some(pages) => (false, WRITE_BYTES.min((pages.start - offset) as usize)),
                None => (false, WRITE_BYTES),
            };
            let (part, rest) = bytes.split_at(most.min(bytes.len()));
            parts.push(Part { offset, bytes: part, is_mapped, ends: rest.is_empty().then_some(key) });
            if rest.is_empty() {
                return;
            }
            (offset, bytes) = (offset + part.len() as u64, rest);
        }
    }
}

impl Drop for Filling {
    fn drop(&mut self) {
        let Some((_, mut region)) = self.window.take() else { return };
        // One call, however many ranges were open, so that other processors are interrupted once. If it fails, the
        // mapping is dropped instead.
        if region.protect(0..region.len() as u64, Access::Read).is_ok() {
            self.filler.idle.lock().get_or_insert(region);
        }
    }
}

impl Part<'_> {
    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

/// How many of the first `parts` one system call can serve. Only a block's own padding may lie between two of them.
fn neighbours(parts: &[Part], granule_bytes: u64) -> usize {
    let joins = |[before, after]: &[Part; 2]| {
        after.is_mapped == before.is_mapped
            && after.offset == before.end().next_multiple_of(granule_bytes)
            && after.end() - parts[0].offset <= WRITE_BYTES as u64
    };
    1 + parts.array_windows().take_while(|pair| joins(pair)).count()
}
