//! What every client sent and got back, the faults meanwhile, and the tokens that were issued.
//!
//! All times come from one monotonic clock. On disk a record is JSON Lines, so `grep` finds a session's calls.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::RangeInclusive;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{KeyId, Name, Namespace, SessionId, Stamp};

use crate::Promise;

/// Microseconds since the run began.
pub type Micros = u64;
/// A host's number.
pub type Host = usize;

pub(crate) const NAMESPACE: &str = "check@1/bf16/tp0";

/// Everything that a run saw.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Record {
    /// What the run's choices were drawn from.
    pub seed: u64,
    /// The `memory` policy was on, so a session may have changed its home unasked.
    pub migrates: bool,
    /// When the load's last call had ended. Later calls are the finale's.
    pub load_end: Micros,
    /// The clients' calls.
    pub calls: Vec<Call>,
    /// The faults.
    pub faults: Vec<Fault>,
    /// Shards' configurations, in the order in which etcd announced them.
    pub tokens: Vec<Issue>,
    /// What the probes demanded and got.
    pub demands: Vec<Demand>,
    /// What the clients with conversations of their own expected and got.
    pub expectations: Vec<Expectation>,
}

/// One call of the public client.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// Whose node was called.
    pub host: Host,
    /// Just before the call.
    pub start: Micros,
    /// Just after it.
    pub end: Micros,
    /// By when it had to end, if its timeout bounds the whole of it.
    pub deadline: Option<Micros>,
    /// Whether its caller gave a fetch limit.
    pub is_limited: bool,
    /// What was sent.
    pub op: Op,
    /// What came back.
    pub answer: Answer,
}

/// What was asked. A handle is named by its session and epoch, and a version of the weights by a number.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these mirror the client's calls")]
pub enum Op {
    Open { session: SessionNo },
    // Its appends are recorded as what they amount to: an `Append`, a `Put`, or one after the other.
    Turn { session: SessionNo },
    // A turn's resolve or stream. The turn has no epoch once it has fallen back.
    Context { session: SessionNo, epoch: Option<Stamp>, keys: Vec<u64>, diverged: bool },
    Fork { parent: SessionNo, session: SessionNo, blocks: Option<u32>, exact: Option<Vec<BlockNo>> },
    Append { session: SessionNo, epoch: Stamp, at: u32, truncate: bool, blocks: Vec<BlockNo> },
    Resolve { session: SessionNo, epoch: Stamp, limit: u32 },
    Stream { session: SessionNo, epoch: Stamp, limit: u32 },
    Read { session: SessionNo },
    Free { session: SessionNo },
    Home { session: SessionNo },
    Pin { session: SessionNo },
    Move { session: SessionNo, to: Host },
    Prefetch { session: SessionNo, to: Host },
    Put { after: Option<u64>, keys: Vec<u64>, blocks: Vec<BlockNo>, versions: Vec<u64> },
    Find { keys: Vec<u64> },
    StreamKeys { keys: Vec<u64> },
    PrefixLen { keys: Vec<u64> },
    // Reads a view again, a while after it was taken.
    Recheck { taken: Micros },
    // A rival has other contents than the version that already has the name.
    Publish { version: u32, rival: bool },
    Load { version: u32 },
    Rollout { version: u32 },
    Delete { version: u32 },
}

/// What came back. Bytes are compared at once, and recorded as the numbers of the blocks that they are.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these mirror the client's results")]
pub enum Answer {
    Done,
    Handle { incarnation: Stamp, epoch: Stamp, len: u32 },
    View { blocks: Vec<BlockNo>, missed: u32, stale: bool, shed: bool },
    Home(Host),
    Count(u32),
    // The first eight bytes of each.
    Versions(Vec<u64>),
    // How many hosts' disks then held the shard with the fewest intact copies.
    Saved { copies: usize },
    Loaded { stale: bool },
    // Bytes, keys or versions other than those that were stored, or a proper call taken for an improper one.
    Wrong(String),
    Miss(String),
    // `Moved`, `Unavailable`, `Full` or `Conflict`: nothing was written.
    Refused(String),
    Unconfirmed(String),
    // The turn went on without this open or append, which is then unconfirmed.
    FellBack,
}

/// Names a session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionNo(pub u32);

/// Names one block's bytes. No two writes offer the same, unless one repeats the other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockNo(pub u32);

/// A fault, from just before it was injected until it had been undone.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What was done.
    pub kind: FaultKind,
    /// To whom: hosts, one side of a partition, or etcd's members.
    pub targets: Vec<usize>,
    /// Just before it.
    pub start: Micros,
    /// While it was certainly in force.
    pub in_force: RangeInclusive<Micros>,
    /// Once it was undone.
    pub end: Micros,
}

