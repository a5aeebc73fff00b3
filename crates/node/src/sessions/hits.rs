//! Confirms each hit by key on an attached chain, so that a free need not reach the hosts that hold it.
//!
//! One read of the session's shard vouches for all the chains that were put on the same terms. If it does not, the chain's
//! own record says whether one in the session's slot is still there, and a stray is dropped from here.
//! A hit that is neither confirmed nor removed is served, and marked stale.
//!
//! A recovered chain is asked about in the same way, since a put may have adopted it. So is any chain that its shard has not
//! vouched for since this node last heard nobody, since a drop may have passed it by.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use futures::stream::{self, StreamExt};
use smallvec::SmallVec;
use tensorkeel_core::{ChunkId, Error, Result, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::state::{AttachedTo, Command, SessionOp, Verdict};
use tokio::time::Instant;

use super::Sessions;
use super::upkeep::walk;
use crate::store::Cached;

/// Chains whose shards are silent wait together, so this many cost one timeout.
const CHAINS_AT_ONCE: usize = 1024;

/// What one search has been told since it began.
#[derive(Default)]
pub(crate) struct Confirmations {
    /// Whether each chain that has been asked about was confirmed.
    chains: HashMap<SessionId, bool>,
    /// What the sessions' shards have said, unless they were silent.
    verdicts: HashMap<Arc<AttachedTo>, Option<Verdict>>,
}

/// Which of the attached chains here list which chunks.
#[derive(Default)]
pub(super) struct AttachedChunks {
    chunks: HashMap<SessionId, Vec<ChunkId>>,
    chains: HashMap<ChunkId, SmallVec<[SessionId; 1]>>,
    /// When this node was last seen to hear nobody,
    cut_off: Option<Time>,
    /// and the latest such time whose chains have all been entered here.
    entered: Option<Time>,
}

impl Sessions {
    /// Whether this node hears nobody. If so, its chains' next hits will be confirmed once it does.
    pub(crate) fn is_cut_off(&self) -> bool {
        let is_cut_off = self.directory.hears_nobody();
        if is_cut_off {
            self.holdings.attached.borrow_mut().cut_off = Some(self.now());
        }
        is_cut_off
    }

    /// Call this before [`Self::is_stale`], unless the node is cut off. It has work only after that has ended.
    pub(crate) fn suspect_chains(&self) -> Option<impl Future<Output = ()>> {
        let (attached, cut_off) = (&self.holdings.attached, self.holdings.attached.borrow().cut_off);
        (attached.borrow().entered < cut_off).then_some(async move {
            walk(&self.holdings.copies, |id, copy| attached.borrow_mut().update(id, Some(copy))).await;
            let mut attached = attached.borrow_mut();
            attached.entered = attached.entered.max(cut_off);
        })
    }

    /// The attached, recovered and suspected chains here that list `chunk`.
    pub(crate) fn doubtful_chains(&self, chunk: ChunkId) -> SmallVec<[SessionId; 1]> {
        self.holdings.attached.borrow().chains.get(&chunk).cloned().unwrap_or_default()
    }

    /// Whether a chain here that was put for a session lists `chunk`.
    pub(crate) fn is_attached(&self, chunk: ChunkId) -> bool {
        self.doubtful_chains(chunk).iter().any(|chain| self.attachment_of(chain).is_some())
    }

    /// That of the copy of `chain`.
    pub(crate) fn attachment_of(&self, chain: &SessionId) -> Option<Arc<AttachedTo>> {
        self.holdings.with_copy(chain, |copy| copy.attached_to().cloned())?
    }

    /// Whether a hit on `chunk` is stale. It is `None` until its chains have been given to [`Self::confirm`].
    pub(crate) fn is_stale(&self, chunk: ChunkId, known: &Confirmations) -> Option<bool> {
        let attached = self.holdings.attached.borrow();
        let mut chains = attached.chains.get(&chunk).into_iter().flatten();
        chains.try_fold(false, |is_stale, chain| Some(!*known.chains.get(chain)? || is_stale))
    }

    /// Whether a recovered chain here lists `chunk`.
    pub(crate) fn is_recovered_hit(&self, chunk: ChunkId) -> bool {
        self.doubtful_chains(chunk).iter().any(|chain| self.is_recovered(chain))
    }

    /// Asks about the attached chains of `chunks`, and removes the copies of those that must no longer be served.
    pub(crate) async fn confirm(&self, chunks: &[ChunkId], known: &mut Confirmations, deadline: Instant) {
        let mut chains = Vec::from_iter(chunks.iter().flat_map(|chunk| self.doubtful_chains(*chunk)));
        chains.retain(|chain| !known.chains.contains_key(chain));
        chains.sort_unstable();
        chains.dedup();

        let attachments = chains.iter().filter_map(|chain| self.attachment_of(chain));
        let questions = HashSet::from_iter(attachments.filter(|to| !known.verdicts.contains_key(to)));
        let answers = stream::iter(questions).map(async |to| {
            let (slot, keeps) =
                (to.session.slot(), Command::Session(to.session.clone(), SessionOp::Keeps(to.terms)));
            let ask = |until| self.directory.commit(slot, keeps, until, |reply| reply.verdict);
            let verdict = self.unless_silent(&to.session, deadline, ask).await;
            (to, verdict)
        });
        let answers: Vec<_> = answers.buffer_unordered(CHAINS_AT_ONCE).collect().await;
        known.verdicts.extend(answers);

        let outcomes = stream::iter(chains).map(async |chain| {
            let is_confirmed = self.settle_hit(&chain, known, deadline).await.is_some();
            (chain, is_confirmed)
        });
        let outcomes: Vec<_> = outcomes.buffer_unordered(CHAINS_AT_ONCE).collect().await;
        // One that has gone may be listed again, and is then judged again.
        known.chains.extend(outcomes.into_iter().filter(|(chain, _)| self.role(chain).is_some()));
    }

    /// `Some` if the copy of `chain` is confirmed, unless it is removed.
    async fn settle_hit(&self, chain: &SessionId, known: &Confirmations, deadline: Instant) -> Option<()> {
        if let Some(to) = self.attachment_of(chain) {
            match (*known.verdicts.get(&to)?)? {
                Verdict::Applied if !self.is_recovered(chain) => return Some(()),
                Verdict::Superseded if to.is_stray(chain) => {
                    self.holdings.remove(chain);
                    return None;
                }
                Verdict::Missing if to.is_stray(chain) => return None,
                _ => {}
            }
        }
        self.unless_silent(chain, deadline, |until| self.read_reply(chain, false, until)).await.map(drop)
    }

    /// Makes a request about `id` with the time that is worth waiting, unless its shard is known to be down.
    pub(super) async fn unless_silent<T, F: Future<Output = Result<T>>>(
        &self,
        id: &SessionId,
        deadline: Instant,
        request: impl FnOnce(Instant) -> F,
    ) -> Option<T> {
        let until = self.wait_limit(id, deadline).filter(|_| !self.directory.is_down(id.slot()))?;
        let answer = request(until).await;
        if matches!(answer, Err(Error::Unavailable(_))) && !self.directory.is_down(id.slot()) {
            // A read is dropped with its caller. A write stays open until it is answered, so later hits know not to wait.
            drop(self.directory.commit(id.slot(), Command::Cancel(None), Instant::now(), drop).await);
        }
        answer.ok()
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
        let is_doubtful = |copy: &&SessionCopy<Cached>| {
            let is_unvouched = self.cut_off.is_some_and(|it| copy.confirmed() < it);
            copy.attached_to().is_some()
                || chain.as_chain().is_some() && (copy.is_recovered() || is_unvouched)
        };
        if let Some(copy) = copy.filter(is_doubtful) {
            let chunks = Vec::from_iter(copy.chunks().iter().map(|held| held.chunk.id));
            chunks.iter().for_each(|chunk| self.chains.entry(*chunk).or_default().push(chain.clone()));
            self.chunks.insert(chain.clone(), chunks);
        }
    }
}
