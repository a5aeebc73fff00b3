//! Pinned blocks, read in place from the node's memory.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use tensorkeel_core::engine::{Part, PinId, Request, Span, View};
use tensorkeel_core::{Error, Key, Namespace, Result, Version};
use tensorkeel_memory::BlockView;
use tokio::task::spawn_blocking;

use crate::connection::{Connection, Effect};
use crate::deadline::Deadline;
use crate::payload::{MAX_CALLER_BYTES, on_threads, outcome_of, threads_for};

const PINNED: &str = "the node pins only blocks that exist";

/// Consecutive blocks whose bytes stay as they are until the last clone is dropped, whatever happens
/// to their session, the client or the node.
///
/// Building one costs nothing for each block: keys and versions are read when they are asked for.
#[derive(Clone)]
pub struct Blocks(Arc<Pinned>);

struct Pinned {
    connection: Arc<Connection>,
    namespace: Namespace,
    /// What the caller sees of each block.
    part: Part,
    view: View,
    /// For each span, the position just after it.
    ends: Vec<u32>,
    /// The views that it was joined from, if any. It then has no pin of its own.
    sources: Vec<Blocks>,
    /// Whether the first missed block is there, but of another number of ranks.
    ends_at_foreign: bool,
}

impl Blocks {
    pub(crate) fn new(connection: Arc<Connection>, namespace: Namespace, part: Part, mut view: View) -> Self {
        // A session may have blocks of another number of ranks, which are missed. One call has written all of a chunk.
        let is_foreign =
            |span: &Span| connection.mapping.block(*span, 0).is_ok_and(|it| part.own_key(it.key).is_none());
        let first_foreign = if part == Part::WHOLE { None } else { view.spans.iter().position(is_foreign) };
        if let Some(first) = first_foreign {
            let foreign: u32 = view.spans.drain(first..).map(|span| span.blocks).sum();
            (view.missed, view.arriving, view.shed) = (view.missed + view.arriving + foreign, 0, false);
        }
        let mut blocks = Self::of_sources(connection, namespace, part, view, Vec::new());
        Arc::get_mut(&mut blocks.0).expect("it is new").ends_at_foreign = first_foreign.is_some();
        blocks
    }

    /// The position of the first block whose key is not stored as this rank stores its keys, even if that is missed.
    pub(crate) fn first_keyed_otherwise(&self) -> Option<u32> {
        let Pinned { connection, part, view, ends_at_foreign, .. } = &*self.0;
        let is_marked = |span: &Span| {
            connection.mapping.block(*span, 0).is_ok_and(|it| part.own_key(it.key) != Some(it.key))
        };
        if *part != Part::WHOLE
            && *part == part.for_any_ranks()
            && let Some(first) = view.spans.iter().position(is_marked)
        {
            return Some(view.spans[..first].iter().map(|span| span.blocks).sum());
        }
        ends_at_foreign.then(|| self.len())
    }

    /// The first `len` of these blocks and then `rest`, unless the node has restarted between the two.
    pub(crate) fn joined(&self, len: u32, rest: &Self) -> Self {
        let Pinned { connection, namespace, view, .. } = &*self.0;
        let mut spans = self.first_spans(len);
        let (mut missed, mut arriving) = (rest.missed(), rest.arriving());
        match Arc::ptr_eq(connection, &rest.0.connection) {
            true => spans.extend(&rest.0.view.spans),
            false => missed += rest.len() + std::mem::take(&mut arriving),
        }
        let recovered = view.recovered || rest.is_recovered();
        let view = View { spans, missed, arriving, shed: rest.shed(), recovered, ..*view };
        Self::of_sources(
            connection.clone(),
            namespace.clone(),
            self.0.part,
            view,
            vec![self.clone(), rest.clone()],
        )
    }

    /// The first `len` of these blocks, with another account of what follows them.
    pub(crate) fn cut(&self, len: u32, missed: u32, arriving: u32, stale: bool) -> Self {
        let Pinned { connection, namespace, view, .. } = &*self.0;
        let view = View {
            spans: self.first_spans(len),
            missed,
            arriving,
            shed: view.shed && missed > 0,
            stale,
            ..*view
        };
        Self::of_sources(connection.clone(), namespace.clone(), self.0.part, view, vec![self.clone()])
    }

    /// The same, with all the rest of `wanted` blocks missed unless more are arriving. The node counts only the keys that fit in a call.
    pub(crate) fn out_of(self, wanted: u32) -> Self {
        let missed = wanted.saturating_sub(self.len());
        match self.arriving() == 0 && self.missed() < missed {
            true => self.cut(self.len(), missed, 0, self.is_unconfirmed()),
            false => self,
        }
    }

