//! Chooses the idle sessions that move to other nodes, so that none is evicted while another node has capacity.
//!
//! It works in rounds: ask a few peers how much they could take, send them the sessions that would be evicted next,
//! and ask again. An answer reserves nothing, so a move may be refused, and then the next round tries others.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{NodeId, SessionId};

use super::Action;
use super::table::{Cursor, Payload, Table};
use crate::Time;

/// A node keeps this fraction of its memory available, so that turns seldom wait for a move.
const WATERMARK_DIVISOR: u64 = 16;
/// While a turn waits, a target may be left with only this fraction.
const URGENT_DIVISOR: u64 = 128;
/// The peers are not full while one of them has this fraction available.
const AMPLE_DIVISOR: u64 = 10;
/// How long a round that moved nothing stands, unless a turn is about to evict.
const REST: Duration = Duration::from_millis(250);
const MAX_MOVES: usize = 8;
/// Bounds the search for sessions to move.
const MAX_CANDIDATES: usize = 256;
const MAX_SCANNED_ENTRIES: usize = 16_384;
const MAX_REFUSED: usize = 256;

/// The round under way, and what the last one showed.
pub(super) struct Migration {
    capacity_bytes: u64,
    pub(super) is_enabled: bool,
    phase: Phase,
    /// When the last round began, if it found nothing to move.
    exhausted: Option<Time>,
    peers_have_capacity: bool,
    pub(super) rounds: u64,
    /// The sessions that have been tried since memory was last sufficient, each with the table's last use at the time.
    refused: Vec<(Arc<SessionId>, u64)>,
}

/// A session with only copies here.
struct Candidate {
    session: Arc<SessionId>,
    bytes: u64,
    last_use: u64,
    is_pinned: bool,
}

#[derive(Clone, Copy)]
enum Phase {
    Resting,
    Surveying(Time),
    Moving(usize),
}

impl Migration {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            is_enabled: false,
            phase: Phase::Resting,
            exhausted: None,
            peers_have_capacity: false,
            rounds: 0,
            refused: Vec::new(),
        }
    }

    pub(super) fn watermark_bytes(&self) -> u64 {
        self.capacity_bytes / WATERMARK_DIVISOR
    }

    /// Whether a reservation that came at `since` should wait, rather than evict an only copy.
    ///
    /// It waits for a round that began after it came. Where evictions are the rule, the last round will do.
    pub(super) fn may_help(&self, since: Time, evictions_are_the_rule: bool) -> bool {
        match self.exhausted {
            _ if !self.is_enabled => false,
            exhausted if evictions_are_the_rule => exhausted.is_none() && self.peers_have_capacity,
            exhausted => exhausted.is_none_or(|began| began < since),
        }
    }

    /// Memory is short. Begins a round, unless one is under way or has just been in vain.
    pub(super) fn begin(&mut self, now: Time, is_awaited: bool) -> Option<Action> {
        let has_rested = self.exhausted.is_none_or(|began| now.since(began) >= REST);
        (self.is_enabled && matches!(self.phase, Phase::Resting) && (has_rested || is_awaited)).then(|| {
            self.phase = Phase::Surveying(now);
            Action::Survey
        })
    }

    /// Plans the moves that clear `wanted_bytes`, given what each of `peers` could take.
    pub(super) fn surveyed<P: Payload, T>(
        &mut self,
        table: &mut Table<P, T>,
        mut peers: Vec<(NodeId, u64)>,
        mut wanted_bytes: u64,
        is_awaited: bool,
        is_growing: impl Fn(&SessionId) -> bool,
    ) -> Vec<Action> {
        let Phase::Surveying(began) = self.phase else { return Vec::new() };
        self.rounds += 1;
        let margin = self.capacity_bytes / if is_awaited { URGENT_DIVISOR } else { WATERMARK_DIVISOR };
        let most = peers.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0);
        self.peers_have_capacity = most >= self.capacity_bytes / AMPLE_DIVISOR;
        let is_needed = wanted_bytes > 0;
        let (mut moves, mut idle) =
            (Vec::new(), if most > margin { idle_sessions(table) } else { Vec::new() });
        // A small session takes about as long to move as a large one, so those that fall short of their share go last.
        idle.sort_by_key(|it| Reverse(wanted_bytes.div_ceil(MAX_MOVES as u64).min(it.bytes)));
        // One that has been used here since it was tried has come back.
        let was_tried =
            |it: &Candidate| self.refused.iter().any(|(id, then)| *id == it.session && it.last_use <= *then);
        for Candidate { session, bytes, .. } in
            idle.into_iter().filter(|it| !was_tried(it) && !is_growing(&it.session))
        {
            let Some((to, available)) = peers.iter_mut().max_by_key(|(_, bytes)| *bytes) else { break };
            if wanted_bytes > 0 && moves.len() < MAX_MOVES && *available >= bytes + margin {
                (*available, wanted_bytes) = (*available - bytes, wanted_bytes.saturating_sub(bytes));
                moves.push(Action::Migrate { session, to: *to });
            }
        }
        self.exhausted = (is_needed && moves.is_empty()).then_some(began);
        self.phase = if moves.is_empty() { Phase::Resting } else { Phase::Moving(moves.len()) };
        if moves.is_empty() {
            self.refused.clear();
        }
        moves
    }

    pub(super) fn ended(&mut self, session: Arc<SessionId>, last_use: u64) {
        // One that has moved is passed over too: what is left of it here is shared with sessions that stay.
        if self.refused.len() == MAX_REFUSED {
            self.refused.remove(0);
        }
        self.refused.push((session, last_use));
        if let Phase::Moving(open) = self.phase {
            self.phase = if open > 1 { Phase::Moving(open - 1) } else { Phase::Resting };
        }
    }

    /// Memory is sufficient.
    pub(super) fn relax(&mut self) {
        self.refused.clear();
    }
}

/// The sessions whose only copies would be evicted next, each with how much of it there is. None is being read,
/// and none is of the busiest quarter, which a turn would soon take back.
fn idle_sessions<P: Payload, T>(table: &mut Table<P, T>) -> Vec<Candidate> {
    let (mut cursor, mut sessions) = (Cursor::default(), Vec::<Candidate>::new());
    for _ in 0..MAX_SCANNED_ENTRIES {
        let Some(id) = table.next(&mut cursor) else {
            sessions.truncate((sessions.len() * 3 / 4).max(1));
            break;
        };
        let entry = table.get(id);
        let Some(session) = entry.session().filter(|_| entry.is_only_copy()) else { continue };
        let (bytes, last_use, is_pinned) = (entry.bytes(), entry.last_use(), entry.is_pinned());
        match sessions.iter().rposition(|known| known.session == *session) {
            Some(known) => {
                let known = &mut sessions[known];
                known.bytes += bytes;
                known.last_use = known.last_use.max(last_use);
                known.is_pinned |= is_pinned;
            }
            None if sessions.len() == MAX_CANDIDATES => break,
            None => sessions.push(Candidate { session: session.clone(), bytes, last_use, is_pinned }),
        }
    }
    sessions.retain(|it| !it.is_pinned);
    sessions
}
