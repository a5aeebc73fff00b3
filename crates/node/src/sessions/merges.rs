//! Merges the small chunks of idle sessions and chains, since the directory and the holders pay for each chunk.
//!
//! The home copies a run of them from its memory into one, and has that [listed instead](super::cuts) once every holder
//! has its fragment. Each position keeps its block and its marks. The directory refuses the copy if the run or the epoch
//! has changed. The holders then erase it with the last original, or after a while.
//!
//! Only a home that has settled merges, so no other copy of the list has bytes that it needs. One that misses a chunk which
//! has been merged catches up: see [`super::sources`].

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tensorkeel_core::{ChunkRef, MAX_CHUNK_BLOCKS, SessionId, Stamp, fits_a_manifest};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::{Held, Role, SessionCopy};
use tensorkeel_protocol::disk::Reference;
use tensorkeel_protocol::residency::Class;
use tensorkeel_protocol::state::Replacement;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout, timeout_at};

use super::Sessions;
use super::cuts::{MAX_PAUSE, STEP_TIME};
use super::holdings::first_own_chunk;
use super::upkeep::walk;
use crate::store::{Cached, Need, Purpose, Want};

/// A chunk is small below this fraction of the limits. That bounds how often a block is written again.
const SMALL_DIVISOR: usize = 8;
/// So many passes are made in the time for which a record must be idle,
const PASSES: u32 = 4;
/// but they are at least this far apart for each record that is.
const PAUSE_PER_RECORD: Duration = Duration::from_micros(200);
/// The copies under way may take this fraction of memory, up to so many bytes. Small ones wait for their batch, and so must overlap.
const MEMORY_DIVISOR: u64 = 16;
const MAX_COPIED_BYTES: u64 = 128 << 20;
const MAX_AT_ONCE: usize = 256;

/// Small chunks that follow each other in a copy.
struct Run {
    epoch: Stamp,
    index: usize,
    chunks: Vec<ChunkRef>,
    /// That of the first.
    reference: Reference,
}

impl Sessions {
    /// It runs as long as the node.
    pub(super) async fn merge_idle(self: Rc<Self>, after: Duration) {
        let (memory, mut pause) = (self.holdings.store.memory(), Duration::ZERO);
        let room_bytes = MAX_COPIED_BYTES.min(memory.arena().usage().capacity_bytes / MEMORY_DIVISOR);
        let at_once = (room_bytes as usize / memory.chunk_size().bytes()).clamp(1, MAX_AT_ONCE);
        let is_idle = |copy: &SessionCopy<Cached>| {
            copy.role() == Role::Home
                && !copy.owes_settlement()
                && !copy.is_recovered()
                && self.now().since(copy.used()) >= after
        };
        loop {
            self.directory.rest(pause.max(after / PASSES)).await;
            let mut idle = Vec::new();
            if self.holdings.store.disks().is_writer() {
                walk(&self.holdings.copies, |id, copy| idle.extend(is_idle(copy).then(|| id.clone()))).await;
            }
            pause = PAUSE_PER_RECORD * idle.len() as u32;
            let merge_all = async |session: SessionId| {
                yield_now().await;
                let mut from = 0;
                while let Some(Some(run)) = self
                    .holdings
                    .with_copy(&session, |copy| is_idle(copy).then(|| self.next_run(&session, copy, from))?)
                {
                    from = run.index + 1;
                    if Box::pin(self.merge(&session, run)).await.is_none() {
                        break;
                    }
                }
            };
            stream::iter(idle).for_each_concurrent(at_once, merge_all).await;
        }
    }

