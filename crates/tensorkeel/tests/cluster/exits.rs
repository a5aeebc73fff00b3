//! What engines still hold when their node exits.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use tensorkeel_client::{Bytes, Source};
use tensorkeel_cluster::{ClusterOptions, Disk};

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, numbers, options};

/// A seal falls into the last moment of only some exits.
const EXITS: u32 = 30;
const HELD_BLOCKS: u32 = 64;
const SESSIONS: u32 = 8;
/// Each is a chunk of its own, so a fetch seals one every few hundred microseconds.
const APPENDS: u32 = 200;
const BLOCK_BYTES: usize = 16 << 10;

/// Fetches go on for a moment on their own threads, and would write their manifests wherever the index has become free.
#[tokio::test]
async fn a_view_keeps_its_blocks_when_its_node_exits_amid_fetches() -> Result<()> {
    let options = ClusterOptions { link_bytes_per_s: Some(20 << 20), ..options(4) };
    let cluster = Fixture::without_spares(options).await?;
    try_join_all((0..SESSIONS).map(async |number| {
        let session = cluster.caches[1 + number as usize % 3].open(&format!("far-{number}")).await?;
        for block in (HELD_BLOCKS + number * APPENDS..).take(APPENDS as usize) {
            session.append(blocks(block..block + 1, BLOCK_BYTES)).await?;
        }
        anyhow::Ok(())
    }))
    .await?;

    for _ in 0..EXITS {
        let client = cluster.connect(0).await?;
        let cache = client.cache(NAMESPACE)?;
        let session = cache.open("near").await?;
        for block in 0..HELD_BLOCKS {
            session.append(blocks(block..block + 1, BLOCK_BYTES)).await?;
        }
        let view = session.resolve().await?;
        cache.free("near").await?;

        let before = client.status().await?.used_bytes;
        let reads = join_all((0..SESSIONS).map(async |number| cache.read(&format!("far-{number}")).await));
        let exit = async {
            eventually("it fetches", async || Ok(client.status().await?.used_bytes > before)).await?;
            anyhow::Ok(cluster.terminate(0).await?)
        };
        tokio::join!(reads, exit).1?;

        assert_eq!(numbers(&view), Vec::from_iter(0..HELD_BLOCKS));
        cluster.restart(0, Disk::Same).await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_memory_of_a_node_that_has_ended_is_freed_apart_from_what_is_viewed() -> Result<()> {
    const MIB: u64 = 1 << 20;
    let cluster = Fixture::without_spares(options(3)).await?;
    let shard = Bytes::from_iter((0..3 * MIB + 1).map(|at| (at % 251) as u8 + 1));
    cluster.clients[0].publish("model", "1", Source::Buffers(vec![("part".into(), shard.clone())])).await?;

    for (host, is_killed) in [(0, true), (1, false)] {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", cluster.pid(host)?))?.flatten();
        let is_arena =
            |path: &_| fs::read_link(path).is_ok_and(|to| to.to_string_lossy().contains("tensorkeel-arena"));
        let arena = File::open(descriptors.map(|entry| entry.path()).find(is_arena).context("no arena")?)?;
        let allocated_bytes = || anyhow::Ok(arena.metadata()?.blocks() * 512);
        // Each has a connection of its own, as three engines would. The fixture's is idle.
        let mut views = Vec::new();
        for range in [0..24, 24..25] {
            let session =
                cluster.connect(host).await?.cache(NAMESPACE)?.open(&format!("{host}-{range:?}")).await?;
            session.append(blocks(range.clone(), MIB as usize)).await?;
            views.push((session.resolve().await?, Vec::from_iter(range)));
        }
        let weights = cluster.connect(host).await?.weights("model", "1").await?.shard("part").await?;
        eventually("the arena is backed", async || Ok(allocated_bytes()? == 128 * MIB)).await?;

        if is_killed {
            cluster.kill(host).await?
        } else {
            cluster.terminate(host).await?
        }

        for most_bytes in [48 * MIB, 20 * MIB] {
            eventually("only the views are left", async || Ok(allocated_bytes()? <= most_bytes)).await?;
            assert!(views.iter().all(|(view, expected)| numbers(view) == *expected) && *weights == *shard);
            views.remove(0);
        }
        drop(weights);
        eventually("nothing is left", async || Ok(allocated_bytes()? == 0)).await?;
        cluster.restart(host, Disk::Same).await?;
    }
    Ok(())
}
