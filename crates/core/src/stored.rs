//! The stored forms of the identities that several formats contain.

use tensorkeel_stored::{self as stored, directory::Node};

use crate::weights::{Blob, Hash};
use crate::{Incarnation, NodeId, NodeKey, Stamp};

impl From<Stamp> for stored::Stamp {
    fn from(Stamp { generation, index }: Stamp) -> Self {
        Self { generation, index }
    }
}

impl From<stored::Stamp> for Stamp {
    fn from(stored::Stamp { generation, index }: stored::Stamp) -> Self {
        Self { generation, index }
    }
}

impl From<NodeId> for Node {
    fn from(NodeId { key, incarnation }: NodeId) -> Self {
        Self { key: key.0, incarnation: incarnation.0 }
    }
}

impl From<Node> for NodeId {
    fn from(Node { key, incarnation }: Node) -> Self {
        Self { key: NodeKey(key), incarnation: Incarnation(incarnation) }
    }
}

impl From<Blob> for stored::catalog::Blob {
    fn from(Blob { hash, len }: Blob) -> Self {
        (hash.0, len)
    }
}

impl From<stored::catalog::Blob> for Blob {
    fn from((hash, len): stored::catalog::Blob) -> Self {
        Self { hash: Hash(hash), len }
    }
}
