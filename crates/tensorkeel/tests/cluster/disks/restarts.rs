//! A rolling restart misses nothing, not even what was written during it.

use super::*;
use crate::runbook::clocks::get;

#[tokio::test]
async fn what_is_written_while_a_host_is_away_outlasts_the_next_without_a_repair() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    cluster.terminate(1).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    push_out(&cluster, 0).await?;

    cluster.terminate(2).await?;

    assert_eq!(read(&cluster, 0, "agent").await?, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn a_host_that_was_away_keeps_its_fragments_for_the_forks_of_a_freed_parent() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    append(&cluster, 2, "parent", 0..3).await?;
    cluster.terminate(0).await?;
    cluster.caches[2].fork("parent", "child", Some(2)).await?;
    cluster.caches[2].free("parent").await?;
    let has_given_up = async || Ok(cluster.clients[2].remains("host-2").await?.unwritten_chunks == 0);
    eventually("the forker has given up on it", has_given_up).await?;

    cluster.restart(0, false).await?;
    cluster.wait_ready().await?;

    let has_settled = async || Ok(fragments(&cluster, [0]).await? == [2]);
    eventually("it has the fork's two", has_settled).await?;
    assert!(cluster.status(0).await?.disk_written_bytes < MIB as u64 / 3, "they were erased and made again");
    Ok(())
}

#[tokio::test]
async fn one_of_two_hosts_stops_only_once_the_other_has_what_was_written_without_it() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes_per_s: Some(2 << 20), ..with_disks(2) }).await?;
    cluster.terminate(1).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    cluster.restart(1, false).await?;

    cluster.terminate(0).await?;

    assert_eq!(fragments(&cluster, [1]).await?, [3]);
    Ok(())
}

#[tokio::test]
async fn one_of_two_hosts_also_waits_for_another_that_has_been_away_for_long() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes_per_s: Some(1 << 20), ..with_disks(2) }).await?;
    cluster.terminate(1).await?;
    append(&cluster, 0, "agent", 0..2).await?;
    // Long enough to count as silent.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    cluster.restart(1, false).await?;

    cluster.terminate(0).await?;

    assert_eq!(fragments(&cluster, [1]).await?, [2]);
    Ok(())
}

#[tokio::test]
async fn one_of_two_hosts_also_copies_what_it_is_still_writing_when_it_is_stopped() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes_per_s: Some(1 << 20), ..with_disks(2) }).await?;
    cluster.terminate(1).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..2, 1 << 20)).await?;
    cluster.restart(1, false).await?;

    cluster.terminate(0).await?;

    assert_eq!(fragments(&cluster, [1]).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn one_of_two_hosts_still_waits_for_the_other_s_copies_after_its_own_restart() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes_per_s: Some(2 << 20), ..with_disks(2) }).await?;
    cluster.terminate(1).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    cluster.stop().await?;
    cluster.start_again().await?;
    cluster.wait_ready().await?;

    cluster.terminate(0).await?;

    assert_eq!(fragments(&cluster, [1]).await?, [3]);
    Ok(())
}

#[tokio::test]
async fn one_of_two_hosts_also_waits_for_the_other_s_copies_if_it_is_stopped_while_it_opens_its_drives()
-> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes_per_s: Some(2 << 20), ..with_disks(2) }).await?;
    cluster.terminate(1).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    cluster.stop().await?;
    cluster.start_again().await?;

    cluster.terminate(0).await?;

    assert_eq!(fragments(&cluster, [1]).await?, [3]);
    Ok(())
}

/// Host 1 was paused while host 0 wrote one chunk. Three more have been written since it went on.
async fn after_a_failed_write() -> Result<Fixture> {
    let cluster = start(with_disks(2)).await?;
    // A small chunk waits for its batch to fill.
    cluster.caches[0].open("earlier").await?.append(blocks(10..11, 64)).await?;
    cluster.pause(1)?;
    written(&cluster, 0).await?;
    cluster.resume(1).await?;
    cluster.wait_ready().await?;
    append(&cluster, 0, "agent", 0..3).await?;
    Ok(cluster)
}

#[tokio::test]
async fn a_host_that_was_silent_for_a_write_gets_what_has_been_written_without_it() -> Result<()> {
    let cluster = after_a_failed_write().await?;

    eventually("it has a copy of each", async || Ok(fragments(&cluster, [1]).await? == [4])).await
}

#[tokio::test]
async fn one_of_two_hosts_also_waits_for_another_that_has_just_been_silent() -> Result<()> {
    let cluster = after_a_failed_write().await?;

    cluster.terminate(0).await?;

    assert_eq!(fragments(&cluster, [1]).await?, [4]);
    Ok(())
}

#[tokio::test]
async fn a_local_cluster_is_ready_only_once_its_drives_are_open() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes_per_s: Some(2 << 20), ..with_disks(1) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..1, 256 << 10)).await?;
    written(&cluster, 0).await?;
    cluster.kill(0).await?;
    cluster.restart(0, false).await?;

    cluster.wait_ready().await?;

    assert!(!cluster.clients[0].remains("host-0").await?.is_opening_drives);
    Ok(())
}

#[tokio::test]
async fn a_host_answers_that_it_is_ready_only_once_it_has_found_its_fragments() -> Result<()> {
    let options = ClusterOptions { http: Some("127.0.0.1:0".into()), ..with_disks(1) };
    let cluster = start(ClusterOptions { disk_bytes_per_s: Some(2 << 20), ..options }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..1, 256 << 10)).await?;
    written(&cluster, 0).await?;
    cluster.kill(0).await?;
    cluster.restart(0, false).await?;

    eventually("it is ready", async || Ok(get(&cluster, 0, "/readyz").await?.0 == 200)).await?;

    assert!(!cluster.clients[0].remains("host-0").await?.is_opening_drives);
    Ok(())
}
