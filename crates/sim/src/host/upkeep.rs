//! Sends a host's own questions about its copies. [`Inquiry`] decides what they are, and which replies count.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::{ChunkId, SessionId, Stamp};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Copies, SessionCopy};
use tensorkeel_protocol::directory::Directory;
use tensorkeel_protocol::sessions::{Finding, Inquiry};
use tensorkeel_protocol::state::{Command, Reply, RequestId, Verdict};

use super::chains::holds_own;
use super::job::{Job, Stage};
use super::{Output, Report};
use crate::Interleaving;

#[derive(Debug, Clone, Default, Hash)]
pub(super) struct Upkeep {
    /// How many questions about one session may be open at once.
    most_open: usize,
    /// Each with the question that follows up on the last, if any.
    due: BTreeMap<SessionId, Option<Inquiry>>,
    /// Those that are due again at the next tick.
    postponed: BTreeSet<SessionId>,
    open: BTreeMap<RequestId, (SessionId, Inquiry)>,
    /// The chains whose absent chunks have just been asked for, each with its epoch then.
    pub(super) fetched: BTreeSet<(SessionId, Stamp)>,
}

impl Upkeep {
    pub(super) fn new(most_open: usize) -> Self {
        Self { most_open, ..Self::default() }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.due.is_empty() && self.postponed.is_empty() && self.open.is_empty()
    }

    pub(super) fn doubt(&mut self, session: &SessionId) {
        self.due.entry(session.clone()).or_default();
    }

    pub(super) fn settle_if_whole(&mut self, session: &SessionId, copies: &Copies<ChunkId>) {
        if copies.get(session).is_some_and(|copy| copy.owes_settlement() && is_whole(copy)) {
            self.doubt(session);
        }
    }

    pub(super) fn settle_chain(&mut self, chain: &SessionId, copies: &Copies<ChunkId>) {
        if copies.get(chain).is_some_and(SessionCopy::owes_settlement) {
            self.doubt(chain);
        }
    }

    /// Takes those that are due and may be settled only after a fetch.
    pub(super) fn take_unfetched(
        &mut self,
        copies: &Copies<ChunkId>,
        jobs: &[Job],
    ) -> Vec<(SessionId, Stamp)> {
        let due = self.due.iter().filter(|(_, follow_up)| follow_up.is_none());
        let due = due.filter_map(|(id, _)| Some((id, copies.get(id)?)));
        let unfetched = due.filter(|(id, copy)| self.is_unfetched(id, copy) && !is_seeking(id, jobs));
        let unfetched = Vec::from_iter(unfetched.map(|(id, copy)| (id.clone(), copy.handle().epoch)));
        unfetched.iter().for_each(|(id, _)| _ = self.due.remove(id));
        unfetched
    }

    pub(super) fn tick(&mut self) {
        std::mem::take(&mut self.postponed).iter().for_each(|session| self.doubt(session));
    }

    pub(super) fn ask(
        &mut self,
        now: Time,
        copies: &Copies<ChunkId>,
        jobs: &[Job],
        directory: &mut Directory,
        out: &mut Output,
    ) {
        for (session, follow_up) in std::mem::take(&mut self.due) {
            let Some(copy) = copies.get(&session) else { continue };
            if session.as_chain().is_some()
                && follow_up.is_none()
                && (self.is_unfetched(&session, copy) || is_seeking(&session, jobs))
            {
                self.postponed.insert(session);
                continue;
            }
            let is_whole = session.as_chain().map_or(is_whole(copy), |_| holds_own(&session, copies));
            let inquiry = follow_up.unwrap_or_else(|| Inquiry::about(copy, is_whole));
            if self.open.values().filter(|(id, _)| *id == session).count() >= self.most_open {
                self.postponed.insert(session);
                continue;
            }
            let op = inquiry.op().clone();
            let request =
                directory.submit(now, session.slot(), Command::Session(session.clone(), op.clone()));
            out.reports.push(Report::Asked(request, session.clone(), op));
            self.open.insert(request, (session, inquiry));
        }
        self.fetched.clear();
    }

    pub(super) fn answered(
        &mut self,
        now: Time,
        request: RequestId,
        reply: &Reply,
        copies: &mut Copies<ChunkId>,
        jobs: &[Job],
        out: &mut Output,
    ) {
        let (session, inquiry) = self.open.remove(&request).expect("only open requests are answered");
        let had_copy = copies.get(&session).is_some();
        let is_busy = jobs.iter().any(|job| job.session == session && job.has_pass);
        match inquiry.replied(now, &session, reply, copies, is_busy) {
            Finding::Overlapped => _ = self.postponed.insert(session),
            Finding::FollowUp(next) => _ = self.due.insert(session, Some(next)),
            Finding::Resolved if reply.verdict == Verdict::Missing && had_copy => {
                out.reports.push(Report::Reached(Interleaving::MissedFree))
            }
            Finding::Resolved => {}
        }
    }

    fn is_unfetched(&self, id: &SessionId, copy: &SessionCopy<ChunkId>) -> bool {
        let is_fresh = self.fetched.contains(&(id.clone(), copy.handle().epoch));
        id.as_chain().is_some() && copy.owes_settlement() && !is_whole(copy) && !is_fresh
    }
}

fn is_seeking(chain: &SessionId, jobs: &[Job]) -> bool {
    jobs.iter().any(|job| job.session == *chain && matches!(job.stage, Stage::Seek(..) | Stage::Seeking(_)))
}

fn is_whole(copy: &SessionCopy<ChunkId>) -> bool {
    copy.chunks().iter().all(|held| held.bytes.is_some())
}
