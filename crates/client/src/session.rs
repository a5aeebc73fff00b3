//! An open session: the right to append to it, and a local snapshot of it.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tensorkeel_core::engine::{
    Append, Certainty, FetchLimit, Handle, JointRequest, JointWrite, Outline, Overlap, Part, Rank, Request,
    Response, SessionRequest,
};
use tensorkeel_core::{ClusterId, Error, Key, KeyHash, KeyList, Name, Result, SessionId, Version};
use tokio::time::Instant;

use crate::connection::{Connection, Effect, answered};
use crate::deadline::Deadline;
use crate::keys::check_count;
use crate::length::Length;
use crate::lookup::{Lookup, Question};
use crate::payload::Unsent;
use crate::{Blocks, Cache, Client, Stream, Turn};

/// A handle on a session whose home is this host.
///
/// Clones are the same handle, and their changes run one at a time. A change that fails leaves
/// [`Self::len`] as it was, so repeating the call after `Unconfirmed` names the same position and is safe.
/// Such a change may land at any time, and [`Self::resolve`] shows it from then on.
/// Once the session is opened again, moved or freed, changes fail with `Moved`.
#[derive(Clone)]
pub struct Session {
    client: Client,
    shared: Arc<Shared>,
}

struct Shared {
    id: SessionId,
    cluster: ClusterId,
    handle: Mutex<Handle>,
    length: Arc<Length>,
    /// Held for a whole change, so that the next one starts from its result.
    changing: Arc<tokio::sync::Mutex<()>>,
}

/// Where new blocks go.
#[derive(Debug, Clone, Copy)]
pub enum Position {
    /// As [`Session::append`].
    End,
    /// As [`Session::append_at`].
    At(u32),
    /// As [`Session::replace_from`].
    Replacing(u32),
}

/// A change that has landed, and that its handle does not know of yet. Other changes wait for it.
///
/// Dropping it leaves the handle as `Unconfirmed` would.
pub struct Committed {
    shared: Arc<Shared>,
    after: Handle,
    versions: Vec<Version>,
    _changing: tokio::sync::OwnedMutexGuard<()>,
}

/// A change that its handle knows of, and that is final once this is dropped. Other changes wait for that.
pub struct Provisional {
    shared: Arc<Shared>,
    before: Handle,
    _changing: tokio::sync::OwnedMutexGuard<()>,
}

impl Session {
    pub(crate) fn new(client: Client, id: SessionId, cluster: ClusterId, handle: Handle) -> Self {
        Self {
            client,
            shared: Arc::new(Shared {
                id,
                cluster,
                handle: Mutex::new(handle),
                length: Length::new(handle.len),
                changing: Default::default(),
            }),
        }
    }

