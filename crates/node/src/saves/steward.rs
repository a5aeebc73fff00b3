//! What a holder does unasked: it reconciles, repairs, scrubs, hands over when it drains, and deletes.
//!
//! There is no central repairer. Each node looks after the parcels of which it has files, and watches the nodes
//! that it shares them with. A node that lost its disk needs to know nothing: its partners see its new incarnation.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use tensorkeel_catalog::{Shipment, Touched};
use tensorkeel_core::weights::{Parcel, ParcelId, Upload, UploadId, UploadState};
use tensorkeel_core::{NodeId, Result};
use tensorkeel_protocol::saving::{Edit, Hosts, Safeguard};
use tokio::time::{Instant, sleep_until};
use tracing::{debug, info, warn};

use super::chore::{self, Setback};
use super::order::Refusal;
use super::partners::Partners;
use super::{Saves, blocking};
use crate::Upkeep;

/// Partners are pinged, and failed work is tried again, at least this often.
const LONGEST_TICK: Duration = Duration::from_secs(5);
const SHORTEST_TICK: Duration = Duration::from_millis(100);
/// Work on small parcels is mostly waiting for etcd and for `fsync`, so many go at once.
const CONCURRENT_PARCELS: usize = 16;
/// Beyond this many, the parcels that are being worked on must be small together.
const CONCURRENT_LARGE_PARCELS: usize = 4;
const SMALL_BYTES: u64 = 256 << 20;
/// For how long work is begun before the records are read again. What has begun is then waited for.
const ROUND: Duration = Duration::from_secs(1);
/// How many uploads are read for each reading of their models, whose records list all their versions.
const READ_BATCH: usize = 256;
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
    /// Unsaved parcels that have lost a damaged file, and are suspect if their version is ever saved.
    incomplete: BTreeSet<ParcelId>,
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

/// How work on a parcel ended.
enum Done {
    Saved { listed: Vec<NodeId>, settled: bool, outcome: Result<(), Setback> },
    Unsaved { is_whole: bool },
}

