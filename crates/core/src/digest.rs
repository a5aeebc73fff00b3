//! XXH3-128 digests. They catch accidents, not adversaries: a cluster is one trust domain.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use twox_hash::XxHash3_128;

/// A 128-bit checksum.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// The digest of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        // It is a third faster for bytes that are in no cache.
        #[cfg(target_arch = "x86_64")]
        if let Some(mut pass) = crate::shared_pass::SharedPass::<1>::new(bytes.len()) {
            pass.update(bytes);
            return pass.finish().0;
        }
        XxHash3_128::oneshot(bytes).into()
    }
}

/// The order of the bytes, without a call to `memcmp` at each step through a tree.
impl Ord for Digest {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for Digest {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// As a string of bytes, because an array is written and read one element at a time.
impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        <&[u8]>::deserialize(deserializer)?.try_into().map(Self).map_err(de::Error::custom)
    }
}

impl From<u128> for Digest {
    fn from(hash: u128) -> Self {
        Self(hash.to_le_bytes())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.8}", self.to_string())
    }
}
