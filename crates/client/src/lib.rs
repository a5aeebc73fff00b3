//! What an engine links: it names caches by identity and gets memory that its node owns.
//!
//! ```no_run
//! # async fn turn() -> tensorkeel_client::Result<()> {
//! use tensorkeel_client::{Bytes, Client, Key};
//!
//! let client = Client::connect("/run/tensorkeel/node.sock").await?;
//! let session = client.cache("smol@1/bf16/tp0")?.open("agent-42").await?;
//! for block in session.resolve().await?.iter() {
//!     println!("{} has {} bytes", block.version(), block.data().len());
//! }
//! session.append(vec![(Key::new(b"prefix hash")?, Bytes::from(vec![7; 4096]))]).await?;
//! # Ok(())
//! # }
//! ```
//!
//! Every call has a deadline, and its future may be dropped at any point without leaking the node's
//! memory. The client talks only to its own node, and decides nothing about the protocol.

mod arena;
mod blocks;
mod cache;
mod claims;
mod client;
mod connection;
mod deadline;
mod engine_name;
mod handshake;
mod inspect;
mod keys;
mod length;
mod lookup;
mod models;
mod operator;
mod payload;
mod pins;
mod policies;
mod progress;
mod pruning;
mod publish;
mod search;
mod session;
mod shedding;
mod stream;
mod tenants;
mod tensors;
mod turn;
mod watch;
mod weights;
mod wire;

pub use arena::Arena;
pub use blocks::{Block, Blocks, Share};
pub use bytes::Bytes;
pub use cache::Cache;
pub use claims::{Claim, Claims};
pub use client::{Client, DEFAULT_TIMEOUT};
pub use engine_name::draw_engine_name;
#[cfg(feature = "fuzzing")]
pub use publish::check_safetensors;
pub use publish::{NewTensor, Progress, PublishOptions, Published, Source, Stage};
pub use safetensors::Dtype;
pub use session::{Committed, Position, Provisional, Session};
pub use stream::Stream;
pub use tensorkeel_core::engine::{
    ClusterMap, Erasure, FetchLimit, LoadProgress, NamespaceInfo, NodeStatus, Partition, Remains, Retention,
    Rollout, SessionInfo, TenantInfo, Tier, TurnCost, TurnCosts,
};
pub use tensorkeel_core::policy;
pub use tensorkeel_core::weights::publish::Writer;
pub use tensorkeel_core::{
    ByteHours, Error, Key, KeyList, KeyListBuilder, Name, Namespace, Result, Tenant, TenantRules, Version,
};
pub use tensors::Tensor;
pub use turn::{Prompt, Turn, TurnStream};
pub use watch::Watch;
pub use weights::{PrivateShard, Shard, Weights};
