//! What a holder does unasked: it reconciles, repairs, scrubs, hands over when it drains, and deletes.
//!
//! There is no central repairer. Each node looks after the parcels of which it has files, and watches the nodes
//! that it shares them with. A node that lost its disk needs to know nothing: its partners see its new incarnation.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use tensorkeel_catalog::{Shipment, Touched};
use tensorkeel_core::weights::{Parcel, ParcelId, Upload, UploadId, UploadState};
use tensorkeel_core::{Member, NodeId, Result};
use tensorkeel_protocol::saving::{Edit, Safeguard};
use tokio::time::{Instant, sleep_until};
use tracing::{debug, info, warn};

use super::disk::ParcelLock;
use super::order::{Patient, Refusal};
use super::partners::Partners;
use super::{Saves, blocking};
use crate::Upkeep;

/// Partners are pinged, and failed work is tried again, at least this often.
const LONGEST_TICK: Duration = Duration::from_secs(5);
const SHORTEST_TICK: Duration = Duration::from_millis(100);
const CONCURRENT_PARCELS: usize = 4;
/// The most that scrubbing reads, on average.
const SCRUB_BYTES_PER_S: f64 = 16e6;

/// What this node holds, for its status.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Tally {
    /// Shards of which this node is a listed holder.
    pub(crate) saved_shards: u64,
    /// Those of them that have too few copies that count, or damage here that could not be mended.
    pub(crate) unsettled_shards: u64,
}

pub(super) struct Steward {
    saves: Rc<Saves>,
    upkeep: Upkeep,
    /// The uploads of which the disk has files, as they were last read.
    uploads: BTreeMap<UploadId, Followed>,
    partners: Partners,
    /// Parcels whose files here must be verified and mended.
    suspect: BTreeSet<ParcelId>,
    /// Those of them for which that has failed.
    unmended: BTreeSet<ParcelId>,
    /// Parcels that are left alone until the next tick, because work on them has failed.
    resting: BTreeSet<ParcelId>,
    /// The parcel that was scrubbed last, and when the next is due.
    scrub: (Option<ParcelId>, Instant),
}

struct Followed {
    /// `None` if it is unread, or etcd has no record of it. That is no reason to delete anything.
    shipment: Option<Shipment>,
    /// The record may have changed since.
    outdated: bool,
    read_at: Instant,
}

/// Why work on a parcel ended early.
enum Setback {
    Refused(NodeId, Refusal),
    /// Another writer won, a holder restarted, or etcd did not answer.
    NotRecorded,
}

impl Steward {
    pub(super) fn new(saves: Rc<Saves>, upkeep: Upkeep) -> Self {
        let (uploads, suspect, unmended, resting) = Default::default();
        Self {
            saves,
            upkeep,
            uploads,
            partners: Partners::new(upkeep.repair_after),
            suspect,
            unmended,
            resting,
            scrub: (None, Instant::now()),
        }
    }

    pub(super) async fn run(mut self) {
        loop {
            if self.saves.disk().parcels().is_empty() {
                self.saves.disk().changed().await;
            } else {
                self.tend().await;
            }
        }
    }

    /// Returns once the disk is empty.
    async fn tend(&mut self) {
        let saves = self.saves.clone();
        let mut touches = saves.models.catalog.watch_uploads();
        let (mut next_tick, mut pace) = (Instant::now(), SHORTEST_TICK);
        self.scrub.1 = Instant::now() + self.upkeep.scrub_interval;
        loop {
            if next_tick <= Instant::now() {
                self.resting.clear();
                self.ping_partners().await;
                pace = self.tick().min(pace * 2);
                next_tick = Instant::now() + pace;
            }
            while let Some(touched) = touches.next().now_or_never().flatten() {
                self.outdate(&touched);
            }
            if let Err(error) = self.reconcile().await {
                debug!(%error, "cannot read the catalog of weights");
            }
            self.schedule_scrub().await;
            if self.work().await {
                continue;
            }
            if self.uploads.is_empty() {
                return;
            }
            tokio::select! {
                Some(touched) = touches.next() => self.outdate(&touched),
                () = saves.disk().changed() => {}
                () = saves.members_changed.notified() => {
                    // A member that has just joined may not be serving yet, so ticks start fast and slow down.
                    self.resting.clear();
                    pace = SHORTEST_TICK;
                    next_tick = next_tick.min(Instant::now() + pace);
                }
                () = sleep_until(next_tick.min(self.scrub.1)) => {}
            }
        }
    }

    fn tick(&self) -> Duration {
        LONGEST_TICK.min(self.upkeep.repair_after / 4)
    }

