//! The memory that a system call's arguments point to.
//!
//! Each function here is sound because the caller of a system call promises what it points to, as for the real kernel.

use std::ffi::CStr;
use std::slice;

/// An address among a call's arguments.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Address(pub(crate) u64);

impl Address {
    pub(crate) fn is_null(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn read<T: Copy>(self) -> T {
        // SAFETY: see the module's comment.
        unsafe { (self.0 as *const T).read_unaligned() }
    }

    pub(crate) fn write<T>(self, value: T) {
        if !self.is_null() {
            // SAFETY: see the module's comment.
            unsafe { (self.0 as *mut T).write_unaligned(value) }
        }
    }

    pub(crate) fn slice<'a, T>(self, len: u64) -> &'a mut [T] {
        // SAFETY: see the module's comment.
        if len == 0 { &mut [] } else { unsafe { slice::from_raw_parts_mut(self.0 as *mut T, len as usize) } }
    }

    pub(crate) fn text<'a>(self) -> &'a CStr {
        // SAFETY: see the module's comment.
        unsafe { CStr::from_ptr(self.0 as *const _) }
    }

    /// The buffers of `count` I/O vectors.
    pub(crate) fn buffers<'a>(self, count: u64) -> Vec<&'a mut [u8]> {
        self.slice::<[u64; 2]>(count).iter().map(|&[start, len]| Self(start).slice(len)).collect()
    }

    /// A `timespec` in nanoseconds, if there is one.
    pub(crate) fn nanos(self) -> Option<u64> {
        let nanos = |[seconds, nanos]: [u64; 2]| seconds.saturating_mul(1_000_000_000).saturating_add(nanos);
        (!self.is_null()).then(|| nanos(self.read()))
    }

    /// Fills a buffer whose length is at `len`, as `getsockopt` does.
    pub(crate) fn answer<T>(self, len: Self, value: &T) {
        if !self.is_null() {
            let bytes = size_of::<T>().min(len.read::<u32>() as usize);
            // SAFETY: see the module's comment.
            unsafe { (self.0 as *mut u8).copy_from(std::ptr::from_ref(value).cast(), bytes) };
            len.write(bytes as u32);
        }
    }
}

/// One of the C library's structures, which hold only numbers.
pub(crate) fn zeroed<T: Copy>() -> T {
    // SAFETY: it is called for no other types.
    unsafe { std::mem::zeroed() }
}
