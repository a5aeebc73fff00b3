//! Once the faults and the load are over: everything works, nothing saved is lost, and nothing has leaked.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tensorkeel_client::{Error, NodeStatus};

use super::arena::Ballast;
use super::stage::{HOSTS, Stage};
use super::{cache_files, disks, engine, probes, quota};
use crate::Promise;
use crate::record::SessionNo;

const AT_ONCE: usize = 16;
/// The time within which the documents have freed blocks leave the disks.
const ERASURE: Duration = Duration::from_secs(120);

/// Returns whether every node is ready. It takes turns, so stalls must be watched meanwhile.
pub(super) async fn probe_hosts(stage: &Stage) -> bool {
    if !stage.demand(Promise::Progress, "every node to be ready", stage.cluster.wait_ready().await) {
        return false;
    }
    join_all((0..HOSTS).map(async |host| {
        let works = async || {
            probes::life_of_a_session(stage, host).await?;
            probes::life_of_a_turn(stage, host).await?;
            probes::life_of_a_key(stage, host).await
        };
        stage.eventually(Promise::Progress, format!("host-{host} to serve without a miss"), works).await
    }))
    .await;
    true
}

pub(super) async fn finish(stage: &Stage) {
    stage
        .eventually(Promise::Progress, "a publish and its rollout", async || roll_out_anew(stage).await)
        .await;
    disks::weights_are_safe(stage).await;
    stage
        .eventually(Promise::Saved, "every saved version on every host", async || load_all(stage).await)
        .await;

    stage
        .eventually(Promise::Progress, "every session to be read and freed", async || free_all(stage).await)
        .await;
    stage
        .eventually(Promise::Progress, "every version to be deleted", async || delete_all(stage).await)
        .await;
    stage
        .eventually(Promise::Progress, "namespaces to be dropped", async || drop_namespaces(stage).await)
        .await;
    if stage.disks.is_some() {
        let erased = async || caches_are_erased(stage).await;
        stage.within(ERASURE, Promise::NoLeak, "freed blocks to leave the disks", erased).await;
    }
    let unused = async || every_node(stage, |it| it.pins + it.home_sessions + it.spare_sessions == 0).await;
    stage.eventually(Promise::NoLeak, "no pin or session to be left", unused).await;
    stage.eventually(Promise::NoLeak, "all memory to be usable", async || flush(stage).await).await;
    let empty = async || every_node(stage, |it| it.used_bytes + it.blocks + it.directory_entries == 0).await;
    stage.eventually(Promise::NoLeak, "arenas and the directory to be empty", empty).await;
    stage.eventually(Promise::NoLeak, "the disks to be empty", async || disks_are_empty(stage)).await;
}

async fn roll_out_anew(stage: &Stage) -> Result<()> {
    let (caller, hosts): (_, Vec<_>) = (stage.on(0), (0..HOSTS).collect());
    let version = stage.versions.next();
    caller.publish(version, false).await?;
    stage.saved.lock().insert(version);
    let arrived = async || {
        ensure!(caller.roll_out(version, &hosts).await?, "some replica is incomplete");
        Ok(())
    };
    stage.eventually(Promise::Progress, "a rollout to reach every host", arrived).await;
    Ok(())
}

async fn load_all(stage: &Stage) -> Result<()> {
    let saved = stage.saved.lock().clone();
    for version in saved {
        try_join_all((0..HOSTS).map(async |host| stage.on(host).load(version).await)).await?;
    }
    Ok(())
}

/// The reads show whether each list of blocks has outlived the faults.
async fn free_all(stage: &Stage) -> Result<()> {
    let ends = stream::iter(0..stage.sessions.given()).map(async |number| {
        let caller = stage.on(number as usize % HOSTS);
        match caller.read(SessionNo(number)).await {
            // A lost shard keeps what it has recovered of a session until that is freed.
            Err(Error::Miss(_)) if !has_lost_its_shard(stage, SessionNo(number)) => Ok(()),
            _ => caller.free(SessionNo(number)).await,
        }
    });
    // Every call runs to its end, or it would be missing from the record.
    let outcomes: Vec<_> = ends.buffer_unordered(AT_ONCE).collect().await;
    outcomes.into_iter().collect::<Result<(), _>>()?;
    let unrecorded = stream::iter((0..HOSTS).map(Ballast::session).chain([engine::SESSION.into()]));
    Ok(unrecorded.then(async |name| stage.on(0).cache().free(&name).await).try_collect().await?)
}

fn has_lost_its_shard(stage: &Stage, session: SessionNo) -> bool {
    let record = stage.record.lock();
    let mut tokens = record.tokens.iter().filter(|issue| issue.slots.contains(&session.slot()));
    tokens.next().is_some_and(|first| tokens.any(|issue| issue.generation > first.generation))
}

async fn delete_all(stage: &Stage) -> Result<()> {
    let (caller, hosts): (_, Vec<_>) = (stage.on(0), (0..HOSTS).collect());
    let models = caller.client().models().await?;
    for version in models.values().flat_map(|model| model.versions.keys()) {
        let version = version.as_str().parse()?;
        match caller.withdraw(version, &hosts).await {
            Ok(()) | Err(Error::Miss(_)) => caller.delete(version).await?,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Without disks, the load's keys are left for [`flush`] to evict.
async fn drop_namespaces(stage: &Stage) -> Result<()> {
    stage.on(0).client().cache(quota::NAMESPACE)?.drop_all().await?;
    if stage.disks.is_some() {
        stage.on(0).cache().drop_all().await?;
    }
    Ok(())
}

async fn caches_are_erased(stage: &Stage) -> Result<()> {
    every_node(stage, |it| it.disk.fragments + it.disk.erasing_bytes == 0).await?;
    for host in 0..HOSTS {
        let marks = cache_files::marks(stage.cluster.data_dir(host)?).await?;
        ensure!(
            marks.is_empty(),
            "host-{host} says that it has none, but has bytes of up to {}",
            marks.len()
        );
    }
    Ok(())
}

/// Blocks that were put, and weights, stay until their memory is needed. So all of it is asked for.
async fn flush(stage: &Stage) -> Result<()> {
    let ballasts = join_all((0..HOSTS).map(|host| Ballast::fill_to_the_brim(stage.on(host)))).await;
    for (host, ballast) in ballasts.into_iter().enumerate() {
        let (caller, bytes) = (stage.on(host), ballast?.bytes);
        caller.cache().free(&Ballast::session(host)).await?;
        let capacity = caller.client().status().await?.capacity_bytes;
        ensure!(
            (capacity * 9 / 10..=capacity).contains(&bytes),
            "host-{host} took {bytes} of {capacity} bytes"
        );
    }
    Ok(())
}

async fn every_node(stage: &Stage, is_clean: impl Fn(&NodeStatus) -> bool) -> Result<()> {
    let statuses = try_join_all((0..HOSTS).map(async |host| stage.on(host).client().status().await)).await?;
    let unclean: Vec<_> = statuses.iter().enumerate().filter(|(_, status)| !is_clean(status)).collect();
    ensure!(unclean.is_empty(), "these hosts have more: {unclean:?}");
    Ok(())
}

fn disks_are_empty(stage: &Stage) -> Result<()> {
    for host in 0..HOSTS {
        let files = disks::stored_files(&stage.cluster.data_dir(host)?);
        ensure!(files.is_empty(), "host-{host} has {} files, such as {:?}", files.len(), files[0]);
    }
    Ok(())
}
