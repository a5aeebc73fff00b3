//! One host's cache files: named records on one or more drives, read and written with direct I/O.
//!
//! Each drive has one preallocated file, which `layout` describes. A record is written once, and moved only if its file shrinks.
//! Nothing is synced, so a record is a hint: every read checks it, and one that is torn or rotten is absent.
//! This crate knows nothing of sessions, stripes or the network, and evicts nothing by itself.
//!
//! Methods block, unless they say that they are cheap.

mod buffer;
mod device;
mod drive;
mod drives;
mod encryption;
mod folder;
mod former;
mod health;
mod index;
mod layout;
mod neighbours;
mod opening;
mod recovery;
mod space;
mod writer;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use tensorkeel_core::ChunkId;

pub use buffer::{Buffer, Contents, Pool};
pub use drives::Drives;
pub use encryption::Key;
pub use folder::check_formats;
pub use former::DirHistory;
pub use tensorkeel_shaper::Urgency;

/// The erasure of a removed record starts within this time. Waiting lets neighbours be erased together.
pub const ERASE_DELAY: Duration = Duration::from_secs(5);
/// The longest label.
pub const MAX_LABEL_BYTES: usize = u16::MAX as usize;
/// The longest contents.
pub const MAX_RECORD_BYTES: usize = 1 << 30;

/// Where the files are, and what they may use.
#[derive(Debug, Clone)]
pub struct Options {
    /// One folder for each drive. The file is in its subfolder `tensorkeel-cache`.
    pub dirs: Vec<PathBuf>,
    /// The size of all files together. Each drive has an equal share.
    pub capacity_bytes: u64,
    /// A cap on the reads and writes of all drives together.
    pub bytes_per_s: Option<u64>,
    /// Names the cluster and the node. Files of another owner are deleted.
    pub owner: [u8; 16],
    /// Encrypts what is written. Folders that have had one cannot be opened without it.
    pub key: Option<Key>,
}

/// The name of a record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordId {
    /// The chunk that it is a part of.
    pub chunk: ChunkId,
    /// Which part.
    pub fragment: u8,
}

/// A record to be written.
#[derive(Debug, Clone, Copy)]
pub struct Record<'a> {
    /// Its name.
    pub id: RecordId,
    /// What [`Drives::open`] gives back with the name. The shorter labels are, the sooner it returns.
    pub label: &'a [u8],
    /// Its contents, in order.
    pub parts: &'a [&'a [u8]],
}

/// A record that an earlier life wrote.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Found {
    /// Its name.
    pub id: RecordId,
    /// Its label.
    pub label: Vec<u8>,
    /// As [`Drives::len_of`] gives it.
    pub content_bytes: u32,
}

/// Why some records were not written. Others of the same call may have been: [`Drives::len_of`] tells.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    /// Remove some records and try again at once. A tenth of the capacity may still be free, in small gaps.
    #[error("the cache's drives are full")]
    Full,
    /// No drive works for now. Do without the disk.
    #[error("cannot write to the cache's drives: {0}")]
    Io(#[from] io::Error),
}

/// The state of all drives together.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    /// The space for records, which is the files' size less a 32nd for their indexes.
    pub capacity_bytes: u64,
    /// What records take, with their labels and headers.
    pub used_bytes: u64,
    /// All that has been added to that since the start.
    pub added_bytes: u64,
    /// What removed records still take. A write that needs this space erases them first.
    pub erasing_bytes: u64,
    /// How many records there are.
    pub records: u64,
    /// All that was written since the start, including padding, indexes and erasure.
    pub written_bytes: u64,
    /// All that was read since the start.
    pub read_bytes: u64,
    /// How many operations have failed, and how many records were found rotten.
    pub errors: u64,
    /// How many drives could not be opened, or take no writes because of recent errors.
    pub failed_drives: u32,
    /// How many drives were slow recently. They take only the writes that no other drive can.
    pub slow_drives: u32,
}

/// A fault that tests inject into a drive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// Every operation fails.
    Errors,
    /// Writes fail as they do on a full file system.
    Full,
    /// The file system seems to have next to no free space, apart from the drive's own.
    Crowded,
    /// Every operation takes this much longer.
    Slow(Duration),
    /// The drive takes this many more steps, and then every operation fails. A step writes a page or discards a range.
    PowerLoss(u64),
}
