//! Carries a large state to a peer once, in pieces, on a link that also carries heartbeats.
//!
//! The rest of the directory sends such a message as often as it likes, and the peer gets it whole or not at all.
//! A repeat is dropped while the first is on its way. Each peer is sent one state at a time, and only a window of
//! pieces ahead of what it has confirmed, so nothing else waits for long behind them.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tensorkeel_core::{NodeId, NodeKey, ShardConfig};

use super::message::{Action, Message, ReplicaId};
use super::{Checkpoint, TICKS_PER_TERM};
use crate::state::{Piece, Pieces, ShardState};

/// In chunks, which makes about 64 KiB. A state that is no larger travels whole.
const PIECE_SIZE: usize = 2048;
const WINDOW: usize = 16;
/// Ticks without progress after which the window is sent again, a transfer counts as stalled, and it is given up.
const RESEND_TICKS: u32 = TICKS_PER_TERM;
const STALL_TICKS: u32 = 3 * TICKS_PER_TERM;
const TIMEOUT_TICKS: u32 = 8 * TICKS_PER_TERM;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Transfers {
    pub(super) piece_size: usize,
    last_id: TransferId,
    /// Only the first of each queue has begun.
    outgoing: BTreeMap<NodeId, VecDeque<Outgoing>>,
    incoming: BTreeMap<NodeId, Incoming>,
}

/// Counts one process's transfers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransferId(u64);

/// One message's worth of a transfer.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    /// What it is for, and the state without what it lists.
    Begin(Subject, Box<ShardState>),
    /// The next of that.
    Piece(Piece),
    /// That was all.
    End,
}

