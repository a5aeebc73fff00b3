//! Runs what is too long for a test, and replays one seed.

use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use tensorkeel_sim::{
    Crash, Model, Summary, campaign, failover_time, needless_takeovers, run_harsh_seed, run_large_seed,
    run_memory_seed, run_seed,
};

/// The simulator of tensorkeel's directory.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and counts the interleavings that they reach.
    Campaign {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many seeds.
        #[arg(long, default_value_t = 100_000)]
        seeds: u64,
        /// How many to run at once.
        #[arg(long, default_value_t = 10)]
        threads: usize,
        // Checks eviction and migration, which the directory's seeds leave out. Off because a campaign runs
        // one or the other. Turn it on after a change to residency. 72 of its first 400 seeds failed:
        // journal/bugs-found-by-simulation.md.
        /// Run residency on real arenas, instead of the directory.
        #[arg(long)]
        memory: bool,
        // Reaches the takeovers that only large shards have:
        // journal/bugs/large-shard-takeover-takes-seconds.md. Turn it on after a change to those. The gain was
        // not measured, and no reason is recorded for leaving it off.
        /// Begin with large shards.
        #[arg(long, conflicts_with = "memory")]
        large: bool,
        // Adds the sequences of faults behind bugs that plain seeds missed: journal/bugs/checks-lacked-faults.md.
        // Off so that the seeds which tests and the journal name keep their histories. Turn it on for one
        // campaign after any change to groups, drains or placement.
        /// Add cuts that a crash follows, resets, stalls during drains, and growth.
        #[arg(long, conflicts_with_all = ["memory", "large"])]
        harsh: bool,
    },
    /// Runs one seed, and prints its events.
    Replay {
        /// The seed.
        seed: u64,
        /// It is a seed of `campaign --memory`.
        #[arg(long)]
        memory: bool,
        /// It is a seed of `campaign --large`.
        #[arg(long, conflicts_with = "memory")]
        large: bool,
        /// It is a seed of `campaign --harsh`.
        #[arg(long, conflicts_with_all = ["memory", "large"])]
        harsh: bool,
    },
    /// Visits every state of the small models.
    Explore {
        /// Only the model of this name.
        name: Option<String>,
    },
    /// Tabulates, for several terms of the lease, needless takeovers against the time that a failover takes.
    Leases,
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Campaign { from, seeds, threads, memory, large, harsh } => {
            let summary = campaign(runner(memory, large, harsh), from..from + seeds, threads);
            print!("{}", summary.coverage);
            conclude(&summary)
        }
        Command::Replay { seed, memory, large, harsh } => conclude(&runner(memory, large, harsh)(seed, true)),
        Command::Explore { name } => explore(name.as_deref()),
        Command::Leases => {
            tabulate_leases();
            ExitCode::SUCCESS
        }
    }
}

fn runner(memory: bool, large: bool, harsh: bool) -> fn(u64, bool) -> Summary {
    match (memory, large, harsh) {
        (true, ..) => run_memory_seed,
        (_, true, _) => run_large_seed,
        (.., true) => run_harsh_seed,
        _ => run_seed,
    }
}

fn explore(name: Option<&str>) -> ExitCode {
    for model in Model::all().into_iter().filter(|model| name.is_none_or(|name| name == model.name)) {
        match model.explore() {
            Ok(states) => println!("{}: {states} states, no violation", model.name),
            Err(counterexample) => {
                println!("{}: {counterexample}", model.name);
                return ExitCode::FAILURE;
            }
        }
    }
    ExitCode::SUCCESS
}

fn tabulate_leases() {
    let stalls = [50, 100, 200, 300, 500, 1000, 2000].map(Duration::from_millis);
    println!(
        "term, share of stalls of {stalls:?} that cost a takeover (one node/all nodes), failover after a kill, after a power loss"
    );
    for term in [100, 200, 300, 500, 1000, 2000].map(Duration::from_millis) {
        let percent = |stall, nodes| 100.0 * needless_takeovers(term, stall, nodes);
        let shares =
            stalls.map(|stall| format!("{:.0}/{:.0}%", percent(stall, 1), percent(stall, usize::MAX)));
        let [kill, power_loss] = [Crash::Kill, Crash::PowerLoss].map(|how| failover_time(term, how));
        println!("| {term:?} | {} | {kill:.0?} | {power_loss:.0?} |", shares.join(" | "));
    }
}

fn conclude(summary: &Summary) -> ExitCode {
    summary.failure_reports().for_each(|report| println!("{report}"));
    let Summary { seeds, simulated, calls, faults, largest_cluster, failures, .. } = summary;
    let (hours, failed) = (simulated.as_secs_f64() / 3600.0, failures.len());
    println!(
        "{seeds} seeds, up to {largest_cluster} nodes, {hours:.1} simulated hours, {calls} calls done, {faults} faults: {failed} failed"
    );
    ExitCode::from(u8::from(failed > 0))
}
