//! Compares blocks with a session's list, however either is cut into chunks and wherever the listed bytes are.

use tensorkeel_core::engine::Handle;
use tensorkeel_core::{BlockInfo, ChunkId, Error, KeyHash, Result, SessionId, Version};
use tensorkeel_protocol::copies::Held;
use tokio::time::{Instant, timeout_at};

use super::Sessions;
use crate::store::Want;

impl Sessions {
    /// The chunks of the local copy. A description costs little, so it is sought from more holders than a fetch asks.
    pub(super) fn with_all_holders(&self, session: &SessionId) -> Vec<Want> {
        let wants = self.holdings.with_copy(session, |copy| {
            let want = |held: &Held<_>| Want { chunk: held.chunk, sources: copy.sources(1).collect() };
            copy.chunks().iter().map(want).collect()
        });
        wants.unwrap_or_default()
    }

    /// How many of `blocks` the chunks' ids show to be those of `handle` from `at` on.
    ///
    /// Beyond its end any will do, and so from a chunk on that begins with another key.
    pub(crate) fn agreeing(
        &self,
        session: &SessionId,
        handle: &Handle,
        at: u32,
        blocks: &[(KeyHash, Version)],
    ) -> u32 {
        let count = self.holdings.with_copy(session, |copy| {
            let (mut end, mut rest) = (0, blocks);
            for chunk in copy.prefix(copy.blocks_of(handle)) {
                if end >= at && rest.first().is_some_and(|(key, _)| *key != chunk.first_key) {
                    break;
                }
                end += chunk.blocks;
                if end > at {
                    match rest.split_at_checked(chunk.blocks as usize) {
                        Some((own, others)) if ChunkId::of(own.iter().map(|it| it.1)) == chunk.id => {
                            rest = others
                        }
                        _ => return blocks.len() - rest.len(),
                    }
                }
            }
            blocks.len() - if copy.is_current(handle) { 0 } else { rest.len() }
        });
        count.unwrap_or(0) as u32
    }

    /// Whether `listed`, all the chunks of `session`, has the blocks `new` from `at` on, as far as either goes.
    ///
    /// It is a miss if that depends on a chunk which nobody can describe.
    pub(super) async fn agrees(
        &self,
        session: &SessionId,
        listed: Vec<Want>,
        at: u32,
        new: &[BlockInfo],
        deadline: Instant,
    ) -> Result<bool> {
        let (store, at) = (&self.holdings.store, at as usize);
        let (mut end, mut wants, mut parts) = (0, Vec::new(), Vec::new());
        for want in listed {
            let (chunk, start) = (want.chunk, end);
            end += chunk.blocks as usize;
            let shared = start.max(at)..end.min(at + new.len());
            if shared.is_empty() {
                continue;
            }
            let (skipped, ours) = (shared.start - start, &new[shared.start - at..shared.end - at]);
            if skipped == 0 {
                if ChunkId::of(ours.iter().map(|block| block.version)) == chunk.id {
                    continue;
                }
                let bytes: u64 = ours.iter().map(|block| u64::from(block.len)).sum();
                if KeyHash::of(ours[0].key.as_bytes()) != chunk.first_key || bytes >= chunk.bytes.into() {
                    return Ok(false);
                }
            }
            match store.memory().arena().get(chunk.id) {
                Some(here) if has(&here.infos(), skipped, ours) => {}
                Some(_) => return Ok(false),
                None => {
                    wants.push(want);
                    parts.push((skipped, ours));
                }
            }
        }
        if wants.is_empty() {
            return Ok(true);
        }
        let late = |_| Error::Unavailable(format!("no holder of {session} answered"));
        let described = timeout_at(deadline, store.describe(&wants)).await.map_err(late)?;
        let mut outcome = Ok(true);
        for (theirs, (skipped, ours)) in described.into_iter().zip(parts) {
            match theirs {
                Some(theirs) if has(&theirs, skipped, ours) => {}
                Some(_) => return Ok(false),
                None => {
                    outcome = Err(Error::Miss(format!("blocks of {session} cannot be had to compare with")))
                }
            }
        }
        outcome
    }
}

fn has(chunk: &[BlockInfo], skipped: usize, blocks: &[BlockInfo]) -> bool {
    let theirs = chunk.iter().skip(skipped).take(blocks.len());
    theirs.map(|block| block.version).eq(blocks.iter().map(|block| block.version))
}
