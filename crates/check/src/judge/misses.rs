//! Where there is room, a block is missed only if its holder has died or was silent, or if its caller gave a limit.

use super::Verdict;
use super::fencing::{Loss, is_planned};
use super::silence::{Chains, is_recent, may_be_down, ran_out};
use crate::Promise;
use crate::record::{Answer, Call, Expectation, Fault, FaultKind, Micros, Op, Record, slot_of_key};

/// Links are made again and hints are said again within this time after a fault.
const RECOVERY: Micros = 1_500_000;

pub(super) fn check(verdict: &mut Verdict<'_>, losses: &[Loss]) {
    let record = verdict.record;
    for expected in record.expectations.iter().filter(|it| !was_lost(losses, it) && !is_excused(record, it)) {
        verdict.report.expectations += 1;
        if let Some(failure) = &expected.failure {
            let summary = format!("expected {}, but {failure}", expected.what);
            verdict.add(Promise::NoMiss, expected.at, None, summary);
        }
    }
    let chains = Chains::of(record);
    for call in record.calls.iter().filter(|call| !call.is_limited) {
        if let Answer::View { blocks, shed: true, .. } = &call.answer
            && !may_be_unknown(record, &chains, call, blocks.len())
        {
            verdict.blame(Promise::NoMiss, call, "a fetch was shed although its caller gave no limit");
        }
    }
}

/// Whether `call` is by keys, and its time ran out, its node was overloaded, or a shard was down that the key after
/// the `found` ones needs.
///
/// The check's callers wait for their answers, so only a fault that fills a node's own memory overloads that.
fn may_be_unknown(record: &Record, chains: &Chains, call: &Call, found: usize) -> bool {
    let (Op::Find { keys } | Op::StreamKeys { keys } | Op::Context { keys, .. }) = &call.op else {
        return false;
    };
    let overloads = |fault: &Fault| {
        matches!(fault.kind, FaultKind::FullMemory | FaultKind::Overfill | FaultKind::EnginePause)
            && fault.targets.contains(&call.host)
            && is_recent(fault, call)
    };
    ran_out(call)
        || record.faults.iter().any(overloads)
        || keys.get(found).is_some_and(|key| {
            may_be_down(record, call, slot_of_key(*key))
                || chains.may_be_unconfirmed(record, call, &keys[..=found])
        })
}

fn is_excused(record: &Record, expected: &Expectation) -> bool {
    use FaultKind::*;
    let overlaps = |fault: &&Fault| fault.start <= expected.at && expected.since <= fault.end + RECOVERY;
    let faults = Vec::from_iter(record.faults.iter().filter(overlaps));
    let strikes_holder = |fault: &Fault| fault.targets.iter().any(|host| expected.holders.contains(host));
    let may_be_anywhere =
        expected.holders.is_empty() || faults.iter().any(|it| it.kind.hands_over() && strikes_holder(it));
    // If the caller stood still too, so did the whole machine.
    let is_machine = |hang: &Fault| {
        record.faults.iter().any(|it| it.kind == CallerStall && it.start <= hang.end && hang.start <= it.end)
    };
    let silences = |fault: &Fault| match fault.kind {
        Kill | EmptyDisk if is_planned(record, fault) => false,
        Kill | OldDisk | EmptyDisk | Forget | Pause | LongPause | Isolate | Stall => true,
        Hang => is_machine(fault),
        _ => false,
    };
    faults.iter().any(|fault| match fault.kind {
        Kill | OldDisk | EmptyDisk | Forget | Pause | LongPause | Isolate | Stall | Hang => {
            silences(fault) && (may_be_anywhere || strikes_holder(fault))
        }
        Partition | OneWayPartition => may_be_anywhere || divides(record, fault, expected),
        // Once a way around has been found, it holds for as long as the host that it leads through.
        CutPair | DeadLinks => {
            expected.since <= fault.start + RECOVERY
                || faults.iter().any(|it| silences(it) || it.kind == Terminate)
        }
        // Filling one host sends its sessions to the others. After a stop, only what the disks took is left.
        FlappingLinks | FullMemory | EnginePause | StopAll => true,
        Terminate | Drain | ShardMoves | SessionMoves | Overfill | Quota => false,
        WrongClock | EngineKill | CorruptMemory | CallerStall => false,
        FullDisk | CorruptDisk | CorruptCache | FailingCache | ForeignCache => false,
        EtcdKill | EtcdPause | EtcdOldDisk | EtcdEmptyDisk | EtcdFullDisk | EtcdCutOff | EtcdStall => false,
    })
}

/// Whether the hosts that held or asked for the blocks, and those that kept their list, were on different sides.
fn divides(record: &Record, partition: &Fault, expected: &Expectation) -> bool {
    let Some((session, _)) = expected.handle else { return true };
    let (slot, since) = (session.slot(), partition.start.min(expected.since));
    let tokens = || record.tokens.iter().filter(|issue| issue.slots.contains(&slot));
    let later = tokens().filter(|issue| (since..=expected.at + RECOVERY).contains(&issue.seen));
    let groups = tokens().rfind(|issue| issue.seen < since).into_iter().chain(later);
    let hosts = groups.flat_map(|issue| &issue.group).map(|(host, _)| host).chain(&expected.holders);
    let sides = Vec::from_iter(hosts.map(|host| partition.targets.contains(host)));
    sides.contains(&true) && sides.contains(&false)
}

/// Whether the handle's session had gone with its shard, after deaths that allow that.
fn was_lost(losses: &[Loss], expected: &Expectation) -> bool {
    let Some((session, epoch)) = expected.handle else { return false };
    let slot = session.slot();
    let mut earlier =
        losses.iter().filter(|loss| loss.since <= expected.at && loss.seen <= expected.at + RECOVERY);
    earlier.any(|loss| loss.generation > epoch.generation && loss.slots.contains(&slot))
}
