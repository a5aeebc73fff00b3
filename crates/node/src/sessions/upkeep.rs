//! What keeps copies from leaking, none of it on a turn's path.
//!
//! Notices are sent once and may be lost. Whenever that may have happened, and ever more rarely regardless, the
//! node asks the directory about the copies concerned.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::{Result, SessionId, ShardId, Slot};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Copies, Role, SessionCopy};
use tensorkeel_protocol::idle::MIN_SLACK;
use tensorkeel_protocol::sessions::{Finding, Inquiry, SWEEP};
use tensorkeel_protocol::state::{Change, Command, Reply};
use tokio::sync::{Notify, Semaphore};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep, timeout};

use super::holdings::is_in_memory;
use super::{Hint, Sessions};
use crate::directory::News;
use crate::store::{Cached, Purpose};

/// The most copies that are asked about at once, apart from those whose answers are late.
const MAX_CHECKS: usize = 8;
const LATE: Duration = Duration::from_millis(50);
/// The most of one shard, including those. So a shard that is down holds up no other.
const MAX_CHECKERS_PER_SHARD: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(2);
/// How long a settlement waits for an append, with which it shares every message on the way to its commit.
const SETTLEMENT_LINGER: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Reviews are this much further apart for each copy.
const PAUSE_PER_COPY: Duration = Duration::from_micros(100);
/// How many copies are looked at before other tasks get their turn.
const COPIES_AT_ONCE: usize = 1024;

/// The copies that have to be asked about.
pub(super) struct Doubts {
    /// Those that are in a queue.
    sessions: RefCell<HashSet<SessionId>>,
    queues: RefCell<HashMap<Option<ShardId>, Queue>>,
    checks: Semaphore,
    /// The first and last slots of the shards whose copies have yet to be queued.
    slots: RefCell<BTreeMap<Slot, Slot>>,
    has_slots: Notify,
}

/// Those of one shard, the oldest first.
#[derive(Default)]
struct Queue {
    sessions: VecDeque<SessionId>,
    checkers: usize,
}

impl Default for Doubts {
    fn default() -> Self {
        let (sessions, queues, slots, has_slots) = Default::default();
        Self { sessions, queues, checks: Semaphore::new(MAX_CHECKS), slots, has_slots }
    }
}

impl Doubts {
    /// The next session for a checker of `shard`. If there is none, that checker has ended.
    fn next(&self, shard: Option<ShardId>) -> Option<SessionId> {
        let mut queues = self.queues.borrow_mut();
        let queue = queues.get_mut(&shard).expect("a queue outlives its checkers");
        let next = queue.sessions.pop_front();
        queue.checkers -= usize::from(next.is_none());
        if queue.checkers == 0 {
            queues.remove(&shard);
        }
        next.inspect(|session| _ = self.sessions.borrow_mut().remove(session))
    }
}

impl Sessions {
    pub(super) fn hear(self: &Rc<Self>, news: &News) {
        match news {
            News::Members | News::Silence | News::Regrouped(_) => {}
            News::Notice(notice) if notice.change == Change::Replaced => self.doubt([&notice.session]),
            News::Notice(notice) => {
                self.holdings.copies.borrow_mut().notified(notice);
                let left = if let Change::Away { blocks, .. } = notice.change { blocks } else { 0 };
                self.holdings.store.disks().cut(&notice.session, notice.as_of, left);
                self.holdings.changed(&notice.session);
            }
            News::Recheck(config) => {
                let mut slots = self.doubts.slots.borrow_mut();
                let last = slots.entry(config.shard.0).or_insert(config.last);
                *last = config.last.max(*last);
                self.doubts.has_slots.notify_one();
            }
        }
    }

    /// Doubts the copies of the shards whose notices may have been lost, in one pass for all that have gathered.
    pub(super) async fn recheck(self: Rc<Self>) {
        loop {
            self.doubts.has_slots.notified().await;
            let mut slots = self.doubts.slots.take();
            // A shard from before a split contains those after it.
            let mut reach = Slot(0);
            slots.values_mut().for_each(|last| {
                reach = reach.max(*last);
                *last = reach;
            });
            let covers = |slot| slots.range(..=slot).next_back().is_some_and(|(_, last)| slot <= *last);
            if !slots.is_empty() {
                walk(&self.holdings.copies, |id, _| self.doubt(covers(id.slot()).then_some(id))).await;
            }
        }
    }

