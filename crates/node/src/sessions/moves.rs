//! Moves and prefetches, both carried out by their target. [`Moving`] decides the steps of a move.

mod routing;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{ChunkRef, Error, Name, NodeId, NodeKey, Result, SessionId, Stamp};
use tensorkeel_protocol::sessions::{Handoff, MoveFailure, MoveStep, Moving};
use tensorkeel_protocol::state::{Reply, Session, SessionOp};
use tensorkeel_transport::{Channel, Links};
use tokio::time::Instant;

use super::Sessions;
use super::halfway_to;
use super::holdings::Tiers;
use super::prefix::Prefix;
use crate::history::Note;
use crate::peer_calls::Calls;
use crate::store::Purpose;

const ABORT_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks for moves and prefetches, and carries out those whose target is this node.
pub(crate) struct Moves {
    sessions: Rc<Sessions>,
    calls: Rc<Calls<Errand, Report>>,
    arriving: RefCell<HashSet<SessionId>>,
}

#[derive(Serialize, Deserialize)]
enum Errand {
    Move(SessionId, Option<Handoff>),
    Prefetch(SessionId),
    /// Is a move of this session to you under way?
    IsArriving(SessionId),
    /// A turn of this session is about to come to you.
    Prepare(SessionId),
    /// How much of this incarnation's first blocks do you have in memory?
    Holding(SessionId, Stamp, u32),
    /// This session has left you. Tell its shard of your last use.
    ReportUse(SessionId),
}

#[derive(Serialize, Deserialize)]
enum Report {
    Done,
    IsArriving(bool),
    Bytes(u64),
}

impl Moves {
    pub(crate) fn start(sessions: Rc<Sessions>, links: Rc<Links>) -> Rc<Self> {
        let this = Rc::new(Self {
            sessions,
            calls: Calls::new(links, Channel::Moves),
            arriving: RefCell::default(),
        });
        let moves = this.clone();
        this.calls.serve(move |errand, deadline| moves.clone().run(errand, deadline));
        this
    }

    /// Returns once `target` is the session's home and holds every block of it.
    pub(crate) async fn move_to(&self, session: SessionId, target: &Name, deadline: Instant) -> Result<()> {
        let node = self.find(target)?;
        // Asking something harmless first lets a dead target be reported as such, with no doubt left.
        self.is_arriving(node, &session, deadline).await.ok_or_else(|| silent(target, Error::Unavailable))?;
        let answer = self.calls.call(node, Errand::Move(session, None), deadline).await;
        answer.ok_or_else(|| silent(target, Error::Unconfirmed))?.map(drop)
    }

    /// Makes this node the session's home, once it holds all of it or as much as `handoff` says.
    pub(crate) async fn move_here(
        self: &Rc<Self>,
        session: SessionId,
        handoff: Option<Handoff>,
        deadline: Instant,
    ) -> Result<()> {
        if self
            .sessions
            .directory
            .machine()
            .topology()
            .member(self.sessions.me.key)
            .is_none_or(|me| me.draining)
        {
            return Err(Error::Unavailable("the target is being drained".into()));
        }
        self.clone().run(Errand::Move(session, handoff), deadline).await.map(drop)
    }

    /// Returns once `target` has a spare copy of the session.
    pub(crate) async fn prefetch(&self, session: SessionId, target: &Name, deadline: Instant) -> Result<()> {
        let answer = self.calls.call(self.find(target)?, Errand::Prefetch(session), deadline).await;
        answer.ok_or_else(|| silent(target, Error::Unavailable))?.map(drop)
    }

    fn find(&self, name: &Name) -> Result<NodeId> {
        match self.sessions.directory.machine().topology().member(NodeKey::of(name)) {
            Some(member) if member.draining => Err(Error::Unavailable(format!("{name} is being drained"))),
            Some(member) => Ok(member.id),
            // It may have been forgotten a moment ago, or be about to join.
            None => Err(Error::Unavailable(format!("the cluster has no node called {name:?}"))),
        }
    }

    async fn is_arriving(&self, target: NodeId, session: &SessionId, deadline: Instant) -> Option<bool> {
        let report = self.calls.call(target, Errand::IsArriving(session.clone()), deadline).await?.ok()?;
        Some(matches!(report, Report::IsArriving(true)))
    }

    async fn run(self: Rc<Self>, errand: Errand, deadline: Instant) -> Result<Report> {
        match errand {
            Errand::IsArriving(id) => return Ok(Report::IsArriving(self.arriving.borrow().contains(&id))),
            Errand::Holding(id, incarnation, blocks) => {
                return Ok(Report::Bytes(self.bytes_in_memory(&id, incarnation, blocks)));
            }
            Errand::ReportUse(id) => self.sessions.clone().report_use(id, deadline).await,
            Errand::Prepare(id) => self.prepare_here(&id, deadline).await?,
            Errand::Prefetch(id) => {
                let session = self.sessions.list_to_copy(&id, deadline).await?;
                let blocks = self.copy(&id, &session, Purpose::Background, None, deadline).await?.blocks;
                if blocks < session.len {
                    return Err(explain(MoveFailure::Lacking { blocks, of: session.len }, &id));
                }
            }
            Errand::Move(id, _) if !self.arriving.borrow_mut().insert(id.clone()) => {
                return Err(explain(MoveFailure::Rival, &id));
            }
            Errand::Move(id, handoff) => {
                let moved = self.receive(&id, handoff, deadline).await;
                self.arriving.borrow_mut().remove(&id);
                moved?;
            }
        }
        Ok(Report::Done)
    }

