//! Empties this node while it is marked as draining, or has been told to stop. A transient node gives up only its shards.
//!
//! Engines are refused anything new, and shards, sessions and chains are handed to the nodes
//! that stay. Owners replace a draining backup by themselves, [`crate::saves`] hands over saved weights and the
//! disk tier its fragments. Whatever fails stays whole here and is tried again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use tensorkeel_catalog::Catalog;
use tensorkeel_core::engine::Remains;
use tensorkeel_core::{Error, NodeId, Result, SessionId, ShardConfig};
use tensorkeel_protocol::copies::Role;
use tensorkeel_transport::Links;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};

use crate::directory::{Directory, News};
use crate::saves::Saves;
use crate::sessions::Sessions;
use crate::steering::orders::{Order, Orders};
use crate::steering::survey::Survey;
use crate::store::Store;

const PAUSE: Duration = Duration::from_millis(50);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);
const ORDER_TIMEOUT: Duration = Duration::from_secs(120);
const SESSIONS_AT_ONCE: usize = 8;
/// How many nodes are tried for one thing in one pass.
const MAX_TRIES: usize = 8;
/// How many nodes share the sessions of one pass. If each session chose among all, each would make several new links.
const FAVOURED_TARGETS: usize = 32;
/// The hosts that leave a large cluster together spread their sessions over their share of this time, up to a limit.
/// All at once, their moves would be several times the owners' usual load.
const SPREAD_OF_ALL: Duration = Duration::from_secs(80);
const MAX_SPREAD: Duration = Duration::from_secs(8);
/// Such a host first waits to learn who else leaves. That news takes longer in a larger cluster.
const GATHERING_PER_MEMBER: Duration = Duration::from_millis(1);
const GATHERING: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_millis(1200);
/// A stop takes no longer than this, apart from last copies of weights. Kubernetes allows 30 s by default.
const STOP_TIME: Duration = Duration::from_secs(25);
/// Nor does it wait longer than this for anything further to be handed over.
pub(super) const STOP_TIMEOUT: Duration = Duration::from_secs(8);

/// This node's departure.
pub(crate) struct Drain {
    me: NodeId,
    links: Rc<Links>,
    directory: Rc<Directory>,
    store: Rc<Store>,
    sessions: Rc<Sessions>,
    saves: Rc<Saves>,
    orders: Rc<Orders>,
    survey: Rc<Survey>,
    stopping: Cell<bool>,
    changed: Notify,
    /// Who has not answered in this pass.
    silent: RefCell<HashSet<NodeId>>,
    /// The spares here of which another node has been seen to have every chunk, during this drain.
    duplicates: RefCell<HashSet<SessionId>>,
    obstacle: RefCell<Option<String>>,
    /// The most room that the last survey of this pass has found.
    most_room: Cell<Option<u64>>,
}

impl Drain {
    pub(crate) fn start(
        links: Rc<Links>,
        directory: Rc<Directory>,
        store: Rc<Store>,
        sessions: Rc<Sessions>,
        saves: Rc<Saves>,
        orders: Rc<Orders>,
        survey: Rc<Survey>,
    ) -> Rc<Self> {
        let (stopping, changed, silent, duplicates, obstacle, most_room) = Default::default();
        let me = links.id();
        let this = Rc::new(Self {
            me,
            links,
            directory,
            store,
            sessions,
            saves,
            orders,
            survey,
            stopping,
            changed,
            silent,
            duplicates,
            obstacle,
            most_room,
        });
        let drain = this.clone();
        this.directory.listen(move |news| {
            if matches!(news, News::Members) || matches!(news, News::Recheck(it) if it.owner == me) {
                drain.changed.notify_one();
            }
        });
        spawn_local(this.clone().run());
        this
    }

    /// Fails if an engine's next session or block should go to another node.
    pub(crate) fn admit(&self) -> Result<()> {
        if self.is_draining() && !self.survey.has_no_target() {
            return Err(Error::Unavailable("this node is being drained: use another".into()));
        }
        Ok(())
    }

    /// What an operator is told. It says that the node is drained only if etcd confirms that, since the tally of
    /// saved shards rests on a watch. No later record can list this node: each write compares its holders' marks.
    pub(crate) async fn confirmed_remains(&self, deadline: Instant) -> Remains {
        let remains = self.confirm(deadline).await;
        let has_all_files = !remains.is_opening_drives && self.saves.tally().unsettled_shards == 0;
        Remains { is_whole: has_all_files && self.directory.is_ready(), ..remains }
    }

