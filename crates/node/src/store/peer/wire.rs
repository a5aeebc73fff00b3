//! What fetchers say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{BlockInfo, ChunkId, NodeId};
use tensorkeel_transport::{Began, Urgency};

use crate::store::disk::Held;

/// The most payload in one reply on a control link. The control thread copies and hashes it.
pub(super) const MAX_INLINE_BYTES: u64 = 256 << 10;
/// The most chunks that one question or one pull names.
pub(super) const MAX_CHUNKS: usize = 256;

/// A message on the control link.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// Asks for a description of each chunk.
    Describe {
        chunks: Vec<ChunkId>,
        question: Question,
    },
    Described(Vec<Description>),
    /// Asks a source that is being waited for to show that it is running.
    Ping,
    Pong,
    /// Answers [`Question::Forward`].
    Forwarding(Vec<Description>),
    /// This chunk came from you with the wrong bytes.
    Corrupt(ChunkId),
    /// Precedes the descriptions of these chunks, which are meant for the drives and may not be on them.
    Unconfirmed(Vec<ChunkId>),
}

/// What a receiver wants besides a description.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Question {
    /// Nothing: it will pull the chunk from this source.
    Pull,
    /// The bytes, in the reply.
    Inline,
    /// A place in the chunk's broadcast chain. It accepts a referral, and will forward the chunk in its turn.
    Join,
    /// It was referred here. If the chunk is wanted here too, the answer waits until it begins to arrive, or has failed.
    Forward,
}

/// A receiver that asked for a chunk just before, and that can forward it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Referral {
    pub(super) to: NodeId,
    /// How many links the chunk crosses to get there.
    pub(super) hops: u16,
    /// That of the chain. All its members take it for their own, since one that yields holds up all behind it.
    pub(super) began: Began,
}

/// What a source has of one chunk.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Description {
    pub(super) chunk: ChunkId,
    /// Empty if it lacks the chunk, or gives a referral.
    pub(super) blocks: Vec<BlockInfo>,
    /// All the blocks' bytes, or none.
    pub(super) bytes: Bytes,
    /// The source has the chunk, but should be asked for it only if this node fails.
    pub(super) referral: Option<Referral>,
}

/// Begins an exchange on a stream. The reply is [`Lengths`], then the chunks' bytes. A [`Receipt`] ends it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Pull {
    pub(super) chunks: Vec<ChunkId>,
    pub(super) urgency: Urgency,
    /// That of its fetch, if that is a long one.
    pub(super) began: Option<Began>,
    /// For each of the first chunks, the fragment that the receiver has of it.
    pub(super) held: Vec<Option<Held>>,
}

/// What follows for each chunk of a pull.
pub(super) type Lengths = Vec<Length>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Length {
    /// Before any packing. It is zero if the source lacks the chunk.
    pub(super) bytes: u32,
    pub(super) form: Form,
}

/// How a chunk is sent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Form {
    #[default]
    Raw,
    Packed,
    /// In small steps, as it arrives at a forwarder.
    Arriving {
        is_packed: bool,
    },
    /// As the fragments that go with the receiver's.
    Complement,
}

/// All the bytes of a pull have been read.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Receipt;
