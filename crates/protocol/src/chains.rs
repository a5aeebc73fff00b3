//! Blocks that are put by key, stored as *chains*: sessions that no engine names.
//!
//! A put that follows a chain is appended to it, so a conversation moves, is evicted and is copied like any session.
//! If that chain has gone on otherwise, or its shard is silent, the put begins a new one, which inherits what came before
//! as a fork does. A chain only grows, so after a short rewind it lists a few chunks that its conversation no longer uses.
//!
//! A new chain is named after its first key, so that one shard decides between puts that race. If that name is taken by
//! blocks that cannot be had, or that shard is silent, it takes the next of a few names that follow from the key, and in the end any.

use tensorkeel_core::KeyHash;

use crate::copies::{Role, SessionCopy};

/// A chain is extended only while it has this many blocks in use for each one that is not.
const LIVE_PER_DEAD: u32 = 4;

/// Whether a conversation that has `live` blocks may take the place of one that has `dead` others.
pub fn is_short_rewind(dead: u32, live: u32) -> bool {
    dead.saturating_mul(LIVE_PER_DEAD) <= live
}

/// What a put can do with the chain that its blocks follow, as its node knows that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Predecessor {
    /// Inherit from it. It has gone on otherwise.
    Passed,
    /// Append to it.
    Home,
    /// Open it, and append.
    Away,
    /// Take its versions, or inherit from it if they cannot be had. One of its chunks begins with the put's first key.
    Rival,
}

impl Predecessor {
    /// What the chain of `copy` is to a put that begins at `first_key`, and follows `live` of its blocks.
    pub fn of<B>(copy: &SessionCopy<B>, live: u32, first_key: KeyHash) -> Self {
        match copy.role() {
            _ if copy.chunks().iter().any(|held| held.chunk.first_key == first_key) => Self::Rival,
            _ if !is_short_rewind(copy.handle().len.saturating_sub(live), live) => Self::Passed,
            Role::Home => Self::Home,
            _ => Self::Away,
        }
    }
}
