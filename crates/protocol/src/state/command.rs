//! What can be asked of a shard, and what it says back.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::{Handle, Retention};
use tensorkeel_core::{ChunkRef, NodeId, SessionId, Stamp, Tenant};

use super::{AttachedTo, KnownChunks, Mark, Origin, Seen, Session, ShardTime, Terms, Uses};

/// One position in a shard's log.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// Who asked.
    pub from: NodeId,
    /// The same in every retry of one request.
    pub id: RequestId,
    /// The requester has the verdicts of all its requests to this shard before this one.
    pub oldest_open: RequestId,
    /// The requester had followed the erasures of the command's tenant up to this version of the operators' rules.
    pub followed: u64,
    /// When the owner logged it.
    pub at: ShardTime,
    /// What was asked.
    pub command: Command,
}

/// Counts one process's requests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// A request to a shard. Reads are logged too: that is how a backup confirms them.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// About one session.
    Session(SessionId, SessionOp),
    /// Sent in place of a write whose caller has given up. It yields the write's verdict if that has
    /// landed, and otherwise makes sure that it never will. It lists the session that the write would have.
    Cancel(Option<SessionId>),
    /// Refuses every put's chain that was prepared before. So a listing that follows it shows all that earlier puts will
    /// ever have begun, and all heirs of what had been freed.
    Fence,
    /// Reports uses that have not passed through the log. Without any, it only brings the shard's time up to date.
    Used(Uses),
    /// As [`Self::Session`], for an operation that brings chunks. They are to be found by these keys too, beside their first.
    Keyed(SessionId, SessionOp, Vec<Mark>),
    /// Drops the receipts of these processes and of their earlier lives. Their hosts have left for good.
    Forget(Vec<NodeId>),
    /// Changes nothing. It is answered once no loss of the shard can undo an earlier removal.
    Flush,
    /// Cancels this tenant's later writes, unless their senders have [followed](Entry::followed) the rules of this version.
    Erase(Tenant, u64),
}

impl Command {
    /// Whether it can be repeated or abandoned at any time without harm.
    pub fn is_read(&self) -> bool {
        matches!(
            self,
            Self::Session(_, SessionOp::Read { .. } | SessionOp::Keeps(_))
                | Self::Used(_)
                | Self::Forget(_)
                | Self::Flush
                | Self::Erase(..)
        )
    }

    /// What to send in its place once its caller has given up.
    pub fn cancellation(&self) -> Self {
        Self::Cancel(self.session().cloned())
    }

    /// The tenant for which it may list blocks, or open a session that can.
    pub(crate) fn writing_tenant(&self) -> Option<&str> {
        match self {
            Self::Session(id, op) | Self::Keyed(id, op, _) if op.is_use() => id.namespace.tenant(),
            _ => None,
        }
    }

    /// The session that its reply tells of.
    pub(crate) fn session(&self) -> Option<&SessionId> {
        match self {
            Self::Session(id, _) | Self::Keyed(id, ..) => Some(id),
            Self::Cancel(id) => id.as_ref(),
            _ => None,
        }
    }
}

/// A request about a session, on behalf of the node that sends it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SessionOp {
    /// Creates it, unless it is a chain, or raises its epoch, makes the sender its home and aborts any move.
    Open,
    /// Creates it with these chunks, which the sender holds. Opens it if it has exactly these already.
    Create(Vec<ChunkRef>),
    /// Changes its chunks.
    Append {
        /// The epoch in which the sender is its home.
        epoch: Stamp,
        /// The position of the first new block.
        at: u32,
        /// Drop whatever stands from `at` on.
        truncate: bool,
        /// The sender holds these.
        chunks: Vec<ChunkRef>,
    },
    /// Lists it.
    Read {
        /// The sender will keep a copy.
        hold: bool,
    },
    /// Frees it if it is this incarnation, and otherwise lists it, so that a late free cannot hit a successor.
    Free(Option<Stamp>),
    /// Frees it if it is still as its owner has seen it. See [`crate::idle`].
    Expire(Seen),
    /// The home of this epoch holds all of it, so other copies are spares.
    Settle(Stamp),
    /// Begins a move to the sender, unless one is under way.
    BeginMove,
    /// Holds off appends, so that the sender can copy the last blocks of this move.
    Freeze(Stamp),
    /// Ends this frozen move by making the sender the home.
    CommitMove(Stamp),
    /// Ends this move and changes nothing else.
    AbortMove(Stamp),
    /// The home of this epoch says for how long it is kept, or any node if that home is dead.
    Retain(Stamp, Box<Retaining>),
    /// The sender has copied what a former home had, and keeps it in its place until the home has settled.
    StandIn,
    /// Opens it if it has exactly these chunks. It never creates it.
    Reopen(Vec<ChunkRef>),
    /// As `Create`, for a chain. It is superseded if a fence has come in the way of its inheritance.
    ///
    /// One in the slot of the session for which it is put gets that session's verdict, unless that [keeps](super::ShardState::keeps) it.
    CreateChain(Box<NewChain>),
    /// A put relies on this chain, which is therefore no longer a recovered one.
    Adopt,
    /// Changes nothing, and lists nothing. Its verdict is that of [`super::ShardState::keeps`].
    Keeps(Terms),
    /// Lists a copy in place of a part of a chunk, or of several small ones. The blocks stay the same, so any node may ask, and it is no use.
    Replace(Box<Replacement>),
    /// As `Open`. The reply leaves these chunks out if the session begins with them: see [`Reply::restore`].
    ///
    /// It creates no session of a name that has been freed lately, since it may have been sent before that.
    OpenKnowing(KnownChunks),
}

