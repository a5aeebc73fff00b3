//! A frame is a header, what its groups keep, the raw bytes that make up no whole group, exceptions, and the codes.
//!
//! The header has the raw length and that of the body in two bytes each, the window's lowest exponent, and the number
//! of exceptions. An exception is two bytes: a number's position in twelve bits, and then the four bits of its gap. A
//! frame that would have too many, or would not shrink, is *stored*: its raw bytes follow the header.
//! A frame of fp8 has the same header, and a body of its own.
//!
//! Everything here is inlined, so that it is compiled with its caller's processor features.

use std::cell::Cell;

use crate::code::Levels;
use crate::fp8::{self, Scratch};
use crate::group::{self, COLUMNS, GAP, KEPT_BYTES, NUMBERS, RAW_BYTES, ROWS, get, set};
use crate::lanes::{Lanes, ones};
use crate::{Codes, FRAME_BYTES, Malformed};

pub(crate) const HEADER_BYTES: usize = 6;
const GROUPS: usize = FRAME_BYTES / RAW_BYTES;
/// A little more than a group usually takes, with its codes.
const GROUP_PACKED_BYTES: usize = 384;
/// In place of the number of exceptions.
const STORED: u8 = u8::MAX;
/// In place of the window of a frame that would otherwise count as stored.
const FP8: u8 = 1;
/// A sample is four runs of this many numbers.
const RUN_NUMBERS: usize = 64;
const SAMPLED_NUMBERS: usize = 4 * RUN_NUMBERS;
/// With more exceptions than one in this many, listing them takes more time than the saving is worth.
const NUMBERS_PER_EXCEPTION: usize = 16;
/// The codes are shortest if the mean exponent lies between this and one more above the window's lowest, in 256ths.
const MEAN_IN_WINDOW: u16 = 9 * 256 + 64;

thread_local! {
    /// Kept between calls, since clearing it would take as long as packing a small block.
    static ROOM: Cell<Option<Box<(Levels, Scratch)>>> = const { Cell::new(None) };
}

/// `extract` is like [`crate::bits::extractor`].
#[inline(always)]
pub(crate) fn pack_all(
    raw: &[u8],
    codes: Codes,
    (extract, lanes): (impl Fn(u64, u64) -> u64 + Copy, impl Lanes),
    packed: &mut Vec<u8>,
) {
    let mut room = take_room();
    let (levels, scratch) = &mut *room;
    for frame in raw.chunks(FRAME_BYTES) {
        let start = packed.len();
        if let Some(lowest) = window(frame) {
            if pack(frame, lowest, extract, levels, packed) {
                continue;
            }
        } else if codes == Codes::All
            && let Some(ranking) = fp8::ranking(frame, lanes)
        {
            packed.extend([0; HEADER_BYTES]);
            fp8::pack(frame, &ranking, lanes, scratch, packed);
            let body_bytes = packed.len() - start - HEADER_BYTES;
            if body_bytes < frame.len() {
                packed[start..][..HEADER_BYTES].copy_from_slice(&header(frame, body_bytes, FP8, STORED));
                continue;
            }
        }
        packed.truncate(start);
        packed.extend(header(frame, frame.len(), 0, STORED));
        packed.extend_from_slice(frame);
    }
    ROOM.set(Some(room));
}

/// `deposit` is like [`crate::bits::depositor`].
#[inline(always)]
pub(crate) fn unpack_all(
    mut packed: &[u8],
    (deposit, lanes): (impl Fn(u64, u64) -> u64 + Copy, impl Lanes),
    mut raw: &mut [u8],
) -> Result<(), Malformed> {
    let mut room = take_room();
    let (levels, scratch) = &mut *room;
    while let Some(&header) = packed.first_chunk() {
        let ((raw_bytes, packed_bytes), [.., lowest, exceptions]) = (lengths(header)?, header);
        let body = &packed.split_off(..packed_bytes).ok_or(Malformed)?[HEADER_BYTES..];
        let frame = raw.split_off_mut(..raw_bytes).ok_or(Malformed)?;
        let unpacked = match (lowest, exceptions) {
            (FP8, STORED) => fp8::unpack(body, lanes, scratch, frame),
            _ => unpack(body, lowest, exceptions, deposit, levels, frame),
        };
        unpacked.ok_or(Malformed)?;
    }
    ROOM.set(Some(room));
    if packed.is_empty() && raw.is_empty() { Ok(()) } else { Err(Malformed) }
}

/// The raw and the packed length of the frame that has this header.
#[inline(always)]
pub(crate) fn lengths(header: [u8; HEADER_BYTES]) -> Result<(usize, usize), Malformed> {
    let (raw, body) = (usize::from(get(&header, 0)), usize::from(get(&header, 1)));
    if (1..=FRAME_BYTES).contains(&raw) && body <= raw {
        Ok((raw, HEADER_BYTES + body))
    } else {
        Err(Malformed)
    }
}

