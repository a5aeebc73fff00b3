//! Replays a trace on a local cluster, checks every answer, and reports how long turns waited.
//!
//! `bench/README.md` gives the format, the rules and the meaning of each figure. The replayer stands for
//! an engine on each host, uses only the public client with its default settings, and never shows the
//! trace to the nodes. It is open loop: its own lateness is reported, and counts against the layer.

mod breakdown;
mod contents;
mod context;
mod faults;
mod groups;
mod keys;
mod load;
mod meter;
mod order;
mod pace;
mod picking;
mod ranks;
mod record;
mod replay;
mod report;
mod request;
mod router;
mod sample;
mod session;
mod share;
mod stage;
mod summary;
mod threads;
mod trace;
mod verify;
mod visits;
mod weights;

use std::fs::File;
use std::io::{self, BufWriter};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use tensorkeel_cluster::{ClusterError, ClusterOptions, Cores, LocalCluster};

pub use breakdown::{Breakdown, Spread, Turns, Use, Waited};
pub use groups::Groups;
pub use record::{Errors, FETCH_LIMIT, Phases};
pub use report::{Report, Waits};
pub use share::{Part, Share};
pub use trace::Trace;
pub use verify::Verify;
pub use weights::Rollout;

use crate::replay::Replay;
use crate::stage::Stage;
use crate::threads::Threads;
use tensorkeel_client::FetchLimit;

/// How to replay.
#[derive(Debug, Clone, Default)]
pub struct Options {
    /// How much of each answer is compared.
    pub verify: Verify,
    /// Where to write each turn's wait and its phases, as JSON Lines.
    pub turns_file: Option<PathBuf>,
    /// How many threads run the engines. By default one for every two cores, up to 16. A host with its own cores has its own.
    pub threads: Option<usize>,
    /// Does not tell the layer which key a request's new ones follow.
    pub withhold_after: bool,
    /// Redirects a host's turns from its SIGTERM until it is ready again, and not only once it has been gone for a second.
    pub announce_stops: bool,
    /// What the engines say that a fetch is worth, such as [`FETCH_LIMIT`]. Without, nothing is shed.
    pub fetch_limit: Option<FetchLimit>,
    /// Who chooses each turn's host.
    pub routing: Routing,
    /// Shows progress on standard error, if that is a terminal.
    pub progress: bool,
}

/// Who chooses each turn's host.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Routing {
    /// The trace.
    #[default]
    Trace,
    /// The code of `tensorkeel picker`.
    Picker {
        /// It hears of each session's turn this long before that is due.
        hint: Duration,
    },
}

impl Routing {
    fn hint(self) -> Duration {
        if let Self::Picker { hint } = self { hint } else { Duration::ZERO }
    }
}

/// A replay whose set-up is done.
pub struct Bench {
    replay: Arc<Replay>,
    options: Options,
    turns_file: Option<File>,
    seconds: u64,
}

/// Why a replay gave no report. Wrong answers and failed turns are in the report instead.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// The trace is malformed.
    #[error("line {line} of the trace: {reason}")]
    Trace {
        /// Counted from 1.
        line: usize,
        /// What is wrong with it.
        reason: String,
    },
    /// An event of the set-up never succeeded.
    #[error("could not set up {what}: {error}")]
    Setup {
        /// What was being set up.
        what: String,
        /// The last error.
        error: tensorkeel_core::Error,
    },
    /// The trace's hosts cannot have their processors.
    #[error(
        "the hosts need {needed} processors and the replayer at least one, but only {allowed} may be used"
    )]
    Cores {
        /// By all hosts together.
        needed: usize,
        /// For this process.
        allowed: usize,
    },
    /// The trace cannot be replayed in shares as asked, or the parts do not fit together.
    #[error("{0}")]
    Share(String),
    /// The replay was dropped before its end.
    #[error("interrupted")]
    Interrupted,
    /// The cluster could not be started, or a fault not be made.
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    /// An engine could not be attached.
    #[error(transparent)]
    Client(#[from] tensorkeel_core::Error),
    /// A thread or the file of turns could not be made.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Trace {
    /// The processors for so many of its hosts on this machine, if they have their own. One must be left for the replayer.
    pub fn cores(&self, hosts: usize) -> Result<Vec<Cores>, BenchError> {
        let Some(each) = self.header.host_cores.map(usize::from) else { return Ok(Vec::new()) };
        let (Cores(allowed), needed) = (Cores::allowed()?, hosts.saturating_mul(each));
        if needed >= allowed.len() {
            return Err(BenchError::Cores { needed, allowed: allowed.len() });
        }
        Ok(allowed.chunks(each).take(hosts).map(|cores| Cores(cores.into())).collect())
    }

    /// The cluster that fits this trace, or why there is no point in starting it.
    pub fn cluster_options(&self) -> Result<ClusterOptions, BenchError> {
        Ok(ClusterOptions {
            hosts: self.header.hosts,
            racks: self.header.rack_labels(),
            memory_bytes: self.header.host_memory_bytes,
            link_bytes_per_s: self.header.link_bytes_per_s,
            disk_bytes: self.header.host_disk_bytes.unwrap_or(0),
            disk_bytes_per_s: self.header.disk_bytes_per_s,
            host_cores: self.cores(self.header.hosts)?,
            node_args: self.header.node_args(),
            ..ClusterOptions::default()
        })
    }
}

impl Bench {
    /// Attaches an engine to each host of `cluster`, made from [`Trace::cluster_options`], and runs the
    /// untimed events. Call [`Self::run`] at once afterwards.
    pub async fn set_up(
        trace: Trace,
        cluster: Arc<LocalCluster>,
        options: Options,
    ) -> Result<Self, BenchError> {
        let turns_file = options.turns_file.as_ref().map(File::create).transpose()?;
        let progress = progress_bar(&options, "set-up", trace.setup.len() as u64, "events");
        let seconds = trace.duration().as_secs_f64().ceil() as u64;
        let threads = Threads::start(options.threads, trace.header.hosts, cluster.host_cores())?;
        let connect = |host| {
            let socket = cluster.socket(host).expect("the cluster fits the trace");
            threads.run(host, ranks::connect(socket, trace.header.ranks()))
        };
        let clients = try_join_all((0..trace.header.hosts).map(connect)).await?;
        let replay = Replay::new(Stage::new(trace, clients, threads, &options)?, cluster, &options)?;
        let bench = Self { replay, options, turns_file, seconds };
        bench.replay.set_up(&progress).await?;
        Ok(bench)
    }

    /// Runs the timed events.
    pub async fn run(self) -> Result<Report, BenchError> {
        let progress = progress_bar(&self.options, "replay", self.seconds, "s");
        let (report, turns) = self.replay.run(&self.options, &progress).await?;
        if let Some(file) = &self.turns_file {
            record::write_turns(&turns, BufWriter::new(file))?;
        }
        Ok(report)
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        self.replay.stop();
    }
}

/// A bar that clears itself when it is dropped.
fn progress_bar(options: &Options, label: &str, len: u64, unit: &str) -> ProgressBar {
    if !options.progress {
        return ProgressBar::hidden();
    }
    let template = format!("{label} {{wide_bar}} {{human_pos}}/{{human_len}} {unit}");
    let bar = ProgressBar::new(len).with_style(ProgressStyle::with_template(&template).expect("it is valid"));
    bar.tick();
    bar
}
