//! The publisher's node: it drives one upload from intent to commit.
//!
//! It works in rounds. Each reads the upload's placement groups afresh, and saves whatever is missing or no longer has two
//! copies that count. So a first attempt, a resumed one, a repeat of a finished one and two at once are all the
//! same code, and a holder that fails or restarts along the way costs one more round.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tensorkeel_catalog::Shipment;
use tensorkeel_core::weights::publish::Offer;
use tensorkeel_core::weights::{
    Blob, Manifest, Model, PlacementGroup, PlacementGroupId, Upload, UploadId, UploadState,
};
use tensorkeel_core::{Error, Member, NodeId, Protocols, Result};
use tensorkeel_protocol::saving::{COPIES, Edit, Hosts, Planned, Safeguard, plan_placement_groups};
use tokio::net::UnixStream;
use tokio::sync::{Mutex, Semaphore};
use tokio::task::spawn_local;
use tracing::{debug, info, warn};

use super::feed::Feed;
use super::models::failed;
use super::order::{Keep, Refusal};
use super::{Saves, blocking};
use crate::engines::Listener;

/// Further publishers wait to be accepted.
const MAX_PUBLISHERS: usize = 16;
/// While one placement group arrives from the publisher, the ones before it travel on to their second holder.
const CONCURRENT_PLACEMENT_GROUPS: usize = 4;
const MAX_ROUNDS: usize = 64;
/// The wait after a round that went wrong, in which this node's list of members can catch up.
const SETBACK_PAUSE: Duration = Duration::from_millis(100);

pub(super) async fn accept(saves: Rc<Saves>, listener: Listener) {
    let seats = std::sync::Arc::new(Semaphore::new(MAX_PUBLISHERS));
    while let Ok(seat) = seats.clone().acquire_owned().await {
        let Ok((socket, caller)) = listener.accept().await else {
            tokio::time::sleep(SETBACK_PAUSE).await;
            continue;
        };
        if let Err(error) = caller {
            debug!(%error, "refused a publisher");
            continue;
        }
        let saves = saves.clone();
        spawn_local(async move {
            if let Err(error) = serve(&saves, socket).await {
                info!(%error, "lost a publisher");
            }
            drop(seat);
        });
    }
}

async fn serve(saves: &Saves, socket: UnixStream) -> io::Result<()> {
    let socket = socket.into_std()?;
    let (feed, offer) = blocking(|| Feed::accept(socket)).await?;
    let (model, version) = (offer.model.clone(), offer.version.clone());
    let outcome = async { Publish::begin(saves, feed.clone(), offer).await?.finish().await }.await;
    match &outcome {
        Ok(upload) => info!(%model, %version, upload.bytes, "saved a version"),
        Err(error) => warn!(%model, %version, %error, "a publish failed"),
    }
    blocking(move || feed.finish(outcome)).await
}

struct Publish<'a> {
    saves: &'a Saves,
    feed: Feed,
    upload: Upload,
    manifest: Manifest,
    /// The placement groups of the model's other versions.
    earlier: Vec<PlacementGroup>,
    /// Placement groups for which this publish has had receipts.
    verified: RefCell<BTreeSet<PlacementGroupId>>,
    /// Processes that have failed this publish, and are not asked again.
    refusals: RefCell<BTreeMap<NodeId, (Member, Refusal)>>,
    /// Processes that have had no room for some placement group.
    no_room: RefCell<BTreeMap<NodeId, (Member, Refusal)>>,
    /// Held for a placement group's first copy, so that no holder waits for the publisher while it serves another.
    first_copy: Mutex<()>,
}

