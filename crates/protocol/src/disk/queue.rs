//! The chunks that a node has yet to write, and when they leave.
//!
//! Bytes appear only as a handle `B`, which makes them the last that memory evicts. A chunk that has been evicted all the
//! same when its turn comes is not written.
//!
//! Engines can append far faster than drives write, and a memory full of unwritten chunks has no room for anything else.
//! So beyond a limit large appends are throttled, as the kernel does with dirty pages, and writes stop yielding to turns.
//! That bridges a burst. Drives that stay behind hold nobody up: chunks are left unwritten instead, the least useful first.

use std::collections::VecDeque;
use std::time::Duration;

use tensorkeel_core::{ChunkRef, SessionId, Stamp, Stripe};

use crate::Time;

/// Less than this waits for more, but no longer than [`LINGER`].
const MIN_BATCH_BYTES: u64 = 256 << 10;
const LINGER: Duration = Duration::from_secs(1);
const MAX_BATCH_BYTES: u64 = 4 << 20;
const MAX_BATCH_CHUNKS: usize = 256;
/// Several batches are under way at once, so that links and drives work at the same time.
const MAX_BATCHES: usize = 4;
/// Nothing more is accepted while a chunk has waited for this long. That bounds the memory that slow drives tie up.
const MAX_LAG: Duration = Duration::from_secs(20);
/// Drives are *behind* while more than the limit is queued, and a chunk has waited for this long.
const LAG: Duration = Duration::from_secs(5);
/// The limit is one part in this many of a node's memory.
const LIMIT_DIVISOR: u64 = 4;
/// While memory is short, no further chunk is begun once this fraction of the limit is being written.
const PINNED_DIVISOR: u64 = 2;
/// Drives count as idle while no more than this fraction of the limit is queued.
const IDLE_DIVISOR: u64 = 4;
/// In the long run, what continues nothing on busy drives may add this fraction to their writes.
const CREDIT_DIVISOR: u64 = 4;
/// A throttled append waits for no more than this many times its own size to be written.
const THROTTLE_FACTOR: u64 = 8;

/// First in, first out.
#[derive(Debug, Clone)]
pub struct WriteQueue<B> {
    waiting: VecDeque<(Time, Queued<B>)>,
    waiting_bytes: u64,
    /// How many have been taken and are not done.
    batches: usize,
    taken_bytes: u64,
    pushed_bytes: u64,
    limit_bytes: u64,
    /// What busy drives were given that continues nothing on them, less a share of all else.
    debt_bytes: u64,
    /// Nothing lingers until it has been empty.
    is_hurried: bool,
    /// Turns wait for the memory that batches pin.
    is_memory_short: bool,
    /// The stripe of the last batch and when that was taken, if it was small.
    last_small: Option<(Stripe, Time)>,
}

/// A chunk to write.
#[derive(Debug, Clone)]
pub struct Queued<B> {
    /// It has a stripe.
    pub chunk: ChunkRef,
    /// Whose it is.
    pub reference: Reference,
    /// Its bytes.
    pub bytes: B,
}

/// The session for which a chunk is written.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Reference {
    /// Whose it is.
    pub session: SessionId,
    /// A moment at which the directory listed it.
    pub stamp: Stamp,
    /// How many of the session's blocks come before it.
    pub position: u32,
}

impl Reference {
    /// Whether a commit has dropped it, which has left its session only the first `blocks` of those before.
    pub fn is_cut_by(&self, as_of: Stamp, blocks: u32) -> bool {
        self.position >= blocks && self.stamp < as_of
    }

    /// Each of `chunks` with its reference. The first is at position `at`.
    pub fn to_each(
        session: &SessionId,
        stamp: Stamp,
        mut at: u32,
        chunks: &[ChunkRef],
    ) -> impl Iterator<Item = (ChunkRef, Self)> {
        chunks.iter().map(move |chunk| {
            let position = at;
            at += chunk.blocks;
            (*chunk, Self { session: session.clone(), stamp, position })
        })
    }
}

impl<B> WriteQueue<B> {
    /// For a node with this much memory.
    pub fn new(memory_bytes: u64) -> Self {
        let (waiting, limit_bytes) = (VecDeque::new(), memory_bytes / LIMIT_DIVISOR);
        Self {
            waiting,
            waiting_bytes: 0,
            batches: 0,
            taken_bytes: 0,
            pushed_bytes: 0,
            limit_bytes,
            debt_bytes: 0,
            is_hurried: false,
            is_memory_short: false,
            last_small: None,
        }
    }

    /// Whether so much is queued that engines wait for it.
    pub fn is_urgent(&self) -> bool {
        self.queued_bytes() > self.limit_bytes
    }

    /// The size of all the chunks that have left it, written or not.
    pub fn progress(&self) -> u64 {
        self.pushed_bytes - self.queued_bytes()
    }

    /// The [`Self::progress`] that an append of `bytes`, which has just been pushed, should wait for.
    pub fn throttle(&self, bytes: u64) -> u64 {
        let share = Some(bytes * THROTTLE_FACTOR).filter(|share| *share > MAX_BATCH_BYTES).unwrap_or(0);
        self.progress() + self.queued_bytes().saturating_sub(self.limit_bytes).min(share)
    }

    /// Whether the drives are so far behind that no further chunk should be meant for them.
    pub fn is_full(&self, now: Time) -> bool {
        self.waiting.front().is_some_and(|(since, _)| now.since(*since) >= MAX_LAG)
    }

