//! Seals what engines bring, and checks the chunks that they doubt.
//!
//! A chunk is named by versions that its engine has computed. So a resident chunk of the same name may have rotted,
//! and either engine may have lied. Neither is found out unless the two are compared.

use std::ops::Range;
use std::rc::Rc;

use futures::future::try_join_all;
use tensorkeel_core::{BlockInfo, ChunkId, Error, Leaves, Namespace, Result};
use tensorkeel_memory::{Chunk, Draft};

use super::{BATCH_BYTES, Memory, Need};
use crate::store::blocking::spawn_blocking;

/// Up to this much is read on the control thread.
const MAX_INLINE_BYTES: u32 = 256 << 10;
/// The most threads that hash one draft.
const MAX_HASHERS: usize = 8;

impl Memory {
    /// As [`Draft::seal`], but it gives a resident chunk only if that has the draft's bytes.
    pub(crate) async fn seal(
        &self,
        mut draft: Draft,
        namespace: &Namespace,
        blocks: &[BlockInfo],
    ) -> Result<Chunk> {
        loop {
            let (chunk, duplicate) = draft.seal_if_new(namespace, blocks)?;
            let Some(mut duplicate) = duplicate else { return Ok(chunk) };
            let (is_alike, resident) = (chunk.is_laid_out_as(namespace, blocks), chunk.clone());
            let compare = move || {
                (is_alike && duplicate.blocks_mut().map(|block| &*block).eq(resident.blocks()), duplicate)
            };
            let is_same;
            (is_same, draft) = reading(chunk.bytes(), compare).await?;
            if is_same {
                return Ok(chunk);
            }
            if self.verify(chunk).await? {
                return Err(Error::Invalid("the blocks that were sent do not have their versions".into()));
            }
        }
    }

    /// A chunk of these `blocks` of `chunks`, which begin in the first. It fails if one has rotted, which is then quarantined.
    pub(crate) async fn copy_blocks(
        self: &Rc<Self>,
        chunks: Vec<Chunk>,
        blocks: Range<usize>,
        namespace: &Namespace,
        need: Need<'_>,
    ) -> Result<Chunk> {
        let infos = Vec::from_iter(chunks.iter().flat_map(Chunk::infos).take(blocks.end).skip(blocks.start));
        let lens = Vec::from_iter(infos.iter().map(|block| block.len));
        let bytes: u32 = lens.iter().sum();
        let _allowance = self.allow(namespace, bytes.into(), &need).await?;
        let mut draft = self.reserve(&lens, need).await?;
        let read_bytes = chunks.iter().map(Chunk::bytes).sum();
        let copy = move || {
            let (mut filled, mut first) = (draft.take_front(0), blocks.start);
            for chunk in &chunks {
                let mut next = draft.take_front((chunk.len() - first).min(draft.len()));
                next.copy_from(chunk, first..first + next.len());
                filled.append(next);
                first = 0;
            }
            (filled, chunks.iter().find(|it| !it.verify()).map(Chunk::id))
        };
        let (draft, rotten) = reading(read_bytes, copy).await?;
        if let Some(chunk) = rotten {
            self.note_damaged(chunk);
            return Err(Error::Miss("the chunk has rotted".into()));
        }
        self.seal(draft, namespace, &infos).await
    }

    /// As [`Chunk::verify`], for one chunk at a time.
    pub(crate) async fn verify(&self, chunk: Chunk) -> Result<bool> {
        let (_alone, id) = (self.verifying.lock().await, chunk.id());
        if chunk.is_damaged() {
            return Ok(false);
        }
        let is_sound = reading(chunk.bytes(), move || chunk.verify()).await?;
        if !is_sound {
            self.note_damaged(id);
        }
        Ok(is_sound)
    }

    /// Reports a chunk that has failed [`Chunk::verify`], and gives its memory up. Nothing would evict it for its own session.
    pub(crate) fn note_damaged(&self, chunk: ChunkId) {
        tracing::error!(?chunk, "a chunk does not match its versions and is quarantined");
        self.damaged_chunks.update(|chunks| chunks + 1);
        let entry = self.entries.borrow().get(&chunk).copied();
        if let Some(entry) =
            entry.filter(|_| self.with_content(chunk, |it| it.chunk().map(Chunk::is_damaged)) == Some(true))
        {
            self.residency.borrow_mut().table.update(entry, |_, content| *content = None);
        }
    }

    /// How many chunks have been quarantined.
    pub(crate) fn damaged_chunks(&self) -> u64 {
        self.damaged_chunks.get()
    }
}

/// Gives `blocks` the versions of the bytes in `draft`, and that their leaves. No rank can compute them, since each has only its own parts.
pub(crate) async fn compute_versions(
    mut draft: Draft,
    namespace: &Namespace,
    blocks: &mut [BlockInfo],
) -> Result<Draft> {
    let (bytes, namespace) = (draft.lens().map(|len| len as usize).sum::<usize>(), namespace.digest());
    let hashers = bytes.div_ceil(BATCH_BYTES / 2).clamp(1, MAX_HASHERS);
    let runs = blocks.chunks_mut(blocks.len().div_ceil(hashers).max(1)).map(|blocks| {
        let (mut run, mut named) = (draft.take_front(blocks.len()), blocks.to_vec());
        let hashing = reading(run.lens().fold(0, u32::saturating_add), move || {
            for (index, block) in named.iter_mut().enumerate() {
                let leaves;
                (block.version, leaves) = Leaves::of(namespace, block.key.as_bytes(), run.block_mut(index));
                run.set_leaves(index, leaves);
            }
            (run, named)
        });
        async move {
            let (run, mut named) = hashing.await?;
            blocks.swap_with_slice(&mut named);
            Ok::<_, Error>(run)
        }
    });
    try_join_all(runs).await?.into_iter().for_each(|run| draft.append(run));
    Ok(draft)
}

/// Runs a job that reads `bytes`.
pub(crate) async fn reading<T: Send + 'static>(
    bytes: u32,
    job: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    if bytes <= MAX_INLINE_BYTES {
        return Ok(job());
    }
    spawn_blocking(job).await.map_err(|error| Error::Unavailable(format!("cannot check a chunk: {error}")))
}
