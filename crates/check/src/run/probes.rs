//! Short stories in which a miss has no excuse. The record alone cannot tell that, because a cache may evict.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tensorkeel_client::Weights;

use super::caller::{Change, Handle, View};
use super::stage::{HOSTS, Stage};
use super::streams::Pace;
use super::{arena, contents, tokens};
use crate::Promise;
use crate::record::{FaultKind, Host};

/// The load never asks for these. A local hit is not hashed again, so it would be given the damage done here.
const PRIVATE_VERSIONS: u32 = 1 << 30;
const KEEPSAKE_GAP: Duration = Duration::from_secs(1);

/// What a host holds pinned, and so cannot have evicted.
pub(super) struct LocalCopies {
    host: Host,
    handle: Handle,
    view: View,
    weights: Option<(u32, Weights)>,
}

impl LocalCopies {
    pub(super) async fn make(stage: &Stage, host: Host) -> Result<Self> {
        let caller = stage.on(host);
        let handle = caller.open(stage.new_session()).await?;
        let blocks = caller.append(&handle, 6).await?;
        let view = caller.resolve(&handle, u32::MAX).await?;
        ensure!(view.blocks == blocks, "they were evicted at once");
        let oldest = stage.saved.lock().first().copied();
        let weights = match oldest {
            Some(version) => Some((version, caller.load(version).await?)),
            None => None,
        };
        Ok(Self { host, handle, view, weights })
    }

    /// Demands that they be served, whoever else can be reached.
    pub(super) async fn demand(&self, stage: &Stage) {
        let caller = stage.on(self.host);
        let served = async {
            let resolved = caller.resolve(&self.handle, u32::MAX).await.context("resolve")?;
            ensure!(resolved.blocks == self.view.blocks, "resolve gave {:?}", resolved.pinned);
            let read = caller.read(self.handle.session).await.context("read")?;
            ensure!(read.blocks == self.view.blocks, "read gave {:?}", read.pinned);
            if let Some((version, _)) = self.weights {
                caller.load(version).await.context("weights")?;
            }
            Ok(())
        };
        let what =
            format!("host-{} to serve its copies of {} and weights", self.host, self.handle.session.name());
        stage.demand(Promise::StillServing, what, served.await);
    }
}

/// Leaves pinned sessions behind, which nobody touches until the finale reads them.
///
/// Any other idle session may have expired by then, so only these show that a list outlives minutes of faults.
pub(super) async fn leave_keepsakes(stage: Arc<Stage>) {
    for host in (0..HOSTS).cycle().take_while(|_| !stage.is_ending()) {
        let (caller, session) = (stage.on(host).within(KEEPSAKE_GAP), stage.new_session());
        if let Ok(handle) = caller.open(session).await
            && caller.append(&handle, 2).await.is_ok()
        {
            caller.pin(session).await.ok();
        }
        tokio::time::sleep(KEEPSAKE_GAP).await;
    }
}

/// Takes a new session through all that can happen to one, and fails at any miss or refusal.
pub(super) async fn life_of_a_session(stage: &Stage, host: Host) -> Result<()> {
    let [here, near, far] = [0, 1, 2].map(|step| stage.on((host + step) % HOSTS));
    let (session, child) = (stage.new_session(), stage.new_session());
    let handle = here.open(session).await?;
    let blocks = here.append(&handle, 5).await?;
    let whole =
        |view: View| (view.blocks == blocks && !view.pinned.stale()).then_some(view).context("a miss");
    let _pinned = whole(here.resolve(&handle, u32::MAX).await?)?;
    whole(near.read(session).await?)?;
    here.move_to(session, far.host).await?;
    here.prefetch(session, host).await?;
    whole(near.resolve(&near.fork(session, child, None).await?, u32::MAX).await?)?;
    far.free(session).await?;
    Ok(far.free(child).await?)
}

/// The same for turns and streams, and for the calls that [`life_of_a_session`] leaves out.
pub(super) async fn life_of_a_turn(stage: &Stage, host: Host) -> Result<()> {
    let (here, near, session) = (stage.on(host), stage.on((host + 1) % HOSTS), stage.new_session());
    let (keys, blocks) = (Vec::from_iter((0..5).map(|position| session.key(position))), stage.new_blocks(5));
    let mut first = here.turn(session).await?;
    here.context(&mut first, &keys, Pace::Eager).await?;
    here.extend(&mut first, 0, &keys, &blocks).await?;
    here.home(session).await?;
    let mut second = near.turn(session).await?;
    let context = near.context(&mut second, &keys, Pace::Eager).await?;
    ensure!(!first.fell_back() && !second.fell_back(), "a turn fell back");
    ensure!(context.blocks == blocks, "the next turn misses its context");
    let handle = here.open(session).await?;
    here.change(&handle, &Change { at: 4, truncate: true, blocks: Vec::new() }).await?;
    ensure!(
        here.stream(&handle, u32::MAX, Pace::Eager).await?.blocks == blocks[..4],
        "a stream misses blocks"
    );
    Ok(near.free(session).await?)
}

