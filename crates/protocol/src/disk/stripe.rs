//! Which members a stripe means, and the fragments into which a chunk is cut for them.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, Member, NodeId, NodeKey, Stripe};

use crate::directory::Topology;

/// No fragment is put further along the ring than this many members that stay.
const HORIZON: usize = 16;
const MAX_DATA_FRAGMENTS: u8 = 12;

/// How a chunk is cut: into `data` equal fragments, and `parity` more. Any `data` of them restore it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Layout {
    data: u8,
    parity: u8,
}

/// One of a chunk's fragments. It says into how many the chunk was cut, so those of two cuts are never mixed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Fragment(u8);

/// A fragment of one chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FragmentId {
    /// Of which chunk.
    pub chunk: ChunkId,
    /// Which part of it.
    pub fragment: Fragment,
}

/// The stripe that begins at `writer`.
pub fn stripe_of(writer: NodeKey) -> Stripe {
    Stripe(NonZeroU32::new((writer.0 >> u32::BITS) as u32).unwrap_or(NonZeroU32::MIN))
}

/// The members that may hold fragments of `stripe`, the likeliest first.
///
/// That is the order of the ring, except that no host or rack has a second turn before the others have had theirs.
pub fn members(topology: &Topology, stripe: Stripe) -> Vec<&Member> {
    let mut ranked = Vec::<(_, &Member)>::new();
    let ring = with_nearness(topology, stripe).map_while(|(member, is_near)| Some((member, is_near?)));
    for (member, _) in ring.filter(|(_, is_near)| *is_near) {
        let on_host = ranked.iter().filter(|(_, other)| other.host == member.host).count();
        let in_rack = ranked.iter().filter(|(_, other)| other.shares_rack_with(member));
        ranked.push(((on_host, in_rack.count()), member));
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, member)| member).collect()
}

/// All the others. Those that were within the horizon before more members joined may still have fragments.
pub fn members_beyond(topology: &Topology, stripe: Stripe) -> impl Iterator<Item = &Member> {
    with_nearness(topology, stripe).filter(|(_, is_near)| *is_near != Some(true)).map(|(member, _)| member)
}

/// The ring, and whether each member is within the horizon. That is `None` once no further one is.
///
/// Members that have been drained or have stopped stay on the ring, and must not use up the horizon.
/// Among the first they still count as near, since they may have fragments or come back.
fn with_nearness(topology: &Topology, stripe: Stripe) -> impl Iterator<Item = (&Member, Option<bool>)> {
    let mut staying = 0;
    ring_from(topology, stripe).enumerate().map(move |(index, member)| {
        let is_near = (staying < HORIZON).then_some(index < HORIZON || !member.draining);
        staying += usize::from(!member.draining);
        (member, is_near)
    })
}

fn ring_from(topology: &Topology, stripe: Stripe) -> impl Iterator<Item = &Member> {
    topology.successors(NodeKey((u64::from(stripe.0.get()) << u32::BITS) - 1))
}

/// Those of a stripe's [`members`] that may be given a fragment: one on each host, apart from the hosts of those that `have` one.
///
/// The racks with the fewest fragments come first, counting those of `have` and of all who come earlier.
pub fn writable(
    topology: &Topology,
    stripe: Stripe,
    have: &[NodeId],
    is_usable: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let mut taken: Vec<_> = have.iter().filter_map(|id| topology.member(id.key)).collect();
    let mut ranked = Vec::new();
    for member in members(topology, stripe) {
        // One that is only stopping keeps its disk, and takes what the others flush as they stop.
        let is_leaving = member.draining && !member.stopping;
        if !is_leaving && taken.iter().all(|other| other.host != member.host) && is_usable(member.id) {
            ranked.push((taken.iter().filter(|other| other.shares_rack_with(member)).count(), member.id));
            taken.push(member);
        }
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, node)| node).collect()
}

impl Layout {
    /// With more, some choices of fragments would not restore their chunk.
    pub const MAX_PARITY: u8 = 4;

    /// `None` unless there are 1 to 12 of `data`, and at most [`Self::MAX_PARITY`].
    pub fn new(data: u8, parity: u8) -> Option<Self> {
        let is_valid = (1..=MAX_DATA_FRAGMENTS).contains(&data) && parity <= Self::MAX_PARITY;
        is_valid.then_some(Self { data, parity })
    }

