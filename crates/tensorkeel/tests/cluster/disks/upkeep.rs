//! What stays on the drives and what leaves them.

use std::time::Duration;

use tensorkeel_client::Retention;

use super::*;
use crate::fixture::NAMESPACE;

#[tokio::test]
async fn a_full_disk_evicts_the_idlest_session_from_its_tail_and_spares_a_pinned_one() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes: 10 << 20, ..with_disks(1) }).await?;
    append(&cluster, 0, "pinned", 0..2).await?;
    cluster.caches[0].retain("pinned", Retention::Pinned).await?;
    append(&cluster, 0, "idle", 2..6).await?;
    // Two rounds of the sweep, so that it has seen the pin.
    for number in 20..22 {
        append(&cluster, 0, "marker", number..number + 1).await?;
        cluster.caches[0].free("marker").await?;
        eventually("it is swept", async || Ok(fragments(&cluster, [0]).await? == [6])).await?;
    }

    append(&cluster, 0, "new", 6..11).await?;

    cluster.caches[0].retain("pinned", Retention::Evictable).await?;
    push_out(&cluster, 0).await?;
    assert_eq!(read(&cluster, 0, "pinned").await?, [0, 1]);
    assert_eq!(read(&cluster, 0, "new").await?, Vec::from_iter(6..11));
    assert_eq!(read(&cluster, 0, "idle").await?, [2, 3]);
    Ok(())
}

#[tokio::test]
async fn quotas_lifetimes_and_drops_cover_the_drives() -> Result<()> {
    let cluster =
        start(ClusterOptions { disk_bytes: 2 * (u64::from(MEMORY_MIB) << 20), ..with_disks(1) }).await?;
    let left = async |count| {
        eventually("so many are left", async || Ok(fragments(&cluster, [0]).await? == [count])).await
    };
    for (name, first) in [("old", 0), ("brief", 2), ("new", 4)] {
        append(&cluster, 0, name, first..first + 2).await?;
    }

    cluster.command(0, &["namespaces", "quota", NAMESPACE, "2200KiB"]).await?;
    left(4).await?;
    assert_eq!([read(&cluster, 0, "old").await?, read(&cluster, 0, "brief").await?], [vec![], vec![2, 3]]);
    cluster.caches[0].retain("brief", Retention::WhileUsed(Duration::from_millis(100))).await?;
    left(2).await?;
    cluster.caches[0].drop_all().await?;
    left(0).await
}

#[tokio::test]
async fn a_drain_hands_over_fragments_and_reads_no_session_back() -> Result<()> {
    let cluster =
        start(ClusterOptions { node_args: vec!["--cache-stripe=2+0".into()], ..with_disks(4) }).await?;
    append(&cluster, 0, "agent", 0..4).await?;
    push_out(&cluster, 0).await?;

    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);

    assert_eq!(fragments(&cluster, [0]).await?, [0]);
    cluster.kill(0).await?;
    for host in 1..4 {
        assert_eq!(disk(&cluster, host).await?.restored_bytes, 0);
    }
    assert_eq!(read(&cluster, 1, "agent").await?, [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_dead_host_s_session_is_forgotten_only_if_it_is_not_on_disk() -> Result<()> {
    let node_args = vec!["--forget-lost-after=500ms".into()];
    let cluster =
        start(ClusterOptions { node_args, write_budget_bytes_per_s: Some(200_000), ..with_disks(3) }).await?;
    append(&cluster, 0, "on disk", 0..2).await?;
    append(&cluster, 0, "over budget", 2..4).await?;

    cluster.kill(0).await?;
    cluster.restart(0, true).await?;

    eventually("one is forgotten", async || Ok(cluster.caches[2].sessions().await?.len() < 2)).await?;
    assert_eq!(read(&cluster, 2, "on disk").await?, [0, 1]);
    Ok(())
}
