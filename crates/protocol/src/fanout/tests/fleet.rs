//! A deterministic model of a fleet's bandwidth, with the real state machines on every node.
//!
//! Each shard is one chunk. A chunk is relayed only when it is whole, a link is shared evenly by the
//! feeds that can use it, turns go first, and a message takes one tick.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{Digest, Incarnation, NodeId, NodeKey};

use crate::Time;
use crate::fanout::*;

const TICK: Duration = Duration::from_millis(1);
const CHUNK_BYTES: u64 = 64_000;
/// A chunk takes five ticks.
pub(super) const LINK_BYTES_PER_TICK: u64 = 12_800;
const PLACEMENT_GROUP_SHARDS: u32 = 512;
const MEAN_TURN_TICKS: u32 = 130;
pub(super) const HOLDERS: [usize; 2] = [0, 1];

pub(super) struct Fleet {
    pub(super) nodes: Vec<Node>,
    shape: Shape,
    shards: u32,
    /// Whether turns move sessions between nodes, and take an eighth of every link in bursts.
    pub(super) turns: bool,
    elapsed: Duration,
    in_flight: Vec<(usize, usize, Message)>,
}

pub(super) struct Node {
    pub(super) health: Health,
    pub(super) up_bytes_per_tick: u64,
    pub(super) down_bytes_per_tick: u64,
    /// To one that does not, they seem dead.
    pub(super) reaches_holders: bool,
    sent_bytes: u64,
    has: Vec<bool>,
    /// Ticks for which turns take its link, outwards and inwards.
    busy: [u64; 2],
    tracker: Tracker,
    replica: Option<Replica>,
    feeds: BTreeMap<FeedId, Transfer>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Health {
    Well,
    Paused,
    Dead,
    Lying,
}

enum Message {
    Report(Report),
    Place(Place),
}

struct Transfer {
    from: usize,
    /// The next one last.
    lacking: Vec<u32>,
    partial_bytes: u64,
    silent: Duration,
    timeout: Duration,
    express: bool,
}

impl Fleet {
    pub(super) fn new(nodes: usize, shards: u32, shape: Shape) -> Self {
        let node = |index| Node {
            health: Health::Well,
            up_bytes_per_tick: LINK_BYTES_PER_TICK,
            down_bytes_per_tick: LINK_BYTES_PER_TICK,
            reaches_holders: true,
            sent_bytes: 0,
            busy: [0; 2],
            has: vec![HOLDERS.contains(&index); shards as usize],
            tracker: Tracker::new(id(index)),
            replica: None,
            feeds: BTreeMap::new(),
        };
        Self {
            nodes: (0..nodes).map(node).collect(),
            shape,
            shards,
            turns: false,
            elapsed: Duration::ZERO,
            in_flight: Vec::new(),
        }
    }

    pub(super) fn load(&mut self, nodes: impl IntoIterator<Item = usize>, wants: ShardSet) {
        for node in nodes {
            let setup = Setup {
                me: id(node),
                topic: topic(),
                shape: self.shape,
                link_bytes_per_s: Some(LINK_BYTES_PER_TICK * 1000),
                trackers: self.trackers().into_iter().map(id).collect(),
                holders: (0..self.shards)
                    .step_by(PLACEMENT_GROUP_SHARDS as usize)
                    .map(|first| ((first..first + PLACEMENT_GROUP_SHARDS).into(), HOLDERS.map(id).to_vec()))
                    .collect(),
            };
            let now = self.now();
            self.nodes[node].replica.insert(Replica::new(now, setup)).want(now, wants.clone(), wants.clone());
        }
    }

    pub(super) fn trackers(&self) -> Vec<usize> {
        rank_trackers(topic(), (0..self.nodes.len()).map(id)).into_iter().map(index).collect()
    }

    /// Runs for this many times the time that one copy takes.
    pub(super) fn run_for(&mut self, floors: f64) {
        let until = self.floors() + floors;
        while self.floors() < until {
            self.tick();
        }
    }

    /// Runs until every running replica but `except` is complete. Returns the time since the start, in copies.
    pub(super) fn finish(&mut self, except: &[usize]) -> f64 {
        let waiting =
            |node: &Node| node.chunks() && node.replica.as_ref().is_some_and(|it| !it.is_complete());
        while self.nodes.iter().enumerate().any(|(at, node)| waiting(node) && !except.contains(&at)) {
            self.tick();
            assert!(self.floors() < 200.0, "the rollout is stuck");
        }
        self.floors()
    }

