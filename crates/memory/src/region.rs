//! Memory files and their mappings. Every raw pointer of the crate lives here.

use std::ffi::c_int;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::{io, slice};

use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::mm::{self, MapFlags, MprotectFlags, MremapFlags, ProtFlags};
use tensorkeel_core::engine::Piece;

/// The size of a huge page. A mapping can use them only if its address is a multiple of this.
pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A mapping of a memory file that cannot shrink, or of pieces of one. It is shared unless it was made privately.
#[derive(Debug)]
pub(crate) struct Region {
    start: NonNull<u8>,
    len: usize,
    /// The address range that was reserved in order to align `start`.
    reserved: NonNull<u8>,
}

/// What a mapping allows. The hardware enforces it.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Access {
    Read,
    Write,
}

// SAFETY: a mapping belongs to no thread, and all access to its bytes is `unsafe`.
unsafe impl Send for Region {}
// SAFETY: as above.
unsafe impl Sync for Region {}

impl Region {
    /// Creates a sparse file of a fixed size and maps it for writing. `others` binds all later mappings.
    pub(crate) fn create(name: &str, bytes: u64, others: Access) -> io::Result<(OwnedFd, Self)> {
        let file = fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, bytes)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        let region = Self::map(&file, Access::Write)?;
        let seals = match others {
            Access::Read => SealFlags::SEAL | SealFlags::FUTURE_WRITE,
            Access::Write => SealFlags::SEAL,
        };
        fs::fcntl_add_seals(&file, seals)?;
        Ok((file, region))
    }

    /// Maps all of `file`, starting on a huge page.
    pub(crate) fn map(file: impl AsFd, access: Access) -> io::Result<Self> {
        if !fs::fcntl_get_seals(&file)?.contains(SealFlags::SHRINK) {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the memory file could shrink"));
        }
        let len = usize::try_from(fs::fstat(&file)?.st_size).map_err(io::Error::other)?;
        let protection = match access {
            Access::Read => ProtFlags::READ,
            Access::Write => ProtFlags::READ | ProtFlags::WRITE,
        };
        let region = Self::reserve(len)?;
        // SAFETY: the file replaces only a part of the range that was just reserved.
        unsafe {
            mm::mmap(
                region.start.as_ptr().cast(),
                len,
                protection,
                MapFlags::SHARED | MapFlags::FIXED,
                file,
                0,
            )
        }?;
        // A core dump would hold every conversation, and take minutes in which the process seems paused.
        region.advise(0, len, Advice::LeaveOutOfDumps)?;
        Ok(region)
    }

    /// Changes what a range of whole pages allows.
    pub(crate) fn protect(&mut self, range: Range<u64>, access: Access) -> io::Result<()> {
        let piece = Piece { offset: range.start, len: range.end - range.start };
        let flags = match access {
            Access::Read => MprotectFlags::READ,
            Access::Write => MprotectFlags::READ | MprotectFlags::WRITE,
        };
        // SAFETY: the range is inside this mapping, of which no slice is borrowed.
        Ok(unsafe { mm::mprotect(self.check(piece)?.cast(), piece.len as usize, flags) }?)
    }

    /// Maps `pieces` once more, side by side and with the same access. All but the last must be whole pages.
    pub(crate) fn stitch(&self, pieces: &[Piece]) -> io::Result<Self> {
        let sources = pieces.iter().map(|&piece| self.check(piece)).collect::<io::Result<Vec<_>>>()?;
        let (region, mut offset) = (Self::reserve(pieces.iter().map(|piece| piece.len as usize).sum())?, 0);
        for (source, piece) in sources.into_iter().zip(pieces) {
            let (target, len) = (region.start.as_ptr().wrapping_add(offset), piece.len as usize);
            // SAFETY: with an old size of zero the source stays as it is, and the target is in the reserved range.
            unsafe { mm::mremap_fixed(source.cast(), 0, len, MremapFlags::MAYMOVE, target.cast()) }?;
            offset += len;
        }
        Ok(region)
    }

    /// Maps `pieces` of `file` side by side, copy-on-write. Each starts on a page, and all but the last end on one.
    pub(crate) fn map_privately(file: impl AsFd, pieces: &[Piece]) -> io::Result<Self> {
        let (region, mut offset) = (Self::reserve(pieces.iter().map(|piece| piece.len as usize).sum())?, 0);
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED;
        for piece in pieces {
            let (target, len) = (region.start.as_ptr().wrapping_add(offset).cast(), piece.len as usize);
            // SAFETY: the file replaces only a part of the range that was just reserved.
            unsafe { mm::mmap(target, len, ProtFlags::READ | ProtFlags::WRITE, flags, &file, piece.offset) }?;
            offset += len;
        }
        region.advise(0, region.len, Advice::LeaveOutOfDumps)?;
        Ok(region)
    }

    /// Puts anonymous memory in the place of a private mapping, with only the bytes of `kept`.
    ///
    /// To write to each page would copy it too, but the mapping would keep all of a dead node's file in memory.
    pub(crate) fn replace_by_copy(&mut self, kept: &[Piece]) -> io::Result<()> {
        let sources = kept.iter().map(|&piece| self.check(piece)).collect::<io::Result<Vec<_>>>()?;
        let (len, flags) = (self.len, MapFlags::PRIVATE | MapFlags::NORESERVE);
        if len == 0 {
            return Ok(());
        }
        // SAFETY: each piece lies within both mappings, which are equally long. No slice of this one is borrowed.
        unsafe {
            let copy = mm::mmap_anonymous(ptr::null_mut(), len, ProtFlags::READ | ProtFlags::WRITE, flags)?;
            for (source, piece) in sources.into_iter().zip(kept) {
                source
                    .copy_to_nonoverlapping(copy.cast::<u8>().add(piece.offset as usize), piece.len as usize);
            }
            if let Err(error) =
                mm::mremap_fixed(copy, len, len, MremapFlags::MAYMOVE, self.start.as_ptr().cast())
            {
                mm::munmap(copy, len)?;
                return Err(error.into());
            }
        }
        Ok(())
    }

    /// Where `piece` starts, unless it reaches beyond the file.
    pub(crate) fn check(&self, piece: Piece) -> io::Result<*mut u8> {
        let start = usize::try_from(piece.len).ok().and_then(|len| self.locate(piece.offset, len));
        start.ok_or_else(|| io::Error::other(format!("{piece:?} exceeds the arena")))
    }

    /// Addresses that start on a huge page, and that the caller must map something to.
    fn reserve(len: usize) -> io::Result<Self> {
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel picks an unused range, which has a huge page to spare for the alignment.
        unsafe {
            let reserved =
                mm::mmap_anonymous(ptr::null_mut(), len + HUGE_PAGE_BYTES, ProtFlags::empty(), flags)?;
            let reserved = NonNull::new(reserved.cast::<u8>()).expect("nothing is mapped at zero");
            Ok(Self { start: reserved.add(reserved.align_offset(HUGE_PAGE_BYTES)), len, reserved })
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn addresses(&self) -> Range<usize> {
        let start = self.start.as_ptr().expose_provenance();
        start..start + self.len
    }

    /// The bytes of a range, or `None` if it reaches beyond the file.
    ///
    /// # Safety
    /// Nobody, in any process, may write the range while the result is used.
    #[inline]
    pub(crate) unsafe fn bytes(&self, offset: u64, len: usize) -> Option<&[u8]> {
        // SAFETY: the range is mapped for as long as `self` lives, and the caller excludes writers.
        self.locate(offset, len).map(|start| unsafe { slice::from_raw_parts(start, len) })
    }

    /// The bytes of a range, or `None` if it reaches beyond the file.
    ///
    /// # Safety
    /// The mapping must be writable, and nobody else may touch the range while the result is used.
    #[expect(clippy::mut_from_ref, reason = "ranges are owned separately, by whoever allocated them")]
    pub(crate) unsafe fn bytes_mut(&self, offset: u64, len: usize) -> Option<&mut [u8]> {
        // SAFETY: the range is mapped for as long as `self` lives, and the caller owns it.
        self.locate(offset, len).map(|start| unsafe { slice::from_raw_parts_mut(start, len) })
    }

    /// Changes how a range that starts on a page is backed, and never what it contains.
    pub(crate) fn advise(&self, offset: usize, len: usize, advice: Advice) -> io::Result<()> {
        let start = self.locate(offset as u64, len).expect("the range is inside the file");
        // SAFETY: the range is ours, and no `Advice` alters contents.
        match unsafe { libc::madvise(start.cast(), len, advice as c_int) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[inline]
    fn locate(&self, offset: u64, len: usize) -> Option<*mut u8> {
        let offset = usize::try_from(offset).ok()?;
        (offset.checked_add(len)? <= self.len).then(|| self.start.as_ptr().wrapping_add(offset))
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        // SAFETY: this is the range that was reserved, and every slice of it borrowed `self`.
        let unmapped = unsafe { mm::munmap(self.reserved.as_ptr().cast(), self.len + HUGE_PAGE_BYTES) };
        unmapped.expect("the range was mapped");
    }
}

/// Kinds of `madvise`. Kernels that are too old for one answer `EINVAL`.
#[derive(Debug, Clone, Copy)]
#[repr(i32)]
pub(crate) enum Advice {
    /// Allocates missing pages and maps them. Writing to a shared memory file then faults no more than reading.
    Populate = libc::MADV_POPULATE_READ,
    /// Replaces small pages by huge ones, whatever the system's policy. Not every C library names it.
    Collapse = 25,
    /// Keeps the range out of core dumps.
    LeaveOutOfDumps = libc::MADV_DONTDUMP,
    /// Leaves the range unmapped in a forked child.
    LeaveOutOfChildren = libc::MADV_DONTFORK,
}