/// The lowest exponent of a window that suits a sample of the frame, if there is one. Windows may wrap around.
#[inline(always)]
pub(crate) fn window(frame: &[u8]) -> Option<u8> {
    if frame.len() < RAW_BYTES {
        return None;
    }
    let (runs, mut exponents) = (frame.as_chunks::<{ 2 * RUN_NUMBERS }>().0, [0; SAMPLED_NUMBERS]);
    // Not at even steps, which could all fall on one head of a cache.
    for (exponents, sixty_fourths) in exponents.chunks_exact_mut(RUN_NUMBERS).zip([0, 19, 41, 62]) {
        let run = &runs[runs.len() * sixty_fourths / 64];
        for (at, exponent) in exponents.iter_mut().enumerate() {
            *exponent = get(run, at) >> 7 & 0xff;
        }
    }
    // Zeros would drag the mean down, though they are exceptions under any window.
    let least = exponents.iter().fold(0, |largest, it| largest.max(*it)).saturating_sub(15);
    let sum: u16 = exponents.iter().map(|it| least.max(*it)).sum();
    let usual = sum.wrapping_sub(MEAN_IN_WINDOW) / SAMPLED_NUMBERS as u16;
    // Where many numbers stand far above the rest, longer codes are better than none.
    for lowest in [usual, least] {
        let outside: u16 = exponents.iter().map(|it| u16::from(it.wrapping_sub(lowest) & 0xf0 != 0)).sum();
        if usize::from(outside) * NUMBERS_PER_EXCEPTION <= SAMPLED_NUMBERS {
            return Some(lowest as u8);
        }
    }
    None
}

/// Returns whether it has shrunk, with few enough exceptions. If not, what it has appended is of no use.
#[inline(always)]
pub(crate) fn pack(
    frame: &[u8],
    lowest: u8,
    extract: impl Fn(u64, u64) -> u64,
    levels: &mut Levels,
    packed: &mut Vec<u8>,
) -> bool {
    let ((groups, rest), start) = (frame.as_chunks(), packed.len());
    packed.resize(start + HEADER_BYTES + groups.len() * KEPT_BYTES, 0);
    let places = packed[start + HEADER_BYTES..].as_chunks_mut().0;
    let (mut pairs, mut gaps) = ([0; _], [[0; COLUMNS]; GROUPS]);
    for (at, ((group, kept), gaps)) in groups.iter().zip(places).zip(&mut gaps).enumerate() {
        prefetch(group);
        *gaps = group::split(group, base(lowest), kept, &mut pairs);
        levels.set(at, &pairs);
    }
    packed.extend_from_slice(rest);

    let (most, mut count) = ((groups.len() * NUMBERS / NUMBERS_PER_EXCEPTION).min(STORED as usize - 1), 0);
    for group in those(GROUPS, |group| gaps[group] != [0; COLUMNS]) {
        for column in those(COLUMNS, |column| gaps[group][column] != 0) {
            let gap = |row| get(&groups[group], row * COLUMNS + column).wrapping_sub(base(lowest)) & GAP;
            for row in those(ROWS, |row| gap(row) != 0) {
                if count == most {
                    return false;
                }
                packed.extend(
                    ((group * NUMBERS + row * COLUMNS + column) as u16 | gap(row) << 1).to_le_bytes(),
                );
                count += 1;
            }
        }
    }
    levels.encode(groups.len(), extract, packed);
    let body_bytes = packed.len() - start - HEADER_BYTES;
    packed[start..][..HEADER_BYTES].copy_from_slice(&header(frame, body_bytes, lowest, count as u8));
    body_bytes < frame.len()
}

#[inline(always)]
fn unpack(
    mut body: &[u8],
    lowest: u8,
    exceptions: u8,
    deposit: impl Fn(u64, u64) -> u64,
    levels: &mut Levels,
    frame: &mut [u8],
) -> Option<()> {
    if exceptions == STORED {
        return (body.len() == frame.len()).then(|| frame.copy_from_slice(body));
    }
    let (groups, rest) = frame.as_chunks_mut();
    let mut parts = body.chunks(GROUP_PACKED_BYTES);
    let kept = body.split_off(..groups.len() * KEPT_BYTES)?.as_chunks().0;
    rest.copy_from_slice(body.split_off(..rest.len())?);
    let exceptions = body.split_off(..2 * usize::from(exceptions))?.as_chunks().0;
    levels.decode(groups.len(), body, deposit)?;
    for (at, (kept, group)) in kept.iter().zip(&mut *groups).enumerate() {
        prefetch(parts.next().unwrap_or_default());
        group::join(kept, &levels.get(at), base(lowest), group);
    }
    for exception in exceptions {
        let exception = u16::from_le_bytes(*exception);
        let position = usize::from(exception & 0xfff);
        let (group, at) = (groups.get_mut(position / NUMBERS)?, position % NUMBERS);
        let number = get(group, at).wrapping_add(exception >> 1 & GAP);
        set(group, at, number);
    }
    Some(())
}

#[inline(never)]
fn take_room() -> Box<(Levels, Scratch)> {
    #[cold]
    #[inline(never)]
    fn new() -> Box<(Levels, Scratch)> {
        Box::new((Levels::new(), Scratch::new()))
    }
    ROOM.take().unwrap_or_else(new)
}

#[inline(always)]
fn header(frame: &[u8], body_bytes: usize, lowest: u8, exceptions: u8) -> [u8; HEADER_BYTES] {
    let mut header = [0, 0, 0, 0, lowest, exceptions];
    set(&mut header, 0, frame.len() as u16);
    set(&mut header, 1, body_bytes as u16);
    header
}

#[inline(always)]
fn base(lowest: u8) -> u16 {
    u16::from(lowest) << 7
}

/// The indices below `count` that pass. All are tested first, since a branch for each would often be mispredicted.
#[inline(always)]
fn those(count: usize, passes: impl Fn(usize) -> bool) -> impl Iterator<Item = usize> {
    ones((0..count).fold(0, |bits, index| bits | u32::from(passes(index)) << index).into())
}

/// Fetches the same part of the next frame. A frame is not read in order, which defeats the processor's own prefetcher.
#[inline(always)]
pub(crate) fn prefetch(part: &[u8]) {
    for _line in (0..part.len() / 64).map(|line| part.as_ptr().wrapping_add(FRAME_BYTES + 64 * line)) {
        // SAFETY: Every x86-64 has the instruction, and it never faults.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line.cast())
        };
    }
}
