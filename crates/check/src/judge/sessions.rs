//! Each session is linearizable. This turns calls into events, and a failed search into a broken promise.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::Stamp;

use super::fencing::Loss;
use super::model::{Grant, List, Step};
use super::recovered::Recovery;
use super::search::{Claim, Event, Failure, linearize};
use super::{Verdict, handles};
use crate::Promise;
use crate::record::{Answer, BlockNo, Call, Fault, FaultKind, Micros, Op, SessionNo};

/// How far back a new token or a move is taken to be the cause of a wrong answer.
const SUSPECT: Micros = 2_000_000;
/// How long a session must be idle before it may expire.
const IDLE: Micros = 60_000_000;

pub(super) fn check(verdict: &mut Verdict<'_>, losses: &[Loss]) {
    let mut calls: Vec<&Call> = verdict.record.calls.iter().collect();
    calls.sort_by_key(|call| call.start);
    let recoveries = losses.iter().map(|loss| Recovery::of(verdict.record, loss)).collect();
    let mut histories = Histories { recoveries, ..Histories::default() };
    for &call in &calls {
        if let Op::Append { session, epoch, .. }
        | Op::Resolve { session, epoch, .. }
        | Op::Stream { session, epoch, .. }
        | Op::Context { session, epoch: Some(epoch), .. } = call.op
        {
            histories.uses.entry((session, epoch)).or_default().push(call);
        } else if let Op::Fork { parent, .. } = call.op
            && call.answer.may_have_landed()
        {
            histories.forked.entry(parent).or_insert(call.start);
        } else if let (&Op::Pin { session }, Answer::Done) = (&call.op, &call.answer) {
            histories.pinned.insert(session);
        } else if let Op::Put { blocks, .. } = &call.op
            && call.answer.may_have_landed()
        {
            histories.put.extend(blocks);
        }
    }
    calls.iter().for_each(|call| histories.add(verdict, call));

    for (session, mut events) in histories.events {
        if !histories.pinned.contains(&session) {
            events.extend(expiries(&events));
        }
        let begun = events.first().map_or(0, |event| event.start);
        let explains_move = |it: &&Fault| !verdict.record.migrates && it.kind.hands_over() && it.end >= begun;
        for stop in verdict.record.faults.iter().filter(explains_move) {
            let leave = |&host| Event {
                call: None,
                start: stop.start,
                end: None,
                claim: Claim::Possible(Step::Leave(host)),
            };
            events.extend(stop.targets.iter().map(leave));
        }
        for loss in losses.iter().filter(|loss| loss.slots.contains(&session.slot())) {
            let claim = Claim::Possible(Step::Lose(loss.generation));
            events.push(Event { call: None, start: loss.since, end: None, claim });
        }
        let (index, summary) = match linearize(&events) {
            Ok(()) => continue,
            Err(Failure::Impossible(index)) => {
                (index, "no order of the session's calls explains this answer")
            }
            Err(Failure::Undecided(index)) => {
                (index, "too many calls were in doubt to decide on this answer")
            }
        };
        let call = events[index..]
            .iter()
            .chain(events.iter().rev())
            .find_map(|event| event.call)
            .expect("it has calls");
        verdict.blame(
            suspect(verdict, session, &events, call),
            call,
            format!("{}: {summary}", session.name()),
        );
    }
}

#[derive(Default)]
struct Histories<'a> {
    events: BTreeMap<SessionNo, Vec<Event<'a>>>,
    recoveries: Vec<Recovery<'a>>,
    /// The calls on each handle.
    uses: HashMap<(SessionNo, Stamp), Vec<&'a Call>>,
    /// The event of each handle's last append, if that is unconfirmed.
    in_doubt: HashMap<(SessionNo, Stamp), usize>,
    /// When each parent was first forked.
    forked: HashMap<SessionNo, Micros>,
    /// These never expire. A run pins a session only just after creating it.
    pinned: HashSet<SessionNo>,
    /// These may be found by their keys whatever a session lists.
    put: HashSet<BlockNo>,
    /// The length that each handle last reported.
    lens: HashMap<(SessionNo, Stamp), usize>,
}

