//! A nearly full host among hosts that have room.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Error, Source};
use tensorkeel_cluster::{ClusterOptions, Members};
use tokio::time::sleep;

use crate::fixture::{Fixture, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;

/// Three hosts of 32 MiB. Each of the first `full` has `idle-HOST-0` to `idle-HOST-6`, of 4 MiB each.
async fn crowded(full: u32) -> Result<Fixture> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 32 << 20, ..options(3) }).await?;
    for (host, number) in (0..full).flat_map(|host| (0..7).map(move |number| (host, number))) {
        let (name, first) = (format!("idle-{host}-{number}"), 100 * host + 4 * number);
        cluster.caches[host as usize].open(&name).await?.append(blocks(first..first + 4, MIB)).await?;
    }
    cluster.switch_migration(true).await?;
    Ok(cluster)
}

async fn publish(cluster: &Fixture, version: &str, mib: usize) -> Result<()> {
    let shard = ("shard".into(), version.as_bytes().repeat(mib * MIB).into());
    cluster.clients[1].publish("smol", version, Source::Buffers(vec![shard])).await?;
    Ok(())
}

async fn has_left(cluster: &Fixture, name: &str) -> Result<bool> {
    Ok(cluster.caches[0].home(name).await?.as_str() != "host-0")
}

#[tokio::test]
async fn the_idlest_session_leaves_before_the_others_growth_would_evict_it() -> Result<()> {
    let cluster = crowded(1).await?;
    let busy = cluster.caches[0].open("busy").await?;
    busy.append(blocks(50..53, MIB)).await?;

    eventually("it has left, and its copy is a spare", async || {
        Ok(has_left(&cluster, "idle-0-0").await? && cluster.status(0).await?.spare_sessions > 0)
    })
    .await?;
    busy.append(blocks(53..56, MIB)).await?;

    assert_eq!(numbers(&cluster.caches[1].read("idle-0-0").await?), [0, 1, 2, 3]);
    assert!(!has_left(&cluster, "idle-0-6").await?);
    Ok(())
}

