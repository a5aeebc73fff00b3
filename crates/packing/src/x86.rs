//! The same codes, compiled for wider registers and with instructions in place of [`crate::bits`] and [`crate::lanes`].

use std::arch::x86_64::*;
use std::mem::transmute;
use std::sync::LazyLock;

use crate::lanes::{Lanes, Row};
use crate::{Codes, Malformed, fp8, frame};

const ONES: u64 = u64::MAX / 0xff;

/// This one, if it has at least AVX2 and a fast BMI2.
pub(crate) static BEST: LazyLock<Option<Processor>> = LazyLock::new(|| {
    let signature = __cpuid(1).eax;
    let family = (signature >> 8 & 0xf) + (signature >> 20 & 0xff);
    // AMD's processors before Zen 3 take up to hundreds of cycles for those instructions.
    let suits = !(0x15..=0x18).contains(&family)
        && is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt");
    let is_wide = is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("avx512vl");
    suits.then_some(Processor { is_wide })
});

/// Shows that the processor has the features of [`Narrow`], and perhaps those of [`Wide`].
#[derive(Clone, Copy)]
pub(crate) struct Processor {
    is_wide: bool,
}

/// AVX2 and BMI2. Like [`Wide`], it is made only by a function that needs its features.
#[derive(Clone, Copy)]
struct Narrow;

/// AVX-512 with VBMI2.
#[derive(Clone, Copy)]
struct Wide;

/// A method of [`Processor`] whose body is compiled for each set of features.
macro_rules! compiled_twice {
    ($name:ident($($argument:ident: $type:ty),*) -> $result:ty, |$lanes:ident| $body:expr) => {
        pub(crate) fn $name(self, $($argument: $type),*) -> $result {
            #[target_feature(enable = "avx2,bmi2,popcnt")]
            fn narrow($($argument: $type),*) -> $result {
                let $lanes = Narrow;
                $body
            }
            #[target_feature(enable = "avx512vbmi2,avx512vl,bmi2,popcnt")]
            fn wide($($argument: $type),*) -> $result {
                let $lanes = Wide;
                $body
            }
            // SAFETY: The processor has the features.
            unsafe { if self.is_wide { wide($($argument),*) } else { narrow($($argument),*) } }
        }
    };
}

impl Processor {
    compiled_twice!(pack(raw: &[u8], codes: Codes, packed: &mut Vec<u8>) -> (), |lanes| {
        frame::pack_all(raw, codes, (|word, mask| _pext_u64(word, mask), lanes), packed)
    });
    compiled_twice!(unpack(packed: &[u8], raw: &mut [u8]) -> Result<(), Malformed>, |lanes| {
        frame::unpack_all(packed, (|word, mask| _pdep_u64(word, mask), lanes), raw)
    });
    compiled_twice!(is_fp8(frame: &[u8]) -> bool, |lanes| fp8::ranking(frame, lanes).is_some());

    #[cfg(test)]
    pub(crate) fn narrowed(self) -> Self {
        Self { is_wide: false }
    }
}

impl Lanes for Narrow {
    #[inline(always)]
    fn look_up(self, table: &[u8; 16], row: &Row) -> Row {
        // SAFETY: The processor has the features, and any bytes are a vector.
        unsafe {
            let table = _mm256_broadcastsi128_si256(transmute::<[u8; 16], __m128i>(*table));
            let [low, high] = transmute::<Row, [__m256i; 2]>(*row);
            transmute([_mm256_shuffle_epi8(table, low), _mm256_shuffle_epi8(table, high)])
        }
    }

    #[inline(always)]
    fn above(self, row: &Row, limit: u8) -> u64 {
        // SAFETY: As above.
        unsafe {
            let ([low, high], limit) = (transmute::<Row, [__m256i; 2]>(*row), _mm256_set1_epi8(limit as i8));
            let low = _mm256_movemask_epi8(_mm256_cmpgt_epi8(low, limit)) as u32;
            let high = _mm256_movemask_epi8(_mm256_cmpgt_epi8(high, limit)) as u32;
            u64::from(low) | u64::from(high) << 32
        }
    }

    #[inline(always)]
    fn add_bits(self, row: &Row, bits: u64) -> Row {
        let mut row = *row;
        for (word, bits) in row.as_chunks_mut().0.iter_mut().zip(bits.to_le_bytes()) {
            *word = (u64::from_le_bytes(*word) + self.spread(bits)).to_le_bytes();
        }
        row
    }

    #[inline(always)]
    fn compress(self, row: &Row, mask: u64, out: &mut Row) {
        let mut at = 0;
        for (word, mask) in row.as_chunks().0.iter().zip(mask.to_le_bytes()) {
            // SAFETY: The processor has the feature.
            let selected = unsafe { _pext_u64(u64::from_le_bytes(*word), self.spread(mask) * 0xff) };
            out[at..at + 8].copy_from_slice(&selected.to_le_bytes());
            at += mask.count_ones() as usize;
        }
    }

    #[inline(always)]
    fn expand(self, row: &Row, mask: u64, other: u8, out: &mut Row) {
        let (mut at, mut next) = (0, [0; 8]);
        for (word, mask) in out.as_chunks_mut().0.iter_mut().zip(mask.to_le_bytes()) {
            next.copy_from_slice(&row[at..at + 8]);
            let places = self.spread(mask) * 0xff;
            // SAFETY: The processor has the feature.
            let selected = unsafe { _pdep_u64(u64::from_le_bytes(next), places) };
            *word = (selected | (ONES * u64::from(other)) & !places).to_le_bytes();
            at += mask.count_ones() as usize;
        }
    }
}

impl Narrow {
    /// A byte for each bit.
    #[inline(always)]
    fn spread(self, bits: u8) -> u64 {
        // SAFETY: The processor has the feature.
        unsafe { _pdep_u64(bits.into(), ONES) }
    }
}

impl Lanes for Wide {
    #[inline(always)]
    fn look_up(self, table: &[u8; 16], row: &Row) -> Row {
        // SAFETY: The processor has the features, and any bytes are a vector.
        unsafe {
            let table = _mm512_broadcast_i32x4(transmute::<[u8; 16], __m128i>(*table));
            transmute(_mm512_shuffle_epi8(table, vector(row)))
        }
    }

    #[inline(always)]
    fn above(self, row: &Row, limit: u8) -> u64 {
        // SAFETY: As above.
        unsafe { _mm512_cmpgt_epu8_mask(vector(row), _mm512_set1_epi8(limit as i8)) }
    }

    #[inline(always)]
    fn add_bits(self, row: &Row, bits: u64) -> Row {
        // SAFETY: As above.
        unsafe { transmute(_mm512_sub_epi8(vector(row), _mm512_movm_epi8(bits))) }
    }

    #[inline(always)]
    fn compress(self, row: &Row, mask: u64, out: &mut Row) {
        // SAFETY: As above.
        *out =
            unsafe { transmute::<__m512i, Row>(_mm512_mask_compress_epi8(vector(row), mask, vector(row))) };
    }

    #[inline(always)]
    fn expand(self, row: &Row, mask: u64, other: u8, out: &mut Row) {
        let others = vector(&[other; _]);
        // SAFETY: As above.
        *out = unsafe { transmute::<__m512i, Row>(_mm512_mask_expand_epi8(others, mask, vector(row))) };
    }
}

#[inline(always)]
fn vector(row: &Row) -> __m512i {
    // SAFETY: Any bytes are a vector.
    unsafe { transmute(*row) }
}