    /// Whether `bytes` more should be meant for the drives.
    ///
    /// `follows_disk` says whether the chunk before them was meant for disk, if there is one.
    pub fn admit(&mut self, now: Time, bytes: u64, follows_disk: Option<bool>) -> bool {
        let (is_behind, queued_bytes) = (self.is_behind(now), self.queued_bytes());
        let is_within_bound = !is_behind || queued_bytes <= 2 * self.limit_bytes;
        let is_admitted = match follows_disk {
            _ if self.is_full(now) => false,
            // A hole would make all the rest of the session useless.
            Some(true) => is_within_bound,
            None => !is_behind,
            Some(false) if queued_bytes <= self.limit_bytes / IDLE_DIVISOR => return true,
            Some(false) => is_within_bound && self.debt_bytes < 2 * self.limit_bytes,
        };
        self.debt_bytes = match follows_disk {
            _ if !is_admitted => self.debt_bytes,
            Some(false) => self.debt_bytes + bytes,
            _ => self.debt_bytes.saturating_sub(bytes / CREDIT_DIVISOR),
        };
        is_admitted
    }

    /// Whether `bytes` more may be meant for `stripe`, and not for this node's own group.
    ///
    /// A batch costs a write on each holder, however small it is. Small appends to many groups would be a batch each.
    /// While they keep coming, the queue is empty only by chance, and the next batch is taken to be like the last.
    pub fn has_batch_for(&self, now: Time, bytes: u64, stripe: Stripe) -> bool {
        let recent = self.last_small.filter(|(_, at)| now.since(*at) < LINGER).map(|(it, _)| it);
        let gathering = self.waiting.back().map_or(recent, |(_, it)| it.chunk.stripe);
        bytes >= MIN_BATCH_BYTES || gathering.is_none_or(|it| it == stripe)
    }

    /// Whether the drives have not kept up for so long that waiting for them is of no use.
    pub fn is_behind(&self, now: Time) -> bool {
        self.is_urgent() && self.waiting.front().is_some_and(|(since, _)| now.since(*since) >= LAG)
    }

    /// The size of the chunks that wait or are being written.
    pub fn queued_bytes(&self) -> u64 {
        self.waiting_bytes + self.taken_bytes
    }

    /// Adds a chunk whose append has committed.
    pub fn push(&mut self, now: Time, chunk: ChunkRef, reference: Reference, bytes: B) {
        self.waiting_bytes += u64::from(chunk.bytes);
        self.pushed_bytes += u64::from(chunk.bytes);
        self.waiting.push_back((now, Queued { chunk, reference, bytes }));
    }

    /// A chunk that waits alone does not wait for more. Among others it does, or a busy node's batches would be tiny.
    pub fn hurry(&mut self) {
        self.is_hurried = self.waiting.len() == 1;
    }

    /// As of a commit, `session` has only the first `blocks` of the blocks that it had before.
    pub fn cut(&mut self, session: &SessionId, as_of: Stamp, blocks: u32) {
        let is_cut = |it: &Reference| it.is_cut_by(as_of, blocks) && it.session == *session;
        if self.waiting.iter().any(|(_, queued)| is_cut(&queued.reference)) {
            self.waiting.retain(|(_, queued)| !is_cut(&queued.reference));
            self.waiting_bytes = self.waiting.iter().map(|(_, queued)| u64::from(queued.chunk.bytes)).sum();
        }
    }

    /// While turns wait for memory, batches pin little of it. Busy drives would keep most of a small one pinned for long.
    pub fn set_memory_short(&mut self, is_short: bool) {
        self.is_memory_short = is_short;
    }

    /// The size of the chunks that are being written.
    pub fn taken_bytes(&self) -> u64 {
        self.taken_bytes
    }

    /// A batch takes no further chunk once it has this much.
    fn room_bytes(&self) -> u64 {
        let most = if self.is_memory_short { (self.limit_bytes / PINNED_DIVISOR).max(1) } else { u64::MAX };
        MAX_BATCH_BYTES.min(most.saturating_sub(self.taken_bytes))
    }

    /// When the next batch is due, unless that depends on something other than time.
    pub fn poll_timeout(&self) -> Option<Time> {
        let &(since, _) =
            self.waiting.front().filter(|_| self.batches < MAX_BATCHES && self.room_bytes() > 0)?;
        let is_enough = self.waiting_bytes >= MIN_BATCH_BYTES || self.waiting.len() >= MAX_BATCH_CHUNKS;
        Some(if is_enough || self.is_hurried { since } else { since + LINGER })
    }

    /// The next batch, if one is due or if `is_flushing`. Its chunks have one stripe. Say when it is [`Self::done`].
    pub fn take(&mut self, now: Time, is_flushing: bool) -> Option<Vec<Queued<B>>> {
        self.poll_timeout().filter(|due| is_flushing || *due <= now)?;
        let (stripe, mut batch, mut bytes) = (self.waiting.front()?.1.chunk.stripe, Vec::new(), 0);
        // Sessions keep to their groups, so chunks of several stripes alternate. The look ahead is bounded.
        let mut passed = 0;
        while bytes < self.room_bytes()
            && batch.len() < MAX_BATCH_CHUNKS
            && let Some(at) = (passed..self.waiting.len().min(MAX_BATCH_CHUNKS))
                .find(|at| self.waiting[*at].1.chunk.stripe == stripe)
            && let Some((_, queued)) = self.waiting.remove(at)
        {
            passed = at;
            bytes += u64::from(queued.chunk.bytes);
            batch.push(queued);
        }
        self.waiting_bytes -= bytes;
        self.is_hurried &= !self.waiting.is_empty();
        self.last_small = stripe.filter(|_| bytes < MIN_BATCH_BYTES).map(|it| (it, now));
        self.batches += 1;
        self.taken_bytes += bytes;
        Some(batch)
    }

    /// A batch of chunks of this size has been written or given up.
    pub fn done(&mut self, bytes: u64) {
        self.taken_bytes -= bytes;
        self.batches -= 1;
    }
}
