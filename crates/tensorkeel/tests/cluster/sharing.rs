//! Blocks that are put without a session, and found by their keys.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use tensorkeel_client::{Bytes, Cache, Error, Key, NodeStatus, Version};
use tensorkeel_cluster::{ClusterOptions, Disk};
use tensorkeel_core::{KeyId, Slot};
use tokio::time::sleep;

use crate::fixture::{BLOCK_BYTES, Fixture, blocks, eventually, numbers, options};

pub(crate) fn keys(numbers: Range<u32>) -> Vec<Key> {
    blocks(numbers, 1).into_iter().map(|(key, _)| key).collect()
}

/// The same keys with bytes that tell who wrote them.
pub(crate) fn signed(numbers: Range<u32>, writer: usize) -> Vec<(Key, Bytes)> {
    keys(numbers).into_iter().map(|key| (key, vec![writer as u8; 5000].into())).collect()
}

pub(crate) async fn total(cluster: &Fixture, figure: impl Fn(&NodeStatus) -> u64) -> Result<u64> {
    let statuses = try_join_all((0..cluster.hosts()).map(|host| cluster.status(host))).await?;
    Ok(statuses.iter().map(figure).sum())
}

/// Hosts that each have room for 32 blocks of [`SMALL`] bytes.
async fn cramped(hosts: usize) -> Result<Fixture> {
    let memory_bytes = 32 * SMALL as u64;
    Fixture::without_spares(ClusterOptions { memory_bytes, ..options(hosts) }).await
}

const SMALL: usize = 32 << 10;

