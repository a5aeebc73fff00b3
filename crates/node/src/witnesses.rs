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
use serde::{Deserialize, Serialize};
use tensorkeel_catalog::{Catalog, CatalogError, Consultation, Matter, Signature};
use tensorkeel_core::weights::{ModelName, Upload};
use tensorkeel_core::{Error, NodeId};
use tensorkeel_transport::{Channel, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use crate::directory::Directory;
use crate::peer_calls::Calls;

pub(crate) const PANEL: usize = 7;
/// How long the rest of a panel has, once a majority has answered.
pub(crate) const GRACE: Duration = Duration::from_millis(100);
const ASKED_AT_ONCE: usize = 3;
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long this node's own disk has, before each round of questions.
const HEAD_START: Duration = Duration::from_millis(100);
/// No takeover waits for a ward, and the wards of a whole fleet may be slow together.
const WARD_HEAD_START: Duration = Duration::from_secs(2);

/// How long a publish waits for a second disk to note its name.
const NAME_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Serialize, Deserialize)]
enum Question {
    Note(Option<Signature>),
    ReadModel(ModelName),
    NoteName(Upload),
}

struct Witnesses {
    me: NodeId,
    directory: Rc<Directory>,
    catalog: Catalog,
    /// The answer is the latest write that the callee has seen.
    calls: Rc<Calls<Question, Option<Signature>>>,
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
    calls.serve(move |question, _| {
        let catalog = own.clone();
        async move {
            let failed = |error: CatalogError| Error::Unavailable(error.to_string());
            match question {
                Question::Note(None) => {}
                Question::Note(Some(signature)) => catalog.note_here(signature).await.map_err(failed)?,
                Question::ReadModel(name) => drop(catalog.model(&name).await.map_err(failed)?),
                Question::NoteName(upload) => catalog.note_name_here(upload).await.map_err(failed)?,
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
    async fn consult(self: Rc<Self>, Consultation { matter, outcome }: Consultation) {
        drop(outcome.send(self.settle(matter).await));
    }

    async fn settle(&self, matter: Matter) -> Result<(), CatalogError> {
        match matter {
            Matter::History => self.confirm(self.ask_panel(None).await).await?,
            Matter::Write(signature) => drop(self.ask_panel(Some(signature)).await),
            Matter::Model(name) => {
                drop(self.ask(&self.reachable_panel(), &Question::ReadModel(name), ANSWER_TIMEOUT).await)
            }
            Matter::Name(upload, holders) => {
                let (question, deadline) = (Question::NoteName(upload), Instant::now() + NAME_TIMEOUT);
                let mut patience = ANSWER_TIMEOUT;
                let mut asked = BTreeSet::from_iter(holders.into_iter().take(ASKED_AT_ONCE).chain([self.me]));
                loop {
                    let answers = self.ask(&asked, &question, patience).await;
                    asked.extend(self.reachable_panel());
                    // One disk is enough only if all the others have said that they fail.
                    let needed = if answers.len() == asked.len() { 1 } else { 2 };
                    if answers.iter().flatten().count() >= needed {
                        break;
                    }
                    if Instant::now() >= deadline {
                        return Err(CatalogError::Unavailable(
                            "no two disks have noted the name in time".into(),
                        ));
                    }
                    patience = (2 * patience).min(NAME_TIMEOUT / 2);
                    sleep(GRACE).await;
                }
            }
        }
        Ok(())
    }

    /// The latest writes that its members have seen.
    async fn ask_panel(&self, to_note: Option<Signature>) -> BTreeSet<Signature> {
        let answers = self.ask(&self.reachable_panel(), &Question::Note(to_note), ANSWER_TIMEOUT).await;
        answers.into_iter().flatten().flatten().collect()
    }

    async fn ask(
        &self,
        nodes: &BTreeSet<NodeId>,
        question: &Question,
        patience: Duration,
    ) -> Vec<Result<Option<Signature>, Error>> {
        let (mut deadline, mut seen) = (Instant::now() + patience, Vec::new());
        let mut answers = FuturesUnordered::from_iter(
            nodes.iter().map(|&it| self.calls.call(it, question.clone(), deadline)),
        );
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            seen.extend(answer);
            if seen.iter().flatten().count() > nodes.len() / 2 {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        seen
    }

    fn reachable_panel(&self) -> BTreeSet<NodeId> {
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
            let ask =
                |node| calls.call(node, Question::Note(Some(signature)), Instant::now() + ANSWER_TIMEOUT);
            let asked = others.choose_multiple(&mut rand::rng(), ASKED_AT_ONCE);
            let answers: FuturesUnordered<_> = asked.into_iter().map(ask).collect();
            if answers.any(async |answer| matches!(answer, Some(Ok(_)))).await {
                catalog.noted_elsewhere(signature);
            }
        }
    }
}
