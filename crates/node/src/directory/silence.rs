//! Pings the members that own no shard. The death of any other shows as a takeover.
//!
//! In a small cluster they are few, and every node that needs to know pings them all. In a large one each is the *ward* of
//! one owner, which marks its silence in etcd: one node notices, all learn, and the ward only answers. Either is a hint.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{Member, NodeId};
use tensorkeel_transport::{Channel, Down};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use super::{Directory, News};

const INTERVAL: Duration = Duration::from_secs(1);
/// Counted in pings and not in time, so that a pause of this node is not blamed on others. For a mark, the lease comes on top.
const SILENT_PINGS: u32 = 2;
/// One that this node has never heard may be starting, with thousands of others.
const FIRST_PINGS: u32 = 5;
/// Each mark costs every node some work, which starves more of them. So a ward that comes back is given twice as long.
const MAX_DOUBLINGS: u32 = 3;
/// A ward that misses its pings asks so many owners itself, since the fault may be its watcher's.
const OWNERS_ASKED: usize = 3;
/// Each session that moves leaves a link between two wards. They are closed after one to two of these, or all would be linked.
const IDLE_LINK_TIME: Duration = Duration::from_mins(2);

/// Both ends of the watch.
#[derive(Default)]
pub(super) struct Silence {
    watched: RefCell<BTreeMap<NodeId, Watch>>,
    is_marking: Cell<bool>,
    /// This node may have become an owner.
    has_news: Notify,
    /// Word from another node's watch, and whether there has been some lately.
    heard: Notify,
    is_in_touch: Cell<bool>,
    pinged: Notify,
}

#[derive(Clone, Copy)]
struct Watch {
    /// As of the last ping.
    pulse: u32,
    unanswered: u32,
    /// `None` until there is evidence either way, so that a new watcher leaves the mark as it is.
    is_silent: Option<bool>,
    /// How often it has answered after it was taken for silent.
    returns: u32,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Ping,
    Pong,
}

impl Directory {
    pub(super) fn watch_silence(self: &Rc<Self>) {
        let this = self.clone();
        self.links.subscribe(Channel::Pings, move |from, message| {
            this.silence.heard.notify_one();
            if let Message::Ping = message {
                this.links.echo(from, Channel::Pings, &Message::Pong);
                this.silence.pinged.notify_waiters();
            }
        });
        let this = self.clone();
        self.links.on_down(move |peer, down| {
            if this.machine().topology().is_large() {
                this.ward_is_down(peer, down);
            }
        });
        let this = self.clone();
        self.listen(move |news| {
            if matches!(news, News::Recheck(_) | News::Members) {
                this.silence.has_news.notify_one();
            }
        });
        // A silent ward's watcher seeks a way to it for all, and lifts the mark if there is one.
        let this = self.clone();
        self.links.write_off(move |peer| {
            let machine = this.machine();
            machine.topology().is_large()
                && machine.topology().is_deposed(peer)
                && !this.silence.watched.borrow().contains_key(&peer)
        });
        spawn_local(self.clone().keep_pinging());
        spawn_local(self.clone().keep_in_touch());
        spawn_local(self.clone().close_idle_links());
    }

    async fn close_idle_links(self: Rc<Self>) {
        loop {
            sleep(IDLE_LINK_TIME).await;
            // A broken link with an owner has this node ask about all its sessions there.
            self.links.close_idle(|peer| !self.is_ward() || self.machine().topology().is_owner(peer));
        }
    }

    /// Whether this node is a ward, and hears no owner.
    pub(crate) fn has_lost_touch(&self) -> bool {
        !self.silence.is_in_touch.get() && self.is_ward()
    }

    /// Whether this node has found all others silent, so that a drop or an erasure may have passed it by.
    pub(crate) fn hears_nobody(&self) -> bool {
        self.has_lost_touch() || self.machine().hears_nobody(self.clock.now())
    }

    /// Whether this node owns no shard, in a cluster where most do not.
    pub(crate) fn is_ward(&self) -> bool {
        let machine = self.machine();
        machine.topology().is_large() && !machine.topology().is_owner(self.links.id())
    }

    /// The pause of a loop that runs as long as the node.
    ///
    /// A ward ends it with the nearest ping, so that its loops need no wake-up of their own.
    pub(crate) async fn rest(&self, pause: Duration) {
        if pause < INTERVAL / 2 || !self.is_ward() {
            return sleep(pause).await;
        }
        let began = Instant::now();
        let nearest_ping = async {
            self.silence.pinged.notified().await;
            while began.elapsed() + INTERVAL / 2 < pause {
                self.silence.pinged.notified().await;
            }
        };
        drop(timeout(pause + INTERVAL * 3 / 4, nearest_ping).await);
    }

    /// The same, but `news` ends it early.
    pub(crate) async fn rest_unless(&self, pause: Duration, news: impl Future) {
        tokio::select! {
            biased;
            _ = news => {}
            () = self.rest(pause) => {}
        }
    }

    /// An owner may have given up its link meanwhile. Only sending on it shows that at once, and has this node ask what it missed.
    fn test_links(&self) {
        let owners = Vec::from_iter(self.machine().topology().owners());
        for owner in owners.into_iter().filter(|owner| self.links.pulse(*owner) != 0) {
            self.links.send(owner, Channel::Pings, &Message::Ping);
        }
    }

