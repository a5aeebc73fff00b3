//! How a holder learns which of its fragments are alive. Nobody has to tell it: it asks the directory, in [`Round`]s.
//!
//! The owner of a shard answers from its [`Listings`]. For each record with chunks of the holder's stripes, the holder
//! keeps a [`Mark`]: those chunks, when the record was last used, and whether it is pinned. A question says which marks
//! the holder has, so an answer brings only those that differ, and the owner remembers nothing about holders.
//!
//! A fork may list a chunk in any shard. So only a *census*, which is a round that asks every owner for a confirmed
//! state, can show that nobody lists it. A holder without doubts asks only the owners of its marks.
//!
//! | rule | against |
//! |---|---|
//! | A fragment is erased once two censuses in a row have not found its chunk | a chunk that changes shards during one, by a fork and a free |
//! | A write or a fork is a [`Claim`], which keeps the chunk until its own shard has answered a later census | a chunk that does so during both, and answers that are older than the write |
//! | A copy's claim lasts while the record lists its original, and a merge's five minutes at most | a replacement that is committed late |
//! | A census counts only the states that a backup has confirmed since it began | a deposed owner |
//! | A silent shard holds up an erasure only for a while, unless the holder has not heard all shards since its start | a dead shard |
//! | A chunk that no record lists whole is erased after a while | a part that cannot be copied |

mod inventory;
mod listings;
mod mirror;
mod pace;
mod round;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::time::Duration;

pub use inventory::{Age, Claim, Eviction, Inventory, Stored, Tally, Witness, Witnesses};
pub use listings::Listings;
pub use pace::RoundPace;
pub use round::Round;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, SessionId, Slot, Stripe};

/// A holder names at most this many of its marks in one [`Ask`].
const MAX_KNOWN: usize = 1024;

/// All that a holder knows of a record's name. It begins with the record's slot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordKey(pub u64);

/// The start of a chunk's id. If two chunks share it, each stays for as long as the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Fingerprint(u64);

/// The records from `first` to `last`, all in one shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Span {
    first: RecordKey,
    last: RecordKey,
}

/// What a holder asks one owner.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    /// Only chunks of these count. They are sorted.
    pub stripes: Vec<Stripe>,
    /// The answer must be from a state that is no older.
    pub max_age: Duration,
    /// A backup must have confirmed that state, within the same time.
    pub is_census: bool,
    /// Each gets its own reply.
    pub asks: Vec<Ask>,
}

/// The part of a [`Question`] that is about one shard.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ask {
    span: Span,
    known: Known,
}

/// The marks that a holder has of a span.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Known {
    /// The sum of their tags.
    Sum(u64),
    /// The tag of each, in the order of their keys.
    Each(Vec<(RecordKey, u64)>),
}

/// The reply to an [`Ask`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    /// As a census demands.
    is_confirmed: bool,
    /// There are none if a sum does not match, and the holder must say more.
    changes: Option<Changes>,
}

/// What makes a holder's marks right, up to the record `last`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Changes {
    last: RecordKey,
    marks: Vec<Mark>,
    gone: Vec<RecordKey>,
}

/// What one record lists of a holder's stripes.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Mark {
    record: RecordKey,
    /// A checksum of all this.
    tag: u64,
    /// Since it was last used.
    idle: Duration,
    is_pinned: bool,
    /// In its order.
    chunks: Vec<Fingerprint>,
    /// Those of them of which it uses only the first blocks.
    parts: Vec<Fingerprint>,
}

impl RecordKey {
    /// That of a session or a chain. A recovered list has its session's, so its holders notice no change.
    pub fn of(session: &SessionId) -> Self {
        Self(session.reserved_key().unwrap_or_else(|| session.hash_key()).0)
    }

    fn slot(self) -> Slot {
        Slot((self.0 >> u32::BITS) as u32)
    }
}

/// Fingerprints are in the order of their chunks.
impl From<ChunkId> for Fingerprint {
    fn from(chunk: ChunkId) -> Self {
        Self((u128::from_be_bytes(chunk.0.0) >> u64::BITS) as u64)
    }
}

impl Span {
    fn of(record: RecordKey) -> Self {
        Self { first: record, last: record }
    }

    fn of_slots(first: Slot, last: Slot) -> Self {
        let key = |slot: Slot, low: u32| RecordKey(u64::from(slot.0) << u32::BITS | u64::from(low));
        Self { first: key(first, 0), last: key(last, u32::MAX) }
    }

    fn keys(self) -> RangeInclusive<RecordKey> {
        self.first..=self.last
    }

    /// The part of it that follows `key`.
    fn after(self, key: RecordKey) -> Option<Self> {
        (key < self.last).then(|| Self { first: RecordKey(key.0 + 1), ..self })
    }
}

impl Ask {
    /// A slot of its shard.
    pub fn slot(&self) -> Slot {
        self.span.first.slot()
    }
}
