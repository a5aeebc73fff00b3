//! `tensorkeel explain`, as an operator reads it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tensorkeel_client::{Claims, FetchLimit, Source};
use tensorkeel_cluster::{ClusterOptions, Disk};
use tokio::process::Command;

use crate::command::BINARY;
use crate::fixture::{BLOCK_BYTES, Fixture, NAMESPACE, blocks, eventually, options};

pub(crate) async fn explain(cluster: &Fixture, host: usize, args: &[&str]) -> Result<String> {
    let mut command = Command::new(BINARY);
    let output =
        command.arg("explain").args(args).arg("--socket").arg(cluster.socket(host)?).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// A node that takes over a second is reported as silent, so a busy machine may need several askings.
pub(crate) async fn until_told(cluster: &Fixture, host: usize, args: &[&str], facts: &[&str]) -> Result<()> {
    let mut told = String::new();
    let outcome = eventually(&format!("it tells {facts:?}"), async || {
        told = explain(cluster, host, args).await.unwrap_or_else(|error| error.to_string());
        Ok(facts.iter().all(|fact| told.contains(fact)))
    })
    .await;
    outcome.context(told)
}

#[tokio::test]
async fn a_session_s_place_on_disk_is_told_and_so_is_what_a_dead_host_took() -> Result<()> {
    let cluster = Fixture::with(ClusterOptions { disk_bytes: 64 << 20, ..options(4) }).await?;
    let args = ["session", "agent", "-n", NAMESPACE];
    cluster.caches[0].open("agent").await?.append(blocks(0..2, 1 << 20)).await?;
    let facts = ["on disk    2 of 2 blocks, on host-0, host-1, host-2, host-3\n", " 2 would outlast"];
    until_told(&cluster, 1, &args, &facts).await?;

    cluster.kill(3).await?;

    until_told(&cluster, 1, &args, &["2 of 2 blocks, on host-0, host-1, host-2\n", " 0 would outlast"]).await
}

#[tokio::test]
async fn a_session_still_outlasts_a_host_when_one_of_four_has_been_drained() -> Result<()> {
    let cluster = Fixture::with(ClusterOptions { disk_bytes: 64 << 20, ..options(4) }).await?;
    let args = ["session", "agent", "-n", NAMESPACE];
    cluster.caches[0].open("agent").await?.append(blocks(0..2, 1 << 20)).await?;
    until_told(&cluster, 1, &args, &["on host-0, host-1, host-2, host-3\n", " 2 would outlast"]).await?;

    cluster.command(1, &["drain", "host-3"]).await?;

    until_told(&cluster, 1, &args, &["2 of 2 blocks, on host-0, host-1, host-2\n", " 2 would outlast"]).await
}

#[tokio::test]
async fn a_session_is_traced_through_an_open_a_move_and_a_loss() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let (caches, args) = (&cluster.caches, ["session", "agent", "-n", NAMESPACE]);
    until_told(&cluster, 3, &args, &["there is no session"]).await?;

    caches[0].open("agent").await?.append(blocks(0..2, BLOCK_BYTES)).await?;
    caches[1].open("agent").await?.resolve().await?;
    caches[1].move_to("agent", "host-2").await?;
    let facts = [
        "home       host-2, which has 2 of 2 blocks",
        "moved from host-0 to host-1, because an engine opened it there",
        "moved from host-1 to host-2, at the request",
    ];
    until_told(&cluster, 3, &args, &facts).await?;
    // A slow owner may be replaced, so it is looked up anew for each asking.
    eventually("it names the shard's owner", async || {
        let fact = format!("owned by host-{} under token 1.", cluster.owner_of(NAMESPACE, "agent").await?);
        Ok(explain(&cluster, 3, &args).await.is_ok_and(|told| told.contains(&fact)))
    })
    .await?;

    caches[2].open("agent").await?.append(blocks(2..5, BLOCK_BYTES)).await?;
    cluster.restart(2, Disk::Same).await?;
    assert_eq!(caches[0].open("agent").await?.resolve().await?.missed(), 3);
    let loss = "host-0 missed 3 blocks from block 2 on: host-2 (since restarted) lost its memory";
    until_told(&cluster, 3, &args, &[loss]).await
}

