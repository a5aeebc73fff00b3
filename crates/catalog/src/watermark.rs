//! Refusing a store that has gone backwards.
//!
//! An etcd that was restored from a snapshot, or whose member came back with an old disk, forgets
//! acknowledged writes and then issues their tokens a second time. A node notices when the store lacks the latest write
//! that it has seen: see [`crate::history`]. So it does when an answer carries a lower revision than one it has seen, or
//! another cluster's id, or a model that cannot have come from the one it knows. Those need no writer to have signed.
//!
//! Not every node has seen the lost writes. So the node writes its refusal into the store, where every node finds it from
//! then on. It goes with that history: a restore clears it, and the store's latest state never had it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tensorkeel_core::weights::{Model, ModelName, Upload};
use tensorkeel_core::{ClusterId, Digest, NodeKey};
use tokio::sync::watch;

use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::history::{History, Signature};
use crate::keys::{encode, encode_plain};
use crate::model_record::decode_model;
use crate::names::{self, Meaning};
use crate::records::Record;
use crate::{Catalog, CatalogError, Result};

const FILE_NAME: &str = "watermark";
/// A burst of changes costs one write to disk. News of a model waits less, since files may depend on it.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// A bystander's mark rises with every change of the map, which the owners have noted anyway.
const BYSTANDER_SAVE_INTERVAL: Duration = Duration::from_mins(10);
const URGENT_SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// etcd allows 128 operations in a request.
const MODELS_PER_TXN: usize = 100;

/// Fields of the file that signatures have replaced. They keep their place, since the first looks like a signature.
type Retired = (Option<(i64, u32)>, i64);

/// The furthest that a node has seen the store get.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Watermark {
    /// The cluster that the store held.
    pub cluster: ClusterId,
    /// etcd's revision.
    pub revision: i64,
    /// The node has refused the store, and could not write that into it.
    pub has_refused: bool,
    /// The latest record of each model that the node has read.
    models: BTreeMap<ModelName, Bytes>,
    /// The latest write that the node has seen. Earlier releases signed none.
    signature: Option<Signature>,
    /// Records from before restores, the latest first. Any later restore may lack their names again.
    forgotten: Vec<(ModelName, Bytes)>,
    /// Names that these records may lack: those that were loaded, and those that have yet to be saved.
    archived: Vec<Meaning>,
    newly_archived: Vec<Meaning>,
}

impl Watermark {
    pub(crate) fn knows_no_model(&self) -> bool {
        self.models.is_empty() && self.forgotten.is_empty()
    }

    /// Reads the mark in a node's data directory, if there is one.
    pub fn load(data_dir: &Path) -> io::Result<Option<Self>> {
        let path = data_dir.join(FILE_NAME);
        let text = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            // A bad sector is damage like any other.
            Err(error) if error.raw_os_error() == Some(libc::EIO) => Vec::new(),
            text => {
                text.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))?
            }
        };
        let mark = Self::parse(&text).map(|mark| {
            let signature = mark.signature.max(Signature::load(data_dir, mark.cluster));
            Self {
                revision: mark.revision.max(signature.map_or(0, |it| it.revision)),
                signature,
                archived: names::load(data_dir, mark.cluster),
                ..mark
            }
        });
        if mark.is_none() {
            // No worse than an empty disk, which a node must survive anyway.
            tracing::warn!(path = %path.display(), "ignored a damaged watermark");
        }
        Ok(mark)
    }

    /// Replaces the mark in a node's data directory, atomically.
    pub fn save(&self, data_dir: &Path) -> io::Result<()> {
        names::append(data_dir, self.cluster, &self.newly_archived)?;
        let line = format!("{:016x} {}\n", self.cluster.0, self.revision);
        let rest = encode_plain(&(
            self.has_refused,
            &self.models,
            Retired::default(),
            self.signature,
            &self.forgotten,
        ));
        let body = [line.as_bytes(), &rest].concat();
        let draft = data_dir.join(FILE_NAME).with_extension("new");
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&[&body[..], &Digest::of(&body).0].concat())?;
        file.sync_data()?;
        std::fs::rename(draft, data_dir.join(FILE_NAME))?;
        File::open(data_dir)?.sync_all()
    }

    /// Whether a store that passes every check may still be the one that was refused.
    fn is_in_doubt(&self) -> bool {
        self.has_refused && self.signature.is_none()
    }

    /// A line, the rest of the fields and a digest of both. Earlier releases wrote only the line.
    fn parse(file: &[u8]) -> Option<Self> {
        let end = file.iter().position(|&byte| byte == b'\n')?;
        let (cluster, revision) = str::from_utf8(&file[..end]).ok()?.split_once(' ')?;
        let cluster = ClusterId(u64::from_str_radix(cluster, 16).ok()?);
        let (has_refused, models, _, signature, forgotten): (_, _, Retired, _, _) = if file.len() == end + 1 {
            Default::default()
        } else {
            let (body, _) =
                file.split_last_chunk().filter(|(body, digest)| Digest::of(body).0 == **digest)?;
            // The zeros stand in for the last fields, where a mark has none.
            postcard::from_bytes(&[body.get(end + 1..)?, &[0, 0, 0]].concat()).ok()?
        };
        Some(Self {
            cluster,
            revision: revision.parse().ok()?,
            has_refused,
            models,
            signature,
            forgotten,
            archived: Vec::new(),
            newly_archived: Vec::new(),
        })
    }
}

