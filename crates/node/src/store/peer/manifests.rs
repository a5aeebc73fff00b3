//! Asks other nodes which blocks some chunks have, without fetching them. An answer also shows that they can be had.
//!
//! A chunk that is only pinned does not count, or a put of evicted bytes would find its own and store nothing.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{BlockInfo, ChunkId, NodeId};
use tensorkeel_transport::{Channel, Links};
use tokio::time::Instant;

use super::wire::MAX_CHUNKS;
use super::{Fetcher, Want};
use crate::peer_calls::Calls;
use crate::store::Memory;

/// For an answer whose bytes keep arriving.
const TIMEOUT: Duration = Duration::from_mins(1);

/// Both ends of that question.
pub(in crate::store) struct Manifests {
    memory: Rc<Memory>,
    fetcher: Rc<Fetcher>,
    calls: Rc<Calls<Vec<ChunkId>, Vec<Vec<BlockInfo>>>>,
}

impl Manifests {
    pub(in crate::store) fn start(links: Rc<Links>, memory: Rc<Memory>, fetcher: Rc<Fetcher>) -> Self {
        let (calls, own) = (Calls::new(links, Channel::Manifests), memory.clone());
        calls.serve(move |chunks: Vec<ChunkId>, _| {
            let describe = |id| own.kept_blocks(id).unwrap_or_default();
            std::future::ready(Ok(chunks.into_iter().take(MAX_CHUNKS).map(describe).collect()))
        });
        Self { memory, fetcher, calls }
    }

    /// The blocks of each chunk that is here or that one of its sources has.
    pub(in crate::store) async fn ask(&self, wants: &[Want]) -> Vec<Option<Arc<[BlockInfo]>>> {
        let here = |want: &Want| Some(self.memory.kept_blocks(want.chunk.id)?.into());
        let mut found: Vec<Option<Arc<[BlockInfo]>>> = wants.iter().map(here).collect();
        // Nearly always the first source has it. If not, the others are asked all at once.
        for ranks in [0..1, 1..usize::MAX] {
            let mut by_source = BTreeMap::<NodeId, Vec<usize>>::new();
            for (place, want) in wants.iter().enumerate().filter(|(place, _)| found[*place].is_none()) {
                let sources = want.sources.iter().take(ranks.end).skip(ranks.start);
                for source in sources.filter(|source| !self.fetcher.is_shunned(**source)) {
                    by_source.entry(*source).or_default().push(place);
                }
            }
            let batches =
                by_source.iter().flat_map(|(source, all)| all.chunks(MAX_CHUNKS).map(|part| (*source, part)));
            let answers = batches.map(async |(source, places)| {
                let chunks = places.iter().map(|place| wants[*place].chunk.id).collect();
                let answer = self.calls.query(source, chunks, Instant::now() + TIMEOUT).await;
                places.iter().copied().zip(answer.and_then(Result::ok).unwrap_or_default())
            });
            for (place, blocks) in join_all(answers).await.into_iter().flatten() {
                if ChunkId::of(blocks.iter().map(|block| block.version)) == wants[place].chunk.id {
                    found[place] = Some(blocks.into());
                }
            }
        }
        found
    }
}
