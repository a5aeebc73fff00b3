//! Decides which of one engine's calls start, wait or are shed.
//!
//! Any number may be under way, unless processors are short (`strain`) and calls are piling up (`pressure`). A *window*
//! then bounds them, and those beyond it wait, the lowest [`Rank`] first. Once the pile has grown for long, all ranks beyond
//! a `cutoff` are shed. If it stops growing before that, the window opens, and nothing has been lost.
//!
//! A rank belongs to a conversation, and is the same on every host. Shedding calls at random would leave a hole in every
//! conversation, so that all later turns would miss blocks, and store them again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tensorkeel_core::engine::Rank;

use super::cutoff::Cutoff;
use super::pressure::Pressure;
use super::strain::{Delay, RoundTrips, Strain};
use crate::Time;

/// The time between two calls of [`Gate::tick`].
const TICK: Duration = Duration::from_millis(50);
/// An engine with fewer calls under way is not watched at all.
const WATCHED: usize = 16;
/// The window gets no narrower. With fewer calls under way, too few messages share a wake-up.
const NARROWEST: usize = 12;
/// About so many calls count towards the mean of the ranks that are served.
const MEAN_OF: f64 = 64.0;
/// Shedding begins only once a call has waited half this long, and no call waits longer while it lasts.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// A call that is under way for two of these waits for something else than a processor, and leaves the window.
const SEAT_AGE: Duration = Duration::from_millis(500);

/// What becomes of a call that has just come.
#[derive(Debug, PartialEq, Eq)]
pub enum Entry {
    /// It starts. Give the seat back to [`Gate::leave`].
    Seated(Seat),
    /// Call [`Gate::queue`].
    MustWait,
    /// It is shed.
    Shed,
}

/// What becomes of a call that has waited: a seat, or none if it is shed.
pub type Verdict = Option<Seat>;

/// The right of one call to be under way.
#[derive(Debug, PartialEq, Eq)]
#[must_use]
pub struct Seat {
    generation: u64,
}

/// One engine's calls. A `W` wakes one that waits.
#[derive(Debug)]
pub struct Gate<W> {
    /// `None` is no limit.
    window: Option<usize>,
    next_tick: Time,
    strain: Strain,
    pressure: Pressure,
    /// How many turns were waiting when the engine last said so.
    turns: Option<(usize, Time)>,
    under_way: usize,
    /// Those of them that began in this generation, and in the one before.
    seated: [usize; 2],
    generation: (u64, Time),
    /// In the order in which they came.
    waiting: BTreeMap<u64, Waiter<W>>,
    by_rank: BTreeSet<(Rank, u64)>,
    last_id: u64,
    cutoff: Option<Cutoff>,
    /// A running mean of the ranks that have been served.
    mean_served: f64,
    shed: VecDeque<W>,
}

#[derive(Debug)]
struct Waiter<W> {
    rank: Rank,
    since: Time,
    waker: W,
}

impl<W> Default for Gate<W> {
    fn default() -> Self {
        Self {
            window: None,
            next_tick: Time::default(),
            strain: Strain::default(),
            pressure: Pressure::default(),
            turns: None,
            under_way: 0,
            seated: [0; 2],
            generation: (0, Time::default()),
            waiting: BTreeMap::new(),
            by_rank: BTreeSet::new(),
            last_id: 0,
            cutoff: None,
            mean_served: f64::from(u16::MAX / 2),
            shed: VecDeque::new(),
        }
    }
}

impl<W> Gate<W> {
    /// A call has come. It `may_pass` unless an earlier one has been given a seat and has yet to start.
    pub fn enter(&mut self, rank: Rank, may_pass: bool) -> Entry {
        if self.last_served().is_some_and(|last| rank > last) {
            Entry::Shed
        } else if may_pass && self.waiting.is_empty() && self.has_room() {
            Entry::Seated(self.seat(rank))
        } else {
            Entry::MustWait
        }
    }

    /// Has a call wait for its [`Self::poll_verdict`]. Returns a name for [`Self::withdraw`].
    pub fn queue(&mut self, now: Time, rank: Rank, waker: W) -> u64 {
        self.last_id += 1;
        self.waiting.insert(self.last_id, Waiter { rank, since: now, waker });
        self.by_rank.insert((rank, self.last_id));
        self.last_id
    }

    /// Takes a call out of the queue, if it is still there.
    pub fn withdraw(&mut self, id: u64) -> Option<W> {
        let waiter = self.waiting.remove(&id)?;
        self.by_rank.remove(&(waiter.rank, id));
        Some(waiter.waker)
    }

    /// A call has ended.
    pub fn leave(&mut self, seat: Seat) {
        self.under_way -= 1;
        if let Some(seated) = self.seated.get_mut((self.generation.0 - seat.generation) as usize) {
            *seated -= 1;
        }
        self.pressure.call_ended();
    }

    /// The engine says that so many of its turns are waiting for a call, here or on its way.
    pub fn turns_wait(&mut self, now: Time, turns: usize) {
        self.turns = Some((turns, now));
    }

