//! Files that a restored catalog does not list, and on which a saved version relies all the same.

use std::fs;

use futures::future::try_join_all;
use tensorkeel_cluster::{ClusterOptions, Disk};

use super::restores::{back_up, restore_in_place, start_nodes, stop_nodes};
use super::*;

#[tokio::test]
async fn the_only_copy_of_a_version_keeps_its_node_from_being_drained_although_it_is_not_listed() -> Result<()>
{
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    let (file, heir) = (back_up(&cluster).await?, cluster.add_host().await?);
    succeed(&cluster, &["drain", &cluster.name(0)]).await?;
    let _ports = stop_nodes(&cluster, 0..3).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    succeed(&cluster, &["metadata", "restore", &file, "--initial-hosts=1"]).await?;

    cluster.restart(heir, Disk::Same).await?;

    let (client, name) = (cluster.connect(heir).await?, cluster.name(heir));
    // Until it has read the catalog, it also counts the manifest.
    eventually("it has read the catalog", async || Ok(client.status().await?.saved_shards < 2)).await?;
    let status = client.status().await?;
    assert_eq!((status.saved_shards, status.unsettled_shards), (1, 1));
    assert_eq!(client.remains(&name).await?.saved_shards, 1);
    Ok(())
}

#[tokio::test]
async fn a_host_loads_its_own_copy_of_a_version_although_it_is_not_listed() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    let (file, heir) = (back_up(&cluster).await?, cluster.add_host().await?);
    succeed(&cluster, &["drain", &cluster.name(0)]).await?;
    try_join_all((0..3).map(|host| cluster.kill(host))).await?;
    succeed(&cluster, &["metadata", "restore", &file, "--replace", "--force", "--initial-hosts=1"]).await?;

    cluster.restart(heir, Disk::Same).await?;

    let client = cluster.connect(heir).await?;
    let load =
        async || anyhow::Ok(*client.weights(MODEL, "1").await?.shard("shard").await? == weights("1")[..]);
    eventually("it loads", async || Ok(load().await.unwrap_or(false))).await
}

#[tokio::test]
async fn a_listed_version_is_repaired_from_the_files_of_an_upload_that_is_not() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    let file = back_up(&cluster).await?;
    let dirs = async || -> Result<[_; 2]> {
        let dir = format!("weights-1/{}-0", cluster.clients[0].locate(MODEL, "1").await?.upload.id);
        Ok([cluster.data_dir(0)?.join(&dir), cluster.data_dir(1)?.join(&dir)])
    };
    let listed = dirs().await?;
    cluster.clients[0].delete_version(MODEL, "1").await?;
    eventually("its files are gone", async || Ok(listed.iter().all(|dir| !dir.exists()))).await?;
    publish(&cluster, "1").await?;
    let unlisted = dirs().await?;

    let ports = stop_nodes(&cluster, 0..2).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    succeed(&cluster, &["metadata", "restore", &file]).await?;
    start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;
    until_whole_on_two_disks(&cluster, "1").await?;

    drop(ports);
    let _ports = stop_nodes(&cluster, 0..2).await?;
    unlisted.iter().try_for_each(fs::remove_dir_all)?;
    start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;
    until_whole_on_two_disks(&cluster, "1").await
}

/// Hosts 0 and 1 have the files of a version that the restored catalog does not list. Gives a backup that does.
///
/// The restored one has the same files as `staging`, which that backup has deleted.
async fn with_a_version_that_a_restore_has_lost() -> Result<(Fixture, String)> {
    let cluster =
        Fixture::with(ClusterOptions { node_args: vec!["--repair-after=2s".into()], ..options(2) }).await?;
    cluster.clients[0].publish("staging", "1", Source::Buffers(vec![("shard".into(), weights("1"))])).await?;
    let (older, newer) = (back_up(&cluster).await?, cluster.dir().join("newer").display().to_string());
    publish(&cluster, "1").await?;
    cluster.clients[0].delete_version("staging", "1").await?;
    succeed(&cluster, &["metadata", "backup", &newer]).await?;
    restore_in_place(&cluster, &older, &[0, 1]).await?;
    until_whole_on_two_disks_of(&cluster, "staging").await?;
    Ok((cluster, newer))
}