    fn outdate(&mut self, touched: &Touched) {
        for (id, followed) in &mut self.uploads {
            followed.outdated |= !matches!(touched, Touched::These(ids) if !ids.contains(id));
        }
    }

    /// Reads the records of what is on the disk, and acts on tombstones and abandoned uploads.
    async fn reconcile(&mut self) -> Result<()> {
        let (models, held) = (&self.saves.models, self.saves.disk().parcels());
        let ids: BTreeSet<_> = held.iter().map(|parcel| parcel.upload).collect();
        self.uploads.retain(|id, _| ids.contains(id));
        self.suspect.retain(|parcel| held.contains(parcel));
        self.unmended.retain(|parcel| self.suspect.contains(parcel));
        for &id in &ids {
            self.uploads.entry(id).or_insert(Followed {
                shipment: None,
                outdated: true,
                read_at: Instant::now(),
            });
        }
        for (&id, followed) in &mut self.uploads {
            if followed.outdated {
                let shipment = models.shipment(id).await?;
                if let Some(shipment) = &shipment {
                    models.remember_parcels(shipment);
                    models.read(&shipment.upload.model).await?;
                } else {
                    warn!(upload = %id, "keeping weights of which etcd has no record");
                }
                *followed = Followed { shipment, outdated: false, read_at: Instant::now() };
            }
            let upload = followed.shipment.as_ref().map(|shipment| &shipment.upload);
            if let Some(upload) = upload.filter(|upload| upload.state == UploadState::Open)
                && followed.read_at.elapsed() >= self.upkeep.abandon_after
            {
                info!(%upload.model, %upload.version, "giving up an abandoned upload");
                models.edit(&upload.model, || Edit::Abandon(upload.clone()), &[]).await?;
                followed.outdated = true;
            } else if upload
                .map_or(!Safeguard::DeleteOnlyOnTombstone.is_on(), |it| it.state == UploadState::Deleted)
            {
                for &parcel in held.iter().filter(|parcel| parcel.upload == id) {
                    // A parcel that is locked is found again at the next tick.
                    if let Some(lock) = self.saves.disk().try_lock(parcel) {
                        remove(lock).await;
                    }
                }
            }
        }
        Ok(())
    }

    /// The parcels of saved versions of which the disk has files. An open upload is its publisher's concern.
    fn saved(&self) -> Vec<(&Upload, &Parcel)> {
        let held = BTreeSet::from_iter(self.saves.disk().parcels());
        let shipments = self.uploads.values().filter_map(|followed| followed.shipment.as_ref());
        shipments
            .filter(|shipment| shipment.upload.state == UploadState::Saved)
            .flat_map(|shipment| shipment.parcels.iter().map(|parcel| (&shipment.upload, parcel)))
            .filter(|(_, parcel)| held.contains(&parcel.id))
            .collect()
    }

    async fn ping_partners(&mut self) {
        let partners = self.saved().into_iter().flat_map(|(_, parcel)| &parcel.holders).map(|id| id.key);
        let silent = self.saves.silent_among(self.saves.processes(partners)).await;
        self.partners.note_silent(silent);
    }

    /// Puts the next parcel under suspicion when its turn has come.
    async fn schedule_scrub(&mut self) {
        let ((last, due), saved) = (self.scrub, self.saved());
        if Instant::now() < due {
            return;
        }
        let Some((_, parcel)) = saved.iter().find(|(_, parcel)| Some(parcel.id) > last).or(saved.first())
        else {
            self.scrub.1 = Instant::now() + self.upkeep.scrub_interval;
            return;
        };
        let (id, blobs, disk) = (parcel.id, parcel.blobs.clone(), self.saves.disk().clone());
        let reading = Duration::from_secs_f64(
            blobs.iter().map(|blob| blob.len as f64).sum::<f64>() / SCRUB_BYTES_PER_S,
        );
        self.scrub =
            (Some(id), Instant::now() + reading.max(self.upkeep.scrub_interval / saved.len() as u32));
        blocking(move || disk.forget_cached(id, &blobs)).await;
        self.suspect.insert(id);
    }

