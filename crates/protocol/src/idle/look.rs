//! One look at one record: first its holders' memory, then the drives, and then memory again.
//!
//! A chunk may go from memory to the drives or back between two questions, and that order finds it either way.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, ChunkRef, NodeId, SessionId, Stamp};

use super::collector::Watch;
use super::{MIN_SLACK, MISSED_FOR, patience, slack};
use crate::Time;
use crate::directory::Topology;
use crate::state::{Seen, Session};

/// A look under way. Follow its steps, beginning with [`Step::AskHolders`], and then give it back to its collector.
#[derive(Debug, Clone)]
pub struct Look {
    /// Whose record it is.
    pub id: SessionId,
    /// As it stood when the look began.
    pub record: Arc<Session>,
    /// The members that have been silent since before the record was made. They may still have what it inherited.
    pub excused: Vec<NodeId>,
    /// Hosts that have expired may have all of its chunks: no drive has said that it evicted any, and its shard has room.
    pub waits_for_expired: bool,
    pub(super) watch: Watch,
    pub(super) began: Time,
    /// The record's age then.
    pub(super) idle: Duration,
    /// The indices of the chunks that keep it listed wherever they are. `None` if only its lifetime is in question.
    pub(super) own: Option<Range<usize>>,
    /// For how long it must have been idle to be freed as empty.
    pub(super) min_idle: Duration,
    pub(super) progress: Progress,
}

#[derive(Debug, Clone, Default)]
pub(super) struct Progress {
    /// Memory has been asked once, and the drives too if they were meant to have any of it.
    is_second_round: bool,
    /// Memory has inherited chunks that no other session has used lately.
    has_shared: bool,
    /// The step that was last given was [`Step::Free`] for this reason.
    pub(super) is_emptied: bool,
}

/// What to do next.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Put [`Look::question`] to each of [`Look::holders`], and call [`Look::holders_answered`].
    AskHolders,
    /// Call [`Look::own_answered`] with whether the drives may restore any of [`Look::own`].
    AskDrivesForOwn,
    /// Call [`Look::inherited_answered`] with whether they may restore any of [`Look::inherited`], leaving out those
    /// that another record has used within this time. An [excused](Look::excused) member counts for a chunk that the
    /// others cannot restore.
    AskDrivesForInherited(Duration),
    /// Commit the free. That ends the look.
    Free(Seen),
    /// The record stays. That ends the look.
    Keep,
}

/// What the owner asks a holder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// About which session.
    pub session: SessionId,
    /// About which of that name.
    pub incarnation: Stamp,
    /// Its home. The next life of that knows nothing of the uses before its start.
    pub home: NodeId,
    /// Its own chunks, each with its size.
    pub own: Vec<(ChunkId, u32)>,
    /// An inherited chunk does not count if another session has used it within this time.
    pub within: Duration,
}

/// What a holder says.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// For how long its engines have not used the session, if they ever have.
    pub idle: Option<Duration>,
    /// The session is or has been at home on its host.
    pub is_at_home: bool,
    /// A call about the session is under way there.
    pub is_busy: bool,
    /// What its memory has.
    pub remains: Remains,
}

/// What one node's memory has of a session, from least to most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remains {
    /// Nothing, or only inherited chunks that another session is using.
    Nothing,
    /// Inherited chunks that it shares with other idle sessions.
    Shared,
    /// Its own chunks, but for other sessions. The node will not notice when they go.
    Borrowed,
    /// Chunks that its copy keeps. The node sends a hint when they have gone.
    Kept,
}

impl Look {
    /// The living processes that may have a copy, or may have used one.
    pub fn holders(&self, topology: &Topology) -> Vec<NodeId> {
        let home = self.record.home;
        let next_life =
            topology.member(home.key).map(|it| it.id).filter(|it| it.incarnation > home.incarnation);
        let listed = self.record.holders.iter().map(|it| it.node).filter(|it| Some(*it) != next_life);
        // A home that was forgotten may have had uses to report, so it counts as silent for a lifetime.
        let home = next_life.or((self.has_outlived() || !topology.is_proved_dead(home)).then_some(home));
        listed.filter(|it| !topology.is_proved_dead(*it)).chain(home).collect()
    }

    /// What to ask them.
    pub fn question(&self) -> Question {
        Question {
            session: self.id.clone(),
            incarnation: self.record.incarnation,
            home: self.record.home,
            own: self.own().iter().map(|chunk| (chunk.id, chunk.bytes)).collect(),
            within: self.within(),
        }
    }

    /// The chunks that it did not inherit.
    pub fn own(&self) -> &[ChunkRef] {
        self.own.clone().map_or(&[], |own| &self.record.chunks[own])
    }

    /// The members that can have nothing of [`Self::own`], which for some forks begins with what they inherited.
    pub fn excused_for_own(&self) -> &[NodeId] {
        let is_fork = self.id.as_chain().is_none() && self.record.inherited > 0;
        if is_fork && self.inherited().is_empty() { &[] } else { &self.excused }
    }

    /// The chunks that a named session inherited. A chain's are still listed as their own by the chain that they were put in.
    pub fn inherited(&self) -> &[ChunkRef] {
        let own = self.own.as_ref().filter(|_| self.id.as_chain().is_none());
        &self.record.chunks[..own.map_or(0, |own| own.start)]
    }

