//! Moves idle sessions off this node when it is nearly full, so that it evicts none while another node has room.
//!
//! A session that has left stays as a spare, which is what is evicted first. When the whole cluster is full this
//! finds no room, no turn waits for it, and eviction takes its course.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{NodeId, SessionId};

use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use crate::room::{Claim, Room, Tier};
use crate::sessions::Sessions;
use crate::steering::orders::{Order, Orders};
use crate::steering::rules::Rulebook;
use crate::steering::survey::Survey;

/// The name under which operators switch it.
pub(crate) const MEMORY: &str = "memory";
pub(crate) const MEMORY_PURPOSE: &str =
    "moves idle sessions off a nearly full host, instead of evicting them";

/// The fraction of the memory that is kept ready, so that turns seldom wait for a move. They do once half of it is gone.
const MARGIN_DIVISOR: u64 = 16;
/// Counting the room takes a search, so it is done each time that this fraction of the memory has been taken.
const STEP_DIVISOR: u64 = 128;
/// How long a turn waits for other sessions to leave.
const PATIENCE: Duration = Duration::from_millis(500);
const MOVE_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);
/// How many sessions are considered before other nodes are asked again for their room.
const SESSIONS_PER_PASS: usize = 32;

/// Keeps room on this node for its sessions to grow.
pub(crate) struct Relief {
    room: Rc<Room>,
    sessions: Rc<Sessions>,
    orders: Rc<Orders>,
    survey: Rc<Survey>,
    rules: Rc<Rulebook>,
    capacity_bytes: u64,
    /// What the turns that are waiting will take.
    expected_bytes: Cell<u64>,
    /// The room is about to be counted, or has been found short.
    is_at_work: Cell<bool>,
    /// The last pass moved nothing, so the next is not worth waiting for.
    is_stuck: Cell<bool>,
    wanted: Notify,
    /// A session has left, or a pass has ended.
    progress: Notify,
}

impl Relief {
    pub(crate) fn start(
        room: Rc<Room>,
        orders: Rc<Orders>,
        survey: Rc<Survey>,
        rules: Rc<Rulebook>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            sessions: orders.sessions.clone(),
            capacity_bytes: room.store().usage().capacity_bytes,
            room,
            orders,
            survey,
            rules,
            is_at_work: Cell::new(false),
            expected_bytes: Cell::new(0),
            is_stuck: Cell::new(false),
            wanted: Notify::new(),
            progress: Notify::new(),
        });
        spawn_local(this.clone().run());
        this
    }

    /// Sessions here have taken `bytes` more. Returns whether the room is in doubt.
    pub(crate) fn grew(&self, bytes: u64) -> bool {
        let uncounted = &self.orders.gauges.uncounted_bytes;
        uncounted.update(|uncounted| uncounted + bytes);
        if uncounted.get() >= self.capacity_bytes / STEP_DIVISOR {
            uncounted.set(0);
            self.is_at_work.set(true);
            self.wanted.notify_one();
        }
        self.is_at_work.get()
    }

    /// Waits, if that is likely to help, until taking `bytes` would evict no session.
    pub(crate) async fn make_way(&self, bytes: u64, deadline: Instant) {
        if !self.grew(bytes) || self.is_stuck.get() || bytes > self.capacity_bytes - self.margin() {
            return;
        }
        self.expected_bytes.update(|expected| expected + bytes);
        let cleared = async {
            while !self.is_stuck.get() && self.lacks(self.margin() / 2) {
                self.is_at_work.set(true);
                self.wanted.notify_one();
                self.progress.notified().await;
            }
        };
        if timeout_at(deadline.min(Instant::now() + PATIENCE), cleared).await.is_err() {
            tracing::warn!(bytes, "idle sessions are leaving too slowly, and may be evicted");
        }
        self.expected_bytes.update(|expected| expected - bytes);
    }

    async fn run(self: Rc<Self>) {
        loop {
            self.wanted.notified().await;
            self.is_stuck.update(|is_stuck| is_stuck && self.lacks(self.margin()));
            while self.lacks(self.margin()) {
                self.is_stuck.set(!self.pass().await);
                self.progress.notify_waiters();
                if self.is_stuck.get() {
                    sleep(PAUSE_AFTER_FAILURE).await;
                    break;
                }
            }
            self.is_at_work.set(false);
            self.progress.notify_waiters();
        }
    }

    /// Returns whether any session has left, or none needs to any more.
    async fn pass(&self) -> bool {
        let idle = self.sessions.idlest_homes(SESSIONS_PER_PASS);
        if idle.is_empty() {
            return false;
        }
        let (mut rooms, mut has_moved) = (self.survey.ask(&self.survey.heirs()).await, false);
        // An heir that is left short passes another session on, which is worth it only if eviction is near here.
        let heirs_margin = self.margin() / if self.lacks(self.margin() / 2) { 2 } else { 1 };
        for session in idle {
            let Some((heir, room)) = rooms.iter_mut().max_by_key(|(_, room)| *room) else { break };
            let bytes = self.sessions.bytes(&session);
            if *room < bytes + heirs_margin {
                continue;
            }
            if !self.lacks(self.margin()) {
                return true;
            }
            *room -= bytes;
            has_moved |= self.send_away(&session, *heir).await;
            self.progress.notify_waiters();
        }
        if !has_moved && !self.is_stuck.get() {
            tracing::info!(?rooms, "nearly full, and no other node takes an idle session");
        }
        has_moved
    }

    async fn send_away(&self, session: &SessionId, heir: NodeId) -> bool {
        let order = Order::Inherit(session.clone(), self.sessions.bequest(session));
        let has_left = self.orders.give(heir, order, Instant::now() + MOVE_PATIENCE).await == Some(Ok(()));
        if has_left {
            self.sessions.await_release(session).await;
        }
        has_left
    }

    /// Whether taking `bytes` after all that is expected would evict an idle session.
    fn lacks(&self, bytes: u64) -> bool {
        let claim = Claim { up_to: Tier::Put, session: None };
        let expected = self.expected_bytes.get() + self.sessions.incoming_bytes();
        self.rules.allows(MEMORY) && !self.room.could_make(expected + bytes, claim)
    }

    fn margin(&self) -> u64 {
        self.capacity_bytes / MARGIN_DIVISOR
    }
}
