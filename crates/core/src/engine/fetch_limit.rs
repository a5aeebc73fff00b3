//! How long a caller would wait for blocks, rather than recompute them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What a fetch is worth: `base`, and `per_block` for each block that it saves recomputing, but at most `max`.
///
/// What cannot arrive within that is reported as missed, at once if the node can foresee it. No copy is deleted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchLimit {
    /// What any fetch is worth, however small. It lets one outlast a hiccup.
    pub base: Duration,
    /// What it takes to recompute a block.
    pub per_block: Duration,
    /// No call waits longer for its fetches.
    pub max: Duration,
}

impl FetchLimit {
    /// The same for a fetch of any size.
    pub const fn fixed(limit: Duration) -> Self {
        Self { base: limit, per_block: Duration::ZERO, max: limit }
    }

    /// How long it is worth waiting for `blocks`.
    pub fn worth(&self, blocks: u32) -> Duration {
        self.base.saturating_add(self.per_block.saturating_mul(blocks)).min(self.max)
    }
}
