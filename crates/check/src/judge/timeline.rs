//! A violation as a short story: the last calls on its subject, among the faults and tokens of that time.

use crate::record::{Call, Micros, Op, Record, SessionNo};

const CALLS: usize = 16;
const LEAD: Micros = 3_000_000;
const LINE_CHARS: usize = 320;

pub(super) fn leading_to(record: &Record, at: Micros, culprit: Option<&Call>) -> Vec<String> {
    let related = |call: &&Call| call.start <= at && culprit.is_some_and(|culprit| concerns(call, culprit));
    let mut calls: Vec<&Call> = record.calls.iter().filter(related).collect();
    calls.sort_by_key(|call| call.start);
    let is_culprit = |call: &Call| culprit.is_some_and(|culprit| std::ptr::eq(call, culprit));
    calls.drain(..calls.len().saturating_sub(CALLS));
    calls.extend(culprit.filter(|_| !calls.iter().any(|call| is_culprit(call))));
    let since = calls.iter().map(|call| call.start).min().unwrap_or(at).saturating_sub(LEAD);

    let mut lines: Vec<(Micros, Micros, String)> = Vec::new();
    for call in calls {
        let mark = if is_culprit(call) { "=>" } else { "  " };
        lines.push((
            call.start,
            call.end,
            format!("{mark} host-{} {:?}: {:?}", call.host, call.op, call.answer),
        ));
    }
    let faults = record.faults.iter().rev().filter(|fault| fault.start <= at && fault.end >= since);
    for fault in faults.take(CALLS / 2) {
        lines.push((fault.start, fault.end, format!("   fault {:?} {:?}", fault.kind, fault.targets)));
    }
    let slot = culprit.and_then(|call| call.op.session()).map(|session| session.slot());
    let tokens = record.tokens.iter().rev().filter(|issue| (since..=at).contains(&issue.seen));
    for issue in tokens.filter(|issue| slot.is_some_and(|slot| issue.slots.contains(&slot))).take(CALLS / 2) {
        let hosts: Vec<_> = issue.group.iter().map(|(host, _)| host).collect();
        lines.push((
            issue.seen,
            issue.seen,
            format!("   token {}.{} to {hosts:?}", issue.generation, issue.epoch),
        ));
    }
    lines.sort();
    lines.into_iter().map(|(start, end, text)| line(start, end, &text)).collect()
}

fn concerns(call: &Call, culprit: &Call) -> bool {
    let sessions = |call: &Call| match call.op {
        Op::Fork { parent, session, .. } => [Some(parent), Some(session)],
        Op::Find { ref keys } | Op::StreamKeys { ref keys } => {
            [keys.first().and_then(|&key| SessionNo::of_key(key)).map(|it| it.0), None]
        }
        _ => [call.op.session(), None],
    };
    let first_key = |call: &Call| match &call.op {
        Op::Put { keys, .. } | Op::Find { keys } | Op::StreamKeys { keys } | Op::PrefixLen { keys } => {
            keys.first().copied()
        }
        _ => None,
    };
    sessions(call).iter().any(|session| session.is_some() && sessions(culprit).contains(session))
        || (call.op.version().is_some() && call.op.version() == culprit.op.version())
        || (first_key(call).is_some() && first_key(call) == first_key(culprit))
}

fn line(start: Micros, end: Micros, text: &str) -> String {
    let text = text.replace("Stamp { generation: ", "{").replace(", index: ", ".").replace("SessionNo", "s");
    let text: String = text.chars().take(LINE_CHARS).collect();
    format!("{:10.4} to {:10.4} {text}", start as f64 / 1e6, end as f64 / 1e6)
}
