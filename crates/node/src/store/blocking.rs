//! The threads on which the store moves payloads and waits for drives. Unlike the runtime's, they end after a burst.

use std::io;
use std::sync::LazyLock;

use tensorkeel_transport::Workers;
use tokio::sync::oneshot;

use crate::waits::{self, Cause};

static WORKERS: LazyLock<Workers> = LazyLock::new(|| Workers::new("store"));

/// Starts `job` on another thread. It runs to its end, whether or not its result is awaited.
pub(super) fn spawn_blocking<T, F>(job: F) -> impl Future<Output = io::Result<T>> + use<T, F>
where
    T: Send + 'static,
    F: FnOnce() -> T + Send + 'static,
{
    let (done, result) = oneshot::channel();
    let started = WORKERS.run(move || drop(done.send(job())));
    async move {
        started?;
        let _wait = waits::begin(Cause::Processor, None);
        result.await.map_err(io::Error::other)
    }
}
