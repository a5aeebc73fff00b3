//! The directory across a stop of the whole cluster, and across power loss.

use std::collections::BTreeMap;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_client::Cache;
use tensorkeel_cluster::{ClusterOptions, Disk, Members};

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, numbers, options};

const SESSIONS: u32 = 24;

/// The length of each session, by its name.
type Listing = BTreeMap<String, u32>;

impl Fixture {
    /// Hosts with cache disks, and sessions of different lengths all over their shards.
    async fn with_saved_directory(hosts: usize) -> Result<(Self, Listing)> {
        let cluster = Self::with(ClusterOptions { disk_bytes: 32 << 20, ..options(hosts) }).await?;
        let mut listing = Listing::new();
        for (len, cache) in (1..=SESSIONS).zip(cluster.caches.iter().cycle()) {
            cache.open(&format!("agent-{len}")).await?.append(blocks(0..len, 64)).await?;
            listing.insert(format!("agent-{len}"), len);
        }
        Ok((cluster, listing))
    }

    /// A new connection, since a node's earlier ones have ended with it.
    async fn cache(&self, host: usize) -> Result<Cache> {
        Ok(self.connect(host).await?.cache(NAMESPACE)?)
    }

    /// What the directory confirms of each session that there has been.
    async fn listing(&self, host: usize) -> Result<Listing> {
        let (cache, mut listing) = (self.cache(host).await?, Listing::new());
        for name in (1..=SESSIONS).map(|len| format!("agent-{len}")) {
            let len = cache.open(&name).await?.len();
            listing.extend((len > 0).then_some((name, len)));
        }
        Ok(listing)
    }

    fn checkpoint_file(&self, host: usize) -> Result<PathBuf> {
        Ok(self.data_dir(host)?.join("directory"))
    }
}

#[tokio::test]
async fn sessions_outlast_a_stop_and_nothing_older_comes_back_after_power_loss() -> Result<()> {
    let (cluster, mut listing) = Fixture::with_saved_directory(4).await?;
    cluster.caches[1].free("agent-3").await?;
    listing.remove("agent-3");

    cluster.stop().await?;
    let mut old_files = Vec::new();
    for host in 0..4 {
        assert_eq!(cluster.checkpoint_file(host)?.metadata()?.permissions().mode() & 0o777, 0o600);
        old_files.push((cluster.checkpoint_file(host)?, std::fs::read(cluster.checkpoint_file(host)?)?));
    }
    cluster.start_again().await?;
    assert_eq!(cluster.listing(0).await?, listing);
    eventually("the files are gone", async || Ok(old_files.iter().all(|(path, _)| !path.exists()))).await?;

    cluster.cache(2).await?.free("agent-4").await?;
    cluster.metadata().kill(Members::All).await?;
    try_join_all((0..4).map(|host| cluster.kill(host))).await?;
    old_files.iter().try_for_each(|(path, contents)| std::fs::write(path, contents))?;
    cluster.start_again().await?;

    assert_eq!(cluster.listing(0).await?, Listing::new());
    Ok(())
}

#[tokio::test]
async fn sessions_outlast_a_stop_without_etcd_and_a_damaged_file() -> Result<()> {
    let (cluster, listing) = Fixture::with_saved_directory(4).await?;
    cluster.metadata().kill(Members::All).await?;

    cluster.stop().await?;
    let mut contents = std::fs::read(cluster.checkpoint_file(1)?)?;
    *contents.last_mut().unwrap() ^= 1;
    std::fs::write(cluster.checkpoint_file(1)?, contents)?;
    cluster.start_again().await?;

    assert_eq!(cluster.listing(1).await?, listing);
    Ok(())
}

#[tokio::test]
async fn sessions_outlast_a_stop_while_a_host_is_dead_and_the_loss_of_another_for_good() -> Result<()> {
    let (cluster, listing) = Fixture::with_saved_directory(5).await?;
    cluster.kill(4).await?;
    cluster.wait_ready().await?;

    cluster.stop().await?;
    assert!(cluster.log(0)?.contains("the whole cluster is stopping"));
    cluster.metadata().restart(Members::All, Disk::Same).await?;
    try_join_all([3, 1, 0].map(|host| cluster.restart(host, Disk::Same))).await?;

    eventually("every shard is back", async || Ok(cluster.listing(0).await.is_ok())).await?;
    assert_eq!(cluster.listing(0).await?, listing);
    Ok(())
}