/// The kinds of fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the names say it")]
pub enum FaultKind {
    Kill,
    Terminate,
    Drain,
    OldDisk,
    EmptyDisk,
    Pause,
    LongPause,
    Isolate,
    Partition,
    OneWayPartition,
    CutPair,
    DeadLinks,
    FlappingLinks,
    ShardMoves,
    SessionMoves,
    FullDisk,
    FullMemory,
    CorruptDisk,
    CorruptMemory,
    EngineKill,
    EnginePause,
    EtcdKill,
    EtcdPause,
    EtcdOldDisk,
    EtcdEmptyDisk,
    EtcdFullDisk,
    EtcdCutOff,
    Forget,
    WrongClock,
    Overfill,
    Quota,
    CorruptCache,
    FailingCache,
    ForeignCache,
    StopAll,
    // Not injected: a node was seen to stand still, for want of a processor or while its disk was copied.
    Stall,
    // Not injected: a node was seen to stand still, although it could have run.
    Hang,
    // Not injected: the process that makes the calls was seen to stand still.
    CallerStall,
    // Not injected: etcd was seen to stand still.
    EtcdStall,
}

/// A token, which was issued no later than it was seen.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Issue {
    /// When etcd's watch told of it.
    pub seen: Micros,
    /// The shard.
    pub slots: RangeInclusive<u32>,
    /// Rises when the shard's contents were lost.
    pub generation: u32,
    /// Rises with every configuration.
    pub epoch: u64,
    /// The owner, then the backups, each with the time at which its process was first seen.
    pub group: Vec<(Host, Micros)>,
    /// How many hosts were members then, running or not.
    #[serde(default)]
    pub members: usize,
    /// Those of them that were not draining.
    #[serde(default)]
    pub staying: Vec<Host>,
}

/// Something that a probe needed the cluster to do, having arranged that nothing could excuse it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// What it rests on.
    pub promise: Promise,
    /// What was needed.
    pub what: String,
    /// When it was settled.
    pub at: Micros,
    /// What happened instead, if it was not met.
    pub failure: Option<String>,
}

/// A hit that a client was owed, unless a fault excuses its absence.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    /// What was expected.
    pub what: String,
    /// The hosts on which it rests. If that is empty, it may rest on any.
    pub holders: Vec<Host>,
    /// The session and epoch of the handle that was asked, if it was one.
    pub handle: Option<(SessionNo, Stamp)>,
    /// When they were last known to have the blocks.
    pub since: Micros,
    /// When it was settled.
    pub at: Micros,
    /// What happened instead, if it was not met.
    pub failure: Option<String>,
}

#[derive(Serialize, Deserialize)]
enum Line<C, F, I, D, E> {
    Seed(u64),
    Migrates(bool),
    LoadEnd(Micros),
    Expectation(E),
    Call(C),
    Fault(F),
    Token(I),
    Demand(D),
}

impl Record {
    /// Writes it to a file.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        let lines = [Line::Seed(self.seed), Line::Migrates(self.migrates), Line::LoadEnd(self.load_end)]
            .into_iter()
            .chain(self.faults.iter().map(Line::Fault))
            .chain(self.tokens.iter().map(Line::Token))
            .chain(self.demands.iter().map(Line::Demand))
            .chain(self.expectations.iter().map(Line::Expectation))
            .chain(self.calls.iter().map(Line::Call));
        for line in lines {
            serde_json::to_writer(&mut file, &line)?;
            file.write_all(b"\n")?;
        }
        Ok(file.flush()?)
    }

    /// Reads what [`Self::save`] wrote.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let mut record = Self::default();
        for line in BufReader::new(File::open(path)?).lines() {
            match serde_json::from_str(&line?)? {
                Line::Seed(seed) => record.seed = seed,
                Line::Migrates(migrates) => record.migrates = migrates,
                Line::LoadEnd(end) => record.load_end = end,
                Line::Expectation(expected) => record.expectations.push(expected),
                Line::Call(call) => record.calls.push(call),
                Line::Fault(fault) => record.faults.push(fault),
                Line::Token(issue) => record.tokens.push(issue),
                Line::Demand(demand) => record.demands.push(demand),
            }
        }
        Ok(record)
    }
}

