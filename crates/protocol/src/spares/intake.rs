//! A node's choice among the offers that it has had.
//!
//! Heads come first. The node finds the lowest *level* at which it can keep all but the last `level` bytes of
//! every session, so that no turn that comes here fetches more than that. The level is somewhat lower for a
//! session that takes more turns, and so changes host more often.
//!
//! Standbys get the memory that is left, the largest first. If there is too little for all, a crash then costs
//! several short recomputations instead of a very long one. Changing one's mind costs a transfer, so a standby that
//! is here already counts double, and may outgrow the budget a little.
//!
//! A standby is given up only once its home has agreed. A home that does not answer, or that others have found
//! silent, has probably failed. Then this copy is the only one, so it moves to the front.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tensorkeel_core::{NodeId, SessionId};

use super::pace::Pace;
use super::{MIN_STEP_BYTES, Offer};

/// A session's level is the node's, over its relative pace to this power.
const PACE_EXPONENT: f64 = 0.35;
/// An offer lapses after this many others, unless some of it is here. Nobody says
/// that a session was freed to a node that holds none of it.
const MAX_IDLE_OFFERS: u64 = 2048;

/// The standing offers to one node.
#[derive(Debug, Clone)]
pub struct Intake {
    quick_bytes: u64,
    offers: BTreeMap<SessionId, Standing>,
    offers_had: u64,
}

/// The memory that a node has for spares.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Budget {
    /// What it may fill.
    pub bytes: u64,
    /// How much more the standbys that are here already may take.
    pub grace_bytes: u64,
}

/// What a node has of a session already.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Holding {
    /// The length of the prefix that is here.
    pub bytes: u64,
    /// How much of that would be here anyway, such as a shared prompt.
    pub shared_bytes: u64,
}

/// What a node should keep.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Plan {
    /// How many of each session's first bytes. These are the last spares to be evicted, and go from the end.
    pub keep: Vec<(SessionId, u64)>,
    /// Those of them that are worth a fetch now, the largest gap first.
    pub fetch: Vec<(SessionId, u64)>,
    /// Sessions for which there is no room, each with the home that should find another standby.
    pub decline: Vec<(NodeId, SessionId)>,
}

#[derive(Debug, Clone, Copy)]
struct Standing {
    bytes: u64,
    pace: Pace,
    standby: Option<Standby>,
}

/// An offer while it is being weighed.
struct Candidate<'a> {
    session: &'a SessionId,
    standing: &'a mut Standing,
    held: Holding,
    /// Its level over the node's.
    scale: f64,
}

#[derive(Debug, Clone, Copy)]
struct Standby {
    /// False from when this node asks to be relieved until the home answers.
    home_answers: bool,
    home: NodeId,
}

impl Intake {
    /// No offers yet. See [`super::quick_bytes`].
    pub fn new(quick_bytes: u64) -> Self {
        Self { quick_bytes, offers: BTreeMap::new(), offers_had: 0 }
    }

    /// Replaces the standing offer for a session. Returns whether a new [`Intake::plan`] is due, which it is
    /// unless no offer for the session stood before or stands now.
    pub fn offered(&mut self, home: NodeId, Offer { session, bytes, standby }: Offer) -> bool {
        self.offers_had += 1;
        let replaced = self.offers.remove(&session);
        let pace = match replaced {
            Some(Standing { mut pace, .. }) => {
                pace.turned(self.offers_had);
                pace
            }
            None => Pace::new(self.offers_had),
        };
        let standby = standby.then_some(Standby { home_answers: true, home });
        let stands = standby.is_some() || bytes > self.quick_bytes;
        if stands {
            self.offers.insert(session, Standing { bytes, pace, standby });
        }
        stands || replaced.is_some()
    }

