//! Chains that were put for one session, and that end with it. `tensorkeel_protocol::state::AttachedTo` has the rules.
//!
//! Such a chain has a single put. Its record names the session, until a put for anybody else wants any of its keys.
//! `sweep` frees it once that session has ended, and `hits` keeps it from being served meanwhile.
//!
//! A free usually does not leave it to them. A link in the session's slot leads to the chain, and the reply to a free lists those.

mod hits;
mod owed;
mod sweep;

use std::convert::identity;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
pub(super) use hits::AttachedChunks;
pub(crate) use hits::Confirmations;
pub(super) use owed::OwedLinks;
use tensorkeel_core::engine::Attachment;
use tensorkeel_core::{Error, KeyId, Result, SessionId, Stamp};
use tensorkeel_protocol::state::{
    Anchor, AttachedTo, Command, Ending, Link, LinkOp, PutFor, Reply, SessionOp, Verdict, ended_until,
};
use tokio::time::Instant;

use super::Sessions;

const AT_ONCE: usize = 16;
const LINK_TIMEOUT: Duration = Duration::from_secs(1);

/// A chain and its attachment, as one of its records had it.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Attached {
    chain: SessionId,
    to: Arc<AttachedTo>,
    /// Its session has been opened, so the chain goes at once if that is no longer there.
    must_exist: bool,
}

impl Sessions {
    /// Learns which session of that name a put is for. It waits only while the session's shard answers.
    pub(crate) async fn put_for(
        &self,
        to: &Attachment,
        anchor: Option<Anchor>,
        deadline: Instant,
    ) -> Arc<PutFor> {
        let Attachment { session, was_opened } = to;
        // A turn that has fallen back has just found that shard down.
        let answer = match was_opened.then(|| halfway_to(deadline).min(Instant::now() + LINK_TIMEOUT)) {
            Some(until) if !self.directory.is_down(session.slot()) => {
                self.ask(session, SessionOp::Stands(AttachedTo::EVER), until).await.ok()
            }
            _ => None,
        };
        let local = || self.holdings.with_copy(session, |copy| copy.handle().incarnation);
        Arc::new(PutFor {
            heard: self.directory.last_heard(session.slot()),
            session: session.clone(),
            stood_at: answer.map(|(_, as_of)| as_of).or_else(local),
            anchor,
        })
    }

    /// Lets the session's free find `chain`, if that is attached to it. It waits only while the session's shard answers.
    pub(crate) async fn attach(&self, chain: &SessionId, to: &Attachment, deadline: Instant) {
        let Attachment { session, was_opened } = to;
        let Some(to) = self.attachment_of(chain).filter(|to| to.session == session.hash_key()) else {
            return;
        };
        let attached = Attached { chain: chain.clone(), to, must_exist: *was_opened };
        if self.directory.is_down(session.slot())
            || self.link(session, &attached, halfway_to(deadline)).await.is_err()
        {
            self.owed_links.insert(session, attached);
        }
    }

    /// A put for a session, or for none, relies on `chain`. Returns false if that turns out to have been freed.
    pub(crate) async fn share(
        &self,
        chain: &SessionId,
        put_for: Option<Arc<PutFor>>,
        deadline: Instant,
    ) -> Result<bool> {
        if self.attachment_of(chain).is_none() && !self.is_recovered(chain) {
            return Ok(true);
        }
        self.tell(chain, SessionOp::Share(put_for), deadline).await?;
        Ok(self.role(chain).is_some())
    }

