//! Fragments find their way to the hosts that should have them.

use futures::future::try_join_all;

use super::*;

fn with_quick_repair(hosts: usize) -> ClusterOptions {
    ClusterOptions { node_args: vec!["--repair-after=6s".into()], ..with_disks(hosts) }
}

async fn come_to(
    cluster: &Fixture,
    hosts: impl IntoIterator<Item = usize> + Clone,
    counts: &[u64],
) -> Result<()> {
    let what = format!("the hosts have {counts:?} fragments");
    eventually(&what, async || Ok(fragments(cluster, hosts.clone()).await? == counts)).await
}

/// The fragments on a host that has joined later.
async fn fragments_on(cluster: &Fixture, host: usize) -> Result<u64> {
    Ok(cluster.connect(host).await?.status().await?.disk.fragments)
}

#[tokio::test]
async fn what_a_growth_has_put_out_of_reach_is_read_and_is_moved_back_within_it() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    for host in 0..4 {
        append(&cluster, host, &format!("agent-{host}"), host as u32..host as u32 + 1).await?;
        push_out(&cluster, host).await?;
    }

    let added = try_join_all((0..24).map(|_| cluster.add_host())).await?;

    for host in 0..4 {
        assert_eq!(read(&cluster, 0, &format!("agent-{host}")).await?, [host]);
    }
    eventually(
        "the newcomers have their share of eight fragments a chunk, and none is kept twice",
        async || {
            let new: u64 =
                try_join_all(added.iter().map(|host| fragments_on(&cluster, *host))).await?.iter().sum();
            Ok(new >= 16 && new + fragments(&cluster, 0..4).await?.iter().sum::<u64>() == 4 * 8)
        },
    )
    .await
}

#[tokio::test]
async fn a_host_gets_its_fragments_back_when_its_drain_is_undone() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    cluster.caches[0].fork("agent", "child", Some(2)).await?;
    push_out(&cluster, 0).await?;
    assert_eq!(cluster.command(0, &["drain", "host-1"]).await?["drained"], true);

    cluster.clients[0].set_draining("host-1", false).await?;

    come_to(&cluster, 0..4, &[3; 4]).await?;
    cluster.caches[0].free("agent").await?;
    come_to(&cluster, 0..4, &[2; 4]).await?;
    cluster.terminate(2).await?;
    assert_eq!(read(&cluster, 3, "child").await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn a_holder_that_starts_makes_again_what_was_lost_while_it_was_away() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    cluster.stop().await?;
    std::fs::remove_dir_all(cluster.data_dir(1)?.join("cache"))?;
    cluster.metadata().restart(tensorkeel_cluster::Members::All, false).await?;

    // Host 0 has the first fragments, so the repair is its to make. It never sees another member change.
    try_join_all([1, 2, 3].map(|host| cluster.restart(host, false))).await?;
    cluster.restart(0, false).await?;

    come_to(&cluster, 0..4, &[3; 4]).await
}

#[tokio::test]
async fn the_fragments_of_a_dead_host_that_owned_no_shard_are_made_again() -> Result<()> {
    let cluster = start(with_quick_repair(4)).await?;
    cluster.clients[0].switch_policy("shards", false).await?;
    let late = cluster.add_host().await?;
    for host in 0..4 {
        append(&cluster, host, &format!("agent-{host}"), host as u32..host as u32 + 1).await?;
    }
    // The writers may have begun before they heard of it.
    eventually("it has fragments", async || Ok(fragments_on(&cluster, late).await? > 0)).await?;

    cluster.kill(late).await?;

    come_to(&cluster, 0..4, &[4; 4]).await
}

