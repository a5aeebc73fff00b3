//! Saved weights: promise 1. `docs/how-weights-work.md` gives the protocol and the argument for it.
//!
//! A placement group's holders change in one way only, whether for a publish, a repair or a drain: each new holder gives a
//! fresh receipt, and then one transaction checks the upload, the placement group's stamp and the holders' incarnations.
//! Intact files are deleted in two ways only: on their upload's tombstone, or by a node that has just had two other hosts
//! take them and, if they have a record, named those in such a transaction. A part that cannot be finished
//! takes one such host. Loading weights into memory is not done here.

mod audience;
mod disclaimers;
mod disk;
mod feed;
mod idle_uploads;
mod last_copies;
mod losses;
mod models;
mod order;
mod partners;
mod publish;
mod repair_task;
mod repairer;
mod replica_writer;
mod roster;
mod salvage;
#[cfg(test)]
mod tests;
mod unheld;
mod unrecorded;
mod wire;
mod writers;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use tensorkeel_catalog::Touched;
use tensorkeel_core::engine::{ModelsRequest, Response};
use tensorkeel_core::weights::publish::socket_beside;
use tensorkeel_core::weights::{
    Located, Model, ModelName, Moment, PlacementGroup, PlacementGroupId, Upload, UploadState, VersionName,
};
use tensorkeel_core::{Member, Name, NodeId, NodeKey, Result};
use tensorkeel_protocol::saving::{Holding, Hosts, Question};
use tensorkeel_transport::{Service, Streams};
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::audience::{Audience, News, SIGN_UP_PERIOD};
pub(crate) use self::disk::{Disk, ShardFile};
use self::idle_uploads::IdleUploads;
pub(crate) use self::last_copies::LastCopies;
pub(crate) use self::losses::Search;
pub(crate) use self::models::Models;
use self::models::within;
use self::order::{Asker, Keep, Refusal};
pub(crate) use self::repairer::Tally;
use self::repairer::{Repairer, Tallied};
pub(crate) use self::replica_writer::Arrivals;
use self::replica_writer::ReplicaWriter;
pub(crate) use self::roster::Roster;
pub(crate) use self::writers::Writers;
use crate::Config;
use crate::engines::Listener;

const CONCURRENT_PINGS: usize = 16;
/// How many nodes are asked at once when any member may be the one that is sought.
const CONCURRENT_QUESTIONS: usize = 64;
/// How often a directory that could not be listed is tried again.
const LISTING_RETRY: Duration = Duration::from_secs(1);

/// This node's part in keeping weights. A node that holds none has no thread, timer or watch for it.
pub(crate) struct Saves {
    replica_writer: ReplicaWriter,
    models: Models,
    writers: Rc<Writers>,
    members: Box<dyn Fn() -> Vec<Member>>,
    member_changes: watch::Sender<()>,
    tally: Cell<Tally>,
    tallied: RefCell<Tallied>,
    /// How many shards without a record have too few copies.
    short_unrecorded_shards: Cell<u64>,
    is_handing_over: Cell<bool>,
    abandon_after: Duration,
}

impl Saves {
    /// Listens for publishers and peers, and starts to look after what `disk` holds.
    ///
    /// The catalog of `models` must have joined as `me`. `members` gives the members that the node knows at the time.
    pub(crate) fn start(
        config: &Config,
        me: NodeId,
        disk: Arc<Disk>,
        models: Models,
        streams: Streams,
        writers: Rc<Writers>,
        members: impl Fn() -> Vec<Member> + 'static,
    ) -> io::Result<Rc<Self>> {
        // SAFETY: ignoring a signal installs no handler. A limit on file size then fails a write, not the node.
        unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
        disk.set_hung_after(config.upkeep.repair_after);
        let replica_writer = ReplicaWriter { me, disk, streams, arrivals: Arc::default() };
        let serving = replica_writer.clone();
        replica_writer.streams.serve(Service::Saves, move |_, stream| serving.serve(stream));

        // Until the catalog has been read, everything on the disk may matter.
        let blobs = replica_writer.disk.blobs() as u64;
        let counted = BTreeSet::from_iter(replica_writer.disk.placement_groups());
        let tallied = Tallied { counted, failures: models.catalog.failures(), ..Tallied::default() };
        let saves = Rc::new(Self {
            replica_writer,
            models,
            writers,
            members: Box::new(members),
            member_changes: watch::Sender::new(()),
            tally: Cell::new(Tally { saved_shards: blobs, unsettled_shards: blobs, unrecorded: None }),
            tallied: RefCell::new(tallied),
            short_unrecorded_shards: Cell::new(0),
            is_handing_over: Cell::new(false),
            abandon_after: config.upkeep.abandon_after,
        });
        let publishers = Listener::bind(&socket_beside(&config.socket), config.access)?;
        spawn_local(publish::accept(saves.clone(), publishers));
        spawn_local(Repairer::new(saves.clone(), config.upkeep, IdleUploads::load(&config.data_dir)).run());
        spawn_local(saves.clone().finish_listing());
        Ok(saves)
    }

