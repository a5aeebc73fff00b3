//! A model's shards, read in place from the node's memory.

use std::fmt;
use std::ops::{Deref, Range};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tensorkeel_core::engine::{
    Opened, Piece, Request, Response, Rollout, Selection, WeightsRequest, WeightsResponse,
};
use tensorkeel_core::weights::{
    Blob, CHUNK_BYTES, ChunkHashes, Hash, Manifest, ModelName, Reference, ShardName, VersionName,
};
use tensorkeel_core::{Error, Name, Result};
use tensorkeel_memory::{Joined, PrivateExtent, VersionLock};

use crate::blocks::Checking;
use crate::connection::{Connection, Effect, answered};
use crate::deadline::Deadline;
use crate::payload::{on_threads, threads_for};
use crate::pins::Unlisted;
use crate::tensors::TensorIndex;
use crate::{Client, DEFAULT_TIMEOUT};

/// Some or all shards of one version. They stay in memory until this, its clones, and every
/// [`Shard`] and tensor taken from it are dropped. All engines on a node share one copy.
#[derive(Clone)]
pub struct Weights {
    pinned: Arc<Pinned>,
    model: ModelName,
    pub(crate) tensors: Arc<Mutex<TensorIndex>>,
    timeout: Duration,
}

struct Pinned {
    client: Client,
    connection: Arc<Connection>,
    opened: Opened,
    /// The pin ends with this life of the node, and this does not.
    lock: Arc<VersionLock>,
    /// For each shard, where it lies, once it is known to have arrived.
    places: Vec<OnceLock<Place>>,
}

struct Place {
    pieces: Vec<Piece>,
    joined: Joined,
}

/// One whole, verified file of a model. It dereferences to its bytes.
#[derive(Clone)]
pub struct Shard {
    pinned: Arc<Pinned>,
    position: usize,
}

/// A shard that is mapped copy-on-write: this process may change it, and copies only the pages that it changes.
#[derive(Debug)]
pub struct PrivateShard {
    extent: PrivateExtent,
    pin: Option<Shard>,
}

impl Client {
    /// Brings a whole version into this node's memory. `version` may be an alias, or a [`Reference`].
    ///
    /// It is an [`Error::Miss`] if there is no such version, and [`Error::Full`] if it does not fit.
    /// It is an [`Error::Conflict`] if the version has another digest than the reference.
    pub async fn weights(&self, model: &str, version: &str) -> Result<Weights> {
        let deadline = self.deadline();
        let weights = self.open_weights(model, version, None).await?;
        weights.arrival(0..weights.len(), deadline).await?;
        Ok(weights)
    }

    /// Starts to load the named shards, or all, and returns without waiting for any.
    pub async fn open_weights(&self, model: &str, version: &str, shards: Option<&[&str]>) -> Result<Weights> {
        self.pin_weights(WeightsRequest::Open, select(model, version, shards)?).await
    }

    /// As [`Self::open_weights`], but first waits until the version is saved. Its shards load while it is being published.
    ///
    /// It is an [`Error::Miss`] if the version is not saved within the timeout.
    pub async fn open_upcoming_weights(
        &self,
        model: &str,
        version: &str,
        shards: Option<&[&str]>,
    ) -> Result<Weights> {
        self.pin_weights(WeightsRequest::OpenUpcoming, select(model, version, shards)?).await
    }

    async fn pin_weights(
        &self,
        kind: fn(Selection) -> WeightsRequest,
        selection: Selection,
    ) -> Result<Weights> {
        let model = selection.model.clone();
        let (request, deadline) = (Request::Weights(kind(selection)), self.deadline());
        let connection = self.connection(deadline).await?;
        let response = connection.call(request, Effect::Reads, deadline).await?;
        let opened = answered!(response, Response::Weights(WeightsResponse::Opened(opened)) => opened)?;
        let places = opened.shards.iter().map(|_| OnceLock::new()).collect();
        let lock = connection.version_locks.lock(&model, &opened.version).map_err(|error| {
            connection.wire.post(Request::Release(opened.pin));
            Error::Unavailable(format!("cannot lock {model}@{} against prunes: {error}", opened.version))
        })?;
        let client = self.with_timeout(DEFAULT_TIMEOUT);
        let pinned = Arc::new(Pinned { client, connection, opened, lock, places });
        Ok(Weights { pinned, model, tensors: Arc::default(), timeout: deadline.timeout })
    }

