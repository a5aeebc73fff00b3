//! Patches: what turns one shard into another of the same length, a chunk at a time. This is a stored format.
//!
//! A patch has the new shard's [`ChunkHashes`], a table of offsets, and each chunk's *edits*. The table has one
//! little-endian `u64` for the start of each chunk's edits, and one for the end.
//!
//! Edits that are as long as their chunk are its new bytes. Shorter ones take the chunk as 16-bit values, of which the
//! last may be cut short. Each edit is a byte that counts the values to skip and then the new value, except that
//! the byte 255 only skips. Sparse changes thus cost three bytes each.
//!
//! Nothing in a patch is trusted. Whoever applies one checks the result against the shard's hash.

use std::io;
use std::ops::Range;

use super::{Blob, CHUNK_BYTES, ChunkHashes};

const VALUE_BYTES: usize = 2;
const SKIP: u8 = u8::MAX;
const OFFSET_BYTES: usize = size_of::<u64>();

/// Makes a patch.
#[derive(Debug)]
pub struct PatchWriter {
    patch: Vec<u8>,
    /// Where the next offset goes.
    table_at: usize,
}

impl PatchWriter {
    /// For the shard that has these `hashes`.
    pub fn new(hashes: &ChunkHashes) -> Self {
        let (mut patch, table_at) = (hashes.as_bytes().to_vec(), hashes.as_bytes().len());
        patch.resize(table_at + (hashes.blob().chunks() + 1) * OFFSET_BYTES, 0);
        let mut writer = Self { patch, table_at };
        writer.note_offset();
        writer
    }

    /// Adds the shard's next chunks, and what the base has in their place.
    pub fn push(&mut self, base: &[u8], shard: &[u8]) {
        assert_eq!(base.len(), shard.len());
        for (old, new) in base.chunks(CHUNK_BYTES).zip(shard.chunks(CHUNK_BYTES)) {
            let start = self.patch.len();
            write_edits(old, new, &mut self.patch);
            if self.patch.len() - start >= new.len() {
                self.patch.truncate(start);
                self.patch.extend_from_slice(new);
            }
            self.note_offset();
        }
    }

    /// The patch's size so far.
    pub fn bytes(&self) -> u64 {
        self.patch.len() as u64
    }

    /// The patch, once every chunk has been added.
    pub fn finish(mut self) -> Vec<u8> {
        self.patch.shrink_to_fit();
        self.patch
    }

    fn note_offset(&mut self) {
        let offset = self.bytes().to_le_bytes();
        self.patch[self.table_at..][..OFFSET_BYTES].copy_from_slice(&offset);
        self.table_at += OFFSET_BYTES;
    }
}

/// A patch, wherever it lies.
pub trait Patch {
    /// Exactly these bytes of it, or an error if they lie past its end.
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// The hashes of the chunks of `shard`, if that is what it makes.
    fn hashes(&self, shard: Blob) -> io::Result<ChunkHashes> {
        ChunkHashes::verified(shard, &self.read(0..shard.chunk_hashes_len() as u64)?).ok_or_else(malformed)
    }

    /// Changes `chunk`, which is the chunk `index` of a base as long as `shard`. After an error it holds anything.
    fn apply(&self, shard: Blob, index: usize, chunk: &mut [u8]) -> io::Result<()> {
        let at = (shard.chunk_hashes_len() + index * OFFSET_BYTES) as u64;
        let offsets = self.read(at..at + 2 * OFFSET_BYTES as u64)?;
        let [start, end] = [0, 1].map(|it| u64::from_le_bytes(offsets.as_chunks().0[it]));
        if end.checked_sub(start).is_none_or(|len| len > chunk.len() as u64) {
            return Err(malformed());
        }
        apply_edits(&self.read(start..end)?, chunk).ok_or_else(malformed)
    }
}

impl Patch for [u8] {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.get(range.start as usize..range.end as usize).map(Self::to_vec).ok_or_else(malformed)
    }
}

