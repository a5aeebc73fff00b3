//! Threads that each stay on one processor, and take the transfers of large fetches from one queue.
//!
//! A transfer sleeps and wakes many times. Left to itself the kernel then puts several on one processor while
//! others idle, and a fetch is over before it has balanced them. Only large fetches use the crew, because a
//! thread that cannot leave a busy processor is slower than one that can.

use std::cell::OnceCell;
use std::thread;

use crossbeam_channel::{Receiver, Sender, unbounded};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

type Job = Box<dyn FnOnce() + Send>;

/// Its threads start with the first job, and end with the crew.
pub(super) struct Crew {
    processors: Vec<usize>,
    /// The plan bounds the jobs, since each is a transfer.
    queue: OnceCell<Sender<Job>>,
}

impl Crew {
    /// Spreads up to `size` threads evenly over the processors that this one may use, from the `first` on.
    pub(super) fn new(size: usize, first: usize) -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
        let (count, size) = (all.len(), size.min(all.len()));
        let processors = (0..size).map(|index| all[(first % count + index * count / size) % count]).collect();
        Self { processors, queue: OnceCell::new() }
    }

    /// Queues `job`, or gives it back if no thread could be started.
    pub(super) fn run(&self, job: Job) -> Result<(), Job> {
        let start = || {
            let (queue, jobs) = unbounded();
            for &processor in &self.processors {
                let jobs = jobs.clone();
                // The others do the work of a thread that cannot start.
                drop(thread::Builder::new().name("fetch".into()).spawn(move || work(processor, jobs)));
            }
            queue
        };
        self.queue.get_or_init(start).send(job).map_err(|refused| refused.0)
    }
}

fn work(processor: usize, jobs: Receiver<Job>) {
    let mut only = CpuSet::new();
    only.set(processor);
    // Where this is refused, the thread merely runs anywhere.
    let _ = sched_setaffinity(None, &only);
    jobs.into_iter().for_each(|job| job());
}
