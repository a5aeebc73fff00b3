//! An engine's calls about sessions, and all that follows from them in the rest of the node.
//!
//! [`Sessions`] knows nothing of load, of planned spares or of finding blocks by key. Whatever must hear of an open
//! or an append is told here. The one exception is [`Sharing`]'s anchors, which follow every change of a copy through
//! [`Sessions::watch`]. With those, this is the list of what a turn pays for.

use std::rc::Rc;

use tensorkeel_core::engine::{Append, Handle, Response, SessionRequest};
use tensorkeel_core::{Error, Result, SessionId};
use tensorkeel_protocol::copies::Role;
use tokio::time::Instant;

use crate::engines::Engine;
use crate::sessions::{Moves, Sessions, Spares};
use crate::sharing::Sharing;
use crate::steering::{Admission, Gauges, Grant, Need, Relief};

pub(crate) struct Turns {
    pub(crate) sessions: Rc<Sessions>,
    pub(crate) moves: Rc<Moves>,
    pub(crate) spares: Rc<Spares>,
    pub(crate) sharing: Rc<Sharing>,
    pub(crate) gauges: Rc<Gauges>,
    pub(crate) relief: Rc<Relief>,
    pub(crate) admission: Rc<Admission>,
}

impl Turns {
    pub(crate) async fn serve(
        &self,
        engine: &Engine,
        request: SessionRequest,
        deadline: Instant,
    ) -> Result<Response> {
        let (sessions, done) = (&self.sessions, |()| Response::Done);
        match request {
            SessionRequest::Open(session) => self.open(session, deadline).await.map(Response::Session),
            SessionRequest::Append(append) => {
                self.append(engine, append, deadline).await.map(Response::Session)
            }
            SessionRequest::Resolve { session, handle, limit, at_least } => sessions
                .resolve(engine, &session, handle, limit, at_least, deadline)
                .await
                .map(Response::View),
            SessionRequest::Read(session) => {
                sessions.read(engine, &session, deadline).await.map(Response::View)
            }
            SessionRequest::Fork(fork) => {
                self.admission.admit(Need::Start, deadline).await;
                sessions.fork(fork, deadline).await.map(Response::Session)
            }
            SessionRequest::Free(session) => sessions.free(&session, deadline).await.map(done),
            SessionRequest::Home(session) => sessions.home(&session, deadline).await.map(Response::Node),
            SessionRequest::Move { session, to } => {
                self.moves.move_to(session, &to, deadline).await.map(done)
            }
            SessionRequest::Prefetch { session, to } => {
                self.moves.prefetch(session, &to, deadline).await.map(done)
            }
        }
    }

    async fn open(&self, session: SessionId, deadline: Instant) -> Result<Handle> {
        let role = self.sessions.role(&session);
        let was_here = role == Some(Role::Home);
        // An open makes the former home keep its copy where it is. If every call waited after that, nodes
        // would fill with copies that wait for room on one another. So only the first does, which saves it a lookup.
        let waits_first = self.admission.is_crowded() && matches!(role, None | Some(Role::Spare));
        let grant = if waits_first { self.await_turn(&session, deadline).await? } else { None };
        let make_way = async |bytes| {
            drop(grant);
            if !waits_first {
                self.admission.admit(Need::Fetch(bytes), deadline).await;
            }
        };
        let handle = self.sessions.open(&session, make_way, deadline).await?;
        if !was_here && handle.epoch != handle.incarnation {
            self.gauges.pull();
            self.gauges.housed(&session);
            self.sessions.note_pull(session);
        }
        Ok(handle)
    }

    /// All of the session counts, because a spare of it counts as room.
    async fn await_turn(&self, session: &SessionId, deadline: Instant) -> Result<Option<Grant>> {
        let need = match self.sessions.look_up(session, deadline).await {
            Ok(record) => Need::Fetch(record.chunks.iter().map(|chunk| u64::from(chunk.bytes)).sum()),
            Err(Error::Miss(_)) => Need::Start,
            Err(error) => return Err(error),
        };
        Ok(self.admission.admit(need, deadline).await)
    }

    async fn append(&self, engine: &Engine, append: Append, deadline: Instant) -> Result<Handle> {
        let bytes = append.new.blocks.iter().map(|block| u64::from(block.len)).sum();
        let session = append.session.clone();
        let handle = self.sessions.append(engine, append, deadline).await?;
        self.gauges.turn(&session);
        self.relief.grew(bytes);
        self.spares.appended(&session, bytes);
        // The only follower that the engine waits for: its next request may go to any host, with these keys.
        self.sharing.make_findable(&session).await;
        Ok(handle)
    }
}
