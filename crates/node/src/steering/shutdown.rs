//! Finds out whether a node that has been told to stop is leaving a cluster that goes on, or stops with all of it.
//!
//! If nodes drained as their signals came, whoever got the last one would be handed everything. So a node that can
//! save its part of the directory first only says that it stops, and goes on serving. A wrong verdict costs misses.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::IndexedRandom;
use tensorkeel_catalog::Catalog;
use tensorkeel_core::{Member, NodeId};
use tensorkeel_transport::{Channel, Links};
use tokio::time::{Instant, sleep};

use crate::directory::Directory;
use crate::peer_calls::Calls;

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
    /// Do you stay?
    calls: Rc<Calls<(), bool>>,
    has_begun: Cell<bool>,
}

impl Shutdown {
    pub(crate) fn start(links: Rc<Links>, directory: Rc<Directory>, catalog: Catalog) -> Rc<Self> {
        let (me, calls) = (links.id(), Calls::new(links, Channel::Shutdown));
        let this = Rc::new(Self { me, directory, catalog, calls, has_begun: Cell::new(false) });
        let asked = this.clone();
        this.calls.serve(move |(), _| std::future::ready(Ok(!asked.has_begun.get())));
        this
    }

    /// From now on this node tells whoever asks that it does not stay.
    pub(crate) fn begin(&self) {
        self.has_begun.set(true);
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
        let (mut others, deadline) = (self.unmarked(), Instant::now() + ANSWER_TIMEOUT);
        others.retain(|node| *node != self.me);
        let asked = others.choose_multiple(&mut rand::rng(), MAX_ASKED);
        let answers: FuturesUnordered<_> = asked.map(|node| self.calls.call(*node, (), deadline)).collect();
        answers.any(async |answer| matches!(answer, Some(Ok(true)))).await
    }

    /// The members whose records say nothing of leaving. Some may be dead.
    fn unmarked(&self) -> Vec<NodeId> {
        let stays = |member: &&Member| !member.stopping && !member.draining;
        self.directory.machine().topology().members().filter(stays).map(|member| member.id).collect()
    }
}
