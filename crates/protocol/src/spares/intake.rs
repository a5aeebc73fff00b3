//! A node's choice among the offers that it has had.
//!
//! The largest sessions come first. If there is too little memory for all, a crash then costs
//! several short recomputations instead of a very long one. Changing one's mind costs a transfer, so a standby that
//! is here already counts double, and may outgrow the budget a little.
//!
//! A standby is given up only once its home has agreed. A home that does not answer, or that others have found
//! silent, has probably failed. Then this copy is the only one, so it moves to the front.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tensorkeel_core::{NodeId, SessionId};

use super::Offer;

/// The standing offers to one node.
#[derive(Debug, Clone, Default)]
pub struct Intake {
    offers: BTreeMap<SessionId, Standby>,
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
    /// Sessions that do not fit, each with the home that should find another standby.
    pub decline: Vec<(NodeId, SessionId)>,
}

#[derive(Debug, Clone, Copy)]
struct Standby {
    bytes: u64,
    home: NodeId,
    /// False from when this node asks to be relieved until the home answers.
    home_answers: bool,
}

impl Intake {
    /// Replaces the standing offer for a session. Returns whether a new [`Intake::plan`] is due, which it is
    /// unless no offer for the session stood before or stands now.
    pub fn offered(&mut self, home: NodeId, Offer { session, bytes, standby }: Offer) -> bool {
        if !standby {
            return self.offers.remove(&session).is_some();
        }
        self.offers.insert(session, Standby { bytes, home, home_answers: true });
        true
    }

    /// No more than `held_bytes` of the session can be had. It has been cut or freed, or its home has failed, and
    /// so a standby keeps what it has.
    pub fn fell_short(&mut self, session: &SessionId, held_bytes: u64) {
        match self.offers.get_mut(session) {
            Some(standby) if held_bytes > 0 => standby.bytes = held_bytes,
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
        let with_holding = |(session, standby)| Some((holding(&session)?, session, standby));
        let mut offers =
            Vec::from_iter(std::mem::take(&mut self.offers).into_iter().filter_map(with_holding));
        offers.sort_by_cached_key(|(held, _, standby): &(_, _, Standby)| {
            let weight = standby.bytes.saturating_mul(if standby.is_mostly(*held) { 2 } else { 1 });
            (standby.home_answers && !seems_down(standby.home), Reverse(weight))
        });

        let (mut plan, mut gaps, mut left) = (Plan::default(), Vec::new(), budget.bytes + budget.grace_bytes);
        for (held, session, mut standby) in offers {
            let must_leave = if standby.is_mostly(held) { 0 } else { budget.grace_bytes };
            // Nothing more can be had from a home that is silent.
            let whole = if standby.home_answers { standby.bytes } else { held.bytes };
            let keep = match left.checked_sub(whole.saturating_sub(held.shared_bytes)) {
                Some(rest) if whole > 0 && (rest >= must_leave || !standby.home_answers) => {
                    left = rest;
                    whole
                }
                _ if !standby.home_answers => continue,
                _ => {
                    standby.home_answers = false;
                    plan.decline.push((standby.home, session.clone()));
                    held.bytes
                }
            };
            if keep > held.bytes {
                gaps.push((keep - held.bytes, session.clone(), keep));
            }
            plan.keep.push((session.clone(), keep));
            self.offers.insert(session, standby);
        }
        gaps.sort_unstable();
        plan.fetch = gaps.into_iter().rev().map(|(_, session, keep)| (session, keep)).collect();
        plan
    }
}

impl Standby {
    fn is_mostly(&self, held: Holding) -> bool {
        held.bytes >= self.bytes / 2
    }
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

    fn intake(offers: &[(&str, u64)]) -> Intake {
        let mut intake = Intake::default();
        for &(name, mib) in offers {
            intake.offered(HOME, Offer { session: id(name), bytes: mib * MIB, standby: true });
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
    fn a_declined_standby_may_hold_more_than_its_session_has_left() {
        let plan = plan(&mut intake(&[("rewound", 50)]), 0, &[("rewound", 80)]);
        assert_eq!((plan.decline.len(), plan.fetch.len()), (1, 0));
    }

    #[test]
    fn an_offer_calls_for_a_plan_only_as_a_standby_begins_or_ends() {
        let mut intake = intake(&[]);
        let is_due = |standby| intake.offered(HOME, Offer { session: id("small"), bytes: MIB, standby });
        assert_eq!([false, true, false, false].map(is_due), [false, true, true, false]);
    }

    #[test]
    fn the_largest_standbys_come_first() {
        let mut intake = intake(&[("early", 50), ("late", 60), ("tiny", 10)]);
        let plan = plan(&mut intake, 80, &[]);
        assert_eq!(plan.fetch, [(id("late"), 60 * MIB), (id("tiny"), 10 * MIB)]);
        assert_eq!(plan.decline, [(HOME, id("early"))]);
    }

    #[test]
    fn a_standby_that_is_here_yields_only_to_one_of_twice_its_size() {
        let declined = |mib| plan(&mut intake(&[("here", 30), ("new", mib)]), 70, &[("here", 30)]).decline;
        assert_eq!([55, 65].map(declined), [[(HOME, id("new"))], [(HOME, id("here"))]]);
    }

    #[test]
    fn only_a_standby_that_is_here_may_outgrow_the_budget() {
        let budget = Budget { grace_bytes: 10 * MIB, ..budget(45) };
        let is_kept =
            |mib| intake(&[("one", 50)]).plan(budget, holding(&[("one", mib)]), |_| false).decline.is_empty();
        assert_eq!([0, 40].map(is_kept), [false, true]);
    }

    #[test]
    fn a_standby_whose_home_does_not_answer_displaces_a_larger_one() {
        let mut intake = intake(&[("larger", 55), ("orphan", 50)]);
        let mut declined = || plan(&mut intake, 60, &[("larger", 55), ("orphan", 50)]).decline;
        assert_eq!(declined(), [(HOME, id("orphan"))]);
        assert_eq!(declined(), [(HOME, id("larger"))]);
    }

    #[test]
    fn a_standby_whose_home_seems_down_is_evicted_last_even_before_memory_is_short() {
        let failed = NodeId { key: NodeKey(2), ..HOME };
        let mut intake = intake(&[("larger", 55)]);
        intake.offered(failed, Offer { session: id("orphan"), bytes: 20 * MIB, standby: true });
        let plan =
            intake.plan(budget(100), holding(&[("larger", 55), ("orphan", 20)]), |home| home == failed);
        assert_eq!(plan.keep, [(id("orphan"), 20 * MIB), (id("larger"), 55 * MIB)]);
    }

    #[test]
    fn a_standby_that_cannot_fetch_its_last_blocks_keeps_the_others() {
        let mut intake = intake(&[("orphan", 50), ("freed", 50)]);
        let held = [("orphan", 48), ("freed", 0)];
        held.iter().for_each(|(name, mib)| intake.fell_short(&id(name), mib * MIB));
        let plan = plan(&mut intake, 500, &held);
        assert_eq!(plan, Plan { keep: vec![(id("orphan"), 48 * MIB)], ..Plan::default() });
    }

    #[test]
    fn a_shared_prompt_costs_nothing_and_what_is_here_is_not_fetched() {
        let mut intake = intake(&[("one", 50), ("two", 50)]);
        let plan =
            intake.plan(budget(20), |_| Some(Holding { bytes: 50 * MIB, shared_bytes: 40 * MIB }), |_| false);
        assert_eq!((plan.keep.len(), plan.fetch.len(), plan.decline.len()), (2, 0, 0));
    }
}
