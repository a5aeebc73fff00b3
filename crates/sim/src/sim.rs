//! A cluster in virtual time: a queue of events, and the processes, network and store that they act on.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tensorkeel_core::{ChunkId, ChunkRef, Digest, Name, Namespace, NodeId, SessionId, ShardConfig};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::directory::{Checkpoint, Message, Part};
use tensorkeel_protocol::state::Session;
use twox_hash::XxHash3_64;

use crate::check::{Backups, Checks, Survival};
use crate::clocks::WallClock;
use crate::coverage::Lookout;
use crate::event::Event;
use crate::host::{Effect, Host, Input, Packet, Ticket};
use crate::network::Network;
use crate::process::Process;
use crate::store::{Store, index_of};
use crate::{Call, Coverage, Flaw, Outcome, Trap, Violation};

/// The term of a lease, as a node has it by default.
pub const LEASE: Duration = Duration::from_millis(300);

/// A simulated cluster. Nodes are named by their indexes, which are also their places on the ring.
pub struct Sim {
    pub(crate) now: Duration,
    pub(crate) rng: SmallRng,
    pub(crate) lease: Duration,
    pub(crate) hedge: Duration,
    /// The size of the pieces in which states travel, if it is not a node's.
    pub(crate) piece_size: Option<usize>,
    /// How many of those have been sent.
    pieces_sent: u64,
    pub(crate) nodes: Vec<Node>,
    pub(crate) network: Network,
    pub(crate) store: Store,
    pub(crate) store_is_down: bool,
    pub(crate) checks: Checks,
    pub(crate) survival: Survival,
    pub(crate) backups: Backups,
    pub(crate) lookout: Lookout,
    /// Each with the node that it waits for, if it is not for any.
    pub(crate) traps: Vec<(Trap, Option<usize>)>,
    pub(crate) flaw: Option<Flaw>,
    /// Of the calls that somebody waits for.
    pub(crate) outcomes: BTreeMap<Ticket, Option<Outcome>>,
    pub(crate) calls_done: u64,
    pub(crate) calls_timed_out: u64,
    events: BTreeMap<(Duration, u64), Event>,
    /// Numbers events, tickets and runs.
    counter: u64,
    pub(crate) trace: XxHash3_64,
    pub(crate) verbose: bool,
}

/// A place for a process.
pub(crate) struct Node {
    pub(crate) process: Option<Process>,
    pub(crate) failure_domain: usize,
    /// The machine is off, so nothing refuses connections.
    pub(crate) is_dark: bool,
    pub(crate) clock: WallClock,
    /// Each file of checkpoints that it has ever had. It has the last now, since none is removed when used.
    pub(crate) files: Vec<Vec<Checkpoint>>,
}

/// The session with this number.
pub fn session(number: usize) -> SessionId {
    let name = Name::new(&format!("s{number}")).expect("it is short");
    SessionId { name, namespace: namespace() }
}

pub(crate) fn namespace() -> Namespace {
    Namespace::new("sim").expect("it is short")
}

impl Sim {
    /// A cluster of `nodes` on as many hosts, founded and at rest. Its owners send to both backups at once.
    pub fn with_nodes(nodes: usize, seed: u64) -> Self {
        Self::with_lease(nodes, seed, LEASE)
    }

    /// The same with another term.
    pub fn with_lease(nodes: usize, seed: u64, lease: Duration) -> Self {
        Self::with_timers(nodes, seed, lease, Duration::ZERO)
    }

    /// The same with a [`Settings::hedge`].
    pub fn with_timers(nodes: usize, seed: u64, lease: Duration, hedge: Duration) -> Self {
        let mut sim = Self::unfounded(0..nodes, 0, seed, lease, hedge);
        sim.settle().expect("a cluster without faults is founded");
        sim
    }

    /// As [`Self::with_nodes`], with the nodes dealt to `racks` racks in turn.
    pub fn with_racks(nodes: usize, racks: usize, seed: u64) -> Self {
        let mut sim = Self::unfounded(0..nodes, racks, seed, LEASE, Duration::ZERO);
        sim.settle().expect("a cluster without faults is founded");
        sim
    }

