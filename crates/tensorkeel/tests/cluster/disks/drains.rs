//! A drain ends only once the disk tier has finished, and its undo costs nothing.

use std::time::Duration;

use tensorkeel_client::Retention;

use super::*;

#[tokio::test]
async fn a_drain_that_is_undone_halfway_loses_no_fragment() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster =
        start(ClusterOptions { node_args, disk_bytes_per_s: Some(8 << 20), ..with_disks(3) }).await?;
    append(&cluster, 0, "agent", 0..10).await?;
    cluster.clients[1].set_draining("host-0", true).await?;
    eventually("it has begun", async || Ok(fragments(&cluster, 1..3).await? != [0, 0])).await?;

    cluster.clients[1].set_draining("host-0", false).await?;

    eventually("it has all again", async || Ok(fragments(&cluster, 0..3).await? == [10, 0, 0])).await
}

#[tokio::test]
async fn a_drain_waits_for_what_has_yet_to_be_written() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster =
        start(ClusterOptions { node_args, disk_bytes_per_s: Some(MIB as u64 / 3), ..with_disks(3) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..1, MIB)).await?;

    cluster.command(1, &["drain", "host-0"]).await?;

    assert_eq!(disk(&cluster, 0).await?.queued_bytes, 0);
    Ok(())
}

#[tokio::test]
async fn a_drain_waits_for_drives_that_are_being_opened() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster =
        start(ClusterOptions { node_args, disk_bytes_per_s: Some(1 << 20), ..with_disks(3) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..1, 256 << 10)).await?;
    written(&cluster, 0).await?;
    cluster.kill(0).await?;
    cluster.restart(0, false).await?;

    cluster.command(1, &["drain", "host-0"]).await?;

    cluster.kill(0).await?;
    assert_eq!(fragments(&cluster, 1..3).await?.iter().sum::<u64>(), 1);
    Ok(())
}

#[tokio::test]
async fn a_drain_outlasts_a_stall_of_its_node_that_is_shorter_than_its_timeout() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    cluster.pause(3)?;

    let (report, resumed) = tokio::join!(cluster.command(0, &["drain", "host-3"]), async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        cluster.resume(3).await
    });

    resumed?;
    assert_eq!(report?["drained"], true);
    Ok(())
}

#[tokio::test]
async fn a_drain_erases_no_fragment_whose_read_is_only_late() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster =
        start(ClusterOptions { node_args, disk_bytes_per_s: Some(2 << 20), ..with_disks(3) }).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    cluster.clients[1].set_draining("host-0", true).await?;
    eventually("it reads", async || Ok(cluster.status(0).await?.disk_read_bytes > 0)).await?;

    cluster.pause(0)?;
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster.resume(0).await?;

    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);
    assert!(fragments(&cluster, 1..3).await?.iter().sum::<u64>() >= 3);
    Ok(())
}

#[tokio::test]
async fn a_drain_hands_over_a_spare_whose_fragments_are_lost() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster = start(ClusterOptions { node_args, ..with_disks(5) }).await?;
    append(&cluster, 3, "orphan", 0..2).await?;
    assert_eq!(read(&cluster, 0, "orphan").await?, [0, 1]);
    cluster.kill(3).await?;
    crate::holders::shards_leave(&cluster, 3).await?;

    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);

    cluster.kill(0).await?;
    assert_eq!(read(&cluster, 1, "orphan").await?, [0, 1]);
    Ok(())
}

/// Host 0 has three fragments, and the drive of host 1 is full.
async fn with_a_full_heir() -> Result<Fixture> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster = start(ClusterOptions { node_args, disk_bytes: 10 << 20, ..with_disks(2) }).await?;
    // What is handed over keeps its age, and must not be the idlest.
    append(&cluster, 1, "idle", 3..6).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    append(&cluster, 1, "other", 6..9).await?;
    // As one chunk, or the last would go to the drives that have more room.
    cluster.caches[1].open("other").await?.append(blocks(9..12, MIB)).await?;
    written(&cluster, 1).await?;
    assert_eq!(fragments(&cluster, [0, 1]).await?, [3, 7]);
    Ok(cluster)
}

