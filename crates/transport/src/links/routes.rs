//! Notices that a link gets nowhere, takes it through a helper, and brings it back.
//!
//! The suspicion is TCP's own: a connect that hangs, or bytes that stay unacknowledged. A peer that is paused or busy
//! still acknowledges, so nothing is sent to find that out. Whether the link is at fault is for `helpers` to say.
//! A link is given up only once another way has been found. A change of way is a [`Down::Reset`] like any other.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::NodeId;
use tokio::sync::{Notify, Semaphore};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::info;

use super::connection::Connection;
use super::helpers::MAX_SEARCHES;
use super::peer::{Peer, Route};
use super::{Down, Links};
use crate::endpoint::Whereabouts;
use crate::relay::{self, Path, STALL};
use crate::socket;

const SWEEPS_IN_STALL: u8 = 3;
const SWEEP: Duration = Duration::from_millis(STALL.as_millis() as u64 / SWEEPS_IN_STALL as u64);
/// By then TCP repeats itself so rarely that a new connection finds the end of a fault sooner. A stalled link gets
/// one attempt at a time, which lasts this long.
const BACKED_OFF_SWEEPS: u8 = 4 * SWEEPS_IN_STALL;
const REDIAL: Duration = Duration::from_secs(2);
/// The direct way is tried after this long, and then ever less often.
const FIRST_RETURN: Duration = Duration::from_secs(1);
const SLOWEST_RETURN: Duration = Duration::from_secs(16);

/// The links on which something was sent that is not yet known to have left.
pub(super) struct Routes {
    watched: RefCell<Vec<Rc<Peer>>>,
    any_watched: Notify,
    pub(super) searches: Semaphore,
}

impl Default for Routes {
    fn default() -> Self {
        Self {
            watched: RefCell::default(),
            any_watched: Notify::new(),
            searches: Semaphore::new(MAX_SEARCHES),
        }
    }
}

impl Route {
    pub(super) fn is_stalled(&self) -> bool {
        self.stuck_sweeps.get() > SWEEPS_IN_STALL
    }

    /// Both ends keep a new detour for a while. If the last did not cure the link, that is four times as long as then.
    fn hold_detour(&self) {
        let last = self.hold.get().filter(|(until, _)| until.elapsed() < SLOWEST_RETURN);
        let time = last.map_or(STALL, |(_, time)| SLOWEST_RETURN.min(time * 4));
        self.hold.set(Some((Instant::now() + time, time)));
    }

    fn is_held(&self) -> bool {
        self.via().is_some() && self.hold.get().is_some_and(|(until, _)| Instant::now() < until)
    }
}

impl Links {
    /// Something is being sent to `peer`.
    pub(super) fn watch_route(&self, peer: &Rc<Peer>) {
        if !peer.route.watched.replace(true) {
            self.routes.watched.borrow_mut().push(peer.clone());
            self.routes.any_watched.notify_one();
        }
    }

    /// Connects to `peer` at `address`, or through a helper if that is slow and this is quicker.
    pub(super) async fn find_path(&self, peer: &Rc<Peer>, address: &str) -> io::Result<Path> {
        let (endpoint, route) = (&*self.endpoint, &peer.route);
        if route.via().is_some() && endpoint.is_cut_from(peer.id) {
            return relay::around(endpoint, &self.handshakes, peer.id).await;
        }
        let head_start = if route.via().is_some() { Duration::ZERO } else { STALL };
        relay::connect(endpoint, &self.handshakes, peer.id, address, head_start, || route.watched.get()).await
    }

    /// Records the way by which this node sends to `peer`, for streams too.
    pub(super) fn set_via(&self, peer: &Rc<Peer>, via: Option<NodeId>) {
        peer.route.stuck_sweeps.set(0);
        if peer.route.via.replace(via) != via {
            info!(peer = ?peer.id, helper = ?via, "a link changed its way");
            self.endpoint.set_via(peer.id, via);
            if via.is_some() {
                peer.route.hold_detour();
            }
        }
        if via.is_some() && !peer.route.returning.replace(true) {
            spawn_local(self.rc().return_in_time(peer.clone()));
        }
    }

    /// One timer serves all links, and only while some are in use.
    pub(super) async fn sweep(self: Rc<Self>) {
        loop {
            while self.routes.watched.borrow().is_empty() {
                self.routes.any_watched.notified().await;
            }
            sleep(SWEEP).await;
            for peer in self.routes.watched.take() {
                let (route, stuck) = (&peer.route, self.stuck_sweeps(&peer));
                route.stuck_sweeps.set(stuck);
                route.watched.set(stuck > 0);
                if route.is_stalled()
                    && !route.is_held()
                    && !peer.is_dialling()
                    && !route.searching.replace(true)
                {
                    spawn_local(self.clone().go_around(peer.clone()));
                }
                self.routes.watched.borrow_mut().extend((stuck > 0).then_some(peer));
            }
        }
    }

