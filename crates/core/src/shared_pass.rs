//! The digests of a block and of its equal parts, from one pass over its bytes.
//!
//! XXH3 reduces each KiB to eight sums that depend on nothing before it, and only then mixes them into its state. So if
//! every part begins at a whole KiB, the block's digest and the part's can share the sums, which are nearly all the work.
//! No library shows them. The tests of `leaves` hold the digests to the library's.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::sync::LazyLock;

use smallvec::SmallVec;
use twox_hash::xxhash3_128::{DEFAULT_SECRET_LENGTH, SecretBuffer};
use zerocopy::IntoBytes;

use crate::Digest;

const ROUND_BYTES: usize = 1 << 10;
const STRIPE_BYTES: usize = 64;
/// How far ahead it asks for bytes that may be in no cache.
const AHEAD_BYTES: usize = 1 << 10;
/// It reads at two places, up to so many rounds apart. A core gets a third more from memory that way.
const STREAM_ROUNDS: usize = 128;
/// The state before any byte. These and the offsets into the secret are XXH3's.
const START: [u64; 8] = [
    0xC2B2_AE3D,
    0x9E37_79B1_85EB_CA87,
    0xC2B2_AE3D_27D4_EB4F,
    0x1656_67B1_9E37_79F9,
    0x85EB_CA77_C2B2_AE63,
    0x85EB_CA77,
    0x27D4_EB2F_1656_67C5,
    0x9E37_79B1,
];
/// The key of a round's last stripe, and what takes its place in an input's last round.
const LAST_KEY: usize = 120;
const FINAL_KEY: usize = 121;
const SCRAMBLE_KEY: usize = 128;
const MERGE_KEYS: [usize; 2] = [11, 117];

static SECRET: LazyLock<&Secret> = LazyLock::new(|| SecretBuffer::default().into_secret());

type Secret = [u8; DEFAULT_SECRET_LENGTH];
type Round = [u8; ROUND_BYTES];
/// Eight words.
type Words = [__m256i; 2];

/// Hashes a block of `PARTS` equal parts, piece by piece.
pub(crate) struct SharedPass<const PARTS: usize> {
    part_rounds: usize,
    /// How many have been taken.
    rounds: usize,
    whole: Words,
    part: Words,
    digests: (Digest, [[u8; 16]; PARTS]),
    /// The start of a round that a piece has ended in.
    pending: Vec<u8>,
}

impl<const PARTS: usize> SharedPass<PARTS> {
    /// `None` unless the parts of `len` bytes are whole rounds, and the processor has AVX2.
    pub(crate) fn new(len: usize) -> Option<Self> {
        let is_possible =
            len > 0 && len.is_multiple_of(PARTS * ROUND_BYTES) && is_x86_feature_detected!("avx2");
        is_possible.then(|| Self {
            part_rounds: len / PARTS / ROUND_BYTES,
            rounds: 0,
            whole: load(START.as_bytes(), 0),
            part: load(START.as_bytes(), 0),
            digests: (Digest([0; _]), [[0; _]; _]),
            pending: Vec::new(),
        })
    }

    /// Adds the block's next bytes. It panics beyond the block's end.
    pub(crate) fn update(&mut self, mut bytes: &[u8]) {
        if !self.pending.is_empty() {
            let missing = bytes.len().min(ROUND_BYTES - self.pending.len());
            self.pending.extend_from_slice(bytes.split_off(..missing).expect("it has so many"));
            if let Ok(round) = Round::try_from(&self.pending[..]) {
                self.pending.clear();
                self.update(&round);
            }
        }
        let (rounds, rest) = bytes.as_chunks();
        // SAFETY: `new` has found AVX2.
        unsafe { self.take(rounds) };
        self.pending.extend_from_slice(rest);
    }

    /// The digests of the block and of its parts. It panics unless it has had all of them.
    pub(crate) fn finish(self) -> (Digest, [[u8; 16]; PARTS]) {
        assert_eq!((self.rounds, self.pending.len()), (PARTS * self.part_rounds, 0));
        self.digests
    }

    #[target_feature(enable = "avx2")]
    fn take(&mut self, mut rounds: &[Round]) {
        let (secret, mut waiting) = (*SECRET, SmallVec::<[Words; STREAM_ROUNDS]>::new());
        while let Some(first) = rounds.first() {
            let inner = rounds.len().min(self.part_rounds - 1 - self.rounds % self.part_rounds);
            let (half, mut states) = (STREAM_ROUNDS.min(inner / 2), (self.whole, self.part));
            for at in 0..half {
                let [near, far] = sums([&rounds[at], &rounds[half + at]], secret, LAST_KEY);
                states = mix(states, near, secret);
                waiting.push(far);
            }
            for far in &waiting {
                states = mix(states, *far, secret);
            }
            waiting.clear();
            if half == 0 {
                states = mix(states, sums([first], secret, LAST_KEY)[0], secret);
            }
            if inner == 0 {
                self.end_part(first, secret);
                states.1 = load(START.as_bytes(), 0);
            }
            let taken = (2 * half).max(1);
            ((self.whole, self.part), self.rounds, rounds) = (states, self.rounds + taken, &rounds[taken..]);
        }
    }

