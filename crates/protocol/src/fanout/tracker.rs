//! The tracker: keeps the broadcast chains of the topics that hash to this node.
//!
//! It has no timers. It acts only on reports, and while anybody depends on a broadcast chain they keep coming.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tensorkeel_core::{Digest, NodeId};

use super::broadcast_chain::BroadcastChain;
use super::{Place, Report, Topic};
use crate::Time;

/// A broadcast chain that has been quiet for this long is forgotten, and a latecomer starts a new one.
const BROADCAST_CHAIN_LIFETIME: Duration = Duration::from_secs(3600);

/// One node's broadcast chains.
#[derive(Debug)]
pub struct Tracker {
    me: NodeId,
    broadcast_chains: BTreeMap<Topic, BroadcastChain>,
    outbox: VecDeque<(NodeId, Place)>,
}

impl Tracker {
    /// A tracker on the node `me`.
    pub fn new(me: NodeId) -> Self {
        Self { me, broadcast_chains: BTreeMap::new(), outbox: VecDeque::new() }
    }

    /// Takes in a replica's report.
    pub fn handle_report(&mut self, now: Time, from: NodeId, report: Report) {
        let topic = report.topic;
        self.broadcast_chains
            .retain(|_, broadcast_chain| now < broadcast_chain.heard() + BROADCAST_CHAIN_LIFETIME);
        let broadcast_chain = self
            .broadcast_chains
            .entry(topic)
            .or_insert_with(|| BroadcastChain::new(now, self.me, report.shape));
        let plans = broadcast_chain.handle_report(now, from, report);
        self.outbox.extend(plans.into_iter().map(|(to, plan)| (to, Place { topic, plan })));
    }

    /// The next message to send.
    pub fn poll_message(&mut self) -> Option<(NodeId, Place)> {
        self.outbox.pop_front()
    }
}

/// Orders `members` by their claim to track `topic`. Adding or restarting one reorders no others.
pub fn rank_trackers(topic: Topic, members: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
    let mut members: Vec<NodeId> = members.into_iter().collect();
    members.sort_by_cached_key(|node| {
        Reverse(Digest::of(&[&topic.0.0[..], &node.key.0.to_le_bytes()].concat()))
    });
    members
}
