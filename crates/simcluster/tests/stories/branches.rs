//! Several conversations under one session's name.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{FetchLimit, Key, Turn};
use tensorkeel_simcluster::{Shape, Sim, blocks, key, story};

const NO_FETCH: FetchLimit = FetchLimit::fixed(Duration::ZERO);

fn keys(parts: &[Range<u64>]) -> Vec<Key> {
    parts.iter().cloned().flatten().map(key).collect()
}

async fn begin(sim: &Sim, host: usize) -> Result<Turn> {
    Ok(sim.cache(host).turn("agent").await?.branching())
}

/// Stores whatever `turn` does not find, and says how many blocks it has found.
async fn finish(turn: &Turn, parts: &[Range<u64>]) -> Result<u32> {
    let found = turn.resolve(&keys(parts)[..]).await?.len();
    let all = parts.iter().cloned().flat_map(blocks);
    turn.append(found, all.skip(found as usize).collect()).await?;
    Ok(found)
}

/// A turn of an engine that waits for no fetch, computes other bytes than any before, and stores `step` blocks at a time.
async fn compute(sim: &Sim, host: usize, parts: &[Range<u64>], step: usize) -> Result<usize> {
    let turn = sim.cache(host).with_fetch_limit(Some(NO_FETCH)).turn("agent").await?.branching();
    let (keys, bytes, mut found) = (keys(parts), rand::random::<[u8; 24]>(), 0);
    if rand::random() {
        found = turn.resolve(&keys[..]).await?.len() as usize;
    } else {
        let mut stream = turn.stream(keys.clone());
        while let Some(batch) = stream.next().await? {
            found += batch.len() as usize;
        }
        turn.adopt().await?;
    }
    for at in (found..keys.len()).step_by(step) {
        let new = keys[at..].iter().take(step).map(|key| (key.clone(), bytes.to_vec().into()));
        turn.append(at as u32, new.collect()).await?;
    }
    Ok(found)
}

#[test]
fn conversations_that_take_turns_under_one_name_keep_their_blocks_until_it_is_freed() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        // They share nothing, a little, or nearly all. The first is much the shortest.
        for shared in [0, 10, 200] {
            let first = 10_000 * (shared + 1);
            let context = |agent: u64, turns: u64| {
                let own = first + 1000 * (agent + 1);
                [first..first + shared, own..own + turns * [1, 20, 12][agent as usize]]
            };
            for (turns, agent) in (1..=4).flat_map(|turns| (0..3).map(move |agent| (turns, agent))) {
                let turn = begin(&sim, (turns + agent) as usize % 4).await?;
                let found = finish(&turn, &context(agent, turns)).await?;
                let expected =
                    if (turns, agent) == (1, 0) { 0 } else { keys(&context(agent, turns - 1)).len() };
                assert_eq!(found as usize, expected, "turn {turns} of {agent}, sharing {shared}");
                sim.rest(1).await;
            }

            sim.cache(0).free("agent").await?;

            for (host, agent) in (0..4).flat_map(|host| (0..3).map(move |agent| (host, agent))) {
                let context = context(agent, 4);
                assert_eq!(sim.cache(host).resolve(keys(&context)).await?.len(), 0);
                assert_eq!(sim.cache(host).resolve(keys(&context[1..])).await?.len(), 0);
            }
        }
        Ok(())
    });
}

#[test]
fn a_turn_that_another_has_superseded_branches() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        finish(&begin(&sim, 0).await?, &[0..5, 5..10]).await?;
        let (earlier, later) = (begin(&sim, 0).await?, begin(&sim, 1).await?);

        finish(&later, &[0..10, 100..110]).await?;
        finish(&earlier, &[0..10, 200..210]).await?;

        assert!(earlier.has_branched() && !later.has_branched());
        for own in [100..110, 200..210] {
            assert_eq!(begin(&sim, 2).await?.resolve(&keys(&[0..10, own])[..]).await?.len(), 20);
        }
        Ok(())
    });
}

