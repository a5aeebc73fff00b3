//! Format 9's saved directory, which has one frame for each shard. Postcard writes a map as a list of pairs.

#![allow(clippy::needless_update, reason = "a field that format 10 gains has its default here")]

use serde::Deserialize;

use super::{Duration, KeyId, SessionId, Stamp, decode};
use crate::Unreadable;
use crate::directory::{self as new, PartWriter};

#[derive(Deserialize)]
struct Checkpoint<'a> {
    first_slot: u32,
    last_slot: u32,
    generation: u32,
    epoch: u64,
    attempt: u64,
    owner: Node,
    backups: Vec<Node>,
    member: Node,
    stamp: Stamp,
    fence: Stamp,
    #[serde(borrow)]
    sessions: Vec<(SessionId<'a>, Session<'a>)>,
    _chunks: u64,
    links: Vec<(&'a str, Vec<Link>)>,
    accounts: Vec<Account>,
    readers: Vec<Node>,
}

#[derive(Clone, Copy, Deserialize)]
struct Node {
    key: u64,
    incarnation: u64,
}

#[derive(Deserialize)]
struct Session<'a> {
    incarnation: Stamp,
    epoch: Stamp,
    opens: u16,
    truncated_in: Stamp,
    truncator_len: u32,
    home: Node,
    _len: u32,
    inherited: u32,
    #[serde(borrow)]
    chunks: Vec<Chunk<'a>>,
    /// Each with its blocks, and whether it is needed.
    holders: Vec<(Node, u32, bool)>,
    /// Its id, its target, and whether it is frozen.
    moving: Option<(Stamp, Node, bool)>,
    retention: Retention,
    /// The session, and when the attachment was renewed.
    attached_to: Option<(KeyId, Stamp)>,
    origin: Option<u64>,
}

#[derive(Deserialize)]
struct Chunk<'a> {
    id: &'a [u8],
    blocks: u32,
    bytes: u32,
    first_key: [u8; 8],
    stripe: Option<u32>,
    claimed_in: Option<u32>,
}

#[derive(Deserialize)]
enum Retention {
    Evictable,
    Pinned,
    WhileUsed(Duration),
}

#[derive(Deserialize)]
struct Link {
    key: KeyId,
    chain: KeyId,
    epoch: Stamp,
}

#[derive(Deserialize)]
struct Account {
    node: Node,
    floor: u64,
    /// Each request with its verdict, which has the same number in format 10.
    receipts: Vec<(u64, u32)>,
}

/// Reads what follows the format's number.
pub(crate) fn header(bytes: &[u8]) -> Result<new::Header, Unreadable> {
    decode(bytes).map(|(cluster, node)| new::Header { cluster, node, ..Default::default() })
}

pub(crate) fn shard(frame: &[u8]) -> Result<new::Part, Unreadable> {
    let old: Checkpoint = decode(frame)?;
    let mut writer = PartWriter::default();
    writer.part.shard = Some(new::Shard {
        first_slot: old.first_slot,
        last_slot: old.last_slot,
        generation: old.generation,
        epoch: old.epoch,
        attempt: old.attempt,
        owner: old.owner.into(),
        backups: old.backups.into_iter().map(Into::into).collect(),
        member: old.member.into(),
        stamp: old.stamp.into(),
        fence: old.fence.into(),
        accounts: old.accounts.into_iter().map(account).collect(),
        readers: old.readers.into_iter().map(Into::into).collect(),
        ..Default::default()
    });
    for (id, session) in old.sessions {
        add_session(&mut writer, id, session);
    }
    for (namespace, links) in old.links {
        for Link { key, chain, epoch } in links {
            writer.add_link(namespace, key.0, chain.0, epoch.into());
        }
    }
    Ok(writer.part)
}

fn account(Account { node, floor, receipts }: Account) -> new::Account {
    let receipt = |(request, verdict)| new::Receipt { request, verdict, ..Default::default() };
    let receipts = receipts.into_iter().map(receipt).collect();
    new::Account { node: node.into(), floor, receipts, ..Default::default() }
}

fn add_session(writer: &mut PartWriter, id: SessionId, old: Session) {
    for chunk in &old.chunks {
        writer.add_stripe(chunk.stripe.unwrap_or(0));
        let columns = &mut writer.part.chunks;
        columns.ids.extend(chunk.id);
        columns.first_keys.push(u64::from_le_bytes(chunk.first_key));
        columns.blocks.push(chunk.blocks);
        columns.bytes.push(chunk.bytes);
        columns.claimed_in.push(chunk.claimed_in.unwrap_or(0));
    }
    let holders = old.holders.into_iter().map(|(node, blocks, is_needed)| new::Holder {
        node: writer.node(node.into()),
        blocks,
        is_needed,
        ..Default::default()
    });
    let session = new::Session {
        holders: holders.collect(),
        name: id.name.into(),
        namespace: writer.namespace(id.namespace),
        incarnation: old.incarnation.into(),
        epoch: Some(old.epoch.into()),
        opens: old.opens.into(),
        truncated_in: Some(old.truncated_in.into()),
        truncator_len: old.truncator_len,
        home: writer.node(old.home.into()),
        inherited: old.inherited,
        chunks: old.chunks.len() as u32,
        moving: old.moving.map(|(id, target, is_frozen)| new::Move {
            id: id.into(),
            target: writer.node(target.into()),
            is_frozen,
            ..Default::default()
        }),
        is_pinned: matches!(old.retention, Retention::Pinned),
        lifetime: match old.retention {
            Retention::WhileUsed(Duration { seconds, nanoseconds }) => {
                Some(new::Duration { seconds, nanoseconds })
            }
            Retention::Evictable | Retention::Pinned => None,
        },
        attached_to: old.attached_to.map(|(session, renewed)| new::AttachedTo {
            session: session.0,
            renewed: renewed.into(),
            ..Default::default()
        }),
        origin: old.origin.unwrap_or(0),
        ..Default::default()
    };
    writer.part.sessions.push(session);
}

impl From<Node> for new::Node {
    fn from(Node { key, incarnation }: Node) -> Self {
        Self { key, incarnation }
    }
}
