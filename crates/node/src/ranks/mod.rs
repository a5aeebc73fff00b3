//! Makes one request of the calls of an engine's ranks, so that nothing below knows of ranks.
//!
//! It guarantees that a block is stored only with the parts of all ranks, sent under one handle with the same keys, and
//! that all of those ranks get the same answer. A call that the other ranks do not join by its deadline writes nothing.

mod opens;
mod rosters;
mod searches;
mod writes;

use std::rc::Rc;

use tensorkeel_core::Result;
use tensorkeel_core::engine::{JointRequest, Part, Request, Response};
use tokio::time::Instant;

use self::opens::Opens;
use self::rosters::Rosters;
use self::searches::Searches;
use self::writes::Writes;
use crate::engines::Engine;
use crate::sessions::Sessions;

pub(crate) struct Ranks {
    opens: Rc<Opens>,
    rosters: Rc<Rosters>,
    searches: Searches,
    writes: Writes,
}

impl Ranks {
    pub(crate) fn new(sessions: Rc<Sessions>) -> Self {
        let (opens, rosters) = (Opens::new(sessions), Rc::<Rosters>::default());
        Self {
            writes: Writes::new(opens.clone(), rosters.clone()),
            opens,
            rosters,
            searches: Searches::default(),
        }
    }

    /// Answers one rank. For one of the ranks it has `serve` answer the request of them all.
    pub(crate) async fn serve(
        &self,
        engine: &Engine,
        (part, request): (Part, JointRequest),
        deadline: Instant,
        serve: impl AsyncFnOnce(Request, Instant) -> Result<Response>,
    ) -> Result<Response> {
        self.rosters.enlist(&request.namespace(), part, engine.presence())?;
        match request {
            JointRequest::Enlist(_) => Ok(Response::Done),
            JointRequest::Open(opening) => {
                let session = opening.session();
                let open = async |request| {
                    self.writes.supersede(session, part);
                    serve(request, deadline).await
                };
                self.opens.open(part, opening, deadline, open).await
            }
            JointRequest::Search(search) => self.searches.search(engine, part, search, deadline, serve).await,
            JointRequest::Write(write) => self.writes.write(engine, part, write, deadline, serve).await,
        }
    }
}
