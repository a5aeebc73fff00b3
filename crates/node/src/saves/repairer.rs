//! What a holder does unasked: it reconciles, repairs, scrubs, hands over when it drains, and deletes.
//!
//! There is no central repairer. Each node looks after the placement groups of which it has files, and watches the nodes
//! that it shares them with. A node that lost its disk needs to know nothing: its partners see its new incarnation.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use tensorkeel_catalog::{Shipment, Touched};
use tensorkeel_core::weights::{PlacementGroup, PlacementGroupId, Upload, UploadId, UploadState};
use tensorkeel_core::{Member, NodeId, Result};
use tensorkeel_protocol::saving::{Edit, Hosts, Safeguard};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep_until, timeout};
use tracing::{debug, info, warn};

use super::idle_uploads::IdleUploads;
use super::models::failed;
use super::order::Refusal;
use super::partners::Partners;
use super::repair_task::{self, Setback};
use super::{Saves, blocking, unrecorded};
use crate::Upkeep;

/// Partners are pinged, and failed work is tried again, at least this often.
const LONGEST_TICK: Duration = Duration::from_secs(5);
const SHORTEST_TICK: Duration = Duration::from_millis(100);
/// Work on small placement groups is mostly waiting for etcd and for `fsync`, so many go at once.
const CONCURRENT_PLACEMENT_GROUPS: usize = 16;
/// Beyond this many, the placement groups that are being worked on must be small together.
const CONCURRENT_LARGE_PLACEMENT_GROUPS: usize = 4;
const SMALL_BYTES: u64 = 256 << 20;
/// For how long work is begun before the records are read again. What has begun then goes on meanwhile.
const ROUND: Duration = Duration::from_secs(1);
/// How many uploads are read for each reading of their models, whose records list all their versions.
const READ_BATCH: usize = 256;
/// While copies share a rack, so many nodes of the other racks are pinged with the partners, each in its turn.
const SCOUTED: usize = 16;
/// The most that scrubbing reads, on average.
const SCRUB_BYTES_PER_S: f64 = 16e6;

/// What this node holds, for its status.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Tally {
    /// Shards of which this node is a listed holder, or has a copy that it has not yet found to be surplus.
    pub(crate) saved_shards: u64,
    /// Those of them that have too few copies that count, both in one rack for no good reason, or damage here that could not be mended.
    pub(crate) unsettled_shards: u64,
    /// One of the uploads whose shards are counted although etcd has no record of them.
    pub(crate) unrecorded: Option<UploadId>,
}

/// What the tally rests on.
#[derive(Default)]
pub(super) struct Tallied {
    /// The placement groups whose records had been read.
    pub(super) read: BTreeSet<PlacementGroupId>,
    /// Those of them that are in the tally.
    pub(super) counted: BTreeSet<PlacementGroupId>,
    /// Those of which etcd has no record.
    pub(super) unrecorded: BTreeSet<PlacementGroupId>,
    /// How many calls to etcd had failed before it was read.
    pub(super) failures: u64,
}

