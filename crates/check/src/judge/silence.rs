//! Whether a shard that a call needed may have been down. Nothing else excuses a fallback, an unknown key or a stale hit.

use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};

use crate::record::{Call, Fault, FaultKind, Host, Issue, Micros, Op, Record, SessionNo, slot_of_key};

/// The second for which a shard must have been silent, less what a heartbeat may have been overdue already.
const SILENCE: Micros = 850_000;
/// Links are made again, and a stranded shard gets its next token, within this time after a fault.
const RECOVERY: Micros = 1_500_000;
/// A stall is dated from the last answer before it, which may be this much older. An answer may be cut off this long after its commit.
const ETCD_GAP: Micros = 100_000;

/// For each key that was put, the first keys of those puts, and the keys that they followed.
pub(super) struct Chains(HashMap<u64, HashSet<u64>>);

impl Chains {
    pub(super) fn of(record: &Record) -> Self {
        let mut earlier = HashMap::<_, HashSet<_>>::default();
        for call in &record.calls {
            let Op::Put { after, keys, .. } = &call.op else { continue };
            for key in keys {
                earlier.entry(*key).or_default().extend(after.iter().chain(keys.first()).copied());
            }
        }
        Self(earlier)
    }

    /// Whether `call` may have had no word on the last of `keys`: from its session's shard, or that of a chain that lists it.
    ///
    /// A chain is named after the first key of a put, and later puts may join it.
    pub(super) fn may_be_unconfirmed(&self, record: &Record, call: &Call, keys: &[u64]) -> bool {
        let Some(last) = keys.last().filter(|key| self.0.contains_key(key)) else { return false };
        let (mut heads, mut open) = (HashSet::default(), keys.to_vec());
        while let Some(key) = open.pop() {
            open.extend(self.0.get(&key).into_iter().flatten().filter(|head| heads.insert(**head)));
        }
        let session = SessionNo::of_key(*last).map(|(session, _)| session.slot());
        let mut slots = session.into_iter().chain(heads.into_iter().map(slot_of_key));
        slots.any(|slot| may_be_down(record, call, slot))
    }
}

/// Whether the node may have seen the timeout of `call` end. A pause between its readings of two clocks shortens that
/// by up to a half, the time that it leaves for the answer included.
pub(super) fn ran_out(call: &Call) -> bool {
    call.deadline.is_some_and(|deadline| 2 * (call.end - call.start) >= deadline - call.start)
}

/// Whether the caller may have lost the shard's owner and a backup, or have heard nothing of it for a second.
pub(super) fn may_be_down(record: &Record, call: &Call, slot: u32) -> bool {
    let faults = Vec::from_iter(record.faults.iter().filter(|fault| is_recent(fault, call)));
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

/// Whether faults may have kept every other host that keeps shards from the caller's.
pub(super) fn may_be_cut_off(record: &Record, call: &Call) -> bool {
    let faults = Vec::from_iter(record.faults.iter().filter(|fault| is_recent(fault, call)));
    let issued = record.tokens.iter().filter(|issue| issue.seen <= call.end);
    let latest = HashMap::from_iter(issued.map(|issue| (*issue.slots.start(), issue)));
    let keepers = latest.values().flat_map(|issue| &issue.group).map(|(host, _)| *host);
    let mut others = keepers.filter(|host| *host != call.host).peekable();
    let may_part = |fault: &Fault, host| {
        use FaultKind::*;
        let is_target = |host| fault.targets.contains(&host);
        let divides = match fault.kind {
            Partition | OneWayPartition => is_target(host) != is_target(call.host),
            // These leave a way around, and so can hide everybody only from a host at one of their ends.
            CutPair | DeadLinks | FlappingLinks if !is_target(call.host) => return false,
            CutPair | DeadLinks | FlappingLinks => is_target(host),
            _ => return may_hide(fault, host, call.host),
        };
        // A node without a shard listens only for the few owners that it probes, which may all be on the other side.
        divides || !owns_throughout(record, call.host, fault.start..=call.end + RECOVERY)
    };
    others.peek().is_some() && others.all(|host| faults.iter().any(|it| may_part(it, host)))
}

/// Whether `host` had some shard for all of that time.
fn owns_throughout(record: &Record, host: Host, time: RangeInclusive<Micros>) -> bool {
    let is_owner = |issue: &Issue| issue.group.first().is_some_and(|(owner, _)| *owner == host);
    record.tokens.iter().filter(|issue| issue.seen < *time.start() && is_owner(issue)).any(|owned| {
        let is_later = |it: &&Issue| (owned.seen..=*time.end()).contains(&it.seen);
        record.tokens.iter().filter(|it| is_later(it) && it.slots.contains(owned.slots.start())).all(is_owner)
    })
}

/// Whether `call` may have felt `fault`.
pub(super) fn is_recent(fault: &Fault, call: &Call) -> bool {
    fault.start <= call.end && call.start <= fault.end + RECOVERY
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
