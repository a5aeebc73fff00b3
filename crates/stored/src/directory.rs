//! The saved directory: the shards that a node had when it stopped.
//!
//! In every format its body is a row of frames, each a little-endian `u32` length and that many bytes, and then perhaps
//! zeros. The first frame begins with the format as a varint. In format 10 a [`Header`] follows that, and each further
//! frame is a [`Part`].

use std::collections::BTreeMap;

use prost::Message;

use crate::{FORMAT, Stamp, Unreadable, decode_known, format9};

/// Whose file it is.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Header {
    /// The cluster, in one generation.
    #[prost(fixed64, tag = "1")]
    pub cluster: u64,
    /// The node's key.
    #[prost(fixed64, tag = "2")]
    pub node: u64,
}

/// Some of one shard's contents. A shard is cut into parts so that only one at a time is in memory in this form.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Part {
    /// Set in the first part of each shard.
    #[prost(message, optional, tag = "1")]
    pub shard: Option<Shard>,
    /// The namespaces to which this part refers by their places here.
    #[prost(string, repeated, tag = "2")]
    pub namespaces: Vec<String>,
    /// The processes to which it refers likewise.
    #[prost(message, repeated, tag = "3")]
    pub nodes: Vec<Node>,
    /// Named sessions and chains.
    #[prost(message, repeated, tag = "4")]
    pub sessions: Vec<Session>,
    /// The chunks of all those sessions, in their order.
    #[prost(message, required, tag = "5")]
    pub chunks: Chunks,
    /// Retired in format 12: links, by namespace.
    #[prost(message, repeated, tag = "6")]
    pub links: Vec<Links>,
    /// The keys of chains, which may be in other parts. Format 9 had none.
    #[prost(message, repeated, tag = "7")]
    pub keys: Vec<Keys>,
}

/// A sealed replica, apart from its sessions and links.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Shard {
    /// The first slot that it covers.
    #[prost(uint32, tag = "1")]
    pub first_slot: u32,
    /// The last.
    #[prost(uint32, tag = "2")]
    pub last_slot: u32,
    /// Its token's generation.
    #[prost(uint32, tag = "3")]
    pub generation: u32,
    /// Its token's epoch.
    #[prost(uint64, tag = "4")]
    pub epoch: u64,
    /// The attempt at a handover that made its token.
    #[prost(fixed64, tag = "5")]
    pub attempt: u64,
    /// Its owner.
    #[prost(message, required, tag = "6")]
    pub owner: Node,
    /// Its backups.
    #[prost(message, repeated, tag = "7")]
    pub backups: Vec<Node>,
    /// The one of those whose replica this was.
    #[prost(message, required, tag = "8")]
    pub member: Node,
    /// Its last entry.
    #[prost(message, required, tag = "9")]
    pub stamp: Stamp,
    /// Its last fence.
    #[prost(message, required, tag = "10")]
    pub fence: Stamp,
    /// The processes that have written to it.
    #[prost(message, repeated, tag = "11")]
    pub accounts: Vec<Account>,
    /// Those that have only taken copies.
    #[prost(message, repeated, tag = "12")]
    pub readers: Vec<Node>,
    /// For how many microseconds it had had an owner at its last entry.
    #[prost(uint64, tag = "13")]
    pub time: u64,
    /// The hashes of the names that were freed last.
    #[prost(fixed64, repeated, tag = "14")]
    pub recent_frees: Vec<u64>,
    /// Those of the batch before.
    #[prost(fixed64, repeated, tag = "15")]
    pub earlier_frees: Vec<u64>,
    /// Its time when the recent batch was begun.
    #[prost(uint64, tag = "16")]
    pub recent_frees_since: u64,
    /// The position of the last free.
    #[prost(message, optional, tag = "17")]
    pub recent_frees_until: Option<Stamp>,
    /// That of the last before the recent batch.
    #[prost(message, optional, tag = "18")]
    pub earlier_frees_until: Option<Stamp>,
    /// That of the last which is in neither batch.
    #[prost(message, optional, tag = "19")]
    pub forgotten_frees_until: Option<Stamp>,
    /// The latest erasures. Format 10 had none, and needs none: no request outlasts an upgrade.
    #[prost(message, repeated, tag = "20")]
    pub erasures: Vec<Erasure>,
    /// No other erasure began after this version of the rules.
    #[prost(uint64, tag = "21")]
    pub other_erasures_until: u64,
}

