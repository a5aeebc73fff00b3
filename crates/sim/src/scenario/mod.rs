//! Random runs. Each seed draws its own cluster, weather, load and kinds of fault, because a run with every
//! kind at once spends its time down and finds little.

mod puts;

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use puts::Conversation;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tensorkeel_core::SessionId;
use tensorkeel_core::engine::Retention;
use tensorkeel_protocol::directory::HEDGE;

use crate::event::{Event, Mend};
use crate::store::index_of;
use crate::{
    Barrier, Blow, Call, Clock, Coverage, Crash, Disk, Flaw, LEASE, Promise, Sim, Step, Trap, Victim,
    Violation, Weather, key, session,
};

/// Bursts of calls in one run.
const ROUNDS: u32 = 120;
/// The chance in each round that a clock is set, if clocks go wrong in that run.
const CLOCK_FAULT_RATE: f64 = 0.08;
/// A state of so many pieces is large.
const LARGE_PIECES: usize = 17;
const PROGRESS_EVERY: u64 = 5_000;
/// The search for an order recurses once for each request, and a busy session has thousands.
const STACK_BYTES: usize = 256 << 20;

/// What some runs did, and how they ended.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Summary {
    /// How many runs.
    pub seeds: u64,
    /// Virtual time.
    pub simulated: Duration,
    /// Calls that succeeded.
    pub calls: u64,
    /// Faults, adoptions and splits, not counting what the weather does to single packets.
    pub faults: u64,
    /// The most nodes in a run.
    pub largest_cluster: usize,
    /// The sum of the runs' digests of their events.
    pub trace: u64,
    /// The interleavings that occurred.
    pub coverage: Coverage,
    /// The seeds that broke a promise, in order.
    pub failures: Vec<(u64, Violation)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Crash,
    Forget,
    Pause,
    Partition,
    ResetLink,
    StopStore,
    Compact,
    Adopt,
    Split,
    Drain,
    Trap,
    StopAll,
    CutAllPower,
    CutThenCrash,
    Reject,
    StallDrain,
    Grow,
}

struct Scenario {
    sim: Sim,
    rng: SmallRng,
    sessions: Vec<SessionId>,
    /// The node that was last asked to be each session's home.
    homes: Vec<usize>,
    /// In the runs in which most calls are by key.
    conversation: Option<Conversation>,
    kinds: Vec<Fault>,
    /// The chance of a fault in each round.
    fault_rate: f64,
    /// Draws what happens to clocks, in the runs in which they go wrong.
    clocks: Option<SmallRng>,
    /// The size of pieces, in the runs in which shards begin large.
    large_pieces: Option<usize>,
    /// The nodes that are no members until the cluster grows.
    newcomers: Range<usize>,
    faults: u64,
}

/// Whether most calls of this seed are by key.
pub fn is_by_key(seed: u64) -> bool {
    seed % 13 >= 9
}

/// Runs one seed, and prints its events if `verbose`.
pub fn run_seed(seed: u64, verbose: bool) -> Summary {
    let mut scenario = Scenario::draw(seed);
    scenario.sim.verbose = verbose;
    summarize(seed, scenario)
}

/// As [`run_seed`], but the sessions' shards are so large that their groups exchange only last entries.
pub fn run_large_seed(seed: u64, verbose: bool) -> Summary {
    let mut scenario = Scenario::draw(seed);
    scenario.sim.verbose = verbose;
    scenario.large_pieces = Some(1 << (seed % 23 % 5));
    summarize(seed, scenario)
}

/// As [`run_seed`], with sequences of faults that chance alone hardly ever brings, and with clusters that grow.
pub fn run_harsh_seed(seed: u64, verbose: bool) -> Summary {
    let mut scenario = Scenario::draw(seed);
    scenario.sim.verbose = verbose;
    scenario.kinds.extend([Fault::CutThenCrash, Fault::Reject, Fault::StallDrain]);
    if seed.is_multiple_of(2) {
        let nodes = scenario.sim.nodes.len();
        scenario.newcomers = nodes.div_ceil(2)..nodes;
        scenario.kinds.push(Fault::Grow);
    }
    summarize(seed, scenario)
}

/// Runs one seed with nodes that have `flaw`.
pub fn run_seed_with(seed: u64, flaw: Flaw) -> Summary {
    let mut scenario = Scenario::draw(seed);
    scenario.sim.set_flaw(Some(flaw));
    summarize(seed, scenario)
}

