//! What a node does about one chunk, so that each holder of its group has its own fragment and nobody has any other.
//!
//! Repair, drains, growth and cutting anew are all this one comparison.
//!
//! Invariant: within an epoch, no holder erases its own fragment, and any other is erased only for fragments in their
//! places. So two nodes never rely on each other, as long as each counts only the answers of nodes that know its
//! epoch, and erases nothing once it has heard of a later one.

use tensorkeel_core::{ChunkId, NodeId};

use super::{Fragment, Layout, Locations};

/// A fragment on a node.
pub type Place = (NodeId, Fragment);

/// A group, as one of its nodes has just found it.
#[derive(Debug, Clone)]
pub struct Target {
    /// That node.
    pub me: NodeId,
    /// The group's layout.
    pub layout: Layout,
    /// The holder of each of its fragments, and then the previous ones.
    pub nodes: Vec<NodeId>,
    /// Those that are being drained.
    pub leaving: Vec<NodeId>,
    /// Those that have not answered, or would take nothing.
    pub unable: Vec<NodeId>,
}

/// Which of the nodes that have fragments of a chunk makes the lost ones. It must be one that looks at the chunk.
#[derive(Debug, Clone, Copy)]
pub enum Maker {
    /// All look, and share the work by the chunks' ids.
    ByLot(ChunkId),
    /// The last before the first missing fragment, since that is sure to have [checked](super::Passes) in vain.
    BeforeTheGap,
}

/// The next thing to do about a chunk.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Nothing.
    Rest,
    /// Look again later, since it is another node's turn or a holder is unable.
    Wait,
    /// Read some fragments, and write others.
    Write {
        /// Either the one that is to be written, or enough to restore the chunk.
        from: Vec<Place>,
        /// Where they are missing.
        to: Vec<Place>,
        /// The chunk has lost parity, which is worth evicting for.
        is_repair: bool,
    },
    /// Erase a fragment here, if all of these can be read.
    Erase(Fragment, Vec<Place>),
}

impl Target {
    /// `own` is what this node has of a chunk. `found` leaves out what cannot be read, also here.
    pub fn step(&self, maker: Maker, own: &[Fragment], found: &Locations) -> Step {
        let places = Vec::from_iter(self.nodes.iter().copied().zip(self.layout.fragments()));
        let is_found = |place: &Place| found.0.contains(place);
        let missing = Vec::from_iter(places.iter().copied().filter(|it| !is_found(it)));
        let (is_leaving, is_readable) = (self.leaving.contains(&self.me), found.is_readable());
        let mut strays = own.iter().copied().filter(|it| !places.contains(&(self.me, *it))).peekable();
        if strays.peek().is_none() && missing.is_empty() {
            return Step::Rest;
        }
        for stray in strays {
            // The rest of a chunk that cannot be read may come back, so a drain hands over what there is.
            let shelter =
                (is_leaving && !is_readable).then(|| (places[stray.index() % places.len()].0, stray));
            let home = places.iter().copied().find(|(_, it)| *it == stray).or(shelter);
            let is_here = is_found(&(self.me, stray));
            match home.filter(|(node, _)| *node != self.me) {
                _ if is_leaving && !is_here => return Step::Erase(stray, Vec::new()),
                Some(home) if is_found(&home) => return Step::Erase(stray, vec![home]),
                Some(home) if is_here && (is_readable || is_leaving) && !self.unable.contains(&home.0) => {
                    let is_doubled = own.iter().any(|it| *it != stray && it.needed() == stray.needed());
                    let is_repair = is_doubled && !is_leaving;
                    return Step::Write { from: vec![(self.me, stray)], to: vec![home], is_repair };
                }
                _ if missing.is_empty() => return Step::Erase(stray, places),
                _ => {}
            }
        }
        match found.surplus() {
            Some(surplus) if self.maker(maker, &missing, found) == Some(self.me) => {
                self.make(&missing, found, surplus)
            }
            None if !is_leaving => Step::Rest,
            _ => Step::Wait,
        }
    }

