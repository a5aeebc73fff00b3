//! When each session was last used, by a clock that belongs to its shard.
//!
//! The owner stamps each entry, and the next owner goes on from the last stamp. So ages outlast takeovers, splits and
//! stops, and no two hosts' clocks are compared. The time between two owners is not counted: an age is never too great.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{SessionId, Stamp};

use super::{Holder, Session};

/// For how many microseconds a shard has had an owner.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardTime(pub u64);

/// A use of a session that has not passed through its log: a resolve, a read, a fork of it or a view.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Usage {
    /// A view may outlast its session, whose name may be used again.
    pub incarnation: Stamp,
    /// How long ago it was. The delay of a report only makes the session look younger.
    pub ago: Duration,
    /// The session is or has been at home on that host. Only such a use prolongs a lifetime.
    pub is_at_home: bool,
}

/// One node's uses of sessions in one shard.
pub type Uses = Vec<(SessionId, Usage)>;

/// What a verdict on an idle record rests on. The record is freed only if none of it has changed.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seen {
    /// It changes with each open and each move.
    pub epoch: Stamp,
    used: ShardTime,
    /// How many it lists. The drives deny having those that have been merged since.
    chunks: usize,
    /// Those that have denied having any of it. A lifetime ends whoever has a copy.
    holders: Option<Vec<Holder>>,
}

impl ShardTime {
    /// How long after `earlier` this is; zero if it is not.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    fn before(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros(span)))
    }
}

impl Add<Duration> for ShardTime {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }
}

impl Seen {
    /// Otherwise its holders have denied having any, so nothing could come back with it.
    pub(super) fn may_have_blocks(&self) -> bool {
        self.holders.is_none()
    }

    /// For a record whose lifetime has ended.
    pub fn unused(record: &Session) -> Self {
        Self { epoch: record.epoch, used: record.used, chunks: record.chunks.len(), holders: None }
    }

    /// For a record of which nothing is left.
    pub fn emptied(record: &Session) -> Self {
        Self { holders: Some(record.holders.clone()), ..Self::unused(record) }
    }

    pub(super) fn holds_for(&self, record: &Session) -> bool {
        (self.epoch, self.used, self.chunks) == (record.epoch, record.used, record.chunks.len())
            && self.holders.as_ref().is_none_or(|holders| *holders == record.holders)
    }
}

impl Session {
    /// For how long it may lie idle, if that is limited.
    pub fn lifetime(&self) -> Option<Duration> {
        lifetime(self.retention)
    }

    /// Each logged use raises `used`, even if the clock stands still. So [`Seen`] rests on no clock.
    pub(super) fn note_use(&mut self, now: ShardTime) {
        let now = if self.is_recovered { self.used } else { now };
        self.used = now.max(self.used + Duration::from_micros(1));
    }

    pub(super) fn note_usage(&mut self, now: ShardTime, usage: Usage) {
        let counts = !self.is_recovered && (usage.is_at_home || self.lifetime().is_none());
        if usage.incarnation == self.incarnation && counts {
            self.used = self.used.max(now.before(usage.ago));
        }
    }
}

pub(crate) fn lifetime(retention: Retention) -> Option<Duration> {
    match retention {
        Retention::WhileUsed(lifetime) => Some(lifetime),
        Retention::Evictable | Retention::Pinned => None,
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}
