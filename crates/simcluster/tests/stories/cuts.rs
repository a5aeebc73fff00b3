//! Truncates and forks that end inside a chunk on the drives.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use tensorkeel_client::{Blocks, Session};
use tensorkeel_simcluster::{DriveFault, LinkFault, Shape, Sim, blocks, key, story};
use tokio::time::sleep;

/// Each has two blocks that stay and fourteen that are cut off, on the drives.
const SESSIONS: [(&str, u64); 2] = [("truncated", 0), ("parent", 100)];

async fn written() -> Result<(Sim, Session)> {
    let sim = Sim::start(Shape::with_drives(5)).await;
    for (name, first) in SESSIONS {
        sim.cache(0).open(name).await?.append(blocks(first..first + 16)).await?;
    }
    sim.rest(5).await;
    let truncated = sim.cache(0).open("truncated").await?;
    Ok((sim, truncated))
}

async fn cut(sim: &Sim, truncated: &Session) -> Result<()> {
    truncated.replace_from(2, blocks(200..204)).await?;
    sim.cache(0).fork("parent", "child", Some(2)).await?;
    Ok(sim.cache(0).free("parent").await?)
}

fn check_erased(sim: &Sim) -> Result<()> {
    for host in sim.running() {
        let left = sim.blocks_on_drives(host)?;
        let is_cut_off = |number: &u64| SESSIONS.iter().any(|(_, it)| (it + 2..it + 16).contains(number));
        ensure!(!left.iter().any(is_cut_off), "host-{host} has {left:?}");
    }
    Ok(())
}

async fn lens(sim: &Sim, host: usize) -> Result<[u32; 2]> {
    let cache = sim.cache(host);
    sim.eventually(async || Ok([cache.read("truncated").await?.len(), cache.read("child").await?.len()]))
        .await
}

#[test]
fn what_a_cut_keeps_outlasts_its_home_although_no_drive_has_taken_a_write_since() {
    story(async || {
        let (sim, truncated) = written().await?;
        (0..5).for_each(|host| sim.set_all_drives(host, Some(DriveFault::Hung)));
        // These take all the batches that may be under way.
        for first in (1000..1500).step_by(64) {
            sim.cache(0).open("other").await?.append(blocks(first..first + 64)).await?;
        }

        cut(&sim, &truncated).await?;
        sim.lose_power(0);
        (1..5).for_each(|host| sim.set_all_drives(host, None));
        sim.rest(5).await;

        assert_eq!(lens(&sim, 1).await?, [2, 2]);
        Ok(())
    });
}

#[test]
fn blocks_that_are_cut_off_leave_the_drives_although_their_home_has_ended_without_room() {
    story(async || {
        let (sim, truncated) = written().await?;
        let (cache, mut _filled) = (sim.cache(0), None);
        let (filler, _views) =
            (cache.open("filler").await?, [truncated.resolve().await?, cache.read("parent").await?]);
        for len in [1 << 20, 64 << 10, 4 << 10] {
            while filler
                .append(vec![(key(1000 + u64::from(filler.len())), vec![0; len].into())])
                .await
                .is_ok()
            {
                _filled = Some(filler.resolve().await?);
            }
        }

        truncated.truncate(2).await?;
        cache.fork("parent", "child", Some(2)).await?;
        cache.free("parent").await?;
        sim.restart(0);
        sim.rest(120).await;

        check_erased(&sim)?;
        assert_eq!(lens(&sim, 1).await?, [2, 2]);
        Ok(())
    });
}

#[test]
fn blocks_that_are_cut_off_just_before_the_cluster_stops_leave_the_drives_after_it() {
    story(async || {
        let (sim, truncated) = written().await?;
        cut(&sim, &truncated).await?;

        try_join_all((0..5).map(|host| sim.terminate(host))).await?;
        (0..5).for_each(|host| sim.restart(host));
        sim.rest(120).await;

        check_erased(&sim)?;
        assert_eq!(lens(&sim, 1).await?, [6, 2]);
        Ok(())
    });
}

#[test]
fn a_home_that_was_paused_while_its_part_was_replaced_goes_on_with_its_handle() {
    story(async || {
        let (sim, truncated) = written().await?;
        cut(&sim, &truncated).await?;

        sim.pause(0);
        sim.rest(60).await;
        sim.resume(0);
        sim.rest(120).await;

        check_erased(&sim)?;
        sim.flush_memory().await?;
        assert_eq!(truncated.resolve().await?.len(), 6);
        truncated.replace_from(1, blocks(300..302)).await?;
        sim.rest(10).await;
        assert_eq!(lens(&sim, 1).await?, [3, 2]);
        Ok(())
    });
}

#[test]
fn blocks_that_are_cut_off_leave_the_drives_although_their_session_never_rests_on_a_host() {
    story(async || {
        let (sim, truncated) = written().await?;
        cut(&sim, &truncated).await?;

        let owner = sim.owner_of("truncated", 0).await?;
        for host in (1..5).filter(|host| *host != owner).cycle().take(120) {
            assert_eq!(sim.cache(host).open("truncated").await?.resolve().await?.len(), 6);
            sim.rest(1).await;
        }

        check_erased(&sim)
    });
}

