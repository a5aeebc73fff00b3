//! What an engine and its node say to each other over their Unix socket.
//!
//! The engine sends a [`Hello`]. The node answers `Result<Welcome>`, with the descriptors of its shared
//! memory and of its lock file attached. Then [`Call`]s and [`Answer`]s flow in [`crate::frame`]s, answered in any order.

mod admin;
mod clock;
mod costs;
mod fetch_limit;
mod inspect;
mod keys;
mod lookup;
mod models;
mod operator;
mod part;
mod policy;
mod rank;
mod session;
mod socket;
mod timings;
mod trace;
mod watch;
mod weights;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use admin::{AdminRequest, ClusterMap, DiskStatus, NodeStatus, Partition, RdmaStatus};
pub use clock::{clock_offset_us, offset_from_node_us, own_clock_us};
pub use costs::{TurnCost, TurnCosts};
pub use fetch_limit::FetchLimit;
pub use inspect::{InspectRequest, InspectResponse};
pub use keys::{Attachment, KeyRequest, LongSearch, Put, Query};
pub use lookup::{Found, Provenance, Step};
pub use models::ModelsRequest;
pub use operator::{
    Erasure, NamespaceInfo, OperatorRequest, OperatorResponse, Remains, Retention, SessionInfo, TenantInfo,
    Unlisted,
};
pub use part::{Destination, JointRequest, JointWrite, MAX_LAG, MAX_RANKS, Opening, Part, RankGroup, Search};
pub use policy::{PolicyRequest, PolicyResponse};
pub use rank::Rank;
pub use session::{Append, Certainty, Fork, Handle, Outline, Overlap, SessionRequest};
pub use socket::{SOCKET_VARIABLE, default_socket, own_directory_name};
pub use timings::{CallRecord, Cause, Timings, Wait};
pub use trace::{Miss, Outcome, ParentSpan, RequestId, RequestStep, RequestStories, RequestStory, Trace};
pub use watch::{Changes, HeldChunk, MAX_DISK_KEYS_CHUNKS, Tier, WatchCursor, WatchRequest};
pub use weights::{LoadProgress, Opened, Piece, Rollout, Selection, WeightsRequest, WeightsResponse};

use crate::weights::{Located, Model, ModelName, Upload};
use crate::{
    BlockInfo, ChunkId, ClusterId, Key, Name, Namespace, NodeId, Protocol, Result, SessionId, Version,
};

/// The longest frame on an engine's socket.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// The most blocks in one call.
pub const MAX_CALL_BLOCKS: usize = 262_144;
/// The most that the keys of one call have together. With that, every call fits in a frame.
pub const MAX_CALL_KEY_BYTES: usize = 16 << 20;
/// Payloads up to this size travel in the call itself, which saves the round trip of a reservation.
pub const MAX_INLINE_BYTES: usize = 64 << 10;

/// The first frame of a connection. Its layout never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// [`Hello::MAGIC`].
    pub magic: [u8; 4],
    /// The engine's [`crate::PROTOCOL_VERSION`].
    pub protocol: u16,
}

impl Hello {
    /// Tells an engine from a stray connection.
    pub const MAGIC: [u8; 4] = *b"TKen";
}

/// The node's acceptance of a connection. It only ever grows at its end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// The node's process.
    pub node: NodeId,
    /// The node's name.
    pub name: Name,
    /// The version of all that follows: the older of the node's and the engine's.
    pub protocol: Protocol,
    /// The node's cluster. Handles and cursors mean nothing in any other.
    pub cluster: ClusterId,
    /// When this was sent, on the clock of [`Call::deadline_us`].
    pub clock_us: u64,
}

/// An engine with so many turns waiting may have any number queued behind them, and says so.
pub const MANY_TURNS: u32 = 64;

