//! What a handle resolves once its session has been opened again, or has left its host.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_client::{Error, Position, Session};
use tensorkeel_cluster::{ClusterOptions, Disk, Members};
use tokio::time::sleep;

use crate::fixture::{Fixture, blocks, eventually, numbers, options};
use crate::sharing::keys;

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

/// How many blocks a resolve gives or misses. A stream must count the same.
async fn counted(session: &Session) -> Result<u32> {
    let (found, mut stream, mut streamed) = (session.resolve().await?, session.stream(u32::MAX), 0);
    while let Some(batch) = stream.next().await? {
        streamed += batch.len() + batch.missed();
    }
    assert_eq!(streamed, found.len() + found.missed());
    Ok(streamed)
}

#[tokio::test]
async fn a_handle_counts_an_unconfirmed_change_whatever_becomes_of_its_session() -> Result<()> {
    let options = ClusterOptions { node_args: vec!["--lease=10s".into()], ..options(3) };
    let cluster = Fixture::without_spares(options).await?;
    for (at, len) in [(0, 1), (12, 13)] {
        let name = cluster.name_owned_by(0, &format!("agent-{at}")).await?;
        let session = cluster.caches[0].open(&name).await?;
        session.append(blocks(0..12, 64)).await?;
        (1..3).try_for_each(|backup| cluster.pause(backup))?;
        let outcome = session.with_timeout(Duration::from_secs(1)).replace_from(at, blocks(20..21, 64)).await;
        assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
        for backup in 1..3 {
            cluster.resume(backup).await?;
        }

        // It waits behind the change, which the handle itself never sees.
        let opened = async || Ok(cluster.caches[0].open(&name).await.is_ok());
        eventually("it has been opened again", opened).await?;
        let landed = cluster.caches[0].read(&name).await?.len();
        assert!([len, 12].contains(&landed));
        assert_eq!((counted(&session).await?, session.len()), (landed, 12));
        for later in [30, 40] {
            cluster.caches[0].open(&name).await?.replace_from(0, blocks(later..later + 4, 64)).await?;
            assert_eq!(counted(&session).await?, landed);
        }
        cluster.caches[0].free(&name).await?;
        assert_eq!(counted(&session).await?, landed);
    }
    Ok(())
}

/// Its handle must give no count, unless the caller asks for so few blocks that the change cannot matter.
async fn assert_in_doubt(session: &Session, least: u32) -> Result<()> {
    let outcomes = (session.resolve().await, session.stream(least + 1).next().await);
    assert!(matches!(outcomes, (Err(Error::Moved(_)), Err(Error::Moved(_)))), "{outcomes:?}");
    let sure = session.resolve_first(least).await?;
    assert_eq!(sure.len() + sure.missed(), least);
    Ok(())
}

#[tokio::test]
async fn a_freed_handle_gives_no_count_if_its_node_died_before_it_heard_of_a_change() -> Result<()> {
    let options = ClusterOptions { node_args: vec!["--lease=10s".into()], ..options(3) };
    let (cluster, mut sessions) = (Fixture::without_spares(options).await?, Vec::new());
    // Each change would leave the length that is one more than its position.
    for at in [0, 12, 11] {
        let session =
            cluster.caches[0].open(&cluster.name_owned_by(0, &format!("agent-{at}")).await?).await?;
        session.append(blocks(0..12, 64)).await?;
        sessions.push((at, session));
    }
    (1..3).try_for_each(|backup| cluster.pause(backup))?;
    let change = async |(at, session): &(u32, Session)| {
        let outcome =
            session.with_timeout(Duration::from_secs(1)).replace_from(*at, blocks(20..21, 64)).await;
        ensure!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
        Ok(())
    };
    try_join_all(sessions.iter().map(change)).await?;
    cluster.kill(0).await?;
    for backup in 1..3 {
        cluster.resume(backup).await?;
    }
    cluster.restart(0, false).await?;
    for (_, session) in &sessions {
        let is_freed = async || Ok(cluster.caches[0].free(session.name().as_str()).await.is_ok());
        eventually("it has been freed", is_freed).await?;
    }

    assert_in_doubt(&sessions[0].1, 1).await?;
    assert_in_doubt(&sessions[1].1, 12).await?;
    assert_eq!(counted(&sessions[2].1).await?, 12);

    // A turn goes on by its keys, and counts those.
    let prompt = keys(100..120);
    eventually("they are put", async || Ok(cluster.caches[0].put(blocks(100..105, 64)).await.is_ok()))
        .await?;
    let (turn, mut streamed) = (sessions[0].1.turn(), (Vec::new(), 0));
    let (found, mut stream) = (turn.resolve(&prompt[..]).await?, turn.stream(prompt));
    while let Some(batch) = stream.next().await? {
        streamed = ([streamed.0, numbers(&batch)].concat(), batch.missed());
    }
    assert_eq!(streamed, (Vec::from_iter(100..105), 15));
    assert_eq!((numbers(&found), found.missed()), streamed);
    assert!(matches!(turn.append(5, blocks(105..106, 64)).await, Err(Error::Moved(_))));
    Ok(())
}