#[tokio::test]
async fn idle_sessions_make_way_for_a_large_one_that_is_opened_on_their_host() -> Result<()> {
    let cluster = crowded(1).await?;
    cluster.caches[1].open("large").await?.append(blocks(50..56, MIB)).await?;

    let large = cluster.caches[0].open("large").await?.resolve().await?;

    assert_eq!(numbers(&large), Vec::from_iter(50..56));
    assert!(has_left(&cluster, "idle-0-0").await?);
    assert_eq!(numbers(&cluster.caches[2].read("idle-0-0").await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn idle_sessions_make_way_for_a_large_one_that_is_read_on_their_host() -> Result<()> {
    let cluster = crowded(1).await?;
    cluster.caches[1].open("large").await?.append(blocks(50..56, MIB)).await?;

    assert_eq!(numbers(&cluster.caches[0].read("large").await?), Vec::from_iter(50..56));

    assert_eq!(numbers(&cluster.caches[2].read("idle-0-0").await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_tiny_append_evicts_nothing_from_a_host_that_a_move_has_filled() -> Result<()> {
    let cluster = crowded(1).await?;
    cluster.switch_migration(false).await?;
    cluster.caches[1].open("last").await?.append(blocks(50..54, MIB)).await?;
    cluster.caches[1].move_to("last", "host-0").await?;
    cluster.switch_migration(true).await?;

    cluster.caches[0].open("tiny").await?.append(blocks(60..61, 1000)).await?;

    assert_eq!(numbers(&cluster.caches[2].read("idle-0-0").await?), [0, 1, 2, 3]);
    Ok(())
}

/// Moves `name` from host 0 to host 1, and evicts the spare that it leaves.
async fn move_and_evict(cluster: &Fixture, name: &str) -> Result<()> {
    cluster.caches[0].move_to(name, "host-1").await?;
    eventually("its copy is a spare", async || Ok(cluster.status(0).await?.spare_sessions == 1)).await?;
    let busy = cluster.caches[0].open("busy").await?;
    for number in 50..82 {
        busy.append(blocks(number..number + 1, MIB)).await?;
    }
    cluster.caches[0].free("busy").await?;
    assert_eq!(cluster.status(0).await?.spare_sessions, 0);
    Ok(())
}

#[tokio::test]
async fn a_handle_still_resolves_after_its_session_was_moved_away_and_its_copy_evicted() -> Result<()> {
    let cluster = crowded(0).await?;
    let first = cluster.caches[0].open("first").await?;
    first.append(blocks(0..4, MIB)).await?;
    move_and_evict(&cluster, "first").await?;

    assert_eq!(numbers(&first.resolve().await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_handle_whose_copy_was_evicted_waits_for_a_shard_that_is_slow_to_say_where_it_went() -> Result<()> {
    let cluster = crowded(0).await?;
    let name = cluster.name_owned_by(2, "agent").await?;
    let session = cluster.caches[0].open(&name).await?;
    session.append(blocks(0..4, MIB)).await?;
    move_and_evict(&cluster, &name).await?;
    cluster.metadata().pause(Members::All)?;
    cluster.pause(2)?;

    let resume = async {
        sleep(Duration::from_millis(250)).await;
        cluster.resume(2).await?;
        cluster.metadata().resume(Members::All)
    };
    let (view, resumed) = tokio::join!(session.resolve(), resume);

    resumed?;
    assert_eq!(numbers(&view?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_handle_that_has_truncated_follows_its_session_too_and_gets_none_of_its_successors_blocks()
-> Result<()> {
    let cluster = crowded(0).await?;
    let first = cluster.caches[0].open("first").await?;
    first.append(blocks(0..4, MIB)).await?;
    first.replace_from(2, blocks(10..11, MIB)).await?;
    move_and_evict(&cluster, "first").await?;
    let second = cluster.caches[1].open("first").await?;
    second.append(blocks(20..22, MIB)).await?;

    assert_eq!(numbers(&first.resolve().await?), [0, 1, 10]);

    second.replace_from(1, blocks(30..33, MIB)).await?;
    assert_eq!(numbers(&cluster.caches[0].read("first").await?), [0, 30, 31, 32]);
    assert!([0, 1, 10].starts_with(&numbers(&first.resolve().await?)));
    Ok(())
}

#[tokio::test]
async fn a_read_or_fork_that_misses_lists_its_session_once_and_asks_twice_for_holders() -> Result<()> {
    let cluster = crowded(0).await?;
    cluster.switch_migration(false).await?;
    let (name, cache) = (cluster.name_owned_by(2, "evicted").await?, &cluster.caches[1]);
    cluster.caches[0].open(&name).await?.append(blocks(0..4, MIB)).await?;
    cluster.caches[0].open("busy").await?.append(blocks(50..82, MIB)).await?;

    for forks in [false, true] {
        // A busy machine's late answer ends the questions early.
        eventually("it has asked three times", async || {
            let before = cluster.status(2).await?.directory_requests;
            match forks {
                true => assert!(matches!(cache.fork(&name, "child", None).await, Err(Error::Miss(_)))),
                false => assert_eq!(cache.read(&name).await?.missed(), 4),
            }
            Ok(cluster.status(2).await?.directory_requests == before + 3)
        })
        .await?;
    }
    Ok(())
}

/// Host 0 has `idle-0` to `idle-6`, of 2 MiB each. Of its 18 MiB that are free, 14 are in holes of one block.
async fn fragmented(blocks_each: u32) -> Result<Fixture> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 32 << 20, ..options(3) }).await?;
    let (cache, len) = (&cluster.caches[0], 2 * MIB / blocks_each as usize);
    let between = cache.open("between").await?;
    for number in 0..7 * blocks_each {
        let idle = cache.open(&format!("idle-{}", number / blocks_each)).await?;
        idle.append(blocks(number..number + 1, len)).await?;
        between.append(blocks(1000 + number..1001 + number, len)).await?;
    }
    cache.free("between").await?;
    Ok(cluster)
}

async fn assert_that_no_idle_block_is_lost(cluster: &Fixture, blocks_each: u32) -> Result<()> {
    for number in 0..7 {
        let found = numbers(&cluster.caches[1].read(&format!("idle-{number}")).await?);
        assert_eq!(found, Vec::from_iter(blocks_each * number..blocks_each * (number + 1)));
    }
    Ok(())
}

#[tokio::test]
async fn idle_sessions_make_way_for_weights_which_need_larger_holes_than_any_block() -> Result<()> {
    let cluster = fragmented(16).await?;
    cluster.switch_migration(true).await?;
    publish(&cluster, "1", 6).await?;

    cluster.clients[0].weights("smol", "1").await?;

    assert_that_no_idle_block_is_lost(&cluster, 16).await
}

#[tokio::test]
async fn idle_sessions_make_way_for_weights_that_fit_only_because_their_shards_are_identical() -> Result<()> {
    let cluster = crowded(1).await?;
    let shards = (0..6).map(|shard| (format!("shard-{shard}"), vec![7; 6 * MIB].into())).collect();
    cluster.clients[1].publish("smol", "1", Source::Buffers(shards)).await?;

    cluster.clients[0].weights("smol", "1").await?;

    assert_eq!(numbers(&cluster.caches[1].read("idle-0-0").await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_read_does_not_lose_its_own_spare_to_the_room_that_is_made_for_it() -> Result<()> {
    let cluster = fragmented(4).await?;
    let session = cluster.caches[1].open("read").await?;
    session.append(blocks(50..53, MIB)).await?;
    drop(cluster.caches[0].read("read").await?);
    session.append(blocks(53..54, MIB)).await?;
    cluster.switch_migration(true).await?;

    assert_eq!(numbers(&cluster.caches[0].read("read").await?), [50, 51, 52, 53]);
    Ok(())
}

#[tokio::test]
async fn idle_sessions_make_way_when_the_free_memory_is_in_holes_that_are_too_small() -> Result<()> {
    let cluster = fragmented(4).await?;
    cluster.switch_migration(true).await?;

    let busy = cluster.caches[0].open("busy").await?;
    for number in 50..58 {
        busy.append(blocks(number..number + 1, MIB)).await?;
    }

    assert_that_no_idle_block_is_lost(&cluster, 4).await
}

/// Two hosts of 32 MiB. Each has `idle-HOST`, a fork of it, and 15 MiB free in holes of half a MiB between their blocks.
async fn chequered() -> Result<Fixture> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 32 << 20, ..options(2) }).await?;
    for (host, cache) in (0..).zip(&cluster.caches) {
        let (idle, between) = (cache.open(&format!("idle-{host}")).await?, cache.open("between").await?);
        for number in 100 * host..100 * host + 31 {
            idle.append(blocks(number..number + 1, MIB / 2)).await?;
            between.append(blocks(1000 + number..1001 + number, MIB / 2)).await?;
        }
        cache.fork(&format!("idle-{host}"), &format!("fork-{host}"), None).await?;
        cache.free("between").await?;
    }
    cluster.switch_migration(true).await?;
    Ok(cluster)
}

#[tokio::test]
async fn a_host_closes_its_holes_rather_than_evict_and_moves_nothing_under_a_view() -> Result<()> {
    let cluster = chequered().await?;
    let view = cluster.caches[0].open("idle-0").await?.resolve_first(4).await?;
    let places = || Vec::from_iter(view.iter().map(|block| block.data().as_ptr()));
    let before = places();

    let busy = cluster.caches[0].open("busy").await?;
    for number in 50..54 {
        busy.append(blocks(number..number + 1, 2 * MIB)).await?;
    }

    assert_eq!((numbers(&view), places()), (vec![0, 1, 2, 3], before));
    for name in ["idle-0", "fork-0"] {
        assert_eq!(numbers(&cluster.caches[0].read(name).await?), Vec::from_iter(0..31));
    }
    Ok(())
}

#[tokio::test]
async fn holes_are_closed_before_an_eviction_even_if_no_session_can_leave() -> Result<()> {
    let cluster = chequered().await?;
    cluster.switch_migration(false).await?;

    cluster.caches[0].open("busy").await?.append(blocks(50..51, 2 * MIB)).await?;

    assert_eq!(numbers(&cluster.caches[0].read("idle-0").await?), Vec::from_iter(0..31));
    Ok(())
}

#[tokio::test]
async fn a_host_that_once_found_the_others_full_asks_again_before_it_evicts() -> Result<()> {
    let cluster = crowded(3).await?;
    publish(&cluster, "1", 6).await?;
    cluster.caches[0].open("busy").await?.append(blocks(50..53, MIB)).await?;
    eventually("it has asked the others", async || Ok(cluster.status(0).await?.capacity_surveys > 0)).await?;
    assert!(!has_left(&cluster, "idle-0-0").await?, "they were full");
    for number in 0..7 {
        cluster.caches[1].free(&format!("idle-1-{number}")).await?;
    }

    cluster.clients[0].weights("smol", "1").await?;

    assert_eq!(numbers(&cluster.caches[1].read("idle-0-0").await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_host_that_has_only_just_found_the_others_full_asks_again_too() -> Result<()> {
    let cluster = crowded(3).await?;
    let busy = cluster.caches[0].open("busy").await?;
    busy.append(blocks(50..53, MIB)).await?;
    cluster.caches[1].free("idle-1-0").await?;

    busy.append(blocks(53..56, MIB)).await?;

    assert_eq!(numbers(&cluster.caches[0].read("idle-0-0").await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn nothing_moves_for_weights_that_cannot_fit() -> Result<()> {
    let cluster = crowded(0).await?;
    publish(&cluster, "1", 20).await?;
    publish(&cluster, "2", 20).await?;
    let _in_use = cluster.clients[0].weights("smol", "1").await?;
    cluster.caches[0].open("idle").await?.append(blocks(0..1, MIB)).await?;

    assert!(matches!(cluster.clients[0].weights("smol", "2").await, Err(Error::Full(_))));

    assert!(!has_left(&cluster, "idle").await?);
    Ok(())
}

#[tokio::test]
async fn nothing_is_evicted_for_the_first_shards_of_weights_whose_last_cannot_fit() -> Result<()> {
    let cluster = crowded(1).await?;
    let shards = (0..4).map(|shard| (format!("shard-{shard}"), vec![shard; 5 * MIB].into())).collect();
    cluster.clients[1].publish("smol", "1", Source::Buffers(shards)).await?;
    let mut views = Vec::new();
    for number in 2..7 {
        views.push(cluster.caches[0].read(&format!("idle-0-{number}")).await?);
    }

    assert!(matches!(cluster.clients[0].weights("smol", "1").await, Err(Error::Full(_))));

    assert_eq!(numbers(&cluster.caches[1].read("idle-0-0").await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn nothing_moves_when_every_host_is_full() -> Result<()> {
    let cluster = crowded(3).await?;

    let busy = cluster.caches[0].open("busy").await?;
    for number in 50..58 {
        busy.append(blocks(number..number + 1, MIB)).await?;
    }

    assert_eq!(cluster.status(0).await?.home_sessions, 8);
    assert_eq!(cluster.caches[0].open("idle-0-0").await?.resolve().await?.missed(), 4);
    Ok(())
}
