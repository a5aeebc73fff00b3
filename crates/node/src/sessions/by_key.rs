//! What those who look for blocks by key need of named sessions: to see the local copies, and to take part of one.

use std::ops::Range;
use std::rc::Rc;

use tensorkeel_core::{ChunkId, ChunkRef, Result, SessionId, Stamp};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::{Role, SessionCopy};
use tokio::time::Instant;

use super::Sessions;
use super::holdings::{InUse, resident};
use crate::store::{Cached, Purpose};

/// A look at this node's copy of a session.
#[derive(Clone, Copy)]
pub(crate) struct LocalCopy<'a>(pub(super) &'a SessionCopy<Cached>);

/// Some consecutive blocks of one chunk.
pub(crate) type Part = (Chunk, Range<u32>);

impl Sessions {
    /// Shows `watcher` each copy after it has changed, and `None` once it is gone.
    pub(crate) fn watch(&self, watcher: impl Fn(&SessionId, Option<LocalCopy>) + 'static) {
        assert!(self.holdings.watcher.set(Box::new(watcher)).is_ok(), "sessions have one watcher");
    }

    /// Looks at the local copy, if there is one.
    pub(crate) fn look_at<T>(&self, session: &SessionId, look: impl FnOnce(Option<LocalCopy>) -> T) -> T {
        look(self.holdings.copies.borrow().get(session).map(LocalCopy))
    }

    /// Fetches as many of these blocks of a listed session as can be had, from the first on. Says where the rest was shed, if it was.
    ///
    /// `arrived` sees each chunk with the position of its first block, and may see a position again.
    pub(crate) async fn take(
        self: &Rc<Self>,
        session: &SessionId,
        blocks: Range<u32>,
        purpose: Purpose,
        deadline: Instant,
        mut arrived: impl FnMut(u32, ChunkRef, &Chunk),
    ) -> Result<(InUse, Option<u32>)> {
        let attempt = async || {
            let start = self.look_at(session, |copy| copy?.locate(blocks.start));
            let first_chunk = start.map_or(usize::MAX, |(chunk, _)| chunk);
            let gathered = self.holdings.gather_from(session, first_chunk, blocks.end, purpose);
            Ok((gathered.wait_showing(session, u32::MAX, deadline, &mut arrived).await?, ()))
        };
        let (prefix, ()) = self.following_sources(session, deadline, attempt).await?;
        self.holdings.changed(session);
        Ok((prefix.in_use.for_view(), prefix.is_shed.then_some(prefix.blocks)))
    }
}

impl<'a> From<&'a SessionCopy<Cached>> for LocalCopy<'a> {
    fn from(copy: &'a SessionCopy<Cached>) -> Self {
        Self(copy)
    }
}

impl<'a> LocalCopy<'a> {
    /// Whether the session is at home here.
    pub(crate) fn is_home(self) -> bool {
        self.0.role() == Role::Home
    }

    /// The epoch in which it was listed.
    pub(crate) fn epoch(self) -> Stamp {
        self.0.handle().epoch
    }

    /// Whether `chunk` is one of its chunks.
    pub(crate) fn lists(self, chunk: ChunkId) -> bool {
        self.0.chunks().iter().any(|held| held.chunk.id == chunk)
    }

    /// Whether another node answers for the session.
    pub(crate) fn is_spare(self) -> bool {
        self.0.role() == Role::Spare
    }

    /// How many blocks it lists.
    pub(crate) fn len(self) -> u32 {
        self.0.handle().len
    }

    /// How many of its first blocks came from another session.
    pub(crate) fn inherited(self) -> u32 {
        self.0.inherited()
    }

    /// Its blocks from `position` on, as far as they are here.
    pub(crate) fn parts_from(self, position: u32) -> impl Iterator<Item = Part> + 'a {
        let (first_chunk, mut skip) = self.locate(position).unwrap_or((self.0.chunks().len(), 0));
        let chunks = self.0.chunks()[first_chunk..].iter();
        chunks.map_while(move |held| Some((resident(held)?, std::mem::take(&mut skip)..held.chunk.blocks)))
    }

    /// Whether any of its chunks is absent or packed, and was meant for the drives. A search treats those alike.
    pub(crate) fn needs_drives(self) -> bool {
        self.0.chunks().iter().any(|held| held.chunk.stripe.is_some() && resident(held).is_none())
    }

    /// Its chunks, each with its bytes if they are here.
    pub(crate) fn chunks(self) -> impl Iterator<Item = (ChunkRef, Option<Chunk>)> + 'a {
        self.0.chunks().iter().map(|held| (held.chunk, resident(held)))
    }

    /// The chunk with the block at `position` and the block's place in it, if that chunk is packed or left to the drives.
    pub(crate) fn on_disk_at(self, position: u32) -> Option<(ChunkRef, u32)> {
        let (index, block) = self.locate(position)?;
        let held = &self.0.chunks()[index];
        (held.chunk.stripe.is_some() && resident(held).is_none()).then_some((held.chunk, block))
    }

    /// Which chunk has the block at `position`, and where in it.
    pub(crate) fn locate(self, mut position: u32) -> Option<(usize, u32)> {
        let chunk =
            self.0.chunks().iter().position(|held| {
                position.checked_sub(held.chunk.blocks).map(|rest| position = rest).is_none()
            })?;
        Some((chunk, position))
    }
}