impl Op {
    /// The session that it reads or changes. For a fork, that is the child.
    pub fn session(&self) -> Option<SessionNo> {
        match *self {
            Self::Open { session }
            | Self::Turn { session }
            | Self::Context { session, .. }
            | Self::Stream { session, .. }
            | Self::Fork { session, .. }
            | Self::Append { session, .. }
            | Self::Resolve { session, .. }
            | Self::Read { session }
            | Self::Free { session }
            | Self::Home { session }
            | Self::Pin { session }
            | Self::Move { session, .. }
            | Self::Prefetch { session, .. } => Some(session),
            _ => None,
        }
    }

    pub(crate) fn version(&self) -> Option<u32> {
        match *self {
            Self::Publish { version, .. }
            | Self::Load { version }
            | Self::Rollout { version }
            | Self::Delete { version } => Some(version),
            _ => None,
        }
    }

    pub(crate) fn kind(&self) -> &'static str {
        match self {
            Self::Open { .. } => "open",
            Self::Turn { .. } => "turn",
            Self::Context { epoch: Some(_), .. } => "turn_resolve",
            Self::Context { epoch: None, .. } => "turn_stale",
            Self::Stream { .. } => "stream",
            Self::StreamKeys { .. } => "stream_keys",
            Self::Fork { .. } => "fork",
            Self::Append { blocks, .. } if blocks.is_empty() => "truncate",
            Self::Append { .. } => "append",
            Self::Resolve { .. } => "resolve",
            Self::Read { .. } => "read",
            Self::Free { .. } => "free",
            Self::Home { .. } => "home",
            Self::Pin { .. } => "pin",
            Self::Move { .. } => "move",
            Self::Prefetch { .. } => "prefetch",
            Self::Put { .. } => "put",
            Self::Find { .. } => "resolve_keys",
            Self::PrefixLen { .. } => "prefix_len",
            Self::Recheck { .. } => "recheck",
            Self::Publish { .. } => "publish",
            Self::Load { .. } => "weights",
            Self::Rollout { .. } => "rollout",
            Self::Delete { .. } => "delete",
        }
    }
}

impl Answer {
    pub(crate) fn is_success(&self) -> bool {
        !matches!(self, Self::Wrong(_) | Self::Miss(_) | Self::Refused(_)) && !self.is_in_doubt()
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        matches!(self, Self::Unconfirmed(_) | Self::FellBack)
    }

    pub(crate) fn may_have_landed(&self) -> bool {
        !matches!(self, Self::Miss(_) | Self::Refused(_))
    }
}

impl SessionNo {
    pub(crate) fn name(self) -> String {
        format!("s{}", self.0)
    }

    /// The key that this session writes at `position`.
    pub fn key(self, position: u32) -> u64 {
        self.key_on(0, position)
    }

    /// The same on one of 64 branches, for clients whose keys must stand for their prefixes.
    pub fn key_on(self, branch: u32, position: u32) -> u64 {
        u64::from(self.0) << 16 | u64::from(branch << 10 | position)
    }

    /// The reverse of [`Self::key`]. Keys that are put lie above those of any session.
    pub(crate) fn of_key(key: u64) -> Option<(Self, u32)> {
        Some((Self((key >> 16).try_into().ok()?), key as u32 & 0x3ff))
    }

    /// Its place among the shards.
    pub fn slot(self) -> u32 {
        let namespace = Namespace::new(NAMESPACE).expect("it is short");
        SessionId { name: Name::new(&self.name()).expect("it is short"), namespace }.slot().0
    }
}

/// The place of a key among the shards.
pub fn slot_of_key(key: u64) -> u32 {
    KeyId::of(&Namespace::new(NAMESPACE).expect("it is short"), &key.to_le_bytes()).slot().0
}

impl std::fmt::Debug for BlockNo {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl FaultKind {
    pub(crate) fn kills_node(self) -> bool {
        matches!(self, Self::Kill | Self::Terminate | Self::OldDisk | Self::EmptyDisk)
    }

    pub(crate) fn hands_over(self) -> bool {
        matches!(self, Self::Terminate | Self::Drain | Self::StopAll)
    }

    pub(crate) fn is_injected(self) -> bool {
        !matches!(self, Self::Stall | Self::Hang | Self::CallerStall | Self::EtcdStall)
    }

    pub(crate) fn strikes_etcd(self) -> bool {
        use FaultKind::*;
        matches!(self, EtcdKill | EtcdPause | EtcdOldDisk | EtcdEmptyDisk | EtcdFullDisk | EtcdCutOff)
    }

    pub(crate) fn harms_disk(self) -> bool {
        matches!(self, Self::OldDisk | Self::EmptyDisk | Self::CorruptDisk)
    }
}