    #[target_feature(enable = "avx2")]
    fn end_part(&mut self, last: &Round, secret: &Secret) {
        let (index, part_bytes) = (self.rounds / self.part_rounds, self.part_rounds * ROUND_BYTES);
        let [final_sums] = sums([last], secret, FINAL_KEY);
        self.digests.1[index] = merge(add(self.part, final_sums), secret, part_bytes).0;
        if index + 1 == PARTS {
            self.digests.0 = merge(add(self.whole, final_sums), secret, PARTS * part_bytes);
        }
    }
}

/// What each of these rounds adds to a state. They are read side by side.
#[inline]
#[target_feature(enable = "avx2")]
fn sums<const N: usize>(rounds: [&Round; N], secret: &Secret, last_key: usize) -> [Words; N] {
    let zeros = [[_mm256_setzero_si256(); 2]; N];
    let (mut products, mut words) = (zeros, zeros);
    for stripe in 0..ROUND_BYTES / STRIPE_BYTES {
        let key = load(secret, if 8 * stripe == LAST_KEY { last_key } else { 8 * stripe });
        for n in 0..N {
            let ahead = rounds[n].as_ptr().wrapping_add(stripe * STRIPE_BYTES + AHEAD_BYTES);
            _mm_prefetch::<_MM_HINT_T0>(ahead.cast());
            let data = load(rounds[n], stripe * STRIPE_BYTES);
            products[n] = add(products[n], [product(data[0], key[0]), product(data[1], key[1])]);
            words[n] = add(words[n], data);
        }
    }
    for n in 0..N {
        // Each word counts for its neighbour.
        let [low, high] = words[n];
        products[n] =
            add(products[n], [_mm256_shuffle_epi32::<0x4E>(low), _mm256_shuffle_epi32::<0x4E>(high)]);
    }
    products
}

#[inline]
#[target_feature(enable = "avx2")]
fn product(data: __m256i, key: __m256i) -> __m256i {
    let mixed = _mm256_xor_si256(data, key);
    _mm256_mul_epu32(mixed, _mm256_srli_epi64::<32>(mixed))
}

/// The states of the block and of its part after a round with these sums.
#[inline]
#[target_feature(enable = "avx2")]
fn mix((whole, part): (Words, Words), sums: Words, secret: &Secret) -> (Words, Words) {
    let (whole, part, key) = (add(whole, sums), add(part, sums), load(secret, SCRAMBLE_KEY));
    (
        [scramble(whole[0], key[0]), scramble(whole[1], key[1])],
        [scramble(part[0], key[0]), scramble(part[1], key[1])],
    )
}

#[inline]
#[target_feature(enable = "avx2")]
fn scramble(state: __m256i, key: __m256i) -> __m256i {
    let prime = _mm256_set1_epi64x(START[7] as i64);
    let mixed = _mm256_xor_si256(_mm256_xor_si256(state, _mm256_srli_epi64::<47>(state)), key);
    let high = _mm256_mul_epu32(_mm256_srli_epi64::<32>(mixed), prime);
    _mm256_add_epi64(_mm256_mul_epu32(mixed, prime), _mm256_slli_epi64::<32>(high))
}

#[inline]
#[target_feature(enable = "avx2")]
fn add(one: Words, other: Words) -> Words {
    [_mm256_add_epi64(one[0], other[0]), _mm256_add_epi64(one[1], other[1])]
}

/// The digest of an input of `len` bytes that has left this state.
fn merge(state: Words, secret: &[u8], len: usize) -> Digest {
    let half = |key: usize, start: u64| {
        // SAFETY: any bytes are valid words.
        let [state, key] = unsafe { transmute::<[Words; 2], [[[u64; 2]; 4]; 2]>([state, load(secret, key)]) };
        let sum = state.into_iter().zip(key).fold(start, |sum, (pair, key)| {
            let product = u128::from(pair[0] ^ key[0]) * u128::from(pair[1] ^ key[1]);
            sum.wrapping_add(product as u64 ^ (product >> 64) as u64)
        });
        let sum = (sum ^ sum >> 37).wrapping_mul(0x1656_6791_9E37_79F9);
        u128::from(sum ^ sum >> 32)
    };
    let [low, high] = [START[1], START[2]].map(|prime| (len as u64).wrapping_mul(prime));
    Digest::from(half(MERGE_KEYS[0], low) | half(MERGE_KEYS[1], !high) << 64)
}

#[inline(always)]
fn load(bytes: &[u8], at: usize) -> Words {
    // SAFETY: the slice has a stripe's bytes, and any are valid words.
    unsafe { bytes[at..at + STRIPE_BYTES].as_ptr().cast::<Words>().read_unaligned() }
}
