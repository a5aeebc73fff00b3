//! Turns a checkpoint into the parts of a saved directory, and back.
//!
//! Every live type is taken apart and built without `..`, so a field that is added to one does not compile until it has
//! been given a stored form here, or is left out on purpose.

use std::num::{NonZeroU32, NonZeroU64};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{
    ChunkId, ChunkRef, ConfigId, Cut, Digest, KeyHash, KeyId, Name, Namespace, NodeId, NodeKey, SessionId,
    ShardConfig, ShardId, Slot, Stamp, Stripe, Token,
};
use tensorkeel_stored::Unreadable;
use tensorkeel_stored::directory::{self as stored, Part, PartWriter};

use super::attachment::name_of;
use super::erasures::Erasures;
use super::frees::Frees;
use super::keys::{Fingerprint, Mark};
use super::receipts::{Account, Receipts};
use super::{
    Anchor, AttachedTo, Holder, Move, Origin, RequestId, Session, ShardState, ShardTime, Terms, Verdict,
};
use crate::directory::Checkpoint;

/// A part is closed once it has so many sessions and chunks. It then stays in the processor's cache.
const PART_ENTRIES: usize = 1 << 12;

type Result<T> = std::result::Result<T, Unreadable>;

impl Checkpoint {
    /// Appends its parts to the body of a saved directory.
    pub fn store(&self, body: &mut Vec<u8>) {
        let Self {
            config,
            member,
            state: ShardState { stamp, fence, time, sessions, keys, receipts, frees, erasures },
        } = self;
        let ShardConfig { shard, last, token: Token { generation, epoch, config }, owner, backups } = config;
        let Receipts { accounts, readers } = receipts;
        let Frees { recent, earlier, since, recent_until, earlier_until, forgotten_until } = frees;
        let Erasures { by_tenant, others_until } = erasures;
        let mut writer = PartWriter::default();
        writer.part.shard = Some(stored::Shard {
            first_slot: shard.0.0,
            last_slot: last.0,
            generation: *generation,
            epoch: *epoch,
            attempt: config.0,
            owner: (*owner).into(),
            backups: backups.iter().map(|&backup| backup.into()).collect(),
            member: (*member).into(),
            stamp: (*stamp).into(),
            fence: (*fence).into(),
            time: time.0,
            recent_frees: recent.iter().map(|(name, ())| name.0).collect(),
            earlier_frees: earlier.iter().map(|(name, ())| name.0).collect(),
            recent_frees_since: since.0,
            recent_frees_until: unless_default(*recent_until),
            earlier_frees_until: unless_default(*earlier_until),
            forgotten_frees_until: unless_default(*forgotten_until),
            erasures: by_tenant
                .iter()
                .map(|(&tenant, &version)| stored::Erasure { tenant, version })
                .collect(),
            other_erasures_until: *others_until,
            accounts: accounts.iter().map(store_account).collect(),
            readers: readers.iter().map(|(&key, &incarnation)| NodeId { key, incarnation }.into()).collect(),
        });
        let mut entries = 0;
        let mut make_room = |writer: &mut PartWriter, more: usize| {
            if entries >= PART_ENTRIES {
                std::mem::take(writer).part.write(body);
                entries = 0;
            }
            entries += more;
        };
        for (id, session) in sessions.iter() {
            make_room(&mut writer, 1 + session.chunks.len());
            store_session(&mut writer, id, session);
        }
        for (record, run) in keys.runs_from(Bound::Unbounded) {
            make_room(&mut writer, run.marks.len());
            let gap = |next: &mut u32, &Mark { position, .. }: &Mark| {
                Some(position.wrapping_sub(std::mem::replace(next, position.wrapping_add(1))))
            };
            let (gaps, fingerprints) =
                (run.marks.iter().scan(0, gap).collect(), run.marks.iter().flat_map(|it| it.key.0).collect());
            writer.part.keys.push(stored::Keys { record: record.0, first: 0, fingerprints, gaps });
        }
        writer.part.write(body);
    }

