//! The latest moves, misses and handovers on this node, kept so that an operator can ask why.
//!
//! Noting one formats nothing. Each kind has its own bounded queue, so frequent moves do not push out a rare miss.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::time::{Instant, SystemTime};

use tensorkeel_core::inspect::{Event, EventKind};
use tensorkeel_core::{Namespace, NodeId, SessionId, ShardId};
use tensorkeel_protocol::directory::Topology;

use crate::waits;

const KEPT_OF_EACH_KIND: usize = 2048;
/// Frees are routine, so every node pays for a full queue of them.
const KEPT_FREES: usize = 256;

/// What this node remembers.
#[derive(Default)]
pub(crate) struct History {
    notes: RefCell<BTreeMap<EventKind, VecDeque<Entry>>>,
    lost_key_blocks: Cell<u64>,
}

/// With the number of the request in whose call it was made, or zero.
type Entry = (Instant, Note, u64);

/// Which notes are wanted.
#[derive(Clone, Copy)]
pub(crate) enum About<'a> {
    Anything,
    Session(&'a SessionId),
    Request(u64),
}

/// Something that has happened here.
pub(crate) enum Note {
    /// An engine opened the session, which was at home elsewhere: on this node, if that is known.
    Pulled(SessionId, Option<NodeId>),
    /// It was moved here from that node.
    Received(SessionId, NodeId),
    /// The block at `at` was neither here nor with any of `asked`.
    Missed { session: SessionId, at: u32, blocks: u32, asked: Vec<NodeId> },
    /// A search by keys ended at block `at`, which it has shed, or which is listed and could not be had.
    MissedKeys { namespace: Namespace, at: u32, blocks: u32, is_shed: bool },
    /// An open was refused, or a resolve answered only in part, to save time.
    Shed(SessionId),
    /// This node, as the shard's owner, has freed an idle session or chain. It had expired, or else lost its blocks.
    Ended { session: SessionId, has_expired: bool },
    /// A caller here has freed the session.
    Freed(SessionId),
    /// This node now owns `shards`.
    Adopted { shards: Vec<ShardId>, from: NodeId, planned: bool },
}

impl History {
    pub(crate) fn lost_key_blocks(&self) -> u64 {
        self.lost_key_blocks.get()
    }

    pub(crate) fn note(&self, note: Note) {
        if let Note::MissedKeys { blocks, is_shed: false, .. } = note {
            self.lost_key_blocks.update(|lost| lost + u64::from(blocks));
        }
        let request = waits::request();
        if let (Some(request), Note::MissedKeys { is_shed: false, .. }) = (&request, &note) {
            request.note_lost_keys();
        }
        let mut kinds = self.notes.borrow_mut();
        let notes = kinds.entry(note.kind()).or_default();
        let kept = if note.kind() == EventKind::Free { KEPT_FREES } else { KEPT_OF_EACH_KIND };
        if notes.len() == kept {
            notes.pop_front();
        }
        notes.push_back((Instant::now(), note, request.map_or(0, |it| it.number)));
    }

    /// The last `each` of every kind, `about` something. `me` is this node.
    pub(crate) fn latest(&self, each: usize, about: About, me: NodeId, topology: &Topology) -> Vec<Event> {
        let event = |(at, note, _): &Entry| Event {
            unix_ms: unix_ms(SystemTime::now() - at.elapsed()),
            kind: note.kind(),
            session: note.session().cloned(),
            text: note.tell(me, topology),
        };
        let concerns = |(_, note, request): &&Entry| match about {
            About::Anything => true,
            About::Session(session) => note.session() == Some(session),
            About::Request(number) => *request == number,
        };
        let kinds = self.notes.borrow();
        kinds.values().flat_map(|notes| notes.iter().rev().filter(concerns).take(each)).map(event).collect()
    }
}

impl Note {
    fn kind(&self) -> EventKind {
        match self {
            Self::Pulled(..) | Self::Received(..) => EventKind::Move,
            Self::Missed { .. } | Self::MissedKeys { .. } | Self::Shed(_) => EventKind::Miss,
            Self::Ended { .. } => EventKind::End,
            Self::Freed(_) => EventKind::Free,
            Self::Adopted { planned: true, .. } => EventKind::Handover,
            Self::Adopted { planned: false, .. } => EventKind::Takeover,
        }
    }