    /// Whether its lifetime has ended, as far as the record shows.
    pub fn has_outlived(&self) -> bool {
        self.record.lifetime().is_some_and(|lifetime| self.idle >= lifetime)
    }

    /// Whether [`Step::Free`] was given because nothing is left, and not for its lifetime.
    pub fn is_emptied(&self) -> bool {
        self.progress.is_emptied
    }

    /// This owner could not commit, so the holders' silence may be its own fault. That ends the look.
    pub fn was_cut_off(&mut self) -> Step {
        self.watch.silent_since = None;
        self.retry(MIN_SLACK)
    }

    /// Takes one answer for each holder, and `None` for one that is silent.
    pub fn holders_answered(&mut self, now: Time, answers: &[Option<Answer>]) -> Step {
        let (heard, is_any_silent) = (|| answers.iter().flatten(), answers.contains(&None));
        if self.record.is_recovered && self.has_outlived() {
            return Step::Free(Seen::unused(&self.record));
        }
        if let Some(lifetime) = self.record.lifetime().filter(|_| self.has_outlived()) {
            let homes = || heard().filter(|it| it.is_at_home);
            let left = homes().filter_map(|it| it.idle).map(|idle| lifetime.saturating_sub(idle)).max();
            let silent_since = self.watch.silent_since.take().unwrap_or(now);
            let mut wait = left.unwrap_or_default();
            if wait.is_zero() && is_any_silent {
                self.watch.silent_since = Some(silent_since);
                // It is asked meanwhile too, so that a holder which is back does not hold the lifetime up.
                wait = (silent_since + patience(self.record.retention))
                    .since(now)
                    .min(slack(self.record.retention));
            }
            if wait.is_zero() && !homes().any(|it| it.is_busy) {
                return Step::Free(Seen::unused(&self.record));
            }
            self.watch.lasts_until = now + wait.max(MIN_SLACK / 4);
        }
        if self.own.is_none() {
            return Step::Keep;
        }
        let remains = heard().map(|it| it.remains).max().unwrap_or(Remains::Nothing);
        if remains == Remains::Kept {
            return self.acquit();
        }
        let idle = heard().filter_map(|it| it.idle).min().unwrap_or(Duration::MAX);
        if idle < self.min_idle {
            self.watch.bare_since = None;
            self.watch.suspect_from = Some(now + (self.min_idle - idle));
            return Step::Keep;
        }
        if is_any_silent || remains == Remains::Borrowed {
            return self.doubt();
        }
        // A put may bring one of its chunks back. One that begins after this answer is a logged use, and so foils the free.
        if self.id.as_chain().is_some() && heard().any(|it| it.is_at_home && it.is_busy) {
            return self.retry(MIN_SLACK);
        }
        self.progress.has_shared = remains == Remains::Shared;
        let has_stripes = self.own().iter().chain(self.inherited()).any(|chunk| chunk.stripe.is_some());
        match std::mem::replace(&mut self.progress.is_second_round, true) {
            false if has_stripes => Step::AskDrivesForOwn,
            _ if self.progress.has_shared => self.wait_for_a_user(),
            // One holder may have passed it on to another that had answered already.
            false if answers.len() > 1 => Step::AskHolders,
            _ => {
                self.progress.is_emptied = true;
                Step::Free(Seen::emptied(&self.record))
            }
        }
    }

    /// The drives have been seen to have one of its own chunks. That ends the look.
    pub fn found_on_drives(&mut self) -> Step {
        self.acquit()
    }

    /// See [`Step::AskDrivesForOwn`].
    pub fn own_answered(&mut self, may_have_any: bool) -> Step {
        match may_have_any {
            true => self.doubt(),
            false if self.progress.has_shared => self.wait_for_a_user(),
            false => Step::AskDrivesForInherited(self.within()),
        }
    }

    /// See [`Step::AskDrivesForInherited`].
    pub fn inherited_answered(&mut self, may_have_any: bool) -> Step {
        if may_have_any { self.wait_for_a_user() } else { Step::AskHolders }
    }

    /// Another session's use counts only if it came after this one had lost its own chunks. So that session was alive
    /// then, and was no parent that has been freed since. It must also be far younger, so that of two twins whose
    /// ages are known only roughly, never both give way.
    fn within(&self) -> Duration {
        self.watch.bare_since.map_or(Duration::ZERO, |since| self.began.since(since).min(self.idle / 2))
    }

    fn wait_for_a_user(&mut self) -> Step {
        let since = *self.watch.bare_since.get_or_insert(self.began);
        let least = self.idle.clamp(MIN_SLACK, MISSED_FOR);
        self.retry(self.began.since(since).max(least))
    }

    /// Nobody will send a hint, so it asks again, ever less often.
    fn doubt(&mut self) -> Step {
        self.watch.bare_since = None;
        let since = *self.watch.doubted_since.get_or_insert(self.began);
        self.retry(self.began.since(since).max(MIN_SLACK))
    }

    fn acquit(&mut self) -> Step {
        (self.watch.suspect_from, self.watch.bare_since, self.watch.doubted_since) = (None, None, None);
        (self.watch.was_evicted, self.watch.has_left_drives) = (false, false);
        Step::Keep
    }

    fn retry(&mut self, after: Duration) -> Step {
        self.watch.suspect_from = self.watch.suspect_from.map(|from| from.max(self.began + after));
        Step::Keep
    }
}
