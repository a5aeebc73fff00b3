//! What belongs to one process, and how it stays there when Python forks.
//!
//! A child inherits the parent's sockets and pins but none of its threads. Using them could hang on a
//! lock that nobody will release, and dropping them would release memory that the parent still reads.
//! So a child does neither, and starts a runtime of its own.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use pyo3::buffer::PyUntypedBuffer;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::errors::raised;

/// How many forks lie between this process and the one that loaded the module.
static FORKS: AtomicU32 = AtomicU32::new(0);

/// Buffers whose last reference went on one of the runtime's threads.
type Orphans = Mutex<Vec<PyUntypedBuffer>>;

thread_local! {
    /// Set on the runtime's threads.
    static ORPHANS: Cell<Option<&'static Orphans>> = const { Cell::new(None) };
}

/// Locked only under the GIL, so never at the moment of a fork.
static CURRENT: Mutex<Option<Local<(&'static Runtime, &'static Orphans)>>> = Mutex::new(None);

/// A value that only the process that made it can use or drop.
pub(crate) struct Local<T> {
    value: ManuallyDrop<T>,
    forks: u32,
}

impl<T> Local<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { value: ManuallyDrop::new(value), forks: FORKS.load(Relaxed) }
    }

    pub(crate) fn get(&self) -> PyResult<&T> {
        self.here().ok_or_else(|| {
            raised::Error::new_err("this object belongs to the process that forked this one; connect again")
        })
    }

    /// The value, unless this process only inherited it.
    pub(crate) fn here(&self) -> Option<&T> {
        (self.forks == FORKS.load(Relaxed)).then_some(&self.value)
    }
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        if self.here().is_some() {
            // SAFETY: this is the value's only drop, and nothing reads it afterwards.
            unsafe { ManuallyDrop::drop(&mut self.value) }
        }
    }
}

/// This process's runtime. Its one thread reads answers and fires timers; callers poll their own calls.
///
/// It also releases the buffers that were left to it.
pub(crate) fn runtime(_: Python<'_>) -> PyResult<&'static Runtime> {
    let current = CURRENT.lock().as_ref().and_then(Local::here).copied();
    if let Some((runtime, orphans)) = current {
        // Releasing runs Python's code, so no lock may be held.
        let orphans = std::mem::take(&mut *orphans.lock());
        drop(orphans);
        return Ok(runtime);
    }
    let orphans: &Orphans = Box::leak(Box::default());
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("tensorkeel")
        .on_thread_start(move || ORPHANS.set(Some(orphans)))
        .enable_all()
        .build()?;
    let runtime = &*Box::leak(Box::new(runtime));
    *CURRENT.lock() = Some(Local::new((runtime, orphans)));
    Ok(runtime)
}

/// Releases `buffer` now on a thread of Python's, and otherwise with the next call.
///
/// Any other thread would have to enter the interpreter, and a child that is forked at that moment hangs.
pub(crate) fn release(buffer: PyUntypedBuffer) {
    match ORPHANS.get() {
        Some(orphans) => orphans.lock().push(buffer),
        None => drop(buffer),
    }
}

pub(crate) fn watch_for_forks() {
    extern "C" fn in_child() {
        FORKS.fetch_add(1, Relaxed);
    }
    // SAFETY: the handler touches only an atomic, and Python never unloads an extension.
    let status = unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    assert_eq!(status, 0, "no memory for a fork handler");
}
