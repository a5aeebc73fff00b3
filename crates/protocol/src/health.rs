//! When a host that still answers counts as *degraded*: its link is slow or loses large packets, or it is starved or keeps stalling.
//!
//! Real traffic raises the suspicion ([`Delays`]), and proves nothing, since the caller or the whole cluster may be what is
//! slow. An [`Examination`] decides. It compares the suspect with other hosts at the same moments, so it finds nobody
//! degraded when all are. Both go by the time waited, since stalls make a tail however many exchanges are prompt in between.
//! The verdict is a hint: a wrong one costs a change of owners. See `journal/gray-failures.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{Member, NodeId};

use crate::Time;
use crate::directory::Topology;

/// A probe and its answer each carry this much, which is more than any packet does.
pub const PROBE_BYTES: usize = 16 << 10;
/// An exchange of at most that size is late after this long. That is far beyond any round trip in a data centre.
const LATE: Duration = Duration::from_millis(10);
/// The length of an examination's round, and so the longest that a probe is waited for.
pub const ROUND: Duration = Duration::from_millis(250);
const ROUNDS: u32 = 12;
/// No host is marked sooner,
const LEAST_ROUNDS: u32 = 2 * ROUNDS / 3;
/// nor unless it is both late and heard in so many. One that is dead, paused once or cut off is left to the leases.
const HEARD_ROUNDS: u32 = ROUNDS / 4;
/// A mark is lifted after so many times as many rounds, if no more than so many of them had no answer.
const PROBATION: u32 = 4;
/// A host is degraded if it is late on average, and takes this many times as long as the others do.
const SLOWER: u32 = 8;
/// To lose its mark it must be this many times quicker than that.
const MARGIN: u32 = 2;
/// Traffic must be late for this long before a complaint, and a node makes no more than one in this time.
const SUSPICION: Duration = ROUND.saturating_mul(LEAST_ROUNDS);
/// The pause between two examinations by one node.
pub const REST: Duration = ROUND.saturating_mul(2 * ROUNDS);
/// A peer's lateness is forgotten if nothing is exchanged with it for this long.
const MEMORY: Duration = REST.saturating_mul(10);
/// A complaint takes so many late exchanges.
const LEAST_LATE: u32 = 3;
/// At most one in so many members is marked. If more are slow, taking their work away would slow the rest.
const MEMBERS_PER_MARK: usize = 8;
const EXAMINERS: usize = 2;
const CONTROLS: usize = 3;

/// The peers whose exchanges with this node have lately been late on average.
#[derive(Debug, Default)]
pub struct Delays {
    /// Payloads are counted apart, or prompt beats would hide a link that is slow only for them.
    streaks: BTreeMap<(NodeId, bool), Streak>,
    quiet_until: Time,
}

#[derive(Debug)]
struct Streak {
    since: Time,
    last: Time,
    late: u32,
    /// By how much its exchanges have taken longer than they may, all in all. It ends when prompt ones have made up for that.
    excess: Duration,
}

/// The rounds of one examination so far.
#[derive(Debug, Default)]
pub struct Examination {
    rounds: u32,
    heard_late: u32,
    unanswered: u32,
    /// The times of all rounds together.
    suspect: Duration,
    controls: [Duration; CONTROLS],
}

/// One round: the suspect and some other hosts were probed at once, twice. The longer time counts.
#[derive(Debug)]
pub struct Round {
    /// How long the suspect took, if it answered.
    pub suspect: Option<Duration>,
    /// The same for the others.
    pub controls: Vec<Option<Duration>>,
    /// Anything at all has come from the suspect meanwhile.
    pub was_heard: bool,
}

