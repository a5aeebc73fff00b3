//! The way in: a node's socket, connected again whenever the node has restarted.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tensorkeel_core::engine::{
    AdminRequest, ClusterMap, FetchLimit, MANY_TURNS, NodeStatus, Part, Partition, Request, Response, Trace,
};
use tensorkeel_core::{Error, Name, Namespace, Result};

use crate::blocks::Checking;
use crate::connection::{Connection, Effect, answered};
use crate::deadline::Deadline;
use crate::handshake::Paging;
use crate::lookup::NamedRequest;
use crate::{Blocks, Cache};

/// How long a call may take unless `with_timeout` says otherwise.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// A connection to this machine's node. Clones share it, and may call at the same time.
///
/// While the node is down, calls fail at once with [`Error::Unavailable`]. Once it is back they work
/// again, and [`Blocks`] from before keep their bytes. A forked process must connect for itself.
#[derive(Clone)]
pub struct Client {
    endpoint: Arc<Endpoint>,
    timeout: Duration,
    /// The deadline of the public call that this clone is a part of.
    call: Option<Deadline<()>>,
    pub(crate) fetch_limit: Option<FetchLimit>,
    /// The timeout bounds a stall of its streams, and not their whole fetch.
    pub(crate) goes_by_progress: bool,
    pub(crate) part: Part,
    pub(crate) trace: Option<Arc<Trace>>,
    /// Its part, with the name of its engine even if it is the only rank. That may have replicas.
    pub(crate) member: Part,
    /// Another process has its rank too, and that one looks and writes.
    pub(crate) is_replica: bool,
    pub(crate) request: Option<Arc<NamedRequest>>,
    /// Its lookups and counts are its own, though it has other ranks.
    is_apart: bool,
    /// So many of the last blocks of each append are state.
    pub(crate) state: u32,
    /// Its appends leave other conversations their blocks.
    pub(crate) branches: bool,
    /// Its puts index each key.
    pub(crate) each_key: bool,
    /// When it hashes what it is given.
    pub(crate) checking: Checking,
}

struct Endpoint {
    path: PathBuf,
    paging: Paging,
    current: Mutex<Arc<Connection>>,
    /// Held while reconnecting, so that many callers make one connection.
    reconnecting: Arc<tokio::sync::Mutex<()>>,
    /// Each turn has a clone while it waits for an open or an append.
    waiting_turns: Arc<()>,
}

impl Client {
    /// Connects to the node that listens on `socket`.
    pub async fn connect(socket: impl AsRef<Path>) -> Result<Self> {
        Self::connect_within(socket, DEFAULT_TIMEOUT).await
    }

    /// As [`Self::connect`], with a timeout for connecting only.
    pub async fn connect_within(socket: impl AsRef<Path>, timeout: Duration) -> Result<Self> {
        Self::open(socket.as_ref(), timeout, Paging::Upfront).await
    }

    // This saves mapping the whole arena. Off because an engine would then pay at its first touch of each
    // page. Use it in routers and tools. The gain was not measured: journal/local-clusters.md.
    /// As [`Self::connect_within`], for routers and operators, who touch few blocks or none.
    ///
    /// Connecting costs the same whatever the size of the arena, and the first touch of each page costs more.
    pub async fn connect_lightly(socket: impl AsRef<Path>, timeout: Duration) -> Result<Self> {
        Self::open(socket.as_ref(), timeout, Paging::OnDemand).await
    }

    async fn open(socket: &Path, timeout: Duration, paging: Paging) -> Result<Self> {
        let path = std::path::absolute(socket).map_err(|error| Error::Invalid(error.to_string()))?;
        let what = format!("connecting to {}: its node may be paused, or still starting", path.display());
        let connection = Deadline::after(timeout).bound(&what, Connection::open(&path, paging)).await??;
        let reconnecting = Default::default();
        let endpoint = Endpoint {
            path,
            paging,
            current: Mutex::new(connection),
            reconnecting,
            waiting_turns: Arc::default(),
        };
        Ok(Self {
            endpoint: Arc::new(endpoint),
            timeout: DEFAULT_TIMEOUT,
            call: None,
            fetch_limit: None,
            goes_by_progress: false,
            part: Part::WHOLE,
            trace: None,
            member: Part::WHOLE,
            is_replica: false,
            request: None,
            is_apart: false,
            state: 0,
            branches: false,
            each_key: false,
            checking: Checking::Upfront,
        })
    }

