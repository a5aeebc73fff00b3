//! How long turns wait, by a fluid simulation of the hosts' cores and links.
//!
//! A turn waits for its session's earlier turns, brings its context to the engine, and appends. As on a node, the
//! oldest fetch has a link first, and cores are shared evenly. The draws are seeded, so a question has one answer.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use crate::Traffic;
use crate::costs::{Costs, ROUND_TRIPS_S};

/// Enough that the slowest 1% differ by a few percent between seeds.
const TURNS: usize = 60_000;
/// More hosts queue no differently.
const MOST_HOSTS: f64 = 32.;
const MOST_SESSIONS: f64 = 1e6;
/// With more turns under way on each host, or a turn that begins later, queues are taken to grow for ever.
const MOST_UNDER_WAY: usize = 32;
const MOST_LATE_S: f64 = 60.;

/// Until a turn's context is in its host's memory and checked, and its append is confirmed.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Waits {
    /// The median.
    pub median_s: f64,
    /// The mean of the slowest 1%.
    pub tail_s: f64,
}

/// What one host has for turns.
pub(crate) struct Supply {
    pub(crate) cores: f64,
    pub(crate) link_bytes_per_s: f64,
    /// After a longer pause a session is on the drives.
    pub(crate) in_memory_s: f64,
    /// After a longer pause it is computed again.
    pub(crate) kept_s: f64,
}

const CORES: usize = 0;
const INWARD: usize = 1;
const OUTWARD: usize = 2;

/// A host, its cores or its link, and what each byte takes of that.
type Need = ((usize, usize), f64);
/// Bytes that are still to be moved or checked.
type Step = (f64, Vec<Need>);

struct Turn {
    session: usize,
    /// When it was due, less the waits that take nothing of a host.
    since: f64,
    /// The last comes first.
    steps: Vec<Step>,
    bytes_per_s: f64,
}

struct Session {
    home: usize,
    tokens: f64,
    due: f64,
    pause: f64,
}

/// `None` if the hosts cannot keep up.
pub(crate) fn simulate(traffic: &Traffic, costs: &Costs, supply: &Supply) -> Option<Waits> {
    let mut simulation = Simulation::new(traffic, costs, supply);
    while simulation.waits.len() < TURNS {
        simulation.advance()?;
    }
    let mut waits = simulation.waits;
    waits.sort_by(f64::total_cmp);
    let slowest = &waits[waits.len() - TURNS / 100..];
    Some(Waits { median_s: waits[TURNS / 2], tail_s: slowest.iter().sum::<f64>() / slowest.len() as f64 })
}

struct Simulation<'a> {
    traffic: &'a Traffic,
    costs: &'a Costs,
    supply: &'a Supply,
    rng: StdRng,
    /// The tokens that are at home on each host.
    hosts: Vec<f64>,
    sessions: Vec<Session>,
    /// When each resting session's next turn is due. The bits of positive numbers sort as the numbers do.
    resting: BinaryHeap<Reverse<(u64, usize)>>,
    /// Oldest first.
    under_way: Vec<Turn>,
    now: f64,
    waits: Vec<f64>,
}

impl<'a> Simulation<'a> {
    fn new(traffic: &'a Traffic, costs: &'a Costs, supply: &'a Supply) -> Self {
        let each = traffic.sessions / f64::from(traffic.hosts);
        let hosts = (MOST_SESSIONS / each).clamp(2., MOST_HOSTS).min(traffic.hosts.into()) as usize;
        let count = (each * hosts as f64).round().max(1.) as usize;
        let mut new = Self {
            traffic,
            costs,
            supply,
            rng: StdRng::seed_from_u64(1),
            hosts: vec![0.; hosts],
            sessions: Vec::new(),
            resting: BinaryHeap::new(),
            under_way: Vec::new(),
            now: 0.,
            waits: Vec::new(),
        };
        // At any moment a session is likelier to be in a long pause than in a short one.
        let pauses = traffic.pause.points();
        let by_length = WeightedIndex::new(pauses).expect("pauses are positive");
        for session in 0..count {
            let tokens = traffic.context.at((session as f64 + 0.5) / count as f64);
            let (home, pause) = (session % hosts, pauses[new.rng.sample(&by_length)]);
            let due = pause * new.rng.random::<f64>();
            new.hosts[home] += tokens;
            new.sessions.push(Session { home, tokens, due, pause });
            new.resting.push(Reverse((due.to_bits(), session)));
        }
        new
    }

