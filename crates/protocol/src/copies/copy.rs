//! One node's copy of one session.

use tensorkeel_core::engine::{Handle, Retention};
use tensorkeel_core::{NodeId, RunRef, Stamp};

use crate::lists::make_room;
use crate::state::{Holder, Session, prefix};
use crate::{Safeguard, Time};

/// The blocks that a node lists for a session, and the bytes that it has of them.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct SessionCopy<B> {
    incarnation: Stamp,
    epoch: Stamp,
    truncated_in: Stamp,
    truncator_len: u32,
    pub(super) as_of: Stamp,
    role: Role,
    retention: Retention,
    len: u32,
    inherited: u32,
    runs: Vec<Held<B>>,
    /// How many of the runs have bytes.
    holding: usize,
    /// Where the others may be, best first.
    sources: Vec<Holder>,
    pub(super) others_needed: bool,
    used: Time,
    confirmed: Time,
    /// The last reply that listed or extended it.
    pub(super) last_reply: Stamp,
}

/// One of a copy's runs.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Held<B> {
    /// What the directory lists.
    pub run: RunRef,
    /// Its bytes, unless they were evicted or have not been asked for.
    pub bytes: Option<B>,
}

/// What a copy is to its session. The order is that of eviction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// The home has everything, so this only saves a fetch or softens a crash.
    Spare,
    /// The session is at home here.
    Home,
    /// The session was at home here, and its new home is still fetching.
    Needed,
}

impl<B> SessionCopy<B> {
    pub(super) fn empty() -> Self {
        Self {
            incarnation: Stamp::default(),
            epoch: Stamp::default(),
            truncated_in: Stamp::default(),
            truncator_len: 0,
            as_of: Stamp::default(),
            role: Role::Spare,
            retention: Retention::default(),
            len: 0,
            inherited: 0,
            runs: Vec::new(),
            holding: 0,
            sources: Vec::new(),
            others_needed: false,
            used: Time::default(),
            confirmed: Time::default(),
            last_reply: Stamp::default(),
        }
    }

    /// What it is to its session.
    pub fn role(&self) -> Role {
        self.role
    }

    /// For how long the session is kept. Only its home is sure to be up to date.
    pub fn retention(&self) -> Retention {
        self.retention
    }

    /// Its incarnation, the epoch in which it was listed, and its length. It gives a right to append only at home.
    pub fn handle(&self) -> Handle {
        Handle { incarnation: self.incarnation, epoch: self.epoch, len: self.len }
    }

    /// Whether `handle` may still append, as far as this node knows.
    pub fn is_current(&self, handle: &Handle) -> bool {
        self.role == Role::Home && self.epoch == handle.epoch
    }

    /// How many of its first blocks are certainly the ones that `handle` listed.
    pub fn blocks_of(&self, handle: &Handle) -> u32 {
        let is_successor = self.incarnation == handle.incarnation && handle.epoch < self.epoch;
        if self.epoch == handle.epoch {
            self.len
        } else if (is_successor && self.truncated_in < handle.epoch)
            || !Safeguard::HandlesHeedTruncates.is_on()
        {
            self.len.min(handle.len)
        } else if is_successor && self.truncated_in == handle.epoch {
            // A handle does not know of its own truncate if that was unconfirmed, so its length may be too great.
            self.len.min(handle.len).min(self.truncator_len)
        } else {
            0
        }
    }

    /// How many of its first blocks it was forked with.
    pub fn inherited(&self) -> u32 {
        self.inherited
    }

    /// Its runs.
    pub fn runs(&self) -> &[Held<B>] {
        &self.runs
    }

    /// The size of the blocks that it lists.
    pub fn listed_bytes(&self) -> u64 {
        self.runs.iter().map(|held| u64::from(held.run.bytes)).sum()
    }

    /// How many of its runs have bytes.
    pub fn runs_held(&self) -> usize {
        self.holding
    }

    /// The runs that make up its first `blocks` blocks.
    pub fn prefix(&self, blocks: u32) -> impl Iterator<Item = RunRef> {
        prefix(self.runs.iter().map(|held| held.run), blocks)
    }