    /// The same client with another timeout for each call. Its caches and sessions inherit it.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, call: None, ..self.clone() }
    }

    // This saves reading every byte of a hit (journal/bugs/local-hit-serves-rot.md). Off because memory that has rotted
    // or been overwritten is then served. Use it only if the caller checks the bytes itself.
    /// The same client, which does not hash the blocks and weights that it gives. Its caches and sessions inherit that.
    #[must_use]
    pub fn unverified(&self) -> Self {
        Self { checking: Checking::Never, ..self.clone() }
    }

    /// The same client, whose calls pin blocks without reading them. Its caches and sessions inherit that.
    ///
    /// Their bytes can be read only through [`Blocks::checked`], so an engine pays only for those that it loads.
    #[must_use]
    pub fn checked_on_load(&self) -> Self {
        Self { checking: Checking::OnLoad, ..self.clone() }
    }

    /// The same client for the steps of one public call, which begins now. They all have its deadline.
    pub(crate) fn for_one_call(&self) -> Self {
        Self { call: Some(self.deadline().with(())), ..self.clone() }
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.timeout
    }

    pub(crate) fn with_fetch_limit(&self, fetch_limit: Option<FetchLimit>) -> Self {
        Self { fetch_limit, ..self.clone() }
    }

    pub(crate) fn by_progress(&self) -> Self {
        Self { goes_by_progress: true, ..self.clone() }
    }

    /// The timeout of a stream's next step, after one that has taken this long.
    pub(crate) fn timeout_after(&self, waited: Duration) -> Duration {
        if self.goes_by_progress { self.timeout } else { self.timeout.saturating_sub(waited) }
    }

    /// The same client for another rank, which is in no request yet.
    pub(crate) fn with_rank(&self, member: Part) -> Self {
        let part = if member.ranks() > 1 { member } else { Part::WHOLE };
        Self { part, member, is_replica: false, request: None, ..self.clone() }
    }

    pub(crate) fn for_replica(&self) -> Self {
        Self { is_replica: true, request: None, ..self.clone() }
    }

    pub(crate) fn for_any_ranks(&self) -> Self {
        Self { part: self.part.for_any_ranks(), ..self.clone() }
    }

    pub(crate) fn for_request(&self, name: &str) -> Result<Self> {
        let unnamed = Self { request: None, ..self.clone() };
        if !self.member.is_named() {
            return Ok(unnamed);
        }
        Ok(Self { request: Some(Arc::new(NamedRequest::new(unnamed, name))), ..self.clone() })
    }

    /// The same client, for a lookup whose blocks are not combined with those that other ranks find.
    pub(crate) fn apart(&self) -> Self {
        Self { is_apart: true, ..self.clone() }
    }

    /// The same client, for the first rank's lookups. They are hashed once they have been passed on.
    pub(crate) fn for_the_others(&self) -> Self {
        Self { is_apart: true, checking: self.checking.max(Checking::Never), ..self.clone() }
    }

    /// Whether its lookups are its own.
    pub(crate) fn is_alone(&self) -> bool {
        self.is_apart || self.part == Part::WHOLE && !self.is_replica && self.request.is_none()
    }

    pub(crate) fn counts_alone(&self) -> bool {
        self.is_apart || self.part == Part::WHOLE
    }

    /// Whether it looks for all ranks.
    pub(crate) fn leads(&self) -> bool {
        self.part.rank() == 0 && !self.is_replica
    }

    pub(crate) fn with_state(&self, state: u32) -> Self {
        Self { state, ..self.clone() }
    }

    pub(crate) fn with_each_key(&self) -> Self {
        Self { each_key: true, ..self.clone() }
    }

    pub(crate) fn branching(&self) -> Self {
        Self { branches: true, ..self.clone() }
    }

    /// Checks that an append of so many `blocks` has all of its state.
    pub(crate) fn check_state(&self, blocks: usize) -> Result<()> {
        match self.state as usize <= blocks {
            true => Ok(()),
            false => Err(Error::Invalid(format!("{} blocks of {blocks} cannot be state", self.state))),
        }
    }

    /// The name of the node.
    pub fn node(&self) -> Name {
        self.endpoint.current.lock().welcome.name.clone()
    }

    /// The sessions and blocks of one namespace.
    pub fn cache(&self, namespace: &str) -> Result<Cache> {
        Ok(Cache::new(self.clone(), Namespace::new(namespace)?))
    }

    /// The node's figures.
    pub async fn status(&self) -> Result<NodeStatus> {
        let response = self.call(Request::Admin(AdminRequest::Status), Effect::Reads).await?;
        answered!(response, Response::Status(status) => *status)
    }

    /// The members and shards that the node knows.
    pub async fn map(&self) -> Result<ClusterMap> {
        answered!(self.call(Request::Admin(AdminRequest::Map), Effect::Reads).await?, Response::Map(map) => map)
    }

    /// Replaces the node's injected partition. Only a node that allows faults accepts one.
    pub async fn partition(&self, partition: Partition) -> Result<()> {
        self.command(Request::Admin(AdminRequest::Partition(partition))).await
    }

    pub(crate) fn socket(&self) -> &Path {
        &self.endpoint.path
    }

    pub(crate) fn deadline(&self) -> Deadline {
        self.call
            .unwrap_or_else(|| Deadline::after(self.timeout).with(()))
            .with(self.trace.as_deref().copied())
    }

    /// How many calls the node has yet to answer, of all clones.
    pub(crate) fn unanswered(&self) -> usize {
        self.endpoint.current.lock().wire.unanswered()
    }

    /// Counts a turn as waiting while the result lives. The node sees neither those in its socket, nor that they are turns.
    pub(crate) fn count_waiting_turn(&self) -> Arc<()> {
        let turns = Arc::strong_count(&self.endpoint.waiting_turns) as u32;
        if turns >= MANY_TURNS {
            let connection = self.endpoint.current.lock().clone();
            connection.wire.post(Request::TurnsWait(turns));
        }
        self.endpoint.waiting_turns.clone()
    }

    /// A whole public call that consists of one request.
    pub(crate) async fn call(&self, request: Request, effect: Effect) -> Result<Response> {
        let deadline = self.deadline();
        self.connection(deadline).await?.call(request, effect, deadline).await
    }

    /// Sends a `request` that has no answer, at once if the node is up.
    pub(crate) fn tell(&self, request: Request) {
        let connection = self.endpoint.current.lock().clone();
        connection.wire.post(request);
        connection.wire.send_now();
    }

    /// The same for one that can wait for another to carry it.
    pub(crate) fn tell_later(&self, request: Request) {
        let connection = self.endpoint.current.lock().clone();
        connection.wire.post_later(request);
    }

    /// A call that changes something and is answered by [`Response::Done`].
    pub(crate) async fn command(&self, request: Request) -> Result<()> {
        answered!(self.call(request, Effect::Writes).await?, Response::Done => ())
    }

    /// A call that is answered by a view of blocks in `namespace`.
    pub(crate) async fn view(&self, namespace: &Namespace, request: Request) -> Result<Blocks> {
        let deadline = self.deadline();
        let connection = self.connection(deadline).await?;
        let response = connection.call(request, Effect::Reads, deadline).await?;
        self.blocks(connection, namespace, response, deadline).await
    }

    /// The view in `response`, as far as it is sound.
    pub(crate) async fn blocks(
        &self,
        connection: Arc<Connection>,
        namespace: &Namespace,
        response: Response,
        deadline: Deadline,
    ) -> Result<Blocks> {
        let view = answered!(response, Response::View(view) => view)?;
        let blocks = Blocks::new(connection, namespace.clone(), self.part, view, self.checking);
        Ok(if self.checking == Checking::Upfront {
            Box::pin(blocks.sound_part(deadline)).await
        } else {
            blocks
        })
    }

    /// The connection to the node's current life.
    pub(crate) async fn connection(&self, deadline: Deadline) -> Result<Arc<Connection>> {
        match self.endpoint.unbroken() {
            Some(connection) => Ok(connection),
            // Boxed so that the rare path does not make every call's future large.
            None => {
                Box::pin(deadline.bound("reconnecting", self.endpoint.clone().reconnect(deadline.timeout)))
                    .await?
            }
        }
    }
}

