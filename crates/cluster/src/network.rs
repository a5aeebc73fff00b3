//! Who can reach whom. Both ends of a cut enforce it, so it holds while either is paused or restarting.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::NodeKey;
use tensorkeel_core::engine::Partition;

use crate::{ClusterError, Result};

/// The partitions that are in force. The default is none.
#[derive(Default)]
pub(crate) struct Network {
    /// Cut off from every other host, present and future, and from etcd.
    isolated: BTreeSet<usize>,
    side_of: BTreeMap<usize, usize>,
    one_way: bool,
    /// No host reaches etcd.
    pub(crate) metadata_isolated: bool,
}

impl Network {
    pub(crate) fn is_whole(&self) -> bool {
        self.isolated.is_empty() && self.side_of.is_empty() && !self.metadata_isolated
    }

    pub(crate) fn isolate(&mut self, host: usize) {
        self.isolated.insert(host);
    }

    pub(crate) fn rejoin(&mut self, host: usize) {
        self.isolated.remove(&host);
    }

    pub(crate) fn split(&mut self, sides: &[Vec<usize>], one_way: bool) -> Result<()> {
        let mut side_of = BTreeMap::new();
        for (side, hosts) in sides.iter().enumerate() {
            if let Some(host) = hosts.iter().find(|&&host| side_of.insert(host, side).is_some()) {
                return Err(ClusterError::Invalid(format!("host {host} is named twice")));
            }
        }
        (self.side_of, self.one_way) = (side_of, one_way);
        Ok(())
    }

    /// What `host` has to lose, in a cluster of `nodes`.
    pub(crate) fn partition_for(&self, host: usize, nodes: &[NodeKey]) -> Partition {
        let peers = || (0..nodes.len()).filter(|&peer| peer != host);
        Partition {
            mute_to: peers().filter(|&peer| self.loses(host, peer)).map(|peer| nodes[peer]).collect(),
            deaf_to: peers().filter(|&peer| self.loses(peer, host)).map(|peer| nodes[peer]).collect(),
            metadata: self.metadata_isolated || self.isolated.contains(&host),
        }
    }

    fn loses(&self, from: usize, to: usize) -> bool {
        let across = match (self.side_of.get(&from), self.side_of.get(&to)) {
            (Some(from), Some(to)) => from < to || (from > to && !self.one_way),
            _ => false,
        };
        across || self.isolated.contains(&from) || self.isolated.contains(&to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [NodeKey; 3] = [NodeKey(10), NodeKey(11), NodeKey(12)];

    #[test]
    fn a_one_way_cut_is_enforced_at_both_ends_and_spares_bystanders() {
        let mut network = Network::default();
        network.split(&[vec![0], vec![1]], true).unwrap();

        assert_eq!(
            network.partition_for(0, &NODES),
            Partition { mute_to: vec![NODES[1]], ..Partition::default() }
        );
        assert_eq!(
            network.partition_for(1, &NODES),
            Partition { deaf_to: vec![NODES[0]], ..Partition::default() }
        );
        assert_eq!(network.partition_for(2, &NODES), Partition::default());
    }

    #[test]
    fn an_isolated_host_loses_etcd_and_hosts_that_join_later() {
        let mut network = Network::default();
        network.isolate(0);

        let peers = vec![NODES[1], NODES[2]];
        assert_eq!(
            network.partition_for(0, &NODES),
            Partition { mute_to: peers.clone(), deaf_to: peers, metadata: true }
        );
        assert!(!network.partition_for(2, &NODES).metadata);
    }
}
