//! Counts the interleavings that runs have reached, so that "no violation" is known to mean something.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use tensorkeel_core::{NodeId, SessionId, ShardConfig, ShardId, Stamp};
use tensorkeel_protocol::directory::{Message, ReplicaId};
use tensorkeel_protocol::state::{Command, RequestId, SessionOp, Verdict};

use crate::Trap;
use crate::host::{Host, Input, Packet, Report};
use crate::store::Store;

macro_rules! interleavings {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A coincidence that the protocol must survive.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Interleaving {
            /// A fault at an exact step.
            Sprung(Trap),
            $($(#[$doc])* $name,)*
        }

        impl Interleaving {
            fn all() -> impl Iterator<Item = Self> {
                Trap::all().into_iter().map(Self::Sprung).chain([$(Self::$name),*])
            }
        }
    };
}

interleavings! {
    /// An entry with a superseded token reaches a backup before the new owner has committed anything.
    OldTokenWriteAfterIssue,
    /// An entry reaches a backup that has just been sealed.
    SealRacesWrite,
    /// Two successors try to swap in different cuts.
    RivalCuts,
    /// A swap succeeds after its caller has timed out.
    SwapLandsLate,
    /// A cut arrives for a replica that has since been sealed.
    StageAfterSeal,
    /// A member answers a seal with its last entries.
    SealedWithTail,
    /// A backup is staged without the cut.
    StagedBare,
    /// It is sealed before it has caught up.
    SealedWhileBare,
    /// A process dies with a replica that is not sealed.
    CrashBeforeSeal,
    /// A process dies with a sealed replica.
    CrashAfterSeal,
    /// A shard is lost with its group, and begins again.
    NewGeneration,
    /// A shard whose whole group has stopped goes on in the same generation.
    Recovered,
    /// It does so although its owner's disk is lost.
    RecoveredWithoutOwnersDisk,
    /// A shard begins again while a node has a checkpoint of an earlier configuration.
    OldCheckpointPassedOver,
    /// A swap lands after the process that sent it has saved its checkpoints.
    SwapLandsAfterStop,
    /// A shard's whole group is cut off, with its nodes' engines.
    WholeGroupCutOff,
    /// Packets pass in one direction only.
    OneWayPartition,
    /// The metadata store is down.
    StoreDown,
    /// A member of a group dies meanwhile.
    CrashWhileStoreDown,
    /// A watch must begin afresh.
    CompactedWatch,
    /// A session is freed while its blocks are on their way.
    FreeOvertakesFetch,
    /// A holder learns of a free only by asking.
    MissedFree,
    /// A free names an incarnation that has a successor.
    FreeAfterReopen,
    /// An append names an epoch of such an incarnation.
    AppendAfterReopen,
    /// A copy of an append reaches the owner after a later truncate has been acknowledged.
    DuplicateAfterTruncate,
    /// An append's reply is lost, and another owner answers the retry.
    RetryAcrossFailover,
    /// The same, after a split.
    RetryAcrossSplit,
    /// An append's reply is lost, and the session has another home when the retry is answered.
    RetryAcrossMove,
    /// A move begins during another.
    TwoMovesAtOnce,
    /// A release reaches a node after the session has come back to it.
    LateReleaseAfterReturn,
    /// A move finds its session freed.
    FreeDuringMove,
    /// A move's target runs short of memory.
    EvictionDuringMove,
    /// A move's first round of copying is so slow that it lists the session again.
    SecondRoundOfMove,
    /// A move aborts one whose target has given up or is silent.
    MoveClearsAnother,
    /// An append aborts a move that has held it off for too long.
    AppendThawsMove,
    /// An append repeats the session's last blocks, and goes on beyond them.
    AppendOverlapsEnd,
    /// A draining node hands over a session that has another home by then.
    HandoffComesLate,
    /// An owner frees a record that has outlived its lifetime, or of which nothing is left.
    OwnerFreesIdleRecord,
    /// A put loses its first key.
    PutLoses,
    /// A put begins a chain, since its append has been refused.
    PutIsOvertaken,
    /// A put gives its chain another name, since that of its first key is taken by blocks that cannot be had.
    PutPassesLostChunk,
    /// A chain is created that inherits chunks.
    ChainBranches,
    /// A reservation is granted after it has waited.
    GrantedAfterWait,
    /// The caller of a reservation leaves while that waits.
    CallerLeaves,
    /// Blocks are moved to join holes.
    Compacted,
    /// An only copy is evicted.
    OnlyCopyEvicted,
    /// Only copies are evicted in vain: enough memory is free then, but pinned blocks leave no hole large enough.
    PinsSplitEveryHole,
    /// An idle session leaves a full node.
    Migrated,
    /// Its target has no room after all.
    MigrationRefused,
    /// Its target never answers.
    MigrationHangs,
    /// A peer does not say how much it could take.
    SurveyUnanswered,
    /// A process's clock jumps hours ahead.
    ClockJumps,
    /// A node that was forgotten joins again, at an earlier date by its own clock.
    RejoinWithEarlierClock,
}

/// How often each interleaving has occurred.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<Interleaving, u64>);

impl Coverage {
    /// How often `interleaving` has occurred.
    pub fn of(&self, interleaving: Interleaving) -> u64 {
        self.0.get(&interleaving).copied().unwrap_or_default()
    }

    /// Those that never have.
    pub fn unreached(&self) -> Vec<Interleaving> {
        Interleaving::all().filter(|interleaving| self.of(*interleaving) == 0).collect()
    }

    pub(crate) fn count(&mut self, interleaving: Interleaving) {
        *self.0.entry(interleaving).or_default() += 1;
    }

    pub(crate) fn count_if(&mut self, occurred: bool, interleaving: Interleaving) {
        if occurred {
            self.count(interleaving);
        }
    }

    pub(crate) fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(interleaving, count)| *self.0.entry(*interleaving).or_default() += count);
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Interleaving::all().try_for_each(|interleaving| match interleaving {
            Interleaving::Sprung(Trap { step, victim, blow }) => {
                writeln!(f, "{:>10}  {blow:?} {victim:?} at {step:?}", self.of(interleaving))
            }
            _ => writeln!(f, "{:>10}  {interleaving:?}", self.of(interleaving)),
        })
    }
}

