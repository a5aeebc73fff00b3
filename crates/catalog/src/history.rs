//! Telling the history that a node has seen from every other, however alike their records and revisions are.
//!
//! Each write is signed: it also writes a key that is its writer's own. A writer knows its earlier writes, and every
//! request demands the latest signature that its sender knows, so no writer signs in a history that lacks one of its
//! own. A store in which that key is as new as a node has seen it therefore has all that came before.
//!
//! Each start of a node adds a key, so the oldest are pruned. The store records up to which revision, and that record goes
//! back with it. So a store that has lost nothing always passes, and an old one cannot plead that it has pruned a later key.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::weights::{ModelName, Upload};
use tensorkeel_core::{ClusterId, Digest, NodeId};
use tokio::sync::{mpsc, oneshot, watch};

use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::keys::{decode_plain, encode_plain};
use crate::{Catalog, CatalogError, Result};

/// Bounds the keys. Two writers that share one can hide a loss, and cannot feign one.
const WRITERS: u32 = 1 << 20;
/// etcd allows 128 comparisons in a request.
const PRUNED_PER_TXN: usize = 100;
const NOTE_FILE: &str = "watermark.note";
const NOTE_BYTES: usize = 64;
/// A token or a change that no disk has noted by then is treated as if etcd had not answered.
pub(crate) const NOTE_TIMEOUT: Duration = Duration::from_secs(5);
const NOTE_RETRY: Duration = Duration::from_secs(1);

/// Names one write, and with it the whole history before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Signature {
    pub(crate) revision: i64,
    pub(crate) writer: u32,
}

/// A call that waits for the cluster's witnesses.
pub struct Consultation {
    /// What they are asked.
    pub matter: Matter,
    /// Ends the wait.
    pub outcome: oneshot::Sender<Result<()>>,
}

/// What the witnesses are consulted about.
pub enum Matter {
    /// The store must have all that they have seen.
    History,
    /// They should note this write.
    Write(Signature),
    /// They should read this model's record.
    Model(ModelName),
    /// Two disks must note the name of this saved version. These holders are asked first.
    Name(Upload, Vec<NodeId>),
}

/// What one process knows of the store's history.
pub(crate) struct History {
    writer: AtomicU32,
    latest: watch::Sender<Option<Signature>>,
    /// The revisions up to which a note is wanted on this node's disk, and up to which that has one.
    wanted: watch::Sender<i64>,
    noted_here: watch::Sender<i64>,
    /// The same for any node's disk. `None` in a process that keeps no notes.
    awaited: watch::Sender<i64>,
    noted: watch::Sender<Option<i64>>,
    /// The disk has a watermark of this cluster, as this life has saved or found it.
    pub(crate) has_watermark: AtomicBool,
    is_failing: AtomicBool,
    consultations: OnceLock<mpsc::UnboundedSender<Consultation>>,
}

impl Default for History {
    fn default() -> Self {
        let (latest, wanted, noted_here, awaited, noted, has_watermark, is_failing) = Default::default();
        Self {
            writer: rand::random_range(0..WRITERS).into(),
            latest,
            wanted,
            noted_here,
            awaited,
            noted,
            has_watermark,
            is_failing,
            consultations: OnceLock::new(),
        }
    }
}

impl History {
    pub(crate) fn latest(&self) -> Option<Signature> {
        *self.latest.borrow()
    }

    /// From now on, [`Catalog::await_note`] waits.
    pub(crate) fn expect_notes(&self) {
        self.noted.send_replace(Some(0));
    }

    /// Takes in that this node's disk has the history up to `revision`.
    pub(crate) fn note_saved(&self, revision: i64) {
        raise(&self.noted_here, revision);
        self.raise_noted(revision);
    }

    fn raise_noted(&self, revision: i64) {
        self.noted.send_modify(|noted| *noted = noted.map(|noted| noted.max(revision)));
    }
}

impl Signature {
    /// The signature in a record that names the latest writer.
    pub(crate) fn of(record: &KeyValue) -> Result<Self> {
        Ok(Self { revision: record.mod_revision, writer: decode_plain(record)? })
    }

    /// The note in a node's data directory, if there is a sound one of `cluster`.
    pub(crate) fn load(data_dir: &Path, cluster: ClusterId) -> Option<Self> {
        let file = std::fs::read(data_dir.join(NOTE_FILE)).ok()?;
        let (body, _) = file.split_last_chunk().filter(|(body, digest)| Digest::of(body).0 == **digest)?;
        let (noted, signature) = postcard::from_bytes::<(ClusterId, _)>(body).ok()?;
        (noted == cluster).then_some(signature)
    }

    /// Overwrites less than a sector, which needs neither a second file nor the file system's journal.
    fn save(self, data_dir: &Path, cluster: ClusterId) -> io::Result<()> {
        let mut note = encode_plain(&(cluster, self)).to_vec();
        note.resize(NOTE_BYTES, 0);
        note.extend(Digest::of(&note).0);
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(data_dir.join(NOTE_FILE))?;
        let is_new = file.metadata()?.len() == 0;
        file.write_all_at(&note, 0)?;
        file.sync_data()?;
        if is_new { File::open(data_dir)?.sync_all() } else { Ok(()) }
    }
}

