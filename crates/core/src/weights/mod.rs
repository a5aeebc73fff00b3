//! The vocabulary of model weights: names, content hashes, manifests and the catalog's records.
//!
//! A model has immutable *versions*. A version is a [`Manifest`] of named *shards*. Shards and manifests are
//! both [`Blob`]s: bytes that are named by their BLAKE3 hash, and that can be verified a *chunk* at a time.

mod blob;
mod delta;
mod manifest;
mod name;
pub mod patch;
pub mod publish;
mod record;
mod reference;

pub use blob::{Blob, BlobHasher, CHUNK_BYTES, ChunkHashes, Hash, MAX_BLOB_BYTES};
pub use delta::{Delta, DeltaStep};
pub use manifest::{MAX_MANIFEST_BYTES, MAX_SHARDS, Manifest, Shard};
pub use name::{ModelName, ShardName, VersionName};
pub use record::{
    Located, Model, Moment, PlacementGroup, PlacementGroupId, Retirement, Upload, UploadId, UploadState,
};
pub use reference::Reference;
