//! What stays and what goes: pins, lifetimes, quotas, dropped namespaces and the sessions of dead hosts.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tensorkeel_client::{Error, Retention};
use tensorkeel_cluster::ClusterOptions;

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;

async fn small(hosts: usize) -> Result<Fixture> {
    Fixture::without_spares(ClusterOptions { memory_bytes: 16 << 20, ..options(hosts) }).await
}

#[tokio::test]
async fn a_pin_follows_its_session_and_holds_against_any_pressure() -> Result<()> {
    let cluster = small(2).await?;
    cluster.caches[0].open("kept").await?.append(blocks(0..8, MIB)).await?;
    cluster.command(1, &["sessions", "pin", "kept"]).await?;
    cluster.command(0, &["move", "kept", "--to", "host-1"]).await?;

    for number in 1..5 {
        cluster.caches[1]
            .open(&format!("other-{number}"))
            .await?
            .append(blocks(number * 8..number * 8 + 6, MIB))
            .await?;
    }
    let large = cluster.caches[1].open("large").await?;
    assert!(matches!(large.append(blocks(100..110, MIB)).await, Err(Error::Full(_))));
    let listed = cluster.command(0, &["sessions", "--home", "host-1", "-n", NAMESPACE]).await?;
    let owner = cluster.name(cluster.owner_of(NAMESPACE, "kept").await?);
    let expected = json!({
        "session": {"name": "kept", "namespace": NAMESPACE},
        "home": "host-1", "owner": owner, "blocks": 8, "bytes": 8 * MIB, "retention": "pinned",
    });
    assert_eq!((&listed["sessions"][0], listed["sessions"].as_array().unwrap().len()), (&expected, 6));
    let fetched = cluster.status(1).await?.fetched_bytes;
    assert_eq!(numbers(&cluster.caches[1].read("kept").await?), Vec::from_iter(0..8));
    assert_eq!(cluster.status(1).await?.fetched_bytes, fetched, "it never left");

    cluster.command(0, &["sessions", "unpin", "kept"]).await?;
    eventually("its room can be used", async || Ok(large.append(blocks(100..110, MIB)).await.is_ok())).await
}

#[tokio::test]
async fn an_idle_session_is_freed_at_its_latest_home_and_one_in_use_is_not() -> Result<()> {
    let (cluster, lifetime) = (small(2).await?, Retention::WhileUsed(Duration::from_millis(100)));
    let mut views = Vec::new();
    for name in ["idle", "viewed"] {
        let session = cluster.caches[0].open(name).await?;
        session.append(blocks(0..2, MIB)).await?;
        views.push((session.resolve().await?, cluster.caches[1].read(name).await?));
        cluster.caches[1].retain(name, lifetime).await?;
    }
    cluster.caches[1].open("idle").await?;
    views.remove(0);

    eventually("the idle one is gone", async || Ok(cluster.caches[0].sessions().await?.len() == 1)).await?;
    assert_eq!(cluster.caches[0].home("viewed").await?.as_str(), "host-0");
    drop(views);
    cluster.nothing_is_left().await
}

#[tokio::test]
async fn a_view_of_a_freed_session_is_no_use_of_the_next_of_its_name_at_its_home() -> Result<()> {
    the_next_session_ends_beside_an_old_view(0).await
}

#[tokio::test]
async fn a_view_of_a_freed_session_is_no_use_of_the_next_of_its_name_on_its_former_home() -> Result<()> {
    the_next_session_ends_beside_an_old_view(1).await
}

#[tokio::test]
async fn resolving_the_handle_of_a_freed_session_is_no_use_of_the_next_of_its_name() -> Result<()> {
    let cluster = small(2).await?;
    let cache = &cluster.caches[0];
    let old = cache.open("agent").await?;
    old.append(blocks(0..2, 64)).await?;
    cache.free("agent").await?;
    cache.open("agent").await?.append(blocks(0..2, 64)).await?;
    let _empty = old.resolve().await?;

    cache.retain("agent", Retention::WhileUsed(Duration::from_secs(3))).await?;

    eventually("it is freed", async || {
        drop(old.resolve().await?);
        drop(old.append_at(0, blocks(0..2, 64)).await);
        tokio::time::sleep(Duration::from_millis(200)).await;
        Ok(matches!(cache.home("agent").await, Err(Error::Miss(_))))
    })
    .await
}

async fn the_next_session_ends_beside_an_old_view(last_home: usize) -> Result<()> {
    let cluster = small(2).await?;
    let (cache, last) = (&cluster.caches[0], &cluster.caches[last_home]);
    let view = async |numbers| {
        let session = cache.open("agent").await?;
        session.append(blocks(numbers, MIB)).await?;
        session.resolve().await
    };
    let old = view(0..2).await?;
    cache.free("agent").await?;
    let new = view(2..4).await?;
    last.open("agent").await?;

    last.retain("agent", Retention::WhileUsed(Duration::from_secs(3))).await?;
    drop(new);

    eventually("it is freed", async || Ok(matches!(last.home("agent").await, Err(Error::Miss(_))))).await?;
    assert_eq!(numbers(&old), [0, 1]);
    Ok(())
}