    /// The same or a narrower one, for `holders` that are [`writable`].
    ///
    /// A chunk outlasts a rack only if no rack has more of its fragments than there is parity. With a single rack,
    /// or without parity, nothing is gained by that.
    pub fn among(self, topology: &Topology, holders: &[NodeId]) -> Self {
        let members = Vec::from_iter(holders.iter().filter_map(|id| topology.member(id.key)));
        let earlier_in_rack =
            |at: usize| members[..at].iter().filter(|it| it.shares_rack_with(members[at])).count();
        let places = |per_rack| (0..members.len()).filter(|at| earlier_in_rack(*at) < per_rack).count();
        let outlasts_a_rack = |layout: &Self| places(layout.parity()) >= layout.fragments().len();
        let mut widest_first =
            (2..=holders.len().min(self.fragments().len())).rev().map(|it| self.on_hosts(it));
        widest_first.find(outlasts_a_rack).unwrap_or(self.on_hosts(holders.len()))
    }

    /// The same for the [`members`] of `stripe` that count, whether or not they could take a fragment now.
    pub fn for_members(self, topology: &Topology, stripe: Stripe, counts: impl Fn(NodeId) -> bool) -> Self {
        let mut hosts = BTreeSet::new();
        let one_a_host = members(topology, stripe)
            .into_iter()
            .filter(|member| counts(member.id) && hosts.insert(&member.host));
        self.among(topology, &Vec::from_iter(one_a_host.map(|member| member.id)))
    }

    /// The same or a narrower one, whose fragments fit on this many hosts. From two on, its share of parity is no less.
    pub fn on_hosts(self, hosts: usize) -> Self {
        let width = hosts.clamp(1, self.fragments().len()) as u8;
        let parity = (width * self.parity).div_ceil(self.data + self.parity).min(width - 1);
        Self { data: width - parity, parity }
    }

    /// How many fragments restore a chunk.
    pub fn data(self) -> usize {
        self.data.into()
    }

    /// How many fragments a chunk can lose.
    pub fn parity(self) -> usize {
        self.parity.into()
    }

    /// Whether a chunk outlasts the loss of one fragment.
    pub fn has_parity(self) -> bool {
        self.parity > 0
    }

    /// Its fragments, the parity last.
    pub fn fragments(self) -> impl ExactSizeIterator<Item = Fragment> {
        (0..self.data + self.parity).map(move |index| Fragment(self.data << 4 | index))
    }

    /// What a chunk of this size takes on all the drives together.
    pub fn cost(self, bytes: u64) -> u64 {
        bytes.div_ceil(self.data.into()) * self.fragments().len() as u64
    }
}

impl Default for Layout {
    fn default() -> Self {
        Self { data: 3, parity: 1 }
    }
}

/// As in `6+2` or `1+0`.
impl FromStr for Layout {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (data, parity) = text.split_once('+').ok_or(())?;
        Self::new(data.parse().map_err(drop)?, parity.parse().map_err(drop)?).ok_or(())
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}+{}", self.data, self.parity)
    }
}

impl Fragment {
    /// The lowest in their order.
    pub(super) const FIRST: Self = Self(1 << 4);

    /// How many fragments it takes to restore the chunk.
    pub fn needed(self) -> usize {
        usize::from(self.0 >> 4)
    }

    /// Its place among them. That of the first parity is [`Self::needed`].
    pub fn index(self) -> usize {
        usize::from(self.0 & 0xf)
    }

    /// Whether it is computed from the data, and no part of it.
    pub fn is_parity(self) -> bool {
        self.index() >= self.needed()
    }

    /// It and all that it may go with. Layouts that differ only in their parity have fragments in common.
    pub fn family(self) -> impl Iterator<Item = Self> {
        Layout { data: self.0 >> 4, parity: Layout::MAX_PARITY }.fragments()
    }
}

/// Zero is none, and so is free for other uses.
impl TryFrom<u8> for Fragment {
    type Error = &'static str;

    fn try_from(byte: u8) -> Result<Self, Self::Error> {
        let is_valid =
            (1..=MAX_DATA_FRAGMENTS).contains(&(byte >> 4)) && byte & 0xf < (byte >> 4) + Layout::MAX_PARITY;
        is_valid.then_some(Self(byte)).ok_or("no layout has this fragment")
    }
}

impl From<Fragment> for u8 {
    fn from(fragment: Fragment) -> Self {
        fragment.0
    }
}

impl fmt::Debug for Fragment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index(), self.needed())
    }
}
