//! Shards that are saved as an earlier shard and the [patches](super::patch) that have followed it.

use serde::{Deserialize, Serialize};

use super::{Blob, Hash};

/// How a shard is rebuilt. It names files and no version, so it does not matter what becomes of the version of its root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// The last form of the shard that was saved whole.
    pub root: Blob,
    /// Oldest first. Without any, the shard is the root.
    pub steps: Vec<DeltaStep>,
}

/// One change of a shard, which keeps its length.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeltaStep {
    /// What has changed.
    pub patch: Blob,
    /// The shard's hash afterwards.
    pub result: Hash,
}

impl Delta {
    /// A shard that needs no patch.
    pub fn whole(root: Blob) -> Self {
        Self { root, steps: Vec::new() }
    }

    /// What it makes.
    pub fn shard(&self) -> Blob {
        self.after(self.steps.len())
    }

    /// What the first `steps` make.
    pub fn after(&self, steps: usize) -> Blob {
        Blob { hash: self.steps[..steps].last().map_or(self.root.hash, |step| step.result), ..self.root }
    }

    /// The root and the patches.
    pub fn files(&self) -> impl Iterator<Item = Blob> + Clone {
        [self.root].into_iter().chain(self.patches())
    }

    /// Oldest first.
    pub fn patches(&self) -> impl Iterator<Item = Blob> + Clone {
        self.steps.iter().map(|step| step.patch)
    }
}
