//! Drives that are full, as a cache's are in its steady state.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_client::Retention;
use tensorkeel_simcluster::{Shape, Sim, block, key, story};

const SESSION_BYTES: usize = 192 << 10;

async fn start(shape: Shape) -> Sim {
    let sim = Sim::start(Shape { disk_bytes: 8 << 20, ..shape }.arg("--lease=2s")).await;
    sim.rest(3).await;
    sim
}

/// Each session is one chunk that cannot be packed. They take turns on `hosts`.
async fn store(sim: &Sim, hosts: Range<usize>, sessions: Range<u64>) -> Result<()> {
    for (number, host) in sessions.zip(hosts.cycle()) {
        let bytes = Vec::<u8>::from_iter(rand::random_iter().take(SESSION_BYTES));
        sim.cache(host).open(&number.to_string()).await?.append(vec![(key(number), bytes.into())]).await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    sim.rest(3).await;
    Ok(())
}

async fn empty_memory(sim: &Sim) -> Result<()> {
    let hosts = sim.running();
    try_join_all(hosts.iter().map(|host| sim.terminate(*host))).await?;
    hosts.into_iter().for_each(|host| sim.restart(host));
    sim.ready().await
}

#[test]
fn sessions_that_the_drives_have_evicted_are_written_again_once_they_are_used() {
    story(async || {
        let sim = start(Shape { memory_bytes: 32 << 20, ..Shape::with_drives(4) }).await;
        let (cache, names) = (sim.cache(0), ["resumed", "read", "pinned", "moved"]);
        let blocks = |of: usize| Vec::from_iter((0..4).map(|it| block(1000 + 10 * of as u64 + it, 64 << 10)));
        for (at, name) in names.iter().enumerate() {
            for block in blocks(at) {
                cache.open(name).await?.append(vec![block]).await?;
            }
        }
        cache.put(blocks(4)).await?;
        let keys = Vec::from_iter(blocks(4).into_iter().map(|it| it.0));
        sim.rest(3).await;
        store(&sim, 1..4, 0..200).await?;

        cache.open("resumed").await?.append(vec![block(2000, 1000)]).await?;
        cache.read("read").await?;
        cache.retain("pinned", Retention::Pinned).await?;
        sim.cache(1).open("moved").await?.resolve().await?;
        cache.resolve(&keys).await?;
        sim.rest(1).await;
        empty_memory(&sim).await?;

        let mut found = vec![sim.cache(2).resolve(&keys).await?.len()];
        for name in names {
            found.push(sim.cache(2).read(name).await?.len());
        }
        ensure!(found == [4, 5, 4, 4, 4], "{found:?}");
        Ok(())
    });
}

/// Those of `sessions` that can be read.
async fn readable(sim: &Sim, host: usize, sessions: Range<u64>) -> Vec<u64> {
    let mut found = Vec::new();
    for number in sessions {
        let view = sim.cache(host).read(&number.to_string()).await;
        found.extend(view.is_ok_and(|it| it.len() == 1).then_some(number));
    }
    found
}

#[test]
fn a_drain_that_changes_the_layout_evicts_little_more_than_what_cannot_fit() {
    story(async || {
        let sim = start(Shape { memory_bytes: 2 << 20, ..Shape::with_drives(8) }).await;
        store(&sim, 0..8, 0..280).await?;
        empty_memory(&sim).await?;
        let before = sim.client(0).status().await?.disk.fragments;
        sim.rest(10).await;

        sim.client(0).set_draining(&sim.name(7), true).await?;
        sim.eventually(async || Ok(sim.client(0).accept_evictions(&sim.name(7)).await?)).await?;
        sim.drain(7).await?;
        sim.terminate(7).await?;
        sim.rest(15).await;

        let (after, fits) = (readable(&sim, 0, 0..280).await.len() as u64, before * 7 / 8);
        ensure!(before < 280 && after >= fits * 4 / 5, "{after} of {before} are left");
        Ok(())
    });
}

#[test]
fn more_parity_evicts_no_chunk_that_is_whole() {
    story(async || {
        let sim = start(Shape::with_drives(6)).await;
        store(&sim, 0..6, 0..140).await?;
        (0..6).for_each(|host| sim.add_arg(host, "--cache-stripe=4+2"));
        empty_memory(&sim).await?;
        sim.rest(40).await;

        assert_eq!(readable(&sim, 0, 0..140).await, Vec::from_iter(0..140));
        Ok(())
    });
}

#[test]
fn reads_while_two_holders_are_silent_write_nothing_again() {
    story(async || {
        let sim = start(Shape { memory_bytes: 32 << 20, ..Shape::with_drives(4) }).await;
        store(&sim, 0..1, 0..90).await?;
        let fragments = async || anyhow::Ok(sim.client(0).status().await?.disk.fragments);
        let before = fragments().await?;

        [2, 3].into_iter().for_each(|host| sim.pause(host));
        let read = async |number: u64| sim.cache(0).read(&number.to_string()).await;
        futures::future::join_all((30..90).map(read)).await;
        sim.rest(4).await;
        [2, 3].into_iter().for_each(|host| sim.resume(host));
        sim.rest(20).await;

        assert_eq!(fragments().await?, before);
        empty_memory(&sim).await?;
        assert_eq!(readable(&sim, 1, 0..90).await, Vec::from_iter(0..90));
        Ok(())
    });
}

#[test]
fn writes_that_the_drives_refuse_do_not_hold_up_a_stop_until_its_deadline() {
    story(async || {
        let sim = start(Shape { memory_bytes: 32 << 20, ..Shape::with_drives(4) }).await;
        for (number, host) in (0..40).zip((0..4).cycle()) {
            let (name, bytes) = (number.to_string(), Vec::<u8>::from_iter(rand::random_iter().take(1 << 20)));
            let session = sim.cache(host).open(&name).await?;
            sim.cache(host).retain(&name, Retention::Pinned).await?;
            session.append(vec![(key(number), bytes.into())]).await?;
        }
        sim.rest(4).await;

        let began = tokio::time::Instant::now();
        try_join_all((0..4).map(|host| sim.terminate(host))).await?;

        ensure!(began.elapsed() < Duration::from_secs(15), "it waited for its deadline");
        Ok(())
    });
}
