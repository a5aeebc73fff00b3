//! Drives one [`Replica`]: loads the shards of one topic for as long as somebody wants them.
//!
//! A topic is named by contents, so versions with the same files are one topic, each with holders of its own.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::OptionFuture;
use tensorkeel_core::engine::LoadProgress;
use tensorkeel_core::inspect::ReplicaView;
use tensorkeel_core::weights::{Blob, Delta, Located, ModelName, VersionName};
use tensorkeel_core::{Digest, Error, Member, NodeId, Result};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::fanout::{
    Action, Feed, FeedId, Holders, Place, Replica, Setup, Shape, ShardSet, Topic, rank_trackers,
};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::cache::Resident;
use super::feed::{Received, Source, Transfer};
use super::holds::Hold;
use super::rebuild::Rebuild;
use super::{Message, Weights};
use crate::saves::Search;

/// When nothing has arrived for this long, the holders are looked up again: they may have been replaced.
pub(super) const STALL: Duration = Duration::from_secs(2);

/// What the blobs of a topic are to their version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cargo {
    Manifest,
    Shards,
    Patches,
    /// The shards of one placement group, before the version is saved.
    Preview,
}

impl Cargo {
    pub(super) fn topic(self, located: &Located, blobs: &[Blob]) -> Topic {
        let hashes = [&located.upload.manifest].into_iter().chain(blobs).flat_map(|blob| blob.hash.0);
        Topic(Digest::of(&Vec::from_iter(hashes.chain([self as u8]))))
    }
}

/// Keeps some shards in memory, and has those that are lacking loaded.
pub(super) struct Load {
    spread: Rc<Spread>,
    want: Rc<Want>,
    hold: Hold,
    _short_cuts: Option<AbortOnDropHandle<()>>,
}

/// What one load asked for.
struct Want {
    name: (ModelName, VersionName),
    shards: ShardSet,
    /// Nothing arrives any more, and at the last lookup the version was not saved, or one of these shards was lost.
    is_in_vain: Cell<bool>,
    /// Some are coming as previews, or being rebuilt from patches. None is asked for until it is known which are left.
    is_deferred: Cell<bool>,
}

/// One topic on this node. It lives as long as its loads.
pub(super) struct Spread {
    weights: Rc<Weights>,
    cargo: Cargo,
    topic: Topic,
    blobs: Vec<Blob>,
    /// For each shard, how many chunks come before it.
    first_chunks: Vec<u64>,
    /// The version whose holders are used: the one that was looked up last.
    located: RefCell<Located>,
    wants: RefCell<Vec<Rc<Want>>>,
    /// The listed holders have once brought nothing for a while.
    has_stalled: Cell<bool>,
    /// Who has been found since to have each blob, on a disk or in memory.
    found: RefCell<BTreeMap<Blob, Vec<NodeId>>>,
    /// How often the holders have lacked each of some blobs.
    lacked: RefCell<HashMap<Blob, usize>>,
    /// `None` while nothing is lacking.
    running: RefCell<Option<Running>>,
}

struct Running {
    replica: Replica,
    feeds: BTreeMap<FeedId, OpenFeed>,
    /// The link's count, as last passed on to the replica.
    turn_bytes: u64,
    _timers: [AbortOnDropHandle<()>; 2],
}

type OpenFeed = (Arc<Received>, AbortOnDropHandle<()>);

impl Load {
    /// The shards, in the order of their numbers.
    pub(super) fn residents(&self) -> &[Arc<Resident>] {
        &self.hold.residents
    }

    /// Waits until `some` of its shards are whole. `None` if nothing of the load arrives any more.
    pub(super) async fn arrival_of(&self, some: &[Arc<Resident>]) -> Option<()> {
        for shard in some.iter().rev() {
            arrival(shard, || self.progress().loaded_bytes).await?;
        }
        Some(())
    }

    pub(super) fn progress(&self) -> LoadProgress {
        LoadProgress {
            loaded_bytes: self.residents().iter().map(|shard| shard.loaded_bytes()).sum(),
            total_bytes: self.residents().iter().map(|shard| shard.blob.len).sum(),
        }
    }
}

/// Waits until `shard` is whole. `None` once `progress` stands still.
pub(super) async fn arrival(shard: &Resident, progress: impl Fn() -> u64) -> Option<()> {
    while !shard.is_complete() {
        let before = progress();
        if timeout(STALL, shard.completion()).await.is_err() && progress() == before {
            return None;
        }
    }
    Some(())
}

