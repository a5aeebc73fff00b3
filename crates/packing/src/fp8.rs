//! The body of a frame of fp8 numbers, which take under seven bits each.
//!
//! The four bits below the sign are e4m3's exponent, or a pair of e5m2's. A frame *ranks* their sixteen values, the
//! commonest first. A number keeps its sign and its low three bits. Its rank gets a Rice code: the lowest bit as it is,
//! and the rest in unary.
//!
//! The body has the exponents in the order of their ranks, the bytes that make up no whole unit, the kept nibbles, the
//! ranks' lowest bits, and then the *levels*. A level has one bit for each number that reaches it, which says whether
//! that goes on to the next.

use std::array::from_fn;

use crate::FRAME_BYTES;
use crate::frame::prefetch;
use crate::lanes::{Lanes, ROW_BYTES, Row};

/// Two rows, whose kept nibbles make one.
const UNIT_BYTES: usize = 2 * ROW_BYTES;
const LEVELS: u8 = 7;
const SAMPLED_ROWS: usize = 16;
/// Noise has a mean rank of about seven, and fp16 of four. Above this one the code saves less than a sixteenth.
const MAX_MEAN_RANK_IN_HALVES: usize = 7;

/// The ranks of the numbers that have reached a level, with room to touch a row at their end.
#[repr(align(64))]
struct Ranks([u8; FRAME_BYTES + ROW_BYTES]);

/// Room for two levels' ranks, and for the bits of all. It serves one frame after another without being cleared.
pub(crate) struct Scratch {
    ranks: [Ranks; 2],
    bits: [u8; FRAME_BYTES + 8],
}

impl Scratch {
    #[inline(always)]
    pub(crate) fn new() -> Self {
        Self { ranks: [Ranks([0; _]), Ranks([0; _])], bits: [0; _] }
    }
}

/// The rank of each exponent, if a sample of the frame suits the code.
#[inline(always)]
pub(crate) fn ranking(frame: &[u8], lanes: impl Lanes) -> Option<[u8; 16]> {
    let rows = frame.as_chunks::<ROW_BYTES>().0;
    if rows.len() < SAMPLED_ROWS {
        return None;
    }
    let mut sample = [[0; ROW_BYTES]; SAMPLED_ROWS];
    for (at, exponents) in sample.iter_mut().enumerate() {
        // Not at even steps, which could all fall on one head of a cache.
        let row = &rows[rows.len() * (SAMPLED_ROWS * at + 7 * at % SAMPLED_ROWS) / SAMPLED_ROWS.pow(2)];
        exponents.iter_mut().zip(row).for_each(|(exponent, number)| *exponent = number >> 3 & 0xf);
    }
    let (mut keys, mut left) = ([0; 16], (SAMPLED_ROWS * ROW_BYTES) as u16);
    for (exponent, key) in (0..).zip(&mut keys) {
        let mut above = 0;
        for row in &sample {
            above += lanes.above(row, exponent).count_ones() as u16;
        }
        (*key, left) = ((left - above) << 4 | u16::from(exponent), above);
    }
    let (mut ranks, mut sum) = ([0; 16], 0);
    for (rank, key) in ranks.iter_mut().zip(keys) {
        *rank = keys.iter().map(|other| u8::from(*other > key)).sum();
        sum += usize::from(*rank) * usize::from(key >> 4);
    }
    (2 * sum <= MAX_MEAN_RANK_IN_HALVES * SAMPLED_ROWS * ROW_BYTES).then_some(ranks)
}

