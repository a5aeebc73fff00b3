//! Decides which of the calls that need memory go ahead, and which wait for it. It does no I/O.
//!
//! A call waits only while room is on its way and something is seen to move. Any other call goes ahead at once, to
//! evict or be told `Full`, so the line can cost time but never refuses or holds anything for good.

#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

/// Once nothing has left the node for this long, nobody waits until something does, or [`PATIENCE`] has passed.
const STALL: Duration = Duration::from_secs(1);
/// Once nothing has left for this long, idle sessions are moved away as though nothing would.
const LULL: Duration = Duration::from_millis(200);
/// Once a reservation has failed for this long, idle sessions are moved away whatever room is counted.
const OVERDUE: Duration = Duration::from_millis(50);
/// The longest wait of one call in a cluster that is [`Prospect::Roomy`].
const PATIENCE: Duration = Duration::from_secs(5);
/// And in one that is [`Prospect::Tight`], unless its end would be the first eviction in a while.
const SHORT_PATIENCE: Duration = Duration::from_millis(500);

/// The calls that wait on one node, each known by a `T`.
pub(super) struct Line<T> {
    margin_bytes: u64,
    /// In the order of service.
    waiters: Vec<Waiter<T>>,
    /// Since when calls have waited without seeing anything leave.
    quiet_since: Option<Instant>,
    last: Outlook,
}

/// What a call is about to take.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// Memory that was asked for in vain. The caller keeps trying by itself, and is let go only to evict.
    Reservation(u64),
    /// A session that comes from another node.
    Fetch(u64),
    /// A new session. It takes nothing yet, but each one that begins in overload is one more that must be kept.
    Start,
}

/// How the cluster as a whole stands for memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Prospect {
    /// All of its sessions fit, so a node that is short is only behind or has more than its share.
    Roomy,
    /// They hardly fit, but idle ones still find another node.
    Tight,
    /// No session can leave and no room is coming, so a wait would only put off an eviction.
    Full,
}

/// How much a node should clear by moving idle sessions away.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Demand {
    /// This much more than its margin, or less.
    Bytes(i64),
    /// All that it can, whatever room is counted.
    Endless,
}

/// The node's memory at one moment.
#[derive(Debug, Clone, Copy)]
pub(super) struct Outlook {
    /// What can be had without evicting a session, and is not promised to anybody.
    pub(super) room_bytes: u64,
    /// What engines have still pinned of sessions that have left or were freed.
    pub(super) leaving_bytes: u64,
    pub(super) prospect: Prospect,
    /// Sessions are evicted here as a matter of course.
    pub(super) overflows: bool,
    /// How many idle sessions other nodes have taken so far.
    pub(super) moves: u64,
    /// Another is on its way. That can take long, since it yields to turns and queues behind a drain.
    pub(super) is_sending: bool,
}

struct Waiter<T> {
    call: T,
    need: Need,
    since: Instant,
    longest_wait: Duration,
}

impl Need {
    pub(super) fn bytes(self) -> u64 {
        match self {
            Self::Reservation(bytes) | Self::Fetch(bytes) => bytes,
            Self::Start => 0,
        }
    }
}

