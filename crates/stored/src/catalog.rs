//! etcd's records, the catalog's backups, and the manifests of weights.
//!
//! A record is a *head* in postcard and then a *tail* in Protocol Buffers. The heads here are frozen: they are what every
//! release has written, and etcd compares records by their bytes, so one value must keep one encoding. A record grows
//! by its tail, which takes no bytes while all its fields have their defaults. A record without such fields has `()`.

use prost::Message;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Unreadable, decode_known};

/// A process: its node's key, and its incarnation.
pub type Node = (u64, u64);
/// Some bytes of weights: their BLAKE3 hash, and their length.
pub type Blob = ([u8; 32], u64);
/// A version's shards by name. Its hash is the version's identity, so it has no tail: another kind needs another magic.
pub type Manifest = Vec<(String, Blob)>;

/// A member, as a backup has it.
#[derive(Serialize, Deserialize)]
pub struct Member {
    /// Its newest process.
    pub id: Node,
    /// Its name.
    pub name: String,
    /// Its failure domain.
    pub host: String,
    /// Where peers connect.
    pub address: String,
    /// It is being emptied.
    pub is_draining: bool,
    /// Its process is about to end.
    pub is_stopping: bool,
}

/// A member as etcd has it: with its rack, and its oldest and newest protocol. Early releases left those out.
pub type MemberInEtcd = (Member, Option<String>, Option<(u16, u16)>);

/// A shard's configuration.
#[derive(Serialize, Deserialize)]
pub struct Shard {
    /// The first slot that it covers.
    pub first_slot: u32,
    /// The last.
    pub last_slot: u32,
    /// Its token's generation, epoch and attempt.
    pub token: (u32, u64, u64),
    /// Its owner.
    pub owner: Node,
    /// Its backups.
    pub backups: Vec<Node>,
}

/// What operators have laid down.
#[derive(Serialize, Deserialize)]
pub struct Rules {
    /// Rises with each change.
    pub version: u64,
    /// The policies that are off.
    pub disabled: Vec<String>,
    /// The bytes that a namespace may hold on each node.
    pub quotas: Vec<(String, u64)>,
}

/// A model's versions and aliases.
#[derive(Serialize, Deserialize)]
pub struct Model {
    /// Rises with every write.
    pub generation: u64,
    /// By their names.
    pub versions: Vec<(String, Upload)>,
    /// The manifests of deleted versions.
    pub retired: Vec<(String, Blob)>,
    /// Each alias with its version.
    pub aliases: Vec<(String, String)>,
}

/// A deleted version that has left its model's record.
#[derive(Serialize, Deserialize)]
pub struct Retirement {
    /// What its name means.
    pub manifest: Blob,
    /// As in the [`ModelTail`].
    pub deletion_era: u32,
    /// So is this.
    pub deletion_generation: u64,
}

/// One attempt to save a version.
#[derive(Serialize, Deserialize)]
pub struct Upload {
    /// Its id.
    pub id: u64,
    /// The model's name.
    pub model: String,
    /// The version's.
    pub version: String,
    /// The rest.
    pub contents: Contents,
}

/// An upload without the names that its model's record has already: its id, and the rest.
pub type CompactUpload = (u64, Contents);

/// What an upload has, and how far it has come.
#[derive(Serialize, Deserialize)]
pub struct Contents {
    /// Its manifest.
    pub manifest: Blob,
    /// How many shards that lists.
    pub shards: u32,
    /// Their size together.
    pub bytes: u64,
    /// From 0: open, saved, deleted.
    pub state: u32,
}

/// Shards of one upload that are saved together.
#[derive(Serialize, Deserialize)]
pub struct PlacementGroup {
    /// The upload's id.
    pub upload: u64,
    /// Its place in the upload.
    pub index: u32,
    /// Drawn afresh for every write.
    pub stamp: u64,
    /// The shards' contents.
    pub blobs: Vec<Blob>,
    /// The processes that vouched for a copy.
    pub holders: Vec<Node>,
}

