//! Cuts chunks anew while a member is out for long, so that they outlast one more.
//!
//! That is a precaution, and narrower chunks take more space. So it comes after every other [`Step`], waits for
//! drains, and uses only drives that are [`Fill::Low`]. Otherwise chunks are looked after as if nobody were out.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{Member, NodeId, NodeKey, Stripe};

use super::repair::matching;
use super::{Fragment, Layout, Placement, Step, writable};
use crate::Time;
use crate::directory::Topology;

/// Which members have been of no use for long, and which have space to spare.
#[derive(Debug, Clone, Default)]
pub struct Outages {
    members: BTreeMap<NodeKey, Seen>,
    /// What each life has last said.
    fills: BTreeMap<NodeId, Fill>,
}

/// What a member says of its drives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fill {
    /// It has none, could open none, or all of them hang or give only errors.
    NoDrives,
    /// They have no fragment.
    Empty,
    /// Less than half of them is used.
    Low,
    /// More is.
    High,
}

/// How the chunks of a stripe would be cut for the members that are not out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Narrowing {
    /// It has parity.
    pub layout: Layout,
    /// One for each fragment. All are there, and have drives.
    pub holders: Vec<NodeId>,
    /// Chunks should be cut anew now.
    pub is_due: bool,
}

#[derive(Debug, Clone, Copy, Default)]
struct Seen {
    is_away: bool,
    /// It is being drained, and still needs the others' room.
    is_handing_over: bool,
    useless_since: Option<Time>,
    is_out: bool,
}

impl Outages {
    /// `node` has answered a ping. Call [`Self::review`] next.
    pub fn heard(&mut self, node: NodeId, fill: Fill) {
        self.fills.insert(node, fill);
    }

    /// A member is out once it has been away, without drives, or drained to the last fragment for all of `grace`.
    pub fn review(
        &mut self,
        now: Time,
        topology: &Topology,
        grace: Duration,
        is_away: impl Fn(NodeId) -> bool,
    ) {
        self.members.retain(|key, _| topology.member(*key).is_some());
        self.fills.retain(|node, _| topology.member(node.key).is_some_and(|it| it.id == *node));
        for &Member { id, draining, .. } in topology.members() {
            let (fill, is_away) = (self.fills.get(&id), is_away(id));
            let is_useless =
                is_away || fill == Some(&Fill::NoDrives) || draining && fill == Some(&Fill::Empty);
            let seen = self.members.entry(id.key).or_default();
            let useless_since = seen.useless_since.or(Some(now)).filter(|_| is_useless);
            let is_out = useless_since.is_some_and(|since| now.since(since) >= grace);
            *seen = Seen { is_away, is_handing_over: draining && !is_useless, useless_since, is_out };
        }
    }

    /// It is `None` while it is open who stays: one that would be a holder is unheard of, or of no use but not out yet.
    pub fn narrowing(&self, topology: &Topology, stripe: Stripe, usual: Layout) -> Option<Narrowing> {
        let seen = |node: NodeId| self.members.get(&node.key).copied().unwrap_or_default();
        let is_in = |node| !seen(node).is_out;
        let layout = usual.for_members(topology, stripe, is_in);
        let mut holders = writable(topology, stripe, &[], is_in);
        if !layout.has_parity() || usual.among(topology, &holders) != layout {
            return None;
        }
        holders.truncate(layout.fragments().len());
        let fill =
            |node: &NodeId| self.fills.get(node).filter(|it| **it != Fill::NoDrives && !seen(*node).is_away);
        let fills: Vec<_> = holders.iter().map(fill).collect::<Option<_>>()?;
        let is_due = holders.len() < usual.for_members(topology, stripe, |_| true).fragments().len()
            && !fills.contains(&&Fill::High)
            && self.members.values().all(|it| !it.is_handing_over);
        Some(Narrowing { layout, holders, is_due })
    }
}

impl Placement<'_> {
    /// The [step](Self::step) for `own`, or that which `narrowing` calls for.
    pub fn step_with(&self, own: Fragment, narrowing: Option<&Narrowing>) -> Step {
        let step = self.step(own);
        let narrower = || self.locations.0.iter().map(|(_, it)| *it).filter(|it| it.needed() < own.needed());
        // One in each rack. A member that is back may have changed which of them should have the narrower fragments.
        let first = &self.ranked[..self.layout.fragments().len().min(self.ranked.len())];
        let holders = narrowing.map_or(first, |it| &it.holders);
        let there = Vec::from_iter(self.locations.0.iter().copied().filter(|(at, _)| holders.contains(at)));
        let layout = narrowing.map_or(self.layout, |it| it.layout);
        if step != Step::Drop
            && narrower().any(|it| matching(&there, it).len() >= it.needed() + layout.parity().max(1))
        {
            return if narrowing.is_some() { Step::Drop } else { Step::Wait };
        }
        let is_too_wide = |it: &&Narrowing| it.is_due && own.needed() > layout.data();
        if step != Step::Stay || narrowing.filter(is_too_wide).is_none() {
            return step;
        }
        let is_begun = narrower().any(|it| it.needed() <= layout.data() && self.family(it).is_readable());
        match self.sources(own) {
            from if from.is_empty() => Step::Stay,
            from if from[0] == (self.me, own) && !is_begun => Step::Narrow(from),
            _ => Step::Wait,
        }
    }
}