    /// The checkpoints that consist of `parts`.
    pub fn load(parts: impl IntoIterator<Item = Result<Part>>) -> Result<Vec<Self>> {
        let (mut checkpoints, mut further) = (Vec::new(), Vec::new());
        for part in parts {
            // The index is derived from the records alone, so the links of earlier formats are left out.
            let Part { shard, namespaces, nodes, sessions, chunks, links: _, keys } = part?;
            checkpoints.extend(shard.map(load_shard).transpose()?);
            further.resize_with(checkpoints.len(), Vec::new);
            let Self { state, .. } =
                checkpoints.last_mut().ok_or_else(|| malformed("a part has no shard"))?;
            let namespaces = namespaces.iter().map(|it| Namespace::new(it).map_err(Unreadable::malformed));
            let namespaces = namespaces.collect::<Result<Vec<_>>>()?;
            let mut chunks = load_chunks(&chunks)?;
            for session in sessions {
                let (id, session) = load_session(session, &namespaces, &nodes, &mut chunks)?;
                check(state.sessions.get(&id).is_none(), "a session is listed twice")?;
                state.sessions.extend(id, session);
            }
            check(chunks.len() == 0, "some chunks belong to no session")?;
            for stored::Keys { record, first, fingerprints, gaps } in keys {
                let (keys, rest) = fingerprints.as_chunks();
                check(rest.is_empty(), "a key is cut short")?;
                check(gaps.is_empty() || gaps.len() == keys.len(), "some keys have no position")?;
                let gaps = gaps.into_iter().chain(std::iter::repeat(0));
                let marks = keys.iter().zip(gaps).scan(first, |next, (key, gap)| {
                    let position = next.wrapping_add(gap);
                    *next = position.wrapping_add(1);
                    Some(Mark { position, key: Fingerprint(*key) })
                });
                let marks = Vec::from_iter(marks.filter(|it| it.key.0 != [0; 6]));
                further.last_mut().expect("it has a shard").push((KeyId(record), marks));
            }
        }
        for (Self { state, .. }, further) in checkpoints.iter_mut().zip(further) {
            for (id, record) in state.sessions.iter().filter(|(_, record)| record.len > 0) {
                state.keys.write(id, record, 0, &record.chunks, &[]);
            }
            further.into_iter().for_each(|(record, marks)| state.keys.add(record, &marks));
        }
        Ok(checkpoints)
    }
}

fn load_shard(shard: stored::Shard) -> Result<Checkpoint> {
    check(shard.first_slot <= shard.last_slot, "a shard ends before it begins")?;
    let config = ShardConfig {
        shard: ShardId(Slot(shard.first_slot)),
        last: Slot(shard.last_slot),
        token: Token { generation: shard.generation, epoch: shard.epoch, config: ConfigId(shard.attempt) },
        owner: shard.owner.into(),
        backups: shard.backups.into_iter().map(Into::into).collect(),
    };
    let state = ShardState {
        stamp: shard.stamp.into(),
        fence: shard.fence.into(),
        time: ShardTime(shard.time),
        sessions: Default::default(),
        keys: Default::default(),
        erasures: Erasures {
            by_tenant: Arc::new(shard.erasures.iter().map(|it| (it.tenant, it.version)).collect()),
            others_until: shard.other_erasures_until,
        },
        frees: Frees {
            recent: shard.recent_frees.into_iter().map(|name| (KeyId(name), ())).collect(),
            earlier: shard.earlier_frees.into_iter().map(|name| (KeyId(name), ())).collect(),
            since: ShardTime(shard.recent_frees_since),
            recent_until: shard.recent_frees_until.unwrap_or_default().into(),
            earlier_until: shard.earlier_frees_until.unwrap_or_default().into(),
            forgotten_until: shard.forgotten_frees_until.unwrap_or_default().into(),
        },
        receipts: Receipts {
            accounts: shard.accounts.into_iter().map(load_account).collect::<Result<_>>()?,
            readers: shard.readers.into_iter().map(NodeId::from).map(|it| (it.key, it.incarnation)).collect(),
        },
    };
    Ok(Checkpoint { config, member: shard.member.into(), state })
}

fn store_account((&key, account): (&NodeKey, &Account)) -> stored::Account {
    let Account { incarnation, floor, verdicts } = account;
    let receipts = verdicts.iter().map(|&(request, verdict)| stored::Receipt {
        request: request.0,
        verdict: match verdict {
            Verdict::Applied => 0,
            Verdict::AlreadyThere => 1,
            Verdict::Missing => 2,
            Verdict::Superseded => 3,
            Verdict::Conflict => 4,
            Verdict::Frozen => 5,
            Verdict::Cancelled => 6,
            Verdict::Stale => 7,
            Verdict::Full => 8,
        },
    });
    let node = NodeId { key, incarnation: *incarnation }.into();
    stored::Account { node, floor: floor.0, receipts: receipts.collect() }
}