/// Appends the body.
#[inline(always)]
pub(crate) fn pack(
    frame: &[u8],
    ranking: &[u8; 16],
    lanes: impl Lanes,
    Scratch { ranks: [Ranks(one), Ranks(other)], bits }: &mut Scratch,
    packed: &mut Vec<u8>,
) {
    let ((units, rest), mut ranks, mut deeper) = (frame.as_chunks::<UNIT_BYTES>(), one, other);
    let order = (0..).zip(ranking).fold(0_u64, |order, (exponent, rank)| order | exponent << (4 * rank));
    packed.extend(order.to_le_bytes());
    packed.extend_from_slice(rest);

    let places = deeper.as_chunks_mut::<ROW_BYTES>().0.iter_mut().zip(ranks.as_chunks_mut::<UNIT_BYTES>().0);
    for (unit, (kept, exponents)) in units.iter().zip(places) {
        prefetch(unit);
        for at in 0..ROW_BYTES {
            let (first, second) = (unit[at], unit[ROW_BYTES + at]);
            kept[at] = first & 0x87 | second << 3 & 0x38 | second >> 1 & 0x40;
            (exponents[at], exponents[ROW_BYTES + at]) = (first >> 3 & 0xf, second >> 3 & 0xf);
        }
    }
    let mut count = units.len() * UNIT_BYTES;
    packed.extend_from_slice(&deeper[..count / 2]);

    let lowest_bits = ranking.map(|rank| rank & 1);
    for (row, word) in ranks[..count].as_chunks_mut().0.iter_mut().zip(bits.as_chunks_mut().0) {
        *word = lanes.above(&lanes.look_up(&lowest_bits, row), 0).to_le_bytes();
        *row = lanes.look_up(ranking, row);
    }
    let mut end = count / 8;
    for level in 0..LEVELS {
        row_at(ranks, count).fill(0);
        let (rows, mut going_on) = (&ranks.as_chunks().0[..count.div_ceil(ROW_BYTES)], 0);
        for (row, word) in rows.iter().zip(bits[end..].as_chunks_mut().0) {
            let mask = lanes.above(row, 2 * level + 1);
            *word = mask.to_le_bytes();
            lanes.compress(row, mask, row_at(deeper, going_on));
            going_on += mask.count_ones() as usize;
        }
        (end, count, ranks, deeper) = (end + count.div_ceil(8), going_on, deeper, ranks);
    }
    packed.extend_from_slice(&bits[..end]);
}

/// `None` unless `body` holds just as many numbers as `frame`.
#[inline(always)]
pub(crate) fn unpack(
    mut body: &[u8],
    lanes: impl Lanes,
    Scratch { ranks: [Ranks(one), Ranks(other)], bits }: &mut Scratch,
    frame: &mut [u8],
) -> Option<()> {
    let ((units, rest), mut ranks, mut deeper) = (frame.as_chunks_mut::<UNIT_BYTES>(), one, other);
    let mut parts = body.chunks(UNIT_BYTES);
    let order = u64::from_le_bytes(body.split_off(..8)?.try_into().ok()?);
    rest.copy_from_slice(body.split_off(..rest.len())?);
    let mut count = units.len() * UNIT_BYTES;
    let kept = body.split_off(..count / 2)?.as_chunks::<ROW_BYTES>().0;
    let lowest_bits = body.split_off(..count / 8)?.as_chunks().0;

    let (mut levels, mut room) = ([&[][..]; LEVELS as usize], bits.as_chunks_mut::<8>().0);
    for level in &mut levels {
        let (bytes, words) =
            (body.split_off(..count.div_ceil(8))?, room.split_off_mut(..count.div_ceil(64))?);
        words.last_mut().into_iter().for_each(|last| *last = [0; 8]);
        words.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
        let going_on = words.iter().map(|word| u64::from_le_bytes(*word).count_ones() as usize).sum();
        (*level, count) = (words, (going_on <= count).then_some(going_on)?);
    }
    ranks[..count].fill(2 * LEVELS);
    for (level, words) in (0..LEVELS).zip(levels).rev() {
        let mut taken = 0;
        (ranks, deeper) = (deeper, ranks);
        for (row, word) in ranks.as_chunks_mut().0.iter_mut().zip(words) {
            let mask = u64::from_le_bytes(*word);
            lanes.expand(row_at(deeper, taken), mask, 2 * level, row);
            taken += mask.count_ones() as usize;
        }
    }

    let exponents = from_fn(|rank| (order >> (4 * rank) & 0xf) as u8 * 8);
    for (row, word) in ranks.as_chunks_mut().0.iter_mut().zip(lowest_bits) {
        *row = lanes.look_up(&exponents, &lanes.add_bits(row, u64::from_le_bytes(*word)));
    }
    for (unit, (kept, exponents)) in units.iter_mut().zip(kept.iter().zip(ranks.as_chunks::<UNIT_BYTES>().0))
    {
        prefetch(parts.next().unwrap_or_default());
        for at in 0..ROW_BYTES {
            unit[at] = kept[at] & 0x87 | exponents[at];
            unit[ROW_BYTES + at] = kept[at] >> 3 & 7 | kept[at] << 1 & 0x80 | exponents[ROW_BYTES + at];
        }
    }
    body.is_empty().then_some(())
}

#[inline(always)]
fn row_at(ranks: &mut [u8], at: usize) -> &mut Row {
    ranks[at..].first_chunk_mut().expect("there is room for a row after the last rank")
}