/// The [`Message`] of the same name, without its state.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these mirror the messages")]
pub enum Subject {
    CatchUp(ReplicaId),
    Sealed(ReplicaId),
    Stage(ShardConfig),
    Saved(ShardConfig, NodeId),
    Keep(ShardConfig, NodeId),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Outgoing {
    id: TransferId,
    subject: Subject,
    /// `None` once the end is in the window.
    pieces: Option<Pieces>,
    /// The parts after the first `confirmed`, of which `sent` have been sent.
    window: VecDeque<Part>,
    confirmed: u64,
    sent: usize,
    idle_ticks: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Incoming {
    id: TransferId,
    parts: u64,
    /// `None` once it has ended or was declined.
    so_far: Option<(Subject, ShardState)>,
    idle_ticks: u32,
}

type Actions = VecDeque<Action>;

impl Transfers {
    pub(super) fn new() -> Self {
        let (last_id, outgoing, incoming) = Default::default();
        Self { piece_size: PIECE_SIZE, last_id, outgoing, incoming }
    }

    /// A larger state takes more than one round trip, so a handover builds on what the members have.
    pub(super) fn large_size(&self) -> usize {
        self.piece_size.saturating_mul(WINDOW)
    }

    /// Sends `message`, in pieces if it has a large state.
    pub(super) fn send(&mut self, to: NodeId, message: Message, actions: &mut Actions) {
        let Some((subject, state)) = Subject::of(&message).filter(|(_, it)| it.size() > self.piece_size)
        else {
            return actions.push_back(Action::Send(to, message));
        };
        if self.is_sending(to, &subject) {
            return;
        }
        self.last_id.0 += 1;
        let (bare, pieces) = state.clone().into_pieces();
        let (id, window) = (self.last_id, [Part::Begin(subject.clone(), Box::new(bare))].into());
        let transfer =
            Outgoing { id, subject, pieces: Some(pieces), window, confirmed: 0, sent: 0, idle_ticks: 0 };
        self.outgoing.entry(to).or_default().push_back(transfer);
        self.advance(to, actions);
    }

    pub(super) fn is_sending(&self, to: NodeId, subject: &Subject) -> bool {
        self.outgoing.get(&to).is_some_and(|queue| queue.iter().any(|it| it.subject == *subject))
    }

    /// Whether parts have lately come from `node`. What is expected of it may be waiting behind them.
    pub(super) fn is_receiving(&self, node: NodeKey) -> bool {
        self.incoming.iter().any(|(from, it)| from.key == node && it.idle_ticks < STALL_TICKS)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.outgoing.is_empty() && self.incoming.values().all(|it| it.so_far.is_none())
    }

    /// Takes a part if it is the next and still `is_wanted`. Returns the message that it completes, and the answer.
    pub(super) fn receive(
        &mut self,
        from: NodeId,
        (id, index, part): (TransferId, u64, Part),
        is_wanted: impl Fn(&Subject) -> bool,
    ) -> (Option<Message>, Message) {
        let mut whole = None;
        match (self.incoming.get_mut(&from), part) {
            (Some(incoming), part) if incoming.id == id => {
                match (&mut incoming.so_far, part) {
                    _ if index != incoming.parts => return (None, incoming.answer()),
                    (Some((_, state)), Part::Piece(piece)) => state.extend(piece),
                    (so_far, Part::End) => whole = so_far.take().map(|(subject, state)| subject.with(state)),
                    _ => return (None, incoming.answer()),
                }
                (incoming.parts, incoming.idle_ticks) = (index + 1, 0);
            }
            (former, Part::Begin(subject, bare)) if former.as_ref().is_none_or(|it| it.id < id) => {
                let so_far = Some((subject, *bare));
                self.incoming.insert(from, Incoming { id, parts: 1, so_far, idle_ticks: 0 });
            }
            _ => return (None, Message::Received(id, Some(0))),
        }
        let incoming = self.incoming.get_mut(&from).expect("it has taken a part");
        incoming.so_far.take_if(|(subject, _)| !is_wanted(subject));
        (whole, incoming.answer())
    }

    /// `peer` has so many parts of a transfer, or wants no more.
    pub(super) fn confirmed(
        &mut self,
        peer: NodeId,
        id: TransferId,
        parts: Option<u64>,
        actions: &mut Actions,
    ) {
        let Some(queue) = self.outgoing.get_mut(&peer) else { return };
        match (queue.front_mut().filter(|it| it.id == id), parts) {
            (None, _) => return,
            (Some(_), None) => _ = queue.pop_front(),
            (Some(transfer), Some(parts)) => {
                let more = parts.saturating_sub(transfer.confirmed).min(transfer.window.len() as u64);
                transfer.window.drain(..more as usize);
                transfer.confirmed += more;
                transfer.sent = transfer.sent.saturating_sub(more as usize);
                if more > 0 {
                    transfer.idle_ticks = 0;
                }
            }
        }
        self.advance(peer, actions);
    }

    /// Drops what is no longer `is_needed` or gets nowhere, and repeats what may have been lost.
    pub(super) fn tick(&mut self, is_needed: impl Fn(NodeId, &Subject) -> bool, actions: &mut Actions) {
        self.incoming.retain(|_, incoming| {
            incoming.idle_ticks += 1;
            incoming.idle_ticks < 2 * TIMEOUT_TICKS
        });
        for (peer, queue) in &mut self.outgoing {
            queue.retain(|transfer| is_needed(*peer, &transfer.subject));
            let Some(first) = queue.front_mut() else { continue };
            first.idle_ticks += 1;
            if first.idle_ticks >= TIMEOUT_TICKS {
                queue.clear();
            } else if first.idle_ticks.is_multiple_of(RESEND_TICKS) {
                first.sent = 0;
            }
        }
        Vec::from_iter(self.outgoing.keys().copied())
            .into_iter()
            .for_each(|peer| self.advance(peer, actions));
    }

    fn advance(&mut self, peer: NodeId, actions: &mut Actions) {
        let Some(transfer) = self.outgoing.get_mut(&peer).and_then(VecDeque::front_mut) else {
            return drop(self.outgoing.remove(&peer));
        };
        while transfer.window.len() < WINDOW
            && let Some(pieces) = &mut transfer.pieces
        {
            let piece = pieces.next(self.piece_size);
            transfer.pieces.take_if(|_| piece.is_none());
            transfer.window.push_back(piece.map_or(Part::End, Part::Piece));
        }
        for (index, part) in (transfer.confirmed..).zip(&transfer.window).skip(transfer.sent) {
            actions.push_back(Action::Send(peer, Message::Part(transfer.id, index, part.clone())));
        }
        transfer.sent = transfer.window.len();
    }
}

impl Incoming {
    fn answer(&self) -> Message {
        Message::Received(self.id, self.so_far.as_ref().map(|_| self.parts))
    }
}

impl Subject {
    pub(super) fn replica(&self) -> ReplicaId {
        match self {
            Self::CatchUp(replica) | Self::Sealed(replica) => *replica,
            Self::Stage(config) | Self::Saved(config, _) | Self::Keep(config, _) => config.into(),
        }
    }

    fn of(message: &Message) -> Option<(Self, &ShardState)> {
        Some(match message {
            Message::CatchUp(replica, state) => (Self::CatchUp(*replica), state),
            Message::Sealed(replica, state) => (Self::Sealed(*replica), state),
            Message::Stage(config, state) => (Self::Stage(config.clone()), state),
            Message::Saved(_, Some(it)) => (Self::Saved(it.config.clone(), it.member), &it.state),
            Message::Keep(it) => (Self::Keep(it.config.clone(), it.member), &it.state),
            _ => return None,
        })
    }

    fn with(self, state: ShardState) -> Message {
        match self {
            Self::CatchUp(replica) => Message::CatchUp(replica, Box::new(state)),
            Self::Sealed(replica) => Message::Sealed(replica, Box::new(state)),
            Self::Stage(config) => Message::Stage(config, Box::new(state)),
            Self::Saved(config, member) => {
                Message::Saved((&config).into(), Some(Box::new(Checkpoint { config, member, state })))
            }
            Self::Keep(config, member) => Message::Keep(Box::new(Checkpoint { config, member, state })),
        }
    }
}
