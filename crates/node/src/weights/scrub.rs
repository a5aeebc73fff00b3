//! Finds rot in the weights that are in memory, which may lie there for months, and has it mended.
//!
//! A rotten chunk becomes a missing one. So an engine that opens its version waits for it like for any other, and
//! one that has it pinned sees the right bytes come back.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tensorkeel_core::weights::{Blob, CHUNK_BYTES};
use tensorkeel_core::{Error, Result};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout_at};

use super::Weights;
use crate::scrubber::{SLICE_BYTES, pause};

/// Memory rots less than disks do, and every node has weights in it.
const SCRUB_INTERVALS_PER_PASS: u32 = 10;
const SLICE_CHUNKS: usize = SLICE_BYTES as usize / CHUNK_BYTES;

impl Weights {
    /// Reads all shards again and again.
    pub(crate) async fn scrub(self: Rc<Self>, scrub_interval: Duration) {
        let pass = scrub_interval * SCRUB_INTERVALS_PER_PASS;
        loop {
            sleep(pause(pass, 0, 0)).await;
            let blobs = self.cache.blobs();
            let chunks: usize = blobs.iter().map(Blob::chunks).sum();
            let all = blobs.iter().flat_map(|blob| (0..blob.chunks()).map(|index| (*blob, index)));
            let mut all = all.peekable();
            while all.peek().is_some() {
                self.scrub_slice(all.by_ref().take(SLICE_CHUNKS).collect()).await;
                sleep(pause(pass, SLICE_BYTES, (chunks * CHUNK_BYTES) as u64)).await;
            }
        }
    }

    /// Reads what has not been read of a shard since the `open` with this number, and has any rot mended.
    ///
    /// A model's ranks open it at about the same time, so one pass serves them all.
    pub(super) async fn check(&self, blob: Blob, open: u64, deadline: Instant) -> Result<()> {
        let Some(shard) = self.cache.get(&blob) else { return Ok(()) };
        let late = || Error::Unavailable("the weights could not be checked in time".into());
        let _alone = timeout_at(deadline, shard.checking.lock()).await.map_err(|_| late())?;
        let due = shard.unchecked_since(open);
        let slices = due.chunks(SLICE_CHUNKS).take_while(|_| Instant::now() < deadline);
        let read = |slice: &[usize]| self.scrub_slice(slice.iter().map(|&index| (blob, index)).collect());
        let done = stream::iter(slices).map(read).buffer_unordered(self.processors).count().await;
        (done == due.len().div_ceil(SLICE_CHUNKS)).then_some(()).ok_or_else(late)
    }

    async fn scrub_slice(&self, mut chunks: Vec<(Blob, usize)>) {
        let cache = self.cache.clone();
        let rotten = spawn_blocking(move || {
            chunks.retain(|(blob, index)| cache.get(blob).is_some_and(|shard| shard.is_rotten(*index)));
            chunks
        });
        let rotten = rotten.await.unwrap_or_default();
        for (blob, index) in &rotten {
            tracing::error!(?blob, chunk = index, "weights have rotted in memory, and are loaded again");
            self.cache.get(blob).inspect(|shard| shard.give_up(*index));
            self.spreads().iter().for_each(|spread| spread.reload(blob));
        }
        self.damaged_chunks.update(|chunks| chunks + u64::from(!rotten.is_empty()));
    }
}
