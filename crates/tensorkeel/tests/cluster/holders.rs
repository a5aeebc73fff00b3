//! Nothing is freed or let go of on the word of too few of its holders.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Cache, Error, FetchLimit, Retention};
use tensorkeel_cluster::ClusterOptions;
use tensorkeel_core::{Name, NodeId, NodeKey, SessionId, ShardConfig};
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, blocks, eventually, numbers, options};
use crate::sharing::{each_is_found_alone, keys, signed, total};
use crate::versions::is_served_when_named;

const MIB: usize = 1 << 20;
/// Time for a wrong decision to be taken. A test that waits in vain passes.
const GRACE: Duration = Duration::from_millis(1500);

/// Makes `host` evict all that it has of the namespace, and leaves the other hosts alone.
async fn evict_everything(cluster: &Fixture, host: usize) -> Result<()> {
    let other = cluster.clients[host].cache("other")?;
    let count = cluster.status(host).await?.capacity_bytes as u32 / MIB as u32;
    let filler = other.open("filler").await?;
    eventually("it is full", async || Ok(filler.append_at(0, blocks(0..count, MIB)).await.is_ok())).await?;
    Ok(other.free("filler").await?)
}

async fn small(hosts: usize) -> Result<Fixture> {
    Fixture::without_spares(ClusterOptions { memory_bytes: 8 << 20, ..options(hosts) }).await
}

