//! A host whose memory is held by a view of a session that was freed, as when its engine has fallen behind.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Blocks, Error};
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
async fn a_view_that_is_never_released_gives_full_and_costs_no_block() -> Result<()> {
    let cluster = cluster().await?;
    let view = pin_a_freed_session(&cluster).await?;

    assert!(matches!(take_a_turn(&cluster).await, Err(Error::Full(_))));

    assert_eq!(numbers(&view), Vec::from_iter(0..24));
    assert_eq!(numbers(&cluster.caches[1].open("large").await?.resolve().await?), Vec::from_iter(50..62));
    Ok(())
}
