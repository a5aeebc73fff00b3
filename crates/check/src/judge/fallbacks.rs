//! A turn falls back only with cause, and only its answers, a read's, what it has put and what a lost shard has recovered are ever stale.

use std::collections::HashSet;

use super::Verdict;
use super::fencing::Loss;
use super::recovered::Recovery;
use crate::Promise;
use crate::record::{Answer, BlockNo, Call, Fault, FaultKind, Host, Micros, Op, Record, SessionNo};

/// The second for which a shard must have been silent, less what a heartbeat may have been overdue already.
const SILENCE: Micros = 850_000;
/// Links are made again, and a stranded shard gets its next token, within this time after a fault.
const RECOVERY: Micros = 1_500_000;
/// A stall is dated from the last answer before it, which may be this much older. An answer may be cut off this long after its commit.
const ETCD_GAP: Micros = 100_000;

pub(super) fn check(verdict: &mut Verdict<'_>, losses: &[Loss]) {
    let record = verdict.record;
    let put_by_turns = put_by_turns(record);
    let recoveries = Vec::from_iter(losses.iter().map(|loss| Recovery::of(record, loss)));
    for call in &record.calls {
        match (&call.op, &call.answer) {
            (_, Answer::FellBack) if !has_cause(record, call) => {
                verdict.blame(Promise::Progress, call, "a turn fell back although its shard could answer");
            }
            (Op::Context { epoch: None, .. }, Answer::View { blocks, stale: false, .. })
                if !blocks.is_empty() =>
            {
                verdict.blame(
                    Promise::RightBytes,
                    call,
                    "a turn that had fallen back did not mark its blocks",
                );
            }
            (Op::Context { epoch: None, .. } | Op::Read { .. }, _) => {}
            // No shard has confirmed the session for which a block was put.
            (Op::Find { .. } | Op::StreamKeys { .. }, Answer::View { blocks, stale: true, .. })
                if blocks.iter().any(|block| put_by_turns.contains(block)) => {}
            (
                Op::Find { keys } | Op::StreamKeys { keys } | Op::Context { keys, .. },
                Answer::View { blocks, missed, stale: true, .. },
            ) if (0..blocks.len() + *missed as usize)
                .zip(keys)
                .any(|(at, key)| recoveries.iter().any(|it| it.may_give(call, *key, blocks.get(at)))) => {}
            (_, Answer::View { stale: true, .. }) => {
                verdict.blame(Promise::RightBytes, call, "this call may not give stale blocks");
            }
            _ => {}
        }
    }
}

/// The blocks that were put under the keys of a turn that had fallen back.
fn put_by_turns(record: &Record) -> HashSet<BlockNo> {
    let put = record.calls.iter().filter_map(|call| match &call.op {
        Op::Put { keys, blocks, .. } if keys.iter().any(|key| SessionNo::of_key(*key).is_some()) => {
            Some(blocks)
        }
        _ => None,
    });
    put.flatten().copied().collect()
}

/// Whether the caller may have lost the shard's owner and a backup, or have heard nothing of it for a second.
fn has_cause(record: &Record, call: &Call) -> bool {
    let Some(slot) = call.op.session().map(|session| session.slot()) else { return false };
    let lately = |fault: &&Fault| fault.start <= call.end && call.start <= fault.end + RECOVERY;
    let faults = Vec::from_iter(record.faults.iter().filter(lately));
    let tokens = || record.tokens.iter().filter(|issue| issue.slots.contains(&slot));
    // A shard that is sealed for a handover is silent until etcd is back. Every other one must go on without etcd.
    let holds_up_handover = |fault: &Fault| {
        let around = fault.start.saturating_sub(ETCD_GAP)..=fault.end + RECOVERY;
        is_outage_of_etcd(record, fault) && tokens().any(|issue| around.contains(&issue.seen))
    };
    if faults.iter().any(|fault| fault.start + SILENCE <= call.end && holds_up_handover(fault)) {
        return true;
    }
    let since = faults.iter().map(|fault| fault.start).fold(call.start, Micros::min);
    let later = tokens().filter(|issue| (since..=call.end + RECOVERY).contains(&issue.seen));
    tokens().rfind(|issue| issue.seen < since).into_iter().chain(later).any(|issue| {
        let lost_since = |&(member, _): &(Host, Micros)| {
            faults.iter().filter(|it| may_hide(it, member, call.host)).map(|it| it.start).min()
        };
        let losses = Vec::from_iter(issue.group.iter().map(lost_since));
        losses.iter().flatten().any(|start| start + SILENCE <= call.end)
            || matches!(&losses[..], [Some(_), backups @ ..] if backups.iter().any(Option::is_some))
    })
}

/// The loss of one member is none, and neither is a stall that it causes: the nodes must go around that member.
fn is_outage_of_etcd(record: &Record, fault: &Fault) -> bool {
    let is_cause = |it: &Fault| {
        it.kind.strikes_etcd() && (it.start.saturating_sub(ETCD_GAP)..=it.end).contains(&fault.start)
    };
    match fault.kind {
        FaultKind::EtcdStall => !record.faults.iter().any(is_cause),
        kind => kind.strikes_etcd() && fault.targets.len() > 1,
    }
}

/// Whether `fault` may keep `member` from `caller`, or from the rest of its group.
fn may_hide(fault: &Fault, member: Host, caller: Host) -> bool {
    use FaultKind::*;
    match fault.kind {
        Kill | OldDisk | EmptyDisk | Forget | Pause | LongPause | Isolate | Stall | Hang => {
            fault.targets.contains(&member) || fault.targets.contains(&caller)
        }
        Partition | OneWayPartition | CutPair | DeadLinks | FlappingLinks | StopAll => true,
        _ => false,
    }
}
