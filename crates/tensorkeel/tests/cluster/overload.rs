//! More is asked of a host than it can do: fetches that are not worth their wait, and turns that exceed its memory.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_client::{Blocks, Error, FetchLimit, Key};
use tensorkeel_cluster::ClusterOptions;

use crate::fixture::{Fixture, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;
/// At [`slow_links`], 2.5 MiB can arrive within it.
const LIMIT: Option<FetchLimit> = Some(FetchLimit::fixed(Duration::from_secs(10)));
const NOTHING: Option<FetchLimit> = Some(FetchLimit::fixed(Duration::ZERO));

async fn slow_links() -> Result<Fixture> {
    // Four large blocks are one chunk, as on a real link.
    let node_args = vec!["--chunk-size=4MiB".into()];
    Fixture::without_spares(ClusterOptions { link_bytes_per_s: Some(256 << 10), node_args, ..options(3) })
        .await
}

fn keys() -> Vec<Key> {
    blocks(0..8, 1).into_iter().map(|(key, _)| key).collect()
}

/// Only the four small blocks have come, and the four large ones were not even begun.
async fn assert_shed(cluster: &Fixture, host: usize, view: &Blocks) -> Result<()> {
    assert_eq!((numbers(view), view.missed(), view.shed()), (vec![0, 1, 2, 3], 4, true));
    assert!(cluster.status(host).await?.used_bytes < MIB as u64);
    assert!(cluster.status(0).await?.sent_bytes < MIB as u64);
    Ok(())
}

#[tokio::test]
async fn a_session_gives_the_prefix_that_can_arrive_and_keeps_the_rest() -> Result<()> {
    let cluster = slow_links().await?;
    let session = cluster.caches[0].open("agent").await?;
    session.append(blocks(0..4, 1024)).await?;
    session.append(blocks(4..8, MIB)).await?;
    let cache = cluster.caches[1].with_fetch_limit(LIMIT);

    assert_shed(&cluster, 1, &cache.read("agent").await?).await?;
    assert_shed(&cluster, 1, &cache.resolve(&keys()).await?).await?;
    assert_shed(&cluster, 1, &cache.turn("agent").await?.resolve(&keys()[..]).await?).await?;
    let last = cache.open("agent").await?.stream(u32::MAX).next().await?.expect("a stream has a batch");
    assert_shed(&cluster, 1, &last).await?;

    let whole = cluster.caches[0].with_fetch_limit(NOTHING).read("agent").await?;
    assert_eq!((numbers(&whole), whole.shed()), (Vec::from_iter(0..8), false));
    Ok(())
}

#[tokio::test]
async fn blocks_that_were_put_are_shed_too_and_keep_their_versions() -> Result<()> {
    let cluster = slow_links().await?;
    let mut versions = cluster.caches[0].put(blocks(0..4, 1024)).await?;
    versions.extend(cluster.caches[0].put_after(Some(keys()[3].clone()), blocks(4..8, MIB)).await?);
    let cache = cluster.caches[1].with_fetch_limit(LIMIT);

    assert_shed(&cluster, 1, &cache.resolve(&keys()).await?).await?;

    assert_eq!(cache.put(blocks(4..8, 1024)).await?, versions[4..]);
    assert_eq!(cluster.caches[0].resolve_exact(&keys(), &versions).await?.len(), 8);
    Ok(())
}

#[tokio::test]
async fn a_fetch_that_is_slower_than_foreseen_ends_at_its_limit_and_its_turn_goes_on() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let name = cluster.name_owned_by(2, "agent").await?;
    cluster.caches[0].open(&name).await?.append(blocks(0..4, MIB)).await?;
    let cache = cluster.caches[1].with_fetch_limit(Some(FetchLimit::fixed(Duration::from_millis(20))));
    cluster.pause(0)?;

    let session = cache.open(&name).await?;
    let view = session.resolve().await?;
    assert_eq!((view.len(), view.missed(), view.shed()), (0, 4, true));

    session.replace_from(0, blocks(10..14, MIB)).await?;
    cluster.resume(0).await?;
    assert_eq!(numbers(&session.resolve().await?), [10, 11, 12, 13]);
    eventually("the former home lets go", async || Ok(cluster.status(0).await?.used_bytes == 0)).await
}

#[tokio::test]
async fn moves_forks_and_prefetches_are_never_shed() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..4, MIB)).await?;
    let cache = |host: usize| cluster.caches[host].with_fetch_limit(NOTHING);
    assert!(cache(1).read("agent").await?.shed());

    cache(1).move_to("agent", "host-1").await?;
    cache(2).prefetch("agent", "host-2").await?;
    cache(3).fork("agent", "child", None).await?;

    for (host, name) in [(1, "agent"), (2, "agent"), (3, "child")] {
        assert_eq!(numbers(&cache(host).read(name).await?), [0, 1, 2, 3]);
    }
    Ok(())
}

#[tokio::test]
async fn turns_that_need_more_than_the_memory_together_all_finish() -> Result<()> {
    let shape = ClusterOptions { memory_bytes: 32 << 20, link_bytes_per_s: Some(32 << 20), ..options(5) };
    let cluster = Fixture::without_spares(shape).await?;
    let sessions = || (0..12).map(|number| (format!("agent-{number}"), 10 * number));
    for (host, (name, first)) in (1..5).cycle().zip(sessions()) {
        let session = cluster.caches[host].open(&name).await?;
        for number in first..first + 6 {
            session.append(blocks(number..number + 1, MIB)).await?;
        }
    }
    cluster.switch_migration(true).await?;

    let turn = async |(name, first): (String, u32)| loop {
        let session = cluster.caches[0].open(&name).await?;
        let view = session.resolve().await?;
        assert_eq!(numbers(&view), Vec::from_iter(first..first + 6));
        match session.append(blocks(first + 6..first + 7, MIB)).await {
            Err(Error::Moved(_)) => {}
            outcome => break outcome,
        }
    };
    try_join_all(sessions().map(turn)).await?;

    for (name, first) in sessions() {
        assert_eq!(numbers(&cluster.caches[1].read(&name).await?), Vec::from_iter(first..first + 7));
    }
    Ok(())
}

#[tokio::test]
async fn resolves_by_keys_wait_for_each_other_with_nothing_pinned_and_miss_nothing() -> Result<()> {
    // The second has to wait for 9 s, which is longer than a session's turn would.
    let shape = ClusterOptions { memory_bytes: 32 << 20, link_bytes_per_s: Some(2 << 20), ..options(3) };
    let cluster = Fixture::without_spares(shape).await?;
    let cache = cluster.caches[0].with_timeout(Duration::from_secs(120));
    let mut conversations = Vec::new();
    for (host, first) in [(1, 0), (2, 30)] {
        let blocks = blocks(first..first + 26, MIB);
        let keys = Vec::from_iter(blocks.iter().map(|(key, _)| key.clone()));
        cluster.caches[host].put(blocks).await?;
        // This leaves no room for all of the other conversation.
        cache.resolve(&keys[..8]).await?;
        conversations.push(keys);
    }

    let found = async |keys: &Vec<Key>| cache.resolve(keys).await.map(|view| view.len());

    assert_eq!(try_join_all(conversations.iter().map(found)).await?, [26; 2]);
    Ok(())
}
