//! Keys, names and bytes, all made from serial numbers so that none of them has to be remembered.
//!
//! A block's bytes are a window into a large random pool, which costs nothing to make or to look up.
//! Windows start at any value, and two serial numbers share one only if they are over 134 million apart.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{Key, KeyList, KeyListBuilder, MAX_BLOCK_BYTES, Namespace, Version};

pub(crate) const NAMESPACE: &str = "bench";

/// Windows start within this many bytes.
const STARTS_BYTES: usize = 1 << 28;

/// Between the starts of two shards. It is a prime larger than the pool, so it visits every start.
const SHARD_STRIDE: u64 = 1_000_000_007;

/// How many draws the bf16 and fp8 values are picked from, since drawing each afresh would take seconds.
const DRAWS: usize = 1 << 16;

// Static, so that handing out a window touches no shared reference count. They are the same in every process.
static RANDOM_POOL: LazyLock<MmapMut> = LazyLock::new(|| pool(|random| random));
static BF16_POOL: LazyLock<MmapMut> = LazyLock::new(|| {
    let draws: Vec<_> = (0..DRAWS as u64).map(draw_bf16).collect();
    let pick = |random: u64, shift| u64::from(draws[(random >> shift) as usize % DRAWS]) << shift;
    pool(|random| pick(random, 0) | pick(random, 16) | pick(random, 32) | pick(random, 48))
});

static FP8_POOL: LazyLock<MmapMut> = LazyLock::new(|| {
    let draws: Vec<_> = (0..DRAWS as u64).map(|number| to_e4m3(draw_bf16(number))).collect();
    pool(|random| {
        let pick = |i: usize| draws[([random, mix(random)][i / 4] >> (i % 4 * 16)) as usize % DRAWS];
        u64::from_le_bytes(std::array::from_fn(pick))
    })
});

/// What blocks and shards are made of.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Values {
    /// Bytes that cannot be compressed.
    #[default]
    Random,
    /// Numbers like those of a real cache.
    Bf16,
    /// The same numbers, rounded to e4m3.
    Fp8,
}

/// The source of one run's blocks.
pub(crate) struct Contents {
    pool: &'static [u8],
    /// The size of one value, at a multiple of which every window starts.
    value_bytes: usize,
    /// How many windows there are. It is prime and larger than any block, so every stride visits all.
    windows: u64,
    /// From one block's window to the next, in values.
    stride: u64,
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
    pub(crate) fn new(block_bytes: usize, values: Values) -> Self {
        Self::salted(block_bytes, values, rand::random())
    }

