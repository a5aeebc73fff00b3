//! Chunks that were meant for the drives, and are not on them.

use super::*;
use crate::fixture::NAMESPACE;

/// Each of the forks `0..count` has four small blocks, which its parent has yet to write.
async fn fork_unwritten(cluster: &Fixture, count: u32) -> Result<()> {
    for number in 0..count {
        let parent = format!("parent-{number}");
        cluster.caches[0].open(&parent).await?.append(blocks(4 * number..4 * number + 4, 1024)).await?;
        cluster.caches[0].fork(&parent, &format!("child-{number}"), None).await?;
    }
    Ok(())
}

/// Host 0 has the only copy of a session, and no room for the one that is moved there.
async fn a_move_spares_the_agent(cluster: &Fixture) -> Result<()> {
    append(cluster, 1, "guest", 20..28).await?;
    let moved = cluster.caches[1].move_to("guest", "host-0").await;
    assert!(matches!(moved, Err(Error::Full(_))), "{moved:?}");
    assert_eq!(read(cluster, 0, "agent").await?, Vec::from_iter(0..8));
    Ok(())
}

#[tokio::test]
async fn a_fork_whose_parent_is_freed_unwritten_is_written_before_it_is_evicted() -> Result<()> {
    let cluster = start(with_disks(2)).await?;
    fork_unwritten(&cluster, 1).await?;
    cluster.caches[0].free("parent-0").await?;

    push_out(&cluster, 0).await?;

    assert_eq!(read(&cluster, 1, "child-0").await?, [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_move_evicts_nothing_that_no_drive_could_take() -> Result<()> {
    let node_args = vec!["--cache-dirs=/dev/null/a".into()];
    let cluster = Fixture::without_spares(ClusterOptions { node_args, ..with_disks(2) }).await?;
    append(&cluster, 0, "agent", 0..8).await?;

    a_move_spares_the_agent(&cluster).await
}

#[tokio::test]
async fn a_move_evicts_nothing_that_the_drives_have_evicted() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions { disk_bytes: 10 << 20, ..with_disks(2) }).await?;
    append(&cluster, 0, "agent", 0..8).await?;
    append(&cluster, 1, "busy", 10..13).await?;

    a_move_spares_the_agent(&cluster).await
}

#[tokio::test]
async fn forks_that_are_made_just_before_a_stop_of_the_whole_cluster_outlast_their_parents() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    fork_unwritten(&cluster, 4).await?;
    for number in 0..2 {
        cluster.caches[0].free(&format!("parent-{number}")).await?;
    }

    cluster.stop().await?;
    cluster.start_again().await?;
    let cache = cluster.connect(0).await?.cache(NAMESPACE)?;
    cache.open("marker").await?.append(blocks(20..21, MIB)).await?;
    written(&cluster, 0).await?;
    let before = fragments(&cluster, 0..4).await?;
    for name in ["parent-2", "parent-3", "marker"] {
        cache.free(name).await?;
    }
    eventually("each host has swept", async || {
        Ok(fragments(&cluster, 0..4).await?.iter().zip(&before).all(|(now, before)| now < before))
    })
    .await?;

    for number in 0..4 {
        let found = read(&cluster, 1, &format!("child-{number}")).await?;
        assert_eq!(found, Vec::from_iter(4 * number..4 * number + 4));
    }
    Ok(())
}

#[tokio::test]
async fn blocks_that_are_stored_again_after_a_miss_are_written() -> Result<()> {
    let cluster =
        start(ClusterOptions { node_args: vec!["--cache-stripe=1+0".into()], ..with_disks(3) }).await?;
    append(&cluster, 0, "agent", 0..1).await?;
    cluster.kill(0).await?;
    cluster.restart(0, true).await?;
    cluster.wait_ready().await?;
    let session = cluster.caches[1].open("agent").await?;
    assert_eq!(session.resolve().await?.missed(), 1);

    session.replace_from(0, blocks(0..1, MIB)).await?;

    cluster.stop().await?;
    cluster.start_again().await?;
    assert_eq!(read(&cluster, 2, "agent").await?, [0]);
    Ok(())
}
