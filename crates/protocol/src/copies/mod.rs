//! The copies of sessions on one node, kept in step with what the directory says.
//!
//! A copy always lists a prefix of something that was committed. It may be out of date, but replies and
//! notices carry stamps, so one that arrives late never undoes a newer one. Bytes appear only as a handle `B`:
//! a copy refers to them for as long as it lists them, and dropping the handle is what reclaims them.
//!
//! The node has at most one request about a session open at a time, and reports its reply before anything
//! that arrived later.

mod copy;

use std::collections::BTreeMap;
use std::ops::Bound;

pub use copy::{Held, Role, SessionCopy};
use tensorkeel_core::{NodeId, SessionId, Slot};

use crate::state::{Change, Notice, Reply, SessionOp, Verdict};
use crate::{Safeguard, Time};

/// Every copy on one node.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Copies<B> {
    me: NodeId,
    copies: BTreeMap<SessionId, SessionCopy<B>>,
}

impl<B> Copies<B> {
    /// None yet.
    pub fn new(me: NodeId) -> Self {
        Self { me, copies: BTreeMap::new() }
    }

    /// The copy of a session.
    pub fn get(&self, id: &SessionId) -> Option<&SessionCopy<B>> {
        self.copies.get(id)
    }

    /// Every copy.
    pub fn iter(&self) -> impl Iterator<Item = (&SessionId, &SessionCopy<B>)> {
        self.copies.iter()
    }

    /// Those that [`Self::iter`] gives after the copy of `last`, even if that has gone.
    pub fn iter_after(&self, last: Option<SessionId>) -> impl Iterator<Item = (&SessionId, &SessionCopy<B>)> {
        self.copies.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    /// The sessions with a copy here whose slots are `wanted`.
    pub fn in_slots(&self, wanted: impl Fn(Slot) -> bool) -> impl Iterator<Item = &SessionId> {
        self.copies.keys().filter(move |id| wanted(id.slot()))
    }

    /// Applies the reply to `op`. `bytes` are those of the chunks that `op` brought, in order.
    pub fn replied(&mut self, now: Time, id: &SessionId, op: &SessionOp, reply: &Reply, bytes: Vec<B>) {
        let me = self.me;
        match (op, reply.verdict, &reply.session) {
            (SessionOp::Append { epoch, at, chunks, .. }, Verdict::Applied, _) => {
                self.edit(id, |copy| {
                    copy.append(now, *epoch, *at, chunks, bytes);
                    copy.last_reply = reply.as_of;
                });
            }
            (SessionOp::Append { epoch, at, truncate, chunks, .. }, Verdict::AlreadyThere, _) => {
                self.edit(id, |copy| {
                    copy.cut_what_contradicts(*at, chunks, *truncate);
                    copy.repeat(*epoch, *at, chunks, bytes);
                });
            }
            (SessionOp::Replace(replacement), Verdict::Applied, _) => {
                self.edit(id, |copy| copy.replace(reply.as_of, replacement, bytes.into_iter().next()));
            }
            (SessionOp::Settle(epoch), Verdict::Applied, _) => {
                self.edit(id, |copy| copy.others_needed &= copy.handle().epoch != *epoch);
            }
            (_, Verdict::Applied, _) if op.frees() => self.remove(id),
            (_, Verdict::Missing, _) => self.remove(id),
            (SessionOp::Read { hold: false } | SessionOp::Free(_) | SessionOp::Adopt, _, Some(session)) => {
                if self.get(id).is_some_and(|copy| copy.handle().incarnation != session.incarnation) {
                    self.remove(id);
                }
                self.edit(id, |copy| copy.reconcile(now, me, reply.as_of, session));
            }
            (_, Verdict::Applied, Some(session)) if session.involves(me) => {
                self.copies.entry(id.clone()).or_insert_with(SessionCopy::empty);
                self.edit(id, |copy| {
                    copy.adopt(now, me, reply.as_of, session);
                    if op.is_use() {
                        copy.touch_logged(now);
                    }
                    if op.creates() {
                        copy.attach(op.chunks(), bytes);
                    }
                });
            }
            _ => {}
        }
    }

    /// Applies a notice, unless the copy was listed after it.
    pub fn notified(&mut self, notice: &Notice) {
        if self
            .get(&notice.session)
            .is_none_or(|copy| copy.as_of >= notice.as_of && Safeguard::NoticesCarryStamps.is_on())
        {
            return;
        }
        match notice.change {
            Change::Replaced => {}
            Change::Freed => self.remove(&notice.session),
            Change::Away { blocks, needed } => {
                _ = self.edit(&notice.session, |copy| copy.demote(notice.as_of, blocks, needed))
            }
        }
    }

    /// Changes a copy, if there is one.
    pub fn edit<T>(&mut self, id: &SessionId, change: impl FnOnce(&mut SessionCopy<B>) -> T) -> Option<T> {
        self.copies.get_mut(id).map(change)
    }

    /// Forgets a copy. The directory may go on naming this node as a holder, which is only a hint.
    pub fn remove(&mut self, id: &SessionId) {
        self.copies.remove(id);
    }
}
