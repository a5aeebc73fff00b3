//! What a standby copies, and when.
//!
//! It fills idle memory at a limited rate, which falls while processors are short. It takes the largest gap first,
//! and never evicts one standby copy for another.
//! Turns may evict them, from their ends. So a copy is not moved when memory is short: it only falls behind. One that
//! has hardly begun by its session's next append is handed back to its home, which may find a node with more idle memory.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{ChunkSize, NodeId, SessionId};

use super::Offer;
use crate::Time;

/// The traffic of this long can be saved up, since memory becomes idle a whole session at a time.
const BURST: Duration = Duration::from_secs(2);
/// Nobody says that a session was freed to a node that holds none of it, so such an offer ends after this long.
const OFFER_LIFETIME: Duration = Duration::from_secs(60);
/// Without memory, a copy of less than this fraction of its session is declined.
const DECLINE_DIVISOR: u64 = 3;

/// A plan that is later than this has waited for a processor. Timers alone are late by a millisecond or two.
const LATE: Duration = Duration::from_millis(4);
/// That halves the rate, down to this share. Each plan that is on time wins as much back.
const LEAST_SHARE: f64 = 1.0 / 32.0;

/// The sessions for which one node is the standby.
#[derive(Debug, Clone)]
pub struct Replication {
    chunk_size: ChunkSize,
    bytes_per_s: f64,
    /// How much of that the processors have lately had time for.
    share: f64,
    /// A token bucket. Chunks are copied whole, so it can be overdrawn.
    balance: f64,
    planned_at: Time,
    sessions: BTreeMap<SessionId, Accepted>,
}

/// What a node has of a session already.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Holding {
    /// The length of the prefix that is here.
    pub bytes: u64,
    /// How much of that would be here anyway, such as a shared prompt.
    pub shared_bytes: u64,
}

/// What a standby should do now.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Plan {
    /// Sessions for which it is no longer the standby, although no offer has said so.
    pub ended: Vec<SessionId>,
    /// Copies whose homes seem to have failed. They may be only copies, so they go last.
    pub orphans: Vec<SessionId>,
    /// Give each to [`Replication::topped_up`] when it has ended.
    pub top_ups: Vec<TopUp>,
    /// Sessions for which there is no memory, each with the home that should find another standby.
    pub decline: Vec<(NodeId, SessionId)>,
    /// The rate has held something back, so another plan is due even if nothing is offered.
    pub is_throttled: bool,
}

/// A copy to extend.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TopUp {
    /// Its session.
    pub session: SessionId,
    /// How many of the session's first bytes it should have afterwards.
    pub until_bytes: u64,
    charged_bytes: u64,
}

#[derive(Debug, Clone, Copy)]
struct Accepted {
    home: NodeId,
    bytes: u64,
    offered_at: Time,
    /// It has been offered again since the last plan. So it has had its chance, and its home is alive.
    may_decline: bool,
    is_fetching: bool,
}

impl Replication {
    /// No sessions yet. In the long run it fetches no more than `bytes_per_s`.
    pub fn new(now: Time, bytes_per_s: u64, chunk_size: ChunkSize) -> Self {
        let bytes_per_s = bytes_per_s as f64;
        let balance = bytes_per_s * BURST.as_secs_f64();
        Self { chunk_size, bytes_per_s, share: 1.0, balance, planned_at: now, sessions: BTreeMap::new() }
    }