    /// Has `nodes` load the named shards, or all, and keep them until [`Self::withdraw`], also across
    /// their restarts. It does not wait for the shards: call it again to see how far they are.
    pub async fn declare(
        &self,
        model: &str,
        version: &str,
        shards: Option<&[&str]>,
        nodes: &[Name],
    ) -> Result<Rollout> {
        self.rollout(WeightsRequest::Declare(select(model, version, shards)?, nodes.to_vec())).await
    }

    /// Ends the declarations of a version on `nodes`. Their copies stay until the memory is needed.
    pub async fn withdraw(&self, model: &str, version: &str, nodes: &[Name]) -> Result<Rollout> {
        self.rollout(WeightsRequest::Withdraw(select(model, version, None)?, nodes.to_vec())).await
    }

    async fn rollout(&self, request: WeightsRequest) -> Result<Rollout> {
        let response = self.call(Request::Weights(request), Effect::Writes).await?;
        answered!(response, Response::Weights(WeightsResponse::Rollout(rollout)) => rollout)
    }
}

impl Weights {
    pub(crate) fn model(&self) -> &ModelName {
        &self.model
    }

    pub(crate) fn lock(&self) -> &Arc<VersionLock> {
        &self.pinned.lock
    }

    pub(crate) fn socket(&self) -> &Path {
        self.pinned.client.socket()
    }

    /// The same shards with another timeout for each wait.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// The version's own name, even if an alias was asked for.
    pub fn version(&self) -> &VersionName {
        &self.pinned.opened.version
    }

    /// Names the opened shards and their contents. For a whole version, it is the hash of its manifest.
    pub fn digest(&self) -> Hash {
        // Only a selection of no shards is no manifest.
        let manifest = Manifest::new(self.pinned.opened.shards.clone());
        Blob::of(&manifest.map(|manifest| manifest.encode()).unwrap_or_default()).hash
    }

    /// Whether the metadata store could not confirm that the version exists, or that the alias names it.
    pub fn stale(&self) -> bool {
        self.pinned.opened.stale
    }

    /// The shards' names, sorted. They arrive in this order.
    pub fn names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.pinned.opened.shards.iter().map(|shard| shard.name.as_str())
    }

    /// Waits for one shard. It is an [`Error::Miss`] if it is not among [`Self::names`].
    pub async fn shard(&self, name: &str) -> Result<Shard> {
        let position = self.pinned.opened.shards.binary_search_by(|shard| shard.name.as_str().cmp(name));
        let position = position.map_err(|_| Error::Miss(format!("no shard called {name:?} was opened")))?;
        self.shard_at(position, self.deadline()).await
    }

    /// Waits for all shards.
    pub async fn shards(&self) -> Result<Vec<Shard>> {
        self.arrival(0..self.len(), self.deadline()).await?;
        Ok((0..self.len()).map(|position| Shard { pinned: self.pinned.clone(), position }).collect())
    }

    pub(crate) async fn shard_at(&self, position: usize, deadline: Deadline) -> Result<Shard> {
        self.arrival(position..position + 1, deadline).await?;
        Ok(Shard { pinned: self.pinned.clone(), position })
    }

    pub(crate) fn deadline(&self) -> Deadline {
        Deadline::after(self.timeout)
    }

    fn len(&self) -> usize {
        self.pinned.places.len()
    }

    async fn arrival(&self, positions: Range<usize>, deadline: Deadline) -> Result<()> {
        let Pinned { client, connection, opened, places, .. } = &*self.pinned;
        let awaited: Vec<usize> = positions.filter(|&at| places[at].get().is_none()).collect();
        if awaited.is_empty() {
            return Ok(());
        }
        let _unlisted = Unlisted::new(&connection.wire.pins);
        let request = WeightsRequest::Await(awaited.iter().map(|&at| opened.shards[at].blob).collect());
        let response = connection.call(Request::Weights(request), Effect::Reads, deadline).await?;
        let found = answered!(response, Response::Weights(WeightsResponse::Places(found)) => found)?;
        assert_eq!(found.len(), awaited.len(), "the node answers for every shard");
        for (at, pieces) in awaited.into_iter().zip(found) {
            connection.wire.pins.add_weights(opened.pin, &pieces);
            let joined = connection.mapping.join(&pieces)?;
            if client.checking != Checking::Never {
                // A large model has many shards, so the timeout begins anew for each.
                let check = Request::Weights(WeightsRequest::Check(opened.shards[at].blob, opened.number));
                connection.call(check, Effect::Reads, self.deadline()).await?;
            }
            places[at].get_or_init(|| Place { pieces, joined });
        }
        Ok(())
    }
}