    /// A cluster whose nodes have just started, one in each of `failure_domains`.
    pub(crate) fn unfounded(
        failure_domains: impl Iterator<Item = usize>,
        racks: usize,
        seed: u64,
        lease: Duration,
        hedge: Duration,
    ) -> Self {
        let mut sim = Self {
            now: Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            lease,
            hedge,
            piece_size: None,
            pieces_sent: 0,
            nodes: failure_domains
                .map(|failure_domain| Node {
                    process: None,
                    failure_domain,
                    is_dark: false,
                    clock: WallClock::default(),
                    files: Vec::new(),
                })
                .collect(),
            network: Network::default(),
            store: Store::with_racks(racks),
            store_is_down: false,
            checks: Checks::default(),
            survival: Survival::default(),
            backups: Backups::default(),
            lookout: Lookout::default(),
            traps: Vec::new(),
            flaw: None,
            outcomes: BTreeMap::new(),
            calls_done: 0,
            calls_timed_out: 0,
            events: BTreeMap::new(),
            counter: 0,
            trace: XxHash3_64::new(),
            verbose: false,
        };
        (0..sim.nodes.len()).for_each(|node| sim.start_process(node));
        sim
    }

    /// Has states travel in pieces of about so many chunks, as only large ones do on a node.
    pub fn set_piece_size(&mut self, chunks: usize) {
        self.piece_size = Some(chunks);
        let processes = self.nodes.iter_mut().flat_map(|node| &mut node.process);
        processes.for_each(|process| process.host.directory.set_piece_size(chunks));
    }

    /// How many such pieces have been sent.
    pub fn pieces_sent(&self) -> u64 {
        self.pieces_sent
    }

    /// Lets `span` pass, or less if a promise is broken.
    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Runs until `condition` holds, but no longer than `limit`. Returns whether it does.
    pub fn run_until(&mut self, limit: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + limit;
        while !condition(self) {
            let Some(next) =
                self.events.first_entry().filter(|next| next.key().0 <= end && self.checks.verdict().is_ok())
            else {
                self.now = end;
                return false;
            };
            let ((at, _), event) = next.remove_entry();
            self.now = at;
            self.happen(event);
        }
        true
    }

    /// Makes a call and waits for its outcome. One whose node dies or stays paused is unconfirmed.
    pub fn call(&mut self, node: usize, session: &SessionId, call: Call) -> Outcome {
        let ticket = Ticket(self.next_number());
        self.outcomes.insert(ticket, None);
        self.input(node, Input::Call(ticket, session.clone(), call));
        self.run_until(Duration::from_secs(30), |sim| sim.outcomes[&ticket].is_some());
        self.outcomes.remove(&ticket).flatten().unwrap_or(Outcome::Unconfirmed)
    }

    /// Makes a call without waiting for it.
    pub fn begin(&mut self, node: usize, session: &SessionId, call: Call) {
        let ticket = Ticket(self.next_number());
        self.input(node, Input::Call(ticket, session.clone(), call));
    }

    /// A chunk that has never been seen.
    pub fn new_chunk(&mut self, blocks: u32) -> ChunkRef {
        let id = ChunkId(Digest::of(&self.next_number().to_le_bytes()));
        ChunkRef::bare(id, blocks, blocks)
    }

    /// The record in the store of the shard that `session` falls in.
    pub fn config_of(&self, session: &SessionId) -> ShardConfig {
        self.store.shard_at(session.slot()).expect("the cluster is founded").clone()
    }

    /// The owner of that shard, then its backups.
    pub fn group_of(&self, session: &SessionId) -> Vec<usize> {
        self.config_of(session).members().map(index_of).collect()
    }

    /// A node that takes itself for the home of `session`.
    pub(crate) fn home_of(&self, session: &SessionId) -> Option<usize> {
        let is_home =
            |host: &&Host| host.sessions.copies.get(session).is_some_and(|copy| copy.role() == Role::Home);
        self.hosts().find(is_home).map(|host| index_of(host.id))
    }

    /// How many entries of the shard of `session` the process of `node` has applied.
    pub fn applied(&self, node: usize, session: &SessionId) -> Option<u64> {
        Some(self.nodes[node].process.as_ref()?.host.directory.state_of(&self.config_of(session))?.index())
    }

    /// How many requests the process of `node` has counted for the shards that it owns.
    pub fn requests(&self, node: usize) -> Option<u64> {
        Some(self.nodes[node].process.as_ref()?.host.directory.owned().map(|shard| shard.requests).sum())
    }

    /// The record of `session`, as the running owner of its shard has it.
    pub fn listed(&self, session: &SessionId) -> Option<&Session> {
        let config = self.config_of(session);
        let owner = self.hosts().find(|host| host.id == config.owner)?;
        Some(owner.directory.state_of(&config)?.sessions().find(|(id, _)| *id == session)?.1)
    }

