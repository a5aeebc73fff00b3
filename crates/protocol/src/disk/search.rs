//! Finds out who holds the fragments of some chunks of one stripe.
//!
//! The members for which the fragments were meant are asked first. The others are asked only if that is not enough.
//! Members beyond the horizon come last, for a chunk that would otherwise be missed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tensorkeel_core::NodeId;

use super::{Fragment, Layout};

/// A member that has not answered after this many ticks is no longer counted on.
const LATE_TICKS: u32 = 2;
/// A question is repeated this often, since it or its answer may have been lost with a link.
const REPEAT_TICKS: u32 = 10;
/// A member is given up after this many ticks without a byte of any kind.
const SILENT_TICKS: u32 = 45;
/// Or after this many, if the cluster has replaced it already.
const DEPOSED_TICKS: u32 = 10;
/// No search takes longer.
const MAX_TICKS: u32 = 250;

/// One search. After each change, call [`Self::poll_question`] until it is empty, and then look whether it is over.
#[derive(Debug, Clone)]
pub struct Search {
    goal: Goal,
    layout: Layout,
    members: Vec<Asked>,
    /// How many of the members may be asked so far.
    reach: usize,
    /// How many of them are within the horizon.
    near: usize,
    found: Vec<Locations>,
    ticks: u32,
}

/// When a search has found enough.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    /// Each chunk can be restored.
    Readable,
    /// Each chunk has all of its fragments.
    Whole,
    /// Each member has answered.
    Census,
}

/// A holder's answer.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// What it has, each with the index of its chunk in the question.
    pub fragments: Vec<(u32, Fragment)>,
    /// It has restarted, and may find or confirm more in a moment.
    pub may_grow: bool,
    /// A drive hangs that it has yet to read. Nobody waits for that, but it may have any fragment.
    pub has_unread_drive: bool,
    /// It has no drives, so no chunk was cut with it in mind.
    pub is_driveless: bool,
}

/// Who holds which fragments of one chunk.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Locations(pub SmallVec<[(NodeId, Fragment); 4]>);

#[derive(Debug, Clone)]
struct Asked {
    node: NodeId,
    state: State,
    silent_ticks: u32,
    pulse: u32,
    is_drained: bool,
    is_excused: bool,
    has_unread_drive: bool,
    is_driveless: bool,
    /// The same for all members on one host.
    host: NodeId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Due,
    Awaited,
    Answered,
    /// It is gone or silent.
    GivenUp,
}

impl Search {
    /// For this many chunks, among a stripe's [`super::members`]. `layout` is the usual one.
    pub fn new(goal: Goal, layout: Layout, members: impl IntoIterator<Item = NodeId>, chunks: usize) -> Self {
        let members: Vec<_> = members.into_iter().map(Asked::new).collect();
        let reach = layout.fragments().len().min(members.len());
        let (near, found) = (members.len(), vec![Locations::default(); chunks]);
        Self { goal, layout, members, reach, near, found, ticks: 0 }
    }

    /// Before it takes a chunk for lost, it asks [`super::members_beyond`] too.
    pub fn and_beyond(mut self, members: impl IntoIterator<Item = NodeId>) -> Self {
        self.members.extend(members.into_iter().map(Asked::new));
        self
    }

    /// Drained members have given their fragments to others, which may then have several of one chunk.
    pub fn with_drained(mut self, is_drained: impl Fn(NodeId) -> bool) -> Self {
        self.members.iter_mut().for_each(|member| member.is_drained = is_drained(member.node));
        self
    }

    /// These have been silent since before the chunks were written. They are asked, but their silence hides nothing.
    pub fn excusing(mut self, excused: &[NodeId]) -> Self {
        self.members.iter_mut().for_each(|member| member.is_excused = excused.contains(&member.node));
        self
    }

    /// A host takes one fragment of a chunk, however many nodes it has. It is for the members within the horizon.
    pub fn with_hosts<H: PartialEq>(mut self, host_of: impl Fn(NodeId) -> H) -> Self {
        let near = &mut self.members[..self.near];
        let hosts = Vec::from_iter(near.iter().map(|member| host_of(member.node)));
        for (at, host) in hosts.iter().enumerate() {
            near[at].host = near[hosts.iter().position(|it| it == host).unwrap_or(at)].node;
        }
        self
    }

    /// Somebody to ask about all of the chunks.
    pub fn poll_question(&mut self) -> Option<NodeId> {
        if (self.ticks >= LATE_TICKS || !self.is_waiting()) && !self.has_reached_goal() {
            self.reach = self.reach.max(self.near);
        }
        if !self.is_waiting() && !self.found.iter().all(Locations::is_readable) {
            self.reach = self.members.len();
        }
        let member = self.members[..self.reach].iter_mut().find(|it| it.state == State::Due)?;
        member.state = State::Awaited;
        Some(member.node)
    }

    /// `node` has answered.
    pub fn answered(&mut self, node: NodeId, holdings: Holdings) {
        let Some(member) = self.members.iter_mut().find(|member| member.node == node) else { return };
        member.silent_ticks = 0;
        member.has_unread_drive = holdings.has_unread_drive;
        member.is_driveless = holdings.is_driveless;
        if !holdings.may_grow {
            member.state = State::Answered;
        }
        for (index, fragment) in holdings.fragments {
            if let Some(Locations(known)) = self.found.get_mut(index as usize)
                && !known.contains(&(node, fragment))
            {
                known.push((node, fragment));
            }
        }
    }

