//! What a node that has been told to stop does for saved weights. It cannot know whether its disk will be back.
//!
//! It may leave a placement group behind only if a node on another host *keeps* it: see [`Holding::is_kept`]. A node
//! ceases to say that before it asks anybody, so two that stop together never rely on each other, and whoever is relied
//! on does all this in its turn. In a rolling restart the other holder keeps everything, and nothing is copied.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tensorkeel_catalog::Shipment;
use tensorkeel_core::weights::{PlacementGroupId, UploadId, UploadState};
use tensorkeel_core::{Member, NodeId, Result};
#[cfg(doc)]
use tensorkeel_protocol::saving::Holding;
use tensorkeel_protocol::saving::receivers;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::order::{Keep, Patient, Refusal};
use super::{CONCURRENT_PINGS, Saves};

/// How long etcd may take over an answer before this node goes by what it last knew.
const ETCD_PATIENCE: Duration = Duration::from_secs(1);
const MARK_POLL: Duration = Duration::from_millis(5);
/// The wait before the nodes that have failed are tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const CONCURRENT_COPIES: usize = 4;
/// How often the listing of a new holder may lose a race.
const RACES: usize = 4;

/// The placement groups of which this stopping node may have the last live copy.
pub(crate) struct LastCopies {
    saves: Rc<Saves>,
    at_stake: RefCell<BTreeSet<PlacementGroupId>>,
    /// A directory could not be listed, and no record says what it has.
    has_unknown_files: Cell<bool>,
    /// The records of their uploads, where any are known.
    shipments: RefCell<BTreeMap<UploadId, Shipment>>,
    /// Who keeps or has taken which. Without etcd, no record says so.
    taken_by: RefCell<BTreeMap<PlacementGroupId, NodeId>>,
    /// The keepers that have failed to read their files. Only a new receipt makes them count again.
    unread: RefCell<BTreeSet<(PlacementGroupId, NodeId)>>,
    /// The processes that are silent or stopping, and are not asked again in this round.
    absent: RefCell<BTreeSet<NodeId>>,
    /// A read has gone unanswered in this round, and a try to list a new holder has at all. Neither is waited for twice.
    is_etcd_slow: Cell<bool>,
    is_etcd_down: Cell<bool>,
}

impl LastCopies {
    /// From now on no other node relies on this one's disk. Everything on it is at stake until the first survey.
    pub(crate) fn begin(saves: Rc<Saves>) -> Self {
        saves.disk().begin_to_stop();
        let has_unknown_files = Cell::new(saves.has_unreadable_folder());
        let at_stake = RefCell::new(BTreeSet::from_iter(saves.disk().placement_groups()));
        let (shipments, taken_by, unread, absent, is_etcd_slow, is_etcd_down) = Default::default();
        Self {
            saves,
            at_stake,
            has_unknown_files,
            shipments,
            taken_by,
            unread,
            absent,
            is_etcd_slow,
            is_etcd_down,
        }
    }

    /// The versions of which this node has, or may have, the last live copy.
    pub(crate) fn versions(&self) -> Vec<String> {
        let uploads = BTreeSet::from_iter(self.at_stake.borrow().iter().map(|id| id.upload));
        let name = |id| match self.last_known(id) {
            Some(Shipment { upload, .. }) => format!("{}@{}", upload.model, upload.version),
            None => format!("the upload {id}"),
        };
        let unknown =
            self.has_unknown_files.get().then(|| "weights in a folder that cannot be listed".into());
        Vec::from_iter(BTreeSet::from_iter(uploads.into_iter().map(name).chain(unknown)))
    }

