//! A run: a real cluster with tight memory, clients that race on it, faults, and then the finale.

mod arena;
mod caller;
mod clocks;
mod contents;
mod disks;
mod engine;
mod finale;
mod names;
mod nemesis;
mod operator;
mod probes;
mod publisher;
mod stage;
mod tokens;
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

pub use engine::engine;
use names::Names;
use nemesis::Nemesis;
use stage::{HOSTS, Stage};

use crate::{Promise, Record};

const WORKERS: usize = 8 * HOSTS;
/// The load's sessions, keys and weights need several times this.
const MEMORY_BYTES: u64 = 12 << 20;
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
    /// Gives the nodes and etcd certificates.
    pub secure: bool,
    /// More flags for every node.
    pub node_args: Vec<String>,
    /// Leaves the nodes' disks and logs behind.
    pub keep_files: bool,
}

/// Makes a record. It fails only if no cluster could be started; all later trouble is in the record.
pub async fn run(options: Options) -> Result<Record> {
    let defaults = ClusterOptions::default();
    let shape = ClusterOptions {
        hosts: HOSTS,
        memory_bytes: MEMORY_BYTES * u64::from(options.scale),
        metadata_members: 3,
        secure: options.secure,
        clock_offsets_s: clocks::first_offsets_s(&mut SmallRng::seed_from_u64(!options.seed)),
        node_args: NODE_ARGS.map(String::from).into_iter().chain(options.node_args).collect(),
        binary: Some(options.binary.clone()),
        keep_files: options.keep_files || defaults.keep_files,
        ..defaults
    };
    let keep_files = shape.keep_files;
    let stage = Arc::new(Stage::new(LocalCluster::start(shape).await?, options.seed, options.scale).await?);
    if keep_files {
        eprintln!("Logs are in {}", stage.cluster.dir().display());
    }
    // Their moves would be in no record. They take the same path as the moves that the clients ask for.
    for policy in ["sessions", "memory"] {
        stage.clients[0].switch_policy(policy, false).await?;
    }
    let watcher = tokio::spawn(tokens::watch(stage.clone()));

    let mut seeds = SmallRng::seed_from_u64(options.seed);
    let (names, mut load) = (Arc::new(Names::new(&stage)), JoinSet::new());
    let gap = Duration::from_secs(WORKERS as u64) / options.rate.max(1);
    for index in 0..WORKERS {
        load.spawn(worker::work(stage.clone(), names.clone(), index % HOSTS, seeds.random(), gap));
    }
    load.spawn(publisher::publish(stage.clone(), seeds.random()));
    load.spawn(probes::leave_keepsakes(stage.clone()));

    let faults =
        Nemesis::new(&stage, &options.binary, seeds.random(), Instant::now() + options.duration).run().await;
    stage.end_load();
    while let Some(ended) = load.join_next().await {
        if let Err(panic) = ended {
            stage.demand(Promise::Progress, "the client not to panic", Err(panic.into()));
        }
    }
    if stage.demand(Promise::Progress, "every process to run until it was killed, and to come back", faults) {
        finale::finish(&stage).await;
    }
    watcher.abort();
    stage.cluster.close();
    Ok(std::mem::take(&mut *stage.record.lock()))
}
