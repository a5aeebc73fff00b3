//! Maps the program's own code with huge pages, where the kernel can.
//!
//! A node sleeps between messages, and wakes to find its address translations gone. One small turn then runs
//! through hundreds of ordinary pages of code, and pays a walk of the page tables for each.
//!
//! The pages are the file's, so all the nodes on a machine still share them.

use std::ops::Range;
use std::time::Duration;
use std::{fs, io, thread};

/// Not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;
/// It fails for a moment while the file is being written back, or while another process does the same.
const ATTEMPTS: usize = 4;
const PAUSE: Duration = Duration::from_millis(20);

/// Takes up to a tenth of a second the first time that a file is run. A failure costs only speed.
pub(crate) fn use_huge_pages() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let Some(code) = mapping_of(use_huge_pages as fn() as usize, &maps) else { return };
    for _ in 0..ATTEMPTS {
        // SAFETY: this advice changes how memory is backed, and never what it contains.
        let failed = unsafe { libc::madvise(code.start as *mut _, code.len(), MADV_COLLAPSE) } != 0;
        if !failed || io::Error::last_os_error().kind() != io::ErrorKind::WouldBlock {
            return;
        }
        thread::sleep(PAUSE);
    }
}

fn mapping_of(address: usize, maps: &str) -> Option<Range<usize>> {
    let range = |line: &str| {
        let mut bounds = line.split(['-', ' ']).map(|hex| usize::from_str_radix(hex, 16).ok());
        Some(bounds.next()??..bounds.next()??)
    };
    maps.lines().filter_map(range).find(|range| range.contains(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mapping_around_an_address_is_found() {
        let maps = "1000-3000 r--p 00000000 fe:00 7 /bin/a-b\n3000-a000 r-xp 00002000 fe:00 7 /bin/a-b\n";
        assert_eq!(mapping_of(0x3000, maps), Some(0x3000..0xa000));
        assert_eq!(mapping_of(0xa000, maps), None);
    }
}
