//! Holders that die, fall silent, lose their disks or return wrong bytes.

use std::fs;
use std::os::unix::fs::FileExt;

use anyhow::Context;

use super::*;

/// Changes one byte in every 64 KiB of what a host has written, apart from the start of each record.
fn flip_bits(cluster: &Fixture, host: usize, bits: u8) -> Result<()> {
    let folder = cluster.data_dir(host)?.join("cache/tensorkeel-cache");
    let path = fs::read_dir(folder)?.next().context("there is no file")??.path();
    let (bytes, file) = (fs::read(&path)?, fs::File::options().write(true).open(&path)?);
    for at in (40_000..bytes.len()).step_by(64 << 10).filter(|&at| bytes[at..at + 16] != [0; 16]) {
        file.write_all_at(&[bytes[at] ^ bits], at as u64)?;
    }
    Ok(file.sync_all()?)
}

#[tokio::test]
async fn a_node_whose_drives_cannot_be_opened_serves_from_memory_and_says_so() -> Result<()> {
    let node_args = vec!["--cache-dirs=/dev/null/a,/dev/null/b".into()];
    let cluster = start(ClusterOptions { node_args, ..with_disks(1) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..2, MIB)).await?;

    assert_eq!(read(&cluster, 0, "agent").await?, [0, 1]);
    eventually("both are counted", async || Ok(disk(&cluster, 0).await?.failed_drives == 2)).await
}

#[tokio::test]
async fn nodes_whose_drives_cannot_be_opened_keep_standby_copies_instead() -> Result<()> {
    let node_args = vec!["--cache-dirs=/dev/null/a".into()];
    let cluster = crate::fixture::Fixture::with(ClusterOptions { node_args, ..with_disks(2) }).await?;
    for host in 0..2 {
        eventually("it has failed", async || Ok(disk(&cluster, host).await?.failed_drives == 1)).await?;
    }

    cluster.caches[0].open("agent").await?.append(blocks(0..4, MIB)).await?;

    eventually("the other host has a copy", async || {
        Ok(cluster.clients[1].namespaces().await?.iter().map(|it| it.bytes).sum::<u64>() >= 8 << 20)
    })
    .await
}

#[tokio::test]
async fn sessions_and_keys_outlast_the_host_that_wrote_them() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    cluster.caches[0].put(blocks(10..13, MIB)).await?;
    append(&cluster, 0, "agent", 0..4).await?;

    cluster.kill(0).await?;

    assert_eq!(read(&cluster, 1, "agent").await?, [0, 1, 2, 3]);
    eventually("the keys are found", async || {
        Ok(numbers(&cluster.caches[2].resolve(&keys(10..13)).await?) == [10, 11, 12])
    })
    .await
}

#[tokio::test]
async fn a_silent_home_and_holder_is_read_around_and_written_around() -> Result<()> {
    // No repair may do what the writers should.
    let cluster =
        start(ClusterOptions { node_args: vec!["--repair-after=180s".into()], ..with_disks(5) }).await?;
    append(&cluster, 0, "agent", 0..4).await?;
    cluster.pause(0)?;

    for host in 1..5 {
        eventually("its shard answers", async || Ok(cluster.caches[host].home("agent").await.is_ok()))
            .await?;
    }
    assert_eq!(read(&cluster, 1, "agent").await?, [0, 1, 2, 3]);
    let appends = (1..5).map(|host| append_as_host(&cluster, host));
    futures::future::try_join_all(appends).await?;
    Ok(())
}

async fn append_as_host(cluster: &Fixture, host: usize) -> Result<()> {
    let name = cluster.name_owned_by(host, "other").await?;
    append(cluster, host, &name, 10 + host as u32..11 + host as u32).await?;
    eventually("it would outlast a second host", async || {
        let story = cluster.clients[host].explain(crate::fixture::NAMESPACE, &name).await?;
        Ok(story.record.and_then(|it| it.on_disk).is_some_and(|it| it.redundant_blocks == 1))
    })
    .await
}

