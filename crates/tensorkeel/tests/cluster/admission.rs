//! A host whose memory is held by a view of a session that was freed, as when its engine has fallen behind.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Blocks, Error, Session};
use tensorkeel_cluster::ClusterOptions;
use tokio::task::JoinHandle;

use crate::fixture::{Fixture, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;
/// So that no test depends on how soon it gets round to releasing a view.
const FOR_EVER: &str = "1h";

/// Three hosts of 32 MiB, which wait this long for a view. Host 1 has `large`, of 12 MiB.
async fn cluster(release_wait: &str) -> Result<Fixture> {
    let node_args = vec![format!("--release-wait={release_wait}")];
    let cluster =
        Fixture::without_spares(ClusterOptions { memory_bytes: 32 << 20, node_args, ..options(3) }).await?;
    cluster.caches[1].open("large").await?.append(blocks(50..62, MIB)).await?;
    cluster.switch_migration(true).await?;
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

/// Starts `call`, and returns once host 0 has it waiting for memory.
async fn kept_waiting(
    cluster: &Fixture,
    call: impl Future<Output = Result<Blocks, Error>> + Send + 'static,
) -> Result<JoinHandle<Result<Blocks, Error>>> {
    let call = tokio::spawn(call);
    let is_waiting = async || Ok(cluster.status(0).await?.waiting_reservations > 0 || call.is_finished());
    eventually("it waits for memory", is_waiting).await?;
    assert!(!call.is_finished(), "the call did not wait");
    Ok(call)
}

#[tokio::test]
async fn a_turn_waits_for_the_view_to_be_released_instead_of_failing() -> Result<()> {
    let cluster = cluster(FOR_EVER).await?;
    let (view, cache) = (pin_a_freed_session(&cluster).await?, cluster.caches[0].clone());
    let turn = kept_waiting(&cluster, async move { cache.open("large").await?.resolve().await }).await?;

    drop(view);

    assert_eq!(numbers(&turn.await??), Vec::from_iter(50..62));
    Ok(())
}

#[tokio::test]
async fn a_read_that_waits_for_room_follows_its_session_to_another_host() -> Result<()> {
    let cluster = cluster(FOR_EVER).await?;
    let name = cluster.name_owned_by(2, "moving").await?;
    cluster.caches[1].open(&name).await?.append(blocks(70..82, MIB)).await?;
    let (view, cache, same) = (pin_a_freed_session(&cluster).await?, cluster.caches[0].clone(), name.clone());
    let read = kept_waiting(&cluster, async move { cache.read(&same).await }).await?;

    cluster.caches[1].move_to(&name, "host-2").await?;
    cluster.kill(1).await?;
    drop(view);

    assert_eq!(numbers(&read.await??), Vec::from_iter(70..82));
    Ok(())
}

#[tokio::test]
async fn an_append_that_waits_in_vain_is_told_full_within_its_timeout() -> Result<()> {
    let cluster = cluster(FOR_EVER).await?;
    let _view = pin_a_freed_session(&cluster).await?;
    let session = cluster.caches[0].open("next").await?.with_timeout(Duration::from_secs(4));

    assert!(matches!(session.append(blocks(70..82, MIB)).await, Err(Error::Full(_))));
    Ok(())
}

#[tokio::test]
async fn a_new_home_that_lacked_a_chunk_is_asked_again_once_the_old_one_has_let_go() -> Result<()> {
    let cluster = cluster(FOR_EVER).await?;
    let name = cluster.name_owned_by(2, "moving").await?;
    cluster.caches[1].open(&name).await?.append(blocks(70..82, MIB)).await?;
    let new_home = open_without_fetching(&cluster, 2, &name).await?;
    let (view, cache) = (pin_a_freed_session(&cluster).await?, cluster.caches[0].clone());
    let read = kept_waiting(&cluster, async move { cache.read(&name).await }).await?;

    assert_eq!(new_home.resolve().await?.len(), 12);
    cluster.kill(1).await?;
    drop(view);

    assert_eq!(numbers(&read.await??), Vec::from_iter(70..82));
    Ok(())
}

/// Makes `host` the home of `name` while it has no room, so that it has none of the bytes until it resolves them.
async fn open_without_fetching(cluster: &Fixture, host: usize, name: &str) -> Result<Session> {
    cluster.switch_migration(false).await?;
    let ballast = cluster.caches[host].open("ballast").await?;
    ballast.append(blocks(100..132, MIB)).await?;
    let pin = ballast.resolve().await?;
    let session = cluster.caches[host].open(name).await?;
    assert!(matches!(session.resolve().await, Err(Error::Full(_))));
    drop(pin);
    cluster.caches[host].free("ballast").await?;
    cluster.switch_migration(true).await?;
    Ok(session)
}

#[tokio::test]
async fn a_view_that_is_never_released_gives_full_and_costs_no_block() -> Result<()> {
    let cluster = cluster("1s").await?;
    let view = pin_a_freed_session(&cluster).await?;

    assert!(matches!(cluster.caches[0].open("large").await?.resolve().await, Err(Error::Full(_))));

    assert_eq!(numbers(&view), Vec::from_iter(0..24));
    assert_eq!(numbers(&cluster.caches[1].open("large").await?.resolve().await?), Vec::from_iter(50..62));
    Ok(())
}
