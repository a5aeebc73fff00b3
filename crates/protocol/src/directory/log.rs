//! The owner's end of a shard's log.
//!
//! An entry commits on the owner plus either backup. The owner has it before any backup does, so whatever a
//! backup accepts is committed by that very act, and backups keep no log at all. The owner keeps only the
//! entries that are uncommitted or that a backup has yet to be sent; one that has missed any gets the state.
//!
//! Waking a process costs far more than applying an entry. So an entry goes at once only to the *first* backup,
//! which is whichever committed last. The other gets it in a batch, or as a *hedge* when the first is slow. To the
//! rest of the protocol that is a delayed message and nothing else. What counts as slow follows what is usual, or
//! every entry would be hedged exactly when the machines are busiest.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tensorkeel_core::{NodeId, ShardConfig, Slot};

use super::message::{Message, Outbox};
use super::tail::Tail;
use super::withheld::{Scope, Withheld};
use crate::state::{Command, Entry, Notice, ShardState, ShardTime};
use crate::{Safeguard, Time};

/// With this many entries waiting for a backup, further requests are refused.
const MAX_ENTRIES: usize = 16_384;
/// The other backup is sent its batch with each tick, or when this many entries are committed.
const BATCH: u64 = 64;
/// A hedge waits for this many usual commits, but for no more than `MAX_HEDGE_STRETCH` times its least.
const HEDGE_COMMITS: u32 = 4;
const MAX_HEDGE_STRETCH: u32 = 16;
/// The most ticks between two prods of a backup. It is a power of two.
const PROD_TICKS: u8 = 8;
/// One request in this many is sampled. A prime, so that it falls in step with no engine's routine.
const SAMPLE_EVERY: u64 = 13;
const SAMPLES: usize = 24;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Log {
    /// The entries after the first `start`, each with the time at which it was logged.
    entries: VecDeque<(Time, Arc<Entry>)>,
    start: u64,
    /// How many entries its configuration began with.
    cut: u64,
    /// The first comes first.
    followers: SmallVec<[Follower; 2]>,
    /// The least that the first is waited for.
    hedge: Duration,
    /// A running mean of how long commits take.
    commit_time: Duration,
    /// A backup has been sealed, so this configuration is on its way out.
    pub(super) fenced: bool,
    pub(super) requests: u64,
    /// The slots of some recent requests about sessions.
    samples: VecDeque<Slot>,
    /// What it has applied last.
    tail: Tail,
    withheld: Withheld,
    /// When this configuration was first known to be issued. The shard's time has run since, from that of its cut.
    issued_at: Option<Time>,
    cut_time: ShardTime,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Follower {
    node: NodeId,
    has: u64,
    sent: u64,
    /// What it had at the last tick, if it was behind then.
    stood_at: Option<u64>,
    /// For how many ticks it has stood there and answered beats.
    stood_ticks: u8,
    caught_up_at: Option<Time>,
}

impl Log {
    pub(super) fn new(config: &ShardConfig, state: &ShardState, hedge: Duration, large_size: usize) -> Self {
        let start = state.index();
        // A backup may have begun bare. Each is prodded, even on an idle shard, until it shows that it has the cut.
        let has = if state.size() > large_size { 0 } else { start };
        let follower =
            |&node| Follower { node, has, sent: start, stood_at: None, stood_ticks: 0, caught_up_at: None };
        let followers = config.backups.iter().map(follower).collect();
        let (entries, commit_time, samples, tail, withheld) = Default::default();
        Self {
            entries,
            start,
            cut: start,
            followers,
            hedge,
            commit_time,
            fenced: false,
            requests: 0,
            samples,
            tail,
            withheld,
            issued_at: None,
            cut_time: state.time(),
        }
    }

    /// The configuration is issued, so the shard's time runs.
    pub(super) fn start_clock(&mut self, now: Time) {
        self.issued_at.get_or_insert(now);
    }

    pub(super) fn time(&self, now: Time) -> ShardTime {
        self.cut_time + now.since(self.issued_at.unwrap_or(now))
    }

    /// The share of recent requests that concern one name.
    pub(super) fn hottest_share(&self) -> f64 {
        let count = |slot| self.samples.iter().filter(|other| *other == slot).count();
        self.samples.iter().map(count).max().map_or(0.0, |most| most as f64 / self.samples.len() as f64)
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    /// The backups that may still be bare.
    pub(super) fn bare_backups(&self) -> impl Iterator<Item = NodeId> {
        self.followers.iter().filter(|it| it.has < self.cut).map(|it| it.node)
    }

    pub(super) fn is_full(&self) -> bool {
        self.len() >= MAX_ENTRIES
    }

    pub(super) fn append(
        &mut self,
        now: Time,
        config: &ShardConfig,
        state: &mut ShardState,
        mut entry: Entry,
        out: &mut Outbox,
    ) {
        self.start_clock(now);
        entry.at = self.time(now);
        let needs_backup =
            if entry.command.is_read() { Safeguard::ConfirmReads } else { Safeguard::CommitBeforeReply };
        self.count(&entry);
        // A batch of these would not fit into a tail.
        let large_size = out.transfers.large_size();
        let is_heavy = entry.size() > large_size / (2 * BATCH as usize) && state.size() > large_size;
        let needs_both = state.removal_by(&entry.command).is_some();
        self.entries.push_back((now, Arc::new(entry)));
        if is_heavy || needs_both {
            self.hedge(config, out);
        } else if !self.followers.is_empty() {
            self.send(config, 0, self.end(), out);
        }
        if self.followers.is_empty() || !needs_backup.is_on() {
            self.commit(config, state, self.end(), out);
        }
    }

    /// When the oldest uncommitted entry that only one backup was sent should go to the other.
    pub(super) fn hedge_at(&self, state: &ShardState) -> Option<Time> {
        let needless = self.sent_to_all().max(state.index());
        let timeout = (self.commit_time * HEDGE_COMMITS).clamp(self.hedge, self.hedge * MAX_HEDGE_STRETCH);
        Some(self.logged_at(needless)? + timeout)
    }

    /// Sends every backup everything.
    pub(super) fn hedge(&mut self, config: &ShardConfig, out: &mut Outbox) {
        (0..self.followers.len()).for_each(|seat| self.send(config, seat, self.end(), out));
    }

    pub(super) fn replicated(
        &mut self,
        now: Time,
        config: &ShardConfig,
        state: &mut ShardState,
        backup: NodeId,
        has: u64,
        out: &mut Outbox,
    ) {
        let Some(seat) = self.seat_of(backup) else { return };
        self.followers[seat].has = self.followers[seat].has.max(has);
        if has > state.index() {
            let took = self.logged_at(state.index()).map_or(Duration::ZERO, |logged| now.since(logged));
            self.commit_time = (self.commit_time * 7 + took.min(self.hedge * MAX_HEDGE_STRETCH)) / 8;
            self.followers.swap(0, seat);
            self.send(config, 0, self.end(), out);
        }
        self.commit(config, state, has, out);
        if state.index() >= self.sent_to_all() + BATCH {
            self.send_committed(config, state, out);
        }
    }

    /// Sends the state to a backup that missed entries. It says so for every later entry, so this is paced.
    pub(super) fn catch_up(
        &mut self,
        now: Time,
        pace: Duration,
        config: &ShardConfig,
        state: &ShardState,
        backup: NodeId,
        out: &mut Outbox,
    ) {
        let due = |seat: &usize| self.followers[*seat].caught_up_at.is_none_or(|at| now.since(at) >= pace);
        if let Some(seat) = self.seat_of(backup).filter(due) {
            self.followers[seat].caught_up_at = Some(now);
            out.send(backup, Message::CatchUp(config.into(), Box::new(state.clone())));
            self.send_uncommitted(config, state, seat, out);
        }
    }

    /// Sends the batch, and prods each answering backup that is behind and has not advanced since the last tick.
    ///
    /// It may only be slow, and each prod repeats all that is uncommitted. So they come ever less often.
    pub(super) fn tick(
        &mut self,
        config: &ShardConfig,
        state: &ShardState,
        answers: impl Fn(NodeId) -> bool,
        out: &mut Outbox,
    ) {
        self.send_committed(config, state, out);
        self.withheld.tick(out);
        for seat in 0..self.followers.len() {
            let Follower { node, has, stood_at, stood_ticks, .. } = self.followers[seat];
            let ticks = if stood_at == Some(has) && answers(node) { stood_ticks + 1 } else { 0 };
            if ticks.is_power_of_two() {
                self.send_uncommitted(config, state, seat, out);
            }
            self.followers[seat].stood_ticks = if ticks == 2 * PROD_TICKS { PROD_TICKS } else { ticks };
            self.followers[seat].stood_at = (has < self.followers[seat].sent).then_some(has);
        }
    }

    /// Adopts the uncommitted entries: a backup that is not sealed may yet accept them. Nobody is answered,
    /// because they count only if the successor takes this cut. Their notices are returned for the same reason.
    pub(super) fn seal(
        &mut self,
        state: &mut ShardState,
        large_size: usize,
    ) -> (Tail, Vec<(NodeId, Notice)>) {
        let mut tail = std::mem::take(&mut self.tail);
        let mut notices = std::mem::take(&mut self.withheld).into_notices();
        for entry in self.between(state.index(), self.end()) {
            state.apply(entry, &mut |holder, notice| notices.push((holder, notice)));
            tail.record(entry, state, large_size);
        }
        (tail, notices)
    }

    fn count(&mut self, entry: &Entry) {
        self.requests += 1;
        if self.requests.is_multiple_of(SAMPLE_EVERY)
            && let Command::Session(id, _) | Command::Keyed(id, ..) = &entry.command
        {
            self.samples.truncate(SAMPLES - 1);
            self.samples.push_front(id.slot());
        }
    }

    fn commit(&mut self, config: &ShardConfig, state: &mut ShardState, through: u64, out: &mut Outbox) {
        let (mut tail, mut withheld) = (std::mem::take(&mut self.tail), std::mem::take(&mut self.withheld));
        withheld.release(self.followers.iter().map(|it| it.has).min().unwrap_or(u64::MAX), out);
        for entry in self.between(state.index(), through.clamp(state.index(), self.end())) {
            let index = state.index() + 1;
            if let Some(slot) = state.removal_by(&entry.command)
                && self.followers.iter().any(|backup| backup.has < index)
                && Safeguard::RemovalsAwaitEveryBackup.is_on()
            {
                withheld.note_removal(slot, index);
            }
            let reply = state.apply(entry, &mut |holder, notice| {
                withheld.send(Scope::Slot(notice.session.slot()), holder, Message::Notice(notice), out)
            });
            let reply = Message::Reply { id: entry.id, token: config.token, reply };
            withheld.send(Scope::of(&entry.command), entry.from, reply, out);
            tail.record(entry, state, out.transfers.large_size());
        }
        (self.tail, self.withheld) = (tail, withheld);
        self.trim(state);
    }

    /// Sends the backup in `seat` those of the first `through` entries that it has not been sent.
    fn send(&mut self, config: &ShardConfig, seat: usize, through: u64, out: &mut Outbox) {
        let Follower { node, sent, .. } = self.followers[seat];
        if sent < through {
            out.send(node, self.replicate(config, sent, through));
            self.followers[seat].sent = through;
        }
    }

    fn send_committed(&mut self, config: &ShardConfig, state: &ShardState, out: &mut Outbox) {
        (0..self.followers.len()).for_each(|seat| self.send(config, seat, state.index(), out));
        self.trim(state);
    }

    /// Sends them even if there are none, or if they were sent before.
    fn send_uncommitted(&mut self, config: &ShardConfig, state: &ShardState, seat: usize, out: &mut Outbox) {
        out.send(self.followers[seat].node, self.replicate(config, state.index(), self.end()));
        self.followers[seat].sent = self.end();
    }

    fn trim(&mut self, state: &ShardState) {
        let start = self.sent_to_all().min(state.index());
        self.entries.drain(..(start - self.start) as usize);
        self.start = start;
    }

    fn replicate(&self, config: &ShardConfig, after: u64, through: u64) -> Message {
        Message::Replicate {
            replica: config.into(),
            after,
            entries: self.between(after, through).cloned().collect(),
        }
    }

    fn between(&self, after: u64, through: u64) -> impl Iterator<Item = &Arc<Entry>> {
        self.entries
            .range((after - self.start) as usize..(through - self.start) as usize)
            .map(|(_, entry)| entry)
    }

    /// When the entry after the first `after` was logged, if there is one.
    fn logged_at(&self, after: u64) -> Option<Time> {
        self.entries.get((after - self.start) as usize).map(|(logged, _)| *logged)
    }

    fn seat_of(&self, backup: NodeId) -> Option<usize> {
        self.followers.iter().position(|follower| follower.node == backup)
    }

    fn sent_to_all(&self) -> u64 {
        self.followers.iter().map(|follower| follower.sent).min().unwrap_or(self.end())
    }

    fn end(&self) -> u64 {
        self.start + self.entries.len() as u64
    }
}