impl Delays {
    /// An exchange of `bytes` with `peer` has taken this long, or has so far. Returns whether to complain of it.
    pub fn note(&mut self, now: Time, peer: NodeId, took: Duration, bytes: usize) -> bool {
        let (key, probes) = ((peer, bytes > PROBE_BYTES), (bytes / PROBE_BYTES).max(1));
        let took = took / probes.try_into().unwrap_or(u32::MAX);
        if took <= LATE {
            match self.streaks.get_mut(&key) {
                Some(streak) if streak.excess > LATE => streak.excess -= LATE,
                Some(_) => drop(self.streaks.remove(&key)),
                None => {}
            }
            return false;
        }
        if !self.streaks.contains_key(&key) {
            self.streaks.retain(|_, streak| now.since(streak.last) < MEMORY);
        }
        let new = Streak { since: now, last: now, late: 0, excess: Duration::ZERO };
        let streak = self.streaks.entry(key).or_insert(new);
        (streak.last, streak.late) = (now, streak.late.saturating_add(1));
        streak.excess = ROUND.min(streak.excess + (took - LATE));
        let is_due =
            streak.late >= LEAST_LATE && now.since(streak.since) >= SUSPICION && now >= self.quiet_until;
        if is_due {
            self.streaks.remove(&key);
            self.quiet_until = now + SUSPICION;
        }
        is_due
    }
}

impl Examination {
    /// Takes a round about a host that `is_marked`, or is not. Once that is decided, says whether it is degraded.
    ///
    /// It takes more to lift a mark than to avoid one, so that a host on the edge does not come and go.
    pub fn add(&mut self, is_marked: bool, Round { suspect, controls, was_heard }: Round) -> Option<bool> {
        let took = suspect.unwrap_or(ROUND);
        self.rounds += 1;
        self.suspect += took;
        self.heard_late += u32::from(took > LATE && was_heard);
        self.unanswered += u32::from(suspect.is_none());
        self.controls.iter_mut().zip(&controls).for_each(|(sum, took)| *sum += took.unwrap_or(ROUND));
        let mut others = Vec::from_iter(self.controls.into_iter().take(controls.len()));
        others.sort_unstable();
        let usual = others.get(others.len() / 2).map_or(Duration::ZERO, |sum| *sum / self.rounds);
        let limit = LATE.max(usual * SLOWER);
        match is_marked {
            true if self.unanswered > PROBATION => Some(true),
            true => (self.rounds == ROUNDS * PROBATION).then(|| self.suspect / self.rounds > limit / MARGIN),
            false if others.is_empty() => Some(false),
            false if self.suspect / self.rounds <= limit => (self.rounds >= ROUNDS / 2).then_some(false),
            false if self.rounds >= LEAST_ROUNDS && self.heard_late >= HEARD_ROUNDS => Some(true),
            false => (self.rounds == ROUNDS).then_some(false),
        }
    }
}

impl Topology {
    /// Whether the record of this process marks it as degraded.
    pub fn is_degraded(&self, node: NodeId) -> bool {
        self.member(node.key).is_some_and(|member| member.id == node && member.degraded)
    }

    /// The nodes that must all find `suspect` degraded, so that one bad path marks nobody.
    ///
    /// An owner's are its backups, which go on hearing its beats even if it hears nothing. Other owners come next.
    pub fn examiners_of(&self, suspect: NodeId, seems_dead: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let backups = self.shards().find(|it| it.owner == suspect).map_or(&[][..], |it| &it.backups);
        let others = |are_owners| {
            let others = self.successors(suspect.key).filter(|it| !backups.contains(&it.id));
            others.filter(move |it| self.is_owner(it.id) == are_owners)
        };
        let others = others(true).chain(others(false));
        let members = backups.iter().filter_map(|it| self.member(it.key)).chain(others);
        self.fit_beside(suspect, members, seems_dead).take(EXAMINERS).collect()
    }

    /// The nodes with which `examiner` compares `suspect`.
    ///
    /// They are owners if there is any. A member without shards may have vanished unnoticed, and beside the dead nobody is slow.
    pub fn controls_for(
        &self,
        examiner: NodeId,
        suspect: NodeId,
        seems_dead: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let fit = || self.fit_beside(suspect, self.successors(examiner.key), &seems_dead);
        let are_owners = fit().any(|it| self.is_owner(it));
        fit().filter(|it| self.is_owner(*it) == are_owners).take(CONTROLS).collect()
    }

