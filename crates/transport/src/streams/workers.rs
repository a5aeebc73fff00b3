//! Blocking threads that are kept for a while and reused, so that a burst of streams need not wait for new ones.
//!
//! Unlike the runtime's own, they never hold up the process's exit.

use std::time::Duration;
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender, bounded};

const KEEP: Duration = Duration::from_secs(30);
const STACK_BYTES: usize = 512 << 10;

type Job = Box<dyn FnOnce() + Send>;

/// It has no queue and no limit of its own: a job starts at once.
#[derive(Clone)]
pub(super) struct Workers {
    offer: Sender<Job>,
    offers: Receiver<Job>,
}

impl Workers {
    pub(super) fn new() -> Self {
        let (offer, offers) = bounded(0);
        Self { offer, offers }
    }

    /// Gives `job` to a thread that is waiting, or else to a new one.
    pub(super) fn run(&self, job: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let Err(refused) = self.offer.try_send(Box::new(job)) else { return Ok(()) };
        let offers = self.offers.clone();
        let work = move || {
            refused.into_inner()();
            while let Ok(job) = offers.recv_timeout(KEEP) {
                job();
            }
        };
        thread::Builder::new().name("serve".into()).stack_size(STACK_BYTES).spawn(work).map(drop)
    }
}
