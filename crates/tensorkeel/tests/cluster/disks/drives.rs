//! One host's drives: their size, their opening, and what they evict.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use tensorkeel_client::Retention;

use super::*;

/// While the file that `FAULT` names exists, writes to the cache's files under `FAILING` fail, reads under
/// `UNREADABLE` fail, reads under `HANGING` block, and so do writes under `STALLING`.
const FAULTS: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int strikes(int fd, const char *kind) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return getenv(kind) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv(kind))
        && strstr(path, "/tensorkeel-cache/") && !access(getenv("FAULT"), F_OK);
}
ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
    if (strikes(fd, "FAILING")) return errno = EIO, -1;
    while (strikes(fd, "STALLING")) usleep(10000);
    return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, len, at);
}
ssize_t pread64(int fd, void *to, size_t len, off64_t at) {
    if (strikes(fd, "UNREADABLE")) return errno = EIO, -1;
    while (strikes(fd, "HANGING")) usleep(100000);
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, len, at);
}
"#;

/// Gives the nodes a fault of this `kind` for paths with `part`. It strikes while the folder that is returned has a file `fault`.
fn prepare_fault(options: &mut ClusterOptions, kind: &str, part: &str) -> Result<tempfile::TempDir> {
    // Not in /tmp, which may forbid libraries.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let [source, library, fault] =
        ["faults.c", "faults.so", "fault"].map(|it| dir.path().join(it).display().to_string());
    fs::write(&source, FAULTS)?;
    let built = std::process::Command::new("cc")
        .args(["-shared", "-fPIC", "-o", &library, &source, "-ldl"])
        .status()?;
    assert!(built.success());
    options.node_env.extend([
        ("LD_PRELOAD".into(), library),
        ("FAULT".into(), fault),
        (kind.into(), part.into()),
    ]);
    Ok(dir)
}

