//! The catalog as this node reads and edits it, and what it remembers for when etcd is away.
//!
//! The memory starts empty in every life of the node, so an old disk can never make it name a deleted version.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::OptionFuture;
use tensorkeel_catalog::{Catalog, CatalogError, Matter, Shipment};
use tensorkeel_core::engine::{ModelsRequest, Response};
use tensorkeel_core::weights::{
    Located, Model, ModelName, Moment, PlacementGroup, Upload, UploadId, UploadState, VersionName,
};
use tensorkeel_core::{Error, Member, NodeId, Result};
use tensorkeel_protocol::saving::Edit;
use tokio::time::{Instant, timeout_at};

use super::disclaimers::Disclaimers;
use crate::jury::Juror;

/// How often a lookup may lose a race before it gives up.
const RACES: usize = 16;
/// The same for an edit, which races with every publisher of its model.
const EDIT_RACES: u32 = 64;
/// The shortest pause between two looks for another's edit.
const MIN_BACKOFF: Duration = Duration::from_millis(2);
/// The longest pause after a lost race.
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// How long a lookup that has an answer from memory waits for each of etcd's, however earlier lookups have fared.
const TIMEOUT: Duration = Duration::from_secs(2);
/// One disk that hangs must not keep a change that has been made from being acknowledged.
const RECORD_TIMEOUT: Duration = Duration::from_secs(1);

/// The models of the cluster.
pub(crate) struct Models {
    pub(super) catalog: Catalog,
    pub(super) disclaimers: Disclaimers,
    juror: Rc<Juror>,
    known: RefCell<BTreeMap<ModelName, Known>>,
}

#[derive(Default)]
struct Known {
    model: Model,
    placement_groups: BTreeMap<UploadId, Vec<PlacementGroup>>,
}

impl Models {
    pub(crate) fn new(me: NodeId, catalog: Catalog, juror: Rc<Juror>) -> Self {
        Self { disclaimers: Disclaimers::new(me, catalog.clone()), catalog, juror, known: RefCell::default() }
    }

    /// `lost` is awaited only if the request asks for that.
    pub(super) async fn serve(
        &self,
        request: ModelsRequest,
        lost: impl Future<Output = Result<Vec<Upload>>>,
        deadline: Instant,
    ) -> Result<Response> {
        let (name, before, generation, edit) = match request {
            ModelsRequest::List => {
                return Ok(Response::Models(within(deadline, self.catalog.models()).await?.map_err(failed)?));
            }
            ModelsRequest::Lost => return Ok(Response::Lost(within(deadline, lost).await??)),
            ModelsRequest::Locate { model, version } => {
                return Ok(Response::Located(Box::new(self.locate(&model, &version, deadline).await?)));
            }
            ModelsRequest::Alias { model, alias, target, generation } => {
                // Fails while nothing is written yet, so that an outage is reported as retryable.
                let before = within(deadline, self.read(&model)).await??;
                if let Some(target) = &target
                    && let Some(upload) = before.resolve(&target.version)
                {
                    upload.check_digest(target.digest)?;
                }
                (model, before, generation, Edit::Alias { alias, target: target.map(|it| it.version) })
            }
            ModelsRequest::Delete { model, version, generation } => {
                let before = within(deadline, self.read(&model)).await??;
                let upload = before.versions.get(&version).cloned();
                let upload =
                    upload.ok_or_else(|| Error::Miss(format!("{model} has no version {version}")))?;
                (model, before, generation, Edit::Delete(upload, self.catalog.era()))
            }
        };
        within(deadline, self.check_name(&name, &before, &edit)).await??;
        let Some(next) = edit.apply(&name, &before)?.or_else(|| edit.fence(&before)) else {
            return Ok(Response::Done);
        };
        // The write rests on a reading that its caller has seen, so whatever that caller does next voids it.
        if generation != Some(before.generation) {
            return Ok(Response::Generation(before.generation));
        }
        let swap = timeout_at(
            deadline,
            self.catalog.claim_model_swap(&name, &before, &next.model, &next.uploads, &[]),
        );
        let after = swap.await.map_err(|_| Error::Unconfirmed("etcd did not answer in time".into()))?;
        let (after, is_own) = after.map_err(|error| Error::Unconfirmed(error.to_string()))?;
        self.remember(&name, &after);
        // Of two callers that delete one version at once, the second is answered as if it had come later.
        if edit.apply(&name, &after)?.is_some() || matches!(edit, Edit::Delete(..)) && !is_own {
            return Ok(Response::Generation(after.generation));
        }
        let noting = self.note_on_disk(Some(Matter::Model(name.clone())), (deadline - Instant::now()) / 2);
        let noted = timeout_at(deadline, noting).await;
        noted.map_err(|_| Error::Unconfirmed("no node's disk has noted the change in time".into()))??;
        if matches!(edit, Edit::Alias { .. }) {
            self.juror.announce_move(&name, deadline).await?;
        }
        Ok(Response::Done)
    }

