//! What a policy sees, and what it may ask for. The built-in policies and an operator's own use the same types.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Name, Namespace, SessionId, ShardId, Slot, Tenant, TenantRules};

/// The cluster's load, as of each node's last report. Rates are averages over the last few seconds.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The nodes that are reporting and not draining.
    pub nodes: Vec<NodeLoad>,
    /// Sessions that policies have moved lately. Each counts half as much for every minute of its age.
    pub recent_moves: f64,
    /// Those of them that were opened elsewhere before they had a turn at their new home.
    pub undone_moves: f64,
}

/// The load on one node.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeLoad {
    /// The node.
    pub name: Name,
    /// The appends to be expected: those of its sessions, and those that new sessions have lately made there.
    pub turns_per_s: f64,
    /// Opens that took a session away from another node, which is what a router does that chooses hosts itself.
    pub pulls_per_s: f64,
    /// Lookups of keys, which count towards no shard.
    pub lookups_per_s: f64,
    /// It could take at least this much without evicting an only copy.
    pub available_bytes: u64,
    /// Whether it should own shards. In a cluster with more members than `--max-owners`, only that many should.
    pub has_seat: bool,
    /// The shards that it owns.
    pub shards: Vec<ShardLoad>,
    /// Its busiest sessions, except those that have only just begun or been moved there.
    pub sessions: Vec<SessionLoad>,
}

/// The load on one shard.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ShardLoad {
    /// The shard, named by its first slot.
    pub shard: ShardId,
    /// Its last slot.
    pub last: Slot,
    /// Requests logged; `None` for a shard too young to have been measured.
    pub requests_per_s: Option<f64>,
    /// The share of them that concerns its busiest name, and that no split can divide.
    pub hottest_share: f64,
    /// How many records it lists.
    pub records: u64,
    /// Those and their chunks together. A shard that is full takes no more.
    pub entries: u64,
}

/// The load of one session.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SessionLoad {
    /// The session.
    pub session: SessionId,
    /// Its appends.
    pub turns_per_s: f64,
    /// Its size.
    pub bytes: u64,
}

/// Something that a policy wants done, and why.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// What.
    pub action: Action,
    /// Why, for an operator.
    pub reason: String,
}

/// All that a policy can do. Each goes through the same protocol as a failover or an operator's move.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Gives a shard another owner.
    MoveShard {
        /// The shard.
        shard: ShardId,
        /// Its next owner.
        to: Name,
    },
    /// Divides a shard into equal ranges, which stay with its owner.
    SplitShard {
        /// The shard.
        shard: ShardId,
        /// A power of two, up to [`Action::MAX_PARTS`].
        parts: u32,
    },
    /// Gives a session another home.
    MoveSession {
        /// The session.
        session: SessionId,
        /// Its next home.
        to: Name,
    },
}

/// A proposal, and what came of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// When it ended, in milliseconds since 1970.
    pub unix_ms: u64,
    /// Who proposed it.
    pub policy: Name,
    /// What was proposed.
    pub action: Action,
    /// Why.
    pub reason: String,
    /// Why it was not carried out, if it was not.
    pub error: Option<String>,
}

/// A policy, as an operator sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyInfo {
    /// Its name.
    pub name: Name,
    /// Whether it acts.
    pub enabled: bool,
    /// What it is for.
    pub purpose: String,
}

/// What operators have laid down for the whole cluster. It is one record in the metadata store.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// Rises with each change.
    pub version: u64,
    /// The policies that are turned off.
    pub disabled: BTreeSet<Name>,
    /// How many bytes a namespace may hold on each node.
    pub quotas: BTreeMap<Namespace, u64>,
    /// The tenants that have any.
    pub tenants: BTreeMap<Tenant, TenantRules>,
}

impl NodeLoad {
    /// All that it does for the directory.
    pub fn requests_per_s(&self) -> f64 {
        self.lookups_per_s + self.shards.iter().filter_map(|shard| shard.requests_per_s).sum::<f64>()
    }

    /// Its share of all slots.
    pub fn range(&self) -> f64 {
        self.shards.iter().fold(0.0, |sum, shard| sum + shard.range())
    }
}

impl ShardLoad {
    /// Its share of all slots.
    pub fn range(&self) -> f64 {
        (f64::from(self.last.0 - self.shard.0.0) + 1.0) / (f64::from(u32::MAX) + 1.0)
    }
}

impl Action {
    /// The most parts that one split makes.
    pub const MAX_PARTS: u32 = 16;
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::MoveShard { shard, to } => write!(f, "give shard {shard} to {to}"),
            Self::SplitShard { shard, parts } => write!(f, "split shard {shard} in {parts}"),
            Self::MoveSession { session, to } => write!(f, "move {session} to {to}"),
        }
    }
}
