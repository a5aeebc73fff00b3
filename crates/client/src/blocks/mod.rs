//! Pinned blocks, read in place from the node's memory.

mod checks;
mod copies;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use tensorkeel_core::engine::{Part, PinId, Span, View};
use tensorkeel_core::{Key, Namespace, Version};
use tensorkeel_memory::BlockView;

pub(crate) use self::checks::Checking;
pub use self::checks::Share;
use crate::connection::Connection;

const UNCHECKED: &str = "these blocks are checked on load: read the ones that `Blocks::checked` gives";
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
    checking: Checking,
    /// How many blocks of its own pin [`Blocks::checked`] has given.
    loaded: AtomicU32,
}

impl Blocks {
    pub(crate) fn new(
        connection: Arc<Connection>,
        namespace: Namespace,
        part: Part,
        mut view: View,
        checking: Checking,
    ) -> Self {
        // A session may have blocks of another number of ranks, which are missed. One call has written all of a chunk.
        let is_foreign =
            |span: &Span| connection.mapping.block(*span, 0).is_ok_and(|it| part.own_key(it.key).is_none());
        let first_foreign = if part == Part::WHOLE { None } else { view.spans.iter().position(is_foreign) };
        if let Some(first) = first_foreign {
            let foreign: u32 = view.spans.drain(first..).map(|span| span.blocks).sum();
            (view.missed, view.arriving, view.shed) = (view.missed + view.arriving + foreign, 0, false);
        }
        let mut blocks = Self::of_sources(connection, namespace, part, view, Vec::new(), checking);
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
        let mut spans = self.spans(0..len);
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
            self.0.checking.max(rest.0.checking),
        )
    }

    /// The first `len` of these blocks, with another account of what follows them.
    pub(crate) fn cut(&self, len: u32, missed: u32, arriving: u32, stale: bool) -> Self {
        let (spans, view) = (self.spans(0..len), &self.0.view);
        self.derived(View { spans, missed, arriving, shed: view.shed && missed > 0, stale, ..*view })
    }

    /// The same, but all from position `len` on are missed.
    pub(crate) fn missing_from(self, len: u32) -> Self {
        if len >= self.len() {
            return self;
        }
        let (view, spans) = (&self.0.view, self.spans(0..len));
        let missed = self.len() - len + view.missed + view.arriving;
        self.derived(View { spans, missed, arriving: 0, shed: false, ..*view })
    }

    /// What the node needs to pin these blocks for another rank.
    pub(crate) fn view_and_pins(&self) -> (View, Vec<PinId>) {
        let (mut pins, mut open) = (Vec::new(), vec![self]);
        while let Some(Self(pinned)) = open.pop() {
            open.extend(pinned.sources.iter().filter(|it| Arc::ptr_eq(it.pin().0, self.pin().0)));
            pins.extend(pinned.sources.is_empty().then_some(pinned.view.pin));
        }
        (self.0.view.clone(), pins)
    }

    /// The view that pins the chunk with this `manifest`.
    fn pinning(&self, manifest: u64) -> &Self {
        let has_it = |source: &&Self| source.0.view.spans.iter().any(|span| span.manifest == manifest);
        self.0.sources.iter().find(has_it).map_or(self, |source| source.pinning(manifest))
    }

    /// The engine takes the blocks in `spans`. The node hears of that with their release.
    fn note_loaded(&self, spans: &[Span]) {
        spans.iter().for_each(|it| _ = self.pinning(it.manifest).0.loaded.fetch_add(it.blocks, Relaxed));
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
    pub(crate) fn after(&self, count: u32) -> Self {
        self.derived(View { spans: self.spans(count..self.len()), ..self.0.view })
    }

    /// No blocks and no pin, with these missed.
    pub(crate) fn none(&self, missed: u32) -> Self {
        let view = View {
            pin: PinId::NONE,
            spans: Vec::new(),
            bytes: 0,
            missed,
            arriving: 0,
            shed: false,
            recovered: false,
            ..self.0.view
        };
        Self::new(self.0.connection.clone(), self.0.namespace.clone(), self.0.part, view, self.0.checking)
    }

    /// Where the blocks at `positions` lie, as far as there are any.
    pub(crate) fn spans(&self, positions: Range<u32>) -> Vec<Span> {
        let Pinned { view, ends, .. } = &*self.0;
        let skipped = ends.partition_point(|&end| end <= positions.start);
        Vec::from_iter(view.spans.iter().zip(ends).skip(skipped).map_while(|(&span, &end)| {
            let start = end - span.blocks;
            let (from, to) = (start.max(positions.start), end.min(positions.end));
            (from < to).then(|| Span { first: span.first + from - start, blocks: to - from, ..span })
        }))
    }

    /// Another `view` of some of these blocks.
    fn derived(&self, view: View) -> Self {
        self.derived_as(view, self.0.checking)
    }

    fn derived_as(&self, view: View, checking: Checking) -> Self {
        let Pinned { connection, namespace, part, .. } = &*self.0;
        Self::of_sources(connection.clone(), namespace.clone(), *part, view, vec![self.clone()], checking)
    }

    fn of_sources(
        connection: Arc<Connection>,
        namespace: Namespace,
        part: Part,
        view: View,
        sources: Vec<Self>,
        checking: Checking,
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
            loaded: AtomicU32::new(0),
            checking,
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
        Some(Block(self.0.connection.mapping.block(span, position).expect(PINNED), self))
    }

    /// The bytes of the block at `position`, without a copy. They hold the pin as a clone would.
    ///
    /// It panics unless they are [readable](Self::is_readable).
    pub fn bytes(&self, position: u32) -> Option<Bytes> {
        assert!(self.is_readable(), "{UNCHECKED}");
        self.unchecked_bytes(position)
    }

    /// The same for bytes that no engine is given.
    pub(crate) fn unchecked_bytes(&self, position: u32) -> Option<Bytes> {
        (position < self.len()).then(|| Bytes::from_owner(PinnedBlock(self.clone(), position)))
    }

    /// Every block, in order.
    pub fn iter(&self) -> impl Iterator<Item = Block<'_>> {
        self.0.view.spans.iter().flat_map(|&span| self.blocks_of(span))
    }

    /// Those at `positions`, as far as there are any.
    pub fn iter_within(&self, positions: Range<u32>) -> impl Iterator<Item = Block<'_>> {
        self.spans(positions).into_iter().flat_map(|span| self.blocks_of(span))
    }

    fn blocks_of(&self, span: Span) -> impl Iterator<Item = Block<'_>> {
        let blocks = self.0.connection.mapping.span(span).expect(PINNED);
        (0..span.blocks).map(move |position| Block(blocks.get(position).expect(PINNED), self))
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
            let loaded = (self.checking == Checking::OnLoad).then(|| *self.loaded.get_mut());
            self.connection.wire.release(&self.view, loaded);
        }
    }
}