#[tokio::test]
async fn a_missed_session_was_never_stored_shed_freed_expired_or_is_in_another_namespace() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let told = async |name, facts: &[&str]| {
        until_told(&cluster, 2, &["session", name, "-n", NAMESPACE], facts).await
    };
    let (cache, other) = (&cluster.caches[0], cluster.clients[1].cache("other")?.for_tenant("acme")?);
    told("new", &["never stored"]).await?;

    for name in ["freed", "expired"] {
        cache.open(name).await?.append(blocks(0..1, BLOCK_BYTES)).await?;
    }
    let nothing = FetchLimit { max: Duration::ZERO, base: Duration::ZERO, per_block: Duration::ZERO };
    assert!(cluster.caches[2].with_fetch_limit(Some(nothing)).read("freed").await?.shed());
    told("freed", &["host-2 shed its turn or its blocks"]).await?;
    cluster.caches[1].free("freed").await?;
    cluster.command(0, &["sessions", "expire", "expired", "--after", "1s"]).await?;
    told("freed", &["freed through host-1"]).await?;
    told("expired", &["expired, at the end of a lifetime"]).await?;

    other.open("new").await?.append(blocks(0..1, 100)).await?;
    for (cache, dtype) in [(cache, "bf16"), (&other, "fp8")] {
        cache
            .describe("org/smol", [("cache".into(), dtype.into()), ("same".into(), "1".into())].into())
            .await?;
    }
    let difference = "where cache is fp8, not bf16";
    told("new", &["namesake   in ~tenant/acme/other", difference, "where tenant is acme, not unset"]).await?;
    until_told(&cluster, 2, &["misses"], &["Engines of org/smol miss", difference, "expired"]).await?;
    assert!(!explain(&cluster, 2, &["misses"]).await?.contains("where same"));
    assert!(cache.describe("org/smol", [("long".into(), "a".repeat(1 << 16))].into()).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_model_is_in_use_while_an_engine_serves_its_own_copy() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let claims = Claims::default();
    for model in ["smol", "large", "idle"] {
        cluster.clients[0]
            .publish(model, "1", Source::Buffers(vec![("a".into(), vec![7; 1000].into())]))
            .await?;
    }

    for model in ["smol", "large"] {
        drop(claims.claim(&cluster.clients[1].weights(model, "1").await?).await?);
    }

    for model in ["smol", "large"] {
        until_told(&cluster, 0, &["model", model], &["in use     by engines on host-1\n"]).await?;
    }
    assert!(!explain(&cluster, 0, &["model", "idle"]).await?.contains("in use"));
    drop(claims);
    until_told(&cluster, 0, &["model", "smol"], &["in memory  nowhere"]).await
}

#[tokio::test]
async fn a_model_is_found_on_disks_and_in_memory_and_a_dead_holder_does_not_count() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let (client, args) = (&cluster.clients[0], ["model", "smol", "latest"]);
    until_told(&cluster, 0, &args, &["see `tensorkeel models`"]).await?;

    client.publish("smol", "1", Source::Buffers(vec![("a".into(), vec![7; 1000].into())])).await?;
    client.alias("smol", "latest", Some("1")).await?;
    let _in_use = cluster.clients[1].weights("smol", "1").await?;
    until_told(&cluster, 0, &args, &["2 of 2 copies count", "in memory  host-1"]).await?;

    cluster.kill(1).await?;
    until_told(&cluster, 0, &args, &["1 of 2 copies count", "No answer came from host-1"]).await?;
    Ok(())
}

#[tokio::test]
async fn status_shows_racks_and_marks_a_dead_node_until_it_is_back() -> Result<()> {
    let cluster =
        Fixture::with(ClusterOptions { node_args: vec!["--rack=r12".into()], ..options(3) }).await?;
    let marks = async |wanted: &[&str]| {
        let output =
            Command::new(BINARY).args(["status", "--socket"]).arg(cluster.socket(0)?).output().await?;
        let text = String::from_utf8(output.stdout)?;
        let marked = text.lines().filter_map(|line| Some(line.split_once("(does not answer)")?.0.trim()));
        Ok(text.matches(" r12 ").count() == 3 && Vec::from_iter(marked) == wanted)
    };

    cluster.kill(2).await?;
    eventually("it is marked", async || marks(&["host-2"]).await).await?;

    cluster.restart(2, Disk::Same).await?;
    eventually("nobody is marked", async || marks(&[]).await).await
}
