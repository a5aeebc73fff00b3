//! What an operator does on purpose. It must cost no more than a fault does.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IteratorRandom;
use tensorkeel_client::Name;
use tensorkeel_client::policy::{Action, Proposal};
use tensorkeel_cluster::Disk;
use tokio::time::{sleep, timeout};

use super::stage::{HOSTS, Stage};
use crate::Promise;
use crate::record::{FaultKind, Host};

/// The others may have no room for all that a host holds, so a drain need not end.
const DRAIN: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);
const ROUNDS: usize = 10;
const MOVES_A_ROUND: usize = 4;

/// Drains `host`, and kills it the moment that it says that this is safe. A pinned session must not suffer.
pub(super) async fn drain_then_kill(stage: &Stage, host: Host, other: Host) -> Result<()> {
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
    let drained = async {
        while !there.client().remains(&name).await.is_ok_and(|remains| remains.is_drained()) {
            sleep(POLL).await;
        }
    };
    if timeout(DRAIN, drained).await.is_ok() {
        let _fault = stage.inject(FaultKind::Kill, &[host]);
        stage.cluster.kill(host).await?;
        if let Ok(blocks) = blocks {
            let whole = async || {
                let view = there.read(session).await?;
                ensure!(view.blocks == blocks, "it has {:?}", view.pinned);
                Ok(())
            };
            let what = format!("{} to outlast its drained host", session.name());
            stage.eventually(Promise::Moved, what, whole).await;
        }
        stage.cluster.restart(host, Disk::Same).await?;
    }
    stage.eventually(Promise::Progress, "a drain to be undone", async || mark(false).await).await;
    there.free(session).await.ok();
    Ok(stage.cluster.wait_ready().await?)
}

/// Plays a policy that gives shards to any host at all.
pub(super) async fn shuffle_shards(stage: &Stage, host: Host, rng: &mut impl Rng) -> Result<()> {
    let (client, _fault) = (stage.on(host).client(), stage.inject(FaultKind::ShardMoves, &[]));
    for _ in 0..ROUNDS {
        let Ok(load) = client.observe().await else { continue };
        let mut proposals = Vec::new();
        for load in load.nodes.iter().flat_map(|node| &node.shards).choose_multiple(rng, MOVES_A_ROUND) {
            let to = Name::new(&stage.cluster.name(rng.random_range(0..HOSTS)))?;
            let action = Action::MoveShard { shard: load.shard, to };
            proposals.push(Proposal { action, reason: "no reason".into() });
        }
        client.propose("shuffle", proposals).await.ok();
        sleep(Duration::from_millis(rng.random_range(0..300))).await;
    }
    Ok(())
}