    async fn finish_listing(self: Rc<Self>) {
        while self.has_unreadable_folder() {
            sleep(LISTING_RETRY).await;
            let disk = self.disk().clone();
            blocking(move || disk.list_again()).await;
        }
    }

    fn has_unreadable_folder(&self) -> bool {
        self.disk().is_root_unreadable() || !self.disk().unreadable().is_empty()
    }

    /// To be called when a member has joined, restarted, begun to drain or been forgotten.
    pub(crate) fn members_changed(&self) {
        self.member_changes.send_replace(());
    }

    /// Whether this node is stopping, and copies what no other host keeps. Nothing else should use its link meanwhile.
    pub(crate) fn is_handing_over(&self) -> bool {
        self.is_handing_over.get()
    }

    /// The nodes that wait for versions.
    pub(crate) fn audience(&self) -> &Rc<Audience> {
        &self.writers.audience
    }

    /// Lets this node save what it is loading anyway without fetching it a second time.
    pub(crate) fn take_from(&self, arrivals: Arc<dyn Arrivals>) {
        self.replica_writer.arrivals.get_or_init(|| arrivals);
    }

    /// This node's disk.
    pub(crate) fn disk(&self) -> &Arc<Disk> {
        &self.replica_writer.disk
    }

    /// A saved version by its name or an alias. While etcd is away, what this node last knew, marked stale.
    pub(crate) async fn locate(
        &self,
        model: &ModelName,
        version: &VersionName,
        deadline: Instant,
    ) -> Result<Located> {
        self.models.locate(model, version, deadline).await
    }

    /// The record of a model, as etcd has it now.
    pub(crate) async fn model(&self, name: &ModelName) -> Result<Model> {
        self.models.read(name).await
    }

    /// For each member that has not `answered`, the last generation of a model that it can know, if etcd can tell.
    pub(crate) async fn horizons(
        &self,
        name: &ModelName,
        answered: &BTreeSet<NodeId>,
    ) -> Result<BTreeMap<Name, Option<u64>>> {
        self.models.catalog.horizons(name, answered).await.map_err(models::failed)
    }

    /// The versions of a model that each member has ruled out using.
    pub(crate) async fn disclaimers(
        &self,
        name: &ModelName,
    ) -> Result<BTreeMap<Name, BTreeSet<VersionName>>> {
        self.models.catalog.disclaimers(name).await.map_err(models::failed)
    }

    /// Lets prunes delete versions that are `unused` here at this moment, even if this node falls silent.
    pub(crate) async fn disclaim(&self, name: &ModelName, unused: BTreeSet<VersionName>) -> Result<()> {
        self.models.disclaim(name, unused).await
    }

    /// Undoes that for a version which turns out to be in use, or known here. [`Self::locate`] does so itself.
    pub(crate) async fn retract(&self, name: &ModelName, version: &VersionName) -> Result<()> {
        self.models.disclaimers.retract(name, version).await.map_err(models::failed)
    }

    /// When `version` was last deleted, if it ever was. One that a restore has lost may come back.
    ///
    /// If its name is an alias now, that counts as a deletion at this moment.
    pub(crate) async fn ended_at(
        &self,
        name: &ModelName,
        version: &VersionName,
        deadline: Instant,
    ) -> Result<Option<Moment>> {
        let model = within(deadline, self.models.read(name)).await??;
        let model = within(deadline, self.models.with_archived(name, &model, version)).await??;
        let is_alias = model.aliases.contains_key(version);
        Ok(if is_alias { Some(self.models.moment_of(&model)) } else { model.deleted_at(version) })
    }

    /// Tells of every change to any upload, such as its deletion.
    pub(crate) fn watch_uploads(&self) -> impl Stream<Item = Touched> + use<> {
        self.models.catalog.watch_uploads()
    }