    /// The same handle with another timeout for each call.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        self.with_client(self.client.with_timeout(timeout))
    }

    /// See [`Client::unverified`].
    #[must_use]
    pub fn unverified(&self) -> Self {
        self.with_client(self.client.unverified())
    }

    /// The same handle for another request. See [`Cache::for_request`].
    pub fn for_request(&self, name: &str) -> Result<Self> {
        Ok(self.with_client(self.client.for_request(name)?))
    }

    pub(crate) fn with_client(&self, client: Client) -> Self {
        Self { client, shared: self.shared.clone() }
    }

    /// Begins another turn with this handle, which saves the commit of an open.
    ///
    /// If the session has been opened or moved since, the turn's append fails with `Moved`.
    pub fn turn(&self) -> Turn {
        let id = self.shared.id.clone();
        Turn::new(Cache::new(self.client.clone(), id.namespace.clone()), id, Some(self.clone()))
    }

    /// The same handle with another limit for its resolves. See [`Cache::with_fetch_limit`](crate::Cache::with_fetch_limit).
    #[must_use]
    pub fn with_fetch_limit(&self, limit: Option<FetchLimit>) -> Self {
        self.with_client(self.client.with_fetch_limit(limit))
    }

    /// The same handle, for appends whose last `blocks` are a hybrid model's state, which the next turn replaces.
    ///
    /// State is written to disk only when its eviction nears, so a crash may lose it. Now and then one is also put by its keys.
    #[must_use]
    pub fn with_state(&self, blocks: u32) -> Self {
        self.with_client(self.client.with_state(blocks))
    }

    /// The session's name.
    pub fn name(&self) -> &Name {
        &self.shared.id.name
    }

    /// The handle as the node last confirmed it.
    pub fn handle(&self) -> Handle {
        *self.shared.handle.lock()
    }

    /// How many blocks the session had at this handle's last confirmed call.
    pub fn len(&self) -> u32 {
        self.handle().len
    }

    /// Whether [`Self::len`] is zero.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds blocks at the handle's end, and returns their versions once they are committed.
    pub async fn append(&self, blocks: Vec<(Key, Bytes)>) -> Result<Vec<Version>> {
        self.change(Position::End, blocks).await
    }

    /// Adds blocks at position `at`. Blocks that already stand there must be the same, or it is a `Conflict`.
    pub async fn append_at(&self, at: u32, blocks: Vec<(Key, Bytes)>) -> Result<Vec<Version>> {
        self.change(Position::At(at), blocks).await
    }

    /// Keeps the first `at` blocks and adds these, in one commit.
    pub async fn replace_from(&self, at: u32, blocks: Vec<(Key, Bytes)>) -> Result<Vec<Version>> {
        self.change(Position::Replacing(at), blocks).await
    }

    /// Keeps only the first `len` blocks.
    pub async fn truncate(&self, len: u32) -> Result<()> {
        self.with_state(0).replace_from(len, Vec::new()).await.map(drop)
    }

    /// The longest prefix of the session that can be had, pinned in local memory.
    ///
    /// It includes an `Unconfirmed` change that has landed, and so can be longer than [`Self::len`].
    /// If the node or the shard was lost before that was known, a superseded handle gives `Moved` instead of a count.
    pub async fn resolve(&self) -> Result<Blocks> {
        self.resolve_first(u32::MAX).await
    }

    /// As [`Self::resolve`], for no more than the first `limit` blocks.
    pub async fn resolve_first(&self, limit: u32) -> Result<Blocks> {
        self.resolve_early(limit, limit).await
    }

    // This lets an engine begin before the last block has arrived. Off because the caller must then ask again
    // for the rest. Use it for long fetches, or use a stream. Its gain was not measured; that of streams, 7
    // to 14 ms, was within the noise (journal/streaming.md).
    /// As [`Self::resolve_first`], but returns once `at_least` blocks are local. See [`Blocks::arriving`].
    pub async fn resolve_early(&self, limit: u32, at_least: u32) -> Result<Blocks> {
        let (id, at_least) = (&self.shared.id, Some(at_least.min(limit)));
        match Lookup::begin(&self.client, &id.namespace, Question::Listed(&id.name, limit), false)? {
            None => self.view(limit, at_least).await,
            Some(lookup) => {
                let first = self.with_client(self.client.for_the_others());
                Box::pin(lookup.one(None::<&KeyList>, first.view(limit, at_least))).await
            }
        }
    }

    /// The first batch of [`Self::stream`].
    pub(crate) async fn first_batch(&self, limit: u32) -> Result<Blocks> {
        self.view(limit, None).await
    }

    async fn view(&self, limit: u32, at_least: Option<u32>) -> Result<Blocks> {
        let deadline = self.client.deadline();
        let connection = self.client.connection(deadline).await?;
        let (handle, certainty) = self.as_landed(&connection, deadline).await?;
        let (session, fetch_limit) = (self.shared.id.clone(), self.client.fetch_limit);
        let request = Request::Session(match at_least {
            Some(at_least) => {
                SessionRequest::Resolve { session, handle, certainty, limit, at_least, fetch_limit }
            }
            None => SessionRequest::Stream { session, handle, certainty, limit, fetch_limit },
        });
        let response = connection.call(request, Effect::Reads, deadline).await?;
        self.client.blocks(connection, &self.shared.id.namespace, response, deadline).await
    }

    /// The handle with the changes that are known to have landed, and what is known of the others.
    async fn as_landed(&self, connection: &Connection, deadline: Deadline) -> Result<(Handle, Certainty)> {
        if self.shared.length.awaits_any() {
            // A report may lie unread in the socket. Any answer comes after it.
            let question = Request::Session(SessionRequest::IsDown(self.shared.id.slot()));
            Box::pin(connection.call(question, Effect::Reads, deadline)).await?;
        }
        let (len, certainty) = self.shared.length.get();
        Ok((connection.present(self.shared.cluster, Handle { len, ..self.handle() }), certainty))
    }

    /// The blocks of [`Self::resolve_first`], each as soon as it is local.
    pub fn stream(&self, limit: u32) -> Stream {
        Stream::of_session(self.client.clone(), self.shared.id.clone(), self.clone(), limit)
    }

    /// How many of the session's first blocks have these keys, each of which must stand for its whole prefix.
    ///
    /// It moves no payload and pins nothing, so some of those blocks may yet be missed.
    pub async fn prefix_len(&self, keys: impl Into<KeyList>) -> Result<u32> {
        let keys = keys.into();
        check_count(keys.len(), keys.bytes())?;
        let (session, deadline) = (self.shared.id.clone(), self.client.deadline());
        let connection = self.client.connection(deadline).await?;
        let (handle, _) = self.as_landed(&connection, deadline).await?;
        let request = Request::Session(SessionRequest::PrefixLen {
            session,
            handle,
            keys: self.client.part.stored_keys(&keys)?,
        });
        answered!(connection.call(request, Effect::Reads, deadline).await?, Response::Count(blocks) => blocks)
    }

    /// How many of `blocks` are sure to be the session's own from position `at` on, or lie beyond its end or its last equal key.
    pub(crate) async fn agreeing(&self, at: u32, blocks: &Blocks) -> Result<u32> {
        let (session, deadline) = (self.shared.id.clone(), self.client.deadline());
        let connection = self.client.connection(deadline).await?;
        let (handle, _) = self.as_landed(&connection, deadline).await?;
        let blocks = blocks.iter().map(|block| {
            let key = self.client.part.stored_key(Key::new(block.key())?)?;
            Ok((KeyHash::of(key.as_bytes()), block.version()))
        });
        let blocks = blocks.collect::<Result<_>>()?;
        let request = Request::Session(SessionRequest::Agreeing { session, handle, at, blocks });
        answered!(connection.call(request, Effect::Reads, deadline).await?, Response::Count(blocks) => blocks)
    }

    /// Any change, for a caller that can be interrupted after it. The handle advances only once that has accepted it.
    pub async fn commit(&self, position: Position, blocks: Vec<(Key, Bytes)>) -> Result<Committed> {
        self.client.check_state(blocks.len())?;
        let unsent = Unsent::new(self.shared.id.namespace.clone(), self.client.part, blocks)?;
        let Position::Replacing(at) = position else { return self.send(position, unsent).await };
        let deadline = self.client.deadline();
        let needs_cut = || deadline.bound("asking for the cause", Box::pin(self.needs_cut(at, &unsent)));
        match Box::pin(self.send(position, unsent.clone())).await {
            Err(Error::Full(_)) if needs_cut().await == Ok(true) => Err(Error::Full(format!(
                "the new blocks can never fit beside those that they replace: truncate the session to {at} blocks, \
                 and then append them"
            ))),
            outcome => outcome,
        }
    }

    async fn change(&self, position: Position, blocks: Vec<(Key, Bytes)>) -> Result<Vec<Version>> {
        self.commit(position, blocks).await.map(Committed::accept)
    }

    pub(crate) async fn send(&self, position: Position, unsent: Unsent) -> Result<Committed> {
        let (deadline, session) = (self.client.deadline(), self.shared.id.clone());
        let changing = deadline
            .bound("an earlier change was under way", self.shared.changing.clone().lock_owned())
            .await?;
        let connection = self.client.connection(deadline).await?;
        let is_alone = self.client.part == Part::WHOLE;
        // Before the blocks are copied and hashed. A rank must ask, since the others would wait for it.
        if is_alone
            && connection.wire.is_shed(|shedding| shedding.sheds(|| Some(Rank::of_session(&session.name))))
        {
            return Err(Error::shed());
        }
        let handle = connection.present(self.shared.cluster, self.handle());
        let (at, truncate) = match position {
            Position::End => (handle.len, false),
            Position::At(at) => (at, false),
            Position::Replacing(at) => (at, true),
        };
        let request = |new| {
            JointWrite::Append(Append {
                session: session.clone(),
                handle,
                at,
                truncate,
                branches: self.client.branches,
                new,
                state: self.client.state,
                wants_report: true,
                call: 0,
            })
        };
        let unsent = unsent.changing(self.shared.length.clone());
        let (len, certainty) = self.shared.length.get();
        // A rank has only a part of each block, and so cannot name a repeat by its version.
        let overlap = match is_alone && (at < len || certainty != Certainty::Exact) {
            true => Box::pin(self.overlap(at, &unsent, deadline)).await?,
            false => Overlap::default(),
        };
        let send = |unsent: Unsent| unsent.send(connection.clone(), deadline, Some(session.clone()), request);
        // A second copy of these very blocks might not fit, or would evict others for nothing.
        let repeat = match overlap.repeated {
            0 => None,
            count => Some(Box::pin(send(unsent.repeating(count))).await),
        };
        let (versions, response) = match repeat {
            None if !is_alone => match send(unsent.clone()).await {
                Err(full @ Error::Full(_)) => {
                    let Some(in_place) = Box::pin(self.in_place(at, unsent, deadline)).await else {
                        return Err(full);
                    };
                    // The ranks are out of step if only some have repeated their parts.
                    let is_refusal = |it: &Error| matches!(it, Error::Unavailable(_) | Error::Miss(_));
                    let outcome = Box::pin(send(in_place)).await;
                    outcome.map_err(|error| if is_refusal(&error) { full } else { error })
                }
                outcome => outcome,
            },
            None | Some(Err(Error::Miss(_))) => send(unsent).await,
            Some(outcome) => outcome,
        }?;
        let after = answered!(response, Response::Session(handle) => handle)?;
        self.shared.length.confirm(after.len);
        Ok(Committed { shared: self.shared.clone(), after, versions, _changing: changing })
    }

    /// What a rank sends for a repeat that has no room, unless the session has no such blocks from `at` on.
    ///
    /// All ranks must ask. One whose parts differ is given `unsent` as it is, so that the others do not wait for it.
    async fn in_place(&self, at: u32, unsent: Unsent, deadline: Deadline) -> Option<Unsent> {
        let count =
            self.overlap(at, &unsent, deadline).await.ok().map(|it| it.repeated).filter(|it| *it > 0)?;
        let left = deadline.at.saturating_duration_since(Instant::now());
        let listed =
            self.with_client(self.client.with_timeout(left / 2).apart()).resolve_first(at + count).await;
        let Ok(listed) = listed else { return Some(unsent) };
        deadline.bound("comparing blocks", unsent.over(listed.after(at), count as usize)).await.ok()
    }

    /// Whether the blocks from `at` on are what keeps `unsent` out for ever.
    pub(crate) async fn needs_cut(&self, at: u32, unsent: &Unsent) -> bool {
        at < self.len() && self.overlap(at, unsent, self.client.deadline()).await.is_ok_and(|it| it.needs_cut)
    }

    /// How `unsent` would lie over the blocks from `at` on. All ranks must ask.
    async fn overlap(&self, at: u32, unsent: &Unsent, deadline: Deadline) -> Result<Overlap> {
        let (session, blocks, state) = (self.shared.id.clone(), unsent.outline(), self.client.state);
        if blocks.is_empty() {
            return Ok(Overlap::default());
        }
        let request = JointRequest::Write(JointWrite::Overlap(Outline { session, at, blocks, state }))
            .by(self.client.part);
        let response = self.client.connection(deadline).await?.call(request, Effect::Reads, deadline).await?;
        answered!(response, Response::Overlap(overlap) => overlap)
    }
}

impl Committed {
    /// Advances the handle, and gives the versions of the new blocks.
    pub fn accept(self) -> Vec<Version> {
        *self.shared.handle.lock() = self.after;
        self.versions
    }

    /// The same, for a caller that may yet have to take it back.
    pub fn accept_provisionally(self) -> (Vec<Version>, Provisional) {
        let Self { shared, after, versions, _changing } = self;
        let before = std::mem::replace(&mut *shared.handle.lock(), after);
        (versions, Provisional { shared, before, _changing })
    }
}

impl Provisional {
    /// Leaves the handle as `Unconfirmed` would have.
    pub fn retract(self) {
        *self.shared.handle.lock() = self.before;
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Session").field("id", &self.shared.id).field("handle", &self.handle()).finish()
    }
}
