//! What keeps copies from leaking, none of it on a turn's path.
//!
//! Notices are sent once and may be lost. Whenever that may have happened, and now and then regardless, the
//! node asks the directory about the copies concerned.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{Result, SessionId};
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::sessions::{Finding, Inquiry, SWEEP};
use tensorkeel_protocol::state::Command;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::Sessions;
use crate::directory::News;
use crate::fetch::Purpose;

/// The most copies that are asked about at once.
const MAX_CHECKERS: usize = 8;
const PATIENCE: Duration = Duration::from_secs(2);
/// How long a settlement waits for an append, with which it shares every message on the way to its commit.
const SETTLEMENT_RIDE: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The copies that have to be asked about.
#[derive(Default)]
pub(super) struct Doubts {
    sessions: RefCell<BTreeSet<SessionId>>,
    checkers: Cell<usize>,
}

impl Sessions {
    pub(super) fn hear(self: &Rc<Self>, news: &News) {
        match news {
            News::Members => {}
            News::Notice(notice) => {
                self.holdings.copies.borrow_mut().notified(notice);
                self.holdings.changed(&notice.session);
            }
            News::Recheck(config) => {
                self.doubt(self.holdings.copies.borrow().in_slots(|slot| config.covers(slot)))
            }
        }
    }

    pub(super) async fn sweep(self: Rc<Self>) {
        loop {
            sleep(SWEEP).await;
            let (now, copies) = (self.now(), self.holdings.copies.borrow());
            self.doubt(
                copies.iter().filter(|(_, copy)| now.since(copy.confirmed()) >= SWEEP).map(|(id, _)| id),
            );
        }
    }

    /// Fetches all of a session that has just become at home here, and then releases its former homes.
    pub(super) fn bring_home(self: &Rc<Self>, session: &SessionId, len: u32) {
        let gathered = self.holdings.gather(session, len, Purpose::Turn);
        let (this, session) = (self.clone(), session.clone());
        spawn_local(async move {
            gathered.finish().await;
            this.holdings.tidy(&session);
            if this.holdings.with_copy(&session, SessionCopy::owes_settlement) == Some(true) {
                sleep(SETTLEMENT_RIDE).await;
            }
            this.settle_if_whole(&session);
        });
    }

    /// The home may hold everything now: its fetch has ended, or what was missing has been cut off.
    pub(super) fn settle_if_whole(self: &Rc<Self>, session: &SessionId) {
        if self.holdings.with_copy(session, SessionCopy::owes_settlement) == Some(true)
            && self.holdings.tidy(session)
        {
            self.doubt([session]);
        }
    }

    pub(super) fn doubt<'a>(self: &Rc<Self>, sessions: impl IntoIterator<Item = &'a SessionId>) {
        let Doubts { sessions: doubted, checkers } = &self.doubts;
        doubted.borrow_mut().extend(sessions.into_iter().cloned());
        while checkers.get() < MAX_CHECKERS.min(doubted.borrow().len()) {
            checkers.update(|count| count + 1);
            spawn_local(self.clone().check_doubted());
        }
    }

    async fn check_doubted(self: Rc<Self>) {
        while let Some(session) = { self.doubts.sessions.borrow_mut().pop_first() } {
            if self.check(&session).await.ok() != Some(Finding::Resolved) {
                sleep(RETRY_PAUSE).await;
                self.doubts.sessions.borrow_mut().insert(session);
            }
        }
        self.doubts.checkers.update(|count| count - 1);
    }

    async fn check(&self, session: &SessionId) -> Result<Finding> {
        let deadline = Instant::now() + PATIENCE;
        let (is_whole, is_in_use) = (self.holdings.tidy(session), self.holdings.is_in_use(session));
        let first =
            self.holdings.with_copy(session, |copy| Inquiry::about(self.now(), copy, is_whole, is_in_use));
        let mut finding = first.map_or(Finding::Resolved, Finding::FollowUp);
        while let Finding::FollowUp(inquiry) = finding {
            finding = self.inquire(session, inquiry, deadline).await?;
        }
        Ok(finding)
    }

    async fn inquire(&self, session: &SessionId, inquiry: Inquiry, deadline: Instant) -> Result<Finding> {
        let pass = match inquiry.is_exclusive().then(|| self.holdings.turnstile.try_enter(session)) {
            Some(None) => return Ok(Finding::Overlapped),
            pass => pass,
        };
        let (holdings, id) = (self.holdings.clone(), session.clone());
        let command = Command::Session(id.clone(), inquiry.op().clone());
        let apply = move |reply| {
            let (now, is_busy) = (holdings.clock.now(), holdings.turnstile.is_busy(&id));
            let finding = inquiry.replied(now, &id, &reply, &mut holdings.copies.borrow_mut(), is_busy);
            holdings.changed(&id);
            drop(pass);
            finding
        };
        self.directory.commit(session.slot(), command, deadline, apply).await
    }
}
