//! When a holder compares where the fragments of a stripe are with where they should be.
//!
//! That is after its start, after a change among the members ([`Siblings`]) or their drives, after it has been given fragments,
//! and now and then. A stripe stays due until a round has found nothing left to do.

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{NodeId, NodeKey, Stripe};
use tensorkeel_protocol::directory::Topology;
use tensorkeel_protocol::disk::{Inventory, Layout, Narrowing, Outages, Siblings, members};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout_at};

use super::holder::Holder;
use super::locator::Locator;
use super::placer::Placer;
use crate::clock::Clock;
use crate::directory::{Directory, News};

const INTERVAL: Duration = Duration::from_secs(1);
/// A member is silent once it has left this many pings in a row unanswered.
const SILENT_PINGS: u32 = 2;
/// One that has started is not waited for once it has sent nothing at all during this many.
const STARTING_PINGS: u32 = 5;
/// Without any news, a stripe is looked at after this many times the grace.
const GRACES_A_ROUND: u32 = 20;

/// The stripes that are due.
pub(super) struct Rounds {
    longest_pause: Duration,
    siblings: RefCell<Siblings>,
    narrowings: RefCell<BTreeMap<Stripe, Narrowing>>,
    due: RefCell<BTreeMap<Stripe, Due>>,
    /// A round is under way that a stop waits for.
    is_awaited: Cell<bool>,
    /// A member has started, and has yet to say that its drives are open.
    expects_drives: Cell<bool>,
    /// When the pings were sent of which some have gone unanswered, if those are the last that were counted.
    unanswered_at: Cell<Option<Instant>>,
    placer: Rc<Placer>,
}

/// Why and when a stripe is due.
#[derive(Clone, Copy)]
pub(super) struct Due {
    /// Fragments may have been lost with a member, and others may be evicted to make them again.
    pub(super) is_hit: bool,
    is_awaited: bool,
    at: Instant,
    /// Before the next try, if this one leaves something to do.
    pause: Duration,
}

/// Tells which members are silent, whether or not they have owned shards.
struct Pings {
    next: Instant,
    /// Those of the last time.
    awaited: BTreeSet<NodeKey>,
    unanswered: BTreeMap<NodeKey, u32>,
    /// The last [`Holder::losses`] of each.
    losses: BTreeMap<NodeKey, u32>,
    /// Of which stripes those that have just answered have fragments.
    stripes: Vec<(NodeId, Vec<Stripe>)>,
    /// As of the last look.
    members: BTreeSet<NodeId>,
    /// Those that have started since this node, and have not answered yet.
    starting: BTreeMap<NodeId, Starter>,
}

#[derive(Default)]
struct Starter {
    pulse: u32,
    silent_pings: u32,
}

