//! Weights in memory: loaded for engines and for declared replicas, and relayed to other nodes.
//!
//! Opening a version looks it up, loads its manifest, and then loads the wanted shards. Both loads are
//! fan-outs (see [`tensorkeel_protocol::fanout`]), so neither swamps the holders. Nothing about copies
//! in memory goes to the metadata store, and a version that is here opens without it.
//!
//! Saving, repairing and deleting versions is [`crate::saves`].

mod cache;
mod declared;
mod feed;
mod holds;
mod pruning;
mod rebuild;
mod relay;
mod rollout;
mod scrub;
mod spread;
mod upcoming;
mod usage;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::{Opened, Piece, Selection, WeightsRequest, WeightsResponse};
use tensorkeel_core::inspect::ReplicaView;
use tensorkeel_core::weights::{Blob, Located, Manifest, Moment, Shard, ShardName, VersionName};
use tensorkeel_core::{Error, NodeId, NodeKey, Result};
use tensorkeel_memory::VersionLockFile;
use tensorkeel_protocol::fanout::{Place, Report, ShardSet, Topic, Tracker};
use tensorkeel_transport::{Channel, Down, Links, Service, Streams, Transport};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use self::cache::WeightCache;
use self::declared::Declared;
use self::holds::Holds;
use self::relay::Relay;
use self::rollout::{Order, Standing};
use self::spread::{Cargo, Load, Spread};
use self::upcoming::Upcoming;
use crate::Config;
use crate::clock::Clock;
use crate::directory::Directory;
use crate::engines::{Engine, Engines};
use crate::peer_calls::Calls;
use crate::saves::Saves;

/// This node's weights in memory.
pub(crate) struct Weights {
    links: Rc<Links>,
    streams: Streams,
    holds: Rc<Holds>,
    saves: Rc<Saves>,
    directory: Rc<Directory>,
    clock: Clock,
    /// The most lanes that a feed takes.
    processors: usize,
    cache: Arc<WeightCache>,
    tracker: RefCell<Tracker>,
    spreads: RefCell<HashMap<Topic, Weak<Spread>>>,
    /// Told whenever a load that has stalled finds its version deleted or lost.
    stalled_for_good: Notify,
    /// The node's count of rot.
    damaged_chunks: Rc<Cell<u64>>,
    declared: Declared,
    upcoming: Upcoming,
    version_locks: Rc<VersionLockFile>,
    orders: Rc<Calls<(Order, Selection, Moment), Standing>>,
    usage: Rc<Calls<usage::Question, BTreeSet<VersionName>>>,
}

/// Some shards of a version, which are kept, and loaded if need be, until this is dropped.
struct Opening {
    version: VersionName,
    read_at: Moment,
    stale: bool,
    shards: Vec<Shard>,
    load: Load,
    /// Kept so that the version opens again without anybody's help.
    _manifest: Load,
}

impl Opening {
    fn pin(mut self, engine: &Engine, number: u64) -> Result<WeightsResponse> {
        let (version, stale, shards) = (self.version.clone(), self.stale, std::mem::take(&mut self.shards));
        let bytes = shards.iter().map(|shard| shard.blob.len).sum();
        Ok(WeightsResponse::Opened(Opened { pin: engine.pin(self, bytes)?, number, version, stale, shards }))
    }
}

/// All that travels on [`Channel::Weights`].
#[derive(Debug, Serialize, Deserialize)]
enum Message {
    Report(Report),
    Place(Place),
}