/// A request in its envelope.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Repeated in the answer.
    pub id: u64,
    /// When the engine stops waiting, in microseconds of the machine's `CLOCK_MONOTONIC`: see [`clock_offset_us`].
    /// It is absolute so that a node that was paused does not start what its caller has given up.
    pub deadline_us: u64,
    /// The engine's request that this call is a part of, and when the call was made, on the same clock.
    pub trace: Option<(Trace, u64)>,
    /// What is asked.
    pub request: Request,
}

/// The answer to the call with the same id.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The call's id.
    pub id: u64,
    /// What came of it.
    pub result: Result<Response>,
}

impl Answer {
    /// The id of the error with which a node ends a connection that it cannot read any further, and of
    /// [`Response::Shedding`].
    pub const CONNECTION: u64 = u64::MAX;
}

/// What an engine can ask.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Sets aside memory for blocks of these lengths. Answered by [`Response::Reserved`].
    /// If they are for a session, that session is not evicted to make room for them.
    /// If their namespace is given, its quota is asked before anything else is evicted.
    Reserve(Vec<u32>, Option<SessionId>, Option<Namespace>),
    /// Gives back a reservation that will not be used. Not answered.
    Discard(DraftId),
    /// Ends a view, all of which the engine may have used. Not answered.
    Release(PinId),
    /// About a session.
    Session(SessionRequest),
    /// About blocks by their keys.
    Keys(KeyRequest),
    /// About weights in memory. Answered by [`Response::Weights`].
    Weights(WeightsRequest),
    /// About the node or the cluster.
    Admin(AdminRequest),
    /// About the catalog of saved models.
    Models(ModelsRequest),
    /// About policies. Answered by [`Response::Policy`].
    Policy(PolicyRequest),
    /// About the whole cluster's sessions, namespaces and hosts. Answered by [`Response::Operator`].
    Operator(OperatorRequest),
    /// Only looks. Answered by [`Response::Inspect`].
    Inspect(InspectRequest),
    /// What the node holds. Answered by [`Response::Changes`].
    Watch(WatchRequest),
    /// Has the node hash the chunk of this view whose [`Span::manifest`] is given, and drop it if it has rotted.
    Verify(PinId, u64),
    /// The keys of up to [`MAX_DISK_KEYS_CHUNKS`] chunks that a watch has on disk. Answered by [`Response::DiskKeys`].
    DiskKeys(Namespace, Vec<ChunkId>),
    /// Says that the engine has moved on from a namespace, which may then be evicted first. Answered by [`Response::Done`].
    Leave(Namespace),
    /// One rank's share in what all ranks of an engine ask.
    Joint(Part, JointRequest),
    /// Answered as its search is, or else by [`Response::KnownRuns`].
    LongSearch(Box<LongSearch>),
    /// Ends the call with this id, if it [can be cancelled](Self::is_cancellable). That is answered, and this is not.
    Cancel(u64),
    /// Whether bytes of any chunk have reached the node within this time. Answered by [`Response::HasProgressed`].
    HasProgressed(Duration),
    /// As `Release`, for a view of which the engine has loaded only so many blocks.
    ReleaseLoaded(PinId, u32),
    /// So many turns are waiting for an open or an append. It comes with each further one, from [`MANY_TURNS`] on.
    TurnsWait(u32),
}

