//! Pings the members that own no shard, because they have just started, are being drained or are stopping.
//!
//! The death of any other shows as a takeover. These may owe the drives or the key index as much, which others then make up for.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::NodeId;
use tokio::time::sleep;

use super::locator::Locator;
use crate::directory::Directory;

const INTERVAL: Duration = Duration::from_secs(1);
/// Counted in pings and not in time, so that a pause of this node is not blamed on others.
const SILENT_PINGS: u32 = 2;

/// Tells the directory which of them are silent.
pub(super) struct Shardless {
    pub(super) me: NodeId,
    pub(super) has_drives: bool,
    pub(super) directory: Rc<Directory>,
    pub(super) locator: Rc<Locator>,
}

impl Shardless {
    pub(super) async fn run(self) {
        // The pulse of each as of its last ping, and how many before that have gone unanswered.
        let mut pinged = BTreeMap::<NodeId, (u32, u32)>::new();
        loop {
            sleep(INTERVAL).await;
            let ping = |node| {
                let pulse = self.locator.pulse(node);
                let unanswered = pinged.get(&node).filter(|(before, _)| *before == pulse);
                self.locator.ping(node);
                (node, (pulse, unanswered.map_or(0, |(_, count)| count.saturating_add(1))))
            };
            pinged = self.watched().into_iter().map(ping).collect();
            let silent = pinged.iter().filter(|(_, (_, unanswered))| *unanswered >= SILENT_PINGS);
            self.directory.set_silent(silent.map(|(node, _)| *node).collect());
        }
    }

    fn watched(&self) -> Vec<NodeId> {
        let directory = self.directory.machine();
        let topology = directory.topology();
        // In a stop of the whole cluster, it would write again all that lies on those that have exited first.
        let is_stopping = topology.member(self.me.key).is_some_and(|it| it.stopping);
        let is_wanted =
            self.has_drives || self.locator.has_searched() || self.directory.is_silence_wanted.get();
        if is_stopping || !is_wanted {
            return Vec::new();
        }
        let owners = BTreeSet::from_iter(topology.shards().map(|shard| shard.owner));
        let others = topology.members().map(|it| it.id).filter(|it| *it != self.me && !owners.contains(it));
        others.filter(|it| !topology.is_deposed(*it)).collect()
    }
}
