//! Decides whom to ask for which chunk, what to move next, and when to give up. It does no I/O.

mod forwarders;
mod schedule;
mod sources;
#[cfg(test)]
mod tests;
mod wanted;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use tensorkeel_core::{BlockInfo, ChunkId, Namespace, NodeId};
use tensorkeel_transport::{Down, Urgency};
use tracing::{debug, warn};

use self::forwarders::Forwarders;
pub(super) use self::schedule::Limits;
use self::schedule::Schedule;
pub(super) use self::sources::TICK;
use self::sources::{Sources, Verdict};
pub(super) use self::wanted::TransferId;
use self::wanted::Wanted;
use super::Want;
use super::wire::{MAX_CHUNKS, Question, Referral};
use crate::store::incoming::describes;

/// The state of all of a node's fetches. Call [`Self::poll_action`] until it is empty after each change.
pub(super) struct Plan {
    chunks: HashMap<ChunkId, Wanted>,
    sources: Sources,
    forwarders: Forwarders,
    schedule: Schedule,
    /// Questions not yet sent.
    questions: BTreeMap<(NodeId, Question), Vec<ChunkId>>,
    actions: VecDeque<Action>,
}

/// Something for the driver to do.
#[derive(Debug, PartialEq)]
pub(super) enum Action {
    Ask {
        source: NodeId,
        chunks: Vec<ChunkId>,
        question: Question,
    },
    Ping(NodeId),
    /// Pull some chunks, then report that the transfer has [`Plan::ended`].
    Start(Order),
    Cancel(TransferId),
    /// Every source that may still have the chunk is a suspect.
    Late(ChunkId),
    Miss(ChunkId),
}

/// One transfer: a few chunks from one source, on one thread.
#[derive(Debug, PartialEq)]
pub(super) struct Order {
    pub(super) id: TransferId,
    pub(super) source: NodeId,
    pub(super) urgency: Urgency,
    /// It is worth reading this node's own fragments of the chunks, so that the source can leave those out.
    pub(super) may_use_drives: bool,
    pub(super) chunks: Vec<(ChunkId, Namespace, Arc<[BlockInfo]>)>,
}

/// Why a transfer ended early.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Failure {
    /// The source's process no longer exists.
    Gone,
    Broken,
}

impl Plan {
    pub(super) fn new(limits: Limits) -> Self {
        Self {
            chunks: HashMap::default(),
            sources: Sources::default(),
            forwarders: Forwarders::default(),
            schedule: Schedule::new(limits),
            questions: BTreeMap::new(),
            actions: VecDeque::new(),
        }
    }

    pub(super) fn limits(&self) -> Limits {
        self.schedule.limits()
    }

    /// Begins a fetch. Chunks that are wanted already gain its sources and its urgency.
    pub(super) fn want(&mut self, now: Instant, namespace: &Namespace, wants: Vec<Want>, urgency: Urgency) {
        let bytes = wants.iter().map(|want| u64::from(want.chunk.bytes)).sum();
        let question = self.limits().question(bytes, urgency);
        if self.chunks.is_empty() {
            self.forwarders.clear();
        }
        // A sibling that wants the same chunks takes no lanes of its own.
        let is_new = |want: &Want| self.chunks.get(&want.chunk.id).is_none_or(|it| urgency < it.urgency);
        if !self.limits().is_long(bytes) || wants.iter().any(is_new) {
            self.schedule.add(wants.iter().map(|want| want.chunk.id).collect(), bytes, urgency);
        }
        for Want { chunk, sources } in wants {
            let new = || Wanted::new(chunk, namespace.clone(), urgency, question);
            let wanted = self.chunks.entry(chunk.id).or_insert_with(new);
            wanted.chunk.stripe = wanted.chunk.stripe.or(chunk.stripe);
            sources.into_iter().filter(|&id| !self.sources.is_shunned(now, id)).for_each(|id| wanted.add(id));
            if urgency < wanted.urgency {
                wanted.urgency = urgency;
                // Both ends of a background transfer let everything else pass, so it has to start afresh.
                wanted.transfer.into_iter().for_each(|transfer| self.recall(transfer));
            }
            self.review(chunk.id);
        }
    }

    /// These sources are degraded now, and no others.
    pub(super) fn set_degraded(&mut self, degraded: Vec<NodeId>) {
        if std::mem::replace(&mut self.sources.degraded, degraded) != self.sources.degraded {
            self.change_all(|_| ());
        }
    }

