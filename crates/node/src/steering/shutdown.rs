//! Finds out whether a node that has been told to stop is leaving a cluster that goes on, or stops with all of it.
//!
//! If nodes drained as their signals came, whoever got the last one would be handed everything. So a node that can
//! save its part of the directory first only says that it stops, and goes on serving. A wrong verdict costs misses.
//! For saved weights it would cost a version, so there every other member must itself have announced its stop.
//!
//! A mark in etcd announces one. Without that, word of it is carried to the first few members that still run, in an
//! order that all share, and is fetched from there. A node passes on all that it has heard before it ends.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{self, FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tensorkeel_catalog::Catalog;
use tensorkeel_core::{Member, NodeId};
use tensorkeel_transport::{Channel, Down, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use super::drain::STOP_TIMEOUT;
use crate::directory::Directory;
use crate::peer_calls::Calls;
use crate::saves::LastCopies;

/// Signals that follow each other within this time are taken for one stop.
const SIGNAL_GAP: Duration = Duration::from_millis(500);
/// But in a rolling restart of a large cluster they may never pause.
const MAX_SIGNAL_SPREAD: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(10);
/// How many members without a mark are asked whether they stay, and for how long.
const MAX_ASKED: usize = 32;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How many members must have taken word of a stop, and how many are tried at once for that.
const RELAYS: usize = 3;
const RELAYS_AT_ONCE: usize = 16;

/// What this node knows and says about who is stopping.
pub(crate) struct Shutdown {
    me: NodeId,
    directory: Rc<Directory>,
    catalog: Catalog,
    links: Rc<Links>,
    calls: Rc<Calls<Question, Answer>>,
    /// See [`Self::write_with`].
    write_all: OnceCell<Box<dyn Fn(bool) -> bool>>,
    /// No node stays, as far as this one could tell.
    is_whole: Cell<bool>,
    has_begun: Cell<bool>,
    /// What it hears from now on may end with it.
    is_ending: Cell<bool>,
    /// The processes that have said that they stop, to any node.
    stopping: RefCell<BTreeSet<NodeId>>,
    /// Those that have refused a connection since this one began to stop.
    ended: RefCell<BTreeSet<NodeId>>,
    /// Those that were silent or ending when they were last asked.
    asked_last: RefCell<BTreeSet<NodeId>>,
}

/// These processes stop. Do you?
#[derive(Serialize, Deserialize)]
struct Question {
    stopping: Vec<NodeId>,
    /// The asker's drives are about to close, and so are all others of some group.
    is_last_call: bool,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    /// Further processes that stop, which may include the one that answers.
    stopping: Vec<NodeId>,
    /// It will pass on what it was told.
    relays: bool,
    /// At a last call, it may yet write to the drives.
    is_writing: bool,
}

impl Shutdown {
    pub(crate) fn start(links: Rc<Links>, directory: Rc<Directory>, catalog: Catalog) -> Rc<Self> {
        let (me, calls) = (links.id(), Calls::new(links.clone(), Channel::Shutdown));
        let (has_begun, is_ending, stopping, ended, asked_last) = Default::default();
        let this = Rc::new(Self {
            me,
            directory,
            catalog,
            links: links.clone(),
            calls,
            write_all: OnceCell::new(),
            is_whole: Cell::new(false),
            has_begun,
            is_ending,
            stopping,
            ended,
            asked_last,
        });
        let told = this.clone();
        links.on_down(move |node, down| {
            told.ended.borrow_mut().extend((told.has_begun.get() && down == Down::Refused).then_some(node));
        });
        let asked = this.clone();
        this.calls.serve(move |Question { stopping, is_last_call }, _| {
            let theirs = BTreeSet::from_iter(stopping);
            let is_leaving = asked.has_begun.get() && !asked.is_whole.get();
            let is_writing =
                is_last_call && asked.write_all.get().is_some_and(|write_all| write_all(is_leaving));
            let stopping = asked.stopping.borrow().difference(&theirs).copied().collect();
            asked.note_stops(theirs);
            std::future::ready(Ok(Answer { stopping, relays: !asked.is_ending.get(), is_writing }))
        });
        this
    }

    /// At a holder's last call, `write_all` begins the writes that this node has put off, and says whether any are to come.
    /// It is told whether this node is stopping, and has yet to find that all are.
    pub(crate) fn write_with(&self, write_all: impl Fn(bool) -> bool + 'static) {
        assert!(self.write_all.set(Box::new(write_all)).is_ok(), "there is one writer");
    }

    /// Waits for the others' last writes, if the whole cluster stops. A session's group need not include its home.
    ///
    /// If it only `ends_a_group`, they may go on writing, and so get a moment.
    pub(crate) async fn outlast_writers(&self, ends_a_group: bool) {
        let is_large = self.directory.machine().topology().is_large();
        let outlast = async |node| {
            while self.ask(node, true).await.is_some_and(|it| it.is_writing) {
                sleep(SIGNAL_GAP / 10).await;
            }
        };
        if self.is_whole.get() || ends_a_group {
            // Whoever writes to a holder has exchanged messages with it.
            let writers = self.members(|it| it.id != self.me && (!is_large || self.links.pulse(it.id) > 0));
            let running = writers.into_iter().filter(|it| !self.ended.borrow().contains(it));
            let patience = if self.is_whole.get() { Duration::MAX } else { MAX_SIGNAL_SPREAD };
            _ = timeout(patience, stream::iter(running).for_each_concurrent(MAX_ASKED, outlast)).await;
        }
    }

    /// From now on this node tells whoever asks that it does not stay.
    pub(crate) fn begin(self: &Rc<Self>) {
        self.has_begun.set(true);
        self.note_stops([self.me]);
        // Without etcd it gets no mark, and its end would look like a crash.
        let mut others = self.unmarked();
        if self.directory.machine().topology().is_large() {
            // It has links with those already.
            let owners = self.owners();
            others.sort_by_key(|node| !owners.contains(node));
        }
        for node in others.into_iter().filter(|&node| node != self.me).take(2 * MAX_ASKED) {
            let this = self.clone();
            spawn_local(async move { this.exchange_with(node).await });
        }
        let this = self.clone();
        spawn_local(async move {
            loop {
                sleep(SIGNAL_GAP).await;
                if this.knows_more_than_etcd() {
                    this.exchange_with_relays().await;
                }
            }
        });
    }

    /// Whether this node has been told to stop.
    pub(crate) fn has_begun(&self) -> bool {
        self.has_begun.get()
    }

    /// Runs `drain` if, and for as long as, another node stays.
    pub(crate) async fn while_others_stay(&self, drain: impl Future<Output = ()>) {
        let verdict = async {
            self.await_other_signals().await;
            self.somebody_stays().await
        };
        // The mark may never be made, since etcd may be stopping too. The others then ask instead.
        let announce = self.announce().then(|()| std::future::pending());
        let goes_on = tokio::select! {
            goes_on = verdict => goes_on,
            never = announce => never,
        };
        let all_have_left = async {
            sleep(SIGNAL_GAP).await;
            while self.somebody_stays().await {
                sleep(SIGNAL_GAP).await;
            }
        };
        if goes_on {
            tokio::select! {
                () = drain => return,
                () = all_have_left => {}
            }
        }
        tracing::info!("the whole cluster is stopping");
        self.is_whole.set(true);
        _ = timeout(STOP_TIMEOUT, self.outlast_transient_members()).await;
    }

    /// They have only the others' drives for their last writes.
    async fn outlast_transient_members(&self) {
        let writers =
            self.members(|it| it.transient && (it.stopping || self.stopping.borrow().contains(&it.id)));
        let outlast = async |node| {
            while self.exchange_with(node).await == Some(true) {
                sleep(SIGNAL_GAP / 4).await;
            }
        };
        if !writers.contains(&self.me) {
            stream::iter(writers).for_each_concurrent(MAX_ASKED, outlast).await;
        }
    }

    /// Runs `rest` of the stop, and meanwhile has other hosts keep this node's `last_copies`, unless all are stopping.
    pub(crate) async fn secure_beside(&self, last_copies: &LastCopies, rest: impl Future<Output = ()>) {
        let first_look = async {
            let has_relied_on_others = self.secure(last_copies).await;
            if has_relied_on_others {
                last_copies.have_keepers_verify().await;
            }
            has_relied_on_others
        };
        let (has_relied_on_others, ()) = tokio::join!(first_look, rest);
        // The rest may have taken many seconds, in which one of them has died, or the last member has begun to stop.
        if has_relied_on_others {
            self.secure(last_copies).await;
        } else if !last_copies.versions().is_empty() && self.does_everybody_stop().await {
            last_copies.leave_in_place();
        }
        if !last_copies.versions().is_empty() {
            let members = Vec::from_iter(self.unannounced().into_iter().take(MAX_ASKED).map(|it| it.name));
            tracing::warn!(?members, "the cluster may go on, since these have announced no stop");
        }
        self.is_ending.set(true);
        if self.knows_more_than_etcd() {
            _ = timeout(MAX_SIGNAL_SPREAD, self.exchange_with_relays()).await;
        }
    }

    /// Returns whether other hosts keep everything.
    async fn secure(&self, last_copies: &LastCopies) -> bool {
        let verdict = self.await_other_signals().then(|()| self.does_everybody_stop()).shared();
        let hand_over = async {
            if !last_copies.survey().await {
                return;
            }
            match verdict.clone().await {
                true => std::future::pending().await,
                false => last_copies.hand_over(STOP_TIMEOUT).await,
            }
        };
        let all_stop = async {
            let mut do_all_stop = verdict.clone().await;
            while !do_all_stop {
                sleep(SIGNAL_GAP).await;
                do_all_stop = self.does_everybody_stop().await;
            }
        };
        tokio::select! {
            biased;
            () = hand_over => last_copies.versions().is_empty(),
            () = all_stop => {
                last_copies.leave_in_place();
                false
            }
        }
    }

    /// A member that is silent or has crashed may return, to a cluster that goes on.
    async fn does_everybody_stop(&self) -> bool {
        if !self.unannounced().is_empty() {
            self.exchange_with_relays().await;
        }
        self.unannounced().is_empty()
    }

    /// The members that have neither a mark nor said that they stop. Drained and transient ones count too.
    fn unannounced(&self) -> Vec<Member> {
        let goes_on = |it: &&Member| !it.has_announced_stop() && !self.stopping.borrow().contains(&it.id);
        self.directory.machine().topology().members().filter(goes_on).cloned().collect()
    }

    fn knows_more_than_etcd(&self) -> bool {
        let stopping = self.stopping.borrow();
        self.directory
            .machine()
            .topology()
            .members()
            .any(|it| !it.has_announced_stop() && stopping.contains(&it.id))
    }

    async fn exchange_with_relays(&self) {
        let mut others = Vec::from_iter(self.directory.machine().topology().members().map(|it| it.id));
        others.retain(|node| *node != self.me && !self.ended.borrow().contains(node));
        others.sort_by_key(|node| (self.asked_last.borrow().contains(node), node.key));
        let answers =
            stream::iter(others).map(|node| self.exchange_with(node)).buffer_unordered(RELAYS_AT_ONCE);
        answers.filter(|&relays| std::future::ready(relays == Some(true))).take(RELAYS).count().await;
    }

    async fn announce(&self) {
        let me =
            self.directory.machine().topology().member(self.me.key).filter(|me| me.id == self.me).cloned();
        if let Some(me) = me
            && let Err(error) = self.catalog.set_stopping(&me, false).await
        {
            tracing::warn!(%error, "cannot announce the stop");
        }
    }

    async fn await_other_signals(&self) {
        let (start, mut fewest) = (Instant::now(), usize::MAX);
        let mut until = start + SIGNAL_GAP;
        while fewest > 0 && Instant::now() < until.min(start + MAX_SIGNAL_SPREAD) {
            sleep(POLL).await;
            // This node counts too, or it might end before the others have its mark.
            let unmarked = self.members(|it| !it.stopping && !it.draining).len();
            if unmarked < fewest {
                (fewest, until) = (unmarked, Instant::now() + SIGNAL_GAP);
            }
        }
    }

    async fn somebody_stays(&self) -> bool {
        let mut others = self.not_told_to_stop();
        others.retain(|node| !self.ended.borrow().contains(node));
        others.shuffle(&mut rand::rng());
        // Those that own no shard may be dead, and may be many.
        let owners = self.owners();
        others.sort_by_key(|node| !owners.contains(node));
        let answers = others.iter().take(MAX_ASKED).map(|&node| self.stays(node));
        answers.collect::<FuturesUnordered<_>>().any(std::future::ready).await
    }

    async fn stays(&self, node: NodeId) -> bool {
        self.exchange_with(node).await.is_some() && !self.stopping.borrow().contains(&node)
    }

    /// Each learns the stops that the other knows of. Returns whether `node` will pass them on, if it answers.
    async fn exchange_with(&self, node: NodeId) -> Option<bool> {
        Some(self.ask(node, false).await?.relays)
    }

    async fn ask(&self, node: NodeId, is_last_call: bool) -> Option<Answer> {
        let question = Question { stopping: self.stopping.borrow().iter().copied().collect(), is_last_call };
        let answer =
            self.calls.call(node, question, Instant::now() + ANSWER_TIMEOUT).await.and_then(Result::ok);
        match &answer {
            Some(Answer { relays: true, .. }) => self.asked_last.borrow_mut().remove(&node),
            _ => self.asked_last.borrow_mut().insert(node),
        };
        answer.inspect(|it| self.note_stops(it.stopping.iter().copied()))
    }

    fn note_stops(&self, nodes: impl IntoIterator<Item = NodeId>) {
        let (mut stopping, machine) = (self.stopping.borrow_mut(), self.directory.machine());
        stopping.retain(|node| machine.topology().member(node.key).is_some_and(|it| it.id <= *node));
        stopping.extend(nodes);
    }

    /// The other members of which neither a record nor their own word says that they leave.
    fn not_told_to_stop(&self) -> Vec<NodeId> {
        let mut others = self.unmarked();
        others.retain(|node| *node != self.me && !self.stopping.borrow().contains(node));
        others
    }

    fn owners(&self) -> BTreeSet<NodeId> {
        self.directory.machine().topology().owners().collect()
    }

    /// The members whose records say nothing of leaving. Some may be dead. No cluster goes on with transient ones alone.
    fn unmarked(&self) -> Vec<NodeId> {
        self.members(|it| !it.stopping && it.may_keep_shards())
    }

    fn members(&self, is_wanted: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        self.directory.machine().topology().members().filter(|it| is_wanted(it)).map(|it| it.id).collect()
    }
}
