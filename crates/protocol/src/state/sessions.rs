//! The rules by which a shard's sessions change.

use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkRef, KeyId, NodeId, SessionId, Stamp};

use super::attachment::name_of;
use super::shared_map::SharedMap;
use super::{
    AttachedTo, Change, Holder, Move, NewChain, Notice, Replacement, Session, SessionOp, ShardTime, Usage,
    Verdict, prefix,
};
use crate::Safeguard;
use crate::lists::make_room;

/// A shard's sessions. A name that is absent is dead, so a free leaves no record behind.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Sessions {
    by_id: SharedMap<SessionId, Arc<Session>>,
    /// How many chunks they list together.
    chunks: usize,
    /// The chains that lie in the slot of the session for which they were put, by the hash of its name.
    attached: SharedMap<(KeyId, Option<SessionId>), ()>,
}

/// One entry being applied to a session that exists.
struct Edit<'a> {
    session: &'a mut Session,
    now: Stamp,
    from: NodeId,
    /// By how many chunks it may grow.
    room: usize,
    notify: &'a mut dyn FnMut(NodeId, Change),
}

impl Sessions {
    pub(super) fn len(&self) -> usize {
        self.by_id.len()
    }

    pub(super) fn get(&self, id: &SessionId) -> Option<&Arc<Session>> {
        self.by_id.get(id)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&SessionId, &Arc<Session>)> {
        self.by_id.iter()
    }

    pub(super) fn retain(&mut self, keep: impl Fn(&SessionId) -> bool) {
        let kept = self.by_id.iter().filter(|(id, _)| keep(id));
        self.by_id = kept.map(|(id, session)| (id.clone(), session.clone())).collect();
        self.attached = self.by_id.iter().filter_map(|(id, it)| Some((place_of(id, it)?, ()))).collect();
        self.chunks = self.by_id.iter().map(|(_, session)| session.chunks.len()).sum();
    }

    pub(super) fn drop_leaf(&mut self) -> bool {
        self.by_id.drop_leaf() || self.attached.drop_leaf()
    }

    pub(super) fn chunks(&self) -> usize {
        self.chunks
    }

    pub(super) fn iter_from(
        &self,
        from: Bound<SessionId>,
    ) -> impl Iterator<Item = (&SessionId, &Arc<Session>)> {
        self.by_id.iter_from(from)
    }

    /// The chains in its slot that were put for the session whose name has this hash.
    pub(super) fn attached_to(&self, name: KeyId) -> impl Iterator<Item = (&SessionId, &AttachedTo)> {
        let places = self.attached.iter_from(Bound::Included((name, None))).map(|(place, ())| place);
        places.take_while(move |(of, _)| *of == name).filter_map(|(_, chain)| {
            let chain = chain.as_ref()?;
            Some((chain, self.get(chain)?.attached_to.as_deref()?))
        })
    }

    /// Adds a session, or the next chunks of one.
    pub(super) fn extend(&mut self, id: SessionId, part: Session) {
        self.chunks = self.chunks.saturating_add(part.chunks.len());
        match self.by_id.get_mut(&id) {
            Some(session) => Arc::make_mut(session).chunks.extend(part.chunks),
            None => {
                place_of(&id, &part).into_iter().for_each(|place| self.attached.insert(place, ()));
                self.by_id.insert(id, Arc::new(part))
            }
        }
    }

    /// Frees a record that no request has named, so that the sender is told like any other holder.
    pub(super) fn remove(&mut self, as_of: Stamp, id: &SessionId, notify: &mut dyn FnMut(NodeId, Notice)) {
        let Some(session) = self.by_id.get(id) else { return };
        for node in session.holders.iter().map(|holder| holder.node).chain([session.home]) {
            notify(node, Notice { session: id.clone(), as_of, change: Change::Freed });
        }
        self.chunks = self.chunks.saturating_sub(session.chunks.len());
        self.forget(id);
    }

    fn forget(&mut self, id: &SessionId) {
        self.get(id)
            .and_then(|it| place_of(id, it))
            .into_iter()
            .for_each(|place| self.attached.remove(&place));
        self.by_id.remove(id);
    }

    fn new_chain(&self, id: &SessionId, new: &NewChain, now: Stamp, home: NodeId) -> Session {
        let attached_to = new.attached_to.clone().map(|mut to| {
            // So one question vouches for all the chains of a session.
            let session = self.get(&to.session).filter(|_| !to.is_stray(id));
            to.terms.since = session.map_or(to.terms.since, |it| it.incarnation);
            Arc::new(to)
        });
        let record = Session::new(now, home, new.chunks.clone());
        Session { inherited: new.inherited.min(record.len), origin: new.origin, attached_to, ..record }
    }