fn write_edits(old: &[u8], new: &[u8], edits: &mut Vec<u8>) {
    const VALUE_BITS: usize = 8 * VALUE_BYTES;
    let mut next = 0;
    let mut write_word = |word: usize, mut differing: u64| {
        while differing != 0 {
            let lane = differing.trailing_zeros() as usize / VALUE_BITS;
            differing &= !(0xffff << (lane * VALUE_BITS));
            let value = word * (size_of::<u64>() / VALUE_BYTES) + lane;
            while value - next >= SKIP.into() {
                edits.push(SKIP);
                next += usize::from(SKIP);
            }
            let (skip, at) = ((value - next) as u8, value * VALUE_BYTES);
            match new.get(at + 1) {
                Some(&high) => edits.extend_from_slice(&[skip, new[at], high]),
                None => edits.extend_from_slice(&[skip, new[at]]),
            }
            next = value + 1;
        }
    };
    let ((old_words, old_rest), (new_words, new_rest)) = (old.as_chunks(), new.as_chunks());
    for (word, (old, new)) in old_words.iter().zip(new_words).enumerate() {
        let differing = u64::from_le_bytes(*old) ^ u64::from_le_bytes(*new);
        if differing != 0 {
            write_word(word, differing);
        }
    }
    let rest = old_rest.iter().zip(new_rest).rfold(0, |word, (old, new)| word << 8 | u64::from(old ^ new));
    write_word(old_words.len(), rest);
}

fn apply_edits(mut edits: &[u8], chunk: &mut [u8]) -> Option<()> {
    if edits.len() == chunk.len() {
        chunk.copy_from_slice(edits);
        return Some(());
    }
    let mut at = 0;
    while let Some(&skip) = edits.split_off_first() {
        at += usize::from(skip) * VALUE_BYTES;
        match chunk.get_mut(at..)? {
            _ if skip == SKIP => continue,
            [] => return None,
            [last] => *last = *edits.split_off_first()?,
            rest => rest[..VALUE_BYTES].copy_from_slice(edits.split_off(..VALUE_BYTES)?),
        }
        at += VALUE_BYTES;
    }
    Some(())
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a patch does not fit its shard")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::weights::BlobHasher;

    fn noise(len: usize, seed: u8) -> Vec<u8> {
        let mut bytes = vec![0; len];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
        bytes
    }

    fn patch_between(base: &[u8], shard: &[u8]) -> Vec<u8> {
        let mut hasher = BlobHasher::default();
        hasher.update(shard);
        let mut writer = PatchWriter::new(&hasher.finish());
        writer.push(base, shard);
        writer.finish()
    }

    /// `base` with so many of every 256 bytes changed, and its last.
    fn changed(base: &[u8], share: u16) -> Vec<u8> {
        let change = |(&byte, draw): (&u8, u8)| if u16::from(draw) < share { !byte } else { byte };
        let mut shard = Vec::from_iter(base.iter().zip(noise(base.len(), 1)).map(change));
        shard[base.len() - 1] = !base[base.len() - 1];
        shard
    }

    #[test]
    fn any_change_of_any_length_comes_back_exactly() {
        for len in (1..20).chain([509, 510, 511, 512, 513, 1021, CHUNK_BYTES, 2 * CHUNK_BYTES + 1]) {
            for share in [0, 1, 30, 110, 256] {
                let mut bytes = noise(len, 0);
                let shard = changed(&bytes, share);
                let (patch, blob) = (patch_between(&bytes, &shard), Blob::of(&shard));

                for (index, chunk) in bytes.chunks_mut(CHUNK_BYTES).enumerate() {
                    patch.apply(blob, index, chunk).unwrap();
                }

                assert!(bytes == shard && patch.hashes(blob).is_ok() && patch.len() <= len + 128);
            }
        }
    }

    #[test]
    fn the_format_stays_as_it_was_stored() {
        let mut shard = [0; 521];
        (shard[2], shard[517], shard[520]) = (7, 8, 9);

        let edits = [1, 7, 0, 255, 1, 0, 8, 1, 9];
        let expected = [&16u64.to_le_bytes()[..], &25u64.to_le_bytes(), &edits].concat();
        assert_eq!(patch_between(&[0; 521], &shard), expected);
    }

    #[test]
    fn a_patch_that_is_cut_or_has_any_bit_flipped_does_not_give_its_shard() {
        let base = noise(1001, 0);
        let shard = changed(&base, 3);
        let (patch, blob) = (patch_between(&base, &shard), Blob::of(&shard));
        let gives_it = |patch: &[u8]| {
            let mut bytes = base.clone();
            patch.apply(blob, 0, &mut bytes).is_ok() && bytes == shard
        };

        assert!(gives_it(&patch));
        for bit in 0..8 * patch.len() {
            let mut flipped = patch.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(!gives_it(&flipped) && !gives_it(&patch[..bit / 8]));
        }
    }
}