    /// The next call that need wait no longer. Calls of one rank keep their order.
    pub fn poll_verdict(&mut self) -> Option<(W, Verdict)> {
        if let Some(waker) = self.shed.pop_front() {
            return Some((waker, None));
        }
        let &(rank, next) = self.by_rank.first()?;
        self.has_room().then(|| (self.withdraw(next).expect("it waits"), Some(self.seat(rank))))
    }

    /// The last rank that is served, while any are shed.
    pub fn last_served(&self) -> Option<Rank> {
        self.cutoff.as_ref().map(Cutoff::last_served)
    }

    /// Whether any call waits.
    pub fn has_queue(&self) -> bool {
        !self.waiting.is_empty() || !self.shed.is_empty()
    }

    /// Whether there is no need for ticks.
    pub fn is_idle(&self) -> bool {
        self.under_way < WATCHED
            && self.turns.is_none()
            && self.window.is_none()
            && !self.has_queue()
            && self.cutoff.is_none()
    }

    /// It is no longer idle. What the node has seen until now is history.
    pub fn wake(&mut self, now: Time, trips: RoundTrips) {
        (self.strain, self.pressure) = (Strain::new(trips), Pressure::new(now, self.under_way));
        (self.next_tick, self.generation.1) = (now + TICK, now);
    }

    /// When to call [`Self::tick`], unless it is idle.
    pub fn poll_timeout(&self) -> Time {
        self.next_tick
    }

    /// Adjusts the window and the cutoff. In trouble it calls `exchange` with its [`Self::last_served`], for another node's.
    pub fn tick(
        &mut self,
        now: Time,
        trips: RoundTrips,
        exchange: impl FnOnce(Option<Rank>) -> Option<Rank>,
    ) {
        let due = std::mem::replace(&mut self.next_tick, now + TICK);
        if now.since(self.generation.1) >= SEAT_AGE {
            (self.generation, self.seated) = ((self.generation.0 + 1, now), [0, self.seated[0]]);
        }
        let delay = self.strain.tick(now, due, trips, self.under_way > 0);
        let calls = self.under_way + self.waiting.len();
        self.turns.take_if(|(_, said)| now.since(*said) >= SEAT_AGE);
        let turns = self.turns.map_or(0, |(turns, _)| turns);
        let has_backlog =
            self.pressure.is_backlog(now, turns) && (delay >= Delay::Queued || !self.waiting.is_empty());
        let has_room = delay < Delay::Slow && self.waiting.is_empty() && !has_backlog;
        // Once some conversations are shed or late anyway, the others must be quick enough to catch up.
        let is_strained =
            delay >= if self.cutoff.is_some() || has_backlog { Delay::Queued } else { Delay::Slow };
        self.pressure.observe(now, calls, has_room, has_backlog);
        let (is_wanted, seated) = (self.cutoff.is_some() || self.pressure.is_growing(now), self.seated());
        self.window = match self.window {
            size if is_wanted && is_strained => {
                Some(NARROWEST.max(size.unwrap_or(seated).min(seated) * 3 / 4))
            }
            _ if self.waiting.is_empty() => None,
            size if is_wanted => size.map(|size| size + size.div_ceil(4)),
            // The pile is as high as it will get. Holding it back would only cost the gain of working in batches.
            size => size.map(|size| size * 2),
        };
        if (is_strained || self.cutoff.is_some() && !has_room)
            && let Some(another) = exchange(self.last_served())
        {
            match &mut self.cutoff {
                Some(cutoff) => cutoff.approach(another),
                None => self.cutoff = self.pressure.is_standing(now).then(|| Cutoff::at(another)),
            }
        }
        self.shed_beyond_cutoff(now, has_room);
    }

    fn shed_beyond_cutoff(&mut self, now: Time, has_room: bool) {
        let waited = |waiter: &Waiter<W>| now.since(waiter.since);
        let longest = self.waiting.values().next().map_or(Duration::ZERO, waited).min(LONGEST_WAIT);
        self.cutoff = match self.cutoff.take() {
            Some(cutoff) => cutoff.tick(longest, has_room),
            None => (longest >= LONGEST_WAIT / 2 && self.pressure.is_lasting(now))
                .then(|| Cutoff::new(self.mean_served)),
        };
        let Some(last) = self.last_served() else { return };
        let is_shed = |waiter: &Waiter<W>| waiter.rank > last || waited(waiter) >= LONGEST_WAIT;
        for (id, waiter) in self.waiting.extract_if(.., |_, waiter| is_shed(waiter)) {
            self.by_rank.remove(&(waiter.rank, id));
            self.shed.push_back(waiter.waker);
        }
    }

    fn has_room(&self) -> bool {
        self.window.is_none_or(|size| self.seated() < size)
    }

    fn seated(&self) -> usize {
        self.seated.iter().sum()
    }

    fn seat(&mut self, rank: Rank) -> Seat {
        self.mean_served += (f64::from(rank.0) - self.mean_served) / MEAN_OF;
        self.under_way += 1;
        self.seated[0] += 1;
        Seat { generation: self.generation.0 }
    }
}

#[cfg(test)]
mod tests;
