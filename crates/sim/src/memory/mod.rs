//! Runs residency on a few nodes in virtual time, each with a real arena.
//!
//! There is no directory here. Engines append, read and free, and a migration is a reservation on its target.
//! As on a node, residency is polled only when the arena or a change of class wakes it, or when it has asked to be.

mod arena;
mod check;
mod load;
mod migration;
mod node;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arena::{LoggedArena, LoggedChunk, Request};
use load::Load;
use migration::Move;
use node::{Node, Purpose, Spec, Waiter};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tensorkeel_core::{ChunkId, NodeId, SessionId};
use tensorkeel_memory::{Chunk, Draft, footprint};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::residency::{Claim, Class, Residency, Use};
use twox_hash::XxHash3_64;

use crate::scenario::failures_of;
use crate::{Coverage, Interleaving, Summary, Violation};

const CALLS: u32 = 600;
/// Without calls, everything comes to rest within this time.
const REST: Duration = Duration::from_secs(300);
/// What one step of compaction takes.
const STEP: Duration = Duration::from_millis(1);

struct Fleet {
    now: Time,
    rng: SmallRng,
    load: Load,
    nodes: Vec<Node>,
    homes: BTreeMap<SessionId, usize>,
    pins: BTreeMap<u64, Pin>,
    moves: BTreeMap<u64, Move>,
    /// How often each session has moved since the last call.
    hops: BTreeMap<SessionId, u32>,
    events: BTreeMap<(Time, u64), Event>,
    counter: u64,
    trace: XxHash3_64,
    coverage: Coverage,
    verbose: bool,
}

/// An engine's view, or a transfer.
struct Pin {
    node: usize,
    /// Each with where its first and last blocks were.
    chunks: Vec<(Chunk, [u64; 2])>,
}

#[derive(Debug, Hash)]
enum Event {
    Poll(usize),
    Unpin(u64),
    /// The caller of this reservation stops waiting.
    Leave(usize, u64),
    Written(usize, ChunkId),
    Surveyed(usize, Vec<(NodeId, u64)>),
    /// The target of this move hears of it.
    Order(u64),
    /// This move ends, and has succeeded or not.
    Moved(u64, bool),
}

/// Runs one seed of residency alone, and prints its events if `verbose`.
pub fn run_memory_seed(seed: u64, verbose: bool) -> Summary {
    let mut fleet = Fleet::draw(seed, verbose);
    let failures = failures_of(seed, || fleet.run());
    let Fleet { trace, coverage, nodes, .. } = fleet;
    let (trace, largest_cluster) = (trace.finish(), nodes.len());
    Summary {
        seeds: 1,
        calls: CALLS.into(),
        largest_cluster,
        trace,
        coverage,
        failures,
        ..Summary::default()
    }
}