    /// The same keys, names and bytes wherever it is made with this salt.
    pub(crate) fn salted(block_bytes: usize, values: Values, salt: u64) -> Self {
        let salt = [1, 2, 3, 4].map(|word| mix(mix(salt).wrapping_add(word)));
        let namespace = Namespace::new(NAMESPACE).expect("it is a valid name");
        let (pool, value_bytes, windows) = match values {
            Values::Random => (&RANDOM_POOL[..], 1, (1 << 28) - 57),
            Values::Bf16 => (&BF16_POOL[..], 2, (1 << 27) - 39),
            Values::Fp8 => (&FP8_POOL[..], 1, (1 << 28) - 57),
        };
        let stride = block_bytes.div_ceil(value_bytes) as u64;
        Self {
            pool,
            value_bytes,
            windows,
            stride,
            block_bytes,
            salt,
            namespace,
            next_serial: AtomicU64::new(0),
        }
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
        let start = serial.0 % self.windows * self.stride % self.windows;
        &self.pool[start as usize * self.value_bytes..][..self.block_bytes]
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
            let room = ((self.pool.len() - len) / self.value_bytes) as u64;
            &self.pool[(number % room * SHARD_STRIDE % room) as usize * self.value_bytes..][..len]
        };
        match len <= STARTS_BYTES {
            true => Bytes::from_static(window(len)),
            false => {
                let starts = (0..len).step_by(STARTS_BYTES);
                starts
                    .map(|start| window((len - start).min(STARTS_BYTES)))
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

    pub(crate) fn key_list(&self, serials: impl Iterator<Item = KeySerial>, len: u32) -> KeyList {
        let mut keys = KeyListBuilder::with_capacity(len as usize);
        serials
            .take(len as usize)
            .for_each(|serial| keys.push(&self.key(serial)).expect("32 bytes make a key"));
        keys.finish()
    }

    pub(crate) fn client_key(&self, serial: KeySerial) -> Key {
        Key::new(&self.key(serial)).expect("32 bytes make a key")
    }
}

/// `shard` with each of its 16-bit values changed with the probability `share`. The `seed` fixes which, and how.
pub(crate) fn changed(shard: &[u8], share: f64, seed: u64) -> Bytes {
    let (mut bytes, mut draws) = (shard.to_vec(), (mix(seed) >> 1..).map(mix));
    let mut values = bytes.as_chunks_mut::<2>().0.iter_mut();
    while let Some(draw) = draws.next().filter(|_| share > 0.0) {
        // The gaps between independent choices have a geometric distribution.
        let uniform = ((draw >> 16) + 1) as f64 / (1u64 << 48) as f64;
        let Some(value) = values.nth((uniform.ln() / (-share).ln_1p()) as usize) else { break };
        *value = (u16::from_le_bytes(*value) ^ (draw as u16).max(1)).to_le_bytes();
    }
    bytes.into()
}

/// Memory for every window, filled with what `word` makes of random numbers.
fn pool(word: impl Fn(u64) -> u64 + Sync) -> MmapMut {
    let mut pool =
        MmapMut::map_anon(STARTS_BYTES + MAX_BLOCK_BYTES).expect("memory for the pool of contents");
    // Huge pages only make checks cheaper, so a kernel without them is no error.
    let _ = pool.advise(Advice::HugePage);
    pool.par_chunks_mut(2 << 20).enumerate().for_each(|(number, chunk)| {
        for (i, bytes) in ((number as u64 + 1) << 32..).zip(chunk.as_chunks_mut().0) {
            *bytes = word(mix(i)).to_le_bytes();
        }
    });
    pool
}

/// A standard normal draw times 2 to the power of another with deviation 0.9, both by the Box-Muller transform.
fn draw_bf16(number: u64) -> u16 {
    let uniform = |i| ((mix(2 * number + i) >> 11) + 1) as f64 / (1u64 << 53) as f64;
    let (radius, (sin, cos)) =
        ((-2.0 * uniform(1).ln()).sqrt(), (std::f64::consts::TAU * uniform(2)).sin_cos());
    let value = radius * cos * (0.9 * radius * sin).exp2();
    (((value as f32).to_bits() + (1 << 15)) >> 16) as u16
}

/// The nearest number with four bits of exponent and three of fraction, ties to even. The largest is 448.
fn to_e4m3(bf16: u16) -> u8 {
    let magnitude = f32::from_bits(u32::from(bf16) << 16).abs().clamp(0.0, 448.0);
    // Numbers below 2^-6 are spaced like those just above it.
    let exponent = ((magnitude.to_bits() >> 23) as i32 - 127).max(-6);
    let eighths = (magnitude * 2f32.powi(3 - exponent)).round_ties_even() as i32;
    (bf16 >> 8) as u8 & 0x80 | ((exponent + 6) * 8 + eighths) as u8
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
        for contents in [Values::Random, Values::Bf16].map(|values| Contents::new(2 << 20, values)) {
            let starts: HashSet<_> = (0..100_000).map(|n| &contents.bytes(BytesSerial(n))[..16]).collect();
            assert_eq!(starts.len(), 100_000);
        }
    }

    #[test]
    fn the_exponents_of_bf16_blocks_and_shards_hold_as_many_bits_as_a_real_caches() {
        let contents = Contents::new(1 << 20, Values::Bf16);
        // Far enough for the windows to have wrapped around the pool.
        let blocks = [0, 256, 257, 1001].map(|n| Bytes::from_static(contents.bytes(BytesSerial(n))));
        for bytes in blocks.into_iter().chain((0..8).map(|_| contents.shard(1 << 20))) {
            let mut shares = [0.0; 256];
            for value in bytes.as_chunks().0 {
                shares[usize::from(u16::from_le_bytes(*value) >> 7) % 256] += 2.0 / bytes.len() as f64;
            }
            let bits: f64 =
                shares.iter().filter(|share| **share > 0.0).map(|share| -share * share.log2()).sum();
            assert!((bits - 2.85).abs() < 0.03, "{bits}");
        }
    }

    #[test]
    fn a_step_changes_its_share_of_the_values() {
        for (share, least, most) in [(0.0, 0, 0), (0.02, 1850, 2150), (1.0, 100_000, 100_000)] {
            let count = changed(&[0; 200_000], share, 1).chunks(2).filter(|value| *value != [0, 0]).count();
            assert!((least..=most).contains(&count), "{count}");
        }
    }

    #[test]
    fn fp8_values_are_the_nearest_of_e4m3() {
        let values = [0.0f32, 1.0, -1.5, 1.0625, 1.1875, 1.96875, 448.0, 1e6, 0.015625, 0.001953125, 1e-4];
        let codes = values.map(|value| to_e4m3((value.to_bits() >> 16) as u16));
        assert_eq!(codes, [0x00, 0x38, 0xbc, 0x38, 0x3a, 0x40, 0x7e, 0x7e, 0x08, 0x01, 0x00]);
    }

    #[test]
    fn keys_and_names_are_salted_each_run() {
        let (one, other) = (Contents::new(64, Values::Random), Contents::new(64, Values::Random));
        assert_ne!(one.key(KeySerial(1)), other.key(KeySerial(1)));
        assert_ne!(one.session_name(1), other.session_name(1));
    }
}
