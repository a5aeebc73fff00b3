//! Spare copies that nobody asked for.

use anyhow::Result;
use tensorkeel_cluster::{ClusterOptions, Disk};

use crate::fixture::{Fixture, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;

async fn start(link_bytes_per_s: Option<u64>) -> Result<Fixture> {
    Fixture::with_spares(ClusterOptions { memory_bytes: 32 << 20, link_bytes_per_s, ..options(4) }).await
}

async fn mebibytes_held(cluster: &Fixture) -> Result<Vec<u64>> {
    let mut held = Vec::new();
    for host in 0..cluster.hosts() {
        held.push(cluster.status(host).await?.used_bytes >> 20);
    }
    held.sort_unstable();
    Ok(held)
}

#[tokio::test]
async fn a_standby_turns_the_crash_of_a_home_into_a_fetch() -> Result<()> {
    let cluster = start(None).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..12, MIB)).await?;
    eventually("one other host has it all", async || {
        let fetched = futures::future::try_join_all((1..4).map(|host| cluster.status(host))).await?;
        Ok(fetched.iter().map(|status| status.fetched_bytes).sum::<u64>() == 12 << 20)
    })
    .await?;
    assert_eq!(mebibytes_held(&cluster).await?, [0, 0, 12, 12]);

    cluster.kill(0).await?;

    assert_eq!(numbers(&cluster.caches[1].open("agent").await?.resolve().await?), Vec::from_iter(0..12));
    Ok(())
}

/// The home is struck before, while and after its standby fetches a tail that has replaced another.
#[tokio::test]
async fn a_standby_that_is_behind_gives_a_miss_and_never_the_blocks_that_were_replaced() -> Result<()> {
    let cluster = start(Some(16 << 20)).await?;
    for (delay_ms, kills) in [(0, true), (0, false), (200, true), (200, false), (700, true), (700, false)] {
        let name = cluster.name_owned_by(3, &format!("agent-{delay_ms}-{kills}")).await?;
        let session = cluster.caches[0].open(&name).await?;
        session.append(blocks(0..6, MIB)).await?;
        cluster.caches[1].read(&name).await?;
        session.replace_from(4, blocks(14..16, MIB)).await?;
        session.append(blocks(16..18, MIB)).await?;
        tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
        if kills {
            cluster.kill(0).await?
        } else {
            cluster.pause(0)?
        }

        let session = cluster.caches[2].open(&name).await?;
        let found = session.resolve().await?;
        assert!([0, 1, 2, 3, 14, 15, 16, 17].starts_with(&numbers(&found)), "{:?}", numbers(&found));
        assert_eq!(found.len() + found.missed(), 8);
        assert!(found.len() >= 4, "a live host has the first four");
        drop(found);

        session.replace_from(4, blocks(24..26, MIB)).await?;
        if kills {
            cluster.restart(0, Disk::Same).await?
        } else {
            cluster.resume(0).await?
        }
        cluster.wait_ready().await?;
        for cache in &cluster.caches {
            assert_eq!(numbers(&cache.read(&name).await?), [0, 1, 2, 3, 24, 25]);
        }
        cluster.caches[2].free(&name).await?;
        cluster.nothing_is_left().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_standby_gives_way_to_its_hosts_own_sessions() -> Result<()> {
    let cluster = start(Some(400 << 20)).await?;
    let session = cluster.caches[0].open("large").await?;
    session.append(blocks(0..24, MIB)).await?;
    eventually("it has one standby", async || Ok(mebibytes_held(&cluster).await? == [0, 0, 24, 24])).await?;

    for host in 1..4 {
        cluster.caches[host].open(&format!("own-{host}")).await?.append(blocks(100..130, MIB)).await?;
    }

    assert_eq!(numbers(&session.resolve().await?), Vec::from_iter(0..24));
    for name in ["large", "own-1", "own-2", "own-3"] {
        cluster.caches[0].free(name).await?;
    }
    cluster.nothing_is_left().await
}

#[tokio::test]
async fn a_former_home_is_the_standby_and_fetches_only_what_is_new() -> Result<()> {
    let cluster = start(None).await?;
    let fetched = async |host| anyhow::Ok(cluster.status(host).await?.fetched_bytes >> 20);
    cluster.caches[0].open("agent").await?.append(blocks(0..8, MIB)).await?;
    eventually("it has a standby", async || Ok(mebibytes_held(&cluster).await? == [0, 0, 8, 8])).await?;

    let session = cluster.caches[1].open("agent").await?;
    session.resolve().await?;
    session.append(blocks(8..12, MIB)).await?;
    eventually("the former home has caught up", async || Ok(fetched(0).await? == 4)).await?;
    cluster.kill(1).await?;

    assert_eq!(numbers(&cluster.caches[0].open("agent").await?.resolve().await?), Vec::from_iter(0..12));
    assert_eq!(fetched(0).await?, 4);
    Ok(())
}

#[tokio::test]
async fn standbys_outlast_the_rack_of_their_homes() -> Result<()> {
    let racks = ["east", "east", "west", "west"].map(String::from).into();
    let cluster =
        Fixture::with_spares(ClusterOptions { memory_bytes: 32 << 20, racks, ..options(4) }).await?;
    let own = |number: u32| blocks(2 * number..2 * number + 2, MIB);
    for number in 0..10 {
        cluster.caches[0].open(&format!("agent-{number}")).await?.append(own(number)).await?;
    }
    eventually("the other rack has them all", async || {
        Ok(cluster.status(2).await?.fetched_bytes + cluster.status(3).await?.fetched_bytes == 20 << 20)
    })
    .await?;

    cluster.kill(0).await?;
    cluster.kill(1).await?;

    for number in 0..10 {
        let session = cluster.caches[2].open(&format!("agent-{number}")).await?;
        assert_eq!(numbers(&session.resolve().await?), [2 * number, 2 * number + 1]);
    }
    Ok(())
}