impl Drop for Load {
    fn drop(&mut self) {
        self.spread.wants.borrow_mut().retain(|want| !Rc::ptr_eq(want, &self.want));
        self.spread.follow_wants();
    }
}

impl Spread {
    pub(super) fn new(
        weights: Rc<Weights>,
        cargo: Cargo,
        topic: Topic,
        blobs: Vec<Blob>,
        located: Located,
    ) -> Rc<Self> {
        let located = RefCell::new(located);
        let before = |sum: &mut u64, blob: &Blob| Some(std::mem::replace(sum, *sum + blob.chunks() as u64));
        let first_chunks = blobs.iter().scan(0, before).collect();
        let (wants, has_stalled, found, lacked, running) = Default::default();
        Rc::new(Self {
            weights,
            cargo,
            topic,
            blobs,
            first_chunks,
            located,
            wants,
            has_stalled,
            found,
            lacked,
            running,
        })
    }

    /// Reserves memory for `shards` of the version `located`, and starts to load those that are lacking.
    pub(super) async fn load(
        self: Rc<Self>,
        located: &Located,
        shards: ShardSet,
        deadline: Instant,
    ) -> Result<Load> {
        self.load_after(Vec::new(), located, shards, deadline).await
    }

    /// The same, but the loads that have `begun` bring what they can first.
    pub(super) async fn load_after(
        self: Rc<Self>,
        begun: Vec<Load>,
        located: &Located,
        shards: ShardSet,
        deadline: Instant,
    ) -> Result<Load> {
        let blobs: Vec<Blob> = shards.iter().map(|shard| self.blobs[shard as usize]).collect();
        let rebuild = Rebuild::plan(&self.weights, located, &blobs).filter(|_| self.cargo != Cargo::Patches);
        let holds = &self.weights.holds;
        if self.cargo != Cargo::Patches {
            holds
                .await_loans(&blobs, deadline - deadline.saturating_duration_since(Instant::now()) / 2)
                .await;
        }
        // They may fit in the place of their own bases, or of another load's.
        holds.recall_loans(&blobs);
        let hold = holds.hold(self.topic, &blobs, deadline).await?;
        let name = (located.upload.model.clone(), located.upload.version.clone());
        let want = Rc::new(Want {
            name,
            shards,
            is_in_vain: Cell::new(false),
            is_deferred: Cell::new(rebuild.is_some() || !begun.is_empty()),
        });
        self.wants.borrow_mut().push(want.clone());
        self.relocate(located.clone());
        self.follow_wants();
        let (this, deferred) = (Rc::downgrade(&self), want.clone());
        let rebuild = OptionFuture::from(rebuild.map(|it| it.run(self.weights.clone(), located.clone())));
        let short_cuts = async move {
            for load in begun {
                if load.arrival_of(load.residents()).await.is_none() {
                    break;
                }
            }
            rebuild.await;
            deferred.is_deferred.set(false);
            this.upgrade().inspect(Self::follow_wants);
        };
        let _short_cuts = want.is_deferred.get().then(|| AbortOnDropHandle::new(spawn_local(short_cuts)));
        Ok(Load { spread: self, want, hold, _short_cuts })
    }

    /// How far the wanted shards of each version have loaded; nothing if these are other blobs.
    pub(super) fn views(&self) -> Vec<ReplicaView> {
        let versions = self.wanted_by_version().into_iter().filter(|_| self.cargo == Cargo::Shards);
        versions.map(|(name, shards)| self.view(name, &shards)).collect()
    }

    fn view(&self, (model, version): (ModelName, VersionName), shards: &ShardSet) -> ReplicaView {
        let mut cells = vec![None::<(u64, u64)>; self.blobs.len().min(ReplicaView::MAX_CELLS)];
        for shard in shards.iter() {
            let (resident, cell) = (self.resident(shard), shard as usize * cells.len() / self.blobs.len());
            let (loaded, total) = cells[cell].unwrap_or_default();
            cells[cell] = Some((loaded + resident.loaded_bytes(), total + resident.blob.len));
        }
        let sign = |cell: &Option<(u64, u64)>| match *cell {
            None => '.',
            Some((loaded, total)) if loaded >= total => '#',
            Some((loaded, total)) => char::from(b'0' + (loaded * 10 / total) as u8),
        };
        ReplicaView {
            model,
            version,
            loaded_bytes: cells.iter().flatten().map(|cell| cell.0).sum(),
            total_bytes: cells.iter().flatten().map(|cell| cell.1).sum(),
            cells: cells.iter().map(sign).collect(),
        }
    }

