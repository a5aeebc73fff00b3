//! A cluster in virtual time: a queue of events, and the processes, network and store that they act on.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tensorkeel_core::{Digest, Name, Namespace, NodeId, RunId, RunRef, SessionId, ShardConfig};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::directory::Settings;
use twox_hash::XxHash3_64;

use crate::check::Checks;
use crate::coverage::Lookout;
use crate::faults::Mend;
use crate::host::{Effect, Host, Input, Packet, Report, Ticket};
use crate::network::Network;
use crate::store::Store;
use crate::{Call, Coverage, Flaw, Interleaving, Outcome, Trap, Violation};

/// The term of a lease, as a node has it by default.
pub const LEASE: Duration = Duration::from_millis(300);
const STORE_DELAY: Duration = Duration::from_millis(3);
const STORE_TIMEOUT: Duration = Duration::from_secs(1);

/// A simulated cluster. Nodes are named by their indexes, which are also their places on the ring.
pub struct Sim {
    pub(crate) now: Duration,
    pub(crate) rng: SmallRng,
    pub(crate) lease: Duration,
    hedge: Duration,
    pub(crate) nodes: Vec<Node>,
    pub(crate) network: Network,
    pub(crate) store: Store,
    pub(crate) store_is_down: bool,
    pub(crate) checks: Checks,
    pub(crate) lookout: Lookout,
    /// Each with the node that it waits for, if it is not for any.
    pub(crate) traps: Vec<(Trap, Option<usize>)>,
    pub(crate) flaw: Option<Flaw>,
    /// Of the calls that somebody waits for.
    outcomes: BTreeMap<Ticket, Option<Outcome>>,
    pub(crate) calls_done: u64,
    pub(crate) calls_timed_out: u64,
    events: BTreeMap<(Duration, u64), Event>,
    /// Numbers events, tickets and runs.
    counter: u64,
    trace: XxHash3_64,
    pub(crate) verbose: bool,
}

/// A place for a process.
pub(crate) struct Node {
    pub(crate) process: Option<Process>,
    pub(crate) failure_domain: usize,
    /// The machine is off, so nothing refuses connections.
    pub(crate) is_dark: bool,
}

pub(crate) struct Process {
    pub(crate) host: Host,
    /// The virtual time at which its clock read zero, moved on by the time for which that stood still.
    pub(crate) clock_origin: Duration,
    pub(crate) paused_since: Option<Duration>,
    /// What has arrived during a pause.
    pub(crate) inbox: VecDeque<Input>,
    /// What it was about to do when it was paused.
    outbox: VecDeque<Effect>,
    tick_at: Option<Duration>,
    hedge_at: Option<Duration>,
    /// How many of the store's changes it has seen; `None` if its watch must begin afresh.
    pub(crate) watched: Option<usize>,
    watch_is_due: bool,
}

#[derive(Debug)]
pub(crate) enum Event {
    Packet {
        sent: Duration,
        from: NodeId,
        to: NodeId,
        packet: Packet,
    },
    Input(NodeId, Input),
    Tick(NodeId),
    Hedge(NodeId),
    Watch(NodeId),
    /// A call reaches the store. A caller that has timed out is not answered.
    Store {
        from: NodeId,
        call: Effect,
        is_late: bool,
    },
    Mend(Mend),
}

/// The session with this number.
pub fn session(number: usize) -> SessionId {
    let name = Name::new(&format!("s{number}")).expect("it is short");
    SessionId { name, namespace: Namespace::new("sim").expect("it is short") }
}

