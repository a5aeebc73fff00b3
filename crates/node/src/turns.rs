//! An engine's calls about sessions, and all that follows from them in the rest of the node.
//!
//! [`Sessions`] knows nothing of load, of planned spares or of finding blocks by key. Whatever must hear of an open
//! or an append is told here. So this is the list of what a turn pays for.

use std::rc::Rc;

use tensorkeel_core::engine::{Append, Handle, Response, SessionRequest};
use tensorkeel_core::{Error, Result, SessionId};
use tensorkeel_protocol::copies::Role;
use tokio::time::{Instant, timeout_at};

use crate::directory::Directory;
use crate::engines::Engine;
use crate::history::Note;
use crate::prefixes::{Prefixes, StaleReads};
use crate::sessions::{Moves, Sessions, Spares};
use crate::steering::Gauges;
use crate::store::Purpose;

pub(crate) struct Turns {
    pub(crate) sessions: Rc<Sessions>,
    pub(crate) moves: Rc<Moves>,
    pub(crate) spares: Rc<Spares>,
    pub(crate) prefixes: Rc<Prefixes>,
    pub(crate) directory: Rc<Directory>,
    pub(crate) stale_reads: Rc<StaleReads>,
    pub(crate) gauges: Rc<Gauges>,
}

impl Turns {
    pub(crate) async fn serve(
        &self,
        engine: &Engine,
        request: SessionRequest,
        deadline: Instant,
    ) -> Result<Response> {
        if let Some(name) = request.reserved_name() {
            return Err(Error::Invalid(format!(
                "{name} has a name that is reserved for blocks that were put or recovered"
            )));
        }
        let _seat = match request.refusable_rank() {
            Some(rank) => {
                let seat = engine.gate.enter(&self.directory, rank, deadline).await;
                if let (None, SessionRequest::Open(session, _) | SessionRequest::Read(session, _)) =
                    (&seat, &request)
                {
                    self.directory.history().note(Note::Shed(session.clone()));
                }
                Some(seat.ok_or_else(Error::shed)?)
            }
            None => None,
        };
        let (sessions, done) = (&self.sessions, |()| Response::Done);
        let purpose = |limit| Purpose::of_call(limit, deadline);
        match request {
            SessionRequest::Open(session, limit) => {
                self.open(session, purpose(limit), deadline).await.map(Response::Session)
            }
            SessionRequest::Append(append) => {
                self.append(engine, append, deadline).await.map(Response::Session)
            }
            SessionRequest::Resolve { session, handle, certainty, limit, at_least, fetch_limit } => {
                let (blocks, purpose) = (at_least..=limit, purpose(fetch_limit));
                let resolve =
                    sessions.resolve(engine, &session, (handle, certainty), blocks, purpose, deadline);
                resolve.await.map(Response::View)
            }
            SessionRequest::Stream { session, handle, certainty, limit, fetch_limit } => {
                let stream = sessions.stream(
                    engine,
                    session,
                    (handle, certainty),
                    limit,
                    purpose(fetch_limit),
                    deadline,
                );
                stream.await.map(Response::View)
            }
            SessionRequest::Next(_, after) => engine.next(after).await.map(Response::View),
            SessionRequest::PrefixLen { session, handle, keys } => {
                let blocks =
                    timeout_at(deadline, Box::pin(sessions.prefix_len(&session, handle, &keys))).await;
                blocks
                    .map(Response::Count)
                    .map_err(|_| Error::Unavailable(format!("no holder of {session} answered")))
            }
            SessionRequest::Agreeing { session, handle, at, blocks } => {
                Ok(Response::Count(sessions.agreeing(&session, &handle, at, &blocks)))
            }
            SessionRequest::Read(session, limit) => {
                sessions.read(engine, &session, purpose(limit), deadline).await.map(Response::View)
            }
            SessionRequest::Fork(fork) => {
                let child = SessionId { name: fork.child.clone(), namespace: fork.parent.namespace.clone() };
                let handle = sessions.fork(fork, deadline).await?;
                self.prefixes.announce_fork(&child);
                Ok(Response::Session(handle))
            }
            SessionRequest::Free(session, incarnation) => {
                let standing = sessions.free_incarnation(&session, incarnation, deadline).await?;
                Ok(standing.map_or(Response::Done, Response::Session))
            }
            SessionRequest::Home(session) => sessions.home(&session, deadline).await.map(Response::Node),
            SessionRequest::Move { session, to } => {
                self.moves.move_to(session, &to, deadline).await.map(done)
            }
            SessionRequest::Prefetch { session, to } => {
                self.moves.prefetch(session, &to, deadline).await.map(done)
            }
            SessionRequest::Costs(session) => {
                Box::pin(self.moves.costs(&session, deadline)).await.map(|it| Response::Costs(it.into()))
            }
            SessionRequest::Prepare(session, on) => {
                self.moves.prepare(session, &on, deadline).await.map(done)
            }
            SessionRequest::Overlap(outline) => {
                Box::pin(sessions.overlap(outline, deadline)).await.map(Response::Overlap)
            }
            SessionRequest::IsDown(slot) => {
                Ok(Response::IsDown(sessions.tell_turn(slot, self.directory.is_down(slot))))
            }
            SessionRequest::ResolveStale(name, query, limit) => {
                let session = SessionId { name, namespace: query.namespace.clone() };
                Box::pin(self.stale_reads.resolve(engine, session, &query, purpose(limit), deadline))
                    .await
                    .map(Response::View)
            }
        }
    }

    async fn open(&self, session: SessionId, purpose: Purpose, deadline: Instant) -> Result<Handle> {
        let was_here = self.sessions.role(&session) == Some(Role::Home);
        let handle = self.sessions.open(&session, purpose, deadline).await?;
        if handle.len == 0 && self.directory.machine().has_been_lost(session.slot()) {
            Box::pin(self.sessions.bring_recovered(&session, deadline)).await;
        }
        if !was_here && handle.epoch != handle.incarnation {
            self.gauges.pull();
            self.sessions.note_pull(session);
        }
        Ok(handle)
    }

    async fn append(&self, engine: &Engine, append: Append, deadline: Instant) -> Result<Handle> {
        let bytes = append.new.blocks.iter().map(|block| u64::from(block.len)).sum();
        let (session, at, new) = (append.session.clone(), append.at, &append.new.blocks);
        let last = new.len().saturating_sub(append.state as usize).checked_sub(1);
        let ends = last.map(|last| [0, last].map(|it| (at.saturating_add(it as u32), new[it].key.clone())));
        let (handle, milestone) = self.sessions.append(engine, append, deadline).await?;
        milestone.into_iter().for_each(|it| self.prefixes.keep_milestone(&session, it));
        self.gauges.turn(&session);
        self.spares.appended(&session, bytes);
        // The only follower that the engine waits for: its next request may go to any host, with these keys.
        if let Some(ends) = ends {
            self.prefixes.announce_append(&session, ends).await;
        }
        Ok(handle)
    }
}
