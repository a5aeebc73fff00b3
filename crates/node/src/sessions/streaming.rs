//! A session's blocks as they arrive, and how many of them an engine can expect to use.

use std::rc::Rc;
use std::sync::Arc;

use tensorkeel_core::engine::{Certainty, Handle, View};
use tensorkeel_core::{BlockInfo, ChunkRef, Key, KeyHash, Result, SessionId};
use tensorkeel_memory::Chunk;
use tokio::time::Instant;

use super::Sessions;
use super::holdings::{Tiers, resident, want};
use crate::engines::{Engine, Feed, Missed};
use crate::store::{Purpose, Want};

/// What has been pushed to a feed. A later attempt begins at the start again, and with the copy as it is by then.
struct Pushed {
    feed: Feed,
    /// Each chunk, by the position of its first block.
    chunks: Vec<(u32, ChunkRef)>,
    blocks: u32,
    /// The copy no longer begins with those chunks. Going on would give a list that never was.
    has_diverged: bool,
}

impl Sessions {
    /// The first view of what [`Self::resolve`] would give in one.
    pub(crate) async fn stream(
        self: &Rc<Self>,
        engine: &Engine,
        session: SessionId,
        handle: (Handle, Certainty),
        limit: u32,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<View> {
        let (this, waits) = (self.clone(), engine.waits.clone());
        let fetch = async move |feed| {
            let mut pushed = Pushed { feed, chunks: Vec::new(), blocks: 0, has_diverged: false };
            let arrived = |position, part, chunk: &_| pushed.offer(position, part, chunk);
            let outcome =
                this.prefix_for(&waits, (&session, handle), limit..=limit, purpose, deadline, arrived).await;
            pushed.feed.end(outcome.map(|(prefix, wanted)| {
                let missed = wanted.saturating_sub(pushed.blocks);
                this.note_miss(&session, pushed.blocks, missed, prefix.is_shed);
                (Missed::new(missed, prefix.is_shed), prefix.in_use.for_view())
            }));
        };
        engine.stream(handle.0.len.min(limit), fetch).await
    }

    /// How many of the handle's first blocks have these keys, given that a key stands for all blocks up to its own.
    ///
    /// The list has each chunk's first key, so only the last chunk that begins as it should has to be looked into.
    pub(crate) async fn prefix_len(&self, session: &SessionId, handle: Handle, keys: &[Key]) -> u32 {
        let last = self.holdings.with_copy(session, |copy| {
            let (mut last, mut position) = (None, 0);
            for (chunk, held) in copy.prefix(copy.blocks_of(&handle)).zip(copy.chunks()) {
                if keys
                    .get(position as usize)
                    .is_none_or(|key| KeyHash::of(key.as_bytes()) != chunk.first_key)
                {
                    break;
                }
                last = Some((position, chunk, held));
                position += chunk.blocks;
            }
            last.map(|(position, chunk, held)| {
                (position, resident(held), want(copy, chunk, position, Tiers::All))
            })
        });
        let Some((position, here, want)) = last.flatten() else { return 0 };
        let keys = keys[position as usize..].iter().map(Key::as_bytes).take(want.chunk.blocks as usize);
        let equal = |(one, other): &(&[u8], &[u8])| one == other;
        let matching = match here {
            Some(chunk) => keys.zip(chunk.keys_from(0)).take_while(equal).count(),
            None => {
                let blocks = self.describe(session, want).await.unwrap_or_default();
                keys.zip(blocks.iter().map(|block| block.key.as_bytes())).take_while(equal).count()
            }
        };
        position + matching as u32
    }

    /// The blocks of a chunk of `session`, if it could be fetched now.
    pub(super) async fn describe(&self, session: &SessionId, want: Want) -> Option<Arc<[BlockInfo]>> {
        let (store, chunk) = (&self.holdings.store, want.chunk.id);
        let blocks = store.describe(&[want]).await.pop().flatten();
        if blocks.is_some() || !self.find_further_source(session, &[chunk]).await {
            return blocks;
        }
        store.describe(&self.locate(session, |_, it| it.id == chunk)).await.pop().flatten()
    }
}

impl Pushed {
    fn offer(&mut self, position: u32, part: ChunkRef, chunk: &Chunk) {
        if position < self.blocks {
            let earlier = self.chunks.binary_search_by_key(&position, |(position, _)| *position);
            self.has_diverged |= !earlier.is_ok_and(|index| self.chunks[index].1 == part);
        } else if !self.has_diverged {
            self.feed.push(chunk, 0..part.blocks);
            self.chunks.push((position, part));
            self.blocks += part.blocks;
        }
    }
}
