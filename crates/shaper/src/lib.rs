//! A cap on the rate of one direction of a link, or of a host's drives.
//!
//! Traffic books time on an imaginary wire and waits until its booking ends. Time that passed unused
//! may still be booked for a short while, which is the burst, and which makes up for late wake-ups.
//! Control messages wait only for each other, but take their time from everybody else. Background
//! traffic gets only what turns leave unused. It goes at the start of its booking and books little ahead, so a
//! turn finds only a few pieces in its way. Among turns, long fetches go in the order of their ages: see `line`.

mod line;

use std::num::NonZeroU64;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::{FairMutex, Mutex};
use serde::{Deserialize, Serialize};

pub use self::line::Began;

const BURST_TIME: Duration = Duration::from_millis(1);
const MIN_BURST_BYTES: u64 = 64 << 10;
const MAX_PIECE_BYTES: u64 = 256 << 10;
/// A tag or a short header is not worth a sleep or a packet of its own.
pub const CRUMB_BYTES: usize = 64;
/// A turn that booked this recently is taken to be between two pieces.
const TURN_LINGER: Duration = Duration::from_millis(2);

/// Who is waiting for some bytes. The more urgent compares as less.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Urgency {
    /// An engine is.
    Turn,
    /// Nobody yet: weights and spare copies.
    Background,
}

/// Paces the bytes that go one way, or lets them all pass if there is no cap.
pub struct Shaper {
    wire: Option<Mutex<Wire>>,
    piece_bytes: usize,
    /// Behind a turn, background threads wait for room one at a time, so that each gets its share.
    background: FairMutex<()>,
}

impl Shaper {
    /// A shaper that has nothing booked.
    pub fn new(bytes_per_s: Option<NonZeroU64>) -> Self {
        let wire = bytes_per_s.map(|rate| Wire::new(rate.get(), Instant::now()));
        let piece_bytes = wire.as_ref().map_or(usize::MAX, |wire| wire.piece_bytes);
        Self { wire: wire.map(Mutex::new), piece_bytes, background: FairMutex::new(()) }
    }

    /// The cap.
    pub fn bytes_per_s(&self) -> Option<u64> {
        self.wire.as_ref().map(|wire| wire.lock().bytes_per_s)
    }

    /// The most bytes to move for one booking.
    pub fn piece_bytes(&self) -> usize {
        self.piece_bytes
    }

    /// The same, where a booking costs a round trip. It is more only on a fast link, and never over half the burst.
    pub fn large_piece_bytes(&self) -> usize {
        self.bytes_per_s().map_or(usize::MAX, |rate| (burst_bytes(rate) / 2) as usize)
    }

    /// How many bytes have ever been given precedence.
    pub fn turn_bytes(&self) -> u64 {
        self.wire.as_ref().map_or(0, |wire| wire.lock().turn_bytes)
    }

    /// A turn keeps its precedence for as long as the result lives, however long it takes between two pieces.
    pub fn hold_for_turn(&self) -> TurnHold<'_> {
        self.wire.iter().for_each(|wire| wire.lock().holds += 1);
        TurnHold(self)
    }

    /// Blocks until `bytes` of payload have had their time. `express` goes before other background traffic.
    pub fn pass(&self, bytes: usize, urgency: Urgency, express: bool) {
        let Some(wire) = &self.wire else { return };
        let mut booking = match urgency {
            Urgency::Turn => wire.lock().book(Instant::now(), bytes, urgency),
            Urgency::Background if express => wire.lock().book_ahead(Instant::now(), bytes, Duration::MAX),
            Urgency::Background => {
                let Some(expected) = wire.lock().enqueue(Instant::now(), bytes) else { return };
                // Unless a turn intervenes, no thread waits for another, so one that wakes late holds up nobody.
                sleep_until(expected);
                wire.lock().dequeue(Instant::now(), bytes)
            }
        };
        let in_line = (!express && matches!(booking, Booking::RetryAt(_))).then(|| self.background.lock());
        let end = loop {
            match booking {
                Booking::Ends(end) => break end,
                Booking::RetryAt(time) => sleep_until(time),
            }
            // Waiting for a free wire would be waiting for ever behind those that book ahead.
            booking = wire.lock().book_ahead(Instant::now(), bytes, Duration::MAX);
        };
        if in_line.is_some() {
            wire.lock().queued_bytes -= bytes;
        }
        // The line is held meanwhile, so that only one of those in it has booked ahead.
        sleep_until(end);
    }

    /// As [`Self::pass`], for a turn's long fetch that `began`. Those that began earlier go first.
    pub fn pass_in_line(&self, bytes: usize, began: Began) {
        match &self.wire {
            Some(wire) if bytes > CRUMB_BYTES => line::pass(wire, bytes, began),
            _ => self.pass(bytes, Urgency::Turn, false),
        }
    }

    /// Charges control bytes that have moved. Returns when more may move, if not at once.
    pub fn charge(&self, bytes: usize) -> Option<Instant> {
        let mut wire = self.wire.as_ref()?.lock();
        let now = Instant::now();
        Some(wire.book_control(now, bytes)).filter(|&end| end > now)
    }
}