fn summarize(seed: u64, mut scenario: Scenario) -> Summary {
    let failures = failures_of(seed, || scenario.run());
    let Scenario { sim, faults, .. } = scenario;
    Summary {
        seeds: 1,
        simulated: sim.now,
        calls: sim.calls_done,
        faults,
        largest_cluster: sim.nodes.len(),
        trace: sim.trace(),
        coverage: sim.lookout.coverage,
        failures,
    }
}

/// The promise that `run` breaks, if any. A failed assertion counts too.
pub(crate) fn failures_of(seed: u64, run: impl FnOnce() -> Result<(), Violation>) -> Vec<(u64, Violation)> {
    let result = catch_unwind(AssertUnwindSafe(run))
        .unwrap_or_else(|_| Promise::Progress.require(false, || "an assertion failed".into()));
    result.err().map(|violation| (seed, violation)).into_iter().collect()
}

/// Runs each of `seeds` with `run`, on `threads` threads, and says now and then how far a long campaign has come.
pub fn campaign(run: fn(u64, bool) -> Summary, seeds: Range<u64>, threads: usize) -> Summary {
    let (next, total) = (AtomicU64::new(seeds.start), Mutex::new(Summary::default()));
    let work = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
            .take_while(|seed| *seed < seeds.end)
        {
            let summary = run(seed, false);
            let mut total = total.lock().expect("adding does not panic");
            total.add(summary);
            if total.seeds.is_multiple_of(PROGRESS_EVERY) {
                let failed: Vec<_> = total.failures.iter().map(|(seed, _)| seed).collect();
                eprintln!("{} seeds so far, failed: {failed:?}", total.seeds);
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
            thread.spawn_scoped(scope, work).expect("a thread can be started");
        }
    });
    total.into_inner().expect("adding does not panic")
}

impl Summary {
    /// Each failure, with the command that replays it. Those of [`crate::run_memory_seed`] need `--memory` too,
    /// those of [`run_large_seed`] need `--large`, and those of [`run_harsh_seed`] need `--harsh`.
    pub fn failure_reports(&self) -> impl Iterator<Item = String> {
        self.failures.iter().map(|(seed, violation)| {
            format!("seed {seed}: {violation}\n  replay: cargo run -p tensorkeel-sim -- replay {seed}")
        })
    }

    /// Adds the runs of `other`.
    pub fn add(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.simulated += other.simulated;
        self.calls += other.calls;
        self.faults += other.faults;
        self.largest_cluster = self.largest_cluster.max(other.largest_cluster);
        self.trace = self.trace.wrapping_add(other.trace);
        self.coverage.add(&other.coverage);
        self.failures.extend(other.failures);
        self.failures.sort_by_key(|(seed, _)| *seed);
    }
}

impl Scenario {
    fn draw(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(!seed);
        let nodes = match seed {
            _ if seed % 10_000 == 9_999 => 400,
            _ if seed % 200 == 199 => rng.random_range(10..50),
            _ => *[1, 2, 3, 3, 4, 4, 4, 5, 5, 5, 6, 8].choose(&mut rng).expect("there are some"),
        };
        let hosts = if rng.random_bool(0.15) { rng.random_range(1..=nodes) } else { nodes };
        // Sending to both backups at once is the limit of hedging, and has the most messages to reorder.
        let hedge = if seed.is_multiple_of(3) { Duration::ZERO } else { HEDGE };
        let racks = [0, 0, 0, 2, 0, 0, 3][(seed % 7) as usize];
        let mut sim = Sim::unfounded((0..nodes).map(|node| node % hosts), racks, seed, LEASE, hedge);
        if seed % 19 < 4 {
            sim.set_piece_size(1 << (seed % 19));
        }
        let count = rng.random_range(1..=4) + nodes / 4;
        let sessions = (0..count).map(|_| session(rng.random_range(0..1_000_000))).collect::<BTreeSet<_>>();
        use Fault::*;
        let all = [
            Crash, Forget, Pause, Partition, ResetLink, StopStore, Compact, Adopt, Adopt, Split, Drain, Trap,
            Trap,
        ];
        let (mut kinds, fault_rate) = match rng.random_range(0..100) {
            0..3 => (vec![StopStore], 0.1),
            // Some mistakes show only when one handover follows hard upon another.
            3..25 => (vec![Adopt, Adopt, Pause, Partition], 0.8),
            _ => (
                all.into_iter().filter(|_| rng.random_bool(0.5)).collect(),
                [0.03, 0.1, 0.3][rng.random_range(0..3)],
            ),
        };
        let clocks_go_wrong = seed % 5 == 4 && kinds != [StopStore];
        // The largest clusters would do little but start.
        if seed % 11 < 2 && nodes < 100 && kinds != [StopStore] {
            kinds.extend([StopAll, StopAll, CutAllPower]);
        }
        Self {
            sim,
            conversation: is_by_key(seed).then(|| Conversation::draw(&mut rng)),
            rng,
            clocks: clocks_go_wrong.then(|| SmallRng::seed_from_u64(seed.rotate_left(32))),
            homes: vec![0; sessions.len()],
            sessions: sessions.into_iter().collect(),
            kinds,
            fault_rate,
            large_pieces: None,
            newcomers: 0..0,
            faults: 0,
        }
    }

