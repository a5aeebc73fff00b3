//! Where a node's time goes: its counters, and what its engines' latest calls have waited for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::inspect::Histogram;
use crate::{NodeKey, Slot};

/// A node's counters since its start.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timings {
    /// How long all calls together have waited, in microseconds.
    pub waited_us: BTreeMap<Cause, u64>,
    /// Control messages sent to peers, by their channel and kind.
    pub sent_messages: BTreeMap<String, u64>,
    /// Connections to peers that it has tried to make.
    pub connections: u64,
    /// How late the control thread has been for its timer. That is exact to a millisecond.
    pub control_lag: Histogram,
}

/// One call that had to wait. It maps to a span, and each of its waits to a child of that.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallRecord {
    /// That of its [`Trace`](super::Trace), if it has one.
    pub request_id: Option<String>,
    /// Its kind, as in the metrics.
    pub call: String,
    /// That of its session, if it is part of a session's turn.
    pub session: Option<Slot>,
    /// When it began, in microseconds since 1970.
    pub began_us: u64,
    /// Until it ended, or for a stream until its last block had arrived.
    pub took_us: u64,
    /// No moment counts for two of them.
    pub waits: Vec<Wait>,
}

/// All of one call's waits for one thing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// What for.
    pub cause: Cause,
    /// Whose, if it is a node's. A call that has waited for many names only the first few.
    pub node: Option<NodeKey>,
    /// From the start of the call to that of the first of them.
    pub after_us: u64,
    /// Their sum.
    pub took_us: u64,
}

/// What a call can wait for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The node to read it, since that was paused or busy. Only a call with a trace says when it was made.
    Socket,
    /// Its place among its engine's other calls.
    EngineQueue,
    /// An earlier request about its session.
    SessionQueue,
    /// Admission, behind other fetches and puts.
    FetchQueue,
    /// Memory to come free.
    MemoryQueue,
    /// A commit by a shard's owner.
    Owner,
    /// Any other answer of a node.
    Peer,
    /// Chunks from a node's memory.
    Source,
    /// Chunks from drives. The node is the last that delivered a fragment.
    Drive,
    /// Work on this node's other threads, such as hashing or unpacking.
    Processor,
}

impl Cause {
    /// Its name, as in JSON.
    pub fn name(self) -> &'static str {
        serde_variant::to_variant_name(&self).expect("it is an enum")
    }
}
