//! When a holder looks after a stripe, and what it then does for each chunk.
//!
//! Only a change among the members calls for a repair that may evict. Otherwise the fragment may be one that a running holder
//! has evicted, and full drives would wear each other out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::{Member, NodeId, NodeKey, Stripe};

use super::{Fragment, Layout, Locations, members, members_beyond, writable};
use crate::Time;
use crate::directory::Topology;

/// So many members beyond a layout's are taken to hold fragments in place of others. Any further one may say that it does.
const SUBSTITUTES: usize = 2;
/// A member that went without a word gets one part in this many of the grace. Few come back that soon, a second
/// loss meanwhile costs whole sessions, and a repair that was not needed costs only what it has written by then.
const SILENCE_DIVISOR: u32 = 6;

/// Notices when the members on which a holder's stripes depend come and go.
#[derive(Debug, Clone, Default)]
pub struct Siblings {
    members: BTreeMap<NodeKey, Seen>,
    /// Those of which each member has last said that it has fragments.
    stripes: BTreeMap<NodeKey, Vec<Stripe>>,
}

/// The stripes that may lack fragments after a change among the members.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Review {
    /// Such a member is among their nearest, or has said that it has fragments of them.
    pub hit: Vec<Stripe>,
    /// It may have begun to stand in for these since it was last heard, or have lost its last fragment before. That is too unlikely to evict for.
    pub in_doubt: Vec<Stripe>,
}

#[derive(Debug, Clone, Copy)]
struct Seen {
    id: NodeId,
    is_leaving: bool,
    presence: Presence,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Presence {
    Here,
    AwaySince(Time),
    GivenUp,
}

impl Siblings {
    /// Those of `stripes` that may lack fragments because of a member: it has restarted, was forgotten, has been stopped for
    /// `grace` or silent for a part of that, or can take fragments since it has joined, is back or drains no more.
    ///
    /// Each change is reported once. Call it regularly.
    pub fn review(
        &mut self,
        now: Time,
        topology: &Topology,
        stripes: impl IntoIterator<Item = Stripe>,
        layout: Layout,
        grace: Duration,
        is_silent: impl Fn(NodeId) -> bool,
    ) -> Review {
        let is_first = self.members.is_empty();
        let forgotten = self.members.extract_if(.., |key, _| topology.member(*key).is_none());
        let mut changed: Vec<_> = forgotten.map(|(key, _)| key).collect();
        for &Member { id, stopping, draining, .. } in topology.members() {
            let (is_leaving, has_joined) =
                (draining && !stopping, !is_first && !self.members.contains_key(&id.key));
            let seen =
                self.members.entry(id.key).or_insert(Seen { id, is_leaving, presence: Presence::Here });
            let grace = if stopping { grace } else { grace / SILENCE_DIVISOR };
            let (presence, is_news) = match (stopping || is_silent(id), seen.presence) {
                (false, before) => (Presence::Here, before != Presence::Here),
                (true, Presence::Here) => (Presence::AwaySince(now), false),
                (true, Presence::AwaySince(since)) if now.since(since) >= grace => (Presence::GivenUp, true),
                (true, away) => (away, false),
            };
            let is_undone = seen.is_leaving && !draining;
            changed.extend((is_news || has_joined || is_undone || seen.id != id).then_some(id.key));
            *seen = Seen { id, is_leaving, presence };
        }
        let mut review = Review::default();
        for stripe in stripes.into_iter().filter(|_| !changed.is_empty()) {
            let distance = |key: NodeKey| key.0.wrapping_sub(u64::from(stripe.0.get()) << u32::BITS);
            let nearest = self.nearest(topology, stripe, layout);
            let is_all = nearest.len() == topology.members().len()
                || nearest.len() < layout.fragments().len() + SUBSTITUTES;
            let reach = nearest.iter().map(|it| distance(it.key)).max().filter(|_| !is_all);
            let mut beyond = members_beyond(topology, stripe).filter(|it| !it.draining);
            let horizon = beyond.next().map(|it| distance(it.id.key));
            let is_near = |key| reach.is_none_or(|reach| distance(key) <= reach);
            if changed.iter().any(|key| is_near(*key) || self.holds(*key, stripe)) {
                review.hit.push(stripe);
            } else if changed.iter().any(|key| horizon.is_none_or(|it| distance(*key) < it)) {
                review.in_doubt.push(stripe);
            }
        }
        self.stripes.retain(|key, _| self.members.contains_key(key));
        review
    }

    /// `node` has said that it has fragments of `stripes`. Call it after a review, which needs to know what an earlier life had.
    pub fn heard(&mut self, node: NodeId, stripes: Vec<Stripe>) {
        if self.members.get(&node.key).is_some_and(|seen| seen.id == node) {
            self.stripes.insert(node.key, stripes);
        }
    }

