//! The commands for many hosts, and a process that has expired. `crates/simcluster` has the other stories.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tensorkeel_client::Source;
use tensorkeel_cluster::{ClusterOptions, Disk};
use tensorkeel_core::NodeKey;
use tokio::net::TcpListener;
use tokio::process::Command;
use tokio::time::timeout;

use crate::command::BINARY;
use crate::fixture::{Fixture, blocks, eventually, numbers, options};

async fn in_racks() -> Result<Fixture> {
    Fixture::with(ClusterOptions { racks: "aabbc".chars().map(String::from).collect(), ..options(5) }).await
}

#[tokio::test]
async fn a_rack_and_a_host_are_drained_together_and_a_wrong_name_drains_nobody() -> Result<()> {
    let cluster = in_racks().await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..4, 64)).await?;

    let refusal = cluster.command(2, &["drain", "host-4", "--rack", "z"]).await?;
    assert!(refusal["error"].to_string().contains("no node is in the rack z"));
    assert!(cluster.clients[2].map().await?.members.iter().all(|it| !it.draining));

    let report = cluster.command(2, &["drain", "host-4", "--rack", "a"]).await?;
    assert_eq!(report, json!({"nodes": ["host-0", "host-1", "host-4"], "drained": true}));
    try_join_all([0, 1, 4].map(|host| cluster.kill(host))).await?;
    assert_eq!(numbers(&cluster.caches[2].read("agent").await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_restart_goes_a_rack_at_a_time_and_stops_at_one_that_does_not_come_back() -> Result<()> {
    let (cluster, dir) = (in_racks().await?, tempfile::tempdir()?);
    let log = dir.path().join("asked");
    let script = format!("echo \"$NODE\" >> {}", log.display());
    let asked = || {
        let text = fs::read_to_string(&log).unwrap_or_default();
        Vec::from_iter((0..5).filter(|host| text.contains(&cluster.name(*host))))
    };
    // It starts only while every node is ready.
    let restart = async |flags: &[&str]| loop {
        let report = cluster.command(0, &[&["restart", "--with", &script], flags].concat()).await?;
        if !report["error"].to_string().contains("nothing was restarted") {
            return anyhow::Ok(report);
        }
        cluster.wait_ready().await?;
    };

    let stuck = restart(&["--step-timeout=3s"]).await?;
    assert!(stuck["error"].to_string().contains("stopped at rack a, with 0 of 3 done"), "{stuck}");
    assert!(asked().iter().all(|host| *host < 2));
    fs::write(&log, "")?;

    let service_manager = async {
        for rack in [0..2, 2..4] {
            eventually("the rack is asked for", async || Ok(asked().len() >= rack.end)).await?;
            tokio::time::sleep(Duration::from_millis(300)).await;
            assert_eq!(asked(), Vec::from_iter(0..rack.end));
            try_join_all(rack.clone().map(|host| cluster.terminate(host))).await?;
            try_join_all(rack.map(|host| cluster.restart(host, Disk::Same))).await?;
        }
        anyhow::Ok(())
    };
    let (report, ()) = tokio::try_join!(restart(&["--rack=a", "--rack=b"]), service_manager)?;
    assert_eq!(report, json!({"restarted": ["host-0", "host-1", "host-2", "host-3"]}));
    Ok(())
}

#[tokio::test]
async fn a_restart_waits_for_a_node_that_is_starting_and_refuses_beside_one_that_stays_down() -> Result<()> {
    let cluster = in_racks().await?;
    cluster.kill(4).await?;
    let refusal = cluster.command(0, &["restart", "--with=false", "--step-timeout=1s"]).await?;
    assert!(refusal["error"].to_string().contains("nothing was restarted"), "{refusal}");

    let start = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        anyhow::Ok(cluster.restart(4, Disk::Same).await?)
    };
    let (report, ()) = tokio::try_join!(cluster.command(0, &["restart", "--with=false"]), start)?;
    assert!(report["error"].to_string().contains("stopped at rack a"), "{report}");
    Ok(())
}

/// Runs `tensorkeel restart` on the last host, and has `restart` do what it asks for. Returns its report and its steps.
async fn roll(
    cluster: &Fixture,
    flags: &[&str],
    restart: impl AsyncFn(usize) -> Result<()>,
) -> Result<(serde_json::Value, Vec<Vec<usize>>)> {
    let (dir, mut steps) = (tempfile::tempdir()?, Vec::new());
    let script = format!("cd {}; touch $NODE; while [ -e $NODE ]; do sleep 0.05; done", dir.path().display());
    let (file, words) =
        (|host| dir.path().join(cluster.name(host)), [&["restart", "--with", &script], flags].concat());
    let asked = || Vec::from_iter((0..cluster.hosts()).filter(|host| file(*host).exists()));
    let has_ended = Cell::new(false);
    let command =
        async { cluster.command(cluster.hosts() - 1, &words).await.inspect(|_| has_ended.set(true)) };
    let service_manager = async {
        while !has_ended.get() {
            if let Some(&host) = asked().first() {
                restart(host).await?;
                steps.push(asked());
                fs::remove_file(file(host))?;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    let (report, ()) = tokio::try_join!(command, service_manager)?;
    Ok((report, steps))
}

#[tokio::test]
async fn a_cluster_in_one_rack_restarts_a_host_at_a_time() -> Result<()> {
    let cluster = Fixture::with(ClusterOptions { racks: vec!["zone".into(); 3], ..options(3) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..4, 64)).await?;

    let restart = async |host| {
        cluster.terminate(host).await?;
        Ok(cluster.restart(host, Disk::Same).await?)
    };
    let (report, steps) = roll(&cluster, &[], restart).await?;

    assert_eq!(steps, [[0], [1], [2]], "{report}");
    assert_eq!(numbers(&cluster.caches[1].read("agent").await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_restart_takes_no_drained_host_for_one_that_keeps_sessions() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    cluster.command(0, &["drain", "host-1"]).await?;

    let report = cluster.command(1, &["restart", "host-0", "--with", "false"]).await?;

    assert!(report["error"].to_string().contains("no other host would keep"), "{report}");
    Ok(())
}

#[tokio::test]
async fn a_restart_neither_begins_nor_goes_on_beside_a_dead_node_that_it_was_not_given() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    let restart = async |host| {
        cluster.restart(host, Disk::Same).await?;
        Ok(cluster.kill(2).await?)
    };
    let roll = async |timeout| roll(&cluster, &["host-0", "host-1", timeout], &restart).await;

    // It starts only while every node is ready.
    let mut outcome = Default::default();
    eventually("it has begun", async || {
        outcome = roll("--step-timeout=8s").await?;
        Ok(!outcome.1.is_empty())
    })
    .await?;

    assert!(outcome.0["error"].to_string().contains("stopped at host") && outcome.1 == [[0]], "{outcome:?}");
    let (report, steps) = roll("--step-timeout=1s").await?;
    assert!(report["error"].to_string().contains("nothing was restarted") && steps.is_empty(), "{report}");
    Ok(())
}

#[tokio::test]
async fn a_restart_that_empties_disks_waits_until_weights_have_their_copies_again() -> Result<()> {
    let mut options = options(3);
    options.node_args.extend(["--repair-after=1s", "--link-rate=1MB"].map(String::from));
    let (cluster, weights) =
        (Fixture::with(options).await?, Vec::from_iter((0..4 << 20).map(|_| rand::random::<u8>())));
    cluster.clients[0]
        .publish("m", "1", Source::Buffers(vec![("shard".into(), weights.clone().into())]))
        .await?;
    let holders = cluster.clients[0].locate("m", "1").await?.holders();
    let holders = cluster.clients.iter().map(|it| it.node()).filter(|it| holders.contains(&NodeKey::of(it)));
    let holders = Vec::from_iter(holders);

    let power_cycle = async |host| {
        cluster.kill(host).await?;
        tokio::time::sleep(Duration::from_secs(3)).await;
        Ok(cluster.restart(host, Disk::Empty).await?)
    };
    let (report, steps) =
        roll(&cluster, &Vec::from_iter(holders.iter().map(|it| it.as_str())), power_cycle).await?;

    assert!(report.get("error").is_none() && steps.len() == 2, "{report}");
    let client = cluster.connect(0).await?.with_timeout(Duration::from_secs(120));
    assert!(*client.weights("m", "1").await?.shard("shard").await? == weights[..]);
    Ok(())
}

#[tokio::test]
async fn a_node_that_is_process_one_ends_on_a_sigterm_while_it_waits_for_etcd() -> Result<()> {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--pid", "--fork", "--kill-child"]).kill_on_drop(true);
        command
    };
    if !unshare().arg("true").status().await.is_ok_and(|status| status.success()) {
        eprintln!("skipped: this user cannot make namespaces");
        return Ok(());
    }
    let (dir, silent_etcd) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0").await?);
    let mut parent = unshare()
        .args([BINARY, "node", "--memory=32MiB", "--listen=127.0.0.1:0", "--http=127.0.0.1:0"])
        .args(["data-dir", "socket"].map(|flag| format!("--{flag}={}/{flag}", dir.path().display())))
        .arg(format!("--etcd-endpoints={}", silent_etcd.local_addr()?))
        .spawn()?;
    let _call = timeout(Duration::from_secs(120), silent_etcd.accept()).await??;
    let node = fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.id().unwrap()))?;

    kill_process(Pid::from_raw(node.trim().parse()?).unwrap(), Signal::TERM)?;

    assert_eq!(timeout(Duration::from_secs(60), parent.wait()).await??.code(), Some(143));
    Ok(())
}

#[tokio::test]
async fn a_node_that_has_expired_joins_again_by_itself() -> Result<()> {
    let mut options = options(4);
    options.node_args.push("--expire-after=1s".into());
    let cluster = Fixture::with(options).await?;
    let life = async || {
        let members = cluster.clients[0].map().await?.members;
        anyhow::Ok(members.iter().find(|it| it.name.as_str() == "host-3").map(|it| it.id))
    };
    let first = life().await?;

    cluster.pause(3)?;
    eventually("it has expired", async || Ok(life().await.is_ok_and(|it| it.is_none()))).await?;
    cluster.resume(3).await?;

    eventually("it is a new member", async || Ok(life().await.is_ok_and(|it| it > first))).await?;
    Ok(cluster.wait_ready().await?)
}
