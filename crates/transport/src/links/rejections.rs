//! Which peers refuse this node's handshake, and whether the fault is this node's.
//!
//! Two nodes that disagree about certificates or versions refuse each other. One such node must not make all the
//! others look ill, so a node blames itself only if more peers refuse it than talk to it.

use std::io;

use tensorkeel_core::NodeId;

use super::Links;
use crate::handshake::Refusal;

/// Why the last handshake with a peer failed.
pub(super) struct Rejection {
    reason: String,
    /// The peer knows of a later life of this node. One such witness is enough.
    is_conclusive: bool,
}

impl Links {
    /// A peer that refuses this node and its reason, if the fault seems to be here. Only those that are `members` count.
    pub fn refusal(&self, is_member: impl Fn(NodeId) -> bool) -> Option<(NodeId, String)> {
        let rejections = self.rejections.borrow();
        let current = || rejections.iter().filter(|(peer, _)| is_member(**peer));
        let (&peer, rejection) = current().max_by_key(|(peer, it)| (it.is_conclusive, **peer))?;
        let talking = self.peers.borrow().values().filter(|peer| peer.can_receive()).count();
        (rejection.is_conclusive || current().count() > talking).then(|| (peer, rejection.reason.clone()))
    }

    /// Notes how a call to `peer` failed before it was accepted. Silence changes nothing.
    pub(super) fn note_failed_handshake(&self, peer: NodeId, error: &io::Error) {
        match error.kind() {
            io::ErrorKind::InvalidData => {
                let is_conclusive = Refusal::is_for_a_later_life(error);
                self.rejections
                    .borrow_mut()
                    .insert(peer, Rejection { reason: error.to_string(), is_conclusive });
            }
            io::ErrorKind::ConnectionRefused => self.clear_rejection(peer),
            _ => {}
        }
    }

    /// `peer` has made a link with this node, or is gone.
    pub(super) fn clear_rejection(&self, peer: NodeId) {
        self.rejections.borrow_mut().remove(&peer);
    }
}
