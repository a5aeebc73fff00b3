//! Requests that concern the whole cluster's sessions, namespaces and hosts. Any node takes them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::PinId;
use crate::{ByteHours, Name, Namespace, SessionId, Slot, Stamp, Tenant, TenantRules};

/// What an operator can ask.
///
/// Whatever can end a session takes two steps, of which the first only looks. The caller takes each itself, so a call
/// that it has given up cannot reach a later session.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorRequest {
    /// Answers every session, or those that a namespace covers, as their owners list them. Of a long list it answers a part.
    Sessions(Option<Namespace>),
    /// Says for how long a session is kept, if that was last set at this position. Otherwise it answers the one to name.
    Retain(SessionId, Option<Stamp>, Retention),
    /// Answers every namespace that holds memory or has a quota.
    Namespaces,
    /// Sets or removes the bytes that a namespace may hold on each node.
    Quota(Namespace, Option<u64>),
    /// Lists the sessions and chains that a namespace covers, and answers a pin for that list.
    PrepareDrop(Namespace),
    /// Frees what is on that list. Answers the number of sessions.
    Drop(PinId),
    /// Marks a node as draining, or no longer, if its record is as of this revision. Otherwise it answers the one to name.
    Drain(Name, bool, i64),
    /// Answers what a node has yet to hand over.
    Remains(Name),
    /// Goes on with [`Self::Sessions`], and answers likewise.
    MoreSessions(Option<Namespace>, Unlisted),
    /// Lets a draining node make others evict from their drives, until it restarts or its drain is undone.
    AcceptEvictions(Name),
    /// Answers every tenant that has held anything or has rules.
    Tenants,
    /// Refuses a tenant's calls until all that it has is freed.
    Erase(Tenant),
    /// Replaces a tenant's quotas for the whole cluster: in memory, and on the drives.
    TenantQuotas(Tenant, Option<u64>, Option<u64>),
    /// Sets or removes the time after which what a tenant has not used is freed.
    TenantRetention(Tenant, Option<Duration>),
}

/// The answer to an [`OperatorRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorResponse {
    /// It is done.
    Done,
    /// Sessions, in no order, and what has to be asked for to get the others.
    Sessions(Vec<SessionInfo>, Vec<Unlisted>),
    /// Namespaces.
    Namespaces(Vec<NamespaceInfo>),
    /// What a node still has.
    Remains(Remains),
    /// Nothing was changed: the record is of this revision.
    Revision(i64),
    /// Nothing was changed: the session's retention was last set at this position.
    RetainedAt(Stamp),
    /// The node keeps a list until this pin is released.
    Prepared(PinId),
    /// Sessions and chains with their incarnations, from their owner, and whether more follow.
    Listed(Vec<(SessionInfo, Stamp)>, bool),
    /// The chains that have inherited, from their owner. Each has its incarnation, and a digest of the chain that it branched from.
    Heirs(Vec<(SessionId, Stamp, u64)>),
    /// Tenants, by their names.
    Tenants(Vec<TenantInfo>),
    /// A tenant has been erased, or a namespace dropped.
    Erased(Erasure),
}

/// Sessions that a listing has yet to give. It means the same to every node, however the shards change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unlisted {
    /// The first of their slots.
    pub first: Slot,
    /// The last.
    pub last: Slot,
    /// They follow this one, in the order of [`SessionId`].
    pub after: Option<SessionId>,
}

/// For how long a session is kept. It is part of the session's record, so it follows it to each new home.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Retention {
    /// Until it is freed, or its memory is needed.
    #[default]
    Evictable,
    /// Until it is freed. Its home never evicts it.
    Pinned,
    /// As an evictable one, and it is freed once its home has not used it for this long.
    WhileUsed(Duration),
}

/// One session, as its owner lists it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionInfo {
    /// The session.
    pub session: SessionId,
    /// Its home; `None` if that process has ended.
    pub home: Option<Name>,
    /// The owner of its shard.
    pub owner: Name,
    /// Its length.
    pub blocks: u32,
    /// The size of the chunks that it lists, shared ones included.
    pub bytes: u64,
    /// For how long it is kept.
    pub retention: Retention,
}

/// The memory that one namespace holds on the nodes that answered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamespaceInfo {
    /// The namespace.
    pub namespace: Namespace,
    /// On all of them, spare copies included.
    pub bytes: u64,
    /// On the one that holds the most.
    pub most_bytes: u64,
    /// What it may hold on each.
    pub quota_bytes: Option<u64>,
}

/// What one tenant holds on the nodes that answered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantInfo {
    /// The tenant.
    pub tenant: Tenant,
    /// In memory, spare copies included.
    pub memory_bytes: u64,
    /// On the drives, parity included.
    pub disk_bytes: u64,
    /// All that it has ever held. `None` if etcd does not answer.
    pub byte_hours: Option<ByteHours>,
    /// What has been laid down for it.
    pub rules: TenantRules,
}

impl TenantInfo {
    /// For a tenant that has nothing.
    pub fn new(tenant: Tenant) -> Self {
        Self { tenant, memory_bytes: 0, disk_bytes: 0, byte_hours: None, rules: TenantRules::default() }
    }
}

/// What came of erasing a tenant.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// How many sessions it had.
    pub freed_sessions: u64,
    /// The members that did not answer. They erase when they return.
    pub unreachable: Vec<Name>,
    /// Folders that a member's cache has left and could not clear, each with that member. Only an erasure looks for them.
    pub unreached_folders: Vec<(Name, String)>,
}

/// What would be lost, or need a takeover, if a node were stopped now.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    /// It knows that it is being emptied, and takes nothing new.
    pub draining: bool,
    /// Sessions that are at home there, whose new home is still fetching from there, or of which it may have the only copy.
    pub sessions: u64,
    /// Shards that it owns.
    pub shards: u64,
    /// Shards that it backs up.
    pub backup_seats: u64,
    /// Weight shards of which its disk is a listed holder, or may have a needed copy.
    pub saved_shards: u64,
    /// Fragments of the cache on its drives.
    pub fragments: u64,
    /// Chunks that it has yet to get onto the drives.
    pub unwritten_chunks: u64,
    /// It has just started, and does not know its fragments yet.
    pub is_opening_drives: bool,
    /// The last reason why something could not be handed over.
    pub obstacle: Option<String>,
    /// Which of the node's lives says so.
    pub incarnation: u64,
    /// It has its place in the directory, its drives are open, and its saved weights have all their copies. Others may stop.
    pub is_whole: bool,
}

impl Remains {
    /// How many things it has that would not outlast a restart.
    pub fn in_memory(&self) -> u64 {
        self.sessions + self.shards + self.backup_seats
    }

    /// How many things it has in all.
    pub fn total(&self) -> u64 {
        self.in_memory() + self.saved_shards + self.fragments + self.unwritten_chunks
    }

    /// Whether it can be stopped for good at no cost.
    pub fn is_drained(&self) -> bool {
        self.draining && !self.is_opening_drives && self.total() == 0
    }
}