    /// For each load that wants `blob`, whether it has stalled because its version is deleted or lost.
    pub(super) fn wants_in_vain(&self, blob: &Blob) -> Vec<bool> {
        let has_it = |want: &&Rc<Want>| want.shards.iter().any(|shard| self.blobs[shard as usize] == *blob);
        self.wants.borrow().iter().filter(has_it).map(|want| want.is_in_vain.get()).collect()
    }

    pub(super) fn handle_place(self: &Rc<Self>, from: NodeId, place: Place) {
        self.drive(|replica, now| replica.handle_place(now, from, place));
    }

    pub(super) fn handle_death(self: &Rc<Self>, node: NodeId) {
        self.drive(|replica, now| replica.handle_death(now, node));
    }

    /// Follows a change of trackers or of holders.
    pub(super) fn refresh_peers(self: &Rc<Self>) {
        self.drive(|replica, now| replica.set_peers(now, self.trackers(), self.holders()));
    }

    /// Loads again what `blob` has lost, if it is wanted.
    pub(super) fn reload(self: &Rc<Self>, blob: &Blob) {
        if self.blobs.contains(blob) {
            // A replica takes a feed that has ended for done.
            self.running.take();
            self.follow_wants();
        }
    }

    fn relocate(self: &Rc<Self>, located: Located) {
        self.located.replace(located);
        self.refresh_peers();
    }

    /// How each of `shards` is saved.
    fn forms(&self, shards: &ShardSet) -> Vec<Delta> {
        let located = self.located.borrow();
        let deltas = HashMap::from_iter(located.deltas().map(|delta| (delta.shard(), delta)));
        let form = |blob| deltas.get(&blob).map_or_else(|| Delta::whole(blob), |&delta| delta.clone());
        shards.iter().map(|shard| form(self.blobs[shard as usize])).collect()
    }

    fn wanted(&self) -> ShardSet {
        self.wants
            .borrow()
            .iter()
            .filter(|want| !want.is_deferred.get())
            .fold(ShardSet::default(), |all, want| all.union(&want.shards))
    }

    pub(super) fn wanted_by_version(&self) -> BTreeMap<(ModelName, VersionName), ShardSet> {
        let mut versions = BTreeMap::<_, ShardSet>::new();
        for want in self.wants.borrow().iter() {
            let shards = versions.entry(want.name.clone()).or_default();
            *shards = shards.union(&want.shards);
        }
        versions
    }

    fn follow_wants(self: &Rc<Self>) {
        let wants = self.wanted();
        let missing: ShardSet = wants.iter().filter(|&shard| !self.resident(shard).is_complete()).collect();
        if wants.is_empty() {
            self.running.take();
        } else if !missing.is_empty() {
            self.running.borrow_mut().get_or_insert_with(|| self.start());
        }
        self.drive(|replica, now| replica.want(now, wants, missing));
    }

    fn start(self: &Rc<Self>) -> Running {
        let trackers = self.trackers();
        let chunks = self.blobs.iter().map(Blob::chunks).sum();
        let setup = Setup {
            me: self.weights.links.id(),
            topic: self.topic,
            shape: Shape::best_for(chunks, self.weights.directory.machine().topology().members().len()),
            link_bytes_per_s: self.weights.links.bytes_per_s(),
            trackers,
            holders: self.holders(),
        };
        let this = Rc::downgrade(self);
        let timers = [spawn_local(Self::tick(this.clone())), spawn_local(Self::watch_for_stalls(this))];
        let replica = Replica::new(self.weights.clock.now(), setup);
        Running {
            replica,
            feeds: BTreeMap::new(),
            turn_bytes: self.weights.links.turn_bytes(),
            _timers: timers.map(AbortOnDropHandle::new),
        }
    }

    /// Gives the replica an event, and does what it asks.
    fn drive(self: &Rc<Self>, event: impl FnOnce(&mut Replica, Time)) {
        let mut running = self.running.borrow_mut();
        let Some(Running { replica, feeds, turn_bytes, .. }) = &mut *running else { return };
        for (&feed, (received, _)) in feeds.iter() {
            replica.handle_received(
                feed,
                received.bytes.swap(0, Relaxed),
                received.starved.swap(false, Relaxed),
            );
        }
        let before = std::mem::replace(turn_bytes, self.weights.links.turn_bytes());
        replica.handle_turn_traffic(*turn_bytes - before);
        event(replica, self.weights.clock.now());
        while let Some(action) = replica.poll_action() {
            match action {
                Action::Report(to, report) => self.weights.send(to, &Message::Report(report)),
                Action::Close(id) => drop(feeds.remove(&id)),
                Action::Open(id, feed, timeout) => drop(feeds.insert(id, self.open(id, feed, timeout))),
            }
        }
        if replica.is_complete() {
            tracing::debug!(topic = ?self.topic.0, "loaded");
            *running = None;
        }
    }