    /// Comes before an acknowledgement, so that some node notices if etcd forgets the change.
    ///
    /// This node's disk also gets the model's record, if it takes that within `patience`.
    pub(super) async fn note_on_disk(&self, change: Option<Matter>, patience: Duration) -> Result<()> {
        let elsewhere = OptionFuture::from(change.map(|it| self.catalog.consult(it)));
        let record = tokio::time::timeout(patience.min(RECORD_TIMEOUT), self.catalog.flush_watermark());
        let (_, noted, elsewhere) = tokio::join!(record, self.catalog.await_note_of_change(), elsewhere);
        noted.and(elsewhere.unwrap_or(Ok(()))).map_err(|error| Error::Unconfirmed(error.to_string()))
    }

    /// Every way to open a version begins here.
    pub(super) async fn locate(
        &self,
        name: &ModelName,
        version: &VersionName,
        by: Instant,
    ) -> Result<Located> {
        let located = self.look_up_or_recall(name, version, by).await?;
        within(by, self.disclaimers.retract(name, &located.upload.version)).await?.map_err(failed)?;
        Ok(located)
    }

    /// Tells etcd of those `unused` versions that this node could not open without it.
    pub(super) async fn disclaim(&self, name: &ModelName, mut unused: BTreeSet<VersionName>) -> Result<()> {
        unused.retain(|version| self.recall(name, version).is_none());
        self.disclaimers.write(name, unused).await.map_err(failed)
    }

    async fn look_up_or_recall(
        &self,
        name: &ModelName,
        version: &VersionName,
        by: Instant,
    ) -> Result<Located> {
        match self.look_up(name, version, by).await {
            Err(error @ Error::Unavailable(_)) => {
                let located = self.recall(name, version).ok_or_else(|| error.clone())?;
                let Located { upload, read_at, .. } = &located;
                let confirm = || self.juror.confirms(name, version, &upload.version, read_at.generation);
                if upload.version != *version && !within(by, confirm()).await? {
                    return Err(Error::Unavailable(format!(
                        "{error}, and the other nodes do not confirm the alias"
                    )));
                }
                tracing::warn!(model = %name, %version, %error, "answered a lookup from memory");
                Ok(located)
            }
            outcome => outcome,
        }
    }

    /// Waits until somebody else has applied `edit`, and returns the record. It fails once the edit would.
    pub(super) async fn await_edit(
        &self,
        name: &ModelName,
        edit: impl Fn() -> Result<Edit>,
    ) -> Result<Model> {
        let began = Instant::now();
        loop {
            let (model, edit) = (self.read(name).await?, edit()?);
            self.check_name(name, &model, &edit).await?;
            if edit.apply(name, &model)?.is_none() {
                return Ok(model);
            }
            tokio::time::sleep((began.elapsed() / 2).clamp(MIN_BACKOFF, MAX_BACKOFF)).await;
        }
    }

    /// Applies the edit that `edit` gives after each reading of the record, and returns the record afterwards.
    ///
    /// `None` means that nothing was written, because one of `holders` has changed.
    pub(super) async fn edit(
        &self,
        name: &ModelName,
        edit: impl Fn() -> Result<Edit>,
        holders: &[Member],
    ) -> Result<Option<Model>> {
        let mut before = self.read(name).await?;
        for race in 0..EDIT_RACES {
            let (edit, began) = (edit()?, Instant::now());
            self.check_name(name, &before, &edit).await?;
            let next = edit.apply(name, &before)?.or_else(|| edit.fence(&before).filter(|_| race == 0));
            let Some(next) = next else { return Ok(Some(before)) };
            let swap = self.catalog.swap_model(name, &before, &next.model, &next.uploads, holders);
            let after = swap.await.map_err(|error| Error::Unconfirmed(error.to_string()))?;
            self.remember(name, &after);
            if after == before {
                return Ok(None);
            }
            if edit.apply(name, &after)?.is_none() {
                return Ok(Some(after));
            }
            // Only one wins each time, so the others must spread out until they no longer meet.
            let backoff = began.elapsed().saturating_mul(2u32.saturating_pow(race)).min(MAX_BACKOFF);
            tokio::time::sleep(backoff.mul_f64(rand::random())).await;
            before = self.read(name).await.map_err(|error| Error::Unconfirmed(error.to_string()))?;
        }
        Err(Error::Unconfirmed(format!("the record of {name} keeps changing")))
    }

