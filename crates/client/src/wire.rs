//! Calls and answers on one socket, for any number of callers at once.
//!
//! A caller writes its own frame. One task reads answers, and writes only what callers left behind:
//! the rest of a frame that did not fit, and releases that no call came to carry.
//!
//! The node reclaims nothing when a socket closes, so whatever an answer grants is given back if
//! nobody takes it, and the socket stays open until every call has been answered.

use std::io::{self, Read};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::net::{SendFlags, send};
use tensorkeel_core::engine::{
    Answer, Call, MAX_FRAME_BYTES, OperatorResponse, PinId, Request, Response, Trace, View, WeightsResponse,
};
use tensorkeel_core::{Error, Protocol, Result, frame};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::length::{Awaited, Length};
use crate::pins::Pins;
use crate::shedding::Shedding;

/// Calls are refused while this much waits for a node that is not reading.
const MAX_BACKLOG_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// What the buffers shrink back to after a burst.
const BUFFER_BYTES: usize = 64 << 10;

/// How long a request without an answer waits for a call to carry it. Timers fire on the next whole millisecond.
const LINGER: Duration = Duration::from_micros(100);
/// How long releases wait while they free little. Sent alone, they cost the node more than the resolve did.
const LONG_LINGER: Duration = Duration::from_millis(100);
const LONG_LINGER_BYTES: u64 = 4 << 20;
/// How long a call that is [postponed](Shedding::postpones) waits for another to carry it.
const POSTPONED_LINGER: Duration = Duration::from_millis(50);

/// How often a full socket is tried when it cannot be watched, or any while the kernel is short of memory.
const WRITE_RETRY: Duration = Duration::from_millis(5);

/// The sending half of a socket, and the calls that wait for an answer on it.
pub(crate) struct Wire {
    socket: UnixStream,
    state: Mutex<State>,
    /// Tells the task that there is something to write, or that it may be time to stop.
    attention: Notify,
    pub(crate) pins: Arc<Pins>,
}

#[derive(Default)]
struct State {
    /// The connection's version.
    protocol: Protocol,
    /// Frames, of which the first `sent` bytes have left.
    outbox: Vec<u8>,
    sent: usize,
    /// How many bytes have ever left.
    sent_total: u64,
    /// When what lingers has waited long enough.
    flush_at: Option<Instant>,
    /// What the releases among it will free.
    released_bytes: u64,
    /// When the task will look at `flush_at` without being told.
    alarm: Option<Instant>,
    /// The socket was full, and the task is waiting for room.
    blocked: bool,
    next_id: u64,
    waiting: HashMap<u64, Waiter>,
    /// The changes whose fates have yet to be reported, whether or not anybody waits.
    changes: HashMap<u64, Awaited>,
    /// Calls without an answer, including those whose caller has left.
    unanswered: usize,
    /// No more calls will come.
    retired: bool,
    /// No more answers will come, and why.
    broken: Option<Arc<str>>,
    /// A call that had left in part was withdrawn, so nothing can follow.
    is_cut: bool,
    shedding: Shedding,
}

struct Waiter {
    reply: oneshot::Sender<Outcome>,
    /// The value of `sent_total` at which the call begins to leave,
    start: u64,
    /// and at which it has left whole.
    end: u64,
    /// See [`Request::is_cancellable`].
    is_cancellable: bool,
}

/// The node's answer, or why there is none.
pub(crate) type Outcome = Result<Result<Response>, Lost>;

/// A call that will never be answered.
#[derive(Debug)]
pub(crate) struct Lost {
    /// The node may have acted on it.
    pub(crate) delivered: bool,
    pub(crate) reason: Arc<str>,
}

impl Wire {
    /// Takes over a socket that does not block, and spawns its task on the current runtime. No answer follows the end of that.
    pub(crate) fn start(socket: UnixStream, protocol: Protocol) -> io::Result<(Arc<Self>, JoinHandle<()>)> {
        let state = Mutex::new(State { protocol, ..State::default() });
        let wire = Arc::new(Self { socket, state, attention: Notify::new(), pins: Arc::default() });
        // SAFETY: a wire owns its socket for as long as it lives.
        let socket = unsafe { AsyncFd::register_with_interest(wire.clone(), Interest::READABLE) }?;
        let driver = Driver { socket, protocol, inbox: vec![0; BUFFER_BYTES], filled: 0 };
        Ok((wire, tokio::spawn(driver.run())))
    }

    pub(crate) fn is_broken(&self) -> bool {
        self.state.lock().broken.is_some()
    }

    pub(crate) fn unanswered(&self) -> usize {
        self.state.lock().unanswered
    }

