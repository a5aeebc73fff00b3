//! Keeps spare copies with idle memory, bandwidth and processors. [`tensorkeel_protocol::spares`] decides which.
//!
//! An append only counts its bytes here, and sends offers for each megabyte or more. No turn waits for an answer.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{Error, NodeId, Result, SessionId};
use tensorkeel_protocol::copies::{Role, SessionCopy};
use tensorkeel_protocol::spares::{Budget, Holding, Intake, Offer, Outreach, quick_bytes};
use tensorkeel_transport::{Channel, Down, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::Sessions;
use super::holdings::{Tiers, covering, is_resident};
use crate::processors::lull;
use crate::store::{Cached, Purpose};

/// Offers are weighed at most this often.
const ROUND: Duration = Duration::from_millis(100);
const MAX_FETCHES: usize = 2;
const LIST_TIMEOUT: Duration = Duration::from_secs(2);
/// The share of memory that is left to whatever comes, so that each append does not evict a planned spare.
const SLACK: f64 = 0.03;
/// The part of that share which standbys may keep, once they are here.
const GRACE: f64 = 0.02;
/// How much is fetched before looking again whether the machine is busy: a few milliseconds' worth.
const MAX_STEP_BYTES: u64 = 16 << 20;
const MIN_WARDS: usize = 64;

/// When a node fetches spare copies that nobody has asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SpareCopies {
    /// It neither offers nor fetches any.
    Never,
    /// At moments when most of the machine's processors are idle.
    WhenIdle,
    /// However busy the machine is.
    Always,
}

/// This node's offers to others, and its spares of theirs.
pub(crate) struct Spares {
    when: SpareCopies,
    sessions: Rc<Sessions>,
    links: Rc<Links>,
    outreach: RefCell<Outreach>,
    /// How many sessions the outreach may track before those that have left are weeded out.
    ward_limit: Cell<usize>,
    intake: RefCell<Intake>,
    round_is_due: Cell<bool>,
    queue: RefCell<VecDeque<(SessionId, u64)>>,
    fetching: RefCell<HashSet<SessionId>>,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Offer(Offer),
    Decline(SessionId),
}

impl SpareCopies {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        match text {
            "never" => Some(Self::Never),
            "when-idle" => Some(Self::WhenIdle),
            "always" => Some(Self::Always),
            _ => None,
        }
    }
}

impl Spares {
    pub(crate) fn start(when: SpareCopies, sessions: Rc<Sessions>, links: Rc<Links>) -> Rc<Self> {
        let quick_bytes = quick_bytes(links.bytes_per_s());
        let this = Rc::new(Self {
            when,
            sessions,
            links,
            outreach: RefCell::new(Outreach::new(quick_bytes)),
            ward_limit: Cell::new(MIN_WARDS),
            intake: RefCell::new(Intake::new(quick_bytes)),
            round_is_due: Cell::new(false),
            queue: RefCell::default(),
            fetching: RefCell::default(),
        });
        let spares = this.clone();
        this.links.subscribe(Channel::Spares, move |from, message| spares.receive(from, message));
        let spares = this.clone();
        this.links.on_down(move |peer, down| {
            if down == Down::Refused {
                let orphans = spares.outreach.borrow().relying_on(peer, &spares.peers());
                orphans.iter().for_each(|session| spares.ask_another(session, peer));
            }
        });
        this
    }

    /// An engine has appended `bytes` to a session that is at home here.
    pub(crate) fn appended(self: &Rc<Self>, session: &SessionId, bytes: u64) {
        let (mut outreach, holdings) = (self.outreach.borrow_mut(), &self.sessions.holdings);
        if outreach.sessions() >= self.ward_limit.get() {
            outreach.retain(|session| holdings.with_copy(session, SessionCopy::role) == Some(Role::Home));
            self.ward_limit.set(MIN_WARDS + 2 * outreach.sessions());
        }
        if self.when == SpareCopies::Never || !outreach.grew(session, bytes) {
            return;
        }
        let offers = holdings.with_copy(session, |copy| {
            let bytes = copy.listed_bytes();
            let holders: Vec<_> = copy.sources(1).collect();
            // This node, too, will want to know the session's pace once it has left.
            self.weigh(self.sessions.me, Offer { session: session.clone(), bytes, standby: false });
            outreach.offer(session, copy.handle().epoch, bytes, &holders, &self.peers())
        });
        self.send(offers.unwrap_or_default());
    }

    fn receive(self: &Rc<Self>, from: NodeId, message: Message) {
        match message {
            Message::Decline(session) => self.ask_another(&session, from),
            Message::Offer(offer) => {
                if self.outreach.borrow().has_heads(offer.bytes, || self.peers().len()) {
                    self.sessions.holdings.store.peers().expect_from(from);
                }
                self.weigh(from, offer);
            }
        }
    }

    fn weigh(self: &Rc<Self>, home: NodeId, offer: Offer) {
        if self.intake.borrow_mut().offered(home, offer) {
            self.call_round();
        }
    }

