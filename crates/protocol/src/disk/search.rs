//! Finds out who holds the fragments of some chunks of one stripe.
//!
//! The holders of its group are asked first, the previous ones only if that is not enough, and nobody else.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tensorkeel_core::NodeId;

use super::{Fragment, Layout};

/// A member that has not answered after this many ticks is no longer counted on.
const LATE_TICKS: u32 = 2;
/// A question is repeated this often at most, and only if no final answer can be on its way: that would burden a slow member.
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
}

/// Who holds which fragments of one chunk.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Locations(pub SmallVec<[(NodeId, Fragment); 8]>);

#[derive(Debug, Clone)]
struct Asked {
    node: NodeId,
    state: State,
    needs_repeat: bool,
    silent_ticks: u32,
    pulse: u32,
    is_excused: bool,
    has_unread_drive: bool,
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
    /// For this many chunks, among the holders of a group with `layout` and then its previous ones.
    pub fn new(goal: Goal, layout: Layout, members: impl IntoIterator<Item = NodeId>, chunks: usize) -> Self {
        let members: Vec<_> = members.into_iter().map(Asked::new).collect();
        let reach = layout.fragments().len().min(members.len());
        let found = vec![Locations::default(); chunks];
        Self { goal, layout, members, reach, found, ticks: 0 }
    }

    /// These have been silent since before the chunks were written. They are asked, but their silence hides nothing.
    pub fn excusing(mut self, excused: &[NodeId]) -> Self {
        self.members.iter_mut().for_each(|member| member.is_excused = excused.contains(&member.node));
        self
    }

    /// Somebody to ask about all of the chunks.
    pub fn poll_question(&mut self) -> Option<NodeId> {
        if (self.ticks >= LATE_TICKS || !self.is_waiting()) && !self.has_reached_goal() {
            self.reach = self.members.len();
        }
        let member = self.members[..self.reach].iter_mut().find(|it| it.state == State::Due)?;
        (member.state, member.needs_repeat) = (State::Awaited, false);
        Some(member.node)
    }

    /// `node` has answered.
    pub fn answered(&mut self, node: NodeId, holdings: Holdings) {
        let Some(member) = self.members.iter_mut().find(|member| member.node == node) else { return };
        (member.silent_ticks, member.needs_repeat) = (0, true);
        member.has_unread_drive = holdings.has_unread_drive;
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

    /// The question to `node`, or its answer, may have been lost.
    pub fn link_broke(&mut self, node: NodeId) {
        self.members.iter_mut().filter(|it| it.node == node).for_each(|it| it.needs_repeat = true);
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
            } else if member.needs_repeat && self.ticks.is_multiple_of(REPEAT_TICKS) {
                member.state = State::Due;
            }
        }
    }

    /// Whether there is nothing more to wait for. A further holder is worth a moment, to have a choice.
    pub fn is_over(&self) -> bool {
        !self.is_waiting() || (self.ticks > 0 && self.has_reached_goal())
    }

    /// Whether each chunk can be restored.
    pub fn has_found_all(&self) -> bool {
        self.found.iter().all(Locations::is_readable)
    }

    /// Whether no chunk could be restored, even if a member that has not answered came back with a fragment.
    ///
    /// Two such members may have all of a chunk that was written while few hosts could take fragments.
    pub fn is_all_lost(&self) -> bool {
        let (unheard, usual) = (self.unheard(), self.layout.fragments().next());
        unheard < 2
            && self.found.iter().all(|Locations(found)| {
                let fragments =
                    found.iter().map(|(_, fragment)| *fragment).chain(usual.filter(|_| found.is_empty()));
                fragments.map(Fragment::needed).all(|needed| found.len() + unheard < needed)
            })
    }

    /// The same, even if one member had whole copies.
    pub fn is_surely_lost(&self) -> bool {
        self.unheard() == 0 && self.is_all_lost()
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

    fn unheard(&self) -> usize {
        self.members.iter().filter(|it| it.may_have_more()).count()
    }

    fn is_waiting(&self) -> bool {
        self.members[..self.reach].iter().any(|it| matches!(it.state, State::Due | State::Awaited))
    }

    fn has_reached_goal(&self) -> bool {
        let parity = if self.goal == Goal::Whole { self.layout.parity() } else { 0 };
        self.goal != Goal::Census && self.found.iter().all(|locations| locations.surplus() >= Some(parity))
    }
}

impl Asked {
    fn new(node: NodeId) -> Self {
        Self {
            node,
            state: State::Due,
            needs_repeat: false,
            silent_ticks: 0,
            pulse: 0,
            is_excused: false,
            has_unread_drive: false,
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
        let surplus = |run: &[(NodeId, Fragment)]| {
            let needed = run[0].1.needed();
            let family = self.0.iter().filter(|(_, it)| it.needed() == needed);
            let indices = family.fold(0_u16, |indices, (_, it)| indices | 1 << it.index());
            Some(((indices.count_ones() as usize).checked_sub(needed)?, needed))
        };
        self.0.chunk_by(|one, next| one.1.needed() == next.1.needed()).filter_map(surplus).max()
    }
}
