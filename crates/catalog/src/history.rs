//! Telling the history that a node has seen from every other, however alike their records and revisions are.
//!
//! Each write is signed: it also writes a key that is its writer's own. A writer knows its earlier writes, and every
//! request demands the latest signature that its sender knows, so no writer signs in a history that lacks one of its
//! own. A store in which that key is as new as a node has seen it therefore has all that came before. No such key is
//! ever deleted, so a store that has lost nothing always passes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ClusterId, Digest};
use tokio::sync::watch;

use crate::etcd::kv::{KeyValue, Op, Txn};
use crate::keys::{decode_plain, encode_plain};
use crate::{Catalog, Result};

/// Bounds the keys. Two writers that share one can hide a loss, and cannot feign one.
const WRITERS: u32 = 1 << 20;
const NOTE_FILE: &str = "watermark.note";
const NOTE_BYTES: usize = 64;
/// For how long a slow disk may hold up a new token, and an acknowledgement. A host whose disk has failed must
/// still hand over its shards, and be drained.
pub(crate) const TOKEN_NOTE_TIMEOUT: Duration = Duration::from_millis(100);
pub(crate) const CHANGE_NOTE_TIMEOUT: Duration = Duration::from_secs(1);

/// Names one write, and with it the whole history before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Signature {
    pub(crate) revision: i64,
    pub(crate) writer: u32,
}

/// What one process knows of the store's history.
pub(crate) struct History {
    writer: AtomicU32,
    latest: watch::Sender<Option<Signature>>,
    /// The revision up to which a note is wanted.
    wanted: watch::Sender<i64>,
    /// The revision up to which one has been attempted. `None` in a process that keeps none.
    noted: watch::Sender<Option<i64>>,
}

impl Default for History {
    fn default() -> Self {
        let (latest, wanted, noted) = Default::default();
        Self { writer: rand::random_range(0..WRITERS).into(), latest, wanted, noted }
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
        let file = File::options().write(true).create(true).truncate(false).open(data_dir.join(NOTE_FILE))?;
        file.write_all_at(&note, 0)?;
        file.sync_data()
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
        // Nested, because an etcd that is full still takes nested writes, and must go on taking those that it did.
        ops.push(Txn::when([], keys.map(|key| Op::put(key, encode_plain(&writer))), []).into());
        Signing(Some(&self.guard.history))
    }

    /// Has every later request demand `signature`.
    pub(crate) fn witness(&self, signature: Signature) {
        // First, so that a stale read is known by its revision and not taken for another history.
        self.guard.observe(signature.revision);
        self.guard.history.latest.send_modify(|latest| *latest = (*latest).max(Some(signature)));
    }

    /// Waits until the history up to `revision` is noted on disk, so that this node's next life demands it too.
    pub(crate) async fn await_note(&self, revision: i64, timeout: Duration) {
        let History { wanted, noted, .. } = &self.guard.history;
        wanted.send_modify(|wanted| *wanted = revision.max(*wanted));
        if timeout.is_zero() {
            return;
        }
        let mut noted = noted.subscribe();
        let is_noted = noted.wait_for(|noted| noted.is_none_or(|noted| noted >= revision));
        drop(tokio::time::timeout(timeout, is_noted).await);
    }

    /// Comes before the acknowledgement of a change.
    pub(crate) async fn await_note_of_change(&self) {
        let revision = self.guard.history.latest().map_or(0, |latest| latest.revision);
        self.await_note(revision, CHANGE_NOTE_TIMEOUT).await;
    }

    /// Makes the notes that are wanted. Never returns.
    pub(crate) async fn keep_notes(&self, data_dir: &Path, mut noted: i64) {
        let history = &self.guard.history;
        loop {
            history.noted.send_replace(Some(noted));
            drop(history.wanted.subscribe().wait_for(|&wanted| wanted > noted).await);
            noted = self.save_note(data_dir).await;
        }
    }

    /// Notes the latest signature, off this thread. Returns the revision up to which that covers the history.
    pub(crate) async fn save_note(&self, data_dir: &Path) -> i64 {
        let (wanted, data_dir) = (*self.guard.history.wanted.borrow(), data_dir.to_owned());
        let Some((latest, cluster)) = self.guard.history.latest().zip(self.guard.cluster()) else {
            return wanted;
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || latest.save(&data_dir, cluster)).await {
            tracing::warn!(%error, "could not note etcd's latest write");
        }
        wanted.max(latest.revision)
    }
}
