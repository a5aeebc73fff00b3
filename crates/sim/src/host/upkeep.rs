//! Sends a host's own questions about its copies. [`Inquiry`] decides what they are, and which replies count.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::{ChunkId, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Copies, SessionCopy};
use tensorkeel_protocol::directory::Directory;
use tensorkeel_protocol::sessions::{Finding, Inquiry, Presence};
use tensorkeel_protocol::state::{Command, Reply, RequestId, Verdict};

use super::job::Job;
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
}

impl Upkeep {
    pub(super) fn new(most_open: usize) -> Self {
        Self { most_open, ..Self::default() }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.due.is_empty() && self.postponed.is_empty() && self.open.is_empty()
    }

    /// Whether engines' requests about `session` must wait.
    pub(super) fn has_pass(&self, session: &SessionId) -> bool {
        self.open.values().any(|(id, inquiry)| id == session && inquiry.is_exclusive())
    }

    pub(super) fn doubt(&mut self, session: &SessionId) {
        self.due.entry(session.clone()).or_default();
    }

    pub(super) fn settle_if_whole(&mut self, session: &SessionId, copies: &Copies<ChunkId>) {
        if copies.get(session).is_some_and(|copy| copy.owes_settlement() && presence(copy) == Presence::Whole)
        {
            self.doubt(session);
        }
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
            let is_in_use = jobs.iter().any(|job| job.session == session);
            let inquiry =
                follow_up.unwrap_or_else(|| Inquiry::about(now, &session, copy, presence(copy), is_in_use));
            let is_crowded = self.open.values().filter(|(id, _)| *id == session).count() >= self.most_open;
            if is_crowded || (inquiry.is_exclusive() && self.is_busy(&session, jobs)) {
                self.postponed.insert(session);
                continue;
            }
            let op = inquiry.op().clone();
            let request =
                directory.submit(now, session.slot(), Command::Session(session.clone(), op.clone()));
            out.reports.push(Report::Asked(request, session.clone(), op));
            self.open.insert(request, (session, inquiry));
        }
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
        let (had_copy, is_exclusive) = (copies.get(&session).is_some(), inquiry.is_exclusive());
        match inquiry.replied(now, &session, reply, copies, self.is_busy(&session, jobs)) {
            Finding::Overlapped => _ = self.postponed.insert(session),
            Finding::FollowUp(next) => _ = self.due.insert(session, Some(next)),
            Finding::Resolved if reply.verdict == Verdict::Missing && had_copy => {
                out.reports.push(Report::Reached(Interleaving::MissedFree))
            }
            Finding::Resolved if reply.verdict == Verdict::Applied && is_exclusive => {
                out.reports.push(Report::Reached(Interleaving::HomeEndsLifetime))
            }
            Finding::Resolved => {}
        }
    }

    fn is_busy(&self, session: &SessionId, jobs: &[Job]) -> bool {
        self.has_pass(session) || jobs.iter().any(|job| job.session == *session && job.has_pass)
    }
}

fn presence(copy: &SessionCopy<ChunkId>) -> Presence {
    match copy.chunks().iter().filter(|held| held.bytes.is_some()).count() {
        held if held == copy.chunks().len() => Presence::Whole,
        0 => Presence::Lost,
        _ => Presence::Partial,
    }
}
