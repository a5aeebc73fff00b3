//! The order of long fetches on one wire. The oldest has it, and the next gets only the time that is left.
//!
//! Long fetches make the tail, and sharing a wire would finish them all late. Since both ends of every link go by the
//! same age, a fetch that waits at one end does not hold up others at the other.

use std::collections::BTreeMap;
use std::thread::{self, Thread};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::{Booking, Urgency, Wire, sleep_until};

/// Those that wait get one piece in so many between them, so that none is taken for dead.
const TRICKLE: u32 = 32;
/// On a very slow link, that share alone would let a stream time out.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// When a fetch began, by its receiver's wall clock. So every link puts two fetches in the same order.
///
/// A host whose clock is wrong always goes first or last, which costs only time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Began(u64);

impl Began {
    /// That of a fetch of this age.
    pub fn ago(age: Duration) -> Self {
        Self(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(age).as_micros() as u64)
    }
}

#[derive(Default)]
pub(crate) struct Line {
    /// When the oldest fetch under way began, and until when it counts as under way.
    leader: Option<(Began, Instant)>,
    /// By when their fetches began, and then by their tickets. Only the first watches the wire.
    waiting: BTreeMap<(Began, u64), Thread>,
    last_ticket: u64,
}

/// Blocks until `bytes` of the fetch that `began` may go.
pub(crate) fn pass(wire: &Mutex<Wire>, bytes: usize, began: Began) {
    let mut wire = wire.lock();
    wire.line.last_ticket += 1;
    let place = (began, wire.line.last_ticket);
    wire.line.waiting.insert(place, thread::current());
    let overdue =
        Instant::now() + MAX_WAIT.min(wire.time_of(bytes) * TRICKLE * wire.line.waiting.len() as u32);
    let (end, was_first) = loop {
        let (now, is_first) = (Instant::now(), wire.line.waiting.keys().next() == Some(&place));
        let retry = match wire.book_in_line(now, bytes, began, is_first, overdue) {
            Booking::Ends(end) => break (end, is_first),
            Booking::RetryAt(time) => time,
        };
        MutexGuard::unlocked(&mut wire, || thread::park_timeout(retry.saturating_duration_since(now)));
    };
    wire.line.waiting.remove(&place);
    let next = wire.line.waiting.values().next().filter(|_| was_first).cloned();
    drop(wire);
    next.iter().for_each(Thread::unpark);
    sleep_until(end);
}

impl Wire {
    fn book_in_line(
        &mut self,
        now: Instant,
        bytes: usize,
        began: Began,
        is_first: bool,
        overdue: Instant,
    ) -> Booking {
        let oldest =
            self.line.leader.filter(|(_, until)| now < *until).map_or(began, |(it, _)| it.min(began));
        if began == oldest {
            let booking = self.book(now, bytes, Urgency::Turn);
            self.line.leader = Some((oldest, self.turns_until));
            return booking;
        }
        let earliest = if is_first { self.booked_until.min(overdue) } else { overdue };
        if now < earliest {
            return Booking::RetryAt(earliest);
        }
        // It goes at the start of its time, so that its next piece is ready by the end.
        let start = self.booked_until;
        self.book(now, bytes, Urgency::Turn);
        Booking::Ends(start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 200_000_000;
    const LATE: Duration = Duration::from_micros(60);

    /// The shares of an older fetch, whose three lanes `rest` after each piece, and of a younger one with one lane.
    fn shares(rest: Duration) -> [f64; 2] {
        let start = Instant::now();
        let (mut wire, mut wakes, mut shares) = (Wire::new(RATE, start), [start; 4], [0.0; 2]);
        let (piece, mut overdue) = (wire.piece_bytes, start);
        loop {
            let (lane, &now) = wakes.iter().enumerate().min_by_key(|(_, wake)| **wake).unwrap();
            if now > start + Duration::from_secs(1) {
                return shares;
            }
            let fetch = usize::from(lane == 0);
            let began = Began(fetch as u64);
            wakes[lane] = match wire.book_in_line(now, piece, began, true, overdue) {
                Booking::RetryAt(time) => time + LATE,
                Booking::Ends(end) => {
                    shares[fetch] += piece as f64 / RATE as f64;
                    if fetch == 1 {
                        overdue = now + wire.time_of(piece) * TRICKLE;
                    }
                    end.max(now) + LATE + [rest, Duration::ZERO][fetch]
                }
            };
        }
    }

    #[test]
    fn the_older_fetch_has_the_wire_and_the_younger_a_trickle() {
        let [older, younger] = shares(Duration::ZERO);
        assert!(older > 0.96 && younger > 0.02 && older + younger < 1.01, "{older} and {younger}");
    }

    #[test]
    fn the_younger_fetch_gets_all_that_a_slow_older_one_leaves() {
        let [older, younger] = shares(Duration::from_millis(1));
        assert!(older > 0.3 && (0.99..1.01).contains(&(older + younger)), "{older} and {younger}");
    }

    #[test]
    fn threads_of_many_ages_all_pass_and_leave_the_line_empty() {
        let wire = &Mutex::new(Wire::new(RATE, Instant::now()));
        thread::scope(|scope| {
            for age in 0..12 {
                scope.spawn(move || (0..20).for_each(|_| pass(wire, 32 << 10, Began(age / 2))));
            }
        });
        let wire = wire.lock();
        assert_eq!((wire.line.waiting.len(), wire.turn_bytes), (0, (12 * 20 * 32) << 10));
    }
}
