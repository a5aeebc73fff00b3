//! What must hold once a cluster has rested.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::{random_bool, random_range};
use tensorkeel_client::{Blocks, Error, Key};

use super::Stage;
use super::ledger::{BATCH_NUMBERS, Block};
use super::load::Agent;

/// The documents give erasure two minutes to begin.
const ERASURE: Duration = Duration::from_secs(150);
/// And hints three.
const FORGETTING: Duration = Duration::from_secs(240);
/// For a takeover, or for hints to be read from the drives.
const FINDING: Duration = Duration::from_secs(15);
const QUIET_S: u64 = 10;

pub(super) async fn audit(stage: &Stage, agents: &[Agent]) -> Result<()> {
    let sim = &stage.sim;
    for agent in agents {
        agent.free_late_forks(stage).await?;
    }
    lists_are_exact(stage, agents).await?;
    if stage.broken.get().is_some() {
        // Nobody notices that a drive is broken until it is used.
        sim.flush_memory().await?;
        sim.rest(super::REPAIR_S).await;
    }
    sim.eventually(async || drives_are_at_rest(stage).await).await?;
    if stage.broken.get().is_none() && random_bool(0.5) {
        sim.within(ERASURE, async || {
            let outcome = nothing_unlisted_remains(stage, agents);
            sim.rest(if outcome.is_ok() { 0 } else { 10 }).await;
            outcome
        })
        .await?;
    }
    if random_bool(0.6) {
        if random_bool(0.7) {
            sim.flush_memory().await?;
        }
        keys_are_found(stage, agents).await?;
    }

    sim.flush_memory().await?;
    let absent = stage.any_host();
    sim.kill(absent);
    blocks_are_whole(stage, agents).await?;
    if let Some((host, drive)) = stage.broken.take() {
        sim.set_drive(host, drive, None);
    }
    sim.restart(absent);
    sim.ready().await?;
    sim.rest(super::REPAIR_S).await;
    Ok(())
}

pub(super) async fn end_everything(stage: &Stage, agents: &mut [Agent]) -> Result<()> {
    let sim = &stage.sim;
    for agent in agents.iter_mut() {
        while !agent.sessions.is_empty() {
            agent.free(stage, 0).await?;
        }
        agent.chains.clear();
    }
    sim.eventually(async || Ok(sim.cache(stage.any_host()).drop_all().await?)).await?;
    sim.within(FORGETTING, async || {
        sim.rest(10).await;
        for host in sim.running() {
            let it = sim.client(host).status().await?;
            let left =
                it.blocks + it.home_sessions + it.home_chains + it.spare_sessions + it.directory_entries;
            let left = left + it.indexed_keys + it.disk.fragments + it.disk.erasing_bytes;
            ensure!(left == 0, "all was freed, and host-{host} has {it:?}");
        }
        nothing_unlisted_remains(stage, agents)
    })
    .await
}

/// An open that was never confirmed may leave an empty session.
async fn lists_are_exact(stage: &Stage, agents: &[Agent]) -> Result<()> {
    let listed =
        stage.sim.eventually(async || Ok(stage.sim.cache(stage.any_host()).sessions().await?)).await?;
    // A lost shard's backup may have missed a free.
    let confirmed = listed.iter().filter(|it| !it.session.is_recovered());
    let mut listed = BTreeMap::from_iter(confirmed.map(|it| (it.session.name.as_str(), it.blocks as usize)));
    for session in agents.iter().flat_map(|agent| &agent.sessions) {
        let (len, expected) = (listed.remove(session.name.as_str()), session.blocks.len());
        let is_excused = len.is_none() && !stage.ledger.is_owed(session.blocks[0]);
        ensure!(
            len == Some(expected) || is_excused,
            "{} lists {len:?} blocks, and not {expected}",
            session.name
        );
    }
    listed.retain(|_, len| *len > 0);
    ensure!(listed.is_empty(), "these were freed, and are listed: {listed:?}");
    Ok(())
}

async fn drives_are_at_rest(stage: &Stage) -> Result<()> {
    let work = stage.sim.work_during(stage.sim.rest(QUIET_S)).await;
    ensure!(work.disk_written_bytes == 0, "the drives do not come to rest:\n{work}");
    Ok(())
}