impl Weights {
    /// Starts to serve peers.
    pub(crate) fn start(
        config: &Config,
        clock: Clock,
        Transport { links, streams, .. }: &Transport,
        engines: &Engines,
        saves: Rc<Saves>,
        directory: Rc<Directory>,
        damaged_chunks: Rc<Cell<u64>>,
    ) -> Rc<Self> {
        let cache = Arc::<WeightCache>::default();
        let relay = Relay { cache: cache.clone(), disk: saves.disk().clone() };
        streams.serve(Service::Weights, move |_, stream| relay.serve(stream));

        let weights = Rc::new(Self {
            tracker: RefCell::new(Tracker::new(links.id())),
            links: links.clone(),
            streams: streams.clone(),
            holds: Holds::new(cache.clone(), engines.memory.clone()),
            saves,
            directory,
            clock,
            processors: config.processors,
            cache,
            spreads: RefCell::default(),
            stalled_for_good: Notify::new(),
            damaged_chunks,
            declared: Declared::new(&config.data_dir),
            upcoming: Upcoming::default(),
            version_locks: engines.version_locks.clone(),
            orders: Calls::new(links.clone(), Channel::Rollouts),
            usage: Calls::new(links.clone(), Channel::WeightsInUse),
        });
        let this = weights.clone();
        weights.links.subscribe(Channel::Weights, move |from, message| this.handle_message(from, message));
        let this = weights.clone();
        weights.links.on_down(move |node, down| {
            if down == Down::Refused {
                this.spreads().iter().for_each(|spread| spread.handle_death(node));
            }
        });
        let this = weights.clone();
        weights
            .orders
            .serve(move |(order, selection, at), _| rollout::obey(this.clone(), order, selection, at));
        let this = weights.clone();
        weights.usage.serve(move |question, _| {
            let this = this.clone();
            async move { Ok(usage::answer(&this, question).await) }
        });
        let this = weights.clone();
        weights.saves.audience().listen(move |news| upcoming::hear(this.clone(), news));
        weights.saves.take_from(weights.cache.clone());
        tokio::task::spawn_local(declared::follow_deletions(weights.clone()));
        weights
    }

    /// Loads what was declared before a restart.
    pub(crate) async fn restore(self: Rc<Self>) {
        declared::restore(self).await;
    }

    /// To be called once the directory has learnt of a change of members or of shards.
    pub(crate) fn follow_topology(&self) {
        self.spreads().iter().for_each(Spread::refresh_peers);
    }

    /// The versions that are in use or declared here.
    pub(crate) fn replicas(&self) -> Vec<ReplicaView> {
        self.spreads().iter().flat_map(|spread| spread.views()).collect()
    }

    /// Answers an engine.
    pub(crate) async fn serve(
        self: &Rc<Self>,
        engine: &Engine,
        request: WeightsRequest,
        deadline: Instant,
    ) -> Result<WeightsResponse> {
        Ok(match request {
            WeightsRequest::Open(selection) => {
                let number = self.cache.begin_open();
                self.open(&selection, deadline).await?.pin(engine, number)?
            }
            WeightsRequest::OpenUpcoming(selection) => {
                let number = self.cache.begin_open();
                let (located, begun) =
                    upcoming::wait_for(self, engine.presence(), &selection, deadline).await?;
                self.open_located(&selection, located, begun, deadline).await?.pin(engine, number)?
            }
            WeightsRequest::Describe(model, version) => {
                let located = self.saves.locate(&model, &version, deadline).await?;
                let (manifest, _) = self.manifest(&located, deadline).await?;
                WeightsResponse::Described(located.upload.version, manifest.shards().to_vec())
            }
            WeightsRequest::Await(blobs) => WeightsResponse::Places(self.arrival(&blobs, deadline).await?),
            WeightsRequest::Check(blob, open) => {
                self.check(blob, open, deadline).await?;
                WeightsResponse::Places(self.arrival(&[blob], deadline).await?)
            }
            WeightsRequest::DeclaredFor(model, nodes, age) => {
                WeightsResponse::InUse(usage::declared_for(self, &model, &nodes, age).await?)
            }
            WeightsRequest::InUse(model, nodes) => {
                WeightsResponse::InUse(usage::gather(self, &model, &nodes).await)
            }
            WeightsRequest::Prunable(model, keep_last) => {
                let late = |_| Error::Unavailable("etcd or the other nodes did not answer in time".into());
                timeout_at(deadline, pruning::prunable(self, &model, keep_last)).await.map_err(late)??
            }
            WeightsRequest::Declare(selection, nodes) => WeightsResponse::Rollout(
                rollout::give(self, Order::Declare, selection, nodes, deadline).await?,
            ),
            WeightsRequest::Withdraw(selection, nodes) => WeightsResponse::Rollout(
                rollout::give(self, Order::Withdraw(None), selection, nodes, deadline).await?,
            ),
        })
    }

    async fn open(self: &Rc<Self>, selection: &Selection, deadline: Instant) -> Result<Opening> {
        let located = self.saves.locate(&selection.model, &selection.version, deadline).await?;
        self.open_located(selection, located, Vec::new(), deadline).await
    }

