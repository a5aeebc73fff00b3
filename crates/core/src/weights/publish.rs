//! What a publisher and its node say to each other.
//!
//! A publish has a connection of its own, on a socket beside the engines', so that its payload never passes
//! through the node's control thread. The publisher sends an [`Offer`], and from then on only reacts to the
//! node's [`Step`]s. Both travel in [`crate::frame`]s.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Blob, MAX_MANIFEST_BYTES, MAX_SHARDS, ModelName, Upload, VersionName};
use crate::{Error, Name, Protocol, Result};

/// The most processes that publish one version together.
pub const MAX_WRITERS: u32 = 1024;
/// The longest frame on a publisher's connection.
pub const MAX_FRAME_BYTES: usize =
    MAX_MANIFEST_BYTES as usize + MAX_SHARDS * size_of::<OfferedPatch>() + 1024;

/// Where the node that serves engines on `socket` listens for publishers.
pub fn socket_beside(socket: &Path) -> PathBuf {
    let mut path = socket.as_os_str().to_owned();
    path.push(".pub");
    path.into()
}

/// A version that a publisher has hashed and wants saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The version of this frame and the later ones, as agreed on the engines' socket. It always comes first.
    pub protocol: Protocol,
    /// Which model.
    pub model: ModelName,
    /// Which version.
    pub version: VersionName,
    /// From [`super::Manifest::encode`]. One of several writers lists only its own shards, and gives no bytes if it has none.
    pub manifest: Bytes,
    /// Which writer this is, if there are several.
    pub writer: Option<Writer>,
    /// What the node may ask for in place of some shards.
    pub patches: Vec<OfferedPatch>,
    /// How long the publisher waits for its source, and so may fall silent.
    pub timeout: Duration,
}

/// A [patch](super::patch) that a publisher has made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferedPatch {
    /// A shard of an earlier version.
    pub base: Blob,
    /// The patch itself.
    pub patch: Blob,
    /// What the two are said to make.
    pub shard: Blob,
}

/// One of the processes that publish a version together, each with some of its shards.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    /// Its number, from 0.
    pub index: u32,
    /// How many there are.
    pub count: u32,
    /// The same for all of them, and different for those that replace them after a crash.
    pub attempt: Name,
}

impl Writer {
    /// Refuses numbers that make no sense.
    pub fn check(&self) -> Result<()> {
        let Self { index, count, .. } = *self;
        if !(1..=MAX_WRITERS).contains(&count) {
            return Err(Error::Invalid(format!("a version has 1 to {MAX_WRITERS} writers, not {count}")));
        }
        if index >= count {
            return Err(Error::Invalid(format!(
                "the writers are numbered from 0 to {}, not {index}",
                count - 1
            )));
        }
        Ok(())
    }
}

/// What the node tells a publisher.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// No holder has this. The publisher answers with its bare bytes.
    Send(Blob),
    /// The work has advanced, and is now worth this many of the version's bytes.
    Progress(u64),
    /// Every shard is saved. The publisher answers with an empty frame to make the version visible, so until
    /// it has, it knows that giving up leaves nothing visible.
    Confirm,
    /// The last step.
    Done(Result<Upload>),
}
