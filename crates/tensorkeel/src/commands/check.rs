//! `tensorkeel check`: load and faults on a real cluster, then the record against each promise.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tensorkeel_check::{Disks, Memory, Options, Record, Report};

use crate::output::Output;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How long the faults go on
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Fixes the faults and the clients' choices
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// About how many calls a second the clients try to make
    #[arg(long, default_value_t = 5000)]
    rate: u32,
    /// Multiplies the lengths of blocks and the nodes' memory and disks, which take at least 60 MiB in all at 1
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=100))]
    scale: u32,
    // `snug` and `roomy` let the judge demand hits that `tight` excuses as evictions. Off because `tight`
    // presses eviction harder. Use them after a change to migration or drains. The gain was not measured;
    // journal/shedding.md has what `snug` found.
    /// How much memory there is for the load: tight; snug, where hosts leave only by plan; or roomy
    #[arg(long, default_value = "tight")]
    memory: Memory,
    // Also judges the disk tier and its faults. Off because nodes have no such tier by default. Turn it on
    // after a change to disks, drains or repair. The gain was not measured; journal/bugs-found-by-checking.md
    // has the runs.
    /// Gives the nodes cache disks, and adds their faults: large, full or slow
    #[arg(long, value_name = "KIND")]
    disks: Option<Disks>,
    // Makes the judge stricter about homes. Off because production runs that policy. Turn it on after a
    // change to opens or moves. The gain was not measured; journal/bugs-found-by-checking.md has the runs.
    /// Turns the `memory` policy off, so that every change of a session's home must have a cause in the record
    #[arg(long)]
    no_migration: bool,
    /// Where to save the record [default: tensorkeel-check-SEED-PID.jsonl in the temporary directory]
    #[arg(long, value_name = "PATH")]
    record: Option<PathBuf>,
    /// Checks a saved record again, and starts nothing
    #[arg(long, value_name = "PATH", conflicts_with_all = ["seconds", "seed", "rate", "scale", "record"])]
    again: Option<PathBuf>,
    // Also judges the promises over TLS. Off because nodes have no certificates by default. Turn it on after
    // a change to the transport, and before a release. The gain was not measured;
    // journal/bugs-found-by-checking.md has the runs.
    /// Gives the nodes and etcd certificates, as in production
    #[arg(long)]
    secure: bool,
    /// One more flag for every node, such as --node-arg=--lease=100ms. May be repeated
    #[arg(long = "node-arg", value_name = "FLAG", allow_hyphen_values = true)]
    node_args: Vec<String>,
    // Keeps the logs for reading after a failure; turn it on to trace one. Off so that a run leaves nothing
    // behind (journal/local-clusters.md). No gain was measured.
    /// Leaves the nodes' disks and logs behind
    #[arg(long)]
    keep_files: bool,
    /// Plays an engine that a check pauses or kills
    #[arg(long, value_name = "SOCKET", hide = true)]
    engine: Option<PathBuf>,
}

pub(crate) fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let outcome = runtime.block_on(check(args, output));
    runtime.shutdown_timeout(Duration::ZERO);
    outcome
}

async fn check(args: Args, output: Output) -> anyhow::Result<()> {
    let Args {
        seconds,
        seed,
        rate,
        scale,
        memory,
        disks,
        no_migration,
        record,
        again,
        secure,
        node_args,
        keep_files,
        engine,
    } = args;
    if let Some(socket) = engine {
        return tensorkeel_check::engine(&socket).await;
    }
    let (record, path) = if let Some(path) = again {
        (Record::load(&path).with_context(|| format!("cannot read {}", path.display()))?, path)
    } else {
        let name = format!("tensorkeel-check-{seed}-{}.jsonl", std::process::id());
        let path = record.unwrap_or_else(|| std::env::temp_dir().join(name));
        let cannot_write = || format!("cannot write {}", path.display());
        // Better to learn that now than after the run.
        Record::default().save(&path).with_context(cannot_write)?;
        eprintln!("Running load and faults for {seconds} s");
        let (binary, duration) = (std::env::current_exe()?, Duration::from_secs(seconds));
        let migrates = !no_migration;
        let options = Options {
            binary,
            seed,
            duration,
            rate,
            scale,
            memory,
            disks,
            migrates,
            secure,
            node_args,
            keep_files,
        };
        let record = tensorkeel_check::run(options).await?;
        record.save(&path).with_context(cannot_write)?;
        (record, path)
    };
    let report = Report { record: Some(path), ..tensorkeel_check::judge(&record) };
    output.print(&report);
    ensure!(report.broken() == 0, "{} violations", report.broken());
    Ok(())
}
