//! Saved weights: promise 1. `docs/weights.md` gives the protocol and the argument for it.
//!
//! A parcel's holders change in one way only, whether for a publish, a repair or a drain: each new holder gives a
//! fresh receipt, and then one transaction checks the upload, the parcel's stamp and the holders' incarnations.
//! Intact files are deleted in two ways only: on their upload's tombstone, or by a node whose own such transaction has
//! just named two other holders. Loading weights into memory is not done here.

mod chore;
mod disk;
mod feed;
mod keeper;
mod models;
mod order;
mod partners;
mod publish;
mod steward;
#[cfg(test)]
mod tests;
mod wire;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use futures::StreamExt;
use tensorkeel_catalog::Catalog;
use tensorkeel_core::engine::{ModelsRequest, Response};
use tensorkeel_core::weights::publish::socket_beside;
use tensorkeel_core::weights::{Located, ModelName, Parcel, Upload, UploadState, VersionName};
use tensorkeel_core::{Member, NodeId, NodeKey, Result};
use tensorkeel_protocol::saving::Hosts;
use tensorkeel_transport::{Service, Streams};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::Instant;

pub(crate) use self::disk::Disk;
use self::keeper::Keeper;
use self::models::{Models, within};
use self::order::{Asker, Keep, Refusal};
use self::steward::Steward;
pub(crate) use self::steward::Tally;
use crate::Config;
use crate::engines::socket::Socket;

const CONCURRENT_PINGS: usize = 16;

/// This node's part in keeping weights. A node that holds none has no thread, timer or watch for it.
pub(crate) struct Saves {
    keeper: Keeper,
    models: Models,
    members: Box<dyn Fn() -> Vec<Member>>,
    members_changed: Notify,
    tally: Cell<Tally>,
}

impl Saves {
    /// Listens for publishers and peers, and starts to look after what `disk` holds.
    ///
    /// `catalog` must have joined as `me`. `members` gives the members that the node knows at the time.
    pub(crate) fn start(
        config: &Config,
        me: NodeId,
        disk: Arc<Disk>,
        catalog: Catalog,
        streams: Streams,
        members: impl Fn() -> Vec<Member> + 'static,
    ) -> io::Result<Rc<Self>> {
        // SAFETY: ignoring a signal installs no handler. A limit on file size then fails a write, not the node.
        unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
        let keeper = Keeper { me, disk, streams };
        let serving = keeper.clone();
        keeper.streams.serve(Service::Saves, move |_, stream| serving.serve(stream));

        // Until the catalog has been read, everything on the disk may matter.
        let blobs = keeper.disk.blobs() as u64;
        let saves = Rc::new(Self {
            keeper,
            models: Models::new(catalog),
            members: Box::new(members),
            members_changed: Notify::new(),
            tally: Cell::new(Tally { saved_shards: blobs, unsettled_shards: blobs }),
        });
        let publishers = Socket::bind(&socket_beside(&config.socket), config.access)?;
        spawn_local(publish::accept(saves.clone(), publishers));
        spawn_local(Steward::new(saves.clone(), config.upkeep).run());
        Ok(saves)
    }

    /// To be called when a member has joined, restarted, begun to drain or been forgotten.
    pub(crate) fn members_changed(&self) {
        self.members_changed.notify_one();
    }

    /// This node's disk.
    pub(crate) fn disk(&self) -> &Arc<Disk> {
        &self.keeper.disk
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

    /// Answers an engine's request about the catalog.
    pub(crate) async fn serve(&self, request: ModelsRequest, deadline: Instant) -> Result<Response> {
        self.models.serve(request, deadline).await
    }

    /// What this node holds.
    pub(crate) fn tally(&self) -> Tally {
        self.tally.get()
    }

    /// Of how many saved shards this node is a listed holder, as etcd says now. The tally may lag behind that.
    pub(crate) async fn confirm_saved_shards(&self, deadline: Instant) -> Result<u64> {
        let (held, me) = (BTreeSet::from_iter(self.disk().parcels()), self.keeper.me.key);
        let mut shards = 0;
        for id in held.iter().map(|parcel| parcel.upload).collect::<BTreeSet<_>>() {
            let shipment = within(deadline, self.models.shipment(id)).await??;
            let saved = shipment.filter(|it| it.upload.state == UploadState::Saved);
            let parcels = saved.iter().flat_map(|shipment| &shipment.parcels);
            let listed =
                parcels.filter(|it| held.contains(&it.id) && it.holders.iter().any(|id| id.key == me));
            shards += listed.map(|parcel| parcel.blobs.len() as u64).sum::<u64>();
        }
        Ok(shards)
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

    /// An order to hold `parcel`, with the `likely` nodes and then its listed holders as sources.
    fn order(&self, upload: &Upload, parcel: &Parcel, likely: impl IntoIterator<Item = NodeKey>) -> Keep {
        let own = parcel.blobs.iter().copied().filter(|&blob| blob != upload.manifest);
        Keep {
            parcel: parcel.id,
            blobs: [upload.manifest].into_iter().chain(own).collect(),
            sources: self.processes(likely.into_iter().chain(parcel.holders.iter().map(|id| id.key))),
            supplied: false,
        }
    }

    /// Gets a receipt from `holder`.
    async fn ask(
        &self,
        holder: NodeId,
        order: Keep,
        mut asker: impl Asker + Send + 'static,
    ) -> Result<(), Refusal> {
        let keeper = self.keeper.clone();
        blocking(move || keeper.ask(holder, &order, &mut asker)).await
    }

    /// Those of `peers` that do not answer.
    async fn silent_among(&self, peers: impl IntoIterator<Item = NodeId>) -> BTreeSet<NodeId> {
        let ping = |peer| {
            let streams = self.keeper.streams.clone();
            blocking(move || (!wire::ping(&streams, peer)).then_some(peer))
        };
        let pings = peers.into_iter().filter(|&peer| peer != self.keeper.me).map(ping);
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
