//! Pings the members that own no shard, because they have just started, are being drained or are stopping.
//!
//! The death of any other shows as a takeover. These may owe the key index as much, which others then make up for.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::NodeId;
use tensorkeel_transport::Channel;
use tokio::time::sleep;

use super::{Directory, News};

const INTERVAL: Duration = Duration::from_secs(1);
/// Counted in pings and not in time, so that a pause of this node is not blamed on others.
const SILENT_PINGS: u32 = 2;

#[derive(Serialize, Deserialize)]
enum Message {
    Ping,
    Pong,
}

impl Directory {
    /// Keeps the set of silent members up to date, and answers the pings of others.
    pub(super) async fn watch_silence(self: Rc<Self>) {
        let links = self.links.clone();
        self.links.subscribe(Channel::Pings, move |from, message| match message {
            Message::Ping => links.send(from, Channel::Pings, &Message::Pong),
            Message::Pong => {}
        });
        // The pulse of each as of its last ping, and how many before that have gone unanswered.
        let mut pinged = BTreeMap::<NodeId, (u32, u32)>::new();
        loop {
            sleep(INTERVAL).await;
            let ping = |node| {
                let pulse = self.links.pulse(node);
                let unanswered = pinged.get(&node).filter(|(before, _)| *before == pulse);
                self.links.send(node, Channel::Pings, &Message::Ping);
                (node, (pulse, unanswered.map_or(0, |(_, count)| count.saturating_add(1))))
            };
            pinged = self.watched().into_iter().map(ping).collect();
            let silent = pinged.iter().filter(|(_, (_, unanswered))| *unanswered >= SILENT_PINGS);
            let silent = silent.map(|(node, _)| *node).collect();
            if self.silent.replace(silent) != *self.silent.borrow() {
                self.announce(&News::Silence);
            }
        }
    }

    fn watched(&self) -> Vec<NodeId> {
        let (machine, me) = (self.machine(), self.links.id());
        let topology = machine.topology();
        // In a stop of the whole cluster, it would make up for all those that have exited first.
        if !self.is_silence_wanted.get() || topology.member(me.key).is_some_and(|it| it.stopping) {
            return Vec::new();
        }
        let owners = BTreeSet::from_iter(topology.shards().map(|shard| shard.owner));
        let others = topology.members().map(|it| it.id).filter(|it| *it != me && !owners.contains(it));
        others.filter(|it| !topology.is_deposed(*it)).collect()
    }
}
