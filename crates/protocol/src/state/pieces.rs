//! Cuts a state into pieces of a bounded size, and puts it together again. Each step costs only as much as its piece.

use std::ops::Bound;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{KeyId, SessionId};

use super::keys::Run;
use super::{ChunkKeys, Command, Entry, Session, SessionOp, ShardState};

/// Sizes are counted in chunks. A session's record takes about as many bytes as so many of those, and a name's so many.
const SESSION_SIZE: usize = 8;
const NAME_SIZE: usize = 2;
/// So many keys take as many bytes as a chunk.
const KEYS_PER_CHUNK: usize = 6;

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
        piece.keys.iter().for_each(|(chain, part)| self.keys.extend(*chain, part));
    }
}

impl Entry {
    /// As [`ShardState::size`].
    pub(crate) fn size(&self) -> usize {
        let of_keys =
            |all: &ChunkKeys| all.iter().map(|(_, keys)| 1 + keys.len() / KEYS_PER_CHUNK).sum::<usize>();
        1 + match &self.command {
            Command::Session(_, SessionOp::Reopen(chunks)) => chunks.len(),
            Command::Keyed(_, op, keys) => op.chunks().len() + of_keys(keys),
            Command::Describe(_, keys) => of_keys(keys),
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
        for (chain, run) in self.state.keys.runs_from(self.next_run) {
            if room == 0 {
                break;
            }
            let (first, rest) = (run.first.wrapping_add(self.next_key as u32), &run.keys[self.next_key..]);
            let keys = rest[..rest.len().min(room.saturating_mul(KEYS_PER_CHUNK))].to_vec();
            (self.next_run, self.next_key) = match keys.len() < rest.len() {
                true => (Bound::Included(chain), self.next_key + keys.len()),
                false => (Bound::Excluded(chain), 0),
            };
            room = room.saturating_sub(1 + keys.len() / KEYS_PER_CHUNK);
            piece.keys.push((chain, Run { first, keys }));
        }
        (piece != Piece::default()).then_some(piece)
    }
}
