//! A chunk that is on its way, as its many waiters and its one fetch see it.

use std::cell::{Cell, OnceCell, RefCell};
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};

use tensorkeel_memory::Chunk;
use tokio::time::{Instant, timeout_at};

use crate::waits::{self, Cause, Reason, Waiting};

/// The outcome of one want, now or later. While it lives, so does the chunk that it got.
#[derive(Debug, Clone)]
pub struct Arrival {
    slot: Rc<Slot>,
    _insistence: Option<Rc<()>>,
    /// When it is no longer worth waiting for.
    due: Option<Instant>,
    waiting: Option<Waiting>,
}

/// Why a chunk did not arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    /// No source that answers has an intact copy.
    #[error("no reachable node has the chunk")]
    Missing,
    /// There is no room for it here.
    #[error("there is no room for the chunk")]
    Full,
    /// Its caller would rather recompute it. It may still come.
    #[error("the chunk cannot arrive within its caller's limit")]
    Shed,
}

/// The fetch's end of some arrivals.
#[derive(Default)]
pub(super) struct Promise(Rc<Slot>);

#[derive(Debug, Default)]
struct Slot {
    result: OnceCell<Result<Chunk, FetchError>>,
    waiters: RefCell<Vec<Waker>>,
    /// Where it has come from.
    supplier: Cell<Option<Reason>>,
    /// Shared with the arrivals for which a session may be evicted.
    insistence: OnceCell<Rc<()>>,
}

impl Arrival {
    /// One that is settled already.
    pub fn ready(result: Result<Chunk, FetchError>) -> Self {
        Self {
            slot: Rc::new(Slot { result: result.into(), ..Slot::default() }),
            _insistence: None,
            due: None,
            waiting: None,
        }
    }

    pub(super) fn due_by(self, due: Instant) -> Self {
        Self { due: Some(due), ..self }
    }

    /// The outcome, or [`FetchError::Shed`] once its caller's limit has passed.
    pub async fn wait(self) -> Result<Chunk, FetchError> {
        match self.due {
            Some(due) => timeout_at(due, self).await.unwrap_or(Err(FetchError::Shed)),
            None => self.await,
        }
    }

    /// The outcome, if there is one yet.
    pub fn peek(&self) -> Option<Result<Chunk, FetchError>> {
        self.slot.result.get().cloned()
    }
}

impl Future for Arrival {
    type Output = Result<Chunk, FetchError>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        if let Some(result) = self.peek() {
            if let Some((mut waiting, supplier)) = self.waiting.take().zip(self.slot.supplier.get()) {
                waiting.reason = supplier;
            }
            return Poll::Ready(result);
        }
        self.waiting.get_or_insert_with(|| waits::begin(Cause::Source, None));
        let mut waiters = self.slot.waiters.borrow_mut();
        if !waiters.iter().any(|waiter| waiter.will_wake(cx.waker())) {
            waiters.push(cx.waker().clone());
        }
        Poll::Pending
    }
}

impl Promise {
    pub(super) fn arrival(&self, insists: bool) -> Arrival {
        let _insistence = insists.then(|| self.0.insistence.get_or_init(Rc::default).clone());
        Arrival { slot: self.0.clone(), _insistence, due: None, waiting: None }
    }

    /// Others hold this too for as long as any arrival insists. `None` if none does now.
    pub(super) fn insistence(&self) -> Option<Weak<()>> {
        self.0.insistence.get().filter(|insistence| Rc::strong_count(insistence) > 1).map(Rc::downgrade)
    }

    pub(super) fn is_abandoned(&self) -> bool {
        Rc::strong_count(&self.0) == 1
    }

    pub(super) fn note_supplier(&self, supplier: Reason) {
        self.0.supplier.set(Some(supplier));
    }

    pub(super) fn keep(self, result: Result<Chunk, FetchError>) {
        self.0.result.get_or_init(|| result);
        self.0.waiters.take().into_iter().for_each(Waker::wake);
    }
}