/// Recognises the interleavings that span several events.
#[derive(Debug, Default)]
pub(crate) struct Lookout {
    pub(crate) coverage: Coverage,
    open: BTreeMap<(NodeId, RequestId), (SessionId, SessionOp)>,
    /// The configuration at the time at which an append's reply was lost.
    unanswered: BTreeMap<(NodeId, RequestId), ShardConfig>,
    /// The newest incarnation and epoch that anybody has been told of.
    newest: BTreeMap<SessionId, (Stamp, Stamp)>,
    truncated_by: BTreeMap<(NodeId, SessionId), RequestId>,
    /// The first cut that was offered for each epoch of each shard.
    cuts: BTreeMap<(ShardId, u64), u64>,
    unwritten: BTreeMap<ReplicaId, u64>,
    generations: BTreeSet<(ShardId, u32)>,
}

impl Lookout {
    pub(crate) fn before(&mut self, host: &Host, input: &Input, store: &Store) {
        let Input::Packet(from, Packet::Directory(message)) = input else { return };
        let is_sealed = |id: ReplicaId| {
            host.directory.replicas().any(|replica| replica.sealed && id == replica.config.into())
        };
        match message {
            Message::Replicate { replica, entries, .. } if !entries.is_empty() => {
                let issued = store.shard_at(replica.shard.0).filter(|issued| issued.token != replica.token);
                let is_early = issued.is_some_and(|issued| self.unwritten.contains_key(&issued.into()));
                self.coverage.count_if(is_early, Interleaving::OldTokenWriteAfterIssue);
                self.coverage.count_if(is_sealed(*replica), Interleaving::SealRacesWrite);
            }
            Message::Stage(config, _) => {
                self.coverage.count_if(is_sealed(config.into()), Interleaving::StageAfterSeal)
            }
            Message::SealedWith(..) => self.coverage.count(Interleaving::SealedWithTail),
            Message::StageBare(_) => self.coverage.count(Interleaving::StagedBare),
            Message::Seal { replica, .. } => {
                let mut configs = host.directory.replicas().map(|it| it.config);
                let is_bare =
                    configs.any(|it| *replica == it.into() && host.directory.state_of(it).is_none());
                self.coverage.count_if(is_bare, Interleaving::SealedWhileBare);
            }
            Message::Request { id, command: Command::Session(session, SessionOp::Append { .. }), .. } => {
                let is_late =
                    self.truncated_by.get(&(*from, session.clone())).is_some_and(|truncate| id < truncate);
                self.coverage.count_if(is_late, Interleaving::DuplicateAfterTruncate);
            }
            _ => {}
        }
    }

