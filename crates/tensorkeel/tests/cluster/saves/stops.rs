//! SIGTERM never takes a saved version away and reports success.

use futures::future::try_join_all;
use tensorkeel_catalog::{Catalog, DEFAULT_PREFIX, Marked};
use tensorkeel_cluster::{Disk, Members};
use tensorkeel_core::Name;

use super::*;

const HANDOVER: &str = "handing over the last live copy";

/// No repair begins within a test, so every further copy is made by a node that stops.
async fn start(
    hosts: usize,
    disk_bytes: u64,
    more_args: &[&str],
) -> Result<(LocalCluster, Files, Vec<usize>)> {
    let options = options(hosts, &[&["--repair-after=1h"], more_args].concat());
    let (cluster, files) =
        (LocalCluster::start(ClusterOptions { disk_bytes, ..options }).await?, Files::new(0..6));
    files.publish(&cluster.connect(0).await?, "1").await?;
    let holders = files.on_disks(&cluster);
    Ok((cluster, files, holders))
}

/// Loads the version on a host that has not `left`.
async fn load(cluster: &LocalCluster, files: &Files, left: &[usize]) -> Result<()> {
    let (copies, stays) = (files.on_disks(cluster), |host: &usize| !left.contains(host));
    assert!(copies.iter().any(stays), "only {copies:?} have it");
    let host = (0..cluster.hosts()).filter(stays).min_by_key(|host| copies.contains(host)).unwrap();
    let loaded = cluster.connect(host).await?.with_timeout(TIMEOUT).weights(MODEL, "1").await?;
    for (name, bytes) in &files.0 {
        assert!(*loaded.shard(name).await? == *bytes);
    }
    Ok(())
}

/// Nobody looks the version up there. Only in a new process do settled shards show that the repairer has read their record.
async fn have_the_record_read(cluster: &LocalCluster, host: usize) -> Result<()> {
    cluster.restart(host, Disk::Same).await?;
    let holder = cluster.connect(host).await?;
    until("it has read the record", async || {
        let status = holder.status().await?;
        Ok((status.saved_shards, status.unsettled_shards) == (6, 0))
    })
    .await
}