    pub(super) async fn read(&self, name: &ModelName) -> Result<Model> {
        let model = self.catalog.model(name).await.map_err(failed)?;
        self.remember(name, &model);
        Ok(model)
    }

    pub(super) async fn with_archived(
        &self,
        name: &ModelName,
        model: &Model,
        version: &VersionName,
    ) -> Result<Model> {
        self.catalog.with_archived(name, model, std::slice::from_ref(version)).await.map_err(failed)
    }

    /// Fails if `edit` would give another meaning to a name that is archived.
    async fn check_name(&self, name: &ModelName, before: &Model, edit: &Edit) -> Result<()> {
        let Some(version) = edit.new_name(before) else { return Ok(()) };
        edit.apply(name, &self.with_archived(name, before, version).await?).map(drop)
    }

    pub(super) async fn shipment(&self, id: UploadId) -> Result<Option<Shipment>> {
        self.catalog.shipment(id).await.map_err(failed)
    }

    /// Keeps the placement groups of a version for lookups, until its model is next seen without it.
    pub(super) fn remember_placement_groups(&self, Shipment { upload, placement_groups, .. }: &Shipment) {
        self.known
            .borrow_mut()
            .entry(upload.model.clone())
            .or_default()
            .placement_groups
            .insert(upload.id, placement_groups.clone());
    }

    /// The upload `id` as it was last read.
    pub(super) fn recall_shipment(&self, id: UploadId) -> Option<Shipment> {
        self.known.borrow().values().find_map(|known| {
            let placement_groups = known.placement_groups.get(&id)?.clone();
            let upload = known.model.versions.values().find(|upload| upload.id == id)?.clone();
            Some(Shipment { upload, placement_groups, revision: 0 })
        })
    }

    async fn look_up(&self, name: &ModelName, version: &VersionName, by: Instant) -> Result<Located> {
        // Half of the caller's time is left for loading what is recalled.
        let halfway = by - (by - Instant::now()) / 2;
        let patience =
            || if self.recall(name, version).is_some() { halfway.min(Instant::now() + TIMEOUT) } else { by };
        for _ in 0..RACES {
            let model = within(patience(), self.read(name)).await??;
            let Some(upload) = model.resolve(version) else {
                within(by, self.catalog.confirm_history()).await?.map_err(failed)?;
                return Err(Error::Miss(format!("{name}@{version} is not saved")));
            };
            // Otherwise it was deleted between the two reads, and an alias may already name its successor.
            let shipment = within(patience(), self.shipment(upload.id)).await??;
            if let Some(saved) = shipment.filter(|it| it.upload.state == UploadState::Saved) {
                self.remember_placement_groups(&saved);
                return Ok(Located {
                    upload: saved.upload,
                    placement_groups: saved.placement_groups,
                    read_at: self.moment_of(&model),
                    stale: false,
                });
            }
        }
        Err(Error::Unavailable(format!("the record of {name} keeps changing")))
    }

    pub(super) fn moment_of(&self, model: &Model) -> Moment {
        Moment { era: self.catalog.era(), generation: model.generation }
    }

    fn remember(&self, name: &ModelName, model: &Model) {
        // Reads that overlap may be answered in any order.
        let mut known = self.known.borrow_mut();
        if model.generation > known.get(name).map_or(0, |known| known.model.generation) {
            let known = known.entry(name.clone()).or_default();
            known.placement_groups.retain(|id, _| model.versions.values().any(|upload| upload.id == *id));
            known.model = model.clone();
        }
    }

    fn recall(&self, name: &ModelName, version: &VersionName) -> Option<Located> {
        let known = self.known.borrow();
        let upload = known.get(name)?.model.resolve(version)?.clone();
        Some(Located {
            placement_groups: known[name].placement_groups.get(&upload.id)?.clone(),
            upload,
            read_at: self.moment_of(&known[name].model),
            stale: true,
        })
    }
}

/// For a call that wrote nothing, or nothing that a caller could see.
pub(super) fn failed(error: CatalogError) -> Error {
    Error::Unavailable(error.to_string())
}

pub(super) async fn within<T>(deadline: Instant, read: impl Future<Output = T>) -> Result<T> {
    timeout_at(deadline, read).await.map_err(|_| Error::Unavailable("etcd did not answer in time".into()))
}