    fn run(&mut self) -> Result<(), Violation> {
        let ballast = self.large_pieces.map_or(Ok(Vec::new()), |size| self.enlarge_shards(size))?;
        if !self.newcomers.is_empty() {
            self.sim.settle()?;
            for node in self.newcomers.clone() {
                self.sim.crash(node, Crash::Kill);
                self.sim.forget(node);
            }
        }
        let only_store_fails = self.kinds == [Fault::StopStore];
        if only_store_fails || self.rng.random_bool(0.8) {
            self.sim.settle()?;
        }
        if !only_store_fails {
            let weather = self.draw_weather();
            self.sim.set_weather(weather);
        }

        for _ in 0..ROUNDS {
            if self.rng.random_bool(self.fault_rate) {
                self.inject_fault();
            }
            self.disturb_a_clock();
            for _ in 0..self.rng.random_range(1..=4 + self.sim.nodes.len() / 8) {
                self.make_call();
                let gap = self.span(Duration::from_millis(20), 4);
                self.sim.run_for(gap);
            }
            self.sim.take_stock(&self.sessions)?;
            let gap = self.span(Duration::from_millis(1200), 4);
            self.sim.run_for(gap);
        }
        if only_store_fails {
            self.sim.require_service()?;
        }
        self.sim.heal();
        for node in 0..self.sim.nodes.len() {
            if self.kinds.contains(&Fault::Forget)
                && node > 0
                && self.rng.random_bool(0.5)
                && self.is_founded()
            {
                self.sim.forget(node);
            } else {
                self.sim.restart(node);
            }
        }
        self.sim.wind_up(&[&self.sessions[..], &ballast].concat())
    }

    /// Adds an idle session to each shard in use, with more chunks than travel in one round trip. Returns those sessions.
    fn enlarge_shards(&mut self, piece_size: usize) -> Result<Vec<SessionId>, Violation> {
        self.sim.set_piece_size(piece_size);
        self.sim.settle()?;
        let neighbour = |of: &SessionId| {
            let shard = self.sim.config_of(of).shard;
            (1_000_000..).map(session).find(|it| self.sim.config_of(it).shard == shard)
        };
        let ballast: BTreeSet<_> = self.sessions.iter().filter_map(neighbour).collect();
        for session in &ballast {
            let chunks = (0..piece_size * LARGE_PIECES).map(|_| self.sim.new_chunk(1)).collect();
            self.sim.call(0, session, Call::Open);
            self.sim.call(0, session, Call::Append { dropping: 0, chunks });
        }
        Ok(ballast.into_iter().collect())
    }

    fn is_founded(&self) -> bool {
        self.sim.store.shards().map(|config| u64::from(config.last.0 - config.shard.0.0) + 1).sum::<u64>()
            == 1 << u32::BITS
    }

    fn draw_weather(&mut self) -> Weather {
        let mut share =
            |most: f64| if self.rng.random_bool(0.5) { most * self.rng.random::<f64>().powi(2) } else { 0.0 };
        Weather {
            jitter: Duration::from_secs_f64(share(0.3)),
            loss: share(0.2),
            duplication: share(0.3),
            reordering: share(0.3),
            store_timeouts: share(0.6),
            watch_lag: Duration::from_secs_f64(share(5.0)),
        }
    }

