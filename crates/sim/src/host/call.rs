//! What a simulated engine asks of its node.

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{ChunkId, ChunkRef, KeyHash, SessionId};
use tensorkeel_protocol::sessions::Handoff;
use tensorkeel_protocol::state::{Seen, Verdict};

/// An engine's call about one session.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Call {
    /// Makes the node its home, fetches it and releases the former homes.
    Open,
    /// Writes through the node's newest handle. It has no time to wait for a move.
    Append {
        /// How many blocks to truncate first.
        dropping: u32,
        /// The new blocks.
        chunks: Vec<ChunkRef>,
    },
    /// Repeats the node's last append, as an engine does that was not told its outcome, with these chunks after it.
    /// It waits for a move, and aborts one that takes too long.
    Repeat(Vec<ChunkRef>),
    /// Appends these at the position of the node's last append, without truncating.
    Contradict(Vec<ChunkRef>),
    /// Looks at what each of the node's handles gives.
    Resolve,
    /// Lists it and takes a copy.
    Read,
    /// Creates it from at most this many blocks of the node's copy of a parent.
    Fork(SessionId, u32),
    /// Frees it.
    Free,
    /// Frees it unless it has been opened elsewhere.
    Expire,
    /// Moves it to the node.
    Move,
    /// Moves it to the node, in place of one that is being drained.
    Inherit(Handoff),
    /// Aborts its move at once.
    Unfreeze,
    /// Says for how long it is kept.
    Retain(Retention),
    /// Stores these by key, after the chunk that begins with that key. The session is the chain of their first key.
    Put(Vec<ChunkRef>, Option<KeyHash>),
    /// Lists a chain, and fetches what can be had of it.
    Gather,
    /// Frees it if it is still as its owner has seen it.
    Clear(Seen),
}

impl Call {
    pub(super) fn handoff(&self) -> Option<Handoff> {
        if let Self::Inherit(handoff) = self { Some(handoff.clone()) } else { None }
    }
}

/// How a call ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// It was done. For a call that fetches, these are the chunks that are now local.
    Done(Vec<ChunkRef>),
    /// A put has lost its first key to this chunk.
    Lost(ChunkId),
    /// The directory said no.
    Refused(Verdict),
    /// The node has no handle or copy to do it with, or nobody supplied the blocks in time.
    Missed,
    /// The directory did not answer in time, and nothing was written.
    Unavailable,
    /// The directory did not answer in time, and it may have landed.
    Unconfirmed,
}

/// Names one call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Ticket(pub(crate) u64);

/// A block, as its chunk and its position there.
pub(crate) type Block = (ChunkId, u32);

pub(crate) fn blocks_of<'a>(chunks: impl IntoIterator<Item = &'a ChunkRef>) -> impl Iterator<Item = Block> {
    chunks.into_iter().flat_map(|chunk| (0..chunk.blocks).map(|i| (chunk.id, i)))
}
