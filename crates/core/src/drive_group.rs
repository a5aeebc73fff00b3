//! The record that says whose drives keep a stripe.

use serde::{Deserialize, Serialize};

use crate::NodeKey;

/// The nodes that keep the chunks of one [`crate::Stripe`]. One without holders stands for a record that was deleted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveGroup {
    /// The metadata store's revision at its last change. It is zero until the group has been recorded.
    pub epoch: u64,
    /// How many fragments restore a chunk. The other holders have parity.
    pub data: u8,
    /// The node for each fragment, in their order.
    pub holders: Vec<NodeKey>,
    /// Other nodes that may still have fragments, the latest last.
    pub previous: Vec<NodeKey>,
}

impl DriveGroup {
    /// All that may have a fragment, the holders first.
    pub fn nodes(&self) -> impl Iterator<Item = NodeKey> + Clone {
        self.holders.iter().chain(&self.previous).copied()
    }

    /// Whether `node` is one of them.
    pub fn names(&self, node: NodeKey) -> bool {
        self.nodes().any(|it| it == node)
    }
}
