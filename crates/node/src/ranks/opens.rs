//! Gives all ranks the handle of one open.
//!
//! Which opens belong together is a guess, by their count. A wrong one gives the ranks different handles. Their next
//! append then fails with `Moved`, and the count starts again.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::engine::{Handle, Opening, Part, RankGroup, Request, Response};
use tensorkeel_core::{Error, Result, SessionId};
use tensorkeel_protocol::ranks::OpenTally;
use tokio::sync::SetOnce;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use crate::sessions::Sessions;

/// How long an open is kept at least for ranks that have yet to make it.
const MAX_LAG: Duration = Duration::from_secs(15);

pub(super) struct Opens {
    sessions: Rc<Sessions>,
    /// Only those that some rank has yet to make.
    uneven: RefCell<HashMap<(SessionId, RankGroup), Uneven>>,
    is_sweeping: Cell<bool>,
}

struct Uneven {
    tally: OpenTally,
    /// A rank that is several opens behind gets this one each time, since the others are superseded.
    latest: Rc<Open>,
}

struct Open {
    opening: Opening,
    began: Instant,
    outcome: SetOnce<Result<Response>>,
}

impl Opens {
    pub(super) fn new(sessions: Rc<Sessions>) -> Rc<Self> {
        Rc::new(Self { sessions, uneven: RefCell::default(), is_sweeping: Cell::new(false) })
    }

    /// Answers with another rank's open, or else with that of `commit`.
    pub(super) async fn open(
        self: &Rc<Self>,
        part: Part,
        opening: Opening,
        deadline: Instant,
        commit: impl AsyncFnOnce(Request) -> Result<Response>,
    ) -> Result<Response> {
        let session = opening.session();
        let (open, follows) = self.join(part, &opening);
        if follows {
            let late = |_| Error::Unconfirmed(format!("another rank is still opening {session}"));
            return timeout_at(deadline, open.outcome.wait()).await.map_err(late)?.clone();
        }
        let outcome = commit(opening.into()).await;
        if outcome.is_err() {
            self.forget_if(&session, part, |latest| Rc::ptr_eq(latest, &open));
        }
        open.outcome.set(outcome.clone()).expect("only the first rank sets it");
        outcome
    }

    /// Starts the count again, because the ranks have turned out not to be in step.
    pub(super) fn forget(&self, session: &SessionId, part: Part) {
        self.forget_if(session, part, |_| true);
    }

    /// The same, because all ranks have turned out to have `handle`, however often each has asked for it.
    pub(super) fn all_have(&self, session: &SessionId, part: Part, handle: Handle) {
        self.forget_if(session, part, |latest| latest.handle().is_some_and(|it| it.epoch == handle.epoch));
    }

    /// The open that this call is part of, and whether another rank has begun it.
    fn join(self: &Rc<Self>, part: Part, opening: &Opening) -> (Rc<Open>, bool) {
        let (mut uneven, key) = (self.uneven.borrow_mut(), (opening.session(), part.group()));
        let stands = |it: &Uneven| it.latest.handle().is_none_or(|it| self.sessions.is_current(&key.0, &it));
        let (mut tally, latest) = match uneven.remove(&key).filter(|it| it.latest.is(opening) && stands(it)) {
            Some(Uneven { tally, latest }) => (tally, Some(latest)),
            None => (OpenTally::new(part.ranks()), None),
        };
        let follows = tally.follows(part);
        let begin =
            || Rc::new(Open { opening: opening.clone(), began: Instant::now(), outcome: SetOnce::new() });
        let open = latest.filter(|_| follows).unwrap_or_else(begin);
        if !tally.is_even() {
            uneven.insert(key, Uneven { tally, latest: open.clone() });
            if !self.is_sweeping.replace(true) {
                spawn_local(self.clone().sweep());
            }
        }
        (open, follows)
    }

    fn forget_if(&self, session: &SessionId, part: Part, is_meant: impl FnOnce(&Rc<Open>) -> bool) {
        let (mut uneven, key) = (self.uneven.borrow_mut(), (session.clone(), part.group()));
        if uneven.get(&key).is_some_and(|it| is_meant(&it.latest)) {
            uneven.remove(&key);
        }
    }

    async fn sweep(self: Rc<Self>) {
        while !self.uneven.borrow().is_empty() {
            sleep(MAX_LAG).await;
            let mut uneven = self.uneven.borrow_mut();
            uneven.retain(|_, it| it.latest.began.elapsed() < MAX_LAG);
            uneven.shrink_to_fit();
        }
        self.is_sweeping.set(false);
    }
}

impl Open {
    fn handle(&self) -> Option<Handle> {
        match self.outcome.get() {
            Some(&Ok(Response::Session(handle))) => Some(handle),
            _ => None,
        }
    }

    /// Whether `opening`, of the same session, asks for this. Ranks may have different limits on their fetches.
    fn is(&self, opening: &Opening) -> bool {
        matches!((&self.opening, opening), (Opening::Open(..), Opening::Open(..))) || self.opening == *opening
    }
}