    /// Whether `node` would tell a sweep that `session` has been freed.
    pub fn calls_freed(&self, node: usize, session: &SessionId) -> bool {
        let state =
            self.nodes[node].process.as_ref().and_then(|it| it.host.directory.state_at(session.slot()));
        state.is_some_and(|state| state.session(session).is_none())
    }

    /// Whether that owner knows the home of `session` to be dead, and so would free it in time.
    pub fn is_orphan(&self, session: &SessionId) -> bool {
        let owner = self.hosts().find(|host| host.id == self.config_of(session).owner);
        owner
            .zip(self.listed(session))
            .is_some_and(|(owner, it)| owner.directory.topology().is_proved_dead(it.home))
    }

    /// Whether `node` runs, and would say that it is ready.
    pub fn is_ready(&self, node: usize) -> bool {
        let process = self.nodes[node].process.as_ref();
        process.is_some_and(|it| it.host.directory.is_settled(Time(self.now - it.clock_origin)))
    }

    /// The virtual time.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// How many shards the running processes have taken from owners that had not planned it.
    pub fn takeovers(&self) -> u64 {
        self.hosts().map(|host| host.directory.takeovers()).sum()
    }

    /// The interleavings that have occurred.
    pub fn coverage(&self) -> &Coverage {
        &self.lookout.coverage
    }

    /// The first broken promise so far, by the running checks or in the whole history.
    pub fn verdict(&self) -> Result<(), Violation> {
        self.checks.final_verdict()
    }

    /// A digest of every event so far.
    pub(crate) fn trace(&self) -> u64 {
        self.trace.finish()
    }

    pub(crate) fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.nodes.iter().flat_map(|node| &node.process).map(|process| &process.host)
    }

    pub(crate) fn schedule(&mut self, delay: Duration, event: Event) {
        let number = self.next_number();
        self.events.insert((self.now + delay, number), event);
    }

    pub(crate) fn note(&self, what: std::fmt::Arguments) {
        if self.verbose {
            println!("{:>10.6} {what}", self.now.as_secs_f64());
        }
    }

    pub(crate) fn carry_out(&mut self, from: NodeId, effect: Effect) {
        if let Effect::Send(to, packet) = effect {
            self.pieces_sent +=
                u64::from(matches!(packet, Packet::Directory(Message::Part(.., Part::Piece(_)))));
            let [first, second] =
                self.network.arrivals(self.now, index_of(from), index_of(to), &mut self.rng);
            let event = |packet, sent| Event::Packet { sent, from, to, packet };
            if let Some(at) = second {
                self.schedule(at - self.now, event(packet.clone(), self.now));
            }
            match first {
                Some(at) => self.schedule(at - self.now, event(packet, self.now)),
                None => self.lookout.lost(to, &packet, &self.store),
            }
        } else {
            self.call_store(from, effect);
        }
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Packet { sent, from, to, packet } => self.arrive(sent, from, to, packet),
            Event::Input(id, input) if self.process(id).is_some() => self.input(index_of(id), input),
            Event::Input(..) => {}
            Event::Tick(id) => {
                let now = self.now;
                if self.process(id).is_some_and(|process| process.tick_at.take_if(|at| *at == now).is_some())
                {
                    self.input(index_of(id), Input::Tick);
                }
            }
            Event::Hedge(id) => {
                let now = self.now;
                if self.process(id).is_some_and(|process| process.hedge_at.take_if(|at| *at == now).is_some())
                {
                    self.input(index_of(id), Input::Hedge);
                }
            }
            Event::Watch(id) => self.deliver_changes(id),
            Event::Store { from, call, is_late } => self.serve(from, call, is_late),
            Event::Shutdown(id, stage) => self.go_on_stopping(id, stage),
            Event::Mend(mend) => self.mend(mend),
        }
    }

    fn arrive(&mut self, sent: Duration, from: NodeId, to: NodeId, packet: Packet) {
        let (sender, receiver) = (index_of(from), index_of(to));
        if !self.network.delivers(sent, sender, receiver) {
            self.lookout.lost(to, &packet, &self.store);
        } else if self.process(to).is_some() {
            self.input(receiver, Input::Packet(from, packet));
        } else if let Some(answer) = self.answer_for_former_life(to, &packet) {
            self.carry_out(to, Effect::Send(from, answer));
        } else if !self.nodes[receiver].is_dark && self.network.is_open(receiver, sender) {
            self.schedule(self.now - sent, Event::Input(from, Input::Gone(to)));
        }
    }

    fn next_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }
}
