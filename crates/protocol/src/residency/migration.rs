//! Chooses the idle sessions that move to other nodes, so that none is evicted while another node has capacity.
//!
//! It works in rounds: ask a few peers how much they could take, send them the sessions that would be evicted next,
//! and ask again. An answer reserves nothing, so a move may be refused, and then the next round tries others.
//!
//! Nobody frees a chain, so memory that engines fill by keys is always full, and its oldest chains are mostly finished.
//! Moving one would only push out another, so they go only to a peer that is far from full.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{NodeId, SessionId};

use super::table::{Cursor, Payload, Table};
use super::{Action, MIGRATION_WAIT};
use crate::Time;

/// A node keeps this fraction of its memory available, so that turns seldom wait for a move.
const WATERMARK_DIVISOR: u64 = 16;
/// While a turn waits, a target may be left with only this fraction.
const URGENT_DIVISOR: u64 = 128;
/// The peers are not full while one of them has this fraction available.
const AMPLE_DIVISOR: u64 = 10;
/// A peer takes chains while it has this fraction available.
const CHAINS_DIVISOR: u64 = 3;
/// How long a round that moved nothing stands, unless a turn is about to evict.
const REST: Duration = Duration::from_millis(250);
/// A turn waits this long for a round's moves. Then another round begins, without their targets.
const SLOW_MOVE: Duration = Duration::from_secs(1);
/// Where evictions are the rule, a survey that is no older than this will do.
const FRESH: Duration = Duration::from_millis(750);
/// A session that changes hosts takes memory on both for a moment, so a shortage this soon after a move may pass.
const SETTLING: Duration = Duration::from_secs(1);
/// Meanwhile the peers are asked this often.
const RETRY: Duration = Duration::from_millis(50);
/// For so long a turn's view may be released, before a session moves although its append is waiting.
const LAST_RESORT_DELAY: Duration = Duration::from_millis(500);
const MAX_MOVES: usize = 8;
/// The search for sessions to move ends at this many, once those that may move take this fraction of the memory.
const MAX_CANDIDATES: usize = 256;
const CANDIDATES_DIVISOR: u64 = 4;
const MAX_SCANNED_ENTRIES: usize = 16_384;
const MAX_REFUSED: usize = 256;
/// More sessions than this could not all move within a reservation's wait.
const MAX_FOLLOWERS: usize = 256;

/// The round under way, and what the last one showed.
pub(super) struct Migration {
    capacity_bytes: u64,
    pub(super) is_enabled: bool,
    /// When the last round began.
    began: Option<Time>,
    is_surveying: bool,
    /// A move has ended since then.
    has_progressed: bool,
    /// Each with its target, and when its round began.
    moving: Vec<(Arc<SessionId>, NodeId, Time)>,
    /// When the last round that has been planned began, and whether it found nothing to move.
    planned: Option<(Time, bool)>,
    /// That round withheld all sessions, because only chains seemed to be at stake.
    withheld_sessions: bool,
    /// Those that it passed over only because their reservations were waiting.
    growing: Vec<Arc<SessionId>>,
    /// The sessions that have just been moved here, and when.
    arrived: VecDeque<(SessionId, Time)>,
    /// When a move from or to this node last ended, or a round last found that a turn's view keeps a session here.
    last_move: Option<Time>,
    /// Since when the rounds have found nothing to move but sessions that wait to grow.
    stuck_since: Option<Time>,
    /// A turn waited for the last round. One that works ahead leaves the peers more room, and so may give up sooner.
    was_awaited: bool,
    peers_have_capacity: bool,
    peers_take_chains: bool,
    pub(super) rounds: u64,
    /// The sessions that have been tried since memory was last sufficient, each with the table's last use at the time.
    refused: Vec<(Arc<SessionId>, u64)>,
}

/// Whether a session's next blocks are waiting for memory. If it moves, their append fails.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Growth {
    None,
    Awaited,
    /// Another reservation waits too, and may evict the session.
    Contested,
}

/// A session that lists chunks which count for another, which is about to move.
pub struct Sharer<S> {
    /// The session.
    pub session: S,
    /// Those chunks.
    pub shared_bytes: u64,
    /// The chunks that count for itself.
    pub own_bytes: u64,
}

/// A session with only copies here.
struct Candidate {
    session: Arc<SessionId>,
    bytes: u64,
    last_use: u64,
    is_pinned: bool,
    /// Some of it could be evicted.
    is_exposed: bool,
    is_chain: bool,
}

