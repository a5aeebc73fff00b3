//! Drives the directory's state machine with real links, a real clock and etcd.
//!
//! Only the machine decides what is committed, and who owns a shard. `timeouts` says how long a caller waits for
//! that, `handovers` takes the machine's business to etcd, and `checkpoints` takes it to the disk.

mod checkpoint_file;
mod checkpoints;
mod cutoffs;
mod handovers;
mod health;
mod outages;
mod peek;
mod silence;
mod timeouts;
mod walk;

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use foldhash::HashMap;
use tensorkeel_catalog::{Catalog, Update};
use tensorkeel_core::{Error, NodeId, Result, ShardConfig, ShardId, Slot, Stamp};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::{self as machine, Action, Doubt, Message, Settings};
use tensorkeel_protocol::policy::CommitTimes;
use tensorkeel_protocol::shedding::RoundTrips;
use tensorkeel_protocol::state::{Command, MAX_ENTRIES, Notice, Reply, RequestId, Verdict};
use tensorkeel_transport::{Channel, Down, Links};
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout_at};

pub(crate) use self::checkpoint_file::{CheckpointFile, SavedDirectory};
pub(crate) use self::checkpoints::Checkpoints;
use self::cutoffs::Cutoffs;
use self::health::Health;
use self::outages::Outages;
pub(crate) use self::outages::names_for;
pub(crate) use self::peek::Peek;
use self::silence::Silence;
use self::timeouts::Refusals;
pub(crate) use self::walk::walk;
use crate::clock::Clock;
use crate::history::History;
use crate::waits::{self, Cause};

type OnReply = Box<dyn FnOnce(Reply)>;
type Listener = Box<dyn Fn(&News)>;

/// This node's access to the cache directory.
pub(crate) struct Directory {
    machine: RefCell<machine::Directory>,
    clock: Clock,
    links: Rc<Links>,
    catalog: Catalog,
    waiting: RefCell<HashMap<RequestId, (Slot, OnReply)>>,
    /// The position of each shard's last reply.
    heard: RefCell<HashMap<ShardId, Stamp>>,
    listeners: RefCell<Vec<Listener>>,
    refusals: Refusals,
    /// Members without shards that answer no pings. No takeover tells of their deaths.
    silent: RefCell<BTreeSet<NodeId>>,
    /// Somebody here needs to know of them.
    pub(crate) is_silence_wanted: Cell<bool>,
    round_trips: Cell<RoundTrips>,
    /// For the next report to the coordinator.
    pub(crate) commit_times: RefCell<CommitTimes>,
    cutoffs: Cutoffs,
    silence: Silence,
    health: Health,
    outages: Outages,
    history: History,
    noted_takeovers: Cell<u64>,
    /// When a hedge is due, and word that this has changed.
    hedge_at: Cell<Option<Time>>,
    hedging_changed: Notify,
    /// No tick is planned, and word that the machine needs them again.
    is_asleep: Cell<bool>,
    awake: Notify,
}

/// What the directory tells holders unasked.
pub(crate) enum News {
    Notice(Notice),
    /// Notices about this shard may have been lost.
    Recheck(ShardConfig),
    /// This shard has a new configuration under the same owner, which has lost nothing.
    Regrouped(ShardConfig),
    /// Members have joined, restarted or been forgotten.
    Members,
    /// A member without shards has fallen silent, or is no longer so.
    Silence,
}

