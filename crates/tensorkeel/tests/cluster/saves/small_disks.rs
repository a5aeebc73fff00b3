//! Hosts that each have room for one placement group, and not for two.

use std::process::Command;

use super::*;

const SMALL_DISK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/saves/small-disk.sh");
const READ_ONLY_DISK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/saves/read-only-disk.sh");

/// `None` where a process cannot have mounts of its own.
async fn start() -> Result<Option<LocalCluster>> {
    let mount = ["--map-root-user", "--mount", "mount", "-t", "tmpfs", "small", "/tmp"];
    if !Command::new("unshare").args(mount).status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: it needs user namespaces");
        return Ok(None);
    }
    // The rate has repairs overlap.
    let mut options = options(2, &["--repair-after=5s", "--link-rate=8MB"]);
    options.node_env.push(("TEST_BINARY".into(), BINARY.into()));
    Ok(Some(LocalCluster::start(options).await?))
}

async fn add_small_hosts(cluster: &LocalCluster, count: usize) -> Result<()> {
    cluster.set_binary(Path::new(SMALL_DISK));
    for _ in 0..count {
        cluster.add_host().await?;
    }
    Ok(cluster.wait_ready().await?)
}

/// Each placement group takes 2 MiB, in 512 pages.
fn placement_groups(count: usize) -> Files {
    Files((0..512 * count).map(|shard| (shard.to_string(), format!("{shard:4000}").into())).collect())
}

async fn is_off_host_1(cluster: &LocalCluster, version: &str) -> Result<bool> {
    let key = tensorkeel_core::NodeKey::of(&tensorkeel_core::Name::new(&cluster.name(1))?);
    Ok(!cluster.connect(0).await?.locate(MODEL, version).await?.holders().contains(&key))
}

#[tokio::test(flavor = "multi_thread")]
async fn repairs_that_run_together_do_not_fill_every_disk_with_parts() -> Result<()> {
    let Some(cluster) = start().await? else { return Ok(()) };
    let client = cluster.connect(0).await?;
    placement_groups(4).publish(&client.with_timeout(TIMEOUT), "1").await?;
    add_small_hosts(&cluster, 4).await?;

    cluster.kill(1).await?;

    until("it has two copies again", async || is_off_host_1(&cluster, "1").await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn repairs_that_fit_nowhere_leave_the_room_to_one_that_does() -> Result<()> {
    let Some(cluster) = start().await? else { return Ok(()) };
    let client = cluster.connect(0).await?.with_timeout(TIMEOUT);
    // They share their shards, of which all but the last would fit.
    let large = Files((0..4).map(|shard| (shard.to_string(), vec![shard; 990_000].into())).collect());
    for version in 0..4 {
        large.publish(&client, &version.to_string()).await?;
    }
    add_small_hosts(&cluster, 1).await?;
    client.set_draining(&cluster.name(1), true).await?;
    until("one is refused", async || Ok(cluster.log(0)?.contains("its disk is full"))).await?;

    Files::new([1]).publish(&client, "small").await?;

    assert!(is_off_host_1(&cluster, "small").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publish_is_spread_over_hosts_of_which_none_has_room_for_all() -> Result<()> {
    let Some(cluster) = start().await? else { return Ok(()) };
    add_small_hosts(&cluster, 3).await?;
    cluster.kill(1).await?;

    placement_groups(3).publish(&cluster.connect(0).await?.with_timeout(TIMEOUT), "1").await?;

    assert!(is_off_host_1(&cluster, "1").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_starts_on_a_read_only_disk_and_serves_the_last_copy() -> Result<()> {
    let Some(cluster) = start().await? else { return Ok(()) };
    let files = Files::new([1]);
    files.publish(&cluster.connect(0).await?, "1").await?;
    let client = cluster.connect(cluster.add_host().await?).await?.with_timeout(TIMEOUT);
    cluster.kill(0).await?;
    cluster.kill(1).await?;

    cluster.set_binary(Path::new(READ_ONLY_DISK));
    cluster.restart(0, tensorkeel_cluster::Disk::Same).await?;

    let (name, bytes) = &files.0[0];
    assert!(*client.weights(MODEL, "1").await?.shard(name).await? == bytes[..]);
    Ok(())
}