    /// How many sweeps in a row, with this one, have found the same thing outstanding.
    fn stuck_sweeps(&self, peer: &Rc<Peer>) -> u8 {
        let again = peer.route.stuck_sweeps.get().saturating_add(1);
        let stuck_for = |quiet| if quiet < SWEEP { 1 } else { again };
        match peer.route.via() {
            _ if peer.is_dialling() => again,
            Some(_) if !peer.can_send() => 0,
            // TCP vouches only for the way to the helper, and a paused helper's kernel goes on acknowledging.
            Some(_) if again == 1 => {
                self.ping_once(peer);
                again
            }
            Some(_) if !peer.route.pings.is_unanswered() => 0,
            // The ping or its answer may be behind a long message.
            Some(_)
                if peer.route.partial_pulse.replace(peer.partial_pulse.get()) != peer.partial_pulse.get() =>
            {
                1
            }
            Some(_) => peer.unacknowledged_for().map_or(again, stuck_for),
            None if self.endpoint.is_cut_from(peer.id) && self.endpoint.is_current(peer.id) => again,
            None => peer.unacknowledged_for().map_or(0, stuck_for),
        }
    }

    async fn go_around(self: Rc<Self>, peer: Rc<Peer>) {
        let (endpoint, route, generation) = (&*self.endpoint, &peer.route, peer.generation());
        let is_stalled = || peer.generation() == generation && route.is_stalled();
        let has_backed_off = route.stuck_sweeps.get() > BACKED_OFF_SWEEPS && !endpoint.is_cut_from(peer.id);
        let (dials, began) = (has_backed_off || route.via().is_some(), Instant::now());
        let path = async {
            match endpoint.locate(peer.id) {
                Whereabouts::At(address) if dials => {
                    timeout(REDIAL, self.find_path(&peer, &address)).await.ok()?.ok()
                }
                _ => {
                    let helper = endpoint.find_helper(peer.id).await.filter(|_| is_stalled())?;
                    relay::through(endpoint, &self.handshakes, helper, peer.id).await.ok()
                }
            }
        };
        match path.await.filter(|_| is_stalled()) {
            Some(path) => self.relink(&peer, path),
            None if dials => sleep_until(began + REDIAL).await,
            None => {}
        }
        if !dials {
            self.until_next_search(&peer).await;
        }
        route.searching.set(false);
    }

    async fn return_in_time(self: Rc<Self>, peer: Rc<Peer>) {
        let mut pause = FIRST_RETURN;
        while peer.route.via().is_some() {
            sleep(pause).await;
            pause = (pause * 2).min(SLOWEST_RETURN);
            let Whereabouts::At(address) = self.endpoint.locate(peer.id) else { break };
            if peer.route.is_held() {
                pause = FIRST_RETURN;
                continue;
            }
            let direct = socket::connect(&address).await;
            match direct {
                _ if peer.route.via().is_none() || self.endpoint.is_cut_from(peer.id) => {}
                Ok(socket) => self.relink(&peer, Path { socket, via: None }),
                Err(_) if !peer.can_send() => break,
                Err(_) => {}
            }
        }
        self.set_via(&peer, None);
        peer.route.returning.set(false);
    }

    /// The link with `peer` is being closed, and word of that may not get there.
    pub(super) fn note_half_open(&self, peer: &Rc<Peer>) {
        peer.route.is_half_open.set(true);
        if !peer.route.redialling.replace(true) {
            spawn_local(self.rc().redial(peer.clone()));
        }
    }

    /// Mostly the peer is dead, so no helper is asked and no failure is reported.
    async fn redial(self: Rc<Self>, peer: Rc<Peer>) {
        let is_needed =
            || peer.route.is_half_open.get() && !peer.can_send() && !self.endpoint.is_cut_from(peer.id);
        let mut pause = FIRST_RETURN;
        while peer.route.is_half_open.get() {
            sleep(pause).await;
            pause = (pause * 2).min(SLOWEST_RETURN);
            let Whereabouts::At(address) = self.endpoint.locate(peer.id) else { break };
            if is_needed()
                && let Ok(socket) = socket::connect(&address).await
                && is_needed()
                && self.endpoint.is_current(peer.id)
            {
                self.relink(&peer, Path { socket, via: None });
            }
        }
        peer.route.redialling.set(false);
    }

    /// Dials at once, even with nothing to send, so that the peer learns of the loss and of the new way.
    fn relink(&self, peer: &Rc<Peer>, path: Path) {
        self.reset(peer);
        self.set_via(peer, path.via);
        self.watch_route(peer);
        Connection::dial(self.rc(), peer.clone(), self.next_serial(), Some(path));
    }

    /// Ends the link and says so, whatever an injected partition would hide.
    pub(super) fn reset(&self, peer: &Peer) {
        peer.hang_up();
        peer.lost_inbound.set(false);
        peer.lost_outbound.set(false);
        self.report(peer.id, Down::Reset);
    }
}