/// A tenant's last erasure.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Erasure {
    /// The hash of the tenant's name.
    #[prost(fixed64, tag = "1")]
    pub tenant: u64,
    /// The version of the operators' rules under which it ran.
    #[prost(uint64, tag = "2")]
    pub version: u64,
}

/// One process.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Node {
    /// Which node.
    #[prost(fixed64, tag = "1")]
    pub key: u64,
    /// Which of its lives.
    #[prost(uint64, tag = "2")]
    pub incarnation: u64,
}

/// What a shard remembers of one process's writes, so that a retry is not applied twice.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Account {
    /// The process.
    #[prost(message, required, tag = "1")]
    pub node: Node,
    /// It has the verdicts of all earlier requests.
    #[prost(uint64, tag = "2")]
    pub floor: u64,
    /// The verdicts that it may still lack.
    #[prost(message, repeated, tag = "3")]
    pub receipts: Vec<Receipt>,
}

/// What one request did.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Receipt {
    /// Its number.
    #[prost(uint64, tag = "1")]
    pub request: u64,
    /// From 0: applied, already there, missing, superseded, conflict, frozen, cancelled, stale, full.
    #[prost(uint32, tag = "2")]
    pub verdict: u32,
}

/// One session's record. Tags up to 15 take one byte, so they are for fields that most records have.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Session {
    /// Its name.
    #[prost(string, tag = "1")]
    pub name: String,
    /// A place in [`Part::namespaces`].
    #[prost(uint32, tag = "2")]
    pub namespace: u32,
    /// When it was created.
    #[prost(message, required, tag = "3")]
    pub incarnation: Stamp,
    /// When it was last opened or moved, unless that was its creation.
    #[prost(message, optional, tag = "4")]
    pub epoch: Option<Stamp>,
    /// Retired: how often it had been opened again.
    #[prost(uint32, tag = "5")]
    pub opens: u32,
    /// The epoch of its last truncate.
    #[prost(message, optional, tag = "6")]
    pub truncated_in: Option<Stamp>,
    /// Its length at the end of that epoch.
    #[prost(uint32, tag = "7")]
    pub truncator_len: u32,
    /// A place in [`Part::nodes`].
    #[prost(uint32, tag = "8")]
    pub home: u32,
    /// How many blocks it was forked with. From format 12 on, also how many a chain has inherited.
    #[prost(uint32, tag = "9")]
    pub inherited: u32,
    /// How many of [`Part::chunks`] are its own.
    #[prost(uint32, tag = "10")]
    pub chunks: u32,
    /// Other nodes that took a copy.
    #[prost(message, repeated, tag = "11")]
    pub holders: Vec<Holder>,
    /// Its last use, by [`Shard::time`].
    #[prost(uint64, tag = "12")]
    pub used: u64,
    /// The move under way.
    #[prost(message, optional, tag = "16")]
    pub moving: Option<Move>,
    /// Its home never evicts it.
    #[prost(bool, tag = "17")]
    pub is_pinned: bool,
    /// It is freed once it has been idle for so long.
    #[prost(message, optional, tag = "18")]
    pub lifetime: Option<Duration>,
    /// For a chain, the session whose free removes it.
    #[prost(message, optional, tag = "19")]
    pub attached_to: Option<AttachedTo>,
    /// A digest of the chain from which it inherited, or zero.
    #[prost(fixed64, tag = "20")]
    pub origin: u64,
    /// It comes from one backup of a lost shard.
    #[prost(bool, tag = "21")]
    pub is_recovered: bool,
    /// When its retention was last set, if it has been.
    #[prost(message, optional, tag = "22")]
    pub retained_at: Option<Stamp>,
}

/// A node that took a copy of a session.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Holder {
    /// A place in [`Part::nodes`].
    #[prost(uint32, tag = "1")]
    pub node: u32,
    /// How many blocks that copy listed.
    #[prost(uint32, tag = "2")]
    pub blocks: u32,
    /// The home may lack some of them.
    #[prost(bool, tag = "3")]
    pub is_needed: bool,
}

