//! What an operator does on purpose. It must cost no more than a fault does.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::Rng;
use rand::seq::IteratorRandom;
use tensorkeel_client::Name;
use tensorkeel_client::policy::{Action, NodeLoad, Proposal};
use tensorkeel_cluster::Disk;
use tokio::time::{sleep, timeout};

use super::scenario::Memory;
use super::stage::{HOSTS, Stage};
use super::{disks, tokens};
use crate::Promise;
use crate::record::{FaultKind, Host};

/// The others may have no room for all that a host holds, so a drain need not end.
const DRAIN: Duration = Duration::from_secs(5);
const OUTAGE: Duration = Duration::from_millis(1500);
const OVERFILL: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);
const ROUNDS: usize = 10;
const MOVES_A_ROUND: usize = 4;

/// Drains `host`, and kills it the moment that it says that this is safe. A pinned session must not suffer.
///
/// With `is_harsh`, etcd is paused for a while during the drain, and the host loses its disk too.
/// `meanwhile` comes as soon as the drain has begun.
pub(super) async fn drain_then_kill(
    stage: &Stage,
    host: Host,
    other: Host,
    is_harsh: bool,
    meanwhile: impl AsyncFnOnce() -> Result<()>,
) -> Result<()> {
    if is_harsh && !disks::weights_are_safe(stage).await {
        return Ok(());
    }
    let (here, there, name) = (stage.on(host), stage.on(other), stage.cluster.name(host));
    let session = stage.new_session();
    let prepared = async {
        let handle = here.open(session).await?;
        here.pin(session).await?;
        here.append(&handle, 70).await
    };
    let blocks = prepared.await;

    let _fault = stage.inject(FaultKind::Drain, &[host]);
    let mark = async |draining| Ok(there.client().set_draining(&name, draining).await?);
    stage.eventually(Promise::Progress, "a drain to begin", async || mark(true).await).await;
    meanwhile().await?;
    let drained = async {
        while !there.client().remains(&name).await.is_ok_and(|remains| remains.is_drained()) {
            // Otherwise no drain would end on full drives. Where memory is snug, that must cost no miss.
            if stage.memory != Memory::Snug {
                there.client().accept_evictions(&name).await.ok();
            }
            sleep(POLL).await;
        }
    };
    let outage = async {
        if is_harsh {
            let _fault = stage.inject(FaultKind::EtcdPause, &[0, 1, 2]);
            stage.cluster.set_metadata_paused(true)?;
            sleep(OUTAGE).await;
            stage.cluster.set_metadata_paused(false)?;
        }
        anyhow::Ok(())
    };
    let (death, disk) =
        if is_harsh { (FaultKind::EmptyDisk, Disk::Empty) } else { (FaultKind::Kill, Disk::Same) };
    let killed = async {
        timeout(DRAIN, drained).await.ok()?;
        Some((stage.inject(death, &[host]), stage.cluster.kill(host).await))
    };
    let (killed, outage) = tokio::join!(killed, outage);
    outage?;
    if let Some((_fault, killed)) = killed {
        killed?;
        if let Ok(blocks) = blocks {
            let whole = async || {
                let view = there.read(session).await?;
                ensure!(view.blocks == blocks, "it has {:?}", view.pinned);
                Ok(())
            };
            let what = format!("{} to outlast its drained host", session.name());
            stage.eventually(Promise::Moved, what, whole).await;
        }
        stage.cluster.restart(host, disk).await?;
    }
    stage.eventually(Promise::Progress, "a drain to be undone", async || mark(false).await).await;
    there.free(session).await.ok();
    stage.cluster.wait_ready().await
}

/// Stops and starts every host in turn, each as soon as the cluster is ready again.
pub(super) async fn roll(stage: &Stage, hosts: &[Host]) -> Result<()> {
    for &host in hosts {
        stage.cluster.wait_ready().await?;
        let _fault = stage.inject(FaultKind::Terminate, &[host]);
        stage.cluster.terminate(host).await?;
        stage.cluster.restart(host, Disk::Same).await?;
    }
    stage.cluster.wait_ready().await
}

/// Plays a router that sends every turn to one host.
pub(super) async fn overfill(stage: &Stage, host: Host) {
    let fault = stage.inject(FaultKind::Overfill, &[host]);
    *stage.favourite.lock() = Some(host);
    fault.during(sleep(OVERFILL)).await;
    *stage.favourite.lock() = None;
}

/// Kills all of `hosts` at once, and starts them again after `meanwhile`.
pub(super) async fn kill_together(
    stage: &Stage,
    hosts: &[Host],
    meanwhile: impl AsyncFnOnce() -> Result<()>,
) -> Result<()> {
    // Only deaths that follow the group's formation excuse a lost shard, so that must be on record.
    tokens::catch_up(stage).await?;
    let _fault = stage.inject(FaultKind::Kill, hosts);
    try_join_all(hosts.iter().map(|&host| stage.cluster.kill(host))).await?;
    meanwhile().await?;
    try_join_all(hosts.iter().map(|&host| stage.cluster.restart(host, Disk::Same))).await?;
    stage.cluster.wait_ready().await
}

/// Plays a policy that gives shards to any host at all.
pub(super) async fn shuffle_shards(stage: &Stage, host: Host, rng: &mut impl Rng) -> Result<()> {
    let _fault = stage.inject(FaultKind::ShardMoves, &[]);
    let shards = |node: &NodeLoad| node.shards.iter().map(|load| load.shard).collect();
    shuffle(stage, host, rng, shards, |shard, to| Action::MoveShard { shard, to }).await
}

/// Plays the `sessions` policy, with no regard for load. Not where each change of home needs a cause in the record.
pub(super) async fn shuffle_sessions(stage: &Stage, host: Host, rng: &mut impl Rng) -> Result<()> {
    if !stage.record.lock().migrates {
        return Ok(());
    }
    let _fault = stage.inject(FaultKind::SessionMoves, &[]);
    let sessions = |node: &NodeLoad| node.sessions.iter().map(|load| load.session.clone()).collect();
    shuffle(stage, host, rng, sessions, |session, to| Action::MoveSession { session, to }).await
}

async fn shuffle<T>(
    stage: &Stage,
    host: Host,
    rng: &mut impl Rng,
    candidates: impl Fn(&NodeLoad) -> Vec<T>,
    action: impl Fn(T, Name) -> Action,
) -> Result<()> {
    let client = stage.on(host).client();
    for _ in 0..ROUNDS {
        let Ok(load) = client.observe().await else { continue };
        let mut proposals = Vec::new();
        for candidate in load.nodes.iter().flat_map(&candidates).choose_multiple(rng, MOVES_A_ROUND) {
            let to = Name::new(&stage.cluster.name(rng.random_range(0..HOSTS)))?;
            proposals.push(Proposal { action: action(candidate, to), reason: "no reason".into() });
        }
        client.propose("shuffle", proposals).await.ok();
        sleep(Duration::from_millis(rng.random_range(0..300))).await;
    }
    Ok(())
}
