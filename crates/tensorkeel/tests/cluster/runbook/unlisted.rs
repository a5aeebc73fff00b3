//! Files that a restored catalog does not list, and on which a saved version relies all the same.

use std::fs;

use futures::future::try_join_all;
use tensorkeel_cluster::Disk;

use super::restores::{back_up, start_nodes, stop_nodes};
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

#[tokio::test]
async fn a_drain_waits_for_a_version_that_a_restore_has_lost_until_its_files_are_removed() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let file = back_up(&cluster).await?;
    publish(&cluster, "1").await?;
    let upload = cluster.clients[0].locate(MODEL, "1").await?.upload.id.to_string();
    let _ports = stop_nodes(&cluster, 0..2).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    succeed(&cluster, &["metadata", "restore", &file]).await?;
    start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;
    cluster.add_host().await?;
    let (client, name) = (cluster.connect(1).await?, cluster.name(0));

    client.set_draining(&name, true).await?;

    eventually("it names the upload", async || {
        let remains = client.remains(&name).await?;
        assert!(!remains.is_drained(), "it has the files of a version that another backup may list");
        Ok(remains.obstacle.is_some_and(|it| it.contains(&upload)))
    })
    .await?;
    // This one may be deleted before a newer backup is restored.
    client.publish("twin", "1", Source::Buffers(vec![("shard".into(), weights("1"))])).await?;
    assert!(client.remains(&name).await?.obstacle.is_some_and(|it| it.contains(&upload)));

    cluster.kill(0).await?;
    fs::remove_dir_all(cluster.data_dir(0)?.join(format!("weights-1/{upload}-0")))?;
    cluster.restart(0, Disk::Same).await?;
    eventually("it is drained", async || Ok(client.remains(&name).await.is_ok_and(|it| it.is_drained())))
        .await
}

#[tokio::test]
async fn a_drain_does_not_rely_on_a_restored_version_that_a_newer_backup_may_have_deleted() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    cluster.clients[0].publish("staging", "1", Source::Buffers(vec![("shard".into(), weights("1"))])).await?;
    let file = back_up(&cluster).await?;
    publish(&cluster, "1").await?;
    let upload = cluster.clients[0].locate(MODEL, "1").await?.upload.id.to_string();
    let _ports = stop_nodes(&cluster, 0..2).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    succeed(&cluster, &["metadata", "restore", &file]).await?;
    start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;
    cluster.add_host().await?;
    let (client, name) = (cluster.connect(1).await?, cluster.name(0));

    client.set_draining(&name, true).await?;

    eventually("it names the upload", async || {
        let remains = client.remains(&name).await?;
        assert!(!remains.is_drained(), "the others have these files only as those of staging");
        Ok(remains.obstacle.is_some_and(|it| it.contains(&upload)))
    })
    .await
}
