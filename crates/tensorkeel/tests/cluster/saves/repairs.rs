//! Repairs among hosts and disks that keep failing.

use tensorkeel_cluster::Disk;
use tensorkeel_core::weights::publish::socket_beside;

use super::upkeep::{flip, saved_on};
use super::*;

async fn publish_many(client: &Client, versions: u64) -> Result<Vec<Files>> {
    let versions = Vec::from_iter((0..versions).map(|version| Files::new([2 * version])));
    for (version, files) in versions.iter().enumerate() {
        files.publish(client, &version.to_string()).await?;
    }
    Ok(versions)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_restarts_in_a_loop_is_replaced() -> Result<()> {
    let (cluster, files, holders) = saved_on(4, &["--repair-after=3s"]).await?;
    // From now on it ends just after it has joined.
    cluster.kill(holders[1]).await?;
    let socket = socket_beside(&cluster.socket(holders[1])?);
    fs::remove_file(&socket).and_then(|()| fs::create_dir(&socket))?;

    until("there are two copies again", async || {
        assert!(cluster.restart(holders[1], Disk::Empty).await.is_err());
        sleep(Duration::from_millis(300)).await;
        Ok(files.on_disks(&cluster).len() == 2)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repair_goes_on_past_a_silent_newcomer() -> Result<()> {
    let cluster = LocalCluster::start(options(4, &["--repair-after=1s"])).await?;
    let versions = publish_many(&cluster.connect(3).await?, 24).await?;
    let newcomer = cluster.add_host().await?;

    cluster.pause(3)?;
    cluster.pause(newcomer)?;

    let is_safe = |files: &Files| files.on_disks(&cluster).iter().filter(|&&host| host < 3).count() >= 2;
    until("all have two copies on running hosts", async || Ok(versions.iter().all(is_safe))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_move_apart_when_one_host_of_the_other_rack_is_back() -> Result<()> {
    let racks = ["a", "a", "a", "b", "b", "b", "b"].map(String::from).into();
    let cluster = LocalCluster::start(ClusterOptions { racks, ..options(7, &["--repair-after=4s"]) }).await?;
    for host in 3..7 {
        cluster.kill(host).await?;
    }
    let versions = publish_many(&cluster.connect(0).await?, 24).await?;

    cluster.restart(3, Disk::Same).await?;

    until("they are apart", async || Ok(versions.iter().all(|it| it.on_disks(&cluster).contains(&3)))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hung_disk_is_replaced_and_keeps_neither_its_engines_nor_its_drain_waiting() -> Result<()> {
    let (cluster, files, holders) = saved_on(4, &["--repair-after=1s", "--scrub-interval=1s"]).await?;
    let hung = holders[1];
    // Whoever opens a pipe that has no writer waits for ever.
    cluster.pause(hung)?;
    for path in files_on(&cluster, hung) {
        fs::remove_file(&path)?;
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU)?;
    }
    cluster.resume(hung).await?;

    let client = cluster.connect(hung).await?;
    let loaded = client.with_timeout(TIMEOUT).weights(MODEL, "1").await?;
    assert!(*loaded.shard(&files.0[1].0).await? == files.0[1].1);

    until("its copy is made anew", async || {
        let counted = counted(&cluster, &client.locate(MODEL, "1").await?, &[hung]).await?;
        Ok(counted.len() == 2)
    })
    .await?;
    client.set_draining(&cluster.name(hung), true).await?;
    until("it is drained", async || Ok(client.remains(&cluster.name(hung)).await?.is_drained())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_copy_on_a_disk_that_nobody_reads_is_not_reported_for_as_long_as_it_hangs() -> Result<()> {
    let (cluster, _, _) = saved_on(2, &["--repair-after=1s"]).await?;
    let client = cluster.connect(0).await?;
    let is_reported = async |copies, is_settled| -> Result<bool> {
        let versions = client.overview().await?.versions.unwrap_or_default();
        Ok(versions.first().is_some_and(|it| it.copies == copies)
            && (client.status().await?.unsettled_shards == 0) == is_settled)
    };
    let (pipe, paths) = (cluster.data_dir(1)?.join("pipe"), files_on(&cluster, 1));
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU)?;
    for path in &paths {
        fs::rename(path, path.with_extension("aside"))?;
        fs::hard_link(&pipe, path)?;
    }

    until("one copy counts", async || is_reported(1, false).await).await?;

    paths.iter().try_for_each(|path| fs::rename(path.with_extension("aside"), path))?;
    let _writer = fs::File::options().read(true).write(true).open(&pipe)?;
    until("both count again", async || is_reported(2, true).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn rot_in_different_places_of_both_copies_of_one_shard_is_mended() -> Result<()> {
    let (cluster, files, _) = saved_on(2, &["--scrub-interval=200ms", "--repair-after=1s"]).await?;
    let whole = |shard: usize| fs::read(paths_of(&cluster, 0, &files.0[shard].1).remove(0));
    let expected: Vec<_> = (0..6).map(whole).collect::<Result<_, _>>()?;
    let flip_anywhere = |host, shard: usize, at: usize| {
        let mut bytes = expected[shard].clone();
        bytes[at] ^= 1;
        fs::write(paths_of(&cluster, host, &files.0[shard].1).remove(0), bytes)
    };

    (0..2).try_for_each(|host| cluster.pause(host))?;
    // Two chunks, one chunk twice, a chunk and the list of hashes, and both lists.
    for (host, at) in [(0, 5), (1, 599_000)] {
        flip(&cluster, host, &files.0[1].1, at)?;
        flip(&cluster, host, &files.0[2].1, at / 10)?;
        flip_anywhere(host, 3, at + 1_010)?;
        flip_anywhere(host, 5, 600_040 + host)?;
    }
    for host in 0..2 {
        cluster.resume(host).await?;
    }

    let is_whole = |host, shard: usize| {
        fs::read(paths_of(&cluster, host, &files.0[shard].1).remove(0)).is_ok_and(|it| it == expected[shard])
    };
    until("both are whole", async || Ok((0..6).all(|shard| is_whole(0, shard) && is_whole(1, shard)))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_copy_on_a_draining_host_is_copied_to_the_only_other_host() -> Result<()> {
    let (cluster, files, _) = saved_on(2, &["--repair-after=1s"]).await?;
    let (client, name) = (cluster.connect(0).await?, cluster.name(0));
    client.set_draining(&name, true).await?;
    until("it knows", async || Ok(client.status().await?.unsettled_shards == 6)).await?;
    cluster.kill(1).await?;

    let third = cluster.add_host().await?;

    assert_eq!(files.settled(&cluster, "1", &[1]).await?, [0, third]);
    assert_eq!(client.remains(&name).await?.saved_shards, 6);
    cluster.kill(0).await?;
    let loaded = cluster.connect(third).await?.with_timeout(TIMEOUT).weights(MODEL, "1").await?;
    assert!(*loaded.shard(&files.0[1].0).await? == files.0[1].1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_cannot_be_deleted_is_not_handed_over_again_and_again() -> Result<()> {
    let (cluster, files, _) = saved_on(3, &["--repair-after=4s", "--scrub-interval=1day"]).await?;
    let dir = files_on(&cluster, 0).first().and_then(|path| path.parent()).context("no files")?.to_owned();
    // Not even root can delete a file as a directory.
    replace_by_a_file(&cluster, &dir)?;
    let tries = || anyhow::Ok(cluster.log(0)?.matches("cannot delete weights").count());

    cluster.connect(0).await?.set_draining(&cluster.name(0), true).await?;

    until("it has tried", async || Ok(tries()? > 0)).await?;
    // Ten ticks. The damage that it has met meanwhile is worth another try.
    sleep(Duration::from_secs(10)).await;
    assert!(tries()? <= 3, "it has tried {} times", tries()?);
    files.settled(&cluster, "1", &[0]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_cannot_be_deleted_is_scrubbed_at_the_pace_of_its_size() -> Result<()> {
    let cluster = LocalCluster::start(options(3, &["--repair-after=1s", "--scrub-interval=100ms"])).await?;
    let client = cluster.connect(0).await?;
    // Five seconds' worth of scrubbing.
    client.publish("model", "1", Source::Buffers(vec![("shard".into(), vec![7; 80 << 20].into())])).await?;
    let dir = files_on(&cluster, 0).first().and_then(|path| path.parent()).context("no files")?.to_owned();
    replace_by_a_file(&cluster, &dir)?;
    let tries = || anyhow::Ok(cluster.log(0)?.matches("cannot delete weights").count() as u64);
    client.set_draining(&cluster.name(0), true).await?;
    until("it has tried", async || Ok(tries()? > 0)).await?;

    let (before, began) = (tries()?, std::time::Instant::now());
    sleep(Duration::from_secs(12)).await;

    let since = tries()? - before;
    assert!(since <= 3 + began.elapsed().as_secs() / 5, "it has tried {since} times");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_part_of_a_repair_that_ran_out_of_room_is_given_up() -> Result<()> {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let (cluster, files, _) = saved_on(2, &["--repair-after=2s"]).await?;
    let small = cluster.add_host().await?;
    // Only the smaller shards fit, and nothing shows that beforehand.
    let limit = Rlimit { current: Some(300_000), maximum: None };
    prlimit(Pid::from_raw(cluster.pid(small)? as i32), Resource::Fsize, limit)?;

    cluster.kill(1).await?;

    until("the repair is refused", async || Ok(cluster.log(0)?.contains("its disk is full"))).await?;
    until("the part is gone", async || Ok(files_on(&cluster, small).is_empty())).await?;
    assert!(files.on_disks(&cluster).contains(&0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn loads_that_wait_for_a_shard_that_is_damaged_everywhere_hold_up_no_other() -> Result<()> {
    for is_alone in [true, false] {
        let (cluster, files, holders) = saved_on(4, &[]).await?;
        let ((damaged, bytes), (sound, expected)) = (&files.0[0], &files.0[5]);
        holders.iter().try_for_each(|&host| flip(&cluster, host, bytes, 0))?;
        let other = (0..4).find(|host| !holders.contains(host));

        let load = async |host| {
            let client = cluster.connect(host).await?.with_timeout(TIMEOUT);
            let waiting = client.open_weights(MODEL, "1", Some(&[damaged])).await?;
            let loaded = client.open_weights(MODEL, "1", Some(&[sound])).await?;
            assert!(*loaded.shard(sound).await? == *expected);
            anyhow::Ok(waiting)
        };

        futures::future::try_join_all((0..4).filter(|&host| !is_alone || Some(host) == other).map(load))
            .await?;
    }
    Ok(())
}

/// In one step, since host 0 mends a folder that it finds half deleted.
fn replace_by_a_file(cluster: &LocalCluster, dir: &std::path::Path) -> Result<()> {
    use rustix::fs::{CWD, RenameFlags, renameat_with};

    let aside = cluster.data_dir(0)?.join("aside");
    fs::write(&aside, "")?;
    renameat_with(CWD, &aside, CWD, dir, RenameFlags::EXCHANGE)?;
    Ok(fs::remove_dir_all(aside)?)
}