#[tokio::test]
async fn a_restart_with_another_size_keeps_what_fits_and_what_is_pinned() -> Result<()> {
    let options = ClusterOptions { disk_bytes: 18 << 20, ..with_disks(1) };
    let (cluster, dir) = (start(options).await?, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let restart_with = async |size: &str| {
        let (script, binary) = (dir.path().join(size), env!("CARGO_BIN_EXE_tensorkeel"));
        let text = format!("#!/bin/bash\nexec '{binary}' \"${{@/#--cache-disk=*/--cache-disk={size}}}\"\n");
        // A file that this process had written could still be open in a child of another test, and so not be run.
        fs::write(script.with_extension("text"), text)?;
        std::process::Command::new("cp").arg(script.with_extension("text")).arg(&script).status()?;
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755))?;
        cluster.stop().await?;
        cluster.set_binary(&script);
        anyhow::Ok(cluster.start_again().await?)
    };
    append(&cluster, 0, "idle", 0..10).await?;
    append(&cluster, 0, "agent", 10..15).await?;
    cluster.caches[0].retain("agent", Retention::Pinned).await?;

    restart_with("32MiB").await?;
    eventually("it is larger", async || Ok(disk(&cluster, 0).await?.capacity_bytes > 30 << 20)).await?;
    assert_eq!(read(&cluster, 0, "idle").await?, Vec::from_iter(0..10));

    restart_with("8MiB").await?;
    let folder = cluster.data_dir(0)?.join("cache/tensorkeel-cache");
    let is_smaller = async || {
        Ok(fs::read_dir(&folder)?.flatten().all(|it| it.metadata().is_ok_and(|it| it.len() == 8 << 20)))
    };
    eventually("it is smaller", is_smaller).await?;
    assert_eq!(read(&cluster, 0, "agent").await?, Vec::from_iter(10..15));
    assert_eq!(read(&cluster, 0, "idle").await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn a_drive_that_gives_only_errors_is_made_up_for_and_taken_back_once_it_works() -> Result<()> {
    let mut options = with_disks(5);
    let dir = prepare_fault(&mut options, "UNREADABLE", "/host-0/")?;
    let cluster = start(options).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    push_out(&cluster, 0).await?;
    eventually("only the agent is left", async || Ok(fragments(&cluster, [0]).await? == [3])).await?;

    fs::write(dir.path().join("fault"), "")?;

    assert_eq!(read(&cluster, 0, "agent").await?, [0, 1, 2]);
    eventually("the others have all", async || Ok(fragments(&cluster, 1..5).await? == [3; 4])).await?;
    fs::remove_file(dir.path().join("fault"))?;
    eventually("it works", async || Ok(disk(&cluster, 0).await?.failed_drives == 0)).await
}

#[tokio::test]
async fn stripes_are_cut_anew_when_the_drive_of_one_of_four_hosts_gives_only_errors() -> Result<()> {
    let mut options = with_disks(4);
    let dir = prepare_fault(&mut options, "UNREADABLE", "/host-0/")?;
    options.node_args.push("--repair-after=2s".into());
    let cluster = start(options).await?;
    append(&cluster, 0, "agent", 0..3).await?;
    push_out(&cluster, 0).await?;
    eventually("only the agent is left", async || Ok(fragments(&cluster, 0..4).await? == [3; 4])).await?;

    fs::write(dir.path().join("fault"), "")?;

    assert_eq!(read(&cluster, 0, "agent").await?, [0, 1, 2]);
    for host in 1..4 {
        eventually("it has a half of each", async || {
            let disk = disk(&cluster, host).await?;
            Ok(disk.fragments == 3 && (3 << 19..2 << 20).contains(&disk.used_bytes))
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_session_that_no_other_host_s_drives_take_gets_a_standby() -> Result<()> {
    for failing in ["/", "/host-1/"] {
        let mut options = with_disks(2);
        let dir = prepare_fault(&mut options, "FAILING", failing)?;
        let cluster = start(options).await?;
        append(&cluster, 0, "earlier", 0..1).await?;
        fs::write(dir.path().join("fault"), "")?;

        cluster.caches[0].open("agent").await?.append(blocks(1..4, MIB)).await?;

        eventually("the other host has a copy", async || Ok(cluster.status(1).await?.blocks >= 3)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_drive_that_hangs_while_it_is_opened_is_done_without_until_it_answers() -> Result<()> {
    let drives = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let node_args = vec![format!("--cache-dirs={0}/good,{0}/hanging", drives.path().display())];
    let mut options = ClusterOptions { node_args, ..with_disks(1) };
    let dir = prepare_fault(&mut options, "HANGING", "/hanging/")?;
    let cluster = start(options).await?;
    append(&cluster, 0, "agent", 0..4).await?;
    cluster.stop().await?;
    fs::write(dir.path().join("fault"), "")?;

    cluster.start_again().await?;

    eventually("it has failed", async || Ok(disk(&cluster, 0).await?.failed_drives == 1)).await?;
    append(&cluster, 0, "new", 4..5).await?;
    assert_eq!(fragments(&cluster, [0]).await?, [3]);
    fs::remove_file(dir.path().join("fault"))?;
    eventually("it is back", async || Ok(fragments(&cluster, [0]).await? == [5])).await?;
    eventually("all is read", async || Ok(read(&cluster, 0, "agent").await? == [0, 1, 2, 3])).await
}

#[tokio::test]
async fn a_drive_that_hangs_while_it_is_opened_holds_up_no_drain() -> Result<()> {
    let mut options = with_disks(5);
    let dir = prepare_fault(&mut options, "HANGING", "/host-0/")?;
    let cluster = start(options).await?;
    append(&cluster, 0, "agent", 0..2).await?;
    cluster.kill(0).await?;
    fs::write(dir.path().join("fault"), "")?;

    cluster.restart(0, false).await?;

    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);
    eventually("the others have all", async || Ok(fragments(&cluster, 1..5).await? == [2; 4])).await
}

#[tokio::test]
async fn a_full_disk_spares_a_session_as_soon_as_it_is_pinned() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes: 16 << 20, ..with_disks(1) }).await?;
    append(&cluster, 0, "agent", 0..2).await?;
    // They make a sweep take long.
    for number in 0..600 {
        cluster.caches[0]
            .open(&format!("small-{number}"))
            .await?
            .append(blocks(100 + number..101 + number, 64))
            .await?;
    }
    append(&cluster, 0, "idle", 2..14).await?;
    cluster.caches[0].open("marker").await?.append(blocks(99..100, 64)).await?;
    written(&cluster, 0).await?;
    cluster.caches[0].free("marker").await?;
    eventually("a sweep has passed", async || Ok(fragments(&cluster, [0]).await? == [614])).await?;

    cluster.caches[0].retain("agent", Retention::Pinned).await?;
    append(&cluster, 0, "new", 14..16).await?;

    cluster.caches[0].retain("agent", Retention::Evictable).await?;
    push_out(&cluster, 0).await?;
    assert_eq!(read(&cluster, 0, "agent").await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn blocks_that_are_cut_off_inside_a_chunk_leave_the_drives_and_the_rest_stays() -> Result<()> {
    const BLOCK: usize = 16 << 10;
    let cluster = start(with_disks(1)).await?;
    let (cache, mut sessions) = (&cluster.caches[0], Vec::new());
    for (first, name) in [(0, "evicted"), (20, "rewound"), (40, "overlapped"), (60, "parent")] {
        sessions.push(cache.open(name).await?);
        sessions[sessions.len() - 1].append(blocks(first..first + 16, BLOCK)).await?;
    }
    written(&cluster, 0).await?;
    push_out(&cluster, 0).await?;

    sessions[0].truncate(2).await?;
    sessions[1].replace_from(2, blocks(80..81, BLOCK)).await?;
    sessions[2].append_at(2, blocks(42..57, BLOCK)).await?;
    sessions[2].truncate(2).await?;
    cache.fork("parent", "child", Some(2)).await?;
    cache.free("parent").await?;

    let has_nine_blocks = async || Ok(disk(&cluster, 0).await?.used_bytes as usize / BLOCK == 9);
    eventually("only what is listed is left", has_nine_blocks).await?;
    push_out(&cluster, 0).await?;
    for (name, left) in [
        ("evicted", &[0, 1][..]),
        ("rewound", &[20, 21, 80]),
        ("overlapped", &[40, 41]),
        ("child", &[60, 61]),
    ] {
        assert_eq!(read(&cluster, 0, name).await?, left);
    }
    Ok(())
}

#[tokio::test]
async fn what_a_truncate_or_a_fork_keeps_of_a_chunk_outlasts_its_home_at_once() -> Result<()> {
    for name in ["parent", "child"] {
        let node_args = vec!["--cache-stripe=1+1".into()];
        let cluster = start(ClusterOptions { node_args, ..with_disks(2) }).await?;
        let parent = cluster.caches[0].open("parent").await?;
        parent.append(blocks(0..16, 4096)).await?;
        written(&cluster, 0).await?;

        match name {
            "parent" => parent.truncate(10).await?,
            _ => _ = cluster.caches[0].fork("parent", name, Some(10)).await?,
        }

        cluster.kill(0).await?;
        eventually("it is read", async || Ok(read(&cluster, 1, name).await? == Vec::from_iter(0..10)))
            .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_session_is_not_taken_for_lost_while_its_drive_has_yet_to_be_opened() -> Result<()> {
    let mut options = ClusterOptions { node_args: vec!["--forget-lost-after=500ms".into()], ..with_disks(1) };
    let dir = prepare_fault(&mut options, "HANGING", "/")?;
    let cluster = start(options).await?;
    append(&cluster, 0, "agent", 0..2).await?;
    cluster.stop().await?;
    fs::write(dir.path().join("fault"), "")?;
    cluster.start_again().await?;
    eventually("it has failed", async || Ok(disk(&cluster, 0).await?.failed_drives == 1)).await?;

    tokio::time::sleep(Duration::from_secs(3)).await;
    fs::remove_file(dir.path().join("fault"))?;

    eventually("all is read", async || Ok(read(&cluster, 0, "agent").await? == [0, 1])).await
}

#[tokio::test]
async fn a_superseded_truncate_is_refused_although_the_new_home_has_cut_at_the_same_place() -> Result<()> {
    let cluster = start(with_disks(3)).await?;
    let mut superseded = Vec::new();
    for number in 0..8 {
        let name = cluster.name_owned_by(1, &format!("agent-{number}")).await?;
        let session = cluster.caches[0].open(&name).await?;
        session.append(blocks(number * 8..number * 8 + 8, 4096)).await?;
        cluster.caches[1].read(&name).await?;
        superseded.push((name, session));
    }
    written(&cluster, 0).await?;
    cluster.pause(0)?;

    // The old home finds these in its socket before it hears of the opens.
    let late = futures::future::join_all(superseded.iter().map(|(_, session)| session.truncate(4)));
    let (late, overtaken) = tokio::join!(late, async {
        for (name, _) in &superseded {
            cluster.caches[1].open(name).await?.truncate(4).await?;
        }
        anyhow::Ok(cluster.resume(0).await?)
    });

    overtaken?;
    assert!(!late.iter().any(Result::is_ok), "{late:?}");
    Ok(())
}

#[tokio::test]
async fn a_fragment_that_is_written_late_is_kept_for_a_fork_that_was_made_meanwhile() -> Result<()> {
    let mut options = with_disks(4);
    let dir = prepare_fault(&mut options, "STALLING", "/host-3/")?;
    let cluster = start(options).await?;
    let parent = cluster.caches[0].open("parent").await?;
    fs::write(dir.path().join("fault"), "")?;
    parent.append(blocks(0..1, 4096)).await?;
    parent.append(blocks(1..2, 4096)).await?;
    let is_readable = async || Ok(fragments(&cluster, 0..3).await?.iter().all(|it| *it >= 2));
    eventually("the others have theirs", is_readable).await?;

    cluster.caches[1].fork("parent", "child", Some(1)).await?;
    cluster.caches[0].free("parent").await?;
    // The fork's host tells the holders for the last time but one after 1.5 s.
    tokio::time::sleep(Duration::from_secs(2)).await;
    fs::remove_file(dir.path().join("fault"))?;

    eventually("the fork is whole", async || Ok(fragments(&cluster, 0..4).await? == [1; 4])).await
}
