//! Drives the directory's state machine with real links, a real clock and etcd. It decides nothing.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_catalog::{Catalog, Update};
use tensorkeel_core::{Error, NodeId, Result, ShardConfig, ShardId, Slot, Swap};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::{self as machine, Action, Doubt, Settings};
use tensorkeel_protocol::state::{Command, Notice, Reply, RequestId};
use tensorkeel_transport::{Channel, Down, Links};
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::clock::Clock;
use crate::history::{History, Note};

/// A shard that has not answered for this long has lost more than one member, or etcd as well. Callers
/// are better off recomputing than waiting for that.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long a further request waits for such a shard to recover, before it is refused unsent. No request waits
/// longer for a shard whose owner and a backup both refuse connections.
const STALLED_PATIENCE: Duration = Duration::from_secs(1);
const STALLED_POLL: Duration = Duration::from_millis(20);

type OnReply = Box<dyn FnOnce(Reply)>;
type Listener = Box<dyn Fn(&News)>;

/// This node's access to the cache directory.
pub(crate) struct Directory {
    machine: RefCell<machine::Directory>,
    clock: Clock,
    links: Rc<Links>,
    catalog: Catalog,
    waiting: RefCell<HashMap<RequestId, OnReply>>,
    listeners: RefCell<Vec<Listener>>,
    /// Who has lately refused a connection, and when. An open request keeps trying its whole group.
    refusals: RefCell<HashMap<NodeId, Instant>>,
    history: History,
    noted_takeovers: Cell<u64>,
    /// When a hedge is due, and word that this has changed.
    hedge_at: Cell<Option<Time>>,
    hedging_changed: Notify,
}

/// What the directory tells holders unasked.
pub(crate) enum News {
    Notice(Notice),
    /// Notices about this shard may have been lost.
    Recheck(ShardConfig),
    /// Members have joined, restarted or been forgotten.
    Members,
}

impl Directory {
    pub(crate) fn start(settings: Settings, clock: Clock, links: Rc<Links>, catalog: Catalog) -> Rc<Self> {
        let machine = RefCell::new(machine::Directory::new(clock.now(), settings));
        let this = Rc::new(Self {
            machine,
            clock,
            links,
            catalog,
            waiting: RefCell::default(),
            listeners: RefCell::default(),
            refusals: RefCell::default(),
            history: History::default(),
            noted_takeovers: Cell::new(0),
            hedge_at: Cell::new(None),
            hedging_changed: Notify::new(),
        });
        let directory = this.clone();
        this.links.subscribe(Channel::Directory, move |from, message| {
            directory.drive(|machine, now| machine.handle_message(now, from, message));
        });
        let directory = this.clone();
        this.links.on_down(move |peer, down| match down {
            Down::Reset => directory.drive(|machine, _| machine.handle_reset(peer)),
            Down::Refused => {
                directory.refusals.borrow_mut().retain(|_, at| at.elapsed() < STALLED_PATIENCE);
                directory.refusals.borrow_mut().insert(peer, Instant::now());
                directory.drive(|machine, now| machine.handle_gone(now, peer));
            }
        });
        spawn_local(this.clone().keep_time());
        spawn_local(this.clone().hedge());
        this
    }

