//! Finds a third member that reaches a peer which this node does not, and tells others whom this node reaches.
//!
//! A search is a few small messages on links that exist. A helper vouches for the peer only if that has just answered
//! it promptly. Its ping left after the asker's stuck bytes did, so a host that is slow for everybody gets no detour: it
//! answers the asker first, or the helper late.
//!
//! The peer gets at most one ping at a time from each helper, however many ask, and only its neighbours dial it for that.
//! Helpers must be prompt too, so a node that is itself slow soon has nobody to ask. No question starts a search of its own.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};
use tensorkeel_core::NodeId;
use tokio::sync::{Mutex, mpsc};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout_at};

use super::backoff::Backoff;
use super::peer::{Peer, Route};
use super::{Channel, Links};
use crate::relay::STALL;

/// A node that is itself slow or cut off would otherwise search for everybody at once.
pub(super) const MAX_SEARCHES: usize = 32;
/// How long each helper has before the next is asked too.
const HEAD_START: Duration = Duration::from_millis(40);
/// The pause after a search for one peer starts at [`STALL`], and doubles so often.
const MAX_DOUBLINGS: u32 = 3;
/// A search after this long is the first again.
const MEMORY: Duration = Duration::from_secs(8);
/// With fewer helpers than this, or after so many searches in a row, some are dialled. Later searches ask only so many.
const FEW: usize = 3;
/// Only so many members, which follow a peer on the ring, dial it to answer a question.
const DIALLERS: usize = 16;

#[derive(Serialize, Deserialize)]
enum Probe {
    Ping,
    Pong,
    Ask(NodeId),
    Reaches(NodeId, bool),
}

/// This node's searches for a way to one peer.
#[derive(Default)]
pub(super) struct Search {
    /// Callers queue here, and so share a search.
    last: Mutex<Option<Outcome>>,
    /// Those that have found nobody.
    in_vain: Backoff,
    answers: RefCell<Option<mpsc::UnboundedSender<Option<NodeId>>>>,
}

#[derive(Clone, Copy)]
struct Outcome {
    helper: Option<NodeId>,
    /// How many searches came just before it.
    repeats: u32,
    stands_until: Instant,
}

/// This node's pings of one peer.
#[derive(Default)]
pub(super) struct Pings {
    /// When the one was sent that is unanswered.
    sent: Cell<Option<Instant>>,
    /// After one that was late or lost, it counts as slow for as long again.
    slow_until: Cell<Option<Instant>>,
    answered: Cell<u32>,
    askers: RefCell<Vec<NodeId>>,
}

impl Pings {
    pub(super) fn is_unanswered(&self) -> bool {
        self.sent.get().is_some()
    }

    fn are_prompt(&self) -> bool {
        self.sent.get().is_none_or(|at| at.elapsed() < STALL)
            && self.slow_until.get().is_none_or(|until| until <= Instant::now())
    }
}

impl Route {
    fn is_direct_and_prompt(&self) -> bool {
        self.via().is_none() && !self.is_stalled() && self.pings.are_prompt()
    }
}

impl Links {
    pub(super) fn start_helping(self: &Rc<Self>) {
        let this = self.this.clone();
        self.subscribe(Channel::Probe, move |from, probe| _ = this.upgrade().map(|it| it.take(from, probe)));
        let this = self.this.clone();
        self.on_down(move |peer, _| _ = this.upgrade().map(|it| it.end_ping(peer, false)));
        let (this, (sender, mut requests)) = (self.clone(), mpsc::unbounded_channel());
        self.endpoint.helper_requests.set(sender).expect("an endpoint has one set of links");
        spawn_local(async move {
            while let Some((to, reply)) = requests.recv().await {
                let this = this.clone();
                // It outlives a caller that gives up, whose next attempt then has the outcome.
                spawn_local(async move { reply.send(this.find_helper(to).await) });
            }
        });
    }

    fn take(&self, from: NodeId, probe: Probe) {
        match probe {
            Probe::Ping => self.probe(from, &Probe::Pong),
            Probe::Pong => self.end_ping(from, true),
            Probe::Ask(about) => self.vouch(from, about),
            Probe::Reaches(about, reaches) => {
                if let Some(peer) = self.peers.borrow().get(&about)
                    && let Some(answers) = &*peer.route.search.answers.borrow()
                {
                    // A late one finds the search over.
                    let _ = answers.send(reaches.then_some(from));
                }
            }
        }
    }

    /// Waits until the next search for `peer` would be a new one.
    pub(super) async fn until_next_search(&self, peer: &Peer) {
        let last = *peer.route.search.last.lock().await;
        if let Some(last) = last {
            tokio::time::sleep_until(last.stands_until).await;
        }
    }

    /// No helper is sought for the peers that `is_written_off` names, because another node looks after them.
    pub fn write_off(&self, is_written_off: impl Fn(NodeId) -> bool + 'static) {
        assert!(self.is_written_off.set(Box::new(is_written_off)).is_ok(), "there is one judge of that");
    }

    async fn find_helper(&self, to: NodeId) -> Option<NodeId> {
        let is_sought = self.endpoint.is_current(to) && !self.is_written_off.get().is_some_and(|it| it(to));
        let peer = is_sought.then(|| self.peer(to))?;
        let mut last = peer.route.search.last.lock().await;
        let (in_vain, pulse) = (&peer.route.search.in_vain, peer.pulse.get());
        let repeats = match *last {
            Some(last) if Instant::now() < last.stands_until => return last.helper,
            _ if in_vain.is_pausing(pulse) => return None,
            Some(last) if last.stands_until.elapsed() < MEMORY || in_vain.is_failing(pulse) => {
                last.repeats.saturating_add(1)
            }
            _ => 0,
        };
        let _search = self.routes.searches.acquire().await;
        let helper = self.ask_around(&peer, repeats).await;
        if helper.is_none() {
            in_vain.note_failure(pulse);
        }
        let stands_until = Instant::now() + STALL * (1 << repeats.min(MAX_DOUBLINGS));
        last.insert(Outcome { helper, repeats, stands_until }).helper
    }