impl Rounds {
    /// `grace` is how long a member may be away before its fragments are made again.
    pub(super) fn start(
        clock: Clock,
        layout: Layout,
        grace: Duration,
        directory: Rc<Directory>,
        holder: Arc<Holder>,
        locator: Rc<Locator>,
        placer: Rc<Placer>,
    ) -> Rc<Self> {
        let (siblings, narrowings, due, is_awaited, expects_drives, unanswered_at) = Default::default();
        let longest_pause = grace.saturating_mul(GRACES_A_ROUND).max(INTERVAL);
        let this = Rc::new(Self {
            longest_pause,
            siblings,
            narrowings,
            due,
            is_awaited,
            expects_drives,
            unanswered_at,
            placer: placer.clone(),
        });
        let (rounds, changed) = (this.clone(), Rc::new(Notify::new()));
        let wake = changed.clone();
        directory.listen(move |news| {
            if matches!(news, News::Members) {
                wake.notify_one();
            }
        });
        spawn_local(async move {
            let (mut pings, mut outages, mut last_round) = (Pings::new(), Outages::default(), Instant::now());
            loop {
                let stripes = holder.look(|inventory| Vec::from_iter(inventory.stripes()));
                let (all, troubled) =
                    (stripes.iter().copied(), pings.collect(&locator, &placer, &mut outages));
                {
                    let (directory, mut siblings) = (directory.machine(), rounds.siblings.borrow_mut());
                    pings.note_starts(directory.topology());
                    rounds.expects_drives.set(pings.starting.values().any(Starter::is_expected));
                    let (topology, is_silent) = (directory.topology(), |node| pings.is_silent(node));
                    let review =
                        siblings.review(clock.now(), topology, all.clone(), layout, grace, is_silent);
                    rounds.add(review.hit, true);
                    rounds.add(review.in_doubt, false);
                    outages.review(clock.now(), topology, grace, |node| siblings.is_away(node));
                    let narrowing = |stripe| Some((stripe, outages.narrowing(topology, stripe, layout)?));
                    rounds.set_narrowings(all.clone().filter_map(narrowing).collect());
                    if let Some(troubled) = troubled {
                        rounds
                            .unanswered_at
                            .set((!pings.unanswered.is_empty()).then(|| pings.next - INTERVAL));
                        let review = siblings.review_losses(topology, all.clone(), layout, &troubled);
                        rounds.add(review.hit, true);
                        rounds.add(review.in_doubt, false);
                        // Only now, since the trouble may have cost a member its last fragment of a stripe.
                        pings.stripes.drain(..).for_each(|(node, stripes)| siblings.heard(node, stripes));
                        // These may be beyond the horizon. A silent one would seem to be back if it were not asked.
                        let passed_over = topology
                            .members()
                            .filter(|it| it.draining && !it.stopping || pings.is_silent(it.id));
                        let passed_over = passed_over.map(|it| it.id).filter(|_| !stripes.is_empty());
                        // Any member of a stripe may stand in, for one that is full or has no drives.
                        let within = all.flat_map(|stripe| members(topology, stripe)).map(|it| it.id);
                        let nodes: BTreeSet<_> = within.chain(passed_over).collect();
                        // Or every holder would keep a link to every host that has started after it.
                        pings.starting.retain(|node, _| !topology.is_large() || nodes.contains(node));
                        pings.send(&locator, nodes);
                    }
                }
                // Nothing says what an earlier life has left undone.
                rounds.add(holder.take_found(), true);
                rounds.add(holder.take_arrivals(), false);
                rounds.add(holder.change(Inventory::take_revived), false);
                rounds.add(placer.take_mendable(), false);
                if last_round.elapsed() >= longest_pause {
                    last_round = Instant::now();
                    rounds.add(stripes, false);
                }
                drop(timeout_at(pings.next, changed.notified()).await);
            }
        });
        this
    }

    pub(super) fn siblings(&self) -> Ref<'_, Siblings> {
        self.siblings.borrow()
    }

    /// See [`Outages::narrowing`].
    pub(super) fn narrowing(&self, stripe: Stripe) -> Option<Narrowing> {
        self.narrowings.borrow().get(&stripe).cloned()
    }

    fn set_narrowings(&self, new: BTreeMap<Stripe, Narrowing>) {
        let old = self.narrowings.take();
        let begun = new.iter().filter(|(stripe, it)| it.is_due && old.get(stripe) != Some(it));
        self.add(begun.map(|(stripe, _)| *stripe), false);
        self.narrowings.replace(new);
    }

    /// Those that are due now. What is not finished must be [given back](Self::again), and the round [ended](Self::end).
    pub(super) fn take(&self) -> BTreeMap<Stripe, Due> {
        let now = Instant::now();
        let taken: BTreeMap<_, _> = self.due.borrow_mut().extract_if(.., |_, due| due.at <= now).collect();
        self.is_awaited.set(taken.values().any(|due| due.is_awaited));
        taken
    }

    pub(super) fn end(&self) {
        self.is_awaited.set(false);
    }

    /// Whether a round now would pass over a member that is about to take fragments.
    pub(super) fn expects_drives(&self) -> bool {
        self.expects_drives.get()
    }

    /// Whether a member counts as silent only by pings from before `now`, so that it may be back.
    pub(super) fn may_have_returned(&self, now: Instant) -> bool {
        self.unanswered_at.get().is_some_and(|at| at < now)
    }

    /// Makes `stripes` due. This holder [is behind](Self::is_behind) until a round that begins from now on has ended.
    pub(super) fn demand(&self, stripes: Vec<Stripe>) {
        // A holder that failed a write may well take one now.
        self.placer.readmit_all();
        self.add(stripes, false);
        self.due.borrow_mut().values_mut().for_each(|due| due.is_awaited = true);
    }

    pub(super) fn is_behind(&self) -> bool {
        self.is_awaited.get() || self.due.borrow().values().any(|due| due.is_awaited)
    }

    pub(super) fn again(&self, stripe: Stripe, Due { is_hit, pause, .. }: Due) {
        let later = Due {
            is_hit,
            is_awaited: false,
            at: Instant::now() + pause,
            pause: self.longest_pause.min(2 * pause),
        };
        self.due.borrow_mut().entry(stripe).or_insert(later).is_hit |= is_hit;
    }

    fn add(&self, stripes: impl IntoIterator<Item = Stripe>, is_hit: bool) {
        let mut due = self.due.borrow_mut();
        for stripe in stripes {
            let is_hit = is_hit || due.get(&stripe).is_some_and(|due| due.is_hit);
            let is_awaited = due.get(&stripe).is_some_and(|due| due.is_awaited);
            due.insert(stripe, Due { is_hit, is_awaited, at: Instant::now(), pause: INTERVAL });
        }
    }
}

