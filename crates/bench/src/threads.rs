//! The threads on which the engines run.
//!
//! Each host's connection and turns stay on one thread, with a runtime of its own. Calls that are made
//! together then leave in one write, an answer wakes no other thread, and no lock is shared by all.
//! If a host has processors of its own, its thread stays on them, and so do all that it starts.

use std::io;

use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};
use tensorkeel_cluster::Cores;
use tokio::runtime::Builder;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::trace::Host;

/// More threads than this only take cores from the nodes.
const MAX_THREADS: usize = 16;

/// Dropping it ends the threads.
///
/// Spawning on another thread's runtime costs a system call every time. A channel costs one only when
/// its receiver is waiting. What it holds is bounded by the trace, which an open loop cannot refuse.
pub(crate) struct Threads(Vec<UnboundedSender<BoxFuture<'static, ()>>>);

impl Threads {
    /// Starts `wanted` threads, or one for every two cores, but no more than there are hosts.
    /// If the hosts have `cores`, each has a thread.
    pub(crate) fn start(wanted: Option<usize>, hosts: usize, cores: &[Cores]) -> io::Result<Self> {
        let by_default = std::thread::available_parallelism()?.get().div_ceil(2).min(MAX_THREADS);
        let start = |index: usize| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (sender, mut tasks) = unbounded_channel::<BoxFuture<()>>();
            let serve = async move {
                while let Some(task) = tasks.recv().await {
                    tokio::spawn(task);
                }
            };
            let cores = cores.get(index).cloned();
            let run = move || {
                cores.iter().try_for_each(Cores::confine).expect("this process may use them");
                runtime.block_on(serve);
            };
            std::thread::Builder::new().name("engines".into()).spawn(run)?;
            Ok(sender)
        };
        let count = if cores.is_empty() { wanted.unwrap_or(by_default).clamp(1, hosts) } else { hosts };
        (0..count).map(start).collect::<io::Result<_>>().map(Self)
    }

    /// As [`Self::spawn`], for a task that ends if its outcome is dropped.
    pub(crate) fn run<T: Send + 'static>(
        &self,
        host: Host,
        task: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (task, outcome) = task.remote_handle();
        self.spawn(host, task);
        outcome
    }

    /// Runs `task` on the thread of `host`.
    pub(crate) fn spawn(&self, host: Host, task: impl Future<Output = ()> + Send + 'static) {
        let sent = self.0[host % self.0.len()].send(Box::pin(task));
        assert!(sent.is_ok(), "a thread runs for as long as it has a sender");
    }
}