impl<T> Line<T> {
    /// `margin_bytes` is the room that the node tries to keep ready.
    pub(super) fn new(margin_bytes: u64) -> Self {
        let last = Outlook {
            room_bytes: 0,
            leaving_bytes: 0,
            prospect: Prospect::Full,
            overflows: false,
            moves: 0,
            is_sending: false,
        };
        Self { margin_bytes, waiters: Vec::new(), quiet_since: None, last }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// Small fetches are served first, then large ones in the order of arrival, and new sessions last.
    pub(super) fn join(&mut self, now: Instant, call: T, need: Need, longest_wait: Duration) {
        let place = self.waiters.partition_point(|waiter| self.headroom(waiter.need) <= self.headroom(need));
        self.waiters.insert(place, Waiter { call, need, since: now, longest_wait });
    }

    /// Forgets the calls that nobody waits for any more.
    pub(super) fn retain(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.waiters.retain(|waiter| is_wanted(&waiter.call));
    }

    /// More room than this changes no decision.
    pub(super) fn enough_bytes(&self) -> u64 {
        self.waiters.iter().map(|waiter| waiter.need.bytes()).sum::<u64>() + self.headroom(Need::Start)
    }

    /// Takes out the calls that go ahead now.
    pub(super) fn admit(&mut self, now: Instant, outlook: Outlook) -> Vec<(T, Need)> {
        let is_long_ago = self.quiet_since.is_some_and(|since| now >= since + STALL + PATIENCE);
        if is_long_ago || outlook.leaving_bytes < self.last.leaving_bytes || outlook.moves != self.last.moves
        {
            self.quiet_since = None;
        }
        self.last = outlook;
        let is_stalled = now.duration_since(*self.quiet_since.get_or_insert(now)) >= STALL
            && (outlook.overflows || !outlook.is_sending);
        let patience = |waiter: &Waiter<T>| match (outlook.prospect, waiter.need) {
            _ if is_stalled => Duration::ZERO,
            (Prospect::Roomy, _) => PATIENCE,
            (Prospect::Tight, Need::Reservation(_)) if !outlook.overflows => PATIENCE,
            (Prospect::Tight, _) => SHORT_PATIENCE,
            (Prospect::Full, _) => Duration::ZERO,
        };

        let (mut room, mut admitted) = (outlook.room_bytes, Vec::new());
        for waiter in std::mem::take(&mut self.waiters) {
            if now < waiter.since + patience(&waiter).min(waiter.longest_wait)
                && self.must_wait(waiter.need, room)
            {
                self.waiters.push(waiter);
            } else {
                room = room.saturating_sub(waiter.need.bytes());
                admitted.push((waiter.call, waiter.need));
            }
        }
        if self.is_empty() && !is_stalled {
            self.quiet_since = None;
        }
        admitted
    }

    /// What the calls that wait ask of relief.
    ///
    /// A move costs as much as a turn's fetch, so none is made for a call whose turn has not come, nor for
    /// room that is coming anyway.
    pub(super) fn demand(&self, now: Instant) -> Demand {
        let is_overdue =
            |waiter: &Waiter<T>| matches!(waiter.need, Need::Reservation(_)) && now >= waiter.since + OVERDUE;
        if self.waiters.iter().any(is_overdue) {
            return Demand::Endless;
        }
        let first_large = self.waiters.iter().position(|waiter| self.is_large(waiter.need));
        let next = self.waiters.iter().take(first_large.map_or(usize::MAX, |place| place + 1));
        let is_moving = self.quiet_since.is_none_or(|since| now < since + LULL);
        let coming =
            if is_moving && self.last.prospect == Prospect::Roomy { self.last.leaving_bytes } else { 0 };
        Demand::Bytes(next.map(|waiter| waiter.need.bytes()).sum::<u64>() as i64 - coming as i64)
    }

    /// The waiters so far are those ahead of it.
    fn must_wait(&self, need: Need, room_bytes: u64) -> bool {
        let lacks = room_bytes < need.bytes() + self.headroom(need);
        let is_behind = || self.waiters.iter().any(|waiter| matches!(waiter.need, Need::Fetch(_)));
        match need {
            Need::Reservation(_) => true,
            Need::Fetch(_) => lacks || (self.is_large(need) && is_behind()),
            Need::Start if self.last.prospect != Prospect::Roomy => false,
            Need::Start => is_behind() || (lacks && self.last.leaving_bytes >= self.margin_bytes),
        }
    }

    /// What a call has to leave free. Those that leave less are served first.
    fn headroom(&self, need: Need) -> u64 {
        match need {
            Need::Start => 2 * self.margin_bytes,
            _ if self.is_large(need) => self.margin_bytes / 2,
            _ => self.margin_bytes / 4,
        }
    }

    fn is_large(&self, need: Need) -> bool {
        matches!(need, Need::Fetch(bytes) if bytes > self.margin_bytes / 8)
    }
}
