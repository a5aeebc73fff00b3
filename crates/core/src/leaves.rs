//! Digests of a block's eighths, so that a rank can check its own part without reading the others'.
//!
//! They are no part of the version, and are neither sent nor stored. A node computes them in the pass that gives or
//! confirms the version, and keeps them in its index. Eighths, unlike leaves of a fixed size, end exactly where the parts
//! of two, four or eight ranks do, whatever the block's length.

use std::ops::Range;

use twox_hash::XxHash3_128;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

#[cfg(target_arch = "x86_64")]
use crate::shared_pass::SharedPass;
use crate::{Digest, Version, VersionHasher};

const COUNT: usize = 8;
/// A smaller block has none. They would take over 1% of its size.
const MIN_BLOCK_BYTES: usize = 16 << 10;
/// So much is hashed twice in a row, the second time from the first cache.
const STEP_BYTES: usize = 16 << 10;

/// The leaves of one block. Zeros, like any bytes that have rotted, fit no block.
#[derive(Debug, Clone, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Leaves {
    digests: [[u8; 16]; COUNT],
    /// Covers the digests, and all that the version says of the block except its bytes.
    checksum: [u8; 16],
}

impl Leaves {
    /// The version of `bytes` under this name, and their leaves unless they are too few.
    pub fn of(namespace: Digest, key: &[u8], bytes: &[u8]) -> (Version, Option<Self>) {
        if bytes.len() < MIN_BLOCK_BYTES {
            return (Version::under(namespace, key, bytes), None);
        }
        let mut hasher = LeafHasher::new(bytes.len());
        bytes.chunks(STEP_BYTES).for_each(|step| hasher.update(step));
        hasher.finish(namespace, key)
    }

    /// Whether these are the leaves of that block.
    pub fn are_of(&self, namespace: Digest, key: &[u8], len: usize, version: Version) -> bool {
        self.checksum == checksum(&self.digests, namespace, key, len, version)
    }

    /// The digests of the equal pieces that make up exactly `part` of a block of `len` bytes, if any do.
    pub fn of_part(&self, len: usize, part: Range<usize>) -> Option<&[[u8; 16]]> {
        let leaf = |at| (0..=COUNT).find(|&leaf| start(len, leaf) == at && len.is_multiple_of(COUNT));
        self.digests.get(leaf(part.start)?..leaf(part.end)?)
    }

    /// Whether `part` of their `block` is intact. It reads only the leaves that overlap that.
    pub fn confirm(&self, block: &[u8], part: Range<usize>) -> bool {
        let leaves = (0..COUNT).map(|leaf| start(block.len(), leaf)..start(block.len(), leaf + 1));
        leaves
            .zip(self.digests)
            .filter(|(leaf, _)| leaf.start < part.end && part.start < leaf.end)
            .all(|(leaf, digest)| Digest::of(&block[leaf]).0 == digest)
    }
}

/// Computes what [`Leaves::of`] gives, piece by piece. Each piece may be read twice, so it should fit in a cache.
pub struct LeafHasher {
    /// Does all the work, for the lengths that allow it.
    #[cfg(target_arch = "x86_64")]
    shared: Option<SharedPass<COUNT>>,
    whole: VersionHasher,
    len: usize,
    /// How many bytes have gone into leaves.
    at: usize,
    /// How many of `digests` are complete, and the next.
    leaf: (usize, XxHash3_128),
    digests: [[u8; 16]; COUNT],
}

impl LeafHasher {
    /// For a block of `len` bytes.
    pub fn new(len: usize) -> Self {
        Self {
            #[cfg(target_arch = "x86_64")]
            shared: SharedPass::new(len).filter(|_| len >= MIN_BLOCK_BYTES),
            whole: VersionHasher::default(),
            len,
            at: 0,
            leaf: Default::default(),
            digests: [[0; _]; _],
        }
    }

    /// Adds the block's next bytes. It panics beyond the block's end.
    pub fn update(&mut self, mut bytes: &[u8]) {
        #[cfg(target_arch = "x86_64")]
        if let Some(shared) = &mut self.shared {
            return shared.update(bytes);
        }
        self.whole.update(bytes);
        while self.len >= MIN_BLOCK_BYTES && !bytes.is_empty() {
            let (leaf, hasher) = &mut self.leaf;
            let (digest, end) = (&mut self.digests[*leaf], start(self.len, *leaf + 1));
            let now;
            (now, bytes) = bytes.split_at(bytes.len().min(end - self.at));
            hasher.write(now);
            self.at += now.len();
            if self.at == end {
                *digest = Digest::from(std::mem::take(hasher).finish_128()).0;
                *leaf += 1;
            }
        }
    }

    /// The version of all the bytes, and their leaves, which fit no other version.
    pub fn finish(self, namespace: Digest, key: &[u8]) -> (Version, Option<Leaves>) {
        let leaves = |digests, version| Leaves {
            digests,
            checksum: checksum(&digests, namespace, key, self.len, version),
        };
        #[cfg(target_arch = "x86_64")]
        if let Some((contents, digests)) = self.shared.map(SharedPass::finish) {
            let version = Version::bind(namespace, key, self.len, contents);
            return (version, Some(leaves(digests, version)));
        }
        let version = self.whole.finish_under(namespace, key);
        (version, (self.leaf.0 == COUNT).then(|| leaves(self.digests, version)))
    }
}