    /// Answers an engine's request about the catalog.
    pub(crate) async fn serve(&self, request: ModelsRequest, deadline: Instant) -> Result<Response> {
        self.models.serve(request, self.lost(), deadline).await
    }

    /// What this node holds.
    pub(crate) fn tally(&self) -> Tally {
        let tally = self.tally.get();
        let more =
            if self.disk().is_hung() { tally.saved_shards } else { self.short_unrecorded_shards.get() };
        Tally { unsettled_shards: tally.saved_shards.min(tally.unsettled_shards + more), ..tally }
    }

    /// The same for its status. A receipt needs no etcd, so any other files count unless etcd has lately said otherwise.
    pub(crate) fn cautious_tally(&self) -> Tally {
        let (mut tally, disk, tallied) = (self.tally(), self.disk(), self.tallied.borrow());
        let has_etcd_failed = self.models.catalog.failures() != tallied.failures;
        for id in disk.placement_groups().into_iter().filter(|id| !tallied.counted.contains(id)) {
            // Each has the manifest too.
            let shards = disk.blobs_of(id).len().saturating_sub(1) as u64;
            // Its publisher has just seen all its copies.
            let is_committing = disk.is_committing(id);
            let is_unknown = has_etcd_failed || !is_committing && !tallied.read.contains(&id);
            tally.saved_shards += u64::from(is_unknown || is_committing) * shards;
            tally.unsettled_shards += u64::from(is_unknown) * shards;
        }
        tally
    }

    /// Of how many saved shards this node has a copy that may matter, as etcd says now. The tally may lag behind that.
    pub(crate) async fn confirm_saved_shards(&self, deadline: Instant) -> Result<u64> {
        // A directory that cannot be listed counts as one shard, unless a record says what it has.
        let (is_root_unreadable, unreadable) = (self.disk().is_root_unreadable(), self.disk().unreadable());
        let (held, hosts) =
            (BTreeSet::from_iter(self.disk().placement_groups()), self.hosts(&BTreeSet::new()));
        let (mut shards, mut unrecorded) = (u64::from(is_root_unreadable), Vec::new());
        for id in held.iter().map(|placement_group| placement_group.upload).collect::<BTreeSet<_>>() {
            let shipment = within(deadline, self.models.shipment(id)).await??;
            if shipment.is_none() {
                unrecorded.extend(held.iter().filter(|placement_group| placement_group.upload == id));
            }
            let saved = shipment.filter(|it| it.upload.state == UploadState::Saved);
            let placement_groups = saved.iter().flat_map(|shipment| &shipment.placement_groups);
            let needed =
                placement_groups.filter(|it| held.contains(&it.id) && self.may_be_needed(it, &hosts));
            shards += needed.map(|placement_group| placement_group.shards().count() as u64).sum::<u64>();
        }
        // No other version with the same files releases them. That may be deleted, now or in a newer backup.
        let shards_of = |id| {
            self.disk().blobs_of(id).len().saturating_sub(1) as u64 + u64::from(unreadable.contains(&id))
        };
        Ok(shards + unrecorded.into_iter().map(shards_of).sum::<u64>())
    }

    /// What a drain should know about the files here.
    pub(crate) fn obstacle(&self) -> Option<String> {
        if self.has_unreadable_folder() {
            return Some(
                "a folder of saved weights cannot be listed: mend the one that the node's log names".into(),
            );
        }
        self.tally.get().unrecorded.map(|upload| {
            format!(
                "etcd has no record of the upload {upload}, which a newer backup may list: two other hosts must \
                 take its files, or remove them as the runbook says"
            )
        })
    }

    /// Whether this node's files of a saved `placement_group` may matter. Those that its record does not list may be
    /// the only ones, until two others have vouched for theirs and these are deleted.
    fn may_be_needed(&self, placement_group: &PlacementGroup, hosts: &Hosts) -> bool {
        let (disk, me) = (self.disk(), self.replica_writer.me.key);
        // A disk that hangs can neither give nor delete anything, and its drain must end.
        let is_written_off = || disk.is_hung() && hosts.counted(placement_group).len() == hosts.copies();
        placement_group.holders.iter().any(|id| id.key == me)
            || (placement_group.files().chain(placement_group.shards()).any(|blob| disk.has(&blob))
                && !is_written_off())
    }

