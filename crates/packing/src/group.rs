//! Four rows of numbers in the space of three.
//!
//! A number is a sign, eight bits of exponent and seven of mantissa. Once the window's base is subtracted, the top
//! four bits of the exponent are zeros, unless it is an exception. The fourth row's twelve bits go into those *gaps*
//! of the other three. Each column is coded alone, with no shuffle, so compilers make vector code of it for any processor.

use std::array::from_fn;

pub(crate) const COLUMNS: usize = 16;
pub(crate) const NUMBERS: usize = 4 * COLUMNS;
pub(crate) const RAW_BYTES: usize = 2 * NUMBERS;
pub(crate) const PACKED_BYTES: usize = RAW_BYTES / 4 * 3;
pub(crate) const GAP: u16 = 0x7800;

pub(crate) type Raw = [u8; RAW_BYTES];
pub(crate) type Packed = [u8; PACKED_BYTES];

/// Returns whether any of the numbers is an exception.
#[inline(always)]
pub(crate) fn pack(raw: &Raw, base: u16, packed: &mut Packed) -> bool {
    let mut all = 0;
    for column in 0..COLUMNS {
        let [a, b, c, d] = from_fn(|row| get(raw, row * COLUMNS + column).wrapping_sub(base));
        all |= a | b | c | d;
        set(packed, column, a & !GAP | d << 11 & GAP);
        set(packed, COLUMNS + column, b & !GAP | d << 7 & GAP);
        set(packed, 2 * COLUMNS + column, c & !GAP | d << 3 & 0x3800 | d >> 1 & 0x4000);
    }
    all & GAP != 0
}

/// Exceptions come out without what was in their gaps.
#[inline(always)]
pub(crate) fn unpack(packed: &Packed, base: u16, raw: &mut Raw) {
    for column in 0..COLUMNS {
        let [a, b, c] = from_fn(|row| get(packed, row * COLUMNS + column));
        let d = (a & GAP) >> 11 | (b & GAP) >> 7 | (c & 0x3800) >> 3 | (c & 0x4000) << 1;
        for (row, number) in [a & !GAP, b & !GAP, c & !GAP, d].into_iter().enumerate() {
            set(raw, row * COLUMNS + column, number.wrapping_add(base));
        }
    }
}

/// A bit for each number that is an exception.
#[inline(always)]
pub(crate) fn exceptions(raw: &Raw, base: u16) -> u64 {
    let flags: [u8; NUMBERS] = from_fn(|at| u8::from(get(raw, at).wrapping_sub(base) & GAP != 0));
    // The product gathers the lowest bits of eight bytes in its top byte.
    let gather = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    flags.as_chunks().0.iter().rev().fold(0, |bits, eight| bits << 8 | gather(eight))
}

#[inline(always)]
pub(crate) fn get(bytes: &[u8], at: usize) -> u16 {
    u16::from_le_bytes(bytes.as_chunks().0[at])
}

#[inline(always)]
pub(crate) fn set(bytes: &mut [u8], at: usize, number: u16) {
    bytes.as_chunks_mut().0[at] = number.to_le_bytes();
}
