//! An exact code for bf16 numbers, which takes eleven bits for each. Any other bytes pass through it unharmed.
//!
//! Nearly all exponents of a real cache or model lie in a *window* of sixteen, so four of their eight bits say nothing.
//! Those bits are dropped, and listed as *exceptions* for the few numbers that need them. A prefix code takes about one
//! bit off the other four.
//!
//! Packed bytes are a row of *frames*, each of up to 8 KiB of raw bytes and with a window of its own. So the
//! outputs of several calls may be joined. There is no checksum: callers verify the raw bytes.

mod bits;
mod code;
mod frame;
mod group;
mod unpacker;
#[cfg(target_arch = "x86_64")]
mod x86;

pub use unpacker::Unpacker;

/// The most raw bytes in a frame.
const FRAME_BYTES: usize = 8 << 10;

/// How many frames [`pays`] samples.
const SAMPLED_FRAMES: usize = 8;
/// Less than this would save less than a packet's header costs.
const MIN_PAYING_BYTES: usize = 1 << 10;

/// The bytes are not what [`pack`] writes, or hold more than was expected.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed packed bytes")]
pub struct Malformed;

/// Whether packing these parts is likely to be worth its time. It looks at a few KiB of them.
pub fn pays<'a>(parts: impl IntoIterator<Item = &'a [u8], IntoIter: Clone>) -> bool {
    let parts = parts.into_iter();
    let stride = parts.clone().map(<[u8]>::len).sum::<usize>().div_ceil(SAMPLED_FRAMES).max(FRAME_BYTES);
    let (mut offset, mut votes) = (0, 0);
    for part in parts {
        while offset < part.len() {
            let frame = &part[offset / FRAME_BYTES * FRAME_BYTES..];
            let frame = &frame[..frame.len().min(FRAME_BYTES)];
            votes += if part.len() >= MIN_PAYING_BYTES && frame::window(frame).is_some() { 1 } else { -1 };
            offset += stride;
        }
        offset -= part.len();
    }
    votes > 0
}

/// The most that [`pack`] appends for this many bytes.
pub const fn max_packed_bytes(raw_bytes: usize) -> usize {
    raw_bytes + raw_bytes.div_ceil(FRAME_BYTES) * frame::HEADER_BYTES
}

/// Appends frames that hold `raw` to `packed`. Numbers are little-endian, and the first starts at the first byte.
pub fn pack(raw: &[u8], packed: &mut Vec<u8>) {
    packed.reserve(max_packed_bytes(raw.len()));
    #[cfg(target_arch = "x86_64")]
    if *x86::SUITS {
        // SAFETY: The processor has the features.
        return unsafe { x86::pack(raw, packed) };
    }
    frame::pack_all(raw, bits::extractor(), packed);
}

/// Unpacks all of `packed`, which must fill `raw` exactly. Any input is safe.
pub fn unpack(packed: &[u8], raw: &mut [u8]) -> Result<(), Malformed> {
    #[cfg(target_arch = "x86_64")]
    if *x86::SUITS {
        // SAFETY: The processor has the features.
        return unsafe { x86::unpack(packed, raw) };
    }
    frame::unpack_all(packed, bits::depositor(), raw)
}

#[cfg(test)]
mod tests;
