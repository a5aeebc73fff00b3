//! Asks the directory, round after round, for the marks of this holder's stripes. [`Round`] and [`RoundPace`] decide.
//!
//! That erases what was freed or cut off, confirms what a restart has found, and shows what is pinned or in use.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use tensorkeel_core::NodeId;
use tensorkeel_disk::Usage;
use tensorkeel_protocol::disk::{Inventory, Round, RoundPace};
use tokio::sync::{Notify, watch};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep};

use super::holder::Holder;
use super::listings::MarkCalls;
use crate::clock::Clock;
use crate::directory::Directory;
use crate::store::blocking::spawn_blocking;

const OWNERS_AT_ONCE: usize = 8;
/// After each owner, so that a round of many takes no more than a small part of the control thread.
const REST: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(3);
/// After a start, silent shards are asked again soon, since readers wait for their word.
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(10);
const MAX_RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A restarted node is ready without a shard that has been silent for so long.
const START_PATIENCE: Duration = Duration::from_secs(20);
const MIN_QUOTA_PAUSE: Duration = Duration::from_secs(1);
const MAX_QUOTA_PAUSE: Duration = Duration::from_secs(20);
/// Within those bounds, the pause is this many times as long as the last round has taken.
const QUOTA_PAUSE_FACTOR: u32 = 8;

/// This holder's rounds.
pub(super) struct Marks {
    me: NodeId,
    clock: Clock,
    directory: Rc<Directory>,
    holder: Arc<Holder>,
    calls: Rc<MarkCalls>,
    begun: Cell<u64>,
    ended: watch::Sender<u64>,
    /// Somebody waits for the next round.
    is_demanded: Cell<bool>,
    demanded: Notify,
    answered: Notify,
}

impl Marks {
    pub(super) fn start(
        me: NodeId,
        clock: Clock,
        directory: Rc<Directory>,
        holder: Arc<Holder>,
        calls: Rc<MarkCalls>,
    ) -> Rc<Self> {
        let (begun, ended, is_demanded, demanded, answered) = Default::default();
        let this = Rc::new(Self {
            me,
            clock,
            directory,
            holder,
            calls,
            begun,
            ended,
            is_demanded,
            demanded,
            answered,
        });
        spawn_local(this.clone().run());
        spawn_local(this.clone().enforce_quotas());
        this
    }

    /// Returns once a census has missed all that had been freed by now, as far as the shards answer.
    pub(super) async fn refresh(&self) {
        let began = self.clock.now();
        let was_census = self.holder.look(Inventory::has_doubts);
        self.next_round().await;
        if !was_census && self.holder.look(Inventory::freed_at) > began {
            self.next_round().await;
        }
    }

    async fn next_round(&self) {
        let next = self.begun.get() + 1;
        self.is_demanded.set(true);
        self.demanded.notify_one();
        drop(self.ended.subscribe().wait_for(|ended| *ended >= next).await);
    }

    async fn run(self: Rc<Self>) {
        let (mut max_age, mut first_asked) = (Duration::ZERO, None);
        loop {
            self.is_demanded.set(false);
            self.begun.update(|count| count + 1);
            let (began, usage, was_open) = (self.clock.now(), self.holder.usage(), self.holder.is_open());
            let round =
                self.holder.look(|it| Round::begin(began, max_age, it, self.directory.machine().topology()));
            let (round, mut retry_pause) = (RefCell::new(round), FIRST_RETRY_PAUSE);
            let pace = || self.pace(usage).spread(began.0 + Duration::from_millis(self.me.key.0));
            loop {
                self.ask_owners(&round).await;
                let is_awaited =
                    round.borrow().has_silent_shards() && self.holder.look(Inventory::awaits_shards);
                if !is_awaited || self.wait(pace(), self.clock.instant(began)).is_none() {
                    break;
                }
                sleep(retry_pause).await;
                retry_pause = MAX_RETRY_PAUSE.min(2 * retry_pause);
                round.borrow_mut().retry(self.directory.machine().topology());
            }
            let mut round = round.into_inner();
            while self.holder.change(|inventory| round.sweep(self.clock.now(), inventory)) {
                yield_now().await;
            }
            if was_open && !self.holder.is_confirmed.load(Ordering::Relaxed) {
                let is_overdue = self.clock.now().since(*first_asked.get_or_insert(began)) >= START_PATIENCE;
                self.holder
                    .is_confirmed
                    .store(is_overdue || !self.holder.look(Inventory::awaits_shards), Ordering::Relaxed);
            }
            self.ended.send_replace(self.begun.get());
            let has_seen_a_free = !round.is_census() && self.holder.look(Inventory::freed_at) > began;
            let pace = if has_seen_a_free { pace().hurried() } else { pace() };
            max_age = self.pause(pace, self.clock.instant(began)).await;
        }
    }

