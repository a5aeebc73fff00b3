//! Public errors, organised by what the caller should do next.

use serde::{Deserialize, Serialize};

const SHED: &str = "the call was shed, because this node has more work than it can finish";
const SHARD_DOWN: &str = " (its shard is down)";

/// The result of a public operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation did not succeed. The text says what happened, for a person.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// It does not exist, or no longer does. Recompute it.
    #[error("miss: {0}")]
    Miss(String),
    /// Nothing was written: the handle was superseded. Open the session again.
    #[error("moved: {0}")]
    Moved(String),
    /// Nothing was written: something that is needed cannot be reached now. Retry.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// Nothing was written: there is no room. Release something, then retry.
    #[error("full: {0}")]
    Full(String),
    /// It may have landed. Repeating the same call is safe.
    #[error("unconfirmed: {0}")]
    Unconfirmed(String),
    /// Nothing was written: that version or position holds other contents.
    #[error("conflict: {0}")]
    Conflict(String),
    /// The arguments are wrong, and will be wrong again.
    #[error("invalid: {0}")]
    Invalid(String),
    /// Nothing was done: this user may not ask that.
    #[error("denied: {0}")]
    Denied(String),
}

impl Error {
    /// The refusal of a call by an overloaded node. It is an [`Error::Unavailable`], so nothing was written.
    pub fn shed() -> Self {
        Self::Unavailable(SHED.into())
    }

    /// Whether it is [`Error::shed`]. Going on without the call is then better than repeating it at once.
    pub fn is_shed(&self) -> bool {
        matches!(self, Self::Unavailable(text) if text == SHED)
    }

    /// Adds to `Unavailable` or `Unconfirmed` that the session's shard is down, so that all ranks' turns fall back.
    #[must_use]
    pub fn with_shard_down(mut self) -> Self {
        if let Self::Unavailable(text) | Self::Unconfirmed(text) = &mut self {
            text.push_str(SHARD_DOWN);
        }
        self
    }

    /// Whether it comes from [`Error::with_shard_down`].
    pub fn is_shard_down(&self) -> bool {
        matches!(self, Self::Unavailable(text) | Self::Unconfirmed(text) if text.ends_with(SHARD_DOWN))
    }

    /// Whether nothing was written and a later attempt may succeed.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Moved(_) | Self::Unavailable(_) | Self::Full(_))
    }
}
