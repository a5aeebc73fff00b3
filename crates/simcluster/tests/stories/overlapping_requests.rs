//! The requests of a conversation by keys may overlap, also while it changes hosts.

use std::ops::Range;

use anyhow::ensure;
use tensorkeel_client::{Blocks, Key};
use tensorkeel_simcluster::{Shape, Sim, block, blocks, key, story};

fn keys(numbers: Range<u64>) -> Vec<Key> {
    numbers.map(key).collect()
}

#[test]
fn a_conversation_that_overtakes_its_last_put_takes_its_chain_along() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
        sim.cache(0).put(blocks(0..40)).await?;

        ensure!(sim.cache(1).resolve(keys(0..48)).await?.len() == 40);
        sim.cache(0).put_after(Some(key(39)), blocks(40..44)).await?;
        sim.cache(1).put_after(Some(key(39)), blocks(40..48)).await?;

        sim.rest(2).await;
        for (host, chains) in [(0, 0), (1, 1)] {
            assert_eq!(sim.client(host).status().await?.home_chains, chains);
        }
        ensure!(sim.cache(2).resolve(keys(0..48)).await?.len() == 48);
        Ok(())
    });
}

#[test]
fn a_stream_that_joins_a_long_fetch_gives_nothing_before_that_has_ended() {
    story(async || {
        const BLOCKS: u64 = 4096;
        let shape = Shape { memory_bytes: 32 << 20, ..Shape::in_memory(3) }
            .arg("--chunk-size=64KiB")
            .arg("--link-rate=12MB");
        let sim = Sim::start(shape.arg("--spare-copies=never")).await;
        sim.cache(0).put((0..BLOCKS).map(|it| block(it, 4096)).collect()).await?;

        let (mut earlier, mut batches) = (sim.cache(1).stream(keys(0..BLOCKS + 1), None)?, Vec::new());
        while u64::from(batches.iter().map(Blocks::len).sum::<u32>()) < BLOCKS / 3 {
            batches.extend(earlier.next().await?);
        }
        let later = sim.cache(1).stream(keys(0..BLOCKS + 2), None)?.next().await?.unwrap();

        ensure!(batches.iter().all(|it| u64::from(it.arriving()) > BLOCKS / 4), "it came too late");
        ensure!(later.iter().map(|it| it.data()).eq((0..BLOCKS).map(|it| block(it, 4096).1)), "{later:?}");
        Ok(())
    });
}
