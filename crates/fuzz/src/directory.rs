//! Three real directories, among which an input forges messages and records, loses messages and lets time pass.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;
use std::time::Duration;

use tensorkeel_core::{
    Incarnation, KeyId, Member, Name, Namespace, NodeId, NodeKey, SessionId, ShardConfig, ShardId,
};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::{Action, Directory, HEDGE, Message, ReplicaId, Settings};
use tensorkeel_protocol::state::{Command, SessionOp, ShardState};

use crate::script::{Words, decode, steps};

const NODES: usize = 3;
const LEASE: Duration = Duration::from_millis(250);
/// Forged configurations can make honest nodes correct each other for ever, which is no fault of a decoder.
const MAX_DELIVERIES: usize = 300;

#[derive(Clone)]
struct Fleet {
    now: Time,
    nodes: Vec<Directory>,
    store: BTreeMap<ShardId, ShardConfig>,
    in_flight: VecDeque<(usize, usize, Message)>,
}

static FOUNDED: LazyLock<(Fleet, Words)> = LazyLock::new(|| {
    let mut fleet = Fleet::new();
    while !fleet.nodes.iter().all(|node| node.is_settled(fleet.now)) {
        fleet.tick();
        fleet.deliver();
    }
    let session = session();
    fleet.nodes[0].submit(fleet.now, session.slot(), Command::Session(session.clone(), SessionOp::Open));
    fleet.deliver();
    let config = fleet.nodes[0].topology().shard_at(session.slot()).unwrap();
    let state = fleet.nodes[0].state_of(config).unwrap();
    let words = Words::new()
        .with(id(0))
        .with(id(1))
        .with(id(2))
        .with(&session)
        .with(KeyId::of(&session.namespace, b"k"))
        .with(config)
        .with(config.shard)
        .with(config.last)
        .with(config.token)
        .with(ReplicaId::from(config))
        .with(state)
        .with(state.sessions().next().unwrap().1)
        .with(ShardState::empty(1));
    (fleet, words)
});

pub(crate) fn run(input: &[u8]) {
    let (mut fleet, words) = (FOUNDED.0.clone(), &FOUNDED.1);
    for (pick, text) in steps(input).take(24) {
        let (at, other, text) = (pick % NODES, pick / NODES % NODES, words.expand(text));
        let (now, node) = (fleet.now, &mut fleet.nodes[at]);
        match pick / (NODES * NODES) % 12 {
            0 => fleet.tick(),
            1 => fleet.deliver(),
            2 => fleet.in_flight.clear(),
            3 => node.handle_gone(now, id(other)),
            4 => decode(&text).into_iter().for_each(|shard| node.split(shard)),
            5 => decode(&text).into_iter().for_each(|shard| node.adopt(shard)),
            6 => {
                decode(&text).into_iter().for_each(|command| _ = node.submit(now, session().slot(), command))
            }
            7 => decode(&text).into_iter().for_each(|config| node.handle_update(now, vec![], &[], &[config])),
            8 => decode(&text).into_iter().for_each(|member| node.handle_update(now, vec![member], &[], &[])),
            _ => decode(&text).into_iter().for_each(|message| node.handle_message(now, id(other), message)),
        }
        fleet.act();
    }
    for _ in 0..2 {
        fleet.deliver();
        fleet.tick();
    }
    for node in &fleet.nodes {
        let _ = (node.is_settled(fleet.now), node.owned().count());
    }
}

impl Fleet {
    fn new() -> Self {
        let now = Time(Duration::ZERO);
        let member = |index: usize| {
            let name = Name::new(&index.to_string()).unwrap();
            Member { id: id(index), ..Member::new(name, id(index).incarnation, String::new()) }
        };
        let node = |index| {
            let settings = Settings {
                me: id(index),
                lease: LEASE,
                hedge: HEDGE,
                initial_hosts: NODES as u32,
                first_owners: NODES as u32,
                max_owners: u32::MAX,
                generation: 1,
            };
            let mut node = Directory::new(now, settings);
            node.handle_update(now, (0..NODES).map(member).collect(), &[], &[]);
            node
        };
        Self {
            now,
            nodes: (0..NODES).map(node).collect(),
            store: BTreeMap::new(),
            in_flight: VecDeque::new(),
        }
    }

    fn tick(&mut self) {
        self.now = self.now + LEASE / 5;
        self.nodes.iter_mut().for_each(|node| node.handle_hedge(self.now));
        self.nodes.iter_mut().for_each(|node| node.handle_timeout(self.now));
        self.act();
    }

    fn deliver(&mut self) {
        for _ in 0..MAX_DELIVERIES {
            self.act();
            let Some((from, to, message)) = self.in_flight.pop_front() else { return };
            self.nodes[to].handle_message(self.now, id(from), message);
        }
    }

    /// Queues what the nodes send, and plays the metadata store.
    fn act(&mut self) {
        for at in 0..NODES {
            while let Some(action) = self.nodes[at].poll_action() {
                match action {
                    Action::Send(to, message) => {
                        self.in_flight
                            .extend((0..NODES).find(|node| id(*node) == to).map(|to| (at, to, message)));
                    }
                    Action::DeclareIntent(_) => {
                        self.nodes[at]
                            .intent_finished(self.now, Some(&Vec::from_iter(self.store.values().cloned())));
                    }
                    Action::Swap(swaps) => {
                        for swap in swaps {
                            if self.store.get(&swap.new[0].shard) == swap.old.as_ref() {
                                self.store.extend(swap.new.into_iter().map(|config| (config.shard, config)));
                            }
                        }
                        let records = Vec::from_iter(self.store.values().cloned());
                        self.nodes[at].swap_finished(self.now, &records);
                        self.nodes
                            .iter_mut()
                            .for_each(|node| node.handle_update(self.now, vec![], &[], &records));
                    }
                    Action::Answer(..) | Action::Notice(_) | Action::Recheck(_) | Action::Regrouped(_) => {}
                }
            }
        }
    }
}

pub(crate) fn id(index: usize) -> NodeId {
    NodeId { key: NodeKey(index as u64 + 1), incarnation: Incarnation(1) }
}

pub(crate) fn session() -> SessionId {
    SessionId { name: Name::new("s").unwrap(), namespace: Namespace::new("n").unwrap() }
}