#[tokio::test]
async fn a_chain_stays_while_a_reader_has_it_whether_or_not_that_answers() -> Result<()> {
    for is_silent in [false, true] {
        let cluster = small(4).await?;
        let first = cluster.caches[0].put(blocks(0..4, 4096)).await?;
        cluster.caches[0].put(blocks(10..14, 4096)).await?;
        assert_eq!(cluster.caches[1].resolve(&keys(0..4)).await?.len(), 4);
        if is_silent {
            cluster.pause(1)?;
        }

        evict_everything(&cluster, 0).await?;
        eventually("the unread one is freed", async || Ok(cluster.status(0).await?.home_chains < 2)).await?;
        sleep(GRACE).await;
        cluster.resume(1).await?;

        assert_eq!(cluster.status(0).await?.home_chains, 1);
        eventually("it is found", async || Ok(cluster.caches[2].prefix_len(&keys(0..4)).await? == 4)).await?;
        assert_eq!(cluster.caches[2].put(signed(0..4, 2)).await?, first);
        evict_everything(&cluster, 1).await?;
        evict_everything(&cluster, 2).await?;
        eventually("it is freed in the end", async || Ok(cluster.status(0).await?.home_chains == 0)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_put_takes_nothing_from_a_holder_that_is_silent() -> Result<()> {
    let cluster = small(4).await?;
    let first = cluster.caches[0].put(blocks(0..4, 4096)).await?;
    cluster.caches[0].put_after(keys(3..4).pop(), blocks(4..20, 4096)).await?;
    cluster.pause(0)?;
    shards_leave(&cluster, 0).await?;
    assert!(cluster.caches[1].resolve(&keys(0..4)).await?.is_empty());

    let second = cluster.caches[1].put(signed(0..4, 1)).await?;
    cluster.resume(0).await?;

    assert_ne!(second, first);
    is_served_when_named(&cluster.caches[2], 0..4, &first).await?;
    is_served_when_named(&cluster.caches[2], 0..4, &second).await?;
    eventually("all is found", async || Ok(cluster.caches[2].resolve(&keys(0..20)).await?.len() == 20)).await
}

#[tokio::test]
async fn the_version_that_is_put_after_a_holder_s_death_wins_from_then_on() -> Result<()> {
    let cluster = small(4).await?;
    let first = cluster.caches[0].put(blocks(0..4, 4096)).await?;
    cluster.kill(0).await?;
    shards_leave(&cluster, 0).await?;

    let second = cluster.caches[1].put(signed(0..4, 1)).await?;

    assert_ne!(second, first);
    assert_eq!(cluster.caches[2].put(signed(0..4, 2)).await?, second);
    Ok(())
}

fn key_of(cluster: &Fixture, host: usize) -> NodeKey {
    NodeKey::of(&cluster.clients[host].node())
}

/// Waits until every shard has a whole group without `host`.
pub(crate) async fn shards_leave(cluster: &Fixture, host: usize) -> Result<()> {
    let is_without = |shard: &ShardConfig| {
        shard.backups.len() == 2 && shard.members().all(|node| node.key != key_of(cluster, host))
    };
    let other = &cluster.clients[(host + 1) % cluster.hosts()];
    eventually("its shards have left", async || Ok(other.map().await?.shards.iter().all(is_without))).await
}

async fn drain_and_kill(cluster: &Fixture) -> Result<()> {
    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);
    Ok(cluster.kill(0).await?)
}

#[tokio::test]
async fn a_drain_that_stalls_hands_no_chain_over_without_its_blocks() -> Result<()> {
    let shape = ClusterOptions { memory_bytes: 16 << 20, link_bytes_per_s: Some(10_000_000), ..options(4) };
    let cluster = Fixture::without_spares(shape).await?;
    cluster.caches[0].put(blocks(0..12, MIB)).await?;
    let stall = async {
        let has_begun =
            async || anyhow::Ok(total(&cluster, |status| status.used_bytes).await? > 13 * MIB as u64);
        let has_ended = async || anyhow::Ok(cluster.status(0).await?.home_chains == 0);
        eventually("it is on its way", async || Ok(has_begun().await? || has_ended().await?)).await?;
        cluster.pause(0)?;
        sleep(Duration::from_secs(1)).await;
        anyhow::Ok(cluster.resume(0).await?)
    };
    tokio::try_join!(cluster.command(1, &["drain", "host-0"]), stall)?;

    drain_and_kill(&cluster).await?;

    assert_eq!(numbers(&cluster.caches[1].resolve(&keys(0..12)).await?), Vec::from_iter(0..12));
    Ok(())
}

#[tokio::test]
async fn a_drain_does_not_wait_for_a_chunk_that_has_rotted() -> Result<()> {
    let (cluster, rotten) = (small(3).await?, blocks(8..9, MIB));
    cluster.caches[0].put(blocks(0..8, 4096)).await?;
    cluster.caches[0].put_after(keys(7..8).pop(), rotten.clone()).await?;
    cluster.damage_memory(0, &rotten[0].1)?;

    drain_and_kill(&cluster).await?;

    assert_eq!(numbers(&cluster.caches[1].resolve(&keys(0..9)).await?), Vec::from_iter(0..8));
    Ok(())
}

#[tokio::test]
async fn a_drain_hands_over_a_spare_that_is_the_last_copy() -> Result<()> {
    let cluster = small(6).await?;
    cluster.caches[2].put(blocks(0..4, 4096)).await?;
    cluster.caches[3].open("orphan").await?.append(blocks(10..14, 4096)).await?;
    assert_eq!(cluster.caches[0].resolve(&keys(0..4)).await?.len(), 4);
    assert_eq!(cluster.caches[0].read("orphan").await?.len(), 4);
    evict_everything(&cluster, 2).await?;
    cluster.kill(3).await?;
    shards_leave(&cluster, 3).await?;

    drain_and_kill(&cluster).await?;

    assert_eq!(numbers(&cluster.caches[1].resolve(&keys(0..4)).await?), [0, 1, 2, 3]);
    assert_eq!(numbers(&cluster.caches[1].read("orphan").await?), [10, 11, 12, 13]);
    Ok(())
}

#[tokio::test]
async fn a_chains_new_home_releases_the_former_only_once_it_has_its_blocks() -> Result<()> {
    let cluster = small(4).await?;
    cluster.caches[0].put(blocks(0..192, 4096)).await?;
    each_is_found_alone(&cluster.caches[1], 191..192).await?;
    assert_eq!(cluster.caches[1].resolve(&keys(191..192)).await?.len(), 1);
    cluster.pause(0)?;
    cluster.caches[1].put_after(keys(191..192).pop(), blocks(192..193, 4096)).await?;
    sleep(GRACE).await;
    cluster.resume(0).await?;

    drain_and_kill(&cluster).await?;

    assert_eq!(numbers(&cluster.caches[2].resolve(&keys(0..193)).await?), Vec::from_iter(0..193));
    Ok(())
}

#[tokio::test]
async fn a_drain_hands_over_what_follows_a_chunk_that_is_only_on_disk() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions {
        memory_bytes: 32 << 20,
        disk_bytes: 64 << 20,
        write_budget_bytes_per_s: Some(10_000),
        link_bytes_per_s: Some(20_000_000),
        ..options(5)
    })
    .await?;
    let session = cluster.caches[0].open("agent").await?;
    session.append(blocks(0..1, 3 * MIB)).await?;
    eventually("it is written", async || Ok(cluster.status(0).await?.disk.queued_bytes == 0)).await?;
    evict_everything(&cluster, 0).await?;
    session.append(blocks(1..21, MIB)).await?;
    assert_eq!(cluster.status(0).await?.blocks, 20);

    drain_and_kill(&cluster).await?;

    assert_eq!(numbers(&cluster.caches[2].read("agent").await?), Vec::from_iter(0..21));
    Ok(())
}