impl<'a> Histories<'a> {
    fn add(&mut self, verdict: &mut Verdict<'_>, call: &'a Call) {
        if let (Op::Find { keys } | Op::StreamKeys { keys }, Answer::View { blocks, .. }) =
            (&call.op, &call.answer)
        {
            return self.add_find(call, keys, blocks);
        }
        let Some(session) = call.op.session() else { return };
        let (host, began, migrates) = (call.host, call.start, verdict.record.migrates);
        let step = match (&call.op, &call.answer) {
            (Op::Read { .. }, Answer::View { blocks, stale: true, .. }) if blocks.is_empty() => return,
            (Op::Read { .. }, Answer::View { blocks, stale: true, .. }) => {
                return self.push(session, call, Some(call.end), Claim::Once(0, blocks.clone()));
            }
            (Op::Context { epoch: None, .. }, Answer::View { blocks, .. }) => {
                return self.add_stale_context(session, call, blocks);
            }
            (Op::Context { epoch: Some(epoch), keys, .. }, Answer::View { blocks, .. }) => {
                let own = self.lens.get(&(session, *epoch)).map_or(0, |&len| len.min(blocks.len()));
                return self.add_find(call, &keys[own..], &blocks[own..]);
            }
            (Op::Read { .. }, Answer::View { blocks, missed, .. }) => {
                Step::See { blocks: padded(blocks, blocks.len() + *missed as usize), limit: None }
            }
            (Op::Home { .. }, Answer::Miss(_)) => {
                let overlaps = |fault: &&Fault| fault.start <= call.end && call.start <= fault.end;
                let forgets =
                    verdict.record.faults.iter().filter(|it| it.kind == FaultKind::Forget).filter(overlaps);
                let hosts: Vec<_> = forgets.flat_map(|fault| fault.targets.clone()).collect();
                let step = if hosts.is_empty() { Step::Absent } else { Step::Homeless { hosts, migrates } };
                return self.push(session, call, Some(call.end), Claim::Certain(step));
            }
            (Op::Read { .. }, Answer::Miss(_)) => {
                return self.push(session, call, Some(call.end), Claim::Certain(Step::Absent));
            }
            (Op::Home { .. }, Answer::Home(home)) if migrates => Step::HomeOrMigrated(*home),
            (Op::Home { .. }, Answer::Home(home)) => Step::Home(*home),
            (_, Answer::Refused(_) | Answer::Miss(_)) => return,
            (Op::Move { to, .. }, _) => Step::Move(*to),
            (Op::Free { .. }, _) => Step::Free { ended: call.end },
            (Op::Open { .. } | Op::Turn { .. }, _) => {
                Step::Open { host, began, grant: self.grant(verdict, session, call, &[]) }
            }
            (Op::Fork { parent, blocks: limit, exact, .. }, _) => {
                let grant = self.grant(verdict, session, call, exact.as_deref().unwrap_or_default());
                match (&grant, exact) {
                    (Some(grant), None) => {
                        let step = Step::See { blocks: grant.blocks.clone(), limit: *limit };
                        self.push(*parent, call, Some(call.end), Claim::Certain(step));
                    }
                    (Some(grant), Some(exact)) if grant.blocks.len() != exact.len() => {
                        verdict.blame(Promise::RightBytes, call, "a fork has other versions than it named");
                    }
                    _ => {}
                }
                Step::Create { host, began, grant }
            }
            (&Op::Append { epoch, at, truncate, ref blocks, .. }, _) => {
                if call.answer.is_success() {
                    let (len, end) =
                        (self.lens.entry((session, epoch)).or_default(), at as usize + blocks.len());
                    *len = if truncate { end } else { end.max(*len) };
                }
                let step = Step::Append { epoch, at: at as usize, truncate, blocks: blocks.clone() };
                return self.add_append(session, epoch, call, step);
            }
            _ => return,
        };
        self.push_outcome(session, call, step);
    }

    /// A block that is found by its key still stands in its session, unless it was put or a fork may have it.
    /// One that is stale while the session may have a recovered list has stood there once, and has not been removed.
    fn add_find(&mut self, call: &'a Call, keys: &[u64], blocks: &[BlockNo]) {
        if let Some((&key, &block)) = keys.iter().zip(blocks).rfind(|(_, block)| !self.put.contains(block))
            && let Some((session, at)) = SessionNo::of_key(key)
            && self.forked.get(&session).is_none_or(|&forked| forked > call.end)
        {
            let is_recovered = matches!(call.answer, Answer::View { stale: true, .. })
                && self.recoveries.iter().any(|it| it.may_list(call, session, at, block));
            let claim = match is_recovered {
                true => Claim::Once(at as usize, vec![block]),
                false => Claim::Certain(Step::Holds(at as usize, block)),
            };
            self.push(session, call, Some(call.end), claim);
        }
    }

