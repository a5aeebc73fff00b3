//! `tensorkeel up`: a cluster on this machine, for as long as the command runs.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use tensorkeel_cluster::{ClusterOptions, LocalCluster};
use tensorkeel_core::engine::{SOCKET_VARIABLE, default_socket};
use tokio::signal::unix::{SignalKind, signal};

use super::status::caveat;
use crate::output::{Output, table};
use crate::up_settings;

/// More rows than this would push the instructions off the screen.
const MAX_ROWS: usize = 16;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many nodes, each its own failure domain
    #[arg(long, default_value_t = 3)]
    hosts: usize,
    /// The size of each node's arena
    #[arg(long, default_value = "256MiB", value_name = "SIZE")]
    memory: ByteSize,
    // Gives the nodes the disk tier, which cut the tail of `workday` from 9,030 to 511 ms
    // (journal/disk-tier.md). Off because it takes space on a drive. Set it to try sessions that outgrow
    // memory.
    /// The size of each node's cache on disk [default: none]
    #[arg(long, value_name = "SIZE")]
    disk: Option<ByteSize>,
    // Imitates a real link, which loopback is not. Off because it only slows the cluster. Set it to try
    // relays or rollouts. No gain was measured, only that the cap holds: journal/links-and-rates.md.
    /// Limits each node's traffic with its peers to this many bytes a second
    #[arg(long, value_name = "SIZE", value_parser = tensorkeel_core::parse_rate)]
    link_rate: Option<u64>,
    /// How many etcd members: 1 or 3
    #[arg(long, default_value_t = 3, value_name = "COUNT")]
    metadata_members: usize,
    /// How long a silent owner keeps its shards
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    lease: Option<Duration>,
    // Runs the cluster as in production. Off because nodes have no certificates by default. They cost 6 to 9%
    // of `p99_ms` on `harbor` (journal/security.md). Turn it on to rehearse a secured cluster. Only that cost
    // was measured.
    /// Gives the nodes and etcd certificates, as in production
    #[arg(long)]
    secure: bool,
    /// Where the first host serves the live page and its metrics. Port 0 is any free one
    #[arg(long, default_value = "127.0.0.1:0", value_name = "IP:PORT")]
    http: SocketAddr,
    /// Where to make the directory for disks and logs [default: the temporary directory]
    #[arg(long, value_name = "PATH")]
    dir: Option<PathBuf>,
    // Keeps the logs for reading after a failure; turn it on to trace one. Off so that a run leaves nothing
    // behind (journal/local-clusters.md). No gain was measured.
    /// Leaves that directory behind
    #[arg(long)]
    keep_files: bool,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let defaults = ClusterOptions::default();
    let options = ClusterOptions {
        hosts: args.hosts,
        memory_bytes: args.memory.0,
        disk_bytes: args.disk.map_or(0, |size| size.0),
        link_bytes_per_s: args.link_rate,
        metadata_members: args.metadata_members,
        lease: args.lease,
        secure: args.secure,
        http: Some(args.http.to_string()),
        binary: Some(std::env::current_exe()?),
        dir: args.dir,
        keep_files: args.keep_files || defaults.keep_files,
        socket_link: Some(default_socket()),
        ..defaults
    };
    let serve = async {
        let cluster = LocalCluster::start(options.clone()).await?;
        up_settings::leave(&cluster, &options)?;
        output.print(&Report::of(&cluster).await?);
        std::future::pending().await
    };
    // Either signal drops the cluster, which stops it.
    tokio::select! {
        failure = serve => failure,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

#[derive(Serialize)]
struct Report {
    url: String,
    hosts: Vec<Host>,
    /// Where clients that name no socket find the first host, unless another node had that place.
    default_socket: Option<PathBuf>,
    etcd_endpoints: Vec<String>,
    /// What commands that talk to etcd need, if the cluster is secure.
    etcd_certs: Option<PathBuf>,
    dir: PathBuf,
}

#[derive(Serialize)]
struct Host {
    name: String,
    pid: u32,
    socket: PathBuf,
}

impl Report {
    async fn of(cluster: &LocalCluster) -> anyhow::Result<Self> {
        let host = |host| {
            Ok(Host { name: cluster.name(host), pid: cluster.pid(host)?, socket: cluster.socket(host)? })
        };
        Ok(Self {
            url: cluster.connect(0).await?.status().await?.url.unwrap_or_default(),
            hosts: (0..cluster.hosts()).map(host).collect::<anyhow::Result<_>>()?,
            default_socket: cluster.socket_link().map(PathBuf::from),
            etcd_endpoints: cluster.metadata().endpoints(),
            etcd_certs: cluster.metadata().certificates_dir().map(|dir| dir.join("operator")),
            dir: cluster.dir().to_owned(),
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |host: &Host| [host.name.clone(), host.pid.to_string(), host.socket.display().to_string()];
        writeln!(f, "{}", table(["HOST", "PID", "SOCKET"], self.hosts.iter().take(MAX_ROWS).map(row)))?;
        if self.hosts.len() > MAX_ROWS {
            writeln!(f, "and {} more", self.hosts.len() - MAX_ROWS)?;
        }
        writeln!(f, "\netcd:  {}\nlogs:  {}", self.etcd_endpoints.join(","), self.dir.display())?;
        if let Some(dir) = &self.etcd_certs {
            writeln!(f, "certs: {}", dir.display())?;
        }
        writeln!(f, "page:  {}", self.url)?;
        if let Some(caveat) = caveat(self.hosts.len()) {
            writeln!(f, "\n{caveat}")?;
        }
        writeln!(f, "\nThe cluster is ready, until Ctrl-C. In another terminal:\n")?;
        if self.default_socket.is_none() {
            writeln!(f, "    export {SOCKET_VARIABLE}={}", self.hosts[0].socket.display())?;
        }
        writeln!(f, "    tensorkeel status")?;
        writeln!(f, "    python -c 'import tensorkeel as tk; print(tk.connect())'")
    }
}
