//! What a publish does, and what it refuses.

use std::os::unix::fs::MetadataExt;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tensorkeel_client::{Error, Stage};
use tensorkeel_cluster::Members;

use super::*;
use crate::command::{report, tensorkeel};

#[tokio::test(flavor = "multi_thread")]
async fn a_new_version_neither_sends_nor_stores_what_it_shares_and_outlives_the_old() -> Result<()> {
    let cluster = LocalCluster::start(options(4, &[])).await?;
    let (old, new) = (Files::new(0..8), Files::new([0, 1, 2, 3, 4, 5, 6, 8]));
    old.publish(&cluster.connect(0).await?, "1").await?;
    let holders = old.on_disks(&cluster);
    let stranger = cluster.connect((0..4).find(|host| !holders.contains(host)).unwrap()).await?;

    assert_eq!(new.publish(&stranger, "2").await?.sent_bytes, Files::new([8]).bytes());

    let shared = &old.0[1].1;
    let files =
        (0..4).flat_map(|host| paths_of(&cluster, host, shared)).map(|path| path.metadata().unwrap().ino());
    assert_eq!(files.collect::<BTreeSet<_>>().len(), 2);

    stranger.alias(MODEL, "latest", Some("1")).await?;
    assert!(matches!(stranger.delete_version(MODEL, "1").await, Err(Error::Conflict(_))));
    stranger.alias(MODEL, "latest", Some("2")).await?;
    stranger.delete_version(MODEL, "1").await?;
    until("what only the old one had is gone", async || Ok(Files::new([7]).on_disks(&cluster).is_empty()))
        .await?;
    assert_eq!(Files::new(0..7).on_disks(&cluster), holders);
    assert_eq!(cluster.connect(0).await?.locate(MODEL, "latest").await?.upload.version.as_str(), "2");
    assert!(matches!(stranger.locate(MODEL, "1").await, Err(Error::Miss(_))));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
pub(crate) async fn two_nodes_of_one_host_are_one_copy() -> Result<()> {
    let host_labels = ["a", "a", "a", "b"].map(String::from).into();
    let cluster = LocalCluster::start(ClusterOptions { host_labels, ..options(4, &[]) }).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new(0..2));
    files.publish(&client, "1").await?;
    assert_eq!(files.on_disks(&cluster), [0, 3]);

    cluster.kill(3).await?;

    let refused = Files::new([5]).publish(&client, "2").await;
    assert!(matches!(&refused, Err(Error::Unavailable(why)) if why.contains("2 hosts")), "{refused:?}");
    assert!(matches!(client.locate(MODEL, "2").await, Err(Error::Miss(_))));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_host_saves_nothing() -> Result<()> {
    let cluster = LocalCluster::start(options(1, &[])).await?;
    let client = cluster.connect(0).await?;

    let refused = Files::new([0]).publish(&client, "1").await;

    assert!(matches!(&refused, Err(Error::Unavailable(why)) if why.contains("2 hosts")), "{refused:?}");
    assert!(client.models().await?.is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
pub(crate) async fn mistakes_are_refused_and_harm_nothing() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new(0..3));
    let first = files.publish(&client, "1").await?;

    assert!(matches!(Files::new(1..4).publish(&client, "1").await, Err(Error::Conflict(_))));
    for (model, version, shard) in
        [("../up", "2", "a"), (MODEL, "../2", "a"), (MODEL, "2", "a/../../b"), (MODEL, "2", "a.safetensors")]
    {
        let source = Source::Buffers(vec![(shard.into(), Bytes::from_static(b"0123456789abcdef"))]);
        assert!(matches!(client.publish(model, version, source).await, Err(Error::Invalid(_))), "{shard}");
    }

    let folder = tempfile::tempdir()?;
    let path = folder.path().join("weights.bin");
    // The publisher notices a new time. Only the holders' hashes notice a change without one.
    for keeps_its_time in [false, true] {
        fs::write(&path, b"before")?;
        let modified = fs::metadata(&path)?.modified()?;
        let meddle = |progress: Progress| {
            if progress.stage == Stage::Saving {
                fs::write(&path, b"after!").unwrap();
                if keeps_its_time {
                    fs::File::open(&path).and_then(|file| file.set_modified(modified)).unwrap();
                }
            }
        };
        let changed = client.publish_with(MODEL, "2", Source::Path(folder.path().into()), meddle).await;
        assert!(
            matches!(&changed, Err(Error::Invalid(why)) if why.contains("weights.bin changed")),
            "{changed:?}"
        );
        assert!(matches!(client.locate(MODEL, "2").await, Err(Error::Miss(_))));
    }

    assert_eq!(files.publish(&client, "1").await?, Published { sent_bytes: 0, ..first });
    assert_eq!(files.on_disks(&cluster), [0, 1]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_is_passed_over_until_too_few_are_left() -> Result<()> {
    let cluster = LocalCluster::start(options(3, &[])).await?;
    let limit_files = |host, current| -> Result<()> {
        let pid = Pid::from_raw(cluster.pid(host)? as i32);
        Ok(prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).map(drop)?)
    };
    let (client, first, second) = (cluster.connect(0).await?, Files::new(0..2), Files::new(2..6));
    limit_files(0, Some(300_000))?;
    first.publish(&client, "1").await?;
    assert_eq!(first.on_disks(&cluster), [1, 2]);

    limit_files(1, Some(300_000))?;
    let refused = second.publish(&client, "2").await;

    assert!(
        matches!(&refused, Err(Error::Full(why)) if why.contains("host-1: its disk is full")),
        "{refused:?}"
    );
    assert!(matches!(client.locate(MODEL, "2").await, Err(Error::Miss(_))));
    assert_eq!(first.on_disks(&cluster), [1, 2]);
    limit_files(1, None)?;
    second.publish(&client, "2").await?;
    assert_eq!(second.settled(&cluster, "2", &[]).await?, [1, 2]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn without_etcd_a_known_version_is_still_found_and_a_publish_fails_clearly() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    let files = Files::new(0..2);
    let saved = files.publish(&cluster.connect(0).await?, "1").await?;

    cluster.metadata().pause(Members::All)?;

    let newcomer = cluster.connect(0).await?.with_timeout(Duration::from_secs(3));
    let (located, refused) = tokio::join!(newcomer.locate(MODEL, "1"), files.publish(&newcomer, "2"));
    assert!(located.is_ok_and(|located| located.stale && located.upload == saved.upload));
    assert!(matches!(&refused, Err(Error::Unavailable(why)) if why.contains("etcd")), "{refused:?}");
    cluster.metadata().resume(Members::All)?;
    let client = cluster.connect(0).await?;
    assert!(matches!(client.locate(MODEL, "2").await, Err(Error::Miss(_))));
    files.publish(&client, "2").await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn of_racing_publishers_all_that_succeed_saved_the_same_contents() -> Result<()> {
    let cluster = LocalCluster::start(options(4, &["--repair-after=1s"])).await?;
    for round in 0..5 {
        let (version, contents) =
            (round.to_string(), [0, 10].map(|at| Files::new((at..at + 4).map(|it| it + 20 * round))));
        let race = (0..4).map(async |host| {
            anyhow::Ok((host % 2, contents[host % 2].publish(&cluster.connect(host).await?, &version).await))
        });

        let outcomes = futures::future::try_join_all(race).await?;

        assert!(outcomes.iter().all(|(_, it)| matches!(it, Ok(_) | Err(Error::Conflict(_)))), "{outcomes:?}");
        let winners: BTreeSet<_> =
            outcomes.iter().filter(|(_, it)| it.is_ok()).map(|(which, _)| *which).collect();
        assert_eq!(winners.len(), 1, "{outcomes:?}");
        let winner = &contents[*winners.first().unwrap()];
        until("exactly two copies are left", async || Ok(winner.on_disks(&cluster).len() == 2)).await?;
        winner.settled(&cluster, &version, &[]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_publishes_a_folder_larger_than_memory_then_lists_and_deletes_it() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { memory_bytes: 2 << 20, ..options(2, &[]) }).await?;
    let (folder, mut files) = (tempfile::tempdir()?, Files::new(0..12));
    files.0.push(("empty".into(), Bytes::new()));
    fs::create_dir(folder.path().join("shards"))?;
    files.0.iter().try_for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes))?;
    fs::create_dir(folder.path().join(".git"))?;
    fs::write(folder.path().join(".git/index"), "left out")?;
    let link = cluster.dir().join("link.sock");
    std::os::unix::fs::symlink(cluster.socket(0)?, &link)?;
    let run = async |args: &[&str]| report(tensorkeel(args).arg("--socket").arg(&link).output().await?);

    let published = run(&["publish", MODEL, "1", folder.path().to_str().unwrap(), "--alias=latest"]).await?;

    assert_eq!((&published["shards"], &published["bytes"]), (&13.into(), &files.bytes().into()));
    assert_eq!(files.on_disks(&cluster), [0, 1]);
    let listed = &run(&["models"]).await?["versions"][0];
    assert_eq!(listed["aliases"], serde_json::json!(["latest"]));
    assert_eq!(listed["holders"], serde_json::json!(["host-0", "host-1"]));
    run(&["models", "unalias", MODEL, "latest"]).await?;
    assert_eq!(run(&["models", "delete", MODEL, "1"]).await?["versions"], serde_json::json!([]));
    until_all_disks_are_empty(&cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_that_waited_at_a_paused_node_begins_no_upload_once_its_publisher_has_left() -> Result<()> {
    let cluster = LocalCluster::start(options(4, &[])).await?;
    let (files, client) = (Files::new(0..2), cluster.connect(0).await?);
    files.publish(&client, "1").await?;
    cluster.pause(0)?;
    let refusal = files.publish(&client.with_timeout(Duration::from_secs(1)), "2").await;
    assert!(matches!(refusal, Err(Error::Unavailable(_))));

    cluster.resume(0).await?;
    until("the node is done with it", async || Ok(cluster.log(0)?.contains("lost a publisher"))).await?;

    let models = cluster.connect(1).await?.models().await?;
    assert_eq!(models.values().flat_map(|model| model.versions.keys()).count(), 1, "{models:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_paused_after_it_took_an_offer_does_not_reopen_what_was_deleted_meanwhile()
-> Result<()> {
    let cluster = LocalCluster::start(options(4, &[])).await?;
    let (files, other) = (Files::new(0..2), cluster.connect(0).await?);
    files.publish(&other, "1").await?;
    let late = (1..4).find(|host| !files.on_disks(&cluster).contains(host)).unwrap();
    let impatient = cluster.connect(late).await?.with_timeout(Duration::from_millis(300));
    cluster.metadata().pause(Members::All)?;
    assert!(matches!(files.publish(&impatient, "2").await, Err(Error::Unavailable(_))));
    cluster.pause(late)?;
    cluster.metadata().resume(Members::All)?;
    files.publish(&other, "2").await?;
    other.delete_version(MODEL, "2").await?;

    cluster.resume(late).await?;
    until("the node is done with it", async || Ok(cluster.log(late)?.contains("lost a publisher"))).await?;

    let models = other.models().await?;
    assert_eq!(models.values().flat_map(|model| model.versions.keys()).count(), 1, "{models:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publish_that_waits_behind_one_on_a_hung_disk_ends_too() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new([0]));
    files.publish(&client, "1").await?;
    // Whoever opens a pipe that has no writer waits for ever.
    for path in files_on(&cluster, 0) {
        fs::remove_file(&path)?;
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU)?;
    }

    let impatient = client.with_timeout(Duration::from_secs(1));
    for _ in 0..2 {
        assert!(tokio::time::timeout(TIMEOUT, files.publish(&impatient, "1")).await?.is_err());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_passes_a_frozen_publisher_which_then_ends_well_too() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    let client = cluster.connect(0).await?.with_timeout(TIMEOUT);
    for (host, version) in ["1", "2"].into_iter().enumerate() {
        let files = Files(vec![("shard".into(), vec![host as u8; 24 << 20].into())]);
        let repeat = async {
            files.publish(&cluster.connect(host).await?.with_timeout(TIMEOUT), version).await?;
            assert_eq!(files.on_disks(&cluster), [0, 1]);
            Ok(())
        };

        let is_sending = |at: Progress| at.stage == Stage::Saving && at.done_bytes > 100_000;
        files.publish_through(&client, version, is_sending, repeat).await?;

        assert_eq!(files.on_disks(&cluster), [0, 1]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn many_versions_of_one_model_are_published_at_once() -> Result<()> {
    let cluster = LocalCluster::start(options(4, &[])).await?;
    let publish = async |version: usize| {
        let client = cluster.connect(version % 4).await?.with_timeout(TIMEOUT);
        let files = Files(vec![("shard".into(), version.to_string().into())]);
        anyhow::Ok(files.publish(&client, &version.to_string()).await?)
    };

    futures::future::try_join_all((0..48).map(publish)).await.map(drop)
}
