//! Blocking threads that are kept for a while and reused, so that a burst of transfers need not wait for new ones.
//!
//! A job goes to the thread that has waited least. The runtime's own threads take turns, so a trickle of jobs keeps all
//! that the largest burst has started, each with its own pages of the heap.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;

/// An idle thread holds about a megabyte of the heap, and a new one costs only microseconds.
const KEEP: Duration = Duration::from_secs(3);
/// Room for buffers of payload, but less than a huge page.
const STACK_BYTES: usize = 1536 << 10;
/// Further jobs wait until a thread is free.
const MAX_THREADS: usize = 512;

type Job = Box<dyn FnOnce() + Send>;
/// The standard library's, since crossbeam's receiver yields the processor four times before it sleeps.
type Sender = Arc<SyncSender<Job>>;

/// A pool of threads that grows with its work and shrinks without. They never hold up the process's exit.
#[derive(Clone)]
pub struct Workers {
    name: &'static str,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    threads: usize,
    /// The way to each thread that is waiting, the latest last.
    idle: Vec<Sender>,
    queue: VecDeque<Job>,
}

impl Workers {
    /// Its threads will be called `name`.
    pub fn new(name: &'static str) -> Self {
        Self { name, state: Arc::default() }
    }

    /// Gives `job` to a thread that is waiting, or else to a new one. It drops the job if that cannot be started.
    pub fn run(&self, job: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let mut state = self.state.lock();
        if let Some(thread) = state.idle.pop() {
            drop(state);
            thread.send(Box::new(job)).expect("a thread that was taken off the list waits for its job");
        } else if state.threads == MAX_THREADS {
            state.queue.push_back(Box::new(job));
        } else {
            let this = self.clone();
            let work = move || {
                job();
                this.take_jobs();
            };
            thread::Builder::new().name(self.name.into()).stack_size(STACK_BYTES).spawn(work)?;
            state.threads += 1;
        }
        Ok(())
    }

    fn take_jobs(&self) {
        let (me, jobs) = sync_channel(1);
        let me = Arc::new(me);
        loop {
            let job = match self.queued_or_idle(&me).map_or_else(|| jobs.recv_timeout(KEEP), Ok) {
                Ok(job) => job,
                Err(_) if self.retire(&me) => return,
                Err(_) => jobs.recv().expect("this thread has a sender itself"),
            };
            job();
        }
    }

    fn queued_or_idle(&self, thread: &Sender) -> Option<Job> {
        let mut state = self.state.lock();
        let job = state.queue.pop_front();
        if job.is_none() {
            state.idle.push(thread.clone());
        }
        job
    }

    /// Returns false if the thread has just been chosen for a job.
    fn retire(&self, thread: &Sender) -> bool {
        let mut state = self.state.lock();
        let retired = state.idle.extract_if(.., |it| Arc::ptr_eq(it, thread)).count();
        state.threads -= retired;
        retired > 0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;

    use crossbeam_channel::bounded;

    use super::*;

    #[test]
    fn after_a_burst_a_trickle_of_jobs_leaves_all_threads_but_one_to_expire() {
        const BURST: usize = 8;
        let (workers, together) = (Workers::new("test"), Arc::new(Barrier::new(BURST)));
        for together in vec![together; BURST] {
            workers.run(move || _ = together.wait()).unwrap();
        }

        let next_thread = |_| {
            while workers.state.lock().idle.len() < BURST {
                thread::yield_now();
            }
            let (tell, told) = bounded(1);
            workers.run(move || tell.send(thread::current().id()).unwrap()).unwrap();
            told.recv().unwrap()
        };

        assert_eq!((0..2 * BURST).map(next_thread).collect::<HashSet<_>>().len(), 1);
    }

    #[test]
    fn jobs_beyond_the_most_threads_wait_and_all_run() {
        let (workers, (open, gate)) = (Workers::new("test"), bounded::<()>(0));
        let (tell, told) = bounded(MAX_THREADS + 2);
        for (gate, tell) in vec![(gate, tell); MAX_THREADS + 2] {
            workers.run(move || tell.send(gate.recv().is_err()).unwrap()).unwrap();
        }
        assert_eq!(workers.state.lock().queue.len(), 2);

        drop(open);

        assert_eq!(told.iter().count(), MAX_THREADS + 2);
    }
}