/// Puts blocks of [`SMALL`] bytes after the one with the number before theirs.
async fn put_in_chain(cache: &Cache, numbers: Range<u32>) -> Result<Vec<Version>, Error> {
    let after = numbers.start.checked_sub(1).map(|last| keys(last..last + 1).remove(0));
    cache.put_after(after, blocks(numbers, SMALL)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_was_put_is_found_from_any_host_alone_or_in_a_prefix() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    let versions = cluster.caches[0].put(blocks(0..10, BLOCK_BYTES)).await?;
    cluster.caches[1].put(blocks(10..20, 64)).await?;
    cluster.caches[1].put(blocks(21..25, 64)).await?;

    assert_eq!(cluster.caches[2].prefix_len(&keys(0..25)).await?, 20);
    assert_eq!(cluster.status(2).await?.used_bytes, 0, "a length moves no payload");
    assert_eq!(numbers(&cluster.caches[0].resolve(&keys(7..8)).await?), [7], "its own host finds it at once");
    let is_found_alone = async || Ok(numbers(&cluster.caches[2].resolve(&keys(7..8)).await?) == [7]);
    eventually("a key from the middle of a put is found alone", is_found_alone).await?;
    let view = cluster.caches[3].resolve(&keys(0..25)).await?;
    assert_eq!((numbers(&view), view.missed()), ((0..20).collect(), 5));
    assert!(view.iter().take(10).map(|block| block.version()).eq(versions.iter().copied()));
    assert!(cluster.clients[3].cache("model@2")?.resolve(&keys(0..25)).await?.is_empty());
    assert!(
        cluster.caches[3].resolve(&[]).await?.is_empty()
            && cluster.caches[3].put(Vec::new()).await?.is_empty()
    );

    let mut wanted = versions;
    wanted[6] = wanted[0];
    for cache in &cluster.caches {
        assert_eq!(cache.resolve_exact(&keys(0..10), &wanted).await?.len(), 6);
    }
    Ok(())
}

/// The host that owns each of `slots`.
async fn owners(cluster: &Fixture, slots: impl Iterator<Item = Slot>) -> Result<Vec<usize>> {
    let map = cluster.clients[0].map().await?;
    let host = |slot| {
        (0..cluster.hosts()).find(|&host| map.owner_of(slot).unwrap().name.as_str() == cluster.name(host))
    };
    Ok(slots.map(|slot| host(slot).unwrap()).collect())
}

async fn owners_of_keys(cluster: &Fixture, numbers: Range<u32>) -> Result<Vec<usize>> {
    let slot = |key: Key| KeyId::of(cluster.caches[0].namespace(), key.as_bytes()).slot();
    owners(cluster, keys(numbers).into_iter().map(slot)).await
}

/// Waits until each of these keys is found alone. Nothing is fetched, so each needs its own hint.
pub(crate) async fn each_is_found_alone(cache: &Cache, numbers: Range<u32>) -> Result<()> {
    for (key, number) in keys(numbers.clone()).into_iter().zip(numbers) {
        let is_found = async || Ok(cache.prefix_len(std::slice::from_ref(&key)).await? == 1);
        eventually(&format!("key {number} is found alone"), is_found).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_owner_of_a_key_keeps_its_hint_and_its_successor_is_told_again() -> Result<()> {
    let cluster = Fixture::without_spares(options(5)).await?;
    cluster.caches[0].put(blocks(0..300, 64)).await?;
    for host in 0..5 {
        eventually(&format!("host {host} has the hints of its keys"), async || {
            let owned = owners_of_keys(&cluster, 0..300).await?.into_iter().filter(|owner| *owner == host);
            Ok(cluster.status(host).await?.indexed_keys == owned.count() as u64)
        })
        .await?;
    }

    let lost = owners_of_keys(&cluster, 0..300).await?.into_iter().find(|owner| *owner > 1).unwrap();
    cluster.kill(lost).await?;
    each_is_found_alone(&cluster.caches[1], 0..300).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hints_that_die_with_their_forwarder_are_sent_again() -> Result<()> {
    // The lease outlasts the writer's delay, so the hints go to the paused forwarder.
    let lease = Some(Duration::from_secs(10));
    let cluster = Fixture::without_spares(ClusterOptions { lease, ..options(7) }).await?;
    let forwarder = owners(&cluster, [Slot(0)].into_iter()).await?[0];
    let (writer, reader) = ((forwarder + 1) % 7, (forwarder + 2) % 7);
    let first = owners_of_keys(&cluster, 0..100).await?.iter().position(|owner| *owner != forwarder).unwrap();
    let numbers = first as u32..first as u32 + 300;

    cluster.pause(forwarder)?;
    cluster.caches[writer].put(blocks(numbers.clone(), 64)).await?;
    eventually("the other forwarders have passed theirs on", async || {
        let others = (0..7).filter(|host| *host != forwarder).map(|host| cluster.status(host));
        Ok(try_join_all(others).await?.iter().map(|status| status.indexed_keys).sum::<u64>() > 100)
    })
    .await?;
    cluster.kill(forwarder).await?;

    each_is_found_alone(&cluster.caches[reader], numbers).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_writers_agree_on_one_version_of_each_key() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    for range in (0..20).map(|round| round * 10..round * 10 + 10) {
        let puts = (0..8).map(|writer| cluster.caches[writer % 4].put(signed(range.clone(), writer)));
        let answers = try_join_all(puts).await?;

        assert!(answers.iter().all(|versions| *versions == answers[0]));
        for cache in &cluster.caches {
            let view = cache.resolve(&keys(range.clone())).await?;
            assert!(view.iter().map(|block| block.version()).eq(answers[0].iter().copied()));
            assert!(view.iter().all(|block| block.data() == [block.data()[0]; 5000]));
            view.verify()?;
        }
    }
    let twice = cluster.caches[0].put([signed(900..901, 1), signed(900..901, 2)].concat()).await?;
    assert_eq!(twice[0], twice[1]);
    assert_eq!(total(&cluster, |status| status.blocks).await?, 4 * 200 + 1, "no loser is kept");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rivals_on_one_host_cost_the_directory_no_more_than_one_put() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let cache = &cluster.caches[0];
    cache.put(signed(0..10, 0)).await?;
    let before = total(&cluster, |status| status.directory_requests).await?;

    for first in (10..60).step_by(10) {
        let after = || keys(first - 1..first).pop();
        let answers =
            try_join_all((0..16).map(|writer| cache.put_after(after(), signed(first..first + 10, writer))))
                .await?;
        assert!(answers.iter().all(|versions| *versions == answers[0]));
    }

    // Each winner needs an append.
    let requests = total(&cluster, |status| status.directory_requests).await? - before;
    assert!(requests <= 2 * 5, "{requests} requests");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_popular_prefix_is_fetched_once_a_host_and_outlives_its_writer() -> Result<()> {
    let (cluster, prefix) = (Fixture::start(5).await?, keys(0..8));
    cluster.caches[0].put(blocks(0..8, BLOCK_BYTES)).await?;

    try_join_all((0..16).map(|_| cluster.caches[1].resolve(&prefix))).await?;
    let status = cluster.status(1).await?;
    assert_eq!([status.fetched_bytes, status.used_bytes], [8 * BLOCK_BYTES as u64; 2]);

    // With everybody else stopped, only what needs nobody else can be answered.
    [0, 2, 3, 4].into_iter().try_for_each(|host| cluster.pause(host))?;
    assert_eq!(cluster.caches[1].resolve(&prefix).await?.len(), 8);
    assert_eq!(cluster.caches[1].put(signed(0..8, 1)).await?.len(), 8);
    try_join_all([0, 2, 3, 4].map(|host| cluster.resume(host))).await?;

    cluster.kill(0).await?;
    eventually("the new holder serves", async || Ok(cluster.caches[2].prefix_len(&prefix).await? == 8))
        .await?;
    assert_eq!(numbers(&cluster.caches[2].resolve(&prefix).await?), Vec::from_iter(0..8));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_of_a_dead_holder_miss_can_be_stored_again_and_do_not_leak() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    let old = cluster.caches[0].put(signed(0..40, 0)).await?;
    cluster.kill(0).await?;

    assert_eq!(cluster.caches[1].prefix_len(&keys(0..40)).await?, 0);
    assert_eq!(cluster.caches[1].resolve(&keys(0..40)).await?.missed(), 40);
    let new = cluster.caches[1].put(blocks(0..10, 64)).await?;
    assert!(new.iter().all(|version| !old.contains(version)));
    assert_eq!(numbers(&cluster.caches[2].resolve(&keys(0..40)).await?), Vec::from_iter(0..10));

    cluster.restart(0, Disk::Same).await?;
    eventually("only what is held is listed", async || {
        Ok(total(&cluster, |status| status.directory_entries).await? == 1)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_keys_of_a_silent_holder_are_stored_again_and_both_versions_are_served_whole() -> Result<()> {
    for is_cut_off in [false, true] {
        let cluster = Fixture::start(4).await?;
        let old = cluster.caches[0].put(signed(0..40, 0)).await?;
        if is_cut_off {
            cluster.isolate(0).await?
        } else {
            cluster.pause(0)?
        }

        let new = cluster.caches[1].put(signed(0..20, 1)).await?;
        assert!(new.iter().all(|version| !old.contains(version)));
        if is_cut_off {
            assert_eq!(cluster.caches[0].resolve_exact(&keys(0..40), &old).await?.len(), 40);
            cluster.heal().await?;
        } else {
            cluster.resume(0).await?;
        }

        for cache in &cluster.caches {
            crate::versions::is_served_when_named(cache, 0..20, &new).await?;
            crate::versions::is_served_when_named(cache, 0..40, &old).await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_chain_is_evicted_from_its_tail_and_its_keys_are_free_again() -> Result<()> {
    let cluster = cramped(1).await?;
    let cache = &cluster.caches[0];
    let mut old = Vec::new();
    for first in (0..20).step_by(4) {
        old.extend(put_in_chain(cache, first..first + 4).await?);
    }
    cache.put(blocks(100..120, SMALL)).await?;

    assert_eq!(cache.prefix_len(&keys(0..20)).await?, 12);
    assert_eq!(cluster.status(0).await?.evicted_bytes, 8 * SMALL as u64, "no more than is needed");
    for first in [19, 16, 12] {
        assert_ne!(cache.put(signed(first..first + 1, 1)).await?[0], old[first as usize]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_same_bytes_are_stored_again_once_they_have_been_evicted() -> Result<()> {
    for writer in [0, 1] {
        let cluster = cramped(2).await?;
        let filler = cluster.caches[1].put(blocks(200..232, SMALL)).await.map(|_| keys(200..232))?;
        let full = cluster.caches[1].resolve(&filler).await?;
        for first in (0..20).step_by(4) {
            put_in_chain(&cluster.caches[0], first..first + 4).await?;
        }
        cluster.caches[0].put(blocks(100..116, SMALL)).await?;
        assert_eq!(cluster.caches[0].prefix_len(&keys(0..20)).await?, 16);
        drop(full);

        put_in_chain(&cluster.caches[writer], 16..20).await?;

        assert_eq!(numbers(&cluster.caches[writer].resolve(&keys(16..20)).await?), [16, 17, 18, 19]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replacing_an_evicted_branch_leaves_the_rest_of_its_chain() -> Result<()> {
    let cluster = cramped(1).await?;
    let (cache, fork) = (&cluster.caches[0], keys(15..16).pop());
    put_in_chain(cache, 0..16).await?;
    let old = cache.put_after(fork.clone(), blocks(50..52, SMALL)).await?;
    cache.resolve(&keys(0..20)).await?;
    put_in_chain(cache, 16..20).await?;
    cache.put(blocks(100..112, SMALL)).await?;
    assert_eq!([cache.prefix_len(&keys(50..52)).await?, cache.prefix_len(&keys(0..20)).await?], [0, 20]);
    let _pinned = cache.resolve(&keys(0..20)).await?;

    assert_ne!(cache.put_after(fork, signed(50..52, 1)).await?, old);

    assert_eq!(cache.resolve(&keys(0..20)).await?.len(), 20);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_host_evicts_while_it_is_cut_off_is_unlisted_afterwards() -> Result<()> {
    let cluster = cramped(4).await?;
    let name = cluster.name_owned_by(1, "filler").await?;
    let session = cluster.caches[0].open(&name).await?;
    cluster.caches[0].put(blocks(0..16, SMALL)).await?;
    cluster.isolate(0).await?;

    // The append cannot commit, but it takes its room first.
    let hasty = session.with_timeout(Duration::from_secs(2));
    assert!(hasty.append(blocks(100..132, SMALL)).await.is_err());
    assert_eq!(cluster.status(0).await?.evicted_bytes, 16 * SMALL as u64);
    cluster.heal().await?;
    cluster.caches[1].free(&name).await?;

    cluster.nothing_is_left().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_scan_displaces_neither_a_prefix_in_use_nor_a_session_nor_a_view() -> Result<()> {
    let cluster = cramped(1).await?;
    let cache = &cluster.caches[0];
    let session = cache.open("agent").await?;
    session.append(blocks(50..54, SMALL)).await?;
    cache.put(blocks(0..12, SMALL)).await?;
    for _ in 0..3 {
        cache.resolve(&keys(0..12)).await?;
    }
    cache.put(blocks(60..64, SMALL)).await?;
    let view = cache.resolve(&keys(60..64)).await?;

    for first in (100..400).step_by(4) {
        cache.put(blocks(first..first + 4, SMALL)).await?;
    }

    assert_eq!(cache.prefix_len(&keys(0..12)).await?, 12);
    assert_eq!(numbers(&session.resolve().await?), [50, 51, 52, 53]);
    assert_eq!(numbers(&view), [60, 61, 62, 63]);
    assert_eq!(cache.prefix_len(&keys(100..104)).await?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_duplicate_goes_before_older_only_copies() -> Result<()> {
    let cluster = cramped(2).await?;
    cluster.caches[0].put(blocks(0..18, SMALL)).await?;
    cluster.caches[1].put(blocks(100..108, SMALL)).await?;

    assert_eq!(cluster.caches[0].resolve(&keys(100..108)).await?.len(), 8);
    cluster.caches[0].put(blocks(200..214, SMALL)).await?;

    for range in [0..18, 100..108, 200..214] {
        assert_eq!(cluster.caches[1].prefix_len(&keys(range.clone())).await? as usize, range.len());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_conversation_has_left_behind_goes_before_older_only_copies() -> Result<()> {
    let cluster = cramped(2).await?;
    cluster.caches[0].put(blocks(0..18, SMALL)).await?;
    cluster.caches[0].put(blocks(100..108, SMALL)).await?;

    assert_eq!(cluster.caches[1].resolve(&keys(100..108)).await?.len(), 8);
    put_in_chain(&cluster.caches[1], 108..109).await?;
    eventually("its chain has moved", async || Ok(cluster.status(0).await?.home_chains == 1)).await?;
    settlement_is_heard(&cluster, 1).await?;
    cluster.caches[0].put(blocks(200..214, SMALL)).await?;

    for range in [0..18, 100..109, 200..214] {
        assert_eq!(cluster.caches[1].prefix_len(&keys(range.clone())).await? as usize, range.len());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_branch_on_another_host_has_inherited_goes_before_older_only_copies() -> Result<()> {
    let cluster = cramped(2).await?;
    cluster.caches[0].put(blocks(0..14, SMALL)).await?;
    cluster.caches[0].put(blocks(100..108, SMALL)).await?;
    put_in_chain(&cluster.caches[0], 108..112).await?;

    assert_eq!(cluster.caches[1].resolve(&keys(100..108)).await?.len(), 8);
    cluster.caches[1].put_after(keys(107..108).pop(), blocks(300..301, SMALL)).await?;
    settlement_is_heard(&cluster, 1).await?;
    cluster.caches[0].put(blocks(200..214, SMALL)).await?;

    for range in [0..14, 100..112, 200..214] {
        assert_eq!(cluster.caches[0].prefix_len(&keys(range.clone())).await? as usize, range.len());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_full_host_would_evict_goes_to_hosts_with_room() -> Result<()> {
    let cluster = cramped(4).await?;
    cluster.switch_migration(true).await?;
    for first in (0..64).step_by(2) {
        cluster.caches[0].put(blocks(first..first + 2, SMALL)).await?;
    }

    assert_eq!(cluster.caches[0].prefix_len(&keys(0..64)).await?, 64);
    assert_eq!(numbers(&cluster.caches[0].resolve(&keys(0..2)).await?), [0, 1]);
    Ok(())
}

/// A new home reports that it has everything along with its append, and the owner then tells the former home. Links
/// keep their order, so both have happened once it has had an answer from each owner twice.
async fn settlement_is_heard(cluster: &Fixture, host: usize) -> Result<()> {
    for owner in (0..2).flat_map(|_| 0..cluster.hosts()) {
        let name = cluster.name_owned_by(owner, "absent").await?;
        assert!(cluster.caches[host].home(&name).await.is_err());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_eviction_and_faults_only_winners_are_served_and_no_record_leaks() -> Result<()> {
    let cluster = cramped(5).await?;
    let (winners, served, stop) =
        (Mutex::new(HashSet::new()), Mutex::new(HashSet::new()), AtomicBool::new(false));
    let requests = AtomicU32::new(0);
    let engine = async |host: usize| {
        let cache = cluster.caches[host].with_timeout(Duration::from_secs(2));
        while !stop.load(Relaxed) {
            let (first, stamp) = (rand::random_range(0..60) * 6, requests.fetch_add(1, Relaxed));
            let Ok(view) = cache.resolve(&keys(first..first + 6)).await else {
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            view.verify().unwrap();
            assert!(view.iter().zip(first..).all(|(block, number)| block.key() == number.to_le_bytes()));
            served.lock().unwrap().extend(view.iter().map(|block| block.version()));
            let bytes = Bytes::from(stamp.to_le_bytes().repeat(SMALL / 4));
            let rest = keys(first + view.len()..first + 6);
            let own = rest
                .iter()
                .map(|key| Version::of(cache.namespace(), key.as_bytes(), &bytes))
                .collect::<Vec<_>>();
            match cache.put(rest.into_iter().map(|key| (key, bytes.clone())).collect()).await {
                Ok(versions) => {
                    winners.lock().unwrap().extend(own.into_iter().filter(|own| versions.contains(own)))
                }
                Err(Error::Unconfirmed(_)) => winners.lock().unwrap().extend(own),
                Err(error) => assert!(error.is_retryable(), "{error}"),
            }
        }
    };
    let goes_on = async || {
        let goal = requests.load(Relaxed) + 300;
        eventually("requests go on", async || Ok(requests.load(Relaxed) >= goal)).await
    };
    let faults = async {
        goes_on().await?;
        cluster.pause(0)?;
        goes_on().await?;
        cluster.resume(0).await?;
        cluster.wait_ready().await?;
        cluster.kill(1).await?;
        goes_on().await?;
        cluster.restart(1, Disk::Same).await?;
        cluster.wait_ready().await?;
        cluster.isolate(2).await?;
        goes_on().await?;
        cluster.heal().await?;
        goes_on().await
    };
    let faults = faults.inspect(|_| stop.store(true, Relaxed));
    tokio::join!(faults, join_all((0..10).map(|engine_number| engine(engine_number % 5)))).0?;

    let (served, winners) = (served.into_inner()?, winners.into_inner()?);
    assert!(
        !served.is_empty() && served.is_subset(&winners),
        "a version was served that had lost or was refused"
    );
    // Sessions take all memory, and are freed.
    cluster.wait_ready().await?;
    let mut fillers = Vec::new();
    for (host, cache) in cluster.caches.iter().enumerate() {
        let filler = cache.open(&format!("filler-{host}")).await?;
        eventually("it has room", async || Ok(filler.append(blocks(1000..1032, SMALL)).await.is_ok()))
            .await?;
        fillers.push(filler);
    }
    try_join_all(fillers.iter().map(|filler| cluster.caches[0].free(filler.name().as_str()))).await?;
    cluster.nothing_is_left().await
}
