//! What one session would do on a single machine that never fails. It shares no code with the directory.

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{NodeId, SessionId, Stamp};
use tensorkeel_protocol::state::{Session, SessionOp, Verdict};

use crate::host::{Block, blocks_of};

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Reference {
    is_chain: bool,
    session: Option<Live>,
    /// The highest stamp that anybody has been given.
    newest: Stamp,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Live {
    incarnation: Label,
    epoch: Label,
    home: NodeId,
    blocks: Vec<Block>,
    /// Its id, and whether it is frozen.
    moving: Option<(Label, bool)>,
    retention: Retention,
    is_recovered: bool,
}

/// The directory picks stamps, so the reference learns each when it is first listed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Label {
    Above(Stamp),
    Is(Stamp),
}

impl Reference {
    pub(super) fn of(session: &SessionId) -> Self {
        Self { is_chain: session.as_chain().is_some(), ..Self::default() }
    }

    pub(super) fn recovered(id: &SessionId, record: &Session) -> Self {
        let live = Live {
            incarnation: Label::Is(record.incarnation),
            epoch: Label::Is(record.epoch),
            home: record.home,
            blocks: blocks_of(&record.chunks).collect(),
            moving: None,
            retention: record.retention,
            is_recovered: true,
        };
        Self { session: Some(live), newest: record.epoch, ..Self::of(id) }
    }

    pub(super) fn apply(&mut self, from: NodeId, op: &SessionOp) -> Verdict {
        if let SessionOp::CreateChain(new) = op {
            return self.apply(from, &SessionOp::Create(new.chunks.clone()));
        }
        let fresh = Label::Above(self.newest);
        let Some(live) = &mut self.session else {
            let blocks = match op {
                SessionOp::Open if !self.is_chain => Vec::new(),
                SessionOp::Create(chunks) => blocks_of(chunks).collect(),
                _ => return Verdict::Missing,
            };
            self.session = Some(Live {
                incarnation: fresh,
                epoch: fresh,
                home: from,
                blocks,
                moving: None,
                retention: Retention::Evictable,
                is_recovered: false,
            });
            return Verdict::Applied;
        };
        let is_home = |epoch: &Stamp| live.home == from && live.epoch == Label::Is(*epoch);
        let is_move = |id: &Stamp| live.moving.is_some_and(|(label, _)| label == Label::Is(*id));
        let is_frozen = live.moving.is_some_and(|(_, frozen)| frozen);
        match op {
            SessionOp::Create(chunks) if !blocks_of(chunks).eq(live.blocks.iter().copied()) => {
                return Verdict::Conflict;
            }
            SessionOp::CommitMove(id) if !is_move(id) || !is_frozen => return Verdict::Superseded,
            SessionOp::Open | SessionOp::Create(_) | SessionOp::CommitMove(_) => {
                (live.home, live.epoch, live.moving) = (from, fresh, None);
            }
            SessionOp::Append { epoch, at, truncate, chunks, .. } => {
                let new: Vec<_> = blocks_of(chunks).collect();
                let standing = live.blocks.get(*at as usize..);
                match standing {
                    Some(standing)
                        if !new.is_empty()
                            && standing.starts_with(&new)
                            && (!truncate || standing == new) =>
                    {
                        return Verdict::AlreadyThere;
                    }
                    _ if !is_home(epoch) => return Verdict::Superseded,
                    _ if is_frozen => return Verdict::Frozen,
                    Some(standing) if *truncate || standing.is_empty() => {
                        _ = live.blocks.splice(*at as usize.., new)
                    }
                    _ => return Verdict::Conflict,
                }
            }
            SessionOp::Free(Some(incarnation)) if live.incarnation == Label::Is(*incarnation) => {
                self.session = None
            }
            SessionOp::Expire(seen) if live.epoch == Label::Is(seen.epoch) => self.session = None,
            SessionOp::Settle(epoch) if is_home(epoch) => {}
            SessionOp::Retain(epoch, it) if is_home(epoch) => live.retention = it.retention,
            SessionOp::Read { .. } | SessionOp::StandIn => {}
            SessionOp::BeginMove if live.moving.is_some() => return Verdict::Conflict,
            SessionOp::BeginMove => live.moving = Some((fresh, false)),
            SessionOp::Freeze(id) if is_move(id) => live.moving = Some((Label::Is(*id), true)),
            SessionOp::AbortMove(id) if is_move(id) => live.moving = None,
            _ => return Verdict::Superseded,
        }
        let adopts = matches!(op, SessionOp::Open | SessionOp::Create(_) | SessionOp::Append { .. });
        if let Some(live) = self.session.as_mut().filter(|live| live.is_recovered && adopts) {
            (live.is_recovered, live.retention) = (false, Retention::Evictable);
        }
        Verdict::Applied
    }

    /// Whether `kept` is what a shard would recover of the session as it stands.
    pub(super) fn is_source_of(&self, kept: &Self) -> bool {
        let (Some(live), Some(kept)) = (&self.session, &kept.session) else { return false };
        let is_same = match (live.incarnation, kept.incarnation) {
            (Label::Above(floor), Label::Is(stamp)) => stamp > floor,
            (ours, theirs) => ours == theirs,
        };
        is_same && live.home == kept.home && live.blocks == kept.blocks
    }

    /// Whether `listed` is the session as it stands.
    pub(super) fn matches(&mut self, listed: Option<&Session>) -> bool {
        let (Some(live), Some(listed)) = (&mut self.session, listed) else {
            return self.session.is_none() && listed.is_none();
        };
        let mut bind = |label: &mut Label, stamp: Stamp| {
            self.newest = self.newest.max(stamp);
            match std::mem::replace(label, Label::Is(stamp)) {
                Label::Above(floor) => stamp > floor,
                Label::Is(known) => stamp == known,
            }
        };
        let same_move = match (&mut live.moving, listed.moving) {
            (Some((label, frozen)), Some(moving)) => bind(label, moving.id) && *frozen == moving.frozen,
            (ours, theirs) => ours.is_none() && theirs.is_none(),
        };
        same_move
            && bind(&mut live.incarnation, listed.incarnation)
            && bind(&mut live.epoch, listed.epoch)
            && live.home == listed.home
            && live.retention == listed.retention
            && live.blocks.len() == listed.len as usize
            && blocks_of(&listed.chunks).eq(live.blocks.iter().copied())
    }
}
