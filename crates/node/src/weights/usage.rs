//! Finds out which versions of a model are in use. Copies in memory are recorded nowhere, so their nodes are asked.

use std::collections::BTreeSet;

use futures::future::join_all;
use tensorkeel_core::weights::{ModelName, VersionName};
use tensorkeel_core::{Member, Name, Result};
use tokio::time::{Instant, timeout};

use super::Weights;
use super::rollout::ANSWER_TIME;

/// What `nodes` use, or all. One that is silent is passed over, or a dead host would let old versions fill the disks.
///
/// The caller's deadline does not shorten the wait, since every node would then seem silent.
pub(super) async fn gather(
    weights: &Weights,
    model: &ModelName,
    nodes: Option<&[Name]>,
) -> Result<BTreeSet<VersionName>> {
    let is_asked = |it: &&Member| nodes.is_none_or(|nodes| nodes.contains(&it.name));
    let asked =
        Vec::from_iter(weights.directory.machine().topology().members().filter(is_asked).map(|it| it.id));
    let deadline = Instant::now() + ANSWER_TIME;
    let answers =
        join_all(asked.into_iter().map(|node| weights.usage.call(node, model.clone(), deadline))).await;
    Ok(answers.into_iter().flatten().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// The versions that are open or being opened on this node, and those that are declared here.
pub(super) async fn here(weights: &Weights, model: &ModelName) -> BTreeSet<VersionName> {
    // A disk that hangs holds up the declarations, and must not hide what engines use.
    let declared = timeout(ANSWER_TIME / 2, weights.declared.keys()).await.unwrap_or_default();
    let mut names =
        Vec::from_iter(weights.spreads().iter().flat_map(|it| it.wanted_by_version().into_keys()));
    names.extend(declared);
    names.into_iter().filter(|(name, _)| name == model).map(|(_, version)| version).collect()
}