    fn make_call(&mut self) {
        if self.conversation.is_some() && self.rng.random_bool(0.9) {
            return self.make_call_by_key();
        }
        let which = self.rng.random_range(0..self.sessions.len());
        let (session, anywhere) =
            (self.sessions[which].clone(), self.rng.random_range(0..self.sim.nodes.len()));
        let at_home = if self.rng.random_bool(0.9) { self.homes[which] } else { anywhere };
        let has_handle = self.sim.nodes[at_home]
            .process
            .as_ref()
            .is_some_and(|process| process.host.sessions.has_handle(&session));
        let (node, call) = match self.rng.random_range(0..108) {
            0..45 if !has_handle => (at_home, Call::Open),
            0..32 => (at_home, Call::Append { dropping: 0, chunks: self.new_chunks(1) }),
            32..41 => {
                (at_home, Call::Append { dropping: self.rng.random_range(1..6), chunks: self.new_chunks(0) })
            }
            41..45 => (at_home, Call::Repeat(Vec::new())),
            45..56 => (anywhere, Call::Open),
            56..68 => (anywhere, Call::Move),
            68..76 => (anywhere, Call::Read),
            76..86 => (anywhere, Call::Resolve),
            86..89 => (
                anywhere,
                Call::Fork(
                    self.sessions.choose(&mut self.rng).expect("there are some").clone(),
                    self.rng.random_range(0..8),
                ),
            ),
            89..93 => (anywhere, Call::Free),
            93..94 => (at_home, Call::Expire),
            94..96 => (at_home, Call::Unfreeze),
            96..100 => return self.sim.evict_spares(anywhere),
            100..103 => (self.sim.home_of(&session).unwrap_or(at_home), Call::Repeat(self.new_chunks(1))),
            103..104 => (at_home, Call::Contradict(self.new_chunks(1))),
            104..106 => {
                let lifetime = Retention::WhileUsed(self.span(Duration::from_secs(2), 1));
                (
                    at_home,
                    Call::Retain(
                        [Retention::Pinned, Retention::Evictable, lifetime][self.rng.random_range(0..3)],
                    ),
                )
            }
            _ => {
                self.sim.free_idle(anywhere);
                return self.sim.audit(at_home);
            }
        };
        if matches!(call, Call::Open | Call::Move) {
            self.homes[which] = node;
        }
        self.sim.begin(node, &session, call);
    }

    fn new_chunks(&mut self, at_least: u32) -> Vec<tensorkeel_core::ChunkRef> {
        (0..self.rng.random_range(at_least..=2))
            .map(|_| self.sim.new_chunk(self.rng.random_range(1..=3)))
            .collect()
    }

    fn inject_fault(&mut self) {
        let Some(&kind) = self.kinds.choose(&mut self.rng) else { return };
        self.faults += 1;
        let session = match &self.conversation {
            Some(conversation) => Sim::chain(key(self.rng.random_range(conversation.keys()))),
            None => self.sessions.choose(&mut self.rng).expect("there are some").clone(),
        };
        let group: Vec<_> = self
            .sim
            .store
            .shard_at(session.slot())
            .iter()
            .flat_map(|config| config.members().map(index_of))
            .collect();
        // Faults that miss the groups of the few sessions would show little.
        let [node, other] = [(); 2].map(|()| match group.choose(&mut self.rng) {
            Some(member) if self.rng.random_bool(0.7) => *member,
            _ => self.rng.random_range(0..self.sim.nodes.len()),
        });
        let span = if self.fault_rate > 0.5 {
            self.span(Duration::from_secs(2), 2)
        } else if self.rng.random_bool(0.15) {
            Duration::from_secs(20)
        } else {
            self.span(Duration::from_secs(6), 2)
        };
        match kind {
            Fault::Crash => {
                self.sim.crash(node, if self.rng.random() { Crash::Kill } else { Crash::PowerLoss });
                self.sim.schedule(span, Event::Mend(Mend::Restart(node)));
            }
            Fault::CutThenCrash => {
                let (owner, cut) = (*group.first().unwrap_or(&node), LEASE + self.span(LEASE * 4, 1));
                self.cut_from_peers(owner, cut);
                self.sim.run_for(cut.mul_f64(self.rng.random_range(0.5..1.2)));
                self.sim.crash(owner, Crash::Kill);
                self.sim.schedule(span, Event::Mend(Mend::Restart(owner)));
            }
            Fault::Reject => {
                self.cut_from_peers(node, span);
                self.sim.reject(node);
            }
            Fault::StallDrain => {
                self.sim.drain(node, span * 2);
                let lead = self.span(LEASE, 2);
                self.sim.run_for(lead);
                self.sim.pause(if self.rng.random() { node } else { other }, span, Clock::Running);
            }
            Fault::Grow => self.newcomers.next().into_iter().for_each(|node| self.sim.restart(node)),
            Fault::Forget => self.sim.forget(node),
            Fault::Pause => {
                self.sim.pause(node, span, if self.rng.random() { Clock::Running } else { Clock::Frozen })
            }
            Fault::Partition => {
                let inside = [vec![node], vec![node], vec![node, other], group]
                    .choose(&mut self.rng)
                    .expect("there are some")
                    .clone();
                let (outbound, inbound) =
                    [(true, true), (true, true), (true, false), (false, true)][self.rng.random_range(0..4)];
                self.sim
                    .partition(Barrier { inside, outbound, inbound, hides_store: self.rng.random() }, span);
            }
            Fault::ResetLink if node != other => self.sim.reset_link(node, other),
            Fault::ResetLink => {}
            Fault::StopStore => self.sim.stop_store(span),
            Fault::Compact => self.sim.compact(),
            Fault::Adopt => [node, other][..self.rng.random_range(1..=2)]
                .iter()
                .for_each(|rival| self.sim.adopt(*rival, &session)),
            Fault::Split => {
                // By chance alone, a split would hardly ever come between an append and its retry.
                if let Some(home) = self.sim.home_of(&session).filter(|_| self.rng.random_bool(0.3)) {
                    let chunks = self.new_chunks(1);
                    self.sim.set_trap(Trap { step: Step::Reply, victim: Victim::Actor, blow: Blow::Lose });
                    self.sim.begin(home, &session, Call::Append { dropping: 0, chunks });
                }
                self.sim.split(node, &session);
            }
            Fault::Drain => self.sim.drain(if self.rng.random() { node } else { self.homes[0] }, span),
            Fault::StopAll | Fault::CutAllPower => self.restart_all(kind == Fault::StopAll),
            Fault::Trap => self.sim.set_trap(*Trap::all().choose(&mut self.rng).expect("there are some")),
        }
    }

