//! A hybrid model's state, which each turn replaces.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_client::Error;
use tensorkeel_simcluster::{DriveFault, Shape, Sim, block, blocks, key, story};

/// The one block of state that follows so many others has this much more as its number.
const STATE: u64 = 1000;

/// Keeps `kept` blocks, and adds others up to `end` with their state.
async fn turn(sim: &Sim, host: usize, kept: u64, end: u64) -> Result<()> {
    let new = [blocks(kept..end), blocks(STATE + end..STATE + end + 1)].concat();
    sim.cache(host).turn("agent").await?.with_state(1).append(kept as u32, new).await?;
    sim.rest(3).await;
    Ok(())
}

/// For each state on the drives, how many blocks it follows.
fn written(sim: &Sim) -> Result<Vec<u64>> {
    let mut all = BTreeSet::new();
    for host in sim.running() {
        all.extend(sim.blocks_on_drives(host)?.range(STATE..2 * STATE).map(|number| number - STATE));
    }
    Ok(all.into_iter().collect())
}

async fn after_three_turns() -> Result<Sim> {
    let sim = Sim::start(Shape::with_drives(4)).await;
    for end in 1..=3 {
        turn(&sim, 0, end - 1, end).await?;
    }
    Ok(sim)
}

#[test]
fn state_moves_with_its_session_and_is_written_only_before_its_eviction() {
    story(async || {
        let sim = after_three_turns().await?;
        assert_eq!(sim.cache(1).open("agent").await?.resolve().await?.len(), 4);
        sim.rest(10).await;
        turn(&sim, 1, 3, 4).await?;
        assert_eq!(written(&sim)?, [0; 0]);

        sim.flush_memory().await?;

        assert_eq!(written(&sim)?, [4]);
        assert_eq!(sim.cache(2).read("agent").await?.len(), 5);
        Ok(())
    });
}

async fn push_out(sessions: u64, state: u32) -> Result<()> {
    let sim = after_three_turns().await?;
    for number in 0..sessions {
        let other = sim.cache(0).open(&format!("other-{number}")).await?;
        other.with_state(state).append(vec![block(2 * STATE + number, 256 << 10)]).await?;
    }
    sim.rest(3).await;

    assert_eq!(written(&sim)?, [3]);
    Ok(())
}

#[test]
fn state_is_written_once_other_sessions_have_taken_all_of_memory() {
    story(async || push_out(80, 0).await);
}

#[test]
fn state_is_written_once_later_ones_fill_their_share_of_memory() {
    story(async || push_out(5, 1).await);
}

#[test]
fn state_outlasts_a_drain_and_a_stop_of_the_whole_cluster() {
    story(async || {
        let sim = after_three_turns().await?;
        sim.drain(0).await?;
        sim.lose_power(0);
        assert_eq!(sim.cache(1).open("agent").await?.resolve().await?.len(), 4);
        sim.forget(0).await?;
        turn(&sim, 1, 3, 4).await?;

        try_join_all((1..4).map(|host| sim.terminate(host))).await?;
        (1..4).for_each(|host| sim.restart(host));
        sim.ready().await?;

        assert_eq!(sim.cache(2).read("agent").await?.len(), 5);
        Ok(())
    });
}

#[test]
fn a_crash_leaves_an_earlier_state_also_after_a_rewind_and_a_free_takes_that() {
    story(async || {
        let sim = after_three_turns().await?;
        for (kept, end) in [(3, 18), (18, 20), (20, 40), (35, 36), (36, 37)] {
            turn(&sim, 0, kept, end).await?;
        }
        sim.rest(120).await;
        assert_eq!(written(&sim)?, [18, 36]);

        sim.restart(0);
        sim.rest(10).await;

        let (cache, milestone) = (sim.cache(1), [key(STATE + 36)]);
        assert_eq!([cache.read("agent").await?.len(), cache.resolve(&milestone).await?.len()], [37, 1]);
        cache.free("agent").await?;
        assert_eq!(cache.resolve(&milestone).await?.len(), 0);
        sim.rest(120).await;
        assert_eq!(written(&sim)?, [0; 0]);
        Ok(())
    });
}

#[test]
fn state_is_written_at_once_if_a_fork_or_later_blocks_depend_on_it() {
    story(async || {
        let sim = after_three_turns().await?;
        sim.cache(0).fork("agent", "child", None).await?;
        turn(&sim, 0, 3, 4).await?;
        sim.cache(0).open("agent").await?.append(blocks(5..6)).await?;
        sim.rest(3).await;

        assert_eq!(written(&sim)?, [3, 4]);
        Ok(())
    });
}

#[test]
fn a_truncate_takes_the_states_behind_it_and_no_others() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        for (kept, end) in [(0, 18), (18, 20), (20, 40), (40, 50)] {
            // As an engine does whose blocks leave before its state.
            let turn = sim.cache(0).turn("agent").await?;
            turn.append(kept as u32, blocks(kept..end)).await?;
            turn.with_state(1).append(end as u32, blocks(STATE + end..STATE + end + 1)).await?;
            sim.rest(3).await;
        }
        assert_eq!(written(&sim)?, [18, 40, 50]);
        let found = async |host, end| anyhow::Ok(sim.cache(host).resolve(&[key(STATE + end)]).await?.len());
        assert_eq!(found(1, 40).await?, 1);

        sim.cache(2).open("agent").await?.truncate(19).await?;

        for host in 0..4 {
            assert_eq!([found(host, 40).await?, found(host, 18).await?], [0, 1]);
        }
        sim.rest(120).await;
        assert_eq!(written(&sim)?, [18]);
        Ok(())
    });
}

