//! Counts what the resident chunks hold, for a node's figures and for the quotas of namespaces.

use std::collections::BTreeMap;

use tensorkeel_core::{ChunkRef, Digest, Namespace};

/// The sums over an arena's chunks, including those in quarantine. Namespaces go by their digests, as in a manifest.
#[derive(Default)]
pub(crate) struct Census {
    blocks: u64,
    /// Those that have chunks.
    namespaces: BTreeMap<Digest, Tally>,
    /// The bytes of tenants, by their roots and again by the plain forms of their namespaces.
    scopes: BTreeMap<Digest, u64>,
}

/// The chunks of one namespace.
struct Tally {
    namespace: Namespace,
    /// The others against whose quotas it counts.
    scopes: Vec<Digest>,
    chunks: u64,
    bytes: u64,
}

impl Census {
    /// Counts a chunk that has been sealed. `digest` is that of `namespace`.
    pub(crate) fn add(&mut self, namespace: &Namespace, digest: Digest, chunk: ChunkRef) {
        self.blocks += u64::from(chunk.blocks);
        let first = || Tally {
            namespace: namespace.clone(),
            scopes: namespace.quota_scopes().filter(|it| it != namespace).map(|it| it.digest()).collect(),
            chunks: 0,
            bytes: 0,
        };
        let tally = self.namespaces.entry(digest).or_insert_with(first);
        (tally.chunks, tally.bytes) = (tally.chunks + 1, tally.bytes + u64::from(chunk.bytes));
        for scope in &tally.scopes {
            *self.scopes.entry(*scope).or_default() += u64::from(chunk.bytes);
        }
    }

    /// Undoes [`Self::add`].
    pub(crate) fn remove(&mut self, namespace: Digest, chunk: ChunkRef) {
        self.blocks -= u64::from(chunk.blocks);
        let tally = self.namespaces.get_mut(&namespace).expect("a chunk is tallied");
        (tally.chunks, tally.bytes) = (tally.chunks - 1, tally.bytes - u64::from(chunk.bytes));
        for scope in &tally.scopes {
            if let left @ 1.. = self.scopes.remove(scope).unwrap_or(0) - u64::from(chunk.bytes) {
                self.scopes.insert(*scope, left);
            }
        }
        if tally.chunks == 0 {
            self.namespaces.remove(&namespace);
        }
    }

    pub(crate) fn blocks(&self) -> u64 {
        self.blocks
    }

    pub(crate) fn bytes_in(&self, namespace: Digest) -> u64 {
        self.namespaces.get(&namespace).map_or(0, |tally| tally.bytes)
            + self.scopes.get(&namespace).unwrap_or(&0)
    }

    pub(crate) fn namespaces(&self) -> Vec<(Namespace, u64)> {
        self.namespaces.values().map(|tally| (tally.namespace.clone(), tally.bytes)).collect()
    }
}
