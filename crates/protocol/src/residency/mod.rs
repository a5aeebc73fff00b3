//! Decides what stays in a node's memory. Nothing else grants a reservation, evicts or migrates.
//!
//! A reservation takes free memory, and then evicts whatever can be had again. Before it evicts an only copy, it
//! waits for anything that would spare that: compaction, a session that moves to another node, a write to disk, or
//! the release of a view whose session is gone. Each wait has a bound. A node that evicts only copies all the time waits for none of
//! them, unless a peer has ample capacity.
//!
//! Eviction only drops a handle, so nothing that is pinned is ever freed. [`Table`] has the order of eviction, and
//! `migration` chooses the sessions that leave, and `packing` those that shrink. `departures` has what leaves for a turn elsewhere.
//! [`Admission`] keeps turns from pinning everything.

mod admission;
mod change_log;
mod compaction;
mod departures;
mod migration;
mod packing;
mod quota;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use admission::{Admission, Demand, TicketId};
use compaction::Compaction;
pub use departures::DELIVERY_LIFETIME;
use departures::Departures;
use migration::{Growth, Migration};
pub use migration::{Sharer, followers};
use packing::ReadBack;
pub use quota::{Excess, Shed};
use table::Cursor;
pub use table::{Class, Entry, EntryId, Origin, Payload, Table, Use};
use tensorkeel_core::{Namespace, NodeId, SessionId};

use crate::Time;

/// The longest wait for sessions to move away.
const MIGRATION_WAIT: Duration = Duration::from_secs(4);
/// So much of that may be spent on sessions that are leaving of their own accord.
const DEPARTURE_WAIT: Duration = Duration::from_secs(1);
/// After this much of it, later reservations leave what the moves free.
const MOVES_OVERDUE: Duration = Duration::from_secs(1);
/// The longest wait for chunks to be written. Drives take them many times faster than an engine could recompute them.
const WRITE_WAIT: Duration = Duration::from_secs(3);
/// A view that has outlasted its session by this many times the wait for a release is not waited for.
const VIEW_LIFETIMES: u32 = 5;
/// For compaction before sessions are moved too, and for memory that a transfer holds for a moment.
const BRIEF_WAIT: Duration = Duration::from_millis(200);
/// For memory that other turns have only just pinned, or that is on its way to another node.
const PASSING_WAIT: Duration = Duration::from_secs(4);
/// That wait and those that follow it, together.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A fetch leaves this fraction of the memory to appends, up to so many bytes, and waits so long for views to keep it.
const ROOM_DIVISOR: u64 = 64;
const MAX_ROOM_BYTES: u64 = 512 << 20;
const ROOM_WAIT: Duration = Duration::from_secs(2);
/// How often it is measured again what kept views pin, while turns wait.
const RECOUNT: Duration = Duration::from_secs(1);
/// For compaction, if no session can move.
const COMPACTION_WAIT: Duration = Duration::from_secs(1);
/// Evictions are the rule once only copies of this fraction of the memory have gone, with no gap of [`CALM`].
const OVERFLOW_DIVISOR: u64 = 16;
const CALM: Duration = Duration::from_secs(10);

/// The memory of one node. After any call, carry out what [`Self::poll_action`] and [`Self::poll_outcome`] yield.
pub struct Residency<A: Allocator, P: Payload, T> {
    allocator: A,
    release_wait: Duration,
    /// The cached entries. Call [`Self::poll`] after making any of them evictable.
    pub table: Table<P, T>,
    /// The turns in flight.
    pub admission: Admission,
    migration: Migration,
    waiters: VecDeque<Waiter<A::Request>>,
    /// Memory that nothing refers to any more but a pin, and since when.
    leaving: VecDeque<(Time, u64, P::Weak)>,
    departures: Departures,
    compaction: Compaction,
    read_back: ReadBack,
    /// The only copies that have lately been evicted, and when the last was.
    losses: (u64, Time),
    /// When one last went for a reservation that could not count on chains alone.
    last_dear_loss: Option<Time>,
    /// When a reservation that had held views back was last refused, and its size.
    held_in_vain: Option<(Time, u64)>,
    /// When [`Admission::pinned_bytes`] was measured.
    counted: Time,
    /// Nothing migrates before this.
    paused_until: Time,
    evicted_bytes: u64,
    /// What each quota has lately evicted unwritten, and when it last did.
    shed_unwritten: BTreeMap<Namespace, (u64, Time)>,
    actions: VecDeque<Action>,
    outcomes: VecDeque<(A::Request, Option<A::Grant>)>,
}

