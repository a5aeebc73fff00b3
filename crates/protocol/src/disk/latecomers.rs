//! Which holders a reader still waits for, after the whole cluster has stopped.
//!
//! At any other time a holder that is down may never return, so its fragments count as lost. But nodes never start at
//! quite the same moment, and a caller throws away the blocks that it has missed.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{Incarnation, NodeKey};

use crate::Time;
use crate::directory::Topology;

/// Starts that follow each other within this time are taken for one. Recomputing a long context takes about as long.
const START_GAP: Duration = Duration::from_secs(10);
/// A node that keeps restarting would otherwise prolong that for ever.
const MAX_START_SPREAD: Duration = Duration::from_secs(60);

/// The members that have not answered since this node started, for as long as others keep starting.
#[derive(Debug, Clone)]
pub struct Latecomers {
    started: Time,
    until: Time,
    newest: Option<Incarnation>,
    /// When each first answered.
    heard: BTreeMap<NodeKey, Time>,
}

impl Latecomers {
    /// This node has just started, after a stop of the whole cluster.
    pub fn new(now: Time) -> Self {
        Self { started: now, until: now + START_GAP, newest: None, heard: BTreeMap::new() }
    }

    /// Call it whenever the members have changed.
    pub fn review(&mut self, now: Time, topology: &Topology) {
        // Whoever joins later has a higher incarnation.
        let newest = topology.members().map(|member| member.id.incarnation).max();
        if newest > self.newest && now < self.until {
            (self.newest, self.until) = (newest, (now + START_GAP).min(self.started + MAX_START_SPREAD));
        }
    }

    /// `node` has said all that it has of some chunks. If it goes away again, that is an ordinary failure.
    pub fn heard(&mut self, now: Time, node: NodeKey) {
        self.heard.entry(node).or_insert(now);
    }

    /// Whether `node` is worth waiting for, to a search that was `begun` then and has not heard it.
    ///
    /// If it has answered only since, that search may have asked its former life.
    pub fn expects(&self, begun: Time, node: NodeKey) -> bool {
        begun < self.until && self.heard.get(&node).is_none_or(|first| *first >= begun)
    }
}