pub(super) struct Repairer {
    saves: Rc<Saves>,
    upkeep: Upkeep,
    /// The uploads of which the disk has files, as they were last read.
    uploads: BTreeMap<UploadId, Followed>,
    partners: Partners,
    /// Placement groups whose files here must be verified and mended.
    suspect: BTreeSet<PlacementGroupId>,
    /// Those of them for which that has failed.
    unmended: BTreeSet<PlacementGroupId>,
    /// Unsaved placement groups that have lost a damaged file, and are suspect if their version is ever saved.
    incomplete: BTreeSet<PlacementGroupId>,
    /// Placement groups that are left alone until the next tick, because work on them has failed.
    resting: BTreeSet<PlacementGroupId>,
    /// Placement groups for which that process has vouched and this one then could not, until it has verified them.
    backed_by: BTreeMap<PlacementGroupId, NodeId>,
    /// The placement group that was scrubbed last, and when the next is due.
    scrub: (Option<PlacementGroupId>, Instant),
    /// Placement groups that become suspect once no work on them is under way, since that may be past the damage.
    doubted: BTreeSet<PlacementGroupId>,
    /// Work that is under way. Nothing waits for it, so that one slow holder does not keep all else from being repaired.
    jobs: JoinSet<(PlacementGroupId, Done)>,
    /// The placement group of each job, and its bytes here.
    busy: BTreeMap<PlacementGroupId, u64>,
    /// The round of pings that is under way. It gives those that were asked, and the silent ones.
    pings: JoinSet<(Vec<NodeId>, BTreeSet<NodeId>)>,
    /// How many nodes have been pinged for their racks' sake.
    scouted: usize,
    /// Uploads without a record, and for how many of their files the catalog has been searched.
    searched: BTreeMap<UploadId, usize>,
    idle: IdleUploads,
    /// How many calls to etcd had failed when the records were last brought up to date.
    failures: u64,
}

struct Followed {
    /// `None` if it is unread, or etcd has no record of it. That is no reason to delete anything.
    shipment: Option<Shipment>,
    /// The record may have changed since.
    outdated: bool,
}

impl Followed {
    fn unread() -> Self {
        Self { shipment: None, outdated: true }
    }
}

/// How work on a placement group ended.
enum Done {
    Saved { listed: Vec<NodeId>, settled: bool, receipts: Vec<NodeId>, outcome: Result<(), Setback> },
    Unsaved { is_whole: bool },
    Unrecorded,
}

impl Repairer {
    pub(super) fn new(saves: Rc<Saves>, upkeep: Upkeep, idle: IdleUploads) -> Self {
        let (uploads, suspect, unmended, incomplete, resting) = Default::default();
        let (doubted, jobs, busy, pings, scouted, searched) = Default::default();
        Self {
            saves,
            upkeep,
            uploads,
            partners: Partners::new(upkeep.repair_after),
            suspect,
            unmended,
            incomplete,
            resting,
            backed_by: BTreeMap::new(),
            scrub: (None, Instant::now()),
            doubted,
            jobs,
            busy,
            pings,
            scouted,
            searched,
            idle,
            failures: 0,
        }
    }

    pub(super) async fn run(mut self) {
        loop {
            if self.saves.disk().placement_groups().is_empty() {
                self.saves.disk().changed().await;
            } else {
                let (saves, tick, grace) = (self.saves.clone(), self.tick(), self.upkeep.repair_after);
                tokio::select! {
                    () = self.tend() => saves.short_unrecorded_shards.set(0),
                    never = unrecorded::keep_copies(&saves, tick, grace) => never,
                }
            }
        }
    }