/// A move that has begun and not ended.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Move {
    /// When it began.
    #[prost(message, required, tag = "1")]
    pub id: Stamp,
    /// A place in [`Part::nodes`].
    #[prost(uint32, tag = "2")]
    pub target: u32,
    /// Appends are held off.
    #[prost(bool, tag = "3")]
    pub is_frozen: bool,
}

/// A span of time.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Duration {
    /// Whole seconds.
    #[prost(uint64, tag = "1")]
    pub seconds: u64,
    /// The rest.
    #[prost(uint32, tag = "2")]
    pub nanoseconds: u32,
}

/// The session for which a chain was put.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct AttachedTo {
    /// The hash of its name.
    #[prost(fixed64, tag = "1")]
    pub session: u64,
    /// Retired in format 12: when a put for that name last relied on the chain.
    #[prost(message, required, tag = "2")]
    pub renewed: Stamp,
    /// The session's name, unless that is not known.
    #[prost(string, tag = "3")]
    pub name: String,
    /// If it is, a place in [`Part::namespaces`].
    #[prost(uint32, tag = "4")]
    pub namespace: u32,
    /// Retired in format 12: the chain belongs to the session that stood at this position in that session's shard.
    #[prost(message, optional, tag = "5")]
    pub bound_at: Option<Stamp>,
    /// If the chain is a hybrid's state, how many of the session's blocks it follows,
    #[prost(uint32, optional, tag = "6")]
    pub anchor_blocks: Option<u32>,
    /// and 31 bits of the id of the chunk in which the last of those was appended.
    #[prost(uint32, tag = "7")]
    pub anchor_chunk: u32,
    /// A position in the session's shard which the last put is known to have followed.
    #[prost(message, optional, tag = "8")]
    pub put_after: Option<Stamp>,
}

/// Chunks in columns, which need no tag for each chunk. A column that is added later is empty in earlier files.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Chunks {
    /// Sixteen bytes for each.
    #[prost(bytes, tag = "1")]
    pub ids: Vec<u8>,
    /// The hash of each one's first key.
    #[prost(fixed64, repeated, tag = "2")]
    pub first_keys: Vec<u64>,
    /// How many of its blocks are used.
    #[prost(uint32, repeated, tag = "3")]
    pub blocks: Vec<u32>,
    /// Its size.
    #[prost(uint32, repeated, tag = "4")]
    pub bytes: Vec<u32>,
    /// Its stripe, or zero for none, XOR that of the chunk before. A repeated stripe so takes one byte.
    #[prost(uint32, repeated, tag = "5")]
    pub stripe_changes: Vec<u32>,
    /// Retired in format 12: the generation in which a put won its first key, or zero.
    #[prost(uint32, repeated, tag = "6")]
    pub claimed_in: Vec<u32>,
    /// One if only a part of it is used, plus twice the fingerprint of the chunk from which it was copied. It may end early.
    #[prost(uint32, repeated, tag = "7")]
    pub cuts: Vec<u32>,
}

/// Links of one namespace, in columns.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Links {
    /// A place in [`Part::namespaces`].
    #[prost(uint32, tag = "1")]
    pub namespace: u32,
    /// The key of each.
    #[prost(fixed64, repeated, tag = "2")]
    pub keys: Vec<u64>,
    /// The chain to which it leads.
    #[prost(fixed64, repeated, tag = "3")]
    pub chains: Vec<u64>,
    /// Its epoch's generation.
    #[prost(uint32, repeated, tag = "4")]
    pub generations: Vec<u32>,
    /// Its epoch's index.
    #[prost(uint64, repeated, tag = "5")]
    pub indexes: Vec<u64>,
}

/// The keys of some blocks of a record.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Keys {
    /// The key that stands for the record. For a chain, it is the one after which that is named.
    #[prost(fixed64, tag = "1")]
    pub record: u64,
    /// The position from which they are counted.
    #[prost(uint32, tag = "2")]
    pub first: u32,
    /// The upper six bytes of each one's id, big-endian, or zeros where that is not known.
    #[prost(bytes, tag = "3")]
    pub fingerprints: Vec<u8>,
    /// How many blocks are left out before each. Before format 12 none were, and this is empty.
    #[prost(uint32, repeated, tag = "4")]
    pub gaps: Vec<u32>,
}

