//! Reads one engine's calls and starts them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::mem::ManuallyDrop;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{AbortHandle, abortable};
use tensorkeel_core::engine::{
    Answer, Call, MAX_FRAME_BYTES, ModelsRequest, OperatorRequest, Request, Response, SessionRequest,
    clock_offset_us, own_clock_us,
};
use tensorkeel_core::frame::{self, FrameError};
use tensorkeel_core::{Error, Result};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};

use super::Service;
use super::engine::{Engine, Grants};
use super::outbox::{KEPT_BUFFER_BYTES, Outbox};
use super::pace::SLICE;
use super::places::Places;
use super::socket::Socket;
use crate::waits;

/// The least that one read asks for.
const READ_BYTES: usize = 32 << 10;
/// What an engine's unanswered calls may weigh together. Further ones are refused as `Unavailable`.
const MAX_IN_FLIGHT_BYTES: usize = 128 << 20;
/// What a call weighs beyond its frame: roughly its task.
const CALL_OVERHEAD_BYTES: usize = 4 << 10;
/// After calls of this weight the reader lets them run, and everything else. Otherwise a flood would hold the
/// control thread, and would reach the limit above with calls that only need to be started.
const BURST_BYTES: usize = 256 * CALL_OVERHEAD_BYTES;
/// How many of an engine's [listings](is_listing) are made at once.
const MAX_LISTINGS: usize = 4;

struct Connection<S> {
    engine: Engine,
    service: Rc<S>,
    outbox: Rc<Outbox>,
    in_flight_bytes: Cell<usize>,
    listings: Semaphore,
    reads: Rc<Places>,
    /// The calls under way that can be cancelled, by their ids.
    cancellable: RefCell<BTreeMap<u64, AbortHandle>>,
}

/// Serves `engine` until `socket` ends, and gives what it may still be using.
///
/// Calls that are under way carry on. What they pin is never announced, and goes when the last one ends.
///
/// A node that exits drops this future, but its engine's views last. So the grants are then leaked: other threads
/// still seal the chunks that they were fetching, and would write their manifests over those that had become free.
pub(super) async fn serve(
    socket: Socket,
    outbox: Rc<Outbox>,
    engine: Engine,
    service: Rc<impl Service>,
) -> ManuallyDrop<Grants> {
    let connection = Rc::new(Connection {
        engine,
        service,
        in_flight_bytes: Cell::new(0),
        listings: Semaphore::new(MAX_LISTINGS),
        cancellable: RefCell::default(),
        reads: Places::new(outbox.clone()),
        outbox,
    });
    let connection = ManuallyDrop::new(connection);
    // Reading goes on when writing has failed, because an engine's last words are its releases.
    let receive = async {
        if let Err(error) = connection.receive(&socket).await {
            tracing::warn!(%error, "closing an engine's connection");
            let result = Err(Error::Invalid(error.to_string()));
            connection.outbox.push(&Answer { id: Answer::CONNECTION, result });
        }
        connection.outbox.close();
        ManuallyDrop::new(connection.engine.take_grants())
    };
    let (grants, _) = tokio::join!(biased; receive, connection.outbox.send(&socket));
    drop(ManuallyDrop::into_inner(connection));
    grants
}

impl<S: Service> Connection<S> {
    async fn receive(self: &Rc<Self>, socket: &Socket) -> Result<(), FrameError> {
        let (mut buffer, mut burst_bytes, mut burst_time) = (Vec::new(), 0, Duration::ZERO);
        loop {
            buffer.reserve(READ_BYTES);
            if let Ok(0) | Err(_) = socket.read(&mut buffer).await {
                return if buffer.is_empty() { Ok(()) } else { Err(FrameError::Truncated) };
            }
            let mut consumed = 0;
            while let Some(body) = frame::peek(&buffer[consumed..], MAX_FRAME_BYTES)? {
                self.outbox.ready().await;
                let began = Instant::now();
                self.dispatch(self.outbox.protocol.decode(body)?, body.len() + CALL_OVERHEAD_BYTES);
                burst_time += began.elapsed();
                consumed += frame::HEADER_BYTES + body.len();
                burst_bytes += body.len() + CALL_OVERHEAD_BYTES;
                if burst_bytes >= BURST_BYTES || burst_time >= SLICE {
                    (burst_bytes, burst_time) = (0, Duration::ZERO);
                    yield_now().await;
                }
            }
            if consumed > 0 {
                buffer.drain(..consumed);
                buffer.shrink_to(KEPT_BUFFER_BYTES);
            }
        }
    }

