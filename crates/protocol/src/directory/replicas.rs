//! The replicas on one node, and the messages that are addressed to them.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{NodeId, ShardConfig};

use super::lease::Leases;
use super::message::{Message, Outbox, ReplicaId};
use super::replica::{Replica, Role};
use super::tail::Tail;
use super::{Checkpoint, Settings, Topology};
use crate::state::{Entry, ShardState};
use crate::{Safeguard, Time};

/// How much of the states that are no longer needed is freed with each tick.
const DISCARDS_PER_TICK: usize = 16;

/// Keyed by configuration and not by epoch: rival successors stage different cuts for one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Replicas {
    me: NodeId,
    catch_up_pace: Duration,
    hedge: Duration,
    replicas: BTreeMap<ReplicaId, Replica>,
    /// Freeing one of these at once could outlast a lease.
    discarded: Vec<ShardState>,
    /// The logs that wait for their first backup, and until when.
    hedges: BTreeMap<ReplicaId, Time>,
    /// All are sealed for good, and one that came now would be in no checkpoint.
    pub(super) stopped: bool,
    /// Requests logged, in any configuration.
    pub(super) requests: u64,
}

impl Replicas {
    pub(super) fn new(&Settings { me, lease, hedge, .. }: &Settings) -> Self {
        Self {
            me,
            catch_up_pace: lease,
            hedge,
            replicas: BTreeMap::new(),
            discarded: Vec::new(),
            hedges: BTreeMap::new(),
            stopped: false,
            requests: 0,
        }
    }

    pub(super) fn get(&self, id: ReplicaId) -> Option<&Replica> {
        self.replicas.get(&id)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values()
    }

    /// Those whose configuration is known to be issued.
    pub(super) fn issued<'a>(&'a self, topology: &'a Topology) -> impl Iterator<Item = &'a Replica> {
        self.replicas.values().filter(|replica| topology.shard(replica.config.shard) == Some(&replica.config))
    }

    pub(super) fn drop_obsolete(&mut self, topology: &Topology, large_size: usize) {
        let obsolete = self.replicas.extract_if(.., |_, replica| topology.is_obsolete(&replica.config));
        self.discarded.extend(obsolete.map(|(_, replica)| replica.state).filter(|it| it.size() > large_size));
    }

    /// Stages `config` on the replica `former` and `more`, or else tells its owner what is here.
    pub(super) fn stage_from(
        &mut self,
        config: ShardConfig,
        (former, more): (ReplicaId, &Tail),
        topology: &Topology,
        out: &mut Outbox,
    ) {
        if self.get((&config).into()).is_some() {
            return out.send(config.owner, Message::Staged((&config).into()));
        }
        // A former owner may have entries that are not in the cut.
        let former = self.get(former).filter(|it| !it.is_bare && it.state.index() <= more.end());
        match former.and_then(|former| former.with(more, &out.transfers)) {
            Some((state, _)) => self.stage(config, state, topology, out),
            None => {
                out.send(config.owner, Message::Lacks((&config).into(), former.map(|it| it.state.index())))
            }
        }
    }

    /// Stages a backup that has applied nothing. To the rest of the protocol it has only fallen behind.
    pub(super) fn stage_bare(&mut self, config: ShardConfig, topology: &Topology, out: &mut Outbox) {
        let (id, state) = (ReplicaId::from(&config), ShardState::bare(config.token.generation));
        self.stage(config, state, topology, out);
        self.replicas.entry(id).and_modify(|replica| replica.is_bare = replica.state.index() == 0);
    }

    pub(super) fn stage(
        &mut self,
        config: ShardConfig,
        mut state: ShardState,
        topology: &Topology,
        out: &mut Outbox,
    ) {
        if self.stopped && Safeguard::StageNothingAfterStop.is_on() {
            return;
        }
        let id = ReplicaId::from(&config);
        out.send(config.owner, Message::Staged(id));
        if !Safeguard::StageByConfiguration.is_on() {
            let is_rival = |other: &&Replica| {
                (other.config.shard, other.config.token.epoch) == (id.shard, id.token.epoch)
            };
            state = self.iter().find(is_rival).map_or(state, |rival| rival.state.clone());
        }
        if !Safeguard::StageOnce.is_on() {
            self.replicas.remove(&id);
        }
        let large_size = out.transfers.large_size();
        // A late duplicate must not rewind or unseal the replica.
        self.replicas
            .entry(id)
            .or_insert_with(|| Replica::stage(self.me, config, state, self.hedge, topology, large_size));
    }