/// The drain of host 0 hands over all but its fragments, and fails for a reason that has `why` in it.
pub(super) async fn is_stuck(cluster: &Fixture, why: &str) -> Result<()> {
    cluster.clients[1].set_draining("host-0", true).await?;
    eventually("only fragments are left", async || {
        let remains = cluster.clients[1].remains("host-0").await?;
        assert!(!remains.is_drained());
        Ok(remains.in_memory() == 0 && remains.obstacle.is_some_and(|it| it.contains(why)))
    })
    .await?;
    let report = cluster.command(1, &["drain", "host-0", "--stall-timeout=1s"]).await?;
    assert!(report["error"].is_string(), "{report}");
    Ok(())
}

#[tokio::test]
async fn a_drain_evicts_nothing_from_full_drives_and_ends_once_they_have_room() -> Result<()> {
    let cluster = with_a_full_heir().await?;

    is_stuck(&cluster, "drives have no room").await?;

    assert_eq!(fragments(&cluster, 0..2).await?, [3, 7]);
    cluster.caches[1].free("other").await?;
    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);
    assert_eq!(fragments(&cluster, 0..2).await?, [0, 6]);
    Ok(())
}

#[tokio::test]
async fn a_drain_evicts_from_full_drives_if_the_operator_accepts_that() -> Result<()> {
    let cluster = with_a_full_heir().await?;

    assert_eq!(cluster.command(1, &["drain", "host-0", "--evict"]).await?["drained"], true);

    assert_eq!(read(&cluster, 1, "agent").await?, [0, 1, 2]);
    // That does not hold for the next drain.
    cluster.command(1, &["drain", "host-0", "--undo"]).await?;
    eventually("it has them back", async || Ok(fragments(&cluster, [0]).await? == [3])).await?;
    append(&cluster, 1, "later", 12..19).await?;
    is_stuck(&cluster, "drives have no room").await
}

#[tokio::test]
async fn a_drain_keeps_its_fragments_if_no_other_host_has_drives() -> Result<()> {
    let cluster = start(with_disks(2)).await?;
    cluster.terminate(1).await?;
    let cache = cluster.data_dir(1)?.join("cache");
    std::fs::remove_dir_all(&cache).and_then(|()| std::fs::write(&cache, "not a folder"))?;
    cluster.restart(1, false).await?;
    append(&cluster, 0, "agent", 0..3).await?;

    is_stuck(&cluster, "has drives").await?;

    assert_eq!(fragments(&cluster, [0]).await?, [3]);
    assert_eq!(cluster.command(1, &["drain", "host-0", "--evict"]).await?["drained"], true);
    Ok(())
}

