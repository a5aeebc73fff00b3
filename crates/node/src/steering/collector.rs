//! Frees the idle records of the shards that this node owns. [`tensorkeel_protocol::idle`] decides; this asks.
//!
//! It also carries this node's hints to other owners, and their questions to its copies.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkRef, Error, NodeId, Result, SessionId, ShardId, Slot};
use tensorkeel_protocol::idle::{self, Answer, Look, MIN_SLACK, Question, Step};
use tensorkeel_protocol::state::Command;
use tensorkeel_transport::{Channel, Links};
use tokio::sync::Notify;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Rulebook;
use super::batches::Batches;
use crate::clock::Clock;
use crate::directory::{Directory, News, walk};
use crate::history::Note;
use crate::peer_calls::Calls;
use crate::sessions::{Hint, Sessions};
use crate::store::Store;

/// Passes are this much further apart for each record, which takes about a thousandth of that to visit.
const PAUSE_PER_RECORD: Duration = Duration::from_micros(100);
/// The most looks that begin together, and the rest between them.
const LOOKS_AT_ONCE: usize = 256;
const REST: Duration = Duration::from_millis(50);
/// The most records that are taken from a queue for them.
const POLLS_AT_ONCE: usize = 4096;
/// The most hints in one message, and about the most chunks that its questions name.
const BATCH: usize = 4096;
const TIMEOUT: Duration = Duration::from_secs(2);

/// This node's, for all of its shards.
pub(crate) struct Collector {
    forget_lost_after: Duration,
    rules: Rc<Rulebook>,
    clock: Clock,
    links: Rc<Links>,
    directory: Rc<Directory>,
    store: Rc<Store>,
    sessions: Rc<Sessions>,
    calls: Rc<Calls<Message, Vec<Answer>>>,
    shards: RefCell<BTreeMap<ShardId, OfShard>>,
    /// The hints that no owner has taken yet.
    unheard: RefCell<BTreeSet<Suspicion>>,
    has_work: Notify,
    holders: Rc<Batches<NodeId, Question, Answer>>,
    /// Whether the drives can restore a chunk. Most looks end with that, and one search serves many of them.
    on_drives: Rc<Batches<(), ChunkRef, bool>>,
}

/// A pass or a look keeps to the one that began it, although the shard may leave this node and come back meanwhile.
type OfShard = Rc<RefCell<idle::Collector>>;

#[derive(Serialize, Deserialize)]
enum Message {
    Questions(Vec<Question>),
    Hints(Vec<Suspicion>),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Suspicion {
    OfCopy(SessionId, Hint),
    /// The sender's drives have evicted something of a record in this slot.
    OfDrives(Slot),
}

impl Suspicion {
    fn slot(&self) -> Slot {
        match self {
            Self::OfCopy(id, _) => id.slot(),
            Self::OfDrives(slot) => *slot,
        }
    }
}

impl Collector {
    pub(crate) fn start(
        forget_lost_after: Duration,
        rules: Rc<Rulebook>,
        clock: Clock,
        links: Rc<Links>,
        directory: Rc<Directory>,
        store: Rc<Store>,
        sessions: Rc<Sessions>,
    ) {
        let calls = Calls::new(links.clone(), Channel::Idle);
        let (to_holders, to_drives) = (calls.clone(), store.clone());
        let holders = Batches::new(BATCH, move |holder, questions| {
            let (calls, message) = (to_holders.clone(), Message::Questions(questions));
            async move {
                calls
                    .call(holder, message, Instant::now() + TIMEOUT)
                    .await
                    .and_then(Result::ok)
                    .unwrap_or_default()
            }
        });
        let on_drives = Batches::new(BATCH, move |(), chunks: Vec<ChunkRef>| {
            let store = to_drives.clone();
            async move {
                let lacking = HashSet::from_iter(store.disks().lacking(&chunks).await.iter().map(|it| it.id));
                chunks.iter().map(|chunk| !lacking.contains(&chunk.id)).collect()
            }
        });
        let (shards, unheard, has_work) = Default::default();
        let this = Rc::new(Self {
            forget_lost_after,
            rules,
            clock,
            links,
            directory,
            store,
            sessions,
            calls,
            shards,
            unheard,
            has_work,
            holders,
            on_drives,
        });
        let collector = this.clone();
        this.calls.serve(move |message, _| collector.clone().receive(message));
        let collector = this.clone();
        // Hints go to the other owner, however briefly it has the shard. So this one starts afresh if it gets that back.
        this.directory.listen(move |news| {
            if let News::Recheck(config) = news
                && config.owner != collector.links.id()
            {
                collector.shards.borrow_mut().remove(&config.shard);
            }
        });
        spawn_local(this.clone().make_passes());
        spawn_local(this.clone().begin_looks());
        spawn_local(this.send_hints());
    }