fn nothing_unlisted_remains(stage: &Stage, agents: &[Agent]) -> Result<()> {
    let lists =
        agents.iter().flat_map(|it| it.sessions.iter().map(|session| &session.blocks).chain(&it.chains));
    let listed = BTreeSet::from_iter(lists.flatten().map(|block| block.number));
    let spared = BTreeSet::from_iter(
        listed
            .iter()
            .map(|number| number / BATCH_NUMBERS)
            .filter(|&batch| stage.ledger.may_stay_whole(batch)),
    );
    for host in stage.sim.running() {
        let on_drives = stage.sim.blocks_on_drives(host)?;
        let unlisted = Vec::from_iter(
            on_drives.difference(&listed).filter(|&number| !spared.contains(&(number / BATCH_NUMBERS))),
        );
        ensure!(unlisted.is_empty(), "nothing lists these blocks, and host-{host} keeps them: {unlisted:?}");
    }
    Ok(())
}

async fn keys_are_found(stage: &Stage, agents: &[Agent]) -> Result<()> {
    let find = async |what: &str, blocks: &[Block]| {
        let (host, keys) = (stage.any_host(), Vec::<Key>::from_iter(blocks.iter().map(|block| block.key())));
        let what = format!("{what}, by keys on host-{host},");
        let attempt = async || is_whole(stage, &what, blocks, stage.sim.cache(host).resolve(&keys).await);
        stage.sim.within(FINDING, attempt).await
    };
    for agent in agents {
        for chain in &agent.chains {
            if chain[0].has_each_key() {
                find("a key that was put", &chain[random_range(0..chain.len())..][..1]).await?;
            }
            find("a chain", chain).await?;
        }
        // Fewer of a fork's blocks may be found once its parent is freed.
        let stands = |name: &String| agent.sessions.iter().any(|it| it.name == *name);
        for session in agent.sessions.iter().filter(|it| it.ancestors.iter().all(stands)) {
            find(&session.name, &session.blocks).await?;
        }
    }
    Ok(())
}

async fn blocks_are_whole(stage: &Stage, agents: &[Agent]) -> Result<()> {
    for agent in agents {
        for session in &agent.sessions {
            let host = stage.any_host();
            let what = format!("{}, read on host-{host},", session.name);
            let read = async || {
                is_whole(stage, &what, &session.blocks, stage.sim.cache(host).read(&session.name).await)
            };
            stage.sim.within(FINDING, read).await?;
        }
        for chain in &agent.chains {
            let (host, keys) =
                (stage.any_host(), Vec::<Key>::from_iter(chain.iter().map(|block| block.key())));
            let what = format!("a chain, read on host-{host},");
            let read = async || is_whole(stage, &what, chain, stage.sim.cache(host).resolve(&keys).await);
            stage.sim.within(FINDING, read).await?;
        }
    }
    Ok(())
}

/// Wrong bytes end the run at once, since another attempt might get the right ones.
fn is_whole(stage: &Stage, what: &str, expected: &[Block], got: Result<Blocks, Error>) -> Result<()> {
    let len = match got {
        Err(Error::Miss(_)) => 0,
        Err(error) => bail!("{what} fails: {error}"),
        Ok(view) => {
            assert!(view.len() as usize <= expected.len(), "{what} has blocks that were cut off");
            for (got, block) in view.iter().zip(expected) {
                assert!(got.data() == block.contents().1, "{what} has wrong bytes for {block:?}");
            }
            view.len() as usize
        }
    };
    match expected.get(len) {
        Some(&block) if stage.ledger.is_owed(block) => {
            let has_some =
                |&host: &usize| stage.sim.blocks_on_drives(host).is_ok_and(|it| it.contains(&block.number));
            let holders = Vec::from_iter(stage.sim.running().into_iter().filter(has_some));
            bail!(
                "{what} has {len} of {} blocks, and misses {}, of which {holders:?} have bytes",
                expected.len(),
                block.number
            )
        }
        _ => Ok(()),
    }
}
