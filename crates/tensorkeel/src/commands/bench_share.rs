//! `tensorkeel bench-share` and `bench-merge`: one trace on a cluster of separate machines.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use tensorkeel_bench::{Report, Share};
use tensorkeel_cluster::Cores;
use tensorkeel_core::engine::{SOCKET_VARIABLE, default_socket};
use tokio::net::TcpListener;

use super::bench::{EngineArgs, read};
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The same trace on every machine, or - for standard input
    trace: PathBuf,
    /// Which of the trace's hosts this machine has
    #[arg(long, value_name = "NUMBER", value_delimiter = ',', required = true)]
    host: Vec<usize>,
    /// The name of each host's machine, in the order of the trace
    #[arg(long, value_name = "NAME", value_delimiter = ',', required = true)]
    machines: Vec<String>,
    /// The name of each host's node, in the same order [default: those of the machines]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    nodes: Option<Vec<String>>,
    /// The same on every machine, and new for each replay
    #[arg(long, value_name = "NUMBER")]
    salt: u64,
    /// Where to write this machine's results, for `tensorkeel bench-merge`
    #[arg(long, value_name = "PATH")]
    part: PathBuf,
    /// Spreads each host's set-up over this time [default: a second for every 25 hosts]
    #[arg(long, value_name = "SECONDS")]
    set_up_over: Option<u16>,
    /// When the timed part begins, in seconds since 1970 [default: once all machines have set up]
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Where the other machines tell this one how far they are. All use the same port
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7429")]
    listen: SocketAddr,
    /// The node's socket, in which {} stands for its host's number [default: that of this machine's node]
    #[arg(long, env = SOCKET_VARIABLE, value_name = "PATH")]
    socket: Option<PathBuf>,
    #[command(flatten)]
    engines: EngineArgs,
}

#[derive(Debug, clap::Args)]
pub(crate) struct MergeArgs {
    /// What `tensorkeel bench-share` wrote on each machine
    #[arg(required = true)]
    parts: Vec<PathBuf>,
    /// Writes each turn's wait and its phases to this file, as JSON Lines
    #[arg(long, value_name = "PATH")]
    turns_file: Option<PathBuf>,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let listener =
        TcpListener::bind(args.listen).await.with_context(|| format!("cannot listen on {}", args.listen))?;
    let trace = read(&args.trace).with_context(|| format!("cannot read {}", args.trace.display()))?;
    let socket = args.socket.unwrap_or_else(default_socket).to_string_lossy().into_owned();
    ensure!(
        args.host.len() == 1 || socket.contains("{}"),
        "several hosts need a --socket with {{}} for their numbers"
    );
    let hosts = BTreeMap::from_iter(
        args.host.iter().map(|&host| (host, socket.replace("{}", &host.to_string()).into())),
    );
    let cores = trace.cores(hosts.len())?;
    Cores::beside(&cores)?.confine()?;
    let share = Share {
        hosts,
        cores,
        peers: args.machines.iter().map(|name| format!("{name}:{}", args.listen.port())).collect(),
        names: args.nodes.unwrap_or(args.machines),
        salt: args.salt,
        set_up_over: args.set_up_over.map(|seconds| Duration::from_secs(seconds.into())),
        start: args.start_at.map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)),
        options: args.engines.into(),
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
    let report = Report::merge(parts.collect::<anyhow::Result<_>>()?, args.turns_file.as_deref())?;
    output.print(&report);
    ensure!(report.wrong_blocks == 0, "{} blocks were wrong", report.wrong_blocks);
    Ok(())
}
