//! Bounds how many of an engine's calls of one kind are under way, when each holds or answers a whole session's list.
//!
//! Every session has a place of its own, so calls that wait long for one session never keep out those about another.
//! Only further calls about the same session share the rest. What they all hold is thus in proportion to what exists.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::HashMap;
use tensorkeel_core::{Error, Result, SessionId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use super::outbox::Outbox;
use crate::waits::{self, Cause};

const SHARED_PLACES: usize = 255;

pub(crate) struct Places {
    outbox: Rc<Outbox>,
    shared: Arc<Semaphore>,
    /// Each session's own place, and how many calls are under way or wait.
    own: RefCell<HashMap<SessionId, (Arc<Semaphore>, usize)>>,
}

/// One call's place, or its claim to one.
pub(crate) struct Place<'a> {
    places: &'a Places,
    session: SessionId,
    own: Arc<Semaphore>,
    permit: Option<OwnedSemaphorePermit>,
}

impl Places {
    pub(super) fn new(outbox: Rc<Outbox>) -> Rc<Self> {
        Rc::new(Self { outbox, shared: Arc::new(Semaphore::new(SHARED_PLACES)), own: RefCell::default() })
    }

    /// A place, if one is free now and the engine is still there.
    pub(crate) fn try_take(&self, session: &SessionId) -> Option<Place<'_>> {
        let mut place = self.claim(session);
        place.permit =
            place.own.clone().try_acquire_owned().or_else(|_| self.shared.clone().try_acquire_owned()).ok();
        (place.permit.is_some() && !self.outbox.is_closed()).then_some(place)
    }

    /// A call that has to wait for its place also waits until the engine has read the earlier answers.
    pub(crate) async fn take(&self, session: &SessionId, deadline: Instant) -> Result<Place<'_>> {
        if let Some(place) = self.try_take(session) {
            return Ok(place);
        }
        let mut place = self.claim(session);
        let permit = async {
            let permit = tokio::select! {
                biased;
                own = place.own.clone().acquire_owned() => own,
                shared = self.shared.clone().acquire_owned() => shared,
            };
            self.outbox.ready().await;
            permit.ok().filter(|_| !self.outbox.is_closed())
        };
        let _wait = waits::begin(Cause::EngineQueue, None);
        let permit = Box::pin(timeout_at(deadline, permit)).await.ok().flatten();
        let too_many =
            || Error::Unavailable(format!("this engine has too many calls about {session} under way"));
        place.permit = Some(permit.ok_or_else(too_many)?);
        Ok(place)
    }

    fn claim(&self, session: &SessionId) -> Place<'_> {
        let mut sessions = self.own.borrow_mut();
        let (own, calls) =
            sessions.entry(session.clone()).or_insert_with(|| (Arc::new(Semaphore::new(1)), 0));
        *calls += 1;
        Place { places: self, session: session.clone(), own: own.clone(), permit: None }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut sessions = self.places.own.borrow_mut();
        match sessions.get_mut(&self.session) {
            Some((_, calls @ 2..)) => *calls -= 1,
            _ => drop(sessions.remove(&self.session)),
        }
    }
}
