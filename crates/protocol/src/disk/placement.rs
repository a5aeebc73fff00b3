//! Where a chunk's fragments should be, and what each holder does to get them there.
//!
//! They belong on the first members that are [`super::writable`], one on each, as a writer would put them now. Every holder
//! works that out alone, and acts only for its own fragment. A fragment is copied first, and dropped only once it has
//! been seen in its place, so holders that disagree waste work and lose nothing.

use std::collections::BTreeMap;

use tensorkeel_core::NodeId;

use super::repair::matching;
use super::{Fragment, Layout, Locations, to_rebuild};

/// One holder's view of one chunk.
#[derive(Debug, Clone, Copy)]
pub struct Placement<'a> {
    /// The holder.
    pub me: NodeId,
    /// Who has what, itself included.
    pub locations: &'a Locations,
    /// Who may keep a fragment, best first.
    pub ranked: &'a [NodeId],
    /// Those that have not said what they have, and may be back soon.
    pub unheard: &'a [NodeId],
    /// The widest layout that outlasts a host or a rack of this cluster.
    pub layout: Layout,
    /// Whether the first of `ranked` could take the chunk in that layout now.
    pub may_recut: bool,
}

/// What a holder does about one of its fragments.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Nothing.
    Stay,
    /// It looks again later.
    Wait,
    /// It gives the fragment to this member.
    Copy(NodeId),
    /// It erases the fragment, if it finds the same when those who are about to erase theirs are left out.
    Drop,
    /// It makes lost fragments again. It makes all, since their new holders may have no round due.
    Rebuild {
        /// Which, and for which member.
        lost: Vec<(NodeId, Fragment)>,
        /// From these.
        from: Vec<(NodeId, Fragment)>,
    },
    /// It joins these, and cuts the chunk anew in [`Placement::layout`] for the first of [`Placement::ranked`].
    Recut(Vec<(NodeId, Fragment)>),
    /// The same for a [`super::Narrowing`], if that leaves half of the drives free.
    Narrow(Vec<(NodeId, Fragment)>),
}

impl Placement<'_> {
    /// The next step for `own`.
    pub fn step(&self, own: Fragment) -> Step {
        let siblings = self.family(own);
        if let Some(step) = self.narrow(own) {
            return step;
        }
        let (placed, planned) = self.homes(own);
        if planned.values().any(|node| self.unheard.contains(node)) {
            return Step::Wait;
        }
        if let Some((lost, from)) = to_rebuild(self.me, &siblings, self.layout)
            && let lost = Vec::from_iter(lost.into_iter().filter_map(|it| Some((*planned.get(&it)?, it))))
            && !lost.is_empty()
        {
            return Step::Rebuild { lost, from: from.0.into_vec() };
        }
        match (placed.get(&own), planned.get(&own)) {
            (Some(home), _) if *home != self.me => Step::Drop,
            (None, Some(home)) => Step::Copy(*home),
            _ => Step::Stay,
        }
    }

    /// The member that `own` is meant for, unless it has none or is there already.
    pub fn heir(&self, own: Fragment) -> Option<NodeId> {
        self.homes(own).1.get(&own).copied()
    }

    /// The step for a chunk whose fragments are too many for the cluster's hosts or racks.
    fn narrow(&self, own: Fragment) -> Option<Step> {
        let needed = self.layout.fragments().next()?.needed();
        if own.needed() <= needed || !self.layout.has_parity() {
            return None;
        }
        let mut narrower = self.locations.0.iter().map(|(_, it)| *it).filter(|it| it.needed() <= needed);
        if narrower.clone().any(|it| self.homes(it).0.len() >= it.needed() + self.layout.parity()) {
            return Some(Step::Drop);
        }
        if narrower.any(|it| self.family(it).is_readable()) {
            return Some(Step::Wait);
        }
        let from = Some(self.sources(own)).filter(|_| self.may_recut)?;
        Some(if *from.first()? == (self.me, own) { Step::Recut(from) } else { Step::Wait })
    }

    /// As many of the family of `own` as restore the chunk, or none. The holder of the first cuts it anew.
    pub(super) fn sources(&self, own: Fragment) -> Vec<(NodeId, Fragment)> {
        let mut from = Vec::from_iter(self.family(own).usable());
        from.sort_by_key(|&(holder, fragment)| (fragment, holder));
        from.dedup_by_key(|(_, fragment)| *fragment);
        from.truncate(own.needed());
        from
    }

    /// Of the family of `one`: the fragments that are where they belong, and where the others should go.
    fn homes(&self, one: Fragment) -> (BTreeMap<Fragment, NodeId>, BTreeMap<Fragment, NodeId>) {
        let family = Vec::from_iter(one.family().take(one.needed() + self.layout.parity()));
        let first = &self.ranked[..family.len().min(self.ranked.len())];
        let Locations(mut there) = self.family(one);
        there.retain(|(holder, _)| first.contains(holder));
        there.sort_unstable();
        let matched = matching(&there, one);
        let placed: BTreeMap<_, _> = matched.iter().map(|(holder, fragment)| (*fragment, *holder)).collect();
        let vacant = first.iter().copied().filter(|node| !matched.contains_key(node));
        let planned = family.into_iter().filter(|it| !placed.contains_key(it)).zip(vacant).collect();
        (placed, planned)
    }

    pub(super) fn family(&self, one: Fragment) -> Locations {
        Locations(self.locations.0.iter().copied().filter(|(_, it)| it.needed() == one.needed()).collect())
    }
}
