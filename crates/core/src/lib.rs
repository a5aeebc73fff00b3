//! The vocabulary that every other crate shares: identities, digests, errors and frames.
//!
//! Nothing here does I/O or decides anything. Types that carry a rule check it when they are built
//! and again when they are decoded, so a value that exists is valid.

mod block;
mod chunk;
mod digest;
mod drive_group;
pub mod engine;
mod error;
pub mod frame;
pub mod inspect;
mod key;
mod key_list;
mod leaves;
mod member;
mod name;
mod negotiation;
pub mod policy;
mod rate;
mod shard;
#[cfg(target_arch = "x86_64")]
mod shared_pass;
mod stored;
mod tenant;
pub mod weights;

pub use block::{BlockInfo, Key, MAX_BLOCK_BYTES, MAX_KEY_BYTES, Version, VersionHasher};
pub use chunk::{
    ChunkId, ChunkRef, ChunkSize, Cut, MAX_CHUNK_BLOCKS, MAX_CHUNK_KEY_BYTES, Stripe, fits_a_manifest,
};
pub use digest::Digest;
pub use drive_group::DriveGroup;
pub use error::{Error, Result};
pub use key::{KeyHash, KeyId};
pub use key_list::{KeyList, KeyListBuilder, RUN_KEYS};
pub use leaves::{LeafHasher, Leaves};
pub use member::{Incarnation, Member, NodeId, NodeKey};
pub use name::{Name, Namespace, SessionId};
pub use negotiation::{Protocol, Protocols, Since};
pub use rate::parse_rate;
pub use shard::{ClusterId, ConfigId, ShardConfig, ShardId, Slot, Stamp, Swap, Token};
pub use tenant::{ByteHours, Tenant, TenantRules};

/// Raised whenever a message between nodes, or between a node and an engine, changes. `CONTRIBUTING.md` says how.
pub const PROTOCOL_VERSION: u16 = 14;
/// The oldest version that this release also speaks. Clusters of an earlier one stop once to upgrade.
pub const OLDEST_PROTOCOL_VERSION: u16 = 14;