/// The catalog at one moment.
#[derive(Serialize, Deserialize)]
pub struct Backup {
    /// The cluster's id.
    pub cluster: u64,
    /// How many hosts it waited for when it began.
    pub initial_hosts: u32,
    /// Its members.
    pub members: Vec<Member>,
    /// The whole record of the [`Rules`].
    pub rules: Option<Vec<u8>>,
    /// By their names, each with all its [`Retirement`]s taken back in.
    pub models: Vec<(String, Model)>,
    /// All but the open ones.
    pub uploads: Vec<Upload>,
    /// Those of the uploads.
    pub placement_groups: Vec<PlacementGroup>,
}

/// The tail of a [`MemberInEtcd`].
#[derive(Clone, PartialEq, Eq, Message)]
pub struct MemberTail {
    /// The owner that watches it does not hear it.
    #[prost(bool, tag = "1")]
    pub is_silent: bool,
    /// It answers far more slowly than the rest.
    #[prost(bool, tag = "9")]
    pub is_degraded: bool,
    /// Its host may be taken away without notice.
    #[prost(bool, tag = "4")]
    pub is_transient: bool,
    /// How many copies of saved weights it wants beyond two.
    #[prost(uint32, tag = "5")]
    pub further_copies: u32,
    /// Its process has announced its end, which leaves an operator's drain as it is.
    #[prost(bool, tag = "10")]
    pub is_ending: bool,
    /// It drains only for a taint of its machine.
    #[prost(bool, tag = "11")]
    pub is_tainted: bool,
}

/// The nodes that keep a stripe. Its record has no head.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct DriveGroup {
    /// How many fragments restore a chunk.
    #[prost(uint32, tag = "1")]
    pub data: u32,
    /// The key of the node for each fragment.
    #[prost(fixed64, repeated, tag = "2")]
    pub holders: Vec<u64>,
    /// Those of other nodes that may still have fragments.
    #[prost(fixed64, repeated, tag = "3")]
    pub previous: Vec<u64>,
}

/// The tail of the [`Rules`].
#[derive(Clone, PartialEq, Eq, Message)]
pub struct RulesTail {
    /// The tenants that have any.
    #[prost(message, repeated, tag = "1")]
    pub tenants: Vec<TenantRules>,
}

/// What operators have laid down for one tenant.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct TenantRules {
    /// Its name.
    #[prost(string, tag = "1")]
    pub tenant: String,
    /// For all nodes together.
    #[prost(uint64, optional, tag = "2")]
    pub memory_quota_bytes: Option<u64>,
    /// For all drives together.
    #[prost(uint64, optional, tag = "3")]
    pub disk_quota_bytes: Option<u64>,
    /// For how long its records may lie idle.
    #[prost(uint64, optional, tag = "4")]
    pub retention_s: Option<u64>,
    /// How many erasures have begun.
    #[prost(uint64, tag = "5")]
    pub erasures: u64,
    /// The last has not ended.
    #[prost(bool, tag = "6")]
    pub is_erasing: bool,
}

/// What a tenant has ever held. It has no head.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct ByteHours {
    /// In memory.
    #[prost(uint64, tag = "1")]
    pub memory: u64,
    /// On the drives.
    #[prost(uint64, tag = "2")]
    pub disk: u64,
}

/// The tail of the record that founds a cluster.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct FoundingTail {
    /// How many members own shards at most. Without it, the first shards were made for all the initial hosts.
    #[prost(uint32, optional, tag = "1")]
    pub max_owners: Option<u32>,
    /// Its drives hold chunks of fp8 packed. Without it, they hold them as they are.
    #[prost(bool, tag = "2")]
    pub packs_fp8: bool,
}

