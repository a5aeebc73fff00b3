//! Makes one request of the calls of an engine's ranks, so that nothing below knows of ranks.
//!
//! It guarantees that a block is stored only with the parts of all ranks, sent under one handle with the same keys, and
//! that all of those ranks get the same answer. A call that the other ranks do not join by its deadline writes nothing.

mod agreement;
mod bindings;
mod contexts;
mod fallbacks;
mod namesakes;
mod opens;
mod rosters;
mod rounds;
mod searches;
mod writes;

use std::rc::Rc;

use tensorkeel_core::engine::{
    Destination, InTurn, JointRequest, KeyRequest, MAX_LAG, Part, Request, Response, Search, SessionRequest,
};
use tensorkeel_core::{Result, SessionId};
use tokio::time::Instant;

use self::agreement::Agreement;
use self::contexts::{Contexts, Place};
use self::fallbacks::Fallbacks;
use self::namesakes::{Namesakes, Sign};
use self::opens::Opens;
use self::rosters::Rosters;
use self::searches::Searches;
use self::writes::Writes;
use crate::directory::Directory;
use crate::engines::Engine;
use crate::sessions::Sessions;

pub(crate) struct Ranks {
    agreement: Rc<Agreement>,
    contexts: Contexts,
    fallbacks: Rc<Fallbacks>,
    namesakes: Rc<Namesakes>,
    opens: Rc<Opens>,
    rosters: Rc<Rosters>,
    searches: Searches,
    sessions: Rc<Sessions>,
    writes: Writes,
}

impl Ranks {
    pub(crate) fn new(sessions: Rc<Sessions>, directory: Rc<Directory>) -> Self {
        let (agreement, fallbacks) = (Agreement::new(), Fallbacks::new(directory));
        let (opens, rosters) = (Opens::new(sessions.clone()), Rc::<Rosters>::default());
        let namesakes = Rc::<Namesakes>::default();
        Self {
            writes: Writes::new(opens.clone(), rosters.clone(), namesakes.clone(), fallbacks.clone()),
            contexts: Contexts::new(),
            fallbacks,
            namesakes,
            opens,
            rosters,
            searches: Searches::new(agreement.clone()),
            sessions,
            agreement,
        }
    }

    /// Answers one rank. For one of the ranks it has `serve` answer the request of them all.
    pub(crate) async fn serve(
        &self,
        engine: &Engine,
        (part, request): (Part, JointRequest),
        deadline: Instant,
        serve: impl AsyncFn(Request, Instant) -> Result<Response>,
    ) -> Result<Response> {
        let namespace = request.namespace();
        self.rosters.enlist(&namespace, part, engine.presence())?;
        let sign = match request {
            JointRequest::Enlist(_) => Sign::NewCache,
            JointRequest::Resign(_) => Sign::DroppedCache,
            _ => Sign::Call,
        };
        self.namesakes.note(namespace, part, engine.presence(), sign);
        match request {
            JointRequest::Enlist(_) | JointRequest::Resign(_) => Ok(Response::Done),
            JointRequest::Open(opening) => {
                let session = opening.session();
                let open = async |request| {
                    self.writes.supersede(session.clone(), part);
                    let subject = Destination::Session(session.clone());
                    self.fallbacks.watch(subject, session.slot(), part, serve(request, deadline)).await
                };
                self.contexts.open(&session, part, self.opens.open(part, opening, deadline, open)).await
            }
            JointRequest::Search(mut search) => {
                let place = take_place(&mut search);
                let found =
                    self.searches.search(engine, (part, place.is_some()), search, deadline, serve).await?;
                Ok(match place {
                    Some(place) => self.contexts.answer(engine, part, place, found),
                    None => found,
                })
            }
            JointRequest::List(listing) => {
                let (session, epoch) = (listing.session.clone(), Some(listing.handle.epoch));
                let place = Place { session, epoch, is_by_keys: false, from: 0, known: 0 };
                Ok(self.contexts.answer(engine, part, place, serve(listing.into(), deadline).await?))
            }
            JointRequest::NextListed(session, pin) => {
                let batch = serve(Request::Session(SessionRequest::Next(session, pin)), deadline);
                self.contexts.next(engine, pin, batch).await
            }
            JointRequest::Next(_, pin) => {
                let batch = serve(Request::Keys(KeyRequest::Next(pin)), deadline);
                self.contexts.next(engine, pin, Agreement::next(engine, pin, batch)).await
            }
            JointRequest::Read(session, limit) => {
                let read = Request::Session(SessionRequest::Read(session.clone(), limit));
                self.agreement.read(engine, part, &session, serve(read, deadline).await)
            }
            JointRequest::GivesUp(subject, slot) => {
                let gives_up = self.fallbacks.gives_up(subject, slot, part);
                Ok(Response::IsDown(self.sessions.tell_turn(slot, gives_up)))
            }
            JointRequest::Write(write) => {
                let store = async |request, deadline| {
                    self.agreement.note_write(part, &request);
                    self.contexts.write(part, request, async |request| serve(request, deadline).await).await
                };
                self.writes.write(engine, part, write, deadline, store).await
            }
        }
    }
}

/// Where the answer to `search` belongs, if that is a turn's and leaves the choice of versions to the node.
fn take_place(search: &mut Search) -> Option<Place> {
    let InTurn { session, epoch, from } = search.take_turn()?;
    let query = search.query();
    let session = SessionId { name: session, namespace: query.namespace.clone() };
    (query.versions.is_none() && !matches!(search, Search::PrefixLen(_))).then_some(Place {
        session,
        epoch,
        is_by_keys: true,
        from,
        known: query.known,
    })
}