fn load_account(account: stored::Account) -> Result<(NodeKey, Account)> {
    let verdicts = account.receipts.into_iter().map(|stored::Receipt { request, verdict }| {
        let verdict = match verdict {
            0 => Verdict::Applied,
            1 => Verdict::AlreadyThere,
            2 => Verdict::Missing,
            3 => Verdict::Superseded,
            4 => Verdict::Conflict,
            5 => Verdict::Frozen,
            6 => Verdict::Cancelled,
            7 => Verdict::Stale,
            8 => Verdict::Full,
            _ => return Err(Unreadable::LaterField),
        };
        Ok((RequestId(request), verdict))
    });
    let NodeId { key, incarnation } = account.node.into();
    let verdicts = verdicts.collect::<Result<_>>()?;
    let mut account = Account { incarnation, floor: RequestId(account.floor), verdicts };
    account.verdicts.sort_by_key(|(id, _)| *id);
    Ok((key, account))
}

fn store_session(writer: &mut PartWriter, SessionId { name, namespace }: &SessionId, session: &Session) {
    let Session {
        incarnation,
        epoch,
        truncated_in,
        truncator_len,
        home,
        len: _,
        inherited,
        ref chunks,
        ref holders,
        moving,
        retention,
        retained_at,
        ref attached_to,
        origin,
        used,
        is_recovered,
    } = *session;
    // A stop has written every state, which is then like any other chunk.
    for &ChunkRef { id, blocks, bytes, first_key, stripe, cut, is_state: _ } in chunks {
        writer.add_stripe(stripe.map_or(0, |stripe| stripe.0.get()));
        let columns = &mut writer.part.chunks;
        columns.ids.extend_from_slice(&id.0.0);
        columns.first_keys.push(first_key.to_bits());
        columns.blocks.push(blocks);
        columns.bytes.push(bytes);
        if cut != Cut::default() {
            columns.cuts.resize(columns.blocks.len() - 1, 0);
            columns.cuts.push(cut.0);
        }
    }
    let (is_pinned, lifetime) = match retention {
        Retention::Evictable => (false, None),
        Retention::Pinned => (true, None),
        Retention::WhileUsed(lifetime) => (false, Some(lifetime)),
    };
    let holders = holders.iter().map(|&Holder { node, blocks, needed }| stored::Holder {
        node: writer.node(node.into()),
        blocks,
        is_needed: needed,
    });
    let session = stored::Session {
        holders: holders.collect(),
        name: name.as_str().into(),
        namespace: writer.namespace(namespace.0.as_str()),
        incarnation: incarnation.into(),
        epoch: (epoch != incarnation).then(|| epoch.into()),
        opens: 0,
        truncated_in: (truncated_in != Stamp::default()).then(|| truncated_in.into()),
        truncator_len,
        home: writer.node(home.into()),
        inherited,
        chunks: chunks.len() as u32,
        moving: moving.map(|Move { id, target, frozen }| stored::Move {
            id: id.into(),
            target: writer.node(target.into()),
            is_frozen: frozen,
        }),
        is_pinned,
        lifetime: lifetime
            .map(|it| stored::Duration { seconds: it.as_secs(), nanoseconds: it.subsec_nanos() }),
        attached_to: attached_to.as_deref().map(|to| store_attachment(writer, to)),
        origin: origin.map_or(0, Origin::get),
        used: used.0,
        retained_at: (retained_at != incarnation).then(|| retained_at.into()),
        is_recovered,
    };
    writer.part.sessions.push(session);
}