    pub(super) fn note_usage(&mut self, now: ShardTime, id: &SessionId, usage: Usage) {
        if let Some(session) = self.by_id.get_mut(id) {
            Arc::make_mut(session).note_usage(now, usage);
        }
    }

    pub(super) fn apply(
        &mut self,
        (now, time): (Stamp, ShardTime),
        from: NodeId,
        id: &SessionId,
        op: &SessionOp,
        room: usize,
        notify: &mut dyn FnMut(NodeId, Notice),
    ) -> Verdict {
        let Some(session) = self.by_id.get_mut(id) else {
            let record = match op {
                SessionOp::Open | SessionOp::OpenKnowing(_) if !id.is_reserved() => {
                    Session::new(now, from, Vec::new())
                }
                SessionOp::Create(chunks) => Session::new(now, from, chunks.clone()),
                SessionOp::CreateChain(new) => self.new_chain(id, new, now, from),
                _ => return Verdict::Missing,
            };
            if record.chunks.len() >= room {
                return Verdict::Full;
            }
            self.extend(id.clone(), Session { used: time, ..record });
            return Verdict::Applied;
        };
        let notify = &mut |node, change| notify(node, Notice { session: id.clone(), as_of: now, change });
        self.chunks = self.chunks.saturating_sub(session.chunks.len());
        let verdict = Edit { session: Arc::make_mut(session), now, from, room, notify }.apply(op);
        if verdict == Verdict::Applied {
            Arc::make_mut(session).adopt_by(id, op, time);
        }
        // A chain is used without being opened. A put that has read it may bring an evicted chunk back, and logs nothing more.
        let reads_chain = id.as_chain().is_some() && *op == SessionOp::Read { hold: true };
        if verdict == Verdict::Applied && (op.is_use() || reads_chain) {
            Arc::make_mut(session).note_use(time);
        }
        if verdict == Verdict::Applied && op.frees() {
            self.forget(id);
        } else {
            self.chunks = self.chunks.saturating_add(session.chunks.len());
        }
        verdict
    }
}

