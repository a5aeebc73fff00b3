//! The ways in which an engine could write its reservation, side by side for `examples/writers.rs`.
#![allow(missing_docs, reason = "an experiment")]

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use rustix::mm::{MprotectFlags, mprotect};
use tensorkeel_core::{Namespace, Version, VersionHasher};

use crate::prefault::populate;
use crate::region::{Access, Advice, Region};
use crate::streaming::snapshot_and_hash;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Way {
    /// The roofline: a standing writable mapping, and no hash.
    Copy,
    /// A standing writable mapping.
    Standing,
    /// A standing mapping, whose whole units of this size are made writable for a copy. The rest is written.
    Protect(u64),
    /// The same with a new mapping for each reservation.
    Map(u64),
    /// `pwrite` from a snapshot of this size, which is what is hashed.
    Write(usize),
    /// The same, and the place is fetched into the cache in steps of this size while the snapshot is taken.
    Warm(usize, usize),
    /// `pwrite` from the source, and a hash of the read-only mapping.
    WriteThenHash,
}

#[derive(Debug)]
pub struct Trial {
    way: Way,
    file: File,
    standing: Region,
}

#[derive(Debug)]
pub struct Opened<'a> {
    trial: &'a Trial,
    fresh: Option<Region>,
    open: Range<u64>,
}

impl Trial {
    pub fn new(arena: impl AsFd, way: Way) -> Self {
        let access = if matches!(way, Way::Copy | Way::Standing) { Access::Write } else { Access::Read };
        let standing = Region::map(&arena, access).unwrap();
        populate(&standing, 0, standing.len()).unwrap();
        Self { way, file: arena.as_fd().try_clone_to_owned().unwrap().into(), standing }
    }

    pub fn open(&self, run: Range<u64>) -> Opened<'_> {
        let open = match self.way {
            Way::Copy | Way::Standing => run,
            Way::Protect(unit) | Way::Map(unit) => run.start.next_multiple_of(unit)..run.end / unit * unit,
            Way::Write(_) | Way::Warm(..) | Way::WriteThenHash => 0..0,
        };
        let mut opened = Opened { trial: self, fresh: None, open };
        if opened.open.is_empty() {
            opened.open = 0..0;
        } else if let Way::Protect(_) | Way::Map(_) = self.way {
            if let Way::Map(_) = self.way {
                let fresh = Region::map(&self.file, Access::Read).unwrap();
                fresh.advise(0, fresh.len(), Advice::LeaveOutOfChildren).unwrap();
                opened.fresh = Some(fresh);
            }
            opened.protect(MprotectFlags::READ | MprotectFlags::WRITE);
        }
        opened
    }
}

impl Opened<'_> {
    fn region(&self) -> &Region {
        self.fresh.as_ref().unwrap_or(&self.trial.standing)
    }

    fn protect(&self, flags: MprotectFlags) {
        let start = self.region().addresses().start + self.open.start as usize;
        // SAFETY: the range is inside the mapping, and nobody else uses it.
        unsafe { mprotect(start as *mut _, (self.open.end - self.open.start) as usize, flags) }.unwrap();
    }

    /// Writes `source` at `offset`, as blocks of `len`.
    pub fn fill(&self, mut offset: u64, source: &[u8], len: usize, namespace: &Namespace) -> Vec<Version> {
        let Trial { way, file, standing } = self.trial;
        let clip = |at: u64, within: Range<u64>| at.clamp(within.start, within.end);
        let all = offset..offset + source.len() as u64;
        if let Some(fresh) = &self.fresh {
            let [start, end] = [self.open.start, self.open.end].map(|at| clip(at, all.clone()) as usize);
            populate(fresh, start & !4095, end - (start & !4095)).unwrap();
        }
        if *way == Way::WriteThenHash {
            let step = (256usize << 10).next_multiple_of(len.min(256 << 10));
            let (mut hasher, mut versions, mut hashed) = (VersionHasher::default(), Vec::new(), 0);
            for piece in source.chunks(step) {
                file.write_all_at(piece, offset).unwrap();
                // SAFETY: it has just been written, and is ours.
                for part in unsafe { standing.bytes(offset, piece.len()) }.unwrap().chunks(len) {
                    hasher.update(part);
                    hashed += part.len();
                    if hashed % len == 0 {
                        versions.push(std::mem::take(&mut hasher).finish(namespace, b"key"));
                    }
                }
                offset += piece.len() as u64;
            }
            return versions;
        }
        let (most, step) = match *way {
            Way::Write(most) => (most, most),
            Way::Warm(most, step) => (most, step),
            _ => (128 << 10, 1 << 10),
        };
        let (mut snapshot, mut snapshot_at) = (Vec::with_capacity(most), 0);
        let mut write = |mut at: u64, bytes: &[u8], hasher: &mut VersionHasher| {
            for piece in bytes.chunks(step) {
                if snapshot.len() + piece.len() > most || snapshot_at + snapshot.len() as u64 != at {
                    file.write_all_at(&snapshot, snapshot_at).unwrap();
                    snapshot.clear();
                    snapshot_at = at;
                }
                if step < most {
                    let start = standing.addresses().start + at as usize;
                    for line in (start..start + piece.len()).step_by(64) {
                        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
                        // SAFETY: a prefetch changes nothing.
                        unsafe { _mm_prefetch::<_MM_HINT_T1>(line as *const i8) };
                    }
                }
                snapshot.extend_from_slice(piece);
                hasher.update(&snapshot[snapshot.len() - piece.len()..]);
                at += piece.len() as u64;
            }
        };
        let versions = Vec::from_iter(source.chunks(len).map(|block| {
            let (place, mut hasher) = (offset..offset + block.len() as u64, VersionHasher::default());
            let [start, end] =
                [self.open.start, self.open.end].map(|at| (clip(at, place.clone()) - offset) as usize);
            write(offset, &block[..start], &mut hasher);
            // SAFETY: that part is writable, and ours.
            let to = unsafe { self.region().bytes_mut(offset + start as u64, end - start) }.unwrap();
            match way {
                Way::Copy => to.copy_from_slice(&block[start..end]),
                _ => snapshot_and_hash(to, &block[start..end], &mut hasher),
            }
            write(offset + end as u64, &block[end..], &mut hasher);
            offset = place.end;
            hasher.finish(namespace, b"key")
        }));
        file.write_all_at(&snapshot, snapshot_at).unwrap();
        versions
    }
}

impl Drop for Opened<'_> {
    fn drop(&mut self) {
        if matches!(self.trial.way, Way::Protect(_)) && !self.open.is_empty() {
            self.protect(MprotectFlags::READ);
        }
    }
}
