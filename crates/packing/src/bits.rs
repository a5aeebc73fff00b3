//! Gathering the bits that a mask selects, and scattering them again, for processors that have no instruction for it.

use std::sync::LazyLock;

/// By a byte of the mask, and then by one of the word.
type Table = Box<[[u8; 256]; 256]>;

static DEPOSITED: LazyLock<Table> = LazyLock::new(|| {
    table(|mask, byte| selected(mask).fold(0, |out, (from, to)| out | (byte >> from & 1) << to))
});
static EXTRACTED: LazyLock<Table> = LazyLock::new(|| {
    table(|mask, byte| selected(mask).fold(0, |out, (to, from)| out | (byte >> from & 1) << to))
});

/// A function of a word and a mask that gives the selected bits, side by side at the low end.
pub(crate) fn extractor() -> impl Fn(u64, u64) -> u64 + Copy {
    let table = &**EXTRACTED;
    move |word, mask| {
        let (bytes, masks, starts) = (word.to_le_bytes(), mask.to_le_bytes(), starts(mask));
        let part = |at: usize| u64::from(table[usize::from(masks[at])][usize::from(bytes[at])]);
        (0..8).fold(0, |out, at| out | part(at) << starts[at])
    }
}

/// One that gives the word's low bits, at the selected places.
pub(crate) fn depositor() -> impl Fn(u64, u64) -> u64 + Copy {
    let table = &**DEPOSITED;
    move |word, mask| {
        let (masks, starts) = (mask.to_le_bytes(), starts(mask));
        let part = |at: usize| u64::from(table[usize::from(masks[at])][(word >> starts[at]) as usize & 0xff]);
        (0..8).fold(0, |out, at| out | part(at) << (8 * at))
    }
}

/// For each byte of the mask, how many bits are set below it.
#[inline(always)]
fn starts(mask: u64) -> [u8; 8] {
    let twos = mask - (mask >> 1 & 0x5555_5555_5555_5555);
    let fours = (twos & 0x3333_3333_3333_3333) + (twos >> 2 & 0x3333_3333_3333_3333);
    let eights = (fours + (fours >> 4)) & 0x0f0f_0f0f_0f0f_0f0f;
    eights.wrapping_mul(0x0101_0101_0101_0100).to_le_bytes()
}

/// The rank and the position of each bit that is set.
fn selected(mask: u8) -> impl Iterator<Item = (usize, usize)> {
    (0..8).filter(move |position| mask >> position & 1 != 0).enumerate()
}

fn table(entry: impl Fn(u8, u8) -> u8) -> Table {
    Box::new(std::array::from_fn(|mask| std::array::from_fn(|byte| entry(mask as u8, byte as u8))))
}
