//! Requests from one of an engine's several ranks.
//!
//! A block is the parts of all ranks, end to end in their order. The ranks each make the same call with their own
//! parts, and the node makes one ordinary request of them. A rank takes its part out of each block of an ordinary view.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Append, FetchLimit, Fork, Found, KeyRequest, NewBlocks, Outline, Put, Query, Request, SessionRequest,
    Step,
};
use crate::{BlockInfo, Digest, Error, Key, KeyList, MAX_KEY_BYTES, Namespace, Result, SessionId, Slot};

/// The most ranks that share a record.
pub const MAX_RANKS: u32 = 64;
/// How long what one rank was told is kept for those that have yet to ask.
pub const MAX_LAG: Duration = Duration::from_secs(15);

/// One rank's share of every block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(u32, u32, Option<u64>, bool)")]
pub struct Part {
    rank: u32,
    ranks: u32,
    /// The number in the name that was drawn for its engine.
    engine: Option<u64>,
    /// Its keys are stored with the number of ranks, so that no reader cuts the blocks elsewhere than their writer has.
    tags_keys: bool,
}

/// The ranks whose calls meet: how many they are, and the number in their engine's name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RankGroup(u32, Option<u64>);

/// What all ranks ask together.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum JointRequest {
    /// Answers a handle, which is the same for all ranks.
    Open(Opening),
    /// Is answered once every rank has asked the same, and alike for all.
    Write(JointWrite),
    /// As [`KeyRequest::PrefixLen`], and made once for the ranks that ask it at about the same moment.
    Count(Query),
    /// Asks whether the ranks give up the call under way that waits for this slot. Answered as [`SessionRequest::IsDown`] is.
    GivesUp(Destination, Slot),
    /// The first rank's answer to a step, for the others to take.
    Share(Step, Result<Box<Found>>),
    /// Says that the first rank will share no further step of the request with this digest.
    End(Digest),
    /// Answered by [`Response::Taken`](super::Response::Taken), once the first rank has shared this step.
    Take {
        /// What is asked.
        step: Step,
        /// Another process has this rank too, and takes the same step.
        is_replica: bool,
    },
}

/// The requests that look for blocks by their keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Search {
    /// As [`KeyRequest::Resolve`].
    Resolve(Query, Option<FetchLimit>),
    /// As [`KeyRequest::Stream`].
    Stream(Query, Option<FetchLimit>),
    /// As [`KeyRequest::PrefixLen`].
    PrefixLen(Query),
}

/// A call that gives a handle.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opening {
    /// As [`SessionRequest::Open`].
    Open(SessionId, Option<FetchLimit>),
    /// As [`SessionRequest::Fork`].
    Fork(Fork),
}

/// A step in storing blocks.
///
/// New blocks have the lengths of one part, and their versions are ignored. Those that lie in a view are given whole.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum JointWrite {
    /// Sets aside room for blocks whose parts have these lengths. The offsets in the answer are those of whole blocks.
    Reserve(Destination, Vec<u32>),
    /// Answered by [`Response::Appended`](super::Response::Appended).
    Append(Append),
    /// Answers the version that each key then has.
    Put(Put),
    /// Asks once for all how whole blocks would lie over the session's.
    Overlap(Outline),
}

/// Tells the node which of the ranks' calls belong together.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Destination {
    /// An append.
    Session(SessionId),
    /// A put, with its last key. Ranks that have found different prefixes still agree on that.
    Keys(Namespace, Option<Key>),
}

impl Part {
    /// That of an engine with one rank.
    pub const WHOLE: Self = Self { rank: 0, ranks: 1, engine: None, tags_keys: false };

    /// Checks that there is such a rank.
    pub fn new(rank: u32, ranks: u32) -> Result<Self> {
        if !(1..=MAX_RANKS).contains(&ranks) {
            return Err(Error::Invalid(format!("a cache has 1 to {MAX_RANKS} ranks, not {ranks}")));
        }
        if rank >= ranks {
            return Err(Error::Invalid(format!("there is no rank {rank} among {ranks}: the first is 0")));
        }
        Ok(Self { rank, ranks, tags_keys: ranks > 1, ..Self::WHOLE })
    }

    /// The same in this `engine`.
    #[must_use]
    pub fn of_engine(self, engine: u64) -> Self {
        Self { engine: Some(engine), ..self }
    }

    /// Whether it has the name of its engine.
    pub fn is_named(self) -> bool {
        self.engine.is_some()
    }

    /// The same for blocks that any number of ranks may cut.
    #[must_use]
    pub fn for_any_ranks(self) -> Self {
        Self { tags_keys: false, ..self }
    }

    /// The ranks that it is one of.
    pub fn group(self) -> RankGroup {
        RankGroup(self.ranks, self.engine)
    }

    /// What the node knows `key` as.
    pub fn stored_key(self, key: Key) -> Result<Key> {
        match self.tags_keys {
            true => Key::new(&[key.as_bytes(), &self.tag()].concat()).map_err(|_| {
                Error::Invalid(format!(
                    "a key of several ranks has at most {} bytes",
                    MAX_KEY_BYTES - self.tag().len()
                ))
            }),
            false => Ok(key),
        }
    }

    /// The same for each of `keys`.
    pub fn stored_keys(self, keys: &KeyList) -> Result<Vec<Key>> {
        match self.tags_keys {
            true => keys.keys_from(0).map(|key| self.stored_key(key)).collect(),
            false => Ok(keys.keys_from(0).collect()),
        }
    }

