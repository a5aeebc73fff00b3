//! Appends over a session's own blocks, when there is no room for both the old and the new.

use anyhow::Result;
use tensorkeel_client::{Error, Position, Retention, Session};
use tensorkeel_cluster::ClusterOptions;

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;

/// One host with room for 16 MiB, by its quota or by its memory, and an empty session.
async fn tight(by_quota: bool) -> Result<(Fixture, Session)> {
    let memory_bytes = if by_quota { 64 << 20 } else { 16 << 20 };
    let cluster = Fixture::without_spares(ClusterOptions { memory_bytes, ..options(1) }).await?;
    if by_quota {
        cluster.command(0, &["namespaces", "quota", NAMESPACE, "16MiB"]).await?;
    }
    let session = cluster.caches[0].open("agent").await?;
    Ok((cluster, session))
}

#[tokio::test]
async fn a_session_that_is_over_its_quota_can_be_truncated() -> Result<()> {
    let (cluster, session) = tight(true).await?;
    session.append(blocks(0..12, MIB)).await?;
    cluster.caches[0].retain("agent", Retention::Pinned).await?;
    cluster.command(0, &["namespaces", "quota", NAMESPACE, "6MiB"]).await?;
    let mut number = 20;
    eventually("the quota is in force", async || {
        number += 1;
        Ok(matches!(session.append(blocks(number..number + 1, 64)).await, Err(Error::Full(_))))
    })
    .await?;

    session.truncate(4).await?;

    assert_eq!(numbers(&session.resolve().await?), Vec::from_iter(0..4));
    Ok(())
}

#[tokio::test]
async fn an_append_that_has_landed_can_be_repeated_without_room_for_a_second_copy() -> Result<()> {
    for (by_quota, position) in
        [(true, Position::End), (false, Position::End), (true, Position::Replacing(0))]
    {
        let (cluster, session) = tight(by_quota).await?;
        // So that the repeat cannot get its room by evicting.
        cluster.caches[0].retain("agent", Retention::Pinned).await?;
        // This leaves the handle as `Unconfirmed` does.
        drop(session.commit(position, blocks(0..10, MIB)).await?);

        assert!(matches!(session.append(blocks(20..30, MIB)).await, Err(Error::Full(_))));
        session.commit(position, blocks(0..10, MIB)).await?.accept();

        assert_eq!((session.len(), numbers(&session.resolve().await?)), (10, Vec::from_iter(0..10)));
    }
    Ok(())
}

#[tokio::test]
async fn a_superseded_handle_cannot_cut_a_session_with_blocks_that_need_no_room() -> Result<()> {
    let (cluster, old) = tight(true).await?;
    old.append(blocks(0..12, MIB)).await?;
    cluster.caches[0].open("agent").await?.append(blocks(12..13, MIB)).await?;

    old.append_at(0, blocks(0..12, MIB)).await?;
    assert!(matches!(old.replace_from(0, blocks(0..12, MIB)).await, Err(Error::Moved(_))));

    assert_eq!(numbers(&cluster.caches[0].read("agent").await?), Vec::from_iter(0..13));
    Ok(())
}

#[tokio::test]
async fn a_replace_evicts_nothing_that_stays_is_pinned_or_is_another_handles() -> Result<()> {
    for by_quota in [true, false] {
        let (cluster, old) = tight(by_quota).await?;
        let cache = &cluster.caches[0];
        old.append(blocks(0..10, MIB)).await?;
        let session = cache.open("agent").await?;
        let is_refused = async |session: &Session, count: u32| {
            let outcome = session.replace_from(1, blocks(20..20 + count, MIB)).await;
            let is_whole = numbers(&cache.read("agent").await?) == Vec::from_iter(0..10);
            anyhow::Ok(is_whole && matches!(outcome, Err(Error::Full(_) | Error::Moved(_))))
        };

        assert!(is_refused(&old, 9).await?);
        assert!(is_refused(&session, 16).await?);
        let view = session.resolve().await?;
        assert!(is_refused(&session, 9).await?);
        drop(view);
        cache.retain("agent", Retention::Pinned).await?;
        assert!(is_refused(&session, 9).await?);
    }
    Ok(())
}
