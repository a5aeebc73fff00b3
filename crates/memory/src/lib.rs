//! A node's shared memory, and an engine's mapping of it.
//!
//! A [`Arena`] owns two memory files. The *arena* holds payloads and has a fixed size. The *index* holds
//! each chunk's manifest, so that engines find keys, versions and bytes without asking the node. Neither
//! can shrink, so a mapping stays readable even after its node has died. Only then is the arena punched, and only
//! where no engine's [`Tenancy`] keeps it.
//!
//! Memory is guards: a [`Draft`] is reserved and writable, a [`Chunk`] is sealed and shared, and dropping
//! the last reference frees it. Engines read through a [`Mapping`] and write through a [`Filler`].
//!
//! Weights live in [`Extent`]s: bytes of any length, whose chunks are drafted and sealed one by one.
//!
//! This crate knows nothing of sessions, and never decides what to evict.

mod arena;
mod census;
mod chunk;
mod draft;
mod extent;
mod extents;
mod filler;
mod manifest;
mod mapping;
mod packed;
mod prefault;
mod private;
mod region;
mod space;
mod streaming;
mod tenancy;
mod version_locks;

pub use arena::{Arena, Usage};
pub use chunk::{Chunk, WeakChunk};
pub use draft::Draft;
pub use extent::{ChunkDraft, Extent};
pub use filler::{Filler, Filling, Placed, WRITE_BYTES};
pub use mapping::{BlockView, Joined, Mapping, SpanView};
pub use packed::PackedChunk;
pub use private::PrivateExtent;
pub use space::{Full, footprint};
pub use streaming::copy_and_hash;
pub use tenancy::Tenancy;
pub use version_locks::{LockedVersions, VersionLock, VersionLockFile, VersionLocks};