/// Hands out memory.
pub trait Allocator {
    /// What a reservation asks for.
    type Request;
    /// Memory that was reserved.
    type Grant;

    /// The size of the memory.
    fn capacity_bytes(&self) -> u64;
    /// How much is free, perhaps in pieces.
    fn free_bytes(&self) -> u64;
    /// Reserves all that `request` asks for, or nothing.
    fn allocate(&self, request: &Self::Request) -> Option<Self::Grant>;
    /// Whether `request` might find holes that are large enough, were the [places](Payload::places) `vacated` free too.
    fn would_hold(&self, _request: &Self::Request, _vacated: impl Iterator<Item = Range<u64>>) -> bool {
        true
    }
    /// Whether anybody still waits for `request`. No only copy is evicted otherwise.
    fn is_awaited(&self, request: &Self::Request) -> bool;
}

/// What a reservation needs, and what it may cost others.
#[derive(Debug, Clone, Default)]
pub struct Claim {
    /// How much it takes, with any padding.
    pub bytes: u64,
    /// An engine waits for it, so even an only copy may be evicted.
    pub is_urgent: bool,
    /// It is one of the many of a fetch, which together can take all that there is.
    pub is_copy: bool,
    /// This session is not evicted for it, since its next blocks are of no use without the others.
    pub session: Option<SessionId>,
    /// Nor are these, in order. That session lists them, but another may use them last.
    pub shared: Vec<EntryId>,
    /// A refusal must not come later.
    pub refuse_by: Option<Time>,
}

/// Something for the driver to do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Ask some peers for their [`Residency::available_bytes`], and call [`Residency::surveyed`].
    Survey,
    /// Move a session away, and call [`Residency::migrated`] when that has ended, however it did.
    Migrate {
        /// The session.
        session: Arc<SessionId>,
        /// Its next home.
        to: NodeId,
    },
}

/// For a node's metrics.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Figures {
    /// How much has been evicted.
    pub evicted_bytes: u64,
    /// The reservations that wait now.
    pub waiters: u64,
    /// One of them waits for chunks to be written.
    pub awaits_writes: bool,
    /// How often peers have been asked for their capacity.
    pub surveys: u64,
}

struct Waiter<R> {
    request: R,
    claim: Claim,
    since: Time,
    /// Why it waits, and until when.
    wait: (Wait, Time),
    /// Compaction goes on for it, whatever else it waits for.
    compacts: bool,
    /// When it came, if `since` has been renewed because its wait for turns ended.
    came: Option<Time>,
    /// It does not if that has just been in vain. A call that is repeated would stall local hits for ever.
    may_hold_views: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    Compaction,
    Migration,
    Release,
    Writes,
    /// For turns in flight to end.
    Turns,
}

enum Attempt<G> {
    Granted(G),
    Refused,
    Waits(Wait, Time),
}

impl<A: Allocator, P: Payload, T> Residency<A, P, T> {
    /// Manages the memory of `allocator`. It migrates nothing until it is [allowed](Self::allow_migration) to.
    ///
    /// A reservation waits for up to `release_wait` for the release of views whose sessions are gone.
    pub fn new(allocator: A, release_wait: Duration) -> Self {
        let capacity_bytes = allocator.capacity_bytes();
        let (waiters, leaving, losses, actions, outcomes) = Default::default();
        let compaction = Compaction::new(capacity_bytes);
        let (table, migration) = (Table::new(capacity_bytes), Migration::new(capacity_bytes));
        Self {
            allocator,
            release_wait,
            table,
            admission: Admission::new(capacity_bytes),
            migration,
            waiters,
            leaving,
            departures: Departures::default(),
            compaction,
            read_back: ReadBack::default(),
            losses,
            last_dear_loss: None,
            held_in_vain: None,
            counted: Time::default(),
            paused_until: Time::default(),
            evicted_bytes: 0,
            shed_unwritten: BTreeMap::new(),
            actions,
            outcomes,
        }
    }

