//! The rules by which a chain that was put for a session ends with that session.
//!
//! The chain is *bound* to a position in the log of the session's shard, and belongs to the session that stood there.
//! So whoever has one answer from each of the two shards can tell whether the chain must go, whatever was lost in between.
//!
//! A put that cannot reach the session's shard leaves the chain unbound, or bound as it was. An unbound chain is bound to the
//! first session of that name that is seen. So is one whose session was lost with its shard, since the next turn may want it.
//! But it goes if that name [may have been freed](super::frees) since the put.
//!
//! A chain with an [`Anchor`] also ends once its session no longer has the blocks that it follows.

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkRef, KeyId, SessionId, Stamp};

use super::{SessionOp, Verdict, prefix};

/// The session whose end removes a chain.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttachedTo {
    /// The [hash](SessionId::hash_key) of its name.
    pub session: KeyId,
    /// The name. Format 9 did not store it, so such a chain stays unbound until it is put again.
    pub name: Option<SessionId>,
    /// Where in the session's shard it is bound.
    pub bound_at: Option<Stamp>,
    /// A position in that shard which the last put is known to have followed.
    pub put_after: Stamp,
    /// When a put for that name last relied on the chain, in the chain's own shard.
    pub renewed: Stamp,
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

/// What a put knows of the session for which it is made.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PutFor {
    /// Its name.
    pub session: SessionId,
    /// A position in its shard's log at which it stood.
    pub stood_at: Option<Stamp>,
    /// The last position in that log of which the put's node has heard.
    pub heard: Stamp,
    /// See [`AttachedTo::anchor`].
    pub anchor: Option<Anchor>,
}

/// Which of the chains that are attached to one name must go.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ending {
    /// Those that are bound here or earlier. Every session of that name that began so early has ended.
    pub bound_until: Stamp,
    /// The unbound ones that have not been renewed since this position in their own shard.
    pub unbound_until: Option<Stamp>,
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
    pub fn holds_in(self, chunks: &[ChunkRef]) -> bool {
        Self::after(prefix(chunks.iter().copied(), self.blocks)) == self
    }
}

impl AttachedTo {
    /// Stands for any position in [`SessionOp::Stands`].
    pub const EVER: Stamp = Stamp { generation: u32::MAX, index: u64::MAX };

    pub(super) fn new(now: Stamp, PutFor { session, stood_at, heard, anchor }: &PutFor) -> Self {
        Self {
            session: session.hash_key(),
            name: Some(session.clone()),
            bound_at: *stood_at,
            put_after: *heard,
            renewed: now,
            anchor: *anchor,
        }
    }

    /// What is left of it once another put relies on the chain.
    pub(super) fn shared(&self, now: Stamp, with: Option<&PutFor>) -> Option<Self> {
        let renewed = Self::new(now, with?);
        // Nobody is promised a milestone, so it must not make a chain outlast the frees of both sessions.
        if renewed.session != self.session && renewed.anchor.is_some() {
            return Some(self.clone());
        }
        let bound_at = renewed.bound_at.max(self.bound_at);
        let put_after = renewed.put_after.max(self.put_after);
        let anchor = self.anchor.and(renewed.anchor);
        (renewed.session == self.session).then_some(Self { bound_at, put_after, anchor, ..renewed })
    }

    /// Where it is bound, unless the session's shard, which has come to `now`, has been lost since.
    pub fn binding(&self, now: Stamp) -> Option<Stamp> {
        binding(self.bound_at, now)
    }

    /// Whether `ending` removes the chain. It is a conflict if only a renewal has kept it from that.
    pub(super) fn judge(&self, ending: Ending) -> Verdict {
        match (self.binding(ending.bound_until), ending.unbound_until) {
            (Some(at), _) if at <= ending.bound_until => Verdict::Applied,
            (None, Some(until)) if self.renewed <= until => Verdict::Applied,
            (None, Some(_)) => Verdict::Conflict,
            _ => Verdict::Superseded,
        }
    }

    /// What to ask the session's shard.
    pub fn question(&self) -> SessionOp {
        SessionOp::Keeps { bound_at: self.bound_at, put_after: self.put_after, anchor: self.anchor }
    }

    /// What to tell the chain's shard after that answer. An unbound chain waits for its session, unless that `must_exist`.
    pub fn consequence(&self, verdict: Verdict, as_of: Stamp, must_exist: bool) -> Option<SessionOp> {
        let free = |bound_until, unbound_until| {
            SessionOp::FreeAttached(self.session, Ending { bound_until, unbound_until })
        };
        match (self.binding(as_of), verdict) {
            (Some(_), Verdict::Applied) => None,
            (Some(at), _) => Some(free(at, None)),
            // A later put may have bound it meanwhile, to the session that stands now.
            (None, Verdict::Conflict) => Some(free(Stamp { index: 0, ..as_of }, Some(self.renewed))),
            (None, Verdict::Missing) => must_exist.then(|| free(as_of, Some(self.renewed))),
            (None, _) => Some(SessionOp::Bind(self.session, as_of)),
        }
    }
}

/// See [`AttachedTo::binding`].
pub(super) fn binding(bound_at: Option<Stamp>, now: Stamp) -> Option<Stamp> {
    bound_at.filter(|at| at.generation >= now.generation)
}

/// Up to which position all incarnations of a name have ended, by an answer that shows the one `standing`, or none.
pub fn ended_until(standing: Option<Stamp>, as_of: Stamp) -> Stamp {
    standing.map_or(as_of, |it| Stamp { index: it.index.saturating_sub(1), ..it })
}