    /// Asks about what the node has said that it sheds.
    pub(crate) fn is_shed(&self, question: impl FnOnce(&Shedding) -> bool) -> bool {
        question(&self.state.lock().shedding)
    }

    /// Sends a request, with any that were lingering: now if the node has no other to answer, and
    /// otherwise as soon as its reply is awaited or dropped.
    pub(crate) fn call(&self, request: Request, deadline_us: u64) -> Result<Reply<'_>, Lost> {
        self.call_changing(request, None, deadline_us, None)
    }

    /// The same. If it is an append, `length` learns its fate.
    pub(crate) fn call_changing(
        &self,
        mut request: Request,
        length: Option<&Arc<Length>>,
        deadline_us: u64,
        trace: Option<(Trace, u64)>,
    ) -> Result<Reply<'_>, Lost> {
        let (reply, outcome) = oneshot::channel();
        let mut state = self.state.lock();
        if let Some(reason) = state.broken.clone() {
            return Err(Lost { delivered: false, reason });
        }
        if state.backlog() > MAX_BACKLOG_BYTES {
            return Err(Lost { delivered: false, reason: "it is not reading its socket".into() });
        }
        let change = request.append().zip(length).map(|(append, length)| length.expect(append));
        let is_postponed = state.shedding.postpones(&request);
        let is_cancellable = request.is_cancellable();
        let start = state.sent_total + state.backlog() as u64;
        let id = state.enqueue(request, deadline_us, trace);
        let end = state.sent_total + state.backlog() as u64;
        state.changes.extend(change.map(|change| (id, change)));
        state.waiting.insert(id, Waiter { reply, start, end, is_cancellable });
        state.unanswered += 1;
        if is_postponed {
            self.flush_within(&mut state, POSTPONED_LINGER);
            return Ok(Reply { wire: self, id, end, outcome, stage: Stage::Sent });
        }
        let stage = if state.unanswered == 1 { Stage::Sent } else { Stage::Queued };
        let reply = Reply { wire: self, id, end, outcome, stage };
        if reply.stage == Stage::Sent {
            reply.send(&mut state);
        }
        Ok(reply)
    }

    /// Sends a request that has no answer: with the next call, or else within about a millisecond.
    pub(crate) fn post(&self, request: Request) {
        self.post_within(&mut self.state.lock(), request, LINGER);
    }

    /// The same for one that hardly anybody waits for. It leaves with the next release at the latest.
    pub(crate) fn post_later(&self, request: Request) {
        self.post_within(&mut self.state.lock(), request, LONG_LINGER);
    }

    /// Ends the pin of `view`: with the next call, or else the sooner the more memory is at stake.
    ///
    /// If the engine has told which blocks it `loaded`, the node is told how many.
    pub(crate) fn release(&self, view: &View, loaded: Option<u32>) {
        self.pins.remove(view.pin);
        if view.pin == PinId::NONE {
            return;
        }
        let mut state = self.state.lock();
        state.released_bytes += view.bytes;
        let linger = if state.released_bytes <= LONG_LINGER_BYTES { LONG_LINGER } else { LINGER };
        let release = loaded.map_or(Request::Release(view.pin), |it| Request::ReleaseLoaded(view.pin, it));
        self.post_within(&mut state, release, linger);
    }

    /// Sends what is waiting for a call to carry it.
    pub(crate) fn send_now(&self) {
        self.flush(&mut self.state.lock());
    }

    fn post_within(&self, state: &mut State, request: Request, linger: Duration) {
        state.enqueue(request, u64::MAX, None);
        self.flush_within(state, linger);
    }

    fn flush_within(&self, state: &mut State, linger: Duration) {
        if state.broken.is_some() {
            // The task may have ended with its runtime, under a node that is still alive.
            return self.flush(state);
        }
        let due = Instant::now() + linger;
        state.flush_at = Some(state.flush_at.map_or(due, |earlier| earlier.min(due)));
        if state.alarm.is_none_or(|alarm| due < alarm) {
            state.alarm = Some(due);
            self.attention.notify_one();
        }
    }

    /// Closes the socket once nothing is owed in either direction.
    pub(crate) fn retire(&self) {
        let mut state = self.state.lock();
        state.retired = true;
        self.flush(&mut state);
        self.attention.notify_one();
    }

    fn flush(&self, state: &mut State) {
        (state.flush_at, state.released_bytes) = (None, 0);
        while state.backlog() > 0 && !state.is_cut {
            match send(&self.socket, &state.outbox[state.sent..], SendFlags::NOSIGNAL) {
                Ok(len) => {
                    state.sent += len;
                    state.sent_total += len as u64;
                }
                Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => {
                    if state.sent > state.backlog() {
                        state.outbox.drain(..std::mem::take(&mut state.sent));
                    }
                    if !std::mem::replace(&mut state.blocked, true) {
                        self.attention.notify_one();
                    }
                    return;
                }
                // Giving the connection up would leave no way to release the pins that it still has.
                Err(Errno::NOBUFS | Errno::NOMEM) => {
                    state.blocked = false;
                    if state.broken.is_none() {
                        self.flush_within(state, WRITE_RETRY);
                    }
                    return;
                }
                Err(error) => {
                    state.fail(io::Error::from(error).to_string().into());
                    self.attention.notify_one();
                    break;
                }
            }
        }
        state.outbox.clear();
        state.outbox.shrink_to(4 * BUFFER_BYTES);
        (state.sent, state.blocked) = (0, false);
    }

    /// Waits until the socket takes more. A standing interest in that would wake this process
    /// every time that the node reads.
    async fn writable(&self) -> io::Result<()> {
        match self.socket.try_clone().and_then(tokio::net::UnixStream::from_std) {
            Ok(watcher) => watcher.writable().await,
            // The process has no descriptor to spare, which is no fault of the connection.
            Err(_) => {
                sleep(WRITE_RETRY).await;
                Ok(())
            }
        }
    }

    fn deliver(&self, answer: Answer) {
        if let Ok(Response::View(view) | Response::Taken(view, _)) = &answer.result {
            self.pins.add_view(view);
        }
        let waiter = {
            let mut state = self.state.lock();
            match answer.result {
                Ok(Response::Shedding(last)) => return state.shedding = Shedding::beyond(last),
                Ok(Response::Landed(has_landed)) => return state.end_change(answer.id, has_landed),
                Err(Error::Unconfirmed(_)) => {}
                _ => state.end_change(answer.id, Some(answer.result.is_ok())),
            }
            state.unanswered = state.unanswered.saturating_sub(1);
            state.waiting.remove(&answer.id)
        };
        let outcome = Ok(answer.result);
        let unwanted = match waiter {
            Some(waiter) => waiter.reply.send(outcome).err(),
            None => Some(outcome),
        };
        unwanted.into_iter().for_each(|outcome| self.give_back(outcome));
    }

    fn give_back(&self, outcome: Outcome) {
        match outcome {
            Ok(Ok(Response::View(view) | Response::Taken(view, _))) => self.release(&view, None),
            Ok(Ok(Response::Weights(WeightsResponse::Opened(opened)))) => {
                self.post(Request::Release(opened.pin))
            }
            Ok(Ok(Response::Operator(OperatorResponse::Prepared(pin)))) => self.post(Request::Release(pin)),
            Ok(Ok(Response::Reserved { draft, .. })) => self.post(Request::Discard(draft)),
            _ => {}
        }
    }
}