    fn dispatch(self: &Rc<Self>, Call { id, deadline_us, trace, request }: Call, weight: usize) {
        match request {
            Request::Release(pin) => self.engine.release(pin, u32::MAX),
            Request::ReleaseLoaded(pin, blocks) => self.engine.release(pin, blocks),
            Request::Discard(draft) => self.engine.discard(draft),
            Request::TurnsWait(turns) => self.engine.gate.turns_wait(turns),
            Request::Cancel(call) => {
                self.cancellable.borrow().get(&call).into_iter().for_each(AbortHandle::abort)
            }
            request if request.is_answered() && self.in_flight_bytes.get() + weight > MAX_IN_FLIGHT_BYTES => {
                request.draft().into_iter().for_each(|draft| self.engine.discard(draft));
                let error = Error::Unavailable("this engine has too many calls under way".into());
                self.outbox.push(&Answer { id, result: Err(error) });
            }
            mut request => {
                if let Some(append) = request.append() {
                    append.call = id;
                }
                self.in_flight_bytes.update(|bytes| bytes + weight);
                let this = self.clone();
                let call = async move {
                    let (draft, is_answered) = (request.draft(), request.is_answered());
                    waits::concerns(&request);
                    let result = match request.is_cancellable() {
                        true => Box::pin(this.call_unless_cancelled(id, request, deadline_us)).await,
                        false => this.call(request, deadline_us).await,
                    };
                    waits::note_answer(&result);
                    // A call uses up its draft whatever its outcome, even if nobody looked at it.
                    draft.into_iter().for_each(|draft| this.engine.discard(draft));
                    this.in_flight_bytes.update(|bytes| bytes - weight);
                    if is_answered {
                        this.outbox.push(&Answer { id, result });
                    }
                };
                let trace = trace.map(|(trace, made_us)| (trace, since(made_us)));
                let mut call = Box::pin(waits::scope(trace, call));
                // A call that has nothing to wait for, as most resolves, needs no task.
                if call.as_mut().now_or_never().is_none() {
                    self.engine.pace.spawn(call);
                }
            }
        }
    }

    async fn call_unless_cancelled(&self, id: u64, request: Request, deadline_us: u64) -> Result<Response> {
        let (call, handle) = abortable(self.call(request, deadline_us));
        self.cancellable.borrow_mut().insert(id, handle);
        let outcome = call.await;
        self.cancellable.borrow_mut().remove(&id);
        outcome.map_err(|_| Error::Unavailable("the call was cancelled".into()))?
    }

    async fn call(&self, request: Request, deadline_us: u64) -> Result<Response> {
        self.engine.authorise(&request)?;
        match (request, unexpired(deadline_us)?) {
            (Request::Reserve(lens, session, namespace), deadline) => {
                waits::describe("reserve", None);
                self.engine.reserve(&lens, session.as_ref(), namespace.as_ref(), deadline).await
            }
            (Request::Verify(pin, manifest), _) => self.engine.verify(pin, manifest).await,
            (request, deadline) => {
                let _place = match &request {
                    Request::Session(SessionRequest::Read(session, _)) => {
                        Some(self.reads.take(session, deadline).await?)
                    }
                    _ => None,
                };
                let _listing = match is_listing(&request) {
                    true => Some(Box::pin(self.admit_listing(deadline)).await?),
                    false => None,
                };
                let checks = self.engine.checks();
                let mut response = self.service.clone().serve(&self.engine, request, deadline).await?;
                if let Response::View(view) = &mut response {
                    self.engine.name_checked(view, checks);
                }
                Ok(response)
            }
        }
    }

    /// Waits for a place, and until the engine has read the earlier answers.
    async fn admit_listing(&self, deadline: Instant) -> Result<SemaphorePermit<'_>> {
        let place = async {
            let place = self.listings.acquire().await.ok();
            self.outbox.ready().await;
            place.filter(|_| !self.outbox.is_closed())
        };
        let place = timeout_at(deadline, place).await.ok().flatten();
        place.ok_or_else(|| Error::Unavailable("this engine has too many such calls under way".into()))
    }
}

/// Whether the answer grows with the cluster's contents, so that the size of the call says nothing of its cost.
fn is_listing(request: &Request) -> bool {
    matches!(
        request,
        Request::Operator(
            OperatorRequest::Sessions(_)
                | OperatorRequest::MoreSessions(..)
                | OperatorRequest::Namespaces
                | OperatorRequest::Remains(_)
        ) | Request::Models(ModelsRequest::List | ModelsRequest::Lost)
            | Request::Inspect(_)
    )
}

pub(super) static OFFSET_US: LazyLock<i64> = LazyLock::new(clock_offset_us);

/// How long ago that time of an engine's was.
fn since(time_us: u64) -> Duration {
    Duration::from_micros(own_clock_us().saturating_sub(time_us.saturating_add_signed(*OFFSET_US)))
}

/// A call's deadline on the node's clock, unless it has passed.
fn unexpired(deadline_us: u64) -> Result<Instant> {
    let deadline_us = deadline_us.saturating_add_signed(*OFFSET_US);
    // Read first, so that a pause between the two readings can only make the deadline earlier.
    let now = Instant::now();
    let left = deadline_us.checked_sub(own_clock_us()).map(Duration::from_micros);
    let left =
        left.ok_or_else(|| Error::Unavailable("the call expired before the node could start it".into()))?;
    Ok(now + left)
}