async fn assert_names_the_version(cluster: &LocalCluster, host: usize) {
    let failure = cluster.terminate(host).await.expect_err("it has the last copy").to_string();
    assert!(
        failure.contains("exit status: 1") && failure.contains("the last copy of org/smol@1,"),
        "{failure}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_outlasts_its_holders_leaving_one_after_the_other_and_theirs_in_turn() -> Result<()> {
    for disk_bytes in [0, 32 << 20] {
        let ((cluster, files, _), mut left) = (start(5, disk_bytes, &[]).await?, Vec::new());
        for _ in 0..4 {
            let holder = files.on_disks(&cluster).into_iter().find(|host| !left.contains(host));
            left.push(holder.context("no host that stays has it")?);
            cluster.terminate(left[left.len() - 1]).await?;
        }
        load(&cluster, &files, &left).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_outlasts_both_holders_leaving_at_once() -> Result<()> {
    for disk_bytes in [0, 32 << 20] {
        let (cluster, files, holders) = start(5, disk_bytes, &[]).await?;

        try_join_all(holders.iter().map(|&host| cluster.terminate(host))).await?;

        load(&cluster, &files, &holders).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_copy_goes_to_another_host_if_its_receiver_leaves_halfway() -> Result<()> {
    let (cluster, files, mut left) = start(5, 0, &["--link-rate=1MB"]).await?;
    cluster.kill(left[1]).await?;

    let receiver_leaves = async {
        let receiver = || (0..5).find(|host| !left.contains(host) && !files_on(&cluster, *host).is_empty());
        until("files arrive", async || Ok(receiver().is_some())).await?;
        let receiver = receiver().unwrap();
        cluster.terminate(receiver).await?;
        anyhow::Ok(receiver)
    };
    let (stopped, receiver) = tokio::join!(cluster.terminate(left[0]), receiver_leaves);

    stopped?;
    left.push(receiver?);
    assert!(files.on_disks(&cluster).iter().any(|host| !left.contains(host)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_copy_is_handed_over_without_etcd_and_on_from_there() -> Result<()> {
    let (cluster, files, mut left) = start(5, 0, &[]).await?;
    have_the_record_read(&cluster, left[0]).await?;
    cluster.metadata().kill(Members::All).await?;

    try_join_all(left.iter().map(|&host| cluster.terminate(host))).await?;
    let receiver = files.on_disks(&cluster).into_iter().find(|host| !left.contains(host));
    left.push(receiver.context("no host that stays has it")?);
    cluster.terminate(left[2]).await?;

    assert!(files.on_disks(&cluster).iter().any(|host| !left.contains(host)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_does_not_rely_on_one_that_is_back_with_a_damaged_disk_and_cannot_mend_it() -> Result<()> {
    let (cluster, files, holders) = start(2, 0, &[]).await?;
    cluster.kill(holders[1]).await?;
    let path = paths_of(&cluster, holders[1], &files.0[0].1).remove(0);
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path))?;
    cluster.restart(holders[1], Disk::Same).await?;

    assert_names_the_version(&cluster, holders[0]).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_holder_whose_copy_finds_no_taker_names_the_version_and_fails() -> Result<()> {
    let (cluster, _, holders) = start(3, 0, &[]).await?;
    let other = (0..3).find(|host| !holders.contains(host)).unwrap();
    fs::write(cluster.data_dir(other)?.join("weights-1"), "no directory")?;
    cluster.terminate(holders[0]).await?;

    assert_names_the_version(&cluster, holders[1]).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_is_cut_off_does_not_take_the_silence_for_a_stop_of_the_whole_cluster() -> Result<()> {
    let (cluster, _, holders) = start(3, 0, &[]).await?;
    have_the_record_read(&cluster, holders[0]).await?;
    cluster.isolate(holders[0]).await?;

    assert_names_the_version(&cluster, holders[0]).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn holders_do_not_take_themselves_for_the_whole_cluster_once_a_stalled_host_has_lost_its_shards()
-> Result<()> {
    let (cluster, _, holders) = start(3, 0, &[]).await?;
    cluster.pause((0..3).find(|host| !holders.contains(host)).unwrap())?;
    for session in 0..64 {
        let is_taken_over =
            async || Ok(holders.contains(&cluster.owner_of("namespace", &session.to_string()).await?));
        until("a holder owns its shard", is_taken_over).await?;
    }

    let exits = futures::future::join_all(holders.iter().map(|&host| cluster.terminate(host))).await;

    let mut failures = exits.into_iter().filter_map(Result::err);
    assert!(failures.any(|failure| failure.to_string().contains("the last copy of org/smol@1,")));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_of_all_hosts_but_a_silent_holder_fails_on_the_other_holder_alone() -> Result<()> {
    let (cluster, _, holders) = start(4, 0, &[]).await?;
    have_the_record_read(&cluster, holders[0]).await?;
    cluster.metadata().kill(Members::All).await?;
    cluster.pause(holders[1])?;

    let others =
        try_join_all((0..4).filter(|host| !holders.contains(host)).map(|host| cluster.terminate(host)));

    tokio::join!(others, assert_names_the_version(&cluster, holders[0])).0?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_copies_nothing() -> Result<()> {
    let (cluster, files, holders) = start(3, 0, &[]).await?;

    for host in 0..3 {
        cluster.terminate(host).await?;
        cluster.restart(host, Disk::Same).await?;
    }

    assert_eq!(files.on_disks(&cluster), holders);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_cluster_stops_well_without_etcd_and_host_by_host_but_not_with_a_dead_holder() -> Result<()> {
    let (cluster, files, holders) = start(3, 0, &[]).await?;
    cluster.kill(holders[1]).await?;
    let other = cluster.terminate((0..3).find(|host| !holders.contains(host)).unwrap());
    tokio::join!(other, assert_names_the_version(&cluster, holders[0])).0?;
    cluster.stop().await?;

    cluster.start_again().await?;
    cluster.metadata().kill(Members::All).await?;
    cluster.stop().await?;

    cluster.start_again().await?;
    load(&cluster, &files, &[]).await?;

    let (pair, ..) = start(2, 0, &[]).await?;
    for host in 0..2 {
        pair.terminate(host).await?;
        assert!(!pair.log(host)?.contains(HANDOVER));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_cluster_stops_well_beside_hosts_that_were_drained_before_or_after_their_stop() -> Result<()>
{
    let (cluster, _, holders) = start(4, 0, &[]).await?;
    let others = Vec::from_iter((0..4).filter(|host| !holders.contains(host)));
    let catalog = Catalog::connect(&cluster.metadata().endpoints(), DEFAULT_PREFIX, None)?;
    let [before, after] = [0, 1].map(|it| Name::new(&cluster.name(others[it])).unwrap());
    while catalog.set_draining(&before, true, i64::MAX).await? != Marked::Done {}
    for &host in &others {
        cluster.terminate(host).await?;
    }
    while catalog.set_draining(&after, true, i64::MAX).await? != Marked::Done {}
    // No process is left that has heard of those stops.
    try_join_all(holders.iter().map(|&host| cluster.terminate(host))).await?;
    try_join_all(holders.iter().map(|&host| cluster.restart(host, Disk::Same))).await?;
    for &host in &holders {
        let client = cluster.connect(host).await?;
        until("it serves", async || Ok(client.weights(MODEL, "1").await.is_ok())).await?;
    }

    try_join_all(holders.iter().map(|&host| cluster.terminate(host))).await?;

    cluster.restart(others[0], Disk::Same).await?;
    let member = async || catalog.member(&before).await?.context("it is no member");
    until("it has joined", async || Ok(!member().await?.has_announced_stop())).await?;
    assert!(member().await?.draining);
    Ok(())
}
