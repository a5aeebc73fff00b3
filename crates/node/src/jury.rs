//! Confirms, while etcd is away, that an alias has not moved.
//!
//! The *jury* is a few members that every node picks alike. Silence takes nobody off it. A juror first takes a seat in
//! etcd, then reads all models, and only then confirms anything. It does so again whenever the jury changes.
//! A confirmation needs a majority of one jury. A move is acknowledged once no jury has a majority seated that has missed it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tensorkeel_catalog::{Catalog, CatalogError, Jury};
use tensorkeel_core::weights::{ModelName, VersionName};
use tensorkeel_core::{Error, Name, NodeId, Result};
use tensorkeel_transport::{Channel, Links};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::directory::{Directory, News};
use crate::peer_calls::Calls;
use crate::witnesses::{ANSWER_TIMEOUT, GRACE, PANEL};

const SEAT_RETRY: Duration = Duration::from_secs(1);
const CONCURRENT_READS: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
enum Question {
    /// An alias of this model has moved.
    Read(ModelName),
    /// This alias named this version in this generation. A callee that knows of a later move refuses.
    Confirm(ModelName, VersionName, VersionName, u64),
}

/// This node as a juror, and as one who asks them.
pub(crate) struct Juror {
    me: NodeId,
    directory: Rc<Directory>,
    catalog: Catalog,
    /// The answer is the callee's seat.
    calls: Rc<Calls<Question, Option<Jury>>>,
    /// etcd has it, and this node has read all models since.
    seat: watch::Sender<Option<Jury>>,
    /// The jury for which the seat was last brought up to date, or found to be needless.
    settled: RefCell<Jury>,
    is_due: Notify,
}

impl Juror {
    pub(crate) fn start(links: Rc<Links>, directory: Rc<Directory>, catalog: Catalog) -> Rc<Self> {
        let (me, calls) = (links.id(), Calls::new(links, Channel::Jury));
        let (seat, settled, is_due) = Default::default();
        let this = Rc::new(Self { me, directory, catalog, calls, seat, settled, is_due });
        let asked = this.clone();
        this.calls.serve(move |question, _| asked.clone().answer(question));
        let told = this.clone();
        this.directory.listen(move |news| {
            if matches!(news, News::Members) {
                told.is_due.notify_one();
            }
        });
        spawn_local(this.clone().keep_seat());
        this
    }

    /// Returns once no jury can confirm what an alias of `name` named before the write that the caller has just made.
    pub(crate) async fn announce_move(&self, name: &ModelName, deadline: Instant) -> Result<()> {
        let mut awaited = Vec::new();
        timeout_at(deadline, self.inform_juries(name, &mut awaited)).await.map_err(|_| {
            let names = String::from_iter(awaited.iter().map(|name| format!(" {name}")));
            let advice = if awaited.is_empty() { " them".into() } else { names };
            Error::Unconfirmed(format!(
                "etcd has the change, but most nodes have not heard of it: start or forget{advice}"
            ))
        })
    }