impl Request {
    /// Whether this changes the cluster for everybody, and so takes an administrator.
    pub fn is_administrative(&self) -> bool {
        // This lists what anybody may ask, so that a new request starts out restricted.
        !matches!(
            self,
            Self::Reserve(..)
                | Self::Discard(_)
                | Self::Cancel(_)
                | Self::Release(_)
                | Self::ReleaseLoaded(..)
                | Self::TurnsWait(_)
                | Self::Verify(..)
                | Self::Session(_)
                | Self::Keys(_)
                | Self::Joint(..)
                | Self::LongSearch(_)
                | Self::Inspect(
                    InspectRequest::Overview
                        | InspectRequest::Session(_)
                        | InspectRequest::Describe(..)
                        | InspectRequest::Descriptions
                )
                | Self::Watch(_)
                | Self::DiskKeys(..)
                | Self::Leave(_)
                | Self::HasProgressed(_)
                | Self::Weights(
                    WeightsRequest::Open(_)
                        | WeightsRequest::OpenUpcoming(_)
                        | WeightsRequest::Describe(..)
                        | WeightsRequest::Await(_)
                        | WeightsRequest::Check(..)
                )
                | Self::Admin(AdminRequest::Status | AdminRequest::Map | AdminRequest::Timings)
                | Self::Models(ModelsRequest::List | ModelsRequest::Lost | ModelsRequest::Locate { .. })
                | Self::Policy(PolicyRequest::List | PolicyRequest::Observe | PolicyRequest::Log)
                | Self::Operator(
                    OperatorRequest::Retain(..)
                        | OperatorRequest::Sessions(_)
                        | OperatorRequest::MoreSessions(..)
                        | OperatorRequest::Namespaces
                        | OperatorRequest::Tenants
                        | OperatorRequest::Remains(_)
                )
        )
    }

    /// Whether it holds memory while it waits for what may never come, so that it must end with its caller.
    pub fn is_cancellable(&self) -> bool {
        matches!(self, Self::Weights(WeightsRequest::OpenUpcoming(_)))
    }

    /// Whether the node answers it. It does not answer a release, `Discard`, `Cancel` and `TurnsWait` either.
    pub fn is_answered(&self) -> bool {
        !matches!(self, Self::Joint(_, JointRequest::Share(..) | JointRequest::End(_)))
    }

    /// The reservation that this request uses up. Every request that carries [`NewBlocks`] belongs here.
    pub fn draft(&self) -> Option<DraftId> {
        match self {
            Self::Session(SessionRequest::Append(append)) => append.new.draft(),
            Self::Keys(KeyRequest::Put(put)) => put.new.draft(),
            Self::Joint(_, JointRequest::Write(write)) => write.new_blocks()?.draft(),
            _ => None,
        }
    }

    /// The change to a session that it makes, alone or with other ranks.
    pub fn append(&mut self) -> Option<&mut Append> {
        match self {
            Self::Session(SessionRequest::Append(append))
            | Self::Joint(_, JointRequest::Write(JointWrite::Append(append))) => Some(append),
            _ => None,
        }
    }
}

/// What a node can answer.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// It is done.
    Done,
    /// The engine may write each block at its offset in the arena, until it uses or discards the draft.
    Reserved {
        /// Names the reservation.
        draft: DraftId,
        /// One for each requested length.
        offsets: Vec<u64>,
    },
    /// A session as it now stands.
    Session(Handle),
    /// Pinned blocks.
    View(View),
    /// The version of each key.
    Versions(Vec<Version>),
    /// A number of blocks.
    Count(u32),
    /// About weights in memory.
    Weights(WeightsResponse),
    /// The name of a node.
    Node(Name),
    /// The node's figures.
    Status(Box<NodeStatus>),
    /// What the node knows of the cluster.
    Map(ClusterMap),
    /// Where the node's time has gone.
    Timings(Box<Timings>),
    /// Its latest calls that had to wait.
    Calls(Vec<CallRecord>),
    /// Every model.
    Models(BTreeMap<ModelName, Model>),
    /// The versions that are lost.
    Lost(Vec<Upload>),
    /// A saved version and its holders.
    Located(Box<Located>),
    /// About policies.
    Policy(PolicyResponse),
    /// About the whole cluster.
    Operator(OperatorResponse),
    /// What was looked at.
    Inspect(Box<InspectResponse>),
    /// Whether the shard that was asked about is down.
    IsDown(bool),
    /// Changes in what the node holds.
    Changes(Box<Changes>),
    /// The edit is not in effect: the model's record has this generation.
    Generation(u64),
    /// Whether an [`Append`] has landed. This comes besides the call's answer, and before it unless that is `Unconfirmed`.
    ///
    /// A call that is refused before it has begun has none. Those that have landed are reported in that order.
    /// It is `None` if the shard was lost before that was known.
    Landed(Option<bool>),
    /// Those of the chunks whose keys could be read now.
    DiskKeys(Vec<(ChunkId, Vec<Key>)>),
    /// Unasked, and again and again while it holds: this engine's calls beyond this rank are being shed.
    Shedding(Rank),
    /// A session after its ranks' append, and the versions of the whole blocks.
    Appended(Handle, Vec<Version>),
    /// The node has only so many of the runs that a search has left out.
    KnownRuns(u32),
    /// What a turn would cost on each node.
    Costs(Box<TurnCosts>),
    /// What an append could do without.
    Overlap(Overlap),
    /// What the first rank has found, pinned for the caller.
    Taken(View, Provenance),
    /// Whether the node's fetches are moving.
    HasProgressed(bool),
}