    /// What a turn that has fallen back is given was put, or its session has listed it.
    fn add_stale_context(&mut self, session: SessionNo, call: &'a Call, blocks: &[BlockNo]) {
        let listed = Vec::from_iter((0..).zip(blocks).filter(|(_, block)| !self.put.contains(block)));
        for (at, &block) in listed {
            self.push(session, call, Some(call.end), Claim::Once(at, vec![block]));
        }
    }

    /// An unconfirmed append and its repeats are one event, since together they may take effect only once.
    fn add_append(&mut self, session: SessionNo, epoch: Stamp, call: &'a Call, step: Step) {
        let events = self.events.entry(session).or_default();
        let is_same = |index: &usize| events[*index].call.is_some_and(|first| first.op == call.op);
        let first = self.in_doubt.remove(&(session, epoch)).filter(is_same);
        if !call.answer.is_success() {
            self.in_doubt.insert((session, epoch), first.unwrap_or(events.len()));
        }
        match first {
            Some(first) if call.answer.is_success() => {
                let start = events[first].start;
                events[first] =
                    Event { call: Some(call), start, end: Some(call.end), claim: Claim::Certain(step) };
            }
            Some(_) => {}
            None => self.push_outcome(session, call, step),
        }
    }

    fn grant(
        &mut self,
        verdict: &mut Verdict<'_>,
        session: SessionNo,
        call: &Call,
        known: &[BlockNo],
    ) -> Option<Grant> {
        let Answer::Handle { incarnation, epoch, len } = call.answer else { return None };
        self.lens.insert((session, epoch), len as usize);
        let uses = self.uses.get(&(session, epoch)).map(Vec::as_slice).unwrap_or_default();
        Some(Grant {
            incarnation,
            epoch,
            blocks: handles::follow(verdict, padded(known, len as usize), uses),
        })
    }

    fn push_outcome(&mut self, session: SessionNo, call: &'a Call, step: Step) {
        if call.answer.is_success() {
            self.push(session, call, Some(call.end), Claim::Certain(step));
        } else {
            self.push(session, call, None, Claim::Possible(step));
        }
    }

    fn push(&mut self, session: SessionNo, call: &'a Call, end: Option<Micros>, claim: Claim) {
        self.events.entry(session).or_default().push(Event {
            call: Some(call),
            start: call.start,
            end,
            claim,
        });
    }
}

/// The session may expire wherever a minute has passed since it was last opened, and until it is opened again.
fn expiries(events: &[Event<'_>]) -> Vec<Event<'static>> {
    let opens = events.iter().filter_map(|event| match &event.claim {
        Claim::Certain(Step::Open { grant, .. } | Step::Create { grant, .. }) => {
            Some((event, grant.as_ref()?.epoch))
        }
        _ => None,
    });
    let expiry =
        |start, end, until| Event { call: None, start, end, claim: Claim::Possible(Step::Expire(until)) };
    let (mut start, mut gaps) = (IDLE, Vec::new());
    for (open, epoch) in opens {
        if open.end > Some(start) {
            gaps.push(expiry(start, open.end, Some(epoch)));
        }
        start = open.start + IDLE;
    }
    gaps.push(expiry(start, None, None));
    gaps
}

fn padded(blocks: &[BlockNo], len: usize) -> List {
    (0..len).map(|position| blocks.get(position).copied()).collect()
}

/// A client cannot see why an answer is wrong, so the promise is named after what happened just before.
fn suspect(verdict: &Verdict<'_>, session: SessionNo, events: &[Event<'_>], call: &Call) -> Promise {
    let lately = call.start.saturating_sub(SUSPECT)..=call.end;
    let last_home =
        events.iter().filter(|event| event.start <= call.end).rev().find_map(|event| match &event.claim {
            Claim::Certain(step @ (Step::Move(_) | Step::Open { .. })) => Some(step),
            _ => None,
        });
    let mut tokens = verdict.record.tokens.iter().filter(|issue| lately.contains(&issue.seen));
    if matches!(last_home, Some(Step::Move(_))) {
        Promise::Moved
    } else if matches!(call.op, Op::Append { .. })
        || tokens.any(|issue| issue.slots.contains(&session.slot()))
    {
        Promise::Fenced
    } else {
        Promise::RightBytes
    }
}