    /// Passes over the copies: for uses to report, for those that are due a question, and for what eviction has emptied.
    pub(super) async fn review_copies(self: Rc<Self>) {
        let (holdings, mut count) = (&self.holdings, 0);
        loop {
            self.directory.rest(MIN_SLACK.max(PAUSE_PER_COPY * std::mem::take(&mut count))).await;
            // No search may come while it lasts.
            self.is_cut_off();
            let (now, mut emptied) = (self.now(), Vec::new());
            let is_emptied = |id: &SessionId, copy: &SessionCopy<Cached>| {
                (copy.owes_hint() || copy.role() != Role::Home && now.since(copy.used()) >= MIN_SLACK)
                    && !holdings.holds_any(copy)
                    && !holdings.is_in_use(id)
            };
            walk(&holdings.copies, |id, copy| {
                count += 1;
                holdings.unreported.note(now, id, copy);
                // Any call may have fetched the rest, long after the open's own fetch gave up.
                let can_settle = id.as_chain().is_none() && copy.owes_settlement() && self.is_whole(id, copy);
                self.doubt((can_settle || is_due(now, id, copy) && !holdings.is_in_use(id)).then_some(id));
                emptied.extend(is_emptied(id, copy).then(|| id.clone()));
            })
            .await;
            self.report_uses();
            // Each is looked at again, since the last of several that share a chunk keeps it.
            crate::directory::walk(emptied, |id| {
                let standing = |copy: &SessionCopy<_>| {
                    let hint = if copy.has_appended() { Hint::Evicted } else { Hint::Emptied };
                    is_emptied(&id, copy).then(|| (copy.owes_hint().then_some(hint), copy.role()))
                };
                let Some((hint, role)) = holdings.with_copy(&id, standing).flatten() else { return };
                holdings.copies.borrow_mut().edit(&id, |copy| copy.set_owes_hint(false));
                if role != Role::Home {
                    holdings.discard(&id);
                }
                if let Some(hint) = hint {
                    self.hints.push(id, hint);
                }
            })
            .await;
        }
    }

    /// Fetches the first `blocks` of a session that has just been opened here, as soon as that is admitted.
    pub(super) fn fetch_and_settle(
        self: &Rc<Self>,
        session: &SessionId,
        blocks: u32,
        purpose: Purpose,
        deadline: Instant,
    ) {
        let (holdings, id, call) =
            (self.holdings.clone(), session.clone(), self.holdings.enter(session, blocks));
        let lend = |copy: &SessionCopy<Cached>| {
            let in_memory_alone = || copy.chunks().iter().filter(|held| held.chunk.stripe.is_none());
            let bytes = || in_memory_alone().map(|held| u64::from(held.chunk.bytes)).sum();
            copy.owes_settlement().then(|| holdings.store.memory().lend_for_turn(session, bytes))
        };
        let loan = holdings.with_copy(session, lend);
        let gathered = (!call.is_waiting()).then(|| holdings.gather(session, blocks, purpose));
        self.settle_after(session, async move {
            let _loan = loan;
            let Ok(purpose) = holdings.admit(&call, purpose, deadline).await else { return };
            let mut gathered = gathered.unwrap_or_else(|| holdings.gather(&id, blocks, purpose));
            // Its arrivals would keep bringing what has been cut off, such as all that follows a miss.
            while let Some(last) =
                gathered.parts.last().map(|(chunk, _)| (gathered.parts.len() - 1, chunk.id))
            {
                let mut finish = pin!(gathered.finish());
                tokio::select! {
                    biased;
                    () = &mut finish => break,
                    () = holdings.unlisted(&id, last) => gathered = holdings.gather(&id, blocks, purpose),
                }
            }
        });
    }

    /// Releases the former homes of a session that has just become at home here, once its `fetch` has ended.
    pub(super) fn settle_after(
        self: &Rc<Self>,
        session: &SessionId,
        fetch: impl Future<Output = ()> + 'static,
    ) {
        let (this, session) = (self.clone(), session.clone());
        spawn_local(async move {
            fetch.await;
            this.holdings.changed(&session);
            if this.holdings.with_copy(&session, SessionCopy::owes_settlement) == Some(true) {
                sleep(SETTLEMENT_LINGER).await;
            }
            this.settle_if_whole(&session);
        });
    }

    /// The home may hold everything now: its fetch has ended, or what was missing has been cut off.
    pub(super) fn settle_if_whole(self: &Rc<Self>, session: &SessionId) {
        self.backfill_if_gained(session);
        let is_due = |copy: &SessionCopy<Cached>| copy.owes_settlement() && self.is_whole(session, copy);
        if self.holdings.with_copy(session, is_due) == Some(true) {
            self.holdings.changed(session);
            self.doubt([session]);
        }
    }

    fn is_whole(&self, session: &SessionId, copy: &SessionCopy<Cached>) -> bool {
        match session.as_chain() {
            Some(_) => !copy.chunks().iter().any(|held| self.holdings.store.is_fetching(held.chunk.id)),
            None => copy.chunks().iter().all(is_in_memory),
        }
    }