    /// Frees the chains of the sessions that `reply` shows to have ended. The links stay, so a free that is repeated completes this.
    ///
    /// `owed` are those that this node owed before it asked. A later one may be for a later session.
    pub(super) async fn free_attached(
        &self,
        session: &SessionId,
        reply: Reply,
        owed: Vec<Attached>,
        deadline: Instant,
    ) -> Result<()> {
        let standing = reply.session.map(|it| it.incarnation);
        let linked =
            reply.attached.iter().map(|(namespace, it)| (SessionId::chain(namespace, it.chain), it.epoch));
        let chains = linked.chain(owed.into_iter().map(|it| (it.chain, it.to.renewed)));
        let frees = stream::iter(chains).map(async |(chain, renewed)| {
            // An unbound chain may be that of the session which stands there now.
            let unbound_until = standing.is_none().then_some(renewed);
            let ending = Ending { bound_until: ended_until(standing, reply.as_of), unbound_until };
            self.free_chain(session, &chain, ending, deadline).await
        });
        let outcomes: Vec<_> = Box::pin(frees.buffer_unordered(AT_ONCE).collect()).await;
        outcomes.into_iter().try_for_each(identity).map_err(|error| {
            Error::Unconfirmed(format!(
                "{session} is freed, but some blocks that were put for it may be left: {error}"
            ))
        })
    }

    async fn free_chain(
        &self,
        session: &SessionId,
        chain: &SessionId,
        mut ending: Ending,
        deadline: Instant,
    ) -> Result<()> {
        loop {
            let reply =
                self.tell(chain, SessionOp::FreeAttached(session.hash_key(), ending), deadline).await?;
            if reply.verdict != Verdict::Conflict {
                return Ok(());
            }
            // The put that renewed it may never get to its link. It was for no session that is opened after this answer.
            let (Verdict::Missing, as_of) =
                self.ask(session, SessionOp::Stands(AttachedTo::EVER), deadline).await?
            else {
                return Ok(());
            };
            ending = Ending { bound_until: as_of, unbound_until: Some(reply.as_of) };
        }
    }

    /// Makes the link, and then settles the chain, since a free that came before the link has not seen it.
    async fn link(&self, session: &SessionId, attached: &Attached, deadline: Instant) -> Result<()> {
        let Attached { chain, to, .. } = attached;
        let Some(head) = chain.as_chain() else { return Ok(()) };
        let (link, mut number) = (Link { chain: head, epoch: to.renewed }, head.0 as u32);
        loop {
            let claim = LinkOp::Claim(KeyId::in_slot(session.slot(), number), link);
            let claim = Command::Link(chain.namespace.clone(), claim);
            let reply = self.directory.commit(session.slot(), claim, deadline, identity).await?;
            if reply.verdict == Verdict::Applied || reply.link.is_some_and(|it| it.supersedes(link)) {
                break;
            }
            number = number.wrapping_add(1);
        }
        self.settle(session, attached, deadline).await
    }

    /// Asks about the session, and binds or frees the chain if that is due.
    async fn settle(&self, session: &SessionId, attached: &Attached, deadline: Instant) -> Result<()> {
        let Attached { chain, to, must_exist } = attached;
        let (verdict, as_of) = self.ask(session, to.question(), deadline).await?;
        match to.consequence(verdict, as_of, *must_exist) {
            Some(op) => self.tell(chain, op, deadline).await.map(drop),
            None => Ok(()),
        }
    }

    /// That of the copy of `chain`.
    pub(crate) fn attachment_of(&self, chain: &SessionId) -> Option<Arc<AttachedTo>> {
        self.holdings.with_copy(chain, |copy| copy.attached_to().cloned())?
    }

    /// A read of `session`, which leaves its copy alone, and so takes no lock and is no use of it.
    async fn ask(&self, session: &SessionId, op: SessionOp, deadline: Instant) -> Result<(Verdict, Stamp)> {
        let command = Command::Session(session.clone(), op);
        self.directory.commit(session.slot(), command, deadline, |reply| (reply.verdict, reply.as_of)).await
    }

    /// A change of `chain`, which its copy here follows.
    async fn tell(&self, chain: &SessionId, op: SessionOp, deadline: Instant) -> Result<Reply> {
        let lock = self.lock(chain, deadline).await?;
        Ok(self.commit(lock, op, Vec::new(), deadline).await?.0)
    }
}

/// So that the caller hears of its success in time, however long a shard or a member is silent.
pub(super) fn halfway_to(deadline: Instant) -> Instant {
    let now = Instant::now();
    now + deadline.saturating_duration_since(now) / 2
}