    fn open(self: &Rc<Self>, id: FeedId, feed: Feed, timeout: Duration) -> OpenFeed {
        let Feed { from, shards, stripe, express } = feed;
        tracing::debug!(topic = ?self.topic.0, ?from, ?stripe, "opening a feed");
        let Weights { links, streams, saves, .. } = &*self.weights;
        let source = match from == links.id() {
            true => Source::Disk { disk: saves.disk().clone(), timeout },
            false => Source::Peer { streams: streams.clone(), node: from, timeout, express },
        };
        let mut shards = Vec::from_iter(
            shards
                .iter()
                .zip(self.forms(&shards))
                .map(|(shard, form)| (self.first_chunks[shard as usize], self.resident(shard), form)),
        );
        // A feed ends at the first shard that its sender lacks, so what every holder has lacked goes last. Any other
        // change of the order would hold up the row behind.
        shards.sort_by_key(|(_, shard, _)| {
            self.lacked
                .borrow()
                .get(&shard.blob)
                .map_or(0, |times| times / usize::from(Member::MIN_SAVED_COPIES))
        });
        let received = Arc::<Received>::default();
        let transfer = Transfer { topic: self.topic, source, shards, stripe, received: received.clone() };
        let transfer = transfer.run((links.bytes_per_s(), links.rails()), self.weights.processors);
        let (this, news) = (Rc::downgrade(self), received.clone());
        let task = spawn_local(async move {
            let outcome = transfer.await;
            let Some(this) = this.upgrade() else { return };
            if let Some(&blob) = news.lacked.get()
                && this.holders().iter().any(|(_, holders)| holders.contains(&from))
            {
                *this.lacked.borrow_mut().entry(blob).or_default() += 1;
            }
            this.running.borrow_mut().as_mut().map(|running| running.feeds.remove(&id));
            this.drive(|replica, now| replica.handle_feed_end(now, id, outcome));
        });
        (received, AbortOnDropHandle::new(task))
    }

    async fn tick(this: Weak<Self>) {
        let due = |this: Rc<Self>| {
            Some(this.weights.clock.instant(this.running.borrow().as_ref()?.replica.poll_timeout()?))
        };
        while let Some(due) = this.upgrade().and_then(due) {
            sleep_until(due).await;
            this.upgrade().inspect(|this| this.drive(Replica::handle_timeout));
        }
    }

    async fn watch_for_stalls(this: Weak<Self>) {
        let (mut before, mut stalls) = (0, BTreeMap::<_, u32>::new());
        for turn in 0.. {
            sleep(STALL).await;
            let Some(this) = this.upgrade() else { return };
            let residents = this.blobs.iter().filter_map(|blob| this.weights.cache.get(blob));
            let loaded_bytes = residents.map(|resident| resident.loaded_bytes()).sum();
            if std::mem::replace(&mut before, loaded_bytes) == loaded_bytes {
                // The versions take turns, since any of them may have been deleted or have lost its holders.
                let versions = Vec::from_iter(this.wanted_by_version().into_keys());
                let name @ (model, version) = &versions[turn % versions.len()];
                // A load that begins during the lookup may be of the version published anew.
                let mut wants = this.wants.borrow().clone();
                wants.retain(|want| want.name == *name);
                let outcome = this.weights.saves.locate(model, version, Instant::now() + STALL).await;
                let (is_deleted, mut lost) = (matches!(outcome, Err(Error::Miss(_))), BTreeSet::new());
                if let Ok(located) = outcome {
                    let upload = (!located.stale).then_some(located.upload.id);
                    this.has_stalled.set(true);
                    this.relocate(located);
                    if let Some(upload) = upload {
                        // Hundreds of nodes may be waiting, so each asks all the others ever more rarely.
                        let count = *stalls.entry(upload).and_modify(|count| *count += 1).or_insert(1);
                        let search =
                            if count.is_power_of_two() { Search::InDoubt } else { Search::BeforeLoss };
                        let evidence = timeout(3 * STALL, this.weights.saves.evidence_on(upload, search));
                        if let Ok(Ok(Some(evidence))) = evidence.await {
                            lost = evidence.beyond_reach();
                            this.found.borrow_mut().extend(evidence.into_sources());
                            this.refresh_peers();
                        }
                    }
                }
                let is_lost = |shard: u32| {
                    let blob = &this.blobs[shard as usize];
                    lost.contains(blob) && this.weights.cache.get(blob).is_none_or(|it| !it.is_complete())
                };
                wants.iter().for_each(|it| it.is_in_vain.set(is_deleted || it.shards.iter().any(is_lost)));
                if wants.iter().any(|want| want.is_in_vain.get()) {
                    this.weights.stalled_for_good.notify_waiters();
                }
            } else {
                this.wants.borrow().iter().for_each(|want| want.is_in_vain.set(false));
            }
        }
    }

