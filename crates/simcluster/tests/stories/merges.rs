//! The small chunks of idle sessions and chains become large ones.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use tensorkeel_client::{Blocks, Key, Session};
use tensorkeel_simcluster::{DriveFault, LinkFault, Shape, Sim, block, blocks, key, story};
use tokio::time::sleep;

const TURNS: u64 = 6;
const TURN_BLOCKS: u64 = 4;
const BLOCKS: u64 = TURNS * TURN_BLOCKS;
const IDLE_S: u64 = 4;

/// Every host has a fragment of every chunk.
async fn start() -> Sim {
    Sim::start(Shape::with_drives(4).arg(&format!("--merge-after={IDLE_S}s"))).await
}

fn turns(numbers: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    numbers.step_by(TURN_BLOCKS as usize).map(|first| first..first + TURN_BLOCKS)
}

fn keys(numbers: impl Iterator<Item = u64>) -> Vec<Key> {
    numbers.map(key).collect()
}

async fn converse(sim: &Sim, name: &str, numbers: Range<u64>) -> Result<Session> {
    let session = sim.cache(0).open(name).await?;
    for turn in turns(numbers) {
        session.append(blocks(turn)).await?;
    }
    Ok(session)
}

async fn put_turns(sim: &Sim, host: usize, mut after: Option<u64>, numbers: Range<u64>) -> Result<()> {
    for turn in turns(numbers) {
        sim.cache(host).put_after(after.replace(turn.end - 1).map(key), blocks(turn)).await?;
    }
    Ok(())
}

fn check(view: Blocks, numbers: impl Iterator<Item = u64>) -> Result<()> {
    let expected = Vec::from_iter(numbers.map(|number| block(number, 4096).1));
    ensure!(view.len() as usize == expected.len(), "it has {} of {} blocks", view.len(), expected.len());
    ensure!(view.iter().zip(&expected).all(|(got, bytes)| got.data() == bytes), "it has wrong bytes");
    Ok(())
}

async fn fragments(sim: &Sim, host: usize) -> Result<u64> {
    Ok(sim.client(host).status().await?.disk.fragments)
}

/// Waits until the drives have just so many chunks.
async fn until_chunks(sim: &Sim, chunks: u64) -> Result<()> {
    sim.eventually(async || {
        for host in sim.running() {
            let count = fragments(sim, host).await?;
            ensure!(count == chunks, "host-{host} has {count} fragments");
        }
        Ok(())
    })
    .await
}

fn check_erased(sim: &Sim, numbers: Range<u64>) -> Result<()> {
    for host in sim.running() {
        let left = Vec::from_iter(sim.blocks_on_drives(host)?.range(numbers.clone()).copied());
        ensure!(left.is_empty(), "host-{host} has {left:?}");
    }
    Ok(())
}

/// Returns once host 1 has its fragment of the merged chunk. The commit waits until host 3's drive is mended.
async fn half_merged() -> Result<(Sim, Session)> {
    let sim = start().await;
    let session = converse(&sim, "agent", 0..BLOCKS).await?;
    sleep(Duration::from_secs(IDLE_S) - Duration::from_millis(50)).await;
    assert_eq!(fragments(&sim, 1).await?, TURNS);
    sim.set_drive(3, 0, Some(DriveFault::Hung));
    for _ in 0..1000 * IDLE_S {
        if fragments(&sim, 1).await? > TURNS {
            return Ok((sim, session));
        }
        sleep(Duration::from_millis(1)).await;
    }
    anyhow::bail!("no merge has begun")
}

/// The session is whole from the drives, without host 1.
async fn check_on_drives(sim: &Sim, name: &str, numbers: impl Iterator<Item = u64>) -> Result<()> {
    sim.flush_memory().await?;
    sim.kill(1);
    sim.rest(2).await;
    check(sim.cache(2).read(name).await?, numbers)
}

