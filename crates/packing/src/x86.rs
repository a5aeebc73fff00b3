//! The same code, compiled for wider registers and with instructions in place of [`crate::bits`].

use std::arch::x86_64::{__cpuid, _pdep_u64, _pext_u64};
use std::sync::LazyLock;

use crate::{Malformed, frame};

/// Whether the functions below may be called, and are fast.
pub(crate) static SUITS: LazyLock<bool> = LazyLock::new(|| {
    let signature = __cpuid(1).eax;
    let family = (signature >> 8 & 0xf) + (signature >> 20 & 0xff);
    // AMD's processors before Zen 3 take up to hundreds of cycles for those instructions.
    !(0x15..=0x18).contains(&family)
        && is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
});

#[target_feature(enable = "avx2,bmi2,popcnt")]
pub(crate) fn pack(raw: &[u8], packed: &mut Vec<u8>) {
    frame::pack_all(raw, |word, mask| _pext_u64(word, mask), packed);
}

#[target_feature(enable = "avx2,bmi2,popcnt")]
pub(crate) fn unpack(packed: &[u8], raw: &mut [u8]) -> Result<(), Malformed> {
    frame::unpack_all(packed, |word, mask| _pdep_u64(word, mask), raw)
}