    fn ask_another(&self, session: &SessionId, declined: NodeId) {
        let offers = self.outreach.borrow_mut().declined(session, declined, &self.peers());
        self.send(offers);
    }

    fn send(&self, offers: Vec<(NodeId, Offer)>) {
        for (node, offer) in offers {
            self.links.send(node, Channel::Spares, &Message::Offer(offer));
        }
    }

    fn call_round(self: &Rc<Self>) {
        if !self.round_is_due.replace(true) {
            let this = self.clone();
            spawn_local(async move {
                sleep(ROUND).await;
                this.round_is_due.set(false);
                this.round();
            });
        }
    }

    fn round(self: &Rc<Self>) {
        let holdings = &self.sessions.holdings;
        let budget = if self.when == SpareCopies::Never { Budget::default() } else { self.budget() };
        let holding =
            |session: &SessionId| holdings.with_copy(session, holding).unwrap_or(Some(Holding::default()));
        let seems_down = |home| self.sessions.directory.machine().topology().is_deposed(home);
        let plan = self.intake.borrow_mut().plan(budget, holding, seems_down);
        holdings.keep_replicas(plan.keep);
        for (home, session) in plan.decline {
            self.links.send(home, Channel::Spares, &Message::Decline(session));
        }
        self.queue.replace(plan.fetch.into());
        self.start_fetches();
    }

    /// The memory that nothing but spares has a claim to.
    fn budget(&self) -> Budget {
        let memory = self.sessions.holdings.store.memory();
        let capacity_bytes = memory.arena().usage().capacity_bytes;
        let taken_bytes = capacity_bytes.saturating_sub(memory.available_bytes());
        let up_to = |share: f64| ((capacity_bytes as f64 * share) as u64).saturating_sub(taken_bytes);
        let bytes = up_to(1.0 - SLACK);
        Budget { bytes, grace_bytes: up_to(1.0 - SLACK + GRACE) - bytes }
    }

    fn held_bytes(&self, session: &SessionId) -> u64 {
        self.sessions.holdings.with_copy(session, holding).flatten().unwrap_or_default().bytes
    }

    fn start_fetches(self: &Rc<Self>) {
        while self.fetching.borrow().len() < MAX_FETCHES
            && let Some((session, bytes)) = self.queue.borrow_mut().pop_front()
        {
            if self.fetching.borrow_mut().insert(session.clone()) {
                spawn_local(self.clone().top_up(session, bytes));
            }
        }
    }

    async fn top_up(self: Rc<Self>, session: SessionId, bytes: u64) {
        // If the session lives on, its home offers it again when it has grown.
        match self.fetch(&session, bytes).await {
            Ok(()) => self.call_round(),
            Err(_) => self.intake.borrow_mut().fell_short(&session, self.held_bytes(&session)),
        }
        self.fetching.borrow_mut().remove(&session);
        self.start_fetches();
    }

    /// Extends the copy step by step. It pins nothing, so that a turn which needs the room can take it at once.
    async fn fetch(&self, session: &SessionId, bytes: u64) -> Result<()> {
        let holdings = &self.sessions.holdings;
        let step = MAX_STEP_BYTES
            .min((holdings.store.memory().arena().usage().capacity_bytes as f64 * SLACK) as u64);
        self.await_leisure().await;
        let listing = self.sessions.list(session, Instant::now() + LIST_TIMEOUT).await?;
        let chunks = |bytes| covering(listing.chunks.iter().copied(), bytes);
        while let before = self.held_bytes(session)
            && before < bytes
        {
            let blocks = chunks(bytes.min(before + step.max(1))).map(|chunk| chunk.blocks).sum();
            holdings
                .gather_from(session, chunks(before).count(), blocks, Purpose::Background, Tiers::Memory)
                .unpinned()
                .await;
            holdings.changed(session);
            if self.held_bytes(session) <= before {
                return Err(Error::Miss(format!("no more of {session} can be had")));
            }
            self.await_leisure().await;
        }
        Ok(())
    }

    async fn await_leisure(&self) {
        if self.when == SpareCopies::WhenIdle {
            lull().await;
        }
    }

    /// The nodes on other hosts that take new work.
    fn peers(&self) -> Vec<NodeId> {
        let directory = self.sessions.directory.machine();
        let host = directory.topology().member(self.sessions.me.key).map(|member| &member.host);
        let peers =
            directory.topology().members().filter(|member| Some(&member.host) != host && !member.draining);
        peers.map(|member| member.id).collect()
    }
}

/// What is here of a copy, unless the session is at home here.
fn holding(copy: &SessionCopy<Cached>) -> Option<Holding> {
    let mut holding = Holding::default();
    let mut is_shared = true;
    for held in copy.chunks() {
        let Some(bytes) = held.bytes.as_ref().filter(|_| is_resident(held)) else { break };
        is_shared &= bytes.is_shared();
        holding.bytes += u64::from(held.chunk.bytes);
        holding.shared_bytes += if is_shared { u64::from(held.chunk.bytes) } else { 0 };
    }
    (copy.role() != Role::Home).then_some(holding)
}