/// The parts of a file, each decoded when it is asked for.
pub type Parts<'a> = Box<dyn Iterator<Item = Result<Part, Unreadable>> + 'a>;

/// Fills one part, and keeps its tables free of repeats.
#[derive(Default)]
pub struct PartWriter {
    /// What it has so far.
    pub part: Part,
    namespaces: BTreeMap<String, u32>,
    nodes: BTreeMap<(u64, u64), u32>,
    last_stripe: u32,
}

impl PartWriter {
    /// The place of `namespace` in [`Part::namespaces`].
    pub fn namespace(&mut self, namespace: &str) -> u32 {
        self.namespaces.get(namespace).copied().unwrap_or_else(|| {
            let place = self.part.namespaces.len() as u32;
            self.part.namespaces.push(namespace.into());
            self.namespaces.insert(namespace.into(), place);
            place
        })
    }

    /// The place of `node` in [`Part::nodes`].
    pub fn node(&mut self, node: Node) -> u32 {
        *self.nodes.entry((node.key, node.incarnation)).or_insert_with(|| {
            self.part.nodes.push(node);
            self.part.nodes.len() as u32 - 1
        })
    }

    /// Adds the next chunk's stripe to [`Chunks::stripe_changes`].
    pub fn add_stripe(&mut self, stripe: u32) {
        self.part.chunks.stripe_changes.push(stripe ^ std::mem::replace(&mut self.last_stripe, stripe));
    }

    /// Adds a link. Those of one namespace should come in a row.
    pub fn add_link(&mut self, namespace: &str, key: u64, chain: u64, epoch: Stamp) {
        let namespace = self.namespace(namespace);
        let last = self.part.links.pop_if(|last| last.namespace == namespace);
        let mut links = last.unwrap_or_else(|| Links { namespace, ..Links::default() });
        links.keys.push(key);
        links.chains.push(chain);
        links.generations.push(epoch.generation);
        links.indexes.push(epoch.index);
        self.part.links.push(links);
    }
}

impl Header {
    /// The beginning of a body.
    pub fn write(&self) -> Vec<u8> {
        let mut frame = postcard::to_stdvec(&FORMAT).expect("it is a number");
        frame.extend(self.encode_to_vec());
        [&frame_prefix(frame.len())[..], &frame].concat()
    }
}

impl Part {
    /// Appends it to a body.
    pub fn write(&self, body: &mut Vec<u8>) {
        body.extend(frame_prefix(self.encoded_len()));
        self.encode(body).expect("a vector grows");
    }
}

/// Reads a body of any format. It is `None` before format 9, whose sessions no later release has carried over.
pub fn read(mut body: &[u8]) -> Result<Option<(Header, Parts<'_>)>, Unreadable> {
    let mut frames = std::iter::from_fn(move || {
        let (len, rest) = body.split_first_chunk().filter(|(len, _)| **len != [0; 4])?;
        let split = rest.split_at_checked(u32::from_le_bytes(*len) as usize);
        body = split.map_or(&[], |(_, rest)| rest);
        Some(split.map(|(frame, _)| frame).ok_or_else(|| Unreadable::malformed("a frame is cut short")))
    });
    let first = frames.next().unwrap_or_else(|| Err(Unreadable::malformed("it has no header")))?;
    let (format, header) = postcard::take_from_bytes::<u16>(first).map_err(Unreadable::malformed)?;
    Ok(Some(match format {
        ..9 => return Ok(None),
        9 => (format9::directory::header(header)?, Box::new(frames.map(|it| format9::directory::shard(it?)))),
        10..=FORMAT => (decode_known(header)?, Box::new(frames.map(|it| decode_known(it?)))),
        _ => return Err(Unreadable::LaterFormat(format)),
    }))
}

fn frame_prefix(len: usize) -> [u8; 4] {
    u32::try_from(len).expect("a frame is under 4 GiB").to_le_bytes()
}
