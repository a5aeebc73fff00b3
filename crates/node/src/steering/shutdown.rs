//! Finds out whether a node that has been told to stop is leaving a cluster that goes on, or stops with all of it.
//!
//! If nodes drained as their signals came, whoever got the last one would be handed everything. So a node that can
//! save its part of the directory first only says that it stops, and goes on serving. A wrong verdict costs misses.
//! For saved weights it would cost a version, so they take stronger evidence.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use tensorkeel_catalog::Catalog;
use tensorkeel_core::{Member, NodeId};
use tensorkeel_transport::{Channel, Down, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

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

/// What this node knows and says about who is stopping.
pub(crate) struct Shutdown {
    me: NodeId,
    directory: Rc<Directory>,
    catalog: Catalog,
    /// This process stops. Do you stay?
    calls: Rc<Calls<NodeId, bool>>,
    has_begun: Cell<bool>,
    /// The processes that have said that they stop, at most one of each node.
    stopping: RefCell<BTreeSet<NodeId>>,
    /// Those that have refused a connection since this one began to stop.
    ended: RefCell<BTreeSet<NodeId>>,
    /// Those that owned a shard at that time.
    first_owners: RefCell<BTreeSet<NodeId>>,
    /// Those whose records said nothing of leaving at that time.
    first_unmarked: RefCell<BTreeSet<NodeId>>,
}

impl Shutdown {
    pub(crate) fn start(links: Rc<Links>, directory: Rc<Directory>, catalog: Catalog) -> Rc<Self> {
        let (me, calls) = (links.id(), Calls::new(links.clone(), Channel::Shutdown));
        let (has_begun, stopping, ended, first_owners, first_unmarked) = Default::default();
        let this = Rc::new(Self {
            me,
            directory,
            catalog,
            calls,
            has_begun,
            stopping,
            ended,
            first_owners,
            first_unmarked,
        });
        let told = this.clone();
        links.on_down(move |node, down| {
            told.ended.borrow_mut().extend((told.has_begun.get() && down == Down::Refused).then_some(node));
        });
        let asked = this.clone();
        this.calls.serve(move |asker, _| {
            asked.note_stop_of(asker);
            std::future::ready(Ok(!asked.has_begun.get()))
        });
        this
    }

    /// From now on this node tells whoever asks that it does not stay.
    pub(crate) fn begin(self: &Rc<Self>) {
        self.has_begun.set(true);
        self.first_owners.replace(self.owners());
        self.first_unmarked.replace(BTreeSet::from_iter(self.unmarked()));
        // Without etcd it gets no mark, and its end would look like a crash. A larger cluster goes by numbers.
        let mut others = self.unmarked();
        if self.directory.machine().topology().is_large() {
            // It has links with those already.
            others.sort_by_key(|node| !self.first_owners.borrow().contains(node));
        }
        let others = others.into_iter().chain(self.stopping.borrow().clone());
        for node in others.filter(|&node| node != self.me).take(2 * MAX_ASKED) {
            let this = self.clone();
            spawn_local(async move { this.stays(node).await });
        }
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
    }

    /// Runs `rest` of the stop, and meanwhile has other hosts keep this node's `last_copies`, unless all are stopping.
    pub(crate) async fn secure_beside(&self, last_copies: &LastCopies, rest: impl Future<Output = ()>) {
        let (has_relied_on_others, ()) = tokio::join!(self.secure(last_copies), rest);
        // The rest may have taken many seconds, in which one of them has died.
        if has_relied_on_others {
            self.secure(last_copies).await;
        }
    }

    /// Returns whether other hosts keep everything.
    async fn secure(&self, last_copies: &LastCopies) -> bool {
        let may_go_on = async || self.somebody_stays().await || self.others_may_return(last_copies);
        let verdict = self.await_other_signals().then(|()| may_go_on()).shared();
        let hand_over = async {
            if !last_copies.survey().await {
                return;
            }
            match verdict.clone().await {
                true => last_copies.hand_over(STOP_TIMEOUT).await,
                false => std::future::pending().await,
            }
        };
        let all_stop = async {
            let mut goes_on = verdict.clone().await;
            while goes_on {
                sleep(SIGNAL_GAP).await;
                goes_on = may_go_on().await;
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

    /// Whether the cluster may go on although nobody says so: a third or more of the shards' owners are silent, or a
    /// third of the hosts are silent or have crashed. Such a host soon loses its shards, so the owners alone do not tell.
    ///
    /// Hosts that have left with a mark count on neither side, since they may be any number.
    fn others_may_return(&self, last_copies: &LastCopies) -> bool {
        let (owners, ended) = (&self.owners() | &self.first_owners.borrow(), self.ended.borrow());
        let (gone, untold) = (&*ended | &self.stopping.borrow(), self.not_told_to_stop());
        let (crashed, silent): (Vec<_>, Vec<_>) = untold.iter().partition(|node| ended.contains(node));
        let mut hosts = &owners | &self.first_unmarked.borrow();
        hosts.extend(&untold);
        // Those that come back with the weights need nothing from this node.
        let awaited = if last_copies.are_held_by(&crashed) { &silent } else { &untold };
        [(owners, &silent), (hosts, awaited)].iter().any(|(group, absent)| {
            let absent = absent.iter().filter(|node| group.contains(node)).count();
            // One round of questions cannot reach all of a large cluster.
            absent > 0 && 3 * absent >= group.len() && group.intersection(&gone).count() < MAX_ASKED
        })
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
            let unmarked = self.unmarked().len();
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
        let answer = self.calls.call(node, self.me, Instant::now() + ANSWER_TIMEOUT).await;
        if matches!(answer, Some(Ok(false))) {
            self.note_stop_of(node);
        }
        matches!(answer, Some(Ok(true)))
    }

    fn note_stop_of(&self, node: NodeId) {
        let mut stopping = self.stopping.borrow_mut();
        stopping.retain(|earlier| earlier.key != node.key);
        stopping.insert(node);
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
        let stays = |member: &&Member| !member.stopping && member.may_keep_shards();
        self.directory.machine().topology().members().filter(stays).map(|member| member.id).collect()
    }
}
