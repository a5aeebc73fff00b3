//! One checker for each promise. They see what hosts report and hold, and what the store issues.

mod backups;
mod fencing;
mod history;
mod kept;
mod linearize;
mod puts;
mod reference;
mod survival;

use std::collections::BTreeSet;
use std::fmt;

pub(crate) use backups::Backups;
use fencing::Fencing;
use history::History;
use puts::Puts;
pub(crate) use survival::Survival;
use tensorkeel_core::{ChunkId, NodeId, SessionId, Swap};
use tensorkeel_protocol::state::ShardState;

use crate::host::{Host, Report};
use crate::store::Store;

#[derive(Debug, Clone, Default, Hash)]
pub(crate) struct Checks {
    fencing: Fencing,
    history: History,
    puts: Puts,
    dead: BTreeSet<NodeId>,
    /// Chunks that a process held when it died, and that may therefore be lost.
    excused: BTreeSet<ChunkId>,
    first: Option<Violation>,
}

/// What can be broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Promise {
    /// A handle gives the blocks that its engine was told of, or a miss.
    RightBytes,
    /// A write with an old token is in the cut, or never visible.
    Fenced,
    /// The target of an acknowledged move holds the whole session.
    Moved,
    /// Without the metadata store, calls are still answered.
    StillServing,
    /// No request that begins after a free lists what was freed.
    Freed,
    /// Each request takes effect at most once, at one moment before its answer, and within a generation none is lost.
    Linearizable,
    /// A generation changes only when no seal can be had any more.
    Generation,
    /// On more than two hosts, every group has a backup, unless all the other hosts drain.
    BackedUp,
    /// A shard that was stopped keeps its contents, if its owner's disk or those of all its backups come back.
    Survives,
    /// The last copy of a listed block is never called a spare.
    Kept,
    /// Of the puts that begin a chain at one key, the first wins until a chunk of that key is in doubt. No loser is listed.
    FirstWins,
    /// An acknowledged put stays listed and kept, whatever other puts do.
    Reachable,
    /// What is pinned stays in memory, and what is being read stays in its place.
    Pinned,
    /// An only copy is evicted only for a caller that waits and is then served, and only if it could not have moved.
    OnlyCopies,
    /// What residency counts is what the arena holds.
    Accounted,
    /// Once the faults end, groups become whole and calls succeed.
    Progress,
    /// Once everything is freed, nothing is left.
    NoLeak,
}

/// A broken promise.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How, for a person.
    pub detail: String,
}

impl Promise {
    pub(crate) fn require(self, holds: bool, detail: impl FnOnce() -> String) -> Result<(), Violation> {
        if holds { Ok(()) } else { Err(Violation { promise: self, detail: detail() }) }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} is broken: {}", self.promise, self.detail)
    }
}

impl Checks {
    pub(crate) fn reported(&mut self, node: NodeId, report: &Report) {
        let result = match report {
            Report::Asked(id, session, op) => return self.history.asked(node, *id, session, op),
            Report::Withdrawn(id) => return self.history.withdrawn(node, *id),
            Report::Cut(replica, cut) => return self.fencing.offered(*replica, *cut),
            Report::Putting(ticket, chunks, follows) => return self.puts.begun(*ticket, chunks, *follows),
            Report::Shaken(chunks) => return self.puts.excuse(|chunk| chunks.contains(&chunk)),
            Report::Reached(_) => return,
            Report::Finished(ticket, outcome) => self.puts.finished(*ticket, outcome),
            Report::Answered(id, reply) => self.history.answered(node, *id, reply),
            Report::Exposed(replica, index) => self.fencing.exposed(*replica, *index),
            Report::Resolved { session, given, expected } => Promise::RightBytes
                .require(expected.starts_with(given), || {
                    format!("{node:?} resolved {session} as {given:?}, not {expected:?}")
                }),
            Report::Moved { session, lacking } => Promise::Moved.require(lacking.is_empty(), || {
                format!("{session} moved to {node:?}, which lacks {lacking:?}")
            }),
        };
        self.keep(result);
    }

    pub(crate) fn issued(&mut self, swap: &Swap) {
        let Some(old) = &swap.old else { return };
        self.history.superseded(old);
        let is_dead = |node| self.dead.contains(node);
        let is_lost = is_dead(&old.owner) && (old.backups.is_empty() || old.backups.iter().any(is_dead));
        let goes_on = swap.new[0].token.generation == old.token.generation;
        let verdict =
            Promise::Generation.require(goes_on || is_lost, || format!("{old:?} could have been sealed"));
        self.keep(verdict);
        if !goes_on {
            self.puts.excuse(|_| true);
        }
        let result = self.fencing.issued(old, &swap.new[0]);
        self.keep(result);
    }

    /// A lost shard has begun its next generation with `state`.
    pub(crate) fn began_with(&mut self, state: &ShardState) {
        let result = self.history.began_with(state);
        self.keep(result);
    }

    pub(crate) fn crashed(&mut self, host: &Host) {
        self.dead.insert(host.id);
        self.history.crashed(host.id, host.directory.topology());
        self.excused.extend(host.sessions.held());
        self.puts.excuse(|chunk| host.sessions.kept().any(|kept| kept == chunk));
    }

    /// Looks at where the blocks of `sessions` are now.
    pub(crate) fn take_stock(
        &self,
        hosts: &[&Host],
        store: &Store,
        sessions: &[SessionId],
    ) -> Result<(), Violation> {
        self.puts.take_stock(hosts, store)?;
        sessions.iter().try_for_each(|session| kept::check(hosts, store, session, &self.excused))
    }

    /// The first violation that the running checks have seen.
    pub(crate) fn verdict(&self) -> Result<(), &Violation> {
        self.first.as_ref().map_or(Ok(()), Err)
    }

    /// The same, or else one in the history as a whole.
    pub(crate) fn final_verdict(&self) -> Result<(), Violation> {
        self.verdict().map_err(Violation::clone)?;
        self.history.check()
    }

    pub(crate) fn keep(&mut self, result: Result<(), Violation>) {
        self.first = self.first.take().or(result.err());
    }
}
