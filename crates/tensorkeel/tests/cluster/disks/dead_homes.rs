//! What a killed home had yet to do for the drives is done by others. Small chunks linger in its queue for a second.

use super::*;

async fn stop_and_start(cluster: &Fixture) -> Result<()> {
    cluster.stop().await?;
    cluster.start_again().await?;
    Ok(cluster.wait_ready().await?)
}

/// Host 0 is killed just after its append, which host 1 has in memory.
async fn is_written_all_the_same(is_moved_first: bool, home: usize) -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..1, 4096)).await?;
    match is_moved_first {
        true => cluster.caches[0].move_to("agent", "host-1").await?,
        false => _ = read(&cluster, 1, "agent").await?,
    }
    cluster.kill(0).await?;
    cluster.restart(0, false).await?;
    cluster.wait_ready().await?;
    let cache = cluster.connect(home).await?.cache(crate::fixture::NAMESPACE)?;
    eventually("it is opened", async || Ok(cache.open("agent").await.is_ok())).await?;

    let is_written = async || Ok(fragments(&cluster, 0..4).await?.iter().sum::<u64>() >= 3);
    eventually("it is written", is_written).await
}

#[tokio::test]
async fn a_home_writes_what_a_former_one_had_queued_when_it_was_killed() -> Result<()> {
    is_written_all_the_same(true, 1).await
}

#[tokio::test]
async fn so_does_one_that_opens_the_session_after_the_kill() -> Result<()> {
    is_written_all_the_same(false, 2).await
}

#[tokio::test]
async fn so_does_the_next_life_of_the_killed_home() -> Result<()> {
    is_written_all_the_same(false, 0).await
}

#[tokio::test]
async fn a_fork_whose_home_is_killed_at_once_outlasts_its_parent_without_being_opened() -> Result<()> {
    let cluster =
        start(ClusterOptions { node_args: vec!["--cache-stripe=1+0".into()], ..with_disks(4) }).await?;
    cluster.caches[0].open("parent").await?.append(blocks(0..3, 4096)).await?;
    cluster.caches[1].fork("parent", "child", None).await?;

    cluster.kill(1).await?;
    cluster.restart(1, false).await?;
    cluster.wait_ready().await?;

    // The parent's second chunk shows when the holder has acted on its free.
    cluster.caches[0].open("parent").await?.append(blocks(3..6, 4096)).await?;
    eventually("both are written", async || Ok(fragments(&cluster, [0]).await? == [2])).await?;
    eventually("the parent is freed", async || Ok(cluster.caches[0].free("parent").await.is_ok())).await?;
    eventually("the rest is gone", async || Ok(fragments(&cluster, [0]).await? == [1])).await?;
    stop_and_start(&cluster).await?;
    let cache = cluster.connect(2).await?.cache(crate::fixture::NAMESPACE)?;
    eventually("it is read", async || Ok(cache.read("child").await.is_ok_and(|it| numbers(&it) == [0, 1, 2])))
        .await
}

#[tokio::test]
async fn the_keys_of_a_put_whose_host_is_killed_at_once_are_found_alone() -> Result<()> {
    let cluster = start(ClusterOptions { memory_bytes: 64 << 20, ..with_disks(4) }).await?;
    // By then the hosts have said all that they say after a start.
    cluster.caches[0].put(blocks(1000..1016, 70_000)).await?;
    each_is_found_alone(&cluster.caches[2], 1000..1016).await?;
    for first in (0..96).step_by(16) {
        cluster.caches[0].put(blocks(first..first + 16, 70_000)).await?;
    }
    written(&cluster, 0).await?;

    cluster.kill(0).await?;
    cluster.restart(0, false).await?;

    cluster.wait_ready().await?;
    for key in keys(0..96) {
        let is_found = async || {
            Ok(cluster.caches[2].prefix_len(std::slice::from_ref(&key)).await.is_ok_and(|it| it == 1))
        };
        eventually("it is found alone", is_found).await?;
    }
    Ok(())
}

#[tokio::test]
async fn what_a_draining_home_had_queued_is_written_although_it_stays_dead() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    let name = cluster.name_owned_by(1, "agent").await?;
    cluster.caches[0].open(&name).await?.append(blocks(0..1, 4096)).await?;
    cluster.caches[0].move_to(&name, "host-1").await?;
    cluster.clients[1].set_draining("host-0", true).await?;

    cluster.kill(0).await?;

    let is_written = async || Ok(fragments(&cluster, 1..4).await?.iter().sum::<u64>() >= 3);
    eventually("it is written", is_written).await
}

#[tokio::test]
async fn the_keys_of_a_put_are_found_alone_if_its_host_owned_no_shard_and_is_killed_at_once() -> Result<()> {
    for (has_drives, restarts) in [(true, false), (false, false), (false, true)] {
        let options = if has_drives { with_disks(4) } else { options(4) };
        let cluster = start(ClusterOptions { memory_bytes: 64 << 20, ..options }).await?;
        cluster.clients[1].switch_policy("shards", false).await?;
        cluster.kill(0).await?;
        cluster.restart(0, false).await?;
        cluster.wait_ready().await?;
        // By then the hosts have said all that they say after a start.
        cluster.caches[1].put(blocks(1000..1016, 70_000)).await?;
        each_is_found_alone(&cluster.caches[2], 1000..1016).await?;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let writer = cluster.connect(0).await?.cache(crate::fixture::NAMESPACE)?;
        for first in (0..96).step_by(16) {
            writer.put(blocks(first..first + 16, 70_000)).await?;
            let is_copied =
                async || Ok(cluster.caches[1].resolve(&keys(first..first + 16)).await?.len() == 16);
            eventually("it is copied", is_copied).await?;
        }

        cluster.kill(0).await?;
        if restarts {
            cluster.restart(0, false).await?;
        }

        for key in keys(0..96) {
            let is_found = async || {
                Ok(cluster.caches[2].prefix_len(std::slice::from_ref(&key)).await.is_ok_and(|it| it == 1))
            };
            eventually("it is found alone", is_found).await?;
        }
    }
    Ok(())
}
