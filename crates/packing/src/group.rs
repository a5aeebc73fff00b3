//! Splits sixteen rows of numbers into what is kept as it is and what can be coded.
//!
//! A number is a sign, eight bits of exponent and seven of mantissa. Once the window's base is subtracted, the top
//! four bits of the exponent, its *gap*, are zeros unless it is an exception. The next three say in which *pair* of
//! exponents it lies. The sign and the low byte are as good as random, and are kept.
//!
//! Signs and pairs become *planes*, with one bit for each number. Each column is handled alone, with no shuffle, so
//! compilers make vector code of it for any processor.

use std::array::from_fn;

pub(crate) const COLUMNS: usize = 16;
pub(crate) const ROWS: usize = 16;
pub(crate) const NUMBERS: usize = ROWS * COLUMNS;
pub(crate) const RAW_BYTES: usize = 2 * NUMBERS;
pub(crate) const PLANE_BYTES: usize = NUMBERS / 8;
pub(crate) const KEPT_BYTES: usize = NUMBERS + PLANE_BYTES;
pub(crate) const GAP: u16 = 0x7800;

pub(crate) type Raw = [u8; RAW_BYTES];
/// The low bytes, and then the plane of signs.
pub(crate) type Kept = [u8; KEPT_BYTES];
/// The three planes of the pairs, the lowest first.
pub(crate) type Pairs = [u8; 3 * PLANE_BYTES];

/// Returns, for each column, whether it has an exception.
#[inline(always)]
pub(crate) fn split(raw: &Raw, base: u16, kept: &mut Kept, pairs: &mut Pairs) -> [u16; COLUMNS] {
    let mut gaps = [0; COLUMNS];
    for (column, gaps) in gaps.iter_mut().enumerate() {
        let mut nibbles = [0; 4];
        for (four, nibbles) in nibbles.iter_mut().enumerate() {
            let [a, b, c, d] =
                from_fn(|row| get(raw, (4 * four + row) * COLUMNS + column).wrapping_sub(base));
            *gaps |= (a | b | c | d) & GAP;
            set(kept, 2 * four * COLUMNS + column, a & 0xff | b << 8);
            set(kept, (2 * four + 1) * COLUMNS + column, c & 0xff | d << 8);
            let (first, second) = (a >> 8 | b & 0xff00, c >> 8 | d & 0xff00);
            *nibbles = first & 0x8787 | second << 4 & 0x7070 | second >> 4 & 0x0808;
        }
        let [low, middle, high, signs] = transpose(nibbles);
        set(pairs, column, low);
        set(pairs, COLUMNS + column, middle);
        set(pairs, 2 * COLUMNS + column, high);
        set(kept, NUMBERS / 2 + column, signs);
    }
    gaps
}

/// Exceptions come out without what was in their gaps.
#[inline(always)]
pub(crate) fn join(kept: &Kept, pairs: &Pairs, base: u16, raw: &mut Raw) {
    for column in 0..COLUMNS {
        let [low, middle, high] = from_fn(|plane| get(pairs, plane * COLUMNS + column));
        let nibbles = transpose([low, middle, high, get(kept, NUMBERS / 2 + column)]);
        for (four, nibbles) in nibbles.into_iter().enumerate() {
            let highs = [nibbles & 0x8787, nibbles >> 4 & 0x0707 | nibbles << 4 & 0x8080];
            for (two, high) in highs.into_iter().enumerate() {
                let (row, low) = (4 * four + 2 * two, get(kept, (2 * four + two) * COLUMNS + column));
                set(raw, row * COLUMNS + column, (low & 0xff | high << 8).wrapping_add(base));
                set(raw, (row + 1) * COLUMNS + column, (low >> 8 | high & 0xff00).wrapping_add(base));
            }
        }
    }
}

/// Bit `i` of each nibble of word `j` becomes bit `j` of that nibble of word `i`.
#[inline(always)]
fn transpose([a, b, c, d]: [u16; 4]) -> [u16; 4] {
    let swap = |one: u16, other: u16, shift: u32, mask: u16| {
        let difference = (one >> shift ^ other) & mask;
        (one ^ difference << shift, other ^ difference)
    };
    let ((a, b), (c, d)) = (swap(a, b, 1, 0x5555), swap(c, d, 1, 0x5555));
    let ((a, c), (b, d)) = (swap(a, c, 2, 0x3333), swap(b, d, 2, 0x3333));
    [a, b, c, d]
}

#[inline(always)]
pub(crate) fn get(bytes: &[u8], at: usize) -> u16 {
    u16::from_le_bytes(bytes.as_chunks().0[at])
}

#[inline(always)]
pub(crate) fn set(bytes: &mut [u8], at: usize, number: u16) {
    bytes.as_chunks_mut().0[at] = number.to_le_bytes();
}
