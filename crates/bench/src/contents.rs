//! Keys, names and bytes, all made from serial numbers so that none of them has to be remembered.
//!
//! A block's bytes are a window into a large random pool, which costs nothing to make or to look up.
//! Windows start at any byte, and two serial numbers share one only if they are 268 million apart.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use rayon::prelude::*;
use tensorkeel_core::{Key, MAX_BLOCK_BYTES, Namespace, Version};

pub(crate) const NAMESPACE: &str = "bench";

/// How many windows there are. It is prime and larger than any block, so every stride visits all.
const WINDOWS: u64 = (1 << 28) - 57;

/// Between the starts of two shards. It is a prime larger than the pool, so it visits every start.
const SHARD_STRIDE: u64 = 1_000_000_007;

/// Static, so that handing out a window touches no shared reference count. It is the same in every process.
static POOL: LazyLock<MmapMut> = LazyLock::new(|| {
    let mut pool = MmapMut::map_anon((1 << 28) + MAX_BLOCK_BYTES).expect("memory for the pool of contents");
    // Huge pages only make checks cheaper, so a kernel without them is no error.
    let _ = pool.advise(Advice::HugePage);
    pool.par_chunks_mut(2 << 20).enumerate().for_each(|(number, chunk)| {
        for (i, word) in ((number as u64 + 1) << 32..).zip(chunk.as_chunks_mut().0) {
            *word = mix(i).to_le_bytes();
        }
    });
    pool
});

/// The source of one run's blocks.
pub(crate) struct Contents {
    pool: &'static [u8],
    block_bytes: usize,
    salt: [u64; 4],
    namespace: Namespace,
    next_serial: AtomicU64,
}

/// Names a key. Those of sessions come from [`Contents::serials`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct KeySerial(pub(crate) u64);

/// Names a block's bytes. A key that is stored again gets another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct BytesSerial(pub(crate) u64);

impl Contents {
    pub(crate) fn new(block_bytes: usize) -> Self {
        Self::salted(block_bytes, rand::random())
    }

    /// The same keys, names and bytes wherever it is made with this salt.
    pub(crate) fn salted(block_bytes: usize, salt: u64) -> Self {
        let salt = [1, 2, 3, 4].map(|word| mix(mix(salt).wrapping_add(word)));
        let namespace = Namespace::new(NAMESPACE).expect("it is a valid name");
        Self { pool: &POOL, block_bytes, salt, namespace, next_serial: AtomicU64::new(0) }
    }

    pub(crate) fn block_bytes(&self) -> usize {
        self.block_bytes
    }

    /// The first of `count` consecutive numbers that were never given out before.
    pub(crate) fn serials(&self, count: u32) -> u64 {
        self.next_serial.fetch_add(count.into(), Ordering::Relaxed)
    }

    pub(crate) fn session_name(&self, number: u64) -> String {
        format!("{:016x}-{number}", self.salt[0])
    }

    pub(crate) fn key(&self, serial: KeySerial) -> [u8; 32] {
        let mut key = [0; 32];
        for (word, salt) in key.as_chunks_mut().0.iter_mut().zip(self.salt) {
            *word = mix(serial.0 ^ salt).to_le_bytes();
        }
        key
    }

    pub(crate) fn bytes(&self, serial: BytesSerial) -> &'static [u8] {
        let start = serial.0 % WINDOWS * self.block_bytes as u64 % WINDOWS;
        &self.pool[start as usize..][..self.block_bytes]
    }

    /// The version that the layer must give this block.
    pub(crate) fn version(&self, key: KeySerial, bytes: BytesSerial) -> Version {
        Version::of(&self.namespace, &self.key(key), self.bytes(bytes))
    }

    /// The bytes of a new shard.
    pub(crate) fn shard(&self, len: usize) -> Bytes {
        self.numbered_shard(self.serials(1), len)
    }

    /// A window if one is long enough, and otherwise several joined.
    pub(crate) fn numbered_shard(&self, number: u64, len: usize) -> Bytes {
        let mut number = number + (self.salt[0] >> 32);
        let mut window = |len: usize| {
            number = number.wrapping_add(1 << 40);
            let room = (self.pool.len() - len) as u64;
            &self.pool[(number % room * SHARD_STRIDE % room) as usize..][..len]
        };
        match len <= WINDOWS as usize {
            true => Bytes::from_static(window(len)),
            false => {
                let starts = (0..len).step_by(WINDOWS as usize);
                starts
                    .map(|start| window((len - start).min(WINDOWS as usize)))
                    .collect::<Vec<_>>()
                    .concat()
                    .into()
            }
        }
    }

    /// A block in the form that the client takes.
    pub(crate) fn block(&self, key: KeySerial, bytes: BytesSerial) -> (Key, Bytes) {
        (self.client_key(key), Bytes::from_static(self.bytes(bytes)))
    }

    pub(crate) fn client_key(&self, serial: KeySerial) -> Key {
        Key::new(&self.key(serial)).expect("32 bytes make a key")
    }
}

/// Scrambles a number, one to one (the last step of SplitMix64).
pub(crate) fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn large_blocks_differ_long_after_they_have_covered_the_pool() {
        let contents = Contents::new(2 << 20);
        let starts: HashSet<_> = (0..100_000).map(|n| &contents.bytes(BytesSerial(n))[..16]).collect();
        assert_eq!(starts.len(), 100_000);
    }

    #[test]
    fn keys_and_names_are_salted_each_run() {
        let (one, other) = (Contents::new(64), Contents::new(64));
        assert_ne!(one.key(KeySerial(1)), other.key(KeySerial(1)));
        assert_ne!(one.session_name(1), other.session_name(1));
    }
}