    /// `source` has answered something.
    pub(super) fn heard(&mut self, source: NodeId) {
        self.sources.heard(source);
    }

    /// `source` has answered elsewhere, so it is worth asking again.
    pub(super) fn pardon(&mut self, source: NodeId) {
        self.sources.pardon(source);
    }

    /// Bytes have arrived on a transfer.
    pub(super) fn progressed(&mut self, transfer: TransferId) {
        self.schedule.source_of(transfer).into_iter().for_each(|source| self.heard(source));
    }

    /// `source` says that a chunk consists of `blocks`.
    pub(super) fn described(&mut self, source: NodeId, chunk: ChunkId, blocks: Vec<BlockInfo>) {
        if self.check(source, chunk, &blocks).is_some() {
            self.change(chunk, |wanted| wanted.described(source, blocks));
        }
    }

    /// `source` has `chunk`, and would rather that another node described and sent it.
    pub(super) fn referred(&mut self, now: Instant, source: NodeId, chunk: ChunkId, referral: Referral) {
        let is_followed = !self.sources.is_shunned(now, referral.to);
        if is_followed {
            let bytes = self.chunks.get(&chunk).map_or(0, |wanted| wanted.chunk.bytes);
            self.forwarders.expect(referral.to, referral.hops, self.limits().hop_time(bytes));
        }
        self.change(chunk, |wanted| {
            if wanted.spare(source) && is_followed {
                wanted.refer(source, referral.to);
            }
        });
    }

    /// Whether `chunk` is to come from `node` once that has it.
    pub(super) fn is_forwarded_by(&self, node: NodeId, chunk: ChunkId) -> bool {
        self.chunks.get(&chunk).is_some_and(|wanted| wanted.is_forwarded_by(node))
    }

    /// The namespace and urgency of a chunk that is wanted and that `blocks` describe. A source that
    /// describes it wrongly is ruled out.
    pub(super) fn check(
        &mut self,
        source: NodeId,
        chunk: ChunkId,
        blocks: &[BlockInfo],
    ) -> Option<(Namespace, Urgency)> {
        let wanted = self.chunks.get(&chunk)?;
        let found = describes(blocks, wanted.chunk).then(|| (wanted.namespace.clone(), wanted.urgency));
        if found.is_none() {
            self.rule_out(source, chunk);
        }
        found
    }

    /// `source` has no intact copy of `chunk`.
    pub(super) fn rule_out(&mut self, source: NodeId, chunk: ChunkId) {
        self.change(chunk, |wanted| wanted.remove(source));
    }

    /// `chunk` is settled, or nobody waits for it any more.
    pub(super) fn forget(&mut self, chunk: ChunkId) {
        self.chunks.remove(&chunk);
    }

    /// A transfer is over. Those of its chunks that are still wanted are tried again.
    pub(super) fn ended(&mut self, now: Instant, id: TransferId, failure: Option<Failure>) {
        let Some((source, chunks)) = self.schedule.remove(id) else { return };
        if failure.is_none() {
            self.forwarders.delivered(source);
        }
        for chunk in chunks {
            self.change(chunk, |wanted| {
                if wanted.transfer.take_if(|transfer| *transfer == id).is_some() && failure.is_some() {
                    wanted.broke(source);
                }
            });
        }
        if failure == Some(Failure::Gone) {
            self.give_up(now, source);
        }
    }

    pub(super) fn link_down(&mut self, now: Instant, source: NodeId, down: Down) {
        match down {
            Down::Refused => self.give_up(now, source),
            Down::Reset => {
                self.sources.pardon(source);
                // The link may have left a way that is dead. Its pings would then vouch for streams that are still on it.
                self.schedule
                    .transfers_where(|from, _| from == source)
                    .into_iter()
                    .for_each(|id| self.recall(id));
                self.change_all(|wanted| wanted.ask_again(source));
            }
        }
    }

    /// Call it every [`TICK`] unless the plan is idle. `pulse` changes when anything comes from a source.
    pub(super) fn tick(&mut self, now: Instant, pulse: impl Fn(NodeId) -> u32) {
        self.schedule.tick();
        let awaited = self.chunks.values().flat_map(Wanted::awaited).collect();
        for (source, verdict) in self.sources.tick(now, &awaited, pulse) {
            match verdict {
                Verdict::Ping => self.actions.push_back(Action::Ping(source)),
                Verdict::Suspect => self.change_all(|_| ()),
                Verdict::Silent => {
                    warn!(?source, "a source is silent, so what only it has is missed");
                    self.give_up(now, source);
                }
            }
        }
        for forwarder in self.forwarders.tick(&self.chunks.values().flat_map(Wanted::forwarders).collect()) {
            self.pass_over(forwarder);
        }
        let has_other_holder =
            |chunk: &ChunkId| self.chunks.get(chunk).is_some_and(|it| it.is_available(&self.sources));
        let stuck = |source, chunks: &[ChunkId]| {
            self.sources.is_suspect(source) && chunks.iter().any(has_other_holder)
        };
        self.schedule.transfers_where(stuck).into_iter().for_each(|transfer| self.recall(transfer));
    }