impl AsRawFd for Wire {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl State {
    fn backlog(&self) -> usize {
        self.outbox.len() - self.sent
    }

    fn enqueue(&mut self, request: Request, deadline_us: u64, trace: Option<(Trace, u64)>) -> u64 {
        self.next_id += 1;
        self.protocol.encode(&Call { id: self.next_id, deadline_us, trace, request }, &mut self.outbox);
        self.next_id
    }

    fn end_change(&mut self, id: u64, has_landed: Option<bool>) {
        if let Some(change) = self.changes.remove(&id) {
            change.end(has_landed);
        }
    }

    /// Ends every call. Those that have not left whole are withdrawn, since their callers are told that nothing was written.
    fn fail(&mut self, reason: Arc<str>) {
        self.changes.clear();
        let reason = self.broken.get_or_insert(reason);
        let mut waiters = Vec::from_iter(self.waiting.drain().map(|(_, waiter)| waiter));
        waiters.sort_unstable_by_key(|waiter| waiter.start);
        for waiter in waiters.into_iter().rev() {
            match waiter.start.checked_sub(self.sent_total) {
                Some(ahead) => {
                    let start = self.sent + ahead as usize;
                    self.outbox.drain(start..start + (waiter.end - waiter.start) as usize);
                }
                None => self.is_cut |= waiter.end > self.sent_total,
            }
            let lost = Lost { delivered: waiter.end <= self.sent_total, reason: reason.clone() };
            let _ = waiter.reply.send(Err(lost));
        }
    }
}

/// The outcome of one call. Dropping it gives back whatever the answer grants, whenever that comes.
pub(crate) struct Reply<'a> {
    wire: &'a Wire,
    id: u64,
    /// As [`Waiter::end`].
    end: u64,
    outcome: oneshot::Receiver<Outcome>,
    stage: Stage,
}

