//! The order in which conversations are served when a node cannot serve them all.

use serde::{Deserialize, Serialize};

use super::{KeyRequest, Request, SessionRequest};
use crate::{Digest, Key, Name};

/// The place of a conversation in overload. The lowest is served first.
///
/// It is the same on every host and in every namespace, so that all parts of a model agree wherever a turn goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(pub u16);

impl Rank {
    /// That of a session.
    pub fn of_session(name: &Name) -> Self {
        Self::of(name.as_str().as_bytes())
    }

    /// That of the conversation with these keys.
    ///
    /// The first keys are shared with others, and the last change with each turn. So it goes by one in the second
    /// half, which stays the same until the conversation has doubled.
    pub fn of_keys(keys: &[Key]) -> Self {
        let position = keys.len().saturating_sub(1).checked_ilog2().map_or(0, |log| 1 << log);
        Self::of(keys.get(position).map_or(&[], Key::as_bytes))
    }

    fn of(bytes: &[u8]) -> Self {
        let [low, high, ..] = Digest::of(bytes).0;
        Self(u16::from_le_bytes([low, high]))
    }
}

impl SessionRequest {
    /// Its rank, if overload may refuse it.
    ///
    /// A handle's resolve is never shed: its caller would take the rest for lost, and cut it off the session.
    /// Nor is a free, which gives room back.
    pub fn refusable_rank(&self) -> Option<Rank> {
        match self {
            Self::Open(session, _) | Self::Read(session, _) => Some(&session.name),
            Self::Append(append) => Some(&append.session.name),
            Self::Fork(fork) => Some(&fork.child),
            _ => None,
        }
        .map(Rank::of_session)
    }
}

impl Request {
    /// Its rank, if it begins a resolve. Even an overloaded node answers that.
    pub fn resolving_rank(&self) -> Option<Rank> {
        match self {
            Self::Session(
                SessionRequest::Resolve { session, .. } | SessionRequest::Stream { session, .. },
            ) => Some(Rank::of_session(&session.name)),
            Self::Keys(
                KeyRequest::Resolve(query, _) | KeyRequest::Stream(query, _) | KeyRequest::PrefixLen(query),
            ) => Some(Rank::of_keys(&query.keys)),
            _ => None,
        }
    }
}
