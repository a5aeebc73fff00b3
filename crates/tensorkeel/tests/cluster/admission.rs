//! A host whose memory is held by a view of a session that was freed, as when its engine has fallen behind.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Blocks, Error, Session};
use tensorkeel_cluster::ClusterOptions;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{Fixture, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;
/// Time enough for a call to fail, and well within the second for which a node waits in vain.
const A_WHILE: Duration = Duration::from_millis(250);

/// Three hosts of 32 MiB. Host 1 has `large`, of 12 MiB.
async fn cluster() -> Result<Fixture> {
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes: 32 << 20, ..options(3) }).await?;
    cluster.caches[1].open("large").await?.append(blocks(50..62, MIB)).await?;
    cluster.switch_relief(true).await?;
    Ok(cluster)
}

/// Takes 24 MiB of host 0.
async fn pin_a_freed_session(cluster: &Fixture) -> Result<Blocks> {
    let session = cluster.caches[0].open("freed").await?;
    session.append(blocks(0..24, MIB)).await?;
    let view = session.resolve().await?;
    cluster.caches[0].free("freed").await?;
    Ok(view)
}

async fn take_a_turn(cluster: &Fixture) -> Result<Blocks, Error> {
    cluster.caches[0].open("large").await?.resolve().await
}

#[tokio::test]
async fn a_turn_waits_for_the_view_to_be_released_instead_of_failing() -> Result<()> {
    eventually("the view was released in time", async || {
        let cluster = cluster().await?;
        let view = pin_a_freed_session(&cluster).await?;
        let (start, mut turn) = (Instant::now(), Box::pin(take_a_turn(&cluster)));

        let early = timeout(A_WHILE, &mut turn).await;
        drop(view);
        cluster.status(0).await?;
        // The machine was too busy for this to show anything.
        if start.elapsed() > 3 * A_WHILE {
            return Ok(false);
        }

        assert!(early.is_err(), "the turn did not wait");
        assert_eq!(numbers(&turn.await?), Vec::from_iter(50..62));
        Ok(true)
    })
    .await
}

#[tokio::test]
async fn a_read_that_waits_for_room_follows_its_session_to_another_host() -> Result<()> {
    eventually("the view was released in time", async || {
        let cluster = cluster().await?;
        let name = cluster.name_owned_by(2, "moving").await?;
        cluster.caches[1].open(&name).await?.append(blocks(70..82, MIB)).await?;
        let view = pin_a_freed_session(&cluster).await?;
        let (cache, same) = (cluster.caches[0].clone(), name.clone());
        let (start, read) = (Instant::now(), tokio::spawn(async move { cache.read(&same).await }));

        sleep(A_WHILE / 5).await;
        cluster.caches[1].move_to(&name, "host-2").await?;
        cluster.kill(1).await?;
        drop(view);
        cluster.status(0).await?;
        if start.elapsed() > 3 * A_WHILE {
            return Ok(false);
        }

        assert_eq!(numbers(&read.await??), Vec::from_iter(70..82));
        Ok(true)
    })
    .await
}

#[tokio::test]
async fn an_open_waits_for_half_of_its_timeout_and_keeps_the_rest_for_its_work() -> Result<()> {
    // Only a busy machine makes it take longer. The node would go on waiting for a second.
    eventually("an open has waited, and returned in time", async || {
        let cluster = cluster().await?;
        let _view = pin_a_freed_session(&cluster).await?;

        let start = Instant::now();
        let opened = cluster.caches[0].with_timeout(3 * A_WHILE).open("large").await;

        Ok(opened.is_ok() && (A_WHILE..2 * A_WHILE).contains(&start.elapsed()))
    })
    .await
}

#[tokio::test]
async fn a_new_home_that_lacked_a_chunk_is_asked_again_once_the_old_one_has_let_go() -> Result<()> {
    // On a busy machine the room or the directory's answer may come too late, and then `Full` or a miss is right.
    eventually("the read is whole", async || {
        let cluster = cluster().await?;
        let name = cluster.name_owned_by(2, "moving").await?;
        cluster.caches[1].open(&name).await?.append(blocks(70..82, MIB)).await?;
        let new_home = open_without_fetching(&cluster, 2, &name).await?;
        let view = pin_a_freed_session(&cluster).await?;
        let cache = cluster.caches[0].clone();
        let read = tokio::spawn(async move { cache.read(&name).await });
        eventually("what fits has come", async || Ok(cluster.status(0).await?.fetched_bytes > 0)).await?;

        assert_eq!(new_home.resolve().await?.len(), 12);
        cluster.kill(1).await?;
        drop(view);

        match read.await? {
            Err(Error::Full(_)) => Ok(false),
            read => Ok(numbers(&read?) == Vec::from_iter(70..82)),
        }
    })
    .await
}

/// Makes `host` the home of `name` while it has no room, so that it has none of the bytes until it resolves them.
async fn open_without_fetching(cluster: &Fixture, host: usize, name: &str) -> Result<Session> {
    cluster.switch_relief(false).await?;
    let ballast = cluster.caches[host].open("ballast").await?;
    ballast.append(blocks(100..132, MIB)).await?;
    let pin = ballast.resolve().await?;
    let session = cluster.caches[host].open(name).await?;
    assert!(matches!(session.resolve().await, Err(Error::Full(_))));
    drop(pin);
    cluster.caches[host].free("ballast").await?;
    cluster.switch_relief(true).await?;
    Ok(session)
}

#[tokio::test]
async fn a_view_that_is_never_released_gives_full_and_costs_no_block() -> Result<()> {
    let cluster = cluster().await?;
    let view = pin_a_freed_session(&cluster).await?;

    assert!(matches!(take_a_turn(&cluster).await, Err(Error::Full(_))));

    assert_eq!(numbers(&view), Vec::from_iter(0..24));
    assert_eq!(numbers(&cluster.caches[1].open("large").await?.resolve().await?), Vec::from_iter(50..62));
    Ok(())
}
