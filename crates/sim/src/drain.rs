//! A drain, as the rest of the cluster sees it: a mark on a member, and orders to take its shards and sessions.
//!
//! Heirs are drawn at random, and their orders arrive at once. The node's own choice among them is not simulated.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tensorkeel_core::NodeKey;
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::sessions::Handoff;

use crate::event::{Event, Mend};
use crate::host::Input;
use crate::store::index_of;
use crate::{Call, Sim};

const PAUSE: Duration = Duration::from_millis(500);

impl Sim {
    /// Marks a node as draining for `span`, and has others take what it keeps.
    pub fn drain(&mut self, node: usize, span: Duration) {
        if !self.store_is_down {
            self.note(format_args!("{node} is drained for {span:?}"));
            self.set_draining(node, true);
            self.go_on_draining(node, self.now + span);
        }
    }

    /// Whether a node has a seat in any group, or a copy that is more than a spare.
    pub fn is_needed(&self, node: usize) -> bool {
        let mut copies =
            self.nodes[node].process.iter().flat_map(|process| process.host.sessions.copies.iter());
        copies.any(|(_, copy)| copy.role() != Role::Spare)
            || self.store.shards().flat_map(|config| config.members()).any(|member| index_of(member) == node)
    }

    /// Whether `node` runs, and would tell an operator that the directory no longer needs it.
    pub fn says_drained(&self, node: usize) -> bool {
        self.nodes[node].process.as_ref().is_some_and(|process| process.host.directory.has_retired())
    }

    pub(crate) fn set_draining(&mut self, node: usize, draining: bool) {
        self.store.set_draining(NodeKey(node as u64), draining);
        self.wake_watches();
    }

    pub(crate) fn go_on_draining(&mut self, node: usize, until: Duration) {
        let (leaving, targets): (Vec<_>, Vec<_>) = self.store.members().partition(|member| member.draining);
        if self.now >= until || leaving.iter().all(|member| index_of(member.id) != node) {
            return self.set_draining(node, false);
        }
        let targets: Vec<_> = targets.iter().map(|member| index_of(member.id)).collect();
        self.schedule(PAUSE.min(until - self.now), Event::Mend(Mend::Drain { node, until }));
        let process = self.nodes[node].process.as_ref().filter(|process| process.paused_since.is_none());
        let Some(host) = process.map(|process| &process.host).filter(|_| !targets.is_empty()) else { return };

        let owned = self.store.shards().filter(|config| config.owner == host.id);
        let shards: Vec<_> = owned.map(|config| config.shard).collect();
        let copies = host.sessions.copies.iter().filter(|(_, copy)| copy.role() != Role::Spare);
        let handoffs = Vec::from_iter(
            copies.map(|(id, copy)| (id.clone(), Handoff::of(host.id, copy, |held| held.bytes.is_some()))),
        );
        for shard in shards {
            let target = *targets.choose(&mut self.rng).expect("there are some");
            self.input(target, Input::Adopt(shard));
        }
        for (session, handoff) in handoffs {
            let target = *targets.choose(&mut self.rng).expect("there are some");
            self.begin(target, &session, Call::Inherit(handoff));
        }
    }
}