    /// Mends or settles a few parcels. Returns whether there were any.
    async fn work(&mut self) -> bool {
        self.suspect.extend(self.saves.disk().take_damaged());
        let (saves, me, hosts, saved) =
            (&*self.saves, self.saves.keeper.me, self.saves.hosts(&self.partners.given_up()), self.saved());
        let (mut tally, mut jobs) = (Tally::default(), Vec::new());
        for (upload, parcel) in saved {
            let listed = parcel.holders.iter().any(|id| id.key == me.key);
            let (unsettled, suspect) = (hosts.is_unsettled(parcel, me), self.suspect.contains(&parcel.id));
            if listed {
                tally.saved_shards += parcel.blobs.len() as u64;
                let is_short = unsettled || self.unmended.contains(&parcel.id);
                tally.unsettled_shards += u64::from(is_short) * parcel.blobs.len() as u64;
            }
            // An unlisted copy that was just written is probably about to be listed by whoever ordered it.
            let free = listed || saves.disk().has_rested(parcel.id, self.tick());
            if !free || jobs.len() == CONCURRENT_PARCELS || self.resting.contains(&parcel.id) {
                continue;
            }
            // Receipts for a record that may have changed would be wasted.
            let holders = (unsettled && !self.uploads[&upload.id].outdated)
                .then(|| hosts.repair(parcel, me.key))
                .flatten();
            if holders.is_some() || suspect {
                jobs.push(async move {
                    let outcome = match &holders {
                        Some(holders) => settle(saves, upload, parcel, holders).await,
                        None => mend(saves, upload, parcel).await,
                    };
                    (parcel.id, parcel.holders.clone(), holders.is_some(), outcome)
                });
            }
        }
        if self.uploads.values().all(|followed| followed.shipment.is_some() || !followed.outdated) {
            saves.tally.set(tally);
        }

        let outcomes = join_all(jobs).await;
        let worked = !outcomes.is_empty();
        for (parcel, listed, settled, outcome) in outcomes {
            self.learn(parcel, &listed, settled, outcome);
        }
        worked
    }

    fn learn(&mut self, parcel: ParcelId, listed: &[NodeId], settled: bool, outcome: Result<(), Setback>) {
        if let Some(followed) = self.uploads.get_mut(&parcel.upload) {
            followed.outdated |= settled;
        }
        self.unmended.extend((!settled && outcome.is_err()).then_some(parcel));
        match outcome {
            Ok(()) => drop(self.suspect.remove(&parcel)),
            Err(Setback::NotRecorded) => {}
            // A listed holder that is silent has its grace, and a lack of sources is not the holder's fault.
            Err(Setback::Refused(holder, Refusal::Silent(_)))
                if listed.iter().any(|id| id.key == holder.key) => {}
            Err(Setback::Refused(_, Refusal::Lacking(blob))) => {
                warn!(?parcel, ?blob, "no intact copy is in reach")
            }
            Err(Setback::Refused(holder, refusal)) => {
                warn!(?parcel, ?holder, %refusal, "a holder gave no receipt");
                if self.partners.shun(holder) {
                    // Another can be tried at once.
                    return;
                }
            }
        }
        self.resting.insert(parcel);
    }
}

/// Makes `holders` the holders of `parcel`, and deletes this node's copy if it is not one of them.
async fn settle(saves: &Saves, upload: &Upload, parcel: &Parcel, holders: &[Member]) -> Result<(), Setback> {
    let me = saves.keeper.me;
    let order =
        saves.order(upload, parcel, [me.key].into_iter().chain(holders.iter().map(|member| member.id.key)));
    for holder in holders {
        let receipt = saves.ask(holder.id, order.clone(), Patient).await;
        receipt.map_err(|refusal| Setback::Refused(holder.id, refusal))?;
    }
    // The lock is taken before the transaction and kept until the files are gone. The transaction voids every
    // receipt that this node gave before, and it can give none in between, so no record can come to rely on them.
    let leaving = holders.iter().all(|holder| holder.id != me);
    let lock =
        if leaving { Some(saves.disk().try_lock(parcel.id).ok_or(Setback::NotRecorded)?) } else { None };
    if saves.models.catalog.swap_parcel(upload, parcel, holders).await != Ok(true) {
        return Err(Setback::NotRecorded);
    }
    let names: Vec<_> = holders.iter().map(|holder| &holder.name).collect();
    info!(%upload.model, %upload.version, parcel = parcel.id.index, holders = ?names, "settled a parcel");
    if let Some(lock) = lock {
        remove(lock).await;
    }
    Ok(())
}

/// Verifies this node's copy, and replaces what is damaged from the other holders. It needs no etcd.
async fn mend(saves: &Saves, upload: &Upload, parcel: &Parcel) -> Result<(), Setback> {
    let me = saves.keeper.me;
    saves
        .ask(me, saves.order(upload, parcel, []), Patient)
        .await
        .map_err(|refusal| Setback::Refused(me, refusal))
}

async fn remove(lock: ParcelLock) {
    if let Err(error) = blocking(|| lock.remove()).await {
        warn!(%error, "cannot delete weights");
    }
}