#[tokio::test]
async fn a_drain_ends_although_sessions_of_several_hosts_have_the_same_blocks() -> Result<()> {
    const HOSTS: usize = 7;
    let cluster = start(with_disks(HOSTS)).await?;
    for prompt in 0..3 {
        for host in 0..HOSTS {
            let session = cluster.caches[host].open(&format!("agent-{prompt}-{host}")).await?;
            session.append(blocks(prompt..prompt + 1, MIB)).await?;
            written(&cluster, host).await?;
        }
    }

    for host in 1..HOSTS {
        let name = format!("host-{host}");
        cluster.clients[0].set_draining(&name, true).await?;
        eventually("its drives are empty", async || Ok(fragments(&cluster, [host]).await? == [0])).await?;
        cluster.clients[0].set_draining(&name, false).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_view_counts_as_use_after_a_drain_has_moved_a_session_that_is_partly_on_disk() -> Result<()> {
    let cluster = start(with_disks(3)).await?;
    let (cache, later) = (&cluster.caches[0], &cluster.caches[1]);
    let is_freed = async |name| anyhow::Ok(matches!(later.home(name).await, Err(Error::Miss(_))));
    let seconds = |it| Retention::WhileUsed(Duration::from_secs(it));
    for number in 0..4 {
        append(&cluster, 0, "agent", number..number + 1).await?;
    }
    let session = cache.open("agent").await?;
    push_out(&cluster, 0).await?;
    let view = session.resolve_first(1).await?;
    cache.retain("agent", seconds(8)).await?;

    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);

    later.open("unused").await?;
    later.retain("unused", seconds(11)).await?;
    eventually("a longer lifetime has ended", async || is_freed("unused").await).await?;
    assert!(!is_freed("agent").await?);
    drop(view);
    eventually("it is freed", async || is_freed("agent").await).await
}

#[tokio::test]
async fn a_view_of_a_freed_session_on_a_drained_host_is_no_use_of_the_next_of_its_name() -> Result<()> {
    let cluster = start(with_disks(3)).await?;
    let later = &cluster.caches[1];
    for number in 0..4 {
        append(&cluster, 0, "agent", number..number + 1).await?;
    }
    let session = cluster.caches[0].open("agent").await?;
    push_out(&cluster, 0).await?;
    let _view = session.resolve_first(1).await?;
    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);

    later.free("agent").await?;
    later.open("agent").await?;
    later.retain("agent", Retention::WhileUsed(Duration::from_secs(4))).await?;

    eventually("it is freed", async || Ok(matches!(later.home("agent").await, Err(Error::Miss(_))))).await
}

#[tokio::test]
async fn what_is_appended_while_every_host_is_being_drained_outlasts_a_stop() -> Result<()> {
    let cluster = start(with_disks(3)).await?;
    for host in ["host-0", "host-1"] {
        assert_eq!(cluster.command(2, &["drain", host]).await?["drained"], true);
    }
    cluster.clients[2].set_draining("host-2", true).await?;
    eventually("it knows", async || Ok(cluster.clients[2].map().await?.members.iter().all(|it| it.draining)))
        .await?;

    append(&cluster, 2, "agent", 0..2).await?;

    cluster.stop().await?;
    cluster.start_again().await?;
    eventually("it is read", async || Ok(read(&cluster, 2, "agent").await.is_ok_and(|it| it == [0, 1]))).await
}

#[tokio::test]
async fn what_a_drain_hands_over_keeps_its_place_in_the_order_of_eviction() -> Result<()> {
    for restarts in [false, true] {
        let node_args = vec!["--cache-stripe=1+0".into()];
        let options = ClusterOptions { node_args, disk_bytes: 10 << 20, ..with_disks(2) };
        let cluster = Fixture::without_spares(options).await?;
        append(&cluster, 0, "old", 0..4).await?;
        push_out(&cluster, 0).await?;
        // Far longer than a fragment is on its way.
        tokio::time::sleep(Duration::from_secs(3)).await;
        append(&cluster, 1, "recent", 4..6).await?;
        if restarts {
            cluster.stop().await?;
            cluster.start_again().await?;
            cluster.wait_ready().await?;
        }

        assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);
        append(&cluster, 1, "new", 6..11).await?;

        push_out(&cluster, 1).await?;
        assert_eq!([read(&cluster, 1, "recent").await?, read(&cluster, 1, "old").await?], [[4, 5], [0, 1]]);
    }
    Ok(())
}

