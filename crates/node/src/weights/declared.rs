//! Declared replicas: versions that this node keeps in memory whether or not an engine uses them.
//!
//! The list is a file in the node's own directory, written before a declaration is acknowledged, so it
//! outlasts a restart without costing the metadata store a record for each replica.
//!
//! A declaration ends with its version. One that was unconfirmed may land after a withdrawal, and nobody would
//! think of withdrawing a version that is no longer listed. It ends exactly if the version's last deletion is later than
//! the declaration, so it does not matter when this node hears of that, or what restores have come between.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::rc::{Rc, Weak};
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tensorkeel_catalog::Touched;
use tensorkeel_core::engine::{LoadProgress, Selection};
use tensorkeel_core::weights::{ModelName, Moment, VersionName};
use tensorkeel_core::{Error, Result};
use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::{Opening, Weights};

const FILE_NAME: &str = "declared.json";
/// How long to wait for a version's record and its manifest.
const OPEN_TIME: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_secs(1);

/// The declarations. They change one at a time, and no request undoes a later one for its version.
pub(super) struct Declared {
    path: PathBuf,
    /// Never held while a version is opened, which takes long if its holders are down.
    entries: Mutex<Entries>,
    /// The requests whose versions are being opened and that nothing has overtaken, oldest first.
    pending: RefCell<Vec<Weak<Key>>>,
    changed: Notify,
    /// The file may have a declaration that has ended.
    is_file_stale: Cell<bool>,
    ticket: Cell<Ticket>,
    /// The latest request to declare each version.
    asked_at: RefCell<BTreeMap<Key, Ticket>>,
    /// When each declaration began that is not from an earlier life.
    began_at: RefCell<BTreeMap<Key, Instant>>,
    started_at: Instant,
}

/// How many requests to declare this process has had. A withdrawal names one, and undoes none that came later.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Ticket(u64);

/// The opening is `None` from a restart until the version could be opened again.
type Entries = BTreeMap<Key, (Declaration, Option<Opening>)>;
type Key = (ModelName, VersionName);

/// What the file has of each.
#[derive(Clone, Serialize, Deserialize)]
struct Declaration {
    #[serde(flatten)]
    selection: Selection,
    /// When it was last made. Release 0.1.0 did not record that.
    made_at: Option<Moment>,
    /// When it was first made, by this host's clock. Only later lives go by that.
    since: Option<SystemTime>,
}

impl Declared {
    pub(super) fn new(data_dir: &Path) -> Self {
        let path = data_dir.join(FILE_NAME);
        let declarations = read(&path).unwrap_or_else(|error| {
            tracing::warn!(%error, ?path, "declared replicas are forgotten, and must be declared again");
            Vec::new()
        });
        let entries = declarations.into_iter().map(|it| (key(&it.selection), (it, None))).collect();
        let (pending, changed, ticket, asked_at, began_at) = Default::default();
        Self {
            path,
            entries: Mutex::new(entries),
            is_file_stale: Cell::new(false),
            pending,
            changed,
            ticket,
            asked_at,
            began_at,
            started_at: Instant::now(),
        }
    }

    pub(super) fn ticket(&self) -> Ticket {
        self.ticket.get()
    }

    fn note_request(&self, entries: &Entries, key: &Key) {
        let (mut asked_at, pending) = (self.asked_at.borrow_mut(), self.pending.borrow());
        let is_pending = |key: &Key| pending.iter().filter_map(Weak::upgrade).any(|other| *other == *key);
        asked_at.retain(|key, _| entries.contains_key(key) || is_pending(key));
        let mut began_at = self.began_at.borrow_mut();
        began_at.retain(|key, _| asked_at.contains_key(key));
        if !entries.contains_key(key) {
            began_at.entry(key.clone()).or_insert_with(Instant::now);
        }
        self.ticket.update(|Ticket(count)| Ticket(count + 1));
        asked_at.insert(key.clone(), self.ticket());
    }

    /// The versions that have been declared for at least `age`.
    pub(super) async fn keys_older_than(&self, age: Duration) -> Vec<Key> {
        let (now, time) = (Instant::now(), SystemTime::now());
        let is_long_ago = |since| time.duration_since(since).is_ok_and(|passed| passed >= age);
        let is_old = |key: &Key, declaration: &Declaration| match self.began_at.borrow().get(key) {
            Some(&began) => now - began >= age,
            None => now - self.started_at >= age || declaration.since.is_none_or(is_long_ago),
        };
        let entries = self.entries.lock().await;
        entries.iter().filter(|(key, (it, _))| is_old(key, it)).map(|(key, _)| key.clone()).collect()
    }

