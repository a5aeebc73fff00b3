//! The command that runs many seeds, or replays one.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::{Run, endurance, promises, run, scale};

/// Runs real nodes in virtual time, under load and faults that follow from a seed. SIM_LOG is the nodes' log filter
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and names those that fail
    Campaign {
        scenario: Scenario,
        /// The first seed
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many seeds
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// Begins no seed after so many minutes
        #[arg(long, default_value_t = 60.0)]
        minutes: f64,
        /// How many at once. By default one for each processor
        #[arg(long, default_value_t = 0)]
        jobs: usize,
    },
    /// Runs one seed, and prints its log
    Replay { scenario: Scenario, seed: u64 },
    /// Counts what so many hosts send while they are idle, and for one death
    Scale { hosts: u64 },
}

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// Faults within the parity, rest, and an audit of blocks, keys and drives
    Endurance,
    /// The load, faults and judge of `tensorkeel check`
    Promises,
}

#[derive(Default)]
struct Tally {
    seeds: u64,
    failed: u64,
    simulated: Duration,
    taken: Duration,
}

impl Scenario {
    fn run(self, seed: u64) -> Result<Run> {
        Ok(match self {
            Self::Endurance => run(endurance::endure, seed),
            Self::Promises => run(promises::check, seed),
        }?)
    }
}

/// Runs the command that the arguments name.
pub fn main() -> Result<ExitCode> {
    let has_passed = match Command::parse() {
        Command::Replay { scenario, seed } => show(scenario.run(seed)?),
        Command::Scale { hosts } => show(run(scale::report, hosts)?),
        Command::Campaign { scenario, from, seeds, minutes, jobs } => {
            let (began, tally) = (Instant::now(), Mutex::<Tally>::default());
            let seeds = (from..from + seeds).take_while(|_| began.elapsed().as_secs_f64() < 60.0 * minutes);
            let pool = rayon::ThreadPoolBuilder::new().num_threads(jobs).build()?;
            pool.install(|| seeds.par_bridge().try_for_each(|seed| try_seed(scenario, seed, &tally)))?;
            let Tally { seeds, failed, simulated, taken } = tally.into_inner();
            let (hours, speed) = (simulated.as_secs_f64() / 3600.0, simulated.div_duration_f64(taken));
            println!(
                "{failed} of {seeds} seeds failed, in {hours:.1} simulated hours, at {speed:.0} s a second"
            );
            failed == 0
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn try_seed(scenario: Scenario, seed: u64, tally: &Mutex<Tally>) -> Result<()> {
    let (began, run) = (Instant::now(), scenario.run(seed)?);
    let mut tally = tally.lock();
    (tally.seeds, tally.simulated) = (tally.seeds + 1, tally.simulated + run.simulated);
    tally.taken += began.elapsed();
    if !run.has_passed {
        tally.failed += 1;
        let lines = Vec::from_iter(run.log.lines());
        let panic = lines.iter().position(|line| line.contains("panicked at"));
        let why = panic.and_then(|at| lines.get(at + 1)).or(lines.last()).unwrap_or(&"").trim();
        let name = scenario.to_possible_value().expect("none is hidden");
        println!("{why}\n    cargo run --bin tensorkeel-simcluster -- replay {} {seed}", name.get_name());
    }
    Ok(())
}

fn show(Run { has_passed, log, output, trace, simulated, calls }: Run) -> bool {
    println!("{log}{output}{simulated:.0?} simulated, {calls} system calls, trace {trace:016x}");
    has_passed
}
