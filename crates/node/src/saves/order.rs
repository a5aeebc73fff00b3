//! What a holder is asked to keep, by whom, and why it may refuse.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::NodeId;
use tensorkeel_core::weights::{Blob, Delta, PlacementGroupId};

/// How often a supply that has no bytes says that it goes on.
pub(super) const SUPPLY_PAUSE: Duration = Duration::from_secs(1);

/// An order to hold a placement group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Keep {
    pub(super) placement_group: PlacementGroupId,
    /// The upload's manifest, and the placement group's own blobs.
    pub(super) blobs: Vec<Blob>,
    /// Nodes that may have them, best first.
    pub(super) sources: Vec<NodeId>,
    /// Those for which [`Asker::supply`] may be called.
    pub(super) supplied: BTreeSet<Blob>,
    /// Deltas among them that nobody has rebuilt yet. There is no receipt unless each makes its shard.
    pub(super) unproven: Vec<Delta>,
    /// The holder is loading them into its memory.
    pub(super) are_arriving: bool,
    /// The asker has made way for another, and so is too slow to displace anybody.
    pub(super) has_made_way: bool,
}

impl Keep {
    /// An order whose asker has no bytes.
    pub(super) fn new(placement_group: PlacementGroupId, blobs: Vec<Blob>, sources: Vec<NodeId>) -> Self {
        Self {
            placement_group,
            blobs,
            sources,
            supplied: BTreeSet::new(),
            unproven: Vec::new(),
            are_arriving: false,
            has_made_way: false,
        }
    }
}

/// Whoever waits for a receipt. An error from it ends the order.
pub(super) trait Asker {
    /// The replica writer is still at work, and has dealt with `bytes` more that were not supplied.
    fn advanced(&mut self, bytes: u64) -> io::Result<()>;

    /// The replica writer is alive, but waits for an order that gets no bytes from its own asker.
    fn waiting(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Passes the bytes of `blob` to `sink`, by chunks. Each [`SUPPLY_PAUSE`] without one, it passes no bytes.
    fn supply(&mut self, blob: Blob, sink: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()>;
}

/// An asker that has no bytes and does not care for progress.
pub(super) struct Patient;

/// Why there is no receipt.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub(super) enum Refusal {
    #[error("its disk is full: {0}")]
    Full(String),
    #[error("its disk failed: {0}")]
    Disk(String),
    #[error("it could not get an intact copy of {:?}", .0.hash)]
    Lacking(Blob),
    #[error("it did not answer: {0}")]
    Silent(String),
    /// Nothing new was written, and a smaller placement group may fit.
    #[error("its disk is full: it needs {needed_bytes} bytes and has {free_bytes}")]
    NoRoom { needed_bytes: u64, free_bytes: u64 },
}

impl Asker for Patient {
    fn advanced(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn supply(&mut self, _: Blob, _: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        Err(io::Error::other("no supply was offered"))
    }
}