#[tokio::test]
async fn a_namespace_at_its_quota_evicts_only_its_own_blocks() -> Result<()> {
    let cluster = small(1).await?;
    let (limited, other) = (&cluster.caches[0], cluster.clients[0].cache("other")?);
    other.open("oldest").await?.append(blocks(0..4, MIB)).await?;
    limited.open("early").await?.append(blocks(0..6, MIB)).await?;
    cluster.command(0, &["namespaces", "quota", NAMESPACE, "5MiB"]).await?;

    for number in 1..8 {
        limited.put(blocks(number * 10..number * 10 + 2, MIB)).await?;
        limited.open(&format!("agent-{number}")).await?.append(blocks(number..number + 2, MIB)).await?;
        let held = cluster.clients[0].namespaces().await?.remove(0);
        assert!(held.quota_bytes == Some(5 << 20) && held.bytes <= 5 << 20, "{held:?}");
    }

    assert_eq!(numbers(&limited.read("agent-7").await?), [7, 8]);
    assert!(matches!(limited.open("agent-7").await?.append(blocks(90..94, MIB)).await, Err(Error::Full(_))));
    assert_eq!(numbers(&other.read("oldest").await?), [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn an_append_that_its_quota_refuses_evicts_nothing_of_other_namespaces() -> Result<()> {
    let cluster = small(1).await?;
    let (limited, other) = (&cluster.caches[0], cluster.clients[0].cache("other")?);
    let most = (cluster.clients[0].status().await?.capacity_bytes / MIB as u64 * 3 / 4) as u32;
    other.open("idle").await?.append(blocks(0..most, MIB)).await?;
    cluster.command(0, &["namespaces", "quota", NAMESPACE, "1MiB"]).await?;

    let refused = limited.open("greedy").await?.append(blocks(0..most, MIB)).await;

    assert!(matches!(refused, Err(Error::Full(_))));
    assert_eq!(numbers(&other.read("idle").await?), Vec::from_iter(0..most));
    Ok(())
}

#[tokio::test]
async fn a_put_that_its_quota_refuses_evicts_nothing_of_other_namespaces() -> Result<()> {
    let cluster = small(1).await?;
    let other = cluster.clients[0].cache("other")?;
    other.open("idle").await?.append(blocks(0..12, MIB)).await?;
    cluster.command(0, &["namespaces", "quota", NAMESPACE, "1MiB"]).await?;

    assert!(matches!(cluster.caches[0].put(blocks(0..12, MIB)).await, Err(Error::Full(_))));

    assert_eq!(numbers(&other.read("idle").await?), Vec::from_iter(0..12));
    Ok(())
}

#[tokio::test]
async fn a_dropped_namespace_leaves_nothing_on_any_host() -> Result<()> {
    let cluster = small(3).await?;
    let other = cluster.clients[0].cache("other")?;
    other.open("agent-0").await?.append(blocks(0..2, 4096)).await?;
    for (number, cache) in (0..30).zip(cluster.caches.iter().cycle()) {
        cache.open(&format!("agent-{number}")).await?.append(blocks(number..number + 2, 4096)).await?;
        cache.put(blocks(100 + number..101 + number, 4096)).await?;
    }
    cluster.caches[0].retain("agent-1", Retention::Pinned).await?;
    cluster.caches[0].read("agent-2").await?;

    assert_eq!(cluster.command(2, &["namespaces", "drop", NAMESPACE]).await?["freed_sessions"], 30);

    assert_eq!(numbers(&other.read("agent-0").await?), [0, 1]);
    other.free("agent-0").await?;
    cluster.nothing_is_left().await
}

#[tokio::test]
async fn a_dead_hosts_sessions_are_forgotten_unless_a_copy_is_left() -> Result<()> {
    let node_args = vec!["--spare-copies=never".into(), "--forget-lost-after=500ms".into()];
    let cluster = Fixture::with(ClusterOptions { node_args, ..options(3) }).await?;
    for name in ["copied", "lost", "reopened"] {
        let session = cluster.caches[0].open(name).await?;
        session.append(vec![(tensorkeel_client::Key::new(name.as_bytes())?, vec![1; 4096].into())]).await?;
    }
    cluster.caches[1].read("copied").await?;
    cluster.kill(0).await?;
    assert_eq!(cluster.caches[2].open("reopened").await?.resolve().await?.missed(), 1);

    cluster.restart(0, false).await?;
    eventually("one is forgotten", async || Ok(cluster.caches[2].sessions().await?.len() < 3)).await?;

    assert!(matches!(cluster.caches[2].read("lost").await, Err(Error::Miss(_))));
    assert_eq!(cluster.caches[2].read("copied").await?.len(), 1);
    assert_eq!(cluster.caches[2].home("reopened").await?.as_str(), "host-2");
    Ok(())
}

#[tokio::test]
async fn a_deposed_owner_does_not_list_from_its_old_state() -> Result<()> {
    let cluster = small(4).await?;
    let name = cluster.name_owned_by(0, "late").await?;
    cluster.isolate(0).await?;
    eventually("another host has the shard", async || Ok(cluster.caches[1].open(&name).await.is_ok()))
        .await?;

    // The calls begin while host 0 still takes itself for the owner.
    let rejoined = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        cluster.heal().await
    };
    let (listed, rejoined) = tokio::join!(cluster.caches[0].sessions(), rejoined);
    rejoined?;
    assert_eq!(listed?.len(), 1);
    Ok(())
}