impl Directory {
    pub(crate) fn start(settings: Settings, clock: Clock, links: Rc<Links>, catalog: Catalog) -> Rc<Self> {
        let machine = RefCell::new(machine::Directory::new(clock.now(), settings));
        let this = Rc::new(Self {
            health: Health::new(links.clone()),
            machine,
            clock,
            links,
            catalog,
            waiting: RefCell::default(),
            heard: RefCell::default(),
            listeners: RefCell::default(),
            refusals: Refusals::default(),
            silent: RefCell::default(),
            is_silence_wanted: Cell::new(false),
            round_trips: Cell::default(),
            commit_times: RefCell::default(),
            cutoffs: Cutoffs::default(),
            silence: Silence::default(),
            outages: Outages::default(),
            history: History::default(),
            noted_takeovers: Cell::new(0),
            hedge_at: Cell::new(None),
            hedging_changed: Notify::new(),
            is_asleep: Cell::new(false),
            awake: Notify::new(),
        });
        let directory = this.clone();
        this.links.subscribe(Channel::Directory, move |from, message| {
            if matches!(message, Message::Renewed) {
                directory.note_renewal(from);
            }
            directory.drive(|machine, now| machine.handle_message(now, from, message));
        });
        let directory = this.clone();
        this.links.on_down(move |peer, down| match down {
            Down::Reset => directory.drive(|machine, _| machine.handle_reset(peer)),
            Down::Refused => {
                directory.refusals.note(peer, directory.links.pulse(peer));
                directory.drive(|machine, now| machine.handle_gone(now, peer));
            }
        });
        spawn_local(this.clone().keep_time());
        spawn_local(this.clone().hedge());
        this.watch_silence();
        this.watch_health();
        this.hear_of_outages();
        this.pass_cutoffs_on();
        this
    }

