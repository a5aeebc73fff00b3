//! Moves idle sessions off this node when it is nearly full, so that it evicts none while another node has room.
//!
//! A session that has left stays as a spare, which is what is evicted first. When the whole cluster is full this
//! finds no room, no turn waits for it, and eviction takes its course.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use tensorkeel_core::{NodeId, SessionId};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use crate::room::{Claim, Room};
use crate::sessions::{Packer, Sessions};
use crate::steering::admission::{Demand, Prospect};
use crate::steering::orders::{Order, Orders};
use crate::steering::rules::Rulebook;
use crate::steering::survey::{Survey, Vacancy};

/// The name under which operators switch it.
pub(crate) const MEMORY: &str = "memory";
pub(crate) const MEMORY_PURPOSE: &str =
    "moves idle sessions off a nearly full host, instead of evicting them";

/// The fraction of the memory that is kept ready, so that turns seldom wait for a move.
const MARGIN_DIVISOR: u64 = 16;
/// Counting the room takes a search, so it is done each time that this fraction of the memory has been taken.
const STEP_DIVISOR: u64 = 128;
/// A cluster is roomy once its nodes have this many margins vacant on average.
const ROOMY_MARGINS: u64 = 3;
/// And stays so down to this many, because a backlog of turns takes memory itself.
const STILL_ROOMY_MARGINS: u64 = 2;
const MOVE_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(250);
const PAUSE_WHEN_ROOMY: Duration = Duration::from_millis(20);
/// How many sessions are considered before other nodes are asked again for their room.
const SESSIONS_PER_PASS: usize = 32;
/// And for how long moves rest on their answers. A host that was away may be back, and empty.
const ANSWERS_LAST: Duration = Duration::from_millis(100);

/// Keeps room on this node for its sessions to grow.
pub(crate) struct Relief {
    room: Rc<Room>,
    packer: Rc<Packer>,
    sessions: Rc<Sessions>,
    orders: Rc<Orders>,
    survey: Rc<Survey>,
    rules: Rc<Rulebook>,
    /// That of the calls that are waiting.
    demand: Cell<Demand>,
    /// The room is about to be counted, or has been found short.
    is_at_work: Cell<bool>,
    /// The last pass moved nothing.
    is_stuck: Cell<bool>,
    /// That pass may be long ago, or have been made when the need was less.
    is_outdated: Cell<bool>,
    /// At the last pass the cluster had memory to spare, or was about to have.
    is_roomy: Cell<bool>,
    /// At the last pass enough of that was still to come for a wait to be worth it, even with no move to make.
    is_behind: Cell<bool>,
    moves: Cell<u64>,
    is_sending: Cell<bool>,
    wanted: Notify,
    /// Ends the pause after a pass that moved nothing.
    urged: Notify,
}

