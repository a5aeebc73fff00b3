//! A namespace, and what can be done with its sessions by name.

use std::time::Duration;

use tensorkeel_core::engine::{
    FetchLimit, Fork, JointRequest, MAX_CALL_BLOCKS, Opening, Part, Request, Response, SessionRequest,
    TurnCosts,
};
use tensorkeel_core::{Error, KeyList, Name, Namespace, Result, SessionId, Version};

use crate::connection::{Effect, answered};
use crate::engine_name::engine_id;
use crate::lookup::{Lookup, Question};
use crate::{Blocks, Client, Session};

/// The caches of one model, weight version, dtype and layout.
#[derive(Debug, Clone)]
pub struct Cache {
    pub(crate) client: Client,
    namespace: Namespace,
}

impl Cache {
    pub(crate) fn new(client: Client, namespace: Namespace) -> Self {
        Self { client, namespace }
    }

    /// The same cache with another timeout for each call. Its sessions inherit it.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self::new(self.client.with_timeout(timeout), self.namespace.clone())
    }

    /// The same cache for one of an engine's `ranks` on this host. They share each session and each block.
    ///
    /// A block is the ranks' parts end to end, all of one length. Each rank gives and gets only its own, and all see the
    /// same keys and versions. Every rank must make each open, fork, append and put, and repeat it if the others do.
    /// An append or a put returns only once all have made it, and is `Unavailable` if they have not by its timeout.
    /// Any one rank may free or move a session.
    ///
    /// All give the name that [`draw_engine_name`](crate::draw_engine_name) has given to one of them: nothing else shows
    /// that they are of one `engine`. An only rank may leave it empty, unless it has replicas.
    pub fn for_rank_of(&self, engine: &str, rank: u32, ranks: u32) -> Result<Self> {
        let part = Part::new(rank, ranks)?;
        let part = if ranks == 1 && engine.is_empty() { part } else { part.of_engine(engine_id(engine)?) };
        Ok(Self::new(self.client.with_rank(part), self.namespace.clone()))
    }

    /// The same rank's cache in a further process that has this rank. It only reads, and takes what rank 0 finds.
    #[must_use]
    pub fn for_replica(&self) -> Self {
        Self::new(self.client.for_replica(), self.namespace.clone())
    }

    /// The same rank's cache for one request. Its sessions, turns and streams inherit that. An only rank needs none,
    /// unless it has replicas.
    ///
    /// All ranks give the same `name`, which the engine uses only once, and make the same resolves, streams and reads.
    /// Rank 0 looks, and the others wait for it and take its blocks. So a request has one version of each key, and misses
    /// any other. Without a request such a call is `Invalid`, unless it names its versions.
    pub fn for_request(&self, name: &str) -> Result<Self> {
        Ok(self.with_client(self.client.for_request(name)?))
    }

    // This shares blocks between tensor-parallel sizes. Off because it gives wrong bytes for most layouts. Use it if
    // blocks are laid out by KV head, or the namespace names the number of ranks (journal/one-record-for-all-ranks.md).
    /// The same rank's cache, for blocks that readers with any number of ranks cut into that many parts.
    #[must_use]
    pub fn for_any_ranks(&self) -> Self {
        self.with_client(self.client.for_any_ranks())
    }

    /// See [`Client::unverified`].
    #[must_use]
    pub fn unverified(&self) -> Self {
        Self::new(self.client.unverified(), self.namespace.clone())
    }

    /// See [`Client::checked_on_load`].
    #[must_use]
    pub fn checked_on_load(&self) -> Self {
        Self::new(self.client.checked_on_load(), self.namespace.clone())
    }

    pub(crate) fn with_client(&self, client: Client) -> Self {
        Self::new(client, self.namespace.clone())
    }

    /// See [`Client::for_one_call`].
    pub(crate) fn for_one_call(&self) -> Self {
        Self::new(self.client.for_one_call(), self.namespace.clone())
    }

    // A limit bounds waits in overload: the longest call of `workday --load 2` took 4.5 s instead of 13.3.
    // Off because 11 to 15% were then missed instead of 2%, and the tail was no shorter
    // (journal/second-round-benchmarks.md). Set one for sessions whose waits must be bounded, and never for
    // requests by keys (journal/shedding.md).
    /// The same cache, whose resolves and reads miss what cannot arrive within `limit`. Its sessions inherit it.
    ///
    /// An open starts to fetch only that much. Forks, moves and prefetches are never cut short.
    #[must_use]
    pub fn with_fetch_limit(&self, limit: Option<FetchLimit>) -> Self {
        Self::new(self.client.with_fetch_limit(limit), self.namespace.clone())
    }

    /// The same cache, whose streams are given up when they stall, and never for their length or a queue.
    ///
    /// Each time that its timeout has passed, a stream goes on if the node has received bytes of any blocks meanwhile. It then
    /// gives a batch, which may be empty. A [limit](Self::with_fetch_limit) still ends it once computing would have been sooner.
    #[must_use]
    pub fn by_progress(&self) -> Self {
        self.with_client(self.client.by_progress())
    }

    /// The namespace.
    pub fn namespace(&self) -> &Namespace {
        &self.namespace
    }

    /// Creates the session, or brings it to this host. Earlier handles, on any host, are superseded.
    pub async fn open(&self, name: &str) -> Result<Session> {
        self.session(Opening::Open(self.session_id(name)?, self.client.fetch_limit)).await
    }

    /// The session's blocks in local memory, without moving it. [`Error::Miss`] if there is no such session.
    pub async fn read(&self, name: &str) -> Result<Blocks> {
        let (session, namespace) = (self.session_id(name)?, &self.namespace);
        let lookup = Lookup::begin(&self.client, namespace, Question::Read(&session.name), false)?;
        let request = Request::Session(SessionRequest::Read(session, self.client.fetch_limit));
        match lookup {
            None => self.client.view(namespace, request).await,
            Some(lookup) => {
                Box::pin(lookup.one(None::<&KeyList>, self.client.for_the_others().view(namespace, request)))
                    .await
            }
        }
    }

    /// Creates `child` on this host, sharing the first `blocks` of `parent`, or all of them.
    pub async fn fork(&self, parent: &str, child: &str, blocks: Option<u32>) -> Result<Session> {
        self.fork_with(parent, child, blocks, None).await
    }

    /// As [`Self::fork`], for exactly these first versions. A local copy then serves without the parent's owner.
    pub async fn fork_exact(&self, parent: &str, child: &str, versions: &[Version]) -> Result<Session> {
        if versions.len() > MAX_CALL_BLOCKS {
            return Err(Error::Invalid(format!("a call names at most {MAX_CALL_BLOCKS} versions")));
        }
        self.fork_with(parent, child, Some(versions.len() as u32), Some(versions.to_vec())).await
    }

    /// Frees the session, if it exists. Views of it stay valid.
    ///
    /// It also removes what was put for it alone. After `Unconfirmed`, call it again.
    pub async fn free(&self, name: &str) -> Result<()> {
        let (session, deadline, mut incarnation) = (self.session_id(name)?, self.client.deadline(), None);
        let connection = self.client.connection(deadline).await?;
        loop {
            let request = Request::Session(SessionRequest::Free(session.clone(), incarnation));
            match connection.call(request, Effect::Writes, deadline).await? {
                Response::Session(standing) => incarnation = Some(standing.incarnation),
                response => return answered!(response, Response::Done => ()),
            }
        }
    }

    /// The name of the node where the session lives. It is a miss if there is none, or that node has been forgotten.
    pub async fn home(&self, name: &str) -> Result<Name> {
        let request = Request::Session(SessionRequest::Home(self.session_id(name)?));
        answered!(self.client.call(request, Effect::Reads).await?, Response::Node(home) => home)
    }

    /// Makes `node` the session's home, and returns once it holds all of the session.
    pub async fn move_to(&self, name: &str, node: &str) -> Result<()> {
        let request = SessionRequest::Move { session: self.session_id(name)?, to: Name::new(node)? };
        self.client.command(Request::Session(request)).await
    }

    /// Has `node` make a spare copy ahead of the session's next turn.
    pub async fn prefetch(&self, name: &str, node: &str) -> Result<()> {
        let request = SessionRequest::Prefetch { session: self.session_id(name)?, to: Name::new(node)? };
        answered!(self.client.call(Request::Session(request), Effect::Reads).await?, Response::Done => ())
    }

    /// Says that this engine has moved on to other weights. Unless somebody else here uses the namespace in the next
    /// ten seconds, this node then evicts its blocks first.
    pub async fn leave(&self) -> Result<()> {
        answered!(self.client.call(Request::Leave(self.namespace.clone()), Effect::Reads).await?, Response::Done => ())
    }

    /// What the session's next turn would have to fetch on each node. It is a miss if there is no such session.
    ///
    /// A node that has not answered after a quarter of the timeout is taken to have all if it is the home, and else nothing.
    pub async fn costs(&self, name: &str) -> Result<TurnCosts> {
        let request = Request::Session(SessionRequest::Costs(self.session_id(name)?));
        answered!(self.client.call(request, Effect::Reads).await?, Response::Costs(costs) => *costs)
    }

    /// Tells `node` that a turn of the session is about to come, and returns once that node has all of it in memory.
    ///
    /// Unlike a prefetch, it is as urgent as a turn. It neither moves the session nor evicts another's only copy.
    pub async fn prepare(&self, name: &str, node: &str) -> Result<()> {
        let request = SessionRequest::Prepare(self.session_id(name)?, Name::new(node)?);
        answered!(self.client.call(Request::Session(request), Effect::Reads).await?, Response::Done => ())
    }

    async fn fork_with(
        &self,
        parent: &str,
        child: &str,
        blocks: Option<u32>,
        versions: Option<Vec<Version>>,
    ) -> Result<Session> {
        let (parent, child) = (self.session_id(parent)?, self.session_id(child)?);
        if parent == child {
            return Err(Error::Invalid(format!("{parent} cannot be forked into itself")));
        }
        self.session(Opening::Fork(Fork { parent, child: child.name, blocks, versions })).await
    }

    async fn session(&self, opening: Opening) -> Result<Session> {
        let (id, deadline) = (opening.session(), self.client.deadline());
        let request = JointRequest::Open(opening).by(self.client.part);
        let connection = self.client.connection(deadline).await?;
        let response = connection.call(request, Effect::Writes, deadline).await?;
        let handle = answered!(response, Response::Session(handle) => handle)?;
        Ok(Session::new(self.client.clone(), id, connection.welcome.cluster, handle))
    }

    pub(crate) fn session_id(&self, name: &str) -> Result<SessionId> {
        Ok(SessionId { name: Name::new(name)?, namespace: self.namespace.clone() })
    }
}
