//! A conversation by keys that changes hosts leaves its memory to others, as a session does.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tensorkeel_client::Key;
use tensorkeel_simcluster::{Shape, Sim, block, blocks, key, story, story_with_seeds};
use tokio::time::{Instant, sleep, sleep_until};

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

/// `agents` by keys, with a fifth of its blocks. The link stands for the processors that fetch, and a pause for a check.
#[test]
fn long_conversations_that_a_router_moves_among_full_hosts_lose_nothing() {
    const HOSTS: usize = 8;
    const BLOCK_BYTES: usize = 2048;
    const HOST_BLOCKS: u64 = 4915;
    const APPEND: u64 = 2;
    const BLOCK_CHECK: Duration = Duration::from_micros(170);
    const LENGTHS: [u64; 24] = [
        2909, 1979, 1601, 1370, 1205, 1077, 974, 887, 813, 747, 688, 635, 586, 541, 498, 458, 419, 382, 345,
        309, 272, 232, 188, 128,
    ];
    story_with_seeds(1, async || {
        let shape = Shape { memory_bytes: HOST_BLOCKS * BLOCK_BYTES as u64, ..Shape::in_memory(HOSTS) };
        let sim =
            Sim::start(shape.arg("--chunk-size=32KiB").arg("--link-rate=4MB").arg("--spare-rate=150KB"))
                .await;
        let first = |conversation: usize| 1_000_000 * conversation as u64;
        let put = async |host: usize, after: Option<Key>, numbers: Range<u64>| {
            sim.cache(host).put_after(after, numbers.map(|it| block(it, BLOCK_BYTES)).collect()).await
        };
        let (mut lens, mut homes, mut used) = (LENGTHS, Vec::new(), [0; HOSTS]);
        for (conversation, len) in lens.into_iter().enumerate() {
            let host = (0..HOSTS).min_by_key(|host| used[*host]).unwrap();
            put(host, None, first(conversation)..first(conversation) + len).await?;
            used[host] += len;
            homes.push(host);
        }

        let (began, mut rng) = (Instant::now(), StdRng::seed_from_u64(rand::random()));
        let request = async |at: f64, host: usize, numbers: Range<u64>, is_held: bool| -> Result<()> {
            let due = began + Duration::from_secs_f64(at);
            sleep_until(due).await;
            let view = sim.cache(host).resolve(keys(numbers.clone())).await?;
            let end = numbers.start + u64::from(view.len());
            // Earlier requests may have yet to put theirs.
            ensure!(numbers.end - end <= 10 * APPEND, "at {at} s, {end} to {} are missed", numbers.end);
            sleep_until(due + BLOCK_CHECK * if is_held { 0 } else { view.len() }).await;
            sleep(Duration::from_millis(30)).await;
            Ok(put(host, Some(key(end - 1)), end..numbers.end).await.map(drop)?)
        };
        let (mut requests, mut last) = (Vec::new(), [-1.0; LENGTHS.len()]);
        for at in (0..1920).map(|number| f64::from(number) / 32.0) {
            let rested = Vec::from_iter((0..lens.len()).filter(|it| last[*it] <= at - 0.35));
            let conversation = *rested.choose(&mut rng).unwrap();
            let (home, len) = (homes[conversation], lens[conversation] + APPEND);
            used[home] -= lens[conversation];
            let fits = |host: &usize| *host != home && used[*host] + len < HOST_BLOCKS * 85 / 100;
            let others = Vec::from_iter((0..HOSTS).filter(fits));
            let host = others.choose(&mut rng).copied().filter(|_| rng.random_bool(0.1)).unwrap_or(home);
            (homes[conversation], lens[conversation], last[conversation]) = (host, len, at);
            used[host] += len;
            let numbers = first(conversation)..first(conversation) + len;
            requests.push(request(at, host, numbers, host == home && rng.random()));
        }
        try_join_all(requests).await.map(drop)
    });
}