    pub(crate) fn lost(&mut self, to: NodeId, packet: &Packet, store: &Store) {
        if let Packet::Directory(Message::Reply { id, reply, .. }) = packet
            && reply.verdict == Verdict::Applied
            && let Some((session, SessionOp::Append { .. })) = self.open.get(&(to, *id))
        {
            self.unanswered.extend(store.shard_at(session.slot()).map(|config| ((to, *id), config.clone())));
        }
    }

    pub(crate) fn crashed(&mut self, host: &Host, store_is_down: bool) {
        let any = |sealed| host.directory.replicas().any(|replica| replica.sealed == sealed);
        self.coverage.count_if(any(false), Interleaving::CrashBeforeSeal);
        self.coverage.count_if(any(true), Interleaving::CrashAfterSeal);
        self.coverage.count_if(any(false) && store_is_down, Interleaving::CrashWhileStoreDown);
    }

    pub(crate) fn reported(&mut self, node: NodeId, report: &Report, store: &Store) {
        match report {
            Report::Asked(id, session, op) => {
                _ = self.open.insert((node, *id), (session.clone(), op.clone()))
            }
            Report::Answered(id, reply) => {
                let (session, op) = self.open.remove(&(node, *id)).expect("it was asked");
                if let Some(listed) = &reply.session {
                    let newest = self.newest.entry(session.clone()).or_default();
                    *newest = (*newest).max((listed.incarnation, listed.epoch));
                }
                let config = store.shard_at(session.slot()).expect("it has answered");
                let is_new = config.token.generation > 1
                    && self.generations.insert((config.shard, config.token.generation));
                self.coverage.count_if(is_new, Interleaving::NewGeneration);
                self.answered((node, *id), session, &op, reply.verdict, config);
            }
            Report::Cut(replica, cut) => {
                let first = *self.cuts.entry((replica.shard, replica.token.epoch)).or_insert(*cut);
                let is_new = self.unwritten.insert(*replica, *cut).is_none();
                self.coverage.count_if(is_new && first != *cut, Interleaving::RivalCuts);
            }
            Report::Exposed(replica, index) if self.unwritten.get(replica).is_some_and(|cut| cut < index) => {
                self.unwritten.remove(replica);
            }
            Report::Reached(interleaving) => self.coverage.count(*interleaving),
            _ => {}
        }
    }

    fn answered(
        &mut self,
        request: (NodeId, RequestId),
        session: SessionId,
        op: &SessionOp,
        verdict: Verdict,
        config: &ShardConfig,
    ) {
        let (incarnation, newest_epoch) = self.newest.get(&session).copied().unwrap_or_default();
        match (op, verdict) {
            (SessionOp::Free(Some(_)), Verdict::Superseded) => {
                self.coverage.count(Interleaving::FreeAfterReopen)
            }
            (SessionOp::Append { epoch, .. }, Verdict::Superseded) => {
                self.coverage.count_if(*epoch < incarnation, Interleaving::AppendAfterReopen);
            }
            (SessionOp::Append { epoch, truncate, .. }, Verdict::Applied) => {
                if let Some(then) = self.unanswered.remove(&request) {
                    self.coverage.count_if(then.owner != config.owner, Interleaving::RetryAcrossFailover);
                    self.coverage.count_if(
                        (then.shard, then.last) != (config.shard, config.last),
                        Interleaving::RetryAcrossSplit,
                    );
                    self.coverage.count_if(*epoch < newest_epoch, Interleaving::RetryAcrossMove);
                }
                if *truncate {
                    self.truncated_by.insert((request.0, session), request.1);
                }
            }
            _ => {}
        }
    }
}