/// A session of sixteen blocks on the drives, at home on host 0. The owner of its shard, which comes last, has none of them.
pub(crate) async fn written_apart_from_its_owner(sim: &Sim) -> Result<(String, Session, usize)> {
    for first in (0..10_000).step_by(100) {
        let name = format!("agent-{first}");
        let (session, owner) = (sim.cache(0).open(&name).await?, sim.owner_of(&name, 0).await?);
        session.append(blocks(first..first + 16)).await?;
        sim.rest(2).await;
        if owner != 0 && sim.client(owner).status().await?.disk.fragments == 0 {
            return Ok((name, session, owner));
        }
        sim.cache(0).free(&name).await?;
        sim.rest(20).await;
    }
    bail!("every owner is a holder")
}

#[test]
fn a_copy_stays_on_the_drives_however_late_its_commit_lands() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(8).arg("--cache-stripe=3+1")).await;
        let (name, session, owner) = written_apart_from_its_owner(&sim).await?;
        session.truncate(2).await?;

        // The request is on its way when its sender stops.
        sleep(Duration::from_millis(1900)).await;
        sim.harm_links(&[0], &[owner], LinkFault::Slow(Duration::from_secs(7)));
        sleep(Duration::from_millis(300)).await;
        sim.pause(0);
        sim.rest(120).await;

        assert_eq!(sim.cache(owner).read(&name).await?.len(), 2);
        Ok(())
    });
}

#[test]
fn a_copy_without_parity_does_not_replace_an_original_that_has_some() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let session = sim.cache(0).open("agent").await?;
        session.append(blocks(0..16)).await?;
        sim.rest(5).await;
        sim.harm_links(&[0], &[1, 2, 3], LinkFault::LosesLargePackets);
        session.truncate(2).await?;
        sim.rest(20).await;

        sim.lose_power(0);
        sim.rest(120).await;

        assert_eq!(sim.cache(1).read("agent").await?.len(), 2);
        check_erased(&sim)
    });
}

#[test]
fn blocks_that_are_cut_off_leave_the_drives_although_a_holder_stays_away() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(2)).await;
        let session = sim.cache(0).open("agent").await?;
        session.append(blocks(0..16)).await?;
        sim.rest(5).await;
        sim.terminate(1).await?;

        session.truncate(2).await?;
        sim.rest(120).await;

        check_erased(&sim)
    });
}

#[test]
fn blocks_that_are_cut_off_leave_the_drives_although_their_chunk_cannot_be_restored() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).arg("--lease=2s")).await;
        sim.cache(0).open("truncated").await?.append(blocks(0..16)).await?;
        try_join_all((0..4).map(|host| sim.terminate(host))).await?;
        (2..4).try_for_each(|host| sim.wipe_drives(host))?;
        (0..4).for_each(|host| sim.restart(host));
        sim.ready().await?;

        // The new blocks keep the session listed.
        sim.cache(0).open("truncated").await?.replace_from(2, blocks(200..204)).await?;
        assert!(check_erased(&sim).is_err());
        sim.rest(180).await;

        assert_eq!(sim.cache(0).open("truncated").await?.len(), 6);
        check_erased(&sim)
    });
}

/// All memory of every host stays pinned for as long as the result lives.
async fn pin_all_memory(sim: &Sim) -> Result<Vec<Blocks>> {
    let mut views = Vec::new();
    for host in sim.running() {
        let filler = sim.cache(host).open(&sim.name(host)).await?;
        for len in [1 << 20, 64 << 10, 4 << 10] {
            let next = || key((1 + host as u64) << 32 | u64::from(filler.len()));
            while filler.append(vec![(next(), vec![0; len].into())]).await.is_ok() {
                views.push(filler.resolve().await?);
            }
        }
    }
    Ok(views)
}

#[test]
fn blocks_that_are_cut_off_leave_the_drives_although_no_host_has_room_and_a_fork_keeps_its_parent_s() {
    story(async || {
        let (sim, truncated) = written().await?;
        let kept = truncated.resolve().await?;
        let views = (sim.cache(0).read("parent").await?, pin_all_memory(&sim).await?);

        truncated.truncate(2).await?;
        sim.cache(0).fork("parent", "child", Some(2)).await?;
        sim.rest(180).await;

        for host in sim.running() {
            assert_eq!(sim.blocks_on_drives(host)?.range(2..16).count(), 0, "on host {host}");
        }
        drop(views);
        for host in sim.running() {
            sim.cache(host).free(&sim.name(host)).await?;
        }
        sim.rest(60).await;
        drop(kept);
        sim.flush_memory().await?;
        assert_eq!(lens(&sim, 1).await?, [2, 2]);
        assert_eq!(sim.cache(1).read("parent").await?.len(), 16);
        Ok(())
    });
}