    fn resident(&self, shard: u32) -> Arc<Resident> {
        self.weights.cache.get(&self.blobs[shard as usize]).expect("a wanted shard is held")
    }

    /// Each that is silent costs a load half a second. So they are the shards' owners, from whom takeovers remove the dead.
    fn trackers(&self) -> Vec<NodeId> {
        let me = self.weights.links.id();
        let directory = self.weights.directory.machine();
        let topology = directory.topology();
        let stays = |id: &NodeId| {
            topology.member(id.key).is_some_and(|it| it.id == *id && !it.draining && !it.stopping)
        };
        let owners = BTreeSet::from_iter(topology.shards().map(|config| config.owner));
        let mut trackers = rank_trackers(self.topic, owners.into_iter().filter(stays));
        if !trackers.contains(&me) {
            trackers.push(me);
        }
        trackers
    }

    /// The known holders, and whoever else has been found to have the shards.
    fn holders(&self) -> Holders {
        let (found, mut groups) = (self.found.borrow(), BTreeMap::<_, Vec<u32>>::new());
        if found.is_empty() {
            return self.known_holders();
        }
        for (shards, nodes) in self.known_holders() {
            for shard in shards.iter() {
                let others = found.get(&self.blobs[shard as usize]).into_iter().flatten();
                let all = nodes.iter().chain(others.filter(|node| !nodes.contains(node)));
                groups.entry(Vec::from_iter(all.copied())).or_default().push(shard);
            }
        }
        groups.into_iter().map(|(nodes, shards)| (shards.into_iter().collect(), nodes)).collect()
    }

    /// After a restore of the catalog, this node may have the only copy although it is not listed.
    fn known_holders(&self) -> Holders {
        let (me, disk, mut holders) = (self.weights.links.id(), self.weights.saves.disk(), Holders::new());
        for (mut shards, nodes) in self.listed_holders() {
            if (nodes.is_empty() || self.has_stalled.get()) && !nodes.contains(&me) {
                let forms = shards.iter().zip(self.forms(&shards));
                let own: ShardSet =
                    forms.filter(|(_, form)| disk.has_shard(form)).map(|(it, _)| it).collect();
                if !own.is_empty() {
                    holders.push((shards.take(&own), [&nodes[..], &[me]].concat()));
                    if shards.is_empty() {
                        continue;
                    }
                }
            }
            holders.push((shards, nodes));
        }
        holders
    }

    /// A holder that has restarted is tried too: what it sends is verified, and it says what it lacks.
    fn listed_holders(&self) -> Holders {
        let (located, process) = (self.located.borrow(), |key| self.weights.process(key));
        if self.cargo == Cargo::Manifest {
            let nodes = located.holders().into_iter().filter_map(process);
            return vec![((0..1).into(), nodes.collect())];
        }
        let mut placement_group_of = HashMap::default();
        for (at, placement_group) in located.placement_groups.iter().enumerate() {
            match self.cargo {
                Cargo::Patches => placement_group_of.extend(placement_group.files().map(|blob| (blob, at))),
                _ => placement_group_of.extend(placement_group.shards().map(|blob| (blob, at))),
            }
        }
        let mut shards = vec![Vec::new(); located.placement_groups.len()];
        for (shard, blob) in (0..).zip(&self.blobs) {
            placement_group_of.get(blob).inspect(|&&at| shards[at].push(shard));
        }
        let groups = shards.into_iter().zip(&located.placement_groups).map(|(shards, placement_group)| {
            let nodes = placement_group.holders.iter().filter_map(|holder| process(holder.key));
            (shards.into_iter().collect(), nodes.collect())
        });
        groups.collect()
    }
}

impl Drop for Spread {
    fn drop(&mut self) {
        self.weights.spreads.borrow_mut().remove(&self.topic);
    }
}
