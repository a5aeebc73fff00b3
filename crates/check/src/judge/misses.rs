//! Where there is room, a block is missed only if its holder has died or was silent, or if its caller gave a limit.

use super::Verdict;
use crate::Promise;
use crate::record::{Answer, Expectation, Fault, FaultKind, Micros, Record};

/// Links are made again and hints are said again within this time after a fault.
const RECOVERY: Micros = 1_500_000;

pub(super) fn check(verdict: &mut Verdict<'_>) {
    let record = verdict.record;
    for expected in record.expectations.iter().filter(|expected| !is_excused(record, expected)) {
        verdict.report.expectations += 1;
        if let Some(failure) = &expected.failure {
            let summary = format!("expected {}, but {failure}", expected.what);
            verdict.add(Promise::NoMiss, expected.at, None, summary);
        }
    }
    for call in &record.calls {
        if matches!(call.answer, Answer::View { shed: true, .. }) && !call.is_limited {
            verdict.blame(Promise::NoMiss, call, "a fetch was shed although its caller gave no limit");
        }
    }
}

fn is_excused(record: &Record, expected: &Expectation) -> bool {
    use FaultKind::*;
    if was_lost(record, expected) {
        return true;
    }
    let overlaps = |fault: &&Fault| fault.start <= expected.at && expected.since <= fault.end + RECOVERY;
    let faults = Vec::from_iter(record.faults.iter().filter(overlaps));
    let strikes_holder = |fault: &Fault| fault.targets.iter().any(|host| expected.holders.contains(host));
    let may_be_anywhere =
        expected.holders.is_empty() || faults.iter().any(|it| it.kind.hands_over() && strikes_holder(it));
    faults.iter().any(|fault| match fault.kind {
        Kill | EmptyDisk if follows_drain(record, fault) => false,
        Kill | OldDisk | EmptyDisk | Forget | Pause | LongPause | Isolate | Stall => {
            may_be_anywhere || strikes_holder(fault)
        }
        // Filling one host sends its sessions to the others. After a stop, only what the disks took is left.
        Partition | OneWayPartition | CutPair | DeadLinks | FullMemory | EnginePause | StopAll => true,
        Terminate | Drain | ShardMoves | SessionMoves | Overfill | Quota => false,
        WrongClock | EngineKill | CorruptMemory => false,
        FullDisk | CorruptDisk | CorruptCache | FailingCache | ForeignCache => false,
        EtcdKill | EtcdPause | EtcdOldDisk | EtcdEmptyDisk | EtcdFullDisk | EtcdCutOff => false,
    })
}

/// Whether the handle's session had gone with its shard. The check of tokens says whether that was allowed.
fn was_lost(record: &Record, expected: &Expectation) -> bool {
    let Some((session, epoch)) = expected.handle else { return false };
    let slot = session.slot();
    let mut issued = record.tokens.iter().filter(|issue| issue.seen <= expected.at + RECOVERY);
    issued.any(|issue| issue.generation > epoch.generation && issue.slots.contains(&slot))
}

/// The run kills a draining host only once it has said that this costs nothing.
fn follows_drain(record: &Record, death: &Fault) -> bool {
    let mut drains =
        record.faults.iter().filter(|it| it.kind == FaultKind::Drain && it.targets == death.targets);
    drains.any(|drain| (drain.start..=drain.end).contains(&death.start))
}
