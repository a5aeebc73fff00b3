//! Has each step of a write wait for all ranks. The call of the first rank then takes it for all.
//!
//! Small parts come in the calls, and are one step. Larger ones are two: the ranks reserve whole blocks together, each
//! writes its parts into those, and they store them together.

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::rc::Rc;

use foldhash::HashMap;
use futures::future::OptionFuture;
use tensorkeel_core::engine::{
    Append, Destination, JointWrite, NewBlocks, Part, Payload, Put, RankGroup, Request, Response,
};
use tensorkeel_core::{Error, Result, SessionId};
use tensorkeel_protocol::ranks::{Barrier, check_agreement};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::fallbacks::Fallbacks;
use super::opens::Opens;
use crate::engines::{Engine, FateReport, Presence, Reservation, Share, SharedDraft};
use crate::session_lock::{SessionLock, SessionLocks};

pub(super) struct Writes {
    opens: Rc<Opens>,
    fallbacks: Rc<Fallbacks>,
    barriers: RefCell<HashMap<Subject, Barrier<Waiting>>>,
    /// Keeps an append from passing an earlier one that is still being put together.
    order: SessionLocks,
    last_call: Cell<u64>,
}

/// What the calls at one barrier have in common.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Subject {
    Destination(Destination, RankGroup),
    /// Its calls keep it alive, so no other draft has its address.
    Draft(*const SharedDraft),
}

/// One rank's call.
struct Call {
    write: JointWrite,
    share: Option<Share>,
    report: Option<Rc<FateReport>>,
    deadline: Instant,
    connection: Presence,
}

struct Waiting {
    id: u64,
    call: Call,
    waker: oneshot::Sender<Woken>,
}

enum Woken {
    /// The first rank is given all the calls.
    ToLead(Vec<Call>, Vec<oneshot::Sender<Woken>>, Option<Place>),
    With(Result<Outcome>),
}

/// A place in [`Writes::order`].
type Place = Result<SessionLock, oneshot::Receiver<SessionLock>>;

#[derive(Clone)]
enum Outcome {
    Reserved(Rc<SharedDraft>),
    Stored(Response),
}

impl Writes {
    pub(super) fn new(opens: Rc<Opens>, fallbacks: Rc<Fallbacks>) -> Self {
        let (barriers, order, last_call) = Default::default();
        Self { opens, fallbacks, barriers, order, last_call }
    }

    pub(super) async fn write(
        &self,
        engine: &Engine,
        part: Part,
        write: JointWrite,
        deadline: Instant,
        serve: impl AsyncFnOnce(Request, Instant) -> Result<Response>,
    ) -> Result<Response> {
        let share = write.new_blocks().map(|new| engine.take_part(new, part)).transpose()?.flatten();
        let report = match &write {
            JointWrite::Append(append) => append.wants_report.then(|| engine.report_fate(append.call)),
            _ => None,
        };
        let call = Call { write, share, report, deadline, connection: engine.presence() };
        let outcome = match self.wait(part, call).await {
            Woken::With(outcome) => outcome,
            Woken::ToLead(calls, others, place) => {
                let (destination, slot) = (calls[0].write.destination(), calls[0].write.awaited_slot());
                let step = self.lead(engine, part, calls, place, serve);
                let outcome = match slot {
                    Some(slot) => self.fallbacks.watch(destination, slot, part, step).await,
                    None => step.await,
                };
                // The step is taken with this rank's views and drafts, which end with its connection.
                let outcome = outcome.map_err(|error| match error {
                    Error::Invalid(_) if engine.presence().has_left() => {
                        Error::Unavailable("rank 0 has left amid this write".into())
                    }
                    error => error,
                });
                others.into_iter().for_each(|waker| drop(waker.send(Woken::With(outcome.clone()))));
                outcome
            }
        };
        match outcome? {
            Outcome::Reserved(draft) => engine.grant_share(draft, part),
            Outcome::Stored(response) => Ok(response),
        }
    }

