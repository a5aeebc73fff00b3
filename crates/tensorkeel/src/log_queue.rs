//! Standard error for a server, which must go on when the reader of its log has stalled.
//!
//! Lines wait in a bounded queue for a thread that writes them. Those that do not fit are dropped and counted.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write, stderr};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{mem, panic, thread};

const MAX_BYTES: usize = 1 << 20;
/// How long a process that is about to end waits for its last lines to be taken.
const FLUSH_TIME: Duration = Duration::from_secs(1);

static IS_STARTED: AtomicBool = AtomicBool::new(false);
static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: VecDeque::new(), bytes: 0, dropped: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// With the line that is being written.
    bytes: usize,
    dropped: u64,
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
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts the queue, unless the log is a plain file. That has no reader to wait for, and so keeps every line.
pub(crate) fn start() -> io::Result<()> {
    let Ok(out) = stderr().as_fd().try_clone_to_owned().map(File::from) else { return Ok(()) };
    if out.metadata().is_ok_and(|it| it.is_file()) {
        return Ok(());
    }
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

fn write_lines(mut out: File) {
    loop {
        let waited = CHANGED.wait_while(lock(), |queue| queue.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front().unwrap_or_default();
        // A reader that has left must not end the process.
        out.write_all(&line).ok();
        let mut queue = lock();
        queue.bytes -= line.len();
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
