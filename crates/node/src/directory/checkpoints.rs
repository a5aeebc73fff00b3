//! Carries the state machine's checkpoints from one life of a node to the next.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::Stamp;
use tensorkeel_protocol::directory::{self as machine, Checkpoint, ReplicaId, ReplicaView};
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
/// A large directory gets further time, as if it were written at this rate.
const SLOWEST_BYTES_PER_S: u64 = 20 << 20;
const SHARING_POLL: Duration = Duration::from_millis(5);
const REMOVAL_POLL: Duration = Duration::from_millis(250);
/// The directory is measured again after this many times as long as that took, within these bounds.
const MEASURE_PAUSE_FACTOR: u32 = 200;
const MIN_MEASURE_PAUSE: Duration = Duration::from_secs(2);
const MAX_MEASURE_PAUSE: Duration = Duration::from_secs(120);
/// So many times its size is set aside. It grows between two measurements, and a neighbour may hand its shards over.
const RESERVE_FACTOR: u64 = 2;
const MIN_RESERVE_BYTES: u64 = 4 << 20;

/// How much each replica would add to the file, as of an entry.
type Sizes = BTreeMap<(ReplicaId, Stamp), u64>;

/// This node's saved part of the directory.
pub(crate) struct Checkpoints {
    directory: Rc<Directory>,
    /// Locked, so that the removal of the last life's file cannot hit this one's.
    file: Mutex<CheckpointFile>,
    is_saving: Cell<bool>,
    /// The size of this node's replicas, when they were last measured.
    bytes: Cell<u64>,
}

impl Checkpoints {
    /// Gives `directory`, which has had no input yet, what was `found` in `file`. The file goes once that is used up.
    ///
    /// Its space stays if the node `will_save` its own.
    pub(crate) fn start(
        directory: Rc<Directory>,
        file: CheckpointFile,
        found: Vec<Checkpoint>,
        will_save: bool,
    ) -> Rc<Self> {
        directory.drive(|machine, now| machine.load(now, found));
        let (is_saving, bytes) = Default::default();
        let this = Rc::new(Self { directory, file: Mutex::new(file), is_saving, bytes });
        spawn_local(this.clone().remove_when_used(will_save));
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
        let deadline = (signalled + WRITE_DEADLINE).max(Instant::now() + least)
            + Duration::from_secs(self.bytes.get() / SLOWEST_BYTES_PER_S);
        let write = tokio::time::timeout_at(deadline, self.with_file(|file| file.write(checkpoints)));
        let written = write.await.unwrap_or_else(|late| Err(late.into()));
        match &written {
            Ok(saved) if *saved == shards => tracing::info!(shards, shared, "saved the directory"),
            Ok(saved) => tracing::warn!(shards, saved, "`data_dir` has no room for all of the directory"),
            Err(error) => tracing::warn!(%error, "cannot save the directory"),
        }
        written.unwrap_or(0) == shards
    }

    /// Keeps the file's space set aside as the directory grows, so that saved weights cannot take it. The cache's drives get theirs first.
    pub(crate) async fn reserve(self: Rc<Self>, are_drives_open: impl Fn() -> bool) {
        while !are_drives_open() {
            sleep(REMOVAL_POLL).await;
        }
        let (mut has_warned, mut reserved, mut sizes) = (false, 0, Sizes::new());
        while !self.is_saving.get() {
            let began = Instant::now();
            sizes = self.measure(sizes).await;
            let pause = (began.elapsed() * MEASURE_PAUSE_FACTOR).clamp(MIN_MEASURE_PAUSE, MAX_MEASURE_PAUSE);
            self.bytes.set(sizes.values().sum());
            let wanted = (RESERVE_FACTOR * self.bytes.get())
                .next_multiple_of(MIN_RESERVE_BYTES)
                .max(MIN_RESERVE_BYTES);
            if wanted > reserved && !self.is_saving.get() {
                let outcome = self.with_file(move |file| file.reserve(wanted)).await;
                match outcome
                    .and_then(|has_all| has_all.then_some(()).ok_or(io::ErrorKind::StorageFull.into()))
                {
                    Ok(()) => (reserved, has_warned) = (wanted, false),
                    Err(error) if !std::mem::replace(&mut has_warned, true) => {
                        tracing::warn!(%error, wanted, "cannot yet reserve all the space for saving the directory at a stop");
                    }
                    Err(_) => {}
                }
            }
            self.directory.rest(pause).await;
        }
    }

    /// Encodes the replicas that have changed since they were `known`, on another thread.
    async fn measure(&self, known: Sizes) -> Sizes {
        let (mut sizes, mut changed) = (Sizes::new(), Vec::new());
        for ReplicaView { config, state, .. } in self.directory.machine().replicas() {
            let key = (ReplicaId::from(config), state.stamp());
            match known.get(&key) {
                Some(&bytes) => _ = sizes.insert(key, bytes),
                None => changed.push((
                    key,
                    Checkpoint { config: config.clone(), member: config.owner, state: state.clone() },
                )),
            }
        }
        if !changed.is_empty() {
            let measure =
                || Vec::from_iter(changed.into_iter().map(|(key, it)| (key, CheckpointFile::bytes_of(&it))));
            sizes.extend(spawn_blocking(measure).await.unwrap_or_default());
        }
        sizes
    }

    /// A used checkpoint does no harm, but it names sessions that may be freed from now on.
    async fn remove_when_used(self: Rc<Self>, keeps_space: bool) {
        while self.directory.machine().checkpoints().next().is_some() {
            sleep(REMOVAL_POLL).await;
        }
        if !self.is_saving.get()
            && let Err(error) = self
                .with_file(if keeps_space { CheckpointFile::recycle } else { CheckpointFile::remove })
                .await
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