struct PinnedBlock(Blocks, u32);

impl AsRef<[u8]> for PinnedBlock {
    fn as_ref(&self) -> &[u8] {
        self.0.get(self.1).expect("the position was checked").unchecked()
    }
}

/// One of some [`Blocks`].
#[derive(Clone, Copy)]
pub struct Block<'a>(BlockView<'a>, &'a Blocks);

impl<'a> Block<'a> {
    /// The key under which it was stored.
    pub fn key(&self) -> &'a [u8] {
        self.1.0.part.own_key(self.0.key).unwrap_or(self.0.key)
    }

    /// The key that its version covers.
    pub(crate) fn stored_key(&self) -> &'a [u8] {
        self.0.key
    }

    /// The version that storing it returned.
    pub fn version(&self) -> Version {
        self.0.version
    }

    /// Its bytes, or the rank's part of them, in the node's memory. It panics unless they are [readable](Blocks::is_readable).
    pub fn data(&self) -> &'a [u8] {
        assert!(self.1.is_readable(), "{UNCHECKED}");
        self.unchecked()
    }

    /// How many bytes [`Self::data`] has.
    pub fn size(&self) -> usize {
        self.unchecked().len()
    }

    /// Its data, for uses that give it to no engine.
    pub(crate) fn unchecked(&self) -> &'a [u8] {
        &self.0.data[self.1.0.part.within(self.0.data.len())]
    }

    /// The bytes that its version covers.
    pub(crate) fn whole(&self) -> &'a [u8] {
        self.0.data
    }
}

impl fmt::Debug for Block<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Block").field("version", &self.version()).field("bytes", &self.size()).finish()
    }
}