impl Catalog {
    /// The furthest that this process has seen the store get. `None` before it has found its cluster there.
    pub fn watermark(&self) -> Option<Watermark> {
        let guard = &self.guard;
        let has_refused = guard.owes_refusal.load(Ordering::Relaxed);
        if let Some(mark) = &*guard.unmet.borrow() {
            return Some(Watermark { has_refused, ..mark.clone() });
        }
        // The revision comes last, so that it covers the records.
        let (models, signature) = (guard.models.borrow().clone(), guard.history.latest());
        let revision = *guard.revision.borrow();
        let forgotten = guard.forgotten.borrow().clone();
        let (archived, newly_archived) = (Vec::new(), guard.newly_archived.borrow().clone());
        Some(Watermark {
            cluster: guard.cluster()?,
            revision,
            has_refused,
            models,
            signature,
            forgotten,
            archived,
            newly_archived,
        })
    }

    /// Tells a restored store of the names that `mark` knows, and remembers them for the next restore.
    pub(crate) async fn remind(&self, mark: &Watermark) -> Result<()> {
        let earlier = mark.forgotten.iter().filter(|(name, known)| mark.models.get(name) != Some(known));
        let forgotten = Vec::from_iter(mark.models.clone().into_iter().chain(earlier.cloned()));
        for (name, known) in &forgotten {
            self.archive_forgotten(name, &read(known)).await?;
        }
        let mut archived = BTreeMap::<_, Vec<_>>::new();
        for (name, version, manifest) in &mark.archived {
            archived.entry(name).or_default().push((version.clone(), *manifest));
        }
        for (name, versions) in archived {
            for some in versions.chunks(MODELS_PER_TXN) {
                let known = Model { retired: some.iter().cloned().collect(), ..Model::default() };
                self.archive_forgotten(name, &known).await?;
            }
        }
        self.guard.forgotten.send_replace(forgotten);
        Ok(())
    }

    /// Saves the watermark in `data_dir` now and soon after each rise, off this thread. Never returns.
    ///
    /// From this call on, new tokens and acknowledgements wait until they are noted there, or [elsewhere](Self::noted_elsewhere).
    pub fn keep_watermark(self, data_dir: PathBuf) -> impl Future<Output = ()> {
        self.guard.history.expect_notes();
        async move {
            // A note counts only beside a watermark, so one whose watermark was deleted is replaced first.
            self.save_note(&data_dir).await;
            tokio::join!(self.keep_notes(&data_dir), self.save_rises(&data_dir));
        }
    }

    async fn save_rises(&self, data_dir: &Path) {
        let (mut rises, mut news) = (self.guard.revision.subscribe(), self.guard.models.subscribe());
        let mut requests = self.guard.saves_wanted.subscribe();
        loop {
            let wanted = *requests.borrow_and_update();
            rises.mark_unchanged();
            news.mark_unchanged();
            self.save_watermark(data_dir).await;
            self.guard.saves_done.send_replace(wanted);
            let rise = async {
                tokio::time::sleep(SAVE_INTERVAL).await;
                let (mut role, share) = (self.guard.is_bystander.subscribe(), rand::random_range(0.5..1.0));
                drop(
                    tokio::time::timeout(BYSTANDER_SAVE_INTERVAL.mul_f64(share), role.wait_for(|it| !it))
                        .await,
                );
                rises.changed().await
            };
            let urgent = async {
                tokio::time::sleep(URGENT_SAVE_INTERVAL).await;
                news.changed().await
            };
            tokio::select! {
                _ = rise => {}
                _ = urgent => {}
                _ = requests.changed() => {}
            }
        }
    }

