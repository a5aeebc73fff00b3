//! Which nodes a stripe's [`DriveGroup`] should have, and how wide it should be.
//!
//! Each node with drives founds one group: itself and the next hosts on the ring, with the racks taking turns. So a host is
//! in about as many groups as a group has holders, and a join or a loss changes one place in each of those.
//! A group's holders get equal shares, so a host counts as further away the smaller its drives are, and is in fewer groups.
//! A holder keeps its place for as long as it stays, so only the fragments of that one place move.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use tensorkeel_core::{DriveGroup, Member, NodeId, NodeKey, Stripe};

use super::{Fill, Fragment, Layout, Standing};
use crate::directory::Topology;

/// Holders are chosen among this many hosts that could take fragments. Releases without groups used the first sixteen.
const HORIZON: usize = 24;

/// Plans any group of one cluster, as one node sees that.
#[derive(Clone, Copy)]
pub struct Planner<'a> {
    /// The members.
    pub topology: &'a Topology,
    /// The operator's layout. Otherwise it is 6+2 where that fits, and else 3+1, which takes as much space.
    pub wanted: Option<Layout>,
    /// It is asked only about members that matter to the group.
    pub standing: &'a dyn Fn(&Member) -> Standing,
    /// The size of a member's drives, if that is known.
    pub capacity_bytes: &'a dyn Fn(&Member) -> Option<u64>,
}

/// The stripe whose group `founder` founds.
pub fn stripe_of(founder: NodeKey) -> Stripe {
    Stripe(NonZeroU32::new((founder.0 >> u32::BITS) as u32).unwrap_or(NonZeroU32::MIN))
}

/// The members from the place of `stripe` on. The first is its founder, unless that has been forgotten.
pub fn ring_from(topology: &Topology, stripe: Stripe) -> impl Iterator<Item = &Member> {
    topology.successors(NodeKey((u64::from(stripe.0.get()) << u32::BITS) - 1))
}

/// Whether `member` gives up its fragments. One that only stops keeps them.
pub fn is_leaving(member: &Member) -> bool {
    !member.may_keep_files()
}

/// That of `group`, unless its record is of no use to this release.
pub fn layout_of(group: &DriveGroup) -> Option<Layout> {
    Layout::new(group.data, u8::try_from(group.holders.len()).ok()?.checked_sub(group.data)?)
}

/// What stands for the group of a stripe that has no record. It names all that a release without groups may have written to.
pub fn provisional_group(topology: &Topology, wanted: Option<Layout>, stripe: Stripe) -> DriveGroup {
    let planner =
        Planner { topology, wanted, standing: &|_| Standing::Up(Fill::Low), capacity_bytes: &|_| None };
    let mut group = planner.plan(stripe, &DriveGroup::default());
    let mut near = Vec::from_iter(ring_from(topology, stripe).filter(|it| !is_leaving(it)).take(HORIZON));
    if near.is_empty() {
        // A cluster whose every host is being drained goes on serving.
        near.extend(ring_from(topology, stripe).take(HORIZON));
        (group.data, group.holders) = (1, near.iter().take(1).map(|it| it.id.key).collect());
    }
    group.previous = near.iter().map(|it| it.id.key).filter(|it| !group.holders.contains(it)).collect();
    group
}

/// How a new chunk is cut for those of a group's holders that are usable now, and who gets which fragment.
///
/// They get their own, if the chunk then outlasts another host. Otherwise it is cut narrower until the group is whole.
pub fn places_for_write(
    topology: &Topology,
    group: &DriveGroup,
    is_usable: impl Fn(NodeId) -> bool,
) -> Option<(Layout, Vec<(NodeId, Fragment)>)> {
    let layout = layout_of(group)?;
    let usable = |(key, fragment): (&NodeKey, _)| {
        Some((topology.member(*key).filter(|it| is_usable(it.id))?, fragment))
    };
    let places = Vec::from_iter(group.holders.iter().zip(layout.fragments()).filter_map(usable));
    if places.len() <= group.data.into() && places.len() < group.holders.len() {
        let nodes = in_turns(places.iter().map(|(member, _)| *member));
        let narrower = layout.among(topology, &nodes);
        if narrower.data() != layout.data() {
            return (!nodes.is_empty())
                .then(|| (narrower, nodes.into_iter().zip(narrower.fragments()).collect()));
        }
    }
    (!places.is_empty()).then(|| (layout, places.iter().map(|(member, it)| (member.id, *it)).collect()))
}