/// See [`SessionOp::CreateChain`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NewChain {
    /// What it inherits, and then its first put.
    pub chunks: Vec<ChunkRef>,
    /// How many blocks it inherits,
    pub inherited: u32,
    /// and from where.
    pub origin: Option<Origin>,
    /// A stamp that its shard had before this was prepared. A later [`Command::Fence`] refuses it.
    pub since: Option<Stamp>,
    /// The session for which it is put.
    pub attached_to: Option<AttachedTo>,
    /// Its chunks are those that this epoch of that session lists. A later one may have removed them.
    pub listed_in: Option<Stamp>,
}

/// See [`SessionOp::Retain`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retaining {
    /// The new retention.
    pub retention: Retention,
    /// It replaces none that was set after this, because its caller may have given up and set that one.
    pub replaces: Stamp,
    /// The sender has proof that the home has died, which therefore need not know.
    pub is_home_dead: bool,
}

/// See [`SessionOp::Replace`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacement {
    /// The epoch in which the originals were seen. A later home may be fetching them.
    pub epoch: Stamp,
    /// The place of the first among the session's chunks.
    pub index: u32,
    /// As they are listed.
    pub originals: Vec<ChunkRef>,
    /// It has exactly the blocks that they use.
    pub copy: ChunkRef,
}

impl Replacement {
    /// Puts `copy` in the place of the originals. Returns false if `list` does not have them there.
    pub(crate) fn apply<T>(&self, list: &mut Vec<T>, chunk: impl Fn(&T) -> ChunkRef, copy: T) -> bool {
        let places = self.index as usize..self.index as usize + self.originals.len();
        let blocks: u64 = self.originals.iter().map(|it| u64::from(it.blocks)).sum();
        let is_there = |listed: &[T]| listed.iter().map(chunk).eq(self.originals.iter().copied());
        let fits =
            blocks > 0 && blocks == self.copy.blocks.into() && list.get(places.clone()).is_some_and(is_there);
        if fits {
            list.splice(places, [copy]);
            list.shrink_to_fit();
        }
        fits
    }
}

impl SessionOp {
    /// The chunks that it brings.
    pub fn chunks(&self) -> &[ChunkRef] {
        match self {
            Self::Create(chunks) | Self::Append { chunks, .. } => chunks,
            Self::CreateChain(new) => &new.chunks,
            Self::Replace(replacement) => std::slice::from_ref(&replacement.copy),
            _ => &[],
        }
    }

    /// Whether it creates a session with the chunks that it brings.
    pub fn creates(&self) -> bool {
        matches!(self, Self::Create(_) | Self::CreateChain(_))
    }

    /// Whether it is a use of the session, once it has been applied. A move is none.
    pub(crate) fn is_use(&self) -> bool {
        self.creates()
            || matches!(
                self,
                Self::Open | Self::OpenKnowing(_) | Self::Reopen(_) | Self::Append { .. } | Self::Retain(..)
            )
    }

    /// Whether the session is gone once it has been applied.
    pub fn frees(&self) -> bool {
        matches!(self, Self::Free(_) | Self::Expire(_))
    }

    /// Whether the reply carries the session. The common turn's does not, so it is small however long the session.
    pub(super) fn lists(&self, verdict: Verdict) -> bool {
        match self {
            Self::Append { .. } => verdict == Verdict::Frozen,
            Self::Expire(_) | Self::Settle(_) | Self::Replace(_) | Self::AbortMove(_) | Self::Keeps(_) => {
                false
            }
            _ => true,
        }
    }
}

/// A committed answer.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    /// What the request did, the first time that it was applied.
    pub verdict: Verdict,
    /// When this answer was given, which for a retry is later than the verdict.
    pub as_of: Stamp,
    /// The session at that time, if the request lists it and it exists.
    pub session: Option<Arc<Session>>,
}

impl Reply {
    /// The handle that `node` has gained. The reply to a retry may show that it has lost it again.
    pub fn handle_for(&self, node: NodeId) -> Option<Handle> {
        let session = self.session.as_ref().filter(|session| session.home == node)?;
        Some(Handle { incarnation: session.incarnation, epoch: session.epoch, len: session.len })
    }
}

/// What a request did. Only [`Verdict::Applied`] changed anything.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// What was asked.
    Applied,
    /// The same blocks stand at that position already.
    AlreadyThere,
    /// There is no such session.
    Missing,
    /// The epoch, incarnation or move that it names is over.
    Superseded,
    /// Other blocks stand at that position, or another move is under way.
    Conflict,
    /// A move holds off appends for a moment, or a chain must be prepared again after a [`Command::Fence`].
    Frozen,
    /// Its sender withdrew it before it had landed in this generation, or had yet to follow an erasure.
    Cancelled,
    /// It was dropped, because its sender has a later life or has had the verdict. Whether an earlier copy landed is
    /// not known, so this is never passed on as an answer.
    Stale,
    /// The shard would then list more than [`super::MAX_ENTRIES`].
    Full,
}

/// Tells a holder that its copy matters less than it did. A lost notice costs memory until the holder asks.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notice {
    /// Which copy.
    pub session: SessionId,
    /// When the change committed.
    pub as_of: Stamp,
    /// What changed.
    pub change: Change,
}

/// What a [`Notice`] reports.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// The session was freed.
    Freed,
    /// Another node has [replaced](SessionOp::Replace) one of its chunks. Only the home is told, and asks for the list.
    Replaced,
    /// The session lives elsewhere.
    Away {
        /// How many of the copy's blocks it still has.
        blocks: u32,
        /// Its home may not have them yet.
        needed: bool,
    },
}
