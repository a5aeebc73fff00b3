//! Chains that were put for one session, and that its free removes.
//!
//! Such a chain has a single put. Its record names the session, until a put for anybody else wants any of its keys. A link
//! in the session's slot leads to it. While that shard is down, the node that made the chain remembers to make the link.
//!
//! A name may be used again while its free is still under way. So each put that relies on the chain renews the record, and
//! then the link. A free that has listed an earlier link removes the chain only if there is still no such session.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::identity;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::stream::{self, StreamExt};
use smallvec::SmallVec;
use tensorkeel_core::engine::Attachment;
use tensorkeel_core::{ChunkId, Error, KeyId, Namespace, Result, SessionId, Stamp};
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::state::{Command, Link, LinkOp, SessionOp, Verdict};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::Sessions;
use crate::store::Cached;

const AT_ONCE: usize = 16;
const LINK_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Chains beyond so many that wait for their links get none, and stay until they are evicted.
const MAX_UNLINKED: usize = 1 << 16;

/// The attached chains that were made here, and that have no link yet.
#[derive(Default)]
pub(super) struct OwedLinks {
    by_session: RefCell<BTreeMap<SessionId, HashSet<Attached>>>,
    len: Cell<usize>,
    has_any: Notify,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Attached {
    namespace: Namespace,
    link: Link,
    was_opened: bool,
}

/// Which of the attached chains here list which chunks.
#[derive(Default)]
pub(super) struct AttachedChunks {
    chunks: HashMap<SessionId, Vec<ChunkId>>,
    chains: HashMap<ChunkId, SmallVec<[SessionId; 1]>>,
}

impl Sessions {
    /// Lets the session's free find `chain`, if that is attached to it. It waits only while the session's shard answers.
    pub(crate) async fn attach(&self, chain: &SessionId, to: &Attachment, deadline: Instant) {
        let (Attachment { session, was_opened }, namespace) = (to, chain.namespace.clone());
        let link = self.holdings.with_copy(chain, |copy| {
            let attached = copy.attached_to().filter(|to| to.session == session.hash_key())?;
            Some(Link { chain: chain.as_chain()?, epoch: attached.renewed })
        });
        let Some(link) = link.flatten() else { return };
        let (attached, now) = (Attached { namespace, link, was_opened: *was_opened }, Instant::now());
        let until = now + deadline.saturating_duration_since(now) / 2;
        if self.directory.is_down(session.slot()) || self.link(session, &attached, until).await.is_err() {
            self.owed_links.insert(session, attached);
        }
    }

    /// A put for `session`, or for none, relies on `chain`. Returns false if that turns out to have been freed.
    pub(crate) async fn share(
        &self,
        chain: &SessionId,
        session: Option<KeyId>,
        deadline: Instant,
    ) -> Result<bool> {
        let attached_to = self.holdings.with_copy(chain, SessionCopy::attached_to).flatten();
        if attached_to.is_none() {
            return Ok(true);
        }
        let lock = self.lock(chain, deadline).await?;
        self.commit(lock, SessionOp::Share(session), Vec::new(), deadline).await?;
        Ok(self.role(chain).is_some())
    }

    /// The attached chains here that list `chunk`.
    pub(crate) fn attached_chains(&self, chunk: ChunkId) -> SmallVec<[SessionId; 1]> {
        self.holdings.attached.borrow().chains.get(&chunk).cloned().unwrap_or_default()
    }

