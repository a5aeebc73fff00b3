//! Promise 4 on real processes.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::Error;
use tensorkeel_cluster::{ClusterOptions, Disk};
use tokio::time::sleep;

use crate::fixture::{BLOCK_BYTES, Fixture, NAMESPACE, blocks, eventually, numbers, options};
use crate::writer::Writer;

/// Links on which a move of `blocks` blocks takes about `blocks / 50` seconds.
fn slow_links(hosts: usize) -> ClusterOptions {
    let link_bytes_per_s = Some(50 * BLOCK_BYTES as u64);
    ClusterOptions { link_bytes_per_s, memory_bytes: 64 << 20, ..options(hosts) }
}

#[tokio::test]
async fn an_acknowledged_move_needs_its_source_no_more() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let session = cluster.caches[0].open("agent").await?;
    session.append(blocks(0..10, BLOCK_BYTES)).await?;
    cluster.caches[3].prefetch("agent", "host-1").await?;
    assert_eq!(cluster.caches[3].home("agent").await?.as_str(), "host-0");
    session.append(blocks(10..12, BLOCK_BYTES)).await?;

    cluster.caches[3].move_to("agent", "host-1").await?;

    assert_eq!(cluster.status(1).await?.fetched_bytes, 12 * BLOCK_BYTES as u64, "nothing is sent twice");
    assert!(matches!(session.append(blocks(12..13, 64)).await, Err(Error::Moved(_))));
    cluster.kill(0).await?;
    assert_eq!(cluster.caches[2].home("agent").await?.as_str(), "host-1");
    assert_eq!(numbers(&cluster.caches[2].read("agent").await?), Vec::from_iter(0..12));
    Ok(())
}

#[tokio::test]
async fn a_move_that_cannot_be_made_says_why_and_leaves_the_session_whole() -> Result<()> {
    let cluster = Fixture::without_spares(slow_links(5)).await?;
    let (cache, session) = (&cluster.caches[0], cluster.caches[0].open("agent").await?);
    session.append(blocks(0..100, BLOCK_BYTES)).await?;
    cluster.caches[1].open("filler").await?.append(blocks(200..300, BLOCK_BYTES)).await?;
    cluster.kill(2).await?;

    assert!(matches!(cache.move_to("agent", "nowhere").await, Err(Error::Unavailable(_))));
    assert!(matches!(cache.move_to("agent", "host-1").await, Err(Error::Full(_))));
    assert!(matches!(cache.move_to("agent", "host-2").await, Err(Error::Unavailable(_))));
    assert!(matches!(cache.move_to("freed", "host-3").await, Err(Error::Miss(_))));
    session.append(blocks(100..101, 64)).await?;

    let second = async {
        eventually("the first move has begun", async || Ok(cluster.status(3).await?.used_bytes > 0)).await?;
        anyhow::Ok(cache.move_to("agent", "host-4").await)
    };
    let (first, second) = tokio::join!(cache.move_to("agent", "host-3"), second);
    first?;
    assert!(matches!(second?, Err(Error::Unavailable(why)) if why.contains("another move")));
    assert_eq!(numbers(&cluster.caches[3].read("agent").await?), Vec::from_iter(0..101));
    Ok(())
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Victim {
    Source,
    Target,
    Owner,
}

/// Strikes `victim` at points all through a move, which takes about 200 ms. The simulator hits each exact step.
async fn moves_under_fire(cluster: Fixture, victim: Victim, kills: bool) -> Result<()> {
    for delay in [0, 2, 80, 170, 190, 205, 220, 260] {
        cluster.wait_ready().await?;
        let name = format!("agent-{delay}");
        let owner = cluster.owner_of(NAMESPACE, &name).await?;
        let [source, target, mover] = [1, 2, 3].map(|step| (owner + step) % 4);
        cluster.caches[source].open(&name).await?.append(blocks(0..10, BLOCK_BYTES + delay)).await?;
        let writer = Writer::start(&cluster.caches[source], &name).await?;
        writer.advances().await?;
        let (before, host) = (writer.acknowledged(), [source, target, owner][victim as usize]);

        let strike = async {
            sleep(Duration::from_millis(delay as u64)).await;
            if kills { cluster.kill(host).await } else { cluster.pause(host) }
        };
        let target_name = cluster.name(target);
        let (moved, struck) = tokio::join!(cluster.caches[mover].move_to(&name, &target_name), strike);
        struck?;

        if moved.is_ok() && victim != Victim::Target {
            let at_target = numbers(&cluster.caches[target].read(&name).await?);
            assert!(
                at_target.starts_with(&Vec::from_iter(0..before)),
                "{victim:?} at {delay} ms: {at_target:?}"
            );
        }
        if kills {
            cluster.restart(host, Disk::Same).await?
        } else {
            cluster.resume(host).await?
        }
        writer.advances().await?;
        let acknowledged = writer.finish().await?;
        let whole = cluster.caches[mover].read(&name).await?;
        assert_eq!(
            whole.len() + whole.missed(),
            acknowledged.len() as u32,
            "every append landed exactly once"
        );
        assert!(acknowledged.starts_with(&numbers(&whole)));
        assert!(
            whole.missed() == 0 || (kills && victim == Victim::Source),
            "only a killed holder loses bytes"
        );
        drop(whole);
        cluster.caches[mover].free(&name).await?;
    }
    cluster.nothing_is_left().await
}

macro_rules! under_fire {
    ($($name:ident: $victim:ident, $kills:literal;)*) => {$(
        mod $name {
            use super::*;

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn without_spares() -> Result<()> {
                moves_under_fire(Fixture::without_spares(slow_links(4)).await?, Victim::$victim, $kills).await
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn with_spares() -> Result<()> {
                moves_under_fire(Fixture::with_spares(slow_links(4)).await?, Victim::$victim, $kills).await
            }
        }
    )*};
}

under_fire! {
    moves_keep_their_promise_when_the_source_is_killed: Source, true;
    moves_keep_their_promise_when_the_source_is_paused: Source, false;
    moves_keep_their_promise_when_the_target_is_killed: Target, true;
    moves_keep_their_promise_when_the_target_is_paused: Target, false;
    moves_keep_their_promise_when_the_owner_is_killed: Owner, true;
    moves_keep_their_promise_when_the_owner_is_paused: Owner, false;
}