/// A write that is under way. Unless it is answered, its writer cannot know of it, and so takes another key.
pub(crate) struct Signing<'a>(Option<&'a History>);

impl Signing<'_> {
    pub(crate) fn answered(mut self) {
        self.0 = None;
    }
}

impl Drop for Signing<'_> {
    fn drop(&mut self) {
        if let Some(history) = self.0 {
            history.writer.store(rand::random_range(0..WRITERS), Ordering::Relaxed);
        }
    }
}

impl Catalog {
    /// Adds a signature to `ops`, if they may write.
    pub(crate) fn sign(&self, ops: &mut Vec<Op>) -> Signing<'_> {
        let writes_under = |prefix: &[u8]| ops.iter().any(|op| op.writes_under(prefix));
        if !writes_under(&self.keys.all()) {
            return Signing(None);
        }
        let writer = self.guard.history.writer.load(Ordering::Relaxed);
        let for_watchers = writes_under(&self.keys.map()).then(|| self.keys.map_writer());
        let keys = [self.keys.signature(writer), self.keys.latest_writer()].into_iter().chain(for_watchers);
        // Nested, because a full etcd of an older release still takes nested writes. A current one refuses all.
        ops.push(Txn::when([], keys.map(|key| Op::put(key, encode_plain(&writer))), []).into());
        Signing(Some(&self.guard.history))
    }

    /// The highest revision at which this process has seen the store.
    pub fn revision(&self) -> i64 {
        self.guard.floor().unwrap_or(0)
    }

    /// Deletes the signatures from before `revision`, except for the `kept` latest of all. Returns how many.
    pub async fn prune_signatures(&self, revision: i64, kept: usize) -> Result<usize> {
        let own = self.keys.signature(self.guard.history.writer.load(Ordering::Relaxed));
        let (pruned, latest) = (self.keys.pruned(), self.keys.latest_writer());
        let mut records = self.transact(vec![Op::get_prefix(self.keys.history())]).await?.records;
        records.retain(|it| ![&pruned, &latest, &own].contains(&&it.key));
        records.sort_unstable_by_key(|it| it.mod_revision);
        records.truncate(records.len().saturating_sub(kept));
        records.retain(|it| it.mod_revision < revision);
        for batch in records.chunks(PRUNED_PER_TXN) {
            let before = self.get(pruned.clone()).await?;
            let up_to = batch.iter().map(|it| it.mod_revision).fold(pruned_up_to(before.as_ref())?, i64::max);
            let unchanged = batch.iter().map(|it| Compare::modified_at(it.key.clone(), it.mod_revision));
            let unrivalled = Compare::modified_at(pruned.clone(), before.map_or(0, |it| it.mod_revision));
            let deletions = batch.iter().map(|it| Op::delete(it.key.clone()));
            let note = Op::put(pruned.clone(), encode_plain(&up_to));
            self.transact(vec![Txn::when(unchanged.chain([unrivalled]), deletions.chain([note]), []).into()])
                .await?;
        }
        Ok(records.len())
    }

    /// The latest write that this process has seen.
    pub fn latest_write(&self) -> Option<Signature> {
        self.guard.history.latest()
    }

    /// Whether the store has the write of `signature`, and all before it. `None` if it may have pruned that signature.
    pub async fn has_write(&self, Signature { revision, writer }: Signature) -> Result<Option<bool>> {
        if self.get(self.keys.signature(writer)).await?.is_some_and(|it| it.mod_revision >= revision) {
            return Ok(Some(true));
        }
        Ok((pruned_up_to(self.get(self.keys.pruned()).await?.as_ref())? < revision).then_some(false))
    }

    /// The calls that wait for other nodes from now on. Only the first caller gets any.
    pub fn consultations(&self) -> mpsc::UnboundedReceiver<Consultation> {
        let (sender, consultations) = mpsc::unbounded_channel();
        self.guard.history.consultations.get_or_init(|| sender);
        consultations
    }

    /// Fails if the store lacks a write that a witness has seen. Comes before any conclusion from what the store lacks.
    pub async fn confirm_history(&self) -> Result<()> {
        self.consult(Matter::History).await
    }

    /// Waits for the witnesses. A process that is no node has none.
    pub async fn consult(&self, matter: Matter) -> Result<()> {
        let Some(consultations) = self.guard.history.consultations.get() else { return Ok(()) };
        let (outcome, done) = oneshot::channel();
        drop(consultations.send(Consultation { matter, outcome }));
        done.await.map_err(|_| CatalogError::Unavailable("its witnesses cannot be asked".into()))?
    }

    /// Has every later request demand `signature`.
    pub(crate) fn witness(&self, signature: Signature) {
        // First, so that a stale read is known by its revision and not taken for another history.
        self.guard.observe(signature.revision);
        self.guard.history.latest.send_modify(|latest| *latest = (*latest).max(Some(signature)));
    }

    /// Has the history up to `revision` noted on this node's disk soon, so that its next life demands it too.
    pub(crate) fn want_note(&self, revision: i64) {
        raise(&self.guard.history.wanted, revision);
    }

    /// Waits until some node's disk has such a note. A process that keeps no notes does not wait.
    pub(crate) async fn await_note(&self, revision: i64, timeout: Duration) -> Result<()> {
        self.want_note(revision);
        let history = &self.guard.history;
        raise(&history.awaited, revision);
        let mut noted = history.noted.subscribe();
        let is_noted = noted.wait_for(|noted| noted.is_none_or(|noted| noted >= revision));
        tokio::time::timeout(timeout, is_noted).await.map(drop).map_err(|_| unnoted())
    }

    /// Comes before the acknowledgement of a change. It fails if no disk notes the change in time.
    pub async fn await_note_of_change(&self) -> Result<()> {
        let Some(latest) = self.latest_write() else { return Ok(()) };
        tokio::try_join!(self.await_note(latest.revision, NOTE_TIMEOUT), self.consult(Matter::Write(latest)))
            .map(drop)
    }

    /// The write of which a note is awaited, from any node's disk.
    pub fn awaited_note(&self) -> Option<Signature> {
        let history = &self.guard.history;
        let is_awaited = history.noted.borrow().is_some_and(|noted| noted < *history.awaited.borrow());
        history.latest().filter(|_| is_awaited)
    }

    /// Whether some node's disk is known to have a note of `signature`.
    pub fn is_noted(&self, signature: Signature) -> bool {
        *self.guard.history.noted.borrow() >= Some(signature.revision)
    }

    /// Returns once there is an [awaited note](Self::awaited_note).
    pub async fn until_note_is_awaited(&self) {
        let mut awaited = self.guard.history.awaited.subscribe();
        while self.awaited_note().is_none() {
            drop(awaited.changed().await);
        }
    }

    /// Notes a write on this node's own disk, for another node that has seen it.
    pub async fn note_here(&self, signature: Signature) -> Result<()> {
        // This node demands of etcd only what it has seen there itself. The reading also brings its own mark that far.
        let record = self.get(self.keys.signature(signature.writer)).await?;
        if record.is_none_or(|record| record.mod_revision < signature.revision) {
            return Err(CatalogError::Unavailable("it does not have that write".into()));
        }
        self.want_note(signature.revision);
        let mut noted = self.guard.history.noted_here.subscribe();
        let is_noted = noted.wait_for(|&noted| noted >= signature.revision);
        tokio::time::timeout(NOTE_TIMEOUT, is_noted).await.map(drop).map_err(|_| unnoted())
    }

    /// Takes in that another node's disk has noted `signature`.
    pub fn noted_elsewhere(&self, signature: Signature) {
        self.guard.history.raise_noted(signature.revision);
    }

    /// Makes the notes that are wanted, and tries again those that fail. Never returns.
    pub(crate) async fn keep_notes(&self, data_dir: &Path) {
        let history = &self.guard.history;
        loop {
            let is_new = |&wanted: &i64| wanted > *history.noted_here.borrow();
            drop(history.wanted.subscribe().wait_for(is_new).await);
            // A note counts only beside a watermark.
            if !history.has_watermark.load(Ordering::Relaxed) {
                self.flush_watermark().await;
            }
            let noted = self.save_note(data_dir).await;
            match noted.filter(|_| history.has_watermark.load(Ordering::Relaxed)) {
                Some(revision) => history.note_saved(revision),
                None => tokio::time::sleep(NOTE_RETRY).await,
            }
        }
    }

    /// Notes the latest signature, off this thread. Returns the revision up to which that covers the history.
    pub(crate) async fn save_note(&self, data_dir: &Path) -> Option<i64> {
        let (wanted, data_dir) = (*self.guard.history.wanted.borrow(), data_dir.to_owned());
        let Some((latest, cluster)) = self.guard.history.latest().zip(self.guard.cluster()) else {
            return Some(wanted);
        };
        let saved = tokio::task::spawn_blocking(move || latest.save(&data_dir, cluster)).await.ok()?;
        let was_failing = self.guard.history.is_failing.swap(saved.is_err(), Ordering::Relaxed);
        if let Err(error) = &saved
            && !was_failing
        {
            tracing::warn!(%error, "cannot note etcd's latest write, so other nodes are asked to");
        }
        saved.ok().map(|()| wanted.max(latest.revision))
    }
}

/// The revision up to which signatures may have been deleted, by the store's `record` of that.
pub(crate) fn pruned_up_to(record: Option<&KeyValue>) -> Result<i64> {
    record.map_or(Ok(0), decode_plain)
}

fn raise(revision: &watch::Sender<i64>, to: i64) {
    revision.send_if_modified(|revision| std::mem::replace(revision, to.max(*revision)) < to);
}

fn unnoted() -> CatalogError {
    CatalogError::Unavailable("it has taken a write, but no node's disk has noted that in time".into())
}
