//! What happens to saved weights unasked.

use std::os::unix::fs::FileExt;

use tensorkeel_catalog::{Catalog, DEFAULT_PREFIX};
use tensorkeel_client::{Error, Name, Stage};
use tensorkeel_cluster::{Disk, Members};
use tensorkeel_core::NodeKey;
use tensorkeel_core::engine::Partition;

use super::*;

pub(super) async fn saved_on(hosts: usize, node_args: &[&str]) -> Result<(LocalCluster, Files, Vec<usize>)> {
    let (cluster, files) = (LocalCluster::start(options(hosts, node_args)).await?, Files::new(0..6));
    files.publish(&cluster.connect(0).await?, "1").await?;
    let holders = files.on_disks(&cluster);
    assert_eq!(holders.len(), 2, "the acknowledgement comes after both copies");
    Ok((cluster, files, holders))
}

/// Counts the copies. One look at the disks can miss a copy that moves meanwhile, so a shortfall takes a second.
fn at_least_two_copies(cluster: &LocalCluster, files: &Files) -> usize {
    let copies = files.on_disks(cluster).len();
    let copies = if copies < 2 { files.on_disks(cluster).len() } else { copies };
    assert!(copies >= 2, "only {copies} copies are left");
    copies
}

#[tokio::test(flavor = "multi_thread")]
pub(crate) async fn each_holder_in_turn_loses_its_disk() -> Result<()> {
    for order in [[0, 1], [1, 0]] {
        let (cluster, files, holders) = saved_on(3, &[]).await?;
        for turn in order {
            cluster.restart(holders[turn], Disk::Empty).await?;
            files.settled(&cluster, "1", &[]).await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_whole_cluster_stops_and_starts() -> Result<()> {
    let (cluster, files, holders) = saved_on(3, &[]).await?;
    for host in 0..3 {
        cluster.kill(host).await?;
    }
    cluster.metadata().kill(Members::All).await?;

    cluster.metadata().restart(Members::All, Disk::Same).await?;
    for host in 0..3 {
        cluster.restart(host, Disk::Same).await?;
    }

    assert_eq!(files.settled(&cluster, "1", &[]).await?, holders);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn both_holders_go_for_good_one_after_the_other_and_their_late_copies_are_dropped() -> Result<()> {
    let (cluster, files, holders) = saved_on(4, &["--repair-after=500ms"]).await?;

    cluster.kill(holders[0]).await?;
    files.settled(&cluster, "1", &holders[..1]).await?;
    cluster.pause(holders[1])?;
    files.settled(&cluster, "1", &holders).await?;

    cluster.resume(holders[1]).await?;
    cluster.restart(holders[0], Disk::Same).await?;
    until("two copies are left", async || Ok(at_least_two_copies(&cluster, &files) == 2)).await?;
    files.settled(&cluster, "1", &[]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_was_written_off_saves_the_day() -> Result<()> {
    let (cluster, files, holders) = saved_on(3, &["--repair-after=500ms"]).await?;
    cluster.kill(holders[0]).await?;
    let targets = files.settled(&cluster, "1", &holders[..1]).await?;
    cluster.kill(targets[0]).await?;
    cluster.restart(targets[1], Disk::Empty).await?;
    cluster.restart(targets[0], Disk::Empty).await?;

    cluster.restart(holders[0], Disk::Same).await?;

    files.settled(&cluster, "1", &[]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn two_holders_that_cannot_hear_each_other_both_repair_and_never_leave_fewer_than_two() -> Result<()> {
    let (cluster, files, holders) = saved_on(4, &["--repair-after=400ms"]).await?;
    let client = cluster.connect(0).await?;
    let before = client.locate(MODEL, "1").await?.holders();

    cluster.partition(&[vec![holders[0]], vec![holders[1]]], false).await?;

    until("one has won", async || {
        at_least_two_copies(&cluster, &files);
        Ok(client.locate(MODEL, "1").await?.holders() != before)
    })
    .await?;
    cluster.heal().await?;
    until("two copies are left", async || Ok(at_least_two_copies(&cluster, &files) == 2)).await?;
    files.settled(&cluster, "1", &[]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_loses_what_was_deleted_and_gains_what_it_missed() -> Result<()> {
    let (cluster, deleted, _) = saved_on(2, &[]).await?;
    let (client, later) = (cluster.connect(0).await?, Files::new(10..14));
    cluster.snapshot(1).await?;
    client.delete_version(MODEL, "1").await?;
    later.publish(&client, "2").await?;

    cluster.restart(1, Disk::Old).await?;

    assert!(matches!(cluster.connect(1).await?.locate(MODEL, "1").await, Err(Error::Miss(_))));
    later.settled(&cluster, "2", &[]).await?;
    until("it is gone", async || Ok(deleted.0.iter().all(|(_, it)| paths_of(&cluster, 1, it).is_empty())))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delete_that_arrives_late_spares_the_same_bytes_published_since() -> Result<()> {
    let (cluster, files, _) = saved_on(2, &[]).await?;
    let client = cluster.connect(0).await?;
    let cut_off = tensorkeel_client::Partition { metadata: true, ..Default::default() };
    cluster.connect(1).await?.partition(cut_off).await?;
    let old_files = files_on(&cluster, 1);
    client.delete_version(MODEL, "1").await?;
    files.publish(&client, "1").await?;
    assert!(files_on(&cluster, 1).is_superset(&old_files), "it has not yet heard of the delete");

    cluster.connect(1).await?.partition(Default::default()).await?;

    until("it has", async || Ok(files_on(&cluster, 1).is_disjoint(&old_files))).await?;
    assert_eq!(files.on_disks(&cluster), [0, 1]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
pub(crate) async fn rot_in_different_shards_of_both_copies_is_found_and_mended() -> Result<()> {
    let (cluster, files, _) = saved_on(2, &["--scrub-interval=200ms", "--repair-after=2s"]).await?;
    let path = |host, shard: usize| paths_of(&cluster, host, &files.0[shard].1).remove(0);

    flip(&cluster, 0, &files.0[1].1, 500_000)?;
    flip(&cluster, 1, &files.0[2].1, 0)?;
    fs::remove_file(path(0, 3))?;
    fs::write(path(1, 4), "cut short")?;

    until("both are whole", async || Ok(files.on_disks(&cluster) == [0, 1])).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_counts_its_copy_although_it_has_lost_etcd_before_or_during_the_publish() -> Result<()> {
    for stage in [None, Some(Stage::Committing)] {
        let (cluster, files) = (LocalCluster::start(options(2, &[])).await?, Files::new(0..6));
        let (publisher, holder) = (cluster.connect(0).await?, cluster.connect(1).await?);
        let cut =
            async |metadata| Ok(holder.partition(Partition { metadata, ..Partition::default() }).await?);
        let counts = async |expected| {
            until("it counts them", async || {
                let status = holder.status().await?;
                Ok((status.saved_shards, status.unsettled_shards) == expected)
            })
            .await
        };
        cut(stage.is_none()).await?;

        files.publish_through(&publisher, "1", |at| Some(at.stage) == stage, cut(true)).await?;

        counts((6, 6)).await?;
        cut(false).await?;
        counts((6, 0)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draining_holder_keeps_its_shards_until_another_has_them() -> Result<()> {
    let (cluster, files, _) = saved_on(2, &["--repair-after=2s"]).await?;
    let (catalog, client) =
        (Catalog::connect(&cluster.metadata().endpoints(), DEFAULT_PREFIX, None)?, cluster.connect(0).await?);

    catalog.set_draining(&Name::new(&cluster.name(0))?, true, i64::MAX).await?;
    until("it knows", async || Ok(client.status().await?.unsettled_shards == 6)).await?;
    assert_eq!((client.status().await?.saved_shards, files.on_disks(&cluster)), (6, vec![0, 1]));
    cluster.add_host().await?;

    until("it holds none", async || Ok(client.status().await?.saved_shards == 0)).await?;
    assert_eq!(files.settled(&cluster, "1", &[]).await?, [1, 2]);
    until("its disk is empty", async || Ok(files_on(&cluster, 0).is_empty())).await
}

#[tokio::test(flavor = "multi_thread")]
pub(crate) async fn a_load_that_meets_rot_gets_the_other_copy_or_nothing() -> Result<()> {
    let (cluster, files, _) = saved_on(2, &["--scrub-interval=1day"]).await?;
    let client = cluster.connect(0).await?;
    let load = async |client: Client, shard: usize| {
        let name = files.0[shard].0.as_str();
        client.unverified().open_weights(MODEL, "1", Some(&[name])).await?.shard(name).await
    };

    flip(&cluster, 0, &files.0[1].1, 300_000)?;
    assert_eq!(*load(client.clone(), 1).await?, files.0[1].1);
    until("the read has led to a mend", async || Ok(files.on_disks(&cluster) == [0, 1])).await?;

    (0..2).try_for_each(|host| flip(&cluster, host, &files.0[3].1, 300_000))?;
    assert!(load(client.with_timeout(Duration::from_secs(2)), 3).await.is_err());
    assert_eq!(files.publish(&client, "1").await?.sent_bytes, files.0[3].1.len() as u64);
    assert_eq!(*load(client.clone(), 3).await?, files.0[3].1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rot_that_cannot_be_mended_raises_the_alarm_until_the_version_is_published_again() -> Result<()> {
    let (cluster, files, _) = saved_on(2, &["--scrub-interval=200ms", "--repair-after=1s"]).await?;
    let client = cluster.connect(0).await?;

    (0..2).try_for_each(|host| cluster.pause(host))?;
    (0..2).try_for_each(|host| flip(&cluster, host, &files.0[1].1, 300_000))?;
    for host in 0..2 {
        cluster.resume(host).await?;
    }

    until("it is short of a copy", async || Ok(client.status().await?.unsettled_shards == 6)).await?;
    files.publish(&client, "1").await?;
    until("it is whole", async || Ok(client.status().await?.unsettled_shards == 0)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn rot_in_an_open_upload_is_mended_or_else_removed() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &["--scrub-interval=200ms", "--repair-after=1s"])).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new(0..4));
    let crash = async { Ok(cluster.restart(0, Disk::Same).await?) };
    assert!(files.publish_through(&client, "1", |at| at.stage == Stage::Committing, crash).await.is_err());

    flip(&cluster, 1, &files.0[1].1, 300_000)?;
    until("it is mended", async || Ok(files.on_disks(&cluster) == [0, 1])).await?;

    cluster.restart(0, Disk::Empty).await?;
    flip(&cluster, 1, &files.0[3].1, 300_000)?;
    until("it is removed", async || Ok(paths_of(&cluster, 1, &files.0[3].1).is_empty())).await?;
    assert_eq!(files.publish(&client, "1").await?.sent_bytes, files.0[3].1.len() as u64);
    assert_eq!(files.on_disks(&cluster), [0, 1]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_costs_few_requests_for_each_version_and_no_reading_of_the_other_copy() -> Result<()> {
    const VERSIONS: u64 = 100;
    let cluster = LocalCluster::start(options(2, &["--scrub-interval=1day"])).await?;
    let (partner, mut bytes) = (cluster.connect(0).await?, 0);
    for version in 0..VERSIONS {
        let files = Files::new((0..3).map(|shard| 2 * (3 * version + shard)));
        files.publish(&partner, &version.to_string()).await?;
        bytes += files.bytes();
    }
    let partner_has_read = || -> Result<u64> {
        let counts = fs::read_to_string(format!("/proc/{}/io", cluster.pid(0)?))?;
        Ok(counts.split_whitespace().nth(1).context("rchar comes first")?.parse()?)
    };
    until("it holds all", async || Ok(partner.status().await?.saved_shards == 3 * VERSIONS)).await?;
    let (read_before, asked_before) = (partner_has_read()?, partner.status().await?.metadata_requests);

    cluster.restart(1, Disk::Same).await?;
    let restarted = cluster.connect(1).await?;
    until("every copy counts", async || Ok(restarted.status().await?.unsettled_shards == 0)).await?;

    let asked = restarted.status().await?.metadata_requests + partner.status().await?.metadata_requests
        - asked_before;
    let read = partner_has_read()? - read_before;
    assert!(asked < 7 * VERSIONS && read < bytes / 2, "{asked} requests, and {read} of {bytes} bytes");
    Ok(())
}

pub(super) fn flip(cluster: &LocalCluster, host: usize, shard: &[u8], at: usize) -> std::io::Result<()> {
    let file = fs::File::options().write(true).open(paths_of(cluster, host, shard).remove(0))?;
    file.write_all_at(&[shard[at] ^ 1], at as u64)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_waits_for_a_copy_that_its_node_has_not_heard_is_saved() -> Result<()> {
    // A node that follows another of its host on the ring backs up nothing, so the rest of its drain is quick.
    let mut host_labels: Vec<_> = (0..4).map(|host| format!("host-{host}")).collect();
    let mut ring: Vec<_> = (0..4).collect();
    ring.sort_by_key(|&host| NodeKey::of(&Name::new(&host_labels[host]).unwrap()));
    let holder = ring[1];
    host_labels[holder] = host_labels[ring[0]].clone();
    let cluster = LocalCluster::start(ClusterOptions { host_labels, ..options(4, &[]) }).await?;
    let (client, name, files) = (cluster.connect(holder).await?, cluster.name(holder), Files::new(0..2));
    // The watch on members is back within milliseconds of this, and the one on uploads after about a second.
    let blink = async {
        cluster.set_metadata_isolated(true).await?;
        Ok(cluster.set_metadata_isolated(false).await?)
    };
    files.publish_through(&client, "1", |progress| progress.stage == Stage::Committing, blink).await?;
    assert!(files.on_disks(&cluster).contains(&holder));

    client.set_draining(&name, true).await?;
    until("it is drained", async || Ok(client.remains(&name).await?.is_drained())).await?;

    assert_eq!(counted(&cluster, &client.locate(MODEL, "1").await?, &[holder]).await?.len(), 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_lie_in_two_racks_after_a_publish_a_drain_and_the_loss_and_return_of_a_rack() -> Result<()> {
    let racks = ["a", "a", "a", "a", "b", "b"].map(String::from).into();
    let cluster =
        LocalCluster::start(ClusterOptions { racks, ..options(6, &["--repair-after=500ms"]) }).await?;
    let (client, versions) =
        (cluster.connect(0).await?, [0, 1, 2, 3].map(|it| (it.to_string(), Files::new([it]))));
    let are_apart = |files: &Files| matches!(files.on_disks(&cluster)[..], [0..4, 4..6]);
    for (version, files) in &versions {
        files.publish(&client, version).await?;
        assert!(are_apart(files), "{:?}", files.on_disks(&cluster));
    }

    client.set_draining("host-4", true).await?;
    for (_, files) in &versions {
        until("the drained copy stays in its rack", async || Ok(files.on_disks(&cluster) == [0, 5])).await?;
    }
    client.set_draining("host-4", false).await?;

    for host in 4..6 {
        cluster.kill(host).await?;
    }
    for (version, files) in &versions {
        files.settled(&cluster, version, &[4, 5]).await?;
    }
    Files::new([9]).publish(&client, "meanwhile").await?;

    for host in 4..6 {
        cluster.restart(host, Disk::Empty).await?;
    }
    for files in versions.iter().map(|(_, files)| files).chain([&Files::new([9])]) {
        until("they are apart again", async || {
            Ok(at_least_two_copies(&cluster, files) == 2 && are_apart(files))
        })
        .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_whose_version_is_deleted_under_it_misses_and_keeps_what_it_has() -> Result<()> {
    let (cluster, files, _) = saved_on(2, &["--scrub-interval=1day"]).await?;
    let client = cluster.connect(0).await?.with_timeout(TIMEOUT);
    // So that it cannot arrive before the deletion.
    (0..2).flat_map(|host| paths_of(&cluster, host, &files.0[1].1)).try_for_each(fs::remove_file)?;
    let loading = client.open_weights(MODEL, "1", None).await?;
    loading.shard(&files.0[0].0).await?;

    client.delete_version(MODEL, "1").await?;

    assert!(matches!(loading.shard(&files.0[1].0).await, Err(Error::Miss(_))));
    assert!(*loading.shard(&files.0[0].0).await? == files.0[0].1);
    Ok(())
}