    /// [`Self::admission`], for a call that may let turns in.
    ///
    /// A view still pins its memory when its ticket has lapsed. So the lapse is put off while the fetches that it would let
    /// in do not fit beside what is pinned: they would be refused, and so would the appends that end the other turns.
    pub fn admission_at(&mut self, now: Time) -> &mut Admission {
        self.admission.hold_views_back(self.holds_views_back());
        if let Some(bytes) = self.admission.needed_after_lapse(now)
            && let (lacking @ 1.., _) =
                self.unreachable_bytes(&Claim { bytes, is_urgent: true, ..Claim::default() })
        {
            self.admission.pinned_bytes = self.allocator.capacity_bytes().saturating_sub(bytes - lacking);
            (self.admission.last_shortage, self.counted) = (now, now);
        } else if self.admission.pinned_bytes > 0
            && self.admission.has_waiters()
            && now.since(self.counted) >= RECOUNT
        {
            let all = Claim { bytes: self.allocator.capacity_bytes(), is_urgent: true, ..Claim::default() };
            let (pinned_bytes, _) = self.unreachable_bytes(&all);
            self.admission.unpinned_to(pinned_bytes);
            self.counted = now;
        }
        &mut self.admission
    }

    /// Asks for memory. The outcome follows, at once or after a later [`Self::poll`].
    pub fn reserve(&mut self, now: Time, request: A::Request, claim: Claim) {
        self.reserve_since(now, now, request, claim);
    }

    /// The same for a caller who has been waiting `since` earlier. The limits on its waits count from then.
    pub fn reserve_since(&mut self, now: Time, since: Time, request: A::Request, claim: Claim) {
        let evicted_bytes = self.evicted_bytes;
        self.table.spares_heads = self.thrashed_bytes(now) == 0;
        let wait = (Wait::Release, now);
        let may_hold_views =
            self.held_in_vain.is_none_or(|(then, bytes)| now.since(then) >= CALM || claim.bytes < bytes);
        self.serve(now, Waiter { request, claim, since, wait, compacts: false, came: None, may_hold_views });
        if self.evicted_bytes > evicted_bytes {
            self.serve_waiters(now);
        }
        self.work_ahead(now);
    }

    /// Takes a reference away from an entry, and gives its tag if that was the last.
    pub fn release(&mut self, now: impl FnOnce() -> Time, id: EntryId, class: Class) -> Option<T> {
        let (tag, payload) = self.table.release(id, class)?;
        self.compaction.memory_was_freed();
        if let Some(payload) = payload.filter(P::is_pinned) {
            let now = now();
            let is_over = |(since, _, weak): &mut (Time, u64, P::Weak)| {
                now.since(*since) >= VIEW_LIFETIMES * self.release_wait || !P::is_held(weak)
            };
            while self.leaving.pop_front_if(is_over).is_some() {}
            self.leaving.push_back((now, payload.bytes(), payload.downgrade()));
        }
        Some(tag)
    }

    /// Memory may have been freed or unpinned, or the time given by [`Self::poll_timeout`] has come.
    pub fn poll(&mut self, now: Time) {
        if self.waiters.iter().any(|waiter| waiter.compacts) {
            self.compaction.step(now, &mut self.table);
        }
        self.serve_waiters(now);
        self.work_ahead(now);
    }

    /// An [`Action::Survey`] has ended, with what each peer that answered could take.
    pub fn surveyed(&mut self, now: Time, peers: Vec<(NodeId, u64)>) {
        let (wanted_bytes, awaited_bytes) = (self.shortfall_bytes(now), self.awaited_bytes());
        let mut claims = Vec::from_iter(self.waiters.iter().map(|waiter| waiter.claim.clone()));
        claims.push(Claim { bytes: wanted_bytes, is_urgent: true, ..Claim::default() });
        let only_chains = claims.iter().all(|claim| self.costs_only_chains(claim));
        let growth = |id: &SessionId| {
            let is_own = |waiter: &Waiter<_>| waiter.claim.session.as_ref() == Some(id);
            let is_rival = |waiter: &Waiter<_>| waiter.wait.0 == Wait::Migration && !is_own(waiter);
            match self.waiters.iter().any(is_own) {
                true if self.waiters.iter().any(is_rival) => Growth::Contested,
                true => Growth::Awaited,
                false => Growth::None,
            }
        };
        self.actions.extend(self.migration.surveyed(
            &mut self.table,
            peers,
            wanted_bytes,
            awaited_bytes,
            only_chains,
            growth,
        ));
        self.poll(now);
    }

    /// An [`Action::Migrate`] has ended. If the session has moved, its entries are spares by now.
    pub fn migrated(&mut self, now: Time, session: Arc<SessionId>) {
        self.migration.ended(now, session, self.table.last_use());
        self.poll(now);
    }

    /// `session` has been moved here, and stays for a moment.
    pub fn arrived(&mut self, now: Time, session: SessionId) {
        self.migration.arrived(now, session);
    }

