//! Other nodes' knowledge of etcd's writes, by which an etcd that has gone backwards is found out.
//!
//! Every node picks the same few members as its *panel*. Those note a change before it is acknowledged, and say what they
//! have seen before a version is denied or its name gets contents. Any two majorities of a panel share a member.
//! A call goes on without a majority that stays silent, since a publish needs only two hosts.
//!
//! Besides, no token is used and no change acknowledged before some disk has noted it. Any member stands in for this
//! node's own disk there, so a host whose disk is slow or has failed still takes part.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::IteratorRandom;
use tensorkeel_catalog::{Catalog, CatalogError, Consultation, Signature};
use tensorkeel_core::{Error, NodeId};
use tensorkeel_transport::{Channel, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use crate::directory::Directory;
use crate::peer_calls::Calls;

const PANEL: usize = 7;
/// How long the rest of a panel has, once a majority has answered.
const GRACE: Duration = Duration::from_millis(100);
const ASKED_AT_ONCE: usize = 3;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long this node's own disk has, before each round of questions.
const HEAD_START: Duration = Duration::from_millis(100);
/// No takeover waits for a ward, and the wards of a whole fleet may be slow together.
const WARD_HEAD_START: Duration = Duration::from_secs(2);

struct Witnesses {
    me: NodeId,
    directory: Rc<Directory>,
    catalog: Catalog,
    /// A question may have a write to note. The answer is the latest write that the callee has seen.
    calls: Rc<Calls<Option<Signature>, Option<Signature>>>,
    /// The panel's last answers. etcd had those, so this node's own requests now demand them.
    confirmed: RefCell<BTreeSet<Signature>>,
}

/// Answers other nodes from now on. The future asks them, and never ends.
pub(crate) fn start(
    links: Rc<Links>,
    directory: Rc<Directory>,
    catalog: Catalog,
) -> impl Future<Output = ()> {
    let (me, calls, own) = (links.id(), Calls::new(links, Channel::Witnesses), catalog.clone());
    calls.serve(move |to_note, _| {
        let catalog = own.clone();
        async move {
            if let Some(signature) = to_note {
                catalog.note_here(signature).await.map_err(|error| Error::Unavailable(error.to_string()))?;
            }
            Ok(catalog.latest_write())
        }
    });
    let mut consultations = catalog.consultations();
    let this = Rc::new(Witnesses { me, directory, catalog, calls, confirmed: RefCell::default() });
    async move {
        let consult = async {
            while let Some(consultation) = consultations.recv().await {
                spawn_local(this.clone().consult(consultation));
            }
        };
        tokio::join!(consult, this.find_stand_ins());
    }
}

impl Witnesses {
    async fn consult(self: Rc<Self>, Consultation { to_note, outcome }: Consultation) {
        let seen = self.ask_panel(to_note).await;
        drop(outcome.send(if to_note.is_some() { Ok(()) } else { self.confirm(seen).await }));
    }

    /// The latest writes that its members have seen.
    async fn ask_panel(&self, to_note: Option<Signature>) -> BTreeSet<Signature> {
        let (panel, mut deadline, mut seen) = (self.panel(), Instant::now() + ANSWER_TIMEOUT, Vec::new());
        let mut answers =
            FuturesUnordered::from_iter(panel.iter().map(|&it| self.calls.call(it, to_note, deadline)));
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            seen.extend(answer.and_then(Result::ok));
            if seen.len() > panel.len() / 2 {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        seen.into_iter().flatten().collect()
    }

    fn panel(&self) -> Vec<NodeId> {
        let machine = self.directory.machine();
        let members =
            machine.topology().members().filter(|it| !it.silent && !self.directory.seems_dead(it.id));
        let ranked = BTreeSet::from_iter(members.map(|it| (it.stopping, it.transient, it.id)));
        ranked.into_iter().take(PANEL).map(|(.., id)| id).collect()
    }

    async fn confirm(&self, seen: BTreeSet<Signature>) -> Result<(), CatalogError> {
        let mut unknown = &seen - &*self.confirmed.borrow();
        unknown.retain(|it| Some(*it) != self.catalog.latest_write());
        if try_join_all(unknown.into_iter().map(|it| self.catalog.has_write(it)))
            .await?
            .contains(&Some(false))
        {
            // Only who has seen a write may refuse etcd for all. To make a note, it has to look there.
            self.ask_panel(self.catalog.latest_write()).await;
            return Err(CatalogError::Unavailable("it lacks a write that another node has seen".into()));
        }
        self.confirmed.replace(seen);
        Ok(())
    }

    async fn find_stand_ins(&self) {
        let Self { me, directory, catalog, calls, .. } = self;
        loop {
            catalog.until_note_is_awaited().await;
            let first = catalog.awaited_note();
            sleep(if directory.is_ward() { WARD_HEAD_START } else { HEAD_START }).await;
            let is_overdue = |_: &Signature| first.is_some_and(|first| !catalog.is_noted(first));
            let Some(signature) = catalog.awaited_note().filter(is_overdue) else { continue };
            let members = Vec::from_iter(directory.machine().topology().members().map(|member| member.id));
            let others = members.into_iter().filter(|&node| node != *me && !directory.seems_dead(node));
            let ask = |node| calls.call(node, Some(signature), Instant::now() + ANSWER_TIMEOUT);
            let asked = others.choose_multiple(&mut rand::rng(), ASKED_AT_ONCE);
            let answers: FuturesUnordered<_> = asked.into_iter().map(ask).collect();
            if answers.any(async |answer| matches!(answer, Some(Ok(_)))).await {
                catalog.noted_elsewhere(signature);
            }
        }
    }
}