    /// Has those that keep this node's files read them, while it can still mend theirs. The next survey learns the outcome.
    ///
    /// A reading that advances is never given up, and the files are at stake until that survey.
    pub(crate) async fn have_keepers_verify(&self) {
        let keepers = self.taken_by.borrow().clone();
        self.at_stake.borrow_mut().extend(keepers.keys());
        let orders = keepers.into_iter().filter_map(|(id, keeper)| Some((keeper, self.order(id)?)));
        let verify = async |(keeper, order): (NodeId, Keep)| {
            let id = order.placement_group;
            if self.saves.ask(keeper, order, Patient).await.is_err() {
                self.unread.borrow_mut().insert((id, keeper));
            }
        };
        stream::iter(orders).for_each_concurrent(CONCURRENT_COPIES, verify).await;
    }

    /// Finds out what no other host keeps. Returns whether there is any.
    pub(crate) async fn survey(&self) -> bool {
        let disk = self.saves.disk();
        let (is_root_unreadable, unreadable, held) =
            (disk.is_root_unreadable(), disk.unreadable(), disk.placement_groups());
        let irrelevant = self.read_records(held.iter().map(|id| id.upload).collect()).await;
        let is_unknown = |id: &PlacementGroupId| !self.shipments.borrow().contains_key(&id.upload);
        self.has_unknown_files.set(is_root_unreadable || unreadable.iter().any(is_unknown));
        let is_at_stake = async |id: PlacementGroupId| {
            let order = self.order(id).filter(|_| !irrelevant.contains(&id.upload))?;
            let taken_by = self.taken_by.borrow().get(&id).map(|node| node.key);
            let has_it = |it: &&Member| {
                Some(it.id.key) == taken_by || order.sources.iter().any(|source| source.key == it.id.key)
            };
            for holder in self.receivers(&order).iter().filter(has_it) {
                if self.is_kept_by(holder.id, &order).await == Some(true) {
                    self.taken_by.borrow_mut().insert(id, holder.id);
                    return None;
                }
            }
            Some(id)
        };
        let verdicts = stream::iter(held).map(is_at_stake).buffer_unordered(CONCURRENT_PINGS);
        let at_stake: BTreeSet<_> = verdicts.filter_map(std::future::ready).collect().await;
        self.saves.is_handing_over.set(!at_stake.is_empty());
        self.at_stake.replace(at_stake);
        self.saves.is_handing_over.get()
    }