    fn pace(&self, Usage { added_bytes, capacity_bytes, .. }: Usage) -> RoundPace {
        let owners = BTreeSet::from_iter(self.directory.machine().topology().shards().map(|it| it.owner));
        let (marks, freed_at) = self.holder.look(|it| (it.mark_count(), it.freed_at()));
        RoundPace::new(marks, owners.len(), self.clock.now().since(freed_at), added_bytes, capacity_bytes)
    }

    /// See [`RoundPace::wait`].
    fn wait(&self, pace: RoundPace, began: Instant) -> Option<Duration> {
        let Usage { added_bytes, used_bytes, .. } = self.holder.usage();
        pace.wait(began.elapsed(), added_bytes, used_bytes).filter(|_| !self.is_demanded.get())
    }

    /// Returns how old the states of the next round may be.
    async fn pause(&self, pace: RoundPace, began: Instant) -> Duration {
        let ended = Instant::now();
        // Without a word on what was found, nothing can be read or evicted.
        let has_found = || self.holder.look(Inventory::awaits_pins) && ended.elapsed() >= FIRST_RETRY_PAUSE;
        while let Some(wait) = self.wait(pace, began).filter(|_| !has_found()) {
            let wait = if self.holder.look(Inventory::awaits_pins) { FIRST_RETRY_PAUSE } else { wait };
            let news = async {
                tokio::select! {
                    biased;
                    () = self.demanded.notified() => {}
                    () = self.holder.wants_marks.notified() => {}
                }
            };
            self.directory.rest_unless(wait, news).await;
        }
        match self.is_demanded.get() || has_found() {
            true => Duration::ZERO,
            false => RoundPace::max_age(ended.elapsed()),
        }
    }

    async fn ask_owners(&self, round: &RefCell<Round>) {
        let mut owners = round.borrow().owners();
        // Holders that begin together do not all ask the same owner first.
        let first = owners.partition_point(|owner| *owner < self.me);
        owners.rotate_left(first);
        let ask = async |(index, owner)| {
            if index >= OWNERS_AT_ONCE && !self.holder.look(Inventory::awaits_pins) {
                sleep(REST).await;
            }
            self.ask(owner, round).await;
        };
        // No question waits for the answers before it to be applied, since an answer by itself confirms what was found.
        let keep_applying = async {
            loop {
                self.answered.notified().await;
                self.apply(round).await;
            }
        };
        tokio::select! {
            biased;
            () = stream::iter(owners.into_iter().enumerate()).for_each_concurrent(OWNERS_AT_ONCE, ask) => {}
            () = keep_applying => {}
        }
        self.apply(round).await;
    }

    async fn apply(&self, round: &RefCell<Round>) {
        while self.holder.change(|it| round.borrow().apply(self.clock.now(), it)) {
            yield_now().await;
        }
    }

    async fn ask(&self, owner: NodeId, round: &RefCell<Round>) {
        while let Some(question) =
            self.holder.look(|it| round.borrow_mut().question(self.clock.now(), owner, it))
        {
            let replies = self.calls.call(owner, question.clone(), Instant::now() + TIMEOUT).await;
            let (replies, now) = (replies.and_then(Result::ok).unwrap_or_default(), self.clock.now());
            self.holder.change(|it| round.borrow_mut().answered(now, owner, &question, replies, it));
            self.answered.notify_one();
        }
    }

    /// Evicts what namespaces have beyond their quotas. It first asks what has been freed or pinned.
    async fn enforce_quotas(self: Rc<Self>) {
        let mut took = Duration::ZERO;
        loop {
            self.directory.rest((took * QUOTA_PAUSE_FACTOR).clamp(MIN_QUOTA_PAUSE, MAX_QUOTA_PAUSE)).await;
            let (began, over_quota) = (Instant::now(), self.holder.over_quota());
            if !over_quota.is_empty() {
                self.refresh().await;
                let holder = self.holder.clone();
                let enforce =
                    move || over_quota.iter().for_each(|(it, before)| holder.enforce_quota(it, *before));
                drop(spawn_blocking(enforce).await);
            }
            took = began.elapsed();
        }
    }
}