    /// Waits until [`Self::keep_watermark`] has tried to save all that has been seen so far.
    pub async fn flush_watermark(&self) {
        self.guard.saves_wanted.send_modify(|wanted| *wanted += 1);
        let wanted = *self.guard.saves_wanted.borrow();
        drop(self.guard.saves_done.subscribe().wait_for(|&done| done >= wanted).await);
    }

    /// Succeeds once this node's disk has the name of the saved `upload`. It does not need the store.
    pub async fn note_name_here(&self, upload: Upload) -> Result<()> {
        let name = (upload.model, upload.version, upload.manifest);
        self.guard
            .newly_archived
            .send_modify(|names| names.extend((!names.contains(&name)).then(|| name.clone())));
        self.flush_watermark().await;
        match self.guard.newly_archived.borrow().contains(&name) {
            true => Err(CatalogError::Unavailable("this node cannot save its watermark".into())),
            false => Ok(()),
        }
    }

    /// The latest record of `name` that this node has read.
    pub fn known_model(&self, name: &ModelName) -> Model {
        self.guard.models.borrow().get(name).map(read).unwrap_or_default()
    }

    /// Saves the watermark in `data_dir` once, off this thread.
    pub async fn save_watermark(&self, data_dir: &Path) {
        let (Some(mark), data_dir) = (self.watermark(), data_dir.to_owned()) else { return };
        let (history, signed_at) = (&self.guard.history, mark.signature.map_or(0, |it| it.revision));
        let saved =
            tokio::task::spawn_blocking(move || mark.save(&data_dir).map(|()| mark.newly_archived)).await;
        match saved {
            Ok(Ok(names)) => {
                let names = BTreeSet::from_iter(names);
                self.guard.newly_archived.send_modify(|all| all.retain(|it| !names.contains(it)));
                history.has_watermark.store(true, Ordering::Relaxed);
                history.note_saved(signed_at);
            }
            Ok(Err(error)) => tracing::warn!(%error, "could not save the watermark"),
            Err(_) => {}
        }
    }

    /// Whether a node with `mark`, if that is of the store's cluster, would find that it has gone backwards.
    ///
    /// Unlike joining, this writes nothing.
    pub async fn has_gone_backwards(&self, mark: Option<&Watermark>) -> Result<bool> {
        let reply = self.transact(vec![Op::get(self.keys.refusal())]).await?;
        let Some(mark) = mark.filter(|_| reply.records.is_empty()) else {
            return Ok(!reply.records.is_empty());
        };
        if let Some(signature) = mark.signature
            && self.has_write(signature).await? == Some(false)
        {
            return Ok(true);
        }
        let (models, none) = (self.models().await?, Model::default());
        for (name, known) in &mark.models {
            if !self.has_kept(name, models.get(name).unwrap_or(&none), &read(known)).await? {
                return Ok(true);
            }
        }
        Ok(mark.is_in_doubt() || reply.revision < mark.revision)
    }

    /// Takes up what an earlier life saw of the cluster to which the guard is bound, and holds the store to it.
    pub(crate) async fn resume(&self, mark: &Watermark) -> Result<()> {
        self.guard.unmet.send_replace(Some(mark.clone()));
        self.guard.history.has_watermark.store(true, Ordering::Relaxed);
        self.guard.owes_refusal.fetch_or(mark.has_refused, Ordering::Relaxed);
        self.guard.observe(mark.revision);
        self.guard.forgotten.send_replace(mark.forgotten.clone());
        mark.signature.into_iter().for_each(|signature| self.witness(signature));
        self.guard.models.send_modify(|known| known.clone_from(&mark.models));
        // The revision is checked even if there is no model, and before anything is written.
        self.get(self.keys.cluster()).await?;
        for models in Vec::from_iter(&mark.models).chunks(MODELS_PER_TXN) {
            let reads = models.iter().map(|(name, _)| Op::get(self.keys.model(name)));
            let records = self.transact(reads.collect()).await?.records;
            for &(name, known) in models {
                let key = self.keys.model(name);
                self.admit_model(name, Some(known), records.iter().find(|it| it.key == key)).await?;
            }
        }
        if mark.is_in_doubt() {
            return Err(self.guard.refuse(format!(
                "this node has refused it before, and cannot tell whether its latest state is back (if it is, \
                 delete `{FILE_NAME}` in this node's data directory)"
            )));
        }
        self.guard.owes_refusal.store(false, Ordering::Relaxed);
        self.guard.unmet.send_replace(None);
        Ok(())
    }

