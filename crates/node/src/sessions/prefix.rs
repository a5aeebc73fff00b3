//! Waits for gathered blocks, and hands out the longest prefix that could be had.

use std::ops::Range;
use std::rc::Rc;

use tensorkeel_core::engine::View;
use tensorkeel_core::{ChunkId, ChunkRef, Error, NodeId, Result, SessionId, Version};
use tensorkeel_memory::Chunk;
use tokio::time::{Instant, timeout_at};

use super::Sessions;
use super::holdings::{Bytes, Gathered, InUse, MAX_SOURCES};
use crate::engines::Engine;
use crate::store::{FetchError, Purpose};

/// Some consecutive blocks of one chunk.
pub(crate) type Part = (Chunk, Range<u32>);

/// Consecutive blocks from a session's start, all in local memory unless they were left out.
pub(crate) struct Prefix {
    pub(super) chunks: Vec<(ChunkRef, Chunk)>,
    /// Where it ends, counted from the start of the session.
    pub(crate) blocks: u32,
    /// The next block is on its way, as opposed to missing.
    continues: bool,
    /// The next block was given up, because of the caller's limit.
    pub(super) is_shed: bool,
    /// If no holder gave the next chunk, which that is and who was asked for it.
    pub(super) asked_in_vain: Option<(ChunkId, Vec<NodeId>)>,
    pub(super) in_use: InUse,
}

impl Sessions {
    /// Fetches as many of these blocks of a listed session as can be had, from the first on. Says where the rest was shed, if it was.
    ///
    /// `arrived` sees each chunk with the position of its first block, and may see a position again.
    pub(crate) async fn take(
        self: &Rc<Self>,
        session: &SessionId,
        blocks: Range<u32>,
        purpose: Purpose,
        deadline: Instant,
        mut arrived: impl FnMut(u32, ChunkRef, &Chunk),
    ) -> Result<(InUse, Option<u32>)> {
        let attempt = async || {
            let first_chunk = self.chunk_at(session, blocks.start).unwrap_or(usize::MAX);
            let gathered = self.holdings.gather_from(session, first_chunk, blocks.end, purpose);
            Ok((gathered.wait_showing(session, u32::MAX, deadline, &mut arrived).await?, ()))
        };
        let (prefix, ()) = self.following_sources(session, deadline, attempt).await?;
        self.holdings.changed(session);
        Ok((prefix.in_use.for_view(), prefix.is_shed.then_some(prefix.blocks)))
    }
}

impl Gathered {
    /// Waits until `at_least` blocks are here or one is known to be missing, and takes all that are here then.
    pub(crate) async fn wait(self, session: &SessionId, at_least: u32, deadline: Instant) -> Result<Prefix> {
        self.wait_showing(session, at_least, deadline, |_, _, _| ()).await
    }

    /// The same, and shows each chunk to `arrived` as it joins the prefix, with the position of its first block.
    pub(super) async fn wait_showing(
        self,
        session: &SessionId,
        at_least: u32,
        deadline: Instant,
        mut arrived: impl FnMut(u32, ChunkRef, &Chunk),
    ) -> Result<Prefix> {
        let mut prefix = Prefix::new(self.start, self.in_use);
        prefix.chunks.reserve_exact(self.parts.len());
        for (part, bytes) in self.parts {
            if prefix.blocks >= at_least
                && matches!(&bytes, Bytes::Coming(arrival) if arrival.peek().is_none())
            {
                prefix.continues = true;
                break;
            }
            let Some(chunk) = prefix.arrival(session, bytes, deadline).await? else {
                let listed = self.sources.iter().filter(|holder| holder.blocks > prefix.blocks);
                let asked = listed.map(|holder| holder.node).take(MAX_SOURCES);
                prefix.asked_in_vain = (!prefix.is_shed).then(|| (part.id, asked.collect()));
                break;
            };
            arrived(prefix.blocks, part, &chunk);
            prefix.blocks += part.blocks;
            prefix.chunks.push((part, chunk));
        }
        Ok(prefix)
    }

    /// Waits for every chunk that can be had, and counts the others as if they had come too.
    pub(super) async fn wait_for_any(self, session: &SessionId, deadline: Instant) -> Result<Prefix> {
        let mut prefix = Prefix::new(self.start, self.in_use);
        for (part, bytes) in self.parts {
            prefix.blocks += part.blocks;
            let chunk = prefix.arrival(session, bytes, deadline).await?;
            prefix.chunks.extend(chunk.map(|chunk| (part, chunk)));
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
    fn new(start: u32, in_use: InUse) -> Self {
        Self {
            chunks: Vec::new(),
            blocks: start,
            continues: false,
            is_shed: false,
            asked_in_vain: None,
            in_use,
        }
    }

    /// Waits for the next chunk; `None` if it is missing.
    async fn arrival(
        &mut self,
        session: &SessionId,
        bytes: Bytes,
        deadline: Instant,
    ) -> Result<Option<Chunk>> {
        let late =
            |_| Error::Unavailable(format!("only {} blocks of {session} arrived in time", self.blocks));
        match bytes {
            Bytes::Here(chunk) => Ok(Some(chunk)),
            Bytes::Coming(arrival) => match timeout_at(deadline, arrival.wait()).await.map_err(late)? {
                // Not a miss: that would make the caller truncate blocks which still exist.
                Err(FetchError::Full) => Err(Error::Full(format!("there is no room here for {session}"))),
                outcome => {
                    self.is_shed = matches!(outcome, Err(FetchError::Shed));
                    Ok(outcome.ok())
                }
            },
        }
    }

    /// Pins it for `engine`, which wanted `wanted` blocks.
    pub(super) fn into_view(self, engine: &Engine, wanted: u32) -> Result<View> {
        let rest = wanted.saturating_sub(self.blocks);
        let (missed, arriving) = if self.continues { (0, rest) } else { (rest, 0) };
        let parts = self.chunks.into_iter().map(|(part, chunk)| (chunk, 0..part.blocks));
        Ok(View { missed, arriving, shed: self.is_shed, ..engine.view(parts, self.in_use.for_view())? })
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
            drop(arrival.wait().await);
        }
    }
}