    /// Ends the calls that wait with a handle which an open is about to supersede. The rank that opens will not join them.
    pub(super) fn supersede(&self, session: SessionId, part: Part) {
        let subject = Subject::Destination(Destination::Session(session.clone()), part.group());
        let barrier = self.barriers.borrow_mut().remove(&subject);
        for waiting in barrier.into_iter().flat_map(Barrier::into_calls) {
            waiting.fail(Error::Moved(format!(
                "rank {} has opened {session} since: open it again",
                part.rank()
            )));
        }
    }

    async fn wait(&self, part: Part, call: Call) -> Woken {
        let (destination, deadline) = (call.write.destination(), call.deadline);
        let draft = call.share.as_ref().map(|share| share.draft.clone());
        let subject = match &draft {
            Some(draft) => Subject::Draft(Rc::as_ptr(draft)),
            None => Subject::Destination(destination.clone(), part.group()),
        };
        self.last_call.update(|id| id + 1);
        let (id, (waker, mut woken)) = (self.last_call.get(), oneshot::channel());
        self.arrive(&subject, destination.session(), part, Waiting { id, call, waker });
        tokio::select! {
            biased;
            woken = &mut woken => return woken.expect("every call is woken"),
            Some(()) = OptionFuture::from(draft.as_ref().map(|draft| draft.abandoned())) => {}
            () = sleep_until(deadline) => {}
        }
        let Some(absent) = self.withdraw(subject, part, id) else {
            return woken.await.expect("every call is woken");
        };
        destination.session().into_iter().for_each(|session| self.opens.forget(session, part));
        Woken::With(Err(Error::Unavailable(format!(
            "ranks {absent:?} have not sent their parts of these blocks"
        ))))
    }

    fn arrive(&self, subject: &Subject, session: Option<&SessionId>, part: Part, waiting: Waiting) {
        let mut barriers = self.barriers.borrow_mut();
        let barrier = barriers.entry(subject.clone()).or_insert_with(|| Barrier::new(part.ranks()));
        // A handle has one change under way. And a dead rank's call would take the place of its successor's.
        let is_given_up = |rank, earlier: &Waiting| {
            rank == part.rank() && session.is_some() || earlier.call.connection.has_left()
        };
        while let Some(earlier) = barrier.withdraw_oldest(is_given_up) {
            earlier.fail(Error::Unavailable("this rank has sent a later change to the session".into()));
        }
        // Nothing tells which of the other ranks' parts belong with which of the two.
        if let Some(twin) = barrier.withdraw(part.rank(), |it| it.call.connection != waiting.call.connection)
        {
            let text = "two engines on this host are putting these keys: give each a name of its own";
            let all =
                barriers.remove(subject).into_iter().flat_map(Barrier::into_calls).chain([twin, waiting]);
            return all.for_each(|waiting| waiting.fail(Error::Unavailable(text.into())));
        }
        let Some(all) = barrier.arrive(part.rank(), waiting) else { return };
        if barrier.is_empty() {
            barriers.remove(subject);
        }
        let (calls, mut wakers): (Vec<_>, Vec<_>) = all.into_iter().map(|it| (it.call, it.waker)).unzip();
        let appended = session.filter(|_| matches!(calls[0].write, JointWrite::Append(_)));
        let place =
            appended.map(|session| self.order.try_lock(session).ok_or_else(|| self.order.queue(session)));
        drop(wakers.remove(0).send(Woken::ToLead(calls, wakers, place)));
    }

    /// Gives the ranks that the call has waited for in vain, unless all have come.
    fn withdraw(&self, subject: Subject, part: Part, id: u64) -> Option<Vec<usize>> {
        let mut barriers = self.barriers.borrow_mut();
        let Entry::Occupied(mut barrier) = barriers.entry(subject) else { return None };
        let absent = barrier.get().absent().collect();
        barrier.get_mut().withdraw(part.rank(), |waiting| waiting.id == id)?;
        if barrier.get().is_empty() {
            barrier.remove();
        }
        Some(absent)
    }