    async fn keep_in_touch(self: Rc<Self>) {
        let mut was_cut_off = false;
        loop {
            let mut is_in_touch = !self.is_ward();
            if !is_in_touch {
                let owners =
                    self.machine().topology().owners().choose_multiple(&mut rand::rng(), OWNERS_ASKED);
                owners.iter().for_each(|owner| self.links.send(*owner, Channel::Pings, &Message::Ping));
                let wait = if owners.is_empty() { self.lease() } else { INTERVAL + self.lease() };
                is_in_touch = timeout(wait, self.silence.heard.notified()).await.is_ok();
            }
            if std::mem::replace(&mut was_cut_off, !is_in_touch) && is_in_touch {
                self.test_links();
            }
            self.silence.is_in_touch.set(is_in_touch);
            while is_in_touch && timeout(INTERVAL * SILENT_PINGS, self.silence.heard.notified()).await.is_ok()
            {
            }
        }
    }

    fn lease(&self) -> Duration {
        self.machine().lease()
    }

    async fn keep_pinging(self: Rc<Self>) {
        loop {
            while self.is_ward()
                && self.silence.watched.borrow().is_empty()
                && self.silent.borrow().is_empty()
            {
                self.silence.has_news.notified().await;
            }
            sleep(INTERVAL).await;
            let (before, is_large) = (self.silence.watched.take(), self.machine().topology().is_large());
            let stretch = self.lease().div_duration_f64(INTERVAL) as u32;
            let ping = |node| {
                let pulse = self.links.pulse(node);
                self.links.send(node, Channel::Pings, &Message::Ping);
                let limit = match is_large {
                    true if pulse == 0 => stretch + FIRST_PINGS,
                    true => stretch + (SILENT_PINGS << before.get(&node).map_or(0, |watch| watch.returns)),
                    false => SILENT_PINGS,
                };
                (node, before.get(&node).map_or(Watch::new(pulse), |watch| watch.after_ping(pulse, limit)))
            };
            let watched = BTreeMap::from_iter(self.watched().into_iter().map(ping));
            let silent = watched.iter().filter(|(_, watch)| watch.is_silent == Some(true) && !is_large);
            let silent = BTreeSet::from_iter(silent.map(|(node, _)| *node));
            self.silence.watched.replace(watched);
            if self.silent.replace(silent) != *self.silent.borrow() {
                self.announce(&News::Silence);
            }
            spawn_local(self.clone().mark());
        }
    }

    fn watched(&self) -> Vec<NodeId> {
        let (machine, me) = (self.machine(), self.links.id());
        let topology = machine.topology();
        // In a stop of the whole cluster, it would have others make up for all those that have exited first.
        if topology.member(me.key).is_some_and(|it| it.stopping) {
            return Vec::new();
        }
        let relief = |watcher: NodeId| {
            let onwards = topology.owners().filter(|it| *it > watcher).chain(topology.owners());
            std::iter::once(watcher).chain(onwards).find(|it| !self.is_mute_owner(*it))
        };
        let is_watched = |node: &NodeId| match topology.is_large() {
            true => topology.watcher_of(node.key).and_then(relief) == Some(me),
            false => self.is_silence_wanted.get() && *node != me && !topology.is_deposed(*node),
        };
        topology.members().map(|it| it.id).filter(is_watched).filter(|it| !topology.is_owner(*it)).collect()
    }

    /// If the process has ended, trying to reach it shows that long before the pings would.
    fn ward_is_down(self: &Rc<Self>, peer: NodeId, down: Down) {
        let mut watched = self.silence.watched.borrow_mut();
        let Some(ward) = watched.get_mut(&peer).filter(|ward| ward.is_silent == Some(false)) else { return };
        if down == Down::Refused {
            (ward.pulse, ward.is_silent) = (self.links.pulse(peer), Some(true));
            spawn_local(self.clone().mark());
        } else if std::mem::replace(&mut ward.unanswered, 1) == 0 {
            drop(watched);
            self.links.send(peer, Channel::Pings, &Message::Ping);
        }
    }

    /// Corrects the wards' records, one at a time. What fails is tried again after the next pings.
    async fn mark(self: Rc<Self>) {
        if !self.machine().topology().is_large() || self.silence.is_marking.replace(true) {
            return;
        }
        let began = Instant::now();
        for member in self.wrongly_marked() {
            if began.elapsed() > INTERVAL || self.catalog.set_silent(&member, !member.silent).await.is_err() {
                break;
            }
            tracing::info!(member = %member.name, silent = !member.silent, "marked");
        }
        self.silence.is_marking.set(false);
    }

    fn wrongly_marked(&self) -> Vec<Member> {
        let machine = self.machine();
        // If this node hears nobody, the fault is its own, and its wards are about to get another watcher.
        let may_accuse = !machine.is_isolated(self.clock.now());
        let wrong = |(node, ward): (&NodeId, &Watch)| {
            let member = machine.topology().member(node.key).filter(|member| member.id == *node)?;
            (ward.is_silent? != member.silent && (member.silent || may_accuse)).then(|| member.clone())
        };
        self.silence.watched.borrow().iter().filter_map(wrong).collect()
    }
}

impl Watch {
    fn new(pulse: u32) -> Self {
        Self { pulse, unanswered: 0, is_silent: None, returns: 0 }
    }

    fn after_ping(self, pulse: u32, limit: u32) -> Self {
        if pulse != self.pulse {
            let returns = MAX_DOUBLINGS.min(self.returns + u32::from(self.is_silent == Some(true)));
            return Self { is_silent: Some(false), returns, ..Self::new(pulse) };
        }
        let unanswered = self.unanswered.saturating_add(1);
        Self {
            pulse,
            unanswered,
            is_silent: (unanswered >= limit).then_some(true).or(self.is_silent),
            ..self
        }
    }
}
