//! Bytes that are named by their hash, and verified a chunk at a time.
//!
//! BLAKE3 is a tree hash. A chunk's hash here is one of that tree's inner nodes, so a blob's hash follows from
//! its chunks' hashes and is also just what `b3sum` prints for the whole file.

use std::fmt;
use std::ops::Range;

use blake3::hazmat::{self, HasherExt, Mode};
use serde::{Deserialize, Serialize};

/// The size of every chunk but a blob's last. It must be a power of two, and is part of the format on disk.
pub const CHUNK_BYTES: usize = 256 << 10;
/// The size of the largest blob. Its chunks' hashes take 32 MiB.
pub const MAX_BLOB_BYTES: u64 = 256 << 30;

/// The identity of a shard's or a manifest's contents.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Blob {
    /// The hash of all its bytes.
    pub hash: Hash,
    /// How many bytes.
    pub len: u64,
}

impl Blob {
    /// The identity of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self { hash: Hash(blake3::hash(bytes).into()), len: bytes.len() as u64 }
    }

    /// How many chunks it has. An empty blob has one, which is empty.
    pub fn chunks(&self) -> usize {
        self.len.div_ceil(CHUNK_BYTES as u64).max(1) as usize
    }

    /// Where the chunk `index` lies.
    pub fn chunk_range(&self, index: usize) -> Range<u64> {
        let start = (index as u64).saturating_mul(CHUNK_BYTES as u64).min(self.len);
        start..self.len.min(start.saturating_add(CHUNK_BYTES as u64))
    }

    /// The size of the chunk `index`.
    pub fn chunk_len(&self, index: usize) -> usize {
        let range = self.chunk_range(index);
        (range.end - range.start) as usize
    }

    /// The chunks that `range` touches, each with the part of it that is meant. `None` if it reaches past the end.
    pub fn spans(self, range: Range<u64>) -> Option<impl Iterator<Item = (usize, Range<usize>)>> {
        let Range { start, end } = range;
        let span = move |index| {
            let chunk = self.chunk_range(index);
            let within = |at: u64| (at.clamp(chunk.start, chunk.end) - chunk.start) as usize;
            (index, within(start)..within(end))
        };
        let indexes = start as usize / CHUNK_BYTES..(end as usize).div_ceil(CHUNK_BYTES);
        (start <= end && end <= self.len).then(|| indexes.map(span))
    }

    /// The hash that `bytes` have as the chunk `index`. That of an only chunk is the blob's own.
    pub fn chunk_hash(&self, index: usize, bytes: &[u8]) -> Hash {
        match self.chunks() {
            1 => Self::of(bytes).hash,
            _ => Hash(chunk_hasher(index).update(bytes).finalize_non_root()),
        }
    }

    /// The size of [`ChunkHashes::as_bytes`]: zero for a single chunk, which the blob's own hash verifies.
    pub fn chunk_hashes_len(&self) -> usize {
        match self.chunks() {
            1 => 0,
            chunks => chunks * size_of::<Hash>(),
        }
    }
}

/// A BLAKE3 hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// Reads what `Display` wrote.
    pub fn from_hex(text: &str) -> Option<Self> {
        blake3::Hash::from_hex(text).ok().map(|hash| Self(hash.into()))
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.12}")
    }
}

/// The hashes of a blob's chunks, known to add up to the blob's. They may come from anyone.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ChunkHashes {
    blob: Blob,
    hashes: Vec<[u8; 32]>,
}

impl ChunkHashes {
    /// Accepts `bytes` only if they are the hashes of `blob`'s chunks.
    pub fn verified(blob: Blob, bytes: &[u8]) -> Option<Self> {
        let (hashes, _) = bytes.as_chunks();
        let fits = bytes.len() == blob.chunk_hashes_len() && (hashes.is_empty() || root(hashes) == blob.hash);
        fits.then(|| Self { blob, hashes: hashes.to_vec() })
    }

    /// Whose chunks they are.
    pub fn blob(&self) -> Blob {
        self.blob
    }

    /// Their form on a disk or a wire.
    pub fn as_bytes(&self) -> &[u8] {
        self.hashes.as_flattened()
    }

