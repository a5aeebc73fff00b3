//! Blocks that are put for a session go with it, and no others do.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use tensorkeel_client::{Cache, Error, Key};
use tensorkeel_cluster::Members;
use tensorkeel_core::{KeyId, NodeKey};

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, options};

#[tokio::test]
async fn a_free_removes_what_was_put_for_the_session_from_every_host_and_namespace() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let beside = Vec::from_iter(cluster.clients.iter().map(|client| client.cache("beside").unwrap()));
    cluster.caches[0].open("agent").await?;
    for caches in [&cluster.caches, &beside] {
        caches[0].put_for(NAMESPACE, "agent", blocks(0..100, 64)).await?;
        caches[1].put_for(NAMESPACE, "agent", blocks(0..110, 64)).await?;
        caches[0].put_after(keys(99..100).pop(), blocks(200..202, 64)).await?;
        assert_eq!(found(&caches[1], 0..110).await?, 110);
    }

    cluster.caches[2].free("agent").await?;

    for caches in [&cluster.caches, &beside] {
        assert_eq!(found(&caches[2], 0..110).await?, 0);
        for (cache, gone) in caches.iter().flat_map(|cache| [(cache, 0..100), (cache, 100..110)]) {
            eventually("its holders have heard", async || Ok(found(cache, gone.clone()).await? == 0)).await?;
        }
        assert_eq!(found(&caches[2], 200..202).await?, 2);
    }
    Ok(())
}

#[tokio::test]
async fn a_free_leaves_what_another_put_has_too() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let [here, there, third] = &cluster.caches[..] else { unreachable!() };
    here.open("agent").await?;
    there.open("other").await?;
    there.put(blocks(0..2, 64)).await?;
    for first in [0, 10, 20, 30, 40, 50] {
        here.put_for(NAMESPACE, "agent", blocks(first..first + 2, 64)).await?;
    }
    here.put(blocks(11..12, 64)).await?;
    there.put(blocks(20..22, 64)).await?;
    there.put(blocks(30..32, 128)).await?;
    there.put_for(NAMESPACE, "other", blocks(40..42, 64)).await?;

    third.free("agent").await?;

    for (first, left) in [(0, 2), (10, 0), (11, 1), (20, 2), (30, 2), (40, 2), (50, 0)] {
        assert_eq!(found(third, first..first + 2).await?, left, "from {first}");
    }
    Ok(())
}

#[tokio::test]
async fn a_put_that_comes_after_the_free_of_its_session_leaves_nothing() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    cluster.caches[0].open("agent").await?;
    cluster.caches[1].free("agent").await?;

    cluster.caches[0].put_for(NAMESPACE, "agent", blocks(0..2, 64)).await?;

    eventually("they have gone", async || Ok(found(&cluster.caches[0], 0..2).await? == 0)).await
}

#[tokio::test]
async fn a_put_that_races_the_free_keeps_its_blocks() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let [here, there, third] = &cluster.caches[..] else { unreachable!() };
    for round in 0..300 {
        let (name, numbers) = (format!("agent-{round}"), round * 2..round * 2 + 2);
        here.open(&name).await?;
        here.put_for(NAMESPACE, &name, blocks(numbers.clone(), 64)).await?;
        let _view = if round % 5 == 0 { Some(there.resolve(&keys(numbers.clone())).await?) } else { None };

        let rival = blocks(numbers.clone(), if round % 7 == 0 { 64 } else { 128 });
        let (put, free) = tokio::join!(there.put(rival), cluster.caches[round as usize % 3].free(&name));

        put?;
        free?;
        assert_eq!(found(third, numbers).await?, 2, "round {round}");
    }
    Ok(())
}

#[tokio::test]
async fn a_free_leaves_what_other_sessions_list_and_what_its_name_is_given_later() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let [here, there, third] = &cluster.caches[..] else { unreachable!() };
    here.open("agent").await?;
    here.put_for(NAMESPACE, "agent", blocks(0..2, 64)).await?;
    let turn = there.turn("other").await?;
    assert_eq!(turn.resolve(&keys(0..2)[..]).await?.len(), 2);
    turn.append(2, blocks(2..3, 64)).await?;

    // A namesake in another namespace is somebody else.
    cluster.clients[0].cache("beside")?.free("agent").await?;
    assert_eq!(found(here, 0..2).await?, 2);
    here.free("agent").await?;
    here.open("agent").await?;
    here.put_for(NAMESPACE, "agent", blocks(0..2, 64)).await?;

    assert_eq!(found(third, 0..2).await?, 2);
    here.free("agent").await?;
    assert_eq!(third.read("other").await?.len(), 3);
    Ok(())
}