#[test]
fn an_idle_session_is_merged_once_and_its_handle_goes_on() {
    story(async || {
        let sim = start().await;
        let session = converse(&sim, "agent", 0..BLOCKS).await?;
        until_chunks(&sim, TURNS).await?;

        until_chunks(&sim, 1).await?;

        sim.rest(60).await;
        let status = sim.client(0).status().await?;
        assert_eq!((status.chunks, status.disk.merged_bytes), (1, BLOCKS * 4096));
        check(session.resolve().await?, 0..BLOCKS)?;
        assert_eq!(sim.client(0).status().await?.disk.restored_bytes, 0);
        // A repeat, and then a rewind into it.
        session.append_at(4, blocks(4..8)).await?;
        session.replace_from(6, blocks(100..102)).await?;
        sim.eventually(async || check_erased(&sim, 6..BLOCKS)).await?;
        check_on_drives(&sim, "agent", (0..6).chain(100..102)).await
    });
}

#[test]
fn what_is_in_use_or_shared_or_large_or_state_is_left_alone() {
    story(async || {
        let sim = start().await;
        let busy = converse(&sim, "busy", 0..BLOCKS).await?;
        converse(&sim, "parent", 100..100 + BLOCKS).await?;
        sim.cache(0).fork("parent", "child", None).await?;
        let mixed = sim.cache(0).open("mixed").await?;
        for numbers in [200..204, 204..332, 332..336] {
            mixed.append(blocks(numbers)).await?;
        }
        mixed.with_state(1).append(blocks(336..337)).await?;

        for _ in 0..10 * IDLE_S {
            check(busy.resolve().await?, 0..BLOCKS)?;
            sim.rest(1).await;
        }

        assert_eq!(sim.client(0).status().await?.disk.merged_bytes, 0);
        Ok(())
    });
}

#[test]
fn a_merged_session_keeps_its_place_in_the_order_of_eviction() {
    story(async || {
        let sim = start().await;
        let append = async |name: &str, numbers| sim.cache(0).open(name).await?.append(blocks(numbers)).await;
        append("older", 1000..1200).await?;
        append("agent", 0..80).await?;
        append("agent", 80..160).await?;
        append("newer", 2000..2200).await?;
        until_chunks(&sim, 4).await?;
        until_chunks(&sim, 3).await?;

        let (watch, mut evicted) = (sim.cache(0).watch(), Vec::new());
        watch.changes().await;
        for first in (10_000..13_000).step_by(50) {
            append(&format!("filler-{first}"), first..first + 50).await?;
            sim.rest(1).await;
            let changed = watch.changes().await;
            evicted
                .extend([0, 1000, 2000].into_iter().filter(|it| changed.iter().any(|to| to.0 == key(*it))));
        }

        assert_eq!(evicted, [1000, 0, 2000]);
        Ok(())
    });
}

#[test]
fn a_fork_between_a_merge_s_write_and_its_commit_keeps_the_small_chunks() {
    story(async || {
        let (sim, _) = half_merged().await?;
        sim.cache(1).fork("agent", "child", Some(8)).await?;
        sim.set_drive(3, 0, None);

        until_chunks(&sim, 3).await?;

        assert_eq!(sim.client(0).status().await?.disk.merged_bytes, BLOCKS * 4096);
        sim.cache(0).free("agent").await?;
        sim.eventually(async || check_erased(&sim, 8..BLOCKS)).await?;
        check_on_drives(&sim, "child", 0..8).await
    });
}

#[test]
fn a_truncate_there_takes_the_blocks_off_the_drives_with_the_refused_copy() {
    async fn truncate(len: u64) -> Result<()> {
        let (sim, session) = half_merged().await?;
        session.truncate(len as u32).await?;
        sim.set_drive(3, 0, None);

        sim.eventually(async || check_erased(&sim, len..BLOCKS)).await?;

        check_on_drives(&sim, "agent", 0..len).await
    }
    story(async || truncate(TURN_BLOCKS).await);
    story(async || truncate(BLOCKS - 1).await);
}