    /// The first that begins at index `from` or later. What other records list too would then be kept twice.
    fn next_run(&self, session: &SessionId, copy: &SessionCopy<Cached>, from: usize) -> Option<Run> {
        let (listed, max_bytes) = (copy.chunks(), self.holdings.store.memory().chunk_size().bytes());
        let is_small = |Held { chunk, bytes }: &&Held<Cached>| {
            (chunk.bytes as usize) < max_bytes / SMALL_DIVISOR
                && (chunk.blocks as usize) < MAX_CHUNK_BLOCKS / SMALL_DIVISOR
                && !chunk.is_state
                && !chunk.cut.is_part()
                && bytes.as_ref().is_some_and(Cached::may_be_merged)
        };
        let run_at = |first: usize| {
            let (mut bytes, mut blocks) = (0, 0);
            let fitting = listed[first..].iter().take_while(is_small).take_while(|held| {
                (bytes, blocks) = (bytes + held.chunk.bytes as usize, blocks + held.chunk.blocks as usize);
                bytes <= max_bytes && blocks <= MAX_CHUNK_BLOCKS
            });
            first..first + fitting.count()
        };
        let Range { start, end } =
            (from.max(first_own_chunk(copy))..listed.len()).map(run_at).find(|it| it.len() > 1)?;
        let position = listed[..start].iter().map(|held| held.chunk.blocks).sum();
        Some(Run {
            epoch: copy.handle().epoch,
            index: start,
            chunks: listed[start..end].iter().map(|held| held.chunk).collect(),
            reference: Reference { session: session.clone(), stamp: copy.last_reply(), position },
        })
    }

    /// It is `None` if the record had better be left until the next pass.
    async fn merge(self: &Rc<Self>, session: &SessionId, run: Run) -> Option<()> {
        let Run { epoch, index, chunks: mut originals, reference } = run;
        let (store, began) = (&self.holdings.store, Instant::now());
        let (memory, disks, until) = (store.memory(), store.disks(), began + STEP_TIME);
        if memory.keeps_turns_waiting() || !disks.has_slack_for(originals.last()?.stripe) {
            return None;
        }
        // That unpacks them.
        let here =
            |it: &ChunkRef| Want { chunk: ChunkRef { stripe: None, ..*it }, sources: Default::default() };
        let (wants, blocks) =
            (originals.iter().map(here).collect(), originals.iter().map(|it| (it.blocks, false)));
        let arrivals = store.fetch(&session.namespace, wants, blocks, Purpose::Background);
        let mut chunks =
            timeout_at(until, try_join_all(arrivals.into_iter().map(|it| it.wait()))).await.ok()?.ok()?;
        let mut infos = Vec::new();
        // Long keys fill a chunk sooner, and only the chunk itself shows a part that format 9 has stored.
        let fitting = chunks.iter().zip(&originals).take_while(|(chunk, listed)| {
            infos.extend(chunk.infos());
            chunk.whole() == **listed && fits_a_manifest(&infos)
        });
        let count @ 2.. = fitting.count() else { return Some(()) };
        chunks.truncate(count);
        originals.truncate(count);

        let need = Need { is_copy: true, session: Some(session), deadline: Some(until), ..Need::default() };
        let blocks = chunks.iter().map(Chunk::len).sum();
        let chunk = timeout_at(until, memory.copy_blocks(chunks, 0..blocks, &session.namespace, need))
            .await
            .ok()?
            .ok()?;
        // The holders keep the copy while the last original is listed. So any truncate in the run ends a copy that was refused.
        let last = originals[count - 1];
        let copy = ChunkRef { stripe: last.stripe, ..chunk.whole() };
        let kept = memory.refer(&Arc::new(session.clone()), copy, Class::Unwritten);
        memory.succeed(&kept, &originals);
        memory.admit(&chunk);
        drop(chunk);
        // A later free takes the copy out of the queue. After an earlier one it must not get there.
        let is_listed = |now: &SessionCopy<Cached>| {
            now.handle().epoch == epoch
                && now.chunks().get(index + count - 1).is_some_and(|it| it.chunk == last)
        };
        self.holdings.with_copy(session, is_listed).filter(|it| *it)?;
        timeout(MAX_PAUSE, disks.secure_merged(copy, last, reference)).await.ok().filter(|it| *it)?;

        // They may have been read meanwhile.
        memory.succeed(&kept, &originals);
        let replacement = Replacement { epoch, index: index as u32, originals, copy };
        self.commit_replacement(session, replacement, kept.get(), began).await
    }
}
