//! Searches by keys that meet repeated keys, forks and full memory.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Error, Source};
use tensorkeel_cluster::ClusterOptions;

use crate::fixture::{Fixture, blocks, eventually, numbers, options};
use crate::sharing::keys;

const MIB: usize = 1 << 20;

#[tokio::test]
async fn a_query_that_repeats_a_key_is_found_from_another_host() -> Result<()> {
    let cluster = Fixture::without_spares(options(2)).await?;
    cluster.caches[0].put(blocks(0..2, 64)).await?;
    let (cache, query) = (&cluster.caches[1], [keys(0..2), keys(0..1)].concat());

    eventually("all are counted", async || Ok(cache.prefix_len(&query).await? == 3)).await?;
    eventually("all are found", async || Ok(numbers(&cache.resolve(&query).await?) == [0, 1, 0])).await
}

#[tokio::test]
async fn a_fork_does_not_hide_the_rest_of_its_parent() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let parent = cluster.caches[0].open("parent").await?;
    parent.append(blocks(0..4, 64)).await?;
    let fork = cluster.caches[1].fork("parent", "fork", None).await?;
    let cache = &cluster.caches[2];
    cache.fork("parent", "another-fork", None).await?;
    fork.append(blocks(4..6, 64)).await?;
    eventually("the fork is found", async || Ok(cache.prefix_len(&keys(0..12)).await? == 6)).await?;

    parent.append(blocks(4..12, 64)).await?;

    eventually("the parent is found", async || Ok(cache.resolve(&keys(0..12)).await?.len() == 12)).await
}

#[tokio::test]
async fn pinned_memory_is_no_miss_by_keys() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 32 << 20, ..options(2) }).await?;
    let (there, here) = (&cluster.caches[0], &cluster.caches[1]);
    there.put(blocks(0..8, MIB)).await?;
    there.open("agent").await?.append(blocks(10..18, MIB)).await?;
    here.put(blocks(20..46, MIB)).await?;
    let view = here.resolve(&keys(20..46)).await?;
    assert_eq!(view.len(), 26);

    let hurried = here.with_timeout(Duration::from_secs(2));
    for wanted in [keys(0..8), keys(10..18)] {
        let is_refused = async || Ok(matches!(hurried.resolve(&wanted).await, Err(Error::Full(_))));
        eventually("it is refused", is_refused).await?;
    }

    drop(view);
    eventually("all is found", async || Ok(here.resolve(&keys(0..8)).await.is_ok_and(|it| it.len() == 8)))
        .await
}

#[tokio::test]
async fn a_search_that_cannot_fit_beside_weights_gets_the_prefix_that_does() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 32 << 20, ..options(2) }).await?;
    let shard = ("shard".into(), vec![7; 16 * MIB].into());
    cluster.clients[0].publish("model", "1", Source::Buffers(vec![shard])).await?;
    let _weights = cluster.clients[1].weights("model", "1").await?;
    for first in (0..22).step_by(2) {
        cluster.caches[0].put(blocks(first..first + 2, MIB)).await?;
    }

    eventually("a prefix is found", async || {
        Ok(cluster.caches[1].resolve(&keys(0..22)).await.is_ok_and(|it| it.len() >= 12))
    })
    .await
}

#[tokio::test]
async fn a_turn_whose_session_leaves_no_room_for_the_rest_gets_its_session() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 32 << 20, ..options(2) }).await?;
    let session = cluster.caches[1].open("agent").await?;
    for first in (0..20).step_by(2) {
        session.append(blocks(first..first + 2, MIB)).await?;
        cluster.caches[0].put(blocks(first + 20..first + 22, MIB)).await?;
    }
    let (cache, prompt) = (&cluster.caches[1], keys(0..40));
    eventually("the rest is known", async || Ok(cache.prefix_len(&prompt[20..]).await? == 20)).await?;

    let found = cache.turn("agent").await?.resolve(&prompt[..]).await?;

    assert!(found.len() >= 20);
    assert_eq!(found.len() + found.missed(), 40);
    Ok(())
}