#[test]
fn a_free_there_leaves_nothing_and_the_name_s_next_session_is_its_own() {
    story(async || {
        let (sim, _) = half_merged().await?;
        sim.cache(1).free("agent").await?;
        converse(&sim, "agent", 100..100 + BLOCKS).await?;
        sim.set_drive(3, 0, None);

        sim.eventually(async || check_erased(&sim, 0..BLOCKS)).await?;

        assert_eq!(sim.cache(0).resolve(&keys(0..BLOCKS)).await?.len(), 0);
        check_on_drives(&sim, "agent", 100..100 + BLOCKS).await
    });
}

#[test]
fn after_an_open_or_a_move_there_the_new_home_merges() {
    async fn leave(is_move: bool) -> Result<()> {
        let (sim, old) = half_merged().await?;
        if is_move {
            sim.cache(2).move_to("agent", &sim.name(2)).await?;
        }
        let session = sim.cache(2).open("agent").await?;
        sim.set_drive(3, 0, None);
        session.append(blocks(BLOCKS..BLOCKS + 1)).await?;

        until_chunks(&sim, 1).await?;

        sim.rest(120).await;
        check(old.resolve().await?, 0..BLOCKS)?;
        check_on_drives(&sim, "agent", 0..BLOCKS + 1).await
    }
    story(async || leave(false).await);
    story(async || leave(true).await);
}

#[test]
fn a_home_that_dies_there_leaves_the_session_whole_and_a_free_leaves_nothing() {
    story(async || {
        let (sim, _) = half_merged().await?;
        sim.lose_power(0);
        sim.set_drive(3, 0, None);
        sim.rest(120).await;

        check(sim.cache(1).read("agent").await?, 0..BLOCKS)?;

        sim.cache(1).free("agent").await?;
        sim.eventually(async || check_erased(&sim, 0..BLOCKS)).await
    });
}

#[test]
fn a_copy_whose_home_is_paused_there_for_long_is_erased_and_never_listed() {
    story(async || {
        let (sim, _) = half_merged().await?;
        sim.pause(0);
        sim.set_drive(3, 0, None);
        sim.rest(400).await;
        assert_eq!(fragments(&sim, 1).await?, TURNS);

        sim.resume(0);

        until_chunks(&sim, 1).await?;
        check_on_drives(&sim, "agent", 0..BLOCKS).await
    });
}

#[test]
fn a_merged_chunk_stays_on_the_drives_however_late_its_commit_lands() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(8).arg("--cache-stripe=3+1").arg("--merge-after=4s")).await;
        let (name, session, owner) = crate::cuts::written_apart_from_its_owner(&sim).await?;
        session.append(blocks(20_000..20_004)).await?;
        let before = sim.cache(owner).read(&name).await?.len();

        // The request is on its way when its sender stops.
        while sim.client(0).status().await?.disk.merged_bytes == 0 {
            sleep(Duration::from_micros(100)).await;
        }
        sim.harm_links(&[0], &[owner], LinkFault::Slow(Duration::from_secs(7)));
        sleep(Duration::from_millis(100)).await;
        sim.pause(0);
        sim.rest(120).await;

        let reader = (1..8).find(|host| *host != owner).unwrap();
        assert_eq!(sim.cache(reader).read(&name).await?.len(), before);
        let holders = (1..8).map(async |host| fragments(&sim, host).await);
        assert_eq!(futures::future::try_join_all(holders).await?.into_iter().max(), Some(1));
        Ok(())
    });
}

#[test]
fn a_superseded_handle_that_lists_the_small_chunks_still_gets_its_blocks() {
    story(async || {
        let sim = start().await;
        let old = converse(&sim, "agent", 0..BLOCKS).await?;
        // It keeps host 0's copy, when that has evicted all else.
        let first = old.resolve_first(1).await?;
        sim.cache(1).open("agent").await?.append(blocks(BLOCKS..BLOCKS + 1)).await?;
        until_chunks(&sim, TURNS + 1).await?;
        until_chunks(&sim, 1).await?;
        sim.flush_memory().await?;

        check(old.resolve().await?, 0..BLOCKS)?;

        check(first, 0..1)
    });
}

