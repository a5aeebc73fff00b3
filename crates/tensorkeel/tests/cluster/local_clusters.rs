//! `tensorkeel up`, and that the faults of a local cluster really strike.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tensorkeel_client::{Client, Key, Source};
use tensorkeel_cluster::{ClusterOptions, Disk, LocalCluster, Members};
use tensorkeel_core::{Name, NodeKey};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::command::{BINARY, report, tensorkeel};

fn options(hosts: usize) -> ClusterOptions {
    let (binary, memory_bytes) = (Some(BINARY.into()), 16 << 20);
    ClusterOptions { hosts, binary, memory_bytes, metadata_members: 1, ..ClusterOptions::default() }
}

async fn start(hosts: usize) -> Result<LocalCluster> {
    Ok(LocalCluster::start(options(hosts)).await?)
}

/// Starts `up` with its files in `dir`, and the default socket there too.
async fn up(dir: &Path, hosts: &str) -> Result<(Child, Value, PathBuf)> {
    let socket = dir.join("node.sock");
    let mut command = tensorkeel(&["up", "--memory=16MiB", "--hosts", hosts, "--dir", dir.to_str().unwrap()]);
    command.env("TENSORKEEL_SOCKET", &socket).env_remove("TENSORKEEL_KEEP_FILES");
    let mut up = command.stdout(Stdio::piped()).spawn()?;
    let line = BufReader::new(up.stdout.take().unwrap()).lines().next_line().await?;
    Ok((up, serde_json::from_str(&line.context("it printed nothing")?)?, socket))
}

fn signal(pid: u64, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).unwrap(), signal)?)
}

/// Whether `dir` is empty, and no process mentions it.
fn nothing_remains(dir: &Path) -> bool {
    let mentions = |pid: std::fs::DirEntry| {
        std::fs::read_to_string(pid.path().join("cmdline"))
            .is_ok_and(|line| line.contains(dir.to_str().unwrap()))
    };
    dir.read_dir().unwrap().next().is_none() && !std::fs::read_dir("/proc").unwrap().flatten().any(mentions)
}

async fn eventually(what: &str, condition: impl AsyncFn() -> bool) -> Result<()> {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.with_context(|| format!("never: {what}"))
}

#[tokio::test]
async fn beside_up_the_doctor_finds_no_failure_and_what_is_printed_can_be_typed() -> Result<()> {
    let (dir, model) = (tempfile::tempdir()?, tempfile::NamedTempFile::new()?);
    let (mut up, _, socket) = up(dir.path(), "3").await?;
    std::fs::write(&model, [7; 3072])?;
    let session = Client::connect(&socket).await?.cache("m")?.open("agent").await?;
    session.append(vec![(Key::new(b"key")?, vec![7; 100].into())]).await?;
    let run = async |line: &str| {
        let mut command = tokio::process::Command::new(crate::command::BINARY);
        let output = command.args(line.split(' ')).env("TENSORKEEL_SOCKET", &socket).output().await?;
        let text = String::from_utf8([output.stdout, output.stderr].concat())?;
        anyhow::Ok(if output.status.success() { text } else { format!("FAILED {text}") })
    };

    for (line, expected) in [
        ("doctor", "3 of 3 accept a connection"),
        (&format!("publish org/m@1 {}", model.path().display()), "org/m@1 on two hosts: 1 shard, 3.0 KiB"),
        ("models alias org/m@1 stable", "3.0 KiB"),
        ("models list org/m@stable", "3.0 KiB"),
        (&format!("metadata backup {}", model.path().display()), "the records of 1 version to"),
        ("forget host-1", "FAILED error: host-1 still listens"),
        ("sessions --home host-9", "FAILED error: there is no node called host-9"),
        ("sessions pin agent", "pinned"),
        ("sessions expire agent --after 1h", "no longer pinned"),
        ("sessions unpin agent", "no longer expires"),
        ("explain session agent", "has 1 of 1 block\n"),
        ("status", " in 1 block,"),
        ("rollout org/m@1", "org/m@1 is in the memory of 3 of 3"),
        ("explain model org/m@stable", "org/m@1 (stable), 3.0 KiB"),
        ("explain model org/n@1", "FAILED error: no model called org/n"),
        ("rollout org/m@1 2", "FAILED error: org/m@1 names a version already"),
        ("models unalias org/m@stable", "org/m"),
        ("models delete org/m@1", "no versions"),
    ] {
        let text = run(line).await?;
        assert!(
            text.contains(expected) && text.starts_with("FAILED") == expected.starts_with("FAILED"),
            "{text}"
        );
    }
    signal(up.id().context("it has ended")?.into(), Signal::INT)?;
    Ok(up.wait().await.map(drop)?)
}

#[tokio::test]
async fn status_finds_a_small_cluster_by_itself_and_ctrl_c_leaves_nothing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (mut up, _, socket) = up(dir.path(), "2").await?;

    let status = report(tensorkeel(&["status"]).env("TENSORKEEL_SOCKET", socket).output().await?)?;
    assert_eq!(
        (&status["node"], &status["ready"], &status["hosts"]),
        (&"host-0".into(), &true.into(), &2.into())
    );
    assert!(status["caveat"].to_string().contains("two hosts"));

    signal(up.id().unwrap().into(), Signal::INT)?;
    assert!(up.wait().await?.success());
    assert!(nothing_remains(dir.path()));
    Ok(())
}

