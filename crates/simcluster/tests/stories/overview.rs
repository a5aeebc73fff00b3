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
