//! Counts what the resident chunks hold, for a node's figures and for the quotas of namespaces.

use std::collections::BTreeMap;

use tensorkeel_core::{ChunkRef, Digest, Namespace, Tenant};

/// The sums over an arena's chunks, including those in quarantine. Namespaces go by their digests, as in a manifest.
#[derive(Default)]
pub(crate) struct Census {
    blocks: u64,
    /// Those that have chunks.
    namespaces: BTreeMap<Digest, Tally>,
    /// The bytes of each tenant that has any, by its root.
    tenants: BTreeMap<Digest, u64>,
}

/// The chunks of one namespace.
struct Tally {
    namespace: Namespace,
    tenant: Option<Digest>,
    chunks: u64,
    bytes: u64,
}

impl Census {
    /// Counts a chunk that has been sealed. `digest` is that of `namespace`.
    pub(crate) fn add(&mut self, namespace: &Namespace, digest: Digest, chunk: ChunkRef) {
        self.blocks += u64::from(chunk.blocks);
        let first = || Tally {
            namespace: namespace.clone(),
            tenant: Tenant::of(namespace).map(|it| it.root().digest()),
            chunks: 0,
            bytes: 0,
        };
        let tally = self.namespaces.entry(digest).or_insert_with(first);
        (tally.chunks, tally.bytes) = (tally.chunks + 1, tally.bytes + u64::from(chunk.bytes));
        if let Some(tenant) = tally.tenant {
            *self.tenants.entry(tenant).or_default() += u64::from(chunk.bytes);
        }
    }

    /// Undoes [`Self::add`].
    pub(crate) fn remove(&mut self, namespace: Digest, chunk: ChunkRef) {
        self.blocks -= u64::from(chunk.blocks);
        let tally = self.namespaces.get_mut(&namespace).expect("a chunk is tallied");
        (tally.chunks, tally.bytes) = (tally.chunks - 1, tally.bytes - u64::from(chunk.bytes));
        if let Some(tenant) = tally.tenant
            && let left @ 1.. = self.tenants.remove(&tenant).unwrap_or(0) - u64::from(chunk.bytes)
        {
            self.tenants.insert(tenant, left);
        }
        if tally.chunks == 0 {
            self.namespaces.remove(&namespace);
        }
    }

    pub(crate) fn blocks(&self) -> u64 {
        self.blocks
    }

    pub(crate) fn bytes_in(&self, namespace: Digest) -> u64 {
        let own = || self.namespaces.get(&namespace).map_or(0, |tally| tally.bytes);
        self.tenants.get(&namespace).copied().unwrap_or_else(own)
    }

    pub(crate) fn namespaces(&self) -> Vec<(Namespace, u64)> {
        self.namespaces.values().map(|tally| (tally.namespace.clone(), tally.bytes)).collect()
    }
}