    /// The state machine, to look at. Do not hold it across an await.
    pub(crate) fn machine(&self) -> Ref<'_, machine::Directory> {
        self.machine.borrow()
    }

    /// Whether nothing that this node takes part in should change, and it is in touch with the owners.
    pub(crate) fn is_ready(&self) -> bool {
        self.machine().is_settled(self.clock.now()) && !self.has_lost_touch()
    }

    /// What has lately happened here to shards and sessions.
    pub(crate) fn history(&self) -> &History {
        &self.history
    }

    /// How promptly the shards' owners have answered.
    pub(crate) fn round_trips(&self) -> RoundTrips {
        self.round_trips.get()
    }

    /// The answer to what was asked of an owner at `asked` has reached its caller.
    pub(crate) fn note_round_trip(&self, asked: Instant) {
        let mut round_trips = self.round_trips.get();
        round_trips.note(asked.elapsed());
        self.round_trips.set(round_trips);
    }

    /// What was asked of the shard of `slot` at `asked` has been answered, or is overdue.
    fn note_wait_for(&self, slot: Slot, asked: Instant) {
        let Some(owner) = self.machine().topology().shard_at(slot).map(|it| it.owner) else { return };
        self.note_exchange(owner, asked.elapsed(), 0);
        if owner != self.links.id() && self.machine().topology().is_large() {
            self.commit_times.borrow_mut().note(owner, asked.elapsed());
        }
    }

    /// A position that the shard of `slot` is known to have passed.
    pub(crate) fn last_heard(&self, slot: Slot) -> Stamp {
        let shard = self.machine().topology().shard_at(slot).map(|it| it.shard);
        shard.and_then(|shard| self.heard.borrow().get(&shard).copied()).unwrap_or_default()
    }

    pub(crate) fn listen(&self, listener: impl Fn(&News) + 'static) {
        self.listeners.borrow_mut().push(Box::new(listener));
    }

    pub(crate) fn update(self: &Rc<Self>, update: Update) {
        let members_changed = !update.members.is_empty() || !update.forgotten.is_empty();
        self.drive(|machine, now| {
            machine.handle_update(now, update.members, &update.forgotten, &update.shards)
        });
        self.catalog.set_bystander(self.is_ward());
        if members_changed {
            self.announce(&News::Members);
        }
    }

    /// Commits `command`, and returns what `on_reply` makes of the reply.
    ///
    /// `on_reply` runs before any later reply or notice is looked at. After `Unconfirmed` it is kept, with all
    /// that it owns, and still runs once the outcome is known.
    pub(crate) async fn commit<T: 'static>(
        self: &Rc<Self>,
        slot: Slot,
        command: Command,
        deadline: Instant,
        on_reply: impl FnOnce(Reply) -> T + 'static,
    ) -> Result<T> {
        let _wait = waits::begin(Cause::Owner, self.machine().topology().shard_at(slot).map(|it| it.owner));
        self.await_recovery(slot, deadline).await?;
        if matches!(&command, Command::Session(_, op) if op.frees()) {
            Box::pin(self.await_backup(slot, deadline)).await?;
        }
        let (sender, receiver) = oneshot::channel();
        // That verdict is all that such a command asks for.
        let is_cancel = matches!(command, Command::Cancel(_));
        let asked = Instant::now();
        let id = self.machine.borrow_mut().submit(self.clock.time(asked), slot, command);
        let answer = |reply: Reply| drop(sender.send((reply.verdict, on_reply(reply))));
        self.waiting.borrow_mut().insert(id, (slot, Box::new(answer)));
        self.carry_out();
        if let Some(Ok((verdict, outcome))) = self.wait_on(slot, deadline, receiver).await {
            self.note_round_trip(asked);
            self.note_wait_for(slot, asked);
            return match verdict {
                Verdict::Cancelled if !is_cancel => Err(Error::Unconfirmed(
                    "its shard was lost, or its tenant erased, while it was under way".into(),
                )),
                Verdict::Full => Err(Error::Full(format!(
                    "a shard of the directory lists at most {MAX_ENTRIES} sessions and chunks: free some"
                ))),
                _ => Ok(outcome),
            };
        }
        let doubt = self.machine.borrow_mut().give_up(id);
        if doubt == Doubt::Unconfirmed {
            return Err(Error::Unconfirmed(self.trouble_at(slot)));
        }
        let on_reply = self.waiting.borrow_mut().remove(&id);
        drop(on_reply);
        Err(Error::Unavailable(self.trouble_at(slot)))
    }

    /// Gives the state machine an input, and carries out what follows.
    pub(crate) fn drive(self: &Rc<Self>, input: impl FnOnce(&mut machine::Directory, Time)) {
        input(&mut self.machine.borrow_mut(), self.clock.now());
        self.carry_out();
    }

    fn carry_out(self: &Rc<Self>) {
        while let Some(action) = { self.machine.borrow_mut().poll_action() } {
            match action {
                Action::Send(to, message) => {
                    if matches!(message, Message::Beat) {
                        self.note_beat(to);
                    }
                    self.links.send(to, Channel::Directory, &message)
                }
                Action::Answer(id, reply) => {
                    let caller = self.waiting.borrow_mut().remove(&id);
                    let (slot, on_reply) = caller.expect("every open request has a caller");
                    let shard = self.machine().topology().shard_at(slot).map(|it| it.shard);
                    self.heard.borrow_mut().extend(shard.map(|shard| (shard, reply.as_of)));
                    on_reply(reply);
                }
                Action::Notice(notice) => self.announce(&News::Notice(notice)),
                Action::Recheck(config) => self.announce(&News::Recheck(config)),
                Action::Regrouped(config) => self.announce(&News::Regrouped(config)),
                Action::DeclareIntent(shards) => drop(spawn_local(self.clone().declare_intent(shards))),
                Action::Swap(swaps) => drop(spawn_local(self.clone().swap(swaps))),
            }
        }
        if self.is_asleep.get() && !self.machine().is_asleep() {
            self.awake.notify_one();
        }
        let hedge_at = self.machine().poll_hedge();
        if self.hedge_at.replace(hedge_at) != hedge_at {
            self.hedging_changed.notify_one();
        }
    }

    fn announce(&self, news: &News) {
        self.listeners.borrow().iter().for_each(|listener| listener(news));
    }

    async fn keep_time(self: Rc<Self>) {
        loop {
            while self.machine().is_asleep() {
                self.is_asleep.set(true);
                self.awake.notified().await;
            }
            self.is_asleep.set(false);
            let due = self.machine().poll_timeout();
            sleep_until(self.clock.instant(due)).await;
            waits::note_timer(self.clock.instant(due));
            self.drive(machine::Directory::handle_timeout);
            self.look_for_outages();
        }
    }

    /// The timer is dropped as soon as it is needless, or it would cost the very wake-up that hedging saves.
    async fn hedge(self: Rc<Self>) {
        loop {
            let (due, changed) = (self.machine().poll_hedge(), self.hedging_changed.notified());
            let Some(due) = due else {
                changed.await;
                continue;
            };
            if timeout_at(self.clock.instant(due), changed).await.is_err() {
                self.drive(machine::Directory::handle_hedge);
            }
        }
    }
}