    /// Applies `ops` as [`Self::transact`] does, and returns the record of the model `name` afterwards, with
    /// what they have read.
    pub(crate) async fn transact_on_model(
        &self,
        name: &ModelName,
        mut ops: Vec<Op>,
    ) -> Result<(Model, Vec<KeyValue>)> {
        // Taken before the request, since calls that overlap may be answered in any order.
        let floor = self.guard.models.borrow().get(name).cloned();
        let key = self.keys.model(name);
        let horizon = self.own_horizon(name);
        ops.extend([key.clone()].into_iter().chain(horizon.clone()).map(Op::get));
        let mut records = self.transact(ops).await?.records;
        if let Some(horizon) = records.pop_if(|record| Some(&record.key) == horizon.as_ref()) {
            self.remove_horizon(horizon.key).await?;
        }
        let record = records.pop_if(|record| record.key == key);
        Ok((self.admit_model(name, floor.as_ref(), record.as_ref()).await?, records))
    }

    async fn admit_model(
        &self,
        name: &ModelName,
        floor: Option<&Bytes>,
        record: Option<&KeyValue>,
    ) -> Result<Model> {
        let model = record.map_or(Ok(Model::default()), decode_model)?;
        if floor == record.map(|record| &record.value) {
            return Ok(model);
        }
        if let Some(floor) = floor
            && !self.has_kept(name, &model, &read(floor)).await?
        {
            return Err(self
                .condemn(format!("it has lost a change of {name} that this node has seen"))
                .await);
        }
        self.guard.models.send_if_modified(|known| {
            let earlier = known.get(name).map(read).unwrap_or_default();
            let is_news = model.generation > earlier.generation;
            if is_news {
                let meaning = |version| earlier.meaning_of(&version).map(|it| (name.clone(), version, it));
                let gone = model.archived_since(&earlier).into_iter().filter_map(meaning);
                self.guard.newly_archived.send_modify(|names| names.extend(gone));
                known.insert(name.clone(), encode(&model));
            }
            is_news
        });
        Ok(model)
    }

    /// Refuses the store, which holds this cluster but has lost some of its writes, and has all other nodes do so.
    pub(crate) async fn condemn(&self, reason: String) -> CatalogError {
        let is_first = self.guard.refusal.get().is_none();
        let refusal = self.guard.refuse(reason.clone());
        let Some(founding) = self.guard.founding().filter(|_| is_first) else { return refusal };
        let ours = Compare::value(self.keys.cluster(), founding);
        // A late or repeated request may reach the store's latest state, and must not spoil it.
        let lacks = |it: Signature| Compare::modified_before(self.keys.signature(it.writer), it.revision);
        let compare = self.guard.history.latest().map(lacks).into_iter().chain([ours]);
        let (this, write) =
            (self.clone(), Txn::when(compare, [Op::put(self.keys.refusal(), reason.into())], []));
        // In a task, because the caller may give up.
        let record = tokio::spawn(async move {
            let is_recorded = this.etcd.call(write).await.is_ok();
            this.guard.owes_refusal.store(!is_recorded, Ordering::Relaxed);
            this.guard.models.send_modify(|_| {});
        });
        drop(record.await);
        refusal
    }
}

