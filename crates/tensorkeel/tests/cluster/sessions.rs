//! Sessions on a healthy cluster: where bytes travel, and what becomes of memory.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::Error;
use tensorkeel_cluster::ClusterOptions;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{BLOCK_BYTES, Fixture, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;

async fn one_host(memory_bytes: u64) -> Result<Fixture> {
    Fixture::with(ClusterOptions { hosts: 1, memory_bytes, metadata_members: 1, ..Default::default() }).await
}

#[tokio::test]
async fn a_resolve_shows_an_unconfirmed_append_once_it_has_landed_and_the_handle_s_end_stays() -> Result<()> {
    // Pausing can take seconds on a busy disk. The owner must still have its lease then, and not have gone on alone.
    let options = ClusterOptions { node_args: vec!["--lease=10s".into()], ..options(3) };
    let cluster = Fixture::without_spares(options).await?;
    let session = cluster.caches[0].open(&cluster.name_owned_by(0, "agent").await?).await?;
    session.append(blocks(0..2, 64)).await?;
    (1..3).try_for_each(|backup| cluster.pause(backup))?;
    let outcome = session.with_timeout(Duration::from_millis(500)).append(blocks(2..4, 64)).await;
    assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
    assert_eq!(numbers(&session.resolve().await?), [0, 1]);
    for backup in 1..3 {
        cluster.resume(backup).await?;
    }

    eventually("it has landed", async || Ok(numbers(&session.resolve().await?) == [0, 1, 2, 3])).await?;

    assert_eq!(numbers(&session.resolve_first(session.len()).await?), [0, 1]);
    assert!(matches!(session.append(blocks(4..5, 64)).await, Err(Error::Conflict(_))));
    session.append(blocks(2..4, 64)).await?;
    assert_eq!((session.len(), numbers(&session.resolve().await?)), (4, vec![0, 1, 2, 3]));
    Ok(())
}

#[tokio::test]
async fn a_session_follows_its_turns_and_each_block_reaches_a_host_once() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let name = cluster.name_owned_by(3, "agent").await?;
    let first = cluster.caches[0].open(&name).await?;
    first.append(blocks(0..20, BLOCK_BYTES)).await?;

    let second = cluster.caches[1].open(&name).await?;
    for _ in 0..2 {
        assert_eq!(numbers(&second.resolve().await?), Vec::from_iter(0..20));
        assert_eq!(cluster.status(1).await?.fetched_bytes, 20 * BLOCK_BYTES as u64);
    }
    second.append(blocks(20..22, BLOCK_BYTES)).await?;
    assert!(matches!(first.append(blocks(30..31, 64)).await, Err(Error::Moved(_))));
    assert_eq!(
        numbers(&first.resolve().await?),
        Vec::from_iter(0..20),
        "a superseded handle keeps its snapshot"
    );

    let back = cluster.caches[0].open(&name).await?;
    assert_eq!(numbers(&back.resolve().await?), Vec::from_iter(0..22));
    assert_eq!(cluster.status(0).await?.fetched_bytes, 2 * BLOCK_BYTES as u64);
    assert!(cluster.status(3).await?.sent_bytes < BLOCK_BYTES as u64, "no payload passes through the owner");

    cluster.caches[2].free(&name).await?;
    assert!(matches!(cluster.caches[0].read(&name).await, Err(Error::Miss(_))));
    cluster.nothing_is_left().await
}

#[tokio::test]
async fn repeating_an_append_in_any_grouping_changes_nothing() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let session = cluster.caches[0].open("agent").await?;
    let versions = session.append(blocks(0..6, 64)).await?;

    assert_eq!(session.append_at(2, blocks(2..4, 64)).await?, versions[2..4]);
    assert_eq!(session.append_at(4, blocks(4..8, 64)).await?[..2], versions[4..]);
    assert!(matches!(session.append_at(3, blocks(9..10, 64)).await, Err(Error::Conflict(_))));
    assert!(matches!(session.append_at(9, blocks(9..10, 64)).await, Err(Error::Invalid(_))));

    let elsewhere = cluster.caches[1].open("agent").await?;
    session.append_at(4, blocks(4..8, 64)).await?;
    assert_eq!(numbers(&elsewhere.resolve().await?), Vec::from_iter(0..8));
    Ok(())
}

