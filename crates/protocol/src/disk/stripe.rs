//! The fragments into which a chunk is cut.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, NodeId};

use crate::directory::Topology;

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

impl Layout {
    /// With more, some choices of fragments would not restore their chunk.
    pub const MAX_PARITY: u8 = 4;

    /// `None` unless there are 1 to 12 of `data`, and at most [`Self::MAX_PARITY`].
    pub fn new(data: u8, parity: u8) -> Option<Self> {
        let is_valid = (1..=MAX_DATA_FRAGMENTS).contains(&data) && parity <= Self::MAX_PARITY;
        is_valid.then_some(Self { data, parity })
    }

    /// The same or a narrower one, for `holders` that are on different hosts, with their racks taking turns.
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
