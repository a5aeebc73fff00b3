//! When a holder looks after a stripe, and what it then does for each chunk.
//!
//! Only the loss of a member calls for repair. A fragment that a running holder has evicted is not made again, or full
//! drives would wear each other out.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{NodeId, Stripe};

use super::{Fragment, Layout, Locations, members};
use crate::Time;
use crate::directory::Topology;

/// So many members beyond a layout's may have stood in for others.
const STAND_INS: usize = 2;

/// The members on which a holder's stripes depend.
#[derive(Debug, Clone, Default)]
pub struct Siblings {
    /// Each with when it was last in good standing.
    seen: BTreeMap<(Stripe, NodeId), Time>,
}

impl Siblings {
    /// Those of `stripes` that have lost a member: it has restarted, was forgotten, or has been away for `grace`.
    ///
    /// Each loss is reported once. Call it regularly.
    pub fn review(
        &mut self,
        now: Time,
        topology: &Topology,
        stripes: impl IntoIterator<Item = Stripe>,
        layout: Layout,
        grace: Duration,
    ) -> Vec<Stripe> {
        for stripe in stripes {
            let nearest = members(topology, stripe).into_iter().take(layout.fragments().len() + STAND_INS);
            let present = nearest.filter(|member| !member.stopping && !topology.is_deposed(member.id));
            self.seen.extend(present.map(|member| ((stripe, member.id), now)));
        }
        let is_lost = |&(_, node): &(Stripe, NodeId), seen: &mut Time| {
            topology.is_proved_dead(node) || now.since(*seen) > grace
        };
        let mut stripes: Vec<_> = self.seen.extract_if(.., is_lost).map(|((stripe, _), _)| stripe).collect();
        stripes.dedup();
        stripes
    }
}

/// The fragment that `me` should make again, and those from which. Of the holders that are left, only one does.
pub fn to_rebuild(me: NodeId, locations: &Locations) -> Option<(Fragment, Vec<(NodeId, Fragment)>)> {
    let mut left: Vec<_> = locations.usable().collect();
    left.sort_by_key(|&(holder, fragment)| (fragment, holder));
    left.dedup_by_key(|(_, fragment)| *fragment);
    let &(_, first) = left.first().filter(|(holder, _)| *holder == me)?;
    let lost = first.family().find(|fragment| left.iter().all(|(_, it)| it != fragment))?;
    Some((lost, left))
}
