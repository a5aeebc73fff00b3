//! What each namespace may have on this node's drives, and what is on its way there.

use std::collections::BTreeMap;

use tensorkeel_core::Namespace;
use tensorkeel_protocol::disk::{Fill, Inventory};

use crate::store::disk::wire::Put;

/// The namespaces that have a quota.
#[derive(Default)]
pub(super) struct Quotas {
    bytes: BTreeMap<Namespace, u64>,
    /// The size of the writes that are under way.
    arriving: Sizes,
    /// The size of all writes that have succeeded.
    arrived: Sizes,
}

/// So many bytes of each namespace.
pub(in crate::store::disk) type Sizes = BTreeMap<Namespace, u64>;

impl Quotas {
    pub(super) fn set(&mut self, bytes: Sizes) {
        self.arrived.retain(|namespace, _| bytes.contains_key(namespace));
        self.bytes = bytes;
    }

    /// What `puts` would add to the namespaces that have a quota. A tenant's is for all nodes, so no move adds to it.
    pub(super) fn growth(&self, puts: &[Put], inventory: &Inventory) -> Sizes {
        let mut growth = Sizes::new();
        for Put { stored, .. } in
            puts.iter().filter(|put| !self.bytes.is_empty() && !inventory.has(put.stored.id))
        {
            let plain = stored.namespace.quota_scopes().find(|it| it.tenant().is_none());
            if let Some(namespace) = plain.filter(|it| self.bytes.contains_key(it)) {
                *growth.entry(namespace).or_default() += u64::from(stored.bytes);
            }
        }
        growth
    }

    /// Whether nothing would have to be evicted for `growth`.
    pub(super) fn allow(&self, growth: &Sizes, inventory: &Inventory) -> bool {
        growth.iter().all(|(namespace, bytes)| {
            let taken = inventory.bytes_in(namespace) + self.arriving.get(namespace).unwrap_or(&0);
            self.bytes.get(namespace).is_none_or(|quota| taken + bytes <= *quota)
        })
    }

    /// That of the fullest quota. A tenant's does not count, since its share follows its fragments.
    pub(super) fn fill(&self, inventory: &Inventory) -> Fill {
        let used = self
            .bytes
            .iter()
            .filter(|(it, _)| it.tenant().is_none())
            .map(|(namespace, quota)| (inventory.bytes_in(namespace), *quota));
        used.filter(|(bytes, _)| *bytes > 0)
            .map(|(bytes, quota)| Fill::of(bytes, quota))
            .max()
            .unwrap_or(Fill::Low)
    }

    /// Counts `growth` until [`Self::end_write`].
    pub(super) fn begin_write(&mut self, growth: &Sizes) {
        growth.iter().for_each(|(name, bytes)| *self.arriving.entry(name.clone()).or_default() += bytes);
    }

    pub(super) fn end_write(&mut self, growth: Sizes, is_written: bool) {
        for (namespace, bytes) in growth {
            self.arriving.entry(namespace.clone()).and_modify(|arriving| *arriving -= bytes);
            *self.arrived.entry(namespace).or_default() += if is_written { bytes } else { 0 };
        }
        self.arriving.retain(|_, bytes| *bytes > 0);
    }

    /// The namespaces that are over their quotas, each with its count of written bytes for [`Self::excess`].
    pub(super) fn exceeded(&self, inventory: &Inventory) -> Vec<(Namespace, u64)> {
        let over = self.bytes.iter().filter(|(namespace, quota)| inventory.bytes_in(namespace) > **quota);
        over.map(|(namespace, _)| (namespace.clone(), self.arrived(namespace))).collect()
    }

    /// By how much `namespace` is over its quota, without what has been written since that count was `before`.
    pub(super) fn excess(&self, namespace: &Namespace, before: u64, inventory: &Inventory) -> u64 {
        let later = self.arrived(namespace).saturating_sub(before);
        let earlier = inventory.bytes_in(namespace).saturating_sub(later);
        self.bytes.get(namespace).map_or(0, |quota| earlier.saturating_sub(*quota))
    }

    fn arrived(&self, namespace: &Namespace) -> u64 {
        self.arrived.get(namespace).copied().unwrap_or(0)
    }
}
