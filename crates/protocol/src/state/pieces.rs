//! Cuts a state into pieces of a bounded size, and puts it together again. Each step costs only as much as its piece.

use std::ops::Bound;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{KeyId, Namespace, SessionId};

use super::{Command, Entry, Link, LinkOp, Session, SessionOp, ShardState};

/// Sizes are counted in chunks. A session's record takes about as many bytes as so many of those, and a link's so many.
const SESSION_SIZE: usize = 8;
const LINK_SIZE: usize = 2;

/// Some of a state's contents. A session's chunks may go on in the next piece.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Piece {
    sessions: Vec<(SessionId, Session)>,
    links: Vec<(Namespace, KeyId, Link)>,
}

/// What is left to cut of one state.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Pieces {
    state: ShardState,
    next_session: Bound<SessionId>,
    next_chunk: usize,
    last_link: Option<(Namespace, KeyId)>,
}

impl ShardState {
    /// About how many chunks would take as many bytes.
    pub(crate) fn size(&self) -> usize {
        self.sessions
            .chunks()
            .saturating_add(self.sessions.len() * SESSION_SIZE + self.links.len() * LINK_SIZE)
    }

    /// A state that lists nothing, and the pieces that make it this one.
    pub(crate) fn into_pieces(self) -> (Self, Pieces) {
        let bare = Self {
            stamp: self.stamp,
            fence: self.fence,
            time: self.time,
            receipts: self.receipts.clone(),
            frees: self.frees.clone(),
            ..Self::empty(0)
        };
        (bare, Pieces { state: self, next_session: Bound::Unbounded, next_chunk: 0, last_link: None })
    }

    /// Adds the next piece.
    pub(crate) fn extend(&mut self, piece: Piece) {
        piece.sessions.into_iter().for_each(|(id, part)| self.sessions.extend(id, part));
        piece.links.into_iter().for_each(|(namespace, key, link)| self.links.insert(&namespace, key, link));
    }
}

impl Entry {
    /// As [`ShardState::size`].
    pub(crate) fn size(&self) -> usize {
        1 + match &self.command {
            Command::Session(_, SessionOp::Reopen(chunks)) | Command::Branch(_, chunks, _) => chunks.len(),
            Command::Session(_, op) => op.chunks().len(),
            Command::Link(_, LinkOp::Remove(links)) => links.len() * LINK_SIZE,
            Command::Used(uses) => uses.len() * LINK_SIZE,
            _ => 0,
        }
    }
}

impl Pieces {
    /// The next piece, of about `size`.
    pub(crate) fn next(&mut self, size: usize) -> Option<Piece> {
        let (mut piece, mut room) = (Piece::default(), size.max(1));
        for (id, session) in self.state.sessions.iter_from(self.next_session.clone()) {
            let rest = &session.chunks[self.next_chunk..];
            let chunks = rest[..rest.len().min(room)].to_vec();
            (self.next_session, self.next_chunk) = match chunks.len() < rest.len() {
                true => (Bound::Included(id.clone()), self.next_chunk + chunks.len()),
                false => (Bound::Excluded(id.clone()), 0),
            };
            room = room.saturating_sub(chunks.len() + SESSION_SIZE);
            piece.sessions.push((
                id.clone(),
                Session {
                    chunks,
                    holders: session.holders.clone(),
                    attached_to: session.attached_to.clone(),
                    ..**session
                },
            ));
            if room == 0 {
                return Some(piece);
            }
        }
        let links = self.state.links.iter_after(self.last_link.as_ref()).take(room.div_ceil(LINK_SIZE));
        piece.links.extend(links.map(|(namespace, key, link)| (namespace.clone(), key, link)));
        if let Some((namespace, key, _)) = piece.links.last() {
            self.last_link = Some((namespace.clone(), *key));
        }
        (!piece.sessions.is_empty() || !piece.links.is_empty()).then_some(piece)
    }
}