    fn session(&self) -> Option<&SessionId> {
        match self {
            Self::Pulled(session, _) | Self::Received(session, _) | Self::Missed { session, .. } => {
                Some(session)
            }
            Self::Shed(session) | Self::Freed(session) => Some(session),
            Self::Ended { session, .. } => Some(session).filter(|it| !it.is_reserved()),
            Self::Adopted { .. } | Self::MissedKeys { .. } => None,
        }
    }

    fn tell(&self, me: NodeId, topology: &Topology) -> String {
        let (here, name) = (name_of(me, topology), |node: &NodeId| name_of(*node, topology));
        match self {
            Self::Pulled(_, Some(from)) => {
                format!("moved from {} to {here}, because an engine opened it there", name(from))
            }
            Self::Pulled(_, None) => format!("moved to {here}, because an engine opened it there"),
            Self::Received(_, from) => {
                format!(
                    "moved from {} to {here}, at the request of a caller, a policy or a drain",
                    name(from)
                )
            }
            Self::Missed { at, blocks, asked, .. } => {
                let fate = |node: &NodeId| match topology.is_proved_dead(*node) {
                    true => format!("{} lost its memory", name(node)),
                    false => format!("{} had evicted them or did not answer", name(node)),
                };
                let why = match asked.is_empty() {
                    true => "they were not in its memory, and no other node had taken a copy".into(),
                    false => asked.iter().map(fate).collect::<Vec<_>>().join(", and "),
                };
                match blocks {
                    1 => format!("{here} missed block {at}: {why}"),
                    _ => format!("{here} missed {blocks} blocks from block {at} on: {why}"),
                }
            }
            Self::MissedKeys { namespace, at, blocks, is_shed } => {
                let why = match is_shed {
                    true => "the next was shed, for overload, a fetch limit or a silent shard",
                    false => "the next was stored, but its holders have evicted it or do not answer",
                };
                format!("{here} found {at} of {} blocks by keys in {}: {why}", at + blocks, namespace.0)
            }
            Self::Shed(_) => format!("{here} shed its turn or its blocks, for overload or a fetch limit"),
            Self::Ended { session, has_expired } => {
                let why = match has_expired {
                    true => "expired, at the end of a lifetime or a tenant's retention",
                    false => "evicted or lost: no node or drive had a block left",
                };
                match session.is_reserved() {
                    true => format!("blocks by keys in {}: {why}", session.namespace),
                    false => why.into(),
                }
            }
            Self::Freed(_) => format!("freed through {here}, by a free, a drop or an erasure"),
            Self::Adopted { shards, from, planned } => {
                let shards = match &shards[..] {
                    [shard] => format!("shard {shard}"),
                    shards => format!("{} shards", shards.len()),
                };
                match planned {
                    true => format!("{} handed {shards} to {here}", name(from)),
                    false => format!("{here} took over {shards} from {}, which was silent", name(from)),
                }
            }
        }
    }
}

/// What to call a process, which may be long gone.
pub(crate) fn name_of(node: NodeId, topology: &Topology) -> String {
    match topology.member(node.key) {
        Some(member) if member.id.incarnation > node.incarnation => {
            format!("{} (since restarted)", member.name)
        }
        Some(member) => member.name.to_string(),
        None => "a forgotten node".into(),
    }
}

pub(crate) fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, Name, NodeKey};

    use super::*;

    #[test]
    fn a_flood_of_moves_is_bounded_and_spares_the_last_miss() {
        let id = |name| SessionId { name: Name::new(name).unwrap(), namespace: Namespace::new("m").unwrap() };
        let (history, me) = (History::default(), NodeId { key: NodeKey(1), incarnation: Incarnation(1) });
        history.note(Note::Missed { session: id("rare"), at: 3, blocks: 5, asked: Vec::new() });

        (0..3 * KEPT_OF_EACH_KIND).for_each(|_| history.note(Note::Pulled(id("busy"), None)));

        let latest = |about| history.latest(usize::MAX, about, me, &Topology::default());
        assert_eq!(latest(About::Anything).len(), KEPT_OF_EACH_KIND + 1);
        let rare = id("rare");
        assert_eq!(
            latest(About::Session(&rare)).iter().map(|event| event.kind).collect::<Vec<_>>(),
            [EventKind::Miss]
        );
    }
}
