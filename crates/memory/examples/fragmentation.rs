//! Measures what mixed block sizes cost the allocator: `cargo run --release --example fragmentation [MiB|GiB]`.
//!
//! Sessions grow side by side, are viewed, fall idle and are freed. A reservation that fails evicts from the tail of
//! the least recently used session, after compacting if that is on. Every figure but the time depends on the seed alone.

use std::collections::{BTreeMap, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tensorkeel_core::{BlockInfo, ChunkSize, Key, Namespace, Version};
use tensorkeel_memory::{Arena, Chunk, Draft};

const KIB: u32 = 1 << 10;
const MIB: u32 = 1 << 20;
/// A session of small blocks falls idle at this many chunks.
const MOST_CHUNKS: usize = 48;
const SEEDS: u64 = 3;
/// A run allocates this many times the arena. Its mix of sizes changes after every two.
const TURNOVERS: u64 = 16;

/// A large host is modelled by dividing every size by `scale`, since compaction touches real memory.
#[derive(Clone, Copy)]
struct Host {
    name: &'static str,
    capacity_bytes: u64,
    scale: u32,
    /// How many sessions grow side by side. A quarter of them are being viewed.
    active: usize,
    /// The mean size at which a session falls idle, before scaling.
    session_bytes: u64,
}

const HOSTS: [Host; 3] = [
    Host { name: "112 MiB", capacity_bytes: 112 << 20, scale: 4, active: 8, session_bytes: 6 << 20 },
    Host { name: "512 MiB", capacity_bytes: 512 << 20, scale: 4, active: 16, session_bytes: 12 << 20 },
    Host { name: "16 GiB", capacity_bytes: 16 << 30, scale: 64, active: 64, session_bytes: 96 << 20 },
];

#[derive(Debug, Clone, Copy)]
enum Sizes {
    One,
    /// Each session has one of three sizes: those of 16 tokens of three real models.
    Engines,
    /// Each session has one of five, from 256 B to 3 MiB.
    Wide,
    /// Every block has a size of its own, up to 3 MiB.
    Odd,
}

/// What sessions would take of the arena if nothing were evicted.
#[derive(Clone, Copy)]
enum Demand {
    /// From half of it to all, until the first eviction.
    Rising,
    NineTenths,
    /// Nobody frees anything.
    Unbounded,
}

fn main() {
    println!(
        "| host | sizes | compaction | full at first eviction | at 90%: evicted | copied | stretches | ns | overflowing: full | copied |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|");
    let filter = std::env::args().nth(1).unwrap_or_default();
    for host in HOSTS.into_iter().filter(|host| host.name.contains(&filter)) {
        for sizes in [Sizes::One, Sizes::Engines, Sizes::Wide, Sizes::Odd] {
            for compacts in [false, true] {
                let [rising, steady, unbounded] = [Demand::Rising, Demand::NineTenths, Demand::Unbounded]
                    .map(|demand| Totals::over_seeds(host, sizes, demand, compacts));
                let share = |part: u64, whole: u64| part as f64 / whole as f64;
                println!(
                    "| {} | {sizes:?} | {compacts} | {:.1}% | {:.4} | {:.3} | {:.2} | {:.0} | {:.1}% | {:.3} |",
                    host.name,
                    100.0 * rising.fill_at_evictions / rising.evictions as f64,
                    share(steady.evicted_bytes, steady.allocated_bytes),
                    share(steady.copied_bytes, steady.allocated_bytes),
                    share(steady.stretches, steady.chunks),
                    share(steady.reserving_and_freeing.as_nanos() as u64, steady.chunks),
                    100.0 * unbounded.fill_at_evictions / unbounded.evictions as f64,
                    share(unbounded.copied_bytes, unbounded.allocated_bytes),
                );
            }
        }
    }
}

#[derive(Default)]
struct Totals {
    allocated_bytes: u64,
    evicted_bytes: u64,
    copied_bytes: u64,
    chunks: u64,
    /// Of adjacent blocks within those chunks. Sending takes one call for each.
    stretches: u64,
    /// Reservations that had to evict.
    evictions: u64,
    /// The sum over those of the payload's share of the arena, theirs included.
    fill_at_evictions: f64,
    reserving_and_freeing: Duration,
}

impl Totals {
    fn over_seeds(host: Host, sizes: Sizes, demand: Demand, compacts: bool) -> Self {
        thread::scope(|scope| {
            let start = |seed| scope.spawn(move || Cache::new(host, sizes, compacts, seed).run(demand));
            let runs = Vec::from_iter((0..SEEDS).map(start));
            runs.into_iter().map(|run| run.join().unwrap()).fold(Self::default(), |sum, run| Self {
                allocated_bytes: sum.allocated_bytes + run.allocated_bytes,
                evicted_bytes: sum.evicted_bytes + run.evicted_bytes,
                copied_bytes: sum.copied_bytes + run.copied_bytes,
                chunks: sum.chunks + run.chunks,
                stretches: sum.stretches + run.stretches,
                evictions: sum.evictions + run.evictions,
                fill_at_evictions: sum.fill_at_evictions + run.fill_at_evictions,
                reserving_and_freeing: sum.reserving_and_freeing + run.reserving_and_freeing,
            })
        })
    }
}

struct Session {
    /// `None` if every block has its own.
    block_bytes: Option<u32>,
    final_bytes: u64,
    /// Including what has been evicted, so that the traffic does not depend on the allocator.
    appended_bytes: u64,
    chunks: Vec<Chunk>,
}

struct Cache {
    host: Host,
    sizes: Sizes,
    compacts: bool,
    arena: Arena,
    capacity_bytes: u64,
    namespace: Namespace,
    random: StdRng,
    /// By the time of their last use.
    sessions: BTreeMap<u64, Session>,
    active: Vec<u64>,
    idle: Vec<u64>,
    views: VecDeque<Vec<Chunk>>,
    clock: u64,
    demand_bytes: u64,
    resident_bytes: u64,
    /// Sessions before this one have been evicted whole.
    oldest: u64,
    /// The session at which compaction goes on.
    cursor: u64,
    /// After a pass that was in vain, there is none until this much has been allocated.
    rests_until_bytes: u64,
    totals: Totals,
}

impl Cache {
    fn new(host: Host, sizes: Sizes, compacts: bool, seed: u64) -> Self {
        let capacity_bytes = host.capacity_bytes / u64::from(host.scale);
        Self {
            host,
            sizes,
            compacts,
            arena: Arena::unbacked(capacity_bytes).unwrap(),
            capacity_bytes,
            namespace: Namespace::new("model").unwrap(),
            random: StdRng::seed_from_u64(seed),
            sessions: BTreeMap::new(),
            active: Vec::new(),
            idle: Vec::new(),
            views: VecDeque::new(),
            clock: 0,
            demand_bytes: 0,
            resident_bytes: 0,
            oldest: 0,
            cursor: 0,
            rests_until_bytes: 0,
            totals: Totals::default(),
        }
    }

    fn run(mut self, demand: Demand) -> Totals {
        loop {
            let progress = self.totals.allocated_bytes as f64 / (TURNOVERS * self.capacity_bytes) as f64;
            let share = match demand {
                Demand::Rising if self.totals.evictions == 0 => 0.5 + progress / 2.0,
                Demand::NineTenths if progress < 1.0 => 0.9,
                Demand::Unbounded if progress < 1.0 => f64::INFINITY,
                _ => return self.totals,
            };
            self.turn((share * self.capacity_bytes as f64) as u64);
        }
    }

    /// One of the active sessions appends a chunk, once others have been freed to keep all within `limit_bytes`.
    fn turn(&mut self, limit_bytes: u64) {
        while self.active.len() < self.host.active {
            let session = self.new_session();
            let used = self.keep(session);
            self.active.push(used);
        }
        let used = self.active.swap_remove(self.random.random_range(0..self.active.len()));
        let mut session = self.sessions.remove(&used).unwrap();
        let lens = self.next_lens(&session);
        let bytes: u64 = lens.iter().map(|&len| u64::from(len)).sum();
        (self.demand_bytes, session.appended_bytes) =
            (self.demand_bytes + bytes, session.appended_bytes + bytes);
        while self.demand_bytes > limit_bytes && !self.idle.is_empty() {
            self.free_one();
        }
        let draft = self.reserve(&lens, bytes);
        session.chunks.push(self.seal(draft, bytes));

        self.views.push_back(session.chunks.clone());
        if self.views.len() > self.host.active / 4 {
            self.views.pop_front();
        }
        let is_done = session.appended_bytes >= session.final_bytes || session.chunks.len() == MOST_CHUNKS;
        let used = self.keep(session);
        if is_done { &mut self.idle } else { &mut self.active }.push(used);
    }

    fn keep(&mut self, session: Session) -> u64 {
        self.clock += 1;
        self.sessions.insert(self.clock, session);
        self.clock
    }

    /// Two in three sessions take the size that is in fashion.
    fn new_session(&mut self) -> Session {
        let choices: &[u32] = match self.sizes {
            Sizes::One => &[2 * MIB],
            Sizes::Engines => &[896 * KIB, 2 * MIB, 1098 * KIB],
            Sizes::Wide => &[256, 64 * KIB, 3 * MIB, 4 * KIB, 500_000],
            Sizes::Odd => &[],
        };
        let fashion = (self.totals.allocated_bytes / self.capacity_bytes / 2) as usize;
        let choice = if self.random.random_ratio(2, 3) { fashion } else { self.random.random_range(0..15) };
        let mean_bytes = self.host.session_bytes / u64::from(self.host.scale);
        Session {
            block_bytes: choice.checked_rem(choices.len()).map(|choice| choices[choice]),
            final_bytes: self.random.random_range(0..2 * mean_bytes),
            appended_bytes: 0,
            chunks: Vec::new(),
        }
    }

    /// Odd sizes are spread evenly over their logarithms, up to a largest that changes with the fashion.
    fn next_lens(&mut self, session: &Session) -> Vec<u32> {
        let fashion = self.totals.allocated_bytes / self.capacity_bytes / 2;
        let largest = f64::from(if fashion.is_multiple_of(2) { MIB } else { 3 * MIB });
        let (mut lens, mut bytes) = (Vec::new(), 0);
        for _ in 0..self.random.random_range(1..=16) {
            let odd = || self.random.random_range(32f64.ln()..largest.ln()).exp() as u32;
            let len = session.block_bytes.unwrap_or_else(odd);
            bytes += len as usize;
            if bytes > ChunkSize::MAX.bytes() {
                break;
            }
            lens.push(len.div_ceil(self.host.scale));
        }
        lens
    }

    fn free_one(&mut self) {
        let used = self.idle.swap_remove(self.random.random_range(0..self.idle.len()));
        let session = self.sessions.remove(&used).unwrap();
        self.demand_bytes -= session.appended_bytes;
        self.resident_bytes -= session.chunks.iter().map(|chunk| u64::from(chunk.bytes())).sum::<u64>();
        let start = Instant::now();
        drop(session);
        self.totals.reserving_and_freeing += start.elapsed();
    }

    fn reserve(&mut self, lens: &[u32], bytes: u64) -> Draft {
        let start = Instant::now();
        let first_try = self.arena.reserve(lens);
        self.totals.reserving_and_freeing += start.elapsed();
        if let Some(draft) = first_try.ok().or_else(|| self.compact(lens, bytes)) {
            return draft;
        }
        self.totals.evictions += 1;
        self.totals.fill_at_evictions +=
            ((self.resident_bytes + bytes) as f64 / self.capacity_bytes as f64).min(1.0);
        loop {
            let mut sessions = self.sessions.range_mut(self.oldest..);
            match sessions.find_map(|(&used, session)| Some((used, session.chunks.pop()?))) {
                Some((used, chunk)) => {
                    self.oldest = used;
                    self.resident_bytes -= u64::from(chunk.bytes());
                    self.totals.evicted_bytes += u64::from(chunk.bytes());
                }
                None => drop(self.views.pop_front().expect("one session does not fill the arena")),
            }
            if let Some(draft) = self.arena.reserve(lens).ok().or_else(|| self.compact(lens, bytes)) {
                return draft;
            }
        }
    }

    /// Repacks session after session until the blocks fit, or until a whole pass has moved next to nothing.
    fn compact(&mut self, lens: &[u32], bytes: u64) -> Option<Draft> {
        let is_worth_it = self.resident_bytes + bytes + self.capacity_bytes / 64 <= self.capacity_bytes;
        if !self.compacts || !is_worth_it || self.totals.allocated_bytes < self.rests_until_bytes {
            return None;
        }
        loop {
            let before_bytes = self.totals.copied_bytes;
            for _ in 0..=self.sessions.range(self.oldest..).count() {
                let Some((&used, session)) = self.sessions.range_mut(self.cursor..).next() else {
                    self.cursor = self.oldest;
                    continue;
                };
                self.cursor = used + 1;
                for moved_bytes in session.chunks.iter_mut().map(Chunk::repack).filter(|&bytes| bytes > 0) {
                    self.totals.copied_bytes += moved_bytes;
                    if let Ok(draft) = self.arena.reserve(lens) {
                        return Some(draft);
                    }
                }
            }
            if self.totals.copied_bytes - before_bytes < self.capacity_bytes / 1024 {
                break;
            }
        }
        self.rests_until_bytes = self.totals.allocated_bytes + self.capacity_bytes / 64;
        None
    }

    /// Versions are made up, so that no byte is touched.
    fn seal(&mut self, draft: Draft, bytes: u64) -> Chunk {
        let places = Vec::from_iter(draft.offsets().zip(draft.lens()));
        let adjacent = |a: &(u64, u32), b: &(u64, u32)| a.0 + u64::from(a.1).next_multiple_of(64) == b.0;
        self.totals.stretches += places.chunk_by(adjacent).count() as u64;
        self.totals.chunks += 1;
        self.totals.allocated_bytes += bytes;
        self.resident_bytes += bytes;
        let (key, version) = (Key::new(b"key").unwrap(), Version(u128::from(self.totals.chunks).into()));
        let blocks = Vec::from_iter(draft.lens().map(|len| BlockInfo { key: key.clone(), len, version }));
        draft.seal(&self.namespace, &blocks).unwrap()
    }
}
