//! What this node tells the owners of shards about its copies, so that they can [free idle records](tensorkeel_protocol::idle).
//!
//! None of it is on a turn's path. An open or an append is a use that the shard logs itself. Other uses are reported in
//! batches, and only if no append follows. The owner asks only living processes, so one that leaves reports all first.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{ChunkId, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Role, SessionCopy};
use tensorkeel_protocol::idle::{Answer, Question, Remains, slack};
use tensorkeel_protocol::state::{Command, Usage, Uses};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::Sessions;
use super::holdings::{InUse, first_own_chunk};
use crate::store::Cached;

/// The most uses in one commit.
const BATCH: usize = 1024;
const TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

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
        if let Some(delay) = delay_of_report(copy) {
            self.wait(id, now + delay, None);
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

/// For how long the report of the last use of `copy` may wait, if it is worth one.
///
/// The restart of a home begins a lifetime again. That of a former home does not, so it keeps no use to itself.
fn delay_of_report(copy: &SessionCopy<Cached>) -> Option<Duration> {
    let has_left = copy.has_been_home() && copy.role() != Role::Home;
    let is_urgent = has_left && matches!(copy.retention(), Retention::WhileUsed(_));
    let delay = if is_urgent { Duration::ZERO } else { slack(copy.retention()) };
    (copy.unreported() >= delay && !copy.unreported().is_zero()).then_some(delay)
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
        let mut all = Uses::new();
        for id in due {
            let of_copy = |copy: &SessionCopy<_>| delay_of_report(copy).and(copy.usage(now));
            let uses = [holdings.with_copy(&id, of_copy).flatten(), holdings.unreported.of_removed(now, &id)];
            if uses == [None; 2] {
                holdings.unreported.0.borrow_mut().remove(&id);
                continue;
            }
            holdings.unreported.0.borrow_mut().entry(id.clone()).and_modify(|it| it.due = now + TIMEOUT);
            all.extend(uses.into_iter().flatten().map(|it| (id.clone(), it)));
        }
        for uses in self.batches(all) {
            spawn_local(self.clone().commit_uses(now, uses, Instant::now() + TIMEOUT));
        }
    }

    /// Commits every use so far that may prolong a lifetime, due or not. Returns how many no shard has heard.
    pub(crate) async fn report_all_uses(self: Rc<Self>, deadline: Instant) -> usize {
        let (now, holdings) = (self.now(), &self.holdings);
        for (id, viewed) in holdings.views() {
            holdings.note_view(&id, viewed);
        }
        let of_removed = |id: &SessionId| Some((id.clone(), holdings.unreported.of_removed(now, id)?));
        let mut uses = Uses::from_iter(holdings.unreported.0.borrow().keys().filter_map(of_removed));
        for (id, copy) in holdings.copies.borrow().iter().filter(|(_, copy)| !copy.unreported().is_zero()) {
            uses.extend(copy.usage(now).map(|it| (id.clone(), it)));
        }
        uses.retain(|(_, usage)| usage.is_at_home);
        let deadline = deadline.min(Instant::now() + TIMEOUT);
        loop {
            let commits =
                self.batches(uses).into_iter().map(|it| self.clone().commit_uses(now, it, deadline));
            uses = join_all(commits).await.concat();
            if uses.is_empty() || Instant::now() + RETRY_PAUSE >= deadline {
                return uses.len();
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Commits the last use of `id` here, unless its shard has heard of that.
    pub(super) async fn report_use(self: Rc<Self>, id: SessionId, deadline: Instant) {
        let now = self.now();
        let news = |copy: &SessionCopy<_>| copy.usage(now).filter(|_| !copy.unreported().is_zero());
        if let Some(usage) = self.holdings.with_copy(&id, news).flatten() {
            self.commit_uses(now, vec![(id, usage)], deadline).await;
        }
    }

    /// Each is for one shard.
    fn batches(&self, uses: Uses) -> Vec<Uses> {
        let mut by_shard = BTreeMap::<_, Uses>::new();
        for (id, usage) in uses {
            let shard = self.directory.machine().topology().shard_at(id.slot()).map(|it| it.shard);
            by_shard.entry(shard).or_default().push((id, usage));
        }
        by_shard.values().flat_map(|uses| uses.chunks(BATCH)).map(Uses::from).collect()
    }

    /// `uses` are as they stood `then`. Returns those that their shard may not have heard.
    async fn commit_uses(self: Rc<Self>, then: Time, uses: Uses, deadline: Instant) -> Uses {
        let (slot, command) = (uses[0].0.slot(), Command::Used(uses.clone()));
        if self.directory.is_down(slot) || self.directory.commit(slot, command, deadline, drop).await.is_err()
        {
            return uses;
        }
        let (now, holdings) = (self.now(), &self.holdings);
        // After a split, the other half has not heard them.
        let shard = self.directory.machine().topology().shard_at(slot).cloned();
        let (heard, unheard): (Uses, Uses) =
            uses.into_iter().partition(|(id, _)| shard.as_ref().is_some_and(|it| it.covers(id.slot())));
        for (id, usage) in &heard {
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
        unheard
    }

    /// While this lives, the owner is told that a call about `session` is under way.
    pub(crate) fn in_use(&self, session: &SessionId) -> InUse {
        InUse::new(&self.holdings, session)
    }

    /// An engine has found `chunk` by its key. That is a use of its chain, whichever session has used it since.
    pub(crate) fn note_hit(&self, chunk: ChunkId) {
        self.chains_of(chunk).for_each(|chain| self.note_use(&chain));
    }

    /// An engine has put the last block of `chunk` again. That is a use only of a chain that ends there.
    ///
    /// The rest of a longer one may be a finished conversation. Only a chain's home knows its end.
    pub(crate) fn note_put_again(&self, chunk: ChunkId) {
        let ends_there = |copy: &SessionCopy<Cached>| {
            copy.role() == Role::Home && copy.chunks().last().is_some_and(|held| held.chunk.id == chunk)
        };
        for chain in self.chains_of(chunk) {
            if self.holdings.with_copy(&chain, ends_there) == Some(true) {
                self.note_use(&chain);
            }
        }
    }

    fn chains_of(&self, chunk: ChunkId) -> impl Iterator<Item = Arc<SessionId>> {
        let memory = self.holdings.store.memory();
        memory
            .last_user(chunk)
            .filter(|it| it.as_chain().is_some())
            .into_iter()
            .chain(memory.first_chain(chunk))
    }

    /// Counts towards the lifetime of `session`, if there is a copy here.
    pub(crate) fn note_use(&self, session: &SessionId) {
        self.holdings.keep_on_drives(session);
        self.holdings.copies.borrow_mut().edit(session, |copy| copy.touch(self.now()));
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
            true => holdings.keeps_any(copy, first_own_chunk(copy)),
            false => holdings.holds_any(copy),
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
        let inherited = &copy.chunks()[..first_own_chunk(copy)];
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
