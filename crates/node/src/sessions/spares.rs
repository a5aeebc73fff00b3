//! Keeps standby copies in idle memory. [`tensorkeel_protocol::spares`] decides where, and how much.
//!
//! An append only counts its bytes here, and sends an offer for each megabyte or more. No turn waits for an answer.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{NodeId, SessionId};
use tensorkeel_protocol::copies::{Role, SessionCopy};
use tensorkeel_protocol::spares::{Holding, Offer, Placement, Replication, TopUp, candidates};
use tensorkeel_transport::{Channel, Down, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

use super::Sessions;
use super::holdings::{Bytes, Tiers, covering, first_own_chunk, is_in_memory};
use crate::Config;
use crate::directory::News;
use crate::store::{Cached, Purpose};

/// A standby plans at most this often.
const ROUND: Duration = Duration::from_millis(50);
const LIST_TIMEOUT: Duration = Duration::from_secs(2);
/// This fraction of the memory is left to whatever comes, so that each append does not evict a standby copy.
const SLACK_DIVISOR: u64 = 200;
const MIN_TRACKED_SESSIONS: usize = 64;

/// The standbys of this node's sessions, and its copies of others'.
pub(crate) struct Spares {
    is_always_enabled: bool,
    is_enabled_without_drives: bool,
    sessions: Rc<Sessions>,
    links: Rc<Links>,
    placement: RefCell<Placement>,
    /// How many sessions the placement may track before those that have left are weeded out.
    tracked_limit: Cell<usize>,
    replication: RefCell<Replication>,
    round_is_due: Cell<bool>,
    /// Finding them takes a pass over all members, so they are kept until the topology changes.
    candidates: RefCell<Option<Rc<[NodeId]>>>,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Offer(Offer),
    Decline(SessionId),
}

impl Spares {
    /// Without a rate it makes no offers, and declines those of others.
    pub(crate) fn start(config: &Config, sessions: Rc<Sessions>, links: Rc<Links>) -> Rc<Self> {
        let bytes_per_s = config.spare_bytes_per_s.or(config.driveless_spare_bytes_per_s);
        let this = Rc::new(Self {
            is_always_enabled: config.spare_bytes_per_s.is_some(),
            is_enabled_without_drives: config.driveless_spare_bytes_per_s.is_some(),
            replication: RefCell::new(Replication::new(
                sessions.now(),
                bytes_per_s.unwrap_or(0),
                config.chunk_size,
            )),
            sessions,
            links,
            placement: RefCell::default(),
            tracked_limit: Cell::new(MIN_TRACKED_SESSIONS),
            round_is_due: Cell::new(false),
            candidates: RefCell::default(),
        });
        let spares = this.clone();
        this.sessions.directory.listen(move |news| {
            if !matches!(news, News::Notice(_)) {
                spares.candidates.take();
            }
        });
        let spares = this.clone();
        this.links.subscribe(Channel::Spares, move |from, message| spares.receive(from, message));
        let spares = this.clone();
        this.links.on_down(move |peer, down| {
            if down == Down::Refused {
                let exposed = spares.placement.borrow().relying_on(peer);
                exposed.iter().for_each(|session| spares.ask_another(session, peer));
            }
        });
        // A drive that has failed counts as good again until its next write, so only that tells.
        let spares = this.clone();
        this.sessions.holdings.store.disks().on_exposed(move |session, bytes| {
            spares.sessions.repeat_writes(session);
            let is_home = spares.sessions.role(session) == Some(Role::Home);
            if is_home && spares.is_allowed() && !spares.is_always_enabled {
                spares.offer(session, bytes);
            }
        });
        this
    }

    /// An engine has appended `bytes` to a session that is at home here.
    pub(crate) fn appended(self: &Rc<Self>, session: &SessionId, bytes: u64) {
        // It may have evicted, so the order of what is left matters.
        if !self.replication.borrow().is_empty() {
            self.call_round();
        }
        if self.is_enabled() {
            self.offer(session, bytes);
        }
    }

    fn offer(&self, session: &SessionId, bytes: u64) {
        let (mut placement, holdings) = (self.placement.borrow_mut(), &self.sessions.holdings);
        if placement.sessions() >= self.tracked_limit.get() {
            placement.retain(|session| holdings.with_copy(session, SessionCopy::role) == Some(Role::Home));
            self.tracked_limit.set(MIN_TRACKED_SESSIONS + 2 * placement.sessions());
        }
        let offers = holdings.with_copy(session, |copy| {
            let epoch = copy.handle().epoch;
            let own = || copy.chunks().iter().skip(first_own_chunk(copy));
            let own_bytes = || own().map(|held| u64::from(held.chunk.bytes)).sum();
            placement.grew(session, epoch, bytes, own_bytes).then(|| {
                let holders: Vec<_> = copy.sources(1).collect();
                placement.offer(session, epoch, copy.listed_bytes(), &holders, &self.candidates())
            })
        });
        self.send(offers.flatten().unwrap_or_default());
    }

    /// Whether it takes others' offers. Its own drives may work while the home's writes fail.
    fn is_allowed(&self) -> bool {
        self.is_always_enabled || self.is_enabled_without_drives
    }

    /// Whether it makes offers for all that is appended.
    fn is_enabled(&self) -> bool {
        self.is_always_enabled
            || self.is_enabled_without_drives && self.sessions.holdings.store.disks().is_driveless()
    }

    fn receive(self: &Rc<Self>, from: NodeId, message: Message) {
        match message {
            Message::Decline(session) => self.ask_another(&session, from),
            Message::Offer(offer) if !self.is_allowed() => self.decline(from, offer.session),
            Message::Offer(offer) => {
                self.sessions.holdings.set_replica(&offer.session, offer.standby);
                self.sessions.holdings.store.peers().expect_from(from, offer.bytes);
                if self.replication.borrow_mut().offered(self.sessions.now(), from, offer) {
                    self.call_round();
                }
            }
        }
    }

    fn ask_another(&self, session: &SessionId, declined: NodeId) {
        let offer = self.placement.borrow_mut().declined(session, declined, &self.candidates());
        self.send(offer);
    }

    fn candidates(&self) -> Rc<[NodeId]> {
        let find = || candidates(self.sessions.directory.machine().topology(), self.sessions.me).into();
        self.candidates.borrow_mut().get_or_insert_with(find).clone()
    }

    fn send(&self, offers: impl IntoIterator<Item = (NodeId, Offer)>) {
        for (node, offer) in offers {
            self.links.send(node, Channel::Spares, &Message::Offer(offer));
        }
    }

    fn decline(&self, home: NodeId, session: SessionId) {
        self.links.send(home, Channel::Spares, &Message::Decline(session));
    }

    fn call_round(self: &Rc<Self>) {
        if !self.round_is_due.replace(true) {
            let this = self.clone();
            spawn_local(async move {
                let due = Instant::now() + ROUND;
                sleep_until(due).await;
                this.replication.borrow_mut().note_lag(due.elapsed());
                this.round_is_due.set(false);
                this.round();
            });
        }
    }

    fn round(self: &Rc<Self>) {
        let Sessions { holdings, directory, .. } = &*self.sessions;
        let (store, now) = (&holdings.store, self.sessions.now());
        let slack_bytes = store.memory().arena().usage().capacity_bytes / SLACK_DIVISOR;
        let idle_bytes = store.available_bytes().saturating_sub(store.memory().replica_bytes() + slack_bytes);
        let seems_down = |home: NodeId| {
            let directory = directory.machine();
            directory.topology().is_deposed(home) || directory.topology().is_proved_dead(home)
        };
        let plan = self.replication.borrow_mut().plan(now, idle_bytes, |it| self.holding(it), seems_down);
        plan.ended.iter().for_each(|session| holdings.set_replica(session, false));
        plan.orphans.iter().for_each(|session| holdings.refresh(session, usize::MAX));
        plan.decline.into_iter().for_each(|(home, session)| self.decline(home, session));
        plan.top_ups.into_iter().for_each(|top_up| drop(spawn_local(self.clone().top_up(top_up))));
        if plan.is_throttled {
            self.call_round();
        }
    }

    async fn top_up(self: Rc<Self>, top_up: TopUp) {
        let fetched_bytes = self.fetch(&top_up).await;
        let held_bytes = self.holding(&top_up.session).unwrap_or_default().bytes;
        if self.replication.borrow_mut().topped_up(top_up, fetched_bytes, held_bytes) {
            self.call_round();
        }
    }

    /// Returns how much it asked peers for. It pins nothing, so a turn that needs the memory can take it at once.
    async fn fetch(&self, TopUp { session, until_bytes, .. }: &TopUp) -> u64 {
        let Ok(listing) = self.sessions.list_to_copy(session, Instant::now() + LIST_TIMEOUT).await else {
            return 0;
        };
        let holdings = &self.sessions.holdings;
        let blocks = covering(listing.chunks.iter().copied(), *until_bytes).map(|chunk| chunk.blocks).sum();
        let gathered = holdings.bring(session, blocks, Purpose::Background, Tiers::Memory);
        let coming = gathered.parts.iter().filter(|(_, bytes)| matches!(bytes, Bytes::Coming(_)));
        let fetched_bytes = coming.map(|(chunk, _)| u64::from(chunk.bytes)).sum();
        gathered.unpinned().await;
        holdings.changed(session);
        fetched_bytes
    }

    /// What is here of a session, unless it is at home here.
    fn holding(&self, session: &SessionId) -> Option<Holding> {
        self.sessions.holdings.with_copy(session, holding).unwrap_or(Some(Holding::default()))
    }
}

fn holding(copy: &SessionCopy<Cached>) -> Option<Holding> {
    let mut holding = Holding::default();
    let mut is_shared = true;
    for held in copy.chunks() {
        let Some(bytes) = held.bytes.as_ref().filter(|_| is_in_memory(held)) else { break };
        is_shared &= bytes.is_shared();
        holding.bytes += u64::from(held.chunk.bytes);
        holding.shared_bytes += if is_shared { u64::from(held.chunk.bytes) } else { 0 };
    }
    (copy.role() != Role::Home).then_some(holding)
}