impl Relief {
    pub(crate) fn start(
        room: Rc<Room>,
        packer: Rc<Packer>,
        orders: Rc<Orders>,
        survey: Rc<Survey>,
        rules: Rc<Rulebook>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            sessions: orders.sessions.clone(),
            room,
            packer,
            orders,
            survey,
            rules,
            is_at_work: Cell::new(false),
            demand: Cell::new(Demand::Bytes(0)),
            is_stuck: Cell::new(false),
            is_outdated: Cell::new(false),
            is_roomy: Cell::new(false),
            is_behind: Cell::new(false),
            moves: Cell::new(0),
            is_sending: Cell::new(false),
            wanted: Notify::new(),
            urged: Notify::new(),
        });
        spawn_local(this.clone().run());
        this
    }

    /// Sessions here have taken `bytes` more. Returns whether the room is in doubt.
    pub(crate) fn grew(&self, bytes: u64) -> bool {
        let uncounted = &self.orders.gauges.uncounted_bytes;
        uncounted.update(|uncounted| uncounted + bytes);
        if uncounted.get() >= self.room.capacity_bytes() / STEP_DIVISOR {
            uncounted.set(0);
            self.wake();
        }
        self.is_at_work.get() || self.is_stuck.get()
    }

    /// Says how much more than the margin to clear, for as long as calls are waiting.
    pub(super) fn demand(&self, demand: Option<Demand>) {
        self.demand.set(demand.unwrap_or(Demand::Bytes(0)));
        if demand.is_some() {
            self.wake();
        }
    }

    /// What the last look at the other nodes showed.
    pub(super) fn prospect(&self) -> Prospect {
        match (self.is_stuck.get() && !self.is_outdated.get(), self.is_roomy.get()) {
            (false, false) => Prospect::Tight,
            (false, true) => Prospect::Roomy,
            (true, true) if self.is_behind.get() => Prospect::Roomy,
            (true, _) => Prospect::Full,
        }
    }

    /// Whether sessions are evicted here in spite of it, as a matter of course.
    pub(super) fn overflows(&self) -> bool {
        self.room.overflows()
    }

    /// How many sessions have been moved away.
    pub(super) fn moves(&self) -> u64 {
        self.moves.get()
    }

    /// Whether another node is taking one now.
    pub(super) fn is_sending(&self) -> bool {
        self.is_sending.get()
    }

    /// Whether waiting for `bytes` may help, as far as the last look at the other nodes showed.
    pub(super) fn may_clear(&self, bytes: u64) -> bool {
        self.rules.allows(MEMORY)
            && bytes <= self.room.capacity_bytes() - self.margin()
            && self.prospect() != Prospect::Full
    }

    /// Whether `bytes` are nearly to be had once every idle session has left, and every view of one that has.
    pub(super) fn is_within_reach(&self, bytes: u64) -> bool {
        self.room.lacking(bytes, Claim::for_turn(None)) <= self.sessions.leaving_bytes() + self.margin()
    }

    /// How much of `bytes` could be had only by evicting an idle session, once all that is on its way has come.
    pub(super) fn lacking(&self, bytes: u64) -> u64 {
        if !self.rules.allows(MEMORY) {
            return 0;
        }
        let unusable = self.sessions.incoming_bytes() + self.room.stranded_bytes();
        self.room.lacking(bytes + unusable, Claim::for_turn(None).sparing_sessions())
    }

    /// The room that it tries to keep ready.
    pub(super) fn margin(&self) -> u64 {
        self.room.capacity_bytes() / MARGIN_DIVISOR
    }

    /// Has the room counted.
    pub(super) fn wake(&self) {
        self.is_at_work.set(true);
        self.wanted.notify_one();
    }

    /// A session is about to be evicted. Unless that is the rule here, the other nodes are asked afresh first.
    pub(super) fn urge(&self) {
        if !self.overflows() {
            self.is_outdated.set(true);
            self.urged.notify_waiters();
        }
    }

    async fn run(self: Rc<Self>) {
        loop {
            if self.wanted.notified().now_or_never().is_none() {
                self.is_outdated.set(true);
                self.wanted.notified().await;
            }
            self.is_stuck.update(|is_stuck| is_stuck && self.lacks(self.margin()));
            while self.lacks(self.margin()) {
                self.is_stuck.set(!self.pass().await);
                self.is_outdated.set(false);
                if self.is_stuck.get() {
                    let is_full = self.prospect() == Prospect::Full;
                    let pause = if is_full { PAUSE_WHEN_FULL } else { PAUSE_WHEN_ROOMY };
                    drop(timeout(pause, self.urged.notified()).await);
                    break;
                }
            }
            self.is_at_work.set(false);
        }
    }

    /// Returns whether any session has left, or none needs to any more.
    async fn pass(&self) -> bool {
        if self.packer.catch_up().await && !self.lacks(self.margin()) {
            return true;
        }
        let (mut rooms, mut has_moved) = (self.survey.ask(&self.survey.heirs()).await, false);
        let answered = Instant::now();
        self.take_stock(&rooms);
        let heirs_margin = self.heirs_margin();
        for session in self.sessions.idlest_homes(SESSIONS_PER_PASS) {
            let Some((heir, room)) = rooms.iter_mut().max_by_key(|(_, room)| room.bytes) else { break };
            let bytes = self.sessions.bytes(&session);
            if room.bytes < bytes + heirs_margin {
                continue;
            }
            if !self.lacks(self.margin()) || (has_moved && answered.elapsed() > ANSWERS_LAST) {
                return true;
            }
            room.bytes -= bytes;
            has_moved |= self.send_away(&session, *heir).await;
        }
        if !has_moved && !self.is_stuck.get() {
            tracing::info!(?rooms, "nearly full, and no other node takes an idle session");
        }
        has_moved
    }

    /// An heir that is left short passes another session on and keeps its own opens waiting, which is worth it only if
    /// eviction is nearer here. So the last of its room is not taken for calls that merely wait.
    fn heirs_margin(&self) -> u64 {
        let (half, least) = (self.margin() / 2, self.margin() / 8);
        if self.lacking(least) > 0 && !self.overflows() {
            least
        } else if self.lacks(half) {
            half
        } else {
            self.margin()
        }
    }

    /// Judges the cluster by these nodes and this one, which has no room itself.
    fn take_stock(&self, rooms: &[(NodeId, Vacancy)]) {
        let mean = |bytes: u64| bytes / (rooms.len() as u64 + 1);
        let vacant: u64 = rooms.iter().map(|(_, room)| room.bytes).sum();
        let leaving =
            rooms.iter().map(|(_, room)| room.leaving_bytes).sum::<u64>() + self.sessions.leaving_bytes();
        let margins = if self.is_roomy.get() { STILL_ROOMY_MARGINS } else { ROOMY_MARGINS };
        self.is_roomy.set(mean(vacant + leaving) >= margins * self.margin());
        self.is_behind.set(mean(leaving) >= self.margin() / 4);
    }

    async fn send_away(&self, session: &SessionId, heir: NodeId) -> bool {
        let order = Order::Inherit(session.clone(), self.sessions.bequest(session));
        self.is_sending.set(true);
        let has_left = self.orders.give(heir, order, Instant::now() + MOVE_PATIENCE).await == Some(Ok(()));
        self.is_sending.set(false);
        if has_left {
            self.moves.update(|moves| moves + 1);
            self.sessions.await_release(session).await;
        }
        has_left
    }

    /// Whether taking `bytes` after all that is expected would evict an idle session.
    fn lacks(&self, bytes: u64) -> bool {
        match self.demand.get() {
            Demand::Bytes(more) => {
                bytes.checked_add_signed(more).is_some_and(|bytes| self.lacking(bytes) > 0)
            }
            Demand::Endless => self.rules.allows(MEMORY),
        }
    }
}
