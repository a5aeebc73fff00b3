//! Exact codes that take eleven bits for a bf16 number, and under seven for an fp8. Any other bytes pass through unharmed.
//!
//! In bf16, nearly all exponents of a real cache or model lie in a *window* of sixteen, so four of their eight bits say nothing.
//! Those bits are dropped, and listed as *exceptions* for the few numbers that need them. A prefix code takes about one
//! bit off the other four.
//!
//! Packed bytes are a row of *frames*, each of up to 8 KiB of raw bytes and with a window of its own. So the
//! outputs of several calls may be joined. There is no checksum: callers verify the raw bytes.

mod bits;
mod code;
mod fp8;
mod frame;
mod group;
mod lanes;
mod unpacker;
#[cfg(target_arch = "x86_64")]
mod x86;

use lanes::Portable;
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

/// Which codes a packer may use. [`unpack`] reads them all. What each choice makes of given bytes never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Codes {
    /// Frames of fp8 are stored as they are.
    Bf16,
    /// Those for bf16 and for fp8.
    All,
}

impl Codes {
    /// As [`pays`], with these codes.
    pub fn pays<'a>(self, parts: impl IntoIterator<Item = &'a [u8], IntoIter: Clone>) -> bool {
        let parts = parts.into_iter();
        let stride = parts.clone().map(<[u8]>::len).sum::<usize>().div_ceil(SAMPLED_FRAMES).max(FRAME_BYTES);
        let (mut offset, mut votes) = (0, 0);
        for part in parts {
            while offset < part.len() {
                let frame = &part[offset / FRAME_BYTES * FRAME_BYTES..];
                let frame = &frame[..frame.len().min(FRAME_BYTES)];
                let suits = || frame::window(frame).is_some() || self == Self::All && is_fp8(frame);
                votes += if part.len() >= MIN_PAYING_BYTES && suits() { 1 } else { -1 };
                offset += stride;
            }
            offset -= part.len();
        }
        votes > 0
    }

    /// As [`pack`], with these codes.
    pub fn pack(self, raw: &[u8], packed: &mut Vec<u8>) {
        packed.reserve(max_packed_bytes(raw.len()));
        #[cfg(target_arch = "x86_64")]
        if let Some(processor) = *x86::BEST {
            return processor.pack(raw, self, packed);
        }
        frame::pack_all(raw, self, (bits::extractor(), Portable), packed);
    }
}

/// Whether packing these parts is likely to be worth its time. It looks at a few KiB of them.
pub fn pays<'a>(parts: impl IntoIterator<Item = &'a [u8], IntoIter: Clone>) -> bool {
    Codes::All.pays(parts)
}

/// The most that [`pack`] appends for this many bytes.
pub const fn max_packed_bytes(raw_bytes: usize) -> usize {
    raw_bytes + raw_bytes.div_ceil(FRAME_BYTES) * frame::HEADER_BYTES
}

/// Appends frames that hold `raw` to `packed`. Numbers are little-endian, and the first starts at the first byte.
pub fn pack(raw: &[u8], packed: &mut Vec<u8>) {
    Codes::All.pack(raw, packed);
}

/// Unpacks all of `packed`, which must fill `raw` exactly. Any input is safe.
pub fn unpack(packed: &[u8], raw: &mut [u8]) -> Result<(), Malformed> {
    #[cfg(target_arch = "x86_64")]
    if let Some(processor) = *x86::BEST {
        return processor.unpack(packed, raw);
    }
    frame::unpack_all(packed, (bits::depositor(), Portable), raw)
}

fn is_fp8(frame: &[u8]) -> bool {
    #[cfg(target_arch = "x86_64")]
    if let Some(processor) = *x86::BEST {
        return processor.is_fp8(frame);
    }
    fp8::ranking(frame, Portable).is_some()
}

#[cfg(test)]
mod tests;
