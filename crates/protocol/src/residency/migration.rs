//! Chooses the idle sessions that move to other nodes, so that none is evicted while another node has capacity.
//!
//! It works in rounds: ask a few peers how much they could take, send them the sessions that would be evicted next,
//! and ask again. An answer reserves nothing, so a move may be refused, and then the next round tries others.
//!
//! Nobody frees a chain, so memory that engines fill by keys is always full, and its oldest chains are mostly finished.
//! One moves only to a peer that would keep it much longer. That comes near to one order of eviction for the whole cluster.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{NodeId, SessionId};

use super::Action;
use super::table::{Cursor, EntryId, Payload, Table};
use crate::Time;

/// A node keeps this fraction of its memory available, so that turns seldom wait for a move.
const WATERMARK_DIVISOR: u64 = 16;
/// While a turn waits, a target may be left with only this fraction.
const URGENT_DIVISOR: u64 = 128;
/// The peers are not full while one of them has this fraction available.
const AMPLE_DIVISOR: u64 = 10;
/// A node that has lost nothing lately and has this fraction available is not about to evict.
const ROOMY_DIVISOR: u64 = 4;
/// A chain moves only to a peer that keeps what is this many times as old.
const RETENTION_FACTOR: u32 = 2;
/// How long a round that moved nothing stands, unless a turn is about to evict.
const REST: Duration = Duration::from_millis(250);
const MAX_MOVES: usize = 8;
/// Bounds the search for sessions to move.
const MAX_CANDIDATES: usize = 256;
const MAX_SCANNED_ENTRIES: usize = 16_384;
const MAX_REFUSED: usize = 256;

/// What a node could take.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// How much, without evicting more than spares and replicas.
    pub available_bytes: u64,
    /// How long it keeps what is not used. It is the longest duration on a node that is far from full.
    pub retention: Duration,
}

/// A session whose only copies would be evicted soon.
struct Candidate {
    session: Arc<SessionId>,
    bytes: u64,
    is_pinned: bool,
    /// The least retention of a peer that it should move to.
    retention: Duration,
}

