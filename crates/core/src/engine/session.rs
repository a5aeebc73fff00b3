//! Requests about sessions.

use serde::{Deserialize, Serialize};

use super::{FetchLimit, NewBlocks, PinId, Query};
use crate::{Key, KeyHash, Name, SessionId, Slot, Stamp, Version};

/// What an engine can ask about a session.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionRequest {
    /// Creates the session or makes this node its home, and starts fetching it. Answers a handle.
    Open(SessionId, Option<FetchLimit>),
    /// Truncates, appends, or both in one commit. Answers the updated handle.
    Append(Append),
    /// Answers a view of the blocks that a handle lists, without asking the directory.
    Resolve {
        /// The session.
        session: SessionId,
        /// Which of its epochs.
        handle: Handle,
        /// How far its length can be trusted.
        certainty: Certainty,
        /// Blocks beyond this many are of no interest.
        limit: u32,
        /// Answer as soon as this many blocks are local, even if more are arriving.
        at_least: u32,
        /// What waiting for them is worth.
        fetch_limit: Option<FetchLimit>,
    },
    /// Answers a view of the session as the directory confirms it, without moving it.
    Read(SessionId, Option<FetchLimit>),
    /// Creates a session here from another's first blocks. Answers a handle.
    Fork(Fork),
    /// Frees the session if it is this incarnation. Answers `Done` once there is none, and otherwise a handle that
    /// names the incarnation to try next.
    ///
    /// The engine takes each step itself, so a call that it has given up cannot reach a later session.
    Free(SessionId, Option<Stamp>),
    /// Answers the name of the session's home.
    Home(SessionId),
    /// Makes another node the session's home, and answers once that node holds all of it.
    Move {
        /// The session.
        session: SessionId,
        /// The target's name.
        to: Name,
    },
    /// Has another node make a spare copy, and answers once it has.
    Prefetch {
        /// The session.
        session: SessionId,
        /// The target's name.
        to: Name,
    },
    /// As `Resolve`, but answers as soon as any block is local. While more are arriving, `Next` gives them.
    Stream {
        /// The session.
        session: SessionId,
        /// Which of its epochs.
        handle: Handle,
        /// How far its length can be trusted.
        certainty: Certainty,
        /// Blocks beyond this many are of no interest.
        limit: u32,
        /// What waiting for them is worth.
        fetch_limit: Option<FetchLimit>,
    },
    /// Answers the blocks that follow the view of a stream. That view must still be pinned, and is followed only once.
    Next(SessionId, PinId),
    /// Answers how many of a handle's first blocks have these keys, and moves no payload.
    PrefixLen {
        /// The session.
        session: SessionId,
        /// Which of its epochs.
        handle: Handle,
        /// Each stands for all blocks up to its own.
        keys: Vec<Key>,
    },
    /// Answers whether the shard of this slot has no quorum, or has long kept this node waiting.
    IsDown(Slot),
    /// Answers a stale view of the session of this name, from any copy, as far as it has what the query asks for.
    ResolveStale(Name, Query, Option<FetchLimit>),
    /// Answers what the session's next turn would have to fetch on each node.
    Costs(SessionId),
    /// Has the named node fetch the session for a turn that is about to come, and answers once it has.
    Prepare(SessionId, Name),
    /// Answers what an append over listed blocks could do without. It waits for the session's earlier changes.
    Overlap(Outline),
    /// Answers how many of these blocks may follow a handle's first ones: it is sure to list them there, or other keys, or has ended.
    Agreeing {
        /// The session.
        session: SessionId,
        /// Which of its epochs.
        handle: Handle,
        /// The position of the first block.
        at: u32,
        /// The stored keys and the versions of consecutive blocks.
        blocks: Vec<(KeyHash, Version)>,
    },
}

impl SessionRequest {
    /// The [reserved](SessionId::is_reserved) name that it uses, if any. A recovered list may only be freed.
    pub fn reserved_name(&self) -> Option<SessionId> {
        match self {
            Self::Fork(Fork { parent, child, .. }) => {
                let child = SessionId { name: child.clone(), namespace: parent.namespace.clone() };
                [parent.clone(), child].into_iter().find(SessionId::is_reserved)
            }
            Self::ResolveStale(name, query, _) => {
                Some(SessionId { name: name.clone(), namespace: query.namespace.clone() })
                    .filter(SessionId::is_reserved)
            }
            Self::IsDown(_) => None,
            Self::Free(session, _) if session.is_recovered() => None,
            Self::Open(session, _)
            | Self::Append(Append { session, .. })
            | Self::Resolve { session, .. }
            | Self::Stream { session, .. }
            | Self::Next(session, _)
            | Self::PrefixLen { session, .. }
            | Self::Agreeing { session, .. }
            | Self::Read(session, _)
            | Self::Free(session, _)
            | Self::Home(session)
            | Self::Costs(session)
            | Self::Overlap(Outline { session, .. })
            | Self::Prepare(session, _)
            | Self::Move { session, .. }
            | Self::Prefetch { session, .. } => session.is_reserved().then(|| session.clone()),
        }
    }
}

/// The right to append to a session until somebody opens, moves or frees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handle {
    /// When the session was created. A freed and reopened session is another incarnation.
    pub incarnation: Stamp,
    /// When it was opened.
    pub epoch: Stamp,
    /// Its length in blocks.
    pub len: u32,
}

/// What an engine knows of the length of a handle that it presents.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Certainty {
    /// It accounts for every change that the handle has sent.
    Exact,
    /// The fate of some change has not been reported, so the node may know better.
    Unreported,
    /// It hangs on a fate that will never be reported. The handle has at least this many blocks either way.
    AtLeast(u32),
}

/// A change to a session's blocks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    /// The session.
    pub session: SessionId,
    /// Which of its epochs.
    pub handle: Handle,
    /// The position of the first new block.
    pub at: u32,
    /// Drop whatever stands from `at` on. Otherwise it must equal the new blocks.
    pub truncate: bool,
    /// What that drops stays as a branch of the session. If it is much, this is refused as a conflict instead.
    pub branches: bool,
    /// May be empty.
    pub new: NewBlocks,
    /// So many of the last of them are a hybrid model's state, or all if they are fewer.
    pub state: u32,
    /// Also answer with [`Landed`](super::Response::Landed).
    pub wants_report: bool,
    /// The id of its call, which the node fills in.
    #[serde(skip)]
    pub call: u64,
}

/// An [`Append`] whose blocks have yet to be hashed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The session.
    pub session: SessionId,
    /// The position of the first new block.
    pub at: u32,
    /// The key and the length of each.
    pub blocks: Vec<(Key, u32)>,
    /// See [`Append::state`].
    pub state: u32,
}

/// How an [`Outline`] lies over what its session has in memory. It is a hint: the append itself checks everything.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overlap {
    /// So many of its first blocks seem to stand there already.
    pub repeated: u32,
    /// The new blocks can never fit beside those that they replace, and would without them.
    pub needs_cut: bool,
}

/// A new session that shares another's first blocks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The source.
    pub parent: SessionId,
    /// The new session's name, in the same namespace.
    pub child: Name,
    /// How many blocks; all of them if `None`.
    pub blocks: Option<u32>,
    /// The exact versions wanted. A local copy that has them serves without asking the parent's owner.
    pub versions: Option<Vec<Version>>,
}