impl Migration {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            is_enabled: false,
            began: None,
            is_surveying: false,
            has_progressed: false,
            moving: Vec::new(),
            planned: None,
            withheld_sessions: false,
            growing: Vec::new(),
            arrived: VecDeque::new(),
            last_move: None,
            stuck_since: None,
            was_awaited: false,
            peers_have_capacity: false,
            peers_take_chains: false,
            rounds: 0,
            refused: Vec::new(),
        }
    }

    /// Whether any session is on its way out. Its transfer pins it.
    pub(super) fn is_moving(&self) -> bool {
        !self.moving.is_empty()
    }

    /// Whether sessions are moving, or have moved and others may follow at once.
    pub(super) fn is_under_way(&self) -> bool {
        self.is_moving() || self.is_surveying || self.has_progressed
    }

    pub(super) fn watermark_bytes(&self) -> u64 {
        self.capacity_bytes / WATERMARK_DIVISOR
    }

    /// Whether a reservation that came at `since` should wait, rather than evict an only copy.
    ///
    /// It waits until a round that began after it came, and that a turn waited for, has found nothing to move. Where
    /// evictions are the rule, or only chains are at stake, it is enough that the peers lately had no capacity.
    pub(super) fn may_help(&self, since: Time, evictions_are_the_rule: bool, only_chains: bool) -> bool {
        let peers_are_full =
            only_chains && !self.peers_take_chains || evictions_are_the_rule && !self.peers_have_capacity;
        match self.planned {
            _ if !self.is_enabled => false,
            Some((began, _)) if peers_are_full && since.since(began) <= FRESH => false,
            Some((began, true)) => {
                began < since || !self.was_awaited || self.withheld_sessions && !only_chains
            }
            _ => true,
        }
    }

    /// For a reservation that came at `since`, for as long as sessions move: when its last retry was due, and its next.
    pub(super) fn retries(&self, now: Time, since: Time) -> Option<(Time, Time)> {
        let ended = self.last_move.filter(|ended| self.is_enabled && since < *ended + SETTLING)?;
        (now < (ended.max(since) + SETTLING).min(since + MIGRATION_WAIT)).then(|| {
            let last = since + RETRY * (now.since(since).as_nanos() / RETRY.as_nanos()) as u32;
            (last, last + RETRY)
        })
    }

    /// Memory is short. Begins a round, unless one is under way or has just been in vain.
    pub(super) fn begin(&mut self, now: Time, is_awaited: bool) -> Option<Action> {
        let is_due = match self.planned {
            _ if !self.moving.is_empty() => is_awaited && self.next_round().is_some_and(|due| due <= now),
            Some((began, true)) => is_awaited || now.since(began) >= REST,
            _ => true,
        };
        (self.is_enabled && !self.is_surveying && is_due).then(|| {
            (self.began, self.is_surveying, self.has_progressed) = (Some(now), true, false);
            Action::Survey
        })
    }

    /// When a turn stops counting on the moves under way. That is at once if the last round's have all ended.
    pub(super) fn next_round(&self) -> Option<Time> {
        let began =
            self.began.filter(|_| self.is_enabled && !self.is_surveying && !self.moving.is_empty())?;
        Some(if self.has_progressed && self.moving.iter().all(|(.., since)| *since < began) {
            began
        } else {
            began + SLOW_MOVE
        })
    }

    /// Plans the moves that clear `wanted_bytes`, of which turns wait for `awaited_bytes`, given what each of `peers`
    /// could take. If `only_chains` would be lost, a session is no more worth moving than they are.
    pub(super) fn surveyed<P: Payload, T>(
        &mut self,
        table: &mut Table<P, T>,
        mut peers: Vec<(NodeId, u64)>,
        mut wanted_bytes: u64,
        awaited_bytes: u64,
        only_chains: bool,
        growth: impl Fn(&SessionId) -> Growth,
    ) -> Vec<Action> {
        let Some(began) = self.began.filter(|_| std::mem::take(&mut self.is_surveying)) else {
            return Vec::new();
        };
        peers.retain(|(peer, _)| self.moving.iter().all(|(_, to, _)| to != peer));
        self.rounds += 1;
        let is_awaited = awaited_bytes > 0;
        let margin = self.capacity_bytes / if is_awaited { URGENT_DIVISOR } else { WATERMARK_DIVISOR };
        let most = peers.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0);
        self.peers_have_capacity = most >= self.capacity_bytes / AMPLE_DIVISOR;
        self.peers_take_chains = most >= self.capacity_bytes / CHAINS_DIVISOR;
        let is_needed = wanted_bytes > 0 && self.moving.is_empty();
        self.withheld_sessions = only_chains && !self.peers_take_chains && most > margin;
        let could_move = |it: &Candidate| {
            // One that has been used here since it was tried has come back.
            let was_tried =
                || self.refused.iter().any(|(id, then)| *id == it.session && it.last_use <= *then);
            let is_new =
                || self.arrived.iter().any(|(id, when)| *id == *it.session && began.since(*when) < REST);
            (!(it.is_chain || only_chains) || self.peers_take_chains)
                && !(it.is_pinned || was_tried() || is_new())
        };
        let is_growing = |session: &SessionId| growth(session) != Growth::None;
        let may_move = |it: &Candidate| could_move(it) && !is_growing(&it.session);
        let (mut idle, mut busy) = if most > margin {
            candidates(table, self.capacity_bytes / CANDIDATES_DIVISOR, may_move)
        } else {
            Default::default()
        };
        let is_passed_over =
            |it: &&Candidate| is_growing(&it.session) && could_move(it) && most >= it.bytes + margin;
        self.growing = idle.iter().chain(&busy).filter(is_passed_over).map(|it| it.session.clone()).collect();
        // What a turn has just appended is not in its view. It can move with the rest once that is released.
        let is_in_a_turn = |it: &Candidate| it.is_pinned && it.is_exposed && !it.is_chain;
        let awaits_a_view = is_awaited
            && self.peers_have_capacity
            && !only_chains
            && idle.iter().chain(&busy).any(|it| is_in_a_turn(it) && most >= it.bytes + margin);
        if awaits_a_view {
            self.last_move = self.last_move.max(Some(began));
        }
        let can_make_way = |it: &&Candidate| is_passed_over(it) && growth(&it.session) == Growth::Contested;
        let last_resort = idle.iter().chain(&busy).filter(can_make_way);
        let last_resort = last_resort.min_by_key(|it| Reverse(it.bytes)).map(|it| it.session.clone());
        // A turn would soon take a busy session back. That is still better than an eviction, if there is ample room.
        busy.retain(|it| is_awaited && self.moving.is_empty() && self.peers_have_capacity && may_move(it));
        idle.retain(may_move);
        // Rounds of idle sessions that cannot free what is awaited would only use up the turns' time.
        let mut sizes = Vec::from_iter(idle.iter().map(|it| it.bytes));
        sizes.sort_unstable();
        if sizes.iter().rev().take(MAX_MOVES).sum::<u64>() < awaited_bytes {
            idle.append(&mut busy);
        }
        let mut moves = Vec::new();
        for mut group in [idle, busy] {
            if !moves.is_empty() {
                break;
            }
            // A small session takes about as long to move as a large one, so those that fall short of their share go last.
            group.sort_by_key(|it| Reverse(wanted_bytes.div_ceil(MAX_MOVES as u64).min(it.bytes)));
            for Candidate { session, bytes, .. } in group {
                let Some((to, available)) = peers.iter_mut().max_by_key(|(_, bytes)| *bytes) else { break };
                let is_moving = self.moving.iter().any(|(moving, ..)| *moving == session);
                if wanted_bytes > 0 && !is_moving && moves.len() < MAX_MOVES && *available >= bytes + margin {
                    (*available, wanted_bytes) = (*available - bytes, wanted_bytes.saturating_sub(bytes));
                    self.moving.push((session.clone(), *to, began));
                    moves.push(Action::Migrate { session, to: *to });
                }
            }
        }
        // All that could move may be waiting for each other's memory. One failed append costs less than an eviction.
        let last_resort = last_resort.filter(|_| is_needed && moves.is_empty() && self.peers_have_capacity);
        let follows_the_last = self.planned.is_some_and(|(last, _)| began.since(last) < SETTLING);
        let since = self.stuck_since.filter(|_| follows_the_last).unwrap_or(began);
        let is_early = awaits_a_view && began.since(since) < LAST_RESORT_DELAY;
        self.stuck_since = (last_resort.is_some() && is_early).then_some(since);
        if let Some(session) = last_resort.filter(|_| !is_early)
            && let Some(&(to, _)) = peers.iter().max_by_key(|(_, bytes)| *bytes)
        {
            self.moving.push((session.clone(), to, began));
            moves.push(Action::Migrate { session, to });
        }
        (self.planned, self.was_awaited) = (Some((began, is_needed && moves.is_empty())), is_awaited);
        if moves.is_empty() {
            self.refused.clear();
        }
        moves
    }

    /// A reservation for `session` has been answered. A round that had to pass it over no longer shows that nothing can move.
    pub(super) fn has_grown(&mut self, session: &SessionId) {
        if let Some((_, was_in_vain)) = &mut self.planned {
            *was_in_vain &= !self.growing.iter().any(|growing| **growing == *session);
        }
    }

    pub(super) fn ended(&mut self, now: Time, session: Arc<SessionId>, last_use: u64) {
        // One that has moved is passed over too: what is left of it here is shared with sessions that stay.
        if self.refused.len() == MAX_REFUSED {
            self.refused.remove(0);
        }
        if let Some(place) = self.moving.iter().position(|(moving, ..)| *moving == session) {
            self.moving.remove(place);
        }
        self.refused.push((session, last_use));
        (self.has_progressed, self.last_move) = (true, Some(now));
    }

    /// Where many arrive together, the first is soon not among the busiest, and would be sent straight back.
    pub(super) fn arrived(&mut self, now: Time, session: SessionId) {
        while self.arrived.pop_front_if(|(_, when)| now.since(*when) >= 2 * REST).is_some() {}
        self.arrived.push_back((session, now));
        self.last_move = Some(now);
    }

    /// Memory is sufficient.
    pub(super) fn relax(&mut self) {
        self.refused.clear();
    }
}