/// See [`Shaper::hold_for_turn`].
pub struct TurnHold<'a>(&'a Shaper);

impl Drop for TurnHold<'_> {
    fn drop(&mut self) {
        self.0.wire.iter().for_each(|wire| wire.lock().holds -= 1);
    }
}

/// The arithmetic, apart from clocks and threads.
struct Wire {
    bytes_per_s: u64,
    piece_bytes: usize,
    /// How long unused time stays bookable. With one piece that wakes late, it makes up the burst.
    credit: Duration,
    booked_until: Instant,
    control_until: Instant,
    turns_until: Instant,
    /// The turns that are under way, whenever they last booked.
    holds: usize,
    turn_bytes: u64,
    /// Background bytes that are waiting to book.
    queued_bytes: usize,
    line: line::Line,
}

enum Booking {
    Ends(Instant),
    RetryAt(Instant),
}

impl Wire {
    fn new(bytes_per_s: u64, now: Instant) -> Self {
        let burst_bytes = burst_bytes(bytes_per_s);
        let piece_bytes = (burst_bytes / 2).min(MAX_PIECE_BYTES);
        Self {
            bytes_per_s,
            piece_bytes: piece_bytes as usize,
            credit: Duration::from_secs_f64((burst_bytes - piece_bytes) as f64 / bytes_per_s as f64),
            booked_until: now,
            control_until: now,
            turns_until: now,
            holds: 0,
            turn_bytes: 0,
            queued_bytes: 0,
            line: line::Line::default(),
        }
    }

    /// Returns when background bytes can expect to book, or `None` for a crumb, which is booked already.
    fn enqueue(&mut self, now: Instant, bytes: usize) -> Option<Instant> {
        if bytes <= CRUMB_BYTES && self.booked_until <= now + 2 * self.credit {
            self.booked_until = self.extend(self.booked_until, now, bytes);
            return None;
        }
        let expected = self.extend(self.booked_until, now, self.queued_bytes);
        self.queued_bytes += bytes;
        Some(expected)
    }

    fn book(&mut self, now: Instant, bytes: usize, urgency: Urgency) -> Booking {
        if urgency == Urgency::Background {
            // Behind a turn, take only time that is about to be lost.
            let earliest = if self.holds > 0 {
                self.booked_until + self.credit
            } else if now < self.turns_until {
                (self.booked_until + self.credit).min(self.turns_until)
            } else {
                self.booked_until
            };
            if now < earliest {
                return Booking::RetryAt(earliest);
            }
        }
        self.booked_until = self.extend(self.booked_until, now, bytes);
        if urgency == Urgency::Background {
            return Booking::Ends(now);
        }
        self.turn_bytes += bytes as u64;
        self.turns_until = self.booked_until.max(now) + TURN_LINGER;
        Booking::Ends(self.booked_until)
    }

    /// Books bytes whose expected time has come. They stay queued if they cannot book yet.
    fn dequeue(&mut self, now: Instant, bytes: usize) -> Booking {
        // A turn that comes now queues behind what is booked, so book little ahead.
        let booking = self.book_ahead(now, bytes, 2 * self.credit);
        if let Booking::Ends(_) = booking {
            self.queued_bytes -= bytes;
        }
        booking
    }

    /// Gives background bytes the next free time, if that is `within` reach and no turn is under way.
    fn book_ahead(&mut self, now: Instant, bytes: usize, within: Duration) -> Booking {
        let start = self.booked_until;
        if self.holds > 0 || now < self.turns_until || start.saturating_duration_since(now) > within {
            return self.book(now, bytes, Urgency::Background);
        }
        self.booked_until = self.extend(start, now, bytes);
        Booking::Ends(if bytes <= CRUMB_BYTES { start - 2 * self.credit } else { start })
    }

    fn book_control(&mut self, now: Instant, bytes: usize) -> Instant {
        self.booked_until = self.extend(self.booked_until, now, bytes);
        self.control_until = self.extend(self.control_until, now, bytes);
        self.control_until
    }

    fn extend(&self, until: Instant, now: Instant, bytes: usize) -> Instant {
        until.max(now - self.credit) + self.time_of(bytes)
    }

    fn time_of(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64)
    }
}

fn burst_bytes(bytes_per_s: u64) -> u64 {
    ((bytes_per_s as f64 * BURST_TIME.as_secs_f64()) as u64).max(MIN_BURST_BYTES)
}

