//! Wall clocks that are hours off and jump, and a node that is forgotten and returns at an earlier date.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tensorkeel_client::Name;
use tensorkeel_cluster::Disk;

use super::probes;
use super::stage::{HOSTS, Stage};
use crate::Promise;
use crate::record::{FaultKind, Host};

const HOUR_S: i64 = 3600;
/// New certificates are valid from a day ago.
const OFFSETS_S: RangeInclusive<i64> = -12 * HOUR_S..=12 * HOUR_S;

/// The offsets with which the hosts start.
pub(super) fn first_offsets_s(rng: &mut impl Rng) -> Vec<i64> {
    (0..HOSTS).map(|_| rng.random_range(OFFSETS_S)).collect()
}

/// Sets the clock of `host`, whose node is running.
pub(super) fn jump(stage: &Stage, host: Host, rng: &mut impl Rng) -> Result<()> {
    set(stage, host, rng.random_range(OFFSETS_S))
}

/// Starts a life of `host` with its clock ahead, has it forgotten, and starts the next with its clock behind.
pub(super) async fn forget_then_rejoin(stage: &Stage, host: Host, rng: &mut impl Rng) -> Result<()> {
    let (cluster, name) = (&stage.cluster, Name::new(&stage.cluster.name(host))?);
    let serves = async |what| {
        let life = async || probes::life_of_a_session(stage, host).await;
        stage.eventually(Promise::Progress, format!("{name} to serve {what}"), life).await
    };
    let kill = stage.inject(FaultKind::Kill, &[host]);
    set(stage, host, rng.random_range(HOUR_S..=*OFFSETS_S.end()))?;
    cluster.restart(host, Disk::Same).await?;
    drop(kill);
    serves("with its clock ahead").await;

    // Only deaths that follow the group's formation excuse a lost shard, so that must be on record.
    super::tokens::catch_up(stage).await?;
    let _kill = stage.inject(FaultKind::Kill, &[host]);
    cluster.kill(host).await?;
    let forgotten = stage.inject(FaultKind::Forget, &[host]);
    let forget = async || {
        if let Some(member) = stage.catalog.member(&name).await? {
            stage.catalog.forget(&member).await?;
        }
        Ok(())
    };
    stage.eventually(Promise::Progress, format!("{name} to be forgotten"), forget).await;
    tokio::time::sleep(Duration::from_millis(rng.random_range(0..1000))).await;
    set(stage, host, rng.random_range(*OFFSETS_S.start()..=0))?;
    cluster.restart(host, Disk::Same).await?;

    let is_known = async || {
        let member = stage.catalog.member(&name).await?.context("it has not joined")?;
        for other in 0..HOSTS {
            let members = stage.on(other).client().map().await?.members;
            ensure!(members.iter().any(|it| it.id == member.id), "host-{other} does not list it");
        }
        Ok(())
    };
    ensure!(
        stage.eventually(Promise::Progress, format!("{name} to be a member again"), is_known).await,
        "{name} is shut out"
    );
    drop(forgotten);
    serves("after it was forgotten").await;
    Ok(())
}

fn set(stage: &Stage, host: Host, offset_s: i64) -> Result<()> {
    let _fault = stage.inject(FaultKind::WrongClock, &[host]);
    stage.cluster.set_clock(host, offset_s)
}