    /// Those of `stripes` that may lack fragments because the `troubled` members, which still run, may have lost some.
    pub fn review_losses(
        &self,
        topology: &Topology,
        stripes: impl IntoIterator<Item = Stripe>,
        layout: Layout,
        troubled: &BTreeSet<NodeKey>,
    ) -> Review {
        let mut review = Review::default();
        for stripe in stripes.into_iter().filter(|_| !troubled.is_empty()) {
            if troubled.iter().any(|key| self.depends_on(topology, stripe, layout, *key)) {
                review.hit.push(stripe);
            } else if members(topology, stripe).iter().any(|it| troubled.contains(&it.id.key)) {
                review.in_doubt.push(stripe);
            }
        }
        review
    }

    /// Whether `member` is among the nearest for `stripe`, or has said that it has fragments of it.
    fn depends_on(&self, topology: &Topology, stripe: Stripe, layout: Layout, member: NodeKey) -> bool {
        self.holds(member, stripe) || self.nearest(topology, stripe, layout).iter().any(|it| it.key == member)
    }

    fn holds(&self, member: NodeKey, stripe: Stripe) -> bool {
        self.stripes.get(&member).is_some_and(|all| all.contains(&stripe))
    }

    /// The members that should have fragments of `stripe` or are the first to stand in, and all that come before them.
    fn nearest(&self, topology: &Topology, stripe: Stripe, layout: Layout) -> Vec<NodeId> {
        let usable = writable(topology, stripe, &[], |node| !self.is_given_up(node));
        let last = usable.get(..layout.fragments().len() + SUBSTITUTES);
        let mut nearest = Vec::from_iter(members(topology, stripe).iter().map(|it| it.id));
        while last.is_some_and(|last| nearest.pop_if(|it| !last.contains(it)).is_some()) {}
        nearest
    }

    /// Whether `node` has stopped or is silent, as of the last review.
    pub fn is_away(&self, node: NodeId) -> bool {
        self.members.get(&node.key).is_some_and(|seen| seen.presence != Presence::Here)
    }

    /// Whether that has been so for too long.
    pub fn is_given_up(&self, node: NodeId) -> bool {
        self.members.get(&node.key).is_some_and(|seen| seen.presence == Presence::GivenUp)
    }
}

/// The fragments that `me` should make again, and those from which. Of the holders that are left, only one does.
pub fn to_rebuild(me: NodeId, locations: &Locations, layout: Layout) -> Option<(Vec<Fragment>, Locations)> {
    let mut left: Vec<_> = locations.usable().collect();
    left.sort_by_key(|&(holder, fragment)| (fragment, holder));
    left.dedup_by_key(|(_, fragment)| *fragment);
    let &(_, first) = left.first().filter(|(holder, _)| *holder == me)?;
    let family = first.family().take(first.needed() + layout.parity());
    let lost = Vec::from_iter(family.filter(|fragment| left.iter().all(|(_, it)| it != fragment)));
    left.truncate(first.needed());
    (!lost.is_empty()).then(|| (lost, Locations(left.into())))
}

/// Whether more of a chunk's different fragments would lie on different holders, if `new` joined `locations`.
///
/// That may be so for a holder that has a fragment already: repairs and late writes leave some fragments twice.
pub fn adds_a_holder(locations: &[(NodeId, Fragment)], new: (NodeId, Fragment)) -> bool {
    let same_layout = locations.iter().copied().filter(|(_, it)| it.needed() == new.1.needed());
    let before = Vec::from_iter(same_layout);
    matching(&[&before[..], &[new]].concat(), new.1).len() > matching(&before, new.1).len()
}

/// A maximum matching of the holders with the fragments of the family of `one`.
pub(super) fn matching(locations: &[(NodeId, Fragment)], one: Fragment) -> BTreeMap<NodeId, Fragment> {
    let mut matched = BTreeMap::new();
    one.family().for_each(|fragment| _ = augment(locations, fragment, &mut matched, &mut BTreeSet::new()));
    matched
}

fn augment(
    locations: &[(NodeId, Fragment)],
    fragment: Fragment,
    matched: &mut BTreeMap<NodeId, Fragment>,
    visited: &mut BTreeSet<NodeId>,
) -> bool {
    let mut holders = locations.iter().filter(|(_, it)| *it == fragment).map(|(holder, _)| *holder);
    let free = holders.find(|holder| {
        visited.insert(*holder)
            && matched.get(holder).copied().is_none_or(|other| augment(locations, other, matched, visited))
    });
    free.map(|holder| matched.insert(holder, fragment)).is_some()
}
