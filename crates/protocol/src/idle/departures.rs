//! When a shard lets go of the receipts of a host that has left for good.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{NodeId, NodeKey};

use crate::Time;
use crate::directory::Topology;
use crate::state::{Session, ShardState};

/// Peers refuse a removed process, which may still run. Until all have heard of that, only its receipts stop a repeat.
const RECEIPTS_KEPT_FOR: Duration = Duration::from_secs(3600);
/// It bounds an entry of the log.
const AT_ONCE: usize = 1024;

/// The departed hosts that a shard has receipts of, and since when none of its records has named each.
///
/// While one does, the receipt is how a node that starts later learns that the process is dead.
#[derive(Debug, Clone, Default)]
pub(super) struct Departures(BTreeMap<NodeKey, (NodeId, Time)>);

impl Departures {
    pub(super) fn begin_pass(&mut self, now: Time, state: &ShardState, topology: &Topology) {
        let has_left = |node: &NodeId| topology.member(node.key).is_none() && topology.is_proved_dead(*node);
        let before = std::mem::take(&mut self.0);
        for node in state.processes().filter(has_left) {
            let since = before.get(&node.key).filter(|(known, _)| *known == node).map_or(now, |it| it.1);
            let latest = self.0.entry(node.key).or_insert((node, since));
            *latest = (node, since).max(*latest);
        }
    }

    pub(super) fn visit(&mut self, record: &Session) {
        let target = record.moving.iter().map(|it| it.target);
        for node in record.holders.iter().map(|holder| holder.node).chain([record.home]).chain(target) {
            self.0.remove(&node.key);
        }
    }

    pub(super) fn due(&self, now: Time) -> Vec<NodeId> {
        let old = self.0.values().filter(|(_, since)| now.since(*since) >= RECEIPTS_KEPT_FOR);
        old.map(|(node, _)| *node).take(AT_ONCE).collect()
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, Member, Name, Namespace, SessionId};

    use super::*;
    use crate::state::{Command, Entry, RequestId, SessionOp};

    #[test]
    fn receipts_go_an_hour_after_their_host_has_left_unless_a_record_names_it() {
        let members = ["stays", "left", "named", "reader"]
            .map(|it| Member::new(Name::new(it).unwrap(), Incarnation(1), String::new()));
        let (mut topology, mut state) = (Topology::default(), ShardState::empty(1));
        members.iter().for_each(|member| topology.learn_member(member.clone()));
        let [stays, left, named, reader] = members.map(|it| it.id);
        let apply = |state: &mut ShardState, from, command| {
            let id = RequestId(state.index());
            state.apply(
                &Entry { from, id, oldest_open: id, followed: 0, at: Default::default(), command },
                &mut |_, _| (),
            );
        };
        let session =
            SessionId { name: Name::new("agent").unwrap(), namespace: Namespace::new("model").unwrap() };
        apply(&mut state, reader, Command::Session(session.clone(), SessionOp::Read { hold: true }));
        apply(&mut state, named, Command::Session(session, SessionOp::Open));
        [stays, left].into_iter().for_each(|node| apply(&mut state, node, Command::Fence));
        [left, named, reader].into_iter().for_each(|node| topology.forget_member(node.key));
        let mut departures = Departures::default();
        let mut pass = |after| {
            departures.begin_pass(Time::default() + after, &state, &topology);
            state.sessions().for_each(|(_, record)| departures.visit(record));
            departures.due(Time::default() + after)
        };

        assert_eq!([pass(Duration::ZERO), pass(RECEIPTS_KEPT_FOR / 2)], [[], []]);
        let due = pass(RECEIPTS_KEPT_FOR);
        apply(&mut state, stays, Command::Forget(due.clone()));
        assert_eq!(Vec::from_iter(state.processes()), [stays.min(named), stays.max(named)]);

        // The name has joined again before a repeat of the command lands.
        let returned = NodeId { incarnation: Incarnation(2), ..left };
        apply(&mut state, returned, Command::Fence);
        apply(&mut state, stays, Command::Forget(due));
        assert!(state.processes().any(|node| node == returned));
    }
}
