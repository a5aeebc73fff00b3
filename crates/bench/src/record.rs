//! What is noted about each turn while the replay runs.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tensorkeel_client::FetchLimit;
use tensorkeel_core::Error;

use crate::trace::Host;

/// What recomputing one missed block is taken to cost.
const RECOMPUTE: Duration = Duration::from_millis(2);
/// What a fetch is worth to engines that recompute at that cost.
pub const FETCH_LIMIT: FetchLimit =
    FetchLimit { base: Duration::from_secs(1), per_block: RECOMPUTE, max: TIMEOUT };
/// How long anything is retried, and the wait of a turn that never succeeds.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(30);

/// Collects the records and counts of a replay.
pub(crate) struct Recorder {
    /// By host, so that threads rarely meet.
    turns: Vec<Mutex<Vec<TurnRecord>>>,
    errors: Mutex<BTreeMap<&'static str, Errors>>,
    pub(crate) counts: Counts,
}

/// Totals. All but `live_blocks` and `stored_blocks` are of the timed part only.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub(crate) created_blocks: AtomicU64,
    pub(crate) freed_blocks: AtomicU64,
    /// A block that sessions share counts for the one that made it.
    pub(crate) live_blocks: AtomicI64,
    /// Blocks whose append or put was acknowledged, those that were missed and stored again included.
    pub(crate) stored_blocks: AtomicU64,
    pub(crate) moves: AtomicU64,
    pub(crate) failed_moves: AtomicU64,
    pub(crate) failed_frees: AtomicU64,
    /// In a share: turns that were under way on a host when its fault was noticed.
    pub(crate) abandoned_turns: AtomicU64,
    /// In a share: acknowledged blocks that their session no longer listed.
    pub(crate) unlisted_blocks: AtomicU64,
}

/// The errors of one kind that calls returned.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Errors {
    /// How many.
    pub count: u64,
    /// The text of the first.
    pub first: String,
}

/// One turn, or one request.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct TurnRecord {
    /// When it was due, in seconds.
    pub(crate) t: f64,
    /// Its calls have this number in the nodes' records. Set-up has none.
    pub(crate) request_id: u64,
    pub(crate) session: Option<u64>,
    /// The session that it forks.
    pub(crate) source: Option<u64>,
    /// Where it was last sent.
    pub(crate) host: Host,
    /// Where the trace sends it, if it names a host.
    pub(crate) trace_host: Option<Host>,
    pub(crate) wait_ms: f32,
    #[serde(flatten)]
    pub(crate) phases: Phases,
    /// How late the replayer was in starting it. It is part of `queue_ms`.
    pub(crate) lag_ms: f32,
    /// The longest that one of its calls took, whether it succeeded or failed.
    pub(crate) longest_call_ms: f32,
    /// Blocks that it asked for.
    pub(crate) asked: u32,
    /// Those that should have been there. For a turn, all.
    pub(crate) expected: u32,
    pub(crate) found: u32,
    pub(crate) missed: u32,
    /// Blocks that were new to the engine, and so were checked on the clock.
    pub(crate) probed: u32,
    /// Blocks that its host never held.
    pub(crate) never_held: u32,
    pub(crate) appended: u32,
    /// Blocks that it could not store after it had fallen back.
    pub(crate) unsaved: u32,
    /// It went on without its session's shard.
    pub(crate) fell_back: bool,
    /// The layer was overloaded, so it went on without one of its calls, or with only a part of its answer.
    #[serde(default)]
    pub(crate) shed: bool,
    pub(crate) failed: bool,
    pub(crate) bystander: bool,
}

/// The parts of a wait, in milliseconds. They add up to it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Phases {
    /// Behind the session's earlier events, or behind the replayer.
    pub queue_ms: f32,
    /// Finding the home, and opening or forking.
    pub open_ms: f32,
    /// Until all blocks were local.
    pub resolve_ms: f32,
    /// The part of the check that was not hidden behind the blocks' arrival.
    pub check_ms: f32,
    /// Copying new blocks in, and committing them.
    pub append_ms: f32,
    /// In calls that failed or were given up, and between attempts.
    pub retry_ms: f32,
    /// The charge for missed blocks.
    pub recompute_ms: f32,
}

/// When an event was due, and when the replayer got to it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    /// `None` during set-up.
    pub(crate) t: Option<Duration>,
    pub(crate) due: Instant,
    pub(crate) lag: Duration,
}

/// A turn's running clock.
pub(crate) struct Stopwatch {
    pub(crate) record: TurnRecord,
    due: Instant,
    mark: Instant,
}

impl Recorder {
    pub(crate) fn new(hosts: usize) -> Self {
        let turns = (0..hosts).map(|_| Mutex::default()).collect();
        Self { turns, errors: Mutex::default(), counts: Counts::default() }
    }

    pub(crate) fn turn(&self, record: TurnRecord) {
        self.turns[record.host].lock().push(record);
    }

    pub(crate) fn error(&self, error: &Error) {
        let kind = match error {
            Error::Miss(_) => "miss",
            Error::Moved(_) => "moved",
            Error::Unavailable(_) => "unavailable",
            Error::Full(_) => "full",
            Error::Unconfirmed(_) => "unconfirmed",
            Error::Conflict(_) => "conflict",
            Error::Invalid(_) => "invalid",
            Error::Denied(_) => "denied",
        };
        self.errors
            .lock()
            .entry(kind)
            .or_insert_with(|| Errors { count: 0, first: error.to_string() })
            .count += 1;
    }

    /// Takes the errors so far.
    pub(crate) fn take_errors(&self) -> BTreeMap<String, Errors> {
        std::mem::take(&mut *self.errors.lock())
            .into_iter()
            .map(|(kind, errors)| (kind.into(), errors))
            .collect()
    }