    /// No more than `held_bytes` of the session can be had. It has been cut or freed, or its home has failed, and
    /// so a standby keeps what it has.
    pub fn fell_short(&mut self, session: &SessionId, held_bytes: u64) {
        match self.offers.get_mut(session) {
            Some(standing) if standing.standby.is_some() && held_bytes > 0 => standing.bytes = held_bytes,
            _ => _ = self.offers.remove(session),
        }
    }

    /// Divides `budget` among the offers. `holding` gives `None` for a session that is no spare here.
    pub fn plan(
        &mut self,
        budget: Budget,
        holding: impl Fn(&SessionId) -> Option<Holding>,
        seems_down: impl Fn(NodeId) -> bool,
    ) -> Plan {
        let (now, sessions, quick_bytes) = (self.offers_had, self.offers.len(), self.quick_bytes);
        self.offers.retain(|session, standing| {
            standing.standby.is_some()
                || standing.pace.idle(now) < MAX_IDLE_OFFERS
                || holding(session).is_some_and(|held| held.bytes > 0)
        });
        let mut offers = Vec::with_capacity(sessions);
        for (session, standing) in &mut self.offers {
            // A session that is at home here keeps its pace for when it leaves.
            let Some(held) = holding(session) else {
                standing.standby = None;
                continue;
            };
            let scale = standing.pace.relative(now, sessions).powf(-PACE_EXPONENT);
            offers.push(Candidate { session, standing, held, scale });
        }
        offers.sort_by_cached_key(|offer| offer.precedence(&seems_down));

        let cost = |level: u64| -> u64 {
            offers.iter().map(|it| it.head(level, quick_bytes).saturating_sub(it.held.shared_bytes)).sum()
        };
        let highest =
            offers.iter().map(|it| (it.standing.bytes as f64 / it.scale) as u64 + 2).max().unwrap_or(0);
        let level = lowest(0, highest, |level| cost(level) <= budget.bytes);
        let mut left = budget.bytes.saturating_sub(cost(level)) + budget.grace_bytes;

        let (mut plan, mut gaps) = (Plan::default(), Vec::new());
        for offer in offers {
            let mut keep = offer.head(level, quick_bytes);
            let must_leave = if offer.is_mostly_here() { 0 } else { budget.grace_bytes };
            let Candidate { session, standing, held, .. } = offer;
            if let Some(standby) = &mut standing.standby {
                // Nothing more can be had from a home that is silent.
                let whole = if standby.home_answers { standing.bytes } else { held.bytes };
                match left.checked_sub(whole.saturating_sub(keep.max(held.shared_bytes))) {
                    Some(rest) if whole > 0 && (rest >= must_leave || !standby.home_answers) => {
                        (left, keep) = (rest, whole)
                    }
                    _ if !standby.home_answers => standing.standby = None,
                    _ => {
                        standby.home_answers = false;
                        plan.decline.push((standby.home, session.clone()));
                        keep = keep.max(held.bytes);
                    }
                }
            }
            // The level moves with every turn, and a head should not chase each ripple.
            let step =
                if keep >= standing.bytes { 1 } else { MIN_STEP_BYTES.max((standing.bytes - keep) / 32) };
            if keep >= held.bytes + step {
                gaps.push((keep - held.bytes, session.clone(), keep));
            }
            plan.keep.push((session.clone(), keep));
        }
        self.offers.retain(|_, standing| standing.standby.is_some() || standing.bytes > self.quick_bytes);
        gaps.sort_unstable();
        plan.fetch = gaps.into_iter().rev().map(|(_, session, keep)| (session, keep)).collect();
        plan
    }
}

impl Candidate<'_> {
    /// The lowest keeps its place first.
    fn precedence(&self, seems_down: impl Fn(NodeId) -> bool) -> Option<(bool, Reverse<u64>)> {
        let Standby { home_answers, home } = self.standing.standby?;
        let weight = self.standing.bytes.saturating_mul(if self.is_mostly_here() { 2 } else { 1 });
        Some((home_answers && !seems_down(home), Reverse(weight)))
    }

    fn is_mostly_here(&self) -> bool {
        self.held.bytes >= self.standing.bytes / 2
    }

    /// How many of its first bytes are kept at the node's `level`.
    fn head(&self, level: u64, quick_bytes: u64) -> u64 {
        self.standing.bytes.saturating_sub(quick_bytes.max((level as f64 * self.scale) as u64))
    }
}