    /// Whether it is the standby of nothing.
    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty()
    }

    /// Replaces the last offer for a session. Returns whether a new [`Self::plan`] is due.
    pub fn offered(&mut self, now: Time, home: NodeId, Offer { session, bytes, standby }: Offer) -> bool {
        let before = self.sessions.remove(&session);
        if standby {
            let is_fetching = before.is_some_and(|before| before.is_fetching);
            let may_decline = before.is_some_and(|before| before.home == home);
            self.sessions
                .insert(session, Accepted { home, bytes, offered_at: now, may_decline, is_fetching });
        }
        standby || before.is_some()
    }

    /// The timer for a plan has fired so much too late.
    pub fn note_lag(&mut self, lag: Duration) {
        let share = if lag > LATE { self.share / 2.0 } else { self.share + LEAST_SHARE };
        self.share = share.clamp(LEAST_SHARE, 1.0);
    }

    /// Spends `idle_bytes` of memory. `holding` gives `None` for a session that is at home here.
    pub fn plan(
        &mut self,
        now: Time,
        mut idle_bytes: u64,
        holding: impl Fn(&SessionId) -> Option<Holding>,
        seems_down: impl Fn(NodeId) -> bool,
    ) -> Plan {
        let earned = self.share * self.bytes_per_s * now.since(self.planned_at).as_secs_f64();
        self.balance = (self.balance + earned).min(self.bytes_per_s * BURST.as_secs_f64());
        self.planned_at = now;

        let (mut plan, mut gaps) = (Plan::default(), Vec::new());
        self.sessions.retain(|session, accepted| {
            let has_lapsed = now.since(accepted.offered_at) >= OFFER_LIFETIME;
            let Some(held) = holding(session).filter(|held| held.bytes > 0 || !has_lapsed) else {
                plan.ended.push(session.clone());
                return false;
            };
            let may_decline = std::mem::take(&mut accepted.may_decline);
            if seems_down(accepted.home) {
                plan.orphans.push(session.clone());
            } else if accepted.bytes > held.bytes && !accepted.is_fetching {
                gaps.push((accepted.bytes - held.bytes, session.clone(), held, may_decline));
            }
            true
        });
        gaps.sort_unstable_by_key(|(gap, ..)| *gap);
        for (gap, session, held, may_decline) in gaps.into_iter().rev() {
            let accepted = self.sessions.get_mut(&session).expect("it was retained");
            // A part of a gap is rounded up to a whole chunk, which must fit too.
            let fitting = if gap <= idle_bytes {
                gap
            } else {
                idle_bytes.saturating_sub(self.chunk_size.bytes() as u64)
            };
            let charged_bytes = fitting.min(self.balance as u64);
            plan.is_throttled |= charged_bytes < fitting;
            if charged_bytes > 0 {
                (accepted.is_fetching, idle_bytes) = (true, idle_bytes - charged_bytes);
                self.balance -= charged_bytes as f64;
                plan.top_ups.push(TopUp { session, until_bytes: held.bytes + charged_bytes, charged_bytes });
            } else if fitting == 0 && may_decline && held.has_hardly_begun(gap) {
                plan.decline.push((accepted.home, session.clone()));
                self.sessions.remove(&session);
                plan.ended.push(session);
            }
        }
        plan
    }

    /// A top-up has ended, after asking peers for `fetched_bytes`. The copy now has `held_bytes`. Returns whether it
    /// has more to fetch.
    pub fn topped_up(&mut self, top_up: TopUp, fetched_bytes: u64, held_bytes: u64) -> bool {
        self.balance += top_up.charged_bytes as f64 - fetched_bytes as f64;
        let Some(accepted) = self.sessions.get_mut(&top_up.session) else { return false };
        accepted.is_fetching = false;
        if held_bytes < top_up.until_bytes {
            // It has been cut or freed, or its home has failed. If it lives on, it is offered again as it grows.
            accepted.bytes = held_bytes;
        }
        accepted.bytes > held_bytes
    }
}