/// Those of `sharers` that move along, so that the shared chunks are freed.
///
/// Together they bring no more than those chunks. One with more of its own gets a move of its own when its turn comes.
pub fn followers<S>(mut sharers: Vec<Sharer<S>>) -> impl Iterator<Item = S> {
    let shared_bytes = sharers.iter().map(|it| it.shared_bytes).max();
    let mut budget = shared_bytes.filter(|_| sharers.len() <= MAX_FOLLOWERS);
    sharers.sort_by_key(|it| it.own_bytes);
    sharers.into_iter().map_while(move |it| {
        budget = budget?.checked_sub(it.own_bytes);
        budget.and(Some(it.session))
    })
}

/// The sessions whose only copies would be evicted next, and apart from them those of the busiest quarter.
fn candidates<P: Payload, T>(
    table: &mut Table<P, T>,
    enough_bytes: u64,
    may_move: impl Fn(&Candidate) -> bool,
) -> (Vec<Candidate>, Vec<Candidate>) {
    let (mut cursor, mut sessions) = (Cursor::default(), Vec::<Candidate>::new());
    // Whether each session counts towards `enough_bytes`, which its first entry decides.
    let (mut places, mut counts, mut seen_bytes) = (BTreeMap::new(), Vec::new(), 0);
    for _ in 0..MAX_SCANNED_ENTRIES {
        let Some(id) = table.next(&mut cursor) else {
            // Blocks that were put and never read come first however new they are, so the order does not show this.
            let mut uses = Vec::from_iter(sessions.iter().map(|it| it.last_use));
            uses.sort_unstable();
            let busy = uses.get(uses.len() * 3 / 4);
            return sessions.into_iter().partition(|it| busy.is_none_or(|busy| it.last_use < *busy));
        };
        let entry = table.get(id);
        let Some(session) = entry.session().filter(|_| entry.is_only_copy()) else { continue };
        let (bytes, last_use, is_pinned) = (entry.bytes(), entry.last_use(), entry.is_pinned());
        let place = *places.entry(session.clone()).or_insert(sessions.len());
        match place {
            known if known < sessions.len() => {
                let known = &mut sessions[known];
                known.bytes += bytes;
                known.last_use = known.last_use.max(last_use);
                known.is_pinned |= is_pinned;
                known.is_exposed |= !is_pinned;
            }
            MAX_CANDIDATES.. if seen_bytes >= enough_bytes => break,
            _ => {
                let (session, is_chain) = (session.clone(), entry.was_put());
                counts.push(may_move(sessions.push_mut(Candidate {
                    session,
                    bytes,
                    last_use,
                    is_pinned,
                    is_exposed: !is_pinned,
                    is_chain,
                })));
            }
        }
        seen_bytes += if counts[place] && !is_pinned { bytes } else { 0 };
    }
    (sessions, Vec::new())
}
