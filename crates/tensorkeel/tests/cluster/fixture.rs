//! A cluster with an engine on each host, and blocks whose contents can be told from their keys.

use std::fs::{self, OpenOptions};
use std::ops::{Deref, Range};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tensorkeel_client::{Blocks, Bytes, Cache, Client, Key, NodeStatus};
use tensorkeel_cluster::{ClusterOptions, LocalCluster};
use tensorkeel_core::engine::SOCKET_VARIABLE;
use tokio::time::{Instant, sleep};

use crate::command::{BINARY, report, tensorkeel};

pub(crate) const NAMESPACE: &str = "model@1";
/// Too large to travel in a call or on a control link.
pub(crate) const BLOCK_BYTES: usize = 384 << 10;
/// Only a bug takes this long.
const TIMEOUT: Duration = Duration::from_secs(60);
const LOG_LINES: usize = 40;

pub(crate) struct Fixture {
    cluster: LocalCluster,
    pub(crate) clients: Vec<Client>,
    pub(crate) caches: Vec<Cache>,
}

impl Fixture {
    pub(crate) async fn start(hosts: usize) -> Result<Self> {
        Self::with(options(hosts)).await
    }

    /// A cluster whose nodes hold only what the test has asked them for, so that it can count bytes and misses.
    pub(crate) async fn without_spares(mut options: ClusterOptions) -> Result<Self> {
        options.node_args.push("--spare-copies=never".into());
        let cluster = Self::with(options).await?;
        cluster.switch_migration(false).await?;
        // It would take a set-up that lasts a few seconds for a busy host.
        cluster.switch_everywhere("sessions", false).await?;
        Ok(cluster)
    }

    /// Whether a full host may move sessions away. Every host knows when this returns.
    pub(crate) async fn switch_migration(&self, on: bool) -> Result<()> {
        self.switch_everywhere("memory", on).await
    }

    pub(crate) async fn switch_everywhere(&self, policy: &str, on: bool) -> Result<()> {
        for client in &self.clients {
            client.switch_policy(policy, on).await?;
        }
        Ok(())
    }

    /// A cluster whose sessions have standbys, even if it has disks.
    pub(crate) async fn with_spares(options: ClusterOptions) -> Result<Self> {
        Self::with(ClusterOptions { node_args: vec!["--spare-copies=always".into()], ..options }).await
    }

    pub(crate) async fn with(options: ClusterOptions) -> Result<Self> {
        let binary = options.binary.clone().or(Some(BINARY.into()));
        let cluster = LocalCluster::start(ClusterOptions { binary, ..options }).await?;
        let mut clients = Vec::new();
        for host in 0..cluster.hosts() {
            clients.push(cluster.connect(host).await?);
        }
        let caches = clients.iter().map(|client| client.cache(NAMESPACE)).collect::<Result<_, _>>()?;
        Ok(Self { cluster, clients, caches })
    }

    pub(crate) async fn status(&self, host: usize) -> Result<NodeStatus> {
        Ok(self.clients[host].status().await?)
    }

    /// Runs the `tensorkeel` command against the node of `host`.
    pub(crate) async fn command(&self, host: usize, args: &[&str]) -> Result<serde_json::Value> {
        report(tensorkeel(args).env(SOCKET_VARIABLE, self.socket(host)?).output().await?)
    }

    /// A session name that starts with `prefix` and whose shard `owner` owns.
    pub(crate) async fn name_owned_by(&self, owner: usize, prefix: &str) -> Result<String> {
        for name in (0..10_000).map(|number| format!("{prefix}-{number}")) {
            if self.owner_of(NAMESPACE, &name).await? == owner {
                return Ok(name);
            }
        }
        anyhow::bail!("host {owner} owns no shard")
    }

    /// Flips a bit of `bytes` in a node's arena, as rot or a stray write would.
    pub(crate) fn damage_memory(&self, host: usize, bytes: &[u8]) -> Result<()> {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", self.pid(host)?))?.flatten();
        let is_arena =
            |path: &_| fs::read_link(path).is_ok_and(|to| to.to_string_lossy().contains("tensorkeel-arena"));
        let path = descriptors.map(|entry| entry.path()).find(is_arena).context("no arena")?;
        let offset =
            fs::read(&path)?.windows(32).position(|it| it == &bytes[..32]).context("not in the arena")?;
        Ok(OpenOptions::new().write(true).open(path)?.write_all_at(&[bytes[0] ^ 1], offset as u64)?)
    }

    /// Waits until no node holds a byte, a copy or a directory entry.
    pub(crate) async fn nothing_is_left(&self) -> Result<()> {
        for host in 0..self.hosts() {
            eventually(&format!("host {host} is empty"), async || {
                let status = self.status(host).await?;
                Ok(status.used_bytes
                    + status.home_sessions
                    + status.home_chains
                    + status.indexed_keys
                    + status.spare_sessions
                    + status.directory_entries
                    == 0)
            })
            .await?;
        }
        Ok(())
    }
}

impl Deref for Fixture {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Drop for Fixture {
    /// The logs go with the cluster, and a failure may not come again.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for host in 0..self.hosts() {
            let log = self.log(host).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- host {host}\n{}", lines[lines.len().saturating_sub(LOG_LINES)..].join("\n"));
        }
    }
}

/// A small cluster.
pub(crate) fn options(hosts: usize) -> ClusterOptions {
    let node_env = crate::safeguards::environment();
    ClusterOptions { hosts, memory_bytes: 128 << 20, metadata_members: 1, node_env, ..Default::default() }
}

/// The blocks with these numbers.
pub(crate) fn blocks(numbers: Range<u32>, len: usize) -> Vec<(Key, Bytes)> {
    numbers.map(|number| (Key::new(&number.to_le_bytes()).unwrap(), contents(number, len).into())).collect()
}

/// The numbers of the blocks in `view`, once their bytes have been checked.
pub(crate) fn numbers(view: &Blocks) -> Vec<u32> {
    let number = |block: tensorkeel_client::Block| {
        let number = u32::from_le_bytes(block.key().try_into().unwrap());
        assert!(block.data() == contents(number, block.data().len()), "block {number} has the wrong bytes");
        number
    };
    view.iter().map(number).collect()
}

pub(crate) async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while !holds().await? {
        ensure!(Instant::now() < deadline, "it never came true that {what}");
        sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

fn contents(number: u32, len: usize) -> Vec<u8> {
    let words = (0..).map(|word: u64| (word << 32 | u64::from(number)).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    // Otherwise all low halves would be equal, and the blocks would be packed. Tests count on their full size.
    words.map(|word| word ^ word >> 32).flat_map(u64::to_le_bytes).take(len).collect()
}
