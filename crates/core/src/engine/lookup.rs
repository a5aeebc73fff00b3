//! How the first of an engine's ranks passes on to the others what it has found for a request.

use serde::{Deserialize, Serialize};

use super::{PinId, View};
use crate::Digest;

/// Names one answer, or one batch of a stream, alike in all ranks of an engine.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Step {
    /// The digest of the request's name.
    pub request: Digest,
    /// The digest of what is asked.
    pub question: Digest,
    /// How often the request has asked that before.
    pub repeat: u32,
    /// How many batches precede it.
    pub batch: u32,
}

/// What the first rank has found.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// Its own pin is ignored.
    pub view: View,
    /// That rank's pins, in which the view's spans lie.
    pub pins: Vec<PinId>,
    /// How that rank came by it.
    pub provenance: Provenance,
}

/// What a turn must know of its context in order to append to it. It is the default outside a turn.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The position from which the blocks were found by their keys, and not in the session.
    pub by_keys: Option<u32>,
    /// The session has a block where the prompt has another.
    pub has_diverged: bool,
}