    /// These blocks without their first `count`.
    pub(crate) fn after(&self, mut count: u32) -> Self {
        let Pinned { connection, namespace, view, .. } = &*self.0;
        let spans = view.spans.iter().filter_map(|&span| {
            let skipped = span.blocks.min(count);
            count -= skipped;
            let (first, blocks) = (span.first + skipped, span.blocks - skipped);
            (blocks > 0).then_some(Span { first, blocks, ..span })
        });
        let view = View { spans: spans.collect(), ..*view };
        Self::of_sources(connection.clone(), namespace.clone(), self.0.part, view, vec![self.clone()])
    }

    /// No blocks and no pin, with these missed.
    pub(crate) fn none(&self, missed: u32) -> Self {
        // No pin has this id, so its release does nothing.
        let view = View {
            pin: PinId(0),
            spans: Vec::new(),
            bytes: 0,
            missed,
            arriving: 0,
            shed: false,
            recovered: false,
            ..self.0.view
        };
        Self::new(self.0.connection.clone(), self.0.namespace.clone(), self.0.part, view)
    }

    pub(crate) fn first_spans(&self, mut len: u32) -> Vec<Span> {
        Vec::from_iter(self.0.view.spans.iter().map_while(|&span| {
            let blocks = span.blocks.min(len);
            len -= blocks;
            (blocks > 0).then_some(Span { blocks, ..span })
        }))
    }

    fn of_sources(
        connection: Arc<Connection>,
        namespace: Namespace,
        part: Part,
        view: View,
        sources: Vec<Self>,
    ) -> Self {
        let mut end = 0;
        let ends = view.spans.iter().map(|span| {
            end += span.blocks;
            end
        });
        Self(Arc::new(Pinned {
            ends: ends.collect(),
            connection,
            namespace,
            part,
            view,
            sources,
            ends_at_foreign: false,
        }))
    }

    /// The pin, and the connection on which it means something.
    pub(crate) fn pin(&self) -> (&Arc<Connection>, PinId) {
        (&self.0.connection, self.0.view.pin)
    }

    /// How many blocks are here.
    pub fn len(&self) -> u32 {
        self.0.ends.last().copied().unwrap_or(0)
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many blocks follow that could not be had. Truncate to [`Self::len`] and compute them again.
    pub fn missed(&self) -> u32 {
        self.0.view.missed
    }

    /// How many blocks follow that are still on their way. Resolve again, or go on with the stream, to get them.
    ///
    /// In a stream it is an estimate, which is zero only in the last batch.
    pub fn arriving(&self) -> u32 {
        self.0.view.arriving
    }

    /// Whether the missed blocks were given up because of a [`FetchLimit`](crate::FetchLimit), overload or a silent
    /// shard. They may still exist.
    pub fn shed(&self) -> bool {
        self.0.view.shed
    }

    /// Whether this is a copy that the directory could not confirm to be current.
    pub fn stale(&self) -> bool {
        self.is_unconfirmed() || self.is_recovered()
    }

    /// Whether they are stale because a shard has not answered.
    pub(crate) fn is_unconfirmed(&self) -> bool {
        self.0.view.stale
    }

    /// Whether they are stale because a lost shard has recovered their list.
    pub(crate) fn is_recovered(&self) -> bool {
        self.0.view.recovered
    }

    /// The block at `position`, if there is one.
    pub fn get(&self, position: u32) -> Option<Block<'_>> {
        let Pinned { view, ends, .. } = &*self.0;
        let index = ends.partition_point(|&end| end <= position);
        let span = *view.spans.get(index)?;
        let position = position - (ends[index] - span.blocks);
        Some(Block(self.0.connection.mapping.block(span, position).expect(PINNED), self.0.part))
    }

    /// The bytes of the block at `position`, without a copy. They hold the pin as a clone would.
    pub fn bytes(&self, position: u32) -> Option<Bytes> {
        (position < self.len()).then(|| Bytes::from_owner(PinnedBlock(self.clone(), position)))
    }

