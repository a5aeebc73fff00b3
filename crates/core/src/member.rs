//! Who is in the cluster.

use std::fmt;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Name;

/// A node's record in the metadata store. It says nothing about whether the node is running.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The newest process to have chunk under this name.
    pub id: NodeId,
    /// Unique in the cluster, and the same across restarts.
    pub name: Name,
    /// The failure domain. Nodes with one host label count as one copy.
    pub host: Name,
    /// Where peers connect, as `host:port`.
    pub address: String,
    /// The node is being emptied, and is given nothing new.
    pub draining: bool,
    /// It drains only because its process is about to end. It keeps its disk, and its next life does not drain.
    pub stopping: bool,
    /// The hosts that may fail together with its own. Only the metadata store's record has it, and no message or backup.
    #[serde(skip)]
    pub rack: Option<Name>,
}

/// One process. A restarted node has forgotten everything, so it is somebody else.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// Which node.
    pub key: NodeKey,
    /// Which of its lives.
    pub incarnation: Incarnation,
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}#{}", self.key.0, self.incarnation.0)
    }
}

/// A node's name in compact form, and its place on the ring from which groups are drawn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeKey(pub u64);

impl NodeKey {
    /// The key of the node called `name`.
    pub fn of(name: &Name) -> Self {
        Self(XxHash3_64::oneshot(name.as_str().as_bytes()))
    }
}

/// Rises each time that a node starts. A higher one proves that the lower ones are dead.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);
