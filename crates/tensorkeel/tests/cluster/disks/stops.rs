//! What is appended while a node stops, and what is read while a cluster starts.

use std::time::Duration;

use futures::future::try_join_all;
use tensorkeel_client::{Blocks, Session};
use tensorkeel_cluster::Members;

use super::*;
use crate::fixture::NAMESPACE;

/// Host 0 writes to its own drive alone. It has a session that the others cannot take while the views are held.
async fn with_full_neighbours(disk_bytes_per_s: u64) -> Result<(Fixture, Session, Vec<Blocks>)> {
    let cluster = start(ClusterOptions {
        memory_bytes: 32 << 20,
        // No drive takes the ballast, which would keep it busy.
        disk_bytes: 16 << 20,
        disk_bytes_per_s: Some(disk_bytes_per_s),
        node_args: vec!["--cache-stripe=1+0".into()],
        ..options(3)
    })
    .await?;
    let mut views = Vec::new();
    for host in 1..cluster.hosts() {
        let ballast = cluster.caches[host].open(&format!("ballast-{host}")).await?;
        ballast.append(blocks(0..1, 32 * MIB)).await?;
        written(&cluster, host).await?;
        views.push(ballast.resolve().await?);
    }
    let session = cluster.caches[0].open("agent").await?;
    session.append(blocks(0..1, 4096)).await?;
    written(&cluster, 0).await?;
    Ok((cluster, session, views))
}

/// Nothing waits at the signal. The append then keeps the drive busy for 7 s, and a new host ends the handover at once.
#[tokio::test]
async fn what_is_acknowledged_after_the_signal_to_stop_is_written_too() -> Result<()> {
    let (cluster, session, _views) = with_full_neighbours(1 << 20).await?;
    let late = blocks(1..8, MIB);

    let append = async {
        let is_draining = async || Ok(cluster.clients[0].remains("host-0").await?.draining);
        eventually("it drains", is_draining).await?;
        session.append(late).await?;
        anyhow::Ok(cluster.add_host().await?)
    };
    let (stopped, appended) = tokio::join!(cluster.terminate(0), append);
    appended.and(Ok(stopped?))?;
    cluster.restart(0, false).await?;

    // No reader waits for so slow a drive, so this counts what is on it.
    eventually("it has all three chunks", async || Ok(disk(&cluster, 0).await?.fragments == 3)).await
}

/// The handover makes no progress, so the node gives it up while its engine and the session's shard go on.
/// The drive is slow enough that a write is always under way.
#[tokio::test]
async fn a_node_that_closes_its_files_acknowledges_no_block_that_it_does_not_write() -> Result<()> {
    let (cluster, session, _views) = with_full_neighbours(256 << 10).await?;

    let append = async {
        let mut len = 1;
        while session.append(blocks(len..len + 1, 64)).await.is_ok() {
            len += 1;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        len
    };
    let (stopped, acknowledged) = tokio::join!(cluster.terminate(0), append);
    stopped?;
    cluster.restart(0, false).await?;

    assert!(acknowledged > 1);
    let has_all = async || Ok(disk(&cluster, 0).await?.fragments >= acknowledged.into());
    eventually("each append has its fragment", has_all).await
}

#[tokio::test]
async fn a_read_waits_for_the_holders_that_start_later_after_a_stop_of_the_whole_cluster() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    let name = cluster.name_owned_by(0, "agent").await?;
    append(&cluster, 0, &name, 0..3).await?;
    cluster.stop().await?;
    cluster.metadata().restart(Members::All, false).await?;
    try_join_all([0, 1].map(|host| cluster.restart(host, false))).await?;
    let cache = cluster.connect(0).await?.cache(NAMESPACE)?;
    eventually("its shard is back", async || Ok(cache.home(&name).await.is_ok())).await?;

    let session = cache.open(&name).await?;
    let (view, started) = tokio::join!(session.resolve(), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.restart(2, false).await
    });

    started?;
    assert_eq!(numbers(&view?), [0, 1, 2]);
    Ok(())
}