    /// The versions that are declared, whether or not they are open yet.
    pub(super) async fn keys(&self) -> Vec<Key> {
        self.entries.lock().await.keys().cloned().collect()
    }

    /// Bounded, because operators repeat their requests while an earlier one is stuck.
    async fn lock(&self) -> Result<MutexGuard<'_, Entries>> {
        let busy = |_| Error::Unavailable("the node is busy with another declaration".into());
        timeout(OPEN_TIME, self.entries.lock()).await.map_err(busy)
    }

    /// Voids the pending requests for `key` that came before `request`, or else all of them.
    fn overtake(&self, key: &Key, request: Option<&Rc<Key>>) {
        let mut is_earlier = true;
        self.pending.borrow_mut().retain(|other| {
            other.upgrade().is_some_and(|other| {
                is_earlier &= request.is_none_or(|request| !Rc::ptr_eq(request, &other));
                !is_earlier || *other != *key
            })
        });
    }

    /// Records that the declaration of `key` has been made again `at` that moment.
    async fn renew(&self, entries: &mut Entries, key: &Key, at: Moment) -> Result<()> {
        let Some((declaration, _)) = entries.get(key).filter(|(it, _)| it.made_at < Some(at)) else {
            return Ok(());
        };
        let renewed = Declaration { made_at: Some(at), ..declaration.clone() };
        self.save(others(entries, &renewed.selection).chain([renewed.clone()]).collect()).await?;
        entries.entry(key.clone()).and_modify(|(declaration, _)| *declaration = renewed);
        Ok(())
    }

    async fn save(&self, declarations: Vec<Declaration>) -> Result<()> {
        let path = self.path.clone();
        let written =
            spawn_blocking(move || write(&path, &declarations)).await.expect("writing does not panic");
        self.is_file_stale.update(|is_stale| is_stale && written.is_err());
        written.map_err(|error| Error::Unavailable(format!("cannot record the declaration: {error}")))
    }
}

/// Declares `selection` beside the shards that are declared of its version, and says how far all of them have loaded.
pub(super) async fn declare(weights: &Rc<Weights>, selection: Selection, at: Moment) -> Result<LoadProgress> {
    let (declared, key) = (&weights.declared, key(&selection));
    let mut entries = declared.lock().await?;
    declared.note_request(&entries, &key);
    let selection = with_declared(&entries, selection);
    let progress_in = |entries: &Entries| match entries.get(&key) {
        Some((declared, Some(opening))) if declared.selection == selection => Some(opening.load.progress()),
        _ => None,
    };
    if let Some(progress) = progress_in(&entries) {
        declared.renew(&mut entries, &key, at).await?;
        declared.overtake(&key, None);
        return Ok(progress);
    }
    let request = Rc::new(key.clone());
    declared.pending.borrow_mut().retain(|request| request.strong_count() > 0);
    declared.pending.borrow_mut().push(Rc::downgrade(&request));
    drop(entries);

    let opening = weights.open(&selection, Instant::now() + OPEN_TIME).await?;

    let mut entries = declared.lock().await?;
    let is_overtaken =
        Rc::weak_count(&request) == 0 || with_declared(&entries, selection.clone()) != selection;
    if is_overtaken {
        let overtaken = || Error::Unavailable("another request for this version has overtaken it".into());
        let progress = progress_in(&entries).ok_or_else(overtaken)?;
        return declared.renew(&mut entries, &key, at).await.map(|()| progress);
    }
    let made_at = entries.get(&key).and_then(|(it, _)| it.made_at).max(Some(at.max(opening.read_at)));
    let began =
        || SystemTime::now() - declared.began_at.borrow().get(&key).map_or(Duration::ZERO, Instant::elapsed);
    let since = entries.get(&key).map_or_else(|| Some(began()), |(it, _)| it.since);
    let declaration = Declaration { selection: selection.clone(), made_at, since };
    weights.declared.save(others(&entries, &selection).chain([declaration.clone()]).collect()).await?;
    let progress = opening.load.progress();
    declared.overtake(&key, Some(&request));
    entries.insert(key, (declaration, Some(opening)));
    weights.declared.changed.notify_one();
    Ok(progress)
}