#[derive(PartialEq)]
enum Stage {
    Queued,
    /// The other tasks that were ready have had their turn.
    Yielded,
    Sent,
    Taken,
}

impl Reply<'_> {
    fn send(&self, state: &mut State) {
        if !state.blocked && state.sent_total < self.end {
            self.wire.flush(state);
        }
    }
}

impl Future for Reply<'_> {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome> {
        if self.stage == Stage::Queued {
            // Callers that are ready together then share one write, and one wake-up of the node.
            self.stage = Stage::Yielded;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if self.stage == Stage::Yielded {
            self.stage = Stage::Sent;
            self.send(&mut self.wire.state.lock());
        }
        let outcome = std::task::ready!(Pin::new(&mut self.outcome).poll(context));
        self.stage = Stage::Taken;
        Poll::Ready(outcome.expect("every waiter is told an outcome"))
    }
}

impl Drop for Reply<'_> {
    fn drop(&mut self) {
        if self.stage == Stage::Taken {
            return;
        }
        let mut state = self.wire.state.lock();
        self.send(&mut state);
        if state.waiting.remove(&self.id).is_some_and(|waiter| waiter.is_cancellable) {
            self.wire.post_within(&mut state, Request::Cancel(self.id), LINGER);
        }
        drop(state);
        // After the close, an answer is either already here or refused to the task.
        self.outcome.close();
        if let Ok(outcome) = self.outcome.try_recv() {
            self.wire.give_back(outcome);
        }
    }
}

/// The task of a [`Wire`].
struct Driver {
    socket: AsyncFd<Arc<Wire>>,
    protocol: Protocol,
    inbox: Vec<u8>,
    filled: usize,
}

impl Driver {
    async fn run(mut self) {
        if let Err(error) = self.serve().await {
            self.socket.get_ref().state.lock().fail(error.to_string().into());
        }
    }

    async fn serve(&mut self) -> io::Result<()> {
        let wire = self.socket.get_ref().clone();
        let mut timer = pin!(sleep(Duration::ZERO));
        let mut armed = None;
        loop {
            let (blocked, alarm) = {
                let state = wire.state.lock();
                let settled = state.retired && state.unanswered == 0 && state.backlog() == 0;
                if settled || state.broken.is_some() {
                    return Ok(());
                }
                (state.blocked, state.alarm)
            };
            if let Some(alarm) = alarm.filter(|alarm| armed.replace(*alarm) != Some(*alarm)) {
                timer.as_mut().reset(alarm);
            }
            tokio::select! {
                ready = self.socket.readable() => {
                    let mut ready = ready?;
                    let spare = &mut self.inbox[self.filled..];
                    let Ok(len) = ready.try_io(|_| (&wire.socket).read(spare)) else { continue };
                    let len = match len? {
                        0 => return Err(io::Error::other("it closed the connection")),
                        len => len,
                    };
                    // A short read has emptied the socket, which saves a read that would only say so.
                    if len < spare.len() {
                        ready.clear_ready();
                    }
                    self.filled += len;
                    self.deliver_frames()?;
                }
                writable = wire.writable(), if blocked => {
                    writable?;
                    wire.flush(&mut wire.state.lock());
                }
                () = &mut timer, if armed.is_some() => {
                    let mut state = wire.state.lock();
                    if state.flush_at.is_some_and(|due| due <= Instant::now()) {
                        wire.flush(&mut state);
                    }
                    (armed, state.alarm) = (None, state.flush_at);
                }
                () = wire.attention.notified() => {}
            }
        }
    }

    /// Hands out every whole answer, and leaves room to read more.
    fn deliver_frames(&mut self) -> io::Result<()> {
        let mut rest = &self.inbox[..self.filled];
        while let Some(body) = frame::peek(rest, MAX_FRAME_BYTES).map_err(io::Error::other)? {
            match self.protocol.decode(body).map_err(io::Error::other)? {
                Answer { id: Answer::CONNECTION, result: Err(reason) } => {
                    return Err(io::Error::other(reason));
                }
                answer => self.socket.get_ref().deliver(answer),
            }
            rest = &rest[frame::HEADER_BYTES + body.len()..];
        }
        let (consumed, left) = (self.filled - rest.len(), rest.len());
        self.inbox.copy_within(consumed..self.filled, 0);
        self.filled = left;
        if left == self.inbox.len() {
            self.inbox.resize(2 * left, 0);
        } else if left == 0 && self.inbox.len() > BUFFER_BYTES {
            self.inbox = vec![0; BUFFER_BYTES];
        }
        Ok(())
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let wire = self.socket.get_ref();
        let mut state = wire.state.lock();
        wire.flush(&mut state);
        state.fail("the runtime that connected to it has stopped".into());
    }
}
