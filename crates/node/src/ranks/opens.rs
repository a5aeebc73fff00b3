//! Gives all ranks the outcome of one open: its handle, or its error.
//!
//! Which opens belong together is a guess, by their count. A wrong one gives the ranks different handles. Their next
//! append then fails with `Moved`, and the count starts again.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use foldhash::HashMap;
use tensorkeel_core::engine::{Handle, Opening, Part, RankGroup, Request, Response};
use tensorkeel_core::{Error, Result, SessionId};
use tensorkeel_protocol::ranks::OpenTally;
use tokio::sync::SetOnce;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use super::MAX_LAG;
use crate::sessions::Sessions;

/// How many different opens of one session a rank may be behind.
const MAX_KINDS: usize = 16;

pub(super) struct Opens {
    sessions: Rc<Sessions>,
    /// Each kind of open of a session, while some rank has yet to make any of them. The latest is the last.
    uneven: RefCell<HashMap<(SessionId, RankGroup), Vec<Kind>>>,
    is_sweeping: Cell<bool>,
}

/// The plain opens of a session, or its forks with the same arguments.
struct Kind {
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
        let stands = |kinds: &Vec<Kind>| match latest(kinds).outcome.get() {
            Some(Ok(Response::Session(handle))) => self.sessions.is_current(&key.0, handle),
            Some(_) => latest(kinds).began.elapsed() < MAX_LAG,
            None => true,
        };
        let mut kinds = uneven.remove(&key).filter(stands).unwrap_or_default();
        let place = kinds.iter().position(|it| it.latest.is(opening));
        let followed = place.filter(|&place| kinds[place].tally.is_behind(part));
        let place = followed.unwrap_or_else(|| {
            let tally =
                place.map_or_else(|| OpenTally::new(part.ranks()), |place| kinds.remove(place).into_tally());
            let open = Open { opening: opening.clone(), began: Instant::now(), outcome: SetOnce::new() };
            kinds.push(Kind { tally, latest: Rc::new(open) });
            kinds.len() - 1
        });
        let (follows, open) = (kinds[place].tally.follows(part), kinds[place].latest.clone());
        // A rank that has caught up here will not make the earlier opens that it has left out.
        if !kinds[place].tally.is_behind(part) {
            kinds.extract_if(..place, |it| it.tally.is_behind(part)).for_each(drop);
        }
        kinds.drain(..kinds.len().saturating_sub(MAX_KINDS));
        if !kinds.iter().all(|it| it.tally.is_even()) {
            uneven.insert(key, kinds);
            if !self.is_sweeping.replace(true) {
                spawn_local(self.clone().sweep());
            }
        }
        (open, follows)
    }

    fn forget_if(&self, session: &SessionId, part: Part, is_meant: impl FnOnce(&Rc<Open>) -> bool) {
        let (mut uneven, key) = (self.uneven.borrow_mut(), (session.clone(), part.group()));
        if uneven.get(&key).is_some_and(|kinds| is_meant(latest(kinds))) {
            uneven.remove(&key);
        }
    }

    async fn sweep(self: Rc<Self>) {
        while !self.uneven.borrow().is_empty() {
            sleep(MAX_LAG).await;
            let mut uneven = self.uneven.borrow_mut();
            uneven.retain(|_, kinds| latest(kinds).began.elapsed() < MAX_LAG);
            uneven.shrink_to_fit();
        }
        self.is_sweeping.set(false);
    }
}

fn latest(kinds: &[Kind]) -> &Rc<Open> {
    &kinds.last().expect("no empty list is kept").latest
}

impl Kind {
    /// The count from which the next open goes on. Ranks that have not seen a failure by then will not repeat it.
    fn into_tally(mut self) -> OpenTally {
        if matches!(self.latest.outcome.get(), Some(Err(_))) {
            self.tally.strike_latest();
        }
        self.tally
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
