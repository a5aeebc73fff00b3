//! What engines still hold when their node exits.

use anyhow::Result;
use futures::future::{join_all, try_join_all};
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