/// Checks every answer of the store against what came before.
#[derive(Default)]
pub(crate) struct Guard {
    cluster: OnceLock<(ClusterId, Bytes)>,
    /// The node as which this process has joined.
    pub(crate) member: OnceLock<NodeKey>,
    pub(crate) is_bystander: watch::Sender<bool>,
    revision: watch::Sender<i64>,
    /// Its receivers are also told when `owes_refusal` has changed.
    models: watch::Sender<BTreeMap<ModelName, Bytes>>,
    forgotten: watch::Sender<Vec<(ModelName, Bytes)>>,
    newly_archived: watch::Sender<Vec<Meaning>>,
    pub(crate) history: History,
    /// An earlier life's mark, until the store has met it. What a refused store says must not raise the mark.
    unmet: watch::Sender<Option<Watermark>>,
    /// How many flushes have been asked for, and how many of those a finished save has covered.
    saves_wanted: watch::Sender<u64>,
    saves_done: watch::Sender<u64>,
    refusal: OnceLock<CatalogError>,
    pub(crate) owes_refusal: AtomicBool,
}

impl Guard {
    /// Ties all later calls to the cluster with this founding record.
    pub(crate) fn bind(&self, cluster: ClusterId, record: &[u8]) {
        self.cluster.get_or_init(|| (cluster, Bytes::copy_from_slice(record)));
    }

    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().map(|(id, _)| *id)
    }

    pub(crate) fn founding(&self) -> Option<Bytes> {
        self.cluster.get().map(|(_, record)| record.clone())
    }

    /// The least revision with which a request that starts now may be answered.
    pub(crate) fn floor(&self) -> Result<i64> {
        self.refusal.get().cloned().map_or_else(|| Ok(*self.revision.borrow()), Err)
    }

    pub(crate) fn observe(&self, revision: i64) {
        self.revision.send_if_modified(|highest| {
            let rose = revision > *highest;
            *highest = revision.max(*highest);
            rose
        });
    }

    /// Refuses the store for the life of this process.
    pub(crate) fn refuse(&self, reason: String) -> CatalogError {
        let refusal = self.refusal.get_or_init(|| {
            let error = CatalogError::Regressed(reason);
            tracing::error!("{error}");
            error
        });
        refusal.clone()
    }
}

fn read(known: &Bytes) -> Model {
    Model::read(known).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_shard_in_a_mark_from_before_signatures_is_not_taken_for_one() {
        let fields = encode_plain(&(false, BTreeMap::<ModelName, Bytes>::new(), Some((40i64, 1u32 << 30))));
        for latest_write in [Bytes::new(), encode_plain(&41i64)] {
            let body = [b"0000000700000001 42\n", &fields[..], &latest_write].concat();

            let mark = Watermark::parse(&[&body[..], &Digest::of(&body).0].concat()).unwrap();

            assert_eq!((mark.revision, mark.signature), (42, None));
        }
    }

    #[test]
    fn a_mark_on_a_bad_sector_counts_as_none() {
        let dir = tempfile::tempdir().unwrap();
        // Nothing is mapped at address zero, so a read gives EIO.
        std::os::unix::fs::symlink("/proc/self/mem", dir.path().join(FILE_NAME)).unwrap();

        assert_eq!(Watermark::load(dir.path()).unwrap(), None);
    }

    #[test]
    fn a_model_that_an_earlier_release_has_noted_without_its_tail_is_no_other_history() {
        let noted = Model { generation: 2, ..Model::default() };
        let whole = Model { saved_in: [("1".parse().unwrap(), 2)].into(), ..noted.clone() };

        assert!(whole.follows(&noted) && !noted.follows(&whole));
    }

    #[test]
    fn a_mark_of_an_earlier_release_is_read_and_one_with_a_flipped_bit_is_not() {
        let (dir, old) = (tempfile::tempdir().unwrap(), Watermark::parse(b"0000000700000001 42\n").unwrap());
        let models = [("m".parse().unwrap(), "x".into())].into();
        let signature = Some(Signature { revision: 41, writer: 7 });
        let mark = Watermark { has_refused: true, models, signature, ..old };
        mark.save(dir.path()).unwrap();
        let file = std::fs::read(dir.path().join(FILE_NAME)).unwrap();
        assert_eq!((mark.revision, Watermark::parse(&file)), (42, Some(mark)));

        for at in 0..file.len() {
            let mut changed = file.clone();
            changed[at] ^= 1;
            assert_eq!(Watermark::parse(&changed), None, "byte {at}");
        }
    }
}