/// Ends the declaration of the version that `selection` names, if there is one.
pub(super) async fn withdraw(weights: &Weights, selection: &Selection, ticket: Ticket) -> Result<()> {
    let entries = weights.declared.lock().await?;
    if weights.declared.asked_at.borrow().get(&key(selection)).is_some_and(|&asked| asked > ticket) {
        return Err(Error::Unavailable("the version has just been rolled out again".into()));
    }
    remove(weights, entries, selection).await
}

async fn remove(
    weights: &Weights,
    mut entries: MutexGuard<'_, Entries>,
    selection: &Selection,
) -> Result<()> {
    let declared = &weights.declared;
    // The memory does not wait for a disk that is full.
    if entries.remove(&key(selection)).is_some() {
        declared.is_file_stale.set(true);
        declared.changed.notify_one();
    }
    declared.overtake(&key(selection), None);
    if declared.is_file_stale.get() {
        declared.save(others(&entries, selection).collect()).await?;
    }
    Ok(())
}

/// Opens what was declared before a restart. No version waits for another.
pub(super) async fn restore(weights: Rc<Weights>) {
    let keys = weights.declared.keys().await;
    join_all(keys.iter().map(|key| reopen(&weights, key))).await;
}

/// Returns once the declaration is open or has ended.
async fn reopen(weights: &Rc<Weights>, key: &Key) {
    let mut last_error = None;
    loop {
        let selection = match weights.declared.entries.lock().await.get(key) {
            Some((declaration, None)) => declaration.selection.clone(),
            _ => return,
        };
        match weights.open(&selection, Instant::now() + OPEN_TIME).await {
            Ok(opened) => {
                // Any declaration that has replaced this one is open.
                let mut entries = weights.declared.entries.lock().await;
                let Some((declaration, opening @ None)) = entries.get_mut(key) else { return };
                let made_at = declaration.made_at.unwrap_or(opened.read_at);
                *opening = Some(opened);
                if let Err(error) = weights.declared.renew(&mut entries, key, made_at).await {
                    tracing::warn!(%error, model = %selection.model, "a declared replica may not outlast a restore");
                }
                return;
            }
            Err(error) if last_error.as_ref() == Some(&error) => {}
            Err(error) => {
                tracing::warn!(%error, model = %selection.model, "cannot load a declared replica yet");
                last_error = Some(error);
            }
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
    let keys = weights.declared.keys().await;
    let withdraw = async |key @ (model, version): &Key| {
        let ended_at = weights.saves.ended_at(model, version, Instant::now() + OPEN_TIME).await?;
        // It is compared only now, since it may have been made again while the answer was on its way.
        let entries = weights.declared.lock().await?;
        let ended = entries.get(key).filter(|(declaration, _)| declaration.made_at < ended_at);
        match ended.map(|(declaration, _)| declaration.selection.clone()) {
            Some(selection) => remove(weights, entries, &selection).await,
            None => Ok(()),
        }
    };
    let mut is_settled = true;
    for key in &keys {
        is_settled &= withdraw(key).await.is_ok();
    }
    is_settled
}

fn with_declared(entries: &Entries, selection: Selection) -> Selection {
    let declared =
        entries.get(&key(&selection)).map_or(Some(Vec::new()), |(it, _)| it.selection.shards.clone());
    let all = declared.zip(selection.shards).map(|(old, new)| BTreeSet::from_iter([old, new].concat()));
    Selection { shards: all.map(Vec::from_iter), ..selection }
}

fn key(selection: &Selection) -> Key {
    (selection.model.clone(), selection.version.clone())
}

fn others<'a>(entries: &'a Entries, selection: &Selection) -> impl Iterator<Item = Declaration> + use<'a> {
    let excluded = key(selection);
    entries.iter().filter(move |(key, _)| **key != excluded).map(|(_, (declaration, _))| declaration.clone())
}

fn read(path: &Path) -> io::Result<Vec<Declaration>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}

fn write(path: &Path, declarations: &[Declaration]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(declarations)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().expect("it is in the node's directory"))?.sync_all()
}