async fn until_whole_on_two_disks_of(cluster: &Fixture, model: &str) -> Result<()> {
    eventually("two copies count", async || {
        Ok(report(run(cluster, &["explain", "model", model]).await?)?["versions"][0]["copies"] == 2)
    })
    .await
}

async fn load_after_restoring(cluster: &Fixture, file: &str, hosts: &[usize]) -> Result<()> {
    restore_in_place(cluster, file, hosts).await?;
    let client = cluster.connect(hosts[0]).await?;
    eventually("it is listed on its new hosts", async || {
        let holders = client.locate(MODEL, "1").await?.holders();
        Ok(holders.contains(&tensorkeel_core::NodeKey::of(&client.node())))
    })
    .await?;
    assert!(*client.weights(MODEL, "1").await?.shard("shard").await? == weights("1")[..]);
    Ok(())
}

#[tokio::test]
async fn a_version_that_a_restore_has_lost_is_counted_and_outlasts_the_drains_of_its_holders() -> Result<()> {
    let (cluster, newer) = with_a_version_that_a_restore_has_lost().await?;
    let client = cluster.connect(0).await?;
    client.delete_version("staging", "1").await?;
    eventually("it counts just the lost one", async || {
        let status = client.status().await?;
        Ok((status.saved_shards, status.unsettled_shards) == (1, 0))
    })
    .await?;

    client.set_draining(&cluster.name(0), true).await?;
    eventually("with only one other host, the drain waits and says why", async || {
        let remains = client.remains(&cluster.name(0)).await?;
        assert!(!remains.is_drained());
        Ok(remains.obstacle.is_some_and(|it| it.contains("etcd has no record of the upload")))
    })
    .await?;
    let heirs = [cluster.add_host().await?, cluster.add_host().await?];
    for host in 0..2 {
        succeed(&cluster, &["drain", &cluster.name(host)]).await?;
        assert_eq!(cluster.status(host).await?.saved_shards, 0);
    }

    load_after_restoring(&cluster, &newer, &heirs).await
}

#[tokio::test]
async fn a_drain_does_not_rely_on_a_restored_version_that_a_newer_backup_has_deleted() -> Result<()> {
    let (cluster, newer) = with_a_version_that_a_restore_has_lost().await?;
    let heirs = [cluster.add_host().await?, cluster.add_host().await?];

    let names = [0, 1].map(|host| cluster.name(host));
    try_join_all(names.iter().map(async |name| succeed(&cluster, &["drain", name]).await)).await?;

    load_after_restoring(&cluster, &newer, &heirs).await
}

#[tokio::test]
async fn a_version_that_a_restore_has_lost_outlasts_its_holders_leaving_by_sigterm() -> Result<()> {
    let (cluster, newer) = with_a_version_that_a_restore_has_lost().await?;
    let heirs = [cluster.add_host().await?, cluster.add_host().await?];

    try_join_all((0..2).map(|host| cluster.terminate(host))).await?;

    load_after_restoring(&cluster, &newer, &heirs).await
}

#[tokio::test]
async fn a_publish_that_had_not_ended_by_the_backup_holds_up_no_drain() -> Result<()> {
    let cluster =
        Fixture::with(ClusterOptions { node_args: vec!["--repair-after=2s".into()], ..options(2) }).await?;
    let committing = tokio::sync::Notify::new();
    let observer = |progress: tensorkeel_client::Progress| {
        if progress.stage == tensorkeel_client::Stage::Committing {
            cluster.pause(0).unwrap();
            committing.notify_one();
        }
    };
    let source = Source::Buffers(vec![("shard".into(), weights("1"))]);
    tokio::select! {
        outcome = cluster.clients[0].publish_with(MODEL, "1", source, observer) => panic!("{:?}", outcome.err()),
        () = committing.notified() => {}
    }
    restore_in_place(&cluster, &back_up(&cluster).await?, &[0, 1]).await?;
    cluster.add_host().await?;
    publish(&cluster, "1").await?;

    succeed(&cluster, &["drain", &cluster.name(0)]).await?;

    assert_eq!(fs::read_dir(cluster.data_dir(0)?.join("weights-1"))?.count(), 0);
    until_whole_on_two_disks(&cluster, "1").await
}
