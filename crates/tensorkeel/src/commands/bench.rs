//! `tensorkeel bench`: starts a cluster that fits a trace, replays it and reports.

use std::fs::File;
use std::io::{BufReader, stdin};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tensorkeel_bench::{Bench, FETCH_LIMIT, Options, Routing, Trace, Verify};
use tensorkeel_cluster::{ClusterOptions, Cores, LocalCluster};

use crate::output::Output;

const MAX_WORKERS: usize = 8;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A trace, such as bench/generate.py writes, or - for standard input
    trace: PathBuf,
    #[command(flatten)]
    engines: EngineArgs,
    // `picker` halves the tail of `workday` (journal/routing-by-cost.md). Off because a trace's hosts stand for any router,
    // and figures with ours are quoted apart. Turn it on to measure the picker.
    /// Who chooses each turn's host
    #[arg(long, value_enum, default_value_t = Router::Trace)]
    router: Router,
    // Hides that much of each fetch (journal/routing-by-cost.md). Off because few clients announce their turns. Set it to
    // model those that do.
    /// Tells the picker of each session's turn this long before it is due
    #[arg(long, value_name = "MS", default_value_t = 0)]
    hint_ms: u32,
    /// Writes each turn's wait and its phases to this file, as JSON Lines
    #[arg(long, value_name = "PATH")]
    turns_file: Option<PathBuf>,
    // Shows what sparing the drives costs: on `workday`, 9.1 MB/s cut wear from 1.03 to 0.40, and raised the
    // tail from 511 to 5,650 ms (journal/disk-tier.md). Off for that cost. Set it to model drives that bear
    // few writes.
    /// Limits what each host writes to its cache on disk, averaged over the long run
    #[arg(long, value_name = "BYTES_PER_S", value_parser = tensorkeel_core::parse_rate)]
    write_budget: Option<u64>,
    /// Where to make the directory for disks and logs [default: the temporary directory]
    #[arg(long, value_name = "PATH")]
    dir: Option<PathBuf>,
    // Runs the cluster as in production. Off because nodes have no certificates by default. They cost 6 to 9%
    // of `p99_ms` on `harbor` (journal/security.md). Turn it on for figures that are to hold in production.
    // Only that cost was measured.
    /// Gives the nodes and etcd certificates, as in production
    #[arg(long)]
    secure: bool,
    /// One more flag for every node, such as --node-arg=--lease=200ms. May be repeated
    #[arg(long = "node-arg", value_name = "FLAG", allow_hyphen_values = true)]
    node_args: Vec<String>,
    // Keeps the logs for reading after a failure; turn it on to trace one. Off so that a run leaves nothing
    // behind (journal/local-clusters.md). No gain was measured.
    /// Leaves the nodes' disks and logs behind
    #[arg(long)]
    keep_files: bool,
}

/// How the engines behave, on one machine or on many.
#[derive(Debug, clap::Args)]
pub(super) struct EngineArgs {
    // `all` compares every byte of every answer. Off because the replayer shares its machine with the nodes
    // (journal/replayer.md). Run it once for each published figure. Its cost was not measured;
    // journal/final-measurements.md lists such runs, which found no wrong block.
    /// How much of each answer is compared after the clock has stopped
    #[arg(long, value_enum, default_value_t = Extent::New)]
    verify: Extent,
    /// How many threads make the engines' calls [default: half of the cores, up to 16]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    // Imitates an engine that cannot name a put's predecessor; turn it on to measure those. Off because vLLM
    // and transformers can. It gains nothing: `workday` by keys and without disks had tails of 8,052 to 9,009
    // ms with it, and 7,910 to 8,946 without (journal/one-store.md).
    /// Does not tell the layer which key a request's new ones follow
    #[arg(long)]
    no_after: bool,
    // Imitates a router that is told of stops: the tail of `turns-rolling` was 54 to 240 ms, against 1,084
    // (journal/rolling-restarts.md). Off because the usual rule tells the router of no fault. Turn it on to
    // measure a planned restart.
    /// Redirects a host's turns from its SIGTERM until it is ready again [default: once it has been gone for 1 s]
    #[arg(long)]
    announce_stops: bool,
    // Fewer misses in overload: 2% on `workday --load 2`, against 11 to 15%. Off because the longest call
    // then took 13.3 s instead of 4.5: journal/second-round-benchmarks.md. Turn it on to measure engines that
    // give no fetch limit.
    /// Waits for every block that exists, even if recomputing it would be quicker
    #[arg(long)]
    no_shedding: bool,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Extent {
    /// Every byte of the blocks that are new to an engine, and a random word of each other block
    New,
    /// Every byte
    All,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Router {
    /// The trace
    Trace,
    /// The code of `tensorkeel picker`
    Picker,
}

impl From<EngineArgs> for Options {
    fn from(args: EngineArgs) -> Self {
        Self {
            verify: match args.verify {
                Extent::New => Verify::New,
                Extent::All => Verify::All,
            },
            threads: args.threads.map(usize::from),
            withhold_after: args.no_after,
            announce_stops: args.announce_stops,
            fetch_limit: (!args.no_shedding).then_some(FETCH_LIMIT),
            progress: true,
            ..Self::default()
        }
    }
}

pub(crate) fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let routing = match (args.router, args.hint_ms) {
        (Router::Picker, ms) => Routing::Picker { hint: Duration::from_millis(ms.into()) },
        (Router::Trace, 0) => Routing::Trace,
        (Router::Trace, _) => bail!("--hint-ms needs --router picker"),
    };
    let trace = read(&args.trace).with_context(|| format!("cannot read {}", args.trace.display()))?;
    let fitting = trace.cluster_options()?;
    // Whatever this starts, but for the nodes and their engines, stays off the hosts' processors.
    Cores::beside(&fitting.host_cores)?.confine()?;
    let cluster_options = ClusterOptions {
        binary: Some(std::env::current_exe()?),
        write_budget_bytes_per_s: args.write_budget,
        dir: args.dir,
        secure: args.secure,
        node_args: [fitting.node_args.clone(), args.node_args].concat(),
        keep_files: args.keep_files || fitting.keep_files,
        ..fitting
    };
    let options = Options { routing, turns_file: args.turns_file, ..args.engines.into() };

    // This runtime has the cluster, the faults and the rollouts. Turns run on the replayer's own threads.
    let workers = std::thread::available_parallelism()?.get().min(MAX_WORKERS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    let outcome = runtime.block_on(replay(trace, cluster_options, options, output));
    runtime.shutdown_timeout(Duration::ZERO);
    outcome
}

pub(super) fn read(path: &Path) -> anyhow::Result<Trace> {
    Ok(if path == "-" {
        Trace::read(stdin().lock())?
    } else {
        Trace::read(BufReader::new(File::open(path)?))?
    })
}

async fn replay(trace: Trace, shape: ClusterOptions, options: Options, output: Output) -> anyhow::Result<()> {
    let (hosts, keep_files) = (shape.hosts, shape.keep_files);
    eprintln!("Starting {hosts} hosts");
    let cluster = Arc::new(LocalCluster::start(shape).await?);
    if keep_files {
        eprintln!("Logs are in {}", cluster.dir().display());
    }
    let report = async { Bench::set_up(trace, cluster.clone(), options).await?.run().await }.await;
    cluster.close();

    let report = report?;
    output.print(&report);
    ensure!(report.wrong_blocks == 0, "{} blocks were wrong", report.wrong_blocks);
    Ok(())
}