#[test]
fn a_milestone_that_two_sessions_have_made_goes_with_the_first() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        for twins_host in [0, 1] {
            for (host, name) in [(0, "agent"), (twins_host, "twin")] {
                let new = [blocks(0..18), blocks(STATE + 18..STATE + 19)].concat();
                sim.cache(host).open(name).await?.with_state(1).append(new).await?;
                sim.rest(3).await;
            }
            let found = async || anyhow::Ok(sim.cache(2).resolve(&[key(STATE + 18)]).await?.len());

            sim.cache(0).free("twin").await?;
            assert_eq!(found().await?, 1);
            sim.cache(0).free("agent").await?;
            assert_eq!(found().await?, 0);
            sim.rest(120).await;
            assert_eq!(written(&sim)?, [0; 0]);
        }
        Ok(())
    });
}

#[test]
fn more_state_than_blocks_is_refused() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let session = sim.cache(0).open("agent").await?.with_state(3);
        for outcome in [session.append(blocks(0..2)).await, session.turn().append(0, blocks(0..2)).await] {
            assert!(matches!(outcome, Err(Error::Invalid(_))), "{outcome:?}");
        }
        Ok(session.truncate(0).await?)
    });
}

#[test]
fn a_milestone_is_written_where_its_session_looks_for_it() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(6).arg("--cache-stripe=2+1")).await;
        let sized = |numbers: std::ops::Range<u64>| numbers.map(|it| block(it, 64 << 10)).collect();
        for host in 1..6 {
            let (name, first) = (format!("agent-{host}"), 100 * host as u64);
            sim.cache(0).open(&name).await?.append(sized(first..first + 1)).await?;
            sim.cache(host).open(&name).await?.with_state(1).append(sized(first + 1..first + 20)).await?;
            sim.rest(5).await;

            sim.restart(host);
            sim.ready().await?;
            sim.rest(10).await;

            assert_eq!(sim.cache(host).read(&name).await?.len(), 20);
        }
        Ok(())
    });
}

#[test]
fn the_state_after_a_rewind_is_a_milestone_however_short_its_session() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        for (kept, end) in [(0, 20), (5, 6), (6, 7)] {
            turn(&sim, 0, kept, end).await?;
        }
        sim.rest(120).await;
        assert_eq!(written(&sim)?, [6]);
        assert_eq!(sim.cache(1).resolve(&[key(STATE + 6)]).await?.len(), 1);
        Ok(())
    });
}

#[test]
fn a_host_whose_drives_hang_still_puts_milestones() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        sim.set_all_drives(0, Some(DriveFault::Hung));
        for other in 100..140 {
            sim.cache(0).open(&format!("other-{other}")).await?.append(blocks(other..other + 1)).await?;
            sim.rest(1).await;
        }
        turn(&sim, 0, 0, 20).await?;
        turn(&sim, 0, 20, 21).await?;
        assert_eq!(sim.cache(1).resolve(&[key(STATE + 20)]).await?.len(), 1);
        Ok(())
    });
}

#[test]
fn a_milestone_that_two_sessions_share_stays_until_both_are_freed() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let new = [blocks(0..20), blocks(STATE + 20..STATE + 21)].concat();
        for (host, name) in ["first", "agent"].into_iter().enumerate() {
            sim.cache(host).turn(name).await?.with_state(1).append(0, new.clone()).await?;
            sim.rest(3).await;
        }
        turn(&sim, 1, 20, 21).await?;

        for (name, left) in [("first", 1), ("agent", 0)] {
            sim.cache(0).free(name).await?;
            sim.rest(10).await;
            assert_eq!(sim.cache(2).resolve(&[key(STATE + 20)]).await?.len(), left);
        }
        Ok(())
    });
}

#[test]
fn a_rewind_removes_a_milestone_also_after_its_shard_was_lost() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(6)).await;
        let (map, id) = (sim.client(0).map().await?, sim.cache(0).open("agent").await?);
        let slot = tensorkeel_core::SessionId {
            name: id.name().clone(),
            namespace: sim.cache(0).namespace().clone(),
        }
        .slot();
        let group = Vec::from_iter(map.shards.iter().find(|it| it.covers(slot)).unwrap().members().take(2));
        let is_lost = |host: &usize| {
            map.members.iter().any(|it| group.contains(&it.id) && it.name.as_str() == sim.name(*host))
        };
        let (lost, others): (Vec<_>, Vec<_>) = (0..6).partition(is_lost);
        turn(&sim, others[0], 0, 20).await?;
        turn(&sim, others[0], 20, 21).await?;
        lost.into_iter().for_each(|host| sim.restart(host));
        sim.ready().await?;
        sim.rest(5).await;
        let cache = sim.cache(others[0]);
        assert_eq!(cache.resolve(&[key(STATE + 20)]).await?.len(), 1);

        let turn = cache.turn("agent").await?;
        assert_eq!(turn.resolve(&Vec::from_iter((0..20).map(key))[..]).await?.len(), 20);
        turn.append(2, blocks(500..501)).await?;

        assert_eq!(cache.resolve(&[key(STATE + 20)]).await?.len(), 0);
        Ok(())
    });
}