    async fn ask_around(&self, peer: &Peer, repeats: u32) -> Option<NodeId> {
        let (inbox, mut answers) = mpsc::unbounded_channel();
        peer.route.search.answers.replace(Some(inbox));
        let (mut unasked, mut unanswered) = (self.helpers(peer.id, repeats).into_iter(), 0);
        let mut deadline = Instant::now();
        loop {
            let asked = unasked.next();
            if let Some(helper) = asked {
                self.probe(helper, &Probe::Ask(peer.id));
                unanswered += 1;
                deadline = Instant::now() + if unasked.len() > 0 { HEAD_START } else { STALL };
            } else if unanswered == 0 || Instant::now() >= deadline {
                return None;
            }
            match timeout_at(deadline, answers.recv()).await {
                Ok(Some(Some(helper))) => return Some(helper),
                Ok(_) => unanswered -= 1,
                // Either it waits for the peer, or it is no use as a helper.
                Err(_) => asked.into_iter().for_each(|helper| self.ping_once(&self.peer(helper))),
            }
        }
    }

    /// Whom to ask. The fault may be at either end, and a machine that has lost most of its links keeps those that it uses
    /// most: so those heard most recently here, and the peer's neighbours on the ring. Chance keeps searches from failing alike.
    fn helpers(&self, to: NodeId, repeats: u32) -> Vec<NodeId> {
        let peers = self.peers.borrow();
        let is_fit = |id: NodeId| {
            id != to
                && peers.get(&id).is_none_or(|peer| peer.route.is_direct_and_prompt())
                && !self.endpoint.is_cut_from(id)
        };
        let mut linked = Vec::from_iter(peers.values().filter(|peer| peer.can_receive() && is_fit(peer.id)));
        linked.sort_unstable_by_key(|peer| self.reads.get().wrapping_sub(peer.pulse.get()));
        let recent = |rank: usize| linked.get(rank).map(|peer| peer.id);
        let may_dial = linked.len() < FEW || repeats as usize >= FEW;
        let mut near = self.endpoint.neighbours(to, is_fit);
        near.retain(|id| may_dial || linked.iter().any(|peer| peer.id == *id));
        let any = linked.choose_multiple(&mut rand::rng(), FEW + 2).map(|peer| peer.id);
        let mut helpers = Vec::new();
        for id in recent(0).into_iter().chain(near).chain(recent(1)).chain(any) {
            helpers.extend((!helpers.contains(&id)).then_some(id));
        }
        helpers.truncate(2 * FEW + 1);
        if repeats > 0 {
            helpers.shuffle(&mut rand::rng());
        }
        helpers.truncate(if repeats as usize > FEW { FEW } else { usize::MAX });
        helpers
    }

    fn vouch(&self, asker: NodeId, about: NodeId) {
        let is_linked = self.peers.borrow().get(&about).is_some_and(|peer| peer.can_send());
        let is_in_reach = about != self.id()
            && !self.endpoint.is_cut_from(about)
            && (is_linked || self.endpoint.is_current(about) && self.endpoint.steps_from(about) <= DIALLERS);
        match is_in_reach.then(|| self.peer(about)).filter(|peer| peer.route.is_direct_and_prompt()) {
            Some(peer) => {
                peer.route.pings.askers.borrow_mut().push(asker);
                self.ping_once(&peer);
            }
            None => self.probe(asker, &Probe::Reaches(about, false)),
        }
    }

    /// Has another node show that it runs. However many callers wait for that, it gets one message until it has answered.
    pub fn ping(&self, peer: NodeId) {
        if peer != self.id() {
            let peer = self.peer(peer);
            self.watch_route(&peer);
            self.ping_once(&peer);
        }
    }

    /// A number that changes whenever `peer` has answered a [ping](Self::ping).
    pub fn pongs(&self, peer: NodeId) -> u32 {
        self.peers.borrow().get(&peer).map_or(0, |peer| peer.route.pings.answered.get())
    }

    pub(super) fn ping_once(&self, peer: &Peer) {
        if !peer.route.pings.is_unanswered() {
            peer.route.pings.sent.set(Some(Instant::now()));
            self.probe(peer.id, &Probe::Ping);
        }
    }

    fn end_ping(&self, id: NodeId, is_answered: bool) {
        let Some(peer) = self.peers.borrow().get(&id).cloned() else { return };
        peer.route.pings.answered.update(|count| count.wrapping_add(is_answered.into()));
        let Some(sent) = peer.route.pings.sent.take() else { return };
        let is_prompt = is_answered && sent.elapsed() < STALL;
        let penalty = sent.elapsed().clamp(STALL, STALL * (1 << MAX_DOUBLINGS));
        peer.route.pings.slow_until.set((!is_prompt).then(|| Instant::now() + penalty));
        for asker in peer.route.pings.askers.take() {
            self.probe(asker, &Probe::Reaches(id, is_prompt && peer.route.via().is_none()));
        }
    }

    /// Unlike other messages, these leave their link unwatched.
    fn probe(&self, to: NodeId, probe: &Probe) {
        self.echo(to, Channel::Probe, probe);
    }
}