#[tokio::test]
async fn the_fragments_of_a_dead_host_far_along_the_ring_are_made_again() -> Result<()> {
    let [_, a, b, c, far, last] = ring();
    let (dir, binary) =
        (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?, env!("CARGO_BIN_EXE_tensorkeel"));
    let wrapper = dir.path().join("tensorkeel");
    // The three hosts after the writer have no drives.
    let script = format!(
        "#!/bin/bash\n[[ $3 = host-[{a}{b}{c}] ]] && set -- \"${{@/#--cache-disk=*/--cache-disk=0}}\"\nexec '{binary}' \"$@\"\n"
    );
    // A file that this process had written could still be open in a child of another test, and so not be run.
    let write = ["-c", r#"printf %s "$1" >"$0" && chmod +x "$0""#];
    assert!(std::process::Command::new("sh").args(write).arg(&wrapper).arg(script).status()?.success());
    let node_args = vec!["--repair-after=6s".into(), "--cache-stripe=1+1".into()];
    let cluster = start(ClusterOptions { node_args, binary: Some(wrapper), ..with_disks(6) }).await?;
    append(&cluster, 0, "agent", 0..3).await?;

    cluster.kill(far).await?;

    come_to(&cluster, [0, a, b, c, last], &[3, 0, 0, 0, 3]).await
}

#[tokio::test]
async fn what_was_written_before_a_second_rack_joined_comes_to_outlast_the_first() -> Result<()> {
    let racks = ["a", "a", "a", "b"].map(String::from).into();
    let cluster = start(ClusterOptions { racks, ..with_disks(3) }).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    push_out(&cluster, 0).await?;

    let late = cluster.add_host().await?;

    come_to(&cluster, 0..3, &[3, 0, 0]).await?;
    assert_eq!(fragments_on(&cluster, late).await?, 3);
    cluster.kill(0).await?;
    assert_eq!(read(&cluster, 1, "agent").await?, [0, 1, 2]);
    Ok(())
}

/// Three chunks that are only on disk, with a fragment on each of four hosts.
async fn striped_over_all() -> Result<Fixture> {
    let cluster =
        start(ClusterOptions { node_args: vec!["--repair-after=2s".into()], ..with_disks(4) }).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    push_out(&cluster, 0).await?;
    come_to(&cluster, 0..4, &[3; 4]).await?;
    Ok(cluster)
}

/// Waits until hosts 0 to 2 have been written halves of those chunks, and have nothing else.
async fn are_cut_for_three(cluster: &Fixture) -> Result<()> {
    for host in 0..3 {
        eventually("it has a half of each", async || {
            let disk = disk(cluster, host).await?;
            Ok(disk.fragments == 3 && disk.used_bytes >= 3 << 19 && disk.used_bytes < 2 << 20)
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn stripes_come_to_outlast_another_host_while_one_of_four_stays_drained() -> Result<()> {
    let cluster = striped_over_all().await?;

    assert_eq!(cluster.command(0, &["drain", "host-3"]).await?["drained"], true);

    are_cut_for_three(&cluster).await?;
    cluster.terminate(1).await?;
    assert_eq!(read(&cluster, 2, "agent").await?, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn stripes_are_cut_anew_while_one_of_four_hosts_stays_dead_and_again_when_it_is_back() -> Result<()> {
    let cluster = striped_over_all().await?;

    cluster.kill(3).await?;

    are_cut_for_three(&cluster).await?;
    cluster.restart(3, false).await?;
    cluster.wait_ready().await?;
    for host in 0..4 {
        eventually("it has a third of each, and nothing else", async || {
            let disk = disk(&cluster, host).await?;
            Ok(disk.fragments == 3 && disk.used_bytes < 3 << 19)
        })
        .await?;
    }
    assert_eq!(read(&cluster, 2, "agent").await?, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn stripes_are_cut_anew_when_one_of_four_hosts_is_back_without_drives() -> Result<()> {
    let cluster = striped_over_all().await?;

    cluster.terminate(3).await?;
    let cache = cluster.data_dir(3)?.join("cache");
    std::fs::remove_dir_all(&cache).and_then(|()| std::fs::write(&cache, "not a folder"))?;
    cluster.restart(3, false).await?;

    are_cut_for_three(&cluster).await
}

#[tokio::test]
async fn chunks_that_forks_share_keep_no_wide_fragments_once_they_are_cut_anew() -> Result<()> {
    // Its periodic round, which would remove them too, comes only after two minutes.
    let cluster = start(with_quick_repair(4)).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    for number in 0..12 {
        cluster.caches[0].fork("agent", &format!("child-{number}"), None).await?;
    }
    push_out(&cluster, 0).await?;
    come_to(&cluster, 0..4, &[3; 4]).await?;

    assert_eq!(cluster.command(0, &["drain", "host-3"]).await?["drained"], true);

    are_cut_for_three(&cluster).await?;
    cluster.caches[0].free("agent").await?;
    cluster.terminate(1).await?;
    assert_eq!(read(&cluster, 2, "child-0").await?, [0, 1, 2]);
    Ok(())
}
