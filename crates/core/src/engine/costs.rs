//! What a session's next turn would have to fetch on each host.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Name;

/// Where a session's bytes are. It is a hint for routers, and may be out of date when it arrives.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnCosts {
    /// The session's home, unless that node has been forgotten.
    pub home: Option<Name>,
    /// Its length.
    pub blocks: u32,
    /// Its size.
    pub bytes: u64,
    /// The nodes that have a part of it, in memory or on their drives. Any other would fetch all of it.
    pub nodes: BTreeMap<Name, TurnCost>,
}

/// What one node would have to fetch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnCost {
    /// What is not in its memory.
    pub absent_bytes: u64,
    /// The part of that which is not on its own drives either, and so has to cross its link.
    pub remote_bytes: u64,
}

impl TurnCosts {
    /// The cost on any node.
    pub fn on(&self, node: &Name) -> TurnCost {
        let all = TurnCost { absent_bytes: self.bytes, remote_bytes: self.bytes };
        self.nodes.get(node).copied().unwrap_or(all)
    }
}