impl Endpoint {
    fn unbroken(&self) -> Option<Arc<Connection>> {
        Some(self.current.lock().clone()).filter(|connection| !connection.wire.is_broken())
    }

    async fn reconnect(self: Arc<Self>, timeout: Duration) -> Result<Arc<Connection>> {
        let reconnecting = self.reconnecting.clone().lock_owned().await;
        if let Some(connection) = self.unbroken() {
            return Ok(connection);
        }
        // Mapping a large arena can outlast a short timeout. The attempt therefore outlives its caller,
        // or an engine that only makes such calls would start over for ever.
        let attempt = tokio::spawn(async move {
            let (_reconnecting, deadline) = (reconnecting, Deadline::after(timeout.max(DEFAULT_TIMEOUT)));
            let connection =
                deadline.bound("reconnecting", Connection::open(&self.path, self.paging)).await??;
            let old = std::mem::replace(&mut *self.current.lock(), connection.clone());
            // Unmapping a dead node's arena frees all of its pages, which takes a while.
            tokio::task::spawn_blocking(|| drop(old));
            Ok(connection)
        });
        attempt.await.map_err(|error| Error::Unavailable(format!("cannot reconnect: {error}")))?
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").field("node", &self.node()).field("socket", &self.endpoint.path).finish()
    }
}
