//! Standard error for a server, which must go on when the reader of its log has stalled, or the disk under it.
//!
//! Lines wait in a bounded queue for a thread that writes them. Those that do not fit are dropped and counted.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write, stderr};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;
use std::{mem, panic, thread};

const MAX_BYTES: usize = 1 << 20;
/// How long a process that is about to end waits for its last lines to be taken.
const FLUSH_TIME: Duration = Duration::from_secs(1);
/// How long a line waits to be in a plain file, so that a kill loses none while the disk works.
const FILE_TIME: Duration = Duration::from_millis(50);

static IS_FILE: AtomicBool = AtomicBool::new(false);
static IS_STARTED: AtomicBool = AtomicBool::new(false);
static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { lines: VecDeque::new(), bytes: 0, dropped: 0, is_stalled: false });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// With the line that is being written.
    bytes: usize,
    dropped: u64,
    /// A line has waited in vain, and no other will until the queue has emptied.
    is_stalled: bool,
}

/// Standard error, through the queue once that has started. Each write is one line or more.
pub(crate) struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if !IS_STARTED.load(Ordering::Relaxed) {
            return stderr().write(line);
        }
        let mut queue = lock();
        if queue.bytes < MAX_BYTES {
            queue.bytes += line.len();
            queue.lines.push_back(line.to_vec());
            CHANGED.notify_all();
        } else {
            queue.dropped += 1;
        }
        if IS_FILE.load(Ordering::Relaxed) && !queue.is_stalled {
            let waited = CHANGED.wait_timeout_while(queue, FILE_TIME, |queue| queue.bytes > 0);
            let (mut queue, wait) = waited.unwrap_or_else(PoisonError::into_inner);
            queue.is_stalled = wait.timed_out();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts the queue.
pub(crate) fn start() -> io::Result<()> {
    let Ok(out) = stderr().as_fd().try_clone_to_owned().map(File::from) else { return Ok(()) };
    IS_FILE.store(out.metadata().is_ok_and(|it| it.is_file()), Ordering::Relaxed);
    thread::Builder::new().name("log".into()).spawn(move || write_lines(out))?;
    IS_STARTED.store(true, Ordering::Relaxed);
    // The usual report would block, and keep a node from ending.
    panic::set_hook(Box::new(|panic| {
        say_last(&format!("a thread {panic}\n{}", std::backtrace::Backtrace::capture()));
        drain();
    }));
    Ok(())
}

/// Writes why the process is about to end.
pub(crate) fn say_last(line: &str) {
    Log.write_all(format!("{line}\n").as_bytes()).ok();
}

/// Gives the queue a moment to empty.
pub(crate) fn drain() {
    drop(CHANGED.wait_timeout_while(lock(), FLUSH_TIME, |queue| queue.bytes > 0));
}

/// Gives `write` a moment too. A server's standard output often leads to the reader of its log.
pub(crate) fn within_a_moment(write: impl FnOnce() + Send + 'static) {
    if !IS_STARTED.load(Ordering::Relaxed) {
        return write();
    }
    let (done, has_ended) = mpsc::channel::<()>();
    let writer = thread::Builder::new().spawn(move || {
        write();
        drop(done);
    });
    if writer.is_ok() {
        has_ended.recv_timeout(FLUSH_TIME).ok();
    }
}

fn write_lines(mut out: File) {
    loop {
        let waited = CHANGED.wait_while(lock(), |queue| queue.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front().unwrap_or_default();
        // A reader that has left must not end the process.
        out.write_all(&line).ok();
        let mut queue = lock();
        queue.bytes -= line.len();
        queue.is_stalled &= queue.bytes > 0;
        let dropped = if queue.bytes < MAX_BYTES / 2 { mem::take(&mut queue.dropped) } else { 0 };
        drop(queue);
        CHANGED.notify_all();
        if dropped > 0 {
            tracing::warn!(lines = dropped, "dropped lines of this log, because its reader had stalled");
        }
    }
}

fn lock() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}
