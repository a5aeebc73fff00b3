//! A prefix code for the pairs of exponents in a frame, which handles 64 numbers at a time.
//!
//! | pair           | 5    | 4    | 6    | 3    | 0, 1, 2, 7         |
//! |----------------|------|------|------|------|--------------------|
//! | share, about   | 45%  | 29%  | 13%  | 9%   | 4%                 |
//! | code           | 0    | 10   | 110  | 1110 | 1111, and two bits |
//!
//! The stream has the first bit of every code, then the second of those that have one, and so on. So each *level* is a
//! plane from which the level before it selects, and no code waits for the length of another.

use crate::FRAME_BYTES;
use crate::group::{PLANE_BYTES, Pairs};

const LEVELS: usize = 6;
/// For each level but the first, that which selects from it.
const MASKS: [usize; LEVELS - 1] = [0, 1, 2, 3, 3];
const GROUP_WORDS: usize = PLANE_BYTES / 8;
const GROUPS: usize = FRAME_BYTES / 2 / 8 / PLANE_BYTES;
/// So many bits fit in a word, wherever in its first byte they begin.
const STEP_BITS: u32 = 56;

/// A frame's levels, and their stream. It serves one frame after another without being cleared.
#[repr(align(64))]
pub(crate) struct Levels {
    planes: [[[u64; GROUP_WORDS]; GROUPS]; LEVELS],
    /// The levels but the first, and room to touch two words at their end.
    stream: [u8; (LEVELS - 1) * GROUPS * PLANE_BYTES + 16],
}

impl Levels {
    #[inline(always)]
    pub(crate) fn new() -> Self {
        Self { planes: [[[0; _]; _]; _], stream: [0; _] }
    }

    #[inline(always)]
    pub(crate) fn set(&mut self, group: usize, pairs: &Pairs) {
        for word in 0..GROUP_WORDS {
            let plane = |plane: usize| u64::from_le_bytes(pairs.as_chunks().0[plane * GROUP_WORDS + word]);
            let (low, middle, high) = (plane(0), plane(1), plane(2));
            let (second, third) = (!high | middle, !high | middle & low);
            let codes = [second | !low, second, third, third & (high | !(middle & low)), low, middle];
            for (level, code) in self.planes.iter_mut().zip(codes) {
                level[group][word] = code;
            }
        }
    }

    #[inline(always)]
    pub(crate) fn get(&self, group: usize) -> Pairs {
        let mut pairs = [0; _];
        for word in 0..GROUP_WORDS {
            let [first, second, third, fourth, low, middle] =
                std::array::from_fn(|level| self.planes[level][group][word]);
            let planes = [!first | third & !fourth | low, second & !fourth | middle, !third | low & middle];
            for (plane, bits) in planes.into_iter().enumerate() {
                pairs.as_chunks_mut().0[plane * GROUP_WORDS + word] = bits.to_le_bytes();
            }
        }
        pairs
    }

    /// Appends the codes for the first so many groups.
    #[inline(always)]
    pub(crate) fn encode(&mut self, groups: usize, extract: impl Fn(u64, u64) -> u64, packed: &mut Vec<u8>) {
        let Self { planes, stream } = self;
        packed.extend(planes[0][..groups].as_flattened().iter().flat_map(|word| word.to_le_bytes()));

        let (stream, mut position, mut last) = (stream.as_chunks_mut().0, 0_usize, 0);
        for (level, masks) in (1..).zip(MASKS) {
            for (words, masks) in planes[level].iter().zip(&planes[masks][..groups]) {
                let mut append = |bits: u64, count: u32| {
                    let (index, fitting) = (position / 64, bits << (position % 64));
                    let overflow = bits.rotate_left(position as u32) ^ fitting;
                    last |= fitting;
                    stream[index] = u64::to_le_bytes(last);
                    position += count as usize;
                    last = std::hint::select_unpredictable(position / 64 == index, last, overflow);
                };
                if is_sparse(level, masks) {
                    let (mut bits, mut count) = (0, 0);
                    for (word, mask) in words.iter().zip(masks) {
                        bits |= extract(*word, *mask) << count;
                        count += mask.count_ones();
                    }
                    append(bits, count);
                } else {
                    for (word, mask) in words.iter().zip(masks) {
                        append(extract(*word, *mask), mask.count_ones());
                    }
                }
            }
        }
        stream[position / 64] = last.to_le_bytes();
        packed.extend_from_slice(&stream.as_flattened()[..position.div_ceil(8)]);
    }

    /// `None` unless `packed` holds just as many codes as so many groups need.
    #[inline(always)]
    pub(crate) fn decode(
        &mut self,
        groups: usize,
        packed: &[u8],
        deposit: impl Fn(u64, u64) -> u64,
    ) -> Option<()> {
        let (Self { planes, stream }, mut position) = (self, 0);
        let (first, packed) = packed.split_at_checked(groups * PLANE_BYTES)?;
        for (word, bytes) in planes[0].as_flattened_mut().iter_mut().zip(first.as_chunks().0) {
            *word = u64::from_le_bytes(*bytes);
        }

        stream.get_mut(..packed.len())?.copy_from_slice(packed);
        let word_at = |byte: usize| Some(u64::from_le_bytes(*stream.get(byte..)?.first_chunk()?));
        for (level, masks) in (1..).zip(MASKS) {
            let (earlier, later) = planes.split_at_mut(level);
            for (words, masks) in later[0].iter_mut().zip(&earlier[masks][..groups]) {
                let (is_sparse, mut bits) =
                    (is_sparse(level, masks), word_at(position / 8)? >> (position % 8));
                for (word, mask) in words.iter_mut().zip(masks) {
                    if !is_sparse {
                        bits = word_at(position / 8)? >> (position % 8);
                        if mask.count_ones() > STEP_BITS {
                            std::hint::cold_path();
                            bits |= word_at(position / 8 + 1)? << (8 - position % 8);
                        }
                    }
                    *word = deposit(bits, *mask);
                    bits = bits.wrapping_shr(mask.count_ones());
                    position += mask.count_ones() as usize;
                }
            }
        }
        (position.div_ceil(8) == packed.len()).then_some(())
    }
}

/// Whether all of a group's bits of a level take one step. In the first two they hardly ever do.
#[inline(always)]
fn is_sparse(level: usize, masks: &[u64; GROUP_WORDS]) -> bool {
    level > 2 && masks.iter().map(|mask| mask.count_ones()).sum::<u32>() <= STEP_BITS
}