impl Planner<'_> {
    /// What should be recorded in place of `group`. Its holders stay while it is not known who could replace them.
    pub fn plan(&self, stripe: Stripe, group: &DriveGroup) -> DriveGroup {
        let (data, holders) = match self.choose(stripe, group) {
            Some((layout, chosen)) => (layout.data() as u8, seat(&group.holders, &chosen)),
            None => (group.data, group.holders.clone()),
        };
        let others = group.previous.iter().chain(&group.holders).filter(|key| !holders.contains(key));
        let may_have_any = |key: &NodeKey| self.of(*key).is_some_and(|it| it != Standing::Driveless);
        let mut previous = Vec::from_iter(others.copied().filter(may_have_any));
        // Hosts that are never forgotten must not grow the record for ever. One that does return adds itself again.
        while previous.len() > HORIZON
            && let Some(at) = previous.iter().position(|key| self.of(*key) == Some(Standing::Gone))
        {
            previous.remove(at);
        }
        DriveGroup { epoch: group.epoch, data, holders, previous }
    }

    /// A layout, and as many nodes as it has fragments.
    fn choose(&self, stripe: Stripe, group: &DriveGroup) -> Option<(Layout, Vec<NodeKey>)> {
        let is_out = |member: &Member| matches!((self.standing)(member), Standing::Out | Standing::Gone);
        let named = || group.nodes().filter_map(|key| self.topology.member(key));
        let out = Vec::from_iter(named().filter(|it| !is_leaving(it) && is_out(it)));
        let candidates = self.candidates(stripe, group);
        let mut chosen = in_turns(candidates.iter().copied());
        chosen.first()?;
        let with_out = Vec::from_iter(one_a_host(candidates.iter().chain(&out).copied()));
        let (now, once_back) = (self.fit(&chosen), self.fit(&in_turns(with_out.iter().copied())));

        // Another layout rewrites every chunk, so an outage changes it only where that gains parity or ends a drain.
        let width = |layout: &Layout| layout.fragments().len();
        let kept = layout_of(group).filter(|it| width(it) <= width(&once_back)).unwrap_or(once_back);
        let is_up = |key: NodeKey| matches!(self.of(key), Some(Standing::Up(_)));
        let hears_half = 2 * group.holders.iter().filter(|key| is_up(**key)).count() >= group.holders.len();
        let gains_parity = now.parity() > chosen.len().saturating_sub(kept.data())
            && out.iter().all(|it| (self.standing)(it) == Standing::Gone)
            && chosen[..width(&now)].iter().all(|it| self.of(it.key) == Some(Standing::Up(Fill::Low)));
        let ends_a_drain =
            chosen.len() < width(&kept) && named().any(|it| is_leaving(it) && is_up(it.id.key));
        let layout = match width(&now) {
            wide if wide > width(&once_back) => once_back,
            wide if wide >= width(&kept) || hears_half && (gains_parity || ends_a_drain) => now,
            _ => kept,
        };

        // A node that hears too few may itself be the one that is cut off.
        if chosen.len() < width(&layout) && !hears_half {
            return None;
        }
        chosen.truncate(width(&layout));
        let is_settled = chosen.iter().all(|it| is_up(it.key) || group.holders.contains(&it.key));
        chosen.extend(with_out[candidates.len()..].iter().map(|it| it.id));
        is_settled.then(|| (layout, chosen[..width(&layout)].iter().map(|it| it.key).collect()))
    }

    /// The hosts that could hold fragments, best first. It goes no further along the ring than the widest layout needs.
    fn candidates(&self, stripe: Stripe, group: &DriveGroup) -> Vec<&Member> {
        let can_hold = |it: &&Member| {
            !is_leaving(it)
                && !matches!((self.standing)(it), Standing::Out | Standing::Gone | Standing::Driveless)
        };
        let [mut near, mut full, mut away] = [const { Vec::<&Member>::new() }; 3];
        for member in one_a_host(ring_from(self.topology, stripe).filter(can_hold)).take(HORIZON) {
            match (self.standing)(member) {
                Standing::Up(Fill::Full) if !group.names(member.id.key) => full.push(member),
                // To give it a place would send it a group's fragments, while it cannot keep up as it is.
                _ if member.degraded && !group.holders.contains(&member.id.key) => away.push(member),
                Standing::Away if !group.holders.contains(&member.id.key) => away.push(member),
                _ => {
                    near.push(member);
                    if near.len() >= self.widest().fragments().len() && self.suffice(&near) {
                        break;
                    }
                }
            }
        }
        self.by_distance(&near).into_iter().map(|(_, it)| it).chain(full).chain(away).collect()
    }

    /// Each of `near` with its place among them, divided by its share of the largest drives. The nearest is first.
    fn by_distance<'m>(&self, near: &[&'m Member]) -> Vec<(f64, &'m Member)> {
        let largest = near.iter().filter_map(|it| (self.capacity_bytes)(it)).max().unwrap_or(1);
        let share = |member| (self.capacity_bytes)(member).unwrap_or(largest) as f64 / largest as f64;
        let mut ranked =
            Vec::from_iter(near.iter().zip(1..).map(|(it, at)| (f64::from(at) / share(it), *it)));
        ranked.sort_by(|one, other| one.0.total_cmp(&other.0));
        ranked
    }

    /// Whether the widest layout has its places among those of `near` that no further host of their sizes would displace.
    fn suffice(&self, near: &[&Member]) -> bool {
        let (widest, mut sure) = (self.widest(), self.by_distance(near));
        sure.retain(|(distance, _)| *distance <= (near.len() + 1) as f64);
        let earlier_in_rack =
            |at: usize| sure[..at].iter().filter(|it| it.1.shares_rack_with(sure[at].1)).count();
        (0..sure.len()).filter(|at| earlier_in_rack(*at) < widest.parity().max(1)).count()
            >= widest.fragments().len()
    }

    fn widest(&self) -> Layout {
        self.wanted.or(Layout::new(6, 2)).unwrap_or_default()
    }

    fn fit(&self, nodes: &[NodeId]) -> Layout {
        let fit = |layout: Layout| layout.among(self.topology, nodes);
        let wide = Some(self.widest()).filter(|it| fit(*it) == *it);
        fit(self.wanted.or(wide).unwrap_or_default())
    }

    fn of(&self, node: NodeKey) -> Option<Standing> {
        self.topology.member(node).map(self.standing)
    }
}

fn one_a_host<'a>(members: impl Iterator<Item = &'a Member>) -> impl Iterator<Item = &'a Member> {
    let mut hosts = BTreeSet::new();
    members.filter(move |member| hosts.insert(&member.host))
}

/// The same order, except that no rack has a further turn before the others have had theirs.
fn in_turns<'a>(members: impl Iterator<Item = &'a Member>) -> Vec<NodeId> {
    let mut ranked = Vec::<(usize, &Member)>::new();
    for member in members {
        ranked.push((ranked.iter().filter(|(_, other)| other.shares_rack_with(member)).count(), member));
    }
    ranked.sort_by_key(|(turn, _)| *turn);
    ranked.into_iter().map(|(_, member)| member.id).collect()
}

/// `chosen`, in an order in which as many as possible have the place that they have among `holders`.
fn seat(holders: &[NodeKey], chosen: &[NodeKey]) -> Vec<NodeKey> {
    let holders = &holders[..holders.len().min(chosen.len())];
    let mut newcomers = chosen.iter().filter(|it| !holders.contains(it));
    let place = |at| holders.get(at).filter(|it| chosen.contains(it)).or_else(|| newcomers.next());
    (0..chosen.len()).filter_map(place).copied().collect()
}