#[tokio::test]
async fn a_freed_handle_counts_a_change_whose_caller_was_interrupted() -> Result<()> {
    let cluster = Fixture::without_spares(options(1)).await?;
    let session = cluster.caches[0].open("agent").await?;
    session.append(blocks(0..12, 64)).await?;

    drop(session.commit(Position::Replacing(2), blocks(20..21, 64)).await?);
    cluster.caches[0].free("agent").await?;

    assert_eq!((counted(&session).await?, session.len()), (3, 12));
    Ok(())
}

#[tokio::test]
async fn a_handle_counts_what_it_has_repeated_after_its_host_has_restarted() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let session = cluster.caches[0].open("agent").await?;
    session.append(blocks(0..4, 64)).await?;
    session.truncate(3).await?;
    let successor = cluster.caches[1].open("agent").await?;
    successor.append(blocks(10..12, 64)).await?;
    session.append(blocks(10..12, 64)).await?;
    drop(successor.resolve().await?);

    cluster.kill(0).await?;
    cluster.restart(0, Disk::Same).await?;

    eventually("it is listed again", async || Ok(cluster.caches[0].read("agent").await.is_ok())).await?;
    assert_eq!(counted(&session).await?, 5);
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

#[tokio::test]
async fn a_handle_that_repeats_a_replacement_of_which_its_host_has_not_heard_loses_what_was_replaced()
-> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    cluster.metadata().pause(Members::All)?;
    let (mut handles, changes) = (Vec::new(), [(1, 7..8, vec![0, 7]), (0, 0..1, vec![0])]);
    // With many, the host takes a while to ask about them all.
    for number in 0..64 {
        let name = cluster.name_owned_by(1, &format!("agent-{number}")).await?;
        let handle = cluster.caches[0].open(&name).await?;
        handle.append(blocks(0..1, 64)).await?;
        handle.append(blocks(1..2, 64)).await?;
        handles.push((handle, &changes[number % 2]));
    }
    cluster.isolate(0).await?;
    for (handle, (at, new, _)) in &handles {
        eventually("its successor has replaced blocks", async || {
            let Ok(successor) = cluster.caches[1].open(handle.name().as_str()).await else {
                return Ok(false);
            };
            Ok(successor.replace_from(*at, blocks(new.clone(), 64)).await.is_ok())
        })
        .await?;
    }

    let repeats = handles.iter().map(async |(handle, (at, new, own))| {
        let repeat = async || Ok(handle.replace_from(*at, blocks(new.clone(), 64)).await.is_ok());
        eventually("it is repeated", repeat).await?;
        let found = numbers(&handle.resolve().await?);
        ensure!(own.starts_with(&found), "it has {own:?}, and got {found:?}");
        Ok(())
    });
    tokio::try_join!(try_join_all(repeats), async { Ok(cluster.heal().await?) })?;
    Ok(())
}