    /// Goes on until a turn begins or a step ends.
    fn advance(&mut self) -> Option<()> {
        self.share();
        let left_s = |turn: &Turn| turn.steps.last().map_or(0., |step| step.0 / turn.bytes_per_s);
        let first = self.under_way.iter().map(left_s).enumerate().min_by(|a, b| a.1.total_cmp(&b.1));
        let due_in = self.resting.peek().map_or(f64::INFINITY, |next| f64::from_bits(next.0.0) - self.now);
        let ending = first.filter(|(_, left_s)| *left_s <= due_in);
        let passed = ending.map_or(due_in.max(0.), |(_, left_s)| left_s);
        self.now += passed;
        for turn in &mut self.under_way {
            let step = turn.steps.last_mut().expect("a turn ends with its last step");
            step.0 = (step.0 - passed * turn.bytes_per_s).max(0.);
        }
        match ending {
            Some((turn, _)) => self.end_step(turn),
            None => {
                let Reverse((_, session)) = self.resting.pop()?;
                self.begin(session);
            }
        }
        (due_in > -MOST_LATE_S && self.under_way.len() <= MOST_UNDER_WAY * self.hosts.len()).then_some(())
    }

    fn begin(&mut self, session: usize) {
        let (traffic, costs) = (self.traffic, self.costs);
        let Session { home: from, tokens, due, pause } = self.sessions[session];
        let to =
            if self.hosts.len() > 1 && self.rng.random_bool(traffic.moves) { self.route(from) } else { from };
        self.hosts[from] -= tokens;
        self.hosts[to] += tokens;
        self.sessions[session].home = to;

        let (context, mut since) = (traffic.bytes(tokens), due - ROUND_TRIPS_S);
        let append = |tokens| (traffic.bytes(tokens), vec![((to, CORES), costs.append)]);
        let mut steps = vec![append(traffic.turn_tokens)];
        if pause > self.supply.kept_s {
            since -= tokens / traffic.prefill_rate;
            steps.push(append(tokens));
        } else if pause > self.supply.in_memory_s {
            // Many hosts send a little each, which is among their steady loads.
            let needs = vec![((to, CORES), costs.receive_from_drives), ((to, INWARD), costs.stored_size)];
            steps.push((context, needs));
        } else if to != from {
            let cores = [((to, CORES), costs.receive), ((from, CORES), costs.send)];
            let links = [((to, INWARD), costs.sent_size), ((from, OUTWARD), costs.sent_size)];
            steps.push((context, [cores, links].concat()));
        } else if !self.rng.random_bool(traffic.gpu_hits) {
            steps.push((context, vec![((to, CORES), costs.check)]));
        }
        self.under_way.push(Turn { session, since, steps, bytes_per_s: 0. });
    }

    /// The emptier of two other hosts.
    fn route(&mut self, from: usize) -> usize {
        let count = self.hosts.len();
        let [one, other] = [(); 2].map(|()| (from + self.rng.random_range(1..count)) % count);
        if self.hosts[one] <= self.hosts[other] { one } else { other }
    }

    fn end_step(&mut self, turn: usize) {
        self.under_way[turn].steps.pop();
        if self.under_way[turn].steps.is_empty() {
            let Turn { session, since, .. } = self.under_way.remove(turn);
            self.waits.push(self.now - since);
            let ended = &mut self.sessions[session];
            ended.pause = self.traffic.pause.at(self.rng.random());
            ended.due += ended.pause;
            self.resting.push(Reverse((ended.due.to_bits(), session)));
        }
    }

    /// Gives each turn its rate. What one cannot use is left to the younger ones.
    fn share(&mut self) {
        let Supply { cores, link_bytes_per_s: link, .. } = *self.supply;
        let (mut left, mut users) = ([[cores, link, link]; MOST_HOSTS as usize], [0.; MOST_HOSTS as usize]);
        for ((host, _), _) in self.under_way.iter().flat_map(Turn::needs).filter(|it| it.0.1 == CORES) {
            users[*host] += 1.;
        }
        for turn in &mut self.under_way {
            let most = |&((host, part), cost): &Need| {
                left[host][part] / cost / if part == CORES { users[host] } else { 1. }
            };
            // Never nothing, so that every step has an end.
            turn.bytes_per_s = turn.needs().iter().map(most).fold(f64::INFINITY, f64::min).max(1e-9);
            for &((host, part), cost) in turn.needs() {
                left[host][part] -= turn.bytes_per_s * cost;
                users[host] -= f64::from(part == CORES);
            }
        }
    }
}

impl Turn {
    fn needs(&self) -> &[Need] {
        self.steps.last().map_or(&[], |step| &step.1)
    }
}
