//! What must hold once the faults have ended: whole groups, calls that succeed, and nothing left over.

use std::collections::BTreeSet;
use std::time::Duration;

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{SessionId, ShardConfig};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::state::Verdict;

use crate::store::index_of;
use crate::{Call, Outcome, Promise, Sim, Violation};

/// A cluster without faults comes to rest within this many terms. Founding in place of another node takes fifty.
const SETTLING_TERMS: u32 = 600;
/// No packet, and no call to the store, is on its way for longer than this.
const STRAGGLERS: Duration = Duration::from_secs(6);

impl Sim {
    /// Runs until every node is at rest, and every shard has a whole group of running processes.
    pub fn settle(&mut self) -> Result<(), Violation> {
        for _ in 0..SETTLING_TERMS {
            self.run_for(self.lease);
            self.checks.verdict().map_err(Violation::clone)?;
            if self.unrest().is_none() {
                return Ok(());
            }
        }
        Promise::Progress.require(false, || self.unrest().unwrap_or_default())
    }

    /// Ends all faults, and then requires that `sessions` have their blocks, can be written, and leave no trace when freed.
    pub fn wind_up(&mut self, sessions: &[SessionId]) -> Result<(), Violation> {
        self.heal();
        self.run_for(STRAGGLERS);
        self.settle()?;
        // A notice that was lost in silence costs memory until its holder asks. From here on none is lost.
        (0..self.nodes.len()).for_each(|node| self.audit(node));
        self.settle()?;
        self.take_stock(sessions)?;
        // This has nodes ask about their copies, so after the frees it would hide one that went unheard.
        self.evict_all_chains()?;
        let running: Vec<_> = self.hosts().map(|host| index_of(host.id)).collect();
        let lapses: Vec<_> =
            sessions.iter().map(|session| Some(self.now + self.lifetime(session)?)).collect();
        for (session, &node) in sessions.iter().zip(running.iter().rev().cycle()) {
            // Its blocks may have died with their holders, so the open may miss.
            self.begin(node, session, Call::Open);
        }
        self.settle()?;
        for ((session, lapses), &node) in sessions.iter().zip(lapses).zip(running.iter().rev().cycle()) {
            let chunks = vec![self.new_chunk(1)];
            let append = || Call::Append { dropping: 0, chunks: chunks.clone() };
            let mut appended = self.call(node, session, append());
            // Coming to rest may take longer than its lifetime. Then it is rightly gone, and must begin anew.
            if appended == Outcome::Refused(Verdict::Missing)
                && lapses.is_some_and(|lapses| lapses <= self.now)
            {
                self.call(node, session, Call::Open);
                appended = self.call(node, session, append());
            }
            for outcome in [appended, self.call(node, session, Call::Free)] {
                Promise::Progress.require(matches!(outcome, Outcome::Done(_)), || {
                    format!("a call about {session} ended as {outcome:?}")
                })?;
            }
        }
        self.settle()?;
        self.require_no_leak()?;
        self.verdict()
    }

    /// Requires that every block of `sessions` is safe from the eviction of spares, unless a holder has died.
    pub fn take_stock(&self, sessions: &[SessionId]) -> Result<(), Violation> {
        self.checks.verdict().map_err(Violation::clone)?;
        self.checks.take_stock(&self.hosts().collect::<Vec<_>>(), &self.store, sessions)
    }

    /// Requires that no call has timed out, as must be so if nothing but the metadata store has failed.
    pub fn require_service(&self) -> Result<(), Violation> {
        Promise::StillServing
            .require(self.calls_timed_out == 0, || format!("{} calls timed out", self.calls_timed_out))
    }

    /// How long `session` may lie idle, as its owner has it.
    pub(crate) fn lifetime(&self, session: &SessionId) -> Option<Duration> {
        match self.listed(session)?.retention {
            Retention::WhileUsed(lifetime) => Some(lifetime),
            Retention::Evictable | Retention::Pinned => None,
        }
    }

    fn unrest(&self) -> Option<String> {
        for process in self.nodes.iter().flat_map(|node| &node.process) {
            let (id, directory) = (process.host.id, &process.host.directory);
            if !directory.is_settled(Time(self.now - process.clock_origin)) {
                return Some(format!("the directory on {id:?} is not settled"));
            }
            if !directory.topology().shards().eq(self.store.shards()) {
                return Some(format!("{id:?} does not know the store's records"));
            }
            if !process.host.is_idle() {
                return Some(format!("{id:?} still has a call open"));
            }
        }
        let domains: BTreeSet<_> =
            self.hosts().map(|host| self.nodes[index_of(host.id)].failure_domain).collect();
        let broken = self.store.shards().find(|config| !self.is_whole(config, domains.len().min(3)));
        broken.map(|config| format!("{config:?} is not whole"))
    }

    /// Whether running processes on `hosts` hosts have the same state of the shard, and are not sealed.
    fn is_whole(&self, config: &ShardConfig, hosts: usize) -> bool {
        let domains: BTreeSet<_> =
            config.members().map(|member| self.nodes[index_of(member)].failure_domain).collect();
        let state_on = |member| {
            let host = &self.nodes[index_of(member)]
                .process
                .as_ref()
                .filter(|process| process.host.id == member)?
                .host;
            host.directory
                .replicas()
                .find(|replica| replica.config == config && !replica.sealed)
                .map(|replica| replica.state)
        };
        let owners = state_on(config.owner);
        domains.len() == hosts
            && owners.is_some()
            && config.backups.iter().all(|backup| state_on(*backup) == owners)
    }

    /// Requires that no node has a copy, an entry, or a replica that is not current.
    pub fn require_no_leak(&self) -> Result<(), Violation> {
        for host in self.hosts() {
            let copy = host.sessions.copies.iter().next();
            Promise::NoLeak.require(copy.is_none(), || format!("{:?} still has {copy:?}", host.id))?;
            for replica in host.directory.replicas() {
                let is_clean = replica.state.entries() == 0
                    && self.store.shard_at(replica.config.shard.0) == Some(replica.config);
                Promise::NoLeak.require(is_clean, || format!("{:?} still has {replica:?}", host.id))?;
            }
        }
        Ok(())
    }
}
