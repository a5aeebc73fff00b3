//! What other nodes have lately said of their cutoffs.

use std::time::Duration;

use tensorkeel_core::NodeId;
use tensorkeel_core::engine::Rank;

use crate::Time;

const LIFETIME: Duration = Duration::from_millis(500);

/// The latest report, and the latest of any other node.
#[derive(Debug, Default)]
pub struct Reports([Option<(NodeId, Rank, Time)>; 2]);

impl Reports {
    /// `node` names the `last` rank that is served.
    pub fn note(&mut self, now: Time, node: NodeId, last: Rank) {
        let other = self.0.into_iter().flatten().find(|(from, ..)| *from != node);
        self.0 = [Some((node, last, now)), other];
    }

    /// The latest that is not from `node`, unless it is old.
    pub fn latest_but(&self, now: Time, node: NodeId) -> Option<Rank> {
        let (_, last, at) = self.0.into_iter().flatten().find(|(from, ..)| *from != node)?;
        (now.since(at) < LIFETIME).then_some(last)
    }
}