/// It rounds as [`Part::within`](crate::engine::Part::within) does.
fn start(len: usize, leaf: usize) -> usize {
    len * leaf / COUNT
}

fn checksum(
    digests: &[[u8; 16]; COUNT],
    namespace: Digest,
    key: &[u8],
    len: usize,
    version: Version,
) -> [u8; 16] {
    let mut text = [version.0.0; COUNT + 1];
    text[..COUNT].copy_from_slice(digests);
    Version::bind(namespace, key, len, Digest::of(text.as_flattened())).0.0
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;
    use zerocopy::FromZeros;

    use super::*;
    use crate::engine::Part;

    const NAMESPACE: Digest = Digest([7; 16]);

    fn block(len: usize) -> Vec<u8> {
        (0..len).map(|at| (at % 251) as u8).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn pieces_give_the_same_leaves_and_the_version_is_unchanged(len in 1..60_000usize, piece in 100..70_000usize) {
            let (bytes, mut hasher) = (block(len), LeafHasher::new(len));
            bytes.chunks(piece).for_each(|piece| hasher.update(piece));
            let (version, leaves) = hasher.finish(NAMESPACE, b"key");

            prop_assert_eq!(version, Version::under(NAMESPACE, b"key", &bytes));
            prop_assert_eq!(leaves.is_some(), len >= MIN_BLOCK_BYTES);
            prop_assert_eq!(leaves, Leaves::of(NAMESPACE, b"key", &bytes).1);
        }

        #[test]
        fn leaves_of_whole_kib_have_the_librarys_digests(kib in prop_oneof![2..12usize, 250..270usize], piece in 1..9000usize, seed: u64) {
            let word = |at: u64| Digest::of([at, seed].as_bytes()).0;
            let bytes = Vec::from_iter((0..).flat_map(word).take((COUNT * kib) << 10));
            let mut hasher = LeafHasher::new(bytes.len());
            bytes.chunks(piece).for_each(|piece| hasher.update(piece));
            let (version, leaves) = hasher.finish(NAMESPACE, b"key");

            let of = |bytes: &[u8]| Digest::from(XxHash3_128::oneshot(bytes));
            prop_assert_eq!(version, Version::bind(NAMESPACE, b"key", bytes.len(), of(&bytes)));
            prop_assert_eq!(version, Version::under(NAMESPACE, b"key", &bytes));
            let digests = Vec::from_iter(bytes.chunks(kib << 10).map(|leaf| of(leaf).0));
            prop_assert_eq!(&leaves.as_ref().unwrap().digests[..], digests);
            prop_assert!(leaves.as_ref().unwrap().confirm(&bytes, 0..bytes.len()));
            prop_assert_eq!(leaves, Leaves::of(NAMESPACE, b"key", &bytes).1);
        }

        #[test]
        fn a_rank_finds_its_own_damage(len in MIN_BLOCK_BYTES..60_000, ranks in 1..=16u32, rotten: Index) {
            let (mut bytes, rotten) = (block(len), rotten.index(len));
            let leaves = Leaves::of(NAMESPACE, b"key", &bytes).1.unwrap();
            let parts = Vec::from_iter((0..ranks).map(|rank| Part::new(rank, ranks).unwrap().within(len)));
            prop_assert!(parts.iter().all(|part| leaves.confirm(&bytes, part.clone())));
            bytes[rotten] ^= 1;

            // Where the ranks divide the leaves, none reads a byte of another's.
            for part in parts.into_iter().filter(|part| part.contains(&rotten) || 8 % ranks == 0) {
                prop_assert_eq!(leaves.confirm(&bytes, part.clone()), !part.contains(&rotten));
            }
        }
    }

    #[test]
    fn leaves_fit_only_their_own_block_and_only_while_they_are_intact() {
        let len = MIN_BLOCK_BYTES;
        let (version, leaves) = Leaves::of(NAMESPACE, b"key", &block(len));
        let leaves = leaves.unwrap();

        assert!(leaves.are_of(NAMESPACE, b"key", len, version));
        assert!(!leaves.are_of(Digest([8; 16]), b"key", len, version));
        assert!(!leaves.are_of(NAMESPACE, b"kez", len, version));
        assert!(!leaves.are_of(NAMESPACE, b"key", len + 1, version));
        assert!(!leaves.are_of(NAMESPACE, b"key", len, Version(NAMESPACE)));
        assert!(!Leaves::new_zeroed().are_of(NAMESPACE, b"key", len, version));
        for at in 0..size_of::<Leaves>() {
            let mut rotten = leaves.clone();
            rotten.as_mut_bytes()[at] ^= 1;
            assert!(!rotten.are_of(NAMESPACE, b"key", len, version));
        }
    }
}
