//! A stream that goes by progress is given up when it stalls or is worth no more, and never for its length or a queue.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use tensorkeel_client::{Blocks, Cache, Error, FetchLimit};
use tensorkeel_simcluster::{Shape, Sim, story};
use tokio::time::{Instant, sleep};

use crate::ranks::{TIMEOUT, contents, engine, keys, open, parts, request};

const BLOCK_BYTES: usize = 100_000;

/// The link carries ten blocks a second.
async fn slow_cluster() -> Sim {
    Sim::start(
        Shape { memory_bytes: 64 << 20, ..Shape::in_memory(3) }
            .arg("--link-rate=1000000")
            .arg("--spare-copies=never"),
    )
    .await
}

/// Stores the keys from `first` on, in chunks of two blocks, in the session of that name or by keys.
async fn store(engine: &[Cache], first: u64, blocks: u64, has_session: bool) -> Result<()> {
    let handles = if has_session { open(engine, &first.to_string()).await? } else { Vec::new() };
    for at in (first..first + blocks).step_by(2) {
        let write = async |(rank, cache): (usize, &Cache)| {
            let new = parts(rank, at..at + 2, BLOCK_BYTES / engine.len());
            match handles.get(rank) {
                Some(handle) => handle.append(new).await,
                None => cache.put_after(keys(first..at).pop(), new).await,
            }
        };
        try_join_all(engine.iter().enumerate().map(write)).await?;
    }
    Ok(())
}

/// The batches of such keys and of two new ones, and the error that has ended them.
async fn fetch(
    cache: &Cache,
    first: u64,
    blocks: u64,
    has_session: bool,
) -> (Vec<Blocks>, Result<(), Error>) {
    let (keys, mut batches) = (keys(first..first + blocks + 2), Vec::new());
    let outcome = async {
        if has_session {
            let mut stream = cache.turn(&first.to_string()).await?.stream(keys);
            while let Some(batch) = stream.next().await? {
                batches.push(batch);
            }
        } else {
            let mut stream = cache.stream(keys, None)?;
            while let Some(batch) = stream.next().await? {
                batches.push(batch);
            }
        }
        Ok(())
    };
    let outcome = outcome.await;
    (batches, outcome)
}

fn count(batches: &[Blocks]) -> u32 {
    batches.iter().map(Blocks::len).sum()
}

#[test]
fn a_fetch_may_take_many_timeouts_only_if_it_goes_by_progress() {
    story(async || {
        let sim = slow_cluster().await;
        for (first, has_session, by_progress) in
            [(0, true, true), (1000, false, true), (2000, true, false), (3000, false, false)]
        {
            store(&[sim.cache(0)], first, 80, has_session).await?;
            let cache = sim.cache(1).with_timeout(TIMEOUT);
            let cache = if by_progress { cache.by_progress() } else { cache };
            let (batches, outcome) = fetch(&cache, first, 80, has_session).await;
            ensure!((count(&batches) == 80) == by_progress, "{first}: {outcome:?} after {batches:?}");
            if by_progress {
                ensure!(batches.iter().flat_map(contents).eq(parts(0, first..first + 80, BLOCK_BYTES)));
                let last = batches.last().unwrap();
                ensure!(outcome.is_ok() && (last.missed(), last.shed()) == (2, false), "{last:?}");
            }
            sim.cache(1).free(&first.to_string()).await?;
            sim.rest(10).await;
        }
        Ok(())
    });
}

#[test]
fn all_ranks_get_every_session_of_a_burst_that_needs_ten_timeouts() {
    story(async || {
        let sim = slow_cluster().await;
        let (there, here) = (engine(0).await?, engine(1).await?);
        let here = Vec::from_iter(here.iter().map(Cache::by_progress));
        for (start, has_session) in [(0, true), (10_000, false)] {
            let firsts = (start..).step_by(100).take(20);
            for first in firsts.clone() {
                store(&there, first, 10, has_session).await?;
            }
            let take_turn = async |first| {
                let fetch = async |cache: Cache| fetch(&cache, first, 10, has_session).await;
                let found = join_all(request(&here).into_iter().map(fetch)).await;
                for (rank, (batches, outcome)) in found.iter().enumerate() {
                    let expected = parts(rank, first..first + 10, BLOCK_BYTES / 4);
                    ensure!(
                        batches.iter().flat_map(contents).eq(expected),
                        "{first}: {outcome:?} {batches:?}"
                    );
                }
                sim.cache(1).free(&first.to_string()).await?;
                Ok(())
            };
            try_join_all(firsts.map(take_turn)).await?;
        }
        Ok(())
    });
}

#[test]
fn a_stream_ends_soon_after_its_source_or_its_node_has_stalled() {
    story(async || {
        let sim = slow_cluster().await;
        let cache = sim.cache(1).with_timeout(TIMEOUT).by_progress();
        for (first, (has_session, host)) in
            (0..).step_by(1000).zip([(true, 0), (false, 0), (true, 1), (false, 1)])
        {
            store(&[sim.cache(0)], first, 80, has_session).await?;
            let stall = async {
                sleep(TIMEOUT * 3 / 2).await;
                sim.pause(host);
                Instant::now()
            };
            let fetch = async { (fetch(&cache, first, 80, has_session).await.0, Instant::now()) };
            let ((batches, ended), stalled) = tokio::join!(fetch, stall);
            ensure!(ended > stalled && count(&batches) < 80, "{first}: {batches:?}");
            ensure!(ended - stalled < TIMEOUT * 9 / 4, "{first}: it took {:?}", ended - stalled);
            sim.resume(host);
            sim.rest(20).await;
            sim.cache(1).free(&first.to_string()).await?;
        }
        Ok(())
    });
}

#[test]
fn a_stream_ends_once_computing_would_have_been_sooner() {
    story(async || {
        let sim = slow_cluster().await;
        for (first, has_session, per_block_ms) in
            [(0, true, 50), (1000, false, 50), (2000, true, 200), (3000, false, 200), (4000, true, 0)]
        {
            store(&[sim.cache(0)], first, 100, has_session).await?;
            let per_block = Duration::from_millis(per_block_ms);
            let limit = FetchLimit { base: Duration::ZERO, per_block, max: Duration::MAX };
            let (cache, began) = (sim.cache(1).with_timeout(TIMEOUT), Instant::now());
            let cache = cache.with_fetch_limit(Some(limit)).by_progress();
            let (batches, outcome) = fetch(&cache, first, 100, has_session).await;
            ensure!(
                (count(&batches) == 100) == (per_block_ms > 100),
                "{first}: {outcome:?} after {batches:?}"
            );
            ensure!(
                began.elapsed() <= per_block * 100 + TIMEOUT / 4,
                "{first}: it took {:?}",
                began.elapsed()
            );
            sim.cache(1).free(&first.to_string()).await?;
            sim.rest(15).await;
        }
        Ok(())
    });
}
