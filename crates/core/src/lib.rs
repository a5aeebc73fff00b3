//! The vocabulary that every other crate shares: identities, digests, errors and frames.
//!
//! Nothing here does I/O or decides anything. Types that carry a rule check it when they are built
//! and again when they are decoded, so a value that exists is valid.

mod block;
mod digest;
pub mod engine;
mod error;
pub mod frame;
pub mod inspect;
mod member;
mod name;
pub mod policy;
mod run;
mod shard;
pub mod weights;

pub use block::{BlockInfo, Key, MAX_BLOCK_BYTES, MAX_KEY_BYTES, Version, VersionHasher};
pub use digest::Digest;
pub use error::{Error, Result};
pub use member::{Incarnation, Member, NodeId, NodeKey};
pub use name::{Name, Namespace, SessionId};
pub use run::{MAX_RUN_BLOCKS, MAX_RUN_BYTES, RunId, RunRef, split_into_runs};
pub use shard::{ClusterId, ConfigId, ShardConfig, ShardId, Slot, Stamp, Swap, Token};

/// Raised whenever a message between nodes, or between a node and an engine, changes its meaning.
pub const PROTOCOL_VERSION: u16 = 5;