/// New blocks on their way from an engine.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewBlocks {
    /// Their keys, lengths and versions.
    pub blocks: Vec<BlockInfo>,
    /// Their bytes.
    pub payload: Payload,
}

impl NewBlocks {
    /// The reservation in which any of them lie.
    pub fn draft(&self) -> Option<DraftId> {
        match self.payload {
            Payload::Draft(draft) | Payload::Pinned(_, draft) => Some(draft),
            Payload::Repeated(_, draft) => draft,
            Payload::Inline(_) | Payload::Resident(_) => None,
        }
    }

    /// The first of them, which are said to lie in the caller's views.
    pub fn pinned(&self) -> &[BlockInfo] {
        let (Payload::Pinned(spans, _) | Payload::Resident(spans)) = &self.payload else { return &[] };
        let count: usize = spans.iter().map(|(_, span)| span.blocks as usize).sum();
        &self.blocks[..count.min(self.blocks.len())]
    }
}

/// Where the bytes of new blocks are.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// Here, one block after the other.
    Inline(Bytes),
    /// Already in the arena. The call uses up the draft, whatever its outcome.
    Draft(DraftId),
    /// The first blocks lie in these views of the caller, in their order, and it has checked them. The others are in the draft.
    Pinned(Vec<(PinId, Span)>, DraftId),
    /// As `Pinned`, but there are no others.
    Resident(Vec<(PinId, Span)>),
    /// So many of the first were stored by an earlier call, and the others are in the draft. It is a miss unless those are still in memory.
    Repeated(u32, Option<DraftId>),
}

/// Consecutive blocks in shared memory, pinned until [`Request::Release`] or the engine's death.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Names the pin.
    pub pin: PinId,
    /// The blocks, in order.
    pub spans: Vec<Span>,
    /// The size of the chunks that it keeps in memory.
    pub bytes: u64,
    /// How many blocks follow that could not be had.
    pub missed: u32,
    /// How many blocks follow that are still on their way. Zero if any were missed.
    pub arriving: u32,
    /// The first missed block was not waited for, because of the caller's [`FetchLimit`], overload or a silent
    /// shard. It may still exist.
    pub shed: bool,
    /// The directory could not confirm that this copy is current.
    pub stale: bool,
    /// Some of its blocks are from a list that a lost shard has recovered. They are stale too, but a turn may adopt them.
    pub recovered: bool,
}

/// Consecutive blocks of one chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Where the chunk's manifest lies in the shared index.
    pub manifest: u64,
    /// The first block's place in the chunk.
    pub first: u32,
    /// How many blocks.
    pub blocks: u32,
    /// The node has checked all of the chunk during this call or stream, so nobody need do that again.
    pub is_checked: bool,
}

/// Names a reservation within one connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DraftId(pub u64);

/// Names a pin within one connection.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PinId(pub u64);

impl PinId {
    /// That of a view without blocks which needs no release.
    pub const NONE: Self = Self(0);
}
