//! A block's name and version.
//!
//! A name is not a content hash: the same tokens give different bytes from prefill and from decode.
//! The version is. It covers namespace, key, length and bytes, so it can never come to mean anything else.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;
use twox_hash::XxHash3_128;

use crate::{Digest, Error, Namespace, Result};

/// The longest key.
pub const MAX_KEY_BYTES: usize = 256;
/// The largest block.
pub const MAX_BLOCK_BYTES: usize = 64 << 20;

/// Everything about a block except its bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockInfo {
    /// The engine's key.
    pub key: Key,
    /// The length of the bytes.
    pub len: u32,
    /// Fixes the bytes.
    pub version: Version,
}

impl BlockInfo {
    /// Checks that a block may have `len` bytes.
    pub fn check_len(len: usize) -> Result<u32> {
        match len {
            1..=MAX_BLOCK_BYTES => Ok(len as u32),
            _ => Err(Error::Invalid(format!("a block has 1 to {MAX_BLOCK_BYTES} bytes, not {len}"))),
        }
    }
}

/// An engine's opaque key for a block, usually a 32-byte prefix hash.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(SmallVec<[u8; 32]>);

impl Key {
    /// Checks the length of `bytes`.
    #[inline]
    pub fn new(bytes: &[u8]) -> Result<Self> {
        match bytes.len() {
            // A copy of a fixed length needs no call, and a resolve can have thousands of keys.
            32 => Ok(Self(SmallVec::from_buf(bytes.try_into().expect("it has that length")))),
            _ => Self::check(bytes).map(|bytes| Self(SmallVec::from_slice(bytes))),
        }
    }

    /// Whether the bytes of two keys are equal. For the usual length that needs no call.
    #[inline]
    pub fn same(one: &[u8], other: &[u8]) -> bool {
        let differ = |one, other| u128::from_ne_bytes(one) ^ u128::from_ne_bytes(other);
        match (one.as_chunks(), other.as_chunks()) {
            ((&[a, b], []), (&[c, d], [])) => differ(a, c) | differ(b, d) == 0,
            _ => one == other,
        }
    }

    pub(crate) fn check(bytes: &[u8]) -> Result<&[u8]> {
        match bytes.len() {
            1..=MAX_KEY_BYTES => Ok(bytes),
            len => Err(Error::Invalid(format!("a key has 1 to {MAX_KEY_BYTES} bytes, not {len}"))),
        }
    }

    /// How much memory it takes.
    pub fn footprint(&self) -> usize {
        size_of::<Self>() + if self.0.spilled() { self.0.capacity() } else { 0 }
    }

    /// The bytes.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl Clone for Key {
    /// The derived one would copy a byte at a time, and a call can have thousands of keys.
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(<&[u8]>::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

/// The digest of a block's namespace, key, length and bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub Digest);

impl Version {
    /// The version of `bytes` under this name.
    pub fn of(namespace: &Namespace, key: &[u8], bytes: &[u8]) -> Self {
        Self::under(namespace.digest(), key, bytes)
    }

    /// The same, for somebody who has only [`Namespace::digest`].
    pub fn under(namespace: Digest, key: &[u8], bytes: &[u8]) -> Self {
        Self::bind(namespace, key, bytes.len(), Digest::of(bytes))
    }

    /// The same, for somebody who has only the digest of the bytes.
    pub fn bind(namespace: Digest, key: &[u8], len: usize, contents: Digest) -> Self {
        let mut text = SmallVec::<[u8; 128]>::new();
        for part in [&namespace.0[..], &contents.0, &(len as u64).to_le_bytes(), key] {
            text.extend_from_slice(part);
        }
        Self(Digest::of(&text))
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Computes a [`Version`] piece by piece, so that bytes are hashed while they are still in cache.
#[derive(Default)]
pub struct VersionHasher {
    contents: XxHash3_128,
    len: usize,
}

impl VersionHasher {
    /// Adds the block's next bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        self.contents.write(bytes);
        self.len += bytes.len();
    }

    /// Gives what [`Version::of`] gives for all the bytes.
    pub fn finish(self, namespace: &Namespace, key: &[u8]) -> Version {
        self.finish_under(namespace.digest(), key)
    }

    pub(crate) fn finish_under(self, namespace: Digest, key: &[u8]) -> Version {
        Version::bind(namespace, key, self.len, self.contents.finish_128().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashing_in_pieces_gives_the_same_version() {
        let namespace = Namespace::new("model").unwrap();
        let bytes: Vec<u8> = (0..100_000u32).map(|i| (i % 251) as u8).collect();
        let mut hasher = VersionHasher::default();
        bytes.chunks(777).for_each(|piece| hasher.update(piece));
        assert_eq!(hasher.finish(&namespace, b"key"), Version::of(&namespace, b"key", &bytes));
    }

    #[test]
    fn a_version_covers_namespace_key_and_bytes() {
        let (one, other) = (Namespace::new("one").unwrap(), Namespace::new("other").unwrap());
        let version = Version::of(&one, b"key", b"bytes");
        assert_ne!(version, Version::of(&other, b"key", b"bytes"));
        assert_ne!(version, Version::of(&one, b"kez", b"bytes"));
        assert_ne!(version, Version::of(&one, b"key", b"bytez"));
    }

    #[test]
    fn an_empty_key_does_not_decode() {
        assert!(postcard::from_bytes::<Key>(&[0]).is_err());
    }
}