    /// Returns once the disk is empty.
    async fn tend(&mut self) {
        let saves = self.saves.clone();
        let mut touches = saves.models.catalog.watch_uploads();
        let mut member_changes = saves.member_changes.subscribe();
        // Whatever is read before the watch has begun must be read again.
        touches.next().await;
        let (mut next_tick, mut pace) = (Instant::now(), SHORTEST_TICK);
        self.scrub.1 = Instant::now() + self.upkeep.scrub_interval;
        let mut next_ping = Instant::now() + self.tick();
        loop {
            // Pings do not speed up with the ticks, because a silent partner makes each round of them take seconds.
            if let Some((asked, silent)) = self.pings.try_join_next().map(joined) {
                self.partners.note_pings(asked, silent);
            }
            if next_ping <= Instant::now() {
                self.begin_pings();
                next_ping = Instant::now() + self.tick();
            }
            if next_tick <= Instant::now() {
                self.resting.clear();
                self.save_idleness();
                pace = self.tick().min(pace * 2);
                next_tick = Instant::now() + pace;
            }
            while let Some(ended) = self.jobs.try_join_next() {
                self.finish(joined(ended));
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
            if self.uploads.is_empty() && self.jobs.is_empty() {
                return self.save_idleness();
            }
            tokio::select! {
                Some(touched) = touches.next() => self.outdate(&touched),
                Some(ended) = self.jobs.join_next() => self.finish(joined(ended)),
                Some((asked, silent)) = async { self.pings.join_next().await.map(joined) } => {
                    self.partners.note_pings(asked, silent);
                }
                () = saves.disk().changed() => {}
                _ = member_changes.changed() => {
                    // A member that has just joined may not be serving yet, so ticks start fast and slow down.
                    self.resting.clear();
                    pace = SHORTEST_TICK;
                    next_tick = next_tick.min(Instant::now() + pace);
                }
                () = sleep_until(next_tick.min(next_ping).min(self.scrub.1)) => {}
            }
        }
    }

    fn save_idleness(&mut self) {
        let held = BTreeSet::from_iter(self.saves.disk().placement_groups().into_iter().map(|id| id.upload));
        self.idle.save(|upload| held.contains(&upload));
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
        let held = BTreeSet::from_iter(self.saves.disk().placement_groups());
        let ids: BTreeSet<_> = held.iter().map(|placement_group| placement_group.upload).collect();
        self.uploads.retain(|id, _| ids.contains(id));
        self.searched.retain(|id, _| ids.contains(id));
        self.doubted.retain(|placement_group| held.contains(placement_group));
        self.suspect.retain(|placement_group| held.contains(placement_group));
        self.incomplete.retain(|placement_group| held.contains(placement_group));
        self.backed_by.retain(|placement_group, _| held.contains(placement_group));
        self.unmended.retain(|placement_group| self.suspect.contains(placement_group));
        for &id in &ids {
            self.uploads.entry(id).or_insert_with(Followed::unread);
        }
        let failures = self.saves.models.catalog.failures();
        if failures != self.failures {
            // The watch may be lost, and with it the news that one of them has been saved.
            for followed in self.uploads.values_mut() {
                followed.outdated |=
                    followed.shipment.as_ref().is_some_and(|it| it.upload.state == UploadState::Open);
            }
        }
        self.read_outdated().await?;
        self.failures = failures;
        for (&id, followed) in &mut self.uploads {
            let upload = followed.shipment.as_ref().map(|shipment| &shipment.upload);
            if let Some(upload) = upload.filter(|upload| upload.state == UploadState::Open)
                && self.idle.idle_for(id) >= self.upkeep.abandon_after
            {
                info!(%upload.model, %upload.version, "giving up an abandoned upload");
                self.saves.models.edit(&upload.model, || Ok(Edit::Abandon(upload.clone())), &[]).await?;
                followed.outdated = true;
            } else if upload
                .map_or(!Safeguard::DeleteOnlyOnTombstone.is_on(), |it| it.state == UploadState::Deleted)
            {
                for &placement_group in held.iter().filter(|placement_group| placement_group.upload == id) {
                    // A placement group that is locked is found again at the next tick.
                    if !self.saves.disk().is_hung()
                        && let Some(lock) = self.saves.disk().try_lock(placement_group)
                    {
                        // If the disk is slow, it goes on by itself.
                        let _ = timeout(ROUND, repair_task::remove(lock)).await;
                    }
                }
            }
        }
        self.search_catalog().await
    }

    /// The uploads of which etcd has no record, and whose files a saved version may need for all that is known.
    ///
    /// Each comes with the number of its files, since more may be arriving from a node that leaves.
    fn unsearched(&self) -> BTreeMap<UploadId, usize> {
        let mut files = BTreeMap::new();
        for placement_group in self.unrecorded() {
            *files.entry(placement_group.id.upload).or_default() += placement_group.blobs.len();
        }
        files.retain(|id, files| self.searched.get(id) != Some(files));
        files
    }

    /// What is here of the uploads of which etcd has no record, as records without holders.
    fn unrecorded(&self) -> impl Iterator<Item = PlacementGroup> {
        self.saves.disk().placement_groups().into_iter().filter_map(|id| self.as_unrecorded(id))
    }

    fn as_unrecorded(&self, id: PlacementGroupId) -> Option<PlacementGroup> {
        self.uploads.get(&id.upload).filter(|it| it.shipment.is_none() && !it.outdated)?;
        let blobs = self.saves.order_unrecorded(id)?.blobs;
        Some(PlacementGroup { id, stamp: 0, blobs, deltas: Vec::new(), holders: Vec::new() })
    }

    /// Takes on the placement groups of saved versions that have blobs in the files of uploads without a record.
    ///
    /// A restored catalog may list a version under an upload whose files are gone, while a later one has the same bytes.
    async fn search_catalog(&mut self) -> Result<()> {
        let unknown = self.unsearched();
        if unknown.is_empty() {
            return Ok(());
        }
        let (disk, models) = (self.saves.disk(), &self.saves.models);
        let held = BTreeSet::from_iter(disk.placement_groups());
        let unlisted = held.iter().filter(|id| unknown.contains_key(&id.upload));
        let blobs = BTreeSet::from_iter(unlisted.flat_map(|&id| disk.blobs_of(id)));
        let catalog = models.catalog.models().await.map_err(failed)?;
        let saved =
            catalog.values().flat_map(|it| it.versions.values()).filter(|it| it.state == UploadState::Saved);
        let mut reads =
            stream::iter(saved).map(|it| models.shipment(it.id)).buffered(CONCURRENT_PLACEMENT_GROUPS);
        while let Some(shipment) = reads.try_next().await? {
            for placement_group in shipment.into_iter().flat_map(|it| it.placement_groups) {
                let id = placement_group.id;
                if !held.contains(&id)
                    && placement_group
                        .files()
                        .chain(placement_group.shards())
                        .any(|blob| blobs.contains(&blob))
                {
                    // Verifying it links the files into its own directory.
                    disk.expect(id);
                    self.doubted.insert(id);
                    self.uploads.entry(id.upload).or_insert_with(Followed::unread);
                }
            }
        }
        drop(reads);
        self.searched.extend(unknown);
        self.read_outdated().await
    }

    async fn read_outdated(&mut self) -> Result<()> {
        let models = &self.saves.models;
        let outdated = Vec::from_iter(self.uploads.iter().filter(|(_, it)| it.outdated).map(|(&id, _)| id));
        for ids in outdated.chunks(READ_BATCH) {
            let reads =
                stream::iter(ids).map(|&id| models.shipment(id)).buffered(CONCURRENT_PLACEMENT_GROUPS);
            let shipments: Vec<_> = reads.try_collect().await?;
            shipments.iter().flatten().for_each(|shipment| models.remember_placement_groups(shipment));
            let names = BTreeSet::from_iter(shipments.iter().flatten().map(|it| &it.upload.model));
            let reads =
                stream::iter(names).map(|name| models.read(name)).buffered(CONCURRENT_PLACEMENT_GROUPS);
            reads.try_for_each(async |_| Ok(())).await?;
            // These can now be opened from memory, and by then etcd may be away.
            for upload in shipments.iter().flatten().map(|it| &it.upload) {
                if upload.state == UploadState::Saved {
                    self.saves.retract(&upload.model, &upload.version).await?;
                }
            }
            for (&id, shipment) in ids.iter().zip(shipments) {
                match &shipment {
                    Some(shipment) => self.idle.note(shipment),
                    None => warn!(upload = %id, "keeping weights of which etcd has no record"),
                }
                self.uploads.insert(id, Followed { shipment, outdated: false });
            }
        }
        Ok(())
    }

    /// The upload of `placement_group` unless it is unknown or deleted, and the placement group's record if it has one.
    fn records(&self, placement_group: PlacementGroupId) -> Option<(&Upload, Option<&PlacementGroup>)> {
        let Shipment { upload, placement_groups, .. } =
            self.uploads.get(&placement_group.upload)?.shipment.as_ref()?;
        (upload.state != UploadState::Deleted)
            .then(|| (upload, placement_groups.iter().find(|it| it.id == placement_group)))
    }

    /// What work on `placement_group` reads. If its files here are gone, that is read from its other holders.
    fn bytes_of(&self, placement_group: PlacementGroupId) -> u64 {
        let recorded = self.records(placement_group).and_then(|(_, record)| record);
        let recorded = recorded.into_iter().flat_map(PlacementGroup::files).map(|blob| blob.len).sum::<u64>();
        recorded.max(self.saves.disk().blobs_of(placement_group).iter().map(|blob| blob.len).sum())
    }

    /// The placement groups of saved versions of which the disk has files. An open upload's copies are its publisher's concern.
    fn saved(&self) -> Vec<(&Upload, &PlacementGroup)> {
        let held = BTreeSet::from_iter(self.saves.disk().placement_groups());
        let shipments = self.uploads.values().filter_map(|followed| followed.shipment.as_ref());
        shipments
            .filter(|shipment| shipment.upload.state == UploadState::Saved)
            .flat_map(|shipment| {
                shipment.placement_groups.iter().map(|placement_group| (&shipment.upload, placement_group))
            })
            .filter(|(_, placement_group)| held.contains(&placement_group.id))
            .collect()
    }

    fn hosts(&self) -> Hosts {
        self.saves.hosts(&self.partners.given_up()).having_heard(self.partners.heard())
    }

    /// Begins a round of pings unless the last is still under way, and sees whether this node's own disk answers.
    fn begin_pings(&mut self) {
        if !self.pings.is_empty() {
            return;
        }
        let (saves, hosts, saved) = (self.saves.clone(), self.hosts(), self.saved());
        let partners =
            saved.iter().flat_map(|(_, placement_group)| &placement_group.holders).map(|id| id.key);
        // A rack that is taken to be down may be back in part, and only asking tells which part.
        let crowded = BTreeSet::from_iter(saved.iter().filter_map(|(_, it)| hosts.shared_rack(it)));
        let mut elsewhere = (saves.members)();
        elsewhere.retain(|member| crowded.iter().any(|&rack| member.rack.as_ref() != Some(rack)));
        let scouted = elsewhere.iter().cycle().skip(self.scouted % elsewhere.len().max(1)).take(SCOUTED);
        let asked = saves.processes(partners.chain(scouted.map(|member| member.id.key)));
        self.scouted += SCOUTED;

        let disk = saves.disk().clone();
        if !disk.is_stalled() {
            tokio::task::spawn_blocking(move || disk.probe());
        }
        self.pings.spawn_local(async move {
            let silent = saves.silent_among(asked.clone()).await;
            (asked, silent)
        });
    }

    /// Puts the next placement group under suspicion when its turn has come.
    async fn schedule_scrub(&mut self) {
        let (last, due) = self.scrub;
        if Instant::now() < due {
            return;
        }
        let disk = self.saves.disk().clone();
        let is_kept = |&id: &PlacementGroupId| self.records(id).is_some() || self.as_unrecorded(id).is_some();
        let placement_groups = Vec::from_iter(disk.placement_groups().into_iter().filter(is_kept));
        let Some(&id) = placement_groups.iter().find(|&&id| Some(id) > last).or(placement_groups.first())
        else {
            self.scrub.1 = Instant::now() + self.upkeep.scrub_interval;
            return;
        };
        let blobs = disk.blobs_of(id);
        let reading = Duration::from_secs_f64(self.bytes_of(id) as f64 / SCRUB_BYTES_PER_S);
        self.scrub = (
            Some(id),
            Instant::now() + reading.max(self.upkeep.scrub_interval / placement_groups.len() as u32),
        );
        if !disk.is_hung() {
            let _ = timeout(ROUND, blocking(move || disk.forget_cached(id, &blobs))).await;
            self.doubted.insert(id);
        }
    }

    /// Begins to mend or settle placement groups, for one round. Returns whether there were any.
    async fn work(&mut self, touches: &mut (impl Stream<Item = Touched> + Unpin)) -> bool {
        self.doubted.extend(self.saves.disk().take_damaged());
        self.suspect.extend(self.doubted.extract_if(.., |id| !self.busy.contains_key(id)));
        let (mut hosts, until) = (self.hosts(), Instant::now() + ROUND);
        let (mut due, mut worked) = (self.survey(&hosts).into_iter(), false);
        loop {
            while self.busy.len() < CONCURRENT_PLACEMENT_GROUPS
                && (self.busy.len() < CONCURRENT_LARGE_PLACEMENT_GROUPS
                    || self.busy.values().sum::<u64>() < SMALL_BYTES)
                && let Some(id) = due.next()
            {
                if let Some(job) = self.begin(id, &hosts) {
                    self.busy.insert(id, self.bytes_of(id));
                    self.jobs.spawn_local(job.map(move |done| (id, done)));
                    worked = true;
                }
            }
            if !worked || self.jobs.is_empty() {
                return worked;
            }
            tokio::select! {
                biased;
                () = sleep_until(until) => return true,
                // What the other holder has settled meanwhile is then passed over.
                Some(touched) = touches.next() => self.outdate(&touched),
                Some((id, done)) = async { self.jobs.join_next().await.map(joined) } => {
                    let has_failed = matches!(done, Done::Saved { outcome: Err(_), .. });
                    self.finish((id, done));
                    if has_failed {
                        hosts = self.hosts();
                    }
                }
            }
        }
    }

    fn finish(&mut self, (id, done): (PlacementGroupId, Done)) {
        self.busy.remove(&id);
        match done {
            Done::Saved { listed, settled, receipts, outcome } => {
                receipts.iter().for_each(|holder| self.partners.note_receipt(id, holder.key));
                match (&outcome, &receipts[..]) {
                    (Ok(()), _) => drop(self.backed_by.remove(&id)),
                    (Err(Setback::Refused(blamed, _)), &[other])
                        if *blamed == self.saves.replica_writer.me =>
                    {
                        self.backed_by.insert(id, other);
                    }
                    _ => {}
                }
                self.learn(id, &listed, settled, outcome);
            }
            Done::Unrecorded => {
                self.suspect.remove(&id);
                self.resting.insert(id);
            }
            Done::Unsaved { is_whole } => {
                self.suspect.remove(&id);
                self.incomplete.extend((!is_whole).then_some(id));
            }
        }
    }

    /// Renews the tally, and lists the placement groups that may need work.
    ///
    /// Both holders of a placement group see the same need, so they go through what they share from opposite ends.
    fn survey(&mut self, hosts: &Hosts) -> Vec<PlacementGroupId> {
        let (me, mut tally, mut forwards, mut backwards) =
            (self.saves.replica_writer.me, Tally::default(), vec![], vec![]);
        // A job that is under way knows only the files that are left, and would end the suspicion.
        let is_due = |id: &PlacementGroupId| self.incomplete.contains(id) && !self.busy.contains_key(id);
        let now_saved = self.saved().into_iter().map(|(_, it)| it.id).filter(is_due);
        for id in Vec::from_iter(now_saved) {
            self.incomplete.remove(&id);
            self.suspect.insert(id);
        }
        let (mut short, mut others, mut counted) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for (_, placement_group) in self.saved() {
            let (id, shards) = (placement_group.id, placement_group.shards().count() as u64);
            let unsettled = hosts.is_unsettled(placement_group, me);
            let could_spread = hosts.could_spread(placement_group)
                && self.partners.with_room(hosts, placement_group).could_spread(placement_group);
            if self.saves.may_be_needed(placement_group, hosts) {
                counted.insert(id);
                tally.saved_shards += shards;
                tally.unsettled_shards +=
                    u64::from(unsettled || could_spread || self.unmended.contains(&id)) * shards;
            }
            if hosts.counted(placement_group).len() < hosts.copies() {
                short.insert(id);
            } else if unsettled || hosts.shared_rack(placement_group).is_some() {
                others.insert(id);
            }
            // Each try to delete it has both holders verify their copies, so that is left to the scrubber's pace.
            let can_wait = self.saves.disk().is_left_over(id) && !short.contains(&id);
            if (unsettled || could_spread) && !can_wait && !self.suspect.contains(&id) {
                let is_first = placement_group.holders.iter().all(|id| me.key <= id.key);
                if is_first { &mut forwards } else { &mut backwards }.push(id);
            }
        }
        // A newer backup may list them, so a drain must keep them in the cluster.
        let is_draining = self.saves.me().is_some_and(|me| !me.may_keep_files());
        for PlacementGroup { id, blobs, .. } in Vec::from_iter(self.unrecorded()) {
            counted.insert(id);
            // One is the manifest.
            tally.saved_shards += blobs.len() as u64 - 1;
            tally.unrecorded = Some(id.upload);
            if is_draining {
                // The copy verifies them.
                self.suspect.remove(&id);
                others.insert(id);
                forwards.push(id);
            }
        }
        self.partners.note_needs(&short, &others);
        if self.uploads.values().all(|followed| followed.shipment.is_some() || !followed.outdated)
            && self.unsearched().is_empty()
        {
            self.saves.tally.set(tally);
            let held = self.saves.disk().placement_groups().into_iter();
            let read = held.filter(|id| self.uploads.contains_key(&id.upload)).collect();
            let unrecorded = self.unrecorded().map(|it| it.id).collect();
            self.saves.tallied.replace(Tallied { read, counted, unrecorded, failures: self.failures });
        }
        let mut needy = Vec::from_iter(forwards.into_iter().chain(backwards.into_iter().rev()));
        self.partners.take_turns(&mut needy);
        needy.sort_by_key(|id| !short.contains(id));
        let due = self.suspect.iter().copied().chain(needy);
        due.filter(|id| !self.resting.contains(id) && !self.busy.contains_key(id)).collect()
    }

    /// The work that can be done on a placement group now, if any.
    fn begin(&self, id: PlacementGroupId, hosts: &Hosts) -> Option<LocalBoxFuture<'static, Done>> {
        if let Some(placement_group) = self.as_unrecorded(id) {
            return match self.suspect.contains(&id) {
                true => Some(self.begin_to_mend_unrecorded(id)),
                false => self.begin_to_pass_on(placement_group, hosts),
            };
        }
        let (saves, me, (upload, record)) =
            (self.saves.clone(), self.saves.replica_writer.me, self.records(id)?);
        let listed = record.map_or(Vec::new(), |placement_group| placement_group.holders.clone());
        let saved = record.filter(|_| upload.state == UploadState::Saved);
        // Any other copy that was just written is probably about to be listed by whoever ordered it.
        let is_holder = saved.is_some() && listed.iter().any(|id| id.key == me.key);
        if !is_holder && !saves.disk().has_rested(id, self.tick()) {
            return None;
        }
        let Some(placement_group) = saved else {
            let job = async move {
                Done::Unsaved { is_whole: repair_task::mend_unsaved(&saves, id, &listed).await }
            };
            return Some(job.boxed_local());
        };
        let hosts = self.partners.with_room(hosts, placement_group);
        // Receipts for a record that may have changed would be wasted.
        let unsettled = !self.uploads[&id.upload].outdated
            && (hosts.is_unsettled(placement_group, me) || hosts.could_spread(placement_group));
        let (holders, suspect) = (
            unsettled
                .then(|| hosts.repair(placement_group, me.key, &self.partners.failed(placement_group)))
                .flatten(),
            self.suspect.contains(&id),
        );
        // A last resort that fails here would only have the other host verify its copy at every tick.
        let is_futile = |holders: &[Member]| matches!(holders, [other, own] if own.id == me && self.backed_by.get(&id) == Some(&other.id));
        let holders = holders.filter(|holders| !(hosts.passes_over(me.key) && is_futile(holders)));
        if holders.is_none() && !suspect {
            return None;
        }
        let (upload, placement_group) = (upload.clone(), placement_group.clone());
        let job = async move {
            let mut receipts = Vec::new();
            let outcome = match &holders {
                Some(holders) => {
                    repair_task::settle(&saves, &upload, &placement_group, holders, suspect, &mut receipts)
                        .await
                }
                None => repair_task::mend(&saves, &upload, &placement_group).await,
            };
            Done::Saved { listed, settled: holders.is_some(), receipts, outcome }
        };
        Some(job.boxed_local())
    }

