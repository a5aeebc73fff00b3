//! What this node tells the owners of shards about its copies, so that they can [free idle records](tensorkeel_protocol::idle).
//!
//! None of it is on a turn's path. An open or an append is a use that the shard logs itself. Other uses are reported in
//! batches, and only if no append follows.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{ChunkId, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::idle::{Answer, Question, Remains, slack};
use tensorkeel_protocol::state::{Command, Usage, Uses};
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::Sessions;
use super::holdings::{InUse, first_own_chunk};
use crate::store::Cached;

/// The most uses in one commit.
const BATCH: usize = 1024;
const TIMEOUT: Duration = Duration::from_secs(2);

/// The uses that wait to be reported.
#[derive(Default)]
pub(super) struct Unreported(RefCell<BTreeMap<SessionId, Waiting>>);

struct Waiting {
    due: Time,
    /// The last use of a copy that has been removed, as it stood at that time.
    of_removed: Option<(Time, Usage)>,
}

impl Unreported {
    /// Has the last use of `copy` reported, if that is worth it.
    pub(super) fn note(&self, now: Time, id: &SessionId, copy: &SessionCopy<Cached>) {
        let slack = slack(copy.retention());
        if copy.unreported() >= slack {
            self.wait(id, now + slack, None);
        }
    }

    /// `usage` has no copy to remember it. Until it is reported, the owner's questions are answered from here.
    pub(super) fn keep(&self, now: Time, id: &SessionId, usage: Usage, slack: Duration) {
        self.wait(id, now + slack, Some((now, usage)));
    }

    fn wait(&self, id: &SessionId, due: Time, of_removed: Option<(Time, Usage)>) {
        let mut all = self.0.borrow_mut();
        let waiting = all.entry(id.clone()).or_insert(Waiting { due, of_removed });
        *waiting = Waiting { due: due.min(waiting.due), of_removed: of_removed.or(waiting.of_removed) };
    }

    fn of_removed(&self, now: Time, id: &SessionId) -> Option<Usage> {
        let (at, usage) = self.0.borrow().get(id)?.of_removed?;
        Some(Usage { ago: usage.ago + now.since(at), ..usage })
    }
}

impl Sessions {
    /// Commits the uses that are due. Each shard has a task of its own, so one that is down holds up no other.
    pub(super) fn report_uses(self: &Rc<Self>) {
        let (now, holdings) = (self.now(), &self.holdings);
        for (id, viewed) in holdings.views() {
            holdings.note_view(&id, viewed);
        }
        let waiting = holdings.unreported.0.borrow();
        let due = Vec::from_iter(waiting.iter().filter(|(_, it)| it.due <= now).map(|(id, _)| id.clone()));
        drop(waiting);
        let mut by_shard = BTreeMap::<_, Uses>::new();
        for id in due {
            let of_copy = |copy: &SessionCopy<_>| {
                copy.usage(now).filter(|_| copy.unreported() >= slack(copy.retention()))
            };
            let uses = [holdings.with_copy(&id, of_copy).flatten(), holdings.unreported.of_removed(now, &id)];
            if uses == [None; 2] {
                holdings.unreported.0.borrow_mut().remove(&id);
                continue;
            }
            holdings.unreported.0.borrow_mut().entry(id.clone()).and_modify(|it| it.due = now + TIMEOUT);
            let shard = self.directory.machine().topology().shard_at(id.slot()).map(|it| it.shard);
            by_shard.entry(shard).or_default().extend(uses.into_iter().flatten().map(|it| (id.clone(), it)));
        }
        for uses in by_shard.values().flat_map(|uses| uses.chunks(BATCH)) {
            spawn_local(self.clone().commit_uses(now, uses.to_vec()));
        }
    }

    /// `uses` are as they stood `then`.
    async fn commit_uses(self: Rc<Self>, then: Time, uses: Uses) {
        let (slot, command) = (uses[0].0.slot(), Command::Used(uses.clone()));
        if self.directory.is_down(slot)
            || self.directory.commit(slot, command, Instant::now() + TIMEOUT, drop).await.is_err()
        {
            return;
        }
        let (now, holdings) = (self.now(), &self.holdings);
        // After a split, the other half has not heard them.
        let shard = self.directory.machine().topology().shard_at(slot).cloned();
        for (id, usage) in uses.iter().filter(|(id, _)| shard.as_ref().is_some_and(|it| it.covers(id.slot())))
        {
            holdings.copies.borrow_mut().edit(id, |copy| {
                if copy.handle().incarnation == usage.incarnation {
                    copy.reported(now, usage.ago + now.since(then));
                }
            });
            let mut waiting = holdings.unreported.0.borrow_mut();
            if waiting.get(id).is_some_and(|it| it.of_removed.is_none_or(|(at, _)| at <= then)) {
                waiting.remove(id);
            }
        }
    }