#[test]
fn a_conversation_that_rewinds_a_little_or_replaces_its_state_stays_in_the_session() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let turn = begin(&sim, 0).await?;
        turn.with_state(30).append(0, [blocks(0..2), blocks(500..530)].concat()).await?;
        turn.append(2, blocks(2..40)).await?;

        finish(&begin(&sim, 1).await?, &[0..36, 100..110]).await?;

        assert_eq!(sim.cache(2).read("agent").await?.len(), 46);
        Ok(())
    });
}

#[test]
fn a_home_that_has_missed_a_free_or_a_truncate_keeps_none_of_those_blocks_as_a_branch() {
    story(async || {
        let is_freed: bool = rand::random();
        let sim = Sim::start(Shape::in_memory(5).arg("--spare-copies=never")).await;
        let turn = begin(&sim, 0).await?;
        finish(&turn, &[0..20, 20..40]).await?;
        turn.append(40, blocks(40..44)).await?;
        sim.isolate(0);
        if is_freed {
            sim.eventually(async || Ok(sim.cache(1).free("agent").await?)).await?;
        }
        sim.eventually(async || Ok(sim.cache(1).open("agent").await?.truncate(0).await?)).await?;

        let heal = async {
            tokio::time::sleep(Duration::from_millis(10)).await;
            sim.heal();
        };
        drop(tokio::join!(turn.append(40, blocks(100..104)), heal));
        sim.rest(10).await;

        for host in 0..5 {
            assert_eq!(sim.cache(host).resolve(Vec::from_iter((40..44).map(key))).await?.len(), 0);
        }
        Ok(())
    });
}

#[test]
fn a_rewind_keeps_the_blocks_on_both_sides_of_an_earlier_cut_and_none_that_it_truncated() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let session = sim.cache(0).open("agent").await?;
        session.append(blocks(0..100)).await?;
        session.replace_from(95, blocks(200..205)).await?;

        finish(&begin(&sim, 0).await?, &[0..90, 300..310]).await?;
        sim.rest(1).await;

        for host in [1, 0] {
            let turn = begin(&sim, host).await?;
            assert_eq!(turn.resolve(&keys(&[0..95, 200..205])[..]).await?.len(), 100);
            assert_eq!(turn.resolve(&keys(&[0..50, 50..100])[..]).await?.len(), 95);
        }
        Ok(())
    });
}

#[test]
fn a_truncate_after_a_rewind_removes_all_that_the_session_lists_and_the_branch_is_on_the_drives() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        finish(&begin(&sim, 0).await?, &[0..50, 50..100]).await?;
        finish(&begin(&sim, 0).await?, &[0..98, 300..302]).await?;
        sim.rest(10).await;
        sim.flush_memory().await?;
        assert_eq!(begin(&sim, 1).await?.resolve(&keys(&[0..50, 50..100])[..]).await?.len(), 100);

        sim.cache(0).open("agent").await?.truncate(10).await?;
        sim.rest(2).await;

        for host in 0..4 {
            assert_eq!(sim.cache(host).resolve(keys(&[0..50, 50..100])).await?.len(), 10);
        }
        Ok(())
    });
}

#[test]
fn a_turn_that_has_not_waited_for_the_session_s_blocks_erases_none() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
        finish(&begin(&sim, 0).await?, &[0..50, 50..100]).await?;

        for (host, at) in [(1, 0), (2, 90)] {
            let turn = sim.cache(host).with_fetch_limit(Some(NO_FETCH)).turn("agent").await?.branching();
            let first = 1000 * host as u64;
            turn.append(at, blocks(first..first + 3)).await?;
            sim.rest(2).await;
        }

        assert_eq!(begin(&sim, 0).await?.resolve(&keys(&[0..50, 50..100])[..]).await?.len(), 100);
        Ok(())
    });
}

