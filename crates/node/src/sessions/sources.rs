//! Looks for new holders, or for a session whose copy is gone, before a miss is reported.
//!
//! A copy knows the holders that there were when it was listed. A drain may have passed the blocks on since, or
//! another host may have taken a spare. The home may also have merged the chunks that the copy lists. Only the directory knows, and a miss is better than waiting long for it.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{ChunkId, NodeId, Result, SessionId};
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::state::{Command, Reply, Session, SessionOp};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout_at};

use super::Sessions;
use super::holdings::MAX_SOURCES;
use super::prefix::Prefix;

/// How long a shard may have kept this node waiting, in all, before misses stop waiting for it. A shard that is busy or
/// changes hands answers sooner, and the turn's append would wait for it in any case.
const TIMEOUT: Duration = Duration::from_secs(1);
/// The question stays open for this long. A late answer serves the next resolve, and until then none waits again.
const QUESTION_LIFETIME: Duration = Duration::from_secs(2);
/// How often in a row a call starts afresh without getting further.
const MAX_FRUITLESS_RETRIES: usize = 3;

impl Sessions {
    /// Repeats `attempt` while it misses a block that some holder may have after all.
    pub(super) async fn following_sources<T>(
        self: &Rc<Self>,
        session: &SessionId,
        deadline: Instant,
        mut attempt: impl AsyncFnMut() -> Result<(Prefix, T)>,
    ) -> Result<(Prefix, T)> {
        let (mut outcome, mut fruitless) = (attempt().await?, 0);
        while let (Prefix { blocks, asked_in_vain: Some((missed, asked)), .. }, _) = &outcome
            && fruitless < MAX_FRUITLESS_RETRIES
        {
            let (blocks, is_confirmed) = (*blocks, Box::pin(self.ask_for_sources(session, deadline)).await);
            // A new home says that it lacks what it is still fetching, so it deserves a second question.
            let spent = if is_confirmed && fruitless == 0 { &[] } else { &asked[..] };
            if !self.lists_another(session, blocks, *missed)
                && !self.has_source_besides(session, blocks, spent)
                && !Box::pin(self.has_further_source(session, blocks, deadline)).await
            {
                break;
            }
            outcome = Box::pin(attempt()).await?;
            fruitless = if outcome.0.blocks > blocks { 0 } else { fruitless + 1 };
            self.settle_if_whole(session);
        }
        Ok(outcome)
    }

    /// How many blocks an attempt should gather. The `listing` of an earlier one stands while the copy begins with it.
    ///
    /// The first blocks of a copy that has changed may be a list that never was, so then it is listed again.
    pub(super) async fn listed_len(
        &self,
        session: &SessionId,
        listing: &mut Option<Arc<Session>>,
        deadline: Instant,
    ) -> Result<u32> {
        let stands = |listing: &Session| {
            self.holdings
                .with_copy(session, |copy| copy.prefix(listing.len).eq(listing.chunks.iter().copied()))
        };
        match listing {
            Some(listing) if stands(listing) == Some(true) => Ok(listing.len),
            _ => Ok(listing.insert(self.list(session, deadline).await?).len),
        }
    }

    /// Returns whether the directory answered in time.
    async fn ask_for_sources(&self, session: &SessionId, deadline: Instant) -> bool {
        // The copy was handed over during the fetch.
        if self.role(session).is_none() {
            self.list_again(session, deadline).await;
            return self.role(session).is_some();
        }
        if self.catch_up(session, deadline).await.is_some() {
            return true;
        }
        self.learn_sources_from_members(session, deadline).await;
        false
    }

    /// Tells the copy of new holders and of merges. It is `None` unless the directory answers in time.
    async fn catch_up(&self, session: &SessionId, deadline: Instant) -> Option<()> {
        let until = self.wait_limit(session, deadline)?;
        if timeout_at(until, spawn_local(self.refresh_sources(session.clone()))).await.ok()?.ok()?? {
            drop(self.look_up(session, until).await);
        }
        Some(())
    }

    /// Whether `chunk` of `chain`, which could not be had, turns out to be listed no more. It may have been merged.
    pub(crate) async fn has_dropped(&self, chain: &SessionId, chunk: ChunkId, deadline: Instant) -> bool {
        if self.role(chain) != Some(Role::Home)
            && self.lists(chain, |it| it.id == chunk && it.stripe.is_some())
        {
            self.catch_up(chain, deadline).await;
        }
        !self.lists(chain, |it| it.id == chunk)
    }

    /// Whether the copy has the block at `position` in another chunk than `missed` by now.
    fn lists_another(&self, session: &SessionId, position: u32, missed: ChunkId) -> bool {
        let listed =
            self.holdings.with_copy(session, |copy| Some(copy.chunks()[copy.locate(position)?.0].chunk.id));
        listed.flatten().is_some_and(|it| it != missed)
    }

    /// Whether the block at `position` has a holder that may be alive, besides those that are `spent`.
    fn has_source_besides(&self, session: &SessionId, position: u32, spent: &[NodeId]) -> bool {
        let is_new =
            |node| !spent.contains(&node) && !self.directory.machine().topology().is_proved_dead(node);
        self.holdings.with_copy(session, |copy| copy.sources(position + 1).take(MAX_SOURCES).any(is_new))
            == Some(true)
    }

    /// Whether the block at `position` is with one of the holders that are too many for a fetch to ask.
    async fn has_further_source(&self, session: &SessionId, position: u32, deadline: Instant) -> bool {
        let chunk = self.holdings.with_copy(session, |copy| copy.prefix(position + 1).last()).flatten();
        let (chunks, now) = (Vec::from_iter(chunk.map(|chunk| chunk.id)), Instant::now());
        let until = now + deadline.saturating_duration_since(now) / 2;
        timeout_at(until, self.find_further_source(session, &chunks)).await == Ok(true)
    }

    /// A handle can outlast its copy: a policy or a drain moves the session, and the spare is then evicted.
    ///
    /// Returns whether the directory answered in time.
    pub(super) async fn list_again(&self, session: &SessionId, deadline: Instant) -> bool {
        let Some(until) = self.wait_limit(session, deadline) else { return false };
        self.read_reply(session, true, until).await.is_ok()
    }

    /// Until when the directory is waited for, if at all.
    pub(super) fn wait_limit(&self, session: &SessionId, deadline: Instant) -> Option<Instant> {
        let timeout =
            TIMEOUT.saturating_sub(self.directory.machine().stalled_for(self.now(), session.slot()));
        let now = Instant::now();
        (!timeout.is_zero()).then(|| now + timeout.min(deadline.saturating_duration_since(now) / 2))
    }

    /// It takes nothing but hints from the reply, and so need not wait for the session's lock.
    ///
    /// If there is one, it says whether chunks of the copy have been merged.
    pub(super) fn refresh_sources(&self, session: SessionId) -> impl Future<Output = Option<bool>> + use<> {
        let (me, directory, holdings) = (self.me, self.directory.clone(), self.holdings.clone());
        let (slot, read) =
            (session.slot(), Command::Session(session.clone(), SessionOp::Read { hold: false }));
        let learn = move |reply: Reply| {
            let Some(record) = reply.session else { return false };
            holdings.copies.borrow_mut().edit(&session, |copy| copy.learn_sources(me, &record));
            holdings.with_copy(&session, |copy| copy.merged_in(me, &record)).flatten().is_some()
        };
        async move { directory.commit(slot, read, Instant::now() + QUESTION_LIFETIME, learn).await.ok() }
    }
}
