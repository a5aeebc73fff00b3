//! The evidence on which a broadcast chain decides who is at fault for a bad feed.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::NodeId;

use crate::Time;

const LIFETIME: Duration = Duration::from_secs(10);
/// How many reports of a node's turns are remembered. They cover about five seconds.
const TURN_REPORTS: usize = 10;
/// How many of them cover the time over which a feed is judged, whenever the other end reports.
const RECENT_REPORTS: usize = 4;

/// When each pair of (receiver, sender) last fared badly. Both ends get the strike: a bad node collects
/// strikes with every partner, and a good one only with the bad.
#[derive(Debug, Default)]
pub(super) struct Strikes(BTreeMap<(NodeId, NodeId), Time>);

impl Strikes {
    pub(super) fn add(&mut self, now: Time, receiver: NodeId, sender: NodeId) {
        self.0.retain(|_, struck| now < *struck + LIFETIME);
        self.0.insert((receiver, sender), now);
    }

    pub(super) fn as_receiver(&self, node: NodeId) -> usize {
        self.0.keys().filter(|(receiver, _)| *receiver == node).count()
    }

    pub(super) fn as_sender(&self, node: NodeId) -> usize {
        self.0.keys().filter(|(_, sender)| *sender == node).count()
    }
}

/// How much of a node's link turns have taken lately, in percent, the latest first.
#[derive(Debug, Default)]
pub(super) struct TurnLoad([u8; TURN_REPORTS]);

impl TurnLoad {
    pub(super) fn update(&mut self, percent: u8) {
        self.0.rotate_right(1);
        self.0[0] = percent.min(100);
    }

    /// The part of the link's rate that the node must still give to weights to keep its place.
    ///
    /// A burst of turns excuses it, since moving it would cost more than waiting. A lasting load does not.
    pub(super) fn spare(&self) -> f64 {
        let peak = self.0[..RECENT_REPORTS].iter().max().expect("there are some");
        let lasting = self.0.iter().min().expect("there are some");
        1.0 - f64::from(peak - lasting) / 100.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_excuse_a_node_only_for_a_while() {
        let mut load = TurnLoad::default();
        load.update(75);
        assert_eq!(load.spare(), 0.25);
        (1..TURN_REPORTS).for_each(|_| load.update(75));
        assert_eq!(load.spare(), 1.0);
    }
}
