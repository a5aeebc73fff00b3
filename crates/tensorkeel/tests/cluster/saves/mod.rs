//! Promise 1 on real processes. What is saved is judged by reading the hosts' disks, not by asking the nodes.

mod catalog;
pub(crate) mod crashes;
mod lookups;
mod losses;
pub(crate) mod publishing;
mod repairs;
mod small_disks;
mod stops;
pub(crate) mod upkeep;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::{RngCore, SeedableRng};
use tensorkeel_client::{Bytes, Client, Progress, Published, Source};
use tensorkeel_cluster::{ClusterOptions, LocalCluster};
use tensorkeel_core::weights::{Blob, Located};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::command::BINARY;

const MODEL: &str = "org/smol";
const TIMEOUT: Duration = Duration::from_secs(60);

fn options(hosts: usize, node_args: &[&str]) -> ClusterOptions {
    ClusterOptions {
        memory_bytes: 32 << 20,
        node_args: node_args.iter().map(|&arg| arg.to_owned()).collect(),
        binary: Some(BINARY.into()),
        ..crate::fixture::options(hosts)
    }
}

/// The shards of a version.
#[derive(Clone)]
struct Files(Vec<(String, Bytes)>);

impl Files {
    /// One shard for each seed, of less than one chunk or of several.
    fn new(seeds: impl IntoIterator<Item = u64>) -> Self {
        let shard = |(place, seed): (usize, u64)| {
            let mut bytes = vec![0; [70_000, 600_000][seed as usize % 2]];
            rand::rngs::SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
            (format!("shards/{place}.bin"), bytes.into())
        };
        Self(seeds.into_iter().enumerate().map(shard).collect())
    }

    fn bytes(&self) -> u64 {
        self.0.iter().map(|(_, bytes)| bytes.len() as u64).sum()
    }

    fn source(&self) -> Source {
        Source::Buffers(self.0.clone())
    }

    async fn publish(&self, client: &Client, version: &str) -> tensorkeel_client::Result<Published> {
        client.publish(MODEL, version, self.source()).await
    }

    /// Publishes, and holds the publisher still for `fault` the first time that its progress is `due`.
    async fn publish_through(
        &self,
        client: &Client,
        version: &str,
        due: impl Fn(Progress) -> bool + Send,
        fault: impl Future<Output = Result<()>> + Send,
    ) -> tensorkeel_client::Result<Published> {
        let mut fault = Some(fault);
        let observer = move |progress| {
            if let Some(fault) = fault.take_if(|_| due(progress)) {
                tokio::task::block_in_place(|| Handle::current().block_on(fault)).unwrap();
            }
        };
        client.publish_with(MODEL, version, self.source(), observer).await
    }

    /// The hosts whose disks hold every shard, byte for byte.
    fn on_disks(&self, cluster: &LocalCluster) -> Vec<usize> {
        let holds = |host, bytes: &Bytes| {
            paths_of(cluster, host, bytes)
                .iter()
                .any(|path| fs::read(path).is_ok_and(|it| it.starts_with(bytes)))
        };
        (0..cluster.hosts()).filter(|&host| self.0.iter().all(|(_, bytes)| holds(host, bytes))).collect()
    }

    /// Waits until the catalog lists two running processes, none of them `gone`, and checks their disks.
    async fn settled(&self, cluster: &LocalCluster, version: &str, gone: &[usize]) -> Result<Vec<usize>> {
        let asked = (0..cluster.hosts()).find(|host| !gone.contains(host)).context("no host is left")?;
        let client = cluster.connect(asked).await?;
        let mut holders = Vec::new();
        until("two copies count", async || {
            holders = counted(cluster, &client.locate(MODEL, version).await?, gone).await?;
            Ok(holders.len() == 2)
        })
        .await?;
        let on_disks = self.on_disks(cluster);
        assert!(
            holders.iter().all(|host| on_disks.contains(host)),
            "{holders:?} are listed, {on_disks:?} have it"
        );
        Ok(holders)
    }
}

/// The hosts, other than `gone`, whose running process is listed for every placement group.
async fn counted(cluster: &LocalCluster, located: &Located, gone: &[usize]) -> Result<Vec<usize>> {
    let mut hosts = Vec::new();
    for host in (0..cluster.hosts()).filter(|host| !gone.contains(host)) {
        let members = cluster.connect(host).await?.map().await?.members;
        let own = members.iter().find(|member| member.name.as_str() == cluster.name(host));
        if own.is_some_and(|own| {
            located.placement_groups.iter().all(|placement_group| placement_group.holders.contains(&own.id))
        }) {
            hosts.push(host);
        }
    }
    Ok(hosts)
}

/// Every file of weights on a host's disk.
fn files_on(cluster: &LocalCluster, host: usize) -> BTreeSet<PathBuf> {
    let list = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    list(&cluster.data_dir(host).unwrap().join("weights-1"))
        .flat_map(|dir| list(&dir).collect::<Vec<_>>())
        .collect()
}

fn paths_of(cluster: &LocalCluster, host: usize, bytes: &[u8]) -> Vec<PathBuf> {
    let name = format!("{}-{}", Blob::of(bytes).hash, bytes.len());
    files_on(cluster, host).into_iter().filter(|path| path.ends_with(&name)).collect()
}

async fn until_all_disks_are_empty(cluster: &LocalCluster) -> Result<()> {
    until("every disk is empty", async || {
        Ok((0..cluster.hosts()).all(|host| files_on(cluster, host).is_empty()))
    })
    .await
}

/// An error counts as "not yet", since calls may fail while nodes come back.
async fn until(what: &str, mut holds: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + crate::safeguards::shorten(TIMEOUT);
    loop {
        match holds().await {
            Ok(true) => return Ok(()),
            last if Instant::now() > deadline => bail!("gave up waiting until {what}: {last:?}"),
            _ => sleep(Duration::from_millis(20)).await,
        }
    }
}