    async fn lead(
        &self,
        engine: &Engine,
        part: Part,
        mut calls: Vec<Call>,
        place: Option<Place>,
        serve: impl AsyncFnOnce(Request, Instant) -> Result<Response>,
    ) -> Result<Outcome> {
        // No rank may give up on a call that the others are still told the outcome of.
        let deadline = calls.iter().map(|call| call.deadline).min().expect("there is a rank");
        let (mut write, destination) = (calls[0].write.clone(), calls[0].write.destination());
        let mut others = calls.iter().enumerate().skip(1);
        let agreement = others.try_for_each(|(rank, call)| check_agreement(&write, &call.write, rank));
        agreement.inspect_err(|_| {
            destination.session().into_iter().for_each(|session| self.opens.forget(session, part));
        })?;
        let _lock = match place {
            Some(Err(queued)) => {
                let late =
                    |_| Error::Unavailable("an earlier change to the session is still under way".into());
                timeout_at(deadline, queued).await.map_err(late)?.ok()
            }
            place => place.and_then(Result::ok),
        };
        match &mut write {
            JointWrite::Reserve(_, lens) => {
                let reservation = reserve(engine, part, &destination, lens.iter().copied(), deadline).await?;
                return Ok(Outcome::Reserved(SharedDraft::new(reservation)));
            }
            JointWrite::Overlap(_) => return serve(write.into(), deadline).await.map(Outcome::Stored),
            JointWrite::Append(Append { new, .. }) | JointWrite::Put(Put { new, .. }) => {
                join(engine, part, &destination, new, &calls, deadline).await?
            }
        }
        let draft = write.new_blocks().and_then(NewBlocks::draft).expect("it has just been given one");
        let response = match write {
            JointWrite::Append(ref append) => {
                self.opens.all_have(&append.session, part, append.handle);
                let versions = Vec::from_iter(append.new.blocks.iter().map(|block| block.version));
                let _reports = engine.share_fate(append.call, calls.drain(..).filter_map(|call| call.report));
                serve(write.into(), deadline).await.map(|response| match response {
                    Response::Session(handle) => Response::Appended(handle, versions),
                    response => response,
                })
            }
            write => serve(write.into(), deadline).await,
        };
        engine.discard(draft);
        response.map(Outcome::Stored)
    }
}

impl Waiting {
    fn fail(self, error: Error) {
        drop(self.waker.send(Woken::With(Err(error))));
    }
}

/// Room for the blocks whose parts have these lengths.
async fn reserve(
    engine: &Engine,
    part: Part,
    destination: &Destination,
    lens: impl Iterator<Item = u32>,
    deadline: Instant,
) -> Result<Reservation> {
    let lens = Result::<Vec<_>>::from_iter(lens.map(|len| part.block_len(len as usize)))?;
    engine.set_aside(&lens, destination.session(), Some(destination.namespace()), deadline).await
}

/// Turns `new`, the first rank's parts, into whole blocks that lie in a draft of its `engine`.
async fn join(
    engine: &Engine,
    part: Part,
    destination: &Destination,
    new: &mut NewBlocks,
    calls: &[Call],
    deadline: Instant,
) -> Result<()> {
    let pinned = new.pinned().len();
    let blocks = &mut new.blocks[pinned..];
    let mut reservation = match &calls[0].share {
        Some(share) => share.draft.take(),
        None => reserve(engine, part, destination, blocks.iter().map(|block| block.len), deadline).await?,
    };
    for (rank, call) in (0..).zip(calls) {
        if let Some(NewBlocks { payload: Payload::Inline(bytes), .. }) = call.write.new_blocks() {
            reservation.copy_in(Part::new(rank, calls.len() as u32)?, bytes);
        }
    }
    for block in &mut *blocks {
        block.len = part.block_len(block.len as usize)?;
    }
    let draft = engine.grant(reservation.name(destination.namespace(), blocks).await?);
    new.payload = match &mut new.payload {
        Payload::Pinned(spans, _) => Payload::Pinned(std::mem::take(spans), draft),
        _ => Payload::Draft(draft),
    };
    Ok(())
}
