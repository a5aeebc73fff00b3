//! A quota costs no more than drives or a memory of that size would.

use tensorkeel_client::Retention;

use super::drains::is_stuck;
use super::*;

/// Each host's drives allow eight fragments of 1 MiB, and its memory one such block.
async fn with_a_quota(hosts: usize) -> Result<Fixture> {
    let (node_args, disk_bytes) = (vec!["--cache-stripe=1+0".into()], 8 * (u64::from(MEMORY_MIB) << 20));
    let cluster =
        Fixture::without_spares(ClusterOptions { node_args, disk_bytes, ..with_disks(hosts) }).await?;
    cluster.switch_migration(false).await?;
    set_quota(&cluster, hosts, 1100 << 10).await?;
    Ok(cluster)
}

async fn set_quota(cluster: &Fixture, hosts: usize, bytes: u64) -> Result<()> {
    // Through each, so that each has heard of it.
    for host in 0..hosts {
        cluster.caches[host].set_quota(Some(bytes)).await?;
    }
    Ok(())
}

/// Appends one block to each of the sessions that have these numbers for names.
async fn append_each(cluster: &Fixture, host: usize, numbers: Range<u32>) -> Result<()> {
    for number in numbers {
        append(cluster, host, &number.to_string(), number..number + 1).await?;
    }
    Ok(())
}

/// Gives another namespace so many sessions that the sweep is slow, and returns their number as a round ends.
async fn slow_down_the_sweep(cluster: &Fixture) -> Result<u64> {
    let (other, count) = (cluster.clients[0].cache("other")?, 200);
    for number in 0..=count {
        other.open(&number.to_string()).await?.append(blocks(number..number + 1, 64)).await?;
    }
    written(cluster, 0).await?;
    other.free("0").await?;
    eventually("it is swept", async || Ok(fragments(cluster, [0]).await? == [u64::from(count)])).await?;
    Ok(count.into())
}

#[tokio::test]
async fn a_drain_evicts_nothing_under_a_quota_and_ends_once_that_is_raised() -> Result<()> {
    let cluster = with_a_quota(2).await?;
    append_each(&cluster, 0, 0..4).await?;
    append_each(&cluster, 1, 4..10).await?;

    is_stuck(&cluster, "quota").await?;

    eventually("what fits is handed over", async || Ok(fragments(&cluster, 0..2).await? == [2, 8])).await?;
    set_quota(&cluster, 2, 2 << 20).await?;
    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);
    for number in 0..10 {
        assert_eq!(read(&cluster, 1, &number.to_string()).await?, [number]);
    }
    Ok(())
}

#[tokio::test]
async fn a_drain_evicts_under_a_quota_if_the_operator_accepts_that() -> Result<()> {
    let cluster = with_a_quota(2).await?;
    append_each(&cluster, 0, 0..4).await?;
    append_each(&cluster, 1, 4..10).await?;

    assert_eq!(cluster.command(1, &["drain", "host-0", "--evict"]).await?["drained"], true);

    eventually("the quota holds", async || Ok(fragments(&cluster, 0..2).await? == [0, 8])).await
}

#[tokio::test]
async fn what_was_freed_does_not_fill_a_quota() -> Result<()> {
    let cluster = with_a_quota(1).await?;
    let others = slow_down_the_sweep(&cluster).await?;
    append(&cluster, 0, "idle", 20..21).await?;

    for number in 0..9 {
        append_each(&cluster, 0, number..number + 1).await?;
        cluster.caches[0].free(&number.to_string()).await?;
    }

    eventually("the quota holds", async || Ok(fragments(&cluster, [0]).await?[0] <= others + 8)).await?;
    assert_eq!(read(&cluster, 0, "idle").await?, [20]);
    Ok(())
}

#[tokio::test]
async fn a_quota_spares_what_is_appended_to_a_session_that_was_pinned_before() -> Result<()> {
    let cluster = with_a_quota(1).await?;
    let others = slow_down_the_sweep(&cluster).await?;
    let pinned = cluster.caches[0].open("pinned").await?;
    cluster.caches[0].retain("pinned", Retention::Pinned).await?;
    pinned.append(blocks(20..21, 4096)).await?;

    append_each(&cluster, 0, 0..9).await?;

    eventually("the quota holds", async || Ok(fragments(&cluster, [0]).await?[0] <= others + 9)).await?;
    cluster.stop().await?;
    cluster.start_again().await?;
    assert_eq!(read(&cluster, 0, "pinned").await?, [20]);
    Ok(())
}

#[tokio::test]
async fn a_move_to_a_host_at_its_quota_evicts_nothing_that_the_drives_have_evicted() -> Result<()> {
    let options = ClusterOptions { memory_bytes: 64 << 20, disk_bytes: 64 << 20, ..with_disks(2) };
    let cluster = Fixture::without_spares(options).await?;
    set_quota(&cluster, 2, 12 << 20).await?;
    append(&cluster, 0, "agent", 0..8).await?;
    append(&cluster, 1, "busy", 10..13).await?;
    append(&cluster, 1, "guest", 20..28).await?;
    let is_within = async || Ok(fragments(&cluster, 0..2).await?.iter().all(|count| *count <= 12));
    eventually("the drives have evicted", is_within).await?;

    let moved = cluster.caches[1].move_to("guest", "host-0").await;

    assert!(matches!(moved, Err(Error::Full(_))), "{moved:?}");
    assert_eq!(read(&cluster, 0, "agent").await?, Vec::from_iter(0..8));
    Ok(())
}

#[tokio::test]
async fn a_repair_evicts_nothing_at_a_quota_while_another_host_is_within_it() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+1".into(), "--repair-after=6s".into()];
    let disk_bytes = 8 * (u64::from(MEMORY_MIB) << 20);
    let cluster = Fixture::without_spares(ClusterOptions { node_args, disk_bytes, ..with_disks(5) }).await?;
    set_quota(&cluster, 5, 1100 << 10).await?;
    let [first, second, third, fourth, last] = ring();
    append_each(&cluster, third, 0..8).await?;
    append_each(&cluster, first, 8..9).await?;

    cluster.kill(second).await?;

    eventually("it is made again on the host that had none", async || {
        Ok(fragments(&cluster, [first, third, fourth, last]).await? == [1, 8, 8, 1])
    })
    .await
}
