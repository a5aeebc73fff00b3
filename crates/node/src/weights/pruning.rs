//! Decides which versions a prune may delete: sound ones, behind enough newer sound ones, that no node can be using.
//!
//! Each member must have just denied using a version, or etcd must show that it cannot have heard of that one. So silence
//! frees nothing, and yet a dead host does not let later versions fill the disks.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use tensorkeel_core::engine::WeightsResponse;
use tensorkeel_core::weights::ModelName;
use tensorkeel_core::{Error, Result};
use tensorkeel_protocol::saving::Verdict;

use super::{Weights, usage};

pub(super) async fn prunable(
    weights: &Weights,
    name: &ModelName,
    keep_last: NonZeroU32,
) -> Result<WeightsResponse> {
    let asked = usage::ask_each(weights, || usage::Question::Needed(name.clone()), |_| true);
    // These may be slow, so the record is read after them.
    let (verdicts, answers) = tokio::join!(weights.saves.verdicts(Some(name)), asked);
    let sound = BTreeSet::from_iter(verdicts?.iter().filter(|it| it.1 == Verdict::Sound).map(|it| it.0.id));
    let mut model = weights.saves.model(name).await?;
    if model.generation == 0 {
        return Err(Error::Miss(format!("there is no model called {name}")));
    }
    model.versions.retain(|_, upload| sound.contains(&upload.id));
    let in_use = BTreeSet::from_iter(answers.iter().filter_map(|(_, answer)| answer.as_ref()).flatten());
    let mut versions = model.superseded(keep_last);
    versions.retain(|version| !in_use.contains(version));

    let answered = answers.iter().filter(|it| it.1.is_some()).map(|it| it.0).collect();
    let silent = weights.saves.horizons(name, &answered).await?;
    let may_be_known = |saved_in| silent.values().any(|&horizon| horizon.is_none() || saved_in <= horizon);
    let spared = Vec::from_iter(versions.extract_if(.., |it| may_be_known(model.saved_in.get(it).copied())));
    if !spared.is_empty() {
        tracing::warn!(model = %name, ?spared, nodes = ?silent.keys(), "a prune spares versions that silent nodes may use");
    }
    Ok(WeightsResponse::Prunable(model.generation, versions))
}
