//! Makes one request of the calls of an engine's ranks, so that nothing below knows of ranks.
//!
//! It guarantees that a block is stored only with the parts of all ranks, sent under one handle with the same keys, and
//! that all of those ranks get the same answer. A call that the other ranks do not join by its deadline writes nothing.
//! For a lookup the first rank's call is that one request, and the others are given its answer.

mod counts;
mod fallbacks;
mod lookups;
mod opens;
mod writes;

use std::rc::Rc;

use tensorkeel_core::Result;
use tensorkeel_core::engine::{Destination, JointRequest, MAX_LAG, Part, Request, Response};
use tokio::time::Instant;

use self::counts::Counts;
use self::fallbacks::Fallbacks;
use self::lookups::Lookups;
use self::opens::Opens;
use self::writes::Writes;
use crate::directory::Directory;
use crate::engines::Engine;
use crate::sessions::Sessions;

pub(crate) struct Ranks {
    counts: Counts,
    fallbacks: Rc<Fallbacks>,
    lookups: Lookups,
    opens: Rc<Opens>,
    sessions: Rc<Sessions>,
    writes: Writes,
}

impl Ranks {
    pub(crate) fn new(sessions: Rc<Sessions>, directory: Rc<Directory>) -> Self {
        let opens = Opens::new(sessions.clone());
        let fallbacks = Fallbacks::new(directory);
        Self {
            writes: Writes::new(opens.clone(), fallbacks.clone()),
            counts: Counts::default(),
            fallbacks,
            lookups: Lookups::default(),
            opens,
            sessions,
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
        match request {
            JointRequest::Open(opening) => {
                let session = opening.session();
                let open = async |request| {
                    self.writes.supersede(session.clone(), part);
                    let subject = Destination::Session(session.clone());
                    self.fallbacks.watch(subject, session.slot(), part, serve(request, deadline)).await
                };
                self.opens.open(part, opening, deadline, open).await
            }
            JointRequest::Count(query) => self.counts.count(part, query, deadline, serve).await,
            JointRequest::Share(step, outcome) => {
                self.lookups.share(engine, part, step, outcome.map(|found| *found));
                Ok(Response::Done)
            }
            JointRequest::End(request) => {
                self.lookups.end(part, request);
                Ok(Response::Done)
            }
            JointRequest::Take { step, is_replica } => {
                self.lookups.take(engine, (part, is_replica), step, deadline).await
            }
            JointRequest::GivesUp(subject, slot) => {
                let gives_up = self.fallbacks.gives_up(subject, slot, part);
                Ok(Response::IsDown(self.sessions.tell_turn(slot, gives_up)))
            }
            JointRequest::Write(write) => self.writes.write(engine, part, write, deadline, serve).await,
        }
    }
}
