//! Makes a busy node's remaining links before any message needs them.
//!
//! Shards are spread over all members, so a node that serves turns ends up linked to every one. With TLS a new link
//! costs more than a whole small turn, and the last links would fall on turns for a long time, one by one. An idle
//! node dials nobody, and a busy one goes round once: members that start later dial it.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::sleep;

use super::Links;
use super::connection::Connection;

/// Leaves the control thread to other work nearly all of the time.
const DIAL_INTERVAL: Duration = Duration::from_millis(20);
/// In a larger cluster most members own no shard, and most links would never be used.
const MAX_MESH: usize = 256;

impl Links {
    /// Waits until this node has needed links to half of the members, and then dials the others one by one.
    ///
    /// Without TLS a link is cheap enough to be made when it is needed, so this does nothing.
    pub async fn complete_mesh(self: Rc<Self>) {
        if self.endpoint.security.is_none() {
            return;
        }
        while self.peers.borrow().len() * 2 < self.endpoint.others().len().max(1) {
            self.peer_added.notified().await;
        }
        let mut others = self.endpoint.others();
        if others.len() > MAX_MESH {
            return;
        }
        // Each starts after itself on the ring, so that no member is called by all at once.
        others.sort_unstable_by_key(|other| other.key.0.wrapping_sub(self.id().key.0));
        for other in others {
            let is_new = !self.peers.borrow().contains_key(&other);
            if is_new && self.endpoint.is_current(other) && !self.endpoint.is_cut_from(other) {
                Connection::dial(self.clone(), self.peer(other), self.next_serial(), None);
                sleep(DIAL_INTERVAL).await;
            }
        }
    }
}
