//! Emptying a host, on an operator's word or on a signal.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use tensorkeel_client::{Cache, Error, Source};
use tensorkeel_cluster::{ClusterOptions, Members};
use tensorkeel_core::NodeKey;

use crate::fixture::{BLOCK_BYTES, Fixture, blocks, eventually, numbers, options};

#[tokio::test]
async fn killing_a_drained_host_costs_no_miss_and_no_takeover() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let names: Vec<_> = (0..12).map(|number| format!("agent-{number}")).collect();
    for (number, name) in (0..).zip(&names) {
        cluster.caches[0].open(name).await?.append(blocks(number * 4..number * 4 + 4, BLOCK_BYTES)).await?;
    }
    let (keys, _): (Vec<_>, Vec<_>) = blocks(100..120, BLOCK_BYTES).into_iter().unzip();
    cluster.caches[0].put(blocks(100..120, BLOCK_BYTES)).await?;
    cluster.clients[0]
        .publish("smol", "1", Source::Buffers(vec![("shard".into(), vec![7; 4096].into())]))
        .await?;

    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);
    assert!(matches!(cluster.caches[0].open("late").await, Err(Error::Unavailable(_))));
    assert_eq!(cluster.status(0).await?.saved_shards, 0);
    cluster.kill(0).await?;

    for (number, name) in (0..).zip(&names) {
        assert_eq!(numbers(&cluster.caches[1].read(name).await?), Vec::from_iter(number * 4..number * 4 + 4));
    }
    assert_eq!(numbers(&cluster.caches[2].resolve(&keys).await?), Vec::from_iter(100..120));
    for host in 1..4 {
        assert_eq!(cluster.status(host).await?.takeovers, 0);
    }

    cluster.restart(0, false).await?;
    let remains = cluster.clients[0].remains("host-0").await?;
    assert!(remains.draining && remains.in_memory() == 0, "it outlasts a restart: {remains:?}");
    // Until it has read the catalog, the node counts any files that it had no time to delete. So ask the catalog.
    let holders = cluster.clients[0].locate("smol", "1").await?.holders();
    assert!(holders.len() == 2 && !holders.contains(&NodeKey::of(&cluster.clients[0].node())), "{holders:?}");
    eventually("it knows that", async || Ok(cluster.clients[0].remains("host-0").await?.is_drained()))
        .await?;
    cluster.command(1, &["drain", "host-0", "--undo"]).await?;
    eventually("it owns shards again", async || Ok(cluster.status(0).await?.owned_shards > 0)).await?;
    cluster.caches[0].open("late").await?;
    Ok(())
}

#[tokio::test]
async fn a_drain_waits_for_room_and_hands_over_what_is_left_of_an_evicted_session() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 16 << 20, ..options(2) }).await?;
    let old = cluster.caches[0].open("old").await?;
    for number in 0..10 {
        old.append(blocks(number..number + 1, 1 << 20)).await?;
    }
    cluster.caches[0].open("new").await?.append(blocks(10..20, 1 << 20)).await?;
    cluster.caches[0].free("new").await?;
    let left = numbers(&old.resolve().await?);
    assert!((1..10).contains(&left.len()));
    cluster.caches[1].open("resident").await?.append(blocks(20..35, 1 << 20)).await?;

    let stuck = cluster.command(1, &["drain", "host-0", "--stall-timeout", "500ms"]).await?;
    assert!(stuck["error"].is_string(), "{stuck}");
    assert_eq!(numbers(&cluster.caches[1].read("resident").await?), Vec::from_iter(20..35));
    cluster.caches[1].free("resident").await?;
    cluster.command(1, &["drain", "host-0"]).await?;
    cluster.kill(0).await?;

    let view = cluster.caches[1].read("old").await?;
    assert_eq!((view.missed() as usize, numbers(&view)), (10 - left.len(), left));
    Ok(())
}

#[tokio::test]
async fn a_home_that_had_no_room_finds_its_blocks_where_a_drain_has_left_them() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 16 << 20, ..options(4) }).await?;
    let ballast = cluster.caches[1].open("ballast").await?;
    ballast.append(blocks(100..115, 1 << 20)).await?;
    let pin = ballast.resolve().await?;
    let mut sessions = Vec::new();
    for number in 0..3 {
        let name = format!("agent-{number}");
        cluster.caches[0].open(&name).await?.append(blocks(number * 2..number * 2 + 2, 1 << 20)).await?;
        let session = cluster.caches[1].open(&name).await?;
        assert!(matches!(session.resolve().await, Err(Error::Full(_))));
        sessions.push(session);
    }

    cluster.command(2, &["drain", "host-0"]).await?;
    cluster.kill(0).await?;
    drop(pin);
    cluster.caches[1].free("ballast").await?;

    // A resolve waits only briefly for the directory, which a busy machine may now and then outlast.
    let mut found_at_once = false;
    for (number, session) in (0..).zip(&sessions) {
        let is_whole = async || Ok(numbers(&session.resolve().await?) == [number * 2, number * 2 + 1]);
        found_at_once |= is_whole().await?;
        eventually("it is whole", is_whole).await?;
    }
    assert!(found_at_once);
    Ok(())
}