#[tokio::test]
async fn a_fork_shares_its_parents_bytes_and_outlives_it() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    cluster.caches[0].open("prompt").await?.append(blocks(0..8, BLOCK_BYTES)).await?;
    let one = cluster.caches[1].fork("prompt", "one", Some(5)).await?;
    cluster.caches[1].fork("prompt", "two", None).await?;
    assert_eq!(cluster.status(1).await?.used_bytes, 8 * BLOCK_BYTES as u64);

    cluster.caches[0].free("prompt").await?;
    one.append(blocks(50..51, 64)).await?;

    assert_eq!(numbers(&cluster.caches[2].read("one").await?), [0, 1, 2, 3, 4, 50]);
    assert!(matches!(cluster.caches[1].fork("prompt", "three", None).await, Err(Error::Miss(_))));
    assert!(matches!(cluster.caches[1].fork("one", "two", None).await, Err(Error::Conflict(_))));
    Ok(())
}

#[tokio::test]
async fn full_memory_costs_the_idlest_session_its_tail() -> Result<()> {
    let cluster = one_host(32 << 20).await?;
    let cache = &cluster.caches[0];
    let (idle, recent, busy) =
        (cache.open("idle").await?, cache.open("recent").await?, cache.open("busy").await?);
    idle.append(blocks(0..12, MIB)).await?;
    recent.append(blocks(20..32, MIB)).await?;

    busy.append(blocks(40..52, MIB)).await?;

    let rest = idle.resolve().await?;
    assert_eq!((numbers(&rest), rest.missed()), (Vec::from_iter(0..8), 4));
    assert_eq!(numbers(&recent.resolve().await?), Vec::from_iter(20..32));
    Ok(())
}

#[tokio::test]
async fn a_request_that_cannot_fit_evicts_nothing() -> Result<()> {
    let cluster = one_host(32 << 20).await?;
    let (other, greedy) = (cluster.caches[0].open("other").await?, cluster.caches[0].open("greedy").await?);
    other.append(blocks(0..4, MIB)).await?;
    greedy.append(blocks(10..34, MIB)).await?;

    assert!(matches!(greedy.append(blocks(40..52, MIB)).await, Err(Error::Full(_))));

    assert_eq!(numbers(&other.resolve().await?), Vec::from_iter(0..4));
    assert_eq!(numbers(&greedy.resolve().await?), Vec::from_iter(10..34));
    Ok(())
}

#[tokio::test]
async fn garbage_on_a_nodes_port_costs_only_that_connection() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..4, BLOCK_BYTES)).await?;
    let (oversized, truncated, future_version) = ([0xff; 64], [100, 0, 0, 0, 1], *b"\x06\0\0\0keel\xff\xff");
    for member in cluster.clients[0].map().await?.members {
        for garbage in [&oversized[..], &truncated, &future_version] {
            let mut stream = TcpStream::connect(&member.address).await?;
            stream.write_all(garbage).await?;
            stream.shutdown().await?;
            let mut answer = Vec::new();
            drop(stream.read_to_end(&mut answer).await);
            assert!(garbage != future_version || String::from_utf8_lossy(&answer).contains("protocol"));
        }
    }
    assert_eq!(numbers(&cluster.caches[2].read("agent").await?), Vec::from_iter(0..4));
    Ok(())
}

#[tokio::test]
async fn the_heap_follows_the_chunks_and_freed_sessions_leave_nothing_in_it() -> Result<()> {
    let cluster = one_host(16 << 20).await?;
    let heap_bytes = async || anyhow::Ok(cluster.status(0).await?.heap_bytes);
    let come_and_go = async |round: u32| {
        let sessions = || (round * 300..).take(300).map(|number| (number, format!("agent-{number}")));
        for (number, name) in sessions() {
            cluster.caches[0].open(&name).await?.append(blocks(number..number + 1, 64)).await?;
        }
        let full = cluster.status(0).await?;
        for (_, name) in sessions() {
            cluster.caches[0].free(&name).await?;
        }
        cluster.nothing_is_left().await.map(|()| full)
    };
    // The first round sizes the tables.
    let (full, emptied) = (come_and_go(0).await?, heap_bytes().await?);
    assert!(full.chunks == 300 && full.heap_bytes > emptied + 300 * 200, "{full:?}, and then {emptied}");
    // What a node keeps for a few seconds would otherwise hide a leak of its size.
    tokio::time::sleep(std::time::Duration::from_secs(7)).await;
    let emptied = heap_bytes().await?;

    for round in 1..=8 {
        come_and_go(round).await?;
    }

    // A shard remembers the names that it has freed lately, in 18 bytes each.
    let limit = emptied + 8 * 300 * (18 + 16);
    eventually("the heap is as it was", async || Ok(heap_bytes().await? < limit)).await
}