    fn me(&self) -> Option<Member> {
        (self.members)().into_iter().find(|member| member.id == self.replica_writer.me)
    }

    fn hosts(&self, shunned: &BTreeSet<NodeId>) -> Hosts {
        Hosts::new((self.members)(), shunned)
    }

    /// The present processes of these nodes, in order and each once.
    fn processes(&self, nodes: impl IntoIterator<Item = NodeKey>) -> Vec<NodeId> {
        let (members, mut seen) = ((self.members)(), BTreeSet::new());
        let present = |key| members.iter().map(|member| member.id).find(|id| id.key == key);
        nodes.into_iter().filter(|&key| seen.insert(key)).filter_map(present).collect()
    }

    /// `placement_group` in a form that this node can give. A restored record may have deltas of shards that are whole here.
    fn in_own_form(&self, placement_group: &PlacementGroup) -> PlacementGroup {
        let has = |blob| self.disk().has(&blob);
        match !placement_group.files().all(has) && placement_group.shards().all(has) {
            true => placement_group.without_deltas(),
            false => placement_group.clone(),
        }
    }

    /// An order to hold `placement_group`, with the `likely` nodes and then its listed holders as sources.
    fn order(
        &self,
        upload: &Upload,
        placement_group: &PlacementGroup,
        likely: impl IntoIterator<Item = NodeKey>,
    ) -> Keep {
        let own = placement_group.files().filter(|&blob| blob != upload.manifest);
        let sources =
            self.processes(likely.into_iter().chain(placement_group.holders.iter().map(|id| id.key)));
        Keep::new(placement_group.id, [upload.manifest].into_iter().chain(own).collect(), sources)
    }

    /// An order to hold what this node has of a placement group whose record is unknown, unless that is just a manifest.
    fn order_unrecorded(&self, placement_group: PlacementGroupId) -> Option<Keep> {
        let (blobs, sources) = (self.disk().blobs_of(placement_group), vec![self.replica_writer.me]);
        (blobs.len() > 1).then_some(Keep::new(placement_group, blobs, sources))
    }

    /// What `node` has of the blobs of `order`, if it answers.
    async fn holding_of(&self, node: NodeId, order: &Keep) -> Option<Holding> {
        self.holdings_of(node, vec![Question::new(order.placement_group, order.blobs.clone())]).await?.pop()
    }

    /// The answers of `node`, which may be this one, unless it or its disk is silent.
    async fn holdings_of(&self, node: NodeId, questions: Vec<Question>) -> Option<Vec<Holding>> {
        let here = self.replica_writer.clone();
        if node != here.me {
            return blocking(move || wire::holdings(&here.streams, node, questions).ok()).await;
        }
        let mut answers =
            std::pin::pin!(blocking(move || questions.iter().map(|it| here.holding(it)).collect()));
        loop {
            match timeout(wire::GREETING, &mut answers).await {
                Err(_) if !self.disk().is_stalled() => {}
                answers => return answers.ok(),
            }
        }
    }

    /// Gets a receipt from `holder`.
    async fn ask(
        &self,
        holder: NodeId,
        order: Keep,
        mut asker: impl Asker + Send + 'static,
    ) -> Result<(), Refusal> {
        let replica_writer = self.replica_writer.clone();
        blocking(move || replica_writer.ask(holder, &order, &mut asker)).await
    }

    /// The same for bytes that this node has. A refusal comes with the node that is to blame.
    async fn ask_or_supply(&self, holder: NodeId, order: Keep) -> Result<(), (NodeId, Refusal)> {
        let replica_writer = self.replica_writer.clone();
        blocking(move || replica_writer.ask_or_supply(holder, &order)).await
    }

    /// Those of `peers` that do not answer or are stopping, or whose disks hang.
    pub(crate) async fn silent_among(&self, peers: impl IntoIterator<Item = NodeId>) -> BTreeSet<NodeId> {
        let ping = |peer| {
            let streams = self.replica_writer.streams.clone();
            blocking(move || (!wire::ping(&streams, peer)).then_some(peer))
        };
        let pings = peers.into_iter().filter(|&peer| peer != self.replica_writer.me).map(ping);
        futures::stream::iter(pings)
            .buffer_unordered(CONCURRENT_PINGS)
            .filter_map(std::future::ready)
            .collect()
            .await
    }
}

/// Runs `work` off the control thread.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(outcome) => outcome,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down.
        Err(Err(_)) => std::future::pending().await,
    }
}
