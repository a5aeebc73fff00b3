//! The rules by which a chain that was put for a session ends with that session.
//!
//! Such a chain lies in its session's slot. The entry that frees the session, or cuts off the chain's [`Anchor`], removes it too.
//!
//! A put that finds that shard silent leaves a *stray* in any other. Nothing leads from the session to that, so whoever
//! serves or keeps it asks the session's shard. One rule, [`ShardState::keeps`], answers for all of them.

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkRef, KeyId, NodeId, SessionId, Stamp};

use super::{Notice, ShardState, Verdict, prefix};

/// The session whose end removes a chain.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttachedTo {
    /// Its name. Format 9 stored only the hash, for which a reserved name in the same slot stands.
    pub session: SessionId,
    /// What the chain needs of it.
    pub terms: Terms,
}

/// What a chain needs of the session for which it was put.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    /// A position in the session's shard which the put is known to have followed. Any later free of the name ends the chain.
    pub since: Stamp,
    /// The blocks that it follows, if it is a hybrid's state.
    pub anchor: Option<Anchor>,
}

/// Stands for the first blocks of a session, by the last of their chunks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Anchor {
    /// How many they are.
    pub blocks: u32,
    /// That chunk's [`ChunkRef::original`].
    pub chunk: u32,
}

impl Anchor {
    /// That of all of `chunks`.
    pub fn after(chunks: impl Iterator<Item = ChunkRef>) -> Self {
        let next = |before: Self, it: ChunkRef| Self {
            blocks: before.blocks + it.blocks,
            chunk: it.original().get(),
        };
        chunks.fold(Self { blocks: 0, chunk: 0 }, next)
    }

    /// Whether a session with `chunks` still has those blocks.
    fn holds_in(self, chunks: &[ChunkRef]) -> bool {
        Self::after(prefix(chunks.iter().copied(), self.blocks)) == self
    }
}

impl AttachedTo {
    /// Whether `chain`, which has this attachment, lies outside its session's slot.
    pub fn is_stray(&self, chain: &SessionId) -> bool {
        chain.slot() != self.session.slot()
    }
}

impl ShardState {
    /// Whether a chain that was put for `session` on these terms may stay.
    ///
    /// It is superseded if the name may have been freed since, or the anchor has gone. It is missing if no session of
    /// that name has been opened yet.
    pub fn keeps(&self, session: &SessionId, Terms { since, anchor }: Terms) -> Verdict {
        let record = self.sessions.get(session);
        let has_stood = record.is_some_and(|it| it.incarnation <= since);
        match record {
            _ if !has_stood && self.frees.may_have_freed(name_of(session), since) => Verdict::Superseded,
            Some(record) if anchor.is_some_and(|it| !it.holds_in(&record.chunks)) => Verdict::Superseded,
            None if !session.is_reserved() => Verdict::Missing,
            _ => Verdict::Applied,
        }
    }

    /// Removes the chains in the slot of `session` that it no longer keeps. Its first `unchanged` blocks are as they were.
    pub(super) fn remove_attached(
        &mut self,
        session: &SessionId,
        unchanged: u32,
        notify: &mut dyn FnMut(NodeId, Notice),
    ) {
        let record = self.sessions.get(session);
        let has_ended = |(_, to): &(&SessionId, &AttachedTo)| {
            let is_cut_off =
                |chunks| to.terms.anchor.is_some_and(|it| it.blocks > unchanged && !it.holds_in(chunks));
            record.is_none_or(|record| is_cut_off(&record.chunks))
        };
        let ended = self.sessions.attached_to(name_of(session)).filter(has_ended);
        for chain in Vec::from_iter(ended.map(|(chain, _)| chain.clone())) {
            self.remove(&chain, notify);
        }
    }
}

/// The hash of the name for which `session` stands.
pub(super) fn name_of(session: &SessionId) -> KeyId {
    session.reserved_key().unwrap_or_else(|| session.hash_key())
}
