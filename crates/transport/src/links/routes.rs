//! Notices that a link gets nowhere, takes it through a helper, and brings it back.
//!
//! The evidence is TCP's own: a connect that hangs, or bytes that stay unacknowledged. A peer that is paused or busy
//! still acknowledges, so that causes no relay and nothing is sent to find out.
//! A dead one refuses, but so may a firewall. A refusal therefore stands only if a helper gets no further.
//! A link is given up only once another way has been found. A change of way is a [`Down::Reset`] like any other.

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tensorkeel_core::NodeId;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::connection::{Connection, Path};
use super::peer::{Peer, Route};
use super::{Channel, Down, Links};
use crate::endpoint::Whereabouts;
use crate::relay::{self, STALL};
use crate::socket;

const SWEEPS_IN_STALL: u8 = 3;
const SWEEP: Duration = Duration::from_millis(STALL.as_millis() as u64 / SWEEPS_IN_STALL as u64);
/// A node that is cut off from everybody would otherwise search for everybody at once.
const MAX_SEARCHES: usize = 32;
const SEARCH_PAUSE: Duration = Duration::from_secs(1);
/// How long news of a death waits for a helper that says nothing. It is well within a lease.
const SECOND_OPINION: Duration = Duration::from_millis(STALL.as_millis() as u64 / 2);
/// The longest pause between searches for a peer that goes on refusing.
const SLOWEST_DOUBT: Duration = Duration::from_secs(4);
/// The direct way is tried after this long, and then ever less often.
const FIRST_RETURN: Duration = Duration::from_secs(1);
const SLOWEST_RETURN: Duration = Duration::from_secs(16);

/// The links on which something was sent that is not yet known to have left.
#[derive(Default)]
pub(super) struct Routes {
    watched: RefCell<Vec<Rc<Peer>>>,
    any_watched: Notify,
    searches: Cell<usize>,
}

/// A paused helper's kernel goes on acknowledging, so it is asked to show that it runs.
#[derive(Serialize, Deserialize)]
enum Probe {
    Ping,
    Pong,
}

impl Route {
    fn is_stalled(&self) -> bool {
        self.stuck_sweeps.get() > SWEEPS_IN_STALL
    }
}

impl Links {
    pub(super) fn start_routing(self: &Rc<Self>) {
        let this = self.this.clone();
        self.subscribe(Channel::Probe, move |from, probe| {
            if let (Probe::Ping, Some(links)) = (probe, this.upgrade()) {
                links.enqueue(&links.peer(from), Channel::Probe, &Probe::Pong);
            }
        });
        spawn_local(self.clone().sweep());
    }

    /// Something is being sent to `peer`.
    pub(super) fn watch_route(&self, peer: &Rc<Peer>) {
        if !peer.route.watched.replace(true) {
            peer.route.helper_pulse.set(peer.route.via().map_or(0, |helper| self.pulse(helper)));
            self.routes.watched.borrow_mut().push(peer.clone());
            self.routes.any_watched.notify_one();
        }
    }

    /// Connects to `peer` at `address`, or through a helper if that is slow and this is quicker.
    pub(super) async fn find_path(&self, peer: &Rc<Peer>, address: &str) -> io::Result<Path> {
        let relayed = peer.route.via().is_some();
        if relayed && self.endpoint.is_cut_from(peer.id) {
            return self.search(peer).await;
        }
        let mut direct = pin!(async { Ok(Path { socket: socket::connect(address).await?, via: None }) });
        let relay = async {
            if !relayed {
                sleep(STALL).await;
            }
            loop {
                match Box::pin(self.search(peer)).await {
                    Ok(path) => break path,
                    Err(_) => sleep(STALL).await,
                }
            }
        };
        let error: io::Error = tokio::select! {
            biased;
            direct = &mut direct => match direct {
                Ok(path) => return Ok(path),
                Err(error) => error,
            },
            path = relay => return Ok(path),
        };
        match error.kind() {
            io::ErrorKind::HostUnreachable | io::ErrorKind::NetworkUnreachable => {
                Box::pin(self.search(peer)).await
            }
            io::ErrorKind::ConnectionRefused => Box::pin(self.doubt_refusal(peer)).await.ok_or(error),
            _ => Err(error),
        }
    }

    /// A way to a peer whose address has refused. Nearly always it is dead, and others wait to hear that.
    ///
    /// So only the first refusal waits, and only for one helper unless there was a relay. All are asked behind later ones.
    async fn doubt_refusal(&self, peer: &Rc<Peer>) -> Option<Path> {
        let route = &peer.route;
        if route.via().is_some() {
            return timeout(2 * STALL, self.search(peer)).await.ok()?.ok();
        }
        if route.refusals.get() == 0 {
            route.refusals.set(1);
            return timeout(SECOND_OPINION, self.search_among(peer, 1)).await.ok()?.ok();
        }
        if !route.doubting.replace(true) {
            spawn_local(self.rc().search_behind_refusal(peer.clone()));
        }
        None
    }

    async fn search_behind_refusal(self: Rc<Self>, peer: Rc<Peer>) {
        let route = &peer.route;
        let pause = (STALL * (1 << route.refusals.get().saturating_sub(1).min(8))).min(SLOWEST_DOUBT);
        sleep(pause).await;
        if route.refusals.get() > 0 && self.endpoint.is_current(peer.id) {
            route.refusals.update(|count| count.saturating_add(1));
            if let Ok(path) = self.search(&peer).await
                && route.refusals.get() > 0
            {
                self.relink(&peer, path);
            }
        }
        route.doubting.set(false);
    }

