//! Requests about the node and the cluster.

use serde::{Deserialize, Serialize};

use crate::{Member, Name, NodeKey, ShardConfig, Slot};

/// What an operator or a harness can ask.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Answers this node's figures.
    Status,
    /// Answers the members and shards that this node knows.
    Map,
    /// Replaces the injected partition. Refused unless the node was started to allow faults.
    Partition(Partition),
    /// Answers its counters of waits, messages and connections.
    Timings,
    /// Answers its latest calls that had to wait.
    Calls,
}

/// A node's figures. Counters run from its start.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// It knows an owner for every slot, the shards that it owns have the groups that they should, and it is not refused.
    pub ready: bool,
    /// Why its peers will not serve it, if they will not.
    pub refusal: Option<String>,
    /// The size of the arena.
    pub capacity_bytes: u64,
    /// How much of the arena is taken.
    pub used_bytes: u64,
    /// Blocks in the arena.
    pub blocks: u64,
    /// The chunks that they make up. The heap goes by these, and not by blocks.
    pub chunks: u64,
    /// What the process has allocated and not freed, apart from the arena and the index.
    pub heap_bytes: u64,
    /// Sessions whose home is here.
    pub home_sessions: u64,
    /// Chains of blocks that were put, and that are at home here.
    pub home_chains: u64,
    /// Other sessions with a copy here.
    pub spare_sessions: u64,
    /// Views that engines hold.
    pub pins: u64,
    /// Shards owned.
    pub owned_shards: u64,
    /// Sessions and keys in the shards owned.
    pub directory_entries: u64,
    /// Entries in the logs of the shards owned: those that are uncommitted, or that a backup has yet to be sent.
    pub log_entries: u64,
    /// The hints in its part of the index of keys.
    pub indexed_keys: u64,
    /// Directory requests served as an owner.
    pub directory_requests: u64,
    /// Weight shards of which this node's disk is a listed holder, or may have a needed copy. A drained node has none.
    pub saved_shards: u64,
    /// Those of them that have fewer than two copies that count, as far as this node knows.
    pub unsettled_shards: u64,
    /// Shards taken over from an owner that had not planned it.
    pub takeovers: u64,
    /// Requests sent to the metadata store.
    pub metadata_requests: u64,
    /// All bytes sent to peers.
    pub sent_bytes: u64,
    /// Control messages sent to peers.
    pub sent_messages: u64,
    /// Cache payload received from peers.
    pub fetched_bytes: u64,
    /// Cache payload dropped to make room.
    pub evicted_bytes: u64,
    /// Reservations that are waiting for memory now.
    pub waiting_reservations: u64,
    /// How often it was short of memory, and has asked other nodes how much they could take.
    pub capacity_surveys: u64,
    /// All bytes written to the cache's files.
    pub disk_written_bytes: u64,
    /// All bytes read from the cache's files.
    pub disk_read_bytes: u64,
    /// The rest of its part in the disk tier.
    pub disk: DiskStatus,
    /// Chunks that the scrubber found rotten.
    pub damaged_chunks: u64,
    /// The address of its page and its HTTP API, if it serves them.
    pub url: Option<String>,
    /// Which way its payloads go, if it was told to use RDMA.
    pub rdma: Option<RdmaStatus>,
}

/// A node's use of RDMA. Counters run from its start.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RdmaStatus {
    /// Its ports that were active when it last looked.
    pub ports: Vec<String>,
    /// Why it has no device, or could not register its arena.
    pub problem: Option<String>,
    /// The part of all bytes sent that went by RDMA.
    pub sent_bytes: u64,
    /// Bytes received by RDMA.
    pub received_bytes: u64,
    /// Payloads, either way, that were begun by RDMA and finished over TCP.
    pub fallbacks: u64,
    /// The peers with which payloads last went over TCP, and why.
    pub tcp_peers: Vec<(Name, String)>,
}

/// A node's part in the disk tier. Counters run from its start.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    /// The space for fragments on its drives. Zero if it has none.
    pub capacity_bytes: u64,
    /// How much of that is taken.
    pub used_bytes: u64,
    /// What was freed and has yet to be erased.
    pub erasing_bytes: u64,
    /// The fragments on its drives, whoever wrote them.
    pub fragments: u64,
    /// About how many of their chunks would outlast fewer losses than their groups are meant to. Each holder counts them.
    pub chunks_lacking_parity: u64,
    /// Payload that was appended here and has yet to be written.
    pub queued_bytes: u64,
    /// Payload that was appended here and never written, for the budget's sake or because the drives were behind or failing.
    pub unwritten_bytes: u64,
    /// Payload that has come back from any host's drives into its memory.
    pub restored_bytes: u64,
    /// Payload that it has written again, to merge small chunks.
    pub merged_bytes: u64,
    /// Operations on its drives that have failed, and fragments that were rotten.
    pub errors: u64,
    /// Drives that take no writes.
    pub failed_drives: u32,
    /// Drives that were slow recently.
    pub slow_drives: u32,
}

impl NodeStatus {
    /// Why it is not ready, for a person.
    pub fn why_not_ready(&self) -> Option<&str> {
        (!self.ready).then(|| {
            self.refusal
                .as_deref()
                .unwrap_or("some shard has no owner or lacks a backup, or it hears no peer")
        })
    }
}

/// The cluster as one node knows it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Every member.
    pub members: Vec<Member>,
    /// Every shard, in order.
    pub shards: Vec<ShardConfig>,
    /// The members that seem dead. One that is paused or cut off does too.
    pub silent: Vec<NodeKey>,
    /// Those that answer far more slowly than the rest.
    pub degraded: Vec<NodeKey>,
}

impl ClusterMap {
    /// The member that owns `slot`.
    pub fn owner_of(&self, slot: Slot) -> Option<&Member> {
        let owner = self.shards.iter().rfind(|config| config.covers(slot))?.owner;
        self.members.iter().find(|member| member.id.key == owner.key)
    }
}

/// Traffic that a node loses, as if the network had. The default loses none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// Nothing reaches these peers.
    pub mute_to: Vec<NodeKey>,
    /// Nothing arrives from these peers.
    pub deaf_to: Vec<NodeKey>,
    /// The metadata store cannot be reached.
    pub metadata: bool,
}
