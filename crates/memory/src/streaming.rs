//! Copies that bypass the cache.
//!
//! An ordinary arena first reads the line that it overwrites, which is a third of a copy's memory traffic.
//! Nothing is gained by it where a large block is written, since no cache keeps that until it is read.

use tensorkeel_core::{LeafHasher, VersionHasher};

/// Hashing and storing alternate in steps this short, so that the stores drain while the next step is hashed.
const STEP_BYTES: usize = 4 << 10;
/// A snapshot is taken in pieces of this size, each hashed while it is still in cache.
const PIECE_BYTES: usize = 16 << 10;
/// Larger snapshots are written past the cache.
const MIN_STREAMED_BYTES: usize = 256 << 10;

/// Copies `from`, which should be in this core's cache, to `to` of the same length, and adds it to `hasher`.
pub fn copy_and_hash(to: &mut [u8], from: &[u8], hasher: &mut LeafHasher) {
    assert_eq!(to.len(), from.len());
    // The fence would cost more than it saves.
    if from.len() < 4 * STEP_BYTES {
        hasher.update(from);
        return to.copy_from_slice(from);
    }
    for (to, from) in to.chunks_mut(STEP_BYTES).zip(from.chunks(STEP_BYTES)) {
        hasher.update(from);
        copy(to, from);
    }
    finish();
}

/// As [`copy_and_hash`], for a whole block in memory that its owner may change meanwhile. What is hashed is a copy.
///
/// It does not hand its pieces to that function, which would fence after each of them. Here one fence serves the block.
#[inline]
pub(crate) fn snapshot_and_hash(to: &mut [u8], from: &[u8], hasher: &mut VersionHasher) {
    let pieces = to.chunks_mut(PIECE_BYTES).zip(from.chunks(PIECE_BYTES));
    if from.len() < MIN_STREAMED_BYTES {
        for (place, piece) in pieces {
            place.copy_from_slice(piece);
            hasher.update(place);
        }
    } else {
        let mut buffer = [0; PIECE_BYTES];
        for (place, piece) in pieces {
            let snapshot = &mut buffer[..piece.len()];
            snapshot.copy_from_slice(piece);
            hasher.update(snapshot);
            copy(place, snapshot);
        }
        finish();
    }
}

/// Copies `from` to `to` of the same length, for another process to hash.
pub(crate) fn copy_unhashed(to: &mut [u8], from: &[u8]) {
    assert_eq!(to.len(), from.len());
    copy(to, from);
    finish();
}

/// Copies `from` to `to`, which have the same length. Call [`finish`] before another thread may look.
#[cfg(target_arch = "x86_64")]
fn copy(to: &mut [u8], from: &[u8]) {
    use std::arch::x86_64::{_mm256_stream_si256, _mm512_stream_si512};

    /// With a whole line in each store, four times as many bytes can wait while the next step is hashed.
    #[target_feature(enable = "avx512f")]
    fn copy_lines(to: &mut [u8], from: &[u8]) {
        // SAFETY: any bytes are a valid vector, and its place is aligned.
        unsafe { copy_as(to, from, |to, line| _mm512_stream_si512(to, line)) }
    }

    #[target_feature(enable = "avx")]
    fn copy_half_lines(to: &mut [u8], from: &[u8]) {
        // SAFETY: as above.
        unsafe { copy_as(to, from, |to, half| _mm256_stream_si256(to, half)) }
    }

    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has that.
        unsafe { copy_lines(to, from) }
    } else if is_x86_feature_detected!("avx") {
        // SAFETY: as above.
        unsafe { copy_half_lines(to, from) }
    } else {
        to.copy_from_slice(from);
    }
}

/// Copies with `store` as far as `to` is aligned for it.
///
/// # Safety
///
/// Any bytes must be a valid `V`.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
unsafe fn copy_as<V>(to: &mut [u8], from: &[u8], store: impl Fn(*mut V, V)) {
    // SAFETY: the caller says so.
    let (head, body, tail) = unsafe { to.align_to_mut::<V>() };
    let (from_head, rest) = from.split_at(head.len());
    let (from_body, from_tail) = rest.split_at(size_of_val(body));
    head.copy_from_slice(from_head);
    // No zipped iterators, which are not inlined here in a build without LTO.
    let mut at = 0;
    while at < body.len() {
        // SAFETY: `from_body` has as many bytes as `body`.
        store(&mut body[at], unsafe { from_body.as_ptr().cast::<V>().add(at).read_unaligned() });
        at += 1;
    }
    tail.copy_from_slice(from_tail);
}

/// Copies `from` to `to`, which have the same length.
#[cfg(not(target_arch = "x86_64"))]
fn copy(to: &mut [u8], from: &[u8]) {
    to.copy_from_slice(from);
}

/// Orders the copies so far before everything that follows.
fn finish() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE.
    unsafe {
        std::arch::x86_64::_mm_sfence();
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn any_length_and_alignment_is_copied_exactly() {
        let from: Vec<u8> = (1..=255).collect();
        for (start, len) in (0..65).flat_map(|start| (0..250).map(move |len| (start, len))) {
            let (mut to, mut expected) = ([0; 320], [0; 320]);
            super::copy(&mut to[start..start + len], &from[3..3 + len]);
            super::finish();
            expected[start..start + len].copy_from_slice(&from[3..3 + len]);
            assert_eq!(to, expected);
        }
    }
}
