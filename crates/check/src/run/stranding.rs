//! Takes a shard's owner and a backup away, and demands that a session of it go on having turns.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::Rng;
use rand::seq::IteratorRandom;
use tensorkeel_client::Error;
use tokio::time::sleep;

use super::caller::Caller;
use super::contents::Size;
use super::stage::{HOSTS, Stage};
use super::streams::Pace;
use super::{operator, tokens};
use crate::Promise;
use crate::record::{BlockNo, FaultKind, Host, SessionNo};

const BLOCKS: u32 = 5;

/// `kind` is a kill, a pause or a partition.
pub(super) async fn strand(stage: &Stage, kind: FaultKind, rng: &mut impl Rng) -> Result<()> {
    let (cluster, session) = (&stage.cluster, stage.new_session());
    cluster.wait_ready().await?;
    tokens::catch_up(stage).await?;
    let Some(lost) = owner_and_a_backup(stage, session, rng) else { return Ok(()) };
    let rest = Vec::from_iter((0..HOSTS).filter(|host| !lost.contains(host)));
    let home = stage.on(*rest.iter().choose(rng).context("three hosts are left")?);
    let pinned = async {
        let handle = home.open(session).await?;
        let blocks = home.append(&handle, BLOCKS).await?;
        home.resolve(&handle, u32::MAX).await.map(|view| (view.blocks == blocks).then_some(view))
    };
    let Ok(Some(view)) = pinned.await else { return Ok(()) };

    let linger = Duration::from_millis(rng.random_range(0..1500));
    let turns = async || {
        let what = format!("{} to have a turn without hosts {lost:?}", session.name());
        stage.demand(Promise::Progress, what, take_turn(home, session, &view.blocks).await.map(drop));
        for &host in &rest {
            take_turn(stage.on(host), session, &[]).await.ok();
        }
        sleep(linger).await;
        Ok(())
    };
    match kind {
        FaultKind::Kill => operator::kill_together(stage, &lost, turns).await?,
        FaultKind::Pause => {
            let fault = stage.inject(kind, &lost);
            lost.iter().try_for_each(|&host| cluster.pause(host))?;
            fault.during(turns()).await?;
            try_join_all(lost.map(|host| cluster.resume(host))).await?;
        }
        _ => {
            let fault = stage.inject(kind, &lost);
            cluster.partition(&[lost.to_vec(), rest.clone()], false).await?;
            fault.during(turns()).await?;
            tokens::catch_up(stage).await?;
            cluster.heal().await?;
        }
    }
    let rejoined = async || {
        ensure!(!take_turn(home, session, &[]).await?, "it fell back");
        Ok(())
    };
    stage.eventually(Promise::Progress, format!("turns to return to {}", session.name()), rejoined).await;
    home.read(session).await.ok();
    home.free(session).await.ok();
    Ok(())
}

fn owner_and_a_backup(stage: &Stage, session: SessionNo, rng: &mut impl Rng) -> Option<[Host; 2]> {
    let record = stage.record.lock();
    let issue = record.tokens.iter().rfind(|issue| issue.slots.contains(&session.slot()))?;
    let (owner, backups) = issue.group.split_first()?;
    Some([owner.0, backups.iter().choose(rng)?.0])
}

/// Adds two blocks to what it finds, which must begin with `owed`. Returns whether it fell back.
async fn take_turn(caller: Caller<'_>, session: SessionNo, owed: &[BlockNo]) -> Result<bool> {
    let keys = |positions: std::ops::Range<u32>| Vec::from_iter(positions.map(|at| session.key(at)));
    let mut turn = caller.turn(session).await.context("turn")?;
    let found = caller.context(&mut turn, &keys(0..8 * BLOCKS), Pace::Eager).await.context("resolve")?.blocks;
    ensure!(found.starts_with(owed), "it found {found:?}, although its host had {owed:?} pinned");
    let (at, blocks) = (found.len() as u32, caller.stage.new_blocks_of(Size::Small, 2));
    match caller.extend(&mut turn, at, &keys(at..at + 2), &blocks).await {
        // The host may be full, the session may have migrated, and no shard may be left to take a put.
        Ok(()) | Err(Error::Full(_) | Error::Moved(_)) => {}
        Err(Error::Unconfirmed(_)) if turn.fell_back() => {}
        Err(error) => return Err(error).context("append"),
    }
    Ok(turn.fell_back())
}