impl<'a> Publish<'a> {
    async fn begin(saves: &'a Saves, feed: Feed, offer: Offer) -> Result<Self> {
        let Offer { protocol, model: name, version, manifest } = offer;
        if !Protocols::OURS.contains(protocol) {
            return Err(Error::Invalid(format!("the node speaks {}, not {}", Protocols::OURS, protocol.0)));
        }
        let (blob, manifest) = blocking(move || (Blob::of(&manifest), Manifest::decode(&manifest))).await;
        let manifest = manifest?;
        if saves.hosts(&BTreeSet::new()).choose([], 0).is_none() {
            return Err(Error::Unavailable(format!(
                "saving weights takes {COPIES} hosts, and the cluster has fewer"
            )));
        }

        let intent = || {
            // The record was read before this look, and is written only if it is unchanged. So however long this node
            // is paused, a delete that follows the publisher's leaving is never followed by its upload.
            if feed.has_left() {
                return Err(publisher_left());
            }
            // Each try has an id of its own, since one whose outcome is unknown may have a tombstone by now.
            Ok(Edit::Begin(Upload {
                id: UploadId(rand::random()),
                model: name.clone(),
                version: version.clone(),
                manifest: blob,
                shards: manifest.shards().len() as u32,
                bytes: manifest.bytes(),
                state: UploadState::Open,
            }))
        };
        let mut model = saves.models.edit(&name, intent, &[]).await.map_err(invisible)?.unwrap_or_default();
        let upload = model.versions.remove(&version).filter(|upload| upload.manifest == blob);
        let upload = upload.ok_or_else(|| Error::Unavailable("etcd did not record the intent".into()))?;
        let earlier = placement_groups_of(saves, &model).await?;
        let (verified, refusals, no_room, first_copy) = Default::default();
        Ok(Self { saves, feed, upload, manifest, earlier, verified, refusals, no_room, first_copy })
    }

    async fn finish(self) -> Result<Upload> {
        let Upload { id, model, version, .. } = &self.upload;
        for _ in 0..MAX_ROUNDS {
            let shipment = self.saves.models.shipment(*id).await?;
            let Some(shipment) = shipment.filter(|it| it.upload.state != UploadState::Deleted) else {
                let what = format!("{model}@{version} was deleted or replaced while it was being published");
                return Err(Error::Conflict(what));
            };
            let (hosts, mut smooth) = (self.hosts(), true);
            let work = self.outstanding(&shipment, &hosts);
            if work.is_empty() {
                match self.commit(&shipment, &hosts).await? {
                    Some(upload) => return Ok(upload),
                    None => smooth = false,
                }
            }

            let saving = stream::iter(work).map(|planned| self.save(&shipment.upload, planned));
            let mut outcomes = saving.buffer_unordered(CONCURRENT_PLACEMENT_GROUPS);
            while let Some(saved) = outcomes.try_next().await? {
                smooth &= saved;
            }
            if !smooth {
                tokio::time::sleep(SETBACK_PAUSE).await;
            }
        }
        Err(self.too_few_hosts())
    }

    /// The placement groups that are missing, that this publish has not yet verified, or that have lost a copy.
    fn outstanding(&self, Shipment { upload, placement_groups }: &Shipment, hosts: &Hosts) -> Vec<Planned> {
        let (me, verified) = (self.saves.replica_writer.me.key, self.verified.borrow());
        let doubtful = |placement_group: &&PlacementGroup| {
            !verified.contains(&placement_group.id) || hosts.counted(placement_group).len() < COPIES
        };
        let again = placement_groups.iter().filter(doubtful).map(|placement_group| Planned {
            placement_group: placement_group.clone(),
            preferred: hosts.preferred(placement_group, me),
            seed: upload.id.0,
        });
        again
            .chain(plan_placement_groups(upload.id, &self.manifest, placement_groups, &self.earlier, me))
            .collect()
    }

    /// Returns whether the placement group was saved. If not, the next round sees to it.
    async fn save(
        &self,
        upload: &Upload,
        Planned { placement_group, preferred, seed }: Planned,
    ) -> Result<bool> {
        let mut turn = Some(self.first_copy.lock().await);
        // One that has no room is passed over for this placement group alone. It keeps the others, and may take more.
        let (mut receipts, mut full) = (Vec::<NodeId>::new(), BTreeSet::new());
        let holders = loop {
            let holders = self.hosts().without(&full).choose(preferred.iter().copied(), seed);
            let holders = holders.ok_or_else(|| self.too_few_hosts())?;
            let Some(holder) = holders.iter().find(|it| !receipts.contains(&it.id)) else { break holders };
            let sources = receipts.iter().map(|id| id.key).chain(preferred.iter().copied());
            let mut order = Keep { supplied: true, ..self.saves.order(upload, &placement_group, sources) };
            // The publisher has every byte, so a source that was silent is not worth another wait.
            order
                .sources
                .retain(|id| !matches!(self.refusals.borrow().get(id), Some((_, Refusal::Silent(_)))));
            let receipt = self.saves.ask(holder.id, order, self.feed.clone()).await;
            if self.feed.is_broken() {
                return Err(publisher_left());
            }
            match receipt {
                Ok(()) => {
                    drop(turn.take());
                    receipts.push(holder.id);
                }
                Err(refusal @ Refusal::NoRoom { .. }) => {
                    warn!(holder = %holder.name, %refusal, "a holder gave no receipt");
                    full.insert(holder.id);
                    self.no_room.borrow_mut().insert(holder.id, (holder.clone(), refusal));
                }
                // One remote holder may have met a fault on the wire. Otherwise the source itself is wrong.
                Err(Refusal::Lacking(blob))
                    if holder.id == self.saves.replica_writer.me || self.was_lacking(blob) =>
                {
                    return Err(self.changed(blob));
                }
                Err(refusal) => {
                    self.shun(holder, refusal);
                    return Ok(false);
                }
            }
        };
        let recorded = self
            .saves
            .models
            .catalog
            .swap_placement_group(upload, &placement_group, &holders)
            .await
            .map_err(failed)?;
        if recorded || placement_group.stamp != 0 {
            self.verified.borrow_mut().insert(placement_group.id);
        }
        Ok(recorded)
    }

