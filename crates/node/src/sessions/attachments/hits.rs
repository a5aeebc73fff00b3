//! Confirms each hit by key on an attached chain, so that a free need not reach the hosts that hold it.
//!
//! A hit is confirmed only if the session's shard says that the session stands. One such read vouches for all the chains
//! that are bound to it and have no anchor. Otherwise the chain's own shard is asked too: it may have been freed, bound anew or detached.
//! A hit that is neither confirmed nor removed is served, and marked stale.
//!
//! A recovered chain is asked about in the same way, since a put may have adopted it.

use foldhash::HashMap;
use futures::stream::{self, StreamExt};
use smallvec::SmallVec;
use tensorkeel_core::{ChunkId, Result, SessionId, Stamp};
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::state::{Command, SessionOp, Verdict};
use tokio::time::Instant;

use super::Sessions;
use crate::store::Cached;

/// Chains whose shards are silent wait together, so this many cost one timeout.
const CHAINS_AT_ONCE: usize = 1024;

/// What one search has been told since it began.
#[derive(Default)]
pub(crate) struct Confirmations {
    /// Whether each chain that has been asked about was confirmed, or else removed.
    chains: HashMap<SessionId, bool>,
    /// The earliest position for which each session is known to stand, or that its shard is silent.
    sessions: HashMap<SessionId, Option<Stamp>>,
}

/// Which of the attached chains here list which chunks.
#[derive(Default)]
pub(in crate::sessions) struct AttachedChunks {
    chunks: HashMap<SessionId, Vec<ChunkId>>,
    chains: HashMap<ChunkId, SmallVec<[SessionId; 1]>>,
}

impl Sessions {
    /// The attached chains here that list `chunk`.
    pub(crate) fn attached_chains(&self, chunk: ChunkId) -> SmallVec<[SessionId; 1]> {
        self.holdings.attached.borrow().chains.get(&chunk).cloned().unwrap_or_default()
    }

    /// Whether a hit on `chunk` is stale. It is `None` until its chains have been given to [`Self::confirm`].
    pub(crate) fn is_stale(&self, chunk: ChunkId, known: &Confirmations) -> Option<bool> {
        let attached = self.holdings.attached.borrow();
        let mut chains = attached.chains.get(&chunk).into_iter().flatten();
        chains.try_fold(false, |is_stale, chain| Some(!*known.chains.get(chain)? || is_stale))
    }

    /// Whether a recovered chain here lists `chunk`.
    pub(crate) fn is_recovered_hit(&self, chunk: ChunkId) -> bool {
        self.attached_chains(chunk).iter().any(|chain| self.is_recovered(chain))
    }

    /// Asks about the attached chains of `chunks`, and removes the copies of those that must no longer be served.
    pub(crate) async fn confirm(&self, chunks: &[ChunkId], known: &mut Confirmations, deadline: Instant) {
        let mut chains = Vec::from_iter(chunks.iter().flat_map(|chunk| self.attached_chains(*chunk)));
        chains.retain(|chain| !known.chains.contains_key(chain));
        chains.sort_unstable();
        chains.dedup();
        let binding = |chain: &SessionId| {
            let to = self.attachment_of(chain).filter(|to| to.anchor.is_none())?;
            to.name.clone().zip(to.bound_at)
        };

        let mut questions = HashMap::<_, Stamp>::default();
        for (session, at) in chains.iter().filter_map(binding) {
            if !known.vouch_for(&session, at) && !known.is_silent(&session) {
                questions.entry(session).and_modify(|earliest| *earliest = at.min(*earliest)).or_insert(at);
            }
        }
        let answers = stream::iter(questions).map(async |(session, at)| {
            let ask = |until| self.ask(&session, SessionOp::Stands(at), until);
            match self.unless_silent(&session, deadline, ask).await {
                Some((verdict, _)) => (verdict == Verdict::Applied).then_some((session, Some(at))),
                None => Some((session, None)),
            }
        });
        let answers: Vec<_> = answers.buffer_unordered(CHAINS_AT_ONCE).collect().await;
        known.sessions.extend(answers.into_iter().flatten());

        let outcomes = stream::iter(chains).map(async |chain| {
            let is_confirmed = binding(&chain).is_some_and(|(session, at)| known.vouch_for(&session, at))
                || self.confirm_alone(&chain, known, deadline).await == Some(true);
            (chain, is_confirmed)
        });
        let outcomes: Vec<_> = outcomes.buffer_unordered(CHAINS_AT_ONCE).collect().await;
        known.chains.extend(outcomes);
    }

    /// Returns whether the copy of `chain` is confirmed, or has gone. It is `None` if a shard is silent.
    async fn confirm_alone(
        &self,
        chain: &SessionId,
        known: &Confirmations,
        deadline: Instant,
    ) -> Option<bool> {
        self.unless_silent(chain, deadline, |until| self.read_reply(chain, false, until)).await?;
        let Some(to) = self.attachment_of(chain) else { return Some(true) };
        let Some(session) = &to.name else { return Some(true) };
        if known.is_silent(session) {
            return None;
        }
        let ask = |until| self.ask(session, to.question(), until);
        let (verdict, as_of) = self.unless_silent(session, deadline, ask).await?;
        // A free that had no link to this chain has left it in the directory.
        match to.consequence(verdict, as_of, false).filter(SessionOp::frees) {
            Some(free) => {
                self.unless_silent(chain, deadline, |until| self.tell(chain, free, until)).await.map(|_| true)
            }
            None => Some(verdict == Verdict::Applied),
        }
    }

    /// Makes a request about `id` with the time that is worth waiting, unless its shard is known to be down.
    async fn unless_silent<T, F: Future<Output = Result<T>>>(
        &self,
        id: &SessionId,
        deadline: Instant,
        request: impl FnOnce(Instant) -> F,
    ) -> Option<T> {
        let until = self.wait_limit(id, deadline).filter(|_| !self.directory.is_down(id.slot()))?;
        let answer = request(until).await.ok();
        if answer.is_none() && !self.directory.is_down(id.slot()) {
            // A read is dropped with its caller. A write stays open until it is answered, so later hits know not to wait.
            drop(self.directory.commit(id.slot(), Command::Cancel(None), Instant::now(), drop).await);
        }
        answer
    }
}

impl Confirmations {
    fn vouch_for(&self, session: &SessionId, at: Stamp) -> bool {
        matches!(self.sessions.get(session), Some(Some(since)) if *since <= at)
    }

    fn is_silent(&self, session: &SessionId) -> bool {
        self.sessions.get(session) == Some(&None)
    }
}

impl AttachedChunks {
    /// The copy of `chain` has changed, or has gone.
    pub(in crate::sessions) fn update(&mut self, chain: &SessionId, copy: Option<&SessionCopy<Cached>>) {
        if !self.chunks.is_empty() {
            for chunk in self.chunks.remove(chain).into_iter().flatten() {
                let Some(chains) = self.chains.get_mut(&chunk) else { continue };
                chains.retain(|other| other != chain);
                if chains.is_empty() {
                    self.chains.remove(&chunk);
                }
            }
        }
        if let Some(copy) = copy
            .filter(|copy| copy.attached_to().is_some() || copy.is_recovered() && chain.as_chain().is_some())
        {
            let chunks = Vec::from_iter(copy.chunks().iter().map(|held| held.chunk.id));
            chunks.iter().for_each(|chunk| self.chains.entry(*chunk).or_default().push(chain.clone()));
            self.chunks.insert(chain.clone(), chunks);
        }
    }
}