/// The lowest value from `low` on that `fits`, given that `high` and everything above one that fits do.
fn lowest(mut low: u64, mut high: u64, fits: impl Fn(u64) -> bool) -> u64 {
    while low < high {
        let middle = low.midpoint(high);
        if fits(middle) { high = middle } else { low = middle + 1 }
    }
    low
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, Name, Namespace, NodeKey};

    use super::*;

    const MIB: u64 = 1 << 20;
    const HOME: NodeId = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };

    fn id(name: &str) -> SessionId {
        SessionId { name: Name::new(name).unwrap(), namespace: Namespace::new("model").unwrap() }
    }

    fn intake(offers: &[(&str, u64, bool)]) -> Intake {
        let mut intake = Intake::new(100 * MIB);
        for &(name, mib, standby) in offers {
            intake.offered(HOME, Offer { session: id(name), bytes: mib * MIB, standby });
        }
        intake
    }

    fn holding(held: &[(&str, u64)]) -> impl Fn(&SessionId) -> Option<Holding> {
        |session| {
            let mib = held.iter().find(|(name, _)| id(name) == *session).map_or(0, |(_, mib)| *mib);
            Some(Holding { bytes: mib * MIB, shared_bytes: 0 })
        }
    }

    fn budget(mib: u64) -> Budget {
        Budget { bytes: mib * MIB, grace_bytes: 0 }
    }

    fn plan(intake: &mut Intake, mib: u64, held: &[(&str, u64)]) -> Plan {
        intake.plan(budget(mib), holding(held), |_| false)
    }

    #[test]
    fn memory_goes_to_the_heads_of_the_largest_sessions() {
        let mut intake = intake(&[("huge", 900, false), ("large", 600, false), ("medium", 300, false)]);
        let plan = plan(&mut intake, 500, &[]);
        let [(first, huge), (second, large)] = &plan.fetch[..] else { panic!("{plan:?}") };
        assert_eq!([first, second], [&id("huge"), &id("large")]);
        assert!(huge.abs_diff(400 * MIB) < 25 * MIB && (499 * MIB..=500 * MIB).contains(&(huge + large)));
    }

    #[test]
    fn a_declined_standby_may_hold_more_than_its_session_has_left() {
        let plan = plan(&mut intake(&[("rewound", 50, true)]), 0, &[("rewound", 80)]);
        assert_eq!((plan.decline.len(), plan.fetch.len()), (1, 0));
    }

    #[test]
    fn sessions_of_one_pace_are_cut_at_one_level() {
        let round = [("huge", 900, false), ("large", 600, false), ("medium", 300, false)];
        let mut intake = intake(&round);
        intake.offers.values_mut().for_each(|standing| standing.pace = Pace::new(3));
        let plan = plan(&mut intake, 500, &[]);
        assert_eq!(plan.fetch, [(id("huge"), 400 * MIB), (id("large"), 100 * MIB)]);
    }

    #[test]
    fn a_session_that_takes_more_turns_gets_a_longer_head() {
        let mut offers = vec![("fast", 600, false); 10];
        offers.insert(0, ("slow", 600, false));
        let plan = plan(&mut intake(&offers), 400, &[]);
        let [(first, fast), (_, slow)] = &plan.fetch[..] else { panic!("{plan:?}") };
        assert!(*first == id("fast") && *fast > 3 * slow, "{plan:?}");
    }

    #[test]
    fn an_offer_that_is_never_taken_up_or_renewed_lapses() {
        let mut offers = vec![("alive", 600, false); MAX_IDLE_OFFERS as usize];
        offers.insert(0, ("freed", 200, false));
        assert_eq!(plan(&mut intake(&offers), 0, &[]).keep, [(id("alive"), 0)]);
    }

    #[test]
    fn a_session_too_small_for_a_head_calls_for_a_plan_only_as_a_standby_begins_or_ends() {
        let mut intake = intake(&[]);
        let is_due = |standby| intake.offered(HOME, Offer { session: id("small"), bytes: MIB, standby });
        assert_eq!([false, true, false, false].map(is_due), [false, true, true, false]);
    }

    #[test]
    fn standbys_get_what_is_left_the_largest_first() {
        let mut intake =
            intake(&[("early", 50, true), ("late", 60, true), ("large", 300, false), ("tiny", 10, true)]);
        let plan = plan(&mut intake, 280, &[]);
        assert_eq!(plan.fetch, [(id("large"), 200 * MIB), (id("late"), 60 * MIB), (id("tiny"), 10 * MIB)]);
        assert_eq!(plan.decline, [(HOME, id("early"))]);
    }

    #[test]
    fn a_standby_that_is_here_yields_only_to_one_of_twice_its_size() {
        let declined =
            |mib| plan(&mut intake(&[("here", 30, true), ("new", mib, true)]), 70, &[("here", 30)]).decline;
        assert_eq!([55, 65].map(declined), [[(HOME, id("new"))], [(HOME, id("here"))]]);
    }

    #[test]
    fn only_a_standby_that_is_here_may_outgrow_the_budget() {
        let budget = Budget { grace_bytes: 10 * MIB, ..budget(45) };
        let is_kept = |mib| {
            intake(&[("one", 50, true)]).plan(budget, holding(&[("one", mib)]), |_| false).decline.is_empty()
        };
        assert_eq!([0, 40].map(is_kept), [false, true]);
    }

    #[test]
    fn a_standby_whose_home_does_not_answer_displaces_a_larger_one() {
        let mut intake = intake(&[("larger", 55, true), ("orphan", 50, true)]);
        let mut declined = || plan(&mut intake, 60, &[("larger", 55), ("orphan", 50)]).decline;
        assert_eq!(declined(), [(HOME, id("orphan"))]);
        assert_eq!(declined(), [(HOME, id("larger"))]);
    }

    #[test]
    fn a_standby_whose_home_seems_down_is_evicted_last_even_before_memory_is_short() {
        let failed = NodeId { key: NodeKey(2), ..HOME };
        let mut intake = intake(&[("larger", 55, true)]);
        intake.offered(failed, Offer { session: id("orphan"), bytes: 20 * MIB, standby: true });
        let plan =
            intake.plan(budget(100), holding(&[("larger", 55), ("orphan", 20)]), |home| home == failed);
        assert_eq!(plan.keep, [(id("orphan"), 20 * MIB), (id("larger"), 55 * MIB)]);
    }

    #[test]
    fn a_standby_that_cannot_fetch_its_last_blocks_keeps_the_others() {
        let mut intake = intake(&[("orphan", 50, true), ("freed", 50, true), ("head", 300, false)]);
        let held = [("orphan", 48), ("freed", 0), ("head", 100)];
        held.iter().for_each(|(name, mib)| intake.fell_short(&id(name), mib * MIB));
        let plan = plan(&mut intake, 500, &held);
        assert_eq!(plan, Plan { keep: vec![(id("orphan"), 48 * MIB)], ..Plan::default() });
    }

    #[test]
    fn a_shared_prompt_costs_nothing_and_what_is_here_is_not_fetched() {
        let mut intake = intake(&[("one", 50, true), ("two", 50, true)]);
        let plan =
            intake.plan(budget(20), |_| Some(Holding { bytes: 50 * MIB, shared_bytes: 40 * MIB }), |_| false);
        assert_eq!((plan.keep.len(), plan.fetch.len(), plan.decline.len()), (2, 0, 0));
    }
}