    async fn receive(self: Rc<Self>, message: Message) -> Result<Vec<Answer>> {
        let (now, mut answers) = (self.clock.now(), Vec::new());
        match message {
            Message::Questions(questions) => {
                for question in questions {
                    answers.push(self.sessions.answer(&question));
                    // One answer may take a pass over the copies.
                    yield_now().await;
                }
            }
            Message::Hints(hints) => {
                self.has_work.notify_one();
                for hint in hints {
                    let refusal = || Error::Unavailable("this node does not own that shard".into());
                    let collector = self.of_shard(hint.slot()).ok_or_else(refusal)?;
                    let mut shard = collector.borrow_mut();
                    match hint {
                        Suspicion::OfCopy(id, Hint::Emptied) => shard.suspect(now, &id),
                        Suspicion::OfCopy(id, Hint::Evicted) => shard.suspect_evicted(now, &id),
                        Suspicion::OfCopy(id, Hint::Lifetime) => shard.note_lifetime(now, &id),
                        Suspicion::OfDrives(slot) => shard.note_eviction(slot),
                    }
                }
            }
        }
        Ok(answers)
    }

    /// Sends each hint until an owner has taken it, since the copy that owed it may be gone.
    async fn send_hints(self: Rc<Self>) {
        loop {
            let of_copies = self.sessions.take_hints(MIN_SLACK).await.into_iter();
            let of_drives = self.store.disks().take_evicted().into_iter().map(Suspicion::OfDrives);
            let new = of_copies.map(|(id, hint)| Suspicion::OfCopy(id, hint)).chain(of_drives);
            let repeats = self.unheard.take().into_iter().map(|hint| (hint, true));
            let mut batches = BTreeMap::<_, Vec<_>>::new();
            walk(new.map(|hint| (hint, false)).chain(repeats), |(hint, is_repeat)| {
                if let Some(config) = self.directory.machine().topology().shard_at(hint.slot()) {
                    // Repeats go shard by shard, so that one which is refused takes no other with it.
                    batches.entry((config.owner, is_repeat.then_some(config.shard))).or_default().push(hint);
                }
            })
            .await;
            if batches.is_empty() {
                continue;
            }
            for ((owner, _), hints) in batches {
                hints.chunks(BATCH).for_each(|it| drop(spawn_local(self.clone().deliver(owner, it.into()))));
            }
            sleep(REST).await;
        }
    }

    async fn deliver(self: Rc<Self>, owner: NodeId, hints: Vec<Suspicion>) {
        let deadline = Instant::now() + TIMEOUT;
        if !matches!(self.calls.call(owner, Message::Hints(hints.clone()), deadline).await, Some(Ok(_))) {
            sleep_until(deadline).await;
            self.unheard.borrow_mut().extend(hints);
        }
    }

    async fn make_passes(self: Rc<Self>) {
        loop {
            let states = self.directory.owned_states();
            let records = states.iter().map(|(_, state)| state.entries() as u32).sum::<u32>();
            let pause = MIN_SLACK.max(PAUSE_PER_RECORD * records);
            // That takes a pass over all members, which a node without shards can spare.
            let silent = if states.is_empty() { Default::default() } else { self.directory.silent_members() };
            let silent = silent.into_iter().map(|it| (it, self.links.pulse(it))).collect();
            for shard in Vec::from_iter(states.into_iter().map(|(shard, _)| shard)) {
                self.pass(shard, pause, &silent).await;
            }
            self.has_work.notify_one();
            self.directory.rest(pause).await;
        }
    }

    async fn pass(
        self: &Rc<Self>,
        shard: ShardId,
        pause: Duration,
        silent: &BTreeMap<NodeId, u32>,
    ) -> Option<()> {
        let now = self.clock.now();
        let (state, time) =
            self.directory.machine().owned_at(now, shard.0).map(|(it, time)| (it.clone(), time))?;
        let collector = self.of_shard(shard.0)?;
        self.rules.with(|rules| collector.borrow_mut().set_retentions(&rules.tenants));
        let mut pass = collector.borrow_mut().begin_pass(now, (&state, time), pause, silent);
        collector.borrow_mut().note_departures(&pass, &state, self.directory.machine().topology());
        walk(state.sessions(), |(id, record)| {
            collector.borrow_mut().visit(&mut pass, self.directory.machine().topology(), id, record);
        })
        .await;
        let departed = collector.borrow().departed(now);
        if !departed.is_empty() {
            let (directory, forget) = (self.directory.clone(), Command::Forget(departed));
            spawn_local(
                async move { directory.commit(shard.0, forget, Instant::now() + TIMEOUT, drop).await },
            );
        }
        if time.since(state.time()) >= collector.borrow_mut().end_pass(pass) {
            let this = self.clone();
            spawn_local(async move { this.can_commit(shard.0).await });
        }
        Some(())
    }

