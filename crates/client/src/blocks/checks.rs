//! Checks pinned blocks against their versions: all of them during a resolve, or only those that a caller loads.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::quality::FixedState;
use tensorkeel_core::engine::{Request, Span, View};
use tensorkeel_core::{Digest, Error, Result, Version};
use tokio::task::spawn_blocking;

use super::{Block, Blocks};
use crate::connection::Effect;
use crate::deadline::Deadline;
use crate::payload::{MAX_CALLER_BYTES, on_threads, outcome_of, threads_for};

/// Threads share a check in so many pieces each, so that one which is held up leaves its share to the others.
const CLAIMS_PER_THREAD: usize = 16;
/// A check needs so many times the bytes of a write to be worth another thread. It is quicker, and its threads are new:
/// each maps and unmaps a stack, which holds up every other thread of the process.
const BYTES_PER_WRITTEN_BYTE: usize = 8;

/// When the bytes of a view are checked. One that is joined from several has the greatest of theirs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Checking {
    /// Before the caller is given the view.
    Upfront,
    /// The caller may read them unchecked.
    Never,
    /// By [`Blocks::checked`]. They cannot be read otherwise.
    OnLoad,
}

/// Which blocks one of several ranks checks, where all of them load the same bytes.
///
/// Each is then given bytes that only another has checked. So their load counts only if it has succeeded on all of them,
/// with equal [`Blocks::places`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Share {
    index: u32,
    among: u32,
}

impl Share {
    /// That of a caller which relies on no other.
    pub const ALL: Self = Self { index: 0, among: 1 };

    /// That of the rank with this `index`, `among` so many.
    pub fn new(index: u32, among: u32) -> Result<Self> {
        match index < among {
            true => Ok(Self { index, among }),
            false => Err(Error::Invalid(format!("there is no share {index} among {among}: the first is 0"))),
        }
    }

    /// It goes by the version, so ranks agree however their blocks came in batches.
    fn has(self, block: &Block) -> bool {
        u128::from_le_bytes(block.version().0.0) as u32 % self.among == self.index
    }
}

impl Blocks {
    /// The blocks at `positions`, with bytes that can be read. It blocks while it hashes those that are still unchecked.
    ///
    /// They end before the first chunk that is damaged, which the node is told to drop. The rest is then
    /// [missed](Self::missed), as are any positions beyond these blocks.
    #[must_use]
    pub fn checked(&self, positions: Range<u32>, share: Share) -> Self {
        let (start, mut end) = (positions.start.min(self.len()), positions.end.min(self.len()));
        if self.0.checking != Checking::Upfront
            && let Some(position) = self.first_unsound(start..end, share)
        {
            self.report(position);
            end = self.start_of_chunk(position);
        }
        let (spans, missed) = (self.spans(start..end), (positions.len() - (start..end).len()) as u32);
        if self.0.checking == Checking::OnLoad {
            self.note_loaded(&spans);
        }
        self.derived_as(View { spans, missed, arriving: 0, shed: false, ..self.0.view }, Checking::Upfront)
    }

    /// The same blocks, whose bytes can be read unchecked. It is for a caller that compares them itself.
    #[must_use]
    pub fn unverified(&self) -> Self {
        self.derived_as(self.0.view.clone(), Checking::Never)
    }

    /// Whether the bytes can be read. If not, [`Self::checked`] gives some that can.
    pub fn is_readable(&self) -> bool {
        self.0.checking != Checking::OnLoad
    }

    /// Whether `other` is a clone of this.
    pub fn is_same(&self, other: &Self) -> bool {
        std::sync::Arc::ptr_eq(&self.0, &other.0)
    }

    /// Tells apart the memory that these blocks lie in. The wrapping sum over several views is that of all their blocks.
    ///
    /// Equal versions do not show that: a rank may have pinned a copy that rotted, and the next one its replacement.
    pub fn places(&self) -> u64 {
        self.iter().map(|block| block.place()).fold(0, u64::wrapping_add)
    }

    /// Hashes all of every block again, and blocks until that is done. A resolve has done so once already.
    ///
    /// A block that does not match its version is an [`Error::Miss`], and the node is told to drop it.
    pub fn verify(&self) -> Result<()> {
        let namespace = self.0.namespace.digest();
        let damaged = self.first_damaged(0..self.len(), 1, |_| true, |it| it.is_intact(namespace));
        let Some(position) = damaged else { return Ok(()) };
        self.report(position);
        Err(Error::Miss(format!("block {position} does not match its checksum")))
    }

