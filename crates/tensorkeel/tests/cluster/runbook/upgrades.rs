//! From one release to another. `make test-upgrade` builds a second release, and runs the test that needs one.

use std::path::{Path, PathBuf};

use anyhow::Context;
use tensorkeel_client::Error;
use tensorkeel_cluster::{ClusterOptions, Disk};
use tokio::process::Command;

use super::restores::start_nodes;
use super::*;
use crate::agents::Agents;
use crate::stored::{fill_etcd, swap_disks, unpack};

/// What three nodes of a release that could not negotiate have left: their disks, etcd's records, and a backup.
/// Versions 1 and 2 are saved, as `stable` and `latest`. Version 3 was deleted, and the policy `sessions` is off.
const BEFORE_NEGOTIATION: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/runbook/before-negotiation.tar.gz");

fn release(variable: &str) -> Result<PathBuf> {
    std::env::var_os(variable).map(PathBuf::from).with_context(|| format!("{variable} names no binary"))
}

/// Restarts one host after the other as `binary`. In between, weights, keys and questions cross between releases.
async fn roll(cluster: &Fixture, agents: &Agents<'_>, binary: &Path, published: &mut u32) -> Result<()> {
    cluster.set_binary(binary);
    for host in 0..cluster.hosts() {
        agents.toggle(host);
        cluster.terminate(host).await?;
        cluster.restart(host, Disk::Same).await?;
        cluster.wait_ready().await?;
        assert_eq!(std::fs::read_link(format!("/proc/{}/exe", cluster.pid(host)?))?, binary.canonicalize()?);
        agents.toggle(host);
        agents.advance().await?;

        *published += 1;
        let version = published.to_string();
        publish(cluster, &version).await?;
        succeed(cluster, &["rollout", MODEL, &version]).await?;
        until_whole_on_two_disks(cluster, &version).await?;

        let chain = *published * 100..*published * 100 + 3;
        let put = blocks(chain.clone(), BLOCK_BYTES);
        let keys: Vec<_> = put.iter().map(|(key, _)| key.clone()).collect();
        cluster.caches[host].put(put).await?;
        for cache in &cluster.caches {
            assert_eq!(numbers(&cache.resolve(&keys).await?), Vec::from_iter(chain.clone()));
        }
        for command in ["status", "sessions", "namespaces", "policy load", "explain session idle"] {
            succeed(cluster, &Vec::from_iter(command.split(' '))).await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs two builds"]
async fn a_rolling_upgrade_and_a_rollback_under_load_fail_no_turn() -> Result<()> {
    let (old, new) = (release("TENSORKEEL_OLD_BINARY")?, release("TENSORKEEL_NEW_BINARY")?);
    let version = async |binary| Command::new(binary).arg("--version").output().await.map(|it| it.stdout);
    assert_ne!(version(&old).await?, version(&new).await?);
    for (secure, disk_bytes) in [(false, 0), (true, 256 << 20)] {
        let options = ClusterOptions { binary: Some(old.clone()), secure, disk_bytes, ..options(4) };
        let (cluster, mut published) = (Fixture::with(options).await?, 0);
        cluster.caches[0].open("idle").await?.append(blocks(0..8, BLOCK_BYTES)).await?;

        let turns = Agents::during(&cluster, async |agents| {
            roll(&cluster, agents, &new, &mut published).await?;
            roll(&cluster, agents, &old, &mut published).await
        });

        println!("{} turns", turns.await?);
        assert_eq!(numbers(&cluster.caches[1].read("idle").await?), Vec::from_iter(0..8));
        for version in 1..=published {
            until_whole_on_two_disks(&cluster, &version.to_string()).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn the_weights_and_the_catalog_from_before_negotiation_are_carried_over() -> Result<()> {
    for is_from_backup in [false, true] {
        let (cluster, left) = (Fixture::start(3).await?, unpack(BEFORE_NEGOTIATION.as_ref()).await?);
        let left = left.path();
        let _ports = swap_disks(&cluster, left).await?;
        if is_from_backup {
            // The backup's members are long gone, and any other test may have been given their ports.
            succeed(
                &cluster,
                &["metadata", "restore", "--force", &left.join("catalog.backup").to_string_lossy()],
            )
            .await?;
        } else {
            fill_etcd(&cluster, left).await?;
        }

        start_nodes(&cluster, (0..3).map(|host| (host, Disk::Same))).await?;

        let client = cluster.connect(0).await?;
        for (alias, version) in [("stable", "1"), ("latest", "2")] {
            assert_eq!(client.locate(MODEL, alias).await?.upload.version.as_str(), version);
            until_whole_on_two_disks(&cluster, version).await?;
        }
        assert!(matches!(client.locate(MODEL, "3").await, Err(Error::Miss(_))));
        assert!(client.policies().await?.iter().any(|it| it.name.as_str() == "sessions" && !it.enabled));
        publish(&cluster, "4").await?;
        cluster.caches[0].open("agent").await?.append(blocks(0..1, 100)).await?;
    }
    Ok(())
}