    /// Records the way by which this node sends to `peer`, for streams too.
    pub(super) fn set_via(&self, peer: &Rc<Peer>, via: Option<NodeId>) {
        peer.route.stuck_sweeps.set(0);
        if peer.route.via.replace(via) != via {
            info!(peer = ?peer.id, helper = ?via, "a link changed its way");
            self.endpoint.set_via(peer.id, via);
        }
        if via.is_some() && !peer.route.returning.replace(true) {
            spawn_local(self.rc().return_in_time(peer.clone()));
        }
    }

    /// One timer serves all links, and only while some are in use.
    async fn sweep(self: Rc<Self>) {
        loop {
            while self.routes.watched.borrow().is_empty() {
                self.routes.any_watched.notified().await;
            }
            sleep(SWEEP).await;
            for peer in self.routes.watched.take() {
                let (route, stuck) = (&peer.route, self.stuck_sweeps(&peer));
                route.stuck_sweeps.set(stuck);
                route.watched.set(stuck > 0);
                if route.is_stalled() && !route.searching.replace(true) {
                    spawn_local(self.clone().go_around(peer.clone()));
                }
                self.routes.watched.borrow_mut().extend((stuck > 0).then_some(peer));
            }
        }
    }

    /// How many sweeps in a row, with this one, have found the same thing outstanding.
    fn stuck_sweeps(&self, peer: &Peer) -> u8 {
        let again = peer.route.stuck_sweeps.get().saturating_add(1);
        match peer.route.via() {
            Some(helper) if peer.can_send() && self.pulse(helper) == peer.route.helper_pulse.get() => {
                self.enqueue(&self.peer(helper), Channel::Probe, &Probe::Ping);
                again
            }
            Some(_) => 0,
            None if self.endpoint.is_cut_from(peer.id) && self.endpoint.is_current(peer.id) => again,
            None => peer.unacknowledged_for().map_or(0, |quiet| if quiet < SWEEP { 1 } else { again }),
        }
    }

    async fn go_around(self: Rc<Self>, peer: Rc<Peer>) {
        let generation = peer.generation();
        match self.search(&peer).await {
            Ok(path) if peer.generation() == generation && peer.route.is_stalled() => {
                self.relink(&peer, path)
            }
            _ => sleep(SEARCH_PAUSE).await,
        }
        peer.route.searching.set(false);
    }

    async fn return_in_time(self: Rc<Self>, peer: Rc<Peer>) {
        let mut pause = FIRST_RETURN;
        while peer.route.via().is_some() {
            sleep(pause).await;
            pause = (pause * 2).min(SLOWEST_RETURN);
            let Whereabouts::At(address) = self.endpoint.locate(peer.id) else { break };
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
        Connection::dial(self.rc(), peer.clone(), self.next_serial(), Some(path));
    }

    /// Ends the link and says so, whatever an injected partition would hide.
    pub(super) fn reset(&self, peer: &Peer) {
        peer.hang_up();
        peer.lost_inbound.set(false);
        peer.lost_outbound.set(false);
        self.report(peer.id, Down::Reset);
    }

    async fn search(&self, peer: &Peer) -> io::Result<Path> {
        self.search_among(peer, usize::MAX).await
    }

    /// Asks no more than the `count` likeliest helpers.
    async fn search_among(&self, peer: &Peer, count: usize) -> io::Result<Path> {
        let _search = Search::begin(&self.routes.searches).ok_or(io::ErrorKind::HostUnreachable)?;
        let helpers = self.helpers(peer).into_iter().take(count);
        let found = relay::through_any(&self.endpoint, &self.handshakes, helpers, peer.id).await;
        found.map(|(socket, helper)| Path { socket, via: Some(helper) })
    }

    /// Whom to ask, the likeliest first. The fault may be at either end, and a machine that has lost most of its
    /// links keeps those that it uses most: so those heard most recently here, and the peer's neighbours on the ring.
    /// Some at random follow, or a search that had failed would fail again.
    fn helpers(&self, to: &Peer) -> Vec<NodeId> {
        let peers = self.peers.borrow();
        let is_fit = |id: &NodeId| {
            ![to.id, self.id()].contains(id)
                && peers.get(id).is_none_or(|peer| peer.route.via().is_none())
                && !self.endpoint.is_cut_from(*id)
        };
        let mut linked: Vec<_> =
            peers.values().filter(|peer| peer.can_receive() && is_fit(&peer.id)).collect();
        linked.sort_unstable_by_key(|peer| self.reads.get().wrapping_sub(peer.pulse.get()));
        let recent = |rank: usize| linked.get(rank).map(|peer| peer.id);
        let near = self.endpoint.neighbours(to.id, |id| is_fit(&id));
        let any = linked.choose_multiple(&mut rand::rng(), 3).map(|peer| peer.id);
        recent(0).into_iter().chain(near).chain(recent(1)).chain(any).collect()
    }
}

/// One of the [`MAX_SEARCHES`].
struct Search<'a>(&'a Cell<usize>);

impl<'a> Search<'a> {
    fn begin(count: &'a Cell<usize>) -> Option<Self> {
        (count.get() < MAX_SEARCHES).then(|| {
            count.update(|count| count + 1);
            Self(count)
        })
    }
}

impl Drop for Search<'_> {
    fn drop(&mut self) {
        self.0.update(|count| count - 1);
    }
}
