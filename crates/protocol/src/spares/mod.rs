//! Standbys: one other node keeps a copy of each session in its idle memory, which turns the crash of the home into a fetch.
//!
//! A home [places](Placement) the standby and tells it when the session has grown. The standby [copies](Replication) what
//! its memory and its limit on traffic allow. Any prefix helps, so a standby that is short of either stays where it is.
//!
//! A bad decision costs only a miss. `journal/spare-copies.md` has the alternatives.

mod placement;
mod replication;

pub use placement::{Placement, candidates};
pub use replication::{Holding, Plan, Replication, TopUp};
use serde::{Deserialize, Serialize};
use tensorkeel_core::SessionId;

/// A home's word that a session has grown.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The session.
    pub session: SessionId,
    /// Its size.
    pub bytes: u64,
    /// The receiver is asked to be its standby. Otherwise it is relieved of that, if it was.
    pub standby: bool,
}

#[cfg(test)]
mod fixtures {
    use tensorkeel_core::{Incarnation, Name, Namespace, NodeId, NodeKey, SessionId};

    pub(super) const MIB: u64 = 1 << 20;

    pub(super) fn node(key: u64) -> NodeId {
        NodeId { key: NodeKey(key), incarnation: Incarnation(1) }
    }

    pub(super) fn id(name: &str) -> SessionId {
        SessionId { name: Name::new(name).unwrap(), namespace: Namespace::new("model").unwrap() }
    }
}
