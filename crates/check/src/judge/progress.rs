//! Missing or refusing everything breaks no other check, so it breaks these.

use super::Verdict;
use crate::Promise;
use crate::record::{Call, FaultKind, Micros, Record};

/// What a busy machine may add to a call's timeout, in delays that are each too short to be recorded.
const LATE: Micros = 1_000_000;
/// In a shorter run, a kind of call may have been drawn too seldom to say anything.
const THOROUGH_SECONDS: f64 = 15.0;
const ENOUGH_CALLS: u64 = 20;
const KINDS: [&str; 19] = [
    "open",
    "append",
    "truncate",
    "resolve",
    "read",
    "fork",
    "free",
    "home",
    "move",
    "prefetch",
    "put",
    "resolve_keys",
    "publish",
    "weights",
    "rollout",
    "turn",
    "turn_resolve",
    "stream",
    "stream_keys",
];
const GIVE_BLOCKS: [&str; 6] = ["resolve", "read", "resolve_keys", "turn_resolve", "stream", "stream_keys"];

pub(super) fn check(verdict: &mut Verdict<'_>) {
    let record = verdict.record;
    for demand in &record.demands {
        if let Some(failure) = &demand.failure {
            verdict.add(demand.promise, demand.at, None, format!("needed {}, but: {failure}", demand.what));
        }
    }
    for call in record.calls.iter().filter(|call| is_late(record, call)) {
        verdict.blame(Promise::Progress, call, "a call went on long after its timeout");
    }

    // Clients that race for a session refuse each other, and many keys were never stored. Hence the low bar.
    for kind in KINDS {
        let tally = verdict.report.calls.get(kind).copied().unwrap_or_default();
        let listed = tally.blocks + tally.missed_blocks;
        if tally.calls < ENOUGH_CALLS && verdict.report.seconds < THOROUGH_SECONDS {
            continue;
        }
        let summary = if tally.done * 10 <= tally.calls {
            format!("only {} of {} calls of {kind} succeeded", tally.done, tally.calls)
        } else if GIVE_BLOCKS.contains(&kind) && tally.blocks * 10 <= listed {
            format!("{kind} gave only {} of {listed} blocks", tally.blocks)
        } else {
            continue;
        };
        verdict.add(Promise::Progress, 0, None, summary);
    }
}

/// A call ends by its timeout whatever its node does, so only a stall of the caller itself excuses it.
fn is_late(record: &Record, call: &Call) -> bool {
    let Some(deadline) = call.deadline.filter(|by| call.end > by.saturating_add(LATE)) else { return false };
    let stalls = record.faults.iter().filter(|fault| fault.kind == FaultKind::CallerStall);
    let stalled: Micros =
        stalls.map(|it| it.end.min(call.end).saturating_sub(it.start.max(call.start))).sum();
    call.end > deadline + LATE + stalled
}