    /// The engine's key for a `stored` one, unless only another number of ranks may cut its block.
    #[inline]
    pub fn own_key(self, stored: &[u8]) -> Option<&[u8]> {
        if self.ranks == 1 {
            return Some(stored);
        }
        match stored.split_last_chunk::<8>() {
            Some((key, tag)) if *tag == self.tag() => Some(key),
            Some((_, [mark @ .., ranks]))
                if *mark == self.tag()[..7] && (2..=MAX_RANKS).contains(&u32::from(*ranks)) =>
            {
                None
            }
            _ => (!self.tags_keys).then_some(stored),
        }
    }

    /// The number of ranks with which its keys are stored, if they are.
    pub fn key_tag(self) -> Option<usize> {
        self.tags_keys.then_some(self.ranks())
    }

    #[inline]
    fn tag(self) -> [u8; 8] {
        let mut tag = *b"\xffranks=?";
        tag[7] = self.ranks as u8;
        tag
    }

    /// Its place among the ranks.
    pub fn rank(self) -> usize {
        self.rank as usize
    }

    /// How many parts a block has.
    pub fn ranks(self) -> usize {
        self.ranks as usize
    }

    /// Where it lies in a block of `len` bytes.
    #[inline]
    pub fn within(self, len: usize) -> Range<usize> {
        match self {
            Self::WHOLE => 0..len,
            _ => len * self.rank() / self.ranks()..len * (self.rank() + 1) / self.ranks(),
        }
    }

    /// The length of a block whose parts have `len` bytes each, if a block may be that long.
    pub fn block_len(self, len: usize) -> Result<u32> {
        BlockInfo::check_len(len.saturating_mul(self.ranks()))
    }
}

impl TryFrom<(u32, u32, Option<u64>, bool)> for Part {
    type Error = Error;

    fn try_from((rank, ranks, engine, tags_keys): (u32, u32, Option<u64>, bool)) -> Result<Self> {
        Ok(Self { engine, tags_keys, ..Self::new(rank, ranks)? })
    }
}

impl Opening {
    /// The session whose handle it gives.
    pub fn session(&self) -> SessionId {
        match self {
            Self::Open(session, _) => session.clone(),
            Self::Fork(fork) => {
                SessionId { name: fork.child.clone(), namespace: fork.parent.namespace.clone() }
            }
        }
    }
}

impl From<Opening> for Request {
    fn from(opening: Opening) -> Self {
        Self::Session(match opening {
            Opening::Open(session, limit) => SessionRequest::Open(session, limit),
            Opening::Fork(fork) => SessionRequest::Fork(fork),
        })
    }
}

impl From<JointWrite> for Request {
    fn from(write: JointWrite) -> Self {
        match write {
            JointWrite::Reserve(to, lens) => {
                Self::Reserve(lens, to.session().cloned(), Some(to.namespace().clone()))
            }
            JointWrite::Append(append) => Self::Session(SessionRequest::Append(append)),
            JointWrite::Put(put) => Self::Keys(KeyRequest::Put(put)),
            JointWrite::Overlap(outline) => Self::Session(SessionRequest::Overlap(outline)),
        }
    }
}

impl Search {
    /// What it looks for.
    pub fn query(&self) -> &Query {
        let (Self::Resolve(query, _) | Self::Stream(query, _) | Self::PrefixLen(query)) = self;
        query
    }

    /// What the rank with `part` sends for `keys`. Unless it `is_alone`, the other ranks make the same counts.
    pub fn by(mut self, keys: Arc<Vec<Key>>, part: Part, is_alone: bool) -> Request {
        let (Self::Resolve(query, _) | Self::Stream(query, _) | Self::PrefixLen(query)) = &mut self;
        query.keys = keys;
        match self {
            Self::Resolve(query, limit) => Request::Keys(KeyRequest::Resolve(query, limit)),
            Self::Stream(query, limit) => Request::Keys(KeyRequest::Stream(query, limit)),
            Self::PrefixLen(query) if is_alone => Request::Keys(KeyRequest::PrefixLen(query)),
            Self::PrefixLen(query) => Request::Joint(part, JointRequest::Count(query)),
        }
    }
}

impl JointRequest {
    /// What the rank with `part` sends. An engine's only rank has nobody to wait for.
    pub fn by(self, part: Part) -> Request {
        match (part, self) {
            (Part::WHOLE, Self::Open(opening)) => opening.into(),
            (Part::WHOLE, Self::Write(write)) => write.into(),
            (Part::WHOLE, Self::GivesUp(_, slot)) => Request::Session(SessionRequest::IsDown(slot)),
            (_, request) => Request::Joint(part, request),
        }
    }
}

impl JointWrite {
    /// Where its blocks go.
    pub fn destination(&self) -> Destination {
        match self {
            Self::Reserve(destination, _) => destination.clone(),
            Self::Append(Append { session, .. }) | Self::Overlap(Outline { session, .. }) => {
                Destination::Session(session.clone())
            }
            Self::Put(put) => {
                Destination::Keys(put.namespace.clone(), put.new.blocks.last().map(|block| block.key.clone()))
            }
        }
    }

    /// The slot for whose shard a turn may stop waiting. A put needs no particular one.
    pub fn awaited_slot(&self) -> Option<Slot> {
        self.destination().session().map(SessionId::slot)
    }

    /// The blocks that it stores.
    pub fn new_blocks(&self) -> Option<&NewBlocks> {
        match self {
            Self::Reserve(..) | Self::Overlap(_) => None,
            Self::Append(Append { new, .. }) | Self::Put(Put { new, .. }) => Some(new),
        }
    }
}

impl Destination {
    /// That of the blocks.
    pub fn namespace(&self) -> &Namespace {
        match self {
            Self::Session(SessionId { namespace, .. }) | Self::Keys(namespace, _) => namespace,
        }
    }

    /// The session, if it is one.
    pub fn session(&self) -> Option<&SessionId> {
        match self {
            Self::Session(session) => Some(session),
            Self::Keys(..) => None,
        }
    }
}