#[tokio::test]
async fn a_wiped_host_s_fragments_are_made_again_so_that_another_may_be_lost() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    append(&cluster, 0, "agent", 0..4).await?;
    cluster.caches[0].fork("agent", "child", Some(2)).await?;
    push_out(&cluster, 0).await?;

    cluster.kill(1).await?;
    cluster.restart(1, true).await?;
    eventually("it has them again", async || Ok(fragments(&cluster, 0..4).await? == [4; 4])).await?;
    cluster.caches[0].free("agent").await?;
    eventually("the child's are left", async || Ok(fragments(&cluster, 0..4).await? == [2; 4])).await?;
    cluster.wait_ready().await?;
    cluster.kill(2).await?;

    assert_eq!(read(&cluster, 3, "child").await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn a_restarted_host_serves_what_is_still_listed_and_erases_what_was_freed_meanwhile() -> Result<()> {
    let cluster =
        start(ClusterOptions { node_args: vec!["--cache-stripe=1+0".into()], ..with_disks(3) }).await?;
    append(&cluster, 0, "kept", 0..3).await?;
    append(&cluster, 0, "freed", 3..6).await?;
    cluster.kill(0).await?;
    assert_eq!(cluster.caches[1].read("kept").await?.missed(), 3);
    cluster.caches[1].free("freed").await?;
    cluster.caches[1].open("kept").await?.truncate(2).await?;

    cluster.restart(0, false).await?;

    assert_eq!(read(&cluster, 2, "kept").await?, [0, 1]);
    assert!(matches!(cluster.caches[2].read("freed").await, Err(Error::Miss(_))));
    eventually("only those are left", async || Ok(fragments(&cluster, 0..3).await? == [2, 0, 0])).await
}

#[tokio::test]
async fn flipped_bits_on_one_host_cost_nothing_and_on_two_a_miss() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    push_out(&cluster, 0).await?;

    flip_bits(&cluster, 1, 1)?;
    assert_eq!(read(&cluster, 1, "agent").await?, [0, 1, 2]);
    assert!(disk(&cluster, 1).await?.errors > 0);

    push_out(&cluster, 1).await?;
    flip_bits(&cluster, 2, 1)?;
    // What was found rotten on host 1 may have been made again by now.
    flip_bits(&cluster, 1, 2)?;
    assert_eq!(cluster.caches[3].read("agent").await?.missed(), 3);
    Ok(())
}

#[tokio::test]
async fn a_cut_inside_a_chunk_that_has_rotted_in_memory_keeps_the_blocks_of_the_drives() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    for (name, first) in [("truncated", 0), ("forked", 10)] {
        let session = cluster.caches[0].open(name).await?;
        session.append(blocks(first..first + 3, 4096)).await?;
        written(&cluster, 0).await?;
        cluster.damage_memory(0, &blocks(first + 1..first + 2, 4096)[0].1)?;

        let cut = match name {
            "truncated" => session.truncate(2).await.map(|_| name)?,
            _ => cluster.caches[0].fork(name, "child", Some(2)).await.map(|_| "child")?,
        };

        assert_eq!(read(&cluster, 1, cut).await?, [first, first + 1]);
    }
    Ok(())
}

#[tokio::test]
async fn a_chunk_that_rots_before_it_is_written_does_not_keep_a_sound_one_from_the_drives() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    let session = cluster.caches[0].open("rotten").await?;
    session.append(blocks(0..3, 4096)).await?;
    cluster.damage_memory(0, &blocks(1..2, 4096)[0].1)?;
    written(&cluster, 0).await?;

    cluster.caches[0].open("sound").await?.append(blocks(0..3, 4096)).await?;
    written(&cluster, 0).await?;
    push_out(&cluster, 0).await?;

    assert_eq!(read(&cluster, 1, "sound").await?, [0, 1, 2]);
    Ok(())
}

