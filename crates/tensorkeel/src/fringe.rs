//! Gives back the memory that bursts leave behind in a small heap.
//!
//! mimalloc fills its mapping from the start, on huge pages, and returns only those that are wholly free. So a node
//! keeps all that its largest burst has touched, and each larger one adds 2 MiB. Small pages throughout would cost a
//! twentieth of its processor time. Instead huge pages cover the *body*, which is about as much as is in lasting use,
//! and the *fringe* beyond it has small pages, which go back to the kernel when they are free.
//!
//! All of this is advice. If the kernel refuses it, a node is at worst a little slower or larger.

use std::ffi::c_int;
use std::ops::Range;
use std::time::Duration;
use std::{fs, io, ptr, thread};

use libmimalloc_sys as mi;
use rustix::time::{ClockId, clock_gettime};
use tensorkeel_node::live_bytes;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Once the body is this large, a huge page is little beside it, and mimalloc is left alone,
const SMALL_BODY_BYTES: usize = 32 << 20;
/// unless bursts have left so many times the body resident.
const MAX_BLOAT: usize = 2;
const MAX_BODY_BYTES: usize = FRINGE_END_BYTES / MAX_BLOAT;
/// Each thread takes pages of its own, so a node with drives spreads far beyond a small body.
const FRINGE_END_BYTES: usize = 1 << 30;
/// What even a small heap takes beyond its live bytes: the allocator's records, and a begun page in each size class.
const OVERHEAD_BYTES: usize = 1 << 20;
/// What is live at both ends of this is no burst.
const PERIOD: Duration = Duration::from_secs(5);
/// With less processor time than this there has been no burst, and tending would be much of an idle node's work.
const MIN_WORK: Duration = Duration::from_millis(20);
/// Linux 6.1 makes huge pages at once for this advice. Before that, `khugepaged` gets round to it.
const MADV_COLLAPSE: c_int = 25;

/// The start of the heap, which is kept on huge pages.
#[derive(Default)]
struct Body {
    bytes: usize,
    last_live_bytes: usize,
}

impl Body {
    /// Takes a reading of the heap, and gives the body's new size.
    fn follow(&mut self, live_bytes: usize) -> usize {
        let fit = |live_bytes: usize| (live_bytes + OVERHEAD_BYTES).next_multiple_of(HUGE_PAGE_BYTES);
        let lasting = live_bytes.min(self.last_live_bytes);
        self.last_live_bytes = live_bytes;
        // It shrinks late, or a heap that hovers at a boundary would have one page split and joined for ever.
        self.bytes = self.bytes.clamp(fit(lasting), fit(lasting + OVERHEAD_BYTES));
        self.bytes
    }
}

/// Starts the thread that tends the fringe. Call it while the heap is still small.
pub(crate) fn tend() -> io::Result<()> {
    // Without huge pages mimalloc returns small ones by itself, and a collapse would overrule the operator.
    let setting = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    let Some(setting) = setting.ok().filter(|setting| !setting.contains("[never]")) else { return Ok(()) };
    // SAFETY: it only returns a constant.
    let mapping = setting.as_ptr().addr() & !(unsafe { mi::mi_arena_min_alignment() } - 1);
    let work = move || {
        let (mut body, mut tended, mut has_fringe) = (Body::default(), (0, Duration::ZERO), false);
        let end_fringe = |edge| {
            advise(mapping..mapping + FRINGE_END_BYTES, libc::MADV_HUGEPAGE);
            make_huge(mapping..mapping + edge);
        };
        // Bursts that have bloated a heap will come again, so it is tended until it has outgrown them.
        let mut tended_up_to = SMALL_BODY_BYTES;
        while let edge @ ..MAX_BODY_BYTES = body.follow(live_bytes() as usize) {
            if edge >= tended_up_to {
                tended_up_to = tended_up_to.max(resident_bytes() / MAX_BLOAT);
            }
            let had_fringe = std::mem::replace(&mut has_fringe, edge < tended_up_to);
            if !has_fringe && had_fringe {
                end_fringe(edge);
            } else if has_fringe && (edge != tended.0 || processor_time() >= tended.1 + MIN_WORK) {
                advise(mapping + edge..mapping + FRINGE_END_BYTES, libc::MADV_NOHUGEPAGE);
                return_free_pages();
                // That has also split any huge page of the body in which something was free.
                make_huge(mapping..mapping + edge);
                tended = (edge, processor_time());
            }
            thread::sleep(PERIOD);
        }
        end_fringe(tended.0);
    };
    thread::Builder::new().name("fringe".into()).spawn(work).map(drop)
}

/// Without the arena and other mapped files.
fn resident_bytes() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1);
    kib.and_then(|kib| kib.parse::<usize>().ok()).unwrap_or(0) << 10
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn return_free_pages() {
    // SAFETY: any thread may set an option or purge. A purge by another thread meanwhile is merely as fine as this one.
    unsafe {
        let usual_kib = mi::mi_option_get(mi::mi_option_arena_purge_min_size);
        mi::mi_option_set(mi::mi_option_arena_purge_min_size, 1);
        mi::mi_arenas_purge();
        mi::mi_option_set(mi::mi_option_arena_purge_min_size, usual_kib);
    }
}

fn make_huge(addresses: Range<usize>) {
    advise(addresses.clone(), libc::MADV_HUGEPAGE);
    advise(addresses, MADV_COLLAPSE);
}

fn advise(addresses: Range<usize>, page_size: c_int) {
    // SAFETY: advice about the size of pages changes no contents and no rights, whatever lies there.
    unsafe { libc::madvise(ptr::without_provenance_mut(addresses.start), addresses.len(), page_size) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bodies_mib<const N: usize>(live_kib: [usize; N]) -> [usize; N] {
        let mut body = Body::default();
        live_kib.map(|kib| body.follow(kib << 10) >> 20)
    }

    #[test]
    fn the_body_follows_what_lasts_and_ignores_a_burst() {
        assert_eq!(bodies_mib([6000, 6000, 20_000, 6000, 500]), [2, 8, 8, 8, 4]);
    }

    #[test]
    fn a_heap_that_hovers_at_a_boundary_keeps_its_body() {
        assert_eq!(bodies_mib([5200, 5200, 5000, 5000, 5200, 5200]), [2, 8, 8, 8, 8, 8]);
    }

    #[test]
    fn a_freed_buffer_goes_back_although_its_huge_page_is_in_use() {
        let is_resident = |address: usize| {
            let (page, mut state) = (ptr::without_provenance_mut(address & !0xffff), 0);
            // SAFETY: one byte lies in one page, whose state is one byte.
            assert_eq!(unsafe { libc::mincore(page, 1, &raw mut state) }, 0);
            state & 1 == 1
        };
        let mut buffers: Vec<_> = (0..32).map(|_| vec![1u8; 256 << 10]).collect();
        // Other tests share the heap, and may take a buffer's place or be purging already.
        let went_back = (0..16).any(|index| {
            let middle = std::mem::take(&mut buffers[2 * index])[128 << 10..].as_ptr().addr();
            return_free_pages();
            !is_resident(middle)
        });
        assert!(went_back);
    }
}