impl Steward {
    pub(super) fn new(saves: Rc<Saves>, upkeep: Upkeep) -> Self {
        let (uploads, suspect, unmended, incomplete, resting) = Default::default();
        Self {
            saves,
            upkeep,
            uploads,
            partners: Partners::new(upkeep.repair_after),
            suspect,
            unmended,
            incomplete,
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
        // Whatever is read before the watch has begun must be read again.
        touches.next().await;
        let (mut next_tick, mut pace) = (Instant::now(), SHORTEST_TICK);
        self.scrub.1 = Instant::now() + self.upkeep.scrub_interval;
        let mut next_ping = Instant::now() + self.tick();
        loop {
            // Pings do not speed up with the ticks, because a silent partner makes each round of them take seconds.
            if next_ping <= Instant::now() {
                self.ping_partners().await;
                next_ping = Instant::now() + self.tick();
            }
            if next_tick <= Instant::now() {
                self.resting.clear();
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
            if self.work(&mut touches).await {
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
                () = sleep_until(next_tick.min(next_ping).min(self.scrub.1)) => {}
            }
        }
    }

    fn tick(&self) -> Duration {
        LONGEST_TICK.min(self.upkeep.repair_after / 4)
    }

    fn outdate(&mut self, touched: &Touched) {
        match touched {
            Touched::Any => self.uploads.values_mut().for_each(|followed| followed.outdated = true),
            Touched::These(ids) => {
                for id in ids {
                    self.uploads.entry(*id).and_modify(|followed| followed.outdated = true);
                }
            }
        }
    }

    /// Reads the records of what is on the disk, and acts on tombstones and abandoned uploads.
    async fn reconcile(&mut self) -> Result<()> {
        let held = BTreeSet::from_iter(self.saves.disk().parcels());
        let ids: BTreeSet<_> = held.iter().map(|parcel| parcel.upload).collect();
        self.uploads.retain(|id, _| ids.contains(id));
        self.suspect.retain(|parcel| held.contains(parcel));
        self.incomplete.retain(|parcel| held.contains(parcel));
        self.unmended.retain(|parcel| self.suspect.contains(parcel));
        for &id in &ids {
            self.uploads.entry(id).or_insert(Followed {
                shipment: None,
                outdated: true,
                read_at: Instant::now(),
            });
        }
        self.read_outdated().await?;
        for (&id, followed) in &mut self.uploads {
            let upload = followed.shipment.as_ref().map(|shipment| &shipment.upload);
            if let Some(upload) = upload.filter(|upload| upload.state == UploadState::Open)
                && followed.read_at.elapsed() >= self.upkeep.abandon_after
            {
                info!(%upload.model, %upload.version, "giving up an abandoned upload");
                self.saves.models.edit(&upload.model, || Ok(Edit::Abandon(upload.clone())), &[]).await?;
                followed.outdated = true;
            } else if upload
                .map_or(!Safeguard::DeleteOnlyOnTombstone.is_on(), |it| it.state == UploadState::Deleted)
            {
                for &parcel in held.iter().filter(|parcel| parcel.upload == id) {
                    // A parcel that is locked is found again at the next tick.
                    if let Some(lock) = self.saves.disk().try_lock(parcel) {
                        chore::remove(lock).await;
                    }
                }
            }
        }
        Ok(())
    }

    async fn read_outdated(&mut self) -> Result<()> {
        let models = &self.saves.models;
        let outdated = Vec::from_iter(self.uploads.iter().filter(|(_, it)| it.outdated).map(|(&id, _)| id));
        for ids in outdated.chunks(READ_BATCH) {
            let reads = stream::iter(ids).map(|&id| models.shipment(id)).buffered(CONCURRENT_PARCELS);
            let shipments: Vec<_> = reads.try_collect().await?;
            shipments.iter().flatten().for_each(|shipment| models.remember_parcels(shipment));
            let names = BTreeSet::from_iter(shipments.iter().flatten().map(|it| &it.upload.model));
            let reads = stream::iter(names).map(|name| models.read(name)).buffered(CONCURRENT_PARCELS);
            reads.try_for_each(async |_| Ok(())).await?;
            for (&id, shipment) in ids.iter().zip(shipments) {
                if shipment.is_none() {
                    warn!(upload = %id, "keeping weights of which etcd has no record");
                }
                self.uploads.insert(id, Followed { shipment, outdated: false, read_at: Instant::now() });
            }
        }
        Ok(())
    }

    /// The upload of `parcel` unless it is unknown or deleted, and the parcel's record if it has one.
    fn records(&self, parcel: ParcelId) -> Option<(&Upload, Option<&Parcel>)> {
        let Shipment { upload, parcels } = self.uploads.get(&parcel.upload)?.shipment.as_ref()?;
        (upload.state != UploadState::Deleted).then(|| (upload, parcels.iter().find(|it| it.id == parcel)))
    }

    /// The parcels of saved versions of which the disk has files. An open upload's copies are its publisher's concern.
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
        let (last, due) = self.scrub;
        if Instant::now() < due {
            return;
        }
        let disk = self.saves.disk().clone();
        let parcels = Vec::from_iter(disk.parcels().into_iter().filter(|&id| self.records(id).is_some()));
        let Some(&id) = parcels.iter().find(|&&id| Some(id) > last).or(parcels.first()) else {
            self.scrub.1 = Instant::now() + self.upkeep.scrub_interval;
            return;
        };
        let blobs = disk.blobs_of(id);
        let reading = Duration::from_secs_f64(
            blobs.iter().map(|blob| blob.len as f64).sum::<f64>() / SCRUB_BYTES_PER_S,
        );
        self.scrub =
            (Some(id), Instant::now() + reading.max(self.upkeep.scrub_interval / parcels.len() as u32));
        blocking(move || disk.forget_cached(id, &blobs)).await;
        self.suspect.insert(id);
    }

    /// Mends or settles parcels for one round. Returns whether there were any.
    async fn work(&mut self, touches: &mut (impl Stream<Item = Touched> + Unpin)) -> bool {
        self.suspect.extend(self.saves.disk().take_damaged());
        let (saves, until) = (self.saves.clone(), Instant::now() + ROUND);
        let mut hosts = saves.hosts(&self.partners.given_up());
        let (mut due, mut running) = (self.survey(&hosts).into_iter(), FuturesUnordered::new());
        let (mut running_bytes, mut worked) = (0, false);
        loop {
            while running.len() < CONCURRENT_PARCELS
                && (running.len() < CONCURRENT_LARGE_PARCELS || running_bytes < SMALL_BYTES)
                && (!worked || Instant::now() < until)
                && let Some(id) = due.next()
            {
                if let Some(job) = self.begin(id, &hosts) {
                    let bytes: u64 = saves.disk().blobs_of(id).iter().map(|blob| blob.len).sum();
                    running.push(job.map(move |done| (id, bytes, done)));
                    (running_bytes, worked) = (running_bytes + bytes, true);
                }
            }
            if running.is_empty() {
                return worked;
            }
            tokio::select! {
                biased;
                // What the other holder has settled meanwhile is then passed over.
                Some(touched) = touches.next() => self.outdate(&touched),
                Some((id, bytes, done)) = running.next() => {
                    running_bytes -= bytes;
                    match done {
                        Done::Saved { listed, settled, outcome } => {
                            let has_failed = outcome.is_err();
                            self.learn(id, &listed, settled, outcome);
                            if has_failed {
                                hosts = saves.hosts(&self.partners.given_up());
                            }
                        }
                        Done::Unsaved { is_whole } => {
                            self.suspect.remove(&id);
                            self.incomplete.extend((!is_whole).then_some(id));
                        }
                    }
                }
            }
        }
    }

    /// Renews the tally, and lists the parcels that may need work.
    ///
    /// Both holders of a parcel see the same need, so they go through what they share from opposite ends.
    fn survey(&mut self, hosts: &Hosts) -> Vec<ParcelId> {
        let (me, mut tally, mut forwards, mut backwards) =
            (self.saves.keeper.me, Tally::default(), vec![], vec![]);
        let now_saved =
            self.saved().into_iter().map(|(_, it)| it.id).filter(|id| self.incomplete.contains(id));
        for id in Vec::from_iter(now_saved) {
            self.incomplete.remove(&id);
            self.suspect.insert(id);
        }
        for (_, parcel) in self.saved() {
            let unsettled = hosts.is_unsettled(parcel, me);
            if parcel.holders.iter().any(|id| id.key == me.key) {
                tally.saved_shards += parcel.blobs.len() as u64;
                let is_short = unsettled || self.unmended.contains(&parcel.id);
                tally.unsettled_shards += u64::from(is_short) * parcel.blobs.len() as u64;
            }
            if unsettled && !self.suspect.contains(&parcel.id) {
                let is_first = parcel.holders.iter().all(|id| me.key <= id.key);
                if is_first { &mut forwards } else { &mut backwards }.push(parcel.id);
            }
        }
        if self.uploads.values().all(|followed| followed.shipment.is_some() || !followed.outdated) {
            self.saves.tally.set(tally);
        }
        let due = self.suspect.iter().copied().chain(forwards).chain(backwards.into_iter().rev());
        due.filter(|id| !self.resting.contains(id)).collect()
    }

    /// The work that can be done on a parcel now, if any.
    fn begin(&self, id: ParcelId, hosts: &Hosts) -> Option<LocalBoxFuture<'static, Done>> {
        let (saves, me, (upload, record)) = (self.saves.clone(), self.saves.keeper.me, self.records(id)?);
        let listed = record.map_or(Vec::new(), |parcel| parcel.holders.clone());
        let saved = record.filter(|_| upload.state == UploadState::Saved);
        // Any other copy that was just written is probably about to be listed by whoever ordered it.
        let is_holder = saved.is_some() && listed.iter().any(|id| id.key == me.key);
        if !is_holder && !saves.disk().has_rested(id, self.tick()) {
            return None;
        }
        let Some(parcel) = saved else {
            let job =
                async move { Done::Unsaved { is_whole: chore::mend_unsaved(&saves, id, &listed).await } };
            return Some(job.boxed_local());
        };
        // Receipts for a record that may have changed would be wasted.
        let unsettled = !self.uploads[&id.upload].outdated && hosts.is_unsettled(parcel, me);
        let (holders, suspect) =
            (unsettled.then(|| hosts.repair(parcel, me.key)).flatten(), self.suspect.contains(&id));
        if holders.is_none() && !suspect {
            return None;
        }
        let (upload, parcel) = (upload.clone(), parcel.clone());
        let job = async move {
            let outcome = match &holders {
                Some(holders) => chore::settle(&saves, &upload, &parcel, holders, suspect).await,
                None => chore::mend(&saves, &upload, &parcel).await,
            };
            Done::Saved { listed, settled: holders.is_some(), outcome }
        };
        Some(job.boxed_local())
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