    async fn confirm(&self, deadline: Instant) -> Remains {
        let remains = self.remains();
        if !remains.is_drained() {
            return remains;
        }
        if let sessions @ 1.. = self.sessions.clone().report_all_uses(deadline).await as u64 {
            let obstacle = Some("a shard has yet to hear of the last uses of sessions".into());
            return Remains { sessions, obstacle, ..remains };
        }
        match self.saves.confirm_saved_shards(deadline).await {
            Ok(saved_shards) => Remains { saved_shards, ..self.remains() },
            Err(error) => Remains {
                saved_shards: self.saves.disk().blobs() as u64,
                obstacle: Some(error.to_string()),
                ..self.remains()
            },
        }
    }

    fn remains(&self) -> Remains {
        let directory = self.directory.machine();
        Remains {
            draining: self.is_draining(),
            sessions: self.owed().len() as u64,
            shards: directory.claimed_shards() as u64,
            backup_seats: directory.backup_seats() as u64,
            saved_shards: self.saves.tally().saved_shards,
            // In this order, since a chunk that is written and drives that open both add fragments.
            unwritten_chunks: self.store.disks().unwritten_chunks(),
            is_opening_drives: !self.store.disks().is_ready(),
            fragments: self.store.disks().status().fragments,
            obstacle: self
                .obstacle
                .borrow()
                .clone()
                .or_else(|| Some(self.store.disks().obstacle()?.into()))
                .or_else(|| self.saves.obstacle()),
            incarnation: self.me.incarnation.0,
            is_whole: false,
        }
    }

    /// Lets the drain that an operator has begun evict from the others' drives. The mark may still be on its way here.
    pub(crate) async fn accept_evictions(&self, deadline: Instant) -> Result<()> {
        let is_marked = || {
            self.directory
                .machine()
                .topology()
                .member(self.me.key)
                .is_some_and(|me| me.draining && !me.stopping)
        };
        while !is_marked() {
            if Instant::now() + 2 * PAUSE >= deadline {
                return Err(Error::Unavailable("the node knows of no drain".into()));
            }
            sleep(PAUSE).await;
        }
        self.store.disks().accept_evictions();
        Ok(())
    }

    /// Hands over what is in memory, for as long as that makes progress.
    pub(crate) async fn stop(&self, catalog: &Catalog) {
        self.stopping.set(true);
        self.changed.notify_one();
        let me =
            self.directory.machine().topology().member(self.me.key).filter(|me| me.id == self.me).cloned();
        let announce = async {
            if let Some(me) = me
                && let Err(error) = catalog.set_stopping(&me, true).await
            {
                tracing::warn!(%error, "cannot announce the stop, so shards will be taken over instead");
            }
        };
        let report_uses = || self.sessions.clone().report_all_uses(Instant::now() + STOP_TIMEOUT);
        // Also now, since the stop may be cut short.
        spawn_local(report_uses());
        let emptied = async {
            let (mut least, mut since, mut sent) = (u64::MAX, Instant::now(), self.links.streamed_bytes());
            while least > 0 && since.elapsed() < STOP_TIMEOUT && !self.survey.has_no_target() {
                sleep(PAUSE).await;
                let remains = self.remains();
                // One session may take longer than the timeout.
                let is_sending = std::mem::replace(&mut sent, self.links.streamed_bytes()) < sent;
                if remains.in_memory() < least
                    || is_sending && remains.sessions > 0
                    || self.saves.is_handing_over()
                {
                    (least, since) = (remains.in_memory(), Instant::now());
                }
            }
            if least == 0 {
                report_uses().await;
            }
        };
        let is_late = async {
            let mut since = Instant::now();
            while since.elapsed() < STOP_TIME {
                sleep(PAUSE).await;
                if self.saves.is_handing_over() {
                    since = Instant::now();
                }
            }
        };
        tokio::select! {
            _ = async { tokio::join!(announce, emptied) } => {}
            () = is_late => {}
        }
        tracing::info!(remains = ?self.remains(), "stopping");
    }

    fn is_draining(&self) -> bool {
        self.stopping.get()
            || self.directory.machine().topology().member(self.me.key).is_some_and(|me| me.draining)
    }

