//! The fence of tenants' erasures.
//!
//! A node that an erasure has not reached still has the tenant's blocks, and a fork, a turn or a put there would list them
//! again. So each write says up to which version of the operators' rules its node has followed the tenant's erasures, and
//! a shard cancels those that are behind.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::KeyHash;

/// A node that has missed more erasures than this is taken to have missed one of every tenant.
pub(super) const REMEMBERED_TENANTS: usize = 1024;

/// The version of the rules under which each tenant was last erased.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Erasures {
    /// By the hashes of the names.
    pub(super) by_tenant: Arc<BTreeMap<u64, u64>>,
    /// No erasure that is not among those ran under a later version.
    pub(super) others_until: u64,
}

impl Erasures {
    pub(super) fn unknown_until(version: u64) -> Self {
        Self { others_until: version, ..Self::default() }
    }

    /// The latest version under which `tenant` may have been erased.
    pub(super) fn last_of(&self, tenant: &str) -> u64 {
        self.by_tenant.get(&hash(tenant)).copied().unwrap_or(0).max(self.others_until)
    }

    pub(super) fn insert(&mut self, tenant: &str, version: u64) {
        let version = version.max(self.last_of(tenant));
        let by_tenant = Arc::make_mut(&mut self.by_tenant);
        by_tenant.insert(hash(tenant), version);
        if by_tenant.len() > REMEMBERED_TENANTS {
            self.others_until = by_tenant.values().copied().fold(version, u64::min);
            by_tenant.retain(|_, version| *version > self.others_until);
        }
    }
}

fn hash(tenant: &str) -> u64 {
    KeyHash::of(tenant.as_bytes()).to_bits()
}
