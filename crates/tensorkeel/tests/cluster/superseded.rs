//! What a handle resolves once its session has been opened again, or has left its host.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::Error;
use tensorkeel_cluster::ClusterOptions;
use tokio::time::sleep;

use crate::fixture::{Fixture, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;

#[tokio::test]
async fn a_handle_does_not_miss_what_its_own_unconfirmed_change_has_cut_off() -> Result<()> {
    // Pausing can take seconds on a busy disk. The owner must still have its lease then.
    let options = ClusterOptions { node_args: vec!["--lease=10s".into()], ..options(3) };
    let cluster = Fixture::without_spares(options).await?;
    for other in [0, 1] {
        let name = cluster.name_owned_by(0, &format!("agent-{other}")).await?;
        let session = cluster.caches[0].open(&name).await?;
        session.append(blocks(0..12, 64)).await?;
        (1..3).try_for_each(|backup| cluster.pause(backup))?;
        let outcome = session.with_timeout(Duration::from_secs(1)).replace_from(0, blocks(20..21, 64)).await;
        assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
        for backup in 1..3 {
            cluster.resume(backup).await?;
        }
        eventually("it has landed", async || Ok(numbers(&session.resolve().await?) == [20])).await?;

        let successor = cluster.caches[other].open(&name).await?;
        successor.append(blocks(21..23, 64)).await?;
        let has_heard = async || Ok(cluster.status(0).await?.home_sessions == 1);
        eventually("host 0 has heard of it", has_heard).await?;

        let found = session.resolve().await?;
        assert_eq!((numbers(&found), found.missed()), (vec![20], 0));

        successor.replace_from(0, blocks(30..34, 64)).await?;
        drop(cluster.caches[0].read(&name).await?);
        let found = session.resolve().await?;
        assert_eq!((numbers(&found), found.missed()), (vec![], 1));
    }
    Ok(())
}

#[tokio::test]
async fn a_handle_counts_the_blocks_of_its_successor_that_it_has_repeated() -> Result<()> {
    let cluster = Fixture::without_spares(options(2)).await?;
    for other in [0, 1] {
        let name = format!("agent-{other}");
        let session = cluster.caches[0].open(&name).await?;
        session.append(blocks(0..4, 64)).await?;
        session.truncate(3).await?;
        cluster.caches[other].open(&name).await?.append(blocks(10..12, 64)).await?;

        session.append(blocks(10..12, 64)).await?;

        for _ in 0..2 {
            let found = session.resolve().await?;
            assert!([0, 1, 2, 10, 11].starts_with(&numbers(&found)));
            assert_eq!(numbers(&found).len() + found.missed() as usize, 5);
            drop(cluster.caches[0].read(&name).await?);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_resolve_that_waits_to_be_let_in_follows_its_session_out_of_a_drain() -> Result<()> {
    let shape = ClusterOptions { memory_bytes: 32 << 20, ..options(4) };
    let (cluster, mut views) = (Fixture::without_spares(shape).await?, Vec::new());
    let session = cluster.caches[0].open("waits").await?;
    session.append(blocks(0..12, MIB / 4)).await?;
    for number in 1..=8 {
        let held = cluster.caches[0].open(&format!("held-{number}")).await?;
        held.append(blocks(100 * number..100 * number + 13, MIB / 4)).await?;
        views.push(held.resolve().await?);
    }
    // The new home has no room for it, so the drain finds a stand-in and drops the copy.
    let ballast = cluster.caches[1].open("ballast").await?;
    ballast.append(blocks(1000..1032, MIB)).await?;
    let _pin = ballast.resolve().await?;
    cluster.caches[1].open("waits").await?;

    let mut waiting = Vec::new();
    let resolve_on = async {
        loop {
            let session = session.clone();
            waiting.push(tokio::spawn(async move { session.resolve().await.map(|found| found.missed()) }));
            sleep(Duration::from_millis(250)).await;
        }
    };
    let drain = async {
        cluster.clients[0].set_draining("host-0", true).await?;
        let has_left = async || Ok(cluster.clients[0].remains("host-0").await?.sessions == 0);
        eventually("its sessions have left", has_left).await
    };
    tokio::select! {
        biased;
        () = resolve_on => {}
        drained = drain => drained?,
    }
    drop(views);

    for resolve in waiting {
        let outcome = resolve.await?;
        assert!(matches!(outcome, Ok(0) | Err(Error::Full(_) | Error::Unavailable(_))), "missed {outcome:?}");
    }
    Ok(())
}
