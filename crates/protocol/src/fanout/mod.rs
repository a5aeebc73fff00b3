//! Fan-out: who takes which shards of a model from whom, so that no link carries more than one copy.
//!
//! The replicas of a [`Topic`] stand in a broadcast chain of *rows*. Each member of a row takes its own [`Stripe`] of
//! the chunks from the nearest row ahead that wants the same shard, or from a durable holder if there is
//! none, and relays it to its neighbours and to the row behind while it is still receiving. Latecomers
//! form new rows at the back. Whoever is dead, silent, lying, slow or out of the holders' reach loses its place, and rejoins at
//! the back if it can, where it holds up nobody.
//!
//! A [`Tracker`] keeps the broadcast chain. It is an ordinary node, chosen by hashing, and all that it knows is
//! repeated in each [`Replica`]'s reports, so the next node takes over when it falls silent.
//!
//! Nothing here affects which bytes are served: every chunk is checked against the manifest on
//! arrival. A wrong plan costs time.

mod blame;
mod broadcast_chain;
mod replica;
mod shard_set;
mod stripe;
#[cfg(test)]
mod tests;
mod tracker;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{Digest, NodeId};

pub use replica::{Action, Feed, FeedId, Holders, Replica, Setup};
pub use shard_set::ShardSet;
pub use stripe::Stripe;
pub use tracker::{Tracker, rank_trackers};

/// How often a replica that still lacks something reports to its tracker.
const REPORT_PERIOD: Duration = Duration::from_millis(250);
/// How long a row waits to fill.
const GATHER: Duration = Duration::from_millis(100);
/// A member of a row has a feed from each of the others. Longer rows make a broadcast chain shorter, and so less
/// exposed to the moments in which one link is busy with turns.
const MAX_ROW_LEN: usize = 16;
/// With fewer chunks in a stripe, a row would spend too much of its time starting and finishing.
const MIN_STRIPE_CHUNKS: usize = 64;
/// A feed or a tracker that says nothing for this long is passed over.
const SILENCE: Duration = Duration::from_millis(500);
/// How often a feed that has nothing to send says so.
pub const KEEPALIVE: Duration = Duration::from_millis(150);

/// What is being spread: a numbered list of shards that all its replicas agree on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Topic(pub Digest);

/// How a broadcast chain is wired.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// Rows of up to so many replicas, each row feeding the next. Rows of one make a chain. It takes one
    /// copy's time, plus about one chunk's for each replica.
    Rows(u8),
    /// Each replica feeds two. It takes two copies' time, plus two chunks' for each level.
    Tree,
}

impl Shape {
    /// The quickest shape for `chunks` chunks and up to `replicas` replicas.
    pub fn best_for(chunks: usize, replicas: usize) -> Self {
        let levels = replicas.max(1).ilog2() as usize;
        if chunks + replicas > 2 * (chunks + levels) {
            return Self::Tree;
        }
        Self::Rows((chunks / MIN_STRIPE_CHUNKS).clamp(1, MAX_ROW_LEN) as u8)
    }

    fn row_len(self) -> usize {
        match self {
            Self::Rows(len) => len.into(),
            Self::Tree => 1,
        }
    }

    /// How many rows may feed the row at `position`. The last of them is preferred.
    fn rows_ahead(self, position: usize) -> usize {
        match self {
            Self::Rows(_) => position,
            Self::Tree => position.div_ceil(2),
        }
    }
}

/// A replica's state, complete enough for a tracker that has never heard of it. It may be lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The broadcast chain.
    pub topic: Topic,
    /// The shape to give the broadcast chain if it is new.
    pub shape: Shape,
    /// The replica's place, or `None` to ask for one at the back.
    pub ticket: Option<Ticket>,
    /// The shards that it has or is getting.
    pub wants: ShardSet,
    /// The rate of its link, if that is known.
    pub link_bytes_per_s: Option<u64>,
    /// What has happened since its last report.
    pub news: News,
}

/// The part of a report that is not repeated.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// Nothing.
    None,
    /// The replica's rate over a recent stretch with one plan.
    Throughput {
        /// Verified bytes a second, from all senders.
        bytes_per_s: u64,
        /// How much of its link turns took meanwhile, both ways added up. Weights cannot expect that part.
        turns_percent: u8,
        /// The senders that have long had chunks ready, each with its rate divided by its share of the chunks.
        backlogged: Vec<(NodeId, u64)>,
    },
    /// A feed from this node failed.
    Failed(NodeId, Fault),
    /// The replica has everything. It goes on serving, and reports no more.
    Complete,
    /// The replica must take some shard from its holders, and none of them gives it.
    Stranded,
}

/// Why a feed ended early.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// The sender's process is gone, or it says that it lacks a shard. The receiver is not to blame.
    Gone,
    /// The feed fell silent, broke, or carried a wrong chunk. Either end may be to blame.
    Broken,
}

/// A tracker's word to one replica: the answer to a report, or news of a change. It may be lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The broadcast chain.
    pub topic: Topic,
    /// `None` if there is nothing new, or nothing yet: carry on as before.
    pub plan: Option<Plan>,
}

/// Where one replica stands, and whom it takes from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Its place.
    pub ticket: Ticket,
    /// Between them they cover every wanted chunk once.
    pub supplies: Vec<Supply>,
}

/// Where one stripe of some shards comes from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supply {
    /// A replica, or `None` for the durable holders.
    pub from: Option<NodeId>,
    /// Which shards.
    pub shards: ShardSet,
    /// Which of their chunks.
    pub stripe: Stripe,
    /// The whole row waits for these chunks, so they go before the sender's and the receiver's others.
    pub express: bool,
}

/// A place in a broadcast chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The tracker that gave it out.
    pub issuer: NodeId,
    /// The row. Lower numbers stand further ahead.
    pub row: u64,
    /// Tells the tracker which of its plans the replica has.
    pub revision: u64,
}
