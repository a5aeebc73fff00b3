//! One heap for each process, at an address that depends only on its number. A kill frees it whole.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr;

use crate::cpu;

const BASE: usize = 0x2000_0000_0000;
const HEAP_BYTES: usize = 16 << 30;
const MAX_HEAPS: usize = 2048;
/// Four sizes for each power of two.
const CLASSES: usize = 4 * 35;

/// The start of a heap's own range.
pub(crate) struct Heap {
    used_bytes: usize,
    free: [*mut u8; CLASSES],
}

struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

impl Heap {
    /// The kernel's has number zero.
    pub(crate) fn create(number: usize) -> *mut Self {
        assert!(number < MAX_HEAPS, "a run may start {MAX_HEAPS} processes");
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
        let (start, access) = (BASE + number * HEAP_BYTES, libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the mapping replaces nothing, and zeros are an empty heap.
        unsafe {
            let heap = libc::mmap(start as _, HEAP_BYTES, access, flags, -1, 0).cast::<Self>();
            assert_eq!(heap as usize, start, "cannot map a heap");
            (*heap).used_bytes = size_of::<Self>();
            heap
        }
    }

    /// # Safety
    /// Nothing that lies in the heap may be used or freed again.
    pub(crate) unsafe fn destroy(heap: *mut Self) {
        // SAFETY: the caller's promise.
        unsafe { libc::munmap(heap.cast(), HEAP_BYTES) };
    }

    /// Also says whether the block was never used, and so is zeros.
    fn take(&mut self, layout: Layout) -> (*mut u8, bool) {
        let (class, bytes) = class_of(layout);
        let block = self.free[class];
        if !block.is_null() && (block as usize).is_multiple_of(layout.align()) {
            // SAFETY: a free block holds the address of the next.
            self.free[class] = unsafe { block.cast::<*mut u8>().read() };
            return (block, false);
        }
        let start = self.used_bytes.next_multiple_of(layout.align().max(16));
        if start + bytes > HEAP_BYTES {
            return (ptr::null_mut(), true);
        }
        self.used_bytes = start + bytes;
        ((ptr::from_mut(self) as usize + start) as *mut u8, true)
    }
}

fn class_of(layout: Layout) -> (usize, usize) {
    let last = layout.size().clamp(16, HEAP_BYTES) - 1;
    let shift = last.ilog2() - 2;
    (4 * shift as usize + (last >> shift) - 4, ((last >> shift) + 1) << shift)
}

fn heap_of(block: *mut u8) -> Option<*mut Heap> {
    let is_ours = (BASE..BASE + MAX_HEAPS * HEAP_BYTES).contains(&(block as usize));
    is_ours.then_some((block as usize / HEAP_BYTES * HEAP_BYTES) as *mut Heap)
}

// SAFETY: outside a run this is the system's allocator. A run has one real thread, and no fiber yields in here.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the current heap is alive, and the caller's promises are passed on.
        unsafe { cpu::heap().map_or_else(|| System.alloc(layout), |heap| (*heap).take(layout).0) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above, and the block has the layout's size.
        unsafe {
            let Some(heap) = cpu::heap() else { return System.alloc_zeroed(layout) };
            let (block, is_zeros) = (*heap).take(layout);
            if !is_zeros {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: a block goes back to the heap that it came from, and has room for an address.
        unsafe {
            let Some(heap) = heap_of(block) else { return System.dealloc(block, layout) };
            let first = &mut (*heap).free[class_of(layout).0];
            block.cast::<*mut u8>().write(std::mem::replace(first, block));
        }
    }
}
