//! Keys in the compact forms that indexes use.
//!
//! They have 64 bits, so two keys may share one. Whoever finds a block by either form compares the key itself
//! before serving it, so that can cost only a miss.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{Namespace, ShardConfig, Slot};

/// The hash of a key alone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash([u8; 8]);

/// A key in its namespace. The order is that of the slots.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId(#[serde(with = "postcard::fixint::le")] pub u64);

impl KeyHash {
    /// The hash of `key`.
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        Self(XxHash3_64::oneshot(key).to_le_bytes())
    }

    /// The hash whose [`Self::to_bits`] are `bits`.
    pub fn from_bits(bits: u64) -> Self {
        Self(bits.to_le_bytes())
    }

    /// As a number.
    pub fn to_bits(self) -> u64 {
        u64::from_le_bytes(self.0)
    }

    /// The id that the key has in `namespace`.
    #[inline]
    pub fn within(self, namespace: &Namespace) -> KeyId {
        KeyId(u64::from_le_bytes(self.0) ^ namespace.0.fingerprint())
    }
}

impl KeyId {
    /// The id of `key` in `namespace`.
    #[inline]
    pub fn of(namespace: &Namespace, key: &[u8]) -> Self {
        KeyHash::of(key).within(namespace)
    }

    /// One of the ids in `slot`.
    pub fn in_slot(slot: Slot, number: u32) -> Self {
        Self(u64::from(slot.0) << u32::BITS | u64::from(number))
    }

    /// The ids that a shard covers.
    pub fn all_in(config: &ShardConfig) -> RangeInclusive<Self> {
        Self::in_slot(config.shard.0, 0)..=Self::in_slot(config.last, u32::MAX)
    }

    /// Where it falls among the shards.
    pub fn slot(self) -> Slot {
        Slot((self.0 >> u32::BITS) as u32)
    }
}