    /// Seals every replica. That includes the staged ones, whose swap may yet land.
    pub(super) fn stop(&mut self, now: Time, topology: &Topology) -> Vec<Checkpoint> {
        self.stopped = true;
        let is_saved = |replica: &&mut Replica| {
            Safeguard::CheckpointWhatIsStaged.is_on()
                || topology.shard(replica.config.shard) == Some(&replica.config)
        };
        let checkpoint = |replica: &mut Replica| Checkpoint {
            config: replica.config.clone(),
            member: if Safeguard::CheckpointNamesMember.is_on() { self.me } else { replica.config.owner },
            state: match Safeguard::SealBeforeCheckpoint.is_on() {
                true => replica.seal(now, usize::MAX),
                false => replica.state.clone(),
            },
        };
        self.replicas.values_mut().filter(is_saved).map(checkpoint).collect()
    }

    /// Logs a request if its token is that of a replica which this node owns. Returns whether it did.
    pub(super) fn request(
        &mut self,
        now: Time,
        id: ReplicaId,
        entry: Entry,
        leases: &Leases,
        out: &mut Outbox,
    ) -> bool {
        let logged =
            self.replicas.get_mut(&id).is_some_and(|replica| replica.request(now, leases, entry, out));
        self.requests += u64::from(logged);
        self.hedge(now, id, out);
        logged
    }

    /// Handles a message of replication or sealing for the replica `id`, if that is here.
    pub(super) fn handle(
        &mut self,
        now: Time,
        from: NodeId,
        id: ReplicaId,
        message: Message,
        leases: &mut Leases,
        out: &mut Outbox,
    ) {
        let Some(replica) = self.replicas.get_mut(&id) else { return };
        match message {
            Message::Replicate { after, entries, .. } => {
                leases.grant(now, from);
                replica.replicate(after, &entries, out);
            }
            Message::CatchUp(_, state) => replica.catch_up(*state),
            Message::Replicated(_, has) => {
                leases.renewed(now, from);
                replica.replicated(now, from, has, out);
                self.hedge(now, id, out);
            }
            Message::Behind(_) => replica.behind(now, self.catch_up_pace, from, out),
            Message::Fenced(_) => replica.fenced(),
            Message::Working(_) => replica.wait_for(now, from),
            Message::Seal { owner_gone, has, .. } => {
                let is_rival = |(other, heard)| other != from && now.since(heard) < leases.term();
                if from != self.me && replica.successor.is_some_and(is_rival) {
                    return;
                }
                let honours_lease = replica.role == Role::Backup
                    && from != self.me
                    && !owner_gone
                    && leases.lapsed_for(now, replica.config.owner).is_none();
                if !honours_lease {
                    let state = replica.seal(now, out.transfers.large_size());
                    let answer = match has.and_then(|has| replica.since(has)) {
                        Some(more) => Message::SealedWith(id, Box::new(more)),
                        None => Message::Sealed(id, Box::new(state)),
                    };
                    out.send(from, answer);
                }
            }
            _ => {}
        }
    }

    pub(super) fn tick(&mut self, now: Time, leases: &Leases, topology: &Topology, out: &mut Outbox) {
        // To address a replica is to say that its configuration has been issued.
        let is_issued = |it: &&mut Replica| topology.shard(it.config.shard) == Some(&it.config);
        self.replicas.values_mut().filter(is_issued).for_each(|replica| replica.tick(now, leases, out));
        for _ in 0..DISCARDS_PER_TICK {
            self.discarded.pop_if(|state| !state.discard_some());
        }
    }

    pub(super) fn next_hedge(&self) -> Option<Time> {
        self.hedges.values().copied().min()
    }

    pub(super) fn hedge_all(&mut self, now: Time, out: &mut Outbox) {
        std::mem::take(&mut self.hedges).into_keys().for_each(|id| self.hedge(now, id, out));
    }

    fn hedge(&mut self, now: Time, id: ReplicaId, out: &mut Outbox) {
        match self.replicas.get_mut(&id).and_then(|replica| replica.hedge(now, out)) {
            Some(due) => self.hedges.insert(id, due),
            None => self.hedges.remove(&id),
        };
    }
}