    /// Takes all turns, in the order in which they were due.
    pub(crate) fn take_turns(&self) -> Vec<TurnRecord> {
        let mut turns: Vec<_> =
            self.turns.iter().flat_map(|turns| std::mem::take(&mut *turns.lock())).collect();
        turns.sort_by(|a, b| a.t.total_cmp(&b.t));
        turns
    }
}

impl Counts {
    /// Adds another host's counts.
    pub(crate) fn absorb(&self, other: &Self) {
        for (sum, more) in self.unsigned().into_iter().zip(other.unsigned()) {
            sum.fetch_add(more.load(Ordering::Relaxed), Ordering::Relaxed);
        }
        self.live_blocks.fetch_add(other.live_blocks.load(Ordering::Relaxed), Ordering::Relaxed);
    }

    pub(crate) fn copy(&self) -> Self {
        let copy = Self::default();
        copy.absorb(self);
        copy
    }

    /// The counts that should be zero and have no figure in a report.
    pub(crate) fn incidents(&self) -> impl Iterator<Item = String> {
        let counts = [
            (&self.abandoned_turns, "turns were abandoned on faulty hosts"),
            (&self.unlisted_blocks, "acknowledged blocks were no longer listed"),
        ];
        let counts = counts.map(|(count, what)| (count.load(Ordering::Relaxed), what));
        counts.into_iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}"))
    }

    fn unsigned(&self) -> [&AtomicU64; 8] {
        [
            &self.created_blocks,
            &self.freed_blocks,
            &self.stored_blocks,
            &self.moves,
            &self.failed_moves,
            &self.failed_frees,
            &self.abandoned_turns,
            &self.unlisted_blocks,
        ]
    }
}

/// Adds to one of the [`Counts`].
pub(crate) fn add(count: &AtomicU64, more: u32) {
    count.fetch_add(more.into(), Ordering::Relaxed);
}

/// Writes one JSON object for each turn.
pub(crate) fn write_turns(turns: &[TurnRecord], mut out: impl Write) -> io::Result<()> {
    for turn in turns {
        serde_json::to_writer(&mut out, turn)?;
        out.write_all(b"\n")?;
    }
    out.flush()
}

impl Phases {
    /// Each phase's name, and its milliseconds.
    pub(crate) fn each(&mut self) -> [(&'static str, &mut f32); 7] {
        [
            ("queue", &mut self.queue_ms),
            ("open", &mut self.open_ms),
            ("resolve", &mut self.resolve_ms),
            ("check", &mut self.check_ms),
            ("append", &mut self.append_ms),
            ("retry", &mut self.retry_ms),
            ("recompute", &mut self.recompute_ms),
        ]
    }
}

impl Timing {
    /// When to stop trying. Set-up has no schedule, so its time runs from now.
    pub(crate) fn deadline(&self) -> Instant {
        self.t.map_or_else(Instant::now, |_| self.due) + TIMEOUT
    }
}

impl Stopwatch {
    /// The clock has been running since the event was due.
    pub(crate) fn start(timing: Timing) -> Self {
        let t = timing.t.unwrap_or_default().as_secs_f64();
        // Every reader of JSON keeps so many bits.
        let request_id = timing.t.map_or(0, |_| rand::random_range(1..1 << 53));
        let record = TurnRecord { t, request_id, lag_ms: ms(timing.lag), ..TurnRecord::default() };
        let mut watch = Self { record, due: timing.due, mark: Instant::now() };
        watch.record.phases.queue_ms = ms(watch.mark - watch.due);
        watch
    }

    /// Charges the time since the last lap to a phase.
    pub(crate) fn lap(&mut self, phase: impl FnOnce(&mut Phases) -> &mut f32) {
        let now = Instant::now();
        let took_ms = ms(now - std::mem::replace(&mut self.mark, now));
        *phase(&mut self.record.phases) += took_ms;
        self.record.longest_call_ms = self.record.longest_call_ms.max(took_ms);
    }

    /// The turn succeeded at the last lap.
    pub(crate) fn succeed(&mut self) {
        self.record.phases.recompute_ms = ms(RECOMPUTE * self.record.missed);
        self.record.wait_ms = ms(self.mark - self.due) + self.record.phases.recompute_ms;
    }

    /// The turn will never succeed.
    pub(crate) fn fail(&mut self) {
        let queue_ms = self.record.phases.queue_ms.min(ms(TIMEOUT));
        self.record.phases = Phases { queue_ms, retry_ms: ms(TIMEOUT) - queue_ms, ..Phases::default() };
        (self.record.wait_ms, self.record.failed, self.record.found) = (ms(TIMEOUT), true, 0);
    }
}

fn ms(duration: Duration) -> f32 {
    (duration.as_secs_f64() * 1e3) as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn due_ago(ago: Duration) -> Stopwatch {
        Stopwatch::start(Timing { t: Some(Duration::ZERO), due: Instant::now() - ago, lag: Duration::ZERO })
    }

    #[test]
    fn a_wait_runs_from_when_the_turn_was_due_and_charges_each_missed_block() {
        let mut watch = due_ago(Duration::from_secs(1));
        watch.record.missed = 100;
        watch.succeed();
        assert!(watch.record.phases.queue_ms >= 1000.0);
        assert_eq!(watch.record.wait_ms, watch.record.phases.queue_ms + 200.0);
    }

    #[test]
    fn a_turn_that_never_succeeds_counts_thirty_seconds() {
        let mut watch = due_ago(Duration::ZERO);
        watch.fail();
        assert_eq!((watch.record.wait_ms, watch.record.failed), (30_000.0, true));
    }
}
