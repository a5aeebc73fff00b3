//! A key has one version, and none once it has been dropped.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Cache, Version};
use tensorkeel_cluster::ClusterOptions;
use tokio::time::sleep;

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, options};
use crate::holders::shards_leave;
use crate::sharing::{each_is_found_alone, keys, signed};

async fn served(cache: &Cache, numbers: Range<u32>) -> Result<Vec<Version>> {
    Ok(cache.resolve(&keys(numbers)).await?.iter().map(|block| block.version()).collect())
}

#[tokio::test]
async fn a_put_that_loses_does_not_make_a_sessions_blocks_its_keys_versions() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let first = cluster.caches[0].put(signed(0..4, 0)).await?;
    let session = cluster.caches[1].open("agent").await?;
    session.append(signed(0..4, 1)).await?;
    assert_eq!(cluster.caches[1].put(signed(0..4, 1)).await?, first);

    session.truncate(1).await?;

    assert_eq!(cluster.caches[1].put(signed(0..4, 2)).await?, first);
    eventually("the winner is served", async || Ok(served(&cluster.caches[1], 1..4).await? == first[1..]))
        .await
}

#[tokio::test]
async fn dropped_blocks_are_not_served_while_they_wait_for_the_drives() -> Result<()> {
    let shape = ClusterOptions { disk_bytes: 64 << 20, disk_bytes_per_s: Some(2_000_000), ..options(3) };
    let cluster = Fixture::without_spares(shape).await?;
    let cache = &cluster.caches[0];
    cache.put(blocks(0..8, 1 << 20)).await?;
    sleep(Duration::from_millis(200)).await;

    cluster.command(0, &["namespaces", "drop", NAMESPACE]).await?;

    assert_eq!(served(cache, 0..8).await?, []);
    let new = cache.put(signed(0..8, 1)).await?;
    assert_eq!(served(cache, 0..8).await?, new);
    Ok(())
}

#[tokio::test]
async fn a_put_on_a_host_that_missed_a_drop_inherits_nothing_that_was_dropped() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    cluster.caches[0].put(signed(0..8, 0)).await?;
    assert_eq!(served(&cluster.caches[1], 0..8).await?.len(), 8);
    cluster.isolate(1).await?;
    eventually("it is dropped", async || {
        Ok(cluster.command(0, &["namespaces", "drop", NAMESPACE]).await?["error"].is_null())
    })
    .await?;
    let view = cluster.caches[1].resolve(&keys(0..8)).await?;
    assert_eq!(view.len(), 8);

    let heal = async {
        sleep(Duration::from_millis(300)).await;
        cluster.heal().await
    };
    let (_, healed) = tokio::join!(cluster.caches[1].put_after(keys(7..8).pop(), signed(8..40, 1)), heal);
    healed?;
    eventually("it is stored", async || Ok(cluster.caches[1].put(signed(8..40, 1)).await.is_ok())).await?;
    each_is_found_alone(&cluster.caches[2], 8..40).await?;

    eventually("it has heard", async || Ok(served(&cluster.caches[1], 0..8).await?.is_empty())).await?;
    for cache in &cluster.caches {
        assert_eq!(served(cache, 0..40).await?, []);
    }
    Ok(())
}

#[tokio::test]
async fn a_put_leaves_alone_the_resident_keys_in_its_middle() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let first = cluster.caches[0].put(signed(2..4, 0)).await?;

    let second = cluster.caches[0].put(signed(0..6, 1)).await?;

    assert_eq!(second[2..4], first);
    for cache in &cluster.caches {
        assert_eq!(served(cache, 0..6).await?, second);
    }
    Ok(())
}

#[tokio::test]
async fn a_chain_gives_up_what_it_inherited_once_those_keys_have_been_stored_again() -> Result<()> {
    let cluster = Fixture::without_spares(options(5)).await?;
    // Two chunks, of which only the first has a link.
    let old = cluster.caches[0].put(signed(0..70, 0)).await?;
    cluster.caches[0].put_after(keys(69..70).pop(), signed(70..100, 0)).await?;
    assert_eq!(served(&cluster.caches[1], 0..70).await?, old);
    let branch = cluster.caches[1].put_after(keys(69..70).pop(), signed(200..201, 1)).await?;
    cluster.kill(0).await?;
    shards_leave(&cluster, 0).await?;
    cluster.pause(1)?;

    let new = cluster.caches[2].put(signed(0..70, 2)).await?;
    cluster.resume(1).await?;

    assert!(new.iter().all(|version| !old.contains(version)));
    for cache in &cluster.caches[1..] {
        eventually("it serves the later version", async || Ok(served(cache, 0..70).await? == new)).await?;
        assert_eq!(cache.put(signed(0..70, 3)).await?, new);
    }
    assert_eq!(served(&cluster.caches[1], 200..201).await?, branch);
    Ok(())
}
