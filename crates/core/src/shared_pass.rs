//! The digests of a block and of its equal parts, from one pass over its bytes.
//!
//! XXH3 reduces each KiB to eight sums that depend on nothing before it, and only then mixes them into its state. So if
//! every part begins at a whole KiB, the block's digest and the part's can share the sums, which are nearly all the work.
//! No library shows them. The tests of `leaves` hold the digests to the library's.

use std::arch::x86_64::{_mm512_add_epi64 as add, *};
use std::mem::transmute;
use std::sync::LazyLock;

use twox_hash::xxhash3_128::{DEFAULT_SECRET_LENGTH, SecretBuffer};
use zerocopy::IntoBytes;

use crate::Digest;

const ROUND_BYTES: usize = 1 << 10;
const STRIPE_BYTES: usize = 64;
/// How far ahead it asks for bytes that may be in no cache.
const AHEAD_BYTES: usize = 4 << 10;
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

static SECRET: LazyLock<&[u8; DEFAULT_SECRET_LENGTH]> =
    LazyLock::new(|| SecretBuffer::default().into_secret());

type Round = [u8; ROUND_BYTES];
/// Eight words.
type Words = __m512i;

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
    /// `None` unless the parts of `len` bytes are whole rounds, and the processor has AVX-512.
    pub(crate) fn new(len: usize) -> Option<Self> {
        let is_possible =
            len > 0 && len.is_multiple_of(PARTS * ROUND_BYTES) && is_x86_feature_detected!("avx512f");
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
        // SAFETY: `new` has found AVX-512.
        unsafe { self.take(rounds) };
        self.pending.extend_from_slice(rest);
    }

    /// The digests of the block and of its parts. It panics unless it has had all of them.
    pub(crate) fn finish(self) -> (Digest, [[u8; 16]; PARTS]) {
        assert_eq!((self.rounds, self.pending.len()), (PARTS * self.part_rounds, 0));
        self.digests
    }

    #[target_feature(enable = "avx512f")]
    fn take(&mut self, mut rounds: &[Round]) {
        let secret = *SECRET;
        while !rounds.is_empty() {
            let inner = rounds.len().min(self.part_rounds - 1 - self.rounds % self.part_rounds);
            let (mut whole, mut part) = (self.whole, self.part);
            for round in rounds.split_off(..inner).expect("it has so many") {
                let sums = sums(round, secret, LAST_KEY);
                (whole, part) = (scramble(add(whole, sums), secret), scramble(add(part, sums), secret));
            }
            (self.whole, self.part, self.rounds) = (whole, part, self.rounds + inner);
            if let Some(last) = rounds.split_off_first() {
                self.end_part(last, secret);
            }
        }
    }

    #[target_feature(enable = "avx512f")]
    fn end_part(&mut self, last: &Round, secret: &[u8; DEFAULT_SECRET_LENGTH]) {
        let (index, part_bytes) = (self.rounds / self.part_rounds, self.part_rounds * ROUND_BYTES);
        let final_sums = sums(last, secret, FINAL_KEY);
        self.digests.1[index] = merge(add(self.part, final_sums), secret, part_bytes).0;
        if index + 1 == PARTS {
            self.digests.0 = merge(add(self.whole, final_sums), secret, PARTS * part_bytes);
        }
        self.whole = scramble(add(self.whole, sums(last, secret, LAST_KEY)), secret);
        (self.part, self.rounds) = (load(START.as_bytes(), 0), self.rounds + 1);
    }
}

/// What a round adds to a state.
#[inline]
#[target_feature(enable = "avx512f")]
fn sums(round: &Round, secret: &[u8; DEFAULT_SECRET_LENGTH], last_key: usize) -> Words {
    let (mut products, mut words) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    for stripe in 0..ROUND_BYTES / STRIPE_BYTES {
        _mm_prefetch::<_MM_HINT_T0>(round.as_ptr().wrapping_add(stripe * STRIPE_BYTES + AHEAD_BYTES).cast());
        let data = load(round, stripe * STRIPE_BYTES);
        let key = load(secret, if 8 * stripe == LAST_KEY { last_key } else { 8 * stripe });
        let mixed = _mm512_xor_si512(data, key);
        products = add(products, _mm512_mul_epu32(mixed, _mm512_srli_epi64::<32>(mixed)));
        words = add(words, data);
    }
    // Each word counts for its neighbour.
    add(products, _mm512_shuffle_epi32::<0x4E>(words))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn scramble(state: Words, secret: &[u8; DEFAULT_SECRET_LENGTH]) -> Words {
    let (key, prime) = (load(secret, SCRAMBLE_KEY), _mm512_set1_epi64(START[7] as i64));
    let mixed = _mm512_xor_si512(_mm512_xor_si512(state, _mm512_srli_epi64::<47>(state)), key);
    let high = _mm512_mul_epu32(_mm512_srli_epi64::<32>(mixed), prime);
    add(_mm512_mul_epu32(mixed, prime), _mm512_slli_epi64::<32>(high))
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
