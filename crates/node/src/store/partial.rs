//! A chunk that one thread is filling, and whose verified blocks others may read meanwhile.

use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tensorkeel_core::{BlockInfo, Namespace};
use tensorkeel_memory::{Chunk, Draft};
use tensorkeel_transport::PACKED_PIECE_BYTES;

const MIN_STEP_BYTES: usize = 32 << 10;

/// Its filler must end with [`Self::seal`] or [`Self::abandon`], because readers wait for that.
pub(super) struct Partial {
    pub(super) blocks: Arc<[BlockInfo]>,
    state: Mutex<State>,
    changed: Condvar,
}

enum State {
    Filling { draft: Draft, verified_bytes: usize },
    Sealed(Chunk),
    Abandoned,
}

impl Partial {
    pub(super) fn new(blocks: Arc<[BlockInfo]>, draft: Draft) -> Arc<Self> {
        let state = Mutex::new(State::Filling { draft, verified_bytes: 0 });
        Arc::new(Self { blocks, state, changed: Condvar::new() })
    }

    pub(super) fn bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.len as usize).sum()
    }

    /// How much a forwarder passes on at a time. Each hop of a chain takes that long, and cannot take less than a block.
    pub(super) fn step_bytes(&self) -> usize {
        (self.bytes() / self.blocks.len()).next_power_of_two().clamp(MIN_STEP_BYTES, PACKED_PIECE_BYTES)
    }

    /// Lends `write` the place of one block. It must not block, since readers wait meanwhile.
    pub(super) fn write<T>(&self, block: usize, write: impl FnOnce(&mut [u8]) -> T) -> T {
        self.with_draft(|draft| write(draft.block_mut(block)))
    }

    /// Lends `write`, which may block, the blocks from this one on. Readers go on meanwhile, since they need only those before.
    pub(super) fn write_slowly<T>(&self, block: usize, write: impl FnOnce(&mut Draft) -> T) -> T {
        let mut rest = self.with_draft(|draft| {
            let front = draft.take_front(block);
            std::mem::replace(draft, front)
        });
        let written = write(&mut rest);
        self.with_draft(|draft| draft.append(rest));
        written
    }

    pub(super) fn with_draft<T>(&self, work: impl FnOnce(&mut Draft) -> T) -> T {
        let State::Filling { draft, .. } = &mut *self.state.lock() else { panic!("a write after the end") };
        work(draft)
    }

    /// Shows readers the next `bytes`.
    pub(super) fn publish(&self, bytes: usize) {
        if let State::Filling { verified_bytes, .. } = &mut *self.state.lock() {
            *verified_bytes += bytes;
        }
        self.changed.notify_all();
    }

    /// Call it once every block has been verified. `None` if the index has no room for it.
    pub(super) fn seal(&self, namespace: &Namespace) -> Option<Chunk> {
        let mut state = self.state.lock();
        self.changed.notify_all();
        let State::Filling { draft, .. } = std::mem::replace(&mut *state, State::Abandoned) else {
            panic!("a seal after the end")
        };
        let (chunk, duplicate) = draft.seal_if_new(namespace, &self.blocks).ok()?;
        // A copy that was here already has not been looked at.
        if duplicate.is_none() {
            chunk.note_checked();
        }
        *state = State::Sealed(chunk.clone());
        Some(chunk)
    }

    /// Frees the draft at once, whoever is reading. It does nothing after a seal.
    pub(super) fn abandon(&self) {
        let mut state = self.state.lock();
        if let State::Filling { .. } = *state {
            *state = State::Abandoned;
            self.changed.notify_all();
        }
    }

    pub(super) fn is_abandoned(&self) -> bool {
        matches!(*self.state.lock(), State::Abandoned)
    }

    /// Fills `out` with the bytes from `offset` on, as soon as they are verified.
    pub(super) fn read(&self, offset: usize, out: &mut [u8]) -> io::Result<()> {
        let (mut state, end) = (self.state.lock(), offset + out.len());
        let is_early = |state: &mut State| matches!(*state, State::Filling { verified_bytes, .. } if verified_bytes < end);
        self.changed.wait_while(&mut state, is_early);
        match &mut *state {
            State::Filling { draft, .. } => gather(draft.blocks_mut().map(|block| &*block), offset, out),
            State::Sealed(chunk) => gather(chunk.blocks(), offset, out),
            State::Abandoned => return Err(io::Error::other("the chunk has stopped arriving")),
        }
        Ok(())
    }
}

fn gather<'a>(blocks: impl Iterator<Item = &'a [u8]>, mut offset: usize, mut out: &mut [u8]) {
    for block in blocks {
        let rest = block.get(offset..).unwrap_or_default();
        let (now, later) = out.split_at_mut(rest.len().min(out.len()));
        now.copy_from_slice(&rest[..now.len()]);
        (out, offset) = (later, offset.saturating_sub(block.len()));
    }
    assert!(out.is_empty(), "a read beyond the chunk");
}
