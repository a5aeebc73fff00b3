//! Getting a model's weights into memory: for the caller, or on other nodes ahead of their engines.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::PinId;
use crate::weights::{Blob, Hash, ModelName, Shard, ShardName, VersionName};
use crate::{Error, Name};

/// A request about weights in memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WeightsRequest {
    /// Pins room for some shards and starts to load them. Answered by [`WeightsResponse::Opened`].
    Open(Selection),
    /// The same, but it waits until the version is saved, and loads it while it is being published.
    OpenUpcoming(Selection),
    /// Lists a version's shards, and loads none. Answered by [`WeightsResponse::Described`].
    Describe(ModelName, VersionName),
    /// Waits for shards that the caller has pinned. Answered by [`WeightsResponse::Places`].
    Await(Vec<Blob>),
    /// Has nodes keep some shards in memory, also across their restarts. Repeating it changes nothing.
    /// Answered by [`WeightsResponse::Rollout`].
    Declare(Selection, Vec<Name>),
    /// Ends declarations. Answered by [`WeightsResponse::Rollout`].
    Withdraw(Selection, Vec<Name>),
    /// Asks these nodes which versions of a model they need. Answered by [`WeightsResponse::InUse`].
    InUse(ModelName, Vec<Name>),
    /// Asks what a prune that keeps so many versions may delete. Answered by [`WeightsResponse::Prunable`].
    Prunable(ModelName, NonZeroU32),
    /// Asks these nodes which versions they have had rolled out for at least so long. Answered by [`WeightsResponse::InUse`].
    DeclaredFor(ModelName, Vec<Name>, Duration),
    /// Has the node hash what it has not hashed of a pinned shard since the [open with this number](Opened::number), and
    /// load again what has rotted. Answered as `Await` is.
    Check(Blob, u64),
}

/// Some or all shards of a version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// Which model.
    pub model: ModelName,
    /// A version or an alias.
    pub version: VersionName,
    /// The hash of the manifest that it must name.
    pub digest: Option<Hash>,
    /// `None` for all.
    pub shards: Option<Vec<ShardName>>,
}

/// An answer about weights in memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WeightsResponse {
    /// The shards are pinned, and some may still be arriving.
    Opened(Opened),
    /// The version's own name, and all its shards.
    Described(VersionName, Vec<Shard>),
    /// Where each shard lies in the arena, whole and verified.
    Places(Vec<Vec<Piece>>),
    /// How each node stands.
    Rollout(Rollout),
    /// The versions that an engine has open, or that are declared, on any node that has answered.
    InUse(BTreeSet<VersionName>),
    /// The generation of the model's record, and the versions that may go from it, oldest first.
    Prunable(u64, Vec<VersionName>),
}

/// Shards that are pinned until [`super::Request::Release`] or the engine's death.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// Names the pin.
    pub pin: PinId,
    /// Which of the node's opens this is.
    pub number: u64,
    /// The version's own name, even if an alias was asked for.
    pub version: VersionName,
    /// The metadata store could not confirm that the version still exists, or that the alias still names it.
    pub stale: bool,
    /// In the order of their names, which is the order in which they arrive.
    pub shards: Vec<Shard>,
}

/// A snapshot of some nodes' declared replicas of one version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollout {
    /// The version's own name, even if an alias was asked for.
    pub version: VersionName,
    /// The hash of its manifest, unless it has been deleted.
    pub digest: Option<Hash>,
    /// etcd did not answer, so the version may have been deleted, and an alias may have moved on.
    pub stale: bool,
    /// One for each node that was named, in that order.
    pub replicas: Vec<(Name, Result<LoadProgress, Error>)>,
}

/// How much of a declared replica is in memory.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadProgress {
    /// What has arrived and been verified.
    pub loaded_bytes: u64,
    /// What is declared.
    pub total_bytes: u64,
}

impl LoadProgress {
    /// Whether everything is there.
    pub fn is_complete(&self) -> bool {
        self.loaded_bytes == self.total_bytes
    }
}

/// Consecutive bytes of the arena. A shard is one piece, unless the arena had no hole of its size.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Where they start.
    pub offset: u64,
    /// How many there are.
    pub len: u64,
}