#[test]
fn a_turn_replaces_blocks_that_are_lost() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        finish(&begin(&sim, 0).await?, &[0..50, 50..100]).await?;
        sim.kill(0);
        sim.rest(5).await;

        let turn = begin(&sim, 1).await?;
        assert_eq!(finish(&turn, &[0..100, 100..110]).await?, 0);

        assert!(!turn.has_branched());
        assert_eq!(sim.cache(2).read("agent").await?.len(), 110);
        Ok(())
    });
}

#[test]
fn a_turn_that_has_computed_the_session_s_blocks_again_replaces_them() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
        finish(&begin(&sim, 0).await?, &[0..50, 50..100]).await?;

        let turn = sim.cache(1).with_fetch_limit(Some(NO_FETCH)).turn("agent").await?.branching();
        turn.append(0, (0..101).map(|at| (key(at), vec![7; 64].into())).collect()).await?;

        assert!(!turn.has_branched());
        assert_eq!(sim.cache(1).read("agent").await?.len(), 101);
        Ok(())
    });
}

#[test]
fn a_conversation_that_is_shed_and_stored_again_in_several_appends_is_found_and_takes_the_list() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
        // In the last case its host has the first half.
        for (step, local) in [(1, 0), (30, 0), (99, 0), (30, 50)] {
            if local > 0 {
                sim.cache(1).open("agent").await?.append(blocks(0..local)).await?;
            }
            finish(&begin(&sim, 0).await?, &[0..50, 50..100]).await?;
            assert_eq!(compute(&sim, 1, &[0..100, 100..110], step).await?, local as usize);

            for end in [120, 130] {
                assert_eq!(compute(&sim, 1, &[0..100, 100..end], step).await?, end as usize - 10, "{step}");
                assert_eq!(sim.cache(2).read("agent").await?.len(), end as u32, "{step}");
            }
            sim.cache(0).free("agent").await?;
            sim.rest(5).await;
        }
        Ok(())
    });
}

#[test]
fn a_turn_finds_what_was_stored_again_of_blocks_that_have_been_lost_since() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        finish(&begin(&sim, 0).await?, &[0..50, 50..100]).await?;
        compute(&sim, 1, &[0..100, 100..110], 30).await?;
        sim.kill(0);
        sim.rest(5).await;

        assert_eq!(finish(&begin(&sim, 2).await?, &[0..110, 110..120]).await?, 110);

        assert_eq!(sim.cache(3).read("agent").await?.len(), 120);
        Ok(())
    });
}

#[test]
fn a_rewind_and_a_sub_agent_that_are_shed_find_what_they_have_stored_and_erase_nothing() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
        finish(&begin(&sim, 0).await?, &[0..50, 50..100]).await?;

        for (host, shared) in [(1, 96), (2, 40)] {
            let own = 1000 * shared;
            for (end, expected) in [(10, 0), (20, shared + 10), (30, shared + 20)] {
                let found = compute(&sim, host, &[0..shared, own..own + end], 30).await?;
                assert_eq!(found as u64, expected, "sharing {shared}");
            }
        }

        sim.rest(5).await;
        assert_eq!(sim.cache(0).read("agent").await?.len(), 100);
        Ok(())
    });
}

#[test]
fn a_turn_on_another_host_enters_a_branch_within_a_merged_chunk() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).small_chunks().arg("--merge-after=2s")).await;
        let session = sim.cache(0).open("agent").await?;
        session.append(blocks(0..128)).await?;
        for first in (128..152).step_by(4) {
            session.append(blocks(first..first + 4)).await?;
        }
        sim.rest(20).await;
        assert_eq!(sim.client(0).status().await?.chunks, 3);
        finish(&begin(&sim, 0).await?, &[0..128, 300..302]).await?;
        sim.rest(2).await;

        for (host, first) in [(1, 132), (2, 140), (3, 148)] {
            assert_eq!(
                sim.cache(host).resolve(Vec::from_iter((first..152).map(key))).await?.len(),
                152 - first as u32
            );
        }
        Ok(())
    });
}
