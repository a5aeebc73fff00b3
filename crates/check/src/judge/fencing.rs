//! Tokens only rise, groups have backups, a shard is given up only with cause, and nothing is confirmed without the newest group.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::Verdict;
use crate::Promise;
use crate::record::{Answer, Call, Fault, FaultKind, Host, Issue, Micros, Op, Record};

/// A shard's sessions were lost, as is allowed once its owner and a backup have lost their memory.
pub(super) struct Loss {
    pub(super) slots: RangeInclusive<u32>,
    /// The second death.
    pub(super) since: Micros,
    /// When the next token was seen.
    pub(super) seen: Micros,
    /// The generation that began with it.
    pub(super) generation: u32,
}

pub(super) fn check(verdict: &mut Verdict<'_>) -> Vec<Loss> {
    let record = verdict.record;
    let mut losses = Vec::new();
    let mut latest: BTreeMap<u32, &Issue> = BTreeMap::new();
    for issue in &record.tokens {
        if let [(owner, _)] = issue.group[..]
            && issue.members > 2
            && issue.staying.iter().any(|host| *host != owner)
        {
            verdict.add(Promise::Fenced, issue.seen, None, format!("this group has no backup: {issue:?}"));
        }
        let first = *issue.slots.start();
        let before = latest.range(..=first).next_back().map(|(_, before)| *before);
        latest.insert(first, issue);
        let Some(before) = before.filter(|before| before.slots.contains(&first)) else { continue };
        if issue.epoch <= before.epoch || issue.generation < before.generation {
            verdict.add(Promise::Fenced, issue.seen, None, format!("{issue:?} came after {before:?}"));
        } else if issue.generation > before.generation {
            match second_death(record, before).filter(|&death| death <= issue.seen) {
                Some(since) => {
                    let Issue { slots, seen, generation, .. } = issue.clone();
                    losses.push(Loss { slots, since, seen, generation })
                }
                None => {
                    let summary = format!("no crash explains that this shard was given up: {before:?}");
                    verdict.add(Promise::Fenced, issue.seen, None, summary);
                }
            }
        }
    }

    let cuts =
        record.faults.iter().filter(|cut| matches!(cut.kind, FaultKind::Isolate | FaultKind::Partition));
    for cut in cuts {
        let within = |call: &&Call| cut.in_force.contains(&call.start) && cut.in_force.contains(&call.end);
        // While etcd fails too, the others' tokens may be seen late. One host alone has no group anyway.
        let hides_tokens = |it: &Fault| it.kind.strikes_etcd() && (it.start..=it.end).contains(&cut.start);
        let tokens_are_known = !record.faults.iter().any(hides_tokens);
        let is_judged = |call: &&Call| tokens_are_known || cut.targets.contains(&call.host);
        for call in record.calls.iter().filter(within).filter(is_judged).filter(|call| needs_group(call)) {
            if !reaches_group(record, cut, call) {
                let summary =
                    "this was confirmed by a host that was cut off from the holder of the newest token";
                verdict.blame(Promise::Fenced, call, summary);
            }
        }
    }
    losses
}

/// When the owner and a backup had died, one of them without warning. A host that leaves by plan hands over first.
fn second_death(record: &Record, issue: &Issue) -> Option<Micros> {
    let death = |&(host, born): &(Host, Micros)| {
        let kills =
            record.faults.iter().filter(|fault| fault.kind.kills_node() && fault.targets.contains(&host));
        kills.filter(|fault| fault.start >= born).min_by_key(|fault| fault.start)
    };
    let (owner, backups) = issue.group.split_first()?;
    let owner = death(owner)?;
    let with_owner = backups.iter().filter_map(death).chain(backups.is_empty().then_some(owner));
    let unplanned = with_owner.filter(|other| !is_planned(record, owner) || !is_planned(record, other));
    unplanned.map(|other| other.start.max(owner.start)).min()
}

/// The run kills a draining host only once it has said that this costs nothing.
pub(super) fn is_planned(record: &Record, death: &Fault) -> bool {
    let mut drains =
        record.faults.iter().filter(|it| it.kind == FaultKind::Drain && it.targets == death.targets);
    death.kind == FaultKind::Terminate || drains.any(|drain| (drain.start..=drain.end).contains(&death.start))
}

/// An append that does not truncate may be a repeat, which a node could answer from what it knows.
fn needs_group(call: &Call) -> bool {
    match (&call.op, &call.answer) {
        (Op::Read { .. }, Answer::View { stale, .. }) => !stale,
        (Op::Open { .. } | Op::Turn { .. } | Op::Fork { .. } | Op::Free { .. } | Op::Home { .. }, answer)
        | (Op::Append { truncate: true, .. }, answer) => answer.is_success(),
        _ => false,
    }
}

/// Whether the token in force when `call` began, or any that followed during the cut, could have served it.
fn reaches_group(record: &Record, cut: &Fault, call: &Call) -> bool {
    let Some(slot) = call.op.session().map(|session| session.slot()) else { return true };
    let tokens = || record.tokens.iter().filter(|issue| issue.slots.contains(&slot));
    let near = |&(host, _): &(Host, Micros)| cut.targets.contains(&host) == cut.targets.contains(&call.host);
    let later = tokens().filter(|issue| (call.start..=cut.end).contains(&issue.seen));
    let mut candidates = tokens().rfind(|issue| issue.seen < call.start).into_iter().chain(later);
    candidates.any(|issue| match issue.group.as_slice() {
        [owner, backups @ ..] => near(owner) && (backups.is_empty() || backups.iter().any(near)),
        [] => false,
    })
}
