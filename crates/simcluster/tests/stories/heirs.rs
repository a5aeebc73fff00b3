//! What a chain has inherited from another keeps its version, beside any that was put while it could not be had.

use std::ops::Range;

use anyhow::Result;
use tensorkeel_client::Key;
use tensorkeel_core::Version;
use tensorkeel_simcluster::{Shape, Sim, block, blocks, key, story};

#[test]
fn a_caller_gets_the_version_that_it_names_although_a_branch_whose_holder_was_away_has_another() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(6).small_chunks().arg("--spare-copies=never")).await;
        let prompts = || (0..8).map(|prompt| 1000 * prompt);
        let keys = |first: u64| -> Vec<Key> {
            (first..first + 70).chain(first + 200..first + 240).map(key).collect()
        };
        let (mut old, mut new) = (Vec::new(), Vec::new());
        for first in prompts() {
            old.push(sim.cache(0).put(blocks(first..first + 70)).await?);
            sim.cache(0).put_after(Some(key(first + 69)), blocks(first + 70..first + 100)).await?;
            assert_eq!(sim.cache(1).resolve(&keys(first)).await?.len(), 70);
            sim.cache(1).put(blocks(first + 200..first + 240)).await?;
        }
        sim.rest(2).await;
        for host in [0, 1] {
            sim.kill(host);
            sim.rest(4).await;
        }
        for first in prompts() {
            new.push(sim.cache(2).put(Vec::from_iter((first..first + 70).map(|it| block(it, 1000)))).await?);
        }
        assert_ne!(old, new);
        [0, 1].into_iter().for_each(|host| sim.restart(host));
        sim.ready().await?;
        sim.rest(60).await;

        for (host, all) in [(3, &new), (3, &old), (4, &old), (4, &new)] {
            for (first, versions) in prompts().zip(all) {
                let view = sim.cache(host).resolve_exact(&keys(first)[..70], versions).await?;
                assert_eq!(Vec::from_iter(view.iter().map(|it| it.version())), *versions);
            }
        }
        Ok(())
    });
}

const PROMPT_BLOCKS: u64 = 8;

fn prompt(number: u64) -> Range<u64> {
    1000 * number..1000 * number + PROMPT_BLOCKS
}

async fn put_prompt(sim: &Sim, number: u64, bytes: usize) -> Result<Version> {
    Ok(sim.cache(0).put(prompt(number).map(|it| block(it, bytes)).collect()).await?[0])
}

/// Has host 0 put prompts with two conversations each, and spread their chains over the others.
async fn scatter_branches(prompts: u64) -> Result<Sim> {
    let shape = Shape { memory_bytes: 128 << 20, ..Shape::in_memory(5) };
    let sim = Sim::start(shape.arg("--spare-copies=never")).await;
    for number in 0..prompts {
        put_prompt(&sim, number, 24).await?;
        for first in [100, 200].map(|it| prompt(number).start + it) {
            let turn = (first..first + PROMPT_BLOCKS).map(|it| block(it, 24)).collect();
            sim.cache(0).put_after(Some(key(prompt(number).end - 1)), turn).await?;
        }
    }
    sim.terminate(0).await?;
    sim.restart(0);
    sim.ready().await?;
    sim.rest(10).await;
    sim.restart(3);
    sim.ready().await?;
    sim.rest(5).await;
    Ok(sim)
}

async fn assert_no_other_version(sim: &Sim, number: u64, version: Version) -> Result<()> {
    for host in [1, 2, 4] {
        let view = sim.cache(host).resolve(&Vec::from_iter(prompt(number).map(key))).await?;
        assert!(view.iter().take(1).all(|it| it.version() == version), "prompt {number} on host {host}");
    }
    Ok(())
}

#[test]
fn a_put_loses_to_a_version_that_a_healthy_host_has_only_through_a_branch() {
    story(async || {
        let sim = scatter_branches(40).await?;

        for number in 0..40 {
            let version = put_prompt(&sim, number, 32).await?;
            assert_no_other_version(&sim, number, version).await?;
        }
        Ok(())
    });
}
