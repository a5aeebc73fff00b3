//! The real arena as residency sees it, with a log of all that residency does to it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tensorkeel_core::{BlockInfo, ChunkId};
use tensorkeel_memory::{Arena, Chunk, Draft, WeakChunk};
use tensorkeel_protocol::residency::{Allocator, Payload};

pub(super) type Log = Rc<RefCell<Vec<Logged>>>;

#[derive(Debug, Clone, Copy)]
pub(super) enum Logged {
    /// What follows is done for this reservation.
    Attempt(u64),
    Dropped {
        chunk: ChunkId,
        bytes: u64,
        was_pinned: bool,
    },
    Compacted,
}

pub(super) struct LoggedArena(pub(super) Arena, pub(super) Log);

pub(super) struct Request {
    pub(super) number: u64,
    pub(super) lens: Vec<u32>,
    pub(super) has_left: Rc<Cell<bool>>,
}

pub(super) struct LoggedChunk(pub(super) Chunk, pub(super) Log);

impl Allocator for LoggedArena {
    type Request = Request;
    type Grant = Draft;

    fn capacity_bytes(&self) -> u64 {
        self.0.usage().capacity_bytes
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes() - self.0.usage().used_bytes
    }

    fn allocate(&self, request: &Request) -> Option<Draft> {
        self.1.borrow_mut().push(Logged::Attempt(request.number));
        self.0.reserve(&request.lens).ok()
    }

    fn is_awaited(&self, request: &Request) -> bool {
        !request.has_left.get()
    }
}

impl Payload for LoggedChunk {
    type Weak = WeakChunk;

    fn bytes(&self) -> u64 {
        self.0.bytes().into()
    }

    fn is_pinned(&self) -> bool {
        self.0.is_shared()
    }

    fn compact(&mut self) -> u64 {
        let bytes = self.0.repack();
        self.1.borrow_mut().extend((bytes > 0).then_some(Logged::Compacted));
        bytes
    }

    fn downgrade(&self) -> WeakChunk {
        self.0.downgrade()
    }

    fn is_held(weak: &WeakChunk) -> bool {
        weak.is_held()
    }
}

impl Drop for LoggedChunk {
    fn drop(&mut self) {
        let (chunk, bytes, was_pinned) = (self.0.id(), self.bytes(), self.is_pinned());
        self.1.borrow_mut().push(Logged::Dropped { chunk, bytes, was_pinned });
    }
}

/// What blocks occupy of an arena.
pub(super) fn footprint<'a>(blocks: impl IntoIterator<Item = &'a BlockInfo>) -> u64 {
    blocks.into_iter().map(|block| tensorkeel_memory::footprint(block.len)).sum()
}