#[tokio::test]
async fn a_killed_up_leaves_nothing_even_with_a_paused_node_and_a_long_path() -> Result<()> {
    let dir = tempfile::Builder::new().prefix(&"long".repeat(16)).tempdir()?;
    let (mut up, cluster, _) = up(dir.path(), "3").await?;
    let sockets = Path::new(cluster["hosts"][1]["socket"].as_str().unwrap()).parent().unwrap();
    signal(cluster["hosts"][1]["pid"].as_u64().unwrap(), Signal::STOP)?;
    assert!(!nothing_remains(dir.path()));

    up.kill().await?;

    eventually("nothing remains", async || nothing_remains(dir.path()) && !sockets.exists()).await
}

#[tokio::test]
async fn a_node_comes_back_with_the_disk_that_was_asked_for() -> Result<()> {
    let cluster = start(3).await?;
    let note = cluster.data_dir(1)?.join("note");
    std::fs::write(&note, "old")?;
    cluster.snapshot(1).await?;
    std::fs::write(&note, "new")?;

    for (disk, expected) in [(Disk::Same, Some("new")), (Disk::Old, Some("old")), (Disk::Empty, None)] {
        let before = cluster.pid(1)?;
        cluster.restart(1, disk).await?;
        assert_ne!(cluster.pid(1)?, before);
        assert_eq!(std::fs::read_to_string(&note).ok().as_deref(), expected);
    }
    Ok(())
}

#[tokio::test]
async fn a_wipe_loses_the_cache_files_and_they_never_lie_in_memory() -> Result<()> {
    let options = ClusterOptions { disk_bytes: 32 << 20, ..options(2) };
    let in_memory = LocalCluster::start(ClusterOptions { dir: Some("/dev/shm".into()), ..options.clone() });
    assert!(in_memory.await.is_err_and(|error| error.to_string().contains("direct I/O")));

    let cluster = LocalCluster::start(options).await?;
    let cache = cluster.data_dir(1)?.join("cache");
    std::fs::create_dir_all(&cache)?;
    std::fs::write(cache.join("note"), "")?;
    cluster.restart(1, true).await?;

    assert!(!cache.join("note").exists());
    Ok(())
}

#[tokio::test]
async fn a_whole_cluster_stops_and_comes_back_with_its_disks() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { metadata_members: 3, ..options(4) }).await?;
    let weights = Source::Buffers(vec![("shard".into(), vec![7; 1000].into())]);
    cluster.connect(0).await?.publish("model", "1", weights).await?;
    assert!(cluster.start_again().await.is_err(), "it started twice");
    let holders = cluster.connect(0).await?.locate("model", "1").await?.holders();
    cluster.kill(3).await?;

    // The dead host has announced no stop.
    let exits = futures::future::join_all((0..3).map(|host| cluster.terminate(host))).await;
    for (host, exit) in exits.into_iter().enumerate() {
        if holders.contains(&NodeKey::of(&Name::new(&cluster.name(host))?)) {
            let failure = exit.expect_err("it is a holder").to_string();
            assert!(
                failure.contains("exit status: 1") && failure.contains("the last copy of model@1,"),
                "{failure}"
            );
        } else {
            exit?;
        }
    }
    cluster.stop().await?;
    cluster.start_again().await?;
    let pids = [cluster.pid(0)?, cluster.pid(2)?, cluster.metadata().pid(0)?];
    cluster.pause(2)?;

    cluster.stop().await?;
    assert!(!pids.iter().any(|pid| Path::new(&format!("/proc/{pid}")).exists()));
    cluster.start_again().await?;

    let weights = cluster.connect(3).await?.open_weights("model", "1", None).await?;
    assert_eq!(weights.shards().await?[0][..], [7; 1000]);
    Ok(())
}

#[tokio::test]
async fn isolation_outlasts_a_restart_and_a_paused_node_learns_of_its_end() -> Result<()> {
    let cluster = start(4).await?;
    let members_known = async |host| cluster.connect(host).await.unwrap().map().await.unwrap().members.len();
    cluster.isolate(0).await?;
    cluster.restart(0, Disk::Same).await?;

    cluster.add_host().await?;
    eventually("the others meet the newcomer", async || members_known(1).await == 5).await?;
    assert!(members_known(0).await < 5);

    cluster.pause(0)?;
    cluster.heal().await?;
    cluster.resume(0).await?;
    eventually("it meets the newcomer too", async || members_known(0).await == 5).await?;
    Ok(cluster.wait_ready().await?)
}

#[tokio::test]
async fn a_replaced_host_is_a_new_member_behind_the_old_socket() -> Result<()> {
    let cluster = start(4).await?;
    let (old_disk, engine) = (cluster.data_dir(3)?, cluster.connect(3).await?);

    cluster.replace(3).await?;

    eventually("the engine reconnects", async || engine.status().await.is_ok()).await?;
    assert_eq!((engine.node().as_str(), cluster.name(3).as_str()), ("host-3-2", "host-3-2"));
    assert_eq!(tensorkeel_cluster::host_of(&engine.node()), Some(3));
    assert!(!old_disk.exists());
    Ok(())
}

#[tokio::test]
async fn a_node_waits_for_a_dead_etcd_and_refuses_an_emptied_one() -> Result<()> {
    let cluster = start(3).await?;
    cluster.metadata().kill(Members::All).await?;
    cluster.restart(0, Disk::Same).await?;
    cluster.isolate(1).await?;
    cluster.heal().await?;
    cluster.metadata().restart(Members::All, Disk::Same).await?;
    cluster.wait_ready().await?;
    let watermark = cluster.data_dir(1)?.join("watermark");
    eventually("the watermark is saved", async || watermark.exists()).await?;

    cluster.metadata().restart(Members::All, Disk::Empty).await?;

    let refusal = cluster.restart(1, Disk::Same).await.unwrap_err().to_string();
    assert!(refusal.contains("gone backwards"), "{refusal}");
    Ok(())
}