    /// What `node` has sent, in copies of the model.
    pub(super) fn copies_sent(&self, node: usize) -> f64 {
        self.nodes[node].sent_bytes as f64 / (CHUNK_BYTES * u64::from(self.shards)) as f64
    }

    pub(super) fn most_copies_sent(&self) -> f64 {
        (0..self.nodes.len()).map(|node| self.copies_sent(node)).fold(0.0, f64::max)
    }

    pub(super) fn shards_of(&self, node: usize) -> ShardSet {
        (0..self.shards).filter(|&shard| self.nodes[node].has[shard as usize]).collect()
    }

    fn floors(&self) -> f64 {
        self.elapsed.div_duration_f64(TICK * self.shards * (CHUNK_BYTES / LINK_BYTES_PER_TICK) as u32)
    }

    fn now(&self) -> Time {
        Time::default() + self.elapsed
    }

    fn tick(&mut self) {
        self.elapsed += TICK;
        let now = self.now();
        for (from, to, message) in std::mem::take(&mut self.in_flight) {
            match (self.nodes[to].health, message) {
                (Health::Paused, _) => {}
                (Health::Dead, _) => {
                    self.nodes[from].replica.iter_mut().for_each(|it| it.handle_death(now, id(to)))
                }
                (_, Message::Report(report)) => self.nodes[to].tracker.handle_report(now, id(from), report),
                (_, Message::Place(place)) => self.nodes[to].replica().handle_place(now, id(from), place),
            }
        }
        self.take_turns();
        self.move_bytes(now);
        for (at, node) in self.nodes.iter_mut().enumerate().filter(|(_, node)| node.chunks()) {
            node.act(now, |to, message| self.in_flight.push((at, index(to), message)));
        }
    }

    fn take_turns(&mut self) {
        let seed = self.elapsed.as_millis();
        let draw =
            |purpose: u128| u128::from_le_bytes(Digest::of(&(seed << 8 | purpose).to_le_bytes()).0) as u32;
        self.nodes.iter_mut().flat_map(|node| &mut node.busy).for_each(|busy| *busy = busy.saturating_sub(1));
        if self.turns && draw(0) % (8 * MEAN_TURN_TICKS) < self.nodes.len() as u32 {
            let ticks = -(f64::from(draw(1)) / f64::from(u32::MAX)).ln() * f64::from(MEAN_TURN_TICKS);
            for direction in [0, 1] {
                let node = draw(2 + direction as u128) as usize % self.nodes.len();
                self.nodes[node].busy[direction] += ticks as u64;
            }
        }
    }

    fn move_bytes(&mut self, now: Time) {
        let mut feeds = Vec::new();
        for (to, node) in self.nodes.iter().enumerate().filter(|(_, node)| node.chunks()) {
            for (&id, feed) in &node.feeds {
                let sender = &self.nodes[feed.from];
                let ready =
                    sender.chunks() && feed.lacking.last().is_some_and(|&shard| sender.has[shard as usize]);
                feeds.push((id, [feed.from, to], ready, feed.express, 0));
            }
        }
        let room =
            |node: &Node| [(node.up_bytes_per_tick, node.busy[0]), (node.down_bytes_per_tick, node.busy[1])];
        let mut room: Vec<_> = self
            .nodes
            .iter()
            .map(|node| room(node).map(|(rate, busy)| if busy == 0 { rate } else { 0 }))
            .collect();
        // What a feed cannot use, because its other end is full, is offered to the others in the next round.
        for only_express in [true, false, false, false] {
            let (offered, mut takers) = (room.clone(), vec![[0; 2]; room.len()]);
            let can_take =
                |&[from, to]: &[usize; 2], ready: bool| ready && offered[from][0].min(offered[to][1]) > 64;
            for (_, [from, to], ..) in feeds
                .iter()
                .filter(|(_, ends, ready, express, _)| can_take(ends, *ready && (*express || !only_express)))
            {
                takers[*from][0] += 1;
                takers[*to][1] += 1;
            }
            for (_, [from, to], .., bytes) in feeds
                .iter_mut()
                .filter(|(_, ends, ready, express, _)| can_take(ends, *ready && (*express || !only_express)))
            {
                let share = (offered[*from][0] / takers[*from][0]).min(offered[*to][1] / takers[*to][1]);
                room[*from][0] -= share;
                room[*to][1] -= share;
                *bytes += share;
            }
        }
        for (id, [from, to], ready, _, bytes) in feeds {
            self.nodes[from].sent_bytes += bytes;
            let is_out_of_reach = HOLDERS.contains(&from) && !self.nodes[to].reaches_holders;
            let sender = if is_out_of_reach { Health::Dead } else { self.nodes[from].health };
            if let Some(outcome) = self.nodes[to].receive(id, sender, bytes, !ready) {
                self.nodes[to].feeds.remove(&id);
                self.nodes[to].replica().handle_feed_end(now, id, outcome);
            }
        }
    }
}

impl Node {
    fn chunks(&self) -> bool {
        matches!(self.health, Health::Well | Health::Lying)
    }

