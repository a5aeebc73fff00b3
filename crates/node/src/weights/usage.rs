//! Finds out which versions of a model are in use. Copies in memory are recorded nowhere, so their nodes are asked.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tensorkeel_core::weights::{ModelName, VersionName};
use tensorkeel_core::{Error, Member, Name, NodeId, NodeKey, Result};
use tokio::time::{Instant, timeout};

use super::Weights;
use super::rollout::ANSWER_TIME;

/// What a node is asked about a model's versions.
#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    InUse(ModelName),
    /// The same, and those of these that engines have locked.
    Needed(ModelName, BTreeSet<VersionName>),
    DeclaredFor(ModelName, Duration),
    /// The same as `Needed`. The callee disclaims the rest of these, which a prune has spared for silent nodes.
    Spared(ModelName, BTreeSet<VersionName>),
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
        Question::Needed(model, versions) => needed(weights, &model, &versions).await,
        Question::Spared(model, spared) => {
            let needed = needed(weights, &model, &spared).await;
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

async fn needed(
    weights: &Weights,
    model: &ModelName,
    among: &BTreeSet<VersionName>,
) -> BTreeSet<VersionName> {
    let mut versions = here(weights, model).await;
    let may_be_locked =
        |version: &&VersionName| weights.version_locks.is_locked(model, version).unwrap_or(true);
    versions.extend(among.iter().filter(may_be_locked).cloned());
    versions
}

/// The versions that are open or being opened on this node, and those that are declared here.
async fn here(weights: &Weights, model: &ModelName) -> BTreeSet<VersionName> {
    // A disk that hangs holds up the declarations, and must not hide what engines use.
    let declared = timeout(ANSWER_TIME / 2, weights.declared.keys()).await.unwrap_or_default();
    let mut names =
        Vec::from_iter(weights.spreads().iter().flat_map(|it| it.wanted_by_version().into_keys()));
    names.extend(declared);
    names.into_iter().filter(|(name, _)| name == model).map(|(_, version)| version).collect()
}