#[tokio::test]
async fn hosts_with_disks_that_leave_a_running_cluster_hand_over_and_the_last_saves_everything() -> Result<()>
{
    let (cluster, listing) = Fixture::with_saved_directory(3).await?;

    try_join_all([0, 1].map(|host| cluster.terminate(host))).await?;
    for (name, len) in &listing {
        assert_eq!(numbers(&cluster.caches[2].read(name).await?), Vec::from_iter(0..*len));
    }
    cluster.stop().await?;
    cluster.start_again().await?;

    assert_eq!(cluster.listing(0).await?, listing);
    Ok(())
}

#[tokio::test]
async fn every_acknowledged_append_outlasts_signals_that_come_apart_under_load() -> Result<()> {
    let (cluster, _) = Fixture::with_saved_directory(4).await?;
    let write = async |host: usize| {
        let cache = cluster.caches[host].with_timeout(Duration::from_secs(1));
        let (session, mut acknowledged) = (cache.open(&format!("busy-{host}")).await?, 0);
        while session.append(blocks(acknowledged..acknowledged + 1, 64)).await.is_ok() {
            acknowledged += 1;
        }
        anyhow::Ok(acknowledged)
    };
    let signal = async |host: usize| {
        tokio::time::sleep(Duration::from_millis(200) * (host as u32 + 1)).await;
        anyhow::Ok(cluster.terminate(host).await?)
    };

    let (acknowledged, _) =
        tokio::try_join!(try_join_all((0..4).map(write)), try_join_all((0..4).map(signal)))?;
    cluster.stop().await?;
    cluster.start_again().await?;

    for (host, acknowledged) in acknowledged.into_iter().enumerate() {
        let len = cluster.cache(0).await?.open(&format!("busy-{host}")).await?.len();
        assert!((acknowledged..=acknowledged + 1).contains(&len), "{len} blocks of {acknowledged}");
    }
    Ok(())
}

#[tokio::test]
async fn the_directory_is_saved_into_space_that_was_set_aside_at_the_start() -> Result<()> {
    let (cluster, listing) = Fixture::with_saved_directory(3).await?;
    let reserve = cluster.checkpoint_file(0)?.with_extension("new");
    for _ in 0..2 {
        let is_reserved = async || Ok(reserve.metadata().is_ok_and(|it| it.blocks() * 512 >= 4 << 20));
        eventually("the least space is set aside", is_reserved).await?;
        // While it is open, no other file can get its number.
        let reserved = std::fs::File::open(&reserve)?;

        cluster.stop().await?;

        let saved = cluster.checkpoint_file(0)?.metadata()?;
        assert_eq!(saved.ino(), reserved.metadata()?.ino());
        assert!(saved.blocks() * 512 >= 4 << 20, "the space would be free for others until the next start");
        cluster.start_again().await?;
        assert_eq!(cluster.listing(0).await?, listing);
    }
    Ok(())
}

#[tokio::test]
async fn a_directory_that_is_larger_than_the_drives_gets_its_space_and_is_saved_whole() -> Result<()> {
    let cluster = Fixture::with(ClusterOptions { disk_bytes: 1 << 20, ..options(3) }).await?;
    let names = Vec::from_iter((0..8000).map(|number| format!("{number:0>250}")));
    for some in names.chunks(50) {
        let append = async |name: &String| cluster.caches[0].open(name).await?.append(blocks(0..1, 8)).await;
        try_join_all(some.iter().map(append)).await?;
    }
    let reserve = cluster.checkpoint_file(0)?.with_extension("new");
    let has_grown = async || Ok(reserve.metadata().is_ok_and(|it| it.blocks() * 512 >= 8 << 20));
    eventually("more space is set aside", has_grown).await?;

    cluster.stop().await?;
    cluster.start_again().await?;

    let cache = cluster.cache(1).await?;
    for name in names.iter().step_by(50) {
        assert_eq!(cache.open(name).await?.len(), 1);
    }
    Ok(())
}