    /// Stops waiting early for silent sources that the cluster has replaced.
    pub(super) fn give_up_deposed(&mut self, now: Instant, is_deposed: impl Fn(NodeId) -> bool) {
        let deposed: Vec<_> = self.sources.briefly_silent().filter(|&source| is_deposed(source)).collect();
        for source in deposed {
            warn!(?source, "a source is silent and has lost its shards, so what only it has is missed");
            self.give_up(now, source);
        }
    }

    pub(super) fn unstarted_bytes(&self) -> u64 {
        let unstarted = self.chunks.values().filter(|wanted| wanted.transfer.is_none());
        unstarted.map(|wanted| u64::from(wanted.chunk.bytes)).sum()
    }

    pub(super) fn is_shunned(&self, now: Instant, source: NodeId) -> bool {
        self.sources.is_shunned(now, source)
    }

    pub(super) fn wants(&self, chunk: ChunkId) -> bool {
        self.chunks.contains_key(&chunk)
    }

    pub(super) fn wanted(&self) -> Vec<ChunkId> {
        self.chunks.keys().copied().collect()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.chunks.is_empty() && !self.sources.any_suspect()
    }

    pub(super) fn poll_action(&mut self) -> Option<Action> {
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        if let Some(((source, question), mut chunks)) = self.questions.pop_first() {
            if chunks.len() > MAX_CHUNKS {
                self.questions.insert((source, question), chunks.split_off(MAX_CHUNKS));
            }
            return Some(Action::Ask { source, chunks, question });
        }
        self.schedule.next(&mut self.chunks, &self.sources).map(Action::Start)
    }

    fn give_up(&mut self, now: Instant, source: NodeId) {
        self.sources.shun(now, source);
        self.schedule.transfers_where(|from, _| from == source).into_iter().for_each(|id| self.recall(id));
        self.change_all(|wanted| wanted.remove(source));
    }

    /// Goes back to the sources for what a slow forwarder was to pass on.
    fn pass_over(&mut self, forwarder: NodeId) {
        debug!(?forwarder, "a forwarder is too slow, so its chunks come from their source");
        let is_forwarded = |chunk: &ChunkId| self.is_forwarded_by(forwarder, *chunk);
        let slow = self
            .schedule
            .transfers_where(|from, chunks| from == forwarder && chunks.iter().any(is_forwarded));
        slow.into_iter().for_each(|id| self.recall(id));
        self.change_all(|wanted| wanted.demote(forwarder));
    }

    /// Frees a transfer's chunks for other sources without waiting for its thread.
    fn recall(&mut self, id: TransferId) {
        self.actions.push_back(Action::Cancel(id));
        for chunk in self.schedule.remove(id).into_iter().flat_map(|(_, chunks)| chunks) {
            self.change(chunk, |wanted| wanted.transfer = wanted.transfer.filter(|transfer| *transfer != id));
        }
    }

    fn change(&mut self, chunk: ChunkId, change: impl FnOnce(&mut Wanted)) {
        self.chunks.get_mut(&chunk).map(change);
        self.review(chunk);
    }

    fn change_all(&mut self, change: impl Fn(&mut Wanted)) {
        self.wanted().into_iter().for_each(|chunk| self.change(chunk, &change));
    }

    /// Asks more sources about a chunk if it needs them, or misses it if none is left.
    fn review(&mut self, chunk: ChunkId) {
        let Some(wanted) = self.chunks.get_mut(&chunk) else { return };
        let ask = |source, question| self.questions.entry((source, question)).or_default().push(chunk);
        wanted.widen(&self.sources, ask);
        if wanted.is_hopeless() {
            self.chunks.remove(&chunk);
            self.actions.push_back(Action::Miss(chunk));
        } else if wanted.chunk.stripe.is_some() && wanted.awaited().all(|id| self.sources.is_unreliable(id)) {
            self.actions.push_back(Action::Late(chunk));
        }
    }
}