    /// Has other hosts keep what the survey has found. It gives up once none has taken anything for `patience`.
    ///
    /// A copy that advances is never given up. Whoever ends the process sooner has been told what is at stake.
    pub(crate) async fn hand_over(&self, patience: Duration) {
        warn!(versions = ?self.versions(), "handing over the last live copy of saved weights");
        let copies = async {
            let mut until = Instant::now() + patience;
            loop {
                let due = self.at_stake.borrow().clone();
                stream::iter(&due).for_each_concurrent(CONCURRENT_COPIES, |&id| self.place(id)).await;
                let left = self.at_stake.borrow().iter().map(|id| id.upload).collect();
                self.drop_irrelevant(left).await;
                match self.at_stake.borrow().len() {
                    0 => return,
                    left if left < due.len() => until = Instant::now() + patience,
                    _ if Instant::now() >= until => return,
                    _ => {}
                }
                // Sessions need not wait for what finds no taker.
                self.saves.is_handing_over.set(false);
                sleep(RETRY_PAUSE).await;
                self.absent.take();
                self.is_etcd_slow.set(false);
            }
        };
        let hang = async {
            while !self.saves.disk().is_hung() {
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            () = copies => {}
            () = hang => warn!("the disk hangs"),
        }
        self.saves.is_handing_over.set(false);
    }

    /// Leaves everything on this disk, because the whole cluster is stopping.
    pub(crate) fn leave_in_place(&self) {
        info!(versions = ?self.versions(), "no node stays, so saved weights remain on this disk");
        self.at_stake.take();
        self.has_unknown_files.set(false);
        self.saves.is_handing_over.set(false);
    }

    /// Reads the records of `uploads` again, since a version may be deleted at any moment of a long stop.
    ///
    /// The files here do not tell, because other versions may share some of them.
    async fn drop_irrelevant(&self, uploads: BTreeSet<UploadId>) {
        let irrelevant = self.read_records(uploads).await;
        let held = BTreeSet::from_iter(self.saves.disk().placement_groups());
        self.at_stake.borrow_mut().retain(|id| held.contains(id) && !irrelevant.contains(&id.upload));
    }

    /// Reads the records of `uploads`, and returns those on which no saved version can come to rely.
    async fn read_records(&self, uploads: BTreeSet<UploadId>) -> BTreeSet<UploadId> {
        // The mark fails every commit that is on its way. So an upload that is open after it stays open, or is
        // saved on other holders.
        let marked = async {
            while !uploads.is_empty() && !self.saves.me().is_some_and(|me| me.stopping || me.draining) {
                sleep(MARK_POLL).await;
            }
            Ok(())
        };
        self.ask_etcd(marked).await;
        let read = async |&id: &UploadId| {
            let fresh = self.ask_etcd(self.saves.models.shipment(id)).await;
            let is_irrelevant = matches!(&fresh, Some(Some(it)) if it.upload.state != UploadState::Saved);
            let shipment = fresh.unwrap_or_else(|| self.last_known(id));
            self.shipments.borrow_mut().extend(shipment.map(|it| (id, it)));
            is_irrelevant.then_some(id)
        };
        let reads = stream::iter(&uploads).map(read).buffer_unordered(CONCURRENT_PINGS);
        reads.filter_map(std::future::ready).collect().await
    }

    fn last_known(&self, id: UploadId) -> Option<Shipment> {
        self.shipments.borrow().get(&id).cloned().or_else(|| self.saves.models.recall_shipment(id))
    }

    async fn ask_etcd<T>(&self, read: impl Future<Output = Result<T>>) -> Option<T> {
        if self.is_etcd_slow.get() {
            return None;
        }
        let answer = timeout(ETCD_PATIENCE, read).await.ok().and_then(Result::ok);
        self.is_etcd_slow.update(|is_slow| is_slow || answer.is_none());
        answer
    }

    /// The order that makes another copy of `id`, with its listed holders among the sources. `None` if nobody can be
    /// relying on the files here.
    fn order(&self, id: PlacementGroupId) -> Option<Keep> {
        let (disk, me, shipments) =
            (self.saves.disk(), self.saves.replica_writer.me, self.shipments.borrow());
        let recorded = shipments.get(&id.upload).and_then(|shipment| {
            Some((&shipment.upload, shipment.placement_groups.iter().find(|it| it.id == id)?))
        });
        let Some((upload, record)) = recorded else { return self.saves.order_unrecorded(id) };
        let record = &self.saves.in_own_form(record);
        // A restored record may not know the form in which the shards are here.
        let known = BTreeSet::from_iter(record.files().chain([upload.manifest]));
        if !known.iter().all(|blob| disk.has(blob))
            && !disk.blobs_of(id).iter().all(|blob| known.contains(blob))
        {
            return self.saves.order_unrecorded(id);
        }
        // A part that is not listed was still arriving, and has earned no receipt.
        let is_listed = record.holders.iter().any(|holder| holder.key == me.key);
        let has = |blob| disk.has(&blob);
        let counts = if is_listed {
            record.files().any(has) || disk.unreadable().contains(&id)
        } else {
            record.files().all(has)
        };
        counts.then(|| self.saves.order(upload, record, [me.key]))
    }

    /// Tries one receiver after the other.
    async fn place(&self, id: PlacementGroupId) {
        let is_settled = async || {
            self.drop_irrelevant([id.upload].into()).await;
            !self.at_stake.borrow().contains(&id)
        };
        let Some(order) = self.order(id) else {
            // It has been deleted, or given up to two others.
            self.at_stake.borrow_mut().remove(&id);
            return;
        };
        let receivers = Vec::from_iter(self.receivers(&order).iter().map(|member| member.id));
        for (tried, &receiver) in receivers.iter().enumerate() {
            if self.absent.borrow().contains(&receiver) {
                continue;
            }
            if is_settled().await {
                return;
            }
            match self.give(receiver, &order).await {
                Ok(()) => {
                    self.taken_by.borrow_mut().insert(id, receiver);
                    self.at_stake.borrow_mut().remove(&id);
                    if let Err(error) = self.list(receiver, &order).await {
                        self.is_etcd_down.set(true);
                        warn!(%error, "cannot list a new holder, which will do so itself when etcd is back");
                    }
                    return;
                }
                Err((blamed, refusal)) => {
                    warn!(placement_group = ?id, holder = ?blamed, %refusal, "a holder gave no receipt");
                    if blamed != receiver {
                        return;
                    }
                    if matches!(refusal, Refusal::Silent(_)) {
                        // Hosts fail in groups, and each that is silent would cost seconds of its own.
                        let next = receivers[tried + 1..].iter().take(CONCURRENT_PINGS).copied();
                        let silent = self.saves.silent_among(next).await;
                        self.absent.borrow_mut().extend(silent.into_iter().chain([receiver]));
                    }
                }
            }
        }
    }

    /// A refusal comes with the node that is to blame.
    async fn give(&self, receiver: NodeId, order: &Keep) -> Result<(), (NodeId, Refusal)> {
        let gone = || (receiver, Refusal::Silent("it is down or stopping".into()));
        if self.is_kept_by(receiver, order).await.ok_or_else(gone)? {
            return Ok(());
        }
        self.saves.ask_or_supply(receiver, order.clone()).await?;
        self.unread.borrow_mut().remove(&(order.placement_group, receiver));
        // It may have begun to stop meanwhile, and have looked at its disk before these files were whole.
        self.is_kept_by(receiver, order).await.filter(|&is_kept| is_kept).map(drop).ok_or_else(gone)
    }

    /// Records `receiver` and this node as the holders, so that loads find the new copy at once.
    async fn list(&self, receiver: NodeId, order: &Keep) -> Result<()> {
        let (id, models) = (order.placement_group, &self.saves.models);
        for _ in (0..RACES).take_while(|_| !self.is_etcd_down.get()) {
            let shipment = models.shipment(id.upload).await?;
            let Some(Shipment { upload, placement_groups, .. }) = shipment else { break };
            let record = placement_groups.iter().find(|it| it.id == id && upload.state == UploadState::Saved);
            let Some(record) = record.filter(|it| it.holders.iter().all(|it| it.key != receiver.key)) else {
                break;
            };
            // Only what holds after the record was read may go into it.
            if self.is_kept_by(receiver, order).await != Some(true)
                || self.saves.disk().blobs_of(id).is_empty()
            {
                break;
            }
            let other = (self.saves.members)().into_iter().find(|member| member.id == receiver);
            let Some(holders) = other.zip(self.saves.me()).map(<[_; 2]>::from) else { break };
            let contents = self.saves.in_own_form(record);
            if !contents.files().all(|blob| order.blobs.contains(&blob)) {
                break;
            }
            let swap = models.catalog.replace_placement_group(&upload, record, &contents, &holders);
            if swap.await.map_err(super::models::failed)? {
                info!(%upload.model, %upload.version, holder = %holders[0].name, "handed over a placement group");
                break;
            }
        }
        Ok(())
    }

    /// `None` if `node` is silent or stopping.
    async fn is_kept_by(&self, node: NodeId, order: &Keep) -> Option<bool> {
        if self.absent.borrow().contains(&node) {
            return None;
        }
        let holding = self.saves.holding_of(node, order).await.filter(|holding| holding.stays);
        self.absent.borrow_mut().extend(holding.is_none().then_some(node));
        Some(holding?.is_kept() && !self.unread.borrow().contains(&(order.placement_group, node)))
    }

    fn receivers(&self, order: &Keep) -> Vec<Member> {
        receivers((self.saves.members)(), self.saves.replica_writer.me.key, &order.sources)
    }
}