    /// Whether one more member may be marked.
    pub fn has_room_for_a_mark(&self, seems_dead: impl Fn(NodeId) -> bool) -> bool {
        let marked = self.members().filter(|it| it.degraded && !it.draining && !seems_dead(it.id)).count();
        marked < (self.members().len() / MEMBERS_PER_MARK).max(1)
    }

    fn fit_beside<'a>(
        &'a self,
        suspect: NodeId,
        members: impl Iterator<Item = &'a Member>,
        seems_dead: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = NodeId> {
        let host = self.member(suspect.key).map(|it| &it.host);
        let is_fit =
            move |it: &&Member| Some(&it.host) != host && !it.degraded && !it.draining && !it.stopping;
        members.filter(is_fit).map(|it| it.id).filter(move |it| !seems_dead(*it))
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, NodeKey};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// `round` gives the suspect's milliseconds, the others', and whether the suspect was heard.
    fn is_degraded(is_marked: bool, round: impl Fn(u32) -> (Option<u32>, Option<u32>, bool)) -> bool {
        let mut examination = Examination::default();
        let mut rounds = (0..PROBATION * ROUNDS).map(round).map(|(suspect, others, was_heard)| Round {
            suspect: suspect.map(|it| it * MS),
            controls: vec![others.map(|it| it * MS); CONTROLS],
            was_heard,
        });
        rounds.find_map(|round| examination.add(is_marked, round)).unwrap()
    }

    #[test]
    fn only_a_living_host_that_is_far_slower_than_the_others_is_marked() {
        assert!(is_degraded(false, |_| (Some(30), Some(1), true)));
        assert!(is_degraded(false, |_| (None, Some(1), true)));
        assert!(is_degraded(false, |at| (Some(if at % 3 == 2 { 100 } else { 1 }), Some(1), true)));

        assert!(!is_degraded(false, |at| (Some(if at == 2 { 240 } else { 1 }), Some(1), true)));
        assert!(!is_degraded(false, |at| (Some(at % 2 * 200), Some((at + 1) % 2 * 200), true)));
        assert!(!is_degraded(false, |_| (Some(9), Some(0), true)));
        assert!(!is_degraded(false, |_| (Some(200), Some(40), true)));
        assert!(!is_degraded(false, |_| (None, None, true)));
        for pause in 0..=ROUNDS {
            assert!(!is_degraded(false, |at| ((at > pause).then_some(1), Some(1), at >= pause)));
        }
    }

    #[test]
    fn a_mark_stays_until_nearly_every_probe_is_prompt() {
        assert!(is_degraded(true, |at| (Some(if at % 4 == 0 { 30 } else { 1 }), Some(1), true)));
        assert!(is_degraded(true, |_| (None, None, false)));
        assert!(!is_degraded(true, |at| (Some(if at == 5 { 30 } else { 1 }), Some(1), true)));
    }

    #[test]
    fn only_lasting_lateness_is_complained_of_and_beats_do_not_hide_slow_payloads() {
        let peer = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
        let complaints = |exchange: fn(u32) -> (u32, usize)| {
            let mut delays = Delays::default();
            let mut note =
                |at: u32| delays.note(Time(at * 50 * MS), peer, exchange(at).0 * MS, exchange(at).1);
            (0..100).filter(|at| note(*at)).count()
        };

        assert_eq!(complaints(|at| (if at < 30 { 500 } else { 1 }, 0)), 0);
        assert_eq!(complaints(|at| (if at % 4 == 0 { 15 } else { 1 }, 0)), 0);
        assert_eq!(complaints(|at| (if at % 8 == 0 { 200 } else { 1 }, 0)), 2);
        assert_eq!(complaints(|_| (100, 1 << 20)), 0);
        assert_eq!(complaints(|_| (20, 0)), 2);
        assert_eq!(complaints(|at| if at % 20 == 0 { (900, 1 << 20) } else { (1, 0) }), 1);
    }
}