    /// The other nodes that may have any of its blocks, best first.
    pub fn holders(&self) -> &[Holder] {
        &self.sources
    }

    /// The other nodes that may have its first `blocks` blocks, best first.
    pub fn sources(&self, blocks: u32) -> impl Iterator<Item = NodeId> {
        self.sources.iter().filter(move |holder| holder.blocks >= blocks).map(|holder| holder.node)
    }

    /// Whether former homes keep their copies until this one reports that it has everything.
    pub fn owes_settlement(&self) -> bool {
        self.role == Role::Home && self.others_needed
    }

    /// When an engine last used it.
    pub fn used(&self) -> Time {
        self.used
    }

    /// When the directory last vouched for it.
    pub fn confirmed(&self) -> Time {
        self.confirmed
    }

    /// Whether it is at home here, and has been idle for as long as its retention allows.
    pub fn has_outlived(&self, now: Time) -> bool {
        self.role == Role::Home
            && matches!(self.retention, Retention::WhileUsed(lifetime) if now.since(self.used) >= lifetime)
    }

    pub(crate) fn last_reply(&self) -> Stamp {
        self.last_reply
    }

    /// An engine is using it.
    pub fn touch(&mut self, now: Time) {
        self.used = now;
    }

    /// Takes on the holders of `session`. They are only hints, so a record of any age is safe.
    pub fn learn_sources(&mut self, me: NodeId, session: &Session) {
        let home = Holder { node: session.home, blocks: session.len, needed: true };
        let others = std::iter::once(home).chain(session.holders.iter().rev().copied());
        self.sources = others.filter(|holder| holder.node.key != me.key).collect();
        self.sources.sort_by_key(|holder| !holder.needed);
    }

    /// Gives the run at `index` its bytes, or takes them away.
    pub fn set_bytes(&mut self, index: usize, bytes: Option<B>) {
        self.holding += usize::from(bytes.is_some());
        self.holding -= usize::from(std::mem::replace(&mut self.runs[index].bytes, bytes).is_some());
    }

    /// Takes away the bytes of the last run that has any. Returns whether none are left.
    pub fn drop_last_bytes(&mut self) -> bool {
        if let Some(last) = self.runs.iter().rposition(|held| held.bytes.is_some()) {
            self.set_bytes(last, None);
        }
        self.holding == 0
    }

    pub(super) fn rank(&self) -> Option<(Role, Time)> {
        let is_pinned = self.retention == Retention::Pinned && self.role != Role::Spare;
        (self.holding > 0 && !is_pinned).then_some((self.role, self.used))
    }

    /// Takes on the list of `session`, keeping the bytes of the runs that it still begins with.
    pub(super) fn adopt(&mut self, now: Time, me: NodeId, as_of: Stamp, session: &Session) {
        let common = self.common_runs(session);
        self.keep_runs(common);
        self.runs.iter_mut().zip(&session.runs).for_each(|(held, run)| held.run = *run);
        make_room(&mut self.runs, session.runs.len() - common);
        self.runs.extend(session.runs[common..].iter().map(|&run| Held { run, bytes: None }));
        self.len = session.len;
        self.inherited = session.inherited;
        self.incarnation = session.incarnation;
        self.epoch = session.epoch;
        self.truncated_in = session.truncated_in;
        self.truncator_len = session.truncator_len;
        self.used = now;
        self.learn_sources(me, session);
        self.learn_standing(now, me, as_of, session);
    }

    /// Catches up with missed notices. It takes on no new blocks, because the directory would not know of that.
    pub(super) fn reconcile(&mut self, now: Time, me: NodeId, as_of: Stamp, session: &Session) {
        let common = self.runs.iter().zip(&session.runs).take(self.common_runs(session));
        self.truncate(common.map(|(held, run)| held.run.blocks.min(run.blocks)).sum());
        self.learn_standing(now, me, as_of, session);
    }