#[tokio::test]
async fn the_only_holder_that_has_the_blocks_is_asked_however_many_have_none() -> Result<()> {
    let shape = ClusterOptions { memory_bytes: 16 << 20, link_bytes_per_s: Some(100_000_000), ..options(13) };
    let cluster = Fixture::without_spares(shape).await?;
    for (name, first) in [("resolved", 0), ("moved", 10)] {
        cluster.caches[0].open(name).await?.append(blocks(first..first + 2, MIB)).await?;
    }
    let first = cluster.caches[0].put(blocks(20..22, MIB)).await?;
    cluster.caches[0].put(blocks(30..32, MIB)).await?;
    // The chains' home will be one that has nothing.
    for wanted in [20..22, 30..32] {
        assert_eq!(cluster.caches[12].resolve(&keys(wanted)).await?.len(), 2);
    }
    for cache in &cluster.caches[1..10] {
        let hasty = cache.with_fetch_limit(Some(FetchLimit::fixed(Duration::ZERO)));
        for name in ["resolved", "moved"] {
            assert!(hasty.open(name).await?.resolve().await?.is_empty());
        }
        for wanted in [20..22, 30..32] {
            assert_eq!(cache.prefix_len(&keys(wanted)).await?, 2);
        }
    }

    assert_eq!(numbers(&cluster.caches[10].open("resolved").await?.resolve().await?), [0, 1]);
    cluster.caches[10].move_to("moved", "host-10").await?;
    evict_everything(&cluster, 0).await?;
    assert_eq!(cluster.caches[11].put(signed(20..22, 11)).await?, first);
    assert_eq!(numbers(&cluster.caches[11].resolve(&keys(30..32)).await?), [30, 31]);
    Ok(())
}

#[tokio::test]
async fn a_repeated_append_is_compared_however_many_holders_have_nothing() -> Result<()> {
    let shape = ClusterOptions { memory_bytes: 16 << 20, link_bytes_per_s: Some(100_000_000), ..options(11) };
    let cluster = Fixture::without_spares(shape).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..2, MIB)).await?;
    let open = async |host: usize| {
        cluster.caches[host].with_fetch_limit(Some(FetchLimit::fixed(Duration::ZERO))).open("agent").await
    };
    for host in 1..10 {
        open(host).await?;
    }

    open(10).await?.append_at(1, blocks(1..2, MIB)).await?;
    Ok(())
}

#[tokio::test]
async fn a_lifetime_begins_again_when_a_view_ends() -> Result<()> {
    let (cluster, lifetime) = (small(1).await?, Duration::from_secs(2));
    let cache = &cluster.caches[0];
    let session = cache.open("agent").await?;
    session.append(blocks(0..2, 4096)).await?;
    let view = session.resolve().await?;
    cache.retain("agent", Retention::WhileUsed(lifetime)).await?;
    sleep(lifetime).await;

    let released = Instant::now();
    drop(view);
    eventually("it is freed", async || Ok(matches!(cache.home("agent").await, Err(Error::Miss(_))))).await?;

    assert!(released.elapsed() >= lifetime);
    Ok(())
}

