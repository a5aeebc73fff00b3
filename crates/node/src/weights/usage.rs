//! Finds out which versions of a model are in use. Copies in memory are recorded nowhere, so their nodes are asked.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tensorkeel_core::weights::{ModelName, VersionName};
use tensorkeel_core::{Error, Member, Name, NodeId, NodeKey, Result};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Weights;
use super::rollout::ANSWER_TIME;
use crate::engines::Presence;

/// For each connection.
const MAX_CLAIMS: usize = 1 << 16;

/// What a node is asked about a model's versions.
#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    InUse(ModelName),
    /// The same, and those that engines have claimed.
    Needed(ModelName),
    DeclaredFor(ModelName, Duration),
    /// The same as `Needed`. The callee disclaims the rest of these, which a prune has spared for silent nodes.
    Spared(ModelName, BTreeSet<VersionName>),
}

/// The versions that engines have open from an earlier life of this node.
pub(super) struct CarriedOver {
    versions: RefCell<Vec<Weak<(ModelName, VersionName)>>>,
    /// By then those engines have reconnected.
    complete_at: Instant,
}

impl CarriedOver {
    pub(super) fn new() -> Self {
        Self { versions: RefCell::default(), complete_at: Instant::now() + ANSWER_TIME / 2 }
    }

    /// The version is in use until the result is dropped.
    pub(super) fn add(&self, model: ModelName, version: VersionName) -> Rc<(ModelName, VersionName)> {
        let (guard, mut versions) = (Rc::new((model, version)), self.versions.borrow_mut());
        versions.retain(|other| other.strong_count() > 0);
        versions.push(Rc::downgrade(&guard));
        guard
    }
}

/// The versions that engines serve from copies of their own, as each connection has last named them.
#[derive(Default)]
pub(super) struct Claims(RefCell<Vec<(Presence, Claimed)>>);

type Claimed = BTreeSet<(ModelName, VersionName)>;

impl Claims {
    pub(super) fn replace(&self, engine: Presence, versions: Claimed) -> Result<()> {
        if versions.len() > MAX_CLAIMS {
            return Err(Error::Full(format!("an engine may claim {MAX_CLAIMS} versions")));
        }
        let mut all = self.0.borrow_mut();
        all.retain(|(other, _)| *other != engine && !other.has_left());
        all.push((engine, versions));
        Ok(())
    }

    fn all(&self) -> Claimed {
        self.0.borrow().iter().filter(|(engine, _)| !engine.has_left()).flat_map(|it| it.1.clone()).collect()
    }
}

/// What those of `nodes` use that answer.
pub(super) async fn gather(weights: &Weights, model: &ModelName, nodes: &[Name]) -> BTreeSet<VersionName> {
    let answers =
        ask_each(weights, || Question::InUse(model.clone()), |member| nodes.contains(&member.name)).await;
    answers.into_iter().filter_map(|(_, answer)| answer).flatten().collect()
}

/// What one of `nodes` has had declared for at least `age`.
pub(super) async fn declared_for(
    weights: &Weights,
    model: &ModelName,
    nodes: &[Name],
    age: Duration,
) -> Result<BTreeSet<VersionName>> {
    let ask = async |name: &Name| {
        let silent = || Error::Unavailable(format!("{name} did not answer"));
        let node = weights.directory.machine().topology().member(NodeKey::of(name)).ok_or_else(silent)?.id;
        let question = Question::DeclaredFor(model.clone(), age);
        weights.usage.call(node, question, Instant::now() + ANSWER_TIME).await.ok_or_else(silent)?
    };
    Ok(try_join_all(nodes.iter().map(ask)).await?.into_iter().flatten().collect())
}

/// What each member uses that `is_asked`, unless it is silent.
///
/// The caller's deadline does not shorten the wait, since every node would then seem silent.
pub(super) async fn ask_each(
    weights: &Weights,
    question: impl Fn() -> Question,
    is_asked: impl Fn(&&Member) -> bool,
) -> Vec<(NodeId, Option<BTreeSet<VersionName>>)> {
    let asked =
        Vec::from_iter(weights.directory.machine().topology().members().filter(is_asked).map(|it| it.id));
    join_all(asked.into_iter().map(async |node| (node, ask(weights, question(), node).await))).await
}

async fn ask(weights: &Weights, question: Question, node: NodeId) -> Option<BTreeSet<VersionName>> {
    weights.usage.call(node, question, Instant::now() + ANSWER_TIME).await?.ok()
}

pub(super) async fn answer(weights: &Weights, question: Question) -> BTreeSet<VersionName> {
    match question {
        Question::InUse(model) => here(weights, &model).await,
        Question::Needed(model) => needed(weights, &model).await,
        Question::Spared(model, spared) => {
            let needed = needed(weights, &model).await;
            if let Err(error) = weights.saves.disclaim(&model, &spared - &needed).await {
                tracing::debug!(%model, %error, "cannot disclaim versions");
            }
            needed
        }
        Question::DeclaredFor(model, age) => {
            let keys = weights.declared.keys_older_than(age).await.into_iter();
            keys.filter(|(name, _)| *name == model).map(|(_, version)| version).collect()
        }
    }
}

/// An engine has named `versions`, which it may have from an earlier life of this node. It does not wait for etcd.
pub(super) fn retract(weights: &Weights, versions: Claimed) {
    let saves = weights.saves.clone();
    spawn_local(async move {
        for (model, version) in versions {
            while saves.retract(&model, &version).await.is_err() {
                sleep(ANSWER_TIME).await;
            }
        }
    });
}

async fn needed(weights: &Weights, model: &ModelName) -> BTreeSet<VersionName> {
    let mut versions = here(weights, model).await;
    versions.extend(weights.claims.all().into_iter().filter(|it| it.0 == *model).map(|it| it.1));
    versions
}

/// The versions that are open or being opened on this node, and those that are declared here.
async fn here(weights: &Weights, model: &ModelName) -> BTreeSet<VersionName> {
    // A disk that hangs holds up the declarations, and must not hide what engines use.
    let declared = timeout(ANSWER_TIME / 2, weights.declared.keys()).await.unwrap_or_default();
    sleep_until(weights.carried_over.complete_at).await;
    let mut names =
        Vec::from_iter(weights.spreads().iter().flat_map(|it| it.wanted_by_version().into_keys()));
    names.extend(declared);
    names.extend(
        weights.carried_over.versions.borrow().iter().filter_map(|it| it.upgrade().as_deref().cloned()),
    );
    names.into_iter().filter(|(name, _)| name == model).map(|(_, version)| version).collect()
}
