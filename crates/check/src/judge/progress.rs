//! Missing or refusing everything breaks no other check, so it breaks these.

use std::collections::{BTreeMap, HashMap};

use super::Verdict;
use crate::Promise;
use crate::record::{Answer, Call, FaultKind, Micros, Op, Record, SessionNo};
use crate::report::Tally;

/// What a busy machine may add to a call's timeout, in delays that are each too short to be recorded.
const LATE: Micros = 1_000_000;
/// In a shorter run, a kind of call may have been drawn too seldom to say anything.
const THOROUGH_SECONDS: f64 = 15.0;
const ENOUGH_CALLS: u64 = 20;
/// Of so many of the load's calls of a kind, or of the stored blocks that they ask for, some must succeed.
const ENOUGH_OF_THE_LOAD: u64 = 40;
/// No shorter stall is recorded. A call that ended sooner was refused, and did not wait for a processor.
const LEAST_WAIT: Micros = 200_000;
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
/// Each with the share of the stored blocks that it must exceed: one in so many.
const GIVE_BLOCKS: [(&str, u64); 6] = [
    ("resolve", 10),
    ("read", 10),
    ("stream", 10),
    ("resolve_keys", 5),
    ("turn_resolve", 5),
    ("stream_keys", 5),
];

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

    // Clients that race for a session refuse each other, and a cache may evict. Hence the low bar.
    let (starved, unstored) = (starved_calls(record, Micros::MAX), unstored_keys(record, Micros::MAX));
    for kind in KINDS {
        let tally = verdict.report.calls.get(kind).copied().unwrap_or_default();
        let calls = tally.calls - starved.get(kind).unwrap_or(&0);
        let listed = tally.blocks + tally.missed_blocks - unstored.get(kind).unwrap_or(&0);
        if tally.calls < ENOUGH_CALLS && verdict.report.seconds < THOROUGH_SECONDS {
            continue;
        }
        let summary = if tally.done * 10 <= calls {
            format!("only {} of {} calls of {kind} succeeded", tally.done, tally.calls)
        } else if GIVE_BLOCKS.iter().any(|&(it, share)| it == kind && tally.blocks * share <= listed) {
            format!("{kind} gave only {} of {listed} blocks", tally.blocks)
        } else {
            continue;
        };
        verdict.add(Promise::Progress, 0, None, summary);
    }
    check_load(verdict);
}

/// In a run with few calls, the finale's successes would hide a kind that works only at rest.
fn check_load(verdict: &mut Verdict<'_>) {
    let (record, end) = (verdict.record, verdict.record.load_end);
    let (starved, unstored) = (starved_calls(record, end), unstored_keys(record, end));
    for kind in KINDS {
        let mut tally = Tally::default();
        let calls = record.calls.iter().filter(|call| call.start < end && call.op.kind() == kind);
        calls.clone().for_each(|call| tally.count(&call.answer));
        // One call can miss a hundred blocks, and after a crash every other stream rightly gives none.
        let misses =
            calls.filter(|call| matches!(call.answer, Answer::View { missed: 1.., .. })).count() as u64;
        let calls = tally.calls - starved.get(kind).unwrap_or(&0);
        let missed = tally.missed_blocks - unstored.get(kind).unwrap_or(&0);
        if tally.done == 0 && calls >= ENOUGH_OF_THE_LOAD {
            verdict.add(Promise::Progress, 0, None, format!("under load, no {kind} of {calls} succeeded"));
        } else if tally.blocks == 0 && missed >= ENOUGH_OF_THE_LOAD && misses >= ENOUGH_CALLS {
            verdict.add(
                Promise::Progress,
                0,
                None,
                format!("under load, {kind} gave none of {missed} blocks"),
            );
        }
    }
}

/// By kind, the calls that waited in vain while a process was seen to be starved for over half of their time.
fn starved_calls(record: &Record, before: Micros) -> BTreeMap<&'static str, u64> {
    use FaultKind::{CallerStall, Stall};
    let stalls = record.faults.iter().filter(|fault| matches!(fault.kind, Stall | CallerStall));
    let mut stalls = Vec::from_iter(stalls.map(|fault| (fault.start, fault.end)));
    stalls.sort_unstable();
    let is_starved = |call: &&Call| {
        let (mut counted_to, mut stalled) = (call.start, 0);
        for &(start, end) in &stalls {
            stalled += end.min(call.end).saturating_sub(start.max(counted_to));
            counted_to = counted_to.max(end);
        }
        call.end - call.start >= LEAST_WAIT && stalled * 2 > call.end - call.start
    };
    let is_unanswered = |call: &&Call| match &call.answer {
        Answer::Refused(why) => why.starts_with("unavailable"),
        answer => answer.is_in_doubt(),
    };
    let mut counts = BTreeMap::new();
    for call in
        record.calls.iter().filter(|call| call.start < before).filter(is_unanswered).filter(is_starved)
    {
        *counts.entry(call.op.kind()).or_default() += 1;
    }
    counts
}

/// By kind, the missed keys of which no write had been acknowledged. The clients ask for many such, on purpose.
fn unstored_keys(record: &Record, before: Micros) -> BTreeMap<&'static str, u64> {
    // An append's record does not say on which branch its keys are, so it counts for all.
    let plain = |key| SessionNo::of_key(key).map_or(key, |(session, position)| session.key(position));
    let mut stored = HashMap::new();
    for call in record.calls.iter().filter(|call| call.answer.is_success()) {
        let keys = match &call.op {
            Op::Put { keys, .. } => keys.clone(),
            Op::Append { session, at, blocks, .. } => {
                (*at..).take(blocks.len()).map(|at| session.key(at)).collect()
            }
            _ => continue,
        };
        for key in keys {
            stored.entry(plain(key)).and_modify(|at| *at = call.end.min(*at)).or_insert(call.end);
        }
    }
    let mut counts = BTreeMap::new();
    for call in record.calls.iter().filter(|call| call.start < before) {
        if let Op::Find { keys } | Op::StreamKeys { keys } | Op::Context { keys, .. } = &call.op
            && let Answer::View { blocks, missed, .. } = &call.answer
        {
            let missed = keys.iter().skip(blocks.len()).take(*missed as usize);
            let unstored = missed.filter(|&&key| stored.get(&plain(key)).is_none_or(|&at| at > call.start));
            *counts.entry(call.op.kind()).or_default() += unstored.count() as u64;
        }
    }
    counts
}

/// A call ends by its timeout whatever its node does, so only a stall of the caller itself excuses it.
fn is_late(record: &Record, call: &Call) -> bool {
    let Some(deadline) = call.deadline.filter(|by| call.end > by.saturating_add(LATE)) else { return false };
    let stalls = record.faults.iter().filter(|fault| fault.kind == FaultKind::CallerStall);
    let stalled: Micros =
        stalls.map(|it| it.end.min(call.end).saturating_sub(it.start.max(call.start))).sum();
    call.end > deadline + LATE + stalled
}
