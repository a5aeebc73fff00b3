//! A prefix code for the pairs of exponents in a frame, which handles 64 numbers at a time.
//!
//! | pair           | 5    | 4    | 6    | 3    | 0, 1, 2, 7         |
//! |----------------|------|------|------|------|--------------------|
//! | share, about   | 45%  | 29%  | 13%  | 9%   | 4%                 |
//! | code           | 0    | 10   | 110  | 1110 | 1111, and two bits |
//!
//! The stream has the first bit of every code, then the second of those that have one, and so on. So each *level* is a
//! plane from which the level before it selects, and no code waits for the length of another.

use std::array::from_fn;

use crate::FRAME_BYTES;
use crate::group::{PLANE_BYTES, Pairs};

const LEVELS: usize = 6;
/// For each level but the first, that which selects from it.
const MASKS: [usize; LEVELS - 1] = [0, 1, 2, 3, 3];
const GROUP_WORDS: usize = PLANE_BYTES / 8;
const PLANE_WORDS: usize = FRAME_BYTES / 2 / 64;
/// The levels but the first, and room to touch two words at their end.
const STREAM_WORDS: usize = (LEVELS - 1) * PLANE_WORDS + 2;

/// Appends the codes for the groups of one frame.
#[inline(always)]
pub(crate) fn encode(groups: &[Pairs], extract: impl Fn(u64, u64) -> u64, packed: &mut Vec<u8>) {
    let (mut levels, words) = ([[0; PLANE_WORDS]; LEVELS], groups.len() * GROUP_WORDS);
    for (group, pairs) in groups.iter().enumerate().take(PLANE_WORDS / GROUP_WORDS) {
        for word in 0..GROUP_WORDS {
            let [low, middle, high] =
                from_fn(|plane| u64::from_le_bytes(pairs.as_chunks().0[plane * GROUP_WORDS + word]));
            let (second, third) = (!high | middle, !high | middle & low);
            let codes = [second | !low, second, third, third & (high | !(middle & low)), low, middle];
            for (level, code) in levels.iter_mut().zip(codes) {
                level[group * GROUP_WORDS + word] = code;
            }
        }
    }
    packed.extend(levels[0][..words].iter().flat_map(|word| word.to_le_bytes()));

    let (mut stream, mut position, mut last) = ([[0; 8]; STREAM_WORDS], 0_usize, 0);
    for (level, masks) in (1..).zip(MASKS) {
        for (word, mask) in levels[level].iter().zip(&levels[masks][..words]) {
            let (bits, index) = (extract(*word, *mask), position / 64);
            let fitting = bits << (position % 64);
            let overflow = bits.rotate_left(position as u32) ^ fitting;
            last |= fitting;
            stream[index] = u64::to_le_bytes(last);
            position += mask.count_ones() as usize;
            last = std::hint::select_unpredictable(position / 64 == index, last, overflow);
        }
    }
    stream[position / 64] = last.to_le_bytes();
    packed.extend_from_slice(&stream.as_flattened()[..position.div_ceil(8)]);
}

/// `None` unless `packed` holds just as many codes as the groups need.
#[inline(always)]
pub(crate) fn decode(packed: &[u8], deposit: impl Fn(u64, u64) -> u64, groups: &mut [Pairs]) -> Option<()> {
    let (mut levels, words) = ([[0; PLANE_WORDS]; LEVELS], groups.len() * GROUP_WORDS);
    let (first, packed) = packed.split_at_checked(8 * words)?;
    for (word, bytes) in levels[0].iter_mut().zip(first.as_chunks().0) {
        *word = u64::from_le_bytes(*bytes);
    }

    let (mut stream, mut position) = ([0; 8 * STREAM_WORDS], 0);
    stream.get_mut(..packed.len())?.copy_from_slice(packed);
    for (level, masks) in (1..).zip(MASKS) {
        let (earlier, later) = levels.split_at_mut(level);
        for (word, mask) in later[0].iter_mut().zip(&earlier[masks][..words]) {
            let bytes = &stream[position / 8..position / 8 + 9];
            let (this, next) =
                (u64::from_le_bytes(*bytes.first_chunk()?), u64::from_le_bytes(*bytes.last_chunk()?));
            *word = deposit(this >> (position % 8) | next << (8 - position % 8), *mask);
            position += mask.count_ones() as usize;
        }
    }

    for (group, pairs) in groups.iter_mut().enumerate().take(PLANE_WORDS / GROUP_WORDS) {
        for word in 0..GROUP_WORDS {
            let [first, second, third, fourth, low, middle] =
                from_fn(|level| levels[level][group * GROUP_WORDS + word]);
            let planes = [!first | third & !fourth | low, second & !fourth | middle, !third | low & middle];
            for (plane, bits) in planes.into_iter().enumerate() {
                pairs.as_chunks_mut().0[plane * GROUP_WORDS + word] = bits.to_le_bytes();
            }
        }
    }
    (position.div_ceil(8) == packed.len()).then_some(())
}