    pub(super) fn doubt<'a>(self: &Rc<Self>, sessions: impl IntoIterator<Item = &'a SessionId>) {
        let mut queues = self.doubts.queues.borrow_mut();
        for session in sessions {
            if !self.doubts.sessions.borrow_mut().insert(session.clone()) {
                continue;
            }
            let shard = self.directory.machine().topology().shard_at(session.slot()).map(|it| it.shard);
            let queue = queues.entry(shard).or_default();
            queue.sessions.push_back(session.clone());
            if queue.checkers < MAX_CHECKERS_PER_SHARD {
                queue.checkers += 1;
                spawn_local(self.clone().check_doubted(shard));
            }
        }
    }

    async fn check_doubted(self: Rc<Self>, shard: Option<ShardId>) {
        while let Some(session) = self.doubts.next(shard) {
            let permit = self.doubts.checks.acquire().await;
            let mut check = Box::pin(self.check(&session));
            let prompt = timeout(LATE, &mut check).await;
            drop(permit);
            let finding = match prompt {
                Ok(finding) => finding,
                Err(_) => check.await,
            };
            if finding.ok() != Some(Finding::Resolved) {
                sleep(RETRY_PAUSE).await;
                while self.directory.is_down(session.slot()) {
                    sleep(RETRY_PAUSE).await;
                }
                self.doubt([&session]);
            }
        }
    }

    async fn check(&self, session: &SessionId) -> Result<Finding> {
        let generation = self.generation_of(session);
        self.pass_to_recovered(session, Instant::now() + TIMEOUT).await?;
        let is_complete = session.as_chain().is_none() || self.complete_chain(session).await;
        // A home that has nothing left may yet find it at a former home.
        let is_whole = |copy: &SessionCopy<Cached>| {
            is_complete
                && self.is_whole(session, copy)
                && (copy.chunks().is_empty() || self.holdings.holds_any(copy))
        };
        let deadline = Instant::now() + TIMEOUT;
        let first = self.holdings.with_copy(session, |copy| Inquiry::about(copy, is_whole(copy)));
        let mut finding = first.map_or(Finding::Resolved, Finding::FollowUp);
        while let Finding::FollowUp(inquiry) = finding {
            finding = self.inquire(session, inquiry, generation, deadline).await?;
        }
        self.pass_to_recovered(session, Instant::now() + TIMEOUT).await?;
        Ok(finding)
    }

    /// A reply from a later `generation` is ignored, since it would remove the copy before its bytes have been passed on.
    async fn inquire(
        &self,
        session: &SessionId,
        inquiry: Inquiry,
        generation: u32,
        deadline: Instant,
    ) -> Result<Finding> {
        let (holdings, id) = (self.holdings.clone(), session.clone());
        let command = Command::Session(id.clone(), inquiry.op().clone());
        let apply = move |reply: Reply| {
            if reply.as_of.generation > generation {
                return Finding::Overlapped;
            }
            let (now, is_busy) = (holdings.clock.now(), holdings.locks.is_busy(&id));
            let finding = inquiry.replied(now, &id, &reply, &mut holdings.copies.borrow_mut(), is_busy);
            holdings.changed(&id);
            finding
        };
        self.directory.commit(session.slot(), command, deadline, apply).await
    }
}

/// Whether it is time to ask about a copy, although no notice is known to be lost. The longer it is idle, the rarer that is.
///
/// A chain's former homes are asked again for what they did not give.
fn is_due(now: Time, id: &SessionId, copy: &SessionCopy<Cached>) -> bool {
    let least = if id.as_chain().is_some() && copy.owes_settlement() { MIN_SLACK } else { SWEEP };
    now.since(copy.confirmed()) >= copy.confirmed().since(copy.used()).max(least)
}

/// Visits every copy that stays meanwhile. Done at once, that could outlast a lease, and so cause more handovers.
pub(super) async fn walk<B>(copies: &RefCell<Copies<B>>, mut visit: impl FnMut(&SessionId, &SessionCopy<B>)) {
    let mut last = None;
    loop {
        last = {
            let copies = copies.borrow();
            let mut slice = copies.iter_after(last).inspect(|(id, copy)| visit(id, copy));
            slice.nth(COPIES_AT_ONCE - 1).map(|(id, _)| id.clone())
        };
        if last.is_none() {
            return;
        }
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tensorkeel_core::{Incarnation, Name, Namespace, NodeId, NodeKey};
    use tensorkeel_protocol::state::{Entry, RequestId, SessionOp, ShardState};

    use super::*;

    #[tokio::test]
    async fn a_walk_over_many_copies_lets_other_tasks_run_and_misses_none() {
        let me = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
        let (copies, mut state) = (RefCell::new(Copies::<()>::new(me)), ShardState::empty(1));
        for number in 1..3 * COPIES_AT_ONCE as u64 {
            let name = Name::new(&number.to_string()).unwrap();
            let (session, id) =
                (SessionId { namespace: Namespace::new("m").unwrap(), name }, RequestId(number));
            let command = Command::Session(session.clone(), SessionOp::Open);
            let reply = state.apply(
                &Entry { from: me, id, oldest_open: id, followed: 0, at: Default::default(), command },
                &mut |_, _| {},
            );
            copies.borrow_mut().replied(Time::default(), &session, &SessionOp::Open, &reply, Vec::new());
        }
        let (all, seen) =
            (Vec::from_iter(state.sessions().map(|(id, _)| id.clone())), RefCell::new(Vec::new()));
        let mut walk = pin!(walk(&copies, |id, _| seen.borrow_mut().push(id.clone())));

        assert!(walk.as_mut().now_or_never().is_none());
        assert_eq!(seen.borrow().len(), COPIES_AT_ONCE);
        copies.borrow_mut().remove(&all[COPIES_AT_ONCE - 1]);
        walk.await;

        assert_eq!(*seen.borrow(), all);
    }
}