fn load_session(
    stored: stored::Session,
    namespaces: &[Namespace],
    nodes: &[stored::Node],
    chunks: &mut impl Iterator<Item = ChunkRef>,
) -> Result<(SessionId, Session)> {
    let node = |place| entry(nodes, place).map(NodeId::from);
    let chunks = Vec::from_iter(chunks.take(stored.chunks as usize));
    check(chunks.len() == stored.chunks as usize, "a session lacks some chunks")?;
    let len = chunks.iter().try_fold(0, |len: u32, chunk| len.checked_add(chunk.blocks));
    let holder =
        |it: stored::Holder| Ok(Holder { node: node(it.node)?, blocks: it.blocks, needed: it.is_needed });
    let moving =
        |it: stored::Move| Ok(Move { id: it.id.into(), target: node(it.target)?, frozen: it.is_frozen });
    let name = Name::new(&stored.name).map_err(Unreadable::malformed)?;
    let id = SessionId { name, namespace: entry(namespaces, stored.namespace)? };
    let len = len.ok_or_else(|| malformed("a session is too long"))?;
    // Before format 12 a chain was always named after its first own key, and only that said what it had inherited.
    let own = id
        .as_chain()
        .and_then(|head| chunks.iter().position(|it| it.first_key.within(&id.namespace) == head));
    let inherited = own.map_or(stored.inherited, |own| chunks[..own].iter().map(|it| it.blocks).sum());
    let session = Session {
        incarnation: stored.incarnation.into(),
        epoch: stored.epoch.unwrap_or(stored.incarnation).into(),
        truncated_in: stored.truncated_in.unwrap_or_default().into(),
        truncator_len: stored.truncator_len,
        home: node(stored.home)?,
        len,
        inherited,
        chunks,
        holders: stored.holders.into_iter().map(holder).collect::<Result<_>>()?,
        moving: stored.moving.map(moving).transpose()?,
        retention: match stored.lifetime {
            _ if stored.is_pinned => Retention::Pinned,
            Some(it) => Retention::WhileUsed(
                Duration::from_secs(it.seconds).saturating_add(Duration::from_nanos(it.nanoseconds.into())),
            ),
            None => Retention::Evictable,
        },
        attached_to: stored.attached_to.map(|to| load_attachment(to, &id, namespaces)).transpose()?,
        origin: NonZeroU64::new(stored.origin).map(Origin),
        used: ShardTime(stored.used),
        retained_at: stored.retained_at.unwrap_or(stored.incarnation).into(),
        is_recovered: stored.is_recovered,
    };
    Ok((id, session))
}

fn unless_default<T: From<Stamp>>(stamp: Stamp) -> Option<T> {
    (stamp != Stamp::default()).then(|| stamp.into())
}

fn store_attachment(writer: &mut PartWriter, to: &AttachedTo) -> stored::AttachedTo {
    let AttachedTo { session, terms: Terms { since, anchor } } = to;
    stored::AttachedTo {
        session: name_of(session).0,
        renewed: Default::default(),
        name: session.name.to_string(),
        namespace: writer.namespace(session.namespace.0.as_str()),
        bound_at: None,
        put_after: unless_default(*since),
        anchor_blocks: anchor.map(|it| it.blocks),
        anchor_chunk: anchor.map_or(0, |it| it.chunk),
    }
}

fn load_attachment(
    to: stored::AttachedTo,
    chain: &SessionId,
    namespaces: &[Namespace],
) -> Result<Arc<AttachedTo>> {
    let session = match to.name.as_str() {
        "" => SessionId::chain(&chain.namespace, KeyId(to.session)),
        name => SessionId {
            name: Name::new(name).map_err(Unreadable::malformed)?,
            namespace: entry(namespaces, to.namespace)?,
        },
    };
    let since = [to.bound_at, to.put_after].into_iter().flatten().map(Stamp::from).max().unwrap_or_default();
    let anchor = to.anchor_blocks.map(|blocks| Anchor { blocks, chunk: to.anchor_chunk });
    Ok(Arc::new(AttachedTo { session, terms: Terms { since, anchor } }))
}

fn load_chunks(columns: &stored::Chunks) -> Result<impl ExactSizeIterator<Item = ChunkRef>> {
    let stored::Chunks { ids, first_keys, blocks, bytes, stripe_changes, claimed_in: _, cuts } = columns;
    let ((ids, rest), mut stripe) = (ids.as_chunks(), 0);
    let lens = [first_keys.len(), blocks.len(), bytes.len(), stripe_changes.len()];
    check(
        rest.is_empty() && lens == [ids.len(); _] && cuts.len() <= ids.len(),
        "the columns of chunks differ in length",
    )?;
    Ok(ids.iter().enumerate().map(move |(at, id)| {
        stripe ^= stripe_changes[at];
        ChunkRef {
            id: ChunkId(Digest(*id)),
            blocks: blocks[at],
            bytes: bytes[at],
            first_key: KeyHash::from_bits(first_keys[at]),
            stripe: NonZeroU32::new(stripe).map(Stripe),
            cut: Cut(cuts.get(at).copied().unwrap_or(0)),
            is_state: false,
        }
    }))
}

/// What stands at `place` in one of a part's tables.
fn entry<T: Clone>(table: &[T], place: u32) -> Result<T> {
    table.get(place as usize).cloned().ok_or_else(|| malformed("it refers to a place beyond a table"))
}

fn check(holds: bool, otherwise: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(malformed(otherwise)) }
}

fn malformed(reason: &str) -> Unreadable {
    Unreadable::malformed(reason)
}

#[cfg(test)]
mod tests;
