//! A Rust future that Python drives, by blocking or from an event loop.
//!
//! The calling thread polls it without the GIL, so a request is written with no hop to another thread.
//! Waking it never takes the GIL either: it unparks a thread or writes to an `eventfd`.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};
use tensorkeel_client::Committed;

use crate::blocks::version_bytes;
use crate::errors::{OrRaise, Raise};
use crate::process::{Local, runtime};

/// How long Ctrl-C may go unnoticed.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

/// The part of a call that needs the GIL.
type Finish = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

type Retraction = Mutex<Option<Box<dyn FnOnce() + Send>>>;

/// A call that starts when it is first waited for or polled. Dropping it abandons it safely.
#[pyclass(module = "tensorkeel._native", generic)]
pub(crate) struct Call {
    future: Local<Mutex<Option<BoxFuture<'static, Finish>>>>,
    /// Python's buffers, held so that their last reference goes while the GIL is held anyway.
    borrowed: Vec<bytes::Bytes>,
    /// Set once a change has advanced its handle. Other changes wait until it is retracted or this call is dropped.
    retraction: Option<Local<Arc<Retraction>>>,
}

impl Call {
    pub(crate) fn new<T, E>(future: impl Future<Output = Result<T, E>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        E: Raise,
    {
        let future = async {
            let result = future.await;
            Box::new(move |py: Python<'_>| result.or_raise()?.into_py_any(py)) as Finish
        };
        Self::finishing(Box::pin(future))
    }

    /// A call that changes a session and returns the versions. Its handle advances only as the result is handed over.
    pub(crate) fn change(
        future: impl Future<Output = tensorkeel_core::Result<Committed>> + Send + 'static,
    ) -> Self {
        let retraction = Arc::new(Retraction::default());
        let slot = retraction.clone();
        let future = async {
            let result = future.await;
            Box::new(move |py: Python<'_>| {
                let (versions, change) = result.or_raise()?.accept_provisionally();
                *slot.lock() = Some(Box::new(move || change.retract()));
                version_bytes(versions).into_py_any(py)
            }) as Finish
        };
        Self { retraction: Some(Local::new(retraction)), ..Self::finishing(Box::pin(future)) }
    }

    /// A call whose result exists only once. It comes with what gives it back, if the caller does not get it after all.
    pub(crate) fn taking<T, Undo>(future: impl Future<Output = (T, Undo)> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        Undo: FnOnce() + Send + 'static,
    {
        let retraction = Arc::new(Retraction::default());
        let slot = retraction.clone();
        let future = async move {
            let (result, undo) = future.await;
            *slot.lock() = Some(Box::new(undo));
            Box::new(move |py: Python<'_>| result.into_py_any(py)) as Finish
        };
        Self { retraction: Some(Local::new(retraction)), ..Self::finishing(Box::pin(future)) }
    }

    fn finishing(future: BoxFuture<'static, Finish>) -> Self {
        Self { future: Local::new(Mutex::new(Some(future))), borrowed: Vec::new(), retraction: None }
    }

    /// A call that returns `None`.
    pub(crate) fn done<E: Raise>(future: impl Future<Output = Result<(), E>> + Send + 'static) -> Self {
        Self::new(async { future.await.map(|()| None::<bool>) })
    }

    /// Notes the buffers that the future reads.
    pub(crate) fn borrowing(self, borrowed: Vec<bytes::Bytes>) -> Self {
        Self { borrowed, ..self }
    }

    /// Polls until the call is over, or has been pending for `timeout`.
    fn drive(&mut self, py: Python<'_>, waker: &Waker, timeout: Duration) -> PyResult<Option<Py<PyAny>>> {
        let (runtime, future) = (runtime(py)?, self.future.get()?);
        let finish = py.detach(|| {
            let (_context, start) = (runtime.enter(), Instant::now());
            let mut future = future.lock();
            let future = future.as_mut().ok_or_else(|| PyRuntimeError::new_err("this call is over"))?;
            loop {
                match (
                    future.as_mut().poll(&mut Context::from_waker(waker)),
                    timeout.checked_sub(start.elapsed()),
                ) {
                    (Poll::Ready(finish), _) => return PyResult::Ok(Some(finish)),
                    (Poll::Pending, Some(rest)) => thread::park_timeout(rest),
                    (Poll::Pending, None) => return Ok(None),
                }
            }
        })?;
        let Some(finish) = finish else { return Ok(None) };
        self.cancel();
        // A signal that came during the wait would otherwise raise just after the call has taken effect.
        py.check_signals()?;
        finish(py).map(Some)
    }
}

#[pymethods]
impl Call {
    /// Blocks until the result is there, or a signal handler raises.
    fn wait(&mut self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let waker = Arc::new(Unpark(thread::current())).into();
        loop {
            if let Some(result) = self.drive(py, &waker, SIGNAL_INTERVAL)? {
                return Ok(result);
            }
            py.check_signals().inspect_err(|_| self.cancel())?;
        }
    }

    /// Gives `(result,)`, or `None` and later `token` from `wakeups`.
    fn poll(&mut self, py: Python<'_>, wakeups: &Wakeups, token: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        let waker = Arc::new(Token { token, queue: wakeups.0.clone() }).into();
        Ok(self.drive(py, &waker, Duration::ZERO)?.map(|result| (result,)))
    }

    /// Gives the handle of a change its former length, or gives back what was taken, because the caller will not get the result after all.
    fn retract(&self) {
        if let Some(undo) = self.retraction.as_ref().and_then(|slot| slot.here()?.lock().take()) {
            undo();
        }
    }

    /// Abandons the call, if it is not over.
    fn cancel(&mut self) {
        drop(self.future.here().map(|future| future.lock().take()));
        self.borrowed.clear();
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Tells an event loop which calls to poll again. Its descriptor is readable while there are some.
#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Wakeups(Arc<Queue>);

struct Queue {
    tokens: Mutex<Vec<u64>>,
    signal: OwnedFd,
}

#[pymethods]
impl Wakeups {
    #[new]
    fn new() -> std::io::Result<Self> {
        let signal = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Arc::new(Queue { tokens: Mutex::default(), signal })))
    }

    fn fileno(&self) -> RawFd {
        self.0.signal.as_raw_fd()
    }

    fn take(&self) -> Vec<u64> {
        // Reset first, so that a token that comes in between is not left without a signal.
        let _ = rustix::io::read(&self.0.signal, &mut [0; 8]);
        std::mem::take(&mut self.0.tokens.lock())
    }
}

struct Token {
    token: u64,
    queue: Arc<Queue>,
}

impl Wake for Token {
    fn wake(self: Arc<Self>) {
        self.queue.tokens.lock().push(self.token);
        // It fails only if the counter is full, and then it is readable already.
        let _ = rustix::io::write(&self.queue.signal, &1u64.to_ne_bytes());
    }
}