impl Fleet {
    fn draw(seed: u64, verbose: bool) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let may_migrate = rng.random_bool(0.85);
        let nodes = (0..rng.random_range(1..=5)).map(|_| Node::new(may_migrate)).collect();
        let load = Load::draw(&mut rng, may_migrate);
        let (now, homes, pins, moves, hops, events, trace, coverage) = Default::default();
        Self { now, rng, load, nodes, homes, pins, moves, hops, events, counter: 0, trace, coverage, verbose }
    }

    fn run(&mut self) -> Result<(), Violation> {
        for _ in 0..CALLS {
            self.hops.clear();
            self.make_call()?;
            self.wake()?;
            let gap = self.span(self.load.longest_gap, 3);
            self.run_for(gap)?;
        }
        self.run_for(REST)?;
        self.require_rest()?;
        for node in &mut self.nodes {
            Vec::from_iter(node.copies.keys().cloned())
                .iter()
                .for_each(|session| node.forget(self.now, session));
        }
        self.require_empty()
    }

    fn run_for(&mut self, span: Duration) -> Result<(), Violation> {
        let end = self.now + span;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), event) = next.remove_entry();
            self.now = at;
            (at, &event).hash(&mut self.trace);
            self.note(format_args!("{event:?}"));
            self.happen(event)?;
            self.wake()?;
        }
        self.now = end;
        Ok(())
    }

    fn happen(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Poll(node) if self.nodes[node].poll_at.take_if(|at| *at == self.now).is_some() => {
                return self.drive(node, Residency::poll);
            }
            Event::Poll(_) => {}
            Event::Unpin(pin) => return self.unpin(pin),
            Event::Leave(node, number) => {
                _ = self.nodes[node].waiters.get(&number).map(|it| it.has_left.set(true))
            }
            Event::Written(node, chunk) => self.nodes[node].release(self.now, chunk, Class::Unwritten),
            Event::Surveyed(node, peers) => return self.drive(node, |it, now| it.surveyed(now, peers)),
            Event::Order(number) => return self.receive(number),
            Event::Moved(number, has_succeeded) => return self.end_move(number, has_succeeded),
        }
        Ok(())
    }

    /// Polls the nodes that have waiters and have been woken.
    fn wake(&mut self) -> Result<(), Violation> {
        for node in 0..self.nodes.len() {
            while self.nodes[node].is_woken.swap(false, Ordering::Relaxed)
                && !self.nodes[node].waiters.is_empty()
            {
                self.drive(node, Residency::poll)?;
            }
            self.check_node(node)?;
        }
        Ok(())
    }

    fn reserve(
        &mut self,
        node: usize,
        claim: Claim,
        chunks: Vec<Spec>,
        purpose: Purpose,
    ) -> Result<u64, Violation> {
        let lens = Vec::from_iter(chunks.iter().flat_map(|spec| spec.blocks.iter().map(|block| block.len)));
        let claim = Claim { bytes: lens.iter().copied().map(footprint).sum(), ..claim };
        let (number, has_left) = (self.next_number(), Rc::default());
        self.note(format_args!("{node} reserves {number}: {lens:?}, {claim:?}"));
        let request = Request { number, lens, has_left: Rc::clone(&has_left) };
        let waiter =
            Waiter { since: self.now, claim: claim.clone(), has_left, chunks, purpose, lost_bytes: 0 };
        self.nodes[node].waiters.insert(number, waiter);
        self.drive(node, |residency, now| residency.reserve(now, request, claim)).map(|()| number)
    }

    /// Gives residency an input, judges what it has done, and carries out what follows.
    fn drive(
        &mut self,
        index: usize,
        input: impl FnOnce(&mut Residency<LoggedArena, LoggedChunk, ()>, Time),
    ) -> Result<(), Violation> {
        let node = &mut self.nodes[index];
        node.arena.watch(false);
        input(&mut node.residency, self.now);
        node.arena.watch(true);
        let askers = self.check_log(index)?;
        let outcomes = Vec::from_iter(std::iter::from_fn(|| self.nodes[index].residency.poll_outcome()));
        let granted = outcomes.iter().filter(|(_, grant)| grant.is_some()).map(|(request, _)| request.number);
        self.check_losses(index, &askers, &Vec::from_iter(granted))?;
        for (request, grant) in outcomes {
            let waiter = self.nodes[index].waiters.remove(&request.number).expect("a reservation ends once");
            self.note(format_args!("{index} answers {}: {}", request.number, grant.is_some()));
            self.note_outcome(&waiter, grant.is_some());
            self.take_outcome(index, waiter, grant);
        }
        while let Some(action) = self.nodes[index].residency.poll_action() {
            self.note(format_args!("{index} acts: {action:?}"));
            self.act(index, action)?;
        }
        // A poll that is overdue comes after one step, unless one is on its way already.
        let soon = self.nodes[index].poll_at.map_or(self.now + STEP, |at| at.min(self.now + STEP));
        let due =
            self.nodes[index].residency.poll_timeout().map(|due| if due > self.now { due } else { soon });
        if let Some(due) = due.filter(|due| self.nodes[index].poll_at.replace(*due) != Some(*due)) {
            self.schedule(due.since(self.now), Event::Poll(index));
        }
        Ok(())
    }

    fn take_outcome(&mut self, index: usize, waiter: Waiter, grant: Option<Draft>) {
        let (node, now) = (&mut self.nodes[index], self.now);
        match (waiter.purpose, grant.filter(|_| !waiter.has_left.get())) {
            (Purpose::Append(session), Some(draft)) if self.homes.get(&session) == Some(&index) => {
                node.extend(now, &session, Class::Primary, &waiter.chunks);
                node.admit(draft, &session, &waiter.chunks);
                node.touch(now, &session, Use::Session);
                for spec in waiter.chunks.iter().filter(|spec| spec.is_on_disk) {
                    self.nodes[index].refer(&session, spec, Class::Unwritten);
                    let delay = self.span(self.load.longest_write, 3);
                    self.schedule(delay, Event::Written(index, spec.id));
                }
            }
            (Purpose::Replica(session), Some(draft))
                if self.homes.contains_key(&session) && !node.copies.contains_key(&session) =>
            {
                node.extend(now, &session, Class::Replica, &waiter.chunks);
                node.admit(draft, &session, &waiter.chunks);
            }
            (Purpose::Move(number), grant) => self.copy(number, &waiter.chunks, grant),
            _ => {}
        }
    }

    fn pin(&mut self, node: usize, chunks: Vec<Chunk>) -> u64 {
        let number = self.next_number();
        let chunks =
            chunks.into_iter().map(|chunk| (check::place_of(&chunk), chunk)).map(|(at, it)| (it, at));
        self.pins.insert(number, Pin { node, chunks: chunks.collect() });
        number
    }

    fn reach(&mut self, has_occurred: bool, interleaving: Interleaving) {
        self.coverage.count_if(has_occurred, interleaving);
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        let number = self.next_number();
        self.events.insert((self.now + delay, number), event);
    }

    /// Up to `most`, and the more often short the higher `skew`.
    fn span(&mut self, most: Duration, skew: i32) -> Duration {
        most.mul_f64(self.rng.random::<f64>().powi(skew))
    }

    fn next_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn note(&self, what: std::fmt::Arguments) {
        if self.verbose {
            println!("{:>10.6} memory: {what}", self.now.0.as_secs_f64());
        }
    }
}
