//! A drain ends only once the disk tier has finished, and its undo costs nothing.

use std::time::Duration;

use super::*;

#[tokio::test]
async fn a_drain_that_is_undone_halfway_loses_no_fragment() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster =
        start(ClusterOptions { node_args, disk_bytes_per_s: Some(8 << 20), ..with_disks(3) }).await?;
    append(&cluster, 0, "agent", 0..10).await?;
    cluster.clients[1].set_draining("host-0", true).await?;
    eventually("it has begun", async || Ok(fragments(&cluster, 1..3).await? != [0, 0])).await?;

    cluster.clients[1].set_draining("host-0", false).await?;

    eventually("it has all again", async || Ok(fragments(&cluster, 0..3).await? == [10, 0, 0])).await
}

#[tokio::test]
async fn a_drain_waits_for_what_has_yet_to_be_written() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster =
        start(ClusterOptions { node_args, disk_bytes_per_s: Some(MIB as u64 / 3), ..with_disks(3) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..1, MIB)).await?;

    cluster.command(1, &["drain", "host-0"]).await?;

    assert_eq!(disk(&cluster, 0).await?.queued_bytes, 0);
    Ok(())
}

#[tokio::test]
async fn a_drain_waits_for_drives_that_are_being_opened() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster =
        start(ClusterOptions { node_args, disk_bytes_per_s: Some(1 << 20), ..with_disks(3) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..1, 256 << 10)).await?;
    written(&cluster, 0).await?;
    cluster.kill(0).await?;
    cluster.restart(0, false).await?;

    cluster.command(1, &["drain", "host-0"]).await?;

    cluster.kill(0).await?;
    assert_eq!(fragments(&cluster, 1..3).await?.iter().sum::<u64>(), 1);
    Ok(())
}

#[tokio::test]
async fn a_drain_outlasts_a_stall_of_its_node_that_is_shorter_than_its_timeout() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    cluster.pause(3)?;

    let (report, resumed) = tokio::join!(cluster.command(0, &["drain", "host-3"]), async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        cluster.resume(3).await
    });

    resumed?;
    assert_eq!(report?["drained"], true);
    Ok(())
}

#[tokio::test]
async fn a_drain_erases_no_fragment_whose_read_is_only_late() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster =
        start(ClusterOptions { node_args, disk_bytes_per_s: Some(2 << 20), ..with_disks(3) }).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    cluster.clients[1].set_draining("host-0", true).await?;
    eventually("it reads", async || Ok(cluster.status(0).await?.disk_read_bytes > 0)).await?;

    cluster.pause(0)?;
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster.resume(0).await?;

    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);
    assert!(fragments(&cluster, 1..3).await?.iter().sum::<u64>() >= 3);
    Ok(())
}

#[tokio::test]
async fn a_drain_hands_over_a_spare_whose_fragments_are_lost() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster = start(ClusterOptions { node_args, ..with_disks(5) }).await?;
    append(&cluster, 3, "orphan", 0..2).await?;
    assert_eq!(read(&cluster, 0, "orphan").await?, [0, 1]);
    cluster.kill(3).await?;
    crate::holders::shards_leave(&cluster, 3).await?;

    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);

    cluster.kill(0).await?;
    assert_eq!(read(&cluster, 1, "orphan").await?, [0, 1]);
    Ok(())
}
