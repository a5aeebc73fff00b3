//! Decides whom to ask for which run, what to move next, and when to give up. It does no I/O.

mod schedule;
mod sources;
#[cfg(test)]
mod tests;
mod wanted;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use tensorkeel_core::{BlockInfo, Namespace, NodeId, RunId};
use tensorkeel_transport::{Down, Urgency};
use tracing::warn;

pub(super) use self::schedule::Limits;
use self::schedule::Schedule;
pub(super) use self::sources::TICK;
use self::sources::{Sources, Verdict};
pub(super) use self::wanted::TransferId;
use self::wanted::Wanted;
use super::Want;
use super::wire::MAX_RUNS;

/// The state of all of a node's fetches. Call [`Self::poll_action`] until it is empty after each change.
pub(super) struct Plan {
    runs: HashMap<RunId, Wanted>,
    sources: Sources,
    schedule: Schedule,
    /// Questions not yet sent, by source and by whether they ask for bytes.
    questions: BTreeMap<(NodeId, bool), Vec<RunId>>,
    actions: VecDeque<Action>,
}

/// Something for the driver to do.
#[derive(Debug, PartialEq)]
pub(super) enum Action {
    Ask {
        source: NodeId,
        runs: Vec<RunId>,
        with_bytes: bool,
    },
    Ping(NodeId),
    /// Pull some runs, then report that the transfer has [`Plan::ended`].
    Start(Order),
    Cancel(TransferId),
    Miss(RunId),
}

/// One transfer: a few runs from one source, on one thread.
#[derive(Debug, PartialEq)]
pub(super) struct Order {
    pub(super) id: TransferId,
    pub(super) source: NodeId,
    pub(super) urgency: Urgency,
    /// Its fetch is large enough to keep every lane busy for a while.
    pub(super) is_wide: bool,
    pub(super) runs: Vec<(RunId, Namespace, Arc<[BlockInfo]>)>,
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
            runs: HashMap::default(),
            sources: Sources::default(),
            schedule: Schedule::new(limits),
            questions: BTreeMap::new(),
            actions: VecDeque::new(),
        }
    }

    pub(super) fn limits(&self) -> Limits {
        self.schedule.limits()
    }

    /// Begins a fetch. Runs that are wanted already gain its sources and its urgency.
    pub(super) fn want(&mut self, now: Instant, namespace: &Namespace, wants: Vec<Want>, urgency: Urgency) {
        let bytes = wants.iter().map(|want| u64::from(want.run.bytes)).sum();
        let inline = bytes <= self.limits().inline_bytes;
        self.schedule.add(wants.iter().map(|want| want.run.id).collect(), bytes, urgency);
        for Want { run, sources } in wants {
            let new = || Wanted::new(run, namespace.clone(), urgency, inline);
            let wanted = self.runs.entry(run.id).or_insert_with(new);
            sources.into_iter().filter(|&id| !self.sources.is_shunned(now, id)).for_each(|id| wanted.add(id));
            if urgency < wanted.urgency {
                wanted.urgency = urgency;
                // Both ends of a background transfer let everything else pass, so it has to start afresh.
                wanted.transfer.into_iter().for_each(|transfer| self.recall(transfer));
            }
            self.review(run.id);
        }
    }

    /// `source` has answered something.
    pub(super) fn heard(&mut self, source: NodeId) {
        self.sources.heard(source);
    }

    /// Bytes have arrived on a transfer.
    pub(super) fn progressed(&mut self, transfer: TransferId) {
        self.schedule.source_of(transfer).into_iter().for_each(|source| self.heard(source));
    }

    /// `source` says that a run consists of `blocks`.
    pub(super) fn described(&mut self, source: NodeId, run: RunId, blocks: Vec<BlockInfo>) {
        if self.check(source, run, &blocks).is_some() {
            self.change(run, |wanted| wanted.described(source, blocks));
        }
    }

    /// The namespace and urgency of a run that is wanted and that `blocks` describe. A source that
    /// describes it wrongly is ruled out.
    pub(super) fn check(
        &mut self,
        source: NodeId,
        run: RunId,
        blocks: &[BlockInfo],
    ) -> Option<(Namespace, Urgency)> {
        let wanted = self.runs.get(&run)?;
        let found = wanted.matches(blocks).then(|| (wanted.namespace.clone(), wanted.urgency));
        if found.is_none() {
            self.rule_out(source, run);
        }
        found
    }

    /// `source` has no intact copy of `run`.
    pub(super) fn rule_out(&mut self, source: NodeId, run: RunId) {
        self.change(run, |wanted| wanted.remove(source));
    }

    /// `run` is settled, or nobody waits for it any more.
    pub(super) fn forget(&mut self, run: RunId) {
        self.runs.remove(&run);
    }

    /// A transfer is over. Those of its runs that are still wanted are tried again.
    pub(super) fn ended(&mut self, now: Instant, id: TransferId, failure: Option<Failure>) {
        let Some((source, runs)) = self.schedule.remove(id) else { return };
        for run in runs {
            self.change(run, |wanted| {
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
        let awaited = self.runs.values().flat_map(Wanted::awaited).collect();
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
        let has_other_holder =
            |run: &RunId| self.runs.get(run).is_some_and(|it| it.is_available(&self.sources));
        let stuck =
            |source, runs: &[RunId]| self.sources.is_suspect(source) && runs.iter().any(has_other_holder);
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

    pub(super) fn is_idle(&self) -> bool {
        self.runs.is_empty() && !self.sources.any_suspect()
    }

    pub(super) fn poll_action(&mut self) -> Option<Action> {
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        if let Some(((source, with_bytes), mut runs)) = self.questions.pop_first() {
            if runs.len() > MAX_RUNS {
                self.questions.insert((source, with_bytes), runs.split_off(MAX_RUNS));
            }
            return Some(Action::Ask { source, runs, with_bytes });
        }
        self.schedule.next(&mut self.runs, &self.sources).map(Action::Start)
    }

    fn give_up(&mut self, now: Instant, source: NodeId) {
        self.sources.shun(now, source);
        self.schedule.transfers_where(|from, _| from == source).into_iter().for_each(|id| self.recall(id));
        self.change_all(|wanted| wanted.remove(source));
    }

    /// Frees a transfer's runs for other sources without waiting for its thread.
    fn recall(&mut self, id: TransferId) {
        self.actions.push_back(Action::Cancel(id));
        for run in self.schedule.remove(id).into_iter().flat_map(|(_, runs)| runs) {
            self.change(run, |wanted| wanted.transfer = wanted.transfer.filter(|transfer| *transfer != id));
        }
    }

    fn change(&mut self, run: RunId, change: impl FnOnce(&mut Wanted)) {
        self.runs.get_mut(&run).map(change);
        self.review(run);
    }

    fn change_all(&mut self, change: impl Fn(&mut Wanted)) {
        let runs: Vec<_> = self.runs.keys().copied().collect();
        runs.into_iter().for_each(|run| self.change(run, &change));
    }

    /// Asks more sources about a run if it needs them, or misses it if none is left.
    fn review(&mut self, run: RunId) {
        let Some(wanted) = self.runs.get_mut(&run) else { return };
        let ask = |source, with_bytes| self.questions.entry((source, with_bytes)).or_default().push(run);
        wanted.widen(&self.sources, ask);
        if wanted.is_hopeless() {
            self.runs.remove(&run);
            self.actions.push_back(Action::Miss(run));
        }
    }
}
