//! Opens each drive on a thread of its own, and tells one that is slow from one that hangs.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use crate::Found;
use crate::drive::Drive;

const POLL: Duration = Duration::from_millis(100);
/// A drive hangs once it has ended no operation for this many polls. They are counted, so that a pause of this process is not blamed on it.
const HUNG_POLLS: u32 = 50;

/// What came of opening the folder with this number.
pub(crate) type Opened = (usize, io::Result<(Arc<Drive>, Vec<Found>)>);

/// The drives that are being opened.
pub(crate) struct Opening {
    results: Receiver<Opened>,
    awaited: Vec<Awaited>,
}

/// How far the opening of one drive has come.
#[derive(Default)]
pub(crate) struct Progress {
    pub(crate) operations: AtomicU64,
    /// What is left needs no I/O.
    pub(crate) is_read: AtomicBool,
}

struct Awaited {
    folder: usize,
    progress: Arc<Progress>,
    operations: u64,
    idle_polls: u32,
}

impl Opening {
    pub(crate) fn start(
        folders: usize,
        open: impl Fn(usize, Arc<Progress>) -> io::Result<(Arc<Drive>, Vec<Found>)> + Send + Sync + 'static,
    ) -> Self {
        let (open, (sender, results)) = (Arc::new(open), channel());
        let start = |folder| {
            let (open, sender, progress) = (open.clone(), sender.clone(), Arc::<Progress>::default());
            let awaited = Awaited { folder, progress: progress.clone(), operations: 0, idle_polls: 0 };
            let work = move || drop(sender.send((folder, open(folder, progress.clone()))));
            if std::thread::Builder::new().spawn(work.clone()).is_err() {
                work();
            }
            awaited
        };
        Self { results, awaited: (0..folders).map(start).collect() }
    }

    /// The next drive, unless all that are left hang.
    pub(crate) fn next_working(&mut self) -> Option<Opened> {
        while self.awaited.iter().any(|it| it.idle_polls < HUNG_POLLS) {
            if let Ok(opened) = self.results.recv_timeout(POLL) {
                self.awaited.retain(|it| it.folder != opened.0);
                return Some(opened);
            }
            for it in &mut self.awaited {
                let before = std::mem::replace(&mut it.operations, it.progress.operations.load(Relaxed));
                let is_idle = before == it.operations && !it.progress.is_read.load(Relaxed);
                it.idle_polls = if is_idle { it.idle_polls + 1 } else { 0 };
            }
        }
        None
    }

    /// The next drive, however long that takes.
    pub(crate) fn next(&mut self) -> Option<Opened> {
        self.results.recv().ok()
    }
}