    /// Every block, in order.
    pub fn iter(&self) -> impl Iterator<Item = Block<'_>> {
        self.0.view.spans.iter().flat_map(move |&span| {
            let blocks = self.0.connection.mapping.span(span).expect(PINNED);
            (0..span.blocks).map(move |position| Block(blocks.get(position).expect(PINNED), self.0.part))
        })
    }

    /// How many of the first blocks have so many `bytes` of [data](Block::data).
    pub fn count_of_size(&self, bytes: usize) -> u32 {
        let (Pinned { connection, view, part, .. }, mut count, mut fitting) = (&*self.0, 0, None);
        for &span in &view.spans {
            for piece in connection.mapping.span(span).expect(PINNED).pieces() {
                if fitting != Some(piece.len) && part.within(piece.len as usize).len() != bytes {
                    return count;
                }
                (count, fitting) = (count + 1, Some(piece.len));
            }
        }
        count
    }

    /// How many of the first blocks have these `keys`.
    #[inline]
    pub(crate) fn count_with<K>(
        &self,
        mut keys: impl Iterator<Item = K>,
        bytes: impl Fn(&K) -> &[u8],
    ) -> u32 {
        let (Pinned { connection, view, part, .. }, mut count) = (&*self.0, 0);
        for &span in &view.spans {
            for stored in connection.mapping.span(span).expect(PINNED).keys() {
                let own = part.own_key(stored).unwrap_or(stored);
                if !keys.next().is_some_and(|key| Key::same(bytes(&key), own)) {
                    return count;
                }
                count += 1;
            }
        }
        count
    }

    /// Hashes every block again, and blocks until that is done. A resolve has done so once already.
    ///
    /// A block that does not match its version is an [`Error::Miss`], and the node is told to drop it.
    pub fn verify(&self) -> Result<()> {
        let Some(position) = self.first_damaged() else { return Ok(()) };
        drop(self.0.connection.wire.call(self.doubt(position), u64::MAX));
        Err(Error::Miss(format!("block {position} does not match its checksum")))
    }

    /// These blocks up to the first chunk in which one does not match its version. The node drops that chunk.
    pub(crate) async fn sound_part(self, deadline: Deadline) -> Self {
        let damaged = match (self.0.view.bytes <= MAX_CALLER_BYTES as u64, self.clone()) {
            (true, blocks) => blocks.first_damaged(),
            (false, blocks) => outcome_of(spawn_blocking(move || blocks.first_damaged())).await,
        };
        let Some(position) = damaged else { return self };
        drop(self.0.connection.call(self.doubt(position), Effect::Reads, deadline).await);
        let sound = self.0.ends.iter().copied().rfind(|&end| end <= position).unwrap_or(0);
        self.cut(sound, self.len() - sound + self.missed() + self.arriving(), 0, self.is_unconfirmed())
    }

    /// Large views are spread over a few threads.
    fn first_damaged(&self) -> Option<u32> {
        let (next, namespace) = (AtomicU32::new(0), self.0.namespace.digest());
        let first_damaged = || loop {
            let position = next.fetch_add(1, Relaxed);
            let block = self.get(position)?;
            if Version::under(namespace, block.stored_key(), block.whole()) != block.version() {
                return Some(position);
            }
        };
        let threads = threads_for(self.iter().map(|block| block.whole().len()).sum(), self.len() as usize);
        on_threads(threads, first_damaged).into_iter().flatten().min()
    }

    /// The request that has the node check the block at `position`.
    pub(crate) fn doubt(&self, position: u32) -> Request {
        let manifest = self.0.view.spans[self.0.ends.partition_point(|&end| end <= position)].manifest;
        let has_it = |source: &&Self| source.0.view.spans.iter().any(|span| span.manifest == manifest);
        let mut pinned = self;
        while let Some(part) = pinned.0.sources.iter().find(has_it) {
            pinned = part;
        }
        Request::Verify(pinned.0.view.pin, manifest)
    }
}

impl fmt::Debug for Blocks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Blocks")
            .field("len", &self.len())
            .field("missed", &self.missed())
            .finish_non_exhaustive()
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        if self.sources.is_empty() {
            self.connection.wire.release(&self.view);
            // Until the node knows, it keeps the other ranks to these versions.
            if self.part != Part::WHOLE && !self.view.spans.is_empty() {
                self.connection.wire.send_now();
            }
        }
    }
}

struct PinnedBlock(Blocks, u32);

impl AsRef<[u8]> for PinnedBlock {
    fn as_ref(&self) -> &[u8] {
        self.0.get(self.1).expect("the position was checked").data()
    }
}

/// One of some [`Blocks`].
#[derive(Clone, Copy)]
pub struct Block<'a>(BlockView<'a>, Part);

impl<'a> Block<'a> {
    /// The key under which it was stored.
    pub fn key(&self) -> &'a [u8] {
        self.1.own_key(self.0.key).unwrap_or(self.0.key)
    }

    /// The key that its version covers.
    pub(crate) fn stored_key(&self) -> &'a [u8] {
        self.0.key
    }

    /// The version that storing it returned.
    pub fn version(&self) -> Version {
        self.0.version
    }

    /// Its bytes, or the rank's part of them, in the node's memory.
    pub fn data(&self) -> &'a [u8] {
        &self.0.data[self.1.within(self.0.data.len())]
    }

    /// The bytes that its version covers.
    pub(crate) fn whole(&self) -> &'a [u8] {
        self.0.data
    }
}

impl fmt::Debug for Block<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Block").field("version", &self.version()).field("bytes", &self.data().len()).finish()
    }
}
