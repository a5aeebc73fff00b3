//! A publish that is interrupted at each of its steps.

use tensorkeel_client::{Error, Stage};
use tensorkeel_cluster::{Disk, Members};
use tokio::sync::Notify;

use super::*;

/// Before any byte, within the first copy, within the second, and with every receipt given.
const STEPS: [fn(Progress) -> bool; 4] = [
    |at| at.stage != Stage::Hashing,
    |at| at.stage != Stage::Hashing && at.done_bytes > at.total_bytes / 4,
    |at| at.stage != Stage::Hashing && at.done_bytes > at.total_bytes * 6 / 10,
    |at| at.stage == Stage::Committing,
];

/// The link is slow enough for the second copy to report progress on its way.
async fn slow_cluster(hosts: usize, node_args: &[&str]) -> Result<LocalCluster> {
    Ok(LocalCluster::start(ClusterOptions {
        link_bytes_per_s: Some(10_000_000),
        ..options(hosts, node_args)
    })
    .await?)
}

async fn crash_at_every_step(victim: usize, disk: Disk) -> Result<()> {
    let cluster = slow_cluster(2, &[]).await?;
    for (step, due) in (0..).zip(STEPS) {
        let (version, files) = (step.to_string(), Files::new(step * 100..step * 100 + 10));
        let client = cluster.connect(0).await?;

        let outcome = files
            .publish_through(&client, &version, due, async { Ok(cluster.restart(victim, disk).await?) })
            .await;

        if outcome.is_ok() {
            assert_eq!(files.on_disks(&cluster), [0, 1], "acknowledged after a crash at step {step}");
        } else {
            assert!(matches!(outcome, Err(Error::Unavailable(_) | Error::Unconfirmed(_))), "{outcome:?}");
            assert!(matches!(client.locate(MODEL, &version).await, Err(Error::Miss(_))), "step {step}");
            let resumed = files.publish(&client, &version).await?;
            // By then the first copy is whole, and if that was wiped at the last step, the second is.
            assert!(step < 2 || (step == 2 && disk == Disk::Empty) || resumed.sent_bytes == 0, "step {step}");
        }
        files.settled(&cluster, &version, &[]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_publishers_node_crashes_at_every_step() -> Result<()> {
    crash_at_every_step(0, Disk::Same).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_publishers_node_loses_its_disk_at_every_step() -> Result<()> {
    crash_at_every_step(0, Disk::Empty).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_other_holder_crashes_at_every_step() -> Result<()> {
    crash_at_every_step(1, Disk::Same).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_other_holder_loses_its_disk_at_every_step() -> Result<()> {
    crash_at_every_step(1, Disk::Empty).await
}

#[tokio::test(flavor = "multi_thread")]
pub(crate) async fn a_holder_that_dies_after_its_receipt_is_replaced_before_the_acknowledgement() -> Result<()>
{
    let cluster = LocalCluster::start(options(3, &[])).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new(0..4));
    let kill_the_second = async { Ok(cluster.kill(files.on_disks(&cluster)[1]).await?) };

    files.publish_through(&client, "1", STEPS[3], kill_the_second).await?;

    assert_eq!(files.on_disks(&cluster), [0, 1, 2]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn etcd_dies_at_every_step() -> Result<()> {
    let cluster = slow_cluster(2, &[]).await?;
    let client = cluster.connect(0).await?;
    for (step, due) in (0..).zip(STEPS) {
        let (version, files) = (step.to_string(), Files::new(step * 100..step * 100 + 10));

        let outcome = files
            .publish_through(&client, &version, due, async {
                Ok(cluster.metadata().kill(Members::All).await?)
            })
            .await;

        assert!(matches!(outcome, Err(Error::Unavailable(_) | Error::Unconfirmed(_))), "{outcome:?}");
        cluster.metadata().restart(Members::All, Disk::Same).await?;
        until("it is a miss", async || {
            Ok(matches!(client.locate(MODEL, &version).await, Err(Error::Miss(_))))
        })
        .await?;
        files.publish(&client, &version).await?;
        assert_eq!(files.on_disks(&cluster), [0, 1]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_is_deleted_under_its_publisher_never_appears() -> Result<()> {
    let cluster = slow_cluster(2, &[]).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new(0..10));
    for due in &STEPS[1..] {
        let outcome = files
            .publish_through(&client, "1", due, async { Ok(client.delete_version(MODEL, "1").await?) })
            .await;

        assert!(matches!(outcome, Err(Error::Conflict(_))), "{outcome:?}");
        until_all_disks_are_empty(&cluster).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_vanished_publisher_left_is_deleted_in_time() -> Result<()> {
    let cluster = slow_cluster(2, &["--abandon-after=2s", "--repair-after=1s"]).await?;
    let (client, files, halfway) = (cluster.connect(0).await?, Files::new(0..10), Notify::new());
    let observer = |progress| {
        if STEPS[1](progress) {
            halfway.notify_one();
        }
    };

    tokio::select! {
        biased;
        () = halfway.notified() => {}
        outcome = client.publish_with(MODEL, "1", files.source(), observer) => bail!("it ended: {outcome:?}"),
    }

    until("the upload is gone", async || {
        Ok(client.models().await?.values().all(|it| it.versions.is_empty()))
    })
    .await?;
    until_all_disks_are_empty(&cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_upload_goes_although_its_holders_keep_restarting() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &["--abandon-after=5s", "--repair-after=1s"])).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new(0..2));
    let crash = async { Ok(cluster.restart(0, Disk::Same).await?) };
    assert!(files.publish_through(&client, "1", |at| at.stage == Stage::Committing, crash).await.is_err());

    until("its files are gone", async || {
        for host in 0..2 {
            cluster.restart(host, Disk::Same).await?;
        }
        sleep(Duration::from_secs(1)).await;
        Ok((0..2).all(|host| files_on(&cluster, host).is_empty()))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_upload_goes_although_the_watch_on_etcd_keeps_breaking() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &["--abandon-after=8s", "--repair-after=1s"])).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new(0..2));
    let crash = async { Ok(cluster.restart(0, Disk::Same).await?) };
    assert!(files.publish_through(&client, "1", |at| at.stage == Stage::Committing, crash).await.is_err());

    until("its files are gone", async || {
        cluster.set_metadata_isolated(true).await?;
        cluster.set_metadata_isolated(false).await?;
        // A watch is back after about a second.
        sleep(Duration::from_secs(3)).await;
        Ok((0..2).all(|host| files_on(&cluster, host).is_empty()))
    })
    .await
}