    /// The state machine, to look at. Do not hold it across an await.
    pub(crate) fn machine(&self) -> Ref<'_, machine::Directory> {
        self.machine.borrow()
    }

    /// What has lately happened here to shards and sessions.
    pub(crate) fn history(&self) -> &History {
        &self.history
    }

    pub(crate) fn listen(&self, listener: impl Fn(&News) + 'static) {
        self.listeners.borrow_mut().push(Box::new(listener));
    }

    pub(crate) fn update(self: &Rc<Self>, update: Update) {
        let members_changed = !update.members.is_empty() || !update.forgotten.is_empty();
        self.drive(|machine, now| {
            machine.handle_update(now, update.members, &update.forgotten, &update.shards)
        });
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
        self.await_recovery(slot, deadline).await?;
        let (sender, receiver) = oneshot::channel();
        let id = self.machine.borrow_mut().submit(self.clock.now(), slot, command);
        self.waiting.borrow_mut().insert(id, Box::new(|reply| drop(sender.send(on_reply(reply)))));
        self.carry_out();
        if let Some(Ok(outcome)) = self.wait_on(slot, deadline, receiver).await {
            return Ok(outcome);
        }
        let doubt = self.machine.borrow_mut().give_up(id);
        if doubt == Doubt::Unconfirmed {
            return Err(Error::Unconfirmed(self.trouble_at(slot)));
        }
        let on_reply = self.waiting.borrow_mut().remove(&id);
        drop(on_reply);
        Err(Error::Unavailable(self.trouble_at(slot)))
    }

    /// Waits for something that depends on the shard of `slot`, for as long as that is likely to answer.
    pub(crate) async fn wait_on<T>(
        &self,
        slot: Slot,
        deadline: Instant,
        mut outcome: impl Future<Output = T> + Unpin,
    ) -> Option<T> {
        let now = Instant::now();
        let (deadline, mut until) = (deadline.min(now + PATIENCE), now + STALLED_PATIENCE);
        loop {
            match timeout_at(until.min(deadline), &mut outcome).await {
                Ok(outcome) => return Some(outcome),
                Err(_) if until >= deadline || self.is_stranded(slot) => return None,
                Err(_) => until += STALLED_POLL,
            }
        }
    }

    /// Gives the state machine an input, and carries out what follows.
    pub(crate) fn drive(self: &Rc<Self>, input: impl FnOnce(&mut machine::Directory, Time)) {
        input(&mut self.machine.borrow_mut(), self.clock.now());
        self.carry_out();
    }

    fn carry_out(self: &Rc<Self>) {
        while let Some(action) = { self.machine.borrow_mut().poll_action() } {
            match action {
                Action::Send(to, message) => self.links.send(to, Channel::Directory, &message),
                Action::Answer(id, reply) => {
                    let on_reply = self.waiting.borrow_mut().remove(&id);
                    on_reply.expect("every open request has a caller")(reply);
                }
                Action::Notice(notice) => self.announce(&News::Notice(notice)),
                Action::Recheck(config) => self.announce(&News::Recheck(config)),
                Action::DeclareIntent(shards) => drop(spawn_local(self.clone().declare_intent(shards))),
                Action::Swap(swaps) => drop(spawn_local(self.clone().swap(swaps))),
            }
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
            let due = self.machine().poll_timeout();
            sleep_until(self.clock.instant(due)).await;
            self.drive(machine::Directory::handle_timeout);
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

    async fn declare_intent(self: Rc<Self>, shards: Vec<ShardId>) {
        let records = self.catalog.declare_intent(self.links.id(), &shards).await;
        let records =
            records.inspect_err(|error| tracing::warn!(%error, "handovers wait for the metadata store"));
        self.drive(|machine, now| machine.intent_finished(now, records.as_deref().ok()));
    }

    async fn swap(self: Rc<Self>, swaps: Vec<Swap>) {
        let records = self.catalog.swap(&swaps).await;
        let records =
            records.inspect_err(|error| tracing::warn!(%error, "sealed shards wait for the metadata store"));
        let records = records.unwrap_or_default();
        for config in swaps.iter().flat_map(|swap| &swap.new).filter(|config| records.contains(config)) {
            tracing::info!(shard = %config.shard, token = ?config.token, backups = ?config.backups, "issued");
        }
        self.drive(|machine, now| machine.swap_finished(now, &records));
        self.note_new_shards(&swaps, &records);
    }

    fn note_new_shards(&self, swaps: &[Swap], records: &[ShardConfig]) {
        let mut gained = BTreeMap::<_, Vec<_>>::new();
        for Swap { old, new } in swaps.iter().filter(|swap| records.contains(&swap.new[0])) {
            if let Some(old) = old.as_ref().filter(|old| old.owner != new[0].owner) {
                gained.entry(old.owner).or_default().push(old.shard);
            }
        }
        let takeovers = self.machine().takeovers();
        let planned = self.noted_takeovers.replace(takeovers) == takeovers;
        for (from, shards) in gained {
            self.history.note(Note::Adopted { shards, from, planned });
        }
    }

    /// Keeps requests from piling up in front of a shard that is down.
    async fn await_recovery(&self, slot: Slot, deadline: Instant) -> Result<()> {
        let deadline = deadline.min(Instant::now() + STALLED_PATIENCE);
        while self.machine().stalled_for(self.clock.now(), slot) >= PATIENCE {
            if Instant::now() + STALLED_POLL > deadline {
                return Err(Error::Unavailable(self.trouble_at(slot)));
            }
            sleep(STALLED_POLL).await;
        }
        Ok(())
    }

    /// Whether the shard of `slot` can be neither sealed nor begun anew until a host returns.
    fn is_stranded(&self, slot: Slot) -> bool {
        let (machine, refusals) = (self.machine(), self.refusals.borrow());
        let Some(config) = machine.topology().shard_at(slot) else { return false };
        let is_dead = |node| machine.topology().is_proved_dead(node);
        let is_gone =
            |node| is_dead(node) || refusals.get(&node).is_some_and(|at| at.elapsed() < STALLED_PATIENCE);
        let has_lost_two = |is_lost: &dyn Fn(NodeId) -> bool| {
            is_lost(config.owner) && config.backups.iter().copied().any(is_lost)
        };
        has_lost_two(&is_gone) && !has_lost_two(&is_dead)
    }

    /// Why the shard of `slot` keeps its callers waiting, for a person.
    pub(crate) fn trouble_at(&self, slot: Slot) -> String {
        let machine = self.machine();
        let Some(config) = machine.topology().shard_at(slot) else {
            return "the directory has no shards yet, because its initial hosts have not all joined".into();
        };
        let members = config.members().filter_map(|node| machine.topology().member(node.key));
        let names: Vec<_> = members.map(|member| member.name.as_str()).collect();
        let outlook = match self.is_stranded(slot) {
            true => {
                ": its owner and a backup are down, and it is unavailable until they are back or forgotten"
            }
            false => "",
        };
        format!("no answer from shard {}, which is kept by {}{outlook}", config.shard, names.join(", "))
    }
}