fn sleep_until(time: Instant) {
    sleep(time.saturating_duration_since(Instant::now()));
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATES: [u64; 4] = [12_500_000, 125_000_000, 1_250_000_000, 2_500_000_000];
    const LATE: Duration = Duration::from_micros(150);
    const EAGER: Duration = Duration::ZERO;

    /// Runs senders for a virtual second. Each wakes late, and rests after each piece for as long as it
    /// says. Returns each one's share of the rate.
    fn shares(rate: u64, senders: &[(Urgency, Duration)]) -> Vec<f64> {
        let start = Instant::now();
        let mut wire = Wire::new(rate, start);
        let mut wakes = vec![start; senders.len()];
        let mut shares = vec![0.0; senders.len()];
        loop {
            let (sender, &now) = wakes.iter().enumerate().min_by_key(|(_, wake)| **wake).unwrap();
            if now > start + Duration::from_secs(1) {
                return shares;
            }
            let (urgency, rest) = senders[sender];
            wakes[sender] = match wire.book(now, wire.piece_bytes, urgency) {
                Booking::RetryAt(time) => time + LATE,
                Booking::Ends(end) => {
                    shares[sender] += wire.piece_bytes as f64 / rate as f64;
                    (if end > now { end + LATE } else { now }) + rest
                }
            };
        }
    }

    #[test]
    fn senders_that_wake_late_still_get_the_rate_and_no_more() {
        for rate in RATES {
            for urgency in [Urgency::Turn, Urgency::Background] {
                for senders in [1, 4] {
                    let total: f64 = shares(rate, &vec![(urgency, EAGER); senders]).iter().sum();
                    assert!((0.99..1.02).contains(&total), "{total} of {rate}");
                }
            }
        }
    }

    #[test]
    fn one_turn_starves_the_background() {
        for rate in RATES {
            let background = (Urgency::Background, EAGER);
            let shares = shares(rate, &[background, background, (Urgency::Turn, EAGER)]);
            assert!(shares[2] > 0.99, "{shares:?} of {rate}");
        }
    }

    #[test]
    fn the_background_gets_what_a_slow_turn_leaves() {
        for rate in RATES {
            let slow_turn = (Urgency::Turn, Duration::from_millis(20));
            let shares = shares(rate, &[slow_turn, (Urgency::Background, EAGER)]);
            assert!(shares.iter().sum::<f64>() > 0.85, "{shares:?} of {rate}");
        }
    }

    #[test]
    fn an_idle_wire_saves_up_no_more_than_a_burst() {
        for rate in RATES {
            let mut wire = Wire::new(rate, Instant::now());
            let now = Instant::now() + Duration::from_secs(60);
            let at_once = |booking| matches!(booking, Booking::Ends(end) if end <= now);
            let kibibytes = (0..).take_while(|_| at_once(wire.book(now, 1024, Urgency::Turn))).count() as u64;
            assert!((1..=(rate / 1000).max(64 << 10) / 1024).contains(&kibibytes));
        }
    }

    #[test]
    fn the_background_bursts_no_more_and_each_of_its_threads_is_told_its_own_time() {
        let mut wire = Wire::new(RATES[0], Instant::now());
        let (now, piece) = (Instant::now() + Duration::from_secs(60), wire.piece_bytes);
        let at_once =
            (0..).take_while(|_| matches!(wire.book(now, piece + 1, Urgency::Background), Booking::Ends(_)));
        assert_eq!(at_once.count(), 1);

        let [first, second] = [(); 2].map(|()| wire.enqueue(now, piece).unwrap());
        assert_eq!((first, second), (wire.booked_until, wire.booked_until + wire.credit));
        let crumbs = (0..).take_while(|_| wire.enqueue(now, 1).is_none()).count();
        assert!((1..3 * piece).contains(&crumbs));
    }

    #[test]
    fn express_bytes_pass_the_background_but_not_a_turn() {
        let mut wire = Wire::new(RATES[0], Instant::now());
        let (now, piece) = (Instant::now() + Duration::from_secs(60), wire.piece_bytes);
        wire.book(now, 2 * piece, Urgency::Background);
        let free = wire.enqueue(now, piece).unwrap();
        assert!(matches!(wire.book_ahead(now, piece, Duration::MAX), Booking::Ends(start) if start == free));
        assert!(matches!(wire.book(free, piece, Urgency::Background), Booking::RetryAt(_)));

        wire.book(now, piece, Urgency::Turn);
        assert!(matches!(wire.book_ahead(now, piece, Duration::MAX), Booking::RetryAt(_)));
    }

    #[test]
    fn behind_a_turn_that_is_slow_between_pieces_the_background_gets_only_what_would_be_lost() {
        let mut wire = Wire::new(1_000_000, Instant::now());
        let (now, piece) = (Instant::now() + Duration::from_secs(60), wire.piece_bytes);
        wire.holds = 1;
        wire.book(now, piece, Urgency::Turn);
        let (soon, lost) = (wire.booked_until + 2 * TURN_LINGER, wire.booked_until + wire.credit);

        assert!(matches!(wire.book_ahead(soon, piece, Duration::MAX), Booking::RetryAt(at) if at == lost));
        assert!(matches!(wire.book_ahead(lost, piece, Duration::MAX), Booking::Ends(_)));
    }

    #[test]
    fn control_passes_queued_payload_but_is_charged() {
        let now = Instant::now() + Duration::from_secs(1);
        let mut wire = Wire::new(1_000_000, Instant::now());
        wire.book(now, 1_000_000, Urgency::Turn);
        let before = wire.booked_until;
        assert!(wire.book_control(now, 1000) <= now);
        assert_eq!(wire.booked_until - before, Duration::from_millis(1));
        assert!(wire.book_control(now, 1_000_000) > now);
    }
}