impl Edit<'_> {
    fn apply(mut self, op: &SessionOp) -> Verdict {
        let session = &mut *self.session;
        let is_home_in = |epoch: &Stamp| session.epoch == *epoch && session.home == self.from;
        let moving = |id: &Stamp| session.moving.filter(|moving| moving.id == *id);
        match op {
            SessionOp::Open | SessionOp::OpenKnowing(_) => self.rehome(),
            SessionOp::Create(chunks) | SessionOp::Reopen(chunks) if session.chunks == *chunks => {
                self.rehome()
            }
            SessionOp::CreateChain(new) if is_repeated_by(session, new) => self.rehome(),
            SessionOp::Create(_) | SessionOp::CreateChain(_) | SessionOp::Reopen(_) => {
                return Verdict::Conflict;
            }
            SessionOp::Replace(replacement) => return self.replace(replacement),
            SessionOp::Append { epoch, at, truncate, chunks } => {
                let is_home = is_home_in(epoch);
                return self.append(is_home, *at, *truncate, chunks);
            }
            SessionOp::Read { hold: true } => self.hold(),
            SessionOp::Read { hold: false } | SessionOp::Adopt => {}
            SessionOp::StandIn => self.stand_in(),
            SessionOp::Free(incarnation) if *incarnation == Some(session.incarnation) => self.announce_free(),
            SessionOp::Free(Some(_)) if !Safeguard::FreeNamesIncarnation.is_on() => self.announce_free(),
            SessionOp::Expire(seen) if seen.holds_for(session) => self.announce_free(),
            SessionOp::Retain(epoch, it)
                if (is_home_in(epoch) || it.is_home_dead && session.epoch == *epoch)
                    && session.retained_at <= it.replaces =>
            {
                (session.retention, session.retained_at) = (it.retention, self.now)
            }
            SessionOp::Settle(epoch) if is_home_in(epoch) => self.settle(),
            SessionOp::BeginMove if session.moving.is_some() => return Verdict::Conflict,
            SessionOp::BeginMove => self.advance_move(self.now, false),
            SessionOp::Freeze(id) if moving(id).is_some() => self.advance_move(*id, true),
            // Only a frozen list is sure to be the one that the target copied.
            SessionOp::CommitMove(id) if moving(id).is_some_and(|moving| moving.frozen) => self.rehome(),
            SessionOp::AbortMove(id) if moving(id).is_some() => session.moving = None,
            SessionOp::Free(_)
            | SessionOp::Expire(_)
            | SessionOp::Keeps(_)
            | SessionOp::Retain(..)
            | SessionOp::Settle(_)
            | SessionOp::Freeze(_)
            | SessionOp::CommitMove(_)
            | SessionOp::AbortMove(_) => return Verdict::Superseded,
        }
        Verdict::Applied
    }

    fn append(&mut self, is_home: bool, at: u32, truncate: bool, chunks: &[ChunkRef]) -> Verdict {
        let session = &*self.session;
        let Some(end) = chunks.iter().try_fold(at, |end, chunk| end.checked_add(chunk.blocks)) else {
            return Verdict::Conflict;
        };
        // This comes first so that a caller can repeat an unconfirmed append after the session has moved on.
        let repeats = at < end && end <= session.len && (!truncate || end == session.len);
        if repeats && session.has_at(at, chunks) {
            return Verdict::AlreadyThere;
        }
        if !is_home && Safeguard::AppendNamesEpoch.is_on() {
            return Verdict::Superseded;
        }
        if session.moving.is_some_and(|moving| moving.frozen) && Safeguard::FreezeHoldsAppends.is_on() {
            return Verdict::Frozen;
        }
        if at > session.len || (at < session.len && !truncate) {
            return Verdict::Conflict;
        }
        let dropped = || session.chunks.len() - prefix(session.chunks.iter().copied(), at).count();
        if chunks.len() > self.room && chunks.len() > self.room + dropped() {
            return Verdict::Full;
        }
        if at < session.len {
            self.truncate(at);
        }
        make_room(&mut self.session.chunks, chunks.len());
        self.session.chunks.extend_from_slice(chunks);
        self.session.len = end;
        Verdict::Applied
    }

    fn replace(&mut self, replacement: &Replacement) -> Verdict {
        let (session, from) = (&mut *self.session, self.from);
        // The owner comes only to an idle record, whose move may never end.
        if session.epoch != replacement.epoch
            || from == session.home && session.moving.is_some_and(|it| it.frozen)
        {
            return Verdict::Superseded;
        }
        if !replacement.apply(&mut session.chunks, |it| *it, replacement.copy) {
            return Verdict::Conflict;
        }
        if from != session.home {
            (self.notify)(session.home, Change::Replaced);
        }
        Verdict::Applied
    }

    fn truncate(&mut self, len: u32) {
        let session = &mut *self.session;
        session.chunks = prefix(session.chunks.iter().copied(), len).collect();
        session.truncated_in = session.epoch;
        session.inherited = session.inherited.min(len);
        for holder in session.holders.iter_mut().filter(|holder| holder.blocks > len) {
            holder.blocks = len;
            (self.notify)(holder.node, away(holder));
        }
    }

    fn rehome(&mut self) {
        let session = &mut *self.session;
        let previous = std::mem::replace(&mut session.home, self.from);
        if previous.key != self.from.key {
            let needed = Safeguard::KeepUntilSettled.is_on();
            session.add_holder(previous, needed);
            (self.notify)(previous, Change::Away { blocks: session.len, needed });
        }
        session.remove_holder(self.from);
        if session.truncated_in == session.epoch {
            session.truncator_len = session.len;
        }
        session.epoch = self.now;
        session.moving = None;
    }

    fn hold(&mut self) {
        if self.session.home != self.from {
            self.session.add_holder(self.from, false);
        }
    }

    /// Once the home has settled nobody is needed, and nobody would be released again.
    fn stand_in(&mut self) {
        if self.session.home != self.from {
            let is_needed = self.session.holders.iter().any(|holder| holder.needed);
            self.session.add_holder(self.from, is_needed);
        }
    }

    fn advance_move(&mut self, id: Stamp, frozen: bool) {
        self.session.moving = Some(Move { id, target: self.from, frozen });
        self.hold();
    }

    fn settle(&mut self) {
        for holder in self.session.holders.iter_mut().filter(|holder| holder.needed) {
            holder.needed = false;
            (self.notify)(holder.node, away(holder));
        }
    }

    fn announce_free(&mut self) {
        let holders = self.session.holders.iter().map(|holder| holder.node);
        for node in holders
            .chain([self.session.home])
            .filter(|node| *node != self.from && Safeguard::AnnounceFree.is_on())
        {
            (self.notify)(node, Change::Freed);
        }
    }
}

/// Whether `new` has the chunks of `chain`, and would end with it.
fn is_repeated_by(chain: &Session, new: &NewChain) -> bool {
    let end = |to: &AttachedTo| (to.session.clone(), to.terms.anchor);
    chain.chunks == new.chunks && chain.attached_to.as_deref().map(end) == new.attached_to.as_ref().map(end)
}

/// Its key in [`Sessions::attached`], if it has one.
fn place_of(id: &SessionId, record: &Session) -> Option<(KeyId, Option<SessionId>)> {
    let to = record.attached_to.as_ref().filter(|to| !to.is_stray(id))?;
    Some((name_of(&to.session), Some(id.clone())))
}

fn away(holder: &Holder) -> Change {
    Change::Away { blocks: holder.blocks, needed: holder.needed }
}