/// The round under way, and what the last one showed.
pub(super) struct Migration {
    capacity_bytes: u64,
    pub(super) is_enabled: bool,
    phase: Phase,
    /// When the last round began, if it found nothing to move.
    exhausted: Option<Time>,
    peers_have_capacity: bool,
    /// The longest of any peer that had memory available.
    peers_retention: Duration,
    pub(super) rounds: u64,
    /// The sessions that have failed to move since memory was last sufficient.
    refused: Vec<Arc<SessionId>>,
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
            peers_retention: Duration::MAX,
            rounds: 0,
            refused: Vec::new(),
        }
    }

    pub(super) fn watermark_bytes(&self) -> u64 {
        self.capacity_bytes / knob("WM", WATERMARK_DIVISOR)
    }

    pub(super) fn is_roomy(&self, available_bytes: u64) -> bool {
        available_bytes >= self.capacity_bytes / ROOMY_DIVISOR
    }

    /// Whether, by the last round, some peer would keep the session of this entry for long enough.
    pub(super) fn is_worth_waiting_for<P: Payload, T>(&self, now: Time, table: &Table<P, T>, id: EntryId) -> bool {
        if knob("NOWAIT", 0) == 1 {
            return table.get(id).is_named() || self.peers_retention == Duration::MAX;
        }
        needed_retention(now, table, id) <= self.peers_retention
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
        now: Time,
        table: &mut Table<P, T>,
        mut peers: Vec<(NodeId, Capacity)>,
        mut wanted_bytes: u64,
        is_awaited: bool,
        is_growing: impl Fn(&SessionId) -> bool,
    ) -> Vec<Action> {
        let Phase::Surveying(began) = self.phase else { return Vec::new() };
        self.rounds += 1;
        let margin = self.capacity_bytes / if is_awaited { URGENT_DIVISOR } else { WATERMARK_DIVISOR };
        let most = peers.iter().map(|(_, it)| it.available_bytes).max().unwrap_or(0);
        self.peers_have_capacity = most >= self.capacity_bytes / AMPLE_DIVISOR;
        peers.retain(|(_, it)| it.available_bytes > margin);
        self.peers_retention = peers.iter().map(|(_, it)| it.retention).max().unwrap_or_default();

        let is_needed = wanted_bytes > 0;
        let (mut moves, mut idle) = (Vec::new(), if peers.is_empty() { Vec::new() } else { idle_sessions(now, table) });
        // What is too old for any peer will be evicted first, and so makes room by itself.
        let too_old = idle.extract_if(.., |it| it.retention > self.peers_retention);
        wanted_bytes = wanted_bytes.saturating_sub(too_old.map(|it| it.bytes).sum());
        // A small session takes about as long to move as a large one, so those that fall short of their share go last.
        idle.sort_by_key(|it| Reverse(wanted_bytes.div_ceil(MAX_MOVES as u64).min(it.bytes)));
        idle.retain(|it| !self.refused.contains(&it.session) && !is_growing(&it.session));
        for Candidate { session, bytes, retention, .. } in idle {
            let keepers = peers.iter_mut().filter(|(_, it)| it.retention >= retention);
            if let Some((to, it)) = keepers.max_by_key(|(_, it)| it.available_bytes)
                && wanted_bytes > 0
                && moves.len() < MAX_MOVES
                && it.available_bytes >= bytes + margin
            {
                it.available_bytes -= bytes;
                wanted_bytes = wanted_bytes.saturating_sub(bytes);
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

    pub(super) fn ended(&mut self, session: Arc<SessionId>) {
        // One that has moved is passed over too: what is left of it here is shared with sessions that stay.
        if self.refused.len() == MAX_REFUSED {
            self.refused.remove(0);
        }
        self.refused.push(session);
        if let Phase::Moving(open) = self.phase {
            self.phase = if open > 1 { Phase::Moving(open - 1) } else { Phase::Resting };
        }
    }

    /// Memory is sufficient.
    pub(super) fn relax(&mut self) {
        self.refused.clear();
    }
}

fn knob(name: &str, default: u64) -> u64 {
    std::env::var(format!("KNOB_{name}")).map_or(default, |it| it.parse().unwrap())
}

/// A named session has not been freed, so it is expected back however old it is.
fn needed_retention<P: Payload, T>(now: Time, table: &Table<P, T>, id: EntryId) -> Duration {
    if table.get(id).is_named() { Duration::ZERO } else { table.idle_time(now, id) * knob("F", RETENTION_FACTOR.into()) as u32 }
}

/// The sessions whose only copies would be evicted next. None is being read, and none is of the busiest quarter,
/// which a turn would soon take back.
fn idle_sessions<P: Payload, T>(now: Time, table: &mut Table<P, T>) -> Vec<Candidate> {
    let (mut cursor, mut sessions) = (Cursor::default(), Vec::<Candidate>::new());
    for _ in 0..MAX_SCANNED_ENTRIES {
        let Some(id) = table.next(&mut cursor) else {
            sessions.truncate((sessions.len() * 3 / 4).max(1));
            break;
        };
        let entry = table.get(id);
        let Some(session) = entry.session().filter(|_| entry.is_only_copy()) else { continue };
        let (bytes, is_pinned, retention) = (entry.bytes(), entry.is_pinned(), needed_retention(now, table, id));
        match sessions.iter().rposition(|known| known.session == *session) {
            Some(known) => {
                let known = &mut sessions[known];
                known.bytes += bytes;
                known.is_pinned |= is_pinned;
                known.retention = known.retention.min(retention);
            }
            None if sessions.len() == MAX_CANDIDATES => break,
            None => sessions.push(Candidate { session: session.clone(), bytes, is_pinned, retention }),
        }
    }
    sessions.retain(|it| !it.is_pinned);
    sessions
}
