//! Carries the state machine's checkpoints from one life of a node to the next.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_protocol::directory::{self as machine, Checkpoint};
use tokio::sync::Mutex;
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::{Instant, sleep};

use super::{CheckpointFile, Directory};

/// How long a stopping node waits to exchange checkpoints with its groups. Without that, its own still counts.
const SHARING_TIMEOUT: Duration = Duration::from_millis(500);
/// It waits so long while large ones are on their way.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
/// A disk that hangs must not keep the process from ending. This counts from the signal.
const WRITE_DEADLINE: Duration = Duration::from_secs(21);
/// After a long handover, shards that are still here get this much all the same.
const MIN_WRITE_TIME: Duration = Duration::from_secs(5);
const SHARING_POLL: Duration = Duration::from_millis(5);
const REMOVAL_POLL: Duration = Duration::from_millis(250);
const RESERVE_RETRY: Duration = Duration::from_secs(2);

/// This node's saved part of the directory.
pub(crate) struct Checkpoints {
    directory: Rc<Directory>,
    /// Locked, so that the removal of the last life's file cannot hit this one's.
    file: Mutex<CheckpointFile>,
    is_saving: Cell<bool>,
}

impl Checkpoints {
    /// Gives `directory`, which has had no input yet, what was `found` in `file`. The file goes once that is used up.
    pub(crate) fn start(directory: Rc<Directory>, file: CheckpointFile, found: Vec<Checkpoint>) -> Rc<Self> {
        directory.drive(|machine, now| machine.load(now, found));
        let this = Rc::new(Self { directory, file: Mutex::new(file), is_saving: Cell::new(false) });
        spawn_local(this.clone().remove_when_used());
        this
    }

    /// Seals every replica on this node, and returns whether all are saved. The process must end afterwards.
    pub(crate) async fn save(&self, signalled: Instant) -> bool {
        self.is_saving.set(true);
        self.directory.drive(machine::Directory::stop);
        let began = Instant::now();
        let timeout =
            || if self.directory.machine().is_transferring() { TRANSFER_TIMEOUT } else { SHARING_TIMEOUT };
        while !self.directory.machine().has_shared_checkpoints() && began.elapsed() < timeout() {
            sleep(SHARING_POLL).await;
        }
        let checkpoints: Vec<_> = self.directory.machine().checkpoints().cloned().collect();
        let (shards, shared) = (checkpoints.len(), self.directory.machine().has_shared_checkpoints());
        let least = if shards > 0 { MIN_WRITE_TIME } else { SHARING_TIMEOUT };
        let deadline = (signalled + WRITE_DEADLINE).max(Instant::now() + least);
        let write = tokio::time::timeout_at(deadline, self.with_file(|file| file.write(checkpoints)));
        let written = write.await.unwrap_or_else(|late| Err(late.into()));
        match &written {
            Ok(saved) if *saved == shards => tracing::info!(shards, shared, "saved the directory"),
            Ok(saved) => tracing::warn!(shards, saved, "`cache_disk` is too small for the directory"),
            Err(error) => tracing::warn!(%error, "cannot save the directory"),
        }
        written.unwrap_or(0) == shards
    }

    /// Sets the file's space aside, so that saved weights cannot take it. The cache's drives get theirs first.
    pub(crate) async fn reserve(self: Rc<Self>, are_drives_open: impl Fn() -> bool) {
        while !are_drives_open() {
            sleep(REMOVAL_POLL).await;
        }
        let mut has_warned = false;
        while !self.is_saving.get() {
            let error = match self.with_file(CheckpointFile::reserve).await {
                Ok(true) => return,
                Ok(false) => io::ErrorKind::StorageFull.into(),
                Err(error) => error,
            };
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(%error, "cannot yet reserve all the space for saving the directory at a stop");
            }
            sleep(RESERVE_RETRY).await;
        }
    }

    /// A used checkpoint does no harm, but it names sessions that may be freed from now on.
    async fn remove_when_used(self: Rc<Self>) {
        while self.directory.machine().checkpoints().next().is_some() {
            sleep(REMOVAL_POLL).await;
        }
        if !self.is_saving.get()
            && let Err(error) = self.with_file(CheckpointFile::recycle).await
        {
            tracing::warn!(%error, "cannot remove the saved directory");
        }
    }

    async fn with_file<T: Send + 'static>(
        &self,
        work: impl FnOnce(&CheckpointFile) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let locked = self.file.lock().await;
        let file = locked.clone();
        spawn_blocking(move || work(&file)).await?
    }
}