#[tokio::test]
async fn a_put_for_a_name_that_is_used_again_does_not_rely_on_what_its_free_has_removed() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let [here, there, ..] = &cluster.caches[..] else { unreachable!() };
    let name = cluster.name_owned_by(1, "agent").await?;
    here.open(&name).await?;
    here.put_for(NAMESPACE, &name, blocks(0..2, 64)).await?;
    cluster.isolate(0).await?;
    eventually("it is freed", async || Ok(there.free(&name).await.is_ok())).await?;
    eventually("it is opened again", async || Ok(there.open(&name).await.is_ok())).await?;

    let hasty = cluster.clients[0].with_timeout(Duration::from_secs(1)).cache(NAMESPACE)?;
    let outcome = hasty.put_for(NAMESPACE, &name, blocks(0..2, 64)).await;
    cluster.heal().await?;
    if outcome.is_err() {
        let put = async || Ok(here.put_for(NAMESPACE, &name, blocks(0..2, 64)).await.is_ok());
        eventually("it is put again", put).await?;
    }

    eventually("it is found", async || Ok(found(there, 0..2).await.is_ok_and(|len| len == 2))).await
}

#[tokio::test]
async fn a_free_that_is_still_under_way_leaves_what_has_been_put_for_its_name_again() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let [here, there, third, _] = &cluster.caches[..] else { unreachable!() };
    let (name, earlier) = (cluster.name_owned_by(2, "agent").await?, cluster.clients[0].cache("earlier")?);
    here.open(&name).await?;
    // Host 3 is no backup of host 2. The free gets no further than these while their shards stall.
    for stalling in keys_owned_by(&cluster, &earlier, 3, 32).await? {
        earlier.put_for(NAMESPACE, &name, blocks(stalling, 64)).await?;
    }
    let all = keys_owned_by(&cluster, here, 2, 4).await?;
    for numbers in &all {
        here.put_for(NAMESPACE, &name, blocks(numbers.clone(), 64)).await?;
    }
    // It is found here, stored with the same bytes, lost with other bytes, and not wanted again.
    let again = [(here, &all[0], 64), (there, &all[1], 64), (there, &all[2], 128)];
    cluster.metadata().pause(Members::All)?;
    cluster.pause(3)?;

    let (_, reuse) = tokio::join!(third.free(&name), async {
        eventually("it is gone", async || Ok(matches!(here.home(&name).await, Err(Error::Miss(_))))).await?;
        here.open(&name).await?;
        for (cache, numbers, len) in again {
            cache.put_for(NAMESPACE, &name, blocks(numbers.clone(), len)).await?;
        }
        anyhow::Ok(cluster.resume(3).await?)
    });
    reuse?;
    cluster.metadata().resume(Members::All)?;

    for numbers in &all[..3] {
        eventually("it is found", async || Ok(found(third, numbers.clone()).await? == 1)).await?;
    }
    eventually("it is freed again", async || Ok(third.free(&name).await.is_ok())).await?;
    for numbers in all {
        eventually("it has gone", async || Ok(found(third, numbers.clone()).await? == 0)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_free_removes_what_was_put_again_by_a_host_that_died_before_it_could_say_so() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let [here, there, ..] = &cluster.caches[..] else { unreachable!() };
    let name = cluster.name_owned_by(3, "agent").await?;
    let numbers = keys_owned_by(&cluster, here, 0, 1).await?.remove(0);
    here.open(&name).await?;
    here.put_for(NAMESPACE, &name, blocks(numbers.clone(), 64)).await?;
    cluster.metadata().pause(Members::All)?;
    cluster.isolate(3).await?;
    let hasty = cluster.clients[1].with_timeout(Duration::from_secs(2)).cache(NAMESPACE)?;
    let put = async || Ok(hasty.put_for(NAMESPACE, &name, blocks(numbers.clone(), 64)).await.is_ok());
    eventually("it is put again", put).await?;
    assert_eq!(found(there, numbers.clone()).await?, 1);
    cluster.kill(1).await?;
    cluster.heal().await?;
    cluster.metadata().resume(Members::All)?;

    eventually("it is freed", async || Ok(here.free(&name).await.is_ok())).await?;

    eventually("it has gone", async || Ok(found(here, numbers.clone()).await? == 0)).await
}

/// So many single keys whose shards `host` owns.
async fn keys_owned_by(cluster: &Fixture, cache: &Cache, host: usize, len: usize) -> Result<Vec<Range<u32>>> {
    let (map, node) = (cluster.clients[0].map().await?, NodeKey::of(&cluster.clients[host].node()));
    let is_owned = |number: &u32| {
        let slot = KeyId::of(cache.namespace(), &number.to_le_bytes()).slot();
        map.shards.iter().any(|shard| shard.covers(slot) && shard.owner.key == node)
    };
    let keys = Vec::from_iter((0..100_000).filter(is_owned).take(len).map(|number| number..number + 1));
    ensure!(keys.len() == len, "host {host} owns no shard");
    Ok(keys)
}

fn keys(numbers: Range<u32>) -> Vec<Key> {
    blocks(numbers, 64).into_iter().map(|(key, _)| key).collect()
}

async fn found(cache: &Cache, numbers: Range<u32>) -> Result<u32> {
    Ok(cache.resolve(&keys(numbers)).await?.len())
}
