//! What the disk tiers of two nodes say to each other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, Stripe};
use tensorkeel_protocol::disk::{Claim, Fill, FragmentId, Holdings, Stored};
use tensorkeel_transport::Urgency;

/// The most chunks or fragments that one message names.
pub(super) const MAX_ITEMS: usize = 1024;
/// The most bytes of fragments in one exchange. The largest block fits, with a batch of others.
pub(super) const MAX_EXCHANGE_BYTES: u64 = 80 << 20;

/// A message on the control link.
#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    /// Asks which fragments of these chunks a node has.
    Locate {
        search: u64,
        chunks: Vec<ChunkId>,
        count: Count,
        /// What the question means for the chunks, if anything.
        touch: Option<Touch>,
    },
    Located {
        search: u64,
        holdings: Holdings,
        /// Changes when fragments of the holder have become unreadable, or readable again.
        losses: u32,
        /// Only for a ping, and once the drives have been opened.
        fill: Option<Fill>,
        /// Only for a ping: those of which it has fragments.
        stripes: Vec<Stripe>,
    },
    /// Memory has served reads of these chunks, each so long ago. It has no answer.
    Renew(Vec<(ChunkId, Duration)>),
}

/// Which of a holder's fragments count in an answer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Count {
    /// Even those on a drive that hangs, so that their chunks are not taken for lost.
    All,
    /// Not those, since they are to be made again.
    Working,
    /// Nor those that it cannot read or is about to erase, since the asker is about to erase its own.
    Staying,
    /// All but those of chunks that several records list, of which one has been used within this time.
    UnlessUsed(Duration),
}

/// A use of chunks. Losing one changes no more than the order of eviction, or how soon a holder knows of a fork or a pin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Touch {
    Read,
    Claim(Claim),
}

/// Begins an exchange on a stream.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// The reply is, for each, its length as a `u32` in a frame and then its bytes. Zero means that it is lacking.
    Read(Vec<FragmentId>, Urgency),
    /// The same for no more than so many first bytes of each, which the holder has not checked.
    ReadStarts(Vec<FragmentId>, u32),
    /// Their bytes follow. The reply is a [`Receipt`].
    Write(Vec<Put>, Urgency, Reason),
    /// The reply is whether the holder has just read it back intact.
    Check(FragmentId),
}

/// Why fragments are written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Reason {
    /// They are new, or were lost with a member. Others are evicted for them if need be.
    New,
    /// They are new, and a stand-in is tried before anything is evicted for them.
    Offer,
    /// They are new, and the member for which they were meant would have to evict. Or they were lost, and a host with room is sought.
    Overflow,
    /// Their holder is being drained.
    Handover,
    /// The same, and the operator has accepted evictions.
    ForcedHandover,
    /// They only improve on what there is.
    Upkeep,
    /// The same, and they begin a narrower form of a chunk for which half of the drives, and of a quota, must stay free.
    Precaution,
}

impl Reason {
    /// Whether their giver erases them next.
    pub(super) fn is_handover(self) -> bool {
        matches!(self, Self::Handover | Self::ForcedHandover)
    }
}

/// A fragment to keep.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Put {
    pub(super) stored: Stored,
    pub(super) claim: Claim,
}

/// Whether all of a write is on the holder's drives.
pub(super) type Receipt = Result<(), Refusal>;

/// Why it is not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Refusal {
    /// The node has no drives, and will have none in this life.
    NoDisk,
    /// Its drives are full of what is pinned, are failing or are far behind, or it does not answer.
    Unable,
    /// It would soon have to evict, which their [`Reason`] does not allow.
    NoRoom,
    /// The same, for the quota of their namespace. It may have room for others.
    OverQuota,
    /// It is handed one that it has, and is about to erase or cannot read.
    InDoubt,
    /// It has too little room for a [`Reason::Precaution`], which says nothing about other writes.
    NoSpareRoom,
}
