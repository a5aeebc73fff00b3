//! The procedures of `docs/runbook.md`, carried out with its commands. Replacing an etcd member is in `operator`.

mod certificates;
pub(crate) mod clocks;
pub(crate) mod restores;
mod unlisted;
mod upgrades;
mod witnesses;

use anyhow::Result;
use serde_json::Value;
use tensorkeel_client::{Bytes, Source};
use tensorkeel_cluster::Members;

use crate::command::{report, tensorkeel};
use crate::fixture::{BLOCK_BYTES, Fixture, blocks, eventually, numbers, options};

const MODEL: &str = "org/smol";

fn weights(version: &str) -> Bytes {
    version.repeat(300_000).into()
}

async fn publish(cluster: &Fixture, version: &str) -> Result<()> {
    let source = Source::Buffers(vec![("shard".into(), weights(version))]);
    Ok(cluster.clients[0].publish(MODEL, version, source).await.map(drop)?)
}

/// A command of an operator on host 1, who has set the variables.
fn operator(cluster: &Fixture, args: &[&str]) -> Result<tokio::process::Command> {
    let mut command = tensorkeel(args);
    command.env("TENSORKEEL_ETCD_ENDPOINTS", cluster.metadata().endpoints().join(","));
    command.env("TENSORKEEL_SOCKET", cluster.socket(1)?);
    Ok(command)
}

async fn run(cluster: &Fixture, args: &[&str]) -> Result<std::process::Output> {
    Ok(operator(cluster, args)?.output().await?)
}

async fn succeed(cluster: &Fixture, args: &[&str]) -> Result<Value> {
    let report = report(run(cluster, args).await?)?;
    assert!(report.get("error").is_none(), "{args:?}: {report}");
    Ok(report)
}

async fn refusal(cluster: &Fixture, args: &[&str]) -> Result<String> {
    Ok(report(run(cluster, args).await?)?["error"].to_string())
}

async fn until_whole_on_two_disks(cluster: &Fixture, version: &str) -> Result<()> {
    eventually("two copies count", async || {
        Ok(report(run(cluster, &["explain", "model", MODEL, version]).await?)?["versions"][0]["copies"] == 2)
    })
    .await?;
    let loaded = cluster.connect(1).await?.weights(MODEL, version).await?;
    assert!(*loaded.shard("shard").await? == weights(version)[..]);
    Ok(())
}

/// What the doctor says of one check.
async fn diagnosis(cluster: &Fixture, check: &str) -> Result<Value> {
    let data_dir = format!("--data-dir={}", cluster.data_dir(1)?.display());
    let output = run(cluster, &["doctor", "--listen=127.0.0.1:0", "--memory=128MiB", &data_dir]).await?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!(report["healthy"], output.status.success());
    Ok(report["findings"].as_array().unwrap().iter().find(|it| it["check"] == check).unwrap().clone())
}

#[tokio::test]
async fn a_host_is_replaced_without_a_miss() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..4, BLOCK_BYTES)).await?;
    publish(&cluster, "1").await?;

    cluster.add_host().await?;
    succeed(&cluster, &["drain", "host-0"]).await?;
    cluster.terminate(0).await?;
    succeed(&cluster, &["forget", "host-0"]).await?;

    assert_eq!(numbers(&cluster.caches[1].open("agent").await?.resolve().await?), [0, 1, 2, 3]);
    until_whole_on_two_disks(&cluster, "1").await?;
    assert_eq!(diagnosis(&cluster, "members").await?["found"], "3 of 3 accept a connection from here");
    Ok(())
}

#[tokio::test]
async fn a_dead_host_is_found_by_the_doctor_and_forgotten() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    publish(&cluster, "1").await?;

    cluster.kill(0).await?;
    assert!(diagnosis(&cluster, "members").await?["fix"].to_string().contains("host-0"));
    succeed(&cluster, &["forget", "host-0"]).await?;

    until_whole_on_two_disks(&cluster, "1").await?;
    assert_eq!(diagnosis(&cluster, "members").await?["verdict"], "ok");
    cluster.metadata().kill(Members::All).await?;
    assert_eq!(diagnosis(&cluster, "quorum").await?["verdict"], "failure");
    Ok(())
}

#[tokio::test]
async fn the_doctor_finds_weights_that_are_short_of_a_copy_on_other_hosts() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    succeed(&cluster, &["drain", "host-1"]).await?;
    publish(&cluster, "1").await?;

    cluster.kill(2).await?;
    let folder = cluster.data_dir(2)?.join("weights-1");
    std::fs::remove_dir_all(&folder)?;
    std::fs::write(folder, "")?;
    cluster.restart(2, tensorkeel_cluster::Disk::Same).await?;

    eventually("the doctor names the holder", async || {
        let finding = diagnosis(&cluster, "weights").await?;
        Ok(finding["verdict"] == "warning" && finding["found"].to_string().contains("short on host-0"))
    })
    .await
}
