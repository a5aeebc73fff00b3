//! Truncates and forks that end inside a chunk which is meant for the drives.
//!
//! The drives keep a chunk whole for as long as any session lists a part of it. So the blocks that stay are copied to a chunk of
//! their own, which is listed instead. Neither call may fail for want of those bytes or of room, so it then lists the part.

use tensorkeel_core::{ChunkRef, SessionId};
use tensorkeel_memory::Chunk;
use tokio::time::{Instant, timeout_at};

use super::Sessions;
use super::holdings::Tiers;
use crate::store::{Need, Purpose};

impl Sessions {
    /// The blocks before position `at` of the chunk that a truncate there would cut.
    pub(super) async fn kept_by_truncate(
        &self,
        session: &SessionId,
        at: u32,
        deadline: Instant,
    ) -> Option<(ChunkRef, Chunk)> {
        let index = self.holdings.with_copy(session, |copy| {
            let (index, part) = copy.prefix(at).enumerate().last()?;
            (part.stripe.is_some() && part.blocks < copy.chunks()[index].chunk.blocks).then_some(index)
        })??;
        // One that has rotted here is fetched anew.
        for _ in 0..2 {
            let gathered = self.holdings.fetch(session, at, |it, _| it == index, Purpose::Turn, Tiers::All);
            let fetched = gathered.wait_for_any(session, halfway_to(deadline)).await.ok()?;
            let (part, chunk) = fetched.chunks.first()?;
            let kept = self.copy_part(session, *part, chunk, deadline).await;
            if kept.is_some() || !chunk.is_damaged() {
                return kept;
            }
        }
        None
    }

    /// A chunk with only the blocks that `part` uses, if it uses some of one that is meant for the drives.
    pub(super) async fn copy_part(
        &self,
        session: &SessionId,
        part: ChunkRef,
        chunk: &Chunk,
        deadline: Instant,
    ) -> Option<(ChunkRef, Chunk)> {
        // One that was listed under false versions may have a namesake of another size.
        if part.stripe.is_none() || part.blocks as usize >= chunk.len() || part.bytes != chunk.bytes() {
            return None;
        }
        let (memory, until) = (self.holdings.store.memory(), halfway_to(deadline));
        let copy = memory.copy_front(
            chunk,
            part.blocks as usize,
            &session.namespace,
            Need::of_call(Some(session), until),
        );
        let copy = timeout_at(until, copy).await.ok()?.ok()?;
        // All copies of these blocks choose the same drives, and so share the fragments.
        Some((ChunkRef { stripe: part.stripe, ..copy.whole() }, copy))
    }
}

/// The rest of the time is for the commit.
fn halfway_to(deadline: Instant) -> Instant {
    let now = Instant::now();
    now + deadline.saturating_duration_since(now) / 2
}
