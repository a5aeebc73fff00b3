//! For how long each open upload has gone unchanged, over all of this node's lives.
//!
//! Only time for which a node has run is counted, on its monotonic clock. So no wrong clock can end a publish that is
//! under way, and a file that is lost, old or damaged only makes an abandoned upload stay longer.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_catalog::Shipment;
use tensorkeel_core::weights::{UploadId, UploadState};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::Instant;

const FILE_NAME: &str = "open-uploads.json";

/// The open uploads of which this node has files.
pub(super) struct IdleUploads {
    path: PathBuf,
    /// Each with the time from which this life adds to it.
    uploads: BTreeMap<u64, (Idleness, Instant)>,
    /// The file lists some.
    is_saved: bool,
    writing: Option<JoinHandle<()>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Idleness {
    revision: i64,
    lasted: Duration,
}

impl IdleUploads {
    /// Takes up what the last life has counted. Blocks.
    pub(super) fn load(data_dir: &Path) -> Self {
        let path = data_dir.join(FILE_NAME);
        let saved = fs::read(&path).ok().and_then(|it| serde_json::from_slice::<BTreeMap<_, _>>(&it).ok());
        let uploads = saved.into_iter().flatten().map(|(id, idleness)| (id, (idleness, Instant::now())));
        let uploads = BTreeMap::from_iter(uploads);
        Self { path, is_saved: !uploads.is_empty(), uploads, writing: None }
    }

    /// Takes in a reading of an upload's records.
    pub(super) fn note(&mut self, &Shipment { ref upload, revision, .. }: &Shipment) {
        if upload.state != UploadState::Open {
            self.uploads.remove(&upload.id.0);
        } else if self.uploads.get(&upload.id.0).is_none_or(|(known, _)| known.revision != revision) {
            self.uploads.insert(upload.id.0, (Idleness { revision, lasted: Duration::ZERO }, Instant::now()));
        }
    }

    /// For how long no reading of `upload` has shown a change.
    pub(super) fn idle_for(&self, upload: UploadId) -> Duration {
        let so_far =
            |(idleness, since): &(Idleness, Instant)| idleness.lasted.saturating_add(since.elapsed());
        self.uploads.get(&upload.0).map_or(Duration::ZERO, so_far)
    }

    /// Forgets the uploads that are no longer `held`, and begins to save the rest unless the disk is still at it.
    pub(super) fn save(&mut self, is_held: impl Fn(UploadId) -> bool) {
        self.uploads.retain(|&id, _| is_held(UploadId(id)));
        if (self.uploads.is_empty() && !self.is_saved)
            || self.writing.as_ref().is_some_and(|it| !it.is_finished())
        {
            return;
        }
        let so_far =
            |(&id, &(idleness, _))| (id, Idleness { lasted: self.idle_for(UploadId(id)), ..idleness });
        let (all, path) = (BTreeMap::from_iter(self.uploads.iter().map(so_far)), self.path.clone());
        self.is_saved = !all.is_empty();
        self.writing = Some(spawn_blocking(move || {
            let (draft, json) =
                (path.with_extension("new"), serde_json::to_vec(&all).expect("it is plain data"));
            let file = fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft);
            let written = file.and_then(|mut it| it.write_all(json.as_ref()));
            if let Err(error) = written.and_then(|()| fs::rename(draft, path)) {
                tracing::debug!(%error, "cannot save the ages of open uploads");
            }
        }));
    }
}