impl fmt::Debug for Weights {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Weights").field("version", self.version()).field("shards", &self.len()).finish()
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.connection.wire.pins.remove(self.opened.pin);
        self.connection.wire.post(Request::Release(self.opened.pin));
    }
}

impl Shard {
    /// Its name in the version.
    pub fn name(&self) -> &str {
        self.pinned.opened.shards[self.position].name.as_str()
    }

    /// Hashes it again, and blocks until that is done. If it no longer matches the manifest, that is an [`Error::Miss`].
    pub fn verify(&self) -> Result<()> {
        let blob = self.pinned.opened.shards[self.position].blob;
        let mismatch = || Error::Miss(format!("shard {} does not match its hash", self.name()));
        is_blob(self, blob).then_some(()).ok_or_else(mismatch)
    }

    /// Maps it once more, for a loader whose model may write to what it is given.
    pub fn map_privately(&self) -> Result<PrivateShard> {
        let Connection { mapping, filler, .. } = &*self.pinned.connection;
        let extent = mapping.join_privately(filler, &self.place().pieces)?;
        Ok(PrivateShard { extent, pin: Some(self.clone()) })
    }

    fn place(&self) -> &Place {
        self.pinned.places[self.position].get().expect("a shard is made only once it has arrived")
    }
}

impl PrivateShard {
    /// Its addresses in this process, which can be read and written for as long as this lives.
    pub fn addresses(&self) -> Range<usize> {
        self.extent.addresses()
    }

    /// Copies the bytes in `kept` where they are, zeroes the others, and stops pinning the model.
    ///
    /// What another thread writes meanwhile may be lost.
    pub fn detach(&mut self, kept: &[Range<usize>]) -> Result<()> {
        self.extent.detach(kept)?;
        self.pin.take();
        Ok(())
    }
}

impl Deref for Shard {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.pinned.connection.mapping.extent(&self.place().joined)
    }
}

impl AsRef<[u8]> for Shard {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl fmt::Debug for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Shard").field("name", &self.name()).field("bytes", &self.len()).finish()
    }
}

/// Whether `bytes` have the hash of `blob`. Many are spread over a few threads.
fn is_blob(bytes: &[u8], blob: Blob) -> bool {
    if blob.chunks() == 1 || bytes.len() as u64 != blob.len {
        return Blob::of(bytes) == blob;
    }
    let mut hashes = vec![[0; 32]; blob.chunks()];
    let unclaimed = Mutex::new(bytes.chunks(CHUNK_BYTES).zip(&mut hashes).enumerate());
    on_threads(threads_for(bytes.len(), blob.chunks(), 1), || {
        for (index, (chunk, hash)) in std::iter::from_fn(|| unclaimed.lock().next()) {
            *hash = blob.chunk_hash(index, chunk).0;
        }
    });
    ChunkHashes::verified(blob, hashes.as_flattened()).is_some()
}

fn select(model: &str, version: &str, shards: Option<&[&str]>) -> Result<Selection> {
    let shards = shards.map(|names| names.iter().copied().map(ShardName::new).collect()).transpose()?;
    let Reference { version, digest } = version.parse()?;
    Ok(Selection { model: ModelName::new(model)?, version, digest, shards })
}
