//! The versions that a process serves from copies of its own. It would need them for a restart, so prunes spare them.
//!
//! They are told on a connection of their own, which maps no memory and outlasts the process's clients.
//! A process that can open no more, as after it has dropped its privileges, uses the one that gave it the weights.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tensorkeel_core::engine::{Request, WeightsRequest};
use tensorkeel_core::weights::{ModelName, VersionName};
use tokio::sync::watch;

use crate::connection::Connection;
use crate::weights::RESTART_POLL;
use crate::wire::{Lost, Reply, Wire};
use crate::{Result, Weights, handshake};

/// Keeps prunes from the version of each model that was loaded last, until this and its clones are dropped.
#[derive(Clone, Default)]
pub struct Claims(Arc<Mutex<BTreeMap<PathBuf, OnNode>>>);

/// A version that is being loaded. Once this is dropped, it takes the place of the one that was loaded before.
pub struct Claim {
    claimed: watch::Sender<Claimed>,
    number: u64,
}

#[derive(Clone)]
struct OnNode {
    claimed: watch::Sender<Claimed>,
    /// The number of the last claim of which the node has been told.
    told: watch::Receiver<u64>,
}

#[derive(Default)]
struct Claimed {
    last_number: u64,
    loading: BTreeMap<u64, (ModelName, VersionName)>,
    loaded: BTreeMap<ModelName, (u64, VersionName)>,
    /// The one that gave the weights of the last claim.
    connection: Weak<Connection>,
}

type Versions = BTreeSet<(ModelName, VersionName)>;

/// What each of those that share a connection has claimed on it. The node keeps only one set for them all.
#[derive(Default)]
pub(crate) struct Claimants {
    last_id: AtomicU64,
    versions: Mutex<BTreeMap<u64, Versions>>,
}

/// One of some [`Claimants`]. The connection may outlast it, so it takes its versions back when it is dropped.
struct Claimant<'a> {
    wire: &'a Wire,
    all: &'a Claimants,
    id: u64,
}

impl Claims {
    /// Claims the version of `weights`. Returns once their node knows of that, within their timeout.
    pub async fn claim(&self, weights: &Weights) -> Result<Claim> {
        let start = |socket: &PathBuf| {
            let ((claimed, changes), (progress, told)) =
                (watch::channel(Claimed::default()), watch::channel(0));
            tokio::spawn(keep_telling(socket.clone(), changes, progress));
            OnNode { claimed, told }
        };
        let OnNode { claimed, mut told } =
            self.0.lock().entry(weights.socket().into()).or_insert_with_key(start).clone();
        let mut number = 0;
        claimed.send_modify(|it| {
            it.last_number += 1;
            number = it.last_number;
            it.connection = Arc::downgrade(weights.connection());
            it.loading.insert(number, (weights.model().clone(), weights.version().clone()));
        });
        let mut unfinished = Unfinished(Some(Claim { claimed, number }));
        let is_told = async { drop(told.wait_for(|&told| told >= number).await) };
        weights.deadline().bound("telling the node which version is in use", is_told).await?;
        Ok(unfinished.0.take().expect("it is taken only here"))
    }
}

impl Claim {
    /// The load has failed, so the version that was loaded before keeps its place.
    pub fn withdraw(self) {
        self.claimed.send_modify(|it| drop(it.loading.remove(&self.number)));
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.claimed.send_modify(|it| {
            // An engine may release its former version only after the next.
            if let Some((model, version)) = it.loading.remove(&self.number)
                && it.loaded.get(&model).is_none_or(|(number, _)| *number < self.number)
            {
                it.loaded.insert(model, (self.number, version));
            }
        });
    }
}

/// Withdraws a claim whose call has failed or was dropped.
struct Unfinished(Option<Claim>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Claim::withdraw);
    }
}

impl Claimed {
    fn snapshot(&self) -> (u64, Versions) {
        let loaded = self.loaded.iter().map(|(model, (_, version))| (model.clone(), version.clone()));
        (self.last_number, loaded.chain(self.loading.values().cloned()).collect())
    }
}

impl<'a> Claimant<'a> {
    fn new(wire: &'a Wire, all: &'a Claimants) -> Self {
        Self { wire, all, id: all.last_id.fetch_add(1, Relaxed) }
    }

    fn replace(&self, versions: Versions) -> Result<Reply<'a>, Lost> {
        // The lock keeps the calls in the order of their sets.
        let mut all = self.all.versions.lock();
        all.insert(self.id, versions);
        all.retain(|_, versions| !versions.is_empty());
        let union = all.values().flatten().cloned().collect();
        self.wire.call(Request::Weights(WeightsRequest::Claim(union)), u64::MAX)
    }
}

impl Drop for Claimant<'_> {
    fn drop(&mut self) {
        drop(self.replace(Versions::new()));
    }
}

async fn keep_telling(socket: PathBuf, mut claimed: watch::Receiver<Claimed>, told: watch::Sender<u64>) {
    while claimed.has_changed().is_ok() {
        tell_one_life(&socket, &mut claimed, &told).await;
        claimed.mark_unchanged();
        drop(tokio::time::timeout(RESTART_POLL, claimed.changed()).await);
    }
}

async fn tell_one_life(socket: &Path, claimed: &mut watch::Receiver<Claimed>, told: &watch::Sender<u64>) {
    let own = handshake::hello(socket).await.ok().and_then(|it| Wire::start(it.0, it.1.protocol).ok());
    if let Some((wire, task)) = own {
        let alone = Claimants::default();
        tokio::select! {
            () = tell(Claimant::new(&wire, &alone), claimed, told) => wire.retire(),
            _ = task => {}
        }
        return;
    }
    let Some(borrowed) = claimed.borrow().connection.upgrade() else { return };
    let end = async {
        while !borrowed.wire.is_broken() {
            tokio::time::sleep(RESTART_POLL).await;
        }
    };
    tokio::select! {
        () = tell(Claimant::new(&borrowed.wire, &borrowed.claimants), claimed, told) => {}
        () = end => {}
    }
}

async fn tell(claimant: Claimant<'_>, claimed: &mut watch::Receiver<Claimed>, told: &watch::Sender<u64>) {
    loop {
        let (number, versions) = claimed.borrow_and_update().snapshot();
        let Ok(reply) = claimant.replace(versions) else {
            return;
        };
        let Ok(Ok(_)) = reply.await else { return };
        told.send_replace(number);
        let Ok(()) = claimed.changed().await else { return };
    }
}