    /// Makes the version visible, unless a holder has gone since it gave its receipt.
    async fn commit(&self, shipment: &Shipment, hosts: &Hosts) -> Result<Option<Upload>> {
        let counted =
            shipment.placement_groups.iter().flat_map(|placement_group| hosts.counted(placement_group));
        let holders: BTreeMap<_, _> = counted.map(|member| (member.id, member.clone())).collect();
        let feed = self.feed.clone();
        blocking(move || feed.confirm()).await.map_err(|_| publisher_left())?;

        // The transaction notices a holder that has restarted. This notices one that has died and not yet come back.
        let silent = self.saves.silent_among(holders.keys().copied()).await;
        if Safeguard::PingBeforeCommit.is_on() && !silent.is_empty() {
            silent.iter().for_each(|id| self.shun(&holders[id], Refusal::Silent("after its receipt".into())));
            return Ok(None);
        }
        let (upload, holders) = (&shipment.upload, Vec::from_iter(holders.into_values()));
        let model =
            self.saves.models.edit(&upload.model, || Ok(Edit::Commit(upload.clone())), &holders).await?;
        self.saves.models.remember_placement_groups(shipment);
        self.saves.models.note_on_disk(Duration::MAX).await?;
        Ok(model.and_then(|model| model.resolve(&upload.version).cloned()))
    }

    fn hosts(&self) -> Hosts {
        self.saves.hosts(&self.refusals.borrow().keys().copied().collect())
    }

    fn shun(&self, holder: &Member, refusal: Refusal) {
        warn!(holder = %holder.name, %refusal, "a holder gave no receipt");
        self.refusals.borrow_mut().insert(holder.id, (holder.clone(), refusal));
    }

    fn was_lacking(&self, blob: Blob) -> bool {
        self.refusals.borrow().values().any(|(_, refusal)| *refusal == Refusal::Lacking(blob))
    }

    fn too_few_hosts(&self) -> Error {
        let (refusals, no_room) = (self.refusals.borrow(), self.no_room.borrow());
        let reasons = refusals
            .values()
            .chain(no_room.values())
            .take(4)
            .map(|(member, refusal)| format!("; {}: {refusal}", member.name));
        let text = format!("cannot get {COPIES} hosts to save the weights{}", reasons.collect::<String>());
        let full = refusals.values().any(|(_, refusal)| matches!(refusal, Refusal::Full(_)));
        if full || !no_room.is_empty() { Error::Full(text) } else { Error::Unavailable(text) }
    }

    fn changed(&self, blob: Blob) -> Error {
        let shard = self.manifest.shards().iter().find(|shard| shard.blob == blob);
        let name = shard.map_or("the manifest", |shard| shard.name.as_str());
        Error::Invalid(format!("{name} changed while it was being published"))
    }
}

async fn placement_groups_of(saves: &Saves, model: &Model) -> Result<Vec<PlacementGroup>> {
    let reads = stream::iter(model.versions.values()).map(|upload| saves.models.shipment(upload.id));
    let shipments: Vec<_> = reads.buffered(CONCURRENT_PLACEMENT_GROUPS).try_collect().await?;
    Ok(shipments.into_iter().flatten().flat_map(|shipment| shipment.placement_groups).collect())
}

/// An intent that may have landed changes nothing that a reader can see.
fn invisible(error: Error) -> Error {
    match error {
        Error::Unconfirmed(text) => Error::Unavailable(text),
        error => error,
    }
}

fn publisher_left() -> Error {
    Error::Unavailable("the publisher left".into())
}