    /// All of them still reach the store.
    fn cut_from_peers(&mut self, node: usize, span: Duration) {
        let barrier = Barrier { inside: vec![node], outbound: true, inbound: true, hides_store: false };
        self.sim.partition(barrier, span);
    }

    /// Now and then sets a clock: under a running process, across a restart, or across a forget.
    fn disturb_a_clock(&mut self) {
        let Some(rng) = &mut self.clocks else { return };
        if !rng.random_bool(CLOCK_FAULT_RATE) {
            return;
        }
        self.faults += 1;
        let node = rng.random_range(0..self.sim.nodes.len());
        if rng.random_ratio(2, 3) {
            self.sim.crash(node, Crash::Kill);
            if rng.random() {
                self.sim.forget(node);
            }
            self.sim.schedule(Duration::from_secs(2).mul_f64(rng.random()), Event::Mend(Mend::Restart(node)));
        }
        self.sim.set_clock(node, rng.random_range(-12..=12));
    }

    /// Ends every process, or nearly, and starts each again in its own time with some disk.
    fn restart_all(&mut self, gracefully: bool) {
        let spread = self.span(Duration::from_secs(1), 3);
        if self.rng.random_bool(0.2) {
            self.sim.stop_store(spread * 2);
        }
        for node in 0..self.sim.nodes.len() {
            match self.rng.random_range(0..20) {
                0 => {}
                1.. if gracefully => self.sim.stop(node, spread.mul_f64(self.rng.random())),
                _ => self.sim.crash(node, Crash::PowerLoss),
            }
        }
        // Calls, handovers and kills meet the nodes at each step of their stop.
        for _ in 0..8 {
            self.make_call();
            let node = self.rng.random_range(0..self.sim.nodes.len());
            match self.rng.random_range(0..20) {
                0 => self.sim.crash(node, Crash::Kill),
                1..8 => self.sim.adopt(node, self.sessions.choose(&mut self.rng).expect("there are some")),
                _ => {}
            }
            self.sim.run_for((spread + LEASE).mul_f64(self.rng.random::<f64>() / 3.0));
        }
        self.sim.run_for(spread + LEASE * 3);
        let latest = self.span(Duration::from_secs(12), 4);
        for node in 0..self.sim.nodes.len() {
            match self.rng.random_range(0..10) {
                0 => self.sim.change_disk(node, Disk::Empty),
                1 => self.sim.change_disk(node, Disk::Old),
                _ => {}
            }
            self.sim.schedule(latest.mul_f64(self.rng.random()), Event::Mend(Mend::Restart(node)));
        }
    }

    /// Up to `most`, and the more often short the higher `skew`.
    fn span(&mut self, most: Duration, skew: i32) -> Duration {
        most.mul_f64(self.rng.random::<f64>().powi(skew))
    }
}