    /// Waits until so large a `part` of a drain that `began` then is due. One that is slower anyway waits only to begin.
    async fn pace(&self, began: Instant, part: f64) {
        if self.directory.machine().topology().is_large() {
            let members = self.directory.machine().topology().members().len() as u32;
            let start = began + (GATHERING_PER_MEMBER * members).clamp(*GATHERING.start(), *GATHERING.end());
            sleep_until(start).await;
            sleep_until(start + self.spread().mul_f64(part)).await;
        }
    }

    /// The part of the drain after which its shards are due. The owners that leave together differ in that, by their keys.
    ///
    /// It is in the first half, or an owner without sessions could wait for [`STOP_TIMEOUT`], and stop with its shards.
    fn turn_for_shards(&self) -> f64 {
        f64::from(self.me.key.0 as u8) / 512.0
    }

    fn spread(&self) -> Duration {
        let machine = self.directory.machine();
        let members = || machine.topology().members();
        let others = members().filter(|it| it.draining && !it.silent && it.id != self.me).count();
        MAX_SPREAD.min(SPREAD_OF_ALL * others as u32 / members().len().max(1) as u32)
    }

    fn is_transient(&self, node: NodeId) -> bool {
        self.directory.machine().topology().member(node.key).is_some_and(|it| it.transient)
    }

    async fn run(self: Rc<Self>) {
        loop {
            self.changed.notified().await;
            let began = Instant::now();
            while self.is_draining() {
                self.pace(began, 0.0).await;
                self.silent.take();
                self.most_room.take();
                let shards = async {
                    if !self.owned().is_empty() {
                        self.pace(began, self.turn_for_shards()).await;
                    }
                    self.hand_over_shards().await
                };
                let (shards, sessions) = tokio::join!(shards, self.hand_over_sessions(began));
                let failure = sessions.and(shards).err();
                self.obstacle.replace(failure.as_ref().map(Error::to_string));
                let is_idle = failure.is_some() || self.remains().in_memory() == 0;
                sleep(if is_idle { PAUSE_AFTER_FAILURE } else { PAUSE }).await;
            }
            if self.is_transient(self.me) && !self.owned().is_empty() {
                self.silent.take();
                drop(self.hand_over_shards().await);
                sleep(PAUSE_AFTER_FAILURE).await;
                self.changed.notify_one();
            }
            self.obstacle.take();
            self.duplicates.take();
        }
    }

    /// Each goes to the node that has the fewest slots by then, of those that should own shards if any will take it.
    async fn hand_over_shards(&self) -> Result<()> {
        let slots = |config: &ShardConfig| u64::from(config.last.0 - config.shard.0.0) + 1;
        let mut owned = BTreeMap::<_, u64>::new();
        for config in self.directory.machine().topology().shards() {
            *owned.entry(config.owner).or_default() += slots(config);
        }
        let seated = self.directory.machine().topology().wanted_owners(|_| true, |_| true);
        let handovers = self.owned().into_iter().map(|config| {
            let mut targets = self.survey.targets();
            targets.retain(|target| !self.is_transient(*target));
            targets.sort_by_key(|target| {
                (
                    self.directory.seems_dead(*target),
                    !seated.contains(&target.key),
                    owned.get(target).copied(),
                )
            });
            // A dead member owns the least of all, so it may come first. The next are then tried.
            targets.first().inspect(|target| *owned.entry(**target).or_default() += slots(&config));
            self.offer(targets, move || Order::Adopt(config.clone()))
        });
        join_all(handovers).await.into_iter().try_for_each(|target| target.map(drop))
    }

    async fn hand_over_sessions(&self, began: Instant) -> Result<()> {
        let favoured = HashSet::from_iter(self.survey.targets().into_iter().take(FAVOURED_TARGETS));
        let owed = self.owed();
        let count = owed.len() as f64;
        let handovers = stream::iter(owed).enumerate().map(async |(number, session)| {
            self.pace(began, number as f64 / count).await;
            self.hand_over(session, &favoured).await
        });
        let outcomes = handovers.buffer_unordered(SESSIONS_AT_ONCE);
        outcomes.fold(Ok(()), async |first, outcome| first.and(outcome)).await
    }

    /// The sessions of which this node may have the only copy.
    fn owed(&self) -> Vec<SessionId> {
        let mut spares = if self.is_draining() { self.sessions.spares_in_memory() } else { Vec::new() };
        spares.retain(|id| !self.duplicates.borrow().contains(id));
        [self.sessions.irreplaceable(), spares].concat()
    }