    fn replica(&mut self) -> &mut Replica {
        self.replica.as_mut().unwrap()
    }

    fn receive(
        &mut self,
        id: FeedId,
        sender: Health,
        bytes: u64,
        starved: bool,
    ) -> Option<Result<(), Fault>> {
        let feed = self.feeds.get_mut(&id).unwrap();
        feed.silent = if sender == Health::Paused { feed.silent + TICK } else { Duration::ZERO };
        feed.partial_bytes += bytes;
        let whole = feed.partial_bytes >= CHUNK_BYTES;
        if sender == Health::Dead {
            return Some(Err(Fault::Gone));
        } else if feed.silent >= feed.timeout || (whole && sender == Health::Lying) {
            return Some(Err(Fault::Broken));
        } else if whole {
            feed.partial_bytes -= CHUNK_BYTES;
            self.has[feed.lacking.pop().unwrap() as usize] = true;
        }
        let done = feed.lacking.is_empty();
        self.replica().handle_received(id, bytes, starved);
        done.then_some(Ok(()))
    }

    fn act(&mut self, now: Time, mut send: impl FnMut(NodeId, Message)) {
        while let Some((to, place)) = self.tracker.poll_message() {
            send(to, Message::Place(place));
        }
        let Some(replica) = &mut self.replica else { return };
        replica.handle_turn_traffic(self.busy.iter().map(|&busy| busy.min(1) * LINK_BYTES_PER_TICK).sum());
        if replica.poll_timeout().is_some_and(|due| due <= now) {
            replica.handle_timeout(now);
        }
        while let Some(action) = replica.poll_action() {
            match action {
                Action::Report(to, report) => send(to, Message::Report(report)),
                Action::Close(feed) => drop(self.feeds.remove(&feed)),
                Action::Open(feed, Feed { from, shards, stripe, express }, timeout) => {
                    let mut lacking: Vec<u32> = shards
                        .iter()
                        .filter(|&shard| stripe.contains(shard.into()) && !self.has[shard as usize])
                        .collect();
                    lacking.reverse();
                    self.feeds.insert(
                        feed,
                        Transfer {
                            from: index(from),
                            lacking,
                            partial_bytes: 0,
                            silent: Duration::ZERO,
                            express,
                            timeout,
                        },
                    );
                }
            }
        }
    }
}

fn topic() -> Topic {
    Topic(Digest::of(b"model"))
}

fn id(index: usize) -> NodeId {
    NodeId { key: NodeKey(index as u64), incarnation: Incarnation(1) }
}

fn index(id: NodeId) -> usize {
    id.key.0 as usize
}

#[test]
fn a_replica_that_has_risen_past_its_tracker_outlasts_that() {
    let (me, other, now) = (id(0), id(1), Time::default());
    let setup = Setup {
        me,
        topic: topic(),
        shape: Shape::best_for(1, 2),
        link_bytes_per_s: None,
        trackers: vec![other, me],
        holders: Vec::new(),
    };
    let mut replica = Replica::new(now, setup);
    replica.want(now, (0..1).into(), (0..1).into());

    replica.set_peers(now, vec![me, other], Vec::new());
    replica.handle_death(now, other);
    replica.handle_timeout(replica.poll_timeout().unwrap());

    assert!(
        matches!(std::iter::from_fn(|| replica.poll_action()).last(), Some(Action::Report(to, _)) if to == me)
    );
}