    /// `awaited` gets those with a seat that have not answered.
    async fn inform_juries(&self, name: &ModelName, awaited: &mut Vec<Name>) {
        let (mut informed, mut has_warned) = (BTreeSet::new(), false);
        loop {
            if let Ok(mut seats) = self.catalog.seats().await {
                let jury = self.jury();
                let asked = &Jury::from_iter(seats.keys().chain(&jury).copied()) - &informed;
                let is_known_to_most = |answers: &Answers| {
                    let has_read =
                        |it: &&NodeId| informed.contains(*it) || answers.get(it).is_some_and(Result::is_ok);
                    jury.iter().filter(has_read).count() > jury.len() / 2
                };
                let answers = self.ask(&asked, Question::Read(name.clone()), is_known_to_most).await;
                informed.extend(answers.into_iter().filter(|it| it.1.is_ok()).map(|it| it.0));
                seats.retain(|node, _| !informed.contains(node));
                if !has_majority(seats.values().map(|it| &it.jury))
                    && jury.difference(&informed).count() <= jury.len() / 2
                {
                    return;
                }
                *awaited = Vec::from_iter(seats.into_values().map(|it| it.name));
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(model = %name, nodes = ?awaited, "an alias's move waits for nodes that could confirm its former version");
                }
            }
            sleep(GRACE).await;
        }
    }

    /// Whether `alias`, which named `version` in that `generation` of the model, has had no acknowledged move since.
    pub(crate) async fn confirms(
        &self,
        name: &ModelName,
        alias: &VersionName,
        version: &VersionName,
        generation: u64,
    ) -> bool {
        let mut asked = self.jury();
        asked.insert(self.me);
        let question = Question::Confirm(name.clone(), alias.clone(), version.clone(), generation);
        let is_confirmed = |answers: &Answers| has_majority(answers.values().flatten().flatten());
        let answers = self.ask(&asked, question, is_confirmed).await;
        is_confirmed(&answers) && answers.values().all(Result::is_ok)
    }

    async fn ask(&self, nodes: &Jury, question: Question, is_enough: impl Fn(&Answers) -> bool) -> Answers {
        let (mut deadline, mut answers) = (Instant::now() + ANSWER_TIMEOUT, Answers::new());
        let (question, limit) = (&question, deadline);
        let ask = async |&node| Some((node, self.calls.call(node, question.clone(), limit).await?));
        let mut pending = FuturesUnordered::from_iter(nodes.iter().map(ask));
        while let Ok(Some(answer)) = timeout_at(deadline, pending.next()).await {
            answers.extend(answer);
            if is_enough(&answers) {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        answers
    }

    async fn answer(self: Rc<Self>, question: Question) -> Result<Option<Jury>> {
        match question {
            Question::Read(name) => {
                self.catalog.model(&name).await.map_err(|error| Error::Unavailable(error.to_string()))?;
                let jury = self.jury();
                if jury.contains(&self.me) && self.seat.borrow().is_none() {
                    // This may be the first alias.
                    self.settled.take();
                    self.is_due.notify_one();
                    drop(timeout(ANSWER_TIMEOUT / 2, self.seat.subscribe().wait_for(Option::is_some)).await);
                }
            }
            Question::Confirm(name, alias, version, generation) => {
                drop(timeout(ANSWER_TIMEOUT / 4, self.catalog.model(&name)).await);
                let known = self.catalog.known_model(&name);
                if known.generation > generation && known.aliases.get(&alias) != Some(&version) {
                    return Err(Error::Conflict("the alias has moved".into()));
                }
            }
        }
        Ok(self.seat.borrow().clone())
    }

    async fn keep_seat(self: Rc<Self>) {
        let mut may_have_one = false;
        loop {
            let jury = self.jury();
            if self.settled.replace(jury.clone()) == jury {
                self.is_due.notified().await;
            } else if self.take_seat(jury, &mut may_have_one).await.is_err() {
                self.settled.take();
                sleep(SEAT_RETRY).await;
            }
        }
    }

    /// `may_have_one` says whether etcd may have a seat of this node's. A cluster without aliases needs none.
    async fn take_seat(&self, jury: Jury, may_have_one: &mut bool) -> Result<(), CatalogError> {
        let wanted = jury.contains(&self.me).then_some(jury);
        if !*may_have_one && wanted.is_none() || wanted.is_some() && *self.seat.borrow() == wanted {
            return Ok(());
        }
        // While etcd is away this fails, and the former seat stays good.
        let has_aliases = self.catalog.models().await?.values().any(|it| !it.aliases.is_empty());
        if !has_aliases && !*may_have_one {
            return Ok(());
        }
        *may_have_one = true;
        self.seat.send_replace(None);
        self.catalog.take_seat(self.me, wanted.as_ref()).await?;
        if wanted.is_none() {
            *may_have_one = false;
            return Ok(());
        }
        let mut models = self.catalog.models().await?;
        models.retain(|name, model| self.catalog.known_model(name).generation < model.generation);
        let reads = stream::iter(models.keys()).map(|name| self.catalog.model(name));
        reads.buffer_unordered(CONCURRENT_READS).try_for_each(async |_| Ok(())).await?;
        self.seat.send_replace(wanted);
        Ok(())
    }

    /// It has no host that has said that it goes, or that it may.
    fn jury(&self) -> Jury {
        let machine = self.directory.machine();
        let members = machine.topology().members().filter(|it| !it.stopping && !it.ending && !it.transient);
        Jury::from_iter(members.map(|it| it.id)).into_iter().take(PANEL).collect()
    }
}

type Answers = BTreeMap<NodeId, Result<Option<Jury>>>;

/// Whether these seats, each of another node, are most of some jury.
fn has_majority<'a>(seats: impl Iterator<Item = &'a Jury>) -> bool {
    let seats = Vec::from_iter(seats);
    seats.iter().any(|jury| seats.iter().filter(|it| *it == jury).count() > jury.len() / 2)
}