    /// Makes those of the `missing` that nobody has. The others are copied by whoever has them.
    fn make(&self, missing: &[Place], found: &Locations, surplus: usize) -> Step {
        let lost = missing.iter().filter(|(_, fragment)| found.0.iter().all(|(_, it)| it != fragment));
        let (barred, to): (Vec<Place>, Vec<Place>) = lost.partition(|(node, _)| self.unable.contains(node));
        let is_recut = barred.len() + to.len() > self.layout.parity();
        // A second form takes space until it is whole, so part of one is written only if it outlasts more hosts.
        if to.is_empty() || is_recut && !barred.is_empty() && barred.len() + surplus >= self.layout.parity() {
            return Step::Wait;
        }
        // A host whose drives take no more may still serve what it has. The room is then left to chunks that lack parity.
        let has_any = |nodes: &[NodeId]| found.usable().any(|(node, _)| nodes.contains(&node));
        if is_recut && surplus >= self.layout.parity() && has_any(&self.unable) && !has_any(&self.leaving) {
            return Step::Wait;
        }
        let mut from = Vec::from_iter(found.usable());
        from.sort_by_key(|&(node, fragment)| (fragment, node != self.me));
        from.dedup_by_key(|(_, fragment)| *fragment);
        from.sort_by_key(|(node, _)| *node != self.me);
        let needed = from[0].1.needed();
        from.truncate(needed);
        Step::Write { from, to, is_repair: !is_recut || surplus < self.parity_due(needed, found) }
    }

    /// The parity that a chunk of `needed` parts must once have had, up to that of the group.
    fn parity_due(&self, needed: usize, found: &Locations) -> usize {
        // Fragments do not record it. In doubt the chunk counts as whole, since a repair evicts.
        let forms = [self.layout, Layout::default()]
            .into_iter()
            .flat_map(|layout| (2..=layout.fragments().len()).map(move |hosts| layout.on_hosts(hosts)));
        let least = forms.filter(|it| it.data() == needed).map(Layout::parity).min().unwrap_or(1);
        let seen = found.usable().map(|(_, it)| (it.index() + 1).saturating_sub(needed));
        seen.fold(least, usize::max).min(self.layout.parity())
    }

    /// Whether the chunk can be read, but would outlast fewer losses than the layout does.
    pub fn lacks_parity(&self, found: &Locations) -> bool {
        found.surplus().is_some_and(|surplus| surplus < self.layout.parity())
    }

    /// Whether nothing is amiss but the fragments of holders that are unable.
    pub fn lacks_only_unable(&self, own: &[Fragment], found: &Locations) -> bool {
        let places = || self.nodes.iter().copied().zip(self.layout.fragments());
        own.iter().all(|own| places().any(|it| it == (self.me, *own)))
            && places().all(|it| found.0.contains(&it) || self.unable.contains(&it.0))
    }

    /// The other node whose turn it is to make what is missing, if there is one.
    pub fn awaited(&self, maker: Maker, found: &Locations) -> Option<NodeId> {
        let places = self.nodes.iter().copied().zip(self.layout.fragments());
        let missing = Vec::from_iter(places.filter(|it| !found.0.contains(it)));
        self.maker(maker, &missing, found).filter(|it| *it != self.me && found.is_readable())
    }

    /// The one node that makes fragments. A drain does its own.
    fn maker(&self, maker: Maker, missing: &[Place], found: &Locations) -> Option<NodeId> {
        let end = match maker {
            Maker::ByLot(chunk) => lot(chunk, self.nodes.len()),
            Maker::BeforeTheGap => {
                let gap = missing.iter().find(|(node, _)| !self.unable.contains(node))?;
                self.nodes.iter().position(|it| *it == gap.0)?
            }
        };
        let holders = &self.nodes[..self.layout.fragments().len()];
        let is_aside = |node| matches!(maker, Maker::BeforeTheGap) && !holders.contains(&node);
        backwards_from(&self.nodes, end)
            .filter(|node| found.0.iter().any(|(it, _)| it == node))
            .min_by_key(|it| (!self.leaving.contains(it), is_aside(*it)))
    }
}

/// A group's `nodes` in the order in which [`Maker::ByLot`] falls to them, if none is being drained.
///
/// Each but the first comes just after its successor in the group. So it makes nothing for as long as that one has a fragment.
pub fn by_lot(nodes: &[NodeId], chunk: ChunkId) -> impl Iterator<Item = NodeId> {
    backwards_from(nodes, lot(chunk, nodes.len()))
}

fn lot(chunk: ChunkId, nodes: usize) -> usize {
    usize::from(chunk.0.0[chunk.0.0.len() - 1]) % nodes
}

fn backwards_from(nodes: &[NodeId], end: usize) -> impl Iterator<Item = NodeId> {
    nodes[end..].iter().chain(&nodes[..end]).rev().copied()
}