#[tokio::test]
async fn what_a_repair_makes_again_keeps_its_place_in_the_order_of_eviction() -> Result<()> {
    let node_args = vec!["--cache-stripe=2+1".into()];
    let options = ClusterOptions { node_args, disk_bytes: 10 << 20, ..with_disks(3) };
    let cluster = Fixture::without_spares(options).await?;
    append(&cluster, 1, "z", 0..10).await?;
    // Far longer than a fragment is on its way.
    tokio::time::sleep(Duration::from_secs(3)).await;
    append(&cluster, 1, "a", 10..12).await?;

    cluster.terminate(0).await?;
    cluster.restart(0, true).await?;
    cluster.wait_ready().await?;
    eventually("all is made again", async || Ok(fragments(&cluster, 0..3).await? == [12; 3])).await?;
    append(&cluster, 1, "new", 12..24).await?;

    assert!(fragments(&cluster, [0]).await?[0] < 22);
    cluster.kill(1).await?;
    eventually("it is read", async || Ok(read(&cluster, 2, "a").await.is_ok_and(|it| it == [10, 11]))).await
}

#[tokio::test]
async fn a_repair_onto_a_drive_that_is_too_small_keeps_pinned_forks() -> Result<()> {
    let options = ClusterOptions { node_args: vec!["--cache-stripe=2+1".into()], ..with_disks(3) };
    let cluster = Fixture::without_spares(options).await?;
    let (cache, names) = (&cluster.caches[1], Vec::from_iter((0..8).map(|it| format!("{it}"))));
    // Repair goes by name. So each fork gains its fragment from its parent, and the last sessions evict.
    for (number, name) in (0..).zip(&names) {
        append(&cluster, 1, name, number..number + 1).await?;
        cache.fork(name, &format!("{name}-fork"), None).await?;
        cache.retain(&format!("{name}-fork"), Retention::Pinned).await?;
    }
    let others = Vec::from_iter((100..140).map(|it| format!("z{it}")));
    for (number, name) in (100..).zip(&others) {
        append(&cluster, 1, name, number..number + 1).await?;
    }

    cluster.terminate(0).await?;
    cluster.set_binary(&with_small_drives(&cluster)?);
    cluster.restart(0, true).await?;
    cluster.wait_ready().await?;
    eventually("it is nearly full", async || Ok(fragments(&cluster, [0]).await?[0] >= 14)).await?;
    // Time for a wrong eviction. A test that waits in vain passes.
    tokio::time::sleep(Duration::from_secs(3)).await;

    for name in names.iter().chain(&others) {
        cache.free(name).await?;
    }
    eventually("the forks are whole", async || Ok(fragments(&cluster, 0..3).await? == [8; 3])).await
}

#[tokio::test]
async fn a_repair_evicts_nothing_while_another_host_has_room() -> Result<()> {
    let node_args = vec!["--cache-stripe=2+1".into()];
    let cluster = Fixture::without_spares(ClusterOptions { node_args, ..with_disks(4) }).await?;
    for number in 0..30 {
        append(&cluster, 1, &format!("agent-{number}"), number..number + 1).await?;
    }
    let before = fragments(&cluster, 0..4).await?;
    let host = (0..4).find(|&host| host != 1 && before[host] == 30).expect("three hosts have them");

    cluster.terminate(host).await?;
    cluster.set_binary(&with_small_drives(&cluster)?);
    cluster.restart(host, true).await?;

    cluster.wait_ready().await?;
    eventually("all is made again", async || Ok(fragments(&cluster, 0..4).await?.iter().sum::<u64>() == 90))
        .await
}

/// A program that starts a node with 10 MiB of drives.
fn with_small_drives(cluster: &Fixture) -> Result<std::path::PathBuf> {
    let (smaller, binary) = (cluster.dir().join("smaller"), env!("CARGO_BIN_EXE_tensorkeel"));
    let script = format!("#!/bin/bash\nexec '{binary}' \"${{@/#--cache-disk=*/--cache-disk=10MiB}}\"\n");
    // A file that this process had written could still be open in a child of another test, and so not be run.
    let write = ["-c", r#"printf %s "$1" >"$0" && chmod +x "$0""#];
    assert!(std::process::Command::new("sh").args(write).arg(&smaller).arg(script).status()?.success());
    Ok(smaller)
}