impl Holding {
    fn has_hardly_begun(self, gap: u64) -> bool {
        let own_bytes = self.bytes - self.shared_bytes;
        own_bytes < (own_bytes + gap).div_ceil(DECLINE_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::super::fixtures::{MIB, id, node};
    use super::*;

    const HOME: u64 = 1;
    const FAILED: u64 = 2;
    const UNLIMITED: u64 = 1 << 40;

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    fn offered(bytes_per_s: u64, offers: &[(&str, u64)]) -> Replication {
        let mut replication = Replication::new(at(0), bytes_per_s, ChunkSize::for_memory(0));
        offers.iter().for_each(|&(name, mib)| offer(&mut replication, HOME, name, mib));
        replication
    }

    fn offer(replication: &mut Replication, home: u64, name: &str, mib: u64) {
        replication.offered(at(0), node(home), Offer { session: id(name), bytes: mib * MIB, standby: true });
    }

    fn plan(replication: &mut Replication, ms: u64, idle_mib: u64, held: &[(&str, u64)]) -> Plan {
        let holding = |session: &SessionId| {
            let mib = held.iter().find(|(name, _)| id(name) == *session).map_or(0, |(_, mib)| *mib);
            Some(Holding { bytes: mib * MIB, shared_bytes: 0 })
        };
        replication.plan(at(ms), idle_mib * MIB, holding, |home| home == node(FAILED))
    }

    fn targets(plan: &Plan) -> Vec<(SessionId, u64)> {
        plan.top_ups.iter().map(|it| (it.session.clone(), it.until_bytes / MIB)).collect()
    }

    #[test]
    fn idle_memory_goes_to_the_largest_gap_first_and_a_part_is_better_than_nothing() {
        let mut replication = offered(UNLIMITED, &[("whole", 70), ("behind", 90), ("new", 60)]);
        let plan = plan(&mut replication, 1, 80, &[("whole", 70), ("behind", 50)]);
        assert_eq!(targets(&plan), [(id("new"), 60), (id("behind"), 66)]);
        assert!(plan.ended.is_empty() && !plan.is_throttled);
    }

    #[test]
    fn traffic_keeps_to_the_rate_even_if_every_top_up_is_rounded_up() {
        let (mut replication, mut mib) = (offered(10 * MIB, &[("large", 1000)]), 0);
        for ms in (0..=10_000).step_by(100) {
            let plan = plan(&mut replication, ms, 2000, &[("large", mib)]);
            assert!(plan.is_throttled);
            for top_up in plan.top_ups {
                let before = std::mem::replace(&mut mib, top_up.until_bytes.next_multiple_of(4 * MIB) / MIB);
                assert!(replication.topped_up(top_up, (mib - before) * MIB, mib * MIB));
            }
        }
        assert!((117..=124).contains(&mib), "{mib}");
    }

    #[test]
    fn the_rate_falls_while_plans_are_late_and_returns_once_they_are_not() {
        let mut replication = offered(32 * MIB, &[("large", 1000)]);
        let mut second = |number: u64, lag_ms| {
            (0..40).for_each(|_| replication.note_lag(Duration::from_millis(lag_ms)));
            let top_up = plan(&mut replication, 1000 * number, 2000, &[]).top_ups.remove(0);
            let bytes = top_up.until_bytes;
            replication.topped_up(top_up, bytes, bytes);
            bytes / MIB
        };
        assert_eq!([second(0, 1), second(1, 10), second(2, 1)], [64, 1, 32]);
    }

    #[test]
    fn a_quiet_standby_saves_up_only_two_seconds_of_its_rate() {
        let plan = plan(&mut offered(10 * MIB, &[("large", 1000)]), 30_000, 2000, &[]);
        assert_eq!(targets(&plan), [(id("large"), 20)]);
    }

    #[test]
    fn without_memory_only_a_copy_that_has_hardly_begun_by_the_next_offer_is_declined() {
        let offers = [("half", 80), ("half", 90), ("hardly", 80), ("hardly", 90), ("new", 90)];
        let plan = plan(&mut offered(UNLIMITED, &offers), 1, 0, &[("half", 45), ("hardly", 20)]);
        let decline = vec![(node(HOME), id("hardly"))];
        assert_eq!(plan, Plan { ended: vec![id("hardly")], decline, ..Plan::default() });
    }

    #[test]
    fn a_shared_prompt_is_no_beginning() {
        let holding = |_: &SessionId| Some(Holding { bytes: 40 * MIB, shared_bytes: 40 * MIB });
        let mut replication = offered(UNLIMITED, &[("fork", 45), ("fork", 50)]);
        assert_eq!(replication.plan(at(1), 0, holding, |_| false).decline.len(), 1);
    }

    #[test]
    fn what_is_left_of_a_copy_is_kept_while_its_home_says_nothing() {
        let mut replication = offered(UNLIMITED, &[("evicted", 80), ("evicted", 90)]);
        plan(&mut replication, 1, 0, &[("evicted", 90)]);
        assert_eq!(plan(&mut replication, 2, 0, &[("evicted", 10)]).ended, []);
    }

    #[test]
    fn a_copy_whose_home_seems_down_is_neither_extended_nor_declined() {
        let mut replication = offered(UNLIMITED, &[]);
        [80, 90].into_iter().for_each(|mib| offer(&mut replication, FAILED, "orphan", mib));
        let expected = Plan { orphans: vec![id("orphan")], ..Plan::default() };
        for idle_mib in [0, 500] {
            assert_eq!(plan(&mut replication, 0, idle_mib, &[("orphan", 10)]), expected);
        }
    }

    #[test]
    fn a_copy_that_cannot_fetch_its_last_blocks_keeps_the_others_and_a_freed_one_lapses() {
        let (mut replication, held) = (offered(UNLIMITED, &[("cut", 50), ("freed", 50)]), [("cut", 48)]);
        for (top_up, mib) in plan(&mut replication, 1, 500, &held).top_ups.into_iter().zip([0, 48]) {
            assert!(!replication.topped_up(top_up, 0, mib * MIB));
        }
        assert_eq!(plan(&mut replication, 2, 500, &held).top_ups, []);
        assert_eq!(plan(&mut replication, 60_000, 500, &held).ended, [id("freed")]);
    }

    #[test]
    fn an_offer_during_a_top_up_is_taken_up_after_it() {
        let mut replication = offered(UNLIMITED, &[("agent", 10)]);
        let first = plan(&mut replication, 1, 500, &[]).top_ups.remove(0);
        offer(&mut replication, HOME, "agent", 20);
        assert_eq!(plan(&mut replication, 2, 500, &[]).top_ups, []);
        assert!(replication.topped_up(first, 10 * MIB, 10 * MIB));
        assert_eq!(targets(&plan(&mut replication, 3, 500, &[("agent", 10)])), [(id("agent"), 20)]);
    }
}
