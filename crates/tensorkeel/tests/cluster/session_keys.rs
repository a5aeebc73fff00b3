//! What sessions wrote, found by its keys.

use std::ops::Range;

use anyhow::Result;
use tensorkeel_client::{Cache, Key};

use crate::fixture::{BLOCK_BYTES, Fixture, NAMESPACE, blocks, eventually, numbers, options};
use crate::sharing::{keys, total};

fn joined(ranges: &[Range<u32>]) -> (Vec<Key>, Vec<u32>) {
    (ranges.iter().cloned().flat_map(keys).collect(), ranges.iter().cloned().flatten().collect())
}

/// Checks that these blocks are found, and that one more key is not.
async fn finds(cache: &Cache, ranges: &[Range<u32>]) -> Result<()> {
    let (mut keys, expected) = joined(ranges);
    keys.push(Key::new(b"never stored")?);
    assert_eq!(cache.prefix_len(&keys).await? as usize, expected.len(), "{ranges:?}");
    assert_eq!(numbers(&cache.resolve(&keys).await?), expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_is_found_as_soon_as_it_is_written_and_not_once_it_is_freed() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    for round in 0..20 {
        let (first, writer, reader) =
            (round as u32 * 1000, &cluster.caches[round % 4], &cluster.caches[(round + 1) % 4]);
        let session = writer.open("agent").await?;
        let versions = session.append(blocks(first..first + 70, 64)).await?;
        finds(reader, &[first..first + 3, first + 3..first + 5]).await?;
        assert_eq!(reader.resolve_exact(&keys(first..first + 70), &versions).await?.len(), 70);

        session.replace_from(30, blocks(first + 500..first + 510, 64)).await?;
        finds(reader, &[first..first + 30, first + 500..first + 510]).await?;
        assert_eq!(reader.resolve(&keys(first..first + 70)).await?.len(), 30, "what was cut is gone");

        cluster.caches[(round + 2) % 4].free("agent").await?;
        for cache in [writer, reader] {
            assert_eq!(cache.prefix_len(&keys(first..first + 30)).await?, 0);
            assert!(cache.resolve(&keys(first..first + 30)).await?.is_empty());
        }
    }
    cluster.nothing_is_left().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_that_never_heard_of_a_free_does_not_serve_it_by_key() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    let name = cluster.name_owned_by(1, "agent").await?;
    cluster.caches[0].open(&name).await?.append(blocks(0..5, 64)).await?;

    cluster.isolate(0).await?;
    cluster.caches[2].free(&name).await?;

    assert!(cluster.caches[0].resolve(&keys(0..5)).await?.is_empty());
    cluster.heal().await?;
    cluster.nothing_is_left().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_of_many_sessions_with_one_prompt_is_found_whether_forked_or_written_again() -> Result<()> {
    let cluster = Fixture::start(8).await?;
    let own = |session: u32| 1000 * (session + 1)..1000 * (session + 1) + 3;
    cluster.caches[0].open("prompt").await?.append(blocks(100..140, 64)).await?;
    for session in 0..16 {
        let cache = &cluster.caches[session as usize % 8];
        cache
            .open(&format!("again-{session}"))
            .await?
            .append([blocks(0..40, 64), blocks(own(session), 64)].concat())
            .await?;
        cache
            .fork("prompt", &format!("fork-{session}"), None)
            .await?
            .append(blocks(own(session + 16), 64))
            .await?;
    }
    // Only a session's first key is promised at once, and these share theirs.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    cluster.caches[0].free("prompt").await?;

    for session in 0..16 {
        let cache = &cluster.caches[(session as usize + 3) % 8];
        finds(cache, &[0..40, own(session)]).await?;
        finds(cache, &[100..140, own(session + 16)]).await?;
    }
    for session in 0..16 {
        cluster.caches[0].free(&format!("again-{session}")).await?;
        cluster.caches[0].free(&format!("fork-{session}")).await?;
    }
    cluster.nothing_is_left().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_prefix_goes_on_from_puts_to_a_session_and_back_with_one_copy_of_each_block() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    cluster.caches[0].put(blocks(0..4, BLOCK_BYTES)).await?;
    let session = cluster.caches[1].open("agent").await?;
    session.append(blocks(0..4, BLOCK_BYTES)).await?;
    session.append(blocks(4..8, BLOCK_BYTES)).await?;
    cluster.caches[2].put(blocks(8..10, BLOCK_BYTES)).await?;

    for _ in 0..2 {
        finds(&cluster.caches[3], &[0..4, 4..10]).await?;
    }

    assert_eq!(cluster.status(3).await?.fetched_bytes, 10 * BLOCK_BYTES as u64);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_is_found_behind_keys_that_were_put_after_it() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..30, 64)).await?;
    cluster.caches[1].put(blocks(0..20, 64)).await?;

    assert_eq!(numbers(&cluster.caches[2].resolve(&keys(0..30)).await?), Vec::from_iter(0..30));
    eventually("a host that has the head finds the rest", async || {
        Ok(cluster.caches[1].prefix_len(&keys(0..30)).await? == 30)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_session_has_few_hints_that_survive_a_move_and_the_death_of_their_owner() -> Result<()> {
    let cluster = Fixture::start(5).await?;
    let mut head = 0;
    while cluster.owner_of(NAMESPACE, &format!("head-{head}")).await? != 0 {
        head += 1;
    }
    let mut all = blocks(0..200, 64);
    all[0].0 = Key::new(format!("head-{head}").as_bytes())?;
    let keys: Vec<_> = all.iter().map(|(key, _)| key.clone()).collect();
    let session = cluster.caches[1].open("agent").await?;
    for turn in all.chunks(10) {
        session.append(turn.to_vec()).await?;
    }
    // Those of its first append, the first key of each later one, and a sample.
    let hints = async || total(&cluster, |status| status.indexed_keys).await;
    eventually("they are published", async || Ok(hints().await? >= 10 + 19)).await?;
    assert!(hints().await? < 10 + 19 + 25);

    cluster.caches[1].move_to("agent", &cluster.name(2)).await?;
    cluster.kill(0).await?;
    eventually("the new owner has the hint", async || Ok(cluster.caches[3].prefix_len(&keys).await? == 200))
        .await?;
    cluster.wait_ready().await?;
    cluster.kill(1).await?;

    eventually("the new home is found", async || Ok(cluster.caches[4].resolve(&keys).await?.len() == 200))
        .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shorter_fork_does_not_hide_a_session_that_a_lookup_of_its_first_key_leaves_out() -> Result<()> {
    let cluster = Fixture::without_spares(options(7)).await?;
    cluster.switch_migration(false).await?;
    cluster.caches[0].open("start").await?.append(blocks(0..12, 64)).await?;
    for host in 1..4 {
        let own = blocks(100 + host as u32..101 + host as u32, 64);
        cluster.caches[host]
            .open(&format!("other-{host}"))
            .await?
            .append([blocks(0..1, 64), own].concat())
            .await?;
    }
    cluster.caches[4].open("whole").await?.append(blocks(0..20, 64)).await?;
    cluster.caches[5].fork("start", "fork", None).await?.append(blocks(12..15, 64)).await?;

    let cache = &cluster.caches[6];
    eventually("it is counted", async || Ok(cache.prefix_len(&keys(0..20)).await? == 20)).await?;
    let resolved = async || anyhow::Ok(numbers(&cache.resolve(&keys(0..20)).await?));
    eventually("it is found", async || Ok(resolved().await? == Vec::from_iter(0..20))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_count_goes_as_far_as_a_resolve_although_its_first_key_has_just_been_looked_up_in_vain()
-> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    cluster.caches[1].put(blocks(0..20, 64)).await?;
    assert_eq!(cluster.caches[1].prefix_len(&keys(0..30)).await?, 20);
    cluster.caches[2].put(blocks(20..25, 64)).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..30, 64)).await?;
    eventually("the hint has arrived", async || Ok(cluster.caches[3].prefix_len(&keys(0..30)).await? == 30))
        .await?;

    finds(&cluster.caches[1], &[0..25, 25..30]).await
}
