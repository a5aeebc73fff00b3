//! What directories say to each other, and what they ask of their driver.
//!
//! Any message may be lost, delayed, duplicated or reordered. It is only ever delivered to the incarnation
//! that it was sent to, which is what keeps a restarted node out of the groups of its former life.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{NodeId, ShardConfig, ShardId, Slot, Swap, Token};

use super::Checkpoint;
use super::tail::Tail;
use super::transfers::{Part, TransferId, Transfers};
use crate::state::{Command, Entry, Notice, Reply, RequestId, ShardState};

/// One configuration of one shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    /// The shard.
    pub shard: ShardId,
    /// The configuration.
    pub token: Token,
}

impl From<&ShardConfig> for ReplicaId {
    fn from(config: &ShardConfig) -> Self {
        Self { shard: config.shard, token: config.token }
    }
}

/// A message between two nodes' directories.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// To an owner: log this.
    Request {
        /// The configuration in which the sender believes.
        replica: ReplicaId,
        /// See [`Entry::id`].
        id: RequestId,
        /// See [`Entry::oldest_open`].
        oldest_open: RequestId,
        /// See [`Entry::followed`].
        followed: u64,
        /// What is asked.
        command: Command,
    },
    /// From an owner: it has committed.
    Reply {
        /// The request.
        id: RequestId,
        /// The configuration that committed it.
        token: Token,
        /// The outcome.
        reply: Reply,
    },
    /// From a supposed owner: this copy of the request was not logged.
    Refused(RequestId),
    /// To a holder.
    Notice(Notice),
    /// Which configuration covers this slot? It is answered only if that has a later epoch than this.
    Locate(Slot, u64),
    /// This configuration has been issued.
    Issued(ShardConfig),

    /// From an owner: the entries after the first `after`.
    Replicate {
        /// Their log.
        replica: ReplicaId,
        /// How many come before them.
        after: u64,
        /// None, if the owner only wants to know where the backup stands.
        entries: Vec<Arc<Entry>>,
    },
    /// From an owner: its committed state, for a backup that missed entries.
    CatchUp(ReplicaId, Box<ShardState>),
    /// From a backup: it has this many entries.
    Replicated(ReplicaId, u64),
    /// From a backup: it cannot take those entries, because it missed earlier ones.
    Behind(ReplicaId),
    /// From a backup: it is sealed, and takes nothing any more.
    Fenced(ReplicaId),

    /// From an owner: renew my lease on all that you back up for me.
    Beat,
    /// From a backup: renewed.
    Renewed,

    /// From a successor: accept nothing further, and send what you have.
    Seal {
        /// Which replica.
        replica: ReplicaId,
        /// The owner's process is known to be gone, so its lease need not run out.
        owner_gone: bool,
        /// How many entries the sender has, if it has a large replica of the same configuration.
        has: Option<u64>,
    },
    /// The final state of a sealed replica.
    Sealed(ReplicaId, Box<ShardState>),
    /// From a successor: keep this, in case the configuration is issued.
    Stage(ShardConfig, Box<ShardState>),
    /// It is kept.
    Staged(ReplicaId),

    /// The answer to a seal from a node that has stopped, or is no longer the member: what it has instead.
    Saved(ReplicaId, Option<Box<Checkpoint>>),
    /// From an owner that stops: save this in place of your own.
    Keep(Box<Checkpoint>),
    /// It will be.
    Kept(ReplicaId),

    /// The part with this index of one of the messages above, whose state is too large to travel whole.
    Part(TransferId, u64, Part),
    /// So many of its parts have come. `None` if no more are wanted.
    Received(TransferId, Option<u64>),
    /// From a successor: this replica's state is on its way, so neither replace it nor help a rival.
    Working(ReplicaId),

    /// In place of `Sealed`: the final state is no more than what the successor has, and these entries.
    SealedWith(ReplicaId, Box<Tail>),
    /// In place of `Stage`: the cut is your replica of this former configuration, and these entries.
    StageFrom(ShardConfig, ReplicaId, Box<Tail>),
    /// That is not enough to stage this replica. The sender has so many entries of the former one, if any.
    Lacks(ReplicaId, Option<u64>),
    /// In place of `Stage`, while the other backup gets the cut: begin with nothing, and catch up once it is issued.
    StageBare(ShardConfig),

    /// From an owner: this request has committed, and its reply waits for a backup. The shard answers others.
    Withheld(RequestId),
}

/// What a directory needs its driver to do.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Action {
    /// Send this to another node.
    Send(NodeId, Message),
    /// Write an intent to the metadata store, then call [`super::Directory::intent_finished`].
    DeclareIntent(Vec<ShardId>),
    /// Try these in the metadata store, then call [`super::Directory::swap_finished`].
    Swap(Vec<Swap>),
    /// A submitted request has committed.
    Answer(RequestId, Reply),
    /// A local copy is affected.
    Notice(Notice),
    /// Notices about this shard may have been lost, so ask about the local copies of its sessions.
    Recheck(ShardConfig),
    /// This shard has a new configuration under the same owner. No notice is lost by that.
    Regrouped(ShardConfig),
}

/// Collects actions, and keeps a node's messages to itself off the network.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Outbox {
    me: NodeId,
    pub(super) actions: VecDeque<Action>,
    pub(super) to_self: VecDeque<Message>,
    pub(super) transfers: Transfers,
}

impl Outbox {
    pub(super) fn new(me: NodeId) -> Self {
        Self { me, actions: VecDeque::new(), to_self: VecDeque::new(), transfers: Transfers::new() }
    }

    pub(super) fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            self.to_self.push_back(message);
        } else {
            self.transfers.send(to, message, &mut self.actions);
        }
    }

    pub(super) fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }
}