    /// The process of `node` no longer exists.
    pub fn gone(&mut self, node: NodeId) {
        let unanswered = self.members.iter_mut().filter(|it| it.state != State::Answered);
        unanswered.filter(|it| it.node == node).for_each(|it| it.state = State::GivenUp);
    }

    /// Call it every [`super::TICK`]. `pulse` changes whenever anything comes from a node.
    pub fn tick(&mut self, pulse: impl Fn(NodeId) -> u32, is_deposed: impl Fn(NodeId) -> bool) {
        self.ticks += 1;
        for member in self.members.iter_mut().filter(|member| member.state == State::Awaited) {
            let before = std::mem::replace(&mut member.pulse, pulse(member.node));
            member.silent_ticks = if before == member.pulse { member.silent_ticks + 1 } else { 0 };
            if self.ticks >= MAX_TICKS
                || member.silent_ticks >= SILENT_TICKS
                || (member.silent_ticks > DEPOSED_TICKS && is_deposed(member.node))
            {
                member.state = State::GivenUp;
            } else if self.ticks.is_multiple_of(REPEAT_TICKS) {
                member.state = State::Due;
            }
        }
    }

    /// Whether there is nothing more to wait for. A further holder is worth a moment, to have a choice.
    pub fn is_over(&self) -> bool {
        !self.is_waiting() || (self.ticks > 0 && self.has_reached_goal())
    }

    /// Whether no chunk could be restored, even if each member that has not answered came back with a fragment,
    /// and one of them with those of the drained members too.
    pub fn is_all_lost(&self) -> bool {
        let is_any_unheard = self.members.iter().any(|it| it.may_have_more() && !it.is_drained);
        let counts = |it: &&Asked| it.may_have_more() || it.is_drained && is_any_unheard;
        let unheard = self.members.iter().filter(counts).count();
        let with_drives = self.members[..self.near].iter().filter(|it| !it.is_driveless);
        let hosts = BTreeSet::from_iter(with_drives.map(|it| it.host));
        let usual = self.layout.on_hosts(hosts.len()).fragments().next();
        // A chunk that was written on two hosts has stayed on two.
        if self.unheard_near() >= 2 {
            return false;
        }
        self.found.iter().all(|Locations(found)| {
            let fragments =
                found.iter().map(|(_, fragment)| *fragment).chain(usual.filter(|_| found.is_empty()));
            fragments.map(Fragment::needed).all(|needed| found.len() + unheard < needed)
        })
    }

    /// The same, even if one of the stripe's members had whole copies, from a time when few hosts could take fragments.
    pub fn is_surely_lost(&self) -> bool {
        self.unheard_near() == 0 && self.is_all_lost()
    }

    /// The members that have not answered, unless the others had enough.
    pub fn missing_members(&self) -> impl Iterator<Item = NodeId> {
        let members = if self.has_reached_goal() { &[] } else { &self.members[..] };
        members.iter().filter(|member| member.state != State::Answered).map(|member| member.node)
    }

    /// What has been found of each chunk.
    pub fn into_found(self) -> Vec<Locations> {
        self.found
    }

    fn unheard_near(&self) -> usize {
        self.members[..self.near].iter().filter(|it| it.may_have_more() && !it.is_drained).count()
    }

    fn is_waiting(&self) -> bool {
        self.members[..self.reach].iter().any(|it| matches!(it.state, State::Due | State::Awaited))
    }

    fn has_reached_goal(&self) -> bool {
        let parity = if self.goal == Goal::Whole { self.layout.on_hosts(self.near).parity() } else { 0 };
        self.goal != Goal::Census && self.found.iter().all(|locations| locations.surplus() >= Some(parity))
    }
}

impl Asked {
    fn new(node: NodeId) -> Self {
        Self {
            node,
            state: State::Due,
            silent_ticks: 0,
            pulse: 0,
            is_drained: false,
            is_excused: false,
            has_unread_drive: false,
            is_driveless: false,
            host: node,
        }
    }

    fn may_have_more(&self) -> bool {
        self.state != State::Answered && !self.is_excused || self.has_unread_drive
    }
}

impl Locations {
    /// Whether the chunk can be restored.
    pub fn is_readable(&self) -> bool {
        self.surplus().is_some()
    }

    /// How many more fragments there are than it takes to restore the chunk, if there are as many.
    pub fn surplus(&self) -> Option<usize> {
        self.best_family().map(|(surplus, _)| surplus)
    }

    /// Only those of one layout, by which the chunk can be restored. Two writers may have cut it differently.
    pub fn usable(&self) -> impl Iterator<Item = (NodeId, Fragment)> {
        let needed = self.best_family().map(|(_, needed)| needed);
        self.0.iter().copied().filter(move |(_, fragment)| Some(fragment.needed()) == needed)
    }

    fn best_family(&self) -> Option<(usize, usize)> {
        let surplus = |&(_, one): &(NodeId, Fragment)| {
            let present = one.family().filter(|wanted| self.0.iter().any(|(_, it)| it == wanted));
            Some((present.count().checked_sub(one.needed())?, one.needed()))
        };
        self.0.iter().filter_map(surplus).max()
    }
}
