//! Thousands of one engine's calls at once.

use anyhow::Result;
use futures::FutureExt;
use tensorkeel_cluster::ClusterOptions;

use crate::fixture::{Fixture, blocks, numbers, options};

const CHUNKS: u32 = 500;

#[tokio::test]
async fn resolves_that_wait_for_one_session_hold_little_and_keep_no_local_hit_waiting() -> Result<()> {
    let options = ClusterOptions { link_bytes_per_s: Some(1 << 20), ..options(2) };
    let cluster = Fixture::without_spares(options).await?;
    let far = cluster.caches[1].open("long").await?;
    for number in 0..CHUNKS {
        far.append(blocks(number..number + 1, 64)).await?;
    }
    let _first = cluster.caches[0].read("long").await?;
    // These take half a minute to cross the link.
    far.append(blocks(CHUNKS..CHUNKS + 32, 1 << 20)).await?;
    let near = cluster.caches[0].open("long").await?;
    let before = cluster.status(0).await?.heap_bytes;

    let mut flood = Vec::from_iter((0..4000).map(|_| Box::pin(near.resolve())));
    flood.retain_mut(|resolve| resolve.now_or_never().is_none());

    let grown = cluster.status(0).await?.heap_bytes.saturating_sub(before);
    assert!(grown < 80 << 20, "the heap has grown by {grown} bytes");
    let hit = near.resolve_early(u32::MAX, CHUNKS).await?;
    assert_eq!(numbers(&hit)[..CHUNKS as usize], Vec::from_iter(0..CHUNKS));
    Ok(())
}
