//! What the live page and `explain` are told of turns, with sessions and by keys.

use anyhow::{Context, Result};
use tensorkeel_simcluster::{Shape, Sim, blocks, key, story};

/// Turns, hits and misses.
async fn counts(sim: &Sim, host: usize) -> Result<(u64, u64, u64)> {
    let vitals = sim.client(host).overview().await?.members.swap_remove(host).vitals.context("silent")?;
    Ok((vitals.turn_waits.buckets.iter().sum(), vitals.found_blocks, vitals.missed_blocks))
}

#[test]
fn a_turn_counts_once_by_keys_and_once_if_its_session_goes_on_by_keys() {
    story(async || {
        let (sim, keys) = (Sim::start(Shape::in_memory(3)).await, Vec::from_iter((0..9).map(key)));
        sim.cache(0).put(blocks(0..8)).await?;

        sim.cache(1).resolve(&keys).await?;
        let turn = sim.cache(2).turn("agent").await?;
        turn.resolve(&keys[..]).await?;
        turn.append(8, blocks(8..9)).await?;

        assert_eq!([counts(&sim, 1).await?, counts(&sim, 2).await?], [(1, 8, 1); 2]);
        let events = sim.client(0).overview().await?.events;
        assert!(events.iter().all(|it| !it.text.contains("by keys")), "{events:?}");
        Ok(())
    });
}

#[test]
fn a_miss_by_keys_of_what_was_stored_is_told() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        sim.cache(0).put(blocks(0..8)).await?;
        sim.rest(2).await;
        sim.pause(0);
        sim.rest(5).await;

        assert!(sim.cache(1).resolve(&Vec::from_iter((0..8).map(key))).await?.is_empty());

        let events = sim.client(2).overview().await?.events;
        assert!(
            events
                .iter()
                .any(|it| it.text.contains("found 0 of 8 blocks by keys") && it.text.contains("was stored")),
            "{events:?}"
        );
        Ok(())
    });
}

#[test]
fn hits_are_counted_by_model_and_by_where_they_came_from() {
    story(async || {
        let (sim, keys) = (Sim::start(Shape::with_drives(4)).await, Vec::from_iter((0..8).map(key)));
        let adapter = |host| sim.client(host).cache("vllm/org/smol/bfloat16/b16/r0of1/00ff");
        adapter(0)?.put(blocks(0..8)).await?;
        sim.rest(5).await;
        sim.flush_memory().await?;

        for host in [1, 2, 2] {
            adapter(host)?.resolve(&keys).await?;
            sim.rest(2).await;
        }

        let members = sim.client(0).overview().await?.members;
        let hits = members
            .iter()
            .flat_map(|it| &it.vitals)
            .flat_map(|it| &it.hits)
            .filter(|it| it.model == "org/smol");
        assert_eq!(
            Vec::from_iter(hits.map(|it| (it.blocks, it.tokens))),
            [([0, 0, 8], 128), ([8, 8, 0], 256)]
        );
        Ok(())
    });
}
