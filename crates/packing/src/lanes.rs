//! The steps of the code for fp8 that compilers do not vectorise. Each works on a row of 64 bytes.

pub(crate) const ROW_BYTES: usize = 64;

pub(crate) type Row = [u8; ROW_BYTES];

/// A processor's way to take those steps. The defaults suit any processor.
pub(crate) trait Lanes: Copy {
    /// The table's entry for each byte, which must be below 16.
    #[inline(always)]
    fn look_up(self, table: &[u8; 16], row: &Row) -> Row {
        row.map(|nibble| table[usize::from(nibble & 0xf)])
    }

    /// A bit for each byte that is above `limit`. All must be below 128.
    #[inline(always)]
    fn above(self, row: &Row, limit: u8) -> u64 {
        const ONES: u64 = u64::MAX / 0xff;
        u64::from_le_bytes(std::array::from_fn(|at| {
            let sums = u64::from_le_bytes(row.as_chunks().0[at]) + ONES * u64::from(127 - limit);
            ((sums >> 7 & ONES).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
        }))
    }

    /// Each byte plus its bit of `bits`.
    #[inline(always)]
    fn add_bits(self, row: &Row, bits: u64) -> Row {
        let bits = bits.to_le_bytes();
        std::array::from_fn(|at| row[at] + u8::from(bits[at / 8] & 1 << (at % 8) != 0))
    }

    /// Puts the bytes that `mask` selects at the start of `out`. The rest of that may become anything.
    #[inline(always)]
    fn compress(self, row: &Row, mask: u64, out: &mut Row) {
        out.iter_mut().zip(ones(mask)).for_each(|(byte, at)| *byte = row[at]);
    }

    /// The first bytes of `row` at the places that `mask` selects, and `other` at the rest.
    #[inline(always)]
    fn expand(self, row: &Row, mask: u64, other: u8, out: &mut Row) {
        out.fill(other);
        row.iter().zip(ones(mask)).for_each(|(byte, at)| out[at] = *byte);
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Portable;

impl Lanes for Portable {}

/// The positions of the bits that are set, the lowest first.
#[inline(always)]
pub(crate) fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}
