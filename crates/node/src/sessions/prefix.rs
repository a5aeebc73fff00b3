//! Waits for gathered blocks, and hands out the longest prefix that could be had.

use tensorkeel_core::engine::View;
use tensorkeel_core::{ChunkRef, Error, NodeId, Result, SessionId, Version};
use tensorkeel_memory::Chunk;
use tokio::time::{Instant, timeout_at};

use super::holdings::{Bytes, Gathered, InUse, MAX_SOURCES};
use crate::engines::Engine;
use crate::fetch::FetchError;

/// Consecutive blocks from a session's start, all in local memory unless they were left out.
pub(crate) struct Prefix {
    pub(super) chunks: Vec<(ChunkRef, Chunk)>,
    /// Where it ends, counted from the start of the session.
    pub(crate) blocks: u32,
    /// The next block is on its way, as opposed to missing.
    continues: bool,
    /// If no holder gave the next block, those that were asked for it.
    pub(super) asked_in_vain: Option<Vec<NodeId>>,
    pub(super) in_use: InUse,
}

impl Gathered {
    /// Waits until `at_least` blocks are here or one is known to be missing, and takes all that are here then.
    pub(crate) async fn wait(self, session: &SessionId, at_least: u32, deadline: Instant) -> Result<Prefix> {
        let chunks = Vec::with_capacity(self.parts.len());
        let mut prefix =
            Prefix { chunks, blocks: self.start, continues: false, asked_in_vain: None, in_use: self.in_use };
        for (part, bytes) in self.parts {
            let outcome = match bytes {
                Bytes::Here(chunk) => Some(Ok(chunk)),
                Bytes::Coming(arrival) if prefix.blocks >= at_least => arrival.peek(),
                Bytes::Coming(arrival) => Some(timeout_at(deadline, arrival).await.map_err(|_| {
                    Error::Unavailable(format!("only {} blocks of {session} arrived in time", prefix.blocks))
                })?),
            };
            match outcome {
                Some(Ok(chunk)) => {
                    prefix.blocks += part.blocks;
                    prefix.chunks.push((part, chunk));
                }
                // Not a miss: that would make the caller truncate blocks which still exist.
                Some(Err(FetchError::Full)) => {
                    return Err(Error::Full(format!("there is no room here for {session}")));
                }
                Some(Err(FetchError::Missing)) => {
                    let listed = self.sources.iter().filter(|holder| holder.blocks > prefix.blocks);
                    prefix.asked_in_vain = Some(listed.map(|holder| holder.node).take(MAX_SOURCES).collect());
                    break;
                }
                None => {
                    prefix.continues = true;
                    break;
                }
            }
        }
        Ok(prefix)
    }

    /// Waits until every chunk has arrived or failed.
    pub(super) async fn finish(self) {
        arrivals(self.parts).await;
    }

    /// The same, but the copy may be evicted meanwhile.
    pub(super) fn unpinned(self) -> impl Future<Output = ()> {
        arrivals(self.parts)
    }
}

impl Prefix {
    /// Pins it for `engine`, which wanted `wanted` blocks.
    pub(super) fn into_view(self, engine: &Engine, wanted: u32) -> Result<View> {
        let rest = wanted.saturating_sub(self.blocks);
        let (missed, arriving) = if self.continues { (0, rest) } else { (rest, 0) };
        self.in_use.pins(self.chunks.iter().map(|(part, _)| u64::from(part.bytes)).sum());
        let parts = self.chunks.into_iter().map(|(part, chunk)| (chunk, 0..part.blocks));
        Ok(View { missed, arriving, ..engine.view(parts, self.in_use)? })
    }
}

/// The versions of the blocks that `chunks` use.
pub(super) fn versions(chunks: impl IntoIterator<Item = (ChunkRef, Chunk)>) -> impl Iterator<Item = Version> {
    chunks
        .into_iter()
        .flat_map(|(part, chunk)| (0..part.blocks as usize).map(move |block| chunk.version(block)))
}

async fn arrivals(parts: Vec<(ChunkRef, Bytes)>) {
    for (_, bytes) in parts {
        if let Bytes::Coming(arrival) = bytes {
            drop(arrival.await);
        }
    }
}