    async fn open_located(
        self: &Rc<Self>,
        selection: &Selection,
        located: Located,
        begun: Vec<Load>,
        deadline: Instant,
    ) -> Result<Opening> {
        located.upload.check_digest(selection.digest)?;
        let (manifest, manifest_load) = self.manifest(&located, deadline).await?;
        let wanted = select(&manifest, selection.shards.as_deref())?;
        let shards = wanted.iter().map(|shard| manifest.shards()[shard as usize].clone()).collect();
        let blobs = manifest.shards().iter().map(|shard| shard.blob).collect();
        let load =
            self.spread(Cargo::Shards, &located, blobs).load_after(begun, &located, wanted, deadline).await?;
        let Located { upload, read_at, stale, .. } = located;
        Ok(Opening { version: upload.version, read_at, stale, shards, load, _manifest: manifest_load })
    }

    async fn manifest(self: &Rc<Self>, located: &Located, deadline: Instant) -> Result<(Manifest, Load)> {
        let blob = located.upload.manifest;
        let load =
            self.spread(Cargo::Manifest, located, vec![blob]).load(located, (0..1).into(), deadline).await?;
        self.arrival(&[blob], deadline).await?;
        Ok((Manifest::decode(&load.residents()[0].to_vec())?, load))
    }

    /// Waits until `blobs`, which the caller has held, are whole. Returns their places in the arena.
    async fn arrival(&self, blobs: &[Blob], deadline: Instant) -> Result<Vec<Vec<Piece>>> {
        let mut places = vec![Vec::new(); blobs.len()];
        // From the last, so that this thread is woken once and not for every shard.
        for (blob, place) in blobs.iter().zip(&mut places).rev() {
            let resident = self.cache.get(blob).filter(|resident| resident.is_held());
            let resident =
                resident.ok_or_else(|| Error::Invalid("a shard is awaited but not open".into()))?;
            let outcome = async {
                tokio::select! {
                    biased;
                    pieces = resident.completion() => Ok(pieces),
                    () = self.loss_of(blob) => Err(Error::Miss("the version has been deleted, or has no copy left".into())),
                }
            };
            *place = timeout_at(deadline, outcome).await.map_err(|_| {
                let loaded: u64 =
                    blobs.iter().filter_map(|blob| Some(self.cache.get(blob)?.loaded_bytes())).sum();
                let total: u64 = blobs.iter().map(|blob| blob.len).sum();
                Error::Unavailable(format!("only {loaded} of {total} bytes of weights arrived in time"))
            })??;
        }
        Ok(places)
    }

    /// Waits until every load that wants `blob` has stalled, and has found its version deleted or lost.
    async fn loss_of(&self, blob: &Blob) {
        loop {
            self.stalled_for_good.notified().await;
            if self
                .spreads()
                .iter()
                .flat_map(|spread| spread.wants_in_vain(blob))
                .all(|is_in_vain| is_in_vain)
            {
                return;
            }
        }
    }

    fn spread(self: &Rc<Self>, cargo: Cargo, located: &Located, blobs: Vec<Blob>) -> Rc<Spread> {
        let topic = cargo.topic(located, &blobs);
        self.find_spread(topic).unwrap_or_else(|| {
            let spread = Spread::new(self.clone(), cargo, topic, blobs, located.clone());
            self.spreads.borrow_mut().insert(topic, Rc::downgrade(&spread));
            spread
        })
    }

    /// The present process of the member `key`.
    fn process(&self, key: NodeKey) -> Option<NodeId> {
        self.directory.machine().topology().member(key).map(|member| member.id)
    }

    fn find_spread(&self, topic: Topic) -> Option<Rc<Spread>> {
        self.spreads.borrow().get(&topic)?.upgrade()
    }

    fn spreads(&self) -> Vec<Rc<Spread>> {
        self.spreads.borrow().values().filter_map(Weak::upgrade).collect()
    }

    fn handle_message(&self, from: NodeId, message: Message) {
        match message {
            Message::Report(report) => {
                let mut tracker = self.tracker.borrow_mut();
                tracker.handle_report(self.clock.now(), from, report);
                while let Some((to, place)) = tracker.poll_message() {
                    self.send(to, &Message::Place(place));
                }
            }
            Message::Place(place) => {
                if let Some(spread) = self.find_spread(place.topic) {
                    spread.handle_place(from, place);
                }
            }
        }
    }

    fn send(&self, to: NodeId, message: &Message) {
        self.links.send(to, Channel::Weights, message);
    }
}

fn select(manifest: &Manifest, names: Option<&[ShardName]>) -> Result<ShardSet> {
    let Some(names) = names else { return Ok((0..manifest.shards().len() as u32).into()) };
    let position = |name: &ShardName| {
        let missing = || Error::Miss(format!("the version has no shard called {name}"));
        Ok(manifest.position(name.as_str()).ok_or_else(missing)? as u32)
    };
    names.iter().map(position).collect()
}
