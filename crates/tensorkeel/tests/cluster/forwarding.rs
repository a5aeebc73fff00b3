//! Many hosts want one long context at once, and pass it on to each other.

use std::ops::Range;

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_cluster::ClusterOptions;
use tokio::task::JoinHandle;

use crate::fixture::{BLOCK_BYTES, Fixture, blocks, eventually, numbers, options};
use crate::sharing::keys;

const HOSTS: usize = 7;
const CONTEXT: Range<u32> = 0..60;
const CONTEXT_BYTES: u64 = CONTEXT.end as u64 * BLOCK_BYTES as u64;

/// Host 0 is the home of the context. One copy takes a link for a second.
async fn with_context() -> Result<Fixture> {
    let options = ClusterOptions { link_bytes_per_s: Some(CONTEXT_BYTES), ..options(HOSTS) };
    let cluster = Fixture::without_spares(options).await?;
    let session = cluster.caches[0].open("prompt").await?;
    for first in CONTEXT.step_by(3) {
        session.append(blocks(first..first + 3, BLOCK_BYTES)).await?;
    }
    Ok(cluster)
}

/// Hosts take turns to fork the context and to read it.
fn fetch(cluster: &Fixture, host: usize) -> JoinHandle<Result<Vec<u32>>> {
    let cache = cluster.caches[host].clone();
    tokio::spawn(async move {
        let view = match host % 2 {
            0 => cache.fork("prompt", &format!("sample-{host}"), None).await?.resolve().await?,
            _ => cache.read("prompt").await?,
        };
        Ok(numbers(&view))
    })
}

async fn copies_sent(cluster: &Fixture, host: usize) -> Result<f64> {
    Ok(cluster.status(host).await?.sent_bytes as f64 / CONTEXT_BYTES as f64)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_sends_at_most_two_copies_to_six_hosts_that_fork_and_read() -> Result<()> {
    let cluster = with_context().await?;
    for got in try_join_all((1..HOSTS).map(|host| fetch(&cluster, host))).await? {
        assert_eq!(got?, Vec::from_iter(CONTEXT));
    }
    let copies = copies_sent(&cluster, 0).await?;
    assert!(copies <= 2.0, "{copies}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_writer_sends_at_most_two_copies_to_six_hosts_that_resolve_its_keys() -> Result<()> {
    let options = ClusterOptions { link_bytes_per_s: Some(CONTEXT_BYTES), ..options(HOSTS) };
    let (cluster, keys) = (Fixture::without_spares(options).await?, keys(CONTEXT));
    cluster.caches[0].put(blocks(CONTEXT, BLOCK_BYTES)).await?;
    for view in try_join_all(cluster.caches[1..].iter().map(|cache| cache.resolve(&keys))).await? {
        assert_eq!(numbers(&view), Vec::from_iter(CONTEXT));
    }
    let copies = copies_sent(&cluster, 0).await?;
    assert!(copies <= 2.0, "{copies}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_others_get_everything_when_one_forwarder_is_killed_and_one_is_paused() -> Result<()> {
    let cluster = with_context().await?;
    // A read needs the directory only at its start, so the faults cannot reach it through a shard.
    let read = |host: usize| {
        let cache = cluster.caches[host].clone();
        tokio::spawn(async move { anyhow::Ok(numbers(&cache.read("prompt").await?)) })
    };
    let mut reads = Vec::from_iter((1..HOSTS).map(|host| (host, read(host))));
    let mut forwarders = Vec::new();
    eventually("all are receiving, and two have forwarded something", async || {
        let statuses = try_join_all((1..HOSTS).map(|host| cluster.status(host))).await?;
        forwarders = (1..HOSTS).filter(|host| statuses[host - 1].sent_bytes > BLOCK_BYTES as u64).collect();
        Ok(forwarders.len() >= 2 && statuses.iter().all(|status| status.fetched_bytes > 0))
    })
    .await?;

    cluster.pause(forwarders[0])?;
    cluster.kill(forwarders[1]).await?;

    reads.retain(|(host, _)| !forwarders[..2].contains(host));
    for (_, read) in reads {
        assert_eq!(read.await??, Vec::from_iter(CONTEXT));
    }
    Ok(())
}