    /// `session` is gone, and its shard has listed `linked`. The links stay, so a free that is repeated completes this.
    ///
    /// `owed` are those that this node owed before it asked. A later one may be for a later session.
    pub(super) async fn free_attached(
        &self,
        session: &SessionId,
        mut linked: Vec<(Namespace, Link)>,
        owed: Vec<Attached>,
        deadline: Instant,
    ) -> Result<()> {
        linked.extend(owed.into_iter().map(|it| (it.namespace, it.link)));
        if linked.is_empty() {
            return Ok(());
        }
        let frees = stream::iter(&linked)
            .map(|(namespace, link)| self.free_chain(session, namespace, *link, deadline));
        let outcomes: Vec<_> = Box::pin(frees.buffer_unordered(AT_ONCE).collect()).await;
        let gone = Vec::from_iter(outcomes.iter().flatten().flatten().cloned());
        Box::pin(self.farewells.bid(&gone, deadline)).await;
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop)).map_err(|error| {
            Error::Unconfirmed(format!(
                "{session} is freed, but some blocks that were put for it may be left: {error}"
            ))
        })
    }

    /// Makes the links that could not be made at once, as soon as their shards are back.
    pub(super) async fn link_later(self: Rc<Self>) {
        loop {
            self.owed_links.has_any.notified().await;
            while self.owed_links.len.get() > 0 {
                sleep(RETRY_PAUSE).await;
                let answers = |session: &&SessionId| !self.directory.is_down(session.slot());
                let due = Vec::from_iter(self.owed_links.by_session.borrow().keys().filter(answers).cloned());
                stream::iter(due)
                    .for_each_concurrent(AT_ONCE, async |session| self.link_all(&session).await)
                    .await;
            }
        }
    }

    async fn link_all(&self, session: &SessionId) {
        for attached in self.owed_links.of(session) {
            if self.directory.is_down(session.slot())
                || self.link(session, &attached, Instant::now() + LINK_TIMEOUT).await.is_err()
            {
                return;
            }
            self.owed_links.remove(session, &attached);
        }
    }

    async fn link(&self, session: &SessionId, attached: &Attached, deadline: Instant) -> Result<()> {
        let Attached { namespace, link, was_opened } = attached;
        let mut number = link.chain.0 as u32;
        loop {
            let claim = Command::Link(
                namespace.clone(),
                LinkOp::Claim(KeyId::in_slot(session.slot(), number), *link),
            );
            let reply = self.directory.commit(session.slot(), claim, deadline, identity).await?;
            if reply.verdict == Verdict::Applied || reply.link.is_some_and(|it| it.supersedes(*link)) {
                break;
            }
            number = number.wrapping_add(1);
        }
        // A free that came before the link has not seen it.
        if *was_opened {
            match self.peek_record(session, deadline).await {
                Err(Error::Miss(_)) => drop(self.free_chain(session, namespace, *link, deadline).await?),
                record => drop(record?),
            }
        }
        Ok(())
    }

    /// Gives the chain and the incarnation up to which it is gone, unless it stays.
    async fn free_chain(
        &self,
        session: &SessionId,
        namespace: &Namespace,
        link: Link,
        deadline: Instant,
    ) -> Result<Option<(SessionId, Stamp)>> {
        let chain = SessionId::chain(namespace, link.chain);
        let mut epoch = link.epoch;
        loop {
            let lock = self.lock(&chain, deadline).await?;
            let op = SessionOp::FreeAttached(session.hash_key(), epoch);
            let (reply, _) = self.commit(lock, op, Vec::new(), deadline).await?;
            match reply.verdict {
                Verdict::Applied | Verdict::Missing => return Ok(Some((chain, epoch.min(reply.as_of)))),
                Verdict::Conflict => {}
                _ => return Ok(None),
            }
            // The put that renewed it may never get to its link. It was for no session that is opened after this answer.
            match self.peek_record(session, deadline).await {
                Err(Error::Miss(_)) => epoch = reply.as_of,
                record => return record.map(|_| None),
            }
        }
    }
}

impl OwedLinks {
    fn insert(&self, session: &SessionId, attached: Attached) {
        let is_earlier = |it: &&Attached| {
            (&it.namespace, it.was_opened) == (&attached.namespace, attached.was_opened)
                && attached.link.supersedes(it.link)
        };
        let earlier =
            self.by_session.borrow().get(session).and_then(|all| all.iter().find(is_earlier).cloned());
        earlier.iter().for_each(|earlier| self.remove(session, earlier));
        if self.len.get() < MAX_UNLINKED
            && self.by_session.borrow_mut().entry(session.clone()).or_default().insert(attached)
        {
            self.len.update(|len| len + 1);
            self.has_any.notify_one();
        }
    }

    pub(super) fn of(&self, session: &SessionId) -> Vec<Attached> {
        self.by_session.borrow().get(session).into_iter().flatten().cloned().collect()
    }

    fn remove(&self, session: &SessionId, attached: &Attached) {
        let mut by_session = self.by_session.borrow_mut();
        let Some(all) = by_session.get_mut(session) else { return };
        self.len.update(|len| len - usize::from(all.remove(attached)));
        if all.is_empty() {
            by_session.remove(session);
        }
    }
}

impl AttachedChunks {
    /// The copy of `chain` has changed, or has gone.
    pub(super) fn update(&mut self, chain: &SessionId, copy: Option<&SessionCopy<Cached>>) {
        if !self.chunks.is_empty() {
            for chunk in self.chunks.remove(chain).into_iter().flatten() {
                let Some(chains) = self.chains.get_mut(&chunk) else { continue };
                chains.retain(|other| other != chain);
                if chains.is_empty() {
                    self.chains.remove(&chunk);
                }
            }
        }
        if let Some(copy) = copy.filter(|copy| copy.attached_to().is_some()) {
            let chunks = Vec::from_iter(copy.chunks().iter().map(|held| held.chunk.id));
            chunks.iter().for_each(|chunk| self.chains.entry(*chunk).or_default().push(chain.clone()));
            self.chunks.insert(chain.clone(), chunks);
        }
    }
}
