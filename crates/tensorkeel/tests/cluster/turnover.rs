//! The commands for many hosts, and a process that has expired. `crates/simcluster` has the other stories.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use serde_json::json;
use tensorkeel_cluster::{ClusterOptions, Disk};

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
