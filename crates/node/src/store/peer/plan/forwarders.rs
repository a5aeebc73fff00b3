//! Notices a forwarder that answers its pings, but passes on nothing or too little.
//!
//! The further down a chain a node is, the longer it waits. So the node behind a slow one goes back to the source
//! first, and those behind it stay in the chain. Time is counted in this node's own ticks, as for silence.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::NodeId;

use super::sources::TICK;

/// What every forwarder is allowed for a chunk, besides the time that the chunk spends on links.
const GRACE: Duration = Duration::from_millis(200);
/// A chunk shares its link with a few others, and so takes up to this many times as long as it would alone.
const SHARING: u32 = 4;

/// The forwarders that chunks are awaited from.
#[derive(Default)]
pub(super) struct Forwarders(HashMap<NodeId, Wait>);

#[derive(Default)]
struct Wait {
    waited: Duration,
    timeout: Duration,
}

impl Forwarders {
    /// Chunks have `hops` links to cross before they reach `forwarder`, and each takes `hop_time`.
    pub(super) fn expect(&mut self, forwarder: NodeId, hops: u16, hop_time: Duration) {
        let wait = self.0.entry(forwarder).or_default();
        wait.timeout = wait.timeout.max(GRACE + SHARING * (u32::from(hops) + 1) * hop_time);
    }

    pub(super) fn delivered(&mut self, forwarder: NodeId) {
        self.0.get_mut(&forwarder).into_iter().for_each(|wait| wait.waited = Duration::ZERO);
    }

    /// Keeps only the `awaited`, and returns those that are overdue now.
    pub(super) fn tick(&mut self, awaited: &HashSet<NodeId>) -> Vec<NodeId> {
        self.0.retain(|forwarder, _| awaited.contains(forwarder));
        self.0.values_mut().for_each(|wait| wait.waited += TICK);
        self.0.extract_if(|_, wait| wait.waited >= wait.timeout).map(|(forwarder, _)| forwarder).collect()
    }

    /// Nothing is awaited, and there may be no tick before something is again.
    pub(super) fn clear(&mut self) {
        self.0.clear();
    }
}