#[test]
fn a_search_that_has_listed_the_small_chunks_goes_on_with_the_merged_one() {
    story(async || {
        let shape = Shape::with_drives(4).arg("--merge-after=4s").arg("--link-rate=100KB");
        let sim = Sim::start(shape).await;
        put_turns(&sim, 0, None, 0..BLOCKS).await?;
        sim.rest(3).await;

        // The reader stops between the list and the bytes.
        let (cache, all) = (sim.cache(1).with_timeout(Duration::from_secs(600)), keys(0..BLOCKS));
        let merge = async {
            sleep(Duration::from_millis(20)).await;
            sim.pause(1);
            sim.rest(60).await;
            sim.resume(1);
        };
        let (view, ()) = tokio::join!(cache.resolve(&all), merge);

        check(view?, 0..BLOCKS)
    });
}

#[test]
fn a_host_with_the_small_chunks_continues_a_merged_chain() {
    async fn go_on(known: u64, branches: bool) -> Result<()> {
        let sim = start().await;
        put_turns(&sim, 0, None, 0..BLOCKS).await?;
        check(sim.cache(1).resolve(&keys(0..known)).await?, 0..known)?;
        until_chunks(&sim, TURNS).await?;
        until_chunks(&sim, 1).await?;

        let kept = if branches { known / 2 } else { BLOCKS };
        let all = || (0..kept).chain(100..108);
        assert_eq!(sim.cache(1).prefix_len(&keys(all())).await?, kept as u32);
        check(sim.cache(1).resolve(&keys(all())).await?, 0..kept)?;
        put_turns(&sim, 1, Some(kept - 1), 100..108).await?;

        check(sim.cache(1).resolve(&keys(all())).await?, all())?;
        sim.rest(120).await;
        sim.flush_memory().await?;
        check(sim.cache(2).resolve(&keys(all())).await?, all())?;
        check(sim.cache(3).resolve(&keys(0..BLOCKS)).await?, 0..BLOCKS)
    }
    story(async || go_on(BLOCKS, false).await);
    story(async || go_on(2 * TURN_BLOCKS, false).await);
    story(async || go_on(BLOCKS, true).await);
}

#[test]
fn a_merged_chunk_that_begins_with_dead_blocks_is_found_counted_and_keeps_its_versions() {
    story(async || {
        let sim = start().await;
        sim.cache(0).put(blocks(0..200)).await?;
        // A short rewind leaves these in the chain.
        put_turns(&sim, 0, Some(199), 1000..1004).await?;
        put_turns(&sim, 0, Some(199), 200..208).await?;
        until_chunks(&sim, 4).await?;
        until_chunks(&sim, 2).await?;
        sim.flush_memory().await?;

        assert_eq!(sim.cache(1).prefix_len(&keys(0..208)).await?, 208);
        check(sim.cache(1).resolve(&keys(0..208)).await?, 0..208)?;
        check(sim.cache(2).resolve(&keys(204..208)).await?, 204..208)?;
        let rivals = Vec::from_iter((200..204).map(|number| block(number, 100)));
        let versions = sim.cache(3).put_after(Some(key(199)), rivals).await?;
        check(sim.cache(3).resolve_exact(&keys(200..204), &versions).await?, 200..204)
    });
}

#[test]
fn nothing_is_merged_while_a_holder_is_away() {
    story(async || {
        let shape = Shape::with_drives(4).arg("--merge-after=4s").arg("--repair-after=10min");
        let sim = Sim::start(shape).await;
        converse(&sim, "agent", 0..BLOCKS).await?;
        until_chunks(&sim, TURNS).await?;

        sim.pause(3);
        sim.rest(60).await;

        assert_eq!(fragments(&sim, 1).await?, TURNS);
        sim.resume(3);
        until_chunks(&sim, 1).await?;
        check_on_drives(&sim, "agent", 0..BLOCKS).await
    });
}