/// Has a stand-in give up its copies, by a drain or not, once the first holder is back with copies that have rotted.
async fn give_way_to_rotten_copies(by_drain: bool) -> Result<()> {
    let node_args = vec!["--cache-stripe=1+1".into(), "--repair-after=6s".into()];
    let cluster = start(ClusterOptions { node_args, ..with_disks(3) }).await?;
    let comes_to = async |host, count| {
        eventually("it has so many", async || Ok(fragments(&cluster, [host]).await? == [count])).await
    };
    append(&cluster, 0, "agent", 0..3).await?;
    let (rotten, stand_in) = if fragments(&cluster, [1]).await? == [3] { (1, 2) } else { (2, 1) };
    cluster.kill(rotten).await?;
    comes_to(stand_in, 3).await?;
    cluster.pause(stand_in)?;
    cluster.restart(rotten, false).await?;
    comes_to(rotten, 3).await?;
    flip_bits(&cluster, rotten, 1)?;

    cluster.clients[0].set_draining(&cluster.name(stand_in), by_drain).await?;
    cluster.resume(stand_in).await?;
    comes_to(stand_in, 0).await?;

    cluster.clients[0].set_draining(&cluster.name(stand_in), false).await?;
    cluster.wait_ready().await?;
    cluster.kill(0).await?;
    assert_eq!(read(&cluster, stand_in, "agent").await?, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn a_stand_in_erases_no_copy_for_one_that_has_rotted() -> Result<()> {
    give_way_to_rotten_copies(false).await
}

#[tokio::test]
async fn a_drain_erases_no_copy_for_one_that_has_rotted() -> Result<()> {
    give_way_to_rotten_copies(true).await
}

#[tokio::test]
async fn a_host_that_is_told_to_stop_writes_what_waits_and_keeps_its_fragments() -> Result<()> {
    let cluster =
        start(ClusterOptions { node_args: vec!["--cache-stripe=1+0".into()], ..with_disks(3) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..3, 4096)).await?;

    cluster.terminate(0).await?;
    cluster.restart(0, false).await?;

    eventually("it has found it", async || Ok(fragments(&cluster, 0..3).await? == [1, 0, 0])).await
}

#[tokio::test]
async fn sessions_and_keys_outlast_a_stop_of_the_whole_cluster_and_what_was_freed_does_not() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    append(&cluster, 0, "freed", 0..2).await?;
    append(&cluster, 1, "agent", 2..4).await?;
    cluster.caches[2].open("agent").await?.append(blocks(4..6, 4096)).await?;
    cluster.caches[3].put(blocks(10..13, 4096)).await?;
    cluster.caches[0].free("freed").await?;

    cluster.stop().await?;
    cluster.start_again().await?;

    assert_eq!(read(&cluster, 0, "agent").await?, [2, 3, 4, 5]);
    assert_eq!(numbers(&cluster.caches[1].resolve(&keys(10..13)).await?), [10, 11, 12]);
    assert!(matches!(cluster.caches[0].read("freed").await, Err(Error::Miss(_))));
    Ok(())
}

#[tokio::test]
async fn a_host_whose_drives_cannot_be_used_is_written_around_and_reads_the_others() -> Result<()> {
    let cluster = start(with_disks(3)).await?;
    cluster.kill(1).await?;
    let cache = cluster.data_dir(1)?.join("cache");
    fs::remove_dir_all(&cache).and_then(|()| fs::write(&cache, "not a folder"))?;
    cluster.restart(1, false).await?;
    cluster.wait_ready().await?;

    append(&cluster, 0, "agent", 0..3).await?;

    eventually("two hosts have a copy", async || Ok(fragments(&cluster, 0..3).await? == [3, 0, 3])).await?;
    push_out(&cluster, 0).await?;
    assert_eq!(read(&cluster, 1, "agent").await?, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn what_is_only_on_disk_outlasts_a_whole_rack_even_one_of_two() -> Result<()> {
    for racks in [["a", "a", "a", "b", "b", "b"], ["a", "a", "a", "b", "c", "d"]] {
        let cluster =
            start(ClusterOptions { racks: racks.map(String::from).into(), ..with_disks(6) }).await?;
        for host in 0..6 {
            append(&cluster, host, &format!("agent-{host}"), 2 * host as u32..2 * host as u32 + 2).await?;
        }
        for host in 3..6 {
            push_out(&cluster, host).await?;
        }

        // Paused first, so that nothing is mended between one death and the next.
        (0..3).try_for_each(|host| cluster.pause(host))?;
        for host in 0..3 {
            cluster.kill(host).await?;
        }

        for host in 0..6 {
            assert_eq!(read(&cluster, 3, &format!("agent-{host}")).await?, [2 * host, 2 * host + 1]);
        }
    }
    Ok(())
}

/// Reads of host 0's cache file block while the file that `HANG` names exists.
const HANGING_READS: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t len, off64_t at) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/host-0/") && strstr(path, "/tensorkeel-cache/"))
        while (!access(getenv("HANG"), F_OK)) usleep(100000);
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, len, at);
}
"#;

#[tokio::test]
async fn a_hung_drive_counts_as_failed_is_made_up_for_and_holds_up_no_drain() -> Result<()> {
    // Not in /tmp, which may forbid libraries.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let [source, library, hang] =
        ["hang.c", "hang.so", "hang"].map(|it| dir.path().join(it).display().to_string());
    fs::write(&source, HANGING_READS)?;
    let built = std::process::Command::new("cc")
        .args(["-shared", "-fPIC", "-o", &library, &source, "-ldl"])
        .status()?;
    assert!(built.success());
    let mut options = with_disks(5);
    options.node_env.extend([("LD_PRELOAD".into(), library), ("HANG".into(), hang.clone())]);
    let cluster = start(options).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    push_out(&cluster, 0).await?;
    eventually("only the agent is left", async || Ok(fragments(&cluster, [0]).await? == [3])).await?;

    fs::write(&hang, "")?;

    assert_eq!(read(&cluster, 0, "agent").await?, [0, 1, 2]);
    eventually("it has failed", async || Ok(disk(&cluster, 0).await?.failed_drives == 1)).await?;
    eventually("the others have all", async || Ok(fragments(&cluster, 1..5).await? == [3; 4])).await?;
    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);
    Ok(())
}

#[tokio::test]
async fn a_holder_that_was_cut_off_briefly_has_its_fragments_of_the_forks_of_freed_parents() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    let (cache, mut families) = (&cluster.caches[0], Vec::new());
    for (first, owner) in (0..).step_by(2).zip(0..3) {
        let parent = cluster.name_owned_by(owner, "parent").await?;
        append(&cluster, 0, &parent, first..first + 2).await?;
        families.push((parent, cluster.name_owned_by(owner, "child").await?));
    }

    cluster.isolate(3).await?;
    // Any longer, and the others could find it silent, which starts a repair of its own.
    let cut = tokio::time::sleep(Duration::from_millis(950));
    for (parent, child) in &families {
        eventually("it is forked", async || Ok(cache.fork(parent, child, Some(1)).await.is_ok())).await?;
        eventually("it is freed", async || Ok(cache.free(parent).await.is_ok())).await?;
    }
    cut.await;
    cluster.heal().await?;

    eventually("the forks are whole", async || Ok(fragments(&cluster, 0..4).await? == [3; 4])).await
}
