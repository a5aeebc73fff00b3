//! Declared replicas: versions that this node keeps in memory whether or not an engine uses them.
//!
//! The list is a file in the node's own directory, written before a declaration is acknowledged, so it
//! outlasts a restart without costing the metadata store a record for each replica.
//!
//! A declaration ends with its version. One that was unconfirmed may land after a withdrawal, and nobody would
//! think of withdrawing a version that is no longer listed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use tensorkeel_catalog::Touched;
use tensorkeel_core::engine::{LoadProgress, Selection};
use tensorkeel_core::weights::{ModelName, VersionName};
use tensorkeel_core::{Error, Result};
use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::{Opening, Weights};

const FILE_NAME: &str = "declared.json";
/// How long to wait for a version's record and its manifest.
const OPEN_TIME: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_secs(1);

/// The declarations. They change one at a time, in the order in which they were asked for.
pub(super) struct Declared {
    path: PathBuf,
    entries: Mutex<Entries>,
    changed: Notify,
}

/// The opening is `None` from a restart until the version could be opened again.
type Entries = BTreeMap<(ModelName, VersionName), (Selection, Option<Opening>)>;

impl Declared {
    pub(super) fn new(data_dir: &Path) -> Self {
        let path = data_dir.join(FILE_NAME);
        let selections = read(&path).unwrap_or_else(|error| {
            tracing::warn!(%error, ?path, "declared replicas are forgotten, and must be declared again");
            Vec::new()
        });
        let entries = selections.into_iter().map(|selection| (key(&selection), (selection, None))).collect();
        Self { path, entries: Mutex::new(entries), changed: Notify::new() }
    }

    /// Bounded, because operators repeat their requests while an earlier one is stuck.
    async fn lock(&self) -> Result<MutexGuard<'_, Entries>> {
        let busy = |_| Error::Unavailable("the node is busy with another declaration".into());
        timeout(OPEN_TIME, self.entries.lock()).await.map_err(busy)
    }

    async fn save(&self, selections: Vec<Selection>) -> Result<()> {
        let path = self.path.clone();
        let written =
            spawn_blocking(move || write(&path, &selections)).await.expect("writing does not panic");
        written.map_err(|error| Error::Unavailable(format!("cannot record the declaration: {error}")))
    }
}

/// Declares `selection` in place of any other of the same version, and says how far it has loaded.
pub(super) async fn declare(weights: &Rc<Weights>, selection: Selection) -> Result<LoadProgress> {
    let mut entries = weights.declared.lock().await?;
    if let Some((declared, Some(opening))) = entries.get(&key(&selection))
        && *declared == selection
    {
        return Ok(opening.load.progress());
    }
    let opening = weights.open(&selection, Instant::now() + OPEN_TIME).await?;
    weights.declared.save(others(&entries, &selection).chain([selection.clone()]).collect()).await?;
    let progress = opening.load.progress();
    entries.insert(key(&selection), (selection, Some(opening)));
    weights.declared.changed.notify_one();
    Ok(progress)
}

/// Ends the declaration of the version that `selection` names, if there is one.
pub(super) async fn withdraw(weights: &Weights, selection: &Selection) -> Result<()> {
    let mut entries = weights.declared.lock().await?;
    if entries.contains_key(&key(selection)) {
        weights.declared.save(others(&entries, selection).collect()).await?;
        entries.remove(&key(selection));
        weights.declared.changed.notify_one();
    }
    Ok(())
}

/// Opens what was declared before a restart.
pub(super) async fn restore(weights: Rc<Weights>) {
    loop {
        let mut entries = weights.declared.entries.lock().await;
        let mut unopened = false;
        for (selection, opening) in entries.values_mut().filter(|(_, opening)| opening.is_none()) {
            match weights.open(selection, Instant::now() + OPEN_TIME).await {
                Ok(opened) => *opening = Some(opened),
                Err(error) => {
                    tracing::warn!(%error, model = %selection.model, "cannot load a declared replica yet");
                    unopened = true;
                }
            }
        }
        drop(entries);
        if !unopened {
            return;
        }
        sleep(RETRY).await;
    }
}

/// Ends the declarations of versions as they are deleted. A node without any does not watch the metadata store.
pub(super) async fn follow_deletions(weights: Rc<Weights>) {
    loop {
        let changed = weights.declared.changed.notified();
        if weights.declared.entries.lock().await.is_empty() {
            changed.await;
            continue;
        }
        // A new watch begins with `Any`, so a new declaration is looked at too.
        let mut touches = std::pin::pin!(weights.saves.watch_uploads().take_until(changed));
        while let Some(touched) = touches.next().await {
            let concerns_versions = !matches!(&touched, Touched::These(uploads) if uploads.is_empty());
            while concerns_versions && !withdraw_deleted(&weights).await {
                sleep(RETRY).await;
            }
        }
    }
}

/// Returns whether the metadata store has answered for every declaration.
async fn withdraw_deleted(weights: &Weights) -> bool {
    let entries = weights.declared.entries.lock().await;
    let selections = Vec::from_iter(entries.values().map(|(selection, _)| selection.clone()));
    drop(entries);
    let mut is_settled = true;
    for selection in selections {
        let deadline = Instant::now() + OPEN_TIME;
        is_settled &= match weights.saves.locate(&selection.model, &selection.version, deadline).await {
            Err(Error::Miss(_)) => withdraw(weights, &selection).await.is_ok(),
            located => located.is_ok_and(|located| !located.stale),
        };
    }
    is_settled
}

fn key(selection: &Selection) -> (ModelName, VersionName) {
    (selection.model.clone(), selection.version.clone())
}

fn others<'a>(entries: &'a Entries, selection: &Selection) -> impl Iterator<Item = Selection> + use<'a> {
    let excluded = key(selection);
    entries.iter().filter(move |(key, _)| **key != excluded).map(|(_, (selection, _))| selection.clone())
}

fn read(path: &Path) -> io::Result<Vec<Selection>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}

fn write(path: &Path, selections: &[Selection]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(selections)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().expect("it is in the node's directory"))?.sync_all()
}