    pub(super) fn append(&mut self, now: Time, epoch: Stamp, at: u32, runs: &[RunRef], bytes: Vec<B>) {
        // A notice may have overtaken the reply and cut the copy short of `at`.
        if self.epoch != epoch || self.len < at {
            return;
        }
        // Such a notice may also have cut it exactly to `at`, which would hide that this append truncates.
        if at < self.len || self.role != Role::Home {
            self.truncated_in = epoch;
            self.truncate(at);
        }
        self.len += runs.iter().map(|run| run.blocks).sum::<u32>();
        self.holding += bytes.len();
        make_room(&mut self.runs, runs.len());
        self.runs.extend(runs.iter().zip(bytes).map(|(&run, bytes)| Held { run, bytes: Some(bytes) }));
        (self.used, self.confirmed) = (now, now);
    }

    /// Gives bytes to `runs`, where it lists them.
    pub(super) fn attach(&mut self, runs: &[RunRef], bytes: Vec<B>) {
        let mut next = 0;
        for (run, bytes) in runs.iter().zip(bytes) {
            if let Some(found) = self.runs[next..].iter().position(|held| held.run.id == run.id) {
                self.set_bytes(next + found, Some(bytes));
                next += found + 1;
            }
        }
    }

    pub(super) fn demote(&mut self, as_of: Stamp, blocks: u32, needed: bool) {
        self.truncate(blocks);
        self.as_of = as_of;
        self.role = if needed { Role::Needed } else { Role::Spare };
    }

    fn learn_standing(&mut self, now: Time, me: NodeId, as_of: Stamp, session: &Session) {
        let is_needed = session.holders.iter().any(|holder| holder.node == me && holder.needed);
        self.role = match (session.home == me, is_needed) {
            (true, _) => Role::Home,
            (false, true) => Role::Needed,
            (false, false) => Role::Spare,
        };
        self.retention = session.retention;
        self.others_needed = session.holders.iter().any(|holder| holder.needed);
        self.as_of = as_of;
        (self.confirmed, self.last_reply) = (now, as_of);
    }

    /// How many of its first runs `session` has at the same positions. The last may be of another length there.
    fn common_runs(&self, session: &Session) -> usize {
        let same = self.runs.iter().zip(&session.runs).take_while(|(held, run)| held.run == **run).count();
        let next = self.runs.get(same).zip(session.runs.get(same));
        same + usize::from(next.is_some_and(|(held, run)| held.run.id == run.id))
    }

    fn truncate(&mut self, len: u32) {
        let (mut kept, mut last) = (0, None);
        for run in self.prefix(len) {
            (kept, last) = (kept + 1, Some(run));
        }
        self.keep_runs(kept);
        if let Some(last) = last {
            self.runs[kept - 1].run = last;
        }
        self.len = self.len.min(len);
        self.inherited = self.inherited.min(len);
        self.sources.iter_mut().for_each(|holder| holder.blocks = holder.blocks.min(len));
    }

    fn keep_runs(&mut self, count: usize) {
        self.holding -= self.runs.drain(count..).filter(|held| held.bytes.is_some()).count();
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Digest, RunId};

    use super::*;

    #[test]
    fn a_handle_that_never_heard_of_its_truncate_is_not_given_its_successors_blocks() {
        let stamp = |index| Stamp { generation: 1, index };
        let append = |copy: &mut SessionCopy<()>, at, blocks: u32| {
            let run = RunRef { id: RunId(Digest::from(u128::from(blocks))), blocks, bytes: blocks };
            copy.append(Time::default(), copy.epoch, at, &[run], vec![()]);
        };
        let mut copy =
            SessionCopy { incarnation: stamp(1), epoch: stamp(1), role: Role::Home, ..SessionCopy::empty() };
        append(&mut copy, 0, 6);
        let old = copy.handle();

        let mut only_grown = SessionCopy { epoch: stamp(2), ..copy.clone() };
        append(&mut only_grown, 6, 3);
        assert_eq!(only_grown.blocks_of(&old), 6);

        append(&mut copy, 2, 1);
        (copy.epoch, copy.truncator_len) = (stamp(2), copy.len);
        append(&mut copy, 3, 3);
        assert_eq!(copy.blocks_of(&old), 3);

        append(&mut copy, 1, 5);
        assert!(copy.blocks_of(&old) <= 1);
    }
}