/// The first put wins while its blocks are held, and every host then finds those.
pub(super) async fn life_of_a_key(stage: &Stage, host: Host) -> Result<()> {
    let chain = stage.new_chain();
    let keys: Vec<_> = (0..4).map(|position| contents::put_key(chain, position)).collect();
    let (here, there) = (stage.on(host), stage.on((host + 1) % HOSTS));
    let versions = here.put(None, &keys, stage.new_blocks(4)).await?;
    let held = here.find(&keys, Some(&versions)).await?;
    ensure!(held.blocks.len() == keys.len(), "what was just put is missed");
    ensure!(there.put(None, &keys, stage.new_blocks(4)).await? == versions, "the second put won");
    ensure!(there.find(&keys, None).await?.blocks == held.blocks, "another host misses it");
    let third = stage.on((host + 2) % HOSTS);
    ensure!(third.stream_keys(&keys, Pace::Eager).await?.blocks == held.blocks, "a stream misses it");
    Ok(())
}

/// Moves a session while it grows, cuts the target off at the acknowledgement, and asks it for the blocks.
pub(super) async fn move_then_isolate(stage: &Stage, source: Host, target: Host) -> Result<()> {
    let (from, to, session) = (stage.on(source), stage.on(target), stage.new_session());
    let evicted = async || to.client().status().await.map(|status| status.evicted_bytes);
    let moved = async {
        let handle = from.open(session).await?;
        let mut blocks = from.append(&handle, 70).await?;
        blocks.extend(from.append(&handle, 3).await?);
        let before = evicted().await?;
        let grow = async { while handle.inner.len() < 90 && from.append(&handle, 1).await.is_ok() {} };
        tokio::join!(from.move_to(session, target), grow).0.map(|()| (blocks, before))
    };
    let Ok((blocks, evicted_before)) = moved.await else { return Ok(()) };

    let fault = stage.inject(FaultKind::Isolate, &[target]);
    stage.cluster.isolate(target).await?;
    let read = fault.during(to.read(session)).await;
    let holds = read.map_err(Into::into).and_then(|view| {
        ensure!(view.blocks.starts_with(&blocks), "it has {:?} of {} blocks", view.pinned, blocks.len());
        Ok(())
    });
    // The target may evict a session that has arrived, but not without having dropped as many bytes.
    let smallest = 16;
    if holds.is_ok() || evicted().await? - evicted_before < smallest {
        stage.demand(
            Promise::Moved,
            format!("host-{target} to hold {} after its move", session.name()),
            holds,
        );
    }
    tokens::catch_up(stage).await?;
    stage.cluster.rejoin(target).await
}

/// Flips a bit of a block and of a weight shard in a host's memory. Other hosts must never be given either.
pub(super) async fn corrupt_memory(stage: &Stage, host: Host, with_spare: bool) -> Result<()> {
    let Some(processes) = stage.cluster.processes() else { return Ok(()) };
    let [here, near, far] =
        [0, 1, 2].map(|step| stage.on((host + step) % HOSTS).within(Duration::from_secs(3)));
    let (session, version) = (stage.new_session(), PRIVATE_VERSIONS + stage.versions.next());
    let prepared = async {
        let handle = here.open(session).await?;
        here.append(&handle, 4).await?;
        if with_spare {
            here.prefetch(session, far.host).await?;
        }
        let view = here.resolve(&handle, u32::MAX).await?;
        // It is published from elsewhere, so that this host holds it in memory alone.
        far.publish(version, false).await?;
        here.load(version).await?.shard("shard-0").await.map(|shard| (view.pinned, shard))
    };
    let Ok((view, shard)) = prepared.await else { return Ok(()) };
    let Some(block) = view.get(2) else { return Ok(()) };

    let _fault = stage.inject(FaultKind::CorruptMemory, &[host]);
    arena::corrupt(processes.pid(host)?, block.data())?;
    arena::corrupt(processes.pid(host)?, &shard)?;
    let noticed = view.verify().err().and(shard.verify().err()).map(drop).context("it found nothing");
    stage.demand(Promise::RightBytes, "verify to notice a flipped bit", noticed);
    near.read(session).await.ok();
    near.load(version).await.ok();
    near.free(session).await.ok();
    near.delete(version).await.ok();
    Ok(())
}