    /// A turn on another node has received the entry `at` that time, and its conversation goes on there.
    pub fn delivered(&mut self, at: Time, id: EntryId) {
        self.departures.delivered(at, id, self.table.get(id));
    }

    /// A chain on another node has inherited the entry. If it has just been delivered, its conversation has gone there.
    pub fn note_duplicate(&mut self, id: EntryId) {
        match self.departures.has(id, self.table.get(id)) {
            true => self.table.abandon(id),
            false => self.table.note_duplicate(id),
        }
    }

    /// Turns migration on or off.
    pub fn allow_migration(&mut self, is_allowed: bool) {
        self.migration.is_enabled = is_allowed;
    }

    /// The drives have turned chunks away. Those are evicted like the rest for a while, since moving their sessions would
    /// hold up other turns and have the drives read more.
    pub fn pause_migration(&mut self, now: Time) {
        self.paused_until = now + CALM;
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Whether [`Self::poll_action`] has any.
    pub fn has_actions(&self) -> bool {
        !self.actions.is_empty()
    }

    /// The next reservation that has been granted or refused.
    pub fn poll_outcome(&mut self) -> Option<(A::Request, Option<A::Grant>)> {
        self.outcomes.pop_front()
    }

    /// When to call [`Self::poll`] at the latest; `None` if no reservation waits.
    pub fn poll_timeout(&self) -> Option<Time> {
        let due = |waiter: &Waiter<_>| if waiter.compacts { waiter.since } else { waiter.wait.1 };
        let next_round = self.migration.next_round().filter(|_| self.waits_for(Wait::Migration));
        self.waiters.iter().map(due).chain(next_round).min()
    }

    /// Whether views that need no ticket should wait. They would pin again what a reservation waits to see released.
    pub fn holds_views_back(&self) -> bool {
        self.waiters.iter().any(Waiter::holds_views_back)
    }

    /// How much this node could take without evicting more than spares and replicas.
    pub fn available_bytes(&self) -> u64 {
        let awaited: u64 = self.waiters.iter().map(|waiter| waiter.claim.bytes).sum();
        (self.allocator.free_bytes() + self.table.spare_bytes()).saturating_sub(awaited)
    }

    /// Whether `claim` could be met now, fragmentation aside.
    pub fn could_grant(&mut self, claim: &Claim) -> bool {
        self.unreachable_bytes(claim).0 == 0
    }

    /// The first `count` entries that `claim` would evict, of those that this node answers for and is not about to write.
    ///
    /// `within` a namespace, they are those that its quota would evict.
    pub fn next_primaries(
        &mut self,
        claim: &Claim,
        within: Option<&Namespace>,
        count: usize,
    ) -> Vec<EntryId> {
        let (mut cursor, mut found) = (claim.cursor(), Vec::new());
        let mut bytes = if within.is_some() { 0 } else { self.allocator.free_bytes() };
        while bytes < claim.bytes
            && found.len() < count
            && let Some(id) = self.next_victim(&mut cursor, claim)
        {
            let entry = self.table.get(id);
            bytes += match within {
                None => entry.bytes(),
                Some(namespace) if entry.is_in(namespace) => entry.quota_bytes(),
                Some(_) => continue,
            };
            found.extend((entry.is_primary() && !entry.is_unwritten()).then_some(id));
        }
        found
    }

    /// What it has done, and is doing.
    pub fn figures(&self) -> Figures {
        Figures {
            evicted_bytes: self.evicted_bytes,
            waiters: self.waiters.len() as u64,
            awaits_writes: self.waits_for(Wait::Writes),
            surveys: self.migration.rounds,
        }
    }

    /// A later reservation that can be met seldom waits for an earlier one that cannot. What is evicted for it may
    /// be enough for the earlier one too, and nothing else would wake that.
    fn serve_waiters(&mut self, now: Time) {
        let mut evicted_bytes = None;
        while evicted_bytes.replace(self.evicted_bytes) != Some(self.evicted_bytes) {
            std::mem::take(&mut self.waiters).into_iter().for_each(|waiter| self.serve(now, waiter));
        }
    }

    fn serve(&mut self, now: Time, mut waiter: Waiter<A::Request>) {
        // What those turns have released may be only copies, and nothing has been tried yet to spare them.
        if waiter.wait.0 == Wait::Turns && waiter.came.is_none() && self.could_grant(&waiter.claim) {
            (waiter.since, waiter.came) = (now, Some(waiter.since));
        }
        waiter.since = waiter.came.filter(|came| now >= *came + LONGEST_WAIT).unwrap_or(waiter.since);
        let attempt = self.attempt(now, &waiter);
        if waiter.claim.is_urgent && !matches!(attempt, Attempt::Granted(_)) {
            self.admission.last_shortage = now;
        }
        if let (Some(session), Attempt::Granted(_) | Attempt::Refused) = (&waiter.claim.session, &attempt) {
            self.migration.has_grown(session);
        }
        match attempt {
            Attempt::Granted(grant) => self.outcomes.push_back((waiter.request, Some(grant))),
            Attempt::Refused => {
                if waiter.holds_views_back() {
                    self.held_in_vain = Some((now, waiter.claim.bytes));
                }
                self.outcomes.push_back((waiter.request, None))
            }
            Attempt::Waits(reason, until) => {
                let end = waiter.came.map(|came| came + LONGEST_WAIT).filter(|end| now < *end);
                waiter.wait = (reason, end.map_or(until, |end| end.min(until)));
                waiter.compacts = self.could_compact(now, &waiter.claim, waiter.since);
                self.waiters.push_back(waiter);
            }
        }
    }

    fn attempt(&mut self, now: Time, waiter: &Waiter<A::Request>) -> Attempt<A::Grant> {
        let Waiter { request, claim, since, .. } = waiter;
        if let Some(until) = self.yields_until(now, waiter) {
            return Attempt::Waits(Wait::Compaction, until);
        }
        if let Some(until) = self.leaves_moves_until(now, waiter) {
            return Attempt::Waits(Wait::Release, until);
        }
        if let Some((reason, until)) = self.leaves_room_until(now, waiter) {
            return Attempt::Waits(reason, until);
        }
        if let Some(grant) = self.allocator.allocate(request) {
            return Attempt::Granted(grant);
        }
        let claim =
            &Claim { is_urgent: claim.is_urgent && self.allocator.is_awaited(request), ..claim.clone() };
        // A request that cannot be met must not cost anybody their blocks.
        if let (lacking @ 1.., leaving) = self.unreachable_bytes(claim) {
            let will_come = leaving + self.leaving_bytes(now) >= lacking;
            let least = if will_come { self.release_wait } else { BRIEF_WAIT };
            return self.wait_for_pins(now, claim, *since, least, lacking);
        }
        let (mut cursor, mut may_lose, mut may_lose_sessions) = (claim.cursor(), false, false);
        loop {
            let (before, mut victim) = (cursor.clone(), self.next_victim(&mut cursor, claim));
            let mut is_loss = victim.is_none_or(|id| self.table.get(id).is_only_copy());
            if is_loss && claim.is_urgent {
                if let Some(id) = self.departures.next(now, &self.table, |id, it| claim.may_evict(id, it)) {
                    (cursor, victim, is_loss) = (before, Some(id), false);
                } else if let Some(until) = self.awaits_delivery_until(now, victim, *since) {
                    return Attempt::Waits(Wait::Release, until);
                }
            }
            let until = claim.refuse_by.map_or(*since + WRITE_WAIT, |limit| limit.min(*since + WRITE_WAIT));
            let is_unwritten = victim.is_some_and(|id| self.table.get(id).is_unwritten());
            // Only copies must not go before a wait, after which the reservation may be refused.
            if now < until
                && !self.overflows(now)
                && (is_unwritten || is_loss && !may_lose && self.needs_unwritten(claim))
            {
                return Attempt::Waits(Wait::Writes, until);
            }
            // The chains that it has counted on may have left no hole that is large enough.
            let is_session = victim.is_some_and(|id| !self.table.get(id).was_put());
            if is_loss && !(may_lose_sessions || may_lose && !is_session) {
                let only_chains = !is_session && self.costs_only_chains(claim);
                if let Some((reason, until)) = self.reason_to_wait(now, claim, *since, only_chains) {
                    return Attempt::Waits(reason, until);
                }
                if !may_lose && victim.is_some() && !self.has_gaps_for(request, claim) {
                    return self.wait_for_pins(now, claim, *since, BRIEF_WAIT, claim.bytes);
                }
                (may_lose, may_lose_sessions) = (true, !only_chains);
            }
            let Some(victim) = victim else { return self.wait_or_refuse(now, claim, *since + BRIEF_WAIT) };
            let bytes = self.evict(victim);
            if is_loss {
                self.losses = (self.recent_loss_bytes(now) + bytes, now);
                self.last_dear_loss = may_lose_sessions.then_some(now).or(self.last_dear_loss);
            }
            if self.allocator.free_bytes() >= claim.bytes
                && let Some(grant) = self.allocator.allocate(request)
            {
                return Attempt::Granted(grant);
            }
        }
    }

    /// A fetch that is about to wait for memory begins to while some is left, for the appends that end other turns.
    ///
    /// Those would otherwise wait with it, and keep their sessions from leaving.
    fn leaves_room_until(&mut self, now: Time, waiter: &Waiter<A::Request>) -> Option<(Wait, Time)> {
        let Waiter { claim, since, .. } = waiter;
        let room_bytes = MAX_ROOM_BYTES.min(self.allocator.capacity_bytes() / ROOM_DIVISOR);
        if !(claim.is_copy && claim.is_urgent) || self.available_bytes() >= claim.bytes + room_bytes {
            return None;
        }
        let with_room = Claim { bytes: claim.bytes + room_bytes, ..claim.clone() };
        if let (lacking @ 1.., _) = self.unreachable_bytes(&with_room) {
            let until = (now + BRIEF_WAIT).min(*since + ROOM_WAIT);
            return (now < until && self.admission.passing_bytes(now) >= lacking)
                .then_some((Wait::Turns, until));
        }
        let is_loss = self.table.only_copy_is_next()
            && self.departures.next(now, &self.table, |id, it| claim.may_evict(id, it)).is_none();
        if !is_loss || self.overflows(now) || self.costs_only_chains(&with_room) {
            return None;
        }
        match self.departures.under_way(now).map(|(_, due)| due.min(*since + DEPARTURE_WAIT)) {
            Some(until) if now < until => Some((Wait::Release, until)),
            _ => self.reason_to_wait(now, &with_room, *since, false),
        }
    }

    /// A departure frees memory sooner than a move would. No reservation waits to spare a chain that stays, though.
    fn awaits_delivery_until(&self, now: Time, victim: Option<EntryId>, since: Time) -> Option<Time> {
        let ((leaving, due), victim) = (self.departures.under_way(now)?, self.table.get(victim?));
        let is_worth_it = !victim.was_put() || victim.session().is_some_and(|it| **it == *leaving);
        Some(due.min(since + DEPARTURE_WAIT)).filter(|until| is_worth_it && now < *until)
    }

    /// A reservation leaves alone the free memory that is being compacted for an earlier one, once that has waited long.
    /// Small ones would otherwise take all that moves free, and a large one would never be met.
    fn yields_until(&self, now: Time, Waiter { claim, since, .. }: &Waiter<A::Request>) -> Option<Time> {
        let mut overdue = self.waiters.iter().take_while(|earlier| earlier.since + BRIEF_WAIT <= now);
        let earlier = overdue.find(|earlier| earlier.compacts && earlier.claim.is_urgent)?;
        let until = *since + if claim.is_urgent { MIGRATION_WAIT } else { BRIEF_WAIT };
        let until = claim.refuse_by.map_or(until, |limit| limit.min(until));
        let is_enough = self.allocator.free_bytes() >= earlier.claim.bytes.saturating_add(claim.bytes);
        (now < until && !is_enough).then_some(until)
    }

    /// The same for what moves free for an earlier and larger one. That would otherwise use up its wait, and evict.
    ///
    /// It goes on once nothing moves, since its own view may be what keeps a session here.
    fn leaves_moves_until(
        &self,
        now: Time,
        Waiter { claim, since, .. }: &Waiter<A::Request>,
    ) -> Option<Time> {
        let mut overdue = self.waiters.iter().take_while(|earlier| earlier.since + MOVES_OVERDUE <= now);
        let earlier = overdue.find(|it| it.wait.0 == Wait::Migration && it.claim.bytes > claim.bytes)?;
        let until = earlier.wait.1.min(*since + if claim.is_urgent { MIGRATION_WAIT } else { BRIEF_WAIT });
        let until = claim.refuse_by.map_or(until, |limit| limit.min(until));
        (now < until && self.migration.is_under_way()).then_some(until)
    }

    /// What may yet spare the only copies that `claim` would evict next.
    fn reason_to_wait(
        &mut self,
        now: Time,
        claim: &Claim,
        since: Time,
        only_chains: bool,
    ) -> Option<(Wait, Time)> {
        let (overflows, could_compact) = (self.overflows(now), self.could_compact(now, claim, since));
        let lacking = claim.bytes.saturating_sub(self.allocator.free_bytes());
        let within = |reason, limit| (now < since + limit).then_some((reason, since + limit));
        if let Some(wait) = within(Wait::Compaction, BRIEF_WAIT).filter(|_| could_compact) {
            return Some(wait);
        }
        if !claim.is_urgent {
            return None;
        }
        // Engines that are behind with their releases are short of processors, and moves would only add to that.
        if let Some(wait) = within(Wait::Release, self.release_wait).filter(|_| !only_chains)
            && self.all_leaving_bytes(now) >= lacking.max(self.migration.watermark_bytes())
        {
            return Some(wait);
        }
        let may_migrate = now >= self.paused_until;
        // Only the first loss is put off by retries, so a cluster that is really full pays for them once.
        let is_first_loss = !only_chains && self.last_dear_loss.is_none_or(|last| now.since(last) >= CALM);
        let retries = self.migration.retries(now, since).filter(|_| may_migrate && is_first_loss);
        let asked = retries.map_or(since, |(last, _)| last);
        if may_migrate && self.migration.may_help(asked, overflows, only_chains) {
            return within(Wait::Migration, MIGRATION_WAIT);
        }
        if let Some((_, next)) = retries {
            return Some((Wait::Release, next));
        }
        // A wait could only put off their eviction, since nothing else will ever free them.
        if only_chains {
            return None;
        }
        if let Some(wait) = within(Wait::Compaction, COMPACTION_WAIT).filter(|_| could_compact) {
            return Some(wait);
        }
        let release = within(Wait::Release, self.release_wait).filter(|_| !overflows)?;
        (self.all_leaving_bytes(now) >= lacking.max(1)).then_some(release)
    }

    /// Whether evicting only copies has become the rule.
    fn overflows(&self, now: Time) -> bool {
        self.recent_loss_bytes(now) > self.allocator.capacity_bytes() / OVERFLOW_DIVISOR
    }

    fn wait_or_refuse(&self, now: Time, claim: &Claim, until: Time) -> Attempt<A::Grant> {
        let until = claim.refuse_by.map_or(until, |limit| limit.min(until));
        match claim.is_urgent && now < until && claim.bytes <= self.allocator.capacity_bytes() {
            true => Attempt::Waits(Wait::Release, until),
            false => Attempt::Refused,
        }
    }

    /// Waits for `least`, and beyond that while all that `claim` is `lacking` will probably soon be unpinned.
    fn wait_for_pins(
        &self,
        now: Time,
        claim: &Claim,
        since: Time,
        least: Duration,
        lacking: u64,
    ) -> Attempt<A::Grant> {
        if let waits @ Attempt::Waits(..) = self.wait_or_refuse(now, claim, since + least) {
            return waits;
        }
        let reason = match self.admission.passing_bytes(now) >= lacking {
            true => Wait::Turns,
            false if self.migration.is_moving() => Wait::Release,
            false => return Attempt::Refused,
        };
        match self.wait_or_refuse(now, claim, (now + BRIEF_WAIT).min(since + PASSING_WAIT)) {
            Attempt::Waits(_, until) => Attempt::Waits(reason, until),
            refused => refused,
        }
    }

    /// How much of `claim` is neither free nor evictable. If any is, also how much only views of departed sessions pin.
    fn unreachable_bytes(&self, claim: &Claim) -> (u64, u64) {
        let mut lacking = claim.bytes.saturating_sub(self.allocator.free_bytes());
        let (mut entries, mut leaving) = (self.table.unranked(&claim.cursor()), 0);
        while lacking > 0
            && let Some((id, entry)) = entries.next()
        {
            if claim.may_evict(id, entry) {
                lacking = lacking.saturating_sub(entry.bytes());
            } else if entry.is_leaving() {
                leaving += entry.bytes();
            }
        }
        (lacking, leaving)
    }

    /// Whether what cannot be evicted for `claim` leaves gaps that are large enough for `request`.
    fn has_gaps_for(&mut self, request: &A::Request, claim: &Claim) -> bool {
        let (table, mut cursor, mut is_known) = (&mut self.table, claim.cursor(), true);
        let places = std::iter::from_fn(|| {
            let id = table.next(&mut cursor)?;
            let payload = table.get(id).payload().filter(|_| claim.may_evict(id, table.get(id)));
            let places = payload.map_or(Some(Vec::new()), P::places);
            is_known &= places.is_some();
            places
        });
        self.allocator.would_hold(request, places.flatten()) || !is_known
    }

    /// Whether evicting all that has been written, or never will be, is not enough for `claim`.
    fn needs_unwritten(&mut self, claim: &Claim) -> bool {
        let (mut cursor, mut bytes) = (claim.cursor(), self.allocator.free_bytes());
        while bytes < claim.bytes
            && let Some(id) = self.next_victim(&mut cursor, claim)
        {
            if self.table.get(id).is_unwritten() {
                return true;
            }
            bytes += self.table.get(id).bytes();
        }
        false
    }

    /// Whether evicting for `claim` would spare every session. Chains that are being read cannot take their place.
    fn costs_only_chains(&mut self, claim: &Claim) -> bool {
        if !self.table.only_chains_are_at_stake(claim.bytes) {
            return false;
        }
        let (mut cursor, mut bytes) = (claim.cursor(), 0);
        while bytes < claim.bytes
            && let Some(id) = self.next_victim(&mut cursor, claim)
        {
            let entry = self.table.get(id);
            if entry.is_only_copy() && !entry.was_put() {
                return false;
            }
            bytes += entry.bytes();
        }
        true
    }

    /// All that views of sessions which have left or were freed still hold.
    fn all_leaving_bytes(&mut self, now: Time) -> u64 {
        self.unreachable_bytes(&Claim { bytes: u64::MAX, ..Claim::default() }).1 + self.leaving_bytes(now)
    }

    fn leaving_bytes(&self, now: Time) -> u64 {
        let held = self.leaving.iter().filter(|(since, _, weak)| {
            now.since(*since) < VIEW_LIFETIMES * self.release_wait && P::is_held(weak)
        });
        held.map(|(_, bytes, _)| bytes).sum()
    }

    fn next_victim(&mut self, cursor: &mut Cursor, claim: &Claim) -> Option<EntryId> {
        self.table.next_where(cursor, |id, entry| claim.may_evict(id, entry))
    }

    fn evict(&mut self, id: EntryId) -> u64 {
        let bytes = self.table.evict(id);
        self.evicted_bytes += bytes;
        self.compaction.memory_was_freed();
        bytes
    }

    fn could_compact(&self, now: Time, claim: &Claim, since: Time) -> bool {
        // A node that overflows would soon evict in any case, unless far more is free than is asked for.
        let margin = if self.overflows(now) { self.migration.watermark_bytes() } else { 0 };
        self.compaction.may_help(since, claim.bytes.saturating_add(margin), self.allocator.free_bytes())
    }

    /// Starts to move sessions away if memory is short and only copies would be the next to go.
    fn work_ahead(&mut self, now: Time) {
        let is_awaited = self.waits_for(Wait::Migration);
        if !is_awaited && (now < self.paused_until || self.shortfall_bytes(now) == 0) {
            return self.migration.relax();
        }
        self.actions.extend(self.migration.begin(now, is_awaited));
    }

    /// How much has to move away to satisfy those who wait for that, and to restore the watermark.
    fn shortfall_bytes(&mut self, now: Time) -> u64 {
        let below = self.migration.watermark_bytes().saturating_sub(self.available_bytes());
        let is_at_stake =
            below > 0 && self.departures.under_way(now).is_none() && self.table.only_copy_is_next();
        self.awaited_bytes() + if is_at_stake { below.saturating_sub(self.leaving_bytes(now)) } else { 0 }
    }

    /// What those who wait for a migration have asked for.
    fn awaited_bytes(&self) -> u64 {
        let waiting = self.waiters.iter().filter(|waiter| waiter.wait.0 == Wait::Migration);
        waiting.map(|waiter| waiter.claim.bytes.max(1)).sum()
    }

    fn waits_for(&self, reason: Wait) -> bool {
        self.waiters.iter().any(|waiter| waiter.wait.0 == reason)
    }

    fn recent_loss_bytes(&self, now: Time) -> u64 {
        if now.since(self.losses.1) < CALM { self.losses.0 } else { 0 }
    }
}

impl<R> Waiter<R> {
    fn holds_views_back(&self) -> bool {
        self.may_hold_views && self.wait.0 == Wait::Turns
    }
}

impl Claim {
    fn cursor(&self) -> Cursor {
        if self.is_urgent { Cursor::default() } else { Cursor::skipping_only_copies() }
    }

    /// Evicting what is pinned would free nothing.
    fn may_evict<P: Payload, T>(&self, id: EntryId, entry: &Entry<P, T>) -> bool {
        !entry.is_pinned() && !self.spares(id, entry)
    }

    /// Whether its session needs the entry.
    fn spares<P: Payload, T>(&self, id: EntryId, entry: &Entry<P, T>) -> bool {
        let is_own = || self.session.is_some() && entry.session().map(|own| &**own) == self.session.as_ref();
        is_own() || self.shared.binary_search(&id).is_ok()
    }
}