impl Pings {
    fn new() -> Self {
        Self {
            next: Instant::now(),
            awaited: BTreeSet::new(),
            unanswered: BTreeMap::new(),
            losses: BTreeMap::new(),
            stripes: Vec::new(),
            members: BTreeSet::new(),
            starting: BTreeMap::new(),
        }
    }

    fn note_starts(&mut self, topology: &Topology) {
        let members = BTreeSet::from_iter(topology.members().map(|it| it.id));
        if !self.members.is_empty() {
            self.starting.extend(members.difference(&self.members).map(|node| (*node, Starter::default())));
        }
        self.starting
            .retain(|node, _| topology.member(node.key).is_some_and(|it| it.id == *node && !it.stopping));
        self.members = members;
    }

    /// If it is time for the next pings, it counts the answers, and returns those whose losses have changed.
    fn collect(
        &mut self,
        locator: &Locator,
        placer: &Placer,
        outages: &mut Outages,
    ) -> Option<BTreeSet<NodeKey>> {
        let heard = (Instant::now() >= self.next).then(|| locator.take_heard())?;
        // Writes that came while it was opening its drives may have failed.
        self.starting
            .extract_if(.., |node, _| heard.contains_key(node))
            .for_each(|(node, _)| placer.readmit(node));
        self.starting.iter_mut().for_each(|(node, starter)| starter.count(locator.pulse(*node)));
        // So may those that came while it was silent.
        heard
            .keys()
            .filter(|node| self.unanswered.contains_key(&node.key))
            .for_each(|node| placer.readmit(*node));
        heard.iter().for_each(|(node, pong)| outages.heard(*node, pong.fill));
        let losses = BTreeMap::from_iter(heard.iter().map(|(node, pong)| (node.key, pong.losses)));
        self.stripes = heard.into_iter().map(|(node, pong)| (node, pong.stripes)).collect();
        let count = |node: &NodeKey| (*node, self.unanswered.get(node).map_or(1, |it| it.saturating_add(1)));
        self.unanswered = self.awaited.iter().filter(|node| !losses.contains_key(node)).map(count).collect();
        let has_changed =
            |&(node, losses): &(_, u32)| self.losses.insert(node, losses).unwrap_or(0) != losses;
        Some(losses.into_iter().filter(has_changed).map(|(node, _)| node).collect())
    }

    fn send(&mut self, locator: &Locator, nodes: BTreeSet<NodeId>) {
        nodes
            .iter()
            .chain(self.starting.keys().filter(|node| !nodes.contains(node)))
            .for_each(|node| locator.ping(*node));
        (self.next, self.awaited) = (Instant::now() + INTERVAL, nodes.iter().map(|node| node.key).collect());
    }

    fn is_silent(&self, node: NodeId) -> bool {
        self.unanswered.get(&node.key).is_some_and(|pings| *pings >= SILENT_PINGS)
    }
}

impl Starter {
    fn count(&mut self, pulse: u32) {
        let has_spoken = std::mem::replace(&mut self.pulse, pulse) != pulse;
        self.silent_pings = if has_spoken { 0 } else { self.silent_pings.saturating_add(1) };
    }

    fn is_expected(&self) -> bool {
        self.silent_pings < STARTING_PINGS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_has_started_is_expected_only_while_it_speaks() {
        let mut starter = Starter::default();
        let expected = [0, 1, 2, 3, 4, 5, 5, 5, 5, 5, 5, 6].map(|pulse| {
            starter.count(pulse);
            starter.is_expected()
        });
        assert_eq!((&expected[..10], &expected[10..]), (&[true; 10][..], &[false, true][..]));
    }
}
