//! `tensorkeel bench-share` and `bench-merge`: one trace on a cluster of separate machines.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use tensorkeel_bench::{FETCH_LIMIT, Report, Share};
use tensorkeel_core::engine::{SOCKET_VARIABLE, default_socket};
use tokio::net::TcpListener;

use super::bench::{Extent, read};
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The same trace on every machine, or - for standard input
    trace: PathBuf,
    /// Which of the trace's hosts this machine is
    #[arg(long, value_name = "NUMBER")]
    host: usize,
    /// The names of all machines, which are also those of their nodes, in the order of the trace
    #[arg(long, value_name = "NAME", value_delimiter = ',', required = true)]
    machines: Vec<String>,
    /// The same on every machine, and new for each replay
    #[arg(long, value_name = "NUMBER")]
    salt: u64,
    /// Where to write this host's results, for `tensorkeel bench-merge`
    #[arg(long, value_name = "PATH")]
    part: PathBuf,
    /// When the timed part begins, in seconds since 1970 [default: once all machines have set up]
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Where the other machines tell this one how far they are. All use the same port
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7429")]
    listen: SocketAddr,
    /// The node's socket [default: that of this machine's node]
    #[arg(long, env = SOCKET_VARIABLE, value_name = "PATH")]
    socket: Option<PathBuf>,
    // `all` compares every byte of every answer. Off because that takes processors from the node
    // (journal/replayer.md). Run it once for each published figure. Its cost was not measured.
    /// How much of each answer is compared after the clock has stopped
    #[arg(long, value_enum, default_value_t = Extent::New)]
    verify: Extent,
    // As in `bench`: turn it on to imitate engines that cannot name a put's predecessor. Off because vLLM and
    // transformers can. It gained nothing on one machine (journal/one-store.md).
    /// Does not tell the layer which key a request's new ones follow
    #[arg(long)]
    no_after: bool,
    // As in `bench`: fewer misses in overload, and off because calls then take longer. Turn it on for engines
    // that give no fetch limit. The figures, from one machine, are in journal/second-round-benchmarks.md.
    /// Waits for every block that exists, even if recomputing it would be quicker
    #[arg(long)]
    no_shedding: bool,
}

#[derive(Debug, clap::Args)]
pub(crate) struct MergeArgs {
    /// What `tensorkeel bench-share` wrote on each machine
    #[arg(required = true)]
    parts: Vec<PathBuf>,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let listener =
        TcpListener::bind(args.listen).await.with_context(|| format!("cannot listen on {}", args.listen))?;
    let trace = read(&args.trace).with_context(|| format!("cannot read {}", args.trace.display()))?;
    let share = Share {
        host: args.host,
        socket: args.socket.unwrap_or_else(default_socket),
        peers: args.machines.iter().map(|name| format!("{name}:{}", args.listen.port())).collect(),
        names: args.machines,
        salt: args.salt,
        start: args.start_at.map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)),
        verify: args.verify.into(),
        withhold_after: args.no_after,
        fetch_limit: (!args.no_shedding).then_some(FETCH_LIMIT),
        listener,
    };
    let part = share.replay(&trace).await?;
    fs::write(&args.part, serde_json::to_vec(&part)?)
        .with_context(|| format!("cannot write {}", args.part.display()))?;
    ensure!(part.wrong_blocks == 0, "{} blocks were wrong", part.wrong_blocks);
    Ok(())
}

pub(crate) fn merge(args: &MergeArgs, output: Output) -> anyhow::Result<()> {
    let parts = args.parts.iter().map(|path| {
        let part = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        part().with_context(|| format!("cannot read {}", path.display()))
    });
    let report = Report::merge(parts.collect::<anyhow::Result<_>>()?)?;
    output.print(&report);
    ensure!(report.wrong_blocks == 0, "{} blocks were wrong", report.wrong_blocks);
    Ok(())
}
