//! What can be done to a cluster.

use std::time::Duration;

use tensorkeel_core::{NodeKey, SessionId};

use crate::event::{Event, Mend};
use crate::host::Input;
use crate::store::index_of;
use crate::{Barrier, Flaw, Interleaving, Sim, Weather};

/// What a paused process's clock does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Clock {
    /// It runs on, as under `SIGSTOP`.
    Running,
    /// It stands still, as in a suspended machine, so the process never learns of its pause.
    Frozen,
}

/// How a process ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Crash {
    /// Its machine resets its connections and refuses new ones.
    Kill,
    /// Its machine goes silent.
    PowerLoss,
}

impl Sim {
    /// Stops a process for `span`, from now on. Whatever is sent to it waits.
    pub fn pause(&mut self, node: usize, span: Duration, clock: Clock) {
        if let Some(process) =
            self.nodes[node].process.as_mut().filter(|process| process.paused_since.is_none())
        {
            process.paused_since = Some(self.now);
            self.survival.is_away(node, self.now + span);
            self.note(format_args!("{node} is paused for {span:?}, clock {clock:?}"));
            self.schedule(span, Event::Mend(Mend::Resume { node, since: self.now, clock }));
        }
    }

    /// Ends a process. What it has sent may still arrive.
    pub fn crash(&mut self, node: usize, how: Crash) {
        let Some(process) = self.nodes[node].process.take() else { return };
        self.note(format_args!("{node} crashes: {how:?}"));
        self.lookout.crashed(&process.host, self.store_is_down);
        self.checks.crashed(&process.host);
        self.survival.is_away(node, Duration::MAX);
        self.nodes[node].is_dark = how == Crash::PowerLoss;
        for peer in self.network.peers_of(node) {
            if let Some(other) = self.nodes[peer]
                .process
                .as_ref()
                .filter(|_| how == Crash::Kill && self.network.is_open(node, peer))
            {
                self.schedule(
                    Duration::from_micros(200),
                    Event::Input(other.host.id, Input::Reset(process.host.id)),
                );
            }
        }
    }

    /// Starts a new life of a node that is down, as soon as it can reach the store.
    pub fn restart(&mut self, node: usize) {
        if self.nodes[node].process.is_some() {
            return;
        }
        if self.store_is_down || self.network.hides_store_from(node) {
            return self.schedule(self.lease, Event::Mend(Mend::Restart(node)));
        }
        self.note(format_args!("{node} restarts"));
        self.start_process(node);
    }

    /// An operator declares a node that is down to be dead.
    pub fn forget(&mut self, node: usize) {
        if self.nodes[node].process.is_none() && !self.store_is_down {
            self.note(format_args!("{node} is forgotten"));
            self.store.forget(NodeKey(node as u64));
            self.survival.forgotten(self.now, NodeKey(node as u64));
            self.wake_watches();
        }
    }

    /// Raises `barrier` for `span`.
    pub fn partition(&mut self, barrier: Barrier, span: Duration) {
        self.note(format_args!("{barrier:?} for {span:?}"));
        self.lookout.coverage.count_if(barrier.inbound != barrier.outbound, Interleaving::OneWayPartition);
        let is_inside = |node| barrier.inside.contains(&index_of(node));
        let has_group = self.store.shards().any(|config| config.members().all(is_inside));
        self.lookout
            .coverage
            .count_if(has_group && barrier.inside.len() < self.nodes.len(), Interleaving::WholeGroupCutOff);
        (0..self.nodes.len()).for_each(|node| self.survival.is_away(node, self.now + span));
        self.network.barriers.push(barrier.clone());
        self.schedule(span, Event::Mend(Mend::Lift(barrier)));
    }

    /// Breaks the connection between two nodes, with whatever is on its way. Both notice.
    pub fn reset_link(&mut self, a: usize, b: usize) {
        self.network.reset(self.now, a, b);
        if let (Some(one), Some(other)) = (&self.nodes[a].process, &self.nodes[b].process) {
            let (one, other) = (one.host.id, other.host.id);
            self.input(a, Input::Reset(other));
            self.input(b, Input::Reset(one));
        }
    }

    /// Has `node` find that every other process refuses it, as behind a firewall that rejects packets.
    pub fn reject(&mut self, node: usize) {
        let others: Vec<_> = self.hosts().map(|host| host.id).filter(|id| index_of(*id) != node).collect();
        others.into_iter().for_each(|other| self.input(node, Input::Gone(other)));
    }

    /// Takes the metadata store away for `span`.
    pub fn stop_store(&mut self, span: Duration) {
        if !std::mem::replace(&mut self.store_is_down, true) {
            self.note(format_args!("the store is down for {span:?}"));
            self.lookout.coverage.count(Interleaving::StoreDown);
            self.schedule(span, Event::Mend(Mend::Store));
        }
    }

    /// Compacts the store's history, so that a node that is behind must read everything afresh.
    pub fn compact(&mut self) {
        let count = self.store.changes().len();
        for process in self.nodes.iter_mut().flat_map(|node| &mut node.process) {
            let was_behind = process.watched.take_if(|seen| *seen < count).is_some();
            self.lookout.coverage.count_if(was_behind, Interleaving::CompactedWatch);
        }
    }

    /// Changes how the network and the store behave.
    pub fn set_weather(&mut self, weather: Weather) {
        self.network.weather = weather;
    }

    /// Has `node` try to take the shard of `session`.
    pub fn adopt(&mut self, node: usize, session: &SessionId) {
        if let Some(shard) = self.store.shard_at(session.slot()).map(|config| config.shard) {
            self.input(node, Input::Adopt(shard));
        }
    }

    /// Has `node` try to split the shard of `session`.
    pub fn split(&mut self, node: usize, session: &SessionId) {
        if let Some(shard) = self.store.shard_at(session.slot()).map(|config| config.shard) {
            self.input(node, Input::Split(shard));
        }
    }

    /// Has `node` drop the bytes of its spare copies.
    pub fn evict_spares(&mut self, node: usize) {
        if self.flaw == Some(Flaw::TargetUnpins) {
            self.input(node, Input::Unpin);
        }
        self.input(node, Input::EvictSpares);
    }

    /// Has `node` do now what its sweeps would in time.
    pub fn audit(&mut self, node: usize) {
        self.input(node, Input::Audit);
    }

    /// Ends every fault now, except that nodes which are down stay so.
    pub fn heal(&mut self) {
        self.note(format_args!("all is healed"));
        self.traps.clear();
        self.network.weather = Weather::default();
        self.network.barriers.clear();
        self.store_is_down = false;
        for node in 0..self.nodes.len() {
            self.set_draining(node, false);
            if let Some(since) = self.nodes[node].process.as_ref().and_then(|process| process.paused_since) {
                self.mend(Mend::Resume { node, since, clock: Clock::Running });
            }
        }
    }

    pub(crate) fn mend(&mut self, mend: Mend) {
        match mend {
            Mend::Resume { node, since, clock } => {
                let Some(process) =
                    self.nodes[node].process.as_mut().filter(|process| process.paused_since == Some(since))
                else {
                    return;
                };
                process.paused_since = None;
                if clock == Clock::Frozen {
                    process.clock_origin += self.now - since;
                }
                self.note(format_args!("{node} resumes"));
                self.run_process(node);
            }
            Mend::Restart(node) => self.restart(node),
            Mend::Lift(barrier) => self.network.barriers.retain(|standing| *standing != barrier),
            Mend::Drain { node, until } => self.go_on_draining(node, until),
            Mend::Store => self.store_is_down = false,
        }
    }
}
