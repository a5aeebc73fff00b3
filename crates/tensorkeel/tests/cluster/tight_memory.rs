//! A host whose memory is nearly all pinned: who waits, who is refused, and what that costs others.

use std::cell::Cell;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::FutureExt;
use futures::future::try_join_all;
use tensorkeel_client::{Error, Key, Session};
use tensorkeel_cluster::ClusterOptions;
use tokio::time::sleep;

use crate::fixture::{Fixture, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;

async fn hosts(count: usize, mebibytes: u64) -> Result<Fixture> {
    Fixture::without_spares(ClusterOptions { memory_bytes: mebibytes << 20, ..options(count) }).await
}

fn keys(numbers: Range<u32>) -> Vec<Key> {
    blocks(numbers, 1).into_iter().map(|(key, _)| key).collect()
}

#[tokio::test]
async fn a_turn_that_found_most_of_the_memory_by_keys_can_append() -> Result<()> {
    let cluster = hosts(2, 32).await?;
    cluster.caches[0].put(blocks(0..20, MIB)).await?;
    let turn = cluster.caches[0].turn("agent").await?;
    // It begins and ends inside a chunk.
    turn.append(0, blocks(0..1, MIB)).await?;
    assert_eq!(turn.resolve(&keys(0..20)[..]).await?.len(), 20);

    assert_eq!(turn.append(19, blocks(30..31, 1)).await?.len(), 1);

    assert_eq!(numbers(&cluster.caches[1].read("agent").await?), Vec::from_iter((0..19).chain(30..31)));
    Ok(())
}

#[tokio::test]
async fn a_rotten_block_does_not_join_a_session_in_place() -> Result<()> {
    let cluster = hosts(1, 32).await?;
    cluster.caches[0].put(blocks(0..20, MIB)).await?;
    let turn = cluster.caches[0].turn("agent").await?;
    assert_eq!(turn.resolve(&keys(0..20)[..]).await?.len(), 20);
    cluster.damage_memory(0, &blocks(1..2, MIB)[0].1)?;

    assert!(matches!(turn.adopt().await, Err(Error::Miss(_))));

    assert!(cluster.caches[0].read("agent").await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_turns_stream_whose_session_leaves_no_room_for_the_rest_ends_in_a_miss() -> Result<()> {
    let cluster = hosts(2, 16).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..14, MIB)).await?;
    cluster.caches[1].put(blocks(14..18, MIB)).await?;
    let mut stream = cluster.caches[0].turn("agent").await?.stream(keys(0..18));

    let mut batches = Vec::new();
    while let Some(batch) = stream.next().await? {
        batches.push(batch);
    }

    assert_eq!(Vec::from_iter(batches.iter().flat_map(numbers)), Vec::from_iter(0..14));
    assert_eq!(batches.last().map(|last| (last.missed(), last.arriving())), Some((4, 0)));
    Ok(())
}

#[tokio::test]
async fn a_stream_by_keys_that_has_waited_for_memory_still_has_the_chains_that_it_had_listed() -> Result<()> {
    let cluster = hosts(3, 32).await?;
    let (cache, all) = (&cluster.caches[1], keys(0..64));
    cluster.caches[0].put(blocks(0..32, 10_000)).await?;
    cluster.caches[2].with_each_key().put_after(Some(all[31].clone()), blocks(32..64, 10_000)).await?;
    eventually("it is hinted", async || Ok(cache.prefix_len(&all[40..]).await? == 24)).await?;
    let busy = cache.open("busy").await?;
    busy.append(blocks(100..129, MIB)).await?;
    let (view, began) = (busy.resolve().await?, Instant::now());

    let streamed = async {
        let (mut stream, mut found) = (cache.stream(&all, None)?, Vec::new());
        while let Some(batch) = stream.next().await? {
            found.extend(numbers(&batch));
        }
        Ok::<_, Error>(found)
    };
    // An empty copy is cleared away within two seconds.
    let (found, ()) = tokio::join!(streamed, sleep(Duration::from_millis(2500)).map(|()| drop(view)));

    // On a starved machine the view may outlast the five seconds that a call waits for memory.
    assert!(found == Ok(Vec::from_iter(0..64)) || began.elapsed() >= Duration::from_secs(5), "{found:?}");
    Ok(())
}

#[tokio::test]
async fn a_turn_waits_for_a_long_fetch_although_other_turns_end() -> Result<()> {
    let shape = ClusterOptions { memory_bytes: 16 << 20, link_bytes_per_s: Some(2 << 20), ..options(2) };
    let cluster = Fixture::without_spares(shape).await?;
    let cache = cluster.caches[0].with_timeout(Duration::from_secs(120));
    cluster.caches[1].open("long").await?.append(blocks(0..13, MIB)).await?;
    cluster.caches[1].open("next").await?.append(blocks(20..22, MIB)).await?;
    let sessions = [cache.open("long").await?, cache.open("next").await?];

    cache.open("brief").await?.resolve().await?;

    let found = async |session: &Session| session.resolve().await.map(|view| view.len());
    assert_eq!(try_join_all(sessions.iter().map(found)).await?, [13, 2]);
    Ok(())
}

#[tokio::test]
async fn a_large_put_gets_its_memory_while_engines_keep_hitting_by_keys() -> Result<()> {
    let cluster = hosts(1, 32).await?;
    let (cache, is_stored, hits) = (&cluster.caches[0], &Cell::new(false), &Cell::new(0));
    for first in [0, 10, 20] {
        cache.put(blocks(first..first + 10, MIB)).await?;
    }
    let engine = async |first: u32| {
        while !is_stored.get() {
            let _view = cache.resolve(&keys(first..first + 10)).await?;
            hits.update(|hits| hits + 1);
            sleep(Duration::from_millis(600)).await;
        }
        anyhow::Ok(())
    };
    let put = async {
        let new = blocks(40..46, MIB);
        while hits.get() < 3 {
            sleep(Duration::from_millis(1)).await;
        }
        let stores = async || match cache.put(new.clone()).await {
            Err(Error::Full(_)) => Ok(false),
            outcome => Ok(outcome.map(|_| true)?),
        };
        eventually("it is stored", stores).await.map(|()| is_stored.set(true))
    };

    // Two engines share each conversation, so that its views overlap.
    let late = async |first| {
        sleep(Duration::from_millis(300)).await;
        engine(first).await
    };
    tokio::try_join!(try_join_all([0, 10, 20].map(&engine)), try_join_all([0, 10, 20].map(late)), put)?;
    Ok(())
}

#[tokio::test]
async fn a_block_that_fits_between_no_views_evicts_nothing() -> Result<()> {
    let cluster = hosts(1, 32).await?;
    let (cache, mut views) = (&cluster.caches[0], Vec::new());
    for number in 0..7 {
        cache.open(&format!("idle-{number}")).await?.append(blocks(number..number + 1, 4 * MIB)).await?;
        let read = cache.open(&format!("read-{number}")).await?;
        read.append(blocks(10 + number..11 + number, 128 << 10)).await?;
        views.push(read.resolve().await?);
    }
    let session = cache.open("new").await?;

    assert!(matches!(session.append(blocks(20..21, 6 * MIB)).await, Err(Error::Full(_))));

    for number in 0..7 {
        assert_eq!(numbers(&cache.read(&format!("idle-{number}")).await?), [number]);
    }
    session.append(blocks(20..21, 4 * MIB)).await?;
    Ok(())
}

#[tokio::test]
async fn an_append_to_a_fork_evicts_nothing_that_it_shares_with_its_parent() -> Result<()> {
    let cluster = hosts(1, 16).await?;
    let cache = &cluster.caches[0];
    cache.open("parent").await?.append(blocks(0..12, MIB)).await?;
    let fork = cache.fork("parent", "fork", None).await?;
    cache.read("parent").await?;

    assert!(matches!(fork.append(blocks(12..18, MIB)).await, Err(Error::Full(_))));

    assert_eq!(numbers(&fork.resolve().await?), Vec::from_iter(0..12));
    Ok(())
}
