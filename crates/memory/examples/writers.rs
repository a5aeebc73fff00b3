//! Compares ways to write a reservation: `cargo run --release --example writers BUSY_THREADS [small-pages]`.
//!
//! Each cell is the median time of one append's copy in µs, from a cold source to a cold place.

use std::hint::black_box;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use tensorkeel_core::Namespace;
use tensorkeel_memory::Arena;
use tensorkeel_memory::trial::{Trial, Way};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const ARENA_BYTES: usize = 1024 * MIB;
const CELL: Duration = Duration::from_millis(50);
const WAYS: [Way; 13] = [
    Way::Copy,
    Way::Standing,
    Way::Protect(4 << 10),
    Way::Protect(2 << 20),
    Way::Map(4 << 10),
    Way::Map(2 << 20),
    Way::Write(64 * KIB),
    Way::Warm(64 * KIB, KIB),
    Way::Warm(128 * KIB, KIB),
    Way::Warm(256 * KIB, KIB),
    Way::Warm(128 * KIB, 2 * KIB),
    Way::Warm(128 * KIB, 8 * KIB),
    Way::WriteThenHash,
];
/// The bytes of a block, the blocks of an append, its threads, and the appends at once.
const SHAPES: [(usize, usize, usize, usize); 13] = [
    (4 * KIB, 32, 1, 1),
    (16 * KIB, 16, 1, 1),
    (16 * KIB, 64, 1, 1),
    (640 * KIB, 1, 1, 1),
    (2 * MIB, 1, 1, 1),
    (16 * KIB, 512, 4, 1),
    (640 * KIB, 8, 3, 1),
    (2 * MIB, 4, 4, 1),
    (2 * MIB, 16, 8, 1),
    (4 * KIB, 32, 1, 8),
    (16 * KIB, 16, 1, 8),
    (640 * KIB, 1, 1, 8),
    (2 * MIB, 1, 1, 8),
];

fn main() {
    let mut arguments = std::env::args().skip(1);
    let busy: usize = arguments.next().map_or(0, |text| text.parse().expect("a number of threads"));
    if arguments.next().is_some() {
        rustix::thread::disable_transparent_huge_pages(true).unwrap();
    }
    let (arena, source) = (Arena::new(ARENA_BYTES as u64).unwrap(), vec![1; ARENA_BYTES]);
    let trials = WAYS.map(|way| Trial::new(arena.descriptors()[0], way));
    let (is_over, cursor) = (AtomicBool::new(false), AtomicUsize::new(0));
    thread::scope(|scope| {
        for number in 0..busy {
            let is_over = &is_over;
            scope.spawn(move || {
                pin(8 + number);
                until(|| is_over.load(SeqCst));
            });
        }
        for shape @ (len, blocks, threads, appends) in SHAPES {
            print!("{}Kx{blocks} t{threads} a{appends}:", len / KIB);
            for trial in &trials {
                let each = Vec::from_iter((0..appends).map(|core| {
                    let (source, cursor) = (&source, &cursor);
                    scope.spawn(move || {
                        pin(core);
                        append(trial, source, cursor, shape)
                    })
                }));
                print!(" {:.0}", each.into_iter().map(|it| it.join().unwrap()).sum::<f64>() / appends as f64);
            }
            println!();
        }
        is_over.store(true, SeqCst);
    });
}

/// Appends for a while. The other threads spin between appends, so that waking them is not measured.
fn append(trial: &Trial, source: &[u8], cursor: &AtomicUsize, shape: (usize, usize, usize, usize)) -> f64 {
    let (len, blocks, threads, _) = shape;
    let (bytes, namespace) = (len * blocks, Namespace::new("writers").unwrap());
    let (round, done, job) = (AtomicUsize::new(0), AtomicUsize::new(0), parking_lot::RwLock::new(None));
    let share = |number: usize| {
        let job = job.read();
        let (at, opened): &(usize, tensorkeel_memory::trial::Opened) = job.as_ref().unwrap();
        let [start, end] = [number, number + 1].map(|it| at + blocks * it / threads * len);
        black_box(opened.fill(start as u64, &source[start..end], len, &namespace));
    };
    thread::scope(|scope| {
        for number in 1..threads {
            let (round, done, share) = (&round, &done, &share);
            scope.spawn(move || {
                pin(number);
                for seen in 0.. {
                    until(|| round.load(SeqCst) > seen);
                    if round.load(SeqCst) == usize::MAX {
                        return;
                    }
                    share(number);
                    done.fetch_add(1, SeqCst);
                }
            });
        }
        let (began, mut rounds, mut times) = (Instant::now(), 0, Vec::new());
        while began.elapsed() < CELL {
            let start = Instant::now();
            let at = cursor.fetch_add(1, SeqCst) % (ARENA_BYTES / bytes) * bytes;
            *job.write() = Some((at, trial.open(at as u64..(at + bytes) as u64)));
            rounds += 1;
            round.store(rounds, SeqCst);
            share(0);
            until(|| done.load(SeqCst) == rounds * (threads - 1));
            *job.write() = None;
            times.push(start.elapsed());
        }
        round.store(usize::MAX, SeqCst);
        times.sort();
        times[rounds / 2].as_secs_f64() * 1e6
    })
}

fn until(condition: impl Fn() -> bool) {
    while !condition() {
        // No pause, which a hypervisor takes for a thread that waits for a lock.
        black_box(());
    }
}

/// A scheduler that packs threads would put two that spin on one core.
fn pin(core: usize) {
    let mut cores = rustix::thread::CpuSet::new();
    cores.set(core);
    rustix::thread::sched_setaffinity(None, &cores).unwrap();
}