    async fn receive(&self, id: &SessionId, handoff: Option<Handoff>, deadline: Instant) -> Result<()> {
        let mut moving = Moving::new(self.sessions.me, handoff, self.sessions.holdings.clock.time(deadline));
        let outcome = self.drive(id, &mut moving, deadline).await;
        if let Some(abort) = moving.abort() {
            drop(self.ask(id, abort, Instant::now() + ABORT_TIMEOUT).await);
        }
        outcome
    }

    async fn drive(&self, id: &SessionId, moving: &mut Moving, deadline: Instant) -> Result<()> {
        let (mut step, mut held, mut _loan) = (MoveStep::Ask(SessionOp::BeginMove), None, None);
        loop {
            step = match step {
                MoveStep::Ask(op) => {
                    let reply = self.ask(id, op, deadline).await?;
                    moving.replied(self.sessions.now(), &reply)
                }
                MoveStep::Probe(rival) => {
                    moving.probed(self.is_arriving(rival, id, deadline).await == Some(true))
                }
                MoveStep::Copy { session, is_urgent } => {
                    let purpose = if is_urgent { Purpose::Handover } else { Purpose::Background };
                    let coming =
                        session.chunks.iter().filter(|it| moving.handoff().is_none() || it.stripe.is_none());
                    _loan = self
                        .sessions
                        .holdings
                        .store
                        .memory()
                        .lend(id, coming.map(|it| u64::from(it.bytes)).sum());
                    let copied =
                        held.insert(self.copy(id, &session, purpose, moving.handoff(), deadline).await?);
                    let here: HashSet<_> = copied.chunks.iter().map(|(chunk, _)| chunk.id).collect();
                    let blocks = match moving.handoff() {
                        Some(_) => moving.accounted_for(&session.chunks, |chunk| here.contains(&chunk)),
                        None => copied.blocks,
                    };
                    moving.copied(self.sessions.now(), blocks)
                }
                MoveStep::Moved(from) => {
                    self.sessions.holdings.store.memory().arrived(id.clone());
                    self.sessions.settle_if_whole(id);
                    self.sessions.directory.history().note(Note::Received(id.clone(), from));
                    self.have_last_use_reported(id, from, deadline).await;
                    return Ok(());
                }
                MoveStep::Stayed => return Ok(()),
                MoveStep::Failed(failure) => return Err(explain(failure, id)),
            };
        }
    }

    /// A former home's crash does not begin a lifetime again, so its last use is committed before the move is acknowledged.
    ///
    /// If it is silent, that use may have been at any time until now.
    async fn have_last_use_reported(&self, id: &SessionId, former_home: NodeId, deadline: Instant) {
        let retention = self.sessions.holdings.with_copy(id, |copy| copy.retention());
        if matches!(retention, Some(Retention::WhileUsed(_))) || id.namespace.tenant().is_some() {
            let until = || halfway_to(deadline).min(Instant::now() + REPORT_TIMEOUT);
            if self.calls.call(former_home, Errand::ReportUse(id.clone()), until()).await.is_none() {
                self.sessions.note_use(id);
                self.sessions.clone().report_use(id.clone(), until()).await;
            }
        }
    }

    /// Gets the longest prefix of `session` that can be had, or all that can of a chain or a handoff. That evicts no session's only copy.
    async fn copy(
        &self,
        id: &SessionId,
        session: &Session,
        purpose: Purpose,
        handoff: Option<&Handoff>,
        deadline: Instant,
    ) -> Result<Prefix> {
        let holdings = &self.sessions.holdings;
        let memory = holdings.store.memory();
        // A node that makes way for others hands over only what it has in memory.
        let tiers = if handoff.is_none() { Tiers::All } else { Tiers::Memory };
        let may_come = |chunk: &&ChunkRef| tiers == Tiers::All || chunk.stripe.is_none();
        // What an open here is fetching already will get its memory as a turn does.
        let is_lacking = |chunk: &&ChunkRef| {
            memory.arena().get(chunk.id).is_none() && !holdings.store.is_fetching(chunk.id)
        };
        let lacking = session.chunks.iter().filter(may_come).filter(is_lacking);
        let lacking = lacking.map(|chunk| u64::from(chunk.bytes)).sum();
        if !memory.could_spare(&id.namespace, lacking) {
            return Err(Error::Full(format!("the target has no room for {lacking} bytes of {id}")));
        }
        let gather = || holdings.bring(id, session.len, purpose, tiers);
        if let Some(handoff) = handoff {
            holdings.copies.borrow_mut().edit(id, |copy| copy.prefer_source(handoff.from));
        }
        if handoff.is_some() || id.as_chain().is_some() {
            return gather().wait_for_any(id, deadline).await;
        }
        let attempt = async || Ok((gather().wait(id, session.len, deadline).await?, ()));
        Ok(self.sessions.following_sources(id, deadline, attempt).await?.0)
    }

    async fn ask(&self, id: &SessionId, op: SessionOp, deadline: Instant) -> Result<Reply> {
        let lock = self.sessions.lock(id, deadline).await?;
        Ok(self.sessions.commit(lock, op, Vec::new(), deadline).await?.0)
    }
}

fn explain(failure: MoveFailure, id: &SessionId) -> Error {
    match failure {
        MoveFailure::Missing => Error::Miss(format!("there is no {id}")),
        MoveFailure::Rival => Error::Unavailable(format!("another move of {id} is under way")),
        MoveFailure::Overtaken => {
            Error::Moved(format!("{id} was opened during the move, or the move held it up for too long"))
        }
        MoveFailure::Lacking { blocks, of } => {
            Error::Miss(format!("only {blocks} of {of} blocks of {id} can be had"))
        }
    }
}

fn silent(target: &Name, kind: fn(String) -> Error) -> Error {
    kind(format!("{target} does not answer"))
}