    /// Whether `bytes` are exactly the chunk `index`.
    pub fn verify(&self, index: usize, bytes: &[u8]) -> bool {
        if index >= self.blob.chunks() || bytes.len() != self.blob.chunk_len(index) {
            return false;
        }
        match self.hashes.get(index) {
            Some(hash) => chunk_hasher(index).update(bytes).finalize_non_root() == *hash,
            None => Blob::of(bytes) == self.blob,
        }
    }
}

/// Finds the identity and the chunks' hashes of bytes that arrive in pieces of any size.
#[derive(Debug, Clone, Default)]
pub struct BlobHasher {
    finished: Vec<[u8; 32]>,
    current: blake3::Hasher,
}

impl BlobHasher {
    /// Adds the next bytes.
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            // A full chunk is closed only once more follows, because an only chunk is finished differently.
            if self.current.count() == CHUNK_BYTES as u64 {
                self.finished.push(self.current.finalize_non_root());
                self.current = chunk_hasher(self.finished.len());
            }
            let (now, later) = bytes.split_at(bytes.len().min(CHUNK_BYTES - self.current.count() as usize));
            self.current.update(now);
            bytes = later;
        }
    }

    /// The hashes of all that was added. [`ChunkHashes::blob`] is its identity.
    pub fn finish(self) -> ChunkHashes {
        let mut hashes = self.finished;
        let len = hashes.len() as u64 * CHUNK_BYTES as u64 + self.current.count();
        let hash = if hashes.is_empty() {
            Hash(self.current.finalize().into())
        } else {
            hashes.push(self.current.finalize_non_root());
            root(&hashes)
        };
        ChunkHashes { blob: Blob { hash, len }, hashes }
    }
}

fn chunk_hasher(index: usize) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new();
    hasher.set_input_offset(index as u64 * CHUNK_BYTES as u64);
    hasher
}

fn root(hashes: &[[u8; 32]]) -> Hash {
    let (left, right) = children(hashes);
    Hash(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into())
}

/// The two subtrees over two or more chunks. BLAKE3 gives the left one the largest power of two that it can.
fn children(hashes: &[[u8; 32]]) -> ([u8; 32], [u8; 32]) {
    let subtree = |hashes: &[[u8; 32]]| match hashes {
        [only] => *only,
        _ => {
            let (left, right) = children(hashes);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    (subtree(left), subtree(right))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hashed(len: usize) -> (Vec<u8>, ChunkHashes) {
        let bytes: Vec<u8> = (0..len).map(|at| (at % 251) as u8).collect();
        let mut hasher = BlobHasher::default();
        bytes.chunks(100_003).for_each(|piece| hasher.update(piece));
        (bytes, hasher.finish())
    }

    #[test]
    fn chunks_add_up_to_the_plain_blake3_hash() {
        for len in [0, 1, CHUNK_BYTES, CHUNK_BYTES + 1, 3 * CHUNK_BYTES, 4 * CHUNK_BYTES, 6 * CHUNK_BYTES + 9]
        {
            let (bytes, hashes) = hashed(len);
            let blob = Blob::of(&bytes);
            assert_eq!(ChunkHashes::verified(blob, hashes.as_bytes()), Some(hashes.clone()));
            assert!(bytes.chunks(CHUNK_BYTES).enumerate().all(|(index, chunk)| hashes.verify(index, chunk)));
        }
    }

    #[test]
    fn a_flipped_or_misplaced_chunk_or_hash_is_refused() {
        for len in [100, 3 * CHUNK_BYTES] {
            let (mut bytes, hashes) = hashed(len);
            let first = &mut bytes[..len.min(CHUNK_BYTES)];
            assert!(!hashes.verify(1, first) && !hashes.verify(9, first) && !hashes.verify(0, &first[1..]));
            first[7] ^= 1;
            assert!(!hashes.verify(0, first));
        }
        let (_, hashes) = hashed(3 * CHUNK_BYTES);
        let mut forged = hashes.as_bytes().to_vec();
        forged[40] ^= 1;
        assert_eq!(ChunkHashes::verified(hashes.blob(), &forged), None);
        assert_eq!(ChunkHashes::verified(hashes.blob(), &[]), None);
    }
}