    async fn begin_looks(self: Rc<Self>) {
        loop {
            let (now, mut looks) = (self.clock.now(), Vec::new());
            let mut next = now + MIN_SLACK;
            for (shard, of_shard) in self.shards.borrow().iter() {
                let (machine, mut collector) = (self.directory.machine(), of_shard.borrow_mut());
                let Some(owned) = machine.owned_at(now, shard.0) else { continue };
                let (most, mut polls) = (looks.len() + LOOKS_AT_ONCE, 0..POLLS_AT_ONCE);
                while looks.len() < most
                    && collector.poll_timeout().is_some_and(|due| due <= now)
                    && polls.next().is_some()
                {
                    let look = collector.poll_look(now, owned, machine.topology());
                    looks.extend(look.map(|it| (*shard, of_shard.clone(), it)));
                }
                next = next.min(collector.poll_timeout().unwrap_or(next));
            }
            let is_busy = next <= now || !looks.is_empty();
            for (shard, collector, look) in looks {
                spawn_local(self.clone().look(shard, collector, look));
            }
            if is_busy {
                sleep(REST).await;
            }
            drop(timeout_at(self.clock.instant(next), self.has_work.notified()).await);
        }
    }

    async fn look(self: Rc<Self>, shard: ShardId, collector: OfShard, mut look: Look) {
        let (disks, mut step) = (self.store.disks(), Step::AskHolders);
        let is_freed = loop {
            step = match step {
                Step::AskHolders => {
                    let (holders, question) =
                        (look.holders(self.directory.machine().topology()), look.question());
                    let ask = |holder| self.holders.ask(holder, question.clone(), 1 + question.own.len());
                    let answers = join_all(holders.into_iter().map(ask)).await;
                    match answers.contains(&None) && look.has_outlived() && !self.can_commit(shard.0).await {
                        true => look.was_cut_off(),
                        false => look.holders_answered(self.clock.now(), &answers),
                    }
                }
                Step::AskDrivesForOwn if self.has_first_on_drives(look.own()).await => look.found_on_drives(),
                Step::AskDrivesForOwn => {
                    let may_have_any = disks.may_have_any_of(look.own(), look.excused_for_own()).await
                        || look.waits_for_expired && disks.may_be_on_departed(look.own()).await;
                    look.own_answered(may_have_any)
                }
                Step::AskDrivesForInherited(within) => {
                    look.inherited_answered(self.may_have_inherited(&look, within).await)
                }
                Step::Free(seen) => {
                    break self.sessions.expire(&look.id, seen, Instant::now() + TIMEOUT).await;
                }
                Step::Keep => break false,
            };
        };
        if is_freed {
            self.directory
                .history()
                .note(Note::Ended { session: look.id.clone(), has_expired: !look.is_emptied() });
        }
        collector.borrow_mut().finish(self.clock.now(), look, is_freed);
        self.has_work.notify_one();
    }

    /// Only the members that answer can show that another record uses a chunk. For the rest, every silent one counts.
    async fn may_have_inherited(&self, look: &Look, within: Duration) -> bool {
        let (disks, inherited) = (self.store.disks(), look.inherited());
        disks.may_have_any_unless_used(inherited, within, &look.excused).await
            || !look.excused.is_empty() && disks.may_have_any_of(&disks.lacking(inherited).await, &[]).await
            || look.waits_for_expired
                && disks.may_be_on_departed(inherited).await
                && !disks.lacking(inherited).await.is_empty()
    }

    /// Drives evict from the tail.
    async fn has_first_on_drives(&self, chunks: &[ChunkRef]) -> bool {
        let Some(first) = chunks.iter().find(|chunk| chunk.stripe.is_some()) else { return false };
        self.on_drives.ask((), *first, 1).await == Some(true)
    }

    /// Commits nothing but the time.
    async fn can_commit(&self, slot: Slot) -> bool {
        let deadline = Instant::now() + TIMEOUT;
        !self.directory.is_down(slot)
            && self.directory.commit(slot, Command::Used(Vec::new()), deadline, drop).await.is_ok()
    }

    /// The collector of the shard of `slot`, if this node owns that and has not sealed it.
    fn of_shard(&self, slot: Slot) -> Option<OfShard> {
        let machine = self.directory.machine();
        let config = machine.owned_at(self.clock.now(), slot).and(machine.topology().shard_at(slot))?;
        let new = || Rc::new(RefCell::new(idle::Collector::new(self.forget_lost_after)));
        Some(self.shards.borrow_mut().entry(config.shard).or_insert_with(new).clone())
    }
}
