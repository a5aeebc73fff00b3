//! Keeps each namespace within its quota, by evicting its own blocks. That never waits: a quota is meant to evict.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tensorkeel_core::{Error, Namespace, Result};

use super::{Memory, Need};

/// A namespace at its quota gives up this fraction of it at once, since finding its blocks takes a search.
const QUOTA_SLACK_DIVISOR: u64 = 64;

#[derive(Clone)]
pub(super) struct Quota {
    bytes: u64,
    /// The sum of its [`Allowance`]s.
    allowed: Arc<AtomicU64>,
}

/// Counts bytes against a quota until it is dropped, which should be once they are sealed or given up.
pub struct Allowance(Option<(Arc<AtomicU64>, u64)>);

impl Memory {
    /// Replaces the quotas, and evicts what is over them.
    pub fn set_quotas(&self, quotas: &BTreeMap<Namespace, u64>) {
        let old = self.quotas.take();
        let quota = |(namespace, &bytes): (&Namespace, &u64)| {
            let allowed = old.get(namespace).map(|quota| quota.allowed.clone()).unwrap_or_default();
            (namespace.clone(), Quota { bytes, allowed })
        };
        self.quotas.replace(quotas.iter().map(quota).collect());
        // What cannot be evicted stays, and keeps new blocks out.
        quotas.keys().for_each(|namespace| {
            drop(self.allow(namespace, 0, &Need { is_urgent: true, ..Need::default() }))
        });
    }

    /// Evicts from `namespace` until its quota allows `bytes` more, or answers `Full`.
    pub fn allow(&self, namespace: &Namespace, bytes: u64, need: &Need) -> Result<Allowance> {
        let Some(Quota { bytes: quota, allowed }) = self.quotas.borrow().get(namespace).cloned() else {
            return Ok(Allowance(None));
        };
        // In this order, a chunk that another thread seals meanwhile is counted twice rather than not at all.
        let excess = || (allowed.load(SeqCst) + self.arena.bytes_in(namespace) + bytes).saturating_sub(quota);
        let (claim, slack) = (self.claim(bytes, need), quota / QUOTA_SLACK_DIVISOR);
        while bytes <= quota
            && excess() > 0
            && self.residency.borrow_mut().shed(namespace, excess() + slack, &claim)
        {}
        match excess() {
            0 => {
                allowed.fetch_add(bytes, SeqCst);
                Ok(Allowance(Some((allowed, bytes))))
            }
            excess => {
                Err(Error::Full(format!("{namespace} would be {excess} bytes over its quota of {quota}")))
            }
        }
    }

    /// The most that `namespace` can have in memory, beside the weights that are in use.
    pub(crate) fn limit_bytes(&self, namespace: &Namespace) -> u64 {
        let capacity = self.arena.usage().capacity_bytes.saturating_sub(self.held_weight_bytes.get());
        self.quotas.borrow().get(namespace).map_or(capacity, |quota| quota.bytes.min(capacity))
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        if let Some((allowed, bytes)) = &self.0 {
            allowed.fetch_sub(*bytes, SeqCst);
        }
    }
}
