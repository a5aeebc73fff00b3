//! Counts what the resident runs hold, for a node's figures and for the quotas of namespaces.

use std::collections::BTreeMap;

use tensorkeel_core::{Digest, Namespace, RunRef};

/// The sums over a store's runs, including those in quarantine. Namespaces go by their digests, as in a manifest.
#[derive(Default)]
pub(crate) struct Census {
    blocks: u64,
    /// Those that have runs.
    namespaces: BTreeMap<Digest, Tally>,
}

/// The runs of one namespace.
struct Tally {
    namespace: Namespace,
    runs: u64,
    bytes: u64,
}

impl Census {
    /// Counts a run that has been sealed. `digest` is that of `namespace`.
    pub(crate) fn add(&mut self, namespace: &Namespace, digest: Digest, run: RunRef) {
        self.blocks += u64::from(run.blocks);
        let first = || Tally { namespace: namespace.clone(), runs: 0, bytes: 0 };
        let tally = self.namespaces.entry(digest).or_insert_with(first);
        (tally.runs, tally.bytes) = (tally.runs + 1, tally.bytes + u64::from(run.bytes));
    }

    /// Undoes [`Self::add`].
    pub(crate) fn remove(&mut self, namespace: Digest, run: RunRef) {
        self.blocks -= u64::from(run.blocks);
        let tally = self.namespaces.get_mut(&namespace).expect("a run is tallied");
        (tally.runs, tally.bytes) = (tally.runs - 1, tally.bytes - u64::from(run.bytes));
        if tally.runs == 0 {
            self.namespaces.remove(&namespace);
        }
    }

    pub(crate) fn blocks(&self) -> u64 {
        self.blocks
    }

    pub(crate) fn bytes_in(&self, namespace: Digest) -> u64 {
        self.namespaces.get(&namespace).map_or(0, |tally| tally.bytes)
    }

    pub(crate) fn namespaces(&self) -> Vec<(Namespace, u64)> {
        self.namespaces.values().map(|tally| (tally.namespace.clone(), tally.bytes)).collect()
    }
}
