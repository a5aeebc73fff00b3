//! One round's faults. At most one host loses anything, and all but a drive is mended when the episode ends.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::seq::SliceRandom;
use rand::{random_bool, random_range};
use tokio::time::timeout;

use super::{Stage, a_while, pause};
use crate::{DriveFault, LinkFault};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// With fewer, a stripe has no room for parity beside two fragments of data.
const MIN_HOSTS: usize = 3;

pub(super) async fn episode(stage: &Stage) -> Result<()> {
    match random_range(0..10) {
        0..4 => loss(stage).await,
        4..6 => plan(stage).await,
        6..8 => {
            disturbance(stage).await;
            Ok(())
        }
        _ => {
            // A chunk that is written now may lack a fragment for each of the two faults.
            stage.ledger.is_beyond_parity.set(true);
            stage.sim.running().into_iter().for_each(|host| stage.ledger.excuse_unwritten(&stage.sim, host));
            let outcome = tokio::join!(loss(stage), disturbance(stage)).0;
            stage.ledger.is_beyond_parity.set(false);
            outcome
        }
    }
}

/// The running hosts in any order. Mostly the first is one that has answered a call just now.
async fn aim(stage: &Stage) -> Vec<usize> {
    let called = timeout(5 * SECOND, stage.calls.subscribe().recv()).await.ok().and_then(Result::ok);
    if random_bool(0.5) {
        pause(MILLISECOND, SECOND).await;
    }
    let mut hosts = stage.sim.running();
    hosts.shuffle(&mut rand::rng());
    if random_bool(0.6) {
        hosts.sort_by_key(|&host| Some(host) != called);
    }
    hosts
}

/// From less than a lease to more than it takes to give a host up.
async fn outage() {
    let (least, most) =
        if random_bool(0.5) { (20 * MILLISECOND, 5 * SECOND) } else { (5 * SECOND, 90 * SECOND) };
    pause(least, most).await;
}

/// A host loses its memory, or a drive, or both.
async fn loss(stage: &Stage) -> Result<()> {
    let (sim, hosts) = (&stage.sim, aim(stage).await);
    let host = hosts[0];
    if random_bool(0.3) {
        let drive = random_range(0..sim.shape().drives);
        sim.set_drive(
            host,
            drive,
            Some(if random_bool(0.5) { DriveFault::Failed } else { DriveFault::Hung }),
        );
        outage().await;
        if random_bool(0.5) {
            stage.broken.set(Some((host, drive)));
            return Ok(());
        }
        sim.kill(host);
        stage.ledger.excuse_unwritten(sim, host);
        sim.set_drive(host, drive, None);
    } else {
        if random_bool(0.5) {
            sim.kill(host)
        } else {
            sim.lose_power(host)
        }
        stage.ledger.excuse_unwritten(sim, host);
        outage().await;
    }
    match random_range(0..5) {
        0 if hosts.len() > MIN_HOSTS => return sim.forget(host).await,
        1 => sim.wipe_drives(host)?,
        _ => {}
    }
    sim.restart(host);
    Ok(())
}

/// What an operator does on purpose. None of it may cost a block.
async fn plan(stage: &Stage) -> Result<()> {
    let (sim, hosts) = (&stage.sim, aim(stage).await);
    match random_range(0..6) {
        0 => {
            try_join_all(hosts.iter().map(|&host| sim.terminate(host))).await?;
            for &host in &hosts {
                sim.restart(host);
                pause(MILLISECOND, 20 * SECOND).await;
            }
        }
        1 => {
            for &host in &hosts {
                sim.terminate(host).await?;
                pause(MILLISECOND, 10 * SECOND).await;
                sim.restart(host);
                sim.ready().await?;
            }
        }
        2 => {
            timeout(a_while(20 * MILLISECOND, 10 * SECOND), sim.drain(hosts[0])).await.unwrap_or(Ok(()))?;
            sim.undo_drain(hosts[0]).await?;
        }
        3 | 4 if hosts.len() > MIN_HOSTS => {
            sim.drain(hosts[0]).await?;
            sim.kill(hosts[0]);
            // An engine may have appended there since.
            stage.ledger.excuse_unwritten(sim, hosts[0]);
            sim.forget(hosts[0]).await?;
        }
        _ => {
            for _ in 0..random_range(1..=3) {
                sim.add_host().await?;
                pause(MILLISECOND, 10 * SECOND).await;
            }
        }
    }
    Ok(())
}

/// Nothing is lost, but things are late or out of reach.
async fn disturbance(stage: &Stage) {
    let (sim, hosts) = (&stage.sim, aim(stage).await);
    let (some, others) = hosts.split_at(if random_bool(0.5) { 1 } else { random_range(1..hosts.len()) });
    let (host, others) =
        (hosts[0], &others[..if random_bool(0.6) { others.len() } else { random_range(1..=others.len()) }]);
    match random_range(0..12) {
        0 | 1 => {
            sim.pause(host);
            outage().await;
            return sim.resume(host);
        }
        2 => {
            some.iter().for_each(|&host| sim.starve(host, a_while(50 * MILLISECOND, 3 * SECOND)));
            outage().await;
            return some.iter().for_each(|&host| sim.starve(host, Duration::ZERO));
        }
        3 => {
            let slow = DriveFault::Slow(a_while(10 * MILLISECOND, 3 * SECOND));
            sim.set_drive(host, 0, Some(if random_bool(0.7) { slow } else { DriveFault::Full }));
            outage().await;
            return sim.set_drive(host, 0, None);
        }
        4 => {
            let (etcd, is_killed) = (sim.etcd(), random_bool(0.5));
            eprintln!("etcd is {}", if is_killed { "killed" } else { "paused" });
            if is_killed {
                etcd.kill()
            } else {
                etcd.pause()
            }
            outage().await;
            return if is_killed { sim.restart_etcd() } else { etcd.resume() };
        }
        5 => sim.isolate(host),
        6 => sim.partition(some, others),
        7 => sim.harm_links(some, others, LinkFault::Cut),
        8 => sim.harm_links(others, some, LinkFault::Cut),
        9 | 10 => {
            let slow = LinkFault::Slow(a_while(MILLISECOND, 500 * MILLISECOND));
            let faults =
                [LinkFault::LosesLargePackets, LinkFault::LosesLargePackets, LinkFault::Lossy(0.2), slow];
            let fault = faults[random_range(0..faults.len())];
            sim.harm_links(some, others, fault);
            sim.harm_links(others, some, fault);
        }
        _ => {
            for _ in 0..random_range(2..10) {
                sim.partition(some, others);
                pause(10 * MILLISECOND, 2 * SECOND).await;
                sim.heal();
                pause(10 * MILLISECOND, SECOND).await;
            }
            return;
        }
    }
    outage().await;
    sim.heal();
}