#[tokio::test]
async fn a_view_still_counts_as_use_once_its_session_has_been_moved() -> Result<()> {
    let cluster = small(3).await?;
    let cache = &cluster.caches[0];
    let is_freed = async |name| anyhow::Ok(matches!(cache.home(name).await, Err(Error::Miss(_))));
    let session = cache.open("agent").await?;
    session.append(blocks(0..2, 4096)).await?;
    let view = session.resolve().await?;
    cache.retain("agent", Retention::WhileUsed(Duration::from_secs(8))).await?;

    cache.move_to("agent", "host-1").await?;

    cluster.caches[1].open("unused").await?;
    cluster.caches[1].retain("unused", Retention::WhileUsed(Duration::from_secs(10))).await?;
    eventually("a longer lifetime has ended", async || is_freed("unused").await).await?;
    assert!(!is_freed("agent").await?);
    drop(view);
    eventually("it is freed", async || is_freed("agent").await).await
}

#[tokio::test]
async fn a_view_on_a_former_home_counts_against_a_lifetime_that_is_set_after_the_move() -> Result<()> {
    let cluster = small(3).await?;
    let (cache, later) = (&cluster.caches[0], &cluster.caches[1]);
    let is_freed = async |name| anyhow::Ok(matches!(later.home(name).await, Err(Error::Miss(_))));
    let session = cache.open("agent").await?;
    session.append(blocks(0..2, 4096)).await?;
    let view = session.resolve().await?;
    cache.move_to("agent", "host-1").await?;

    later.retain("agent", Retention::WhileUsed(Duration::from_secs(8))).await?;

    later.open("unused").await?;
    later.retain("unused", Retention::WhileUsed(Duration::from_secs(10))).await?;
    eventually("a longer lifetime has ended", async || is_freed("unused").await).await?;
    assert!(!is_freed("agent").await?);
    drop(view);
    eventually("it is freed", async || is_freed("agent").await).await
}

#[tokio::test]
async fn moves_and_drains_neither_lengthen_nor_shorten_a_lifetime() -> Result<()> {
    let cluster = small(3).await?;
    let (cache, observer) = (&cluster.caches[0], &cluster.caches[2]);
    let (lifetime, seconds) = (Duration::from_secs(15), |it| Retention::WhileUsed(Duration::from_secs(it)));
    let is_freed = async |name| anyhow::Ok(matches!(observer.home(name).await, Err(Error::Miss(_))));
    let mut sessions = Vec::new();
    for name in ["idle", "used-before", "used-after"] {
        sessions.push_mut(cache.open(name).await?).append(blocks(0..2, 4096)).await?;
        cache.retain(name, Retention::WhileUsed(lifetime)).await?;
    }
    observer.open("clock").await?;
    observer.retain("clock", seconds(6)).await?;
    eventually("a part of the lifetime has passed", async || is_freed("clock").await).await?;

    let used = Instant::now();
    drop(sessions[1].resolve().await?);
    for name in ["idle", "used-before", "used-after"] {
        cache.move_to(name, "host-1").await?;
    }
    drop(sessions[2].resolve().await?);
    assert_eq!(cluster.command(2, &["drain", "host-1"]).await?["drained"], true);

    let mut ends = BTreeMap::new();
    while ends.len() < 3 {
        anyhow::ensure!(used.elapsed() < lifetime * 6, "only {ends:?} have been freed");
        for name in ["idle", "used-before", "used-after"] {
            if is_freed(name).await? {
                ends.entry(name).or_insert(used.elapsed());
            }
        }
        sleep(Duration::from_millis(50)).await;
    }
    assert!(ends["idle"] < lifetime, "{ends:?}");
    assert!(ends["used-before"] >= lifetime && ends["used-after"] >= lifetime, "{ends:?}");
    Ok(())
}

