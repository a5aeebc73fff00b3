//! What the disk tiers of two nodes say to each other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, DriveGroup, Stripe};
use tensorkeel_protocol::disk::{Claim, FragmentId, Holdings, Reminder, Report, Stored};
use tensorkeel_transport::{Began, Urgency};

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
        /// Theirs, and the epoch of its group as the asker knows that.
        group: (Stripe, u64),
        count: Count,
        /// What the question means for the chunks, if anything.
        touch: Option<Touch>,
    },
    Located {
        search: u64,
        holdings: Holdings,
        /// That of the group, as the holder knows it.
        epoch: u64,
        /// The group, if that is later than the asker's. So a reader needs no metadata store to follow fragments.
        later: Option<(Stripe, DriveGroup)>,
        /// What stands in for it at the holder, while it cannot be recorded.
        interim: Option<(Stripe, DriveGroup)>,
    },
    /// Memory has served reads of these chunks, each so long ago. It has no answer.
    Renew(Vec<(ChunkId, Duration)>),
    Ping,
    /// A ping with the sender's own report. It says that the one before was answered.
    PingWith(Report),
    Pong(Report),
    /// The sender waits for the receiver to make fragments of these chunks. It has no answer, and is repeated.
    Remind(Vec<Reminder>),
    /// The sender has read back every fragment of these chunks from its place, in the group of this epoch.
    /// So those of other layouts are dead. If it is lost, each node finds that out for itself.
    Superseded((Stripe, u64), Vec<ChunkId>),
}

/// Which of a holder's fragments count in an answer.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Count {
    /// Even those on a drive that hangs, so that their chunks are not taken for lost.
    All,
    /// Not those, nor any that are there only for other stripes, since both are to be written again.
    Working,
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
    /// A frame without lengths is followed by one with how many bytes a slow drive has read so far.
    /// A long fetch says when it began.
    Read(Vec<FragmentId>, Urgency, Option<Began>),
    /// The same for no more than so many first bytes of each, which the holder has not checked.
    ReadStarts(Vec<FragmentId>, u32),
    /// Their bytes follow. The reply is a [`Receipt`].
    Write(Vec<Put>, Urgency, Reason),
    /// The reply is, for each, whether the holder has just read it back intact.
    Check(Vec<FragmentId>),
}

/// Why fragments are written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Reason {
    /// They are new, or the operator has allowed a drain to evict. Others are evicted for them if need be.
    New,
    /// Their chunk has lost parity. Others are evicted for them, unless they are as idle as what was evicted last.
    Repair,
    /// Their chunk can do without them, so nothing is evicted.
    Move,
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
    /// It has no drives, or they are full of what is pinned, are failing or are far behind, or it does not answer.
    Unable,
    /// It would soon have to evict, which their [`Reason`] does not allow, or they could never fit.
    NoRoom,
    /// The same, for the quota of their namespace. It may have room for others.
    OverQuota,
}
