//! Appends and forks on hosts that have little room to spare.

use std::ops::Range;

use anyhow::Result;
use tensorkeel_client::{Bytes, Cache, Error, Key, Session};
use tensorkeel_simcluster::{Shape, Sim, block, story};

/// Four of them make a chunk.
fn mebibytes(numbers: Range<u64>) -> Vec<(Key, Bytes)> {
    numbers.map(|number| block(number, 1 << 20)).collect()
}

/// One host with room for so many MiB, by its quota or by its memory, and a session of ten.
async fn tight(mib: u64, by_quota: bool) -> Result<(Sim, Cache, Session)> {
    let sim = Sim::start(Shape {
        memory_bytes: if by_quota { 48 << 20 } else { mib << 20 },
        ..Shape::in_memory(1)
    })
    .await;
    let cache = sim.cache(0);
    cache.set_quota(by_quota.then_some(mib << 20)).await?;
    sim.rest(1).await;
    let session = cache.open("agent").await?;
    session.append(mebibytes(0..10)).await?;
    Ok((sim, cache, session))
}

async fn has(cache: &Cache, name: &str, blocks: Vec<(Key, Bytes)>) -> Result<bool> {
    Ok(cache.read(name).await?.iter().map(|it| it.data()).eq(blocks.iter().map(|(_, it)| &it[..])))
}

async fn repeats(by_quota: bool) -> Result<()> {
    let (_sim, cache, session) = tight(16, by_quota).await?;
    cache.open("other").await?.append(mebibytes(20..27)).await?;
    cache.free("other").await?;
    assert_eq!(session.resolve().await?.len(), 8);

    session.append_at(0, mebibytes(0..10)).await?;
    cache.open("idle").await?.append(mebibytes(30..35)).await?;
    session.append_at(4, mebibytes(4..10)).await?;
    session.replace_from(4, mebibytes(4..10)).await?;
    assert!(has(&cache, "agent", mebibytes(0..10)).await? && has(&cache, "idle", mebibytes(30..35)).await?);

    let mut recomputed = mebibytes(0..10);
    recomputed[9].1 = block(99, 1 << 20).1;
    assert!(matches!(session.append_at(8, recomputed[8..].to_vec()).await, Err(Error::Conflict(_))));
    session.replace_from(8, recomputed[8..].to_vec()).await?;
    assert!(has(&cache, "agent", recomputed).await?);
    Ok(())
}

#[test]
fn a_repeat_takes_room_only_for_what_was_evicted_and_other_bytes_are_no_repeat() {
    story(async || repeats(false).await);
}

#[test]
fn a_repeat_takes_of_its_quota_only_what_was_evicted() {
    story(async || repeats(true).await);
}

async fn rewinds(by_quota: bool) -> Result<()> {
    let (_sim, cache, _) = tight(16, by_quota).await?;
    let is_refused = async |count: u64| {
        let outcome = cache.turn("agent").await?.append(1, mebibytes(20..20 + count)).await;
        anyhow::Ok(matches!(outcome, Err(Error::Full(_))) && has(&cache, "agent", mebibytes(0..10)).await?)
    };
    assert!(is_refused(13).await?);
    let view = cache.read("agent").await?;
    assert!(is_refused(9).await?);
    cache.fork("agent", "fork", None).await?;
    drop(view);
    assert!(is_refused(9).await?);
    cache.free("fork").await?;

    cache.turn("agent").await?.append(1, mebibytes(20..29)).await?;

    assert!(has(&cache, "agent", [mebibytes(0..1), mebibytes(20..29)].concat()).await?);
    Ok(())
}

#[test]
fn a_turn_cuts_first_only_if_that_makes_room_for_its_blocks() {
    story(async || rewinds(false).await);
}

#[test]
fn a_turn_cuts_first_at_its_quota() {
    story(async || rewinds(true).await);
}

/// A turn of `agent` that finds the first `found` blocks of `context` by their keys, and appends the others.
async fn adopt(cache: &Cache, context: Vec<(Key, Bytes)>, found: u32) -> Result<()> {
    let (turn, prompt) = (cache.turn("agent").await?, Vec::from_iter(context.iter().map(|it| it.0.clone())));
    assert_eq!(turn.resolve(&prompt[..]).await?.len(), found);
    turn.append(found, context[found as usize..].to_vec()).await?;
    assert!(has(cache, "agent", context).await?);
    Ok(())
}

#[test]
fn a_turn_that_has_found_blocks_by_their_keys_cuts_first_too() {
    story(async || {
        let (_sim, cache, _) = tight(16, false).await?;
        cache.put(mebibytes(20..21)).await?;

        adopt(&cache, mebibytes(20..30), 1).await
    });
}