    /// These blocks up to the first chunk in which one does not match its version. The node drops that chunk.
    pub(crate) async fn sound_part(self, deadline: Deadline) -> Self {
        let blocks = self.clone();
        let check = move || blocks.first_unsound(0..blocks.len(), Share::ALL);
        let damaged = match self.0.view.bytes <= MAX_CALLER_BYTES as u64 {
            true => check(),
            false => outcome_of(spawn_blocking(check)).await,
        };
        let Some(position) = damaged else { return self };
        drop(self.0.connection.call(self.doubt(position), Effect::Reads, deadline).await);
        let sound = self.start_of_chunk(position);
        self.cut(sound, self.len() - sound + self.missed() + self.arriving(), 0, self.is_unconfirmed())
    }

    /// The first of `positions` whose data is damaged, among those that are left for this `share` to check.
    fn first_unsound(&self, positions: Range<u32>, share: Share) -> Option<u32> {
        let namespace = self.0.namespace.digest();
        let ranks = self.0.part.ranks() * share.among as usize;
        let is_intact = |block: Block| !share.has(&block) || block.is_own_part_intact(namespace);
        self.first_damaged(positions, ranks, |span| !span.is_checked, is_intact)
    }

    /// Much work is spread over a few threads. So many `ranks` are doing the same, on the same processors.
    fn first_damaged(
        &self,
        positions: Range<u32>,
        ranks: usize,
        is_due: impl Fn(&Span) -> bool + Sync,
        is_intact: impl Fn(Block) -> bool + Sync,
    ) -> Option<u32> {
        let first_among = |positions: Range<u32>| {
            let mut end = positions.start;
            self.spans(positions).into_iter().find_map(|span| {
                end += span.blocks;
                let index = self.blocks_of(Some(span).filter(&is_due)?).position(|it| !is_intact(it))?;
                Some(end - span.blocks + index as u32)
            })
        };
        // A chunk's blocks are mostly alike.
        let bytes = |span: Span| self.blocks_of(span).next().map_or(0, |it| it.size() * span.blocks as usize);
        let bytes: usize = self.spans(positions.clone()).into_iter().filter(&is_due).map(bytes).sum();
        let threads = threads_for(bytes / BYTES_PER_WRITTEN_BYTE, positions.len(), ranks);
        if threads <= 1 {
            return first_among(positions);
        }
        let step = positions.len().div_ceil(CLAIMS_PER_THREAD * threads) as u32;
        let next = AtomicU32::new(positions.start);
        let first_damaged = || {
            let claimed = std::iter::repeat_with(|| next.fetch_add(step, Relaxed));
            let mut claimed = claimed.take_while(|at| *at < positions.end);
            claimed.find_map(|at| first_among(at..positions.end.min(at + step)))
        };
        on_threads(threads, first_damaged).into_iter().flatten().min()
    }

    fn span_of(&self, position: u32) -> Span {
        self.0.view.spans[self.0.ends.partition_point(|&end| end <= position)]
    }

    fn start_of_chunk(&self, position: u32) -> u32 {
        self.0.ends.iter().copied().rfind(|&end| end <= position).unwrap_or(0)
    }

    /// Waits for no answer, since the node may be frozen.
    pub(super) fn report(&self, position: u32) {
        drop(self.0.connection.wire.call(self.doubt(position), u64::MAX));
    }

    /// The request that has the node check the block at `position`.
    pub(crate) fn doubt(&self, position: u32) -> Request {
        let manifest = self.span_of(position).manifest;
        Request::Verify(self.pinning(manifest).0.view.pin, manifest)
    }
}

impl Block<'_> {
    fn is_intact(&self, namespace: Digest) -> bool {
        Version::under(namespace, self.stored_key(), self.whole()) == self.version()
    }

    /// It reads the other ranks' parts only if no leaves confirm its own.
    pub(super) fn is_own_part_intact(&self, namespace: Digest) -> bool {
        let (whole, key) = (self.whole(), self.stored_key());
        let leaves = self.0.leaves.filter(|it| it.are_of(namespace, key, whole.len(), self.version()));
        leaves.is_some_and(|it| it.confirm(whole, self.1.0.part.within(whole.len())))
            || self.is_intact(namespace)
    }

    /// What it adds to [`Blocks::places`].
    pub fn place(&self) -> u64 {
        let connection = &self.1.0.connection;
        let offset = self.unchecked().as_ptr().addr() - connection.mapping.addresses().start;
        FixedState::default().hash_one((connection.welcome.node, offset, self.version()))
    }
}