    fn begin_to_mend_unrecorded(&self, id: PlacementGroupId) -> LocalBoxFuture<'static, Done> {
        let saves = self.saves.clone();
        let job = async move {
            unrecorded::mend(&saves, id).await;
            Done::Unrecorded
        };
        job.boxed_local()
    }

    /// The work on files without a record. A drain moves them to two other hosts, under the same name.
    fn begin_to_pass_on(
        &self,
        files: PlacementGroup,
        hosts: &Hosts,
    ) -> Option<LocalBoxFuture<'static, Done>> {
        let (saves, me) = (self.saves.clone(), self.saves.me().filter(|me| !me.may_keep_files())?);
        let hosts = self.partners.with_room(hosts, &files);
        let holders = hosts.repair(&files, me.id.key, &self.partners.failed(&files))?;
        if holders.iter().any(|holder| holder.id == me.id) || !saves.disk().has_rested(files.id, self.tick())
        {
            return None;
        }
        let job = async move {
            let mut receipts = Vec::new();
            let outcome = repair_task::pass_on(&saves, files.id, &holders, &mut receipts).await;
            Done::Saved { listed: Vec::new(), settled: true, receipts, outcome }
        };
        Some(job.boxed_local())
    }

    fn learn(
        &mut self,
        placement_group: PlacementGroupId,
        listed: &[NodeId],
        settled: bool,
        outcome: Result<(), Setback>,
    ) {
        if let Some(followed) = self.uploads.get_mut(&placement_group.upload) {
            followed.outdated |= settled;
        }
        self.unmended.extend((!settled && outcome.is_err()).then_some(placement_group));
        match outcome {
            Ok(()) => drop(self.suspect.remove(&placement_group)),
            Err(Setback::NotRecorded) => {}
            // No holder is to blame if this node cannot get the bytes either.
            Err(Setback::Refused(holder, Refusal::Lacking(blob)))
                if holder == self.saves.replica_writer.me =>
            {
                warn!(?placement_group, ?blob, "no intact copy is in reach")
            }
            // To shun it would keep smaller placement groups from it, and take away those that it holds.
            Err(Setback::Refused(holder, refusal @ Refusal::NoRoom { .. })) if !listed.contains(&holder) => {
                warn!(?placement_group, ?holder, %refusal, "a holder gave no receipt");
                self.partners.note_failure(placement_group, holder.key);
                let record = self.records(placement_group).and_then(|(_, record)| record.cloned());
                let record = record.or_else(|| self.as_unrecorded(placement_group));
                if record.is_some_and(|record| self.partners.note_no_room(&record, holder)) {
                    return;
                }
            }
            Err(Setback::Refused(holder, refusal)) => {
                let is_overdue = self.partners.note_failure(placement_group, holder.key);
                // A listed holder that is silent has its grace.
                let is_listed = listed.iter().any(|id| id.key == holder.key);
                if is_overdue || !is_listed || !matches!(refusal, Refusal::Silent(_)) {
                    warn!(?placement_group, ?holder, %refusal, "a holder gave no receipt");
                    if self.partners.shun(holder) {
                        // Another can be tried at once.
                        return;
                    }
                }
            }
        }
        self.resting.insert(placement_group);
    }
}

/// No task is aborted while its set is there, so one that did not end has panicked.
fn joined<T>(outcome: Result<T, JoinError>) -> T {
    outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