#[test]
fn a_turn_evicts_nothing_for_the_blocks_that_it_has_found() {
    story(async || {
        let sim = Sim::start(Shape { memory_bytes: 16 << 20, ..Shape::in_memory(1) }).await;
        let cache = sim.cache(0);
        cache.open("idle").await?.append(mebibytes(0..7)).await?;
        cache.put(mebibytes(20..27)).await?;

        adopt(&cache, mebibytes(20..28), 7).await?;

        assert!(has(&cache, "idle", mebibytes(0..7)).await?);
        Ok(())
    });
}

#[test]
fn a_replace_that_can_never_fit_says_what_to_do() {
    story(async || {
        let (_sim, _, session) = tight(16, true).await?;

        let refusal = session.replace_from(1, mebibytes(20..29)).await;

        assert!(matches!(refusal, Err(Error::Full(why)) if why.contains("truncate the session to 1 ")));
        session.truncate(1).await?;
        Ok(session.append(mebibytes(20..29)).await.map(drop)?)
    });
}

async fn forks_make_way(last_user_is_freed: bool) -> Result<()> {
    let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
    let cache = sim.cache(0);
    cache.open("parent").await?.append(mebibytes(0..5)).await?;
    for fork in ["one", "other", "last"] {
        cache.fork("parent", fork, None).await?.resolve().await?;
    }
    if last_user_is_freed {
        cache.free("last").await?;
    }

    cache.open("new").await?.append(mebibytes(10..15)).await?;
    cache.free("new").await?;

    for name in ["parent", "one", "other"] {
        assert!(cache.home(name).await?.as_str() != sim.name(0), "{name} has stayed");
        assert!(has(&cache, name, mebibytes(0..5)).await?, "{name} has lost blocks");
    }
    Ok(())
}

#[test]
fn a_session_and_its_forks_migrate_together() {
    story(async || forks_make_way(false).await);
}

#[test]
fn forks_migrate_although_the_last_to_read_their_blocks_was_freed() {
    story(async || forks_make_way(true).await);
}

#[test]
fn a_prompt_with_many_forks_stays_while_sessions_that_free_memory_migrate() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
        let cache = sim.cache(0);
        cache.open("prompt").await?.append(mebibytes(0..2)).await?;
        for fork in 0..1500 {
            cache.fork("prompt", &fork.to_string(), None).await?.append(vec![block(100 + fork, 64)]).await?;
        }
        cache.open("large").await?.append(mebibytes(10..13)).await?;

        cache.open("new").await?.append(mebibytes(20..24)).await?;

        for fork in 0..1500 {
            assert_eq!(cache.read(&fork.to_string()).await?.len(), 3);
        }
        Ok(())
    });
}

#[test]
fn a_turn_of_several_ranks_cuts_first_too() {
    story(async || {
        let _sim = Sim::start(Shape { memory_bytes: 16 << 20, ..Shape::in_memory(1) }).await;
        let engine = crate::ranks::engine(0).await?;
        let write = async |numbers: Range<u64>| {
            let turn = async |(rank, cache): (_, &Cache)| {
                cache
                    .turn("agent")
                    .await?
                    .append(0, crate::ranks::parts(rank, numbers.clone(), 256 << 10))
                    .await
            };
            futures::future::try_join_all(engine.iter().enumerate().map(turn)).await
        };
        write(0..10).await?;

        write(20..30).await?;

        crate::ranks::expect(&engine, "agent", 20..30, 256 << 10).await
    });
}

#[test]
fn the_repeat_of_several_ranks_needs_no_room() {
    use crate::ranks::{all_stored, engine, expect, open, parts};
    const PART: usize = 128 << 10;
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let engine = engine(0).await?;
        let handles = open(&engine, "agent").await?;
        // The rank `odd` sends other bytes.
        let append = async |numbers: std::ops::Range<u64>, odd: usize| {
            let calls = handles.iter().enumerate().map(async |(rank, handle)| {
                let parts = parts(if rank == odd { 9 } else { rank }, numbers.clone(), PART);
                handle.append_at(numbers.start as u32, parts).await.map(drop)
            });
            futures::future::join_all(calls).await
        };
        for numbers in [0..1, 1..11, 1..11] {
            all_stored(append(numbers, usize::MAX).await)?;
        }
        for odd in [0, 2] {
            let outcomes = append(1..11, odd).await;
            anyhow::ensure!(outcomes.iter().all(|it| matches!(it, Err(Error::Full(_)))), "{outcomes:?}");
        }
        all_stored(append(1..11, usize::MAX).await)?;
        all_stored(append(11..12, usize::MAX).await)?;
        expect(&engine, "agent", 0..12, PART).await
    });
}
