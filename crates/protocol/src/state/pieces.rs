//! Cuts a state into pieces of a bounded size, and puts it together again. Each step costs only as much as its piece.

use std::ops::Bound;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{KeyId, SessionId};

use super::keys::Run;
use super::{Command, Entry, Session, SessionOp, ShardState};

/// Sizes are counted in chunks. A session's record takes about as many bytes as so many of those, and a name's so many.
const SESSION_SIZE: usize = 8;
const NAME_SIZE: usize = 2;
/// So many keys take as many bytes as a chunk.
const KEYS_PER_CHUNK: usize = 4;

/// Some of a state's contents. A session's chunks may go on in the next piece.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Piece {
    sessions: Vec<(SessionId, Session)>,
    keys: Vec<(KeyId, Run)>,
}

/// What is left to cut of one state.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Pieces {
    state: ShardState,
    next_session: Bound<SessionId>,
    next_chunk: usize,
    next_run: Bound<KeyId>,
    next_key: usize,
}

impl ShardState {
    /// About how many chunks would take as many bytes.
    pub(crate) fn size(&self) -> usize {
        self.sessions
            .chunks()
            .saturating_add(self.sessions.len() * SESSION_SIZE)
            .saturating_add(self.keys.len() / KEYS_PER_CHUNK)
    }

    /// A state that lists nothing, and the pieces that make it this one.
    pub(crate) fn into_pieces(self) -> (Self, Pieces) {
        let bare = Self {
            stamp: self.stamp,
            fence: self.fence,
            time: self.time,
            receipts: self.receipts.clone(),
            frees: self.frees.clone(),
            erasures: self.erasures.clone(),
            ..Self::empty(0)
        };
        (
            bare,
            Pieces {
                state: self,
                next_session: Bound::Unbounded,
                next_chunk: 0,
                next_run: Bound::Unbounded,
                next_key: 0,
            },
        )
    }

    /// Adds the next piece.
    pub(crate) fn extend(&mut self, piece: Piece) {
        piece.sessions.into_iter().for_each(|(id, part)| self.sessions.extend(id, part));
        piece.keys.into_iter().for_each(|(record, part)| self.keys.extend(record, part));
    }
}

impl Entry {
    /// As [`ShardState::size`].
    pub(crate) fn size(&self) -> usize {
        1 + match &self.command {
            Command::Session(_, SessionOp::Reopen(chunks)) => chunks.len(),
            Command::Keyed(_, op, marks) => op.chunks().len() + marks.len() / KEYS_PER_CHUNK,
            Command::Session(_, op) => op.chunks().len(),
            Command::Forget(nodes) => nodes.len() * NAME_SIZE,
            Command::Used(uses) => uses.len() * NAME_SIZE,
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
        for (record, run) in self.state.keys.runs_from(self.next_run) {
            if room == 0 {
                break;
            }
            let rest = &run.marks[self.next_key..];
            let marks = &rest[..rest.len().min(room.saturating_mul(KEYS_PER_CHUNK))];
            (self.next_run, self.next_key) = match marks.len() < rest.len() {
                true => (Bound::Included(record), self.next_key + marks.len()),
                false => (Bound::Excluded(record), 0),
            };
            room = room.saturating_sub(NAME_SIZE + marks.len() / KEYS_PER_CHUNK);
            piece.keys.push((record, run.with(marks)));
        }
        (piece != Piece::default()).then_some(piece)
    }
}
