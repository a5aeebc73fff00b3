//! Threads that each stay on one processor, and take the transfers of large fetches from one queue.
//!
//! A transfer sleeps and wakes many times. Left to itself the kernel then puts several on one processor while
//! others idle, and a fetch is over before it has balanced them. Only large fetches use the worker pool, because a
//! thread that cannot leave a busy processor is slower than one that can.
//!
//! A silent source can block every one of its threads, so a job that they do not take soon gets another.

use std::cell::{Cell, OnceCell};
use std::thread;

use crossbeam_channel::{Receiver, Sender, unbounded};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::store::blocking::spawn_blocking;

type Job = Box<dyn FnOnce() + Send>;

/// Its threads start when they are first needed, and end with the worker pool.
pub(super) struct WorkerPool {
    processors: Vec<usize>,
    /// The plan bounds the jobs, since each is a transfer.
    queue: OnceCell<(Sender<Job>, Receiver<Job>)>,
    /// How many have been queued since the last tick.
    recent: Cell<usize>,
}

impl WorkerPool {
    /// Spreads up to `size` threads evenly over the processors that this one may use, from the `first` on.
    pub(super) fn new(size: usize, first: usize) -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
        let (count, size) = (all.len(), size.min(all.len()));
        let processors = (0..size).map(|index| all[(first % count + index * count / size) % count]).collect();
        Self { processors, queue: OnceCell::new(), recent: Cell::new(0) }
    }

    pub(super) fn run(&self, job: impl FnOnce() + Send + 'static) {
        self.ensure_started().send(Box::new(job)).expect("the worker pool keeps a receiver");
        self.recent.update(|count| count + 1);
    }

    /// Starts the threads, if that has not been done.
    pub(super) fn ensure_started(&self) -> &Sender<Job> {
        &self.queue.get_or_init(|| self.start()).0
    }

    /// Gives threads of their own to the jobs that have waited since the last tick.
    pub(super) fn tick(&self) {
        let Some((_, jobs)) = self.queue.get() else { return };
        let overdue = jobs.len().saturating_sub(self.recent.take());
        jobs.try_iter().take(overdue).for_each(|job| drop(spawn_blocking(job)));
    }

    fn start(&self) -> (Sender<Job>, Receiver<Job>) {
        let (queue, jobs) = unbounded();
        for &processor in &self.processors {
            let jobs = jobs.clone();
            // Others do the work of a thread that cannot start.
            drop(thread::Builder::new().name("fetch".into()).spawn(move || work(processor, jobs)));
        }
        (queue, jobs)
    }
}

fn work(processor: usize, jobs: Receiver<Job>) {
    let mut only = CpuSet::new();
    only.set(processor);
    // Where this is refused, the thread merely runs anywhere.
    let _ = sched_setaffinity(None, &only);
    jobs.into_iter().for_each(|job| job());
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_job_behind_a_blocked_pool_runs_after_two_ticks() {
        let workers = WorkerPool::new(1, 0);
        let ((started, has_started), (_release, released)) = (oneshot::channel(), oneshot::channel::<()>());
        workers.run(move || {
            started.send(sched_getaffinity(None).unwrap().count()).unwrap();
            drop(released.blocking_recv());
        });
        assert_eq!(has_started.await, Ok(1));

        let (done, mut is_done) = oneshot::channel();
        workers.run(move || done.send(()).unwrap());
        workers.tick();
        assert!(is_done.try_recv().is_err());
        workers.tick();
        assert_eq!(is_done.await, Ok(()));
    }
}