pub(crate) fn index_of(node: NodeId) -> usize {
    node.key.0 as usize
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
        let mut sim = Self::unfounded(0..nodes, seed, lease, hedge);
        sim.settle().expect("a cluster without faults is founded");
        sim
    }

    /// A cluster whose nodes have just started, one in each of `failure_domains`.
    pub(crate) fn unfounded(
        failure_domains: impl Iterator<Item = usize>,
        seed: u64,
        lease: Duration,
        hedge: Duration,
    ) -> Self {
        let mut sim = Self {
            now: Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            lease,
            hedge,
            nodes: failure_domains
                .map(|failure_domain| Node { process: None, failure_domain, is_dark: false })
                .collect(),
            network: Network::default(),
            store: Store::default(),
            store_is_down: false,
            checks: Checks::default(),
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

    /// A run that has never been seen.
    pub fn new_run(&mut self, blocks: u32) -> RunRef {
        RunRef { id: RunId(Digest::of(&self.next_number().to_le_bytes())), blocks, bytes: blocks }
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

    pub(crate) fn start_process(&mut self, node: usize) {
        let me = self.store.join(node, self.nodes[node].failure_domain);
        let host = Host::new(Settings {
            me,
            lease: self.lease,
            hedge: self.hedge,
            initial_hosts: self.nodes.len() as u32,
            generation: 1,
        });
        self.nodes[node].is_dark = false;
        self.nodes[node].process = Some(Process {
            host,
            clock_origin: self.now,
            paused_since: None,
            inbox: VecDeque::new(),
            outbox: VecDeque::new(),
            tick_at: None,
            hedge_at: None,
            watched: None,
            watch_is_due: false,
        });
        self.wake_watches();
    }

    pub(crate) fn wake_watches(&mut self) {
        for node in 0..self.nodes.len() {
            if let Some(process) = &mut self.nodes[node].process
                && !std::mem::replace(&mut process.watch_is_due, true)
            {
                let id = process.host.id;
                let lag =
                    (self.network.weather.watch_lag + STORE_DELAY).mul_f64(self.rng.random::<f64>().powi(2));
                self.schedule(STORE_DELAY + lag, Event::Watch(id));
            }
        }
    }

    /// Gives `input` to the node's process, if there is one, as soon as that runs.
    pub(crate) fn input(&mut self, node: usize, input: Input) {
        if let Some(process) = &mut self.nodes[node].process {
            process.inbox.push_back(input);
            self.run_process(node);
        }
    }

    /// Lets a process work until it has nothing to do, or is struck.
    pub(crate) fn run_process(&mut self, node: usize) {
        while let Some(process) =
            self.nodes[node].process.as_mut().filter(|process| process.paused_since.is_none())
        {
            let id = process.host.id;
            if let Some(effect) = process.outbox.pop_front() {
                if let Some(effect) = self.spring_traps_at(id, effect) {
                    self.carry_out(id, effect);
                }
            } else if let Some(input) = process.inbox.pop_front() {
                self.step(node, input);
            } else {
                return self.set_timers(id);
            }
        }
    }

    fn set_timers(&mut self, id: NodeId) {
        let now = self.now;
        let Process { host, clock_origin, tick_at, hedge_at, .. } = self.process(id).expect("it is running");
        let delay_if_new = |timer: &mut Option<Duration>, time: Time| {
            let due = (*clock_origin + time.0).max(now);
            (timer.replace(due) != Some(due)).then(|| due - now)
        };
        let tick = delay_if_new(tick_at, host.directory.poll_timeout());
        let hedge = host.directory.poll_hedge().and_then(|time| delay_if_new(hedge_at, time));
        tick.into_iter().for_each(|delay| self.schedule(delay, Event::Tick(id)));
        hedge.into_iter().for_each(|delay| self.schedule(delay, Event::Hedge(id)));
    }

    /// Makes `effect` the first thing that a paused process does when it resumes.
    pub(crate) fn postpone(&mut self, node: NodeId, effect: Effect) {
        if let Some(process) = self.process(node) {
            process.outbox.push_front(effect);
        }
    }

    pub(crate) fn process(&mut self, id: NodeId) -> Option<&mut Process> {
        self.nodes[index_of(id)].process.as_mut().filter(|process| process.host.id == id)
    }

    pub(crate) fn note(&self, what: std::fmt::Arguments) {
        if self.verbose {
            println!("{:>10.6} {what}", self.now.as_secs_f64());
        }
    }

    fn step(&mut self, node: usize, input: Input) {
        (self.now, node, std::mem::discriminant(&input)).hash(&mut self.trace);
        if !input.is_routine() {
            self.note(format_args!("{node} <- {input:?}"));
        }
        let process = self.nodes[node].process.as_mut().expect("it is running");
        self.lookout.before(&process.host, &input, &self.store);
        let output = process.host.handle(Time(self.now - process.clock_origin), input);
        let id = process.host.id;
        process.outbox.extend(output.effects);
        for report in output.reports {
            if !matches!(report, Report::Exposed(..)) {
                self.note(format_args!("{node} reports {report:?}"));
            }
            self.lookout.reported(id, &report, &self.store);
            self.checks.reported(id, &report);
            self.spring_traps_on(id, &report);
            if let Report::Finished(ticket, outcome) = report {
                self.calls_done += u64::from(matches!(outcome, Outcome::Done(_)));
                self.calls_timed_out +=
                    u64::from(matches!(outcome, Outcome::Unavailable | Outcome::Unconfirmed));
                self.outcomes.entry(ticket).and_modify(|awaited| *awaited = Some(outcome));
            }
        }
    }

    fn carry_out(&mut self, from: NodeId, effect: Effect) {
        if let Effect::Send(to, packet) = effect {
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
        } else if self.rng.random_bool(self.network.weather.store_timeouts) {
            self.time_out(from, &effect);
            if self.rng.random_bool(0.5) {
                let delay = (STORE_TIMEOUT * 5).mul_f64(self.rng.random());
                self.schedule(delay, Event::Store { from, call: effect, is_late: true });
            }
        } else {
            let delay = STORE_DELAY + self.network.weather.jitter.mul_f64(self.rng.random());
            self.schedule(delay, Event::Store { from, call: effect, is_late: false });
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

    fn reaches_store(&self, node: NodeId) -> bool {
        !self.store_is_down && !self.network.hides_store_from(index_of(node))
    }

    fn deliver_changes(&mut self, id: NodeId) {
        if !self.reaches_store(id) && self.process(id).is_some() {
            return self.schedule(STORE_TIMEOUT, Event::Watch(id));
        }
        let count = self.store.changes().len();
        let Some(process) = self.process(id) else { return };
        process.watch_is_due = false;
        let updates = match process.watched.replace(count) {
            Some(seen) => self.store.changes()[seen..].to_vec(),
            None => vec![Arc::new(self.store.snapshot())],
        };
        updates.into_iter().for_each(|update| self.input(index_of(id), Input::Update(update)));
    }

    fn serve(&mut self, from: NodeId, call: Effect, is_late: bool) {
        if !self.reaches_store(from) {
            return if !is_late {
                self.time_out(from, &call)
            };
        }
        let mut issued = Vec::new();
        let answer = self.store.serve(&call, |swap| issued.push(swap.clone()));
        for swap in issued {
            self.note(format_args!("issued {:?}", swap.new));
            self.checks.issued(&swap);
            self.lookout.coverage.count_if(is_late, Interleaving::SwapLandsLate);
            self.wake_watches();
        }
        if !is_late {
            let delay = STORE_DELAY + self.network.weather.jitter.mul_f64(self.rng.random());
            self.schedule(delay, Event::Input(from, answer));
        }
    }

    fn time_out(&mut self, from: NodeId, call: &Effect) {
        let failure = if matches!(call, Effect::Swap(_)) {
            Input::SwapFinished(Vec::new())
        } else {
            Input::IntentFinished(None)
        };
        self.schedule(STORE_TIMEOUT, Event::Input(from, failure));
    }

    fn next_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }
}