    /// While this lives, the owner is told that a call about `session` is under way.
    pub(crate) fn in_use(&self, session: &SessionId) -> InUse {
        InUse::new(&self.holdings, session)
    }

    /// An engine has found `chunk` by its key, as the last of a prefix. That is a use of the chain that lists it.
    pub(crate) fn note_hit(&self, chunk: ChunkId) {
        if let Some(chain) =
            self.holdings.store.memory().last_user(chunk).filter(|it| it.as_chain().is_some())
        {
            self.holdings.copies.borrow_mut().edit(&chain, |copy| copy.touch(self.now()));
        }
    }

    /// Answers the owner of a session's shard. If the copy keeps anything, this node then owes it a hint.
    pub(crate) fn answer(&self, question: &Question) -> Answer {
        let (now, holdings, id) = (self.now(), &self.holdings, &question.session);
        if holdings.is_viewed(id, question.incarnation) {
            holdings.note_view(id, question.incarnation);
        }
        let is_its = |copy: &SessionCopy<Cached>| copy.handle().incarnation == question.incarnation;
        let is_home_restarted = question.home.key == self.me.key && question.home != self.me;
        let start = Usage { incarnation: question.incarnation, ago: now.0, is_at_home: true };
        let uses = [
            holdings.with_copy(id, |copy| copy.usage(now)).flatten(),
            holdings.unreported.of_removed(now, id),
            is_home_restarted.then_some(start),
        ];
        let uses = || uses.iter().flatten().filter(|it| it.incarnation == question.incarnation);
        let has_been_home = holdings.with_copy(id, |copy| is_its(copy) && copy.has_been_home()) == Some(true);
        // The owner says whether a fork that has appended nothing is still kept by all that it inherited.
        let keeps_any = |copy: &SessionCopy<Cached>| match question.own.is_empty() {
            true => holdings.keeps_any(copy, first_own_chunk(id, copy)),
            false => holdings.holds_any(id, copy),
        };
        let of_copy = holdings.with_copy(id, |copy| match is_its(copy) && keeps_any(copy) {
            true => Remains::Kept,
            false if is_its(copy) && self.shares_with_idle(question, copy) => Remains::Shared,
            false => Remains::Nothing,
        });
        let has = |&(chunk, bytes): &(ChunkId, u32)| holdings.store.may_have(chunk, bytes);
        let remains = match of_copy {
            Some(Remains::Kept) => Remains::Kept,
            _ if question.own.iter().any(has) => Remains::Borrowed,
            _ => of_copy.unwrap_or(Remains::Nothing),
        };
        if remains == Remains::Kept {
            holdings.copies.borrow_mut().edit(id, |copy| copy.set_owes_hint(true));
        }
        Answer {
            idle: uses().map(|it| it.ago).min(),
            is_at_home: has_been_home || uses().any(|it| it.is_at_home),
            is_busy: holdings.is_in_use(id),
            remains,
        }
    }

    /// Whether `copy`, of a named session, has inherited chunks here that no copy which is in use lists too.
    fn shares_with_idle(&self, question: &Question, copy: &SessionCopy<Cached>) -> bool {
        let (now, id) = (self.now(), &question.session);
        let inherited = &copy.chunks()[..first_own_chunk(id, copy)];
        let last = inherited.iter().rposition(|held| self.holdings.may_have(held));
        let Some(last) = last.filter(|_| id.as_chain().is_none()) else { return false };
        let is_user = |(other, its): (&SessionId, &SessionCopy<Cached>)| {
            its.usage(now).is_some_and(|it| it.ago < question.within)
                && other != id
                && its.chunks().len() > last
                && inherited[..=last].iter().zip(its.chunks()).all(|(held, its)| {
                    !self.holdings.may_have(held) || its.chunk.id == held.chunk.id && its.bytes.is_some()
                })
        };
        question.within.is_zero() || !self.holdings.copies.borrow().iter().any(is_user)
    }
}
