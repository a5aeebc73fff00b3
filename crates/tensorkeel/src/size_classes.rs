//! Keeps a node's lists in a few of the allocator's size classes.
//!
//! mimalloc has four classes for each doubling, and a page serves only one. A session's list of runs is copied at its
//! exact length and doubles from there, so over hours the lists spread into every class. Each class keeps the pages of
//! its own fullest moment, and resident memory creeps although the heap does not. Powers of two leave a quarter as many
//! classes, each with enough lists to stay evenly full.

use std::alloc::{GlobalAlloc, Layout};
use std::ops::RangeInclusive;

/// What is smaller is numerous and mostly of fixed size. What is larger gets memory of its own, and no class.
const ROUNDED_BYTES: RangeInclusive<usize> = 512..=128 << 10;

/// An allocator that asks another for powers of two, where sizes are those of lists.
pub(crate) struct FewSizeClasses<A>(pub(crate) A);

// SAFETY: a block is at least as large as was asked, and the inner allocator sees one layout for it throughout.
unsafe impl<A: GlobalAlloc> GlobalAlloc for FewSizeClasses<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises hold for the rounded layout too.
        unsafe { self.0.alloc(widened(layout)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { self.0.alloc_zeroed(widened(layout)) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe { self.0.realloc(pointer, widened(layout), rounded(new_size)) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { self.0.dealloc(pointer, widened(layout)) }
    }
}

fn widened(layout: Layout) -> Layout {
    // SAFETY: the alignment is a layout's, and a size that has changed is at most 128 KiB.
    unsafe { Layout::from_size_align_unchecked(rounded(layout.size()), layout.align()) }
}

fn rounded(size: usize) -> usize {
    if ROUNDED_BYTES.contains(&size) { size.next_power_of_two() } else { size }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn lists_of_every_length_share_nine_classes() {
        let class_of_list = |runs| {
            let list = Vec::<[u8; 24]>::with_capacity(runs);
            // SAFETY: mimalloc is this program's allocator, and the list is alive.
            let bytes = unsafe { mimalloc::usable_size(list.as_ptr().cast()) };
            assert!(bytes >= 24 * runs);
            bytes
        };
        assert_eq!((21..5000).map(class_of_list).collect::<BTreeSet<_>>().len(), 9);
    }
}