#[tokio::test]
async fn a_copy_that_a_move_or_a_prefetch_has_made_counts_as_used_only_once_it_is_read() -> Result<()> {
    let cluster = small(3).await?;
    let (cache, observer) = (&cluster.caches[0], &cluster.caches[2]);
    let lifetime = Duration::from_secs(15);
    let is_freed = async |name| anyhow::Ok(matches!(observer.home(name).await, Err(Error::Miss(_))));
    let (idle, read) = (["same", "prefetched", "back"], ["read-on-target", "read-on-the-way"]);
    let names = [&idle[..], &read].concat();
    for name in &names {
        cache.open(name).await?.append(blocks(0..2, 4096)).await?;
        cache.retain(name, Retention::WhileUsed(lifetime)).await?;
    }
    observer.open("clock").await?;
    observer.retain("clock", Retention::WhileUsed(Duration::from_secs(6))).await?;
    eventually("a part of the lifetime has passed", async || is_freed("clock").await).await?;

    let used = Instant::now();
    cache.move_to("same", "host-0").await?;
    drop(cluster.caches[1].read("read-on-target").await?);
    for name in ["prefetched", "read-on-target"] {
        cache.prefetch(name, "host-1").await?;
        cache.move_to(name, "host-1").await?;
    }
    drop(observer.read("read-on-the-way").await?);
    for host in ["host-1", "host-2", "host-1"] {
        cache.move_to("back", host).await?;
        cache.move_to("read-on-the-way", host).await?;
    }

    let mut ends = BTreeMap::new();
    while ends.len() < names.len() {
        anyhow::ensure!(used.elapsed() < lifetime * 6, "only {ends:?} have been freed");
        for name in &names {
            if is_freed(name).await? {
                ends.entry(*name).or_insert(used.elapsed());
            }
        }
        sleep(Duration::from_millis(50)).await;
    }
    assert!(idle.iter().all(|name| ends[name] < lifetime), "{ends:?}");
    assert!(read.iter().all(|name| ends[name] >= lifetime), "{ends:?}");
    Ok(())
}

#[tokio::test]
async fn a_long_copy_to_a_former_home_is_not_taken_for_a_view() -> Result<()> {
    let options = ClusterOptions { link_bytes_per_s: Some(2_000_000), memory_bytes: 8 << 20, ..options(3) };
    let cluster = Fixture::without_spares(options).await?;
    let (former, home) = (&cluster.caches[0], &cluster.caches[1]);
    let lifetime = Duration::from_secs(15);
    let is_freed = async |name| anyhow::Ok(matches!(home.home(name).await, Err(Error::Miss(_))));
    former.open("agent").await?.append(blocks(0..1, 4096)).await?;
    home.open("agent").await?.append(blocks(1..3, MIB)).await?;
    home.retain("agent", Retention::WhileUsed(lifetime)).await?;
    home.open("clock").await?;
    home.retain("clock", Retention::WhileUsed(Duration::from_secs(6))).await?;
    eventually("a part of the lifetime has passed", async || is_freed("clock").await).await?;

    let began = Instant::now();
    home.move_to("agent", "host-0").await?;

    eventually("it is freed", async || is_freed("agent").await).await?;
    assert!(began.elapsed() < lifetime, "{:?}", began.elapsed());
    Ok(())
}

#[tokio::test]
async fn lifetimes_end_while_another_shard_is_down() -> Result<()> {
    let cluster = small(5).await?;
    let (cache, map) = (&cluster.caches[0], cluster.clients[0].map().await?);
    let is_far = |shard: &&ShardConfig| shard.members().all(|node| node.key != key_of(&cluster, 0));
    let far = map.shards.iter().find(is_far).unwrap();
    let host = |node: NodeId| (0..5).find(|host| key_of(&cluster, *host) == node.key).unwrap();
    let down = [host(far.owner), host(far.backups[0])];
    let mut names = Vec::from_iter((0..2000).map(|number| format!("agent-{number}")));
    names.sort_by_key(|name| id_of(cache, name));
    let is_in = |shard: &ShardConfig, name: &str| shard.covers(id_of(cache, name).slot());
    let own =
        |name: &&String| map.shards.iter().any(|it| it.owner.key == key_of(&cluster, 0) && is_in(it, name));
    // It comes last, in case they are taken in order.
    let well = names.iter().rfind(own).unwrap();
    cache.open(well).await?;
    for name in names.iter().filter(|name| is_in(far, name)).take(32) {
        cache.open(name).await?;
        cache.retain(name, Retention::WhileUsed(GRACE)).await?;
    }
    down.into_iter().try_for_each(|host| cluster.pause(host))?;
    sleep(3 * GRACE).await;

    cache.retain(well, Retention::WhileUsed(Duration::from_millis(1))).await?;

    eventually("it is freed", async || Ok(matches!(cache.home(well).await, Err(Error::Miss(_))))).await
}

fn id_of(cache: &Cache, name: &str) -> SessionId {
    SessionId { namespace: cache.namespace().clone(), name: Name::new(name).unwrap() }
}
