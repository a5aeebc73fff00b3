//! A frame is a header, packed groups, the raw bytes that make up no whole group, and exceptions.
//!
//! The header has the raw length in two bytes, the window's lowest exponent, and the number of exceptions. An exception
//! is two bytes: a number's position in twelve bits, and then the four bits of its gap. A frame that would have too
//! many is *stored*: its raw bytes follow the header.
//!
//! Everything here is inlined, so that it is compiled with its caller's processor features.

use crate::group::{self, GAP, NUMBERS, PACKED_BYTES, RAW_BYTES, get, set};
use crate::{FRAME_BYTES, Malformed};

pub(crate) const HEADER_BYTES: usize = 4;
/// In place of the number of exceptions.
const STORED: u8 = u8::MAX;
const SAMPLED_GROUPS: usize = 4;
/// With more exceptions than one in this many, listing them takes more time than the saving is worth.
const NUMBERS_PER_EXCEPTION: usize = 16;

#[inline(always)]
pub(crate) fn pack_all(raw: &[u8], packed: &mut Vec<u8>) {
    for frame in raw.chunks(FRAME_BYTES) {
        let start = packed.len();
        if let Some(lowest) = window(frame)
            && pack(frame, lowest, packed)
        {
            continue;
        }
        packed.truncate(start);
        packed.extend(header(frame, 0, STORED));
        packed.extend_from_slice(frame);
    }
}

#[inline(always)]
pub(crate) fn unpack_all(mut packed: &[u8], mut raw: &mut [u8]) -> Result<(), Malformed> {
    while let Some((&header, body)) = packed.split_first_chunk() {
        let frame = raw.split_off_mut(..lengths(header)?.0).ok_or(Malformed)?;
        packed = unpack(body, header[2], header[3], frame).ok_or(Malformed)?;
    }
    if packed.is_empty() && raw.is_empty() { Ok(()) } else { Err(Malformed) }
}

/// The raw and the packed length of the frame that has this header.
#[inline(always)]
pub(crate) fn lengths([low, high, _, exceptions]: [u8; HEADER_BYTES]) -> Result<(usize, usize), Malformed> {
    let raw = usize::from(u16::from_le_bytes([low, high]));
    let body = match exceptions {
        STORED => raw,
        count => raw / RAW_BYTES * PACKED_BYTES + raw % RAW_BYTES + 2 * usize::from(count),
    };
    if (1..=FRAME_BYTES).contains(&raw) { Ok((raw, HEADER_BYTES + body)) } else { Err(Malformed) }
}

/// The lowest exponent of a window that suits a sample of the frame, if there is one.
///
/// Magnitudes thin out slowly downwards and fast upwards, so the window ends just above the largest in the sample.
#[inline(always)]
pub(crate) fn window(frame: &[u8]) -> Option<u8> {
    let (groups, _) = frame.as_chunks::<RAW_BYTES>();
    if groups.is_empty() {
        return None;
    }
    // Not at even steps, which could all fall on one head of a cache.
    let sample: [_; SAMPLED_GROUPS] =
        [0, 19, 41, 62].map(|sixty_fourths| &groups[groups.len() * sixty_fourths / 64]);
    let mut largest = 0;
    for group in sample {
        for at in 0..NUMBERS {
            largest = largest.max(get(group, at) << 1);
        }
    }
    let lowest = ((largest >> 8) as u8).saturating_sub(14);
    let mut outside = 0_u16;
    for group in sample {
        for at in 0..NUMBERS {
            outside += u16::from(get(group, at).wrapping_sub(base(lowest)) & GAP != 0);
        }
    }
    (usize::from(outside) * NUMBERS_PER_EXCEPTION <= SAMPLED_GROUPS * NUMBERS).then_some(lowest)
}

/// Returns whether there were few enough exceptions. If not, what it has appended is of no use.
#[inline(always)]
pub(crate) fn pack(frame: &[u8], lowest: u8, packed: &mut Vec<u8>) -> bool {
    let ((groups, rest), start) = (frame.as_chunks(), packed.len());
    packed.resize(start + HEADER_BYTES + groups.len() * PACKED_BYTES, 0);
    let places = packed[start + HEADER_BYTES..].as_chunks_mut().0;
    let mut flagged = 0_u64;
    for (at, (group, place)) in groups.iter().zip(places).enumerate() {
        prefetch(group.as_ptr().wrapping_add(FRAME_BYTES));
        flagged |= u64::from(group::pack(group, base(lowest), place)) << at;
    }
    packed.extend_from_slice(rest);

    let (most, mut count) = ((groups.len() * NUMBERS / NUMBERS_PER_EXCEPTION).min(STORED as usize - 1), 0);
    for at in ones(flagged) {
        for position in ones(group::exceptions(&groups[at], base(lowest))).map(|number| at * NUMBERS + number)
        {
            if count == most {
                return false;
            }
            let gap = get(frame, position).wrapping_sub(base(lowest)) & GAP;
            packed.extend((position as u16 | gap << 1).to_le_bytes());
            count += 1;
        }
    }
    packed[start..][..HEADER_BYTES].copy_from_slice(&header(frame, lowest, count as u8));
    true
}

/// Returns what follows the frame.
#[inline(always)]
fn unpack<'a>(mut body: &'a [u8], lowest: u8, exceptions: u8, frame: &mut [u8]) -> Option<&'a [u8]> {
    if exceptions == STORED {
        frame.copy_from_slice(body.split_off(..frame.len())?);
        return Some(body);
    }
    let (groups, rest) = frame.as_chunks_mut();
    for (packed, group) in
        body.split_off(..groups.len() * PACKED_BYTES)?.as_chunks().0.iter().zip(&mut *groups)
    {
        group::unpack(packed, base(lowest), group);
    }
    rest.copy_from_slice(body.split_off(..rest.len())?);
    for exception in body.split_off(..2 * usize::from(exceptions))?.as_chunks().0 {
        let exception = u16::from_le_bytes(*exception);
        let position = usize::from(exception & 0xfff);
        let (group, at) = (groups.get_mut(position / NUMBERS)?, position % NUMBERS);
        let number = get(group, at).wrapping_add(exception >> 1 & GAP);
        set(group, at, number);
    }
    Some(body)
}

#[inline(always)]
fn header(frame: &[u8], lowest: u8, exceptions: u8) -> [u8; HEADER_BYTES] {
    let [low, high] = (frame.len() as u16).to_le_bytes();
    [low, high, lowest, exceptions]
}

#[inline(always)]
fn base(lowest: u8) -> u16 {
    u16::from(lowest) << 7
}

/// The positions of the bits that are set.
#[inline(always)]
fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}

/// Fetches a group of the next frame, whose sampling would defeat the processor's own prefetcher.
#[inline(always)]
fn prefetch(group: *const u8) {
    for _line in [group, group.wrapping_add(RAW_BYTES / 2)] {
        // SAFETY: Every x86-64 has the instruction, and it never faults.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line.cast())
        };
    }
}