/// Takes turns on one host after the other, trying the next whenever one refuses. Returns the session's length.
async fn take_turns(caches: &[Cache], number: usize, stop: &AtomicBool) -> Result<u32> {
    let (name, mut len, mut host) = (format!("agent-{number}"), 0, number);
    while !stop.load(SeqCst) {
        let turn = async {
            let session = caches[host % caches.len()].open(&name).await?;
            let view = session.resolve_first(len).await?;
            // A handle that was superseded meanwhile may miss, and then its append fails.
            let found = numbers(&view);
            session.append_at(len, blocks(len..len + 1, 4096)).await?;
            Ok(found)
        };
        match turn.await {
            Ok(found) if found != Vec::from_iter(0..len) => {
                bail!("{name} had {} of {len} blocks", found.len())
            }
            Ok(_) => len += 1,
            Err(Error::Moved(_) | Error::Unavailable(_) | Error::Unconfirmed(_)) => host += 1,
            Err(error) => bail!("a turn of {name}: {error}"),
        }
        host += usize::from(len % 10 == 0);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(len)
}

#[tokio::test]
async fn a_rolling_restart_under_load_misses_no_block() -> Result<()> {
    let (cluster, stop) = (Fixture::without_spares(options(4)).await?, AtomicBool::new(false));
    cluster.caches[0].open("idle").await?.append(blocks(0..8, BLOCK_BYTES)).await?;
    let restarts = async {
        for host in 0..4 {
            cluster.terminate(host).await?;
            cluster.restart(host, host % 2 == 0).await?;
        }
        stop.store(true, SeqCst);
        Ok(())
    };

    let agents = try_join_all((0..8).map(|number| take_turns(&cluster.caches, number, &stop)));
    let (lens, ()) = tokio::try_join!(agents, restarts)?;

    assert!(lens.iter().all(|len| *len > 0));
    assert_eq!(numbers(&cluster.caches[1].read("idle").await?), Vec::from_iter(0..8));
    assert!(cluster.clients[3].map().await?.members.iter().all(|member| !member.draining));
    Ok(())
}

#[tokio::test]
async fn a_node_that_is_stopped_without_etcd_still_hands_over_its_sessions() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let name = cluster.name_owned_by(1, "agent").await?;
    cluster.caches[0].open(&name).await?.append(blocks(0..8, BLOCK_BYTES)).await?;
    cluster.metadata().pause(Members::All)?;

    cluster.terminate(0).await?;

    assert_eq!(numbers(&cluster.caches[2].read(&name).await?), Vec::from_iter(0..8));
    Ok(())
}

#[tokio::test]
async fn a_stopping_host_leaves_alone_the_sessions_that_have_found_another_home() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    cluster.clients[0].switch_policy("sessions", false).await?;
    let names: Vec<_> = (0..400).map(|number| format!("agent-{number}")).collect();
    for name in &names {
        cluster.caches[0].open(name).await?.append(blocks(0..1, 100)).await?;
    }

    // These opens cross the handovers, so some land after the old home has looked and before its target begins.
    let reopen = async {
        for some in names.chunks(4) {
            try_join_all(some.iter().map(|name| cluster.caches[1].open(name))).await?;
        }
        anyhow::Ok(())
    };
    let (stopped, reopened) = tokio::join!(cluster.terminate(0), reopen);
    stopped?;
    reopened?;
    for name in &names {
        assert_eq!(cluster.caches[1].home(name).await?.as_str(), "host-1", "{name} was taken away");
    }
    Ok(())
}

#[tokio::test]
async fn a_drain_waits_for_a_full_home_that_is_still_fetching_instead_of_trusting_a_spare() -> Result<()> {
    let options = ClusterOptions { memory_bytes: 16 << 20, link_bytes_per_s: Some(8 << 20), ..options(3) };
    let cluster = Fixture::without_spares(options).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..14, 1 << 20)).await?;
    cluster.caches[1].open("idle").await?.append(blocks(20..36, 1 << 20)).await?;
    let session = cluster.caches[1].open("agent").await?;

    assert_eq!(cluster.command(2, &["drain", "host-0"]).await?["drained"], true);

    assert_eq!(cluster.status(2).await?.used_bytes, 0, "no spare is on its way");
    assert_eq!(numbers(&session.resolve().await?), Vec::from_iter(0..14));
    Ok(())
}

#[tokio::test]
async fn what_a_silent_home_has_yet_to_fetch_outlasts_two_drains_and_is_released_once_it_has() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 16 << 20, ..options(5) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..4, 1 << 20)).await?;
    let ballast = cluster.caches[1].open("ballast").await?;
    ballast.append(blocks(100..116, 1 << 20)).await?;
    let pin = ballast.resolve().await?;
    let session = cluster.caches[1].open("agent").await?;
    assert!(matches!(session.resolve().await, Err(Error::Full(_))));
    cluster.pause(1)?;
    let holder_among = async |hosts: &[usize]| {
        for &host in hosts {
            if cluster.status(host).await?.used_bytes > 0 {
                return Ok(host);
            }
        }
        bail!("none of {hosts:?} has the blocks")
    };

    let (mut leaving, mut staying) = (0, vec![2, 3, 4]);
    for _ in 0..2 {
        assert_eq!(cluster.command(staying[0], &["drain", &cluster.name(leaving)]).await?["drained"], true);
        cluster.kill(leaving).await?;
        leaving = holder_among(&staying).await?;
        staying.retain(|host| *host != leaving);
    }
    cluster.resume(1).await?;
    drop(pin);
    cluster.caches[1].free("ballast").await?;

    eventually("it is whole", async || Ok(numbers(&session.resolve().await?) == [0, 1, 2, 3])).await?;
    let remains = async || cluster.clients[leaving].remains(&cluster.name(leaving)).await;
    eventually("the last copy is a spare", async || Ok(remains().await?.sessions == 0)).await
}
