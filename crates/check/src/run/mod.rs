//! A run: a real cluster with clients that race on it, faults, and then the finale.

mod agent;
mod arena;
mod cache_files;
mod caller;
mod clocks;
mod cluster;
mod contents;
mod conversations;
mod crowds;
mod disk_faults;
mod disks;
mod endings;
mod engine;
mod finale;
mod names;
mod nemesis;
mod operator;
mod probes;
mod publisher;
mod quota;
mod scenario;
mod stage;
mod stalls;
mod stranding;
mod streams;
mod tokens;
mod turn_agent;
mod turns;
mod worker;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tensorkeel_cluster::{ClusterOptions, LocalCluster};
use tokio::task::JoinSet;
use tokio::time::Instant;

use agent::Habits;
pub use cluster::Cluster;
pub use engine::engine;
use names::Names;
use nemesis::Nemesis;
pub use scenario::{Disks, Memory};
use stage::{HOSTS, Stage};

use crate::{Promise, Record};

const WORKERS: usize = 8 * HOSTS;
/// Repairs and scrubs must come round between one fault and the next. The model does not know that a dead home's
/// sessions are forgotten.
const NODE_ARGS: [&str; 3] = ["--repair-after=2s", "--scrub-interval=2s", "--forget-lost-after=1day"];

/// How to run.
#[derive(Debug, Clone)]
pub struct Options {
    /// The `tensorkeel` binary, for nodes and engines.
    pub binary: PathBuf,
    /// Fixes the faults and each client's choices. The interleaving is the machine's.
    pub seed: u64,
    /// How long faults go on.
    pub duration: Duration,
    /// About how many calls a second the clients try to make.
    pub rate: u32,
    /// Multiplies the lengths of blocks and the nodes' memory.
    pub scale: u32,
    /// How much memory the nodes have for the load.
    pub memory: Memory,
    /// Their cache disks, if they have any.
    pub disks: Option<Disks>,
    /// Leaves the `memory` policy on. Without it, every change of a session's home must have a cause in the record.
    pub migrates: bool,
    /// Gives the nodes and etcd certificates.
    pub secure: bool,
    /// More flags for every node.
    pub node_args: Vec<String>,
    /// Leaves the nodes' disks and logs behind.
    pub keep_files: bool,
}

impl Options {
    /// The cluster that the run needs.
    pub fn shape(&self) -> ClusterOptions {
        let defaults = ClusterOptions::default();
        let shape = ClusterOptions {
            hosts: HOSTS,
            memory_bytes: self.memory.bytes() * u64::from(self.scale),
            metadata_members: 3,
            secure: self.secure,
            clock_offsets_s: clocks::first_offsets_s(&mut SmallRng::seed_from_u64(!self.seed)),
            node_args: NODE_ARGS.map(String::from).into_iter().chain(self.node_args.clone()).collect(),
            binary: Some(self.binary.clone()),
            keep_files: self.keep_files || defaults.keep_files,
            ..defaults
        };
        match self.disks {
            Some(disks) => disks.fit(shape, self.scale),
            None => shape,
        }
    }
}

/// Makes a record on real processes. It fails only if no cluster could be started; all later trouble is in the record.
pub async fn run(options: Options) -> Result<Record> {
    let cluster = LocalCluster::start(options.shape()).await?;
    if options.shape().keep_files {
        eprintln!("Logs are in {}", cluster.dir().display());
    }
    run_on(Box::new(cluster), options).await
}

/// Makes a record on a new cluster that has the [`Options::shape`].
pub async fn run_on(cluster: Box<dyn Cluster>, options: Options) -> Result<Record> {
    let stage = Arc::new(Stage::new(cluster, &options).await?);
    // Its moves take the same path as those that the clients ask for, and it stands still for a router like this one.
    stage.clients[0].switch_policy("sessions", false).await?;
    stage.clients[0].switch_policy("memory", options.migrates).await?;
    let watcher = tokio::spawn(tokens::watch(stage.clone()));
    // A call cannot be judged without its shard's group.
    tokens::catch_up(&stage).await?;

    let mut seeds = SmallRng::seed_from_u64(options.seed);
    let (names, mut load) = (Arc::new(Names::new(&stage)), JoinSet::new());
    let gap = Duration::from_secs(WORKERS as u64) / options.rate.max(1);
    for index in 0..WORKERS {
        load.spawn(worker::work(stage.clone(), names.clone(), index % HOSTS, seeds.random(), gap));
    }
    load.spawn(publisher::publish(stage.clone(), seeds.random()));
    load.spawn(probes::leave_keepsakes(stage.clone()));
    let nemesis = Nemesis::new(&stage, &options.binary, seeds.random(), Instant::now() + options.duration);
    let habits = Habits::with(options.memory);
    for _ in 0..habits.agents {
        load.spawn(agent::converse(stage.clone(), habits, seeds.random()));
    }
    for _ in 0..conversations::ENGINES {
        load.spawn(conversations::converse(stage.clone(), seeds.random()));
    }
    for _ in 0..turn_agent::AGENTS {
        load.spawn(turn_agent::converse(stage.clone(), seeds.random()));
    }
    let stalls = stalls::Watchers::start(&stage);
    let caller_watcher = tokio::spawn(stalls::watch_caller(stage.clone()));

    let faults = nemesis.run().await;
    stage.end_load();
    while let Some(ended) = load.join_next().await {
        if let Err(panic) = ended {
            stage.demand(Promise::Progress, "the client not to panic", Err(panic.into()));
        }
    }
    stage.record.lock().load_end = stage.now();
    let is_up =
        stage.demand(Promise::Progress, "every process to run until it was killed, and to come back", faults)
            && finale::probe_hosts(&stage).await;
    stalls.finish(&stage).await;
    if is_up {
        finale::finish(&stage).await;
    }
    watcher.abort();
    caller_watcher.abort();
    stage.cluster.processes().inspect(|processes| processes.close());
    Ok(std::mem::take(&mut *stage.record.lock()))
}