    async fn hand_over(&self, id: SessionId, favoured: &HashSet<NodeId>) -> Result<()> {
        // A session can be recomputed and saved weights cannot, so they have the link first.
        if self.saves.is_handing_over() || self.is_mere_spare(&id, None).await {
            return Ok(());
        }
        let session = match self.sessions.look_up(&id, Instant::now() + ORDER_TIMEOUT).await {
            Err(Error::Miss(_)) => return Ok(()),
            session => session?,
        };
        if self.is_mere_spare(&id, Some(session.home)).await
            || self.sessions.role(&id).is_none()
            || !self.is_draining()
        {
            return Ok(());
        }
        // The terms must be as old as the record that orders the targets.
        let handoff = self.sessions.handoff(&id);
        // Whoever has a copy fetches the least. A new home that is still fetching is asked to finish,
        // and if it cannot, another node stands in for this one.
        let held = |node: &NodeId| {
            let holder = session.holders.iter().find(|holder| holder.node == *node);
            (*node == session.home, holder.map(|holder| holder.blocks))
        };
        let mut targets = self.survey.targets();
        let is_favoured = |node: &NodeId| favoured.contains(node) && !self.directory.seems_dead(*node);
        // Moves to a degraded host would soon take up all the places, and the other sessions would wait behind them.
        let is_sound = |node: &NodeId| !self.directory.machine().topology().is_degraded(*node);
        targets.sort_by_cached_key(|it| std::cmp::Reverse((is_sound(it), held(it), is_favoured(it))));
        if session.home == self.me {
            let sound = targets.iter().take_while(|it| is_sound(it)).count();
            self.prefer_capacity(&mut targets[..sound], self.sessions.bytes(&id)).await;
        }
        self.offer(targets, || Order::TakeOver(id.clone(), handoff.clone())).await?;
        self.sessions.relinquish(&id, handoff).await;
        self.duplicates.borrow_mut().insert(id);
        Ok(())
    }

    /// Whether the copy here is a spare that can be left behind. If so, that is not asked again.
    async fn is_mere_spare(&self, id: &SessionId, home: Option<NodeId>) -> bool {
        let is_mere =
            self.sessions.role(id) == Some(Role::Spare) && self.sessions.is_duplicate(id, home).await;
        self.duplicates.borrow_mut().extend(is_mere.then(|| id.clone()));
        is_mere
    }

    /// Puts first the earliest target that has ample room for `bytes`, or else the roomiest.
    async fn prefer_capacity(&self, targets: &mut [NodeId], bytes: u64) {
        // Its sessions would soon have to leave again if it had much less left than another has.
        let ample = |most: u64| bytes + most / 2;
        if let (Some(most), Some(first)) = (self.most_room.get(), targets.get(..1))
            && self.survey.ask(first).await.iter().any(|(_, room)| *room >= ample(most))
        {
            return;
        }
        let rooms = self.survey.ask(targets).await;
        let Some(&(roomiest, most)) = rooms.first() else { return };
        self.most_room.set(Some(most));
        let is_ample =
            |target: &&NodeId| rooms.iter().any(|(node, room)| node == *target && *room >= ample(most));
        let best = *targets.iter().find(is_ample).unwrap_or(&roomiest);
        targets.sort_by_key(|target| *target != best);
    }

    /// Gives an order to one of `targets` after the other, and returns the first that has carried it out.
    async fn offer(&self, targets: Vec<NodeId>, order: impl Fn() -> Order) -> Result<NodeId> {
        let mut outcome = Err(Error::Unavailable("no other node answers and is not draining".into()));
        let mut tries = 0;
        for target in targets {
            if outcome.is_ok() || tries == MAX_TRIES {
                break;
            }
            if !self.silent.borrow().contains(&target) {
                match self.orders.give(target, order(), Instant::now() + ORDER_TIMEOUT).await {
                    Some(answer) => (outcome, tries) = (answer.map(|()| target), tries + 1),
                    None => _ = self.silent.borrow_mut().insert(target),
                }
            }
        }
        outcome
    }

    fn owned(&self) -> Vec<ShardConfig> {
        self.directory
            .machine()
            .topology()
            .shards()
            .filter(|config| config.owner == self.me)
            .cloned()
            .collect()
    }
}