/// The tail of a [`Model`]. Its columns have a row for each of its versions, deleted or not, in the order of their names.
///
/// A column is empty if it records nothing.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct ModelTail {
    /// The cluster's era at the version's last deletion.
    #[prost(uint32, repeated, tag = "1")]
    pub deletion_eras: Vec<u32>,
    /// The generation of the record that made that deletion, or zero if none is recorded.
    #[prost(uint64, repeated, tag = "2")]
    pub deletion_generations: Vec<u64>,
    /// The generation that made the version visible, or zero if it is not saved or none is recorded.
    #[prost(uint64, repeated, tag = "3")]
    pub save_generations: Vec<u64>,
}

/// The tail of a [`PlacementGroup`].
#[derive(Clone, PartialEq, Eq, Message)]
pub struct PlacementGroupTail {
    /// Its shards that are not saved whole.
    #[prost(message, repeated, tag = "1")]
    pub deltas: Vec<Delta>,
}

/// A shard as a root and patches. The columns have a row for each patch, oldest first.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Delta {
    /// The root's hash.
    #[prost(bytes, tag = "1")]
    pub root: Vec<u8>,
    /// Its length, which is the shard's too.
    #[prost(uint64, tag = "2")]
    pub len: u64,
    /// The patch's hash.
    #[prost(bytes, repeated, tag = "3")]
    pub patches: Vec<Vec<u8>>,
    /// Its length.
    #[prost(uint64, repeated, tag = "4")]
    pub patch_lens: Vec<u64>,
    /// The hash of what it makes.
    #[prost(bytes, repeated, tag = "5")]
    pub results: Vec<Vec<u8>>,
}

/// The tail of a [`Backup`].
#[derive(Clone, PartialEq, Eq, Message)]
pub struct BackupTail {
    /// The tails of its models, uploads and placement groups, in that order. Empty ones at the end are left out.
    #[prost(bytes, repeated, tag = "1")]
    pub tails: Vec<Vec<u8>>,
    /// As in the [`FoundingTail`].
    #[prost(uint32, optional, tag = "2")]
    pub max_owners: Option<u32>,
    /// The whole records of the members that have not been back since a restore.
    #[prost(bytes, repeated, tag = "3")]
    pub absent: Vec<Vec<u8>>,
    /// The revision of the latest write before it.
    #[prost(sfixed64, optional, tag = "4")]
    pub revision: Option<i64>,
    /// Who signed that write.
    #[prost(fixed32, optional, tag = "5")]
    pub writer: Option<u32>,
    /// The whole records of the members that have expired.
    #[prost(bytes, repeated, tag = "6")]
    pub expired: Vec<Vec<u8>>,
}

/// The bytes of a record.
pub fn write(head: &impl Serialize, tail: &impl Message) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(head).expect("records are plain data");
    tail.encode(&mut bytes).expect("a vector grows");
    bytes
}

/// Reads what [`write()`] gave.
pub fn read<H: DeserializeOwned, T: Message + Default>(bytes: &[u8]) -> Result<(H, T), Unreadable> {
    let (head, tail) = postcard::take_from_bytes(bytes).map_err(Unreadable::malformed)?;
    Ok((head, decode_known(tail)?))
}

/// As [`write()`]. A record ends with the last field that it has, so those of early releases still compare as equal.
pub fn write_member(head: &MemberInEtcd, tail: &impl Message) -> Vec<u8> {
    match head {
        (member, None, None) if tail.encoded_len() == 0 => write(member, tail),
        (member, rack, None) if tail.encoded_len() == 0 => write(&(member, rack), tail),
        _ => write(head, tail),
    }
}

/// Reads what [`write_member`] gave.
pub fn read_member<T: Message + Default>(bytes: &[u8]) -> Result<(MemberInEtcd, T), Unreadable> {
    // A zero is an absent option.
    let padded = |zeros: &[u8]| read(&[bytes, zeros].concat());
    read(bytes).or_else(|error| padded(&[0]).or_else(|_| padded(&[0, 0])).map_err(|_| error))
}
