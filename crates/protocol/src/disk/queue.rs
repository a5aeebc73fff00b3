//! The chunks that a node has yet to write, and when they leave.
//!
//! Bytes appear only as a handle `B`, which keeps them in memory. Only so much is held that way. A chunk beyond that
//! is looked up when its turn comes, and is not written if it has been evicted by then.

use std::collections::VecDeque;
use std::time::Duration;

use tensorkeel_core::{ChunkRef, SessionId, Stamp};

use super::Reference;
use crate::Time;

/// Less than this waits for company, but no longer than [`LINGER`].
const MIN_BATCH_BYTES: u64 = 256 << 10;
const LINGER: Duration = Duration::from_secs(1);
const MAX_BATCH_BYTES: u64 = 4 << 20;
const MAX_BATCH_CHUNKS: usize = 256;
/// Several batches are under way at once, so that links and drives work at the same time.
const MAX_BATCHES: usize = 4;
/// One part in this many of a node's memory may be held.
const HELD_SHARE: u64 = 8;

/// First in, first out.
#[derive(Debug, Clone)]
pub struct WriteQueue<B> {
    memory_bytes: u64,
    waiting: VecDeque<(Time, Queued<B>)>,
    waiting_bytes: u64,
    /// Of the waiting chunks alone.
    held_bytes: u64,
    /// How many have been taken and are not done.
    batches: usize,
}

/// A chunk to write.
#[derive(Debug, Clone)]
pub struct Queued<B> {
    /// It has a stripe.
    pub chunk: ChunkRef,
    /// Whose it is.
    pub reference: Reference,
    /// Its bytes, if they are held.
    pub bytes: Option<B>,
}

impl<B> WriteQueue<B> {
    /// For a node with this much memory.
    pub fn new(memory_bytes: u64) -> Self {
        Self { memory_bytes, waiting: VecDeque::new(), waiting_bytes: 0, held_bytes: 0, batches: 0 }
    }

    /// Whether the drives are so far behind that a further chunk would be evicted before its turn.
    pub fn is_full(&self) -> bool {
        self.waiting_bytes >= self.memory_bytes
    }

    /// Whether everything has been written or given up.
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.batches == 0
    }

    /// The size of the chunks that wait.
    pub fn waiting_bytes(&self) -> u64 {
        self.waiting_bytes
    }

    /// Adds a chunk whose append has committed.
    pub fn push(&mut self, now: Time, chunk: ChunkRef, reference: Reference, bytes: Option<B>) {
        let size = u64::from(chunk.bytes);
        let bytes = bytes.filter(|_| self.held_bytes + size <= self.memory_bytes / HELD_SHARE);
        self.waiting_bytes += size;
        self.held_bytes += if bytes.is_some() { size } else { 0 };
        self.waiting.push_back((now, Queued { chunk, reference, bytes }));
    }

    /// As of a commit, `session` has only the first `blocks` of the blocks that it had before.
    pub fn cut(&mut self, session: &SessionId, as_of: Stamp, blocks: u32) {
        let is_cut = |it: &Reference| it.position >= blocks && it.stamp < as_of && it.session == *session;
        if self.waiting.iter().any(|(_, queued)| is_cut(&queued.reference)) {
            self.waiting.retain(|(_, queued)| !is_cut(&queued.reference));
            let sizes = self.waiting.iter().map(|(_, it)| (u64::from(it.chunk.bytes), it.bytes.is_some()));
            self.waiting_bytes = sizes.clone().map(|(size, _)| size).sum();
            self.held_bytes = sizes.filter(|(_, is_held)| *is_held).map(|(size, _)| size).sum();
        }
    }

    /// When the next batch is due, unless that depends on something other than time.
    pub fn poll_timeout(&self) -> Option<Time> {
        let &(since, _) = self.waiting.front().filter(|_| self.batches < MAX_BATCHES)?;
        let is_enough = self.waiting_bytes >= MIN_BATCH_BYTES || self.waiting.len() >= MAX_BATCH_CHUNKS;
        Some(if is_enough { since } else { since + LINGER })
    }

    /// The next batch, if one is due or if `hurry`. Its chunks have one stripe. Say when it is [`Self::done`].
    pub fn take(&mut self, now: Time, hurry: bool) -> Option<Vec<Queued<B>>> {
        self.poll_timeout().filter(|due| hurry || *due <= now)?;
        let (stripe, mut batch, mut bytes) = (self.waiting.front()?.1.chunk.stripe, Vec::new(), 0);
        while bytes < MAX_BATCH_BYTES
            && batch.len() < MAX_BATCH_CHUNKS
            && let Some((_, queued)) = self.waiting.pop_front_if(|(_, it)| it.chunk.stripe == stripe)
        {
            bytes += u64::from(queued.chunk.bytes);
            self.held_bytes -= if queued.bytes.is_some() { queued.chunk.bytes.into() } else { 0 };
            batch.push(queued);
        }
        self.waiting_bytes -= bytes;
        self.batches += 1;
        Some(batch)
    }

    /// A batch has been written or given up.
    pub fn done(&mut self) {
        self.batches -= 1;
    }
}
